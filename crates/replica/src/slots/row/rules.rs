//! Whether a batch is new, a repeat, or refused. docs/kafka.md has these rules as a table.
//!
//! A batch is called stored only on proof. Where a retry and a new batch would be the same bytes, it gets the error that is
//! true of both. Each exception for one library rests on a fact that [`Library`] gives.

use tidelog_protocol::wire::{AckStatus, Caution, Library, Sequence, Times};
use tidelog_protocol::{Records, marks};

use super::{Row, Standing, Stored};
use crate::slots::checks::{Contents, Proof, mark_of};
use crate::slots::sums::Sums;

/// On its defaults, KafkaJS tries a send for longer than this. After that it may have given up, and made another like it.
const LEAST_PERSISTENCE_MS: u64 = 7000;
/// It makes its second copy of a request as soon as the first has its answer, which may have waited for a failover.
const SECOND_COPY_MS: u64 = 10_000;

/// What to do with a batch that is not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::slots) enum Decision {
    Append,
    /// The same, and forget the batch at this slot offset, which nobody will send again.
    AppendBeside(u64),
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
    pub contents: Contents,
    pub caution: Caution,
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
        let expected = match known {
            Some(row) if sequence.epoch < row.epoch => return Err(AckStatus::StaleEpoch),
            Some(row) if sequence.epoch > row.epoch && sequence.first == 0 => return self.begin_epoch(row),
            Some(row) if sequence.epoch > row.epoch => 0,
            Some(row) => match self.go_on(row) {
                Some(verdict) => return verdict,
                None => row.next(),
            },
            // To accept any number here would let a second batch overtake a first that was refused.
            None if sequence.is_issued() && sequence.producer > forgotten => 0,
            // Its earlier batches may be waiting at another node. If they are not, it begins an epoch.
            None if caution.library == Library::Java => 0,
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

    /// Within the row's epoch. There is no verdict if it leaves a gap.
    fn go_on(&self, row: &Row) -> Option<Verdict> {
        let (first, next) = (self.sequence.first, self.sequence.after(self.count).first);
        let numbered = row.batches().find(|it| (it.first, it.next) == (first, next) && !it.is_displaced());
        if let Some(batch) = numbered {
            let likeness = self.likeness(batch);
            if likeness == Likeness::ButForTimes && batch == row.latest() && self.may_be_restamped(batch) {
                return Some(self.once_restamped(Ok(Decision::Repeat(batch.slot_offset))));
            } else if likeness == Likeness::Same && batch.standing == Standing::InPart {
                return Some(Err(AckStatus::MayBeStored));
            } else if likeness == Likeness::Same {
                marks::reached("slot recognised a repeated batch");
                return Some(Ok(Decision::Repeat(batch.slot_offset)));
            }
        }
        if self.caution.library == Library::KafkaJs && (first == row.next() || self.reuses_numbers(row)) {
            if self.caution.may_be_given_up && first != row.next() {
                marks::reached("a batch that had another's numbers was asked for again");
                return Some(Err(AckStatus::Contested));
            }
            if first == row.next() && self.may_be_second_copy(row.latest()) {
                return Some(Err(AckStatus::MayBeStored));
            }
            return Some(self.among_displaced(row));
        }
        if first == row.next() {
            Some(Ok(Decision::Append))
        } else if self.sequence.is_past(row.next()) {
            None
        } else if self.caution.library == Library::Java
            && numbered.is_none()
            && has_long_had(row, first, next)
        {
            Some(Ok(Decision::OldRepeat))
        } else if self.caution.library == Library::Other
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
        let Caution { doubts_new_epochs, library, may_ignore_answers, times, .. } = self.caution;
        let may_be_unheard = |it: &&Stored| may_ignore_answers || !self.shares_connection(it);
        let unheard = row.batches().filter(may_be_unheard).filter(|_| doubts_new_epochs);
        let is_like = |it: &Stored| match self.likeness(it) {
            Likeness::Same => it.proof != Proof::Numbers,
            // Sarama keeps a retry's numbers.
            Likeness::ButForTimes => times == Times::Restamped && it.first == 0 && it == row.latest(),
            Likeness::Other => false,
        };
        let mut verdict =
            if unheard.clone().any(is_like) { Err(AckStatus::MayBeStored) } else { Ok(Decision::Append) };
        if verdict.is_ok() && !matches!(library, Library::Java | Library::Franz) {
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
        let ends = (1..).zip(Records(self.records).flatten()).filter_map(|(count, (record, _))| {
            let mark = (!unheard.is_empty()).then(|| mark_of(&record))?;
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

    /// Whether it is just like the latest, which came through another connection a moment ago.
    fn may_be_second_copy(&self, latest: &Stored) -> bool {
        let Caution { may_be_sent_twice, repeats_a_failure, connection, .. } = self.caution;
        let is_soon = |it: Contents| self.contents.earliest_ms.abs_diff(it.earliest_ms) <= SECOND_COPY_MS;
        (may_be_sent_twice && !repeats_a_failure)
            && (connection != 0 && latest.connection != 0 && connection != latest.connection)
            && matches!(latest.proof, Proof::Contents(it) if it.records == self.contents.records && is_soon(it))
    }

    /// Whether KafkaJS has taken the numbers of the row's latest batch back.
    fn reuses_numbers(&self, row: &Row) -> bool {
        let (first, latest) = (self.sequence.first, row.latest());
        first == latest.first && latest.proof != Proof::Numbers
            || row.set_aside().iter().any(|it| row.is_rival(it, first, self.caution.connection))
    }

    /// It may have been stored, and then have lost its numbers.
    fn among_displaced(&self, row: &Row) -> Verdict {
        let aside = row.aside_for(self.sequence.first, self.caution.connection);
        let find = |likeness| {
            let is_it = |it: &&Stored| {
                it.is_displaced() && it.proof != Proof::Numbers && self.likeness(it) == likeness
            };
            aside.iter().find(is_it)
        };
        let renumber = |batch: &Stored, is_sure: bool| {
            marks::reached("slot recognised a batch under other numbers");
            (is_sure && batch.standing == Standing::Displaced)
                .then_some(Decision::Renumber(batch.slot_offset))
                .ok_or(AckStatus::MayBeStored)
        };
        match (find(Likeness::Same), find(Likeness::ButForTimes)) {
            (Some(batch), _) if batch.standing == Standing::Displaced => renumber(batch, true),
            (Some(batch), _) | (_, Some(batch)) if self.caution.repeats_a_failure => {
                Ok(Decision::AppendBeside(batch.slot_offset))
            }
            (Some(batch), _) => renumber(batch, false),
            (_, Some(batch)) if self.may_be_restamped(batch) => {
                let is_soon =
                    |it: Contents| self.contents.earliest_ms.abs_diff(it.earliest_ms) <= LEAST_PERSISTENCE_MS;
                self.once_restamped(renumber(
                    batch,
                    matches!(batch.proof, Proof::Contents(it) if is_soon(it)),
                ))
            }
            _ => Ok(Decision::Append),
        }
    }

    /// Whether it may be that batch's retry, though its times are others. Sarama's get new ones only when a connection fails.
    fn may_be_restamped(&self, batch: &Stored) -> bool {
        let Caution { times, library, repeats_a_failure, .. } = self.caution;
        times != Times::Own
            && !repeats_a_failure
            && !(library == Library::Sarama && self.shares_connection(batch))
    }

    /// The verdict holds only once it is known who sets the times.
    fn once_restamped(&self, verdict: Verdict) -> Verdict {
        if self.caution.times == Times::Unknown {
            marks::reached("a batch differed from a stored one only in its times");
            return Err(AckStatus::Contested);
        }
        verdict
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
                let ours = Sums::of(self.records);
                (ours.all == theirs.all, ours.times == theirs.times)
            }
            Proof::Contents(theirs) => {
                (self.contents.records == theirs.records, self.contents.times == theirs.times)
            }
        };
        match (has_records, has_times) {
            (false, _) => Likeness::Other,
            (true, false) => Likeness::ButForTimes,
            (true, true) => Likeness::Same,
        }
    }
}

/// Whether these numbers are stored, and are below those of the row's last few batches.
fn has_long_had(row: &Row, first: u32, next: u32) -> bool {
    let oldest = row.recent[row.recent.len() - 1].first;
    let age = |number| Sequence::between(number, row.next());
    age(first) <= row.run && (age(oldest)..age(first)).contains(&age(next))
}
