//! How many nodes the controller asks for, and which it would let go. Each is meant for 20,000 records a second.

use std::collections::BTreeSet;

use tidelog_control::{Change, Order};
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Nonce, Refusal};
use tidelog_protocol::{LogId, NodeId, StreamSettings};

use crate::cluster::Cluster;

fn carrying(nodes: usize, records_per_s: f64) -> Cluster {
    let mut cluster = Cluster::with_stream(nodes, 48, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = records_per_s;
    cluster.run(40);
    cluster
}

/// By their places in `cluster.nodes`.
fn surplus(cluster: &mut Cluster) -> Vec<usize> {
    let named: Vec<_> =
        cluster.status().nodes.into_iter().filter(|it| it.surplus).map(|it| it.member).collect();
    (0..cluster.nodes.len()).filter(|&n| named.contains(&cluster.nodes[n].member)).collect()
}

#[test]
fn the_count_rises_within_seconds_by_whole_zones_and_falls_after_half_a_minute() {
    let mut cluster = carrying(3, 1000.0);
    assert_eq!(cluster.map.wanted_nodes(), 3);
    cluster.traffic.records_per_s = 130_000.0;
    cluster.run_until(12, |it| it.map.wanted_nodes() == 9);
    cluster.run(60);
    assert_eq!(cluster.map.wanted_nodes(), 9);
    cluster.traffic.records_per_s = 70_000.0;
    assert!(cluster.run_until(45, |it| it.map.wanted_nodes() == 6) >= 30.0);
}

#[test]
fn gateways_that_connect_one_by_one_need_nodes_at_night_too() {
    let mut cluster = carrying(6, 1000.0);
    cluster.nodes.iter_mut().for_each(|node| node.clients = 1300);
    cluster.run_until(5, |it| it.map.wanted_nodes() == 18);
}

#[test]
fn neither_an_election_nor_a_stall_nor_a_burst_changes_it() {
    let mut cluster = carrying(6, 90_000.0);
    cluster.fail_over();
    for (seconds, records_per_s) in [(10, 90_000.0), (1, 0.0), (1, 180_000.0), (40, 90_000.0)] {
        cluster.traffic.records_per_s = records_per_s;
        for _ in 0..seconds * 20 {
            cluster.step();
            assert_eq!(cluster.map.wanted_nodes(), 6);
        }
    }
}

#[test]
fn overloaded_nodes_ask_for_more_whatever_their_rate() {
    let mut cluster = carrying(6, 1000.0);
    cluster.nodes.iter_mut().for_each(|node| node.overloaded = true);
    cluster.run_until(15, |it| it.map.wanted_nodes() == 9);
}

#[test]
fn nodes_are_kept_while_the_rest_could_not_hold_their_history() {
    let mut cluster = carrying(9, 10_000.0);
    assert_eq!(cluster.map.wanted_nodes(), 3);
    // Three copies of 80 MB, which is 27 MB a node.
    cluster.make_history(1);
    cluster.nodes.iter_mut().for_each(|node| node.free_bytes = 20_000_000);
    cluster.run_until(5, |it| it.map.wanted_nodes() == 9);
}

#[test]
fn history_that_has_been_compressed_calls_for_no_more_nodes_than_it_fills() {
    let mut cluster = carrying(9, 10_000.0);
    cluster.make_history(1);
    cluster.nodes.iter_mut().for_each(|node| (node.free_bytes, node.used_bytes) = (20_000_000, 8_000_000));
    cluster.run_until(5, |it| it.map.wanted_nodes() > 3);
    assert_eq!(cluster.map.wanted_nodes(), 6);
}

#[test]
fn the_surplus_leaves_zones_even_and_voters_in_place_and_can_be_removed() {
    let mut cluster = carrying(11, 100_000.0);
    assert_eq!(surplus(&mut cluster), [6, 7, 8, 9, 10]);
    // One that is down is made up for.
    cluster.nodes[3].up = false;
    cluster.run(3);
    assert!(!surplus(&mut cluster).contains(&6));
    cluster.restart(3);
    cluster.run(3);

    let last = cluster.nodes[10].member.address.clone();
    let remove = |cluster: &mut Cluster| cluster.change(AdminChange::RemoveNode(last.clone()));
    let is_told_to = |answer, advice| matches!(answer, Err(Refusal::Invalid(why)) if why.contains(advice));
    assert!(is_told_to(remove(&mut cluster), "drain"));
    cluster.change(AdminChange::Drain(last.clone())).unwrap();
    cluster.run_until(30, |it| it.status().nodes.iter().any(|node| node.drained));
    assert!(is_told_to(remove(&mut cluster), "stop it"));
    cluster.nodes[10].up = false;
    assert_eq!(remove(&mut cluster), Ok(AdminResponse::Done));
    assert_eq!((cluster.status().nodes.len(), surplus(&mut cluster).len()), (10, 4));
}

fn idle_at(sites: &[(&str, &str)]) -> Cluster {
    let mut cluster = Cluster::bootstrap_at(sites);
    cluster.run(5);
    cluster.create(4, StreamSettings::default()).unwrap();
    cluster.run_until(60, |it| it.map.wanted_nodes() == 3);
    cluster
}

/// `journal/bugs/surplus-ignored-machines.md`
#[test]
fn the_surplus_leaves_a_machine_for_each_replica() {
    let no_zones = ["m0", "m0", "m1", "m1", "m2", "m2"].map(|machine| (machine, ""));
    let straddling = [("m0", "a"), ("m0", "b"), ("m2", "c"), ("m1", "a"), ("m2", "c")];
    for sites in [&no_zones[..], &straddling] {
        let mut cluster = idle_at(sites);
        // Here the voters are no help.
        for shard in 0..4 {
            let voters = [1, 2, 3].map(NodeId).to_vec();
            cluster.obey(Order::Propose(Change::SetVoters(LogId::CoordinatorShard(shard), voters)));
        }
        let surplus = surplus(&mut cluster);
        let left: BTreeSet<_> =
            (0..sites.len()).filter(|n| !surplus.contains(n)).map(|n| sites[n].0).collect();
        assert!(left.len() == 3 && !surplus.is_empty(), "{surplus:?}");
    }
}

#[test]
fn the_last_node_of_a_machine_that_is_needed_is_drained_only_once_it_is_down() {
    let mut cluster = idle_at(&[("m0", ""), ("m1", ""), ("m2", ""), ("m0", "")]);
    let drain = AdminChange::Drain(cluster.nodes[2].member.address.clone());
    assert!(
        matches!(cluster.change(drain.clone()), Err(Refusal::Invalid(why)) if why.contains("3 machines"))
    );
    cluster.nodes[2].up = false;
    cluster.run(3);
    assert_eq!(cluster.change(drain), Ok(AdminResponse::Done));
}

#[test]
fn drains_that_are_asked_for_together_leave_enough_nodes() {
    let mut cluster = carrying(4, 0.0);
    let calls = [2, 3].map(|n| {
        let drain = AdminChange::Drain(cluster.nodes[n].member.address.clone());
        cluster.send(AdminRequest::Change(Nonce(n as u64), drain, None))
    });
    assert_eq!(calls.map(|call| cluster.receive(call).is_ok()), [true, false]);
}
