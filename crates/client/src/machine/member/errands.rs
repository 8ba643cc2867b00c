//! What a member sometimes has to ask besides heartbeats.

use std::time::Duration;

use tidelog_protocol::wire::{
    CallId, GroupChange, GroupKey, GroupRequest, GroupResponse, Refusal, Request, Response,
};
use tidelog_protocol::{HashRange, Instant, Offset, RangeMap};

use crate::Error;
use crate::machine::read::Opening;
use crate::machine::{Home, Start};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);

/// Makes a group that does not exist. Of members that race to, the first chooses where it starts.
#[derive(Debug)]
pub(super) struct Founding {
    stream: String,
    opening: Opening,
    call: Option<CallId>,
}

impl Founding {
    pub fn new(stream: &str, start: Start) -> Self {
        Self {
            stream: stream.into(),
            opening: Opening::new(stream, HashRange::ALL, Some(start), false),
            call: None,
        }
    }

    /// It gives when it next needs a turn, or `None` once the group exists.
    pub fn advance(
        &mut self,
        now: Instant,
        key: &GroupKey,
        home: &mut Home,
    ) -> Result<Option<Instant>, Error> {
        if let Some(call) = self.call {
            return home
                .take_answer(call)
                .map_or(Ok(Some(Instant::NEVER)), |answer| Ok(answer.map(|_| None)?));
        }
        let opened = self.opening.advance(now, home).map_err(|error| match error {
            Error::Refused(Refusal::UnknownStream(_)) => Error::StreamDeleted(self.stream.clone()),
            other => other,
        });
        if let Some(bounds) = opened? {
            if bounds.stream.id != key.stream {
                return Err(Error::StreamDeleted(self.stream.clone()));
            }
            let create = GroupRequest::Change(key.clone(), GroupChange::Create(bounds.start));
            self.call = Some(home.call(Request::Group(create)));
        }
        Ok(Some(self.opening.due()))
    }
}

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
    pub fn watch(&mut self, now: Instant, key: &GroupKey, home: &mut Home) -> Result<Instant, Error> {
        if let Some(answer) = self.call.and_then(|call| home.take_answer(call)) {
            let Response::Group(GroupResponse::Description(group)) = answer? else {
                return Err(Error::Protocol);
            };
            self.is_reached = self.end.iter().all(|(range, end)| group.committed.lowest(range) >= *end);
            self.look_at = if self.is_reached { Instant::NEVER } else { now + BETWEEN_LOOKS };
            self.call = None;
        }
        if self.look_at <= now {
            self.call = Some(home.call(Request::Group(GroupRequest::Describe(key.clone()))));
            self.look_at = Instant::NEVER;
        }
        Ok(self.look_at)
    }
}
