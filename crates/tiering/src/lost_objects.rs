//! The records that a restored map has, and the store has not: an object is gone or has the wrong size, or a page is bad.
//!
//! They stay in the map, so they can be put back.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use tidelog_control::{Attempt, Map, Paged};
use tidelog_protocol::wire::Loss;
use tidelog_protocol::{Partition, PartitionId};

use crate::presence::{AT_ONCE, Listing};
use crate::{Bucket, Error, Name, read_page};

pub(crate) struct LostObjects {
    /// A long history takes a while, so a node that only tries the store leaves it out.
    looks_in_pages: bool,
    /// What each page has lost. A claim that has lost a race must be quicker the next time.
    in_pages: BTreeMap<Attempt, Vec<Loss>>,
}

impl LostObjects {
    pub fn new(looks_in_pages: bool) -> Self {
        Self { looks_in_pages, in_pages: BTreeMap::new() }
    }

    pub async fn find(&mut self, bucket: &dyn Bucket, map: &Map) -> Result<Vec<Loss>, Error> {
        let unseen =
            Vec::from_iter(map.pages().filter(|it| self.looks_in_pages && !self.in_pages.contains_key(it)));
        for pages in unseen.chunks(AT_ONCE) {
            for (page, lost) in
                pages.iter().zip(join_all(pages.iter().map(|it| in_page(bucket, map, *it))).await)
            {
                // A store may be too slow for so many at once.
                let lost = if lost.is_ok() { lost } else { in_page(bucket, map, *page).await };
                self.in_pages.insert(*page, lost?);
            }
        }
        let history = map.streams().filter_map(|stream| map.history(stream.id, None, usize::MAX));
        let dated =
            |(partition, life): (Partition, _)| Paged { object: map.object(partition.id), partition, life };
        let mut rest = Vec::from_iter(history.flat_map(|it| it.sealed).map(dated));
        rest.sort_unstable_by_key(|it| it.partition.id);
        let paged = map.pages().filter_map(|it| self.in_pages.get(&it)).flatten().cloned();
        let rest = among(bucket, map, rest.iter()).await?;
        Ok(firsts(paged.chain(rest)))
    }
}

async fn in_page(bucket: &dyn Bucket, map: &Map, attempt: Attempt) -> Result<Vec<Loss>, Error> {
    match read_page(bucket, attempt).await {
        Ok(page) => among(bucket, map, page.above(PartitionId(0))).await,
        Err(Error::Missing(_) | Error::Damaged(_)) => Ok(map.losses_without_page(attempt)),
        Err(error) => Err(error),
    }
}

/// The partitions must come in id order.
async fn among(
    bucket: &dyn Bucket,
    map: &Map,
    partitions: impl Iterator<Item = &Paged>,
) -> Result<Vec<Loss>, Error> {
    let (mut listing, mut losses) = (Listing::default(), Vec::new());
    for Paged { partition: it, life, object } in partitions {
        if let Some((object, stream)) = object.zip(map.stream(it.stream))
            && it.ending.is_some_and(|ending| ending.offset > it.start)
            && listing.size(bucket, Name::Data(it.id, object.attempt)).await? != Some(object.bytes)
        {
            let (stream, since) = (stream.name.clone(), life.start);
            losses.push(Loss { stream, range: it.range, from: it.start, since, has_majority: false });
        }
    }
    Ok(firsts(losses))
}

/// A range's first loss stands for all its later ones.
fn firsts(losses: impl IntoIterator<Item = Loss>) -> Vec<Loss> {
    let mut told = BTreeSet::new();
    losses.into_iter().filter(|loss| told.insert((loss.stream.clone(), loss.range))).collect()
}
