//! The time at which a record is said to have been saved.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use tidelog_client::{Client, Write};
use tidelog_protocol::Timestamp;

use crate::support::TestCluster;

/// Only a pause between a turn's look at the clock and its reading of the sockets shows it, so there are many.
#[test]
fn no_record_is_dated_before_it_was_sent_however_its_node_is_paused() {
    let mut cluster = TestCluster::with_stream(1, 1);
    let (addresses, is_done) = (cluster.addresses(), AtomicBool::new(false));
    let write = async || {
        let producer = Client::new(&addresses).unwrap().producer("s").await.unwrap();
        while !is_done.load(Ordering::Relaxed) {
            let sent_at = Timestamp::from(SystemTime::now()).0.to_string();
            drop(producer.send(Write::new("van", &sent_at)).await);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        producer.flush().await.unwrap();
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(write()));
        }
        for _ in 0..1500 {
            std::thread::sleep(Duration::from_millis(2));
            cluster.pause(0).unwrap();
            std::thread::sleep(Duration::from_millis(4));
            cluster.resume(0).unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
    });
    for line in cluster.tidelog("consume s --json --until-end").lines() {
        let sent_at = line["value"].as_str().map(|it| it.parse().unwrap());
        assert!(line["saved_at_ms"].as_u64() >= sent_at, "{line}");
    }
}
