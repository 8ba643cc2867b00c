//! A cut that leaves some majorities on one side and some on the other, while clients reach both. See
//! `journal/bugs/leaders-on-both-sides-of-a-cut.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_protocol::{Instant, PartitionId};
use tidelog_sim::{Producer, Progress, WriteId};

use crate::script::*;

const CUT_LASTS: Duration = secs(15);
const TICK: Duration = ms(200);

/// Every second node, and the rest. Each side has some of every zone.
fn sides(s: &Stage) -> [Vec<Host>; 2] {
    [0, 1].map(|side| s.nodes().filter(|node| node % 2 == side).map(Host::Node).collect())
}

/// Gateways that write all over the stream, a consumer, and a group's member that commits all the time.
struct Load {
    producers: Vec<Producer>,
    consumer: usize,
    worker: usize,
    next_van: u32,
    /// The writes that the consumer has yet to be given, or their producer to answer, and when each was sent.
    open: VecDeque<(Instant, WriteId)>,
    committing_since: Instant,
}

impl Load {
    fn start(s: &mut Stage) -> Self {
        let producers = (0..6).flat_map(|_| s.add_gateway(&[STREAM], Default::default(), None)).collect();
        let (consumer, worker) = (s.read(ReaderOptions::default()), s.add_worker(STREAM, Default::default()));
        Self { producers, consumer, worker, next_van: 0, open: VecDeque::new(), committing_since: s.now() }
    }

    /// Goes on for `duration`, and demands that nothing waits for longer than `limit`.
    fn run(&mut self, s: &mut Stage, duration: Duration, limit: Duration) {
        let end = s.now() + duration;
        while s.now() < end {
            self.act(s);
            s.wait(TICK);
            self.open.retain(|(_, it)| s.answer(*it).is_none() || !s.output(self.consumer).contains(it));
            if let Some((sent_at, write)) = self.open.front() {
                s.expect(Promise::Majority, s.now() - *sent_at <= limit, format_args!("{write} is held up"));
            }
            s.expect(Promise::Majority, s.now() - self.committing_since <= limit, "a commit is held up");
        }
    }

    fn act(&mut self, s: &mut Stage) {
        for producer in &self.producers {
            let write = s.write(*producer, Van(self.next_van), None).expect("this fills no buffer");
            self.open.push_back((s.now(), write));
            self.next_van += 1;
        }
        if !s.is_committing(self.worker) {
            s.commit_worker(self.worker);
            self.committing_since = s.now();
        }
    }
}

fn load_through_a_cut(scenario: Scenario, is_one_way: bool, limit: Duration) {
    scenario.in_zones(3).reaches("producer dialled across a cut").play(|s| {
        let mut load = Load::start(s);
        load.run(s, secs(2), limit);
        let [one, other] = sides(s);
        if is_one_way {
            s.cut_one_way(&one, &other)
        } else {
            s.cut(&one, &other)
        }
        for parent in (1..=5).map(PartitionId) {
            load.run(s, CUT_LASTS / 5, limit);
            let split = Reshard::Split(parent, None);
            s.change(AdminChange::Reshard(STREAM.into(), split));
        }
    });
}

#[test]
fn both_sides_of_a_cut_lead_partitions() {
    for (nodes, is_one_way) in [(6, false), (6, true), (24, false), (24, true)] {
        let name = format!("{nodes} nodes, one way: {is_one_way}");
        load_through_a_cut(Scenario::of(nodes, 16).variant(name), is_one_way, secs(3));
    }
}

/// Found by the search: `journal/bugs/what-the-sixth-search-found.md`.
#[test]
fn the_other_side_of_a_cut_comes_back_after_producers_have_found_it_dead() {
    Scenario::of(6, 16).in_zones(3).play(|s| {
        let mut load = Load::start(s);
        load.run(s, secs(2), secs(1));
        let [one, other] = sides(s);
        s.cut(&one, &other);
        [1, 3, 5].into_iter().for_each(|node| s.kill(node));
        for tick in 0..28 {
            if tick == 15 {
                [1, 3, 5].into_iter().for_each(|node| s.start(node));
            }
            // Some of each producer's writes are always saved, so it has no cause to leave its entry node.
            (0..10).for_each(|_| load.act(s));
            s.wait(TICK);
        }
        let is_late =
            |(sent_at, write): &(Instant, _)| s.now() - *sent_at > secs(1) && s.answer(*write).is_none();
        s.expect(Promise::Majority, !load.open.iter().any(is_late), "a producer still takes them for dead");
    });
}

#[test]
fn both_sides_of_a_cut_have_relays() {
    let scenario = Scenario::of(72, 16);
    load_through_a_cut(scenario.variant("relays".into()), false, secs(5));
}

/// It must ask every leader where its partition ends, and no one entry node reaches them all.
#[test]
fn a_reader_opens_during_such_a_cut() {
    Scenario::of(24, 16).in_zones(3).play(|s| {
        let [one, other] = sides(s);
        s.save_everywhere();
        s.cut(&one, &other);
        s.wait(secs(2));
        let consumer = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
        let progress = s.stopped(consumer);
        s.expect(Promise::Majority, progress == Progress::Finished, format_args!("it is {progress:?}"));
    });
}

/// They would get the seal, and commit it under a new leader that cannot tell the child.
#[test]
fn nothing_gets_out_of_a_parents_followers_as_it_begins_to_roll() {
    // A producer that knows only one node cannot forward a signal, so its parent must not have stopped.
    [false, true].into_iter().for_each(followers_are_muted_in_a_roll);
}

fn followers_are_muted_in_a_roll(is_pinned: bool) {
    Scenario::of(9, 1).play(|s| {
        let [_, one, other] = s.members(P1);
        if is_pinned {
            s.write_through(one);
        }
        let roll = s.roll(P1);
        let child = s.nodes_of(&roll.0.children[0].replicas);
        let controller = s.leader(METADATA);
        s.assume([one, other].iter().all(|node| *node != controller && !child.contains(node)));
        let rest: Vec<_> = s.nodes().filter(|node| ![one, other].contains(node)).map(Host::Node).collect();
        s.cut_one_way(&[one, other].map(Host::Node), &rest);
        s.wait(ms(100));
        s.save_everywhere();
    });
}

/// Cuts the cluster in two, so that `apart` has its majority on one side and the coordinator on the other.
fn cut_off_from_coordinator(s: &mut Stage, apart: &[usize], is_one_way: bool) {
    let coordinator: [_; 3] = s.members(P1);
    let far: Vec<_> = apart.iter().copied().filter(|node| !coordinator.contains(node)).collect();
    s.assume(far.len() >= 2);
    let (far, near): (Vec<_>, Vec<_>) = s.nodes().partition(|node| far.contains(node));
    let [far, near] = [far, near].map(|side| side.into_iter().map(Host::Node).collect::<Vec<_>>());
    if is_one_way { s.cut_one_way(&near, &far) } else { s.cut(&near, &far) }
}

#[test]
fn a_cut_falls_between_a_sealed_parent_and_its_child() {
    for (nodes, is_one_way) in [(9, false), (9, true), (24, false)] {
        let scenario = Scenario::of(nodes, 1).variant(format!("{nodes} nodes, one way: {is_one_way}"));
        scenario.reaches("a client forwarded a signal across a cut").play(|s| {
            s.save_everywhere();
            let split = s.split(P1);
            s.reach(&split, Step::Sealing);
            let child = s.nodes_of(&split.0.children[0].replicas);
            cut_off_from_coordinator(s, &child, is_one_way);
            s.save_everywhere();
        });
    }
}

#[test]
fn a_cut_falls_between_a_frozen_parent_and_its_coordinator() {
    for step in [Step::Frozen, Step::Sealing] {
        let scenario = Scenario::of(9, 2).variant(format!("{step:?}"));
        scenario.reaches("a client forwarded a signal across a cut").play(|s| {
            s.save_everywhere();
            let (participant, merge): ([_; 3], _) = (s.members(P2), s.merge(P1, P2));
            s.reach(&merge, step);
            cut_off_from_coordinator(s, &participant, false);
            s.save_everywhere();
        });
    }
}
