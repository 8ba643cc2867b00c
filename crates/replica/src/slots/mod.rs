//! A topic's slots in one partition: their dense offsets, and the sequences of Kafka's idempotent producers.
//!
//! - [`row`] is what a slot remembers of one producer, and the rules by which that judges a batch.
//! - [`checks`] is what it knows beside the numbers.
//! - [`sums`] is what it knew in an earlier format.
//! - [`old_batches`] works that out where it knew only numbers.
//! - [`copies`] tells a late copy of a request from a retry.
//! - [`key_seqs`] judges a batch's numbered readings.
//! - [`after_loss`] refuses what may have been read before a loss.
//! - [`placer`] keeps a key out of a second slot, through a leader's [`claims`] and its [`gathering`].
//! - [`ledger`] is what it knows of transactions.
//! - [`aborts`] tells an aborted transaction's late batches from the next one's.
//! - [`voids`] has the offsets without records that its partitions ended in, and [`lulls`] the same for native readers.
//! - [`postdated`] says where it has timestamps from the future.
//! - [`slot`] is all that is kept for one.
//! - [`rows`] keeps rows in little memory.
//! - [`table`] is the replicated state, which children inherit.
//! - [`stamper`] is the leader's view: the table, and what is in flight.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod aborts;
mod after_loss;
mod checks;
mod claims;
mod copies;
mod gathering;
mod key_seqs;
#[cfg(test)]
mod kinds;
mod ledger;
mod lulls;
pub(crate) mod old_batches;
mod placer;
mod postdated;
mod row;
mod rows;
mod slot;
mod stamper;
mod sums;
mod table;
mod turns;
mod undecided;
mod voids;

pub(crate) use claims::refuse_keys;
pub(crate) use gathering::Gathering;
pub(crate) use lulls::PartitionTail;
pub(crate) use postdated::DraftPostdates;
#[cfg(test)]
pub(crate) use slot::SlotSafeguards;
pub(crate) use stamper::{Drafting, Placement, Stamper};
pub(crate) use table::{SlotAdvances, SlotChecks, SlotRows, SlotTable};
pub use undecided::{first_undecided_records, undecided_spans, undecided_transactions};
pub(crate) use voids::Tails;
#[cfg(test)]
pub(crate) use {
    ledger::{Ledger, Shedding},
    placer::tests::spec as spec_of_a_topic,
    postdated::Postdates,
    row::Proofs,
    row::sample_of_a_packed_row,
    sums::Checks,
    voids::Voids,
};
