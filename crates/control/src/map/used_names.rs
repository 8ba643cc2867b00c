//! The names of deleted topics, so that a name never uses an offset twice.
//!
//! A Kafka fetch or commit has only a name and an offset. If a new topic began at zero, a consumer of the old one would
//! read on from its old offset, and skip the records below it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Jump;
use tidelog_protocol::{HashFunction, Offset, StreamId, Timestamp, Version};

use super::Map;

/// Every node and every catalogue has them all.
const KEPT_NAMES: usize = 4096;
/// The map does not know where an open partition ends. Like a forced seal, it allows for this many records.
const ROOM: Offset = 2 * Jump::LEAST;

/// In the order of their deletions, each with an offset that its topic never reached.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct UsedNames(VecDeque<(String, Offset)>);

/// What is left of the older ones: the highest such offset for each [short hash](short_hash). Any other name of that hash begins high too.
pub(super) type ForgottenNames = BTreeMap<u16, Offset>;

fn short_hash(name: &str) -> u16 {
    HashFunction::Xxh3.hash(name.as_bytes()).0 as u16
}

impl Map {
    /// The stream is about to be deleted.
    pub(super) fn remember_name(&mut self, id: StreamId) {
        let topic = self.stream(id).filter(|it| it.hash.slots().is_some() && self.version >= Version::FOURTH);
        let Some(topic) = topic else { return };
        let start = self.open_partitions(id).map(|partition| partition.start).max().unwrap_or(0);
        let used = (topic.name.clone(), start.saturating_add(ROOM));
        let UsedNames(names) = &mut self.used_names;
        if names.len() == KEPT_NAMES
            && let Some((name, unused)) = names.pop_front()
            && self.version >= Version::FIFTH
        {
            let highest = self.forgotten_names.entry(short_hash(&name)).or_default();
            *highest = unused.max(*highest);
        }
        names.push_back(used);
    }

    /// Where a new topic of this name begins. A history that was lost may have used any name, below the floor.
    pub(super) fn take_first_offset(&mut self, name: &str, now: Timestamp) -> Offset {
        let UsedNames(names) = &mut self.used_names;
        let used = names.iter().position(|(it, _)| it == name).and_then(|place| names.remove(place));
        let used = used.map(|(_, unused)| unused).or(self.forgotten_names.get(&short_hash(name)).copied());
        let may_be_lost = self.version >= Version::FIFTH && self.recent_loss(now).is_some();
        used.or(may_be_lost.then_some(0)).map_or(0, |unused| unused.max(self.floor(now).unwrap_or(0)))
    }
}
