//! Making one chunk out of stubs that have each lost some of its entries.
//!
//! Such a replica can rebuild none of the chunk's bytes, since those are sorted across all entries. So it lends the entries.

use tidelog_protocol::{codec, marks};

use super::{Chunk, Effort, Region, SegmentFile, Stub};
use crate::error::if_intact;
use crate::{Entry, Fatal};

/// A chunk's entries in order, with gaps for those that are damaged.
pub type Remaining = Vec<Option<Entry>>;

/// The entries that have been found so far.
pub struct Patchwork {
    pub region: Region,
    stub: Stub,
    entries: Remaining,
}

/// What this replica has of a chunk's entries. Of a chunk that is written out, that is all or nothing.
pub fn remaining_entries(file: &SegmentFile, chunk: &Chunk) -> Result<Remaining, Fatal> {
    if let Some(entries) = if_intact(chunk.recover_entries(file))? {
        return Ok(entries.into_iter().map(Some).collect());
    }
    let stub = Stub::read(file, chunk.region, Effort::Read)?;
    stub.map_or(Ok(Vec::new()), |stub| stub.remaining_entries(&*file.disk))
}

impl Patchwork {
    pub fn new(file: &SegmentFile, region: Region, stub: Stub) -> Result<Self, Fatal> {
        Ok(Self { region, entries: stub.remaining_entries(&*file.disk)?, stub })
    }

    /// Takes in what another replica has, and gives the chunk's bytes once they match its checksum.
    pub fn add(&mut self, file: &SegmentFile, theirs: &[u8]) -> Option<Vec<u8>> {
        let theirs = codec::decode::<Remaining>(theirs).ok().filter(|it| it.len() == self.entries.len())?;
        // What is here already may be intact, and yet from a file that is not ours.
        for (ours, theirs) in self.entries.iter_mut().zip(theirs).filter(|(_, theirs)| theirs.is_some()) {
            *ours = theirs;
        }
        let whole = self.stub.assemble(file, self.entries.iter().cloned().collect::<Option<_>>()?)?;
        marks::reached("storage: stub repaired with another replica's entries");
        Some(whole.bytes)
    }
}
