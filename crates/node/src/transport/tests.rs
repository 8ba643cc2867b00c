use tidelog_protocol::wire::{Caller, WriteAcks};
use tidelog_protocol::{BootId, ClusterId, PartitionId, Version, codec};

use super::*;
use crate::message::Hello;
use crate::testing::{Recorder, at};

const PEER: NodeId = NodeId(2);
const QUIET: Heartbeat = Heartbeat { hears_you: true, finds_you_lagging: false, ping: false, timing: None };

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
    transport.send(PEER, QUIET, &mut net);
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
    transport.version = Version::DIRECT_WRITES;
    accept(&mut transport, 1, 8, &mut net);
    let is_shortened = |boot| {
        let caller = Caller { node: PEER, boot: BootId(boot), conn: ConnId::SEVERAL, relay: None };
        let acks = PeerMessage::Answer(caller, WriteAcks::with_capacity(PartitionId(1), 0).into());
        matches!(transport.shorten(PEER, acks), PeerMessage::DirectAcks(_))
    };
    assert!(is_shortened(8) && !is_shortened(7));
}

#[test]
fn a_node_of_an_earlier_build_is_refused_from_version_3_on() {
    let (mut transport, mut net) = transport();
    let conn = accept(&mut transport, 1, 7, &mut net);
    assert!(net.is_open(conn) && transport.refusals_of_builds().next().is_none());
    net.take_frames(conn);

    transport.version = Version::SAFEGUARDS;
    transport.send(PEER, QUIET, &mut net);
    assert!(!net.is_open(conn) && net.take_frames(conn).is_empty());
    let conn = accept(&mut transport, 1, 7, &mut net);
    assert!(
        !net.is_open(conn) && transport.refusals_of_builds().all(|it| it.starts_with("somewhere:1 runs"))
    );
    assert_eq!(transport.refusals_of_builds().count(), 1);

    let (conn, hello) = (net.accept(), Hello { member: member(PEER), ..transport.hello(None) });
    transport.on_greeted(conn);
    transport.on_hello(conn, &hello, &mut net);
    assert!(
        net.is_open(conn) && !transport.has_outgrown(PEER) && transport.refusals_of_builds().count() == 0
    );
}

#[test]
fn a_run_whose_envelopes_are_of_another_edition_is_refused() {
    let (mut transport, mut net) = transport();
    transport.version = Version::SAFEGUARDS;
    let mut greet = |transport: &mut Transport, boot| {
        let (conn, hello) = (net.accept(), Hello { member: member(PEER), boot, ..transport.hello(None) });
        transport.on_greeted(conn);
        transport.on_hello(conn, &hello, &mut net);
        transport.send(PEER, QUIET, &mut net);
        net.take_frames(conn).pop().filter(|_| net.is_open(conn))
    };
    let frame = greet(&mut transport, BootId(7)).unwrap();
    let (ours, unmixed) = (Envelope::take(&mut &frame[..]), codec::take::<Envelope>(&mut &frame[..]));
    assert!(ours.is_ok_and(|it| it.to == BootId(7) && !it.is_of_another_edition(BootId(7))));
    assert!(unmixed.is_ok_and(|it| it.to != BootId(7) && it.is_of_another_edition(BootId(7))));

    transport.refuse_build(PEER);
    assert!(greet(&mut transport, BootId(7)).is_none() && transport.refusals_of_builds().count() == 1);
    assert!(greet(&mut transport, BootId(8)).is_some() && transport.refusals_of_builds().count() == 0);
}
