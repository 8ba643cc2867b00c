//! What a session has lately been told of each topic, so that few requests wait for a lookup.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::timing::{HEARTBEAT, REQUEST_TIMEOUT};
use tokio::time::Instant;

/// With more topics than this in use, some are looked up again.
const MAX_TOPICS: usize = 4096;
/// One request then looks it up again, and the others do not wait for that.
const RENEW_AFTER: Duration = REQUEST_TIMEOUT;
/// Every request waits then. A topic's settings decide what its records mean, and it may have rested for any time.
const USABLE_FOR: Duration = RENEW_AFTER.saturating_mul(2);
/// The same if no request has come to renew it, as when the node is paused.
const USABLE_UNRENEWED_FOR: Duration = RENEW_AFTER.saturating_add(HEARTBEAT);

pub(crate) struct RecentTopics<T>(BTreeMap<String, Known<T>>);

struct Known<T> {
    topic: T,
    told_at: Instant,
    is_being_renewed: bool,
}

impl<T> Default for RecentTopics<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone> RecentTopics<T> {
    /// Given none, the caller must look the topic up.
    pub fn get(&mut self, now: Instant, name: &str) -> Option<T> {
        let life = |it: &Known<T>| if it.is_being_renewed { USABLE_FOR } else { USABLE_UNRENEWED_FOR };
        let known = self.0.get_mut(name).filter(|it| now - it.told_at < life(it))?;
        let is_usable =
            now - known.told_at < RENEW_AFTER || std::mem::replace(&mut known.is_being_renewed, true);
        is_usable.then(|| known.topic.clone())
    }

    pub fn remember(&mut self, now: Instant, name: &str, topic: T) {
        if self.0.len() >= MAX_TOPICS && !self.0.contains_key(name) {
            self.0.pop_last();
        }
        self.0.insert(name.into(), Known { topic, told_at: now, is_being_renewed: false });
    }

    pub fn forget(&mut self, name: &str) {
        self.0.remove(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_rest_no_request_gets_the_topic_as_it_was_before() {
        let (mut topics, start) = (RecentTopics::default(), Instant::now());
        topics.remember(start, "mileage", "plain");
        let mut get = |ms| topics.get(start + Duration::from_millis(ms), "mileage").is_some();
        assert_eq!(
            [900, 1100, 1100].map(&mut get),
            [true, false, true],
            "one request renews it for the others"
        );
        assert_eq!([10_000, 10_000].map(get), [false; 2]);
    }

    #[test]
    fn no_request_that_has_lain_through_a_short_pause_gets_the_topic_as_it_was_before() {
        let (mut topics, start) = (RecentTopics::default(), Instant::now());
        topics.remember(start, "mileage", "whole");
        assert_eq!([1500; 2].map(|ms| topics.get(start + Duration::from_millis(ms), "mileage")), [None; 2]);
    }
}
