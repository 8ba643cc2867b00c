//! Writing and reading a topic slot by slot, as a gateway does for Kafka's clients.
//!
//! - [`writer`] appends whole [batches](batch) by Kafka's rules, through a [`queue`] for each slot, and remembers the
//!   [`holes`] that failures leave, and their [`failed_readings`]. [`crowd`] paces its frames.
//! - [`reader`] serves fetches by slot offset, from a [`cursor`] of [`runs`] for each slot. [`overtaking`] keeps a backlog in one from
//!   holding up the others.
//! - [`search`] finds the native offset at which a slot offset or a time falls, below the [`ends`] that leaders give.
//!   Some searches need the slot's [`ancestors`] too.
//! - [`voids`] tells whether a consumer below retention's floor has missed anything, and [`lulls`] does for a native reader.
//! - [`verdicts`] finds out how a transaction has ended, for any reader.
//! - [`routing`] knows which partition has each slot.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod ancestors;
mod batch;
mod crowd;
mod cursor;
mod ends;
mod holes;
mod lulls;
mod overtaking;
mod queue;
mod reader;
mod readings;
mod routing;
mod runs;
mod search;
mod searches;
mod verdicts;
mod voids;
mod writer;

pub use batch::{AppendError, BatchSender, Misnumbered, SlotBatch, TooLarge};
pub use cursor::Fetched;
pub use ends::Ticket as EndsTicket;
pub(crate) use lulls::Lulls;
pub use reader::{Fetch, FetchError, SlotReader};
pub use search::{Found, Mark};
pub use searches::SearchId;
pub(crate) use verdicts::{Verdict, Verdicts};
pub use voids::Voids;
pub use writer::SlotWriter;
