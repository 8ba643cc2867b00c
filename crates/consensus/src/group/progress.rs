//! Moving a group on: entries to disk, messages to peers, and commits to the owner.

use bytes::Bytes;
use raft::{ProgressState, eraftpb};
use tidelog_protocol::timing::{ACK_TIMEOUT, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, LogPosition, NodeId, codec, marks};
use tidelog_storage::{Absent, Entry, HardState};

use super::Group;
use crate::log::{Command, entry_from_library};
use crate::message::{Body, Raft};
use crate::{Peers, Surroundings};

/// How much is replayed in one turn, so that a starting node keeps answering its peers.
const REPLAY_BYTES: u64 = 1 << 20;

/// What the owner of a group applies, in order.
pub enum Committed<'a> {
    /// Its whole state, as it once handed it to [`Group::save_snapshot`].
    Snapshot(&'a [u8]),
    /// One of its own entries.
    Entry {
        /// Where it is in the log.
        position: LogPosition,
        /// What was proposed.
        command: &'a [u8],
        /// The records that went with it, if any.
        block: &'a Bytes,
    },
}

/// Promises that must wait for a write.
pub(super) struct Unsynced {
    write: u64,
    since: Instant,
    ready: u64,
    messages: Vec<eraftpb::Message>,
}

impl Group {
    /// Hands over the snapshot that [`applied`](Self::applied) already counts, unless that has been done.
    pub fn restore(&mut self, apply: impl FnOnce(Committed<'_>)) {
        if let Some(state) = self.restored.take() {
            apply(Committed::Snapshot(&state));
        }
    }

    /// Does all that can be done now, and hands whatever has been committed to `apply`.
    pub fn advance(&mut self, around: &mut Surroundings<'_>, mut apply: impl FnMut(Committed<'_>)) {
        self.restore(&mut apply);
        self.replay(around.now.instant, &mut apply);
        self.mind_inquiry(around);
        if self.replay_at != Instant::NEVER {
            return;
        }
        self.work_through_ready(around, &mut apply);
        self.tell_library_of_members();
        self.mind_elections(around);
        self.mind_followers(around);
        self.work_through_ready(around, &mut apply);
    }

    fn work_through_ready(&mut self, around: &mut Surroundings<'_>, apply: &mut impl FnMut(Committed<'_>)) {
        loop {
            self.release_synced(around);
            // A snapshot is applied before it is durable, and the library panics if it is told so.
            let applied = self.applied.index.min(self.raw.raft.raft_log.persisted);
            if self.raw.raft.raft_log.applied < applied {
                self.raw.advance_apply_to(applied);
            }
            if !self.raw.has_ready() {
                return;
            }
            let committed = self.write_ready(around);
            self.restore(&mut *apply);
            for entry in committed {
                self.apply(&entry_from_library(entry), apply);
            }
            self.log.commit_to(self.applied.index);
        }
    }

    /// Appends what Raft wants written, sends what need not wait for that, and returns what is committed.
    fn write_ready(&mut self, around: &mut Surroundings<'_>) -> Vec<eraftpb::Entry> {
        let mut ready = self.raw.ready();
        // A leader replicates while its own disk is still writing.
        self.transmit(ready.take_messages(), around.peers);
        if let Some(state) = ready.hs() {
            let state = HardState { term: state.term, vote: (state.vote != 0).then_some(NodeId(state.vote)) };
            let old = self.log.hard_state();
            if state != old {
                assert!(state.term >= old.term, "{:?}: a term never falls", self.id);
                assert!(state.term > old.term || old.vote.is_none(), "{:?}: one vote in a term", self.id);
                self.log.set_hard_state(state);
                self.term_write = around.store.written();
            }
        }
        if !ready.snapshot().is_empty() {
            self.install(ready.snapshot());
        }
        if !ready.entries().is_empty() {
            self.log.append(ready.take_entries().into_iter().map(entry_from_library).collect());
        }
        self.note_confirmations(ready.take_read_states());
        // An answer that writes nothing itself may still rest on this group's earlier writes.
        let earlier_write = self.unsynced.back().map_or(0, |earlier| earlier.write);
        let write = if ready.must_sync() { around.store.written() } else { earlier_write };
        assert!(write >= earlier_write, "promises are released in the order of their writes");
        self.unsynced.push_back(Unsynced {
            write,
            since: around.now.instant,
            ready: ready.number(),
            messages: ready.take_persisted_messages(),
        });
        let committed = ready.take_committed_entries();
        self.raw.advance_append_async(ready);
        committed
    }

    pub(super) fn has_stalled_disk(&self, now: Instant) -> bool {
        self.unsynced.front().is_some_and(|oldest| now - oldest.since >= REQUEST_TIMEOUT)
    }

    /// Whether the next [`advance`](Self::advance) will replay some of the log, which is slow.
    pub fn is_replaying(&self, now: Instant) -> bool {
        now >= self.replay_at
    }

    /// Whether replay has stopped at a damaged entry.
    pub(super) fn awaits_repairing(&self, now: Instant) -> bool {
        now < self.replay_at && self.replay_at != Instant::NEVER
    }

    fn release_synced(&mut self, around: &mut Surroundings<'_>) {
        let durable = around.store.durable();
        while let Some(synced) = self.unsynced.pop_front_if(|waiting| waiting.write <= durable) {
            self.raw.on_persist_ready(synced.ready);
            self.transmit(synced.messages, around.peers);
        }
    }

    fn transmit(&self, messages: Vec<eraftpb::Message>, peers: &mut dyn Peers) {
        for mut message in messages {
            let (to, term) = (NodeId(message.to), message.term);
            // A probe may be rejected or repeated, and copies of a full append would clog a slow link. It keeps
            // one entry that is not acked yet, since the library stops probing only when an ack is news.
            if let Some(probed) = self.raw.raft.prs().get(to.0).filter(|it| it.state == ProgressState::Probe)
            {
                message.entries.truncate(probed.matched.saturating_sub(message.index) as usize + 1);
            }
            if let Some(message) = Raft::from_library(message) {
                self.send(to, Body::Raft(term, message), peers);
            }
        }
    }

    /// After a start, applies some more of what was already known to be committed.
    fn replay(&mut self, now: Instant, apply: &mut impl FnMut(Committed<'_>)) {
        if now < self.replay_at {
            return;
        }
        let committed = self.raw.raft.raft_log.applied;
        let entries = self.log.entries_at_hand(self.applied.index + 1, committed + 1, REPLAY_BYTES);
        self.replay_awaits_entries = entries == Err(Absent::Fetching);
        if entries == Err(Absent::Damaged) {
            marks::reached("replay met a damaged entry");
            self.replay_at = now + ACK_TIMEOUT;
        }
        let Ok(entries) = entries else { return };
        entries.iter().for_each(|entry| self.apply(entry, apply));
        if self.applied.index == committed {
            self.replay_at = Instant::NEVER;
            self.log.set_being_replayed(false);
        }
    }

    fn apply(&mut self, entry: &Entry, apply: &mut impl FnMut(Committed<'_>)) {
        let position = LogPosition { term: entry.term, index: entry.index };
        assert_eq!(entry.index, self.applied.index + 1, "{:?}: entries are applied once, in order", self.id);
        self.applied = position;
        self.bytes_since_snapshot += (size_of::<Entry>() + entry.command.len() + entry.block.len()) as u64;
        if entry.command.is_empty() {
            return;
        }
        match codec::decode(&entry.command).expect("a committed entry was written by a newer version") {
            Command::Owner(command) => apply(Committed::Entry { position, command, block: &entry.block }),
            Command::Members { next, .. } => self.change_members(next),
        }
    }

    /// Takes the word of the cluster map that the entry at `position` is committed. Returns whether this
    /// log has that entry, and so everything before it.
    pub fn learn_committed(&mut self, position: LogPosition) -> bool {
        let log = &mut self.raw.raft.raft_log;
        let present = position.index <= log.last_index() && log.match_term(position.index, position.term);
        if present {
            log.commit_to(position.index);
        }
        present
    }
}
