//! What the process has only so much of: descriptors, and room in its log's pipe. And who may use its HTTP port.

use std::net::TcpStream;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::kafka::{Kafka, fetch};
use crate::support::{TestCluster, eventually, exchange, http_get, http_request};

/// The cluster's first node, started by a shell after `prelude`.
pub(super) struct ByHand(Child);

impl ByHand {
    pub fn start(cluster: &TestCluster, prelude: &str, stderr: Stdio) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{prelude}; exec \"$@\""), "sh"]).args(cluster.argv(0));
        let node = Self(command.stderr(stderr).spawn().unwrap());
        eventually("it listens", || TcpStream::connect(&cluster.nodes()[0].http).ok());
        node
    }
}

impl Drop for ByHand {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_log_that_nobody_reads_holds_nothing_up() {
    let mut cluster = TestCluster::planned(1);
    cluster.nodes_mut()[0].flags = vec!["--log=debug".into()];
    let (mut node, spec) = (ByHand::start(&cluster, "true", Stdio::piped()), &cluster.nodes()[0]);
    // Each of these is worth a line, and a pipe holds a few hundred.
    for _ in 0..2000 {
        exchange(&spec.listen, &[0xff; 16]);
    }
    eventually("it is alive", || http_get(&spec.http, "/healthz").contains(" 200 ").then_some(()));
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert!(eventually("it stops", || node.0.try_wait().unwrap()).success());
}

#[test]
#[cfg(target_os = "linux")]
fn kafka_consumers_leave_descriptors_for_files() {
    const TOPICS: [&str; 4] = ["a", "b", "c", "d"];
    let mut cluster = TestCluster::planned(5);
    cluster.listen_for_kafka().unwrap();
    cluster.up().unwrap();
    for topic in TOPICS {
        cluster.tidelog(&format!("stream create {topic} --slots 10 --partitions 10 --replicas 1")).succeeds();
    }
    cluster.kill(0).unwrap();
    let mut node = ByHand::start(&cluster, "ulimit -n 600", Stdio::null());
    cluster.expect_healthy();

    let mut consumers: Vec<_> = (0..100).map(|_| Kafka::plain(&cluster)).collect();
    // All are accepted before any has readers.
    consumers.iter_mut().for_each(|it| drop(it.call(&fetch(&[], 0)).unwrap()));
    for consumer in &mut consumers {
        consumer.call(&fetch(&TOPICS, 10)).unwrap();
        let open = std::fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap().count();
        assert!(open < 550, "{open} of its 600 descriptors are in use");
    }
    // It still has some for a client, and for files.
    cluster
        .tidelog("stream create s --partitions 4")
        .env("TIDELOG_CLUSTER", &cluster.nodes()[0].listen)
        .succeeds();
    cluster.tidelog("produce s").input("van 1\n").succeeds();
    assert!(node.0.try_wait().unwrap().is_none());
}

#[test]
fn a_site_that_points_its_name_at_an_insecure_node_is_refused() {
    let mut cluster = TestCluster::planned(1);
    let http = cluster.nodes()[0].http.clone();
    cluster.nodes_mut()[0].http = http.replace("127.0.0.1", "0.0.0.0");
    cluster.nodes_mut()[0].flags = vec!["--insecure".into()];
    let _node = ByHand::start(&cluster, "export TIDELOG_HTTP_NAMES=log.example", Stdio::null());
    let get = |host: &str| exchange(&http, &http_request("/", &format!("Host: {host}\r\n")));
    let post = |headers: &str| exchange(&http, format!("POST / HTTP/1.0\r\n{headers}\r\n").as_bytes());
    assert!(get("rebound.example:7451").contains(" 403 "));
    assert!(post("Host: rebound.example\r\nOrigin: http://rebound.example\r\n").contains(" 403 "));
    assert!(get("log.example:7451").contains(" 200 ") && get(&http).contains(" 200 "));
    // No browser sends this, and a Kinesis client does.
    assert!(post("Host: balancer.example\r\n").contains("Kinesis"));
}
