//! How long a record waits in a busy cluster of nine nodes, on machines that are far apart, uneven, or disagree about
//! the time. Simulated time does not depend on the host, so the limits can be tight. To see the figures:
//!
//! `cargo test -p tidelog-sim --test waits -- --nocapture`

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_client::ReaderOptions;
use tidelog_node::Config;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Instant, LogId, PartitionId, Random, StreamSettings};
use tidelog_sim::{Checked, Conditions, Host, Producer, Setup, Van, World, WriteId, ms, secs};

const STREAM: &str = "vans";
const NODES: usize = 9;
const PARTITIONS: u32 = 18;
const GATEWAYS_A_NODE: usize = 2;
const PRODUCERS_A_GATEWAY: usize = 50;
/// One record is written in each.
const TICK: Duration = Duration::from_micros(250);
const WARM_UP: Duration = Duration::from_millis(1000);
const MEASURED: Duration = Duration::from_secs(2);
/// What a read or a write of a socket takes. A real node has twenty times the clients.
const SYSTEM_CALL: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Default)]
struct Machines {
    /// A round trip takes 1 to 5 ms.
    are_apart: bool,
    /// Their wall clocks are up to 40 ms out.
    have_skewed_clocks: bool,
    /// This is added to each disk job of one node. It is too little for the controller to shun that.
    slow_disk: Duration,
    /// A partition splits so often.
    split_every: Option<Duration>,
    /// Every frame takes about so long.
    hop: Option<Duration>,
    /// What their operator has set.
    configure: Option<fn(&mut Config)>,
    /// What a leader spends on a record, each of which stands for many.
    per_record: Duration,
}

const APART: Machines = Machines {
    are_apart: true,
    have_skewed_clocks: false,
    slow_disk: Duration::ZERO,
    split_every: None,
    hop: None,
    configure: None,
    per_record: Duration::ZERO,
};

#[derive(Clone, Copy, Debug)]
struct Figures {
    /// The median and the 99th percentile.
    delivery: [Duration; 2],
    ack: [Duration; 2],
    entries_per_s: u64,
    packets_per_s: u64,
    redirects: u64,
}

struct Run {
    world: World,
    random: Random,
    producers: Vec<Producer>,
    /// Each with how much of its output has been timed.
    consumers: Vec<(usize, usize)>,
    sent_at: BTreeMap<WriteId, Instant>,
    deliveries: Vec<Duration>,
}

impl Machines {
    fn start(self) -> Checked<Run> {
        let mut setup = Setup { zones: 3, client_zones: [0, 1, 2].map(Some).into(), ..Setup::default() };
        (setup.config.storage, setup.config.connections_for_batching) = (Default::default(), 0);
        self.configure.inspect(|configure| configure(&mut setup.config));
        if self.are_apart {
            setup.conditions = Conditions { latency: ms(1) / 2, jitter: ms(2), ..Conditions::FAIR };
        }
        if let Some(latency) = self.hop {
            setup.conditions = Conditions { latency, jitter: ms(3) / 10, ..Conditions::FAIR };
        }
        let (mut world, mut random) = (World::new(setup, 1), Random::seed_from_u64(1));
        for node in (0..NODES).filter(|_| self.have_skewed_clocks) {
            world.skew_clock(Host::Node(node), random.random_range(-40..=40));
        }
        world.bootstrap(NODES, 3)?;
        world.create_stream(STREAM, PARTITIONS, StreamSettings::default())?;
        let streams = [STREAM; PRODUCERS_A_GATEWAY];
        let producers = (0..NODES * GATEWAYS_A_NODE)
            .flat_map(|gateway| world.add_gateway(&streams, Default::default(), Some(gateway % NODES)))
            .collect();
        let mut add_consumer =
            |_| (world.add_consumer(STREAM, ReaderOptions::default(), Duration::ZERO, None), 0);
        let consumers = (0..3).map(&mut add_consumer).collect();
        world.run_for(secs(1))?;
        world.nodes().for_each(|node| world.starve_of_system_calls(node, SYSTEM_CALL));
        world.nodes().for_each(|node| world.starve_as_leader(node, self.per_record));
        world.slow_disk(NODES - 1, self.slow_disk);
        Ok(Run { world, random, producers, consumers, sent_at: BTreeMap::new(), deliveries: Vec::new() })
    }

    fn measure(self, name: &str) -> Checked<Figures> {
        let mut run = self.start()?;
        run.write_for(WARM_UP, false)?;
        let (entries, packets) = (run.entries(), run.world.packets());
        let period = self.split_every.unwrap_or(MEASURED);
        for number in 1..=MEASURED.div_duration_f64(period) as u64 {
            if self.split_every.is_some() {
                run.world
                    .change(AdminChange::Reshard(STREAM.into(), Reshard::Split(PartitionId(number), None)));
            }
            run.write_for(period, true)?;
        }
        let [entries_per_s, packets_per_s] = [
            run.entries().saturating_sub(entries),
            run.world.packets().between_nodes - packets.between_nodes + run.world.packets().of_clients
                - packets.of_clients,
        ]
        .map(|count| count / MEASURED.as_secs());
        run.write_for(ms(300), false)?;
        assert_eq!(run.deliveries.len(), run.sent_at.len() * run.consumers.len());
        let acks = run.sent_at.keys().map(|write| run.world.wait_of(*write).unwrap_or(Duration::MAX));
        let figures = Figures {
            ack: percentiles(acks.collect()),
            delivery: percentiles(std::mem::take(&mut run.deliveries)),
            entries_per_s,
            packets_per_s,
            redirects: run.world.pool_stats().map(|it| it.redirects).sum(),
        };
        println!("{name}: {figures:.1?}");
        Ok(figures)
    }
}

impl Run {
    fn write_for(&mut self, duration: Duration, is_timed: bool) -> Checked {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            let van = self.random.random_range(0..100_000);
            let producer = self.producers[van as usize % self.producers.len()];
            let write = self.world.write(producer, Van(van), None).expect("the gateway has room");
            self.sent_at.extend(is_timed.then_some((write, self.world.now())));
            self.world.run_for(TICK)?;
            for (consumer, timed) in &mut self.consumers {
                let output = self.world.output(*consumer);
                let sent = output[std::mem::replace(timed, output.len())..]
                    .iter()
                    .filter_map(|it| self.sent_at.get(it));
                self.deliveries.extend(sent.map(|at| self.world.now() - *at));
            }
        }
        Ok(())
    }

    fn entries(&self) -> u64 {
        let replicas = self.world.nodes().flat_map(|node| self.world.replicas_on(node));
        let leaders =
            replicas.filter(|it| matches!(it.log, LogId::Partition(_)) && it.leading_term.is_some());
        leaders.map(|it| it.applied.index).sum()
    }
}

fn percentiles(mut waits: Vec<Duration>) -> [Duration; 2] {
    waits.sort_unstable();
    [50, 99].map(|percent| waits[waits.len() * percent / 100])
}

impl Figures {
    #[track_caller]
    fn expect(self, p99: Duration, entries_per_s: u64, packets_per_s: u64) {
        assert!(self.delivery[1] <= p99 && self.ack[1] <= p99 + ms(1), "{self:.1?}");
        assert!(self.entries_per_s <= entries_per_s && self.packets_per_s <= packets_per_s, "{self:.1?}");
    }
}

#[test]
fn wall_clocks_need_not_agree() -> Checked {
    Machines { have_skewed_clocks: true, ..APART }.measure("skewed clocks")?.expect(ms(37), 1000, 14_500);
    Ok(())
}

#[test]
fn nothing_waits_for_the_slowest_replica() -> Checked {
    Machines { slow_disk: ms(15), ..APART }.measure("a slow disk")?.expect(ms(37), 1000, 14_500);
    Ok(())
}

#[test]
fn busy_producers_hear_of_a_split_without_a_redirect() -> Checked {
    let figures = Machines { split_every: Some(ms(500)), ..Machines::default() }.measure("splits")?;
    figures.expect(ms(35), 950, 12_500);
    assert!(figures.redirects <= 100, "{figures:.1?}");
    Ok(())
}

#[test]
fn a_short_interval_shortens_the_wait_though_hops_are_longer_than_its_steps() -> Checked {
    let configure: fn(&mut Config) = |it| (it.batch_interval, it.batch_budget) = (ms(8), Duration::ZERO);
    let machines = Machines { hop: Some(ms(2)), configure: Some(configure), ..Machines::default() };
    machines.measure("8 ms, on hops of 2")?.expect(ms(24), 2450, 29_000);
    Ok(())
}

#[test]
fn idle_nodes_meet_the_wait_that_is_asked_for() -> Checked {
    let machines = Machines { configure: Some(|it| it.aim_for_wait(ms(10))), ..Machines::default() };
    machines.measure("a target of 10 ms")?.expect(ms(10), 2800, 30_000);
    Ok(())
}

#[test]
fn full_nodes_give_up_the_wait_that_is_asked_for() -> Checked {
    let machines =
        Machines { configure: Some(|it| it.aim_for_wait(ms(10))), per_record: ms(1), ..Machines::default() };
    machines.measure("a target of 10 ms, on full loops")?.expect(ms(70), 1100, 13_500);
    Ok(())
}
