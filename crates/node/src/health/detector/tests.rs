use super::*;
use crate::message::{Channel, DiskTimes, Heartbeat, Timing};
use crate::testing::{at, ms};

const PEER: NodeId = NodeId(2);

fn timed_at(round_trip: Duration) -> Heartbeat {
    let echo = Some((0, ms(1000) - round_trip));
    let timing = Some(Timing { sent_at_us: 0, echo, disk: DiskTimes::default() });
    Heartbeat { hears_you: true, timing, ..Heartbeat::default() }
}

/// It has timed `PEER` many times, and has just sent it a message.
fn waiting_for_a_peer(round_trip: Duration) -> Detector {
    let mut detector = Detector::new(NodeId(1), at(1000));
    detector.want(PEER, Interest::Message);
    detector.on_connected(PEER);
    (0..100).for_each(|_| detector.on_heartbeat(PEER, Channel::Main, &timed_at(round_trip)));
    detector.want(PEER, Interest::Message);
    detector
}

fn status_after(detector: &mut Detector, waited_ms: u64) -> Status {
    detector.set_time(at(1000 + waited_ms));
    detector.tick(OwnState::default(), |_| 0);
    detector.status(PEER)
}

#[test]
fn a_silent_peer_is_suspected_and_then_down_until_it_hears_us() {
    let mut detector = waiting_for_a_peer(ms(0));
    let statuses = [239, 240, 699, 700].map(|waited| status_after(&mut detector, waited));
    assert_eq!(statuses, [Status::Up, Status::Suspect, Status::Suspect, Status::Down]);
    for (hears_you, status) in [(false, Status::Down), (true, Status::Slow)] {
        detector.on_heartbeat(PEER, Channel::Main, &Heartbeat { hears_you, ..Heartbeat::default() });
        assert_eq!(detector.status(PEER), status);
    }
    assert_eq!(status_after(&mut detector, 3700), Status::Up);
}

#[test]
fn a_peer_whose_main_connection_is_closed_for_silence_lags_though_a_new_one_opens_at_once() {
    let mut detector = waiting_for_a_peer(ms(0));
    for waited_ms in (0..=1000).step_by(50) {
        detector.on_heartbeat(PEER, Channel::Control, &Heartbeat { hears_you: true, ..Heartbeat::default() });
        assert_ne!(status_after(&mut detector, waited_ms), Status::Down);
    }
    detector.on_disconnected(PEER);
    detector.on_connected(PEER);
    assert!(detector.take_padding(PEER, || false));
    // It stays down until it has echoed what was sent on the new one.
    for (echoed_ms, status) in [(1999, Status::Down), (2000, Status::Slow)] {
        let echo = Some((at(echoed_ms).0, Duration::ZERO));
        let timing = Some(Timing { sent_at_us: 0, echo, disk: DiskTimes::default() });
        detector.on_heartbeat(PEER, Channel::Main, &Heartbeat { timing, ..PONG });
        assert_eq!(status_after(&mut detector, 1010), status);
    }
}

/// Otherwise followers that lose their leader by turns would never agree to depose it.
#[test]
fn a_peer_that_was_lost_for_its_silence_lags_for_a_while_once_it_is_back() {
    let mut detector = waiting_for_a_peer(ms(0));
    assert_eq!([240, 700].map(|waited| status_after(&mut detector, waited)), [Status::Suspect, Status::Down]);
    detector.on_heartbeat(PEER, Channel::Main, &PONG);
    assert!(detector.is_reachable(PEER) && detector.is_lagging(PEER));
    status_after(&mut detector, 3700);
    assert!(!detector.is_lagging(PEER));
}

#[test]
fn a_connection_on_trial_counts_as_soon_as_either_padding_is_seen_to_trickle() {
    let signs: [fn(&mut Detector); 2] =
        [|it| _ = it.on_bytes(PEER, Channel::Main), |it| it.on_heartbeat(PEER, Channel::Main, &PONG)];
    for sign in signs {
        let mut detector = waiting_for_a_peer(ms(0));
        status_after(&mut detector, 1500);
        detector.on_disconnected(PEER);
        detector.on_connected(PEER);
        for (at_ms, is_up) in [(2500, false), (2700, true)] {
            detector.set_time(at(at_ms));
            sign(&mut detector);
            assert_eq!(detector.is_reachable(PEER), is_up);
        }
    }
}

#[test]
fn a_far_peer_is_given_its_round_trip_on_top() {
    let mut detector = waiting_for_a_peer(ms(80));
    let statuses = [310, 330, 770, 790].map(|waited| status_after(&mut detector, waited));
    assert_eq!(statuses, [Status::Up, Status::Suspect, Status::Suspect, Status::Down]);
}

#[test]
fn a_peer_whose_answers_are_old_lags_unless_the_others_are_as_late() {
    for (others_ms, status) in [(1, Status::Slow), (400, Status::Up)] {
        let mut detector = Detector::new(NodeId(1), at(0));
        detector.set_time(at(1000));
        for (node, round_trip_ms) in [(PEER, 900), (NodeId(3), others_ms), (NodeId(4), others_ms)] {
            detector.want(node, Interest::Raft);
            detector.on_connected(node);
            detector.on_heartbeat(node, Channel::Main, &timed_at(ms(round_trip_ms)));
        }
        assert_eq!(status_after(&mut detector, 0), status);
    }
}

#[test]
fn a_peer_whose_link_is_full_is_congested_and_does_not_lag() {
    for (frame_bytes, status) in [(256 << 10, Status::Up), (1000, Status::Slow)] {
        let mut detector = Detector::new(NodeId(1), at(0));
        for node in [PEER, NodeId(3)] {
            detector.want(node, Interest::Raft);
            detector.on_connected(node);
        }

        detector.set_time(at(1000));

        detector.on_heartbeat(PEER, Channel::Main, &timed_at(ms(900)));
        detector.on_heartbeat(NodeId(3), Channel::Main, &timed_at(ms(1)));
        detector.tick(OwnState::default(), |_| frame_bytes);
        assert_eq!(detector.status(PEER), status);
        assert!(detector.is_congested(PEER) && !detector.is_congested(NodeId(3)));
    }
}

/// Gives the detector a turn every 10 ms from `from_ms` on, and says how long it takes to find the peer down. `answers` is called for each ping.
fn down_after_ms(
    detector: &mut Detector,
    from_ms: u64,
    answers: impl Fn(&mut Detector, Channel),
) -> Option<u64> {
    (0..1400).step_by(10).find(|waited_ms| {
        detector.set_time(at(from_ms + waited_ms));
        detector.want(PEER, Interest::Raft);
        detector.tick(OwnState::default(), |_| 0);
        detector.mind_pings();
        for channel in [Channel::Control, Channel::Main] {
            if detector.heartbeat(PEER, channel, false, DiskTimes::default()).is_some_and(|it| it.ping) {
                answers(detector, channel);
            }
        }
        !detector.is_reachable(PEER)
    })
}

const PONG: Heartbeat =
    Heartbeat { hears_you: true, finds_you_lagging: false, ping: false, pong: true, timing: None };

#[test]
fn three_unanswered_pings_are_a_failure_and_each_gets_a_round_trip() {
    let found_after =
        |round_trip_ms| down_after_ms(&mut waiting_for_a_peer(ms(round_trip_ms)), 1000, |_, _| {});
    assert_eq!([0, 80].map(found_after), [Some(300), Some(420)]);
}

#[test]
fn a_false_alarm_makes_the_next_verdict_slower_for_a_while() {
    for (later_ms, found_after) in [(0, 720), (20_000, 300)] {
        let mut detector = waiting_for_a_peer(ms(0));
        down_after_ms(&mut detector, 1000, |_, _| {});
        for answered_at in [1400, 1400 + later_ms] {
            detector.set_time(at(answered_at));
            detector.on_heartbeat(PEER, Channel::Main, &PONG);
        }
        assert_eq!(down_after_ms(&mut detector, 1400 + later_ms, |_, _| {}), Some(found_after));
    }
}

#[test]
fn a_peer_stays_up_while_its_control_connection_or_its_deputy_answers() {
    let on_control = |detector: &mut Detector, channel| {
        if channel == Channel::Control {
            detector.on_heartbeat(PEER, channel, &PONG);
        }
    };
    assert_eq!(down_after_ms(&mut waiting_for_a_peer(ms(0)), 1000, on_control), None);
    assert_eq!(down_after_ms(&mut waiting_for_a_peer(ms(0)), 1000, |it, _| it.on_deputy(PEER)), None);
}

#[test]
fn a_peers_verdict_has_a_link_checked_and_a_stranger_avoided() {
    let (mut detector, stranger) = (waiting_for_a_peer(ms(0)), NodeId(3));
    assert_eq!([PEER, stranger].map(|node| detector.on_verdict(node)), [true, false]);
    assert_eq!([PEER, stranger].map(|node| detector.status(node)), [Status::Up, Status::Suspect]);
    detector.set_time(at(4000));
    detector.maintain();
    assert_eq!(detector.status(stranger), Status::Up);
}

#[test]
fn a_reset_is_believed_at_once() {
    let mut detector = waiting_for_a_peer(ms(0));
    assert!(detector.on_disconnected(PEER));
    assert_eq!((detector.status(PEER), detector.next_changed()), (Status::Down, Some(PEER)));
}

#[test]
fn a_pause_of_this_node_condemns_nobody() {
    let mut detector = waiting_for_a_peer(ms(0));
    detector.set_time(at(3000));
    detector.tick(OwnState { late_by: ms(2000), ..OwnState::default() }, |_| 0);
    assert_eq!(status_after(&mut detector, 2000), Status::Up);
}

#[test]
fn an_answer_outweighs_the_maps_word_that_a_node_is_silent() {
    let (mut detector, other) = (waiting_for_a_peer(ms(0)), NodeId(3));
    detector.follow(&BTreeSet::new(), &BTreeSet::from([PEER, other]), &[]);
    assert_eq!([PEER, other].map(|node| detector.status(node)), [Status::Up, Status::Suspect]);
}
