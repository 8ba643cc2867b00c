//! What a slot refuses a renumbering producer, so that it never has to guess at a retry.

use tidelog_client::{AppendError, Client, Sequence, SlotBatch, SlotWriter};
use tidelog_protocol::wire::{Caution, Look};
use tidelog_protocol::{KeyHash, Record, Stream};

use crate::support::habits::RENUMBERING;
use crate::support::{PATIENCE, TestCluster};

struct Producer {
    cluster: TestCluster,
    topic: Stream,
    writer: SlotWriter,
    id: u64,
}

impl Producer {
    async fn start() -> Self {
        let cluster = TestCluster::running(1);
        cluster.tidelog("stream create s --slots 1 --replicas 1").succeeds();
        let client = Client::new(&cluster.addresses()).unwrap();
        let (topic, writer) = (client.admin().stream("s").await.unwrap(), client.slot_writer());
        Self { id: writer.producer_id().await.unwrap(), cluster, topic, writer }
    }

    async fn send(&self, value: &str, caution: Caution) -> Result<u64, AppendError> {
        let mut batch = SlotBatch::new(self.topic.hash.slots().unwrap(), 0).unwrap();
        batch.push(Record::new(KeyHash(0), b"van", value.as_bytes())).unwrap();
        batch.caution = Caution { habits: RENUMBERING, ..caution };
        let sequence = Sequence { producer: self.id, epoch: 0, first: 0 };
        self.writer.append(&self.topic, batch, Some(sequence), PATIENCE).await
    }
}

#[tokio::test]
async fn a_request_without_keys_is_refused_once_a_later_turn_has_begun() {
    let producer @ Producer { cluster, topic, writer, id } = &Producer::start().await;
    let turn = Look::turn_after(0, 7);
    assert_eq!(writer.look(topic, (&[0], *id), Look::Begin(turn), PATIENCE).await, Ok(Vec::new()));
    cluster.reshard(&format!("roll s {}", cluster.open()[0]["id"]));
    let of_turn = |turn| Caution { request: Some(1), turn, ..Caution::default() };
    assert_eq!(producer.send("once", of_turn(0)).await, Err(AppendError::StaleEpoch));
    assert_eq!(producer.send("once", of_turn(turn as u16)).await, Ok(0));
}

#[tokio::test]
async fn a_slot_displaces_no_more_batches_than_it_can_remember_until_their_retries() {
    let producer = Producer::start().await;
    for n in 0..70 {
        _ = producer.send(&n.to_string(), Caution::default()).await;
    }
    assert_eq!(producer.send("0", Caution::default()).await, Ok(0), "it is stored twice");
}
