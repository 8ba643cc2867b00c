//! What a node says of the pages of its map. It runs in this process, since no flag makes a page small.

#![allow(clippy::disallowed_methods, reason = "this runs the real shell")]

use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use tidelog_client::{Client, Write};
use tidelog_local::Ports;
use tidelog_protocol::wire::Reshard;
use tidelog_protocol::{Address, Timestamp};
use tidelog_server::{NodeConfig, Options, Routes, Security};

#[tokio::test]
async fn a_time_is_past_the_pages_only_once_their_last_partition_has_closed() {
    expect_a_time_to_be_past_the_pages(true).await;
}

#[tokio::test]
async fn so_it_is_if_the_last_page_has_no_record() {
    expect_a_time_to_be_past_the_pages(false).await;
}

async fn expect_a_time_to_be_past_the_pages(has_records: bool) {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
    let address = ports.take().unwrap();
    let (listen, store) = (Address::from(address.as_str()), folder.path().join("store"));
    let mut node = NodeConfig::new(listen.clone(), Vec::new());
    (node.control.page_partitions, node.control.linger) = (1, Duration::ZERO);
    let (dir, security) = (folder.path().join("node"), Security::LoopbackOnly);
    let options = Options {
        run_dir: None,
        kafka: None,
        network_faults: None,
        trail: None,
        dir,
        listen,
        http: None,
        security,
        node,
    };
    std::thread::spawn(|| tidelog_server::run(options, Routes::default(), None, None));
    let deadline = Instant::now() + Duration::from_secs(180);
    while TcpStream::connect(&address).is_err() {
        assert!(Instant::now() < deadline, "the node does not listen");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for args in [
        &format!("init --object-store file://{}", store.display()),
        "stream create s --partitions 1 --replicas 1 --local-retention 0s",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidelog"));
        let output =
            command.args(args.split(' ')).args(["--timeout", "90", "--cluster", &address]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let client = Client::new(&address).unwrap();
    let (admin, producer) = (client.admin(), client.producer("s").await.unwrap());
    let stream = admin.stream("s").await.unwrap();
    assert!(!admin.are_pages_before(&stream, Timestamp(u64::MAX)).await.unwrap(), "there is no page yet");

    for round in 0..3 {
        assert!(round == 1 && !has_records || producer.send(Write::new("van", "")).await.await.is_saved());
        let open = admin.describe("s", false).await.unwrap().partitions[0].partition.id;
        admin.reshard("s", Reshard::Roll(open)).await.unwrap();
    }
    while admin.history("s", None).await.unwrap().paged < 2 {
        assert!(Instant::now() < deadline, "the first two are not in pages");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let lineage = admin.describe("s", true).await.unwrap().partitions;
    let [first, second] = [&lineage[0], &lineage[1]]
        .map(|it| it.sealed_at.unwrap().max(it.partition.ending.unwrap().last_saved_at).0);
    // The answer must need neither.
    std::fs::remove_dir_all(store.join("pages")).unwrap();
    for time in [0, first, first + 1, second, second + 1, u64::MAX] {
        assert_eq!(admin.are_pages_before(&stream, Timestamp(time)).await.unwrap(), time > second, "{time}");
    }
}
