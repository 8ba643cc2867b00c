//! Moving sealed partitions to the object store: who uploads each, and when nodes and the map let it go.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::{
    Digest, FastMap, Instant, Member, NodeId, Partition, PartitionId, Retention, StreamSettings, codec,
};

use super::liveness::Fitness;
use super::rolls::RETENTION_STEPS;
use super::survey::Survey;
use crate::map::{Entry, Lineage};
use crate::{
    AT_ODDS_ON_THE_STORE, Archival, Attempt, Change, NodeInfo, OUTVOTED_ON_THE_STORE, Object, Report,
    STRAYS_FROM_THE_STORE,
};

/// The most partitions that one tick begins to upload, or releases for one reason.
const PARTITIONS_PER_TICK: usize = 4096;
/// The uploads of partitions that were sealed together are spread over this many catalogues. A drain waits for them.
const SPREAD_OVER_CATALOGUES: u32 = 3;
/// Or over a second for each this much of their size, if that is less.
const BYTES_A_SECOND_OF_SPREAD: f64 = 1e6;
/// A leader that has failed to write this many catalogues hands over.
const HAND_OVER_AFTER_CATALOGUES: u32 = 6;
/// Archiving is late once a sealed partition has waited for this many catalogues.
const LATE_AFTER_CATALOGUES: u32 = 24;
/// A large map does not wait for whole pages, since many streams that each roll slowly would fill it first.
const SHORTEST_PAGE: usize = 64;

pub(super) fn changes(survey: &Survey) -> Vec<Change> {
    if !survey.map.is_archiving() {
        return Vec::new();
    }
    let letting_go = if is_disputed(survey) { [None, None] } else { [releases(survey), page(survey)] };
    [uploads(survey), expiry(survey)].into_iter().chain(letting_go).flatten().map(Change::Archive).collect()
}

/// Ends the wait of the replaced objects that no backup within the window can name.
fn expiry(survey: &Survey) -> Option<Archival> {
    let (now, oldest) = survey.map.steady_time().zip(survey.map.kept_for_backups_since())?;
    (now - oldest >= survey.policy.backup_window)
        .then(|| Archival::ExpireReplaced(now - survey.policy.backup_window))
}

/// Whether a voter sees another store than others, or may be about to say so. Its store may be the real one, so nothing
/// must come to rest on the other.
fn is_disputed(survey: &Survey) -> bool {
    let disputes = [OUTVOTED_ON_THE_STORE, STRAYS_FROM_THE_STORE, AT_ODDS_ON_THE_STORE];
    survey.map.voters().iter().any(|node| match report_of(survey, *node) {
        Some(report) => report.store_error.as_deref().is_some_and(|it| disputes.contains(&it)),
        None => survey.liveness.downtime(survey.now, survey.map, *node).is_zero(),
    })
}

/// The voters that are down, or cannot use the store. One may be the only one that would see the real store.
pub(super) fn absent_voters(survey: &Survey) -> impl Iterator<Item = NodeId> {
    let Survey { map, liveness, .. } = survey;
    let others = map.voters().iter().copied().filter(|it| *it != liveness.me && map.must_look(*it));
    others.filter(|node| !survey.is_up(*node) || !can_use_store(survey, *node))
}

/// None is waited for once the map is large, since all that nodes hold stays in it.
fn awaited_voter(survey: &Survey) -> Option<NodeId> {
    absent_voters(survey).find(|node| !survey.is_map_large && !survey.liveness.given_up.contains(node))
}

/// A voter that can use the store, if this leader has long been unable to. Only the leader writes catalogues.
pub(super) fn successor(survey: &Survey, failing_since: &mut Option<Instant>) -> Option<NodeId> {
    let is_failing = report_of(survey, survey.liveness.me).is_some_and(|report| report.store_error.is_some());
    *failing_since = is_failing.then(|| failing_since.unwrap_or(survey.now));
    let patience = survey.policy.catalogue_every * HAND_OVER_AFTER_CATALOGUES;
    failing_since.take_if(|since| survey.now - *since >= patience.max(survey.policy.down_after))?;
    let is_able = |node: &NodeId| survey.is_up(*node) && can_use_store(survey, *node);
    let may_help = survey.map.is_archiving() && !would_be_outvoted_too(survey);
    survey.map.voters().iter().copied().filter(|_| may_help).find(is_able)
}

/// Whether this leader is outvoted on the store, and too few are left to make a majority for any other.
fn would_be_outvoted_too(survey: &Survey) -> bool {
    let error_of = |node| report_of(survey, node).and_then(|report| report.store_error.as_deref());
    let left = survey.map.voters().iter().filter(|node| error_of(**node).is_none());
    error_of(survey.liveness.me) == Some(OUTVOTED_ON_THE_STORE)
        && 2 * left.count() <= survey.map.voters().len()
}

/// What has become of history that only the store has.
pub(super) fn problems(survey: &Survey) -> Vec<String> {
    let map = survey.map;
    let Some(url) = map.store_url() else { return Vec::new() };
    if map.replaced_by().is_some() && map.replaced_by() == map.bootstrap().map(|it| it.cluster) {
        return vec![format!(
            "a copy of this cluster has written to {url}, or this one is the copy, as a backup is: it archives nothing. \
             Stop it, and to go on from that store, use `tidelog init --restore`. To go on from this cluster instead, stop the \
             other and run `tidelog init --take-over-store`"
        )];
    }
    if let Some(cluster) = map.replaced_by() {
        return vec![format!(
            "cluster {cluster} has taken over {url}: this one archives nothing, and should be stopped"
        )];
    }
    let reports = map.nodes().filter_map(|node| report_of(survey, node.member.id));
    let bad: BTreeSet<_> = reports.flat_map(|report| &report.bad_objects).collect();
    let folder = url.trim_end_matches('/');
    bad.into_iter().map(|name| format!("the object {folder}/{name} is missing or damaged")).collect()
}

/// What keeps history from reaching the store. No data is short of a copy for that.
pub(super) fn warnings(survey: &Survey) -> Vec<String> {
    let (map, mut warnings) = (survey.map, Vec::new());
    if map.store_url().is_none() || map.replaced_by().is_some() {
        return warnings;
    }
    let reports = map.nodes().filter_map(|node| report_of(survey, node.member.id));
    let mut failing = reports.filter_map(|it| Some((&it.member.address, it.store_error.as_ref()?)));
    if let Some((address, error)) = failing.next() {
        let others = failing.count();
        let who = if others == 0 { address.to_string() } else { format!("{address} and {others} more") };
        warnings.push(format!("the object store is failing for {who}: {error}"));
    }
    if map.refuses_records() {
        warnings
            .push("this cluster is a drill, and takes no records until `tidelog init --allow-writes`".into());
    }
    if map.keeps_through().is_some() {
        warnings.push(format!(
            "every machine has booted at once, so this could be a clone of the cluster. It deletes none of the objects that {url} \
             had then until it has run for {hours} h, and then goes on by itself. If it is no clone, \
             `tidelog init --take-over-store` ends that wait",
            url = map.store_url().unwrap_or_default(),
            hours = survey.policy.keep_after_boot.as_secs().div_ceil(3600),
        ));
    }
    if let Some(seconds) = late_by_seconds(survey) {
        let count = map.awaiting_the_store().count();
        warnings.push(format!(
            "{count} sealed partitions are not in the object store, the oldest after {seconds} s"
        ));
    }
    let is_gone = |node: &NodeId| survey.fitness(*node) == Fitness::Gone;
    let mut waiting = map.unarchived().take(PARTITIONS_PER_TICK).filter_map(|(_, id)| map.entry(id));
    if let Some(lost) = waiting.find(|it| it.object.is_none() && it.partition.replicas.iter().all(is_gone)) {
        let Partition { id, stream, .. } = lost.partition;
        let name = map.stream(stream).map_or("", |it| &it.name);
        warnings.push(format!(
            "no node that is up has partition {id} of `{name}`, so nothing after it is archived, or would be restored without \
             --accept-gaps. \
             Start a node that has it, or give it up with `tidelog partition force-seal {name} {id}` and --give-up-history"
        ));
    }
    let overdue = map.streams().filter_map(|stream| {
        let kept_for = local_retention(survey, &stream.settings)?.max(survey.policy.linger);
        (survey.time.earliest - map.held(stream.id).next()?.sealed_at).checked_sub(kept_for)
    });
    if let Some(late) =
        overdue.max().filter(|it| *it >= survey.policy.catalogue_every * LATE_AFTER_CATALOGUES)
    {
        let seconds = late.as_secs();
        let why = match awaited_voter(survey).and_then(|node| map.member(node)) {
            Some(Member { address, .. }) => format!(
                "the voter {address} is down or cannot look for their objects. Mend it, or add a node to take its vote. Until \
                 then files go only once disks or the map are getting full"
            ),
            None => "their objects are yet to be reread".into(),
        };
        warnings.push(format!("nodes have kept files {seconds} s too long, since {why}"));
    }
    warnings
}

/// Whether the store has a file, or is about to, so that a holder that is leaving need not pass it on.
pub(super) fn spares_a_copy(survey: &Survey, entry: &Entry) -> bool {
    let is_keeping_up = || {
        let mut involved = entry.partition.replicas.iter().chain([&survey.liveness.me]);
        involved.all(|node| can_use_store(survey, *node)) && late_by_seconds(survey).is_none()
    };
    let leader = report_of(survey, survey.liveness.me);
    let finds_objects = leader.is_some_and(|it| it.store_error.is_none() && it.bad_objects.is_empty());
    let is_about_to_go =
        if entry.is_archived { holders_see_the_store(survey, entry) } else { is_keeping_up() };
    let may_let_go = !is_disputed(survey) && awaited_voter(survey).is_none();
    survey.map.is_archiving() && finds_objects && is_about_to_go && may_let_go
}

/// A store that most of a file's holders say they cannot use may be a folder that only the leader's machine has.
fn holders_see_the_store(survey: &Survey, entry: &Entry) -> bool {
    let reports = entry.partition.replicas.iter().filter_map(|node| report_of(survey, *node));
    2 * reports.filter(|report| report.store_error.is_some()).count() <= entry.partition.replicas.len()
}

fn late_by_seconds(survey: &Survey) -> Option<u64> {
    let age = survey.time.earliest - survey.map.awaiting_the_store().next()?.0;
    (age >= survey.policy.catalogue_every * LATE_AFTER_CATALOGUES).then_some(age.as_secs())
}

fn uploads(survey: &Survey) -> Option<Archival> {
    let (map, policy) = (survey.map, survey.policy);
    let reports = map.nodes().filter_map(|node| report_of(survey, node.member.id));
    let outcomes: FastMap<Attempt, Option<Object>> = reports.flat_map(|it| &it.uploads).copied().collect();
    let (mut end, mut queued) = (Vec::new(), BTreeMap::<NodeId, (usize, u64)>::new());
    for (id, upload) in map.uploads() {
        let is_given_up = map.node(upload.node).is_none_or(|node| node.boot != upload.boot)
            || !map.should_hold(upload.node, id)
            || !survey.liveness.downtime(survey.now, map, upload.node).is_zero();
        match outcomes.get(&upload.attempt) {
            Some(object) => end.push((id, upload.attempt, *object)),
            None if is_given_up => end.push((id, upload.attempt, None)),
            None => {
                map.entry(id).into_iter().for_each(|it| enqueue(queued.entry(upload.node).or_default(), it))
            }
        }
    }

    let mut begin = Vec::new();
    let unarchived = map.unarchived().filter_map(|(_, id)| map.entry(id));
    let waiting = unarchived.filter(|it| it.object.is_none() && map.upload(it.partition.id).is_none());
    for entry in waiting.take(PARTITIONS_PER_TICK).filter(|entry| is_due(survey, entry)) {
        let queue_of = |node: &NodeId| queued.get(node).copied().unwrap_or_default();
        let is_able = |node: &NodeId| {
            let (files, bytes) = queue_of(node);
            let has_room = files < policy.max_copies && bytes < policy.max_copy_bytes;
            has_room
                && can_use_store(survey, *node)
                && survey.liveness.has_file(survey.now, map, *node, entry)
        };
        // This node will look for the object. If it were the uploader too, no other would have seen the store that has it.
        let is_other = |node: &NodeId| *node != survey.liveness.me;
        let has_other =
            entry.partition.replicas.iter().any(|it| is_other(it) && may_upload(survey, *it, entry));
        // Leaders have the most to do, and the first replica is the one that leads.
        let holders = entry.partition.replicas.iter().rev().copied().filter(is_able);
        let holders = holders.filter(|node| is_other(node) || !has_other);
        let rank = |node: &NodeId| (map.slow().contains(node), lot(survey, entry, *node), queue_of(node).1);
        if let Some(node) = holders.min_by_key(rank) {
            enqueue(queued.entry(node).or_default(), entry);
            begin.push((entry.partition.id, node));
        }
    }
    (!end.is_empty() || !begin.is_empty()).then_some(Archival::Uploads { end, begin })
}

/// The holders of a late partition draw lots for each attempt. The first choice may see a replica of the bucket, and then
/// every upload of its works and is found missing.
fn lot(survey: &Survey, entry: &Entry, node: NodeId) -> Option<u64> {
    let is_late =
        survey.time.earliest - entry.sealed_at >= survey.policy.catalogue_every * LATE_AFTER_CATALOGUES;
    let draw = (survey.map.last_attempt(), entry.partition.id, node);
    is_late.then(|| Digest::default().then(&codec::encode(&draw)).0)
}

/// Whether a holder can, or is likely to once it has reported.
fn may_upload(survey: &Survey, node: NodeId, entry: &Entry) -> bool {
    let is_yet_to_say = report_of(survey, node).is_some_and(|it| it.map_index < entry.holders_since);
    survey.fitness(node) < Fitness::Slow
        && can_use_store(survey, node)
        && (is_yet_to_say || survey.liveness.has_file(survey.now, survey.map, node, entry))
}

/// Merges and drains seal a hundred large partitions within a second, and uploading them all at once would take the
/// disks from the writes. So each waits for some fraction of a few seconds, and a small one for less.
fn is_due(survey: &Survey, entry: &Entry) -> bool {
    let window = survey.policy.catalogue_every * SPREAD_OVER_CATALOGUES;
    let window = window.min(Duration::from_secs_f64(entry.bytes() as f64 / BYTES_A_SECOND_OF_SPREAD));
    // Multiples of the golden ratio fall evenly, where random fractions would bunch.
    let fraction = entry.partition.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64;
    // One that a fast clock has dated does not wait for that date.
    let (now, sealed_at) = (survey.time.latest, entry.sealed_at);
    (now - sealed_at).max(sealed_at - now) >= window.mul_f64(fraction)
}

fn enqueue((files, bytes): &mut (usize, u64), entry: &Entry) {
    (*files, *bytes) = (*files + 1, *bytes + entry.bytes());
}

/// Unless it is given another, a compacted topic has none. Rounds delete the objects that a backup of the nodes would need.
/// But only what is released can leave a large map.
pub(super) fn local_retention(survey: &Survey, settings: &StreamSettings) -> Option<Duration> {
    Some(settings.local_retention).filter(|it| {
        !settings.added.compaction.is_on
            || survey.is_map_large
            || *it != StreamSettings::default().local_retention
    })
}

fn releases(survey: &Survey) -> Option<Archival> {
    let (map, policy) = (survey.map, survey.policy);
    // Producers that have unacknowledged records ask soon after the seal, and must not have to wait for the store.
    let is_older = |entry: &Entry, age| survey.time.earliest - entry.sealed_at >= policy.linger.max(age);
    let mut ids: Vec<PartitionId> = Vec::new();
    let has_every_voter = awaited_voter(survey).is_none();
    for stream in map.streams().filter(|_| has_every_voter) {
        let Some(kept_for) = local_retention(survey, &stream.settings) else { continue };
        // Only a holder can tell how much each slot has in a file.
        let old = map.held(stream.id).take_while(|entry| is_older(entry, kept_for));
        let old = old.filter(|entry| !entry.awaits_measuring(&stream.settings));
        ids.extend(old.take(PARTITIONS_PER_TICK).map(|entry| entry.partition.id));
    }
    // Objects that cannot be read free nothing, and may be the first.
    let unreadable = report_of(survey, survey.liveness.me).map_or(0, |it| it.bad_objects.len());
    for node in map.nodes() {
        let lacking = report_of(survey, node.member.id).into_iter().flat_map(|it| &it.lacking);
        let unserved = lacking.filter_map(|id| map.entry(*id)).filter(|it| is_only_in_the_store(survey, it));
        ids.extend(unserved.filter(|it| is_older(it, policy.linger)).map(|it| it.partition.id));
        let mut wanted_bytes = match report_of(survey, node.member.id) {
            _ if survey.is_leaving(node) && has_every_voter => u64::MAX,
            Some(report) if report.disk_filling => policy.max_copy_bytes,
            _ => continue,
        };
        let held = node.placed.iter().filter_map(|id| map.entry(*id));
        // One that a fast clock has dated would otherwise keep its holder from leaving.
        let may_go = |it: &&Entry| is_older(it, policy.linger) || it.sealed_at > survey.time.earliest;
        let candidates = held.filter(|entry| entry.is_archived).filter(may_go);
        for (place, entry) in candidates.take(PARTITIONS_PER_TICK).enumerate() {
            ids.push(entry.partition.id);
            wanted_bytes = wanted_bytes.saturating_sub(if place < unreadable { 0 } else { entry.bytes() });
            if wanted_bytes == 0 {
                break;
            }
        }
    }
    ids.retain(|id| map.entry(*id).is_some_and(|entry| holders_see_the_store(survey, entry)));
    (!ids.is_empty()).then_some(Archival::Release(ids))
}

/// Readers are sent to a holder for as long as one is up, and a holder is repaired only from another.
fn is_only_in_the_store(survey: &Survey, entry: &Entry) -> bool {
    let Partition { id, replicas, .. } = &entry.partition;
    let lacks =
        |node: &NodeId| report_of(survey, *node).is_some_and(|it| it.lacking.binary_search(id).is_ok());
    entry.is_archived
        && replicas.iter().any(lacks)
        && replicas.iter().all(|node| lacks(node) || !survey.is_up(*node))
}

fn page(survey: &Survey) -> Option<Archival> {
    let may_begin = survey.map.pending_page().is_none() && can_use_store(survey, survey.liveness.me);
    // While files must go, the map would otherwise grow without end.
    let is_filling = |node: &NodeInfo| report_of(survey, node.member.id).is_some_and(|it| it.disk_filling);
    let may_begin = may_begin && (awaited_voter(survey).is_none() || survey.map.nodes().any(is_filling));
    let mut lineages = survey.map.lineages().filter(|_| may_begin);
    lineages.find_map(|lineage| Some(Archival::BeginPage(lineage.stream.id, page_length(survey, lineage)?)))
}

/// How many partitions a stream's next page should have, if it has a page's worth of released ones. As
/// many again stay in the map, for the dashboard to show.
fn page_length(survey: &Survey, lineage: &Lineage) -> Option<usize> {
    let (usual, map) = (survey.policy.page_partitions, survey.map);
    let length =
        if survey.is_map_large { usual.min(SHORTEST_PAGE.max(lineage.sealed().len() / 4)) } else { usual };
    // The newest is the likeliest to be held still, and this is asked at every tick.
    map.entry(lineage.sealed().nth(length - 1)?)
        .filter(|it| it.is_released() && lineage.sealed().len() >= 2 * length)?;
    let oldest: Vec<_> = lineage.sealed().take(length).filter_map(|id| map.entry(id)).collect();
    // A page expires whole, so it must not make retention overshoot by more than a partition may.
    let (Retention { age, bytes: max_bytes }, mut bytes) = (lineage.stream.settings.retention, 0);
    let fits = |entry: &&&Entry| {
        bytes += entry.retained_bytes(&lineage.stream.settings);
        age.is_none_or(|age| entry.sealed_at - oldest[0].sealed_at <= age / RETENTION_STEPS)
            && max_bytes.is_none_or(|max| bytes <= max / u64::from(RETENTION_STEPS))
    };
    let count = oldest.iter().take_while(fits).count().max(1);
    // Nor may it part a merge's parents, which expire together.
    let next = map.entry(lineage.sealed().nth(count)?)?;
    let is_parted = next.partition.children == oldest[count - 1].partition.children;
    let are_released = oldest.iter().all(|entry| entry.is_released()) && (!is_parted || next.is_released());
    // A page never changes, so it takes only partitions in which compaction has nothing left to do.
    let mut paged = oldest[..count].iter().chain(is_parted.then_some(&next));
    if lineage.stream.settings.added.compaction.is_on && paged.any(|entry| entry.bytes() > 0) {
        return None;
    }
    are_released.then_some(count + usize::from(is_parted))
}

fn can_use_store(survey: &Survey, node: NodeId) -> bool {
    report_of(survey, node).is_some_and(|report| report.store_error.is_none())
}

fn report_of<'a>(survey: &Survey<'a>, node: NodeId) -> Option<&'a Report> {
    survey.liveness.latest(survey.now, survey.map, node).map(|heard| &heard.report)
}
