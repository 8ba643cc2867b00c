//! Telling the archive, from the map, which sealed files to fetch and from whom.

use std::time::Duration;

use tidelog_archive::Archive;
use tidelog_control::{Map, Standing};
use tidelog_protocol::{Instant, NodeId, PartitionId};
use tidelog_storage::Store;

use crate::context::Context;
use crate::message::PeerMessage;
use crate::recovery::suspicion::registered_at;

/// After a start, writes wait for logs to be replayed, and nothing but health waits for files to be checked. So
/// replay has the disk to itself, unless it takes this long.
const RECOVERY_FIRST_FOR: Duration = Duration::from_secs(8);

pub(crate) struct Files {
    pub(super) archive: Archive,
}

impl Files {
    pub fn new(archive: Archive) -> Self {
        Self { archive }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Has the partition's file copied or repaired from its other replicas.
    pub(super) fn fetch(&mut self, id: PartitionId, map: &Map) {
        let partition = match map.standing(id) {
            Standing::Open(partition) | Standing::Sealed(partition) => Some(partition.clone()),
            Standing::Reserved(intent, _) => intent.offspring(0).find(|child| child.id == id),
            // The damage has taken the map back too. This is called again when the map gets that far.
            Standing::Unborn => return,
            Standing::Paged | Standing::Gone => None,
        };
        let is_wiped = |node| map.node(node).is_some_and(|it| it.superseded);
        match partition {
            Some(partition) => self.archive.want(&partition, is_wiped),
            None => self.archive.forget(id),
        }
    }

    /// Since when this node's file of the partition has been missing or damaged beyond what any holder that is up can repair.
    pub(super) fn beyond_repair_since(&self, id: PartitionId, map: &Map) -> Option<Instant> {
        let is_away =
            |node: &NodeId| map.silent().contains(node) || map.node(*node).is_none_or(|it| it.superseded);
        self.archive.dead_end(id).filter(|it| it.unheard.iter().all(is_away)).map(|it| it.since)
    }

    pub(super) fn is_beyond_repair(&self, id: PartitionId, map: &Map) -> bool {
        self.beyond_repair_since(id, map).is_some()
    }

    pub fn on_message(&mut self, from: NodeId, message: tidelog_archive::Message, store: &mut Store) {
        self.archive.on_message(from, message, store);
    }

    /// Whether it is so soon after the start that checking files would give way to groups that are recovering.
    pub fn gives_way(cx: &Context) -> bool {
        cx.now.instant < cx.started_at + RECOVERY_FIRST_FOR
    }

    /// Gives the archive its turn, and says when it next has work.
    pub fn turn(&mut self, gives_way: bool, map: &Map, cx: &mut Context) -> Instant {
        while let Some(id) = self.archive.next_damaged() {
            self.fetch(id, map);
        }
        let (now, mut messages) = (cx.now.instant, Vec::new());
        self.archive.put_off_checking(if gives_way { cx.started_at + RECOVERY_FIRST_FOR } else { now });
        self.archive.on_sync_time(cx.peers.own_write_time());
        let wake_at = self.archive.turn(now, &mut cx.store, &mut messages);
        messages.into_iter().for_each(|(to, message)| cx.peers.post(to, PeerMessage::Archive(message)));
        wake_at
    }

    /// How many files this node cannot yet speak for. Until its map is newer than its start, it cannot even tell
    /// which it should have.
    pub fn unchecked(&self, map: &Map, store: &Store) -> usize {
        self.archive.unchecked().max(registered_at(map, store).is_none().into())
    }
}
