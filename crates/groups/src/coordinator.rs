//! Turns requests into log entries, and silence into expiry.
//!
//! Every request goes through the log, even a heartbeat that changes nothing. So a deposed leader can
//! renew nobody's lease, and a new one needs no more than to start every member's timer afresh: any
//! lease that is running was asked for before that.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::kafka_group::Action;
use tidelog_protocol::wire::kafka_transaction::Notice;
use tidelog_protocol::wire::{
    Call, CallId, Caller, Commits, GroupChange, GroupKey, GroupRequest, GroupResponse, Heartbeat,
    MAX_NAME_BYTES, Probe, Refusal, Shards, Tenure,
};
use tidelog_protocol::{CredentialId, Instant, MemberId, Now, StreamId, TransactionId};

use crate::crowds;
use crate::dates::Dates;
use crate::growth::{Growth, Partitions};
use crate::kafka::{self, Timers};
use crate::liveness::{Liveness, SLACK};
use crate::owners::{Claim, Credentials, Users};
use crate::queue::{MAX_ENTRY_WEIGHT, Queue, Waiting, ranges_in};
use crate::shard::{Command, CoordinatorShard, Effect, Step};
use crate::transactions::{self, Addressee, Chore, Courier, Receipt, Whereabouts};

/// However many members there are, the log gets at most one entry in this time, or as much work in smaller ones.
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
    /// Send a member [`NodeFrame::Rebalance`](tidelog_protocol::wire::NodeFrame::Rebalance).
    Rebalance(Caller),
    /// Send a transaction's participant this notice, and give [`Coordinator::on_receipt`] any answer.
    Notify(CallId, Addressee, Notice),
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
    /// When the last entry's work has had its share of the time. A Kafka commit waits only until then, since many
    /// applications commit after every poll, and read nothing meanwhile.
    commit_from: Instant,
    /// What `propose_from` was before the last proposal.
    earlier_propose_from: Instant,
    liveness: Liveness,
    kafka_timers: Timers,
    check_at: Instant,
    room_kib: Option<u32>,
    growth: Growth,
    dates: Dates,
    courier: Courier,
    users: Users,
}

impl Coordinator {
    /// Takes charge of `shard`, which is one of `shards`.
    pub fn new(now: Instant, shard: &CoordinatorShard, shards: Shards) -> Self {
        Self {
            shards,
            waiting: Queue::default(),
            proposed: None,
            propose_from: now,
            commit_from: now,
            earlier_propose_from: now,
            liveness: Liveness::new(now, shard),
            kafka_timers: Timers::default(),
            check_at: now,
            room_kib: None,
            growth: Growth::default(),
            dates: Dates::new(shard),
            users: Users::default(),
            courier: Courier::new(now, &shard.transactions),
        }
    }

    /// Keeps the shard from growing much beyond `bytes`.
    pub fn set_room(&mut self, bytes: usize) {
        self.room_kib = (bytes >> 10).try_into().ok();
    }

    /// Gives a restored cluster's shard its groups, and fences above all of the old cluster's. This must come
    /// before any request.
    pub fn inherit(&mut self, first_fence: u64, groups: Commits) -> Order {
        let steps = vec![Step::Safeguards, Step::Inherit(first_fence, groups)];
        self.proposed = Some(vec![None; steps.len()]);
        Order::Propose(Command(steps))
    }

    /// Makes the fences of a shard that has inherited before jump again. This too must come before any request.
    pub fn raise_fences(&mut self, first_fence: u64) -> Order {
        self.proposed = Some(vec![None]);
        Order::Propose(Command(vec![Step::RaiseFences(first_fence)]))
    }

    /// The same for any shard whose folders have only been moved.
    pub fn raise_fences_after_a_move(&mut self, first_fence: u64) -> Order {
        self.proposed = Some(vec![None]);
        Order::Propose(Command(vec![Step::RaiseFencesAfterAMove(first_fence)]))
    }

    /// Takes a request that has come with a credential, unless its group is another's.
    pub fn on_request_by(
        &mut self,
        now: Instant,
        (call, by): (Call, CredentialId),
        request: GroupRequest,
        (shard, credentials): (&CoordinatorShard, &impl Credentials),
        orders: &mut Vec<Order>,
    ) {
        match self.users.admit((call.caller, by), &request, shard, credentials) {
            Ok(()) => self.on_request(now, call, request, orders),
            Err(answer) => orders.push(Order::Reply(call, *answer)),
        }
        self.users.prune(&self.waiting);
    }

    /// Takes a request. It is answered once it has been through the log.
    pub fn on_request(&mut self, now: Instant, call: Call, request: GroupRequest, orders: &mut Vec<Order>) {
        if let GroupRequest::Kafka(group, rights, action) = &request {
            if let Err(error) = kafka::vet(group, rights, action) {
                return orders.push(Order::Reply(call, Ok(GroupResponse::Kafka(Err(error)))));
            }
            if let Action::Commit(..) = **action {
                self.propose_from = self.propose_from.min(self.commit_from);
            }
            if let Some(member) = action.member() {
                self.check_at = self.check_at.min(now + ACK_TIMEOUT);
                self.kafka_timers.on_heard(now, group, &member.id);
            }
        }
        if let GroupRequest::Transaction(request) = &request {
            if let Err(error) = transactions::vet(request) {
                return orders.push(Order::Reply(call, Ok(GroupResponse::Transaction(Err(error)))));
            }
            self.propose_from = self.propose_from.min(self.commit_from);
        }
        if let Err(refusal) = self.vet(&request) {
            return orders.push(Order::Reply(call, Err(refusal)));
        }
        let step = Step::Request(match (request, call.id.nonce()) {
            (GroupRequest::Change(key, GroupChange::Create(start)), Some(nonce)) => {
                GroupRequest::Change(key, GroupChange::CreateOnce(nonce, start))
            }
            (request, _) => request,
        });
        let has_room = self.waiting.has_room_for(&step);
        // A member that is turned away has still been heard, and must not be expelled for it.
        if let Some((key, member)) = sender_of(&step)
            && (has_room || self.liveness.knows(key, member))
        {
            if self.liveness.is_empty() {
                self.check_at = self.check_at.min(now + ACK_TIMEOUT);
            }
            self.liveness.on_heard(now, key, member, Some(call.caller));
        }
        if !has_room {
            let busy = Refusal::Unavailable("the groups' coordinator is busy".into());
            return orders.push(Order::Reply(call, Err(busy)));
        }
        self.waiting.push(Some(call), step);
    }

    /// The node's other entries are leaving now. One that is nearly due goes with them, and so needs no sync of its own.
    pub fn on_company(&mut self, now: Instant) {
        if self.propose_from <= now + BETWEEN_ENTRIES / 2 {
            self.propose_from = self.propose_from.min(now.max(self.commit_from));
        }
    }

    /// Whether commands are taking so long that a new request's caller should be told to wait.
    pub fn is_held_up(&self, now: Instant) -> bool {
        self.proposed.is_some() && now - self.earlier_propose_from >= ACK_TIMEOUT
    }

    /// The command that it proposed has just been applied to `shard`.
    pub fn on_applied(
        &mut self,
        now: Instant,
        shard: &CoordinatorShard,
        command: &Command,
        mut effect: Effect,
        orders: &mut Vec<Order>,
    ) {
        let calls = self.proposed.take().unwrap_or_default();
        for (number, (call, step)) in calls.into_iter().zip(&command.0).enumerate() {
            if let Step::Chore(Chore::TimeOut(name, _)) = step {
                self.courier.follow(now, name, &shard.transactions);
            } else if let Step::Inherit(..) | Step::RaiseFences(_) | Step::RaiseFencesAfterAMove(_) = step {
                self.courier.follow_all(now, &shard.transactions);
            }
            let (Some(call), Step::Request(request)) = (call, step) else { continue };
            match request {
                GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) if heartbeat.leaving => {
                    self.liveness.forget(key, heartbeat.member)
                }
                GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat)) => {
                    self.liveness.on_answered(now, key, heartbeat.member, shard)
                }
                GroupRequest::Change(key, GroupChange::ConnectionClosed(member)) => {
                    self.liveness.on_connection_closed(key, *member, call.caller)
                }
                GroupRequest::Change(key, GroupChange::LifelineClosed { probe, since_probe })
                    if self.liveness.knows(key, probe.lifeline.member) =>
                {
                    self.liveness.on_lifeline_closed(now, key, probe.lifeline, *since_probe)
                }
                _ => {}
            }
            let answer =
                effect.0.remove(&number).unwrap_or_else(|| shard.answer(number, request, self.shards));
            let answer = answer.map_err(|refusal| match request {
                GroupRequest::Describe(key) if shard.may_have_lost(key) => key.as_perhaps_lost(),
                _ => refusal,
            });
            let answer = match (request, answer) {
                (GroupRequest::Transaction(request), Ok(GroupResponse::Transaction(Ok(answer)))) => {
                    let unheld = self.courier.on_done(now, (call, request), answer, &shard.transactions);
                    unheld.map(|answer| Ok(GroupResponse::Transaction(Ok(answer))))
                }
                (_, answer) => Some(answer),
            };
            orders.extend(answer.map(|answer| Order::Reply(call, answer)));
        }
        self.notify_heirs(shard, command, orders);
    }

    /// Does what is due for transactions, and says when something next is. Call it just before [`turn`](Self::turn).
    pub fn tend_transactions(
        &mut self,
        now: Now,
        shard: &CoordinatorShard,
        locate: impl Fn(StreamId, u32) -> Whereabouts,
        orders: &mut Vec<Order>,
    ) -> Instant {
        let room = self.room_kib.map_or(usize::MAX, |kib| (kib as usize) << 10);
        self.courier.turn(now, (&shard.transactions, room), &locate, orders);
        for chore in self.courier.take_chores(now.instant, !self.waiting.is_empty()) {
            self.waiting.push(None, Step::Chore(chore));
        }
        self.courier.wake_at(&shard.transactions)
    }

    /// Takes the answer to an [`Order::Notify`].
    pub fn on_receipt(&mut self, now: Instant, call: CallId, receipt: Receipt, shard: &CoordinatorShard) {
        self.courier.on_receipt(now, call, receipt, &shard.transactions);
    }

    /// Has these topics, each with so many slots, and the shards of these groups abort whatever transactions of this shard a loss
    /// has left open there for good. The present history's begin at `first`.
    pub fn abort_orphans(
        &mut self,
        now: Instant,
        (first, shard): (TransactionId, &CoordinatorShard),
        topics: impl Iterator<Item = (StreamId, u32)>,
        groups: Vec<String>,
    ) {
        self.courier.abort_orphans(now, (first, &shard.transactions), topics, groups);
    }

    /// Does what is due, and says when something next is. `partitions_of` counts a stream's partitions.
    /// It must give `None` only for one that certainly is deleted, and not for one that the node has yet to hear of.
    pub fn turn(
        &mut self,
        now: Instant,
        shard: &CoordinatorShard,
        partitions_of: impl Fn(StreamId) -> Option<Partitions>,
        orders: &mut Vec<Order>,
    ) -> Instant {
        if self.check_at <= now {
            self.check(now, shard, |stream| partitions_of(stream).is_none());
        }
        if self.proposed.is_some() {
            return self.check_at;
        }
        // Not sooner, since an entry that is under way may renew a lease.
        self.liveness.disconnected(now, shard).into_iter().for_each(|step| self.waiting.push(None, step));
        if self.waiting.is_empty() {
            return self.check_at.min(self.liveness.next_disconnection());
        }
        if self.propose_from > now {
            return self.check_at.min(self.propose_from);
        }
        self.earlier_propose_from = std::mem::replace(&mut self.propose_from, now + BETWEEN_ENTRIES);
        let (mut entry, cost) = self.waiting.take_entry(shard);
        let outdated = self.dates.take_outdated(&mut entry, shard).into_iter();
        orders.extend(outdated.map(|call| Order::Reply(call, Ok(GroupResponse::Outdated(shard.date())))));
        if let Some(kib) = self.room_kib {
            let partitions_of = |stream| partitions_of(stream).unwrap_or_default();
            let excess = self.growth.take_excess(&mut entry, shard, (kib as usize) << 10, partitions_of);
            let why = "this stream's groups need more hash ranges than the nodes have memory for: \
                       delete some groups, or raise --memory";
            self.refuse(excess, why, shard, orders);
            let why = "this stream's groups have more members than the nodes have memory for: stop some, or raise --memory";
            self.refuse(crowds::take_excess(&mut entry, shard, (kib as usize) << 10), why, shard, orders);
        }
        let (claims, denials) = self.users.screen(&mut entry, shard);
        orders.extend(denials.into_iter().map(|(call, answer)| Order::Reply(call, answer)));
        self.users.prune(&self.waiting);
        self.commit_from = now + BETWEEN_ENTRIES.mul_f64(cost as f64 / MAX_ENTRY_WEIGHT as f64);
        let first = [Some(Step::Shares), self.room_kib.map(Step::Room)].into_iter().flatten();
        let first = first.chain(Vec::from_iter(entry.iter().filter_map(|(_, step)| match step {
            Step::Request(GroupRequest::Kafka(name, rights, action)) => {
                Some(Step::NoteRights(name.clone(), shard.kafka().rights_to_note(name, rights, action)?))
            }
            _ => None,
        })));
        let has_nonce = entry.iter().any(|(_, step)| step.nonce().is_some());
        let last = has_nonce.then_some((None, Step::RefuseForGood));
        let first = Vec::from_iter(first.map(|step| (None, step)));
        let places_before = first.len();
        let claims =
            claims.into_iter().map(|it| (None, Step::Claim(Claim { step: places_before + it.step, ..it })));
        let (calls, steps) = first.into_iter().chain(entry).chain(claims).chain(last).unzip();
        self.proposed = Some(calls);
        orders.push(Order::Propose(Command(steps)));
        self.check_at
    }

    fn refuse(&mut self, steps: Vec<Waiting>, why: &str, shard: &CoordinatorShard, orders: &mut Vec<Order>) {
        for (call, step) in steps {
            if let Some((key, member)) = sender_of(&step).filter(|(key, it)| !shard.has_member(key, *it)) {
                self.liveness.forget(key, member);
            }
            orders.extend(call.map(|call| Order::Reply(call, Err(Refusal::Invalid(why.into())))));
        }
    }

    /// Looks for members that have gone quiet, and for streams that have been deleted.
    fn check(&mut self, now: Instant, shard: &CoordinatorShard, is_deleted: impl Fn(StreamId) -> bool) {
        let late = now - self.check_at;
        if late >= SLACK {
            self.kafka_timers.on_late(now, late);
        }
        let mut steps = self.liveness.expired(now, late, shard);
        let timeouts = self.kafka_timers.expired(now, shard.kafka());
        steps.extend(timeouts.into_iter().map(|(group, timeout)| Step::TimeOut(group, timeout)));
        if self.proposed.is_none() {
            steps.extend(
                shard.streams().into_iter().filter(|id| is_deleted(*id)).map(Step::ForgetKeepingRights),
            );
        }
        steps.into_iter().for_each(|step| self.waiting.push(None, step));
        let is_idle = self.liveness.is_empty() && self.kafka_timers.is_empty();
        self.check_at = now + if is_idle { BETWEEN_IDLE_CHECKS } else { ACK_TIMEOUT };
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
        if let GroupRequest::Change(
            _,
            GroupChange::Heartbeat(Heartbeat { progress, .. })
            | GroupChange::LifelineClosed { probe: Probe { progress, .. }, .. },
        ) = request
            && !progress.is_sorted_by(|(one, _), (next, _)| one.last() < next.first())
        {
            return invalid("a heartbeat's hash ranges must ascend, and not overlap".into());
        }
        if let GroupRequest::Change(_, GroupChange::CreateOnce(..)) = request {
            return invalid("only a coordinator makes that change".into());
        }
        if ranges_in(request) > MAX_ENTRY_WEIGHT {
            return invalid(format!("a request may name at most {MAX_ENTRY_WEIGHT} hash ranges"));
        }
        Ok(())
    }

    /// Hashes that have come free must not wait for their successor's next heartbeat.
    fn notify_heirs(&mut self, shard: &CoordinatorShard, command: &Command, orders: &mut Vec<Order>) {
        for key in command.0.iter().filter_map(|step| step.subject().0).collect::<BTreeSet<_>>() {
            let callers = shard.successors(key).filter_map(|successor| self.liveness.notify(key, successor));
            orders.extend(callers.map(Order::Rebalance));
        }
    }
}

fn sender_of(step: &Step) -> Option<(&GroupKey, MemberId)> {
    match step {
        Step::Request(GroupRequest::Change(key, GroupChange::Heartbeat(it))) => Some((key, it.member)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::net::ConnId;
    use tidelog_protocol::wire::CallId;
    use tidelog_protocol::{BootId, NodeId};

    use super::*;

    #[test]
    fn an_entry_goes_early_for_company_only_if_it_is_nearly_due() {
        let goes_after = |millis| {
            let (mut shard, mut orders) = (CoordinatorShard::default(), Vec::new());
            let mut coordinator = Coordinator::new(Instant(0), &shard, Shards(1));
            let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None };
            [(1, Instant(0)), (2, Instant(0) + Duration::from_millis(millis))].into_iter().all(
                |(index, now)| {
                    let request =
                        GroupRequest::Describe(GroupKey { stream: StreamId(1), name: "billing".into() });
                    coordinator.on_request(now, Call { caller, id: CallId(index) }, request, &mut orders);
                    coordinator.on_company(now);
                    coordinator.turn(now, &shard, |_| Some(Partitions::default()), &mut orders);
                    let Some(Order::Propose(command)) = orders.pop() else { return false };
                    let effect = shard.apply(index, &command);
                    coordinator.on_applied(now, &shard, &command, effect, &mut Vec::new());
                    true
                },
            )
        };
        assert_eq!([8, 16].map(goes_after), [false, true]);
    }

    #[test]
    fn nothing_is_kept_of_heartbeats_for_groups_that_do_not_exist() {
        let (mut shard, mut now) = (CoordinatorShard::default(), Instant(0));
        let mut coordinator = Coordinator::new(now, &shard, Shards(1));
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None };
        let (member, tenure, (progress, holding, leaving)) =
            (MemberId(1), Tenure::Since(1), Default::default());
        let heartbeat = Heartbeat { member, tenure, seq: 1, progress, holding, lifeline: None, leaving };
        // More than the queue takes.
        for n in 0..60_000 {
            let key = GroupKey { stream: StreamId(1), name: n.to_string() };
            let request = GroupRequest::Change(key, GroupChange::Heartbeat(heartbeat.clone()));
            coordinator.on_request(now, Call { caller, id: CallId(n) }, request, &mut Vec::new());
        }
        for index in 1..20 {
            let mut orders = Vec::new();
            now = now + BETWEEN_ENTRIES;
            coordinator.turn(now, &shard, |_| Some(Partitions::default()), &mut orders);
            if let Some(Order::Propose(command)) = orders.pop() {
                let effect = shard.apply(index, &command);
                coordinator.on_applied(now, &shard, &command, effect, &mut orders);
            }
        }
        assert!(coordinator.waiting.is_empty() && coordinator.liveness.is_empty());
    }
}
