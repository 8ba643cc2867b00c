//! Agreeing on the zone of each Kafka client.
//!
//! A Kafka client is taken to be in the zone of the first node that it asks for metadata. It may later ask any other, and all
//! must name the same leaders: a producer without an id overtakes its own batches if its slots move.
//!
//! So each client has a few *registrars* in every zone, by rendezvous hashing. A node that does not know a client puts it to all
//! of them twice. Each keeps the first *proposal* that it hears, and the node makes the earliest of those its *candidate*. Each
//! also keeps the first candidate, and a zone is *agreed* once most of them hold it. Two zones cannot both be, and the proposals
//! only make it likely that one is. Until then the client has no zone.
//!
//! One registrar that remembers an agreement is enough. Nodes remind the registrars of the clients that they serve, and the rest
//! are forgotten. None of this needs the metadata group or a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_control::{Map, NodeInfo};
use tidelog_protocol::timing::{BACKOFF, RECENT};
use tidelog_protocol::wire::{Call, MAX_ZONES, Refusal, Response};
use tidelog_protocol::{Digest, FastMap, Instant, NodeId, Timestamp};

use super::crowding::{ZoneCounts, has_room, part_in};
use crate::context::Context;
use crate::message::PeerMessage;

/// With two, a zone still has one while a node restarts.
const REGISTRARS_A_ZONE: usize = 2;
const REMIND_AFTER: Duration = Duration::from_secs(2 * 60);
/// An idle client asks for metadata every five or ten minutes, by default.
const FORGET_AFTER: Duration = Duration::from_secs(15 * 60);
/// About 10 MB. Beyond it, the client that was heard of longest ago is forgotten.
const MAX_CLIENTS: usize = 1 << 16;
const MAX_ROUNDS: usize = 1 << 12;
const MAX_CALLS_A_ROUND: usize = 16;

/// A client's zone. Of two, the lesser holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Placement {
    stage: Stage,
    made_at: Timestamp,
    zone: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    Agreed,
    Candidate,
    Proposal,
}

/// About the client with some checksum.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum KafkaZoneMessage {
    /// To a registrar.
    Register(u64, Placement),
    /// Its answer: the placement that it holds. An agreed one is answered only if the registrar holds another.
    Registered(u64, Placement),
}

struct Known {
    placement: Placement,
    /// When this node last reminded the registrars of it, or was reminded.
    heard_at: Instant,
    /// This node is one of its registrars.
    is_registered: bool,
}

/// A proposal or a candidate that waits for the registrars' answers.
struct Round {
    offer: Placement,
    /// What each registrar holds, once it has said.
    answers: BTreeMap<NodeId, Option<Placement>>,
    calls: Vec<Call>,
    sent_at: Instant,
    ends_at: Instant,
}

#[derive(Default)]
pub(super) struct KafkaZones {
    known: FastMap<u64, Known>,
    by_age: BTreeSet<(Instant, u64)>,
    /// The clients that are registered here, which are a fair sample of all.
    counts: ZoneCounts,
    rounds: BTreeMap<u64, Round>,
}

impl KafkaZones {
    pub fn on_call(&mut self, call: Call, client: u64, map: &Map, cx: &mut Context) {
        let (now, registrars) = (cx.now.instant, registrars(client, map));
        if registrars.is_empty() {
            return cx.reply(call, Ok(Response::KafkaZone(None)));
        }
        if let Some(Known { placement, heard_at, .. }) =
            self.known.get(&client).filter(|it| it.placement.stage == Stage::Agreed)
        {
            cx.reply(call, Ok(Response::KafkaZone(Some(placement.zone.clone()))));
            if now - *heard_at >= REMIND_AFTER {
                self.settle(client, placement.clone(), map, cx);
            }
            return;
        }
        let has_room = self.rounds.len() < MAX_ROUNDS;
        match self.rounds.get_mut(&client) {
            Some(round) if round.calls.contains(&call) => {}
            Some(round) if round.calls.len() < MAX_CALLS_A_ROUND => round.calls.push(call),
            None if has_room => {
                let zone = self.choose_zone(&registrars, map, cx);
                let round = Round {
                    offer: Placement { stage: Stage::Proposal, made_at: cx.now.wall, zone },
                    answers: registrars.iter().map(|it| (it.member.id, None)).collect(),
                    calls: vec![call],
                    sent_at: now,
                    ends_at: now + RECENT,
                };
                round.send(client, cx);
                // It is counted at once, or all the calls of one turn would see the same room.
                if round.answers.contains_key(&cx.me) {
                    self.remember(now, client, round.offer.clone(), true);
                }
                self.rounds.insert(client, round);
            }
            _ => cx.reply(call, Err(Refusal::Unavailable("too many new Kafka clients are waiting".into()))),
        }
    }

    /// This node's if it has room, or else that of the first registrar whose zone has.
    fn choose_zone(&self, registrars: &[&NodeInfo], map: &Map, cx: &Context) -> String {
        let is_usable = |it: &&NodeInfo| !it.draining && cx.peers.health().is_within_reach(it.member.id);
        let nodes: Vec<_> = brokers(map).filter(is_usable).map(|it| &it.zone).collect();
        let mut candidates = map.node(cx.me).into_iter().chain(registrars.iter().copied());
        let chosen =
            candidates.find(|it| has_room(&it.zone, part_in(&it.zone, &self.counts), nodes.iter().copied()));
        chosen.unwrap_or(registrars[0]).zone.clone()
    }

    pub fn on_message(&mut self, from: NodeId, message: KafkaZoneMessage, map: &Map, cx: &mut Context) {
        let now = cx.now.instant;
        match message {
            KafkaZoneMessage::Register(client, placement) => {
                let held = self.remember(now, client, placement.clone(), true);
                if placement.stage != Stage::Agreed || held != placement {
                    cx.peers.post(from, PeerMessage::KafkaZone(KafkaZoneMessage::Registered(client, held)));
                }
            }
            KafkaZoneMessage::Registered(client, held) => match self.rounds.get_mut(&client) {
                Some(round) => {
                    round
                        .answers
                        .entry(from)
                        .and_modify(|it| *it = it.take().into_iter().chain([held]).min());
                    self.end_round_if_due(client, map, cx);
                }
                None if held.stage != Stage::Agreed => {}
                None => _ = self.remember(now, client, held, false),
            },
        }
    }

    pub fn maintain(&mut self, map: &Map, cx: &mut Context) {
        let now = cx.now.instant;
        while self.by_age.first().is_some_and(|(heard_at, _)| now - *heard_at >= FORGET_AFTER) {
            self.forget_oldest();
        }
        for (client, round) in self.rounds.iter_mut().filter(|(_, round)| now - round.sent_at >= BACKOFF) {
            round.sent_at = now;
            round.send(*client, cx);
        }
        for client in Vec::from_iter(self.rounds.keys().copied()) {
            self.end_round_if_due(client, map, cx);
        }
    }

    fn end_round_if_due(&mut self, client: u64, map: &Map, cx: &mut Context) {
        let (Some(round), now) = (self.rounds.get_mut(&client), cx.now.instant) else { return };
        let agreed = round.agreed();
        if agreed.is_none() {
            if now < round.ends_at && round.awaited().any(|node| cx.peers.health().is_within_reach(node)) {
                return;
            }
            let may_go_on = round.offer.stage == Stage::Proposal && round.is_most(round.held().count());
            if let Some(best) = round.held().min().filter(|_| may_go_on) {
                round.offer = Placement { stage: Stage::Candidate, ..best.clone() };
                (round.sent_at, round.ends_at) = (now, now + RECENT);
                round.send(client, cx);
                return self.end_round_if_due(client, map, cx);
            }
        }
        let calls = self.rounds.remove(&client).into_iter().flat_map(|round| round.calls);
        let zone = agreed.map(|placement| self.settle(client, placement, map, cx));
        calls.for_each(|call| cx.reply(call, Ok(Response::KafkaZone(zone.clone()))));
    }

    /// Tells the registrars, and returns the zone.
    fn settle(&mut self, client: u64, placement: Placement, map: &Map, cx: &mut Context) -> String {
        let held = self.remember(cx.now.instant, client, placement, false);
        for registrar in registrars(client, map) {
            let message = KafkaZoneMessage::Register(client, held.clone());
            cx.peers.post(registrar.member.id, PeerMessage::KafkaZone(message));
        }
        held.zone
    }

    /// Returns the placement that it now holds. No proposal replaces another, and no candidate does.
    fn remember(
        &mut self,
        now: Instant,
        client: u64,
        mut placement: Placement,
        mut is_registered: bool,
    ) -> Placement {
        if let Some(old) = self.forget(client) {
            is_registered |= old.is_registered;
            let is_second = placement.stage == old.placement.stage && placement.stage != Stage::Agreed;
            if is_second || old.placement < placement {
                placement = old.placement;
            }
        }
        if self.known.len() >= MAX_CLIENTS {
            self.forget_oldest();
        }
        if is_registered {
            *self.counts.entry(placement.zone.clone()).or_default() += 1;
        }
        self.by_age.insert((now, client));
        self.known.insert(client, Known { placement: placement.clone(), heard_at: now, is_registered });
        placement
    }

    fn forget(&mut self, client: u64) -> Option<Known> {
        let known = self.known.remove(&client)?;
        self.by_age.remove(&(known.heard_at, client));
        if let Some(count) = self.counts.get_mut(&known.placement.zone).filter(|_| known.is_registered) {
            *count -= 1;
        }
        Some(known)
    }

    fn forget_oldest(&mut self) {
        if let Some((_, client)) = self.by_age.pop_first() {
            self.forget(client);
        }
    }
}

impl Round {
    fn send(&self, client: u64, cx: &mut Context) {
        for node in self.awaited() {
            cx.peers
                .post(node, PeerMessage::KafkaZone(KafkaZoneMessage::Register(client, self.offer.clone())));
        }
    }

    fn awaited(&self) -> impl Iterator<Item = NodeId> {
        let lacking =
            self.answers.iter().filter(|(_, it)| it.as_ref().is_none_or(|it| it.stage > self.offer.stage));
        lacking.map(|(node, _)| *node)
    }

    fn held(&self) -> impl Iterator<Item = &Placement> {
        self.answers.values().flatten()
    }

    fn is_most(&self, registrars: usize) -> bool {
        2 * registrars > self.answers.len()
    }

    fn agreed(&self) -> Option<Placement> {
        let votes = |zone| self.held().filter(|it| it.stage == Stage::Candidate && it.zone == zone).count();
        let agreed =
            self.held().filter(|it| it.stage == Stage::Agreed || self.is_most(votes(&*it.zone))).min()?;
        Some(Placement { stage: Stage::Agreed, ..agreed.clone() })
    }
}

fn brokers(map: &Map) -> impl Iterator<Item = &NodeInfo> {
    map.nodes().filter(|node| !node.superseded && node.kafka.is_some() && !node.zone.is_empty())
}

/// In the client's own order. There are none unless the cluster has zones to choose between.
fn registrars(client: u64, map: &Map) -> Vec<&NodeInfo> {
    let (mut nodes, mut in_zone) = (Vec::from_iter(brokers(map)), BTreeMap::new());
    nodes.sort_by_cached_key(|node| Digest(client).then(node.member.address.as_str().as_bytes()).0);
    nodes.retain(|node| {
        *in_zone.entry(&node.zone).and_modify(|count| *count += 1).or_insert(1) <= REGISTRARS_A_ZONE
    });
    if (2..=MAX_ZONES).contains(&in_zone.len()) { nodes } else { Vec::new() }
}
