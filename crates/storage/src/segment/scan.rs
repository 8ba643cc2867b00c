//! Finding the chunks of a file that nothing describes. A chunk's index and a stub each have a checksum that holds only
//! at their own place, so every place is tried.

use tidelog_protocol::{PartitionId, codec};

use super::chunk::Row;
use super::order::{Stored, by_offset};
use super::{Index, Pieces, Region, Stub};
use crate::piece::{self, CHECKSUM_BYTES};

const READ_BYTES: usize = 1 << 20;
/// No index and no stub is larger.
const HEAD_BYTES: usize = 256 << 10;
/// Neither begins with so many.
const ZEROS: [u8; 16] = [0; 16];

/// One chunk.
pub enum Found<'a> {
    /// Those of its records that are intact, in order.
    Records(Vec<Stored<'a>>),
    Stub(Stub),
}

/// Hands `take` each chunk in turn. `read` gives fewer bytes only where the file ends.
pub fn scan<E>(
    partition: PartitionId,
    read: impl Fn(u64, usize) -> Result<Vec<u8>, E>,
    mut take: impl FnMut(Found<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let (mut at, mut window_at, mut window) = (0, 0, read(0, READ_BYTES)?);
    loop {
        if window.len() == READ_BYTES && at + HEAD_BYTES as u64 > window_at + READ_BYTES as u64 {
            (window_at, window) = (at, read(at, READ_BYTES)?);
        }
        let Some(head) = window.get((at - window_at) as usize..).filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        if head.starts_with(&ZEROS) {
            at += (head.iter().take_while(|byte| **byte == 0).count() - ZEROS.len()) as u64 + 1;
        } else if let Some((index, index_bytes)) = index_at(head, partition.seed(at)) {
            at += index_bytes as u64;
            let bytes = index.bytes(0..index.buckets.len()) as usize;
            let rest = read(at, bytes + HEAD_BYTES)?;
            let (mut left, mut records) = (&rest[..], Vec::new());
            for (bucket, (_, size)) in index.buckets.iter().enumerate() {
                let Some(piece) = left.split_off(..*size as usize) else { break };
                records
                    .extend(index.records(&partition, at, bucket..bucket + 1, piece).into_iter().flatten());
                at += u64::from(*size);
            }
            take(Found::Records(by_offset(records)))?;
            at += table_bytes(left, partition.seed(at)).unwrap_or(0) as u64;
        } else {
            let stub = Stub::parse(&partition, Region { at, bytes: u32::MAX, checksum: 0 }, head);
            stub.map_or(Ok(()), |stub| take(Found::Stub(stub)))?;
            at += 1;
        }
    }
}

fn index_at(head: &[u8], seed: u64) -> Option<(Index, usize)> {
    let mut rest = head;
    let index = codec::take(&mut rest).ok()?;
    let bytes = head.len() - rest.len() + CHECKSUM_BYTES;
    piece::open(head.get(..bytes)?, seed).ok().map(|_| (index, bytes))
}

/// The size of the entry table that `bytes` begin with, if it is intact. Its checksum may itself begin with zeros.
fn table_bytes(bytes: &[u8], seed: u64) -> Option<usize> {
    let mut rest = bytes;
    codec::take::<Vec<Row>>(&mut rest).ok()?;
    let padded = bytes.len() - rest.len() + rest.iter().take_while(|byte| **byte == 0).count();
    let is_end = |end: &usize| bytes.get(..*end).is_some_and(|table| piece::open(table, seed).is_ok());
    (padded..=padded + CHECKSUM_BYTES).rev().find(is_end)
}
