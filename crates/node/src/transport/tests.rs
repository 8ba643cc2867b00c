use tidelog_protocol::wire::{Caller, WriteAcks};
use tidelog_protocol::{BootId, ClusterId, PartitionId, Version, codec};

use super::*;
use crate::message::Hello;
use crate::testing::{Recorder, at};

const PEER: NodeId = NodeId(2);
const QUIET: Heartbeat =
    Heartbeat { hears_you: true, finds_you_lagging: false, ping: false, pong: false, timing: None };

fn member(id: NodeId) -> Member {
    Member { id, address: "somewhere:1".into() }
}

fn bootstrap(cluster: u64) -> Option<Bootstrap> {
    Some(Bootstrap {
        cluster: ClusterId(cluster),
        voters: vec![member(PEER)],
        restore_from: None,
        version: Version::FIRST,
    })
}

fn transport() -> (Transport, Recorder) {
    let mut transport = Transport::new(member(NodeId(1)), at(0), Watermark { boot: BootId(1), write: 0 });
    transport.bootstrap = bootstrap(1);
    (transport, Recorder::default())
}

fn accept(transport: &mut Transport, cluster: u64, boot: u64, net: &mut Recorder) -> ConnId {
    let (conn, boot, bootstrap) = (net.accept(), BootId(boot), bootstrap(cluster));
    let (version, to, watermark, map_index, is_checking_identity) = Default::default();
    let hello = Hello {
        version,
        member: member(PEER),
        boot,
        bootstrap,
        to,
        watermark,
        map_index,
        is_checking_identity,
        channel: Channel::Main,
    };
    transport.on_greeted(conn);
    transport.on_hello(conn, &hello, net);
    conn
}

#[test]
fn a_node_of_another_cluster_is_refused() {
    let (mut transport, mut net) = transport();
    let conn = accept(&mut transport, 2, 7, &mut net);
    assert!(!net.is_open(conn) && transport.next_event().is_none());
}

#[test]
fn a_node_that_has_only_borrowed_the_clusters_id_is_refused() {
    let (mut transport, mut net) = transport();
    transport.bootstrap.iter_mut().for_each(|ours| ours.voters = vec![member(NodeId(1))]);
    let conn = accept(&mut transport, 1, 7, &mut net);
    assert!(!net.is_open(conn) && transport.next_event().is_none());
}

#[test]
fn messages_wait_until_they_are_sent_and_then_share_a_frame() {
    let (mut transport, mut net) = transport();
    let conn = accept(&mut transport, 1, 7, &mut net);
    net.take_frames(conn);
    (0..3).for_each(|index| transport.enqueue(PEER, PeerMessage::WantMap(index), usize::MAX));
    assert!(transport.next_ready().is_none() && transport.waiting_bytes() > 0);
    transport.send(PEER, true, QUIET, &mut net);
    assert_eq!((net.take_frames(conn).len(), transport.waiting_bytes()), (1, 0));
}

#[test]
fn nothing_passes_between_boots_and_the_next_is_shown_the_watermark_of_the_last() {
    let (mut transport, mut net) = transport();
    let first = accept(&mut transport, 1, 7, &mut net);
    let watermark = Watermark { boot: BootId(7), write: 40 };
    let envelope = Envelope {
        version: Version::FIRST,
        watermark,
        to: BootId(1),
        map_index: 0,
        heartbeat: QUIET,
        stamp: 0,
    };
    assert!(transport.on_envelope(PEER, &envelope));
    transport.enqueue(PEER, PeerMessage::WantMap(0), usize::MAX);

    let second = accept(&mut transport, 1, 8, &mut net);
    assert_eq!(
        codec::decode::<Hello>(&net.take_frames(second)[0]).unwrap().watermark.unwrap().watermark,
        watermark
    );
    assert!(!net.is_open(first) && !transport.on_envelope(PEER, &envelope));
    assert_eq!(transport.waiting_bytes_for(PEER), 0);
}

#[test]
fn only_dials_that_are_not_urgent_back_off() {
    let dials_in_3_s = |is_urgent| {
        let (mut transport, mut net) = transport();
        transport.wake(PEER);
        for millis in (0..3000).step_by(10) {
            transport.set_time(at(millis));
            transport.dial(PEER, None, is_urgent, &mut net);
            transport.on_closed(ConnId(net.connections() as u64 - 1));
        }
        net.connections()
    };
    assert_eq!([true, false].map(dials_in_3_s), [30, 8]);
}

#[test]
fn acks_for_an_earlier_boot_keep_their_return_address() {
    let (mut transport, mut net) = transport();
    accept(&mut transport, 1, 8, &mut net);
    let is_shortened = |boot| {
        let caller = Caller { node: PEER, boot: BootId(boot), conn: ConnId::SEVERAL, relay: None };
        let acks = PeerMessage::Answer(caller, WriteAcks::with_capacity(PartitionId(1), 0).into());
        matches!(transport.shorten(PEER, acks), PeerMessage::DirectAcks(_))
    };
    assert!(is_shortened(8) && !is_shortened(7));
}
