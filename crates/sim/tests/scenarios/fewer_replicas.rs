//! A stream goes down to one replica while a copy is bad: `journal/bugs/the-last-copy-was-chosen-unseen.md`.

use tidelog_control::Standing;
use tidelog_protocol::StreamSettings;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Damage;
use tidelog_storage::FileName;

use crate::script::*;

fn holders(world: &World) -> Vec<usize> {
    let Standing::Sealed(partition) = world.map().standing(P1) else { return Vec::new() };
    partition.replicas.iter().filter_map(|id| world.node_of(*id)).collect()
}

/// Seals a file, which the scrubbers then leave alone. Gives the holder that is the first choice to keep it.
fn seal(s: &mut Stage) -> usize {
    (0..12).for_each(|_| s.save_everywhere());
    s.rolled(P1);
    s.finalized(P1);
    s.wait(secs(2));
    s.until_healthy();
    holders(s)[0]
}

fn keep_one_copy(s: &mut Stage) {
    let settings = StreamSettings { replicas: 1, ..StreamSettings::default() };
    s.administer(AdminChange::ConfigureStream(STREAM.into(), settings));
    s.until("one holder is left", |world| holders(world).len() == 1);
}

fn seldom_scrubbed() -> Scenario {
    Scenario::of(3, 1).with_nodes(|config| config.archive.scrub_rest = secs(3600))
}

#[test]
fn a_copy_is_read_through_before_it_becomes_the_last() {
    seldom_scrubbed().play(|s| {
        let first = seal(s);
        s.damage(first, Some(FileName::Sealed(P1)), Damage::Garble);
        keep_one_copy(s);
    });
}

/// The lower count rolls the partition, whose replicas go on for a while before they make their files.
#[test]
fn an_open_partitions_copy_is_read_through_before_it_becomes_the_last() {
    for node in 0..3 {
        seldom_scrubbed().variant(format!("n{node}")).play(|s| {
            (0..48).for_each(|_| s.save_everywhere());
            s.wait(secs(2));
            s.damage(node, Some(FileName::Segment(P1)), Damage::Garble);
            keep_one_copy(s);
            let is_made = s.replicas_of(P1.into()).count() == 0;
            s.expect(Promise::Saved, is_made, "the others were dropped before the last copy was made");
        });
    }
}

#[test]
fn the_last_copy_is_not_left_to_a_node_that_has_just_died() {
    seldom_scrubbed().play(|s| {
        let first = seal(s);
        let leader = s.leader(METADATA);
        s.assume(first != leader);
        s.kill(first);
        keep_one_copy(s);
        s.expect(Promise::Saved, holders(s) != [first], "only the dead node has the file");
    });
}

/// Five replicas cannot outlive the first machine, and three can.
#[test]
fn a_cluster_is_not_healthy_while_a_partition_has_more_replicas_than_its_stream_wants() {
    let scenario = Scenario::of(5, 1).on_machines(&[0, 1, 2, 0, 0]).with_stream(|it| it.replicas = 5);
    scenario.with_nodes(|it| it.control.rest = secs(5)).play(|s| {
        s.rolled(P1);
        s.save_everywhere();
        s.administer(AdminChange::ConfigureStream(STREAM.into(), StreamSettings::default()));
        s.until_healthy();
        [0, 3, 4].into_iter().for_each(|node| s.kill(node));
        let write = s.send(Van(1));
        let is_saved = s.comes_true(secs(5), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_saved, "a healthy cluster could not spare a machine");
    });
}
