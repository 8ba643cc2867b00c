//! The work of one round, as a series of steps. It says what it needs next, and takes that in a job.
//!
//! It learns the sources' keys in order, until its memory is full or it meets an open transaction. What it has learnt is
//! thus a prefix of each hash's history, and the next round goes on from there. It then writes each target anew.
//!
//! A record that a round has passed undecided is a *leftover*. Only a loss leaves one now, but release 0.3 left them by their age.
//! So before any commit marker goes, the round surveys all that comes before it, and decides the leftovers that it finds.
//! If one's marker has gone already, the slot's ledger at the end of a later partition says whether its transaction has ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tidelog_control::{Round, Sealed, Target};
use tidelog_protocol::{
    Ending, HashRange, Offset, Page, PartitionId, RangeMap, Record, SavedRecord, Slots, marks,
};
use tidelog_storage::{DraftFile, DraftWriter, TableKind, WriteError};

use crate::history::History;
use crate::judge::{Judge, Verdict, is_tombstone};
use crate::latest::Latest;
use crate::starts::{Occupied, Starts};
use crate::{Given, ReadLedgers, Want};

pub(crate) struct Pass {
    judge: Judge,
    slots: Slots,
    /// Retention or `DeleteRecords` may delete the topic's files.
    deletes_files: bool,
    /// See [`Round::only_fetches`].
    only_fetches: bool,
    occupied: Occupied,
    targets: Vec<Target>,
    steps: VecDeque<Step>,
    /// How far it has looked for markers in each hash. A topic without transactions is never surveyed.
    surveyed_below: Option<RangeMap<Offset>>,
    /// The survey has had no room for some transaction.
    is_survey_full: bool,
    /// The partitions in which it has met leftovers.
    with_leftovers: BTreeSet<PartitionId>,
    read_ledgers: ReadLedgers,
    /// The pieces so far of the table that it is consulting.
    table: Vec<Bytes>,
    /// The hashes in which it can learn no more.
    held_up: RangeMap<bool>,
    /// For each hash, the last source from which it has learnt anything.
    last_source: RangeMap<PartitionId>,
    pub cleaned: Vec<(HashRange, Offset)>,
    output: Option<Output>,
}

#[derive(Clone, Copy)]
enum Step {
    /// These four go through a partition's records from an offset on.
    Learn(Sealed, Offset),
    Recall(Sealed, Offset),
    Survey(Sealed, Offset),
    Filter(Sealed, Offset),
    /// Reads the ledgers at a partition's end.
    Consult(Sealed),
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
    pub fn new(
        round: &Round,
        (slots, deletes_files): (Slots, bool),
        (mut history, read_ledgers): (History, ReadLedgers),
        key_bytes: usize,
    ) -> Self {
        let drops_markers = history.has_spent_markers();
        let all = BTreeMap::from_iter(round.partitions().filter(|_| drops_markers).map(|it| (it.id, *it)));
        let surveying = all.values().map(|it| Step::Survey(*it, 0));
        // The round has all that comes before these, so it misses no abort's marker.
        let spent = round.targets.iter().rev().filter(|it| drops_markers && it.drops_tombstones_below > 0);
        let consulting = spent.filter_map(|it| it.members.last()).map(|it| Step::Consult(*it));
        let recalling = all.values().map(|it| Step::Recall(*it, 0));
        let learning = round.sources.iter().map(|&(source, from)| Step::Learn(source, from));
        let dirty: u64 = round.sources.iter().map(|(source, from)| source.ending.offset - from).sum();
        let most_keys = all.values().fold(dirty, |keys, it| keys.saturating_add(it.ending.offset));
        Self {
            occupied: std::mem::take(&mut history.occupied),
            judge: Judge::new(slots, Latest::new(most_keys, key_bytes), history),
            slots,
            deletes_files,
            only_fetches: round.only_fetches(),
            targets: round.targets.clone(),
            steps: surveying
                .chain(consulting)
                .chain(recalling)
                .chain(learning)
                .chain((0..round.targets.len()).map(Step::Open))
                .collect(),
            surveyed_below: drops_markers.then(RangeMap::default),
            is_survey_full: false,
            with_leftovers: BTreeSet::new(),
            read_ledgers,
            table: Vec::new(),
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
                Step::Learn(it, _) | Step::Recall(it, _)
                    if self.held_up.ranges_within(it.range).next().is_some() =>
                {
                    self.held_up.set(it.range, true)
                }
                Step::Recall(it, _) if !self.with_leftovers.contains(&it.id) => {}
                Step::Survey(it, _) | Step::Filter(it, _) if it.ending.bytes == 0 => {}
                Step::Learn(it, from)
                | Step::Recall(it, from)
                | Step::Survey(it, from)
                | Step::Filter(it, from) => {
                    if from < it.ending.offset {
                        return Some(Need::Read(Want::Records(it.id, it.ending, from)));
                    }
                }
                Step::Consult(it) if !self.judge.needs_ledgers_of(&it) => {}
                Step::Consult(it) => {
                    return Some(Need::Read(Want::Table(
                        it.id,
                        it.ending,
                        TableKind::Keys,
                        self.table.len(),
                    )));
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
        !self.only_fetches
            && target.members.len() == 1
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
            starts: Starts::new(self.slots, self.deletes_files || self.occupied.has_any_before(&first)),
            writer,
            drops_tombstones_below,
            has_changed: members.len() > 1 || self.only_fetches,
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
        if finished.as_ref().is_some_and(|(_, ending)| ending.bytes == 0) {
            self.occupied.on_emptied(&self.targets[target].members);
        }
        let file = finished.map(|(file, ending)| (self.targets[target].id(), file, ending));
        Ok(Closed { target, has_tombstones: output.has_tombstones, file })
    }

    /// Takes what it last asked to read. This blocks.
    pub fn take(&mut self, given: Given) -> Result<(), WriteError> {
        match (self.steps.pop_front(), given) {
            (Some(Step::Learn(source, from)), Given::Records(pages)) => self.learn(source, from, &pages),
            (Some(Step::Recall(member, from)), Given::Records(pages)) => self.recall(member, from, &pages),
            (Some(Step::Survey(source, from)), Given::Records(pages)) => self.survey(source, from, &pages),
            (Some(Step::Filter(member, from)), Given::Records(pages)) => {
                self.steps.push_front(Step::Filter(member, end_of(&pages, from)));
                let output = self.output.as_mut().expect("its target is open");
                records(&pages, from).try_for_each(|saved| output.filter(&self.judge, saved))?;
            }
            (Some(Step::Consult(member)), Given::Table(pieces)) if pieces.is_empty() => {
                let ledgers = (self.read_ledgers)(std::mem::take(&mut self.table).concat().into());
                self.judge.consult(&member, &ledgers);
            }
            (Some(step @ Step::Consult(_)), Given::Table(pieces)) => {
                self.table.extend(pieces);
                self.steps.push_front(step);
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

    /// It goes to the end even once it is full, or the first transaction might never be decided.
    fn survey(&mut self, source: Sealed, from: Offset, pages: &[Page]) {
        let mut obstacle = None;
        for saved in records(pages, from) {
            if !self.judge.survey(&saved) {
                obstacle.get_or_insert(saved.offset);
            }
            self.with_leftovers.extend(self.judge.is_leftover(&saved).then_some(source.id));
        }
        if !self.is_survey_full {
            self.surveyed_below
                .get_or_insert_default()
                .raise(source.range, obstacle.unwrap_or(end_of(pages, from)));
        }
        self.is_survey_full |= obstacle.is_some();
        self.steps.push_front(Step::Survey(source, end_of(pages, from)));
    }

    fn recall(&mut self, member: Sealed, from: Offset, pages: &[Page]) {
        let surveyed_below = self.surveyed_below.as_ref().map_or(0, |it| it.lowest(member.range));
        let obstacle = records(pages, from)
            .find(|it| self.judge.is_leftover(it) && (it.offset >= surveyed_below || !self.judge.recall(it)));
        let reached = obstacle.map_or(end_of(pages, from), |it| it.offset);
        self.judge.cover_leftovers(member.range, reached);
        self.last_source.set(member.range, member.id);
        self.steps.push_front(Step::Recall(member, reached));
        if obstacle.is_some() {
            self.held_up.set(member.range, true);
        }
    }
}

impl Output {
    fn filter(&mut self, judge: &Judge, saved: SavedRecord<'_>) -> Result<(), WriteError> {
        let verdict = judge.verdict(&saved, self.drops_tombstones_below);
        let verdict = self.starts.amend(&saved.record, verdict);
        self.has_changed |= verdict != Verdict::Keep;
        if verdict == Verdict::Drop && is_tombstone(&saved) && saved.record.transaction.is_some() {
            marks::reached("compaction dropped a commit marker");
        }
        let record = match verdict {
            Verdict::Drop => return Ok(()),
            Verdict::LeavePlaceholder => self.starts.placeholder_for(&saved.record),
            Verdict::Keep => saved.record,
            Verdict::KeepAsPlain => Record { transaction: None, ..saved.record },
        };
        let written = SavedRecord { record, ..saved };
        self.has_tombstones |= is_tombstone(&written);
        self.writer.push(&written)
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

#[cfg(test)]
mod tests;
