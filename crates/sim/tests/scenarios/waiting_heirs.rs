//! An heir's wait for its ancestor's tables has an end: a holder, the object, an operator's word, or retention.

use std::cell::RefCell;
use std::collections::BTreeSet;

use tidelog_node::Gist;
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::AdminChange;
use tidelog_sim::Damage;
use tidelog_storage::FileName;

use crate::heirs::{expect_outcome, numbered};
use crate::lost_tables_and_faults::damage_table;
use crate::object_store::{archiving, expect_problem, until_released};
use crate::script::*;

fn without_a_store() -> Scenario {
    Scenario::of(7, 1).with_stream(|it| it.replicas = 1).losing_records()
}

fn with_file_and_object() -> Scenario {
    archiving(7, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600))).losing_records()
}

/// P1's child loses its only node, and is sealed by force just after `mishap`. Gives P1's holder.
pub fn seal_the_child(s: &mut Stage, mishap: impl Fn(&mut Stage, usize)) -> usize {
    s.save(numbered(0, 0));
    let child = s.rolled(P1);
    let ([holder], [lost], voters) = (s.members(P1), s.members(child), s.members::<3>(METADATA));
    s.assume(holder != lost && !voters.contains(&holder));
    s.wait(secs(2));
    s.cut_power(lost);
    s.wait(secs(14));
    let alive = s.cast_one(s.nodes().filter(|node| ![holder, lost].contains(node)));
    s.write_through(alive);
    mishap(s, holder);
    s.administer(AdminChange::ForceSeal(STREAM.into(), child));
    holder
}

/// The script stops or stalls this node, and the heir has only one replica.
fn assume_the_heir_is_not_on(s: &Stage, node: usize) {
    let mut open = s.map().open_partitions(s.map().stream_named(STREAM).unwrap().id);
    s.assume(open.all(|it| !s.nodes_of(&it.replicas).contains(&node)));
}

fn lose_the_file(s: &mut Stage, holder: usize) {
    s.kill(holder);
    s.damage(holder, Some(FileName::Sealed(P1)), Damage::Lose);
    s.start(holder);
    s.wait(secs(3));
}

/// Two uploads of one partition need not have the same chunks.
#[test]
fn a_rebuilding_begins_again_if_its_object_is_uploaded_again() {
    // The object is looked for before the file is released.
    with_file_and_object().with_stream(|it| it.local_retention = secs(30)).play(|s| {
        (0..100).for_each(|van| _ = s.save(numbered(van, 0)));
        let child = s.rolled(P1);
        let ([holder], [other]) = (s.members(P1), s.members(child));
        s.assume(holder == other);
        s.until("it is archived", |world| world.map().is_archived(P1));
        s.wait(secs(2));
        s.cut_power(holder);
        s.wait(secs(14));
        s.write_through((holder + 1) % 7);
        let (name, _, damaged) = damage_table(s, P1);
        s.replace_object(&name, Some(damaged));
        s.hold_store_requests("data", ms(300));
        s.reconfigure(holder, |config| config.tiering.chunk_bytes = 1 << 20);
        s.administer(AdminChange::ForceSeal(STREAM.into(), child));
        expect_problem(s, "It is reading them");
        let open = s.map().open_partitions(s.map().stream_named(STREAM).unwrap().id).next().unwrap().id;
        let (heir, controller) = (s.leader(open), s.leader(METADATA));
        s.assume(controller != heir);
        let trap = s.hold(Mail::about(|gist| matches!(gist, Gist::Other)).from(holder).to(heir));
        s.replace_object(&name, None);
        s.hold_store_requests("data", secs(0));
        s.start(holder);
        s.wait(secs(8));
        s.until("it is uploaded again", |world| world.object_of(P1).is_some_and(|it| it != name));
        (0..100).for_each(|van| expect_outcome(s, numbered(van, 0), "repeat"));
        s.lift(trap);
    });
}

#[test]
fn an_heir_turns_back_to_a_holder_that_returns_while_the_store_fails() {
    with_file_and_object().play(|s| {
        let holder = seal_the_child(s, |s, holder| {
            let name = s.object_of(P1);
            s.fail_reads_of(name);
            s.kill(holder);
            s.wait(secs(3));
        });
        s.wait(secs(4));
        s.start(holder);
        s.wait(secs(3));
        expect_outcome(s, numbered(0, 0), "repeat");
        s.fail_reads_of(None);
    });
}

#[test]
fn an_heir_reads_an_object_that_is_put_back_if_the_holder_lacks_its_file() {
    with_file_and_object().play(|s| {
        let bytes = RefCell::new(None);
        seal_the_child(s, |s, holder| {
            let name = s.object_of(P1).unwrap();
            bytes.replace(Some((s.replace_object(&name, None), name)));
            lose_the_file(s, holder);
        });
        s.wait(secs(10));
        let (bytes, name) = bytes.take().unwrap();
        s.replace_object(&name, Some(bytes));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

#[test]
fn an_heir_goes_on_once_a_holder_that_lacks_its_file_is_stopped_and_the_file_given_up() {
    without_a_store().play(|s| {
        let holder = seal_the_child(s, lose_the_file);
        expect_problem(s, "takes no writes until");
        assume_the_heir_is_not_on(s, holder);
        s.kill(holder);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.save(numbered(0, 1));
    });
}

#[test]
fn an_heir_keeps_its_ancestor_from_expiring_until_it_has_its_keys() {
    without_a_store().with_stream(|it| it.retention.age = Some(secs(40))).play(|s| {
        seal_the_child(s, |s, holder| {
            s.cut_power(holder);
            s.wait(secs(3));
        });
        s.wait(secs(60));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(3));
        expect_outcome(s, numbered(0, 0), "repeat");
        s.save(numbered(0, 1));
        s.until("it expires", |world| world.map().standing(P1) == tidelog_control::Standing::Gone);
    });
}

#[test]
fn an_heir_whose_ancestors_object_is_missing_reads_the_holders_file() {
    with_file_and_object().play(|s| {
        let (name, bytes) = (RefCell::default(), RefCell::default());
        let holder = seal_the_child(s, |s, holder| {
            name.replace(s.object_of(P1).unwrap());
            bytes.replace(s.replace_object(&name.borrow(), None));
            s.slow_disk(holder, secs(3));
        });
        s.wait(secs(6));
        s.repair_disk(holder);
        s.wait(secs(3));
        expect_outcome(s, numbered(0, 0), "repeat");
        s.replace_object(&name.take(), Some(bytes.take()));
    });
}

/// To follow that advice would lose records, for a node that may only be restarting.
#[test]
fn status_does_not_say_to_give_up_an_ancestor_whose_keys_an_idle_heir_has() {
    without_a_store().play(|s| {
        let holder = seal_the_child(s, |_, _| {});
        s.wait(secs(3));
        expect_outcome(s, numbered(0, 0), "repeat");
        s.kill(holder);
        s.wait(secs(5));
        let problem = s.problem().unwrap().unwrap_or_default();
        s.expect(Promise::Recovery, !problem.contains("takes no writes"), problem);
        s.start(holder);
    });
}

pub fn with_only_an_object() -> Scenario {
    archiving(7, 1).with_stream(|it| it.replicas = 1).losing_records()
}

#[test]
fn status_names_an_heir_that_waits_for_the_store() {
    with_only_an_object().play(|s| {
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            let name = s.object_of(P1);
            s.fail_reads_of(name);
        });
        expect_problem(s, "takes no writes until");
        s.fail_reads_of(None);
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// As when a folder is not mounted. The object is not missing from the cluster's store.
#[test]
fn an_heir_does_not_go_on_without_its_keys_because_its_leader_sees_an_empty_store() {
    with_only_an_object().play(|s| {
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            s.nodes().for_each(|node| s.give_own_store(node, true));
        });
        s.wait(secs(5));
        s.nodes().for_each(|node| s.share_store(node));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// The first heir never had the keys, so the second needs the same ancestor.
#[test]
fn the_heir_of_an_heir_that_was_still_waiting_knows_a_resend() {
    Scenario::of(9, 1).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let holder = seal_the_child(s, |s, holder| {
            s.kill(holder);
            s.wait(secs(3));
        });
        // The holder may have taken the place of a voter that was lost.
        s.assume(s.replicas_of(METADATA).count() == 3);
        let (heir, voters) = (PartitionId(3), s.members::<3>(METADATA));
        let [node] = s.members(heir);
        s.assume(!voters.contains(&node));
        s.wait(secs(1));
        s.cut_power(node);
        s.wait(secs(14));
        s.administer(AdminChange::ForceSeal(STREAM.into(), heir));
        expect_problem(s, &format!("force-seal {STREAM} {P1}`"));
        s.start(holder);
        s.write_through(holder);
        expect_outcome(s, numbered(0, 0), "repeat");
        expect_outcome(s, numbered(0, 1), "stored");
    });
}

/// P1's child is sealed by force while P1 is in a page that is missing. Gives that page.
fn seal_without_a_page(s: &mut Stage) -> (String, Vec<u8>) {
    s.save_everywhere();
    let child = s.rolled(P1);
    s.rolled(P2);
    s.until("it is in a page", |world| world.map().page_of(P1).is_some());
    let name = tidelog_tiering::Name::Page(s.map().page_of(P1).unwrap()).to_string();
    let (bytes, [lost]) = (s.replace_object(&name, None), s.members(child));
    let alive = s.cast_one(s.nodes().filter(|node| *node != lost));
    s.write_through(alive);
    s.cut_power(lost);
    s.wait(secs(14));
    s.administer(AdminChange::ForceSeal(STREAM.into(), child));
    (name, bytes)
}

#[test]
fn an_heir_waits_for_a_missing_page_until_it_is_put_back() {
    archiving(7, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        let (name, bytes) = seal_without_a_page(s);
        expect_problem(s, "takes no writes until");
        s.replace_object(&name, Some(bytes));
        s.save_everywhere();
    });
}

#[test]
fn an_heir_goes_on_once_an_ancestor_in_a_lost_page_is_given_up() {
    archiving(7, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        seal_without_a_page(s);
        expect_problem(s, "takes no writes until");
        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        s.save_everywhere();
    });
}

#[test]
fn an_heir_whose_ancestor_has_an_object_of_the_last_release_knows_a_resend() {
    archiving(0, 0).on_sample("released-with-a-page-2").losing_records().play(|s| {
        s.restore_beside(3);
        s.write_through(0);
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// As with a replica of the bucket that has fallen behind. It has this cluster's catalogue, but never had the object.
#[test]
fn an_heir_does_not_go_on_without_its_keys_because_its_leader_sees_an_old_copy_of_the_store() {
    with_only_an_object().play(|s| {
        s.wait(secs(1));
        let before = s.copy_store();
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            s.nodes().for_each(|node| s.show_store(node, &before));
        });
        s.wait(secs(5));
        s.nodes().for_each(|node| s.share_store(node));
        expect_outcome(s, numbered(0, 0), "repeat");
    });
}

/// The child of P1 and P2 loses its only node, and is sealed by force just after `mishap`. Gives their holders.
fn seal_the_merged(s: &mut Stage, mishap: impl Fn(&mut Stage, [usize; 2])) -> [usize; 2] {
    let merge = s.merge(P1, P2);
    s.succeeds(&merge);
    let ([first], [second], [lost]) = (s.members(P1), s.members(P2), s.members(merge.child()));
    let (cast, voters) = ([first, second, lost], s.members::<3>(METADATA));
    s.assume(
        first != second && ![first, second].contains(&lost) && !voters.iter().any(|it| cast.contains(it)),
    );
    s.wait(secs(2));
    s.cut_power(lost);
    s.wait(secs(14));
    s.write_through(voters[0]);
    mishap(s, [first, second]);
    s.administer(AdminChange::ForceSeal(STREAM.into(), merge.child()));
    [first, second]
}

#[test]
fn status_does_not_say_to_give_up_an_ancestor_whose_keys_an_heir_has_while_it_waits_for_another() {
    Scenario::of(12, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.save_everywhere();
        let [first, second] = seal_the_merged(s, |s, [first, _]| {
            s.kill(first);
            s.wait(secs(3));
        });
        s.wait(secs(3));
        assume_the_heir_is_not_on(s, second);
        s.kill(second);
        s.wait(secs(5));
        let problems = s.problems().unwrap().join("\n");
        let names = |id| problems.contains(&format!("force-seal {STREAM} {id}`"));
        s.expect(Promise::Recovery, names(P1) && !names(P2), &problems);
        s.start(first);
        s.save_everywhere();
        s.start(second);
    });
}

/// The folder is mounted after the object has been looked for, and before the catalogue is.
#[test]
fn an_heir_does_not_go_on_without_its_keys_because_the_store_comes_back_in_mid_read() {
    with_only_an_object().play(|s| {
        seal_the_child(s, |s, _| {
            until_released(s, P1);
            s.hold_store_requests("catalogue", secs(1));
            s.nodes().for_each(|node| s.show_store(node, &Default::default()));
        });
        s.wait(secs(5));
        let whole = s.copy_store();
        s.nodes().for_each(|node| s.show_store(node, &whole));
        expect_outcome(s, numbered(0, 0), "repeat");
        s.hold_store_requests("catalogue", secs(0));
        s.nodes().for_each(|node| s.share_store(node));
    });
}

/// Of a merge's parents, the one that is given up leads on to a partition in a page. The other has no object yet.
#[test]
fn status_names_an_ancestor_that_an_heir_needs_although_another_is_in_a_page() {
    archiving(12, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.save_everywhere();
        let (left, right) = (s.rolled(P1), s.rolled(P2));
        s.until("it is in a page", |world| world.map().page_of(P1).is_some());
        s.save_everywhere();
        s.hold_store_requests("data", secs(600));
        let merge = s.merge(left, right);
        s.succeeds(&merge);
        let ([first], [second], [lost]) = (s.members(left), s.members(right), s.members(merge.child()));
        let (cast, voters) = (BTreeSet::from([first, second, lost]), s.members::<3>(METADATA));
        s.assume(!voters.iter().any(|it| cast.contains(it)));
        s.wait(secs(2));
        cast.iter().for_each(|node| s.cut_power(*node));
        s.hold_store_requests("data", secs(0));
        s.wait(secs(14));
        s.write_through(voters[0]);
        s.administer(AdminChange::ForceSeal(STREAM.into(), merge.child()));
        s.administer(AdminChange::ForceSeal(STREAM.into(), left));
        s.wait(secs(5));
        let problems = s.problems().unwrap().join("\n");
        s.expect(Promise::Recovery, problems.contains(&format!("keys of partition {right},")), &problems);
        s.administer(AdminChange::ForceSeal(STREAM.into(), right));
        s.save_everywhere();
    });
}

/// The heir has read P2, and waits for P1's holder, which is up but slow.
#[test]
fn status_does_not_name_an_ancestor_whose_keys_an_heir_has_while_it_waits_for_a_slow_one() {
    Scenario::of(12, 2).with_stream(|it| it.replicas = 1).losing_records().play(|s| {
        s.save_everywhere();
        let [first, second] = seal_the_merged(s, |s, [first, _]| s.slow_disk(first, secs(20)));
        s.wait(secs(3));
        [first, second].into_iter().for_each(|node| assume_the_heir_is_not_on(s, node));
        s.kill(second);
        s.wait(secs(5));
        let problems = s.problems().unwrap().join("\n");
        s.repair_disk(first);
        s.wait(secs(20));
        s.save_everywhere();
        s.expect(Promise::Recovery, !problems.contains(&format!("keys of partition {P2},")), &problems);
        s.start(second);
    });
}
