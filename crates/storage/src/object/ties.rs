//! Second checksums of a chunk's index and buckets, which tie them to the partition's digest.
//!
//! A piece's own checksum would fit another cluster's object too, and the footer's are of whole chunks, which a narrow
//! reader does not fetch. Ties end the entry table, where older releases take them for padding.
//!
//! ```text
//! entry table: lines | the index's tie: 4 | each bucket's tie: 4 | the table's checksum: 4
//! ```

use tidelog_protocol::{PartitionId, codec};

use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::{Chunk, Region};
use crate::segment::{Footer, Index, Pieces};

/// The seed of a piece's tie is that of its own checksum, mixed with the digest.
#[derive(Clone, Copy, Debug)]
pub struct Ties(PartitionId, u64);

impl Ties {
    pub fn of(footer: &Footer) -> Self {
        Self(footer.id, footer.ending.digest.0)
    }

    /// The ties of pieces of these sizes, which lie end to end in `bytes`, from `at` in the object.
    pub fn make(self, mut at: u64, sizes: impl IntoIterator<Item = u32>, mut bytes: &[u8]) -> Vec<u8> {
        let mut ties = Vec::new();
        for size in sizes {
            let piece = bytes.split_off(..size as usize).unwrap_or_default();
            ties.extend(piece::checksum(piece, self.0.seed(at) ^ self.1));
            at += u64::from(size);
        }
        ties
    }

    /// Adds them to a chunk that has just been encoded as `bytes`, with no padding.
    pub fn add_to(self, chunk: &mut Chunk, bytes: &mut Vec<u8>) {
        let index: Index = codec::take(&mut &bytes[..]).expect("a chunk begins with its index");
        let sizes = std::iter::once(chunk.head.bytes()).chain(index.buckets.iter().map(|(_, size)| *size));
        let (at, table) = (chunk.region.at, sizes.clone().map(u64::from).sum::<u64>());
        let ties = self.make(at, sizes, bytes);
        bytes.truncate(bytes.len() - CHECKSUM_BYTES);
        bytes.extend(ties);
        piece::close(bytes, table as usize, self.0.seed(at + table));
        chunk.region = Region::of(at, bytes);
    }
}
