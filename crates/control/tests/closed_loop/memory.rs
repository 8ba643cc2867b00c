//! The map grows only as far as the nodes' memory allows, and nothing that writes need is held back for that.

use tidelog_control::Policy;
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce};
use tidelog_protocol::{Autoscale, HashFunction, Partitioner, Slots, StreamSettings};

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

#[test]
fn a_topic_is_refused_if_its_slots_would_not_fit() {
    let mut cluster = with_memory(64, 1, StreamSettings::default());
    let mut create = |name: &str, slots| {
        let (hash, settings) = (
            HashFunction::Slots(Slots::new(slots, Partitioner::Murmur2).unwrap()),
            StreamSettings::default(),
        );
        cluster.change(AdminChange::CreateStream { name: name.into(), partitions: 1, hash, settings })
    };
    assert!(create("a", 16_384).is_ok() && create("b", 16_384).is_ok());
    let refusal = create("c", 16_384).unwrap_err().to_string();
    assert!(refusal.contains("fewer slots"), "{refusal}");
    create("c", 64).unwrap();
}

fn scaling(min: u32, max: u32) -> StreamSettings {
    let (records_per_s, merge_delay) = (Some(100.0), Autoscale::MIN_MERGE_DELAY);
    let autoscale = Some(Autoscale { min, max, records_per_s, bytes_per_s: None, merge_delay });
    StreamSettings { autoscale, ..StreamSettings::default() }
}

#[test]
fn an_autoscaling_minimum_weighs_as_much_as_its_partitions() {
    let mut cluster = with_memory(16, 1, StreamSettings::default());
    let configure = |min| AdminChange::ConfigureStream(STREAM.into(), scaling(min, 16_384));
    let refusal = cluster.change(configure(800)).unwrap_err().to_string();
    assert!(refusal.contains("ask for fewer"), "{refusal}");
    cluster.change(configure(600)).unwrap();
    assert!(cluster.change(create("other", 300, &StreamSettings::default())).is_err());
    cluster.change(configure(1)).unwrap();
}

#[test]
fn splits_stop_once_replicas_have_half_of_the_memory() {
    let mut cluster = with_memory(1, 8, scaling(8, 1000));
    cluster.traffic.records_per_s = 50_000.0;
    cluster.run(120);
    // Half is 56 partitions, and one round of splits may pass that.
    assert!((56..112).contains(&cluster.open().len()), "{}", cluster.open().len());
}
