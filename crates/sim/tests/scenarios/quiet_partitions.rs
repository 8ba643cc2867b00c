//! Partitions that never fill are archived all the same: `journal/bugs/a-quiet-partition-was-never-archived.md`.

use tidelog_protocol::wire::{AdminRequest, AdminResponse, Request, Response};

use crate::object_store::archiving;
use crate::script::*;

fn after_20_s(scenario: Scenario) -> Scenario {
    scenario.with_nodes(|config| config.control.archive_after = secs(20))
}

#[track_caller]
fn expect_age(s: &mut Stage, seconds: std::ops::RangeInclusive<u64>) {
    let Ok(Ok(Response::Admin(AdminResponse::Status(status)))) = s.ask(Request::Admin(AdminRequest::Status))
    else {
        panic!("there is no status")
    };
    let age = status.store.unwrap().oldest_unarchived_record_seconds.unwrap();
    s.expect(Promise::Saved, seconds.contains(&age), format_args!("the oldest record is called {age} s old"));
}

#[test]
fn a_quiet_partition_is_archived_by_the_age_of_its_first_record() {
    after_20_s(archiving(3, 2)).play(|s| {
        s.wait(secs(30));
        expect_age(s, 0..=0);
        s.save(s.van_in(P1));
        s.wait(secs(15));
        expect_age(s, 15..=17);
        let is_archived = s.comes_true(secs(10), |world| world.map().is_archived(P1));
        s.expect(Promise::Saved, is_archived, "a restore would lack the record");
        s.wait(secs(45));
        expect_age(s, 0..=0);
        s.expect(Promise::Recovery, s.map().intents_begun() == 1, "an empty partition has rolled");
    });
}

#[test]
fn the_age_of_a_record_goes_on_rising_while_the_store_is_down() {
    after_20_s(archiving(3, 1)).play(|s| {
        s.save(Van(1));
        s.set_store(tidelog_sim::Service::DOWN);
        s.wait(secs(40));
        expect_age(s, 39..=45);
        s.set_store(tidelog_sim::Service::GOOD);
    });
}

#[test]
fn quiet_partitions_roll_one_a_second_and_a_new_leader_goes_on_with_them() {
    after_20_s(archiving(3, 30)).play(|s| {
        let stream = s.map().stream_named(STREAM).unwrap().id;
        let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
        open.iter().for_each(|id| _ = s.save(s.van_in(*id)));
        s.wait(secs(15));
        s.until("one rolls", |world| world.map().intents_begun() > 0);
        let before = s.map().intents_begun();
        s.wait(secs(10));
        let rolls = s.map().intents_begun() - before;
        s.expect(Promise::Recovery, (7..=10).contains(&rolls), format_args!("{rolls} rolls in 10 s"));
        let leader = s.leader(METADATA);
        s.kill(leader);
        s.start(leader);
        let are_archived = s.comes_true(secs(35), |world| open.iter().all(|id| world.map().is_archived(*id)));
        s.expect(Promise::Saved, are_archived, "an election has put the rest off");
    });
}

#[test]
fn a_quiet_partition_stays_open_without_a_store_or_with_a_longer_roll_age() {
    for scenario in [Scenario::of(3, 1), archiving(3, 1).with_stream(|it| it.roll_age = Some(secs(3600)))] {
        after_20_s(scenario).play(|s| {
            s.save(Van(1));
            s.wait(secs(40));
            s.expect(Promise::Recovery, s.map().intents_begun() == 0, "it has rolled");
        });
    }
}

/// A page would need thousands of partitions, and the map has room for about 400. Held ones cannot leave it at all.
#[test]
fn quiet_rolls_never_fill_the_map() {
    for are_held in [false, true] {
        let scenario = archiving(3, 8).with_nodes(|config| {
            config.control.memory_bytes = 4 << 20;
            (config.control.archive_after, config.control.page_partitions) = (secs(1), 4096);
            config.control.catalogue_every = secs(5);
        });
        let scenario = scenario.with_stream(|it| it.local_retention = secs(if are_held { 3600 } else { 1 }));
        scenario.variant(format!("held: {are_held}")).play(|s| {
            for n in 0..450 {
                s.send(Van(n % 32));
                s.wait(secs(1));
            }
            let (rolls, problem) = (s.map().intents_begun(), s.problem().unwrap());
            let is_right = match are_held {
                true => rolls < 330 && problem.as_ref().is_some_and(|it| it.contains("no longer roll")),
                false => rolls > 330 && problem.is_none(),
            };
            s.expect(
                Promise::Recovery,
                is_right,
                format_args!("{rolls} rolls, and the status says {problem:?}"),
            );
            s.create("another");
            if are_held {
                s.administer(tidelog_protocol::wire::AdminChange::DeleteStream(STREAM.into()));
            }
        });
    }
}
