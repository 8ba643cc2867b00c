//! Giving a node up before the cluster has been upgraded, and at the second try.

use tidelog_protocol::wire::{GiveUp, Request};

use crate::bad_disks::EVERY_KIND;
use crate::giving_up::waits_for;
use crate::migration::sample;
use crate::script::*;

#[test]
fn a_node_is_given_up_before_the_cluster_has_been_upgraded() {
    for dead in 0..3 {
        sample("power-lost-2").play(|s| {
            s.nodes().filter(|node| *node != dead).for_each(|node| s.start(node));
            s.wait(secs(3));
            // A producer that still has the old routes is answered `unknown` at first, as after any forced seal.
            s.write_through((dead + 1) % 3);
            s.give_up_and_save(dead);
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
            s.wipe(dead);
            s.start(dead);
        });
    }
}

#[test]
fn a_wait_before_the_cluster_has_been_upgraded_is_ended_by_trusting_the_disks() {
    sample("power-lost-2").play(|s| {
        (1..3).for_each(|node| s.start(node));
        s.wait(secs(3));
        for trusts_disk in [true, false] {
            for node in 1..3 {
                s.kill(node);
                s.reconfigure(node, |config| config.trust_disk = trusts_disk);
                s.start(node);
            }
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
        }
        s.start(0);
    });
}

#[test]
fn a_sole_replica_has_moved_before_the_cluster_has_been_upgraded() {
    sample("sole-node-2").play(|s| {
        let folder = s.back_up(0);
        s.restore(0, &folder, Restoration::Files);
        s.start(0);
        s.wait(secs(3));
        s.give_up_and_save(0);
    });
}

#[test]
fn the_command_is_cut_short_and_run_again() {
    for (told, restarts) in [(1, false), (1, true), (2, false), (2, true)] {
        Scenario::of(3, 2).play(|s| {
            s.save_everywhere();
            let lost = s.id_of(0).unwrap();
            s.nodes().for_each(|node| s.cut_power(node));
            (1..3).for_each(|node| s.start(node));
            waits_for(s, 0);
            for node in 1..=told {
                s.connect_operator(Some(node));
                let answer = s.ask(Request::GiveUp(GiveUp::Node(lost)));
                s.expect(Promise::Sanity, matches!(answer, Ok(Ok(_))), format_args!("{answer:?}"));
            }
            s.wait(secs(15));
            for node in (1..3).filter(|_| restarts) {
                s.cut_power(node);
                s.start(node);
            }
            s.wait(secs(3));
            s.write_through(1);
            s.give_up_and_save(0);
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
            s.wipe(0);
        });
    }
}
