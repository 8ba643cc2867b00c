//! The records of one slot that have been read ahead of its consumer.
//!
//! A slot offset may have no record: a repeated `key_seq` and compaction each leave a *hole*. Nodes
//! send nothing for one. A later record shows it, and at the slot's end only a leader's word on where that is.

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
    /// It holds all of the slot's records with these slot offsets. The first is what was last asked for.
    pub offsets: Range<u64>,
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

/// Records of one slot, with rising slot offsets. Any offset between two of them has no record that the consumer may have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetched {
    /// If it is empty and the next offsets have no records, the slot offset to go on from. Those are holes, or a jump.
    pub gap_end: Option<u64>,
    from: u64,
    to: Option<u64>,
    pages: Vec<Page>,
    hidden: Hidden,
}

impl Fetched {
    /// The records. The first may be above the slot offset that was asked for.
    pub fn iter(&self) -> impl Iterator<Item = SavedRecord<'_>> {
        let records = self.pages.iter().flat_map(|page| page.iter().map_while(Result::ok));
        let records = records.take_while(|saved| saved.record.slot_offset < self.to);
        records.filter(|saved| saved.record.slot_offset >= Some(self.from) && !self.hidden.has(saved))
    }

    /// The slot offset to go on from, if it has moved.
    pub fn next_offset(&self) -> Option<u64> {
        self.to.or(self.gap_end)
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
            offsets: offset..offset,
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
        (self.has_stable_records() || self.gap_end().is_some()) && self.gap_due_at <= self.fetched_at
            || matches!(self.source, Source::Failed(_))
    }

    /// Whether the very next record is of a transaction that is undecided.
    pub fn is_held(&self) -> bool {
        self.isolation.stable() <= self.offsets.start
    }

    pub fn has_stable_records(&self) -> bool {
        self.has_records() && !self.is_held()
    }

    fn gap_end(&self) -> Option<u64> {
        (!self.has_records() && !self.offsets.is_empty() && !self.is_held()).then_some(self.offsets.end)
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
        let (from, stable) = (self.offsets.start, self.isolation.stable());
        let hidden = self.isolation.hidden_from(from);
        let is_all_hidden = self.isolation.is_in_use && !self.drop_hidden_runs(&hidden);
        let (mut pages, mut bytes, mut next) = (Vec::new(), 0, None);
        for (run, page) in &self.runs {
            if bytes >= max_bytes || run.start.max(from) >= stable || is_all_hidden {
                break;
            }
            (bytes, next) = (bytes + page.bytes.len(), Some(run.end.min(stable)));
            pages.push(page.clone());
        }
        next.into_iter().for_each(|next| self.hand_out_to(next));
        let up_to_stable = (is_all_hidden && self.has_stable_records()).then_some(stable);
        let gap_end =
            self.gap_end().or(up_to_stable).inspect(|_| self.gap_due_at = self.fetched_at + BACKOFF);
        Fetched { gap_end, from, to: next, pages, hidden }
    }

    /// Makes holes of its first runs, as far as all their records are decided and `hidden`. Says whether it then has one to give.
    fn drop_hidden_runs(&mut self, hidden: &Hidden) -> bool {
        let stable = Some(self.offsets.start)..Some(self.isolation.stable());
        while let Some((run, page)) = self.runs.front() {
            if page
                .iter()
                .flatten()
                .any(|saved| stable.contains(&saved.record.slot_offset) && !hidden.has(&saved))
            {
                return true;
            } else if Some(run.end) > stable.end {
                break;
            }
            self.hand_out_to(run.end);
            self.runs.pop_front();
        }
        false
    }

    /// Drops its records. The walk that was reading for it had got to `next`.
    pub fn park(&mut self, next: Offset) {
        self.close_run();
        let first_dropped = self.runs.front().map(|(_, page)| page.from);
        self.source = Source::Parked(first_dropped.unwrap_or(next));
        self.nothing_below = first_dropped.unwrap_or(self.nothing_below);
        (self.runs, self.unread_bytes, self.handed_to) = Default::default();
        self.offsets.end = self.offsets.start;
        self.isolation.on_dropped(self.offsets.start);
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
    use tidelog_protocol::{KeyHash, Timestamp};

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
        assert_eq!((fetched.gap_end, fetched.next_offset()), (None, Some(10)));
    }

    #[test]
    fn holes_at_the_end_are_passed_only_once_their_partition_has_been_read_that_far() {
        let mut cursor = cursor_with(&[0]);
        assert!(cursor.advance_to(1));
        // The end keeps ahead of the reading.
        let gaps = [(20, 4, 40), (39, 6, 60), (40, 8, 80)].map(|(read_to, slot_offset, offset)| {
            cursor.nothing_below = read_to;
            cursor.pass_holes(SlotEnd::at(slot_offset, offset));
            (cursor.has_news(), cursor.fetch(1).gap_end)
        });
        assert_eq!(gaps, [(false, None), (false, None), (true, Some(4))]);
        assert!(!cursor.has_news(), "a consumer that ignores a gap would spin");
        assert!(cursor.advance_to(4), "it needs no new search");
    }
}
