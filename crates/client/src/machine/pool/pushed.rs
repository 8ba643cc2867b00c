//! Routes that the entry node has sent unasked, with the acks of batches that showed an old epoch.
//!
//! A producer takes them in before its next record is placed, so a busy one is not redirected. They are kept only for a
//! while: one that has been silent for longer asks its partition first, and learns from the answer.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::wire::NewRoutes;
use tidelog_protocol::{Instant, PartitionId, marks};

use super::routes::{Lesson, RouteMap, Target};

pub(super) const KEPT_FOR: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Pushed(VecDeque<(Instant, NewRoutes, Lesson)>);

impl Pushed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, now: Instant, new: NewRoutes) {
        let covers = |old: &NewRoutes| {
            old.stream == new.stream
                && old.since_epoch <= new.since_epoch
                && old.routes.epoch >= new.routes.epoch
        };
        if !self.0.iter().any(|(_, old, _)| covers(old)) {
            self.0.push_back((now, new, Lesson::default()));
        }
        self.expire(now);
    }

    pub fn expire(&mut self, now: Instant) {
        while self.0.front().is_some_and(|(at, ..)| now - *at >= KEPT_FOR || self.0.len() > MOST_KEPT) {
            self.0.pop_front();
        }
    }

    /// Brings `target` up to date, and calls `on_superseded` with each partition that it no longer routes to.
    pub fn teach(
        &mut self,
        target: &mut Target,
        latest: &mut RouteMap,
        mut on_superseded: impl FnMut(PartitionId),
    ) {
        let newest = self.0.iter().rfind(|(_, new, _)| new.stream == target.stream);
        if newest.is_none_or(|(_, new, _)| new.routes.epoch <= target.epoch) {
            return;
        }
        for (_, new, lesson) in &mut self.0 {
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
