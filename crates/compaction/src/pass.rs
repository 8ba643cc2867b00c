//! The work of one round, as a series of steps. It says what it needs next, and takes that in a job.
//!
//! It learns the sources' keys in order, until its memory is full or it meets an open transaction. What it has learnt is
//! thus a prefix of each hash's history, and the next round goes on from there. It then writes each target anew.

use std::collections::VecDeque;

use tidelog_control::{Round, Sealed, Target};
use tidelog_protocol::{
    Ending, HashRange, Offset, Page, PartitionId, RangeMap, Record, SavedRecord, Slots, marks,
};
use tidelog_storage::{DraftFile, DraftWriter, TableKind, WriteError};

use crate::judge::{Judge, Verdict, is_tombstone};
use crate::latest::Latest;
use crate::starts::Starts;
use crate::{Given, Want};

pub(crate) struct Pass {
    judge: Judge,
    slots: Slots,
    /// Retention or `DeleteRecords` may delete the topic's files.
    deletes_files: bool,
    targets: Vec<Target>,
    steps: VecDeque<Step>,
    /// How far it has looked for markers in each hash. A topic without transactions is never surveyed.
    surveyed_below: Option<RangeMap<Offset>>,
    /// The hashes in which it can learn no more.
    held_up: RangeMap<bool>,
    /// For each hash, the last source from which it has learnt anything.
    last_source: RangeMap<PartitionId>,
    pub cleaned: Vec<(HashRange, Offset)>,
    output: Option<Output>,
}

#[derive(Clone, Copy)]
enum Step {
    /// These three go through a partition's records from an offset on.
    Learn(Sealed, Offset),
    Survey(Sealed, Offset),
    Filter(Sealed, Offset),
    /// Copies a table from a piece on.
    Carry(Sealed, TableKind, usize),
    /// Begins and ends the target that has this place.
    Open(usize),
    Close(usize),
}

struct Output {
    starts: Starts,
    writer: DraftWriter,
    drops_tombstones_below: Offset,
    has_changed: bool,
    has_tombstones: bool,
}

/// What a pass waits for.
pub(crate) enum Need {
    /// For [`Pass::take`].
    Read(Want),
    /// For [`Pass::open`]: a writer of this partition with this ending.
    Writer(PartitionId, Ending),
    /// [`Pass::close`].
    Closing,
}

/// A target that has been gone through.
pub(crate) struct Closed {
    pub target: usize,
    pub has_tombstones: bool,
    /// There is none if it would have the same records as before.
    pub file: Option<(PartitionId, DraftFile, Ending)>,
}

impl Pass {
    pub fn new(round: &Round, (slots, deletes_files): (Slots, bool), key_bytes: usize) -> Self {
        let dirty = round.sources.iter().map(|(source, from)| source.ending.offset - from).sum();
        let last_saved_at =
            round.sources.iter().map(|(it, _)| it.ending.last_saved_at).max().unwrap_or_default();
        let learning = round.sources.iter().map(|&(source, from)| Step::Learn(source, from));
        Self {
            judge: Judge::new(slots, Latest::new(dirty, key_bytes), last_saved_at),
            slots,
            deletes_files,
            targets: round.targets.clone(),
            steps: learning.chain((0..round.targets.len()).map(Step::Open)).collect(),
            surveyed_below: None,
            held_up: RangeMap::default(),
            last_source: RangeMap::default(),
            cleaned: Vec::new(),
            output: None,
        }
    }

    /// Passes over the steps that have nothing left to do. It gives `None` at the end of the round.
    pub fn need(&mut self) -> Option<Need> {
        loop {
            match *self.steps.front()? {
                Step::Learn(it, _) if self.held_up.ranges_within(it.range).next().is_some() => {
                    self.held_up.set(it.range, true)
                }
                Step::Filter(it, _) if it.ending.bytes == 0 => {}
                Step::Learn(it, from) | Step::Survey(it, from) | Step::Filter(it, from) => {
                    if from < it.ending.offset {
                        return Some(Need::Read(Want::Records(it.id, it.ending, from)));
                    }
                }
                Step::Carry(..) if self.output.as_ref().is_some_and(|it| !it.has_changed) => {}
                Step::Carry(it, kind, piece) => {
                    return Some(Need::Read(Want::Table(it.id, it.ending, kind, piece)));
                }
                Step::Open(target) if self.is_out_of_reach(&self.targets[target]) => {}
                Step::Open(target) => {
                    return Some(Need::Writer(self.targets[target].id(), ending_of(&self.targets[target])));
                }
                Step::Close(_) => return Some(Need::Closing),
            }
            self.steps.pop_front();
        }
    }

    /// Whether a target was planned only for sources that the round has not got to.
    fn is_out_of_reach(&self, target: &Target) -> bool {
        let mut sources = self.last_source.within(target.members[0].range);
        target.members.len() == 1
            && target.drops_tombstones_below == 0
            && sources.all(|(_, last)| *last < target.id())
    }

    /// Producers ask a partition by its id, so it keeps its own table of them. Heirs need the keys as they were at its end.
    pub fn open(&mut self, writer: DraftWriter) {
        let Some(Step::Open(place)) = self.steps.pop_front() else {
            unreachable!("it has asked for a writer")
        };
        let Target { ref members, drops_tombstones_below, .. } = self.targets[place];
        let (first, last) = (members[0], members[members.len() - 1]);
        let ends = [
            Step::Carry(first, TableKind::Producers, 0),
            Step::Carry(last, TableKind::Keys, 0),
            Step::Close(place),
        ];
        members
            .iter()
            .map(|it| Step::Filter(*it, 0))
            .chain(ends)
            .rev()
            .for_each(|step| self.steps.push_front(step));
        self.output = Some(Output {
            starts: Starts::new(self.slots, self.deletes_files),
            writer,
            drops_tombstones_below,
            has_changed: members.len() > 1,
            has_tombstones: false,
        });
    }

    /// Instead of [`open`](Self::open), if retention has deleted the partition.
    pub fn skip(&mut self) {
        self.steps.pop_front();
    }

    /// This blocks.
    pub fn close(&mut self) -> Result<Closed, WriteError> {
        let (Some(Step::Close(target)), Some(output)) = (self.steps.pop_front(), self.output.take()) else {
            unreachable!("it has asked to close");
        };
        let finished = output.has_changed.then(|| output.writer.finish()).transpose()?;
        let file = finished.map(|(file, ending)| (self.targets[target].id(), file, ending));
        Ok(Closed { target, has_tombstones: output.has_tombstones, file })
    }

    /// Takes what it last asked to read. This blocks.
    pub fn take(&mut self, given: Given) -> Result<(), WriteError> {
        match (self.steps.pop_front(), given) {
            (Some(Step::Learn(source, from)), Given::Records(pages)) => self.learn(source, from, &pages),
            (Some(Step::Survey(source, from)), Given::Records(pages)) => self.survey(source, from, &pages),
            (Some(Step::Filter(member, from)), Given::Records(pages)) => {
                self.steps.push_front(Step::Filter(member, end_of(&pages, from)));
                let output = self.output.as_mut().expect("its target is open");
                records(&pages, from).try_for_each(|saved| output.filter(&self.judge, saved))?;
            }
            (Some(Step::Carry(member, kind, first)), Given::Table(pieces)) => {
                if !pieces.is_empty() {
                    self.steps.push_front(Step::Carry(member, kind, first + pieces.len()));
                }
                let output = self.output.as_mut().expect("its target is open");
                pieces.iter().try_for_each(|body| output.writer.add_piece(kind, body))?;
            }
            _ => unreachable!("an answer is of its question's kind"),
        }
        Ok(())
    }

    fn learn(&mut self, source: Sealed, from: Offset, pages: &[Page]) {
        let surveyed_below = self.surveyed_below.as_ref().map_or(0, |it| it.lowest(source.range));
        let is_unsurveyed = |it: &SavedRecord| it.record.transaction.is_some() && it.offset >= surveyed_below;
        let obstacle = records(pages, from).find(|it| is_unsurveyed(it) || !self.judge.learn(it));
        let reached = obstacle.map_or(end_of(pages, from), |it| it.offset);
        if reached > from {
            self.cleaned.pop_if(|(range, _)| *range == source.range);
            self.cleaned.push((source.range, reached));
            self.judge.cover(source.range, from..reached);
            self.last_source.set(source.range, source.id);
        }
        self.steps.push_front(Step::Learn(source, reached));
        match obstacle {
            Some(it) if is_unsurveyed(&it) && self.surveyed_below.is_none() => self.begin_survey(),
            Some(_) => {
                marks::reached("compaction stopped short in a source");
                self.held_up.set(source.range, true);
            }
            None => {}
        }
    }

    /// Has all that is still to be learnt searched for markers first.
    fn begin_survey(&mut self) {
        self.surveyed_below = Some(RangeMap::default());
        let survey = |step: &Step| {
            if let Step::Learn(source, from) = *step { Some(Step::Survey(source, from)) } else { None }
        };
        self.steps = self.steps.iter().filter_map(survey).chain(self.steps.iter().copied()).collect();
    }

    fn survey(&mut self, source: Sealed, from: Offset, pages: &[Page]) {
        let obstacle = records(pages, from).find(|it| !self.judge.survey(it));
        let reached = obstacle.map_or(end_of(pages, from), |it| it.offset);
        self.surveyed_below.get_or_insert_default().raise(source.range, reached);
        match obstacle {
            Some(_) => self.steps.retain(|step| !matches!(step, Step::Survey(..))),
            None => self.steps.push_front(Step::Survey(source, reached)),
        }
    }
}

impl Output {
    fn filter(&mut self, judge: &Judge, saved: SavedRecord<'_>) -> Result<(), WriteError> {
        let verdict = judge.verdict(&saved, self.drops_tombstones_below);
        let verdict = self.starts.amend(&saved.record, verdict);
        self.has_changed |= verdict != Verdict::Keep;
        self.has_tombstones |=
            matches!(verdict, Verdict::Keep | Verdict::KeepAsPlain) && is_tombstone(&saved);
        match verdict {
            Verdict::Drop => Ok(()),
            Verdict::LeavePlaceholder => {
                self.writer.push(&SavedRecord { record: self.starts.placeholder_for(&saved.record), ..saved })
            }
            Verdict::Keep => self.writer.push(&saved),
            Verdict::KeepAsPlain => self
                .writer
                .push(&SavedRecord { record: Record { transaction: None, ..saved.record }, ..saved }),
        }
    }
}

/// It keeps the place in the log of the partition whose id it keeps.
fn ending_of(Target { members, .. }: &Target) -> Ending {
    let with_records = members.iter().rfind(|it| it.ending.last_saved_at.0 > 0).unwrap_or(&members[0]);
    let (offset, last_saved_at) =
        (members[members.len() - 1].ending.offset, with_records.ending.last_saved_at);
    Ending { offset, last_saved_at, ..members[0].ending }
}

fn end_of(pages: &[Page], from: Offset) -> Offset {
    pages.last().map_or(from, |page| page.next)
}

fn records(pages: &[Page], from: Offset) -> impl Iterator<Item = SavedRecord<'_>> {
    let all = pages
        .iter()
        .flat_map(Page::iter)
        .map(|it| it.expect("a node has made the page, of bytes that it has checked"));
    all.filter(move |it| it.offset >= from)
}
