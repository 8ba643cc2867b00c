//! Knowing when a member that reads until the end may stop.

use std::time::Duration;

use tidelog_protocol::wire::{CallId, GroupKey, GroupRequest, GroupResponse, Request, Response};
use tidelog_protocol::{Instant, Offset, RangeMap};

use crate::Error;
use crate::machine::Endpoints;

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Watches for the whole group to get to an end. A member's own hashes are not enough, since it may
/// yet be given those of one that has died.
#[derive(Debug)]
pub(super) struct Finish {
    pub end: RangeMap<Offset>,
    pub is_reached: bool,
    call: Option<CallId>,
    look_at: Instant,
}

impl Finish {
    pub fn new(end: RangeMap<Offset>) -> Self {
        Self { end, is_reached: false, call: None, look_at: Instant(0) }
    }

    /// Looks at the group's commits now and then, and says when it next needs to.
    pub fn watch(
        &mut self,
        now: Instant,
        key: &GroupKey,
        endpoints: &mut Endpoints,
    ) -> Result<Instant, Error> {
        if let Some(answer) = self.call.and_then(|call| endpoints.take_answer(call)) {
            let Response::Group(GroupResponse::Description(group)) = answer? else {
                return Err(Error::Protocol);
            };
            self.is_reached = self.end.iter().all(|(range, end)| group.committed.lowest(range) >= *end);
            self.look_at = if self.is_reached { Instant::NEVER } else { now + BETWEEN_LOOKS };
            self.call = None;
        }
        if self.look_at <= now {
            self.call = Some(endpoints.call(Request::Group(GroupRequest::Describe(key.clone()))));
            self.look_at = Instant::NEVER;
        }
        Ok(self.look_at)
    }
}
