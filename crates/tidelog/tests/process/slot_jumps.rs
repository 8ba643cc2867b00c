//! A slot's offsets jump at a restore or a forced seal. Retention then deletes the records before the jump, and it is still no gap.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use tidelog_client::{Client, Fetch, FetchError, ReaderMemory};
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{Partitioner, Slots};

use crate::force_seal::{doom, force};
use crate::slot_claims::{Sample, read_old_keys, without_reads};
use crate::support::{PATIENCE, TestCluster, eventually};

/// As many go to each of two slots, so that a slot's offsets are below its partition's.
fn save(cluster: &TestCluster, count: usize) {
    let slots = Slots::new(2, Partitioner::Murmur2).unwrap();
    let van_of =
        |slot| (0..).map(|n| format!("van-{n}")).find(|it| slots.of_key(it.as_bytes()) == slot).unwrap();
    cluster
        .tidelog("produce s")
        .input(format!("{} 1\n{} 1\n", van_of(0), van_of(1)).repeat(count))
        .succeeds();
}

fn roll(cluster: &TestCluster) {
    cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]));
}

fn expire_all(cluster: &TestCluster) {
    cluster.tidelog("stream configure s --retention 1s").succeeds();
    eventually("they expire", || {
        let read = cluster.tidelog("consume s --until-end").run();
        (read.code == Some(0) && read.stdout.is_empty()).then_some(())
    });
    cluster.tidelog("stream configure s --retention off").succeeds();
}

/// The slot offset of the first record that it is given.
async fn fetch(cluster: &TestCluster, offset: u64) -> Result<u64, FetchError> {
    let client = Client::new(&cluster.addresses()).unwrap();
    let topic = client.admin().stream("s").await.unwrap();
    let reader = client.slot_reader(&topic, ReaderMemory::shared(1 << 20).part(1 << 20)).unwrap();
    let fetched =
        reader.fetch(&[Fetch { slot: 0, offset, max_bytes: 1 << 20 }], 1 << 20, PATIENCE).await.remove(0)?;
    Ok(fetched.iter().next().and_then(|it| it.record.slot_offset).expect("it has a record"))
}

#[tokio::test]
async fn only_a_consumer_that_has_missed_records_is_out_of_range_after_a_restore() {
    let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    old.tidelog("stream create s --slots 2 --partitions 1 --replicas 1").succeeds();
    save(&old, 10);
    roll(&old);
    eventually("it is archived", || {
        let description = old.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });
    // These are lost, though a consumer may have read them.
    save(&old, 2);
    old.kill_all().unwrap();
    crate::object_store::spoil_tails(&old.folder().join("store"));
    new.up_with(&["--restore".into(), url]).unwrap();

    // A child must know of the jump too.
    roll(&new);
    expire_all(&new);
    save(&new, 5);
    let first = fetch(&new, 10).await.unwrap();
    assert_eq!([fetch(&new, 12).await, fetch(&new, 9).await], [Ok(first), Err(FetchError::OutOfRange)]);

    roll(&new);
    expire_all(&new);
    save(&new, 1);
    assert_eq!(
        [fetch(&new, 10).await, fetch(&new, first + 5).await],
        [Err(FetchError::OutOfRange), Ok(first + 5)]
    );
}

#[tokio::test]
async fn a_restore_knows_where_a_slot_ended_though_all_its_records_had_expired() {
    let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    old.tidelog("stream create s --slots 2 --partitions 1 --replicas 1 --retention 1s").succeeds();
    save(&old, 10);
    let lineage = || old.tidelog("stream describe s --lineage --json").json()["partitions"].clone();
    eventually("they expire", || (lineage()[0]["start_offset"] == 20).then_some(()));
    old.until_archived();
    // What is kept has passed the retention by then, and no more has rolled.
    let kept = lineage()[0]["id"].clone();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!((&lineage()[0]["id"], lineage().as_array().unwrap().len()), (&kept, 2));
    old.tidelog("stream configure s --retention 1d").succeeds();
    old.kill_all().unwrap();

    new.up_with(&["--restore".into(), url]).unwrap();
    save(&new, 1);
    assert!(fetch(&new, 10).await.unwrap() > 10);
    assert_eq!(fetch(&new, 9).await, Err(FetchError::OutOfRange));
}

#[tokio::test]
async fn a_retention_that_is_shortened_waits_until_another_object_says_where_the_slots_end() {
    let mut cluster = TestCluster::planned(1);
    let url = format!("file://{}", cluster.folder().join("store").display());
    cluster.up_with(&["--object-store".into(), url]).unwrap();
    cluster.tidelog("stream create s --slots 2 --partitions 1 --replicas 1").succeeds();
    save(&cluster, 10);
    roll(&cluster);
    // No partition goes sooner after its seal, and its child would roll meanwhile.
    tokio::time::sleep(Duration::from_secs(11)).await;
    cluster.tidelog("stream configure s --retention 1s").succeeds();
    let lineage = || cluster.tidelog("stream describe s --lineage --json").json()["partitions"].clone();
    let kept = eventually("they expire", || Some(lineage()).filter(|it| it[0]["start_offset"] == 20));
    assert_eq!(kept.as_array().unwrap().len(), 2, "only the open partition has the ends");
}

#[tokio::test]
async fn only_a_consumer_that_has_missed_records_is_out_of_range_after_a_forced_seal() {
    let cluster = TestCluster::running(3);
    cluster.tidelog("stream create s --slots 2 --partitions 1").succeeds();
    save(&cluster, 10);
    roll(&cluster);
    let (mut cluster, id, nodes) = doom(cluster);
    let (_, survivor) = cluster.led(0);
    nodes.iter().filter(|node| **node != survivor).for_each(|node| cluster.kill(*node).unwrap());
    force(&cluster, &id, 2);
    cluster.up().unwrap();

    expire_all(&cluster);
    save(&cluster, 1);
    assert!(fetch(&cluster, 10).await.unwrap() > 10);
    assert_eq!(fetch(&cluster, 9).await, Err(FetchError::OutOfRange));
}

/// An object of version 2 does not say where its slots ended. It has ten records in each of two slots, or all in one.
fn store_of_version_2(slots: u32) -> (TestCluster, String) {
    let sample = Sample::named(&format!("store-{slots}-slots"));
    (sample.cluster, sample.url)
}

#[tokio::test]
async fn a_consumer_behind_retention_is_told_so_after_a_restore_from_version_2() {
    for (slots, end) in [(2, 10), (1, 20)] {
        let ((_old, url), mut new) = (store_of_version_2(slots), TestCluster::planned(1));
        new.up_with(&["--restore".into(), url]).unwrap();
        assert_eq!(fetch(&new, 5).await, Ok(5));

        expire_all(&new);
        save(&new, 1);
        assert_eq!(fetch(&new, end - 1).await, Err(FetchError::OutOfRange), "it is not told");
        assert!(fetch(&new, end).await.unwrap() > end);
    }
}

/// That node reads no topic by itself.
async fn restore_without_a_read(url: &str) -> TestCluster {
    restore_onto(without_reads(), url).await
}

async fn restore_onto(mut new: TestCluster, url: &str) -> TestCluster {
    new.start(0).unwrap();
    Client::new(&new.addresses())
        .unwrap()
        .admin()
        .restore(url, tidelog_protocol::wire::RestoreAs::Real)
        .await
        .unwrap();
    Client::new(&new.addresses()).unwrap().admin().stream_afresh("s").await.unwrap();
    new
}

/// Retention goes on, and only the heir can say where the slots ended. So it is after a later loss of what a read had told.
async fn restore_and_skip_the_read(url: &str) -> TestCluster {
    let new = restore_without_a_read(url).await;
    let admin = Client::new(&new.addresses()).unwrap().admin();
    let (topic, routes) = admin.routes_afresh("s").await.unwrap();
    let read = AdminChange::OldKeysClaimed(topic.id, routes.epoch, Default::default());
    admin.call(Request::Admin(AdminRequest::Change(Nonce(1), read, None))).await.unwrap();
    new
}

/// Another stream shows that retention has had its turn.
#[tokio::test]
async fn retention_waits_for_the_read_that_follows_a_restore_from_version_2() {
    let (_old, url) = store_of_version_2(2);
    let new = restore_without_a_read(&url).await;
    new.tidelog("stream configure s --retention 1s").succeeds();
    new.tidelog("stream create t --partitions 1 --replicas 1 --retention 1s --roll-age 1s").succeeds();
    new.tidelog("produce t").input("van 1\n").succeeds();
    eventually("its record expires", || {
        let read = new.tidelog("consume t --until-end").run();
        (read.code == Some(0) && read.stdout.is_empty()).then_some(())
    });
    assert_eq!(new.tidelog("consume s --until-end").succeeds().lines().count(), 20, "they expire unread");
    assert!(new.tidelog("status").succeeds().contains("retention deletes nothing"), "nobody is told");
    read_old_keys(&new).await.unwrap();
    expect_only_those_behind_to_be_told(&new).await;
}

/// The read cannot end while that history is there. If it were in a page, nothing but retention could remove it.
#[tokio::test]
async fn retention_does_not_wait_for_a_read_of_history_that_an_operator_has_gone_on_without() {
    let (old, url) = store_of_version_2(2);
    for path in files_in(&old.folder().join("store/data")) {
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let new = restore_without_a_read(&url).await;
    let oldest = || new.tidelog("stream describe s --lineage --json").json()["partitions"][0]["id"].clone();
    let id = oldest();
    give_up_table(&new, &id);
    new.tidelog("stream configure s --retention 1s").succeeds();
    eventually("it expires", || (oldest() != id).then_some(()));
    read_old_keys(&new).await.unwrap();
}

/// The heir has gone on without those records, so only the read finds where their slots ended.
#[tokio::test]
async fn a_read_tells_a_slot_where_it_ended_once_a_lost_object_is_put_back() {
    let (old, url) = store_of_version_2(2);
    let objects = files_in(&old.folder().join("store/data")).into_iter();
    let objects = Vec::from_iter(objects.map(|path| (std::fs::read(&path).unwrap(), path)));
    objects.iter().for_each(|(bytes, path)| std::fs::write(path, vec![0; bytes.len()]).unwrap());
    let new = restore_without_a_read(&url).await;
    give_up_table(&new, &new.tidelog("stream describe s --lineage --json").json()["partitions"][0]["id"]);
    Client::new(&new.addresses()).unwrap().admin().last_key_seq("s", "van-0").await.unwrap();
    objects.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    read_old_keys(&new).await.unwrap();
    expect_only_those_behind_to_be_told(&new).await;
}

/// The heirs have read it already, so none waits, and there is nothing for an operator to go on without.
#[tokio::test]
async fn retention_does_not_wait_for_a_read_of_history_that_is_lost_later() {
    let (old, url) = store_of_version_2(2);
    let new = restore_without_a_read(&url).await;
    Client::new(&new.addresses()).unwrap().admin().last_key_seq("s", "van-0").await.unwrap();
    for path in files_in(&old.folder().join("store/data")) {
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    let oldest = || new.tidelog("stream describe s --lineage --json").json()["partitions"][0]["id"].clone();
    let id = oldest();
    new.tidelog("stream configure s --retention 1s").succeeds();
    _ = read_old_keys(&new).await;
    tokio::time::sleep(Duration::from_secs(13)).await;
    assert_ne!(oldest(), id, "retention waits");
    read_old_keys(&new).await.unwrap();
    expect_only_those_behind_to_be_told(&new).await;
}

/// Slot 0 had ten records before the jump.
async fn expect_only_those_behind_to_be_told(cluster: &TestCluster) {
    // This waits until the heir has read its ancestors. Retention does not.
    Client::new(&cluster.addresses()).unwrap().admin().last_key_seq("s", "van-0").await.unwrap();
    expire_all(cluster);
    save(cluster, 1);
    assert_eq!(fetch(cluster, 9).await, Err(FetchError::OutOfRange), "it is not told");
    assert!(fetch(cluster, 10).await.unwrap() > 10);
}

#[tokio::test]
async fn a_consumer_is_told_of_old_records_that_expired_before_the_topic_was_read() {
    let (_old, url) = store_of_version_2(2);
    let new = restore_and_skip_the_read(&url).await;
    assert_eq!(fetch(&new, 5).await, Ok(5));
    expect_only_those_behind_to_be_told(&new).await;
}

/// The slot's last record is not in the newest object, and is older than keys get.
#[tokio::test]
async fn an_heir_finds_where_a_quiet_slot_ended_though_its_keys_have_expired() {
    let sample = Sample::named("store-quiet-slots");
    let new = restore_and_skip_the_read(&sample.url).await;
    assert_eq!(fetch(&new, 5).await, Ok(5));
    expect_only_those_behind_to_be_told(&new).await;
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Damages the table of each object that is not `spared`.
fn damage_tables(store: &Path, spared: &[PathBuf]) {
    for path in files_in(store).into_iter().filter(|it| !spared.contains(it)) {
        let mut bytes = std::fs::read(&path).unwrap();
        // The table of slots begins with these. The bytes before it may be the same by chance.
        if let Some(place) = bytes.windows(22).rposition(|it| it == [0xff; 22]) {
            bytes[place] ^= 1;
            std::fs::write(&path, bytes).unwrap();
        }
    }
}

fn give_up_table(cluster: &TestCluster, id: &Value) {
    let advice = format!("partition force-seal s {id}");
    eventually("it waits", || cluster.tidelog("status").succeeds().contains(&advice).then_some(()));
    cluster.tidelog(&format!("{advice} --accept-loss")).succeeds();
}

#[tokio::test]
async fn a_consumer_is_told_of_missed_records_whose_object_had_a_damaged_table() {
    let mut old = TestCluster::planned(1);
    let store = old.folder().join("store");
    let url = format!("file://{}", store.display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    old.tidelog("stream create s --slots 2 --partitions 1 --replicas 1").succeeds();
    save(&old, 10);
    let id = old.open()[0]["id"].clone();
    roll(&old);
    old.until_archived();
    old.kill_all().unwrap();
    damage_tables(&store, &[]);

    let new = restore_onto(TestCluster::planned(1), &url).await;
    give_up_table(&new, &id);
    assert_eq!(fetch(&new, 5).await, Ok(5));
    expect_only_those_behind_to_be_told(&new).await;
}

/// The slot had ten records in the first object, and ten more in the second, which the heir goes on without.
#[tokio::test]
async fn a_consumer_is_stopped_if_it_may_have_missed_records_of_an_object_that_the_heir_did_not_read() {
    let mut old = TestCluster::planned(1);
    let store = old.folder().join("store");
    let url = format!("file://{}", store.display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    old.tidelog("stream create s --slots 2 --partitions 1 --replicas 1").succeeds();
    let [_, (id, spared)] = [(); 2].map(|()| {
        let before = (old.open()[0]["id"].clone(), files_in(&store));
        save(&old, 10);
        roll(&old);
        old.until_archived();
        before
    });
    old.kill_all().unwrap();
    for path in files_in(&store.join("data")).into_iter().filter(|it| !spared.contains(it)) {
        std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }

    let new = restore_onto(TestCluster::planned(1), &url).await;
    give_up_table(&new, &id);
    Client::new(&new.addresses()).unwrap().admin().last_key_seq("s", "van-0").await.unwrap();
    expire_all(&new);
    save(&new, 1);
    assert_eq!(fetch(&new, 15).await, Err(FetchError::MayHaveMissed));
    assert!(fetch(&new, 0).await.unwrap() > 20);
}

/// Only the damaged table had the first jump. The records before that expire, before the second restore or after it.
#[tokio::test]
async fn a_consumer_is_served_or_stopped_but_never_moved_at_a_jump_that_a_damaged_table_had() {
    for has_expired in [false, true] {
        let mut old = TestCluster::planned(1);
        let store = old.folder().join("store");
        let url = format!("file://{}", store.display());
        old.up_with(&["--object-store".into(), url.clone()]).unwrap();
        old.tidelog("stream create s --slots 2 --partitions 1 --replicas 1").succeeds();
        save(&old, 10);
        roll(&old);
        old.until_archived();
        old.kill_all().unwrap();

        let (mut middle, spared) = (restore_onto(TestCluster::planned(1), &url).await, files_in(&store));
        save(&middle, 1000);
        let (first, mut id) = (fetch(&middle, 10).await.unwrap(), middle.open()[0]["id"].clone());
        let expire_the_first = |cluster: &TestCluster| {
            cluster.tidelog("stream configure s --retention-bytes 2000").succeeds();
            let count = || cluster.tidelog("consume s --until-end").run().stdout.len();
            eventually("they expire", || (2000..2020).contains(&count()).then_some(()));
            cluster.tidelog("stream configure s --retention-bytes off").succeeds();
        };
        roll(&middle);
        if has_expired {
            expire_the_first(&middle);
            save(&middle, 1);
            id = middle.open()[0]["id"].clone();
            roll(&middle);
        }
        middle.until_archived();
        middle.kill_all().unwrap();
        damage_tables(&store, &spared);

        let new = restore_onto(TestCluster::planned(1), &url).await;
        give_up_table(&new, &id);
        Client::new(&new.addresses()).unwrap().admin().last_key_seq("s", "van-0").await.unwrap();
        expire_the_first(&new);
        Client::new(&new.addresses()).unwrap().claim_old_keys("s").await.unwrap();
        // If nothing says where the jump began, it is stopped where it is, and gets the same from the earliest offset.
        let answer = if has_expired { Err(FetchError::MayHaveMissed) } else { Ok(first) };
        assert_eq!(fetch(&new, 10).await, answer, "it is made to skip");
        assert!(!has_expired || fetch(&new, 0).await == Ok(first));
        assert!(has_expired || fetch(&new, 9).await == Err(FetchError::OutOfRange), "it is not told");
    }
}

/// Nothing in the store says where the slot ended.
async fn restore_of_expired_records() -> (TestCluster, TestCluster) {
    let (Sample { cluster: old, url, .. }, mut new) =
        (Sample::named("store-expired-records"), TestCluster::planned(1));
    new.up_with(&["--restore".into(), url]).unwrap();
    expire_all(&new);
    save(&new, 1);
    (old, new)
}

#[tokio::test]
async fn a_consumer_is_stopped_if_records_may_have_expired_before_a_restore_from_version_2() {
    let (_old, new) = restore_of_expired_records().await;
    for offset in [9, 10] {
        assert_eq!(fetch(&new, offset).await, Err(FetchError::MayHaveMissed));
    }
}

/// The store is the same if the slot had eleven records, and its neighbour nine.
/// It shows a limit: docs/limits.md#after-a-restore-a-kafka
#[tokio::test]
#[should_panic(expected = "it is stopped")]
async fn known_issue_a_consumer_that_has_missed_nothing_is_stopped_after_a_restore_from_version_2() {
    let (_old, new) = restore_of_expired_records().await;
    assert!(fetch(&new, 10).await.is_ok(), "it is stopped");
}

/// It cannot be told from one that begins at the earliest offset.
/// It shows a limit: docs/limits.md#a-kafka-consumer-may-not
#[tokio::test]
#[should_panic(expected = "it is not told")]
async fn known_issue_a_consumer_at_zero_is_not_told_of_records_that_expired_before_a_restore_from_version_2()
{
    let (_old, new) = restore_of_expired_records().await;
    assert!(fetch(&new, 0).await.is_err(), "it is not told");
}
