//! How many workers a workload needs, and which of them produce and which read.

use anyhow::{Result, ensure};

use super::Options;
use crate::fleet::Shard;
use crate::link::Role;
use crate::workload::{Action, Mode, Workload};

/// Well under what one worker can do at one record a frame, which leaves it room to catch up after a stall.
const SENDS_PER_WORKER: f64 = 20_000.0;
const DELIVERIES_PER_WORKER: f64 = 40_000.0;
/// A process may have 20,000 files open, and a connection that is being replaced takes two.
const CONNECTIONS_PER_WORKER: u32 = 12_000;

/// Enough workers for the load if there are the cores, and always enough for the connections.
pub(super) fn places(workload: &Workload, options: &Options) -> Result<Vec<(Role, Shard)>> {
    let Workload { fleet, readers, cluster, .. } = workload;
    let (clients, nodes) = (fleet.clients.min(fleet.producers), cluster.nodes as u32);
    let members: u32 = readers.iter().map(|readers| readers.members).sum();
    let partitions = workload.stream.autoscale.map_or(workload.stream.partitions, |autoscale| autoscale.max);
    let reader_connections = readers.iter().map(|readers| {
        let slices = if readers.mode == Mode::All { 1 } else { readers.members };
        readers.members * (1 + nodes.min(8 + partitions / slices))
    });
    let client_connections = clients.saturating_mul(if options.dial_leaders { 1 + nodes } else { 1 });
    let least = [client_connections, reader_connections.sum()].map(|n| n.div_ceil(CONNECTIONS_PER_WORKER));

    let sends = heaviest_rate(workload);
    let deliveries = sends * f64::from(readers.iter().map(|readers| readers.copies()).sum::<u32>());
    let wanted = [sends / SENDS_PER_WORKER, deliveries / DELIVERIES_PER_WORKER];
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as f64;
    let total = options.workers.map_or((wanted[0].ceil() + wanted[1].ceil()).min(cores / 2.0), f64::from);

    // A key that has two producers, or moves between them, needs both in one worker.
    let pairs = fleet.shared_keys > 0 || workload.events.iter().any(|e| e.action == Action::RestartProducers);
    let most_producers = clients.min(if pairs { fleet.producers / 2 } else { clients }).max(1);
    let fair =
        (total * wanted[0] / (wanted[0] + wanted[1])).round().min(total - members.min(1) as f64) as u32;
    let producers = fair.max(least[0]).min(most_producers);
    let readers = (total as u32).saturating_sub(producers).max(least[1]).min(members);
    let enough = options.workers.is_none_or(|given| producers + readers <= given);
    ensure!(enough, "this workload needs --workers {} or more", producers + readers);
    let shards = |role, of| (0..of).map(move |index| (role, Shard { index, of }));
    let mut places: Vec<_> =
        shards(Role::Producers, producers).chain(shards(Role::Readers, readers)).collect();
    let way_through = |Shard { index, of }| (f64::from(index) + 0.5) / f64::from(of);
    places.sort_by(|a, b| way_through(a.1).total_cmp(&way_through(b.1)));
    Ok(places)
}

/// The most records a second that the workers should be ready to send. History is written flat out, the
/// backlog of a silence is due all at once, and after a fault every producer has something to settle.
fn heaviest_rate(workload: &Workload) -> f64 {
    let history = workload.history.map(|_| 8.0 * SENDS_PER_WORKER);
    let silences = workload.events.iter().filter(|event| event.action == Action::Silence);
    let silent_s =
        silences.map(|event| event.share.unwrap_or(0.0) * event.lasts.unwrap_or(workload.seconds()));
    let backlogs = silent_s.map(|seconds| seconds * workload.peak_rate());
    backlogs.chain(history).fold(workload.peak_rate().max(workload.fleet.producers.into()), f64::max)
}
