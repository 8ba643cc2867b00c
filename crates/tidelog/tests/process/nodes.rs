//! Starting, bootstrapping, watching and stopping nodes.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tidelog_local::EXIT_WITH_STDIN;
use tidelog_protocol::wire::SLOW_DISKS;

use crate::support::{TestCluster, eventually, http_get, numbered, tidelog};

/// Stops a cluster that would otherwise outlive a failed test.
struct Down(String);

impl Drop for Down {
    fn drop(&mut self) {
        tidelog(&format!("cluster down --dir {}", self.0)).run();
    }
}

#[test]
fn cluster_up_restarts_the_dead_and_down_stops_whoever_runs() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let down = Down(folder.path().display().to_string());
    let up = || tidelog(&format!("cluster up --nodes 3 --dir {} --json", down.0)).json();
    let listens = |node: &Value| TcpStream::connect(node["listen"].as_str().unwrap()).is_ok();
    let first = up();
    let status = tidelog(&format!("status --json --cluster {}", first["cluster"].as_str().unwrap())).json();
    assert!(status["metadata"]["voters"].as_array().unwrap().contains(&status["metadata"]["leader"]));
    assert_eq!(
        (&status["nodes"][2]["address"], &status["nodes"][2]["up"]),
        (&first["nodes"][2]["listen"], &json!(true))
    );

    for node in [&first["nodes"][0], &first["nodes"][1]] {
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
        // A dying process lets go of its ports and its folder one at a time.
        let status = || std::fs::read_to_string(format!("/proc/{}/status", node["pid"])).ok();
        let is_dead = |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        eventually("the node is gone", || status().is_none_or(is_dead).then_some(()));
    }
    let argv: Vec<String> = serde_json::from_value(first["nodes"][1]["argv"].clone()).unwrap();
    let mut by_hand = Command::new(&argv[0]).args(&argv[1..]).stderr(Stdio::null()).spawn().unwrap();
    eventually("the node is back", || listens(&first["nodes"][1]).then_some(()));
    let second = up();
    assert_ne!(second["nodes"][0]["pid"], first["nodes"][0]["pid"]);
    assert_eq!(second["nodes"][1]["pid"], by_hand.id());
    assert_eq!(second["nodes"][2], first["nodes"][2]);

    tidelog(&format!("cluster down --dir {}", down.0)).succeeds();
    assert!(!second["nodes"].as_array().unwrap().iter().any(listens));
    by_hand.wait().unwrap();
}

#[test]
fn nodes_wait_to_be_bootstrapped_and_say_when_they_are_ready() {
    let mut cluster = TestCluster::planned(3);
    (0..3).for_each(|node| cluster.start(node).unwrap());
    let http = cluster.nodes()[0].http.clone();
    eventually("the node is alive", || {
        TcpStream::connect(&http).ok().filter(|_| http_get(&http, "/healthz").contains(" 200 "))
    });
    assert!(http_get(&http, "/readyz").contains(" 503 "));
    eventually("a node says that it has no cluster", || {
        cluster.tidelog("status --timeout 0.5").run().stderr.contains("tidelog init").then_some(())
    });

    let bootstrapped = cluster.tidelog("init --json").json();
    assert_eq!(cluster.tidelog("init --json").json(), bootstrapped, "a second init changes nothing");
    eventually("the node is ready", || http_get(&http, "/readyz").contains(" 200 ").then_some(()));
    let metrics = http_get(&http, "/metrics");
    assert!(metrics.contains("\ntidelog_commit_wait_seconds_bucket{le=\"+Inf\"} "));
    assert!(
        metrics.contains("\ntidelog_metadata_requests_total ")
            && metrics.contains("\ntidelog_redirects_total 0\n")
    );
}

#[test]
fn a_folder_and_a_port_serve_one_node() {
    let mut cluster = TestCluster::with_stream(1, 1);
    let (taken, free) = (cluster.nodes()[0].clone(), cluster.ports().take().unwrap());
    let (taken_dir, free_dir) = (taken.dir.display(), cluster.folder().join("other"));
    tidelog(&format!("node --dir {taken_dir} --listen {free}")).fails(1, "another node is already using");
    for flags in [format!("--listen {}", taken.listen), format!("--listen {free} --http {}", taken.http)] {
        tidelog(&format!("node --dir {} {flags}", free_dir.display())).fails(1, "already in use");
    }
    assert!(!free_dir.exists());
    let log = tidelog(&format!("node --dir {taken_dir} --listen {free} --log-format json")).run().stderr;
    let last_words: Value = serde_json::from_str(log.lines().last().unwrap()).unwrap();
    assert_eq!(last_words["level"], "ERROR");

    let squatter = TcpListener::bind(&free).unwrap();
    let port = squatter.local_addr().unwrap().port();
    tidelog(&format!("cluster up --nodes 1 --dir {} --base-port {port}", free_dir.display()))
        .fails(1, "already in use");
    cluster.tidelog("produce s").input("still here\n").succeeds();
}

#[test]
fn a_node_of_another_cluster_is_refused() {
    let (ours, mut theirs) = (TestCluster::with_stream(3, 1), TestCluster::running(1));
    theirs.tidelog("stream create foreign --replicas 1").succeeds();
    tidelog(&format!("init --cluster {},{}", ours.addresses(), theirs.addresses()))
        .fails(1, "different clusters");

    // Their folder takes the place of one of ours, address and all.
    let mut ours = ours;
    theirs.kill(0).unwrap();
    ours.kill(2).unwrap();
    let ids = |status: Value| {
        status["nodes"].as_array().unwrap().iter().map(|it| it["id"].clone()).collect::<Vec<_>>()
    };
    let our_ids = ids(ours.status().unwrap());
    ours.nodes_mut()[2].dir.clone_from(&theirs.nodes()[0].dir);
    ours.start(2).unwrap();
    eventually("the stranger is noticed", || {
        (0..3).any(|node| ours.log(node).contains("another cluster")).then_some(())
    });

    let ask = |args: &str| ours.tidelog(&format!("{args} --cluster {}", ours.nodes()[0].listen));
    assert_eq!(ids(ask("status --json").json()), our_ids);
    assert_eq!(ask("stream list --json").json()["name"], "s");
    ask("produce s").input("still here\n").succeeds();
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_config_file() {
    let mut cluster = TestCluster::planned(0);
    let [in_file, in_env, in_flag] = [(); 3].map(|()| cluster.ports().take().unwrap());
    let (dir, file) = (cluster.folder().join("node"), cluster.folder().join("node.toml"));
    let settings = format!(
        "dir = {dir:?}\nlisten = {in_file:?}\nhttp = {in_file:?}\nseeds = [{in_flag:?}]\nzone = 'z'\nlog-format = 'json'\nstrict_recovery = true"
    );
    std::fs::write(&file, settings).unwrap();
    let command = format!("node --config {}", file.display());
    let node = tidelog(&format!("{command} --listen {in_flag}"))
        .env("TIDELOG_LISTEN", &in_env)
        .env("TIDELOG_HTTP", &in_env);
    let node = node.env(EXIT_WITH_STDIN, "true").spawn();
    tidelog(&format!("init --cluster {in_flag} --timeout 60")).succeeds();
    assert!(http_get(&in_env, "/healthz").contains(" 200 "));
    eventually("it shows its zone", || {
        (tidelog(&format!("status --json --cluster {in_flag}")).json()["nodes"][0]["zone"] == "z")
            .then_some(())
    });
    node.signal(Signal::TERM);
    let log = node.finish().succeeded().stderr;
    assert!(
        log.lines().all(|line| serde_json::from_str::<Value>(line).is_ok())
            && log.contains(r#""message":"stopped""#)
    );

    std::fs::write(&file, "zome = 'z'").unwrap();
    tidelog(&command).fails(2, "`zome` is not a setting");
    std::fs::write(&file, "network_faults = 'f'").unwrap();
    tidelog(&command).fails(2, "`network_faults` is not a setting");
}

#[test]
fn a_node_is_safe_to_stop_only_while_the_others_are_up() {
    let mut cluster = TestCluster::with_stream(3, 2);
    let (address, http) = (cluster.nodes()[0].address().to_owned(), cluster.nodes()[0].http.clone());
    let (command, path) = (format!("node safe-to-stop {address}"), format!("/safe-to-stop?node={address}"));
    assert_eq!(cluster.tidelog(&format!("{command} --wait 60s --json")).json()["safe"], true);

    cluster.stop(1).unwrap();
    cluster.tidelog(&command).fails(1, "is not safe to stop");
    cluster.tidelog(&format!("{command} --accept-slow-disks")).fails(1, "is not safe to stop");
    let answer = http_get(&http, &path);
    assert!(answer.contains(" 503 ") && answer.contains("would lose its majority"), "{answer}");
    assert!(http_get(&http, "/safe-to-stop?node=nowhere:1").contains(" 404 "));

    cluster.start(1).unwrap();
    assert!(http_get(&http, &format!("{path}&wait=60")).contains(" 200 "));
    assert!(http_get(&http, &format!("{path}&wait=60&accept_slow_disks=true")).contains(" 200 "));
    cluster.tidelog("upgrade --to 999").fails(1, "restart it with a newer build");
}

#[test]
fn slow_disks_stand_in_the_way_of_a_stop_unless_they_are_accepted() {
    let cluster = TestCluster::with_stream(3, 2);
    let (address, http) = (cluster.nodes()[0].address(), &cluster.nodes()[0].http);
    let (command, path) = (format!("node safe-to-stop {address}"), format!("/safe-to-stop?node={address}"));
    cluster.nodes().iter().for_each(|node| std::fs::write(node.dir.join("sync-delay-ms"), "250").unwrap());
    let mut producer = cluster.tidelog("produce s --json").spawn();
    let mut input = producer.stdin();
    // It ends when the producer does.
    std::thread::spawn(move || {
        while input.write_all(numbered(0).as_bytes()).is_ok() {
            std::thread::sleep(Duration::from_millis(100));
        }
    });

    eventually("they are in the way", || http_get(http, &path).contains(SLOW_DISKS).then_some(()));
    cluster.tidelog(&format!("{command} --accept-slow-disks --wait 60s")).succeeds();
    assert!(http_get(http, &format!("{path}&wait=60&accept_slow_disks=true")).contains(" 200 "));
    cluster.tidelog(&command).fails(1, "is not safe to stop");
    eventually("it is healthy, with a warning", || {
        let status = cluster.status().ok()?;
        (status["healthy"] == true && status["warnings"].to_string().contains(SLOW_DISKS)).then_some(())
    });
}

#[test]
fn with_strict_recovery_a_suspended_process_starts_again_unless_it_is_told_to_stop() {
    let mut cluster = TestCluster::planned(2);
    cluster.nodes_mut().iter_mut().for_each(|node| node.flags.push("--strict-recovery".into()));
    cluster.up().unwrap();
    let pid = cluster.pid(0);
    (0..2).for_each(|node| cluster.pause(node).unwrap());
    std::thread::sleep(Duration::from_millis(3500));
    cluster.signal(1, Signal::TERM).unwrap();
    (0..2).for_each(|node| cluster.resume(node).unwrap());
    eventually("it starts again", || {
        cluster.log(0).split_once("starting again").is_some_and(|it| it.1.contains("started")).then_some(())
    });
    eventually("the other stops", || cluster.pid(1).is_none().then_some(()));
    assert_eq!(cluster.pid(0), pid);
    let environment = std::fs::read_to_string(format!("/proc/{}/environ", pid.unwrap())).unwrap();
    assert!(environment.contains("TIDELOG_STARTED_AGAIN=true"), "it would heed --restored again");
    cluster.start(1).unwrap();
    cluster.tidelog("stream create s --replicas 1 --timeout 60").succeeds();
}
