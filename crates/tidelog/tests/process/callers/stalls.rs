//! Callers that stop half way. Each would keep what it holds for 10 s or 30 s, and others must not wait for that.

use std::io::{Read, Write};
use std::net::TcpStream;

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{MetadataRequest, TopicName};

use super::is_hang_up;
use super::kafka::{Kafka, frame};
use crate::support::secured::secured;
use crate::support::{PATIENCE, TestCluster, exchange};

fn with_kafka() -> TestCluster {
    let mut cluster = TestCluster::planned(1);
    cluster.listen_for_kafka().unwrap();
    cluster.up().unwrap();
    cluster
}

/// A request of about so many bytes.
fn metadata(bytes: usize) -> Vec<u8> {
    let topic = MetadataRequestTopic::default().with_name(Some(TopicName("x".repeat(100).into())));
    frame(&MetadataRequest::default().with_topics(Some(vec![topic; bytes / 100])), 1)
}

/// Whether the node has yet to answer or hang up.
fn is_waiting(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0]).is_err_and(|error| !is_hang_up(&error))
}

#[test]
fn kafka_requests_that_are_announced_and_not_sent_hold_up_nobody() {
    let cluster = with_kafka();
    let mut stalled: Vec<_> = (0..40).map(|_| Kafka::plain(&cluster)).collect();
    for (connection, length) in stalled.iter_mut().zip([50_u32 << 20, 1 << 20].repeat(20)) {
        connection.0.write_all(&[&length.to_be_bytes()[..], &[0; 30_000]].concat()).unwrap();
    }
    for bytes in [100, 1 << 20] {
        Kafka::plain(&cluster).call(&metadata(bytes)).unwrap();
    }
    assert!(stalled.iter().all(|it| is_waiting(&it.0)), "it was answered only once others had timed out");
}

#[test]
fn kafka_requests_that_fill_their_room_and_stall_make_way() {
    let cluster = with_kafka();
    let (mut bystander, mut hoarder) = (Kafka::plain(&cluster), Kafka::plain(&cluster));
    hoarder.0.write_all(&[&(60_u32 << 20).to_be_bytes()[..], &vec![0; 59 << 20]].concat()).unwrap();
    // Only a shortage closes a connection before its 30 s, and this one holds no room.
    bystander.0.write_all(&[0]).unwrap();
    let began = std::time::Instant::now();
    Kafka::plain(&cluster).call(&metadata(100)).unwrap();
    let mut large = frame(&kafka_protocol::messages::ApiVersionsRequest::default(), 0);
    large.resize(20 << 20, 0);
    large[..4].copy_from_slice(&((20_u32 << 20) - 4).to_be_bytes());
    Kafka::plain(&cluster).call(&large).unwrap();
    assert!(began.elapsed().as_secs() < 25, "it waited for the other's time to run out");
    assert!(is_hang_up(&hoarder.receive().unwrap_err()) && is_waiting(&bystander.0));
}

#[test]
fn kinesis_requests_that_are_announced_and_not_sent_hold_up_nobody() {
    let cluster = TestCluster::running(1);
    let http = &cluster.nodes()[0].http;
    let head = |length: usize| {
        let kind = "Content-Type: application/x-amz-json-1.1\r\nX-Amz-Target: Kinesis_20131202.ListStreams";
        format!("POST / HTTP/1.0\r\n{kind}\r\nContent-Length: {length}\r\n\r\n")
    };
    // Were they to queue for their room, each four would have it for 10 s, and the request would be refused after 20 s.
    let mut stalled: Vec<_> = (0..24).map(|_| TcpStream::connect(http).unwrap()).collect();
    stalled.iter_mut().for_each(|it| it.write_all(head(8_000_000).as_bytes()).unwrap());
    for _ in 0..20 {
        let began = std::time::Instant::now();
        assert!(exchange(http, (head(2) + "{}").as_bytes()).contains(" 200 "));
        assert!(began.elapsed().as_secs() < 9, "it waited for others' time to run out");
    }
}

#[test]
fn a_handshake_that_is_too_long_is_not_kept() {
    let cluster = secured(1);
    let node = &cluster.nodes()[0];
    // The first record of a hello that announces 65,000 bytes.
    let record = [&[22, 3, 1, 0x3e, 0x80, 1, 0, 0xfd, 0xe8][..], &[0; 15_996]].concat();
    for address in [&node.listen, &node.http, node.kafka.as_ref().unwrap()] {
        let (mut socket, began) = (TcpStream::connect(address).unwrap(), std::time::Instant::now());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        _ = socket.write_all(&record).and_then(|()| socket.read_to_end(&mut Vec::new()));
        assert!(began.elapsed().as_secs() < 9, "{address} kept it until its time ran out");
    }
}
