//! Giving a reader of history the blocks' frames as they are stored, if it reads the whole partition.
//!
//! The node then unpacks and encodes nothing, and the records cross the network packed.

use tidelog_block::{Block, RememberedShapes, Slicer};
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{HashRange, Offset};

/// A parcel that is being made.
#[derive(Default)]
pub struct PassingOn {
    /// What it may use up. It is zero for a reader that takes only pages.
    most_credit: usize,
    credit: usize,
    parts: Vec<u8>,
    shapes: RememberedShapes,
}

impl PassingOn {
    pub fn up_to(most_credit: usize) -> Self {
        Self { most_credit, ..Self::default() }
    }

    pub fn credit(&self) -> usize {
        self.credit
    }

    /// Says whether it has taken the block.
    pub fn offer(&mut self, block: &Block<&[u8]>) -> bool {
        let share =
            Slicer::new(block).filter(|_| self.most_credit > 0).and_then(|it| it.share(HashRange::ALL).ok());
        let Some(share) = share.filter(|it| self.credit + it.credit() <= self.most_credit) else {
            return false;
        };
        self.credit += share.credit();
        share.put(&mut self.shapes, &mut self.parts);
        true
    }

    pub fn finish(self, from: Offset, next: Offset) -> Parcel {
        Parcel { from, next, credit: self.credit as u32, bytes: self.parts.into(), ..Parcel::default() }
    }
}
