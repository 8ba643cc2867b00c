//! Finding which of many partitions' objects are in the store, with few requests.
//!
//! A listing shows only that an object is there. An object is missing only if the store says so when asked for it by name.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;

use crate::name::DATA;
use crate::{Bucket, Cursor, Error, Listed, Name};

/// Above 30, `join_all` needs wakers, which the simulator has not.
pub(crate) const AT_ONCE: usize = 24;
/// One failed request among thousands must not fail them all.
pub(crate) const TRIES: usize = 3;
/// Up to this many are asked for by name, since a listing takes longer and costs more.
const FEW: usize = 4;

/// The size of each of these objects that exists.
pub(crate) async fn sizes(
    bucket: &dyn Bucket,
    names: impl IntoIterator<Item = Name>,
) -> Result<BTreeMap<Name, u64>, Error> {
    let wanted = BTreeSet::from_iter(names);
    let mut sizes = listed(bucket, &wanted).await?;
    let rest = Vec::from_iter(wanted.into_iter().filter(|name| !sizes.contains_key(name)));
    for batch in rest.chunks(AT_ONCE) {
        let answers = join_all(batch.iter().map(|name| size(bucket, *name))).await;
        for (name, answer) in batch.iter().zip(answers) {
            sizes.extend(answer?.map(|bytes| (*name, bytes)));
        }
    }
    Ok(sizes)
}

/// Those that listings find cheaply. That is all of them in a store that lists in order, and few in any other.
async fn listed(bucket: &dyn Bucket, wanted: &BTreeSet<Name>) -> Result<BTreeMap<Name, u64>, Error> {
    let (mut sizes, mut ahead) = (BTreeMap::new(), wanted.iter().copied().peekable());
    while ahead.len() > FEW
        && let Some(first) = ahead.next()
    {
        let mut just_below = first.to_string();
        just_below.pop();
        let Listed { objects, next } = bucket.list(DATA, Cursor::Near(just_below)).await?;
        let objects = objects.iter().filter_map(|(name, bytes)| Some((Name::parse_finished(name)?, *bytes)));
        let mut highest = first;
        for (name, bytes) in objects {
            highest = highest.max(name);
            sizes.extend(wanted.contains(&name).then_some((name, bytes)));
        }
        // A store that has ignored the hint would give the same names again.
        if next.is_none() || highest == first {
            break;
        }
        while ahead.next_if(|name| *name <= highest).is_some() {}
    }
    Ok(sizes)
}

async fn size(bucket: &dyn Bucket, name: Name) -> Result<Option<u64>, Error> {
    let name = name.to_string();
    for _ in 1..TRIES {
        if let Ok(size) = bucket.size(&name).await {
            return Ok(size);
        }
    }
    bucket.size(&name).await
}
