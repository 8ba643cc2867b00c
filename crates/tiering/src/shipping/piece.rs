//! A *piece*: consecutive entries of one log, in a tail. A tail is nothing but pieces, end to end, and a piece is a row of frames:
//!
//! ```text
//! the size of the entries: 4 | a postcard list of entries, as the log has them | CRC-32C of that list: 4
//! ```

use std::collections::BTreeMap;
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
        unframe(&bytes).filter(is_right).ok_or(name.damaged())
    }
}

/// A log from its first entry on, as far as these pieces lead without a gap. They must be in the order of their first indexes.
pub(crate) async fn read_log(bucket: &dyn Bucket, pieces: &[(TailId, Piece)]) -> Result<Vec<Entry>, Error> {
    // One slow request holds up only the few that follow it in its own lane.
    let lane = async |lane: usize| {
        let mut read = Vec::new();
        for (place, (tail, piece)) in pieces.iter().enumerate().skip(lane).step_by(AT_ONCE) {
            match piece.read(bucket, *tail).await {
                Err(error) if error.bad_object().is_some() => {
                    tracing::warn!(%error, "a cut lacks a piece of a log")
                }
                entries => read.push((place, entries?)),
            }
        }
        Ok(read)
    };
    let lanes = join_all((0..AT_ONCE).map(lane)).await.into_iter().collect::<Result<Vec<_>, Error>>()?;
    let mut log = Vec::<Entry>::new();
    for entry in BTreeMap::from_iter(lanes.into_iter().flatten()).into_values().flatten() {
        if entry.index == log.len() as u64 + 1 {
            log.push(entry);
        }
    }
    Ok(log)
}

pub(super) fn frame(entries: &[Entry]) -> Bytes {
    let size = codec::encoded_bytes(entries);
    let mut bytes = Vec::with_capacity(size + 2 * WORD_BYTES);
    bytes.extend(u32::try_from(size).expect("a run of entries is under 4 GiB").to_le_bytes());
    codec::encode_into(entries, &mut bytes);
    bytes.extend(codec::checksum(&bytes[WORD_BYTES..]).to_le_bytes());
    bytes.into()
}

fn unframe(mut bytes: &[u8]) -> Option<Vec<Entry>> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        let (size, rest) = bytes.split_first_chunk()?;
        let (list, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
        let (checksum, rest) = rest.split_first_chunk()?;
        (codec::checksum(list).to_le_bytes() == *checksum).then_some(())?;
        entries.extend(codec::decode::<Vec<Entry>>(list).ok()?);
        bytes = rest;
    }
    Some(entries)
}

/// A log's digest once it has these entries too.
pub(crate) fn digest_with(before: Digest, entries: &[Entry]) -> Digest {
    entries.iter().filter(|it| !it.block.is_empty()).fold(before, |digest, it| digest.then(&it.block))
}

#[test]
fn any_change_to_a_piece_is_noticed() {
    let entry = |index| Entry { index, term: 1, command: "command".into(), block: "block".into() };
    let bytes = [frame(&[entry(1), entry(2)]), frame(&[entry(3)])].concat();
    assert_eq!(unframe(&bytes), Some(vec![entry(1), entry(2), entry(3)]));
    assert_eq!(unframe(&bytes[..bytes.len() - 1]), None);
    for at in 0..bytes.len() {
        let mut spoilt = bytes.clone();
        spoilt[at] ^= 1;
        assert_eq!(unframe(&spoilt), None, "byte {at}");
    }
}

#[cfg(test)]
pub(crate) fn sample() -> Bytes {
    frame(&[Entry { index: 1, term: 2, command: "command".into(), block: "block".into() }])
}
