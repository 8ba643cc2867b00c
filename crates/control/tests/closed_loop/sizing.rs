//! How many nodes the controller asks for, and which it would let go. Each is meant for 20,000 records a second.

use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::{AdminChange, AdminResponse, Refusal};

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
