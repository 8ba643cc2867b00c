//! What the nodes' loops allocate under a steady load, summed over the cluster.
//!
//! Each test changes one count of the load, and divides the difference in cost by the difference in that count.
//! Allocated bytes stand for copies into new buffers. To see the figures:
//!
//! `cargo test -p tidelog-sim --test costs -- --nocapture`

use std::cell::Cell;
use std::time::Duration;

use tidelog_client::ReaderOptions;
use tidelog_protocol::{HashRange, LogId, StreamSettings};
use tidelog_sim::{Checked, Producer, Reading, Setup, Van, World, secs};

const STREAM: &str = "vans";
const INTERVAL: Duration = Duration::from_millis(16);
/// Buffers and tables have reached their sizes by then.
const WARM_INTERVALS: u32 = 60;
const MEASURED_INTERVALS: u32 = 125;
const PADDING_BYTES: usize = 180;

/// Each node's gateway has records for every partition, in nearly every interval.
const USUAL: Load = Load { nodes: 3, partitions: 6, records: 240, is_numbered: false, readers: 1 };

#[derive(Clone, Copy)]
struct Load {
    nodes: usize,
    partitions: u32,
    /// In each interval.
    records: u32,
    /// Each has a `key_seq` and compresses, so followers must unpack it.
    is_numbered: bool,
    /// Each has an equal part of the hashes.
    readers: u32,
}

/// The figures for one interval.
#[derive(Clone, Copy, Debug)]
struct Cost {
    allocations: f64,
    bytes: f64,
    entries: f64,
    packets: f64,
    clients_packets: f64,
}

thread_local!(static ALLOCATED: Cell<(u64, u64)> = const { Cell::new((0, 0)) });

fn count_allocations(work: &mut dyn FnMut()) {
    let info = allocation_counter::measure(work);
    ALLOCATED.set((ALLOCATED.get().0 + info.count_total, ALLOCATED.get().1 + info.bytes_total));
}

impl Load {
    fn cost(self) -> Checked<Cost> {
        let mut setup = Setup { zones: 3, client_zones: [0, 1, 2].map(Some).into(), ..Setup::default() };
        setup.config.storage = Default::default();
        (setup.config.batch_interval, setup.config.connections_for_batching) = (INTERVAL, 0);
        setup.config.batch_budget = Duration::ZERO;
        let mut world = World::new(setup, 1);
        world.bootstrap(self.nodes, 3)?;
        world.create_stream(STREAM, self.partitions, StreamSettings::default())?;
        let producers: Vec<_> = world
            .nodes()
            .flat_map(|node| world.add_gateway(&[STREAM], Default::default(), Some(node)))
            .collect();
        for range in HashRange::ALL.slices(self.readers) {
            world.add_consumer(STREAM, ReaderOptions { range, ..Default::default() }, Duration::ZERO, None);
        }
        world.run_for(secs(2))?;
        self.write(0..WARM_INTERVALS, &producers, &mut world)?;

        let (entries, packets) = (entries_in(&world), world.packets());
        world.meter_nodes(count_allocations);
        self.write(WARM_INTERVALS..WARM_INTERVALS + MEASURED_INTERVALS, &producers, &mut world)?;
        assert!(world.unanswered().count() < 4 * self.records as usize, "the cluster has fallen behind");
        let (allocations, bytes) = ALLOCATED.take();
        let [allocations, bytes, entries, packets, clients_packets] = [
            allocations,
            bytes,
            entries_in(&world) - entries,
            world.packets().between_nodes - packets.between_nodes,
            world.packets().of_clients - packets.of_clients,
        ]
        .map(|total| total as f64 / f64::from(MEASURED_INTERVALS));
        Ok(Cost { allocations, bytes, entries, packets, clients_packets })
    }

    fn write(self, intervals: std::ops::Range<u32>, producers: &[Producer], world: &mut World) -> Checked {
        for interval in intervals {
            for (van, producer) in (0..self.records).zip(producers.iter().cycle()) {
                let key_seq = self.is_numbered.then_some(interval.into());
                let reading = Reading {
                    van: Van(van),
                    key_seq,
                    key_seq_after: None,
                    padding_bytes: PADDING_BYTES + usize::from(self.is_numbered),
                };
                world.write(*producer, reading, None).expect("the gateway has room");
            }
            world.run_for(INTERVAL)?;
        }
        Ok(())
    }
}

fn entries_in(world: &World) -> u64 {
    let replicas = world.nodes().flat_map(|node| world.replicas_on(node));
    let leaders = replicas.filter(|it| matches!(it.log, LogId::Partition(_)) && it.leading_term.is_some());
    leaders.map(|it| it.applied.index).sum()
}

/// Demands that each of the `count` more of `what` that `heavier` has costs at most so many allocations and bytes.
fn expect_each(what: &str, count: f64, [usual, heavier]: [Cost; 2], limits: (f64, f64)) {
    let each = ((heavier.allocations - usual.allocations) / count, (heavier.bytes - usual.bytes) / count);
    println!(
        "{what}: {:.2} allocations, {:.0} bytes\n  from {usual:.1?}\n  to   {heavier:.1?}",
        each.0, each.1
    );
    assert!(each.0 <= limits.0 && each.1 <= limits.1, "{what} costs {each:.2?}, which is over {limits:?}");
}

#[test]
fn one_more_record() -> Checked {
    let costs = [USUAL.cost()?, Load { records: 2 * USUAL.records, ..USUAL }.cost()?];
    expect_each("a record of 200 bytes", USUAL.records.into(), costs, (0.15, 1200.0));
    Ok(())
}

#[test]
fn one_more_compressed_record_with_a_key_seq() -> Checked {
    let usual = Load { is_numbered: true, ..USUAL };
    let costs = [usual.cost()?, Load { records: 2 * usual.records, ..usual }.cost()?];
    expect_each("a compressed record with a key_seq", usual.records.into(), costs, (0.1, 2100.0));
    Ok(())
}

/// That is its three entry nodes' batches, its three replicas, its acks and its reader's page.
#[test]
fn one_more_entry() -> Checked {
    let costs = [USUAL.cost()?, Load { partitions: 3 * USUAL.partitions, ..USUAL }.cost()?];
    expect_each("an entry", costs[1].entries - costs[0].entries, costs, (38.0, 14_000.0));
    Ok(())
}

/// A link is one node's traffic to another. It brings each of that one's partitions another batch.
#[test]
fn one_more_peer() -> Checked {
    let (larger, links) = (Load { nodes: 6, ..USUAL }, |load: Load| (load.nodes * (load.nodes - 1)) as f64);
    let costs = [USUAL.cost()?, larger.cost()?];
    expect_each("a link in an interval", links(larger) - links(USUAL), costs, (8.0, 2500.0));
    let packets = costs[0].packets / links(USUAL);
    assert!(packets <= 4.5, "a link carries {packets:.1} packets in an interval");
    Ok(())
}

/// Each reader's range spans two partitions, and both have records for it in nearly every interval.
#[test]
fn a_reader_of_neighbouring_partitions_gets_few_packets() -> Checked {
    let load = Load { nodes: 6, partitions: 96, records: 600, readers: 95, ..USUAL };
    let costs = [Load { readers: 0, ..load }.cost()?, load.cost()?];
    let packets = (costs[1].clients_packets - costs[0].clients_packets) / f64::from(load.readers);
    println!(
        "a reader in an interval: {packets:.2} packets\n  from {:.1?}\n  to   {:.1?}",
        costs[0], costs[1]
    );
    assert!(packets <= 1.45, "a reader gets {packets:.2} packets in an interval");
    Ok(())
}
