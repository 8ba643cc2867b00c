//! A shard and its coordinator, one request at a time. Whole groups are tested with the client.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_groups::{Coordinator, CoordinatorShard, Order, Partitions};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{
    Assignment, Call, CallId, Caller, Commits, Earliest, GroupChange, GroupKey, GroupRequest, GroupResponse,
    Heartbeat, LIFELINE_LEASE, Lifeline, Nonce, Probe, Refusal, Shards, Tenure,
};
use tidelog_protocol::{
    BootId, HashRange, Instant, KeyHash, MemberId, NodeId, Offset, RangeMap, StreamId, codec,
};

const CALL: Call =
    Call { caller: Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None }, id: CallId(1) };
const PARTITIONS: usize = 256;
const ALL_OPEN: Partitions = Partitions { open: PARTITIONS, all: PARTITIONS };

struct Shard {
    shard: CoordinatorShard,
    coordinator: Coordinator,
    index: u64,
    now: Instant,
    partitions: Partitions,
    /// Only the coordinator's limits on growth go by the room. The shard's own would refuse new groups and members before those did.
    is_shard_unlimited: bool,
}

impl Shard {
    fn empty() -> Self {
        let (shard, now) = (CoordinatorShard::default(), Instant(0));
        Self {
            coordinator: Coordinator::new(now, &shard, Shards(1)),
            shard,
            index: 0,
            now,
            partitions: ALL_OPEN,
            is_shard_unlimited: false,
        }
    }

    fn with_group() -> Self {
        let mut shard = Self::empty();
        shard.change(GroupChange::Create(RangeMap::filled(10))).unwrap();
        shard
    }

    /// Lets a tenth of a second pass. Each entry is applied to a shard that has been through a snapshot.
    fn turn(&mut self, mut orders: Vec<Order>) -> Option<Result<GroupResponse, Refusal>> {
        self.now = self.now + Duration::from_millis(100);
        self.coordinator.turn(self.now, &self.shard, |_| Some(self.partitions), &mut orders);
        if let Some(Order::Propose(command)) = orders.last().cloned() {
            self.shard = codec::decode(&codec::encode(&self.shard)).unwrap();
            self.index += 1;
            let mut encoded = codec::encode(&command);
            if self.is_shard_unlimited {
                // The entry's second step gives the room, in KiB.
                let mut rest = &encoded[..];
                let (head, _): ((usize, u8, u8), u32) = codec::take(&mut rest).unwrap();
                encoded = [&codec::encode(&(head, u32::MAX)), rest].concat();
            }
            let effect = self.shard.apply(self.index, &codec::decode(&encoded).unwrap());
            self.coordinator.on_applied(self.now, &self.shard, &command, effect, &mut orders);
        }
        orders
            .into_iter()
            .find_map(|order| if let Order::Reply(_, answer) = order { Some(answer) } else { None })
    }

    fn ask(&mut self, request: GroupRequest) -> Result<GroupResponse, Refusal> {
        let mut orders = Vec::new();
        self.coordinator.on_request(self.now, CALL, request, &mut orders);
        self.turn(orders).expect("every request is answered")
    }

    fn change(&mut self, change: GroupChange) -> Result<GroupResponse, Refusal> {
        self.ask(GroupRequest::Change(key("billing"), change))
    }

    fn heartbeat(&mut self, heartbeat: Heartbeat) -> GroupResponse {
        self.change(GroupChange::Heartbeat(heartbeat)).unwrap()
    }

    fn join(&mut self, member: u64) -> Assignment {
        let GroupResponse::Assigned(assignment) = self.heartbeat(joining(member)) else {
            panic!("it was not let in")
        };
        assignment
    }

    fn committed(&mut self) -> RangeMap<Offset> {
        let answer = self.ask(GroupRequest::Describe(key("billing")));
        let Ok(GroupResponse::Description(group)) = answer else { panic!("{answer:?}") };
        group.committed
    }
}

fn key(name: &str) -> GroupKey {
    GroupKey { stream: StreamId(1), name: name.into() }
}

fn joining(member: u64) -> Heartbeat {
    let (tenure, (progress, holding, leaving)) = (Tenure::Joining(String::new()), Default::default());
    Heartbeat { member: MemberId(member), tenure, seq: 1, progress, holding, lifeline: None, leaving }
}

/// The second heartbeat of a member that holds everything and has got to `next`.
fn committing(member: u64, assignment: &Assignment, next: Offset) -> Heartbeat {
    let (tenure, progress) = (Tenure::Since(assignment.since), vec![(HashRange::ALL, next)]);
    Heartbeat { tenure, seq: 2, progress, holding: RangeMap::filled(true), ..joining(member) }
}

/// Progress that cuts the committed offsets into twice `count` more runs.
fn cuts(first: u64, count: u64) -> Vec<(HashRange, Offset)> {
    (first..first + count).map(|n| (HashRange::only(KeyHash(2 * n + 1)), 50)).collect()
}

#[test]
fn a_replaced_members_commits_are_refused() {
    let mut shard = Shard::with_group();
    let first = shard.join(1);
    (0..70).for_each(|_| _ = shard.turn(Vec::new()));
    // A late copy of its first heartbeat lets the same id in again, which must not revive it.
    assert!(shard.join(1).fence > first.fence);
    assert_eq!(shard.heartbeat(committing(1, &first, 50)), GroupResponse::Dismissed { cleanly: false });
    assert_eq!(shard.committed(), RangeMap::filled(10));
}

#[test]
fn a_member_that_asks_just_before_the_group_is_made_is_not_told_that_it_was_replaced() {
    let (mut shard, mut orders) = (Shard::with_group(), Vec::new());
    for change in [GroupChange::Heartbeat(joining(1)), GroupChange::Create(RangeMap::default())] {
        shard.coordinator.on_request(shard.now, CALL, GroupRequest::Change(key("new"), change), &mut orders);
    }
    assert_eq!(shard.turn(orders), Some(Ok(GroupResponse::Missing)));
}

#[test]
fn only_the_owner_commits() {
    let mut shard = Shard::with_group();
    let (_, second) = (shard.join(1), shard.join(2));
    assert_eq!(second.ranges, []);
    shard.heartbeat(committing(2, &second, 50));
    assert_eq!(shard.committed(), RangeMap::filled(10));
}

#[test]
fn a_leave_that_is_asked_twice_is_clean_twice() {
    let mut shard = Shard::with_group();
    let leave = Heartbeat { leaving: true, ..committing(1, &shard.join(1), 50) };
    for heartbeat in [leave.clone(), leave, joining(1)] {
        assert_eq!(shard.heartbeat(heartbeat), GroupResponse::Dismissed { cleanly: true });
    }
    assert_eq!(shard.join(2).ranges, [(HashRange::ALL, 50)]);
}

#[test]
fn a_dated_change_undoes_nothing_that_came_after_its_date_under_any_coordinator() {
    for (start, has_election) in [(None, false), (Some(RangeMap::filled(3)), false), (None, true)] {
        let mut shard = Shard::with_group();
        let change = |date| GroupChange::Dated { date, nonce: Nonce(1), start: start.clone() };
        let date_after = |shard: &mut Shard, date| match shard.change(change(date)) {
            Ok(GroupResponse::Outdated(later)) => later,
            other => panic!("the answer is {other:?}"),
        };
        let assignment = shard.join(1);
        let held = date_after(&mut shard, 0);
        shard.heartbeat(Heartbeat { leaving: true, ..committing(1, &assignment, 50) });
        if has_election {
            shard.coordinator = Coordinator::new(shard.now, &shard.shard, Shards(1));
        }
        let current = date_after(&mut shard, held);
        assert_eq!(shard.committed(), RangeMap::filled(50));
        assert_eq!(shard.change(change(current)), Ok(GroupResponse::Done));

        // A caller that has missed that answer is told so again, and its change is not made twice.
        shard.change(GroupChange::Reset(Nonce(2), RangeMap::filled(70))).unwrap();
        let latest = date_after(&mut shard, current);
        assert_eq!(shard.change(change(latest)), Ok(GroupResponse::Done));
        assert_eq!(shard.committed(), RangeMap::filled(70));
    }
}

#[test]
fn only_a_group_without_members_is_reset_or_deleted_and_a_late_retry_changes_nothing() {
    let mut shard = Shard::with_group();
    let reset = GroupChange::Reset(Nonce(1), RangeMap::filled(3));
    assert_eq!(shard.change(reset.clone()), Ok(GroupResponse::Done));
    let assignment = shard.join(1);
    assert_eq!(assignment.ranges, [(HashRange::ALL, 3)]);
    for change in [GroupChange::Reset(Nonce(2), RangeMap::filled(0)), GroupChange::Delete(Nonce(3))] {
        assert!(matches!(shard.change(change), Err(Refusal::Invalid(_))));
    }

    shard.heartbeat(Heartbeat { leaving: true, ..committing(1, &assignment, 50) });
    assert_eq!(shard.change(reset), Ok(GroupResponse::Done));
    assert_eq!(shard.committed(), RangeMap::filled(50));
    (0..2).for_each(|_| assert_eq!(shard.change(GroupChange::Delete(Nonce(4))), Ok(GroupResponse::Done)));
    assert!(matches!(shard.change(GroupChange::Delete(Nonce(5))), Err(Refusal::NotFound(_))));
    assert_eq!(shard.heartbeat(joining(2)), GroupResponse::Missing);
}

#[test]
fn a_bad_name_is_refused() {
    for name in ["", "two\nlines", &"x".repeat(256)] {
        let create = GroupRequest::Change(key(name), GroupChange::Create(RangeMap::default()));
        assert!(matches!(Shard::with_group().ask(create), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_member_that_a_busy_coordinator_turns_away_is_not_expelled() {
    let mut shard = Shard::with_group();
    let heartbeat = committing(1, &shard.join(1), 50);
    let flood = Heartbeat { progress: cuts(0, 30_000), ..joining(2) };
    let offer = |shard: &mut Shard, heartbeat: &Heartbeat| {
        let request = GroupRequest::Change(key("billing"), GroupChange::Heartbeat(heartbeat.clone()));
        let mut orders = Vec::new();
        shard.coordinator.on_request(shard.now, CALL, request, &mut orders);
        orders.is_empty()
    };
    for _ in 0..70 {
        while offer(&mut shard, &flood) {}
        assert!(!offer(&mut shard, &heartbeat));
        shard.turn(Vec::new());
    }
    while shard.turn(Vec::new()).is_some() {}
    assert!(matches!(shard.heartbeat(heartbeat), GroupResponse::Assigned(_)));
}

#[test]
fn a_heartbeat_cannot_name_a_hash_twice() {
    let mut shard = Shard::with_group();
    let twice = Heartbeat { progress: vec![(HashRange::ALL, 50); 2], ..committing(1, &shard.join(1), 50) };
    assert!(matches!(shard.change(GroupChange::Heartbeat(twice)), Err(Refusal::Invalid(_))));
}

#[test]
fn one_streams_groups_cannot_grow_without_end_nor_stop_anothers() {
    let mut shard = Shard::with_group();
    let heartbeat = committing(1, &shard.join(1), 50);
    let cutting = |n: u64| Heartbeat { seq: 2 + n, progress: cuts(n * 30_000, 30_000), ..heartbeat.clone() };
    assert!((0..10).any(|n| shard.change(GroupChange::Heartbeat(cutting(n))).is_err()));
    let create = |key| GroupRequest::Change(key, GroupChange::Create(RangeMap::default()));
    assert!(shard.ask(create(key("more"))).is_err());
    assert!(shard.ask(create(GroupKey { stream: StreamId(2), ..key("other") })).is_ok());

    (0..70).for_each(|_| _ = shard.turn(Vec::new()));
    shard.change(GroupChange::Delete(Nonce(1))).unwrap();
    assert!(shard.ask(create(key("more"))).is_ok());
}

#[test]
fn descriptions_do_not_all_get_the_runs_of_a_group_that_is_made_just_behind_them() {
    let (mut shard, mut start, mut orders) = (Shard::with_group(), RangeMap::default(), Vec::new());
    cuts(0, 1000).into_iter().for_each(|(range, offset)| start.set(range, offset));
    let runs = start.run_count();
    let describes = vec![GroupRequest::Describe(key("late")); 2000];
    for request in
        describes.into_iter().chain([GroupRequest::Change(key("late"), GroupChange::Create(start))])
    {
        shard.coordinator.on_request(shard.now, CALL, request, &mut orders);
    }
    for step in 1..=2 {
        let now = shard.now + Duration::from_secs(step);
        shard.coordinator.turn(now, &shard.shard, |_| Some(ALL_OPEN), &mut orders);
        if let Some(Order::Propose(command)) = orders.pop_if(|it| matches!(it, Order::Propose(_))) {
            let effect = shard.shard.apply(shard.index + step, &command);
            shard.coordinator.on_applied(now, &shard.shard, &command, effect, &mut orders);
        }
    }
    let described =
        orders.iter().filter(|it| matches!(it, Order::Reply(_, Ok(GroupResponse::Description(_)))));
    let answered_runs = described.count() * runs;
    assert!(runs >= 1000 && answered_runs < 100_000, "the answers have {answered_runs} runs");
    assert_eq!((orders.len(), orders.last()), (2001, Some(&Order::Reply(CALL, Ok(GroupResponse::Done)))));
}

#[test]
fn a_flood_of_short_requests_has_few_long_answers_and_delays_no_other_stream() {
    let mut shard = Shard::with_group();
    let heartbeat = Heartbeat { progress: cuts(0, 1000), ..committing(1, &shard.join(1), 50) };
    shard.heartbeat(heartbeat.clone());
    let repeat = GroupChange::Heartbeat(Heartbeat { progress: Vec::new(), ..heartbeat });
    let flood = [GroupRequest::Describe(key("billing")), GroupRequest::Change(key("billing"), repeat)];
    let mut orders = Vec::new();
    for request in flood.iter().cycle().take(100_000) {
        shard.coordinator.on_request(shard.now, CALL, request.clone(), &mut Vec::new());
    }
    let other = GroupKey { stream: StreamId(2), ..key("other") };
    let create = GroupRequest::Change(other, GroupChange::Create(RangeMap::default()));
    shard.coordinator.on_request(shard.now, CALL, create, &mut orders);

    shard.coordinator.turn(shard.now + Duration::from_secs(1), &shard.shard, |_| Some(ALL_OPEN), &mut orders);
    let Some(Order::Propose(command)) = orders.pop() else { panic!("nothing was proposed") };
    let effect = shard.shard.apply(shard.index + 1, &command);
    shard.coordinator.on_applied(shard.now, &shard.shard, &command, effect, &mut orders);
    assert!(orders.len() < 20);
    assert_eq!(orders.pop(), Some(Order::Reply(CALL, Ok(GroupResponse::Done))));
}

/// A member that has joined with lifeline 1, and whose two connections have closed.
fn disconnected() -> (Shard, Assignment) {
    let mut shard = Shard::with_group();
    let GroupResponse::Assigned(assignment) = shard.heartbeat(Heartbeat { lifeline: Some(1), ..joining(1) })
    else {
        panic!("it was not let in")
    };
    let (lifeline, since_probe) = (Lifeline { member: MemberId(1), number: 1 }, Duration::from_secs(9));
    let probe = Probe { lifeline, progress: vec![(HashRange::ALL, 30)] };
    shard.change(GroupChange::LifelineClosed { probe, since_probe }).unwrap();
    shard.change(GroupChange::ConnectionClosed(MemberId(1))).unwrap();
    (shard, assignment)
}

#[test]
fn a_disconnected_member_is_dismissed_once_its_last_heartbeats_short_lease_is_over() {
    let (mut shard, _) = disconnected();
    let reported_at = shard.now;
    while shard.shard.groups().all(|(_, members)| members == 1) {
        shard.turn(Vec::new());
    }
    let since_heartbeat = shard.now - reported_at + Duration::from_millis(200);
    assert!((LIFELINE_LEASE..Duration::from_secs(1)).contains(&since_heartbeat));
    assert_eq!(shard.committed(), RangeMap::filled(30));
}

#[test]
fn a_lifeline_that_is_withdrawn_in_the_entry_that_would_end_it_dismisses_nobody() {
    let (mut shard, assignment) = disconnected();
    let ask = |shard: &mut Shard, change| {
        shard.coordinator.on_request(
            shard.now,
            CALL,
            GroupRequest::Change(key("billing"), change),
            &mut Vec::new(),
        )
    };
    // The withdrawal has been overtaken by word that its connection has closed, and then waits for a slow entry.
    let mut orders = Vec::new();
    ask(&mut shard, GroupChange::ConnectionClosed(MemberId(1)));
    shard.now = shard.now + Duration::from_millis(100);
    shard.coordinator.turn(shard.now, &shard.shard, |_| Some(ALL_OPEN), &mut orders);
    ask(&mut shard, GroupChange::Heartbeat(committing(1, &assignment, 50)));
    let Some(Order::Propose(command)) = orders.pop() else { panic!("nothing is proposed") };
    shard.now = shard.now + LIFELINE_LEASE;
    let effect = shard.shard.apply(shard.index, &command);
    shard.coordinator.on_applied(shard.now, &shard.shard, &command, effect, &mut orders);
    assert!(matches!(shard.turn(Vec::new()), Some(Ok(GroupResponse::Assigned(_)))));
}

#[test]
fn one_stream_cannot_have_all_the_groups() {
    let mut shard = Shard::with_group();
    let create = |key| GroupRequest::Change(key, GroupChange::Create(RangeMap::default()));
    for n in 0..12_000 {
        shard.coordinator.on_request(shard.now, CALL, create(key(&n.to_string())), &mut Vec::new());
    }
    while shard.turn(Vec::new()).is_some() {}
    assert!(shard.ask(create(GroupKey { stream: StreamId(2), ..key("other") })).is_ok());
}

#[test]
fn groups_that_are_left_over_do_not_stop_the_members_of_another() {
    let mut shard = Shard::with_group();
    let (first, mut start) = (shard.join(1), RangeMap::filled(10));
    cuts(0, 10_000).into_iter().for_each(|(range, next)| start.raise(range, next));
    let refused = (0..40).position(|n| {
        shard.change(GroupChange::Heartbeat(committing(1, &first, 20 + n))).expect("its member goes on");
        shard.ask(GroupRequest::Change(key(&format!("job-{n}")), GroupChange::Create(start.clone()))).is_err()
    });
    assert_eq!(refused, Some(14));
    shard.join(2);
}

#[test]
fn many_streams_together_make_groups_only_as_far_as_the_coordinators_memory_allows() {
    let mut shard = Shard::with_group();
    shard.coordinator.set_room(2 << 20);
    let (first, mut start) = (shard.join(1), RangeMap::filled(10));
    cuts(0, 10_000).into_iter().for_each(|(range, next)| start.raise(range, next));
    let refused = (2..20).position(|stream| {
        let key = GroupKey { stream: StreamId(stream), ..key("job") };
        shard.ask(GroupRequest::Change(key, GroupChange::Create(start.clone()))).is_err()
    });
    assert_eq!(refused, Some(7));
    shard.change(GroupChange::Heartbeat(committing(1, &first, 20))).expect("its member goes on");
    shard.join(2);
}

/// Groups that exist may grow beyond where new ones are refused.
#[test]
fn a_restore_keeps_every_group_of_a_stream_that_had_no_room_for_more() {
    let (mut shard, mut start) = (Shard::with_group(), RangeMap::filled(10));
    cuts(0, 10_000).into_iter().for_each(|(range, next)| start.raise(range, next));
    let native: Vec<_> = (0..20).map(|n| (key(&n.to_string()), start.clone())).collect();
    let order = shard.coordinator.inherit(1 << 40, Commits { native, ..Commits::default() });
    shard.turn(vec![order]);
    assert_eq!(shard.shard.groups().count(), 21);
}

#[test]
fn a_restored_shard_remembers_a_deletion() {
    let mut shard = Shard::empty();
    let order = shard.coordinator.inherit(1 << 40, Shard::with_group().shard.commits().1);
    shard.turn(vec![order]);
    shard.change(GroupChange::Delete(Nonce(1))).unwrap();
    assert!(!shard.shard.deleted.is_empty(), "the deletion looks like a loss");
}

const SMALL_ROOM_BYTES: usize = 32 << 10;

fn small_shard() -> Shard {
    let mut shard = Shard::with_group();
    shard.coordinator.set_room(SMALL_ROOM_BYTES);
    shard
}

#[test]
fn members_that_commit_ever_smaller_ranges_do_not_outgrow_the_coordinators_memory() {
    type Attack = fn(Heartbeat, Vec<(HashRange, Offset)>) -> GroupChange;
    let attacks: [Attack; 3] = [
        |heartbeat, progress| GroupChange::Heartbeat(Heartbeat { progress, ..heartbeat }),
        |_, progress| {
            let probe = Probe { lifeline: Lifeline { member: MemberId(1), number: 1 }, progress };
            GroupChange::LifelineClosed { probe, since_probe: Duration::ZERO }
        },
        // It keeps ever more scraps of the share of a member that has joined since.
        |heartbeat, progress| {
            let end = progress.last().unwrap().0.last().0;
            let scraps = (0..end / 2).rev().map(|n| HashRange::only(KeyHash(u64::MAX - 2 * n)));
            let rest = HashRange::new(KeyHash(0), KeyHash(u64::MAX - end)).unwrap();
            GroupChange::Heartbeat(Heartbeat { holding: scraps.chain([rest]).collect(), ..heartbeat })
        },
    ];
    for (attack, (at_once, has_elections)) in
        attacks.iter().flat_map(|it| [(10_000, false), (200, false), (200, true)].map(|how| (it, how)))
    {
        let mut shard = small_shard();
        let member = shard.join(1);
        for n in 0..10_000 / at_once {
            if has_elections {
                shard.coordinator = Coordinator::new(shard.now, &shard.shard, Shards(1));
                shard.coordinator.set_room(SMALL_ROOM_BYTES);
            }
            shard.heartbeat(joining(2));
            let heartbeat = Heartbeat { seq: 2 * n + 2, lifeline: Some(1), ..committing(1, &member, 0) };
            shard.heartbeat(heartbeat.clone());
            _ = shard.change(attack(Heartbeat { seq: 2 * n + 3, ..heartbeat }, cuts(n * at_once, at_once)));
        }
        let bytes = codec::encoded_bytes(&shard.shard);
        assert!(bytes < 2 * SMALL_ROOM_BYTES, "its members have made it keep {bytes} bytes");
    }
}

#[test]
fn nor_do_resets_to_such_ranges() {
    let (mut shard, mut start) = (small_shard(), RangeMap::filled(10));
    cuts(0, 10_000).into_iter().for_each(|(range, next)| start.raise(range, next));
    assert!(shard.change(GroupChange::Reset(Nonce(1), start)).is_err());
}

#[test]
fn honest_members_go_on_in_a_shard_that_another_stream_has_filled() {
    let (mut shard, mut start) = (Shard::with_group(), RangeMap::filled(10));
    cuts(0, 3000).into_iter().for_each(|(range, next)| start.raise(range, next));
    let hostile = GroupKey { stream: StreamId(2), ..key("hostile") };
    shard.ask(GroupRequest::Change(hostile, GroupChange::Create(start))).unwrap();
    shard.coordinator.set_room(SMALL_ROOM_BYTES);
    shard.is_shard_unlimited = true;

    // Members come and go, and the partitions' bounds are new each time.
    let mut members = BTreeMap::new();
    for round in 0..60 {
        members.insert(round, shard.join(round));
        for (member, assignment) in &mut members {
            let holding: RangeMap<bool> = assignment.ranges.iter().map(|(range, _)| *range).collect();
            let partitions = HashRange::ALL.slices(PARTITIONS as u32 - round as u32).zip(1000 * round..);
            let read = |(partition, next)| holding.ranges_within(partition).map(move |range| (range, next));
            let (progress, seq) = (partitions.flat_map(read).collect(), round + 2);
            let heartbeat = Heartbeat { seq, progress, holding, ..committing(*member, assignment, 0) };
            let GroupResponse::Assigned(next) = shard.heartbeat(heartbeat) else {
                panic!("it was dismissed")
            };
            *assignment = next;
        }
        if members.len() == 20 {
            members.retain(|member, _| *member == round);
        }
    }
}

/// A shard that another stream has filled, in which the stream has so many more groups that begin at `start`.
fn full_shard_with_jobs(jobs: u64, start: RangeMap<Offset>) -> Shard {
    let (mut shard, mut scraps) = (Shard::with_group(), RangeMap::filled(10));
    cuts(0, 3000).into_iter().for_each(|(range, next)| scraps.raise(range, next));
    let jobs = (0..jobs).map(|n| (key(&format!("job-{n}")), start.clone()));
    for (key, start) in jobs.chain([(GroupKey { stream: StreamId(2), ..key("hostile") }, scraps)]) {
        shard.ask(GroupRequest::Change(key, GroupChange::Create(start))).unwrap();
    }
    shard.coordinator.set_room(SMALL_ROOM_BYTES);
    shard.is_shard_unlimited = true;
    shard
}

/// An offset of its own in each partition.
fn progress_in_each_partition() -> Vec<(HashRange, Offset)> {
    HashRange::ALL.slices(PARTITIONS as u32).zip(100..).collect()
}

#[test]
fn nor_do_left_over_groups_of_their_own_stream_stop_them_there() {
    commit_beside_left_over_groups(ALL_OPEN);
}

/// Runs are reserved only for open partitions.
#[test]
fn nor_do_left_over_groups_that_stopped_in_its_history() {
    commit_beside_left_over_groups(Partitions { open: 1, all: PARTITIONS });
}

fn commit_beside_left_over_groups(partitions: Partitions) {
    let (progress, mut start) = (progress_in_each_partition(), RangeMap::default());
    progress.iter().for_each(|(range, next)| start.raise(*range, *next));
    let mut shard = full_shard_with_jobs(100, start.clone());
    shard.partitions = partitions;
    let heartbeat = committing(1, &shard.join(1), 0);
    shard.heartbeat(Heartbeat { progress, ..heartbeat });
    assert_eq!(shard.committed(), start);
}

#[test]
fn dozens_of_groups_that_begin_on_a_wide_stream_go_on_in_a_full_shard() {
    let mut shard = full_shard_with_jobs(100, RangeMap::default());
    for n in 0..100 {
        let mut send =
            |it| shard.ask(GroupRequest::Change(key(&format!("job-{n}")), GroupChange::Heartbeat(it)));
        let Ok(GroupResponse::Assigned(assignment)) = send(joining(n)) else { panic!("it was not let in") };
        send(Heartbeat { progress: progress_in_each_partition(), ..committing(n, &assignment, 0) })
            .expect("an honest commit was refused");
    }
}

#[test]
fn thousands_of_members_in_each_of_many_streams_do_not_outgrow_the_coordinators_memory() {
    const ROOM_BYTES: usize = 256 << 10;
    let mut shard = Shard::with_group();
    shard.coordinator.set_room(ROOM_BYTES);
    let groups = (2..100).map(|stream| GroupKey { stream: StreamId(stream), ..key("crowd") });
    let joins = (0..50).map(|member| {
        GroupChange::Heartbeat(Heartbeat { tenure: Tenure::Joining("x".repeat(250)), ..joining(member) })
    });
    for change in [GroupChange::Create(RangeMap::default())].into_iter().chain(joins) {
        for request in groups.clone().map(|key| GroupRequest::Change(key, change.clone())) {
            shard.coordinator.on_request(shard.now, CALL, request, &mut Vec::new());
        }
        shard.turn(Vec::new());
    }
    let bytes = codec::encoded_bytes(&shard.shard);
    assert!(bytes < 4 * ROOM_BYTES, "their members have made it keep {bytes} bytes");
}

#[test]
fn nor_do_those_of_streams_that_come_one_after_another_and_they_shut_no_other_out() {
    const ROOM_BYTES: usize = 256 << 10;
    let mut shard = Shard::with_group();
    shard.coordinator.set_room(ROOM_BYTES);
    let groups = Vec::from_iter((2..40).map(|stream| GroupKey { stream: StreamId(stream), ..key("crowd") }));
    for key in &groups {
        shard.ask(GroupRequest::Change(key.clone(), GroupChange::Create(RangeMap::default()))).unwrap();
    }
    for key in groups {
        for change in (0..200).map(|member| GroupChange::Heartbeat(joining(member))) {
            shard.coordinator.on_request(
                shard.now,
                CALL,
                GroupRequest::Change(key.clone(), change),
                &mut Vec::new(),
            );
        }
        shard.turn(Vec::new());
    }
    let members: usize = shard.shard.groups().map(|(_, count)| count).sum();
    assert!((1024..2048).contains(&members), "it has {members} members, and room for 1,024");
    (0..8).for_each(|member| _ = shard.join(member));
}

#[test]
fn a_wide_stream_gets_no_more_groups_than_there_is_room_for_their_commits() {
    const ROOM_BYTES: usize = 256 << 10;
    let mut shard = Shard::with_group();
    shard.coordinator.set_room(ROOM_BYTES);
    shard.is_shard_unlimited = true;
    let mut create =
        |key| shard.ask(GroupRequest::Change(key, GroupChange::Create(RangeMap::default()))).is_ok();
    let made = (0..200).filter(|n| create(key(&format!("job-{n}")))).count();
    // Each has 128 runs in any case, and the first 16 have them all.
    assert_eq!(1 + made, 16 + ROOM_BYTES / 32 / (PARTITIONS - 128));
    assert!(create(GroupKey { stream: StreamId(2), ..key("other") }) && create(key("job-0")));
}

#[test]
fn only_the_first_grant_of_a_new_group_follows_the_floor() {
    let open = RangeMap::filled(tidelog_protocol::PartitionId(7));
    let born = || {
        let (mut shard, earliest) =
            (Shard::empty(), Earliest { start: RangeMap::filled(10), open: open.clone() });
        shard.change(GroupChange::CreateAtEarliest(Nonce(1), earliest)).unwrap();
        let first = shard.join(1);
        assert_eq!(first.follows_floor.as_ref(), Some(&open));
        (shard, first)
    };
    let follows = |answer| matches!(answer, GroupResponse::Assigned(it) if it.follows_floor.is_some());

    let (mut shard, first) = born();
    assert!(follows(shard.heartbeat(committing(1, &first, 10))), "it has yet to get anywhere");
    assert!(!follows(shard.heartbeat(Heartbeat { seq: 3, ..committing(1, &first, 11) })));

    let (mut shard, first) = born();
    shard.heartbeat(Heartbeat { leaving: true, ..committing(1, &first, 10) });
    assert_eq!(shard.join(2).follows_floor, None, "the first may have read without committing");

    // The second takes half, and gives it back.
    let (mut shard, first) = born();
    let second = shard.join(2);
    let holding = RangeMap::from_iter(RangeMap::filled(true).without(&RangeMap::from_iter([second.share])));
    let keeping_half = |seq| Heartbeat { seq, holding: holding.clone(), ..committing(1, &first, 10) };
    assert!(follows(shard.heartbeat(keeping_half(2))));
    let holding_nothing = Heartbeat { holding: RangeMap::default(), ..committing(2, &second, 10) };
    assert!(!follows(shard.heartbeat(holding_nothing.clone())));
    shard.heartbeat(Heartbeat { seq: 3, leaving: true, ..holding_nothing });
    assert!(!follows(shard.heartbeat(keeping_half(3))));
}
