//! Replacing certificates, and their authority, in a running cluster.

use std::io;
use std::net::TcpListener;
use std::time::{SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use rustls::ServerConnection;
use tidelog_security::{Credentials, NodeIdentity, Proof};

use crate::support::secured::{connect_tls, exchange_in_tls, file_of, issue, secured_with};
use crate::support::{Load, PATIENCE, TestCluster, eventually, http_request, tidelog};

const IDENTITY: &str = "node-127.0.0.1";
const REJECTED: &str = "rejected the identity file";

fn certs(cluster: &TestCluster, flags: &str) {
    let reloads = |node| cluster.log(node).matches("reloaded the identity file").count();
    let before = [0, 1, 2].map(reloads);
    tidelog(&format!("certs --dir {} {flags}", cluster.folder().display())).succeeds();
    eventually("every node has reloaded", || (0..3).all(|node| reloads(node) > before[node]).then_some(()));
}

fn admin(cluster: &TestCluster) -> Credentials {
    Credentials::load(file_of(cluster, "admin")).unwrap()
}

fn get(cluster: &TestCluster, path: &str, credentials: &Credentials) -> String {
    let Proof { id, secret } = credentials.proof();
    let header = format!("Authorization: Basic {}\r\n", STANDARD.encode(format!("{id}:{}", secret.reveal())));
    exchange_in_tls(&cluster.nodes()[0].http, credentials.tls(), &http_request(path, &header))
}

fn metric(cluster: &TestCluster, name: &str) -> u64 {
    let (page, start) = (get(cluster, "/metrics", &admin(cluster)), format!("tidelog_{name} "));
    page.lines().find_map(|line| line.strip_prefix(&start)).expect(&page).parse().unwrap()
}

/// With each port of the first node.
fn handshakes(cluster: &TestCluster, credentials: &Credentials) -> [io::Result<()>; 3] {
    let node = &cluster.nodes()[0];
    [&node.listen, &node.http, node.kafka.as_ref().unwrap()].map(|address| {
        let mut tls = connect_tls(address, credentials)?;
        tls.conn.complete_io(&mut tls.sock).map(drop)
    })
}

#[test]
fn the_authority_is_replaced_under_load_with_no_restart() {
    let mut cluster = secured_with(3, "--log=info");
    let trusts_the_old = admin(&cluster);
    certs(&cluster, "--rotate add");
    assert!(handshakes(&cluster, &trusts_the_old).iter().all(Result::is_ok));
    let signed_by_the_old = NodeIdentity::load(&file_of(&cluster, IDENTITY)).unwrap();
    let mut load = Load::start(&cluster);
    certs(&cluster, "--rotate switch");
    assert!(handshakes(&cluster, &trusts_the_old).iter().all(Result::is_err));
    certs(&cluster, "--rotate retire");
    assert!(handshakes(&cluster, &admin(&cluster)).iter().all(Result::is_ok));
    let answer = exchange_in_tls(&cluster.nodes()[0].listen, signed_by_the_old.dialler(), b"");
    assert!(answer.contains("AlertReceived"), "{answer}");
    // The dashboard dials its own node, for each credential.
    assert!(get(&cluster, "/dashboard/cluster", &issue(&cluster, "m", "--admin *")).contains(" 200 "));

    // Stand in for a node that knows only the new authority, until another has dialled it with a good certificate.
    cluster.kill(2).unwrap();
    let identity = NodeIdentity::load(&file_of(&cluster, IDENTITY)).unwrap();
    let port = TcpListener::bind(&cluster.nodes()[2].listen).unwrap();
    port.set_nonblocking(true).unwrap();
    eventually("a node dials", || {
        let (mut socket, _) = port.accept().ok()?;
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut tls = ServerConnection::new(identity.acceptor()).unwrap();
        tls.complete_io(&mut socket).ok()?;
        tls.peer_certificates().map(drop)
    });
    drop(port);
    cluster.start(2).unwrap();
    load.wait_for_writes();
    load.check(&cluster);
    assert!((0..3).all(|node| !cluster.log(node).contains(REJECTED)));
}

#[test]
fn a_half_written_file_is_reported_and_the_old_certificate_is_kept() {
    let cluster = secured_with(3, "--log=info");
    let days_left = || {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        (metric(&cluster, "certificate_expiry_timestamp_seconds") - now).div_ceil(86_400)
    };
    certs(&cluster, "--renew --valid-for 30d");
    assert_eq!((days_left(), metric(&cluster, "identity_file_rejected")), (30, 0));

    let path = file_of(&cluster, IDENTITY);
    let whole = std::fs::read(&path).unwrap();
    std::fs::write(&path, &whole[..whole.len() / 2]).unwrap();
    eventually("it is rejected", || (metric(&cluster, "identity_file_rejected") == 1).then_some(()));
    eventually("every node says so", || {
        (0..3).all(|node| cluster.log(node).contains(REJECTED)).then_some(())
    });
    assert!(handshakes(&cluster, &admin(&cluster)).iter().all(Result::is_ok));
    cluster.tidelog("produce s").input("van 1\n").succeeds();
    assert_eq!(days_left(), 30);

    certs(&cluster, "--renew --valid-for 90d");
    eventually("it is taken up", || (metric(&cluster, "identity_file_rejected") == 0).then_some(()));
    assert_eq!(days_left(), 90);
}
