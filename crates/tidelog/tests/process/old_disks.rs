//! Folders that may have gone back in time, and giving up the node that is waited for.

use std::fs;
use std::path::{Path, PathBuf};

use tidelog_client::{Client, Error, GroupEvent, GroupOptions, Start};

use crate::support::{TestCluster, eventually};

/// Each node counts its writes in a folder of its own, which a boot of its machine would empty.
fn cluster(nodes: usize) -> TestCluster {
    let mut cluster = TestCluster::planned(nodes);
    for node in 0..nodes {
        let folder = run_folder(&cluster, node).display().to_string();
        cluster.nodes_mut()[node].flags.extend(["--run-dir".into(), folder]);
    }
    cluster.up().unwrap();
    cluster.tidelog(&format!("stream create s --partitions 2 --replicas {nodes}")).succeeds();
    cluster
}

fn run_folder(cluster: &TestCluster, node: usize) -> PathBuf {
    cluster.folder().join(format!("run-{node}"))
}

fn reboot(cluster: &TestCluster, node: usize) {
    fs::remove_dir_all(run_folder(cluster, node)).unwrap();
}

/// Writes into the files that are there, as `cp` does, so that they keep their inodes.
fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap).filter(|it| it.path().is_file()) {
        fs::write(to.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
}

fn expect_to_wait_for(cluster: &TestCluster, node: usize) {
    let advice = format!("tidelog node give-up {}", cluster.nodes()[node].address());
    eventually("the status says what is waited for", || {
        cluster.tidelog("status --json").json()["problems"].to_string().contains(&advice).then_some(())
    });
    let answers = cluster
        .tidelog("produce s --json --deadline 2")
        .input("{\"key\":\"a\",\"value\":\"late\"}\n")
        .lines();
    assert_ne!(answers[0]["outcome"], "saved");
}

/// Nodes 0 and 1 save records that node 2 never gets. Then node 0 is away, and the folder of node 1 has gone back.
fn roll_back(reboots: bool) -> TestCluster {
    let mut cluster = cluster(3);
    let (folder, backup) = (cluster.nodes()[1].dir.clone(), cluster.folder().join("backup"));
    cluster.save_numbers(0..10);
    [2, 1].into_iter().for_each(|node| cluster.kill(node).unwrap());
    copy_files(&folder, &backup);
    cluster.start(1).unwrap();
    cluster.save_numbers(10..100);
    [0, 1].into_iter().for_each(|node| cluster.kill(node).unwrap());
    copy_files(&backup, &folder);
    if reboots {
        reboot(&cluster, 1);
    }
    [1, 2].into_iter().for_each(|node| cluster.start(node).unwrap());
    expect_to_wait_for(&cluster, 0);
    cluster
}

#[test]
fn a_folder_that_is_put_back_over_its_files_waits_for_the_node_that_has_more() {
    for reboots in [false, true] {
        let mut cluster = roll_back(reboots);
        cluster.start(0).unwrap();
        cluster.expect_healthy();
        assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..100));
    }
}

#[test]
fn a_node_is_given_up_and_no_checkpoint_skips_what_is_saved_afterwards() {
    let mut cluster = cluster(3);
    cluster.save_numbers(0..100);
    let (_, checkpoint) = cluster.read_numbers(None);
    cluster.kill_all().unwrap();
    (0..3).for_each(|node| reboot(&cluster, node));
    [1, 2].into_iter().for_each(|node| cluster.start(node).unwrap());
    expect_to_wait_for(&cluster, 0);

    let give_up = |node: usize| format!("node give-up {} --json", cluster.nodes()[node].address());
    cluster.tidelog(&format!("{} --accept-loss", give_up(1))).fails(1, "no group waits");
    let stakes = cluster.tidelog(&give_up(0)).fails(1, "--accept-loss").json().remove(0);
    assert_eq!(stakes["partitions"].as_array().map(Vec::len), Some(2), "{stakes}");
    assert_eq!(cluster.tidelog(&format!("{} --accept-loss", give_up(0))).json()["outcome"], "done");
    cluster.save_numbers(100..200);
    assert_eq!(cluster.read_numbers(Some(&checkpoint)).0, Vec::from_iter(100..200));
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..200));

    // It may be told before it has begun to listen.
    let _ = cluster.start(0);
    eventually("the node that was given up stops", || {
        (cluster.pid(0).is_none() && cluster.log(0).contains("this node was given up")).then_some(())
    });
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.start(0).unwrap();
    cluster.expect_healthy();
}

/// One voter of three can seal nothing.
#[test]
fn a_give_up_that_cannot_finish_says_that_it_has_begun() {
    let mut cluster = cluster(3);
    cluster.save_numbers(0..10);
    cluster.kill_all().unwrap();
    reboot(&cluster, 2);
    cluster.start(2).unwrap();
    for (node, outcome) in [(0, "done"), (1, "unfinished")] {
        let give_up =
            format!("node give-up {} --json --accept-loss --timeout 3", cluster.nodes()[node].address());
        eventually("it says how far it got", || {
            cluster.tidelog(&give_up).run().json().iter().any(|it| it["outcome"] == outcome).then_some(())
        });
    }
}

#[test]
fn with_one_node_dead_another_is_killed_and_then_reboots_cleanly() {
    let mut cluster = cluster(3);
    cluster.save_numbers(0..10);
    [0, 1].into_iter().for_each(|node| cluster.kill(node).unwrap());
    cluster.start(1).unwrap();
    cluster.save_numbers(10..20);
    cluster.stop(1).unwrap();
    reboot(&cluster, 1);
    cluster.start(1).unwrap();
    cluster.save_numbers(20..30);
}

#[test]
fn a_sole_voter_reboots_with_itself_as_a_seed_under_another_name() {
    let mut cluster = cluster(1);
    cluster.stop(0).unwrap();
    let alias = format!("localhost:{}", cluster.nodes()[0].address().rsplit_once(':').unwrap().1);
    cluster.nodes_mut()[0].flags.extend(["--seeds".into(), alias]);
    reboot(&cluster, 0);
    cluster.start(0).unwrap();
    cluster.save_numbers(0..10);
}

/// Files that keep their inodes, on a machine that has booted, pass for a loss of power.
#[tokio::test(flavor = "multi_thread")]
async fn no_kind_of_reader_goes_on_from_a_place_whose_offsets_were_used_again() {
    let mut cluster = cluster(1);
    let (folder, snapshot) = (cluster.nodes()[0].dir.clone(), cluster.folder().join("snapshot"));
    let token = |cluster: &TestCluster, flags| {
        let last = cluster.tidelog(&format!("consume s --json {flags}")).lines().pop().unwrap();
        last["checkpoint"].as_str().unwrap().to_owned()
    };
    cluster.save_numbers(0..10);
    let older = token(&cluster, "--until-end");
    cluster.kill(0).unwrap();
    copy_files(&folder, &snapshot);
    cluster.start(0).unwrap();
    cluster.save_numbers(10..100);
    let places = ["--until-end", "-n 20", "--from latest --until-end"].map(|flags| token(&cluster, flags));
    cluster.kill(0).unwrap();
    copy_files(&snapshot, &folder);
    reboot(&cluster, 0);
    cluster.start(0).unwrap();
    cluster.save_numbers(100..400);

    for place in &places {
        for command in ["consume s", "consume s --until-end", "group reset s g"] {
            cluster.tidelog(&format!("{command} --checkpoint {place}")).fails(1, "another history");
        }
    }
    let rest = cluster.tidelog(&format!("consume s --until-end --checkpoint {older}")).succeeds();
    assert_eq!(rest.lines().count(), 300);

    let client = Client::new(&cluster.addresses()).unwrap();
    let mut member = client.join("s", "sink", Default::default()).await.unwrap();
    assert!(matches!(member.next().await, Ok(Some(GroupEvent::Gained { .. }))));
    member.start_from(&places[0].parse().unwrap()).unwrap();
    assert!(matches!(member.next().await, Err(Error::OtherHistory { .. })));

    let options = GroupOptions { start: Start::Checkpoint(places[0].parse().unwrap()), ..Default::default() };
    let mut founder = client.join("s", "new", options).await.unwrap();
    assert!(matches!(founder.next().await, Ok(Some(GroupEvent::Gained { .. }))));
    assert!(matches!(founder.next().await, Err(Error::OtherHistory { .. })));
}
