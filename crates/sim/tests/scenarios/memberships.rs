//! Changing the voters of the metadata group. The random search found each of these; see `journal/bugs/`.

use tidelog_node::Purpose;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::{Damage, Restoration};
use tidelog_storage::FileName;

use crate::script::*;

fn drain(s: &mut Stage, node: usize) {
    s.change(AdminChange::Drain(Host::Node(node).address()));
}

fn voters_on(world: &World, node: usize) -> usize {
    let replica = world.replicas_on(node).iter().find(|replica| replica.log == METADATA);
    replica.map_or(0, |replica| replica.voters.len())
}

fn is_member(world: &World, node: usize) -> bool {
    world.replicas_of(METADATA).any(|(member, _)| member == node)
}

/// Drains `leaver`, and stops when `leader` has made the newcomer a fourth voter. Its next entry is the removal.
fn begin_replacing(s: &mut Stage, leader: usize, leaver: usize) {
    drain(s, leaver);
    s.until("the newcomer votes", |world| voters_on(world, leader) == 4);
}

#[test]
fn a_newcomer_joins_a_quiet_group_by_snapshot() {
    Scenario::of(4, 1).reaches("snapshot installed").play(|s| {
        let [_, leaver, _] = s.members(METADATA);
        drain(s, leaver);
        let has_left = s.comes_true(secs(5), |world| world.replicas_on(leaver).is_empty());
        s.expect(Promise::Recovery, has_left, "the drained node still is a member");
    });
}

#[test]
fn a_voter_is_elected_with_its_own_removal_in_its_log() {
    Scenario::of(4, 1).reaches("leader is not a voter").play(|s| {
        let [leader, leaver, other] = s.members(METADATA);
        begin_replacing(s, leader, leaver);
        let only_to_leaver = s.hold(appends(METADATA).to(other).or(appends(METADATA).to(3)));
        s.wait(ms(20));
        s.kill(leader);
        s.lift(only_to_leaver);
        s.successor(METADATA, leader);
        s.create("afterwards");
    });
}

#[test]
fn only_a_removed_voter_knows_of_its_removal_and_its_log_is_the_longest() {
    leave_the_longest_log_with_a_removed_voter(false);
}

/// Otherwise it passes them on to a candidate, and can then vote for that.
#[test]
fn only_a_removed_voter_knows_of_its_removal_and_its_last_entries_do_not_get_through() {
    leave_the_longest_log_with_a_removed_voter(true);
}

fn leave_the_longest_log_with_a_removed_voter(are_its_entries_lost: bool) {
    Scenario::of(4, 1).play(|s| {
        let [leader, leaver, other] = s.members(METADATA);
        begin_replacing(s, leader, leaver);
        let only_to_leaver = s.hold(appends(METADATA).to(other).or(appends(METADATA).to(3)));
        s.wait(ms(20));
        s.kill(leader);
        s.lift(only_to_leaver);
        let acknowledgements = s.hold(acks(METADATA).from(other));
        s.wait(ms(50));
        let news = s.hold(appends(METADATA));
        s.release(acknowledgements);
        s.wait(ms(5));
        s.assume(voters_on(s, leaver) == 3);
        // It has committed its own removal and cannot hand over, so it makes entries that nobody gets.
        s.wait(secs(3));
        s.kill(leaver);
        s.start(leaver);
        let tail = are_its_entries_lost.then(|| s.hold(appends(METADATA).from(leaver)));
        s.lift(news);
        s.create("afterwards");
        tail.into_iter().for_each(|trap| s.lift(trap));
    });
}

#[test]
fn the_voters_forget_that_a_removal_was_committed() {
    Scenario::of(4, 1).play(|s| {
        let [leader, leaver, _] = s.members(METADATA);
        begin_replacing(s, leader, leaver);
        let acknowledgements = s.hold(acks(METADATA));
        s.wait(ms(20));
        let news = s.hold(appends(METADATA));
        s.release(acknowledgements);
        s.until("the leader applies the removal", |world| voters_on(world, leader) == 3);
        s.comes_true(secs(1), |world| !is_member(world, leaver));
        // Of the new three, two are left. Of the old four, which is all that they know of, that is too few.
        s.cut_power(leader);
        s.lift(news);
        s.create("afterwards");
    });
}

#[test]
fn a_laggard_follows_a_leader_that_has_given_up_its_membership() {
    Scenario::of(4, 1).play(|s| {
        let [leaver, _, laggard] = s.members(METADATA);
        let lag = s.hold(raft(METADATA).to(laggard).or(raft(METADATA).from(laggard)));
        drain(s, leaver);
        s.until("it has left", |world| !is_member(world, leaver));
        let successor = s.leader(METADATA);
        s.kill(successor);
        s.lift(lag);
        s.create("afterwards");
    });
}

/// Has the map give the place of `leaver` to `heir`.
fn swap(s: &mut Stage, leaver: usize, heir: usize) {
    s.administer(AdminChange::Undrain(Host::Node(heir).address()));
    drain(s, leaver);
    let id = s.id_of(leaver);
    s.until("its map has the other", |world| {
        world.map_on(heir).is_some_and(|map| map.voters().iter().all(|voter| Some(*voter) != id))
    });
}

#[test]
fn a_voter_is_dismissed_just_as_it_is_wanted_again() {
    Scenario::of(4, 1).play(|s| {
        let [leader, voter, _] = s.members(METADATA);
        let dismissal = s.hold(raft_to(Purpose::Inquiry, METADATA).to(voter));
        swap(s, voter, 3);
        s.wait(secs(2));
        let entries = s.hold(appends(METADATA).to(voter));
        swap(s, 3, voter);
        s.release(dismissal);
        s.wait(ms(100));
        s.lift(entries);
        s.until("it has its membership back", |world| !is_member(world, 3) && voters_on(world, leader) == 3);

        s.hold(acks(METADATA).from(3));
        swap(s, voter, 3);
        s.wait(secs(1));
        s.expect(Promise::Agreement, is_member(s, voter), "a voter has given up its membership");
    });
}

/// Node 3 votes for a while, leaves, and is made a member again. It then hears only from a member that never
/// learnt that it had left.
fn return_to_a_laggard(s: &mut Stage, while_away: impl Fn(&mut Stage)) {
    let ([leader, bootstrap_node, laggard], returner) = (s.members(METADATA), 3);
    let to_and_from = |node| raft(METADATA).to(node).or(raft(METADATA).from(node));
    swap(s, bootstrap_node, returner);
    s.until("the bootstrap node has left", |world| !is_member(world, bootstrap_node));
    s.wait(ms(200));
    let lag = s.hold(to_and_from(laggard));
    swap(s, returner, bootstrap_node);
    s.until("it has left", |world| !is_member(world, returner));
    while_away(s);
    s.hold(to_and_from(returner).except(to_and_from(laggard)));
    swap(s, bootstrap_node, returner);

    s.hold(to_and_from(laggard).except(to_and_from(returner)));
    s.lift(lag);
    s.kill(laggard);
    s.start(laggard);
    let leads = s.comes_true(secs(5), |world| world.leader_of(METADATA) == Some(laggard));
    s.expect(Promise::Agreement, !leads, format_args!("n{laggard} leads without what n{leader} committed"));
}

#[test]
fn a_former_voter_returns_to_a_member_that_lags() {
    Scenario::of(4, 1).play(|s| {
        return_to_a_laggard(s, |s| {
            s.kill(3);
            s.start(3);
            let has_log = s.comes_true(ms(50), |world| voters_on(world, 3) > 0);
            s.expect(Promise::Agreement, has_log, "it has forgotten what it promised as a voter");
        });
    });
}

#[test]
fn the_same_with_a_disk_from_before_it_ever_voted() {
    Scenario::of(4, 1).play(|s| {
        let backup = s.back_up(3);
        return_to_a_laggard(s, |s| {
            s.restore(3, &backup, Restoration::Files);
            s.start(3);
            s.wait(secs(2));
        });
    });
}

#[test]
fn only_the_learner_has_the_last_entry_when_the_power_fails() {
    Scenario::of(4, 1).play(|s| {
        let [leader, leaver, other] = s.members(METADATA);
        drain(s, leaver);
        s.until("the learner has caught up", |world| voters_on(world, 3) == 3);
        let only_to_learner = s.hold(appends(METADATA).to(leaver).or(appends(METADATA).to(other)));
        s.stall_disk(leader, ms(300));
        s.wait(ms(200));
        [leader, leaver, other].into_iter().for_each(|voter| s.cut_power(voter));
        s.lift(only_to_learner);
        [leader, leaver, other].into_iter().for_each(|voter| s.start(voter));
        s.create("afterwards");
    });
}

#[test]
fn a_former_voter_comes_back_with_its_logs_lost() {
    Scenario::of(4, 1).play(|s| {
        let [_, leaver, _] = s.members(METADATA);
        s.kill(leaver);
        s.until("another takes its place", |world| voters_on(world, 3) == 3);
        s.wait(secs(2));
        s.damage(leaver, Some(FileName::Wal(0)), Damage::Garble);
        s.start(leaver);
        let has_left = s.comes_true(secs(5), |world| {
            world.map_on(leaver).is_some_and(|map| map.index() > 0) && !is_member(world, leaver)
        });
        s.expect(Promise::Recovery, has_left, "it keeps a membership that nobody will ever call");
    });
}

#[test]
fn a_voter_is_wiped_while_one_that_is_down_is_being_replaced() {
    Scenario::of(4, 1).play(|s| {
        let [leader, down, wiped] = s.members(METADATA);
        s.kill(down);
        s.until("the voters change", |world| voters_on(world, leader) != 3);
        s.wipe(wiped);
        s.start(down);
        s.start(wiped);
        s.create("afterwards");
    });
}

/// Empties a machine's disk, and waits until the map wants the newcomer to vote.
fn reincarnate(s: &mut Stage, node: usize) {
    s.wipe(node);
    s.start(node);
    s.until("the newcomer is to vote", |it| it.map().voters().iter().any(|id| Some(*id) == it.id_of(node)));
}

#[test]
fn a_leader_that_has_just_started_replaces_a_wiped_voter() {
    // Its first step races its first change to the map.
    Scenario::of(3, 1).on_seeds(16).play(|s| {
        let [a, b, wiped] = s.members(METADATA);
        // The voter that is lost next is in no snapshot, so the others learn of it only as they replay.
        reincarnate(s, wiped);
        s.until_healthy();
        s.wait(secs(2));
        let lag = s.hold(acks(METADATA).from(wiped));
        reincarnate(s, wiped);
        s.wait(secs(2));
        [a, b].into_iter().for_each(|node| s.kill(node));
        s.lift(lag);
        [a, b].into_iter().for_each(|node| s.start(node));
        // With four voters, of which two are one machine's, that machine's next loss would end the group.
        let has_four = s.comes_true(secs(5), |world| world.nodes().any(|node| voters_on(world, node) == 4));
        s.expect(Promise::Majority, !has_four, "a newcomer votes beside the lost disk that it replaces");
    });
}

fn wipe_a_voter_and_kill_anothers_heir(s: &mut Stage) {
    let [_, leaver, wiped] = s.members(METADATA);
    let lag = s.hold(acks(METADATA).from(3));
    drain(s, leaver);
    s.wait(secs(1));
    let lost = s.id_of(wiped);
    s.wipe(wiped);
    s.start(wiped);
    s.wait(secs(2));
    s.kill(3);
    let is_to_vote = |world: &World, id| world.map().voters().iter().any(|voter| Some(*voter) == id);
    let has_two = s.comes_true(secs(30), |it| is_to_vote(it, lost) && is_to_vote(it, it.id_of(wiped)));
    s.expect(Promise::Majority, !has_two, "one machine is to have two of the three votes");
    s.lift(lag);
    s.administer(AdminChange::Undrain(Host::Node(leaver).address()));
}

#[test]
fn a_voter_is_wiped_while_another_waits_for_a_newcomer_that_then_dies() {
    Scenario::of(4, 1).play(wipe_a_voter_and_kill_anothers_heir);
}

/// Until then it keeps its vote for another reason: one machine would have the majority.
#[test]
fn the_same_until_the_dead_newcomer_is_no_longer_waited_for() {
    Scenario::of(4, 1)
        .with_nodes(|config| config.control.forget_after = secs(15))
        .play(wipe_a_voter_and_kill_anothers_heir);
}

#[test]
fn one_voter_is_wiped_while_another_drains() {
    Scenario::of(4, 1).play(|s| {
        let [_, one, other] = s.members(METADATA);
        let (draining, wiped) = (one.min(other), one.max(other));
        let lost = s.id_of(wiped);
        // With no fit node to spare, the draining voter stays until the wiped one is back.
        s.kill(3);
        s.wait(secs(3));
        drain(s, draining);
        s.wait(secs(1));
        s.wipe(wiped);
        s.start(wiped);
        s.until("the new incarnation is to vote", |world| {
            world.map().voters().iter().any(|it| Some(*it) == world.id_of(wiped))
        });
        let is_named = s.map().voters().iter().any(|voter| Some(*voter) == lost);
        s.expect(
            Promise::Majority,
            !is_named,
            "one machine has two of the three votes, and one of those is dead",
        );
    });
}

#[test]
fn five_voters_are_to_become_fewer_just_as_two_are_lost() {
    let scenario = Scenario::of(5, 1).bootstrapped_by(5);
    scenario.play(|s| {
        let [leader, leaver, _, one, other] = s.members(METADATA);
        s.connect_operator(Some(leader));
        [one, other].into_iter().for_each(|lost| s.isolate(lost));
        drain(s, leaver);
        s.wait(secs(1));
        s.create("another");
    });
}

#[test]
fn a_draining_leader_has_one_slow_follower_and_one_that_lags() {
    for is_busiest in [false, true] {
        Scenario::of(4, 1).variant(format!("the slow node leads a partition: {is_busiest}")).play(|s| {
            let [leader, slow, laggard] = s.members(METADATA);
            // It takes two peers to find a node slow: its own followers, or two leaders that it follows.
            let replicas: [_; 3] = s.members(P1);
            s.assume(
                replicas.contains(&slow) && replicas[0] != leader && (replicas[0] == slow) == is_busiest,
            );
            s.connect_operator(Some(leader));
            s.slow_disk(slow, ms(200));
            let id = s.id_of(slow).unwrap();
            s.start_traffic();
            s.until("it is quarantined", |world| world.map().slow().contains(&id));
            s.slow_disk(slow, ms(0));
            let news = s.hold(appends(METADATA).to(laggard));
            (0..70).for_each(|n| s.create(&format!("other-{n}")));
            drain(s, leader);
            let is_heir = s.comes_true(ms(500), |world| world.leader_of(METADATA) == Some(slow));
            s.expect(Promise::Recovery, !is_heir, "the slow node has been given the lead");
            s.create("another");
            s.release(news);
        });
    }
}

#[test]
fn a_drained_node_is_wiped_and_then_gets_its_old_disk_back() {
    Scenario::of(4, 1).play(|s| {
        let (id, backup) = (s.id_of(3).unwrap(), s.back_up(3));
        drain(s, 3);
        s.wait(secs(1));
        s.wipe(3);
        s.start(3);
        s.until("it is superseded", |world| world.map().node(id).is_none_or(|node| node.superseded));
        s.restore(3, &backup, Restoration::Files);
        s.start(3);
        s.until("it is back", |world| world.map().node(id).is_some_and(|node| !node.superseded));
        let is_draining = s.map().node(id).is_some_and(|node| node.draining);
        s.expect(Promise::Recovery, !is_draining, "a drain that had ended has begun again");
    });
}

/// One that is killed is forgotten before its address can be taken. One that says that it is stopping is not.
#[test]
fn a_drained_node_is_stopped_and_wiped_and_then_gets_its_old_disk_back() {
    Scenario::of(4, 1).reaches("node superseded").play(|s| {
        let (id, backup) = (s.id_of(3).unwrap(), s.back_up(3));
        drain(s, 3);
        s.wait(secs(1));
        s.stop(3);
        s.wipe(3);
        s.start(3);
        s.until("it is superseded", |world| world.map().node(id).is_none_or(|node| node.superseded));
        s.restore(3, &backup, Restoration::Files);
        s.start(3);
        s.until("it is back", |world| world.map().node(id).is_some_and(|node| !node.superseded));
        let is_draining = s.map().node(id).is_some_and(|node| node.draining);
        s.expect(Promise::Recovery, !is_draining, "a drain that had ended has begun again");
    });
}

#[test]
fn every_node_that_a_producer_has_heard_of_is_replaced() {
    Scenario::of(3, 1).play(|s| {
        s.save_everywhere();
        let bootstrap_nodes = s.nodes();
        (0..3).for_each(|_| s.join());
        s.wait(secs(1));
        bootstrap_nodes.clone().for_each(|bootstrap_node| drain(s, bootstrap_node));
        s.until("the bootstrap nodes hold nothing", |world| {
            let mut ids = bootstrap_nodes.clone().filter_map(|bootstrap_node| world.id_of(bootstrap_node));
            ids.all(|id| world.map().placed_on(id).next().is_none())
                && bootstrap_nodes.clone().all(|bootstrap_node| world.replicas_on(bootstrap_node).is_empty())
        });
        bootstrap_nodes.for_each(|bootstrap_node| s.kill(bootstrap_node));
        s.save_everywhere();
    });
}

#[test]
fn a_newcomer_is_removed_before_it_has_joined() {
    Scenario::of(5, 1).play(|s| {
        let [_, leaver, _] = s.members(METADATA);
        let joining = s.hold(raft(METADATA).to(3).or(raft(METADATA).to(4)));
        drain(s, leaver);
        s.until("a newcomer is a member", |world| is_member(world, 3) || is_member(world, 4));
        let newcomer = if is_member(s, 3) { 3 } else { 4 };
        let id = s.id_of(newcomer).unwrap();
        drain(s, newcomer);
        s.until("it is removed", |world| !world.map().voters().contains(&id));
        s.lift(joining);
        let has_left = s.comes_true(secs(5), |world| world.replicas_on(newcomer).is_empty());
        s.expect(Promise::Recovery, has_left, "the drained node still has an empty replica");
    });
}

#[test]
fn a_deposed_leader_knows_of_no_voter_that_is_left() {
    Scenario::of(4, 1).play(|s| {
        let [old, leaver, other] = s.members(METADATA);
        s.connect_operator(Some(other));
        let news = s.hold(raft(METADATA).to(old));
        s.pause(Host::Node(old));
        s.create("meanwhile");
        s.resume(Host::Node(old));
        drain(s, leaver);
        s.until("it has left", |world| !is_member(world, leaver));
        s.assume(s.replicas_of(METADATA).any(|(node, it)| node == old && it.leading_term.is_some()));
        s.kill(other);
        s.wait(ms(10));
        s.lift(news);
        s.connect_operator(Some(3));
        s.create("afterwards");
    });
}

#[test]
fn a_voter_is_wiped_and_replaced_before_its_silence_is_noticed() {
    Scenario::of(3, 1).with_nodes(|node| node.control.tick = ms(20)).play(|s| {
        let [.., wiped] = s.members::<3>(METADATA);
        // Word that its connections have closed is held up, until after its successor has joined.
        s.isolate(wiped);
        s.wipe(wiped);
        s.wait(ms(280));
        s.reconnect_all();
        s.start(wiped);
        let has_four = s.comes_true(secs(2), |world| world.nodes().any(|node| voters_on(world, node) == 4));
        s.expect(Promise::Majority, !has_four, "a newcomer votes beside the lost disk that it replaces");
    });
}

/// Only a node that has said that it is stopping is superseded so soon.
#[test]
fn a_stopping_voter_is_wiped_and_replaced_before_its_silence_is_noticed() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| node.control.tick = ms(20));
    scenario.reaches("node superseded").play(|s| {
        let [.., wiped] = s.members::<3>(METADATA);
        let answers = s.count(Mail::about(|gist| matches!(gist, tidelog_node::Gist::Time)).to(wiped));
        s.shut_down(wiped);
        // One that has nothing to hand over may be gone before that report is answered.
        let has_reported = s.comes_true(ms(500), |_| answers.get() > 0);
        s.assume(has_reported);
        s.isolate(wiped);
        s.wipe(wiped);
        s.wait(ms(280));
        s.reconnect_all();
        s.start(wiped);
        let has_four = s.comes_true(secs(5), |world| world.nodes().any(|node| voters_on(world, node) == 4));
        s.expect(Promise::Majority, !has_four, "a newcomer votes beside the lost disk that it replaces");
    });
}

/// The map no longer wants it, but the group has yet to take its vote away.
#[test]
fn a_departing_voter_that_has_lost_its_log_still_answers_after_a_power_cut() {
    Scenario::of(5, 1).play(|s| {
        s.save_everywhere();
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.administer(AdminChange::Drain(s.address_of(0)));
        s.wait(secs(10));
        let departing = s.cast_one(s.nodes_of(s.map().voters()).into_iter().filter(|node| *node > 2));
        s.administer(AdminChange::Drain(s.address_of(departing)));
        s.until("another is wanted", |it| !it.map().voters().contains(&it.id_of(departing).unwrap()));
        let appends = s.hold(raft(METADATA).to(7 - departing));
        s.wait(secs(2));
        s.nodes().for_each(|node| s.cut_power(node));
        s.lift(appends);
        s.restore(departing, &backups[departing], Restoration::Rebooted);
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(5));
        let call = s.change(AdminChange::Undrain(Host::Node(0).address()));
        let is_led = s.comes_true(secs(10), |it| it.reply(call).is_some());
        s.expect(Promise::Recovery, is_led, "the metadata group elects nobody");
    });
}
