//! Checking that a store will do for a cluster, and taking it for that cluster.
//!
//! A claim is a catalogue. A new cluster's is the first of the chain. A restored cluster's follows the old one's
//! newest, and has the restored map. So one conditional write both fences the old cluster and publishes the new
//! offsets and ids, before any of them is used. Its horizons and [fences](crate::fence) follow it, so that it has few requests to race the old cluster with.

use std::collections::BTreeSet;
use std::path::Path;

use futures_util::future::join_all;
use tidelog_control::{COORDINATOR_SHARDS, Folder, Map, Source};
use tidelog_protocol::wire::{AfterGaps, Bootstrap, RestoreAs, RestoreOptions, Restored, StorePlan};
use tidelog_protocol::{ClusterId, CredentialId, NodeId, Partition, PartitionId, Timestamp, marks};

use crate::bucket::retried;
use crate::catalogue::{self, Shards};
use crate::name::DATA;
use crate::recovery::{FindUndecided, Horizon, LostObjects, Undecided, choice, cuts, outcomes};
use crate::wary::Wary;
use crate::{Bucket, Catalogue, Error, Name, Options, Stored, fence, salvage};

/// How many writes race for one name. Some stores honour the condition only when they are not busy.
const RACERS: usize = 8;
/// A cluster that is still running adds a catalogue every few seconds, so a claim seldom loses twice.
const CLAIM_TRIES: usize = 4;
/// That is 128 MiB.
const CHUNKS_READ_BACK: u64 = 8;
const STREAMS_NAMED: usize = 16;

/// `racer` must differ from one call to the next. A cluster that is `running`, with that map, may begin again in an emptied store.
/// This node may have `joined` a cluster already, and can then never be in another.
pub(crate) async fn prepare(
    bucket: &dyn Bucket,
    plan @ StorePlan { url, bootstrap, claim, restore: chosen, .. }: &StorePlan,
    racer: (NodeId, Timestamp),
    (joined, running): (Option<&Bootstrap>, Option<&Map>),
    (options, find_undecided): (&Options, FindUndecided),
) -> Result<Option<Restored>, Error> {
    let (bare, wary) = (bucket, Wary::of(bucket));
    let bucket: &dyn Bucket = &wary;
    let is_restore = bootstrap.restore_from.as_ref() == Some(url);
    let (chosen, after_gaps) =
        (chosen.filter(|_| is_restore), chosen.map_or(AfterGaps::Refuse, |it| it.after_gaps));
    let has_joined_it = joined.is_some_and(|it| it.is_of_same_cluster(bootstrap));
    // Another restore has got this node first. This one could never start, and its claim would close that one.
    if is_restore && joined.is_some() && !has_joined_it && plan.nodes.iter().any(|it| it.member.id == racer.0)
    {
        return Err(Error::Failed("this node is in a cluster already".into()));
    }
    let bytes_to_read = CHUNKS_READ_BACK * options.chunk_bytes as u64;
    let mut lost = (LostObjects::new(*claim, bytes_to_read), Undecided::new(find_undecided));
    let mut has_noted_choice = false;
    for _ in 0..CLAIM_TRIES {
        let (mut horizons, mut has_chosen) = (Vec::new(), false);
        let newest = Catalogue::newest(bucket).await?;
        if let Some((_, earlier)) =
            newest.as_ref().filter(|(_, it)| it.is_a_bare_claim() && is_restore && *claim)
        {
            Horizon::write_all(bucket, &Horizon::of_last_restore(&earlier.map()?)).await?;
        }
        let (number, draft) = match newest {
            // A cluster's id is that of its nodes, whether or not it is a restored one.
            Some((_, ours))
                if ours.cluster == bootstrap.cluster && ours.restored.is_some() && !is_restore =>
            {
                let why =
                    "a restore onto these nodes has begun: finish it with --restore, or give another prefix";
                return Err(Error::Failed(why.into()));
            }
            Some((number, ours)) if ours.cluster == bootstrap.cluster => {
                chosen.map_or(Ok(()), |it| check_repeat(&ours, it.purpose))?;
                if *claim && ours.is_a_bare_claim() {
                    fence::raise(bucket, &ours.map()?, number).await?;
                }
                return choice::check(bucket, ours.cluster, after_gaps).await.map(|()| ours.restored);
            }
            Some((_, later))
                if chosen.is_some() && has_joined_it && descends_from(&later, bootstrap.cluster)? =>
            {
                return Err(taken_over_by(later.cluster));
            }
            Some((number, old)) if let Some(chosen) = chosen => {
                let (draft, ended_at, had_a_choice) =
                    restore(bucket, (number, old), plan, racer.1, chosen, options, &mut lost).await?;
                (horizons, has_chosen) = (ended_at, had_a_choice);
                (number, draft)
            }
            Some((_, other)) => return Err(belongs_to(other.cluster)),
            None if is_restore && running.is_none() => {
                return Err(Error::Failed("it has no catalogue, so there is nothing to restore".into()));
            }
            None if has_foreign_objects(bucket, running).await? => {
                return Err(Error::Failed(format!(
                    "it is not empty: `{DATA}/` has objects. Give another prefix"
                )));
            }
            None => (0, Catalogue::new(bootstrap.cluster, racer.1, &Map::default(), Shards::new())),
        };
        if !claim {
            return race(bare, &format!("probe-{}-{}", racer.0, racer.1.0)).await.map(|()| None);
        }
        if has_chosen && !std::mem::replace(&mut has_noted_choice, true) {
            retried(|| choice::note(bucket, bootstrap.cluster, after_gaps)).await?;
        }
        match draft.append(bucket, number).await {
            Err(Error::Taken(_)) => marks::reached("a claim lost a race"),
            Err(error) => return Err(error),
            Ok(number) => {
                Horizon::write_all(bucket, &horizons).await?;
                return fence::raise(bucket, &draft.map()?, number).await.map(|()| draft.restored);
            }
        }
    }
    Err(Error::Failed("another cluster keeps writing to it: switch that cluster's nodes off".into()))
}

/// Whether this node sees the store that its cluster has claimed. It must not upload to any other.
pub(crate) async fn probe(bucket: &dyn Bucket, cluster: ClusterId) -> Result<(), Error> {
    newest_of(bucket, cluster).await.map(drop)
}

/// Whether this store should have an object. A replica of the bucket that has fallen behind is the cluster's too.
pub(crate) async fn lists(bucket: &dyn Bucket, cluster: ClusterId, stored: Stored) -> Result<(), Error> {
    let map = newest_of(bucket, cluster).await?.map()?;
    let is_listed = map.object(stored.id) == Some(stored.object) || map.page_of(stored.id).is_some();
    is_listed.then_some(()).ok_or_else(|| Error::Failed("its catalogue is older than the object".into()))
}

async fn newest_of(bucket: &dyn Bucket, cluster: ClusterId) -> Result<Catalogue, Error> {
    let (_, newest) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    if newest.cluster == cluster { Ok(newest) } else { Err(belongs_to(newest.cluster)) }
}

async fn restore(
    bucket: &dyn Bucket,
    (number, old): (u64, Catalogue),
    StorePlan { bootstrap, claim, nodes, shares, .. }: &StorePlan,
    now: Timestamp,
    chosen @ RestoreOptions { purpose, after_gaps }: RestoreOptions,
    options: &Options,
    (lost, undecided): &mut (LostObjects, Undecided),
) -> Result<(Catalogue, Vec<Horizon>, bool), Error> {
    let (mut lists, catalogued) = (salvage::named_lists(bucket, old.cluster).await?, old.map()?);
    lists.retain(|(_, list)| !salvage::is_of_a_copy(&list.map, &catalogued));
    let replayed_cut = cuts::of_shares(&old, shares, &lists);
    let mut lists = Vec::from_iter(lists.into_iter().map(|(_, list)| list));
    if catalogued.bootstrap().is_none() && lists.is_empty() {
        return Err(Error::Failed(
            "its cluster never wrote a map there, so there is nothing to restore".into(),
        ));
    }
    // This one clock dates the seals, and a slow one would make them look old.
    let now = now.max(old.written_at);
    let its_number = replayed_cut.clone().unwrap_or_default();
    let (old, is_whole) = cuts::replayed(bucket, (number, old), its_number, &mut lists).await?;
    let mut map = salvage::newest_map(old.map()?, &lists);
    if purpose == RestoreAs::Drill && is_the_real_store(&map, bootstrap) {
        return Err(Error::Failed(
            "it is the real cluster's own store, which a drill must not take: copy it to another URL, and restore that".into(),
        ));
    }
    // An empty node honours `admin.toml`, and only here can it learn that it should not.
    if !options.allows_restore && map.is_revoked(CredentialId::FIRST) && (*claim || replayed_cut.is_err()) {
        let why = "its cluster has revoked admin.toml: to restore that cluster, start this node with --allow-restore";
        return Err(Error::Failed(why.into()));
    }
    replayed_cut?;
    let folders = salvage::folders_for(&map, &lists);
    let commits = outcomes::inherited_commits(&old, &mut map, &lists);
    let replayed = BTreeSet::from_iter(lists.iter().filter(|it| it.cut.is_some()).map(|it| it.folder.node));
    drop(lists);
    map.adopt_replacements(&folders);
    map.forget_uploads(&lost.missing_uploads(bucket, &map).await?);
    let counts = |it: &&Folder| (it.is_intact || !it.logs.is_empty()) && !it.is_outdated(&map, &folders);
    let salvaged_nodes =
        (&BTreeSet::from_iter(folders.iter().filter(counts).map(|it| it.node)) - &replayed).len();

    // The new cluster's shards start their logs afresh, and their first word must replace these.
    let shards: Shards = (0..COORDINATOR_SHARDS)
        .map(|it| (it, (0, commits.of_shard(it, COORDINATOR_SHARDS).into())))
        .collect();
    let has_a_choice = match refuse_to_choose(&map, bootstrap, &folders, now) {
        Err(refusal) if after_gaps == AfterGaps::Refuse => return Err(refusal),
        result => result.is_err(),
    };
    let horizons = Horizon::of(&map);
    let source = match (salvaged_nodes, is_whole) {
        (0, true) => Source::WholeCut,
        (0, false) => Source::Store,
        _ => Source::Folders,
    };
    let (map, mut losses) = map.restored((bootstrap, nodes), (commits, &folders, source), now, chosen);
    let in_lost_objects = lost.find(bucket, &map).await?;
    let repeated = repeated_restore(&old)?;
    let is_whole_cut = map.is_restored_from_a_whole_cut()
        && in_lost_objects.is_empty()
        && repeated.is_none_or(|it| it.is_whole_cut);
    let catalogued_at = repeated.map_or(old.written_at, |it| it.catalogued_at);
    losses.extend(in_lost_objects);
    losses.extend(undecided.find(bucket, &map).await);
    // What earlier restores lost is lost still.
    let earlier = old.restored.into_iter().flat_map(|restored| restored.losses);
    losses.extend(earlier.filter(|loss| map.stream_named(&loss.stream).is_some()));
    let restored = Restored { cluster: old.cluster, catalogued_at, salvaged_nodes, losses, is_whole_cut };
    let mut claim = Catalogue::new(bootstrap.cluster, now, &map, shards);
    // It is a whole cut of the new cluster, whose logs have no records yet. Its map remembers what this restore has torn.
    claim.manifest.is_flushed = true;
    Ok((Catalogue { restored: Some(restored), ..claim }, horizons(&map), has_a_choice))
}

/// The restore that made the cluster of `cut`, if that had saved no record by then. Its records are then of that restore's cut.
fn repeated_restore(cut: &Catalogue) -> Result<Option<&Restored>, Error> {
    let Some(restored) = cut.restored.as_ref().filter(|_| cut.is_whole()) else { return Ok(None) };
    let map = cut.map()?;
    // All that a restore has made or kept is planned at one index, and what is gone has none. A later child is planned later.
    let is_original = |it: &Partition| {
        let is_as_old = |parent: &PartitionId| [0, map.planned_at(it.id)].contains(&map.planned_at(*parent));
        map.was_born_open(it) && it.parents.iter().all(is_as_old)
    };
    let is_empty = |it: &Partition| cut.manifest.end(it.id).is_none_or(|end| end.offset == it.start);
    let mut open = map.streams().flat_map(|stream| map.open_partitions(stream.id));
    let is_as_restored = cut.is_a_bare_claim() || open.all(|it| is_original(it) && is_empty(it));
    Ok(is_as_restored.then_some(restored))
}

/// A drill's claim would take it from a cluster that may be running. As paths, URLs are equal whatever slashes they repeat.
fn is_the_real_store(map: &Map, bootstrap: &Bootstrap) -> bool {
    !map.is_a_drill() && map.store_url().map(Path::new) == bootstrap.restore_from.as_deref().map(Path::new)
}

/// Whether a claim of the store whose newest catalogue has `map` could succeed. One that could not must write nothing there.
pub(crate) fn may_restore(plan: &StorePlan, map: &Map, options: &Options) -> bool {
    let is_refused =
        |it: RestoreOptions| it.purpose == RestoreAs::Drill && is_the_real_store(map, &plan.bootstrap);
    plan.bootstrap.restore_from.as_ref() == Some(&plan.url)
        && plan.restore.is_some_and(|it| !is_refused(it))
        && (options.allows_restore || !map.is_revoked(CredentialId::FIRST))
}

/// Fails if the cluster that has written `ours` was restored for another purpose.
fn check_repeat(ours: &Catalogue, purpose: RestoreAs) -> Result<(), Error> {
    let flag = match (ours.map()?.is_a_drill(), purpose) {
        (true, RestoreAs::Real) => "drill",
        (false, RestoreAs::Drill) => "real",
        _ => return Ok(()),
    };
    Err(Error::Failed(format!(
        "these nodes have been restored from it with --restore-as {flag}, and that cannot be taken back. Give the same, or empty \
         their folders and restore again"
    )))
}

/// Fails if the store has records that only a restore with gaps would keep. Neither kind can be taken back.
fn refuse_to_choose(
    map: &Map,
    bootstrap: &Bootstrap,
    folders: &[Folder],
    now: Timestamp,
) -> Result<(), Error> {
    let restored = |after_gaps| {
        let chosen = RestoreOptions { purpose: RestoreAs::Real, after_gaps };
        map.clone().restored((bootstrap, &[]), (Default::default(), folders, Source::Store), now, chosen).0
    };
    let at_stake = restored(AfterGaps::Keep).records_beyond(&restored(AfterGaps::Drop));
    let named =
        at_stake.iter().take(STREAMS_NAMED).map(|(stream, records)| format!("{records} of `{stream}`"));
    let others = (at_stake.len() > STREAMS_NAMED).then(|| "some of other streams".into());
    let listed = Vec::from_iter(named.chain(others)).join(", ");
    if listed.is_empty() {
        return Ok(());
    }
    Err(Error::Failed(format!(
        "it has records that follow a sealed partition which it lacks: {listed}. Nothing has been changed. Salvage a folder \
         that has that partition, or keep them after a gap with --accept-gaps, or lose them too with --drop-after-gaps"
    )))
}

/// Whether the store has any object but those that the running cluster's own uploads may have left. One that was under way
/// when the store was emptied still lands.
async fn has_foreign_objects(bucket: &dyn Bucket, running: Option<&Map>) -> Result<bool, Error> {
    let Some(map) = running.filter(|map| map.is_archiving()) else {
        return bucket.has_any(DATA).await;
    };
    let is_ours = |name: &String| match Name::parse(name) {
        Some(Name::Data(_, its)) => its <= map.last_attempt() && !map.has_skipped(its),
        _ => false,
    };
    Ok(!bucket.list_all(DATA).await?.iter().all(is_ours))
}

/// Everything rests on the store's letting only one of several writers have a name.
async fn race(bucket: &dyn Bucket, name: &str) -> Result<(), Error> {
    let results = join_all((0..RACERS).map(|racer| bucket.create(name, racer.to_string().into()))).await;
    let winners = results.iter().filter(|result| result.is_ok()).count();
    let deleted = bucket.delete(vec![name.into()]).await;
    if winners > 1 {
        let lack = "it lacks conditional writes (If-None-Match), which keep two clusters from deleting each other's data";
        return Err(Error::Failed(lack.into()));
    }
    let failure = results.into_iter().find(|result| matches!(result, Err(Error::Failed(_))));
    failure.filter(|_| winners == 0).unwrap_or(deleted)
}

fn descends_from(catalogue: &Catalogue, cluster: ClusterId) -> Result<bool, Error> {
    Ok(catalogue.map()?.forebears().iter().any(|it| it.cluster == cluster))
}

fn taken_over_by(cluster: ClusterId) -> Error {
    Error::Failed(format!(
        "a later restore has taken it from these nodes, for cluster {cluster}. Use that cluster if it has started. Otherwise start \
         nodes with new, empty folders, and run one restore"
    ))
}

pub(crate) fn belongs_to(cluster: ClusterId) -> Error {
    Error::Failed(format!(
        "it belongs to cluster {cluster}: give another prefix, or take over from that cluster with --restore"
    ))
}
