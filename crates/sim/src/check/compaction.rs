//! A compacted topic: a reader may miss a record only if its key has a later one, or it is a tombstone that has had its time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tidelog_protocol::{Instant, SavedRecord, Stream};

use crate::{Checked, require};

/// All that one writer has sent to a compacted topic. A script and its clients share it, even across a restore.
#[derive(Clone)]
pub struct Changelog(pub(crate) Rc<RefCell<Sent>>);

pub(crate) struct Sent {
    pub topic: Stream,
    pub slots: Vec<Slot>,
    pub is_paused: bool,
    /// When the last finished scan began, and how many records it met.
    pub last_scan: Option<(Instant, usize)>,
}

#[derive(Clone, Default)]
pub(crate) struct Slot {
    /// By slot offset.
    pub changes: Vec<Change>,
    /// How many of them are known to be saved.
    pub saved: usize,
    /// The place of each key's last one.
    latest: BTreeMap<u32, usize>,
}

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub key: u32,
    pub is_tombstone: bool,
    pub sent_at: Instant,
}

/// One reader's way through the topic, from its start.
pub(crate) struct Scan {
    began_at: Instant,
    /// For each slot: where it ended at the least when the scan began, how far the scan has got, and the keys that have values.
    slots: Vec<(usize, usize, BTreeMap<u32, usize>)>,
    records: usize,
}

pub(crate) fn value_at(slot: u32, offset: usize) -> Vec<u8> {
    format!("change {offset} of slot {slot}").into()
}

impl Changelog {
    /// An empty one.
    pub fn of(topic: &Stream) -> Self {
        let slots = vec![Slot::default(); topic.hash.max_partitions() as usize];
        Self(Rc::new(RefCell::new(Sent { topic: topic.clone(), slots, is_paused: false, last_scan: None })))
    }

    /// Has its writer begin nothing more, or go on.
    pub fn set_paused(&self, is_paused: bool) {
        self.0.borrow_mut().is_paused = is_paused;
    }

    /// How many records have been sent.
    pub fn sent(&self) -> usize {
        self.0.borrow().slots.iter().map(|slot| slot.changes.len()).sum()
    }

    /// Whether all of them are saved.
    pub fn is_saved(&self) -> bool {
        self.0.borrow().slots.iter().all(|slot| slot.saved == slot.changes.len())
    }

    /// The values that the topic has once it is wholly compacted.
    pub fn live_values(&self) -> Vec<Vec<u8>> {
        let mut values = Vec::new();
        for (number, slot) in (0..).zip(&self.0.borrow().slots) {
            values.extend(
                slot.latest
                    .values()
                    .filter(|it| !slot.changes[**it].is_tombstone)
                    .map(|it| value_at(number, *it)),
            );
        }
        values
    }

    /// How many records the last finished scan met, if it began `since` then.
    pub fn scanned_since(&self, since: Instant) -> Option<usize> {
        self.0.borrow().last_scan.filter(|(began_at, _)| *began_at >= since).map(|(_, records)| records)
    }
}

impl Slot {
    pub fn push(&mut self, change: Change) {
        self.latest.insert(change.key, self.changes.len());
        self.changes.push(change);
    }
}

impl Scan {
    pub fn begin(now: Instant, sent: &Sent) -> Self {
        Self {
            began_at: now,
            slots: sent.slots.iter().map(|it| (it.saved, 0, BTreeMap::new())).collect(),
            records: 0,
        }
    }

    pub fn on_record(
        &mut self,
        now: Instant,
        sent: &Sent,
        SavedRecord { record, .. }: &SavedRecord<'_>,
    ) -> Checked {
        let slot = sent.topic.hash.slots().map_or(0, |slots| slots.of_hash(record.hash));
        let offset = record.slot_offset.map_or(usize::MAX, |it| it as usize);
        let change = sent.slots[slot as usize].changes.get(offset).filter(|it| {
            let is_value_right =
                if it.is_tombstone { record.null_value } else { record.value == value_at(slot, offset) };
            record.key == it.key.to_le_bytes() && is_value_right
        });
        require!(
            Saved,
            change.is_some(),
            "slot {slot} has at {offset} a record that was not sent there: {record:?}"
        );
        require!(
            Order,
            offset >= self.slots[slot as usize].1,
            "offset {offset} of slot {slot} is read late, or twice"
        );
        self.pass_to(now, sent, slot as usize, offset)?;
        let (_, next, values) = &mut self.slots[slot as usize];
        change.inspect(|it| {
            _ = if it.is_tombstone { values.remove(&it.key) } else { values.insert(it.key, offset) }
        });
        (*next, self.records) = (offset + 1, self.records + 1);
        Ok(())
    }

    pub fn finish(&mut self, now: Instant, sent: &mut Sent) -> Checked {
        (0..self.slots.len()).try_for_each(|slot| self.pass_to(now, sent, slot, self.slots[slot].0))?;
        sent.last_scan = sent.last_scan.max(Some((self.began_at, self.records)));
        Ok(())
    }

    fn pass_to(&self, now: Instant, sent: &Sent, slot: usize, end: usize) -> Checked {
        let life: Duration = sent.topic.settings.added.compaction.tombstone_life;
        let (Slot { changes, latest, .. }, (_, next, values)) = (&sent.slots[slot], &self.slots[slot]);
        for (offset, change) in
            changes.iter().enumerate().take(end).skip(*next).filter(|(at, it)| latest[&it.key] == *at)
        {
            require!(
                Saved,
                change.is_tombstone,
                "offset {offset} of slot {slot} is its key's latest, and is skipped"
            );
            require!(
                Saved,
                now - change.sent_at >= life,
                "the tombstone at {offset} of slot {slot} is gone too soon"
            );
            let is_excused = !values.contains_key(&change.key) || now - self.began_at >= life;
            require!(
                Saved,
                is_excused,
                "a reader has a value, and misses its tombstone at {offset} of slot {slot}"
            );
        }
        Ok(())
    }
}
