//! Snapshots: where replay starts after a restart, and how a newcomer to a trimmed log catches up.

use bytes::Bytes;
use raft::eraftpb;
use serde::Serialize;
use tidelog_protocol::{LogId, LogPosition, NodeId, codec, marks};
use tidelog_storage::{Snapshot, Store};

use super::Group;
use crate::Membership;
use crate::log::Image;

/// A snapshot is due once the entries since the last one outweigh it by this much. That bounds the
/// share of the disk's work that goes on snapshots, however large the state.
const ENTRIES_PER_SNAPSHOT_BYTE: u64 = 8;

impl Group {
    /// Writes the first snapshot of a group whose members can change. Every bootstrap node does the same, and
    /// whoever joins later starts empty and is sent a snapshot, which tells it who the members are.
    pub(crate) fn bootstrap(id: LogId, voters: &[NodeId], state: Bytes, store: &mut Store) {
        let image = Image { members: Membership::of(voters), state };
        let position = LogPosition { term: 1, index: 1 };
        store.log(id).install_snapshot(Snapshot { position, state: codec::encode(&image).into() });
    }

    /// Whether at least `min_bytes` have been applied since the last snapshot, and enough to pay for one.
    ///
    /// One covers only durable entries. If some are not, no more are applied until the disk has caught up.
    pub fn is_due_a_snapshot(&mut self, min_bytes: u64) -> bool {
        let is_due =
            self.bytes_since_snapshot >= min_bytes.max(self.snapshot_bytes * ENTRIES_PER_SNAPSHOT_BYTE);
        self.awaits_snapshot = is_due && self.applied.index > self.raw.raft.raft_log.persisted;
        is_due && !self.awaits_snapshot
    }

    /// The index that a restart would replay from.
    pub fn snapshot_index(&self) -> u64 {
        self.log.snapshot().map_or(0, |snapshot| snapshot.position.index)
    }

    /// Brings the next snapshot nearer, as if so many more bytes had been applied.
    pub fn count_work(&mut self, bytes: u64) {
        self.bytes_since_snapshot += bytes;
    }

    /// Puts the next snapshot off, since so many bytes that have been applied are as good as one.
    pub fn count_as_snapshot(&mut self, bytes: u64) {
        self.bytes_since_snapshot = self.bytes_since_snapshot.saturating_sub(bytes);
        self.snapshot_bytes += bytes;
    }

    /// Saves the owner's `state`, which must be as of [`applied`](Self::applied).
    pub fn save_snapshot(&mut self, state: &impl Serialize) {
        assert!(self.restored.is_none(), "the owner has yet to be given the last snapshot");
        let image = Image::encode(&self.members, state);
        (self.bytes_since_snapshot, self.snapshot_bytes) = (0, image.len() as u64);
        self.log.commit_to(self.applied.index);
        self.log.save_snapshot(Snapshot { position: self.applied, state: image });
    }

    /// If a follower needs a snapshot, makes one from `state` for Raft's next attempt.
    pub(crate) fn supply_snapshot(&mut self, state: impl FnOnce() -> Vec<u8>) {
        let log = self.raw.store();
        if log.snapshot_wanted.take() {
            let image = Image { members: self.members.clone(), state: state().into() };
            log.snapshot_offered.replace(Some(image.to_library(self.applied)));
        }
    }

    pub(super) fn install(&mut self, snapshot: &eraftpb::Snapshot) {
        marks::reached("snapshot installed");
        let (position, image) = Image::from_library(snapshot).expect("it was encoded on arrival");
        assert!(position.index >= self.applied.index, "{:?}: a snapshot never takes state back", self.id);
        self.log.install_snapshot(Snapshot { position, state: snapshot.data.clone() });
        (self.bytes_since_snapshot, self.snapshot_bytes) = (0, image.state.len() as u64);
        (self.applied, self.members, self.restored) = (position, image.members, Some(image.state));
        (self.library_members, self.members_are_vouched_for) = (self.members.clone(), false);
        self.dismissed_at = None;
    }
}
