//! A witness beside restarts of its own, changes of voters, and an operator's ordinary work.

use tidelog_protocol::marks;
use tidelog_protocol::wire::AdminChange;

use crate::bad_disks::{EVERY_KIND, Kept, refuses_without};
use crate::health::is_safe_to_stop;
use crate::script::*;

#[test]
fn one_node_is_dead_and_the_witness_restarts_while_the_other_reboots() {
    for (kept, is_killed) in EVERY_KIND.into_iter().flat_map(|kept| [(kept, false), (kept, true)]) {
        Scenario::of(3, 1).reaches("a witness vouched for a disk").play(|s| {
            let [a, b, witness] = s.members(kept.log(s));
            s.cut_power(a);
            s.stop(b);
            s.reboot(b);
            for _ in 0..2 {
                s.wait(secs(1));
                if is_killed {
                    s.kill(witness)
                } else {
                    s.stop(witness)
                }
                s.start(witness);
            }
            s.start(b);
            kept.commit(s);
        });
    }
}

/// Its disk may still say that it has met no run since the stop.
#[test]
fn a_witness_is_killed_before_it_has_saved_that_it_has_met_a_run() {
    Scenario::of(3, 1).on_seeds(10).play(|s| {
        let [a, b, witness] = s.members(P1);
        s.kill(a);
        s.stop(b);
        s.wait(secs(1));
        let backup = s.back_up(b);
        s.stall_disk(witness, secs(3));
        s.start(b);
        s.wait(ms(500));
        s.kill(witness);
        s.start(a);
        s.write_through(a);
        s.send(Van(1));
        s.wait(secs(4));
        s.kill(a);
        s.restore(b, &backup, Restoration::Rebooted);
        [b, witness].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.send(Van(2));
        s.wait(secs(4));
        s.start(a);
        s.save(Van(2));
    });
}

#[test]
fn a_witness_whose_own_disk_has_gone_back_does_not_vouch() {
    for how in [Restoration::Rebooted, Restoration::InPlace] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, witness] = s.members(P1);
            s.kill(a);
            s.stop(b);
            s.wait(secs(1));
            let backups = [b, witness].map(|node| s.back_up(node));
            s.start(b);
            s.wait(ms(500));
            s.kill(witness);
            s.start(a);
            s.save(Van(1));
            s.kill(a);
            s.restore(b, &backups[0], Restoration::Rebooted);
            s.restore(witness, &backups[1], how);
            [b, witness].into_iter().for_each(|node| s.start(node));
            // The witness is in doubt itself, so no leader would show that it had vouched.
            let ((), reached) = marks::watch(|| s.wait(secs(3)));
            let has_vouched = reached.contains_key("a witness vouched for a disk");
            s.expect(Promise::Agreement, !has_vouched, "an old disk has been vouched for");
            refuses_without(s, a, Kept::Records);
        });
    }
}

/// The witness has yet to hear that a fourth voter was added, and its removal cannot be committed without `b`.
#[test]
fn a_witness_is_cut_off_while_it_is_losing_its_vote() {
    Scenario::of(4, 1).play(|s| {
        let ([a, b, witness], newcomer) = (s.members(METADATA), s.outsider(METADATA));
        s.kill(a);
        s.stop(b);
        let backup = s.back_up(b);
        s.start(a);
        s.change(AdminChange::Drain(Host::Node(witness).address()));
        let has_four = |world: &World, node| {
            world.replicas_on(node).iter().any(|it| it.log == METADATA && it.voters.len() == 4)
        };
        s.until("a fourth voter is added", |world| has_four(world, a));
        s.assume(!has_four(s, witness));
        s.isolate(witness);
        s.wait(ms(100));
        s.start(b);
        s.wait(secs(5));
        [a, newcomer].into_iter().for_each(|node| s.kill(node));
        s.restore(b, &backup, Restoration::Rebooted);
        s.reconnect_all();
        s.start(b);
        s.wait(secs(5));
        [a, newcomer].into_iter().for_each(|node| s.start(node));
        Kept::Metadata.commit(s);
    });
}

#[test]
fn a_witness_that_has_lost_its_vote_for_good_is_not_waited_for() {
    Scenario::of(4, 1).play(|s| {
        let ([a, b, witness], newcomer) = (s.members(METADATA), s.outsider(METADATA));
        let id = s.id_of(witness).unwrap();
        s.kill(a);
        s.stop(b);
        s.start(a);
        s.change(AdminChange::Drain(Host::Node(witness).address()));
        s.until("it has lost its vote", |world| {
            let of_a = world.replicas_on(a).iter().find(|it| it.log == METADATA);
            of_a.is_some_and(|it| it.has_settled_voters && !it.voters.contains(&id))
        });
        s.kill(witness);
        s.start(b);
        s.wait(secs(3));
        [newcomer, b].into_iter().for_each(|node| s.kill(node));
        s.start(b);
        Kept::Metadata.commit(s);
    });
}

#[test]
fn nodes_restart_in_turn_and_any_other_dies_during_any_restart() {
    for (last, step) in (0..3).flat_map(|last| [(last, 1), (last, 2)]) {
        Scenario::of(3, 1).play(|s| {
            for node in 0..=last {
                s.stop(node);
                if node == last {
                    s.cut_power((last + step) % 3);
                }
                s.start(node);
                EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
                s.wait(ms(300));
            }
        });
    }
}

#[test]
fn nodes_reboot_in_turn_as_soon_as_each_is_safe_to_stop() {
    Scenario::of(3, 1).play(|s| {
        s.start_traffic();
        for node in [0, 1, 2, 0] {
            let deadline = s.now() + secs(15);
            while !is_safe_to_stop(s, node) {
                s.expect(Promise::Recovery, s.now() < deadline, "it is never safe to stop");
                s.wait(ms(20));
            }
            s.stop(node);
            s.reboot(node);
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
            s.start(node);
        }
    });
}

#[test]
fn a_replica_that_waits_for_its_witness_counts_for_neither_health_nor_a_safe_stop() {
    Scenario::of(5, 1).bootstrapped_by(5).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [a, b, c, d, e] = s.members(P1);
        [a, b].into_iter().for_each(|node| s.kill(node));
        s.stop(c);
        let witness = s.node_of(s.unmet_witnesses(c).next().unwrap()).unwrap();
        s.cut(&[Host::Node(c)], &[Host::Node(witness)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
        s.wait(secs(3));
        let is_healthy = s.problem() == Ok(None);
        s.expect(Promise::Majority, !is_healthy, "the cluster calls itself healthy");
        s.kill(witness);
        let is_safe = [a, b, d, e].into_iter().any(|node| node != witness && is_safe_to_stop(s, node));
        s.expect(Promise::Majority, !is_safe, "a node is called safe to stop");
    });
}
