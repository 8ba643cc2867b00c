//! Checks every record, in memory that follows the number of keys and not the length of the run.
//!
//! Each reader keeps a [`Trail`]: for each series, the unbroken [`Run`] of numbers that it has delivered.
//! It does not judge a jump, since another member of its group may have had the key meanwhile. It hands
//! the run in and starts a new one. The coordinator's [`Audit`] then lays all the runs of one reading of
//! the stream end to end, and they must tile exactly what was saved, in the order of time.

mod audit;
mod by_series;
mod repeats;
#[cfg(test)]
mod tests;
mod trail;

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

pub use audit::{Audit, Written};
pub use tidelog_check::{Extent, Extents};
pub use trail::{Findings, Genuine, Run, Trail};

/// What must never happen. A record counts once for each group or reader that it went wrong for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errors {
    /// Saved and not delivered, although a later record of its key was.
    pub lost: u64,
    /// Delivered again, although no member had died with it uncommitted.
    pub duplicated: u64,
    /// Delivered after a record that it should have preceded.
    pub reordered: u64,
    /// Not the bytes that were sent.
    pub corrupt: u64,
    /// Never sent, or not for this reader.
    pub phantom: u64,
    /// Placed outside its partition's offsets or hashes. A lineage that is unsound counts once.
    pub past_seal: u64,
    /// Sent, and never acknowledged as saved.
    pub unanswered: u64,
    /// Saved, and still not delivered when time ran out.
    pub undelivered: u64,
}

impl Errors {
    /// Wrong answers, as opposed to missing ones, which overload alone can cause.
    pub fn wrong_answers(&self) -> u64 {
        self.lost + self.duplicated + self.reordered + self.corrupt + self.phantom + self.past_seal
    }

    pub fn total(&self) -> u64 {
        self.wrong_answers() + self.unanswered + self.undelivered
    }
}

impl AddAssign for Errors {
    fn add_assign(&mut self, other: Self) {
        self.lost += other.lost;
        self.duplicated += other.duplicated;
        self.reordered += other.reordered;
        self.corrupt += other.corrupt;
        self.phantom += other.phantom;
        self.past_seal += other.past_seal;
        self.unanswered += other.unanswered;
        self.undelivered += other.undelivered;
    }
}
