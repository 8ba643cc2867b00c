//! What the users do: vans write, consumers come and go, and an operator reshapes the streams.

use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::PoolOptions;
use tidelog_client::{GroupOptions, ReaderOptions, Start};
use tidelog_protocol::wire::{AdminChange, AdminRequest, Request, Reshard};
use tidelog_protocol::{
    Address, Autoscale, Checkpoint, HashFunction, HashRange, Instant, KeyHash, Predecessor, Random,
    Retention, StreamSettings,
};

use crate::agenda::Agenda;
use crate::dice::{Dice, ms, secs};
use crate::{Application, Checked, Producer, Reading, Van, World};

const STREAMS: [&str; 2] = ["vans", "alerts"];
const MAX_CONSUMERS: usize = 8;
const MAX_WORKERS: usize = 3;
/// Vans from this one on number their readings.
const FIRST_NUMBERED_VAN: u32 = 1000;
const MAX_PARTITIONS: usize = 8;
/// No run lasts this long, so only a wrong clock could make it seem to have passed.
const LONG_LIFE: Duration = secs(3600);

#[derive(Clone, Copy, Debug)]
enum Deed {
    Write,
    WriteNumbered,
    AskLastNumber,
    Reshard,
    Describe,
    AddConsumer,
    RestartConsumer,
    RestartGateway,
    StirGroup,
    RecreateStream,
    Drain,
}

pub(super) struct Workload {
    random: Random,
    /// Each kind of deed that this run has, with the longest pause between two of that kind.
    agenda: Agenda<(Deed, Duration)>,
    pub streams: &'static [&'static str],
    pub producers: Vec<Producer>,
    /// How many nodes there were when the gateways started.
    pub seeds: usize,
    pub vans: u32,
    /// The producers of the first stream, which alone has numbered vans.
    numbering: Vec<Producer>,
    consumers: usize,
    workers: usize,
    /// The members of the group keep their place with their output.
    is_group_exact: bool,
    pub replicas: u8,
    key_expiry: Option<Duration>,
    has_store: bool,
    deadline_share: f64,
    longest_padding_bytes: u64,
    longest_burst: u64,
}

impl Workload {
    /// Makes the streams and starts the gateways.
    pub fn begin(world: &mut World, mut random: Random) -> Checked<Self> {
        let replicas = match world.nodes().len() {
            1 => 1,
            5.. if random.chance(0.25) => 5,
            _ if random.chance(0.06) => random.random_range(1..=2),
            _ => 3,
        };
        let mut workload = Self {
            agenda: Agenda::default(),
            streams: &STREAMS[..if random.chance(0.2) { 2 } else { 1 }],
            producers: Vec::new(),
            seeds: world.nodes().len(),
            vans: random.magnitude(2, 40) as u32,
            numbering: Vec::new(),
            consumers: 0,
            workers: 0,
            is_group_exact: random.chance(0.5),
            replicas,
            key_expiry: random.chance(0.15).then(|| life(&mut random)),
            has_store: world.store_service().is_some(),
            deadline_share: random.one_of([0.0, 0.0, 0.1, 0.9]),
            longest_padding_bytes: random.magnitude(2, 2048),
            longest_burst: random.magnitude(1, 8),
            random,
        };
        workload.key_expiry.into_iter().for_each(|life| world.let_keys_expire(life));
        for name in workload.streams {
            world.create_stream(name, workload.random.random_range(1..=4), workload.settings())?;
        }
        (0..workload.random.random_range(1..=3)).for_each(|_| workload.add_gateway(world));
        workload.add_consumer(world);
        workload.plan(world.now());
        Ok(workload)
    }

    fn plan(&mut self, now: Instant) {
        for (deed, share_of_runs, shortest, longest) in [
            (Deed::Write, 1.0, ms(15), ms(300)),
            (Deed::WriteNumbered, if self.key_expiry.is_some() { 1.0 } else { 0.4 }, ms(20), ms(300)),
            (Deed::AskLastNumber, 0.3, ms(100), secs(2)),
            (Deed::StirGroup, 0.3, ms(200), secs(3)),
            (Deed::Reshard, 0.9, ms(100), secs(3)),
            (Deed::Describe, 0.5, ms(200), secs(3)),
            (Deed::AddConsumer, 0.8, secs(1), secs(6)),
            (Deed::RestartConsumer, 0.7, ms(200), secs(5)),
            (Deed::RestartGateway, 0.3, secs(1), secs(10)),
            (Deed::RecreateStream, 0.1, secs(3), secs(12)),
            (Deed::Drain, 0.15, secs(2), secs(10)),
        ] {
            if self.random.chance(share_of_runs) {
                let pause = self.random.span(shortest, longest);
                self.agenda.add(now + self.random.up_to(pause), (deed, pause));
            }
        }
    }

    pub fn next_at(&self) -> Instant {
        self.agenda.next_at()
    }

    pub fn act(&mut self, world: &mut World) -> Checked {
        while self.agenda.next_at() <= world.now() {
            let (deed, pause) = self.agenda.pop().expect("one is due");
            self.agenda.add(world.now() + self.random.up_to(pause), (deed, pause));
            match deed {
                Deed::Write => self.write(world),
                Deed::WriteNumbered => self.write_numbered(world),
                Deed::AskLastNumber => {
                    world.call(Request::LastKeySeq {
                        stream: STREAMS[0].into(),
                        key: self.numbered_van().key().into(),
                    });
                }
                Deed::StirGroup => self.stir_group(world),
                Deed::Reshard => self.reshard(world),
                Deed::Describe => self.describe(world),
                Deed::AddConsumer => self.add_consumer(world),
                Deed::RestartConsumer => {
                    world.restart_consumer(
                        self.random.random_range(0..self.consumers),
                        self.random.random_range(0..3),
                    )?;
                }
                Deed::RestartGateway => world.restart_gateway(self.random.one_of(&self.producers).gateway),
                Deed::RecreateStream => self.recreate_stream(world),
                Deed::Drain => self.drain(world),
            }
        }
        Ok(())
    }

    fn stream(&mut self) -> &'static str {
        self.random.one_of(self.streams)
    }

    pub fn settings(&mut self) -> StreamSettings {
        let random = &mut self.random;
        let autoscale = random.chance(0.3).then(|| Autoscale {
            min: random.random_range(1..=2),
            max: random.random_range(2..=MAX_PARTITIONS as u32),
            records_per_s: Some(random.magnitude(2, 100) as f64),
            bytes_per_s: None,
            merge_delay: Autoscale::MIN_MERGE_DELAY,
        });
        let retention = Retention {
            age: random.chance(0.16).then(|| life(random)),
            bytes: random.chance(0.08).then(|| random.magnitude(1 << 10, 64 << 10)),
        };
        let roll_bytes = if random.chance(0.2) { random.magnitude(1 << 10, 64 << 10) } else { 1 << 30 };
        let (replicas, key_expiry) = (self.replicas, self.key_expiry);
        let mut settings =
            StreamSettings { replicas, autoscale, retention, key_expiry, roll_bytes, ..Default::default() };
        if self.has_store {
            settings.local_retention =
                if random.chance(0.8) { random.span(ms(1), secs(3)) } else { LONG_LIFE };
            settings.roll_age = random.chance(0.2).then(|| random.span(ms(500), secs(5)));
        }
        settings
    }

    fn add_gateway(&mut self, world: &mut World) {
        let streams: Vec<_> = (0..self.random.random_range(1..=3)).map(|_| self.stream()).collect();
        let options = PoolOptions {
            buffer_bytes: self.random.magnitude(8 << 10, 1 << 20) as usize,
            ..PoolOptions::default()
        };
        for (producer, stream) in world.add_gateway(&streams, options, None).into_iter().zip(streams) {
            self.producers.push(producer);
            self.numbering.extend((stream == STREAMS[0]).then_some(producer));
        }
    }

    /// Any producer writes for any van, so keys are shared.
    fn write(&mut self, world: &mut World) {
        let random = &mut self.random;
        let producer = *random.one_of(&self.producers);
        for _ in 0..random.magnitude(1, self.longest_burst) {
            let padding_bytes = random.magnitude(1, self.longest_padding_bytes) as usize;
            let reading = Reading { padding_bytes, ..Van(random.random_range(0..self.vans)).into() };
            let deadline = random.chance(self.deadline_share).then(|| random.span(ms(2), secs(4)));
            world.write(producer, reading, deadline);
        }
    }

    fn numbered_van(&mut self) -> Van {
        Van(FIRST_NUMBERED_VAN + self.random.random_range(0..self.vans))
    }

    /// A van sends its next few readings through any gateway, starting from about the last that it knows
    /// to be saved. So most are sent several times, by different producers at once. A third of the vans name
    /// predecessors, and so pass the numbers that they skip, which another gateway may yet bring.
    fn write_numbered(&mut self, world: &mut World) {
        let (van, random) = (self.numbered_van(), &mut self.random);
        let Some(&producer) = random.any_of(&self.numbering) else { return };
        let saved = world
            .checker
            .history
            .writes()
            .iter()
            .filter(|it| it.reading.van == van && it.saved_in().is_some());
        let last = saved.filter_map(|write| write.reading.key_seq).max().unwrap_or(10);
        let first = (last + random.one_of([0, 1, 2, 2, 2, 2, 3])).saturating_sub(1);
        for key_seq in first..first + random.random_range(1..=4) {
            let deadline = random.chance(self.deadline_share).then(|| random.span(ms(2), secs(4)));
            let after = if key_seq == first { Predecessor::None } else { Predecessor::Number(key_seq - 1) };
            let key_seq_after = (van.0 % 3 == 1).then_some(after);
            world.write(producer, Reading { key_seq: Some(key_seq), key_seq_after, ..van.into() }, deadline);
        }
    }

    /// A member joins, commits, leaves or dies.
    fn stir_group(&mut self, world: &mut World) {
        let worker = self.random.random_range(0..MAX_WORKERS);
        if worker >= self.workers {
            let options = GroupOptions {
                auto_commit: self.random.chance(0.7),
                eager: self.random.chance(0.3),
                buffer_bytes: self.random.magnitude(4 << 10, 1 << 20) as usize,
                ..GroupOptions::default()
            };
            let application = Application {
                write_delay: self.random.span(ms(1), ms(800)),
                is_exact: self.is_group_exact,
                discards: self.random.chance(0.5),
            };
            self.workers = world.add_application(STREAMS[0], options, application) + 1;
            return;
        }
        match self.random.random_range(0..5) {
            0 => world.restart_worker(worker),
            1 => world.dismiss_worker(worker),
            _ => world.commit_worker(worker),
        }
    }

    /// The operator knows the map only roughly, so some of these are refused.
    fn reshard(&mut self, world: &mut World) {
        let name = self.stream();
        let Some(stream) = world.map().stream_named(name) else { return };
        let open: Vec<_> = world.map().open_partitions(stream.id).collect();
        let at = self.random.random_range(0..open.len());
        let (parent, hash) = (open[at], Van(self.random.random_range(0..self.vans)).hash());
        let reshard = match (self.random.random_range(0..10), open.get(at + 1)) {
            (0..5, Some(neighbour)) => Reshard::Merge(parent.id, neighbour.id),
            (0..9, _) if open.len() < MAX_PARTITIONS => {
                Reshard::Split(parent.id, parent.range.contains(hash).then_some(hash))
            }
            _ => Reshard::Roll(parent.id),
        };
        world.change(AdminChange::Reshard(name.into(), reshard));
    }

    fn describe(&mut self, world: &mut World) {
        world.call(Request::Admin(AdminRequest::Describe { stream: self.stream().into(), lineage: true }));
    }

    fn add_consumer(&mut self, world: &mut World) {
        if self.consumers == MAX_CONSUMERS {
            return;
        }
        let (name, random) = (self.stream(), &mut self.random);
        let mut ends = [(); 2].map(|()| {
            if random.chance(0.5) {
                KeyHash(random.random())
            } else {
                Van(random.random_range(0..self.vans)).hash()
            }
        });
        ends.sort();
        let range = HashRange::new(ends[0], ends[1]).filter(|_| random.chance(0.6)).unwrap_or(HashRange::ALL);
        let origin = world.map().stream_named(name).map(|stream| Checkpoint::origin(stream.id, range));
        let options = ReaderOptions {
            range,
            start: random.one_of([
                Start::Earliest,
                Start::Latest,
                origin.map_or(Start::Earliest, Start::Checkpoint),
            ]),
            until_end: random.chance(0.4),
            eager: random.chance(0.3),
            skips_expired: false,
            shows_kept: false,
            buffer_bytes: random.magnitude(4 << 10, 1 << 20) as usize,
        };
        let slowness = if random.chance(0.3) { random.span(ms(1), ms(30)) } else { Duration::ZERO };
        self.consumers = world.add_consumer(name, options, slowness, None) + 1;
    }

    /// Deletes a stream if it exists, and makes it again soon afterwards.
    fn recreate_stream(&mut self, world: &mut World) {
        let name = self.stream().to_string();
        let (partitions, settings) = (self.random.random_range(1..=4), self.settings());
        if world.map().stream_named(&name).is_some() {
            world.change(AdminChange::DeleteStream(name.clone()));
        }
        world.change(AdminChange::CreateStream { name, partitions, hash: HashFunction::Xxh3, settings });
    }

    /// Drains one node at a time, or thinks better of it.
    fn drain(&mut self, world: &mut World) {
        let change = match draining(world).pop() {
            Some(address) => AdminChange::Undrain(address),
            None => AdminChange::Drain(world.address_of(self.random.one_of(world.nodes()))),
        };
        world.change(change);
    }
}

/// How long records or keys are kept: half the time so briefly that they go within the run.
fn life(random: &mut Random) -> Duration {
    if random.chance(0.5) { random.span(secs(1), secs(10)) } else { LONG_LIFE }
}

/// Lets every node take load again, so that repairs have somewhere to go.
pub(super) fn end_drains(world: &mut World) -> Checked {
    world.run_until(secs(30), |world| world.operator_lag().is_none())?;
    undrain(world);
    Ok(())
}

pub(super) fn undrain(world: &mut World) {
    draining(world).into_iter().for_each(|address| _ = world.change(AdminChange::Undrain(address)));
}

pub(super) fn draining(world: &World) -> Vec<Address> {
    let nodes = world.map().nodes().filter(|node| node.draining && !node.superseded);
    nodes.map(|node| node.member.address.clone()).collect()
}
