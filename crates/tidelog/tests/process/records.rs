//! `produce` and `consume`.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidelog_protocol::MAX_VALUE_BYTES;

use crate::support::{Running, TestCluster, eventually};

fn produce(cluster: &TestCluster, records: impl IntoIterator<Item = Value>) -> Vec<Value> {
    let input: String = records.into_iter().map(|record| format!("{record}\n")).collect();
    let mut answers = cluster.tidelog("produce s --json").input(input).lines();
    answers.sort_by_key(|answer| answer["line"].as_u64());
    answers
}

fn produce_numbers(cluster: &TestCluster, numbers: std::ops::Range<u32>) {
    produce(cluster, numbers.map(|n| json!({"key": format!("van-{n}"), "value": n.to_string()})));
}

fn numbers(lines: &[Value]) -> Vec<u32> {
    let mut numbers: Vec<_> = lines.iter().filter_map(|line| line["value"].as_str()?.parse().ok()).collect();
    numbers.sort_unstable();
    numbers
}

fn last_checkpoint(lines: &[Value]) -> &str {
    lines.last().unwrap()["checkpoint"].as_str().unwrap()
}

#[test]
fn any_bytes_up_to_the_limit_come_back_as_they_went() {
    let cluster = TestCluster::with_stream(3, 1);
    let records = [
        json!({"key": "", "value": ""}),
        json!({"key": "ключ", "value": "line\nbreak \u{1b}[31m 🚚"}),
        json!({"key": "big", "value": "\0".repeat(MAX_VALUE_BYTES)}),
        json!({"key": "\u{fffd}", "key_base64": "/w==", "value": "\0\u{fffd}", "value_base64": "AP4="}),
        json!({"key": "labelled", "value": "", "headers": [
            {"name": "hop", "value": "é"},
            {"name": "hop", "value": null},
            {"name": "", "value": "\u{fffd}", "value_base64": "/w=="},
        ]}),
    ];
    let answers = produce(&cluster, records.clone());
    let lines = cluster.tidelog("consume s --json --until-end").lines();
    let read: Vec<_> = lines.iter().filter(|line| line["checkpoint"].is_null()).collect();
    assert_eq!(read.len(), records.len());
    for ((sent, answer), read) in records.iter().zip(answers).zip(read) {
        assert!(sent.as_object().unwrap().iter().all(|(field, value)| read[field] == *value));
        assert_eq!((&answer["outcome"], &answer["partition"]), (&json!("saved"), &read["partition"]));
    }
    assert!(
        cluster.tidelog("consume s --until-end").succeeds().contains("ключ\tline\\nbreak \\u{1b}[31m 🚚")
    );
}

#[test]
fn a_range_resumes_from_its_checkpoint_across_reshards() {
    let cluster = TestCluster::with_stream(3, 1);
    let ranges = ["0..3fffffffffffffff", "4000000000000000..ffffffffffffffff"];
    let read = |range, flags: &str| {
        cluster.tidelog(&format!("consume s --json --until-end --range {range} {flags}")).lines()
    };
    produce_numbers(&cluster, 0..100);
    let before = ranges.map(|range| read(range, ""));
    assert_eq!(numbers(&before.concat()), Vec::from_iter(0..100));

    let children = cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]))["children"].take();
    produce_numbers(&cluster, 100..200);
    cluster.reshard(&format!("merge s {} {}", children[0], children[1]));
    produce_numbers(&cluster, 200..300);
    let after = [0, 1].map(|n| read(ranges[n], &format!("--checkpoint {}", last_checkpoint(&before[n]))));
    assert_eq!(numbers(&after.concat()), Vec::from_iter(100..300));
}

/// However slowly the output is taken: `journal/bugs/a-slow-pipe-held-up-checkpoints.md`.
#[test]
fn checkpoints_come_in_the_middle_of_a_page() {
    let cluster = TestCluster::with_stream(3, 2);
    let padding = |n| "x".repeat(if n % 100 == 50 { 200_000 } else { 4_000 });
    produce(
        &cluster,
        (0..200).map(|n| json!({"key": format!("van-{n}"), "value": format!("{n} {}", padding(n))})),
    );
    let values = |lines: &[Value]| -> BTreeSet<_> {
        lines.iter().filter_map(|line| Some(line["value"].as_str()?.to_owned())).collect()
    };
    let lines = cluster.tidelog("consume s --json --until-end").lines();
    for run in lines.split(|line| line["checkpoint"].is_string()).filter(|run| run.len() > 1) {
        assert!(values(run).iter().map(String::len).sum::<usize>() <= 128 << 10);
    }
    for at in (0..lines.len()).filter(|at| lines[*at]["checkpoint"].is_string()) {
        let resume = format!("consume s --json --until-end --checkpoint {}", last_checkpoint(&lines[..=at]));
        assert!(values(&cluster.tidelog(&resume).lines()) == values(&lines[at..]), "from line {at}");
    }
}

#[test]
fn one_key_is_read_a_few_records_at_a_time() {
    let cluster = TestCluster::with_stream(1, 2);
    let input: String = (0..30).map(|n| format!("van-{} {n}\n", n % 3)).collect();
    cluster.tidelog("produce s").input(input).succeeds();
    let first = cluster.tidelog("consume s --json --key van-1 -n 4").lines();
    assert_eq!(numbers(&first), [1, 4, 7, 10]);
    let rest = format!("consume s --json --key van-1 --until-end --checkpoint {}", last_checkpoint(&first));
    assert_eq!(numbers(&cluster.tidelog(&rest).lines()), [13, 16, 19, 22, 25, 28]);
}

#[test]
fn a_checkpoint_of_one_key_is_no_other_readers_where_every_hash_is_read() {
    let cluster = TestCluster::with_stream(1, 1);
    for (name, flags) in [("topic", "--slots 8"), ("shards", "--hash md5")] {
        cluster.tidelog(&format!("stream create {name} {flags} --replicas 1")).succeeds();
        let input: String = (0..9).map(|n| format!("van-{} {n}\n", n % 3)).collect();
        cluster.tidelog(&format!("produce {name}")).input(input).succeeds();
        let first = cluster.tidelog(&format!("consume {name} --json --key van-1 -n 2")).lines();
        let resume =
            |command: &str| cluster.tidelog(&format!("{command} --checkpoint {}", last_checkpoint(&first)));
        let read = format!("consume {name} --json --until-end");
        assert_eq!(numbers(&resume(&format!("{read} --key van-1")).lines()), [7]);
        for other in [format!("{read} --key van-2"), read.clone(), format!("group reset {name} g")] {
            resume(&other).fails(1, "the same --key");
        }
        let printed = cluster.tidelog(&format!("{read} --key van-1")).succeeds();
        cluster.tidelog("produce s").input(printed).succeeds();
    }
}

#[test]
fn reading_from_a_time_gives_just_the_records_saved_since() {
    let cluster = TestCluster::with_stream(1, 2);
    for round in 0..12 {
        produce_numbers(&cluster, round * 100..(round + 1) * 100);
        let ids: Vec<_> = cluster.open().iter().map(|open| open["id"].clone()).collect();
        match round % 4 {
            1 => _ = cluster.tidelog(&format!("partition split s {}", ids[0])).succeeds(),
            3 => _ = cluster.tidelog(&format!("partition merge s {} {}", ids[1], ids[2])).succeeds(),
            _ => {}
        }
    }
    let all = cluster.tidelog("consume s --json --until-end").lines();
    let times: BTreeSet<_> = all.iter().filter_map(|line| line["saved_at_ms"].as_u64()).collect();
    for time in times.iter().copied().chain([1000, times.last().unwrap() + 1]) {
        let since: Vec<_> =
            all.iter().filter(|line| line["saved_at_ms"].as_u64() >= Some(time)).cloned().collect();
        let time =
            humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + std::time::Duration::from_millis(time));
        let read = cluster.tidelog(&format!("consume s --json --until-end --from {time}")).lines();
        assert_eq!(numbers(&read), numbers(&since), "from {time}");
    }
    cluster.tidelog("group reset s g --from 1h").succeeds();
    assert_eq!(numbers(&cluster.tidelog("consume s --json --group g --until-end").lines()).len(), 1200);
}

#[test]
fn a_start_at_a_time_to_come_gives_no_earlier_record() {
    let cluster = TestCluster::with_stream(1, 1);
    for command in ["consume s --until-end", "consume s --group g", "group reset s g"] {
        cluster.tidelog(&format!("{command} --from 2999-01-01T00:00:00Z")).fails(1, "has yet to come");
    }
    cluster.tidelog("group reset s g --from earliest").succeeds();
    cluster.tidelog("consume s --group g --until-end --from 2999-01-01T00:00:00Z").succeeds();

    let soon = std::time::SystemTime::now() + std::time::Duration::from_secs(2);
    let from = format!("consume s --json --from {}", humantime::format_rfc3339_millis(soon));
    let reader = cluster.tidelog(&from).spawn();
    let saved_at = eventually("it prints a record", || {
        cluster.save_numbers(0..1);
        reader.printed().find_map(|(_, line)| line["saved_at_ms"].as_u64())
    });
    assert!(tidelog_protocol::Timestamp(saved_at) >= soon.into());
}

#[test]
fn a_tail_starts_at_the_end_and_leaves_a_checkpoint_on_sigterm() {
    let cluster = TestCluster::with_stream(3, 2);
    produce_numbers(&cluster, 0..10);
    let tail = cluster.tidelog("consume s --json --from end").spawn();
    assert!(tail.next_json()["checkpoint"].is_string(), "it says when its place is fixed");
    produce_numbers(&cluster, 10..11);
    assert_eq!(eventually("the tail prints a record", || numbers(&[tail.next_json()]).pop()), 10);
    tail.signal(Signal::TERM);
    let rest = tail.finish().succeeded().json();

    produce_numbers(&cluster, 11..20);
    let resumed =
        cluster.tidelog(&format!("consume s --json --until-end --checkpoint {}", last_checkpoint(&rest)));
    assert_eq!(numbers(&resumed.lines()), Vec::from_iter(11..20));
}

#[test]
fn a_group_repeats_nothing_when_members_join_and_leave() {
    let cluster = TestCluster::with_stream(3, 2);
    let join = || cluster.tidelog("consume s --json --group g").spawn();
    let leave = |member: Running| {
        member.signal(Signal::TERM);
        member.finish().succeeded().json()
    };
    let describe = || cluster.tidelog("group describe s g --json").run().json().pop();
    let wait_for_members = |count| {
        eventually("every member has hashes", || {
            let members = describe()?["members"].as_array()?.clone();
            let ranges: BTreeSet<_> =
                members.iter().filter_map(|member| member["ranges"][0].as_str()).collect();
            (ranges.len() == count).then_some(())
        })
    };
    let first = join();
    wait_for_members(1);
    produce_numbers(&cluster, 0..1000);
    let second = join();
    produce_numbers(&cluster, 1000..2000);
    wait_for_members(2);
    let mut lines = leave(first);
    produce_numbers(&cluster, 2000..3000);
    lines.extend(leave(second));
    lines.extend(cluster.tidelog("consume s --json --group g --until-end").lines());
    assert_eq!(numbers(&lines), Vec::from_iter(0..3000));

    assert_eq!(
        cluster.tidelog("group list --json").json(),
        json!({"stream": "s", "name": "g", "members": 0})
    );
    cluster.tidelog("group reset s g").fails(2, "--from");
    cluster.tidelog("group reset s g --from start").succeeds();
    assert_eq!(numbers(&cluster.tidelog("consume s --json --group g --until-end").lines()).len(), 3000);
    cluster.tidelog("group delete s g").succeeds();
    assert_eq!(describe(), None);
}

#[test]
fn a_reading_that_is_resent_through_another_producer_is_stored_once() {
    let cluster = TestCluster::with_stream(3, 1);
    let send = |key_seqs: &[u32]| {
        let answers = produce(
            &cluster,
            key_seqs.iter().map(|n| json!({"key": "van", "value": n.to_string(), "key_seq": n})),
        );
        answers.iter().map(|answer| answer["outcome"].as_str().unwrap().to_owned()).collect::<Vec<_>>()
    };
    assert_eq!(send(&[7, 8]), ["saved", "saved"]);
    cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]));
    assert_eq!(send(&[8, 9, 11]), ["saved", "saved", "refused"]);
    assert_eq!(numbers(&cluster.tidelog("consume s --json --until-end").lines()), [7, 8, 9]);
}

#[test]
fn a_reading_that_may_not_be_first_is_refused_until_its_key_has_one() {
    let cluster = TestCluster::with_stream(1, 1);
    let send = |n: u32| {
        let reading = json!({"key": "van", "value": n.to_string(), "key_seq": n, "may_be_first": n == 0});
        produce(&cluster, [reading])[0]["outcome"].clone()
    };
    assert_eq!([1, 0, 1].map(send), ["refused", "saved", "saved"]);
    assert_eq!(numbers(&cluster.tidelog("consume s --json --until-end").lines()), [0, 1]);
}
