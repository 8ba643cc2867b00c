//! Copying a stream with `consume` and `produce`.

use tidelog_client::{Client, SlotBatch, Write};
use tidelog_protocol::{HeaderBuf, KeyHash, Record, Timestamp};

use crate::support::{PATIENCE, TestCluster, eventually};

/// Copies a stream to a new one, and gives that one's values.
fn copy(cluster: &TestCluster, stream: &str) -> Vec<String> {
    cluster.tidelog("stream create copy --replicas 1").succeeds();
    let printed = cluster.tidelog(&format!("consume {stream} --json --until-end")).succeeds();
    cluster.tidelog("produce copy").input(printed).succeeds();
    cluster.tidelog("consume copy --until-end").succeeds().lines().map(Into::into).collect()
}

#[test]
fn a_topic_is_copied_whole() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create t --replicas 1 --slots 4").succeeds();
    cluster.tidelog("produce t").input("van-7 monday").succeeds();
    assert_eq!(copy(&cluster, "t"), ["van-7\tmonday"]);
}

#[tokio::test]
async fn a_record_that_has_a_kafka_producers_timestamp_is_copied() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create t --replicas 1 --slots 4").succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let topic = client.admin().stream("t").await.unwrap();
    let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), 0).unwrap();
    batch
        .push(Record { created_at: Some(Timestamp(7)), ..Record::new(KeyHash(0), b"van-7", b"monday") })
        .unwrap();
    client.slot_writer().append(&topic, batch, None, PATIENCE).await.unwrap();
    assert_eq!(copy(&cluster, "t"), ["van-7\tmonday"]);
}

#[test]
fn a_key_that_expired_and_began_again_is_copied_whole() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create e --replicas 1 --key-expiry 2s").succeeds();
    let save = |day| {
        cluster
            .tidelog("produce e")
            .input(format!(r#"{{"key": "van-7", "value": "{day}", "key_seq": 0}}"#))
            .succeeds()
    };
    save("monday");
    eventually("the key expires", || {
        cluster.tidelog("stream last-key-seq e van-7 --json").json()["key_seq"].as_null()
    });
    save("friday");
    assert_eq!(copy(&cluster, "e"), ["van-7\tmonday", "van-7\tfriday"]);
}

#[test]
fn a_number_that_may_repeat_is_left_out_with_its_header() {
    let cluster = TestCluster::running(1);
    let flags = "--replicas 1 --slots 1 --key-seq-header --key-expiry 90d";
    for topic in ["t", "copy"] {
        cluster.tidelog(&format!("stream create {topic} {flags}")).succeeds();
    }
    let headers = r#"[{"name": "key_seq", "value": "1"}, {"name": "trace", "value": "x"}]"#;
    let line = format!(r#"{{"key": "van-7", "value": "monday", "key_seq": 1, "headers": {headers}}}"#);
    cluster.tidelog("produce t").input(line).succeeds();
    let read = |topic| cluster.tidelog(&format!("consume {topic} --json --until-end")).succeeds();
    assert!(read("t").contains(r#""name":"key_seq""#));
    cluster.tidelog("produce copy").input(read("t")).succeeds();
    let copied = read("copy");
    assert!(copied.contains("monday") && copied.contains("trace") && !copied.contains("key_seq"), "{copied}");
}

#[test]
fn a_running_copy_hears_that_its_source_has_been_given_a_key_expiry() {
    let cluster = TestCluster::with_stream(1, 1);
    let reader = cluster.tidelog("consume s --json").spawn();
    let save_and_read = || {
        cluster.tidelog("produce s").input(r#"{"key": "van-7", "value": "", "key_seq": 0}"#).succeeds();
        std::iter::repeat_with(|| reader.next_json()).find(|line| line["key"].is_string()).unwrap()
    };
    assert!(save_and_read()["key_seq_may_repeat"].is_null());
    cluster.tidelog("stream configure s --key-expiry 2s").succeeds();
    eventually("the key expires", || {
        cluster.tidelog("stream last-key-seq s van-7 --json").json()["key_seq"].as_null()
    });
    assert_eq!(save_and_read()["key_seq_may_repeat"], true);
}

#[tokio::test]
async fn a_header_whose_name_is_not_text_is_copied_exactly() {
    let cluster = TestCluster::with_stream(1, 1);
    let (client, mut headers) = (Client::new(&cluster.addresses()).unwrap(), HeaderBuf::default());
    headers.push(b"\xff", Some(b"km"));
    let pool = client.pool();
    pool.submit([(pool.open("s"), (), Write::new(b"van-7", b"").headers(headers.as_headers()))]).await;
    pool.flush().await;
    assert_eq!(copy(&cluster, "s").len(), 1);
    let records = client.reader("copy", Default::default()).await.unwrap().next().await.unwrap().unwrap();
    assert_eq!(records.iter().next().unwrap().record.headers.encoded(), headers.as_headers().encoded());
}

/// The second line is left out, as a round of compaction would.
#[test]
fn a_copy_of_a_compacted_topic_goes_on_after_a_reading_that_was_dropped() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --replicas 1 --slots 1 --compaction on").succeeds();
    let line = |it| format!("{{\"key\": \"van-7\", \"value\": \"{it}\", \"key_seq\": {it}}}\n");
    cluster.tidelog("produce s").input([1, 2, 3].map(line).concat()).succeeds();
    for (copy, how) in [("alone", ""), ("grouped", "--group g")] {
        cluster.tidelog(&format!("stream create {copy} --replicas 1")).succeeds();
        let printed = cluster.tidelog(&format!("consume s --json --until-end {how}")).succeeds();
        let kept =
            String::from_iter(printed.split_inclusive('\n').filter(|it| !it.contains(r#""value":"2""#)));
        cluster.tidelog(&format!("produce {copy}")).input(kept).succeeds();
        let copied = cluster.tidelog(&format!("consume {copy} --until-end")).succeeds();
        assert_eq!(Vec::from_iter(copied.lines()), ["van-7\t1", "van-7\t3"]);
    }
}

#[test]
fn a_running_copy_learns_that_its_topic_is_compacted() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --replicas 1 --slots 1").succeeds();
    let (reader, mut key_seqs) = (cluster.tidelog("consume s --json").spawn(), 0..);
    let mut next_may_jump = || {
        let line = format!(r#"{{"key": "van-7", "value": "", "key_seq": {}}}"#, key_seqs.next().unwrap());
        cluster.tidelog("produce s").input(line).succeeds();
        let printed = std::iter::repeat_with(|| reader.next_json()).find(|line| line["key"].is_string());
        printed.unwrap()["key_seq_jumps"].as_bool()
    };
    assert_eq!(next_may_jump(), None);
    cluster.tidelog("stream configure s --compaction on").succeeds();
    assert!(eventually("its lines say so", next_may_jump));
}
