//! A voter that says nothing of the store may be the only one that would see the real one.

use tidelog_protocol::wire::AdminChange;

use crate::object_store::{archiving, expect_problem, until_released};
use crate::other_stores::{expect_in_store, without_pages};
use crate::script::*;
use crate::store_disputes::give_two_voters_a_replica_of_the_bucket;

/// Every node that is up gets just the answers that it would from the real store.
#[test]
fn nothing_is_released_to_a_replica_of_the_bucket_that_every_voter_which_answers_sees() {
    for is_dead in [true, false] {
        without_pages(3, 1).variant(format!("dead: {is_dead}")).play(|s| {
            s.save_everywhere();
            s.wait(secs(2));
            let third = give_two_voters_a_replica_of_the_bucket(s);
            s.hang_store_for(third);
            s.rolled(P1);
            if is_dead {
                s.kill(third);
            }
            let is_released = s.comes_true(secs(30), |world| world.is_released(P1));
            s.expect(Promise::Saved, !is_released, "it is released to the replica");
            s.nodes().for_each(|node| s.share_store(node));
            if is_dead {
                s.start(third);
            }
            let is_released = s.comes_true(secs(40), |world| world.is_released(P1));
            s.expect(Promise::Recovery, is_released, "files are kept though the voters agree");
            expect_in_store(s, P1);
        });
    }
}

#[test]
fn files_are_released_again_once_the_voter_that_sees_another_store_is_replaced() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        let stray = (s.leader(METADATA) + 1) % 3;
        s.give_own_store(stray, false);
        s.replace_object("none", None);
        s.rolled(P1);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.kill(stray);
        s.wait(secs(10));
        let (said, name) = (s.problems().unwrap(), format!("the voter {} is", Host::Node(stray).address()));
        let is_named = said.iter().any(|it| it.contains(&name));
        s.expect(Promise::Recovery, is_named, format_args!("the status says {said:?}"));
        s.join();
        s.wait(secs(1));
        s.administer(AdminChange::Drain(Host::Node(stray).address()));
        let is_released = s.comes_true(secs(30), |world| world.is_released(P1));
        s.expect(Promise::Recovery, is_released, "a voter that has been replaced holds releases up");
        expect_in_store(s, P1);
        s.share_store(stray);
    });
}

#[test]
fn a_voter_that_sees_another_clusters_store_is_named_and_waited_for() {
    let theirs = std::cell::RefCell::new(None);
    without_pages(3, 1).variant("theirs".into()).play(|s| {
        s.wait(secs(1));
        theirs.replace(Some(s.copy_store()));
    });
    for restarts in [false, true] {
        archiving(3, 1).variant(format!("restarts: {restarts}")).on_seeds(3).play(|s| {
            s.save_everywhere();
            let stray = (s.leader(METADATA) + 1) % 3;
            s.show_store(stray, theirs.borrow().as_ref().unwrap());
            s.replace_object("none", None);
            if restarts {
                s.kill(stray);
                s.start(stray);
            }
            s.wait(secs(2));
            let child = s.rolled(P1);
            s.rolled(child);
            s.until("it is archived", |world| world.map().is_archived(child));
            expect_problem(s, &format!("failing for {}: it belongs to", Host::Node(stray).address()));
            s.expect(Promise::Saved, !s.is_released(P1), "it is released without a voter's word");
            s.share_store(stray);
            let is_paged = s.comes_true(secs(40), |world| world.map().page_of(P1).is_some());
            s.expect(Promise::Recovery, is_paged, "files are kept though the voters agree");
            s.until_healthy();
        });
    }
}

/// Leaves the nodes that are up less room than a disk keeps in reserve.
fn fill_disks_beside(s: &mut Stage, dead: usize) {
    (0..300).for_each(|van| _ = s.save(Reading { padding_bytes: 1000, ..Van(van % 8).into() }));
    s.kill(dead);
    s.write_through((dead + 1) % 3);
    s.rolled(P1);
    s.wait(secs(3));
    s.nodes().filter(|node| *node != dead).for_each(|node| s.fill_disk(node, 24 << 10));
    s.wait(ms(1100));
}

/// To wait for it would let one dead node stop all writes.
#[test]
fn full_disks_let_files_go_though_a_voter_is_dead() {
    without_pages(3, 1).play(|s| {
        let dead = (s.leader(METADATA) + 1) % 3;
        fill_disks_beside(s, dead);
        let write = s.send(Van(1));
        let is_answered = s.comes_true(secs(10), |world| world.answer(write).is_some());
        s.expect(Promise::Majority, is_answered, "one dead node has stopped all writes");
        s.saved(write);
        until_released(s, P1);
    });
}

#[test]
fn a_dead_voter_does_not_make_the_map_outgrow_its_share_of_the_memory() {
    const MEMORY_BYTES: usize = 400_000;
    archiving(3, 1).with_nodes(|node| node.control.memory_bytes = MEMORY_BYTES).play(|s| {
        let leader = s.leader(METADATA);
        s.kill((leader + 1) % 3);
        s.connect_operator(Some(leader));
        (0..80).fold(P1, |open, _| {
            s.wait(ms(400));
            let is_full = s.problems().unwrap().iter().any(|it| it.contains("the cluster's map needs"));
            s.expect(Promise::Overload, !is_full, "the map is full");
            s.rolled(open)
        });
        s.expect(Promise::Overload, s.map().page_of(P1).is_some(), "all history stays in the map");
        s.create("another");
    });
}

/// The same requests get the same answers as when the disks are full and the store is the real one.
#[test]
#[should_panic(expected = "is released, and is not in the store")]
fn known_issue_full_disks_let_files_go_to_a_replica_of_the_bucket_that_every_voter_which_is_up_sees() {
    without_pages(3, 1).play(|s| {
        let third = give_two_voters_a_replica_of_the_bucket(s);
        s.hang_store_for(third);
        fill_disks_beside(s, third);
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}
