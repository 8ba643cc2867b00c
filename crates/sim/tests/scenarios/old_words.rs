//! Every clock is put right while a leader cannot reach the controller, whose last word on the time is then wrong.

use crate::script::*;

const HOUR_MS: i64 = 3_600_000;

/// The leader is left with so many of its followers.
fn put_clocks_right_beyond_a_cut(replicas: u8, followers: usize) {
    for skew_ms in [-HOUR_MS, HOUR_MS] {
        Scenario::of(5, 1).with_stream(|it| it.replicas = replicas).play(|s| {
            let (leader, voters) = (s.leader(P1), s.nodes_of(s.map().voters()));
            let stream = s.map().stream_named(STREAM).unwrap().id;
            let mut island = s.nodes_of(&s.map().open_partitions(stream).next().unwrap().replicas);
            island.sort_by_key(|it| (*it != leader, voters.contains(it)));
            island.truncate(1 + followers);
            s.assume(2 * island.iter().filter(|it| voters.contains(it)).count() < voters.len());
            s.nodes().for_each(|node| s.skew_clock(Host::Node(node), skew_ms));
            s.wait(secs(8));
            s.write_through(leader);
            let hosts = |is_on| s.nodes().filter(|it| island.contains(it) == is_on).map(Host::Node).collect();
            let [near, far]: [Vec<_>; 2] = [true, false].map(hosts);
            s.cut(&near, &far);
            s.nodes().for_each(|node| s.skew_clock(Host::Node(node), 0));
            s.wait(secs(6));
            s.save(Van(1));
            s.reconnect_all();
            s.wait(secs(2));
            s.rolled(P1);
            s.expect(Promise::Checkpoints, s.is_rightly_dated(P1), "it is in another span of time");
        });
    }
}

#[test]
fn a_leader_that_reaches_one_follower_drops_an_old_word_on_the_time() {
    put_clocks_right_beyond_a_cut(3, 1);
}

/// It shows a limit: docs/limits.md#a-sole-replica-that-is
#[test]
#[should_panic(expected = "it is in another span of time")]
fn known_issue_a_sole_replica_that_reaches_nobody_drops_an_old_word_on_the_time() {
    put_clocks_right_beyond_a_cut(1, 0);
}
