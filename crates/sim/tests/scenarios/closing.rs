//! A restore closes the cluster that it has replaced, and nothing else does.

use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::{AdminChange, Bootstrap, Request, RestoreAs};
use tidelog_sim::{Answer, Service};

use crate::histories::back_up;
use crate::object_store::archiving;
use crate::script::*;

const CLOSED: &str = "a node closed for a restore";

fn cluster(nodes: usize) -> Scenario {
    archiving(nodes, 1).losing_records()
}

/// The restored cluster is switched off again, and the stage has the old one.
fn replace(s: &mut Stage) {
    s.restore_beside(3);
    s.return_to_the_original();
}

fn closed(world: &World) -> Vec<usize> {
    world.nodes().filter(|node| world.node(*node).is_some_and(|it| it.closed_by().is_some())).collect()
}

#[track_caller]
fn expect_closed(s: &mut Stage, nodes: &[usize]) {
    let are_closed = s.comes_true(secs(3), |world| closed(world) == nodes);
    s.expect(Promise::Saved, are_closed, format_args!("the nodes that are closed are {:?}", closed(s)));
}

#[track_caller]
fn expect_nothing_saved(s: &mut Stage, write: tidelog_sim::WriteId) {
    s.wait(secs(8));
    let is_saved = matches!(s.answer(write), Some(Answer::Saved(..)));
    s.expect(Promise::Saved, !is_saved, "a replaced cluster says saved");
}

fn reopen(s: &mut Stage, node: usize) {
    s.connect_operator(Some(node));
    s.demand(Request::Reopen);
}

#[test]
fn a_replaced_cluster_saves_nothing_until_it_is_reopened_and_then_archives_nothing() {
    cluster(3).reaches(CLOSED).play(|s| {
        s.save(Van(1));
        replace(s);
        expect_closed(s, &[0, 1, 2]);
        let write = s.send(Van(1));
        expect_nothing_saved(s, write);

        s.kill(2);
        reopen(s, 0);
        let partition = s.saved(write);
        s.start(2);
        s.wait(secs(3));
        expect_closed(s, &[]);
        let before = s.store_version();
        s.rolled(partition);
        s.wait(secs(10));
        s.expect(Promise::Saved, s.store_version() == before, "it has written to the store");
    });
}

#[test]
fn a_node_closes_with_no_metadata_group_and_no_peer() {
    cluster(3).play(|s| {
        s.save(Van(1));
        (1..3).for_each(|node| s.cut_power(node));
        replace(s);
        expect_closed(s, &[0]);
    });
}

#[test]
fn a_node_that_cannot_use_the_store_hears_of_the_restore_from_its_peers() {
    cluster(3).play(|s| {
        s.save(Van(1));
        (1..3).for_each(|node| s.hang_store_for(node));
        replace(s);
        expect_closed(s, &[0, 1, 2]);
    });
}

#[test]
fn a_closed_cluster_stays_so_through_a_loss_of_power_while_the_store_is_down() {
    cluster(3).play(|s| {
        s.save(Van(1));
        replace(s);
        expect_closed(s, &[0, 1, 2]);
        s.wait(secs(1));
        s.set_store(Service::DOWN);
        s.nodes().for_each(|node| s.cut_power(node));
        s.nodes().for_each(|node| s.start(node));
        let write = s.send(Van(1));
        expect_nothing_saved(s, write);
    });
}

/// Its producers have been waiting for it, and the store takes longer to answer than its groups take to go on.
#[test]
fn a_cluster_that_starts_after_its_restore_saves_nothing_before_it_has_looked() {
    Scenario::of(1, 1)
        .bootstrapped_by(1)
        .with_store()
        .with_stream(|it| it.replicas = 1)
        .losing_records()
        .play(|s| {
            s.save(Van(1));
            s.wait(secs(6));
            s.kill(0);
            replace(s);
            s.hold_store_requests("replaced/", ms(400));
            s.start(0);
            s.write_through(0);
            let write = s.send(Van(1));
            expect_nothing_saved(s, write);
        });
}

#[test]
fn a_store_that_hangs_holds_no_write_of_a_running_node_and_only_the_first_of_one_that_starts() {
    cluster(3).play(|s| {
        s.save(Van(1));
        s.nodes().for_each(|node| s.hang_store_for(node));
        s.kill(0);
        s.start(0);
        s.write_through(0);
        for limit in [ms(1500)].into_iter().chain([ms(200); 20]) {
            let write = s.send(Van(1));
            let is_answered = s.comes_true(limit, |world| world.answer(write).is_some());
            s.expect(Promise::Recovery, is_answered, "a write waits for the store");
            s.wait(ms(300));
        }
    });
}

#[test]
fn a_later_restore_closes_a_reopened_cluster_again() {
    cluster(3).play(|s| {
        s.save(Van(1));
        replace(s);
        expect_closed(s, &[0, 1, 2]);
        reopen(s, 0);
        expect_closed(s, &[]);
        s.replace_object("none", None);
        claim(s, 0, ClusterId(7), None, RestoreAs::Real);
        expect_closed(s, &[0, 1, 2]);
    });
}

/// Has a cluster that never starts claim the store for a restore. The store has every URL.
fn claim(s: &mut Stage, node: usize, cluster: ClusterId, url: Option<&str>, purpose: RestoreAs) -> bool {
    let url = url.or(s.map().store_url()).unwrap().to_owned();
    let ours = s.map().bootstrap().unwrap().clone();
    s.claim_through(node, Bootstrap { cluster, restore_from: Some(url), ..ours }, purpose).unwrap().is_ok()
}

/// `cluster` is restored from the store that `node` sees, and the operator has the old one go on all the same.
pub fn replace_and_reopen(s: &mut Stage, node: usize, cluster: ClusterId) {
    let has_claimed = claim(s, node, cluster, None, RestoreAs::Real);
    s.expect(Promise::Scenario, has_claimed, "the restore is refused");
    s.until("it has closed", |world| closed(world).contains(&node));
    reopen(s, node);
    s.until("it has reopened", |world| closed(world).is_empty());
}

#[test]
fn a_drill_is_refused_the_clusters_own_url_and_closes_nobody_under_another_name() {
    cluster(3).play(|s| {
        s.save(Van(1));
        s.wait(secs(6));
        s.replace_object("none", None);
        let has_claimed = claim(s, 0, ClusterId(7), None, RestoreAs::Drill);
        s.expect(Promise::Saved, !has_claimed, "a drill has taken the real cluster's store");
        let has_claimed = claim(s, 0, ClusterId(7), Some("sim://alias"), RestoreAs::Drill);
        s.expect(Promise::Scenario, has_claimed, "the drill is refused");
        s.until("it knows", |world| world.map().replaced_by().is_some());
        s.wait(secs(5));
        expect_closed(s, &[]);
        s.save(Van(1));
    });
}

#[test]
fn a_clone_that_takes_the_store_over_closes_nobody() {
    cluster(3).play(|s| {
        s.save(Van(1));
        let backups = back_up(s);
        s.replace_object("none", None);
        s.start_backup_beside(&backups);
        s.wait(secs(10));
        s.administer(AdminChange::TakeOverStore);
        s.wait(secs(15));
        expect_closed(s, &[]);
        s.return_to_the_original();
        s.until("it knows", |world| world.map().replaced_by().is_some());
        expect_closed(s, &[]);
        s.save(Van(1));
    });
}
