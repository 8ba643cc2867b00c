//! Which cut a restore goes on from, and whether it has all of that.
//!
//! It is the newest, unless that names tails which the store lacks, as a replica of the bucket that lags may. An earlier one then
//! stands in, if it is whole and keeps all that the newest would without its logs. Otherwise each log ends at its first gap.

use std::collections::BTreeSet;

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::ReplayedShare;
use tidelog_protocol::{PartitionId, marks};

use super::lost_objects::unpaged;
use super::salvage::List;
use crate::bucket::retried;
use crate::name::TAILS;
use crate::{Bucket, Catalogue, Error, Name, TailId, catalogue};

/// The names of the store's tails, in order.
struct Tails(Vec<String>);

impl Tails {
    async fn list(bucket: &dyn Bucket) -> Result<Self, Error> {
        bucket.list_all(TAILS).await.map(Self)
    }

    fn has(&self, id: TailId) -> bool {
        self.0.binary_search(&Name::Tail(id).to_string()).is_ok()
    }

    fn are_all_there(&self, cut: &Catalogue) -> bool {
        cut.manifest.objects().all(|id| self.has(id))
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
    for number in catalogue::numbers(bucket).await?.into_iter().rev().filter(|it| *it < newest.0) {
        if let Some(earlier) = read_if_there(bucket, number).await?.filter(|it| tails.are_all_there(it))
            && may_stand_in(&earlier, &newest.1)?
        {
            marks::reached("a restore skipped a cut whose tails were missing");
            return Ok((number, earlier));
        }
    }
    Ok(newest)
}

/// Fails if these logs of `cut` have come out short because a running old cluster has moved their records to other tails.
pub(super) async fn check_not_swept(
    bucket: &dyn Bucket,
    cut: &Catalogue,
    short: &BTreeSet<PartitionId>,
) -> Result<(), Error> {
    if short.is_empty() {
        return Ok(());
    }
    let tails = Tails::list(bucket).await?;
    let (_, newest) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    let named = BTreeSet::from_iter(newest.manifest.objects());
    let swept = cut.manifest.objects().filter(|id| !tails.has(*id) && !named.contains(id)).collect();
    let moved = &cut.manifest.in_need_of(&swept) - &cut.manifest.finished(&newest.map()?);
    if moved.is_disjoint(short) {
        return Ok(());
    }
    marks::reached("a replay was overtaken by a sweep");
    Err(Error::Failed(
        "its cluster is still running, and has deleted part of the cut that was being replayed. Nothing is lost. Switch that \
         cluster's nodes off, and restore again"
            .into(),
    ))
}

/// The number of the cut that this try has replayed. It fails unless `lists` have every share of that, or there is nothing to replay.
pub(crate) fn of_shares(
    newest: &Catalogue,
    shares: &[ReplayedShare],
    lists: &[(Name, List)],
) -> Result<Option<u64>, Error> {
    let is_a_share =
        |name: &Name| matches!(name, Name::Salvage(.., its) if shares.iter().any(|it| it.list == its.0));
    let found = Vec::from_iter(lists.iter().filter(|(name, _)| is_a_share(name)).flat_map(|(_, it)| &it.cut));
    let is_needless = shares.is_empty() && newest.manifest.ends().next().is_none();
    if is_needless || !found.is_empty() && shares.iter().all(|it| it.of as usize == found.len()) {
        // A node takes a later cut if the chosen one's catalogue has been swept.
        return Ok(found.iter().map(|it| it.catalogue).min());
    }
    marks::reached("a restore was refused for a share that was not replayed");
    Err(Error::Failed(
        "a node's share of the cut has not been replayed into it. Nothing is lost. See that every node has the same store, and \
         --allow-restore if admin.toml has been revoked, and restore again"
            .into(),
    ))
}

/// The catalogue to restore, and whether it is a whole cut of which `lists` have every log. It takes out those of any later one.
pub(crate) async fn replayed(
    bucket: &dyn Bucket,
    (last, newest): (u64, Catalogue),
    chosen: Option<u64>,
    lists: &mut Vec<List>,
) -> Result<(Catalogue, bool), Error> {
    // A folder may have gone on past any cut, and so has a replay of a catalogue that the store no longer has.
    if lists.iter().any(|list| list.cut.as_ref().is_none_or(|it| it.catalogue > last)) {
        return Ok((newest, false));
    } else if is_covered(&newest, lists) {
        let is_whole = newest.is_whole();
        return Ok((newest, is_whole));
    }
    if let Some(number) = chosen.filter(|it| *it < last)
        && let Some(cut) = read_if_there(bucket, number).await?
        && is_covered(&cut, lists)
        && may_stand_in(&cut, &newest)?
    {
        lists.retain(|list| list.cut.as_ref().is_some_and(|it| it.catalogue <= number));
        return Ok((cut, true));
    }
    Ok((newest, false))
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
