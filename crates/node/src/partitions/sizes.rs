//! Measuring the sealed files whose stored sizes retention needs.
//!
//! The footer gives a file's size. To tell its slots' shares it must be read, so a node does that for one file at a time.

use std::collections::BTreeMap;

use tidelog_control::{Map, StoredSize};
use tidelog_protocol::{Ending, Offset, PartitionId, Slots};
use tidelog_storage::{Pending, Store};

/// The most that one report has. Each takes a read of a footer.
const MOST_AT_ONCE: usize = 256;

#[derive(Default)]
pub(crate) struct Sizes {
    /// By partition, with the ending of the file that is measured.
    files: BTreeMap<PartitionId, (Ending, Measurement)>,
    weighing: Option<Weighing>,
}

enum Measurement {
    Running(Pending<u64>),
    /// The file has this size, which these slots share.
    Shared(u64, Slots),
    Done(StoredSize),
}

/// The file that is being read.
struct Weighing {
    id: PartitionId,
    ending: Ending,
    weights: BTreeMap<u32, u64>,
    page: Pending<(BTreeMap<u32, u64>, Offset)>,
}

impl Sizes {
    /// Gives those that it has, until the map has them too, and begins on others. One that fails is begun again at the next report.
    pub fn report(&mut self, map: &Map, store: &mut Store) -> Vec<(PartitionId, StoredSize)> {
        let (mut earlier, mut sizes) = (std::mem::take(&mut self.files), Vec::new());
        let held = map.unmeasured(store.node()).filter(|(id, ..)| store.has_sealed(*id));
        for (id, ending, slots) in Vec::from_iter(held.take(MOST_AT_ONCE)) {
            let measurement = match earlier.remove(&id).filter(|(it, _)| it.digest == ending.digest) {
                Some((_, Measurement::Running(job))) if !job.is_running() => match (job.take(), slots) {
                    (Some(Ok(bytes)), Some(slots)) => Measurement::Shared(bytes, slots),
                    (Some(Ok(bytes)), None) => Measurement::Done(size(ending, bytes, BTreeMap::new())),
                    _ => continue,
                },
                Some((_, measurement)) => measurement,
                None => Measurement::Running(store.measure_records((id, ending))),
            };
            if let Measurement::Done(size) = &measurement {
                sizes.push((id, size.clone()));
            }
            self.files.insert(id, (ending, measurement));
        }
        self.begin_weighing(store);
        sizes
    }

    /// Takes the page that has been weighed, if one has, and begins on the next.
    pub fn follow_store(&mut self, store: &mut Store) {
        let Some(Weighing { id, ending, mut weights, page }) =
            self.weighing.take_if(|it| !it.page.is_running())
        else {
            return;
        };
        match (self.files.get(&id).filter(|(it, _)| *it == ending), page.take()) {
            (Some(&(_, Measurement::Shared(bytes, slots))), Some(Ok((more, next)))) => {
                more.into_iter().for_each(|(slot, weight)| *weights.entry(slot).or_default() += weight);
                if next < ending.offset {
                    let page = store.weigh_slots((id, ending), slots, next);
                    self.weighing = Some(Weighing { id, ending, weights, page });
                } else {
                    self.files.insert(id, (ending, Measurement::Done(size(ending, bytes, weights))));
                }
            }
            _ => _ = self.files.remove(&id),
        }
        self.begin_weighing(store);
    }

    /// One holder's word will do. Each begins with other files, so that few are read more than once.
    fn begin_weighing(&mut self, store: &mut Store) {
        if self.weighing.is_some() {
            return;
        }
        let shared = self.files.iter().filter_map(|(id, (ending, measurement))| match measurement {
            Measurement::Shared(_, slots) => Some((*id, *ending, *slots)),
            _ => None,
        });
        let next = shared.min_by_key(|(_, ending, _)| ending.digest.then(&store.node().0.to_le_bytes()).0);
        self.weighing = next.map(|(id, ending, slots)| Weighing {
            id,
            ending,
            weights: BTreeMap::new(),
            page: store.weigh_slots((id, ending), slots, 0),
        });
    }
}

/// The slots never count for more than the file.
fn size(ending: Ending, bytes: u64, mut weights: BTreeMap<u32, u64>) -> StoredSize {
    let scale = (bytes as f64 / weights.values().sum::<u64>() as f64).min(1.0);
    weights.values_mut().for_each(|it| *it = (*it as f64 * scale) as u64);
    StoredSize { digest: ending.digest, bytes, slots: weights.into() }
}
