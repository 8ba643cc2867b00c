//! A key's first reading fails, and the next must not take its place.

use crate::memory::{fill_with_keys, limit_a_followers_memory, numbered};
use crate::script::*;

#[test]
fn a_first_reading_that_missed_its_deadline_is_not_locked_out() {
    Scenario::of(5, 1).reaches("record was kept from being its key's first").play(|s| {
        let entry_node = s.outsider(P1);
        s.write_through(entry_node);
        s.save(Van(1));
        let lost = s.hold(requests(P1));
        let first = s.send_with(numbered(2, 0), Some(ms(100)));
        s.answer_to(first);
        s.lift(lost);
        let second = s.send(numbered(2, 1));
        s.answer_to(second);
        let again = [0, 1, 2].map(|key_seq| s.send(numbered(2, key_seq)));
        again.into_iter().for_each(|write| _ = s.saved(write));
    });
}

/// The second reading is sent before the refusal of the first is heard of, and arrives when there is room.
#[test]
fn a_first_reading_that_found_no_memory_is_not_locked_out() {
    Scenario::of(5, 1).reaches("record was kept from being its key's first").play(|s| {
        let (follower, entry_node) = (limit_a_followers_memory(s), s.outsider(P1));
        s.write_through(entry_node);
        fill_with_keys(s);
        let (gateway, leader) = (s.gateway(), s.leader(P1));
        let refusal = s.hold(answers().from(leader));
        s.send(numbered(9000, 0));
        s.catch(refusal);
        let late = s.hold(requests(P1));
        s.send(numbered(9000, 1));
        s.catch(late);
        s.pause(gateway);
        s.kill(follower);
        s.reconfigure(follower, |node| node.memory_bytes = 64 << 20);
        s.start(follower);
        s.wait(secs(6));
        s.assume(s.leader_of(P1.into()) == Some(leader));
        s.release(late);
        s.wait(ms(100));
        s.release(refusal);
        s.resume(gateway);
        s.wait(secs(1));
        s.save(numbered(9000, 0));
    });
}

/// The same, but the second reading arrives at a leader that knows nothing of the refusal. About half of the seeds get it there.
#[test]
fn a_first_reading_that_the_last_leader_refused_is_not_locked_out() {
    Scenario::of(5, 1).on_seeds(10).play(|s| {
        let (follower, entry_node) = (limit_a_followers_memory(s), s.outsider(P1));
        s.write_through(entry_node);
        fill_with_keys(s);
        let (gateway, leader) = (s.gateway(), s.leader(P1));
        let refusal = s.hold(answers().from(leader));
        s.send(numbered(9000, 0));
        s.catch(refusal);
        s.cut(&[gateway], &[Host::Node(entry_node)]);
        s.send(numbered(9000, 1));
        s.wait(ms(20));
        s.pause(gateway);
        s.kill(follower);
        s.reconfigure(follower, |node| node.memory_bytes = 64 << 20);
        s.start(follower);
        s.wait(secs(1));
        s.kill(leader);
        s.successor(P1, leader);
        s.lift(refusal);
        s.wait(secs(1));
        s.reconnect_all();
        s.wait(secs(4));
        s.resume(gateway);
        s.wait(secs(2));
        s.save(numbered(9000, 0));
    });
}

fn fail_at_one_producer_and_go_on_at_another(s: &mut Stage, says_so: bool) {
    let entry_node = s.outsider(P1);
    s.write_through(entry_node);
    s.save(Van(1));
    let lost = s.hold(requests(P1));
    let first = s.send_with(numbered(2, 0), Some(ms(100)));
    s.answer_to(first);
    s.lift(lost);
    let other = s.write_through(entry_node);
    if says_so {
        s.begin_vans_at(other, 0);
    }
    let second = s.send(numbered(2, 1));
    s.answer_to(second);
}

#[test]
fn a_reading_that_may_not_be_first_does_not_lock_out_one_that_failed_at_another_producer() {
    Scenario::of(5, 1).play(|s| {
        fail_at_one_producer_and_go_on_at_another(s, true);
        (0..3).for_each(|key_seq| _ = s.save(numbered(2, key_seq)));
    });
}

/// A key's first record may have any number. Unless its sender says so, nobody can know that there was one before.
#[test]
fn a_first_reading_that_a_silent_sender_has_passed_at_another_producer_is_kept() {
    Scenario::of(5, 1).play(|s| {
        fail_at_one_producer_and_go_on_at_another(s, false);
        let late = s.send(numbered(2, 0));
        let answer = s.answer_to(late);
        let is_kept = answer == tidelog_sim::Answer::Unknown(tidelog_client::Reason::Passed);
        s.expect(Promise::Resent, is_kept, format_args!("it is answered {answer:?}"));
    });
}

/// The van sends the reading that failed through another gateway, rests until its key has expired, and comes back.
#[test]
fn a_key_is_not_held_back_for_a_reading_that_was_saved_elsewhere_and_has_expired() {
    Scenario::of(5, 1).with_stream(|stream| stream.key_expiry = Some(secs(5))).play(|s| {
        let entry_node = s.outsider(P1);
        let gateway = s.write_through(entry_node);
        s.save(numbered(2, 0));
        let lost = s.hold(requests(P1));
        let failed = s.send_with(numbered(2, 1), Some(ms(100)));
        s.answer_to(failed);
        s.lift(lost);
        s.wait(secs(2));
        s.write_through(entry_node);
        s.save(numbered(2, 1));
        s.wait(secs(150));
        s.write_with(gateway);
        s.save(numbered(2, 2));
    });
}

#[test]
fn a_first_reading_is_not_passed_by_an_expiry_that_has_been_switched_off() {
    Scenario::of(5, 1).with_stream(|stream| stream.key_expiry = Some(secs(5))).play(|s| {
        s.write_through(s.outsider(P1));
        s.save(Van(1));
        let settings = s.map().stream_named(STREAM).unwrap().settings.clone();
        let settings = tidelog_protocol::StreamSettings { key_expiry: None, ..settings };
        s.administer(tidelog_protocol::wire::AdminChange::ConfigureStream(STREAM.into(), settings));
        s.wait(secs(2));
        let lost = s.hold(requests(P1));
        let first = s.send_with(numbered(2, 0), Some(ms(100)));
        s.answer_to(first);
        s.lift(lost);
        s.wait(secs(10));
        let second = s.send(numbered(2, 1));
        s.answer_to(second);
        s.save(numbered(2, 0));
    });
}
