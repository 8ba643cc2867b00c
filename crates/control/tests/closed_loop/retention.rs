//! History is deleted oldest first, no sooner than asked and not much later.

use std::time::Duration;

use tidelog_protocol::wire::{AdminRequest, AdminResponse, PartitionStatus};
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
        assert!((90_000..102_000).contains(&records_kept(&mut cluster)));
    }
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
