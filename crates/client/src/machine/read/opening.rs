//! What has to be known before reading begins: which stream a name means, and where it starts and ends.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{CallId, End, LineagePage, Refusal, Request, Response, Routes};
use tidelog_protocol::{
    Anchor, Checkpoint, HashRange, Instant, Offset, PartitionId, RangeMap, Stream, StreamId, Trail, marks,
};

use super::Start;
use super::proof::{Proof, Verdict};
use crate::Error;
use crate::machine::{Answer, Endpoints};

const MAX_OPEN_CALLS: usize = 64;

/// The bounds of a read.
#[derive(Clone, Debug)]
pub(crate) struct Bounds {
    pub stream: Stream,
    /// Where to begin, if that was asked for.
    pub start: RangeMap<Offset>,
    /// What is known of the history before that.
    pub trail: Trail,
    /// Above every record that was saved before the opening began, if that was asked for.
    pub end: RangeMap<Offset>,
    /// The partitions that were open, as far as the entry node knew.
    pub open: RangeMap<PartitionId>,
}

/// Finds the [`Bounds`] of a read.
#[derive(Debug)]
pub(crate) struct Opening {
    name: String,
    range: HashRange,
    start: Option<Start>,
    needs_end: bool,
    /// It is asked for last. Until a leader has answered, the entry node may be of a history that has deleted more.
    needs_floor: bool,
    bounds: Option<Bounds>,
    resolve_at: Instant,
    open: Vec<(CallId, Question)>,
    to_ask: BTreeMap<PartitionId, HashRange>,
    asked: BTreeSet<PartitionId>,
    proof: Option<Proof>,
    /// The stream in `bounds` has been deleted, and nothing of it has been read. The name may mean another by now.
    is_outdated: bool,
    /// The latest stream that the name has been said to mean.
    latest: Option<StreamId>,
}

#[derive(Clone, Copy, Debug)]
enum Question {
    Stream,
    StreamAfresh,
    Floor,
    EndOf(HashRange),
}

impl Opening {
    pub fn new(name: &str, range: HashRange, start: Option<Start>, needs_end: bool) -> Self {
        let needs_end = needs_end || start == Some(Start::Latest);
        Self {
            name: name.into(),
            range,
            start,
            needs_end,
            needs_floor: false,
            bounds: None,
            resolve_at: Instant(0),
            open: Vec::new(),
            to_ask: BTreeMap::new(),
            asked: BTreeSet::new(),
            proof: None,
            is_outdated: false,
            latest: None,
        }
    }

    /// When it needs a turn even if no answer comes.
    pub fn due(&self) -> Instant {
        self.proof.as_ref().map_or(self.resolve_at, Proof::due)
    }

    /// Takes its answers and asks its next questions. It gives the bounds once, when all are answered.
    pub fn advance(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Option<Bounds>, Error> {
        for (call, question) in std::mem::take(&mut self.open) {
            match endpoints.take_answer(call) {
                Some(answer) => self.on_answer(now, question, answer, endpoints)?,
                None => self.open.push((call, question)),
            }
        }
        if std::mem::take(&mut self.is_outdated) {
            self.begin_again(now, endpoints);
        }
        self.advance_proof(now, endpoints)?;
        if self.resolve_at <= now {
            self.resolve_at = Instant::NEVER;
            self.open.push((endpoints.call(Request::Resolve(self.name.clone())), Question::Stream));
        }
        while self.open.len() < MAX_OPEN_CALLS
            && let Some((partition, range)) = self.to_ask.pop_first()
        {
            self.asked.insert(partition);
            self.open.push((endpoints.call(Request::End(partition)), Question::EndOf(range)));
        }
        let is_done = self.open.is_empty() && self.proof.is_none() && self.resolve_at == Instant::NEVER;
        if let Some(bounds) = self.bounds.as_ref().filter(|_| is_done && self.needs_floor) {
            let (from, after) =
                (Checkpoint::origin(bounds.stream.id, self.range), LineagePage::ONLY_THE_EARLIEST);
            self.open.push((endpoints.call(Request::Lineage { from, after }), Question::Floor));
            self.needs_floor = false;
            return Ok(None);
        }
        let mut bounds = self.bounds.take_if(|_| is_done);
        if let (Some(bounds), Some(Start::Latest)) = (&mut bounds, &self.start) {
            bounds.start = bounds.end.clone();
        }
        if let Some(Bounds { start, end, .. }) = bounds.as_ref().filter(|_| self.needs_end) {
            let mut runs =
                end.within(self.range).flat_map(|(run, end)| start.within(run).map(move |it| (it, *end)));
            let is_given = matches!(self.start, Some(Start::Checkpoint(_)));
            if let Some(((range, &next), end)) = runs.find(|((_, next), end)| is_given && *next > end) {
                return Err(Error::BeyondEnd { range, next, end });
            }
        }
        Ok(bounds)
    }

    fn begin_again(&mut self, now: Instant, endpoints: &mut Endpoints) {
        marks::reached("reader began again, since its stream was deleted while it opened");
        self.open.drain(..).for_each(|(call, _)| endpoints.cancel(call));
        self.proof.take().into_iter().for_each(|mut proof| proof.cancel(endpoints));
        (self.bounds, self.to_ask, self.asked) = Default::default();
        self.resolve_at = now + RETRY;
    }

    fn advance_proof(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<(), Error> {
        let Some(proof) = &mut self.proof else { return Ok(()) };
        let Some(verdict) = proof.advance(now, endpoints)? else { return Ok(()) };
        self.proof = None;
        if let Verdict::Named(named, routes) = verdict
            && self.bounds.take_if(|bounds| bounds.stream.id != named.id).is_some()
        {
            marks::reached("reader was given a deleted stream, and found the new one");
            self.open.drain(..).for_each(|(call, _)| endpoints.cancel(call));
            self.on_stream(*named, &routes, endpoints)?;
        }
        Ok(())
    }

    /// A checkpoint says which stream it means, and an end can be found only in one that is alive.
    fn needs_proof(&self) -> bool {
        !self.needs_end && !matches!(self.start, Some(Start::Checkpoint(_)))
    }

    fn on_answer(
        &mut self,
        now: Instant,
        question: Question,
        answer: Answer,
        endpoints: &mut Endpoints,
    ) -> Result<(), Error> {
        let is_stale =
            matches!(&answer, Ok(Response::Resolve(stream, _)) if self.knows_of_newer_than(stream));
        if let Ok(Response::Resolve(stream, _)) = &answer {
            self.latest = self.latest.max(Some(stream.id));
        }
        let is_by_name = !matches!(self.start, Some(Start::Checkpoint(_)));
        match (question, answer, &mut self.bounds) {
            (_, Ok(Response::Resolve(stream, _)), Some(bounds))
                if is_by_name && stream.id > bounds.stream.id =>
            {
                self.is_outdated = true
            }
            (Question::Floor, Err(Refusal::UnknownStream(_) | Refusal::NotFound(_)), _) => {
                self.is_outdated = true
            }
            (Question::Stream, ..) if is_stale => {
                marks::reached("reader doubted a stale name");
                self.open.push((
                    endpoints.call(Request::ResolveAfresh(self.name.clone())),
                    Question::StreamAfresh,
                ));
            }
            (Question::Stream | Question::StreamAfresh, Ok(Response::Resolve(stream, routes)), _) => {
                self.on_stream(stream, &routes, endpoints)?;
                if self.needs_proof() {
                    self.proof = Some(Proof::begin(now, (&self.name, self.range), &routes, endpoints));
                }
                routes.partitions.into_iter().for_each(|(range, partition)| self.want_end(partition, range));
            }
            (Question::Floor, Ok(Response::Lineage(page)), Some(bounds)) => bounds.start = page.floor,
            (Question::EndOf(range), Ok(Response::End(End::Open(end, saved_at))), Some(bounds)) => {
                let last = Anchor::new(end, saved_at);
                if bounds.trail.anchors().within(range).any(|(_, anchor)| anchor.contradicts(last)) {
                    return Err(Error::OtherHistory { range, below: end });
                }
                if self.start == Some(Start::Latest) {
                    bounds.trail.note_anchor(range, last);
                }
                bounds.end.raise(range, end)
            }
            (Question::EndOf(_), Ok(Response::End(End::Sealed(succession))), _) => {
                marks::reached("reader chased the end through a seal");
                for child in succession.children {
                    self.want_end(child.partition.id, child.partition.range);
                }
            }
            (Question::EndOf(_), Err(Refusal::NotFound(_)), _) => {
                self.asked.clear();
                // The node's map is behind.
                self.resolve_at = now + RETRY * 2;
            }
            (_, Err(refusal), _) => return Err(refusal.into()),
            _ => return Err(Error::Protocol),
        }
        Ok(())
    }

    /// If so, the name may have been deleted and made again, and the node may not have heard yet.
    fn knows_of_newer_than(&self, stream: &Stream) -> bool {
        let by_checkpoint = matches!(&self.start, Some(Start::Checkpoint(from)) if from.stream > stream.id);
        by_checkpoint || self.latest > Some(stream.id)
    }

    fn on_stream(&mut self, stream: Stream, routes: &Routes, endpoints: &mut Endpoints) -> Result<(), Error> {
        if let Some(bounds) = &self.bounds {
            let is_same = bounds.stream.id == stream.id;
            return if is_same { Ok(()) } else { Err(Error::StreamDeleted(stream.name)) };
        }
        self.latest = self.latest.max(Some(stream.id));
        let (mut start, mut open, mut trail) = (RangeMap::default(), RangeMap::default(), Trail::default());
        routes.partitions.iter().for_each(|(range, partition)| open.set(*range, *partition));
        match &self.start {
            Some(Start::Checkpoint(checkpoint)) => {
                start = offsets_of(checkpoint, &stream, self.range)?;
                trail = checkpoint.trail.clone();
                endpoints.check_descent(checkpoint)?;
            }
            Some(Start::Earliest) => self.needs_floor = true,
            Some(Start::Latest) | None => {}
        }
        self.bounds = Some(Bounds { stream, start, trail, end: RangeMap::default(), open });
        Ok(())
    }

    fn want_end(&mut self, partition: PartitionId, range: HashRange) {
        if let Some(range) = range.intersection(self.range)
            && self.needs_end
            && !self.asked.contains(&partition)
        {
            self.to_ask.insert(partition, range);
        }
    }
}

/// The offsets of a checkpoint, if it was taken of just this stream and range.
fn offsets_of(checkpoint: &Checkpoint, stream: &Stream, range: HashRange) -> Result<RangeMap<Offset>, Error> {
    if !checkpoint.is_of(stream) {
        Err(Error::OtherStream(stream.name.clone()))
    } else if checkpoint.range != range {
        Err(Error::OtherRange { checkpoint: checkpoint.range, asked: range })
    } else {
        Ok(checkpoint.next.clone())
    }
}
