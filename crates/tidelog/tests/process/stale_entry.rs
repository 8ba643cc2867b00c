//! An entry node whose map is behind.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};

use tidelog_client::Client;
use tidelog_protocol::wire::{NodeFrame, Response};
use tidelog_protocol::{HashRange, Timestamp, codec, frame};

use crate::support::TestCluster;

/// The address of a proxy for `node`, whose listings say that the first partition is still open.
fn stale_proxy(node: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let node = TcpStream::connect(&node).unwrap();
            let (mut from, mut to) = (client.try_clone().unwrap(), node.try_clone().unwrap());
            std::thread::spawn(move || io::copy(&mut from, &mut to));
            std::thread::spawn(move || pass_answers(node, client));
        }
    });
    address
}

fn pass_answers(mut node: TcpStream, mut client: TcpStream) -> io::Result<()> {
    let (mut held, mut chunk) = (Vec::new(), [0; 4096]);
    while let length @ 1.. = node.read(&mut chunk)? {
        held.extend(&chunk[..length]);
        let (mut rest, mut out) = (&held[..], Vec::new());
        while let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() {
            let mut answer = codec::decode(body).unwrap();
            if let NodeFrame::Reply(_, Ok(Response::Lineage(page))) = &mut answer
                && page.partitions.first().is_some_and(|it| it.partition.parents.is_empty())
            {
                page.partitions.truncate(1);
                let first = &mut page.partitions[0].partition;
                (first.ending, first.children) = (None, Vec::new());
            }
            frame::write(&answer, &mut out);
        }
        held = rest.to_vec();
        client.write_all(&out)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_time_is_found_in_partitions_that_the_entry_node_has_not_heard_of() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..100);
    cluster.tidelog("partition roll s 1").succeeds();
    cluster.save_numbers(100..200);
    cluster.tidelog("partition split s 2").succeeds();
    cluster.save_numbers(200..300);
    cluster.save_numbers(300..400);

    let all = cluster.tidelog("consume s --json --until-end").lines();
    let admin = Client::new(&stale_proxy(cluster.addresses())).unwrap().pinned().admin();
    for time in all.iter().filter_map(|line| line["saved_at_ms"].as_u64()).step_by(50) {
        let place = admin.checkpoint_at("s", HashRange::ALL, Timestamp(time)).await.unwrap();
        let since = all.iter().filter(|line| line["saved_at_ms"].as_u64() >= Some(time));
        assert_eq!(cluster.read_numbers(Some(&place.to_string())).0.len(), since.count());
    }
}
