use tidelog_protocol::wire::{
    AckStatus, Batch as ClientBatch, CallId, GroupKey, Heartbeat, Routes, SlotCall, SlotHeader, Tenure,
};
use tidelog_protocol::{MemberId, StreamId, Timestamp};

use super::*;
use crate::message::IntervalWish;
use crate::testing::{Recorder, at, batch, caller, ms, write};

const ME: NodeId = NodeId(1);
const PEER: NodeId = NodeId(2);

const SECOND_PEER: NodeId = NodeId(3);

/// The node started 7 ms before a multiple of its wall clock.
fn batcher(config: impl FnOnce(&mut Config)) -> Batcher {
    let mut settings = Config::new("n1:7400".into(), Vec::new());
    config(&mut settings);
    Batcher::new(&settings, Now { instant: at(0), wall: Timestamp(shared_us(0) / 1000) })
}

fn shared_us(millis: u64) -> u64 {
    (1_680_000 - 7 + millis) * 1000
}

/// A turn that reads the clients. It gives the ends of bursts that the last one sent.
fn set_time(batcher: &mut Batcher, millis: u64) -> Vec<(NodeId, BurstEnd)> {
    let mut ends = Vec::new();
    batcher.end_bursts(std::iter::empty(), |node, end| ends.push((node, end)));
    batcher.set_time(at(millis));
    batcher.on_clients_read(at(millis));
    batcher.begin_turn(std::iter::empty());
    ends
}

/// Its interval is 20 ms. One has just begun, at 107 ms, and its clients are being read.
fn busy(hops: u32) -> Batcher {
    let mut batcher = batcher(|it| (it.batch_interval, it.connections_for_batching) = (ms(20), 0));
    batcher.set_cluster(3, hops);
    batcher.set_time(at(107));
    batcher
}

/// It was sent as its interval began, and promises another.
fn end_of(burst: Burst, began_at: u64) -> BurstEnd {
    let (began_us, wish) = (shared_us(began_at), IntervalWish::default());
    BurstEnd { burst, began_us, sent_after_us: 0, again_after_us: Some(20_000), wish }
}

/// Both peers have promised this burst in the interval that begins at 127 ms.
fn awaiting(burst: Burst) -> Batcher {
    let mut batcher = batcher(|it| (it.batch_interval, it.connections_for_batching) = (ms(20), 0));
    for millis in 7..127 {
        set_time(&mut batcher, millis);
        batcher.take_proposals();
        if millis % 20 == 7 {
            [PEER, SECOND_PEER]
                .into_iter()
                .for_each(|peer| batcher.on_burst_end(peer, end_of(burst, millis)));
        }
    }
    batcher
}

fn is_idle(batcher: &mut Batcher) -> bool {
    batcher.take_proposals().is_empty()
        && batcher.take_links().count() == 0
        && batcher.wake_at() == Instant::NEVER
}

fn send_answers(batcher: &mut Batcher, net: &mut Recorder) -> Vec<ConnId> {
    batcher.send_answers(|_, _| Some(Routes::default()), net)
}

/// How many frames of acks the client has been sent.
fn take_acks(net: &mut Recorder, conn: ConnId) -> usize {
    net.take_frames(conn).iter().filter(|it| matches!(codec::decode(it), Ok(NodeFrame::Acks(_)))).count()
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
    batcher
        .hold_writes(ConnId(conn), (&Batches::from_iter(batches).encoded, &[]), |_| true, |_| Some(0))
        .unwrap();
}

#[test]
fn the_interval_grows_with_the_busy_clients_and_with_the_cluster() {
    let interval_with = |(clients, nodes): (u64, usize)| {
        let mut batcher = batcher(|_| {});
        batcher.set_cluster(nodes, 1);
        (0..3 * clients).for_each(|number| batcher.on_client_frame(ConnId(number / 3)));
        batcher.begin_turn(std::iter::empty());
        set_time(&mut batcher, 100);
        batcher.interval()
    };
    let intervals = [(8, 9), (50, 3), (8, 14), (0, 96), (5000, 3), (0, 132)].map(interval_with);
    assert_eq!(intervals, [0, 4, 8, 16, 16, 24].map(ms));
}

#[test]
fn with_no_interval_nothing_is_held() {
    let mut batcher = batcher(|_| {});
    set_time(&mut batcher, 100);
    batcher.on_client_frame(ConnId(1));
    hold(&mut batcher, 1, [batch(1)]);
    assert!(batcher.take_writes().len() == 1 && batcher.hold_proposal(write(ME)).is_some());
    assert!(!batcher.hold_link(PEER, Traffic::Ack(Leg::WithinCell)));
    batcher.hold_acks(ack(ConnId(1), saved()));
    let mut net = Recorder::default();
    (0..2).for_each(|_| _ = net.accept());
    send_answers(&mut batcher, &mut net);
    assert_eq!((batcher.wait(), batcher.wake_at()), (Wait::default(), Instant::NEVER));
}

#[test]
fn a_node_polls_its_clients_only_while_they_are_busy() {
    let mut batcher = busy(2);
    batcher.on_client_frame(ConnId(1));
    set_time(&mut batcher, 107);
    assert_eq!(batcher.wait().clients_at, Some(at(119)));
    assert_eq!(release_time(&mut batcher, is_idle), 127);
}

#[test]
fn writes_leave_at_a_multiple_of_the_shared_clock_unless_their_partition_cannot_wait() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 115);
    hold(&mut batcher, 1, [batch(1), batch(2)]);
    assert!(batcher.take_writes().is_empty());
    batcher.hurry_writes(|partition| partition == PartitionId(2));
    assert_eq!(batcher.take_writes(), [Writes::one(ConnId(1), &batch(2))]);
    assert_eq!(release_time(&mut batcher, |it| !it.take_writes().is_empty()), 127);
}

#[test]
fn late_requests_share_the_next_beat() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 108);
    assert!(batcher.take_proposals().is_empty() && batcher.hold_proposal(write(ME)).is_none());
    assert_eq!(release_time(&mut batcher, |it| !it.take_proposals().is_empty()), 111);
}

#[test]
fn a_node_that_wakes_late_or_has_yet_to_read_its_clients_still_takes_their_writes() {
    let mut batcher = busy(1);
    set_time(&mut batcher, 119);
    batcher.on_client_frame(ConnId(1));
    batcher.set_time(at(135));
    batcher.begin_turn(std::iter::empty());
    assert_eq!(batcher.wait().clients_at, Some(at(127)));
    batcher.set_time(at(136));
    hold(&mut batcher, 1, [batch(1)]);
    assert_eq!(batcher.take_writes().len(), 1);
}

#[test]
fn intervals_follow_the_peer_whose_clock_is_furthest_ahead() {
    let mut batcher = busy(1);
    batcher.on_burst_end(PEER, BurstEnd { sent_after_us: 5000, ..end_of(Burst::Leaders, 147) });
    batcher.on_burst_end(SECOND_PEER, end_of(Burst::Leaders, 47));
    set_time(&mut batcher, 107);
    hold(&mut batcher, 1, [batch(1)]);
    assert_eq!(release_time(&mut batcher, |it| !it.take_writes().is_empty()), 122);
}

#[test]
fn a_peer_that_usually_gets_writes_is_promised_a_burst_and_gets_it_though_it_is_empty() {
    let (mut batcher, mut promises) = (busy(1), Vec::new());
    for (number, began_at) in (107..).step_by(20).take(11).enumerate() {
        batcher.set_time(at(began_at));
        (number < 5).then(|| batcher.hold_link(PEER, Traffic::Request(Leg::WithinCell)));
        set_time(&mut batcher, began_at);
        let ends = set_time(&mut batcher, began_at + 1);
        promises.extend(ends.iter().map(|(_, end)| u8::from(end.again_after_us.is_some())));
    }
    assert_eq!(promises, [0, 0, 0, 0, 1, 1, 1, 1, 0]);
}

#[test]
fn the_log_waits_for_the_other_leaders_entries_for_a_beat_at_most() {
    for (peers_at, unsynced_bytes, written_at) in [(129, 1, 130), (0, 1, 131), (0, FULL_LOG_BYTES, 127)] {
        let mut batcher = awaiting(Burst::Followers);
        batcher.set_time(at(127));
        let is_written = |it: &mut Batcher| {
            for peer in [PEER, SECOND_PEER].into_iter().filter(|_| it.now == at(peers_at)).collect::<Vec<_>>()
            {
                it.on_burst_end(peer, end_of(Burst::Followers, 127));
            }
            !it.holds_log(unsynced_bytes)
        };
        assert_eq!(release_time(&mut batcher, is_written), written_at);
    }
}

#[test]
fn a_crowds_interval_is_what_the_budget_leaves_after_the_slowest_nodes_pass() {
    let interval_with = |(pass_ms, peer_affords_ms): (u64, u64)| {
        let mut stretch = stretch::Stretch::new(ms(16), ms(32));
        (0..200).for_each(|number| stretch.on_pass(ms(if number % 20 == 0 { 100 } else { pass_ms }), true));
        stretch.on_heard(at(0), PEER, IntervalWish { affords: ms(peer_affords_ms), needs: ms(16) });
        [at(100), at(2000)].map(|now| stretch.agreed(now, ms(16))[0].as_millis())
    };
    assert_eq!(
        [(1, 28), (9, 28), (1, 20), (30, 28)].map(interval_with),
        [[28, 28], [23, 23], [20, 28], [16, 16]]
    );
}

/// The interval of a node whose connections call for `least_ms`, and whose loop works for `busy_ms` of each.
fn interval_of_loop((least_ms, busy_ms, budget_ms): (u64, u64, u64)) -> u128 {
    let mut stretch = stretch::Stretch::new(ms(16), ms(budget_ms));
    for _ in 0..50 {
        stretch.on_turn_ended(ms(busy_ms));
        stretch.on_pass(ms(30), least_ms == 16);
    }
    stretch.agreed(at(0), ms(least_ms))[0].as_millis()
}

#[test]
fn a_full_loop_gets_a_longer_interval_unless_the_operator_has_set_one() {
    let loops = [(16, 8, 36), (16, 13, 36), (16, 16, 36), (16, 22, 36), (16, 16, 0)];
    assert_eq!(loops.map(interval_of_loop), [16, 20, 24, 28, 16]);
}

#[test]
fn only_an_overload_of_most_nodes_gets_the_longest_interval() {
    let interval_with = |full_peers: u64| {
        let mut stretch = stretch::Stretch::new(ms(16), ms(36));
        for peer in 0..4 {
            let needs = ms(if peer < full_peers { 48 } else { 16 });
            stretch.on_heard(at(0), NodeId(peer), IntervalWish { needs, affords: ms(16) });
        }
        stretch.agreed(at(0), ms(16))[0].as_millis()
    };
    assert_eq!([0, 1, 2, 3].map(interval_with), [16, 28, 28, 48]);
    assert_eq!([(16, 30, 36), (16, 99, 36)].map(interval_of_loop), [35, 48]);
}

#[test]
fn in_overload_a_late_request_waits_for_the_next_interval() {
    for (needs_ms, proposed_at) in [(20, 131), (40, 167)] {
        let mut batcher = batcher(|it| (it.batch_interval, it.connections_for_batching) = (ms(20), 0));
        set_time(&mut batcher, 107);
        let wish = IntervalWish { needs: ms(needs_ms), affords: ms(20) };
        for peer in [PEER, SECOND_PEER] {
            batcher.on_burst_end(peer, BurstEnd { wish, ..end_of(Burst::Followers, 107) });
        }
        for millis in 108..=128 {
            set_time(&mut batcher, millis);
            batcher.take_proposals();
        }
        assert!(batcher.hold_proposal(write(ME)).is_none());
        assert_eq!(release_time(&mut batcher, |it| !it.take_proposals().is_empty()), proposed_at);
    }
}

#[test]
fn a_target_wait_shortens_the_interval_until_the_loop_is_over_half_full() {
    let interval_with = |(wait_ms, pass_ms, busy_ms): (u64, u64, u64)| {
        let mut stretch = stretch::Stretch::new(ms(16), ms(wait_ms)).down_to(ms(wait_ms / 5));
        for _ in 0..1000 {
            stretch.on_turn_ended(ms(busy_ms));
            stretch.on_pass(ms(pass_ms), true);
        }
        stretch.agreed(at(0), ms(16))[0].as_millis()
    };
    let cases = [(10, 3, 1), (10, 30, 0), (10, 3, 6), (10, 3, 16), (90, 10, 1)];
    assert_eq!(cases.map(interval_with), [7, 2, 11, 24, 70]);
}

/// Its interval is 4 ms, and each of its peer's bursts takes longer than that to come.
#[test]
fn overlapping_passes_each_wait_for_their_own_bursts() {
    let mut batcher = batcher(|it| {
        (it.batch_interval, it.batch_budget, it.connections_for_batching) = (ms(4), Duration::ZERO, 0)
    });
    let (mut proposed, mut gathered) = (Vec::new(), Vec::new());
    for millis in 7..1024 {
        batcher.set_time(at(millis));
        batcher.hold_proposal(write(ME));
        if millis % 4 == 0 {
            let end = BurstEnd { again_after_us: Some(4000), ..end_of(Burst::Leaders, millis - 5) };
            batcher.on_burst_end(PEER, end);
        }
        set_time(&mut batcher, millis);
        proposed.extend((!batcher.take_proposals().is_empty() && millis >= 1010).then_some(millis));
        gathered.extend((batcher.requests_arrive_by() == at(millis) && millis >= 1010).then_some(millis));
    }
    assert_eq!([proposed, gathered], [[1012, 1016, 1020]; 2]);
}

#[test]
fn a_full_loop_with_few_connections_gets_the_usual_interval_at_most() {
    let loops = [(4, 1, 36), (4, 3, 36), (8, 3, 36), (8, 6, 36), (8, 16, 36), (8, 6, 0)];
    assert_eq!(loops.map(interval_of_loop), [4, 8, 8, 16, 16, 8]);
}

#[test]
fn a_short_spell_of_slower_passes_shortens_the_interval_only_if_they_are_far_slower() {
    let interval_after = |spell_ms| {
        let mut stretch = stretch::Stretch::new(ms(16), ms(36));
        (0..200).for_each(|number| stretch.on_pass(ms(if number < 190 { 10 } else { spell_ms }), true));
        stretch.agreed(at(0), ms(16))[0].as_millis()
    };
    assert_eq!([10, 14, 20].map(interval_after), [26, 26, 20]);
}

#[test]
fn no_interval_is_cut_much_short_while_they_lengthen() {
    let (mut batcher, mut starts_us) = (batcher(|it| it.connections_for_batching = 0), Vec::new());
    for millis in 7..5000 {
        batcher.set_time(at(millis));
        batcher.hold_link(PEER, Traffic::Request(Leg::WithinCell));
        for _ in 0..2 {
            starts_us.extend(set_time(&mut batcher, millis).iter().map(|(_, end)| end.began_us));
        }
        send_answers(&mut batcher, &mut Recorder::default());
        batcher.take_links().count();
    }
    assert_eq!(batcher.interval(), ms(28));
    assert_eq!(starts_us.windows(2).map(|pair| pair[1] - pair[0]).min(), Some(16_000));
}

#[test]
fn passes_that_overrun_leave_the_interval_half_of_the_budget() {
    let (mut batcher, mut net) = (batcher(|it| it.connections_for_batching = 0), Recorder::default());
    let conn = net.accept();
    for millis in 7..5000 {
        batcher.set_time(at(millis));
        hold(&mut batcher, conn.0, [batch(1)]);
        batcher.hold_link(PEER, Traffic::Request(Leg::WithinCell));
        (0..2).for_each(|_| _ = set_time(&mut batcher, millis));
        batcher.take_writes();
        send_answers(&mut batcher, &mut net);
        batcher.take_links().count();
    }
    assert_eq!(batcher.interval(), ms(18));
}

#[test]
fn new_routes_follow_the_acks_of_a_batch_whose_epoch_is_old() {
    // One that has missed very many is sent only those after the stream's own epoch, which are none.
    for (missed, skipped) in [(0, None), (1, Some(0)), (1000, Some(1000))] {
        let (mut batcher, mut net) = (busy(1), Recorder::default());
        let (conn, epoch) = (net.accept(), batch(1).epoch + missed);
        batcher
            .hold_writes(conn, (&Batches::from_iter([batch(1)]).encoded, &[]), |_| true, |_| Some(epoch))
            .unwrap();
        batcher.hold_acks(ack(conn, saved()));
        set_time(&mut batcher, 119);
        send_answers(&mut batcher, &mut net);
        let frames = net.take_frames(conn);
        let pushed = |it: &Vec<u8>| match codec::decode(it) {
            Ok(NodeFrame::NewRoutes(new)) => Some(new.since_epoch - batch(1).epoch),
            _ => None,
        };
        assert_eq!((frames.len(), frames.last().and_then(pushed)), (2 + skipped.iter().count(), skipped));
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
    for (leg, sent_at) in [(Leg::BetweenCells, 127), (Leg::WithinCell, 107)] {
        let mut batcher = busy(2);
        assert!(batcher.hold_link(PEER, Traffic::Ack(leg)));
        assert_eq!(release_time(&mut batcher, |it| it.take_links().count() == 1), sent_at);
    }
}

#[test]
fn a_direct_ack_waits_a_beat_at_most_for_the_other_commits_unless_others_wait_for_its_link() {
    for (committed_at, others_wait, sent_at) in [(113, false, 113), (200, false, 116), (113, true, 127)] {
        let mut batcher = busy(2);
        batcher.hold_proposal(write(ME));
        set_time(&mut batcher, 112);
        assert_eq!((batcher.take_proposals().len(), batcher.take_links().count()), (1, 0));
        batcher.hold_direct_ack(PEER);
        assert!(!others_wait || batcher.hold_link(PEER, Traffic::Ack(Leg::WithinCell)));
        let is_sent = |it: &mut Batcher| {
            let has_committed = it.now >= at(committed_at);
            it.follow_commits(|_| u64::from(!has_committed));
            it.take_links().count() == 1
        };
        assert_eq!(release_time(&mut batcher, is_sent), sent_at);
    }
}

#[test]
fn a_redirect_goes_at_once_with_its_clients_earlier_answers() {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let (redirected, other) = (net.accept(), net.accept());
    [redirected, other].into_iter().for_each(|conn| batcher.hold_acks(ack(conn, AckStatus::Pending)));
    batcher.hold_acks(ack(redirected, AckStatus::Forgotten { routes: Routes::default() }));
    send_answers(&mut batcher, &mut net);
    assert_eq!([redirected, other].map(|conn| take_acks(&mut net, conn)), [1, 0]);
    let is_sent =
        |it: &mut Batcher| send_answers(it, &mut net).is_empty() && !net.take_frames(other).is_empty();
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
        ClientBatch { numbering: SlotHeader::of_call(0, SlotCall::Revoke(0)).into(), ..batch(1).probe() },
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
    release_time(&mut batcher, |it| {
        send_answers(it, &mut net).is_empty() && !net.take_frames(conn).is_empty()
    })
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
                send_answers(&mut batcher, &mut net);
            }
            frames += take_acks(&mut net, conn);
        }
        assert!(frames <= 3 && is_idle(&mut batcher), "{frames} frames");
    }
}

#[test]
fn a_leader_waits_for_a_promised_burst_but_only_once_for_a_peer_that_is_silent_or_too_late() {
    for (peers_at, proposed_at) in
        [([128, 153, 0, 0], [129, 154, 175, 187]), ([128, 158, 178, 198], [129, 155, 167, 191])]
    {
        let (mut batcher, mut starts) = (awaiting(Burst::Leaders), (127..).step_by(20));
        let proposed = peers_at.map(|peers_at| {
            let began_at = starts.next().unwrap();
            batcher.set_time(at(began_at));
            batcher.hold_proposal(write(ME));
            let times = (began_at..began_at + 20).filter(|millis| {
                set_time(&mut batcher, *millis);
                for peer in [PEER, SECOND_PEER].into_iter().filter(|_| *millis == peers_at) {
                    batcher.on_burst_end(peer, end_of(Burst::Leaders, began_at));
                }
                !batcher.take_proposals().is_empty()
            });
            times.max().unwrap()
        });
        assert_eq!(proposed, proposed_at);
    }
}

#[test]
fn a_heartbeat_leaves_with_the_writes_or_ahead_of_a_later_call() {
    let key = GroupKey { stream: StreamId(1), name: "billing".into() };
    let call = |change| {
        (
            Call { caller: caller(ME), id: CallId(1) },
            Box::new(GroupRequest::Change(key.clone(), change)),
            None,
        )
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

/// When a client that has sent two batches is answered, if these have come for them at once.
fn answered_at(statuses: &[AckStatus]) -> u64 {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let conn = net.accept();
    hold(&mut batcher, conn.0, [batch(1), batch(2)]);
    for (writes, status) in batcher.take_writes().iter().zip(statuses) {
        batcher.hold_acks(WriteAcks::all(writes, status));
    }
    release_time(&mut batcher, |it| {
        send_answers(it, &mut net).is_empty() && !net.take_frames(conn).is_empty()
    })
}

#[test]
fn a_client_that_is_owed_more_acks_gets_one_frame_in_an_interval() {
    assert_eq!(answered_at(&[saved()]), 127);
    assert_eq!(answered_at(&[saved(), saved()]), 107);
    assert_eq!(answered_at(&[AckStatus::Busy]), 119);
}
