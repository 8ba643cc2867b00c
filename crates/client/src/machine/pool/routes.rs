//! What one producer knows of its stream.

use std::sync::{Arc, Weak};

use tidelog_protocol::wire::Routes;
use tidelog_protocol::{HashFunction, KeyHash, PartitionId, RangeMap, Stream, StreamId};

/// The newest partition heard of for each hash. Producers that happen to know the same share one copy,
/// since 50,000 maps of 256 partitions would be most of a pool's memory.
pub(super) type RouteMap = Arc<RangeMap<PartitionId>>;

/// What some routes last made of a map. The next producer that has the same map need not work it out.
#[derive(Debug, Default)]
pub(super) struct Lesson {
    before: Weak<RangeMap<PartitionId>>,
    after: Weak<RangeMap<PartitionId>>,
    superseded: Vec<PartitionId>,
}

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

    #[inline]
    pub fn route(&self, hash: KeyHash) -> PartitionId {
        *self.map.get(hash)
    }

    #[inline]
    pub fn prefetch_route(&self, hash: KeyHash) {
        self.map.prefetch(hash);
    }

    /// As [`learn`](Self::learn), for routes that many producers take in. `lesson` must be kept with those.
    pub fn learn_as_others<'a>(
        &mut self,
        routes: &Routes,
        lesson: &'a mut Lesson,
        latest: &mut RouteMap,
    ) -> &'a [PartitionId] {
        match lesson.before.upgrade().zip(lesson.after.upgrade()) {
            Some((before, after)) if before == self.map => {
                (self.map, self.epoch) = (after, self.epoch.max(routes.epoch))
            }
            _ => {
                let before = self.map.clone();
                let superseded = self.learn(routes, latest);
                *lesson =
                    Lesson { before: Arc::downgrade(&before), after: Arc::downgrade(&self.map), superseded };
            }
        }
        &lesson.superseded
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
