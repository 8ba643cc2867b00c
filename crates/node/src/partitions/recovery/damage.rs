//! Sealed files that no holder can repair, or that go further than their partitions now do.
//!
//! The controller is told how much of such a file is intact. Once an operator has ended the partition there, each holder
//! that has that much makes the shorter file from its own, and the others copy it.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::{Holding, Map, Standing};
use tidelog_protocol::{Ending, Instant, Partition, PartitionId};
use tidelog_replica::FileReplay;
use tidelog_storage::{IntactStart, Store};

use super::forced::is_a_start;
use crate::context::Context;
use crate::partitions::Partitions;
use crate::partitions::reconcile::spec;

#[derive(Default)]
pub(in crate::partitions) struct Damage {
    /// The tickets of the reads under way in files that are beyond repair.
    pub reads: BTreeSet<u64>,
    measured: BTreeMap<PartitionId, Measurement>,
    /// The ending that each file has been shortened to in this run, as far as that was needed and possible.
    shortened: BTreeMap<PartitionId, Ending>,
}

struct Measurement {
    /// The file's ending, and since when it has been beyond repair. Any repair since may have made more of it intact.
    of: (Ending, Instant),
    /// `None` while the file is being read.
    holding: Option<Holding>,
}

impl Damage {
    pub fn forget(&mut self, id: PartitionId) {
        self.measured.remove(&id);
        self.shortened.remove(&id);
    }
}

fn replayer(sealed: &Partition, map: &Map) -> Option<FileReplay> {
    // Compaction also changes who a partition's parents are.
    let is_as_sealed = sealed.parents.iter().chain([&sealed.id]).all(|id| map.generation(*id).is_none());
    let ending = |id: &PartitionId| match map.standing(*id) {
        Standing::Sealed(parent) if is_as_sealed => parent.ending,
        _ => None,
    };
    Some(FileReplay::new(
        &spec(sealed.id, map)?,
        map.has_heirs(sealed),
        sealed.parents.iter().map(ending).collect(),
        map.forebears(),
    ))
}

impl Partitions {
    /// What its file has of a sealed partition with that `ending`.
    pub(super) fn holding_in_file(
        &mut self,
        sealed: &Partition,
        ending: Ending,
        map: &Map,
        cx: &mut Context,
    ) -> Holding {
        let since = self.files.beyond_repair_since(sealed.id, map);
        let Some((since, replayer)) = since.zip(replayer(sealed, map)) else { return Holding::File };
        if map.generation(sealed.id).is_some() {
            // It has no log to replay.
            return self.rescues.holding(cx.now.instant, sealed, map).unwrap_or(Holding::Nothing);
        }
        match self.damage.measured.get(&sealed.id) {
            Some(Measurement { holding: None, .. }) => Holding::Coming,
            Some(Measurement { of, holding: Some(holding) }) if *of == (ending, since) => holding.clone(),
            _ => {
                self.damage.measured.insert(sealed.id, Measurement { of: (ending, since), holding: None });
                cx.store.measure_start(sealed.id, ending, replayer);
                Holding::Coming
            }
        }
    }

    pub(in crate::partitions) fn on_measured(
        &mut self,
        id: PartitionId,
        real: Ending,
        IntactStart { ending, terms }: IntactStart,
        map: &Map,
        cx: &mut Context,
    ) {
        let has_records = matches!(map.standing(id), Standing::Sealed(it) if ending.offset > it.start);
        // Only its tables or its footer may be damaged.
        let is_of_use = has_records && (ending == real || is_a_start(ending, real));
        if let Some(measurement) = self.damage.measured.get_mut(&id).filter(|it| it.of.0 == real) {
            measurement.holding =
                Some(if is_of_use { Holding::Start(ending, terms) } else { Holding::Nothing });
            self.tell_holding(id, real, map, cx);
        }
    }

    /// Whether the file of a partition that an operator has ended must first be held to that ending. Call this only once
    /// its other records have been set aside.
    pub(in crate::partitions) fn shortens_first(
        &mut self,
        sealed: &Partition,
        map: &Map,
        store: &mut Store,
    ) -> bool {
        let is_due = map.is_condemned(sealed.id)
            && map.generation(sealed.id).is_none()
            && self.damage.shortened.get(&sealed.id) != sealed.ending.as_ref();
        let Some(replayer) = is_due.then(|| replayer(sealed, map)).flatten() else { return false };
        store.shorten(sealed, replayer);
        true
    }

    pub(in crate::partitions) fn on_shortened(
        &mut self,
        id: PartitionId,
        ending: Ending,
        map: &Map,
        cx: &mut Context,
    ) {
        self.damage.shortened.insert(id, ending);
        self.reconcile(id, map, cx);
    }
}
