//! Routes that the entry node has sent unasked, with the acks of batches that showed an old epoch.
//!
//! A producer takes them in before its next record is placed, so a busy one is not redirected. They are kept only for a
//! while: one that has been silent for longer asks its partition first, and learns from the answer. So does one that is
//! left behind the latest epoch that has been pushed, because it has missed too many to be sent their routes.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::wire::NewRoutes;
use tidelog_protocol::{FastMap, Instant, PartitionId, StreamId, marks};

use super::routes::{Lesson, RouteMap, Target};

pub(super) const KEPT_FOR: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Pushed {
    kept: VecDeque<(Instant, NewRoutes, Lesson)>,
    /// The latest of each stream that has been pushed.
    epochs: FastMap<StreamId, u64>,
}

impl Pushed {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Whether `target` lacks routes that its stream is known to have.
    #[inline]
    pub fn has_left_behind(&self, target: &Target) -> bool {
        self.epochs.get(&target.stream).is_some_and(|epoch| target.epoch < *epoch)
    }

    pub fn add(&mut self, now: Instant, new: NewRoutes) {
        let epoch = self.epochs.entry(new.stream).or_default();
        *epoch = new.routes.epoch.max(*epoch);
        let covers = |old: &NewRoutes| {
            old.stream == new.stream
                && old.since_epoch <= new.since_epoch
                && old.routes.epoch >= new.routes.epoch
        };
        if new.since_epoch < new.routes.epoch && !self.kept.iter().any(|(_, old, _)| covers(old)) {
            self.kept.push_back((now, new, Lesson::default()));
        }
        self.expire(now);
    }

    pub fn expire(&mut self, now: Instant) {
        while self.kept.front().is_some_and(|(at, ..)| now - *at >= KEPT_FOR || self.kept.len() > MOST_KEPT) {
            self.kept.pop_front();
        }
    }

    /// Brings `target` up to date, and calls `on_superseded` with each partition that it no longer routes to.
    pub fn teach(
        &mut self,
        target: &mut Target,
        latest: &mut RouteMap,
        mut on_superseded: impl FnMut(PartitionId),
    ) {
        let newest = self.kept.iter().rfind(|(_, new, _)| new.stream == target.stream);
        if newest.is_none_or(|(_, new, _)| new.routes.epoch <= target.epoch) {
            return;
        }
        for (_, new, lesson) in &mut self.kept {
            if new.stream == target.stream && (new.since_epoch..new.routes.epoch).contains(&target.epoch) {
                marks::reached("producer took in routes that were pushed");
                target
                    .learn_as_others(&new.routes, lesson, latest)
                    .iter()
                    .copied()
                    .for_each(&mut on_superseded);
            }
        }
    }
}
