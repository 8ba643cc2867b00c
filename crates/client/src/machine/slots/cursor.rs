//! The records of one slot that have been read ahead of its consumer.
//!
//! A slot offset may have no record: a repeated `key_seq` and compaction each leave a *hole*. Nodes
//! send nothing for one. A later record shows it, and at the slot's end only a leader's word on where that is.
//! Markers, aborted records and jumps give a consumer nothing either. So a fetch says how far it has reached, with records
//! or without, and the cursor goes on from there whether or not its consumer follows.

use std::collections::VecDeque;
use std::ops::Range;

use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::wire::Jump;
use tidelog_protocol::{Instant, Offset, Page, PageWriter, Record, SavedRecord, Slots};

use super::ends::SlotEnd;
use super::isolation::{Hidden, Isolation};
use super::verdicts::Doubt;
use super::{FetchError, SearchId};

/// A fetch takes whole runs, so it can overshoot its limit by this much and a record. The gateway cuts it to size.
const RUN_BYTES: usize = 16 << 10;
/// More than a page usually has for a record beside its key, value and headers.
const FRAMING_BYTES: usize = 64;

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
    /// Those below this have nothing for its consumer, and are never read again.
    passed_to: u64,
    /// Each with the slot offsets from its first record's to just after its last one's.
    runs: VecDeque<(Range<u64>, Page)>,
    /// The run that is being added to, and the native offset that follows it.
    open: Option<(Range<u64>, PageWriter, Offset)>,
    /// The records below this slot offset have been handed out, and are kept in case they are asked for again.
    handed_to: u64,
    /// The size of the others.
    pub unread_bytes: usize,
    /// An end of the slot that lies beyond `offsets`. It is kept until the reading has got that far, since the latest end of a
    /// busy partition is always further on.
    awaited_end: Option<SlotEnd>,
    /// A consumer that was given its gap and has not moved on is not hurried again before this. Some clients ignore a gap.
    gap_due_at: Instant,
    /// The native offset of its last record, or else about where the walk was when it was searched.
    pub looked_at: Offset,
    /// No record that it still needs has a native offset below this.
    pub nothing_below: Offset,
    /// Its topic's slots, if its consumer reads only committed records.
    committed_in: Option<Slots>,
    pub isolation: Isolation,
}

/// What a read of one slot has come to: its records, with rising slot offsets, and the place that it has reached.
/// No other offset below that place has a record that the consumer may have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetched {
    offsets: Range<u64>,
    pages: Vec<Page>,
    hidden: Hidden,
}

impl Fetched {
    /// The records. The first may be above the slot offset that was asked for.
    pub fn iter(&self) -> impl Iterator<Item = SavedRecord<'_>> {
        let records = self.pages.iter().flat_map(|page| page.iter().map_while(Result::ok));
        let records = records.take_while(|saved| saved.record.slot_offset < Some(self.offsets.end));
        records
            .filter(|saved| saved.record.slot_offset >= Some(self.offsets.start) && !self.hidden.has(saved))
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
    pub fn new(now: Instant, offset: u64, committed_in: Option<Slots>) -> Self {
        let (runs, open, handed_to, unread_bytes) = Default::default();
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
            passed_to: offset,
            runs,
            open,
            handed_to,
            unread_bytes,
            awaited_end: None,
            gap_due_at: now,
            looked_at: 0,
            nothing_below: 0,
            committed_in,
            isolation: Isolation::default(),
        }
    }

    /// Drops all that it has and knows, but for its offset.
    pub fn reset(&mut self) {
        *self = Self::new(self.fetched_at, self.offsets.start, self.committed_in);
    }

    /// Moves on to `offset`. Returns false if it does not reach that far, or has gone past it.
    pub fn advance_to(&mut self, offset: u64) -> bool {
        if !(self.offsets.start..=self.offsets.end).contains(&offset) {
            return false;
        }
        if offset > self.offsets.start {
            (self.offsets.start, self.gap_due_at) = (offset, self.fetched_at);
            self.passed_to = self.passed_to.max(offset);
            if offset > self.handed_to {
                self.hand_out_to(offset);
            }
            while self.runs.pop_front_if(|(run, _)| run.end <= offset).is_some() {}
        }
        true
    }

    pub fn bytes(&self) -> usize {
        let closed: usize = self.runs.iter().map(|(_, page)| page.bytes.len()).sum();
        closed + self.open.as_ref().map_or(0, |(_, page, _)| page.bytes())
    }

    pub fn has_records(&self) -> bool {
        !self.runs.is_empty() || self.open.is_some()
    }

    /// Whether a fetch would give records, a gap or an error.
    pub fn has_news(&self) -> bool {
        self.decided_to() > self.offsets.start && self.gap_due_at <= self.fetched_at
            || matches!(self.source, Source::Failed(_))
    }

    /// Whether the next record that its consumer may get is of a transaction that is undecided.
    pub fn is_held(&self) -> bool {
        self.isolation.stable() <= self.passed_to
    }

    pub fn has_stable_records(&self) -> bool {
        self.has_records() && !self.is_held()
    }

    /// How far a fetch can take its consumer.
    fn decided_to(&self) -> u64 {
        self.offsets.end.min(self.isolation.stable()).max(self.passed_to)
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
    pub fn push(&mut self, saved: &SavedRecord<'_>) -> usize {
        self.nothing_below = self.nothing_below.max(saved.offset + 1);
        let Some(slot_offset) = saved.record.slot_offset.filter(|it| *it >= self.offsets.end) else {
            return 0;
        };
        let is_full = self.open.as_ref().is_some_and(|(_, page, _)| page.bytes() >= RUN_BYTES);
        if is_full {
            self.close_run();
        }
        (self.looked_at, self.gap_due_at) = (saved.offset, self.fetched_at);
        if saved.record.transaction.is_some() {
            self.isolation.is_in_use = true;
            if let Some((doubt, outcome)) = self.committed_in.and_then(|slots| Doubt::of(saved, slots)) {
                self.isolation.on_record(doubt, outcome);
            }
        }
        let (run, page, next) = self.open.get_or_insert_with(|| {
            let Record { key, value, headers, .. } = saved.record;
            let own_bytes = key.len() + value.len() + headers.encoded().len() + FRAMING_BYTES;
            // A run that follows a full one is likely to fill too, and growing would copy it.
            let capacity = own_bytes + if is_full && own_bytes < RUN_BYTES { RUN_BYTES } else { 0 };
            (slot_offset..slot_offset, PageWriter::new(saved.offset, capacity), 0)
        });
        let before = page.bytes();
        page.push_saved(saved);
        self.unread_bytes += page.bytes() - before;
        (run.end, *next, self.offsets.end) = (slot_offset + 1, saved.offset + 1, slot_offset + 1);
        page.bytes() - before
    }

    /// Its first records, up to the run that reaches `max_bytes`.
    pub fn fetch(&mut self, max_bytes: usize) -> Fetched {
        self.close_run();
        let (from, decided_to) = (self.offsets.start, self.decided_to());
        let hidden = self.isolation.hidden_from(from);
        self.pass_hidden(&hidden);
        let (mut pages, mut bytes, mut to) = (Vec::new(), 0, decided_to);
        for (run, page) in self.runs.iter().take_while(|(run, _)| run.start.max(self.passed_to) < decided_to)
        {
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
        Fetched { offsets: from..to, pages, hidden }
    }

    /// Passes all that is decided before the first record that is not `hidden`, and drops the runs that have nothing else.
    fn pass_hidden(&mut self, hidden: &Hidden) {
        let decided = self.passed_to..self.decided_to();
        let records = self.runs.iter().flat_map(|(_, page)| page.iter().flatten());
        let stop = records
            .filter(|saved| saved.record.slot_offset >= Some(decided.start))
            .find(|saved| saved.record.slot_offset >= Some(decided.end) || !hidden.has(saved));
        self.passed_to =
            stop.and_then(|it| it.record.slot_offset).map_or(decided.end, |it| it.min(decided.end));
        self.hand_out_to(self.passed_to);
        while self.runs.pop_front_if(|(run, _)| run.end <= self.passed_to).is_some() {}
    }

    /// Drops its records. The walk that was reading for it had got to `next`.
    pub fn park(&mut self, next: Offset) {
        self.close_run();
        let first_dropped = self.runs.front().map(|(_, page)| page.from);
        self.source = Source::Parked(first_dropped.unwrap_or(next));
        self.nothing_below = first_dropped.unwrap_or(self.nothing_below);
        (self.runs, self.unread_bytes, self.handed_to) = Default::default();
        self.offsets.end = self.passed_to;
        self.isolation.on_dropped(self.passed_to);
    }

    fn hand_out_to(&mut self, offset: u64) {
        self.close_run();
        let newly = self
            .runs
            .iter()
            .take_while(|(run, _)| run.end <= offset)
            .filter(|(run, _)| run.end > self.handed_to);
        self.unread_bytes -= newly.map(|(_, page)| page.bytes.len()).sum::<usize>();
        self.handed_to = self.handed_to.max(offset);
    }

    fn close_run(&mut self) {
        self.runs.extend(self.open.take().map(|(run, page, next)| (run, page.finish(next))));
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, Outcome, Partitioner, Timestamp, TransactionId, TransactionPart};

    use super::*;

    fn cursor_with(slot_offsets: &[u64]) -> Cursor {
        let mut cursor = Cursor::new(Instant(0), 0, None);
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
        let mut cursor = Cursor::new(Instant(0), 0, Slots::new(1, Partitioner::Murmur2));
        for (offset, &(id, outcome)) in (0..).zip(parts) {
            let transaction = Some(TransactionPart::new(TransactionId(id), outcome));
            let record =
                Record { slot_offset: Some(offset), transaction, ..Record::new(KeyHash(0), b"", b"") };
            cursor.push(&SavedRecord { offset, saved_at: Timestamp(0), record });
        }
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
        assert!(cursor.is_held(), "only then is a verdict asked for");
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
