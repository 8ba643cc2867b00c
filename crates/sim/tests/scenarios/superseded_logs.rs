//! Voters return with their logs of a history that the cluster has given up.

use tidelog_node::Gist;
use tidelog_protocol::LogId;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::WriteId;
use tidelog_storage::MemoryDisk;

use crate::histories::{back_up, expect_readable, next_place, put_back};
use crate::object_store::expect_problem;
use crate::script::*;

const KEPT: &str = "made-since";

/// Goes on from a backup, and gives the folders of the history that is left, whose logs would win any election.
fn leave_a_longer_history(s: &mut Stage) -> Vec<MemoryDisk> {
    let backups = back_up(s);
    for _ in 0..4 {
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(3));
    }
    (0..10).for_each(|n| s.create(&format!("lost-{n}")));
    let later = back_up(s);
    put_back(s, &backups, Restoration::DeclaredBlocks);
    s.give_up(0).unwrap().unwrap();
    s.create(KEPT);
    later
}

fn save_since(s: &mut Stage) -> WriteId {
    s.write_through(2);
    let write = s.send(Van(1));
    s.saved(write);
    s.wait(secs(5));
    write
}

#[track_caller]
fn expect_the_present_history(s: &mut Stage) {
    s.wait(secs(10));
    s.until_healthy();
    let has_it = s.nodes().all(|node| s.map_on(node).unwrap().stream_named(KEPT).is_some());
    s.expect(Promise::Saved, has_it, "the cluster has gone back to the history that was given up");
    next_place(s);
}

#[test]
fn voters_that_return_with_longer_logs_of_the_history_that_is_left_do_not_lead() {
    for count in [1, 2] {
        Scenario::of(3, 1).losing_records().variant(format!("{count}")).on_seeds(10).play(|s| {
            let later = leave_a_longer_history(s);
            let write = save_since(s);
            (0..count).for_each(|node| s.kill(node));
            s.cut(&Vec::from_iter((0..count).map(Host::Node)), &[Host::Node(2)]);
            (0..count).for_each(|node| s.restore(node, &later[node], Restoration::Files));
            (0..count).for_each(|node| s.start(node));
            s.wait(secs(7));
            s.calm();
            expect_the_present_history(s);
            expect_readable(s, write);
        });
    }
}

/// The others' word on their logs is late. Once the map has its run, nothing but its log shows that its folder is old.
#[test]
fn a_superseded_log_stays_closed_though_its_node_has_registered_and_restarted() {
    Scenario::of(3, 1).losing_records().reaches("a voter forgot a superseded log").play(|s| {
        let later = leave_a_longer_history(s);
        save_since(s);
        let id = s.id_of(0).unwrap();
        let run = |world: &World| world.map_on(1).unwrap().node(id).unwrap().boots().next();
        let run_before = run(s);
        s.kill(0);
        let words = s.hold(Mail::about(|gist| matches!(gist, Gist::Other)).to(0));
        s.restore(0, &later[0], Restoration::Rebooted);
        s.start(0);
        let has_registered = s.comes_true(secs(20), |world| run(world) != run_before);
        s.expect(Promise::Scenario, has_registered, "it does not register");
        s.wait(secs(1));
        s.kill(0);
        s.lift(words);
        s.start(0);
        expect_the_present_history(s);
    });
}

/// The first two voters return with superseded logs, and get the present map from the fourth node. The third voter is down.
fn return_while_the_present_log_is_away(s: &mut Stage) -> Vec<MemoryDisk> {
    let later = leave_a_longer_history(s);
    save_since(s);
    (0..3).for_each(|node| s.kill(node));
    (0..2).for_each(|node| s.restore(node, &later[node], Restoration::Rebooted));
    (0..2).for_each(|node| s.start(node));
    s.wait(secs(15));
    later
}

#[test]
fn superseded_logs_wait_for_a_voter_that_may_have_the_present_one() {
    Scenario::of(4, 1).losing_records().play(|s| {
        return_while_the_present_log_is_away(s);
        s.expect(Promise::Agreement, s.leader_of(METADATA).is_none(), "a superseded log leads");
        let waits = s.node(0).unwrap().waits().groups;
        let awaited = waits.iter().filter(|it| it.log == METADATA).flat_map(|it| &it.silent);
        let awaited = Vec::from_iter(awaited.map(|it| it.id));
        s.expect(Promise::Recovery, s.nodes_of(&awaited) == [2], format_args!("it waits for {waits:?}"));
        s.start(2);
        expect_the_present_history(s);
    });
}

#[test]
fn superseded_logs_go_on_once_the_only_other_voter_is_given_up() {
    Scenario::of(4, 1).losing_records().play(|s| {
        return_while_the_present_log_is_away(s);
        s.give_up(2).unwrap().unwrap();
        s.wait(secs(10));
        next_place(s);
    });
}

/// `status` advises this at a halt.
#[test]
fn a_halt_on_superseded_logs_ends_when_a_voter_gets_its_present_folder() {
    Scenario::of(4, 1).losing_records().play(|s| {
        let later = return_while_the_present_log_is_away(s);
        let present = s.back_up(2);
        s.restore(2, &later[2], Restoration::Rebooted);
        s.start(2);
        s.wait(secs(10));
        expect_problem(s, "the controller changes nothing");
        s.restore(2, &present, Restoration::Rebooted);
        s.start(2);
        expect_the_present_history(s);
    });
}

/// Nobody has chosen between the two histories yet, so its logs are not superseded.
#[test]
fn a_node_that_votes_only_in_a_forked_history_leads_no_group_of_this_one() {
    Scenario::of(4, 1).losing_records().on_seeds(20).play(|s| {
        let backups = back_up(s);
        s.administer(AdminChange::Drain(s.address_of(2)));
        let late = s.id_of(3).unwrap();
        let votes =
            s.comes_true(secs(60), |it| it.map().coordinator_shards().iter().all(|it| it.contains(&late)));
        s.expect(Promise::Scenario, votes, "the fourth node gets no votes");
        for _ in 0..3 {
            s.nodes().for_each(|node| s.kill(node));
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(3));
        }
        s.write_off_since(tidelog_protocol::Instant(0));
        s.nodes().for_each(|node| s.cut_power(node));
        (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::Files));
        (0..3).for_each(|node| s.start(node));
        s.wait(secs(4));
        s.start(3);
        let shards = 0..s.map().coordinator_shards().len() as u32;
        let logs = Vec::from_iter(shards.map(LogId::CoordinatorShard).chain([METADATA]));
        let leads = s.comes_true(secs(4), |it| logs.iter().any(|log| it.leader_of(*log) == Some(3)));
        s.expect(Promise::Agreement, !leads, "a log of the other history leads");
    });
}

/// Their logs have applied nothing of the history that is left, so they do not look superseded.
#[test]
fn folders_from_between_an_election_and_its_commit_stop_no_sound_voter() {
    Scenario::of(3, 1).losing_records().on_seeds(10).play(|s| {
        let backups = back_up(s);
        let commits = s.hold(appends(METADATA));
        for _ in 0..6 {
            s.nodes().for_each(|node| s.kill(node));
            (0..2).for_each(|node| s.start(node));
            s.wait(secs(3));
        }
        let later = [0, 1].map(|node| s.back_up(node));
        s.nodes().for_each(|node| s.kill(node));
        s.release(commits);
        put_back(s, &backups, Restoration::DeclaredBlocks);
        s.give_up(0).unwrap().unwrap();
        s.create(KEPT);
        save_since(s);
        (0..2).for_each(|node| s.kill(node));
        (0..2).for_each(|node| s.restore(node, &later[node], Restoration::Rebooted));
        (0..2).for_each(|node| s.start(node));
        expect_the_present_history(s);
    });
}
