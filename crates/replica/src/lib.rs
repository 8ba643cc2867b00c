//! One partition on one node: appending, deduplicating, sealing and serving records.
//!
//! A [`Replica`] is a Raft group and the state that its log builds. It is given [`PartitionRequest`]s from clients
//! and [`Signal`]s from other partitions, and asks for everything else through [`Effect`]s. [`Feeds`] push
//! committed records to readers, and outlive the replica, whose end is to become a sealed file.
//!
//! Nothing here reads a clock, touches a socket or looks at the cluster map.

mod appender;
mod doings;
mod effects;
mod feeds;
mod file_replay;
mod gap;
#[cfg(test)]
mod golden;
mod inheritance;
mod keys;
mod load;
mod packing;
mod piece;
mod places;
mod producers;
mod rebuilt;
mod receipts;
mod replica;
mod request;
mod reshard;
mod signal;
mod slots;
mod spec;
mod state;
mod surviving_log;
mod unsaved;

pub use doings::Doings;
pub use effects::{Advancing, CommittedBlock, Effects};
pub use feeds::{Feeds, Headway, Source, Supply};
pub use file_replay::FileReplay;
pub use inheritance::{Tables, first_undecided};
pub use keys::{Verdict, Verdicts};
pub use load::Load;
pub use rebuilt::Rebuilt;
pub use receipts::find_receipts;
pub use replica::{Backlog, FULL_ENTRY_BYTES, MAX_WAITING_BYTES, Replica};
pub use request::{Answer, Effect, PartitionRequest, Question, SlotNotice, Task};
pub use signal::Signal;
pub use slots::{first_undecided_records, undecided_spans, undecided_transactions};
pub use spec::{Heir, Outlook, Spec, Tuning};
pub use state::Phase;
pub use surviving_log::SurvivingLog;
