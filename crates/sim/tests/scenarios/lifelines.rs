//! A member whose connections close is replaced quickly, but only if it has died, and never while it may deliver.

use std::time::Duration;

use tidelog_client::GroupOptions;
use tidelog_sim::{Application, Closing, Host, Promise, Van, ms, secs};

use crate::script::{STREAM, Scenario, Stage};

const DISMISSED: &str = "coordinator dismissed a member whose lifeline had closed";

fn start_members(s: &mut Stage, count: usize) {
    (0..count).for_each(|_| _ = s.add_worker(STREAM, Default::default()));
    s.wait(secs(3));
}

/// Writes for every part of the stream, and demands that the group has it all within `limit`.
#[track_caller]
fn is_read_within(s: &mut Stage, vans: u32, limit: Duration) {
    let writes: Vec<_> = (0..vans).map(|van| s.send(Van(van))).collect();
    let is_read = s.comes_true(limit, |world| {
        writes.iter().all(|write| world.answer(*write).is_some()) && world.consumer_lag().is_none()
    });
    s.expect(Promise::Recovery, is_read, format_args!("after {limit:?}, {:?}", s.consumer_lag()));
}

#[track_caller]
fn nobody_is_replaced(s: &mut Stage, members: usize) {
    s.wait(secs(7));
    let replaced = (0..members).find(|member| s.expulsions(*member) > 0);
    s.expect(Promise::Checkpoints, replaced.is_none(), format_args!("live worker {replaced:?} was replaced"));
}

/// So many send a heartbeat only every half second, so the heir has to be told.
#[test]
fn a_dead_members_keys_move_within_a_second() {
    for members in [2, 250] {
        Scenario::of(3, 2).variant(format!("{members} members")).reaches(DISMISSED).play(|s| {
            start_members(s, members);
            for member in [0, 1, 0] {
                s.restart_worker(member);
                is_read_within(s, 2 * members as u32 + 16, secs(1));
            }
        });
    }
}

#[test]
fn a_member_whose_node_dies_or_is_paused_is_not_replaced() {
    for (node, is_paused) in (0..5).flat_map(|node| [(node, false), (node, true)]) {
        Scenario::of(5, 2).variant(format!("n{node}, paused: {is_paused}")).play(|s| {
            start_members(s, 12);
            if is_paused {
                s.pause(Host::Node(node))
            } else {
                s.kill(node)
            }
            is_read_within(s, 64, secs(3));
            s.wait(secs(2));
            s.resume(Host::Node(node));
            nobody_is_replaced(s, 12);
        });
    }
}

#[test]
fn a_member_whose_connections_are_all_reset_is_not_replaced() {
    for closing in [Closing::Reset, Closing::Hangup] {
        Scenario::of(3, 2).reaches("member withdrew its lifeline").play(|s| {
            start_members(s, 3);
            for _ in 0..5 {
                s.break_connections(Host::Worker(0), closing);
                is_read_within(s, 64, ms(700));
                s.wait(ms(1100));
            }
            nobody_is_replaced(s, 3);
        });
    }
}

/// A firewall that restarts does this.
#[test]
fn a_member_whose_connections_are_all_reset_has_its_whole_lease_to_come_back() {
    Scenario::of(3, 2).play(|s| {
        start_members(s, 3);
        let (member, nodes) = ([Host::Worker(0)], s.nodes().map(Host::Node).collect::<Vec<_>>());
        s.cut_one_way(&nodes, &member);
        s.break_connections(member[0], Closing::Reset);
        s.wait(ms(20));
        s.cut(&member, &nodes);
        s.wait(secs(3));
        s.reconnect(&member, &nodes);
        nobody_is_replaced(s, 3);
    });
}

#[test]
fn a_member_that_loses_one_connection_while_it_is_paused_is_not_replaced() {
    Scenario::of(3, 1).on_seeds(10).play(|s| {
        start_members(s, 1);
        s.pause(Host::Worker(0));
        s.break_connection(Host::Worker(0), Closing::Hangup);
        s.wait(secs(3));
        s.resume(Host::Worker(0));
        nobody_is_replaced(s, 1);
    });
}

#[test]
fn a_member_that_is_too_far_away_for_a_lifeline_reads_on_without() {
    Scenario::of(3, 1).play(|s| {
        start_members(s, 2);
        s.nodes().for_each(|node| s.slow_sending(node, ms(150)));
        s.wait(secs(3));
        is_read_within(s, 16, secs(3));
        nobody_is_replaced(s, 2);
        s.nodes().for_each(|node| s.slow_sending(node, Duration::ZERO));
    });
}

/// A proxy hangs up, so the nodes see it die. It sees nothing, and has the records of a second partition in its buffer.
#[test]
fn a_member_never_hears_that_its_connections_have_closed() {
    Scenario::of(3, 2).reaches(DISMISSED).play(|s| {
        s.save_everywhere();
        let slow = Application { write_delay: secs(2), ..Default::default() };
        let member = s.add_application(STREAM, GroupOptions::default(), slow);
        s.until("it has records in hand", |world| world.has_records_in_hand(member));
        s.wait(ms(300));
        let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
        s.cut_one_way(&nodes, &[Host::Worker(member)]);
        s.break_connections(Host::Worker(member), Closing::Hangup);
        s.wait(ms(20));
        s.cut(&nodes, &[Host::Worker(member)]);
        s.add_worker(STREAM, Default::default());
        s.wait(secs(3));
    });
}
