//! The one place that decides when things are sent.
//!
//! A gateway sends one small record at a time, and each costs a relay, a log entry, a share of an fsync and a push to
//! every reader, unless it travels with others. So the [`Batcher`] holds writes, members' heartbeats, proposals, the log's write, acks
//! and background disk jobs, each until the time that its [`Schedule`] gives. Raft's messages and readers' pages never wait.

mod answers;
mod bursts;
mod clock;
mod demand;
mod intake;
mod owed;
mod pass;
mod saving;
mod schedule;
mod slab;
mod stretch;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::wire::{
    Batches, Call, GroupChange, GroupRequest, NodeFrame, Routes, WriteAcks, Writes,
};
use tidelog_protocol::{FastSet, Instant, NodeId, Now, PartitionId, StreamId, codec, marks};
use tidelog_replica::{PartitionRequest, Task};
use tidelog_storage::Job;

use self::answers::Answers;
pub(crate) use self::answers::MAX_BACKLOG_BYTES;
use self::demand::Demand;
use self::intake::Intake;
use self::owed::Owed;
use self::pass::Step;
use self::saving::Uncommitted;
use self::schedule::{Schedule, Setting};
use crate::Config;
use crate::message::{Burst, BurstEnd};

/// So many heartbeats gain nothing by waiting for more.
const FULL_CALLS_BYTES: usize = 64 << 10;
/// The same for requests to the replicas here.
const FULL_PROPOSALS_BYTES: Threshold = Threshold::new("waiting proposals", 1024, 4 << 20);
/// The same for the log. A larger write takes long enough for the next to gather meanwhile.
const FULL_LOG_BYTES: usize = 1 << 20;
/// After a redirect or a reshard, clients are read at each of so many beats.
const BEATS_OF_REREADING: u32 = 2;

/// What may wait for its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    /// A request on its way to another node.
    Request(Leg),
    /// An ack on its way back through a relay, or to another cell.
    Ack(Leg),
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

    fn release(&mut self, now: Instant) {
        if self.due_at != Instant::NEVER {
            self.due_at = now;
        }
    }

    fn take_if_due(&mut self, now: Instant) -> T {
        if now >= self.due_at { std::mem::take(self).items } else { T::default() }
    }
}

/// What one of this node's own clients asks of a coordinator.
pub(crate) type GroupCall = (Call, Box<GroupRequest>, Option<tidelog_protocol::CredentialId>);

pub(crate) struct Batcher {
    schedule: Schedule,
    now: Instant,
    hops: u32,
    demand: Demand,
    /// All that clients had sent by then has been read.
    clients_read_at: Instant,
    /// Until then some clients are likely to be sending again, and cannot wait for the next interval.
    reread_until: Instant,
    writes: Intake,
    writes_due_at: Instant,
    owed: Owed,
    /// With their size.
    group_calls: Batch<(Vec<GroupCall>, usize)>,
    proposals: Batch<Vec<PartitionRequest>>,
    proposal_bytes: usize,
    /// How many went together last time.
    usual_proposals: usize,
    uncommitted: Uncommitted,
    /// A pass has ended its wait for requests in this turn.
    has_gathered: bool,
    /// The same for the other leaders' entries.
    has_all_entries: bool,
    /// The same for the commits of its entries.
    has_committed: bool,
    log_held_since: Option<Instant>,
    /// For each leg, the peers whose messages wait in the transport.
    links: [Batch<FastSet<NodeId>>; 2],
    /// The peers of this cell that have been given acks for their own clients.
    acked_peers: Batch<FastSet<NodeId>>,
    answers: Answers,
    jobs: Batch<Vec<Job>>,
}

impl Batcher {
    pub fn new(config: &Config, now: Now) -> Self {
        let (demand, writes, group_calls, proposals, links, acked_peers, answers, jobs) = Default::default();
        Self {
            schedule: Schedule::new(config, now),
            now: now.instant,
            hops: 1,
            demand,
            clients_read_at: Instant(0),
            reread_until: Instant(0),
            writes,
            writes_due_at: Instant::NEVER,
            owed: Owed::default(),
            group_calls,
            proposals,
            proposal_bytes: 0,
            usual_proposals: 0,
            uncommitted: Uncommitted::default(),
            has_gathered: false,
            has_all_entries: false,
            has_committed: false,
            log_held_since: None,
            links,
            acked_peers,
            answers,
            jobs,
        }
    }

    pub fn set_time(&mut self, now: Instant) {
        let (polls_clients, hops, demand) = (self.polls_clients(), self.hops, &self.demand);
        let setting =
            || Setting { connections: demand.connections(), nodes: demand.nodes, hops, polls_clients };
        self.schedule.advance(now, setting);
        self.now = now;
    }

    /// The cluster has so many `nodes`, and a request crosses up to so many `hops`.
    pub fn set_cluster(&mut self, nodes: usize, hops: u32) {
        (self.demand.nodes, self.hops) = (nodes, hops);
    }

    pub fn on_client_frame(&mut self, conn: ConnId) {
        self.demand.on_client_frame(self.now, conn);
    }

    pub fn on_turn_ended(&mut self, took: Duration) {
        self.schedule.on_turn_ended(took);
    }

    /// Says whether this node's loop is full.
    pub fn set_full(&mut self, is_full: bool) {
        self.owed.is_full = is_full;
    }

    pub fn on_clients_read(&mut self, at: Instant) {
        self.clients_read_at = at;
    }

    pub fn on_burst_end(&mut self, from: NodeId, end: BurstEnd) {
        self.schedule.on_burst_end(from, end);
    }

    /// Ends the steps whose inputs have come. `readers` are the connections that are subscribed to anything.
    pub fn begin_turn(&mut self, readers: impl Iterator<Item = ConnId>) {
        self.demand.count(self.now, readers);
        self.schedule.catch_up(self.now);
        self.set_time(self.now);
        (self.has_gathered, self.has_all_entries) = (false, false);
        while let Some(step) = self.schedule.end_step(self.clients_read_at) {
            match step {
                // They are due already, unless the clock has just been moved forward.
                Step::Reading => {
                    let due =
                        [&mut self.writes_due_at, &mut self.group_calls.due_at, &mut self.links[0].due_at];
                    due.into_iter().filter(|at| **at < self.schedule.ends_at()).for_each(|at| *at = self.now);
                }
                Step::Relaying => {
                    self.links[Leg::WithinCell as usize].due_at = self.now;
                    // If this node is the last, all wait for its writes. They leave before it makes its own entries.
                    if self.schedule.has_promised() {
                        return;
                    }
                }
                Step::Proposing => (self.proposals.due_at, self.has_gathered) = (self.now, true),
                Step::Logging => self.has_all_entries = true,
                Step::Over => {}
            }
        }
    }

    pub fn interval(&self) -> Duration {
        self.schedule.interval()
    }

    /// Takes a client's encoded batches, and says how many there were. Those for a partition that `may_wait` go with the next
    /// interval, and the rest in this turn. One whose stream has no `epoch_of` is another cluster's. It is dropped and falls
    /// overdue, so its client goes to another node.
    pub fn hold_writes(
        &mut self,
        conn: ConnId,
        (batches, shapes): (&[u8], &[tidelog_protocol::Shape]),
        may_wait: impl Fn(PartitionId) -> bool,
        epoch_of: impl Fn(StreamId) -> Option<u64>,
    ) -> Result<u64, Malformed> {
        self.writes_due_at = self.writes_due_at.min(self.schedule.write_due());
        let is_early = self.writes_due_at > self.now;
        let waits = |partition| {
            let waits = is_early && may_wait(partition);
            if waits {
                marks::reached("write waited for the batch interval");
            }
            waits
        };
        let (mut checked, mut count) = (None, 0);
        for batch in Batches::walk(batches, shapes) {
            let (batch, encoded) = batch?;
            if checked != Some((batch.stream, batch.epoch)) {
                let Some(epoch) = epoch_of(batch.stream) else {
                    marks::reached("batch of another cluster's stream was dropped");
                    self.owe(&[Writes::one(conn, &batch.decoded())]);
                    continue;
                };
                if batch.epoch < epoch && !batch.is_probe() && !batch.numbering.is_for_a_slot() {
                    self.answers.on_old_epoch(conn, batch.stream, batch.epoch..epoch);
                }
                checked = Some((batch.stream, batch.epoch));
            }
            let partition = batch.partition;
            self.writes.add(conn, (batch, encoded), || waits(partition))?;
            count += 1;
        }
        Ok(count)
    }

    pub fn take_writes(&mut self) -> Vec<Writes> {
        let writes = self.writes.take(self.now >= self.writes_due_at);
        if self.writes.is_empty() {
            self.writes_due_at = Instant::NEVER;
        }
        self.owe(&writes);
        writes
    }

    fn owe(&mut self, writes: &[Writes]) {
        let before = self.owed.len();
        writes.iter().for_each(|writes| self.owed.on_sent(self.now, writes));
        self.schedule.timer.on_sent(self.owed.len() - before);
    }

    /// Some partitions now have a reason not to wait.
    pub fn hurry_writes(&mut self, is_urgent: impl Fn(PartitionId) -> bool) {
        self.writes.hurry(is_urgent);
    }

    /// Producers are about to send again to a partition's children, or readers to subscribe to them.
    pub fn read_clients_soon(&mut self) {
        self.reread_until = self.now + self.schedule.beat() * BEATS_OF_REREADING;
    }

    /// A heartbeat rides with the writes, and so shares their packets and their sync. Any other call goes at once, behind
    /// those that wait. It is given back if there are none.
    pub fn hold_group_call(&mut self, call: GroupCall) -> Option<GroupCall> {
        let is_heartbeat = matches!(*call.1, GroupRequest::Change(_, GroupChange::Heartbeat(_)));
        let bytes = self.group_calls.items.1 + codec::encoded_bytes(&call.1);
        let may_wait = is_heartbeat && bytes < FULL_CALLS_BYTES;
        let deadline = if may_wait { self.schedule.write_due() } else { self.now };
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
        let Some(held) = self.proposals.hold(self.now, self.schedule.due_with(Step::Proposing)) else {
            return Some(request);
        };
        let saved_bytes = if let Task::Write(writes) = &request.task { writes.rows.saved_bytes } else { 0 };
        self.proposal_bytes =
            request.bytes() - saved_bytes + if held.is_empty() { 0 } else { self.proposal_bytes };
        held.reserve(self.usual_proposals.saturating_sub(held.len()));
        held.push(request);
        None
    }

    /// Gives the proposals if they are too many to wait. No limit counts them here, and a turn's reading may unpack to much.
    pub fn take_proposals_if_full(&mut self) -> Vec<PartitionRequest> {
        if self.proposal_bytes < FULL_PROPOSALS_BYTES.get() {
            return Vec::new();
        }
        self.proposal_bytes = 0;
        std::mem::take(&mut self.proposals).items
    }

    pub fn take_proposals(&mut self) -> Vec<PartitionRequest> {
        let proposals = self.proposals.take_if_due(self.now);
        if !proposals.is_empty() {
            self.usual_proposals = proposals.len();
            self.uncommitted.add(proposals.iter().map(PartitionRequest::partition));
        }
        proposals
    }

    /// Other nodes' requests are on their way until then, at the latest.
    pub fn requests_arrive_by(&self) -> Instant {
        let next_turn = self.now + Duration::from_micros(1);
        if self.has_gathered || self.schedule.has_ended(Step::Proposing) {
            self.now
        } else {
            self.schedule.step_ends_at().max(next_turn)
        }
    }

    /// Whether the log's next write should wait for more of this interval's entries.
    pub fn holds_log(&mut self, unsynced_bytes: usize) -> bool {
        let may_hold = !self.has_all_entries
            && self.schedule.expects_entries()
            && (1..FULL_LOG_BYTES).contains(&unsynced_bytes);
        self.log_held_since = may_hold.then(|| self.log_held_since.unwrap_or(self.now));
        self.log_due() != Instant::NEVER
    }

    fn log_due(&self) -> Instant {
        let due = self.log_held_since.map(|since| self.schedule.log_due(since));
        due.filter(|due| *due > self.now).unwrap_or(Instant::NEVER)
    }

    /// Call this once the turn's messages are queued. `followers` have been sent entries, and `tell` sends to a peer at once.
    pub fn end_bursts(
        &mut self,
        followers: impl Iterator<Item = NodeId>,
        tell: impl FnMut(NodeId, BurstEnd),
    ) {
        followers.for_each(|node| self.schedule.on_sent(node, Burst::Followers));
        self.schedule.end_bursts(tell);
    }

    /// Whether a request or an ack for `node` may wait. If so, [`take_links`](Self::take_links) will name the node.
    pub fn hold_link(&mut self, node: NodeId, traffic: Traffic) -> bool {
        let (leg, deadline) = match traffic {
            Traffic::Request(Leg::BetweenCells) => {
                self.schedule.on_sent(node, Burst::Relays);
                return false;
            }
            Traffic::Request(leg) => {
                self.schedule.on_sent(node, Burst::Leaders);
                (leg, self.schedule.due_with(Step::Relaying))
            }
            Traffic::Ack(leg) => (leg, self.schedule.ride_due(leg)),
        };
        deadline > self.now
            && self.links[leg as usize].hold(self.now, deadline).map(|it| it.insert(node)).is_some()
    }

    /// An ack whose request came straight from `node`, in this cell, waits for those of the other entries that were made with
    /// its own. But if others are waiting for that link, it goes with them.
    pub fn hold_direct_ack(&mut self, node: NodeId) {
        self.acked_peers.items.insert(node);
        self.acked_peers.due_at = self.acked_peers.due_at.min(self.now + self.schedule.beat());
    }

    /// Notes which of the partitions that were given proposals have committed them, by their entries `in_flight`. Returns whether
    /// the last of some that went together just has, and peers wait to hear of it.
    pub fn follow_commits(&mut self, in_flight: impl Fn(PartitionId) -> u64) -> bool {
        self.has_committed = self.uncommitted.follow(in_flight);
        self.has_committed && self.schedule.has_promised()
    }

    pub fn take_links(&mut self) -> impl Iterator<Item = NodeId> {
        if std::mem::take(&mut self.has_committed) || self.uncommitted.is_empty() {
            self.acked_peers.release(self.now);
        }
        let mut acked_peers = self.acked_peers.take_if_due(self.now);
        acked_peers.retain(|node| !self.links[Leg::WithinCell as usize].items.contains(node));
        self.links.iter_mut().flat_map(|links| links.take_if_due(self.now)).chain(acked_peers)
    }

    pub fn hold_answer(&mut self, conn: ConnId, frame: NodeFrame) {
        self.answers.add(conn, frame, self.schedule.answer_due());
    }

    pub fn hold_acks(&mut self, acks: WriteAcks) {
        let was_owing = !self.owed.is_empty();
        self.owed.on_acks(self.now, &acks);
        if self.answers.add_acks(&acks, self.schedule.answer_due()) {
            self.read_clients_soon();
        }
        if was_owing && self.owed.is_empty() {
            self.answers.release(self.now);
        }
    }

    /// The clients whose writes may have been lost with a node are told at once.
    pub fn on_writes_lost(&mut self, lost: crate::message::LostWrites) {
        self.owed.take_lost(self.now, lost).iter().for_each(|acks| _ = self.answers.add_acks(acks, self.now));
    }

    /// The client on `conn` is waiting for `count` acks, and wants them together.
    pub fn gather_acks(&mut self, conn: ConnId, count: u8) {
        self.answers.gather(self.now, conn, count);
    }

    /// Sends the answers that are due, with any `routes_since` their batches' epochs. Returns the clients that are not
    /// reading theirs.
    pub fn send_answers(
        &mut self,
        routes_since: impl Fn(StreamId, u64) -> Option<Routes>,
        net: &mut dyn Network,
    ) -> Vec<ConnId> {
        for acks in self.owed.take_overdue(self.now) {
            self.answers.add_acks(&acks, self.schedule.answer_due());
        }
        let late_part = self.schedule.quiet_at()..self.schedule.ends_at();
        if self.schedule.follow_acks(self.owed.len(), self.uncommitted.is_empty()) {
            self.answers.release(self.now);
        } else if self.answers.wake_at() <= self.now && late_part.contains(&self.now) && !self.owed.is_empty()
        {
            self.owed.conns().for_each(|conn| self.answers.defer(conn, late_part.end));
        }
        self.answers.send(self.now, (self.schedule.timetable(), routes_since), net)
    }

    /// Takes from `jobs` those that should leave the disk to the write-ahead log for now, and adds those that have.
    pub fn exchange_jobs(&mut self, jobs: &mut Vec<Job>) {
        if jobs.iter().any(Job::can_wait)
            && let Some(held) = self.jobs.hold(self.now, self.schedule.quiet_at())
        {
            held.extend(jobs.extract_if(.., |job| job.can_wait()));
        }
        jobs.extend(self.jobs.take_if_due(self.now));
    }

    /// When something that waits is next due.
    pub fn wake_at(&self) -> Instant {
        let clients_at = self.wait().clients_at.unwrap_or(Instant::NEVER);
        let links_at = self.links[0].due_at.min(self.acked_peers.due_at);
        let writes_at = if self.writes.has_urgent() { self.now } else { self.writes_due_at };
        let held_at = writes_at.min(self.group_calls.due_at).min(self.jobs.due_at).min(self.log_due());
        // These may be waiting for a step of the next interval.
        let steps_at = match self.links[1].due_at.min(self.proposals.due_at) {
            Instant::NEVER => self.schedule.wake_at(),
            due_at => self.schedule.wake_at().min(due_at).min(self.schedule.ends_at()),
        };
        clients_at
            .min(links_at)
            .min(held_at)
            .min(steps_at)
            .min(self.answers.wake_at())
            .min(self.owed.wake_at())
    }

    pub fn wait(&self) -> Wait {
        let reread_at = if self.now < self.reread_until { self.schedule.next_beat() } else { Instant::NEVER };
        Wait { clients_at: self.polls_clients().then(|| self.schedule.read_due().min(reread_at)) }
    }

    /// Clients are polled for as long as that finds anything, and otherwise they wake the node.
    fn polls_clients(&self) -> bool {
        self.demand.client_heard_at.is_some_and(|at| self.now - at < self.interval())
    }
}
