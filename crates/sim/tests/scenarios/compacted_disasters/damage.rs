//! Every copy of a compacted topic's file, or its object, is damaged.

use std::ops::Range;

use tidelog_protocol::wire::{Act, AdminChange, Consent, OldCommits};
use tidelog_protocol::{Compaction, PartitionId};
use tidelog_storage::{Disk, FileName, Layout};

use super::{OFF, RESCUED, compact, end, expect_all_rescued, keep_what_is_left, roll_all, sealed, written};
use crate::compaction::{TOPIC, Topic, cluster};
use crate::object_store::expect_problem;
use crate::script::*;

/// Gives a place in a partition's file.
type Aim = fn(PartitionId, &[u8]) -> usize;

/// Damages a compacted file on every node, at the place that is given. Also says where its partition ends.
fn damage_a_file(s: &mut Stage, place: Aim) -> (Topic, PartitionId, u64) {
    let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
    s.wait(secs(10));
    topic.log.set_paused(true);
    s.wait(secs(1));
    roll_all(s, &topic);
    compact(s, &topic);
    s.wait(secs(1));
    let id = topic.sealed(s)[0];
    let whole = end(s, id);
    s.allow_damage();
    s.nodes().for_each(|node| s.stop(node));
    for node in s.nodes() {
        let disk = s.back_up(node);
        disk.tamper(FileName::Sealed(id), |file| {
            let at = place(id, file);
            file[at..at + 8].fill(0)
        });
        s.restore(node, &disk, Restoration::InPlace);
    }
    s.nodes().for_each(|node| s.start(node));
    s.wait(secs(15));
    (topic, id, whole)
}

/// Does that, demands that a forced seal keeps a start of the file, and says whether that is all of it.
#[track_caller]
fn keep_a_damaged_file(s: &mut Stage, place: Aim) -> (Topic, PartitionId, bool) {
    let (topic, id, whole) = damage_a_file(s, place);
    keep_what_is_left(s, &[id]);
    let (kept, set_aside) = (end(s, id), s.back_up(0).size(FileName::SetAside(id)).unwrap());
    let is_right = kept > 0 && (kept < whole) == (set_aside > 0);
    s.expect(
        Promise::Saved,
        is_right,
        format_args!("it keeps {kept} of {whole}, and {set_aside} bytes aside"),
    );
    (topic, id, kept == whole)
}

#[test]
fn a_damaged_compacted_file_keeps_its_start_and_sets_the_rest_aside() {
    cluster(3).losing_records().reaches(RESCUED).play(|s| {
        let (.., is_whole) = keep_a_damaged_file(s, |id, file| {
            let chunk = middle_chunk(id, file);
            chunk.start.midpoint(chunk.end)
        });
        s.expect(Promise::Saved, !is_whole, "a damaged record is kept");
    });
}

/// A chunk ends with a copy of its table.
#[test]
fn a_compacted_file_that_is_damaged_only_between_its_records_is_mended_unasked() {
    cluster(3).reaches("archive: file repaired").play(|s| {
        let (topic, ..) = damage_a_file(s, |id, file| middle_chunk(id, file).end - 8);
        let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
        s.expect(Promise::Saved, scanned >= Some(live), "records are lost");
    });
}

fn middle_chunk(id: PartitionId, file: &[u8]) -> Range<usize> {
    let layout = Layout::parse(id, file).unwrap();
    let span = layout.chunk_span(layout.chunks_from(0).end / 2);
    span.start as usize..span.end as usize
}

fn footers_place(file: &[u8]) -> usize {
    let trailer = file.len() - 16;
    trailer - u32::from_le_bytes(file[trailer..][..4].try_into().unwrap()) as usize
}

#[test]
fn a_compacted_file_whose_footer_or_tables_are_damaged_keeps_every_record() {
    type Case = (&'static str, Aim, bool);
    let cases: [Case; 3] = [
        ("its footer", |_, file| file.len() - 40, true),
        ("its keys", |_, file| footers_place(file) - 8, false),
        ("both", |_, file| footers_place(file) - 4, false),
    ];
    for (name, place, keeps_keys) in cases {
        cluster(3).variant(name.into()).losing_records().reaches(RESCUED).play(|s| {
            let (topic, id, is_whole) = keep_a_damaged_file(s, place);
            let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
            s.expect(Promise::Saved, is_whole && scanned >= Some(live), "records are lost");
            let file = s.back_up(0).read(FileName::Sealed(id), 0, usize::MAX).unwrap();
            let has_keys = Layout::parse(id, &file).unwrap().key_spans().next().is_some();
            s.expect(Promise::Resent, has_keys == keeps_keys, format_args!("it has keys: {has_keys}"));
        });
    }
}

#[test]
fn an_heir_does_not_take_a_lost_key_table_for_an_empty_one() {
    cluster(3).losing_records().play(|s| {
        let (_, id, _) = keep_a_damaged_file(s, |_, file| footers_place(file) - 8);
        let child = sealed(s, id).children[0];
        s.nodes().for_each(|node| s.cut_power(node));
        s.salvage(0).unwrap();
        s.restore_beside_with(3, |new| {
            let of_child = new.objects_in(&format!("data/{:020}", child.0));
            of_child.iter().for_each(|name| _ = new.replace_object(name, None));
        });
        for (ancestor, words) in [(child, "missing or damaged"), (id, "table of them was damaged")] {
            s.wait(secs(8));
            let problems = s.problems().unwrap();
            s.expect(
                Promise::Resent,
                problems.iter().any(|it| it.contains(words)),
                format_args!("{problems:?}"),
            );
            let consent = Consent { act: Act::WaiveKeys, lost: Default::default(), partitions: None };
            s.administer(AdminChange::ForceSealAsAgreed(
                TOPIC.into(),
                ancestor,
                Box::new(consent),
                OldCommits::Keep,
            ));
        }
        s.wait(secs(8));
        let waits = s.problems().unwrap().iter().any(|it| it.contains("takes no writes"));
        s.expect(Promise::Recovery, !waits, "the heir still waits");
    });
}

/// Damages a released object that only compaction then reads, and demands that `status` names it for as long as it is so.
/// Gives its partition and its true bytes.
#[track_caller]
fn damage_an_object(s: &mut Stage, place: Aim) -> (Topic, PartitionId, Vec<u8>) {
    let topic = written(s, 1);
    let id = topic.sealed(s)[0];
    s.until("it is released", |it| it.is_released(id));
    let name = s.object_of(id).unwrap();
    let whole = s.replace_object(&name, None);
    let mut damaged = whole.clone();
    damaged[place(id, &whole)] ^= 1;
    s.replace_object(&name, Some(damaged));
    topic.configure(s, |it| it.added.compaction.is_on = true);
    expect_problem(s, &name);
    topic.configure(s, |it| it.added.compaction.is_on = false);
    s.wait(secs(10));
    expect_problem(s, &name);
    (topic, id, whole)
}

fn in_the_key_table(id: PartitionId, object: &[u8]) -> usize {
    Layout::parse(id, object).unwrap().key_spans().next().unwrap().start as usize
}

#[test]
fn a_damaged_object_that_only_compaction_reads_is_named_until_it_is_put_back() {
    let cases: [(_, Aim); 2] =
        [("a chunk", |id, object| middle_chunk(id, object).end - 1), ("its keys", in_the_key_table)];
    for (name, place) in cases {
        cluster(3).with_store().variant(name.into()).play(|s| {
            let (topic, id, whole) = damage_an_object(s, place);
            let name = s.object_of(id).unwrap();
            s.replace_object(&name, Some(whole));
            s.until_healthy();
            compact(s, &topic);
        });
    }
}

#[test]
fn a_released_partition_whose_key_table_is_damaged_keeps_every_record_and_is_compacted_again() {
    cluster(3).with_store().losing_records().reaches(RESCUED).play(|s| {
        let (topic, id, _) = damage_an_object(s, in_the_key_table);
        let (range, whole) = (sealed(s, id).range, end(s, id));
        topic.configure(s, |it| it.added.compaction.is_on = true);
        expect_all_rescued(s, &topic, &[(id, whole)]);
        s.until("it is compacted", |it| it.map().clean_below(topic.id).unwrap().lowest(range) >= whole);
    });
}
