//! Kafka's consumers and groups' members stop at a missing page of the map. The checks see that none skips a record.

use tidelog_protocol::PartitionId;
use tidelog_protocol::wire::{AdminRequest, AdminResponse, Refusal, Request, Response};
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

/// These are the requests of Kinesis's `ListShards`. It must never go on past the page.
#[test]
fn the_shards_before_a_missing_page_are_listed() {
    in_small_pages(2).play(|s| {
        lose_a_page(s, 1, Stage::save_everywhere);
        let described =
            s.ask(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true }));
        let Ok(Ok(Response::Admin(AdminResponse::Description(it)))) = described else {
            panic!("{described:?}")
        };
        let newest = it.left_out.expect("it has pages");
        let answer = s.ask(Request::LeftOut { stream: STREAM.into(), newest, after: PartitionId(0) });
        let fails = matches!(&answer, Ok(Err(Refusal::Invalid(why))) if why.contains("missing or damaged"));
        s.expect(Promise::Recovery, !fails, "no shard is listed");

        let Ok(Ok(Response::LeftOut(listed))) = answer else { panic!("{answer:?}") };
        let ids = Vec::from_iter(listed.iter().map(|it| it.partition.id.0));
        s.expect(
            Promise::Saved,
            ids.iter().copied().eq(1..=ids.len() as u64),
            format_args!("it lists {ids:?}"),
        );
        let answer =
            s.ask(Request::LeftOut { stream: STREAM.into(), newest, after: PartitionId(ids.len() as u64) });
        let fails = matches!(&answer, Ok(Err(refusal)) if refusal.is_of_a_bad_page());
        s.expect(Promise::Saved, fails, format_args!("it goes on with {answer:?}"));
    });
}

/// Kinesis asks so for a shard's children.
#[test]
fn whoever_asks_for_children_that_are_in_a_missing_page_is_told_so() {
    in_small_pages(2).play(|s| {
        let (name, _) = lose_a_page(s, 1, Stage::save_everywhere);
        let (began_at, mut is_named) = (s.now(), false);
        // Those are the first page.
        for id in (1..=3).map(PartitionId) {
            match s.ask(Request::End(id)) {
                Ok(answer) => {
                    is_named |=
                        answer.is_err_and(|it| it.is_of_a_bad_page() && it.to_string().contains(&name))
                }
                Err(violation) => s.expect(Promise::Recovery, false, violation),
            }
        }
        s.expect(
            Promise::Recovery,
            is_named && s.now() - began_at < secs(5),
            "the page is not named in time",
        );
    });
}
