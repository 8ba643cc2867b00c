//! Every machine has booted. That is a loss of power, or a clone of the disks, and nothing tells which.

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Request, Response};

use crate::object_store::{archiving, until_released};
use crate::script::*;

fn scenario() -> Scenario {
    archiving(3, 1).with_nodes(|config| config.control.keep_after_boot = secs(40)).losing_records()
}

/// Releases `P1`, and gives its object.
fn release(s: &mut Stage) -> (String, tidelog_sim::WriteId) {
    let first = s.send(Van(1));
    s.saved(first);
    s.rolled(P1);
    until_released(s, P1);
    s.wait(secs(1));
    (s.object_of(P1).unwrap(), first)
}

fn is_deleted(s: &mut Stage, object: &String) -> bool {
    s.comes_true(secs(8), |world| !world.objects_in("data/").contains(object))
}

#[test]
fn a_clone_of_a_stopped_cluster_that_starts_first_deletes_none_of_its_history() {
    for restarts in [false, true] {
        scenario().variant(format!("restarts: {restarts}")).play(|s| {
            let (object, first) = release(s);
            s.nodes().for_each(|node| s.kill(node));
            let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
            s.replace_object("none", None);
            s.start_backup_beside_as(&backups, &[Restoration::Rebooted; 3]);
            if restarts {
                s.wait(ms(20));
                s.nodes().for_each(|node| s.kill(node));
                s.nodes().for_each(|node| s.start(node));
            }
            s.wait(secs(3));
            s.administer(AdminChange::DeleteStream(STREAM.into()));
            let is_deleted = is_deleted(s, &object);
            s.expect(Promise::Saved, !is_deleted, "the clone has deleted history");

            s.return_to_the_original();
            s.nodes().for_each(|node| s.start(node));
            s.wait(secs(3));
            s.administer(AdminChange::TakeOverStore);
            s.wait(secs(3));
            let reader = s.read(ReaderOptions::default());
            s.delivered(reader, first);
        });
    }
}

#[test]
fn after_a_loss_of_power_only_the_deletion_of_older_objects_waits_and_an_operator_can_end_that() {
    scenario().play(|s| {
        let (object, _) = release(s);
        s.nodes().for_each(|node| s.cut_power(node));
        s.nodes().for_each(|node| s.start(node));
        s.save_everywhere();
        s.wait(secs(1));
        let open = s.map().last_partition();
        s.rolled(open);
        until_released(s, open);
        let later = s.object_of(open).unwrap();
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        let is_gone = is_deleted(s, &later);
        s.expect(Promise::Recovery, is_gone, "a later object is kept too");

        let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) =
            s.ask(Request::Admin(AdminRequest::Status))
        else {
            unreachable!()
        };
        let says_so =
            status.problems.is_empty() && status.warnings.iter().any(|it| it.contains("--take-over-store"));
        s.expect(Promise::Recovery, says_so, format_args!("the status says {:?}", status.warnings));
        s.administer(AdminChange::TakeOverStore);
        let is_gone = is_deleted(s, &object);
        s.expect(Promise::Recovery, is_gone, "it is kept in spite of the operator");
    });
}

/// No leader lasts for as long as they are kept.
#[test]
fn after_a_loss_of_power_older_objects_are_deleted_in_the_end_with_no_operator() {
    scenario().play(|s| {
        let (object, _) = release(s);
        s.nodes().for_each(|node| s.cut_power(node));
        s.nodes().for_each(|node| s.start(node));
        s.save_everywhere();
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        for _ in 0..4 {
            let leader = s.leader(METADATA);
            s.pause(tidelog_sim::Host::Node(leader));
            s.wait(secs(2));
            s.resume(tidelog_sim::Host::Node(leader));
            s.wait(secs(7));
        }
        let is_kept = s.objects_in("data/").contains(&object);
        s.expect(Promise::Saved, is_kept, "it is deleted too soon");
        s.wait(secs(6));
        let is_gone = is_deleted(s, &object) && s.map().keeps_through().is_none();
        s.expect(Promise::Recovery, is_gone, "a deleted stream's object waits for an operator");
    });
}

/// Nothing says that the original is still to come.
#[test]
#[should_panic(expected = "the clone has deleted history")]
fn known_issue_a_clone_of_the_disks_that_has_the_store_for_hours_deletes_history() {
    scenario().play(|s| {
        let (object, _) = release(s);
        s.nodes().for_each(|node| s.kill(node));
        let backups = Vec::from_iter(s.nodes().map(|node| s.back_up(node)));
        s.replace_object("none", None);
        s.start_backup_beside_as(&backups, &[Restoration::Rebooted; 3]);
        s.wait(secs(45));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        let is_deleted = is_deleted(s, &object);
        s.expect(Promise::Saved, !is_deleted, "the clone has deleted history");
    });
}

/// Each stays down so briefly that it may lead again before another has committed a stamp.
#[test]
fn machines_that_boot_in_turn_or_nodes_that_all_restart_need_no_operator() {
    scenario().on_seeds(12).play(|s| {
        let (object, _) = release(s);
        for _ in 0..4 {
            let leader = s.leader(METADATA);
            s.cut_power(leader);
            s.start(leader);
            s.wait(secs(3));
        }
        s.nodes().for_each(|node| s.kill(node));
        s.nodes().for_each(|node| s.start(node));
        s.wait(secs(2));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        let is_gone = is_deleted(s, &object);
        s.expect(Promise::Recovery, is_gone, "a deleted stream's object is kept");
    });
}
