use rand::SeedableRng;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::{Partitioner, Slots};

use super::*;

fn with_overtime(seconds: u64) -> SlotBatch {
    let mut batch = SlotBatch::new(Slots::new(1, Partitioner::Murmur2).unwrap(), 0).unwrap();
    batch.overtime = Duration::from_secs(seconds);
    batch
}

/// The second in which a batch with a timeout of 8 s and 20 s of overtime is given up, if its leader is heard in these.
fn given_up_at(is_heard: impl Fn(u64) -> bool, is_sent: bool) -> Option<u64> {
    let at = |second| Instant(0) + Duration::from_secs(second);
    let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
    let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
    queue.push((), (with_overtime(20), None), at(8), &mut outcomes);
    if is_sent {
        queue.next_to_send(at(0));
    }
    (0..60).find(|second| {
        if is_heard(*second) {
            queue.on_leader_heard(at(*second));
        }
        queue.expire(at(*second), &mut outcomes);
        !outcomes.answers.is_empty()
    })
}

#[test]
fn a_batch_has_overtime_only_while_its_leader_keeps_answering() {
    for is_sent in [false, true] {
        assert_eq!(given_up_at(|_| true, is_sent), Some(28));
        assert_eq!(given_up_at(|second| second <= 10, is_sent), Some(16));
        assert_eq!(given_up_at(|_| false, is_sent), Some(8));
        assert_eq!(given_up_at(|second| second == 0 || second >= 8, is_sent), Some(8));
    }
}

#[test]
fn a_batch_without_overtime_neither_ends_anothers_nor_has_it_sent_again() {
    let at = |second| Instant(0) + Duration::from_secs(second);
    for (overtimes, is_joined) in [([0, 20], true), ([20, 0], true), ([20, 0], false)] {
        let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
        let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
        for overtime in overtimes {
            queue.push((), (with_overtime(overtime), None), at(8), &mut outcomes);
            if !is_joined {
                queue.next_to_send(at(0));
            }
        }
        queue.next_to_send(at(0));
        for second in 0..28 {
            queue.on_leader_heard(at(second));
            assert!(queue.expire(at(second), &mut outcomes) > at(second));
            assert_eq!((outcomes.answers.len(), queue.stalled_since()), (0, None));
        }
        queue.expire(at(28), &mut outcomes);
        assert_eq!(outcomes.answers.len(), 2);

        // It ends with the batches that shared it.
        queue.push((), (with_overtime(0), None), at(29), &mut outcomes);
        queue.expire(at(29), &mut outcomes);
        assert_eq!(outcomes.answers.len(), 3);
    }
}

#[test]
fn a_batch_with_an_id_has_no_overtime_beside_one_that_has() {
    let at = |second| Instant(0) + Duration::from_secs(second);
    let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
    let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
    let sequence = Sequence { producer: 1, epoch: 0, first: 0 };
    queue.push("without", (with_overtime(20), None), at(8), &mut outcomes);
    queue.push("with", (with_overtime(0), Some(sequence)), at(8), &mut outcomes);
    queue.on_leader_heard(at(7));
    queue.expire(at(8), &mut outcomes);
    assert_eq!(outcomes.answers, [("with", Err(AppendError::TimedOut))]);
}

#[test]
fn a_batch_is_not_given_up_while_its_keeper_wants_it() {
    let at = |second| Instant(0) + Duration::from_secs(second);
    for is_sent in [false, true] {
        let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
        let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
        let mut kept = with_overtime(0);
        kept.keeper = Some((1, 0));
        queue.push("kept", (kept, None), at(8), &mut outcomes);
        if is_sent {
            queue.next_to_send(at(0));
        }
        queue.push("another's", (with_overtime(0), None), at(8), &mut outcomes);
        for second in 0..100 {
            queue.keep(1, at(second + 16));
            assert!(queue.expire(at(second), &mut outcomes) > at(second));
        }
        assert_eq!(outcomes.answers, [("another's", Err(AppendError::TimedOut))]);
        queue.keep_no_more(1, &mut outcomes);
        queue.expire(at(100), &mut outcomes);
        assert_eq!(outcomes.answers.len(), 2);
    }
}

#[test]
fn a_batch_that_is_released_is_not_kept_with_later_ones() {
    let at = |second| Instant(0) + Duration::from_secs(second);
    let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
    let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
    for keeper in [(1, 0), (2, 0), (1, 1)] {
        let mut batch = with_overtime(0);
        batch.keeper = Some(keeper);
        queue.push(keeper, (batch, None), at(8), &mut outcomes);
    }
    queue.release(1, 0, &mut outcomes);
    [1, 2].into_iter().for_each(|keeper| _ = queue.keep(keeper, at(30)));
    queue.expire(at(9), &mut outcomes);
    assert_eq!(outcomes.answers, [((1, 0), Err(AppendError::TimedOut))]);
}

#[test]
fn a_batch_that_is_held_lets_others_pass_and_is_sent_only_if_its_hold_is_lifted() {
    let at = |second| Instant(0) + Duration::from_secs(second);
    for ending in ["lifted", "released", "hung up", "lapsed"] {
        let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
        let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
        for keeper in [1, 2] {
            let mut batch = with_overtime(0);
            batch.keeper = Some((keeper, 0));
            queue.push(keeper, (batch, None), at(60), &mut outcomes);
            queue.keep(keeper, at(30));
        }
        queue.hold(1);
        let next =
            |queue: &mut Queue<_>| queue.next_to_send(at(0)).map(|(it, ..)| (it.token, it.joined.len()));
        assert_eq!([next(&mut queue), next(&mut queue)], [Some((2, 0)), None]);
        assert!(!queue.has_batches_to_send());
        match ending {
            "lifted" => _ = queue.keep(1, at(30)),
            "released" => queue.release(1, 0, &mut outcomes),
            "hung up" => queue.keep_no_more(1, &mut outcomes),
            _ => _ = queue.expire(at(30), &mut outcomes),
        }
        let is_lifted = ending == "lifted";
        assert_eq!(next(&mut queue), is_lifted.then_some((1, 0)));
        assert_eq!(outcomes.answers.pop_front(), (!is_lifted).then_some((1, Err(AppendError::TimedOut))));
    }
}

#[test]
fn a_batch_is_not_joined_to_one_that_may_be_refused_for_its_unclaimed_keys() {
    let mut queue = Queue::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
    let mut outcomes = Outcomes { answers: VecDeque::new(), held_bytes: 0, holes: Holes::default() };
    for has_unclaimed_keys in [true, true, false] {
        let mut batch = with_overtime(0);
        batch.has_unclaimed_keys = has_unclaimed_keys;
        queue.push((), (batch, None), Instant::NEVER, &mut outcomes);
    }
    let mut next = || queue.next_to_send(Instant(0)).map(|it| (it.0.has_unclaimed_keys, it.0.joined.len()));
    assert_eq!([next(), next()], [Some((true, 1)), Some((false, 0))]);
}

#[test]
fn long_pauses_at_a_parent_are_not_carried_on_to_its_child() {
    let mut queue = Queue::<()>::new(StreamId(1), Place::new("readings", 0), KeyHash(0), 7);
    let (now, random) = (Instant(0), &mut Random::seed_from_u64(0));
    (0..9).for_each(|_| queue.pause(now, true, random));
    queue.follow(PartitionId(2));
    queue.pause(now, true, random);
    assert!(queue.probe_at(Duration::ZERO) <= now + RETRY);
}
