//! The offsets of one Kafka group.
//!
//! A client may commit a lower offset on purpose, so the highest cannot simply win as it does in a native group. The
//! latest [`Stamp`] wins instead, and a commit that was held up on its way undoes nothing.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::kafka_group::{Committed, Error, Hold, Offsets, Slots, Stamp, TopicOffsets};
use tidelog_protocol::{Numbered, StreamId, marks};

use super::ITEM_BYTES;

/// The memory of one offset, apart from its metadata.
const SLOT_BYTES: usize = 96;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GroupOffsets {
    topics: BTreeMap<String, Topic>,
}

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
struct Topic {
    stream: StreamId,
    slots: BTreeMap<u32, (Stamp, Committed)>,
    /// Of all its slots.
    bytes: usize,
    /// The slots whose offsets were inherited in doubt, and have not been replaced.
    #[number(1)]
    doubted: BTreeSet<u32>,
}

impl GroupOffsets {
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.topics.iter().map(|(name, topic)| ITEM_BYTES + name.len() + topic.bytes).sum()
    }

    pub fn topics(&self) -> impl Iterator<Item = (&str, StreamId)> {
        self.topics.iter().map(|(name, topic)| (name.as_str(), topic.stream))
    }

    /// Stores all of `offsets` or none. A slot that has no offset counts as stamped `absent`.
    pub fn commit(
        &mut self,
        stamp: Stamp,
        absent: Stamp,
        offsets: &Offsets,
        room: usize,
    ) -> Result<(), Error> {
        let mut growth = 0;
        for (name, new) in offsets {
            let old = self.topics.get(name).filter(|old| old.stream >= new.stream);
            growth += if old.is_none() { ITEM_BYTES + name.len() } else { 0 };
            for (slot, committed) in &new.slots {
                let stored = old.and_then(|old| old.slots.get(slot));
                let is_of_deleted_stream = old.is_some_and(|old| old.stream > new.stream);
                if is_of_deleted_stream || stored.map_or(absent, |(at, _)| *at).ticket > stamp.ticket {
                    marks::reached("a Kafka commit came after a later connection's");
                    return Err(Error::Superseded);
                }
                growth += bytes(committed).saturating_sub(stored.map_or(0, |(_, it)| bytes(it)));
            }
        }
        if growth > room {
            return Err(Error::TooLarge);
        }
        for (name, new) in offsets.iter().filter(|(_, new)| !new.slots.is_empty()) {
            let topic = self.topics.entry(name.clone()).or_insert_with(|| Topic::of(new.stream));
            if topic.stream != new.stream {
                *topic = Topic::of(new.stream);
            }
            new.slots.iter().for_each(|(slot, committed)| topic.put(*slot, stamp, committed));
        }
        Ok(())
    }

    /// By how much these would make it grow. They are in the order of their topics.
    pub fn growth<'a>(&self, offsets: impl Iterator<Item = (&'a str, u32, &'a Committed)>) -> usize {
        let mut last = None;
        let growth = offsets.map(|(name, slot, committed)| {
            let old = self.topics.get(name);
            let is_new_topic = last.replace(name) != Some(name) && old.is_none();
            let stored = old.and_then(|old| old.slots.get(&slot)).map_or(0, |(_, it)| bytes(it));
            bytes(committed).saturating_sub(stored) + if is_new_topic { ITEM_BYTES + name.len() } else { 0 }
        });
        growth.sum()
    }

    pub fn stamp_of(&self, topic: &str, slot: u32) -> Option<Stamp> {
        self.topics.get(topic)?.slots.get(&slot).map(|(stamp, _)| *stamp)
    }

    pub fn doubt(&mut self, slots: &Slots) {
        for (name, topic) in &mut self.topics {
            topic
                .doubted
                .extend(slots.get(name).into_iter().flatten().filter(|it| topic.slots.contains_key(it)));
        }
    }

    pub fn doubted(&self) -> Slots {
        let topics = self.topics.iter().filter(|(_, topic)| !topic.doubted.is_empty());
        topics.map(|(name, topic)| (name.clone(), topic.doubted.clone())).collect()
    }

    /// Why a consumer of these slots may have to wait after a loss.
    pub fn hold(&self, topic: &str, slots: &BTreeSet<u32>) -> Option<Hold> {
        let Some(topic) = self.topics.get(topic) else { return Some(Hold::NoCommits) };
        let lacks_a_commit = slots.iter().any(|slot| !topic.slots.contains_key(slot));
        // Where later commits may be lost, so may a slot's first.
        if !slots.is_disjoint(&topic.doubted) || lacks_a_commit && !topic.doubted.is_empty() {
            return Some(Hold::InDoubt);
        }
        lacks_a_commit.then_some(Hold::NoCommits)
    }

    pub fn delete(&mut self, slots: &Slots) {
        for (name, slots) in slots {
            if let Some(topic) = self.topics.get_mut(name) {
                slots.iter().for_each(|slot| topic.remove(*slot));
            }
        }
        self.topics.retain(|_, topic| !topic.slots.is_empty());
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.topics.retain(|_, topic| topic.stream != stream);
    }

    /// Those of the `wanted` slots, or all.
    pub fn fetch(&self, wanted: Option<&Slots>) -> Offsets {
        let mut offsets = Offsets::new();
        self.visit(wanted, |name, stream, slots| {
            let slots = slots.map(|(slot, committed)| (slot, committed.clone())).collect();
            offsets.insert(name.into(), TopicOffsets { stream, slots });
        });
        offsets
    }

    /// How much [`fetch`](Self::fetch) would give.
    pub fn bytes_of(&self, wanted: Option<&Slots>) -> usize {
        let mut total = 0;
        self.visit(wanted, |name, _, slots| {
            total += name.len() + slots.map(|(_, it)| bytes(it)).sum::<usize>()
        });
        total
    }

    fn visit(
        &self,
        wanted: Option<&Slots>,
        mut visit: impl FnMut(&str, StreamId, &mut dyn Iterator<Item = (u32, &Committed)>),
    ) {
        for (name, Topic { stream, slots, .. }) in &self.topics {
            match wanted.map(|wanted| wanted.get(name)) {
                None => visit(name, *stream, &mut slots.iter().map(|(slot, (_, it))| (*slot, it))),
                Some(Some(some)) => {
                    visit(name, *stream, &mut some.iter().filter_map(|it| Some((*it, &slots.get(it)?.1))))
                }
                Some(None) => {}
            }
        }
    }
}

impl Topic {
    fn of(stream: StreamId) -> Self {
        Self { stream, slots: BTreeMap::new(), bytes: 0, doubted: BTreeSet::new() }
    }

    /// A commit that a later one of its own connection has overtaken is as good as stored.
    fn put(&mut self, slot: u32, stamp: Stamp, committed: &Committed) {
        if self.slots.get(&slot).is_none_or(|(stored, _)| *stored < stamp) {
            self.remove(slot);
            self.bytes += bytes(committed);
            self.slots.insert(slot, (stamp, committed.clone()));
        }
    }

    fn remove(&mut self, slot: u32) {
        self.doubted.remove(&slot);
        self.bytes -= self.slots.remove(&slot).map_or(0, |(_, committed)| bytes(&committed));
    }
}

/// The most that these, in the order of their topics, can add to any group.
pub(crate) fn most_bytes_of<'a>(offsets: impl Iterator<Item = (&'a str, u32, &'a Committed)>) -> usize {
    GroupOffsets::default().growth(offsets)
}

fn bytes(committed: &Committed) -> usize {
    SLOT_BYTES + committed.metadata.len()
}
