//! Putting records back once a restore has lost some of a key's.

use std::ops::Range;
use std::path::PathBuf;

use crate::object_store::archiving;
use crate::support::TestCluster;

fn readings(numbers: Range<u32>) -> String {
    numbers.map(|n| format!(r#"{{"key": "van-7", "key_seq": {n}, "value": "{n}"}}"#) + "\n").collect()
}

fn values(cluster: &TestCluster, stream: &str) -> Vec<u32> {
    let lines = cluster.tidelog(&format!("consume {stream} --json --until-end")).lines();
    lines.iter().filter_map(|it| it["value"].as_str()?.parse().ok()).collect()
}

fn objects(store: &std::path::Path) -> Vec<PathBuf> {
    std::fs::read_dir(store.join("data")).unwrap().map(|it| it.unwrap().path()).collect()
}

/// The old cluster's store has readings 0 to 2, and the restored one goes on with 5. Gives both, and that store.
fn with_a_jump() -> (TestCluster, TestCluster, PathBuf) {
    let (mut old, store) = archiving(1, "--replicas 1");
    old.tidelog("produce s").input(readings(0..3)).succeeds();
    old.roll_all();
    old.until_archived();
    old.tidelog("produce s").input(readings(3..5)).succeeds();
    old.kill(0).unwrap();
    crate::object_store::spoil_tails(&store);
    let mut new = TestCluster::planned(1);
    new.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    new.tidelog("produce s").input(readings(5..6)).fails(1, "expected 3");
    new.tidelog("produce s")
        .input(readings(5..6).replacen('{', r#"{"key_seq_after": "none", "#, 1))
        .succeeds();
    (old, new, store)
}

#[test]
fn what_dump_prints_is_stored_only_where_the_stream_lacks_it() {
    let (_old, new, store) = with_a_jump();
    let files = Vec::from_iter(objects(&store).iter().map(|it| it.display().to_string()));
    let lines = new.tidelog(&format!("dump {}", files.join(" "))).succeeds();
    new.tidelog("produce s").input(lines.clone()).succeeds();
    new.tidelog("produce s").input(readings(6..7)).succeeds();
    assert_eq!(values(&new, "s"), [0, 1, 2, 5, 6]);
    new.tidelog("stream create other --replicas 1").succeeds();
    new.tidelog("produce other").input(readings(5..6)).succeeds();
    new.tidelog("produce other").input(lines).succeeds();
    assert_eq!(values(&new, "other"), [5, 0, 1, 2], "its key has gone on");
}

/// The restore lists an earlier one's loss, and with half of the folders its own, from below the end of what it has kept.
#[test]
fn a_replay_from_where_a_salvaged_partition_ends_doubles_nothing() {
    let (mut old, store) = archiving(2, "--replicas 2");
    old.tidelog("produce s").input(readings(0..10)).succeeds();
    old.kill_all().unwrap();
    let folder = &old.nodes()[0].dir;
    let said = old.tidelog(&format!("salvage {}", folder.display())).succeeds();
    let files = std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let files = Vec::from_iter(
        files.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("set-aside-")),
    );
    assert!(files.is_empty() || said.contains("`end_offset`"), "{said}");
    let mut new = TestCluster::planned(2);
    new.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    let lineage = new.tidelog("stream describe s --lineage --json").json();
    let is_left_out = |line: &&str| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        let partition =
            lineage["partitions"].as_array().unwrap().iter().find(|it| it["id"] == line["partition"]);
        line["offset"].as_u64() >= partition.unwrap()["end_offset"].as_u64()
    };
    let lines = String::from_iter(files.iter().map(|it| std::fs::read_to_string(it).unwrap()));
    new.tidelog("produce s")
        .input(String::from_iter(lines.split_inclusive('\n').filter(is_left_out)))
        .succeeds();
    assert_eq!(values(&new, "s"), Vec::from_iter(0..10));
}
