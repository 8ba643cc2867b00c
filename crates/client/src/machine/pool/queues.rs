//! All the partition queues of a pool, with those that have something to send and those that are due.
//!
//! A turn touches only the queues that need it, however many producers there are.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};

use tidelog_protocol::wire::Tag;
use tidelog_protocol::{Instant, PartitionId, prefetch};

use super::ProducerHandle;
use super::breakers::{Breakers, Circuit};
use super::flow::Flow;
use super::pending::Pending;
use super::queue::{Queue, Slot};

const PLACES_A_STAGE: usize = 4;
/// A queue with no more than this to send may pass a backlog, if it is no further back in the line than that.
const SMALL_BATCH_BYTES: usize = 1 << 10;
const MOST_PASSED: usize = 1024;
/// After so many turns for older records the first in line has one, so a light producer does not wait for a whole backlog.
const MOST_PASSES: u8 = 3;

#[derive(Debug)]
pub(super) struct Queues<T> {
    entries: Vec<Entry<T>>,
    free: Vec<Slot>,
    ready: VecDeque<Slot>,
    /// Those whose records are older than their place in that line, by the serial of the oldest: they have been rerouted, stopped by a
    /// breaker, asked for again or cut short. Each of those would otherwise cost them another whole round of a backlog.
    overdue: BTreeSet<(u64, Slot)>,
    /// The latest serial with which any has joined the line.
    latest_serial: u64,
    /// How many overdue ones have passed the first in line since that had a turn.
    passes: u8,
    /// So many at the front of the line have been found too large to pass a backlog. They only grow while they wait.
    large_in_front: usize,
    /// Those that owe a probe, which does not wait for the window.
    probing: BTreeSet<Slot>,
    breakers: Breakers,
    /// None is due before this. Most live for one round trip, so a sweep now and then costs less than a heap.
    first_due: Instant,
    /// What counts against the window.
    flowing_bytes: usize,
    /// How many wait for an answer, or for the end of a pause. Those that are in trouble or ask have no bytes that count.
    waiting: usize,
}

#[derive(Debug)]
struct Entry<T> {
    queue: Option<Queue<T>>,
    /// How many queues have had this slot, so that an ack for one is never taken for the next.
    generation: u32,
    is_ready: bool,
    /// The latest serial in the line when it joined that.
    place: u64,
    /// Its serial among the overdue.
    overdue_as: Option<u64>,
    /// It is waiting behind a breaker.
    is_stopped: bool,
    is_waiting: bool,
    /// Its share of the total.
    flowing_bytes: usize,
}

impl<T> Queues<T> {
    pub fn new() -> Self {
        let (entries, free, ready, overdue, probing, breakers, flowing_bytes) = Default::default();
        let first_due = Instant::NEVER;
        Self {
            entries,
            free,
            ready,
            overdue,
            latest_serial: 0,
            passes: 0,
            large_in_front: 0,
            probing,
            breakers,
            first_due,
            flowing_bytes,
            waiting: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.free.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A queue is large, so it is made where it will lie.
    pub fn insert(&mut self, make: impl FnOnce() -> Queue<T>) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.entries.push(Entry {
                queue: None,
                generation: 0,
                is_ready: false,
                place: 0,
                overdue_as: None,
                is_stopped: false,
                is_waiting: false,
                flowing_bytes: 0,
            });
            (self.entries.len() - 1) as Slot
        });
        self.entries[slot as usize].queue.get_or_insert_with(make);
        slot
    }

    pub fn remove(&mut self, slot: Slot) -> Queue<T> {
        let queue = self.entries[slot as usize].queue.take().expect("a slot is forgotten with its queue");
        self.vacate(slot, queue.partition);
        queue
    }

    /// The same, for a caller that wants nothing of the queue.
    pub fn discard(&mut self, slot: Slot) {
        let partition = self[slot].partition;
        self.entries[slot as usize].queue = None;
        self.vacate(slot, partition);
    }

    fn vacate(&mut self, slot: Slot, partition: PartitionId) {
        self.free.push(slot);
        self.end_overdue(slot);
        let entry = &mut self.entries[slot as usize];
        self.flowing_bytes -= std::mem::take(&mut entry.flowing_bytes);
        self.waiting -= usize::from(std::mem::take(&mut entry.is_waiting));
        (entry.generation, entry.is_stopped) = (entry.generation.wrapping_add(1), false);
        for is_for_newcomers in [false, true] {
            let circuit = Circuit { partition, is_for_newcomers };
            if self.breakers.trial(circuit) == Some(slot) {
                self.close_breaker(circuit);
            }
        }
    }

    /// The queue has met trouble. Until its partition settles something, only one queue will try it.
    pub fn open_breaker(&mut self, slot: Slot) {
        self.breakers.open(self[slot].circuit(), slot);
    }

    /// The partition has settled something.
    pub fn close_breaker(&mut self, circuit: Circuit) {
        for slot in self.breakers.close(circuit).into_iter().flatten() {
            self.entries[slot as usize].is_stopped = false;
            self.schedule(slot);
        }
    }

    /// Whether the partition's breaker is open for want of a leader, and not of room.
    pub fn was_only_unanswered(&self, partition: PartitionId) -> bool {
        let trial = self.breakers.trial(Circuit::of_all(partition));
        trial.and_then(|slot| self.entries[slot as usize].queue.as_ref()).is_some_and(|it| !it.was_busy())
    }

    /// The producers that wait behind the partition's breaker with nothing in doubt there.
    pub fn held_up_by(&self, partition: PartitionId) -> impl Iterator<Item = ProducerHandle> {
        let waiting =
            self.breakers.waiting(partition).filter_map(|slot| self.entries[slot as usize].queue.as_ref());
        waiting
            .filter(move |queue| queue.partition == partition && !queue.has_unconfirmed())
            .map(|queue| queue.owner)
    }

    /// The same for all breakers.
    pub fn held_up(&self) -> impl Iterator<Item = ProducerHandle> {
        self.breakers.partitions().flat_map(|partition| self.held_up_by(partition))
    }

    /// What the acks for this queue's batches will carry.
    pub fn tag(&self, slot: Slot) -> Tag {
        Tag(slot, self.entries[slot as usize].generation)
    }

    /// The queue that an ack is for, unless it has come too late.
    pub fn find(&self, Tag(slot, generation): Tag) -> Option<Slot> {
        let entry = self.entries.get(slot as usize)?;
        (entry.generation == generation && entry.queue.is_some()).then_some(slot)
    }

    pub fn prefetch(&self, Tag(slot, _): Tag) {
        self.entries.get(slot as usize).into_iter().for_each(prefetch);
    }

    /// Prefetches the slots that the next so many queues will get.
    pub fn prefetch_free(&self, count: usize) {
        self.free.iter().rev().take(count).for_each(|slot| prefetch(&self.entries[*slot as usize]));
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Queue<T>> {
        self.entries.iter_mut().flat_map(|entry| &mut entry.queue)
    }

    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut Pending<T>> {
        self.iter_mut().flat_map(Queue::records_mut)
    }

    /// Call this after changing a queue, so that it gets its turn to send and its timeout.
    pub fn schedule(&mut self, slot: Slot) {
        let entry = &mut self.entries[slot as usize];
        let Some(queue) = &entry.queue else { return };
        let mut overdue_as = None;
        if !entry.is_stopped && queue.wants_to_send() {
            if self.breakers.stops(queue.circuit(), slot) {
                entry.is_stopped = true;
            } else if queue.owes_probe() {
                self.probing.insert(slot);
            } else {
                let serial = queue.next_serial().unwrap_or(self.latest_serial);
                if !std::mem::replace(&mut entry.is_ready, true) {
                    self.ready.push_back(slot);
                    self.latest_serial = self.latest_serial.max(serial);
                    entry.place = self.latest_serial;
                }
                overdue_as = Some(serial).filter(|it| *it < entry.place);
            }
        }
        self.first_due = self.first_due.min(queue.due());
        let is_waiting = queue.due() != Instant::NEVER;
        self.waiting += usize::from(is_waiting);
        self.waiting -= usize::from(std::mem::replace(&mut entry.is_waiting, is_waiting));
        let flowing_bytes = if entry.is_stopped { 0 } else { queue.flowing_bytes() };
        self.flowing_bytes += flowing_bytes;
        self.flowing_bytes -= std::mem::replace(&mut entry.flowing_bytes, flowing_bytes);
        if let Some(serial) = overdue_as {
            self.give_place_of(serial, slot);
        }
    }

    /// The queue has to send the record with this serial. It passes queues that have only later ones.
    pub fn give_place_of(&mut self, serial: u64, slot: Slot) {
        let entry = &self.entries[slot as usize];
        if entry.is_ready && entry.overdue_as.is_none_or(|known| serial < known) {
            self.end_overdue(slot);
            self.entries[slot as usize].overdue_as = Some(serial);
            self.overdue.insert((serial, slot));
        }
    }

    fn end_overdue(&mut self, slot: Slot) {
        if let Some(serial) = self.entries[slot as usize].overdue_as.take() {
            self.overdue.remove(&(serial, slot));
        }
    }

    /// What is in flight in the queues that are not in trouble.
    pub fn flowing_bytes(&self) -> usize {
        self.flowing_bytes
    }

    /// Whether the pool expects anything of the cluster.
    pub fn any_waiting(&self) -> bool {
        self.waiting > 0 || self.flowing_bytes > 0
    }

    /// How many have sent something that is still to be answered, if there are few. Those that wait for the window have not.
    pub fn count_in_flight(&self) -> Option<u8> {
        let few = u8::try_from(self.len()).ok()?;
        let queues = self.entries.iter().filter_map(|entry| entry.queue.as_ref()).take(few.into());
        Some(queues.filter(|queue| queue.has_unconfirmed()).count() as u8)
    }

    pub fn any_ready(&self) -> bool {
        !self.ready.is_empty() || !self.probing.is_empty()
    }

    /// The next queue with something to send. They take turns, while there is room in the window.
    pub fn next_ready(&mut self, flow: &Flow) -> Option<Slot> {
        while let Some(slot) = self.probing.pop_first() {
            if self.may_send(slot) && self[slot].owes_probe() {
                return Some(slot);
            }
        }
        loop {
            let slot = self.first_in_line()?;
            if self.flowing_bytes >= flow.window_bytes() {
                return None;
            }
            if let Some(small) = self.take_small_before(slot, flow) {
                if self.may_send(small) {
                    return Some(small);
                }
                continue;
            }
            self.end_overdue(slot);
            self.passes = self.passes.saturating_add(1);
            if self.ready.pop_front_if(|first| *first == slot).is_some() {
                (self.passes, self.large_in_front) = (0, self.large_in_front.saturating_sub(1));
                self.prefetch_line();
                self.entries[slot as usize].is_ready = false;
            }
            if self.may_send(slot) {
                return Some(slot);
            }
        }
    }

    /// In a narrow window a backlog sends one large batch in each round trip, and a light producer would wait for one of every
    /// partition. So queues that have little go ahead of such a batch, as long as they leave it room to follow.
    fn take_small_before(&mut self, first: Slot, flow: &Flow) -> Option<Slot> {
        let room_bytes = flow.room_for_small(self.flowing_bytes)?;
        let fits = |slot: Slot, bytes| {
            self.entries[slot as usize].queue.as_ref().is_none_or(|it| it.has_at_most(bytes))
        };
        // One that leaves the window open holds nobody up. If it were passed, small queues could take all places but one.
        if fits(first, room_bytes.max(SMALL_BATCH_BYTES)) {
            return None;
        }
        let line = || self.ready.iter().enumerate().take(MOST_PASSED);
        self.large_in_front +=
            line().skip(self.large_in_front).take_while(|(_, it)| !fits(**it, SMALL_BATCH_BYTES)).count();
        let is_small = |(_, slot): &(usize, &Slot)| fits(**slot, room_bytes.min(SMALL_BATCH_BYTES));
        let (place, _) = line().skip(self.large_in_front).find(is_small)?;
        let slot = self.ready.remove(place)?;
        self.end_overdue(slot);
        self.entries[slot as usize].is_ready = false;
        Some(slot)
    }

    /// The serial of about the oldest record that waits in the line.
    pub fn oldest_waiting(&self) -> Option<u64> {
        let first = self.entries[*self.ready.front()? as usize].queue.as_ref().and_then(Queue::next_serial);
        first.into_iter().chain(self.overdue.first().map(|(serial, _)| *serial)).min()
    }

    /// Every overdue queue is in the line too, so it can only gain by that.
    fn first_in_line(&self) -> Option<Slot> {
        let first = *self.ready.front()?;
        let Some(&(serial, overdue)) = self.overdue.first().filter(|_| self.passes < MOST_PASSES) else {
            return Some(first);
        };
        let its_serial = self.entries[first as usize].queue.as_ref().and_then(Queue::next_serial);
        Some(if its_serial.is_some_and(|it| serial < it) { overdue } else { first })
    }

    /// A backlog waits in line for so long that it leaves the cache. It must not cost more for that, or it would grow.
    /// A queue shows where its first record's bytes are, so they are fetched in stages.
    fn prefetch_line(&self) {
        let entry = |stage| self.ready.get(stage * PLACES_A_STAGE).map(|slot| &self.entries[*slot as usize]);
        let record = |stage| entry(stage)?.queue.as_ref()?.records().next();
        entry(2).into_iter().for_each(prefetch);
        record(1).into_iter().for_each(|record| prefetch(record.encoded()));
    }

    /// While it stood in line, the queue may have gone, been answered, or had its partition's breaker open.
    fn may_send(&mut self, slot: Slot) -> bool {
        let entry = &self.entries[slot as usize];
        let Some(queue) = entry.queue.as_ref().filter(|queue| queue.wants_to_send()) else { return false };
        let is_stopped = self.breakers.stops(queue.circuit(), slot);
        if is_stopped {
            self.schedule(slot);
        }
        !is_stopped
    }

    /// When [`take_due`](Self::take_due) may next have any.
    pub fn first_due(&self) -> Instant {
        self.first_due
    }

    /// The queues whose time is up. Each must be scheduled again.
    pub fn take_due(&mut self, now: Instant) -> Vec<Slot> {
        let mut due = Vec::new();
        self.first_due = Instant::NEVER;
        for (slot, entry) in (0..).zip(&self.entries) {
            match entry.queue.as_ref().map_or(Instant::NEVER, Queue::due) {
                at if at <= now => due.push(slot),
                at => self.first_due = self.first_due.min(at),
            }
        }
        due
    }

    /// A connection has been lost, and with it who knows which batches and acks.
    pub fn probe_all(&mut self) {
        for slot in 0..self.entries.len() {
            if let Some(queue) = &mut self.entries[slot].queue {
                queue.probe_anew();
                self.schedule(slot as Slot);
            }
        }
    }
}

impl<T> Index<Slot> for Queues<T> {
    type Output = Queue<T>;

    fn index(&self, slot: Slot) -> &Queue<T> {
        self.entries[slot as usize].queue.as_ref().expect("a slot is forgotten with its queue")
    }
}

impl<T> IndexMut<Slot> for Queues<T> {
    fn index_mut(&mut self, slot: Slot) -> &mut Queue<T> {
        self.entries[slot as usize].queue.as_mut().expect("a slot is forgotten with its queue")
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::ProducerId;

    use super::*;
    use crate::Write;
    use crate::machine::pool::pending::Buffer;

    /// One queue for each size, in that order, with a record of that size and that serial.
    fn line_of(records: &[(usize, u64)]) -> Queues<()> {
        let (mut queues, mut buffer, owner) = (Queues::new(), Buffer::new(1 << 20), ProducerHandle::FIRST);
        for &(bytes, serial) in records {
            let slot = queues.insert(|| Queue::new(owner, PartitionId(serial), ProducerId(1), 0));
            let mut record = buffer.admit(Instant(0), owner, (), Write::new(b"van", &vec![0; bytes]));
            record.serial = serial;
            queues[slot].push(record);
            queues.schedule(slot);
        }
        queues
    }

    /// With the narrowest window, of 2 KiB.
    fn first_to_send(mut queues: Queues<()>) -> Option<Slot> {
        queues.next_ready(&Flow::new(0))
    }

    #[test]
    fn a_small_queue_passes_just_the_batch_that_would_shut_the_window() {
        assert_eq!(first_to_send(line_of(&[(10_000, 1), (10, 2)])), Some(1));
        assert_eq!(first_to_send(line_of(&[(1_500, 1), (10, 2)])), Some(0));
    }

    #[test]
    fn old_records_that_join_the_line_late_get_three_turns_in_four() {
        let mut queues = line_of(&[(10, 10), (10, 4), (10, 3), (10, 2), (10, 1)]);
        let order = Vec::from_iter(std::iter::from_fn(|| queues.next_ready(&Flow::new(0))).take(5));
        assert_eq!(order, [4, 3, 2, 0, 1]);
    }

    #[test]
    fn a_rerouted_record_goes_before_later_ones_only() {
        for (serial, first) in [(4, 1), (6, 0)] {
            let mut queues = line_of(&[(10, 5), (10, 7)]);
            queues.give_place_of(serial, 1);
            assert_eq!(first_to_send(queues), Some(first));
        }
    }
}
