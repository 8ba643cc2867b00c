//! Partitions that no node holds any more. Any node answers for them, from the object store.

use tidelog_block::RowPage;
use tidelog_control::{Map, Standing};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{Push, Refusal, Succession};
use tidelog_protocol::{Instant, Offset, Partition, PartitionId, marks};
use tidelog_replica::Supply;
use tidelog_tiering::{Error, Name, Stored, Tiering};

use super::Partitions;
use crate::lookup::without_page;

pub(super) fn is_released(id: PartitionId, map: &Map) -> bool {
    match map.standing(id) {
        Standing::Sealed(partition) => partition.replicas.is_empty(),
        standing => standing == Standing::Paged,
    }
}

/// The partition's object, unless the page that names it is not at hand, or a restore has lost its records.
pub(super) fn object(id: PartitionId, map: &Map, tiering: &mut Tiering) -> Option<Stored> {
    let (partition, object) = map.recall(id, &mut tiering.pages()).ok()??;
    let ending = partition.ending?;
    let offsets = Some(ending.offset.saturating_sub(partition.start));
    Some(Stored { id, object: object?, digest: ending.digest, offsets })
}

/// The partitions whose objects this node has found missing or damaged.
pub(crate) fn with_bad_objects(map: &Map, tiering: &mut Tiering) -> Vec<Partition> {
    let names = Vec::from_iter(tiering.bad_objects());
    let partition_of = |name| {
        let Name::Data(id, attempt) = name else { return None };
        let (partition, object) = map.recall(id, &mut tiering.pages()).ok()??;
        (object?.attempt == attempt).then_some(partition)
    };
    names.into_iter().filter_map(partition_of).collect()
}

/// Its start and how it ends, or else what there is of it instead.
pub(super) fn succession(
    id: PartitionId,
    map: &Map,
    tiering: &mut Tiering,
) -> Result<(Offset, Succession), Supply> {
    let (mut pages, mut offsets) = (tiering.pages(), 0..0);
    let found = map.recall(id, &mut pages).and_then(|recalled| {
        let Some((partition, _)) = recalled else { return Ok(None) };
        offsets = partition.start..partition.ending.map_or(0, |ending| ending.offset);
        Ok(map.succession(&partition, &mut pages)?.map(|succession| (partition.start, succession)))
    });
    match (found, pages.error) {
        (Ok(found), _) => found.ok_or(Supply::Absent),
        (Err(_), None) => Err(Supply::Fetching),
        (Err(_), Some(error)) => {
            Err(error.bad_object().map_or(Supply::Absent, |it| Supply::BadObject(offsets, it.into())))
        }
    }
}

/// Why this node cannot say how the partition ends, if that is for want of a page.
pub(super) fn lacking_page(id: PartitionId, map: &Map, tiering: &mut Tiering) -> Option<Refusal> {
    let mut pages = tiering.pages();
    let ending = map.recall(id, &mut pages).and_then(|recalled| {
        recalled.map_or(Ok(None), |(partition, _)| map.succession(&partition, &mut pages))
    });
    let (page, error) = (ending.err()?, pages.error);
    Some(without_page(page, error, tiering))
}

/// Compaction or retention may have deleted an object while a read of it was under way.
fn is_replaced(object: &str, map: &Map) -> bool {
    let Some(Name::Data(id, attempt)) = Name::parse(object) else { return false };
    map.standing(id) == Standing::Gone || map.object(id).is_some_and(|it| it.attempt != attempt)
}

impl Partitions {
    pub fn on_object_read(
        &mut self,
        now: Instant,
        ticket: u64,
        page: Result<RowPage, Error>,
        map: &Map,
        net: &mut dyn Network,
    ) {
        marks::reached("a reader was served from the object store");
        let farewell = |error: Error| {
            error
                .bad_object()
                .filter(|it| !is_replaced(it, map))
                .map_or(Push::Elsewhere, |it| Push::BadObject(it.into()))
        };
        self.feeds.on_read(now, ticket, page.map(RowPage::into_found).map_err(farewell), net);
    }
}
