//! Each way of getting in without the right to.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::Serialize;
use tidelog_protocol::wire::{
    Batch, ClientFrame, Greeting, NodeFrame, Role, Session, Subscription, SubscriptionId,
};
use tidelog_protocol::{HashFunction, HashRange, PartitionId, ProducerId, Record, StreamId, codec, frame};
use tidelog_security::{Credentials, NodeIdentity, Proof, Secret, node_name};

use crate::support::{Load, PATIENCE, Run, TestCluster, eventually, exchange, http_request, tidelog};

fn make_certs(dir: &Path) -> PathBuf {
    tidelog(&format!("certs --dir {} --hosts 127.0.0.1", dir.display())).succeeds();
    dir.into()
}

/// A secured cluster with the streams `s` and `other`.
fn secured(nodes: usize) -> TestCluster {
    let mut cluster = TestCluster::planned(nodes);
    let certs = make_certs(cluster.folder());
    for node in cluster.nodes_mut() {
        node.flags =
            vec![format!("--identity={}", certs.join("node-127.0.0.1.toml").display()), "--log=debug".into()];
    }
    cluster.use_credentials(certs.join("admin.toml"));
    cluster.up().unwrap();
    for stream in ["s", "other"] {
        cluster.tidelog(&format!("stream create {stream} --replicas {nodes}")).succeeds();
    }
    cluster
}

fn file_of(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.folder().join(format!("{name}.toml"))
}

fn issue(cluster: &TestCluster, name: &str, rights: &str) -> Credentials {
    let file = file_of(cluster, name);
    cluster.tidelog(&format!("credential create {name} --out {} {rights}", file.display())).succeeds();
    Credentials::load(file).unwrap()
}

fn run_as(cluster: &TestCluster, name: &str, args: &str) -> Run {
    cluster.tidelog(args).env("TIDELOG_CREDENTIALS", file_of(cluster, name))
}

/// Sends `bytes` inside TLS, and gives all that comes back, with the error that ended it.
fn exchange_in_tls(address: &str, tls: Arc<ClientConfig>, bytes: &[u8]) -> String {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let (mut stream, mut answer) =
        (StreamOwned::new(ClientConnection::new(tls, node_name()).unwrap(), socket), Vec::new());
    let ending = stream.write_all(bytes).and_then(|()| stream.read_to_end(&mut answer));
    format!("{} {ending:?}", String::from_utf8_lossy(&answer))
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(message, &mut bytes);
    bytes
}

#[test]
fn the_promises_hold_over_tls() {
    let mut cluster = secured(3);
    let mut load = Load::start(&cluster);
    let large = format!("key {}\n", "x".repeat(1 << 20)).repeat(8);
    cluster.tidelog("produce other").input(large.clone()).succeeds();
    assert_eq!(cluster.tidelog("consume other --until-end").succeeds().len(), large.len() - 1);
    cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]));
    cluster.kill(0).unwrap();
    load.expect_writes_to_resume();
    cluster.start(0).unwrap();
    load.check(&cluster);
}

#[test]
fn a_credential_gives_its_rights_and_no_others_until_it_is_revoked() {
    let cluster = secured(3);
    let gateway = issue(&cluster, "gateway", "--produce s");
    let billing = issue(&cluster, "billing", "--consume s");
    issue(&cluster, "owner", "--admin s");
    run_as(&cluster, "gateway", "produce s").input("van 1\n").succeeds();
    assert_eq!(run_as(&cluster, "billing", "consume s --until-end --group g").succeeds(), "van\t1");
    run_as(&cluster, "owner", &format!("partition roll s {}", cluster.open()[0]["id"])).succeeds();
    for (name, args) in [
        ("gateway", "produce other"),
        ("gateway", "consume s"),
        ("gateway", "stream delete s"),
        ("billing", "produce s"),
        ("billing", "consume other"),
        ("billing", "group delete s g"),
        ("owner", "stream delete other"),
        ("owner", "credential list"),
        ("owner", "node drain 127.0.0.1:1"),
    ] {
        run_as(&cluster, name, args).input("van 2\n").fails(1, "lacks the right");
    }
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\t1");

    let tail = run_as(&cluster, "billing", "consume s --json").spawn();
    tail.next_json();
    cluster.tidelog(&format!("credential revoke {}", billing.proof().id)).succeeds();
    assert!(tail.finish().stderr.contains("revoked"));
    cluster.tidelog("credential revoke 0").fails(1, "nobody could administer");

    let secret = gateway.proof().secret.clone();
    let files = cluster
        .nodes()
        .iter()
        .flat_map(|node| node.dir.read_dir().unwrap().map(|it| it.unwrap().path()).chain([node.log_path()]));
    for bytes in files.filter_map(|path| std::fs::read(path).ok()) {
        assert!(!bytes.windows(32).any(|run| run == secret.0 || run == &secret.reveal().as_bytes()[..32]));
    }
}

#[test]
fn a_client_cannot_reach_another_stream_by_naming_its_partition() {
    let cluster = secured(1);
    let ours = issue(&cluster, "ours", "--admin other");
    cluster.tidelog("produce s").input("van private\n").succeeds();
    let partition = PartitionId(cluster.open()[0]["id"].as_u64().unwrap());
    let mut records = Vec::new();
    Record::new(HashFunction::Xxh3.hash(b"van"), b"van", b"forged").encode_into(&mut records);
    let session = Session { tag: 0, partition, producer: ProducerId(1) };
    let batch =
        Batch { session, stream: StreamId(2), epoch: 0, first_seq: 0, fresh: true, records: records.into() };
    let subscription =
        Subscription { id: SubscriptionId(1), partition, range: HashRange::ALL, from: 0, credit: 9999 };
    let frames = [
        framed(ours.proof()),
        framed(&Greeting::from(Role::Client)),
        framed(&ClientFrame::Produce(vec![batch])),
        framed(&ClientFrame::Subscribe(subscription)),
    ];
    let socket = TcpStream::connect(&cluster.nodes()[0].listen).unwrap();
    let mut stream = StreamOwned::new(ClientConnection::new(ours.tls(), node_name()).unwrap(), socket);
    stream.write_all(&frames.concat()).unwrap();
    let mut next_frame = || {
        let mut header = [0; frame::HEADER_BYTES];
        stream.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
        stream.read_exact(&mut body).unwrap();
        format!("{:?}", codec::decode::<NodeFrame>(&body).unwrap())
    };
    assert!(next_frame().contains("lacks the right produce:s"));
    assert!(next_frame().contains("Elsewhere"));
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "van\tprivate");
}

#[test]
fn strangers_are_turned_away() {
    let cluster = secured(1);
    let (listen, admin) =
        (&cluster.nodes()[0].listen, Credentials::load(file_of(&cluster, "admin")).unwrap());
    tidelog(&format!("status --cluster {listen}")).fails(1, "this cluster is secured");

    let guess = Proof { secret: Secret::random(), ..admin.proof().clone() };
    admin.with_proof(guess).save(&file_of(&cluster, "guess")).unwrap();
    run_as(&cluster, "guess", "status").fails(1, "not credentials of this cluster");

    let as_node = framed(&Greeting::from(Role::Node));
    assert!(exchange_in_tls(listen, admin.tls(), &as_node).contains("not credentials of this cluster"));
    let as_admin_and_node = [framed(admin.proof()), as_node.clone()].concat();
    assert!(exchange_in_tls(listen, admin.tls(), &as_admin_and_node).contains("only a node's certificate"));

    let foreign = make_certs(&cluster.folder().join("foreign"));
    eventually("a client distrusts another authority's node", || {
        run_as(&cluster, "foreign/admin", "status --timeout 1")
            .run()
            .stderr
            .contains("do not trust")
            .then_some(())
    });
    // A node of another authority, which is willing to trust ours.
    let read = |path: PathBuf| std::fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let mut intruder = read(foreign.join("node-127.0.0.1.toml"));
    intruder["authority"] = read(file_of(&cluster, "admin"))["authority"].clone();
    std::fs::write(file_of(&cluster, "intruder"), intruder.to_string()).unwrap();
    let intruder = NodeIdentity::load(&file_of(&cluster, "intruder")).unwrap();
    exchange_in_tls(listen, intruder.dialler().unwrap(), &as_node);
    eventually("the certificate is refused", || {
        cluster.log(0).contains("invalid peer certificate").then_some(())
    });
}

#[test]
fn http_needs_tls_and_for_all_but_health_a_credential() {
    let cluster = secured(1);
    let (http, monitor) = (&cluster.nodes()[0].http, issue(&cluster, "monitor", "--monitor"));
    let basic = |Proof { id, secret }: &Proof| {
        format!("Authorization: Basic {}\r\n", STANDARD.encode(format!("{id}:{}", secret.reveal())))
    };
    let get = |path, headers: &str| exchange_in_tls(http, monitor.tls(), &http_request(path, headers));
    assert!(!exchange(http, &http_request("/healthz", "")).contains("HTTP"));
    assert!(get("/healthz", "").contains(" 200 "));
    assert!(get("/metrics", "").contains(" 401 "));
    assert!(
        get("/metrics", &basic(&Proof { secret: Secret::random(), ..monitor.proof().clone() }))
            .contains(" 401 ")
    );
    assert!(get("/metrics", &basic(monitor.proof())).contains("tidelog_ready 1"));
    run_as(&cluster, "monitor", "stream list").fails(1, "lacks the right");
    cluster.tidelog(&format!("credential revoke {}", monitor.proof().id)).succeeds();
    eventually("it is refused", || get("/metrics", &basic(monitor.proof())).contains(" 401 ").then_some(()));
}

#[test]
fn without_security_a_node_stays_on_loopback_and_out_of_other_sites_reach() {
    let cluster = TestCluster::running(1);
    let dir = cluster.folder().join("exposed");
    for flags in
        ["--listen 0.0.0.0:1 --advertise host:1", "--listen 127.0.0.1:0 --advertise host:1 --http 0.0.0.0:1"]
    {
        tidelog(&format!("node --dir {} {flags}", dir.display())).fails(1, "--insecure");
    }
    let http = &cluster.nodes()[0].http;
    for (headers, status) in [
        (format!("Host: {http}\r\nOrigin: http://{http}\r\n"), " 200 "),
        (format!("Host: {http}\r\nOrigin: https://evil.example\r\n"), " 403 "),
        (format!("Host: {http}\r\nOrigin: null\r\n"), " 403 "),
        ("Host: rebound.example\r\nOrigin: http://rebound.example\r\n".into(), " 403 "),
    ] {
        assert!(exchange(http, &http_request("/metrics", &headers)).contains(status), "{headers}");
    }
}
