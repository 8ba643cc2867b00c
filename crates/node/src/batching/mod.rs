//! The one place that decides when things are sent.
//!
//! A gateway sends one small record at a time, and each costs a relay, a log entry, a share of an fsync and a push to
//! every reader, unless it travels with others. So the [`Batcher`] holds writes, members' heartbeats, proposals, acks
//! and background disk jobs, each until the time that its [`Schedule`] gives. Raft's messages and readers' pages never wait.

mod aligned;
mod answers;
mod demand;
mod intake;
mod owed;
mod senders;
mod slab;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Batches, Call, GroupChange, GroupRequest, NodeFrame, WriteAcks, Writes};
use tidelog_protocol::{FastSet, Instant, NodeId, Now, PartitionId, StreamId, codec, marks};
use tidelog_replica::PartitionRequest;
use tidelog_storage::Job;

pub(crate) use self::aligned::Aligned;
use self::answers::Answers;
pub(crate) use self::answers::MAX_BACKLOG_BYTES;
use self::demand::Demand;
use self::intake::Intake;
use self::owed::Owed;

/// So many heartbeats gain nothing by waiting for more.
const FULL_CALLS_BYTES: usize = 64 << 10;
/// The same for requests to the replicas here.
const FULL_PROPOSALS_BYTES: usize = 4 << 20;

/// The policy that says how long each kind of traffic waits.
pub(crate) trait Schedule {
    /// Time has passed.
    fn advance(&mut self, now: Now, setting: Setting);

    /// When `traffic` that is ready now should go. It may be in the past.
    fn deadline(&self, traffic: Traffic) -> Instant;

    /// A request has come from a peer.
    fn on_request(&mut self, from: NodeId);

    /// Proposals that are due should still wait until then, unless more requests come first.
    fn awaits_requests_until(&self) -> Instant;

    /// How often traffic goes, or zero if it goes at once.
    fn interval(&self) -> Duration;

    /// Before this, nothing that arrives is worth waking for.
    fn sleeps_until(&self) -> Instant;
}

/// What a schedule has to suit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Setting {
    /// How many the node serves.
    connections: usize,
    /// The cluster's.
    nodes: usize,
    /// The most that a request crosses.
    hops: u32,
}

/// What may wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    /// A write from one of this node's own clients.
    Write,
    /// A request on its way to another node.
    Request(Leg),
    /// A request for a replica here.
    Proposal,
    /// An ack on its way back through a relay, or to another cell.
    Ack(Leg),
    /// An ack on its way straight back to an entry node in this cell.
    DirectAck,
    /// An answer for one of this node's own clients. Their sockets are read at the same moments.
    Answer,
    /// Acks that are due, for a client that is owed more.
    EarlyAck,
    /// Disk work that nobody waits for.
    Background,
}

/// Which of a request's links a message is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Leg {
    BetweenCells,
    WithinCell,
}

/// What whoever runs the node should wait for after a turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wait {
    /// It should begin no turn before this, whatever arrives.
    pub not_before: Instant,
    /// Clients' sockets should be read in the first turn from this time on, and need not be watched meanwhile.
    pub clients_at: Option<Instant>,
}

/// Things that leave together, when the first of them is due.
struct Batch<T> {
    items: T,
    due_at: Instant,
}

impl<T: Default> Default for Batch<T> {
    fn default() -> Self {
        Self { items: T::default(), due_at: Instant::NEVER }
    }
}

impl<T: Default> Batch<T> {
    /// Where to put one more, unless it may go at once. It never overtakes those that are waiting.
    fn hold(&mut self, now: Instant, deadline: Instant) -> Option<&mut T> {
        (deadline > now || self.due_at != Instant::NEVER).then(|| {
            self.due_at = self.due_at.min(deadline);
            &mut self.items
        })
    }

    fn take_if_due(&mut self, now: Instant) -> T {
        if now >= self.due_at { std::mem::take(self).items } else { T::default() }
    }
}

/// What one of this node's own clients asks of a coordinator.
pub(crate) type GroupCall = (Call, Box<GroupRequest>);

pub(crate) struct Batcher {
    schedule: Box<dyn Schedule>,
    now: Instant,
    hops: u32,
    demand: Demand,
    writes: Intake,
    writes_due_at: Instant,
    owed: Owed,
    /// With their size.
    group_calls: Batch<(Vec<GroupCall>, usize)>,
    proposals: Batch<Vec<PartitionRequest>>,
    proposal_bytes: usize,
    /// How many went together last time.
    usual_proposals: usize,
    /// For each leg, the peers whose messages wait in the transport.
    links: [Batch<FastSet<NodeId>>; 2],
    /// The peers of this cell that have been given acks for their own clients.
    acked_peers: Batch<FastSet<NodeId>>,
    answers: Answers,
    jobs: Batch<Vec<Job>>,
}

impl Batcher {
    pub fn new(schedule: Box<dyn Schedule>) -> Self {
        let (now, demand, writes, group_calls, proposals, links, acked_peers, answers, jobs) =
            Default::default();
        Self {
            schedule,
            now,
            hops: 1,
            demand,
            writes,
            writes_due_at: Instant::NEVER,
            owed: Owed::default(),
            group_calls,
            proposals,
            proposal_bytes: 0,
            usual_proposals: 0,
            links,
            acked_peers,
            answers,
            jobs,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now.instant;
        let (connections, nodes) = (self.demand.connections(), self.demand.nodes);
        self.schedule.advance(now, Setting { connections, nodes, hops: self.hops });
    }

    /// The cluster has so many `nodes`, and a request crosses up to so many `hops`.
    pub fn set_cluster(&mut self, nodes: usize, hops: u32) {
        (self.demand.nodes, self.hops) = (nodes, hops);
    }

    pub fn on_client_frame(&mut self, conn: ConnId) {
        self.demand.on_client_frame(self.now, conn);
    }

    /// Call this in each turn, with the connections that are subscribed to anything.
    pub fn count_clients(&mut self, readers: impl Iterator<Item = ConnId>) {
        self.demand.count(self.now, readers);
    }

    pub fn interval(&self) -> Duration {
        self.schedule.interval()
    }

    /// Takes a client's encoded batches, and says how many there were. Those for a partition that `may_wait` go with the next
    /// interval, and the rest in this turn. One whose stream `is_foreign` is dropped and falls overdue, so its client goes to another node.
    pub fn hold_writes(
        &mut self,
        conn: ConnId,
        batches: &[u8],
        may_wait: impl Fn(PartitionId) -> bool,
        is_foreign: impl Fn(StreamId) -> bool,
    ) -> Result<u64, Malformed> {
        self.writes_due_at = self.writes_due_at.min(self.schedule.deadline(Traffic::Write));
        let is_early = self.writes_due_at > self.now;
        let waits = |partition| {
            let waits = is_early && may_wait(partition);
            if waits {
                marks::reached("write waited for the batch interval");
            }
            waits
        };
        Batches::walk(batches).try_fold(0, |count, batch| {
            let (batch, encoded) = batch?;
            if is_foreign(batch.stream) {
                marks::reached("batch of another cluster's stream was dropped");
                self.owed.on_sent(self.now, &Writes::one(conn, &batch));
                return Ok(count);
            }
            self.writes.add(conn, (batch, encoded), || waits(batch.partition));
            Ok(count + 1)
        })
    }

    pub fn take_writes(&mut self) -> Vec<Writes> {
        let writes = self.writes.take(self.now >= self.writes_due_at);
        if self.writes.is_empty() {
            self.writes_due_at = Instant::NEVER;
        }
        writes.iter().for_each(|writes| self.owed.on_sent(self.now, writes));
        writes
    }

    /// Some partitions now have a reason not to wait.
    pub fn hurry_writes(&mut self, is_urgent: impl Fn(PartitionId) -> bool) {
        self.writes.hurry(is_urgent);
    }

    /// A heartbeat rides with the writes, and so shares their packets and their sync. Any other call goes at once, behind
    /// those that wait. It is given back if there are none.
    pub fn hold_group_call(&mut self, call: GroupCall) -> Option<GroupCall> {
        let is_heartbeat = matches!(*call.1, GroupRequest::Change(_, GroupChange::Heartbeat(_)));
        let bytes = self.group_calls.items.1 + codec::encoded_bytes(&call.1);
        let may_wait = is_heartbeat && bytes < FULL_CALLS_BYTES;
        let deadline = if may_wait { self.schedule.deadline(Traffic::Write) } else { self.now };
        let Some(held) = self.group_calls.hold(self.now, deadline) else { return Some(call) };
        held.0.push(call);
        held.1 = bytes;
        None
    }

    pub fn take_group_calls(&mut self) -> Vec<GroupCall> {
        self.group_calls.take_if_due(self.now).0
    }

    /// Gives the request back if it should go at once.
    pub fn hold_proposal(&mut self, request: PartitionRequest) -> Option<PartitionRequest> {
        let deadline = self.schedule.deadline(Traffic::Proposal);
        if self.now < self.schedule.awaits_requests_until() {
            self.proposals.due_at = self.proposals.due_at.min(deadline);
        }
        let Some(held) = self.proposals.hold(self.now, deadline) else {
            return Some(request);
        };
        self.proposal_bytes = request.bytes() + if held.is_empty() { 0 } else { self.proposal_bytes };
        held.reserve(self.usual_proposals.saturating_sub(held.len()));
        held.push(request);
        None
    }

    /// Gives the proposals if they are too many to wait. No limit counts them here, and a turn's reading may unpack to much.
    pub fn take_proposals_if_full(&mut self) -> Vec<PartitionRequest> {
        if self.proposal_bytes < FULL_PROPOSALS_BYTES {
            return Vec::new();
        }
        self.proposal_bytes = 0;
        std::mem::take(&mut self.proposals).items
    }

    pub fn take_proposals(&mut self) -> Vec<PartitionRequest> {
        if self.now < self.proposals_due() {
            return Vec::new();
        }
        self.usual_proposals = self.proposals.items.len();
        self.proposals.take_if_due(self.now)
    }

    fn proposals_due(&self) -> Instant {
        self.proposals.due_at.max(self.schedule.awaits_requests_until())
    }

    pub fn on_request(&mut self, from: NodeId) {
        self.schedule.on_request(from);
    }

    /// Whether a request or an ack for `node` may wait. If so, [`take_links`](Self::take_links) will name the node.
    pub fn hold_link(&mut self, node: NodeId, traffic: Traffic) -> bool {
        let (Traffic::Request(leg) | Traffic::Ack(leg)) = traffic else { return false };
        let deadline = self.schedule.deadline(traffic);
        deadline > self.now
            && self.links[leg as usize].hold(self.now, deadline).map(|it| it.insert(node)).is_some()
    }

    /// An ack whose request came straight from `node`, in this cell, goes in time for that node's next answers. But if
    /// others are waiting for that link, it goes with them.
    pub fn hold_direct_ack(&mut self, node: NodeId) {
        let deadline = self.schedule.deadline(Traffic::DirectAck);
        self.acked_peers.items.insert(node);
        self.acked_peers.due_at = self.acked_peers.due_at.min(deadline);
    }

    pub fn take_links(&mut self) -> impl Iterator<Item = NodeId> {
        let mut acked_peers = self.acked_peers.take_if_due(self.now);
        acked_peers.retain(|node| !self.links[Leg::WithinCell as usize].items.contains(node));
        self.links.iter_mut().flat_map(|links| links.take_if_due(self.now)).chain(acked_peers)
    }

    pub fn hold_answer(&mut self, conn: ConnId, frame: NodeFrame) {
        self.answers.add(conn, frame, self.schedule.deadline(Traffic::Answer));
    }

    pub fn hold_acks(&mut self, acks: WriteAcks) {
        self.owed.on_acks(self.now, &acks);
        self.answers.add_acks(&acks, self.schedule.deadline(Traffic::Answer));
    }

    /// Writes of this node's own clients have left for `peer`.
    pub fn on_writes_passed_on(&mut self, partition: PartitionId, peer: NodeId) {
        self.owed.on_passed_on(partition, peer);
    }

    /// The clients whose writes may have been lost with `peer` are told at once.
    pub fn on_peer_lost(&mut self, peer: NodeId) {
        self.owed
            .take_lost_with(self.now, peer)
            .iter()
            .for_each(|acks| self.answers.add_acks(acks, self.now));
    }

    /// The client on `conn` is waiting for `count` acks, and wants them together.
    pub fn gather_acks(&mut self, conn: ConnId, count: u8) {
        self.answers.gather(self.now, conn, count);
    }

    /// Sends the answers that are due. Returns the clients that are not reading theirs.
    pub fn send_answers(&mut self, net: &mut dyn Network) -> Vec<ConnId> {
        for acks in self.owed.take_overdue(self.now) {
            self.answers.add_acks(&acks, self.schedule.deadline(Traffic::Answer));
        }
        let with_the_rest = self.schedule.deadline(Traffic::EarlyAck);
        if self.answers.wake_at() <= self.now && self.now < with_the_rest {
            self.owed.conns().for_each(|conn| self.answers.defer(conn, with_the_rest));
        }
        self.answers.send(self.now, net)
    }

    /// Takes from `jobs` those that should leave the disk to the write-ahead log for now, and adds those that have.
    pub fn exchange_jobs(&mut self, jobs: &mut Vec<Job>) {
        if jobs.iter().any(Job::can_wait)
            && let Some(held) = self.jobs.hold(self.now, self.schedule.deadline(Traffic::Background))
        {
            held.extend(jobs.extract_if(.., |job| job.can_wait()));
        }
        jobs.extend(self.jobs.take_if_due(self.now));
    }

    /// When something that waits is next due.
    pub fn wake_at(&self) -> Instant {
        let clients_at = self.wait().clients_at.unwrap_or(Instant::NEVER);
        let links_at = self.links[0].due_at.min(self.links[1].due_at).min(self.acked_peers.due_at);
        let writes_at = if self.writes.has_urgent() { self.now } else { self.writes_due_at };
        let held_at = writes_at.min(self.group_calls.due_at).min(self.proposals_due()).min(self.jobs.due_at);
        clients_at.min(links_at).min(held_at).min(self.answers.wake_at()).min(self.owed.wake_at())
    }

    /// Clients are polled for as long as that finds anything, and otherwise they wake the node.
    pub fn wait(&self) -> Wait {
        let are_busy = self.demand.client_heard_at.is_some_and(|at| self.now - at < self.interval());
        let clients_at = are_busy.then(|| self.schedule.deadline(Traffic::Answer));
        Wait { not_before: self.schedule.sleeps_until(), clients_at }
    }
}
