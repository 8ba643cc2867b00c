//! What a member commits, and what its checkpoints cover, when the test takes its events one by one.

use std::task::Poll;

use tidelog_client::machine::Member;
use tidelog_client::{GroupEvent, GroupOptions};
use tidelog_protocol::net::Endpoint;
use tidelog_protocol::{Checkpoint, HashRange, Instant, RangeMap};

use crate::lineage::{Lineage, STREAM};
use crate::world::{App, World};

const RECORDS: usize = 100;

struct Idle(Member);

impl App for Idle {
    fn endpoint(&mut self) -> &mut dyn Endpoint {
        &mut self.0
    }

    fn work(&mut self, now: Instant) -> bool {
        self.0.wants_turn(now)
    }
}

struct Group(World<Idle>);

impl Group {
    fn new() -> Self {
        let mut world = World::new(1, Lineage::new(1, 1, 64));
        world.cluster.lineage.write(RECORDS);
        Self(world)
    }

    fn join(&mut self, auto_commit: bool, until_end: bool) -> usize {
        let options = GroupOptions { auto_commit, until_end, ..Default::default() };
        self.0.start(|entry_node| Idle(Member::new(entry_node, "readings", "billing", options)))
    }

    fn member(&mut self, member: usize) -> &mut Member {
        &mut self.0.app(member).0
    }

    #[track_caller]
    fn peek(&mut self, member: usize) -> Option<GroupEvent> {
        let mut event = Poll::Pending;
        self.0.run_until(20_000, |world| {
            let now = world.now;
            event = world.app(member).0.peek(now).map(|event| event.unwrap().cloned());
            event.is_ready()
        });
        let Poll::Ready(event) = event else { unreachable!() };
        event
    }

    #[track_caller]
    fn next(&mut self, member: usize) -> Option<GroupEvent> {
        self.peek(member).and_then(|_| self.member(member).take())
    }

    /// Takes events until it has had `count` records, or there are no more. It says how many it had.
    fn read(&mut self, member: usize, count: usize) -> usize {
        let mut had = 0;
        while had < count
            && let Some(event) = self.next(member)
        {
            had += if let GroupEvent::Records(records) = event { records.len() } else { 0 };
        }
        had
    }

    fn leave(&mut self, member: usize) {
        self.member(member).leave();
        self.0.run_until(2000, |world| world.app(member).0.committed().is_ready());
    }

    fn uncommitted(&mut self) -> usize {
        let successor = self.join(true, true);
        self.read(successor, usize::MAX)
    }
}

#[test]
fn the_end_and_leaving_make_no_manual_commit() {
    let mut group = Group::new();
    let member = group.join(false, true);
    assert_eq!(group.read(member, usize::MAX), RECORDS);
    group.leave(member);
    assert_eq!(group.uncommitted(), RECORDS);
}

#[test]
fn losing_hashes_makes_no_manual_commit_and_a_later_one_leaves_them_out() {
    let mut group = Group::new();
    let member = group.join(false, false);
    group.read(member, RECORDS);
    let other = group.join(false, true);
    let Some(GroupEvent::Lost(lost)) = group.next(member) else { panic!("it should lose half") };
    let now = group.0.now;
    assert!(group.member(member).poll(now).is_pending());
    group.member(member).commit();

    let Some(GroupEvent::Gained { from, .. }) = group.next(other) else { panic!("it should gain half") };
    assert_eq!(from, dated(Checkpoint::origin(STREAM, lost)));
}

#[test]
fn hashes_that_come_back_before_they_are_let_go_start_from_the_last_commit() {
    let mut group = Group::new();
    let member = group.join(false, false);
    group.read(member, RECORDS);
    let other = group.join(false, false);
    let Some(GroupEvent::Lost(lost)) = group.next(member) else { panic!("it should lose half") };
    group.leave(other);
    group.0.run_ms(500);
    let Some(GroupEvent::Gained { from, .. }) = group.next(member) else { panic!("it should regain them") };
    assert_eq!(from, dated(Checkpoint::origin(STREAM, lost)));
}

#[test]
fn checkpoints_cover_the_batch_in_hand_through_an_expulsion_and_a_loss() {
    let mut group = Group::new();
    let member = group.join(true, false);
    group.read(member, 1);
    let checkpoints = group.member(member).checkpoints();
    for (paused, ms) in [(true, 8000), (false, 2000)] {
        group.0.clients.get_mut(&member).unwrap().paused = paused;
        group.0.run_ms(ms);
    }
    assert_eq!(group.member(member).checkpoints(), checkpoints);
    assert_eq!(group.next(member), Some(GroupEvent::Expelled));

    group.read(member, RECORDS);
    let checkpoints = group.member(member).checkpoints();
    group.join(true, false);
    assert!(matches!(group.next(member), Some(GroupEvent::Lost(_))));
    assert_eq!(group.member(member).checkpoints(), checkpoints);
}

#[test]
fn the_furthest_of_the_stored_places_counts_even_below_the_groups_commit() {
    for offsets in [[30, 60], [60, 30]] {
        let mut group = Group::new();
        let first = group.join(true, true);
        group.read(first, usize::MAX);
        group.leave(first);

        let member = group.join(true, true);
        assert!(matches!(group.next(member), Some(GroupEvent::Gained { .. })));
        group.0.run_ms(1000);
        for offset in offsets {
            let place = Checkpoint::of(STREAM, HashRange::ALL, &RangeMap::filled(offset));
            group.member(member).start_from(&place).unwrap();
        }
        assert_eq!(group.read(member, usize::MAX), RECORDS - 60);
    }
}

#[test]
fn records_that_were_only_peeked_at_come_again_and_are_not_committed() {
    let mut group = Group::new();
    let member = group.join(true, false);
    group.next(member);
    let records = group.peek(member);
    assert_eq!(group.peek(member), records);
    assert_eq!(group.member(member).checkpoints(), [dated(Checkpoint::origin(STREAM, HashRange::ALL))]);
    group.member(member).commit();
    group.leave(member);
    assert_eq!(group.uncommitted(), RECORDS);
}

fn dated(place: Checkpoint) -> Checkpoint {
    Checkpoint { stream_created_at: Some(Default::default()), ..place }
}
