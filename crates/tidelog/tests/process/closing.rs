//! A cluster that goes on running while another is restored in its place.

use std::io::Write;
use std::net::TcpStream;

use crate::object_store::archiving;
use crate::support::{TestCluster, eventually, exchange, http_get, numbered};

fn post(address: &str, path: &str) -> String {
    let request =
        format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
    exchange(address, request.as_bytes())
}

fn until_closed(cluster: &TestCluster) {
    for node in cluster.nodes() {
        let (http, kafka) = (node.http.to_string(), node.kafka.as_ref().unwrap().to_string());
        eventually("it listens", || TcpStream::connect(&http).ok());
        for path in ["/streams/s/records", "/"] {
            eventually("it says that it is closed", || {
                let answer = post(&http, path);
                (answer.starts_with("HTTP/1.1 503") && answer.contains("this cluster is closed"))
                    .then_some(())
            });
        }
        assert!(http_get(&http, "/readyz").contains("closed"));
        eventually("the Kafka port is closed", || TcpStream::connect(&kafka).err());
    }
}

#[test]
fn a_replaced_cluster_sends_its_clients_to_the_restored_one_until_it_is_reopened() {
    let (mut old, store) = archiving(3, "");
    old.kill_all().unwrap();
    old.listen_for_kafka().unwrap();
    old.up().unwrap();
    old.save_numbers(0..10);
    old.roll_all();
    old.until_archived();
    old.save_numbers(10..11);
    old.tidelog("init --reopen").fails(1, "not closed");

    let mut new = TestCluster::planned(3);
    let both = format!("--cluster {},{}", old.addresses(), new.addresses());
    let mut producer = old.tidelog(&format!("produce s --json {both}")).spawn();
    let mut input = producer.stdin();
    input.write_all(numbered(11).as_bytes()).unwrap();
    assert_eq!(producer.next_json()["outcome"], "saved");
    let reader = old.tidelog(&format!("consume s --json {both}")).spawn();
    while reader.next_json()["value"] != "11" {}

    let saved_last = old.places_of(10..12);
    let flags = ["--json".into(), "--restore".into(), format!("file://{}", store.display())];
    let said: serde_json::Value = serde_json::from_str(&new.up_with(&flags).unwrap()).unwrap();
    until_closed(&old);
    input.write_all(numbered(20).as_bytes()).unwrap();
    assert_eq!(producer.next_json()["outcome"], "saved");
    while reader.next_json()["value"] != "20" {}
    for number in 21..29 {
        old.tidelog(&format!("produce s {both}")).input(numbered(number)).succeeds();
    }
    // A cut may have had the old cluster's last two, and the restore has said whether it had.
    let in_the_cut = crate::object_store::kept_by(&said["restored"], &saved_last);
    assert_eq!(new.read_numbers(None).0, Vec::from_iter((0..10).chain(in_the_cut).chain(20..29)));
    let id = |cluster: &TestCluster, flags: &str| {
        cluster.tidelog(&format!("status --json {flags}")).json()["id"].clone()
    };
    assert_eq!(id(&old, &both), id(&new, ""));

    // Only its own disks can tell it now.
    new.kill_all().unwrap();
    old.kill_all().unwrap();
    std::fs::remove_dir_all(store.join("replaced")).unwrap();
    (0..3).for_each(|node| old.start(node).unwrap());
    until_closed(&old);
    old.tidelog("stream describe s --timeout 3").fails(1, "this cluster is closed");
    eventually("its status says why", || {
        old.tidelog("status").succeeds().contains("init --reopen").then_some(())
    });

    old.tidelog("init --reopen").succeeds();
    old.save_numbers(12..13);
    assert_eq!(old.read_numbers(None).0, Vec::from_iter(0..13));
    eventually("the Kafka port is open", || {
        TcpStream::connect(old.nodes()[0].kafka.as_ref().unwrap().to_string()).ok()
    });
    eventually("it archives nothing", || {
        old.tidelog("status").succeeds().contains("archives nothing").then_some(())
    });
}
