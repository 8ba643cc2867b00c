//! A run in which all clients go through the real gateways.
//!
//! The [nemesis](super::nemesis) is the usual one, but spoils no disk, so nothing is lost and every promise holds without excuses.
//! Programs start, die and restart while the streams reshard. Then all is healed, and an auditor reads everything.

use rand::{Rng, SeedableRng};
use tidelog_protocol::{Autoscale, CredentialId, Instant, Random, Right, StreamSettings};

use super::bad_disks::BadDisks;
use super::nemesis::Nemesis;
use super::topic::reshard;
use super::{Search, Summary};
use crate::apps::{DELIVERIES, INVOICES, READINGS};
use crate::dice::{Dice, ms, secs};
use crate::tasks::lock;
use crate::{Checked, Habits, Host, KafkaProtocol, Library, Program, Setup, World};

const MAX_APPS: usize = 8;
const JOBS: [&str; 3] = ["job-a", "job-b", "job-c"];

/// What a run may have. Each has some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Feature {
    Producers,
    Transactions,
    Group(KafkaProtocol),
    Kinesis,
}

/// Those of a secured cluster.
#[derive(Clone, Copy)]
struct Credentials {
    writer: CredentialId,
    reader: CredentialId,
    both: CredentialId,
    /// A writer's, which is revoked during the storm.
    doomed: CredentialId,
}

struct Users {
    features: Vec<Feature>,
    credentials: Option<Credentials>,
    streams: Vec<&'static str>,
    apps: Vec<Host>,
    jobs: usize,
    next_at: Instant,
    random: Random,
}

pub(super) fn run(seed: u64, search: Search) -> Checked<Summary> {
    let mut random = Random::seed_from_u64(seed);
    let mut setup = Setup { has_ports: true, is_secured: random.chance(0.3), ..Setup::draw(&mut random) };
    // A node with less refuses the gateways' requests, and one under the strict setting waits for an operator.
    (setup.config.memory_bytes, setup.config.strict_recovery) =
        (setup.config.memory_bytes.max(64 << 20), false);
    if random.chance(0.15) {
        setup.draw_store(&mut random);
    }
    search.draw_thresholds(seed, &mut setup);
    let nodes = random.one_of([1, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5]);
    tracing::info!("{nodes} nodes, {setup:?}");
    let mut world = World::new(setup.clone(), random.random());
    world.bootstrap(nodes, nodes.min(3))?;
    let mut users = Users::begin(&mut world, setup.is_secured, random.fork())?;
    let mut nemesis = Nemesis::new(&mut world, BadDisks::none(), random.fork());
    let longest_storm = if random.chance(0.04) { secs(45) } else { secs(10) };
    let ends_at = world.now() + secs(2) + random.up_to(longest_storm);
    while world.now() < ends_at {
        world.step(nemesis.next_at().min(users.next_at).min(ends_at))?;
        nemesis.act(&mut world)?;
        users.act(&mut world);
    }
    world.heal()?;
    world.settle_apps(Habits { credential: users.credentials.map(|it| it.both), ..Habits::STEADY })?;
    users.try_revoked_credential(&mut world)?;
    let writes = lock(&world.checker.apps).writes() as u64;
    Ok(Summary { writes, ..super::summarize(&world, &nemesis) })
}

impl Users {
    fn begin(world: &mut World, is_secured: bool, mut random: Random) -> Checked<Self> {
        let protocol = random.one_of([KafkaProtocol::Classic, KafkaProtocol::Consumer]);
        let mut all = vec![Feature::Producers, Feature::Transactions, Feature::Group(protocol)];
        // Its clients sign nothing.
        all.extend((!is_secured).then_some(Feature::Kinesis));
        let main = *random.one_of(&all);
        let features = Vec::from_iter(all.into_iter().filter(|it| *it == main || random.chance(0.2)));
        let credentials = is_secured.then(|| Credentials::issue(world)).transpose()?;
        let (streams, apps, jobs, next_at) = (vec![READINGS], Vec::new(), 0, world.now());
        let mut users = Self { features, credentials, streams, apps, jobs, next_at, random };
        users.streams.extend(users.features.contains(&Feature::Transactions).then_some(INVOICES));
        for topic in users.streams.clone() {
            let slots = users.random.random_range(1..=6);
            let partitions = users.random.random_range(1..=slots.min(3));
            world.create_app_topic(topic, (slots, partitions), users.settings(world))?;
        }
        if users.features.contains(&Feature::Kinesis) {
            users.streams.push(DELIVERIES);
            world.create_stream(DELIVERIES, users.random.random_range(1..=3), users.settings(world))?;
        }
        for feature in users.features.clone() {
            users.add_app(world, feature, false);
            users.add_app(world, feature, true);
        }
        Ok(users)
    }

    fn settings(&mut self, world: &World) -> StreamSettings {
        let random = &mut self.random;
        let autoscale = random.chance(0.2).then(|| Autoscale {
            min: 1,
            max: random.random_range(2..=6),
            records_per_s: Some(random.magnitude(2, 100) as f64),
            bytes_per_s: None,
            merge_delay: Autoscale::MIN_MERGE_DELAY,
        });
        StreamSettings {
            replicas: world.nodes().len().min(3) as u8,
            autoscale,
            roll_bytes: if random.chance(0.2) { random.magnitude(4 << 10, 64 << 10) } else { 1 << 30 },
            local_retention: random.span(ms(1), secs(3)),
            ..StreamSettings::default()
        }
    }

    fn act(&mut self, world: &mut World) {
        if world.now() < self.next_at {
            return;
        }
        self.next_at = world.now() + self.random.up_to(ms(1000));
        match self.random.random_range(0..10) {
            0..3 if self.apps.len() < MAX_APPS => {
                let (feature, reads) = (*self.random.one_of(&self.features), self.random.chance(0.25));
                self.add_app(world, feature, reads);
            }
            3 => world.restart_app(*self.random.one_of(&self.apps)),
            4 if self.random.chance(0.3) => world.dismiss_app(*self.random.one_of(&self.apps)),
            5 if let Some(credentials) = self.credentials => self.stir_credentials(world, credentials),
            _ => reshard(world, self.random.one_of(self.streams.iter().copied()), &mut self.random),
        }
    }

    /// Adds one that `reads` what the feature's others write, or one of those.
    fn add_app(&mut self, world: &mut World, feature: Feature, reads: bool) {
        let program = match (feature, reads) {
            (Feature::Producers, true) => Program::Consumer(READINGS),
            (Feature::Producers, false) if self.random.chance(0.15) => Program::PlainProducer,
            (Feature::Producers, false) => Program::IdempotentProducer,
            (Feature::Transactions, true) => Program::Consumer(INVOICES),
            (Feature::Transactions, false) => {
                self.jobs += 1;
                let timeout =
                    if self.random.chance(0.3) { self.random.span(ms(500), secs(3)) } else { secs(20) };
                Program::Transactor {
                    id: JOBS[self.random.random_range(0..self.jobs.min(JOBS.len()))],
                    timeout,
                }
            }
            (Feature::Group(protocol), _) => Program::Member { protocol, is_static: self.random.chance(0.4) },
            (Feature::Kinesis, true) => Program::KinesisConsumer,
            (Feature::Kinesis, false) => Program::KinesisProducer,
        };
        let credential = self.credentials.map(|it| match program {
            Program::IdempotentProducer | Program::PlainProducer => {
                self.random.one_of([it.writer, it.doomed])
            }
            Program::Consumer(_) | Program::Member { .. } => it.reader,
            _ => it.both,
        });
        self.start(world, program, credential);
    }

    fn stir_credentials(&mut self, world: &mut World, credentials: Credentials) {
        match self.random.random_range(0..3) {
            0 => world.revoke_credential(credentials.doomed),
            _ if self.apps.len() >= MAX_APPS => {}
            1 => self.start(world, Program::ForbiddenWriter, Some(credentials.reader)),
            _ => self.start(world, Program::ForbiddenReader, Some(credentials.writer)),
        }
    }

    fn start(&mut self, world: &mut World, program: Program, credential: Option<CredentialId>) {
        let random = &mut self.random;
        let library = match program {
            Program::Transactor { .. } | Program::Member { .. } => random.one_of(Library::RETRYING_ALL),
            _ => random.one_of(Library::ALL),
        };
        let habits = Habits {
            library,
            pause: random.span(ms(30), ms(400)),
            timeout: random.span(ms(500), secs(10)),
            mishaps: random.one_of([0.0, 0.03, 0.1, 0.1, 0.25]),
            credential,
        };
        self.apps.push(world.add_app(program, habits));
    }

    /// Once every node's map has a revocation, none takes that credential's writes.
    fn try_revoked_credential(&mut self, world: &mut World) -> Checked {
        let Some(Credentials { doomed, both, .. }) = self.credentials else { return Ok(()) };
        if !world.nodes().all(|node| world.map_on(node).is_none_or(|map| map.is_revoked(doomed))) {
            return Ok(());
        }
        world.add_app(Program::ForbiddenWriter, Habits { credential: Some(doomed), ..Habits::STEADY });
        world.settle_apps(Habits { credential: Some(both), ..Habits::STEADY })
    }
}

impl Credentials {
    fn issue(world: &mut World) -> Checked<Self> {
        Ok(Self {
            writer: world.issue_credential("writer", &[Right::Produce])?,
            reader: world.issue_credential("reader", &[Right::Consume])?,
            both: world.issue_credential("both", &[Right::Admin])?,
            doomed: world.issue_credential("doomed", &[Right::Produce])?,
        })
    }
}
