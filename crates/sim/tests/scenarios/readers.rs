//! Readers meet seals, empty parents, stale leaders and retention.

use tidelog_client::Error;
use tidelog_control::Standing;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Request};
use tidelog_protocol::{Checkpoint, wire};
use tidelog_sim::Progress;

use crate::script::*;

pub fn origin(s: &Stage) -> Checkpoint {
    Checkpoint::origin(
        s.map().stream_named(STREAM).map(|stream| stream.id).unwrap_or_default(),
        HashRange::ALL,
    )
}

pub fn from(checkpoint: Checkpoint) -> ReaderOptions {
    ReaderOptions { start: Start::Checkpoint(checkpoint), ..ReaderOptions::default() }
}

#[test]
fn a_frozen_parent_is_asked_for_the_end_while_its_child_takes_writes() {
    Scenario::of(5, 2).play(|s| {
        s.assume_apart(P1, P2);
        s.assume_apart(P1, METADATA);
        let ([left, right], participant) = ([P1, P2].map(|parent| s.van_in(parent)), s.leader(P2));
        let news = s.hold(signals!(Decided).or(outcomes()));
        let merge = s.merge(P1, P2);
        s.reach(&merge, Step::Opened);
        s.save(left);
        s.save(right);

        let range = s.range_of(P2);
        let consumer = s.read_to_end_through(participant, range);
        s.wait(ms(500));
        s.lift(news);
        s.stopped(consumer);
    });
}

#[test]
fn a_deposed_leader_is_asked_for_the_end() {
    Scenario::of(3, 1).play(|s| {
        let old = s.leader(P1);
        s.isolate(old);
        s.pause(Host::Node(old));
        s.save(Van(1));
        s.resume(Host::Node(old));
        let consumer = s.read_to_end_through(old, HashRange::ALL);
        s.wait(ms(500));
        s.reconnect_all();
        s.stopped(consumer);
    });
}

#[test]
fn an_empty_parent_stands_between_a_slow_grandparent_and_its_child() {
    Scenario::of(7, 1).play(|s| {
        let holders = s.members::<3>(P1).map(Host::Node);
        s.save(Van(1));
        let empty = s.rolled(P1);
        let grandchild = s.rolled(empty);
        let last = s.send(Van(1));
        s.saved(last);
        let leader = s.leader(grandchild);
        s.assume(!holders.contains(&Host::Node(leader)));

        let consumer = s.read(ReaderOptions::default());
        s.cut(&[Host::Consumer(consumer)], &holders);
        s.wait(secs(4));
        s.reconnect_all();
        s.delivered(consumer, last);
    });
}

#[test]
fn a_reader_resumes_with_two_offsets_in_one_merged_child() {
    Scenario::of(3, 2).play(|s| {
        let ([left, right], ahead) = ([P1, P2].map(|parent| s.van_in(parent)), s.range_of(P1));
        s.save(right);
        let merge = s.merge(P1, P2);
        s.succeeds(&merge);
        for van in [left, right, left, right] {
            s.save(van);
        }

        // As if a reader of the left half had got well ahead, and then handed it over.
        let mut checkpoint = origin(s);
        checkpoint.next.raise(ahead, 7);
        let consumer = s.read(from(checkpoint));
        for van in [right, left, left, right] {
            let write = s.send(van);
            s.saved(write);
            s.wait(ms(20));
            s.resume_from_checkpoint(consumer);
        }
    });
}

#[test]
fn retention_deletes_what_a_checkpoint_still_needs() {
    Scenario::of(3, 1).with_stream(|stream| stream.retention.age = Some(secs(2))).play(|s| {
        s.save(Van(1));
        s.until("p1 expires", |world| world.map().standing(P1) == Standing::Gone);
        s.wait(ms(100));
        s.save(Van(1));
        let checkpoint = origin(s);
        let consumer = s.read(from(checkpoint));
        let end = s.stopped(consumer);
        let is_told = matches!(end, Progress::Failed(Error::Expired { .. }));
        s.expect(Promise::Checkpoints, is_told, format_args!("the reader ended with {end:?}"));
    });
}

#[test]
fn a_reader_has_seen_records_that_a_forced_seal_gives_up() {
    Scenario::of(7, 1).losing_records().play(|s| {
        let ([a, b, c], voters) = (s.members(P1), s.members::<3>(METADATA));
        s.assume(!voters.contains(&a) || !voters.contains(&b));
        s.hold(appends(P1).to(c));
        let (consumer, given_up) = (s.read(ReaderOptions::default()), s.send(Van(1)));
        s.delivered(consumer, given_up);
        [a, b].into_iter().for_each(|node| s.cut_power(node));
        s.wait(secs(14));

        s.administer(AdminChange::ForceSeal(STREAM.into(), P1));
        // A producer with the old route may be unable to tell what became of a write, but only of its first.
        let first = s.send(Van(1));
        match s.answer_to(first) {
            Answer::Saved(..) => s.delivered(consumer, first),
            answer => s.expect(Promise::Saved, matches!(answer, Answer::Unknown(_)), "it is refused"),
        }
        let second = s.send(Van(1));
        s.saved(second);
        s.delivered(consumer, second);
        // A new producer has no such excuse.
        s.write_through(c);
        let third = s.send(Van(1));
        s.saved(third);
        s.delivered(consumer, third);
    });
}

#[test]
fn a_checkpoint_is_taken_at_a_seal_or_just_before_one() {
    Scenario::of(3, 1).play(|s| {
        let [at_the_seal, while_open] = [(); 2].map(|()| s.read(ReaderOptions::default()));
        let first = s.send(Van(1));
        s.delivered(while_open, first);
        s.pause(Host::Consumer(while_open));
        let last = s.send(Van(1));
        s.delivered(at_the_seal, last);
        s.pause(Host::Consumer(at_the_seal));

        let split = s.split(P1);
        s.succeeds(&split);
        s.finalized(P1);
        let next = s.send(Van(1));
        for consumer in [at_the_seal, while_open] {
            s.resume_from_checkpoint(consumer);
            s.delivered(consumer, next);
            s.expect(Promise::Checkpoints, s.output(consumer) == [first, last, next], "the output is wrong");
        }
    });
}

#[test]
fn every_partition_splits_and_merges_at_once_under_live_readers() {
    Scenario::of(5, 8).play(|s| {
        s.start_traffic();
        for range in HashRange::ALL.slices(3) {
            s.read(ReaderOptions { range, ..ReaderOptions::default() });
        }
        let stream = origin(s).stream;
        let open = move |world: &World| -> Vec<_> {
            world.map().open_partitions(stream).map(|partition| partition.id).collect()
        };
        for count in [16, 32, 16, 8] {
            let parents = open(s);
            let reshards: Vec<_> = if count > parents.len() {
                parents.iter().map(|parent| wire::Reshard::Split(*parent, None)).collect()
            } else {
                parents.chunks(2).map(|pair| wire::Reshard::Merge(pair[0], pair[1])).collect()
            };
            reshards.into_iter().for_each(|it| _ = s.change(AdminChange::Reshard(STREAM.into(), it)));
            s.until(format_args!("{count} partitions are open"), |world| open(world).len() == count);
            s.save_everywhere();
        }
    });
}

/// The operator checks every listing that it is given.
#[test]
fn the_stream_is_listed_in_mid_reshard() {
    Scenario::of(5, 2).play(|s| {
        s.assume_apart(P1, P2);
        s.assume_apart(P1, METADATA);
        let waits =
            [signals!(Prepared), signals!(Frozen), signals!(Open), outcomes()].map(|mail| s.hold(mail));
        let merge = s.merge(P1, P2);
        s.assume_apart(P1, merge.child());
        for wait in waits {
            s.catch(wait);
            let call =
                s.call(Request::Admin(AdminRequest::Describe { stream: STREAM.into(), lineage: true }));
            s.until("the stream is listed", |world| world.reply(call).is_some_and(Result::is_ok));
            s.release(wait);
        }
        s.succeeds(&merge);
    });
}

/// When its time is up, the benchmark takes only members with no lease for dead, so no other may have been
/// replaced: `journal/bugs/duplicates-in-a-stalled-cluster.md`.
#[test]
fn a_member_is_replaced_and_never_hears_of_it() {
    // With one node left it withdraws its lifeline, and has only the long lease.
    for kept_longest in [None, Some(0), Some(1), Some(2)] {
        Scenario::of(3, 1).variant(format!("keeps {kept_longest:?} longest")).play(|s| {
            let deliver_one = |s: &mut Stage| {
                s.save(Van(1));
                s.until("the group has it", |world| world.consumer_lag().is_none());
            };
            let first = s.add_worker(STREAM, Default::default());
            deliver_one(s);
            let had_lease = s.has_lease(first);
            s.expect(Promise::Recovery, had_lease, "it has no lease, though all is well");

            if let Some(kept) = kept_longest {
                let others: Vec<_> = s.nodes().filter(|node| *node != kept).map(Host::Node).collect();
                s.cut(&[Host::Worker(first)], &others);
                s.wait(secs(1));
            }
            let nodes: Vec<_> = s.nodes().map(Host::Node).collect();
            s.cut(&[Host::Worker(first)], &nodes);
            s.add_worker(STREAM, Default::default());
            deliver_one(s);
            let has_lease = s.has_lease(first);
            s.expect(Promise::Checkpoints, !has_lease, "it has a lease, and so has its successor");
        });
    }
}

/// Their buffers hold a few blocks, so they run out of credit and are served from the log's memory.
#[test]
fn narrow_readers_that_are_behind_are_sent_slices_of_rows() {
    let scenario = Scenario::of(3, 1).with_rows().with_nodes(|it| it.storage = Default::default());
    scenario.reaches("storage: a narrow reader was given slices of rows").play(|s| {
        let (left, right) = HashRange::ALL.split_at(tidelog_protocol::KeyHash(u64::MAX / 3)).unwrap();
        let mut writes = Vec::new();
        let mut save = |s: &mut Stage, count| {
            let sent = Vec::from_iter((0..count).map(|van| (Van(van), s.send(Van(van)))));
            sent.iter().for_each(|(_, write)| _ = s.saved(*write));
            writes.extend(sent);
        };
        [30, 1, 12, 8, 1, 60, 6].into_iter().for_each(|count| save(s, count));
        let readers = [left, right].map(|range| {
            (range, s.read(ReaderOptions { range, buffer_bytes: 16 << 10, ..ReaderOptions::default() }))
        });
        [100, 1, 10].into_iter().for_each(|count| save(s, count));
        for (range, reader) in readers {
            let own = writes.iter().filter(|(van, _)| range.contains(van.hash()));
            own.for_each(|(_, write)| s.delivered(reader, *write));
        }
    });
}

/// Each first gets the blocks of a sealed file and of an open log, and then fresh ones.
#[test]
fn wide_and_narrow_readers_print_their_own_rows() {
    let scenario = Scenario::of(3, 1).with_rows().reaches("a reader printed the rows of blocks");
    scenario.reaches("a reader printed a page of rows").play(|s| {
        let save_many = |s: &mut Stage| {
            let writes = Vec::from_iter((0..200).map(|van| (Van(van), s.send(Van(van)))));
            writes.iter().for_each(|(_, write)| _ = s.saved(*write));
            writes
        };
        let mut writes = save_many(s);
        s.rolled(P1);
        s.finalized(P1);
        writes.extend(save_many(s));
        let narrow = HashRange::ALL.split_at(tidelog_protocol::KeyHash(u64::MAX / 5)).unwrap().0;
        let readers = [(HashRange::ALL, 1 << 20), (narrow, 1 << 20), (HashRange::ALL, 1 << 10)].map(
            |(range, buffer_bytes)| {
                (range, s.read(ReaderOptions { range, buffer_bytes, ..ReaderOptions::default() }))
            },
        );
        for _ in 0..3 {
            s.wait(ms(300));
            writes.extend(save_many(s));
        }
        for (range, reader) in readers {
            writes
                .iter()
                .filter(|(van, _)| range.contains(van.hash()))
                .for_each(|(_, it)| s.delivered(reader, *it));
        }
    });
}
