//! Rules of elections whose absence other rules hide from a scenario.

use std::collections::BTreeSet;

use tidelog_protocol::timing::REQUEST_TIMEOUT;

use super::*;

const PEER: NodeId = NodeId(1);

/// One voter of three, whose disk never finishes a write.
fn with_voter<T>(
    seed: u64,
    peers: &mut Quiet,
    work: impl FnOnce(&mut Group, &mut Surroundings<'_>) -> T,
) -> T {
    let random = &mut Random::seed_from_u64(1);
    let store = &mut Store::open(Arc::new(MemoryDisk::new()), Options::TINY, random).unwrap();
    let (voters, now, random) =
        ([PEER, NodeId(2), store.node()], Now::default(), &mut Random::seed_from_u64(seed));
    let around = &mut Surroundings {
        now,
        store,
        peers,
        misgivings: &mut Default::default(),
        random,
        reluctant: false,
    };
    work(&mut Group::open(LogId::Metadata, &voters, Trust::Fresh, around), around)
}

/// What a leader sends in a turn that is `later` than its last, whether or not a rival has asked for its pre-vote.
fn heartbeats(later: Duration, is_asked: bool) -> usize {
    let mut peers = Quiet::default();
    with_voter(1, &mut peers, |group, around| {
        group.raw.raft.become_candidate();
        group.raw.raft.become_leader();
        group.advance(around, |_| 0);
        around.now.instant = around.now.instant + later;
        assert!(!(is_asked && group.may_vote((PEER, 9), true, LogPosition::default(), around)));
        group.advance(around, |_| 0);
        assert!(group.is_leader());
    });
    peers.0.iter().filter(|Message(body)| matches!(body, Body::Raft(_, Raft::Heartbeat { .. }))).count()
}

#[test]
fn a_leader_asks_its_followers_once_its_disk_has_stalled() {
    assert!(
        heartbeats(REQUEST_TIMEOUT, false) > heartbeats(REQUEST_TIMEOUT - Duration::from_millis(1), false)
    );
}

#[test]
fn only_a_leader_whose_disk_works_ends_a_rivals_campaign() {
    assert!(heartbeats(Duration::ZERO, true) > heartbeats(Duration::ZERO, false));
    assert_eq!(heartbeats(REQUEST_TIMEOUT, true), heartbeats(REQUEST_TIMEOUT, false));
}

#[test]
fn followers_that_lag_depose_a_leader_only_if_it_has_stalled() {
    let will_campaign = |stalled| {
        with_voter(1, &mut Quiet(Vec::new(), Some(stalled)), |group, around| {
            group.receive(PEER, append(2, &[]), around);
            group.mind_elections(around);
            group.campaign_at != Instant::NEVER
        })
    };
    assert_eq!([PEER, NodeId(3)].map(will_campaign), [true, false]);
}

#[test]
fn candidates_with_one_place_in_line_try_again_at_different_times() {
    let next_try = |seed| {
        with_voter(seed, &mut Quiet::default(), |group, around| {
            group.raw.raft.become_candidate();
            (group.campaign_at, around.reluctant) = (Instant::NEVER, true);
            group.mind_elections(around);
            group.campaign_at
        })
    };
    assert!(BTreeSet::from_iter((0..4).map(next_try)).len() > 1);
}
