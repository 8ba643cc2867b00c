//! What a node lends to each of the things that it hosts, and what they ask of each other in return.

use std::collections::VecDeque;

use tidelog_consensus::Surroundings;
use tidelog_control::Map;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{
    AckStatus, Call, Caller, GroupRequest, NodeFrame, Refusal, Response, WriteAcks,
};
use tidelog_protocol::{Address, Instant, LogId, NodeId, Now, Random, TimeOfDay, Version, codec};
use tidelog_replica::{Answer, PartitionRequest, Task};
use tidelog_storage::Store;
use tidelog_tiering::Tiering;

use crate::Counters;
use crate::admission::Pace;
use crate::forwarding::Forwarding;
use crate::message::{ControllerRequest, MAX_DETOURS, PeerMessage};
use crate::peers::Peers;
use crate::recovery::closure::Closure;
use crate::recovery::notices::NoticeBoard;
use crate::recovery::suspicion::Suspicion;
use crate::routing::Router;
use crate::version::VersionCheck;
use crate::wall_clock::WallClock;

/// An answer to an operator that is this large, such as a long lineage, must wait its turn on a link.
const BULKY_BYTES: usize = 8 << 10;

/// What one part wants of another. The node carries these out in order.
pub(crate) enum Effect {
    /// Send this to a client, wherever it is connected.
    Answer(Caller, Answer),
    /// Find this request's leader.
    Route(PartitionRequest),
    /// Pass it on to this node, or for want of one to any that may know a way.
    Forward(Option<NodeId>, PartitionRequest),
    AskController(Box<ControllerRequest>),
    AskCoordinator(Call, Box<GroupRequest>, Option<tidelog_protocol::CredentialId>),
    /// The controller should hear how this node is.
    ReportSoon,
    /// The node has come to belong to a cluster.
    Joined,
}

pub(crate) struct Context {
    pub me: NodeId,
    pub now: Now,
    pub started_at: Instant,
    /// When it last went on after a pause.
    pub resumed_at: Option<Instant>,
    /// The controller's last word on the time of day, which rests on several clocks, and when it came.
    pub heard_time: Option<(Instant, TimeOfDay)>,
    pub wall_clock: WallClock,
    pub is_overloaded: bool,
    pub is_stopping: bool,
    /// It was cut off from most other nodes at its last tick.
    pub was_isolated: bool,
    pub store: Store,
    pub pace: Pace,
    pub tiering: Tiering,
    pub forwarding: Forwarding,
    pub suspicion: Suspicion,
    /// Present if a restore has replaced the cluster.
    pub closure: Option<Closure>,
    pub notices: NoticeBoard,
    pub version: VersionCheck,
    pub peers: Peers,
    pub router: Router,
    pub random: Random,
    pub counters: Counters,
    pub effects: VecDeque<Effect>,
}

impl Context {
    /// The cluster has reached `version`. Returns whether this node can go on.
    pub fn learn_version(&mut self, version: Version) -> bool {
        self.version.learn(version, &mut self.store, &mut self.peers)
    }

    /// The time by which keys age, run on by the monotonic clock. The steady time stands still while there is no
    /// controller, so ages are judged only by what the map has of it.
    pub fn time_of_day(&self, map: &Map) -> Option<TimeOfDay> {
        let heard = self.heard_time.map(|(at, time)| time + (self.now.instant - at))?;
        Some(
            map.steady_time()
                .map_or(heard, |earliest| TimeOfDay { earliest, latest: heard.latest.max(earliest) }),
        )
    }

    /// The present, by most nodes' clocks if this one's is far from those.
    pub fn agreed_now(&self) -> Now {
        Now { wall: self.wall_clock.read(self.now), ..self.now }
    }

    pub fn around(&mut self) -> Surroundings<'_> {
        let reluctant = self.is_reluctant();
        Surroundings {
            now: self.agreed_now(),
            store: &mut self.store,
            peers: &mut self.peers,
            misgivings: &mut self.suspicion.misgivings,
            random: &mut self.random,
            reluctant,
        }
    }

    pub fn closed_by(&self) -> Option<tidelog_protocol::ClusterId> {
        self.closure?.closed_by()
    }

    pub fn is_reluctant(&self) -> bool {
        self.is_stopping || self.store.is_full()
    }

    pub fn answer(&mut self, caller: Caller, answer: impl Into<Answer>) {
        self.effects.push_back(Effect::Answer(caller, answer.into()));
    }

    pub fn reply(&mut self, call: Call, reply: Result<Response, Refusal>) {
        self.answer(call.caller, NodeFrame::Reply(call.id, reply));
    }

    pub fn ask_controller(&mut self, request: ControllerRequest) {
        self.effects.push_back(Effect::AskController(Box::new(request)));
    }

    /// The best guess at who leads `log`, other than this node.
    pub fn likely_leader(&self, log: LogId, members: &[NodeId]) -> Option<NodeId> {
        self.router.likely_leader(log, members, self.peers.health())
    }

    /// Where else a client whose business is with `group` should try, if this node seems cut off from most of it.
    ///
    /// An overloaded node is late in hearing its peers, and clients that dialled would only add to the load.
    pub fn referral(&mut self, group: &[NodeId], map: &Map) -> Option<Address> {
        if self.is_overloaded || group.is_empty() {
            return None;
        }
        let member = self.router.referral(group, self.peers.health());
        self.check_suspects(self.router.suspect_members(group, self.peers.health()));
        Some(map.member(member?)?.address.clone())
    }

    /// Refers the client of `request` if there is cause, and has any relays that may be cut off checked.
    pub fn look_for_cuts(&mut self, request: &PartitionRequest, members: &[NodeId], map: &Map) {
        if let Some(address) = self.referral(members, map) {
            match &request.task {
                Task::Write(writes) => {
                    self.answer(request.caller, WriteAcks::all(writes, &AckStatus::Referral(address)))
                }
                Task::Ask(..) => {
                    self.answer(request.caller, NodeFrame::Referral(address));
                    self.redirect_sender(request, members);
                }
            }
        }
        if request.is_at_entry_node() {
            let relays = self.router.suspect_relays(
                LogId::Partition(request.partition()),
                members,
                self.peers.health(),
            );
            self.check_suspects(&relays);
        }
    }

    /// The refusal of a question names no partition, so the node that chose this replica would go on choosing it.
    fn redirect_sender(&mut self, request: &PartitionRequest, members: &[NodeId]) {
        if request.hops > 0
            && request.caller.conn != ConnId::SEVERAL
            && let Some(member) = self.router.referral(members, self.peers.health())
        {
            let hint = PeerMessage::Leader(LogId::Partition(request.partition()), member);
            self.peers.post(request.caller.relay.unwrap_or(request.caller.node), hint);
        }
    }

    /// Finds out whether these answer, as far as that takes only a few dials.
    pub fn check_suspects(&mut self, nodes: &[NodeId]) {
        for node in nodes {
            if self.router.may_check(self.now.instant, *node, self.peers.health()) {
                self.peers.check(*node);
            }
        }
    }

    /// Sends `message` to `to`, or if that is down, by way of another. It has made so many `detours` already.
    pub fn post_or_detour(&mut self, to: NodeId, detours: u8, mut message: PeerMessage) {
        if self.peers.health().is_within_reach(to) {
            self.refuse_if_bulky(to, &mut message);
            self.peers.post(to, message);
        } else if detours < MAX_DETOURS
            && let Some(via) = self.router.detour(to, self.peers.health())
        {
            self.refuse_if_bulky(via, &mut message);
            self.peers.post(via, PeerMessage::Detour(to, detours + 1, codec::encode(&message).into()));
        } else if self.peers.health().is_reachable(to) {
            self.peers.post(to, message);
        }
    }

    /// A caller asks again while its answer is on the way, so large answers would pile up on a narrow link.
    fn refuse_if_bulky(&mut self, via: NodeId, message: &mut PeerMessage) {
        let PeerMessage::Answer(_, Answer::Frame(frame)) = message else { return };
        let NodeFrame::Reply(_, reply @ Ok(Response::Admin(_))) = &mut **frame else { return };
        let bytes = codec::encoded_bytes(reply);
        if bytes >= BULKY_BYTES && !self.peers.admit_bulk(via, bytes) {
            *reply = Err(Refusal::Unavailable("another large answer is on its way between the nodes".into()));
        }
    }
}
