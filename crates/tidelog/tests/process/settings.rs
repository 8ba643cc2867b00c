//! A change of a stream's settings never puts an old one back.

use serde_json::json;

use crate::support::TestCluster;

#[test]
fn changes_of_different_settings_at_once_are_all_kept() {
    let cluster = TestCluster::running(3);
    for stream in ["a", "b", "c", "d"] {
        cluster.tidelog(&format!("stream create {stream} --retention 1d")).succeeds();
        let changes = ["--retention off", "--roll-bytes 1000000", "--roll-age 1h", "--key-expiry 2h"];
        let running = changes.map(|it| cluster.tidelog(&format!("stream configure {stream} {it}")).spawn());
        running.into_iter().for_each(|command| _ = command.finish().succeeded());

        let kept = cluster.tidelog(&format!("stream describe {stream} --json")).json();
        assert_eq!(
            json!([
                kept["retention"]["seconds"],
                kept["roll_bytes"],
                kept["roll_age_seconds"],
                kept["key_expiry_seconds"]
            ]),
            json!([null, 1_000_000, 3600.0, 7200.0])
        );
    }
}

#[test]
fn a_node_that_is_behind_says_so_and_lends_no_settings_to_a_change() {
    let mut cluster = TestCluster::running(3);
    cluster.tidelog("stream create vans --retention 1d").succeeds();
    cluster.expect_healthy();
    cluster.stop(2).unwrap();
    cluster.tidelog("stream configure vans --retention off").succeeds();
    cluster.tidelog("stream create invoices --replicas 1").succeeds();
    (0..2).for_each(|node| cluster.kill(node).unwrap());
    cluster.start(2).unwrap();

    let configure = cluster.tidelog("stream configure vans --roll-bytes 1000000 --timeout 120").spawn();
    for question in ["stream describe vans", "stream list"] {
        let answer = cluster.tidelog(question).run().succeeded();
        assert!(answer.stderr.contains("may be old"), "{question}: {}", answer.stderr);
    }
    cluster.tidelog("stream describe invoices --timeout 6").fails(1, "no answer from the cluster");

    (0..2).for_each(|node| cluster.start(node).unwrap());
    configure.finish().succeeded();
    cluster.expect_healthy();
    let kept = cluster.tidelog("stream describe vans --json").json();
    assert_eq!(json!([kept["retention"]["seconds"], kept["roll_bytes"]]), json!([null, 1_000_000]));
}

/// Each change is made between the other's read and its write. The settings have been the same before, and a change of them refused.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_does_not_undo_one_that_came_after_its_read() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --replicas 1 --retention 1d").succeeds();
    cluster.tidelog("stream configure s --replicas 5").fails(1, "replicas");
    let admin = tidelog_client::Client::new(&cluster.addresses()).unwrap().admin();
    let first = admin.stream_afresh("s").await.unwrap().settings;
    for _ in 0..3 {
        let mut other = Some(cluster.tidelog("stream configure s --retention off"));
        let edit = |settings| {
            other.take().map(|it| it.succeeds());
            Ok::<_, tidelog_client::Error>(tidelog_protocol::StreamSettings {
                roll_bytes: 1 << 20,
                ..settings
            })
        };
        admin.amend_stream("s", edit).await.unwrap();
        let kept = admin.stream_afresh("s").await.unwrap().settings;
        assert_eq!((kept.retention.age, kept.roll_bytes), (None, 1 << 20), "a change was undone");
        admin.configure_stream("s", first.clone()).await.unwrap();
    }
}

/// Kinesis's calls are made so, since an SDK may try one again.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_under_its_callers_nonce_undoes_none_and_is_made_once() {
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --replicas 1 --retention 1d").succeeds();
    let admin = tidelog_client::Client::new(&cluster.addresses()).unwrap().admin();
    let call = admin.once(tidelog_protocol::wire::Nonce(0x1234_5678_9abc_def0));
    for (other, roll_bytes) in [("--retention off", 1 << 20), ("--roll-bytes 2000000", 2_000_000)] {
        let mut other = Some(cluster.tidelog(&format!("stream configure s {other}")));
        let edit = |settings| {
            other.take().map(|it| it.succeeds());
            Ok::<_, tidelog_client::Error>(tidelog_protocol::StreamSettings {
                roll_bytes: 1 << 20,
                ..settings
            })
        };
        call.amend_stream("s", edit).await.unwrap();
        let kept = admin.stream_afresh("s").await.unwrap().settings;
        assert_eq!((kept.retention.age, kept.roll_bytes), (None, roll_bytes), "a change was undone");
    }
}

/// Another puts the old setting back before the first has its answer.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_is_not_made_again_over_a_later_one() {
    use tidelog_protocol::wire::{AdminResponse, NodeFrame, Response};
    let cluster = TestCluster::running(1);
    cluster.tidelog("stream create s --replicas 1 --retention 1d").succeeds();
    let undo = format!("stream configure s --retention 1d --cluster {}", cluster.addresses());
    let once = std::sync::Arc::new(std::sync::Once::new());
    let slow = crate::stale_entry::proxy(cluster.addresses(), move |frame| {
        if let NodeFrame::Reply(_, Ok(Response::Admin(AdminResponse::Done))) = frame {
            once.call_once(|| _ = crate::support::tidelog(&undo).succeeds());
        }
    });
    let admin = tidelog_client::Client::new(&slow).unwrap().pinned().admin();
    let first = admin.stream_afresh("s").await.unwrap().settings;
    let mut short = first.clone();
    short.retention.age = Some(std::time::Duration::from_secs(2));
    admin.configure_stream("s", short).await.unwrap();
    assert_eq!(admin.stream_afresh("s").await.unwrap().settings, first, "it was made twice");
}
