//! A restore loses a group that is newer than its catalogue.

use std::fs;
use std::time::Duration;

use tidelog_client::{Client, GroupEvent, GroupOptions, Start};

use crate::object_store::archiving;
use crate::support::{TestCluster, eventually};

/// It has joined a group that was made at the stream's start, and has taken no record.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_with_a_later_start_of_its_own_makes_its_group_anew_where_it_was() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    cluster.save_numbers(0..100);
    cluster.roll_all();
    cluster.until_archived();
    let away = store.with_extension("away");
    fs::rename(&store, &away).unwrap();
    cluster.tidelog("group reset s g --from earliest").succeeds();
    let start = Start::Checkpoint(cluster.place_at_end("s"));
    let client = Client::new(&cluster.addresses()).unwrap();
    let mut member = client.join("s", "g", GroupOptions { start, ..Default::default() }).await.unwrap();
    tokio::spawn(async move {
        loop {
            match member.peek().await.unwrap() {
                Some(GroupEvent::Records(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
                _ => member.advance(),
            }
        }
    });
    let describe = |cluster: &TestCluster| {
        let group = cluster.tidelog("group describe s g --json").run();
        (group.code == Some(0)).then(|| group.json().remove(0))
    };
    eventually("it has joined", || (describe(&cluster)?["members"].as_array()?.len() == 1).then_some(()));
    tokio::time::sleep(Duration::from_secs(2)).await;

    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    _ = fs::remove_dir_all(&store);
    fs::rename(&away, &store).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    eventually("it has made the group anew", || describe(&cluster));
    let group = client.admin().describe_group("s", "g").await.unwrap();
    assert!(group.committed.next.iter().all(|(_, next)| *next == 0), "the group has skipped records");
}
