//! Telling the archive, from the map, which files to fetch and from whom.

use std::time::Duration;

use tidelog_consensus::Group;
use tidelog_control::Standing;
use tidelog_protocol::{Instant, PartitionId};

use crate::Node;
use crate::message::PeerMessage;
use crate::suspicion::registered_at;

/// After a start, writes wait for logs to be replayed, and nothing but health waits for files to be checked. So
/// replay has the disk to itself, unless it takes this long.
const RECOVERY_FIRST_FOR: Duration = Duration::from_secs(8);

impl Node {
    /// Has the partition's file copied or repaired from its other replicas.
    pub(super) fn fetch_file(&mut self, id: PartitionId) {
        let partition = match self.map.map().standing(id) {
            Standing::Open(partition) | Standing::Sealed(partition) => Some(partition.clone()),
            Standing::Reserved(intent, _) => intent.offspring(0).find(|child| child.id == id),
            // The damage has taken the map back too. This is called again when the map gets that far.
            Standing::Unborn => return,
            Standing::Gone => None,
        };
        let is_wiped = |node| self.map.map().node(node).is_some_and(|it| it.superseded);
        match partition {
            Some(partition) => self.archive.want(&partition, is_wiped),
            None => self.archive.forget(id),
        }
    }

    pub(crate) fn turn_archive(&mut self) -> Instant {
        while let Some(id) = self.archive.next_damaged() {
            self.fetch_file(id);
        }
        let (now, limit) = (self.base.now.instant, self.started_at + RECOVERY_FIRST_FOR);
        let is_recovering = now < limit && self.groups().any(Group::is_recovering);
        self.archive.put_off_checking(if is_recovering { limit } else { now });
        self.archive.on_sync_time(self.base.links.syncs.times(now, false).write);
        let mut messages = Vec::new();
        let wake_at = self.archive.turn(now, &mut self.base.store, &mut messages);
        for (to, message) in messages {
            self.base.links.post(to, PeerMessage::Archive(message));
        }
        wake_at
    }

    /// How many files this node cannot yet speak for. Until its map is newer than its start, it cannot even
    /// tell which it should have.
    pub(crate) fn unchecked_files(&self) -> usize {
        let is_map_old = registered_at(self.map.map(), &self.base.store).is_none();
        self.archive.unchecked().max(is_map_old.into())
    }

    /// The partitions whose records this node should hold and does not. The controller takes any other to be
    /// safe here, and may let another holder delete it.
    pub(crate) fn lacking(&self) -> impl Iterator<Item = PartitionId> {
        let lingering =
            self.partitions.hosted.iter().filter(|(_, hosted)| hosted.finalize_at != Instant::NEVER);
        let short = lingering.filter(|(_, hosted)| !hosted.replica.is_final()).map(|(id, _)| *id);
        self.archive.lacking().chain(short)
    }
}
