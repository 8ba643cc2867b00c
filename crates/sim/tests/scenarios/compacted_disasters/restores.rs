//! A compacted topic is restored from the store, or salvaged, at any step of a round.

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Compaction, PartitionId};
use tidelog_storage::{Disk, FileName};

use super::{OFF, end, sealed, written};
use crate::compaction::{TOPIC, Topic, cluster};
use crate::heirs::{expect_outcome, numbered};
use crate::lost_tables::{restore, without_pages};
use crate::script::*;

/// Runs until the newest catalogue names the first partition's next generation, and does not call it archived.
fn catalogue_a_round(s: &mut Stage, topic: &Topic) -> (PartitionId, String) {
    let first = topic.sealed(s)[0];
    topic.configure(s, |it| it.added.compaction.is_on = true);
    s.until("a catalogue has the round", |it| {
        it.catalogued_map().is_some_and(|it| it.generation(first).is_some())
    });
    (first, s.object_of(first).unwrap())
}

#[test]
fn a_restore_that_lacks_a_new_generations_object_lists_it_and_takes_it_once_it_comes() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        let (first, name) = catalogue_a_round(s, &topic);
        let (whole, bytes) = (end(s, first), s.copy_store()[&name].to_vec());
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside_with(3, |new| _ = new.replace_object(&name, None));
        let is_listed = s.restored().unwrap().losses.iter().any(|it| it.stream == TOPIC && it.from == 0);
        s.expect(Promise::Saved, is_listed && end(s, first) == whole, "it is emptied, or is not listed");
        s.replace_object(&name, Some(bytes));
        s.wait(secs(5));
        let topic = Topic::go_on(s, topic.log.fork());
        topic.log.set_paused(true);
        let (scanned, live) = (topic.scan(s, secs(3)), topic.log.live_values().len());
        s.expect(Promise::Saved, scanned >= Some(live), format_args!("a scan has {scanned:?} of {live}"));
    });
}

#[test]
fn retention_goes_on_after_a_restore_whose_metadata_log_is_shorter_than_the_old_one() {
    cluster(3).with_store().losing_records().play(|s| {
        let topic = written(s, 2);
        (0..400).for_each(|more| topic.configure(s, |it| it.roll_bytes = (1 << 30) + more));
        let (first, _) = catalogue_a_round(s, &topic);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside_with(3, |_| {});
        topic.configure(s, |it| it.retention.age = Some(secs(1)));
        let expires = s.comes_true(secs(20), |it| matches!(it.map().standing(first), Standing::Gone));
        s.expect(Promise::Recovery, expires, "the compacted partition is kept");
    });
}

/// Such an object has no table, so a restore takes a key's numbers from its records.
#[test]
fn a_restore_has_the_numbers_of_records_that_compaction_has_dropped_from_an_object_of_release_0_2() {
    without_pages(crate::lost_tables::of_the_last_release("released-topic")).play(|s| {
        crate::migration::migrate(s);
        s.until_healthy();
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.added.compaction.is_on = true;
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is compacted", |it| it.catalogued_map().is_some_and(|it| it.generation(P1).is_some()));
        restore(s);
        expect_outcome(s, numbered(1, 0), "repeat");
    });
}

/// Either the holders have yet to put their drafts in place, or only a node that holds nothing has heard of the commit.
#[test]
fn a_cluster_without_a_store_is_salvaged_whole_at_any_step_of_a_round() {
    for holders_know in [true, false] {
        cluster(5).variant(format!("the holders know: {holders_know}")).losing_records().play(|s| {
            let topic = Topic::start(s, Compaction { segment_age: secs(600), ..OFF });
            s.wait(secs(2));
            topic.log.set_paused(true);
            s.wait(ms(500));
            let first = topic.open(s)[0];
            s.administer(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(first)));
            let (holders, whole) = (s.nodes_of(&sealed(s, first).replicas), end(s, first));
            topic.configure(s, |it| it.added.compaction.is_on = true);
            let has_draft =
                |it: &World, node: &usize| matches!(it.drafts_on(*node)[..], [FileName::Compacted(..)]);
            s.until("all have copied it", |it| holders.iter().all(|node| has_draft(it, node)));
            let before = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            s.until("it is committed", |it| it.map().generation(first).is_some());
            s.wait(secs(1));
            for node in holders {
                let (disk, file) = (s.back_up(node), FileName::Sealed(first));
                let checksum = s.map().generation(first).unwrap().checksum;
                disk.rename(file, FileName::Compacted(first, checksum)).unwrap();
                disk.write(file, 0, &before[node].read(file, 0, usize::MAX).unwrap()).unwrap();
                disk.sync(file).and_then(|()| disk.sync_folder()).unwrap();
                s.restore(node, if holders_know { &disk } else { &before[node] }, Restoration::InPlace);
            }
            s.nodes().for_each(|node| s.cut_power(node));
            let failure = s.nodes().find_map(|node| s.salvage(node).err());
            s.expect(Promise::Recovery, failure.is_none(), format_args!("{failure:?}"));
            s.restore_beside(3);
            let is_kept = s.map().generation(first).is_some() && end(s, first) == whole;
            s.expect(Promise::Saved, is_kept, format_args!("it ends at {} of {whole}", end(s, first)));
        });
    }
}
