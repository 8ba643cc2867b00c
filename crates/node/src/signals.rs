//! Getting a signal to the leader of another partition in a reshard.
//!
//! Signals are few, so each goes to every replica, and nobody needs to know which of them leads. One for a replica that
//! is down takes detours through other nodes.
//!
//! A cut may also fall after writes have stopped, and leave the two partitions' majorities on different sides. Neither
//! can then go on without a word from the other, and no node reaches both. But a producer that needs them does, or it
//! could not write anyway. So the partition that it is waiting at has it *forward* a signal, and the other side
//! answers the same way. Those signals are encrypted, and like any other they may be lost, late or repeated, so a client
//! can do no harm with one.

use rand::seq::IndexedRandom;
use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{Caller, NodeFrame};
use tidelog_protocol::{NodeId, PartitionId, codec, marks};
use tidelog_replica::{PartitionRequest, Phase, Replica, Signal, Task};

use crate::context::Context;
use crate::forwarding::Forwarded;
use crate::health::Status;
use crate::map_copy::MapCopy;
use crate::message::{MAX_DETOURS, PeerMessage};

/// Sends `signal` to the named `replicas` of a partition, or else to those in the map.
pub(crate) fn send(
    to: PartitionId,
    replicas: Option<&[NodeId]>,
    signal: &Signal,
    map: &Map,
    cx: &mut Context,
) {
    let (mapped, fellows) = match map.standing(to) {
        Standing::Open(partition) => (&partition.replicas[..], &partition.replicas[..]),
        Standing::Reserved(_, child) => (&[][..], &child.replicas[..]),
        _ => Default::default(),
    };
    let (replicas, message) = (replicas.unwrap_or(mapped), || PeerMessage::Signal(to, signal.clone()));
    replicas.iter().for_each(|node| cx.post_or_detour(*node, 0, message()));
    for &node in replicas {
        // If one that is down leads, it is in touch with some of its fellows, so they are the likeliest way round.
        if !cx.peers.health().is_reachable(node) {
            let detour = || PeerMessage::Detour(node, MAX_DETOURS, codec::encode(&message()).into());
            fellows.iter().for_each(|via| cx.peers.post(*via, detour()));
        }
    }
    if signal.ends_a_pause() {
        forward_if_cut_off(to, replicas, signal, map, cx);
    }
}

fn forward_if_cut_off(to: PartitionId, replicas: &[NodeId], signal: &Signal, map: &Map, cx: &mut Context) {
    let lost: Vec<_> =
        replicas.iter().filter(|node| cx.peers.health().status(**node) >= Status::Suspect).collect();
    if let Some(client) = cx.forwarding.forwarder(cx.now.instant)
        && lost.len() > replicas.len() / 2
        && let Some(&&node) = lost.choose(&mut cx.random)
    {
        let (from, replicas, signal) = ((cx.me, map.index()), replicas.into(), signal.clone());
        forward(client, node, Forwarded::Signal { from, to, replicas, signal }, map, cx);
    }
}

fn forward(client: Caller, to: NodeId, message: Forwarded, map: &Map, cx: &mut Context) {
    let (Some(member), Some(bootstrap)) = (map.member(to), map.bootstrap()) else { return };
    if let Some(bytes) = cx.forwarding.pack(bootstrap.cluster, &message) {
        cx.answer(client, NodeFrame::Forward(member.address.clone(), bytes.into()));
    }
}

/// A producer has waited so long for `replica` that it asks what has happened.
pub(crate) fn on_probe(probe: &PartitionRequest, replica: &Replica, map: &Map, cx: &mut Context) {
    let (Task::Write(writes), Phase::Reserved | Phase::Frozen(..)) = (&probe.task, replica.phase()) else {
        return;
    };
    if let Some((conn, _)) = writes.iter().next() {
        cx.forwarding.offer(cx.now.instant, Caller { conn, ..probe.caller });
    }
    // A frozen parent asks for the decision by itself. A child only answers, so it repeats its last answer.
    if let Standing::Reserved(intent, child) = map.standing(probe.partition())
        && replica.group.leading_term().is_some()
    {
        send(intent.coordinator, None, &Signal::Prepared(intent.id, child.id), map, cx);
    }
}

/// Passes on what `client` has forwarded, if it comes from a node of this cluster.
pub(crate) fn on_forwarded(client: Caller, bytes: &[u8], copy: &MapCopy, cx: &mut Context) {
    let map = copy.map();
    match map.bootstrap().and_then(|ours| cx.forwarding.unpack(ours.cluster, bytes)) {
        Some(Forwarded::Signal { from: (sender, map_index), to, replicas, signal }) => {
            marks::reached("a client forwarded a signal across a cut");
            for node in replicas {
                cx.peers.post(node, PeerMessage::Forwarder(client));
                cx.peers.post(node, PeerMessage::Signal(to, signal.clone()));
            }
            if let Some(changes) =
                cx.forwarding.pace_changes(cx.now.instant, || copy.changes_after(map_index))
            {
                forward(client, sender, Forwarded::Map(changes), map, cx);
            }
        }
        Some(Forwarded::Map(update)) => cx.peers.post(cx.me, PeerMessage::Map(update)),
        None => {}
    }
}
