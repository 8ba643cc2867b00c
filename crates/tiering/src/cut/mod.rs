//! A *cut*: the map and the coordinator shards, as they all were at one instant.
//!
//! A transaction is decided in one shard, has its offsets in others, and has its records in partitions that the map names. If those
//! are copied at different times, a restore can keep a job's output without its offsets, or its offsets without its output.
//!
//! | step | the metadata leader's [`Cutter`] | each shard's leader, with its [`Hold`] |
//! |---|---|---|
//! | roll call | finds which shards can answer, so that none is held for one that is down | confirms that it leads |
//! | hold | asks for their state | stops proposing, and gives its state once nothing is in flight |
//! | the instant | confirms that it leads, and takes its map | |
//! | release | asks how far each has got | notes that, goes on, and answers once it has confirmed that it led |
//!
//! **Safety rests only on the release.** A shard that had the same index before the instant and after it had that state at the
//! instant, whoever led it. The hold just makes that likely, and ends by itself. A cut that fails is tried again with a longer one.
//! In the end a cut goes on without the shards that are *silent*, and names them.

mod cutter;
mod hold;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Commits;

pub(crate) use cutter::{Cut, Cutter};
pub use hold::Hold;

/// Names one try at a cut. No two leaders, and no two of one leader's tries, have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutId(u64);

/// From the metadata leader to a shard's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutRequest {
    /// Answered with [`CutAnswer::Present`].
    RollCall,
    /// Propose nothing for at most this long. Answered with [`CutAnswer::Held`].
    Hold(Duration),
    /// Answered with [`CutAnswer::Released`].
    Release,
}

/// From a shard's leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutAnswer {
    /// A majority has confirmed that it leads.
    Present,
    /// The shard's index, and its state there.
    Held(u64, Commits),
    /// Its index when the request came, unless it had an entry in flight. A majority has since confirmed that it leads.
    Released(Option<u64>),
}

/// What a cutter needs done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutOrder {
    /// Send this to whoever leads that shard.
    Ask(u32, CutId, CutRequest),
    /// Have a majority of the metadata group confirm that this node leads, and then give [`Tiering::on_confirmed`](crate::Tiering::on_confirmed) this.
    Confirm(Confirmation),
}

/// One step's wish to have its leadership confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    cut: CutId,
    /// It was asked for once the shards were held.
    is_of_the_instant: bool,
}
