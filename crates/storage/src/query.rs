//! A read of a range of hashes, whether it is served from memory or from chunks.

use tidelog_protocol::{HashRange, Offset, Page};

use crate::region::Chunk;

/// What a reader wants.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub range: HashRange,
    pub from: Offset,
    /// The record that reaches this is the page's last.
    pub max_bytes: usize,
}

/// A page, and how many bytes were read to make it.
pub struct Scanned {
    pub page: Page,
    pub bytes: u64,
    /// Where a stub is whose whole chunk was rebuilt for a few of its records.
    pub wasted_at: Option<u64>,
}

impl Query {
    /// The chunks that have records from the wanted offset on.
    pub fn remaining<'a>(&self, chunks: &'a [Chunk]) -> &'a [Chunk] {
        &chunks[chunks.partition_point(|chunk| chunk.end_offset <= self.from)..]
    }
}
