//! This node's own clients: who they are, their questions, and what they are told unasked.

mod bounds;
mod bulletin;
mod calls;
mod crowding;
mod kafka_zones;
mod listings;
mod overheard;
mod shedding;

use std::collections::VecDeque;

use tidelog_control::Map;
use tidelog_groups::MemberConnections;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, CallId, Caller, ClientZone, GREETING_TIME, NodeFrame};
use tidelog_protocol::{FastSet, Instant, Member, NodeId};

use self::bulletin::Bulletin;
pub(crate) use self::bulletin::is_cut_off;
pub(crate) use self::calls::is_catching_up;
pub(crate) use self::crowding::{ClientCensus, ZoneCounts};
pub(crate) use self::kafka_zones::KafkaZoneMessage;
use self::kafka_zones::KafkaZones;
use self::listings::{Listings, PAGES_A_TURN};
pub(crate) use self::shedding::{Loops, Offer};
use crate::context::{Context, Effect};

pub(crate) struct Clients {
    me: Member,
    greeted: FastSet<ConnId>,
    /// The stream that each last wrote to, by which they share the loop.
    pub streams: tidelog_protocol::FastMap<ConnId, tidelog_protocol::StreamId>,
    pub census: tidelog_flow::Census,
    pub quotas: tidelog_flow::Quotas,
    pub overheard: overheard::Overheard,
    /// Recent connections, and by when each must have introduced itself.
    newcomers: VecDeque<(Instant, ConnId)>,
    bulletin: Bulletin,
    kafka_zones: KafkaZones,
    listings: Listings,
    members: MemberConnections,
    /// They have been told since the last maintenance that this node is slow.
    are_warned: bool,
}

impl Clients {
    pub fn new(me: Member, zone: String) -> Self {
        let (greeted, newcomers, kafka_zones, listings, members, are_warned) = Default::default();
        Self {
            me,
            greeted,
            streams: Default::default(),
            census: Default::default(),
            quotas: Default::default(),
            overheard: Default::default(),
            newcomers,
            bulletin: Bulletin::new(zone),
            kafka_zones,
            listings,
            members,
            are_warned,
        }
    }

    pub fn contains(&self, conn: ConnId) -> bool {
        self.greeted.contains(&conn)
    }

    pub fn count(&self) -> usize {
        self.greeted.len()
    }

    pub fn connections(&self) -> Vec<ConnId> {
        self.greeted.iter().copied().collect()
    }

    /// A connection has been accepted. It may turn out to be a node's.
    pub fn on_accepted(&mut self, now: Instant, conn: ConnId) {
        self.newcomers.push_back((now + GREETING_TIME, conn));
    }

    pub fn on_greeted(&mut self, conn: ConnId) {
        self.greeted.insert(conn);
    }

    pub fn on_zone(&mut self, conn: ConnId, ClientZone { name, is_guess }: ClientZone) {
        let name = name[..name.floor_char_boundary(ClientZone::MAX_NAME_BYTES)].to_owned();
        self.bulletin.client_zones.insert(conn, ClientZone { name, is_guess });
    }

    /// Whether the client on `conn` has said that it is in another zone than this node's.
    pub fn is_in_another_zone(&self, conn: ConnId) -> bool {
        let own = &self.bulletin.zone;
        !own.is_empty() && self.bulletin.client_zones.get(&conn).is_some_and(|zone| zone.name != *own)
    }

    /// How many clients have chosen this node as their entry node.
    pub fn count_entered(&self) -> u32 {
        self.bulletin.count_askers() as u32
    }

    /// Those of them that have written.
    pub fn writers(&self) -> impl Iterator<Item = ConnId> {
        self.bulletin.askers().filter(|conn| self.streams.contains_key(conn))
    }

    /// The controller has found this node's loop full, and others that have more room.
    pub fn on_offers(&mut self, offers: Vec<Offer>, map: &Map, cx: &mut Context) {
        let writers = self.writers().collect();
        self.bulletin.invite_to_roomier(writers, offers, map, cx);
    }

    /// The controller has said how many clients have their entry nodes in each zone.
    pub fn on_zone_counts(&mut self, counts: ZoneCounts) {
        self.bulletin.crowding.reported = counts;
    }

    pub fn on_kafka_zone(&mut self, from: NodeId, message: KafkaZoneMessage, map: &Map, cx: &mut Context) {
        self.kafka_zones.on_message(from, message, map, cx);
    }

    pub fn on_hangup(&mut self, conn: ConnId) {
        self.members.on_hangup(conn);
    }

    /// `conn` has ended, and not by this node's wish. If it was a group member's, that may have died.
    pub fn on_lost(&mut self, conn: ConnId, cx: &mut Context) {
        if let Some((report, by)) = self.members.on_closed(cx.now.instant, conn) {
            let call = Call { caller: caller_on(conn, cx), id: CallId(0) };
            cx.effects.push_back(Effect::AskCoordinator(call, Box::new(report), by));
        }
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.members.forget(conn);
        self.greeted.remove(&conn);
        self.streams.remove(&conn);
        self.bulletin.on_closed(conn);
    }

    /// Tells them of changes to the cluster. Returns the connections that have had their time to greet as clients,
    /// and have not.
    pub fn maintain(&mut self, map: &Map, cx: &mut Context) -> Vec<ConnId> {
        self.are_warned = false;
        self.bulletin.announce_changes(map, cx);
        self.kafka_zones.maintain(map, cx);
        self.bulletin.move_clients(map, cx);
        self.bulletin.invite_strays(map, cx);
        let overdue = std::iter::from_fn(|| self.newcomers.pop_front_if(|(by, _)| *by <= cx.now.instant));
        overdue.map(|(_, conn)| conn).filter(|conn| !self.greeted.contains(conn)).collect()
    }

    /// Answers the next few calls that wait, passes on news that cannot, and says when to be called again.
    pub fn turn(&mut self, map: &Map, cx: &mut Context) -> Instant {
        self.bulletin.announce_if_cut_off(map, cx);
        self.warn_if_slow(cx);
        self.members.on_time(cx.now.instant);
        let waiting = std::iter::from_fn(|| self.listings.next());
        let wanted = waiting.filter(|it| it.is_passed_on || self.greeted.contains(&it.call.caller.conn));
        for listing in wanted.take(PAGES_A_TURN).collect::<Vec<_>>() {
            self.answer_from_own_map(listing, map, cx);
        }
        if self.listings.is_empty() { Instant::NEVER } else { cx.now.instant }
    }

    /// Every write of a client passes through its entry node, so a slow entry node is slow whoever leads.
    fn warn_if_slow(&mut self, cx: &mut Context) {
        let health = cx.peers.health();
        if !self.are_warned
            && health.is_slow(cx.me)
            && health.connected().any(|peer| !health.is_slow_for_clients(peer))
        {
            self.are_warned = true;
            self.greeted.iter().for_each(|conn| cx.answer(caller_on(*conn, cx), NodeFrame::Slow));
        }
    }
}

/// Where answers go for the client on `conn`.
pub(crate) fn caller_on(conn: ConnId, cx: &Context) -> Caller {
    Caller { node: cx.me, boot: cx.store.boot(), conn, relay: None }
}
