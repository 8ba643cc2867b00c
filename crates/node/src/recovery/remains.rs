//! What is left of a partition in one log.

use tidelog_control::{Map, Remains, Salvaged, Standing};
use tidelog_protocol::{Partition, PartitionId};
use tidelog_replica::{Spec, SurvivingLog};
use tidelog_storage::{Entry, Export};
use tidelog_tiering::Catalogue;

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

/// What a restore keeps of a shipped log, whose entries are all committed, and the object for that. This blocks.
pub(crate) fn replay_log(
    (cut, map): (&Catalogue, &Map),
    (id, mut entries): (PartitionId, Vec<Entry>),
    chunk_bytes: usize,
) -> Option<(Salvaged, Option<Export>)> {
    let ((partition, spec), bounds) = (outline(id, map)?, CutBounds::of(cut, map));
    let is_beyond = |entry: &Entry| {
        bounds.excludes(id, entry) || partition.ending.is_some_and(|it| entry.index > it.position.index)
    };
    entries.truncate(entries.iter().position(is_beyond).unwrap_or(entries.len()));
    let log = SurvivingLog::of_entries(&spec, &entries);
    let remains = remains_of(id, &log);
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
        let entries = Box::new(std::iter::once(Ok(entries)));
        Export::of_entries(&Partition { start, ..partition }, remains.ending, entries, chunk_bytes)
            .with_keys(log.into_tables())
    });
    Some((salvaged, export))
}
