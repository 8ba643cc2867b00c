//! Turns requests into log entries, and silence into expiry.
//!
//! Every request goes through the log, even a heartbeat that changes nothing. So a deposed leader can
//! renew nobody's lease, and a new one needs no more than to start every member's timer afresh: any
//! lease that is running was asked for before that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::timing::{ACK_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{
    Call, GroupChange, GroupKey, GroupRequest, GroupResponse, LEASE, MAX_NAME_BYTES, Refusal, Shards, Tenure,
};
use tidelog_protocol::{FastMap, Instant, MemberId, StreamId, marks};

use crate::queue::{MAX_ENTRY_WEIGHT, Queue, ranges_in};
use crate::shard::{Command, CoordinatorShard, Effect, Step};

/// The lease, and some slack for clocks that run at different rates.
const EXPIRE_AFTER: Duration = LEASE.saturating_add(Duration::from_secs(1));
/// However many members there are, the log gets at most one entry in this time.
const BETWEEN_ENTRIES: Duration = Duration::from_millis(20);
/// When there are no members, only deleted streams are looked for.
const BETWEEN_IDLE_CHECKS: Duration = Duration::from_secs(5);

/// What the coordinator needs done.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Propose this. It must be the next command that is applied, unless leadership is lost.
    Propose(Command),
    /// Answer a call.
    Reply(Call, Result<GroupResponse, Refusal>),
}

/// Serves one shard, on its leader. It is made anew at each election, once all earlier entries are
/// applied, and dropped when leadership is lost.
#[derive(Debug)]
pub struct Coordinator {
    shards: Shards,
    waiting: Queue,
    /// The calls that go with the steps of the command that has been proposed and not applied.
    proposed: Option<Vec<Option<Call>>>,
    propose_from: Instant,
    /// What `propose_from` was before the last proposal.
    earlier_propose_from: Instant,
    last_heard: BTreeMap<GroupKey, FastMap<MemberId, Instant>>,
    check_at: Instant,
}

impl Coordinator {
    /// Takes charge of `shard`, which is one of `shards`.
    pub fn new(now: Instant, shard: &CoordinatorShard, shards: Shards) -> Self {
        let mut last_heard = BTreeMap::<_, FastMap<_, _>>::new();
        for (key, member) in shard.members() {
            last_heard.entry(key.clone()).or_default().insert(member, now);
        }
        Self {
            shards,
            waiting: Queue::default(),
            proposed: None,
            propose_from: now,
            earlier_propose_from: now,
            last_heard,
            check_at: now,
        }
    }

    /// Takes a request. It is answered once it has been through the log.
    pub fn on_request(&mut self, now: Instant, call: Call, request: GroupRequest, orders: &mut Vec<Order>) {
        if let Err(refusal) = self.vet(&request) {
            return orders.push(Order::Reply(call, Err(refusal)));
        }
        if let GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) = &request {
            if self.last_heard.is_empty() {
                self.check_at = self.check_at.min(now + ACK_TIMEOUT);
            }
            self.last_heard.entry(key.clone()).or_default().insert(heartbeat.member, now);
        }
        // A member that is turned away has still been heard, and must not be expelled for it.
        let step = Step::Request(request);
        if !self.waiting.has_room_for(&step) {
            let busy = Refusal::Unavailable("the groups' coordinator is busy".into());
            return orders.push(Order::Reply(call, Err(busy)));
        }
        self.waiting.push(Some(call), step);
    }

    /// Whether commands are taking so long that a new request's caller should be told to wait.
    pub fn is_held_up(&self, now: Instant) -> bool {
        self.proposed.is_some() && now - self.earlier_propose_from >= ACK_TIMEOUT
    }

    /// The command that it proposed has just been applied to `shard`.
    pub fn on_applied(
        &mut self,
        shard: &CoordinatorShard,
        command: &Command,
        mut effect: Effect,
        orders: &mut Vec<Order>,
    ) {
        let calls = self.proposed.take().unwrap_or_default();
        for (number, (call, step)) in calls.into_iter().zip(&command.0).enumerate() {
            let (Some(call), Step::Request(request)) = (call, step) else { continue };
            if let GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) = request
                && heartbeat.leaving
            {
                self.last_heard.get_mut(key).map(|members| members.remove(&heartbeat.member));
            }
            let answer = effect.0.remove(&number).map_or_else(|| shard.answer(request, self.shards), Err);
            orders.push(Order::Reply(call, answer));
        }
    }

    /// Does what is due, and says when something next is. `is_deleted` must say so only of a stream that
    /// certainly is, and not of one that the node has yet to hear of.
    pub fn turn(
        &mut self,
        now: Instant,
        shard: &CoordinatorShard,
        is_deleted: impl Fn(StreamId) -> bool,
        orders: &mut Vec<Order>,
    ) -> Instant {
        if self.check_at <= now {
            self.expire_quiet_members(now);
            if self.proposed.is_none() {
                let streams: BTreeSet<_> = shard.groups().map(|(key, _)| key.stream).collect();
                streams
                    .into_iter()
                    .filter(|id| is_deleted(*id))
                    .for_each(|id| self.waiting.push(None, Step::Forget(id)));
            }
            self.check_at = now + if self.last_heard.is_empty() { BETWEEN_IDLE_CHECKS } else { ACK_TIMEOUT };
        }
        if self.proposed.is_some() || self.waiting.is_empty() {
            return self.check_at;
        }
        if self.propose_from > now {
            return self.check_at.min(self.propose_from);
        }
        self.earlier_propose_from = std::mem::replace(&mut self.propose_from, now + BETWEEN_ENTRIES);
        let (calls, steps) = self.waiting.take_entry(shard).into_iter().unzip();
        self.proposed = Some(calls);
        orders.push(Order::Propose(Command(steps)));
        self.check_at
    }

    fn vet(&self, request: &GroupRequest) -> Result<(), Refusal> {
        let invalid = |why: String| Err(Refusal::Invalid(why));
        if let GroupRequest::Describe(key) | GroupRequest::Change(key, _) = request
            && (key.name.is_empty() || key.name.len() > MAX_NAME_BYTES || key.name.contains(char::is_control))
        {
            return invalid(format!("a group's name is 1 to {MAX_NAME_BYTES} bytes of printable text"));
        }
        if let GroupRequest::Change(_, GroupChange::Heartbeat(heartbeat)) = request
            && matches!(&heartbeat.tenure, Tenure::Joining(label) if label.len() > MAX_NAME_BYTES)
        {
            return invalid(format!("a member's label is at most {MAX_NAME_BYTES} bytes"));
        }
        if let GroupRequest::Change(_, GroupChange::Heartbeat(heartbeat)) = request
            && !heartbeat.progress.is_sorted_by(|(one, _), (next, _)| one.last() < next.first())
        {
            return invalid("a heartbeat's hash ranges must ascend, and not overlap".into());
        }
        if ranges_in(request) > MAX_ENTRY_WEIGHT {
            return invalid(format!("a request may name at most {MAX_ENTRY_WEIGHT} hash ranges"));
        }
        Ok(())
    }

    fn expire_quiet_members(&mut self, now: Instant) {
        // A check that is this late shows that it was the coordinator that was away, and not the members.
        if now - self.check_at >= REQUEST_TIMEOUT {
            marks::reached("coordinator forgave the silence of its own absence");
            self.last_heard.values_mut().flat_map(FastMap::values_mut).for_each(|heard| *heard = now);
        }
        let mut expired = Vec::new();
        self.last_heard.retain(|key, members| {
            let quiet = members.extract_if(|_, heard| now - *heard >= EXPIRE_AFTER);
            expired.extend(quiet.map(|(member, _)| (key.clone(), member)));
            !members.is_empty()
        });
        for (key, member) in expired {
            marks::reached("coordinator expired a member");
            tracing::info!(group = key.name, %member, "a member has gone quiet, so its keys are handed on");
            self.waiting.push(None, Step::Expire(key, member));
        }
    }
}
