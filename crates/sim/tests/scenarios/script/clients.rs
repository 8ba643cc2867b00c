//! Writing and reading.

use std::time::Duration;

use tidelog_client::ReaderOptions;
use tidelog_client::machine::PoolOptions;
use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, CallId, Request};
use tidelog_protocol::{HashRange, PartitionId};
use tidelog_sim::{Answer, Host, Producer, Progress, Promise, Reading, Van, WriteId, ms};

use super::stage::{PATIENCE, check};
use super::traffic::Traffic;
use super::{STREAM, Stage};

impl Stage {
    /// From now on, vans write all the time and a consumer follows them.
    pub fn start_traffic(&mut self) {
        self.traffic = Some(Traffic::start(self));
        self.wait(ms(50));
    }

    /// The node that relays most of that traffic.
    pub fn entry_node_of_traffic(&self) -> usize {
        self.cast_one(self.traffic.iter().flat_map(|traffic| self.connected_to(traffic.relayed_gateway())))
    }

    /// From now on, the script's writes go through a new producer that knows only this node.
    pub fn write_through(&mut self, entry_node: usize) -> Producer {
        self.producer = self.add_gateway(&[STREAM], PoolOptions::default(), Some(entry_node))[0];
        self.producer
    }

    /// From now on, they go through an earlier one again.
    pub fn write_with(&mut self, producer: Producer) {
        self.producer = producer;
    }

    /// The machine of the producer that the script's writes go through.
    pub fn gateway(&self) -> Host {
        Host::Gateway(self.producer.gateway)
    }

    /// Demands that a request is granted within five seconds.
    #[track_caller]
    pub fn demand(&mut self, request: Request) {
        let call = self.call(request);
        self.granted(call);
    }

    /// The same for a change to the cluster.
    #[track_caller]
    pub fn administer(&mut self, change: AdminChange) {
        let call = self.change(change);
        self.granted(call);
    }

    /// The same for making a stream of one partition.
    #[track_caller]
    pub fn create(&mut self, name: &str) {
        let (hash, settings) = Default::default();
        self.administer(AdminChange::CreateStream { name: name.into(), partitions: 1, hash, settings });
    }

    #[track_caller]
    fn granted(&mut self, call: CallId) {
        self.comes_true(PATIENCE, |world| world.reply(call).is_some());
        let reply = self.reply(call);
        self.expect(
            Promise::Majority,
            reply.is_some_and(Result::is_ok),
            format_args!("the answer is {reply:?}"),
        );
    }

    /// Has the operator give up `node`, and demands that everything takes writes within five seconds of that.
    #[track_caller]
    pub fn give_up_and_save(&mut self, node: usize) {
        let began = self.now();
        let outcome = check(self.give_up(node));
        self.expect(Promise::Recovery, outcome.is_ok(), format_args!("it is refused: {outcome:?}"));
        // A record that is sent to a condemned partition through a node that does not know so yet is answered `unknown`.
        self.wait(ms(200));
        self.save_everywhere();
        let took = self.now() - began;
        self.expect(Promise::Majority, took < PATIENCE, format_args!("writes resume after {took:?}"));
    }

    /// Stops a node as SIGTERM does.
    #[track_caller]
    pub fn stop(&mut self, node: usize) {
        self.shut_down(node);
        let has_stopped = self.comes_true(ms(3000), |world| !world.is_running(node));
        self.expect(Promise::Recovery, has_stopped, format_args!("n{node} does not stop within 3 s"));
    }

    /// The hashes of a partition that the map shows.
    pub fn range_of(&self, partition: PartitionId) -> HashRange {
        match self.map().standing(partition) {
            Standing::Open(it) | Standing::Sealed(it) => it.range,
            Standing::Reserved(_, child) => child.range,
            Standing::Unborn | Standing::Paged | Standing::Gone => HashRange::ALL,
        }
    }

    /// A van whose records go to `partition`.
    pub fn van_in(&self, partition: PartitionId) -> Van {
        let range = self.range_of(partition);
        (0..).map(Van).find(|van| range.contains(van.hash())).expect("there is no end of vans")
    }

    /// Hands a reading to the producer, and lets no time pass.
    pub fn send(&mut self, reading: impl Into<Reading>) -> WriteId {
        self.send_with(reading, None)
    }

    /// The same, for a reading that the producer is to give up on after `deadline`.
    pub fn send_with(&mut self, reading: impl Into<Reading>, deadline: Option<Duration>) -> WriteId {
        let producer = self.producer;
        self.write(producer, reading, deadline).expect("scripts write too little to fill a buffer")
    }

    /// What the producer says of a write, which it must within five seconds.
    #[track_caller]
    pub fn answer_to(&mut self, write: WriteId) -> Answer {
        let is_answered = self.comes_true(PATIENCE, |world| world.answer(write).is_some());
        self.expect(Promise::Majority, is_answered, format_args!("{write} is not answered within 5 s"));
        self.answer(write).expect("it has just come").clone()
    }

    /// Demands that a write is saved within five seconds, and says where.
    #[track_caller]
    pub fn saved(&mut self, write: WriteId) -> PartitionId {
        match self.answer_to(write) {
            Answer::Saved(partition, _) => partition,
            other => super::scenario::fail(tidelog_sim::Violation {
                promise: Promise::Saved,
                detail: format!("{write} should have been saved, and was {other:?}"),
            }),
        }
    }

    /// Sends a reading, demands that it is saved within five seconds, and says where.
    #[track_caller]
    pub fn save(&mut self, reading: impl Into<Reading>) -> PartitionId {
        let write = self.send(reading);
        self.saved(write)
    }

    /// Demands that every part of the stream takes writes within five seconds.
    #[track_caller]
    pub fn save_everywhere(&mut self) {
        let writes: Vec<_> = (0..16).map(|van| self.send(Van(van))).collect();
        let all = self.comes_true(PATIENCE, |world| writes.iter().all(|it| world.answer(*it).is_some()));
        self.expect(Promise::Majority, all, "writes do not resume within 5 s");
        for write in writes {
            self.saved(write);
        }
    }

    /// Starts a consumer.
    pub fn read(&mut self, options: ReaderOptions) -> usize {
        self.add_consumer(STREAM, options, Duration::ZERO, None)
    }

    /// Starts a consumer that asks `entry_node` where `range` ends, and reads up to there.
    pub fn read_to_end_through(&mut self, entry_node: usize, range: HashRange) -> usize {
        let options = ReaderOptions { range, until_end: true, ..ReaderOptions::default() };
        self.add_consumer(STREAM, options, Duration::ZERO, Some(entry_node))
    }

    /// Demands that a consumer is given `write` within five seconds.
    #[track_caller]
    pub fn delivered(&mut self, consumer: usize, write: WriteId) {
        let has_it = self.comes_true(PATIENCE, |world| world.output(consumer).contains(&write));
        self.expect(Promise::Recovery, has_it, format_args!("consumer{consumer} is not given {write}"));
    }

    /// Demands that a consumer stops within five seconds, and says how.
    #[track_caller]
    pub fn stopped(&mut self, consumer: usize) -> Progress {
        let has_stopped = self.comes_true(PATIENCE, |world| *world.progress(consumer) != Progress::Reading);
        self.expect(Promise::Checkpoints, has_stopped, format_args!("consumer{consumer} reads on"));
        self.progress(consumer).clone()
    }

    /// Kills a consumer, and starts it again from its last checkpoint.
    #[track_caller]
    pub fn resume_from_checkpoint(&mut self, consumer: usize) {
        check(self.restart_consumer(consumer, 0));
    }
}
