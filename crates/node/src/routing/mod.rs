//! Which node a message goes to next.
//!
//! A client gives its requests to any one node, and the [`Router`] finds their way to the leader from there. It goes
//! by the failure detector and by what it has learnt of leaders, and sends nothing itself.

mod cells;
mod cuts;
mod parking;
mod passed_on;
mod scouting;
#[cfg(test)]
mod tests;

use rand::Rng;
use tidelog_consensus::Group;
use tidelog_control::Map;
use tidelog_protocol::timing::{IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{FastMap, Instant, LogId, NodeId, Random};
use tidelog_replica::PartitionRequest;

pub(crate) use self::cells::Cells;
pub(crate) use self::parking::Parking;
pub(crate) use self::passed_on::PassedOn;
use self::scouting::Scouting;
use crate::health::{Detector, Status};
use crate::message::MAX_HOPS;

/// The policy that says which nodes send straight to each other, and who relays between the rest.
pub(crate) trait Topology {
    /// The cluster is these nodes now, in the order of their zones.
    fn rebuild(&mut self, nodes: &[NodeId]);

    /// The nodes that would take a request on to `node`, best first. There are none if it is a neighbour.
    fn relays_to(&self, node: NodeId) -> &[NodeId];

    /// The most links that a request crosses when all is well.
    fn hops(&self) -> u32;
}

/// Where a request for a partition that has not ended goes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hop {
    /// To the replica here, which leads, or holds it until an election is over.
    Here,
    /// To a node that is thought to lead, or to know better.
    Forward(NodeId),
    /// To a relay, which looks for the leader as this node would have, and passes the answer back.
    Relay(NodeId),
    Nowhere,
}

/// What this node's own replica of a partition knows.
#[derive(Clone, Copy)]
pub(crate) struct OwnReplica {
    pub leader: Option<NodeId>,
    /// It is still finding its feet, or is cut off, and may not hear of the leader for long.
    pub is_lost: bool,
}

impl OwnReplica {
    pub fn of(group: &Group, now: Instant) -> Self {
        Self { leader: group.leader(), is_lost: group.is_recovering() || group.is_adrift(now) }
    }
}

pub(crate) struct Router {
    me: NodeId,
    random: Random,
    topology: Box<dyn Topology>,
    /// The nodes that the topology was built for, each with its zone.
    nodes: Vec<(String, NodeId)>,
    by_zone: Vec<NodeId>,
    /// Who was last known to lead the groups that this node has no replica of.
    leaders: FastMap<LogId, NodeId>,
    /// Where the last probe for each of those went.
    probed: FastMap<LogId, NodeId>,
    /// When each peer last said that it could find no leader. It may be cut off from those that this node needs.
    refusals: FastMap<NodeId, Instant>,
    /// For each entry node, the peer that last brought a request of its, and when.
    ways_back: FastMap<NodeId, (NodeId, Instant)>,
    /// The peer that relays what this node can deliver in no other way.
    stand_in: Option<NodeId>,
    /// How many nodes that were no peers have been up for a check, and since when.
    strangers_checked: (Instant, usize),
    scouting: Scouting,
}

impl Router {
    pub fn new(me: NodeId, topology: Box<dyn Topology>, random: Random) -> Self {
        let (nodes, by_zone, leaders, probed, refusals, ways_back, stand_in, strangers_checked) =
            Default::default();
        Self {
            me,
            random,
            topology,
            nodes,
            by_zone,
            leaders,
            probed,
            refusals,
            ways_back,
            stand_in,
            strangers_checked,
            scouting: Scouting::default(),
        }
    }

    pub fn next_hop(
        &mut self,
        request: &PartitionRequest,
        replicas: &[NodeId],
        own: Option<OwnReplica>,
        health: &Detector,
    ) -> Hop {
        let log = LogId::Partition(request.partition());
        // It is never the entry node: one that is a replica would not have sent the request on if it could help.
        let likely_leader =
            |router: &Self| router.likely_leader_except(log, replicas, request.caller.node, health);
        match own {
            None | Some(OwnReplica { leader: None, is_lost: true })
                if request.is_at_entry_node()
                    && let Some(relay) = self.scouting.proven(request.partition(), health) =>
            {
                Hop::Relay(relay)
            }
            Some(OwnReplica { leader: Some(leader), .. })
                if leader != self.me && health.is_reachable(leader) =>
            {
                self.forward(Some(leader), request, health)
            }
            Some(OwnReplica { leader: None, is_lost: true }) if request.hops < 2 => {
                match self.forward(likely_leader(self), request, health) {
                    Hop::Nowhere if request.hops == 0 => Hop::Here,
                    hop => hop,
                }
            }
            Some(_) => Hop::Here,
            None if request.is_at_entry_node() && self.is_on_the_wrong_side(replicas, health) => {
                self.forward(None, request, health)
            }
            None if request.is_at_entry_node()
                && let Some(hop) = self.by_relay(log, replicas, health) =>
            {
                hop
            }
            // A probe follows a silence, so the usual way may be dead without this node knowing yet.
            None if request.hops == 0 && request.is_probe() => {
                let others = replicas.iter().copied().filter(|node| *node != request.caller.node);
                let other = self.best_of(others, self.probed.get(&log).copied(), health);
                self.probed.extend(other.map(|node| (log, node)));
                self.forward(other, request, health)
            }
            None => self.forward(likely_leader(self), request, health),
        }
    }

    /// The hop to `to`. An entry node that has nobody to send to has any peer relay for it, as only its own links may
    /// be at fault.
    pub fn forward(&mut self, to: Option<NodeId>, request: &PartitionRequest, health: &Detector) -> Hop {
        match to {
            Some(to) if request.hops < MAX_HOPS => Hop::Forward(to),
            None if request.is_at_entry_node() => self.any_peer(health).map_or(Hop::Nowhere, Hop::Relay),
            _ => Hop::Nowhere,
        }
    }

    /// One that answers and has not refused, or failing that one that has yet to be tried. It is kept until it finds no leader either.
    fn any_peer(&mut self, health: &Detector) -> Option<NodeId> {
        let kept =
            self.stand_in.filter(|peer| health.is_connected(*peer) && health.status(*peer) == Status::Up);
        let unblemished =
            health.connected().filter(|peer| kept.is_none() && !self.refusals.contains_key(peer));
        let unblemished = Vec::from_iter(unblemished);
        self.stand_in = kept
            .or_else(|| self.any_other(&unblemished, health))
            .or_else(|| self.any_other(&self.nodes.iter().map(|(_, id)| *id).collect::<Vec<_>>(), health));
        self.stand_in
    }

    fn by_relay(&self, log: LogId, replicas: &[NodeId], health: &Detector) -> Option<Hop> {
        // A replica in a cell that seems lost is not waited for. Any other would pass the request on.
        let mut guesses = self.leaders.get(&log).into_iter().chain(replicas).copied();
        let is_likely =
            |node: &NodeId| health.status(*node) == Status::Up && !self.is_behind_a_cut(*node, health);
        let (leader, relays) = match guesses.find(is_likely) {
            Some(leader) => (leader, self.topology.relays_to(leader)),
            None => self.relays_for(log, replicas, health)?,
        };
        // One that has found no leader may be cut off from the replicas.
        let usable = relays.iter().filter(|relay| health.status(**relay) == Status::Up);
        let unblemished = usable.clone().find(|relay| !self.refusals.contains_key(*relay));
        let relay = *unblemished.or_else(|| usable.min_by_key(|relay| self.refusals.get(*relay)))?;
        (relay != leader).then_some(Hop::Relay(relay))
    }

    /// The likely leader, and its relays. There may be no link to it, and then it is for them to find it dead.
    fn relays_for(&self, log: LogId, replicas: &[NodeId], health: &Detector) -> Option<(NodeId, &[NodeId])> {
        let mut guesses = self.leaders.get(&log).into_iter().chain(replicas);
        let leader = *guesses.find(|node| health.status(**node) == Status::Up).or(replicas.first())?;
        Some((leader, self.topology.relays_to(leader)))
    }

    /// The best guess at who leads `log`, other than this node. Any member would pass a message on.
    pub fn likely_leader(&self, log: LogId, members: &[NodeId], health: &Detector) -> Option<NodeId> {
        self.likely_leader_except(log, members, self.me, health)
    }

    fn likely_leader_except(
        &self,
        log: LogId,
        members: &[NodeId],
        except: NodeId,
        health: &Detector,
    ) -> Option<NodeId> {
        // A member that has never been tried is presumed up, and finding out costs most of a second.
        let answering = members.iter().filter(|member| health.is_connected(**member));
        let guesses = self.leaders.get(&log).into_iter().chain(answering).chain(members).copied();
        let mut guesses =
            guesses.filter(|node| ![self.me, except].contains(node) && health.is_reachable(*node));
        // A slow node is about to lose what it leads, and would be slow to pass anything on.
        guesses
            .clone()
            .find(|node| !health.is_slow(*node) && !health.is_thought_lost(*node))
            .or_else(|| guesses.next())
    }

    /// One of the other `members`, for a request that any would pass on. It is drawn from those that look best.
    pub fn any_other(&mut self, members: &[NodeId], health: &Detector) -> Option<NodeId> {
        self.best_of(members.iter().copied(), None, health)
    }

    /// One that was `just_tried`, and has said nothing since, may be cut off without knowing it yet.
    fn best_of(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        just_tried: Option<NodeId>,
        health: &Detector,
    ) -> Option<NodeId> {
        nodes.filter(|node| *node != self.me && health.is_reachable(*node)).min_by_key(|node| {
            let status = health.status(*node);
            (
                status >= Status::Suspect,
                self.refusals.get(node).copied(),
                status,
                just_tried == Some(*node),
                self.random.random::<u32>(),
            )
        })
    }

    pub fn hops(&self) -> u32 {
        self.topology.hops()
    }

    /// Whether `node` is reached without a relay.
    pub fn is_neighbour(&self, node: NodeId) -> bool {
        self.topology.relays_to(node).is_empty()
    }
}

/// What it learns.
impl Router {
    pub fn follow(&mut self, map: &Map) {
        let nodes = || map.nodes().filter(|it| !it.superseded);
        if !nodes().map(|it| (&it.zone, it.member.id)).eq(self.nodes.iter().map(|(zone, id)| (zone, *id))) {
            self.nodes = nodes().map(|it| (it.zone.clone(), it.member.id)).collect();
            let mut by_zone: Vec<_> = self.nodes.iter().collect();
            by_zone.sort_unstable();
            self.by_zone = by_zone.into_iter().map(|(_, id)| *id).collect();
            self.topology.rebuild(&self.by_zone);
        }
    }

    /// Returns whether that is news.
    pub fn on_leader(&mut self, log: LogId, leader: NodeId) -> bool {
        self.leaders.insert(log, leader) != Some(leader)
    }

    /// The group has ended.
    pub fn forget(&mut self, log: LogId) {
        self.leaders.remove(&log);
        self.probed.remove(&log);
    }

    /// `peer` could find no leader for some partition.
    pub fn on_refusal(&mut self, now: Instant, peer: NodeId) {
        self.refusals.insert(peer, now);
        self.stand_in.take_if(|stand_in| *stand_in == peer);
    }

    /// `tried`, a member or a relay, found no leader for `log`. It may be cut off, and the next member may do better.
    pub fn try_another(&mut self, log: LogId, members: &[NodeId], tried: NodeId, health: &Detector) {
        let place_of = |node| members.iter().position(|member| *member == node);
        let after =
            place_of(tried).or_else(|| place_of(*self.leaders.get(&log)?)).map_or(0, |place| place + 1);
        let mut others = members[after..].iter().chain(&members[..after]);
        if let Some(next) = others.find(|node| **node != self.me && health.is_reachable(**node)) {
            self.leaders.insert(log, *next);
        }
    }

    /// A refusal need not be forgotten soon. If the peers that are preferred lose their way too, they will say so.
    pub fn maintain(&mut self, now: Instant) {
        self.refusals.retain(|_, at| now - *at < IDLE_TIMEOUT);
        self.ways_back.retain(|_, (_, at)| now - *at < RECENT);
        self.scouting.maintain(now);
    }
}
