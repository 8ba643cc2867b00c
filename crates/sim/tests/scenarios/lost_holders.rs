//! An archived partition's holders are down, so its object answers for it. That object may be anything.

use std::cell::RefCell;

use tidelog_client::Error;
use tidelog_protocol::{HashRange, Versions};
use tidelog_sim::Progress;

use crate::object_store::{archiving, until_released};
use crate::script::*;

const BUILDS: [Versions; 2] = [Versions::OF_THIS_BUILD, Versions::OF_THE_LAST_RELEASE];

fn held_by_one(build: Versions) -> Scenario {
    let scenario = archiving(4, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600)));
    scenario.with_nodes(|config| (config.control.recopy_after, config.storage.versions) = (secs(600), build))
}

/// Gives the stream three replicas, which seals `P1`. Its one holder is returned.
fn archive(s: &mut Stage) -> usize {
    let [holder] = s.members(P1);
    let mut settings = s.map().stream_named(STREAM).unwrap().settings.clone();
    settings.replicas = 3;
    s.administer(tidelog_protocol::wire::AdminChange::ConfigureStream(STREAM.into(), settings));
    s.until("it is archived", |world| world.map().is_archived(P1));
    holder
}

/// The object of `P1` in another cluster, which has run this script.
fn another_clusters(scenario: Scenario, script: impl Fn(&mut Stage)) -> Vec<u8> {
    let object = RefCell::default();
    scenario.on_seeds(1).play(|s| {
        script(s);
        let name = s.object_of(P1).unwrap();
        let bytes = s.replace_object(&name, None);
        s.replace_object(&name, Some(bytes.clone()));
        object.replace(bytes);
    });
    object.into_inner()
}

#[test]
fn a_reader_does_not_wait_for_the_dead_holder_of_an_archived_partition() {
    for build in BUILDS {
        held_by_one(build).play(|s| {
            let write = s.send(Van(1));
            s.saved(write);
            let holder = archive(s);
            s.kill(holder);
            let reader = s.read(ReaderOptions::default());
            s.delivered(reader, write);
            s.start(holder);
        });
    }
}

#[test]
fn a_reader_waits_for_the_holder_if_the_object_is_missing() {
    held_by_one(Versions::OF_THIS_BUILD).play(|s| {
        let write = s.send(Van(1));
        s.saved(write);
        let (holder, name) = (archive(s), s.object_of(P1).unwrap());
        s.kill(holder);
        let good = s.replace_object(&name, None);
        let reader = s.read(ReaderOptions::default());
        s.wait(secs(10));
        s.start(holder);
        s.delivered(reader, write);
        s.replace_object(&name, Some(good));
    });
}

#[test]
fn no_object_gives_a_producer_in_doubt_a_wrong_count() {
    for build in BUILDS {
        let foreign = another_clusters(held_by_one(build), |s| {
            (0..2).for_each(|_| _ = s.save(Van(2)));
            archive(s);
        });
        let flip = |tenths: usize| {
            move |good: &[u8]| {
                let mut bad = good.to_vec();
                bad[(good.len() - 1) * tenths / 10] ^= 1;
                Some(bad)
            }
        };
        (0..=10).for_each(|tenths| ask_a_spoilt_object(build, &format!("flip {tenths}"), flip(tenths)));
        ask_a_spoilt_object(build, "good", |good| Some(good.to_vec()));
        ask_a_spoilt_object(build, "missing", |_| None);
        ask_a_spoilt_object(build, "cut short", |good| Some(good[..good.len() / 2].to_vec()));
        ask_a_spoilt_object(build, "foreign", |_| Some(foreign.clone()));
    }
}

fn ask_a_spoilt_object(build: Versions, how: &str, spoil: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    held_by_one(build).variant(format!("{build}, {how}")).play(|s| {
        s.save(Van(1));
        let (gateway, nodes) = ([s.gateway()], s.nodes().map(Host::Node).collect::<Vec<_>>());
        s.cut_one_way(&nodes, &gateway);
        let stored = s.send(Van(1));
        s.wait(ms(100));
        s.cut(&nodes, &gateway);
        let lost = s.send(Van(1));
        let (holder, name) = (archive(s), s.object_of(P1).unwrap());
        s.kill(holder);
        let good = s.replace_object(&name, None);
        s.replace_object(&name, spoil(&good));
        s.reconnect_all();
        let are_answered = s.comes_true(secs(5), |world| world.unanswered().next().is_none());
        s.expect(Promise::Majority, are_answered || how != "good", "its writes wait for the holder");
        s.start(holder);
        let places = (s.saved(stored), s.saved(lost));
        s.expect(Promise::Saved, places.0 == P1 && places.1 != P1, format_args!("they are in {places:?}"));
        s.replace_object(&name, Some(good));
    });
}

/// Only the footer says whose an object is, and the nodes have that in memory.
#[test]
fn an_object_is_overwritten_by_another_clusters_after_its_footer_was_read() {
    overwrite_after_the_footer_was_read(Versions::OF_THIS_BUILD);
}

/// Its footer has no summary that would show the index to be another's.
#[test]
fn an_unpacked_object_is_overwritten_by_another_clusters_after_its_footer_was_read() {
    overwrite_after_the_footer_was_read(Versions::OF_THE_LAST_RELEASE);
}

fn overwrite_after_the_footer_was_read(build: Versions) {
    let scenario =
        || archiving(3, 2).with_nodes(|it| (it.control.page_partitions, it.storage.versions) = (100, build));
    let fill = |s: &mut Stage, order: [_; 2]| {
        for id in order {
            (0..2).for_each(|_| _ = s.save(Reading { padding_bytes: 100, ..s.van_in(id).into() }));
        }
        let van = s.van_in(P1);
        s.rolled(P1);
        until_released(s, P1);
        van
    };
    let foreign = another_clusters(scenario(), |s| _ = fill(s, [P2, P1]));
    for is_narrow in [false, true] {
        scenario().variant(format!("narrow: {is_narrow}")).play(|s| {
            let (van, name) = (fill(s, [P1, P2]), s.object_of(P1).unwrap());
            let range = HashRange::only(s.range_of(P1).first());
            let first = s.read(ReaderOptions { range, until_end: true, ..Default::default() });
            s.stopped(first);

            let good = s.replace_object(&name, Some(foreign.clone()));
            let range = if is_narrow { HashRange::only(van.hash()) } else { s.range_of(P1) };
            let second = s.read(ReaderOptions { range, ..Default::default() });
            let (stopped, error) =
                (s.stopped(second), Error::BadObject { partition: P1, object: name.clone() });
            s.expect(Promise::Saved, stopped == Progress::Failed(error), format_args!("{stopped:?}"));
            s.replace_object(&name, Some(good));
            s.until_healthy();
        });
    }
}
