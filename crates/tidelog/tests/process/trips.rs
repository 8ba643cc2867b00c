//! Reading one key's records, over a span of time.

use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tidelog_client::{Client, Mark, ReaderMemory, SlotBatch};
use tidelog_protocol::{KeyHash, Partitioner, Record, Slots, Timestamp};

use crate::object_store::archiving;
use crate::support::{PATIENCE, TestCluster, eventually, http_get};

const VANS: u64 = 1000;
/// Reading `n` was taken `n` seconds after this, years before it is saved.
const FIRST_MS: u64 = 1_600_000_000_000;

fn time(ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms))
}

fn numbers(lines: &[Value]) -> Vec<u64> {
    let number = |line: &Value| line["value"].as_str()?.split(' ').next()?.parse().ok();
    let mut numbers = Vec::from_iter(lines.iter().filter_map(number));
    numbers.sort_unstable();
    numbers
}

/// Writes these readings to the topic `s`, as a Kafka producer does that chooses their slots so.
async fn load(cluster: &TestCluster, readings: Range<u64>, slot_of: fn(Slots, &[u8], u64) -> u32) {
    let client = Client::new(&cluster.addresses()).unwrap();
    let (topic, writer) = (client.admin().stream("s").await.unwrap(), client.slot_writer());
    let slots = topic.hash.slots().unwrap();
    let mut batches = Vec::from_iter((0..slots.count()).map(|slot| SlotBatch::new(slots, slot).unwrap()));
    for n in readings {
        let key = format!("van-{}", n % VANS).into_bytes();
        let value =
            format!("{n} {:>200}", u128::from(n).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
        let created_at = Some(Timestamp(FIRST_MS + 1000 * n));
        let record = Record { created_at, ..Record::new(KeyHash(0), &key, value.as_bytes()) };
        batches[slot_of(slots, &key, n) as usize].push(record).unwrap();
    }
    for batch in batches {
        writer.append(&topic, batch, None, PATIENCE).await.unwrap();
    }
    cluster.roll_all();
}

fn counter(cluster: &TestCluster, name: &str) -> u64 {
    let metrics = http_get(&cluster.nodes()[0].http, "/metrics");
    metrics.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

/// What `consume` prints, and by how much one of the node's counters rises meanwhile.
fn read_counting(cluster: &TestCluster, name: &str, flags: &str) -> (Vec<u64>, u64) {
    let before = counter(cluster, name);
    (numbers(&cluster.tidelog(&format!("consume s --json {flags}")).lines()), counter(cluster, name) - before)
}

/// The same, with the bytes that the node fetches from the store.
fn read(cluster: &TestCluster, flags: &str) -> (Vec<u64>, u64) {
    read_counting(cluster, "tidelog_object_fetched_bytes_total", flags)
}

fn span(first: u64, end: u64) -> String {
    let [from, until] = [first, end].map(|n| time(FIRST_MS + 1000 * n));
    format!("--by-record-time --from {from} --until {until}")
}

#[tokio::test]
async fn one_vans_trip_or_a_seek_by_time_reads_only_the_files_that_may_have_it() {
    const SCANNED: &str = "tidelog_scanned_bytes_total";
    let mut cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --slots 16 --partitions 8 --replicas 1").succeeds();
    load(&cluster, 0..20_000, |slots, key, _| slots.of_key(key)).await;
    load(&cluster, 20_000..40_000, |slots, key, _| slots.with(Partitioner::Crc32).of_key(key)).await;
    load(&cluster, 40_000..40_032, |slots, _, n| n as u32 % slots.count()).await;
    let folder = cluster.nodes()[0].dir.clone();
    let is_sealed = |file: &std::fs::DirEntry| file.file_name().to_string_lossy().starts_with("sealed-");
    eventually("all are files", || {
        (folder.read_dir().ok()?.flatten().filter(is_sealed).count() >= 24).then_some(())
    });
    let whole_trip = Vec::from_iter((7..40_032).step_by(VANS as usize));
    let (trip, at_first) = read_counting(&cluster, SCANNED, "--key van-7 --until-end");
    assert_eq!(trip, whole_trip);

    // What the node knew of its files is learnt again by the first such read.
    cluster.kill_all().unwrap();
    cluster.up().unwrap();
    assert_eq!(read_counting(&cluster, SCANNED, "--key van-7 --until-end").0, whole_trip);
    let (_, all) = read_counting(&cluster, SCANNED, "--until-end");
    let (trip, again) = read_counting(&cluster, SCANNED, "--key van-7 --until-end");
    assert_eq!(trip, whole_trip);
    assert!(at_first.max(again) < all / 3, "{at_first} and {again} bytes of {all}");
    assert_eq!(read_counting(&cluster, SCANNED, "--key van-7 --from 1h --until 0s").0, whole_trip);
    let flags = format!("--key van-7 {}", span(19_007, 22_007));
    assert_eq!(read_counting(&cluster, SCANNED, &flags).0, [19_007, 20_007, 21_007]);
    assert_eq!(read_counting(&cluster, SCANNED, &span(19_999, 20_001)).0, [19_999, 20_000]);

    let (client, before) = (Client::new(&cluster.addresses()).unwrap(), counter(&cluster, SCANNED));
    let topic = client.admin().stream("s").await.unwrap();
    let places = Vec::from_iter((0..16).map(|slot| (slot, Mark::Time(Timestamp(FIRST_MS + 1000 * 40_016)))));
    let found = client.slot_reader(&topic, ReaderMemory::new(0)).unwrap().offsets(&places).await;
    let found = found.into_iter().map(|it| (it.unwrap().timestamp.unwrap().0 - FIRST_MS) / 1000);
    assert_eq!(Vec::from_iter(found), Vec::from_iter(40_016..40_032));
    let scanned = counter(&cluster, SCANNED) - before;
    assert!(scanned < all, "{scanned} bytes of {all}");
}

#[tokio::test]
async fn one_vans_trip_fetches_little_of_a_topic_and_is_whole_wherever_producers_put_it() {
    let (cluster, _) = archiving(1, "--slots 16 --replicas 1 --local-retention 0s");
    load(&cluster, 0..20_000, |slots, key, _| slots.of_key(key)).await;
    load(&cluster, 20_000..40_000, |slots, key, _| slots.with(Partitioner::Crc32).of_key(key)).await;
    load(&cluster, 40_000..40_032, |slots, _, n| n as u32 % slots.count()).await;
    cluster.until_released();

    for flags in ["--until-end", "--from 1h --until 0s"] {
        let (trip, fetched) = read(&cluster, &format!("--key van-7 {flags}"));
        assert_eq!(trip, Vec::from_iter((7..40_032).step_by(VANS as usize)));
        assert!(fetched < 75_000, "{fetched} bytes with {flags}");
    }
    assert_eq!(read(&cluster, &format!("--key van-7 {}", span(19_007, 22_007))).0, [19_007, 20_007, 21_007]);
    let (latest, fetched) = read(&cluster, &span(40_000, 40_003));
    assert_eq!((latest, fetched < 10_000), (vec![40_000, 40_001, 40_002], true));
    assert_eq!(read(&cluster, &span(19_999, 20_001)).0, [19_999, 20_000]);
}

#[test]
fn reading_until_a_time_gives_just_the_records_saved_before_and_ends() {
    let cluster = TestCluster::with_stream(1, 2);
    for round in 0..8 {
        let input: String = (round * 50..(round + 1) * 50).map(|n| format!("van-{} {n}\n", n % 20)).collect();
        cluster.tidelog("produce s").input(input).succeeds();
        let ids = Vec::from_iter(cluster.open().iter().map(|open| open["id"].clone()));
        match round % 4 {
            1 => _ = cluster.reshard(&format!("split s {}", ids[0])),
            3 => _ = cluster.reshard(&format!("merge s {} {}", ids[1], ids[2])),
            _ => {}
        }
    }
    for key in ["", "--key van-3"] {
        let all = cluster.tidelog(&format!("consume s --json --until-end {key}")).lines();
        let saved_at = |line: &Value| line["saved_at_ms"].as_u64();
        let times = std::collections::BTreeSet::from_iter(all.iter().filter_map(saved_at));
        for until in times.iter().copied().chain([1000, times.last().unwrap() + 1]) {
            let before = Vec::from_iter(all.iter().filter(|line| saved_at(line) < Some(until)).cloned());
            let read = cluster.tidelog(&format!("consume s --json --until {} {key}", time(until))).lines();
            assert_eq!(numbers(&read), numbers(&before), "until {until}");
            let token = read.last().unwrap()["checkpoint"].as_str().unwrap();
            cluster
                .tidelog(&format!("consume s --checkpoint {token} {key}"))
                .fails(1, "resume with the same");
        }
    }
}

#[test]
fn a_reader_until_a_time_to_come_follows_the_stream_until_then() {
    let cluster = TestCluster::with_stream(1, 2);
    let until = Timestamp::from(SystemTime::now()).0 + 6000;
    let reader = cluster.tidelog(&format!("consume s --json --until {}", time(until))).spawn();
    reader.next_json();
    cluster.tidelog("produce s").input("van 1\n").succeeds();
    assert_eq!(numbers(&reader.finish().succeeded().json()), [1]);
    assert!(Timestamp::from(SystemTime::now()).0 >= until);
}
