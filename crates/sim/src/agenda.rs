//! Things that are to happen, in order of time.

use std::collections::BTreeMap;

use tidelog_protocol::Instant;

/// Events at the same instant keep the order in which they were added, so that runs replay.
pub(crate) struct Agenda<T> {
    events: BTreeMap<(Instant, u64), T>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { events: BTreeMap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Instant, event: T) {
        self.added += 1;
        self.events.insert((at, self.added), event);
    }

    pub fn next_at(&self) -> Instant {
        self.events.first_key_value().map_or(Instant::NEVER, |((at, _), _)| *at)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&T) -> bool) {
        self.events.retain(|_, event| is_kept(event));
    }

    pub fn pop(&mut self) -> Option<T> {
        self.events.pop_first().map(|(_, event)| event)
    }
}
