//! The records of one slot that have been read ahead of its consumer.
//!
//! A slot offset may have no record: a repeated `key_seq` and compaction each leave a *hole*. Nodes
//! send nothing for one. A later record shows it, and at the slot's end only a leader's word on where that is.
//! Markers, aborted records and jumps give a consumer nothing either. So a fetch says how far it has reached, with records
//! or without, and the cursor goes on from there whether or not its consumer follows.

use std::ops::Range;

use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::wire::Jump;
use tidelog_protocol::{HashRange, Instant, Offset, Outcome, Page, SavedRecord};

use super::ends::SlotEnd;
use super::runs::Runs;
use super::{FetchError, SearchId};
use crate::machine::{Doubt, Screen};

/// Where a cursor's next records will come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// Nowhere yet: once its records are used up, its place must be searched for.
    Unknown,
    Searching(SearchId),
    /// The reader's walk.
    Walk,
    /// The same, from this native offset on, when it is next fetched.
    Parked(Offset),
    Failed(FetchError),
}

/// What is known of an offset that lies far inside a jump. Such a jump may stand for two, with a partition between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Provenance {
    Unknown,
    /// The cursor's search is for a record or a partition's start shortly before it, in the jump that begins here, if any.
    InQuestion(Option<u64>),
    /// There is one.
    ThisHistory,
}

#[derive(Debug)]
pub(super) struct Cursor {
    pub source: Source,
    pub made_at: Instant,
    pub fetched_at: Instant,
    /// The number of the reader's last fetch that named it, and whether any has left it out since its search began.
    pub last_fetch: u64,
    pub was_left_out: bool,
    /// Its last search found that the slot ends below its offset.
    pub is_beyond_end: bool,
    /// The slot's voids come with its search, since the one before has found only the floor.
    pub has_asked_for_voids: bool,
    pub provenance: Provenance,
    /// It holds all of the slot's records with these slot offsets. The first is what was last asked for.
    pub offsets: Range<u64>,
    /// Those that its consumer may have.
    given: Runs,
    /// The given records below this slot offset have been handed out, and are kept in case they are asked for again.
    handed_to: u64,
    /// The size of the others.
    unhanded_bytes: usize,
    screen: Screen,
    /// The record that its screen has stopped at.
    doubt: Option<Doubt>,
    /// That record and all that have arrived since, unless it has been parked.
    waiting: Runs,
    /// It has stopped at some record before.
    pub has_doubted: bool,
    /// An end of the slot that lies beyond `offsets`. It is kept until the reading has got that far, since the latest end of a
    /// busy partition is always further on.
    awaited_end: Option<SlotEnd>,
    /// A consumer that was given its gap and has not moved on is not hurried again before this. Some clients ignore a gap.
    gap_due_at: Instant,
    /// The native offset of its last record, or else about where the walk was when it was searched.
    pub looked_at: Offset,
    /// No record that it still needs has a native offset below this.
    pub nothing_below: Offset,
}

/// What a read of one slot has come to: its records, with rising slot offsets, and the place that it has reached.
/// No other offset below that place has a record that the consumer may have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetched {
    offsets: Range<u64>,
    pages: Vec<Page>,
}

impl Fetched {
    /// The records. The first may be above the slot offset that was asked for.
    pub fn iter(&self) -> impl Iterator<Item = SavedRecord<'_>> {
        let records = self.pages.iter().flat_map(|page| page.iter().map_while(Result::ok));
        records.filter(|saved| saved.record.slot_offset >= Some(self.offsets.start))
    }

    /// The slot offset to go on from, if it has moved. It may lie beyond the last record, and may move without any.
    pub fn next_offset(&self) -> Option<u64> {
        (!self.offsets.is_empty()).then_some(self.offsets.end)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// About their size.
    pub fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes.len()).sum()
    }
}

impl Cursor {
    pub fn new(now: Instant, offset: u64, screen: Screen) -> Self {
        Self {
            source: Source::Unknown,
            made_at: now,
            fetched_at: now,
            last_fetch: 0,
            was_left_out: false,
            is_beyond_end: false,
            has_asked_for_voids: false,
            provenance: Provenance::Unknown,
            offsets: offset..offset,
            given: Runs::default(),
            handed_to: 0,
            unhanded_bytes: 0,
            screen,
            doubt: None,
            waiting: Runs::default(),
            has_doubted: false,
            awaited_end: None,
            gap_due_at: now,
            looked_at: 0,
            nothing_below: 0,
        }
    }

    /// Drops all that it has and knows, but for its offset.
    pub fn reset(&mut self) {
        self.screen.forget(HashRange::ALL);
        *self = Self::new(self.fetched_at, self.offsets.start, std::mem::take(&mut self.screen));
    }

    /// Moves on to `offset`. Returns false if it does not reach that far, or has gone past it.
    pub fn advance_to(&mut self, offset: u64) -> bool {
        if !(self.offsets.start..=self.offsets.end).contains(&offset) {
            return false;
        }
        if offset > self.offsets.start {
            (self.offsets.start, self.gap_due_at) = (offset, self.fetched_at);
            if offset > self.handed_to {
                self.hand_out_to(offset);
            }
            self.given.drop_below(offset);
        }
        true
    }

    pub fn bytes(&self) -> usize {
        self.given.bytes() + self.waiting.bytes()
    }

    /// The size of the records that have not been handed out.
    pub fn unread_bytes(&self) -> usize {
        self.unhanded_bytes + self.waiting.bytes()
    }

    pub fn has_records(&self) -> bool {
        !self.given.is_empty() || !self.waiting.is_empty()
    }

    /// Whether a fetch would give records, a gap or an error.
    pub fn has_news(&self) -> bool {
        self.decided_to() > self.offsets.start && self.gap_due_at <= self.fetched_at
            || matches!(self.source, Source::Failed(_))
    }

    /// The next record that its consumer may get, if that is of a transaction that is undecided.
    pub fn held_at(&self) -> Option<Doubt> {
        self.doubt.filter(|_| self.given.is_empty())
    }

    pub fn has_stable_records(&self) -> bool {
        !self.given.is_empty()
    }

    /// How far a fetch can take its consumer.
    fn decided_to(&self) -> u64 {
        self.doubt.map_or(self.offsets.end, |it| it.slot_offset.max(self.offsets.start))
    }

    /// Reaches over the holes below an end of the slot, once all that its partition had by then has been read.
    pub fn pass_holes(&mut self, latest: SlotEnd) {
        for end in self.awaited_end.take().into_iter().chain([latest]) {
            match self.nothing_below.checked_sub(end.offset) {
                _ if end.slot_offset <= self.offsets.end => {}
                None => self.awaited_end = self.awaited_end.or(Some(end)),
                Some(..Jump::SHORTEST) => self.offsets.end = end.slot_offset,
                // It may be from before a forced seal, which has cut the slot shorter.
                Some(_) => {}
            }
        }
    }

    /// Takes the slot's next record, and says by how many bytes it has grown.
    #[inline]
    pub fn push(&mut self, saved: &SavedRecord<'_>) -> usize {
        self.nothing_below = self.nothing_below.max(saved.offset + 1);
        let Some(slot_offset) = saved.record.slot_offset.filter(|it| *it >= self.offsets.end) else {
            return 0;
        };
        (self.looked_at, self.gap_due_at, self.offsets.end) =
            (saved.offset, self.fetched_at, slot_offset + 1);
        let before = self.bytes();
        if self.doubt.is_none() {
            self.pass([*saved], |_| None);
        }
        if self.doubt.is_some() {
            self.screen.on_arrival(saved);
            self.waiting.push(saved);
        }
        self.bytes() - before
    }

    /// Goes on through the records that wait, as far as markers and the `ledger` have decided them.
    pub fn release(&mut self, ledger: impl Fn(Doubt) -> Option<Outcome> + Copy) {
        let Some(first) = self.doubt.take_if(|it| self.screen.outcome_of(*it, ledger).is_some()) else {
            return;
        };
        while self.doubt.is_none()
            && let Some((run, page)) = self.waiting.close().front().cloned()
        {
            self.pass(page.iter().flatten().skip_while(|saved| saved.offset < first.offset), ledger);
            self.waiting.drop_below(self.doubt.map_or(run.end, |it| it.slot_offset));
        }
    }

    #[inline]
    fn pass<'a>(
        &mut self,
        records: impl IntoIterator<Item = SavedRecord<'a>>,
        ledger: impl Fn(Doubt) -> Option<Outcome>,
    ) {
        let give = |saved: SavedRecord<'_>| {
            if saved.record.slot_offset >= Some(self.offsets.start) {
                self.unhanded_bytes += self.given.push(&saved);
            }
        };
        self.doubt = self.screen.pass(records, ledger, give).stop;
        self.has_doubted |= self.doubt.is_some();
    }

    /// Its first records, up to the run that reaches `max_bytes`.
    pub fn fetch(&mut self, max_bytes: usize) -> Fetched {
        let (from, mut to) = (self.offsets.start, self.decided_to());
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for (run, page) in self.given.close() {
            if bytes >= max_bytes {
                to = if pages.is_empty() { from } else { run.start };
                break;
            }
            bytes += page.bytes.len();
            pages.push(page.clone());
        }
        self.hand_out_to(to);
        if pages.is_empty() && to > from {
            self.gap_due_at = self.fetched_at + BACKOFF;
        }
        Fetched { offsets: from..to, pages }
    }

    /// Drops its records. The walk that was reading for it had got to `next`. If one holds it up, it need not read them again until
    /// that is decided.
    pub fn park(&mut self, next: Offset) {
        let first_given = self.given.close().front().map(|(run, page)| (run.start, page.from));
        let first_dropped = first_given.or(self.doubt.map(|it| (it.slot_offset, it.offset)));
        self.source = Source::Parked(first_dropped.map_or(next, |(_, offset)| offset));
        if let Some((slot_offset, offset)) = first_dropped {
            (self.offsets.end, self.nothing_below) = (slot_offset.max(self.offsets.start), offset);
        }
        self.doubt = self.held_at();
        (self.given, self.waiting, self.unhanded_bytes, self.handed_to) = Default::default();
        self.screen.forget(HashRange::ALL);
    }

    fn hand_out_to(&mut self, offset: u64) {
        let runs = self.given.close().iter().take_while(|(run, _)| run.end <= offset);
        let newly = runs.filter(|(run, _)| run.end > self.handed_to);
        self.unhanded_bytes -= newly.map(|(_, page)| page.bytes.len()).sum::<usize>();
        self.handed_to = self.handed_to.max(offset);
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, Partitioner, Record, Slots, Timestamp, TransactionId, TransactionPart};

    use super::*;

    fn cursor_with(slot_offsets: &[u64]) -> Cursor {
        let mut cursor = Cursor::new(Instant(0), 0, Screen::default());
        for &number in slot_offsets {
            let record = Record { slot_offset: Some(number), ..Record::new(KeyHash(0), b"van", b"") };
            cursor.push(&SavedRecord { offset: 10 * number, saved_at: Timestamp(0), record });
        }
        cursor
    }

    #[test]
    fn one_fetch_has_the_records_on_both_sides_of_a_hole() {
        let mut cursor = cursor_with(&[1, 2, 5, 9]);
        assert!(cursor.advance_to(3));
        let fetched = cursor.fetch(1);
        assert_eq!(Vec::from_iter(fetched.iter().flat_map(|it| it.record.slot_offset)), [5, 9]);
        assert_eq!(fetched.next_offset(), Some(10));
    }

    /// Each is a record or a marker of that transaction, from offset 0 on.
    fn cursor_with_transactions(parts: &[(u64, Option<Outcome>)]) -> Cursor {
        let mut cursor = Cursor::new(Instant(0), 0, Screen::new(Slots::new(1, Partitioner::Murmur2)));
        for (offset, &(id, outcome)) in (0..).zip(parts) {
            let transaction = Some(TransactionPart::new(TransactionId(id), outcome));
            let record =
                Record { slot_offset: Some(offset), transaction, ..Record::new(KeyHash(0), b"", b"") };
            cursor.push(&SavedRecord { offset, saved_at: Timestamp(0), record });
        }
        cursor.release(|_| None);
        cursor
    }

    #[test]
    fn a_fetch_reaches_past_a_marker_and_stops_at_an_undecided_record() {
        let mut cursor = cursor_with_transactions(&[(1, None), (1, Some(Outcome::Committed)), (2, None)]);
        let fetched = cursor.fetch(usize::MAX);
        assert_eq!((fetched.iter().count(), fetched.next_offset()), (1, Some(2)));
        assert_eq!(cursor.fetch(0).next_offset(), None, "it would skip the record");
    }

    #[test]
    fn what_has_been_passed_stays_passed_though_the_consumer_does_not_follow() {
        let mut cursor = cursor_with_transactions(&[(1, None), (1, Some(Outcome::Aborted)), (2, None)]);
        assert_eq!([(); 2].map(|()| cursor.fetch(1).next_offset()), [Some(2); 2]);
        cursor.park(3);
        assert_eq!(cursor.offsets, 0..2);
        assert!(cursor.held_at().is_some(), "only then is a verdict asked for");
    }

    #[test]
    fn holes_at_the_end_are_passed_only_once_their_partition_has_been_read_that_far() {
        let mut cursor = cursor_with(&[0]);
        assert!(cursor.advance_to(1));
        // The end keeps ahead of the reading.
        let gaps = [(20, 4, 40), (39, 6, 60), (40, 8, 80)].map(|(read_to, slot_offset, offset)| {
            cursor.nothing_below = read_to;
            cursor.pass_holes(SlotEnd::at(slot_offset, offset));
            (cursor.has_news(), cursor.fetch(1).next_offset())
        });
        assert_eq!(gaps, [(false, None), (false, None), (true, Some(4))]);
        assert!(!cursor.has_news(), "a consumer that ignores a gap would spin");
        assert!(cursor.advance_to(4), "it needs no new search");
    }
}
