//! `tidelog bench`, from outside. Nothing here asserts a speed.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

use crate::support::PROGRAM;

const SMALL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/process/bench/small.toml");

fn bench(dir: &TempDir, settings: &[&str]) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["bench", SMALL, "--workers", "4", "--dir"]).arg(dir.path());
    command.args(settings.iter().flat_map(|setting| ["--set", setting]));
    command
}

/// Gives the exit code and the report, having checked that no record went wrong and nothing is left.
fn run(settings: &[&str]) -> (Option<i32>, Value) {
    let dir = TempDir::new().unwrap();
    let output = bench(&dir, settings).arg("--json").output().unwrap();
    // The test harness shows this only if the test fails.
    eprint!("{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["errors"].as_object().unwrap().values().all(|count| *count == 0), "{report}");
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    (output.status.code(), report)
}

#[test]
fn a_run_accounts_for_every_record_and_every_reshard() {
    let (code, report) = run(&[]);
    assert_eq!(code, Some(0), "{report}");
    assert_eq!(report["readers"][0]["records"], report["saved"]);
    assert!(report["readers"][1]["restarts"].as_u64() > Some(0));
    assert!(report["history"][0]["records"].as_u64() > Some(2_000));
    assert!(report["reshard_wait_ms"]["count"].as_u64() > Some(0));
    assert_eq!(report["reshard_pause_ms"]["count"], 2);
    assert_eq!(report["lineage_depth"].as_u64().map(|depth| depth >= 3), Some(true));
    assert!(report["network_bytes_per_saved_byte"].as_f64() > Some(3.0));
    assert!(report["cross_zone_bytes_per_saved_byte"].is_null(), "it has no zones");
    assert!(report["archived_bytes_per_saved_byte"].is_null(), "it has no store");
}

#[test]
fn json_and_a_users_own_lines_are_checked() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let lines = (0..900).map(|n| format!("van {}\t{{\"kmh\": {n}}}\r\n", n % 30));
    std::fs::write(&file, String::from_iter(lines)).unwrap();
    for values in ["values='json'".into(), format!("values_file={:?}", file.path())] {
        let (code, report) =
            run(&[&format!("fleet={{keys=2000, producers=40, clients=6, shared_keys=5, {values}}}")]);
        assert_eq!(code, Some(0), "{report}");
        assert!(report["saved"].as_u64() > Some(2_000));
        assert_eq!(report["readers"][0]["records"], report["saved"]);
    }
}

#[test]
fn readings_are_checked_and_their_bytes_counted_across_zones_and_in_the_store() {
    let fleet = "fleet={keys=2000, producers=40, clients=6, values='readings'}";
    let (code, report) = run(&[fleet, "cluster.zones=3", "cluster.object_store=file"]);
    assert_eq!(code, Some(0), "{report}");
    let [sent, crossed, archived] = ["network", "cross_zone", "archived"]
        .map(|name| report[format!("{name}_bytes_per_saved_byte")].as_f64().unwrap());
    // Two followers' copies cross, compressed. The clients' bytes do not, and they are over twice what is saved.
    assert!(0.6 < crossed && crossed < sent - 2.0, "{report}");
    assert!((0.1..2.0).contains(&archived), "{report}");

    let (_, report) = run(&[fleet, "cluster.zones=1", "phase.*.seconds=1"]);
    assert_eq!(report["cross_zone_bytes_per_saved_byte"], 0.0);
}

#[test]
fn resent_readings_are_stored_once_through_a_kill_and_a_cut() {
    let events = "event=[{at=1, do='restart-producers', share=0.5, count=6, over=3},
        {at=1, do='isolate', target='leader', for=1}, {at=3, do='kill', target='any', for=1}]";
    let (code, report) = run(&["fleet.key_seq=true", "readers.group.restart_every=4", events]);
    assert_eq!(code, Some(0), "{report}");
    assert_eq!(report["events"].as_array().unwrap().len(), 8);
}

#[test]
fn each_network_fault_holds_writes_up_for_as_long_as_it_should() {
    for fault in ["do='isolate', for=1", "do='cut-one-way', for=1", "do='slow', ms=500, for=2"] {
        let (code, report) = run(&[&format!("event=[{{at=1, target='all', {fault}}}]")]);
        assert_eq!(code, Some(0), "{report}");
        assert!(report["ack_ms"]["max"].as_f64() > Some(900.0), "{fault}: {report}");
    }
}

#[test]
fn a_missed_expectation_and_an_event_without_a_target_each_fail_the_run() {
    let (code, report) = run(&["expect={'phases.*.saved_per_s'=1}", "phase.*.seconds=1"]);
    assert_eq!((code, &report["expect"][0]["held"]), (Some(1), &false.into()));
    let (code, report) = run(&["event=[{at=0, do='kill', target='resharding-leader'}]", "phase.*.seconds=1"]);
    assert_eq!((code, report["failures"].as_array().unwrap().len()), (Some(1), 1));
}

#[test]
fn ctrl_c_leaves_no_node_and_no_folder() {
    let dir = TempDir::new().unwrap();
    let mut child = bench(&dir, &["phase.*.seconds=100"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let dashboard = progress.find_map(|line| Some(line.split_once("http://")?.1.replace('/', ""))).unwrap();
    progress.find(|line| line.contains("rise")).unwrap();
    Command::new("sh").args(["-c", &format!("kill -INT {}", child.id())]).status().unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    assert!(std::net::TcpStream::connect(dashboard).is_err());
    // The workers share its standard error, which ends only when they have too.
    progress.for_each(drop);
}
