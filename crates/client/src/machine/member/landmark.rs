//! Where a member has known its group to be, in case a restore loses the group.
//!
//! A restored cluster knows nothing of a group that is newer than its catalogue. To make that anew at the stream's end would
//! skip all that it had yet to read. So a member that would do so looks once at the commits of the whole group.

use tidelog_protocol::wire::{CallId, GroupKey, GroupRequest, GroupResponse, Request, Response};
use tidelog_protocol::{HashRange, Offset, RangeMap};

use crate::machine::Endpoints;

/// A restore makes offsets jump by more than this, and a forced seal by far less.
const RESTORE_JUMP: u64 = 1 << 39;

#[derive(Debug, Default)]
pub(super) struct Landmark {
    committed: Option<RangeMap<Offset>>,
    call: Option<CallId>,
}

impl Landmark {
    /// Call this whenever the group has answered a heartbeat.
    pub fn look(&mut self, key: &GroupKey, endpoints: &mut Endpoints) {
        if self.committed.is_none() && self.call.is_none() {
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
    pub fn take(&mut self, confirmed: &RangeMap<Offset>) -> Option<RangeMap<Offset>> {
        let mut committed = self.committed.take()?;
        confirmed.iter().for_each(|(range, next)| committed.raise(range, *next));
        Some(committed)
    }
}

/// Whether a stream that now ends at `end` has been restored since a group was at `committed`. Otherwise somebody has
/// deleted that group.
pub(super) fn is_restored_since(committed: &RangeMap<Offset>, end: &RangeMap<Offset>) -> bool {
    end.lowest(HashRange::ALL).saturating_sub(committed.lowest(HashRange::ALL)) >= RESTORE_JUMP
}
