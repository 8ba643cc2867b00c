//! Who owns which key. A key belongs to a producer, a producer to a client, and a client to a worker.

use serde::{Deserialize, Serialize};
use tidelog_protocol::HashFunction;

use super::{Series, Stamp};
use crate::workload::{Fleet, Workload};

/// One of several workers that share a job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shard {
    pub index: u32,
    pub of: u32,
}

impl Shard {
    pub fn owns(self, number: u32) -> bool {
        number % self.of == self.index
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Key {
    /// Its rank by load: the busiest is 0.
    pub serial: u32,
    pub series: Series,
    /// Which of this worker's producers sends it.
    pub producer: u32,
    /// How many records its series has had.
    pub sent: u32,
}

/// One worker's keys.
#[derive(Debug)]
pub struct Keys {
    /// The busiest first.
    pub own: Vec<Key>,
    /// For each of the worker's producers, which of its clients it uses.
    pub client_of: Vec<u32>,
    /// The hash of every key in the fleet, by series. It is needed only to lay out the load.
    pub hashes: Vec<u64>,
}

impl Keys {
    pub fn new(workload: &Workload, shard: Shard) -> Self {
        let Fleet { keys, producers, clients, .. } = workload.fleet;
        let mut client_of = Vec::new();
        let mut adopt = |client| {
            client_of.push(client / shard.of);
            client_of.len() as u32 - 1
        };
        let own_number: Vec<Option<u32>> =
            (0..producers).map(|n| shard.owns(n % clients).then(|| adopt(n % clients))).collect();

        let stamp = Stamp::new(workload);
        let hash_of = |serial| HashFunction::Xxh3.hash(&stamp.key(serial)).0;
        let mut ranked: Vec<(u64, u32)> = (0..keys).map(|serial| (hash_of(serial), serial)).collect();
        ranked.sort_unstable();
        let own = ranked.iter().zip(0..).filter_map(|(&(_, serial), series)| {
            Some(Key { serial, series, producer: own_number[(serial % producers) as usize]?, sent: 0 })
        });
        let mut own: Vec<Key> = own.collect();
        own.sort_unstable_by_key(|key| key.serial);
        Self { own, client_of, hashes: ranked.iter().map(|(hash, _)| *hash).collect() }
    }

    /// Where in `own` the keys are whose series are `chosen`.
    pub fn positions(&self, chosen: impl Fn(usize) -> bool) -> Vec<usize> {
        (0..self.own.len()).filter(|at| chosen(self.own[*at].series as usize)).collect()
    }
}
