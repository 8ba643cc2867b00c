//! Making the group, when a member finds that there is none.

use tidelog_protocol::wire::{CallId, GroupChange, GroupKey, GroupRequest, Refusal, Request};
use tidelog_protocol::{HashRange, Instant};

use super::landmark::Former;
use crate::Error;
use crate::machine::read::Opening;
use crate::machine::{Endpoints, Start};

/// Makes a group that does not exist. Of members that race to, the first chooses where it starts.
#[derive(Debug)]
pub(super) struct Creation {
    stream: String,
    opening: Opening,
    /// Where the group was, if this member has seen it.
    former: Option<Former>,
    call: Option<CallId>,
}

impl Creation {
    pub fn new(stream: &str, start: Start, former: Option<Former>) -> Self {
        Self {
            stream: stream.into(),
            opening: Opening::new(stream, HashRange::ALL, Some(start), false),
            former,
            call: None,
        }
    }

    /// It gives when it next needs a turn, or `None` once the group exists.
    pub fn advance(
        &mut self,
        now: Instant,
        key: &GroupKey,
        endpoints: &mut Endpoints,
    ) -> Result<Option<Instant>, Error> {
        if let Some(call) = self.call {
            return endpoints
                .take_answer(call)
                .map_or(Ok(Some(Instant::NEVER)), |answer| Ok(answer.map(|_| None)?));
        }
        let opened = self.opening.advance(now, endpoints).map_err(|error| match error {
            Error::Refused(Refusal::UnknownStream(_)) => Error::StreamDeleted(self.stream.clone()),
            other => other,
        });
        if let Some(bounds) = opened? {
            if bounds.stream.id != key.stream {
                return Err(Error::StreamDeleted(self.stream.clone()));
            }
            let former = self.former.take().filter(|former| former.is_lost(&bounds.start));
            let create = GroupRequest::Change(
                key.clone(),
                GroupChange::Create(former.map_or(bounds.start, |it| it.committed)),
            );
            self.call = Some(endpoints.call(Request::Group(create)));
        }
        Ok(Some(self.opening.due()))
    }
}
