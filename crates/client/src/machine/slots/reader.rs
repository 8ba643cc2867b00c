//! Serves one consumer's fetches of a topic's slots.
//!
//! Kafka's fetches each name their offsets, but nearly always carry on from the last. So each slot has a cursor, which is
//! searched for once. One walk then reads ahead for them all, with one subscription for each run of neighbouring slots in
//! a partition, and its records are dealt out to the cursors.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{BACKOFF, RECENT};
use tidelog_protocol::wire::Jump;
use tidelog_protocol::{FastMap, HashRange, Instant, Now, RangeMap, Slots, Stream, marks};

use super::cursor::{Cursor, Provenance, Source};
use super::ends::{Ends, Ticket};
use super::overtaking::Overtaking;
use super::search::Place;
use super::searches::Searches;
use super::verdicts::Verdicts;
use super::{Fetched, Found, Mark, SearchId, Voids};
use crate::Error;
use crate::machine::read::Walk;
use crate::machine::{Endpoints, Screen};

/// A fetch that has nothing yet may have the cursors of other slots take in this many times their usual share.
const OVERDRAFT: usize = 4;

/// What is wanted of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// The slot.
    pub slot: u32,
    /// The first slot offset.
    pub offset: u64,
    /// About the most to give.
    pub max_bytes: usize,
}

/// Why a slot gives nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// Retention has deleted the offset, or a confirmed leader says that the slot has not got that far.
    #[error("the offset is below what retention has kept, or beyond the slot's end")]
    OutOfRange,
    /// The offset is in a jump that is taken to begin at zero, and retention has deleted all before that. So nothing says
    /// whether the consumer had read everything. To go on might skip records, and a reset might skip more.
    #[error("records after this offset may have expired before a restore or a forced seal")]
    MayHaveMissed,
    /// The offset is from beyond a jump that this cluster has never made. The history that gave it may have lacked records which this
    /// one has. It comes with where the slot ended before the jump that the offset is in, if it is in one.
    #[error(
        "the offset is from another restore or backup, which may have lacked some of this cluster's records"
    )]
    OtherHistory(Option<u64>),
    /// Anything else.
    #[error(transparent)]
    Failed(Error),
}

/// The state machine of a [`SlotReader`](crate::SlotReader). Give it a turn after any call.
#[derive(Debug)]
pub struct SlotReader {
    endpoints: Endpoints,
    slots: Slots,
    ends: Ends,
    searches: Searches,
    walk: Walk,
    overtaking: Overtaking,
    /// They are large, and a table has up to twice the room that it uses.
    cursors: FastMap<u32, Box<Cursor>>,
    verdicts: Verdicts,
    /// It gives the records of transactions that are open or aborted too.
    reads_uncommitted: bool,
    /// The walk holds about this much, and the cursors as much again.
    buffer_bytes: usize,
    /// How many times the cursors have been aimed.
    fetches: u64,
    /// A search has begun since the last turn.
    wants_turn: bool,
    /// It has shed its records, and reads no more before this.
    resting_until: Option<Instant>,
}

impl SlotReader {
    /// `None` unless the stream is a topic.
    pub fn new(endpoints: Endpoints, stream: &Stream, buffer_bytes: usize) -> Option<Self> {
        let (slots, buffer_bytes) = (stream.hash.slots()?, buffer_bytes / 2);
        let (ends, searches) = (Ends::new(stream, slots), Searches::new(stream, slots));
        let (walk, cursors) = (Walk::new(stream, true, buffer_bytes), FastMap::default());
        Some(Self {
            endpoints,
            slots,
            ends,
            searches,
            walk,
            overtaking: Overtaking::new(stream, slots, buffer_bytes / 8),
            cursors,
            verdicts: Verdicts::new(stream, slots),
            reads_uncommitted: false,
            buffer_bytes,
            fetches: 0,
            wants_turn: false,
            resting_until: None,
        })
    }

    /// Has it give the records of open and aborted transactions too, or as at first only committed ones.
    pub fn read_uncommitted(&mut self, wanted: bool) {
        if std::mem::replace(&mut self.reads_uncommitted, wanted) == wanted || self.cursors.is_empty() {
            return;
        }
        for cursor in std::mem::take(&mut self.cursors).into_values() {
            if let Source::Searching(id) = cursor.source {
                self.searches.cancel(id, &mut self.endpoints);
            }
        }
        self.walk.abandon(HashRange::ALL, &mut self.endpoints);
        self.overtaking.stop(&mut self.endpoints);
    }

    /// Begins to look for a place.
    pub fn search(&mut self, slot: u32, mark: Mark) -> SearchId {
        self.wants_turn = true;
        self.searches.begin(slot, mark, &mut self.ends)
    }

    /// Begins to look for a slot's first record among these native offsets, and for the [end](Self::take_end) of its records there.
    pub(crate) fn search_span(&mut self, slot: u32, offsets: std::ops::Range<u64>) -> [SearchId; 2] {
        self.wants_turn = true;
        self.searches.begin_for_span(slot, offsets)
    }

    pub(crate) fn take_end(&mut self, id: SearchId) -> Option<Result<u64, Error>> {
        Some(self.searches.take(id)?.map(|place| place.below))
    }

    /// Has the next search of this slot learn its voids too.
    pub fn want_voids(&mut self, slot: u32) {
        self.ends.want_voids(slot);
    }

    /// The same for every slot, and only for jumps.
    pub fn want_jumps(&mut self) {
        self.ends.wants_only_jumps = true;
        (0..self.slots.count()).for_each(|slot| self.ends.want_voids(slot));
    }

    /// Those, once such a search has ended.
    pub fn voids(&self, slot: u32) -> Voids {
        self.ends.voids(slot).cloned().unwrap_or_default()
    }

    /// What a search has found, once.
    pub fn take_found(&mut self, id: SearchId) -> Option<Result<Found, Error>> {
        Some(self.searches.take(id)?.map(|place| place.found))
    }

    /// The same, with a native offset below which the slot has only earlier records.
    pub fn take_place(&mut self, id: SearchId) -> Option<Result<(Found, tidelog_protocol::Offset), Error>> {
        Some(self.searches.take(id)?.map(|place| (place.found, place.from)))
    }

    /// The same, with a native offset below which the slot has only offsets that are before the mark.
    pub fn take_cut(&mut self, id: SearchId) -> Option<Result<(Found, tidelog_protocol::Offset), Error>> {
        Some(self.searches.take(id)?.map(|place| (place.found, place.mark_at)))
    }

    /// Ends a search, whether or not it has found anything.
    pub fn cancel(&mut self, id: SearchId) {
        self.searches.cancel(id, &mut self.endpoints);
    }

    /// Moves the cursors to these offsets, and says whether [`fetch`](Self::fetch) would give records or an error.
    /// No slot may be named twice.
    pub fn is_ready(&mut self, now: Instant, fetches: &[Fetch]) -> bool {
        self.fetches += 1;
        fetches.iter().for_each(|fetch| self.aim(now, fetch));
        let has_news = |this: &mut Self| fetches.iter().fold(false, |any, it| this.has_news(it.slot) | any);
        self.overtaking.choose(
            (&self.walk, self.fetches),
            &mut self.cursors,
            &self.ends,
            &mut self.endpoints,
        );
        if self.deal(self.buffer_bytes) {
            return has_news(self);
        }
        // The consumer has paused these slots, or given them up.
        self.park(|cursor| now - cursor.fetched_at >= RECENT);
        if !has_news(self) && !self.deal(OVERDRAFT * self.buffer_bytes) && !has_news(self) {
            self.park(Cursor::has_records);
        }
        has_news(self)
    }

    /// The same, but `None` until each slot that is newly asked for, or at a new offset, has what it will give first.
    /// No slot is waited for beyond `patience` from then, or once the buffer is full.
    pub fn is_ready_once_caught_up(
        &mut self,
        now: Instant,
        fetches: &[Fetch],
        patience: Duration,
    ) -> Option<bool> {
        let is_ready = self.is_ready(now, fetches);
        let is_expected = |fetch: &Fetch| {
            let is_at_end = self.ends.latest(fetch.slot).is_some_and(|end| end.slot_offset <= fetch.offset);
            let cursor = self.cursors.get(&fetch.slot).filter(|it| now - it.made_at < patience);
            cursor.is_some_and(|it| !(it.has_news() || it.source == Source::Walk && is_at_end))
        };
        (!fetches.iter().any(is_expected) || self.unread_bytes() >= self.buffer_bytes).then_some(is_ready)
    }

    /// What each slot has now, until about `max_bytes` have been given. The same offsets give the same records again.
    pub fn fetch(
        &mut self,
        now: Instant,
        fetches: &[Fetch],
        mut max_bytes: usize,
    ) -> Vec<Result<Fetched, FetchError>> {
        self.is_ready(now, fetches);
        let fetch_one = |&Fetch { slot, offset, max_bytes: slot_max_bytes }: &Fetch| {
            let Some(cursor) = self.cursors.get_mut(&slot).filter(|it| it.offsets.start == offset) else {
                return Ok(Fetched::default());
            };
            if let Source::Failed(error) = &cursor.source
                && !cursor.has_stable_records()
            {
                let error = error.clone();
                self.cursors.remove(&slot);
                return Err(error);
            }
            let fetched = cursor.fetch(max_bytes.min(slot_max_bytes.max(1)));
            max_bytes = max_bytes.saturating_sub(fetched.bytes());
            Ok(fetched)
        };
        fetches.iter().map(fetch_one).collect()
    }

    /// Asks the leaders where these slots end. Nothing that the reader holds says so, since its walk may be far behind.
    pub fn ask_ends(&mut self, fetches: &[Fetch]) -> Ticket {
        self.wants_turn = true;
        self.ends.want_all(fetches.iter().map(|fetch| fetch.slot))
    }

    /// Where a slot ends, once a leader has confirmed that since `ticket` was given.
    pub fn end(&self, slot: u32, ticket: Ticket) -> Option<u64> {
        self.ends.get(slot, ticket).map(|end| end.slot_offset)
    }

    /// The same for where its first open transaction begins. That is its end if it has none.
    pub fn stable_end(&self, slot: u32, ticket: Ticket) -> Option<u64> {
        self.ends.get(slot, ticket).map(|end| end.stable)
    }

    /// The offset below which `DeleteRecords` had deleted the slot's records, by its leader, when its end was last heard.
    pub fn last_start(&self, slot: u32) -> u64 {
        self.ends.latest(slot).map_or(0, |end| end.start)
    }

    /// Where the slot ended when that was last heard, or else zero.
    pub fn last_end(&self, slot: u32) -> u64 {
        self.ends.latest(slot).map_or(0, |end| end.slot_offset)
    }

    /// Whether the slot had records of an open transaction when its end was last heard.
    pub fn had_open_transaction(&self, slot: u32) -> bool {
        self.ends.latest(slot).is_some_and(|end| end.stable < end.slot_offset)
    }

    /// Whether the slot's partition has left such a question unanswered for so long.
    pub fn is_end_overdue(&self, now: Instant, slot: u32, patience: Duration) -> bool {
        slot >= self.slots.count() || self.ends.owed_since(slot).is_some_and(|since| now - since >= patience)
    }

    /// The size of the records that it holds.
    pub fn held_bytes(&self) -> usize {
        self.walk.buffered_bytes()
            + self.overtaking.walk.buffered_bytes()
            + self.cursors.values().map(|it| it.bytes()).sum::<usize>()
    }

    /// Drops all those, and leaves the memory to others for a moment. They are read again when they are next fetched.
    pub fn shed(&mut self, now: Instant) {
        self.park(|_| true);
        self.overtaking.stop(&mut self.endpoints);
        self.resting_until = Some(now + BACKOFF);
    }

    /// Whether a call has left work that should not wait for the next frame or timer.
    pub fn wants_turn(&self) -> bool {
        self.wants_turn
            || self.walk.wants_turn()
            || self.overtaking.walk.wants_turn()
            || self.verdicts.wants_turn()
    }

    fn aim(&mut self, now: Instant, &Fetch { slot, offset, .. }: &Fetch) {
        let new = || Cursor::new(now, offset, Screen::new((!self.reads_uncommitted).then_some(self.slots)));
        let cursor = &mut **self.cursors.entry(slot).or_insert_with(|| Box::new(new()));
        cursor.fetched_at = now;
        if !cursor.advance_to(offset) {
            self.verdicts.want_nothing_of(slot);
            match std::mem::replace(cursor, new()).source {
                Source::Searching(id) => self.searches.cancel(id, &mut self.endpoints),
                Source::Walk => self.walk.abandon(self.slots.range(slot), &mut self.endpoints),
                _ => {}
            }
        }
        cursor.was_left_out |= std::mem::replace(&mut cursor.last_fetch, self.fetches) + 1 != self.fetches;
        if let (&Source::Searching(id), Provenance::InQuestion(jump)) = (&cursor.source, cursor.provenance)
            && let Some(place) = self.searches.take(id)
        {
            (cursor.source, cursor.provenance) = match place {
                Ok(Place { found, next_start, .. })
                    if found.timestamp.is_some() && found.offset < cursor.offsets.end
                        || next_start.is_some_and(|it| it <= cursor.offsets.end) =>
                {
                    (Source::Unknown, Provenance::ThisHistory)
                }
                Ok(_) => (Source::Failed(FetchError::OtherHistory(jump)), Provenance::Unknown),
                Err(error) => (Source::Failed(FetchError::Failed(error)), Provenance::Unknown),
            };
        }
        if let Source::Searching(id) = cursor.source
            && let Some(place) = self.searches.take(id)
        {
            let offset = cursor.offsets.end;
            let end = place.as_ref().ok().map(|it| it.found).filter(|found| found.timestamp.is_none());
            cursor.is_beyond_end = end.is_some_and(|end| end.offset < offset);
            let voids = self.ends.voids(slot).filter(|_| cursor.has_asked_for_voids);
            cursor.source = source_of(
                (cursor, self.reads_uncommitted),
                place,
                (self.ends.first_offset(), self.ends.start(slot)),
                voids,
            );
            cursor.has_asked_for_voids = cursor.source == Source::Unknown;
            if cursor.has_asked_for_voids {
                self.ends.want_voids(slot);
            }
            if let Source::Failed(FetchError::OtherHistory(jump)) = cursor.source {
                let id = self.searches.begin_among_ancestors(slot, offset - Jump::LEAST, &mut self.ends);
                (cursor.source, cursor.provenance) = (Source::Searching(id), Provenance::InQuestion(jump));
                self.wants_turn = true;
            }
            if let Source::Parked(from) = cursor.source {
                cursor.offsets.end = end.map_or(offset, |end| end.offset);
                (cursor.looked_at, cursor.nothing_below) = (cursor.looked_at.max(from), from);
            }
        }
        if let Some(end) = self.ends.latest(slot).filter(|end| end.slot_offset == offset) {
            cursor.nothing_below = cursor.nothing_below.max(end.offset);
        }
        self.overtaking.on_fetch(slot, cursor, &self.ends);
        // The walk has come through a jump and found nothing, so the slot's end may have moved without a record.
        if cursor.source == Source::Walk && !cursor.has_records() {
            let range = self.slots.range(slot);
            let next = self.walk.next().lowest(range);
            if next >= Jump::LEAST && next.saturating_sub(cursor.looked_at) >= Jump::SHORTEST {
                (cursor.source, cursor.looked_at) = (Source::Unknown, next);
                self.walk.abandon(range, &mut self.endpoints);
            }
        }
        // The consumer has stopped asking meanwhile, and by now the slot may have got that far.
        if cursor.was_left_out
            && cursor.is_beyond_end
            && cursor.source == Source::Failed(FetchError::OutOfRange)
        {
            cursor.source = Source::Unknown;
        }
        let from = match cursor.source {
            _ if self.resting_until.is_some() || cursor.held_at().is_some() => return,
            Source::Unknown if !cursor.has_records() => {
                let id = self.searches.begin(slot, Mark::Offset(cursor.offsets.end), &mut self.ends);
                (cursor.source, cursor.was_left_out, self.wants_turn) = (Source::Searching(id), false, true);
                return;
            }
            Source::Parked(from) => from,
            _ => return,
        };
        cursor.source = Source::Walk;
        self.walk.adopt(self.slots.range(slot), &RangeMap::filled(from), &mut self.endpoints);
    }

    /// Whether a fetch of the slot would give records, a gap or an error. All that the walk has given must have been dealt.
    fn has_news(&mut self, slot: u32) -> bool {
        let Some(cursor) = self.cursors.get_mut(&slot) else { return false };
        if cursor.source == Source::Walk
            && !cursor.has_records()
            && let Some(end) = self.ends.latest(slot).filter(|end| end.slot_offset > cursor.offsets.end)
        {
            cursor.nothing_below = cursor.nothing_below.max(self.walk.next().lowest(self.slots.range(slot)));
            cursor.pass_holes(end);
        }
        cursor.has_news()
    }

    fn unread_bytes(&self) -> usize {
        self.cursors.values().map(|it| it.unread_bytes()).sum()
    }

    /// Deals the walk's records out until the cursors have `max_bytes` that are unread. Returns whether it ran out first.
    fn deal(&mut self, max_bytes: usize) -> bool {
        let has_run_out = self.deal_records(max_bytes);
        self.settle_doubts();
        has_run_out
    }

    /// A cursor usually meets a transaction's marker by itself. It has others find out only if it has stopped reading, or is far behind.
    fn settle_doubts(&mut self) {
        for (slot, cursor) in self.cursors.iter_mut().filter(|(_, it)| it.has_doubted) {
            cursor.release(|doubt| self.verdicts.outcome_of(doubt));
            let stable = self.ends.latest(*slot).map_or(0, |end| end.stable);
            let doubt = cursor.held_at().filter(|_| cursor.last_fetch == self.fetches);
            match doubt.filter(|doubt| cursor.source != Source::Walk || doubt.slot_offset < stable) {
                Some(doubt) => self.verdicts.want(doubt, true),
                None => self.verdicts.want_nothing_of(*slot),
            }
        }
    }

    fn deal_records(&mut self, max_bytes: usize) -> bool {
        let mut bytes = self.unread_bytes();
        // Records that overtake have room of their own, since the backlog's keep the rest full.
        let room_bytes = (max_bytes + self.buffer_bytes).saturating_sub(bytes);
        bytes += self.overtaking.deal(&mut self.cursors, room_bytes, &self.ends, &mut self.endpoints);
        while bytes < max_bytes {
            let Some(records) = self.walk.poll() else { return true };
            // Driven from inside, the walk moves no record about.
            records.iter().for_each(|saved| {
                if let Some(cursor) = self.cursors.get_mut(&self.slots.of_hash(saved.record.hash)) {
                    let added = cursor.push(&saved);
                    self.overtaking.on_dealt(added);
                    bytes += added;
                }
            });
        }
        false
    }

    /// Stops reading for some cursors, so that their records do not hold up the others'.
    fn park(&mut self, is_in_the_way: impl Fn(&Cursor) -> bool) {
        for (slot, cursor) in self.cursors.iter_mut().filter(|(_, cursor)| is_in_the_way(cursor)) {
            if cursor.source == Source::Walk {
                marks::reached("a slot's cursor was parked");
                let range = self.slots.range(*slot);
                cursor.park(self.walk.next().lowest(range));
                self.walk.abandon(range, &mut self.endpoints);
            } else if cursor.has_records() {
                cursor.reset();
            }
        }
    }

    /// If the records have expired, a search will say so.
    fn on_verdicts_failed(&mut self, error: &Error) {
        for (slot, cursor) in self.cursors.iter_mut().filter(|(_, cursor)| cursor.held_at().is_some()) {
            self.walk.abandon(self.slots.range(*slot), &mut self.endpoints);
            cursor.reset();
            if !matches!(error, Error::Expired { .. }) {
                cursor.source = Source::Failed(FetchError::Failed(error.clone()));
            }
        }
    }

    /// What has gone wrong for some slots need not have for all. A search will tell which, and what it means for them.
    fn on_walk_failed(&mut self, error: Error) {
        let (range, source) = match error {
            Error::Expired { range, .. } => (range, Source::Unknown),
            Error::BadObject { .. } | Error::Damaged { .. } => (HashRange::ALL, Source::Unknown),
            error => (HashRange::ALL, Source::Failed(FetchError::Failed(error))),
        };
        for slot in self.slots.within(range) {
            if let Some(cursor) = self.cursors.get_mut(&slot).filter(|cursor| cursor.source == Source::Walk) {
                cursor.source = source.clone();
                self.walk.abandon(self.slots.range(slot), &mut self.endpoints);
            }
        }
    }
}

/// No history gets this far before 2090. A consumer that asks for more wants to be reset.
const BEYOND_ANY_JUMP: u64 = 1 << 53;

/// Where to read from, for a cursor whose place has been searched for. It is unknown if that depends on the slot's voids.
fn source_of(
    (cursor, reads_uncommitted): (&Cursor, bool),
    place: Result<Place, Error>,
    (first, start): (u64, u64),
    voids: Option<&Voids>,
) -> Source {
    let Place { found, from, is_at_floor, follows_emptied, .. } = match place {
        Ok(place) => place,
        Err(error) => return Source::Failed(FetchError::Failed(error)),
    };
    let offset = cursor.offsets.end;
    // Nobody who is in emptied partitions has missed a record, but `DeleteRecords` may have put their offsets out of range.
    let is_at_floor = is_at_floor || follows_emptied && offset < start;
    let may_be_foreign = cursor.provenance == Provenance::Unknown
        && offset.saturating_sub(first) > Jump::LEAST
        && offset < BEYOND_ANY_JUMP
        && found.offset.abs_diff(offset) >= Jump::SHORTEST;
    let is_inexact = |jump: &Jump| jump.from == first && (first + 1..jump.to).contains(&offset);
    match voids {
        _ if found.offset < offset && may_be_foreign => Source::Failed(FetchError::OtherHistory(None)),
        _ if found.offset < offset => Source::Failed(FetchError::OutOfRange),
        None if may_be_foreign => Source::Unknown,
        Some(voids) if may_be_foreign && let Some(jump) = voids.jump_far_around(offset, first) => {
            Source::Failed(FetchError::OtherHistory(Some(jump.from)))
        }
        // Anywhere but at the floor, the offsets in between have no records. There, they may have had some.
        _ if found.offset == offset || !is_at_floor => Source::Parked(from),
        None => Source::Unknown,
        Some(voids) if voids.past(offset, reads_uncommitted) < found.offset => {
            marks::reached("a consumer may have missed a deleted record");
            Source::Failed(FetchError::OutOfRange)
        }
        Some(voids) if voids.jumps.iter().any(is_inexact) => Source::Failed(FetchError::MayHaveMissed),
        Some(_) => Source::Parked(from),
    }
}

impl Endpoint for SlotReader {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, Now { instant: now, .. }: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some(frame) = self.endpoints.receive(now, conn, body, net)
            && let Some(frame) = self.verdicts.on_frame(now, conn, frame, &mut self.endpoints, net)
            && let Some(frame) = self.searches.on_frame(now, conn, frame, &mut self.endpoints, net)
        {
            let walk = if Overtaking::wants(&frame) { &mut self.overtaking.walk } else { &mut self.walk };
            walk.on_frame(now, conn, frame, &mut self.endpoints, net);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, Now { instant: now, .. }: Now, net: &mut dyn Network) -> Instant {
        self.wants_turn = false;
        self.resting_until.take_if(|until| *until <= now);
        if self.endpoints.take_changed() {
            self.walk.on_connections_changed(&self.endpoints);
            self.overtaking.walk.on_connections_changed(&self.endpoints);
            self.searches.on_connections_changed(&self.endpoints);
            self.verdicts.on_connections_changed(&self.endpoints);
        }
        let ends_due = self.ends.advance(now, &mut self.endpoints).unwrap_or_else(|error| {
            self.searches.fail_unbounded(&error);
            Instant::NEVER
        });
        let searches_due = self.searches.turn(now, &self.ends, &mut self.endpoints, net);
        let walk_due = self.walk.turn_beside_others(now, &mut self.endpoints, net).unwrap_or_else(|error| {
            self.on_walk_failed(error);
            now
        });
        let walk_due = walk_due.min(self.overtaking.turn(now, &mut self.endpoints, net));
        let verdicts_due = self.verdicts.turn(now, &mut self.endpoints, net).unwrap_or_else(|error| {
            self.on_verdicts_failed(&error);
            now
        });
        let walk_due = walk_due.min(verdicts_due);
        let rest_due = self.resting_until.unwrap_or(Instant::NEVER);
        rest_due.min(ends_due).min(searches_due).min(walk_due).min(self.endpoints.tend_reads(now, net))
    }
}
