//! Giving a reader that is behind the blocks' own bytes, so that the node encodes no record.
//!
//! A reader of the whole partition gets frames as they are stored. A narrow one gets slices of rows while those are in memory, as if it had
//! kept up. Readers fall behind when their machines are full, and must not then cost the node more.

use tidelog_block::{Block, Codec, RememberedShapes, Slicer};
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{HashRange, Offset};

/// A parcel that is being made.
#[derive(Default)]
pub struct PassingOn {
    /// What it may use up. It is zero for a reader that takes only pages.
    most_credit: usize,
    is_narrow: bool,
    credit: usize,
    parts: Vec<u8>,
    shapes: RememberedShapes,
}

impl PassingOn {
    /// One for a reader of all its partition's hashes.
    pub fn of_frames(most_credit: usize) -> Self {
        Self { most_credit, ..Self::default() }
    }

    /// One for a reader of some of them.
    pub fn of_slices(most_credit: usize) -> Self {
        Self { most_credit, is_narrow: true, ..Self::default() }
    }

    pub(crate) fn credit(&self) -> usize {
        self.credit
    }

    /// Says whether it has taken the block.
    pub(crate) fn offer(&mut self, block: &Block<&[u8]>) -> bool {
        !self.is_narrow && self.take(block, HashRange::ALL)
    }

    /// The same for a narrow reader's `hashes`. Such readers share the work on compressed frames, and pages of plain values can be
    /// compressed, so only rows begin a parcel.
    pub(crate) fn offer_slice(&mut self, block: &Block<&[u8]>, hashes: HashRange) -> bool {
        let suits = |codec| codec == Codec::Rows || codec == Codec::Plain && self.credit > 0;
        self.is_narrow
            && block.header().is_some_and(|header| header.frames_of(hashes).all(|it| suits(it.codec)))
            && self.take(block, hashes)
    }

    fn take(&mut self, block: &Block<&[u8]>, hashes: HashRange) -> bool {
        let share = Slicer::new(block).filter(|_| self.most_credit > 0).and_then(|it| it.share(hashes).ok());
        let Some(share) = share.filter(|it| self.credit + it.credit() <= self.most_credit) else {
            return false;
        };
        self.credit += share.credit();
        share.put(&mut self.shapes, &mut self.parts);
        true
    }

    pub(crate) fn finish(self, from: Offset, next: Offset) -> Parcel {
        Parcel { from, next, credit: self.credit as u32, bytes: self.parts.into(), ..Parcel::default() }
    }
}
