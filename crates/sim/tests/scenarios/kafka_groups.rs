//! Kafka groups whose coordinator or members fail. All the while, no acknowledged commit may go back or be made twice.

use tidelog_control::COORDINATOR_SHARDS;
use tidelog_protocol::LogId;
use tidelog_protocol::wire::kafka_group::{Action, Answer, Committed, Error, Hold, Rights, TopicOffsets};
use tidelog_protocol::wire::{AdminChange, GroupRequest, GroupResponse, Request, Response};
use tidelog_sim::{
    Host, KAFKA_GROUP, KafkaProtocol, Promise, READINGS, Restoration, Service, World, ms, secs,
};

use crate::histories::{back_up, put_back};
use crate::script::{STREAM, Scenario, Stage, group_calls};

fn request(action: Action) -> GroupRequest {
    GroupRequest::Kafka(KAFKA_GROUP.into(), Rights::All, action.into())
}

fn shard() -> LogId {
    LogId::CoordinatorShard(request(Action::Describe).shard(COORDINATOR_SHARDS))
}

fn ask(world: &mut World, action: Action) -> Result<Answer, Error> {
    match world.ask(Request::Group(request(action))) {
        Ok(Ok(Response::Group(GroupResponse::Kafka(answer)))) => answer,
        other => panic!("{other:?}"),
    }
}

/// Runs until the members have all the slots between them, and have committed in them.
#[track_caller]
fn settle(s: &mut Stage) {
    s.until("the group is stable", |world| world.kafka_group_lag().is_none());
    s.wait(ms(300));
}

fn start(s: &mut Stage, members: usize, is_static: bool) {
    start_in(s, KafkaProtocol::Classic, members, is_static);
}

fn start_in(s: &mut Stage, protocol: KafkaProtocol, members: usize, is_static: bool) {
    if s.map().stream_named(READINGS).is_none() {
        s.create_members_topic(3).unwrap();
    }
    (0..members).for_each(|_| _ = s.add_kafka_member(protocol, is_static));
    settle(s);
}

/// The new coordinator carries on with the rebalance, whichever step it had got to.
#[test]
fn a_coordinator_is_killed_while_twenty_kafka_members_rebalance() {
    for delay in [0, 10, 30, 60, 100, 150, 200, 250, 300, 400] {
        Scenario::of(3, 1).with_gateways().variant(format!("after {delay} ms")).play(|s| {
            start(s, 19, false);
            let coordinator = s.leader(shard());
            s.add_kafka_member(KafkaProtocol::Classic, false);
            s.wait(ms(delay));
            s.cut_power(coordinator);
            let is_stable = s.comes_true(secs(5), |world| world.kafka_group_lag().is_none());
            s.expect(Promise::Recovery, is_stable, "the rebalance has not ended");
            s.wait(ms(300));
        });
    }
}

#[test]
fn a_stable_kafka_group_keeps_its_generation_when_every_node_restarts() {
    Scenario::of(3, 1).with_gateways().play(|s| {
        start(s, 3, false);
        let generation = s.kafka_generation(Host::App(0));
        s.nodes().for_each(|node| s.cut_power(node));
        s.wait(secs(10));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(10));
        s.expect(
            Promise::Recovery,
            s.kafka_generation(Host::App(0)) == generation,
            "the group has rebalanced",
        );
    });
}

/// A gateway cannot go to another node, as a native client does.
#[test]
fn a_gateways_node_is_a_voter_that_cannot_reach_the_coordinator() {
    Scenario::of(3, 1).with_gateways().on_seeds(4).play(|s| {
        start(s, 2, false);
        let [coordinator, entry_node, _] = s.members(shard());
        s.connect_operator(Some(entry_node));
        s.cut(&[Host::Node(entry_node)], &[Host::Node(coordinator)]);
        s.wait(secs(3));
        s.demand(Request::Group(request(Action::Describe)));
    });
}

/// It wakes with a commit in hand, for slots in which its successor has got much further.
#[test]
fn a_kafka_member_commits_after_it_has_been_expelled() {
    Scenario::of(3, 1).with_gateways().on_seeds(8).reaches("a Kafka member's session timed out").play(|s| {
        start(s, 2, false);
        s.pause(Host::App(0));
        s.wait(secs(8));
        s.resume(Host::App(0));
        s.wait(secs(1));
    });
}

#[test]
fn a_kafka_rebalance_goes_on_without_a_member_that_does_not_join() {
    Scenario::of(3, 1).with_gateways().reaches("a Kafka rebalance timed out").play(|s| {
        start(s, 2, false);
        s.pause(Host::App(0));
        let newcomer = s.add_kafka_member(KafkaProtocol::Classic, false);
        s.until("the newcomer has slots", |world| world.kafka_generation(newcomer).is_some());
    });
}

#[test]
fn a_static_kafka_member_restarts_without_a_rebalance() {
    Scenario::of(3, 1).with_gateways().play(|s| {
        start(s, 3, true);
        let generation = s.kafka_generation(Host::App(0));
        for member in 0..3 {
            s.restart_app(Host::App(member));
            settle(s);
        }
        s.expect(
            Promise::Recovery,
            s.kafka_generation(Host::App(0)) == generation,
            "the group has rebalanced",
        );
    });
}

/// Each commit is followed by higher ones, and each join by that of its instance's next run.
#[test]
fn kafka_commits_and_joins_come_again_much_later() {
    let scenario = Scenario::of(5, 1).with_gateways().reaches("a Kafka member's join came twice, or late");
    scenario.play(|s| {
        let joins = s.copy(group_calls());
        start(s, 6, true);
        s.lift(joins);
        let commits = s.copy(group_calls());
        s.wait(secs(1));
        s.release(commits);
        s.wait(secs(1));
        (0..6).for_each(|member| s.restart_app(Host::App(member)));
        settle(s);
        s.deliver(joins);
        s.wait(secs(1));
    });
}

#[test]
fn a_salvage_keeps_a_group_that_no_catalogue_has() {
    Scenario::of(3, 1).with_gateways().with_store().losing_records().play(|s| {
        s.hold_store_requests("catalogue/", secs(600));
        start(s, 1, false);
        s.dismiss_app(Host::App(0));
        s.wait(secs(2));
        let offsets = ask(s, Action::Fetch(None));
        s.expect(Promise::Scenario, offsets != Ok(Answer::Offsets([].into())), "nothing was committed");
        s.nodes().for_each(|node| s.cut_power(node));
        (0..2).for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        let restored = ask(s, Action::Fetch(None));
        s.expect(Promise::Checkpoints, restored == offsets, format_args!("it has {restored:?}"));
    });
}

#[test]
fn a_restored_clusters_map_lets_go_of_the_offsets_once_the_groups_have_them() {
    Scenario::of(3, 1).with_gateways().with_store().losing_records().play(|s| {
        start(s, 1, false);
        s.dismiss_app(Host::App(0));
        s.wait(secs(15));
        let offsets = ask(s, Action::Fetch(None));
        s.restore_beside(3);
        let is_gone = s.comes_true(secs(15), |world| world.map().inheritance().commits.kafka.is_empty());
        s.expect(Promise::Scenario, is_gone, "the map keeps them");
        let restored = ask(s, Action::Fetch(None));
        s.expect(Promise::Checkpoints, restored == offsets, format_args!("it has {restored:?}"));

        // Catalogues must go on having them.
        s.wait(secs(15));
        s.restore_beside(3);
        let restored = ask(s, Action::Fetch(None));
        s.expect(Promise::Checkpoints, restored == offsets, format_args!("the next has {restored:?}"));
    });
}

#[test]
fn a_restored_cluster_has_its_kafka_groups_offsets() {
    Scenario::of(3, 1).with_gateways().with_store().losing_records().play(|s| {
        start(s, 1, false);
        s.dismiss_app(Host::App(0));
        s.wait(secs(15));
        let offsets = ask(s, Action::Fetch(None));
        s.expect(Promise::Scenario, offsets != Ok(Answer::Offsets([].into())), "nothing was committed");
        s.restore_beside(3);
        let restored = ask(s, Action::Fetch(None));
        s.expect(Promise::Checkpoints, restored == offsets, format_args!("it has {restored:?}"));
    });
}

/// Why a consumer of this group is not told where to resume in a slot.
pub fn hold_of(world: &mut World, group: &str, (topic, slot): (&str, u32)) -> Option<Hold> {
    let fetch = Action::FetchStable(Some([(topic.into(), [slot].into())].into()));
    match world.ask(Request::Group(GroupRequest::Kafka(group.into(), Rights::All, fetch.into()))) {
        Ok(Ok(Response::Group(GroupResponse::Kafka(Ok(Answer::HeldOffsets(.., held)))))) => {
            held.topics.into_values().next()
        }
        Ok(Ok(Response::Group(GroupResponse::Kafka(Ok(Answer::StableOffsets(..)))))) => None,
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn expect_hold(s: &mut Stage, (group, topic): (&str, &str), expected: Option<Hold>) {
    let hold = hold_of(s, group, (topic, 0));
    s.expect(Promise::Checkpoints, hold == expected, format_args!("{group} in {topic} is held for {hold:?}"));
}

fn commit_in(s: &mut Stage, slot: u32) {
    let Ok(Answer::Ticket(ticket)) = ask(s, Action::TakeTicket) else { panic!("it has no ticket") };
    let (stream, committed) =
        (s.map().stream_named(STREAM).unwrap().id, Committed { offset: 1, metadata: String::new() });
    let offsets = [(STREAM.into(), TopicOffsets { stream, slots: [(slot, committed)].into() })];
    ask(s, Action::Commit(None, ticket.into(), offsets.into())).unwrap();
}

#[test]
fn a_group_waits_in_a_slot_whose_first_commit_a_restore_has_lost() {
    Scenario::of(3, 1).with_store().losing_records().play(|s| {
        commit_in(s, 0);
        s.until("a catalogue has it", |it| {
            it.newest_catalogue().is_some_and(|it| !it.commits().kafka.is_empty())
        });
        s.set_store(Service { failure_share: 1.0, ..Service::GOOD });
        commit_in(s, 1);
        s.nodes().for_each(|node| s.cut_power(node));
        s.wait(secs(2));
        s.set_store(Service::GOOD);
        s.restore_beside(3);
        let holds = [0, 1].map(|slot| hold_of(s, KAFKA_GROUP, (STREAM, slot)));
        s.expect(
            Promise::Checkpoints,
            holds == [None, Some(Hold::NoCommits)],
            format_args!("it has {holds:?}"),
        );

        s.administer(AdminChange::AdmitGroups(STREAM.into()));
        s.wait(secs(1));
        let hold = hold_of(s, KAFKA_GROUP, (STREAM, 1));
        s.expect(Promise::Recovery, hold.is_none(), "it has been admitted, and still waits");
    });
}

#[test]
fn a_group_that_no_catalogue_has_waits_until_it_is_reset_or_admitted() {
    let commit = |s: &mut Stage| commit_in(s, 0);
    Scenario::of(3, 1).with_store().losing_records().play(|s| {
        s.wait(secs(6));
        expect_hold(s, ("listener", STREAM), None);
        s.set_store(Service { failure_share: 1.0, ..Service::GOOD });
        commit(s);
        s.nodes().for_each(|node| s.cut_power(node));
        s.wait(secs(2));
        s.set_store(Service::GOOD);
        s.restore_beside(3);
        s.create("newer");
        expect_hold(s, (KAFKA_GROUP, STREAM), Some(Hold::NoCommits));
        expect_hold(s, (KAFKA_GROUP, "newer"), None);

        commit(s);
        expect_hold(s, (KAFKA_GROUP, STREAM), None);
        expect_hold(s, ("listener", STREAM), Some(Hold::NoCommits));
        s.administer(AdminChange::AdmitGroups(STREAM.into()));
        s.wait(secs(6));
        expect_hold(s, ("listener", STREAM), None);

        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        expect_hold(s, ("listener", STREAM), Some(Hold::NoCommits));
    });
}

#[test]
fn new_groups_wait_after_each_backup_and_not_after_a_move() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let move_folders = |s: &mut Stage| {
            let copies = back_up(s);
            put_back(s, &copies, Restoration::Files);
            s.until_healthy();
        };
        for _ in 0..2 {
            move_folders(s);
            expect_hold(s, ("listener", STREAM), None);
            let backups = back_up(s);
            put_back(s, &backups, Restoration::DeclaredBlocks);
            s.give_up(0).unwrap().unwrap();
            s.until_healthy();
            expect_hold(s, ("listener", STREAM), Some(Hold::NoCommits));
            s.administer(AdminChange::AdmitGroups(STREAM.into()));
        }
    });
}

fn start_consumers(s: &mut Stage, members: usize, is_static: bool) {
    start_in(s, KafkaProtocol::Consumer, members, is_static);
}

#[test]
fn a_coordinator_is_killed_while_twenty_kafka_consumers_hand_slots_over() {
    for delay in [0, 30, 100, 200, 300, 500] {
        Scenario::of(3, 1).with_gateways().variant(format!("after {delay} ms")).play(|s| {
            start_consumers(s, 12, false);
            let coordinator = s.leader(shard());
            (0..8).for_each(|_| _ = s.add_kafka_member(KafkaProtocol::Consumer, false));
            s.wait(ms(delay));
            s.cut_power(coordinator);
            let is_stable = s.comes_true(secs(5), |world| world.kafka_group_lag().is_none());
            s.expect(Promise::Recovery, is_stable, "the slots have not all been handed over");
            s.wait(ms(300));
        });
    }
}

#[test]
fn a_kafka_consumer_commits_after_it_has_been_expelled_and_then_joins_again() {
    Scenario::of(3, 1).with_gateways().on_seeds(8).reaches("a Kafka member's session timed out").play(|s| {
        start_consumers(s, 2, false);
        s.pause(Host::App(0));
        // A gateway gives every such member a session of 45 s.
        s.wait(secs(47));
        s.resume(Host::App(0));
        settle(s);
    });
}

#[test]
fn a_kafka_consumer_that_releases_nothing_is_expelled() {
    Scenario::of(3, 1).with_gateways().reaches("a Kafka consumer took too long to release its slots").play(
        |s| {
            start_in(s, KafkaProtocol::StuckConsumer, 1, false);
            start_consumers(s, 1, false);
        },
    );
}

#[test]
fn kafka_consumers_beats_and_commits_come_again_after_their_slots_have_moved() {
    Scenario::of(5, 1).with_gateways().reaches("a Kafka consumer's beat came twice, or late").play(|s| {
        let calls = s.copy(group_calls());
        start_consumers(s, 2, false);
        s.lift(calls);
        start_consumers(s, 3, true);
        s.deliver(calls);
        s.wait(secs(1));
        let epoch = s.kafka_generation(Host::App(0));
        s.nodes().for_each(|node| s.cut_power(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(10));
        s.expect(Promise::Recovery, s.kafka_generation(Host::App(0)) == epoch, "slots have moved");
        s.restart_app(Host::App(4));
        settle(s);
    });
}

/// Only one peer hears it, and that one needs it. See `journal/bugs/a-simulated-member-gave-up-every-commit.md`.
#[test]
fn a_kafka_group_rebalances_at_a_coordinator_whose_frames_are_late() {
    Scenario::of(3, 1).with_gateways().play(|s| {
        start(s, 2, false);
        let [coordinator, _, deaf] = s.members(shard());
        s.cut_one_way(&[Host::Node(coordinator)], &[Host::Node(deaf)]);
        s.slow_sending(coordinator, ms(400));
        s.wait(secs(3));
        s.add_kafka_member(KafkaProtocol::Classic, false);
        let is_stable = s.comes_true(secs(30), |world| world.kafka_group_lag().is_none());
        s.expect(Promise::Recovery, is_stable, "the rebalance has not ended");
    });
}
