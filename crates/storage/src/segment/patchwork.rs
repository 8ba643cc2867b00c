//! Making one chunk out of stubs that have each lost some of its entries.
//!
//! Such a replica can rebuild none of the chunk's bytes, since those are sorted across all entries. So it lends the entries.

use bytes::Bytes;
use tidelog_protocol::{codec, marks};

use super::remnants::guess_entries;
use super::{Chunk, Effort, SegmentFile, Stub};
use crate::error::if_intact;
use crate::{Entry, Fatal};

/// A chunk's entries in order, with gaps for those that are damaged.
pub type Remaining = Vec<Option<Entry>>;

/// What a replica has of a chunk's entries, or else the bytes of a chunk that is written out and damaged.
pub type Lent = (Remaining, Bytes);

/// The entries that have been found so far.
pub struct Patchwork {
    pub chunk: Chunk,
    stub: Stub,
    entries: Remaining,
}

pub fn remaining_entries(file: &SegmentFile, chunk: &Chunk) -> Result<Lent, Fatal> {
    if let Some(entries) = if_intact(chunk.recover_entries(file))? {
        return Ok((entries.into_iter().map(Some).collect(), Bytes::new()));
    }
    Ok(match Stub::read(file, chunk.region, Effort::Read)? {
        Some(stub) => (stub.remaining_entries(&*file.disk)?, Bytes::new()),
        None => (Vec::new(), file.read(chunk.region.at, chunk.region.bytes as usize)?.into()),
    })
}

impl Patchwork {
    pub fn new(file: &SegmentFile, chunk: Chunk, stub: Stub) -> Result<Self, Fatal> {
        Ok(Self { chunk, entries: stub.remaining_entries(&*file.disk)?, stub })
    }

    /// Takes in what another replica has, and gives the chunk's bytes once they match its checksum.
    pub fn add(&mut self, file: &SegmentFile, theirs: &[u8]) -> Option<Vec<u8>> {
        let (theirs, damaged) = codec::decode::<Lent>(theirs).ok()?;
        if theirs.len() == self.entries.len() {
            // What is here already may be intact, and yet from a file that is not ours.
            for (ours, theirs) in self.entries.iter_mut().zip(theirs).filter(|(_, theirs)| theirs.is_some()) {
                *ours = theirs;
            }
        }
        let mut guesses = guess_entries(file, &self.chunk, &damaged, &self.entries).into_iter().flatten();
        let entries = self.entries.iter().map(|ours| ours.clone().or(guesses.next().flatten()));
        let whole = self.stub.assemble(file, entries.collect::<Option<_>>()?)?;
        marks::reached("storage: stub repaired with another replica's entries");
        Some(whole.bytes)
    }
}
