//! More Kafka consumers than a node has memory for, and writers whose partition is down.

use std::io::Write as _;
use std::time::{Duration, Instant};

use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{FetchRequest, ProduceRequest, TopicName};

use super::kafka::{Kafka, decode, fetch, frame};
use crate::support::{TestCluster, eventually, exchange};

pub(super) fn start(nodes: usize, memory: &str) -> TestCluster {
    let mut cluster = TestCluster::planned(nodes);
    cluster.nodes_mut().iter_mut().for_each(|node| node.flags = vec![format!("--memory={memory}")]);
    cluster.listen_for_kafka().unwrap();
    cluster.up().unwrap();
    cluster
}

#[test]
#[cfg(target_os = "linux")]
fn consumers_of_many_slots_take_turns_within_the_memory() {
    let mut cluster = start(1, "256MiB");
    cluster.tidelog("stream create t --slots 4096 --replicas 1").succeeds();
    cluster.tidelog("produce t").input("van 1\n").succeeds();
    // Each takes 3 MB. Those that have been served stay connected, and keep their readers unless they are made to yield.
    let (mut waiting, mut served): (Vec<_>, _) =
        ((0..100).map(|_| Kafka::plain(&cluster)).collect(), Vec::new());
    let request = fetch(&["t"], 4096);
    while !waiting.is_empty() {
        eventually("one more consumer has the record", || {
            let before = served.len();
            served.extend(waiting.extract_if(.., |consumer| {
                let answer = decode::<FetchRequest>(consumer.call(&request).unwrap(), 12);
                answer.responses[0]
                    .partitions
                    .iter()
                    .any(|it| it.records.as_ref().is_some_and(|it| !it.is_empty()))
            }));
            (served.len() > before).then_some(())
        });
    }
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0).unwrap())).unwrap();
    let peak =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()).unwrap();
    assert!(peak.parse::<u64>().unwrap() >> 10 <= 256, "the node has peaked at {peak} KiB");
}

/// About four of these readers fit at once.
#[test]
fn each_topic_of_a_consumer_gets_a_turn() {
    let cluster = start(1, "64MiB");
    let topics = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
    for topic in topics {
        cluster
            .tidelog(&format!("stream create {topic} --slots 4096 --partitions 1 --replicas 1"))
            .succeeds();
        cluster.tidelog(&format!("produce {topic}")).input("van 1\n").succeeds();
    }
    let (mut consumer, request, mut unread) = (Kafka::plain(&cluster), fetch(&topics, 4096), topics.to_vec());
    eventually("every topic has given its record", || {
        for topic in decode::<FetchRequest>(consumer.call(&request).unwrap(), 12).responses {
            if topic.partitions.iter().flat_map(|it| &it.records).any(|records| !records.is_empty()) {
                unread.retain(|name| *name != topic.topic.as_str());
            }
        }
        unread.is_empty().then_some(())
    });
}

/// A topic, the only node that has it, which is not the first, and a topic that some other node has.
pub(super) fn two_topics(cluster: &TestCluster) -> (&'static str, usize, &'static str) {
    let holder_of = |topic: &&str| {
        cluster.tidelog(&format!("stream create {topic} --slots 1 --replicas 1")).succeeds();
        cluster.nodes_named(
            &cluster.tidelog(&format!("stream describe {topic} --json")).json()["partitions"][0]["replicas"],
        )[0]
    };
    let topics = ["a", "b", "c", "d", "e", "f"].map(|topic| (topic, holder_of(&topic)));
    let (stuck, down) = *topics.iter().find(|(_, holder)| *holder != 0).unwrap();
    let (fine, _) = *topics.iter().find(|(_, holder)| *holder != down).unwrap();
    (stuck, down, fine)
}

/// One record of so many bytes, for slot 0.
fn produce(topic: &str, bytes: usize) -> Vec<u8> {
    let varint = |number: usize| tidelog_protocol::codec::encode(&(2 * number));
    let record = [&[0, 0, 0, 1][..], &varint(bytes), &vec![0; bytes], &[0]].concat();
    let checked = [&[0; 22][..], &[0xff; 14], &1_u32.to_be_bytes(), &varint(record.len()), &record].concat();
    let (length, sum) = (9 + checked.len() as u32, tidelog_protocol::codec::checksum(&checked));
    let batch = [&[0; 8][..], &length.to_be_bytes(), &[0, 0, 0, 0, 2], &sum.to_be_bytes(), &checked].concat();
    let slot = PartitionProduceData::default().with_records(Some(batch.into()));
    let topic = TopicProduceData::default()
        .with_name(TopicName(topic.to_owned().into()))
        .with_partition_data(vec![slot]);
    frame(&ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]), 3)
}

#[test]
fn kafka_writes_for_a_partition_that_is_down_hold_up_no_others() {
    let mut cluster = start(3, "256MiB");
    let (stuck, down, fine) = two_topics(&cluster);
    let mut healthy = Kafka::plain(&cluster);
    let mut is_saved = |topic, bytes| {
        let answer = decode::<ProduceRequest>(healthy.call(&produce(topic, bytes)).unwrap(), 3);
        answer.responses[0].partition_responses[0].error_code == 0
    };
    [stuck, fine].iter().for_each(|topic| eventually("it is saved", || is_saved(topic, 1).then_some(())));
    cluster.kill(down).unwrap();

    // This is ten times the writer's buffer. If each lot kept all of that for its 8 s, the others would wait over a minute.
    let request = produce(stuck, 1_000_000);
    let writers: Vec<_> = (0..160).map(|_| Kafka::plain(&cluster)).collect();
    std::thread::scope(|scope| {
        for Kafka(socket) in &writers {
            scope.spawn(|| { &*socket }.write_all(&request));
        }
    });
    let began = Instant::now();
    for _ in 0..3 {
        eventually("it is saved", || is_saved(fine, 500_000).then_some(()));
    }
    assert!(
        began.elapsed() < Duration::from_secs(7),
        "it waited {:?}, for the others to time out",
        began.elapsed()
    );
}

/// The answer to a `PutRecords` of so many records of 600 KB.
fn put(http: &str, stream: &str, records: usize) -> String {
    put_under(http, (stream, "k"), records)
}

fn put_under(http: &str, (stream, key): (&str, &str), records: usize) -> String {
    let record = format!(r#"{{"PartitionKey": "{key}", "Data": "{}"}}"#, "A".repeat(800_000));
    let body = format!(r#"{{"StreamName": "{stream}", "Records": [{}]}}"#, vec![record; records].join(","));
    let kind = "Content-Type: application/x-amz-json-1.1\r\nX-Amz-Target: Kinesis_20131202.PutRecords";
    exchange(
        http,
        format!("POST / HTTP/1.0\r\n{kind}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes(),
    )
}

#[test]
fn kinesis_writes_for_a_shard_that_is_down_hold_up_no_other_stream() {
    let mut cluster = start(3, "512MiB");
    let (stuck, down, fine) = two_topics(&cluster);
    let http = cluster.nodes()[0].http.clone();
    let save =
        |stream| eventually("it is saved", || put(&http, stream, 1).contains("SequenceNumber").then_some(()));
    [stuck, fine].into_iter().for_each(save);
    cluster.kill(down).unwrap();

    let (answered, answers) = std::sync::mpsc::channel();
    for (http, answered) in vec![(http.clone(), answered); 8] {
        std::thread::spawn(move || answered.send(put(&http, stuck, 7)));
    }
    // Those that were let in are answered after 20 s.
    let first = answers.recv().unwrap();
    assert!(first.contains("waiting for a shard"), "{first}");
    save(fine);
    assert!(answers.try_iter().all(|answer| answer.contains("waiting for a shard")));
}

/// One that is refused comes again behind later ones, and only a producer id would put that right.
#[test]
fn kafka_batches_without_a_producer_id_wait_out_a_failover_while_they_hold_up_nobody() {
    let mut cluster = start(3, "512MiB");
    let (stuck, down, _) = two_topics(&cluster);
    let mut writers: Vec<_> = (0..24).map(|_| Kafka::plain(&cluster)).collect();
    eventually("it is saved", || {
        let answer = decode::<ProduceRequest>(writers[0].call(&produce(stuck, 1)).unwrap(), 3);
        (answer.responses[0].partition_responses[0].error_code == 0).then_some(())
    });
    cluster.kill(down).unwrap();

    // This is more than the partition's share of the buffer.
    let (request, began) = (produce(stuck, 1_000_000), Instant::now());
    let soonest = std::thread::scope(|scope| {
        let calls: Vec<_> =
            writers.iter_mut().map(|it| scope.spawn(|| it.call(&request).map(|_| began.elapsed()))).collect();
        calls.into_iter().map(|call| call.join().unwrap().unwrap()).min().unwrap()
    });
    assert!(soonest >= Duration::from_secs(4), "one was refused after {soonest:?}");
}

#[test]
fn kinesis_writes_for_a_shard_that_is_down_hold_up_no_other_shard() {
    let mut cluster = start(3, "512MiB");
    cluster.tidelog("stream create s --partitions 6 --replicas 1").succeeds();
    let http = cluster.nodes()[0].http.clone();
    let holder_of = |key: &String| {
        let saved =
            cluster.tidelog("produce s --json").input(format!(r#"{{"key": "{key}", "value": ""}}"#)).json();
        let partition = cluster.open().into_iter().find(|it| it["id"] == saved["partition"]).unwrap();
        cluster.nodes_named(&partition["replicas"])[0]
    };
    let mut keys = (0..).map(|n| format!("k{n}")).map(|key| (holder_of(&key), key));
    let (down, stuck) = keys.find(|(holder, _)| *holder != 0).unwrap();
    let (_, fine) = keys.find(|(holder, _)| *holder != down).unwrap();
    cluster.kill(down).unwrap();

    let (answered, answers) = std::sync::mpsc::channel();
    for (http, stuck, answered) in vec![(http.clone(), stuck, answered); 8] {
        std::thread::spawn(move || answered.send(put_under(&http, ("s", &stuck), 7)));
    }
    answers.recv().unwrap();
    assert!(put_under(&http, ("s", &fine), 1).contains("SequenceNumber"), "a shard that is up was throttled");
}
