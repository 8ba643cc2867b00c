//! P1 to P5 and S1, under load, while nodes are killed, paused, wiped and restarted.

use std::io::Write;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Load, PATIENCE, TestCluster, eventually};

/// Splits the leftmost partition, and then merges across the next boundary.
pub fn reshard_a_little(cluster: &TestCluster) {
    let until_done = |args: &dyn Fn(&[Value]) -> String| {
        eventually("a reshard is done", || {
            (cluster.reshard(&args(&cluster.open()))["outcome"] == "done").then_some(())
        });
    };
    until_done(&|open| format!("split s {}", open[0]["id"]));
    until_done(&|open| format!("merge s {} {}", open[1]["id"], open[2]["id"]));
}

#[test]
fn many_reshards_at_once() {
    let cluster = TestCluster::with_stream(3, 8);
    let mut load = Load::start(&cluster);
    let all_at_once = |commands: Vec<String>| {
        let start = |args| cluster.tidelog(&format!("partition {args}")).spawn();
        commands
            .iter()
            .map(start)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|it| drop(it.finish().succeeded()));
    };
    for _ in 0..3 {
        all_at_once(cluster.open().iter().map(|it| format!("split s {}", it["id"])).collect());
        load.crash_consumer(&cluster);
        all_at_once(cluster.open().iter().map(|it| format!("roll s {}", it["id"])).collect());
        all_at_once(
            cluster.open().chunks(2).map(|it| format!("merge s {} {}", it[0]["id"], it[1]["id"])).collect(),
        );
        load.wait_for_writes();
    }
    load.check(&cluster);
}

#[test]
fn each_node_is_killed_in_turn() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    for node in 0..3 {
        cluster.kill(node).unwrap();
        load.expect_writes_to_resume();
        reshard_a_little(&cluster);
        load.crash_consumer(&cluster);
        cluster.start(node).unwrap();
        cluster.expect_healthy();
    }
    load.check(&cluster);
}

#[test]
fn each_node_is_paused_in_turn_and_wakes_to_a_changed_lineage() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    for node in 0..3 {
        cluster.pause(node).unwrap();
        load.expect_writes_to_resume();
        reshard_a_little(&cluster);
        cluster.resume(node).unwrap();
        cluster.expect_healthy();
    }
    load.check(&cluster);
}

#[test]
fn every_node_is_killed_at_once_and_then_only_a_majority_returns() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    for returning in [0..3, 0..2] {
        reshard_a_little(&cluster);
        cluster.expect_healthy();
        cluster.kill_all().unwrap();
        returning.for_each(|node| cluster.start(node).unwrap());
        load.expect_writes_to_resume();
        load.crash_consumer(&cluster);
    }
    cluster.start(2).unwrap();
    load.check(&cluster);
}

#[test]
fn a_partition_without_a_majority_saves_nothing() {
    let mut cluster = TestCluster::with_stream(3, 1);
    let mut load = Load::start(&cluster);
    let leader = cluster.led(0).1;
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.kill(followers[0]).unwrap();
    cluster.pause(followers[1]).unwrap();
    load.expect_nothing_saved_for(Duration::from_secs(2));
    cluster.resume(followers[1]).unwrap();
    load.expect_writes_to_resume();
    cluster.start(followers[0]).unwrap();
    load.check(&cluster);
}

/// S1. The kill follows the step's line in the log as closely as a real process allows.
#[test]
fn the_parents_leader_is_killed_in_mid_split() {
    let mut cluster = TestCluster::with_stream(5, 2);
    let mut load = Load::start(&cluster);
    for step in ["sealing", "sealed", "opened"] {
        let (parent, leader) = cluster.led(0);
        let split = cluster.tidelog(&format!("partition split s {} --json", parent["id"])).spawn();
        let (line, began) = (format!("partition={} step={step}", parent["id"]), Instant::now());
        let leader = loop {
            match (leader..leader + 5).map(|n| n % 5).find(|&n| cluster.log(n).contains(&line)) {
                Some(coordinator) => break coordinator,
                None => assert!(began.elapsed() < PATIENCE, "no node has logged `{line}`"),
            }
        };
        cluster.kill(leader).unwrap();
        load.expect_writes_to_resume();

        let outcome = split.finish().json().remove(0)["outcome"].take();
        let is_open = cluster.open().iter().any(|partition| partition["id"] == parent["id"]);
        assert_eq!(outcome, if is_open { "rolled_back" } else { "done" });
        assert!(step == "sealing" || !is_open, "a committed seal was taken back");
        cluster.start(leader).unwrap();
        cluster.expect_healthy();
    }
    load.check(&cluster);
}

#[test]
fn records_flow_while_the_metadata_group_is_down() {
    let mut cluster = TestCluster::with_stream(9, 1);
    let mut load = Load::start(&cluster);
    // Enough voters to take the group's majority, with at most one replica of the partition among them.
    let victims = eventually("the partition has rolled clear of the voters", || {
        cluster.expect_healthy();
        let mut voters = cluster.nodes_named(&cluster.status().unwrap()["metadata"]["voters"]);
        let partition = cluster.led(0).0;
        let replicas = cluster.nodes_named(&partition["replicas"]);
        voters.sort_by_key(|voter| replicas.contains(voter));
        voters.truncate(voters.len() / 2 + 1);
        if voters.iter().filter(|voter| replicas.contains(voter)).count() <= 1 {
            return Some(voters);
        }
        cluster.reshard(&format!("roll s {}", partition["id"]));
        None
    });
    let id = cluster.open()[0]["id"].take();
    victims.iter().for_each(|&node| cluster.kill(node).unwrap());
    load.expect_writes_to_resume();

    assert_eq!(cluster.reshard(&format!("split s {id} --timeout 2"))["outcome"], "unknown");
    assert_eq!(cluster.status().unwrap()["healthy"], false);
    assert!(cluster.tidelog("consume s --json --until-end").lines().len() > 1, "new clients work too");
    load.expect_writes_to_resume();

    victims.iter().for_each(|&node| cluster.start(node).unwrap());
    cluster.expect_healthy();
    assert_eq!(cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]))["outcome"], "done");
    load.check(&cluster);
}

#[test]
fn a_rolling_restart_hands_leadership_over() {
    let mut cluster = TestCluster::with_stream(3, 6);
    let mut load = Load::start(&cluster);
    for node in 0..3 {
        cluster.expect_healthy();
        cluster.stop(node).unwrap();
        assert!(cluster.log(node).contains("stopped handed_over=true"));
        load.expect_writes_to_resume();
        cluster.start(node).unwrap();
    }
    load.check(&cluster);
}

#[test]
fn every_disk_is_wiped_in_turn() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    for node in 0..3 {
        reshard_a_little(&cluster);
        cluster.expect_healthy();
        cluster.kill(node).unwrap();
        std::fs::remove_dir_all(&cluster.nodes()[node].dir).unwrap();
        cluster.up().unwrap();
        load.expect_writes_to_resume();
        cluster.expect_healthy();
    }
    load.check(&cluster);
}

#[test]
fn a_node_is_added_and_a_bootstrap_node_is_drained() {
    let mut cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    reshard_a_little(&cluster);
    cluster.add_nodes(1).unwrap();
    cluster.up().unwrap();
    cluster.tidelog(&format!("node drain {}", cluster.nodes()[0].listen)).succeeds();
    cluster.kill(0).unwrap();
    load.expect_writes_to_resume();
    load.check(&cluster);
}

#[test]
fn an_interrupted_producer_answers_every_line_that_it_took() {
    let mut cluster = TestCluster::with_stream(1, 1);
    let mut producer = cluster.tidelog("produce s --json").spawn();
    let mut stdin = producer.stdin();
    writeln!(stdin, r#"{{"key": "a", "value": "1"}}"#).unwrap();
    assert_eq!(producer.next_json()["outcome"], "saved");

    cluster.pause(0).unwrap();
    // The bad line's refusal shows that the good line before it has been taken.
    writeln!(stdin, "{{\"key\": \"a\", \"value\": \"2\"}}\nbad").unwrap();
    assert_eq!(producer.next_json()["line"], 2);
    producer.signal(Signal::INT);
    let ran = producer.finish();
    let [answer] = ran.json().try_into().unwrap();
    assert!(ran.code == Some(1) && answer["line"] == 1 && answer["outcome"] != "saved", "{ran:?}");
}
