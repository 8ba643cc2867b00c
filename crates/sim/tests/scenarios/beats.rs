//! Writes that wait for the beat, and those that must not: `journal/the-beat.md`.

use std::time::Duration;

use crate::script::*;

/// So long that a wait for it stands out from all else.
const BEAT: Duration = Duration::from_millis(150);

#[test]
fn a_trickle_of_writes_makes_an_entry_a_beat() {
    Scenario::of(4, 1).with_beat(BEAT).reaches("write waited for the beat").play(|s| {
        let (entry_node, leader) = (s.outsider(P1), s.leader(P1));
        s.write_through(entry_node);
        s.wait(BEAT * 5);
        s.save(Van(0));
        let answers = s.count(acks(P1).to(leader));
        let mut writes = Vec::new();
        for van in 1..=100 {
            writes.push(s.send(Van(van)));
            s.wait(BEAT / 50);
        }
        writes.into_iter().for_each(|write| _ = s.saved(write));
        let count = answers.get();
        s.expect(
            Promise::Sanity,
            count < 30,
            format_args!("followers answered {count} times for 100 writes"),
        );
    });
}

#[test]
fn a_write_that_meets_a_reshard_waits_for_no_beat() {
    Scenario::of(4, 1).with_beat(BEAT).play(|s| {
        let entry_node = s.outsider(P1);
        s.write_through(entry_node);
        s.wait(BEAT * 5);
        // Its ack comes just after a beat, so the next write has most of one to wait.
        s.save(Van(1));
        let (sent_at, write) = (s.now(), s.send(Van(1)));
        s.wait(ms(5));
        let child = s.rolled(P1);
        let partition = s.saved(write);
        let took = s.now() - sent_at;
        s.expect(Promise::Sanity, took < BEAT * 2 / 3, format_args!("the write took {took:?}"));
        let (sent_at, next) = (s.now(), s.send(Van(1)));
        let is_in_child = s.saved(next) == child && [P1, child].contains(&partition);
        s.expect(Promise::Sanity, is_in_child && s.now() - sent_at < BEAT / 3, "a redirected write waited");
    });
}
