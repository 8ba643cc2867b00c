//! Reading the log of a group that will never commit again.

use tidelog_protocol::{LogPosition, codec};
use tidelog_storage::{Entry, Log};

use crate::Committed;
use crate::log::{Command, Image};

/// How much is read from the disk at a time.
const READ_BYTES: u64 = 1 << 20;

/// Hands `apply` the log up to `last_index`, **committed or not**, and returns how far it could be read.
pub fn replay_uncommitted(log: &Log, last_index: u64, mut apply: impl FnMut(Committed<'_>)) -> LogPosition {
    let mut reached = LogPosition::default();
    if let Some(snapshot) = log.snapshot().filter(|snapshot| snapshot.position.index <= last_index)
        && let Ok(Image { state, .. }) = codec::decode(&snapshot.state)
    {
        apply(Committed::Snapshot(&state));
        reached = snapshot.position;
    }
    let end = last_index.min(log.last_index()) + 1;
    // A long read fails whole if any of it is damaged, and what comes before the damage still counts.
    let mut is_near_damage = false;
    let mut read = |low| {
        let long = (!is_near_damage).then(|| log.entries(low, end, READ_BYTES).ok()).flatten();
        is_near_damage = long.is_none();
        long.map_or_else(|| log.entries(low, low + 1, 0), Ok)
    };
    while reached.index + 1 < end
        && let Ok(entries) = read(reached.index + 1)
    {
        for entry in &entries {
            reached = LogPosition { term: entry.term, index: entry.index };
            owners_entry(entry).into_iter().for_each(&mut apply);
        }
    }
    reached
}

/// What the group's owner is given of `entry`, unless that is Raft's own.
pub fn owners_entry(entry: &Entry) -> Option<Committed<'_>> {
    let Ok(Command::Owner(command)) = codec::decode(&entry.command) else { return None };
    let position = LogPosition { term: entry.term, index: entry.index };
    Some(Committed::Entry { position, command, block: &entry.block })
}
