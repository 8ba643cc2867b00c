//! One entry of a block's index.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{HashRange, KeyHash};

use crate::MAX_FRAME_BYTES;

/// How a frame's records are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    /// As they are.
    Plain,
    /// As one frame of zstd or of the stencil codec, which [its mark](tidelog_protocol::compression) tells apart.
    Zstd,
    /// As the Kafka batch that their producer sent, which a fetch can pass through.
    Verbatim,
    /// As they are, and some values are rows of the header's shapes.
    Rows,
    /// The same, as one frame of zstd.
    ZstdRows,
}

impl Codec {
    /// Whether some values are rows.
    pub fn has_rows(self) -> bool {
        matches!(self, Self::Rows | Self::ZstdRows)
    }
}

/// Records that can be checked and unpacked with no other part of the block but its header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Where it lies, counted from the end of the header.
    pub(crate) place: Range<usize>,
    /// In a topic, the index of the batch that has its first record. No batch lies in two frames.
    pub first_batch: usize,
    /// Its records' hashes are all among these. Only the top 32 bits of each end are stored.
    pub hashes: HashRange,
    /// How many records it has, which is at least one.
    pub count: usize,
    /// How they are stored.
    pub codec: Codec,
    /// Whether any has a `key_seq`. A follower unpacks only such frames, for its table of keys.
    pub has_key_seqs: bool,
    /// Its size when it is unpacked, with every value plain.
    pub plain_bytes: usize,
    /// The same while any rows stay rows.
    pub row_bytes: usize,
    pub(crate) checksum: u32,
}

impl Frame {
    /// Fails unless `stored` is this frame, undamaged.
    pub fn check(&self, stored: &[u8]) -> Result<(), Malformed> {
        let is_sound = stored.len() == self.place.len() && codec::checksum(stored) == self.checksum;
        if is_sound { Ok(()) } else { Err(Malformed) }
    }

    /// Whether any of its records may have one of `hashes`.
    pub fn may_have(&self, hashes: HashRange) -> bool {
        self.hashes.first() <= hashes.last() && hashes.first() <= self.hashes.last()
    }

    /// What the index can say of the hashes from `first` to `last`.
    pub(crate) fn stored_hashes(first: KeyHash, last: KeyHash) -> Option<HashRange> {
        let low_bits = u64::from(u32::MAX);
        HashRange::new(KeyHash(first.0 & !low_bits), KeyHash(last.0 | low_bits))
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let hashes = [self.hashes.first(), self.hashes.last()].map(|it| ((it.0 >> 32) as u32).to_le_bytes());
        let sizes = (self.count, self.place.len(), self.plain_bytes);
        codec::encode_into(&(self.codec, self.has_key_seqs, hashes, sizes, self.checksum.to_le_bytes()), out);
        if self.codec == Codec::ZstdRows {
            codec::put_varint(self.row_bytes as u64, out);
        }
    }

    pub(crate) fn take(bytes: &mut &[u8], start: usize) -> Result<Self, Malformed> {
        let (codec, has_key_seqs, hashes, sizes, checksum): (_, _, [_; 2], _, _) = codec::take(bytes)?;
        let [first, last] = hashes.map(|it| u64::from(u32::from_le_bytes(it)) << 32);
        let (count, stored_bytes, plain_bytes): (usize, usize, usize) = sizes;
        let row_bytes = match codec {
            Codec::Rows => stored_bytes,
            Codec::ZstdRows => codec::take(bytes)?,
            _ => plain_bytes,
        };
        let is_sound = (1..=row_bytes).contains(&count)
            && row_bytes <= plain_bytes
            && stored_bytes.max(plain_bytes) <= MAX_FRAME_BYTES
            && (codec != Codec::Plain || stored_bytes == plain_bytes);
        let hashes = Self::stored_hashes(KeyHash(first), KeyHash(last));
        Ok(Self {
            hashes: hashes.filter(|_| is_sound).ok_or(Malformed)?,
            place: start..start + stored_bytes,
            first_batch: 0,
            count,
            codec,
            has_key_seqs,
            plain_bytes,
            row_bytes,
            checksum: u32::from_le_bytes(checksum),
        })
    }
}
