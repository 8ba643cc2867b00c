//! A store has lost what the map names: `journal/bugs/an-emptied-store-was-not-filled-again.md`.

use tidelog_control::Attempt;
use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{AdminChange, Reshard};
use tidelog_tiering::Name;

use crate::object_store::{archiving, until_released};
use crate::other_stores::{expect_in_store, without_pages};
use crate::script::*;

fn empty_the_store(s: &mut Stage) {
    s.objects_in("").iter().for_each(|name| drop(s.replace_object(name, None)));
}

#[test]
fn a_store_that_is_emptied_during_an_upload_is_claimed_again() {
    without_pages(3, 1).play(|s| {
        s.save_everywhere();
        s.wait(secs(2));
        s.hold_store_requests("data/", secs(1));
        s.rolled(P1);
        s.until("an upload has begun", |world| world.map().upload(P1).is_some());
        empty_the_store(s);
        s.until("it has landed", |world| !world.objects_in("data/").is_empty());
        s.wait(secs(4));

        let foreign = Name::Data(P1, Attempt(s.map().last_attempt().0 + 1000)).to_string();
        s.replace_object(&foreign, Some(vec![0]));
        let is_refused = s.claim_store_again().is_err();
        s.expect(Promise::Saved, is_refused, "it has claimed a store with another's object");
        s.replace_object(&foreign, None);

        s.claim_store_again().unwrap();
        until_released(s, P1);
        expect_in_store(s, P1);
    });
}

#[test]
fn an_emptied_store_gets_back_more_objects_than_one_look_finds_missing() {
    refill_an_emptied_store(without_pages(3, 64), 40);
}

/// No other voter makes it look again, and the look in every twelfth round would come later than this.
#[test]
fn an_emptied_store_gets_them_all_back_from_one_node_too() {
    refill_an_emptied_store(without_pages(1, 64).bootstrapped_by(1).with_stream(|it| it.replicas = 1), 5);
}

fn refill_an_emptied_store(scenario: Scenario, within_seconds: u32) {
    let scenario = scenario.with_stream(|it| it.local_retention = secs(3600));
    scenario.variant("1,088 objects".into()).play(|s| {
        let stream = s.map().stream_named(STREAM).unwrap().id;
        s.save_everywhere();
        for _ in 0..17 {
            let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
            open.iter().for_each(|id| _ = s.change(AdminChange::Reshard(STREAM.into(), Reshard::Roll(*id))));
            s.until("all have rolled", |world| {
                world.map().open_partitions(stream).all(|it| !open.contains(&it.id))
            });
        }
        let is_archived = s.comes_true(secs(60), |world| world.map().all_held().count() == 17 * 64);
        s.expect(Promise::Scenario, is_archived, "they are not archived");
        s.wait(secs(3));
        empty_the_store(s);
        s.claim_store_again().unwrap();
        for _ in 0..within_seconds {
            if s.objects_in("data/").len() < 17 * 64 {
                s.wait(secs(1));
            }
        }
        let objects = s.objects_in("data/").len();
        s.expect(Promise::Saved, objects >= 17 * 64, format_args!("only {objects} are back"));
    });
}

/// Spoils the object or the page of the third partition, and sees that a restore lists its records.
fn restore_after(name: &str, spoil: impl Fn(&mut Stage, &str, &str)) {
    let scenario = archiving(3, 1).with_nodes(|config| config.control.page_partitions = 2);
    scenario.losing_records().variant(name.into()).play(|s| {
        let (mut open, mut starts) = (P1, Vec::new());
        for _ in 0..8 {
            let stream = s.map().stream_named(STREAM).unwrap().id;
            starts.extend(s.map().open_partitions(stream).map(|it| it.start));
            s.save_everywhere();
            open = s.rolled(open);
        }
        let third = PartitionId(3);
        s.until("it is in a page", |world| world.map().page_of(third).is_some());
        s.wait(secs(3));
        let is_its = |name: &String| matches!(Name::parse(name), Some(Name::Data(id, _)) if id == third);
        let object = s.objects_in("data/").into_iter().find(is_its).unwrap();
        let page = Name::Page(s.map().page_of(third).unwrap()).to_string();
        s.nodes().for_each(|node| s.cut_power(node));
        spoil(s, &object, &page);
        s.restore_beside_with(3, |world| _ = world.replace_object("none", None));
        let first = s.restored().unwrap().losses.iter().map(|it| it.from).min();
        s.expect(Promise::Saved, first == Some(starts[2]), format_args!("it lists losses from {first:?}"));
    });
}

#[test]
fn a_restore_lists_what_is_lost_of_the_history_in_pages() {
    restore_after("no object", |s, object, _| _ = s.replace_object(object, None));
    restore_after("a short object", |s, object, _| _ = s.replace_object(object, Some(vec![0])));
    restore_after("no page", |s, _, page| _ = s.replace_object(page, None));
}
