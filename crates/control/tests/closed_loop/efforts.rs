//! Leads go by how busy the loops are: `journal/leads-by-load.md`.

use std::time::Duration;

use tidelog_protocol::StreamSettings;

use crate::cluster::{Cluster, Tally};

const WEAK: usize = 4;

fn cluster() -> Cluster {
    let mut cluster = Cluster::with_stream(9, 72, StreamSettings::default(), 1);
    cluster.traffic.records_per_s = 72_000.0;
    run_with(&mut cluster, 10, 1.0);
    cluster.tally = Tally::default();
    cluster
}

/// Loops are 60% busy with eight leads each, and one takes `weakness` times as long. A full one's turns pass for slow syncs.
fn run_with(cluster: &mut Cluster, seconds: usize, weakness: f64) {
    for _ in 0..seconds * 20 {
        for n in 0..cluster.nodes.len() {
            let percent = (28 + 4 * cluster.leads_of(n)) as f64 * if n == WEAK { weakness } else { 1.0 };
            let node = &mut cluster.nodes[n];
            (node.busy_percent, node.overloaded) = (percent.min(100.0) as u8, percent >= 100.0);
            node.sync_time = Duration::from_millis(if node.overloaded { 300 } else { 1 });
        }
        cluster.step();
    }
}

#[test]
fn a_node_at_half_speed_sheds_leads_until_it_has_time_and_gets_them_back_once_it_is_well() {
    let mut cluster = cluster();
    run_with(&mut cluster, 4, 2.0);
    let percents = Vec::from_iter(cluster.nodes.iter().map(|it| it.busy_percent));
    assert!(percents.iter().all(|it| *it < 90), "{percents:?}");
    run_with(&mut cluster, 120, 2.0);
    assert!(cluster.tally.transfers <= 8 && cluster.tally.rolls == 0, "{:?}", cluster.tally);
    run_with(&mut cluster, 10, 1.0);
    assert!(cluster.leads_of(WEAK) >= 6);
}

#[test]
fn a_new_controller_relieves_a_full_loop_at_once() {
    let mut cluster = cluster();
    cluster.fail_over();
    let before = cluster.leads_of(WEAK);
    run_with(&mut cluster, 3, 2.0);
    assert!(cluster.leads_of(WEAK) < before);
}

#[test]
fn leads_come_to_rest_among_loops_that_are_all_full() {
    let mut cluster = cluster();
    let transfers = [100, 90, 100, 95].map(|percent| {
        cluster.nodes.iter_mut().for_each(|node| (node.busy_percent, node.overloaded) = (percent, true));
        cluster.run(10);
        std::mem::take(&mut cluster.tally).transfers
    });
    assert!(matches!(transfers, [0..=2, 0, 0, 0]), "{transfers:?}");
}
