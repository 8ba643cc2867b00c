//! Writing to a topic's [slots](crate::Slots) by Kafka's rules, and finding where they end.

mod caution;
mod claims;
mod ends;
mod habits;
mod header;
mod ledger;
mod looks;
mod prints;
mod sequence;

pub use caution::*;
pub use claims::*;
pub use ends::*;
pub use habits::*;
pub use header::*;
pub use ledger::*;
pub use looks::*;
pub use prints::*;
pub use sequence::*;
