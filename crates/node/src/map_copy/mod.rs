//! This node's own copy of the cluster map. It is durable, and only moves forward.
//!
//! It takes changes only on top of the map that they follow, and a whole map only if that follows from it or has left it behind.

mod reopened;
mod spreading;
mod stream_changes;

use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_control::{Change, Kinship, Map, Point, Standing};
use tidelog_protocol::codec::stored;
use tidelog_protocol::{LogId, LogPosition, NameInMap, PartitionId, codec, marks};
use tidelog_storage::{Entry, Log, Snapshot, Store};

pub(crate) use self::reopened::ReopenedFiles;
use self::reopened::survivor_by;
use self::spreading::Spreading;
use self::stream_changes::StreamLog;
use crate::message::MapUpdate;

/// How many changes are kept for nodes that are behind. Anyone further back is sent the whole map.
const RECENT_CHANGES: usize = 2048;
/// And how much of them, unless the last alone is more.
const RECENT_BYTES: usize = 4 << 20;
/// The map's log is local, so its entries all have this term.
const TERM: u64 = 1;

/// What the node has yet to bring in line with its map.
#[derive(Default)]
pub(crate) struct Touched {
    pub everything: bool,
    pub partitions: Vec<PartitionId>,
    /// Present if the map has left its history for another: the partitions of the first that the second never had.
    pub left_behind: Option<Vec<PartitionId>>,
    /// The stream of each, if the second has that too.
    pub former_streams: std::collections::BTreeMap<PartitionId, tidelog_protocol::StreamId>,
    /// The streams of the first that the second lacks, though nobody may have deleted them.
    pub lost_streams: Vec<tidelog_protocol::StreamId>,
    /// The partitions that both had, and that the second has open again.
    pub reopened: ReopenedFiles,
    /// And the sealed ones that the first had moved, so that their holders in the second may have nothing. Each
    /// says whether it is the same file in both.
    pub moved: Vec<(PartitionId, bool)>,
}

/// A peer's map is further on than this node's, and of another history.
pub(crate) struct Parted {
    /// It parted from this one with a branch that no operator agreed to, so it is of copies that are behind this node.
    pub is_of_copies: bool,
    /// It has left this one behind, on an operator's word.
    pub is_chosen: bool,
}

pub(crate) struct MapCopy {
    map: Map,
    log: Log,
    snapshot_after_bytes: u64,
    bytes_until_snapshot: u64,
    recent: VecDeque<(u64, Bytes)>,
    recent_bytes: usize,
    /// The index just before the first of `recent`.
    recent_after: u64,
    spreading: Spreading,
    touched: Option<Touched>,
    streams: StreamLog,
}

impl MapCopy {
    /// Whatever cannot be read is fetched again from peers.
    pub fn load(store: &mut Store, snapshot_after_bytes: u64) -> Self {
        Self::of_log(store.log(LogId::Map), snapshot_after_bytes)
    }

    pub fn of_log(log: Log, snapshot_after_bytes: u64) -> Self {
        let saved =
            log.snapshot().and_then(|saved| Some((saved.position.index, stored::decode(&saved.state).ok()?)));
        let (saved_at, map): (u64, Map) = saved.unwrap_or_default();
        let mut copy = Self {
            recent_after: map.index(),
            map,
            log,
            snapshot_after_bytes,
            bytes_until_snapshot: snapshot_after_bytes,
            recent: VecDeque::new(),
            recent_bytes: 0,
            spreading: Spreading::default(),
            touched: Some(Touched { everything: true, ..Touched::default() }),
            streams: StreamLog::default(),
        };
        if copy.replay(saved_at).is_none() {
            marks::reached("map's log was damaged");
            copy.replace_log();
        }
        copy.spreading.relayed = copy.map.index();
        copy
    }

    fn replay(&mut self, saved_at: u64) -> Option<()> {
        (self.log.first_index() <= saved_at + 1).then_some(())?;
        for entry in self.log.entries(saved_at + 1, self.log.last_index() + 1, u64::MAX).ok()? {
            let (index, encoded): (u64, Bytes) = codec::decode(&entry.command).ok()?;
            self.advance(index, &stored::decode(&encoded).ok()?, encoded);
        }
        Some(())
    }

    pub fn map(&self) -> &Map {
        &self.map
    }

    pub fn look_up(&self, name: &str) -> NameInMap {
        self.streams.look_up(name, &self.map)
    }

    /// What has changed since the last call, if anything has.
    pub fn take_touched(&mut self) -> Option<Touched> {
        self.touched.take()
    }

    /// Applies the change that follows the map at `after`, if that is where this copy is.
    pub fn apply(&mut self, after: Point, index: u64, change: &Change) {
        if after != self.map.point() {
            return;
        }
        // It is the whole map. As a change it would be copied, logged and sent to every node, and then snapshotted.
        let is_large = matches!(change, Change::Restore(_)) && codec::encoded_bytes(change) > RECENT_BYTES
            || matches!(change, Change::MigrateWhole(..));
        // No changes lead across a branch, since the map that asks for them may be of the history that is left.
        if is_large || change.is_branch() {
            let mut map = self.map.clone();
            map.apply(index, change);
            return self.take(map);
        }
        let encoded = Bytes::from(stored::encode(change));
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
        let applied = self.streams.watch(&mut self.map, change, |map| map.apply(index, change));
        self.touched.get_or_insert_default().partitions.extend(applied.touched);
        self.bytes_until_snapshot = self.bytes_until_snapshot.saturating_sub(encoded.len() as u64);
        self.recent_bytes += encoded.len();
        while (self.recent.len() >= RECENT_CHANGES || self.recent_bytes > RECENT_BYTES)
            && let Some((oldest, encoded)) = self.recent.pop_front()
        {
            (self.recent_after, self.recent_bytes) = (oldest, self.recent_bytes - encoded.len());
        }
        self.recent.push_back((index, encoded));
    }

    /// Takes `map` whole, if it is newer and has not forked from this one.
    pub fn replace(&mut self, map: &Map) {
        if map.index() > self.map.index() && map.kinship(self.map.point()) != Kinship::Forked {
            self.take(map.clone());
        }
    }

    fn take(&mut self, map: Map) {
        marks::reached("map replaced whole");
        self.streams.on_replacement(&self.map, &map);
        let touched = self.touched.get_or_insert_default();
        touched.everything = true;
        if map.kinship(self.map.point()) == Kinship::Superseded {
            marks::reached("map left a superseded history");
            let parted_at = self.map.parts_from(&map);
            tracing::warn!(
                parted_at,
                "the cluster has gone on without this node's latest changes of the map"
            );
            let (same, others): (Vec<_>, Vec<_>) =
                map.reopened_since(&self.map).partition(|id| map.planned_at(*id) <= parted_at);
            touched
                .left_behind
                .get_or_insert_default()
                .extend(self.map.planned_after(parted_at).chain(others));
            let is_kept = |id| {
                map.stream(id).zip(self.map.stream(id)).is_some_and(|(a, b)| a.created_at == b.created_at)
            };
            let former = |id: &PartitionId| Some((*id, self.map.stream_of(*id).filter(|it| is_kept(*it))?));
            touched.former_streams.extend(touched.left_behind.iter().flatten().filter_map(former));
            touched.lost_streams.extend(self.map.streams().map(|it| it.id).filter(|it| !is_kept(*it)));
            let ending =
                |map: &Map, id| if let Standing::Sealed(it) = map.standing(id) { it.ending } else { None };
            let is_same = |id| map.planned_at(id) <= parted_at && ending(&map, id) == ending(&self.map, id);
            touched.moved.extend(map.moved_since(&self.map).map(|id| (id, is_same(id))));
            touched.reopened.extend(same.into_iter().map(|id| (id, survivor_by(&self.map, id))));
        }
        (self.recent_after, self.spreading.relayed) = (map.index(), map.index());
        (self.map, self.recent, self.recent_bytes) = (map, VecDeque::new(), 0);
        self.replace_log();
    }

    fn replace_log(&mut self) {
        let position = LogPosition { term: TERM, index: self.log.last_index() + 1 };
        let state = self.encode_for_snapshot();
        self.log.install_snapshot(Snapshot { position, state });
    }

    fn encode_for_snapshot(&mut self) -> Bytes {
        let state = stored::encode(&self.map);
        self.bytes_until_snapshot = self.snapshot_after_bytes.max(state.len() as u64 / 4);
        state.into()
    }

    /// Fails if the sender's map has parted from this one, and is not taken. It is only if this one `may_be_left`.
    pub fn on_update(&mut self, update: MapUpdate, may_be_left: bool) -> Result<(), Parted> {
        let (mut after, changes) = match update {
            MapUpdate::Changes { after, changes } => (Point { index: after, stamp: 0 }, changes),
            MapUpdate::Following { after, changes } => (after, changes),
            MapUpdate::Whole(encoded) => {
                let newer = stored::decode::<Map>(&encoded).ok().filter(|map| map.index() > self.map.index());
                let Some(map) = newer else { return Ok(()) };
                match map.kinship(self.map.point()) {
                    Kinship::Past => self.take(map),
                    Kinship::Superseded if may_be_left => self.take(map),
                    kinship => {
                        let is_of_copies =
                            kinship == Kinship::Forked && map.has_branched_from(self.map.parts_from(&map));
                        return Err(Parted { is_of_copies, is_chosen: kinship == Kinship::Superseded });
                    }
                }
                return Ok(());
            }
        };
        let began_here = after.index <= self.map.index();
        for (index, encoded) in changes {
            let Ok(change) = stored::decode(&encoded) else { return Ok(()) };
            self.apply(after, index, &change);
            after = Point { index, stamp: change.stamp().unwrap_or(after.stamp) };
        }
        if began_here && after.index > self.map.index() {
            Err(Parted { is_of_copies: false, is_chosen: false })
        } else {
            Ok(())
        }
    }

    /// Whether a map at index `after` is too far behind to be sent only the changes.
    pub fn needs_whole(&self, after: u64) -> bool {
        after < self.recent_after || self.map.point_at(after).is_none()
    }

    /// The changes that a map at index `after` lacks, if there are some and they are all still at hand.
    pub fn changes_after(&self, after: u64) -> Option<MapUpdate> {
        (after < self.map.index() && !self.needs_whole(after)).then(|| self.update_after(after))
    }

    /// What brings a map at index `after` up to date.
    pub fn update_after(&self, after: u64) -> MapUpdate {
        if self.needs_whole(after) {
            return MapUpdate::Whole(stored::encode(&self.map).into());
        }
        let first = self.recent.partition_point(|(index, _)| *index <= after);
        let changes = self.recent.range(first..).cloned().collect();
        match self.map.point_at(after) {
            Some(after) if after.stamp != 0 => MapUpdate::Following { after, changes },
            _ => MapUpdate::Changes { after, changes },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use tidelog_protocol::Random;
    use tidelog_storage::{MemoryDisk, Options};

    use super::*;

    #[test]
    fn a_log_that_cannot_be_read_is_replaced_so_that_later_changes_can_be() {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::open(disk, Options::TINY, &mut Random::seed_from_u64(1)).unwrap();
        let (command, block) = (Bytes::from_static(&[0xff]), Bytes::new());
        store.log(LogId::Map).append(vec![Entry { index: 1, term: TERM, command, block }]);

        let mut copy = MapCopy::load(&mut store, 1 << 20);
        assert_eq!(*copy.map(), Map::default());
        let saved_at = copy.log.snapshot().unwrap().position.index;
        assert!(saved_at > 1 && copy.replay(saved_at).is_some());
    }
}
