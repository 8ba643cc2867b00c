//! A migration rolls every open partition, as many at once as the nodes can bear.

use tidelog_control::{Branch, Change, Order};
use tidelog_protocol::{StreamSettings, Timestamp, Version, Versions};

use crate::cluster::Cluster;

fn migrating(partitions: u32) -> Cluster {
    let mut cluster = Cluster::bootstrap_in(Version::FIFTH, 3, 1);
    cluster.run(5);
    cluster.create(partitions, StreamSettings::default()).unwrap();
    cluster.run(5);
    let opening = Branch { causes: [].into(), stamp: 1, at: Timestamp(0) };
    let migration = Change::MigrateWhole(Versions::OF_THIS_BUILD.newest, opening, cluster.map.clone().into());
    cluster.obey(Order::Propose(migration));
    assert_eq!(unrolled(&cluster), partitions as usize);
    cluster
}

fn unrolled(cluster: &Cluster) -> usize {
    cluster.open().iter().filter(|it| cluster.map.must_roll(it.id)).count()
}

#[test]
fn a_migration_ends_on_nodes_that_can_bear_only_a_few_rolls_at_once() {
    for (most_intents, partitions) in [(1, 16), (16, 256)] {
        let mut cluster = migrating(partitions);
        cluster.most_intents = most_intents;
        let seconds = cluster.run_until(120, |it| unrolled(it) == 0);
        println!("{most_intents} at once: {seconds} s, {:?}", cluster.tally);
        assert_ne!(cluster.tally.rollbacks, 0);
    }
}

#[test]
fn a_roll_that_always_fails_does_not_hold_up_the_rest_of_a_migration() {
    let mut cluster = migrating(16);
    (cluster.most_intents, cluster.stuck) = (0, Some(cluster.open()[0].id));
    cluster.run(60);
    cluster.most_intents = usize::MAX;
    cluster.run_until(30, |it| unrolled(it) == 1);
}
