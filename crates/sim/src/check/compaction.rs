//! A compacted topic: a reader may miss a record only if its key has a later one, or it is a tombstone that has had its time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tidelog_protocol::{Instant, Offset, Retention, SavedRecord, Stream};

use super::{Checker, Fate};
use crate::{Checked, require};

/// All that one writer has sent to a compacted topic. A script and its clients share it.
#[derive(Clone)]
pub struct Changelog(pub(crate) Rc<RefCell<Sent>>);

#[derive(Clone)]
pub(crate) struct Sent {
    pub topic: Stream,
    pub slots: Vec<Slot>,
    pub is_paused: bool,
    /// A key that a script wants changed, and whether by a tombstone.
    pub asked: Option<(u32, bool)>,
    /// Offsets may jump and batches fail, so each record has its number for a timestamp.
    pub outlasts_losses: bool,
    /// The least that its retention has ever been asked to keep.
    retention: Retention,
    /// In a restored cluster, when something was first held up in the old one.
    pub old_clusters_stall_at: Option<Instant>,
    /// When the last finished scan began, and how many records it met.
    pub last_scan: Option<(Instant, usize)>,
}

#[derive(Clone, Default)]
pub(crate) struct Slot {
    /// By number. That is the slot offset, until a loss.
    pub changes: Vec<Change>,
    /// How many of them have been answered.
    pub saved: usize,
    /// The writer's epoch, and the number of the first change that it sent in that.
    pub epoch: (u16, usize),
    /// The records below this slot offset have been deleted on request.
    pub deleted_below: u64,
    /// The place of each key's last one.
    latest: BTreeMap<u32, usize>,
}

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub key: u32,
    pub is_tombstone: bool,
    pub sent_at: Instant,
    /// Its batch has failed, or a backup from before it has been put back. So it may not be stored.
    pub has_failed: bool,
    /// As an ack or a reader has given it.
    pub slot_offset: Option<u64>,
    /// As a reader has.
    pub offset: Option<Offset>,
}

/// One reader's way through the topic, from its start.
pub(crate) struct Scan {
    began_at: Instant,
    slots: Vec<SlotScan>,
    records: usize,
}

struct SlotScan {
    /// Where it ended at the least when the scan began.
    end: usize,
    next: usize,
    /// The last change that the scan has met of each key.
    met: BTreeMap<u32, usize>,
}

/// A node that is cut off serves old generations for half a tombstone's life, and at least this long.
const LEAST_TRUST: Duration = Duration::from_secs(10);

pub(crate) fn value_at(slot: u32, offset: usize) -> Vec<u8> {
    match tidelog_check::Values::current() {
        tidelog_check::Values::Binary => format!("change {offset} of slot {slot}").into(),
        tidelog_check::Values::Mixed => tidelog_check::value_of(&[slot, offset as u32], 0),
    }
}

impl Changelog {
    /// An empty one.
    pub fn of(topic: &Stream) -> Self {
        let slots = vec![Slot::default(); topic.hash.max_partitions() as usize];
        let (is_paused, outlasts_losses, last_scan) = Default::default();
        Self(Rc::new(RefCell::new(Sent {
            topic: topic.clone(),
            slots,
            is_paused,
            asked: None,
            outlasts_losses,
            retention: topic.settings.retention,
            old_clusters_stall_at: None,
            last_scan,
        })))
    }

    /// The same, for a topic that may lose records to retention, a forced seal or a restore. No others may be missing.
    pub fn outlasting_losses(topic: &Stream) -> Self {
        let log = Self::of(topic);
        log.0.borrow_mut().outlasts_losses = true;
        log
    }

    /// A copy for a restored cluster, in which the old one's clients count for nothing.
    pub fn fork(&self) -> Self {
        Self(Rc::new(RefCell::new(Sent { last_scan: None, ..self.0.borrow().clone() })))
    }

    /// Its retention is about to be set to this age.
    pub(crate) fn allow_retention(&self, age: Duration) {
        let least = &mut self.0.borrow_mut().retention.age;
        *least = Some(least.map_or(age, |least| least.min(age)));
    }

    /// How many changes of each slot have been answered.
    pub(crate) fn saved_counts(&self) -> Vec<usize> {
        self.0.borrow().slots.iter().map(|slot| slot.saved).collect()
    }

    /// A backup is put back that has only so many.
    pub(crate) fn write_off_from(&self, counts: &[usize]) {
        for (slot, count) in self.0.borrow_mut().slots.iter_mut().zip(counts) {
            slot.changes[*count..].iter_mut().for_each(|it| it.has_failed = true);
        }
    }

    /// Has its writer begin nothing more, or go on.
    pub fn set_paused(&self, is_paused: bool) {
        self.0.borrow_mut().is_paused = is_paused;
    }

    /// Has its writer, which must be paused and have all its answers, change one key of the first slot.
    pub fn ask_for(&self, key: u32, is_tombstone: bool) {
        self.0.borrow_mut().asked = Some((key, is_tombstone));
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

    /// How many of them there are, if no batch that has failed is stored.
    pub fn count_live(&self) -> usize {
        let count = |slot: &Slot| {
            let stored = slot.changes.iter().filter(|it| !it.has_failed).map(|it| (it.key, it.is_tombstone));
            BTreeMap::from_iter(stored).into_values().filter(|is_tombstone| !is_tombstone).count()
        };
        self.0.borrow().slots.iter().map(count).sum()
    }

    /// How many records the last finished scan met, if it began `since` then.
    pub fn scanned_since(&self, since: Instant) -> Option<usize> {
        self.0.borrow().last_scan.filter(|(began_at, _)| *began_at >= since).map(|(_, records)| records)
    }
}

impl Slot {
    /// Its writer gives up what is unanswered, and goes on in its next epoch.
    pub fn give_up(&mut self) {
        self.changes[self.saved..].iter_mut().for_each(|it| it.has_failed = true);
        (self.saved, self.epoch) = (self.changes.len(), (self.epoch.0 + 1, self.changes.len()));
    }

    pub fn push(&mut self, key: u32, is_tombstone: bool, sent_at: Instant) {
        self.latest.insert(key, self.changes.len());
        self.changes.push(Change {
            key,
            is_tombstone,
            sent_at,
            has_failed: false,
            slot_offset: None,
            offset: None,
        });
    }
}

impl Change {
    /// Whether it may have been at one of these native offsets. No slot offset is above its native one.
    fn may_be_in(&self, offsets: &[Range<Offset>]) -> bool {
        offsets.iter().any(|it| self.offset.map_or(self.slot_offset < Some(it.end), |at| it.contains(&at)))
    }
}

/// What may have taken one slot's records, other than compaction.
struct Losses<'a> {
    sent: &'a Sent,
    checker: &'a Checker,
    deleted_below: u64,
    /// The native offsets that a forced seal or a restore has cut off.
    forced: Vec<Range<Offset>>,
    /// Those of the partitions that have left the map.
    dropped: Vec<Range<Offset>>,
}

impl Losses<'_> {
    fn may_include(&self, change: &Change) -> bool {
        change.has_failed
            || change.slot_offset.is_some_and(|it| it < self.deleted_below)
            || change.may_be_in(&self.forced)
            || change.may_be_in(&self.dropped) && self.is_past_retention(change)
    }

    fn is_past_retention(&self, change: &Change) -> bool {
        let (clocks, Retention { age, bytes }) = (&self.checker.clocks, self.sent.retention);
        let old_stalls = self.sent.old_clusters_stall_at.map_or(Duration::ZERO, |at| clocks.now - at);
        let apparent_age = clocks.apparent_age(change.sent_at, clocks.now).saturating_add(old_stalls);
        bytes.is_some() || age.is_some_and(|age| apparent_age >= age)
    }
}

impl Sent {
    /// Whether a reader may find that its place has been deleted.
    pub fn may_expire(&self) -> bool {
        self.outlasts_losses
            && (self.retention != Retention::default() || self.slots.iter().any(|it| it.deleted_below > 0))
    }

    fn losses<'a>(&'a self, slot: usize, checker: &'a Checker) -> Losses<'a> {
        let (deleted_below, lineage) = (self.slots[slot].deleted_below, &checker.lineage);
        let mut losses =
            Losses { sent: self, checker, deleted_below, forced: Vec::new(), dropped: Vec::new() };
        let Some(slots) = self.topic.hash.slots().filter(|_| self.outlasts_losses) else { return losses };
        let hash = slots.range(slot as u32).first();
        let own = lineage
            .iter()
            .filter(|it| it.partition.stream == self.topic.id && it.partition.range.contains(hash));
        let own = Vec::from_iter(own.filter(|it| matches!(it.fate, Fate::Opened | Fate::Expired)));
        // A restored cluster has never heard of what had expired.
        losses.dropped.extend(own.first().map(|it| 0..it.partition.start));
        for (place, known) in own.iter().enumerate() {
            let (it, next) =
                (&known.partition, own.get(place + 1).map_or(Offset::MAX, |it| it.partition.start));
            if known.fate == Fate::Expired {
                losses.dropped.push(it.start..next);
            }
            if lineage.may_have_lost(hash, it.id..=it.id) {
                losses.forced.push(it.ending.map_or(it.start, |end| end.offset)..next);
            }
        }
        losses
    }
}

impl Scan {
    pub fn begin(now: Instant, sent: &Sent) -> Self {
        let slots = sent.slots.iter().map(|it| SlotScan { end: it.saved, next: 0, met: BTreeMap::new() });
        Self { began_at: now, slots: slots.collect(), records: 0 }
    }

    pub fn on_record(
        &mut self,
        checker: &Checker,
        sent: &mut Sent,
        SavedRecord { record, offset, .. }: &SavedRecord<'_>,
    ) -> Checked {
        let slot = sent.topic.hash.slots().map_or(0, |slots| slots.of_hash(record.hash));
        let number = if sent.outlasts_losses { record.created_at.map(|it| it.0) } else { record.slot_offset };
        let number = number.map_or(usize::MAX, |it| it as usize);
        let was_sent = sent.slots[slot as usize].changes.get_mut(number).is_some_and(|it| {
            let is_value_right =
                if it.is_tombstone { record.null_value } else { record.value == value_at(slot, number) };
            it.slot_offset = it.slot_offset.or(record.slot_offset);
            let is_in_place =
                it.slot_offset == record.slot_offset && it.offset.get_or_insert(*offset) == offset;
            record.key == it.key.to_le_bytes() && is_value_right && is_in_place
        });
        require!(Saved, was_sent, "slot {slot} has at {offset} a record that was not sent there: {record:?}");
        let slot = slot as usize;
        require!(
            Order,
            number >= self.slots[slot].next,
            "change {number} of slot {slot} is read late, or twice"
        );
        self.pass_to(checker, sent, slot, number)?;
        self.slots[slot].met.insert(sent.slots[slot].changes[number].key, number);
        (self.slots[slot].next, self.records) = (number + 1, self.records + 1);
        Ok(())
    }

    pub fn finish(&mut self, checker: &Checker, sent: &mut Sent) -> Checked {
        for (slot, scan) in self.slots.iter().enumerate() {
            self.pass_to(checker, sent, slot, scan.end)?;
            scan.check_keys(slot, &sent.slots[slot].changes, &sent.losses(slot, checker))?;
        }
        sent.last_scan = sent.last_scan.max(Some((self.began_at, self.records)));
        Ok(())
    }

    fn pass_to(&self, checker: &Checker, sent: &Sent, slot: usize, end: usize) -> Checked {
        let (now, life) = (checker.clocks.now, sent.topic.settings.added.compaction.tombstone_life);
        let staleness = if sent.outlasts_losses { LEAST_TRUST.max(life / 2) } else { Duration::ZERO };
        let (Slot { changes, latest, .. }, SlotScan { next, met, .. }) =
            (&sent.slots[slot], &self.slots[slot]);
        for (number, change) in
            changes.iter().enumerate().take(end).skip(*next).filter(|(at, it)| latest[&it.key] == *at)
        {
            if sent.losses(slot, checker).may_include(change) {
                continue;
            }
            require!(
                Saved,
                change.is_tombstone,
                "change {number} of slot {slot} is its key's latest, and is skipped"
            );
            require!(
                Saved,
                now - change.sent_at >= life,
                "the tombstone {number} of slot {slot} is gone too soon"
            );
            let has_value = met.get(&change.key).is_some_and(|it| !changes[*it].is_tombstone);
            require!(
                Saved,
                !has_value || now - self.began_at + staleness >= life,
                "a reader has a value, and misses its tombstone {number} of slot {slot}"
            );
        }
        Ok(())
    }
}

impl SlotScan {
    /// A record that is lost must have superseded none that is not.
    fn check_keys(&self, slot: usize, changes: &[Change], losses: &Losses<'_>) -> Checked {
        let mut owed = BTreeMap::new();
        for (number, change) in changes.iter().enumerate() {
            if change.is_tombstone || number >= self.end {
                owed.remove(&change.key);
            } else if !losses.may_include(change) {
                owed.insert(change.key, number);
            }
        }
        let missing = owed.iter().find(|(key, number)| self.met.get(key) < Some(number));
        require!(
            Saved,
            missing.is_none(),
            "slot {slot} has no value as late as its (key, change) {missing:?}"
        );
        Ok(())
    }
}
