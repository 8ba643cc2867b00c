//! The Kafka groups that wait for an operator after a loss.
//!
//! A consumer that is told of no commit chooses where to begin by itself, and by default that is the end. The shard says which topics
//! a group lacks commits in. Only the map knows whether those are from before the loss, and whether new groups have been admitted.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_control::Map;
use tidelog_protocol::wire::kafka_group::{Answer, Held, Hold};
use tidelog_protocol::wire::{GroupResponse, Refusal};
use tidelog_protocol::{Instant, marks};

/// The most of one shard's that `status` is told of.
const MOST_NAMED: usize = 8;
/// A consumer that still waits has asked again by then.
const NAMED_FOR: Duration = Duration::from_secs(15);

/// The groups and topics that have lately been held back, with why and when.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<(String, String), (Hold, Instant)>);

impl Holds {
    /// Leaves in an answer only the holds that `map` upholds, and remembers those.
    pub fn review(&mut self, now: Instant, answer: &mut Result<GroupResponse, Refusal>, map: &Map) {
        let Ok(GroupResponse::Kafka(Ok(Answer::HeldOffsets(offsets, _, Held { group, topics })))) = answer
        else {
            return;
        };
        topics.retain(|topic, hold| upholds(map, topic, *hold));
        self.0.retain(|(its, topic), (_, at)| {
            now - *at < NAMED_FOR && !(its == group && offsets.contains_key(topic))
        });
        for (topic, hold) in topics {
            marks::reached("a Kafka group waited after a loss");
            let key = (group.clone(), topic.clone());
            if self.0.len() < MOST_NAMED || self.0.contains_key(&key) {
                self.0.insert(key, (*hold, now));
            }
        }
    }

    pub fn warnings(&self, now: Instant, map: &Map) -> impl Iterator<Item = String> {
        let current = self
            .0
            .iter()
            .filter(move |((_, topic), (hold, at))| now - *at < NAMED_FOR && upholds(map, topic, *hold));
        current.map(|((group, topic), (hold, _))| match hold {
            Hold::NoCommits => format!(
                "the Kafka group {group:?} waits, since it has no commits in `{topic}`, or in some of its slots, and a loss may have \
                 taken them. Stop its members and reset its offsets, or let all such groups begin where they choose with `tidelog group admit {topic}`"
            ),
            Hold::InDoubt | Hold::FirstCommitInDoubt => format!(
                "the Kafka group {group:?} waits, since its commits in `{topic}` may be older than what its transactions wrote. \
                 Stop its members, compare them with its output, and reset its offsets"
            ),
        })
    }
}

fn upholds(map: &Map, topic: &str, hold: Hold) -> bool {
    map.stream_named(topic).is_some_and(|it| match hold {
        Hold::NoCommits => map.may_have_lost_groups(it.id),
        Hold::InDoubt => true,
        Hold::FirstCommitInDoubt => map.is_from_before_a_loss(it.id),
    })
}
