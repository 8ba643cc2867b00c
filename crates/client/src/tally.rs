//! What a producer's flush needs to know: which records have no outcome yet, and which failures nobody has
//! been told of.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use crate::{Error, Outcome, Reason};

/// The account of one producer's records. Each flush begins a new *generation* of them, and waits for the
/// earlier ones.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally(Arc<Mutex<Counts>>);

#[derive(Debug, Default)]
struct Counts {
    sent: u64,
    generation: u64,
    /// How many records of this generation have no outcome. Nearly every record is counted here and nowhere else.
    unanswered: usize,
    /// The same for the earlier generations that have any.
    flushing: BTreeMap<u64, usize>,
    /// Failures that nobody has been told of, by generation and record. Those whose deliveries are gone share
    /// the entry of record `None`, so they take no memory.
    unreported: BTreeMap<(u64, Option<u64>), Failures>,
    /// What flushes have reported, and the generation at the time. It is kept for those that overlapped them.
    reported: Option<(u64, Failures)>,
}

#[derive(Clone, Debug)]
struct Failures {
    refused: u64,
    unknown: u64,
    reason: Reason,
}

/// One record's entry in a [`Tally`].
#[derive(Clone, Debug)]
pub(crate) struct Ticket {
    tally: Tally,
    generation: u64,
    record: u64,
}

/// A flush that is under way. It waits for this generation and all before it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flush(u64);

impl Tally {
    pub fn on_sent(&self) -> Ticket {
        let counts = &mut *self.counts();
        counts.sent += 1;
        counts.unanswered += 1;
        Ticket { tally: self.clone(), generation: counts.generation, record: counts.sent }
    }

    pub fn begin_flush(&self) -> Flush {
        let counts = &mut *self.counts();
        if counts.unanswered > 0 {
            counts.flushing.insert(counts.generation, std::mem::take(&mut counts.unanswered));
        }
        counts.generation += 1;
        Flush(counts.generation - 1)
    }

    /// Whether every record has its outcome. Unlike a flush, it reports no failure.
    pub fn poll_answered(&self) -> Poll<()> {
        let counts = self.counts();
        if counts.unanswered == 0 && counts.flushing.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    pub fn poll_flush(&self, Flush(generation): Flush) -> Poll<Result<(), Error>> {
        let counts = &mut *self.counts();
        if counts.flushing.range(..=generation).next().is_some() {
            return Poll::Pending;
        }
        let later = counts.unreported.split_off(&(generation + 1, None));
        let fresh = std::mem::replace(&mut counts.unreported, later).into_values().reduce(Failures::and);
        if let Some(fresh) = &fresh {
            counts.reported = Some((counts.generation, fresh.clone()));
        }
        let meanwhile = counts.reported.as_ref().filter(|(at, _)| *at > generation);
        Poll::Ready(meanwhile.map_or(Ok(()), |(_, failures)| Err(failures.clone().into())))
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Ticket {
    pub fn on_outcome(&self, outcome: &Outcome) {
        let counts = &mut *self.tally.counts();
        match counts.flushing.get_mut(&self.generation) {
            None => counts.unanswered -= 1,
            Some(1) => _ = counts.flushing.remove(&self.generation),
            Some(unanswered) => *unanswered -= 1,
        }
        let failure = match outcome {
            Outcome::Saved { .. } | Outcome::Unknown(Reason::Stray { .. }) => return,
            Outcome::Refused(reason) => Failures { refused: 1, unknown: 0, reason: reason.clone() },
            Outcome::Unknown(reason) => Failures { refused: 0, unknown: 1, reason: reason.clone() },
        };
        counts.unreported.insert((self.generation, Some(self.record)), failure);
    }

    /// The record's delivery has told the application.
    pub fn on_failure_seen(&self) {
        self.tally.counts().unreported.remove(&(self.generation, Some(self.record)));
    }

    /// The record's delivery never will.
    pub fn on_failure_ignored(&self) {
        let unreported = &mut self.tally.counts().unreported;
        let keys = [None, Some(self.record)].map(|record| (self.generation, record));
        let ignored = keys.iter().filter_map(|key| unreported.remove(key)).reduce(Failures::and);
        unreported.extend(ignored.map(|ignored| (keys[0], ignored)));
    }
}

impl Failures {
    fn and(self, other: Self) -> Self {
        Self { refused: self.refused + other.refused, unknown: self.unknown + other.unknown, ..self }
    }
}

impl From<Failures> for Error {
    fn from(Failures { refused, unknown, reason }: Failures) -> Self {
        Self::NotSaved { refused, unknown, reason }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::PartitionId;

    use super::*;

    const SAVED: Outcome = Outcome::Saved { partition: PartitionId(1), offset: None };
    const REFUSED: Outcome = Outcome::Refused(Reason::Deadline);

    fn refused(refused: u64) -> Poll<Result<(), Error>> {
        Poll::Ready(Err(Error::NotSaved { refused, unknown: 0, reason: Reason::Deadline }))
    }

    #[test]
    fn a_flush_answers_for_the_records_before_it_and_no_others() {
        let tally = Tally::default();
        let (before, flush, after, _unanswered) =
            (tally.on_sent(), tally.begin_flush(), tally.on_sent(), tally.on_sent());
        after.on_outcome(&REFUSED);
        assert_eq!(tally.poll_flush(flush), Poll::Pending);
        before.on_outcome(&SAVED);
        assert_eq!(tally.poll_flush(flush), Poll::Ready(Ok(())));
    }

    #[test]
    fn every_flush_that_waited_for_a_failure_reports_it() {
        let tally = Tally::default();
        let (record, _cancelled, first, second) =
            (tally.on_sent(), tally.begin_flush(), tally.begin_flush(), tally.begin_flush());
        record.on_outcome(&REFUSED);
        assert_eq!((tally.poll_flush(second), tally.poll_flush(first)), (refused(1), refused(1)));
        assert_eq!(tally.poll_flush(tally.begin_flush()), Poll::Ready(Ok(())));
    }

    #[test]
    fn failures_that_were_seen_are_left_out_and_ignored_ones_take_no_room() {
        let tally = Tally::default();
        for n in 0..1000 {
            let record = tally.on_sent();
            record.on_outcome(&REFUSED);
            if n < 300 { record.on_failure_seen() } else { record.on_failure_ignored() }
        }
        assert_eq!(tally.counts().unreported.len(), 1);
        assert_eq!(tally.poll_flush(tally.begin_flush()), refused(700));
    }
}
