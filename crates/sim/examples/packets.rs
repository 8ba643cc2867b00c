//! Counts what a record costs the network, in simulated clusters of the sizes given.
//!
//! `cargo run --release -p tidelog-sim --example packets -- 10 100 1000`
//!
//! Every node has a gateway that writes 1,000 records a second, all over a stream that has 8 partitions for every 3
//! nodes. A packet is one write to a socket between two nodes. TCP's own acknowledgements are not counted.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tidelog_node::Gist;
use tidelog_protocol::StreamSettings;
use tidelog_sim::{Catch, Checked, Producer, Setup, Van, World, WriteId, ms, secs};

const STREAM: &str = "vans";

fn main() -> Checked {
    println!("nodes,packets a record,hops a record,peers of the median node,ack p50 ms,ack p99 ms");
    std::env::args().skip(1).try_for_each(|nodes| measure(nodes.parse().expect("a number of nodes")))
}

fn measure(nodes: usize) -> Checked {
    let mut setup = Setup { zones: 3, ..Setup::default() };
    setup.config.storage = Default::default();
    let mut world = World::new(setup, 1);
    world.bootstrap(nodes, 3)?;
    world.create_stream(STREAM, nodes as u32 * 8 / 3, StreamSettings::default())?;
    let producers: Vec<_> =
        world.nodes().flat_map(|node| world.add_gateway(&[STREAM], Default::default(), Some(node))).collect();
    world.run_for(secs(3))?;
    let mut vans = (0..).map(Van);
    write_for(ms(400), &producers, &mut vans, &mut world)?;

    let (hops, packets_before) = (Rc::new(Cell::new(0)), world.packets().between_nodes);
    let counter = hops.clone();
    world.set_trap(Catch::Copies, move |letter| {
        counter.update(|hops| hops + u64::from(matches!(letter.gist, Gist::PartitionRequest(_))));
        false
    });
    let writes = write_for(ms(320), &producers, &mut vans, &mut world)?;
    let [packets, hops] = [world.packets().between_nodes - packets_before, hops.get()]
        .map(|it| it as f64 / writes.len() as f64);
    world.run_for(secs(1))?;

    let mut waits: Vec<_> = writes.iter().map(|it| world.wait_of(*it).unwrap_or(Duration::MAX)).collect();
    let mut peers: Vec<_> = world.nodes().filter_map(|it| Some(world.node(it)?.metrics().peers)).collect();
    waits.sort_unstable();
    peers.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_millis());
    println!("{nodes},{packets:.2},{hops:.2},{},{p50},{p99}", peers[nodes / 2]);
    Ok(())
}

fn write_for(
    duration: Duration,
    producers: &[Producer],
    vans: &mut impl Iterator<Item = Van>,
    world: &mut World,
) -> Checked<Vec<WriteId>> {
    let (end, mut writes) = (world.now() + duration, Vec::new());
    while world.now() < end {
        for (producer, van) in producers.iter().zip(&mut *vans) {
            writes.extend(world.write(*producer, van, None));
        }
        world.run_for(ms(1))?;
    }
    Ok(writes)
}
