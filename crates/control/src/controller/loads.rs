//! What each open partition is carrying, by its leader's reports.
//!
//! Children start with their parents' figures, so that a reshard does not look like a drop in load.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::{FastMap, HashRange, Instant, Intent, KeyHash, NodeId, Offset, PartitionId};

use crate::{Applied, MAX_SAMPLE, Map, PartitionReport, Standing};

/// How far back a rate looks. It is short: the autoscaler does its own smoothing.
const RATE_WINDOW: Duration = Duration::from_millis(250);
/// Enough hashes to find a median to within about 4% of the load.
const KEPT_HASHES: usize = 128;

#[derive(Debug, Default)]
pub(super) struct Loads {
    by_partition: FastMap<PartitionId, Load>,
    pub ignored_key_seqs: super::ignored_key_seqs::IgnoredKeySeqs,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Load {
    /// `None` until one has reported.
    pub leader: Option<NodeId>,
    term: u64,
    /// When its leader last reported, or else when it opened.
    pub heard_at: Instant,
    /// How much time its own reports cover.
    pub reported_for: Duration,
    pub next_offset: Offset,
    pub total_bytes: u64,
    pub producers: usize,
    pub crowds_a_node: bool,
    pub is_beyond_repair: bool,
    pub key_table_fullness: f32,
    pub has_refused_keys: bool,
    pub records_per_s: f64,
    pub bytes_per_s: f64,
    /// The hashes of recent records, oldest first.
    pub sample: VecDeque<KeyHash>,
    /// When it was last too busy to count as cold, or else first heard of. The autoscaler keeps this.
    pub warm_at: Option<Instant>,
    /// Its part of its stream's load. The autoscaler keeps this.
    pub share: f64,
    /// How many seconds of reports that rests on.
    pub share_window_s: f64,
}

impl Loads {
    pub fn get(&self, id: PartitionId) -> Option<&Load> {
        self.by_partition.get(&id)
    }

    /// How full one key table would be with the keys of all `partitions`.
    pub fn key_table_fullness(&self, partitions: &[PartitionId]) -> f32 {
        partitions.iter().filter_map(|id| self.get(*id)).map(|load| load.key_table_fullness).sum()
    }

    pub fn get_mut(&mut self, id: PartitionId) -> Option<&mut Load> {
        self.by_partition.get_mut(&id)
    }

    pub fn record(&mut self, now: Instant, map: &Map, leader: NodeId, report: PartitionReport) {
        if !matches!(map.standing(report.partition), Standing::Open(_) | Standing::Reserved(..)) {
            return;
        }
        if let Some(stream) = map.stream_of(report.partition).filter(|_| report.has_ignored_key_seqs) {
            self.ignored_key_seqs.note(now, stream);
        }
        let load = self.by_partition.entry(report.partition).or_default();
        if report.term < load.term {
            return;
        }
        (load.leader, load.term, load.heard_at) = (Some(leader), report.term, now);
        (load.next_offset, load.total_bytes) = (report.next_offset, report.total_bytes);
        (load.producers, load.crowds_a_node) = (report.producers, report.crowds_a_node);
        load.is_beyond_repair = report.is_beyond_repair;
        load.key_table_fullness = report.key_table_fullness;
        load.has_refused_keys = report.has_refused_keys;

        // Until a reshard is published, its load may be counted at the parents, the children or neither.
        if !report.interval.is_zero() && map.intent_of(report.partition).is_none() {
            let seconds = report.interval.as_secs_f64();
            let is_first = load.reported_for.is_zero() && load.records_per_s == 0.0;
            let weight = if is_first { 1.0 } else { seconds / (seconds + RATE_WINDOW.as_secs_f64()) };
            load.records_per_s += weight * (report.records as f64 / seconds - load.records_per_s);
            load.bytes_per_s += weight * (report.bytes as f64 / seconds - load.bytes_per_s);
            load.reported_for = load.reported_for.saturating_add(report.interval);
        }
        load.sample.extend(report.sample.iter().take(MAX_SAMPLE));
        load.sample.drain(..load.sample.len().saturating_sub(KEPT_HASHES));
    }

    pub fn on_applied(&mut self, now: Instant, map: &Map, applied: &Applied) {
        for intent in &applied.ended {
            if let Standing::Sealed(_) = map.standing(intent.coordinator) {
                self.pass_to_children(intent);
            }
        }
        for &id in &applied.touched {
            match map.standing(id) {
                Standing::Open(_) => {
                    let load = self.by_partition.entry(id).or_default();
                    if load.leader.is_none() && map.intent_of(id).is_none() {
                        load.heard_at = now;
                    }
                }
                Standing::Reserved(..) => {}
                Standing::Unborn | Standing::Sealed(_) | Standing::Paged | Standing::Gone => {
                    _ = self.by_partition.remove(&id)
                }
            }
        }
    }

    fn pass_to_children(&mut self, intent: &Intent) {
        let parents: Vec<_> = intent.parents().filter_map(|id| self.by_partition.remove(&id)).collect();
        for child in &intent.children {
            let own = self.by_partition.remove(&child.id).unwrap_or_default();
            let mut load = Load { records_per_s: 0.0, bytes_per_s: 0.0, reported_for: Duration::ZERO, ..own };
            for parent in &parents {
                let part = if intent.children.len() == 1 { 1.0 } else { parent.part_in(child.range) };
                load.records_per_s += part * parent.records_per_s;
                load.bytes_per_s += part * parent.bytes_per_s;
                load.share += part * parent.share;
                load.share_window_s = parent.share_window_s / 4.0;
                load.sample.extend(parent.sample.iter().filter(|hash| child.range.contains(**hash)));
            }
            // Two parents' samples stand for different rates, so together they would mislead.
            if parents.len() > 1 {
                load.sample.clear();
            }
            self.by_partition.insert(child.id, load);
        }
    }
}

impl Load {
    /// How much of the load falls in `range`, which is one side of a split.
    pub fn part_in(&self, range: HashRange) -> f64 {
        let inside = self.sample.iter().filter(|hash| range.contains(**hash)).count();
        (inside as f64 + 0.5) / (self.sample.len() as f64 + 1.0)
    }
}
