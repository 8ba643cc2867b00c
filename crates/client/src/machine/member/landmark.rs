//! Where a member has known its group to be, in case a restore loses the group.
//!
//! A restored cluster knows nothing of a group that is newer than its catalogue. To make that anew at the stream's end, or at any start but the earliest, would
//! skip all that it had yet to read. So a member that would do so looks once at the commits of the whole group.

use tidelog_protocol::wire::{CallId, GroupKey, GroupRequest, GroupResponse, Request, Response};
use tidelog_protocol::{HashRange, Offset, RangeMap};

use crate::machine::Endpoints;
use crate::machine::read::strays::RESTORE_JUMP;

#[derive(Debug, Default)]
pub(super) struct Landmark {
    committed: Option<RangeMap<Offset>>,
    call: Option<CallId>,
    /// The member's when it looked, and its latest.
    fences: (u64, u64),
}

impl Landmark {
    /// Call this whenever the group has answered a heartbeat.
    pub fn look(&mut self, key: &GroupKey, fence: u64, endpoints: &mut Endpoints) {
        self.fences.1 = fence;
        if self.committed.is_none() && self.call.is_none() {
            self.fences.0 = fence;
            self.call = Some(endpoints.call(Request::Group(GroupRequest::Describe(key.clone()))));
        }
    }

    /// After a refusal it looks again at the next heartbeat.
    pub fn listen(&mut self, endpoints: &mut Endpoints) {
        if let Some(answer) = self.call.and_then(|call| endpoints.take_answer(call)) {
            self.call = None;
            if let Ok(Response::Group(GroupResponse::Description(group))) = answer {
                self.committed = Some(group.committed);
            }
        }
    }

    /// Forgets what it has seen of a group that is missing, and gives that, with what the member has had `confirmed`.
    pub fn take(&mut self, confirmed: &RangeMap<Offset>) -> Option<Former> {
        let mut committed = self.committed.take()?;
        // Fences jump as offsets do, so they tell of each restore after which the group has been seen.
        let (first, last) = self.fences;
        let least_end = committed.lowest(HashRange::ALL).saturating_add(last.saturating_sub(first));
        confirmed.iter().for_each(|(range, next)| committed.raise(range, *next));
        let reached = committed.iter().map(|(_, next)| *next).fold(least_end, Offset::max);
        Some(Former { committed, reached })
    }
}

/// A group that is missing.
#[derive(Debug)]
pub(super) struct Former {
    pub committed: RangeMap<Offset>,
    /// About how far offsets had got when it was last seen.
    reached: Offset,
}

impl Former {
    /// Whether a stream that now ends at `end` may have been restored since then. Below version 3 nothing else tells.
    pub fn seems_lost(&self, end: &RangeMap<Offset>) -> bool {
        end.lowest(HashRange::ALL).saturating_sub(self.reached) >= RESTORE_JUMP
    }
}
