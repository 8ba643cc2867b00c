//! Samples of this build's cluster version, which every later build must open. `RECORD=1` writes them anew.
//!
//! Their scripts are those of the older versions' samples, so that the tests of [migration](crate::migration) can use them too.

use std::cell::RefCell;

use tidelog_protocol::wire::AdminChange;
use tidelog_protocol::wire::kafka_transaction::{Action, Participants, Producer};
use tidelog_protocol::{Outcome, StreamSettings, Versions};
use tidelog_sim::SavedCluster;

use crate::heirs::numbered;
use crate::lost_tables::{VANS, without_pages};
use crate::migration::expect_the_long_lived_vans;
use crate::object_store::archiving;
use crate::script::*;
use crate::transactions::stamp;

/// The sample's whole name. The script returns its cast.
fn recorded(name: &str, scenario: Scenario, runs: usize, script: fn(&mut Stage) -> Vec<u64>) -> String {
    let name = format!("{name}-{}", Versions::OF_THIS_BUILD.newest);
    if std::env::var_os("RECORD").is_some() {
        let saved = RefCell::new(Vec::new());
        scenario.losing_records().on_seeds(runs).play(|s| {
            let cast = script(s);
            saved.borrow_mut().push(s.save_cluster(cast));
        });
        SavedCluster::write(&name, &saved.into_inner());
    }
    name
}

#[track_caller]
fn start_all(s: &mut Stage) {
    s.nodes().for_each(|node| s.start(node));
    s.until_healthy();
}

#[test]
fn the_sample_of_a_new_cluster_opens_whole_and_rolls_nothing() {
    let name = recorded("written", Scenario::of(3, 2), 1, |s| {
        s.save_everywhere();
        Vec::new()
    });
    Scenario::of(0, 0).on_sample(name).play(|s| {
        start_all(s);
        let partitions = [P1, P2].map(|id| s.van_in(id)).map(|van| s.save(van));
        s.expect(Promise::Agreement, partitions == [P1, P2], "it has migrated");
    });
}

#[test]
fn the_sample_of_an_unfinished_split_opens_whole() {
    let name = recorded("mid-split", Scenario::of(4, 2), 2, |s| {
        s.create_topic("topic", (8, 2), StreamSettings::default()).unwrap();
        s.add_native_producer(ms(20));
        s.start_traffic();
        s.wait(ms(300));
        let split = s.split(P1);
        s.reach(&split, Step::Sealing);
        Vec::new()
    });
    Scenario::of(0, 0).on_sample(name).play(|s| {
        s.start_traffic();
        start_all(s);
        s.save_everywhere();
    });
}

/// The nodes were restarted one at a time, so each replays from another point.
#[test]
fn the_sample_of_a_long_life_opens_whole() {
    let scenario = without_pages(archiving(3, 2)).with_nodes(|it| it.tuning.snapshot_after_bytes = 1);
    let name = recorded("long-lived", scenario, 1, |s| {
        let mut open = P1;
        for round in 0..6 {
            (0..VANS).for_each(|van| _ = s.save(numbered(van, round)));
            s.create_topic(&format!("gone-{round}"), (2, 1), StreamSettings::default()).unwrap();
            s.administer(AdminChange::DeleteStream(format!("gone-{round}")));
            open = s.rolled(open);
            s.stop(round as usize % 3);
            s.start(round as usize % 3);
            s.until_healthy();
        }
        s.create_topic("topic", (8, 2), StreamSettings::default()).unwrap();
        s.save_everywhere();
        s.wait(secs(2));
        Vec::new()
    });
    without_pages(archiving(0, 0)).on_sample(name).play(|s| {
        start_all(s);
        expect_the_long_lived_vans(s);
    });
}

/// Its cast is the replicas of its partition, of which at most one is a voter.
#[test]
fn the_sample_whose_voters_are_lost_is_salvaged_whole() {
    let name = recorded("two-voters-doomed", archiving(5, 1), 1, |s| {
        let [first, second, _] = s.members(METADATA);
        let id = crate::late_nodes::roll_until(s, P1, |on| on.iter().all(|it| ![first, second].contains(it)));
        let left: [_; 3] = s.members(id);
        s.write_through(left[0]);
        s.save(Van(1));
        s.wait(secs(2));
        left.map(|node| node as u64).into()
    });
    archiving(0, 0).on_sample(name).losing_records().play(|s| {
        s.cast.clone().into_iter().for_each(|node| s.salvage(node).unwrap());
        s.restore_beside(3);
        s.review_restore(|_| true);
    });
}

/// Its cast is the producer's id and epoch.
#[test]
fn the_sample_of_an_open_transaction_lets_it_commit() {
    let name = recorded("open-transaction", Scenario::of(3, 1), 1, |s| {
        s.transactions_topic((2, 1));
        let topic = s.map().stream_named(World::TRANSACTIONS).unwrap().id;
        let topics = [(topic, (World::TRANSACTIONS.into(), [0].into()))].into();
        let (slots, producer) = (Participants { topics, groups: [].into() }, s.start_producer("sink", 1, 0));
        s.transact("sink", Action::Add(stamp(2), producer, slots)).unwrap();
        vec![producer.id, producer.epoch.into()]
    });
    Scenario::of(0, 0).on_sample(name).play(|s| {
        start_all(s);
        let producer = Producer { id: s.cast[0] as u64, epoch: s.cast[1] as u16 };
        let answer = s.transact("sink", Action::End(stamp(3), producer, Outcome::Committed));
        s.expect(Promise::Saved, answer.is_ok(), format_args!("{answer:?}"));
    });
}
