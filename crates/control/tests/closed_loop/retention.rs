//! History is deleted oldest first, no sooner than asked and not much later.

use std::time::Duration;

use tidelog_protocol::wire::{AdminChange, AdminRequest, AdminResponse, Nonce, PartitionStatus, Reshard};
use tidelog_protocol::{Checkpoint, HashRange, PartitionId, Retention, StreamSettings};

use crate::cluster::{Cluster, STREAM};

fn retaining(retention: Retention) -> Cluster {
    let mut cluster = Cluster::with_stream(3, 4, StreamSettings { retention, ..Default::default() }, 1);
    cluster.traffic.records_per_s = 1000.0;
    cluster
}

fn lineage(cluster: &mut Cluster) -> Vec<PartitionStatus> {
    match cluster.ask(AdminRequest::Describe { stream: STREAM.into(), lineage: true }) {
        Ok(AdminResponse::Description(description)) => description.partitions,
        other => panic!("{other:?}"),
    }
}

fn records_kept(cluster: &mut Cluster) -> u64 {
    lineage(cluster).iter().map(|status| status.next_offset - status.partition.start).sum()
}

#[test]
fn by_age_with_one_clock_a_year_fast() {
    let mut cluster = retaining(Retention { age: Some(Duration::from_secs(100)), bytes: None });
    cluster.run(150);
    cluster.nodes[0].clock_ahead_ms = 365 * 86_400_000;
    for _ in 0..50 {
        cluster.run(7);
        assert!((98_000..130_000).contains(&records_kept(&mut cluster)));
    }
    assert!(lineage(&mut cluster).len() <= 4 * 6);
}

#[test]
fn by_size() {
    let mut cluster = retaining(Retention { age: None, bytes: Some(200 * 100_000) });
    cluster.run(150);
    for _ in 0..50 {
        cluster.run(7);
        assert!((100_000..112_000).contains(&records_kept(&mut cluster)));
    }
}

#[test]
fn by_stored_size() {
    let mut settings = StreamSettings {
        retention: Retention { age: None, bytes: Some(50 * 100_000) },
        ..Default::default()
    };
    settings.retains_stored_bytes = true;
    let mut cluster = Cluster::with_stream(3, 4, settings, 1);
    cluster.traffic.records_per_s = 1000.0;
    // No file is measured meanwhile.
    cluster.copying_stalls = true;
    cluster.run(150);
    assert!(records_kept(&mut cluster) > 120_000);
    assert!(lineage(&mut cluster).iter().any(|it| it.partition.id == PartitionId(1)), "nothing is deleted");
    cluster.copying_stalls = false;
    for _ in 0..50 {
        cluster.run(7);
        assert!((100_000..120_000).contains(&records_kept(&mut cluster)));
    }
}

#[test]
fn a_limit_on_the_size_of_a_stream_that_is_just_over_it_deletes_nothing() {
    let mut cluster = Cluster::with_stream(3, 1, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = 1000.0;
    cluster.run(105);
    cluster.traffic.records_per_s = 0.0;
    cluster.run(5);
    let before = records_kept(&mut cluster);
    let retention = Retention { age: None, bytes: Some(200 * 100_000) };
    let settings = StreamSettings { retention, ..Default::default() };
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), settings)).unwrap();
    cluster.run(60);
    assert!(before > 100_000 && lineage(&mut cluster).len() > 1);
    assert_eq!(records_kept(&mut cluster), before);
}

#[test]
fn a_deletion_that_follows_the_end_of_retention_in_the_log_does_nothing() {
    end_retention_ahead_of_a_deletion(Retention { age: Some(Duration::from_secs(20)), bytes: None });
    // No age grows while nothing is committed, but sizes do.
    end_retention_ahead_of_a_deletion(Retention { age: None, bytes: Some(2 << 20) });
}

fn end_retention_ahead_of_a_deletion(retention: Retention) {
    let mut cluster = retaining(retention);
    cluster.run(60);
    let (before, keep_all) = (lineage(&mut cluster)[0].partition.id, StreamSettings::default());
    // The change is proposed first. Until it is applied, the controller goes by the old retention.
    let call = cluster.send(AdminRequest::Change(
        Nonce(1),
        AdminChange::ConfigureStream(STREAM.into(), keep_all),
        None,
    ));
    cluster.step_without_commits(30);
    cluster.receive(call).unwrap();
    cluster.run(5);
    assert_eq!(lineage(&mut cluster)[0].partition.id, before);
}

#[test]
fn an_idle_stream_empties_and_its_floor_is_where_its_records_ended() {
    let mut cluster = retaining(Retention { age: Some(Duration::from_secs(20)), bytes: None });
    cluster.run(60);
    cluster.traffic.records_per_s = 0.0;
    cluster.run(60);
    assert_eq!((records_kept(&mut cluster), lineage(&mut cluster).len()), (0, 4));
    let origin = Checkpoint::origin(cluster.open()[0].stream, HashRange::ALL);
    let floor = cluster
        .map
        .lineage(&origin, (PartitionId(0), 10), &mut std::collections::BTreeMap::new())
        .unwrap()
        .unwrap()
        .floor;
    assert!(cluster.open().iter().all(|open| open.start > 0 && floor.lowest(open.range) == open.start));
}

#[test]
fn a_merges_parents_are_deleted_together() {
    let mut cluster = Cluster::with_stream(3, 2, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = 1000.0;
    cluster.run(20);
    cluster.traffic.records_per_s = 0.0;
    cluster.run(2);
    let merge = Reshard::Merge(cluster.open()[0].id, cluster.open()[1].id);
    cluster.change(AdminChange::Reshard(STREAM.into(), merge)).unwrap();
    let bytes: u64 = lineage(&mut cluster).iter().filter_map(|it| Some(it.partition.ending?.bytes)).sum();

    // Either parent alone is over this.
    let retention = Retention { age: None, bytes: Some(bytes / 4) };
    let settings = StreamSettings { retention, ..Default::default() };
    cluster.change(AdminChange::ConfigureStream(STREAM.into(), settings)).unwrap();
    cluster.run(60);
    assert_eq!(lineage(&mut cluster).len(), 3);
}
