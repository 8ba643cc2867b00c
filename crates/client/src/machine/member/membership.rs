//! One spell as a member of a group: its heartbeats, its lease, and what it has been assigned.
//!
//! One heartbeat is out at a time, and is repeated unchanged until it is answered. Each claims all that
//! the last answer granted. So whatever the member may be delivering, the coordinator shard has it as the owner,
//! unless it has dismissed the member, which it does only after the lease has run out.

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{
    self, Assignment, CallId, GroupChange, GroupKey, GroupRequest, GroupResponse, Heartbeat, LEASE, Probe,
    Request, Response, Tenure,
};
use tidelog_protocol::{HashRange, Instant, MemberId, Offset, RangeMap};

use super::lifeline::Lifeline;
use crate::Error;
use crate::machine::Endpoints;

/// An answer that the rest of the member must act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum News {
    /// The group has committed this progress.
    Accepted(Vec<(HashRange, Offset)>),
    NoSuchGroup,
    Dismissed {
        cleanly: bool,
    },
}

#[derive(Debug)]
pub(super) struct Membership {
    id: MemberId,
    pub lifeline: Lifeline,
    tenure: Tenure,
    last_sent: u64,
    last_answered: u64,
    out: Option<Sent>,
    heartbeat_at: Instant,
    lease_until: Instant,
    assignment: Option<Assignment>,
    /// The hashes of `assignment`.
    assigned: RangeMap<bool>,
    /// The hashes that it has read, and is not known to have let go of. Its progress is told for these.
    read: RangeMap<bool>,
}

#[derive(Debug)]
struct Sent {
    call: CallId,
    at: Instant,
    holding: RangeMap<bool>,
    progress: Vec<(HashRange, Offset)>,
}

impl Membership {
    pub fn new(label: &str, endpoints: &mut Endpoints) -> Self {
        Self {
            id: MemberId::random(endpoints.random()),
            lifeline: Lifeline::default(),
            tenure: Tenure::Joining(label.into()),
            last_sent: 0,
            last_answered: 0,
            out: None,
            heartbeat_at: Instant(0),
            lease_until: Instant(0),
            assignment: None,
            assigned: RangeMap::default(),
            read: RangeMap::default(),
        }
    }

    pub fn assignment(&self) -> Option<&Assignment> {
        self.assignment.as_ref()
    }

    pub fn assigned(&self) -> &RangeMap<bool> {
        &self.assigned
    }

    pub fn has_lease(&self, now: Instant) -> bool {
        now < self.lease_until && self.lifeline.allows_delivery(now)
    }

    /// Where to take up `range`. Hashes that came back before they were let go of may have been
    /// `processed` beyond the group's commit.
    pub fn starting_offsets(&self, range: HashRange, processed: &RangeMap<Offset>) -> RangeMap<Offset> {
        let committed = self.assignment.iter().flat_map(|assignment| assignment.ranges.iter().copied());
        let read = self.read.ranges().flat_map(|read| processed.within(read)).map(|(run, next)| (run, *next));
        let mut offsets = RangeMap::default();
        for (run, next) in committed.chain(read) {
            run.intersection(range).into_iter().for_each(|run| offsets.raise(run, next));
        }
        offsets
    }

    pub fn on_reading(&mut self, range: HashRange) {
        self.read.set(range, true);
    }

    /// Brings the next heartbeat forward, and gives its number.
    pub fn heartbeat_soon(&mut self) -> u64 {
        self.heartbeat_at = Instant(0);
        self.last_sent + 1
    }

    pub fn is_answered(&self, seq: u64) -> bool {
        self.last_answered >= seq
    }

    /// When the next heartbeat should be sent.
    pub fn due(&self) -> Instant {
        if self.out.is_some() { Instant::NEVER } else { self.heartbeat_at }
    }

    /// Gives the lifeline its turn, and has the group told at once if it has become sound or ceased to be.
    pub fn tend_lifeline(
        &mut self,
        now: Instant,
        key: &GroupKey,
        processed: &RangeMap<Offset>,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Instant {
        let probe = |number| Probe {
            lifeline: wire::Lifeline { member: self.id, number },
            progress: progress(&self.read, processed),
        };
        let due = self.lifeline.turn(now, key, probe, endpoints, net);
        if self.lifeline.has_news() {
            self.heartbeat_soon();
        }
        due
    }

    /// Sends a heartbeat, which holds on to the assignment and to whatever else is `in_use`.
    pub fn send_heartbeat(
        &mut self,
        now: Instant,
        key: &GroupKey,
        in_use: impl Iterator<Item = HashRange>,
        processed: &RangeMap<Offset>,
        leaving: bool,
        endpoints: &mut Endpoints,
    ) {
        let holding: RangeMap<bool> = self.assigned.ranges().chain(in_use).collect();
        let progress = progress(&self.read, processed);
        self.last_sent += 1;
        let heartbeat = Heartbeat {
            member: self.id,
            tenure: self.tenure.clone(),
            seq: self.last_sent,
            progress: progress.clone(),
            holding: holding.clone(),
            lifeline: self.lifeline.offer(),
            leaving,
        };
        let call = endpoints
            .call(Request::Group(GroupRequest::Change(key.clone(), GroupChange::Heartbeat(heartbeat))));
        (self.out, self.heartbeat_at) = (Some(Sent { call, at: now, holding, progress }), Instant::NEVER);
    }

    /// Takes the answer to its heartbeat, if that has come.
    pub fn listen(&mut self, endpoints: &mut Endpoints) -> Result<Option<News>, Error> {
        let answer = self.out.as_ref().and_then(|sent| endpoints.take_answer(sent.call));
        let (Some(sent), Some(answer)) = (self.out.take_if(|_| answer.is_some()), answer) else {
            return Ok(None);
        };
        let assignment = match answer? {
            Response::Group(GroupResponse::Assigned(assignment)) => assignment,
            Response::Group(GroupResponse::Dismissed { cleanly }) => {
                self.lease_until = Instant(0);
                return Ok(Some(News::Dismissed { cleanly }));
            }
            Response::Group(GroupResponse::Missing) => return Ok(Some(News::NoSuchGroup)),
            _ => return Err(Error::Protocol),
        };
        (self.tenure, self.last_answered) = (Tenure::Since(assignment.since), self.last_sent);
        self.lease_until = sent.at + LEASE;
        self.lifeline.on_heartbeat_answered(sent.at);
        self.heartbeat_at = self.heartbeat_at.min(sent.at + assignment.next_heartbeat_in);
        self.read = sent.holding.ranges().flat_map(|range| self.read.ranges_within(range)).collect();
        self.assigned = assignment.ranges.iter().map(|(range, _)| *range).collect();
        self.assignment = Some(assignment);
        Ok(Some(News::Accepted(sent.progress)))
    }
}

fn progress(read: &RangeMap<bool>, processed: &RangeMap<Offset>) -> Vec<(HashRange, Offset)> {
    read.ranges().flat_map(|range| processed.within(range)).map(|(range, next)| (range, *next)).collect()
}
