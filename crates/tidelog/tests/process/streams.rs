//! Streams and partitions, in the shapes that scripts rely on.

use serde_json::json;

use crate::support::TestCluster;

#[test]
fn a_stream_is_created_configured_listed_and_deleted() {
    let cluster = TestCluster::running(3);
    cluster.tidelog("stream create s --partitions 2 --autoscale 2..8 --partition-rate 500").succeeds();
    cluster.tidelog("stream create other --replicas 1").succeeds();
    cluster.tidelog("stream create s").fails(1, "already exists");
    cluster.tidelog("stream configure s --retention 30d --autoscale 2..4").succeeds();

    let streams = cluster.tidelog("stream list --json").lines();
    assert_eq!((&streams[0]["name"], &streams[0]["replicas"]), (&json!("other"), &json!(1)));
    assert_eq!(
        streams[1]["autoscale"],
        json!({"min": 2, "max": 4, "records_per_s": 500.0, "bytes_per_s": null, "merge_delay_seconds": 600.0})
    );
    assert_eq!(streams[1]["retention"]["seconds"], 30.0 * 86_400.0);
    assert!(cluster.tidelog("stream list").succeeds().contains("2..4 at 500 records/s, merging after 10m"));
    cluster.tidelog("stream configure s --merge-delay 1s").fails(1, "at least 4s");

    cluster.tidelog("produce s").input("van-7 old\n").succeeds();
    cluster.tidelog("stream delete s").succeeds();
    cluster.tidelog("stream describe s").fails(1, "there is no stream `s`");
    cluster.tidelog("stream create s").succeeds();
    assert_eq!(cluster.tidelog("consume s --until-end").succeeds(), "", "a name does not inherit records");
}

#[test]
fn a_split_and_a_merge_show_in_the_lineage_from_every_node() {
    let cluster = TestCluster::with_stream(3, 1);
    let parent = cluster.led(0).0;
    assert_eq!(
        (&parent["first_hash"], &parent["last_hash"]),
        (&json!("0000000000000000"), &json!("ffffffffffffffff"))
    );
    assert_eq!(
        (&parent["state"], &parent["start_offset"], &parent["end_offset"]),
        (&json!("open"), &json!(0), &json!(null))
    );
    assert_eq!(cluster.nodes_named(&parent["replicas"]).len(), 3);
    cluster.tidelog("produce s").input("a 1\nb 2\nc 3\n").succeeds();

    let children =
        cluster.reshard(&format!("split s {} --at 4000000000000000", parent["id"]))["children"].take();
    assert_eq!(cluster.open()[1]["first_hash"], "4000000000000000");
    let merged = cluster.reshard(&format!("merge s {} {}", children[1], children[0]))["children"].take();
    for node in cluster.nodes() {
        let description =
            cluster.tidelog(&format!("stream describe s --json --lineage --cluster {}", node.listen)).json();
        let [first, .., last] = &description["partitions"].as_array().unwrap()[..] else {
            panic!("{description}")
        };
        assert!(description["epoch"].is_u64());
        assert_eq!(
            (&first["state"], &first["children"], &first["end_offset"]),
            (&json!("sealed"), &children, &json!(3))
        );
        assert_eq!(
            (&last["id"], &last["parents"], &last["start_offset"]),
            (&merged[0], &children, &json!(3))
        );
    }
}
