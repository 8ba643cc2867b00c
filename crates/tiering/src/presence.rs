//! Seeing that objects are in the store, just before something is made to rest on them.
//!
//! Their uploaders read them back. But an uploader may have seen another store under the same URL, and a store may
//! have been emptied since.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tidelog_control::{Attempt, Map};
use tidelog_protocol::PartitionId;

use crate::bucket::LISTING_LENGTH;
use crate::name::DATA;
use crate::reads::Source;
use crate::{Bucket, Error, Name, Stored, catalogue};

/// The most objects that one job looks for.
const MAX_OBJECTS: usize = 4096;
/// Above 30, `join_all` needs wakers, which the simulator has not.
const AT_ONCE: usize = 24;
/// One failure would otherwise hold up all of a partition's descendants until the next catalogue.
const TRIES: usize = 3;

/// What was seen in the store that has the cluster's catalogues. Any object that is in neither list is in doubt.
#[derive(Default)]
pub(crate) struct Presence {
    pub found: Vec<PartitionId>,
    /// These are missing, or are not what the map names.
    pub missing: Vec<Stored>,
}

impl Presence {
    pub fn missing_attempts(&self) -> Vec<(PartitionId, Attempt)> {
        self.missing.iter().map(|it| (it.id, it.object.attempt)).collect()
    }
}

/// Reads the footers of the objects that `map` names for some partitions. `number` is the catalogue that has that map.
pub(crate) async fn check(
    bucket: &dyn Bucket,
    (map, number): (&Map, u64),
    ids: &[PartitionId],
) -> Result<Presence, Error> {
    let wanted: Vec<_> = ids.iter().filter_map(|id| Stored::in_map(map, *id)).take(MAX_OBJECTS).collect();
    let mut presence = Presence::default();
    // Otherwise an object would seem to be missing because the whole store is.
    catalogue::confirm(bucket, number).await?;
    for batch in wanted.chunks(AT_ONCE) {
        let results = join_all(batch.iter().map(|stored| look_for(bucket, *stored))).await;
        if results.iter().all(|result| matches!(result, Err(Error::Failed(_)))) {
            break;
        }
        for (stored, result) in batch.iter().zip(results) {
            match result {
                Ok(()) => presence.found.push(stored.id),
                Err(error) if error.bad_object().is_some() => presence.missing.push(*stored),
                Err(_) => {}
            }
        }
    }
    catalogue::confirm(bucket, number).await.map(|()| presence)
}

/// Those of these partitions whose objects `map` names, and the store does not list.
pub async fn unlisted(
    bucket: &dyn Bucket,
    map: &Map,
    ids: impl Iterator<Item = PartitionId>,
) -> Result<Vec<(PartitionId, Attempt)>, Error> {
    let wanted: BTreeSet<_> = ids.filter_map(|id| Some((id, map.object(id)?.attempt))).collect();
    let (mut listed, mut is_last, mut missing) = (Vec::<String>::new(), false, Vec::new());
    for (id, attempt) in wanted {
        let name = Name::Data(id, attempt).to_string();
        if !is_last && listed.last().is_none_or(|last| *last < name) {
            listed = bucket.list(DATA, &name[..name.len() - 1], LISTING_LENGTH).await?;
            is_last = listed.len() < LISTING_LENGTH;
        }
        missing.extend(listed.binary_search(&name).is_err().then_some((id, attempt)));
    }
    Ok(missing)
}

async fn look_for(bucket: &dyn Bucket, stored: Stored) -> Result<(), Error> {
    for _ in 1..TRIES {
        if Source::open(bucket, stored, 0).await.is_ok() {
            return Ok(());
        }
    }
    Source::open(bucket, stored, 0).await.map(drop)
}
