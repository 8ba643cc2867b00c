//! What a slot makes of a producer that begins its numbers again, under a new epoch or not.

use tidelog_client::{AppendError, Client, Sequence, SlotBatch, SlotWriter};
use tidelog_protocol::wire::{Caution, Habits};
use tidelog_protocol::{KeyHash, Record, Stream, Timestamp};

use crate::support::habits::{OVERTAKING, RECUTTING};
use crate::support::{PATIENCE, TestCluster};

/// Its records are each a letter, and it is older than its topic.
struct Producer {
    cluster: TestCluster,
    topic: Stream,
    writer: SlotWriter,
    id: u64,
    caution: Caution,
}

impl Producer {
    async fn of(habits: Habits) -> Self {
        let cluster = TestCluster::running(1);
        let client = Client::new(&cluster.addresses()).unwrap();
        let writer = client.slot_writer();
        let id = writer.producer_id().await.unwrap();
        let create = "stream create s --slots 1 --replicas 1";
        [create, "stream delete s", create].into_iter().for_each(|it| _ = cluster.tidelog(it).succeeds());
        let caution = Caution { habits, may_repeat_old_epoch: true, connection: 1, ..Caution::default() };
        Self { cluster, topic: client.admin().stream("s").await.unwrap(), writer, id, caution }
    }

    /// Offsets count from the topic's first.
    async fn send(&self, epoch: u16, first: u32, letters: &str) -> Result<u64, AppendError> {
        let mut batch = SlotBatch::new(self.topic.hash.slots().unwrap(), 0).unwrap();
        for letter in letters.bytes() {
            let created_at = Some(Timestamp(letter.into()));
            batch.push(Record { created_at, ..Record::new(KeyHash(0), b"van", &[letter]) }).unwrap();
        }
        batch.caution = self.caution;
        self.writer
            .append(&self.topic, batch, Some(Sequence { producer: self.id, epoch, first }), PATIENCE)
            .await
            .map(|offset| offset - self.topic.first_offset())
    }

    /// Its row must outlast that.
    fn roll(&self) {
        self.cluster.reshard(&format!("roll s {}", self.cluster.open()[0]["id"]));
    }
}

#[tokio::test]
async fn records_that_are_cut_anew_for_a_new_epoch_are_stored_once() {
    let mut producer = Producer::of(RECUTTING).await;
    assert_eq!([producer.send(0, 0, "abcd").await, producer.send(0, 4, "efg").await], [Ok(0), Ok(4)]);
    producer.roll();
    producer.caution.connection = 2;
    for (epoch, letters) in [(1, "bc"), (2, "de"), (3, "fghi"), (3, "fghi")] {
        assert_eq!(producer.send(epoch, 0, letters).await, Err(AppendError::MayBeStored), "{letters}");
    }
    assert_eq!(producer.send(4, 0, "j").await, Ok(9));
}

#[tokio::test]
async fn a_batch_that_its_producer_has_overtaken_is_not_stored_again_under_a_new_epoch() {
    let mut producer = Producer::of(OVERTAKING).await;
    assert_eq!(producer.send(0, 0, "a").await, Ok(0));
    producer.caution.connection = 2;
    for first in 1..10 {
        assert_eq!(producer.send(0, first, "b").await, Ok(first.into()));
    }
    producer.roll();
    assert_eq!(producer.send(1, 0, "a").await, Err(AppendError::MayBeStored));
    assert_eq!(producer.send(2, 0, "b").await, Ok(10));
}

#[tokio::test]
async fn an_overtaking_producers_later_batch_does_not_become_a_slots_first() {
    let producer = Producer::of(OVERTAKING).await;
    assert_eq!(
        [producer.send(0, 1, "b").await, producer.send(0, 0, "a").await],
        [Err(AppendError::Gap), Ok(0)]
    );
}

#[tokio::test]
async fn new_records_under_old_numbers_are_not_called_stored() {
    let producer = Producer::of(Habits::NONE).await;
    for first in 0..8 {
        assert_eq!(producer.send(0, first, "a").await, Ok(first.into()));
    }
    for first in 0..8 {
        assert_eq!(producer.send(0, first, "b").await, Err(AppendError::Behind));
    }
}
