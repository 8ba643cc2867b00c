//! What an object says of each chunk beside its footer, so that it is fetched with that.
//!
//! ```text
//! summaries: a piece | its size: 4 | footer | trailer
//! ```
//!
//! The piece's seed has the partition's digest in it. That ties each index to the digest, and through it each frame.

use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashRange, Partitioner, Record, SavedRecord, Sieve, Timestamp};
use twox_hash::XxHash3_64;

use crate::piece;
use crate::run::{Place, Run};
use crate::segment::{Footer, Pieces};

const TRAILER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(with = "postcard::fixint::le")]
    index_checksum: u64,
    pub contents: Contents,
    /// In a topic, one that has put every key of the chunk where it is.
    partitioner: Option<Partitioner>,
}

/// What some records come to, whatever their order and however they are packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The sum of a hash of each record, with its offset and its time.
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
    count: u64,
    pub plain_bytes: u64,
    /// The earliest and the latest.
    saved: (Timestamp, Timestamp),
    /// The same of the producers' times. A record without one counts with its saved time.
    created: (Timestamp, Timestamp),
}

impl Default for Contents {
    fn default() -> Self {
        let none = (Timestamp(u64::MAX), Timestamp(0));
        Self { digest: 0, count: 0, plain_bytes: 0, saved: none, created: none }
    }
}

impl Contents {
    pub fn of(run: &Run) -> Result<Self, Malformed> {
        let mut contents = Self::default();
        for place @ &Place { offset, saved_at, .. } in &run.places {
            let (record, encoded) = Record::take(&mut run.encoded(place))?;
            contents.add(&SavedRecord { offset, saved_at, record }, encoded);
        }
        Ok(contents)
    }

    /// Adds a record that has this encoding.
    #[inline(always)]
    pub fn add(&mut self, SavedRecord { offset, saved_at, record }: &SavedRecord<'_>, encoded: &[u8]) {
        let widened = |(first, last): (Timestamp, Timestamp), time| (first.min(time), last.max(time));
        let words = [XxHash3_64::oneshot(encoded), *offset, saved_at.0].map(u64::to_le_bytes);
        self.digest = self.digest.wrapping_add(XxHash3_64::oneshot(words.as_flattened()));
        (self.count, self.plain_bytes) = (self.count + 1, self.plain_bytes + encoded.len() as u64);
        self.saved = widened(self.saved, *saved_at);
        self.created = widened(self.created, record.created_at.unwrap_or(*saved_at));
    }
}

impl Summary {
    pub fn new(index: &[u8], contents: Contents, partitioner: Option<Partitioner>) -> Self {
        Self { index_checksum: XxHash3_64::oneshot(index), contents, partitioner }
    }

    /// The part of `range` in which the chunk may have records that pass the sieve.
    pub fn sift(&self, range: HashRange, sieve: Sieve) -> Option<HashRange> {
        sieve.narrow(range, self.contents.created, self.partitioner)
    }

    pub fn has_index(&self, index: &[u8]) -> bool {
        XxHash3_64::oneshot(index) == self.index_checksum
    }

    pub fn encode_all(all: &[Self], footer: &Footer, out: &mut Vec<u8>) {
        let start = out.len();
        codec::encode_into(all, out);
        piece::close(out, start, seed(footer));
        out.extend(((out.len() - start) as u32).to_le_bytes());
    }

    /// Those before the `footer` that `end` ends with.
    pub fn parse_all(footer: &Footer, end: &[u8]) -> Result<Vec<Self>, Malformed> {
        // A trailer begins with the footer's size.
        let (before, _) =
            split_sized(&end[..end.len() - TRAILER_BYTES + size_of::<u32>()]).ok_or(Malformed)?;
        let (_, piece) = split_sized(before).ok_or(Malformed)?;
        let all: Vec<Self> = codec::decode(piece::open(piece, seed(footer))?)?;
        Some(all).filter(|it| it.len() == footer.chunks.len()).ok_or(Malformed)
    }
}

fn seed(footer: &Footer) -> u64 {
    footer.id.seed(footer.at()) ^ footer.ending.digest.0
}

/// Splits off the last part of `bytes`, which its size follows.
fn split_sized(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, size) = bytes.split_last_chunk()?;
    Some(rest.split_at(rest.len().checked_sub(u32::from_le_bytes(*size) as usize)?))
}
