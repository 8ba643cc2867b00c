//! What a worker has counted since it last reported.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{FastMap, PartitionId};

use super::{Activity, Stall, Waits};
use crate::check::Extents;
use crate::clock::{MILLISECOND, Micros};
use crate::workload::Workload;

/// How often workers report. It divides a second.
pub const TICK: Micros = 250 * MILLISECOND;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tick {
    /// When the counting began.
    pub since: Micros,
    /// One for each phase, and a last one for what falls outside them all.
    pub phases: Vec<PhaseCounts>,
    pub readers: Vec<ReaderCounts>,
    pub near_seal: Waits,
    pub activity: FastMap<PartitionId, Activity>,
    pub extents: Extents,
    pub stalls: Vec<Stall>,
    /// Why records were refused, and how many.
    pub refusals: BTreeMap<String, u64>,
}

/// Waits belong to the phase of the intended send. Work done belongs to the phase that it was done in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseCounts {
    pub offered: u64,
    pub saved: u64,
    pub saved_bytes: u64,
    pub delivered: u64,
    pub client_cpu: Micros,
    pub lag: Waits,
    pub ack: Waits,
    pub delivery: Waits,
    pub longest_stall: Micros,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReaderCounts {
    pub records: u64,
    pub delivery: Waits,
    /// Records that were older than the readers' start.
    pub backlog: u64,
    /// When the last of those was delivered.
    pub caught_up: Micros,
    /// Members that have taken their first place in the stream.
    pub placed: u32,
    pub restarts: u64,
    pub expulsions: u64,
    /// Of those that members resumed from, in characters.
    pub longest_checkpoint: usize,
}

impl Tick {
    pub fn new(workload: &Workload, since: Micros) -> Self {
        let phases = vec![PhaseCounts::default(); workload.phases.len() + 1];
        let readers = vec![ReaderCounts::default(); workload.readers.len()];
        Self { since, phases, readers, ..Self::default() }
    }

    #[inline]
    pub fn phase(&mut self, phase: Option<usize>) -> &mut PhaseCounts {
        let outside = self.phases.len() - 1;
        &mut self.phases[phase.unwrap_or(outside)]
    }
}

impl PhaseCounts {
    pub fn merge(&mut self, other: &Self) {
        self.offered += other.offered;
        self.saved += other.saved;
        self.saved_bytes += other.saved_bytes;
        self.delivered += other.delivered;
        self.client_cpu += other.client_cpu;
        self.lag.merge(&other.lag);
        self.ack.merge(&other.ack);
        self.delivery.merge(&other.delivery);
        self.longest_stall = self.longest_stall.max(other.longest_stall);
    }
}

impl ReaderCounts {
    pub fn merge(&mut self, other: &Self) {
        self.records += other.records;
        self.delivery.merge(&other.delivery);
        self.backlog += other.backlog;
        self.caught_up = self.caught_up.max(other.caught_up);
        self.placed += other.placed;
        self.restarts += other.restarts;
        self.expulsions += other.expulsions;
        self.longest_checkpoint = self.longest_checkpoint.max(other.longest_checkpoint);
    }
}
