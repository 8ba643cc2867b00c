//! `tidelog consume` into a pipe whose reader is slow, or dies.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{TestCluster, eventually};

/// Starts one whose output nobody reads yet, and waits until there is so much.
fn unread(cluster: &TestCluster, flags: &[&str], bytes: u64) -> Child {
    let mut command = cluster.command();
    let child = command.args(["consume", "s", "--json"]).args(flags).stdout(Stdio::piped()).spawn().unwrap();
    let waiting = || ioctl_fionread(child.stdout.as_ref().unwrap()).unwrap();
    eventually("it prints", || (waiting() >= bytes).then_some(()));
    child
}

fn terminate(child: &Child) {
    kill_process(Pid::from_child(child), Signal::TERM).unwrap();
}

fn all_lines(child: &mut Child) -> Vec<Value> {
    BufReader::new(child.stdout.take().unwrap())
        .lines()
        .map(|line| serde_json::from_str(&line.unwrap()).unwrap())
        .collect()
}

fn count_records(lines: &[Value]) -> usize {
    lines.iter().filter(|line| line["key"].is_string()).count()
}

#[test]
fn lines_that_a_dead_reader_left_in_the_pipe_are_not_committed() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let mut member = unread(&cluster, &["--group", "g"], 1);
    drop(member.stdout.take());
    terminate(&member);
    member.wait().unwrap();
    assert_eq!(cluster.tidelog("consume s --json --group g --until-end").lines().len(), 10);
}

#[test]
fn a_member_that_is_terminated_within_a_batch_commits_just_what_it_printed() {
    let cluster = TestCluster::with_stream(1, 2);
    cluster.save_numbers(0..20_000);
    let mut member = unread(&cluster, &["--group", "g"], 50_000);
    terminate(&member);
    assert!(member.wait().unwrap().success());
    let rest = cluster.tidelog("consume s --json --group g --until-end").lines();
    assert_eq!(all_lines(&mut member).len() + rest.len(), 20_000);
}

#[test]
fn a_reader_that_is_terminated_within_a_batch_ends_with_an_exact_checkpoint() {
    let cluster = TestCluster::with_stream(1, 2);
    cluster.save_numbers(0..20_000);
    let mut reader = unread(&cluster, &[], 50_000);
    terminate(&reader);
    let lines = all_lines(&mut reader);
    assert!(reader.wait().unwrap().success());
    let rest = cluster.read_numbers(lines.last().unwrap()["checkpoint"].as_str()).0;
    assert_eq!(count_records(&lines) + rest.len(), 20_000);
}

#[test]
fn lines_that_a_busy_reader_has_yet_to_take_are_not_committed_at_the_end() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let mut member = unread(&cluster, &["--group", "g", "--until-end"], 1);
    std::thread::sleep(Duration::from_secs(12));
    drop(member.stdout.take());
    member.wait().unwrap();
    assert_eq!(cluster.tidelog("consume s --json --group g --until-end").lines().len(), 10);
}

#[test]
fn lines_that_a_busy_reader_has_yet_to_take_are_not_committed_when_keys_change_hands() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let mut member = unread(&cluster, &["--group", "g"], 1);
    let joiner = std::thread::scope(|scope| {
        let joiner = scope.spawn(|| cluster.tidelog("consume s --json --group g --until-end").lines().len());
        std::thread::sleep(Duration::from_secs(5));
        drop(member.stdout.take());
        terminate(&member);
        member.wait().unwrap();
        joiner.join().unwrap()
    });
    assert_eq!(joiner + cluster.tidelog("consume s --json --group g --until-end").lines().len(), 10);
}

#[test]
fn a_member_that_is_terminated_does_not_commit_what_a_live_reader_never_takes() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let mut member = unread(&cluster, &["--group", "g"], 1);
    terminate(&member);
    member.wait().unwrap();
    drop(member.stdout.take());
    let rest = cluster.tidelog("consume s --json --group g --until-end").lines();
    assert_eq!(rest.len(), 10, "lines that nobody read were committed");
}

#[test]
fn a_reader_that_is_in_mid_line_at_a_signal_gets_whole_lines_and_none_is_repeated() {
    let cluster = TestCluster::with_stream(1, 2);
    cluster.save_numbers(0..20_000);
    let mut member = unread(&cluster, &["--group", "g"], 50_000);
    let mut taken = vec![0; 10_001];
    member.stdout.as_mut().unwrap().read_exact(&mut taken).unwrap();
    terminate(&member);
    assert!(member.wait().unwrap().success());
    member.stdout.take().unwrap().read_to_end(&mut taken).unwrap();
    let lines = taken.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    let all: Vec<Value> =
        lines.chain(cluster.tidelog("consume s --json --group g --until-end").lines()).collect();
    let distinct: BTreeSet<_> = all.iter().map(|line| line["value"].as_str()).collect();
    assert_eq!((all.len(), distinct.len()), (20_000, 20_000));
}

/// Its lines cannot be taken back from among the other's.
#[test]
fn a_member_that_shares_its_pipe_commits_just_the_lines_that_were_taken() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let (mut reader, mut other) = std::io::pipe().unwrap();
    let mut command = cluster.command();
    command.args(["consume", "s", "--json", "--group", "g"]).stdout(other.try_clone().unwrap());
    let mut member = command.spawn().unwrap();
    let mut byte = [0];
    while byte != *b"\n" {
        reader.read_exact(&mut byte).unwrap();
    }
    other.write_all(b"another's\n").unwrap();
    terminate(&member);
    assert!(member.wait().unwrap().success());
    assert_eq!(cluster.tidelog("consume s --json --group g --until-end").lines().len(), 9);
    drop((command, other));
    assert!(std::io::read_to_string(reader).unwrap().contains("another's\n"));
}

/// A reader that is only slow looks like one that will never read.
#[test]
#[should_panic(expected = "lines are printed twice")]
fn known_issue_lines_that_are_read_late_from_a_shared_pipe_are_printed_again() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let (mut reader, mut other) = std::io::pipe().unwrap();
    let mut command = cluster.command();
    command.args(["consume", "s", "--json", "--group", "g"]).stdout(other.try_clone().unwrap());
    let mut member = command.spawn().unwrap();
    let mut taken = vec![0];
    reader.read_exact(&mut taken).unwrap();
    other.write_all(b"{}\n").unwrap();
    terminate(&member);
    assert!(member.wait().unwrap().success());
    drop((command, other));
    reader.read_to_end(&mut taken).unwrap();
    let again = cluster.tidelog("consume s --json --group g --until-end").lines().len();
    assert_eq!(taken.lines().count() - 1 + again, 10, "lines are printed twice");
}

/// The other writer would go on as soon as the lines were taken back, ahead of the rest of the reader's line.
#[test]
fn a_writer_that_waits_for_room_does_not_get_into_the_middle_of_a_line() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..20_000);
    let (mut reader, mut other) = std::io::pipe().unwrap();
    let mut command = cluster.command();
    command.args(["consume", "s", "--json", "--group", "g"]).stdout(other.try_clone().unwrap());
    let mut member = command.spawn().unwrap();
    let mut taken = vec![0; 10];
    reader.read_exact(&mut taken).unwrap();
    let is_full = || poll(&mut [PollFd::new(&other, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0);
    eventually("the pipe is full", || is_full().then_some(()));
    let writer =
        std::thread::spawn(move || other.write_all(format!("{}{{}}\n", " ".repeat(4000)).as_bytes()));
    terminate(&member);
    assert!(member.wait().unwrap().success());
    drop(command);
    reader.read_to_end(&mut taken).unwrap();
    writer.join().unwrap().unwrap();
    assert!(
        taken.lines().all(|line| serde_json::from_str::<Value>(&line.unwrap()).is_ok()),
        "a line is torn"
    );
}

/// The test holds the lock that a member does while it takes lines back.
#[test]
fn a_member_writes_nothing_while_another_takes_lines_back() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.save_numbers(0..10);
    let (reader, writer) = std::io::pipe().unwrap();
    let reader = std::fs::File::from(std::os::fd::OwnedFd::from(reader));
    reader.lock().unwrap();
    let args = ["consume", "s", "--json", "--group", "g", "--until-end"];
    let mut member = cluster.command().args(args).stdout(writer).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(ioctl_fionread(&reader).unwrap(), 0);
    reader.unlock().unwrap();
    assert_eq!(BufReader::new(reader).lines().count(), 10);
    assert!(member.wait().unwrap().success());
}
