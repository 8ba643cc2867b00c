//! Giving a reader of history the blocks' frames as they are stored, if it reads the whole partition.
//!
//! The node then unpacks and encodes nothing, and the records cross the network compressed.

use tidelog_block::{Block, Share};
use tidelog_protocol::wire::Parcel;
use tidelog_protocol::{Offset, Page};

/// What a read gives.
pub enum Found {
    Page(Page),
    Parcel(Parcel),
}

impl Found {
    /// The size of its records.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Page(page) => page.bytes.len() as u64,
            Self::Parcel(parcel) => parcel.credit.into(),
        }
    }
}

/// A parcel that is being made.
#[derive(Default)]
pub struct PassingOn {
    /// What it may use up. It is zero for a reader that takes only pages.
    most_credit: usize,
    credit: usize,
    parts: Vec<u8>,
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
        let Some(share) = Share::whole(block).filter(|_| self.most_credit > 0) else {
            return false;
        };
        if self.credit + share.credit() > self.most_credit {
            return false;
        }
        self.credit += share.credit();
        self.parts.reserve(block.bytes().len() + block.bytes().len() / 64);
        share.put(&mut self.parts);
        true
    }

    pub fn finish(self, from: Offset, next: Offset) -> Parcel {
        Parcel { from, next, credit: self.credit as u32, bytes: self.parts.into(), ..Parcel::default() }
    }
}
