//! A topic's promises to Kafka's clients.
//!
//! - A slot has one chain of partitions.
//! - A slot offset names one record for ever, and an acknowledged offset is the one that is read.
//! - A batch is stored whole, once, and after its sender's earlier ones. Only a slot that may have forgotten the
//!   sender is excused.
//! - Offsets jump only at a forced seal or a restore, and only retention moves a slot's start.

mod readings;

use std::collections::{BTreeMap, BTreeSet};

use tidelog_client::{Found, Mark};
use tidelog_protocol::wire::REMEMBERED_BATCHES;
use tidelog_protocol::{
    FastMap, Instant, Offset, Partition, PartitionId, SavedRecord, Slots, Stream, Timestamp,
};

pub(crate) use self::readings::{FAR_AHEAD, Reading};
use super::{Checker, Fate};
use crate::{Checked, Host, broken, require};

/// A batch's place in the order in which all were made.
pub(crate) type BatchId = u32;

/// All that is known of the one topic.
#[derive(Clone, Default)]
pub(crate) struct Topic {
    pub stream: Option<Stream>,
    /// Otherwise it has too few producers for a node to refuse one.
    pub may_be_short_of_memory: bool,
    /// The partitions of a restored map at which no operator has accepted a gap.
    pub without_gaps: BTreeSet<PartitionId>,
    /// Batches ask a slot to refuse them sooner than guess, as the real gateway's do. Otherwise it must know every repeat.
    pub has_cautious_gateways: bool,
    /// How many have failed because they may have been in a partition that was given up.
    pub doubted_at_gaps: usize,
    pub readings: readings::Readings,
    pub batches: Vec<Batch>,
    /// By slot and slot offset.
    records: BTreeMap<(u32, u64), Stored>,
    /// What searches have found, to be checked once the records around them are known.
    searches: Vec<(u32, Mark, Found)>,
    /// Checked once the topic has been read, which shows what a loss has kept.
    failures: Vec<FailureAfterLoss>,
    /// In a restored cluster, the batches before this one are the old cluster's.
    first_own: Option<BatchId>,
}

#[derive(Clone)]
pub(crate) struct Batch {
    sender: Host,
    pub slot: u32,
    pub count: u32,
    pub made_at: Instant,
    /// Where it was first known to be.
    pub base: Option<u64>,
    pub acked_at: Option<Instant>,
    /// Its sender has taken a later batch's ack to mean that this one is saved too.
    is_implied: bool,
    /// It belongs after its sender's earlier ones.
    is_ordered: bool,
}

#[derive(Clone, Copy)]
struct Stored {
    batch: BatchId,
    index: u32,
    /// Its native offset and its time, once it has been read.
    read: Option<(Offset, Timestamp)>,
}

/// A batch that was told that it may be stored, while its slot had reason to doubt its sender.
#[derive(Clone, Copy)]
struct FailureAfterLoss {
    batch: BatchId,
    /// Where the offsets went on after the loss.
    loss_start: Offset,
    /// It had a try without an answer in an earlier epoch. If the log has kept that try, the loss is not why it failed.
    may_be_a_repeat: bool,
    /// Where its slot's log ended when it was told.
    log_end: Offset,
}

/// What a record holds.
pub(crate) fn value_of(batch: BatchId, index: u32, padding_bytes: usize) -> Vec<u8> {
    tidelog_check::value_of(&[batch, index], padding_bytes)
}

impl Topic {
    pub fn slots(&self) -> Slots {
        self.stream.as_ref().and_then(|stream| stream.hash.slots()).expect("the topic has been made")
    }

    pub fn new_batch(&mut self, made_at: Instant, sender: Host, slot: u32, count: u32) -> BatchId {
        let (base, acked_at, is_implied) = Default::default();
        self.batches.push(Batch {
            sender,
            slot,
            count,
            made_at,
            base,
            acked_at,
            is_implied,
            is_ordered: true,
        });
        self.batches.len() as BatchId - 1
    }

    /// One of several that a sender's tasks have under way at once.
    pub fn new_unordered_batch(&mut self, made_at: Instant, sender: Host, slot: u32, count: u32) -> BatchId {
        let id = self.new_batch(made_at, sender, slot, count);
        self.batches[id as usize].is_ordered = false;
        id
    }

    pub fn on_implied(&mut self, id: BatchId) {
        self.batches[id as usize].is_implied = true;
    }

    /// One past the last record of `slot` that is known.
    pub fn known_end(&self, slot: u32) -> u64 {
        self.records.range((slot, 0)..(slot + 1, 0)).next_back().map_or(0, |((_, offset), _)| offset + 1)
    }

    /// Just after the last record that has been read from a slot.
    pub fn record_end(&self, slot: u32) -> u64 {
        let read = self.records.iter().filter(|((its, _), it)| *its == slot && it.read.is_some());
        read.map(|((_, offset), _)| offset + 1).max().unwrap_or(0)
    }

    /// One past its last record whose sender had been told so by then.
    pub fn acked_end(&self, slot: u32, by: Instant) -> u64 {
        let acked =
            self.batches.iter().filter(|it| it.slot == slot && it.acked_at.is_some_and(|at| at <= by));
        acked.filter_map(|it| Some(it.base? + u64::from(it.count))).max().unwrap_or(0)
    }

    /// The lowest slot offset that a sender has been given for a batch whose first ack came since then.
    pub fn lowest_acked_since(&self, since: Instant) -> Option<u64> {
        self.batches
            .iter()
            .filter(|it| it.acked_at.is_some_and(|at| at >= since))
            .filter_map(|it| it.base)
            .min()
    }

    /// Whether a batch that was made for `slot` since then, by that `sender` or by any, has been acknowledged.
    pub fn has_saved(&self, slot: u32, sender: Option<Host>, since: Instant) -> bool {
        let mut recent = self.batches.iter().rev().take_while(|batch| batch.made_at >= since);
        recent.any(|batch| {
            batch.slot == slot && batch.acked_at.is_some() && sender.is_none_or(|it| it == batch.sender)
        })
    }

    /// Whether any record is known to be at two offsets.
    pub fn has_a_batch_twice(&self) -> bool {
        let mut seen = BTreeSet::new();
        !self.records.values().all(|record| seen.insert((record.batch, record.index)))
    }

    /// What a cluster that is restored from this one starts with. It owes none of these batches.
    pub fn restored(&self) -> Self {
        let mut topic =
            Self { first_own: Some(self.batches.len() as BatchId), searches: Vec::new(), ..self.clone() };
        topic.batches.iter_mut().for_each(|batch| batch.acked_at = None);
        topic.failures.clear();
        topic
    }
}

impl Checker {
    /// A batch that its sender was told is saved, and that nobody has found.
    pub fn unplaced_batch(&self) -> Option<usize> {
        let is_owed = |it: &Batch| it.acked_at.is_some() || it.is_implied && !self.was_cut_short(it.slot);
        self.topic.batches.iter().position(|batch| batch.base.is_none() && is_owed(batch))
    }

    /// A sender has been told that its batch was stored, perhaps in what has been given up.
    pub fn on_batch_doubted(&mut self, id: BatchId) -> Checked {
        self.topic.doubted_at_gaps += 1;
        self.on_batch_saved(id, None)
    }

    /// A sender has been told that its batch is saved, and perhaps where.
    pub fn on_batch_saved(&mut self, id: BatchId, base: Option<u64>) -> Checked {
        let batch = &mut self.topic.batches[id as usize];
        batch.acked_at.get_or_insert(self.clocks.now);
        let mut indices = base.into_iter().flat_map({
            let count = batch.count;
            move |base| (0..count).zip(base..)
        });
        indices.try_for_each(|(index, offset)| self.place(Stored { batch: id, index, read: None }, offset))
    }

    /// A consumer that wanted `wanted` of `slot` has been given a record. Returns its slot offset.
    pub fn on_slot_record(&mut self, slot: u32, wanted: u64, saved: &SavedRecord<'_>) -> Checked<u64> {
        let numbers = tidelog_check::numbers_of(saved.record.value);
        let sent = |batch: &u32| self.topic.batches.get(*batch as usize).is_some_and(|it| it.slot == slot);
        let (Some([batch, index]), Some(offset)) =
            (numbers.filter(|[batch, _]| sent(batch)), saved.record.slot_offset)
        else {
            broken!(Saved, "slot {slot} has {saved:?}, which nobody sent to it");
        };
        let timestamp = saved.record.created_at.unwrap_or(saved.saved_at);
        self.place(Stored { batch, index, read: Some((saved.offset, timestamp)) }, offset)?;
        let is_next = offset == wanted || self.may_pass(slot, wanted, offset);
        require!(Checkpoints, is_next, "a fetch of {wanted} in slot {slot} is given {offset}");
        Ok(offset)
    }

    /// A consumer has been told that a slot has no records at these offsets.
    pub fn on_slot_gap(&mut self, slot: u32, gap: std::ops::Range<u64>) -> Checked {
        require!(Checkpoints, self.may_pass(slot, gap.start, gap.end), "slot {slot} has no gap at {gap:?}");
        Ok(())
    }

    /// Whether a consumer may be carried past these offsets, as far as can be told yet.
    fn may_pass(&mut self, slot: u32, from: u64, to: u64) -> bool {
        if self.topic.readings.are_sent() && from < to {
            self.topic.readings.passed.insert((slot, from, to));
            return true;
        }
        self.is_jump(slot, from, to)
    }

    fn place(&mut self, record: Stored, offset: u64) -> Checked {
        let Stored { batch: id, index, read } = record;
        // Readings that are sent again take new offsets, and `check_readings` demands that those are holes.
        let may_repeat =
            self.may_have_forgotten_sender(id) || self.topic.readings.of_batches.contains_key(&id);
        let batch = &mut self.topic.batches[id as usize];
        let (slot, base) = (batch.slot, offset.wrapping_sub(index.into()));
        let first = *batch.base.get_or_insert(base);
        require!(
            Saved,
            first == base || may_repeat,
            "batch {id} is at both {first} and {base} of slot {slot}"
        );
        let known = self.topic.records.entry((slot, offset)).or_insert(record);
        let is_same =
            (known.batch, known.index) == (id, index) && known.read.zip(read).is_none_or(|(a, b)| a == b);
        require!(
            Saved,
            is_same,
            "offset {offset} of slot {slot} is in both batch {} and batch {id}",
            known.batch
        );
        known.read = known.read.or(read);
        Ok(())
    }

    /// Whether a batch's slot may have lost its sender's row, at any time since that sender began.
    pub fn may_have_forgotten_sender(&self, id: BatchId) -> bool {
        let Batch { sender, slot, .. } = self.topic.batches[id as usize];
        let earlier = self.topic.batches[..id as usize]
            .iter()
            .rev()
            .filter(|it| (it.sender, it.slot) == (sender, slot));
        // Its row was last renewed by a batch that was no more than a window ahead.
        let since = earlier.take(6).last().unwrap_or(&self.topic.batches[id as usize]).made_at;
        self.clocks.may_have_forgotten_producer(since) || self.was_cut_short(slot)
    }

    fn chain_of(&self, slot: u32) -> impl Iterator<Item = &super::lineage::Known> {
        let (stream, range) = (self.topic.stream.as_ref().map(|it| it.id), self.topic.slots().range(slot));
        self.lineage
            .iter()
            .filter(move |it| Some(it.partition.stream) == stream && it.partition.range.overlaps(range))
    }

    pub fn was_cut_short(&self, slot: u32) -> bool {
        self.topic.first_own.is_some()
            || self.chain_of(slot).any(|it| self.lineage.was_forced(it.partition.id))
    }

    /// Whether a slot that has no record at `from` may go on at `to`: that is where a partition was born open.
    fn is_jump(&self, slot: u32, from: u64, to: u64) -> bool {
        let starts_there =
            |it: &super::lineage::Known| it.partition.start == to && !it.partition.parents.is_empty();
        from < to
            && self.was_cut_short(slot)
            && (self.chain_of(slot).any(starts_there) || self.is_gap(slot, from, to))
    }

    /// Or it is the first record after a sealed partition that was given up alone.
    fn is_gap(&self, slot: u32, from: u64, to: u64) -> bool {
        let is_given_up = |it: &Partition, child: &Partition| {
            // A restore may have kept its start.
            let is_short =
                self.lineage.was_forced(it.id) && it.ending.is_some_and(|end| end.offset < child.start);
            (self.lineage.is_emptied(it.id) || is_short)
                && it.range.overlaps(self.topic.slots().range(slot))
                && !self.topic.without_gaps.contains(&it.id)
        };
        let follows_a_gap = |it: &&Partition| {
            let mut parents = it.parents.iter().filter_map(|id| self.lineage.get(*id));
            !self.lineage.is_emptied(it.id)
                && self.lineage.awaits_seal(it)
                && parents.any(|parent| is_given_up(&parent.partition, it))
        };
        self.chain_of(slot).map(|it| &it.partition).filter(follows_a_gap).any(|child| {
            let mut around = self.topic.records.range((slot, from.saturating_sub(1))..=(slot, to));
            around
                .all(|((_, at), it)| it.read.is_none_or(|(native, _)| (native >= child.start) == (*at == to)))
        })
    }

    /// Whether retention may have deleted the record at this slot offset.
    fn may_have_expired(&self, slot: u32, offset: u64) -> bool {
        let native =
            self.topic.records.get(&(slot, offset)).and_then(|it| it.read).map_or(offset, |(at, _)| at);
        let mut expired = self.chain_of(slot).filter(|it| it.fate == Fate::Expired);
        let is_inherited = self.topic.first_own.is_some();
        is_inherited || expired.any(|it| it.partition.ending.is_none_or(|ending| ending.offset > native))
    }

    /// A consumer has been told that an offset is out of range. The slot may have been known to reach it.
    pub fn on_out_of_range(&self, slot: u32, offset: u64, was_known: bool) -> Checked {
        let has_cause = !was_known || self.may_have_expired(slot, offset);
        require!(Checkpoints, has_cause, "offset {offset} of slot {slot} is called out of range");
        Ok(())
    }

    pub fn may_have_forced_the_topic(&self) -> bool {
        self.topic.stream.as_ref().is_some_and(|topic| self.lineage.may_be_forced(topic.id))
    }

    /// A consumer has been stopped. That takes a jump over its offset, and the deletion of what came before.
    pub fn on_may_have_missed(&self, slot: u32, offset: u64) -> Checked {
        let is_in_a_jump = self.was_cut_short(slot)
            && self.chain_of(slot).any(|it| (1..it.partition.start).contains(&offset));
        let has_expired =
            self.topic.first_own.is_some() || self.chain_of(slot).any(|it| it.fate == Fate::Expired);
        require!(
            Checkpoints,
            is_in_a_jump && has_expired,
            "a consumer at {offset} of slot {slot} is stopped"
        );
        Ok(())
    }

    /// A consumer is stopped far inside a jump. Only a guess leads there, or a loss that has undone an earlier jump.
    pub fn on_offset_of_another_history(&self, slot: u32, offset: u64, is_a_guess: bool) -> Checked {
        let is_in_a_jump = self.chain_of(slot).any(|it| (1 << 31..it.partition.start).contains(&offset));
        let hash = self.topic.slots().range(slot).first();
        let is_undone = |it| self.lineage.is_past_an_undone_jump(it, hash, offset);
        require!(
            Checkpoints,
            is_in_a_jump && (is_a_guess || self.topic.stream.as_ref().is_some_and(|it| is_undone(it.id))),
            "a consumer at {offset} of slot {slot} is taken for another history's"
        );
        Ok(())
    }

    /// A search that began at `asked_at` has ended.
    pub fn on_found(&mut self, (slot, mark): (u32, Mark), asked_at: Instant, found: Found) -> Checked {
        let acked = self.topic.acked_end(slot, asked_at);
        let is_short = found.timestamp.is_none() && found.offset < acked;
        require!(
            Checkpoints,
            !is_short,
            "{mark:?} of slot {slot} is {found:?}, though {acked} records were saved"
        );
        self.topic.searches.push((slot, mark, found));
        Ok(())
    }

    pub fn check_topic(&self) -> Checked {
        let Some(stream) = &self.topic.stream else { return Ok(()) };
        for known in self.lineage.iter().filter(|known| known.partition.stream == stream.id) {
            let (id, range) = (known.partition.id, known.partition.range);
            let is_whole = stream.hash.unsplittable(range.first()).first() == range.first();
            require!(Order, is_whole, "p{id} takes {range}, which begins inside a slot");
        }
        let mut last = FastMap::default();
        for (id, batch) in (0..).zip(&self.topic.batches) {
            let Some(base) = batch.base.filter(|_| batch.is_ordered) else { continue };
            let earlier =
                last.insert((batch.sender, batch.slot), (base, id)).filter(|(earlier, _)| *earlier > base);
            let is_excused = earlier.is_none_or(|(_, earlier)| self.may_have_forgotten_sender(earlier));
            require!(Order, is_excused, "batch {id} is at {base} of slot {}, before {earlier:?}", batch.slot);
        }
        self.check_readings()?;
        self.topic.searches.iter().try_for_each(|&(slot, mark, found)| self.check_search(slot, mark, found))
    }

    pub fn on_failed_after_loss(&mut self, batch: BatchId, loss_start: Offset, may_be_a_repeat: bool) {
        let chain = self.chain_of(self.topic.batches[batch as usize].slot);
        let log_end = chain.filter_map(|it| self.lineage.applied_end(it.partition.id)).max().unwrap_or(0);
        self.topic.failures.push(FailureAfterLoss { batch, loss_start, may_be_a_repeat, log_end });
    }

    /// A loss fails no more of a producer's batches in a slot than can be in flight. Call this once the topic has been read.
    pub fn check_failures_after_losses(&self) -> Checked {
        let mut counts = FastMap::default();
        for &FailureAfterLoss { batch, loss_start, may_be_a_repeat, log_end } in &self.topic.failures {
            if may_be_a_repeat && self.may_be_stored(batch, loss_start, log_end) {
                continue;
            }
            let Batch { sender, slot, .. } = self.topic.batches[batch as usize];
            let count = counts.entry((sender, slot, loss_start)).or_insert(0);
            *count += 1;
            require!(
                Saved,
                *count <= REMEMBERED_BATCHES,
                "one loss has failed {count} batches of {sender} in slot {slot}, up to batch {batch}"
            );
        }
        Ok(())
    }

    /// Whether a batch has been read from between a loss and `log_end`, or from the part of its slot that the loss kept, or that
    /// part can no longer be read whole.
    fn may_be_stored(&self, id: BatchId, loss_start: Offset, log_end: Offset) -> bool {
        let Batch { slot, base, .. } = self.topic.batches[id as usize];
        let read = base.and_then(|base| self.topic.records.get(&(slot, base))?.read);
        if read.is_some_and(|(offset, _)| (loss_start..log_end).contains(&offset)) {
            return true;
        }
        self.chain_of(slot).filter(|it| it.partition.start < loss_start).any(|known| {
            let Partition { stream, start, ending, .. } = known.partition;
            let may_hold_it = match read {
                Some((offset, _)) => ending.is_some_and(|end| (start..end.offset).contains(&offset)),
                None => known.fate == Fate::Expired || self.lineage.is_deleted(stream),
            };
            may_hold_it || self.lineage.has_a_gap(stream, self.topic.slots().range(slot).first())
        })
    }

    /// What was found is past the mark, and the record before it is not.
    fn check_search(&self, slot: u32, mark: Mark, found: Found) -> Checked {
        let timestamp = |offset| self.topic.records.get(&(slot, offset)).and_then(|it| Some(it.read?.1));
        let before = found.offset.checked_sub(1).filter(|it| !self.is_jump(slot, *it, found.offset));
        let before = before.filter(|before| !self.may_have_expired(slot, *before));
        let before = before.filter(|it| !self.topic.readings.are_sent() || timestamp(*it).is_some());
        let is_right = match mark {
            Mark::Earliest => before.is_none(),
            Mark::Latest | Mark::Stable => before.is_none_or(|before| before < self.topic.known_end(slot)),
            Mark::Time(time) => {
                found.timestamp.is_none_or(|it| it >= time) && before.and_then(timestamp) < Some(time)
            }
            Mark::Offset(wanted) => before.is_none_or(|before| before < wanted),
        };
        let is_dated_right =
            found.timestamp.zip(timestamp(found.offset)).is_none_or(|(told, read)| told == read);
        require!(Checkpoints, is_right && is_dated_right, "{mark:?} of slot {slot} was found at {found:?}");
        Ok(())
    }
}
