//! The questions that a copy of the map can answer, be it a node's own or the controller's.

use tidelog_control::{Map, Pages, Standing, Unloaded};
use tidelog_protocol::wire::{Refusal, Request, Response};
use tidelog_protocol::{HashRange, PartitionId};
use tidelog_tiering::{Error, Name, Tiering};

const SHORTEST_PAGE: usize = 64;
const LONGEST_PAGE: usize = 512;

/// What one copy of the map makes of a question.
#[allow(clippy::large_enum_variant, reason = "it is matched as soon as it is made")]
pub(crate) enum Lookup {
    Found(Response),
    /// It lacks what was asked about, which proves nothing unless it is the latest map.
    Missing(Refusal),
}

pub(crate) fn look_up(map: &Map, request: &Request, pages: &mut dyn Pages) -> Result<Lookup, Unloaded> {
    let or_missing = |found: Option<Response>, refusal| found.map_or(Lookup::Missing(refusal), Lookup::Found);
    Ok(match request {
        Request::Resolve(name) | Request::ResolveAfresh(name) => {
            let stream = map.stream_named(name);
            let resolved =
                stream.and_then(|stream| Some(Response::Resolve(stream.clone(), map.routes(stream.id, 0)?)));
            or_missing(resolved, Refusal::UnknownStream(name.clone()))
        }
        Request::LastKeySeq { stream, .. } => Lookup::Missing(match map.stream_named(stream) {
            Some(_) => Refusal::Unavailable(format!("this node has yet to hear of stream `{stream}`")),
            None => Refusal::UnknownStream(stream.clone()),
        }),
        Request::Lineage { from, after } => {
            let page = map.lineage(from, (*after, page_length(from.range)), pages)?.map(Response::Lineage);
            or_missing(page, Refusal::UnknownStream(format!("#{}", from.stream)))
        }
        Request::EarlierLineage(from, after) => {
            let page = map.earlier_lineage(from, (*after, page_length(from.range)), pages)?;
            or_missing(page.map(Response::Lineage), Refusal::UnknownStream(format!("#{}", from.stream)))
        }
        Request::PastPages(stream, range, time) => {
            Lookup::Found(Response::PastPages(map.past_pages(*stream, *range, *time)))
        }
        Request::HasBeenCompacted(id) => or_missing(
            map.stream(*id).map(|_| Response::HasBeenCompacted(map.clean_below(*id).is_some())),
            Refusal::UnknownStream(format!("#{id}")),
        ),
        Request::Outline(name) => {
            Lookup::Found(Response::Outline(map.stream_named(name).and_then(|it| map.outline(it.id))))
        }
        Request::Kin(name, id) => {
            Lookup::Found(Response::Kin(map.stream_named(name).map(|it| (it.id, map.kin(it.id, *id)))))
        }
        Request::Partition(stream, id) => look_up_partition(map, stream, *id, pages)?,
        Request::History { stream, after } => {
            let page = map.stream_named(stream).and_then(|it| map.history(it.id, *after, LONGEST_PAGE));
            or_missing(page.map(Response::History), Refusal::UnknownStream(stream.clone()))
        }
        Request::LeftOut { stream, newest, after } => {
            let listed =
                map.stream_named(stream).map(|it| map.paged((it.id, *newest), (*after, LONGEST_PAGE), pages));
            or_missing(
                listed.transpose()?.flatten().map(Response::LeftOut),
                Refusal::UnknownStream(stream.clone()),
            )
        }
        _ => Lookup::Missing(Refusal::Invalid("the map has no answer to that".into())),
    })
}

/// What to tell a caller whose question needs a page that is not at hand. `error` is why the last fetch failed, if it did.
pub(crate) fn without_page(Unloaded(page): Unloaded, error: Option<Error>, tiering: &Tiering) -> Refusal {
    match error {
        _ if tiering.is_bad(page) => Refusal::bad_page(Name::Page(page)),
        Some(error) => Refusal::Unavailable(format!("the object store is failing: {error}")),
        None => Refusal::Unavailable("part of the map is being fetched from the object store".into()),
    }
}

fn look_up_partition(
    map: &Map,
    name: &str,
    id: PartitionId,
    pages: &mut dyn Pages,
) -> Result<Lookup, Unloaded> {
    let Some(stream) = map.stream_named(name) else {
        return Ok(Lookup::Missing(Refusal::UnknownStream(name.into())));
    };
    Ok(match (map.recall(id, pages)?, map.standing(id)) {
        (Some((partition, _)), _) if partition.stream == stream.id => {
            Lookup::Found(Response::Partition(map.locate(&partition)))
        }
        // Its parent may have named it to a reader already.
        (_, Standing::Reserved(..)) => {
            Lookup::Missing(Refusal::Unavailable(format!("partition {id} is opening")))
        }
        _ => Lookup::Missing(Refusal::NotFound(format!("stream `{name}` has no partition {id}"))),
    })
}

/// How many partitions to list for a reader of `range`. A narrow reader's are far apart, and slow to find.
fn page_length(range: HashRange) -> usize {
    SHORTEST_PAGE + ((LONGEST_PAGE - SHORTEST_PAGE) as u128 * range.width() / HashRange::ALL.width()) as usize
}
