//! Reading the log of a group that will never commit again.

use tidelog_protocol::{LogPosition, codec};
use tidelog_storage::Log;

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
    while reached.index + 1 < end
        && let Ok(entries) = log.entries(reached.index + 1, end, READ_BYTES)
    {
        for entry in &entries {
            reached = LogPosition { term: entry.term, index: entry.index };
            if let Ok(Command::Owner(command)) = codec::decode(&entry.command) {
                apply(Committed::Entry { position: reached, command, block: &entry.block });
            }
        }
    }
    reached
}
