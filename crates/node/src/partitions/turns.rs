//! Whose turn it is to have room on a busy disk. This is fair queuing.
//!
//! A partition goes back by as many bytes as it has just proposed, and by as many as it asks for. So one that asks little
//! does not wait for a full entry of every other, which among a hundred flooded partitions would take many seconds.
//! Streams take turns in the same way, or a flood would get as many shares as it has partitions.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use tidelog_protocol::{PartitionId, StreamId};

/// How many bytes a partition would have proposed by then, if it had always had more.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn(u64);

#[derive(Default)]
pub(super) struct Turns {
    /// Those that have a partition waiting.
    streams: Queue<StreamId>,
    /// Each stream's next turn, and its partitions.
    within: BTreeMap<StreamId, (Turn, Queue<PartitionId>)>,
    len: usize,
}

impl Turns {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The next turn of a partition of `stream` that proposes so many `bytes` now.
    pub fn turn_after(&self, stream: StreamId, bytes: usize) -> Turn {
        let current = self.within.get(&stream).map_or(Turn(0), |(_, partitions)| partitions.current);
        Turn(current.0 + bytes as u64)
    }

    /// It asks for so many `bytes`, from its `turn` on.
    pub fn push(&mut self, (stream, id): (StreamId, PartitionId), turn: Turn, bytes: usize) {
        let (streams_turn, partitions) = self.within.entry(stream).or_default();
        if partitions.first().is_none() {
            self.streams.push(stream, *streams_turn, bytes);
        }
        partitions.push(id, turn, bytes);
        self.len += 1;
    }

    /// Gives the one whose turn it is, by how much each `asks` for now.
    pub fn pop(&mut self, asks: impl Fn(PartitionId) -> usize) -> Option<PartitionId> {
        let stream = self.streams.pop(|stream| self.within[&stream].1.first().map_or(0, &asks))?;
        let (streams_turn, partitions) = self.within.get_mut(&stream)?;
        let id = partitions.pop(&asks)?;
        *streams_turn = Turn(self.streams.current.0 + asks(id) as u64);
        if let Some(next) = partitions.first() {
            self.streams.push(stream, *streams_turn, asks(next));
        }
        self.len -= 1;
        Some(id)
    }

    /// The last partition of `stream` has left this node.
    pub fn forget(&mut self, stream: StreamId) {
        self.len -= self.within.remove(&stream).map_or(0, |(_, partitions)| partitions.waiting.len());
        self.streams.waiting.retain(|Reverse((.., waiting))| *waiting != stream);
    }
}

struct Queue<Id> {
    current: Turn,
    /// Where each one's turn would end, and where it begins.
    waiting: BinaryHeap<Reverse<(u64, Turn, Id)>>,
}

impl<Id: Ord> Default for Queue<Id> {
    fn default() -> Self {
        Self { current: Turn(0), waiting: BinaryHeap::new() }
    }
}

impl<Id: Copy + Ord> Queue<Id> {
    fn first(&self) -> Option<Id> {
        self.waiting.peek().map(|Reverse((.., id))| *id)
    }

    /// To have been idle earns it nothing.
    fn push(&mut self, id: Id, turn: Turn, bytes: usize) {
        let turn = turn.max(self.current);
        self.waiting.push(Reverse((turn.0 + bytes as u64, turn, id)));
    }

    /// One that `asks` for more by now goes back for it.
    fn pop(&mut self, asks: impl Fn(Id) -> usize) -> Option<Id> {
        loop {
            let Reverse((end, turn, id)) = self.waiting.pop()?;
            let end_now = turn.0 + asks(id) as u64;
            if end_now <= end {
                self.current = self.current.max(turn);
                return Some(id);
            }
            self.waiting.push(Reverse((end_now, turn, id)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_that_ask_little_go_first_but_shut_nobody_out() {
        let (mut turns, asks) = (Turns::default(), |id: PartitionId| if id.0 == 0 { 1000 } else { 10 });
        (0..4).for_each(|id| turns.push((StreamId(1), PartitionId(id)), Turn::default(), 10));
        let mut bytes = [0; 4];
        for step in 0..3000 {
            let id = turns.pop(asks).unwrap();
            assert!(step > 0 || id.0 > 0, "it has asked for more since");
            bytes[id.0 as usize] += asks(id);
            turns.push((StreamId(1), id), turns.turn_after(StreamId(1), asks(id)), asks(id));
        }
        assert!(bytes.iter().all(|bytes| (4000..15_000).contains(bytes)), "{bytes:?}");
    }

    #[test]
    fn a_stream_gets_no_more_for_having_many_partitions() {
        let (mut turns, stream_of) = (Turns::default(), |id: PartitionId| StreamId(id.0.min(1)));
        (0..100).map(PartitionId).for_each(|id| turns.push((stream_of(id), id), Turn::default(), 10));
        let mut served = [0; 2];
        for _ in 0..200 {
            let id = turns.pop(|_| 10).unwrap();
            served[stream_of(id).0 as usize] += 1;
            turns.push((stream_of(id), id), turns.turn_after(stream_of(id), 10), 10);
        }
        assert!(served.iter().all(|count| (60..140).contains(count)), "{served:?}");
    }
}
