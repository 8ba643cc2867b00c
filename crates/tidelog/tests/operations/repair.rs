//! The data outlives every disk and every node that it was first written to.

use crate::site::Site;

/// Writes three thousand numbers over several generations of partitions.
fn with_history() -> Site {
    let site = Site::start(3, "--partitions 2");
    for generation in 0..3 {
        site.produce(generation * 1000..(generation + 1) * 1000);
        site.ok(&format!("partition split vans {}", site.partitions("open")[0]["id"]));
    }
    site
}

#[test]
fn every_disk_is_wiped_in_turn() {
    let mut site = with_history();
    for node in 0..3 {
        site.wipe(node);
        site.produce(3000 + node as u64 * 100..3100 + node as u64 * 100);
        site.wait_until_healthy();
    }
    assert_eq!(site.consume(None).0, Vec::from_iter(0..3300));
}

#[test]
fn new_nodes_take_load_and_the_founders_are_drained_and_stopped() {
    let mut site = with_history();
    let drain = |site: &Site, node: usize| format!("node drain {}", site.cluster.nodes()[node].address());
    assert!(!site.run(&drain(&site, 0)).status.success(), "three replicas need three nodes");

    site.cluster.add_nodes(3).unwrap();
    site.cluster.up().unwrap();
    site.wait_until("the new nodes have load", || {
        let hosts: Vec<_> =
            site.partitions("open").iter().flat_map(|it| site.nodes_at(&it["replicas"])).collect();
        (3..6).all(|node| hosts.contains(&node))
    });
    for node in 0..3 {
        site.ok(&drain(&site, node));
        site.cluster.kill(node).unwrap();
    }
    site.wait_until_healthy();
    site.produce(3000..3100);
    assert_eq!(site.consume(None).0, Vec::from_iter(0..3100));
}
