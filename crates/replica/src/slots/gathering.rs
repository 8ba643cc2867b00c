//! Finding out which of a partition's keys Kafka's producers have put in other slots, before its first native write.
//!
//! Its leader asks every open partition of the topic, itself too. Each first commits that it takes no more strays unless
//! they have been claimed, and children inherit that. So a list is final, whichever partition of a range gives it.

use std::collections::BTreeSet;

use tidelog_protocol::timing::{ACK_TIMEOUT, RECENT};
use tidelog_protocol::{HashRange, Instant, KeyHash, RangeMap};

/// One leader's notes.
pub(crate) struct Gathering {
    heard: RangeMap<bool>,
    /// None once some partition has had too many to list.
    strays: Option<BTreeSet<KeyHash>>,
    ask_at: Instant,
    /// It asks only while producers keep trying.
    wanted_at: Instant,
}

impl Gathering {
    pub fn new(now: Instant) -> Self {
        Self { heard: RangeMap::default(), strays: Some(BTreeSet::new()), ask_at: now, wanted_at: now }
    }

    pub fn on_wanted(&mut self, now: Instant) {
        self.wanted_at = now;
    }

    /// The hashes whose partitions are to be asked now.
    pub fn ask(&mut self, now: Instant) -> Option<RangeMap<bool>> {
        (self.wake_at() <= now).then(|| {
            self.ask_at = now + ACK_TIMEOUT;
            RangeMap::filled(true).without(&self.heard).collect()
        })
    }

    pub fn on_strays(&mut self, from: HashRange, strays: Option<Vec<KeyHash>>) {
        self.heard.set(from, true);
        match (&mut self.strays, strays) {
            (Some(all), Some(strays)) => all.extend(strays),
            _ => self.strays = None,
        }
    }

    pub fn is_done(&self) -> bool {
        self.heard.lowest(HashRange::ALL)
    }

    pub fn into_strays(self) -> Option<BTreeSet<KeyHash>> {
        self.strays
    }

    pub fn wake_at(&self) -> Instant {
        if self.is_done() || self.ask_at > self.wanted_at + RECENT { Instant::NEVER } else { self.ask_at }
    }
}
