//! What a slot says of a batch that may or may not be new, when it is told not to guess.

use std::time::{SystemTime, UNIX_EPOCH};

use tidelog_client::{AppendError, Client, Sequence, SlotBatch};
use tidelog_protocol::wire::{Caution, Times};
use tidelog_protocol::{KeyHash, Record, Timestamp};

use crate::slot_claims::{Sample, start_and_read};
use crate::support::habits::RENUMBERING;
use crate::support::{PATIENCE, TestCluster, eventually, tidelog};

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
    let first_try = Caution {
        may_repeat_old_epoch: true,
        may_be_given_up: true,
        times: Times::Unknown,
        habits: RENUMBERING,
        ..Caution::default()
    };
    let second_try = Caution { may_be_given_up: false, follows_a_contest: true, ..first_try };

    assert_eq!(send(("parked", 1), 0, first_try).await, Ok(0));
    // The child must know the times too.
    cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]));
    assert_eq!(send(("parked", 1), 0, first_try).await, Ok(0));
    assert_eq!(send(("moving", 1), 0, first_try).await, Err(AppendError::Contested));
    assert_eq!(send(("parked", 2), 0, second_try).await, Err(AppendError::MayBeStored));
    assert_eq!(send(("parked", 2), 0, Caution { repeats_a_failure: true, ..second_try }).await, Ok(1));
    assert_eq!(send(("parked", 2), 1, first_try).await, Err(AppendError::MayBeStored));
    assert_eq!(send(("parked", 4), 1, first_try).await, Ok(2));
    // Refusals do not wear its doubt out, since they may be lost. Only a caller that knows them to be heard ends it.
    for epoch in (50..116).flat_map(|epoch| [epoch; 2]) {
        assert_eq!(send(("parked", 4), epoch, first_try).await, Err(AppendError::MayBeStored));
    }
    assert_eq!(send(("parked", 4), 116, Caution { may_repeat_old_epoch: false, ..first_try }).await, Ok(3));
    assert_eq!(send(("parked", 4), 117, first_try).await, Err(AppendError::MayBeStored));
}

/// A producer whose first reading is in the store, and whose second was read and then lost with the cluster.
struct Survivor {
    id: u64,
    old: TestCluster,
    new: TestCluster,
}

const LONG_AGO: Timestamp = Timestamp(1);
const FAR_AHEAD: Timestamp = Timestamp(1 << 60);

fn now() -> Timestamp {
    Timestamp(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64)
}

async fn send(
    cluster: &TestCluster,
    sequence: (u64, u16, u32),
    record: (u32, Timestamp),
) -> Result<u64, AppendError> {
    send_with(Times::default(), cluster, sequence, record).await
}

async fn send_with(
    times: Times,
    cluster: &TestCluster,
    (producer, epoch, first): (u64, u16, u32),
    (reading, made_at): (u32, Timestamp),
) -> Result<u64, AppendError> {
    let client = Client::new(&cluster.addresses()).unwrap();
    let (topic, value) = (client.admin().stream("s").await.unwrap(), format!("reading {reading}"));
    let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), 0).unwrap();
    batch
        .push(Record { created_at: Some(made_at), ..Record::new(KeyHash(0), b"van", value.as_bytes()) })
        .unwrap();
    batch.caution.times = times;
    client.slot_writer().append(&topic, batch, Some(Sequence { producer, epoch, first }), PATIENCE).await
}

impl Survivor {
    async fn whose_clock_says(made_at: Timestamp) -> Self {
        Self::in_slots(1, made_at).await
    }

    async fn in_slots(slots: u32, made_at: Timestamp) -> Self {
        let (mut old, mut new) = (TestCluster::planned(1), TestCluster::planned(1));
        let url = format!("file://{}", old.folder().join("store").display());
        old.up_with(&["--object-store".into(), url.clone()]).unwrap();
        old.tidelog(&format!("stream create s --slots {slots} --partitions 1 --replicas 1")).succeeds();
        let id = Client::new(&old.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
        send(&old, (id, 0, 0), (0, made_at)).await.unwrap();
        old.reshard(&format!("roll s {}", old.open()[0]["id"]));
        eventually("it is archived", || {
            let description = old.tidelog("stream describe s --lineage --json").json();
            description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
        });
        send(&old, (id, 0, 1), (1, made_at)).await.unwrap();
        assert!(old.tidelog("consume s --until-end").run().stdout.concat().contains("reading 1"));
        old.kill_all().unwrap();
        new.up_with(&["--restore".into(), url]).unwrap();
        Self { id, old, new }
    }
}

#[tokio::test]
async fn a_batch_that_may_have_been_read_and_then_lost_is_not_stored_again() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(LONG_AGO).await;
    assert_eq!(send(&new, (id, 0, 1), (1, LONG_AGO)).await, Err(AppendError::MayBeStored));
    new.reshard(&format!("roll s {}", new.open()[0]["id"]));
    // Each failure raises the epoch. Only five can have been in flight.
    for n in 1..=5 {
        assert_eq!(send(&new, (id, n, 0), (n.into(), LONG_AGO)).await, Err(AppendError::MayBeStored));
    }
    for first in 0..2 {
        send(&new, (id, 6, first), (6 + first, LONG_AGO)).await.unwrap();
    }
}

#[tokio::test]
async fn a_batch_or_a_producer_from_after_a_loss_is_not_doubted() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(LONG_AGO).await;
    send(&new, (id, 0, 2), (2, now())).await.unwrap();
    send(&new, (id, 0, 3), (3, LONG_AGO)).await.unwrap();
    let newcomer = Client::new(&new.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
    send(&new, (newcomer, 0, 0), (0, LONG_AGO)).await.unwrap();
}

#[tokio::test]
async fn a_salvage_that_loses_nothing_raises_no_new_doubt_of_an_older_loss() {
    let Survivor { id, mut new, old } = Survivor::whose_clock_says(LONG_AGO).await;
    let writer = Client::new(&new.addresses()).unwrap().slot_writer();
    let (newcomer, idler) = (writer.producer_id().await.unwrap(), writer.producer_id().await.unwrap());
    send(&new, (id, 0, 2), (2, now())).await.unwrap();
    send(&new, (newcomer, 0, 0), (0, now())).await.unwrap();
    let third = salvaged(&mut new, &old);
    for sequence in [(id, 0, 3), (newcomer, 0, 1), (idler, 0, 0)] {
        send_with(Times::Unknown, &third, sequence, (3, now())).await.unwrap();
    }
}

#[tokio::test]
async fn a_salvage_that_loses_nothing_ends_no_doubt_of_an_older_loss() {
    let Survivor { id, mut new, old } = Survivor::whose_clock_says(LONG_AGO).await;
    let newcomer = Client::new(&new.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
    send(&new, (newcomer, 0, 0), (0, now())).await.unwrap();
    let third = salvaged(&mut new, &old);
    assert_eq!(send(&third, (id, 0, 1), (1, LONG_AGO)).await, Err(AppendError::MayBeStored));
}

#[tokio::test]
async fn a_second_loss_raises_new_doubt_of_those_that_got_past_the_first() {
    let Survivor { id, mut new, old } = Survivor::whose_clock_says(LONG_AGO).await;
    let writer = Client::new(&new.addresses()).unwrap().slot_writer();
    let (newcomer, idler) = (writer.producer_id().await.unwrap(), writer.producer_id().await.unwrap());
    send(&new, (id, 0, 2), (2, now())).await.unwrap();
    send(&new, (newcomer, 0, 0), (0, now())).await.unwrap();
    let mut third = salvaged(&mut new, &old);
    let latest = Client::new(&third.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
    let lost = [(id, 0, 3), (newcomer, 0, 1), (idler, 0, 0), (latest, 0, 0)];
    for sequence in lost {
        send_with(Times::Unknown, &third, sequence, (3, now())).await.unwrap();
    }
    third.kill_all().unwrap();
    let fourth = restored(&old);
    for sequence in lost {
        let retry = send_with(Times::Unknown, &fourth, sequence, (3, now())).await;
        assert_eq!(retry, Err(AppendError::MayBeStored), "{sequence:?}");
    }
}

#[tokio::test]
async fn a_salvaged_batch_of_version_2_is_known_under_a_later_epoch() {
    let Sample { cluster: old, url, number: producer } = Sample::named("idempotent-batch");
    tidelog(&format!("salvage {} --object-store {url}", old.nodes()[0].dir.display())).succeeds();
    expect_the_old_batch_to_be_known(&restored(&old), producer).await;
}

#[tokio::test]
async fn a_batch_of_version_2_is_known_under_a_later_epoch_after_the_migration() {
    let Sample { mut cluster, number: producer, .. } = Sample::named("idempotent-batch");
    start_and_read(&mut cluster);
    expect_the_old_batch_to_be_known(&cluster, producer).await;
}

async fn expect_the_old_batch_to_be_known(cluster: &TestCluster, producer: u64) {
    let send = async |epoch, value: &str| {
        let client = Client::new(&cluster.addresses()).unwrap();
        let topic = client.admin().stream_afresh("s").await.unwrap();
        let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), 0).unwrap();
        batch
            .push(Record { created_at: Some(LONG_AGO), ..Record::new(KeyHash(0), b"van", value.as_bytes()) })
            .unwrap();
        batch.caution.may_repeat_old_epoch = true;
        client
            .slot_writer()
            .append(&topic, batch, Some(Sequence { producer, epoch, first: 0 }), PATIENCE)
            .await
    };
    assert_eq!(send(0, "parked").await, Ok(0));
    assert_eq!(send(1, "parked").await, Err(AppendError::MayBeStored));
    send(2, "moving").await.unwrap();
}

fn salvaged(cluster: &mut TestCluster, with_the_store: &TestCluster) -> TestCluster {
    cluster.kill_all().unwrap();
    tidelog(&format!("salvage {}", cluster.nodes()[0].dir.display())).succeeds();
    restored(with_the_store)
}

fn restored(with_the_store: &TestCluster) -> TestCluster {
    let (mut next, store) = (TestCluster::planned(1), with_the_store.folder().join("store"));
    next.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    next
}

#[tokio::test]
async fn a_producer_of_old_records_gets_past_a_loss_while_its_partition_rolls() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(LONG_AGO).await;
    for n in 1..=5 {
        // The second time, its refusal was lost.
        for _ in 0..2 {
            assert_eq!(send(&new, (id, n, 0), (n.into(), LONG_AGO)).await, Err(AppendError::MayBeStored));
            new.reshard(&format!("roll s {}", new.open()[0]["id"]));
        }
    }
    send(&new, (id, 6, 0), (6, LONG_AGO)).await.unwrap();
}

#[tokio::test]
async fn a_producer_of_old_records_gets_past_a_loss_through_a_split_a_merge_and_a_new_leader() {
    let Survivor { id, mut new, old } = Survivor::in_slots(2, LONG_AGO).await;
    for n in 1..=5 {
        assert_eq!(send(&new, (id, n, 0), (n.into(), LONG_AGO)).await, Err(AppendError::MayBeStored));
        let ids: Vec<_> = new.open().iter().map(|it| it["id"].to_string()).collect();
        let verb = if ids.len() == 1 { "split" } else { "merge" };
        if n < 5 {
            assert_eq!(new.reshard(&format!("{verb} s {}", ids.join(" ")))["outcome"], "done");
        }
    }
    // A refusal does not wait for its entry, but a later record does.
    let newcomer = Client::new(&new.addresses()).unwrap().slot_writer().producer_id().await.unwrap();
    send(&new, (newcomer, 0, 0), (0, LONG_AGO)).await.unwrap();
    new.kill_all().unwrap();
    new.up_with(&["--object-store".into(), format!("file://{}", old.folder().join("store").display())])
        .unwrap();
    assert_eq!(send(&new, (id, 5, 0), (5, LONG_AGO)).await, Err(AppendError::MayBeStored));
    send(&new, (id, 6, 0), (6, LONG_AGO)).await.unwrap();
}

/// They look like one batch whose refusals are lost, but for their epochs.
#[tokio::test]
async fn a_producer_of_old_records_that_are_all_alike_gets_past_a_loss_while_its_partition_rolls() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(LONG_AGO).await;
    for n in 1..=16 {
        assert_eq!(send(&new, (id, n, 0), (2, LONG_AGO)).await, Err(AppendError::MayBeStored));
        if n % 4 == 0 {
            new.reshard(&format!("roll s {}", new.open()[0]["id"]));
        }
    }
    send(&new, (id, 17, 0), (2, LONG_AGO)).await.unwrap();
}

#[tokio::test]
async fn a_batch_that_was_read_and_then_lost_is_not_stored_again_though_its_clock_is_ahead() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(FAR_AHEAD).await;
    assert_eq!(send(&new, (id, 0, 1), (1, FAR_AHEAD)).await, Err(AppendError::MayBeStored));
}

/// As a renumbering producer's are. It keeps its epoch, and gives a failed batch's numbers to the next.
#[tokio::test]
async fn a_batch_that_was_read_and_then_lost_is_not_stored_again_though_its_times_are_set_afresh() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(now()).await;
    for reading in [1; 6].into_iter().chain(2..=5) {
        let answer = send_with(Times::Unknown, &new, (id, 0, 1), (reading, now())).await;
        assert_eq!(answer, Err(AppendError::MayBeStored));
    }
    send_with(Times::Unknown, &new, (id, 0, 1), (6, now())).await.unwrap();
}

/// Its gateway has outlived the loss, and remembers the contest.
#[tokio::test]
async fn a_batch_that_was_contested_and_read_and_then_lost_is_not_stored_again() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(now()).await;
    for times in [Times::Restamped, Times::Unknown].repeat(4) {
        assert_eq!(send_with(times, &new, (id, 0, 1), (1, now())).await, Err(AppendError::MayBeStored));
    }
}

/// So it looks if its row is lost and its clock is ahead by as long as the outage has lasted, or if a client that is not known to has set its times afresh.
#[tokio::test]
#[should_panic(expected = "a reader gets it twice")]
async fn known_issue_a_batch_that_was_read_and_then_lost_is_not_stored_again_whatever_its_times() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(now()).await;
    assert!(send(&new, (id, 0, 1), (1, now())).await.is_err(), "a reader gets it twice");
}

/// A producer may retry concurrent sends in any order, or cut a retry into many batches.
#[tokio::test]
#[should_panic(expected = "a reader gets it twice")]
async fn known_issue_a_lost_batch_with_new_times_is_not_stored_again_behind_five_others() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(now()).await;
    for reading in 2..=6 {
        let answer = send_with(Times::Unknown, &new, (id, 0, 1), (reading, now())).await;
        assert_eq!(answer, Err(AppendError::MayBeStored));
    }
    assert!(send_with(Times::Unknown, &new, (id, 0, 1), (1, now())).await.is_err(), "a reader gets it twice");
}

/// Its second reading was stored, read and acknowledged before the loss. The third is just like it, and is new.
#[tokio::test]
#[should_panic(expected = "a new batch fails")]
async fn known_issue_a_new_batch_that_is_just_like_a_lost_one_is_stored() {
    let Survivor { id, new, old: _store } = Survivor::whose_clock_says(LONG_AGO).await;
    assert!(send(&new, (id, 0, 2), (1, LONG_AGO)).await.is_ok(), "a new batch fails");
}
