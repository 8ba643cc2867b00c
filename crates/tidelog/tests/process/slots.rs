//! A topic's slots, written and read as the Kafka listener does, beside native clients.

use std::time::Duration;

use tidelog_client::{
    AppendError, Client, Fetch, FetchError, Mark, ReaderMemory, Sequence, SlotBatch, SlotReader, SlotWriter,
    Write,
};
use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{KeyHash, MAX_VALUE_BYTES, Record, Stream};

use crate::support::{PATIENCE, TestCluster};

const SLOTS: u32 = 12;
const ROUNDS: u32 = 6;
const BATCH: u32 = 200;

fn append(writer: &SlotWriter, topic: &Stream, slot: u32, sequence: Sequence) -> tidelog_client::Appending {
    let mut batch = SlotBatch::new(topic.hash.slots().unwrap(), slot).unwrap();
    for number in sequence.first..sequence.first + BATCH {
        batch.push(Record::new(KeyHash(0), b"van", &number.to_le_bytes())).unwrap();
    }
    writer.append(topic, batch, Some(sequence), PATIENCE)
}

/// The slot offset and the value of the first record that a fetch gives.
async fn first_at(reader: &SlotReader, slot: u32, offset: u64) -> Result<(Option<u64>, Vec<u8>), FetchError> {
    let fetched = reader.fetch(&[Fetch { slot, offset, max_bytes: 1 }], 1, PATIENCE).await.remove(0)?;
    Ok(fetched.iter().next().map(|it| (it.record.slot_offset, it.record.value.to_vec())).unwrap())
}

#[tokio::test]
async fn offsets_are_dense_and_repeats_are_known_through_reshards_and_a_kill() {
    let mut cluster = TestCluster::running(3);
    cluster.tidelog("stream create s --slots 2 --partitions 3").fails(1, "2 slots cannot have 3 partitions");
    cluster.tidelog(&format!("stream create s --slots {SLOTS} --partitions 2")).succeeds();
    cluster.tidelog("partition split s 1 --at 1234").fails(1, "only between slots");
    let client = Client::new(&cluster.addresses()).unwrap();
    let (admin, writer) = (client.admin(), client.slot_writer());
    let (topic, producer) = (admin.stream("s").await.unwrap(), writer.producer_id().await.unwrap());
    let sequence = |round| Sequence { producer, epoch: 0, first: round * BATCH };
    assert_eq!(append(&writer, &topic, 0, sequence(1)).await, Err(AppendError::Gap));

    for round in 0..ROUNDS {
        let sent: Vec<_> = (0..SLOTS).map(|slot| append(&writer, &topic, slot, sequence(round))).collect();
        let open = admin.describe("s", false).await.unwrap().partitions;
        let [left, right] = [0, 1].map(|n| open[n].partition.id);
        match round {
            0 | 1 => drop(admin.reshard("s", Reshard::Split(left, None)).await),
            2 => drop(admin.reshard("s", Reshard::Merge(left, right)).await),
            3 => {
                let (_, leader) = cluster.led(0);
                cluster.kill(leader).unwrap();
            }
            _ => {}
        }
        let repeats = (0..SLOTS).map(|slot| append(&writer, &topic, slot, sequence(round)));
        for appending in sent.into_iter().chain(repeats) {
            assert_eq!(appending.await, Ok((round * BATCH).into()));
        }
    }
    assert!(admin.describe("s", true).await.unwrap().partitions.len() > 2);

    let (reader, end) =
        (client.slot_reader(&topic, ReaderMemory::new(16 << 20)).unwrap(), u64::from(ROUNDS * BATCH));
    let mut fetches: Vec<_> = (0..SLOTS).map(|slot| Fetch { slot, offset: 0, max_bytes: 1 << 20 }).collect();
    while fetches.iter().any(|fetch| fetch.offset < end) {
        let answers = reader.fetch(&fetches, 1 << 20, PATIENCE).await;
        for (fetch, fetched) in fetches.iter_mut().zip(answers) {
            for saved in fetched.unwrap().iter() {
                let expected = (fetch.offset as u32).to_le_bytes();
                assert_eq!(
                    (saved.record.slot_offset, saved.record.value),
                    (Some(fetch.offset), &expected[..])
                );
                fetch.offset += 1;
            }
        }
    }
    for offset in [777, 1, end - 1, 400] {
        let expected = (Some(offset), (offset as u32).to_le_bytes().to_vec());
        assert_eq!(first_at(&reader, 5, offset).await, Ok(expected));
    }
    assert_eq!(first_at(&reader, 5, end + 1).await, Err(FetchError::OutOfRange));

    let slot = topic.hash.slots().unwrap().of_key(b"native");
    assert!(
        reader.fetch(&[Fetch { slot, offset: end, max_bytes: 1 }], 1, Duration::from_millis(50)).await[0]
            .is_ok()
    );
    assert!(client.producer("s").await.unwrap().send(Write::new("native", "too")).await.await.is_saved());
    assert_eq!(first_at(&reader, slot, end).await, Ok((Some(end), b"too".to_vec())));
    let found = reader.offsets(&[(slot, Mark::Earliest), (slot, Mark::Latest)]).await;
    assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.unwrap().offset)), [0, end + 1]);
}

#[tokio::test]
async fn readers_that_have_too_little_memory_between_them_miss_nothing() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --slots 1 --partitions 1 --replicas 1").succeeds();
    let value = |offset: u64| offset.to_string().repeat(MAX_VALUE_BYTES);
    cluster
        .tidelog("produce s")
        .input((0..4).map(|it| format!("van {}\n", value(it))).collect::<String>())
        .succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let (topic, memory) =
        (client.admin().stream("s").await.unwrap(), ReaderMemory::shared(3 * MAX_VALUE_BYTES));
    let read_all = async |_| {
        let reader = client.slot_reader(&topic, memory.part(64 << 10)).unwrap();
        for offset in 0..4 {
            assert!(first_at(&reader, 0, offset).await == Ok((Some(offset), value(offset).into())));
        }
    };
    futures_util::future::join_all((0..8).map(read_all)).await;
}

#[tokio::test]
async fn an_offset_is_not_called_out_of_range_by_an_answer_from_before_the_consumer_paused() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --slots 1 --replicas 1").succeeds();
    let client = Client::new(&cluster.addresses()).unwrap();
    let (topic, writer) = (client.admin().stream("s").await.unwrap(), client.slot_writer());
    let reader = client.slot_reader(&topic, ReaderMemory::new(1 << 20)).unwrap();
    reader.wait(&[Fetch { slot: 0, offset: 5, max_bytes: 1 }]).await;
    reader.fetch(&[], 1, Duration::ZERO).await;
    let sequence = Sequence { producer: writer.producer_id().await.unwrap(), epoch: 0, first: 0 };
    append(&writer, &topic, 0, sequence).await.unwrap();
    assert_eq!(first_at(&reader, 0, 5).await, Ok((Some(5), 5u32.to_le_bytes().to_vec())));
}

#[tokio::test]
async fn a_producer_gets_an_id_of_its_own_without_the_metadata_group() {
    let mut cluster = TestCluster::running(3);
    let writer = Client::new(&cluster.addresses()).unwrap().slot_writer();
    // Fresh ones come one at a time, so a gap is the spares.
    let mut given = vec![writer.producer_id().await.unwrap()];
    while given.is_sorted_by(|one, next| next - one < 100) {
        writer.keep_spare_ids();
        given.push(writer.producer_id().await.unwrap());
    }
    given.push(writer.producer_id().await.unwrap());
    (1..3).for_each(|node| cluster.kill(node).unwrap());
    for id in futures_util::future::try_join_all((0..3000).map(|_| writer.producer_id())).await.unwrap() {
        assert!(!given.contains(&id));
        given.push(id);
    }
}

#[tokio::test]
async fn a_producer_gets_no_id_that_was_left_by_callers_who_gave_up() {
    use futures_util::FutureExt;

    let cluster = TestCluster::running(1);
    let [writer, other] = [(); 2].map(|()| Client::new(&cluster.addresses()).unwrap().slot_writer());
    _ = futures_util::future::join_all((0..20).map(|_| writer.producer_id())).now_or_never();
    writer.producer_id().await.unwrap();
    let earlier = other.producer_id().await.unwrap();
    assert!(writer.producer_id().await.unwrap() > earlier);
}

/// Its node has had no such client, and so has no spares.
#[tokio::test]
#[should_panic(expected = "it waits for the metadata group")]
async fn known_issue_a_producer_gets_no_id_without_the_metadata_group_or_spares() {
    let mut cluster = TestCluster::running(3);
    (1..3).for_each(|node| cluster.kill(node).unwrap());
    let writer = Client::new(&cluster.addresses()).unwrap().slot_writer();
    writer.keep_spare_ids();
    let id = tokio::time::timeout(std::time::Duration::from_secs(5), writer.producer_id()).await;
    assert!(id.is_ok_and(|it| it.is_ok()), "it waits for the metadata group");
}
