//! Kafka's consumers and groups' members stop at a missing page of the map. The checks see that none skips a record.

use tidelog_sim::Sending;

use crate::object_store::archiving;
use crate::script::*;
use crate::topics::LOSSY;

fn in_small_pages(partitions: u32) -> Scenario {
    archiving(3, partitions).with_nodes(|config| config.control.page_partitions = 3).losing_records()
}

/// Makes many pages of splits, merges and rolls, and takes one away. Gives its name and bytes.
fn lose_a_page(s: &mut Stage, place: usize, write: impl Fn(&mut Stage)) -> (String, Vec<u8>) {
    let stream = s.map().stream_named(STREAM).unwrap().id;
    for turn in 0..24 {
        write(s);
        let open = Vec::from_iter(s.map().open_partitions(stream).map(|it| it.id));
        let at = (turn * 7 + place) % open.len();
        let reshard = match open.get(at + 1) {
            Some(next) if turn % 2 == 0 => s.merge(open[at], *next),
            _ if open.len() == 1 => s.split(open[at]),
            _ => s.roll(open[at]),
        };
        s.succeeds(&reshard);
    }
    s.until("there are pages", |world| world.map().pages().count() > 6);
    let name = tidelog_tiering::Name::Page(s.map().pages().nth(place).unwrap()).to_string();
    let bytes = s.replace_object(&name, None);
    // No node has the page in memory.
    s.nodes().for_each(|node| s.kill(node));
    s.nodes().for_each(|node| s.start(node));
    s.wait(secs(3));
    (name, bytes)
}

#[test]
fn a_kafka_consumer_skips_nothing_at_a_missing_page() {
    for place in 0..6 {
        in_small_pages(2).with_slots(4).variant(format!("page {place}")).play(|s| {
            s.add_idempotent_producer(Sending { loss: 0.0, pause: ms(100), ..LOSSY });
            let (name, bytes) = lose_a_page(s, place, Stage::save_in_every_slot);
            for is_restless in [false, true, true, true] {
                s.add_slot_consumer(64 << 10, is_restless);
            }
            s.wait(secs(10));
            let has_read = s.records_read_by(1) > 0;
            s.expect(Promise::Saved, has_read == (place > 0), format_args!("it has read some: {has_read}"));
            s.replace_object(&name, Some(bytes));
            s.add_slot_consumer(64 << 10, false);
            s.settle_slots();
        });
    }
}

#[test]
fn a_group_skips_nothing_at_a_missing_page() {
    for place in 0..6 {
        in_small_pages(2).variant(format!("page {place}")).play(|s| {
            let (name, bytes) = lose_a_page(s, place, Stage::save_everywhere);
            let workers = [(); 2].map(|()| s.add_worker(STREAM, Default::default()));
            s.wait(secs(10));
            s.replace_object(&name, Some(bytes));
            workers.into_iter().for_each(|worker| s.restart_worker(worker));
        });
    }
}
