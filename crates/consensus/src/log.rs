//! Our log, in the shape that `raft` reads, and the meaning of what the wrapper writes to it.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};
use tidelog_protocol::{LogPosition, codec};
use tidelog_storage::{Absent, Entry, Log};

use crate::Membership;

/// The `command` of an entry. A new leader's first entry has none.
#[derive(Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    /// The owner's own command.
    Owner(#[serde(with = "codec::byte_string")] &'a [u8]),
    /// The group's next membership.
    Members {
        next: Membership,
        /// What the leader had applied. Raft is safe only while no replica is two changes behind, and
        /// commit indexes are saved lazily, so each change vouches for the one before. The last change
        /// is repeated, to vouch for itself.
        committed: u64,
    },
}

/// What the group's owner proposed, given the `command` of a stored entry. The group's own entries have nothing.
pub fn owners_command(stored: &[u8]) -> Option<&[u8]> {
    let Ok(Command::Owner(command)) = tidelog_protocol::codec::decode(stored) else { return None };
    Some(command)
}

/// The `state` of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Image {
    pub members: Membership,
    /// The owner's own state.
    pub state: Bytes,
}

impl Image {
    /// The bytes of the image of `state`. That may be much of a node's memory, so it is copied only once.
    pub fn encode(members: &Membership, state: &impl Serialize) -> Bytes {
        let state_bytes = codec::encoded_bytes(state);
        let mut image = codec::encode(&(members, state_bytes));
        image.reserve_exact(state_bytes);
        codec::encode_into(state, &mut image);
        image.into()
    }

    pub fn to_library(&self, position: LogPosition) -> eraftpb::Snapshot {
        let mut snapshot = eraftpb::Snapshot { data: codec::encode(self).into(), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (position.term, position.index);
        metadata.set_conf_state(self.members.conf_state());
        snapshot
    }

    pub fn from_library(snapshot: &eraftpb::Snapshot) -> Option<(LogPosition, Self)> {
        let metadata = snapshot.get_metadata();
        Some((
            LogPosition { term: metadata.term, index: metadata.index },
            codec::decode(&snapshot.data).ok()?,
        ))
    }
}

/// Takes its contents, and leaves its place.
pub(crate) fn entry_from_library(entry: &mut eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, command: entry.take_context(), block: entry.take_data() }
}

fn entry_to_library(Entry { index, term, command, block }: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term, context: command, data: block, ..Default::default() }
}

/// The memberships in the entries after `index`, each with where it is and the index it vouches for.
pub(crate) fn memberships_after(log: &Log, index: u64) -> Vec<(LogPosition, Membership, u64)> {
    let entries = log.entries(index + 1, log.last_index() + 1, u64::MAX).unwrap_or_default();
    let membership = |entry: &Entry| match codec::decode(&entry.command) {
        Ok(Command::Members { next, committed }) => {
            Some((LogPosition { term: entry.term, index: entry.index }, next, committed))
        }
        _ => None,
    };
    entries.iter().filter_map(membership).collect()
}

pub(crate) struct RaftLog {
    pub log: Log,
    initial: RaftState,
    /// Where Raft's last failed read began, unless it has since been read.
    pub unreadable_from: Cell<Option<u64>>,
    /// Raft has asked for entries that were still being read.
    pub was_kept_waiting: Cell<bool>,
    /// Raft has asked for a snapshot, and none was on offer.
    pub snapshot_wanted: Cell<bool>,
    pub snapshot_offered: RefCell<Option<eraftpb::Snapshot>>,
}

impl RaftLog {
    pub fn new(log: Log, members: &Membership, commit: u64) -> Self {
        let saved = log.hard_state();
        let hard_state = eraftpb::HardState {
            // Damage can take the record of a term and leave that term's entries.
            term: saved.term.max(log.term(log.last_index()).unwrap_or(0)),
            vote: saved.vote.map_or(0, |node| node.0),
            commit,
            ..Default::default()
        };
        let initial = RaftState::new(hard_state, members.conf_state());
        let (unreadable_from, was_kept_waiting, snapshot_wanted, snapshot_offered) = Default::default();
        Self { log, initial, unreadable_from, was_kept_waiting, snapshot_wanted, snapshot_offered }
    }
}

impl raft::Storage for RaftLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.log.first_index() {
            return Err(StorageError::Compacted.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        // Only a lagging follower's entries come from disk. It can wait until they have been read, or repaired.
        let entries = self.log.entries_at_hand(low, high, max_bytes);
        match entries {
            Ok(_) => self.unreadable_from.set(self.unreadable_from.get().filter(|failed| *failed != low)),
            Err(Absent::Fetching) => self.was_kept_waiting.set(true),
            Err(Absent::Damaged) => self.unreadable_from.set(Some(low)),
        }
        let entries = entries.or(Err(StorageError::LogTemporarilyUnavailable))?;
        Ok(entries.into_iter().map(entry_to_library).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == 0 && self.log.first_index() == 1 {
            return Ok(0);
        }
        Ok(self.log.term(index).ok_or(StorageError::Compacted)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.first_index())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last_index())
    }

    /// Snapshots are made on demand, so that each is recent and names the member that it is for.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<eraftpb::Snapshot> {
        let usable = |snapshot: &eraftpb::Snapshot| {
            let metadata = snapshot.get_metadata();
            let members = metadata.get_conf_state();
            metadata.index + 1 >= self.log.first_index()
                && (members.voters.contains(&to) || members.learners.contains(&to))
        };
        let offered = self.snapshot_offered.take().filter(usable);
        self.snapshot_wanted.set(offered.is_none());
        Ok(offered.ok_or(StorageError::SnapshotTemporarilyUnavailable)?)
    }
}
