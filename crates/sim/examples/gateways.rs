//! Counts what gateways that linger cost the network, when all is well and when it is not.
//!
//! `cargo run --release -p tidelog-sim --example gateways`
//!
//! Each writes 60 records a second, as at the day's peak, and lingers for 200 ms. So at best it sends five packets a
//! second, and gets five back.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use tidelog_client::machine::PoolOptions;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Random, StreamSettings};
use tidelog_sim::{Checked, Producer, Setup, Van, World, WriteId, ms, secs};

const STREAM: &str = "vans";
const NODES: usize = 18;
const GATEWAYS: usize = 100;
const RECORDS_PER_MS: usize = 6;
const MEASURED_S: u64 = 6;

struct Conditions {
    name: &'static str,
    /// Two a second renew 3% of the hashes, as the day's morning and evening do.
    rolls: bool,
    /// What each link between nodes adds.
    delay: Duration,
    /// What it costs a node to take in a byte.
    per_byte: Duration,
}

fn main() -> Checked {
    let calm = Conditions { name: "calm", rolls: false, delay: ms(0), per_byte: ms(0) };
    let resharding = Conditions { name: "resharding", rolls: true, ..calm };
    let late = Conditions { name: "resharding and late", delay: ms(25), ..resharding };
    let very_late = Conditions { name: "resharding and very late", delay: ms(60), ..resharding };
    let starved =
        Conditions { name: "resharding and starved", per_byte: Duration::from_micros(6), ..resharding };
    println!("conditions,packets a gateway a second,between nodes a record,ack p50 ms,ack p99 ms,longest ms");
    [calm, resharding, late, very_late, starved].iter().try_for_each(measure)
}

fn measure(conditions: &Conditions) -> Checked {
    let mut setup = Setup { zones: 3, ..Setup::default() };
    setup.config.storage = Default::default();
    let (mut world, mut random) = (World::new(setup, 1), Random::seed_from_u64(1));
    world.bootstrap(NODES, 3)?;
    world.create_stream(STREAM, 64, StreamSettings::default())?;
    let options = PoolOptions { linger: ms(200), ..Default::default() };
    let producers: Vec<_> = (0..GATEWAYS).flat_map(|_| world.add_gateway(&[STREAM], options, None)).collect();
    world.run_for(secs(2))?;
    for node in 0..NODES {
        world.slow_sending(node, conditions.delay);
        world.starve(node, conditions.per_byte);
    }
    write_for(2, conditions, &producers, &mut random, &mut world)?;
    let before = world.packets();
    let writes = write_for(MEASURED_S, conditions, &producers, &mut random, &mut world)?;
    let of_clients =
        (world.packets().of_clients - before.of_clients) as f64 / (GATEWAYS as u64 * MEASURED_S) as f64;
    let between_nodes = (world.packets().between_nodes - before.between_nodes) as f64 / writes.len() as f64;
    world.run_until(secs(60), |world| world.unanswered().next().is_none())?;

    let mut waits: Vec<_> = writes.iter().map(|it| world.wait_of(*it).unwrap_or(Duration::MAX)).collect();
    waits.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].as_millis());
    println!("{},{of_clients:.1},{between_nodes:.2},{p50},{p99},{most}", conditions.name);
    Ok(())
}

fn write_for(
    seconds: u64,
    conditions: &Conditions,
    producers: &[Producer],
    random: &mut Random,
    world: &mut World,
) -> Checked<Vec<WriteId>> {
    let mut writes = Vec::new();
    for millisecond in 0..seconds * 1000 {
        if conditions.rolls && millisecond % 500 == 0 {
            let (map, streams) = (world.map(), world.map().streams());
            let open: Vec<_> = streams.flat_map(|it| map.open_partitions(it.id)).map(|it| it.id).collect();
            let roll = Reshard::Roll(open[random.random_range(0..open.len())]);
            world.change(AdminChange::Reshard(STREAM.into(), roll));
        }
        for _ in 0..RECORDS_PER_MS {
            let producer = producers[random.random_range(0..producers.len())];
            writes.extend(world.write(producer, Van(random.random_range(0..1 << 20)), None));
        }
        world.run_for(ms(1))?;
    }
    Ok(writes)
}
