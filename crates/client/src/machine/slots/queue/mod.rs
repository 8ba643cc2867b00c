//! The batches of any producers that wait for one slot, in the order in which they came.
//!
//! They are sent in *rounds*, each to one partition. Any trouble stops the sending, and a probe goes instead. Its ack
//! comes behind those of all that got through. Then the next round sends the rest again, and the slot's rows see to it
//! that nothing is stored twice. A sealed partition ends a round too: its children have inherited those rows.
//!
//! A producer's batches are settled in order, and only by acks of the present round. So whichever partition a round
//! goes to, it gets the whole of what is unsettled, with no holes.

mod aborts;
mod leases;
mod misnumbered;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, RECENT};
use tidelog_protocol::wire::{Caution, LeaderTime, Prints, REMEMBERED_BATCHES, Sequence, SlotCall};
use tidelog_protocol::{FastMap, Instant, KeyHash, PartitionId, Random, StreamId, marks};

use self::aborts::PassedAborts;
use self::leases::Leases;
use super::holes::{Holes, Place};
use super::{AppendError, BatchSender, SlotBatch};
use crate::machine::timing::Backoff;

/// Batches that came without a sequence are joined up to this size, since only five may be in flight.
const JOINED_BYTES: usize = 256 << 10;
/// A leader that has said nothing for this long is more than busy.
const SILENCE: Duration = RECENT.saturating_mul(2);

/// What a queue gives back: the answers to callers, and the memory that their batches held.
#[derive(Debug)]
pub(super) struct Outcomes<T> {
    pub answers: VecDeque<(T, Result<u64, AppendError>)>,
    pub held_bytes: usize,
    pub holes: Holes,
}

#[derive(Debug)]
pub(super) struct Pending<T> {
    token: T,
    /// The batches that were joined to it. It has their records and their keepers.
    joined: Vec<Joined<T>>,
    sender: Option<Arc<dyn BatchSender>>,
    /// The lease that it was last sent with, and the latest that any copy has had. It needs one only if it has a sender.
    pub lease: Option<LeaderTime>,
    latest_lease: LeaderTime,
    pub sequence: Sequence,
    /// A claim has none.
    pub count: u32,
    pub records: Vec<u8>,
    /// Only a batch that came with its sequence has any, and that is never joined or parted.
    pub prints: Option<Prints>,
    pub has_unclaimed_keys: bool,
    pub claimed_in: Option<u64>,
    pub call: Option<SlotCall>,
    home: PartitionId,
    pub caution: Caution,
    /// The serial of its producer's previous batch, if that was unsettled when this came.
    previous: Option<u32>,
    queued_at: Instant,
    deadline: Instant,
    /// Its own [keeper](SlotBatch::keeper), and those of the batches that were joined to it.
    keepers: Vec<(u64, u64)>,
    was_sent: bool,
    /// It was sent on an earlier connection, where its credential may have had a right that has since been withdrawn.
    was_sent_earlier: bool,
    sent_at: Instant,
    /// A batch has been taken out of it since then.
    is_altered: bool,
}

/// A batch that has been joined to another, and can be parted from it again.
#[derive(Debug)]
struct Joined<T> {
    token: T,
    sender: Option<Arc<dyn BatchSender>>,
    keeper: Option<(u64, u64)>,
    deadline: Instant,
    records_before: u32,
    bytes_before: usize,
}

#[derive(Debug)]
pub(super) struct Queue<T> {
    pub stream: StreamId,
    pub place: Place,
    /// One of the slot's.
    pub hash: KeyHash,
    /// Where the present round goes.
    pub partition: PartitionId,
    pub round: u8,
    /// Settled batches leave holes, but never at the front.
    pending: VecDeque<Option<Pending<T>>>,
    /// The serial of the front one.
    front: u32,
    /// How many of them have been sent in this round.
    sent: usize,
    /// The serial of each producer's last batch, while that is unsettled.
    last_of: FastMap<u64, u32>,
    /// Batches that came without a sequence, and have yet to be given one.
    unnumbered: VecDeque<Pending<T>>,
    /// The next sequence for those, and how many that have one are unsettled.
    own: (Sequence, usize),
    /// While it is in trouble: since when, and when the next probe goes.
    trouble: Option<(Instant, Instant)>,
    backoff: Backoff,
    overtime: Overtime,
    leases: Leases,
    passed_aborts: PassedAborts,
    /// Until when each keeper wants its batches.
    kept: FastMap<u64, Instant>,
    /// Those of them whose batches are given no sequence for now, and so are not sent.
    held: Vec<u64>,
    /// It is on the writer's list of those with something to send.
    pub is_listed: bool,
}

/// The [overtime](SlotBatch::overtime) of the batches that came without a sequence.
#[derive(Clone, Copy, Debug, Default)]
struct Overtime {
    /// They are joined, and settled in order, so they all have the longest that any asked for.
    longest: Duration,
    /// The latest stretch of time in which a leader answered with no [`SILENCE`].
    since: Instant,
    until: Instant,
}

impl<T> Pending<T> {
    /// Answers that begin after its deadline do not save it. They may have lain in a socket while this process was paused.
    fn due_at(&self, Overtime { longest, since, until }: Overtime) -> Instant {
        let has_overtime = !self.sequence.is_issued() && since < self.deadline;
        if has_overtime { until.clamp(self.deadline, self.deadline + longest) } else { self.deadline }
    }

    fn kept_until(&self, kept: &FastMap<u64, Instant>) -> Instant {
        self.keepers.iter().filter_map(|(it, _)| kept.get(it).copied()).max().unwrap_or_default()
    }

    fn is_of_any(&self, keepers: &[u64]) -> bool {
        self.keepers.iter().any(|(it, _)| keepers.contains(it))
    }

    fn join(&mut self, next: Self) {
        self.joined.push(Joined {
            token: next.token,
            sender: next.sender,
            keeper: next.keepers.first().copied(),
            deadline: next.deadline,
            records_before: self.count,
            bytes_before: self.records.len(),
        });
        self.records.extend(next.records);
        self.keepers.extend(next.keepers);
        (self.count, self.deadline) = (self.count + next.count, self.deadline.min(next.deadline));
    }

    fn bytes(&self) -> usize {
        (1 + self.joined.len()) * size_of::<Self>() + self.records.len()
    }
}

impl<T> Outcomes<T> {
    fn give(&mut self, place: Place, batch: Pending<T>, answer: Result<u64, AppendError>) {
        self.holes.on_settled(place, batch.sequence, batch.count);
        match answer {
            _ if !batch.sequence.is_issued() || batch.count == 0 => {}
            Ok(_) | Err(AppendError::AlreadyStored) => self.holes.on_stored(place, batch.sequence),
            // The slot is past it.
            Err(AppendError::Behind | AppendError::StaleEpoch) => {}
            Err(_) => self.holes.on_failed(place, batch.sequence),
        }
        self.holes.readings.on_batch_settled(place, &batch.records, answer.as_ref().err());
        self.held_bytes -= batch.bytes();
        self.answers.push_back((batch.token, answer.clone()));
        let answer_for =
            |part: Joined<T>| (part.token, answer.clone().map(|it| it + u64::from(part.records_before)));
        self.answers.extend(batch.joined.into_iter().map(answer_for));
    }
}

impl<T> Queue<T> {
    /// It numbers batches that have no sequence as `own_producer`.
    pub fn new(stream: StreamId, place: Place, hash: KeyHash, own_producer: u64) -> Self {
        let (partition, round, pending, front, sent, last_of, unnumbered, trouble, backoff, is_listed) =
            Default::default();
        let own = (Sequence { producer: own_producer | Sequence::SELF_CHOSEN, epoch: 0, first: 0 }, 0);
        Self {
            stream,
            place,
            hash,
            partition,
            round,
            pending,
            front,
            sent,
            last_of,
            unnumbered,
            own,
            trouble,
            backoff,
            overtime: Overtime::default(),
            leases: Leases::default(),
            passed_aborts: PassedAborts::default(),
            kept: FastMap::default(),
            held: Vec::new(),
            is_listed,
        }
    }

    pub fn push(
        &mut self,
        token: T,
        (batch, given): (SlotBatch, Option<Sequence>),
        deadline: Instant,
        outcomes: &mut Outcomes<T>,
    ) {
        if given.is_none() {
            let is_alone = self.own.1 == 0 && self.unnumbered.is_empty();
            let shared = if is_alone { Duration::ZERO } else { self.overtime.longest };
            self.overtime.longest = shared.max(batch.overtime);
        }
        let (sequence, count, records) = (given.unwrap_or(self.own.0), batch.count, batch.encoded);
        let has_unclaimed_keys = batch.has_unclaimed_keys;
        let caution = self.passed_aborts.applied_to(sequence.producer, batch.caution);
        let (joined, previous, sent_at) = Default::default();
        let batch = Pending {
            token,
            joined,
            sender: batch.sender.filter(|_| given.is_none()),
            lease: None,
            latest_lease: LeaderTime::default(),
            sequence,
            count,
            records,
            prints: batch.prints.filter(|_| given.is_some()),
            has_unclaimed_keys,
            claimed_in: batch.claimed_in,
            call: batch.call,
            home: batch.home,
            caution,
            previous,
            queued_at: batch.queued_at,
            deadline,
            keepers: batch.keeper.into_iter().filter(|_| given.is_none()).collect(),
            was_sent: false,
            was_sent_earlier: false,
            sent_at,
            is_altered: false,
        };
        outcomes.held_bytes += batch.bytes();
        outcomes.holes.on_queued(self.place, sequence, count);
        if given.is_some() { self.enqueue(batch) } else { self.unnumbered.push_back(batch) }
    }

    fn enqueue(&mut self, mut batch: Pending<T>) {
        batch.previous = self.last_of.insert(batch.sequence.producer, self.serial_of(self.pending.len()));
        self.pending.push_back(Some(batch));
    }

    /// Makes one batch of the first few that have no sequence, if the slot could remember another.
    fn number(&mut self) {
        let Some(mut batch) = self.next_to_number().and_then(|place| self.unnumbered.remove(place)) else {
            return;
        };
        while let Some(place) = self.next_to_number()
            && batch.records.len() + self.unnumbered[place].records.len() <= JOINED_BYTES
            // Or it would be refused for another's keys, and its producer's next batch would pass it.
            && batch.has_unclaimed_keys == self.unnumbered[place].has_unclaimed_keys
            && batch.claimed_in == self.unnumbered[place].claimed_in
            && let Some(next) = self.unnumbered.remove(place)
        {
            batch.join(next);
        }
        batch.sequence = self.own.0;
        self.own = (batch.sequence.after(batch.count), self.own.1 + 1);
        self.enqueue(batch);
    }

    fn next_to_number(&self) -> Option<usize> {
        (self.own.1 < REMEMBERED_BATCHES).then_some(())?;
        self.unnumbered.iter().position(|it| !it.is_of_any(&self.held))
    }

    pub fn has_batches_to_send(&self) -> bool {
        self.trouble.is_none() && (self.sent < self.pending.len() || self.next_to_number().is_some())
    }

    /// Takes up the latest route, unless that could let a batch overtake another.
    pub fn follow(&mut self, route: PartitionId) {
        if self.partition != route && (self.sent == 0 || self.trouble.is_some()) {
            self.partition = route;
            // Otherwise its pauses could grow longer than a partition lives.
            self.backoff.reset();
            self.begin_round();
        }
    }

    /// The next batch to send, its serial, and whether an earlier one of its producer is unsettled.
    pub fn next_to_send(&mut self, now: Instant) -> Option<(&Pending<T>, u32, bool)> {
        self.trouble.is_none().then_some(())?;
        while let Some(None) = self.pending.get(self.sent) {
            self.sent += 1;
        }
        if self.sent == self.pending.len() {
            self.number();
        }
        let serial = self.serial_of(self.sent);
        let batch = self.pending.get_mut(self.sent)?.as_mut()?;
        (batch.was_sent, batch.sent_at, batch.is_altered) = (true, now, false);
        batch.renew_lease(self.leases.beginning_at(now));
        self.sent += 1;
        self.get(serial).map(|batch| (batch, serial, self.follows_another(batch)))
    }

    /// Gives a batch its answer. Returns false if that must wait until its producer's earlier ones have theirs.
    pub fn settle(
        &mut self,
        serial: u32,
        answer: Result<u64, AppendError>,
        outcomes: &mut Outcomes<T>,
    ) -> bool {
        let Some(batch) = self.get(serial) else { return true };
        if self.follows_another(batch) {
            return false;
        }
        let place = serial.wrapping_sub(self.front) as usize;
        let batch = self.pending[place].take().expect("it has just been looked at");
        if self.last_of.get(&batch.sequence.producer) == Some(&serial) {
            self.last_of.remove(&batch.sequence.producer);
        }
        self.own.1 -= usize::from(!batch.sequence.is_issued());
        if answer.is_ok() {
            self.backoff.reset();
            self.trouble = self.trouble.map(|(since, probe_at)| (since.max(batch.sent_at), probe_at));
        }
        let is_answered = answer != Err(AppendError::TimedOut);
        outcomes.give(self.place, batch, answer);
        self.drop_settled();
        if is_answered {
            self.rest();
        }
        true
    }

    fn drop_settled(&mut self) {
        while self.pending.pop_front_if(|batch| batch.is_none()).is_some() {
            (self.front, self.sent) = (self.front.wrapping_add(1), self.sent.saturating_sub(1));
        }
    }

    /// Stops probing, if it has nothing to send.
    pub fn rest(&mut self) {
        if self.pending.is_empty() && self.unnumbered.is_empty() {
            self.trouble = None;
        }
    }

    /// Whether a caller gave this batch its sequence, and so must hear what is wrong with that.
    pub fn is_numbered_by_caller(&self, serial: u32) -> bool {
        self.get(serial).is_some_and(|batch| batch.sequence.is_issued())
    }

    /// Whether this batch has records, and a sequence of the queue's own.
    pub fn is_numbered_here(&self, serial: u32) -> bool {
        self.get(serial)
            .is_some_and(|batch| batch.count > 0 && batch.sequence.producer == self.own.0.producer)
    }

    /// Whether this is a claim, and has gone to a partition that its caller knows to be sealed. One that is sealed by force may not know.
    pub fn is_claim_at_old_home(&self, serial: u32) -> bool {
        self.get(serial).is_some_and(|batch| self.partition < batch.home)
    }

    /// Stops sending, and probes at once.
    pub fn pause_and_probe(&mut self, now: Instant) {
        self.trouble
            .get_or_insert((self.pending.front().and_then(Option::as_ref).map_or(now, |it| it.sent_at), now));
    }

    /// Stops sending, and probes after a pause. Only the refusal of a probe lengthens a pause that has begun.
    pub fn pause(&mut self, now: Instant, is_of_probe: bool, random: &mut Random) {
        if self.trouble.is_none() || is_of_probe {
            self.trouble = Some((self.stalled_since().unwrap_or(now), now + self.backoff.next(random)));
        }
    }

    /// The way to the leader has changed, so what is in flight may be lost.
    pub fn probe_now(&mut self, now: Instant) {
        if self.sent > 0 || self.trouble.is_some() {
            self.trouble = Some((self.stalled_since().unwrap_or(now), now));
        }
    }

    /// A leader has answered, if only to say that it is busy.
    pub fn on_leader_heard(&mut self, now: Instant) {
        if now >= self.overtime.until {
            self.overtime.since = now;
        }
        self.overtime.until = now + SILENCE;
    }

    pub fn hears_from_leader(&self, now: Instant) -> bool {
        now < self.overtime.until
    }

    /// None of this keeper's batches is held, or given up before `until`. Returns whether that is sooner than it was.
    pub fn keep(&mut self, keeper: u64, until: Instant) -> bool {
        self.held.retain(|it| *it != keeper);
        self.kept.insert(keeper, until).is_some_and(|before| until < before)
    }

    /// This keeper's batches that have never been sent must wait. Others' pass them.
    pub fn hold(&mut self, keeper: u64) {
        if self.kept.contains_key(&keeper) && !self.held.contains(&keeper) {
            self.held.push(keeper);
        }
    }

    /// A batch that is held is given up as soon as it is no longer kept, whatever its deadline.
    fn give_up_held(&mut self, is_over: impl Fn(&(u64, u64)) -> bool, outcomes: &mut Outcomes<T>) {
        if self.held.is_empty() {
            return;
        }
        for batch in std::mem::take(&mut self.unnumbered) {
            if batch.is_of_any(&self.held) && batch.keepers.iter().all(&is_over) {
                outcomes.give(self.place, batch, Err(AppendError::TimedOut));
            } else {
                self.unnumbered.push_back(batch);
            }
        }
    }

    /// Forgets this keeper.
    pub fn keep_no_more(&mut self, keeper: u64, outcomes: &mut Outcomes<T>) {
        self.give_up_held(|it| it.0 == keeper, outcomes);
        self.kept.remove(&keeper);
        self.held.retain(|it| *it != keeper);
    }

    /// This keeper's batches up to its number `last` are not kept again.
    pub fn release(&mut self, keeper: u64, last: u64, outcomes: &mut Outcomes<T>) {
        self.give_up_held(|it| it.0 == keeper && it.1 <= last, outcomes);
        for batch in self.pending.iter_mut().flatten().chain(&mut self.unnumbered) {
            batch.keepers.retain(|it| it.0 != keeper || it.1 > last);
        }
    }

    /// The probe has reached the leader, so the wait so far is no fault of the entry node's.
    pub fn on_pending(&mut self, now: Instant) {
        self.trouble = self.trouble.map(|(_, probe_at)| (now, probe_at));
    }

    /// The leader has answered a probe, so whatever is still unsettled has not reached it.
    pub fn on_probe_answered(&mut self) {
        if self.trouble.is_some() {
            self.begin_round();
        }
    }

    fn begin_round(&mut self) {
        if self.sent > 0 {
            marks::reached("a slot's batches were sent again");
        }
        (self.round, self.sent, self.trouble) = (self.round.wrapping_add(1), 0, None);
    }

    pub fn stalled_since(&self) -> Option<Instant> {
        self.trouble.map(|(since, _)| since)
    }

    /// When a probe should go, if nothing is heard first.
    pub fn probe_at(&self, slack: Duration) -> Instant {
        match (self.trouble, self.pending.front()) {
            (Some((_, probe_at)), _) => probe_at,
            (None, Some(Some(front))) if self.sent > 0 => front.sent_at + ACK_TIMEOUT + slack,
            _ => Instant::NEVER,
        }
    }

    pub fn on_probe_sent(&mut self, now: Instant, slack: Duration, random: &mut Random) {
        self.pause_and_probe(now);
        let again_at = now + ACK_TIMEOUT + slack + self.backoff.next(random);
        self.trouble = self.trouble.map(|(since, _)| (since, again_at));
    }

    /// Gives up the batches whose deadlines have passed, and says when the next one's will. A batch waits for its
    /// producer's earlier ones, however late their deadlines are.
    pub fn expire(&mut self, now: Instant, outcomes: &mut Outcomes<T>) -> Instant {
        let overtime = self.overtime;
        let lapsed = Vec::from_iter(self.kept.iter().filter(|(_, until)| **until <= now).map(|(it, _)| *it));
        lapsed.into_iter().for_each(|keeper| self.keep_no_more(keeper, outcomes));
        let mut next = Instant::NEVER;
        for batch in std::mem::take(&mut self.unnumbered) {
            let due_at = batch.due_at(overtime).max(batch.kept_until(&self.kept));
            if due_at <= now {
                outcomes.give(self.place, batch, Err(AppendError::TimedOut));
            } else {
                next = next.min(due_at);
                self.unnumbered.push_back(batch);
            }
        }
        // Those that it has numbered are settled in order, so if one is kept they all are.
        let kept_until = self.pending.iter().flatten().map(|it| it.kept_until(&self.kept)).max();
        let due_at = |batch: &Pending<T>| {
            batch.due_at(overtime).max(kept_until.filter(|_| !batch.sequence.is_issued()).unwrap_or_default())
        };
        let serials = (0..self.pending.len()).map(|place| self.serial_of(place));
        let overdue: Vec<_> =
            serials.filter(|it| self.get(*it).is_some_and(|it| due_at(it) <= now)).collect();
        if !overdue.is_empty() && self.sent > 0 {
            self.pause_and_probe(now);
        }
        overdue.into_iter().for_each(|serial| _ = self.settle(serial, Err(AppendError::TimedOut), outcomes));
        self.pending.iter().flatten().map(due_at).fold(next, Instant::min)
    }

    /// Gives up every batch. Those that have been sent may yet be stored.
    pub fn give_up_all(&mut self, outcomes: &mut Outcomes<T>) {
        let serials = Vec::from_iter((0..self.pending.len()).map(|place| self.serial_of(place)));
        serials.into_iter().for_each(|serial| _ = self.settle(serial, Err(AppendError::TimedOut), outcomes));
        self.unnumbered.drain(..).for_each(|it| outcomes.give(self.place, it, Err(AppendError::TimedOut)));
    }

    pub fn on_new_connection(&mut self) {
        self.pending.iter_mut().flatten().for_each(|batch| batch.was_sent_earlier = batch.was_sent);
    }

    /// Fails every batch. Any that has ever been sent gets `if_sent`.
    pub fn abandon(self, (why, if_sent): (&AppendError, &AppendError), outcomes: &mut Outcomes<T>) {
        for batch in self.pending.into_iter().flatten().chain(self.unnumbered) {
            let error = match why {
                AppendError::Denied(_) if batch.was_sent_earlier => &AppendError::Abandoned,
                _ if batch.was_sent => if_sent,
                _ => why,
            };
            outcomes.give(self.place, batch, Err(error.clone()));
        }
    }

    fn follows_another(&self, batch: &Pending<T>) -> bool {
        batch.previous.is_some_and(|serial| self.get(serial).is_some())
    }

    fn get(&self, serial: u32) -> Option<&Pending<T>> {
        self.pending.get(serial.wrapping_sub(self.front) as usize)?.as_ref()
    }

    fn serial_of(&self, place: usize) -> u32 {
        self.front.wrapping_add(place as u32)
    }
}

#[cfg(test)]
mod tests;
