//! A restore is cut short or repeated, and still says all that is lost.

use std::collections::BTreeSet;

use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, Bootstrap, ObjectCheck, Request, Response, RestoreAs};
use tidelog_protocol::{ClusterId, Member, NodeId, Timestamp};
use tidelog_sim::Service;

use crate::object_store::archiving;
use crate::script::*;

fn lose_the_cluster(s: &mut Stage) {
    s.save_everywhere();
    s.nodes().for_each(|node| s.cut_power(node));
    s.restore_beside(3);
}

fn prepare(s: &mut Stage, bootstrap: Bootstrap) -> Option<Response> {
    s.claim_through(0, bootstrap, RestoreAs::Real).unwrap().ok()
}

/// The same nodes have the same cluster id, whether or not they are restored.
#[test]
fn an_empty_cluster_cannot_take_the_claim_of_a_restore() {
    archiving(3, 1).losing_records().play(|s| {
        lose_the_cluster(s);
        let empty = Bootstrap { restore_from: None, ..s.map().bootstrap().unwrap().clone() };
        let answer = prepare(s, empty);
        s.expect(Promise::Saved, answer.is_none(), "an empty cluster is given a store with history");
    });
}

#[test]
fn what_a_restore_lost_is_told_again_and_by_the_next_restore() {
    archiving(3, 1).losing_records().play(|s| {
        lose_the_cluster(s);
        let first = s.restored().unwrap().clone();
        s.wait(secs(2));
        let again = prepare(s, s.map().bootstrap().unwrap().clone());
        let is_same = again == Some(Response::PrepareStore(Some(first.clone())));
        s.expect(Promise::Saved, is_same, format_args!("a repeat is told {again:?}"));
        let second = prepare(s, Bootstrap { cluster: ClusterId(7), ..s.map().bootstrap().unwrap().clone() });
        let is_told =
            matches!(second, Some(Response::PrepareStore(Some(it))) if it.losses.contains(&first.losses[0]));
        s.expect(Promise::Saved, is_told, "the second restore leaves out what the first lost");
    });
}

/// A folder keeps only its last 256 boots.
#[test]
fn a_salvage_is_withdrawn_after_hundreds_of_failed_starts() {
    archiving(3, 1).losing_records().play(|s| {
        s.save_everywhere();
        s.nodes().for_each(|node| s.cut_power(node));
        for node in s.nodes() {
            s.salvage_and_keep(node).unwrap();
            (0..260).for_each(|_| s.fail_to_withdraw(node));
        }
        s.hold_store_requests("catalogue/", secs(60));
        s.nodes().for_each(|node| s.start(node));
        s.save_everywhere();
        s.nodes().for_each(|node| s.cut_power(node));
        s.set_store(Service::GOOD);
        s.restore_beside(3);
        s.review_restore(|_| false);
    });
}

#[test]
fn an_archived_object_that_is_gone_is_salvaged_or_listed_as_lost() {
    for is_salvaged in [false, true] {
        let scenario = archiving(3, 1).with_stream(|it| it.local_retention = secs(3600)).losing_records();
        scenario.variant(format!("salvaged: {is_salvaged}")).play(|s| {
            s.save_everywhere();
            s.rolled(P1);
            s.until("it is archived", |world| world.map().is_archived(P1));
            s.wait(secs(1));
            s.nodes().for_each(|node| s.cut_power(node));
            let name = s.object_of(P1).unwrap();
            s.replace_object(&name, None);
            if is_salvaged {
                s.salvage(0).unwrap();
                s.expect(Promise::Saved, s.objects_in("data/").contains(&name), "the salvage passes its file over");
                s.restore_beside(3);
                return s.review_restore(|id| id == P1);
            }
            s.start(0);
            let said = prepare(s, Bootstrap { cluster: ClusterId(7), restore_from: s.map().store_url().map(Into::into), ..s.map().bootstrap().unwrap().clone() });
            let is_told = matches!(said, Some(Response::PrepareStore(Some(it))) if it.losses.iter().any(|it| it.from == 0));
            s.expect(Promise::Saved, is_told, "the restore does not say that the object is gone");
        });
    }
}

/// One bit of the first partition's object is flipped, and `later` partitions follow it. The last cannot be read if `one_fails`.
fn expect_damage_to_be_listed(scenario: Scenario, later: usize, one_fails: bool) {
    scenario.with_stream(|it| it.local_retention = secs(3600)).losing_records().play(|s| {
        let (mut last, mut open) = (P1, P1);
        for _ in 0..=later {
            s.save(Van(1));
            (last, open) = (open, s.rolled(open));
        }
        s.wait(secs(4));
        s.nodes().for_each(|node| s.cut_power(node));
        let name = s.object_of(P1).unwrap();
        let mut bytes = s.replace_object(&name, None);
        bytes[40] ^= 1;
        s.replace_object(&name, Some(bytes));
        let failing = s.object_of(last).filter(|_| one_fails);
        s.fail_reads_of(failing);
        s.start(0);
        let (restore_from, old) = (s.map().store_url().map(Into::into), s.map().bootstrap().unwrap().clone());
        let said = prepare(s, Bootstrap { cluster: ClusterId(7), restore_from, ..old });
        let is_told =
            matches!(said, Some(Response::PrepareStore(Some(it))) if it.losses.iter().any(|it| it.from == 0));
        s.expect(Promise::Saved, is_told, "the restore does not list the damaged object");
        s.fail_reads_of(None);
    });
}

#[test]
fn a_restore_lists_a_recent_object_that_is_damaged() {
    expect_damage_to_be_listed(archiving(3, 1), 1, false);
}

#[test]
fn a_restore_lists_a_damaged_object_though_a_later_one_cannot_be_read() {
    let unpaged = archiving(3, 1)
        .with_nodes(|it| (it.control.page_partitions, it.tiering.chunk_bytes) = (1000, 1 << 20));
    expect_damage_to_be_listed(unpaged, 30, true);
}

#[test]
fn a_restored_cluster_lists_an_old_object_that_is_damaged_until_it_is_put_back() {
    archiving(3, 1).losing_records().play(|s| {
        s.save(Van(1));
        let mut open = s.rolled(P1);
        s.until("it is archived", |it| it.map().is_archived(P1));
        let name = s.object_of(P1).unwrap();
        for _ in 0..30 {
            s.save(Van(1));
            open = s.rolled(open);
        }
        s.wait(secs(4));
        s.nodes().for_each(|node| s.cut_power(node));
        let whole = s.copy_store()[&name].to_vec();
        let mut damaged = whole.clone();
        damaged[40] ^= 1;
        s.restore_beside_with(3, |new| _ = new.replace_object(&name, Some(damaged)));

        s.fail_reads_of(Some(name.clone()));
        let check = check_objects(s);
        s.expect(Promise::Saved, check.unread == 1, format_args!("it passes for read: {check:?}"));
        s.fail_reads_of(None);
        let check = check_objects(s);
        let is_listed = check.unread == 0 && check.losses.iter().map(|it| it.from).eq([0]);
        s.expect(Promise::Saved, is_listed, format_args!("it is not listed: {check:?}"));
        s.replace_object(&name, None);
        let is_still_listed = check_objects(s).losses == check.losses;
        s.expect(Promise::Saved, is_still_listed, "it is not listed once it has been moved away");
        s.replace_object(&name, Some(whole));
        let check = check_objects(s);
        s.expect(Promise::Saved, check.losses.is_empty() && check.whole >= 30, format_args!("{check:?}"));
    });
}

fn check_objects(s: &mut Stage) -> ObjectCheck {
    for retries in (0..600).map(|call| call == 0) {
        match s.ask(Request::CheckObjects { retries }).unwrap() {
            Ok(Response::CheckObjects(check)) if check.is_over => return check,
            _ => s.wait(ms(100)),
        }
    }
    panic!("the check does not end")
}

#[test]
fn a_restore_from_the_last_release_uses_no_offset_again() {
    crate::lost_tables::of_the_last_release("archived-and-written").play(|s| {
        let open = tidelog_protocol::PartitionId(s.cast[0] as u64);
        let start = |s: &Stage, id| match s.map().standing(id) {
            Standing::Open(partition) => partition.start,
            _ => unreachable!("it is open"),
        };
        let lost_from = start(s, open);
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let heir = s.map().open_partitions(stream).next().unwrap().id;
        s.expect(Promise::Checkpoints, start(s, heir) > lost_from + 1000, "offsets are used again");
    });
}

#[test]
fn a_restore_puts_no_two_replicas_on_one_machine() {
    archiving(3, 8).losing_records().play(|s| {
        s.save_everywhere();
        let machines = ["a:1", "a:2", "b:1", "b:2", "c:1"].into_iter().zip(1..);
        let voters =
            machines.map(|(address, id)| Member { id: NodeId(id), address: address.into() }).collect();
        let bootstrap = Bootstrap { voters, ..s.map().bootstrap().unwrap().clone() };
        let (map, _) = s.map().clone().restored(
            (&bootstrap, &[]),
            Default::default(),
            Timestamp(0),
            RestoreAs::Real.into(),
        );
        for heir in map.open_partitions(map.stream_named(STREAM).unwrap().id) {
            let machines = BTreeSet::from_iter(heir.replicas.iter().map(|it| it.0.div_ceil(2)));
            s.expect(
                Promise::Saved,
                machines.len() == 3,
                format_args!("p{} is on {:?}", heir.id, heir.replicas),
            );
        }
    });
}

/// There are more objects than one listing has, and the store lists them in no order.
#[test]
fn a_restore_finds_every_object_and_a_sweep_every_expired_one_in_a_long_listing() {
    archiving(3, 100).with_stream(|it| it.local_retention = secs(3600)).losing_records().play(|s| {
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
        open.iter().for_each(|id| _ = s.save(s.van_in(*id)));
        open.iter().for_each(|id| _ = s.rolled(*id));
        let are_found = s.comes_true(secs(30), |world| open.iter().all(|id| world.map().is_archived(*id)));
        s.expect(Promise::Saved, are_found, "some uploads are never found");
        s.wait(secs(1));
        lose_the_cluster(s);
        let false_losses = s.restored().unwrap().losses.iter().filter(|it| it.from == 0).count();
        s.expect(Promise::Saved, false_losses == 0, format_args!("{false_losses} objects are called lost"));
        s.administer(AdminChange::DeleteStream(STREAM.into()));
        s.until("all are swept", |world| world.objects_in("data/").is_empty());
    });
}

/// A restore that is dated ahead has no clock to go by, and two from one catalogue would jump to the same offsets.
#[test]
fn a_leaders_fast_clock_dates_no_catalogue() {
    archiving(3, 1).losing_records().play(|s| {
        let made_at = s.map().stream_named(STREAM).unwrap().created_at;
        let leader = s.leader(METADATA);
        s.skew_clock(Host::Node(leader), 86_400_000);
        s.wait(secs(10));
        s.rolled(P1);
        s.until("it is archived", |it| it.map().is_archived(P1));
        s.assume(s.leader_of(METADATA) == Some(leader));
        s.nodes().for_each(|node| s.cut_power(node));
        s.restore_beside(3);
        let age = s.restored().unwrap().catalogued_at - made_at;
        s.expect(
            Promise::Checkpoints,
            age < secs(3600),
            format_args!("it is dated {age:?} after its stream"),
        );
    });
}
