//! The HTTP port under abuse. The node runs in this process, which it would take down with it.

#![allow(clippy::disallowed_methods, reason = "this runs the real shell")]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use tidelog_local::Ports;
use tidelog_protocol::Address;
use tidelog_server::{NodeConfig, Options, Routes, Security};

/// That makes 64 places, and 32 for overflow.
const MEMORY_BYTES: usize = 8 << 20;

/// The status line, or nothing if the connection is closed first.
fn status_of(path: &str, connection: &mut TcpStream) -> String {
    connection.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    connection.write_all(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").as_bytes()).unwrap();
    let mut answer = [0; 1000];
    let length = connection.read(&mut answer).unwrap_or(0);
    String::from_utf8_lossy(&answer[..length]).lines().next().unwrap_or_default().into()
}

#[test]
fn neither_a_panic_nor_a_crowd_stops_health_checks() {
    let (folder, mut ports) = (tempfile::tempdir().unwrap(), Ports::default());
    let [listen, http] = [(); 2].map(|()| Address::from(ports.take().unwrap().as_str()));
    let node = NodeConfig { memory_bytes: MEMORY_BYTES, ..NodeConfig::new(listen.clone(), Vec::new()) };
    let options = Options {
        run_dir: None,
        kafka: None,
        network_faults: None,
        trail: None,
        dir: folder.path().into(),
        listen,
        http: Some(http.clone()),
        security: Security::LoopbackOnly,
        node,
    };
    let buggy = Router::new().route("/panic", get(async || -> () { panic!("on purpose") }));
    let self_guarding = buggy.route("/wait", get(std::future::pending::<()>));
    std::thread::spawn(|| {
        tidelog_server::run(options, Routes { self_guarding, ..Routes::default() }, None, None)
    });
    let connect = || loop {
        match TcpStream::connect(http.as_str()) {
            Ok(connection) => break connection,
            Err(_) => std::thread::sleep(Duration::from_millis(10)),
        }
    };
    while status_of("/healthz", &mut connect()) != "HTTP/1.1 200 OK" {}

    assert_eq!(status_of("/panic", &mut connect()), "");
    assert_eq!(status_of("/healthz", &mut connect()), "HTTP/1.1 200 OK");

    let mut crowd = Vec::new();
    for n in 0..300 {
        crowd.push(connect());
        if n < 100 {
            crowd[n].write_all(b"GET /wait HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        }
    }
    assert_eq!(status_of("/healthz", &mut connect()), "HTTP/1.1 200 OK");
    assert_eq!(status_of("/metrics", &mut connect()), "HTTP/1.1 503 Service Unavailable");
}
