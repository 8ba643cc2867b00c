//! P1 and P6 under load, while the system refuses the nodes' calls on their files.

#[path = "../../../storage/tests/failing_calls/intercept.rs"]
mod intercept;

use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use self::intercept::{Kind, Outcome, intercept};
use crate::disks::with_history;
use crate::support::{Load, TestCluster, eventually, http_get};

/// Restarts a node, whose calls of this kind fail for as long as `is_failing` is set.
fn restart_failing(
    cluster: &mut TestCluster,
    node: usize,
    kind: Kind,
    error: i32,
    is_failing: &Arc<AtomicBool>,
) {
    let is_failing = is_failing.clone();
    let decide = move |call| match call == kind && is_failing.load(Ordering::Relaxed) {
        true => Outcome::Fail(error),
        false => Outcome::Proceed,
    };
    cluster.kill(node).unwrap();
    intercept(cluster.nodes()[node].dir.clone(), decide, || cluster.start(node).unwrap());
}

fn expect_stop(cluster: &mut TestCluster, node: usize, action: &str, error: i32) {
    eventually("the node stops", || cluster.pid(node).is_none().then_some(()));
    let (spec, reason) = (&cluster.nodes()[node], io::Error::from_raw_os_error(error).to_string());
    let (last_words, file) = (spec.log_tail(3), format!("cannot {action} {}", spec.dir.display()));
    assert!(last_words.contains(&file) && last_words.contains(&reason), "{last_words}");
}

#[test]
fn a_node_whose_sync_fails_stops_and_acknowledges_nothing() {
    let (mut cluster, mut load) = with_history();
    let switches: [Arc<AtomicBool>; 3] = Default::default();
    (0..3).for_each(|node| restart_failing(&mut cluster, node, Kind::Sync, libc::EIO, &switches[node]));
    cluster.expect_healthy();
    load.wait_for_writes();

    switches[0].store(true, Ordering::Relaxed);
    expect_stop(&mut cluster, 0, "sync", libc::EIO);
    load.expect_writes_to_resume();

    switches[1].store(true, Ordering::Relaxed);
    load.expect_nothing_saved_for(Duration::from_secs(1));
    expect_stop(&mut cluster, 1, "sync", libc::EIO);
    cluster.up().unwrap();
    load.expect_writes_to_resume();
    load.check(&cluster);
}

#[test]
fn the_kafka_port_says_nothing_after_a_nodes_last_words() {
    let (mut cluster, is_failing) = (TestCluster::planned(1), Arc::<AtomicBool>::default());
    cluster.listen_for_kafka().unwrap();
    cluster.up().unwrap();
    restart_failing(&mut cluster, 0, Kind::Sync, libc::EIO, &is_failing);
    cluster.expect_healthy();
    is_failing.store(true, Ordering::Relaxed);
    let _writing = cluster.tidelog("stream create s --replicas 1").spawn();
    expect_stop(&mut cluster, 0, "sync", libc::EIO);
    assert!(!cluster.log(0).contains("the Kafka port"));
}

#[test]
fn a_start_at_which_no_node_can_read_loses_nothing() {
    let (mut cluster, mut load) = with_history();
    let is_failing = Arc::new(AtomicBool::new(true));
    cluster.kill_all().unwrap();
    for node in 0..3 {
        restart_failing(&mut cluster, node, Kind::Read, libc::EIO, &is_failing);
        expect_stop(&mut cluster, node, "read", libc::EIO);
    }
    cluster.up().unwrap();
    load.expect_writes_to_resume();
    load.check(&cluster);
}

/// The simulator has no threads, and so cannot see the loop wait for a lock that one of them holds over a call.
#[test]
fn a_nodes_loop_turns_while_its_writes_hang() {
    for (is_in_run_folder, kind) in [(true, Kind::Write), (false, Kind::Write), (false, Kind::Sync)] {
        let mut cluster = TestCluster::with_stream(3, 4);
        let run_folder = cluster.folder().join("run");
        std::fs::DirBuilder::new().mode(0o700).create(&run_folder).unwrap();
        cluster.nodes_mut()[0].flags.extend(["--run-dir".into(), run_folder.display().to_string()]);
        let (node, is_hung) = (cluster.nodes()[0].clone(), Arc::<AtomicBool>::default());
        let hangs = is_hung.clone();
        let decide = move |call| match call == kind && hangs.load(Ordering::Relaxed) {
            true => Outcome::Hang,
            false => Outcome::Proceed,
        };
        cluster.kill(0).unwrap();
        let folder = if is_in_run_folder { run_folder } else { node.dir.clone() };
        intercept(folder, decide, || cluster.start(0).unwrap());
        cluster.expect_healthy();
        let mut load = Load::start(&cluster);

        is_hung.store(true, Ordering::Relaxed);
        // Only its own loop can report that, a second after the call began.
        let own_word = format!("{} has a stalled disk", node.address());
        eventually("the node reports its disk", || {
            cluster.tidelog("status").run().stdout.iter().any(|line| line.contains(&own_word)).then_some(())
        });
        load.wait_for_writes();
        for path in ["/healthz", "/metrics"] {
            eventually("the node answers", || http_get(&node.http, path).contains(" 200 ").then_some(()));
        }
        cluster.kill(0).unwrap();
        cluster.up().unwrap();
        load.wait_for_writes();
        load.check(&cluster);
    }
}
