//! A log of the metadata group that belongs to a history which the node's own map has left behind.
//!
//! Raft compares logs by term and length, so such a log can win an election against the present history's. It therefore
//! stays closed, and so do the node's coordinator shards, while the other voters are asked where their logs have led.
//! A peer's map proves nothing here, since a map spreads to nodes that have no log.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::{Kinship, Map, Point};
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, NodeId};

/// What to do with a superseded log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// A voter that has yet to answer may have the present history's log.
    KeepClosed,
    /// Another voter has that log, so this node can catch up from nothing.
    Delete,
    /// No voter has it. The logs that are left elect a controller, which halts until an operator chooses a history.
    LastResort,
}

pub(crate) struct SupersededLog {
    /// The map that the log has led to.
    pub point: Point,
    /// The last write before the log was closed. Raft takes a log that it opens to be durable.
    pub closing_write: u64,
    /// Where the log of each other voter's present run has led.
    shown: BTreeMap<NodeId, Point>,
    ask_at: Instant,
}

impl SupersededLog {
    pub fn new(point: Point) -> Self {
        Self { point, closing_write: 0, shown: BTreeMap::new(), ask_at: Instant(0) }
    }

    /// Whether to ask the voters now. They are asked for as long as the log is kept, since theirs may catch up.
    pub fn is_time_to_ask(&mut self, now: Instant) -> bool {
        let is_time = now >= self.ask_at;
        if is_time {
            self.ask_at = now + BACKOFF;
        }
        is_time
    }

    pub fn on_shown(&mut self, voter: NodeId, point: Point) {
        self.shown.insert(voter, point);
    }

    /// The voter may have been given another folder.
    pub fn on_restarted(&mut self, voter: NodeId) {
        self.shown.remove(&voter);
    }

    /// The voters that have neither answered nor been given up.
    pub fn unheard(&self, map: &Map, me: NodeId, given_up: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let is_awaited = |it: &NodeId| *it != me && !given_up.contains(it) && !self.shown.contains_key(it);
        map.voters().iter().copied().filter(is_awaited).collect()
    }

    pub fn verdict(&self, map: &Map, me: NodeId, given_up: &BTreeSet<NodeId>) -> Verdict {
        // A log from before the operator's choice is in the map's past too, but lacks all that followed.
        let is_present = |it: &Point| map.kinship(*it) == Kinship::Past && !map.has_chosen_since(it.index);
        if self.shown.values().any(is_present) {
            Verdict::Delete
        } else if self.unheard(map, me, given_up).is_empty() {
            Verdict::LastResort
        } else {
            Verdict::KeepClosed
        }
    }
}
