//! Which cut a restore goes on from, and whether it has all of that.
//!
//! It is the newest, unless that names tails which the store lacks, as a replica of the bucket that lags may. An earlier one then
//! stands in, if it is whole and keeps all that the newest would without its logs. Otherwise each log ends at its first gap.

use std::collections::BTreeSet;

use tidelog_control::{Map, Standing};
use tidelog_protocol::{PartitionId, marks};

use super::lost_objects::unpaged;
use super::salvage::List;
use crate::bucket::retried;
use crate::name::TAILS;
use crate::{Bucket, Catalogue, Error, Name, catalogue};

/// The names of the store's tails, in order.
struct Tails(Vec<String>);

impl Tails {
    async fn list(bucket: &dyn Bucket) -> Result<Self, Error> {
        retried(|| bucket.list_all(TAILS)).await.map(Self)
    }

    fn are_all_there(&self, cut: &Catalogue) -> bool {
        cut.manifest.objects().all(|id| self.0.binary_search(&Name::Tail(id).to_string()).is_ok())
    }
}

/// The cut whose logs are to be replayed, with its number.
pub(super) async fn choose(bucket: &dyn Bucket, newest: (u64, Catalogue)) -> Result<(u64, Catalogue), Error> {
    if newest.1.manifest.objects().next().is_none() {
        return Ok(newest);
    }
    let tails = Tails::list(bucket).await?;
    if tails.are_all_there(&newest.1) {
        return Ok(newest);
    }
    for number in retried(|| catalogue::numbers(bucket)).await?.into_iter().rev().filter(|it| *it < newest.0)
    {
        if let Some(earlier) = read_if_there(bucket, number).await?.filter(|it| tails.are_all_there(it))
            && may_stand_in(&earlier, &newest.1)?
        {
            marks::reached("a restore skipped a cut whose tails were missing");
            return Ok((number, earlier));
        }
    }
    Ok(newest)
}

/// The catalogue to restore, and whether it is a whole cut of which `lists` have every log. It takes out those of any later one.
pub(crate) async fn replayed(
    bucket: &dyn Bucket,
    (last, newest): (u64, Catalogue),
    lists: &mut Vec<List>,
) -> Result<(Catalogue, bool), Error> {
    // A folder may have gone on past any cut, and so has a replay of a catalogue that the store no longer has.
    if lists.iter().any(|list| list.cut.as_ref().is_none_or(|it| it.catalogue > last)) {
        return Ok((newest, false));
    } else if is_covered(&newest, lists) {
        let is_whole = newest.is_whole();
        return Ok((newest, is_whole));
    }
    let numbers = BTreeSet::from_iter(lists.iter().flat_map(|list| &list.cut).map(|it| it.catalogue));
    let mut tails = None;
    for (place, number) in numbers.iter().copied().enumerate().rev() {
        let Some(cut) = read_if_there(bucket, number).await? else { continue };
        if is_covered(&cut, lists) && may_stand_in(&cut, &newest)? {
            lists.retain(|list| list.cut.as_ref().is_some_and(|it| it.catalogue <= number));
            return Ok((cut, true));
        }
        if place > 0 && tails.is_none() {
            tails = Some(Tails::list(bucket).await?);
        }
        // No restore skips this cut. So earlier replays are of tries that were abandoned, and may be far older.
        if tails.as_ref().is_some_and(|it| it.are_all_there(&cut)) {
            break;
        }
    }
    Ok((newest, false))
}

/// The cut that the replays in `lists` were to make objects of, and those of its logs that they say nothing of.
pub(super) async fn left_out(
    bucket: &dyn Bucket,
    (last, newest): (u64, &Catalogue),
    lists: &[List],
) -> Result<Option<(Catalogue, BTreeSet<PartitionId>)>, Error> {
    let numbers = lists.iter().flat_map(|list| &list.cut).map(|it| it.catalogue);
    let Some(latest) = numbers.filter(|it| *it <= last).max() else { return Ok(None) };
    let replayed = if latest == last { Some(newest.clone()) } else { read_if_there(bucket, latest).await? };
    let Some(replayed) = replayed.filter(|it| !unlisted(it, lists).is_empty()) else { return Ok(None) };
    // Those may be of a try that was abandoned, for a cut that no repeat would choose.
    let (number, chosen) = choose(bucket, (last, newest.clone())).await?;
    let has_gone_on = number > latest && chosen.manifest.ends().next().is_some();
    let cut = if has_gone_on { replayed } else { chosen };
    let logs = unlisted(&cut, lists);
    Ok(Some((cut, logs)))
}

fn unlisted(cut: &Catalogue, lists: &[List]) -> BTreeSet<PartitionId> {
    let heading = cut.heading();
    let its =
        Vec::from_iter(lists.iter().filter(|it| it.cut.as_ref().is_some_and(|it| it.heading == heading)));
    let ids = cut.manifest.ends().map(|(id, _)| id);
    ids.filter(|id| !its.iter().any(|it| it.folder.logs.contains_key(id))).collect()
}

fn is_covered(catalogue: &Catalogue, lists: &[List]) -> bool {
    let heading = catalogue.heading();
    let its = Vec::from_iter(lists.iter().flat_map(|list| &list.cut).filter(|it| it.heading == heading));
    catalogue.manifest.ends().all(|(id, _)| its.iter().any(|it| it.complete.contains(&id)))
}

async fn read_if_there(bucket: &dyn Bucket, number: u64) -> Result<Option<Catalogue>, Error> {
    match retried(|| Catalogue::read(bucket, number)).await {
        Err(error) if error.bad_object().is_some() => Ok(None),
        read => read.map(Some),
    }
}

/// Whether it may be restored in place of the newest.
fn may_stand_in(earlier: &Catalogue, newest: &Catalogue) -> Result<bool, Error> {
    Ok(earlier.cluster == newest.cluster && earlier.is_whole() && keeps_as_much(earlier, &newest.map()?)?)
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
