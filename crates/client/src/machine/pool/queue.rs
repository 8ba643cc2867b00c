//! A session while it has records: numbering, timeouts, and what each ack proves.
//!
//! ```text
//!            next_seq
//!               v
//!   decided ... [ in flight | to be sent again | never sent ]
//!                           ^ cursor           ^ numbered
//! ```
//!
//! A record gets its number when it is first sent, and is in doubt from then until an ack settles
//! it. It never changes its number or its session while in doubt, so the partition can tell a repeat.
//!
//! The entry node owes an ack for each batch, and says so if one is overdue. So a queue keeps the time itself only for the
//! records that it had sent when it last heard of any trouble, or changed its connection.

use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, BACKOFF, CONNECT_TIMEOUT};
use tidelog_protocol::wire::{BatchRecords, Decided, Skip};
use tidelog_protocol::{Instant, KeyHash, Offset, PartitionId, ProducerId, Random, marks};

use super::ProducerHandle;
use super::breakers::Circuit;
use super::line::Line;
use super::pending::{Buffer, Pending};
use super::withdrawn::Withdrawn;
use crate::machine::timing::{Backoff, OWED_TIMEOUT};
use crate::{Outcome, Reason};

/// A queue's place in its pool. It travels in a batch's tag, so an ack finds its queue without a search.
pub(super) type Slot = u32;

/// One late ack is more likely a long queue, which sending yet more would not shorten.
const FAILURES_OF_TROUBLE: u8 = 2;
/// A queue sends about this much where that may well be in vain, as while it is in trouble.
const MOST_RISKED_BYTES: usize = 16 << 10;

/// One producer's records for one partition.
#[derive(Debug)]
pub(super) struct Queue<T> {
    pub owner: ProducerHandle,
    pub partition: PartitionId,
    pub id: ProducerId,
    /// The producer has heard of a later partition for some of these hashes.
    pub superseded: bool,
    /// The number of the first record in the queue. All below it are decided.
    next_seq: u64,
    records: Line<Pending<T>>,
    cursor: usize,
    numbered: usize,
    /// No number from here on has been sent twice.
    resent_below: u64,
    /// No new record is numbered until all below this are decided, since fillers are outside the buffer's limit.
    held_below: u64,
    /// The same, unless the leader tells its time first.
    unleased_below: u64,
    /// The same, but only until the leader says what it has. Behind a refused batch, a record would only meet the gap. And the
    /// answer on a new connection may be that nothing is known.
    asking_below: u64,
    /// The leader has asked for what is in flight, since the last trouble.
    is_asked_for: bool,
    has_had_an_answer: bool,
    /// It has asked its leader for the time, or its entry node has said that the partition is open.
    has_checked_its_route: bool,
    /// Its partition may have ended long ago, so it numbers nothing until a leader has answered.
    doubts_its_route: bool,
    /// When it asked either, until a leader answers.
    asking_since: Instant,
    /// The entry node owes an ack for the numbers from here on.
    owed_from: u64,
    /// The latest [deadline](Numbering::deadline) of the batches whose records are in doubt.
    last_deadline: Instant,
    withdrawn: Option<Box<Withdrawn>>,
    /// One lost batch draws an `AckStatus::Gap` for every batch behind it, and only the first is news.
    rewound_to: Option<u64>,
    in_flight_bytes: usize,
    /// It has met a full queue since it last got an ack.
    was_busy: bool,
    /// Its last attempt found no leader.
    is_leaderless: bool,
    /// Since it last got an ack, its partition has had no room for another producer.
    pub is_shut_out: bool,
    state: State,
    backoff: Backoff,
    /// When a pause ends, or an ack is overdue.
    due: Instant,
    progress_at: Instant,
    /// When it last got an ack, or sent with nothing in flight.
    waiting_since: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Flowing,
    Paused,
    OwesProbe,
}

/// How a queue has numbered a batch.
pub(super) struct Numbering {
    pub first_seq: u64,
    pub unsettled: u32,
    pub fresh: bool,
    /// When all its records will have been given up. A probe has that of the records which it asks about.
    pub deadline: Instant,
}

/// What an ack says of the records that it stored: see `AckStatus::Committed`.
pub(super) struct Placement<'a> {
    pub first_seq: u64,
    pub first_offset: Offset,
    pub skipped: &'a [(u64, Skip)],
}

impl Placement<'_> {
    /// What became of each number from `from` on. One of an earlier batch has no offset.
    fn each(&self, from: u64) -> impl Iterator<Item = Result<Offset, Skip>> {
        let (mut earlier, mut skipped) =
            self.skipped.split_at(self.skipped.partition_point(|it| it.0 < self.first_seq));
        let mut offsetless = 0;
        (from..).map(move |seq| {
            let Some(before) = seq.checked_sub(self.first_seq) else {
                while let [(_, Skip::Unsaved { end }), rest @ ..] = earlier
                    && *end <= seq
                {
                    earlier = rest;
                }
                return Err(earlier.first().filter(|it| it.0 <= seq).map_or(Skip::AlreadySaved, |it| it.1));
            };
            while let [(earlier, skip), rest @ ..] = skipped
                && *earlier < seq
            {
                (skipped, offsetless) = (rest, offsetless + u64::from(!skip.is_kept()));
            }
            match skipped.first() {
                Some(&(own, skip)) if own == seq => Err(skip),
                _ => Ok(self.first_offset.wrapping_add(before).wrapping_sub(offsetless)),
            }
        })
    }
}

impl<T> Queue<T> {
    pub fn new(owner: ProducerHandle, partition: PartitionId, id: ProducerId, next_seq: u64) -> Self {
        Self {
            owner,
            partition,
            id,
            superseded: false,
            next_seq,
            records: Line::new(),
            cursor: 0,
            numbered: 0,
            resent_below: 0,
            held_below: 0,
            unleased_below: 0,
            asking_below: 0,
            is_asked_for: false,
            has_had_an_answer: false,
            has_checked_its_route: false,
            doubts_its_route: false,
            asking_since: Instant::NEVER,
            owed_from: 0,
            last_deadline: Instant(0),
            withdrawn: None,
            rewound_to: None,
            in_flight_bytes: 0,
            was_busy: false,
            is_leaderless: false,
            is_shut_out: false,
            state: State::Flowing,
            backoff: Backoff::default(),
            due: Instant::NEVER,
            progress_at: Instant(0),
            waiting_since: Instant(0),
        }
    }

    pub fn push(&mut self, record: Pending<T>) {
        self.records.push_back(record);
    }

    pub fn records(&self) -> impl Iterator<Item = &Pending<T>> {
        self.records.iter()
    }

    pub fn records_mut(&mut self) -> impl Iterator<Item = &mut Pending<T>> {
        self.records.iter_mut()
    }

    /// Every record, and whether it has been sent.
    pub fn into_records(self) -> impl Iterator<Item = (Pending<T>, bool)> {
        self.records.into_iter().enumerate().map(move |(at, record)| (record, at < self.numbered))
    }

    /// The serial of the next record that it would send.
    pub fn next_serial(&self) -> Option<u64> {
        self.records.get(self.cursor).map(|record| record.serial)
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Whether any of its records has been sent, and so may be stored.
    pub fn has_unconfirmed(&self) -> bool {
        self.numbered > 0
    }

    pub fn next_seq(&self) -> u64 {
        self.next_seq
    }

    /// One past the last number that it has sent.
    pub fn end_seq(&self) -> u64 {
        self.next_seq + self.numbered as u64
    }

    pub fn last_deadline(&self) -> Instant {
        self.last_deadline
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Since when it has had cause to blame the entry node. A busy partition is none, but an entry node whose own
    /// queues are stuck says "busy" too.
    pub fn stalled_since(&self) -> Instant {
        if self.was_busy && !self.is_leaderless {
            self.progress_at + CONNECT_TIMEOUT
        } else {
            self.progress_at
        }
    }

    /// How long it has waited for an ack, if that is what it is doing.
    pub fn waited(&self, now: Instant) -> Option<Duration> {
        (self.cursor > 0 && self.state != State::Paused).then(|| now - self.waiting_since)
    }

    /// Whether it has sent records or asked for the time, and has had no ack for this long.
    pub fn is_stuck(&self, now: Instant, wait: Duration) -> bool {
        self.has_unconfirmed() && now - self.waiting_since >= wait || now - self.asking_since > wait
    }

    fn ack_timeout(&self) -> Duration {
        if self.next_seq < self.owed_from { ACK_TIMEOUT } else { OWED_TIMEOUT }
    }

    /// Gives a late ack more time, if it is owed by a node that was `busy_until` lately, or else has not taken the `usual` time.
    /// Says whether it has.
    pub fn wait_on(&mut self, now: Instant, busy_until: Instant, usual: Duration) -> bool {
        match self.waited(now) {
            Some(_) if self.next_seq >= self.owed_from => self.due = busy_until + OWED_TIMEOUT,
            Some(waited) if waited < usual => self.due = now + ACK_TIMEOUT,
            _ => {}
        }
        self.due > now
    }

    /// The entry node owes nothing more for what has been sent.
    pub fn keep_time(&mut self, now: Instant) {
        let owed_from = std::mem::replace(&mut self.owed_from, self.next_seq + self.numbered as u64);
        if self.next_seq >= owed_from && !self.doubts_its_route {
            // The node was at work on it until now, and has failed only from here on.
            self.progress_at =
                self.progress_at.max(Instant(0) + (now - Instant(0)).saturating_sub(ACK_TIMEOUT));
            if self.state == State::Flowing && self.cursor > 0 {
                self.due = self.due.min(self.waiting_since + ACK_TIMEOUT);
            }
        }
    }

    /// What it has in flight, unless it is in trouble. Then it must not take up the other queues' room.
    pub fn flowing_bytes(&self) -> usize {
        if self.state != State::Paused && (self.is_asked_for || !self.has_failed_often()) {
            self.in_flight_bytes
        } else {
            0
        }
    }

    pub fn was_busy(&self) -> bool {
        self.was_busy
    }

    pub fn has_failed_often(&self) -> bool {
        self.backoff.failures() >= FAILURES_OF_TROUBLE
    }

    /// With nothing in flight there is nothing to ask about, and its next batch takes its turn like any other.
    pub fn owes_probe(&self) -> bool {
        self.state == State::OwesProbe && self.cursor > 0
    }

    /// How many of its records may be in flight. What the window does not count must be bounded here.
    fn sendable(&self) -> usize {
        // After a refusal it tries with little, which a fair queue takes ahead of those that are being served.
        let is_outside_the_window = self.has_failed_often() && !self.is_asked_for;
        if (self.was_busy || is_outside_the_window) && self.in_flight_bytes >= MOST_RISKED_BYTES {
            return self.cursor;
        }
        if self.next_seq < self.held_below.max(self.unleased_below).max(self.asking_below) {
            self.numbered
        } else {
            self.records.len()
        }
    }

    pub fn wants_to_send(&self) -> bool {
        match self.state {
            State::Flowing => self.cursor < self.sendable(),
            State::Paused => false,
            State::OwesProbe => true,
        }
    }

    /// Whether it has no more than this to send.
    pub fn has_at_most(&self, bytes: usize) -> bool {
        self.records
            .iter()
            .skip(self.cursor)
            .try_fold(bytes, |left, it| left.checked_sub(it.weight))
            .is_some()
    }

    /// The next batch, which is a probe if one is owed. Its records are appended to `records`, up to about so many bytes.
    pub fn next_batch(
        &mut self,
        now: Instant,
        records: (&mut BatchRecords<'_>, usize),
        random: &mut Random,
    ) -> Numbering {
        let (first_seq, unsettled) = (self.next_seq + self.cursor as u64, self.cursor as u32);
        let is_probe = self.owes_probe();
        let fresh = self.numbered == 0;
        if fresh {
            // The wait so far was for the pool's window, and no fault of the entry node's.
            (self.progress_at, self.last_deadline) = (now, Instant(0));
        }
        if self.cursor == 0 {
            self.waiting_since = now;
        }
        if !is_probe {
            self.load(records);
        }
        let loaded = (unsettled as usize..self.cursor).filter_map(|at| self.records.get(at));
        let deadline = loaded.filter(|it| !it.is_answered()).map(|it| it.deadline).max();
        self.last_deadline = self.last_deadline.max(deadline.unwrap_or_default());
        // Fillers may come at any time.
        let deadline = if is_probe { self.last_deadline } else { deadline.unwrap_or(Instant::NEVER) };
        if self.due == Instant::NEVER {
            self.due = now + self.ack_timeout() + self.backoff.clone().next(random);
        }
        self.state = State::Flowing;
        Numbering { first_seq, unsettled, fresh, deadline }
    }

    /// Its producer may have missed some routes. A partition that has expired since could not say that it has stored nothing.
    pub fn doubt_its_route(&mut self, now: Instant) {
        if self.numbered == 0 && !self.has_checked_its_route && !self.doubts_its_route {
            (self.doubts_its_route, self.progress_at, self.asking_since) = (true, now, now);
        }
    }

    pub fn trust_its_route(&mut self) {
        self.has_checked_its_route = true;
    }

    pub fn doubts_its_route(&self) -> bool {
        self.doubts_its_route
    }

    /// Whether it has sent nothing yet, and needs a lease.
    pub fn needs_first_lease(&self) -> bool {
        self.numbered == 0 && self.records.get(0).is_some_and(|it| it.deadline != Instant::NEVER)
    }

    /// Its question may be seconds behind other queues' records, so it asks again while those `are_answered`.
    pub fn may_ask_the_time(&self, are_answered: bool) -> bool {
        !self.has_had_an_answer && (are_answered || self.asking_since == Instant::NEVER)
    }

    pub fn on_answer(&mut self) {
        self.has_had_an_answer = true;
    }

    /// What it has sent may be refused for its lease, and whatever followed would then cross the link twice.
    pub fn await_leader(&mut self) {
        self.unleased_below = self.end_seq();
    }

    pub fn on_told_the_time(&mut self) {
        self.unleased_below = 0;
        self.resume_if_fresh();
    }

    /// An empty batch, which asks for the leader's time. It pauses until that is answered, or is late.
    pub fn ask_the_time(&mut self, now: Instant) -> Numbering {
        (self.state, self.due, self.has_checked_its_route) = (State::Paused, now + BACKOFF, true);
        if self.doubts_its_route {
            // It may ask several times, and a late bounce of a question must not be taken for the records'.
            (self.resent_below, self.due) = (self.next_seq + 1, now + ACK_TIMEOUT);
        } else {
            (self.progress_at, self.asking_since) = (now, self.asking_since.min(now));
        }
        Numbering { first_seq: self.next_seq, unsettled: 0, fresh: true, deadline: now }
    }

    /// A leader has answered. With nothing in doubt, a pause has no more reason.
    pub fn resume_if_fresh(&mut self) {
        (self.asking_since, self.doubts_its_route) = (Instant::NEVER, false);
        if self.state == State::Paused && self.numbered == 0 {
            (self.state, self.due) = (State::Flowing, Instant::NEVER);
        }
    }

    /// The breaker that its trouble opens.
    pub fn circuit(&self) -> Circuit {
        Circuit { partition: self.partition, is_for_newcomers: self.is_shut_out }
    }

    fn load(&mut self, (batch, max_bytes): (&mut BatchRecords<'_>, usize)) {
        let is_resend = self.cursor < self.numbered;
        while self.cursor < self.sendable()
            && let Some(record) = self.records.get_mut(self.cursor)
            && batch.plain_bytes() < max_bytes
        {
            let seq = self.next_seq + self.cursor as u64;
            match self.withdrawn.as_ref().and_then(|it| it.reason_for(seq, record)) {
                Some(_) => batch.push_filler(),
                None => record.load_into(batch),
            }
            record.on_sent();
            self.in_flight_bytes += record.weight;
            self.cursor += 1;
        }
        if is_resend {
            marks::reached("producer sent records again");
            self.resent_below = self.resent_below.max(self.next_seq + self.cursor.min(self.numbered) as u64);
            // The entry node would take a late ack of the first attempt for this batch's, which may have more records.
            self.owed_from = self.owed_from.max(self.next_seq + self.cursor as u64);
        }
        self.numbered = self.numbered.max(self.cursor);
    }

    /// Settles every number that a partition which has ended has decided.
    pub fn decide_finally(&mut self, now: Instant, decided: Decided, buffer: &mut Buffer<T>) {
        let skipped =
            Vec::from_iter(decided.unsaved.iter().map(|it| (it.start, Skip::Unsaved { end: it.end })));
        let placement = Placement { first_seq: u64::MAX, first_offset: 0, skipped: &skipped };
        self.decide(now, decided.next_seq, &placement, buffer);
    }

    /// Settles every number below `next_seq`.
    pub fn decide(&mut self, now: Instant, next_seq: u64, placement: &Placement<'_>, buffer: &mut Buffer<T>) {
        let count = next_seq.saturating_sub(self.next_seq).min(self.numbered as u64);
        for place in placement.each(self.next_seq).take(count as usize) {
            let Some(record) = self.records.pop_front() else { break };
            if self.cursor > 0 {
                self.cursor -= 1;
                self.in_flight_bytes -= record.weight;
            }
            (self.next_seq, self.numbered) = (self.next_seq + 1, self.numbered - 1);
            self.settle(record, place, buffer);
        }
        if count > 0 {
            (self.progress_at, self.waiting_since, self.was_busy) = (now, now, false);
            (self.is_shut_out, self.asking_since) = (false, Instant::NEVER);
            self.backoff.reset();
            if self.state == State::Flowing {
                self.due = if self.cursor > 0 { now + self.ack_timeout() } else { Instant::NEVER };
            }
        }
    }

    fn settle(&mut self, mut record: Pending<T>, place: Result<Offset, Skip>, buffer: &mut Buffer<T>) {
        let saved = |offset| Outcome::Saved { partition: self.partition, offset };
        if record.is_answered() {
            return;
        }
        // The record has been counted already.
        if let Some(reason) = self.withdrawn.as_ref().and_then(|it| it.reason_for(self.next_seq - 1, &record))
            && matches!(place, Err(Skip::Unsaved { .. } | Skip::Filler))
        {
            buffer.give_up(&mut record, place != Err(Skip::Filler), reason.clone());
            return buffer.recycle(record);
        }
        let outcome = match place {
            Ok(offset) => saved(Some(offset)),
            Err(Skip::Passed) => Outcome::Unknown(Reason::Passed),
            Err(Skip::Stray) if record.flags_stray => {
                Outcome::Unknown(Reason::Stray { partition: self.partition })
            }
            Err(Skip::AlreadySaved | Skip::Copy | Skip::Stray) => saved(None),
            Err(Skip::SavedAt { partition, offset }) => Outcome::Saved { partition, offset: Some(offset) },
            Err(Skip::OutOfSequence { expected }) => Outcome::Refused(Reason::OutOfSequence { expected }),
            Err(Skip::Overtaken) => Outcome::Refused(Reason::Overtaken),
            Err(Skip::NotFirst) => Outcome::Refused(Reason::EarlierGivenUp),
            Err(Skip::NoRoomForKey) => Outcome::Refused(Reason::NoRoomForKey),
            Err(Skip::MayBeForgotten) if record.was_forgotten => Outcome::Unknown(Reason::Expired),
            Err(Skip::MayBeForgotten) => Outcome::Unknown(Reason::KeyMayHaveExpired),
            Err(Skip::Filler) => return self.ask_again(record),
            Err(Skip::Unsaved { .. }) if record.has_key_seq => return self.ask_again(record),
            Err(Skip::Unsaved { .. }) if record.record().slot_offset.is_some() => {
                Outcome::Unknown(Reason::KeyMayHaveExpired)
            }
            // Nothing turns such a record away. It is only in a stretch that has been joined.
            Err(Skip::Unsaved { .. }) => saved(None),
        };
        buffer.answer(&mut record, outcome);
        buffer.recycle(record);
    }

    /// The record's number is used up, and all that is known is that it may not be saved. Under a new number, the key table answers.
    fn ask_again(&mut self, mut record: Pending<T>) {
        marks::reached("producer asked again for a key_seq status");
        record.lose_status();
        let earlier =
            self.records.iter().skip(self.numbered).take_while(|other| other.serial < record.serial).count();
        self.records.insert(self.numbered + earlier, record);
    }

    /// The way to the leader works, so the wait is no fault of the entry node's.
    pub fn on_pending(&mut self, now: Instant) {
        self.progress_at = now;
        if !self.was_busy {
            self.let_a_little_follow();
        }
    }

    /// A leader has answered on a new connection. Backlogs wait on, or they would all come at once to disks that are behind.
    fn let_a_little_follow(&mut self) {
        if self.has_at_most(MOST_RISKED_BYTES) {
            self.asking_below = 0;
        }
    }

    /// The leader lacks `expected_seq`, so it and all after it must be sent again.
    pub fn rewind(&mut self, expected_seq: u64) {
        let Some(at) = expected_seq.checked_sub(self.next_seq).filter(|at| *at < self.cursor as u64) else {
            return;
        };
        if self.rewound_to.replace(expected_seq) != Some(expected_seq) {
            let lost = self.records.iter().take(self.cursor).skip(at as usize);
            self.in_flight_bytes -= lost.map(|record| record.weight).sum::<usize>();
            (self.cursor, self.is_asked_for) = (at as usize, true);
            if self.was_busy { self.asking_below = 0 } else { self.let_a_little_follow() }
        }
    }

    /// The partition will not take these keys. The other records that were sent with theirs are sent again.
    pub fn withdraw(&mut self, keys: Vec<KeyHash>, reason: Reason) {
        let mut withdrawn = self.withdrawn.take().filter(|it| it.below > self.next_seq).unwrap_or_default();
        // Otherwise it is the answer to an earlier attempt.
        if withdrawn.add(keys, &reason, (self.next_seq..self.end_seq()).zip(self.records.iter())) {
            marks::reached("a topic refused a native producer's key");
            (withdrawn.below, self.held_below) = (self.end_seq(), self.end_seq());
            (self.cursor, self.in_flight_bytes, self.rewound_to) = (0, 0, None);
        }
        self.withdrawn = Some(withdrawn);
    }

    /// The partition will not take one of the batches in flight, and does not say which.
    pub fn withdraw_in_flight(&mut self, reason: Reason) {
        self.withdraw(self.records.iter().take(self.numbered).map(|it| it.hash).collect(), reason);
    }

    /// Whether a bounce of `first_seq` proves that nothing here is stored: that record's only attempt
    /// went nowhere, and the partition takes no later number without it.
    pub fn is_cleared_by_bounce(&self, first_seq: u64) -> bool {
        first_seq == self.next_seq && (first_seq >= self.resent_below || self.numbered == 0)
    }

    /// Sends nothing for a while, and then only a probe.
    pub fn pause(&mut self, now: Instant, random: &mut Random) {
        if self.state != State::Paused {
            (self.state, self.due) = (State::Paused, now + self.backoff.next(random));
        }
    }

    /// Pauses, since its attempt met a full queue, or else found no leader.
    pub fn on_refused(&mut self, now: Instant, was_busy: bool, random: &mut Random) {
        (self.was_busy, self.is_leaderless) = (self.was_busy || was_busy, !was_busy);
        if was_busy {
            self.asking_below = self.end_seq();
        }
        self.pause(now, random);
    }

    /// Ends a pause or a wait. Says whether it was a wait, for an ack that has not come.
    pub fn time_out(&mut self, random: &mut Random) -> bool {
        let unanswered = self.state != State::Paused;
        if unanswered {
            self.backoff.next(random);
        }
        self.probe();
        unanswered
    }

    /// Probes by a new way. Long waits would leave a good entry node only one try before it is left.
    pub fn probe_anew(&mut self) {
        if !self.was_busy {
            self.backoff.relent();
        }
        // The new way may lead to a restored cluster, which can tell nothing of whatever has a number.
        self.asking_below = self.end_seq();
        self.probe();
    }

    /// Asks what has become of the records in flight, without sending them again.
    pub fn probe(&mut self) {
        (self.state, self.due, self.rewound_to) = (State::OwesProbe, Instant::NEVER, None);
        (self.owed_from, self.is_asked_for) = (self.end_seq(), false);
    }

    /// Nobody can say any more what became of the records in doubt, except the key table.
    pub fn give_up_unconfirmed(&mut self, reason: Reason, buffer: &mut Buffer<T>) {
        for record in self.records.iter_mut().take(self.numbered) {
            record.lose_status();
            record.was_forgotten = true;
        }
        self.give_up_unnumbered(reason, buffer);
    }

    /// Gives up on the records in doubt that have no `key_seq`, by which a reader could tell a repeat.
    pub fn give_up_unnumbered(&mut self, reason: Reason, buffer: &mut Buffer<T>) {
        for record in self.records.iter_mut().take(self.numbered).filter(|it| !it.has_key_seq) {
            buffer.give_up(record, true, reason.clone());
            record.become_filler();
        }
    }

    /// Gives up on each record for which `reason` has one. Those in doubt leave a filler in their place,
    /// and whichever of the two reaches the partition first wins.
    pub fn give_up(&mut self, mut reason: impl FnMut(&Pending<T>) -> Option<Reason>, buffer: &mut Buffer<T>) {
        let (mut at, mut left_filler) = (0, false);
        self.records.retain_mut(|record| {
            let was_sent = at < self.numbered;
            at += 1;
            let Some(reason) = reason(record) else { return true };
            buffer.give_up(record, was_sent, reason);
            record.become_filler();
            left_filler |= was_sent;
            was_sent
        });
        if left_filler {
            marks::reached("producer gave up on a record in doubt");
            self.held_below = self.end_seq();
        }
    }
}
