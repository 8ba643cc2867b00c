//! Making an earlier release's object again. The map has its size, so no other form can be put back under its name.

use bytes::Bytes;
use tidelog_protocol::FlatBlock;

use super::export::{CHUNK_RECORDS, Source};
use super::ties::Ties;
use crate::region::Chunk;
use crate::segment::Footer;
use crate::{Entry, Unavailable};

/// A form of object from before cluster version 4. Its chunks are those of a sealed file of that time, and not compressed.
#[derive(Clone, Copy, Debug)]
pub struct OldForm {
    /// It has ties and a key table, as from cluster version 3.
    pub has_safeguards: bool,
    /// Its chunks may have any number of records.
    pub is_cut_by_bytes_alone: bool,
}

impl OldForm {
    /// The latest first.
    pub const ALL: [Self; 4] = [
        Self { has_safeguards: true, is_cut_by_bytes_alone: false },
        Self { has_safeguards: false, is_cut_by_bytes_alone: false },
        Self { has_safeguards: true, is_cut_by_bytes_alone: true },
        Self { has_safeguards: false, is_cut_by_bytes_alone: true },
    ];

    pub(super) fn next_chunk(
        self,
        footer: &mut Footer,
        entries: &mut Source<Vec<Entry>>,
        chunk_bytes: usize,
    ) -> Result<Option<Bytes>, Unavailable> {
        let previous = footer.chunks.last();
        let (mut blocks, mut bytes, mut records) = (Vec::new(), 0, 0);
        while bytes < chunk_bytes
            && (records < CHUNK_RECORDS || self.is_cut_by_bytes_alone)
            && let Some(entries) = entries.next()
        {
            for Entry { block, .. } in entries?.into_iter().filter(|it| !it.block.is_empty()) {
                let index = previous.map_or(0, |chunk| chunk.last_index) + blocks.len() as u64 + 1;
                bytes += block.len();
                records += FlatBlock::parse(&block).or(Err(Unavailable))?.count as usize;
                blocks.push(Entry { index, block, ..Entry::default() });
            }
        }
        if blocks.is_empty() {
            return Ok(None);
        }
        let mut out = Vec::with_capacity(bytes + bytes / 8);
        let mut chunk = Chunk::encode(&footer.id, previous, &blocks, 1, &mut out);
        if self.has_safeguards {
            Ties::of(footer).add_to(&mut chunk, &mut out);
        }
        footer.chunks.push(chunk);
        Ok(Some(out.into()))
    }
}
