//! The topic that Kafka's transactions have to themselves, and its clients.

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{HashFunction, PartitionId, Partitioner, Slots, Stream, StreamSettings};

use super::World;
use crate::clients::{CommittedReader, Transacting, Transactor};
use crate::dice::secs;
use crate::{Checked, Host, broken};

impl World {
    /// The name of the transactions' topic.
    pub const TRANSACTIONS: &str = "transactions";

    /// Makes that topic, and gives its partitions.
    pub fn create_transactions_topic(
        &mut self,
        (slots, partitions): (u32, u32),
        settings: StreamSettings,
    ) -> Checked<Vec<PartitionId>> {
        let hash =
            HashFunction::Slots(Slots::new(slots, Partitioner::Murmur2).expect("a topic has some slots"));
        let change =
            AdminChange::CreateStream { name: Self::TRANSACTIONS.into(), partitions, hash, settings };
        let nonce = Nonce(self.random.random());
        let answer = self.ask(Request::Admin(AdminRequest::Change(nonce, change, None)))?;
        self.run_until(secs(5), |world| world.map().stream_named(Self::TRANSACTIONS).is_some())?;
        self.checker.transactions.topic = self.map().stream_named(Self::TRANSACTIONS).cloned();
        let Some(topic) = &self.checker.transactions.topic else {
            broken!(Sanity, "the topic is not created: {answer:?}")
        };
        Ok(self.map().open_partitions(topic.id).map(|it| it.id).collect())
    }

    /// Starts a transactional producer.
    pub fn add_transactor(&mut self, conduct: Transacting) -> Host {
        let transactor = Transactor::start(self.endpoints(None), self.transactions_topic(), conduct);
        self.add_topic_client(transactor)
    }

    /// Starts a Kafka consumer and a native reader of that topic's committed records.
    pub fn add_committed_readers(&mut self, buffer_bytes: usize) -> [Host; 2] {
        [false, true].map(|is_native| {
            let reader = CommittedReader::start(
                self.endpoints(None),
                self.transactions_topic(),
                is_native,
                buffer_bytes,
            );
            self.add_topic_client(reader)
        })
    }

    /// How many transactions are known to have committed.
    pub fn transactions_committed(&self) -> usize {
        self.checker.transactions.committed().count()
    }

    /// After a loss, readers need not get the whole of the transactions so far. They must still get none that is aborted.
    pub fn write_transactions_off(&mut self) {
        self.checker.transactions.whole_from = self.checker.transactions.all.len();
    }

    /// Every reader must get all that is committed, and so must new ones.
    pub(super) fn settle_transactions(&mut self) -> Checked {
        if self.checker.transactions.topic.is_some() {
            self.finish_topic_clients()?;
            self.add_committed_readers(1 << 20);
            self.finish_topic_clients()?;
        }
        Ok(())
    }

    fn transactions_topic(&self) -> Stream {
        self.checker.transactions.topic.clone().expect("the topic has been made")
    }
}
