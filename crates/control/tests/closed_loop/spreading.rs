//! A cluster grows, or a stream's count changes, after it has history: `journal/bugs/history-kept-its-first-place.md`.

use std::collections::BTreeSet;

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse};
use tidelog_protocol::{NodeId, StreamSettings};

use crate::cluster::{Cluster, STREAM, Tally};

fn with_replicas(replicas: u8) -> StreamSettings {
    StreamSettings { replicas, ..Default::default() }
}

fn make_history(cluster: &mut Cluster, replicas: u8) {
    cluster.run(5);
    cluster.create(8, with_replicas(replicas)).unwrap();
    cluster.traffic.records_per_s = 800.0;
    cluster.make_history(3);
    cluster.run_until(10, Cluster::is_healthy);
}

fn holders(cluster: &mut Cluster) -> Vec<Vec<NodeId>> {
    match cluster.ask(AdminRequest::Describe { stream: STREAM.into(), lineage: true }) {
        Ok(AdminResponse::Description(it)) => {
            it.partitions.into_iter().map(|it| it.partition.replicas).collect()
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn history_gets_the_copies_that_its_stream_is_given_later() {
    let mut cluster = Cluster::bootstrap(4, 1);
    make_history(&mut cluster, 1);
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), with_replicas(3))).unwrap();
    cluster.run(5);
    cluster.run_until(20, Cluster::is_healthy);
    assert_eq!(cluster.fewest_copies(), Some(3));

    cluster.nodes[3].up = false;
    cluster.run(3);
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), with_replicas(4))).unwrap();
    assert!(cluster.status().problems.iter().any(|it| it.contains("too few copies")));
}

#[test]
fn history_spreads_to_machines_and_zones_that_come_later() {
    for by_zone in [false, true] {
        let zone = |name: &str| if by_zone { name.to_string() } else { String::new() };
        let mut cluster = Cluster::bootstrap_at(&[("m0", &zone("a")); 3].map(|(it, zone)| (it, &zone[..])));
        make_history(&mut cluster, 3);
        cluster.copying_stalls = true;
        for name in ["b", "c"] {
            cluster.add_node_at(if by_zone { "m0" } else { name }, &zone(name));
        }
        cluster.run(30);
        assert!(!cluster.is_healthy() && cluster.fewest_copies() == Some(3));
        cluster.copying_stalls = false;
        cluster.run_until(20, Cluster::is_healthy);
        cluster.run(5);
        assert!(holders(&mut cluster).iter().all(|it| it.len() == 3));
        (0..3).for_each(|n| cluster.nodes[n].up = false);
        assert_eq!(cluster.fewest_copies(), Some(2));
    }
}

#[test]
fn history_spreads_to_a_disk_that_is_nine_tenths_full_unless_little_is_left() {
    let mut cluster = Cluster::bootstrap_at(&[("m0", "a"), ("m1", "a"), ("m2", "b")]);
    make_history(&mut cluster, 3);
    cluster.add_node_at("m3", "c");
    (cluster.nodes[3].disk_filling, cluster.nodes[3].free_bytes) = (true, 100 << 20);
    cluster.run(30);
    assert!(cluster.tally.copies == 0 && !cluster.is_healthy());
    cluster.nodes[3].free_bytes = 20 << 30;
    cluster.run_until(20, Cluster::is_healthy);
}

#[test]
fn five_replicas_leave_no_zone_of_three_a_majority() {
    let mut cluster =
        Cluster::bootstrap_at(&[("m0", "a"), ("m1", "b"), ("m2", "c"), ("m3", "a"), ("m4", "a")]);
    make_history(&mut cluster, 5);
    cluster.add_node_at("m5", "b");
    cluster.run(1);
    cluster.run_until(30, Cluster::is_healthy);
    assert!(holders(&mut cluster).iter().all(|it| it.contains(&NodeId(6))));
}

#[test]
fn a_drain_ends_after_the_count_has_been_lowered() {
    let mut cluster = Cluster::bootstrap(4, 1);
    make_history(&mut cluster, 4);
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), with_replicas(3))).unwrap();
    cluster.change(AdminChange::Drain(cluster.nodes[3].member.address.clone())).unwrap();
    cluster.run_until(20, |it| it.status().nodes.iter().any(|node| node.drained));
    cluster.nodes[3].up = false;
    assert_eq!(cluster.fewest_copies(), Some(3));
}

#[test]
fn a_cluster_that_has_grown_is_not_healthy_until_its_votes_have_spread() {
    let mut cluster = Cluster::with_stream(1, 2, with_replicas(1), 1);
    (0..2).for_each(|_| cluster.add_node());
    cluster.run(1);
    cluster.run_until(20, Cluster::is_healthy);
    assert_eq!(cluster.map.voters().len(), 3);
}

/// `journal/bugs/a-machine-in-two-zones-rolled-for-ever.md`
#[test]
fn a_cluster_settles_whichever_machines_are_in_whichever_zones() {
    let forgotten_zone = [("m0", "a"), ("m1", "a"), ("m2", "b"), ("m2", "")];
    let crossed = [("m0", "a"), ("m1", "a"), ("m2", "b"), ("m0", "c"), ("m1", "b")];
    let two_machines = [("m0", ""), ("m0", ""), ("m0", ""), ("m1", "")];
    for sites in [&forgotten_zone[..], &crossed, &two_machines] {
        let mut cluster = Cluster::bootstrap_at(sites);
        make_history(&mut cluster, 3);
        cluster.run(30);
        cluster.tally = Tally::default();
        cluster.run(30);
        assert!(cluster.is_healthy() && cluster.tally == Tally::default(), "{:?}", cluster.tally);
        for nodes in holders(&mut cluster) {
            let machines: BTreeSet<_> = nodes.iter().map(|id| sites[id.0 as usize - 1].0).collect();
            assert_eq!(machines.len(), if sites == two_machines { 2 } else { 3 });
        }
    }
}
