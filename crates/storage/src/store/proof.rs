//! Whether the folder is as its node left it, by what the machine remembers.

use tidelog_protocol::marks;

use crate::basics::Basics;
use crate::{Recalled, Watermark};

/// What is known, at a start, of the entries that the node once acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// The folder is new, or reaches the last write that held any.
    Complete,
    /// Nothing shows whether it does, as after any boot of the machine.
    None,
    /// Its end is missing, and nothing says how much that was.
    CutShort,
}

/// Whether the machine remembers a write that the folder lacks. That has its last whole write `found`.
pub fn has_gone_back(recalled: Recalled, basics: Option<&Basics>, found: u64) -> bool {
    match recalled {
        Recalled::Nothing => false,
        Recalled::InUse => true,
        Recalled::Tally(tally) => !has(tally.last, basics, found),
    }
}

/// `looks_cut` is what the files themselves suggest.
pub fn judge(recalled: Recalled, basics: Option<&Basics>, found: u64, looks_cut: bool) -> Proof {
    match recalled {
        Recalled::InUse => Proof::CutShort,
        Recalled::Tally(tally) if !has(tally.last_with_entries, basics, found) => {
            marks::reached("storage: the machine remembers entries that the folder lacks");
            Proof::CutShort
        }
        // A later run was on another machine or of an older build, and nobody here has counted its writes.
        Recalled::Tally(tally) if basics.is_some_and(|it| !it.has_run_since(tally.last.boot, found)) => {
            Proof::Complete
        }
        _ if looks_cut => Proof::CutShort,
        _ => Proof::None,
    }
}

fn has(write: Watermark, basics: Option<&Basics>, found: u64) -> bool {
    basics.is_some_and(|basics| basics.has_written(write, found))
}
