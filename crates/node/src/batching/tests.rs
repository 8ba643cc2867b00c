use tidelog_protocol::wire::{
    AckStatus, Batch as ClientBatch, CallId, GroupKey, Heartbeat, Routes, SlotCall, SlotHeader, Tenure,
};
use tidelog_protocol::{MemberId, StreamId, Timestamp};
use tidelog_replica::Task;

use super::*;
use crate::testing::{Recorder, at, batch, caller, ms, write};

const ME: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);

/// The node started 7 ms before a multiple of the wall clock.
fn set_time(batcher: &mut Batcher, millis: u64) {
    batcher.set_time(Now { instant: at(millis), wall: Timestamp(1_000_000 - 7 + millis) });
}

/// Its interval is 20 ms, and one has just begun, at 107 ms.
fn busy(hops: u32) -> Batcher {
    let mut batcher = Batcher::new(Box::new(Aligned::new(ms(20), 0)));
    batcher.set_cluster(3, hops);
    set_time(&mut batcher, 107);
    batcher
}

/// The first whole millisecond from now at which `is_released`.
fn release_time(batcher: &mut Batcher, mut is_released: impl FnMut(&mut Batcher) -> bool) -> u64 {
    let mut times = batcher.now.0 / 1000..300;
    let is_due = |millis: &u64| {
        set_time(batcher, *millis);
        is_released(batcher)
    };
    times.find(is_due).unwrap()
}

fn ack(conn: ConnId, status: AckStatus) -> WriteAcks {
    WriteAcks::all(&Writes::one(conn, &batch(1)), &status)
}

fn saved() -> AckStatus {
    AckStatus::Committed { first_seq: 0, next_seq: 1, first_offset: 0, skipped: Vec::new() }
}

fn hold(batcher: &mut Batcher, conn: u64, batches: impl IntoIterator<Item = ClientBatch<'static>>) {
    batcher.hold_writes(ConnId(conn), &Batches::from_iter(batches).0, |_| true, |_| false).unwrap();
}

#[test]
fn the_interval_grows_with_the_busy_clients_and_with_the_cluster() {
    let interval_with = |(clients, nodes): (u64, usize)| {
        let mut batcher = Batcher::new(Box::new(Aligned::new(ms(16), 160)));
        batcher.set_cluster(nodes, 1);
        (0..3 * clients).for_each(|number| batcher.on_client_frame(ConnId(number / 3)));
        batcher.count_clients(std::iter::empty());
        set_time(&mut batcher, 100);
        batcher.interval()
    };
    let intervals = [(8, 9), (50, 3), (8, 14), (0, 96), (5000, 3), (0, 132)].map(interval_with);
    assert_eq!(intervals, [0, 4, 8, 16, 16, 24].map(ms));
}

#[test]
fn with_no_interval_nothing_is_held() {
    let mut batcher = Batcher::new(Box::new(Aligned::new(ms(16), 160)));
    set_time(&mut batcher, 100);
    batcher.on_client_frame(ConnId(1));
    hold(&mut batcher, 1, [batch(1)]);
    assert!(batcher.take_writes().len() == 1 && batcher.hold_proposal(write(ME)).is_some());
    assert!(!batcher.hold_link(PEER, Traffic::Ack(Leg::WithinCell)));
    batcher.hold_acks(ack(ConnId(1), saved()));
    let mut net = Recorder::default();
    (0..2).for_each(|_| _ = net.accept());
    batcher.send_answers(&mut net);
    assert_eq!((batcher.wait(), batcher.wake_at()), (Wait::default(), Instant::NEVER));
}

#[test]
fn a_node_polls_its_clients_only_while_they_are_busy() {
    let mut batcher = busy(2);
    batcher.on_client_frame(ConnId(1));
    assert_eq!(batcher.wait().clients_at, Some(at(119)));
    assert_eq!(release_time(&mut batcher, |it| it.wake_at() == Instant::NEVER), 127);
}

#[test]
fn writes_leave_at_a_multiple_of_the_wall_clock_unless_their_partition_cannot_wait() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 115);
    hold(&mut batcher, 1, [batch(1), batch(2)]);
    assert!(batcher.take_writes().is_empty());
    batcher.hurry_writes(|partition| partition == PartitionId(2));
    assert_eq!(batcher.take_writes(), [Writes::one(ConnId(1), &batch(2))]);
    assert_eq!(release_time(&mut batcher, |it| !it.take_writes().is_empty()), 127);
}

#[test]
fn a_leader_waits_one_step_for_each_hop_and_late_requests_share_the_next_step() {
    for (hops, proposed_at) in [(1, 111), (2, 115)] {
        let mut batcher = busy(hops);
        assert!(batcher.hold_proposal(write(ME)).is_none());
        assert_eq!(release_time(&mut batcher, |it| !it.take_proposals().is_empty()), proposed_at);
        set_time(&mut batcher, proposed_at + 1);
        assert!(batcher.hold_proposal(write(ME)).is_none());
        assert_eq!(release_time(&mut batcher, |it| !it.take_proposals().is_empty()), proposed_at + 4);
    }
}

#[test]
fn a_late_request_does_not_overtake_those_that_wait() {
    let mut batcher = busy(1);
    batcher.hold_proposal(write(ME));
    set_time(&mut batcher, 112);
    assert!(batcher.hold_proposal(write(ME)).is_none());
    assert_eq!(batcher.take_proposals().len(), 2);
}

#[test]
fn an_ack_rides_with_the_next_requests_on_its_link() {
    for (leg, sent_at) in [(Leg::BetweenCells, 127), (Leg::WithinCell, 111)] {
        let mut batcher = busy(2);
        assert!(batcher.hold_link(PEER, Traffic::Ack(leg)));
        assert_eq!(release_time(&mut batcher, |it| it.take_links().count() == 1), sent_at);
    }
}

#[test]
fn a_direct_ack_goes_a_step_before_its_clients_are_answered_unless_others_wait_for_its_link() {
    for (saved_at, others_wait, sent_at) in [(112, false, 115), (116, false, 116), (116, true, 131)] {
        let mut batcher = busy(2);
        set_time(&mut batcher, saved_at);
        batcher.hold_direct_ack(PEER);
        assert!(!others_wait || batcher.hold_link(PEER, Traffic::Ack(Leg::WithinCell)));
        assert_eq!(release_time(&mut batcher, |it| it.take_links().count() == 1), sent_at);
    }
}

#[test]
fn a_redirect_goes_at_once_with_its_clients_earlier_answers() {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let (redirected, other) = (net.accept(), net.accept());
    [redirected, other].into_iter().for_each(|conn| batcher.hold_acks(ack(conn, AckStatus::Pending)));
    batcher.hold_acks(ack(redirected, AckStatus::Forgotten { routes: Routes::default() }));
    batcher.send_answers(&mut net);
    assert_eq!([redirected, other].map(|conn| net.take_frames(conn).len()), [1, 0]);
    let is_sent =
        |it: &mut Batcher| it.send_answers(&mut net).is_empty() && !net.take_frames(other).is_empty();
    assert_eq!(release_time(&mut batcher, is_sent), 119);
}

#[test]
fn many_clients_batches_leave_as_one_request_for_each_partition() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 115);
    (0..5).for_each(|conn| hold(&mut batcher, conn, [batch(1), batch(2)]));
    set_time(&mut batcher, 127);
    let conns =
        |writes: &Writes| (writes.partition.0, writes.iter().map(|(conn, _)| conn.0).collect::<Vec<_>>());
    let all: Vec<_> = (0..5).collect();
    assert_eq!(batcher.take_writes().iter().map(conns).collect::<Vec<_>>(), [(1, all.clone()), (2, all)]);
}

#[test]
fn probes_wait_for_the_interval_and_follow_their_partitions_batches_as_one_request() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 115);
    (0..5).for_each(|conn| hold(&mut batcher, conn, [batch(1), batch(1).probe()]));
    assert_eq!(batcher.take_writes(), []);
    set_time(&mut batcher, 127);
    let taken: Vec<_> = batcher.take_writes().iter().map(|it| (it.is_probe(), it.iter().count())).collect();
    assert_eq!(taken, [(false, 5), (true, 5)]);
}

#[test]
fn a_slots_probe_goes_alone_and_at_once_behind_its_partitions_earlier_batches() {
    let (mut batcher, probe) = (
        busy(1),
        ClientBatch { slot: Some(SlotHeader::of_call(0, SlotCall::Revoke(0))), ..batch(1).probe() },
    );
    set_time(&mut batcher, 115);
    hold(&mut batcher, 1, [batch(1), batch(2), probe]);
    assert_eq!(batcher.take_writes(), [batch(1), probe].map(|it| Writes::one(ConnId(1), &it)));
}

/// When a client that asked for three acks together gets any, if these come.
fn gathered_at(statuses: &[AckStatus]) -> u64 {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let conn = net.accept();
    batcher.gather_acks(conn, 3);
    statuses.iter().for_each(|status| batcher.hold_acks(ack(conn, status.clone())));
    release_time(&mut batcher, |it| it.send_answers(&mut net).is_empty() && !net.take_frames(conn).is_empty())
}

#[test]
fn gathered_acks_wait_for_the_last_or_a_refusal_but_not_for_ever() {
    assert_eq!(gathered_at(&[saved(), saved(), saved()]), 119);
    assert_eq!(gathered_at(&[saved(), AckStatus::Busy]), 119);
    assert_eq!(gathered_at(&[saved(), saved()]), 257);
}

#[test]
fn acks_that_are_late_or_follow_a_redirect_are_still_gathered() {
    for first in [saved(), AckStatus::Forgotten { routes: Routes::default() }] {
        let (mut batcher, mut net) = (busy(1), Recorder::default());
        let conn = net.accept();
        batcher.gather_acks(conn, 4);
        let mut frames = 0;
        for (millis, status) in [(110, first), (270, saved()), (300, saved()), (330, saved())] {
            set_time(&mut batcher, millis);
            batcher.hold_acks(ack(conn, status));
            for millis in millis..millis + 20 {
                set_time(&mut batcher, millis);
                batcher.send_answers(&mut net);
            }
            frames += net.take_frames(conn).len();
        }
        assert!(frames <= 3 && batcher.wake_at() == Instant::NEVER, "{frames} frames");
    }
}

#[test]
fn a_leader_waits_for_a_busy_peer_that_is_late_but_only_once_for_one_that_is_silent() {
    let mut batcher = busy(1);
    (0..4).for_each(|_| batcher.on_request(PEER));
    let mut proposed_at = |began_at, peer_at: u64| {
        set_time(&mut batcher, began_at);
        batcher.hold_proposal(write(ME));
        release_time(&mut batcher, |it| {
            if it.now == at(peer_at) {
                (0..4).for_each(|_| it.on_request(PEER));
            }
            !it.take_proposals().is_empty()
        })
    };
    assert_eq!(
        [proposed_at(127, 128), proposed_at(147, 155), proposed_at(167, 0), proposed_at(187, 0)],
        [131, 155, 179, 191]
    );
}

#[test]
fn a_heartbeat_leaves_with_the_writes_or_ahead_of_a_later_call() {
    let key = GroupKey { stream: StreamId(1), name: "billing".into() };
    let call = |change| {
        (Call { caller: caller(ME), id: CallId(1) }, Box::new(GroupRequest::Change(key.clone(), change)))
    };
    let (member, tenure, (progress, holding)) = (MemberId(1), Tenure::Since(1), Default::default());
    let heartbeat = Heartbeat { member, tenure, seq: 1, progress, holding, lifeline: None, leaving: false };
    let calls = [GroupChange::Heartbeat(heartbeat), GroupChange::ConnectionClosed(member)].map(call);
    for (calls, sent_at) in [(&calls[..1], 127), (&calls[..], 115)] {
        let mut batcher = busy(1);
        set_time(&mut batcher, 115);
        assert!(calls.iter().all(|call| batcher.hold_group_call(call.clone()).is_none()));
        assert_eq!(release_time(&mut batcher, |it| it.take_group_calls() == calls), sent_at);
    }
}

#[test]
fn proposals_do_not_pile_up_where_no_limit_counts_them() {
    let (mut batcher, records) = (busy(1), &vec![0; 1 << 20]);
    let task = Task::Write(Writes::one(ConnId(1), &ClientBatch { records, ..batch(1) }));
    let given_up = [(); 8].map(|()| {
        assert!(batcher.hold_proposal(PartitionRequest { task: task.clone(), ..write(PEER) }).is_none());
        batcher.take_proposals_if_full().len()
    });
    assert_eq!(given_up, [0, 0, 0, 4, 0, 0, 0, 4]);
}

#[test]
fn writes_that_wait_do_not_keep_their_slab() {
    let (mut batcher, mut parking) = (busy(1), crate::routing::Parking::default());
    hold(&mut batcher, 1, [batch(1), batch(2)]);
    let [first, second] = <[_; 2]>::try_from(batcher.take_writes()).unwrap();
    drop(batcher);
    assert!(!first.encoded.is_unique());
    parking.park(at(0), PartitionRequest { task: Task::Write(second), ..write(ME) });
    assert!(first.encoded.is_unique() && !parking.is_empty());
}

/// When a client that has sent two batches is answered, if these have come for them by the middle of the interval.
fn answered_at(statuses: &[AckStatus]) -> u64 {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let conn = net.accept();
    hold(&mut batcher, conn.0, [batch(1), batch(2)]);
    for (writes, status) in batcher.take_writes().iter().zip(statuses) {
        batcher.hold_acks(WriteAcks::all(writes, status));
    }
    release_time(&mut batcher, |it| it.send_answers(&mut net).is_empty() && !net.take_frames(conn).is_empty())
}

#[test]
fn a_client_that_is_owed_more_acks_gets_one_frame_in_an_interval() {
    assert_eq!(answered_at(&[saved()]), 127);
    assert_eq!(answered_at(&[saved(), saved()]), 119);
    assert_eq!(answered_at(&[AckStatus::Busy]), 119);
}
