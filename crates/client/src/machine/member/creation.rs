//! Making the group, when a member finds that there is none.

use rand::Rng;
use tidelog_protocol::wire::{
    CallId, Earliest, GroupChange, GroupKey, GroupRequest, Nonce, Refusal, Request, Response,
};
use tidelog_protocol::{HashRange, Instant, Offset, PartitionId, RangeMap};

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
    /// It does not begin at the earliest record, so it may be beyond where a lost group was.
    may_skip: bool,
    follows_floor: bool,
    /// The partitions that were open when its start was found, if it [follows the floor](Earliest::open).
    open: Option<RangeMap<PartitionId>>,
    step: Option<(CallId, Step)>,
}

/// What is being asked. Each question has the place at which a new group begins.
#[derive(Debug)]
enum Step {
    /// Whether the group may have been lost. `seems_lost` is for a cluster that cannot say.
    Missing {
        start: RangeMap<Offset>,
        seems_lost: bool,
    },
    /// Whether that would have been lately.
    Lately(RangeMap<Offset>),
    Create,
}

impl Creation {
    pub fn new(stream: &str, start: Start, former: Option<Former>) -> Self {
        // An opening that knows the end refuses a checkpoint that is beyond it.
        let needs_end = former.is_some() || matches!(start, Start::Checkpoint(_));
        let (may_skip, follows_floor) = (start != Start::Earliest, start.follows_floor());
        let opening = Opening::new(stream, HashRange::ALL, Some(start), needs_end);
        Self { stream: stream.into(), opening, former, may_skip, follows_floor, open: None, step: None }
    }

    /// It gives when it next needs a turn, or `None` once the group exists.
    pub fn advance(
        &mut self,
        now: Instant,
        key: &GroupKey,
        endpoints: &mut Endpoints,
    ) -> Result<Option<Instant>, Error> {
        if let Some((call, _)) = self.step {
            let Some(answer) = endpoints.take_answer(call) else { return Ok(Some(Instant::NEVER)) };
            let (_, step) = self.step.take().expect("it has just been answered");
            match (step, answer) {
                (Step::Missing { start, seems_lost }, Err(missing @ Refusal::NotFound(_))) => {
                    let is_deleted = missing == key.as_deleted();
                    let may_be_lost = missing == key.as_perhaps_lost() || seems_lost && !is_deleted;
                    match self.former.take() {
                        Some(former) if may_be_lost => {
                            self.open = None;
                            self.create(key, former.committed, endpoints)
                        }
                        None if may_be_lost => {
                            let call = endpoints.call(Request::HasLatelyLostGroups(key.stream));
                            self.step = Some((call, Step::Lately(start)));
                        }
                        _ => self.create(key, start, endpoints),
                    }
                }
                (Step::Lately(start), Ok(Response::HasLatelyLostGroups(false))) => {
                    self.create(key, start, endpoints)
                }
                (Step::Lately(_), Ok(_)) => {
                    return Err(Error::GroupMayBeLost {
                        stream: self.stream.clone(),
                        group: key.name.clone(),
                    });
                }
                (_, answer) => return Ok(answer.map(|_| None)?),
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
            self.open = self.follows_floor.then_some(bounds.open);
            if self.may_skip {
                let call = endpoints.call(Request::Group(GroupRequest::Describe(key.clone())));
                let seems_lost = self.former.as_ref().is_some_and(|it| it.seems_lost(&bounds.end));
                self.step = Some((call, Step::Missing { start: bounds.start, seems_lost }));
            } else {
                self.create(key, bounds.start, endpoints);
            }
        }
        Ok(Some(self.opening.due()))
    }

    fn create(&mut self, key: &GroupKey, start: RangeMap<Offset>, endpoints: &mut Endpoints) {
        let creation = match self.open.take() {
            Some(open) => {
                GroupChange::CreateAtEarliest(Nonce(endpoints.random().random()), Earliest { start, open })
            }
            None => GroupChange::Create(start),
        };
        let create = GroupRequest::Change(key.clone(), creation);
        self.step = Some((endpoints.call_once(Request::Group(create)), Step::Create));
    }
}
