//! The promises, and how a check says that one was broken.

use std::fmt;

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

/// The result of a check, or of anything that makes checks.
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
