//! Entries that are in their segments, and stay in memory a little longer for readers and followers that lag.
//!
//! The oldest go first, whichever log they are in. An equal share for each log would be less than one entry on
//! a busy node with many, and a reader that had to wait for its credit would then be served from the disk.

use std::collections::VecDeque;

use tidelog_protocol::LogId;

use super::Store;
use crate::log::State;

#[derive(Default)]
pub(super) struct Recent {
    /// Runs of entries, by the last index and the size of each.
    runs: VecDeque<(LogId, u64, usize)>,
    bytes: usize,
}

impl Recent {
    /// Counts whatever the log has settled since it was last here.
    pub fn note(&mut self, state: &mut State) {
        if state.is_being_replayed {
            return;
        }
        let (tail, settled) = (&state.content.tail, state.content.outline.settled());
        let after = std::mem::replace(&mut state.noted_settled, settled).max(tail.before());
        if after < settled {
            let bytes = tail.memory_bytes(after, settled);
            self.runs.push_back((state.id, settled, bytes));
            self.bytes += bytes;
        }
    }
}

impl Store {
    pub(super) fn forget_oldest_entries(&mut self) {
        while self.recent.bytes > self.shared.options.cache_bytes / 2
            && let Some((id, last, bytes)) = self.recent.runs.pop_front()
        {
            self.recent.bytes -= bytes;
            let Some(log) = self.logs.get(&id) else { continue };
            // The log may have taken chunks back since, or be another with the same id.
            log.change(|State { content, .. }, _| {
                content.tail.drop_through(last.min(content.outline.settled()))
            });
        }
    }
}
