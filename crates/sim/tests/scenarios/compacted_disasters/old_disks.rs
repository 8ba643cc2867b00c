//! A holder comes back with what it had before a round.

use tidelog_protocol::Compaction;
use tidelog_protocol::wire::{Act, AdminChange, Reshard};

use super::{OFF, roll_all, written};
use crate::compaction::{TOPIC, Topic, cluster};
use crate::forced_seals::expect_set_aside;
use crate::script::*;

#[test]
fn a_lost_holder_sets_aside_the_tail_of_a_partition_that_was_cut_and_then_compacted() {
    let scenario = Scenario::of(7, 1).with_slots(1).losing_records();
    scenario.with_stream(|it| it.added.compaction = Compaction { segment_age: secs(600), ..OFF }).play(|s| {
        let [a, b, c] = crate::forced_seals::members(s);
        s.write_through(a);
        (0..2).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(2));
        s.cut_power(c);
        (0..3).for_each(|_| _ = s.save(Van(2)));
        s.rolled(P1);
        s.wait(secs(4));
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.start(c);
        s.wait(secs(14));
        s.allow_forks();
        s.administer(crate::starts::agreed(P1, Act::KeepTo(2), &[a, b]));
        let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        settings.added.compaction.is_on = true;
        s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
        s.until("it is compacted", |it| it.map().generation(P1).is_some());
        [a, b].into_iter().for_each(|node| s.start(node));
        s.wait(secs(5));
        s.nodes().for_each(|node| expect_set_aside(s, node, P1, if [a, b].contains(&node) { 3 } else { 0 }));
    });
}

/// A round could not change such a partition's ending, by which an old disk would know that its file is outdated.
#[test]
fn an_old_disk_comes_to_have_the_same_file_of_an_empty_partition_as_the_others() {
    cluster(3).play(|s| {
        let topic = Topic::start(s, OFF);
        topic.log.set_paused(true);
        (0..10).for_each(|_| roll_all(s, &topic));
        s.wait(secs(5));
        let backup = s.back_up(2);
        topic.configure(s, |it| it.added.compaction.is_on = true);
        (0..10).for_each(|_| roll_all(s, &topic));
        s.wait(secs(10));
        s.restore(2, &backup, Restoration::Rebooted);
        s.start(2);
        s.wait(secs(15));
        let trouble = s.any_file_trouble();
        s.expect(Promise::Recovery, trouble.is_none(), format_args!("{trouble:?}"));
    });
}

#[test]
fn a_file_that_is_made_after_its_parent_was_absorbed_is_the_same_as_the_others() {
    cluster(3).play(make_a_file_late);
}

fn make_a_file_late(s: &mut Stage) {
    let topic = written(s, 2);
    let late = (s.leader(METADATA) + 1) % 3;
    // It is empty, and too young to be absorbed. So no round rewrites it.
    let child = topic.open(s)[0];
    s.change(AdminChange::Reshard(TOPIC.into(), Reshard::Roll(child)));
    s.until("it hears of the roll", |it| it.node(late).unwrap().map().intents().len() > 0);
    let news = s.hold(raft(METADATA).or(map_news()).to(late));
    s.until("it is sealed", |it| topic.sealed(it).contains(&child));
    s.wait(ms(200));
    let backup = s.back_up(late);
    s.lift(news);
    s.finalized(child);
    topic.configure(s, |it| it.added.compaction.is_on = true);
    s.until("its parent is absorbed", |it| topic.sealed(it).len() == 3);
    s.restore(late, &backup, Restoration::Rebooted);
    s.start(late);
    s.wait(secs(15));
    let trouble = s.any_file_trouble();
    s.expect(Promise::Recovery, trouble.is_none(), format_args!("{trouble:?}"));
}

/// Release 0.3 has got that far, up to the start of the late node.
#[test]
#[should_panic(expected = "have different files")]
fn known_issue_footers_of_release_0_3s_partitions_can_name_different_parents() {
    cluster(0).on_sample("file-yet-to-be-made-4").losing_records().play(|s| {
        crate::migration::migrate(s);
        s.wait(secs(15));
        let trouble = s.any_file_trouble();
        s.expect(Promise::Recovery, trouble.is_none(), format_args!("{trouble:?}"));
    });
}
