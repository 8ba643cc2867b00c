//! A client's zone, and the count of bytes across zones.

use crate::support::*;

#[test]
fn a_producer_sends_nothing_across_zones_unless_no_node_has_its_zone() {
    let mut cluster = TestCluster::planned(3);
    cluster.spread_over_zones(3);
    cluster.up().unwrap();
    cluster.tidelog("stream create s --partitions 3").succeeds();
    let sum = |name: &str| -> u64 {
        let pages = cluster.nodes().iter().map(|node| http_get(&node.http, "/metrics"));
        let name = format!("tidelog_{name}_bytes_total ");
        pages
            .map(|page| page.lines().find_map(|line| line.strip_prefix(&name)?.parse::<u64>().ok()).unwrap())
            .sum()
    };
    let lines = String::from_iter((0..20_000u64).map(|n| format!("van-{n}\t{:x}\n", n.wrapping_pow(41))));

    let near =
        cluster.tidelog("produce s").env("TIDELOG_ZONE", "zone-1").input(lines.clone()).run().succeeded();
    assert!(!near.stderr.contains("warning"), "{near:?}");
    assert!(sum("cross_zone_client") < 20_000 && sum("cross_zone_node") > 2 * sum("saved_compressed") / 3);

    let lost = cluster.tidelog("produce s --zone zone-l").input(lines).run().succeeded();
    assert_eq!(lost.stderr.matches("no node is in zone `zone-l`").count(), 1, "{lost:?}");
    assert!(lost.stderr.contains("`zone-0`, `zone-1`, `zone-2`") && sum("cross_zone_client") > 100_000);
}
