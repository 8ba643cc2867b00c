//! One Raft group's log, as its owner sees it.
//!
//! Every change shows at once, and is durable when [`Store::durable`](crate::Store::durable) reaches what
//! [`Store::written`](crate::Store::written) said after it.

mod cutter;
mod damage;
mod entries;
mod read_back;
mod state;

use std::cell::{Ref, RefCell};
use std::fmt;
use std::rc::Rc;

pub use cutter::Cutter;
pub use entries::Absent;
pub use read_back::Fetch;
pub use state::{Shared, State};
use tidelog_protocol::{LogId, LogPosition};

use crate::content::{Content, Lost, StoredSnapshot};
use crate::location::Location;
use crate::wal::{Entries, Op};
use crate::{Entry, HardState, Snapshot};

/// A handle on a log. Once the log has been sealed or removed, changes through it go nowhere.
#[derive(Clone)]
pub struct Log {
    state: Rc<RefCell<State>>,
    shared: Rc<Shared>,
}

impl Log {
    pub(crate) fn new(id: LogId, content: Content, shared: &Rc<Shared>) -> Self {
        Self { state: Rc::new(RefCell::new(State::new(id, content, shared))), shared: shared.clone() }
    }

    /// Which log this is.
    pub fn id(&self) -> LogId {
        self.state().id
    }

    /// The lowest index that has not been trimmed. For a partition it is always 1.
    pub fn first_index(&self) -> u64 {
        self.state().content.outline.trimmed.index + 1
    }

    /// The highest index, or one less than the first if there are no entries.
    pub fn last_index(&self) -> u64 {
        self.state().content.tail.last_index()
    }

    /// The term of any entry from the one before the first to the last. It never reads the disk.
    pub fn term(&self, index: u64) -> Option<u64> {
        self.state().content.term(index)
    }

    /// The first entry of each term.
    pub fn terms(&self) -> Vec<LogPosition> {
        self.state().content.outline.terms.clone()
    }

    /// Adds consecutive entries, in place of any from the same index on.
    ///
    /// # Panics
    /// If they would leave a gap or replace a committed entry.
    pub fn append(&self, entries: impl IntoIterator<Item = Entry>) {
        let entries = Entries::from_iter(entries);
        let Some(first_index) = entries.first().map(|entry| entry.index) else { return };
        self.change(|state, shared| {
            let (log, committed) = (state.id, state.content.outline.committed);
            let Some(previous_term) = state.content.term_before(first_index) else {
                panic!("entry {first_index} of {log:?} leaves a gap or replaces a committed entry");
            };
            if first_index <= state.content.tail.last_index() {
                state.keep_tail(first_index - 1, shared);
            }
            for (index, entry) in (first_index..).zip(&entries) {
                assert_eq!(entry.index, index, "entries of {log:?} are not consecutive");
                state.content.append(entry.clone());
            }
            state.recorded_commit = committed;
            if !state.removed {
                let pin = shared.wal.borrow_mut().push(Op::Append { log, previous_term, committed, entries });
                state.content.tail.on_appended(first_index, pin);
            }
        });
    }

    /// The term and the vote.
    pub fn hard_state(&self) -> HardState {
        self.state().content.outline.hard_state
    }

    /// Changes the term and the vote.
    pub fn set_hard_state(&self, hard_state: HardState) {
        self.change(|state, shared| {
            if std::mem::replace(&mut state.content.outline.hard_state, hard_state) != hard_state {
                state.record(Op::HardState(state.id, hard_state), shared);
            }
        });
    }

    /// The highest index known to be committed. After a restart it may be lower than it was, but never
    /// lower than the snapshot's.
    pub fn committed(&self) -> u64 {
        self.state().content.outline.committed
    }

    /// Lets entries up to `index` be read as records and move to the segment. It is written with the
    /// next entry, or by [`Store::save_commits`](crate::Store::save_commits).
    pub fn commit_to(&self, index: u64) {
        if index > self.committed() {
            self.change(|state, _| state.content.commit_to(index));
        }
    }

    /// Lets entries up to `position` be read as records, and no more than that. They need not be durable yet.
    pub fn let_read_to(&self, position: LogPosition) {
        self.change(|state, _| state.readable = position);
    }

    /// The newest snapshot that has been saved. A partition's is read from the disk, which blocks, and if it
    /// is damaged there is none: the entries are all still there.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let state = self.state();
        state.held_snapshot.clone().or_else(|| {
            let read = state.content.outline.snapshot.as_ref()?.read(&*self.shared.disk);
            self.shared.unless_failed(read).ok()?
        })
    }

    /// Saves a snapshot of committed state, in the background. A partition's log keeps all its entries.
    /// Any other then drops all but a few of those that the snapshot covers.
    pub fn save_snapshot(&self, snapshot: Snapshot) {
        self.change(|state, shared| {
            if snapshot.state.len() <= shared.options.inline_snapshot_bytes {
                state.adopt(StoredSnapshot::inline(snapshot.clone()), snapshot, shared);
            } else {
                state.unsaved_snapshot = Some(snapshot);
                state.ask_for_attention(shared);
            }
        });
    }

    /// Replaces all entries by a snapshot from elsewhere.
    ///
    /// # Panics
    /// If this is a partition's log.
    pub fn install_snapshot(&self, snapshot: Snapshot) {
        self.change(|state, shared| {
            assert!(state.partition().is_none(), "a snapshot cannot stand in for a partition's records");
            let old_file = state.snapshot_file();
            state.content.reset(Some(StoredSnapshot::inline(snapshot.clone())));
            (state.held_snapshot, state.unsaved_snapshot) = (Some(snapshot), None);
            state.checkpoint(shared);
            shared.delete_once_durable(old_file);
        });
    }

    /// Whether the log may have lost something that was durable, and has not caught up since.
    pub fn is_demoted(&self) -> bool {
        self.state().content.outline.demoted
    }

    /// What damage is known to have taken from it, now or ever.
    pub fn lost(&self) -> Lost {
        self.state().content.outline.lost
    }

    /// Demotes the log, or says that it has caught up.
    pub fn set_demoted(&self, demoted: bool) {
        self.change(|state, shared| {
            if std::mem::replace(&mut state.content.outline.demoted, demoted) != demoted {
                state.record(Op::Demoted(state.id, demoted), shared);
            }
        });
    }

    /// Demotes a log that has just been made in place of one with committed entries. No empty log will then do for a leader.
    pub fn demote_as_lost(&self) {
        self.change(|state, shared| {
            state.content.outline.demoted = true;
            state.content.outline.lost.note(LogPosition::default(), 1);
            state.checkpoint(shared);
        });
    }

    pub(crate) fn locate(&self, position: LogPosition, location: Location) {
        self.state.borrow_mut().content.tail.locate(position, location);
    }

    pub(crate) fn state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    /// Changes the state, and brings what follows from it up to date.
    pub(crate) fn change<T>(&self, change: impl FnOnce(&mut State, &Shared) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let result = change(&mut state, &self.shared);
        state.cut_chunks(&self.shared);
        state.account(&self.shared);
        result
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {}..={}", self.id(), self.first_index(), self.last_index())
    }
}
