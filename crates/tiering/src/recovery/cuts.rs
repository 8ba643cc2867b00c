//! Which cut a restore goes on from, and whether it has all of that.
//!
//! It is the newest, unless that names tails which the store lacks, as a replica of the bucket that lags may. An earlier one then
//! stands in, if it is whole and keeps all that the newest would without its logs. Otherwise each log ends at its first gap.

use std::collections::BTreeSet;

use tidelog_control::{Map, Standing};
use tidelog_protocol::marks;

use super::lost_objects::unpaged;
use super::salvage::List;
use crate::bucket::retried;
use crate::name::TAILS;
use crate::{Bucket, Catalogue, Error, Name, catalogue};

/// The cut whose logs are to be replayed, with its number.
pub(super) async fn choose(bucket: &dyn Bucket, newest: (u64, Catalogue)) -> Result<(u64, Catalogue), Error> {
    if newest.1.manifest.objects().next().is_none() {
        return Ok(newest);
    }
    let tails = retried(|| bucket.list_all(TAILS)).await?;
    let has_its_tails = |it: &Catalogue| {
        it.manifest.objects().all(|id| tails.binary_search(&Name::Tail(id).to_string()).is_ok())
    };
    if has_its_tails(&newest.1) {
        return Ok(newest);
    }
    for number in retried(|| catalogue::numbers(bucket)).await?.into_iter().rev().filter(|it| *it < newest.0)
    {
        if let Some(earlier) = stand_in(bucket, number, &newest.1).await?.filter(has_its_tails) {
            marks::reached("a restore skipped a cut whose tails were missing");
            return Ok((number, earlier));
        }
    }
    Ok(newest)
}

/// The catalogue to restore, and whether it is a whole cut of which `lists` have every log. It takes out those of any later one.
pub(crate) async fn replayed(
    bucket: &dyn Bucket,
    newest: Catalogue,
    lists: &mut Vec<List>,
) -> Result<(Catalogue, bool), Error> {
    // A folder may have gone on past any cut.
    if lists.iter().any(|list| list.cut.is_none()) {
        return Ok((newest, false));
    } else if is_covered(&newest, lists) {
        let is_whole = newest.is_whole();
        return Ok((newest, is_whole));
    }
    let numbers = BTreeSet::from_iter(lists.iter().flat_map(|list| &list.cut).map(|it| it.catalogue));
    for number in numbers.into_iter().rev() {
        if let Some(earlier) = stand_in(bucket, number, &newest).await?.filter(|it| is_covered(it, lists)) {
            lists.retain(|list| list.cut.as_ref().is_some_and(|it| it.catalogue <= number));
            return Ok((earlier, true));
        }
    }
    Ok((newest, false))
}

fn is_covered(catalogue: &Catalogue, lists: &[List]) -> bool {
    let heading = catalogue.heading();
    let its = Vec::from_iter(lists.iter().flat_map(|list| &list.cut).filter(|it| it.heading == heading));
    catalogue.manifest.ends().all(|(id, _)| its.iter().any(|it| it.complete.contains(&id)))
}

/// That catalogue, if it may be restored in place of the newest.
async fn stand_in(bucket: &dyn Bucket, number: u64, newest: &Catalogue) -> Result<Option<Catalogue>, Error> {
    let earlier = match retried(|| Catalogue::read(bucket, number)).await {
        Err(error) if error.bad_object().is_some() => return Ok(None),
        read => read?,
    };
    let is_fit =
        earlier.cluster == newest.cluster && earlier.is_whole() && keeps_as_much(&earlier, &newest.map()?)?;
    Ok(is_fit.then_some(earlier))
}

/// Whether a cut has all the records, streams and credentials that a later map has, and names nothing that may have been swept since.
fn keeps_as_much(cut: &Catalogue, later: &Map) -> Result<bool, Error> {
    let map = cut.map()?;
    let has_its_records = |it: &tidelog_control::Paged| {
        let Standing::Sealed(ours) = map.standing(it.partition.id) else { return false };
        let shipped = cut.manifest.end(ours.id).map(|end| end.digest).unwrap_or_default();
        ours.ending == it.partition.ending
            && (map.object(ours.id).is_some() || ours.ending.is_some_and(|ending| ending.digest == shipped))
    };
    Ok(later.follows(&map)
        && !later.has_branched_since(map.index())
        && later.streams().eq(map.streams())
        && later.credentials().eq(map.credentials())
        && later.pages().eq(map.pages())
        && unpaged(&map).iter().all(|it| it.object.is_none() || it.object == later.object(it.partition.id))
        && unpaged(later).iter().filter(|it| it.object.is_some()).all(has_its_records))
}
