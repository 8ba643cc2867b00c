//! Callers that want every connection that a node has, or every request that a connection may carry.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kafka_protocol::messages::ApiVersionsRequest;
use tidelog_protocol::CredentialId;
use tidelog_protocol::wire::{CallId, ClientFrame, NodeFrame, Request};
use tidelog_security::{Credentials, NodeIdentity};

use super::kafka::{Kafka, frame};
use super::process::ByHand;
use crate::support::secured::{Connection, Tls, connect_tls, issue, secured};
use crate::support::{PATIENCE, TestCluster};

/// More than any port has places under that limit on descriptors.
const CROWD: usize = 210;

/// A node with few places, a credential that wants them all, and another.
fn small_node() -> (TestCluster, ByHand, [Credentials; 2]) {
    let mut cluster = secured(1);
    let credentials = ["greedy", "modest"].map(|name| issue(&cluster, name, "--monitor"));
    cluster.kill(0).unwrap();
    let node = ByHand::start(&cluster, "ulimit -n 600", Stdio::null());
    cluster.expect_healthy();
    (cluster, node, credentials)
}

/// `open` gives a connection on which the node has served a request.
fn check_places<T>(open: impl Fn(&TestCluster, &Credentials) -> Option<T>) {
    let (cluster, _node, [greedy, modest]) = small_node();
    let held: Vec<_> = (0..CROWD).map_while(|_| open(&cluster, &greedy)).collect();
    assert!(held.len() > 50, "one credential has only {} connections", held.len());
    assert!(open(&cluster, &modest).is_some(), "one credential has taken every place");
}

fn open_native(cluster: &TestCluster, credentials: &Credentials) -> Option<Connection> {
    let mut connection = Connection::open(&cluster.nodes()[0].listen, credentials).ok()?;
    connection.send(&ClientFrame::Call(CallId(1), Request::Identify)).ok()?;
    while !matches!(connection.receive().ok()?, NodeFrame::Reply(..)) {}
    Some(connection)
}

#[test]
fn one_credential_cannot_take_every_native_connection() {
    check_places(open_native);
}

fn open_kafka(cluster: &TestCluster, credentials: &Credentials) -> Option<Kafka<Tls>> {
    let mut kafka = Kafka::try_secured(cluster, credentials).ok()?;
    kafka.call(&frame(&ApiVersionsRequest::default(), 0)).ok().map(|_| kafka)
}

#[test]
fn one_credential_cannot_take_every_kafka_connection() {
    check_places(open_kafka);
}

fn open_http(cluster: &TestCluster, credentials: &Credentials) -> Option<Tls> {
    let password =
        STANDARD.encode(format!("{}:{}", credentials.proof().id, credentials.proof().secret.reveal()));
    let mut connection = connect_tls(&cluster.nodes()[0].http, credentials).ok()?;
    write!(connection, "HEAD /metrics HTTP/1.1\r\nAuthorization: Basic {password}\r\n\r\n").ok()?;
    let mut head = [0; 1000];
    let _ = connection.read(&mut head).ok()?;
    head.starts_with(b"HTTP/1.1 200").then_some(connection)
}

#[test]
fn one_credential_cannot_take_every_http_connection() {
    check_places(open_http);
}

/// An administrator can work out the secrets of any ids, and a revocation cannot name them.
fn never_issued(cluster: &TestCluster) -> impl Iterator<Item = Credentials> {
    let identity = NodeIdentity::load(&cluster.folder().join("node-127.0.0.1.toml")).unwrap();
    (1..=CROWD as u128).map(move |id| identity.credentials_of(CredentialId(id)))
}

#[test]
fn credentials_that_were_never_issued_make_way_on_the_native_port() {
    let (cluster, _node, [_, modest]) = small_node();
    let address = &cluster.nodes()[0].listen;
    let _held: Vec<_> = never_issued(&cluster).map(|it| Connection::open(address, &it)).collect();
    assert!(open_native(&cluster, &modest).is_some(), "they have kept every place");
}

#[test]
fn credentials_that_were_never_issued_make_way_on_the_kafka_port() {
    let (cluster, _node, [_, modest]) = small_node();
    let began = std::time::Instant::now();
    let _held: Vec<_> = never_issued(&cluster).map(|it| Kafka::try_secured(&cluster, &it)).collect();
    assert!(open_kafka(&cluster, &modest).is_some());
    assert!(began.elapsed().as_secs() < 10, "it waited for their time to run out");
}

/// Each would keep its place for 10 s.
#[test]
fn strangers_make_way_on_the_http_port() {
    let (cluster, _node, [_, modest]) = small_node();
    let _strangers: Vec<_> =
        (0..CROWD).map(|_| TcpStream::connect(&cluster.nodes()[0].http).unwrap()).collect();
    std::thread::sleep(Duration::from_secs(3));
    assert!(open_http(&cluster, &modest).is_some(), "strangers have kept every place");
}

#[test]
fn an_http2_connection_has_only_so_many_requests_at_once() -> io::Result<()> {
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    const SETTINGS: u8 = 4;
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
    };
    let cluster = TestCluster::running(1);
    let mut socket = TcpStream::connect(&cluster.nodes()[0].http)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.write_all(&[&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat())?;
    // `POST /` for Kinesis, whose body never comes.
    let post = [&[0x83, 0x86, 0x84, 0x0f, 0x10, 26][..], b"application/x-amz-json-1.1"].concat();
    socket.write_all(&(0..30).flat_map(|n| frame(HEADERS, 4, 2 * n + 1, &post)).collect::<Vec<_>>())?;
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head)?;
        socket.read_exact(&mut vec![0; usize::from(u16::from_be_bytes([head[1], head[2]]))])?;
        if [HEADERS, RESET].contains(&head[3]) {
            assert_eq!((head[3], head[8]), (RESET, 2 * 24 + 1), "the 25th request was not refused");
            return Ok(());
        }
    }
}

#[test]
fn an_http2_request_has_only_so_many_headers() -> io::Result<()> {
    let cluster = TestCluster::running(1);
    let status = |headers: usize| -> io::Result<u16> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let socket = tokio::net::TcpStream::connect(&cluster.nodes()[0].http).await?;
            let (mut sender, connection) =
                http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
            tokio::spawn(connection);
            let request = hyper::Request::get("http://localhost/metrics");
            let request = (0..headers).fold(request, |it, n| it.header(n.to_string(), ""));
            Ok(sender.send_request(request.body(String::new()).unwrap()).await.unwrap().status().as_u16())
        })
    };
    assert_eq!([status(90)?, status(101)?], [200, 431]);
    Ok(())
}
