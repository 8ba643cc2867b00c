//! Keys from before there were claims, and the read that finds them.

use super::*;

/// At version 2. A slot of this topic lists eight keys of each kind too.
async fn old_topic_with_short_lists() -> (TestCluster, Topic, [String; 24]) {
    let cluster = at_version_2().await;
    cluster.tidelog("stream create s --slots 8192 --partitions 1 --replicas 1").succeeds();
    let topic = Topic::of(&cluster).await;
    let keys = topic.vans();
    (cluster, topic, keys)
}

/// The read stops at nine vans, which have all come with a number.
#[tokio::test]
async fn an_old_key_without_a_number_keeps_its_slot_if_its_list_has_spilled_before_the_read() {
    let (mut cluster, topic, [fleet @ .., plain]) = old_topic_with_short_lists().await;
    for key_seq in [1, 2] {
        for van in &fleet {
            assert!(topic.takes_reading(van, key_seq).await);
        }
        if key_seq == 1 {
            assert!(topic.takes_native(&plain).await);
            topic.switch_version_on().await;
        }
    }
    migrate(&mut cluster);
    assert_eq!(topic.claim(0, Some(&plain), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn a_van_of_a_large_fleet_is_not_given_to_a_kafka_producer_that_once_used_its_key() {
    let (mut cluster, topic, fleet) = old_topic_with_short_lists().await;
    for van in &fleet {
        assert!(topic.takes_reading(van, 1).await);
    }
    topic.put_in_slot_1(&fleet[23], false).await.unwrap();
    migrate(&mut cluster);
    assert!(topic.takes_reading(&fleet[23], 2).await, "a van is refused for good");
    assert_eq!(topic.claim(0, Some(&fleet[23]), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn an_old_van_keeps_its_slot_if_kafkas_producers_fill_a_list_before_the_read() {
    let (mut cluster, topic, [van, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_reading(&van, 1).await);
    topic.switch_version_on().await;
    for key in &theirs {
        assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
    }
    for key_seq in [2, 3] {
        let claim = topic.claim(0, Some(&van), ClaimStep::Take).await;
        assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
        assert!(topic.takes_reading(&van, key_seq).await && !topic.takes_reading(&theirs[0], 1).await);
        migrate(&mut cluster);
    }
}

#[tokio::test]
async fn an_old_key_without_a_number_keeps_its_slot_if_kafkas_producers_fill_a_list_first() {
    let (mut cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_native(&ours).await);
    topic.switch_version_on().await;
    for key in &theirs {
        assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
    }
    migrate(&mut cluster);
    let claim = topic.claim(0, Some(&ours), ClaimStep::Take).await;
    assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
    assert!(topic.takes_native(&ours).await && !topic.takes_native(&theirs[22]).await);
}

/// The gateway was granted the key as one of the rest, and has yet to use it.
#[tokio::test]
async fn a_claim_to_a_key_that_the_read_has_taken_back_is_not_honoured() {
    for is_interrupted in [false, true] {
        let (mut cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
        assert!(topic.takes_native(&ours).await);
        topic.switch_version_on().await;
        for key in &theirs {
            assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
        }
        let (batch, home) = (topic.claimed_batch(&ours).await, cluster.open()[0]["id"].clone());
        if is_interrupted {
            assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Leave).await, SlotClaim::GrantedEverywhere);
        }
        migrate(&mut cluster);
        let put = async |batch| topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
        assert_eq!(put(batch).await, Err(AppendError::Unclaimed), "a key is in two slots");
        assert_ne!(cluster.open()[0]["id"], home, "the gateway would not claim it again");
        assert_eq!(put(topic.claimed_batch(&theirs[0]).await).await, Ok(0));
    }
}

/// The first read has taken the key back, and was interrupted before it revoked the claim.
#[tokio::test]
async fn a_claim_is_revoked_though_the_native_records_expire_between_two_reads() {
    let (mut cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_native(&ours).await);
    cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]));
    topic.switch_version_on().await;
    for key in &theirs {
        assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
    }
    let batch = topic.claimed_batch(&ours).await;
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Leave).await, SlotClaim::GrantedEverywhere);
    cluster.tidelog("stream configure s --retention 1s").succeeds();
    eventually("its record expires", || {
        let read = cluster.tidelog("consume s --until-end").run();
        (read.code == Some(0) && read.stdout.is_empty()).then_some(())
    });
    cluster.tidelog("stream configure s --retention off").succeeds();
    migrate(&mut cluster);
    assert!(topic.takes_native(&ours).await);
    let put = topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
    assert_eq!(put, Err(AppendError::Unclaimed), "a key is in two slots");
}

/// The node reads the topic again after each, and restarts once more before the gateway uses its claim.
#[tokio::test]
async fn a_key_is_taken_back_though_the_node_dies_at_any_point_of_the_read() {
    for steps in 0..4 {
        let (mut cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
        assert!(topic.takes_native(&ours).await);
        topic.switch_version_on().await;
        for key in &theirs {
            assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
        }
        let batch = topic.claimed_batch(&ours).await;
        if steps > 0 {
            assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Leave).await, SlotClaim::GrantedEverywhere);
        }
        if steps > 1 {
            let reshard = if steps > 2 { "split" } else { "roll" };
            cluster.reshard(&format!("{reshard} s {}", cluster.open()[0]["id"]));
        }
        (0..2).for_each(|_| migrate(&mut cluster));
        let put = async |batch| topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
        assert_eq!(put(batch).await, Err(AppendError::Unclaimed), "a key is in two slots");
        assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
        assert_eq!(put(topic.claimed_batch(&theirs[0]).await).await, Ok(0));
        assert!(topic.takes_native(&ours).await);
    }
}

/// So many strays land that the first native write cannot gather them.
#[tokio::test]
async fn an_old_native_key_keeps_its_slot_if_kafkas_producers_overflow_a_list_before_the_read() {
    let (mut cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_native(&ours).await);
    topic.switch_version_on().await;
    for key in &theirs {
        topic.put_in_slot_1(key, true).await.unwrap();
    }
    migrate(&mut cluster);
    assert_eq!(
        topic.claim(0, Some(&ours), ClaimStep::Take).await,
        SlotClaim::Refused,
        "a key is in two slots"
    );
    assert!(topic.takes_native(&ours).await && !topic.takes_native(&theirs[22]).await);
}

/// The read keeps only the first nine native keys, and this is the last.
#[tokio::test]
async fn an_old_stray_that_native_producers_have_written_too_is_not_taken_from_them() {
    let (cluster, topic, ours) = old_topic_with_short_lists().await;
    topic.put_in_slot_1(&ours[23], false).await.unwrap();
    topic.switch_version_on().await;
    for key in &ours {
        assert!(topic.takes_native(key).await);
    }
    assert_eq!(topic.client.claim_old_keys("s").await.unwrap(), 1);
    assert!(topic.takes_native(&ours[23]).await, "a native producer is refused its key");
    // Nor can anybody take one, now that the topic has been read.
    cluster.expect_healthy();
    assert_eq!(topic.claim(0, Some(&ours[0]), ClaimStep::Reclaim).await, SlotClaim::Refused);
}

#[tokio::test]
async fn an_old_stray_keeps_its_slot_if_native_producers_fill_a_list_before_the_read() {
    let (mut cluster, topic, [theirs, ours @ ..]) = old_topic_with_short_lists().await;
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    topic.switch_version_on().await;
    for key in &ours {
        assert!(topic.takes_native(key).await);
    }
    migrate(&mut cluster);
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
    assert!(topic.takes_native(&ours[22]).await);
}

/// It shows a limit: docs/limits.md#an-old-key-can-get
#[tokio::test]
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_old_strays_keep_their_slots_if_both_kinds_had_too_many_keys_to_list() {
    let (mut cluster, topic, keys) = old_topic_with_short_lists().await;
    let (ours, theirs) = keys.split_at(12);
    for (ours, theirs) in ours.iter().zip(theirs) {
        assert!(topic.takes_native(ours).await && topic.put_in_slot_1(theirs, false).await.is_ok());
    }
    migrate(&mut cluster);
    assert!(!topic.takes_native(&theirs[11]).await, "a key is in two slots");
}

/// The read takes back the nine strays that it keeps, and native producers keep the other three.
#[tokio::test]
async fn the_read_warns_if_both_kinds_had_too_many_keys_to_list() {
    let (_cluster, topic, keys) = old_topic_with_short_lists().await;
    let (ours, theirs) = keys.split_at(12);
    for (ours, theirs) in ours.iter().zip(theirs) {
        assert!(topic.takes_native(ours).await && topic.put_in_slot_1(theirs, false).await.is_ok());
    }
    topic.switch_version_on().await;
    assert_ne!(topic.client.claim_old_keys("s").await.unwrap(), 0, "nobody is told");
}

/// The store has only files of version 2, so the restore loses all that the read had claimed.
#[tokio::test]
async fn an_old_van_is_not_refused_after_a_loss_for_the_sake_of_old_strays() {
    let (mut old, mut new) = (at_version_2().await, older_build());
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [van, theirs] = topic.vans();
    assert!(topic.takes_reading(&van, 1).await && topic.put_in_slot_1(&theirs, false).await.is_ok());
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    upgrade_and_read(&old).await.unwrap();
    old.reshard(&format!("roll s {}", old.open()[1]["id"]));
    old.until_archived();
    old.kill_all().unwrap();

    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    assert!(!topic.takes_reading(&theirs, 1).await, "a key is in two slots");
    assert!(topic.takes_reading(&van, 2).await, "a van is refused");
}

/// Their numbers can expire, so they cannot spill.
#[tokio::test]
async fn old_vans_do_not_fill_a_list_while_old_strays_are_forgotten() {
    let (mut old, mut new) = (at_version_2().await, older_build());
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    old.tidelog("stream create s --slots 8192 --partitions 1 --replicas 1 --key-expiry 1h").succeeds();
    let topic = Topic::of(&old).await;
    let [theirs, fleet @ ..] = topic.vans::<12>();
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    for van in &fleet {
        assert!(topic.takes_reading(van, 1).await);
    }
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    old.until_archived();
    upgrade_and_read(&old).await.unwrap();
    // A catalogue that has this is from after the read.
    old.tidelog("stream create later --replicas 1").succeeds();
    let later = old.tidelog("stream describe later --json").json();
    old.reshard(&format!("roll later {}", later["partitions"][0]["id"]));
    eventually("it is archived", || {
        let description = old.tidelog("stream describe later --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });
    old.kill_all().unwrap();

    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    for key_seq in [2, 3] {
        for van in &fleet {
            assert!(topic.takes_reading(van, key_seq).await, "a van is refused");
        }
        assert!(!topic.takes_reading(&theirs, 1).await, "a key is in two slots");
        assert_eq!(topic.claim(0, Some(&fleet[10]), ClaimStep::Take).await, SlotClaim::Refused);
        migrate(&mut new);
    }
}

#[tokio::test]
async fn the_read_counts_an_old_key_that_kafkas_producers_have_claimed_before_it() {
    let cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    let [old, new] = topic.vans();
    assert!(topic.takes_native(&old).await);
    topic.switch_version_on().await;
    assert!(topic.takes_native(&new).await);
    topic.writer.append(&topic.stream, topic.claimed_batch(&old).await, None, PATIENCE).await.unwrap();
    assert_eq!(topic.client.claim_old_keys("s").await.unwrap(), 1);
}

#[tokio::test]
async fn a_key_from_before_the_upgrade_is_not_put_in_a_second_slot() {
    let mut cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    let [theirs, ours, new] = topic.vans();
    assert_eq!(topic.claim(0, None, ClaimStep::Take).await, SlotClaim::NotKept);
    assert!(topic.put_in_slot_1(&theirs, false).await.is_ok() && topic.takes_native(&ours).await);

    migrate(&mut cluster);
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&new).await);
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
}

#[tokio::test]
async fn the_migration_finishes_an_upgrade_that_was_interrupted() {
    let mut cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    cluster.tidelog("stream create gone --slots 2 --replicas 1").succeeds();
    topic.client.admin().upgrade(Version::SAFEGUARDS).await.unwrap();
    cluster.tidelog("stream create new --slots 2 --replicas 1").succeeds();
    topic.client.admin().delete_stream("gone").await.unwrap();
    let unread = async || {
        let problems = topic.client.admin().status().await.unwrap().problems;
        problems.into_iter().filter(|it| it.contains("has read its old records")).collect::<Vec<_>>()
    };
    assert!(matches!(&unread().await[..], [only] if only.contains("`s`")));
    migrate(&mut cluster);
    assert_eq!(unread().await, [""; 0]);
}

#[tokio::test]
async fn a_restore_that_raises_the_version_reads_its_topics() {
    let (_old, url, theirs) = store_of_version_2().await;
    let mut new = TestCluster::planned(1);
    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert!(
        !format!("{:?}", topic.client.admin().status().await.unwrap()).contains("has read its old records")
    );
}

/// Nothing has waited for the read.
#[tokio::test]
async fn an_old_key_keeps_its_slot_before_a_restore_has_read_it() {
    let (_old, url, theirs) = store_of_version_2().await;
    let mut new = TestCluster::planned(1);
    new.start(0).unwrap();
    Client::new(&new.addresses())
        .unwrap()
        .admin()
        .restore(&url, tidelog_protocol::wire::RestoreAs::Real)
        .await
        .unwrap();
    Client::new(&new.addresses()).unwrap().admin().stream_afresh("s").await.unwrap();
    assert!(!Topic::of(&new).await.takes_native(&theirs).await, "a key is in two slots");
}

/// It has one stray, whose key is given after its URL.
async fn store_of_version_2() -> (TestCluster, String, String) {
    let mut old = at_version_2().await;
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [theirs] = topic.vans();
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    old.reshard(&format!("roll s {}", old.open()[1]["id"]));
    eventually("it is archived", || {
        let description = old.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });
    old.kill_all().unwrap();
    (old, url, theirs)
}

/// Its stray is only in an object, which has been moved away. It gives that key, and where the object was and is.
async fn migrated_with_an_unreadable_topic() -> (TestCluster, Topic, String, [std::path::PathBuf; 2]) {
    let (mut cluster, _, theirs) = store_of_version_2().await;
    cluster.up().unwrap();
    cluster.tidelog("stream configure s --local-retention 1s").succeeds();
    eventually("it is released", || {
        let description = cluster.tidelog("stream describe s --lineage --json").json();
        description["partitions"]
            .as_array()?
            .iter()
            .any(|it| it["replicas"] == serde_json::json!([]))
            .then_some(())
    });
    cluster.kill_all().unwrap();
    let places = ["store/data", "away"].map(|it| cluster.folder().join(it));
    std::fs::rename(&places[0], &places[1]).unwrap();
    cluster.nodes_mut()[0].flags.retain(|it| it != POSE);
    cluster.start(0).unwrap();
    eventually("it says so", || {
        cluster.tidelog("status").run().stdout.concat().contains("topic `s` takes no writes").then_some(())
    });
    let topic = Topic::of(&cluster).await;
    (cluster, topic, theirs, places)
}

#[tokio::test]
async fn a_write_waits_until_its_topic_has_been_read_even_if_the_node_dies_in_the_read() {
    let (mut cluster, topic, theirs, [home, away]) = migrated_with_an_unreadable_topic().await;
    let mut write = std::pin::pin!(topic.takes_native(&theirs));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut write).await.is_err(), "it has not waited");
    cluster.kill_all().unwrap();
    _ = std::fs::remove_dir(&home);
    std::fs::rename(away, home).unwrap();
    cluster.start(0).unwrap();
    assert!(!write.await, "a key is in two slots");
    assert!(topic.takes_native(&topic.vans::<2>()[1]).await);
}

#[tokio::test]
async fn an_operator_can_let_a_topic_go_on_that_cannot_be_read() {
    let (cluster, topic, ..) = migrated_with_an_unreadable_topic().await;
    cluster.tidelog("upgrade --to 4 --timeout 3").fails(1, "still reading topic `s`");
    cluster.tidelog("upgrade --to 4 --skip-reading s").succeeds();
    assert!(topic.takes_native(&topic.vans::<2>()[1]).await);
}
