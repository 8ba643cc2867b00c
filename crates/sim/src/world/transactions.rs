//! The topic that Kafka's transactions have to themselves, and its clients.

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Request};
use tidelog_protocol::{HashFunction, PartitionId, Partitioner, Slots, Stream, StreamSettings};

use super::World;
use crate::check::transactions::Transactions;
use crate::clients::{CommittedReader, ScriptedWriter, SlotAnswers, SlotErrand, Transacting, Transactor};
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
        self.add_redoing_transactor(conduct, 0.0)
    }

    /// The same, for one that aborts this share of its transactions and sends their last batches again.
    pub(crate) fn add_redoing_transactor(&mut self, conduct: Transacting, share: f64) -> Host {
        let mut transactor = Transactor::start(self.endpoints(None), self.transactions_topic(), conduct);
        transactor.redoes = share;
        self.add_topic_client(transactor)
    }

    /// Starts a gateway that sends these to that topic, through this node alone. No check knows of them.
    pub fn write_to_slot(&mut self, node: usize, errands: Vec<SlotErrand>) -> SlotAnswers {
        let writer = ScriptedWriter::start(self.endpoints(Some(node)), self.transactions_topic(), errands);
        let answers = writer.answers.clone();
        self.add_topic_client(writer);
        answers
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

    /// Whether the latest transaction has saved records, and has yet to be ended.
    pub fn has_undecided_records(&self) -> bool {
        self.checker
            .transactions
            .all
            .last()
            .is_some_and(|it| !it.records.is_empty() && !it.was_asked_to_commit)
    }

    /// How many records have been saved for the transaction that was begun as this number, counted from zero.
    pub fn records_of_transaction(&self, number: usize) -> usize {
        self.checker.transactions.all.get(number).map_or(0, |it| it.records.len())
    }

    /// The cluster has gone back to before the first commit, so no reader may get a transaction that it has had so far.
    pub fn undo_all_commits(&mut self) {
        self.checker.transactions.all.fill(Default::default());
    }

    /// How often a reader has been told that the topic may be torn.
    pub fn refusals_of_torn_transactions(&self) -> usize {
        self.checker.transactions.refusals
    }

    /// If the map says that the topic may be torn, an operator accepts that. Only then need readers not get the whole of the
    /// transactions so far, and they must still get none that is aborted. Those that have stopped are started again.
    pub fn accept_torn_transactions(&mut self) {
        if self.map().torn_topics().next().is_some() {
            self.checker.transactions.whole_from = self.checker.transactions.all.len();
            self.change(AdminChange::AcceptTornTransactions(Self::TRANSACTIONS.into()));
        }
        for index in 0..self.topic_clients.len() {
            if self.topic_clients[index].is_refused() {
                self.restart_slot_gateway(Host::TopicClient(index));
            }
        }
    }

    /// In a restored cluster, says whether it has the old one's topic. Its readers are then owed all that the old one committed,
    /// or had by the instant of a whole cut.
    pub fn inherit_transactions(&mut self) -> bool {
        let old = self.old().checker.transactions.clone();
        let is_restored = old.topic.as_ref().is_some_and(|it| self.map().stream(it.id).is_some());
        if is_restored {
            let was_torn = self.checker.transactions.was_torn;
            self.checker.transactions = Transactions { was_torn, refusals: 0, ..old };
            if self.restored().is_some_and(|it| it.is_whole_cut) && self.map().knows_of_transactions(None) {
                // Any later one may be there or not, but not in part.
                let owed = self.owed_by_cut().map(|it| it.transactions.clone()).unwrap_or_default();
                let all = self.checker.transactions.all.iter_mut().enumerate();
                all.for_each(|(number, it)| it.is_committed &= owed.contains(&number));
            } else if !was_torn {
                // A map from before the first transaction has none of their records.
                self.checker.transactions.all.fill(Default::default());
            }
        }
        is_restored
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
