//! More than a queue can hold. The random search has too little data to fill one.

use tidelog_protocol::wire::{AdminRequest, Request};
use tidelog_sim::Weather;

use crate::script::*;

#[test]
fn more_is_written_during_an_outage_than_a_partition_can_queue() {
    Scenario::of(3, 1).reaches("partition's queue is full").play(|s| {
        let [leader, one, other] = s.members(P1);
        let producers: Vec<_> = (0..48).map(|_| s.write_through(leader)).collect();
        s.wait(ms(100));
        [one, other].into_iter().for_each(|follower| s.kill(follower));
        s.wait(ms(100));
        let writes: Vec<_> = (0..)
            .zip(producers)
            .flat_map(|(van, it)| s.write(it, Reading { padding_bytes: 200_000, ..Van(van).into() }, None))
            .collect();
        s.wait(ms(300));
        s.start(one);
        writes.into_iter().for_each(|write| _ = s.saved(write));
    });
}

#[test]
fn more_calls_come_at_once_than_the_controller_can_queue() {
    Scenario::of(3, 1).reaches("controller's queue is full").play(|s| {
        let leader = s.leader(METADATA);
        s.connect_operator(Some(leader));
        let trap = s.hold(acks(METADATA));
        let calls: Vec<_> = (0..4200).map(|_| s.call(Request::Admin(AdminRequest::Status))).collect();
        s.wait(ms(100));
        s.release(trap);
        s.wait(secs(5));
        let are_answered = calls.iter().all(|call| s.reply(*call).is_some_and(Result::is_ok));
        s.expect(Promise::Majority, are_answered, "a call that was dropped is not made again");
    });
}

#[test]
fn many_large_descriptions_are_asked_for_over_the_only_link_that_is_left() {
    Scenario::of(3, 1).play(|s| {
        (0..100).fold(P1, |parent, _| s.rolled(parent));
        let [leader, entry_node, other] = s.members(METADATA);
        s.kill(other);
        s.set_weather(Weather { bytes_per_ms: 500, window_bytes: 64 << 10, ..Weather::FAIR });
        s.connect_operator(Some(entry_node));
        for _ in 0..400 {
            s.call(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true }));
        }
        s.wait(secs(3));
        s.write_through(leader);
        s.save(Van(1));
    });
}

#[test]
fn calls_pile_up_in_an_outage() {
    Scenario::of(4, 1).play(|s| {
        let entry_node = s.outsider(P1);
        s.connect_operator(Some(entry_node));
        let (relayed, outage) = (s.count(requests(P1).from(entry_node)), s.hold(answers()));
        let calls: Vec<_> = (0..600).map(|_| s.call(Request::End(P1))).collect();
        s.wait(secs(1));
        let repeats = relayed.get() - calls.len();
        s.expect(
            Promise::Majority,
            repeats < 600,
            format_args!("{repeats} repeats crowd the link in a second"),
        );
        s.lift(outage);
        let all = s.comes_true(secs(2), |world| calls.iter().all(|call| world.reply(*call).is_some()));
        s.expect(Promise::Majority, all, "some calls never get their turn");
    });
}

#[test]
fn a_leaders_memory_is_full_of_another_groups_entries() {
    Scenario::of(3, 2).with_nodes(|node| node.memory_bytes = 256 << 10).play(|s| {
        s.assume_apart(P1, P2);
        let (stuffer, stuffed) = (s.leader(P1), s.leader(P2));
        let [first, second] = [P1, P2].map(|partition| s.van_in(partition));
        s.write_through(stuffer);
        s.save(first);
        // The entry arrives, and the news that it is committed never does.
        let answers = s.hold(acks(P1));
        s.send(Reading { padding_bytes: 100_000, ..first.into() });
        s.catch(answers);
        s.wait(ms(20));
        s.hold(raft(P1).to(stuffed));
        s.release(answers);
        s.write_through(stuffed);
        s.save(second);
    });
}
