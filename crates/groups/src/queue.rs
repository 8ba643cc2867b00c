//! Steps that wait for the log, in a line for each stream. Rights go by stream, so this is what keeps one
//! stream's readers from delaying another's. Kafka's groups span streams, and have a line for each tenant.
//!
//! Work is counted in runs of hashes. A request's own are plain to see, but a short one may also walk, and be answered
//! with, every run that its member owns. Members own different hashes, so an entry that has one heartbeat of each walks
//! each run once.

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::wire::{Call, GroupChange, GroupRequest};
use tidelog_protocol::{StreamId, codec};

use crate::shard::{BYTES_PER_RUN, CoordinatorShard, Step};
use crate::tenants::{Tenant, tenant_of};

pub(crate) const MAX_ENTRY_WEIGHT: usize = 1 << 15;
const MAX_LINE_WEIGHT: usize = 1 << 18;
const MAX_WEIGHT: usize = 2 * MAX_LINE_WEIGHT;
/// A line may have this much however many there are, and however full.
const LEAST_SHARE: usize = 512;
/// What a step weighs however little it names.
const STEP_WEIGHT: usize = 4;

/// A step, and whom to answer.
pub(crate) type Waiting = (Option<Call>, Step);

#[derive(Debug, Default)]
pub(crate) struct Queue {
    lines: BTreeMap<LineId, Line>,
    /// The lines, in the order in which they will be served.
    turns: VecDeque<LineId>,
    weight: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LineId {
    /// For steps that are about no one group.
    Other,
    Stream(StreamId),
    Kafka(Tenant),
}

#[derive(Debug, Default)]
struct Line {
    steps: VecDeque<Waiting>,
    weight: usize,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Waiting> {
        self.lines.values().flat_map(|line| &line.steps)
    }

    /// A queue that others have filled still gives each line a share. Those fall faster than lines come, so they add up to
    /// about as much again.
    pub fn has_room_for(&self, step: &Step) -> bool {
        let (line, lines) = (self.lines.get(&line_of(step)).map_or(0, |it| it.weight), self.lines.len() + 1);
        let share = LEAST_SHARE.max(MAX_LINE_WEIGHT / (lines * lines.isqrt()));
        line < MAX_LINE_WEIGHT && self.weight < MAX_WEIGHT || line + weight(step) <= share
    }

    pub fn push(&mut self, call: Option<Call>, step: Step) {
        let line = self.lines.entry(line_of(&step)).or_insert_with_key(|id| {
            self.turns.push_back(*id);
            Line::default()
        });
        line.weight += weight(&step);
        self.weight += weight(&step);
        line.steps.push_back((call, step));
    }

    /// The steps of the next entry, in which each line has an equal part, and what they cost.
    pub fn take_entry(&mut self, shard: &CoordinatorShard) -> (Vec<Waiting>, usize) {
        let (mut entry, mut cost, lines) = (Vec::new(), 0, self.turns.len());
        for _ in 0..lines {
            let Some(id) = self.turns.pop_front_if(|_| cost < MAX_ENTRY_WEIGHT) else { break };
            let mut line = self.lines.remove(&id).expect("each turn has its line");
            self.weight -= line.weight;
            cost += line.take(MAX_ENTRY_WEIGHT.div_ceil(lines), shard, &mut entry);
            self.weight += line.weight;
            if !line.steps.is_empty() {
                self.lines.insert(id, line);
                self.turns.push_back(id);
            }
        }
        (entry, cost)
    }
}

impl Line {
    /// Moves steps to `entry` until they cost `limit`, and says what they do cost.
    fn take(&mut self, limit: usize, shard: &CoordinatorShard, entry: &mut Vec<Waiting>) -> usize {
        let (mut cost, mut named, mut describes, mut latest) = (0, 0, 0, BTreeMap::new());
        // Answers are made once the whole entry is applied. So a description has the runs that any step of it makes,
        // even a later one, and a step that would swell those before it too much waits for the next entry.
        let swelling = |step: &Step, describes: usize| describes * (weight(step) - STEP_WEIGHT);
        while let Some((call, step)) =
            self.steps.pop_front_if(|(_, it)| cost + swelling(it, describes) < limit)
        {
            self.weight -= weight(&step);
            cost += weight(&step) + shard.overhead_of(&step) + swelling(&step, describes);
            named += weight(&step) - STEP_WEIGHT;
            match &step {
                Step::Request(GroupRequest::Describe(_)) => (cost, describes) = (cost + named, describes + 1),
                Step::Request(GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat))) => {
                    let first = (entry.len(), heartbeat.seq);
                    let (place, seq) = latest.entry((heartbeat.member, key.clone())).or_insert(first);
                    if *place < entry.len() {
                        // A member acts only on the answer to its latest heartbeat, so the others may be lost.
                        if heartbeat.seq >= *seq {
                            *seq = heartbeat.seq;
                            entry[*place] = (call, step);
                        }
                        continue;
                    }
                }
                _ => {}
            }
            entry.push((call, step));
        }
        cost
    }
}

fn line_of(step: &Step) -> LineId {
    match step {
        Step::Request(GroupRequest::Kafka(_, rights, _) | GroupRequest::ListKafka(_, rights)) => {
            LineId::Kafka(tenant_of(rights))
        }
        Step::Request(GroupRequest::Transaction(request)) => LineId::Kafka(tenant_of(&request.rights)),
        _ => step.subject().0.map_or(LineId::Other, |key| LineId::Stream(key.stream)),
    }
}

fn weight(step: &Step) -> usize {
    STEP_WEIGHT + if let Step::Request(request) = step { ranges_in(request) } else { 0 }
}

pub(crate) fn ranges_in(request: &GroupRequest) -> usize {
    let change = match request {
        GroupRequest::Change(_, change) => change,
        GroupRequest::List(_) | GroupRequest::Describe(_) => return 0,
        GroupRequest::ListKafka(..) | GroupRequest::Kafka(..) | GroupRequest::Transaction(_) => {
            return codec::encoded_bytes(request) / BYTES_PER_RUN;
        }
    };
    match change {
        GroupChange::Heartbeat(heartbeat) => heartbeat.progress.len() + heartbeat.holding.run_count(),
        GroupChange::Create(start) | GroupChange::CreateOnce(_, start) | GroupChange::Reset(_, start) => {
            start.run_count()
        }
        GroupChange::CreateAtEarliest(_, it)
        | GroupChange::ResetToEarliest(_, it)
        | GroupChange::DatedToEarliest(_, _, it) => it.start.run_count() + it.open.run_count(),
        GroupChange::Dated { start, .. } => start.as_ref().map_or(0, |it| it.run_count()),
        GroupChange::LifelineClosed { probe, .. } => probe.progress.len(),
        GroupChange::Delete(_) | GroupChange::Skip(..) | GroupChange::ConnectionClosed(_) => 0,
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::GroupKey;

    use super::*;

    #[test]
    fn lines_that_have_filled_the_queue_shut_no_other_out() {
        let step = |stream| {
            Step::Request(GroupRequest::Describe(GroupKey {
                stream: StreamId(stream),
                name: "billing".into(),
            }))
        };
        let mut queue = Queue::default();
        for stream in 0..100 {
            assert!(queue.has_room_for(&step(stream)), "stream {stream} is shut out");
            while queue.has_room_for(&step(stream)) {
                queue.push(None, step(stream));
            }
        }
        assert!(queue.weight < 2 * MAX_WEIGHT);
    }
}
