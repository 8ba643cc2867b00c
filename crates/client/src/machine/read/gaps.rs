//! Telling a reader when it passes offsets at which records may have been lost.
//!
//! A child starts where its parents ended. So a jump on the way into one is a gap, unless it is a merge's child whose other
//! parent was longer. Only the parent's ending tells the two apart, and a listing leaves out a parent that has nothing to read.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{HashRange, Instant, Offset, Partition, PartitionId};

use crate::machine::Endpoints;

const MAX_OPEN_CALLS: usize = 16;
/// Of jumps that wait to be asked about, and of gaps that wait to be taken.
const MAX_WAITING: usize = 4096;
/// A reader waits this long for an answer. A parent that has expired is asked of the metadata group, which may be down.
const PATIENCE: Duration = Duration::from_secs(2);

/// Offsets that a forced seal or a restore has left without records, and that a reader has gone past.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The keys' hashes.
    pub range: HashRange,
    /// Whatever they had saved here is lost.
    pub offsets: Range<Offset>,
}

#[derive(Debug)]
struct Jump {
    parent: PartitionId,
    is_only_parent: bool,
    over: Gap,
}

#[derive(Debug, Default)]
pub(super) struct Gaps {
    unasked: VecDeque<Jump>,
    open: Vec<(CallId, Jump)>,
    /// When the reader stops waiting for those, unless an answer comes.
    deadline: Option<Instant>,
    is_overdue: bool,
    found: Vec<Gap>,
}

impl Gaps {
    pub fn note(&mut self, gap: Gap) {
        self.found.extend((self.found.len() < MAX_WAITING).then_some(gap));
    }

    /// It is a gap if `parent` turns out to have left one.
    pub fn suspect(&mut self, parent: PartitionId, is_only_parent: bool, over: Gap) {
        let has_room = self.unasked.len() < MAX_WAITING;
        self.unasked.extend(has_room.then_some(Jump { parent, is_only_parent, over }));
    }

    pub fn take(&mut self) -> Vec<Gap> {
        std::mem::take(&mut self.found)
    }

    /// Takes its answers, asks its next questions, and says when it next needs a turn.
    pub fn turn(&mut self, now: Instant, stream: &str, endpoints: &mut Endpoints) -> Instant {
        for (call, jump) in std::mem::take(&mut self.open) {
            let Some(answer) = endpoints.take_answer(call) else {
                self.open.push((call, jump));
                continue;
            };
            self.deadline = None;
            if let Ok(Response::Partition(parent)) = answer {
                jump.judge(&parent.partition).into_iter().for_each(|gap| self.note(gap));
            }
        }
        while self.open.len() < MAX_OPEN_CALLS
            && let Some(jump) = self.unasked.pop_front()
        {
            self.open.push((endpoints.call(Request::Partition(stream.into(), jump.parent)), jump));
        }
        self.deadline = (!self.open.is_empty()).then(|| self.deadline.unwrap_or(now + PATIENCE));
        self.is_overdue = self.deadline.is_some_and(|it| it <= now);
        self.deadline.filter(|it| *it > now).unwrap_or(Instant::NEVER)
    }

    /// Whether the reader should wait for it. One that stopped beyond an open question would never be told.
    pub fn holds_the_reader(&self) -> bool {
        !self.is_overdue && (!self.unasked.is_empty() || !self.open.is_empty())
    }
}

impl Jump {
    fn judge(self, parent: &Partition) -> Option<Gap> {
        let (ending, Gap { range, offsets }) = (parent.ending?, self.over);
        // One that has been given up has no log at all.
        let has_lost = self.is_only_parent || ending.position.index == 0;
        let gap = Gap {
            range: range.intersection(parent.range)?,
            offsets: offsets.start.max(ending.offset)..offsets.end,
        };
        (has_lost && !gap.offsets.is_empty()).then_some(gap)
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { range, offsets: Range { start, end } } = self;
        write!(
            f,
            "a forced seal or a restore has left a gap in hashes {range}, from offset {start} up to {end}. Any records that \
             were saved there are lost, and that command said whether there may be any. Reading goes on after it"
        )
    }
}
