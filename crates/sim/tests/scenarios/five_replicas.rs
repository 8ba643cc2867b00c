//! Five replicas must elect a leader wherever one of them reaches a majority.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidelog_node::Purpose;
use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::{Random, StreamSettings};
use tidelog_sim::Damage;
use tidelog_storage::{Disk, FileName};

use crate::script::*;

fn five() -> Scenario {
    Scenario::of(5, 1).bootstrapped_by(5).with_stream(|stream| stream.replicas = 5)
}

fn keep_only(s: &mut Stage, links: &[(usize, usize)]) {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        if !links.contains(&(one, other)) && !links.contains(&(other, one)) {
            s.cut(&[Host::Node(one)], &[Host::Node(other)]);
        }
    }
}

fn restart(s: &mut Stage, nodes: &[usize]) {
    nodes.iter().for_each(|node| s.kill(*node));
    nodes.iter().for_each(|node| s.start(*node));
}

#[test]
fn a_follower_restarts_whose_only_link_is_to_the_leader() {
    five().play(|s| {
        let [leader, b, c, ..] = s.members::<5>(P1);
        keep_only(s, &[(leader, b), (leader, c)]);
        s.write_through(leader);
        s.save(Van(1));
        restart(s, &[b]);
        s.save(Van(1));
    });
}

#[test]
fn all_restart_and_only_one_reaches_the_others() {
    five().play(|s| {
        let [a, hub, c, d, e] = s.members(P1);
        keep_only(s, &[(hub, a), (hub, c), (hub, d), (hub, e)]);
        restart(s, &[a, hub, c, d, e]);
        s.write_through(hub);
        s.save(Van(1));
    });
}

/// Has `leader` append an entry that only `holders` get.
fn lengthen(s: &mut Stage, leader: usize, holders: &[usize]) {
    s.write_through(leader);
    s.save(Van(1));
    s.wait(ms(600));
    let others: Vec<_> =
        s.nodes().filter(|it| *it != leader && !holders.contains(it)).map(Host::Node).collect();
    s.cut(&[Host::Node(leader)], &others);
    s.send(Van(1));
    s.wait(ms(50));
}

#[test]
fn the_longest_log_reaches_one_of_a_linked_majority_and_a_member_that_reaches_nobody_else() {
    five().play(|s| {
        let [longest, lone, a, b, c] = s.members(P1);
        lengthen(s, longest, &[]);
        s.reconnect_all();
        keep_only(s, &[(a, b), (a, c), (b, c), (longest, a), (longest, lone)]);
        restart(s, &[longest, lone, a, b, c]);
        s.write_through(a);
        s.save(Van(2));
    });
}

#[test]
fn a_longer_log_reaches_a_majority_only_with_one_that_is_longer_still() {
    // The longest cannot pass its entries on if the two logs differ, or if they change the members.
    [true, false].into_iter().for_each(a_longer_log_needs_the_longest);
}

fn a_longer_log_needs_the_longest(is_passed_on: bool) {
    five().play(|s| {
        let [longest, longer, a, b, c] = s.members(P1);
        lengthen(s, longest, &[longer]);
        s.cut(&[Host::Node(longest)], &[Host::Node(longer)]);
        s.write_through(longest);
        s.send(Van(3));
        s.wait(ms(100));
        s.reconnect_all();
        keep_only(s, &[(a, b), (a, c), (b, c), (longer, a), (longer, longest)]);
        if !is_passed_on {
            s.hold(appends(P1).from(longest));
        }
        restart(s, &[longest, longer, a, b, c]);
        s.write_through(a);
        s.save(Van(2));
    });
}

/// The later log does not go on from the other, so it cannot pass its tail to the candidate that it refuses.
#[test]
fn a_longer_log_reaches_a_majority_only_with_one_of_a_later_term() {
    five().play(|s| {
        let [longer, later, a, b, c] = s.members(P1);
        lengthen(s, longer, &[]);
        let rivals = [a, b, c].map(|node| s.hold(raft_to(Purpose::Campaign, P1).from(node)));
        let first_entry = s.hold(appends(P1).from(later));
        s.catch(first_entry);
        s.wait(ms(50));
        s.reconnect_all();
        keep_only(s, &[(a, b), (a, c), (b, c), (longer, a), (longer, later)]);
        restart(s, &[later, longer, a, b, c]);
        rivals.into_iter().chain([first_entry]).for_each(|trap| s.lift(trap));
        s.write_through(a);
        s.save(Van(2));
    });
}

#[test]
fn two_are_dead_and_the_disk_of_a_third_is_slow() {
    five().play(|s| {
        let [leader, _, slow, d, e] = s.members(P1);
        [d, e].into_iter().for_each(|node| s.kill(node));
        s.slow_disk(slow, ms(600));
        s.write_through(leader);
        (0..10).for_each(|_| _ = s.save(Van(1)));
    });
}

/// Each write is tried again and again, so the disk never seems to have stalled.
#[test]
fn the_longest_log_is_on_a_disk_with_no_room_at_all() {
    five().play(|s| {
        let [longest, b, c, d, e] = s.members(P1);
        s.write_through(longest);
        s.save(Van(1));
        let tail = s.hold(appends(P1).from(longest));
        s.send(Van(1));
        s.wait(ms(50));
        // An election fails. It then gives that term's votes time to cross its disk, before it begins another.
        let votes = s.hold(raft_to(Purpose::Vote, P1));
        restart(s, &[longest]);
        s.catch(votes);
        [b, c, d, e].into_iter().for_each(|node| s.kill(node));
        s.wait(secs(2));
        // Its write-ahead log needs a new file, and has no room for one.
        for file in s
            .back_up(longest)
            .list()
            .unwrap()
            .into_iter()
            .filter(|it| matches!(it, FileName::Wal(_) | FileName::Spare))
        {
            s.damage(longest, Some(file), Damage::Lose);
        }
        s.fill_disk(longest, 0);
        s.wait(secs(5));
        [tail, votes].into_iter().for_each(|trap| s.lift(trap));
        [b, c, d, e].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.save(Van(2));
    });
}

#[test]
fn the_only_member_that_reaches_a_majority_restarts_just_after_a_split() {
    for wait_ms in [0, 5, 50, 300, 600, 1000] {
        five().on_seeds(10).play(|s| {
            let [_, hub, a, b, _] = s.members(P1);
            keep_only(s, &[(hub, a), (hub, b)]);
            s.write_through(hub);
            s.save(Van(1));
            s.connect_operator(Some(hub));
            s.wait(secs(3));
            s.start_traffic();
            let split = s.split(P1);
            s.reach(&split, Step::Opened);
            s.wait(ms(wait_ms));
            restart(s, &[hub]);
            s.save_everywhere();
        });
    }
}

#[test]
fn the_only_member_that_reaches_a_majority_needs_the_vote_of_a_longer_log() {
    for (restarts, mark) in [
        (false, "a replica that reaches no majority passed its last entries on"),
        (true, "a replica that cannot lead was asked for its last entries"),
    ] {
        five().reaches(mark).play(|s| {
            let [longest, hub, other, ..] = s.members::<5>(P1);
            lengthen(s, longest, &[]);
            s.isolate(longest);
            keep_only(s, &[(hub, other)]);
            s.wait(secs(2));
            if restarts {
                restart(s, &[longest, hub, other]);
            }
            s.reconnect(&[Host::Node(longest)], &[Host::Node(hub)]);
            s.write_through(hub);
            s.save(Van(2));
        });
    }
}

/// The candidate wins without the tail, and other entries are committed in its place. Then the tail arrives.
#[test]
fn a_tail_that_was_passed_to_a_candidate_arrives_after_the_election() {
    for (restarts, is_leaderless) in [(false, false), (false, true), (true, true)] {
        five().reaches("a replica that reaches no majority passed its last entries on").play(|s| {
            let [longest, hub, a, b, c] = s.members(P1);
            lengthen(s, longest, &[]);
            s.isolate(longest);
            keep_only(s, &[(hub, a)]);
            s.wait(secs(2));
            let tail = s.hold(appends(P1).from(longest));
            s.reconnect(&[Host::Node(longest)], &[Host::Node(hub)]);
            s.catch(tail);
            s.hold(raft(P1).to(longest));
            s.reconnect(&[Host::Node(hub)], &[Host::Node(b)]);
            s.write_through(hub);
            s.save(Van(2));
            if restarts {
                restart(s, &[hub]);
            }
            if is_leaderless {
                s.cut(&[Host::Node(hub)], &[Host::Node(b)]);
                s.wait(secs(2));
            }
            s.release(tail);
            s.wait(secs(1));
            // Only `hub` has the record now, among those that are left.
            [a, b].into_iter().for_each(|node| s.kill(node));
            s.reconnect(&[Host::Node(hub)], &[Host::Node(c)]);
            s.wait(secs(2));
            [a, b].into_iter().for_each(|node| s.start(node));
        });
    }
}

/// Logs part and tails cross again and again. The simulator's checks do the judging.
#[test]
fn links_come_and_go_under_traffic_while_tails_are_held_up() {
    five().play(|s| {
        s.start_traffic();
        let (mut random, mut nodes) = (Random::seed_from_u64(s.now().0), [0, 1, 2, 3, 4]);
        for _ in 0..20 {
            nodes.shuffle(&mut random);
            let [hub, a, b, c, d] = nodes;
            s.reconnect_all();
            let links = [(hub, a), (hub, b), (c, d), (a, c), (hub, d)];
            keep_only(s, &links[..random.random_range(2..=5)]);
            let late = s.hold(appends(P1).from(a));
            s.wait(ms(random.random_range(0..1500)));
            if random.random_bool(0.3) {
                restart(s, &[nodes[random.random_range(0..2)]]);
            }
            s.wait(ms(random.random_range(0..500)));
            if s.has_caught(late) {
                s.release(late)
            } else {
                s.lift(late)
            }
            s.wait(ms(random.random_range(0..1500)));
        }
    });
}

/// Its refusal follows its entries at once, and has a full link drop what the group has waiting there.
#[test]
fn a_longer_log_is_passed_on_over_a_link_that_is_full() {
    five().play(|s| {
        let settings = StreamSettings { replicas: 5, ..Default::default() };
        let hash = Default::default();
        s.administer(AdminChange::CreateStream { name: "flood".into(), partitions: 8, hash, settings });
        let [longest, hub, other, ..] = s.members::<5>(P1);
        lengthen(s, longest, &[]);
        s.isolate(longest);
        keep_only(s, &[(hub, other)]);
        s.wait(secs(2));
        let trap = s.hold(raft(P1));
        s.reconnect(&[Host::Node(longest)], &[Host::Node(hub)]);
        s.narrow(&[longest], &[hub], 5000);
        let flooder = s.add_gateway(&["flood"], Default::default(), Some(longest))[0];
        let flood = |s: &mut Stage, rounds: u32| {
            for van in 0..rounds * 20 {
                _ = s.write(flooder, Reading { padding_bytes: 50_000, ..Van(van).into() }, None);
                s.wait(ms(5));
            }
        };
        flood(s, 10);
        s.lift(trap);
        s.write_through(hub);
        let write = s.send(Van(2));
        flood(s, 50);
        s.expect(Promise::Majority, s.answer(write).is_some(), "nobody leads while the link is full");
    });
}

/// `longer` has the last entry of `holder`, whose disk does not let it vote. Only `hub` reaches a majority that can.
fn a_longer_log_counts_on_a_bad_disk(is_full: bool, asks: bool) {
    five().play(|s| {
        let [holder, longer, hub, other, _] = s.members(P1);
        lengthen(s, holder, if asks { &[] } else { std::slice::from_ref(&longer) });
        s.isolate(holder);
        keep_only(s, &[(hub, other)]);
        s.wait(secs(2));
        if is_full {
            let files = s.back_up(holder).list().unwrap().into_iter();
            for file in files.filter(|it| matches!(it, FileName::Wal(_) | FileName::Spare)) {
                s.damage(holder, Some(file), Damage::Lose);
            }
            s.fill_disk(holder, 0);
        } else {
            s.stall_disk(holder, secs(60));
        }
        if asks {
            restart(s, &[longer]);
        }
        s.reconnect(&[Host::Node(longer)], &[Host::Node(holder), Host::Node(hub)]);
        s.write_through(hub);
        s.save(Van(2));
    });
}

#[test]
fn a_longer_log_reaches_a_majority_only_with_a_hung_disk() {
    [false, true].into_iter().for_each(|asks| a_longer_log_counts_on_a_bad_disk(false, asks));
}

#[test]
fn a_longer_log_reaches_a_majority_only_with_a_full_disk() {
    [false, true].into_iter().for_each(|asks| a_longer_log_counts_on_a_bad_disk(true, asks));
}

/// The others go on without the tail, and commit other entries in its place. Then it arrives.
#[test]
fn a_tail_that_was_asked_for_arrives_after_the_election() {
    for (restarts, is_leaderless) in [(false, false), (false, true), (true, true)] {
        five().reaches("a replica that cannot lead was asked for its last entries").play(|s| {
            let [longest, hub, a, b, c] = s.members(P1);
            lengthen(s, longest, &[]);
            s.isolate(longest);
            keep_only(s, &[(hub, a), (hub, b)]);
            let tail = s.hold(appends(P1).from(longest));
            s.hold(raft_to(Purpose::Campaign, P1).to(longest).or(appends(P1).to(longest)));
            restart(s, &[longest, hub, a, b]);
            s.reconnect(&[Host::Node(longest)], &[Host::Node(hub)]);
            s.catch(tail);
            s.write_through(hub);
            s.save(Van(2));
            if is_leaderless {
                s.cut(&[Host::Node(hub)], &[Host::Node(b)]);
            }
            if restarts {
                restart(s, &[hub]);
            }
            s.wait(secs(2));
            s.release(tail);
            s.wait(secs(1));
            [a, b].into_iter().for_each(|node| s.kill(node));
            s.reconnect(&[Host::Node(hub)], &[Host::Node(c)]);
            s.wait(secs(2));
            [a, b].into_iter().for_each(|node| s.start(node));
        });
    }
}

/// Every round leaves a tail with a member that cannot lead, and restarts others, whose answers come late.
#[test]
fn members_restart_and_ask_for_tails_that_are_held_up() {
    five().reaches("a replica that cannot lead was asked for its last entries").play(|s| {
        s.start_traffic();
        let mut random = Random::seed_from_u64(s.now().0);
        for _ in 0..8 {
            s.reconnect_all();
            s.wait(ms(random.random_range(500..2000)));
            let mut nodes = s.members::<5>(if random.random_bool(0.8) { P1.into() } else { METADATA });
            nodes[1..].shuffle(&mut random);
            let [holder, hub, a, b, c] = nodes;
            s.isolate(holder);
            s.wait(ms(random.random_range(20..300)));
            if random.random_bool(0.3) {
                s.stall_disk(holder, secs(3));
            }
            restart(s, &nodes[1..random.random_range(3..=5)]);
            s.reconnect_all();
            keep_only(s, &[(holder, hub), (hub, a), (hub, b), (a, c), (b, c)][..random.random_range(2..=5)]);
            let tail = s.hold(appends(P1).or(appends(METADATA)).from(holder));
            s.wait(ms(random.random_range(0..3000)));
            if s.has_caught(tail) {
                s.release(tail)
            } else {
                s.lift(tail)
            }
            s.wait(ms(random.random_range(0..1000)));
        }
    });
}

/// `hub` has an entry that `later` lacks, so the later log must replace it. That one cannot win.
#[test]
fn a_log_of_a_later_term_reaches_a_majority_only_with_a_hung_disk() {
    elect_beside_a_later_log(Hub::Waits);
}

#[test]
fn a_log_of_a_later_term_is_taken_after_a_failed_election() {
    elect_beside_a_later_log(Hub::Campaigns);
}

/// For all that `hub` remembers, a leader of the term that it has begun could be counting on its entry.
#[test]
#[should_panic(expected = "is not answered within 5 s")]
fn known_issue_a_log_of_a_later_term_is_not_taken_after_a_failed_election_and_a_restart() {
    elect_beside_a_later_log(Hub::CampaignsAndRestarts);
}

#[derive(PartialEq)]
enum Hub {
    Waits,
    Campaigns,
    CampaignsAndRestarts,
}

fn elect_beside_a_later_log(conduct: Hub) {
    five().play(|s| {
        let [hub, later, hung, b, c] = s.members(P1);
        lengthen(s, hub, &[]);
        let rivals = [hung, b, c].map(|node| s.hold(raft_to(Purpose::Campaign, P1).from(node)));
        let first_entry = s.hold(appends(P1).from(later));
        s.catch(first_entry);
        s.wait(ms(50));
        s.isolate(later);
        s.stall_disk(hung, secs(60));
        s.wait(secs(2));
        s.reconnect_all();
        if conduct != Hub::Waits {
            keep_only(s, &[(hub, b), (hub, c)]);
            let lost = s.hold(raft_to(Purpose::Vote, P1).to(hub));
            s.catch(lost);
            s.wait(ms(50));
            s.reconnect_all();
            s.lift(lost);
        }
        keep_only(s, &[(hub, b), (hub, later), (later, hung)]);
        if conduct == Hub::CampaignsAndRestarts {
            restart(s, &[hub]);
        }
        rivals.into_iter().chain([first_entry]).for_each(|trap| s.lift(trap));
        s.write_through(hub);
        s.save(Van(2));
    });
}
