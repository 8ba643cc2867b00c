//! A range that has lost its majority goes on, with no wrong answer, even when the lost nodes return.

use std::io::Write;
use std::time::Duration;

use serde_json::Value;
use tidelog_client::{Client, SlotBatch};
use tidelog_protocol::{KeyHash, Record};

use crate::support::{TestCluster, eventually, numbered};

/// A stream of one partition, on nodes that the metadata group can do without. Gives its id and nodes.
fn doomed() -> (TestCluster, Value, Vec<usize>) {
    doom(TestCluster::with_stream(3, 1))
}

pub fn doom(mut cluster: TestCluster) -> (TestCluster, Value, Vec<usize>) {
    cluster.add_nodes(3).unwrap();
    cluster.up().unwrap();
    let (id, nodes) = eventually("the partition is on at most one bootstrap node", || {
        let open = cluster.open().remove(0);
        let nodes = cluster.nodes_named(&open["replicas"]);
        if nodes.iter().filter(|node| **node < 3).count() <= 1 {
            return Some((open["id"].clone(), nodes));
        }
        cluster.reshard(&format!("roll s {}", open["id"]));
        None
    });
    cluster.expect_healthy();
    (cluster, id, nodes)
}

/// Asks without `--accept-loss` until the cluster agrees that the partition is stuck, and then with it.
pub fn force(cluster: &TestCluster, id: &Value, lost: usize) {
    eventually("the partition is given up for lost", || {
        let answer =
            cluster.tidelog(&format!("partition force-seal s {id} --json")).fails(1, "").json().pop()?;
        (cluster.nodes_named(&answer["at_risk"][0]["lost"]).len() == lost).then_some(())
    });
    assert_eq!(cluster.reshard(&format!("force-seal s {id} --accept-loss"))["outcome"], "done");
}

#[test]
fn a_survivor_that_lagged_is_all_that_is_kept() {
    let (mut cluster, id, nodes) = doomed();
    cluster.tidelog(&format!("partition force-seal s {id} --accept-loss")).fails(1, "may yet recover");
    cluster.save_numbers(0..100);
    let (_, survivor) = cluster.led(0);
    cluster.stop(survivor).unwrap();

    // These reach only the two that will be lost, and a reader sees them.
    cluster.save_numbers(100..200);
    let mut producer = cluster.tidelog("produce s --json").spawn();
    let mut stdin = producer.stdin();
    let mut send = |number| stdin.write_all(numbered(number).as_bytes()).unwrap();
    send(200);
    assert_eq!(producer.next_json()["outcome"], "saved");
    let (_, beyond_the_end) = cluster.read_numbers(None);
    nodes.iter().filter(|node| **node != survivor).for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(survivor).unwrap();
    send(201);

    force(&cluster, &id, 2);
    assert_eq!(producer.next_json()["outcome"], "unknown");
    send(300);
    assert_eq!(producer.next_json()["outcome"], "saved");
    cluster.save_numbers(301..400);
    assert_eq!(cluster.read_numbers(Some(&beyond_the_end)).0, Vec::from_iter(300..400));
    for how in ["", "--group g", &format!("--checkpoint {beyond_the_end}")] {
        let said = cluster.tidelog(&format!("consume s --until-end {how}")).run().succeeded().stderr;
        assert_eq!(said.matches("has left a gap").count(), 1, "{how}: {said}");
    }
    let (kept, _) = cluster.read_numbers(None);
    assert_eq!(kept, Vec::from_iter((0..100).chain(300..400)));

    cluster.up().unwrap();
    cluster.expect_healthy();
    cluster.kill(survivor).unwrap();
    assert_eq!(cluster.read_numbers(None).0, kept, "the nodes that came back must serve the same history");

    let returned = nodes.iter().find(|node| **node != survivor).unwrap();
    let set_aside = cluster.nodes()[*returned].dir.join(format!("set-aside-{id}"));
    // Health does not wait for this if the node is no longer one of the holders.
    let is_complete = |lines: &String| lines.matches('\n').count() >= 101;
    let lines =
        eventually("it is set aside", || std::fs::read_to_string(&set_aside).ok().filter(is_complete));
    cluster.tidelog("produce s").input(lines).succeeds();
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter((0..=200).chain(300..400)));
}

#[test]
fn with_no_survivor_and_a_split_pending_the_range_goes_on_empty() {
    let (mut cluster, id, nodes) = doomed();
    cluster.save_numbers(0..100);
    nodes.iter().for_each(|node| cluster.kill(*node).unwrap());
    assert_eq!(cluster.reshard(&format!("split s {id} --timeout 3"))["outcome"], "unknown");

    force(&cluster, &id, 3);
    cluster.save_numbers(100..200);
    cluster.up().unwrap();
    cluster.expect_healthy();
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(100..200));
}

#[tokio::test]
async fn what_is_set_aside_is_replayed_though_its_keys_have_gone_on() {
    let cluster = TestCluster::running(3);
    cluster.tidelog("stream create s --slots 2 --partitions 1").succeeds();
    let (mut cluster, id, nodes) = doom(cluster);
    let save = |cluster: &TestCluster, n: u32| {
        let line =
            format!(r#"{{"key": "van-7", "key_seq": {n}, "key_seq_after": "none", "value": "reading {n}"}}"#);
        cluster.tidelog("produce s").input(line).succeeds();
    };
    save(&cluster, 1);
    let (_, survivor) = cluster.led(0);
    cluster.stop(survivor).unwrap();

    // As a producer of Kafka's does that has another partitioner.
    let client = Client::new(&cluster.addresses()).unwrap();
    let topic = client.admin().stream("s").await.unwrap();
    let slots = topic.hash.slots().unwrap();
    let slot = 1 - slots.of_key(b"van-8");
    let mut batch = SlotBatch::new(slots, slot).unwrap();
    batch.push(Record::new(KeyHash(0), b"van-8", b"stray")).unwrap();
    client.slot_writer().append(&topic, batch, None, Duration::from_secs(30)).await.unwrap();
    save(&cluster, 2);

    let lost = Vec::from_iter(nodes.into_iter().filter(|node| *node != survivor));
    lost.iter().for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(survivor).unwrap();
    force(&cluster, &id, 2);
    save(&cluster, 3);
    cluster.up().unwrap();
    let file = cluster.nodes()[lost[0]].dir.join(format!("set-aside-{id}"));
    let is_complete = |lines: &String| lines.contains("reading 2") && lines.ends_with('\n');
    let lines = eventually("it is set aside", || std::fs::read_to_string(&file).ok().filter(is_complete));
    cluster.tidelog("produce s").input(lines).succeeds();
    let read =
        |slot| cluster.tidelog(&format!("consume s --until-end --range {}", slots.range(slot))).succeeds();
    assert!(read(slots.of_key(b"van-7")).contains("reading 2"));
    assert!(read(slot).contains("stray"));

    let address = &cluster.nodes()[lost[0]].listen;
    let warning = format!("{address} has 2 record(s)");
    eventually("it is warned of", || cluster.tidelog("status").succeeds().contains(&warning).then_some(()));
    cluster.tidelog(&format!("node drain {address}")).fails(1, "its folder must be kept");
    let status = cluster.tidelog("status").succeeds();
    assert!(status.contains("keep its folder") && !status.contains("drained"), "{status}");
}

#[test]
fn a_copy_takes_a_key_that_has_jumped_over_a_loss() {
    let (mut cluster, id, nodes) = doomed();
    let save = |cluster: &TestCluster, key_seq| {
        let line =
            format!(r#"{{"key": "van-7", "value": "", "key_seq": {key_seq}, "key_seq_after": "none"}}"#);
        cluster.tidelog("produce s").input(line).succeeds()
    };
    save(&cluster, 0);
    // A leader has all that is saved.
    let (_, survivor) = cluster.led(0);
    cluster.stop(survivor).unwrap();
    save(&cluster, 1);
    nodes.iter().filter(|node| **node != survivor).for_each(|node| cluster.kill(*node).unwrap());
    cluster.start(survivor).unwrap();
    force(&cluster, &id, 2);
    save(&cluster, 2);
    cluster.tidelog("stream create copy --replicas 1").succeeds();
    let printed = cluster.tidelog("consume s --json --until-end").succeeds();
    cluster.tidelog("produce copy").input(printed.clone()).succeeds();

    // Neither a second copy nor the lost reading is stored, and that one is not called saved.
    cluster.tidelog("produce copy").input(printed).run();
    for (key_seq, outcome) in [(1, "unknown"), (4, "refused"), (3, "saved")] {
        let line = format!(r#"{{"key": "van-7", "value": "", "key_seq": {key_seq}}}"#);
        let answer = cluster.tidelog("produce copy --json").input(line).run().stdout.concat();
        assert!(answer.contains(&format!(r#""outcome":"{outcome}""#)), "{key_seq}: {answer}");
    }
    let copied = cluster.tidelog("consume copy --json --until-end").succeeds();
    let lines = copied.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
    let numbers = lines.filter_map(|it| Some((it["key_seq"].as_u64()?, it["key_seq_jumps"] == true)));
    assert_eq!(Vec::from_iter(numbers), [(0, false), (2, true), (3, false)]);
}
