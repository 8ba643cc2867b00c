//! Whether a batch is new, a repeat, or refused. docs/internals/kafka-internals.md has these rules as tables.
//!
//! A batch is called stored only on proof. Where a retry and a new batch would be the same bytes, it gets the error that is
//! true of both. Each exception rests on a [`Habit`] of the producer.

use tidelog_protocol::wire::{AckStatus, Caution, Habit, Sequence, Times};
use tidelog_protocol::{PackedRecord, PackedRecords, Shape, marks};

use super::{Row, Standing, Stored};
use crate::slots::checks::{Contents, Proof, kept_mark, mark_of};
use crate::slots::key_seqs::other_form;
use crate::slots::sums::Sums;

/// A producer makes its second copy of a request once the first has its answer, and tries that again for a while.
const SECOND_COPY_MS: u64 = 60_000;

/// What to do with a batch that is not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::slots) enum Decision {
    Append,
    /// The same, and note that sends which have failed for good answer for the batches at these slot offsets.
    AppendPast([Option<u64>; 2]),
    /// So many of its records may be stored. Append the others, and say that it may be stored.
    AppendAfter(u32),
    /// It is stored, from this slot offset on.
    Repeat(u64),
    /// The same, but under other numbers. These are now its own.
    Renumber(u64),
    /// It is stored, too long ago to say where.
    OldRepeat,
}

/// A batch, as far as the rules need it.
#[derive(Clone, Copy)]
pub(in crate::slots) struct Claim<'a> {
    pub sequence: Sequence,
    pub count: u32,
    /// Its sender has an earlier batch of this producer that is not known to be stored.
    pub follows: bool,
    pub records: &'a [u8],
    pub shapes: &'a [Shape],
    pub contents: Contents,
    pub caution: Caution,
    /// A stored batch is its copy only from this slot offset on. Those below are of transactions that have ended.
    pub copies_from: u64,
}

/// How a batch compares with a stored one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Likeness {
    Other,
    ButForTimes,
    Same,
}

type Verdict = Result<Decision, AckStatus>;

impl Claim<'_> {
    /// Judges the batch by its producer's row. Ids up to `forgotten` may have had one that is gone.
    pub fn judge(&self, known: Option<&Row>, forgotten: u64) -> Verdict {
        let Self { sequence, follows, caution, .. } = *self;
        let kept = Self { contents: self.contents.kept(), ..*self };
        let expected = match known {
            Some(row) if sequence.epoch < row.epoch => return Err(AckStatus::StaleEpoch),
            Some(row) if sequence.epoch > row.epoch && sequence.first == 0 => return kept.begin_epoch(row),
            Some(row) if sequence.epoch > row.epoch => 0,
            Some(row) => match kept.go_on(row) {
                Some(verdict) => return verdict,
                None => row.next(),
            },
            // To accept any number here would let a second batch overtake a first that was refused.
            None if sequence.is_issued() && sequence.producer > forgotten => 0,
            // Its earlier batches may be waiting at another node. If they are not, it begins an epoch. In a transaction it may
            // never do that, and need not: an earlier batch that comes after this one is refused, and nothing commits.
            None if caution.habits.has(Habit::NeverReusesNumbers) && !caution.is_transactional => 0,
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
            marks::reached("batch came out of order in a slot");
            Err(AckStatus::OutOfOrder { expected_seq: expected.into() })
        }
    }

    /// The verdict on the batch in its [other form](other_form), if the row has or may have that.
    pub fn judge_other_form(&self, row: &Row) -> Option<Verdict> {
        let is_next = (self.sequence.epoch, self.sequence.first) == (row.epoch, row.next());
        if !self.sequence.is_issued() || is_next && row.set_aside().is_empty() {
            return None;
        }
        // Only a batch that may be a retry gets this far, and only one that may have numbers is printed.
        let may_be_numbered = |(it, _): (PackedRecord<'_>, _)| it.key_seq.is_some() || !it.headers.is_empty();
        self.packed_records().sound().any(may_be_numbered).then_some(())?;
        let records = &other_form(&self.packed_records().printed())?;
        let other = Claim { records, shapes: &[], contents: Contents::of(records, self.caution), ..*self };
        let is_known = |verdict: &Verdict| {
            use Decision::{AppendAfter, Renumber, Repeat};
            matches!(verdict, Ok(Repeat(_) | Renumber(_) | AppendAfter(_)) | Err(AckStatus::MayBeStored))
        };
        // Some doubts do not go by the records, and say nothing of their form.
        let own = self.judge(Some(row), 0);
        Some(other.judge(Some(row), 0)).filter(|it| is_known(it) && !is_known(&own))
    }

    fn packed_records(&self) -> PackedRecords<'_> {
        PackedRecords::new(self.records, self.shapes)
    }

    /// Whether it may be a retry of a batch in `row`, which is its producer's under another credential. Anybody can name any
    /// producer, so only the very same records and timestamps count, unless the producer stamps each try anew.
    pub fn may_repeat(&self, row: &Row) -> bool {
        let kept = Self { contents: self.contents.kept(), ..*self };
        let is_same =
            |it: &Stored| matches!(it.proof, Proof::Contents(_)) && kept.likeness(it) == Likeness::Same;
        !self.caution.is_transactional && (row.batches().any(is_same) || kept.may_restamp_any_of(row))
    }

    /// Such a retry keeps its first record's number, even in a new epoch.
    fn may_restamp_any_of(&self, row: &Row) -> bool {
        let Self { sequence: Sequence { epoch, first, .. }, caution, .. } = *self;
        let begins_alike = |it: &Stored| {
            it.first == first
                && matches!(it.proof, Proof::Contents(theirs) if theirs.last_record == self.contents.last_record)
        };
        caution.habits.has(Habit::RestampsRetries)
            && row.batches().filter(|it| begins_alike(it)).any(|it| {
                epoch == row.epoch
                    || epoch > row.epoch && caution.may_repeat_old_epoch && row.may_come_as_zero(it)
            })
    }

    /// Whether nothing suggests that a transactional batch is from before its producer's latest abort: it is prompt, and no other
    /// connection has used its numbers or written in this transaction.
    pub fn is_untroubled(&self, known: Option<&Row>, reuses_numbers: bool) -> bool {
        let has_a_rival = |latest: &Stored| {
            !self.shares_connection(latest) && (reuses_numbers || latest.slot_offset >= self.copies_from)
        };
        self.caution.is_prompt() && !known.map(Row::latest).is_some_and(has_a_rival)
    }

    /// Within the row's epoch. There is no verdict if it skips numbers.
    fn go_on(&self, row: &Row) -> Option<Verdict> {
        let (first, next) = (self.sequence.first, self.sequence.after(self.count).first);
        let counts = |it: &&Stored| !it.is_displaced() && it.slot_offset >= self.copies_from;
        let numbered = row.batches().filter(counts).find(|it| (it.first, it.next) == (first, next));
        if let Some(batch) = numbered {
            let likeness = self.likeness(batch);
            if likeness == Likeness::ButForTimes && batch == row.latest() && self.may_be_restamped(batch) {
                let is_retry = self.caution.times == Times::Restamped;
                return Some(
                    is_retry.then_some(Decision::Repeat(batch.slot_offset)).ok_or(AckStatus::MayBeStored),
                );
            } else if likeness == Likeness::Same && batch.standing == Standing::InPart {
                return Some(Err(AckStatus::MayBeStored));
            } else if likeness == Likeness::Same {
                marks::reached("slot recognised a repeated batch");
                return Some(Ok(Decision::Repeat(batch.slot_offset)));
            }
        }
        if self.caution.habits.has(Habit::RenumbersRetries)
            && (first == row.next() || self.reuses_numbers(row))
        {
            return Some(self.among_displaced(row));
        }
        if first == row.next() {
            Some(Ok(Decision::Append))
        } else if self.sequence.is_past(row.next()) {
            None
        } else if self.caution.habits.has(Habit::NeverReusesNumbers)
            && numbered.is_none()
            && has_long_had(row, (first, next), self.copies_from)
        {
            Some(Ok(Decision::OldRepeat))
        } else if self.caution.habits.has(Habit::MayBeginOutOfOrder)
            && row.has_checks()
            && Sequence::between(first, row.next()) > row.run
        {
            // The row began above it. Called out of order, it would come again under a new epoch, behind later records.
            Some(Err(AckStatus::MayBeStored))
        } else {
            Some(Err(AckStatus::Behind))
        }
    }

    /// A producer that raises its epoch sends again, from zero, all that it has had no answer for and has not given up. Those
    /// that are stored come first, and are the last that the slot has had.
    fn begin_epoch(&self, row: &Row) -> Verdict {
        let Caution { may_repeat_old_epoch, habits, may_ignore_answers, .. } = self.caution;
        let may_be_unheard = |it: &&Stored| may_ignore_answers || !self.shares_connection(it);
        let unheard = row.batches().filter(may_be_unheard).filter(|_| may_repeat_old_epoch);
        // A restamped retry has new times, and may be cut anew. But it keeps its first record's number.
        let is_like = |it: &Stored| match it.proof {
            Proof::Numbers => false,
            _ if self.likeness(it) == Likeness::Same => true,
            _ if !habits.has(Habit::RestampsRetries) || !row.may_come_as_zero(it) => false,
            // Every record that it has held back has number zero, so any of them may come first now.
            _ if it.count() > 1 => true,
            Proof::Contents(theirs) if theirs.last_record == self.contents.last_record => true,
            _ => self.likeness(it) == Likeness::ButForTimes,
        };
        let mut verdict =
            if unheard.clone().any(is_like) { Err(AckStatus::MayBeStored) } else { Ok(Decision::Append) };
        if verdict.is_ok() && habits.has(Habit::CutsBatchesAnew) {
            verdict = self.cut_anew(row, unheard);
        }
        if verdict != Ok(Decision::Append) {
            marks::reached("a batch that began an epoch was just like an earlier one");
        }
        verdict
    }

    /// A batch that begins within a stored one either has that one's last record, or lies wholly within it.
    fn cut_anew<'a>(&self, row: &Row, unheard: impl Iterator<Item = &'a Stored>) -> Verdict {
        let with_contents = |it: &'a Stored| match it.proof {
            Proof::Contents(contents) => Some((it, contents)),
            _ => None,
        };
        let unheard = Vec::from_iter(unheard.filter_map(with_contents));
        let ends = (1..).zip(self.packed_records().sound()).filter_map(|(count, (record, _))| {
            let mark = (!unheard.is_empty()).then(|| kept_mark(record.with_plain(mark_of)))?;
            Some((count, unheard.iter().find(|(_, it)| it.last_record == mark)?.0))
        });
        let may_hold_it = |(batch, contents): &(&Stored, Contents)| {
            self.count < batch.count() && contents.spans(&self.contents) && !self.shares_connection(batch)
        };
        match ends.last() {
            Some((count, batch)) if count < self.count && batch == row.latest() => {
                Ok(Decision::AppendAfter(count))
            }
            Some(_) => Err(AckStatus::MayBeStored),
            None if unheard.iter().any(may_hold_it) => Err(AckStatus::MayBeStored),
            None => Ok(Decision::Append),
        }
    }

    /// Whether the last batch like it came a moment ago, through another connection.
    fn may_be_second_copy(&self, row: &Row) -> bool {
        let Caution { may_be_sent_twice, repeats_a_failure, connection, request, .. } = self.caution;
        let alike = row.batches().filter_map(|batch| match batch.proof {
            Proof::Contents(it) if it.records == self.contents.records => Some((batch, it)),
            _ => None,
        });
        let came_another_way = |(batch, theirs): (&Stored, Contents)| match request {
            Some(ours) => (1..=Caution::CONNECTION_IN_REQUEST).contains(&(ours ^ theirs.last_record as u32)),
            None => connection != 0 && batch.connection != 0 && connection != batch.connection,
        };
        (may_be_sent_twice && !repeats_a_failure)
            && alike.max_by_key(|(batch, _)| batch.slot_offset).is_some_and(|last| {
                self.contents.earliest_ms.abs_diff(last.1.earliest_ms) <= SECOND_COPY_MS
                    && came_another_way(last)
            })
    }

    /// Whether the producer has taken the numbers of the row's latest batch back.
    fn reuses_numbers(&self, row: &Row) -> bool {
        let (first, latest) = (self.sequence.first, row.latest());
        first == latest.first && latest.proof != Proof::Numbers
            || row.set_aside().iter().any(|it| row.is_rival(it, first, self.caution.connection))
    }

    /// A renumbering producer's batch may have been stored, and then have lost its numbers. With other times than that copy's it may as well be
    /// another task's equal records. So for each such copy one send fails, and the others like it are stored.
    fn among_displaced(&self, row: &Row) -> Verdict {
        let Caution { may_be_given_up, repeats_a_failure, follows_a_failure, connection, .. } = self.caution;
        let (first, latest) = (self.sequence.first, row.latest());
        let failed = (follows_a_failure && (first, connection) == (latest.first, latest.connection))
            .then_some(latest.slot_offset);
        let aside = row.aside_for(first, connection);
        let displaced = aside.iter().filter(|it| it.is_displaced() && it.proof != Proof::Numbers);
        let same = displaced
            .clone()
            .find(|it| it.standing != Standing::Disputed && self.likeness(it) == Likeness::Same);
        let mut unheard = displaced.filter(|it| it.is_unheard() && Some(it.slot_offset) != failed);
        let like = unheard.find(|it| self.likeness(it) != Likeness::Other).map(|it| it.slot_offset);
        if same.is_none() && (like.is_some() && !repeats_a_failure || self.may_be_second_copy(row)) {
            marks::reached("a batch differed from a stored one only in its times");
            Err(AckStatus::MayBeStored)
        } else if may_be_given_up && first != row.next() {
            marks::reached("a batch that had another's numbers was asked for again");
            Err(AckStatus::Contested)
        } else if let Some(batch) = same {
            marks::reached("slot recognised a batch under other numbers");
            Ok(Decision::Renumber(batch.slot_offset))
        } else if like.or(failed).is_some() {
            Ok(Decision::AppendPast([like, failed]))
        } else {
            Ok(Decision::Append)
        }
    }

    /// Whether it may be that batch's retry, though its times are others. A retry gets new ones only when a connection fails.
    fn may_be_restamped(&self, batch: &Stored) -> bool {
        self.caution.habits.has(Habit::RestampsRetries) && !self.shares_connection(batch)
    }

    /// If so, that batch's answer has been sent to this one's producer.
    fn shares_connection(&self, batch: &Stored) -> bool {
        self.caution.connection != 0 && batch.connection == self.caution.connection
    }

    fn likeness(&self, batch: &Stored) -> Likeness {
        let (has_records, has_times) = match batch.proof {
            _ if batch.count() != self.count => (false, false),
            Proof::Numbers => (true, true),
            Proof::Sums(theirs) => {
                let ours = Sums::of(&self.packed_records().printed());
                (ours.all == theirs.all, ours.times == theirs.times)
            }
            Proof::Contents(theirs) => {
                (self.contents.records == theirs.records, self.contents.has_times_of(&theirs))
            }
        };
        match (has_records, has_times) {
            (false, _) => Likeness::Other,
            (true, false) => Likeness::ButForTimes,
            (true, true) => Likeness::Same,
        }
    }
}

/// Whether these numbers are stored, are below those of the row's last few batches, and may lie at `copies_from` or above.
fn has_long_had(row: &Row, (first, next): (u32, u32), copies_from: u64) -> bool {
    let oldest = row.recent[row.recent.len() - 1];
    let age = |number| Sequence::between(number, row.next());
    let highest_offset = oldest.slot_offset.saturating_sub(Sequence::between(first, oldest.first).into());
    age(first) <= row.run
        && (age(oldest.first)..age(first)).contains(&age(next))
        && highest_offset >= copies_from
}
