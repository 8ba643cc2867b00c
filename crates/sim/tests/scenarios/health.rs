//! `healthy` and `safe-to-stop` beside a replica that is up, and of no use: `journal/bugs/healthy-beside-a-useless-replica.md`.

use tidelog_protocol::LogId;
use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response, SLOW_DISKS};

use crate::script::*;

pub fn is_safe_to_stop(s: &mut Stage, node: usize) -> bool {
    let answer = s.ask(Request::Admin(AdminRequest::SafeToStop(Host::Node(node).address())));
    matches!(answer, Ok(Ok(Response::Admin(AdminResponse::Obstacles(obstacles)))) if obstacles.is_empty())
}

/// As `status` says it, so whatever the warnings.
pub fn is_healthy(s: &mut Stage) -> bool {
    let answer = s.ask(Request::Admin(AdminRequest::Status));
    matches!(answer, Ok(Ok(Response::Admin(AdminResponse::Status(status)))) if status.problems.is_empty())
}

/// Both must say no for as long as the fault lasts.
fn expect_warnings_against_stopping(s: &mut Stage, node: usize) {
    s.wait(secs(4));
    for _ in 0..5 {
        let is_healthy = s.problem() == Ok(None);
        s.expect(Promise::Majority, !is_healthy, "the cluster calls itself healthy");
        let is_safe = is_safe_to_stop(s, node);
        s.expect(Promise::Majority, !is_safe, format_args!("n{node} is called safe to stop"));
        s.wait(secs(1));
    }
}

#[test]
fn a_followers_disk_hangs_in_a_quiet_cluster() {
    Scenario::of(3, 1).play(|s| {
        let [leader, sick, _] = s.members(P1);
        s.stall_disk(sick, secs(600));
        s.save(Van(1));
        expect_warnings_against_stopping(s, leader);
    });
}

/// It keeps up with so few writes, and none of its syncs is a stall. But a failover that needed it would take too long.
#[test]
fn one_disk_of_three_is_slow_in_a_quiet_cluster() {
    for extra in [ms(300), ms(412)] {
        Scenario::of(3, 2).variant(format!("{extra:?}")).play(|s| {
            s.slow_disk(2, extra);
            for van in 0..40 {
                s.send(Van(van));
                s.wait(ms(500));
                if van >= 10 {
                    let is_safe = is_safe_to_stop(s, van as usize % 2);
                    s.expect(Promise::Majority, !is_safe, "a sound node is called safe to stop");
                    let is_healthy = s.problem() == Ok(None);
                    s.expect(Promise::Majority, !is_healthy, "the cluster calls itself healthy");
                }
            }
            let may_stop_it = (0..5).any(|_| is_safe_to_stop(s, 2));
            s.expect(Promise::Recovery, may_stop_it, "the slow node may not be stopped");
            s.repair_disk(2);
            s.until_healthy();
        });
    }
}

/// An operator who accepts that can still restart them in turn, and is still told of a node that is down.
#[test]
fn disks_that_are_all_slow_are_the_only_obstacle_to_a_stop() {
    Scenario::of(3, 2).play(|s| {
        let obstacles = |s: &mut Stage, node| match s
            .ask(Request::Admin(AdminRequest::SafeToStop(Host::Node(node).address())))
        {
            Ok(Ok(Response::Admin(AdminResponse::Obstacles(obstacles)))) => obstacles,
            other => vec![format!("{other:?}")],
        };
        s.slow_all_disks(ms(250));
        let mut may_be_overruled = false;
        for van in 0..20 {
            s.send(Van(van));
            s.wait(ms(500));
            if van >= 10 {
                let is_content = s.problem() == Ok(None);
                s.expect(Promise::Majority, !is_content, "the status neither complains nor warns");
                let all = obstacles(s, van as usize % 3);
                s.expect(Promise::Majority, !all.is_empty(), "a node is called safe to stop");
                may_be_overruled |= all == [SLOW_DISKS];
            }
        }
        s.expect(Promise::Recovery, may_be_overruled, "a cluster of slow disks cannot be upgraded");
        s.kill(2);
        s.send(Van(0));
        let has_another = obstacles(s, 0).iter().any(|it| it != SLOW_DISKS);
        s.expect(Promise::Majority, has_another, "slow disks hide a node that is down");
        s.start(2);
        s.slow_all_disks(ms(1));
        s.until_healthy();
    });
}

/// Its data has its full count of good replicas, and no repair would make it any better.
#[test]
fn a_cluster_whose_disks_are_all_slow_is_healthy_again_after_a_wipe_while_it_is_written_to() {
    for sync_ms in [60, 250] {
        Scenario::of(3, 2).play(|s| {
            s.slow_all_disks(ms(sync_ms));
            s.wipe(2);
            s.start(2);
            let (began, mut has_healed) = (s.now(), false);
            while s.now() < began + secs(30) {
                s.send(Van(0));
                s.wait(ms(200));
                has_healed |= s.now() > began + secs(10) && is_healthy(s);
            }
            s.expect(Promise::Recovery, has_healed, "it is not healthy within 30 s");
            s.slow_all_disks(ms(1));
        });
    }
}

/// An idle node goes on reporting its last write.
#[test]
fn slow_writes_are_forgotten_by_a_cluster_that_makes_no_more() {
    Scenario::of(3, 2).play(|s| {
        s.slow_all_disks(ms(250));
        (0..8).for_each(|van| _ = s.save(Van(van)));
        s.wait(secs(2));
        s.slow_all_disks(ms(1));
        s.wait(secs(8));
        let is_well = s.problem() == Ok(None) && is_safe_to_stop(s, 0);
        s.expect(Promise::Recovery, is_well, "writes of long ago still count against it");
    });
}

/// Its peers have too few timings to find it slow.
#[test]
fn one_disk_of_three_is_slow_in_an_idle_cluster() {
    Scenario::of(3, 1).play(|s| {
        s.slow_disk(2, ms(412));
        for _ in 0..3 {
            s.save(Van(1));
            s.wait(secs(2));
        }
        let is_warned = s.problem() != Ok(None) && !is_safe_to_stop(s, 0);
        s.expect(Promise::Majority, is_warned, "the cluster says that it can spare a sound node");
        s.wait(secs(10));
        s.repair_disk(2);
        s.wait(secs(8));
        let is_well = is_safe_to_stop(s, 0) && s.problem() == Ok(None);
        s.expect(Promise::Recovery, is_well, "with no more records, the mended disk still does not count");
    });
}

#[test]
fn the_only_disk_hangs() {
    Scenario::of(1, 1).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1).play(|s| {
        s.stall_disk(0, secs(600));
        s.send(Van(1));
        expect_warnings_against_stopping(s, 0);
    });
}

#[test]
fn a_follower_is_cut_off_from_its_leader_and_still_reports() {
    Scenario::of(3, 1).play(|s| {
        let [leader, one, other] = s.members(P1);
        s.assume_apart(P1, METADATA);
        let controller = s.leader(METADATA);
        s.cut(&[Host::Node(leader)], &[Host::Node(one + other - controller)]);
        s.save(Van(1));
        expect_warnings_against_stopping(s, controller);
    });
}

#[test]
fn two_followers_are_cut_off_from_each_other() {
    Scenario::of(6, 1).play(|s| {
        let [leader, one, other] = s.members(P1);
        s.assume(one.max(other) >= 3);
        let controller = s.leader(METADATA);
        s.assume(controller != one && controller != other);
        s.cut(&[Host::Node(one)], &[Host::Node(other)]);
        expect_warnings_against_stopping(s, leader);
        let is_safe = is_safe_to_stop(s, one);
        s.expect(Promise::Recovery, is_safe, "neither end of the cut may be stopped");
    });
}

#[test]
fn a_follower_answers_pings_and_gets_no_entries() {
    Scenario::of(3, 1).play(|s| {
        let [leader, starved, _] = s.members(P1);
        s.save(Van(1));
        s.hold(appends(P1).to(starved));
        s.save(Van(1));
        expect_warnings_against_stopping(s, leader);
    });
}

/// `journal/bugs/a-drain-ended-before-its-vote-had-gone.md`
#[test]
fn a_drain_waits_until_the_last_change_of_voters_is_over() {
    Scenario::of(4, 1).play(|s| {
        let shard = LogId::CoordinatorShard(0);
        let [leader, leaver, _] = s.members(shard);
        let (id, address) = (s.id_of(leaver), Host::Node(leaver).address());
        s.change(AdminChange::Drain(address));
        let is_unsettled = |world: &World| {
            let mut own = world.replicas_on(leader).iter().filter(|it| it.log == shard);
            own.any(|it| !it.has_settled_voters && it.voters.iter().all(|voter| Some(*voter) != id))
        };
        s.until("the voter is removed", is_unsettled);
        s.hold(acks(shard));
        for _ in 0..10 {
            let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) =
                s.ask(Request::Admin(AdminRequest::Status))
            else {
                continue;
            };
            let is_early = status.nodes.iter().any(|it| it.drained) && is_unsettled(s);
            s.expect(Promise::Majority, !is_early, "a node is drained while a group may need its vote");
            s.wait(ms(200));
        }
    });
}

/// A copy gave way to a new one for its zone, and was not counted when a later choice needed its machine.
#[test]
fn history_is_spread_over_new_machines_in_uneven_zones() {
    let scenario = Scenario::of(5, 6).on_machines(&[0, 0, 0, 3, 4]).in_zones(2).bootstrapped_by(3);
    scenario.with_stream(|it| it.replicas = 5).play(|s| {
        s.save_everywhere();
        (1..=6).for_each(|id| _ = s.rolled(tidelog_protocol::PartitionId(id)));
        (0..2).for_each(|_| s.join());
        s.wait(secs(30));
        s.until_healthy();
    });
}
