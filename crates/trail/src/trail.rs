//! What one node has yet to save.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidelog_protocol::wire::Origin;
use tidelog_protocol::{CredentialId, Instant, Now};
use tokio::sync::Notify;

use crate::tally::Tally;
use crate::{Entry, Event, Outcome};

/// Repeats are counted for this long.
const WINDOW: Duration = Duration::from_mins(1);
/// Beyond this much, entries go only to the node's log. Those that are no changes may take half.
const MAX_UNSAVED_BYTES: usize = 16 << 20;
/// No change waits for a trail that has saved nothing for this long, since it may be what mends the cluster. It outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(3);

/// An entry's place among those of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Number(u64);

/// One node's part of the trail. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Trail(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    state: Mutex<State>,
    /// When [`Trail::turn`] next has something to do, so that it seldom needs the lock.
    due_us: AtomicU64,
    is_ending: AtomicBool,
    unsaved: Notify,
}

#[derive(Debug, Default)]
struct State {
    tally: Tally,
    window_ends_at: Option<Instant>,
    /// Those that are to be listed, and have yet to get their time and their credential's name.
    reported: Vec<Event>,
    /// Each with when it was made.
    unsaved: VecDeque<(Instant, Arc<str>)>,
    unsaved_bytes: usize,
    saved: u64,
    /// Those for which there was no room, since the last entry that said so.
    dropped: u64,
}

/// What only the node knows.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    /// The time.
    pub now: Now,
    /// Its address.
    pub node: &'a str,
    /// The name of a credential that has been issued.
    pub name_of: &'a dyn Fn(CredentialId) -> Option<String>,
}

impl Trail {
    /// Notes an event that nothing waits for. Its repeats are only counted.
    pub fn report(&self, event: Event) {
        let (event, mut state) = (event.shortened(), self.state());
        if state.tally.admits(&event) {
            state.reported.push(event);
            self.0.due_us.store(0, Relaxed);
        }
    }

    /// Notes a step of a change, which is to wait until [this is over](Self::is_over).
    pub fn record(&self, place: Place<'_>, event: Event, change: String) -> Number {
        let mut state = self.state();
        state.append(place, event.shortened(), 1, Some(change));
        self.0.unsaved.notify_one();
        Number(state.saved + state.unsaved.len() as u64)
    }

    /// Whether the entry is saved, or the trail is stuck.
    pub fn is_over(&self, now: Instant, entry: Number) -> bool {
        let state = self.state();
        entry.0 <= state.saved || state.unsaved.front().is_some_and(|(at, _)| now - *at >= PATIENCE)
    }

    /// The node is about to stop, so what has been counted is listed at once.
    pub fn end_window(&self) {
        self.0.is_ending.store(true, Relaxed);
        self.0.due_us.store(0, Relaxed);
    }

    /// Call this in each of the node's turns.
    pub fn turn(&self, place: Place<'_>) {
        let now = place.now.instant;
        if now.0 < self.0.due_us.load(Relaxed) {
            return;
        }
        let mut state = self.state();
        let mut events = Vec::from_iter(state.reported.drain(..).map(|event| (event, 1)));
        if state.window_ends_at.is_some_and(|at| at <= now) || self.0.is_ending.load(Relaxed) {
            events.extend(state.tally.close());
            state.window_ends_at = None;
        } else if !events.is_empty() {
            state.window_ends_at.get_or_insert(now + WINDOW);
        }
        self.0.due_us.store(state.window_ends_at.unwrap_or(Instant::NEVER).0, Relaxed);
        events.into_iter().for_each(|(event, count)| state.append(place, event, count, None));
        self.0.unsaved.notify_one();
    }

    /// How many entries it has yet to save.
    pub fn unsaved_count(&self) -> usize {
        self.state().unsaved.len()
    }

    /// Waits for any entries that are not saved, and gives up to so many of the oldest.
    pub(crate) async fn unsaved(&self, most: usize) -> Vec<Arc<str>> {
        loop {
            let oldest = Vec::from_iter(self.state().unsaved.iter().take(most).map(|(_, it)| it.clone()));
            if !oldest.is_empty() {
                return oldest;
            }
            self.0.unsaved.notified().await;
        }
    }

    /// So many of the oldest are saved.
    pub(crate) fn on_saved(&self, count: usize) {
        let mut state = self.state();
        let bytes: usize = state.unsaved.drain(..count).map(|(_, it)| it.len()).sum();
        state.unsaved_bytes -= bytes;
        state.saved += count as u64;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn append(&mut self, place: Place<'_>, event: Event, count: u64, change: Option<String>) {
        if self.dropped > 0 && self.unsaved_bytes < MAX_UNSAVED_BYTES / 4 {
            let (action, reason) =
                ("other events".into(), Some("the trail was down: see the node's log".into()));
            let (gap, count) = (
                Event { credential: None, origin: None, action, outcome: Outcome::Unknown, reason },
                self.dropped,
            );
            self.dropped = 0;
            self.append(place, gap, count, None);
        }
        let room = if change.is_some() { MAX_UNSAVED_BYTES } else { MAX_UNSAVED_BYTES / 2 };
        let Event { credential, origin, action, outcome, reason } = event;
        let name = credential.and_then(place.name_of);
        // What a stranger gives as an id may be half of a secret.
        let id = credential.filter(|_| name.is_some() || outcome != Outcome::LoginFailed);
        let entry = Entry {
            time_ms: place.now.wall,
            credential: name,
            credential_id: id.map(|it| it.to_string()),
            address: origin.map(|it| it.address.to_canonical()),
            port: origin.map(|it| it.port.name().into()),
            node: place.node.into(),
            action,
            outcome,
            reason,
            count,
            change,
        };
        let json = serde_json::to_string(&entry).expect("it is only numbers and text");
        tracing::info!(target: "audit", "{json}");
        if self.unsaved_bytes < room {
            self.unsaved_bytes += json.len();
            self.unsaved.push_back((place.now.instant, json.into()));
        } else {
            self.dropped += count;
        }
    }
}

/// Reports what the caller on one connection does.
#[derive(Clone, Debug)]
pub struct Reporter {
    /// Its node's.
    pub trail: Trail,
    /// Where the caller is.
    pub origin: Origin,
}

impl Reporter {
    /// It `claimed` to be that credential. `why` must not repeat what it sent.
    pub fn failed_login(&self, claimed: Option<CredentialId>, why: &str) {
        self.report(claimed, "log in".into(), Outcome::LoginFailed, why);
    }

    /// It lacks the right to `action`.
    pub fn refusal(&self, credential: CredentialId, action: String, why: &str) {
        self.report(Some(credential), action, Outcome::Refused, why);
    }

    fn report(&self, credential: Option<CredentialId>, action: String, outcome: Outcome, why: &str) {
        self.trail.report(Event {
            credential,
            origin: Some(self.origin),
            action,
            outcome,
            reason: Some(why.into()),
        });
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::Timestamp;

    use super::*;

    fn at(seconds: u64) -> Place<'static> {
        let now = Now { instant: Instant(seconds * 1_000_000), wall: Timestamp(seconds * 1000) };
        Place { now, node: "node", name_of: &|id| (id.0 == 1).then(|| "billing".into()) }
    }

    fn event(credential: u128, outcome: Outcome) -> Event {
        Event {
            credential: Some(CredentialId(credential)),
            origin: None,
            action: "a".repeat(500),
            outcome,
            reason: None,
        }
    }

    fn take(trail: &Trail) -> Vec<Entry> {
        let all =
            Vec::from_iter(trail.state().unsaved.iter().map(|(_, it)| serde_json::from_str(it).unwrap()));
        trail.on_saved(all.len());
        all
    }

    #[test]
    fn a_change_waits_for_its_own_entry_unless_the_trail_is_stuck() {
        let trail = Trail::default();
        let [first, second] = [0, 1].map(|time| trail.record(at(time), event(1, Outcome::Asked), "c".into()));
        trail.on_saved(1);
        assert_eq!([first, second].map(|it| trail.is_over(at(3).now.instant, it)), [true, false]);
        let third = trail.record(at(4), event(1, Outcome::Asked), "c".into());
        assert!(trail.is_over(at(4).now.instant, third));
    }

    #[test]
    fn repeats_are_counted_after_a_minute_and_an_id_that_was_never_issued_is_left_out() {
        let trail = Trail::default();
        [1, 2, 1, 1].into_iter().for_each(|id| trail.report(event(id, Outcome::LoginFailed)));
        [0, 59].into_iter().for_each(|time| trail.turn(at(time)));
        assert_eq!(Vec::from_iter(take(&trail).iter().map(|it| it.credential_id.is_some())), [true, false]);
        trail.turn(at(60));
        assert_eq!(Vec::from_iter(take(&trail).iter().map(|it| it.count)), [2]);
    }

    #[test]
    fn a_long_outage_drops_refusals_before_changes_and_says_how_many() {
        let trail = Trail::default();
        for minute in 0..40_000 {
            trail.report(event(1, Outcome::Refused));
            [0, 60].into_iter().for_each(|time| trail.turn(at(60 * minute + time)));
        }
        trail.record(at(1 << 30), event(1, Outcome::Asked), "kept".into());
        let kept = take(&trail);
        assert!(kept.len() < 20_000 && kept.last().unwrap().change.is_some());
        trail.record(at(1 << 30), event(1, Outcome::Done), "kept".into());
        assert_eq!(take(&trail)[0].count, 40_001 - kept.len() as u64);
    }
}
