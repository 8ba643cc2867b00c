//! Telling this cluster's catalogues from those of a copy of it, such as a backup that has been started.
//!
//! A copy has the cluster's id, and in time its map's index too. So before each catalogue the leader commits a random
//! stamp, which the catalogue's map then ends with. A copy that was made before that never has it.

use serde::{Deserialize, Serialize};

use super::Map;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stamps {
    /// The index of the latest stamp that is known to have reached the store.
    stored: u64,
    /// That one and all since, each after its index. Only an election leaves one that never gets there.
    recent: Vec<(u64, u64)>,
}

impl Map {
    /// The latest stamp, after the index that committed it.
    pub fn last_stamp(&self) -> Option<(u64, u64)> {
        self.safeguards.stamps.recent.last().copied()
    }

    /// Whether this map has come from `catalogued`, which is of the same cluster id. If it has not, and its owner still
    /// leads, the two have parted for good.
    pub fn follows(&self, catalogued: &Self) -> bool {
        let Stamps { stored, recent } = &self.safeguards.stamps;
        // One from before a catalogue of its own is in a store that has been put back.
        let is_ours = |stamp: (u64, u64)| stamp.0 < *stored || recent.contains(&stamp);
        catalogued.index <= self.index && catalogued.last_stamp().is_none_or(is_ours)
    }

    pub(super) fn stamp(&mut self, stamp: u64, stored: u64) {
        let stamps = &mut self.safeguards.stamps;
        if stamps.recent.iter().all(|(_, other)| *other != stamp) {
            stamps.stored = stamps.stored.max(stored);
            stamps.recent.retain(|(index, _)| *index >= stamps.stored);
            stamps.recent.push((self.index, stamp));
        }
    }
}
