//! Deleting old history: whole sealed partitions, in the order in which they were sealed.
//!
//! A partition's age counts from its seal, by the nodes' common [clock](super::clock) and by the
//! [steady time](super::ageing), whichever makes it less. Records therefore live somewhat longer than was asked, and never
//! shorter because clocks are wrong.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::{PartitionId, Retention};

use super::survey::Survey;
use crate::map::Lineage;
use crate::{Change, Map};

/// The most partitions of one stream that go in one tick.
const EXPIRIES_PER_TICK: usize = 1024;

pub(super) fn changes(survey: &Survey) -> Vec<Change> {
    let limited = survey.map.lineages().filter(|it| {
        it.stream.settings.retention != Retention::default()
            || !it.stream.settings.added.slot_starts.is_empty()
    });
    limited
        .filter(|it| !survey.map.keeps_records_for_a_read(it.stream.id))
        .filter_map(|lineage| {
            let through = newest_expired(survey, lineage)?;
            tracing::info!(stream = lineage.stream.name, %through, "deleting history that is past retention");
            let (stream, retention) = (lineage.stream.id, lineage.stream.settings.retention);
            Some(Change::ExpireUnder { stream, through, retention })
        })
        .collect()
}

fn newest_expired(survey: &Survey, lineage: &Lineage) -> Option<PartitionId> {
    let Retention { age: max_age, bytes: max_bytes } = lineage.stream.settings.retention;
    let open_bytes = lineage.open().filter_map(|id| survey.loads.get(id)).map(|load| load.total_bytes);
    let mut bytes = open_bytes.fold(lineage.sealed_bytes, u64::saturating_add);
    let (mut newest, mut half_merges) = (None, BTreeSet::new());
    // Of those after the newest.
    let (mut has_records, mut awaits_records) = (false, false);
    // A page or a partition goes whole, and so only if the stream would still be at its limit without it.
    let pages = lineage.pages.iter().map(|page| (page.last, page.last_sealed_at, page.bytes));
    let entries = lineage.sealed().filter_map(|id| survey.map.entry(id));
    let partitions = entries.map(|entry| (entry.partition.id, entry.sealed_at, entry.bytes()));
    for (id, sealed_at, size) in pages.chain(partitions).take(EXPIRIES_PER_TICK) {
        let age = survey.time.earliest - sealed_at;
        let is_too_big = max_bytes.is_some_and(|max| bytes >= max.saturating_add(size));
        let is_surplus = max_age.is_some_and(|max| age.min(steady_age(survey.map, id)) >= max) || is_too_big;
        let is_surplus = is_surplus || is_vacant(survey.map, lineage, id);
        bytes = bytes.saturating_sub(size);
        // One that a fast clock has dated goes with the next, which was sealed after it.
        let is_misdated = sealed_at > survey.time.latest;
        // A merge's parents go together, or the oldest partitions would not tile the hashes.
        if let Some(child) = merged_into(survey.map, id)
            && !half_merges.remove(&child)
        {
            half_merges.insert(child);
        }
        has_records |= size > 0;
        awaits_records |= size == 0 && has_the_last_keys(survey, lineage, id);
        if is_surplus && age >= survey.policy.linger {
            if half_merges.is_empty() && (has_records || !awaits_records) {
                (newest, has_records, awaits_records) = (Some(id), false, false);
            }
        } else if !is_misdated {
            break;
        }
    }
    newest
}

/// Whether all the records of a partition, or of the page that ends with it, have been deleted on request.
fn is_vacant(map: &Map, lineage: &Lineage, id: PartitionId) -> bool {
    let stream = lineage.stream.id;
    match map.entry(id).map(|entry| &entry.partition) {
        Some(it) => it.ending.is_some_and(|end| map.is_vacant(stream, it.range, end.offset)),
        None => {
            let mut pages = lineage.pages.iter().filter(|page| page.last == id);
            pages.any(|page| page.ends.iter().all(|(run, end)| map.is_vacant(stream, run, *end)))
        }
    }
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

/// Below the version that counts it, the time of day has to do.
fn steady_age(map: &Map, id: PartitionId) -> Duration {
    match map.steady_time().zip(map.steady_date(id)) {
        Some((now, sealed_at)) => now - sealed_at,
        None if map.has_safeguards() => Duration::ZERO,
        None => Duration::MAX,
    }
}

/// The child of `parent`, if that has another parent which is still in the map.
fn merged_into(map: &Map, parent: PartitionId) -> Option<PartitionId> {
    let child = &map.entry(*map.entry(parent)?.partition.children.first()?)?.partition;
    child.parents.iter().any(|other| *other != parent && map.entry(*other).is_some()).then_some(child.id)
}
