//! `node give-up` meets slow replicas, or the return of the node that it gives up.

use tidelog_protocol::wire::AdminChange;
use tidelog_storage::{Disk, FileName};

use crate::forced_seals::expect_set_aside;
use crate::giving_up::waits_for;
use crate::script::*;

/// The command's second look must not take a partition that is stuck for one that goes on by itself.
#[test]
fn what_is_stuck_is_sealed_though_the_survivors_are_slow() {
    for (nodes, extra) in [3, 5].into_iter().flat_map(|nodes| [40, 200].map(|it| (nodes, ms(it)))) {
        Scenario::of(nodes, 1).variant(format!("{nodes}, {extra:?}")).play(|s| {
            let [a, b, dead] = s.members(P1);
            s.save(Van(1));
            [a, b, dead].into_iter().for_each(|node| s.cut_power(node));
            [a, b].into_iter().for_each(|node| s.start(node));
            waits_for(s, dead);
            [a, b].into_iter().for_each(|node| s.slow_sending(node, extra));
            s.give_up(dead).unwrap().unwrap();
            s.expect(Promise::Recovery, s.map().is_condemned(P1), "its seal is not forced");
            [a, b].into_iter().for_each(|node| s.slow_sending(node, ms(0)));
            s.wait(secs(2));
            s.save_everywhere();
            s.wipe(dead);
        });
    }
}

/// The disks are proved, so the partition goes on by itself once its replicas have heard from each other.
#[test]
fn giving_up_a_witness_forces_no_seal_on_slow_replicas() {
    give_up_a_witness(false);
    give_up_a_witness(true);
}

/// The one that is sound still has the other's last word, that it waits.
#[test]
fn giving_up_a_witness_forces_no_seal_though_the_replicas_are_slow_to_hear_each_other() {
    Scenario::of(7, 1).play(|s| {
        let ([a, b, witness], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume([a, b, witness].iter().filter(|it| voters.contains(it)).count() <= 1);
        // It has to catch up, so the controller would take the partition for stuck.
        s.kill(a);
        s.save(Van(1));
        s.stop(b);
        s.cut_power(witness);
        [a, b].into_iter().for_each(|node| s.start(node));
        waits_for(s, witness);
        let talk = s.hold(raft(P1));
        let mut stakes = s.begin_giving_up(witness).unwrap().unwrap();
        s.wait(ms(150));
        stakes.reassess(&[a, b].map(|node| s.node(node).unwrap().waits()));
        s.expect(Promise::Saved, stakes.partitions.is_empty(), "the command goes on to force its seal");
        s.release(talk);
        s.expect(Promise::Saved, !s.map().is_condemned(P1), "its seal is forced");
        s.save(Van(1));
        s.wipe(witness);
    });
}

fn give_up_a_witness(is_longer: bool) {
    Scenario::of(7, 1).on_seeds(if is_longer { 20 } else { 3 }).play(|s| {
        let ([a, b, witness], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume(!is_longer || !voters.contains(&a) && !voters.contains(&b));
        s.save(Van(1));
        s.kill(a);
        s.stop(b);
        s.cut_power(witness);
        [a, b].into_iter().for_each(|node| s.start(node));
        waits_for(s, witness);
        [a, b].into_iter().for_each(|node| s.slow_disk(node, ms(if is_longer { 1200 } else { 200 })));
        [a, b].into_iter().for_each(|node| s.slow_sending(node, ms(if is_longer { 150 } else { 0 })));
        s.give_up(witness).unwrap().unwrap();
        [a, b].into_iter().for_each(|node| s.slow_sending(node, ms(0)));
        s.expect(Promise::Saved, !s.map().is_condemned(P1), "its seal is forced");
        [a, b].into_iter().for_each(|node| s.slow_disk(node, ms(0)));
        s.wipe(witness);
    });
}

/// It is given up with two records that no other node has, and comes and goes before the seal is forced.
fn return_before_the_seal(s: &mut Stage) -> usize {
    let [a, b, c] = s.members(P1);
    s.write_through(a);
    s.save(Van(1));
    s.wait(secs(2));
    let lag = s.hold(appends(P1).from(a));
    (0..2).for_each(|_| _ = s.send(Van(1)));
    s.wait(ms(100));
    let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
    s.cut(&[gateway], &nodes);
    [a, b, c].into_iter().for_each(|node| s.cut_power(node));
    s.lift(lag);
    [b, c].into_iter().for_each(|node| s.start(node));
    s.wait(secs(6));
    s.begin_giving_up(a).unwrap().unwrap();
    s.wait(ms(2500));
    start_in_vain(s, a);
    s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
    s.wait(secs(2));
    a
}

fn start_in_vain(s: &mut Stage, node: usize) {
    s.start(node);
    s.until("it stops", |world| !world.is_running(node));
}

#[test]
fn a_node_that_returns_just_before_the_forced_seal_leaves_its_tail_as_unchecked() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let node = return_before_the_seal(s);
        let file = s.back_up(node).read(FileName::Unchecked(P1), 0, usize::MAX).unwrap();
        let lines = file.iter().filter(|byte| **byte == b'\n').count();
        s.expect(Promise::Saved, lines >= 2, "it has not kept its tail apart");
        s.wipe(node);
    });
}

#[test]
fn a_node_that_returned_just_before_the_forced_seal_sets_its_tail_aside_at_its_next_start() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let node = return_before_the_seal(s);
        start_in_vain(s, node);
        expect_set_aside(s, node, P1, 2);
        s.wipe(node);
    });
}
