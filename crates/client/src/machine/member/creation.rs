//! Making the group, when a member finds that there is none.

use tidelog_protocol::wire::{CallId, GroupChange, GroupKey, GroupRequest, Refusal, Request};
use tidelog_protocol::{HashRange, Instant, Offset, RangeMap};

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
    inquiry: Option<Inquiry>,
    call: Option<CallId>,
}

/// Asks whether a group that has gone was lost or deleted.
#[derive(Debug)]
struct Inquiry {
    call: CallId,
    /// For a cluster that cannot say.
    seems_lost: bool,
    if_lost: RangeMap<Offset>,
    if_deleted: RangeMap<Offset>,
}

impl Creation {
    pub fn new(stream: &str, start: Start, former: Option<Former>) -> Self {
        // An opening that knows the end refuses a checkpoint that is beyond it.
        let needs_end = former.is_some() || matches!(start, Start::Checkpoint(_));
        Self {
            stream: stream.into(),
            opening: Opening::new(stream, HashRange::ALL, Some(start), needs_end),
            former,
            inquiry: None,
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
        if let Some(inquiry) = self.inquiry.take() {
            match endpoints.take_answer(inquiry.call).map(|answer| answer.map_err(Error::from)) {
                None => self.inquiry = Some(inquiry),
                Some(Err(Error::Refused(missing @ Refusal::NotFound(_)))) => {
                    let is_deleted = missing == key.as_deleted();
                    let is_lost = missing == key.as_perhaps_lost() || inquiry.seems_lost && !is_deleted;
                    self.create(key, if is_lost { inquiry.if_lost } else { inquiry.if_deleted }, endpoints)
                }
                Some(other) => return other.map(|_| None),
            }
            return Ok(Some(Instant::NEVER));
        }
        let opened = self.opening.advance(now, endpoints).map_err(|error| match error {
            Error::Refused(Refusal::UnknownStream(_)) => Error::StreamDeleted(self.stream.clone()),
            other => other,
        });
        if let Some(bounds) = opened? {
            if bounds.stream.id != key.stream {
                return Err(Error::StreamDeleted(self.stream.clone()));
            }
            match self.former.take() {
                None => self.create(key, bounds.start, endpoints),
                Some(former) => {
                    let call = endpoints.call(Request::Group(GroupRequest::Describe(key.clone())));
                    let seems_lost = former.seems_lost(&bounds.end);
                    self.inquiry = Some(Inquiry {
                        call,
                        seems_lost,
                        if_lost: former.committed,
                        if_deleted: bounds.start,
                    });
                }
            }
        }
        Ok(Some(self.opening.due()))
    }

    fn create(&mut self, key: &GroupKey, start: RangeMap<Offset>, endpoints: &mut Endpoints) {
        let create = GroupRequest::Change(key.clone(), GroupChange::Create(start));
        self.call = Some(endpoints.call_once(Request::Group(create)));
    }
}
