//! The rule for numbered readings, where it meets reshards, elections, losses and archiving.
//!
//! Each write has a value of its own, so one that has an earlier write's number is a changed reading.

use tidelog_client::{Error, Outcome, ReaderOptions, Reason};
use tidelog_control::Standing;
use tidelog_protocol::{HashRange, KEY_SEQ_WAIT_AFTER_A_LOSS, Predecessor, READINGS_AFTER_A_LOSS};
use tidelog_sim::{Answer, Progress, WriteId};

use crate::crashes::Kind;
use crate::heirs::{expect_jumps, expect_outcome, numbered, restore};
use crate::object_store::{archiving, until_released};
use crate::readers::{from, origin};
use crate::script::*;

/// Where a unit that starts now begins to count.
const NEW_RUN: u64 = 1_800_000_000_000_000;

fn after(van: u32, key_seq: u64, predecessor: Option<u64>) -> Reading {
    let key_seq_after = Some(predecessor.map_or(Predecessor::None, Predecessor::Number));
    Reading { key_seq_after, ..numbered(van, key_seq) }
}

/// Reads the whole stream as a consumer does and as `stream strays` does, and demands that those find just these.
#[track_caller]
fn expect_log(s: &mut Stage, delivered: &[WriteId], kept: &[WriteId]) {
    for shows_kept in [false, true] {
        let consumer = s.read(ReaderOptions { until_end: true, shows_kept, ..ReaderOptions::default() });
        let progress = s.stopped(consumer);
        let mut output = s.output(consumer).to_vec();
        output.sort();
        let is_right = progress == Progress::Finished && output == delivered;
        s.expect(Promise::Resent, is_right, format_args!("{output:?} are delivered, and not {delivered:?}"));
    }
    let dropped = Vec::from_iter(kept.iter().filter(|it| !s.is_kept(**it)));
    s.expect(Promise::Saved, dropped.is_empty(), format_args!("{dropped:?} are not kept"));
}

/// How many readings have had this verdict, at the nodes that are running.
fn count(s: &Stage, verdict: &str) -> u64 {
    let all = s.nodes().filter_map(|node| s.node(node)).flat_map(|node| node.verdicts());
    all.flat_map(|(_, it)| it.counts()).filter(|(it, _)| it.name() == verdict).map(|(_, count)| count).sum()
}

#[track_caller]
fn send_all(s: &mut Stage, readings: impl IntoIterator<Item = Reading>) -> Vec<WriteId> {
    let writes = Vec::from_iter(readings.into_iter().map(|reading| s.send(reading)));
    writes.iter().for_each(|write| _ = s.saved(*write));
    writes
}

#[derive(Clone, Copy, Debug)]
enum Between {
    Nothing,
    AnEntryInFlight,
    AnElection,
    AReshard(Kind),
}

#[test]
fn a_resend_of_the_last_reading_is_dropped_and_a_changed_one_is_kept_whatever_comes_between() {
    use Between::*;
    for between in [Nothing, AnEntryInFlight, AnElection, AReshard(Kind::Split), AReshard(Kind::Merge)] {
        Scenario::of(5, 2).variant(format!("{between:?}")).play(|s| {
            let (van, leader, entry_node) = (s.van_in(P1).0, s.leader(P1), s.outsider(P1));
            let gateway = s.write_through(entry_node);
            let earlier = send_all(s, [numbered(van, 1)])[0];
            let held = matches!(between, AnEntryInFlight).then(|| s.hold(acks(P1)));
            let reading = s.send(numbered(van, 2));
            match between {
                Nothing => {}
                AnEntryInFlight => s.wait(ms(30)),
                AnElection => {
                    s.saved(reading);
                    s.kill(leader);
                    s.successor(P1, leader);
                    s.start(leader);
                }
                AReshard(kind) => {
                    s.saved(reading);
                    let reshard = if kind == Kind::Split { s.split(P1) } else { s.merge(P1, P2) };
                    s.succeeds(&reshard);
                }
            }
            s.resend(gateway, reading);
            let changed = [2, 1].map(|key_seq| s.send(numbered(van, key_seq)));
            s.wait(ms(30));
            held.into_iter().for_each(|trap| s.release(trap));
            changed.iter().for_each(|write| _ = s.saved(*write));
            s.until("the resend is answered", |it| it.second_outcomes(gateway).is_some());
            let verdicts = ["repeat", "stray", "copy"].map(|it| count(s, it));
            s.assume(verdicts.iter().sum::<u64>() == 3);
            s.expect(Promise::Resent, verdicts == [1, 1, 1], format_args!("the verdicts are {verdicts:?}"));
            s.expect(
                Promise::Resent,
                s.second_outcomes(gateway).unwrap()[0].is_saved(),
                "the resend is a stray",
            );
            expect_log(s, &[earlier, reading], &changed);
            s.expect(Promise::Resent, !s.is_kept(reading), "a resend of the last reading is kept");
        });
    }
}

#[test]
fn a_kept_reading_and_a_new_one_in_one_batch_are_each_told_the_truth() {
    Scenario::of(3, 1).play(|s| {
        let readings = [(7, 1), (7, 1), (7, 9), (8, 1), (7, 2), (7, 0), (7, 1), (7, 3)];
        let writes = readings.map(|(van, key_seq)| s.send(numbered(van, key_seq)));
        let offsets =
            writes.map(|it| if let Answer::Saved(_, offset) = s.answer_to(it) { offset } else { None });
        let is_right = offsets == [Some(0), None, None, Some(2), Some(3), None, None, Some(6)];
        s.expect(Promise::Saved, is_right, format_args!("the offsets are {offsets:?}"));
        expect_log(s, &[0, 3, 4, 7].map(|it| writes[it]), &[1, 5, 6].map(|it| writes[it]));
    });
}

#[test]
fn a_replaced_units_readings_are_kept_as_strays_and_delivered_once_it_numbers_its_run() {
    Scenario::of(3, 1).play(|s| {
        let mut delivered = send_all(s, (1..=400).map(|it| numbered(7, it)));
        let strays = send_all(s, (1..=100).map(|it| numbered(7, it)));
        let gateway = s.write_through(1);
        s.resend(gateway, strays[0]);
        s.until("it is answered", |it| it.second_outcomes(gateway).is_some());
        let is_flagged =
            matches!(s.second_outcomes(gateway).unwrap()[..], [Outcome::Unknown(Reason::Stray { .. })]);
        s.expect(Promise::Resent, is_flagged && count(s, "stray") >= 101, "strays are not told from resends");
        delivered.extend(send_all(
            s,
            (1..=100).map(|it| after(7, NEW_RUN + it, (it > 1).then(|| NEW_RUN + it - 1))),
        ));
        expect_log(s, &delivered, &strays);
    });
}

#[test]
fn a_named_predecessor_is_waited_for_at_any_gateway_and_a_missing_number_is_not() {
    Scenario::of(3, 1).play(|s| {
        expect_outcome(s, after(7, 2, Some(1)), "refused");
        s.write_through(1);
        expect_outcome(s, after(7, 1, None), "stored");
        expect_outcome(s, after(7, 9, Some(2)), "refused");
        s.write_through(2);
        expect_outcome(s, after(7, 2, Some(1)), "stored");
        expect_outcome(s, after(7, 9, Some(2)), "stored");
        // The van has had no ack for these.
        expect_outcome(s, after(7, 2, Some(1)), "repeat");
        expect_outcome(s, numbered(7, 5), "unknown");
    });
}

#[test]
fn partitions_of_only_kept_readings_are_archived_restored_and_passed_by_readers() {
    for salvaged in [0, 3] {
        archiving(3, 1).losing_records().variant(format!("{salvaged} folders")).play(|s| {
            let (tail, mut open) = (s.read(ReaderOptions::default()), P1);
            let (mut delivered, mut kept) = (send_all(s, (1..=20).map(|it| numbered(7, it))), Vec::new());
            for _ in 0..3 {
                open = s.rolled(open);
                kept.extend(send_all(s, (1..=20).map(|it| numbered(7, it))));
            }
            let last = s.rolled(open);
            until_released(s, open);
            delivered.extend(send_all(s, [numbered(7, 21)]));
            s.delivered(tail, delivered[20]);
            s.expect(Promise::Resent, s.output(tail) == delivered, "a reader at the tail got a kept reading");
            s.rolled(last);
            until_released(s, last);
            if salvaged > 0 {
                kept.extend(send_all(s, [numbered(7, 3)]));
                s.wait(secs(1));
            }
            restore(s, salvaged);
            delivered.extend(send_all(s, [numbered(7, 22)]));
            expect_log(s, &delivered, &kept);
            let narrow = s.read_to_end_through(0, HashRange::only(Van(7).hash()));
            s.stopped(narrow);
            s.expect(
                Promise::Resent,
                s.output(narrow) == delivered,
                "a reader of one key got a kept reading",
            );
        });
    }
}

/// The archive has each van's readings 0 to 2. Those up to 5, and van 0's new run, are acknowledged and lost.
fn lose_the_latest_readings(s: &mut Stage, vans: u32) {
    let save = |s: &mut Stage, numbers: std::ops::Range<u64>| {
        send_all(s, numbers.flat_map(|key_seq| (0..vans).map(move |van| numbered(van, key_seq))));
    };
    save(s, 0..3);
    s.rolled(P1);
    s.until("it is archived", |world| world.map().is_archived(P1));
    save(s, 3..6);
    s.save(after(0, NEW_RUN, None));
    restore(s, 0);
}

#[test]
fn after_a_restore_a_silent_van_has_time_to_resend_and_one_that_names_predecessors_loses_none() {
    archiving(3, 1).losing_records().play(|s| {
        lose_the_latest_readings(s, 4);
        expect_outcome(s, after(0, NEW_RUN + 2, Some(NEW_RUN + 1)), "refused");
        expect_outcome(s, after(0, NEW_RUN + 1, None), "stored");
        expect_outcome(s, after(0, NEW_RUN + 2, Some(NEW_RUN + 1)), "stored");

        (1..4).for_each(|van| expect_outcome(s, numbered(van, 6), "refused"));
        s.wait(KEY_SEQ_WAIT_AFTER_A_LOSS - secs(3));
        expect_outcome(s, numbered(2, 6), "refused");
        // This van still has its readings.
        (3..6).for_each(|key_seq| expect_outcome(s, numbered(1, key_seq), "stored"));
        s.wait(secs(6));
        expect_outcome(s, numbered(1, 6), "stored");
        expect_outcome(s, numbered(2, 7), "refused");
        expect_outcome(s, numbered(2, 6), "stored");
        expect_outcome(s, numbered(2, 7), "stored");
        // Another producer has not seen the van wait.
        s.write_through(1);
        expect_outcome(s, numbered(3, 6), "refused");
    });
}

#[test]
fn a_whole_fleets_gaps_are_waited_at_together() {
    archiving(3, 1).losing_records().on_seeds(1).play(|s| {
        const VANS: u32 = 1500;
        lose_the_latest_readings(s, VANS);
        let refused = Vec::from_iter((0..VANS).map(|van| s.send(numbered(van, 6))));
        let are_refused = refused.iter().all(|write| matches!(s.answer_to(*write), Answer::Refused(_)));
        s.expect(Promise::Resent, are_refused, "a key has jumped at once");
        s.wait(KEY_SEQ_WAIT_AFTER_A_LOSS + secs(3));
        send_all(s, (0..VANS).map(|van| numbered(van, 6)));
    });
}

#[test]
fn a_missing_reading_that_arrives_as_the_wait_ends_is_delivered_in_order_or_else_kept() {
    for lead in [0, 1, 5] {
        let scenario = Scenario::of(3, 1).with_stream(|it| it.key_seq_wait = Some(secs(2)));
        scenario.variant(format!("{lead} ms ahead")).play(|s| {
            let (other, own) = (s.write_through(1), s.write_through(0));
            let first = send_all(s, [numbered(7, 1)])[0];
            expect_outcome(s, numbered(7, 3), "refused");
            s.wait(secs(3));
            s.write_with(other);
            let missing = s.send(numbered(7, 2));
            s.wait(ms(lead));
            s.write_with(own);
            let waiting = s.send(numbered(7, 3));
            s.saved(waiting);
            s.saved(missing);
            match s.answer_to(missing) {
                Answer::Saved(_, Some(_)) => expect_log(s, &[first, missing, waiting], &[]),
                _ => expect_log(s, &[first, waiting], &[missing]),
            }
        });
    }
}

#[test]
fn without_a_loss_or_a_wait_no_silent_reading_ever_passes_a_gap() {
    Scenario::of(3, 1).play(|s| {
        s.save(numbered(7, 1));
        for _ in 0..3 {
            expect_outcome(s, numbered(7, 3), "refused");
            s.wait(KEY_SEQ_WAIT_AFTER_A_LOSS);
        }
    });
}

#[test]
fn with_no_wait_a_reading_passes_any_gap_but_one_that_its_own_producer_has_left() {
    Scenario::of(5, 1).with_stream(|it| it.key_seq_wait = Some(secs(0))).play(|s| {
        s.write_through(s.outsider(P1));
        [1, 5].into_iter().for_each(|key_seq| expect_outcome(s, numbered(7, key_seq), "stored"));
        let lost = s.hold(requests(P1));
        let failed = s.send_with(numbered(7, 6), Some(ms(100)));
        s.answer_to(failed);
        s.lift(lost);
        expect_outcome(s, numbered(7, 8), "refused");
        [6, 8].into_iter().for_each(|key_seq| expect_outcome(s, numbered(7, key_seq), "stored"));
    });
}

#[test]
fn a_wait_takes_a_reading_that_may_not_be_first_past_a_gap_and_never_makes_it_the_first() {
    for wait in [secs(0), secs(2)] {
        Scenario::of(3, 1).with_stream(|it| it.key_seq_wait = Some(wait)).play(|s| {
            let gateway = s.write_through(0);
            s.begin_vans_at(gateway, 1);
            expect_outcome(s, numbered(7, 1), "stored");
            [7, 8].into_iter().for_each(|van| expect_outcome(s, numbered(van, 3), "refused"));
            s.wait(secs(3));
            expect_outcome(s, numbered(7, 3), "stored");
            expect_outcome(s, numbered(8, 3), "refused");
        });
    }
}

#[test]
fn a_wait_frees_a_silent_van_that_has_had_only_some_of_its_lost_readings_back() {
    archiving(3, 1).losing_records().with_stream(|it| it.key_seq_wait = Some(secs(2))).play(|s| {
        lose_the_latest_readings(s, 2);
        expect_outcome(s, numbered(1, 3), "stored");
        expect_jumps(s, [numbered(1, 6)]);
    });
}

#[test]
fn a_silent_van_goes_on_after_only_some_of_its_lost_readings_have_come_back() {
    archiving(3, 1).losing_records().play(|s| {
        lose_the_latest_readings(s, 2);
        expect_outcome(s, numbered(1, 3), "stored");
        expect_outcome(s, numbered(1, 6), "refused");
        s.wait(KEY_SEQ_WAIT_AFTER_A_LOSS + secs(1));
        let write = s.send(numbered(1, 6));
        let is_saved = matches!(s.answer_to(write), Answer::Saved(..));
        s.expect(Promise::Recovery, is_saved, "the van is still refused");
    });
}

#[test]
fn a_silent_van_goes_on_after_a_late_gateway_has_taken_its_key_past_some_lost_readings() {
    archiving(3, 1).losing_records().play(|s| {
        lose_the_latest_readings(s, 2);
        // The archive has nothing of van 9.
        expect_outcome(s, numbered(9, 0), "stored");
        expect_jumps(s, [numbered(1, 4), numbered(9, 2)]);
        let open = s.map().open_partitions(s.map().streams().next().unwrap().id).next().unwrap().id;
        s.rolled(open);
        expect_jumps(s, [numbered(1, 6), numbered(9, 6)]);
    });
}

#[test]
fn a_key_is_past_a_loss_once_it_has_had_many_readings_that_are_no_replay() {
    archiving(3, 1).losing_records().on_seeds(2).play(|s| {
        lose_the_latest_readings(s, 4);
        let end = 3 + u64::from(READINGS_AFTER_A_LOSS);
        send_all(s, (3..end).map(|it| numbered(1, it)));
        send_all(s, (3..end - 1).map(|it| numbered(2, it)));
        let replay = s.write_through(1);
        s.let_vans_jump(replay);
        send_all(s, (3..end).map(|it| numbered(3, it)));
        s.write_through(0);
        expect_outcome(s, numbered(1, end + 1), "refused");
        expect_jumps(s, [2, 3].map(|van| numbered(van, end + 1)));
        expect_outcome(s, numbered(1, end + 1), "refused");
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    AnElection,
    ASeal,
    ARelease,
}

/// The answer is lost, and by the time that the producer asks, the key table no longer says which readings were delivered.
#[test]
fn each_reading_whose_ack_is_lost_is_told_the_truth_though_its_key_has_gone_on() {
    use Meanwhile::*;
    for meanwhile in [Nothing, AnElection, ASeal, ARelease] {
        archiving(5, 1).variant(format!("{meanwhile:?}")).play(|s| {
            let (leader, entry_node) = (s.leader(P1), s.outsider(P1));
            s.write_through(entry_node);
            let gateway = s.gateway();
            send_all(s, [numbered(7, 1), numbered(8, 1)]);
            let lost = s.hold(answers().from(leader));
            let skipping = [after(7, 2, None), after(7, 9, Some(2)), after(7, 20, Some(9))];
            let mut delivered = Vec::from_iter(skipping.map(|it| s.send(it)));
            let [passed, early] = [numbered(7, 5), numbered(8, 3)].map(|it| s.send(it));
            delivered.extend((1..=300).map(|it| s.send(numbered(9, it))));
            s.wait(ms(100));
            s.pause(gateway);
            s.lift(lost);
            match meanwhile {
                Nothing => {}
                AnElection => {
                    s.kill(leader);
                    s.successor(P1, leader);
                }
                ASeal | ARelease => {
                    s.rolled(P1);
                    s.wait(secs(3));
                }
            }
            if meanwhile == ARelease {
                until_released(s, P1);
            }
            s.resume(gateway);
            delivered.iter().for_each(|write| _ = s.saved(*write));
            let answers = [passed, early].map(|it| s.answer_to(it));
            let is_right = matches!(answers, [Answer::Unknown(_), Answer::Refused(_)]);
            s.expect(Promise::Resent, is_right, format_args!("the others are {answers:?}"));
            let kept = Vec::from_iter(delivered.iter().filter(|it| s.is_kept(**it)));
            s.expect(Promise::Resent, kept.is_empty(), format_args!("{kept:?} are delivered, and kept too"));
            s.expect(Promise::Resent, count(s, "stray") == 0, "a delivered reading is called a stray");
        });
    }
}

/// A reader has had so many of two readings, and stops. Retention deletes them, and what follows, before it goes on.
/// Each list of `later` numbers goes to a partition of its own, beginning with the readings'.
fn resume_after_retention(scenario: Scenario, had: u64, later: &[&[u64]], has_missed_any: bool) {
    scenario.with_stream(|it| it.retention.age = Some(secs(8))).play(|s| {
        send_all(s, [1, 2].map(|it| numbered(7, it)));
        let mut checkpoint = origin(s);
        checkpoint.next.raise(HashRange::ALL, had);
        let (mut last, mut open) = (P1, P1);
        for numbers in later {
            numbers.iter().for_each(|it| _ = s.save(numbered(7, *it)));
            (last, open) = (open, s.rolled(open));
        }
        s.until("it is deleted", |it| it.map().standing(last) == Standing::Gone);
        s.wait(secs(1));
        s.save(numbered(7, 3));
        let consumer = s.read(ReaderOptions { until_end: true, ..from(checkpoint) });
        let end = s.stopped(consumer);
        let is_right = if has_missed_any {
            matches!(end, Progress::Failed(Error::Expired { .. }))
        } else {
            end == Progress::Finished
        };
        s.expect(Promise::Checkpoints, is_right, format_args!("it ended with {end:?}"));
    });
}

#[test]
fn a_reader_that_has_had_every_reading_outlasts_retention() {
    resume_after_retention(Scenario::of(3, 1), 2, &[&[]], false);
}

#[test]
fn a_reader_that_has_missed_only_resends_outlasts_retention() {
    resume_after_retention(Scenario::of(3, 1), 2, &[&[1]], false);
    resume_after_retention(Scenario::of(3, 1), 2, &[&[1, 1], &[], &[1]], false);
    resume_after_retention(archiving(3, 1).reaches("a page expired"), 2, &[&[1], &[1], &[], &[1]], false);
}

#[test]
fn a_reader_that_has_missed_a_reading_among_resends_is_told() {
    for scenario in [|| Scenario::of(3, 1), || archiving(3, 1)] {
        resume_after_retention(scenario(), 1, &[&[1], &[1], &[1]], true);
        resume_after_retention(scenario(), 2, &[&[1, 3, 1], &[1]], true);
        resume_after_retention(scenario(), 2, &[&[1], &[3], &[1], &[1]], true);
    }
}

/// The merged child starts beyond the quiet parent's end, and has only a resend.
#[test]
fn a_reader_that_has_missed_only_resends_outlasts_retention_across_a_merge() {
    Scenario::of(3, 2).with_stream(|it| it.retention.age = Some(secs(8))).play(|s| {
        let (quiet, busy) = (s.van_in(P1).0, s.van_in(P2).0);
        send_all(s, [1, 2].map(|it| numbered(quiet, it)));
        send_all(s, (1..=5).map(|it| numbered(busy, it)));
        let mut checkpoint = origin(s);
        checkpoint.next.raise(s.range_of(P1), 2);
        checkpoint.next.raise(s.range_of(P2), 5);
        send_all(s, [numbered(quiet, 1), numbered(busy, 1)]);
        let merge = s.merge(P1, P2);
        s.succeeds(&merge);
        s.save(numbered(quiet, 1));
        s.rolled(merge.child());
        s.until("it is deleted", |it| it.map().standing(merge.child()) == Standing::Gone);
        s.wait(secs(1));
        let write = send_all(s, [numbered(quiet, 3)])[0];
        let consumer = s.read(ReaderOptions { until_end: true, ..from(checkpoint) });
        s.delivered(consumer, write);
    });
}

/// A gateway's first values go plain, and then its shapes widen. The resends come in the other order.
#[test]
fn a_follower_knows_a_resend_that_is_packed_otherwise_and_keeps_a_changed_reading() {
    Scenario::of(3, 1).with_rows().reaches("a frame had rows").play(|s| {
        let delivered = send_all(s, (0..100).map(|van| numbered(van, 1)));
        let leader = s.leader(P1);
        s.kill(leader);
        let successor = s.successor(P1, leader);
        s.start(leader);
        let gateway = s.write_through(successor);
        delivered.iter().rev().for_each(|write| s.resend(gateway, *write));
        s.until("the resends are answered", |it| it.second_outcomes(gateway).is_some());
        s.assume(count(s, "repeat") + count(s, "stray") == 100);
        s.expect(Promise::Resent, count(s, "repeat") == 100, "a resend is taken for a changed reading");
        let strays = send_all(s, (0..100).map(|van| numbered(van, 1)));
        expect_log(s, &delivered, &strays);
    });
}
