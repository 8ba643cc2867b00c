//! P5 for a Kafka group: no acknowledged commit is undone, and no two members both get credit for one offset.

use std::collections::BTreeMap;

use crate::{Checked, Host, require};

/// An offset for each of some slots.
pub(crate) type SlotOffsets = BTreeMap<u32, i64>;

#[derive(Default)]
pub(crate) struct KafkaCommits {
    highest: SlotOffsets,
    committers: BTreeMap<(u32, i64), Host>,
}

impl KafkaCommits {
    /// The highest offset of each slot whose commit has been acknowledged.
    pub fn acknowledged(&self) -> &SlotOffsets {
        &self.highest
    }

    pub fn on_committed(&mut self, by: Host, offsets: &SlotOffsets) -> Checked {
        for (&slot, &offset) in offsets {
            let other = self.committers.insert((slot, offset), by);
            require!(
                Checkpoints,
                other.is_none(),
                "{by} has committed {offset} in slot {slot}, as {other:?} had"
            );
            self.highest.entry(slot).and_modify(|highest| *highest = offset.max(*highest)).or_insert(offset);
        }
        Ok(())
    }

    /// `floor` had been acknowledged when `by` asked for the offsets.
    pub fn check_fetched(&self, by: Host, floor: &SlotOffsets, fetched: &SlotOffsets) -> Checked {
        for (slot, floor) in floor {
            let offset = fetched.get(slot);
            require!(
                Checkpoints,
                offset >= Some(floor),
                "{by} finds {offset:?} in slot {slot}, after {floor}"
            );
        }
        Ok(())
    }
}
