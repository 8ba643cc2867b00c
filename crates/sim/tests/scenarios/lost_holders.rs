//! An archived partition's holders are down, so its object answers for it. That object may be anything.

use std::cell::RefCell;

use tidelog_client::Error;
use tidelog_protocol::HashRange;
use tidelog_sim::Progress;

use crate::object_store::{archiving, until_released};
use crate::script::*;

fn held_by_one() -> Scenario {
    let scenario = archiving(4, 1).with_stream(|it| (it.replicas, it.local_retention) = (1, secs(3600)));
    scenario.with_nodes(|config| config.control.recopy_after = secs(600))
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
    let read_without = |s: &mut Stage, holder| {
        s.kill(holder);
        let reader = s.read(ReaderOptions::default());
        s.delivered(reader, s.first_write());
        s.start(holder);
    };
    held_by_one().play(|s| {
        s.save(Van(1));
        let holder = archive(s);
        read_without(s, holder);
    });
    held_by_one().on_sample("archived-on-one-holder-2").play(|s| {
        crate::migration::migrate(s);
        read_without(s, s.cast[0]);
    });
}

#[test]
fn a_reader_waits_for_the_holder_if_the_object_is_missing() {
    held_by_one().play(|s| {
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
    let foreign = another_clusters(held_by_one(), |s| {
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
    (0..=10).for_each(|tenths| ask_a_spoilt_object(&format!("flip {tenths}"), flip(tenths)));
    ask_a_spoilt_object("good", |good| Some(good.to_vec()));
    ask_a_spoilt_object("missing", |_| None);
    ask_a_spoilt_object("cut short", |good| Some(good[..good.len() / 2].to_vec()));
    ask_a_spoilt_object("foreign", |_| Some(foreign.clone()));
}

fn ask_a_spoilt_object(how: &str, spoil: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    held_by_one().variant(how.into()).play(|s| {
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
    overwrite_after_the_footer_was_read(false);
}

/// Its footer has no summary that would show the index to be another's.
#[test]
fn an_unpacked_object_is_overwritten_by_another_clusters_after_its_footer_was_read() {
    overwrite_after_the_footer_was_read(true);
}

fn overwrite_after_the_footer_was_read(is_old: bool) {
    let scenario = |sample: &str| {
        let scenario = archiving(3, 2).with_nodes(|it| it.control.page_partitions = 100);
        if is_old { scenario.on_sample(sample) } else { scenario }
    };
    let fill = |s: &mut Stage, order: [_; 2]| {
        if is_old {
            crate::migration::migrate(s);
            return Van(s.cast[0] as u32);
        }
        for id in order {
            (0..2).for_each(|_| _ = s.save(Reading { padding_bytes: 100, ..s.van_in(id).into() }));
        }
        let van = s.van_in(P1);
        s.rolled(P1);
        until_released(s, P1);
        van
    };
    let foreign = another_clusters(scenario("two-filled-backwards-2"), |s| _ = fill(s, [P2, P1]));
    for is_narrow in [false, true] {
        scenario("two-filled-2").variant(format!("narrow: {is_narrow}")).play(|s| {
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
