//! Whose turn it is to have room on a busy disk. This is fair queuing.
//!
//! A partition goes back by as many bytes as it has just proposed, and by as many as it asks for. So one that asks little
//! does not wait for a full entry of every other, which among a hundred flooded partitions would take many seconds.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidelog_protocol::PartitionId;

/// How many bytes a partition would have proposed by then, if it had always had more.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn(u64);

#[derive(Default)]
pub(super) struct Turns {
    current: Turn,
    /// Where each one's turn would end, and where it begins.
    waiting: BinaryHeap<Reverse<(u64, Turn, PartitionId)>>,
}

impl Turns {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// The next turn of a partition that proposes so many `bytes` now.
    pub fn turn_after(&self, bytes: usize) -> Turn {
        Turn(self.current.0 + bytes as u64)
    }

    /// It asks for so many `bytes`, from its `turn` on. To have been idle earns it nothing.
    pub fn push(&mut self, id: PartitionId, turn: Turn, bytes: usize) {
        let turn = turn.max(self.current);
        self.waiting.push(Reverse((turn.0 + bytes as u64, turn, id)));
    }

    /// One that `asks` for more by now goes back for it.
    pub fn pop(&mut self, asks: impl Fn(PartitionId) -> usize) -> Option<PartitionId> {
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
        (0..4).for_each(|id| turns.push(PartitionId(id), Turn::default(), 10));
        let mut bytes = [0; 4];
        for step in 0..3000 {
            let id = turns.pop(asks).unwrap();
            assert!(step > 0 || id.0 > 0, "it has asked for more since");
            bytes[id.0 as usize] += asks(id);
            turns.push(id, turns.turn_after(asks(id)), asks(id));
        }
        assert!(bytes.iter().all(|bytes| (4000..15_000).contains(bytes)), "{bytes:?}");
    }
}
