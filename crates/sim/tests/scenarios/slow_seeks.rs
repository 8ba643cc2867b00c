//! Searches and reads through a slot whose history is in the object store.

use tidelog_sim::{Conditions, Sending};

use crate::lost_tables::restore;
use crate::object_store::{archiving, until_released};
use crate::script::*;
use crate::topics::LOSSY;

/// `journal/bugs/a-reader-of-the-store-waited-for-its-own-run.md`.
#[test]
#[should_panic(expected = "the consumer rests")]
fn known_issue_a_consumer_of_tiny_pages_on_a_narrow_link_rests_at_a_jump() {
    let scenario = archiving(3, 1).with_slots(8).with_nodes(|it| it.tiering.page_bytes = 63);
    scenario.losing_records().play(|s| {
        s.add_idempotent_producer(Sending { pause: ms(1), loss: 0.0, ..LOSSY });
        s.wait(secs(1));
        s.finish_topic_clients().unwrap();
        s.rolled(P1);
        until_released(s, P1);
        restore(s);
        let since = s.now();
        s.add_idempotent_producer(Sending { loss: 0.0, ..LOSSY });
        s.until("every slot has a record after the jump", |it| it.has_every_slot_saved(since));
        s.finish_topic_clients().unwrap();
        s.set_conditions(Conditions { jitter: ms(10), window_bytes: 1024, ..Conditions::FAIR });
        let Host::TopicClient(consumer) = s.add_slot_consumer(1 << 20, false) else { unreachable!() };
        let mut longest = ms(0);
        loop {
            let (since, read) = (s.now(), s.records_read_by(consumer));
            if !s.comes_true(secs(30), |it| it.records_read_by(consumer) > read) {
                break;
            }
            longest = longest.max(if read > 0 { s.now() - since } else { ms(0) });
        }
        s.finish_topic_clients().unwrap();
        s.expect(Promise::Recovery, longest < secs(1), format_args!("the consumer rests for {longest:?}"));
    });
}

#[test]
fn a_consumer_reads_the_store_in_time_on_a_narrow_link() {
    read_the_store_in_pages_of(128 << 10);
}

/// `journal/bugs/a-reader-of-the-store-waited-for-its-own-run.md`.
#[test]
#[should_panic(expected = "the consumer has read only")]
fn known_issue_a_consumer_of_tiny_pages_on_a_narrow_link_is_slow() {
    read_the_store_in_pages_of(35);
}

/// It has 30 s for about 75,000 records, through a window of 1 KiB.
fn read_the_store_in_pages_of(page_bytes: usize) {
    let scenario = archiving(3, 1).with_slots(2).with_nodes(|it| it.tiering.page_bytes = page_bytes);
    scenario.on_seeds(1).play(|s| {
        s.add_idempotent_producer(Sending { pause: ms(1), loss: 0.0, ..LOSSY });
        s.wait(secs(3));
        s.finish_topic_clients().unwrap();
        s.rolled(P1);
        until_released(s, P1);
        s.set_conditions(Conditions {
            latency: ms(7),
            jitter: ms(10),
            window_bytes: 1024,
            ..Conditions::FAIR
        });
        let Host::TopicClient(consumer) = s.add_slot_consumer(1 << 20, false) else { unreachable!() };
        s.wait(secs(30));
        let in_time = s.records_read_by(consumer);
        s.finish_topic_clients().unwrap();
        let all = s.records_read_by(consumer);
        s.expect(Promise::Scenario, all > 50_000, "too few records were written");
        s.expect(
            Promise::Recovery,
            in_time == all,
            format_args!("the consumer has read only {in_time} of {all}"),
        );
    });
}
