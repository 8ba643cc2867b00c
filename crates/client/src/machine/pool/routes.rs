//! What one producer knows of its stream.

use std::sync::Arc;

use tidelog_protocol::wire::Routes;
use tidelog_protocol::{HashFunction, KeyHash, PartitionId, RangeMap, Stream, StreamId};

/// The newest partition heard of for each hash. Producers that happen to know the same share one copy,
/// since 50,000 maps of 256 partitions would be most of a pool's memory.
pub(super) type RouteMap = Arc<RangeMap<PartitionId>>;

/// A stream, as last heard of.
#[derive(Clone, Debug)]
pub(super) struct Target {
    pub stream: StreamId,
    pub hash: HashFunction,
    pub epoch: u64,
    map: RouteMap,
}

impl Target {
    pub fn new(stream: &Stream, routes: &Routes, latest: &mut RouteMap) -> Self {
        let mut target = Self { stream: stream.id, hash: stream.hash, epoch: 0, map: RouteMap::default() };
        target.learn(routes, latest);
        target
    }

    pub fn route(&self, hash: KeyHash) -> PartitionId {
        *self.map.get(hash)
    }

    pub fn prefetch_route(&self, hash: KeyHash) {
        self.map.prefetch(hash);
    }

    /// Takes in routes of any age, and says which partitions they supersede. `latest` is the last map that
    /// any producer arrived at.
    pub fn learn(&mut self, routes: &Routes, latest: &mut RouteMap) -> Vec<PartitionId> {
        self.epoch = self.epoch.max(routes.epoch);
        let mut superseded = Vec::new();
        for &(range, partition) in &routes.partitions {
            let known = superseded.len();
            superseded.extend(self.map.within(range).map(|(_, old)| *old).filter(|old| *old < partition));
            if superseded.len() > known {
                Arc::make_mut(&mut self.map).raise(range, partition);
            }
        }
        if !superseded.is_empty() {
            if self.map != *latest {
                // A clone has no spare capacity.
                *latest = Arc::new(RangeMap::clone(&self.map));
            }
            self.map = latest.clone();
        }
        superseded
    }
}
