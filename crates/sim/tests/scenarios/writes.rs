//! What a leader may say of a batch, and when.

use crate::script::*;

/// Three replicas, and a fourth node that relays every write to them.
fn relayed(s: &mut Stage) -> usize {
    let entry_node = s.outsider(P1);
    s.write_through(entry_node);
    s.save(Van(1));
    entry_node
}

#[test]
fn every_node_loses_power_before_it_has_synced() {
    Scenario::of(3, 1).play(|s| {
        s.save(Van(1));
        s.nodes().for_each(|node| s.stall_disk(node, secs(1)));
        for _ in 0..5 {
            s.send(Van(1));
            s.wait(ms(20));
        }
        s.nodes().for_each(|node| s.cut_power(node));
    });
}

#[test]
fn every_node_loses_power_just_after_an_acknowledgement() {
    Scenario::of(3, 1).play(|s| {
        for _ in 0..5 {
            s.save(Van(1));
            s.nodes().for_each(|node| s.cut_power(node));
            s.nodes().for_each(|node| s.start(node));
        }
    });
}

#[test]
fn a_batch_overtakes_one_that_is_lost() {
    Scenario::of(4, 1).reaches("batch came out of order").play(|s| {
        relayed(s);
        let lost = s.hold(requests(P1));
        s.send(Van(1));
        s.catch(lost);
        s.lift(lost);
        s.save(Van(1));
    });
}

#[test]
fn a_batch_arrives_twice() {
    Scenario::of(4, 1).reaches("repeated record skipped").play(|s| {
        relayed(s);
        let duplicate = s.copy(requests(P1));
        s.save(Van(1));
        s.release(duplicate);
        s.wait(ms(20));
    });
}

#[test]
fn a_probe_asks_after_a_record_that_will_never_commit() {
    Scenario::of(4, 1).play(|s| {
        relayed(s);
        let leader = s.leader(P1);
        s.hold(appends(P1).from(leader));
        let write = s.send(Van(1));
        s.wait(ms(600));
        s.kill(leader);
        s.successor(P1, leader);
        s.saved(write);
    });
}

#[test]
fn a_leader_is_paused_and_its_successor_killed() {
    Scenario::of(5, 1).play(|s| {
        s.start_traffic();
        let first = s.leader(P1);
        s.hold(answers().from(first));
        s.wait(ms(20));
        s.pause(Host::Node(first));
        let second = s.successor(P1, first);
        s.hold(answers().from(second));
        s.wait(ms(500));
        s.kill(second);
        s.resume(Host::Node(first));
        s.calm();
        s.save_everywhere();
    });
}

#[test]
fn a_numbered_reading_comes_again_after_a_split_and_a_merge() {
    Scenario::of(5, 1).reaches("key table turned a record away").play(|s| {
        let reading = Reading { key_seq: Some(7), ..Van(1).into() };
        s.save(reading);
        let split = s.split(P1);
        s.succeeds(&split);
        let merge = s.merge(split.0.children[0].id, split.0.children[1].id);
        s.succeeds(&merge);
        s.write_through(0);
        s.save(reading);
    });
}

#[test]
fn a_numbered_reading_is_saved_while_the_key_table_is_being_copied() {
    Scenario::of(5, 1).play(|s| {
        let reading = Reading { key_seq: Some(7), ..Van(1).into() };
        let prepared = s.hold(signals!(Prepared));
        let roll = s.roll(P1);
        s.assume_apart(P1, roll.child());
        s.catch(prepared);
        s.save(reading);
        s.release(prepared);
        s.succeeds(&roll);
        s.write_through(0);
        s.save(reading);
    });
}

/// Found by the random search: `journal/bugs/follower-full-of-uncommitted-entries.md`.
#[test]
fn a_deposed_leader_is_full_of_entries_that_never_committed() {
    Scenario::of(3, 1).with_nodes(|config| config.memory_bytes = 128 << 10).play(|s| {
        let [old, ..] = s.members::<3>(P1);
        s.write_through(old);
        s.save(Van(1));
        s.isolate(old);
        s.send(Reading { padding_bytes: 100_000, ..Van(1).into() });
        s.wait(ms(20));
        let gateway = s.gateway();
        s.pause(gateway);
        let new = s.successor(P1, old);
        s.write_through(new);
        s.save(Van(2));
        s.kill(3 - old - new);
        s.reconnect_all();
        s.save(Van(2));
    });
}
