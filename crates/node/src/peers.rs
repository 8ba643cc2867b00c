//! The other nodes, as everything that this one hosts sees them. It only joins the [`Transport`] to the
//! [`Detector`], which know nothing of each other.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidelog_control::{Cause, Map};
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{Address, Instant, LogId, Member, NodeId, Version, codec};
use tidelog_replica::Answer;
use tidelog_storage::{Step, Store};

use crate::admission::Budget;
use crate::health::{Action, Detector, DiskTimer, Interest, PADDING_BYTES, Status};
use crate::message::{Envelope, Fragment, Hello, PeerMessage};
use crate::transport::{Event, Transfers, Transport};

const WATERMARKS_NOTE: &str = "marks";
/// How many peers are dialled at a time only to be shown their watermarks.
const SHOWINGS: usize = 4;

/// Something that the groups which share a peer must hear.
#[derive(Clone, Copy, Debug)]
pub(crate) enum PeerEvent {
    /// It has gone down or come up, or has begun or ceased to be slow.
    Health(NodeId),
    /// It is in a boot that has not been seen before.
    Restarted(NodeId),
}

pub(crate) struct Peers {
    me: NodeId,
    now: Instant,
    transport: Transport,
    transfers: Transfers,
    detector: Detector,
    disk: DiskTimer,
    budget: Budget,
    to_self: VecDeque<PeerMessage>,
    restarted: Vec<NodeId>,
    /// Envelopes give the watermark as of the last Raft message. Later writes promised nothing, and advertising them
    /// would have idle nodes saving each other's watermarks for ever.
    spoke_raft: bool,
    had_backlog: bool,
    /// A link that is being given its records in steps may be ready for the next.
    has_records_to_release: bool,
    /// The node is stopping, and has said its last word in Raft.
    has_left_groups: bool,
    /// Those that this node knows of, and that its map has had no branch for.
    causes: BTreeSet<Cause>,
}

/// Sending.
impl Peers {
    /// Has `message` sent at the end of this turn. It is dropped if `to` cannot take it.
    pub fn post(&mut self, to: NodeId, message: PeerMessage) {
        if self.enqueue(to, message) {
            self.flush_soon(to);
        }
    }

    /// Posts a message of version 3, which below that version goes only to a run that is known to speak it.
    pub fn post_if_understood(&mut self, to: NodeId, message: PeerMessage, map: &Map) {
        let is_known_run = || self.transport.boot_of(to) == map.node(to).map(|it| it.boot);
        if map.has_safeguards() || map.speaks_safeguards(to) && is_known_run() {
            self.post(to, message);
        }
    }

    /// As [`post`](Self::post), but it waits for the next envelope to `to`. Returns whether it does.
    pub fn enqueue(&mut self, to: NodeId, message: PeerMessage) -> bool {
        if to == self.me {
            self.to_self.push_back(message);
            return false;
        }
        let (interest, carries_records) = match &message {
            PeerMessage::Raft(_, raft) => (Interest::Raft, raft.carries_records()),
            PeerMessage::Answer(_, Answer::Acks(acks)) if acks.are_saved() => (Interest::Ack, false),
            _ => (Interest::Message, false),
        };
        let is_reachable = self.detector.want(to, interest);
        if is_reachable && !self.transfers.send_if_large(self.now, to, &message) {
            let message = self.transport.shorten(to, message);
            self.transport.enqueue(to, message, self.budget.for_one_peer(carries_records));
        }
        is_reachable
    }

    pub fn on_frame_ended(&mut self, from: NodeId, bytes: usize) {
        self.detector.on_frame_ended(from, bytes);
    }

    pub fn on_padding_answered(&mut self, from: NodeId) {
        self.detector.on_padding_answered(from);
    }

    /// Has all that waits for `node` sent at the end of this turn.
    pub fn flush_soon(&mut self, node: NodeId) {
        self.transport.wake(node);
    }

    pub fn flush(&mut self, store: &Store, map: &Map, net: &mut dyn Network) {
        for (to, fragment) in self.transfers.take_fragments() {
            self.post(to, PeerMessage::Fragment(fragment));
        }
        if std::mem::take(&mut self.spoke_raft) {
            self.transport.watermark = store.watermark();
        }
        self.has_records_to_release = self.transport.release_records(net);
        while let Some((node, has_mail)) = self.transport.next_ready() {
            if let Some(has_mail) = has_mail {
                let disk = self.disk.times(self.now, self.detector.is_slow(self.me));
                if let Some(heartbeat) = self.detector.heartbeat(node, has_mail, disk) {
                    self.transport.send(node, heartbeat, net);
                }
            } else if self.detector.is_wanted(node) {
                let address = map.member(node).map(|member| &member.address);
                self.transport.dial(node, address, self.detector.shares_a_group(node), net);
            }
        }
    }

    pub fn has_room_to_relay(&self, to: NodeId) -> bool {
        self.budget.may_relay(self.transport.waiting_bytes_for(to), self.transport.waiting_bytes())
    }

    pub fn admit_bulk(&mut self, to: NodeId, bytes: usize) -> bool {
        self.transport.admit_bulk(to, bytes)
    }

    /// The memory held by what waits to be sent.
    pub fn waiting_bytes(&self) -> usize {
        self.transport.waiting_bytes()
    }

    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
    }
}

/// Connections, and what arrives on them.
impl Peers {
    pub fn new(
        me: Member,
        now: Instant,
        bootstrap: Option<Bootstrap>,
        budget: Budget,
        fragment_bytes: usize,
        store: &Store,
    ) -> Self {
        let (id, mut transport) = (me.id, Transport::new(me, now, store.watermark()));
        transport.version = store.version();
        let watermarks = store.note(WATERMARKS_NOTE).and_then(|note| codec::decode(&note).ok());
        (transport.bootstrap, transport.peer_watermarks) = (bootstrap, watermarks.unwrap_or_default());
        let (disk, to_self, restarted, spoke_raft, had_backlog) = Default::default();
        let (transfers, detector) = (Transfers::new(fragment_bytes), Detector::new(id, now));
        Self {
            me: id,
            now,
            transport,
            transfers,
            detector,
            disk,
            budget,
            to_self,
            restarted,
            spoke_raft,
            had_backlog,
            has_records_to_release: false,
            has_left_groups: false,
            causes: BTreeSet::new(),
        }
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    pub fn transfers(&self) -> &Transfers {
        &self.transfers
    }

    /// Gives the message that this fragment completes.
    pub fn on_fragment(&mut self, from: NodeId, fragment: Fragment) -> Option<PeerMessage> {
        let encoded = self.transfers.on_fragment(self.now, from, fragment)?;
        codec::decode(&encoded)
            .inspect_err(|_| tracing::warn!(peer = %from, "a snapshot arrived unreadable"))
            .ok()
    }

    pub fn join(&mut self, bootstrap: Bootstrap) {
        self.transport.bootstrap = Some(bootstrap);
    }

    /// Never links with `node` again.
    pub fn shut_out(&mut self, node: NodeId, net: &mut dyn Network) {
        self.transport.shut_out.insert(node);
        self.transport.disconnect(node, net);
        self.follow_transport();
    }

    /// Closes every link. Each is dialled again when it is wanted.
    pub fn hang_up(&mut self, net: &mut dyn Network) {
        self.transport.disconnect_all(net);
        self.follow_transport();
    }

    /// Never links with `nodes`.
    pub fn shutting_out(mut self, nodes: &BTreeSet<NodeId>) -> Self {
        self.transport.shut_out.clone_from(nodes);
        self
    }

    /// `node` has not been given up after all.
    pub fn take_back(&mut self, node: NodeId) {
        self.transport.shut_out.remove(&node);
        self.causes.remove(&Cause::GivenUp(node));
    }

    /// Links no more with this run of `node`, whose envelopes are those of another build.
    pub fn refuse_build(&mut self, node: NodeId) {
        self.transport.refuse_build(node);
    }

    /// From now on no group's message is sent.
    pub fn leave_all_groups(&mut self) {
        self.has_left_groups = true;
    }

    /// Why a branch is due, if one is.
    pub fn causes(&self) -> &BTreeSet<Cause> {
        &self.causes
    }

    pub fn set_causes(&mut self, causes: BTreeSet<Cause>) {
        self.causes = causes;
    }

    pub fn set_version(&mut self, version: Version) {
        self.transport.version = version;
    }

    pub fn dial_seed(&mut self, address: &Address, net: &mut dyn Network) {
        self.transport.dial_seed(address, net).into_iter().for_each(|node| self.watch(node));
    }

    /// Asks whoever is at `address` whether it has a cluster, or else for its seeds. No link comes of it.
    pub fn dial_any_seed(&mut self, address: &Address, net: &mut dyn Network) -> ConnId {
        self.transport.open(address, Some(crate::founding::ANY_SEED), net)
    }

    pub fn on_greeted(&mut self, conn: ConnId) {
        self.transport.on_greeted(conn);
    }

    pub fn on_hello(&mut self, conn: ConnId, hello: &Hello, net: &mut dyn Network) {
        self.transport.on_hello(conn, hello, net);
        self.follow_transport();
    }

    /// Returns whether what the envelope holds is meant for this boot.
    pub fn on_envelope(&mut self, from: NodeId, envelope: &Envelope) -> bool {
        let is_current = self.transport.on_envelope(from, envelope);
        if is_current {
            self.detector.on_heartbeat(from, &envelope.heartbeat);
        }
        if is_current && envelope.heartbeat.ping {
            self.transport.wake(from);
        }
        is_current
    }

    /// Part of a frame has come on `conn`.
    pub fn on_bytes(&mut self, conn: ConnId) {
        if let Some(from) = self.transport.peer_on(conn)
            && self.detector.on_bytes(from)
        {
            self.transport.wake(from);
        }
    }

    pub fn close(&mut self, conn: ConnId, net: &mut dyn Network) {
        net.close(conn);
        self.on_closed(conn);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.transport.on_closed(conn);
        self.follow_transport();
    }

    fn follow_transport(&mut self) {
        while let Some(event) = self.transport.next_event() {
            match event {
                Event::Met(node) => self.check(node),
                Event::Connected(node) => self.detector.on_connected(node),
                Event::Restarted(node) => {
                    self.transfers.on_restarted(node);
                    self.restarted.push(node);
                }
                Event::Disconnected(node) if self.detector.on_disconnected(node) => {
                    self.transport.discard(node);
                    self.transport.wake(node);
                }
                Event::Disconnected(_) => {}
            }
        }
    }

    /// The messages that this node has sent itself.
    pub fn take_own_messages(&mut self) -> VecDeque<PeerMessage> {
        std::mem::take(&mut self.to_self)
    }

    pub fn next_event(&mut self) -> Option<PeerEvent> {
        if let Some(node) = self.restarted.pop() {
            return Some(PeerEvent::Restarted(node));
        }
        let node = self.detector.next_changed()?;
        let (address, status) = (self.transport.address_of(node), self.detector.status(node));
        if let Some(address) = address {
            tracing::info!(peer = %node, %address, ?status, "a peer's status changed");
        }
        Some(PeerEvent::Health(node))
    }

    /// Whether the last flush left records that a link may have room for by now. It says so only once.
    pub fn take_has_records_to_release(&mut self) -> bool {
        std::mem::take(&mut self.has_records_to_release)
    }

    /// Whether there are messages or events to take.
    pub fn has_news(&self) -> bool {
        !self.to_self.is_empty() || !self.restarted.is_empty() || self.detector.has_changes()
    }
}

/// Health, and the passing of time.
impl Peers {
    pub fn health(&self) -> &Detector {
        &self.detector
    }

    /// The peers that have been much slower than the others ever since the last call, and the others.
    pub fn take_outliers(&mut self, map: &Map) -> (Vec<NodeId>, Vec<NodeId>) {
        let zone_of = |node| map.node(node).map(|it| &it.zone);
        self.detector.take_outliers(|peer| zone_of(peer) != zone_of(self.me), self.disk.last_known(self.now))
    }

    /// Keeps an eye on `node` for the next few seconds.
    pub fn watch(&mut self, node: NodeId) {
        self.want(node, Interest::Shared);
    }

    /// Finds out at once whether `node` answers.
    pub fn check(&mut self, node: NodeId) {
        self.want(node, Interest::Message);
    }

    fn want(&mut self, node: NodeId, interest: Interest) {
        if node != self.me {
            self.detector.want(node, interest);
            self.transport.wake(node);
        }
    }

    pub fn follow(&mut self, map: &Map) {
        (self.transport.map_index, self.transport.stamp) = (map.index(), map.point().stamp);
        self.detector.follow(map.slow(), map.silent(), map.voters());
        self.detector
            .follow_zones(map.nodes().filter(|it| !it.superseded).map(|it| (it.member.id, &*it.zone)));
    }

    /// What this node's own disk is surely taking now, to make a write durable.
    pub fn own_write_time(&self) -> Duration {
        self.disk.times(self.now, false).write
    }

    /// The same for one of the syncs in that.
    pub fn own_sync_time(&self) -> Duration {
        self.disk.times(self.now, false).sync
    }

    pub fn on_disk_step(&mut self, step: Option<Step>) {
        self.disk.observe(self.now, step);
    }

    /// This node was too busy to look at its disk for this long.
    pub fn excuse_disk(&mut self, busy: Duration) {
        self.disk.excuse(busy);
    }

    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
        self.transport.set_time(now);
        self.detector.set_time(now);
    }

    /// Whether [`tick`](Self::tick) is needed more often than [`maintain`](Self::maintain).
    pub fn needs_ticks(&self) -> bool {
        self.detector.is_watching() || self.had_backlog
    }

    pub fn tick(&mut self, has_overslept: bool, net: &mut dyn Network) {
        if has_overslept {
            self.detector.on_overslept();
        }
        self.transport.tick(|node| self.detector.shares_a_group(node), net);
        self.had_backlog = self.transport.waiting_bytes() > 0;
        for (node, action) in self.detector.tick(self.disk.last_known(self.now)) {
            match action {
                Action::Contact => self.transport.wake(node),
                Action::Discard => self.transport.discard(node),
                Action::Disconnect => self.transport.disconnect(node, net),
                Action::Forget => self.transport.forget(node, net),
                Action::Pad if self.transport.version >= Version::SAFEGUARDS => {
                    self.post(node, PeerMessage::Padding(vec![0; PADDING_BYTES].into()))
                }
                Action::Pad => {}
            }
        }
        self.follow_transport();
    }

    /// Checks quiet peers. The watermarks of nodes that have left are dropped, if the `map` is current.
    pub fn maintain(&mut self, map: &Map, is_map_current: bool) {
        self.detector.maintain();
        self.transfers.maintain(self.now);
        self.show_old_watermarks(map);
        self.transport.peer_watermarks.retain(|node, _| !is_map_current || map.node(*node).is_some());
    }

    /// A node that `has_clients` tells them of other nodes, so it must notice the loss of a zone that it has no business with.
    pub fn sample_zones(&mut self, has_clients: bool) {
        self.detector.sample_zones(has_clients);
    }

    /// Returns whether some peer's boot has changed since the last call.
    pub fn save_watermarks(&mut self, store: &mut Store) -> bool {
        let encoded = codec::encode(&self.transport.peer_watermarks);
        if store.note(WATERMARKS_NOTE).is_none_or(|saved| saved != encoded) {
            store.set_note(WATERMARKS_NOTE, encoded.into());
        }
        std::mem::take(&mut self.transport.has_unsaved_boots)
    }

    /// The peers that are out of touch, and that were last heard in a run which the map has never had. Each would stop voting when
    /// it was shown that, which may be just when it is needed. Nothing counts on one that is down.
    pub fn untold_of_copies<'a>(&self, map: &'a Map) -> Vec<&'a Address> {
        let untold = self.transport.peer_watermarks.iter().filter_map(|(node, held)| {
            let info = map.node(*node).filter(|it| !it.superseded && !self.detector.is_connected(*node))?;
            let is_unknown = info.boots().all(|boot| boot != held.watermark.boot);
            (is_unknown && !map.silent().contains(node)).then_some(&info.member.address)
        });
        untold.collect()
    }

    /// Dials peers that have restarted since their watermarks were taken. One may expose a rollback, and the peer then
    /// has to catch up. Left alone, the two would next meet when work is moved off a dead node, which is just when
    /// it could not.
    fn show_old_watermarks(&mut self, map: &Map) {
        let has_restarted = |node, boot| map.node(node).is_some_and(|it| it.boot != boot && !it.superseded);
        let due = self
            .transport
            .peer_watermarks
            .iter()
            .filter(|(node, held)| has_restarted(**node, held.watermark.boot));
        let due = due.map(|(node, _)| *node).filter(|node| self.detector.status(*node) < Status::Suspect);
        due.take(SHOWINGS).collect::<Vec<_>>().into_iter().for_each(|node| self.check(node));
    }
}

impl tidelog_consensus::Peers for Peers {
    fn is_reachable(&self, node: NodeId) -> bool {
        self.detector.is_reachable(node)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.detector.is_slow(node)
    }

    fn is_lagging(&self, node: NodeId) -> bool {
        self.detector.is_lagging(node)
    }

    fn has_stalled(&self, node: NodeId) -> bool {
        self.detector.has_stalled_disk(node)
    }

    fn sync_time(&self, node: NodeId) -> Duration {
        if node == self.me { self.disk.last_known(self.now) } else { self.detector.delays(node).1 }
    }

    fn is_sending_snapshot(&self, to: NodeId, log: LogId) -> bool {
        self.transfers.is_busy(to, log)
    }

    fn round_trip(&self, node: NodeId) -> Duration {
        self.detector.delays(node).0
    }

    fn send(&mut self, to: NodeId, log: LogId, message: tidelog_consensus::Message) {
        if self.has_left_groups {
            return;
        }
        self.spoke_raft = true;
        // So whoever leads with this node's help has heard of them.
        if !self.causes.is_empty() && !matches!(log, LogId::Partition(_)) {
            self.post(to, PeerMessage::Causes(self.causes.iter().copied().collect()));
        }
        self.post(to, PeerMessage::Raft(log, message));
    }
}
