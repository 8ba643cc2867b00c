//! Knowing when a member that reads until the end may stop.

use std::time::Duration;

use tidelog_protocol::wire::{CallId, GroupKey, GroupRequest, GroupResponse, Request, Response};
use tidelog_protocol::{Checkpoint, Instant, Offset, RangeMap};

use crate::Error;
use crate::machine::read::Opening;
use crate::machine::{Endpoints, Start};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Watches for the whole group to get to an end. A member's own hashes are not enough, since it may
/// yet be given those of one that has died.
#[derive(Debug)]
pub(super) struct Finish {
    pub end: RangeMap<Offset>,
    pub is_reached: bool,
    call: Option<CallId>,
    look_at: Instant,
    /// For each place that it has started from beyond the end. The stream may have grown since, or the place is not its own.
    checks: Vec<Opening>,
}

impl Finish {
    pub fn new(end: RangeMap<Offset>) -> Self {
        Self { end, is_reached: false, call: None, look_at: Instant(0), checks: Vec::new() }
    }

    /// The member starts some hashes from `place`.
    pub fn on_started(&mut self, stream: &str, place: Checkpoint) {
        if place.next.within(place.range).any(|(run, next)| *next > self.end.lowest(run)) {
            self.checks.push(Opening::new(stream, place.range, Some(Start::Checkpoint(place)), true));
        }
    }

    pub fn is_checking(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Fails if such a place is beyond where the stream ends now too, and says when it next needs a turn.
    pub fn check(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Instant, Error> {
        for mut check in std::mem::take(&mut self.checks) {
            if check.advance(now, endpoints)?.is_none() {
                self.checks.push(check);
            }
        }
        Ok(self.checks.iter().map(Opening::due).min().unwrap_or(Instant::NEVER))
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
