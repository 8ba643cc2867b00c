//! A reader whose program stores its output and its checkpoint together.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use tidelog_client::machine::{Endpoints, Gap, Reader};
use tidelog_client::{Error, ReaderOptions, Start};
use tidelog_protocol::net::{Endpoint, Network};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Checkpoint, Instant, StreamId};

use super::{Client, Moment};
use crate::check::{Checker, Sink};
use crate::{Checked, Host, WriteId, broken, require};

/// How many stored transactions a restart may choose from.
const KEPT_TRANSACTIONS: usize = 4;

/// How far a consumer has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It is opening, reading or waiting.
    Reading,
    /// It has reached the end that it was to read until.
    Finished,
    /// It has stopped, for a good reason.
    Failed(Error),
}

pub(crate) struct Consumer {
    host: Host,
    stream: String,
    options: ReaderOptions,
    reader: Reader,
    pub progress: Progress,
    /// Those that it has been told of.
    pub gaps: Vec<Gap>,
    /// Present once the reader has first opened.
    pub sink: Option<Sink>,
    stored: VecDeque<Sink>,
    /// When this life of the reader began.
    born_at: Instant,
    /// How long the program takes over each batch.
    pub slowness: Duration,
    busy_until: Instant,
}

impl Consumer {
    pub fn start(
        host: Host,
        endpoints: Endpoints,
        stream: &str,
        options: ReaderOptions,
        now: Instant,
    ) -> Self {
        Self {
            host,
            stream: stream.into(),
            reader: Reader::new(endpoints, stream, options.clone()),
            options,
            progress: Progress::Reading,
            gaps: Vec::new(),
            sink: None,
            stored: VecDeque::new(),
            born_at: now,
            slowness: Duration::ZERO,
            busy_until: Instant(0),
        }
    }

    /// Starts again from one of its last few transactions, by way of the checkpoint's printed form.
    pub fn restart(&mut self, now: Instant, endpoints: Endpoints, lost: usize, checker: &Checker) -> Checked {
        // A place that has come to cover other records is judged by whether the reader goes on from it.
        if lost > 0 || !checker.reuses_offsets {
            self.check_nothing_is_skipped(checker)?;
        }
        let mut options = self.options.clone();
        self.stored.truncate(self.stored.len().saturating_sub(lost).max(1));
        self.sink = self.stored.back().cloned();
        if let Some(sink) = &self.sink {
            options.start =
                Start::Checkpoint(sink.checkpoint.to_string().parse().expect("it was just printed"));
        }
        self.reader = Reader::new(endpoints, &self.stream, options);
        // The new process has a new monotonic clock.
        (self.progress, self.born_at, self.busy_until) = (Progress::Reading, now, Instant(0));
        Ok(())
    }

    pub fn check_nothing_is_skipped(&self, checker: &Checker) -> Checked {
        // One that has refused to go on from its place has passed nothing over.
        let has_refused = matches!(&self.progress, Progress::Failed(error) if is_of_another_history(error));
        self.sink
            .as_ref()
            .filter(|_| !has_refused)
            .map_or(Ok(()), |sink| sink.check_nothing_is_skipped(checker))
    }

    /// Says what it is waiting for, unless it has stopped or has every record that is known.
    pub fn lag(&self, checker: &Checker) -> Option<String> {
        let missing = match (&self.progress, &self.sink) {
            (Progress::Finished | Progress::Failed(_), _) => return None,
            (_, None) => "has not opened".into(),
            (_, Some(sink)) if checker.lineage.is_deleted(sink.checkpoint.stream) => {
                "reads a deleted stream".into()
            }
            (_, Some(_)) if self.options.until_end => "has not reached the end".into(),
            (_, Some(sink)) => format!("lacks {}", sink.first_missing(checker, |_| true)?),
        };
        Some(format!("{} {missing} ({:?})", self.host, self.reader.waiting_for()))
    }

    /// Takes batches for as long as the program is free.
    fn consume(&mut self, now: Instant, checker: &mut Checker) -> Checked {
        if let (None, Some(checkpoint)) = (&self.sink, self.reader.checkpoint()) {
            self.on_first_opened(checkpoint, checker)?;
        }
        while self.progress == Progress::Reading && self.busy_until <= now {
            match (self.reader.poll(), &mut self.sink) {
                (Poll::Ready(Ok(Some(records))), Some(sink)) => {
                    let offsets: Vec<_> = records.iter().map(|saved| saved.offset).collect();
                    tracing::debug!("read {offsets:?} of p{}", records.partition());
                    for saved in records.iter() {
                        match saved.record.numbering.is_kept && self.options.shows_kept {
                            true => checker.on_kept(records.partition(), &saved)?,
                            false => sink.take(records.partition(), &saved, checker)?,
                        }
                    }
                    self.busy_until = now + self.slowness;
                    self.store()?;
                }
                (Poll::Ready(Ok(_)), _) => self.on_end(checker)?,
                (Poll::Ready(Err(error)), _) => self.on_error(error, checker)?,
                (Poll::Pending, _) => break,
            }
        }
        for gap in self.reader.take_gaps() {
            require!(
                Checkpoints,
                checker.lineage.has_forced_any(),
                "{} is told without cause that {gap}",
                self.host
            );
            self.gaps.push(gap);
        }
        self.store()
    }

    fn on_first_opened(&mut self, opened_at: Checkpoint, checker: &Checker) -> Checked {
        let origin = Checkpoint::origin(opened_at.stream, self.options.range);
        self.sink = Some(match &self.options.start {
            Start::Earliest => Sink::new(self.host, origin).following_retention(),
            Start::Checkpoint(start) => Sink::new(self.host, start.clone()),
            Start::Latest => {
                let mut probe = Sink::new(self.host, origin);
                probe.commit(opened_at.clone())?;
                self.check_covers_earlier_writes(&probe, checker)?;
                Sink::new(self.host, opened_at)
            }
        });
        self.store()
    }

    fn store(&mut self) -> Checked {
        let (Some(sink), Some(checkpoint)) = (&mut self.sink, self.reader.checkpoint()) else {
            return Ok(());
        };
        let is_news = self.stored.is_empty() || checkpoint != sink.checkpoint;
        sink.commit(checkpoint)?;
        if is_news {
            self.stored.push_back(sink.clone());
            self.stored.drain(..self.stored.len().saturating_sub(KEPT_TRANSACTIONS));
        }
        Ok(())
    }

    fn on_end(&mut self, checker: &Checker) -> Checked {
        tracing::debug!("reached the end");
        self.progress = Progress::Finished;
        self.store()?;
        self.sink.iter().try_for_each(|sink| self.check_covers_earlier_writes(sink, checker))
    }

    /// The end of a stream lies beyond all that was saved before it was asked for.
    fn check_covers_earlier_writes(&self, sink: &Sink, checker: &Checker) -> Checked {
        let was_saved_before = |id: WriteId| {
            let write = &checker.history[id];
            write.saved_in().is_some() && write.answered_at <= self.born_at
        };
        match sink.first_missing(checker, was_saved_before) {
            Some(id) => {
                broken!(Checkpoints, "{} found an end below {id}, which was saved before it began", self.host)
            }
            None => Ok(()),
        }
    }

    fn on_error(&mut self, error: Error, checker: &Checker) -> Checked {
        tracing::debug!("stopped: {error}");
        let has_cause = if is_of_another_history(&error) {
            checker.lineage.has_gone_back && self.sink.as_ref().is_some_and(|sink| sink.would_skip(checker))
        } else {
            has_cause(&error, self.sink.as_ref().map(|sink| sink.checkpoint.stream), checker)
        };
        require!(Checkpoints, has_cause, "{} stopped without cause: {error}", self.host);
        self.progress = Progress::Failed(error);
        Ok(())
    }
}

fn is_of_another_history(error: &Error) -> bool {
    matches!(error, Error::OtherHistory { .. } | Error::GapHasRecords { .. })
}

/// Whether a reader of `stream`, if it got as far as knowing which, had a right to stop.
pub(super) fn has_cause(error: &Error, stream: Option<StreamId>, checker: &Checker) -> bool {
    match error {
        Error::StreamDeleted(_) | Error::OtherStream(_) | Error::Refused(Refusal::UnknownStream(_)) => {
            stream.map_or(checker.lineage.has_deleted_any(), |stream| checker.lineage.is_deleted(stream))
        }
        Error::Damaged { .. } => checker.has_ruined_every_copy,
        Error::Expired { .. } => checker.lineage.has_expired_any(),
        Error::BadObject { .. } | Error::Refused(Refusal::Invalid(_)) => checker.stored.is_excused,
        _ => false,
    }
}

impl Client for Consumer {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.reader
    }

    fn turn(&mut self, moment: Moment, net: &mut dyn Network, checker: &mut Checker) -> Checked<Instant> {
        let now = moment.local.instant;
        if self.progress != Progress::Reading {
            return Ok(Instant::NEVER);
        }
        let mut wake_at = self.reader.turn(moment.local, net);
        self.consume(now, checker)?;
        if self.reader.wants_turn() {
            wake_at = now;
        }
        Ok(if self.busy_until > now { wake_at.min(self.busy_until) } else { wake_at })
    }
}
