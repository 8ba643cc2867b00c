//! Finds where a slot offset or a time falls among a slot's native offsets, by reading a little here and there.
//!
//! Nothing on the nodes indexes slot offsets. But each record carries its own, and they rise with the native ones, and
//! nearly in proportion. So interpolation usually lands close in a probe or two. Every third probe bisects, which bounds
//! the worst case, such as the jump at a forced seal.
//!
//! Producers' timestamps are in no order, so they cannot be bisected. But a record is saved after it is made. So a search for a
//! time bisects to where records were saved just before it, and then asks for only those that are late enough. The nodes
//! pass over the rest by the bounds of the timestamps in each block and object. The slot's leader says where a record was
//! [postdated](Postdated), and the bisection keeps before any such that may be late enough. Saved times can fall at a
//! reshard, so it also keeps before the end of the first partition that has reached the time.

use std::ops::Range;

use tidelog_protocol::wire::Postdated;
use tidelog_protocol::{Offset, SavedRecord, Sieve, Timestamp, marks};

use super::ancestors::Ancestor;
use super::ends::{Ends, SlotEnd};

/// A probe aims this many of the slot's records short, since it can only read forwards.
const AIM_SHORT: u64 = 32;
/// It reads on rather than guess again when it is this near.
const NEAR: u64 = 4 * AIM_SHORT;
/// A search for a time reads on rather than bisect so few native offsets.
const FEW: Offset = 256;

/// A place in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// Its oldest record that retention has kept.
    Earliest,
    /// After every record that has been saved so far.
    Latest,
    /// Its first record of a transaction that is still open, or else the same. It is found without a timestamp.
    Stable,
    /// Its first record with this [timestamp](Found::timestamp) or a later one. A record that was saved below cluster version 5,
    /// and over a second before this time, may be passed over.
    Time(Timestamp),
    /// Its first record with this slot offset or a higher one.
    Offset(u64),
}

/// What is at a [`Mark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Found {
    /// The slot offset of the record there, or else the slot's end.
    pub offset: u64,
    /// If there is a record, the time that its producer gave it, or else when it was saved.
    pub timestamp: Option<Timestamp>,
}

/// The outcome of a search.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub found: Found,
    /// Reading the slot from this native offset gives that record first.
    pub from: Offset,
    /// Retention has deleted whatever came just before it.
    pub is_at_floor: bool,
    /// It has deleted partitions before it that compaction had emptied.
    pub follows_emptied: bool,
    /// The slot offset that follows the last record that it met before the mark.
    pub below: u64,
    /// For a slot offset, no later one of the slot's lies below this native offset, not even one that has no record.
    pub mark_at: Offset,
    /// For a slot offset, the first start of a sealed partition from there on, if the search was [given those](Search::among).
    pub next_start: Option<Offset>,
}

#[derive(Debug)]
pub(super) struct Search {
    pub slot: u32,
    mark: Mark,
    /// The slot's records below these are before the mark, and those above them are not.
    offsets: Range<Offset>,
    /// Probes begin below this. For a time, every record from here on must be looked at.
    ceiling: Offset,
    /// The ceiling is never above this.
    highest_ceiling: Offset,
    next_start: Option<Offset>,
    /// The slot offset that follows the last record known to be before the mark.
    below: u64,
    /// The first record above `offsets`, or else the slot's end, and the native offset of that.
    above: Found,
    above_at: Offset,
    is_at_floor: bool,
    /// Set by whoever makes the probes. See [`Place::follows_emptied`].
    pub follows_emptied: bool,
    probes: u32,
    /// Where the probe under way has seen every record from.
    probed_from: Offset,
    /// It has found a record that is before the mark.
    has_narrowed: bool,
    /// It [scans](Self::is_scanning), and so needs no record that is before the mark.
    is_sifting: bool,
    /// The object store has failed a probe below this, so the rest is looked at first.
    troubled_below: Offset,
    /// A probe just below this got no listing.
    unlisted_below: Offset,
    postdated: Vec<Postdated>,
}

impl Search {
    pub fn new(slot: u32, mark: Mark, end: SlotEnd, ends: &Ends) -> Self {
        let slot_end = if mark == Mark::Stable { end.stable } else { end.slot_offset };
        let postdated = ends.postdated(slot).into();
        Self { postdated, ..Self::below(slot, mark, ends.first_offset()..slot_end, end.offset) }
    }

    /// In a slot that has had `slot_offsets`, and ends at the native offset `end`.
    fn below(slot: u32, mark: Mark, slot_offsets: Range<u64>, end: Offset) -> Self {
        let Range { start: first, end: slot_end } = slot_offsets;
        let start = match mark {
            Mark::Offset(wanted) if wanted.max(first) < slot_end => wanted.max(first),
            Mark::Earliest | Mark::Time(_) if slot_end > first => first,
            _ => end,
        };
        // A slot offset is never above its record's native one.
        let (offsets, above) = (start..end, Found { offset: slot_end, timestamp: None });
        Self {
            slot,
            mark,
            offsets,
            ceiling: end,
            highest_ceiling: end,
            next_start: None,
            below: first,
            above,
            above_at: end,
            is_at_floor: false,
            follows_emptied: false,
            probes: 0,
            probed_from: start,
            has_narrowed: false,
            is_sifting: false,
            troubled_below: 0,
            unlisted_below: 0,
            postdated: Vec::new(),
        }
    }

    /// For the slot's first record among these native `offsets`, and for where its records there [end](Place::below).
    pub fn for_span(slot: u32, offsets: Range<Offset>) -> [Self; 2] {
        [Mark::Earliest, Mark::Offset(u64::MAX)].map(|mark| Self {
            offsets: offsets.clone(),
            ..Self::below(slot, mark, 0..u64::MAX, offsets.end)
        })
    }

    /// The same search, knowing the slot's sealed partitions, in order.
    pub fn among<'a>(mut self, mut ancestors: impl Iterator<Item = &'a Ancestor>) -> Self {
        match self.mark {
            Mark::Time(time) => {
                let has_reached = |it: &&Ancestor| {
                    it.start < it.end && time.0.saturating_sub(it.last_saved_at.0) <= Postdated::UNNOTED_MS
                };
                self.ceiling =
                    ancestors.find(has_reached).map_or(self.ceiling, |it| it.end.min(self.ceiling));
                self.highest_ceiling = self.ceiling;
            }
            Mark::Offset(wanted) => self.next_start = ancestors.map(|it| it.start).find(|it| *it >= wanted),
            Mark::Earliest | Mark::Latest | Mark::Stable => {}
        }
        self
    }

    pub fn place(&self) -> Option<Place> {
        let Self { above: found, is_at_floor, follows_emptied, next_start, .. } = *self;
        let from = self.offsets.start.max(self.above_at);
        self.offsets.is_empty().then_some(Place {
            found,
            from,
            is_at_floor,
            follows_emptied,
            mark_at: self.offsets.start,
            next_start,
            below: self.below,
        })
    }

    /// Where a probe may begin.
    fn guesses(&self) -> Range<Offset> {
        self.offsets.start..self.offsets.end.min(self.ceiling).max(self.offsets.start)
    }

    /// Whether all that is left is to be read in order.
    fn is_scanning(&self) -> bool {
        matches!(self.mark, Mark::Time(_)) && self.guesses().end - self.offsets.start <= FEW
    }

    /// Where to read from next.
    pub fn begin_probe(&mut self) -> Offset {
        let Range { start, end } = self.guesses();
        (self.probes, self.has_narrowed, self.is_sifting) = (self.probes + 1, false, self.is_scanning());
        self.probed_from = match self.mark {
            Mark::Earliest => start,
            _ if start < self.unlisted_below && self.unlisted_below < end => {
                self.unlisted_below.midpoint(end)
            }
            _ if self.is_scanning() => start,
            Mark::Offset(wanted) if wanted < u64::MAX && !self.probes.is_multiple_of(3) => {
                let ahead = wanted.saturating_sub(self.below).saturating_sub(AIM_SHORT);
                // A bisection that lands in a jump finds no record, and lowers only `end`. No slot offset below it is higher.
                let between = self.above.offset.min(end).saturating_sub(self.below);
                let step = u128::from(end - start) * u128::from(ahead) / u128::from(between.max(ahead + 1));
                start + step as u64
            }
            _ => start.midpoint(end),
        };
        if self.troubled_below < end {
            self.probed_from = self.probed_from.max(self.troubled_below);
        }
        self.probed_from
    }

    /// What the probe under way has no use for.
    pub fn sieve(&self) -> Sieve {
        match self.mark {
            Mark::Time(time) if self.is_sifting => {
                Sieve { created: Some((time, Timestamp(u64::MAX))), ..Sieve::default() }
            }
            _ => Sieve::default(),
        }
    }

    /// The probe is getting nothing from history that is in the store up to `released_end`. Returns whether the next
    /// can be made above that, where the mark may well be.
    pub fn step_over(&mut self, released_end: Option<Offset>) -> bool {
        let is_above = |it: &Offset| self.probed_from < *it && *it < self.guesses().end;
        let Some(end) = released_end.filter(is_above).filter(|_| self.mark != Mark::Earliest) else {
            return false;
        };
        marks::reached("a search stepped over history that the store did not give");
        self.troubled_below = end;
        true
    }

    /// The probe cannot even be placed, perhaps since a page of the map is needed. Nothing says where the pages end, so
    /// the next ones bisect what is above it. Returns whether there is any.
    pub fn step_over_unlisted(&mut self) -> bool {
        let may_step = self.probed_from + 1 < self.guesses().end && self.mark != Mark::Earliest;
        self.unlisted_below = if may_step { self.probed_from + 1 } else { self.unlisted_below };
        may_step
    }

    /// Takes the probe's next record. Returns whether the probe should go on.
    pub fn on_record(&mut self, saved: &SavedRecord<'_>) -> bool {
        let slot_offset = saved.record.slot_offset.unwrap_or(0);
        let timestamp = saved.record.created_at.unwrap_or(saved.saved_at);
        let is_before = match self.mark {
            Mark::Earliest | Mark::Latest | Mark::Stable => false,
            Mark::Time(time) => {
                timestamp < time || saved.record.is_placeholder() || saved.record.numbering.is_kept
            }
            Mark::Offset(wanted) => slot_offset < wanted,
        };
        if saved.offset >= self.offsets.end {
            self.offsets.end = self.probed_from;
        } else if is_before && self.may_follow_the_mark(saved) {
            self.ceiling = self.probed_from;
            return false;
        } else if is_before {
            (self.offsets.start, self.probed_from) = (saved.offset + 1, saved.offset + 1);
            (self.below, self.is_at_floor, self.has_narrowed) = (slot_offset + 1, false, true);
        } else {
            (self.offsets.end, self.above) =
                (self.probed_from, Found { offset: slot_offset, timestamp: Some(timestamp) });
            self.above_at = saved.offset;
            if self.mark == Mark::Offset(slot_offset) {
                self.offsets = saved.offset..saved.offset;
            }
        }
        self.probed_from < self.offsets.end
    }

    /// Whether the probe has leapt over records that may have later timestamps than this one.
    fn may_follow_the_mark(&self, saved: &SavedRecord<'_>) -> bool {
        let Mark::Time(time) = self.mark else { return false };
        let early_by_ms = time.0.saturating_sub(saved.saved_at.0);
        let is_leapt = |it: &&Postdated| it.first < self.probed_from && self.offsets.start <= it.last;
        let may_be_late_enough = |it: &Postdated| time <= it.latest && early_by_ms <= it.by_ms;
        self.probed_from > self.offsets.start
            && (early_by_ms <= Postdated::UNNOTED_MS
                || self.postdated.iter().filter(is_leapt).any(may_be_late_enough))
    }

    /// The probe has given all that it has read, which is everything below `next`. Returns whether it should go on.
    pub fn on_progress(&mut self, next: Offset) -> bool {
        if next >= self.offsets.end {
            self.offsets.end = self.probed_from;
            return false;
        }
        !self.has_narrowed
            || self.is_sifting
            || matches!(self.mark, Mark::Offset(wanted) if wanted - self.below <= NEAR)
    }

    /// Retention has deleted the slot's records below `floor`.
    pub fn on_floor(&mut self, floor: Offset) {
        (self.offsets.start, self.is_at_floor) = (self.offsets.start.max(floor), true);
        // One that has expired must not have all that is kept scanned.
        if self.postdated.extract_if(.., |it| it.last < floor).count() > 0 {
            self.ceiling = self.highest_ceiling;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, Record};

    use super::*;

    /// Gives numbers below a limit.
    fn dice() -> impl FnMut(u64) -> u64 {
        let mut state = 1u64;
        move |limit| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 16) % limit
        }
    }

    /// A record is saved every 10 ms. It was made up to `delay` earlier, by a clock that may be ahead.
    #[test]
    fn a_search_for_a_time_finds_the_first_record_that_is_late_enough_and_reads_no_more_than_it_must() {
        const START: u64 = 1 << 30;
        let mut below = dice();
        for _ in 0..300 {
            let (count, spread, delay) = (below(20_000), 1 + below(40), 1 << below(20));
            let times =
                Vec::from_iter((0..count).map(|n| START + 10 * n + Postdated::UNNOTED_MS - below(delay)));
            let wanted = START + below(10 * count + 2 * delay + Postdated::UNNOTED_MS) - delay;
            let (mut search, mut read) =
                (Search::below(0, Mark::Time(Timestamp(wanted)), 0..count, count * spread), 0);
            while search.place().is_none() {
                let is_over = (search.begin_probe().div_ceil(spread)..count).any(|n| {
                    let (slot_offset, created_at) = (Some(n), Some(Timestamp(times[n as usize])));
                    let record = Record { slot_offset, created_at, ..Record::new(KeyHash(0), b"", b"") };
                    let saved =
                        SavedRecord { offset: n * spread, saved_at: Timestamp(START + 10 * n), record };
                    // A node may send what the sieve rules out.
                    let is_sent = search.sieve().passes(&saved) || n % 100 == 0;
                    read += u64::from(is_sent);
                    is_sent && !search.on_record(&saved)
                        || n % 5 == 0 && !search.on_progress(saved.offset + 1)
                });
                if !is_over {
                    search.on_progress(count * spread);
                }
            }
            let (offset, timestamp) = (0..).zip(times).find(|(_, it)| *it >= wanted).unzip();
            let right = Found { offset: offset.unwrap_or(count), timestamp: timestamp.map(Timestamp) };
            assert_eq!(search.place().unwrap().found, right);
            assert!(read <= delay / 1000 + 100, "{read} records were read for a delay of {delay} ms");
        }
    }

    /// The slot has every fourth of 12,000 records, and then the jump of a restore. A page holds five of them.
    #[test]
    fn a_search_below_a_jump_does_not_creep() {
        for wanted in [300, 2292, 2999] {
            let mut search = Search::below(0, Mark::Offset(wanted), 0..1 << 40, 1 << 40);
            while search.place().is_none() {
                let first = search.begin_probe().div_ceil(4);
                let is_over = (first..3000).any(|number| {
                    let record = Record { slot_offset: Some(number), ..Record::new(KeyHash(0), b"", b"") };
                    let saved = SavedRecord { offset: 4 * number, saved_at: Timestamp(0), record };
                    !search.on_record(&saved)
                        || (number - first) % 5 == 4 && !search.on_progress(4 * number + 1)
                });
                if !is_over {
                    search.on_progress(1 << 40);
                }
            }
            assert_eq!(search.place().map(|it| (it.found.offset, it.from)), Some((wanted, 4 * wanted)));
            assert!(search.probes <= 20, "{wanted} took {} probes", search.probes);
        }
    }

    /// Native offsets jump at each loss. Slot offsets jump by as much, by less or not at all. Holes use up both.
    #[test]
    fn a_search_among_any_jumps_ends_at_the_right_record() {
        let mut below = dice();
        for _ in 0..2000 {
            let (mut records, mut offset, mut number) = (Vec::new(), 0, 0);
            for _ in 0..=below(4) {
                let (spread, longest_hole) = (1 << below(10), [0, 0, 1, 300][below(4) as usize]);
                for _ in 0..below(1500) {
                    offset += below(spread);
                    records.push((offset, number));
                    let step = 1 + below(longest_hole + 1);
                    (offset, number) = (offset + step, number + step);
                }
                let jump = 1 << below(41);
                (offset, number) = (offset + jump, [number, number + jump, offset + jump][below(3) as usize]);
            }
            let near = records.get(below(records.len() as u64 + 1) as usize).map_or(0, |it| it.1);
            let wanted = [near, near + 1, below(number + 1)][below(3) as usize];
            let mut search = Search::below(0, Mark::Offset(wanted), 0..number, offset);
            let from = |offset| &records[records.partition_point(|it| it.0 < offset)..];
            while search.place().is_none() {
                assert!(search.probes < 3 * 44, "every third probe halves what is left");
                let is_over = from(search.begin_probe()).iter().zip(1..).any(|(&(offset, number), count)| {
                    let record = Record { slot_offset: Some(number), ..Record::new(KeyHash(0), b"", b"") };
                    !search.on_record(&SavedRecord { offset, saved_at: Timestamp(0), record })
                        || count % 5 == 0 && !search.on_progress(offset + 1)
                });
                if !is_over {
                    search.on_progress(offset);
                }
            }
            let (place, right) = (search.place().unwrap(), records.iter().find(|it| it.1 >= wanted));
            assert_eq!(place.found.offset, right.map_or(number, |it| it.1));
            assert_eq!(from(place.from).first(), right);
            // A hole takes a native offset too, after that of the record before it.
            if right.is_some_and(|it| it.1 > wanted) {
                let before = records.iter().rfind(|it| it.1 < wanted).map_or(0, |it| it.0 + 1);
                assert!(place.mark_at <= before.max(wanted), "a cut there would take the hole");
            }
        }
    }
}
