//! Numbered readings through the command line: strays, and replays.

use std::io::Write;

use serde_json::{Value, json};
use tidelog_client::{Client, Outcome, Reason, Receipt};
use tidelog_protocol::{HashRange, HeaderBuf, KEY_SEQ_WAS_HEADER};

use crate::support::{TestCluster, eventually, http_get};

const NEW_RUN: u64 = 1_800_000_000_000_000;

fn lines(lines: impl IntoIterator<Item = Value>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

fn reading(key_seq: u64, value: &str) -> Value {
    json!({"key": "van-7", "key_seq": key_seq, "value": value})
}

/// Such readings as a node sets them aside.
fn to_replay(readings: &[(u64, &str)]) -> String {
    lines(readings.iter().map(|(key_seq, value)| {
        json!({"partition": 9, "offset": key_seq, "saved_at_ms": 1, "key": "van-7", "value": value, "key_seq": key_seq,
               "key_seq_may_repeat": true})
    }))
}

/// Sends lines, and gives their answers in order.
fn send(cluster: &TestCluster, input: String) -> Vec<Value> {
    let mut answers = cluster.tidelog("produce vans --json").input(input).lines();
    answers.sort_by_key(|it| it["line"].as_u64());
    answers
}

/// Each delivered record's value and number.
fn log(cluster: &TestCluster) -> Vec<(String, Option<u64>)> {
    let lines = cluster.tidelog("consume vans --json --until-end").lines();
    lines.iter().filter_map(|it| Some((it["value"].as_str()?.into(), it["key_seq"].as_u64()))).collect()
}

#[test]
fn a_replaced_units_readings_are_kept_counted_and_named_and_go_on_under_a_new_run() {
    for kind in ["--partitions 2", "--slots 8 --key-seq-header"] {
        let cluster = TestCluster::running(1);
        cluster.tidelog(&format!("stream create vans --replicas 1 {kind}")).succeeds();
        let unit = |name: &str, count| lines((1..=count).map(|n| reading(n, &format!("{name} {n}"))));
        send(&cluster, unit("old", 1000));
        let answers = send(&cluster, unit("new", 500));
        assert!(answers.iter().all(|it| it["outcome"] == "saved" && it["stray"] == true), "{answers:?}");
        assert_eq!(log(&cluster).len(), 1000);

        let metrics = http_get(&cluster.nodes()[0].http, "/metrics");
        for (verdict, count) in [("first", 1), ("next", 999), ("stray", 500), ("copy", 0)] {
            let series =
                format!(r#"tidelog_numbered_readings_total{{stream="vans",verdict="{verdict}"}} {count}"#);
            assert!(metrics.lines().any(|it| it == series), "no {series} in {metrics}");
        }
        assert_eq!(
            cluster.tidelog("top vans --json").json()["strays"],
            json!([{"key": "van-7", "strays": 500}])
        );

        // Resends are kept too, and are not missing.
        send(&cluster, unit("old", 1000) + &unit("new", 500));
        cluster.tidelog("partition roll vans 1").succeeds();
        let strays = cluster.tidelog("stream strays vans").lines();
        assert!(
            strays.iter().map(|it| it["value"].as_str().unwrap()).eq((1..=500).map(|n| format!("new {n}")))
        );
        let kept = cluster.tidelog("stream strays vans --all").lines();
        assert_eq!(kept.len(), 500 + 999 + 500, "only the last reading's resend is dropped");
        assert_eq!(cluster.tidelog("stream strays vans --key van-8").succeeds(), "");

        let mut first = reading(NEW_RUN + 1, "a");
        let refusal = &send(&cluster, lines([first.clone()]))[0];
        assert_eq!((&refusal["outcome"], &refusal["expected"]), (&json!("refused"), &json!(1001)));
        first["key_seq_after"] = json!("none");
        let answers = send(&cluster, lines([first, reading(NEW_RUN + 2, "b"), reading(1001, "late")]));
        assert_eq!(log(&cluster)[1000..], [("a".into(), Some(NEW_RUN + 1)), ("b".into(), Some(NEW_RUN + 2))]);
        assert_eq!((&answers[2]["outcome"], &answers[2]["stray"]), (&json!("unknown"), &json!(true)));

        let strays = cluster.tidelog("stream strays vans --from 1h").succeeds();
        for _ in 0..2 {
            cluster.tidelog("produce vans").input(strays.clone()).succeeds();
            assert_eq!(log(&cluster).len(), 1002 + 501);
            assert_eq!(cluster.tidelog("stream strays vans").succeeds(), "");
        }
    }
}

#[test]
fn a_replay_stores_only_what_is_missing_however_often_it_is_run() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create vans --replicas 1").succeeds();
    let mut after_a_gap = reading(4, "d");
    after_a_gap["key_seq_after"] = json!(2);
    send(&cluster, lines([reading(1, "a"), reading(2, "b"), after_a_gap]));
    let set_aside = [(2, "b"), (2, "changed"), (3, "c"), (5, "e")].map(|(key_seq, value)| {
        json!({"partition": 9, "offset": key_seq, "saved_at_ms": 1, "key": "van-7", "value": value, "key_seq": key_seq,
               "key_seq_may_repeat": true})
    });
    let whole =
        [("a", Some(1)), ("b", Some(2)), ("d", Some(4)), ("changed", None), ("c", None), ("e", Some(5))];
    for _ in 0..2 {
        // Two nodes had the same file.
        cluster.tidelog("produce vans").input(lines(set_aside.clone()).repeat(2)).succeeds();
        assert_eq!(log(&cluster), whole.map(|(value, key_seq)| (value.into(), key_seq)));
    }
    send(&cluster, lines([reading(5, "e")]));
    assert_eq!(log(&cluster).len(), whole.len(), "the van's own resend is delivered");
}

#[test]
fn a_replay_goes_past_lost_readings_in_the_order_of_its_numbers() {
    for kind in ["--partitions 1", "--slots 8 --key-seq-header"] {
        let cluster = TestCluster::running(1);
        cluster.tidelog(&format!("stream create vans --replicas 1 {kind}")).succeeds();
        send(&cluster, lines([reading(1, "a")]));
        let whole = [("a", Some(1)), ("d", Some(4)), ("e", Some(5)), ("g", Some(7)), ("changed", None)];
        for _ in 0..2 {
            let input = to_replay(&[(5, "e"), (7, "g"), (4, "d"), (4, "changed")]);
            cluster.tidelog("produce vans").input(input).succeeds();
            assert_eq!(log(&cluster), whole.map(|(value, key_seq)| (value.into(), key_seq)));
        }
    }
}

#[test]
fn a_replay_refuses_what_compaction_deleted_before_it_was_switched_off() {
    let cluster = TestCluster::running(1);
    cluster
        .tidelog("stream create vans --replicas 1 --partitions 1 --slots 1 --key-seq-header --compaction on")
        .succeeds();
    send(&cluster, lines([reading(1, "a"), reading(2, "b"), reading(3, "c")]));
    cluster.tidelog("partition roll vans 1").succeeds();
    eventually("it is compacted", || (log(&cluster).len() == 1).then_some(()));
    cluster.tidelog("stream configure vans --compaction off").succeeds();
    cluster.tidelog("produce vans").input(to_replay(&[(1, "a"), (2, "b")])).fails(1, "may have deleted");
    assert_eq!(log(&cluster), [("c".into(), Some(3))]);
}

#[test]
fn a_topic_that_was_never_compacted_takes_a_replay_below_a_keys_first_number() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create vans --replicas 1 --slots 1 --key-seq-header").succeeds();
    send(&cluster, lines([reading(2, "b")]));
    for _ in 0..2 {
        cluster.tidelog("produce vans").input(to_replay(&[(1, "a")])).succeeds();
        assert_eq!(log(&cluster), [("b".into(), Some(2)), ("a".into(), None)]);
    }
}

#[test]
fn replays_at_the_same_time_store_each_line_once() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create vans --replicas 1").succeeds();
    send(&cluster, lines([reading(100, "last")]));
    for round in 1..=5 {
        let mut replays = [(); 6].map(|()| cluster.tidelog("produce vans").spawn());
        let mut inputs = replays.each_mut().map(|it| it.stdin());
        for (own, input) in (0..).zip(&mut inputs) {
            let lost = [(round, "lost"), (round, &format!("lost {own}")), (100 + 10 * round + own, "ahead")];
            input.write_all(to_replay(&lost).as_bytes()).unwrap();
        }
        drop(inputs);
        replays.into_iter().for_each(|it| drop(it.finish().succeeded()));
        assert_eq!(log(&cluster).len() as u64, 1 + 13 * round, "a line is missing, or is stored twice");
    }
}

/// The paused replay is this test, which has compared its line and has yet to send it.
#[tokio::test]
async fn a_replay_that_was_paused_does_not_store_what_another_has_stored_since() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create vans --replicas 1 --partitions 1").succeeds();
    send(&cluster, lines([reading(100, "last")]));
    let producer = Client::new(&cluster.addresses()).unwrap().producer("vans").await.unwrap();
    for (key_seq, meanwhile) in [(1, None), (2, Some("partition roll vans 1"))] {
        let mut headers = HeaderBuf::default();
        headers.push(KEY_SEQ_WAS_HEADER, Some(key_seq.to_string().as_bytes()));
        let receipt = Some(Receipt::MissingBelow(cluster.place_at_end("vans").next.lowest(HashRange::ALL)));
        cluster.tidelog("produce vans").input(to_replay(&[(key_seq, "lost")])).succeeds();
        meanwhile.map(|it| cluster.tidelog(it).succeeds());
        let late = tidelog_client::Write::new("van-7", "lost").headers(headers.as_headers());
        let outcome = producer.send(tidelog_client::Write { receipt, ..late }).await.await;
        assert_eq!(outcome, Outcome::Refused(Reason::Overtaken));
        assert_eq!(log(&cluster).len() as u64, 1 + key_seq);
    }
}

#[test]
fn a_bad_predecessor_is_refused_and_holds_its_key_back() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create vans --replicas 1").succeeds();
    let bad = [json!(1), json!("soon"), json!(-1), json!(0.5)]
        .map(|after| json!({"key": "van-7", "value": "", "key_seq": 1, "key_seq_after": after}));
    let answers = send(&cluster, lines(bad.into_iter().chain([reading(2, "b")])));
    assert!(
        answers
            .iter()
            .all(|it| it["outcome"] == "refused" && it["reason"].to_string().contains("key_seq_after"))
    );
    assert_eq!((answers.len(), log(&cluster)), (5, Vec::new()));
}
