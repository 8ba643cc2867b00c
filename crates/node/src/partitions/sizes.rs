//! Measuring the sealed files whose stored sizes retention needs.

use std::collections::BTreeMap;

use tidelog_control::{Map, StoredSize};
use tidelog_protocol::{Digest, PartitionId};
use tidelog_storage::{Pending, Store};

/// The most that one report has. Each takes a read of a footer.
const MOST_AT_ONCE: usize = 256;

/// By partition, with the digest of the file that is measured.
#[derive(Default)]
pub(crate) struct Sizes(BTreeMap<PartitionId, (Digest, Measurement)>);

enum Measurement {
    Running(Pending<u64>),
    Done(u64),
}

impl Sizes {
    /// Gives those that it has, until the map has them too, and begins on others. One that fails is begun again at the next report.
    pub fn report(&mut self, map: &Map, store: &mut Store) -> Vec<(PartitionId, StoredSize)> {
        let (mut earlier, mut sizes) = (std::mem::take(&mut self.0), Vec::new());
        let held = map.unmeasured(store.node()).filter(|(id, _)| store.has_sealed(*id));
        for (id, ending) in Vec::from_iter(held.take(MOST_AT_ONCE)) {
            let measurement = match earlier.remove(&id).filter(|(digest, _)| *digest == ending.digest) {
                Some((_, Measurement::Running(job))) if !job.is_running() => match job.take() {
                    Some(Ok(bytes)) => Measurement::Done(bytes),
                    _ => continue,
                },
                Some((_, measurement)) => measurement,
                None => Measurement::Running(store.measure_records((id, ending))),
            };
            if let Measurement::Done(bytes) = measurement {
                sizes.push((id, StoredSize { digest: ending.digest, bytes }));
            }
            self.0.insert(id, (ending.digest, measurement));
        }
        sizes
    }
}
