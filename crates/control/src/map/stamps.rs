//! Telling this cluster's catalogues from those of a copy of it, such as a backup that has been started.
//!
//! A copy has the cluster's id, and in time its map's index too. So before each catalogue the leader commits a random
//! stamp, which the catalogue's map then ends with. A copy that was made before that never has it.

mod legacy;

use tidelog_protocol::Numbered;
use tidelog_protocol::wire::Forebear;

use super::traces::Traces;
use super::{History, Kinship, Map};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
#[legacy(legacy)]
pub(super) struct Stamps {
    /// The index of the latest stamp that is known to have reached the store.
    stored: u64,
    /// That one and all since, each after its index. Only an election leaves one that never gets there.
    recent: Vec<(u64, u64)>,
    pub history: History,
    pub traces: Traces,
    pub forebears: Vec<Forebear>,
}

impl Stamps {
    /// What a restored cluster keeps of them. They go by the map's index, which begins again.
    pub fn for_a_restore(self) -> Self {
        Self {
            history: self.history.for_a_restore(),
            traces: self.traces,
            forebears: self.forebears,
            ..Self::default()
        }
    }
}

impl Map {
    /// The latest stamp, after the index that committed it.
    pub fn last_stamp(&self) -> Option<(u64, u64)> {
        self.stamps.recent.last().copied()
    }

    /// Whether each catalogue is to have a stamp, though there may have been none yet.
    pub fn is_stamped_from_now_on(&self) -> bool {
        self.has_safeguards() && self.store_url().is_some()
    }

    /// Whether this map has come from `catalogued`, which is of the same cluster id. If it has not, and its owner still
    /// leads, the two have parted for good.
    pub fn follows(&self, catalogued: &Self) -> bool {
        let Stamps { stored, recent, .. } = &self.stamps;
        // One from before a catalogue of its own is in a store that has been put back.
        let is_ours = |stamp: (u64, u64)| stamp.0 < *stored || recent.contains(&stamp);
        // Whoever founds a cluster chooses its id.
        let founders = self.bootstrap().zip(catalogued.bootstrap());
        founders.is_none_or(|(ours, theirs)| ours.is_of_same_cluster(theirs))
            && self.kinship(catalogued.point()) == Kinship::Past
            && catalogued.last_attempt() <= self.last_attempt()
            && catalogued.last_stamp().is_none_or(is_ours)
    }

    pub(super) fn stamp(&mut self, stamp: u64, stored: u64) {
        self.takeover.asked_at.take_if(|asked_at| *asked_at < stored);
        let stamps = &mut self.stamps;
        if stamps.recent.iter().all(|(_, other)| *other != stamp) {
            stamps.stored = stamps.stored.max(stored);
            stamps.recent.retain(|(index, _)| *index >= stamps.stored);
            stamps.recent.push((self.index, stamp));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Bootstrap;
    use tidelog_protocol::{ClusterId, Member, NodeId, Timestamp, Version};

    use super::*;

    fn bootstrap(voter: u64, version: Version) -> Bootstrap {
        let voters = vec![Member { id: NodeId(voter), address: "127.0.0.1:1".into() }];
        Bootstrap { cluster: ClusterId(7), voters, restore_from: None, version }
    }

    fn founded(bootstrap: &Bootstrap, index: u64) -> Map {
        let mut map = Map { index, ..Map::default() };
        map.apply_bootstrap(bootstrap);
        map
    }

    fn stamped(mut map: Map, index: u64, stamp: u64) -> Map {
        let stored = map.last_stamp().map_or(0, |(index, _)| index);
        map.index = index;
        map.stamp(stamp, stored);
        map
    }

    #[test]
    fn a_cluster_that_has_only_borrowed_the_id_does_not_follow_from_the_catalogue() {
        let [real, other] = [1, 2].map(|voter| bootstrap(voter, Version::FIRST));
        assert!(founded(&real, 9).follows(&founded(&real, 5)) && founded(&real, 9).follows(&Map::default()));
        assert!(!founded(&other, 9).follows(&founded(&real, 5)));
    }

    #[test]
    fn a_copy_of_a_restored_cluster_does_not_follow_from_its_later_catalogue() {
        let old = stamped(stamped(founded(&bootstrap(1, Version::SAFEGUARDS), 1), 1000, 1), 1001, 2);
        let (claim, _) = old.restored(
            (&bootstrap(2, Version::SAFEGUARDS), &[]),
            Default::default(),
            Timestamp(0),
            tidelog_protocol::wire::RestoreAs::Real.into(),
        );
        let backup = stamped(claim.clone(), 5, 3);
        let (real, copy) = (stamped(backup.clone(), 6, 4), stamped(backup.clone(), 7, 5));
        assert!(backup.follows(&claim) && real.follows(&backup));
        assert!(!copy.follows(&real));
    }
}
