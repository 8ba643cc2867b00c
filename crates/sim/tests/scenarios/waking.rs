//! A process is resumed after a long suspension, or from a snapshot that includes its machine's memory.

use tidelog_protocol::Instant;

use crate::histories::back_up;
use crate::late_nodes::roll_until;
use crate::script::*;

#[test]
fn suspended_nodes_save_nothing_in_the_history_that_was_given_up() {
    for replicas in [1, 3] {
        let scenario = Scenario::of(5, 1).with_stream(|stream| stream.replicas = replicas).losing_records();
        scenario.reaches("a node woke from a long sleep").play(|s| {
            let backups = back_up(s);
            let child = s.rolled(P1);
            let lost = roll_until(s, child, |on| on.contains(&3) && (on.len() == 1 || on.contains(&4)));
            let leader = s.leader(lost);
            s.assume(leader >= 3);
            s.write_through(leader);
            s.save(Van(1));
            s.wait(secs(2));
            s.write_off_since(Instant(0));
            (3..5).for_each(|node| s.pause(Host::Node(node)));
            let write = s.send(Van(1));
            s.wait(ms(100));
            (0..3).for_each(|node| s.restore(node, &backups[node], Restoration::DeclaredBlocks));
            (0..3).for_each(|node| s.start(node));
            s.wait(secs(3));
            s.give_up(0).unwrap().unwrap();
            s.wait(secs(4));
            let news = s.hold(map_news());
            (3..5).for_each(|node| s.resume(Host::Node(node)));
            s.wait(ms(500));
            s.release(news);
            s.wait(secs(10));
            let is_lost = matches!(s.answer(write), Some(Answer::Saved(id, _)) if *id == lost);
            s.expect(Promise::Saved, !is_lost, "a record is saved in the history that was given up");
        });
    }
}

/// The two that lack the record had ended their inquiries long before they were suspended.
#[test]
fn nodes_that_wake_ask_a_holder_for_its_tail() {
    Scenario::of(3, 1).losing_records().reaches("a node woke from a long sleep").play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.write_through(a);
        s.kill(c);
        let backup = s.back_up(b);
        s.save(Van(1));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        let elections = s.hold(votes());
        [b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(3));
        s.start(a);
        s.wait(secs(2));
        s.stall_disk(a, secs(60));
        [b, c].into_iter().for_each(|node| s.pause(Host::Node(node)));
        s.wait(secs(7));
        s.lift(elections);
        [b, c].into_iter().for_each(|node| s.resume(Host::Node(node)));
        s.write_through(b);
        let write = s.send(Van(2));
        let is_at_its_offset = matches!(s.answer_to(write), Answer::Saved(P1, Some(0)));
        s.expect(Promise::Agreement, !is_at_its_offset, "it has a leader that lacks a saved record");
    });
}

#[test]
fn a_node_that_wakes_makes_a_majority_in_time() {
    Scenario::of(3, 1).reaches("a node woke from a long sleep").play(|s| {
        let [a, b, c] = s.members(P1);
        s.pause(Host::Node(b));
        s.wait(secs(4));
        s.cut_power(a);
        s.wait(secs(4));
        s.resume(Host::Node(b));
        s.write_through(c);
        s.save(Van(1));
    });
}

/// Another run of `b` may have saved a record with `a`.
#[test]
fn with_strict_recovery_a_resumed_process_hears_every_member() {
    for shows_in_the_wall_clock in [false, true] {
        Scenario::of(3, 1).with_nodes(|node| node.strict_recovery = true).play(|s| {
            let [a, b, c] = s.members(P1);
            s.pause(Host::Node(b));
            s.cut_power(a);
            match shows_in_the_wall_clock {
                true => s.skew_clock(Host::Node(b), 4000),
                false => s.wait(secs(4)),
            }
            s.resume(Host::Node(b));
            s.write_through(c);
            let write = s.send(Van(1));
            s.wait(secs(8));
            s.expect(Promise::Saved, s.answer(write).is_none(), "it votes without the third member");
            s.start(a);
            s.saved(write);
        });
    }
}
