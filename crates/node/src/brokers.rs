//! Where Kafka clients should be sent.

use tidelog_control::{Map, NodeInfo};
use tidelog_protocol::{Broker, Brokers, NodeId};

use crate::clients;
use crate::context::Context;

pub(crate) fn list(map: &Map, cx: &Context) -> Option<Brokers> {
    let (cluster, health) = (map.bootstrap()?.cluster, cx.peers.health());
    let broker = |node @ NodeInfo { member, zone, kafka, draining, boot, .. }: &NodeInfo| {
        let running =
            if member.id == cx.me { Some(cx.store.boot()) } else { cx.peers.transport().boot_of(member.id) };
        // A run that the map has yet to register is the latest.
        let started_at =
            if running.is_none_or(|it| it == *boot) { map.present_since(node) } else { u64::MAX };
        let is_up = health.is_reachable(member.id);
        let is_usable = is_up
            && !draining
            && !health.is_slow_for_clients(member.id)
            && !health.is_in_a_lost_zone(member.id);
        // Without the voters, the map will never say that it has gone.
        let is_silent = map.silent().contains(&member.id) || !is_up && !health.reaches_most_voters();
        Some(Broker {
            is_sound_in_map: !is_silent && !draining && !map.slow().contains(&member.id),
            address: kafka.clone()?,
            node: member.address.clone(),
            zone: zone.clone(),
            is_usable,
            started_at,
            is_up,
        })
    };
    let all: Vec<_> = map.nodes().filter(|node| !node.superseded).filter_map(broker).collect();
    let own = map.node(cx.me).and_then(|node| node.kafka.clone());
    let forebears = map.forebears().to_vec();
    let (last_stream, reaches_most_voters) = (map.last_stream(), health.reaches_most_voters());
    (!all.is_empty()).then_some(Brokers { cluster, forebears, last_stream, own, reaches_most_voters, all })
}

pub(crate) fn is_isolated(map: &Map, cx: &Context) -> bool {
    let health = cx.peers.health();
    // Otherwise it is the metadata group that is down, and partitions can do without that.
    let has_lost_most_peers = || {
        let lost = map.nodes().filter(|node| !health.is_reachable(node.member.id));
        lost.count() > health.connected().filter(|peer| health.is_reachable(*peer)).count()
    };
    let has_lost_most_witnesses = || {
        let count = |is_so: &dyn Fn(&NodeId) -> bool| cx.router.witnesses(health).filter(is_so).count();
        count(&|node| !health.is_reachable(*node)) > count(&|node| health.is_connected(*node))
    };
    let has_lost_most_zones = || {
        map.nodes().filter(|node| health.is_in_a_lost_zone(node.member.id)).count() > map.nodes().len() / 2
    };
    // An overload can make a node seem cut off, but is no sign that a cut has healed.
    let is_cut_off = clients::is_cut_off(cx) || cx.was_isolated && !health.reaches_most_voters();
    is_cut_off && (has_lost_most_peers() || has_lost_most_witnesses() || has_lost_most_zones())
}

/// While most voters are out of reach, it keeps trying them and its witnesses. Otherwise it would forget that they are lost.
/// Those that it has yet to try do not wait until it `is_maintenance`, but are not dialled while an overload may be all that is wrong.
pub(crate) fn check_isolation(map: &Map, cx: &mut Context, is_maintenance: bool) {
    cx.was_isolated = is_isolated(map, cx);
    let (health, is_cut_off) = (cx.peers.health(), clients::is_cut_off(cx));
    if !health.reaches_most_voters() {
        let witnesses = cx.router.witnesses(health).filter(|node| is_cut_off || health.knows(*node));
        let all = witnesses.chain(map.voters().iter().copied());
        let suspects: Vec<_> = all.filter(|node| is_maintenance || !health.knows(*node)).collect();
        suspects.into_iter().for_each(|node| cx.peers.check(node));
    }
}
