//! Deleting old history: whole sealed partitions, in the order in which they were sealed.
//!
//! A partition's age counts from its seal, by the nodes' common [clock](super::clock) and by the
//! [steady time](super::ageing), whichever makes it less. Records therefore live somewhat longer than was asked, and never
//! shorter because clocks are wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::{Instant, Partition, PartitionId, Retention, StreamId};

use super::survey::Survey;
use crate::map::{Lineage, Needed, SlotTotals};
use crate::{Change, Expiry, Grounds, Map};

/// The most partitions of one stream that go in one tick.
const EXPIRIES_PER_TICK: usize = 1024;

/// The longest that retention waits for the store to get a topic's tables.
const TABLES_PATIENCE: Duration = Duration::from_secs(30);

/// The topics whose retention would delete the only objects that say where their slots end, each with when that began.
/// A restore would then stop consumers that have missed nothing.
#[derive(Debug, Default)]
pub(super) struct AwaitedTables(BTreeMap<StreamId, Instant>);

impl AwaitedTables {
    /// Leaves those partitions out of what is `due`, and all after them, unless that has lasted too long or a disk is full.
    fn spare(&mut self, survey: &Survey, lineage: &Lineage, due: &mut Vec<Due>) {
        let (&Survey { now, map, liveness, .. }, stream) = (survey, &lineage.stream);
        let needed =
            stream.hash.slots().filter(|_| !due.is_empty()).map(|_| Needed::by_a_restore(map, lineage));
        let is_needed =
            |it: &Due| needed.iter().flat_map(|all| all.of(it.id)).any(|by| has_slot_ends(map, by));
        let Some(first) = due.iter().position(is_needed) else {
            self.0.remove(&stream.id);
            return;
        };
        let mut reports = map.nodes().filter_map(|it| liveness.latest(now, map, it.member.id));
        if now - *self.0.entry(stream.id).or_insert(now) < TABLES_PATIENCE
            && !reports.any(|it| it.report.disk_full)
        {
            due.truncate(first);
        }
    }
}

/// A page or a partition that is past its stream's retention, or has had all its records deleted.
struct Due {
    id: PartitionId,
    /// It is within the retention.
    is_only_vacant: bool,
    /// It can go without the next.
    may_be_last: bool,
}

fn limited<'a>(survey: &Survey<'a>) -> impl Iterator<Item = &'a Lineage> {
    let limited = survey.map.lineages().filter(|it| {
        it.stream.settings.retention != Retention::default()
            || !it.stream.settings.added.slot_starts.is_empty()
    });
    limited.filter(|it| !survey.map.keeps_records_for_a_read(it.stream.id) || is_read_in_vain(survey, it))
}

/// Whether a topic's read has met history that is lost, and its heirs have learnt all that they can of its slots' ends.
fn is_read_in_vain(survey: &Survey, lineage: &Lineage) -> bool {
    let (&Survey { now, map, liveness, .. }, stream) = (survey, lineage.stream.id);
    let reports = || map.nodes().filter_map(|it| Some(&liveness.latest(now, map, it.member.id)?.report));
    let is_lost = |it: &Partition| it.stream == stream && map.entry(it.id).is_none_or(|it| it.is_released());
    // A node that has trouble with the store may be looking in another bucket.
    let has_lost_history = reports().filter(|it| it.store_error.is_none()).any(|report| {
        let is_its_page = |name: &String| lineage.pages.iter().any(|it| it.attempt.page_name() == *name);
        report.unreadable.iter().any(is_lost) || report.bad_objects.iter().any(is_its_page)
    });
    has_lost_history
        && lineage.open().all(|id| survey.fresh_load(id).is_some())
        && reports().flat_map(|it| &it.waits).all(|it| map.stream_of(it.heir) != Some(stream))
}

/// The sizes that holders have reported, and the map lacks.
pub(super) fn measurements(&Survey { now, map, liveness, .. }: &Survey) -> Option<Change> {
    let reports = map.nodes().filter_map(|it| liveness.latest(now, map, it.member.id));
    let sizes = reports.flat_map(|it| &it.report.sizes);
    let news = BTreeMap::from_iter(sizes.filter(|(id, size)| map.lacks_size(*id, size)).cloned());
    (!news.is_empty()).then(|| Change::Measured(news.into_iter().collect()))
}

pub(super) fn changes(survey: &Survey, awaited: &mut AwaitedTables) -> Vec<Change> {
    let streams = BTreeSet::from_iter(limited(survey).map(|it| it.stream.id));
    awaited.0.retain(|id, _| streams.contains(id));
    limited(survey)
        .filter_map(|lineage| {
            let (due, grounds, needed) = judge(survey, lineage)?;
            let mut free = Vec::from_iter(due.into_iter().take_while(|it| needed.of(it.id).next().is_none()));
            awaited.spare(survey, lineage, &mut free);
            let through = free.iter().rfind(|it| it.may_be_last)?.id;
            tracing::info!(stream = lineage.stream.name, %through, "deleting history that is past retention");
            let (stream, retention) = (lineage.stream.id, lineage.stream.settings.retention);
            let judged_at = survey.map.index();
            let counts_stored_bytes = lineage.stream.settings.retains_stored_bytes;
            Some(Change::ExpireAsJudged(Expiry {
                stream,
                through,
                retention,
                judged_at,
                counts_stored_bytes,
                grounds: Some(grounds),
            }))
        })
        .collect()
}

/// Names each topic that a quiet slot keeps at over twice its limit on bytes.
pub(super) fn warnings(map: &Map) -> Vec<String> {
    let warning = |lineage: &Lineage| {
        let (name, limit) = (&lineage.stream.name, lineage.stream.settings.retention.bytes?);
        let bytes = Some(map.retained_bytes(lineage)).filter(|it| it / 2 > limit)?;
        let (mut totals, mut left_bytes) = (SlotTotals::of(map, lineage)?, bytes);
        let pages = lineage.pages.iter().map(|it| (it.last, it.retained_bytes(&lineage.stream.settings)));
        let entries = lineage.sealed().filter_map(|id| map.entry(id));
        let entries = entries.map(|it| (it.partition.id, it.retained_bytes(&lineage.stream.settings)));
        let mut surplus = pages.chain(entries).take_while(|(_, size)| {
            left_bytes -= size;
            left_bytes >= limit
        });
        let slot = surplus.find_map(|(id, _)| totals.remove(id, limit))?;
        Some(format!(
            "{name} keeps {} times its retention.bytes, since slot {slot} is quiet and shares files with the others: give it \
             a retention.ms, delete that slot's old records, or limit the whole topic with `tidelog stream configure {name} \
             --retention-bytes SIZE`",
            bytes / limit
        ))
    };
    map.lineages().filter_map(warning).collect()
}

/// The open partitions that must roll before some of a stream's history can go.
pub(super) fn holding_back(survey: &Survey) -> BTreeSet<PartitionId> {
    let judged = limited(survey).filter_map(|lineage| judge(survey, lineage));
    judged.flat_map(|(due, _, needed)| Vec::from_iter(due.iter().flat_map(|it| needed.of(it.id)))).collect()
}

/// What is due, if anything is, and what must stay all the same.
fn judge(survey: &Survey, lineage: &Lineage) -> Option<(Vec<Due>, Grounds, Needed)> {
    let due = Some(due(survey, lineage)).filter(|it| !it.is_empty())?;
    let has_records =
        |it: &Partition| survey.loads.get(it.id).is_some_and(|load| load.next_offset > it.start);
    let heirs = survey.map.open_partitions(lineage.stream.id).filter(|it| survey.map.is_heir(it));
    let grounds = Grounds {
        settled_heirs: heirs.filter(|it| has_records(it)).map(|it| it.id).collect(),
        only_vacant: due.iter().filter(|it| it.is_only_vacant).map(|it| it.id).collect(),
    };
    let needed = Needed::on(&grounds, survey.map, lineage);
    Some((due, grounds, needed))
}

/// The oldest first.
fn due(survey: &Survey, lineage: &Lineage) -> Vec<Due> {
    let settings = &lineage.stream.settings;
    let Retention { age: max_age, bytes: max_bytes } = settings.retention;
    // Only a sealed partition has a stored size.
    let open = lineage.open().filter(|_| !settings.retains_stored_bytes);
    let open_bytes = open.filter_map(|id| survey.loads.get(id)).map(|load| load.total_bytes);
    let mut bytes = open_bytes.fold(survey.map.retained_bytes(lineage), u64::saturating_add);
    let (mut due, mut half_merges) = (Vec::<Due>::new(), BTreeSet::new());
    // Of those after the newest that may be the last.
    let (mut has_records, mut awaits_records) = (false, false);
    // A page or a partition goes whole, and so only if the stream would still be at its limit without it.
    let (map, stream) = (survey.map, lineage.stream.id);
    let pages = lineage
        .pages
        .iter()
        .map(|page| (page.last, map.last_seal_in(stream, page), page.bytes, page.retained_bytes(settings)));
    let entries = lineage.sealed().filter_map(|id| map.entry(id));
    let partitions = entries.map(|entry| {
        (entry.partition.id, map.last_seal(entry), entry.bytes(), entry.retained_bytes(settings))
    });
    let mut by_slot = max_bytes.filter(|max| bytes >= *max).and_then(|_| SlotTotals::of(map, lineage));
    for (id, seal, size, counted) in pages.chain(partitions).take(EXPIRIES_PER_TICK) {
        let age = survey.time.earliest - seal.at;
        // One that a fast clock has dated goes with the next, which was sealed after it, if it is due but for that date.
        let is_misdated = seal.at > survey.time.latest;
        let is_too_old =
            max_age.is_some_and(|max| map.steady_age(seal) >= max && (age >= max || is_misdated));
        let is_too_big = max_bytes.is_some_and(|max| {
            by_slot.as_mut().is_none_or(|totals| totals.remove(id, max).is_none())
                && bytes >= max.saturating_add(counted)
        });
        let is_surplus = is_too_old || is_too_big || is_vacant(map, lineage, id);
        if !is_surplus || age < survey.policy.linger && !is_misdated {
            break;
        }
        bytes = bytes.saturating_sub(counted);
        // A merge's parents go together, or the oldest partitions would not tile the hashes.
        if let Some(child) = merged_into(survey.map, id)
            && !half_merges.remove(&child)
        {
            half_merges.insert(child);
        }
        has_records |= size > 0;
        awaits_records |= size == 0 && has_the_last_keys(survey, lineage, id);
        let may_be_last = !is_misdated && half_merges.is_empty() && (has_records || !awaits_records);
        if may_be_last {
            (has_records, awaits_records) = (false, false);
        }
        due.push(Due { id, is_only_vacant: !is_too_old && !is_too_big, may_be_last });
    }
    while due.pop_if(|it| !it.may_be_last).is_some() {}
    due
}

/// Whether all the records of a partition, or of the page that ends with it, have been deleted on request.
fn is_vacant(map: &Map, lineage: &Lineage, id: PartitionId) -> bool {
    let in_page =
        || lineage.pages.iter().any(|it| it.last == id && map.is_page_vacant(lineage.stream.id, it));
    map.entry(id).map_or_else(in_page, |it| map.is_vacant(&it.partition))
}

/// Whether a restore would take some partition's keys from `id`, or from its page. If that has no records, nothing is gained by its going.
fn has_the_last_keys(survey: &Survey, lineage: &Lineage, id: PartitionId) -> bool {
    let map = survey.map;
    // A controller that has just taken office may have had no report.
    let has_keys = |child| {
        survey.loads.get(child).is_none_or(|it| it.leader.is_none() || it.key_table_fullness > 0.0)
            || has_slot_ends(map, child)
    };
    let needs_them = |child| map.entry(child).is_some_and(|it| !it.is_archived) && has_keys(child);
    if !map.archives_key_tables() {
        return false;
    }
    if let Some(entry) = map.entry(id) {
        return entry.partition.children.iter().copied().any(needs_them);
    }
    let page = lineage.pages.iter().find(|page| page.last == id);
    let has_parent_there = |child: &PartitionId| {
        map.entry(*child)
            .zip(page)
            .is_some_and(|(it, page)| it.partition.parents.iter().any(|id| page.has(*id)))
    };
    lineage.open().filter(has_parent_there).any(needs_them)
}

/// Whether a partition's table says where a topic's slots have got to. A restore needs that as it does keys.
pub(super) fn has_slot_ends(map: &Map, id: PartitionId) -> bool {
    let stream =
        map.entry(id).filter(|it| it.partition.start > 0).and_then(|it| map.stream(it.partition.stream));
    stream.is_some_and(|it| it.hash.slots().is_some())
}

/// The child of `parent`, if that has another parent which is still in the map.
fn merged_into(map: &Map, parent: PartitionId) -> Option<PartitionId> {
    let child = &map.entry(*map.entry(parent)?.partition.children.first()?)?.partition;
    child.parents.iter().any(|other| *other != parent && map.entry(*other).is_some()).then_some(child.id)
}
