//! Folders, a store and checkpoints that bfbccf96 wrote at cluster version 3. `scripts/golden-data` says what is in them.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::support::TestCluster;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/bfbccf96.tar.gz");

fn unpacked() -> TestCluster {
    let cluster = TestCluster::planned(3);
    let tar = Command::new("tar").args(["-xzf", ARCHIVE, "-C"]).arg(cluster.folder()).status();
    assert!(tar.unwrap().success());
    cluster
}

/// The numbers that `consume` gives, sorted. Each van's must come in order.
#[track_caller]
fn read(cluster: &TestCluster, args: &str) -> Vec<u32> {
    let lines = cluster.tidelog(&format!("consume {args} --json --until-end")).lines();
    let mut numbers = Vec::from_iter(lines.iter().filter_map(|it| it["value"].as_str()?.parse::<u32>().ok()));
    numbers.sort_by_key(|number| number % 10);
    assert!(numbers.is_sorted_by_key(|number| (number % 10, *number)), "a van is out of order");
    numbers.sort_unstable();
    numbers
}

fn expect_everything(cluster: &TestCluster, name: &str) {
    cluster.expect_healthy();
    let reading = |n: u32| {
        format!("{}\n", json!({"key": format!("van-{}", n % 10), "value": n.to_string(), "key_seq": n / 10}))
    };
    // Half of these are resent.
    let answers =
        cluster.tidelog("produce s --json").input((290..310).map(reading).collect::<String>()).lines();
    assert!(answers.len() == 20 && answers.iter().all(|it| it["outcome"] == "saved"), "{answers:?}");

    let saved = fs::read(cluster.folder().join(name).join("checkpoint.json")).unwrap();
    let saved: Value = serde_json::from_slice(&saved).unwrap();
    let checkpoint = saved["checkpoint"].as_str().unwrap();
    assert_eq!(read(cluster, "s"), Vec::from_iter(0..310));
    assert_eq!(read(cluster, &format!("s --checkpoint {checkpoint}")), Vec::from_iter(100..310));
    assert_eq!(read(cluster, "s --group g"), Vec::from_iter(100..310));
    assert_eq!(read(cluster, "topic"), Vec::from_iter(0..100));
}

#[test]
fn the_folders_of_an_earlier_build_load_with_nothing_lost() {
    let mut cluster = unpacked();
    for node in 0..3 {
        cluster.nodes_mut()[node].dir = cluster.folder().join(format!("folders/node-{node}"));
        // The machine would remember these nodes' writes from this test's last run, and rightly take the folders for old.
        let run_dir = cluster.folder().join("run").display().to_string();
        cluster.nodes_mut()[node].flags.extend(["--run-dir".into(), run_dir]);
        cluster.start(node).unwrap();
    }
    expect_everything(&cluster, "folders");
}

#[test]
fn the_store_of_an_earlier_build_is_restored_with_nothing_lost() {
    let mut cluster = unpacked();
    let url = format!("file://{}/archiving/store", cluster.folder().display());
    let said = cluster.up_with(&["--json".into(), "--restore".into(), url]).unwrap();
    let said: Value = serde_json::from_str(&said).unwrap();
    assert_eq!(said["restored"]["lost"], json!([]), "{said}");
    expect_everything(&cluster, "archiving");
}
