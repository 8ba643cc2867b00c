//! This node's own copy of the cluster map. It is durable, and only moves forward.
//!
//! Changes flow down a tree, from the metadata leader to a few nodes and from each of those to a few more.
//! Every envelope also says how far its sender's map has got, and a node that finds itself behind asks that
//! sender. So a dead relay delays its branch by one heartbeat, and news spreads with no metadata group at all.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_control::{Change, Map};
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, PartitionId, codec, marks};
use tidelog_storage::{Entry, Log, Snapshot, Store};

use crate::links::Links;
use crate::message::PeerMessage;

const FAN_OUT: usize = 16;
/// How many changes are kept for nodes that are behind. Anyone further back is sent the whole map.
const RECENT_CHANGES: usize = 2048;
/// How long the tree gets to deliver what a peer is known to have.
const ASK_AFTER: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(400);
/// The map's log is local, so its entries all have this term.
const TERM: u64 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MapUpdate {
    /// Encoded changes with their indexes: all that there are from the first index to the last.
    Changes { after: u64, changes: Vec<(u64, Bytes)> },
    /// An encoded map.
    Whole(Bytes),
}

/// What the node has yet to bring in line with its map.
#[derive(Default)]
pub(crate) struct Touched {
    pub everything: bool,
    pub partitions: Vec<PartitionId>,
}

pub(crate) struct MapCopy {
    map: Map,
    log: Log,
    snapshot_after_bytes: u64,
    bytes_until_snapshot: u64,
    recent: VecDeque<(u64, Bytes)>,
    /// The index just before the first of `recent`.
    recent_after: u64,
    relayed: u64,
    /// A peer that is ahead, how far, and when to ask it.
    ahead: Option<(NodeId, u64, Instant)>,
    touched: Option<Touched>,
}

impl MapCopy {
    /// Whatever cannot be read is fetched again from peers.
    pub fn load(store: &mut Store, snapshot_after_bytes: u64) -> Self {
        let log = store.log(LogId::Map);
        let saved =
            log.snapshot().and_then(|saved| Some((saved.position.index, codec::decode(&saved.state).ok()?)));
        let (saved_at, map): (u64, Map) = saved.unwrap_or_default();
        let mut copy = Self {
            recent_after: map.index(),
            map,
            log,
            snapshot_after_bytes,
            bytes_until_snapshot: snapshot_after_bytes,
            recent: VecDeque::new(),
            relayed: 0,
            ahead: None,
            touched: Some(Touched { everything: true, ..Touched::default() }),
        };
        if copy.replay(saved_at).is_none() {
            marks::reached("map's log was damaged");
            copy.replace_log();
        }
        copy.relayed = copy.map.index();
        copy
    }

    fn replay(&mut self, saved_at: u64) -> Option<()> {
        (self.log.first_index() <= saved_at + 1).then_some(())?;
        for entry in self.log.entries(saved_at + 1, self.log.last_index() + 1, u64::MAX).ok()? {
            let (index, encoded): (u64, Bytes) = codec::decode(&entry.command).ok()?;
            self.advance(index, &codec::decode(&encoded).ok()?, encoded);
        }
        Some(())
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    /// What has changed since the last call, if anything has.
    pub fn take_touched(&mut self) -> Option<Touched> {
        self.touched.take()
    }

    /// Applies the change that follows the one at index `after`, if that is where this copy is.
    pub fn apply(&mut self, after: u64, index: u64, change: &Change) {
        if after != self.map.index() {
            return;
        }
        let encoded = Bytes::from(codec::encode(change));
        let position = LogPosition { term: TERM, index: self.log.last_index() + 1 };
        let command = codec::encode(&(index, &encoded)).into();
        self.log.append(vec![Entry { index: position.index, term: TERM, command, block: Bytes::new() }]);
        self.log.commit_to(position.index);
        self.advance(index, change, encoded);
        if self.bytes_until_snapshot == 0 {
            let state = self.encode_for_snapshot();
            self.log.save_snapshot(Snapshot { position, state });
        }
    }

    fn advance(&mut self, index: u64, change: &Change, encoded: Bytes) {
        let applied = self.map.apply(index, change);
        self.touched.get_or_insert_default().partitions.extend(applied.touched);
        self.bytes_until_snapshot = self.bytes_until_snapshot.saturating_sub(encoded.len() as u64);
        self.recent.push_back((index, encoded));
        if self.recent.len() > RECENT_CHANGES {
            self.recent_after = self.recent.pop_front().map_or(index, |(index, _)| index);
        }
    }

    /// Takes `map` whole, if it is newer.
    pub fn replace(&mut self, map: &Map) {
        if map.index() > self.map.index() {
            marks::reached("map replaced whole");
            self.map = map.clone();
            self.recent.clear();
            (self.recent_after, self.relayed) = (map.index(), map.index());
            self.touched.get_or_insert_default().everything = true;
            self.replace_log();
        }
    }

    fn replace_log(&mut self) {
        let position = LogPosition { term: TERM, index: self.log.last_index() + 1 };
        let state = self.encode_for_snapshot();
        self.log.install_snapshot(Snapshot { position, state });
    }

    fn encode_for_snapshot(&mut self) -> Bytes {
        let state = codec::encode(&self.map);
        self.bytes_until_snapshot = self.snapshot_after_bytes.max(state.len() as u64 / 4);
        state.into()
    }

    pub fn on_update(&mut self, update: MapUpdate) {
        match update {
            MapUpdate::Changes { mut after, changes } => {
                for (index, encoded) in changes {
                    let Ok(change) = codec::decode(&encoded) else { return };
                    self.apply(after, index, &change);
                    after = index;
                }
            }
            MapUpdate::Whole(encoded) => codec::decode(&encoded).iter().for_each(|map| self.replace(map)),
        }
    }

    /// What brings a map at index `after` up to date.
    pub fn update_after(&self, after: u64) -> MapUpdate {
        if after < self.recent_after {
            return MapUpdate::Whole(codec::encode(&self.map).into());
        }
        let first = self.recent.partition_point(|(index, _)| *index <= after);
        MapUpdate::Changes { after, changes: self.recent.range(first..).cloned().collect() }
    }

    /// A peer's envelope says that its map has got to `index`.
    pub fn on_peer_index(&mut self, now: Instant, peer: NodeId, index: u64) {
        self.ahead.take_if(|(_, known, _)| *known <= self.map.index());
        if index > self.map.index() {
            self.ahead = Some((peer, index, self.ahead.map_or(now + ASK_AFTER, |(.., at)| at)));
        }
    }

    /// Passes new changes down the tree, asks for missing ones, and says when it next has work.
    pub fn turn(&mut self, now: Instant, (me, is_root): (NodeId, bool), links: &mut Links) -> Instant {
        if self.relayed < self.map.index() {
            let update = self.update_after(self.relayed.max(self.recent_after));
            self.branches(me, is_root).for_each(|node| links.post(node, PeerMessage::Map(update.clone())));
            self.relayed = self.map.index();
        }
        self.ahead.take_if(|(_, known, _)| *known <= self.map.index());
        let Some((peer, _, ask_at)) = &mut self.ahead else { return Instant::NEVER };
        if now >= *ask_at {
            links.post(*peer, PeerMessage::WantMap(self.map.index()));
            *ask_at = now + ASK_AGAIN_AFTER;
        }
        *ask_at
    }

    /// The nodes that this one feeds. The tree is laid over the nodes in id order, like a heap.
    fn branches(&self, me: NodeId, is_root: bool) -> impl Iterator<Item = NodeId> {
        let nodes = || self.map.nodes().filter(|node| !node.superseded).map(|node| node.member.id);
        let own = nodes().position(|node| node == me).map(|place| (place + 1) * FAN_OUT);
        let firsts = own.into_iter().chain(is_root.then_some(0));
        firsts.flat_map(move |first| nodes().skip(first).take(FAN_OUT)).filter(move |node| *node != me)
    }
}
