//! Claims that a forced seal or a restore has lost.

use super::*;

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

/// The store has a stray from before the upgrade, and not the partition in which the upgrade's read claimed it.
async fn restored_without_an_old_claim() -> ([TestCluster; 2], Topic, String) {
    let (sample, new, topic) = restored("store-stray-without-its-claim").await;
    let [theirs] = topic.vans();
    ([sample.cluster, new], topic, theirs)
}

#[tokio::test]
async fn a_loss_in_a_topic_from_before_the_upgrade_is_warned_of_until_it_has_been_read_again() {
    let ([_old, mut cluster], topic, theirs) = restored_without_an_old_claim().await;
    let warns = async || {
        topic
            .client
            .admin()
            .status()
            .await
            .unwrap()
            .warnings
            .concat()
            .contains("has read its old records again")
    };
    assert!(warns().await);
    start_and_read(&mut cluster);
    assert!(!warns().await && !topic.takes_native(&theirs).await);
}

#[tokio::test]
async fn an_old_key_keeps_its_slot_if_a_restore_loses_its_claim() {
    let ([_old, mut cluster], topic, theirs) = restored_without_an_old_claim().await;
    assert!(!topic.takes_native(&theirs).await, "a key is in two slots");
    // Kafka's producers had the topic to themselves, so they are refused nothing.
    let [_, new, ours] = topic.vans();
    assert_eq!(topic.claim(0, Some(&new), ClaimStep::Take).await, SlotClaim::Granted);
    start_and_read(&mut cluster);
    assert!(!topic.takes_native(&theirs).await && topic.takes_native(&ours).await);
}

/// The record is in a file of version 2, which has no table, and the claim in the partition that followed it.
#[tokio::test]
async fn an_old_native_key_keeps_its_slot_if_a_restore_loses_its_claim() {
    let (_sample, mut new, topic) = restored("store-key-without-its-claim").await;
    let [ours, also_ours, theirs] = topic.vans();
    for step in [ClaimStep::Ask, ClaimStep::Take] {
        assert_eq!(topic.claim(0, Some(&ours), step).await, SlotClaim::Refused, "a key is in two slots");
    }
    assert!(topic.takes_native(&also_ours).await);
    start_and_read(&mut new);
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
