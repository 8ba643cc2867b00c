//! Commands that start while the cluster is away.

use crate::support::{TestCluster, eventually};

#[test]
fn consume_waits_out_an_outage_wherever_it_starts() {
    let mut cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..1);
    cluster.kill(0).unwrap();
    let consumers = ["--key van-0", "--from 1h", "--group g --from 1h"]
        .map(|flags| cluster.tidelog(&format!("consume s --until-end --timeout 2 {flags}")).spawn());
    for consumer in &consumers {
        eventually("it says something", || (!consumer.stderr().is_empty()).then_some(()));
    }
    cluster.start(0).unwrap();
    for consumer in consumers {
        assert_eq!(consumer.finish().succeeded().stdout.len(), 1);
    }
}
