//! Telling the intact buckets of a damaged chunk from the others.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tidelog_protocol::{KeyHash, Offset};

use super::{Index, Pieces};
use crate::region::Chunk;

#[derive(Default)]
pub struct Buckets<'a> {
    /// The records of those that pass their checksums.
    pub intact: BTreeMap<Offset, &'a [u8]>,
    /// Where the others are, and the hashes that each may have.
    pub damaged: Vec<(Range<usize>, RangeInclusive<KeyHash>)>,
}

impl<'a> Buckets<'a> {
    /// `bytes` are those between the index and the table. If the index is lost, they count as one damaged bucket.
    pub fn of(file: &impl Pieces, chunk: &Chunk, index: &Index, bytes: &'a [u8]) -> Self {
        let (mut buckets, last_hash) = (Self::default(), KeyHash(u64::MAX));
        if index.buckets.is_empty() {
            buckets.damaged.push((0..bytes.len(), KeyHash(0)..=last_hash));
        }
        let (first, mut end) = (chunk.region.at + u64::from(chunk.head.bytes()), 0);
        for (number, (hash, size)) in index.buckets.iter().enumerate() {
            let within = end..end + *size as usize;
            end = within.end;
            let hashes = *hash..=index.buckets.get(number + 1).map_or(last_hash, |next| next.0);
            match index.records(file, first + within.start as u64, number..number + 1, &bytes[within.clone()])
            {
                Ok(records) => buckets.intact.extend(records.iter().map(|it| (it.offset, it.encoded))),
                Err(_) => buckets.damaged.push((within, hashes)),
            }
        }
        buckets
    }
}
