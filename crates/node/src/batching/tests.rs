use tidelog_protocol::Timestamp;
use tidelog_protocol::wire::{Ack, AckStatus, Routes};

use super::*;
use crate::testing::{Recorder, at, ms, session, write};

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
    let mut times = batcher.now.0 / 1000..200;
    let is_due = |millis: &u64| {
        set_time(batcher, *millis);
        is_released(batcher)
    };
    times.find(is_due).unwrap()
}

fn ack(status: AckStatus) -> NodeFrame {
    NodeFrame::Ack(Ack { session: session(), status })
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
    assert_eq!([(8, 9), (50, 3), (8, 14), (0, 96), (5000, 3)].map(interval_with), [0, 4, 8, 16, 16].map(ms));
}

#[test]
fn with_no_interval_nothing_is_held() {
    let mut batcher = Batcher::new(Box::new(Aligned::new(ms(16), 160)));
    set_time(&mut batcher, 100);
    batcher.on_client_frame(ConnId(1));
    assert!(batcher.hold_write(write(ME)).is_some() && batcher.hold_proposal(write(ME)).is_some());
    assert!(!batcher.hold_link(PEER, Traffic::Ack(Leg::WithinCell)));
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
    assert!(batcher.hold_write(write(ME)).is_none());
    assert_eq!([false, true].map(|is_urgent| batcher.take_writes_for(|_| is_urgent).len()), [0, 1]);
    batcher.hold_write(write(ME));
    assert_eq!(release_time(&mut batcher, |it| !it.take_writes().is_empty()), 127);
}

#[test]
fn a_leader_waits_one_step_for_each_hop_and_what_comes_later_goes_at_once() {
    for (hops, proposed_at) in [(1, 111), (2, 115)] {
        let mut batcher = busy(hops);
        assert!(batcher.hold_proposal(write(ME)).is_none());
        assert_eq!(release_time(&mut batcher, |it| !it.take_proposals().is_empty()), proposed_at);
        assert!(batcher.hold_proposal(write(ME)).is_some());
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
fn a_redirect_goes_at_once_behind_its_clients_earlier_answers() {
    let (mut batcher, mut net) = (busy(1), Recorder::default());
    let (redirected, other) = (net.accept(), net.accept());
    [redirected, other].into_iter().for_each(|conn| batcher.hold_answer(conn, ack(AckStatus::Pending)));
    batcher.hold_answer(redirected, ack(AckStatus::Forgotten { routes: Routes::default() }));
    batcher.send_answers(&mut net);
    assert_eq!([redirected, other].map(|conn| net.take_frames(conn).len()), [2, 0]);
    let is_sent =
        |it: &mut Batcher| it.send_answers(&mut net).is_empty() && !net.take_frames(other).is_empty();
    assert_eq!(release_time(&mut batcher, is_sent), 119);
}
