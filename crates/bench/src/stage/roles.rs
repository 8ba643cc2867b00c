//! How many workers a workload needs, and which of them produce and which read.

use anyhow::{Result, ensure};

use super::Options;
use crate::fleet::Shard;
use crate::link::Role;
use crate::workload::{Action, Mode, Workload};

/// Well under what one worker can do at one record a frame, which leaves it room to catch up after a stall.
const SENDS_PER_WORKER: f64 = 40_000.0;
const DELIVERIES_PER_WORKER: f64 = 100_000.0;
/// Among this many, no two records share a send or an ack's read, and every socket is out of the cache.
const MANY_CLIENTS: u32 = 10_000;
/// A process may have 20,000 files open, and a connection that is being replaced takes two.
const CONNECTIONS_PER_WORKER: u32 = 12_000;

/// What one role asks of the workers.
struct Need {
    /// For its load.
    wanted: f64,
    /// For its connections.
    least: u32,
    /// That it could give work to.
    most: u32,
}

impl Need {
    fn of_producers(workload: &Workload) -> Self {
        let Workload { fleet, events, .. } = workload;
        let clients = fleet.clients.min(fleet.producers);
        // A key that has two producers, or moves between them, needs both in one worker.
        let pairs = fleet.shared_keys > 0 || events.iter().any(|e| e.action == Action::RestartProducers);
        let effort = if clients >= MANY_CLIENTS { 3.0 } else { 1.0 };
        Self {
            wanted: effort * heaviest_rate(workload) / SENDS_PER_WORKER,
            least: clients.div_ceil(CONNECTIONS_PER_WORKER),
            most: clients.min(if pairs { fleet.producers / 2 } else { clients }).max(1),
        }
    }

    fn of_readers(workload: &Workload, role: Role) -> Self {
        let Workload { readers, cluster, stream, .. } = workload;
        let readers = readers.iter().filter(|readers| readers.history == (role == Role::HistoryReaders));
        let partitions = stream.autoscale.map_or(stream.partitions, |autoscale| autoscale.max);
        let connections = readers.clone().map(|readers| {
            let slices = if readers.mode == Mode::All { 1 } else { readers.members };
            readers.members * (1 + (cluster.nodes as u32).min(8 + partitions / slices))
        });
        let copies: u32 = readers.clone().map(|readers| readers.copies()).sum();
        Self {
            wanted: heaviest_rate(workload) * f64::from(copies) / DELIVERIES_PER_WORKER,
            least: connections.sum::<u32>().div_ceil(CONNECTIONS_PER_WORKER),
            most: readers.map(|readers| readers.members).sum(),
        }
    }
}

/// Enough workers for the load if there are the cores, and always enough for the connections.
pub(super) fn places(workload: &Workload, options: &Options) -> Result<Vec<(Role, Shard)>> {
    let needs = [
        (Role::Producers, Need::of_producers(workload)),
        (Role::Readers, Need::of_readers(workload, Role::Readers)),
        (Role::HistoryReaders, Need::of_readers(workload, Role::HistoryReaders)),
    ];
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let wanted: f64 = needs.iter().map(|(_, need)| need.wanted.ceil()).sum();
    // Work comes in bursts, to the nodes and the workers in turn, so they can share some cores.
    let total = options.workers.unwrap_or((wanted as u32).min(cores as u32 * 3 / 4));

    let mut places = Vec::new();
    for (at, (role, need)) in needs.iter().enumerate() {
        let later = needs[at + 1..].iter().map(|(_, need)| need);
        let left = total.saturating_sub(places.len() as u32);
        let share = need.wanted / later.clone().fold(need.wanted, |sum, need| sum + need.wanted);
        let spare = left.saturating_sub(later.map(|need| need.least).sum());
        let of = ((f64::from(left) * share).round() as u32).min(spare).max(need.least).min(need.most);
        places.extend((0..of).map(|index| (*role, Shard { index, of })));
    }
    let enough = options.workers.is_none_or(|given| places.len() <= given as usize);
    ensure!(enough, "this workload needs --workers {} or more", places.len());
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
