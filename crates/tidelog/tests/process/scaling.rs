//! Partitions come, go and move by themselves: with the load, with the nodes, and with age.

use serde_json::json;

use crate::support::{TestCluster, eventually, http_get};

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()));
}

fn hosts(cluster: &TestCluster) -> Vec<usize> {
    cluster.open().iter().flat_map(|open| cluster.nodes_named(&open["replicas"])).collect()
}

#[test]
fn a_stream_splits_under_load_and_merges_when_it_ends() {
    let cluster = TestCluster::with_stream(3, 1);
    cluster.tidelog("stream configure s --autoscale 1..8 --partition-rate 20 --merge-delay 4s").succeeds();
    let mut written = 0;
    until("it has split to its maximum", || {
        cluster.save_numbers(written..written + 200);
        written += 200;
        cluster.open().len() == 8
    });
    until("it has merged back", || cluster.open().len() == 1);
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..written));
}

#[test]
fn new_nodes_take_load_and_the_data_outlives_every_bootstrap_node() {
    let mut cluster = TestCluster::with_stream(3, 6);
    cluster.save_numbers(0..3000);
    let drain = |cluster: &TestCluster, node: usize| {
        cluster.tidelog(&format!("node drain {}", cluster.nodes()[node].listen))
    };
    drain(&cluster, 0).fails(1, "add a node");

    cluster.add_nodes(3).unwrap();
    cluster.up().unwrap();
    until("the new nodes have load", || (3..6).all(|node| hosts(&cluster).contains(&node)));
    for node in 0..3 {
        drain(&cluster, node).succeeds();
        cluster.kill(node).unwrap();
    }
    cluster.expect_healthy();
    cluster.save_numbers(3000..3100);
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..3100));
}

#[test]
fn a_surplus_node_is_named_and_leaves_the_status_once_it_is_drained_stopped_and_removed() {
    let mut cluster = TestCluster::with_stream(4, 4);
    cluster.save_numbers(0..1000);
    let address = cluster.nodes()[3].listen.clone();
    until("the idle cluster has a surplus", || {
        cluster.tidelog("node surplus --json").json()["surplus"] == json!([address])
    });
    until("every node has the gauge", || {
        cluster
            .nodes()
            .iter()
            .all(|node| http_get(&node.http, "/metrics").contains("\ntidelog_wanted_nodes 3\n"))
    });
    let remove = format!("node remove {address}");
    cluster.tidelog(&remove).fails(1, "node drain");
    cluster.tidelog(&format!("node drain {address}")).succeeds();
    cluster.tidelog(&remove).fails(1, "stop it first");
    cluster.stop(3).unwrap();
    cluster.tidelog(&remove).succeeds();
    cluster.expect_healthy();
    assert_eq!(cluster.status().unwrap()["nodes"].as_array().unwrap().len(), 3);
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..1000));
}

#[test]
fn retention_deletes_old_records_and_says_so_to_a_reader_that_missed_them() {
    let cluster = TestCluster::with_stream(3, 2);
    cluster.save_numbers(0..100);
    let (_, behind) = cluster.read_numbers(None);
    cluster.save_numbers(100..200);
    let (_, caught_up) = cluster.read_numbers(None);

    cluster.tidelog("stream configure s --retention 1s").succeeds();
    until("the first partitions have left the lineage", || {
        let description = cluster.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array().unwrap().iter().all(|it| it["start_offset"] != 0)
    });
    cluster.tidelog("stream configure s --retention off").succeeds();
    cluster.save_numbers(200..300);

    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(200..300));
    assert_eq!(cluster.read_numbers(Some(&caught_up)).0, Vec::from_iter(200..300));
    cluster.tidelog(&format!("consume s --until-end --checkpoint {behind}")).fails(1, "retention");
}

/// The node is dead and has the only copy, so the drain would go on for ever.
#[test]
fn a_drain_fails_once_its_node_is_no_longer_draining() {
    let mut cluster = TestCluster::running(4);
    cluster.tidelog("stream create s --replicas 1").succeeds();
    let holder = cluster.led(0).1;
    let address = cluster.nodes()[holder].listen.clone();
    cluster.kill(holder).unwrap();
    let drain = cluster.tidelog(&format!("node drain {address}")).spawn();
    until("it waits", || drain.stderr().contains("still holds"));
    cluster.tidelog(&format!("node undrain {address}")).succeeds();
    assert!(drain.finish().stderr.contains("no longer draining"));
}
