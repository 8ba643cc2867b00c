//! Links that fail while the nodes at both ends are well, and every group has a majority.

use tidelog_control::Standing;
use tidelog_node::Purpose;
use tidelog_sim::Conditions;

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Nonce, Request, Response};
use tidelog_protocol::{Credential, CredentialId, Grant, Right};

use crate::script::*;

#[derive(Clone, Copy, Debug)]
enum Leader {
    Coordinator,
    Participant,
    Child,
    Controller,
}

/// Cuts the one link between two leaders at each step of a merge, and leaves it cut.
fn cut_at_every_step(ends: [Leader; 2]) {
    for step in Step::ALL {
        Scenario::of(5, 2)
            .with_nodes(|node| node.tuning.piece_bytes = 512)
            .variant(format!("a cut between {ends:?} at {step:?}"))
            .play(|s| cut_at(s, ends, step));
    }
}

fn cut_at(s: &mut Stage, ends: [Leader; 2], step: Step) {
    let [coordinator, participant, controller] = [P1.into(), P2.into(), METADATA].map(|log| s.leader(log));
    s.start_traffic();
    let merge = s.merge(P1, P2);
    let [one, other] = ends.map(|end| match end {
        Leader::Coordinator => coordinator,
        Leader::Participant => participant,
        Leader::Child => s.nodes_of(&merge.0.children[0].replicas)[0],
        Leader::Controller => controller,
    });
    s.assume(one != other);
    s.reach(&merge, step);
    s.cut(&[Host::Node(one)], &[Host::Node(other)]);
    s.save_everywhere();
    s.ends(&merge);
}

#[test]
fn the_coordinator_cannot_reach_the_childs_leader() {
    cut_at_every_step([Leader::Coordinator, Leader::Child]);
}

#[test]
fn the_coordinator_cannot_reach_the_participants_leader() {
    cut_at_every_step([Leader::Coordinator, Leader::Participant]);
}

#[test]
fn the_coordinator_cannot_reach_the_controller() {
    cut_at_every_step([Leader::Coordinator, Leader::Controller]);
}

#[test]
fn the_participant_cannot_reach_the_childs_leader() {
    cut_at_every_step([Leader::Participant, Leader::Child]);
}

#[test]
fn the_link_to_the_childs_leader_fails_just_as_the_parent_seals() {
    Scenario::of(5, 2).play(|s| cut_at(s, [Leader::Coordinator, Leader::Child], Step::Sealing));
}

#[test]
fn a_key_table_must_be_sent_again_to_a_leader_that_is_left_with_one_follower() {
    // A table of few pieces is sent again. The seal of one with many carries its last piece instead.
    [2048, 512].into_iter().for_each(send_a_key_table_past_a_cut);
}

fn send_a_key_table_past_a_cut(piece_bytes: usize) {
    let scenario = Scenario::of(12, 1).with_nodes(|node| node.tuning.piece_bytes = piece_bytes);
    scenario.play(|s| {
        let coordinator = s.leader(P1);
        for van in 0..200 {
            s.save(Reading { key_seq: Some(0), ..Van(van).into() });
        }
        let roll = s.roll(P1);
        s.reach(&roll, Step::Sealing);
        let [leader, follower, _] = s.members(roll.child());
        let parents: [_; 3] = s.members(P1);
        s.assume(!parents.contains(&leader) && follower != coordinator);
        let others: Vec<_> =
            s.nodes().filter(|it| ![leader, follower].contains(it)).map(Host::Node).collect();
        s.cut(&[Host::Node(leader)], &others);
        s.reach(&roll, Step::Sealed);
        s.kill(coordinator);
        s.write_through(follower);
        s.save(Van(1));
    });
}

#[test]
fn the_link_to_the_controller_fails_just_as_the_parent_seals() {
    Scenario::of(5, 2).play(|s| cut_at(s, [Leader::Coordinator, Leader::Controller], Step::Sealing));
}

#[test]
fn followers_lose_their_leader_by_turns_and_it_commits_nothing() {
    Scenario::of(3, 1).play(|s| {
        let [leader, one, other] = s.members(P1);
        s.write_through(one);
        s.save(Van(1));
        s.hold(acks(P1).to(leader));
        let write = s.send(Van(1));
        for follower in [one, other, one, other] {
            let ends = ([Host::Node(leader)], [Host::Node(follower)]);
            s.cut(&ends.0, &ends.1);
            s.wait(ms(850));
            s.reconnect(&ends.0, &ends.1);
            s.wait(ms(400));
        }
        s.expect(Promise::Majority, s.answer(write).is_some(), "the leader is still in the way");
    });
}

#[test]
fn a_leader_that_has_resigned_is_still_in_reach_of_one_follower() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [leader, _loyal, c, d, dead] = s.members(P1);
        s.save(Van(1));
        s.kill(dead);
        s.cut(&[Host::Node(leader)], &[Host::Node(c), Host::Node(d)]);
        s.save(Van(1));
    });
}

#[test]
fn an_entry_node_hears_the_leader_that_has_resigned_and_not_its_successor() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [old, entry_node, new, a, b] = s.members(P1);
        s.write_through(entry_node);
        s.save(Van(1));
        s.hold(raft_to(Purpose::Campaign, P1).except(raft(P1).from(new)));
        s.cut(&[Host::Node(entry_node)], &[Host::Node(new)]);
        s.cut(&[Host::Node(old)], &[new, a, b].map(Host::Node));
        s.save(Van(1));
    });
}

/// Restarts a group of five so that two of its members stand at the same moment, and says which.
fn set_up_rivals(s: &mut Stage) -> [usize; 2] {
    let Standing::Open(partition) = s.map().standing(P1) else { unreachable!("it was just made") };
    let [first, a, b, voter, dead] = s.nodes_of(&partition.replicas)[..] else { unreachable!() };
    s.write_through(a);
    s.save(Van(1));
    s.set_conditions(Conditions { latency: ms(10), jitter: ms(0), ..Conditions::FAIR });
    // All five hear from each other first. Otherwise each would skip terms, and no two would stand in the same.
    let campaigns = s.hold(raft_to(Purpose::Campaign, P1));
    [first, a, b, voter, dead].into_iter().for_each(|node| s.kill(node));
    [first, a, b, voter, dead].into_iter().for_each(|node| s.start(node));
    s.wait(secs(1));
    // The first in line takes no part, and only `a` counts it.
    s.hold(raft(P1).from(first).or(raft(P1).to(first)));
    s.hold(raft_to(Purpose::Campaign, P1).from(voter));
    s.cut(&[Host::Node(first)], &[Host::Node(b)]);
    s.kill(dead);
    s.wait(secs(1));
    s.lift(campaigns);
    [a, b]
}

#[test]
fn two_candidates_each_think_that_they_are_second_in_line() {
    let scenario = Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5);
    scenario.play(|s| {
        let rivals = set_up_rivals(s);
        // Pre-votes are lost until both get theirs at once. Votes that had been held for long would make
        // the links look slow, and the wait for that would break the tie.
        let is_tied = (0..20_000).any(|_| {
            let votes = rivals.map(|rival| s.hold(raft_to(Purpose::PreVote, P1).to(rival)));
            s.wait(ms(4));
            let is_tied = votes.iter().all(|trap| s.has_caught(*trap));
            votes.into_iter().for_each(|trap| if is_tied { s.release(trap) } else { s.lift(trap) });
            is_tied
        });
        s.assume(is_tied);
        s.save(Van(1));
    });
}

#[test]
fn two_candidates_get_seconds_of_pre_votes_at_once() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        set_up_rivals(s);
        let votes = s.hold(raft_to(Purpose::PreVote, P1));
        s.wait(secs(3));
        s.release(votes);
        s.save(Van(1));
    });
}

#[test]
fn a_stalled_leader_is_an_entry_node_and_cannot_hear_its_successor() {
    Scenario::of(3, 1).play(|s| {
        let [old, new, other] = s.members(P1);
        s.write_through(old);
        s.save(Van(1));
        s.hold(raft_to(Purpose::Campaign, P1).from(other));
        s.stall_disk(old, secs(20));
        let write = s.send(Van(1));
        // Both followers hear that it is committed, so there is nothing more to tell them.
        s.wait(ms(300));
        s.hold(raft(P1).from(new).to(old));
        s.saved(write);
    });
}

#[test]
fn an_operators_entry_node_is_a_voter_that_cannot_reach_the_controller() {
    Scenario::of(3, 1).play(|s| {
        let [controller, entry_node, _] = s.members(METADATA);
        s.connect_operator(Some(entry_node));
        s.cut(&[Host::Node(entry_node)], &[Host::Node(controller)]);
        s.create("afterwards");
    });
}

/// This is why the controller goes by reports, and not by its own node's failure detector.
#[test]
fn a_node_that_only_the_controller_cannot_reach_keeps_its_partitions() {
    Scenario::of(5, 1).play(|s| {
        let controller = s.leader(METADATA);
        let members: [_; 3] = s.members(P1);
        let node = s.cast_one(members.into_iter().filter(|node| *node != controller));
        s.cut(&[Host::Node(node)], &[Host::Node(controller)]);
        s.wait(secs(15));
        let is_kept = matches!(s.map().standing(P1), Standing::Open(_));
        s.expect(Promise::Recovery, is_kept, "a partition was moved off a node that is well");
    });
}

/// Leaves the voters and the replicas together, and every other node with only one to talk to.
fn cut_off_in_pairs(s: &mut Stage) {
    let needed: [[_; 3]; 2] = [s.members(METADATA), s.members(P1)];
    let (core, rest): (Vec<_>, Vec<_>) = s.nodes().partition(|node| needed.as_flattened().contains(node));
    for pair in rest.chunks(2) {
        let others = core.iter().chain(&rest).filter(|node| !pair.contains(node));
        let [pair, others] = [pair.to_vec(), others.copied().collect()]
            .map(|nodes| nodes.into_iter().map(Host::Node).collect::<Vec<_>>());
        s.cut(&pair, &others);
    }
}

#[test]
fn most_entry_nodes_are_cut_off_from_the_few_nodes_that_matter() {
    Scenario::of(12, 1).play(|s| {
        let mut fleet = Fleet::start(s, 48, 0);
        cut_off_in_pairs(s);
        let wait = fleet.round(s);
        s.expect(Promise::Majority, wait <= secs(5), format_args!("some gateway waits for {wait:?}"));
    });
}

#[test]
fn most_entry_nodes_are_cut_off_from_the_controller() {
    create_streams_from_afar(Scenario::of(12, 1));
}

#[test]
fn a_node_says_that_it_is_cut_off_for_as_long_as_it_is() {
    Scenario::of(5, 1).play(|s| {
        let adrift = s.outsider(METADATA);
        let others: Vec<_> = s.nodes().filter(|it| *it != adrift).map(Host::Node).collect();
        let expect_word = |s: &mut Stage, is_cut_off: bool| {
            s.wait(secs(5));
            s.connect_operator(Some(adrift));
            let answer = s.ask(Request::Members);
            let is_true = matches!(&answer, Ok(Ok(Response::Members(it))) if it.is_cut_off == is_cut_off);
            s.expect(Promise::Recovery, is_true, format_args!("it says {answer:?}"));
        };
        expect_word(s, false);
        s.cut(&[Host::Node(adrift)], &others);
        expect_word(s, true);
        s.reconnect_all();
        expect_word(s, false);
    });
}

/// A client gives most nodes a second, so it has no time to try them at random.
#[test]
fn a_client_is_referred_to_a_voter_when_nearly_every_node_is_cut_off() {
    create_streams_from_afar(Scenario::of(30, 1).on_seeds(30));
}

fn create_streams_from_afar(scenario: Scenario) {
    scenario.play(|s| {
        cut_off_in_pairs(s);
        for stream in 0..16 {
            s.connect_operator(None);
            s.create(&format!("stream-{stream}"));
        }
    });
}

#[test]
fn an_entry_node_reaches_one_follower_and_a_replica_that_is_cut_off_from_the_others() {
    Scenario::of(4, 1).play(|s| {
        let ([leader, follower, adrift], entry_node) = (s.members(P1), s.outsider(P1));
        s.write_through(entry_node);
        s.save(Van(1));
        s.cut(&[Host::Node(adrift)], &[leader, follower].map(Host::Node));
        s.cut(&[Host::Node(entry_node)], &[Host::Node(leader)]);
        s.save(Van(1));
        // Every write is lost, so the producer goes on probing, and each probe is one more draw.
        let wasted = s.count(requests(P1).from(entry_node).to(adrift));
        let writes = s.hold(requests(P1).from(follower));
        let write = s.send(Van(1));
        s.wait(secs(4));
        s.lift(writes);
        s.saved(write);
        s.expect(Promise::Majority, wasted.get() <= 2, format_args!("{} probes are wasted", wasted.get()));
    });
}

#[test]
fn an_entry_node_reaches_no_other_replica() {
    for is_replica in [true, false] {
        let scenario = Scenario::of(5, 1);
        scenario.variant(format!("is a replica: {is_replica}")).play(|s| {
            let members: [_; 3] = s.members(P1);
            let entry_node = if is_replica { members[0] } else { s.outsider(P1) };
            s.write_through(entry_node);
            s.save(Van(1));
            let others: Vec<_> =
                members.into_iter().filter(|node| *node != entry_node).map(Host::Node).collect();
            s.cut(&[Host::Node(entry_node)], &others);
            s.save(Van(1));
        });
    }
}

#[test]
fn votes_take_half_a_second_to_come_back() {
    Scenario::of(4, 1).play(|s| {
        let ([leader, a, b], entry_node) = (s.members(P1), s.outsider(P1));
        s.write_through(entry_node);
        s.save(Van(1));
        [a, b].into_iter().for_each(|node| s.slow_sending(node, ms(260)));
        s.kill(leader);
        s.save(Van(1));
    });
}

#[test]
fn a_revocation_names_the_nodes_that_have_not_heard() {
    Scenario::of(5, 1).play(|s| {
        let (id, grants) = (CredentialId(1), vec![Grant { right: Right::Consume, stream: None }]);
        s.administer(AdminChange::Issue(Credential::new(id, "reader", grants)));
        s.wait(secs(1));
        let voters = s.members::<3>(METADATA);
        let pair = Vec::from_iter(s.nodes().filter(|node| !voters.contains(node)));
        s.cut(&voters.map(Host::Node), &[pair[0], pair[1]].map(Host::Node));
        s.connect_operator(Some(voters[0]));
        let revoke = Request::Admin(AdminRequest::Change(Nonce(7), AdminChange::Revoke(id), None));
        for _ in 0..2 {
            let answer = s.ask(revoke.clone()).unwrap();
            let Ok(Response::Admin(AdminResponse::Obstacles(why))) = answer else {
                panic!("it says {answer:?}")
            };
            let named =
                Vec::from_iter(s.nodes().filter(|node| why.concat().contains(s.address_of(*node).as_str())));
            assert_eq!(named, pair);
            s.wait(secs(30));
        }
        s.reconnect_all();
        s.wait(secs(10));
        assert_eq!(s.ask(revoke).unwrap(), Ok(Response::Admin(AdminResponse::Done)));
        assert!(s.nodes().all(|node| s.node(node).is_some_and(|it| it.map().is_revoked(id))));
    });
}

/// A secured node honours a credential that its map shows as valid, unless that map has gone unchecked for 30 s.
/// It shows a limit: docs/limits.md#nodes-that-reach-each-other
#[test]
#[should_panic(expected = "it honours a revoked credential")]
fn known_issue_two_nodes_that_reach_only_each_other_honour_a_revoked_credential() {
    Scenario::of(5, 1).play(|s| {
        let (id, grants) = (CredentialId(1), vec![Grant { right: Right::Consume, stream: None }]);
        s.administer(AdminChange::Issue(Credential::new(id, "reader", grants)));
        s.wait(secs(1));
        let voters = s.members::<3>(METADATA);
        let pair = Vec::from_iter(s.nodes().filter(|node| !voters.contains(node)));
        s.cut(&voters.map(Host::Node), &[pair[0], pair[1]].map(Host::Node));
        s.connect_operator(Some(voters[0]));
        s.administer(AdminChange::Revoke(id));
        s.wait(secs(60));
        // No node has been started again, so its clock is behind the world's by less than the set-up took.
        let node = s.node(pair[0]).expect("it is running");
        let honours = node.map().credential(id).is_some_and(|it| !it.revoked)
            && node.map_unchecked_for(s.now()) < secs(30);
        s.expect(Promise::Recovery, !honours, "it honours a revoked credential a minute later");
    });
}
