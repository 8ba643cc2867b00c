//! Key tables that are large, or change fast, beside the pieces that they are handed on in.

use tidelog_protocol::wire::{Request, Response};
use tidelog_sim::WriteId;

use crate::script::*;

fn numbered(van: u32, key_seq: u64) -> Reading {
    Reading { key_seq: Some(key_seq), ..Van(van).into() }
}

fn save_keys(s: &mut Stage, count: u32, key_seq: u64) {
    let writes: Vec<_> = (0..count).map(|van| s.send(numbered(van, key_seq))).collect();
    writes.into_iter().for_each(|write| _ = s.saved(write));
}

#[test]
fn keys_change_faster_than_the_last_piece_may_be_small() {
    Scenario::of(3, 1).with_nodes(|node| node.tuning.piece_bytes = 4096).play(|s| {
        save_keys(s, 500, 0);
        s.slow_all_disks(ms(50));
        let split = s.split(P1);
        // About 50 rows change while a piece travels. A full one has 128, and a small one 16.
        for n in 0..2500 {
            s.send(numbered(n % 500, u64::from(1 + n / 500)));
            s.wait(ms(4));
        }
        s.expect(Promise::Recovery, split.has_reached(Step::Published, s), "it has not split");
        s.succeeds(&split);
    });
}

#[test]
fn a_table_of_the_usual_pieces_size_is_sent_in_small_ones_and_none_of_its_keys_is_forgotten() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| (node.tuning, node.storage) = Default::default());
    scenario.reaches("a key table's pieces were spaced out").play(|s| {
        save_keys(s, 10_000, 0);
        let split = s.split(P1);
        s.succeeds(&split);
        let repeats = Vec::from_iter((0..10_000).step_by(97).map(|van| s.send(numbered(van, 0))));
        repeats.into_iter().for_each(|write| _ = s.saved(write));
    });
}

#[test]
fn a_follower_that_takes_the_lead_knows_the_readings_that_it_had_deferred() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| (node.tuning, node.storage) = Default::default());
    scenario.on_seeds(2).reaches("a follower saved its deferred readings").play(|s| {
        save_keys(s, 4000, 0);
        save_keys(s, 50, 1);
        s.wait(secs(1));
        let leader = s.leader(P1);
        s.cut_power(leader);
        s.successor(P1, leader);
        (0..50).for_each(|van| crate::heirs::expect_outcome(s, numbered(van, 1), "repeat"));
        s.start(leader);
    });
}

/// Each takes a second at that pace, and an attempt that gets no further is given up after two and a half.
#[test]
fn a_nodes_tables_go_at_its_pace_and_no_reshard_is_given_up_while_it_waits_for_that() {
    let scenario = Scenario::of(3, 18).with_nodes(|node| {
        (node.tuning.piece_bytes, node.tuning.piece_bytes_per_s) = (1024, 5000);
    });
    scenario.on_seeds(3).reaches("a key table's pieces were spaced out").play(|s| {
        save_keys(s, 4000, 0);
        let (began, id) = (s.now(), tidelog_protocol::PartitionId);
        let mut reshards = Vec::from_iter((1..=16).map(|it| s.split(id(it))));
        reshards.push(s.merge(id(17), id(18)));
        for van in 0..40 {
            let write = s.send(numbered(van, 1));
            s.saved(write);
            s.expect(Promise::Overload, s.wait_of(write) < Some(ms(500)), "a write waits for the pace");
            s.wait(ms(100));
        }
        let are_done = reshards.iter().all(|it| it.has_reached(Step::Published, s));
        s.expect(Promise::Overload, !are_done || s.now() - began > secs(5), "the tables went faster");
        reshards.iter().for_each(|it| s.succeeds(it));
        save_keys(s, 4000, 0);
    });
}

#[test]
fn a_parent_that_has_sent_nothing_keeps_no_list_of_changes_and_loses_none() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| node.tuning.piece_bytes = 4096);
    scenario.on_seeds(2).reaches("a key table's changes were forgotten before its first piece").play(|s| {
        save_keys(s, 1500, 0);
        let answers = s.hold(signals!(Inherited | Prepared));
        let split = s.split(P1);
        save_keys(s, 1500, 1);
        s.lift(answers);
        s.succeeds(&split);
        (0..1500).step_by(7).for_each(|van| crate::heirs::expect_outcome(s, numbered(van, 1), "repeat"));
    });
}

/// It all goes with `Open`. A wide number replaces its one bucket, so every row is among the changes.
#[test]
fn a_small_table_whose_changes_are_forgotten_is_handed_on_whole() {
    let scenario = Scenario::of(3, 1).with_nodes(|node| (node.tuning, node.storage) = Default::default());
    scenario.on_seeds(2).reaches("a key table's changes were forgotten before its first piece").play(|s| {
        save_keys(s, 1200, 0);
        let answers = s.hold(signals!(Prepared));
        let split = s.split(P1);
        s.wait(ms(100));
        s.save(numbered(1200, 1 << 40));
        s.wait(ms(100));
        s.lift(answers);
        s.succeeds(&split);
        (0..1200).step_by(97).for_each(|van| crate::heirs::expect_outcome(s, numbered(van, 0), "repeat"));
    });
}

/// The tables, the pieces and the pace are a 200th of a fleet's, and a byte costs the nodes 200 times as much.
/// Without the pace, one write in ten waits for 19 to 31 ms.
#[test]
fn writes_hardly_wait_while_every_partition_splits_on_nodes_that_pay_for_each_byte() {
    const KEYS: u32 = 20_000;
    let scenario = Scenario::of(3, 32).with_nodes(|node| {
        (node.tuning, node.storage) = Default::default();
        node.tuning.piece_bytes /= 200;
        node.tuning.piece_bytes_per_s /= 200;
    });
    scenario.on_seeds(2).play(|s| {
        save_keys(s, KEYS, 0);
        s.nodes().for_each(|node| s.starve(node, std::time::Duration::from_nanos(1400)));
        let splits = Vec::from_iter((1..=32).map(|it| s.split(tidelog_protocol::PartitionId(it))));
        let mut writes = Vec::new();
        while writes.len() < 2000 && !splits.iter().all(|it| it.has_reached(Step::Published, s)) {
            writes.push(s.send(numbered(writes.len() as u32, 1)));
            s.wait(ms(5));
        }
        splits.iter().for_each(|it| s.succeeds(it));
        writes.iter().for_each(|write| _ = s.saved(*write));
        let mut waits = Vec::from_iter(writes.iter().filter_map(|write| s.wait_of(*write)));
        waits.sort();
        let wait = waits[waits.len() * 9 / 10];
        s.expect(Promise::Overload, wait <= ms(14), format_args!("one write in ten waits for {wait:?}"));
        s.nodes().for_each(|node| s.starve(node, Default::default()));
    });
}

/// Has several pieces' worth of rows change in the time of each commit, until `is_over`.
fn outrun_the_pieces(s: &mut Stage, is_over: impl Fn(&World) -> bool) -> Vec<WriteId> {
    let mut writes = Vec::new();
    while writes.len() < 60_000 && !is_over(s) {
        for n in (writes.len() as u32..).take(20) {
            writes.push(s.send(numbered(n % 1000, u64::from(1 + n / 1000))));
        }
        s.wait(ms(5));
    }
    writes
}

#[test]
fn keys_change_faster_than_whole_pieces_can_carry_them() {
    for is_merge in [false, true] {
        let scenario = Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 4096);
        scenario
            .variant(format!("merge {is_merge}"))
            .reaches("writes outran a key table's pieces")
            .play(|s| reshard_under_changing_keys(s, is_merge));
    }
}

fn reshard_under_changing_keys(s: &mut Stage, is_merge: bool) {
    save_keys(s, 1000, 0);
    s.slow_all_disks(ms(50));
    let reshard = if is_merge { s.merge(P1, P2) } else { s.split(P1) };
    let writes = outrun_the_pieces(s, |world| reshard.has_reached(Step::Published, world));
    s.expect(Promise::Recovery, reshard.has_reached(Step::Published, s), "it has not resharded");
    hands_every_row_on(s, &reshard, writes);
}

fn hands_every_row_on(s: &mut Stage, reshard: &Reshard, writes: Vec<WriteId>) {
    s.slow_all_disks(ms(1));
    let has_opened = s.ends(reshard);
    s.expect(Promise::Recovery, has_opened, "it was rolled back");
    writes.into_iter().for_each(|write| _ = s.saved(write));
    // A row that the children lack would have its reading stored again.
    save_keys(s, 1000, 1);
}

/// One large batch puts the rows that are left far beyond their last low.
#[test]
fn a_merge_is_not_rolled_back_while_its_pieces_work_off_a_large_batch() {
    let scenario =
        Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 4096).variant("merge true".into());
    scenario.skipping(1).play(|s| {
        save_keys(s, 1000, 0);
        s.slow_all_disks(ms(50));
        let merge = s.merge(P1, P2);
        let writes = outrun_the_pieces(s, |world| merge.has_reached(Step::Published, world));
        hands_every_row_on(s, &merge, writes);
    });
}

/// A producer that has been refused comes back with one large batch after another.
#[test]
fn the_pieces_that_work_off_a_large_batch_bring_a_merge_nearer_its_end() {
    for seed in [3, 13] {
        let scenario =
            Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 4096).variant("merge true".into());
        scenario.skipping(seed).play(|s| reshard_under_changing_keys(s, true));
    }
}

/// The brake's limit is higher then, and would let one large batch in after another.
#[test]
fn such_a_merge_ends_within_ten_seconds_on_slower_disks_too() {
    merge_within(secs(10), ms(100));
}

#[test]
fn such_a_merge_ends_within_twelve_seconds_on_much_slower_disks() {
    merge_within(secs(12), ms(300));
}

fn merge_within(limit: std::time::Duration, sync: std::time::Duration) {
    Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 4096).play(|s| {
        save_keys(s, 1000, 0);
        s.slow_all_disks(sync);
        let (merge, began) = (s.merge(P1, P2), s.now());
        let writes = outrun_the_pieces(s, |world| merge.has_reached(Step::Published, world));
        let took = s.now() - began;
        s.expect(Promise::Recovery, took <= limit, format_args!("the merge takes {took:?}"));
        hands_every_row_on(s, &merge, writes);
    });
}

/// It offers several times what the pieces carry, and waits behind its own records.
#[test]
fn a_producer_that_outruns_a_merges_pieces_waits_for_five_seconds_at_most() {
    outrun_a_merges_pieces(secs(5));
}

#[test]
#[should_panic(expected = "a write waits for")]
fn known_issue_a_producer_that_outruns_a_merges_pieces_waits_for_over_a_second() {
    outrun_a_merges_pieces(secs(1));
}

fn outrun_a_merges_pieces(limit: std::time::Duration) {
    Scenario::of(3, 2).with_nodes(|node| node.tuning.piece_bytes = 4096).on_seeds(10).play(|s| {
        save_keys(s, 1000, 0);
        s.slow_all_disks(ms(100));
        let merge = s.merge(P1, P2);
        let writes = outrun_the_pieces(s, |world| merge.has_reached(Step::Published, world));
        hands_every_row_on(s, &merge, writes.clone());
        let wait = writes.iter().filter_map(|write| s.wait_of(*write)).max().unwrap_or_default();
        s.expect(Promise::Overload, wait <= limit, format_args!("a write waits for {wait:?}"));
    });
}

/// The heavy producer's own queue is many seconds' worth of what the pieces carry. As on a real node, a full batch has about a piece's rows.
#[test]
fn a_light_producer_goes_on_while_a_heavy_one_waits_for_the_pieces() {
    let scenario = Scenario::of(3, 1)
        .with_nodes(|node| (node.tuning.piece_bytes, node.storage) = (4096, Default::default()));
    scenario.reaches("writes outran a key table's pieces").play(|s| {
        let [heavy, light] = [(); 2].map(|()| s.add_gateway(&[STREAM], Default::default(), None)[0]);
        save_keys(s, 5000, 0);
        s.slow_all_disks(ms(50));
        let (split, mut light_writes) = (s.split(P1), Vec::new());
        for step in 0..4000 {
            if split.has_reached(Step::Published, s) {
                break;
            }
            for n in (step * 12..).take(12) {
                s.write(
                    heavy,
                    Reading { padding_bytes: 2000, ..numbered(n % 5000, u64::from(1 + n / 5000)) },
                    None,
                );
            }
            if step % 20 == 0 {
                light_writes.extend(s.write(light, Van(5000 + step), None));
            }
            s.wait(ms(5));
        }
        s.slow_all_disks(ms(1));
        s.succeeds(&split);
        light_writes.iter().for_each(|write| _ = s.saved(*write));
        let wait = light_writes.iter().filter_map(|write| s.wait_of(*write)).max().unwrap_or_default();
        s.expect(Promise::Overload, wait <= secs(2), format_args!("a small write waits for {wait:?}"));
    });
}

/// To slow writes to what these carry would as good as stop them.
#[test]
fn writes_do_not_wait_for_pieces_of_a_few_rows() {
    Scenario::of(3, 1).with_nodes(|node| node.tuning.piece_bytes = 100).play(|s| {
        save_keys(s, 20, 0);
        s.slow_all_disks(ms(50));
        let (split, end) = (s.split(P1), s.now() + secs(2));
        let writes = outrun_the_pieces(s, |world| world.now() >= end);
        let are_saved =
            s.comes_true(secs(5), |world| writes.iter().rev().all(|it| world.answer(*it).is_some()));
        s.expect(Promise::Majority, are_saved, "writes wait for the pieces");
        s.slow_all_disks(ms(1));
        s.ends(&split);
    });
}

#[test]
fn a_child_stops_answering_while_writes_wait_for_its_pieces() {
    let silenced = std::sync::Mutex::new(0);
    let scenario = Scenario::of(5, 1).with_nodes(|node| node.tuning.piece_bytes = 4096);
    scenario.reaches("writes outran a key table's pieces").play(|s| {
        save_keys(s, 1000, 0);
        s.slow_all_disks(ms(50));
        let (roll, cut_at) = (s.roll(P1), s.now() + ms(700));
        s.assume_apart(P1, roll.child());
        let writes = outrun_the_pieces(s, |world| world.now() >= cut_at);
        let answers = s.hold(signals!(Inherited));
        let are_saved = s.comes_true(secs(4), |world| writes.iter().all(|it| world.answer(*it).is_some()));
        s.expect(Promise::Majority, are_saved, "writes wait for a child that is silent");
        // On some seeds the last piece had been answered already.
        *silenced.lock().unwrap() += usize::from(s.has_caught(answers));
        s.lift(answers);
        s.deliver(answers);
        s.slow_all_disks(ms(1));
        s.ends(&roll);
    });
    assert!(*silenced.lock().unwrap() >= 3, "too few seeds had a silent child");
}

#[test]
fn a_leader_dies_at_the_seal_of_a_partition_with_a_large_key_table() {
    Scenario::of(5, 1).with_nodes(|node| node.tuning.piece_bytes = 512).play(|s| {
        save_keys(s, 4000, 0);
        let [leader, ..] = s.members::<3>(P1);
        let outsider = s.outsider(P1);
        s.write_through(outsider);
        s.slow_all_disks(ms(30));
        let openings = s.hold(signals!(Open));
        let split = s.split(P1);
        // Some rows change up to the very seal, and only its entry has them for the children.
        let mut changed = 0;
        while !split.has_reached(Step::Sealed, s) {
            s.send(numbered(changed, 1));
            changed += 1;
            s.wait(ms(20));
        }
        s.wait(ms(200));
        s.kill(leader);
        s.lift(openings);
        let killed_at = s.now();
        s.save(Van(9999));
        s.expect(Promise::Majority, s.now() - killed_at < secs(5), "writes take over 5 s to resume");
        s.start(leader);
        s.slow_all_disks(ms(1));
        s.succeeds(&split);
        save_keys(s, changed, 1);
    });
}

#[test]
fn a_restart_replays_only_a_few_small_records_for_each_key() {
    Scenario::of(3, 1).with_nodes(|node| node.tuning.snapshot_after_bytes = 512).play(|s| {
        let (leader, mut applied) = (s.leader(P1), Vec::new());
        for round in 0..16 {
            save_keys(s, 1000, round as u64);
            let mut replicas = s.node(leader).expect("it runs").inspect();
            let group = replicas.find(|it| it.group.id() == P1.into()).expect("it has led").group;
            applied.push(group.applied().index);
            let is_recent = round < 3 || group.snapshot_index() >= applied[round - 3];
            s.expect(Promise::Majority, is_recent, "over three records of each key would be replayed");
        }
    });
}

#[test]
fn large_tables_that_change_fast_are_handed_on_whole_through_a_crash_at_any_step() {
    let steps = [Step::Inheriting, Step::Sealing, Step::Sealed, Step::Opening];
    for (is_merge, kills_all) in [(false, false), (false, true), (true, false), (true, true)] {
        for step in steps {
            Scenario::of(3, 2)
                .with_nodes(|node| node.tuning.piece_bytes = 1024)
                .variant(format!("merge {is_merge}, all {kills_all}, {step:?}"))
                .on_seeds(2)
                .play(|s| crash_at(s, step, is_merge, kills_all));
        }
    }
}

fn crash_at(s: &mut Stage, step: Step, is_merge: bool, kills_all: bool) {
    const KEYS: u32 = 1500;
    save_keys(s, KEYS, 0);
    s.slow_all_disks(ms(20));
    let reshard = if is_merge { s.merge(P1, P2) } else { s.split(P1) };
    let mut writes = Vec::new();
    while writes.len() < KEYS as usize && !s.comes_true(ms(4), |world| reshard.has_reached(step, world)) {
        writes.push(s.send(numbered(writes.len() as u32, 1)));
    }
    s.assume(reshard.has_reached(step, s));
    let victims = if kills_all { vec![0, 1, 2] } else { vec![s.leader(P1)] };
    victims.iter().for_each(|node| s.kill(*node));
    s.wait(secs(1));
    victims.iter().for_each(|node| s.start(*node));
    s.slow_all_disks(ms(1));
    s.ends(&reshard);
    writes.iter().for_each(|write| _ = s.saved(*write));
    // A row that the children lack would have its reading stored again.
    save_keys(s, writes.len() as u32, 1);
    save_keys(s, KEYS, 0);
}

/// They change far faster than pieces could carry a row for each record, but the whole table fits in one.
#[test]
fn a_few_busy_keys_do_not_slow_writes_at_a_split() {
    Scenario::of(3, 1).with_nodes(|node| node.tuning.piece_bytes = 4096).play(|s| {
        save_keys(s, 100, 0);
        s.slow_all_disks(ms(50));
        let (split, mut writes) = (s.split(P1), Vec::new());
        while writes.len() < 40_000 && !split.has_reached(Step::Published, s) {
            for n in (writes.len() as u32..).take(40) {
                writes.push(s.send(numbered(n % 100, u64::from(1 + n / 100))));
            }
            s.wait(ms(5));
        }
        s.succeeds(&split);
        writes.iter().for_each(|write| _ = s.saved(*write));
        let wait = writes.iter().filter_map(|write| s.wait_of(*write)).max().unwrap_or_default();
        s.expect(Promise::Overload, wait <= secs(1), format_args!("a write waits for {wait:?}"));
    });
}

#[test]
fn a_child_that_the_map_has_not_heard_of_says_what_a_keys_last_number_is() {
    Scenario::of(5, 1).play(|s| {
        s.assume_apart(P1, METADATA);
        s.save(numbered(1, 7));
        let held = s.hold(outcomes());
        let split = s.split(P1);
        s.reach(&split, Step::Opened);
        s.save(numbered(1, 8));
        let answer = s.ask(Request::LastKeySeq { stream: STREAM.into(), key: Van(1).key().into() });
        let is_right = matches!(answer, Ok(Ok(Response::LastKeySeq(Some(8)))));
        s.expect(Promise::Majority, is_right, format_args!("it answers {answer:?}"));
        s.assume(!split.has_reached(Step::Published, s));
        s.lift(held);
    });
}

/// A piece takes a node most of a second. Without the split, two seeds waited under 3 s. This ends at the first seed that shows it.
#[test]
#[should_panic(expected = "a small write waits")]
fn known_issue_a_split_of_a_large_table_holds_writes_on_starved_nodes() {
    let scenario = Scenario::of(3, 1)
        .with_nodes(|node| (node.tuning.piece_bytes, node.storage) = (32_000, Default::default()));
    scenario.on_seeds(20).play(|s| {
        let [heavy, light] = [(); 2].map(|()| s.add_gateway(&[STREAM], Default::default(), None)[0]);
        save_keys(s, 5000, 0);
        s.nodes().for_each(|node| s.starve(node, std::time::Duration::from_micros(20)));
        let mut light_writes = Vec::new();
        for step in 0..200 {
            if step == 30 {
                s.split(P1);
            }
            for n in (step * 200..).take(200) {
                s.write(heavy, numbered(n % 5000, u64::from(1 + n / 5000)), None);
            }
            light_writes.extend(s.write(light, Van(5000 + step), None));
            s.wait(ms(100));
            let is_in_time = light_writes.iter().rev().nth(50).is_none_or(|it| s.answer(*it).is_some());
            s.expect(Promise::Majority, is_in_time, "a small write waits for over 5 s");
        }
        s.nodes().for_each(|node| s.starve(node, Default::default()));
    });
}
