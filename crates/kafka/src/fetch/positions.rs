//! Where one connection's consumer has got to in each slot, and in which topic of that name.
//!
//! A fetch names a topic and an offset, and no more. If the topic is made again and soon passes that offset, the consumer
//! would read on from there, and never hear of the records before it. This is for those that [epochs](crate::fetch::epochs) do not tell.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tidelog_client::Fetch;
use tidelog_protocol::StreamId;
use tidelog_protocol::wire::Jump;

use crate::room::{Room, Space};

const TOPIC_BYTES: usize = 1024;
const SLOT_BYTES: usize = 96;
/// Room is taken for so many slots at a time.
const SLOTS_AT_ONCE: usize = 16;

/// By the topic's name. Those for which the node has no room are not kept.
#[derive(Default)]
pub(crate) struct Positions(BTreeMap<String, TopicPositions>);

struct TopicPositions {
    slots: BTreeMap<u32, Position>,
    /// One for the topic, and the others for its slots.
    spaces: Vec<Space>,
}

struct Position {
    stream: StreamId,
    /// From the offset that was last asked for, to the one that follows the answer.
    offsets: RangeInclusive<u64>,
    was_refused: bool,
}

impl Positions {
    /// Whether the fetch goes on from one of a deleted namesake.
    pub fn refuses(&mut self, name: &str, stream: StreamId, Fetch { slot, offset, .. }: &Fetch) -> bool {
        let position = self.0.get_mut(name).and_then(|topic| topic.slots.get_mut(slot));
        let stale = position.filter(|it| it.stream < stream && *offset > 0 && it.offsets.contains(offset));
        stale.map(|it| it.was_refused = true).is_some()
    }

    /// Whether the last answer took the consumer across a jump, and it now asks for a later offset that is still in that.
    /// It works out its offsets by steps, and takes none from the records.
    pub fn is_stepping_through_a_jump(&self, name: &str, Fetch { slot, offset, .. }: &Fetch) -> bool {
        let position = self.0.get(name).and_then(|topic| topic.slots.get(slot));
        position.is_some_and(|it| it.offsets.start() < offset && offset + Jump::LEAST <= *it.offsets.end())
    }

    /// The consumer asks where to go. If that is a reset, a second would skip what is written meanwhile.
    pub fn on_search(&mut self, name: &str, slot: u32) {
        if self.0.get(name).and_then(|topic| topic.slots.get(&slot)).is_some_and(|it| it.was_refused) {
            self.on_told(name, slot);
        }
    }

    /// Whether the connection has yet to fetch this slot of this very topic. That is said only once.
    pub fn take_first(&mut self, name: &str, stream: StreamId, fetch: &Fetch, room: &Room) -> bool {
        let is_known = |this: &Self| {
            this.0
                .get(name)
                .and_then(|topic| topic.slots.get(&fetch.slot))
                .is_some_and(|it| it.stream == stream)
        };
        if is_known(self) {
            return false;
        }
        self.note(name, stream, fetch.slot, fetch.offset..=fetch.offset, room);
        is_known(self)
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
        slots.insert(slot, Position { stream, offsets, was_refused: false });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: StreamId = StreamId(1);
    const NAMESAKE: StreamId = StreamId(2);

    /// It asked the old topic's slots 0 and 1 for offset 0, and was given two records by each.
    fn after_two_records() -> Positions {
        let (mut positions, room) = (Positions::default(), Room::of(1 << 20));
        (0..2).for_each(|slot| positions.note("vans", OLD, slot, 0..=2, &room));
        positions
    }

    fn at(slot: u32, offset: u64) -> Fetch {
        Fetch { slot, offset, max_bytes: 1 }
    }

    #[test]
    fn only_a_fetch_that_goes_on_from_a_deleted_namesake_is_refused() {
        let mut positions = after_two_records();
        assert!(!positions.refuses("vans", OLD, &at(0, 2)));
        assert!(positions.refuses("vans", NAMESAKE, &at(0, 2)), "it skips the namesake's start");
        for (name, fetch) in [("vans", at(0, 0)), ("vans", at(0, 3)), ("vans", at(2, 2)), ("other", at(0, 2))]
        {
            assert!(!positions.refuses(name, NAMESAKE, &fetch), "{name}: {fetch:?}");
        }
    }

    #[test]
    fn each_slot_is_refused_until_the_consumer_has_heard_or_has_reset() {
        let mut positions = after_two_records();
        let refused = |it: &mut Positions| [0, 1].map(|slot| it.refuses("vans", NAMESAKE, &at(slot, 2)));
        // A search before any refusal is no reset.
        positions.on_search("vans", 1);
        assert_eq!(refused(&mut positions), [true, true]);
        positions.on_told("vans", 0);
        assert_eq!(refused(&mut positions), [false, true]);
        positions.on_search("vans", 1);
        assert_eq!(refused(&mut positions), [false, false]);
    }
}
