//! Writes that wait for the batch interval, and those that must not: `journal/cells-and-intervals.md`.

use std::time::Duration;

use crate::script::*;

/// So long that a wait for it stands out from all else.
const INTERVAL: Duration = Duration::from_millis(150);

#[test]
fn a_trickle_of_writes_makes_an_entry_an_interval() {
    Scenario::of(4, 1).with_batch_interval(INTERVAL).reaches("write waited for the batch interval").play(
        |s| {
            let (entry_node, leader) = (s.outsider(P1), s.leader(P1));
            s.write_through(entry_node);
            s.wait(INTERVAL * 5);
            s.save(Van(0));
            let answers = s.count(acks(P1).to(leader));
            let mut writes = Vec::new();
            for van in 1..=100 {
                writes.push(s.send(Van(van)));
                s.wait(INTERVAL / 50);
            }
            writes.into_iter().for_each(|write| _ = s.saved(write));
            let count = answers.get();
            s.expect(
                Promise::Sanity,
                count < 30,
                format_args!("followers answered {count} times for 100 writes"),
            );
        },
    );
}

/// An entry that is made before the other nodes' writes have come is followed by a second, with a sync and pushes of its own.
#[test]
fn an_interval_makes_one_entry_though_the_two_clocks_disagree() {
    const INTERVALS: u64 = 100;
    let interval = ms(16);
    Scenario::of(3, 1).with_batch_interval(interval).play(|s| {
        let add_gateway = |node| s.add_gateway(&[STREAM], Default::default(), Some(node));
        let producers: Vec<_> = (0..3).flat_map(add_gateway).collect();
        let entries_after = |s: &mut Stage, intervals: u64| {
            for _ in 0..intervals * 8 {
                producers.iter().zip(0..).for_each(|(producer, van)| _ = s.write(*producer, Van(van), None));
                s.wait(interval / 8);
            }
            s.replicas_of(P1.into()).map(|(_, it)| it.applied.index).max().unwrap_or(0)
        };
        let before = entries_after(s, 30);
        (0..3).for_each(|node| s.part_clocks(Host::Node(node), ms(6)));
        let entries = entries_after(s, INTERVALS) - before;
        // The simulator cuts one turn in fifty short, and the writes that it leaves unread are late.
        let complaint = format_args!("{INTERVALS} intervals made {entries} entries");
        s.expect(Promise::Sanity, entries.abs_diff(INTERVALS) <= INTERVALS / 8, complaint);
    });
}

/// The write is sent early in an interval, so its entry node reads it well before the next begins.
fn is_delivered_within_its_interval(
    s: &mut Stage,
    consumer: usize,
    meanwhile: impl FnOnce(&mut Stage),
) -> bool {
    s.save(Van(1));
    let into_interval = Duration::from_micros(s.now().0 % INTERVAL.as_micros() as u64);
    s.wait(INTERVAL - into_interval + INTERVAL / 4);
    let (sent_at, write) = (s.now(), s.send(Van(1)));
    meanwhile(s);
    s.delivered(consumer, write);
    s.now() - sent_at < INTERVAL * 2 / 3
}

/// Gives a consumer, once the partition is old enough for its writes to wait.
fn settled(s: &mut Stage) -> usize {
    let entry_node = s.outsider(P1);
    s.write_through(entry_node);
    let consumer = s.read(ReaderOptions::default());
    s.wait(INTERVAL * 5);
    let is_quick = is_delivered_within_its_interval(s, consumer, |_| {});
    s.expect(Promise::Sanity, !is_quick, "a write to a settled partition did not wait");
    consumer
}

#[test]
fn a_write_stops_waiting_when_a_reshard_begins() {
    Scenario::of(4, 1).with_batch_interval(INTERVAL).play(|s| {
        // The write's entry node would not read the request for the reshard until the next interval.
        let controller = s.leader(METADATA);
        s.assume(controller != s.outsider(P1));
        s.connect_operator(Some(controller));
        s.demand(tidelog_protocol::wire::Request::Identify);
        let (consumer, elections) = (settled(s), s.hold(votes()));
        let is_quick = is_delivered_within_its_interval(s, consumer, |s| {
            s.wait(ms(5));
            s.roll(P1);
        });
        s.expect(Promise::Sanity, is_quick, "the write went on waiting");
        s.release(elections);
    });
}

#[test]
fn a_write_to_a_young_partition_waits_for_no_interval() {
    Scenario::of(4, 1).with_batch_interval(INTERVAL).play(|s| {
        let consumer = settled(s);
        s.rolled(P1);
        let is_quick = is_delivered_within_its_interval(s, consumer, |_| {});
        s.expect(Promise::Sanity, is_quick, "a write to the child waited");
    });
}

#[test]
fn a_write_to_a_range_that_is_being_resharded_waits_for_no_interval() {
    Scenario::of(4, 1).with_batch_interval(INTERVAL).play(|s| {
        let consumer = settled(s);
        let (elections, roll) = (s.hold(votes()), s.roll(P1));
        let is_quick = is_delivered_within_its_interval(s, consumer, |_| {});
        s.expect(Promise::Sanity, is_quick, "a write to the parent waited");
        s.release(elections);
        s.succeeds(&roll);
        let began = s.now();
        let write = s.send(Van(1));
        s.delivered(consumer, write);
        // It is read once to be redirected, and once more to be saved.
        s.expect(Promise::Sanity, s.now() - began < INTERVAL * 3 / 2, "a redirected write waited");
    });
}

/// With 24 nodes, a relay opens each bundle and makes others.
#[test]
fn writes_that_cross_zones_are_compressed_and_outlive_their_leader() {
    for nodes in [6, 24] {
        let scenario = Scenario::of(nodes, 8).in_zones(3).variant(format!("{nodes} nodes"));
        let scenario = scenario.reaches("a pool's frame was compressed").reaches("a bundle was compressed");
        scenario.with_batch_interval(ms(16)).play(|s| {
            let leader = s.leader(P1);
            s.start_clients_beside(leader);
            let producers = s.add_gateway(&[STREAM; 4], Default::default(), Some((leader + 1) % nodes));
            let mut writes = Vec::new();
            for round in 0..20 {
                for (van, producer) in (0..40).zip(producers.iter().cycle()) {
                    writes.extend(s.write(
                        *producer,
                        Reading { padding_bytes: 201, ..Van(van).into() },
                        None,
                    ));
                }
                s.wait(ms(7));
                if round == 10 {
                    s.kill(leader);
                }
            }
            writes.into_iter().for_each(|write| _ = s.saved(write));
        });
    }
}

/// Each interval brings every partition enough for its bundle, its block and its parcels to be tasks.
#[test]
fn records_that_pass_through_tasks_outlive_a_roll_and_their_leader() {
    let scenario = Scenario::of(3, 8).in_zones(3).with_batch_interval(ms(16));
    let scenario = scenario.reaches("a bundle was opened in a task");
    let scenario = scenario.reaches("several partitions' blocks were packed side by side");
    scenario.reaches("pushes were put off while their parcels were made").play(|s| {
        let (consumer, leader) = (s.read(ReaderOptions::default()), s.leader(P1));
        let producers = s.add_gateway(&[STREAM; 4], Default::default(), Some((leader + 1) % 3));
        let mut writes = Vec::new();
        for round in 0..16 {
            for (van, producer) in (0..80).zip(producers.iter().cycle()) {
                let reading = Reading { padding_bytes: 4000 + round % 2, ..Van(van).into() };
                writes.extend(s.write(*producer, reading, None));
            }
            s.wait(ms(17));
            match round {
                6 => _ = s.roll(P2),
                10 => s.kill(leader),
                _ => {}
            }
        }
        writes.into_iter().for_each(|write| s.delivered(consumer, write));
    });
}

/// The second reading would reach the child first, since the first is still on its way to the parent.
#[test]
fn a_producer_that_is_pushed_new_routes_keeps_a_key_behind_its_record_at_the_parent() {
    let scenario = Scenario::of(5, 2).reaches("producer took in routes that were pushed");
    scenario.play(|s| {
        let (entry_node, van, other_van) = (s.outsider(P1), s.van_in(P1), s.van_in(P2));
        s.write_through(entry_node);
        s.save(van);
        let (delay, first) = (s.hold(requests(P1)), s.send(van));
        s.rolled(P1);
        s.wait(ms(20));
        s.save(other_van);
        s.wait(ms(5));
        s.assume(s.answer(first).is_none());
        let second = s.send(van);
        s.wait(ms(20));
        s.release(delay);
        [first, second].into_iter().for_each(|write| _ = s.saved(write));
    });
}
