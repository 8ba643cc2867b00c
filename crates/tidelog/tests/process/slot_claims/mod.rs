//! Native producers, and Kafka producers that place keys in their own way, never share a key.

mod losses;
mod upgrades;

use std::time::Duration;

use tidelog_client::{AppendError, Client, Outcome, SlotBatch, SlotClaim, SlotWriter, Write};
use tidelog_protocol::wire::{AdminChange, AdminRequest, ClaimStep, Nonce, Request, Reshard, Writers};
use tidelog_protocol::{KeyHash, PartitionId, Record, Stream, Timestamp};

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

/// A node does so after a loss in any old topic.
#[tokio::test]
async fn to_read_a_large_fleet_again_takes_no_key_from_kafkas_producers() {
    let cluster = TestCluster::running(1);
    let (topic, fleet, others) = with_a_large_fleet(&cluster).await;
    topic.client.claim_old_keys("s").await.unwrap();
    assert_eq!(topic.claim(0, Some(&others[0]), ClaimStep::Take).await, SlotClaim::Granted, "nobody has it");
    assert_eq!(topic.claim(0, Some(&fleet[39]), ClaimStep::Take).await, SlotClaim::Refused);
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

/// One of the samples in `tests/golden/topics`, whose README says what each holds.
pub struct Sample {
    /// Its node is not running. It has the sample's folder, if that has one.
    pub cluster: TestCluster,
    /// Where the sample's store is, if it has one.
    pub url: String,
    /// An epoch or a producer's id, if the README names one.
    pub number: u64,
}

impl Sample {
    pub fn named(name: &str) -> Self {
        let archive = format!("{}/../../tests/golden/topics/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let mut cluster = TestCluster::planned(1);
        let top = cluster.folder().to_owned();
        assert!(
            std::process::Command::new("tar")
                .args(["-xzf", &archive, "-C"])
                .arg(&top)
                .status()
                .unwrap()
                .success()
        );
        let node = &mut cluster.nodes_mut()[0];
        node.dir = top.join("folder");
        if node.dir.exists() {
            let mut disk = tidelog_storage::RealDisk::open(&node.dir).unwrap();
            disk.count_writes_in(&top.join("run")).unwrap();
            tidelog_storage::disguise_copy(std::sync::Arc::new(disk)).unwrap();
        }
        // The machine would remember this node's writes from another test, and rightly take the folder for old.
        node.flags.extend(["--run-dir".into(), top.join("run").display().to_string()]);
        let number = std::fs::read_to_string(top.join("number")).unwrap().parse().unwrap();
        Self { cluster, url: format!("file://{}", top.join("store").display()), number }
    }
}

const SKIP_READS: &str = "--skip-topic-reads";

/// A node that reads no topic by itself.
pub fn without_reads() -> TestCluster {
    let mut cluster = TestCluster::planned(1);
    cluster.nodes_mut()[0].flags.push(SKIP_READS.into());
    cluster
}

/// Starts a node, or starts it again, and waits until it has read its topics.
pub fn start_and_read(cluster: &mut TestCluster) {
    cluster.kill_all().unwrap();
    cluster.nodes_mut()[0].flags.retain(|it| it != SKIP_READS);
    cluster.start(0).unwrap();
    cluster.tidelog("upgrade --to 6").succeeds();
}

/// What a node's own read does. It gives the count of keys that are in two slots.
pub async fn read_old_keys(cluster: &TestCluster) -> Result<usize, tidelog_client::Error> {
    Client::new(&cluster.addresses()).unwrap().claim_old_keys("s").await
}

/// A node that has restored the store of this sample, and reads no topic by itself. The sample must outlive it.
async fn restored(name: &str) -> (Sample, TestCluster, Topic) {
    let (sample, mut new) = (Sample::named(name), without_reads());
    new.up_with(&["--restore".into(), sample.url.clone()]).unwrap();
    let topic = Topic::of(&new).await;
    (sample, new, topic)
}
