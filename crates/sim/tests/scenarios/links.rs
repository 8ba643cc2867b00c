//! Connections that mislead. The random search found each of these; see `journal/bugs/`.

use tidelog_protocol::wire::{AdminChange, AdminRequest, Request};
use tidelog_sim::{Conditions, Damage, Progress};
use tidelog_storage::FileName;

use crate::script::*;

#[test]
fn most_of_a_cluster_is_lost_but_no_majority() {
    Scenario::of(3, 1).play(|s| {
        for _ in 3..8 {
            s.add_node(3).unwrap();
        }
        s.until("they join", |world| world.map().nodes().len() == 8);
        s.assume(s.map().open_partitions(s.map().streams().next().unwrap().id).all(|it| it.id == P1));
        for node in 2..8 {
            if node % 2 == 0 { s.isolate(node) } else { s.cut_power(node) }
        }
        let producers: Vec<_> =
            (0..8).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        let writes: Vec<_> = producers.iter().filter_map(|it| s.write(*it, Van(1), None)).collect();
        let all = s.comes_true(secs(5), |world| writes.iter().all(|write| world.answer(*write).is_some()));
        s.expect(Promise::Majority, all, "some gateway is still trying one lost node after another");
    });
}

#[test]
fn restarted_voters_can_hear_a_longer_log_that_cannot_be_elected() {
    Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5).play(|s| {
        let [leader, ahead, a, b, c] = s.members(P1);
        s.write_through(leader);
        s.save(Van(1));
        s.kill(a);
        s.kill(b);
        s.kill(c);
        s.send(Van(1));
        s.wait(ms(1));
        s.kill(leader);
        s.cut(&[Host::Node(ahead)], &[Host::Node(b), Host::Node(c)]);
        [a, b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        s.save(Van(2));
    });
}

#[test]
fn a_lagging_follower_answers_many_heartbeats_at_once_over_a_slow_link() {
    many_heartbeats_are_answered_at_once(4, 60_000, 600);
    // A probe carries one entry, but that can be as large as a full append.
    many_heartbeats_are_answered_at_once(1, 240_000, 600);
    // The link itself drops the repeats of a large one.
    many_heartbeats_are_answered_at_once(1, 12_000, 40);
}

fn many_heartbeats_are_answered_at_once(missed_entries: usize, padding_bytes: usize, bytes_per_ms: u64) {
    Scenario::of(3, 1).with_nodes(|config| config.storage = Default::default()).play(|s| {
        let [leader, follower, laggard] = s.members(P1);
        s.write_through(leader);
        s.kill(laggard);
        (0..missed_entries).for_each(|_| _ = s.save(Reading { padding_bytes, ..Van(1).into() }));
        s.set_conditions(Conditions { bytes_per_ms, ..Conditions::FAIR });
        let answers = s.hold(acks(P1).from(laggard));
        s.start(laggard);
        s.wait(ms(200));
        // It rejects this entry, so the probe starts at what it lacks. Its answers to heartbeats come after.
        s.save(Van(1));
        // Long enough for forty, as they thin out.
        s.wait(secs(16));
        s.release(answers);
        s.wait(ms(100));
        s.kill(follower);
        save_behind(s, (missed_entries + 1) * padding_bytes, bytes_per_ms);
    });
}

/// Saves a record, which may wait for only so many bytes to cross the slow link.
#[track_caller]
fn save_behind(s: &mut Stage, bytes: usize, bytes_per_ms: u64) {
    let began = s.now();
    s.save(Van(1));
    let (took, allowed) = (s.now() - began, ms(bytes as u64 / bytes_per_ms));
    s.expect(Promise::Recovery, took <= allowed, format_args!("probes clog the link for {took:?}"));
}

#[test]
fn a_lagging_follower_answers_a_heartbeat_every_tick_over_a_slow_link() {
    a_heartbeat_is_answered_every_tick(60, 4_000, 600);
    // The link itself drops the repeats of a large append.
    a_heartbeat_is_answered_every_tick(14, 1_000, 30);
}

fn a_heartbeat_is_answered_every_tick(missed_entries: usize, padding_bytes: usize, bytes_per_ms: u64) {
    Scenario::of(3, 1).with_nodes(|config| config.storage = Default::default()).play(|s| {
        let [leader, follower, laggard] = s.members(P1);
        s.write_through(leader);
        s.kill(laggard);
        (0..missed_entries).for_each(|_| _ = s.save(Reading { padding_bytes, ..Van(1).into() }));
        s.set_conditions(Conditions { bytes_per_ms, ..Conditions::FAIR });
        let mut answers = vec![s.hold(acks(P1).from(laggard))];
        s.start(laggard);
        s.wait(ms(200));
        s.save(Van(1));
        // Each trap is set for long enough to catch the answer to a heartbeat.
        for last in 0..20 {
            s.wait(ms(500));
            s.lift(answers[last]);
            answers.push(s.hold(acks(P1).from(laggard)));
        }
        for trap in &answers {
            s.deliver(*trap);
            s.wait(ms(50));
        }
        s.lift(answers[20]);
        s.kill(follower);
        // What it has missed, and a probe of one entry for each answer.
        save_behind(s, (missed_entries + answers.len()) * padding_bytes, bytes_per_ms);
    });
}

#[test]
fn a_reader_catches_up_over_a_slow_link() {
    Scenario::of(3, 1).with_nodes(|config| config.storage = Default::default()).play(|s| {
        for _ in 0..16 {
            s.save(Reading { padding_bytes: 60_000, ..Van(1).into() });
        }
        s.set_conditions(Conditions { bytes_per_ms: 600, ..Conditions::FAIR });
        let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        let progress = s.stopped(reader);
        s.expect(Promise::Recovery, progress == Progress::Finished, format_args!("{progress:?}"));
    });
}

#[test]
fn an_operator_asks_for_more_than_a_slow_link_can_carry_at_once() {
    Scenario::of(3, 64).play(|s| describe_over_a_slow_link(s, 400));
}

#[test]
fn the_same_with_fewer_and_larger_answers() {
    Scenario::of(3, 256).play(|s| describe_over_a_slow_link(s, 120));
}

fn describe_over_a_slow_link(s: &mut Stage, times: usize) {
    s.set_conditions(Conditions { bytes_per_ms: 500, ..Conditions::FAIR });
    let describe = Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true });
    let calls: Vec<_> = (0..times).map(|_| s.call(describe.clone())).collect();
    let all = s.comes_true(secs(20), |world| calls.iter().all(|call| world.reply(*call).is_some()));
    s.expect(Promise::Recovery, all, "the answers do not come");
    s.demand(Request::Admin(AdminRequest::Status));
}

#[test]
fn a_reader_resumes_through_a_node_that_knows_an_older_stream_by_the_name() {
    Scenario::of(4, 1).play(|s| {
        let stale = s.outsider(METADATA);
        s.hold(map_news().to(stale));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.create(STREAM);
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let start = Start::Checkpoint(tidelog_protocol::Checkpoint::origin(stream, HashRange::ALL));
        let reader =
            s.add_consumer(STREAM, ReaderOptions { start, ..Default::default() }, ms(0), Some(stale));
        s.wait(secs(1));
        let progress = s.progress(reader);
        s.expect(Promise::Checkpoints, *progress == Progress::Reading, format_args!("{progress:?}"));
    });
}

/// The name cannot be used again while the only replica has not heard.
#[test]
fn a_producer_hears_that_its_stream_is_deleted_while_the_name_is_kept() {
    Scenario::of(7, 2).with_stream(|stream| stream.replicas = 1).play(|s| {
        let (stale, informed) = (s.leader(P1), s.leader(P2));
        let voters: [_; 3] = s.members(METADATA);
        s.assume(!voters.contains(&stale) && stale != informed);
        let [first, second] = [P1, P2].map(|partition| s.van_in(partition));
        s.write_through(stale);
        s.save(second);
        s.hold(map_news().to(stale));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.wait(ms(200));
        let told = s.send(second);
        s.answer_to(told);
        let next = s.send(first);
        s.wait(secs(1));
        let is_misled = s.place(next).is_some_and(|place| place.partition == P1);
        s.expect(Promise::Saved, !is_misled, "a record went to the stream that was known to be deleted");
    });
}

#[test]
fn a_file_is_deleted_while_a_node_that_wants_it_is_out_of_touch() {
    Scenario::of(3, 1)
        .with_nodes(|config| config.tuning.snapshot_after_bytes = 512)
        .reaches("map replaced whole")
        .play(|s| {
            s.save(Van(1));
            s.rolled(P1);
            s.finalized(P1);
            s.wait(secs(1));
            let [_, node, _] = s.members(METADATA);
            s.kill(node);
            s.isolate(node);
            s.damage(node, Some(FileName::Sealed(P1)), Damage::Lose);
            s.start(node);
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            (0..40).for_each(|n| s.create(&format!("other-{n}")));
            // A node keeps recent changes for its peers only until it restarts.
            s.nodes().filter(|other| *other != node).for_each(|other| s.kill(other));
        });
}

#[test]
fn a_thaw_cannot_be_committed() {
    Scenario::of(5, 2).reaches("frozen parent learnt of the abort from the map").play(|s| {
        s.assume_apart(P1, P2);
        s.hold(signals!(Frozen | Decided));
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Frozen);
        s.hold(acks(P2));
        s.rolls_back(&merge);
        s.wait(secs(2));
    });
}
