//! The store loses one object while nodes still hold its file: `journal/bugs/a-lost-object-was-not-uploaded-again.md`.

use tidelog_sim::Damage;
use tidelog_storage::FileName;

use crate::object_store::archiving;
use crate::script::*;

fn held_for_an_hour(nodes: usize, replicas: u8) -> Scenario {
    let scenario =
        archiving(nodes, 1).with_stream(|it| (it.replicas, it.local_retention) = (replicas, secs(3600)));
    scenario.with_nodes(|config| config.control.recopy_after = secs(600))
}

/// Gives the name of the object of `P1`.
fn archive(s: &mut Stage) -> String {
    s.save(Van(1));
    s.rolled(P1);
    s.until("it is archived", |world| world.map().is_archived(P1));
    s.wait(secs(5));
    s.object_of(P1).unwrap()
}

#[track_caller]
fn expect_another_object(s: &mut Stage, old: &str) {
    let is_there = |world: &World| {
        world.object_of(P1).is_some_and(|name| name != old && world.objects_in("data/").contains(&name))
    };
    let is_back = s.comes_true(secs(15), |world| world.map().is_archived(P1) && is_there(world));
    s.expect(Promise::Saved, is_back, "it is called archived, and a restore would lack it");
    s.until_healthy();
}

#[test]
fn an_object_that_nobody_reads_is_missed_and_uploaded_again() {
    for (nodes, replicas) in [(2, 2), (3, 3)] {
        held_for_an_hour(nodes, replicas).bootstrapped_by(nodes).variant(format!("{nodes} nodes")).play(
            |s| {
                let name = archive(s);
                s.replace_object(&name, None);
                expect_another_object(s, &name);
            },
        );
    }
}

/// The holder's file has rot that nobody has met, so the map must keep the object's name.
#[test]
fn a_sole_holders_object_that_is_missed_is_named_and_can_be_put_back() {
    for has_election in [false, true] {
        held_for_an_hour(3, 1).variant(format!("an election: {has_election}")).on_seeds(3).play(|s| {
            let ([holder], name, leader) = (s.members(P1), archive(s), s.leader(METADATA));
            s.assume(leader != holder);
            // It must be in the record, since the file has a second copy of most else.
            s.tamper(holder, FileName::Sealed(P1), |file| {
                let key = Van(1).key();
                let at =
                    file.windows(key.len()).position(|it| it == key).expect("it is too short to be packed");
                file[at] ^= 1;
            });
            let bytes = s.replace_object(&name, None);
            if has_election {
                s.kill(leader);
                s.start(leader);
            }
            s.wait(secs(10));
            s.expect(Promise::Saved, s.object_of(P1).as_ref() == Some(&name), "the map has forgotten it");
            let is_named = s.problems().unwrap().iter().any(|problem| problem.contains(&name));
            s.expect(Promise::Recovery, is_named, "the status does not name it");
            s.replace_object(&name, Some(bytes));
            s.until_healthy();
        });
    }
}

/// Among the seeds are some in which the holder leads the metadata group.
#[test]
fn a_sole_holder_writes_a_lost_object_again_under_its_old_name() {
    held_for_an_hour(3, 1).on_seeds(8).play(|s| {
        let name = archive(s);
        let bytes = s.replace_object(&name, None);
        let is_back = s.comes_true(secs(15), |world| world.objects_in("data/").contains(&name));
        s.expect(Promise::Saved, is_back, "it is called archived, and a restore would lack it");
        s.until_healthy();
        let is_same = s.copy_store()[&name] == bytes && s.object_of(P1) == Some(name);
        s.expect(Promise::Saved, is_same && s.map().is_archived(P1), "the object or its name has changed");
    });
}

#[test]
fn a_sole_holders_damaged_object_is_replaced_under_a_new_name() {
    held_for_an_hour(3, 1).with_stream(|it| it.local_retention = secs(12)).play(|s| {
        let name = archive(s);
        let mut bytes = s.replace_object(&name, None);
        bytes[9] ^= 1;
        s.replace_object(&name, Some(bytes));
        expect_another_object(s, &name);
    });
}

/// A damaged one is still listed, so only the reread has seen what is wrong with it.
#[test]
fn a_bad_object_is_uploaded_again_once_a_holder_that_has_the_file_is_back() {
    for (is_damaged, has_election) in [(false, false), (false, true), (true, false)] {
        let variant = format!("damaged: {is_damaged}, an election: {has_election}");
        held_for_an_hour(5, 2).variant(variant).play(|s| {
            let ([one, other], name) = (s.members(P1), archive(s));
            let leader = s.leader(METADATA);
            s.assume(leader != one && leader != other);
            [one, other].into_iter().for_each(|node| s.kill(node));
            let mut bytes = s.replace_object(&name, None);
            bytes[9] ^= 1;
            s.replace_object(&name, is_damaged.then_some(bytes));
            s.damage(one, Some(FileName::Sealed(P1)), Damage::Lose);
            s.start(one);
            s.wait(secs(5));
            if has_election {
                s.kill(leader);
                s.start(leader);
                s.wait(secs(5));
            }
            s.start(other);
            expect_another_object(s, &name);
        });
    }
}
