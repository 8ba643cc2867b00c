//! A *piece*: consecutive entries of one log, in a tail. A tail is nothing but pieces, end to end, and a piece is a row of frames:
//!
//! ```text
//! the size of the entries: 4 | a postcard list of entries, as the log has them | CRC-32C of that list: 4
//! ```

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{Digest, PartitionId, codec};
use tidelog_storage::Entry;

use super::TailId;
use crate::bucket::retried;
use crate::sizes::AT_ONCE;
use crate::{Bucket, Error, Name};

const WORD_BYTES: usize = size_of::<u32>();
/// A large piece is fetched in so many requests at once.
const PARTS_A_WINDOW: u64 = 8;
const LEAST_WINDOW_BYTES: usize = 4 << 10;

/// Where some entries are in a tail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Whose log they are of.
    pub partition: PartitionId,
    /// Their indexes.
    pub indexes: Range<u64>,
    pub(super) span: Range<u64>,
}

impl Piece {
    /// Fetches its entries, and checks them.
    pub async fn read(&self, bucket: &dyn Bucket, tail: TailId) -> Result<Vec<Entry>, Error> {
        let name = Name::Tail(tail);
        let text = name.to_string();
        let bytes = retried(|| bucket.get(&text, Some(self.span.clone()))).await?;
        let is_right = |entries: &Vec<Entry>| entries.iter().map(|it| it.index).eq(self.indexes.clone());
        unframe_all(&bytes).filter(is_right).ok_or(name.damaged())
    }
}

/// Reads a log from its first entry on, as far as its pieces lead without a gap. It holds a window of their bytes at a time.
/// It repeats no request, so its store should be [patient](crate::patient).
pub(crate) struct LogReader<'a> {
    /// Those that have yet to be asked for, in the order of their first indexes. They may overlap.
    pieces: &'a [(TailId, Piece)],
    /// How much of the first of them has been.
    asked_bytes: u64,
    window_bytes: u64,
    fetched: VecDeque<Part<'a>>,
    /// The start of a frame whose rest is in the next part, unless the rest of that piece is of no use.
    unframed: Option<Vec<u8>>,
    next_index: u64,
}

/// Some bytes of a piece, unless its tail is missing.
struct Part<'a> {
    piece: &'a Piece,
    span: Range<u64>,
    bytes: Option<Bytes>,
}

impl<'a> LogReader<'a> {
    pub fn new(pieces: &'a [(TailId, Piece)], window_bytes: usize) -> Self {
        let (window_bytes, fetched) = (window_bytes.max(LEAST_WINDOW_BYTES) as u64, VecDeque::new());
        Self { pieces, asked_bytes: 0, window_bytes, fetched, unframed: None, next_index: 1 }
    }

    /// The index of the last entry that it has given.
    pub fn last_index(&self) -> u64 {
        self.next_index - 1
    }

    /// The next few entries, if there are any.
    pub async fn next(&mut self, bucket: &dyn Bucket) -> Result<Option<Vec<Entry>>, Error> {
        loop {
            if self.fetched.is_empty() {
                self.fetch(bucket).await?;
            }
            let part = self.fetched.pop_front().filter(|it| it.piece.indexes.start <= self.next_index);
            let Some(part) = part else { return Ok(None) };
            let entries = self.take(part);
            if !entries.is_empty() {
                return Ok(Some(entries));
            }
        }
    }

    async fn fetch(&mut self, bucket: &dyn Bucket) -> Result<(), Error> {
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        while let [(tail, piece), rest @ ..] = self.pieces
            && wanted.len() < AT_ONCE
            && bytes < self.window_bytes
        {
            let start = piece.span.start + self.asked_bytes;
            let end = piece.span.end.min(start + self.window_bytes / PARTS_A_WINDOW);
            (self.pieces, self.asked_bytes) =
                if end == piece.span.end { (rest, 0) } else { (self.pieces, end - piece.span.start) };
            bytes += end - start;
            wanted.push((Name::Tail(*tail).to_string(), piece, start..end));
        }
        let got = join_all(wanted.iter().map(|(name, _, span)| bucket.get(name, Some(span.clone()))));
        for (bytes, (_, piece, span)) in got.await.into_iter().zip(&wanted) {
            let bytes = match bytes {
                Err(error) if error.bad_object().is_some() => None,
                bytes => Some(bytes?),
            };
            self.fetched.push_back(Part { piece, span: span.clone(), bytes });
        }
        Ok(())
    }

    /// The entries that go on from the last, of the frames that end in this part.
    fn take(&mut self, Part { piece, span, bytes }: Part<'_>) -> Vec<Entry> {
        let before = if span.start == piece.span.start { Some(Vec::new()) } else { self.unframed.take() };
        let Some(mut unframed) = before else { return Vec::new() };
        let mut entries = Vec::new();
        let left = bytes.filter(|it| it.len() as u64 == span.end - span.start).and_then(|bytes| {
            unframed.extend_from_slice(&bytes);
            Some(unframe(&unframed, &mut entries)?.len())
                .filter(|left| *left == 0 || span.end < piece.span.end)
        });
        self.unframed = left.map(|left| {
            unframed.drain(..unframed.len() - left);
            unframed
        });
        if self.unframed.is_none() {
            tracing::warn!(id = %piece.partition, indexes = ?piece.indexes, "a cut lacks a piece of a log");
        }
        entries.retain(|entry| {
            let is_next = entry.index == self.next_index && piece.indexes.contains(&entry.index);
            self.next_index += u64::from(is_next);
            is_next
        });
        entries
    }
}

pub(super) fn frame(entries: &[Entry]) -> Bytes {
    let size = codec::encoded_bytes(entries);
    let mut bytes = Vec::with_capacity(size + 2 * WORD_BYTES);
    bytes.extend(u32::try_from(size).expect("a run of entries is under 4 GiB").to_le_bytes());
    codec::encode_into(entries, &mut bytes);
    bytes.extend(codec::checksum(&bytes[WORD_BYTES..]).to_le_bytes());
    bytes.into()
}

/// Adds the entries of the whole frames that `bytes` begin with, and gives the rest. It fails at one that is damaged.
fn unframe<'a>(mut bytes: &'a [u8], entries: &mut Vec<Entry>) -> Option<&'a [u8]> {
    while let Some((size, rest)) = bytes.split_first_chunk()
        && let Some((list, rest)) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)
        && let Some((checksum, rest)) = rest.split_first_chunk()
    {
        (codec::checksum(list).to_le_bytes() == *checksum).then_some(())?;
        entries.extend(codec::decode::<Vec<Entry>>(list).ok()?);
        bytes = rest;
    }
    Some(bytes)
}

fn unframe_all(bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    unframe(bytes, &mut entries)?.is_empty().then_some(entries)
}

/// A log's digest once it has these entries too.
pub(crate) fn digest_with(before: Digest, entries: &[Entry]) -> Digest {
    entries.iter().filter(|it| !it.block.is_empty()).fold(before, |digest, it| digest.then(&it.block))
}

#[test]
fn any_change_to_a_piece_is_noticed() {
    let entry = |index| Entry { index, term: 1, command: "command".into(), block: "block".into() };
    let bytes = [frame(&[entry(1), entry(2)]), frame(&[entry(3)])].concat();
    assert_eq!(unframe_all(&bytes), Some(vec![entry(1), entry(2), entry(3)]));
    assert_eq!(unframe_all(&bytes[..bytes.len() - 1]), None);
    for at in 0..bytes.len() {
        let mut spoilt = bytes.clone();
        spoilt[at] ^= 1;
        assert_eq!(unframe_all(&spoilt), None, "byte {at}");
    }
}

#[cfg(test)]
pub(crate) fn sample() -> Bytes {
    frame(&[Entry { index: 1, term: 2, command: "command".into(), block: "block".into() }])
}
