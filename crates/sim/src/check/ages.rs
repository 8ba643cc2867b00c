//! Nothing is deleted by age, and no key is forgotten, before its time has really passed.
//!
//! That is promised whatever the clocks do, once the cluster counts a steady time. Before that, it is promised while no more
//! than one machine's clock has been wrong, in a cluster of three or more. Nodes learn
//! the time from each other's messages, so it may also happen sooner by as long as one of those was held up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_control::Map;
use tidelog_protocol::Instant;

use super::{Checked, Checker};
use crate::dice::secs;
use crate::{Host, require};

/// What a message may take when nothing holds it up, a fresh connection included.
const USUAL_DELAY: Duration = secs(1);
/// How long a slot must remember an idle producer, where keys do not expire.
const PRODUCER_LIFE: Duration = Duration::from_hours(24);

/// The true time, and all that may have misled the nodes about it.
#[derive(Default)]
pub(crate) struct Clocks {
    pub now: Instant,
    /// When a node was first paused, or something between two nodes first had to wait.
    pub first_stall_at: Option<Instant>,
    /// The streams' key expiry. Without one, no key may ever be forgotten.
    pub key_life: Option<Duration>,
    /// A stream that has a key expiry of its own, and gets one record for each key.
    pub stream_with_own_expiry: Option<&'static str>,
    /// A slot remembers a producer for this long, even if keys expire sooner.
    pub least_producer_life: Duration,
    /// The furthest that each client's clock has been ahead, and that any node's has been behind.
    ahead_ms: BTreeMap<Host, i64>,
    behind_ms: i64,
    ever_wrong: BTreeSet<usize>,
    is_past_outvoting: bool,
    /// The furthest that any node's clock has been out.
    worst_skew: Duration,
}

impl Clocks {
    /// One clock is set wrong, while the cluster has this `map`.
    pub fn on_skew(&mut self, host: Host, skew_ms: i64, map: &Map) {
        let Host::Node(node) = host else {
            let ahead_ms = self.ahead_ms.entry(host).or_default();
            return *ahead_ms = skew_ms.max(*ahead_ms);
        };
        self.behind_ms = self.behind_ms.max(-skew_ms);
        self.worst_skew = self.worst_skew.max(Duration::from_millis(skew_ms.unsigned_abs()));
        self.ever_wrong.insert(node);
        self.is_past_outvoting |=
            map.steady_time().is_none() && (self.ever_wrong.len() > 1 || map.voters().len() < 3);
    }

    /// Whether a node can have found the time of one of this client's records to be in the future.
    pub fn may_have_seemed_ahead(&self, client: Host) -> bool {
        self.ahead_ms.get(&client).unwrap_or(&0) + self.behind_ms >= 500
    }

    /// The most that the nodes may take for the age, `at` some time, of what was sent `since`.
    pub fn apparent_age(&self, since: Instant, at: Instant) -> Duration {
        if self.is_past_outvoting {
            return Duration::MAX;
        }
        (at - since) + USUAL_DELAY + (at - self.first_stall_at.unwrap_or(at))
    }

    pub fn do_keys_expire(&self) -> bool {
        self.key_life.is_some()
    }

    /// The same as [`may_have_forgotten`](Self::may_have_forgotten), for a slot's producer, which always expires.
    pub fn may_have_forgotten_producer(&self, since: Instant) -> bool {
        // One clock may date the row while it is behind, and another judge it while it is ahead.
        let may_seem_a_day = (self.now - since) + 2 * self.worst_skew >= PRODUCER_LIFE;
        match self.key_life {
            Some(life) => self.apparent_age(since, self.now) >= life.max(self.least_producer_life),
            None => self.is_past_outvoting && may_seem_a_day,
        }
    }

    /// Whether a key with a record that was sent `since` may have expired `by` then.
    pub fn may_have_forgotten(&self, since: Instant, by: Instant) -> bool {
        self.key_life.is_some_and(|life| self.apparent_age(since, by.min(self.now)) >= life)
    }
}

impl Checker {
    pub(super) fn check_ages_below_size(&mut self) -> Checked {
        for (id, grown_at, life) in self.lineage.gone_below_size.drain(..) {
            let age = self.clocks.apparent_age(grown_at, self.clocks.now);
            require!(Saved, age >= life, "p{id} was deleted below its stream's size, at {age:?} of {life:?}");
        }
        Ok(())
    }

    pub fn check_retention_was_due(&self) -> Checked {
        for (id, write) in self.history.iter() {
            // A numbered reading may be answered by a later partition than the one that holds it.
            let answered = write.saved_in().filter(|_| write.reading.key_seq.is_none());
            let Some(partition) = write.place.map(|place| place.partition).or(answered) else { continue };
            let Some((at, life)) = self.lineage.get(partition).and_then(|known| known.aged_out) else {
                continue;
            };
            require!(
                Saved,
                self.clocks.apparent_age(write.sent_at, at) >= life,
                "{id} was deleted with p{partition} after {:?}, from a stream that keeps {life:?}",
                at - write.sent_at
            );
        }
        Ok(())
    }
}
