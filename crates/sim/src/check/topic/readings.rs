//! A topic's promises for numbered readings that come through Kafka's gateways.
//!
//! - Each van's readings are in its slot once and in order, from its very first.
//! - A reading that was acknowledged is there, at the offset of its ack or before.
//! - A consumer is carried only past offsets that a repeat has used up.
//! - A batch that has a reading out of sequence stores nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::Offset;

use super::{BatchId, Checker, Fate};
use crate::{Checked, require};

/// A van, counted within its slot, and its `key_seq`.
pub(crate) type Reading = (u32, u64);

/// No van ever gets to this number.
pub(crate) const FAR_AHEAD: u64 = 1 << 40;

#[derive(Clone, Default)]
pub(crate) struct Readings {
    pub of_batches: BTreeMap<BatchId, Vec<Reading>>,
    /// A native producer has sent some. After a lost ack it sends them again, and the copies are kept.
    pub has_native: bool,
    /// The slots and offsets that consumers have been carried past. Their acks may come later, so they are checked at the end.
    pub(super) passed: BTreeSet<(u32, u64, u64)>,
}

impl Readings {
    /// Whether the topic may have holes.
    pub fn are_sent(&self) -> bool {
        self.has_native || !self.of_batches.is_empty()
    }
}

impl Checker {
    /// Whether one of a slot's partitions still reaches over this native offset.
    fn is_kept(&self, slot: u32, offset: Offset) -> bool {
        let mut kept = self.chain_of(slot).filter(|it| it.fate == Fate::Opened).map(|it| &it.partition);
        kept.any(|it| it.start <= offset && it.ending.is_none_or(|end| offset < end.offset))
    }

    /// Call this once the topic has been read.
    pub(super) fn check_readings(&self) -> Checked {
        let (records, Readings { of_batches, passed, .. }) = (&self.topic.records, &self.topic.readings);
        let whole =
            BTreeSet::from_iter((0..self.topic.slots().count()).filter(|it| !self.was_cut_short(*it)));
        for &(slot, from, to) in passed {
            for ((_, offset), record) in records.range((slot, from)..(slot, to)) {
                let is_hole = record.read.is_none() && of_batches.contains_key(&record.batch);
                let may_be_lost =
                    !whole.contains(&slot) && record.read.is_none_or(|(at, _)| !self.is_kept(slot, at));
                require!(
                    Checkpoints,
                    is_hole || may_be_lost,
                    "a consumer was carried past the record at {offset} of slot {slot}"
                );
            }
        }
        let is_all_kept = !self.lineage.has_expired_any() && !self.lineage.has_deleted_any();
        let mut next_of = BTreeMap::new();
        for (&(slot, offset), record) in records.iter().filter(|((slot, _), _)| whole.contains(slot)) {
            let Some(batch) = of_batches.get(&record.batch) else { continue };
            require!(
                Saved,
                batch.iter().all(|it| it.1 < FAR_AHEAD),
                "batch {} has a gap, and is stored",
                record.batch
            );
            let (van, key_seq) = batch[record.index as usize];
            let next = next_of.entry((slot, van)).or_insert(0);
            let is_right = match record.read {
                Some(_) => key_seq == *next || key_seq > *next && !is_all_kept,
                None => key_seq < *next || !is_all_kept,
            };
            require!(
                Saved,
                is_right,
                "offset {offset} of slot {slot} took reading {key_seq} of van {van}, whose next was {next}"
            );
            *next = record.read.map_or(*next, |_| key_seq + 1);
        }
        Ok(())
    }
}
