//! Folders, a store and checkpoints that real builds wrote: 0aab3ce at cluster version 2, two others at 3, 4ed45362 at 4,
//! 9d3d730a at 5 and release 0.4.0 at 6. `scripts/golden-data` says what is in them.

use std::fs;
use std::io::{Read, Write as _};
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidelog_client::{Client, ClientOptions, Write};
use tidelog_protocol::{Partitioner, Slots, frame, wire};

use crate::support::secured::make_certs;
use crate::support::{TestCluster, eventually, exchange};

const BUILDS: [&str; 6] = ["0aab3ce", "bfbccf96", "cec5bfce", "4ed45362", "9d3d730a", "0.4.0"];
const MIGRATED: &[&str] = BUILDS.split_at(5).0;
const WITH_TRANSACTIONS: &[&str] = BUILDS.split_at(3).1;

fn unpacked(build: &str) -> TestCluster {
    let archive = format!("{}/../../tests/golden/{build}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let cluster = TestCluster::planned(3);
    let tar = Command::new("tar").args(["-xzf", &archive, "-C"]).arg(cluster.folder()).status();
    assert!(tar.unwrap().success());
    cluster
}

fn on_folders_of(build: &str) -> TestCluster {
    let mut cluster = unpacked(build);
    for node in 0..3 {
        cluster.nodes_mut()[node].dir = cluster.folder().join(format!("folders/node-{node}"));
        // The machine would remember these nodes' writes from this test's last run, and rightly take the folders for old.
        let run_dir = cluster.folder().join("run").display().to_string();
        cluster.nodes_mut()[node].flags.extend(["--run-dir".into(), run_dir]);
    }
    cluster
}

fn for_each_build(builds: &[&str], test: fn(&str)) {
    std::thread::scope(|scope| {
        for &build in builds {
            std::thread::Builder::new().name(build.into()).spawn_scoped(scope, move || test(build)).unwrap();
        }
    });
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

    // A Kafka producer has put most of these keys in other slots than their own, and a native record must not follow them there.
    let trucks = (0..20).map(|n| format!("{}\n", json!({"key": format!("truck-{n}"), "value": "native"})));
    let answers = cluster.tidelog("produce mixed --json").input(trucks.collect::<String>()).run().json();
    let [ours, theirs] = [Partitioner::Murmur2, Partitioner::Crc32].map(|it| Slots::new(8, it).unwrap());
    let is_at_home = |key: &String| ours.of_key(key.as_bytes()) == theirs.of_key(key.as_bytes());
    let at_home = (0..20).map(|n| format!("truck-{n}")).filter(is_at_home).count();
    assert_eq!(answers.iter().filter(|it| it["outcome"] == "saved").count(), at_home, "{answers:?}");
}

/// Earlier builds had no transactions and no compaction.
fn expect_only_what_was_committed(cluster: &TestCluster, build: &str) {
    if WITH_TRANSACTIONS.contains(&build) {
        assert_eq!(read(cluster, "transacted"), Vec::from_iter(0..30));
        assert_eq!(read(cluster, "latest"), Vec::from_iter(20..30));
    }
}

#[test]
fn the_folders_of_an_earlier_build_migrate_with_nothing_lost() {
    for_each_build(&BUILDS, |build| {
        let mut cluster = on_folders_of(build);
        (0..3).for_each(|node| cluster.start(node).unwrap());
        assert_eq!(cluster.tidelog("upgrade --to 4 --timeout 60 --json").json()["version"], 6);
        expect_everything(&cluster, "folders");
        expect_only_what_was_committed(&cluster, build);
        assert_eq!(cluster.status().unwrap()["version"], 6);

        (0..3).for_each(|node| cluster.stop(node).unwrap());
        (0..3).for_each(|node| cluster.start(node).unwrap());
        cluster.expect_healthy();
        assert_eq!(read(&cluster, "s"), Vec::from_iter(0..310));
        expect_only_what_was_committed(&cluster, build);
    });
}

/// Old rows have no digests, so only the log can tell that one of these has changed.
#[test]
fn a_file_that_is_sent_again_after_the_migration_delivers_nothing_and_a_changed_reading_is_kept() {
    let mut cluster = on_folders_of("9d3d730a");
    (0..3).for_each(|node| cluster.start(node).unwrap());
    cluster.expect_healthy();
    let reading = |n: u32| {
        let value = if n == 299 { "changed".into() } else { n.to_string() };
        format!("{}\n", json!({"key": format!("van-{}", n % 10), "value": value, "key_seq": n / 10}))
    };
    cluster.tidelog("produce s").input((0..300).map(reading).collect::<String>()).succeeds();
    assert_eq!(read(&cluster, "s"), Vec::from_iter(0..300));
    assert_eq!(cluster.tidelog("stream strays s").json()["value"], "changed");
}

#[test]
fn the_store_of_an_earlier_build_is_restored_with_nothing_lost() {
    for_each_build(&BUILDS, |build| {
        let mut cluster = unpacked(build);
        let url = format!("file://{}/archiving/store", cluster.folder().display());
        let said = cluster.up_with(&["--json".into(), "--restore".into(), url]).unwrap();
        let said: Value = serde_json::from_str(&said).unwrap();
        assert_eq!(said["restored"]["lost"], json!([]), "{said}");
        expect_everything(&cluster, "archiving");
        for topic in ["transacted", "latest"].into_iter().filter(|_| WITH_TRANSACTIONS.contains(&build)) {
            cluster.tidelog(&format!("stream accept-torn-transactions {topic}")).succeeds();
        }
        expect_only_what_was_committed(&cluster, build);
        assert_eq!(cluster.status().unwrap()["version"], 6);
    });
}

/// The node reads its topics with its own certificate, since `admin.toml` may have been revoked.
#[test]
fn secured_nodes_migrate_too() {
    let mut cluster = on_folders_of(BUILDS[0]);
    let certs = make_certs(cluster.folder());
    cluster.use_credentials(certs.join("admin.toml"));
    for node in 0..3 {
        cluster.nodes_mut()[node]
            .flags
            .push(format!("--identity={}", certs.join("node-127.0.0.1.toml").display()));
        cluster.start(node).unwrap();
    }
    expect_everything(&cluster, "folders");
}

#[test]
fn a_node_leaves_an_old_folder_as_it_is_until_most_voters_run_this_build() {
    for_each_build(MIGRATED, |build| {
        let mut cluster = on_folders_of(build);
        let dir = cluster.nodes()[0].dir.clone();
        let contents = || {
            let paths = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path());
            std::collections::BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
        };
        let before = contents();
        cluster.start(0).unwrap();
        let says_why = || cluster.tidelog("status --timeout 1").run().stderr.contains("Stop all nodes");
        eventually("it says why it waits", || says_why().then_some(()));
        cluster.stop(0).unwrap();
        assert!(contents() == before, "the folder has changed");

        (0..2).for_each(|node| cluster.start(node).unwrap());
        eventually("it answers", || cluster.status().ok());
        assert!(contents() != before);
    });
}

/// One seed answers as a node of release 0.3 does. The other starts once the producer's call timeout has passed twice.
#[tokio::test(flavor = "multi_thread")]
async fn a_producer_waits_for_older_nodes_to_be_upgraded() {
    let (mut cluster, older) = (TestCluster::with_stream(1, 1), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.stop(0).unwrap();
    let (older_address, mut goodbye) = (older.local_addr().unwrap(), Vec::new());
    let why = format!("protocol version {} is unknown here: this node speaks version 3", wire::VERSION);
    frame::write(&wire::NodeFrame::Goodbye(why), &mut goodbye);
    std::thread::spawn(move || {
        for mut client in older.incoming().flatten() {
            _ = client.write_all(&goodbye).and_then(|()| client.read_to_end(&mut Vec::new()));
        }
    });
    let said = crate::support::tidelog(&format!("status --timeout 1 --cluster {older_address}")).run().stderr;
    assert!(said.contains("runs an older release"), "{said}");

    let options = ClientOptions { call_timeout: Duration::from_secs(3), ..ClientOptions::default() };
    let client = Client::new(&format!("{older_address},{}", cluster.addresses())).unwrap().with(options);
    let mut opening = std::pin::pin!(client.producer("s"));
    assert!(tokio::time::timeout(Duration::from_secs(7), &mut opening).await.is_err(), "it has given up");
    cluster.start(0).unwrap();
    assert!(opening.await.unwrap().send(Write::new("van", "1")).await.await.is_saved());
}

#[test]
fn a_client_of_an_earlier_build_is_told_what_to_do() {
    let cluster = TestCluster::running(1);
    for protocol in [2_u16, 3] {
        let mut greeting = Vec::new();
        frame::write(&(*b"TIDE", protocol, 0_u8), &mut greeting);
        let answer = exchange(&cluster.nodes()[0].listen, &greeting);
        assert!(answer.contains("Install the cluster's release"), "{answer}");
    }
}

/// `vans` was split, and has bytes that are not text. The key of `short` expired, and began its numbers again.
#[test]
fn a_cluster_of_format_version_1_is_copied_by_its_script() {
    let (cluster, root) = (TestCluster::running(1), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let copies = || {
        let args = [
            &format!("{root}/tests/golden/f1b8aec/tidelog"),
            "old:1",
            env!("CARGO_BIN_EXE_tidelog"),
            &cluster.addresses(),
        ];
        Command::new(format!("{root}/scripts/copy-old-cluster")).args(args).output().unwrap().status.success()
    };
    assert!(copies() && copies());

    let vans = cluster.tidelog("stream describe vans --json").json();
    let settings =
        [&vans["hash"], &vans["autoscale"]["max"], &vans["retention"]["bytes"], &vans["roll_bytes"]];
    assert_eq!(json!(settings), json!(["md5", 8, 5_000_000_000_u64, 64 << 20]));
    let records = |stream: &str| {
        let lines = cluster.tidelog(&format!("consume {stream} --until-end --json")).lines();
        Vec::from_iter(lines.into_iter().filter(|it| it["offset"].is_u64()))
    };
    let short = Vec::from_iter(records("short").iter().map(|it| json!([it["value"], it["key_seq"]])));
    assert_eq!(json!(short), json!([["first", null], ["second", null], ["again", 1]]));
    // The first of these is a resend.
    let readings = [10, 11].map(|it| format!("{}\n", json!({"key": "van-0", "value": "", "key_seq": it})));
    cluster.tidelog("produce vans").input(readings.concat()).succeeds();
    assert_eq!(records("vans").len(), 26 + 1);
    assert!(records("vans").iter().any(|it| it["key_base64"] == "/w==" && it["value_base64"] == "AP8="));
    assert!(!copies(), "it has not noticed a difference");
}
