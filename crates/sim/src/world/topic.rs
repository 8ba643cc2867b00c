//! Making the one topic, starting its clients, and demanding that they get to the end.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, CallId, Nonce, Request, Response};
use tidelog_protocol::{HashFunction, Instant, Partitioner, Slots, StreamSettings};

use super::World;
use super::cluster::RECOVERY_TIME;
use crate::clients::{
    Conduct, NativeProducer, RenumberingProducer, ResendingGateway, Sending, SlotConsumer, SlotProducer,
    TopicClient,
};
use crate::dice::{ms, secs};
use crate::{Checked, Host, broken, require};

/// A record for each round trip of the slowest link and disk.
const LEAST_TRICKLE: u64 = 20;
/// So many records are more than a narrow link, or tiny pages from the object store, can carry in time.
const MANY_RECORDS: u64 = 30_000;
/// A record for each turn of the slowest node.
const LEAST_RATE: u64 = 400;

impl World {
    /// Makes the topic, and waits until that is done.
    pub fn create_topic(
        &mut self,
        name: &str,
        (slots, partitions): (u32, u32),
        settings: StreamSettings,
    ) -> Checked {
        let hash =
            HashFunction::Slots(Slots::new(slots, Partitioner::Murmur2).expect("a topic has some slots"));
        let change = AdminChange::CreateStream { name: name.into(), partitions, hash, settings };
        let nonce = Nonce(self.random.random());
        let answer = self.ask(Request::Admin(AdminRequest::Change(nonce, change, None)))?;
        self.run_until(secs(5), |world| world.map().stream_named(name).is_some())?;
        self.checker.topic.may_be_short_of_memory = self.setup.config.tuning.max_key_table_bytes < 1 << 20;
        self.checker.clocks.least_producer_life = self.setup.config.tuning.least_producer_life;
        self.checker.topic.stream = self.map().stream_named(name).cloned();
        require!(Sanity, self.checker.topic.stream.is_some(), "topic {name} is not created: {answer:?}");
        Ok(())
    }

    /// The id that a call for [one](AdminChange::IssueProducerIds) has been given, if it has.
    pub fn producer_id(&self, call: CallId) -> Option<u64> {
        let Ok(Response::Admin(AdminResponse::ProducerIds(ids))) = self.reply(call)? else { return None };
        Some(ids.start)
    }

    /// From now on, batches ask a slot to refuse them sooner than guess, as the real gateway's do.
    pub fn make_gateways_cautious(&mut self) {
        self.checker.topic.has_cautious_gateways = true;
    }

    /// Starts one of Kafka's producers.
    pub fn add_slot_producer(&mut self, sending: Sending) -> Host {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        tracing::info!("{host} starts: {sending:?}");
        let topic = self.checker.topic.stream.as_ref().expect("the topic has been made");
        match sending.conduct {
            Conduct::Renumbering => {
                self.add_topic_client(RenumberingProducer::start(host, endpoints, topic, sending))
            }
            _ => self.add_topic_client(SlotProducer::start(host, endpoints, topic, sending)),
        }
    }

    /// Starts one that writes numbered readings, of the same vans as any other such. Its conduct is ignored.
    pub fn add_resending_gateway(&mut self, sending: Sending) -> Host {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        let topic = self.checker.topic.stream.as_ref().expect("the topic has been made");
        self.add_topic_client(ResendingGateway::start(host, endpoints, topic, sending))
    }

    /// Starts a native producer of the topic, which pauses for up to so long between records.
    pub fn add_native_producer(&mut self, pause: Duration) -> Host {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        self.add_topic_client(NativeProducer::start(host, endpoints, pause, &self.checker))
    }

    /// Starts one of Kafka's consumers.
    pub fn add_slot_consumer(&mut self, buffer_bytes: usize, is_restless: bool) -> Host {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        let topic = self.checker.topic.stream.as_ref().expect("the topic has been made");
        self.add_topic_client(SlotConsumer::start(host, endpoints, topic, buffer_bytes, is_restless))
    }

    /// Starts one that wants only the last record of each slot.
    pub fn add_late_slot_consumer(&mut self) -> usize {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        let known = &self.checker.topic;
        let consumer = SlotConsumer::start(
            host,
            endpoints,
            known.stream.as_ref().expect("it has been made"),
            1 << 20,
            false,
        );
        let consumer = consumer.at(|slot| known.known_end(slot) - 1);
        self.add_topic_client(consumer);
        self.topic_clients.len() - 1
    }

    /// Where each slot is known to end.
    pub fn slot_ends(&self) -> Vec<u64> {
        let known = &self.checker.topic;
        (0..known.slots().count()).map(|slot| known.known_end(slot)).collect()
    }

    /// Where each slot's last record is known to end.
    pub fn record_ends(&self) -> Vec<u64> {
        let known = &self.checker.topic;
        (0..known.slots().count()).map(|slot| known.record_end(slot)).collect()
    }

    /// Starts a consumer at these offsets, which must never be called out of range.
    pub fn add_slot_consumer_at(&mut self, offsets: &[u64]) -> Host {
        self.add_placed_slot_consumer(offsets, true)
    }

    /// Unless it `is_in_range`, it may be told that it is not.
    pub fn add_placed_slot_consumer(&mut self, offsets: &[u64], is_in_range: bool) -> Host {
        let (host, endpoints) = (self.next_topic_host(), self.endpoints(None));
        let topic = self.checker.topic.stream.as_ref().expect("the topic has been made");
        let mut consumer = SlotConsumer::start(host, endpoints, topic, 1 << 20, false);
        consumer.is_in_range = is_in_range;
        self.add_topic_client(consumer.at(|slot| offsets[slot as usize]))
    }

    /// How many records one of the topic's clients has been given.
    pub fn records_read_by(&self, client: usize) -> u64 {
        self.topic_clients[client].records_read()
    }

    fn next_topic_host(&self) -> Host {
        Host::TopicClient(self.topic_clients.len())
    }

    pub(super) fn add_topic_client(&mut self, client: impl TopicClient + 'static) -> Host {
        let host = self.next_topic_host();
        self.topic_clients.push(Box::new(client));
        self.begin_process(host);
        host
    }

    /// Kills the gateway that serves one of the topic's clients, which carries on through another.
    pub fn restart_slot_gateway(&mut self, host: Host) {
        let Host::TopicClient(index) = host else { return };
        tracing::info!("{host} reconnects");
        self.net.process_ended(host);
        let endpoints = self.endpoints(None);
        self.topic_clients[index].reconnect(endpoints);
        // The client itself lives on, and so does its clock.
        self.net.process_started(host);
        self.cpu(host).is_paused = false;
        self.cpu(host).turn_at = Instant::NEVER;
        self.wake(host);
    }

    /// Whether some batch is stored twice, as the checks allow where its producer may have been forgotten.
    pub fn has_a_batch_twice(&self) -> bool {
        self.checker.topic.has_a_batch_twice()
    }

    /// How many batches have failed because they may have been in a partition that was given up.
    pub fn batches_doubted_at_gaps(&self) -> usize {
        self.checker.topic.doubted_at_gaps
    }

    /// The lowest slot offset of the batches that have been acknowledged `since` then.
    pub fn lowest_acked_since(&self, since: Instant) -> Option<u64> {
        self.checker.topic.lowest_acked_since(since)
    }

    /// Whether every slot has a batch that was made `since` then, and is acknowledged.
    pub fn has_every_slot_saved(&self, since: Instant) -> bool {
        (0..self.checker.topic.slots().count()).all(|slot| self.checker.topic.has_saved(slot, None, since))
    }

    /// Demands that the producers are answered, and that the consumers and a new one read all that there is.
    pub fn settle_topic(&mut self) -> Checked {
        self.settle_transactions()?;
        if self.checker.topic.stream.is_none() {
            return Ok(());
        }
        self.finish_topic_clients()?;
        // A batch that was given up may still be on its way.
        self.run_for(secs(2))?;
        self.add_slot_consumer(1 << 20, false);
        self.finish_topic_clients()?;
        self.checker.check_failures_after_losses()?;
        let may_be_gone = self.checker.lineage.has_expired_any() || self.checker.lineage.has_deleted_any();
        match self.checker.unplaced_batch() {
            Some(batch) if !may_be_gone => broken!(Saved, "batch {batch} was saved, and is not in its slot"),
            _ => self.checker.check_topic(),
        }
    }

    /// A consumer with a buffer of a few kilobytes, on a slow link, may need longer than the others. It gets that
    /// only for as long as it is given `LEAST_TRICKLE` records in every second. So may one that has read
    /// `MANY_RECORDS` through such a bottleneck, at `LEAST_RATE`.
    pub fn finish_topic_clients(&mut self) -> Checked {
        for index in 0..self.topic_clients.len() {
            self.topic_clients[index].finish();
            self.wake(Host::TopicClient(index));
        }
        let deadline = self.now + RECOVERY_TIME;
        while self.topic_clients.iter().any(|client| client.lag(&self.checker).is_some()) {
            let before: Vec<_> = self.topic_clients.iter().map(|client| client.records_read()).collect();
            self.run_for(if self.now < deadline { ms(200) } else { secs(1) })?;
            self.accept_torn_transactions();
            let is_overdue = self.now > deadline + ms(200);
            let stuck = self.topic_clients.iter().zip(before).filter(|(it, before)| {
                // It may have started over.
                let read = it.records_read().saturating_sub(*before);
                let is_trickling = it.has_tiny_buffer() && read >= LEAST_TRICKLE;
                !(is_trickling || self.has_bottleneck() && *before >= MANY_RECORDS && read >= LEAST_RATE)
            });
            if let Some(lag) = stuck.filter(|_| is_overdue).find_map(|(client, _)| client.lag(&self.checker))
            {
                broken!(Recovery, "long after the last fault, {lag}");
            }
        }
        Ok(())
    }

    /// Whether links are narrow, or a node takes a turn for every record or two that it sends from the object store.
    fn has_bottleneck(&self) -> bool {
        let setup = &self.setup;
        setup.conditions.carried_per_ms() < 1000
            || setup.store.is_some() && setup.config.tiering.page_bytes < 128
    }

    /// In a restored cluster, a producer that the old one may have known carries on, and every offset keeps its meaning.
    pub(super) fn review_restored_topic(&mut self) -> Checked {
        if self.checker.topic.stream.as_ref().is_none_or(|topic| self.map().stream(topic.id).is_none()) {
            self.checker.topic.stream = None;
            return Ok(());
        }
        let since = self.now;
        self.add_slot_producer(Sending {
            // Not one of the workload's, whose rows may have been salvaged.
            id: Some((1 << 20, 1000)),
            pause: ms(10),
            timeout: secs(2),
            loss: 0.0,
            padding_bytes: 0,
            conduct: Conduct::Overtaking,
        });
        let is_flowing = self.run_until(RECOVERY_TIME, |world| world.has_every_slot_saved(since))?;
        require!(Recovery, is_flowing, "a restored topic takes no writes");
        self.settle_topic()
    }
}
