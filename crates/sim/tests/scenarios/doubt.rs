//! A start is in doubt unless there is proof for it.

use tidelog_node::Purpose;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Damage;
use tidelog_storage::FileName;

use crate::bad_disks::{EVERY_KIND, Kept, Observer, refuses_without, roll_back};
use crate::giving_up::waits_for;
use crate::script::*;

fn five() -> Scenario {
    Scenario::of(5, 1).bootstrapped_by(5).with_stream(|stream| stream.replicas = 5)
}

#[test]
fn a_disk_that_goes_back_at_a_boot_does_not_elect_a_laggard() {
    for kept in EVERY_KIND {
        Scenario::of(3, 1).play(|s| {
            let [a, b, _] = roll_back(s, kept, Restoration::Rebooted, Observer::None);
            s.start(b);
            refuses_without(s, a, kept);
        });
    }
}

#[test]
fn a_backup_that_is_written_over_the_files_does_not_elect_a_laggard() {
    // Where a start needs no proof, the sign must do by itself.
    for trusts_disk in [false, true] {
        for kept in EVERY_KIND {
            Scenario::of(3, 1)
                .with_nodes(|node| node.trust_disk = trusts_disk)
                .reaches("demoted replica caught up")
                .play(|s| {
                    let [a, b, _] = roll_back(s, kept, Restoration::InPlace, Observer::None);
                    s.start(b);
                    refuses_without(s, a, kept);
                });
        }
    }
}

#[test]
fn doubt_outlasts_a_restart_of_the_process() {
    for after_ms in [0, 1, 5, 1500] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, _] = roll_back(s, Kept::Records, Restoration::Rebooted, Observer::None);
            s.start(b);
            s.wait(ms(after_ms));
            s.kill(b);
            s.start(b);
            refuses_without(s, a, Kept::Records);
        });
    }
}

#[test]
fn a_disk_that_goes_back_at_a_boot_has_never_heard_of_the_partition() {
    Scenario::of(3, 1).play(|s| {
        let backups: Vec<_> = s.nodes().map(|node| s.back_up(node)).collect();
        let child = s.rolled(P1);
        let [a, b, c] = s.members(child);
        s.kill(c);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backups[b], Restoration::Rebooted);
        [b, c].into_iter().for_each(|node| s.start(node));
        let is_led = s.comes_true(secs(6), |world| world.leader_of(child.into()).is_some());
        s.expect(Promise::Agreement, !is_led, "the child has a leader that lacks a saved record");
    });
}

#[test]
fn every_node_loses_power_and_one_dies_once_all_have_returned() {
    for kept in EVERY_KIND {
        Scenario::of(3, 1).play(|s| {
            let [a, b, c] = s.members(kept.log(s));
            s.nodes().for_each(|node| s.cut_power(node));
            s.nodes().for_each(|node| s.start(node));
            kept.commit(s);
            s.wait(ms(500));
            s.cut_power(a);
            [b, c].into_iter().for_each(|node| s.kill(node));
            [b, c].into_iter().for_each(|node| s.start(node));
            kept.commit(s);
        });
    }
}

#[test]
fn every_node_loses_power_and_the_longest_log_needs_repairing() {
    Scenario::of(3, 1).with_nodes(|node| node.storage.chunk_entries = 1).play(|s| {
        let [a, b, c] = s.members(P1);
        s.kill(c);
        s.write_through(a);
        s.save(Van(1));
        s.cut(&[Host::Node(a)], &[Host::Node(b)]);
        s.send(Van(1));
        s.wait(secs(3));
        s.nodes().for_each(|node| s.cut_power(node));
        s.damage(a, Some(FileName::Segment(P1)), Damage::Lose);
        s.reconnect_all();
        s.nodes().for_each(|node| s.start(node));
        s.save(Van(2));
    });
}

/// The others would lend the entry only if they knew it to be committed, and they wait for the longest log.
#[test]
fn the_longest_log_needs_an_entry_that_only_it_knows_to_be_committed() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| node.storage.chunk_entries = 1);
    scenario.reaches("replay met a damaged entry").play(|s| {
        let [a, ..] = s.members::<3>(P1);
        s.write_through(a);
        s.save(Van(1));
        s.wait(secs(1));
        let (late, write) = (s.hold(acks(P1)), s.send(Van(1)));
        s.catch(late);
        let news = s.hold(appends(P1));
        s.release(late);
        s.saved(write);
        s.send(Van(1));
        // The write-ahead log goes round, so that only the segment has the entry.
        (0..500).for_each(|_| Kept::GroupState.commit(s));
        s.wait(secs(1));
        s.nodes().for_each(|node| s.cut_power(node));
        s.damage(a, Some(FileName::Segment(P1)), Damage::Lose);
        s.lift(news);
        s.nodes().for_each(|node| s.start(node));
        s.save(Van(2));
    });
}

#[test]
fn one_node_is_dead_and_the_others_reboot_in_turn() {
    for (kept, dead_for) in EVERY_KIND.into_iter().flat_map(|kept| [0, 3000].map(|it| (kept, ms(it)))) {
        Scenario::of(3, 1).reaches("a witness vouched for a disk").play(|s| {
            let [a, b, c] = s.members(kept.log(s));
            s.cut_power(a);
            s.wait(dead_for);
            for node in [b, c, b] {
                s.stop(node);
                s.reboot(node);
                s.wait(secs(2));
                s.start(node);
                kept.commit(s);
            }
        });
    }
}

#[test]
fn a_node_reboots_cleanly_beside_a_hung_disk() {
    Scenario::of(3, 1).reaches("a witness vouched for a disk").play(|s| {
        let [_, b, hung] = s.members(P1);
        s.stall_disk(hung, secs(30));
        s.save(Van(1));
        s.wait(secs(5));
        s.stop(b);
        s.reboot(b);
        s.start(b);
        s.save(Van(1));
        s.wait(secs(25));
    });
}

/// The snapshot is of a node that had stopped cleanly, so it has the note that names its witness.
#[test]
fn a_witness_vouches_for_a_disk_only_once() {
    for reboots_first in [true, false] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, witness] = s.members(P1);
            s.kill(a);
            s.stop(b);
            let backup = s.back_up(b);
            if reboots_first {
                s.reboot(b);
            }
            // The witness meets the next run, but learns nothing of its writes.
            let envelopes = s.hold(raft(P1).from(b).to(witness));
            s.start(b);
            s.wait(ms(100));
            s.cut(&[Host::Node(witness)], &[Host::Node(a), Host::Node(b)]);
            s.lift(envelopes);
            s.start(a);
            s.write_through(a);
            s.send(Van(1));
            s.wait(secs(4));
            s.kill(a);
            s.restore(b, &backup, Restoration::Rebooted);
            s.reconnect_all();
            s.start(b);
            refuses_without(s, a, Kept::Records);
        });
    }
}

#[test]
fn a_witness_that_was_down_meanwhile_does_not_vouch() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, witness] = s.members(P1);
        s.kill(a);
        s.stop(b);
        let backup = s.back_up(b);
        // It meets the next run, and forgets both that and the stop.
        s.start(b);
        s.wait(ms(100));
        s.kill(witness);
        s.start(a);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backup, Restoration::Rebooted);
        [b, witness].into_iter().for_each(|node| s.start(node));
        refuses_without(s, a, Kept::Records);
    });
}

#[test]
fn a_sole_replica_goes_on_after_a_loss_of_power() {
    Scenario::of(1, 1).bootstrapped_by(1).with_stream(|stream| stream.replicas = 1).play(|s| {
        s.save(Van(1));
        s.cut_power(0);
        s.start(0);
        [Kept::Records, Kept::GroupState].into_iter().for_each(|kept| kept.commit(s));
    });
}

#[test]
fn of_five_replicas_three_sound_ones_end_the_doubt() {
    for kept in EVERY_KIND {
        five().reaches("inquiry settled for members that are not in doubt").play(|s| {
            let [dead, rebooted, next, ..] = s.members::<5>(kept.log(s));
            s.cut_power(dead);
            s.cut_power(rebooted);
            s.start(rebooted);
            s.wait(secs(3));
            s.cut_power(next);
            kept.commit(s);
        });
    }
}

#[test]
fn members_that_are_in_doubt_themselves_end_no_doubt() {
    five().play(|s| {
        let [a, b, c, d, e] = s.members(P1);
        [d, e].into_iter().for_each(|node| s.kill(node));
        let backups = [b, c].map(|node| s.back_up(node));
        s.save(Van(1));
        s.kill(a);
        for (node, backup) in [b, c].into_iter().zip(&backups) {
            s.restore(node, backup, Restoration::Rebooted);
        }
        [b, c, d, e].into_iter().for_each(|node| s.start(node));
        refuses_without(s, a, Kept::Records);
    });
}

/// The leader still counts the old disk's acknowledgement, and needs only one more.
#[test]
fn a_leader_that_an_old_disk_cannot_hear_is_fenced() {
    five().play(|s| {
        let [leader, old, loyal, c, d] = s.members(P1);
        s.write_through(leader);
        s.save(Van(1));
        s.wait(secs(2));
        let (backup, late) = (s.back_up(old), s.hold(appends(P1).from(leader).to(loyal)));
        s.hold(appends(P1).from(leader).to(c).or(appends(P1).from(leader).to(d)));
        s.send(Van(1));
        s.wait(ms(20));
        s.cut(&[Host::Node(leader)], &[Host::Node(old)]);
        s.restore(old, &backup, Restoration::Rebooted);
        s.start(old);
        s.wait(secs(2));
        s.lift(late);
        s.deliver(late);
        s.wait(ms(300));
        s.kill(leader);
        s.kill(loyal);
        s.write_through(c);
        s.send(Van(2));
        s.wait(secs(3));
    });
}

#[test]
fn a_cluster_of_the_last_version_comes_back_from_a_loss_of_power() {
    crate::migration::sample("five-voters-stopped-unevenly-2").losing_records().play(|s| {
        s.nodes().for_each(|node| s.start(node));
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    });
}

#[test]
fn a_node_that_trusts_its_disk_waits_for_nobody() {
    Scenario::of(3, 1).with_nodes(|node| node.trust_disk = true).play(|s| {
        s.nodes().for_each(|node| s.cut_power(node));
        (1..3).for_each(|node| s.start(node));
        s.save(Van(1));
    });
}

#[test]
fn the_only_observer_loses_power_before_an_election_and_is_cut_off_from_one_member() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, c] = s.members(P1);
        let (backup, lag) = (s.back_up(b), s.hold(appends(P1).to(c)));
        s.save(Van(1));
        // Both are gone before they have saved a commit index, or a watermark that would expose `b`.
        let votes = s.hold(raft_to(Purpose::Vote, P1));
        s.kill(a);
        s.reboot(a);
        s.catch(votes);
        s.kill(c);
        s.restore(b, &backup, Restoration::Blocks);
        [lag, votes].into_iter().for_each(|trap| s.lift(trap));
        s.cut(&[Host::Node(a)], &[Host::Node(c)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.save(Van(1));
    });
}

/// `a` may not lead, and its last entries never reach the member that could.
#[test]
fn the_only_observer_has_lost_power_and_can_neither_lead_nor_pass_its_entries_on() {
    Scenario::of(3, 1).play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.cut_power(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.hold(appends(P1).from(a));
        s.cut(&[Host::Node(a)], &[Host::Node(c)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        let is_led = s.comes_true(secs(6), |world| world.leader_of(P1.into()).is_some());
        s.expect(Promise::Agreement, !is_led, "it has a leader that lacks a saved record");
    });
}

#[test]
fn a_witness_that_is_cut_off_for_a_whole_run_has_no_old_disk_to_vouch_for() {
    for restarts in [false, true] {
        Scenario::of(3, 1).play(|s| {
            let [a, b, witness] = s.members(P1);
            s.kill(a);
            s.stop(b);
            let backup = s.back_up(b);
            s.isolate(witness);
            [a, b].into_iter().for_each(|node| s.start(node));
            if restarts {
                s.wait(secs(1));
                s.kill(b);
                s.start(b);
            }
            s.write_through(a);
            waits_for(s, witness);
            s.kill(a);
            s.restore(b, &backup, Restoration::Rebooted);
            s.reconnect_all();
            s.start(b);
            s.write_through(b);
            s.save(Van(2));
        });
    }
}

#[test]
fn a_witness_has_restarted_too_while_the_third_member_is_dead() {
    Scenario::of(3, 1).play(|s| {
        let [a, b, witness] = s.members(P1);
        s.cut_power(a);
        s.stop(b);
        s.kill(witness);
        [b, witness].into_iter().for_each(|node| s.start(node));
        EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
    });
}

/// The disks are proved, so no seal is forced.
#[test]
fn a_witness_that_has_died_is_given_up_and_nothing_is_lost() {
    Scenario::of(3, 1).on_seeds(17).play(|s| {
        let [a, b, witness] = s.members(P1);
        s.save(Van(1));
        s.kill(a);
        s.stop(b);
        s.cut_power(witness);
        [a, b].into_iter().for_each(|node| s.start(node));
        waits_for(s, witness);
        s.give_up_and_save(witness);
        s.expect(Promise::Saved, !s.map().is_condemned(P1), "its seal is forced");
        s.wipe(witness);
    });
}

#[test]
fn the_nodes_are_stopped_in_turn_and_one_never_returns() {
    for dead in 0..3 {
        Scenario::of(3, 1).play(|s| {
            s.nodes().for_each(|node| s.stop(node));
            s.nodes().filter(|node| *node != dead).for_each(|node| s.start(node));
            EVERY_KIND.into_iter().for_each(|kept| kept.commit(s));
        });
    }
}

/// Each time, the disk that goes back has voted under members that are being changed, and one of those is away.
#[test]
fn a_disk_goes_back_while_one_of_five_voters_is_being_replaced() {
    for after_ms in [0, 3, 6, 10, 20, 50, 150, 400] {
        Scenario::of(6, 1).bootstrapped_by(5).play(|s| {
            let [leader, old, leaving, laggard, _] = s.members(METADATA);
            let backup = s.back_up(old);
            let (voters, lag) = (s.map().voters().to_vec(), s.hold(appends(METADATA).to(laggard)));
            s.change(AdminChange::Drain(Host::Node(leaving).address()));
            s.until("other voters are wanted", |world| world.map().voters() != voters);
            s.wait(ms(after_ms));
            Kept::Metadata.commit(s);
            s.isolate(leader);
            s.restore(old, &backup, Restoration::Rebooted);
            s.lift(lag);
            s.start(old);
            s.wait(secs(4));
            s.reconnect_all();
            Kept::Metadata.commit(s);
        });
    }
}
