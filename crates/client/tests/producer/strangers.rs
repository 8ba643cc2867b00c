//! Another cluster takes over the addresses that a producer knows.

use tidelog_client::{PoolOptions, ProducerHandle, Write};
use tidelog_protocol::wire::{AckStatus, ClientFrame, Forebear, NodeFrame, Request};
use tidelog_protocol::{ClusterId, HashRange, PartitionId};

use crate::model::STREAM;
use crate::world::{NODES, World, ack};

fn replaced() -> (World, ProducerHandle) {
    let mut world = World::new(1, 1, PoolOptions::default());
    let producer = world.pool.open(STREAM);
    world.run_ms(10);
    world.strangers.extend(NODES.map(Into::into));
    world.tell(&NodeFrame::Goodbye("stopping".into()));
    world.run_ms(5);
    world.heard.clear();
    (world, producer)
}

#[test]
fn a_node_of_another_cluster_is_sent_no_record_and_no_question() {
    let (mut world, producer) = replaced();
    world.submit(producer, Write::new("van", "x"));
    world.pool.open(STREAM);
    world.run_ms(5000);
    let is_harmless = |frame: &ClientFrame| {
        matches!(frame, ClientFrame::Ping | ClientFrame::Call(_, Request::Identify | Request::Members))
    };
    assert!(world.heard.iter().all(|(_, frame)| is_harmless(frame)));
    assert!(world.pool.trouble().contains("is in cluster"), "{}", world.pool.trouble());

    world.strangers.remove(&NODES[2].into());
    world.run_ms(2000);
    assert!(world.outcomes[&0].is_saved());
}

#[test]
fn a_producer_goes_on_in_a_restored_cluster() {
    let (mut world, producer) = replaced();
    world.strangers_are_restored = true;
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(1000);
    assert!(world.outcomes[&0].is_saved());
}

/// Two addresses are a drill's, and each of the three in turn is the cluster's own.
#[test]
fn a_producer_leaves_no_live_cluster_for_one_that_was_restored_from_it() {
    for own in NODES {
        let (mut world, producer) = replaced();
        world.strangers.remove(&own.into());
        world.run_ms(2000);
        world.strangers_are_restored = true;
        for line in 0..10 {
            world.tell(&NodeFrame::Goodbye("restarting".into()));
            world.run_ms(5);
            world.submit(producer, Write::new("van", "x"));
            world.run_ms(3000);
            assert!(world.outcomes[&line].is_saved());
        }
        let mut written_to = world.heard.iter().filter(|(_, it)| matches!(it, ClientFrame::Produce(..)));
        assert!(written_to.all(|(node, _)| *node == own.into()), "it has written to the drill");
    }
}

/// It reaches both clusters or neither. The outage's length decides which node it tries first afterwards.
#[test]
fn a_producer_that_had_no_network_does_not_take_a_drill_for_its_cluster() {
    for outage_ms in (4000..12_000).step_by(500) {
        let mut world = World::new(1, 1, PoolOptions::default());
        let producer = world.pool.open(STREAM);
        world.run_ms(10);
        world.strangers.insert(NODES[0].into());
        world.strangers_are_restored = true;
        world.paused.extend(NODES.map(Into::into));
        world.tell(&NodeFrame::Goodbye("no network".into()));
        world.run_ms(5);
        world.submit(producer, Write::new("van", "x"));
        world.run_ms(outage_ms);
        world.heard.clear();
        world.paused.clear();
        world.run_ms(5000);
        let is_astray =
            |(node, it): &(_, _)| NODES[0] == format!("{node}") && matches!(it, ClientFrame::Produce(..));
        assert!(world.outcomes[&0].is_saved() && !world.heard.iter().any(is_astray), "after {outage_ms} ms");
    }
}

/// Its own cluster is only out of reach.
fn joins_a_restore(forebears: &[(u64, bool)]) -> bool {
    let (mut world, producer) = replaced();
    world.strangers.remove(&NODES[2].into());
    world.paused.insert(NODES[2].into());
    world.strangers_are_restored = true;
    let forebear = |&(cluster, is_replaced)| Forebear { cluster: ClusterId(cluster), is_replaced };
    world.forebears = Some(forebears.iter().map(forebear).collect());
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(10_000);
    !world.outcomes.is_empty()
}

/// The last two are a second drill in the same copy, and a node that has yet to load its map.
#[test]
fn a_producer_that_reaches_only_a_drill_does_not_take_it_for_its_cluster() {
    for forebears in [&[(1, false)][..], &[(7, true)], &[(1, false), (7, true)], &[]] {
        assert!(!joins_a_restore(forebears), "it has joined the drill");
    }
}

#[test]
fn a_producer_that_reaches_only_a_real_restore_goes_there() {
    assert!(joins_a_restore(&[(1, true)]));
}

#[test]
fn a_cluster_that_was_restored_from_another_is_sent_no_record() {
    let (mut world, producer) = replaced();
    (world.strangers_are_restored, world.strangers_are_unrelated) = (true, true);
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(5000);
    assert!(world.heard.iter().all(|(_, frame)| matches!(frame, ClientFrame::Ping | ClientFrame::Call(..))));
    assert!(world.pool.trouble().contains("was restored"), "{}", world.pool.trouble());

    world.strangers.remove(&NODES[2].into());
    world.run_ms(2000);
    assert!(world.outcomes[&0].is_saved());
}

/// It has been told only addresses. A stranger at one of them is just what its own cluster would be.
#[test]
#[should_panic(expected = "it has joined a stranger")]
fn known_issue_a_producer_whose_first_contact_is_a_stranger_stays_with_it() {
    let mut world = World::new(1, 1, PoolOptions::default());
    world.strangers.extend(NODES.map(Into::into));
    let producer = world.pool.open(STREAM);
    world.submit(producer, Write::new("van", "x"));
    world.run_ms(1000);
    assert!(world.outcomes.is_empty(), "it has joined a stranger");
}

#[test]
fn what_is_taken_in_during_an_outage_is_not_put_in_doubt_by_a_restore() {
    let mut world = World::new(1, 1, PoolOptions::default());
    let producer = world.pool.open(STREAM);
    world.run_ms(10);
    world.cut_off.extend(NODES.map(Into::into));
    world.submit(producer, Write::new("van", "in doubt"));
    world.run_ms(10);
    // No node of its own answers for a while.
    world.strangers.extend(NODES.map(Into::into));
    world.tell(&NodeFrame::Goodbye("stopping".into()));
    world.run_ms(1000);
    let later = world.submit(producer, Write::new("van", "never sent")).unwrap();
    world.run_ms(1000);
    world.model.reshard(&[PartitionId(1)], vec![HashRange::ALL]);
    world.model.expire(PartitionId(1));
    (world.strangers_are_restored, world.cut_off) = (true, Default::default());
    world.run_ms(3000);
    assert!(world.outcomes[&later].is_saved(), "{:?}", world.outcomes);
}

/// On slow disks, a commit more can take it past five seconds.
#[test]
fn a_light_producer_waits_for_no_record_in_doubt_once_a_leader_has_answered() {
    for answer in [AckStatus::Pending, AckStatus::OutOfOrder { expected_seq: 0 }] {
        let mut world = World::new(1, 1, PoolOptions::default());
        let producer = world.pool.open(STREAM);
        world.run_ms(10);
        world.unreachable.insert(PartitionId(1));
        world.submit(producer, Write::new("van", "in doubt"));
        world.run_ms(10);
        world.tell(&NodeFrame::Goodbye("stopping".into()));
        world.run_ms(50);
        world.submit(producer, Write::new("van", "later"));
        world.run_ms(20);
        let is_sent = |it: &World| it.batches().any(|(_, it)| it.records.windows(5).any(|it| it == b"later"));
        assert!(!is_sent(&world));
        let tag = world.batches().last().unwrap().1.tag;
        world.tell(&ack(tag, answer));
        world.run_ms(20);
        assert!(is_sent(&world), "it still waits");
    }
}
