//! The map grows only as far as the nodes' memory allows, and nothing that writes need is held back for that.

use tidelog_control::Policy;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce};
use tidelog_protocol::{Autoscale, HashFunction, StreamSettings};

use crate::cluster::{Cluster, STREAM};

fn with_memory(mib: usize, partitions: u32, settings: StreamSettings) -> Cluster {
    let mut cluster = Cluster::with_stream(4, partitions, settings, 1);
    cluster.fail_over_to(Policy { memory_bytes: mib << 20, ..Policy::default() });
    cluster.run(5);
    cluster
}

fn create(name: impl ToString, partitions: u32, settings: &StreamSettings) -> AdminChange {
    let (name, settings) = (name.to_string(), settings.clone());
    AdminChange::CreateStream { name, partitions, hash: HashFunction::Xxh3, settings }
}

#[test]
fn streams_that_are_asked_for_together_are_made_only_while_the_map_has_room() {
    let mut cluster = with_memory(8, 1, StreamSettings::default());
    let tags = (0..50).map(|n| (n.to_string(), "x".repeat(400))).collect();
    let tagged = StreamSettings { tags, ..StreamSettings::default() };
    let calls: Vec<_> =
        (0..100).map(|n| cluster.send(AdminRequest::Change(Nonce(n), create(n, 1, &tagged), None))).collect();
    assert_eq!(calls.into_iter().filter(|call| cluster.receive(*call).is_ok()).count(), 15);

    let tag = AdminChange::ConfigureStream(STREAM.into(), tagged);
    let refusal = cluster.change(tag.clone()).unwrap_err().to_string();
    assert!(refusal.contains("--memory"), "{refusal}");
    cluster.change(AdminChange::DeleteStream("0".into())).unwrap();
    cluster.change(tag).unwrap();
}

#[test]
fn a_stream_is_refused_if_its_replicas_would_not_fit() {
    let mut cluster = with_memory(16, 1, StreamSettings::default());
    let refusal = cluster.change(create("wide", 800, &StreamSettings::default())).unwrap_err().to_string();
    assert!(refusal.contains("ask for fewer"), "{refusal}");
    cluster.change(create("wide", 600, &StreamSettings::default())).unwrap();
}

#[test]
fn history_without_a_store_stops_filling_the_map_but_splits_and_repairs_go_on() {
    let (records_per_s, merge_delay) = (Some(100.0), Autoscale::MIN_MERGE_DELAY);
    let autoscale = Some(Autoscale { min: 8, max: 16, records_per_s, bytes_per_s: None, merge_delay });
    let mut cluster =
        with_memory(1, 8, StreamSettings { autoscale, roll_bytes: 1000, ..StreamSettings::default() });
    let day = |cluster: &mut Cluster| {
        for rate in [400.0, 3000.0] {
            cluster.traffic.records_per_s = rate;
            cluster.run(90);
        }
        cluster.map.last_partition()
    };
    let first = day(&mut cluster);
    assert_eq!((day(&mut cluster), cluster.open().len()), (first, 16));
    assert!(cluster.status().warnings.iter().any(|it| it.contains("use an object store")));

    cluster.wipe(3);
    cluster.run_until(120, Cluster::is_healthy);
}
