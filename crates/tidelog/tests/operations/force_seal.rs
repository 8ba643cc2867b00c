//! A range that has lost its majority goes on, with no wrong answer, even when the lost nodes return.

use std::io::{BufRead, BufReader};

use serde_json::Value;

use crate::site::{Site, lines, write_record};

/// A stream of one partition, on nodes that the metadata group can do without. Gives its id and nodes.
fn doomed() -> (Site, Value, Vec<usize>) {
    let mut site = Site::start(3, "--partitions 1");
    site.cluster.add_nodes(3).unwrap();
    site.cluster.up().unwrap();
    loop {
        let open = site.partitions("open").remove(0);
        let nodes = site.nodes_at(&open["replicas"]);
        if nodes.iter().filter(|node| **node < 3).count() <= 1 {
            site.wait_until_healthy();
            return (site, open["id"].clone(), nodes);
        }
        site.ok(&format!("partition roll vans {}", open["id"]));
    }
}

/// Asks without `--accept-loss` until the cluster agrees that the partition is stuck.
fn assess(site: &Site, id: &Value, lost: usize) {
    site.wait_until("the partition is given up for lost", || {
        let output = site.run(&format!("partition force-seal vans {id}"));
        assert!(!output.status.success());
        lines(&output).first().is_some_and(|it| site.nodes_at(&it["at_risk"][0]["lost"]).len() == lost)
    });
}

#[test]
fn a_survivor_that_lagged_is_all_that_is_kept() {
    let (mut site, id, nodes) = doomed();
    let force = format!("partition force-seal vans {id} --accept-loss");
    assert!(!site.run(&force).status.success(), "a partition that works must not be forced");
    site.produce(0..100);
    // A leader that is stopped hands over first, and it has every record.
    let survivor = site.cluster.node_at(site.partitions("open")[0]["leader"].as_str().unwrap()).unwrap();
    site.cluster.stop(survivor).unwrap();

    // These reach only the two that will be lost, and a reader sees them.
    site.produce(100..200);
    let mut producer = site.spawn("produce vans");
    let mut answers = BufReader::new(producer.stdout.take().unwrap()).lines();
    let mut send = |number| {
        write_record(producer.stdin.as_mut().unwrap(), number);
    };
    let mut outcome =
        || serde_json::from_str::<Value>(&answers.next().unwrap().unwrap()).unwrap()["outcome"].clone();
    send(200);
    assert_eq!(outcome(), "saved");
    let (_, beyond_the_end) = site.consume(None);
    nodes.iter().filter(|node| **node != survivor).for_each(|node| site.cluster.kill(*node).unwrap());
    site.cluster.start(survivor).unwrap();
    send(201);

    assess(&site, &id, 2);
    site.ok(&force);
    assert_eq!(outcome(), "unknown");
    send(300);
    assert_eq!(outcome(), "saved");
    assert!(producer.wait().is_ok());
    site.produce(301..400);
    assert_eq!(site.consume(Some(&beyond_the_end)).0, Vec::from_iter(300..400));
    let (kept, _) = site.consume(None);
    assert_eq!(kept, Vec::from_iter((0..100).chain(300..400)));

    site.cluster.up().unwrap();
    site.wait_until_healthy();
    site.cluster.kill(survivor).unwrap();
    assert_eq!(site.consume(None).0, kept, "the nodes that came back must serve the same history");
}

#[test]
fn with_no_survivor_and_a_split_pending_the_range_goes_on_empty() {
    let (mut site, id, nodes) = doomed();
    site.produce(0..100);
    nodes.iter().for_each(|node| site.cluster.kill(*node).unwrap());
    site.run(&format!("partition split vans {id} --timeout 3"));

    assess(&site, &id, 3);
    site.ok(&format!("partition force-seal vans {id} --accept-loss"));
    site.produce(100..200);
    site.cluster.up().unwrap();
    site.wait_until_healthy();
    assert_eq!(site.consume(None).0, Vec::from_iter(100..200));
}
