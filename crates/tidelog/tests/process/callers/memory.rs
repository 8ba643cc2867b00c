//! What callers leave in a node, or have it fetch, stays within `--memory`.

use std::io::{Read as _, Write as _};
use std::net::TcpStream;

use futures_util::future::join_all;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest, TopicName};
use serde_json::json;
use tidelog_client::{Client, ReaderOptions, Write};
use tidelog_protocol::wire::{CallId, ClientFrame, Greeting, NodeFrame, Request, Role};
use tidelog_protocol::{HashFunction, HashRange, KeyHash, StreamSettings};

use super::crowds::start;
use super::kafka::{Kafka, decode, frame};
use crate::hostile::peak_mib;
use crate::support::{TestCluster, eventually};

#[track_caller]
fn expect_within(cluster: &mut TestCluster, nodes: usize, mib: u64) {
    let peaks: Vec<_> = (0..nodes).map(|node| peak_mib(cluster, node)).collect();
    println!("the nodes have peaked at {peaks:?} MiB");
    assert!(peaks.iter().all(|peak| *peak <= mib), "the nodes have peaked at {peaks:?} MiB");
}

fn planned(nodes: usize, memory: &str) -> TestCluster {
    let mut cluster = TestCluster::planned(nodes);
    cluster.nodes_mut().iter_mut().for_each(|node| node.flags = vec![format!("--memory={memory}")]);
    cluster
}

#[tokio::test]
async fn streams_with_the_most_tags_are_refused_before_the_map_fills_the_memory() {
    let mut cluster = start(1, "128MiB");
    let admin = Client::new(&cluster.addresses()).unwrap().admin();
    let tags = (0..50).map(|n| (format!("{n:0128}"), "x".repeat(256))).collect();
    let settings = StreamSettings { replicas: 1, tags, ..StreamSettings::default() };
    for made in 0.. {
        if let Err(refusal) =
            admin.create_stream(&format!("s{made}"), 1, HashFunction::Xxh3, settings.clone()).await
        {
            assert!(made > 100 && refusal.to_string().contains("--memory"), "{made}: {refusal}");
            break;
        }
        assert!(peak_mib(&mut cluster, 0) <= 128, "{made} streams have filled the memory");
    }
    cluster.tidelog("produce s0").input("van 1\n").succeeds();
    cluster.kill(0).unwrap();
    cluster.start(0).unwrap();
    cluster.expect_healthy();
    expect_within(&mut cluster, 1, 128);
}

#[test]
fn the_most_offsets_that_groups_may_have_fit_the_memory_even_in_a_restore() {
    let mut cluster = planned(3, "512MiB");
    let store = format!("file://{}", cluster.folder().join("store").display());
    cluster.listen_for_kafka().unwrap();
    cluster.up_with(&["--object-store".into(), store.clone()]).unwrap();
    cluster.tidelog("stream create t --slots 100").succeeds();
    let slot = OffsetCommitRequestPartition::default().with_committed_metadata(Some("x".repeat(4000).into()));
    let topic = OffsetCommitRequestTopic::default()
        .with_name(TopicName("t".into()))
        .with_partitions((0..100).map(|n| slot.clone().with_partition_index(n)).collect());
    let commit =
        OffsetCommitRequest::default().with_generation_id_or_member_epoch(-1).with_topics(vec![topic]);
    let mut kafka = Kafka::plain(&cluster);
    let is_saved = |group: &u32| {
        let commit = frame(&commit.clone().with_group_id(GroupId(group.to_string().into())), 2);
        decode::<OffsetCommitRequest>(kafka.call(&commit).unwrap(), 2).topics[0].partitions[0].error_code == 0
    };
    let saved: Vec<_> = (0..260).filter(is_saved).collect();
    assert!(saved.len() > 40, "only {} commits were saved", saved.len());
    eventually("they are catalogued", || {
        let files = std::fs::read_dir(cluster.folder().join("store/catalogue")).ok()?.flatten();
        let finished = files.filter(|it| it.file_name().len() == 20).flat_map(|it| it.metadata());
        finished.map(|it| it.len()).find(|bytes| *bytes > saved.len() as u64 * 400_000)
    });
    expect_within(&mut cluster, 3, 512);
    cluster.kill_all().unwrap();

    let mut restored = planned(3, "512MiB");
    restored.listen_for_kafka().unwrap();
    restored.up_with(&["--restore".into(), store, "--timeout=60".into()]).unwrap();
    let mut kafka = Kafka::plain(&restored);
    for group in saved {
        let fetch =
            OffsetFetchRequest::default().with_group_id(GroupId(group.to_string().into())).with_topics(None);
        eventually("the group has its offsets", || {
            decode::<OffsetFetchRequest>(kafka.call(&frame(&fetch, 2)).unwrap(), 2).topics.pop()
        });
    }
    // By then its groups have been catalogued again.
    std::thread::sleep(std::time::Duration::from_secs(12));
    expect_within(&mut restored, 3, 512);
}

#[test]
fn the_small_answers_that_one_offset_fetch_collects_are_charged() {
    let cluster = start(1, "64MiB");
    cluster.tidelog("stream create t --replicas 1 --slots 100").succeeds();
    let slots = (0..100).map(|n| OffsetCommitRequestPartition::default().with_partition_index(n));
    let topic =
        OffsetCommitRequestTopic::default().with_name(TopicName("t".into())).with_partitions(slots.collect());
    let commit = OffsetCommitRequest::default().with_generation_id_or_member_epoch(-1);
    let commit = frame(&commit.with_group_id(GroupId("g".into())).with_topics(vec![topic]), 2);
    let mut kafka = Kafka::plain(&cluster);
    eventually("the offsets are saved", || {
        let answer = decode::<OffsetCommitRequest>(kafka.call(&commit).unwrap(), 2);
        (answer.topics[0].partitions[0].error_code == 0).then_some(())
    });
    let mut errors_of = |names: usize| -> Vec<_> {
        let group = OffsetFetchRequestGroup::default().with_group_id(GroupId("g".into())).with_topics(None);
        let fetch = frame(&OffsetFetchRequest::default().with_groups(vec![group; names]), 8);
        let answer = decode::<OffsetFetchRequest>(kafka.call(&fetch).unwrap(), 8);
        answer.groups.iter().map(|it| it.error_code).collect()
    };
    let (errors, try_again) =
        (errors_of(250), kafka_protocol::ResponseError::CoordinatorLoadInProgress.code());
    assert_eq!((errors[0], errors[249]), (0, try_again));
    assert_eq!(errors_of(1), [0]);
}

/// As after a restart with less memory, or when it has been given a dead node's partitions. Closing connections frees none of it.
#[tokio::test]
async fn a_node_whose_keys_fill_its_memory_shuts_nobody_out() {
    let mut cluster = start(1, "512MiB");
    cluster.tidelog("stream create s --replicas 1 --partitions 8").succeeds();
    cluster.tidelog("stream create t --replicas 1 --slots 1000").succeeds();
    let producer = Client::new(&cluster.addresses()).unwrap().producer("s").await.unwrap();
    let mut acks = Vec::new();
    for van in 0..80_000 {
        acks.push(producer.send(Write::new(&format!("{van:01000}"), "").key_seq(0)).await);
    }
    assert!(join_all(acks).await.iter().all(|it| it.is_saved()));
    cluster.kill(0).unwrap();
    cluster.nodes_mut()[0].flags = vec!["--memory=128MiB".into()];
    cluster.start(0).unwrap();
    cluster.expect_healthy();

    let slots = (0..1000).map(|n| OffsetCommitRequestPartition::default().with_partition_index(n));
    let topic =
        OffsetCommitRequestTopic::default().with_name(TopicName("t".into())).with_partitions(slots.collect());
    let commit = OffsetCommitRequest::default()
        .with_group_id(GroupId("billing".into()))
        .with_generation_id_or_member_epoch(-1)
        .with_topics(vec![topic]);
    let mut kafka = Kafka::plain(&cluster);
    eventually("a consumer of many slots commits", || {
        let answer = decode::<OffsetCommitRequest>(kafka.call(&frame(&commit, 2)).ok()?, 2);
        (answer.topics[0].partitions[0].error_code == 0).then_some(())
    });

    // A sixteenth of the port's places is 512.
    let mut hello = Vec::new();
    tidelog_protocol::frame::write(&Greeting::from(Role::Client), &mut hello);
    tidelog_protocol::frame::write(&ClientFrame::Call(CallId(1), Request::Identify), &mut hello);
    let connect = || {
        let mut socket = TcpStream::connect(&cluster.nodes()[0].listen).ok()?;
        socket.write_all(&hello).ok()?;
        loop {
            let mut header = [0; 8];
            socket.read_exact(&mut header).ok()?;
            let mut body = vec![0; u32::from_le_bytes(*header.first_chunk()?) as usize];
            socket.read_exact(&mut body).ok()?;
            if let NodeFrame::Reply(..) = tidelog_protocol::codec::decode(&body).unwrap() {
                return Some(socket);
            }
        }
    };
    let _gateways: Vec<_> = (0..600).map(|_| eventually("one more gateway is let in", connect)).collect();
    assert!(producer.send(Write::new(&format!("{:01000}", 7), "").key_seq(1)).await.await.is_saved());
}

#[test]
fn large_calls_that_wait_for_a_leader_stay_within_the_memory() {
    let mut cluster = start(3, "128MiB");
    [1, 2].into_iter().for_each(|node| cluster.kill(node).unwrap());
    let mut socket = TcpStream::connect(&cluster.nodes()[0].listen).unwrap();
    let (mut greeting, mut call) = (Vec::new(), Vec::new());
    tidelog_protocol::frame::write(&Greeting::from(Role::Client), &mut greeting);
    tidelog_protocol::frame::write(
        &ClientFrame::Call(CallId(1), Request::ResolveAfresh("x".repeat(60_000))),
        &mut call,
    );
    socket.write_all(&greeting).unwrap();
    (0..20_000).for_each(|_| socket.write_all(&call).unwrap());
    expect_within(&mut cluster, 1, 128);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_of_many_small_archived_objects_stay_within_the_memory() {
    const OBJECTS: u64 = 1024;
    const READERS: u64 = 64;
    let mut cluster = planned(1, "512MiB");
    let store = format!("file://{}", cluster.folder().join("store").display());
    cluster.up_with(&["--object-store".into(), store]).unwrap();
    cluster
        .tidelog(&format!("stream create s --replicas 1 --partitions {OBJECTS} --local-retention 0s"))
        .succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let (producer, mut acks) = (client.producer("s").await.unwrap(), Vec::new());
    let value: Vec<u8> = std::iter::repeat_with(rand::random).take(230_000).collect();
    for n in 0..OBJECTS {
        acks.push(producer.send(Write::new("", &value).hash(KeyHash(n << 54))).await);
    }
    assert!(join_all(acks).await.iter().all(|it| it.is_saved()));
    cluster.tidelog("stream configure s --roll-age 1s").succeeds();
    eventually("all are released", || {
        let description = cluster.tidelog("stream describe s --lineage --json").json();
        let released = description["partitions"].as_array()?.iter().filter(|it| it["replicas"] == json!([]));
        (released.count() as u64 == OBJECTS).then_some(())
    });
    cluster.kill(0).unwrap();
    cluster.nodes_mut()[0].flags = vec!["--memory=128MiB".into()];
    cluster.start(0).unwrap();
    cluster.expect_healthy();

    let read = async |n: u64| {
        let range = HashRange::new(KeyHash(n << 58), KeyHash((n << 58) + ((1 << 58) - 1))).unwrap();
        let options = ReaderOptions { until_end: true, range, ..ReaderOptions::default() };
        let (mut reader, mut count) = (client.reader("s", options).await.unwrap(), 0);
        while let Some(records) = reader.next().await.unwrap() {
            count += records.iter().count() as u64;
        }
        count
    };
    assert_eq!(join_all((0..READERS).map(read)).await.iter().sum::<u64>(), OBJECTS);
    expect_within(&mut cluster, 1, 128);
    // Only Linux says.
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.pid(0).unwrap())).into_iter().flatten();
    let names = threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("comm")).ok());
    let count = names.filter(|name| name == "objects\n").count();
    assert!(count < 150, "{count} threads wait for the store");
}
