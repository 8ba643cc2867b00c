//! A restore from a copy of the store, which clients meet at their own cluster's addresses.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, process, thread};

use tidelog_client::{Client, ClientOptions};
use tidelog_protocol::wire::{NodeFrame, Response};
use tidelog_protocol::{Checkpoint, HashFunction};

use crate::object_store::archiving;
use crate::stale_entry::proxy;
use crate::support::{Ran, TestCluster, numbered, tidelog};

fn copy(from: &Path, name: &str) -> PathBuf {
    let to = from.with_file_name(name);
    _ = fs::remove_dir_all(&to);
    assert!(process::Command::new("cp").arg("-a").args([from, &to]).status().unwrap().success());
    to
}

/// The store has the numbers below 10. Its nodes are dead.
fn lost_cluster(nodes: usize, before_its_end: impl FnOnce(&TestCluster)) -> (TestCluster, PathBuf) {
    let (mut cluster, store) = archiving(nodes, &format!("--replicas {nodes}"));
    cluster.save_numbers(0..10);
    cluster.roll_all();
    cluster.until_archived();
    before_its_end(&cluster);
    cluster.kill_all().unwrap();
    (cluster, store)
}

/// Restores onto the same addresses.
fn restore_as(cluster: &mut TestCluster, store: &Path, purpose: &str) {
    cluster.kill_all().unwrap();
    cluster.nodes().iter().for_each(|node| fs::remove_dir_all(&node.dir).unwrap());
    let flags = ["--restore", &format!("file://{}", store.display()), "--restore-as", purpose];
    cluster.up_with(&flags.map(String::from)).unwrap();
}

fn restore(cluster: &mut TestCluster, store: &Path) {
    restore_as(cluster, store, "real");
}

fn drill(cluster: &mut TestCluster, store: &Path) {
    restore_as(cluster, store, "drill");
}

fn catalogues(store: &Path) -> Vec<PathBuf> {
    fs::read_dir(store.join("catalogue")).unwrap().map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_restore_changes_nothing_until_it_is_told_what_it_is_for() {
    let ((_old, store), mut new) = (lost_cluster(1, |_| {}), TestCluster::planned(1));
    new.start(0).unwrap();
    let (before, url) = (catalogues(&store), format!("file://{}", store.display()));
    let init = |flags: &str| {
        tidelog(&format!("init --cluster {} --timeout 60 --restore {url}{flags}", new.addresses()))
    };
    init("").fails(1, "--restore-as real");
    for spelling in ["", "/", "//."] {
        init(&format!("{spelling} --restore-as drill")).fails(1, "the real cluster's own store");
    }
    init(" --restore-as real --allow-writes").fails(1, "only for a drill");
    let dir = new.folder().join("other");
    tidelog(&format!("cluster up --dir {} --restore {url}", dir.display())).fails(1, "--restore-as real");
    assert!(catalogues(&store) == before && !dir.exists());

    init("").env("TIDELOG_RESTORE_AS", "real").succeeds();
    init(" --restore-as drill").fails(1, "cannot be taken back");
    new.tidelog("init --allow-writes").fails(1, "no drill");
}

#[test]
fn a_producer_goes_to_a_restore_from_a_copy_only_if_that_is_called_real() {
    let mut started = None;
    let (mut cluster, store) = lost_cluster(1, |cluster| {
        let mut producer = cluster.tidelog("produce s --json").spawn();
        let mut input = producer.stdin();
        input.write_all(numbered(10).as_bytes()).unwrap();
        assert_eq!(producer.next_json()["outcome"], "saved");
        started = Some((producer, input));
    });
    let (producer, mut input) = started.unwrap();
    let copy = copy(&store, "copy");
    drill(&mut cluster, &copy);
    for flag in ["--allow-writes", "--take-over-store"] {
        cluster.tidelog(&format!("init {flag}")).succeeds();
    }
    input.write_all(numbered(11).as_bytes()).unwrap();
    thread::sleep(Duration::from_secs(4));
    assert_eq!(producer.printed().count(), 0, "it has joined the drill");

    restore(&mut cluster, &copy);
    assert_eq!(producer.next_json()["outcome"], "saved");
    assert_eq!(cluster.read_numbers(None).0.last(), Some(&11));
}

#[test]
fn a_drill_takes_no_records_at_any_address_until_writes_are_allowed() {
    let (mut cluster, store) = lost_cluster(1, |_| {});
    let (copy, mut elsewhere) = (copy(&store, "copy"), TestCluster::running(1));
    // The second is restored from its parent's own store.
    for cluster in [&mut cluster, &mut elsewhere] {
        drill(cluster, &copy);
        let ran = cluster.tidelog("produce s --json --deadline 2").input(numbered(10)).run();
        assert_ne!(ran.json()[0]["outcome"], "saved", "it has saved into the drill");
        assert!(cluster.tidelog("status").succeeds().contains("takes no records"));
        assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..10));
    }
    elsewhere.tidelog("init --allow-writes").succeeds();
    elsewhere.save_numbers(20..21);
    assert!(!copy.join("replaced").exists(), "a drill has fenced a cluster");
}

/// Without that object, the restored cluster would sweep what the old one had uploaded after its last catalogue.
#[test]
fn a_restore_that_fails_after_its_claim_has_its_horizon_written_by_the_next() {
    let (_old, store) = lost_cluster(1, |_| {});
    for has_other_nodes in [false, true] {
        let (store, first) = (copy(&store, "copy"), TestCluster::planned(1));
        let (restore, horizons) =
            (format!("init --restore file://{}", store.display()), store.join("restored-from"));
        let mut clusters = [first, TestCluster::planned(1)];
        clusters.iter_mut().for_each(|it| it.start(0).unwrap());
        fs::write(&horizons, "").unwrap();
        clusters[0].tidelog(&restore).fails(1, "cannot use the object store");
        fs::remove_file(&horizons).unwrap();
        clusters[usize::from(has_other_nodes)].tidelog(&restore).succeeds();
        assert_eq!(fs::read_dir(&horizons).unwrap().count(), 1 + usize::from(has_other_nodes));
    }
}

#[test]
fn a_checkpoint_of_a_drill_is_valid_only_there_and_in_what_is_restored_from_that() {
    let ((_original, store), mut cluster) = (lost_cluster(1, |_| {}), TestCluster::running(1));
    let copy = copy(&store, "copy");
    drill(&mut cluster, &copy);
    let (_, place) = cluster.read_numbers(None);
    drill(&mut cluster, &copy);
    cluster.tidelog("init --allow-writes").succeeds();
    cluster.save_numbers(20..21);
    assert_eq!(cluster.read_numbers(Some(&place)).0, [20]);
    let reader = cluster.tidelog("consume s --json").spawn();
    while reader.next_json()["value"] != "20" {}

    restore(&mut cluster, &store);
    assert!(reader.finish().stderr.contains("taken in another restore"));
    for command in ["consume s --until-end", "group reset s g"] {
        cluster.tidelog(&format!("{command} --checkpoint {place}")).fails(1, "taken in another restore");
    }
}

/// The cluster goes back to a backup with the numbers below 10, and a reader passes that jump. It then goes back to one with
/// what `second` has added. This gives the reader's next run.
fn after_two_backups(cluster: TestCluster, second: impl Fn(&TestCluster)) -> Ran {
    after_two_backups_from(cluster, second, String::new, |_| {})
}

/// The same, where `flags` say where the reader was before the first loss, and `edit` changes its place before the second.
fn after_two_backups_from(
    mut cluster: TestCluster,
    second: impl Fn(&TestCluster),
    flags: impl Fn() -> String,
    edit: impl Fn(&mut Checkpoint),
) -> Ran {
    let mut back_up = |write: &dyn Fn(&TestCluster), name: &str| {
        write(&cluster);
        cluster.kill_all().unwrap();
        let backups = [0, 1, 2].map(|node| copy(&cluster.nodes()[node].dir, &format!("{name}-{node}")));
        cluster.up().unwrap();
        backups
    };
    let backups = [back_up(&|it| it.save_numbers(0..10), "first"), back_up(&second, "second")];
    let mut go_back = |backups: &[PathBuf], numbers, flags: &str| {
        cluster.kill_all().unwrap();
        for (node, backup) in backups.iter().enumerate() {
            copy(backup, &format!("node-{node}"));
            cluster.start(node).unwrap();
        }
        cluster.give_up_lost_writes();
        cluster.save_numbers(numbers);
        cluster.tidelog(&format!("consume s --json --until-end {flags}")).run()
    };
    let last = go_back(&backups[0], 20..30, &flags()).succeeded().json().pop().unwrap();
    let mut place = last["checkpoint"].as_str().unwrap().parse().unwrap();
    edit(&mut place);
    go_back(&backups[1], 30..40, &format!("--checkpoint {place}"))
}

/// Its place is then in a jump that was given up, just as one of a drill's would be.
#[test]
fn a_reader_goes_on_when_a_restored_cluster_has_gone_back_to_a_backup_twice() {
    let (mut cluster, store) = lost_cluster(3, |_| {});
    restore(&mut cluster, &store);
    cluster.tidelog("stream delete s").succeeds();
    cluster.tidelog("stream create s --partitions 1").succeeds();
    let lines = after_two_backups(cluster, |_| {}).succeeded().json();
    assert!(lines.iter().filter_map(|it| it["value"].as_str()?.parse::<u32>().ok()).eq(30..40));
}

/// Only one of the partitions has more.
#[test]
fn a_reader_does_not_skip_what_only_the_second_of_two_backups_has() {
    let ran = after_two_backups(TestCluster::with_stream(3, 4), |it| it.save_numbers(10..11));
    assert!(ran.code == Some(1) && ran.stderr.contains("later backup"), "{ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_clients_next_producer_does_not_join_a_drill() {
    let (mut cluster, store) = lost_cluster(1, |_| {});
    cluster.up().unwrap();
    let options = ClientOptions { call_timeout: Duration::from_secs(3), ..Default::default() };
    let client = Client::new(&cluster.addresses()).unwrap();
    drop(client.producer("s").await.unwrap());
    cluster.kill_all().unwrap();
    drill(&mut cluster, &copy(&store, "copy"));
    let refusal = client.with(options).producer("s").await.expect_err("it has joined the drill");
    assert!(refusal.to_string().contains("as a drill"), "{refusal}");
    restore(&mut cluster, &store);
    client.producer("s").await.unwrap();
}

/// Whoever resumes from the last checkpoint that was printed must be refused again.
#[test]
fn a_drills_checkpoint_from_an_earlier_build_is_not_passed_on_as_a_valid_one() {
    let (mut cluster, store) = lost_cluster(1, |_| {});
    drill(&mut cluster, &copy(&store, "copy"));
    let mut place = Checkpoint { taken_in: None, ..cluster.place_at_end("s") }.to_string();
    restore(&mut cluster, &store);
    for _ in 0..2 {
        let ran =
            cluster.tidelog(&format!("consume s --json --checkpoint {place}")).fails(1, "another restore");
        place = ran.json().pop().map_or(place, |last| last["checkpoint"].as_str().unwrap().into());
    }
    cluster.tidelog(&format!("group reset s g --checkpoint {place}")).fails(1, "another restore");
}

#[test]
fn the_folders_of_a_cluster_without_a_store_are_restored_as_the_operator_says() {
    let mut old = TestCluster::with_stream(1, 1);
    old.save_numbers(0..10);
    old.kill_all().unwrap();
    let folder = old.nodes()[0].dir.clone();
    for (purpose, folder) in [("real", copy(&folder, "copy")), ("drill", folder)] {
        let url = format!("file://{}", old.folder().join(purpose).display());
        tidelog(&format!("salvage {} --object-store {url}", folder.display())).succeeds();
        let mut new = TestCluster::planned(1);
        new.start(0).unwrap();
        new.tidelog(&format!("init --restore {url} --restore-as {purpose}")).succeeds();
        assert_eq!(new.tidelog("status").succeeds().contains("takes no records"), purpose == "drill");
    }
}

/// The one hash that stands for the first backup's partition is in the other child.
#[test]
fn a_reader_does_not_skip_what_a_second_backup_has_only_in_one_child_of_a_split() {
    let ran = after_two_backups(TestCluster::with_stream(3, 1), |cluster| {
        cluster.reshard(&format!("split s {} --at 0000000000000001", cluster.open()[0]["id"]));
        cluster.save_numbers(10..20);
    });
    assert!(ran.code == Some(1) && ran.stderr.contains("later backup"), "it has skipped records: {ran:?}");
}

/// The partition before an empty child is wider than it, and its sibling's first hashes are below the one that stands for them.
#[test]
fn a_reader_goes_on_when_a_backup_with_an_empty_child_is_put_back_twice() {
    let cluster = TestCluster::with_stream(3, 1);
    cluster.save_numbers(40..50);
    cluster.reshard(&format!("split s {} --at 0000000000000001", cluster.open()[0]["id"]));
    let lines = after_two_backups(cluster, |_| {}).succeeded().json();
    assert_eq!(lines.iter().filter(|it| it["value"].is_string()).count(), 10);
}

/// Its upper hashes are still at the start, so the merged child is listed for those.
#[test]
fn a_reader_that_is_past_a_jump_only_in_part_does_not_skip_a_second_backups_merged_child() {
    let second = |cluster: &TestCluster| {
        let open = cluster.open();
        cluster.reshard(&format!("merge s {} {}", open[0]["id"], open[1]["id"]));
        cluster.save_numbers(10..20);
    };
    let upper = "8000000000000000..ffffffffffffffff".parse().unwrap();
    let ran = after_two_backups_from(TestCluster::with_stream(3, 2), second, String::new, |it| {
        it.next.set(upper, 0)
    });
    assert!(ran.code == Some(1) && ran.stderr.contains("later backup"), "it has skipped records: {ran:?}");
}

/// Before the first loss it had read from both children, and then only the upper one got more, or neither did.
#[test]
fn a_reader_that_had_gone_on_into_a_split_is_refused_only_if_it_would_skip() {
    for has_more in [true, false] {
        let place = std::cell::RefCell::new(String::new());
        let second = |cluster: &TestCluster| {
            cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]));
            let save = |is_upper: bool, count| {
                let keys = (0..).map(|n| format!("van-{n}"));
                let keys =
                    keys.filter(|it| (HashFunction::Xxh3.hash(it.as_bytes()).0 >= 1 << 63) == is_upper);
                cluster
                    .tidelog("produce s")
                    .input(String::from_iter(keys.take(count).map(|it| it + " 1\n")))
                    .succeeds();
            };
            save(true, 3);
            save(false, usize::from(has_more));
            place.replace(format!("--checkpoint {}", cluster.place_at_end("s")));
            save(true, usize::from(has_more));
        };
        let ran = after_two_backups_from(TestCluster::with_stream(3, 1), second, || place.take(), |_| {});
        assert!(
            ran.code == Some(has_more.into()) && ran.stderr.contains("later backup") == has_more,
            "{ran:?}"
        );
    }
}

#[test]
fn a_reader_goes_on_if_a_second_backup_has_a_split_and_no_more_records() {
    let ran = after_two_backups(TestCluster::with_stream(3, 3), |cluster| {
        cluster.reshard(&format!("split s {}", cluster.open()[0]["id"]));
    });
    assert_eq!(ran.succeeded().json().iter().filter(|it| it["value"].is_string()).count(), 10);
}

/// The proxy makes it a cluster that an earlier build has restored, which names no forebears.
#[tokio::test(flavor = "multi_thread")]
async fn a_running_clients_next_producer_does_not_join_an_unrelated_restored_cluster() {
    let [mut ours, theirs] = [(); 2].map(|()| TestCluster::with_stream(1, 1));
    let is_up = Arc::new(AtomicBool::new(false));
    let (was_up, real) = (is_up.clone(), ours.addresses());
    let stranger = proxy(theirs.addresses(), move |frame| match frame {
        _ if !was_up.load(Ordering::Relaxed) => *frame = NodeFrame::Goodbye("starting".into()),
        NodeFrame::Reply(_, Ok(Response::Identify(it))) => {
            it.bootstrap.as_mut().unwrap().restore_from = Some(String::new())
        }
        NodeFrame::Reply(_, Ok(Response::Members(it))) => it.contacts.clear(),
        _ => {}
    });
    let client = Client::new(&format!("{real},{stranger}")).unwrap();
    drop(client.producer("s").await.unwrap());
    ours.kill_all().unwrap();
    is_up.store(true, Ordering::Relaxed);
    let hasty = client.with(ClientOptions { call_timeout: Duration::from_secs(4), ..Default::default() });
    assert!(hasty.producer("s").await.is_err(), "it has joined a stranger");
    ours.up().unwrap();
    client.producer("s").await.unwrap();
}
