//! What a slot remembers of one producer, and the rules by which a batch is new, a repeat, or refused.

mod stored;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tidelog_protocol::marks;
use tidelog_protocol::wire::{AckStatus, Caution, REMEMBERED_BATCHES, Sequence, Times};

pub(super) use self::stored::take;
use super::checks::{Check, Checks, Contents, Displaced, MAX_REQUESTS, Reuse};
use super::copies::Request;

/// A slot, a producer id, and the owner of the row.
pub(super) type RowKey = (u16, u64, u32);

/// A batch that has been given its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Placed {
    /// Its slot and its producer id.
    pub key: (u16, u64),
    pub epoch: u16,
    pub first: u32,
    pub next: u32,
    pub slot_offset: u64,
}

/// A producer's last few batches, which follow each other without a gap. A fleet has millions of rows, so it is kept
/// small.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Row {
    slot: u16,
    producer: u64,
    epoch: u16,
    /// The number that comes next.
    next: u32,
    /// The first number of each batch, the latest first.
    firsts: [u32; REMEMBERED_BATCHES],
    /// The slot offset of the latest.
    slot_offset: u64,
    /// How far each of the others is below the one after it. They end at the first zero.
    steps: [u32; REMEMBERED_BATCHES - 1],
    /// It had no batch after this second. It is zero until a sweep has dated it, and cannot expire meanwhile.
    pub idle_since: u32,
    pub checks: Checks,
}

const _: () = assert!(size_of::<Row>() == 128);

/// What to do with a batch that is not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Append,
    /// It is stored, from this slot offset on.
    Repeat(u64),
    /// The same, but under other numbers. These are now its own.
    Renumber(u64),
    /// It is stored, too long ago to say where.
    OldRepeat,
}

/// A batch, as far as the rules need it.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub sequence: Sequence,
    pub count: u32,
    /// Its sender has an earlier batch of this producer that is not known to be stored.
    pub follows: bool,
    pub contents: Contents,
    pub second: u32,
    pub sent_before_as: Option<(u16, u32)>,
    pub caution: Caution,
}

impl Row {
    /// The row once `batch` is stored.
    pub fn with(known: Option<&Self>, batch: Placed, check: Option<Check>) -> Self {
        let Placed { key: (slot, producer), epoch, first, next, slot_offset } = batch;
        let mut row = Self { slot, producer, epoch, next, slot_offset, ..Self::default() };
        row.firsts[0] = first;
        let previous = known.filter(|known| (known.epoch, known.next) == (epoch, first));
        if let Some(known) = previous {
            row.firsts[1..].copy_from_slice(&known.firsts[..REMEMBERED_BATCHES - 1]);
            row.steps[1..].copy_from_slice(&known.steps[..REMEMBERED_BATCHES - 2]);
            // A repeat from four billion records ago is not given its offset.
            row.steps[0] = slot_offset.saturating_sub(known.slot_offset).try_into().unwrap_or(0);
        }
        if let Some(check) = check {
            let before = previous.map(|known| &known.checks);
            let (run, sums, times) = before.map_or(Default::default(), |it| (it.run, it.sums, it.times));
            let push = |latest, [a, b, c, d, _]: [u32; REMEMBERED_BATCHES]| [latest, a, b, c, d];
            row.checks = Checks {
                owner: check.owner,
                run: run.saturating_add(Sequence::between(first, next)),
                sums: push(check.contents.all, sums),
                times: push(check.contents.times, times),
                first_record: check.contents.first_record,
                since_gap: 0,
                reuse: known.and_then(|it| it.reuse_after(batch, check)),
            };
        }
        if let Some(known) = known.filter(|it| it.epoch == epoch && it.checks.since_gap > 0) {
            row.checks.since_gap = known.checks.since_gap.saturating_add(Sequence::between(first, next));
        }
        row
    }

    /// Any batch that it has had so far may have been in a partition that is given up.
    pub fn note_gap(&mut self) {
        self.checks.since_gap = 1;
    }

    /// Whether that is so of an earlier number of its epoch.
    pub fn may_have_lost(&self, number: u32) -> bool {
        (1..=Sequence::between(number, self.next)).contains(&self.checks.since_gap)
    }

    fn reuse_after(&self, batch: Placed, check: Check) -> Option<Box<Reuse>> {
        let mut displaced = match batch.epoch == self.epoch {
            true => self.displaced_by(batch.first, check.second),
            false => self.unheard(check.sent_before_as, check.second),
        };
        displaced.retain(|it| it.slot_offset != batch.slot_offset);
        let rank = (self.rank().0, self.rank().1 + 1);
        let mut requests = self.checks.requests().to_vec();
        requests.retain(|it| (it.epoch, it.first) == (batch.epoch, batch.first));
        (check.is_renumbered || !displaced.is_empty() || !requests.is_empty())
            .then(|| Box::new(Reuse { rank, displaced, second: check.second, requests }))
    }

    /// The row once it has noted an accepted request, if it needs to. Only the latest batch's numbers can be taken.
    pub fn noting(&self, request: Request) -> Option<Self> {
        let is_latest = (request.epoch, request.first) == (self.epoch, self.firsts[0]);
        (is_latest && self.checks.run > 0 && !self.checks.requests().contains(&request)).then_some(())?;
        let mut row = self.clone();
        let reuse = row.checks.reuse.get_or_insert_default();
        reuse.rank = (self.rank().0, self.rank().1 + 1);
        reuse.requests.insert(0, request);
        reuse.requests.truncate(MAX_REQUESTS);
        Some(row)
    }

    /// The batches that it remembers, the latest first, as they would be if they were displaced now.
    fn batches(&self, second: u32) -> impl Iterator<Item = Displaced> {
        let count = 1 + self.steps.iter().take_while(|step| **step > 0).count();
        (0..count).map(move |place| Displaced {
            first: self.firsts[place],
            next: place.checked_sub(1).map_or(self.next, |later| self.firsts[later]),
            sum: self.checks.sums[place],
            times: self.checks.times[place],
            slot_offset: self.steps[..place].iter().fold(self.slot_offset, |it, step| it - u64::from(*step)),
            second,
        })
    }

    /// Those that are displaced once it has a batch of this epoch that begins at `first`.
    fn displaced_by(&self, first: u32, second: u32) -> Vec<Displaced> {
        let loses_latest = first == self.firsts[0] || self.rivals(first, second).next().is_some();
        let acked = self.acked_rival(first, second);
        let kept = self.checks.displaced(second).filter(|it| Some(*it) != acked).copied();
        kept.chain(self.batches(second).take(loses_latest.into())).collect()
    }

    /// Those that its producer has had no answer for, the oldest first, if that is so from this epoch and number on.
    fn unheard(&self, from: Option<(u16, u32)>, second: u32) -> Vec<Displaced> {
        let Some((epoch, first)) = from.filter(|(epoch, _)| *epoch <= self.epoch) else { return Vec::new() };
        let from = Sequence { producer: self.producer, epoch, first };
        let mut unheard: Vec<_> =
            self.batches(second).filter(|it| epoch < self.epoch || !from.is_past(it.first)).collect();
        unheard.extend(self.checks.displaced(second));
        unheard.sort_by_key(|it| it.slot_offset);
        unheard
    }

    /// Those that began at the same number as the latest batch, and unlike it end just below `first`. If the producer goes
    /// on from there, the latest was a request that it had given up, and that arrived late.
    fn rivals(&self, first: u32, second: u32) -> impl Iterator<Item = &Displaced> {
        let is_rival =
            move |it: &&Displaced| first != self.next && (it.first, it.next) == (self.firsts[0], first);
        self.checks.displaced(second).filter(is_rival)
    }

    /// The one whose ack the producer has had. Among several there is no telling, and any may come again.
    fn acked_rival(&self, first: u32, second: u32) -> Option<&Displaced> {
        let mut rivals = self.rivals(first, second);
        rivals.next().filter(|_| rivals.next().is_none())
    }

    pub fn key(&self) -> RowKey {
        (self.slot, self.producer, self.checks.owner)
    }

    /// Of two copies of a row, the higher is kept.
    pub fn rank(&self) -> (u64, u32) {
        self.checks.reuse.as_ref().map_or((0, 0), |reuse| reuse.rank).max((self.slot_offset, 0))
    }

    /// Where the batch with just these numbers and records is.
    fn find(&self, first: u32, next: u32, sum: u32, times: Option<u32>) -> Option<u64> {
        let nexts = std::iter::once(self.next).chain(self.firsts);
        let place = self.firsts.into_iter().zip(nexts).position(|batch| batch == (first, next))?;
        [0, sum].contains(&self.checks.sums[place]).then_some(())?;
        times.is_none_or(|it| [0, it].contains(&self.checks.times[place])).then_some(())?;
        let mut steps = self.steps[..place].iter();
        steps.try_fold(self.slot_offset, |later, step| (*step > 0).then(|| later - u64::from(*step)))
    }

    /// Whether these numbers are stored, and are below those of every batch that it remembers.
    fn has_long_had(&self, first: u32, next: u32) -> bool {
        let oldest = self.firsts[self.steps.iter().take_while(|step| **step > 0).count()];
        let age = |number| Sequence::between(number, self.next);
        age(first) <= self.checks.run && (age(oldest)..age(first)).contains(&age(next))
    }
}

impl Claim {
    /// Judges the batch by its producer's row. Ids up to `forgotten` may have had one that is gone.
    pub fn judge(self, known: Option<&Row>, forgotten: u64) -> Result<Decision, AckStatus> {
        let is_stored = |it: &Result<_, _>| matches!(it, Ok(Decision::Repeat(_) | Decision::Renumber(_)));
        let decision = self.judge_by_rules(known, forgotten);
        let Some(row) = known else { return decision };
        if self.caution.times == Times::Unknown && !is_stored(&decision) {
            let afresh = Self { caution: Caution { times: Times::Afresh, ..self.caution }, ..self };
            if is_stored(&afresh.judge_by_rules(known, forgotten)) {
                marks::reached("a batch differed from a stored one only in its times");
                return Err(AckStatus::Contested);
            }
        }
        match decision? {
            Decision::Append if self.caution.doubts_new_epochs && self.may_be_from_before(row) => {
                marks::reached("a batch that began an epoch was just like an earlier one");
                Err(AckStatus::MayBeStored)
            }
            Decision::Append | Decision::Renumber(_)
                if self.caution.may_be_given_up && self.displaces(row) =>
            {
                marks::reached("a batch that had another's numbers was asked for again");
                Err(AckStatus::Contested)
            }
            decision => Ok(decision),
        }
    }

    /// Whether it is one of the row's batches under a later epoch, unless its producer has made the same again.
    fn may_be_from_before(self, row: &Row) -> bool {
        let mut stored = row.batches(self.second).chain(row.checks.displaced(self.second).copied());
        self.sequence.epoch > row.epoch
            && stored.any(|it| self.is_same_as(&it) && it.times == self.contents.times)
    }

    fn displaces(self, row: &Row) -> bool {
        self.sequence.epoch == row.epoch && self.sequence.first != row.next
    }

    /// The checksum of its times, unless a repeat may have others.
    fn times(self) -> Option<u32> {
        matches!(self.caution.times, Times::Unknown | Times::Own).then_some(self.contents.times)
    }

    fn judge_by_rules(self, known: Option<&Row>, forgotten: u64) -> Result<Decision, AckStatus> {
        let Self { sequence, count, follows, contents, .. } = self;
        let expected = match known {
            Some(row) if sequence.epoch < row.epoch => return Err(AckStatus::StaleEpoch),
            Some(row) if sequence.epoch > row.epoch => {
                let unheard = row.unheard(self.sent_before_as, self.second);
                if let Some(same) = unheard.iter().find(|it| sequence.first == 0 && self.is_same_as(it)) {
                    marks::reached("slot recognised a batch under a new epoch");
                    return Ok(Decision::Renumber(same.slot_offset));
                }
                0
            }
            Some(row) => {
                let next = sequence.after(count).first;
                if let Some(slot_offset) = row.find(sequence.first, next, contents.all, self.times()) {
                    marks::reached("slot recognised a repeated batch");
                    return Ok(Decision::Repeat(slot_offset));
                }
                if sequence.first == row.next || self.reuses_numbers(row) {
                    return Ok(self.among_displaced(row).map_or(Decision::Append, Decision::Renumber));
                }
                if !sequence.is_past(row.next) {
                    let is_stored = row.has_long_had(sequence.first, next);
                    return if is_stored { Ok(Decision::OldRepeat) } else { Err(AckStatus::Behind) };
                }
                row.next
            }
            // To accept any number here would let a second batch overtake a first that was refused.
            None if sequence.is_issued() && sequence.producer > forgotten => 0,
            // To insist on zero here would refuse the producer for ever.
            None if !follows => {
                if sequence.is_issued() && sequence.first > 0 {
                    marks::reached("slot took up a forgotten producer");
                }
                sequence.first
            }
            None => 0,
        };
        // Whoever chose its own id may give batches up, and says so by having none in flight.
        if sequence.first == expected || !sequence.is_issued() && !follows {
            Ok(Decision::Append)
        } else {
            marks::reached("batch left a gap in a slot");
            Err(AckStatus::Gap { expected_seq: expected.into() })
        }
    }

    /// Whether its producer has taken the numbers of the row's latest batch back.
    fn reuses_numbers(self, row: &Row) -> bool {
        let (first, Checks { sums, first_record, .. }) = (self.sequence.first, &row.checks);
        // Sarama may cut its records into other batches when it retries, and some of these are then stored already.
        let is_cut_anew =
            self.contents.first_record == *first_record && self.sequence.after(self.count).first != row.next;
        let has_other_records = first == row.firsts[0] && sums[0] != 0 && !is_cut_anew;
        has_other_records || row.rivals(first, self.second).next().is_some()
    }

    fn is_same_as(self, other: &Displaced) -> bool {
        (other.sum, Sequence::between(other.first, other.next)) == (self.contents.all, self.count)
            && self.times().is_none_or(|it| it == other.times)
    }

    /// Where it is, if it was stored and then lost its numbers.
    fn among_displaced(self, row: &Row) -> Option<u64> {
        let acked = row.acked_rival(self.sequence.first, self.second);
        let is_same = |it: &&Displaced| self.is_same_as(it) && Some(*it) != acked;
        let found = row.checks.displaced(self.second).find(is_same)?;
        marks::reached("slot recognised a batch under other numbers");
        Some(found.slot_offset)
    }
}
