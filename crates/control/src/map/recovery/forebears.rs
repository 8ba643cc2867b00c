//! The clusters that a restored one descends from.
//!
//! Their checkpoints are valid here. But their clients may come only if this has taken their place, and is no drill.

use serde::{Deserialize, Serialize};
use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::{Forebear, Refusal, RestoreAs};

use crate::map::Map;

/// How far a cluster that was restored for practice may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::map) enum Drill {
    /// Clients that go by addresses alone may have come by mistake, so it takes no records.
    ReadOnly,
    Writable,
}

impl Map {
    /// The oldest first. Restores by earlier builds, and below version 3, noted none.
    pub fn forebears(&self) -> &[Forebear] {
        &self.stamps.forebears
    }

    /// Whether it was restored for practice. That never changes.
    pub fn is_a_drill(&self) -> bool {
        self.drill.is_some()
    }

    /// Whether it is a drill whose operator has not allowed writes.
    pub fn refuses_records(&self) -> bool {
        self.drill == Some(Drill::ReadOnly)
    }

    /// It has just been restored from `parent`. The operator's word counts for every earlier forebear too.
    pub(super) fn note_parent(&mut self, parent: Option<ClusterId>, purpose: RestoreAs) {
        let is_replaced = purpose == RestoreAs::Real;
        self.drill = (!is_replaced).then_some(Drill::ReadOnly);
        let forebears = &mut self.stamps.forebears;
        forebears.extend(parent.map(|cluster| Forebear { cluster, is_replaced }));
        forebears.iter_mut().for_each(|it| it.is_replaced = is_replaced);
    }

    /// An earlier build took a restore from a copy for a drill, and had it refuse records if it began at a forebear's address.
    pub(in crate::map) fn keep_an_old_drill_read_only(&mut self) {
        let borrowed = std::mem::take(&mut self.forebears_addresses);
        if self.bootstrap().is_some_and(|it| it.voters.iter().any(|it| borrowed.contains(&it.address))) {
            self.drill = Some(Drill::ReadOnly);
        }
    }

    pub(in crate::map) fn allow_writes(&mut self) -> Result<(), Refusal> {
        let no_drill = || Refusal::Invalid("this cluster is no drill, so it takes records already".into());
        *self.drill.as_mut().ok_or_else(no_drill)? = Drill::Writable;
        Ok(())
    }

    /// An operator has said that this is the real cluster. That matters only after a restore by an earlier build, which asked nobody.
    pub(super) fn replace_forebears(&mut self) {
        if !self.is_a_drill() {
            self.stamps.forebears.iter_mut().for_each(|it| it.is_replaced = true);
            self.forebears_addresses.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Bootstrap;
    use tidelog_protocol::wire::RestoreAs::{Drill, Real};
    use tidelog_protocol::{Member, NodeId, Timestamp, Version, Versions};

    use super::*;

    fn bootstrap(cluster: u64, restore_from: Option<&str>) -> Bootstrap {
        let voters = vec![Member { id: NodeId(cluster), address: "127.0.0.1:1".into() }];
        let (restore_from, version) = (restore_from.map(Into::into), Versions::OF_THIS_BUILD.newest);
        Bootstrap { cluster: ClusterId(cluster), voters, restore_from, version }
    }

    fn after(restores: &[RestoreAs]) -> Map {
        let mut map = Map::default();
        map.apply_bootstrap(&bootstrap(1, None));
        for (cluster, &purpose) in (2..).zip(restores) {
            map = map
                .restored(
                    (&bootstrap(cluster, Some("url")), &[]),
                    Default::default(),
                    Timestamp(0),
                    purpose.into(),
                )
                .0;
        }
        map
    }

    fn replaced(map: &Map) -> Vec<bool> {
        map.forebears().iter().map(|it| it.is_replaced).collect()
    }

    #[test]
    fn only_the_latest_restores_purpose_counts() {
        for (restores, is_real) in [([Real, Real], true), ([Real, Drill], false), ([Drill, Real], true)] {
            let map = after(&restores);
            assert_eq!((replaced(&map), map.refuses_records()), (vec![is_real; 2], !is_real));
        }
    }

    #[test]
    fn a_drill_that_refused_records_before_the_upgrade_still_does() {
        for (address, is_borrowed) in [("127.0.0.1:1", true), ("127.0.0.1:2", false)] {
            let mut map = after(&[]);
            map.version = Version::FIFTH;
            map.forebears_addresses.insert(address.into());
            map.raise_version(Version::SIXTH);
            assert_eq!(map.refuses_records(), is_borrowed);
        }
    }

    #[test]
    fn a_drill_replaces_nobody_whatever_its_operator_does() {
        let mut drill = after(&[Drill]);
        drill.ask_for_takeover().unwrap();
        assert!(drill.refuses_records());
        drill.allow_writes().unwrap();
        assert_eq!((replaced(&drill), drill.refuses_records()), (vec![false], false));
    }
}
