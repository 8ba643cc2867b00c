//! Programs on the real gateways, whose requests are held up until they have been given up.

use std::time::Duration;

use tidelog_protocol::{PartitionId, StreamSettings};
use tidelog_sim::{Habits, INVOICES, Library, Program, READINGS};

use crate::script::*;

/// `journal/bugs/a-late-first-start-fenced-its-retry.md`.
#[test]
fn a_late_first_start_of_a_new_id_does_not_fence_its_retry() {
    Scenario::of(3, 1).with_gateways().on_seeds(6).play(|s| {
        for topic in [READINGS, INVOICES] {
            s.create_app_topic(topic, (1, 1), StreamSettings::default()).unwrap();
        }
        // Both tries are then under way at once.
        s.slow_all_disks(ms(80));
        for job in 0..24 {
            let program = Program::Transactor { id: format!("job-{job}").leak(), timeout: secs(600) };
            s.add_app(program, Habits { mishaps: 0.3, ..Habits::STEADY });
        }
        s.wait(secs(3));
        s.calm();
        let settled = s.settle_apps(Habits::STEADY);
        settled.unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
    });
}

/// Jobs that keep their epoch at an abort, and take numbers back. Gives the one partition that they write to.
fn start_jobs_that_take_numbers_back(s: &mut Stage, timeout: Duration) -> PartitionId {
    for topic in [READINGS, INVOICES] {
        s.create_app_topic(topic, (6, 1), StreamSettings::default()).unwrap();
    }
    for job in 0..12 {
        let program = Program::Transactor { id: format!("job-{job}").leak(), timeout: secs(600) };
        s.add_app(program, Habits { library: Library::ALL[1], timeout, ..Habits::STEADY });
    }
    let topic = s.map().stream_named(INVOICES).unwrap().id;
    s.map().open_partitions(topic).next().unwrap().id
}

/// `journal/bugs/an-aborted-batch-was-stored-again.md`.
#[test]
fn a_copy_of_an_aborted_batch_that_the_cluster_has_held_is_not_stored_again() {
    let scenario = Scenario::of(3, 1).with_gateways().on_seeds(3);
    scenario.reaches("a batch was confirmed to follow an abort").play(|s| {
        let partition = start_jobs_that_take_numbers_back(s, secs(30));
        let copies = s.copy(requests(partition));
        for _ in 0..20 {
            s.wait(ms(300));
            s.deliver(copies);
        }
        s.lift(copies);
        s.calm();
        let settled = s.settle_apps(Habits::STEADY);
        settled.unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
    });
}

#[test]
fn a_batch_that_the_cluster_has_held_until_its_abort_stays_out_of_the_next_transaction() {
    Scenario::of(3, 1).with_gateways().on_seeds(3).play(|s| {
        let partition = start_jobs_that_take_numbers_back(s, secs(1));
        for _ in 0..4 {
            s.wait(secs(1));
            let held = s.hold(clients_requests(partition));
            s.wait(ms(3800));
            s.lift(held);
            s.deliver(held);
        }
        s.calm();
        let settled = s.settle_apps(Habits::STEADY);
        settled.unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
    });
}

#[test]
fn native_kafka_and_kinesis_readers_get_the_same_records_from_every_offset() {
    Scenario::of(3, 1).with_gateways().on_seeds(6).reaches("sim: all readers were compared").play_on_threads(
        |s| {
            s.create_app_topic(READINGS, (1, 1), StreamSettings::default()).unwrap();
            s.create_app_topic(INVOICES, (3, 2), StreamSettings::default()).unwrap();
            for id in ["one", "another", "a third"] {
                s.add_app(Program::Transactor { id, timeout: secs(600) }, Habits::STEADY);
            }
            s.add_app(Program::Comparer, Habits::STEADY);
            s.wait(secs(2));
            let compared = s.compare_readers();
            compared.unwrap_or_else(|it| s.expect(it.promise, false, it.detail));
        },
    );
}
