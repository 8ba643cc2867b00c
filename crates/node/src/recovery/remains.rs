//! What is left of a partition in one log.

use tidelog_control::{Map, Remains, Salvaged, Standing};
use tidelog_protocol::{Partition, PartitionId};
use tidelog_replica::{Spec, SurvivingLog};
use tidelog_storage::{Entries, Entry, Export};
use tidelog_tiering::{Catalogue, LogReplay};

use super::cut_bounds::CutBounds;

/// How the partition ends if this is all of it.
pub(crate) fn remains_of(partition: PartitionId, log: &SurvivingLog) -> Remains {
    Remains { partition, start: log.start(), is_sealed: log.is_sealed(), ending: log.ending() }
}

/// A partition of `map`, and all that it takes to replay its log without its group.
pub(crate) fn outline(id: PartitionId, map: &Map) -> Option<(Partition, Spec)> {
    let (partition, opens_at) = match map.standing(id) {
        Standing::Reserved(intent, _) => (intent.offspring(0).find(|child| child.id == id)?, None),
        Standing::Open(it) | Standing::Sealed(it) => (it.clone(), map.was_born_open(it).then_some(it.start)),
        Standing::Unborn | Standing::Paged | Standing::Gone => return None,
    };
    let Partition { stream, range, .. } = partition;
    let (cluster, hash) = (map.bootstrap()?.cluster, map.stream(stream)?.hash);
    let (replicas, forgotten_producers, last_loss, heir) = Default::default();
    Some((
        partition,
        Spec { id, cluster, stream, range, hash, replicas, opens_at, forgotten_producers, last_loss, heir },
    ))
}

/// A shipped log, whose entries are all committed, as far as it has been replayed.
struct ShippedLog<'a> {
    partition: Partition,
    bounds: CutBounds<'a>,
    log: SurvivingLog,
}

/// Begins to replay a log of this cut, whose map that is.
pub(crate) fn replay_log<'a>(
    cut: &Catalogue,
    map: &'a Map,
    id: PartitionId,
) -> Option<Box<dyn LogReplay + 'a>> {
    let (partition, spec) = outline(id, map)?;
    Some(Box::new(ShippedLog { partition, bounds: CutBounds::of(cut, map), log: SurvivingLog::empty(&spec) }))
}

impl LogReplay for ShippedLog<'_> {
    fn take_in(&mut self, entry: &Entry) -> bool {
        let Self { partition: Partition { id, ending, .. }, bounds, log } = self;
        let is_kept =
            !bounds.excludes(*id, entry) && ending.is_none_or(|it| entry.index <= it.position.index);
        if is_kept {
            log.take_in(entry);
        }
        is_kept
    }

    fn finish(self: Box<Self>, kept: Entries, chunk_bytes: usize) -> (Salvaged, Option<Export>) {
        let Self { partition, log, .. } = *self;
        let remains = remains_of(partition.id, &log);
        let salvaged = Salvaged {
            remains,
            committed: remains.ending,
            stopped_for: log.stopped_for(),
            parents_endings: log.parents_endings().to_vec(),
            is_intact: false,
            object: None,
            accepted: None,
        };
        let export = remains.start.map(|start| {
            Export::of_entries(&Partition { start, ..partition }, remains.ending, kept, chunk_bytes)
                .with_keys(log.into_tables())
        });
        (salvaged, export)
    }
}
