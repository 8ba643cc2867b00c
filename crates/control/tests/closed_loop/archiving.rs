//! How a sealed partition is dated, who uploads it, and when its object may be forgotten.

use tidelog_control::{Archival, Change, Object, Order};
use tidelog_protocol::wire::{AdminChange, AdminRequest, Nonce, Reshard};
use tidelog_protocol::{NodeId, StreamSettings, Timestamp};

use crate::cluster::{Cluster, STREAM};

const YEAR_MS: u64 = 365 * 86_400_000;
const CONTROLLER: NodeId = NodeId(1);

fn with_store(partitions: u32) -> Cluster {
    let mut cluster = Cluster::with_stream(3, partitions, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = 1000.0;
    cluster.change(AdminChange::UseStore("file:///history".into())).unwrap();
    cluster.run(5);
    cluster
}

/// Sets the controller's clock back by a year, and leaves the others as they are.
fn slow_the_controllers_clock(cluster: &mut Cluster) {
    cluster.now.wall.0 -= YEAR_MS;
    cluster.nodes[1..].iter_mut().for_each(|node| node.clock_ahead_ms = YEAR_MS);
}

/// Returns once the intent is in the map. Its outcome reaches the controller at the next step.
fn begin_a_roll(cluster: &mut Cluster) {
    let roll = AdminChange::Reshard(STREAM.into(), Reshard::Roll(cluster.open()[0].id));
    cluster.send(AdminRequest::Change(Nonce(1), roll, None));
    cluster.run_until(30, |it| it.map.intents().next().is_some());
}

fn date_of_the_seal(cluster: &mut Cluster) -> Timestamp {
    cluster.run_until(30, |it| it.map.unarchived().len() > 0);
    cluster.map.unarchived().next().unwrap().0
}

#[test]
fn a_new_controller_does_not_date_a_seal_by_its_own_slow_clock() {
    let mut cluster = with_store(1);
    let before = cluster.now.wall;
    slow_the_controllers_clock(&mut cluster);
    begin_a_roll(&mut cluster);
    cluster.fail_over();
    assert!(date_of_the_seal(&mut cluster) >= before);
}

#[test]
fn a_seal_is_not_dated_by_the_slower_of_only_two_clocks() {
    let mut cluster = with_store(1);
    let before = cluster.now.wall;
    slow_the_controllers_clock(&mut cluster);
    cluster.nodes[2].up = false;
    cluster.run(10);
    begin_a_roll(&mut cluster);
    assert!(date_of_the_seal(&mut cluster) >= before);
}

#[test]
fn the_controllers_node_is_given_no_upload_that_another_holder_can_make() {
    let mut cluster = with_store(12);
    cluster.make_history(1);
    cluster.run(10);
    let uploaders = Vec::from_iter(cluster.map.uploads().map(|(_, upload)| upload.node));
    assert!(!uploaders.is_empty() && !uploaders.contains(&CONTROLLER), "the uploaders are {uploaders:?}");
}

#[test]
fn an_archived_object_may_be_forgotten_only_while_a_holder_has_the_file() {
    let mut cluster = with_store(1);
    cluster.make_history(1);
    cluster.run_until(30, |it| it.map.uploads().next().is_some());
    let (id, upload) = cluster.map.uploads().next().unwrap();
    let object = Object { attempt: upload.attempt, bytes: 1000, footer_bytes: 100 };
    let uploaded = Archival::Uploads { end: vec![(id, upload.attempt, Some(object))], begin: Vec::new() };
    for step in [uploaded, Archival::Catalogued(vec![id])] {
        cluster.obey(Order::Propose(Change::Archive(step)));
    }
    assert!(cluster.map.is_archived(id));

    cluster.copying_stalls = true;
    for holder in 0..3 {
        assert!(cluster.may_forget_object(id));
        cluster.lose_file(holder, id);
        cluster.run(2);
    }
    assert!(!cluster.may_forget_object(id));
}
