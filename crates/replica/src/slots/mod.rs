//! A topic's slots in one partition: their dense offsets, and the sequences of Kafka's idempotent producers.
//!
//! - [`row`] is what a slot remembers of one producer, and the rules by which that judges a batch.
//! - [`rows`] keeps them compactly.
//! - [`table`] is the replicated state, which children inherit.
//! - [`stamper`] is the leader's view: the table, and what is in flight.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod row;
mod rows;
mod stamper;
mod table;

pub(crate) use stamper::Stamper;
pub(crate) use table::{SlotAdvances, SlotRows, SlotTable};
