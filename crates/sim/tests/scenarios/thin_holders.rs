//! Readers whose pages only trickle in. See `journal/bugs/readers-stayed-with-a-thin-holder.md`.

use tidelog_client::ReaderOptions;
use tidelog_sim::{Closing, Progress, WriteId};

use crate::script::*;

fn with_full_pages(partitions: u32) -> Scenario {
    Scenario::of(3, partitions).with_nodes(|config| config.storage = Default::default())
}

fn save_kilobytes(s: &mut Stage, kilobytes: u32) -> WriteId {
    let writes: Vec<_> =
        (0..kilobytes / 20).map(|van| s.send(Reading { padding_bytes: 20_000, ..Van(van).into() })).collect();
    writes.iter().for_each(|write| _ = s.saved(*write));
    writes[writes.len() - 1]
}

fn widen(s: &mut Stage, clients: impl Iterator<Item = Host>) {
    s.calm();
    clients.for_each(|client| s.break_connections(client, Closing::Reset));
}

#[test]
fn a_new_reader_of_history_leaves_a_holder_whose_pages_trickle() {
    with_full_pages(1).play(|s| {
        (0..3).fold(P1, |partition, _| {
            save_kilobytes(s, 100);
            s.rolled(partition)
        });
        for reader in 0..8 {
            s.narrow_to_client(0, Host::Consumer(reader), 2);
            s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
            let has_finished = s.comes_true(secs(2), |world| *world.progress(reader) == Progress::Finished);
            s.expect(Promise::Recovery, has_finished, "a reader waits for a holder whose pages trickle");
        }
        widen(s, (0..8).map(Host::Consumer));
    });
}

/// A member that is replaced leaves nothing that it has learnt to the next.
#[test]
fn a_group_whose_members_come_and_go_gets_past_a_holder_whose_pages_trickle() {
    with_full_pages(1).play(|s| {
        (0..6).fold(P1, |partition, _| {
            save_kilobytes(s, 100);
            s.rolled(partition)
        });
        for thin in s.nodes() {
            s.calm();
            s.narrow_to_client(thin, Host::Worker(0), 2);
            if thin == 0 {
                s.add_worker(STREAM, Default::default());
            } else {
                save_kilobytes(s, 100);
                s.restart_worker(0);
            }
            let has_read = s.comes_true(secs(5), |world| world.consumer_lag().is_none());
            s.expect(Promise::Recovery, has_read, "a member waits for a holder whose pages trickle");
        }
        widen(s, [Host::Worker(0)].into_iter());
    });
}

#[test]
fn a_reader_of_a_tail_leaves_a_leader_whose_pages_trickle() {
    with_full_pages(1).play(|s| {
        let (leader, reader) = (s.leader(P1), s.read(ReaderOptions::default()));
        s.wait(secs(1));
        s.narrow_to_client(leader, Host::Consumer(reader), 2);
        let write = save_kilobytes(s, 100);
        s.delivered(reader, write);
        widen(s, [Host::Consumer(reader)].into_iter());
    });
}

/// Its buffer is small, so each page takes a round trip. The holder knows of no leader that it could name.
#[test]
fn a_reader_that_is_behind_leaves_a_holder_which_says_that_it_is_slow() {
    Scenario::of(3, 1).play(|s| {
        (0..400).for_each(|van| _ = s.save(Reading { padding_bytes: 1000, ..Van(van).into() }));
        let slow = s.leader(P1);
        s.assume_apart(P1, METADATA);
        s.wait(secs(1));
        let reader = s.read(ReaderOptions { buffer_bytes: 4096, ..ReaderOptions::default() });
        s.until("it has begun", |world| world.connected_to(Host::Consumer(reader)).any(|it| it == slow));
        s.slow_sending(slow, ms(580));
        let trap = s.hold(raft(P1).to(slow));
        let has_read = s.comes_true(secs(10), |world| world.consumer_lag().is_none());
        s.expect(Promise::Recovery, has_read, "a reader stays with a slow holder");
        s.assume(s.has_caught(trap));
        s.release(trap);
        s.slow_sending(slow, ms(0));
    });
}

/// It cannot tell that from a thin holder but by trying the others. A page takes longer than it holds anything against one.
#[test]
fn a_reader_whose_own_link_is_thin_soon_stops_trying_other_holders() {
    for (partitions, is_sealed) in [(1, true), (1, false), (4, true)] {
        with_full_pages(partitions).variant(format!("{partitions}, sealed: {is_sealed}")).play(|s| {
            save_kilobytes(s, 600);
            if is_sealed {
                (1..=partitions.into()).for_each(|id| _ = s.rolled(tidelog_protocol::PartitionId(id)));
            }
            s.nodes().for_each(|node| s.narrow_to_client(node, Host::Consumer(0), 10));
            let reader = s.read(ReaderOptions { until_end: true, ..ReaderOptions::default() });
            let has_finished = s.comes_true(secs(80), |world| *world.progress(reader) == Progress::Finished);
            s.expect(Promise::Recovery, has_finished, "60 s of pages have not come in 80");
            widen(s, [Host::Consumer(reader)].into_iter());
        });
    }
}

/// Pages of the other partitions keep coming, and each try of another holder throws away what had arrived of the record.
#[test]
fn a_large_record_crosses_a_readers_own_thin_link_beside_small_ones() {
    let cases = [(true, 20), (false, 20), (true, 100), (false, 100)];
    for (id, (is_sealed, rate)) in
        [P1, tidelog_protocol::PartitionId(4)].into_iter().flat_map(|id| cases.map(|it| (id, it)))
    {
        with_full_pages(4).variant(format!("p{id}, sealed: {is_sealed}, {rate}")).play(|s| {
            let van = s.van_in(id);
            let large = s.send(Reading { padding_bytes: 500_000, ..van.into() });
            s.saved(large);
            if is_sealed {
                s.rolled(id);
            }
            s.nodes().for_each(|node| s.narrow_to_client(node, Host::Consumer(0), rate));
            let reader = s.read(ReaderOptions::default());
            for _ in 0..(500 / rate + 15) * 2 {
                s.save_everywhere();
                s.wait(ms(500));
            }
            s.delivered(reader, large);
            widen(s, [Host::Consumer(reader)].into_iter());
        });
    }
}

/// A sound holder needs 2 s for a full page, as its share among thousands of readers. A member gives two holders a second each,
/// and would have been replaced before the third was done.
#[test]
fn members_that_come_and_go_get_on_though_every_holder_is_slow() {
    with_full_pages(1).play(|s| {
        save_kilobytes(s, 100);
        s.rolled(P1);
        s.nodes().for_each(|node| s.narrow_to_client(node, Host::Worker(0), if node == 0 { 2 } else { 50 }));
        s.add_worker(STREAM, Default::default());
        let has_read = (0..4).any(|_| {
            let has_read = s.comes_true(secs(4), |world| world.consumer_lag().is_none());
            s.restart_worker(0);
            has_read
        });
        s.expect(Promise::Recovery, has_read, "the group gets nothing for 15 s");
        widen(s, [Host::Worker(0)].into_iter());
    });
}
