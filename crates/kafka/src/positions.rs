//! Where one connection's consumer has got to in each slot, and in which topic of that name.
//!
//! A fetch names a topic and an offset, and no more. If the topic is made again and soon passes that offset, the consumer
//! would read on from there, and never hear of the records before it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidelog_client::Fetch;
use tidelog_protocol::StreamId;

use crate::room::{Room, Space};

const TOPIC_BYTES: usize = 1024;
const SLOT_BYTES: usize = 80;
/// Room is taken for so many slots at a time.
const SLOTS_AT_ONCE: usize = 16;

/// By the topic's name. Those for which the node has no room are not kept.
#[derive(Default)]
pub(crate) struct Positions(BTreeMap<String, TopicPositions>);

struct TopicPositions {
    /// From the offset that was last asked for, to the one that follows the answer.
    slots: BTreeMap<u32, (StreamId, RangeInclusive<u64>)>,
    /// One for the topic, and the others for its slots.
    spaces: Vec<Space>,
}

impl Positions {
    /// Whether the fetch goes on from one of a deleted namesake.
    pub fn is_stale(&self, name: &str, stream: StreamId, Fetch { slot, offset, .. }: &Fetch) -> bool {
        let position = self.0.get(name).and_then(|topic| topic.slots.get(slot));
        position.is_some_and(|(of, offsets)| *of < stream && *offset > 0 && offsets.contains(offset))
    }

    /// The consumer is sure to hear that it is out of range. That is said no more, since a reset may lead to the same offset.
    pub fn on_told(&mut self, name: &str, slot: u32) {
        self.0.get_mut(name).map(|topic| topic.slots.remove(&slot));
    }

    pub fn note(
        &mut self,
        name: &str,
        stream: StreamId,
        slot: u32,
        offsets: RangeInclusive<u64>,
        room: &Room,
    ) {
        if !self.0.contains_key(name) {
            let Some(space) = room.try_reserve(TOPIC_BYTES) else { return };
            self.0.insert(name.into(), TopicPositions { slots: BTreeMap::new(), spaces: vec![space] });
        }
        let TopicPositions { slots, spaces } = self.0.get_mut(name).expect("it has just been seen");
        if slots.len() >= (spaces.len() - 1) * SLOTS_AT_ONCE && !slots.contains_key(&slot) {
            let Some(space) = room.try_reserve(SLOTS_AT_ONCE * SLOT_BYTES) else { return };
            spaces.push(space);
        }
        slots.insert(slot, (stream, offsets));
    }
}
