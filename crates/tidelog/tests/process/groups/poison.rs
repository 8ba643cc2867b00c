//! Finding where a group is stuck, and passing over one record.

use serde_json::{Value, json};

use crate::support::{TestCluster, eventually};

fn describe(cluster: &TestCluster) -> Value {
    let known = |group: &Value| !group["lag_seconds"].is_null();
    eventually("its oldest record is known", || {
        Some(cluster.tidelog("group describe s g --json").json()).filter(known)
    })
}

fn records(cluster: &TestCluster, flags: &str) -> Vec<Value> {
    let mut lines = cluster.tidelog(&format!("consume s --json --until-end {flags}")).lines();
    lines.retain(|line| line["value"].is_string());
    lines.sort_by_key(|line| line["value"].as_str().unwrap().parse::<u32>().unwrap());
    lines
}

fn skip(record: &Value) -> String {
    format!("group skip s g --json --partition {} --offset {}", record["partition"], record["offset"])
}

#[test]
fn a_skip_passes_just_its_record_through_a_split_and_a_restart_until_the_group_is_reset() {
    let mut cluster = TestCluster::with_stream(1, 2);
    let produce = |cluster: &TestCluster, numbers: std::ops::Range<u32>| {
        let input: String = numbers.map(|n| format!("van-{} {n}\n", n % 7)).collect();
        cluster.tidelog("produce s").input(input).succeeds();
    };
    produce(&cluster, 0..50);
    assert_eq!(records(&cluster, "--group g").len(), 50);
    let group = describe(&cluster);
    assert_eq!((&group["lag_seconds"], &group["oldest_uncommitted"]), (&json!(0.0), &Value::Null));

    produce(&cluster, 50..51);
    let split = format!("split s {}", cluster.open()[0]["id"]);
    eventually("it has split", || {
        (cluster.reshard(&split)["outcome"] == "done" || cluster.open().len() == 3).then_some(())
    });
    produce(&cluster, 51..200);
    let all = records(&cluster, "");
    let group = describe(&cluster);
    assert!(group["lag_seconds"].as_f64().unwrap() > 0.0);
    for field in ["partition", "offset", "key", "saved_at_ms"] {
        assert_eq!(group["oldest_uncommitted"][field], all[50][field]);
    }

    let beyond = json!({"partition": all[199]["partition"], "offset": 1000});
    for absent in [&all[49], &beyond, &json!({"partition": 1000, "offset": 60})] {
        cluster.tidelog(&skip(absent)).fails(1, "has no uncommitted record");
    }
    for n in [50, 120, 120, 199] {
        assert_eq!(cluster.tidelog(&skip(&all[n])).json()["key"], all[n]["key"]);
    }
    assert!(
        describe(&cluster)["oldest_uncommitted"]["saved_at_ms"].as_u64() > all[50]["saved_at_ms"].as_u64()
    );
    cluster.kill_all().unwrap();
    cluster.up().unwrap();
    assert_eq!(records(&cluster, "--group g"), [&all[51..120], &all[121..199]].concat());
    assert_eq!(records(&cluster, "--group another"), all);

    cluster.tidelog("group reset s g --from earliest").succeeds();
    assert_eq!(records(&cluster, "--group g"), all);
}
