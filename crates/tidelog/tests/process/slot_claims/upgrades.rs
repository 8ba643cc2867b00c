//! Keys from before there were claims, and the read that finds them. Each test starts from a sample.

use super::*;

/// The node has migrated this sample, and has read its topic. Most have short lists, of eight keys of each kind for a slot.
async fn migrated(name: &str) -> (TestCluster, Topic, [String; 24]) {
    let mut cluster = Sample::named(name).cluster;
    start_and_read(&mut cluster);
    let topic = Topic::of(&cluster).await;
    let keys = topic.vans();
    (cluster, topic, keys)
}

/// It has migrated, and has yet to read.
async fn unread(name: &str) -> (TestCluster, Topic) {
    let mut cluster = Sample::named(name).cluster;
    cluster.nodes_mut()[0].flags.push(SKIP_READS.into());
    cluster.start(0).unwrap();
    until_it_waits_for_the_read(&cluster);
    let topic = Topic::of(&cluster).await;
    (cluster, topic)
}

fn until_it_waits_for_the_read(cluster: &TestCluster) {
    eventually("it says so", || {
        let said = cluster.tidelog("status").run().stdout.concat();
        (said.contains("topic `s` takes no writes")
            && !said.contains("has rolled it")
            && !said.contains("no leader"))
        .then_some(())
    });
}

/// The read stops at nine vans, which have all come with a number.
#[tokio::test]
async fn an_old_key_without_a_number_keeps_its_slot_if_its_list_has_spilled_before_the_read() {
    let (_cluster, topic, [.., plain]) = migrated("spilled-list").await;
    assert_eq!(topic.claim(0, Some(&plain), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn a_van_of_a_large_fleet_is_not_given_to_a_kafka_producer_that_once_used_its_key() {
    let (_cluster, topic, fleet) = migrated("fleet-with-a-stray").await;
    assert!(topic.takes_reading(&fleet[23], 2).await, "a van is refused for good");
    assert_eq!(topic.claim(0, Some(&fleet[23]), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn an_old_van_keeps_its_slot_if_kafkas_producers_fill_a_list_before_the_read() {
    let (mut cluster, topic, [van, theirs @ ..]) = migrated("van-behind-claims").await;
    for key_seq in [2, 3] {
        let claim = topic.claim(0, Some(&van), ClaimStep::Take).await;
        assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
        assert!(topic.takes_reading(&van, key_seq).await && !topic.takes_reading(&theirs[0], 1).await);
        start_and_read(&mut cluster);
    }
}

/// Only the key table can say whose it is.
#[tokio::test]
async fn an_old_van_keeps_its_slot_though_the_read_is_skipped() {
    let (cluster, topic) = unread("van-behind-claims").await;
    let [van, theirs] = topic.vans();
    cluster.tidelog("upgrade --to 6 --skip-reading s").succeeds();
    assert_eq!(topic.claim(0, Some(&van), ClaimStep::Take).await, SlotClaim::Refused, "it is in two slots");
    assert!(topic.takes_reading(&van, 2).await && !topic.takes_reading(&theirs, 1).await);
}

#[tokio::test]
async fn an_old_key_without_a_number_keeps_its_slot_if_kafkas_producers_fill_a_list_first() {
    for name in ["key-behind-claims", "key-behind-strays"] {
        let (_cluster, topic, [ours, theirs @ ..]) = migrated(name).await;
        let claim = topic.claim(0, Some(&ours), ClaimStep::Take).await;
        assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
        assert!(topic.takes_native(&ours).await && !topic.takes_native(&theirs[22]).await);
    }
}

/// A gateway was granted the key as one of the rest, and has yet to use it. The older build's read had got to any point, and
/// the node restarts once more before the gateway uses its claim.
#[tokio::test]
async fn a_claim_to_a_key_that_the_read_has_taken_back_is_not_honoured() {
    expect_old_claims_to_be_revoked(2).await;
}

#[tokio::test]
async fn a_claim_that_the_read_has_taken_back_is_not_honoured_before_any_restart() {
    expect_old_claims_to_be_revoked(1).await;
}

async fn expect_old_claims_to_be_revoked(starts: usize) {
    for step in
        ["claimed", "taken-back", "taken-back-and-rolled", "taken-back-and-split", "taken-back-and-expired"]
    {
        let Sample { mut cluster, number: claimed_in, .. } = Sample::named(&format!("key-{step}"));
        (0..starts).for_each(|_| start_and_read(&mut cluster));
        let topic = Topic::of(&cluster).await;
        let [ours, theirs] = topic.vans();
        let put = async |batch| topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
        let mut batch = topic.batch_for_slot_1(&ours);
        batch.date_claims(claimed_in);
        assert_eq!(put(batch).await, Err(AppendError::Unclaimed), "a key is in two slots: {step}");
        assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
        // The claim was granted by the topic's first partition.
        assert_ne!(cluster.open()[0]["id"].as_u64().unwrap(), 1, "the gateway would not claim it again");
        assert_eq!(put(topic.claimed_batch(&theirs).await).await, Ok(0), "{step}");
        assert!(topic.takes_native(&ours).await);
    }
}

/// The read keeps only the first nine native keys, and this is the last.
#[tokio::test]
async fn an_old_stray_that_native_producers_have_written_too_is_not_taken_from_them() {
    let (cluster, topic) = unread("stray-written-natively").await;
    let ours: [_; 24] = topic.vans();
    assert_eq!(read_old_keys(&cluster).await.unwrap(), 1);
    assert!(topic.takes_native(&ours[23]).await, "a native producer is refused its key");
    // Nor can anybody take one, now that the topic has been read.
    cluster.expect_healthy();
    assert_eq!(topic.claim(0, Some(&ours[0]), ClaimStep::Reclaim).await, SlotClaim::Refused);
}

#[tokio::test]
async fn an_old_stray_keeps_its_slot_if_native_producers_fill_a_list_before_the_read() {
    let (_cluster, topic, [theirs, ours @ ..]) = migrated("stray-behind-native-keys").await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
    assert!(topic.takes_native(&ours[22]).await);
}

/// See docs/known-issues.md#an-old-key-can-get
#[tokio::test]
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_old_strays_keep_their_slots_if_both_kinds_had_too_many_keys_to_list() {
    let (_cluster, topic, [.., theirs]) = migrated("too-many-of-both").await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
}

/// The read takes back the nine strays that it keeps, and native producers keep the other three.
#[tokio::test]
async fn the_read_warns_if_both_kinds_had_too_many_keys_to_list() {
    let (cluster, _) = unread("too-many-of-both").await;
    assert_ne!(read_old_keys(&cluster).await.unwrap(), 0, "nobody is told");
}

/// The store has only files of version 2, so the restore loses all that the read had claimed.
#[tokio::test]
async fn an_old_van_is_not_refused_after_a_loss_for_the_sake_of_old_strays() {
    let (_sample, _new, topic) = restored("store-van-and-stray").await;
    let [van, theirs] = topic.vans();
    assert!(!topic.takes_reading(&theirs, 1).await, "a key is in two slots");
    assert!(topic.takes_reading(&van, 2).await, "a van is refused");
}

/// Their numbers can expire, so they cannot spill.
#[tokio::test]
async fn old_vans_do_not_fill_a_list_while_old_strays_are_forgotten() {
    let (_sample, mut new, topic) = restored("store-expiring-vans-and-stray").await;
    let [theirs, fleet @ ..] = topic.vans::<12>();
    for key_seq in [2, 3] {
        for van in &fleet {
            assert!(topic.takes_reading(van, key_seq).await, "a van is refused");
        }
        assert!(!topic.takes_reading(&theirs, 1).await, "a key is in two slots");
        assert_eq!(topic.claim(0, Some(&fleet[10]), ClaimStep::Take).await, SlotClaim::Refused);
        start_and_read(&mut new);
    }
}

#[tokio::test]
async fn the_read_counts_an_old_key_that_kafkas_producers_have_claimed_before_it() {
    let (cluster, _) = unread("key-in-two-slots").await;
    assert_eq!(read_old_keys(&cluster).await.unwrap(), 1);
}

#[tokio::test]
async fn a_key_from_before_the_upgrade_is_not_put_in_a_second_slot() {
    let (_cluster, topic, [theirs, ours, new, ..]) = migrated("stray-and-key").await;
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&new).await);
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
}

#[tokio::test]
async fn the_migration_finishes_an_upgrade_that_was_interrupted() {
    let (mut cluster, topic) = unread("interrupted-upgrade").await;
    let unread = async || {
        let problems = topic.client.admin().status().await.unwrap().problems;
        problems.into_iter().filter(|it| it.contains("has read its old records")).collect::<Vec<_>>()
    };
    assert!(matches!(&unread().await[..], [only] if only.contains("`s`")));
    start_and_read(&mut cluster);
    assert_eq!(unread().await, [""; 0]);
}

#[tokio::test]
async fn a_restore_that_raises_the_version_reads_its_topics() {
    let (sample, mut new) = (Sample::named("store-stray"), TestCluster::planned(1));
    new.up_with(&["--restore".into(), sample.url.clone()]).unwrap();
    let topic = Topic::of(&new).await;
    assert!(!topic.takes_native(&topic.vans::<1>()[0]).await, "a key is in two slots");
    assert!(
        !format!("{:?}", topic.client.admin().status().await.unwrap()).contains("has read its old records")
    );
}

/// It does not wait for the read.
async fn restore_at_once(new: &mut TestCluster, sample: &Sample) -> Topic {
    new.start(0).unwrap();
    Client::new(&new.addresses())
        .unwrap()
        .admin()
        .restore(&sample.url, tidelog_protocol::wire::RestoreAs::Real)
        .await
        .unwrap();
    Client::new(&new.addresses()).unwrap().admin().stream_afresh("s").await.unwrap();
    Topic::of(new).await
}

#[tokio::test]
async fn an_old_key_keeps_its_slot_before_a_restore_has_read_it() {
    let (sample, mut new) = (Sample::named("store-stray"), TestCluster::planned(1));
    let topic = restore_at_once(&mut new, &sample).await;
    assert!(!topic.takes_native(&topic.vans::<1>()[0]).await, "a key is in two slots");
}

/// Its stray is only in an object, which has been moved away. It gives where the object was and is.
async fn with_an_unreadable_topic(sample: &Sample) -> (TestCluster, Topic, [std::path::PathBuf; 2]) {
    let mut cluster = without_reads();
    let topic = restore_at_once(&mut cluster, sample).await;
    // Every heir takes in its tables first.
    for slot in [0, 1] {
        let slots = topic.stream.hash.slots().unwrap();
        let van = (0..).map(|n| format!("van-{n}")).find(|it| slots.of_key(it.as_bytes()) == slot).unwrap();
        topic.client.admin().last_key_seq("s", &van).await.unwrap();
    }
    cluster.kill_all().unwrap();
    let places = ["store/data", "away"].map(|it| sample.cluster.folder().join(it));
    std::fs::rename(&places[0], &places[1]).unwrap();
    cluster.nodes_mut()[0].flags.retain(|it| it != SKIP_READS);
    cluster.start(0).unwrap();
    eventually("it says so", || {
        cluster.tidelog("status").run().stdout.concat().contains("topic `s` takes no writes").then_some(())
    });
    (cluster, topic, places)
}

#[tokio::test]
async fn a_write_waits_until_its_topic_has_been_read_even_if_the_node_dies_in_the_read() {
    let sample = Sample::named("store-stray");
    let (mut cluster, topic, [home, away]) = with_an_unreadable_topic(&sample).await;
    let [theirs, ours] = topic.vans();
    let mut write = std::pin::pin!(topic.takes_native(&theirs));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut write).await.is_err(), "it has not waited");
    cluster.kill_all().unwrap();
    _ = std::fs::remove_dir_all(&home);
    std::fs::rename(away, home).unwrap();
    cluster.start(0).unwrap();
    assert!(!write.await, "a key is in two slots");
    assert!(topic.takes_native(&ours).await);
}

#[tokio::test]
async fn an_operator_can_let_a_topic_go_on_that_cannot_be_read() {
    let sample = Sample::named("store-stray");
    let (cluster, topic, _) = with_an_unreadable_topic(&sample).await;
    cluster.tidelog("upgrade --to 6 --timeout 3").fails(1, "still reading topic `s`");
    cluster.tidelog("upgrade --to 6 --skip-reading s").succeeds();
    assert!(topic.takes_native(&topic.vans::<2>()[1]).await);
}
