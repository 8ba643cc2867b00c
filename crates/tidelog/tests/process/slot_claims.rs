//! Native producers, and Kafka producers that place keys in their own way, never share a key.

use std::time::Duration;

use tidelog_client::machine::bootstrap_for;
use tidelog_client::{AppendError, Client, Outcome, SlotBatch, SlotClaim, SlotWriter, Write};
use tidelog_protocol::wire::{
    AdminChange, AdminRequest, Bootstrap, ClaimStep, Nonce, Request, Reshard, Writers,
};
use tidelog_protocol::{KeyHash, PartitionId, Record, Stream, Timestamp, Version};

use crate::support::{PATIENCE, TestCluster, eventually, tidelog};

/// Two slots, in a partition each.
struct Topic {
    client: Client,
    stream: Stream,
    writer: SlotWriter,
}

impl Topic {
    async fn on(cluster: &TestCluster) -> Self {
        cluster.tidelog("stream create s --slots 2 --partitions 2 --replicas 1").succeeds();
        Self::of(cluster).await
    }

    async fn of(cluster: &TestCluster) -> Self {
        let client = Client::new(&cluster.addresses()).unwrap();
        Self { stream: client.admin().stream("s").await.unwrap(), writer: client.slot_writer(), client }
    }

    /// Keys that belong in slot 0.
    fn vans<const N: usize>(&self) -> [String; N] {
        let slots = self.stream.hash.slots().unwrap();
        let mut vans = (0..).map(|n| format!("van-{n}")).filter(|it| slots.of_key(it.as_bytes()) == 0);
        [(); N].map(|()| vans.next().unwrap())
    }

    async fn claim(&self, slot: u32, key: Option<&str>, step: ClaimStep) -> SlotClaim {
        let key = key.map(|it| (self.stream.hash.hash(it.as_bytes()), it.as_bytes()));
        self.writer
            .claim_from(PartitionId(0), &self.stream, (slot, key.as_slice()), step, PATIENCE)
            .await
            .unwrap()
    }

    fn batch_for_slot_1(&self, key: &str) -> SlotBatch {
        let mut batch = SlotBatch::new(self.stream.hash.slots().unwrap(), 1).unwrap();
        batch
            .push(Record { created_at: Some(Timestamp(1)), ..Record::new(KeyHash(0), key.as_bytes(), b"") })
            .unwrap();
        batch
    }

    /// Claims the key as a gateway does, and makes the batch that it would then send.
    async fn claimed_batch(&self, key: &str) -> SlotBatch {
        let (mut batch, (_, routes)) =
            (self.batch_for_slot_1(key), self.client.admin().routes_afresh("s").await.unwrap());
        assert_eq!(self.claim(0, Some(key), ClaimStep::Take).await, SlotClaim::Granted);
        batch.date_claims(routes.epoch);
        batch
    }

    async fn put_in_slot_1(&self, key: &str, is_unclaimed: bool) -> Result<u64, AppendError> {
        let mut batch = self.batch_for_slot_1(key);
        if is_unclaimed {
            batch.leave_unclaimed();
        }
        self.writer.append(&self.stream, batch, None, PATIENCE).await
    }

    async fn takes_native(&self, key: &str) -> bool {
        self.client.producer("s").await.unwrap().send(Write::new(key, "native")).await.await.is_saved()
    }

    async fn takes_reading(&self, van: &str, key_seq: u64) -> bool {
        let write = Write { key_seq: Some(key_seq), ..Write::new(van, "native") };
        self.client.producer("s").await.unwrap().send(write).await.await.is_saved()
    }

    /// As a command does that is interrupted before its read. It returns once slot 0 keeps claims.
    async fn switch_version_on(&self) {
        self.client.admin().upgrade(Version::SAFEGUARDS).await.unwrap();
        let deadline = tokio::time::Instant::now() + PATIENCE;
        while self.claim(0, None, ClaimStep::Ask).await == SlotClaim::NotKept {
            assert!(tokio::time::Instant::now() < deadline, "it keeps no claims");
        }
    }

    async fn merge(&self) {
        let open = self.client.admin().describe("s", false).await.unwrap().partitions;
        self.client
            .admin()
            .reshard("s", Reshard::Merge(open[0].partition.id, open[1].partition.id))
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn whoever_places_a_key_first_keeps_it_through_a_merge() {
    let cluster = TestCluster::running(1);
    let topic = Topic::on(&cluster).await;
    let [theirs, ours, asked_for, new] = topic.vans();
    assert_eq!(topic.claim(0, None, ClaimStep::Ask).await, SlotClaim::Free);
    assert!(topic.takes_native(&ours).await);
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
    assert_eq!(topic.claim(0, Some(&asked_for), ClaimStep::Ask).await, SlotClaim::Free);

    topic.merge().await;
    assert_eq!(topic.claim(0, None, ClaimStep::Take).await, SlotClaim::Refused);
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
    assert_eq!(topic.claim(0, Some(&new), ClaimStep::Take).await, SlotClaim::Granted);
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&asked_for).await);
}

#[tokio::test]
async fn the_first_native_write_finds_the_keys_that_are_in_other_partitions() {
    let cluster = TestCluster::running(1);
    let topic = Topic::on(&cluster).await;
    let [theirs, ours] = topic.vans();
    for slot in [0, 1] {
        assert_eq!(topic.claim(slot, None, ClaimStep::Take).await, SlotClaim::Granted);
    }
    assert_eq!(topic.put_in_slot_1(&theirs, true).await, Ok(0));
    cluster.reshard(&format!("roll s {}", cluster.open()[1]["id"]));

    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&ours).await);
    assert_eq!(topic.put_in_slot_1(&ours, true).await, Err(AppendError::Unclaimed));
}

#[tokio::test]
async fn a_key_that_is_refused_takes_no_other_record_along() {
    let cluster = TestCluster::running(1);
    let topic = Topic::on(&cluster).await;
    let vans: [String; 40] = topic.vans();
    let is_theirs = |van: &String| [7, 8, 31].iter().any(|place| vans[*place] == *van);
    assert!(topic.takes_native(&vans[0]).await);
    for van in vans.iter().filter(|it| is_theirs(it)) {
        assert_eq!(topic.claim(0, Some(van), ClaimStep::Take).await, SlotClaim::Granted);
    }

    let (producer, mut sent) = (topic.client.producer("s").await.unwrap(), Vec::new());
    for (number, van) in vans.iter().cycle().take(4000).enumerate() {
        // They fill many batches, and half of the vans number their readings.
        let (value, key_seq) = (format!("{number:0500}"), (number % 2 == 0).then_some(number as u64 / 40));
        let outcome = producer.send(Write { key_seq, ..Write::new(van, &value) }).await;
        sent.push((van, value, outcome));
    }
    let mut saved = vec!["native".to_owned()];
    for (van, value, outcome) in sent {
        match outcome.await {
            Outcome::Saved { .. } if !is_theirs(van) => saved.push(value),
            Outcome::Refused(_) if is_theirs(van) => {}
            other => panic!("a record of {van} is {other:?}"),
        }
    }
    let log = cluster.tidelog("consume s --until-end --json").lines();
    let log = Vec::from_iter(log.iter().filter_map(|it| it["value"].as_str()));
    let wrong = log.iter().zip(&saved).position(|(stored, sent)| stored != sent);
    assert_eq!((log.len(), wrong), (saved.len(), None), "the log is not what was saved");
}

/// A slot of this topic lists eight keys of each kind. The fleet has five times as many in slot 0.
async fn with_a_large_fleet(cluster: &TestCluster) -> (Topic, [String; 40], [String; 12]) {
    cluster.tidelog("stream create s --slots 8192 --partitions 1 --replicas 1").succeeds();
    let topic = Topic::of(cluster).await;
    let vans: [String; 52] = topic.vans();
    let (fleet, others) = vans.split_at(40);
    for van in fleet {
        assert!(topic.takes_reading(van, 1).await);
    }
    (topic, fleet.to_vec().try_into().unwrap(), others.to_vec().try_into().unwrap())
}

#[tokio::test]
async fn kafkas_producers_may_place_new_keys_beside_any_number_of_vans_that_number_their_readings() {
    let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    let (topic, fleet, others) = with_a_large_fleet(&old).await;
    let check = async |topic: &Topic, theirs: &str, key_seq| {
        assert_eq!(topic.claim(0, Some(theirs), ClaimStep::Take).await, SlotClaim::Granted, "nobody has it");
        assert!(!topic.takes_reading(theirs, 1).await, "a key is in two slots");
        for van in &fleet {
            let claim = topic.claim(0, Some(van), ClaimStep::Take).await;
            let hash = [topic.stream.hash.hash(van.as_bytes())];
            let by_hash = topic.writer.claim(&topic.stream, (0, &hash), ClaimStep::Take, PATIENCE).await;
            assert_eq!([claim, by_hash.unwrap()], [SlotClaim::Refused; 2], "a key is in two slots");
            assert!(topic.takes_reading(van, key_seq).await && topic.takes_native(van).await);
        }
    };
    check(&topic, &others[0], 2).await;
    old.reshard(&format!("split s {}", old.open()[0]["id"]));
    check(&topic, &others[1], 3).await;
    old.until_archived();
    old.kill_all().unwrap();
    new.up_with(&["--restore".into(), url]).unwrap();
    check(&Topic::of(&new).await, &others[2], 3).await;
}

#[tokio::test]
async fn kafkas_producers_cannot_shut_out_the_new_vans_of_a_large_fleet() {
    let cluster = TestCluster::running(1);
    let (topic, _, others) = with_a_large_fleet(&cluster).await;
    for (number, key) in others.iter().enumerate() {
        let is_granted = topic.claim(0, Some(key), ClaimStep::Take).await == SlotClaim::Granted;
        assert_eq!(is_granted, number < 8);
    }
    assert!(topic.takes_reading(&others[11], 1).await && !topic.takes_reading(&others[0], 1).await);
}

/// The command reads every topic, and `status` asks for it after a loss in any old one.
#[tokio::test]
async fn to_read_a_large_fleet_again_takes_no_key_from_kafkas_producers() {
    let cluster = TestCluster::running(1);
    let (topic, fleet, others) = with_a_large_fleet(&cluster).await;
    cluster.tidelog("upgrade --to 3").succeeds();
    assert_eq!(topic.claim(0, Some(&others[0]), ClaimStep::Take).await, SlotClaim::Granted, "nobody has it");
    assert_eq!(topic.claim(0, Some(&fleet[39]), ClaimStep::Take).await, SlotClaim::Refused);
}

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
#[should_panic(expected = "a key is in two slots")]
async fn known_issue_a_claim_is_revoked_though_the_native_records_expire_between_two_reads() {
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
async fn a_van_keeps_its_slot_when_its_number_has_expired() {
    let cluster = TestCluster::running(1);
    let (topic, fleet, _) = with_a_large_fleet(&cluster).await;
    cluster.tidelog("stream configure s --key-expiry 1s").succeeds();
    let deadline = tokio::time::Instant::now() + PATIENCE;
    while topic.client.admin().last_key_seq("s", &fleet[39]).await.unwrap().is_some() {
        assert!(tokio::time::Instant::now() < deadline, "it does not expire");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let claim = topic.claim(0, Some(&fleet[39]), ClaimStep::Take).await;
    assert_eq!(claim, SlotClaim::Refused, "a key is in two slots");
}

/// The store has the partition that the record is in, and not the one with the claim. It may have that one's parent.
#[tokio::test]
async fn a_key_keeps_its_slot_if_a_restore_loses_its_claim_and_not_its_record() {
    for has_parent in [true, false] {
        let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
        let url = format!("file://{}", old.folder().join("store").display());
        old.up_with(&["--object-store".into(), url.clone()]).unwrap();
        let topic = Topic::on(&old).await;
        let [theirs, ours, other] = topic.vans();
        let [home, landing] = [0, 1].map(|place| old.open()[place]["id"].clone());
        assert!(topic.takes_native(&ours).await);
        if has_parent {
            old.reshard(&format!("roll s {home}"));
        }
        assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
        topic.put_in_slot_1(&theirs, false).await.unwrap();
        old.reshard(&format!("roll s {landing}"));
        eventually("they are archived", || {
            let description = old.tidelog("stream describe s --lineage --json").json();
            let archived = description["partitions"].as_array()?.iter().filter(|it| it["archived"] == true);
            (archived.count() > usize::from(has_parent)).then_some(())
        });
        old.kill_all().unwrap();

        new.up_with(&["--restore".into(), url]).unwrap();
        let topic = Topic::of(&new).await;
        assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
        assert!(topic.takes_native(&ours).await && topic.takes_native(&other).await);
    }
}

pub async fn at_version_2() -> TestCluster {
    let mut cluster = TestCluster::planned(1);
    cluster.start(0).unwrap();
    let admin = Client::new(&cluster.addresses()).unwrap().admin().only(&cluster.addresses().as_str().into());
    let node = admin.identify().await.unwrap();
    admin
        .call(Request::Bootstrap(Bootstrap { version: Version(2), ..bootstrap_for(&[node]).unwrap() }))
        .await
        .unwrap();
    cluster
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

/// The store has a stray from before the upgrade, and not the partition in which the upgrade's read claimed it.
async fn restored_without_an_old_claim() -> ([TestCluster; 2], Topic, String) {
    let (mut old, mut new) = (at_version_2().await, TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [theirs] = topic.vans();
    topic.put_in_slot_1(&theirs, false).await.unwrap();
    old.tidelog("upgrade --to 3").succeeds();
    old.reshard(&format!("roll s {}", old.open()[1]["id"]));
    eventually("it is archived", || {
        let description = old.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });
    old.kill_all().unwrap();
    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    ([old, new], topic, theirs)
}

#[tokio::test]
async fn a_loss_in_a_topic_from_before_the_upgrade_is_warned_of_until_it_has_been_read_again() {
    let ([_old, cluster], topic, theirs) = restored_without_an_old_claim().await;
    let warns =
        async || topic.client.admin().status().await.unwrap().warnings.concat().contains("upgrade --to 3");
    assert!(warns().await);
    cluster.tidelog("upgrade --to 3").succeeds();
    assert!(!warns().await && !topic.takes_native(&theirs).await);
}

#[tokio::test]
async fn an_old_key_keeps_its_slot_if_a_restore_loses_its_claim() {
    let ([_old, cluster], topic, theirs) = restored_without_an_old_claim().await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    // Kafka's producers had the topic to themselves, so they are refused nothing.
    let [_, new, ours] = topic.vans();
    assert_eq!(topic.claim(0, Some(&new), ClaimStep::Take).await, SlotClaim::Granted);
    cluster.tidelog("upgrade --to 3").succeeds();
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&ours).await);
}

/// The record is in a file of version 2, which has no table, and the claim in the partition that followed it.
#[tokio::test]
async fn an_old_native_key_keeps_its_slot_if_a_restore_loses_its_claim() {
    let (mut old, mut new) = (at_version_2().await, TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [ours, also_ours, theirs] = topic.vans();
    assert!(topic.takes_native(&ours).await);
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    old.tidelog("upgrade --to 3").succeeds();
    // Only a catalogue from after the read can have this one.
    old.reshard(&format!("roll s {}", old.open()[1]["id"]));
    old.until_archived();
    old.kill_all().unwrap();

    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    for step in [ClaimStep::Ask, ClaimStep::Take] {
        assert_eq!(topic.claim(0, Some(&ours), step).await, SlotClaim::Refused, "a key is in two slots");
    }
    assert!(topic.takes_native(&also_ours).await);
    new.tidelog("upgrade --to 3").succeeds();
    assert_eq!(topic.claim(0, Some(&ours), ClaimStep::Take).await, SlotClaim::Refused);
    assert_eq!(topic.claim(0, Some(&theirs), ClaimStep::Take).await, SlotClaim::Granted);
}

/// Some of its claims may have gone to partitions that are lost.
#[tokio::test]
async fn a_read_that_began_before_a_loss_does_not_end_the_doubt() {
    let ([_old, _new], topic, theirs) = restored_without_an_old_claim().await;
    let writers = Writers { has_native: false, has_strays: true };
    let late = AdminChange::OldKeysClaimed(topic.stream.id, 1000, writers);
    topic.client.admin().call(Request::Admin(AdminRequest::Change(Nonce(1), late, None))).await.unwrap();
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
}

/// Kills the only node that has slot 0, gives that partition up, and starts the node again.
fn lose_slot_0(cluster: &mut TestCluster) {
    let home = cluster.open()[0].clone();
    let node = cluster.nodes_named(&home["replicas"])[0];
    cluster.kill(node).unwrap();
    let force = format!("partition force-seal s {} --accept-loss", home["id"]);
    eventually("it is sealed", || (cluster.tidelog(&force).run().code == Some(0)).then_some(()));
    cluster.start(node).unwrap();
}

/// The gateway has yet to hear of the seal, or was paused with the batch in hand.
#[tokio::test]
async fn a_stray_is_refused_if_a_forced_seal_has_lost_its_claim() {
    let mut cluster = TestCluster::running(3);
    let topic = Topic::on(&cluster).await;
    let [van, other, new] = topic.vans();
    assert!(topic.takes_native(&other).await);
    let batch = topic.claimed_batch(&van).await;
    lose_slot_0(&mut cluster);
    assert!(topic.takes_native(&van).await);
    let put = async |batch| topic.writer.append(&topic.stream, batch, None, PATIENCE).await;
    assert_eq!(put(batch).await, Err(AppendError::Unclaimed), "a key is in two slots");
    assert_eq!(put(topic.claimed_batch(&new).await).await, Ok(0));
}

/// The seal's heir has no records, so the restore's reads the tables from before the seal too.
#[tokio::test]
async fn a_claim_that_a_forced_seal_has_lost_is_gathered_after_a_restore_that_loses_nothing() {
    let (mut old, mut new) = (TestCluster::running(3), TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    let topic = Topic::on(&old).await;
    let [theirs, ours] = topic.vans();
    assert!(topic.takes_native(&ours).await);
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    old.until_archived();
    assert_eq!(
        topic.writer.append(&topic.stream, topic.claimed_batch(&theirs).await, None, PATIENCE).await,
        Ok(0)
    );
    lose_slot_0(&mut old);
    old.until_archived();
    old.expect_healthy();
    old.kill_all().unwrap();
    old.nodes().iter().for_each(|node| drop(tidelog(&format!("salvage {}", node.dir.display())).succeeds()));

    new.up_with(&["--restore".into(), url]).unwrap();
    let topic = Topic::of(&new).await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    assert!(topic.takes_native(&ours).await);
}

/// One that is cut off can go on answering after a forced seal.
#[tokio::test]
async fn a_partition_that_is_known_to_be_sealed_grants_no_claim() {
    let cluster = TestCluster::running(1);
    let topic = Topic::on(&cluster).await;
    let [van] = topic.vans();
    let key = (topic.stream.hash.hash(van.as_bytes()), van.as_bytes());
    let home = topic.client.admin().describe("s", false).await.unwrap().partitions[0].partition.id;
    let claim = |home| topic.writer.claim_from(home, &topic.stream, (0, &[key]), ClaimStep::Take, PATIENCE);
    assert_eq!(claim(PartitionId(home.0 + 2)).await, Err(AppendError::Unclaimed));
    assert_eq!(claim(home).await, Ok(SlotClaim::Granted));
}

/// It cannot know that the other has none of its keys.
#[tokio::test]
#[should_panic(expected = "it waits for another partition")]
async fn known_issue_a_partition_that_follows_a_loss_takes_native_writes_while_another_is_down() {
    let mut cluster = TestCluster::running(3);
    let topic = Topic::on(&cluster).await;
    let [van] = topic.vans();
    lose_slot_0(&mut cluster);
    let other = eventually("they are on two nodes", || {
        let open = cluster.open();
        let nodes = [0, 1].map(|place| cluster.nodes_named(&open[place]["replicas"])[0]);
        if nodes[0] == nodes[1] {
            cluster.reshard(&format!("roll s {}", open[0]["id"]));
        }
        (nodes[0] != nodes[1]).then_some(nodes[1])
    });
    cluster.kill(other).unwrap();
    let mut write = Box::pin(topic.takes_native(&van));
    let in_time = tokio::time::timeout(Duration::from_secs(5), &mut write).await;
    cluster.start(other).unwrap();
    assert!(in_time.is_ok() || write.await);
    assert!(in_time.is_ok(), "it waits for another partition");
}
