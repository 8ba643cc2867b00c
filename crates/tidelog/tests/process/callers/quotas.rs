//! A credential's quota. A slow machine can only lengthen what these time, so each has a least time, and ends in any case.

use std::time::{Duration, Instant};

use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{FetchRequest, ProduceRequest, TopicName};

use super::kafka::{Kafka, decode, fetch, frame};
use crate::support::secured::{file_of, issue, secured};
use crate::support::{eventually, noise};

/// A megabyte takes 4 s at this rate, of which one is the burst, and a producer may owe three more.
const RATE: &str = "250kB";

fn megabyte() -> String {
    (0..1000).map(|van| format!("van-{van} {}\n", noise(van, 1000))).collect()
}

#[test]
fn a_quota_slows_its_own_producers_and_readers_until_it_is_lifted() {
    let mut cluster = secured(1);
    let id = issue(&cluster, "tenant", &format!("--admin s --write-quota {RATE}")).proof().id;
    cluster.tidelog(&format!("credential quota {id} --read-quota 500kB")).succeeds();
    cluster.kill(0).unwrap();
    cluster.start(0).unwrap();
    let listed = cluster.tidelog("credential list --json").succeeds();
    assert!(
        listed.contains(r#""write_quota":250000"#) && listed.contains(r#""read_quota":500000"#),
        "{listed}"
    );

    let timed = |args: &str, input: String| {
        let (began, run) =
            (Instant::now(), cluster.tidelog(args).env("TIDELOG_CREDENTIALS", file_of(&cluster, "tenant")));
        let lines = run.input(input).succeeds().lines().count();
        (began.elapsed(), lines)
    };
    let (took, _) = timed("produce s", megabyte().repeat(2));
    assert!(took > Duration::from_secs(3), "it wrote for {took:?}");
    let (took, lines) = timed("consume s --until-end", String::new());
    assert!(took > Duration::from_millis(2500) && lines == 2000, "it read {lines} lines in {took:?}");

    // Either would now take hours.
    cluster.tidelog(&format!("credential quota {id} --read-quota 10 --write-quota 10")).succeeds();
    cluster.tidelog("produce s").input(megabyte()).succeeds();
    cluster.tidelog(&format!("credential quota {id} --read-quota off --write-quota off")).succeeds();
    timed("produce s", megabyte());
    assert_eq!(timed("consume s --until-end", String::new()).1, 4000);
}

#[test]
fn kafkas_clients_are_told_of_a_quota_and_held_to_it() {
    let cluster = secured(1);
    cluster.tidelog("stream create t --slots 1 --replicas 1").succeeds();
    cluster.tidelog("produce t").input(megabyte()).succeeds();
    let tenant = issue(&cluster, "tenant", &format!("--admin t --write-quota {RATE} --read-quota {RATE}"));
    let mut kafka = Kafka::secured(&cluster, &tenant);
    eventually("a consumer is throttled", || {
        (decode::<FetchRequest>(kafka.call(&fetch(&["t"], 1)).unwrap(), 12).throttle_time_ms > 0)
            .then_some(())
    });

    // A request counts by its size, whether or not its batch is sound.
    let slot = PartitionProduceData::default().with_records(Some(vec![0; 1_000_000].into()));
    let topic = TopicProduceData::default().with_name(TopicName("t".into())).with_partition_data(vec![slot]);
    let request = frame(&ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]), 9);
    let began = Instant::now();
    let pauses =
        [(); 2].map(|()| decode::<ProduceRequest>(kafka.call(&request).unwrap(), 9).throttle_time_ms);
    assert!(
        pauses[0] > 0 && began.elapsed() > Duration::from_millis(2900),
        "{pauses:?} in {:?}",
        began.elapsed()
    );
}
