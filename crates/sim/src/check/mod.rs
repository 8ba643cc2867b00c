//! One checker for each promise. Each fails at the first moment that its promise is seen broken.
//!
//! | promise | module | rests on |
//! |---|---|---|
//! | P1 Saved | [`saved`], [`ages`] | answers and deliveries, and the true time |
//! | P2 Order | [`order`] | answers and deliveries |
//! | P3 Sealed, S1 | [`sealed`], [`lineage`] | deliveries, listings, every node's replicas and map |
//! | P4 Majority | [`majority`], and the end of each run | answers, and which nodes were up |
//! | P5 Checkpoints | [`checkpoints`], [`groups`] | deliveries and checkpoints |
//! | P6 Faults | [`agreement`], and all of the above | every node's replicas |
//! | P7 Resent readings | [`resent`], [`ages`] | the same as P1 |

mod ages;
mod agreement;
mod checkpoints;
mod groups;
mod lineage;
mod majority;
mod order;
mod resent;
mod saved;
mod sealed;

use std::fmt;

use tidelog_protocol::{FastMap, LogId, NodeId, StreamId};

pub(crate) use self::checkpoints::Sink;
pub(crate) use self::lineage::{Fate, check_listing};
use crate::Glimpse;
use crate::history::History;

/// What the system owes its users.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1: a saved record is in the log exactly once, and a refused one is not.
    Saved,
    /// P2: each key's records have one order, which agrees with the order of their writes.
    Order,
    /// P3 and S1: a sealed partition takes nothing new, and a reshard has one outcome.
    Sealed,
    /// P4: a majority is needed, and is enough.
    Majority,
    /// P5: a reader skips nothing, and repeats nothing that its checkpoint covers.
    Checkpoints,
    /// P6: whatever their disks did, replicas agree.
    Agreement,
    /// P7: a van's number is stored once.
    Resent,
    /// P8: overload slows producers down, and does not feed itself.
    Overload,
    /// Once all faults have ended, everything is answered, delivered and repaired.
    Recovery,
    /// No state machine panics, spins or stops without cause.
    Sanity,
    /// What a scenario says should happen.
    Scenario,
}

/// A promise, and how it was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// The result of anything that runs the world or looks at it.
pub type Checked<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named promise.
#[macro_export]
macro_rules! broken {
    ($promise:ident, $($detail:tt)+) => {
        return Err($crate::Violation { promise: $crate::Promise::$promise, detail: format!($($detail)+) })
    };
}

/// Returns a [`Violation`] of the named promise unless the condition holds.
#[macro_export]
macro_rules! require {
    ($promise:ident, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            $crate::broken!($promise, $($detail)+);
        }
    };
}

/// Everything that has been observed, from above.
#[derive(Default)]
pub(crate) struct Checker {
    pub history: History,
    pub clocks: ages::Clocks,
    pub lineage: lineage::Lineage,
    pub uptime: majority::Uptime,
    pub agreement: agreement::Agreement,
    seals: sealed::Seals,
    groups: FastMap<StreamId, groups::GroupRecord>,
}

impl Checker {
    /// One of a node's replicas has changed.
    pub fn on_replica(&mut self, node: NodeId, replica: &Glimpse) -> Checked {
        self.agreement.observe(node, replica)?;
        if let LogId::Partition(id) = replica.log { self.check_seals(id, replica) } else { Ok(()) }
    }

    /// The checks that need the whole history. They hold at any moment, but see most at the end.
    pub fn review(&self) -> Checked {
        self.check_outcomes()?;
        self.check_places_are_in_bounds()?;
        self.check_order_of_writes()?;
        self.check_retention_was_due()?;
        self.check_key_seqs()
    }
}
