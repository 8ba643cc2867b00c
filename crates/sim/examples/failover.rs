//! Times the longest write after one fault, over many seeds.
//!
//! `cargo run --release -p tidelog-sim --example failover`

use std::time::Duration;

use tidelog_protocol::StreamSettings;
use tidelog_sim::{Checked, Host, Setup, Van, World, ms, secs};

const STREAM: &str = "vans";
const NODES: usize = 6;
const GATEWAYS: usize = 30;
const SEEDS: usize = 30;

type Fault = fn(&mut World, usize);

fn main() -> Checked {
    let faults: [(&str, Fault); 4] = [
        ("kill", World::kill),
        ("silent kill", World::kill_silently),
        ("pause", |world, node| world.pause(Host::Node(node))),
        ("cut from the other nodes", World::isolate),
    ];
    println!("fault,longest write in the best seed ms,in the median seed,in the worst seed");
    for (name, fault) in faults {
        let mut waits = (0..SEEDS).map(|seed| longest_write(fault, seed)).collect::<Checked<Vec<_>>>()?;
        waits.sort_unstable();
        let [best, median, worst] = [0, SEEDS / 2, SEEDS - 1].map(|at| waits[at].as_millis());
        println!("{name},{best},{median},{worst}");
    }
    Ok(())
}

fn longest_write(fault: Fault, seed: usize) -> Checked<Duration> {
    let mut setup = Setup { zones: 3, ..Setup::default() };
    setup.config.storage = Default::default();
    let mut world = World::new(setup, seed as u64);
    world.bootstrap(NODES, 3)?;
    world.create_stream(STREAM, 12, StreamSettings::default())?;
    let producers: Vec<_> =
        (0..GATEWAYS).flat_map(|_| world.add_gateway(&[STREAM], Default::default(), None)).collect();
    world.run_for(secs(3))?;
    let mut writes = Vec::new();
    for (van, producer) in (0..1000).zip(producers.iter().cycle()) {
        if van == 250 {
            fault(&mut world, seed % NODES);
        }
        writes.extend(world.write(*producer, Van(van), None));
        world.run_for(ms(2))?;
    }
    world.run_until(secs(30), |world| world.unanswered().next().is_none())?;
    Ok(writes.iter().map(|it| world.wait_of(*it).unwrap_or(Duration::MAX)).max().unwrap_or_default())
}
