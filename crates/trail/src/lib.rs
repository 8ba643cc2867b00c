//! A secured cluster's audit trail: who asked for what, from where, and what came of it.
//!
//! It is the stream [`AUDIT_STREAM`](tidelog_protocol::AUDIT_STREAM), which only nodes can write to. Each has a [`Trail`], to which
//! its ports report, and from which [`keep`] saves. A change is recorded before it is made, and again before it is answered.
//!
//! | module | knows |
//! |---|---|
//! | `entry` | what is recorded |
//! | `actions` | which requests are changes, and how to say them |
//! | `tally` | how a flood is counted, and not listed |
//! | `trail`, `keeper` | what a node has yet to save, and saving it |
//! | `pairing` | how a change's two entries are shown as one |

mod actions;
mod entry;
mod keeper;
mod pairing;
mod tally;
mod trail;

pub use actions::{Action, Weight, outcome_of};
pub use entry::{Entry, Event, Outcome};
pub use keeper::keep;
pub use pairing::Pairing;
pub use trail::{Number, Place, Reporter, Trail};
