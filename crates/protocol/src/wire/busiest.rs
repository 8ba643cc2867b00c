//! Which keys and clients send a stream the most.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::FastMap;

/// The most first. These are records sent, so retries and refused records count too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Busiest {
    /// Of all keys together.
    pub records_per_s: f64,
    /// Keys, each with its records a second.
    pub keys: Vec<(Bytes, f64)>,
    /// The same for clients: `ADDRESS:PORT` for a native connection, and `CLIENT_ID@ADDRESS` for Kafka's.
    pub clients: Vec<(Bytes, f64)>,
    /// The keys that have last had strays, each with how many since the node that judged them started.
    pub strays: Vec<(Bytes, u64)>,
}

impl Busiest {
    /// Adds what another node has been sent.
    pub fn add(&mut self, other: Self) {
        self.records_per_s += other.records_per_s;
        for (own, other) in [(&mut self.keys, other.keys), (&mut self.clients, other.clients)] {
            let mut sums = FastMap::<_, f64>::default();
            own.drain(..).chain(other).for_each(|(name, rate)| *sums.entry(name).or_default() += rate);
            *own = Self::ranked(sums);
        }
        let mut strays = FastMap::<_, u64>::default();
        self.strays
            .drain(..)
            .chain(other.strays)
            .for_each(|(key, count)| *strays.entry(key).or_default() += count);
        self.strays.extend(strays);
        self.strays.sort_unstable_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
    }

    /// The highest hundred of these rates.
    pub fn ranked(rates: impl IntoIterator<Item = (Bytes, f64)>) -> Vec<(Bytes, f64)> {
        let mut rates = Vec::from_iter(rates);
        rates.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        rates.truncate(100);
        rates
    }
}
