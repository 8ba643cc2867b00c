//! Bad input gets a clear error, and harms nothing.

use rand::{Rng, SeedableRng};
use serde_json::json;
use tidelog_protocol::wire::{Greeting, Role};
use tidelog_protocol::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Random, frame};

use crate::support::{Load, TestCluster, exchange, tidelog};

fn framed(mut before: Vec<u8>, body: &[u8]) -> Vec<u8> {
    frame::write_with(&mut before, |out| out.extend(body));
    before
}

fn greeting(role: Role) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(&Greeting::from(role), &mut bytes);
    bytes
}

#[test]
fn noise_on_any_port_harms_nothing() {
    let mut cluster = TestCluster::with_stream(3, 2);
    let mut load = Load::start(&cluster);
    let mut random = Random::seed_from_u64(7);
    let mut noise =
        |most: usize| (0..random.random_range(8..most)).map(|_| random.random()).collect::<Vec<u8>>();
    for node in cluster.nodes() {
        assert!(exchange(&node.listen, &[0xff; 8]).contains("over the limit"));
        assert!(
            exchange(&node.listen, &framed(Vec::new(), b"TIDE\x63\x00")).contains("version 99 is unknown")
        );
        assert!(exchange(&node.http, b"\x00\xff\r\n\r\n").contains(" 400 "));
        exchange(&node.http, b"POST /metrics HTTP/1.0\r\nContent-Length: 999999999999999\r\n\r\n");
        for _ in 0..20 {
            exchange(&node.listen, &noise(100_000));
            exchange(&node.http, &noise(100_000));
            for role in [Role::Client, Role::Node] {
                // Noise with a good checksum gets as far as the decoders. A huge length then ends it.
                exchange(&node.listen, &[framed(greeting(role), &noise(60)), vec![0xff; 8]].concat());
            }
        }
    }
    load.wait_for_writes();
    assert!((0..3).all(|node| cluster.pid(node).is_some()));
    load.check(&cluster);
}

#[test]
fn bad_lines_are_refused_and_the_rest_go_on() {
    let cluster = TestCluster::with_stream(1, 1);
    let lines = [
        "not json".into(),
        json!({"key": "a", "value": "x".repeat(MAX_VALUE_BYTES + 1)}).to_string(),
        json!({"key": "k".repeat(MAX_KEY_BYTES + 1), "value": ""}).to_string(),
        "x".repeat(20 * MAX_VALUE_BYTES),
        json!({"key": "a", "value": "good"}).to_string(),
    ];
    let mut answers = cluster.tidelog("produce s --json").input(lines.join("\n")).lines();
    answers.sort_by_key(|answer| answer["line"].as_u64());
    assert_eq!(answers.pop().unwrap()["outcome"], "saved");
    assert!(
        answers.len() == 4 && answers.iter().all(|it| it["outcome"] == "refused" && it["reason"].is_string())
    );
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "a\tgood");
    assert_eq!(cluster.tidelog("produce s --json").input(lines[2].clone()).json()["outcome"], "refused");
    cluster.tidelog("produce s").input("a fine\n{\n").fails(1, "line 2 is refused");
}

#[test]
fn an_unknown_stream_is_an_error_everywhere() {
    let cluster = TestCluster::running(1);
    for command in [
        "produce nope",
        "consume nope",
        "consume nope --group g",
        "stream describe nope",
        "stream delete nope",
        "partition roll nope 1",
    ] {
        cluster.tidelog(&format!("{command} --json")).fails(1, "there is no stream `nope`");
    }
    cluster
        .tidelog("produce nope --json")
        .input(r#"{"key": "a", "value": "b"}"#)
        .fails(1, "there is no stream");
}

#[test]
fn a_checkpoint_that_is_damaged_or_for_something_else_is_an_error() {
    let cluster = TestCluster::with_stream(1, 1);
    cluster.tidelog("stream create other --replicas 1").succeeds();
    let lines = cluster.tidelog("consume s --json --until-end").lines();
    let token = lines[0]["checkpoint"].as_str().unwrap();
    let flipped = format!("{}{}{}", &token[..8], if &token[8..9] == "x" { "y" } else { "x" }, &token[9..]);
    for damaged in [&token[..token.len() - 2], &flipped, "nonsense"] {
        cluster.tidelog(&format!("consume s --checkpoint {damaged}")).fails(1, "damaged");
    }
    cluster.tidelog(&format!("consume other --checkpoint {token}")).fails(1, "checkpoint");
    cluster
        .tidelog(&format!("consume s --range 0..7fffffffffffffff --checkpoint {token}"))
        .fails(1, "checkpoint");
}

#[test]
fn reshards_that_make_no_sense_are_refused() {
    let cluster = TestCluster::with_stream(1, 4);
    let ids: Vec<_> = cluster.open().iter().map(|partition| partition["id"].clone()).collect();
    assert_eq!(cluster.reshard(&format!("split s {}", ids[3]))["outcome"], "done");
    let open_ids = || cluster.open().iter().map(|partition| partition["id"].clone()).collect::<Vec<_>>();
    let before = open_ids();
    for args in [
        format!("merge s {} {}", ids[0], ids[2]),
        format!("merge s {} {}", ids[0], ids[0]),
        format!("split s {}", ids[3]),
        format!("split s {} --at ffffffffffffffff", ids[0]),
        format!("split s {} --at 0", ids[0]),
        "roll s 999".into(),
    ] {
        let answer = cluster.reshard(&args);
        assert!(answer["outcome"] == "refused" && answer["reason"].is_string(), "{args}: {answer}");
    }
    assert_eq!(open_ids(), before);
}

#[test]
fn wrong_usage_exits_with_2_and_a_missing_cluster_with_1() {
    for (args, words) in [
        ("status", "--cluster"),
        ("status --cluster nowhere", "HOST:PORT"),
        ("status --cluster http://127.0.0.1:7451", "HOST:PORT"),
        ("frobnicate", "unrecognized"),
        ("stream create s --autoscale 9..2", "MIN..MAX"),
        ("stream create s --partitions 0", "--partitions"),
        ("stream create s --retention 30", "unit"),
        ("stream configure s", "--retention"),
        ("consume s --range 9..2", "FIRST..LAST"),
        ("consume s --range 0..7f", "16 hex digits"),
        ("partition split s 1 --at xyz", "hex"),
        ("node", "--dir"),
        ("node --dir d --log verbose", "--log"),
        ("node --dir d --memory 512", "--memory"),
        ("node --dir d --batch-interval 10", "--batch-interval"),
        ("node --dir d --target-wait 1ms", "--target-wait"),
        ("node --dir d --listen 0.0.0.0:7450 --insecure", "--advertise"),
    ] {
        assert!(tidelog(args).fails(2, words).stdout.is_empty());
    }
    tidelog("status --cluster 127.0.0.1:1 --timeout 0.3").fails(1, "127.0.0.1:1");
    tidelog("cluster down --dir /nowhere").fails(1, "there is no cluster");
    assert!(tidelog("completions bash").succeeds().contains("--until-end"));
}
