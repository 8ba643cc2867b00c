//! A disk has gone back together with its machine's memory, and the others have gone on without the node that knew.

use tidelog_control::Standing;
use tidelog_protocol::NodeId;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Service;
use tidelog_storage::{Disk, FileName};

use crate::forced_seals::expect_set_aside;
use crate::giving_up::waits_for;
use crate::object_store::{archiving, until_released};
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

/// `a` has two saved records that the others lack, and is down.
fn fork(s: &mut Stage, later_records: usize) -> (usize, [usize; 2]) {
    s.allow_forks();
    let [a, b, c] = s.members(P1);
    s.save(Van(1));
    s.wait(secs(2));
    s.kill(c);
    s.wait(secs(5));
    s.assume(s.leader_of(METADATA).is_some());
    let backup = s.back_up(b);
    (0..2).for_each(|_| _ = s.save(Van(1)));
    s.wait(secs(2));
    s.kill(a);
    s.restore(b, &backup, Restoration::Blocks);
    [b, c].into_iter().for_each(|node| s.start(node));
    s.write_through(b);
    (0..later_records).for_each(|_| _ = s.save(Van(2)));
    (a, [b, c])
}

fn seal_a_fork(s: &mut Stage, later_records: usize) -> usize {
    let (a, _) = fork(s, later_records);
    s.rolled(P1);
    s.wait(secs(3));
    a
}

#[test]
fn saved_records_are_set_aside_before_a_sealed_file_that_lacks_them_takes_their_place() {
    for later_records in [2, 5] {
        Scenario::of(3, 1).losing_records().play(|s| {
            let a = seal_a_fork(s, later_records);
            s.start(a);
            s.wait(secs(10));
            expect_set_aside(s, a, P1, 2);
        });
    }
}

/// The three places in which a partition's records can be, once it has been taken off a node that is down.
#[derive(Clone, Copy, Debug)]
enum Place {
    OtherHolders,
    Object,
    ObjectOnAPage,
}

impl Place {
    const ALL: [Self; 3] = [Self::OtherHolders, Self::Object, Self::ObjectOnAPage];

    fn scenario(self) -> Scenario {
        let scenario = match self {
            Self::OtherHolders => Scenario::of(3, 1),
            Self::Object => archiving(3, 1).with_nodes(|node| node.control.page_partitions = 100),
            Self::ObjectOnAPage => archiving(3, 1),
        };
        scenario.variant(format!("{self:?}")).with_nodes(|node| node.storage.chunk_entries = 1)
    }

    fn take_off(self, s: &mut Stage, id: NodeId) {
        s.set_store(Service::GOOD);
        s.join();
        s.until("it is not to hold the file", |world| !world.map().should_hold(id, P1));
        match self {
            Self::OtherHolders => {}
            Self::Object => until_released(s, P1),
            Self::ObjectOnAPage => {
                let child = s.save(Van(3));
                s.rolled(child);
                s.until("it is on a page", |world| world.map().page_of(P1).is_some());
            }
        }
    }
}

fn expect_no_segment(s: &Stage, node: usize) {
    let files = s.back_up(node).list().unwrap();
    s.expect(Promise::Recovery, !files.contains(&FileName::Segment(P1)), "the log is kept");
}

#[test]
fn saved_records_are_set_aside_by_a_node_that_is_not_to_hold_the_sealed_file() {
    for (place, later_records) in Place::ALL.into_iter().flat_map(|it| [(it, 2), (it, 5)]) {
        place.scenario().losing_records().play(|s| {
            // With no catalogues being written, the map does not fork too.
            s.set_store(Service::DOWN);
            let leader = s.leader(P1);
            let id = s.id_of(leader).unwrap();
            let a = seal_a_fork(s, later_records);
            place.take_off(s, id);
            s.start(a);
            s.wait(secs(10));
            expect_set_aside(s, a, P1, 2);
            expect_no_segment(s, a);
        });
    }
}

#[test]
fn a_log_that_merely_fell_behind_is_compared_and_deleted() {
    for place in Place::ALL {
        place.scenario().reaches("storage: a log was found in its partition's records").play(|s| {
            let a = s.leader(P1);
            let id = s.id_of(a).unwrap();
            (0..3).for_each(|_| _ = s.save(Van(1)));
            s.wait(secs(2));
            s.kill(a);
            s.save(Van(1));
            s.rolled(P1);
            place.take_off(s, id);
            s.start(a);
            s.wait(secs(10));
            expect_set_aside(s, a, P1, 0);
            expect_no_segment(s, a);
        });
    }
}

/// `a` is killed before it has written down that its last record is committed, and the others go on without that.
fn fork_after_the_last_known_commit(s: &mut Stage) -> usize {
    s.allow_forks();
    let [a, b, c] = s.members(P1);
    s.save(Van(1));
    s.wait(secs(2));
    s.kill(c);
    s.wait(secs(5));
    s.assume(s.leader_of(METADATA).is_some());
    let backup = s.back_up(b);
    s.save(Van(1));
    s.kill(a);
    s.restore(b, &backup, Restoration::Blocks);
    [b, c].into_iter().for_each(|node| s.start(node));
    s.write_through(b);
    (0..3).for_each(|_| _ = s.save(Van(2)));
    a
}

#[track_caller]
fn expect_dropped(s: &Stage, node: usize, records: usize) {
    let file = s.back_up(node).read(FileName::Dropped(0), 0, usize::MAX).unwrap();
    let lines = file.iter().filter(|byte| **byte == b'\n').count();
    s.expect(Promise::Saved, lines == records, format_args!("n{node} has kept {lines} dropped records"));
}

#[test]
fn a_saved_record_that_was_not_known_to_be_committed_is_kept_when_it_is_replaced() {
    for is_sealed in [false, true] {
        Scenario::of(3, 1).losing_records().play(|s| {
            let a = fork_after_the_last_known_commit(s);
            if is_sealed {
                s.rolled(P1);
                s.wait(secs(3));
            }
            s.start(a);
            s.wait(secs(10));
            expect_dropped(s, a, 1);
        });
    }
}

#[test]
fn a_saved_record_that_was_not_known_to_be_committed_is_kept_when_its_log_is_deleted() {
    for place in Place::ALL {
        place.scenario().losing_records().play(|s| {
            s.set_store(Service::DOWN);
            let leader = s.leader(P1);
            let id = s.id_of(leader).unwrap();
            let a = fork_after_the_last_known_commit(s);
            s.rolled(P1);
            s.wait(secs(3));
            place.take_off(s, id);
            s.start(a);
            s.wait(secs(10));
            expect_dropped(s, a, 1);
            expect_no_segment(s, a);
        });
    }
}

/// It looks like the tail that any failover can leave.
#[test]
#[should_panic(expected = "nothing tells of it")]
fn known_issue_a_fork_after_the_last_known_commit_is_not_reported() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let a = fork_after_the_last_known_commit(s);
        s.start(a);
        s.wait(secs(10));
        let is_set_aside = s.back_up(a).list().unwrap().contains(&FileName::SetAside(P1));
        s.expect(Promise::Saved, is_set_aside || !s.is_running(a), "nothing tells of it");
    });
}

/// The partition ended at a later term and index, as if the node had merely fallen behind. Only the terms show the fork.
#[test]
fn a_node_that_was_given_up_sets_an_earlier_fork_aside() {
    Scenario::of(3, 1).losing_records().with_nodes(|node| node.storage.chunk_entries = 1).play(|s| {
        let (a, [b, c]) = fork(s, 5);
        s.wait(secs(2));
        [b, c].into_iter().for_each(|node| s.cut_power(node));
        [b, c].into_iter().for_each(|node| s.start(node));
        waits_for(s, a);
        s.give_up_and_save(a);
        s.start(a);
        s.wait(secs(6));
        let has_them = s.back_up(a).list().unwrap().contains(&FileName::Segment(P1));
        s.expect(Promise::Saved, has_them, "its log is deleted");
        expect_set_aside(s, a, P1, 2);
    });
}

fn give_up_and_start(s: &mut Stage, a: usize) {
    give_up(s, a);
    start_in_vain(s, a);
}

fn give_up(s: &mut Stage, a: usize) {
    let others = Vec::from_iter(s.nodes().filter(|it| *it != a));
    others.iter().for_each(|node| s.cut_power(*node));
    others.iter().for_each(|node| s.start(*node));
    waits_for(s, a);
    s.give_up_and_save(a);
}

fn start_in_vain(s: &mut Stage, a: usize) {
    s.start(a);
    s.wait(secs(6));
    s.expect(Promise::Agreement, !s.is_running(a), "it takes part again");
}

#[track_caller]
fn expect_unchecked(s: &Stage, node: usize, records: usize) {
    let file = s.back_up(node).read(FileName::Unchecked(P1), 0, usize::MAX).unwrap();
    let lines = file.iter().filter(|byte| **byte == b'\n').count();
    s.expect(Promise::Saved, lines == records, format_args!("n{node} has {lines} unchecked records"));
}

#[test]
fn a_node_that_was_given_up_sets_aside_a_fork_of_a_partition_that_rolled() {
    for chunk_entries in [1, 100] {
        let scenario = Scenario::of(3, 1).variant(format!("{chunk_entries}")).losing_records();
        scenario.with_nodes(|node| node.storage.chunk_entries = chunk_entries).play(|s| {
            let a = seal_a_fork(s, 5);
            give_up_and_start(s, a);
            expect_set_aside(s, a, P1, 2);
            expect_unchecked(s, a, 0);
        });
    }
}

#[test]
fn a_node_that_was_given_up_keeps_nothing_apart_of_a_log_that_merely_fell_behind() {
    Scenario::of(3, 1).play(|s| {
        let a = s.leader(P1);
        (0..3).for_each(|_| _ = s.save(Van(1)));
        s.wait(secs(2));
        s.kill(a);
        s.save(Van(1));
        s.rolled(P1);
        s.wait(secs(3));
        give_up_and_start(s, a);
        expect_set_aside(s, a, P1, 0);
        expect_unchecked(s, a, 0);
        s.wipe(a);
    });
}

/// An object has no terms.
#[test]
fn a_node_that_was_given_up_leaves_as_unchecked_what_no_holder_vouches_for() {
    Place::Object.scenario().losing_records().play(|s| {
        s.set_store(Service::DOWN);
        let a = seal_a_fork(s, 5);
        s.set_store(Service::GOOD);
        give_up(s, a);
        s.until(
            "no node is to hold it",
            |world| matches!(world.map().standing(P1), Standing::Sealed(it) if it.replicas.is_empty()),
        );
        start_in_vain(s, a);
        expect_set_aside(s, a, P1, 0);
        expect_unchecked(s, a, 3);
    });
}

#[test]
fn a_node_that_was_given_up_sets_its_fork_aside_after_starts_that_were_cut_short() {
    for after_ms in [1, 2, 3, 4, 6, 10, 30, 200] {
        Scenario::of(3, 1).variant(format!("{after_ms}")).losing_records().on_seeds(1).play(|s| {
            let a = seal_a_fork(s, 5);
            give_up(s, a);
            s.start(a);
            s.wait(ms(after_ms));
            s.cut_power(a);
            start_in_vain(s, a);
            expect_set_aside(s, a, P1, 2);
        });
    }
}

#[test]
fn a_node_that_was_given_up_stops_on_a_full_disk_and_sets_its_fork_aside_once_it_has_room() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let a = seal_a_fork(s, 5);
        give_up(s, a);
        s.fill_disk(a, 0);
        start_in_vain(s, a);
        s.repair_disk(a);
        start_in_vain(s, a);
        expect_set_aside(s, a, P1, 2);
    });
}

#[test]
fn a_node_that_was_given_up_keeps_its_records_if_no_holder_answers() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let a = seal_a_fork(s, 5);
        give_up(s, a);
        let others = Vec::from_iter(s.nodes().filter(|it| *it != a));
        s.kill(others[0]);
        let folder = s.back_up(others[1]);
        folder.tamper(FileName::Sealed(P1), |it| it.fill(0));
        s.plant(others[1], FileName::Sealed(P1), &folder);
        start_in_vain(s, a);
        expect_unchecked(s, a, 3);
        s.start(others[0]);
        s.wait(secs(3));
        start_in_vain(s, a);
        expect_set_aside(s, a, P1, 2);
    });
}

/// Its tail would be set aside a second later, when the map has the ending.
#[test]
fn a_node_that_was_given_up_keeps_its_tail_if_it_returns_while_a_seal_is_being_forced() {
    Scenario::of(3, 1).losing_records().play(|s| {
        let [a, b, c] = s.members(P1);
        s.write_through(a);
        s.save(Van(1));
        s.wait(secs(2));
        let lag = s.hold(appends(P1).from(a));
        (0..2).for_each(|_| _ = s.send(Van(1)));
        s.wait(ms(100));
        let (gateway, nodes): (_, Vec<_>) = (s.gateway(), s.nodes().map(Host::Node).collect());
        s.cut(&[gateway], &nodes);
        [a, b, c].into_iter().for_each(|node| s.cut_power(node));
        s.lift(lag);
        [b, c].into_iter().for_each(|node| s.start(node));
        s.wait(secs(6));
        s.begin_giving_up(a).unwrap().unwrap();
        s.wait(ms(2500));
        s.change(AdminChange::ForceSeal(STREAM.into(), P1));
        s.until("it is condemned", |world| world.map().is_condemned(P1));
        s.wait(ms(5));
        s.start(a);
        s.wait(ms(50));
        s.assume(matches!(s.map().standing(P1), Standing::Open(_)));
        s.wait(secs(6));
        s.expect(Promise::Agreement, !s.is_running(a), "it takes part again");
        expect_unchecked(s, a, 3);
        s.wipe(a);
    });
}

/// `a` alone has a saved record, and does not know it to be committed. `b` has gone back with its memory.
fn leave_one_holder(s: &mut Stage, a: usize, b: usize, lagging: &[usize]) {
    s.allow_forks();
    s.write_through(a);
    lagging.iter().for_each(|node| s.kill(*node));
    let backup = s.back_up(b);
    s.save(Van(1));
    s.kill(a);
    s.restore(b, &backup, Restoration::Blocks);
}

fn expect_the_record(s: &mut Stage, through: usize) {
    s.write_through(through);
    let write = s.send(Van(2));
    let answer = s.answer_to(write);
    s.expect(
        Promise::Saved,
        matches!(answer, Answer::Saved(P1, Some(1))),
        format_args!("the next is {answer:?}"),
    );
}

/// It takes more pieces than a replica asks for in vain.
#[test]
fn a_long_tail_is_waited_for_while_it_comes() {
    Scenario::of(3, 1).with_nodes(|node| node.storage = Default::default()).play(|s| {
        let [a, b, c] = s.members(P1);
        s.allow_forks();
        s.write_through(a);
        s.kill(c);
        let (backup, acks) = (s.back_up(b), s.hold(acks(P1)));
        let reading = Reading { padding_bytes: 200_000, ..Van(1).into() };
        let writes = Vec::from_iter((0..6).map(|_| (s.send(reading), s.wait(ms(10))).0));
        s.release(acks);
        writes.into_iter().for_each(|write| _ = s.saved(write));
        s.kill(a);
        s.restore(b, &backup, Restoration::Blocks);
        s.start(a);
        s.wait(secs(2));
        s.stall_disk(a, secs(60));
        [b, c].into_iter().for_each(|node| s.start(node));
        s.write_through(b);
        let write = s.send(Van(2));
        let answer = s.answer_to(write);
        s.expect(
            Promise::Saved,
            matches!(answer, Answer::Saved(P1, Some(6))),
            format_args!("it is {answer:?}"),
        );
    });
}

#[test]
fn a_holder_that_is_linked_to_too_few_passes_a_saved_record_on() {
    for linked in 0..3 {
        let scenario = Scenario::of(5, 1).with_stream(|stream| stream.replicas = 5);
        scenario.variant(format!("linked to {linked}")).play(|s| {
            let [a, b, dead, c, d] = s.members(P1);
            leave_one_holder(s, a, b, &[c, d]);
            s.kill(dead);
            let mut others = vec![Host::Node(b), Host::Node(c), Host::Node(d)];
            others.remove(linked);
            s.cut(&[Host::Node(a)], &others);
            [a, b, c, d].into_iter().for_each(|node| s.start(node));
            expect_the_record(s, b);
        });
    }
}

#[test]
fn a_holder_whose_disk_is_full_or_stalled_passes_a_saved_record_on() {
    for is_full in [true, false] {
        Scenario::of(3, 1).variant(format!("full: {is_full}")).play(|s| {
            let [a, b, c] = s.members(P1);
            leave_one_holder(s, a, b, &[c]);
            s.start(a);
            s.wait(secs(2));
            if is_full {
                // Its write-ahead log needs a new file, so it cannot even vote for itself.
                let files = s.back_up(a).list().unwrap().into_iter();
                for file in files.filter(|it| matches!(it, FileName::Wal(_) | FileName::Spare)) {
                    s.damage(a, Some(file), tidelog_sim::Damage::Lose);
                }
                s.fill_disk(a, 0);
            } else {
                s.stall_disk(a, secs(60));
            }
            [b, c].into_iter().for_each(|node| s.start(node));
            expect_the_record(s, b);
        });
    }
}
