//! The synthetic fleet: which key sends what, and when. It is all drawn from the seed, and does no I/O.

mod arrivals;
mod keys;
mod mix;
mod reading;
mod recording;
mod telemetry;

use rand::{Rng, SeedableRng};
use tidelog_protocol::Random;

use crate::workload::Workload;

pub use arrivals::Arrivals;
pub use keys::{Key, Keys, Shard};
pub use mix::Mix;
pub use reading::{KeyName, Reading, Stamp};
pub use recording::Recording;

/// Names one producer's series of one key's records.
///
/// A key's series is its rank in hash order, so a reader's series lie side by side. The second producers of
/// shared keys have theirs after all those.
pub type Series = u32;

/// The zone of the client or reader with this number. Each run of as many as there are zones has one in each, from a
/// random start, so that a zone follows from neither keys nor ranges. Without zones it is 0.
pub fn zone_of(workload: &Workload, number: usize) -> usize {
    let zones = workload.cluster.zones.unwrap_or(1);
    (number + random_for(workload.seed, "zone", number / zones).random_range(0..zones)) % zones
}

/// Randomness that is the same in every process that asks for the same purpose.
pub fn random_for(seed: u64, purpose: &str, number: usize) -> Random {
    Random::seed_from_u64(twox_hash::XxHash3_64::oneshot_with_seed(
        seed,
        format!("{purpose}{number}").as_bytes(),
    ))
}
