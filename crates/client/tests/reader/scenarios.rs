//! One thing that a reader must do at a time. Times are simulated.

use tidelog_client::{Error, ReaderOptions, Start, Waiting};
use tidelog_protocol::{Checkpoint, HashRange, NodeId, PartitionId, StreamId};

use crate::cluster::Ailment;
use crate::lineage::{Lineage, STREAM};
use crate::world::{Reading, TICK_MS, World};

const ALL: HashRange = HashRange::ALL;

fn until_end() -> ReaderOptions {
    ReaderOptions { until_end: true, ..Default::default() }
}

fn from(checkpoint: Checkpoint) -> ReaderOptions {
    ReaderOptions { start: Start::Checkpoint(checkpoint), ..until_end() }
}

/// Two parents with records, merged into a child with records. The right parent is only on node 5.
fn merged() -> World<Reading> {
    let mut lineage = Lineage::new(1, 2, 16);
    lineage.write(100);
    lineage.reshard(0, 2, 1);
    lineage.write(100);
    for (id, part) in &mut lineage.parts {
        part.partition.replicas = vec![NodeId(if id.0 == 2 { 5 } else { 1 })];
    }
    World::new(1, lineage)
}

/// Splits every partition up to `peak` and merges back to one, so many times.
fn daily_cycles(cycles: usize, peak: usize, records_per_level: usize) -> Lineage {
    let mut lineage = Lineage::new(1, 1, 512);
    for _ in 0..cycles {
        while lineage.open.len() < peak {
            lineage.write(records_per_level);
            (0..lineage.open.len()).rev().for_each(|index| lineage.reshard(index, 1, 2));
        }
        while lineage.open.len() > 1 {
            lineage.write(records_per_level);
            (0..lineage.open.len() / 2).for_each(|index| lineage.reshard(index, 2, 1));
        }
    }
    lineage
}

#[test]
fn a_reshard_at_the_tail_costs_one_round_trip_and_no_lookup() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let reader = world.read(ReaderOptions::default());
    world.run_ms(100);
    let lookups = world.cluster.lookups;
    for (parents, children) in [(1, 2), (2, 1), (1, 1)] {
        world.cluster.lineage.write(50);
        world.cluster.lineage.reshard(0, parents, children);
        world.cluster.lineage.write(50);
        // One tick for the news to come, and two for the round trip.
        world.run_until(3 * TICK_MS, |world| world.has_read_all(reader, ALL));
    }
    assert_eq!(world.cluster.lookups, lookups);
}

#[test]
fn a_merged_child_waits_for_both_parents_and_the_reader_says_so() {
    let mut world = merged();
    world.cluster.ailing.insert(NodeId(5), Ailment::Dead);
    let (left, right) = ALL.split_at(ALL.middle()).unwrap();
    let (wide, narrow) = (world.read(until_end()), world.read(ReaderOptions { range: left, ..until_end() }));
    world.run_ms(3000);
    assert!(world.has_read_all(narrow, left), "a reader that does not overlap the lost parent goes on");
    let in_left_parent = world.cluster.lineage.parts[&PartitionId(1)].records.len();
    assert_eq!(world.app(wide).output.count, in_left_parent);
    let waiting =
        Waiting::Partition { partition: PartitionId(2), range: right, holders: vec!["node:5".into()] };
    assert_eq!(world.app(wide).reader.waiting_for(), Some(waiting));

    world.cluster.ailing.clear();
    world.run_until(1000, |world| world.has_read_all(wide, ALL));
    assert_eq!(world.app(wide).reader.waiting_for(), None);
}

#[test]
fn an_eager_reader_lets_the_finished_parents_keys_go_on() {
    let mut world = merged();
    world.cluster.ailing.insert(NodeId(5), Ailment::Dead);
    let reader = world.read(ReaderOptions { eager: true, ..until_end() });
    world.run_until(1000, |world| world.has_read_all(reader, ALL.slices(2).next().unwrap()));
    world.cluster.ailing.clear();
    assert_eq!(world.ending(reader), Ok(()));
    assert!(world.has_read_all(reader, ALL));
    assert_eq!(world.app(reader).reader.checkpoint().unwrap().next.iter().count(), 1);
}

#[test]
fn a_holder_that_is_slow_paused_or_dead_costs_under_a_second_however_deep_the_lineage() {
    let read_with = |ailment: Option<Ailment>| {
        let mut world = World::new(1, daily_cycles(20, 4, 50));
        let reader = world.read(until_end());
        world.run_until(1000, |world| world.cluster.serving().next().is_some());
        let holder = world.cluster.serving().next().unwrap();
        world.cluster.ailing.extend(ailment.map(|ailment| (holder, ailment)));
        world.run_until(10_000, |world| world.has_read_all(reader, ALL))
    };
    let healthy_ms = read_with(None);
    for ailment in [Ailment::DiskStuck, Ailment::Paused, Ailment::Dead] {
        assert!(read_with(Some(ailment)) < healthy_ms + 1000, "{ailment:?}");
    }
}

#[test]
fn a_paused_node_that_is_a_new_readers_entry_node_as_well_as_a_holder_costs_it_under_a_second() {
    let read_with = |ailment: Option<Ailment>| {
        let mut world = World::new(1, daily_cycles(20, 4, 50));
        world.cluster.ailing.extend(ailment.map(|ailment| (NodeId(1), ailment)));
        let readers: Vec<_> = (0..20).map(|_| world.read(until_end())).collect();
        world.run_until(10_000, |world| readers.iter().all(|reader| world.app(*reader).ended.is_some()))
    };
    assert!(read_with(Some(Ailment::Paused)) < read_with(None) + 800);
}

#[test]
fn a_reader_stays_with_a_holder_that_says_that_it_is_slow_if_no_other_serves_it() {
    let read_with = |ailment: Option<Ailment>| {
        let mut lineage = Lineage::new(1, 1, 16);
        lineage.write(20_000);
        let mut world = World::new(1, lineage);
        let replicas = world.cluster.lineage.parts[&PartitionId(1)].partition.replicas.clone();
        world.cluster.ailing.extend(replicas[1..].iter().map(|node| (*node, Ailment::Empty)));
        world.cluster.ailing.extend(ailment.map(|ailment| (replicas[0], ailment)));
        let reader = world.read(ReaderOptions { buffer_bytes: 4096, ..until_end() });
        world.run_until(20_000, |world| world.has_read_all(reader, ALL))
    };
    assert!(read_with(Some(Ailment::Quarantined)) < read_with(None) + 1000);
}

#[test]
fn a_tail_leaves_a_paused_leader_and_finds_the_next() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let reader = world.read(ReaderOptions::default());
    world.run_ms(1000);
    let replicas = &mut world.cluster.lineage.parts.get_mut(&PartitionId(1)).unwrap().partition.replicas;
    world.cluster.ailing.insert(replicas[0], Ailment::Paused);
    replicas.reverse();
    let new_leader = replicas[0];
    world.cluster.lineage.write(10);
    world.run_until(1000, |world| world.has_read_all(reader, ALL));
    world.run_until(1000, |world| world.cluster.serving().any(|node| node == new_leader));
}

#[test]
fn a_tail_goes_back_to_a_leader_only_once_that_answers() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let leader = world.cluster.lineage.parts[&PartitionId(1)].partition.replicas[0];
    let reader = world.read(ReaderOptions::default());
    world.run_ms(1000);
    world.cluster.ailing.insert(leader, Ailment::Paused);
    world.run_ms(1000);
    for _ in 0..300 {
        world.cluster.lineage.write(1);
        world.run_ms(100);
        assert!(world.has_read_all(reader, ALL), "it left a follower that was serving it");
    }
    world.cluster.ailing.clear();
    world.run_until(5000, |world| world.cluster.serving().eq([leader]));
}

#[test]
fn deep_lineage_is_fetched_ahead_and_leaves_a_small_checkpoint() {
    let lineage = daily_cycles(32, 256, 1000);
    let (depth, partitions) = (32 * 16, lineage.parts.len());
    let mut world = World::new(1, lineage);
    let range = ALL.slices(500).nth(123).unwrap();
    let narrow = world.read(ReaderOptions { range, ..until_end() });
    let took_ms = world.run_until(60_000, |world| world.app(narrow).ended.is_some());
    assert!(world.has_read_all(narrow, range));
    assert!(took_ms < depth * TICK_MS / 4, "{took_ms} ms is about a round trip for each partition");
    assert!(world.cluster.lookups < 10);

    let wide = world.read(until_end());
    world.run_until(60_000, |world| {
        let checkpoint = world.app(wide).reader.checkpoint();
        assert!(checkpoint.is_none_or(|checkpoint| checkpoint.next.iter().count() <= 256));
        world.app(wide).ended.is_some()
    });
    assert!(world.has_read_all(wide, ALL));
    assert!(world.cluster.lookups < partitions as u64 / 50, "{} lookups", world.cluster.lookups);
    let place = world.app(wide).reader.checkpoint().unwrap();
    assert!(place.to_string().len() < 52, "{place:?}");
}

#[test]
fn a_reader_that_keeps_up_moves_most_of_even_a_small_buffer_in_each_round_trip() {
    let (mut lineage, records, value_bytes, buffer_bytes) = (Lineage::new(1, 1, 64), 2000, 500, 6000);
    for _ in 0..20 {
        lineage.write(records / 20);
        lineage.reshard(0, 1, 1);
    }
    let mut world = World::new(1, lineage);
    world.cluster.value_bytes = value_bytes;
    let reader = world.read(ReaderOptions { buffer_bytes, ..until_end() });
    let round_trips = world.run_until(60_000, |world| world.app(reader).ended.is_some()) / TICK_MS;
    assert!(world.has_read_all(reader, ALL));
    let bytes_each = records * value_bytes / round_trips as usize;
    assert!(bytes_each > buffer_bytes * 2 / 3, "{bytes_each} bytes in each round trip");
}

#[test]
fn a_stuck_application_holds_no_more_than_its_buffer_however_many_partitions_it_reads() {
    let mut world = World::new(1, Lineage::new(1, 1024, 4096));
    world.cluster.value_bytes = 4000;
    let reader = world.read(ReaderOptions { buffer_bytes: 256 << 10, ..Default::default() });
    world.app(reader).appetite = 0;
    world.cluster.lineage.write(3000);
    world.run_ms(2000);
    assert!(world.app(reader).reader.buffered_bytes() < (256 << 10) + 5000);

    let sent_bytes = world.cluster.sent_bytes;
    world.run_ms(2000);
    assert_eq!(world.cluster.sent_bytes, sent_bytes, "it fetches nothing that it has no room for");
    world.app(reader).appetite = usize::MAX;
    world.run_until(10_000, |world| world.has_read_all(reader, ALL));
}

#[test]
fn a_live_reader_that_is_behind_hands_out_its_backlog_in_one_batch() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let reader = world.read(ReaderOptions::default());
    world.app(reader).appetite = 0;
    for _ in 0..200 {
        world.cluster.lineage.write(1);
        world.run_ms(5 * TICK_MS);
    }
    world.app(reader).appetite = 1;
    world.run_until(100, |world| world.has_read_all(reader, ALL));
}

#[test]
fn connections_that_history_needed_are_closed() {
    let mut world = World::new(1, daily_cycles(5, 8, 50));
    world.read(ReaderOptions::default());
    world.run_ms(5000);
    assert_eq!(world.net.open.len(), 2, "the entry node, and the leader of the one open partition");
}

#[test]
fn the_end_is_found_through_seals_that_the_map_has_not_heard_of() {
    let mut world = World::new(1, daily_cycles(2, 4, 50));
    world.cluster.staleness = 1000;
    let reader = world.read(ReaderOptions { start: Start::Latest, ..Default::default() });
    world.run_until(1000, |world| world.app(reader).reader.opened().is_ready());
    world.cluster.lineage.history.values_mut().for_each(Vec::clear);
    world.cluster.lineage.write(20);
    world.run_until(1000, |world| world.has_read_all(reader, ALL));
}

#[test]
fn an_expired_checkpoint_names_the_gap_and_the_start_is_the_floor() {
    let mut world = merged();
    world.cluster.lineage.expire_oldest();
    let deleted = &world.cluster.lineage.parts[&PartitionId(1)];
    let (range, end) = (deleted.partition.range, deleted.next_offset());
    let (resumed, fresh) = (world.read(from(Checkpoint::origin(STREAM, ALL))), world.read(until_end()));
    assert_eq!(world.ending(resumed), Err(Error::Expired { range, missing: 0..end }));
    assert_eq!(world.ending(fresh), Ok(()));
    assert_eq!(world.app(fresh).output.count, 200 - end as usize);
}

#[test]
fn a_reader_that_has_no_use_for_expired_records_passes_over_them() {
    let mut world = merged();
    world.cluster.lineage.expire_oldest();
    let reader = world.read(ReaderOptions { skips_expired: true, ..from(Checkpoint::origin(STREAM, ALL)) });
    assert_eq!(world.ending(reader), Ok(()));
}

#[test]
fn a_checkpoint_of_another_stream_or_range_is_an_error() {
    let (mut world, half) = (merged(), ALL.slices(2).next().unwrap());
    let reader = world.read(from(Checkpoint::origin(StreamId(99), ALL)));
    assert_eq!(world.ending(reader), Err(Error::OtherStream("readings".into())));
    let reader = world.read(from(Checkpoint::origin(STREAM, half)));
    assert_eq!(world.ending(reader), Err(Error::OtherRange { checkpoint: half, asked: ALL }));
}

#[test]
fn a_stream_that_is_deleted_under_a_reader_is_an_error() {
    let mut world = merged();
    let reader = world.read(ReaderOptions::default());
    world.run_ms(500);
    world.cluster.stream_deleted = true;
    assert_eq!(world.ending(reader), Err(Error::StreamDeleted("readings".into())));
}

#[test]
fn a_checkpoint_of_another_clusters_stream_of_the_same_id_is_an_error() {
    let mut world = merged();
    let reader = world.read(until_end());
    world.ending(reader).unwrap();
    let ours: Checkpoint = world.app(reader).reader.checkpoint().unwrap().to_string().parse().unwrap();
    let later = ours.stream_created_at.map(|at| tidelog_protocol::Timestamp(at.0 + 1));
    let theirs = Checkpoint { stream_created_at: later, ..ours.clone() };
    let (ours, theirs) = (world.read(from(ours)), world.read(from(theirs)));
    assert_eq!(world.ending(ours), Ok(()));
    assert_eq!(world.ending(theirs), Err(Error::OtherStream("readings".into())));
}

#[test]
fn a_holder_whose_address_another_cluster_has_taken_is_not_read() {
    let mut world = merged();
    world.cluster.stranger = Some(NodeId(5));
    world.cluster.ailing.insert(NodeId(5), Ailment::Dead);
    let reader = world.read(until_end());
    world.run_ms(1000);
    world.cluster.ailing.clear();
    let count = world.app(reader).output.count;
    world.run_ms(10_000);
    assert_eq!(world.app(reader).output.count, count);
    world.cluster.stranger = None;
    assert_eq!(world.ending(reader), Ok(()));
}

#[test]
fn a_reader_leaves_a_holder_that_answers_pings_and_has_nothing_of_the_tail() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    world.cluster.lineage.write(10);
    let reader = world.read(ReaderOptions::default());
    world.run_ms(10_000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.ailing.insert(holder, Ailment::Stranded);
    world.cluster.lineage.write(10);
    world.run_until(5000, |world| world.has_read_all(reader, ALL));
}

#[test]
fn a_reader_that_is_owed_records_goes_to_a_leader_that_was_once_as_slow_as_its_holder() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let replicas = world.cluster.lineage.parts[&PartitionId(1)].partition.replicas.clone();
    world.cluster.ailing.extend(replicas.iter().map(|node| (*node, Ailment::Quarantined)));
    let reader = world.read(ReaderOptions::default());
    world.run_ms(3000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.ailing = [(holder, Ailment::Stranded)].into();
    world.cluster.hint(*replicas.iter().find(|node| **node != holder).unwrap());
    world.cluster.lineage.write(10);
    world.run_until(3500, |world| world.has_read_all(reader, ALL));
}

#[test]
fn a_reader_of_many_idle_tails_soon_leaves_such_a_holder() {
    let mut world = World::new(1, Lineage::new(1, 100, 100));
    let reader = world.read(ReaderOptions::default());
    world.run_ms(10_000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.ailing.insert(holder, Ailment::Stranded);
    for _ in 0..20 {
        world.cluster.lineage.write(1);
        world.run_ms(5000);
        assert!(world.has_read_all(reader, ALL), "it has yet to ask about that tail");
    }
}

#[test]
fn a_reader_leaves_a_holder_that_gives_the_tail_only_a_page_now_and_then() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let reader = world.read(ReaderOptions { buffer_bytes: 2000, ..ReaderOptions::default() });
    world.run_ms(1000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.lineage.write(3000);
    for _ in 0..12 {
        world.cluster.ailing.remove(&holder);
        world.tick();
        world.cluster.ailing.insert(holder, Ailment::Stranded);
        world.run_ms(1600);
    }
    assert!(world.has_read_all(reader, ALL));
}

#[test]
fn a_reader_leaves_a_stranded_holder_of_a_tail_that_retention_has_deleted() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    world.cluster.lineage.write(10);
    let reader = world.read(ReaderOptions::default());
    world.run_ms(1000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.ailing.insert(holder, Ailment::Stranded);
    world.cluster.lineage.write(10);
    world.cluster.lineage.reshard(0, 1, 2);
    world.cluster.lineage.expire_oldest();
    assert_eq!(world.ending(reader), Err(Error::Expired { range: ALL, missing: 10..20 }));
}

#[test]
fn a_reader_that_has_had_no_record_yet_is_told_of_those_that_expired_since_it_began() {
    let mut world = World::new(1, Lineage::new(1, 1, 16));
    let reader = world.read(ReaderOptions::default());
    world.run_ms(1000);
    let holder = world.cluster.serving().next().unwrap();
    world.cluster.ailing.insert(holder, Ailment::Stranded);
    world.cluster.lineage.write(10);
    world.cluster.lineage.reshard(0, 1, 2);
    world.cluster.lineage.expire_oldest();
    assert_eq!(world.ending(reader), Err(Error::Expired { range: ALL, missing: 0..10 }));
}

/// It is of a cluster that was restored from this one's store, and so has the same stream.
#[test]
fn a_checkpoint_beyond_the_end_is_an_error() {
    for until_end in [true, false] {
        let (mut world, mut place) = (merged(), Checkpoint::origin(STREAM, ALL));
        place.next.raise(ALL, 1 << 40);
        let reader = world.read(ReaderOptions { until_end, ..from(place) });
        let end = world.cluster.lineage.parts[&PartitionId(3)].next_offset();
        assert_eq!(world.ending(reader), Err(Error::BeyondEnd { range: ALL, next: 1 << 40, end }));
    }
}

/// Where a restore's partitions start. A drill of an hour before began at `DRILL`.
const RESTORED: u64 = 1 << 47;
const DRILL: u64 = RESTORED - (1 << 34);

/// Has a reader at `next` read a restored cluster, whose partition was later sealed by force.
fn ending_in_a_restored_cluster(next: u64) -> Result<(), Error> {
    let (mut lineage, mut place) = (Lineage::new(1, 1, 16), Checkpoint::origin(STREAM, ALL));
    for start in [RESTORED, RESTORED + (1 << 32)] {
        lineage.write(20);
        lineage.jump(start);
    }
    lineage.write(20);
    let mut world = World::new(1, lineage);
    world.cluster.is_restored = true;
    place.next.raise(ALL, next);
    let reader = world.read(from(place));
    world.ending(reader)
}

/// The listing leaves out the parent, so it has to ask. It may stop at its first record, and its next run would not.
#[test]
fn a_reader_is_told_of_a_gap_before_it_gets_a_record_beyond_it() {
    let (mut lineage, mut place) = (Lineage::new(1, 1, 16), Checkpoint::origin(STREAM, ALL));
    lineage.write(20);
    lineage.jump(RESTORED);
    lineage.write(20);
    let mut world = World::new(1, lineage);
    world.cluster.busy_answers = Some(2);
    place.next.raise(ALL, 20);
    let reader = world.read(from(place));
    world.run_until(5000, |world| world.app(reader).output.count > 0);
    assert_eq!(world.app(reader).reader.take_gaps().len(), 1);
}

/// Two members had its hashes, and only the first had got past the jump.
#[test]
fn a_hash_that_is_already_past_a_gap_does_not_have_one_noted_among_its_records() {
    let (mut lineage, mut place) = (Lineage::new(1, 1, 16), Checkpoint::origin(STREAM, ALL));
    for start in [RESTORED, RESTORED + (1 << 40)] {
        lineage.write(20);
        lineage.jump(start);
    }
    lineage.write(20);
    let mut world = World::new(1, lineage);
    place.next.raise(ALL, 20);
    place
        .next
        .raise(HashRange::new(ALL.first(), tidelog_protocol::KeyHash(u64::MAX / 2)).unwrap(), RESTORED + 10);
    let first = world.read(from(place));
    world.app(first).appetite = 1;
    world.run_until(5000, |world| world.app(first).output.count > 0);
    let mut place = world.app(first).reader.checkpoint().unwrap();
    place.next.raise(ALL, RESTORED + 20);
    let second = world.read(from(place));
    assert_eq!(world.ending(second), Ok(()));
}

/// The drill may have kept only half of the first partition.
#[test]
fn a_place_in_a_drill_is_an_error_in_the_real_restore() {
    assert_eq!(ending_in_a_restored_cluster(DRILL), Err(Error::OtherRestore { range: ALL, next: DRILL }));
}

/// These are at ends, among records that were lost, and after a forced seal that the store never heard of.
#[test]
fn every_place_in_a_restored_clusters_own_past_is_valid() {
    for next in [10, 20, 30, RESTORED - (1 << 40), RESTORED, RESTORED + 20, RESTORED + 30] {
        assert_eq!(ending_in_a_restored_cluster(next), Ok(()), "{next}");
    }
}

/// An earlier build's checkpoint names no cluster, so nothing tells it from a place after a forced seal that the store never heard of.
/// It shows a limit: docs/limits.md#if-you-go-on-from
#[test]
#[should_panic(expected = "it passed over records")]
fn known_issue_a_place_in_a_drill_of_days_before_is_accepted() {
    assert!(ending_in_a_restored_cluster(RESTORED - (1 << 40)).is_err(), "it passed over records");
}

/// Both streams were made before cluster version 3, so they have one id. The token is just what ours could have given.
/// It shows a limit: docs/limits.md#a-checkpoint-from-release-0
#[test]
#[should_panic(expected = "it passed over records")]
fn known_issue_an_undated_checkpoint_of_another_cluster_is_accepted() {
    let mut theirs = merged();
    let reader = theirs.read(until_end());
    theirs.ending(reader).unwrap();
    let place = Checkpoint { stream_created_at: None, ..theirs.app(reader).reader.checkpoint().unwrap() };
    let mut ours = merged();
    let reader = ours.read(from(place.to_string().parse().unwrap()));
    assert!(ours.ending(reader).is_err(), "it passed over records");
}

#[test]
fn a_slow_application_fetches_large_records_about_once_and_its_partitions_take_turns() {
    for batches_at_once in [1, 40] {
        let mut world = World::new(1, Lineage::new(1, 128, 4096));
        world.cluster.value_bytes = 8000;
        world.cluster.lineage.write(1000);
        let reader = world.read(ReaderOptions { buffer_bytes: 256 << 10, ..Default::default() });
        for taken in (0..1200).step_by(batches_at_once) {
            world.app(reader).appetite = batches_at_once;
            world.run_ms(20 * batches_at_once as u64);
            if taken == 280 {
                let place = world.app(reader).reader.checkpoint().unwrap();
                let mut busy = world.cluster.lineage.parts.values().filter(|it| !it.records.is_empty());
                assert!(busy.all(|it| place.next.lowest(it.partition.range) > 0), "one has had no turn");
            }
        }
        assert!(world.has_read_all(reader, ALL));
        let fetched = world.cluster.sent_bytes / 8000;
        assert!(fetched < 1400, "{fetched} were fetched, {batches_at_once} at once");
    }
}

/// These nodes date no page, as real ones do not while they are far from the log's end.
#[test]
fn a_narrow_readers_checkpoint_passes_no_offset_that_its_anchor_does_not_speak_for() {
    let mut world = World::new(1, Lineage::new(1, 1, 64));
    world.cluster.lineage.write(2000);
    let records = world.cluster.lineage.parts[&PartitionId(1)].records.clone();
    let last = records.iter().rposition(|it| !records[1990..].contains(it)).unwrap();
    let range = HashRange::new(records[last], records[last]).unwrap();
    let reader = world.read(ReaderOptions { range, ..until_end() });
    world.ending(reader).unwrap();
    let place = world.app(reader).reader.checkpoint().unwrap();
    assert_eq!([place.next.lowest(range), place.trail.anchors().lowest(range).end], [last as u64 + 1; 2]);
}
