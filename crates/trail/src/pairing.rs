//! Showing each change once, though it has an entry when it is asked for and another when it is answered, at each node that is tried.

use std::collections::{BTreeMap, VecDeque};

use tidelog_protocol::Timestamp;

use crate::{Entry, Outcome};

/// An entry is taken for the same change as one that came up to this long before it.
const WITHIN_MS: u64 = 5 * 60_000;

/// The credential, the change and the action. The caller chooses the second, so that is not enough.
type Key = (Option<String>, String, String);

/// Takes entries in the trail's order, and gives them in the order in which they were asked for.
#[derive(Debug, Default)]
pub struct Pairing {
    waiting: VecDeque<Entry>,
    /// How many have left `waiting`.
    passed: usize,
    /// The place of each change that is waiting, counting those that have left.
    places: BTreeMap<Key, usize>,
}

impl Pairing {
    /// Takes the next entry, and gives those to which nothing more can belong.
    pub fn push(&mut self, entry: Entry) -> Vec<Entry> {
        let ready = self.take_before(Timestamp(entry.time_ms.0.saturating_sub(WITHIN_MS)));
        let next = self.passed + self.waiting.len();
        match key_of(&entry).map(|key| *self.places.entry(key).or_insert(next)).filter(|place| *place != next)
        {
            Some(place) => {
                let first = &mut self.waiting[place - self.passed];
                // No attempt undoes another's success. After one that changed nothing, the next may never be answered.
                if first.outcome != Outcome::Done {
                    *first = Entry { time_ms: first.time_ms, ..entry };
                }
            }
            None => self.waiting.push_back(entry),
        }
        ready
    }

    /// Gives the rest.
    pub fn finish(mut self) -> Vec<Entry> {
        self.take_before(Timestamp(u64::MAX))
    }

    fn take_before(&mut self, time: Timestamp) -> Vec<Entry> {
        let mut ready = Vec::new();
        while let Some(entry) = self.waiting.pop_front_if(|it| it.time_ms < time) {
            self.passed += 1;
            key_of(&entry).and_then(|key| self.places.remove(&key));
            match entry.outcome {
                Outcome::Outdated => {}
                Outcome::Asked => ready.push(Entry { outcome: Outcome::Unknown, ..entry }),
                _ => ready.push(entry),
            }
        }
        ready
    }
}

fn key_of(entry: &Entry) -> Option<Key> {
    Some((entry.credential_id.clone(), entry.change.clone()?, entry.action.clone()))
}

#[test]
fn each_change_is_shown_once_with_its_last_outcome_and_none_hides_another() {
    use Outcome::{Asked, Done, Outdated, Refused, Unknown};
    let entry = |(time, change, action, outcome): (u64, Option<&str>, &str, _)| Entry {
        time_ms: Timestamp(time),
        credential: None,
        credential_id: None,
        address: None,
        port: None,
        node: String::new(),
        action: action.into(),
        outcome,
        reason: None,
        count: 1,
        change: change.map(String::from),
    };
    let entries = [
        (1, Some("a"), "delete", Asked),
        (2, None, "read", Refused),
        (3, Some("a"), "delete", Done),
        (4, Some("a"), "delete", Asked),
        (5, Some("a"), "drain", Asked),
        (6, Some("b"), "amend", Asked),
        (7, Some("b"), "amend", Outdated),
        (8, Some("c"), "reset", Outdated),
        (9, Some("c"), "reset", Asked),
        (1 << 30, Some("a"), "delete", Asked),
    ];
    let mut pairing = Pairing::default();
    let mut shown = Vec::from_iter(entries.into_iter().flat_map(|it| pairing.push(entry(it))));
    shown.extend(pairing.finish());
    let shown = Vec::from_iter(shown.iter().map(|it| (it.time_ms.0, it.outcome)));
    assert_eq!(shown, [(1, Done), (2, Refused), (5, Unknown), (8, Unknown), (1 << 30, Unknown)]);
}
