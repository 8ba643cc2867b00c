//! Members of a group, with the real shard and coordinator. Times are simulated.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::task::Poll;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidelog_client::machine::Member;
use tidelog_client::{Error, GroupEvent, GroupOptions, Start};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{Checkpoint, HashRange, Instant, RangeMap};

use crate::lineage::{Lineage, STREAM};
use crate::storms::disturb;
use crate::world::{App, Output, World};

/// Where all of a group's members write.
#[derive(Default)]
struct Sink {
    output: Output,
    /// The highest fence that each hash has been gained with.
    fences: RangeMap<u64>,
    /// The place that is stored with the output, if the members do that.
    place: Option<Checkpoint>,
    expulsions: usize,
}

struct Worker {
    member: Member,
    sink: Rc<RefCell<Sink>>,
    fences: RangeMap<u64>,
    count: usize,
    /// It is not asking for events.
    busy: bool,
    ended: Option<Result<(), Error>>,
}

impl Worker {
    fn handle(&mut self, event: GroupEvent) {
        let sink = &mut *self.sink.borrow_mut();
        match event {
            GroupEvent::Records(records) => {
                let is_own = |hash| self.fences.get(hash) == sink.fences.get(hash);
                assert!(
                    records.iter().all(|saved| is_own(saved.record.hash)),
                    "delivered after being replaced"
                );
                sink.output.add(&records);
                self.count += records.len();
                if let Some(place) = &mut sink.place {
                    self.member.checkpoints().iter().for_each(|own| place.next.copy(own.range, &own.next));
                }
            }
            GroupEvent::Gained { from, fence } => {
                assert!(sink.fences.within(from.range).all(|(_, earlier)| *earlier <= fence));
                sink.fences.set(from.range, fence);
                self.fences.set(from.range, fence);
                sink.place.iter().for_each(|place| self.member.start_from(place).unwrap());
            }
            GroupEvent::Lost(range) => {
                self.fences.set(range, 0);
                self.member.commit();
            }
            GroupEvent::Expelled => sink.expulsions += 1,
        }
    }
}

impl App for Worker {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.member
    }

    fn work(&mut self, now: Instant) -> bool {
        while self.ended.is_none() && !self.busy {
            match self.member.poll(now) {
                Poll::Ready(Ok(Some(event))) => self.handle(event),
                Poll::Ready(ending) => self.ended = Some(ending.map(drop)),
                Poll::Pending => break,
            }
        }
        self.member.wants_turn(now)
    }
}

struct Group {
    world: World<Worker>,
    sink: Rc<RefCell<Sink>>,
}

impl Group {
    fn new(seed: u64, partitions: u32, keys: u32) -> Self {
        Self { world: World::new(seed, Lineage::new(seed, partitions, keys)), sink: Rc::default() }
    }

    fn join_with(&mut self, options: GroupOptions) -> usize {
        let (sink, (fences, count, busy, ended)) = (self.sink.clone(), Default::default());
        let member = |entry_node| Member::new(entry_node, "readings", "billing", options);
        self.world.start(|entry_node| Worker { member: member(entry_node), sink, fences, count, busy, ended })
    }

    fn join(&mut self) -> usize {
        self.join_with(GroupOptions::default())
    }

    /// Writes a record in each tick until `is_done`.
    #[track_caller]
    fn run_until(&mut self, limit_ms: u64, mut is_done: impl FnMut(&mut World<Worker>) -> bool) -> u64 {
        self.world.run_until(limit_ms, |world| {
            world.cluster.lineage.write(1);
            is_done(world)
        })
    }

    /// Runs until the members' ranges are their shares, and so tile the hash space.
    #[track_caller]
    fn settle(&mut self, limit_ms: u64) -> u64 {
        self.run_until(limit_ms, |world| {
            let members = || world.clients.values().map(|client| &client.app.member);
            let widths = members().flat_map(Member::checkpoints).map(|own| own.range.width());
            members().all(Member::is_settled) && widths.sum::<u128>() == HashRange::ALL.width()
        })
    }

    #[track_caller]
    fn expect_each_record_once(&mut self) {
        let sink = self.sink.clone();
        self.world.run_until(20_000, |world| {
            sink.borrow().output.is_all_of(HashRange::ALL, &world.cluster.lineage)
        });
    }
}

#[test]
fn two_thousand_members_settle_in_seconds_and_all_get_work() {
    let mut group = Group::new(1, 16, 8192);
    for _ in 0..20 {
        (0..100).for_each(|_| _ = group.join());
        group.world.cluster.lineage.write(100);
        group.world.run_ms(25);
    }
    assert!(group.sink.borrow().output.count > 0, "records flow meanwhile");
    group.settle(3000);
    let entries = group.world.cluster.entries;
    group.world.cluster.lineage.write(40_000);
    group.world.run_ms(1000);
    group.expect_each_record_once();
    assert!(group.world.clients.values().all(|client| client.app.count > 0));
    assert!(group.world.cluster.entries - entries <= 51, "heartbeats share entries");
    assert_eq!(group.sink.borrow().expulsions, 0);
}

#[test]
fn a_reshard_moves_no_key_between_members() {
    let mut group = Group::new(1, 2, 64);
    (0..5).for_each(|_| _ = group.join());
    group.settle(2000);
    let fences = group.sink.borrow().fences.clone();
    for _ in 0..50 {
        group.world.cluster.lineage.write(20);
        group.world.cluster.lineage.reshard_at_random();
        group.world.run_ms(20);
    }
    group.expect_each_record_once();
    assert_eq!(group.sink.borrow().fences, fences);
}

#[test]
fn a_paused_member_is_replaced_and_its_commit_is_refused() {
    let mut group = Group::new(1, 2, 64);
    let (paused, other) =
        (group.join_with(GroupOptions { auto_commit: false, ..Default::default() }), group.join());
    group.settle(2000);
    group.world.clients.get_mut(&paused).unwrap().paused = true;
    let took_ms = group.run_until(7000, |world| {
        world.app(other).member.checkpoints().iter().any(|own| own.range == HashRange::ALL)
    });
    assert!(took_ms > 5000, "it was replaced within its lease");

    let client = group.world.clients.get_mut(&paused).unwrap();
    (client.paused, client.app.busy) = (false, true);
    client.app.member.commit();
    group.run_until(2000, |world| world.app(paused).member.committed().is_ready());
    assert_eq!(group.world.app(paused).member.committed(), Poll::Ready(Err(Error::Expelled)));
    group.world.app(paused).busy = false;
    group.settle(2000);
    assert_eq!(group.sink.borrow().expulsions, 1);
}

#[test]
fn a_member_whose_application_is_stuck_lets_itself_be_replaced() {
    let mut group = Group::new(1, 2, 64);
    let longest_processing = std::time::Duration::from_secs(2);
    let (stuck, other) =
        (group.join_with(GroupOptions { longest_processing, ..Default::default() }), group.join());
    group.settle(2000);
    group.world.app(stuck).busy = true;
    group.run_until(9000, |world| {
        world.app(other).member.checkpoints().iter().any(|own| own.range == HashRange::ALL)
    });
}

#[test]
fn a_coordinator_that_is_lost_or_paused_for_long_expires_nobody() {
    for is_replaced in [true, false] {
        let mut group = Group::new(1, 2, 64);
        (0..5).for_each(|_| _ = group.join());
        group.settle(2000);
        let away = group.world.cluster.coordinator.take();
        group.world.run_ms(6000);
        let count = group.sink.borrow().output.count;
        group.world.cluster.lineage.write(100);
        group.world.run_ms(14_000);
        assert_eq!(group.sink.borrow().output.count, count, "nobody can be sure of a lease");

        group.world.cluster.coordinator = away;
        if is_replaced {
            group.world.cluster.elect(group.world.now);
        }
        group.expect_each_record_once();
        group.world.run_ms(8000);
        assert_eq!(group.sink.borrow().expulsions, 0);
    }
}

#[test]
fn the_start_applies_to_a_new_group_only_and_the_end_to_the_whole_group() {
    let mut group = Group::new(1, 2, 64);
    group.world.cluster.lineage.write(100);
    let dead = group.join_with(GroupOptions { start: Start::Latest, ..Default::default() });
    group.world.run_ms(500);
    group.world.kill(dead);
    group.world.cluster.lineage.write(30);
    let heir = group.join_with(GroupOptions { until_end: true, ..Default::default() });
    group.world.run_until(8000, |world| world.app(heir).ended == Some(Ok(())));
    assert_eq!(group.sink.borrow().output.count, 30);
}

/// Below version 3 a shard cannot say that it may have lost a group, so only the jump tells.
#[test]
fn a_member_makes_its_group_again_where_it_was_if_offsets_have_jumped() {
    let mut group = Group::new(1, 1, 64);
    let member = group.join_with(GroupOptions { start: Start::Latest, ..Default::default() });
    group.world.run_ms(2000);
    let now = group.world.now;
    let cluster = &mut group.world.cluster;
    cluster.shard = Default::default();
    cluster.elect(now);
    cluster.lineage.jump(1 << 41);
    cluster.lineage.write(30);
    group.sink.borrow_mut().fences = RangeMap::default();
    group.world.app(member).busy = true;
    group.world.run_ms(3000);
    group.world.app(member).busy = false;
    group.world.run_ms(10_000);
    let committed = group.world.cluster.shard.groups().count();
    assert_eq!((committed, group.sink.borrow().output.count), (1, 30));
}

#[test]
fn the_groups_of_a_deleted_stream_go_away() {
    let mut group = Group::new(1, 2, 64);
    let member = group.join();
    group.settle(2000);
    group.world.cluster.stream_deleted = true;
    group.world.run_ms(1000);
    assert_eq!(group.world.app(member).ended, Some(Err(Error::StreamDeleted("readings".into()))));
    assert_eq!(group.world.cluster.shard.groups().count(), 0);
}

/// Members come and go while all else fails. With `deaths`, they are killed and paused too.
fn storm(seed: u64, deaths: bool) {
    let mut group = Group::new(seed, 3, 48);
    let stores_place = deaths && seed.is_multiple_of(2);
    group.sink.borrow_mut().place = stores_place.then(|| Checkpoint::origin(STREAM, HashRange::ALL));
    (group.world.cluster.staleness, group.world.cluster.relay_mishaps) = (3, 0.1);
    for _ in 0..500 {
        disturb(&mut group.world);
        let world = &mut group.world;
        let someone = world.clients.keys().copied().choose(&mut world.random);
        match (world.random.random_range(0..100), someone) {
            (0..6, _) | (_, None) => {
                let (eager, auto_commit) = world.random.random();
                group.join_with(GroupOptions { eager, auto_commit, ..Default::default() });
            }
            (6..10, Some(someone)) => {
                world.app(someone).member.commit();
                world.app(someone).member.leave();
            }
            (10..30, Some(someone)) => world.app(someone).busy = world.random.random_bool(0.3),
            (30, _) => world.cluster.elect(world.now),
            (31, Some(someone)) if deaths => drop(world.kill(someone)),
            (32..35, Some(someone)) if deaths => world.clients.get_mut(&someone).unwrap().paused ^= true,
            _ => {}
        }
        group.world.run_ms(50);
    }
    group.world.cluster.ailing.clear();
    group.world.clients.values_mut().for_each(|client| (client.paused, client.app.busy) = (false, false));
    group.join();

    let sink = group.sink.clone();
    if stores_place || !deaths {
        assert!(deaths || sink.borrow().expulsions == 0);
        return group.expect_each_record_once();
    }
    // After a death, a key starts again from an earlier record. It never skips one.
    group.world.run_until(20_000, |world| {
        let (output, mut keys) = (&sink.borrow().output, world.cluster.lineage.history.iter());
        keys.all(|(key, offsets)| {
            let mut seen = BTreeSet::new();
            output.of(*key).iter().filter(|offset| seen.insert(**offset)).eq(offsets)
        })
    });
}

#[test]
fn joins_and_leaves_repeat_nothing() {
    (0..40).for_each(|seed| assert!(catch_unwind(|| storm(seed, false)).is_ok(), "seed {seed}"));
}

#[test]
fn deaths_skip_nothing_and_repeat_nothing_for_a_sink_that_stores_its_place() {
    (0..40).for_each(|seed| assert!(catch_unwind(|| storm(seed, true)).is_ok(), "seed {seed}"));
}
