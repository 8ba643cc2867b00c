//! Moves that cost more than they are worth: `journal/bugs/balance-cost-more-than-a-crash.md`.

use tidelog_node::{Gist, Purpose};
use tidelog_protocol::PartitionId;

use tidelog_protocol::wire::AdminChange;

use crate::busy_disks::{Flood, at_full_size};
use crate::script::*;

const PARTITIONS: [PartitionId; 3] = [P1, P2, PartitionId(3)];

fn leads_any(world: &World, node: usize) -> bool {
    PARTITIONS.iter().any(|id| world.leader_of((*id).into()) == Some(node))
}

/// Restarts a node, which then leads nothing and is owed a leadership in a few seconds.
fn restart_a_leader(s: &mut Stage) -> usize {
    let node = s.leader(P1);
    s.kill(node);
    s.save_everywhere();
    s.start(node);
    s.wait(secs(1));
    node
}

#[test]
fn leaders_are_uneven_while_every_disk_is_slow() {
    Scenario::of(3, 3).play(|s| {
        let idle = restart_a_leader(s);
        s.slow_all_disks(ms(300));
        let (votes, began) = (s.count(votes()), s.now());
        while s.now() - began < secs(10) {
            s.save_everywhere();
        }
        s.expect(Promise::Majority, votes.get() == 0, "writes have waited for an election");
        s.slow_all_disks(ms(1));
        s.save_everywhere();
        let is_even = s.comes_true(secs(5), |world| leads_any(world, idle));
        s.expect(Promise::Recovery, is_even, "leaders stay uneven on quick disks");
    });
}

/// The election would need the vote of a replica whose disk has a queue.
#[test]
fn leaders_are_uneven_while_disks_are_flooded_and_a_replica_is_away() {
    at_full_size(3, 3).play(|s| {
        let mut flood = Flood::start(s, 4, 8);
        let [idle, busy, away] = s.members(P1);
        s.kill(idle);
        s.save_everywhere();
        s.start(idle);
        s.wait(secs(1));
        let rivals = s.hold(votes().from(idle));
        s.kill(away);
        s.until("one leads all", |world| {
            PARTITIONS.iter().all(|id| world.leader_of((*id).into()) == Some(busy))
        });
        s.lift(rivals);
        s.nodes().for_each(|node| s.throttle_disk(node, 3000));
        flood.go_on(s, secs(12));
        s.expect(Promise::Majority, !leads_any(s, idle), "writes have waited for an election");
        s.nodes().for_each(|node| s.repair_disk(node));
        let is_even = s.comes_true(secs(30), |world| leads_any(world, idle));
        s.expect(Promise::Recovery, is_even, "leaders stay uneven once the flood is over");
    });
}

#[test]
fn a_leader_hands_over_while_every_disk_is_slow() {
    Scenario::of(3, 1).play(|s| {
        let leader = s.leader(P1);
        s.slow_all_disks(ms(300));
        s.start_traffic();
        s.wait(secs(3));
        let second_tries = s.count(raft_to(Purpose::PreVote, P1));
        s.shut_down(leader);
        let has_successor = |world: &World| world.leader_of(P1.into()).is_some_and(|it| it != leader);
        let is_smooth = s.comes_true(ms(300) * 9, has_successor) && second_tries.get() == 0;
        s.expect(Promise::Majority, is_smooth, "the leadership transfer has failed");
        s.slow_all_disks(ms(1));
    });
}

#[test]
fn every_leader_transfer_to_one_node_fails() {
    Scenario::of(3, 3).play(|s| {
        let idle = restart_a_leader(s);
        let acks = PARTITIONS.map(|id| s.hold(acks(id).from(idle)));
        s.save_everywhere();
        let orders = s.count(Mail::about(|gist| matches!(gist, Gist::TransferLeadership)));
        s.wait(secs(50));
        // The controller's orders to its own node are not seen.
        s.assume(orders.get() > 0);
        let is_sparing = orders.get() <= 2 * PARTITIONS.len();
        s.expect(Promise::Majority, is_sparing, format_args!("it is tried {} times", orders.get()));
        acks.into_iter().for_each(|trap| s.lift(trap));
        let is_even = s.comes_true(secs(30), |world| leads_any(world, idle));
        s.expect(Promise::Recovery, is_even, "it is never tried again");
    });
}

#[test]
fn new_nodes_take_their_share_of_clients_and_a_draining_one_sends_its_own_away() {
    Scenario::of(3, 6).play(|s| {
        let clients_on = |s: &Stage, node| s.node(node).expect("it is running").metrics().clients;
        let mut fleet = Fleet::start(s, 120, 0);
        let mut write_for_ten_seconds = |s: &mut Stage| {
            for _ in 0..40 {
                fleet.round_within(s, ms(100));
                s.wait(ms(250));
            }
        };
        for _ in 0..3 {
            s.join();
            s.wait(secs(1));
        }
        write_for_ten_seconds(s);
        let counts: Vec<_> = s.nodes().map(|node| clients_on(s, node)).collect();
        let is_even = counts.iter().all(|count| (8..=34).contains(count));
        s.expect(Promise::Recovery, is_even, format_args!("the nodes have {counts:?} clients"));

        s.administer(AdminChange::Drain(Host::Node(5).address()));
        write_for_ten_seconds(s);
        s.expect(Promise::Recovery, clients_on(s, 5) == 0, "a draining node keeps its clients");
    });
}

/// Too few nodes are overloaded for the whole cluster to count as that.
#[test]
fn leaders_are_uneven_while_one_replica_is_overloaded_and_another_is_away() {
    at_full_size(3, 3).play(|s| {
        let [idle, busy, away] = s.members(P1);
        (0..2).for_each(|_| s.join());
        let mut flood = Flood::start(s, 4, 8);
        s.kill(idle);
        s.save_everywhere();
        s.start(idle);
        s.wait(secs(1));
        let rivals = s.hold(votes().from(idle));
        s.kill(away);
        s.until("one leads all", |world| {
            PARTITIONS.iter().all(|id| world.leader_of((*id).into()) == Some(busy))
        });
        s.lift(rivals);
        s.throttle_disk(busy, 3000);
        flood.go_on(s, secs(4));
        s.expect(Promise::Majority, !leads_any(s, idle), "writes have waited for an election");
        s.repair_disk(busy);
    });
}
