//! What a slot says of a batch that may or may not be new, when it is told not to guess.

use tidelog_client::{AppendError, Client, Sequence, SlotBatch};
use tidelog_protocol::wire::{Caution, Times};
use tidelog_protocol::{KeyHash, Record, Timestamp};

use crate::support::{PATIENCE, TestCluster, eventually};

#[tokio::test]
async fn a_cautious_batch_is_neither_dropped_nor_doubled_by_a_guess() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --slots 1 --replicas 1").succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let (topic, writer) = (client.admin().stream("s").await.unwrap(), client.slot_writer());
    let producer = writer.producer_id().await.unwrap();
    let send = |(value, time): (&str, u64), epoch, caution| {
        let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), 0).unwrap();
        let record = Record::new(KeyHash(0), b"van", value.as_bytes());
        batch.push(Record { created_at: Some(Timestamp(time)), ..record }).unwrap();
        batch.caution = caution;
        writer.append(&topic, batch, Some(Sequence { producer, epoch, first: 0 }), PATIENCE)
    };
    let first_try = Caution { doubts_new_epochs: true, may_be_given_up: true, times: Times::Unknown };
    let second_try = |times| Caution { may_be_given_up: false, times, ..first_try };

    assert_eq!(send(("parked", 1), 0, first_try).await, Ok(0));
    // The child must know the times too.
    cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]));
    assert_eq!(send(("parked", 1), 0, first_try).await, Ok(0));
    assert_eq!(send(("moving", 1), 0, first_try).await, Err(AppendError::Contested));
    assert_eq!(send(("parked", 2), 0, second_try(Times::Unknown)).await, Err(AppendError::Contested));
    assert_eq!(send(("parked", 3), 0, second_try(Times::Afresh)).await, Ok(0));
    assert_eq!(send(("parked", 2), 0, second_try(Times::Own)).await, Ok(1));
    assert_eq!(send(("parked", 2), 1, first_try).await, Err(AppendError::MayBeStored));
    assert_eq!(send(("parked", 4), 1, first_try).await, Ok(2));
}

/// Its answer is lost with the cluster, so its producer sends it again.
#[tokio::test]
#[should_panic(expected = "a reader gets it twice")]
async fn known_issue_a_batch_that_was_read_and_then_lost_is_not_stored_again() {
    let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
    let url = format!("file://{}", old.folder().join("store").display());
    old.up_with(&["--object-store".into(), url.clone()]).unwrap();
    old.tidelog("stream create s --slots 1 --replicas 1").succeeds();
    let producer = Client::new(&old.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
    let send = async |cluster: &TestCluster, first: u32| {
        let client = Client::new(&cluster.addresses()).unwrap();
        let (topic, writer) = (client.admin().stream("s").await.unwrap(), client.slot_writer());
        let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), 0).unwrap();
        batch.push(Record::new(KeyHash(0), b"van", format!("reading {first}").as_bytes())).unwrap();
        writer.append(&topic, batch, Some(Sequence { producer, epoch: 0, first }), PATIENCE).await
    };
    send(&old, 0).await.unwrap();
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    eventually("it is archived", || {
        let description = old.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });
    send(&old, 1).await.unwrap();
    assert!(old.tidelog("consume s --until-end").run().stdout.concat().contains("reading 1"));
    old.kill_all().unwrap();

    new.up_with(&["--restore".into(), url]).unwrap();
    assert!(send(&new, 1).await.is_err(), "a reader gets it twice");
}
