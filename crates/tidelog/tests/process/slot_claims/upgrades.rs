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
    let (cluster, topic, [fleet @ .., plain]) = old_topic_with_short_lists().await;
    for key_seq in [1, 2] {
        for van in &fleet {
            assert!(topic.takes_reading(van, key_seq).await);
        }
        if key_seq == 1 {
            assert!(topic.takes_native(&plain).await);
            topic.switch_version_on().await;
        }
    }
    cluster.tidelog("upgrade --to 3").succeeds();
    assert_eq!(topic.claim(0, Some(&plain), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn a_van_of_a_large_fleet_is_not_given_to_a_kafka_producer_that_once_used_its_key() {
    let (cluster, topic, fleet) = old_topic_with_short_lists().await;
    for van in &fleet {
        assert!(topic.takes_reading(van, 1).await);
    }
    topic.put_in_slot_1(&fleet[23], false).await.unwrap();
    cluster.tidelog("upgrade --to 3").succeeds();
    assert!(topic.takes_reading(&fleet[23], 2).await, "a van is refused for good");
    assert_eq!(topic.claim(0, Some(&fleet[23]), ClaimStep::Take).await, SlotClaim::Refused);
}

#[tokio::test]
async fn an_old_van_keeps_its_slot_if_kafkas_producers_fill_a_list_before_the_read() {
    let (cluster, topic, [van, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_reading(&van, 1).await);
    topic.switch_version_on().await;
    for key in &theirs {
        assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
    }
    for key_seq in [2, 3] {
        let claim = topic.claim(0, Some(&van), ClaimStep::Take).await;
        assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
        assert!(topic.takes_reading(&van, key_seq).await && !topic.takes_reading(&theirs[0], 1).await);
        cluster.tidelog("upgrade --to 3").succeeds();
    }
}

#[tokio::test]
async fn an_old_key_without_a_number_keeps_its_slot_if_kafkas_producers_fill_a_list_first() {
    let (cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_native(&ours).await);
    topic.switch_version_on().await;
    for key in &theirs {
        assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
    }
    cluster.tidelog("upgrade --to 3").succeeds();
    let claim = topic.claim(0, Some(&ours), ClaimStep::Take).await;
    assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
    assert!(topic.takes_native(&ours).await && !topic.takes_native(&theirs[22]).await);
}

/// The gateway was granted the key as one of the rest, and has yet to use it.
#[tokio::test]
async fn a_claim_to_a_key_that_the_read_has_taken_back_is_not_honoured() {
    for is_interrupted in [false, true] {
        let (cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
        assert!(topic.takes_native(&ours).await);
        topic.switch_version_on().await;
        for key in &theirs {
            assert_eq!(topic.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
        }
        let (batch, home) = (topic.claimed_batch(&ours).await, cluster.open()[0]["id"].clone());
        if is_interrupted {
            assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Leave).await, SlotClaim::GrantedEverywhere);
        }
        cluster.tidelog("upgrade --to 3").succeeds();
        let put = async |batch| topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
        assert_eq!(put(batch).await, Err(AppendError::Unclaimed), "a key is in two slots");
        assert_ne!(cluster.open()[0]["id"], home, "the gateway would not claim it again");
        assert_eq!(put(topic.claimed_batch(&theirs[0]).await).await, Ok(0));
    }
}

/// The first read has taken the key back, and was interrupted before it revoked the claim.
#[tokio::test]
async fn a_claim_is_revoked_though_the_native_records_expire_between_two_reads() {
    let (cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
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
    cluster.tidelog("upgrade --to 3").succeeds();
    assert!(topic.takes_native(&ours).await);
    let put = topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
    assert_eq!(put, Err(AppendError::Unclaimed), "a key is in two slots");
}

/// The command is run again after each, and the node restarts once more before the gateway uses its claim.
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
        for command in ["upgrade --to 3", "stream describe s"] {
            cluster.kill_all().unwrap();
            cluster.start(0).unwrap();
            eventually("it is done", || (cluster.tidelog(command).run().code == Some(0)).then_some(()));
        }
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
    let (cluster, topic, [ours, theirs @ ..]) = old_topic_with_short_lists().await;
    assert!(topic.takes_native(&ours).await);
    topic.switch_version_on().await;
    for key in &theirs {
        topic.put_in_slot_1(key, true).await.unwrap();
    }
    cluster.tidelog("upgrade --to 3").succeeds();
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
    let (cluster, topic, [theirs, ours @ ..]) = old_topic_with_short_lists().await;
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    topic.switch_version_on().await;
    for key in &ours {
        assert!(topic.takes_native(key).await);
    }
    cluster.tidelog("upgrade --to 3").succeeds();
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
    assert!(topic.takes_native(&ours[22]).await);
}

#[tokio::test]
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_old_strays_keep_their_slots_if_both_kinds_had_too_many_keys_to_list() {
    let (cluster, topic, keys) = old_topic_with_short_lists().await;
    let (ours, theirs) = keys.split_at(12);
    for (ours, theirs) in ours.iter().zip(theirs) {
        assert!(topic.takes_native(ours).await && topic.put_in_slot_1(theirs, false).await.is_ok());
    }
    cluster.tidelog("upgrade --to 3").succeeds();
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
    let (mut old, mut new) = (at_version_2().await, TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [van, theirs] = topic.vans();
    assert!(topic.takes_reading(&van, 1).await && topic.put_in_slot_1(&theirs, false).await.is_ok());
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    old.tidelog("upgrade --to 3").succeeds();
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
    let (mut old, mut new) = (at_version_2().await, TestCluster::planned(1));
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
    old.tidelog("upgrade --to 3").succeeds();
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
        new.tidelog("upgrade --to 3").succeeds();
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
    let cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    let [theirs, ours, new] = topic.vans();
    assert_eq!(topic.claim(0, None, ClaimStep::Take).await, SlotClaim::NotKept);
    assert!(topic.put_in_slot_1(&theirs, false).await.is_ok() && topic.takes_native(&ours).await);

    cluster.tidelog("upgrade --to 3").succeeds();
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&new).await);
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
}

#[tokio::test]
async fn an_upgrade_that_was_interrupted_leaves_the_cluster_unhealthy_until_it_is_run_again() {
    let cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    cluster.tidelog("stream create gone --slots 2 --replicas 1").succeeds();
    topic.client.admin().upgrade(Version::SAFEGUARDS).await.unwrap();
    cluster.tidelog("stream create new --slots 2 --replicas 1").succeeds();
    topic.client.admin().delete_stream("gone").await.unwrap();
    let unread = async || {
        let problems = topic.client.admin().status().await.unwrap().problems;
        problems.into_iter().filter(|it| it.contains("upgrade --to 3")).collect::<Vec<_>>()
    };
    assert!(matches!(&unread().await[..], [only] if only.contains("`s`")));
    cluster.tidelog("upgrade --to 3").succeeds();
    assert_eq!(unread().await, [""; 0]);
}

#[tokio::test]
async fn a_restore_that_raises_the_version_reads_its_topics() {
    let (_old, url, theirs) = store_of_version_2().await;
    let mut new = TestCluster::planned(1);
    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert!(!format!("{:?}", topic.client.admin().status().await.unwrap()).contains("upgrade --to 3"));
}

/// The command is interrupted once the cluster is restored.
#[tokio::test]
async fn a_restore_that_raises_the_version_is_not_healthy_until_its_topics_have_been_read() {
    let (_old, url, theirs) = store_of_version_2().await;
    let mut new = TestCluster::planned(1);
    new.start(0).unwrap();
    Client::new(&new.addresses()).unwrap().admin().restore(&url).await.unwrap();
    let admin = Client::new(&new.addresses()).unwrap().admin();
    admin.stream_afresh("s").await.unwrap();
    let is_unread = async || admin.status().await.unwrap().problems.concat().contains("upgrade --to 3");
    assert!(is_unread().await);
    new.tidelog("upgrade --to 3").succeeds();
    assert!(!is_unread().await && !Topic::of(&new).await.takes_native(&theirs).await);
}

/// The command has restored the cluster, and has yet to read.
#[tokio::test]
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_an_old_key_keeps_its_slot_before_a_restore_has_read_it() {
    let (_old, url, theirs) = store_of_version_2().await;
    let mut new = TestCluster::planned(1);
    new.start(0).unwrap();
    Client::new(&new.addresses()).unwrap().admin().restore(&url).await.unwrap();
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

/// The command is interrupted once it has switched the version on.
#[tokio::test]
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_an_old_key_keeps_its_slot_before_the_upgrade_has_read_it() {
    let cluster = at_version_2().await;
    let topic = Topic::on(&cluster).await;
    let [theirs] = topic.vans();
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    topic.client.admin().upgrade(Version::SAFEGUARDS).await.unwrap();
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
}
