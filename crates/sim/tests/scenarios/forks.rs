//! A disk has gone back together with its machine's memory, and the others have gone on without the node that knew.

use crate::script::*;

#[test]
fn the_only_copy_of_a_quiet_partitions_last_record_is_not_overwritten() {
    Scenario::of(3, 1).losing_records().play(|s| {
        s.allow_forks();
        let [a, b, c] = s.members(P1);
        s.kill(c);
        s.wait(secs(5));
        s.assume(s.leader_of(METADATA).is_some());
        let backup = s.back_up(b);
        s.save(Van(1));
        s.wait(secs(2));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        [b, c].into_iter().for_each(|node| s.start(node));
        (0..3).for_each(|_| _ = s.save(Van(2)));
        s.start(a);
        s.a_node_stops_with("Partition(PartitionId(1)) has forked");
    });
}

/// `c` still leads when `b` starts, so the term that `b` has forgotten could be held at the election after.
#[test]
fn a_forgotten_term_is_not_held_again_once_the_leader_from_before_it_has_gone() {
    Scenario::of(3, 1).losing_records().on_seeds(6).play(|s| {
        s.allow_forks();
        let [c, a, b] = s.members(P1);
        s.isolate(c);
        s.pause(Host::Node(c));
        let backup = s.back_up(b);
        s.write_through(a);
        s.save(Van(1));
        let term = |s: &Stage| s.replicas_of(P1.into()).filter_map(|(_, it)| it.leading_term).max();
        let forgotten = term(s);
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.reconnect_all();
        s.start(b);
        s.wait(ms(300));
        s.resume(Host::Node(c));
        s.wait(secs(3));
        s.assume(term(s) < forgotten);
        s.pause(Host::Node(b));
        s.wait(ms(1200));
        s.resume(Host::Node(b));
        s.write_through(c);
        s.save(Van(2));
        s.expect(Promise::Agreement, term(s) > forgotten, "a term has had two leaders");
    });
}
