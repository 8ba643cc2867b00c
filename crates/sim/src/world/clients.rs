//! Starting clients, and telling them what to do.

use std::time::Duration;

use tidelog_client::machine::{Answer as CallAnswer, Endpoints, PoolOptions, PoolStats};
use tidelog_client::{Outcome, ReaderOptions, Receipt};
use tidelog_protocol::wire::{AdminChange, AdminRequest, CallId, Request};

use super::World;
use crate::clients::{Consumer, Gateway, Operator, Progress};
use crate::dice::{Dice, secs};
use crate::{Answer, Checked, Host, Place, Reading, WriteId, broken};

/// How long [`World::ask`] waits.
const ANSWER_WITHIN: Duration = secs(20);

/// One of a gateway's producers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    /// The gateway.
    pub gateway: usize,
    /// Which of its producers.
    pub index: usize,
}

impl World {
    /// From now on, new clients are given these seeds, and each the next of these zones.
    pub fn configure_clients(&mut self, seeds: &[usize], zones: &[Option<usize>]) {
        (self.setup.client_seeds, self.setup.client_zones) = (seeds.into(), zones.to_vec().into());
    }

    /// A connection to any node, or to one alone.
    pub(super) fn endpoints(&mut self, pinned: Option<usize>) -> Endpoints {
        let is_seed =
            |node: &usize| self.setup.client_seeds.is_empty() || self.setup.client_seeds.contains(node);
        let seeds: Vec<_> = self.nodes().filter(is_seed).map(|node| self.address_of(node)).collect();
        let endpoints = match pinned {
            Some(node) => Endpoints::pinned(self.address_of(node), self.random.fork()),
            None => Endpoints::new(seeds, self.random.fork()),
        };
        let zones = &mut self.setup.client_zones;
        match zones.pop_front().inspect(|zone| zones.push_back(*zone)).flatten() {
            Some(zone) => endpoints.in_zone(&format!("zone-{zone}")),
            None => endpoints,
        }
    }

    /// The clients that start from now on are given the zone of this node.
    pub fn start_clients_beside(&mut self, node: usize) {
        self.setup.client_zones = [self.net.zones.get(&Host::Node(node)).copied()].into();
    }

    /// Starts a gateway with one producer for each entry of `streams`. It may be `pinned` to one node.
    pub fn add_gateway(
        &mut self,
        streams: &[&str],
        options: PoolOptions,
        pinned: Option<usize>,
    ) -> Vec<Producer> {
        let (gateway, endpoints) = (self.gateways.len(), self.endpoints(pinned));
        let names = streams.iter().map(|name| name.to_string()).collect();
        self.gateways.push(Gateway::start(endpoints, options, names, &mut self.checker.history));
        self.begin_process(Host::Gateway(gateway));
        (0..streams.len()).map(|index| Producer { gateway, index }).collect()
    }

    /// Kills a gateway and starts it again. The writes that it had not answered never will be.
    pub fn restart_gateway(&mut self, gateway: usize) {
        tracing::info!("gateway{gateway} restarts");
        self.net.process_ended(Host::Gateway(gateway));
        let endpoints = self.endpoints(None);
        self.gateways[gateway].restart(endpoints, &mut self.checker.history);
        self.begin_process(Host::Gateway(gateway));
    }

    /// From now on its gateway's records carry receipts, as those of the Kinesis API do.
    pub fn give_receipts(&mut self, by: Producer) {
        self.gateways[by.gateway].gives_receipts = true;
    }

    /// Has a gateway send another's write, or only ask where it is.
    pub fn try_again(&mut self, by: Producer, write: WriteId, receipt: fn(u64) -> Receipt) {
        let (host, now) = (Host::Gateway(by.gateway), self.now);
        let moment = self.cpu(host).moment(now);
        self.gateways[by.gateway].try_again(moment, write, receipt, &self.checker.history);
        self.wake(host);
    }

    /// Has a gateway send the very bytes of a numbered write again.
    pub fn resend(&mut self, by: Producer, write: WriteId) {
        let (host, now) = (Host::Gateway(by.gateway), self.now);
        let moment = self.cpu(host).moment(now);
        self.gateways[by.gateway].resend(moment, write, &self.checker.history);
        self.wake(host);
    }

    /// Whether a consumer that asks for kept readings has found this write among them.
    pub fn is_kept(&self, write: WriteId) -> bool {
        self.checker.history[write].is_kept
    }

    /// What became of all those, in order, once each has its outcome.
    pub fn second_outcomes(&self, by: Producer) -> Option<Vec<Outcome>> {
        self.gateways[by.gateway].second_attempts.iter().map(|(_, outcome)| outcome.clone()).collect()
    }

    /// Has a producer's gateway say of every reading with another number that it may not be its van's first.
    pub fn begin_vans_at(&mut self, by: Producer, key_seq: u64) {
        self.gateways[by.gateway].first_key_seq = Some(key_seq);
    }

    /// Has a producer's gateway say of every reading that it may jump.
    pub fn let_vans_jump(&mut self, by: Producer) {
        self.gateways[by.gateway].lets_vans_jump = true;
    }

    /// Hands a reading to a producer. `None` if its buffer is full.
    pub fn write(
        &mut self,
        by: Producer,
        reading: impl Into<Reading>,
        deadline: Option<Duration>,
    ) -> Option<WriteId> {
        let (host, reading, now) = (Host::Gateway(by.gateway), reading.into(), self.now);
        let moment = self.cpu(host).moment(now);
        let id = self.gateways[by.gateway].write(
            moment,
            by.index,
            (reading, deadline),
            &mut self.checker.history,
        )?;
        tracing::debug!(
            "{id}: {reading:?} at {} by {host}/{}, deadline {deadline:?}",
            reading.van.hash(),
            by.index
        );
        self.wake(host);
        Some(id)
    }

    /// What the producer has said of a write.
    pub fn answer(&self, write: WriteId) -> Option<&Answer> {
        self.checker.history[write].answer.as_ref()
    }

    /// How long its answer took, if it has come.
    pub fn wait_of(&self, write: WriteId) -> Option<Duration> {
        let write = &self.checker.history[write];
        write.answer.as_ref().map(|_| write.answered_at - write.sent_at)
    }

    /// Where a write is known to be stored.
    pub fn place(&self, write: WriteId) -> Option<Place> {
        self.checker.history[write].place
    }

    /// The writes that a running producer has yet to answer.
    pub fn unanswered(&self) -> impl Iterator<Item = WriteId> {
        self.gateways.iter().flat_map(|gateway| gateway.unanswered.iter().copied())
    }

    /// What has happened to each gateway's batches.
    pub fn pool_stats(&self) -> impl Iterator<Item = PoolStats> {
        self.gateways.iter().map(Gateway::stats)
    }

    /// Starts a consumer, whose program takes `slowness` over each batch. It may be `pinned` to one node.
    pub fn add_consumer(
        &mut self,
        stream: &str,
        options: ReaderOptions,
        slowness: Duration,
        pinned: Option<usize>,
    ) -> usize {
        let (index, endpoints) = (self.consumers.len(), self.endpoints(pinned));
        tracing::info!("consumer{index} starts on {stream}: {options:?}");
        let mut consumer = Consumer::start(Host::Consumer(index), endpoints, stream, options, self.now);
        consumer.slowness = slowness;
        self.consumers.push(consumer);
        self.begin_process(Host::Consumer(index));
        index
    }

    /// Kills a consumer, and starts it again from its last checkpoint or one up to `lost` before that.
    pub fn restart_consumer(&mut self, index: usize, lost: usize) -> Checked {
        tracing::info!("consumer{index} restarts");
        self.net.process_ended(Host::Consumer(index));
        let endpoints = self.endpoints(None);
        self.consumers[index].restart(self.now, endpoints, lost, &self.checker)?;
        self.begin_process(Host::Consumer(index));
        Ok(())
    }

    /// The gaps that a consumer has been told of, through all its restarts.
    pub fn gaps_passed_by(&self, consumer: usize) -> &[tidelog_client::machine::Gap] {
        &self.consumers[consumer].gaps
    }

    /// How far a consumer has got.
    pub fn progress(&self, consumer: usize) -> &Progress {
        &self.consumers[consumer].progress
    }

    /// What a consumer has been given, and has kept through its restarts.
    pub fn output(&self, consumer: usize) -> &[WriteId] {
        self.consumers[consumer].sink.as_ref().map_or(&[], |sink| &sink.output)
    }

    /// What some consumer is still waiting for.
    pub fn consumer_lag(&self) -> Option<String> {
        self.reader_lag().or_else(|| self.workers.iter().find_map(|worker| worker.lag(&self.checker)))
    }

    /// The same, of those that are in no group.
    pub(crate) fn reader_lag(&self) -> Option<String> {
        self.consumers.iter().find_map(|consumer| consumer.lag(&self.checker))
    }

    /// Runs the checks that need the whole history.
    pub fn review(&self) -> Checked {
        self.checker.review()?;
        self.review_consumers()
    }

    /// Demands that no consumer has skipped a record.
    pub fn review_consumers(&self) -> Checked {
        self.consumers.iter().try_for_each(|consumer| consumer.check_nothing_is_skipped(&self.checker))
    }

    /// The nodes that a client has a connection to.
    pub fn connected_to(&self, client: Host) -> impl Iterator<Item = usize> {
        self.net
            .peers_of(client)
            .filter_map(|peer| if let Host::Node(node) = peer { Some(node) } else { None })
    }

    /// How many connections a client has ever begun.
    pub fn dials_of(&self, client: Host) -> usize {
        self.net.conns_made(client)
    }

    /// Every client's machine.
    pub fn clients(&self) -> impl Iterator<Item = Host> + use<> {
        let gateways = (0..self.gateways.len()).map(Host::Gateway);
        gateways
            .chain((0..self.consumers.len()).map(Host::Consumer))
            .chain((0..self.workers.len()).map(Host::Worker))
            .chain((0..self.topic_clients.len()).map(Host::TopicClient))
            .chain((0..self.apps.len()).map(Host::App))
            .chain([Host::Operator])
    }

    /// Replaces the operator by one who talks to any node, or to one alone. Open calls are dropped.
    pub fn connect_operator(&mut self, pinned: Option<usize>) {
        self.net.process_ended(Host::Operator);
        self.operator = Some(Operator::start(self.endpoints(pinned)));
        self.begin_process(Host::Operator);
    }

    /// Has the operator ask something, again and again until it is answered.
    pub fn call(&mut self, request: Request) -> CallId {
        if let Request::Admin(AdminRequest::Change(_, AdminChange::DeleteRecords(_, topic, cuts), _)) =
            &request
        {
            self.checker.lineage.note_cuts(*topic, cuts);
        }
        self.wake(Host::Operator);
        self.operator.as_mut().expect("an operator is connected").call(self.now, request)
    }

    /// What the operator is still waiting for.
    pub fn operator_lag(&self) -> Option<String> {
        self.operator
            .as_ref()?
            .open
            .values()
            .next()
            .map(|(_, request)| format!("{request:?} is not answered"))
    }

    /// The answer to a call, if it has come.
    pub fn reply(&self, call: CallId) -> Option<&CallAnswer> {
        self.operator.as_ref()?.answers.get(&call)
    }

    /// Makes a call and waits for its answer.
    pub fn ask(&mut self, request: Request) -> Checked<CallAnswer> {
        let call = self.call(request.clone());
        self.run_until(ANSWER_WITHIN, |world| world.reply(call).is_some())?;
        let Some(answer) = self.reply(call) else { broken!(Recovery, "{request:?} is never answered") };
        Ok(answer.clone())
    }
}
