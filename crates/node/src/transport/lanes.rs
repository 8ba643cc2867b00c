//! Records that wait for a full link.
//!
//! What a connection has been given leaves in order, so a vote or a light writer's record would wait behind all of it.
//! It is therefore given only as many records as it has lately carried in a moment. The rest wait here, in a *lane* for
//! each group and for each partition's requests. Streams share the link by bytes, and so do a stream's lanes. Each keeps its order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_consensus::Appending;
use tidelog_flow::ByStream;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::{Instant, LogId, PartitionId, StreamId};

use crate::message::PeerMessage;

/// A connection may always hold this much, which keeps it busy from one turn to the next.
const LEAST_ALLOWANCE_BYTES: usize = 128 << 10;
/// Once records wait for it, what it has carried says more. On a thin link, all that it holds is in every round trip.
const LEAST_WHEN_FULL_BYTES: usize = 16 << 10;
const PERIOD: Duration = RETRY.saturating_mul(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    Group(LogId),
    Requests(PartitionId),
}

impl Lane {
    /// Any other message is small or has a limit of its own, and does not wait.
    pub fn of(message: &PeerMessage) -> Option<Self> {
        match message {
            PeerMessage::Raft(log, raft) if !raft.is_commit_notice() => Some(Self::Group(*log)),
            PeerMessage::PartitionRequest(request) => Some(Self::Requests(request.partition())),
            PeerMessage::DirectWrites(writes) => Some(Self::Requests(writes.partition)),
            _ => None,
        }
    }

    fn partition(self) -> Option<PartitionId> {
        if let Self::Group(LogId::Partition(id)) | Self::Requests(id) = self { Some(id) } else { None }
    }
}

/// The group and the entries of an append.
pub(super) fn appending(message: &PeerMessage) -> Option<(LogId, Appending)> {
    if let PeerMessage::Raft(log, message) = message { Some((*log, message.appending()?)) } else { None }
}

struct Held {
    since: Instant,
    bytes: usize,
    message: PeerMessage,
}

#[derive(Default)]
pub(super) struct Lanes {
    /// Each is in `turns` or in `unlisted`, once. One that has been cleared stays until its turn.
    lanes: BTreeMap<Lane, VecDeque<Held>>,
    turns: ByStream<Option<StreamId>, Lane, (Option<StreamId>, Lane)>,
    unlisted: Vec<Lane>,
    bytes: usize,
}

impl Lanes {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// When the first message in `lane` came, if there is one.
    pub fn waiting_since(&self, lane: Lane) -> Option<Instant> {
        Some(self.lanes.get(&lane)?.front()?.since)
    }

    /// A leader that goes back in its log will send what follows again, so those appends are dropped.
    pub fn push(&mut self, now: Instant, lane: Lane, bytes: usize, message: PeerMessage) {
        let queue = self.lanes.entry(lane).or_insert_with(|| {
            self.unlisted.push(lane);
            VecDeque::new()
        });
        if let Some((_, new)) = appending(&message) {
            queue.retain(|held| {
                let is_kept = appending(&held.message).is_none_or(|(_, old)| old.after < new.after);
                self.bytes -= if is_kept { 0 } else { held.bytes };
                is_kept
            });
        }
        queue.push_back(Held { since: now, bytes, message });
        self.bytes += bytes;
    }

    /// The size of the message that goes next.
    pub fn next_bytes(&self) -> usize {
        self.turns.first().and_then(|(_, lane)| self.lanes[lane].front()).map_or(0, |held| held.bytes)
    }

    /// Gives the lanes that have begun to wait their places. Call it before `pop`.
    pub fn list(&mut self, stream_of: impl Fn(PartitionId) -> Option<StreamId>) {
        for lane in std::mem::take(&mut self.unlisted) {
            self.queue_or_forget((lane.partition().and_then(&stream_of), lane));
        }
    }

    fn queue_or_forget(&mut self, caller @ (_, lane): (Option<StreamId>, Lane)) {
        match self.lanes[&lane].front() {
            Some(next) => self.turns.push(caller, next.bytes, caller),
            None => _ = self.lanes.remove(&lane),
        }
    }

    pub fn pop(&mut self) -> Option<PeerMessage> {
        loop {
            let caller @ (_, lane) = self.turns.pop()?;
            let held = self.lanes.get_mut(&lane)?.pop_front();
            self.queue_or_forget(caller);
            if let Some(Held { bytes, message, .. }) = held {
                self.bytes -= bytes;
                return Some(message);
            }
        }
    }

    pub fn clear(&mut self, lane: Lane) {
        if let Some(queue) = self.lanes.get_mut(&lane) {
            self.bytes -= queue.drain(..).map(|held| held.bytes).sum::<usize>();
        }
    }
}

/// How much a connection has lately taken.
#[derive(Default)]
pub(super) struct Pace {
    period_began: Instant,
    /// All that it had taken when the last period began, and when this one did.
    taken_bytes: [usize; 2],
}

impl Pace {
    pub fn observe(&mut self, now: Instant, taken_bytes: usize) {
        if now - self.period_began >= PERIOD {
            (self.period_began, self.taken_bytes) = (now, [self.taken_bytes[1], taken_bytes]);
        }
    }

    /// How much it may be given, now that it has taken so much in all. On a quick link this doubles with each turn.
    pub fn allowance_bytes(&self, taken_bytes: usize, is_full: bool) -> usize {
        let least = if is_full { LEAST_WHEN_FULL_BYTES } else { LEAST_ALLOWANCE_BYTES };
        least.max(taken_bytes.saturating_sub(self.taken_bytes[0]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::at;

    #[test]
    fn a_light_lane_goes_first_and_each_keeps_its_order() {
        let mut lanes = Lanes::default();
        for (number, (lane, bytes)) in (0..).zip([(1, 1000), (1, 10), (1, 1000), (2, 1500), (3, 100)]) {
            lanes.push(at(0), Lane::Requests(PartitionId(lane)), bytes, PeerMessage::WantMap(number));
        }
        lanes.list(|_| None);
        let number = |message| if let PeerMessage::WantMap(number) = message { number } else { u64::MAX };
        let order: Vec<_> = std::iter::from_fn(|| lanes.pop()).map(number).collect();
        assert_eq!((order, lanes.bytes(), lanes.is_empty()), (vec![4, 0, 1, 3, 2], 0, true));
    }
}
