//! History in a store that is a folder. `tests/http/test_object_store.py` has a real S3 server.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use serde_json::{Value, json};
use tidelog_local::Signal;
use tidelog_protocol::{HashFunction, KeyHash};

use crate::support::{Load, Run, Running, TestCluster, eventually, tidelog};

/// A cluster with the stream `s`, and the folder that is its store.
pub fn archiving(nodes: usize, flags: &str) -> (TestCluster, PathBuf) {
    let mut cluster = TestCluster::planned(nodes);
    let store = cluster.folder().join("store");
    cluster.up_with(&["--object-store".into(), format!("file://{}", store.display())]).unwrap();
    cluster.tidelog(&format!("stream create s --partitions 2 {flags}")).succeeds();
    (cluster, store)
}

/// A restore then has only what is in objects, however lately the stopped cluster made a cut.
pub fn spoil_tails(store: &std::path::Path) {
    for tail in fs::read_dir(store.join("tails")).into_iter().flatten() {
        let tail = tail.unwrap();
        fs::write(tail.path(), vec![0; tail.metadata().unwrap().len() as usize]).unwrap();
    }
}

/// A new cluster from `store`, and what the restore said.
fn restored(store: &std::path::Path) -> (TestCluster, Value) {
    let mut cluster = TestCluster::planned(3);
    let flags = ["--json".into(), "--restore".into(), format!("file://{}", store.display())];
    let said: Value = serde_json::from_str(&cluster.up_with(&flags).unwrap()).unwrap();
    (cluster, said["restored"].clone())
}

/// Those of these numbers, each with its hash and its offset, that come before the losses which a restore has listed.
pub fn kept_by(said: &Value, places: &[(u32, KeyHash, u64)]) -> Vec<u32> {
    let hash = |it: &Value| it.as_str().unwrap().parse::<KeyHash>().unwrap();
    let is_lost = |(_, its, offset): &&(u32, KeyHash, u64)| {
        said["lost"].as_array().unwrap().iter().any(|loss| {
            (hash(&loss["first_hash"])..=hash(&loss["last_hash"])).contains(its)
                && loss["from_offset"].as_u64().unwrap() <= *offset
        })
    };
    places.iter().filter(|it| !is_lost(it)).map(|it| it.0).collect()
}

impl TestCluster {
    /// The hash and the offset of each of these numbers, in order.
    pub fn places_of(&self, numbers: Range<u32>) -> Vec<(u32, KeyHash, u64)> {
        let place = |it: &Value| {
            let number = it["value"].as_str()?.parse().ok().filter(|it| numbers.contains(it))?;
            Some((
                number,
                HashFunction::default().hash(it["key"].as_str()?.as_bytes()),
                it["offset"].as_u64()?,
            ))
        };
        let mut places =
            Vec::from_iter(self.tidelog("consume s --json --until-end").lines().iter().filter_map(place));
        places.sort_unstable();
        assert_eq!(places.len(), numbers.len());
        places
    }

    pub fn roll_all(&self) {
        for partition in self.open() {
            // The controller may be rolling it too, and a roll can be rolled back.
            eventually("it is sealed", || {
                let is_done = self.reshard(&format!("roll s {}", partition["id"]))["outcome"] == "done";
                (is_done || self.open().iter().all(|it| it["id"] != partition["id"])).then_some(())
            });
        }
    }

    fn until_every_sealed_partition(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        eventually(what, || {
            let description = self.tidelog("stream describe s --lineage --json").json();
            let partitions = description["partitions"].as_array()?;
            partitions.iter().filter(|it| it["state"] == "sealed").all(&holds).then_some(())
        });
    }

    pub fn until_archived(&self) {
        self.until_every_sealed_partition("all are archived", |it| it["archived"] == true);
    }

    pub fn until_released(&self) {
        self.until_every_sealed_partition("all are released", |it| it["replicas"] == json!([]));
    }

    /// The next numbers that the group `g` is given, sorted. It commits them.
    fn read_in_group(&self, count: usize) -> Vec<u32> {
        let member = self.tidelog("consume s --json --group g").spawn();
        let lines = std::iter::repeat_with(|| member.next_json());
        let mut numbers: Vec<_> =
            lines.filter_map(|it| it["value"].as_str()?.parse().ok()).take(count).collect();
        member.signal(Signal::TERM);
        member.finish().succeeded();
        numbers.sort_unstable();
        numbers
    }
}

pub fn objects(store: &std::path::Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(store.join("data")).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

#[test]
fn readers_see_no_difference_while_nodes_die_and_history_is_released() {
    let (mut cluster, store) = archiving(3, "--local-retention 0s --roll-age 2s");
    let mut load = Load::start(&cluster);
    for node in 0..3 {
        let before = fs::read_dir(store.join("data")).map_or(0, Iterator::count);
        eventually("another upload has begun", || {
            (fs::read_dir(store.join("data")).ok()?.count() > before).then_some(())
        });
        cluster.kill(node).unwrap();
        load.expect_writes_to_resume();
        cluster.up().unwrap();
    }
    cluster.tidelog("stream configure s --roll-age off").succeeds();
    cluster.until_released();
    load.check(&cluster);

    cluster.tidelog("stream delete s").succeeds();
    eventually("no object is left", || objects(&store).is_empty().then_some(()));
}

#[test]
fn a_damaged_object_is_an_error_and_not_a_gap() {
    let (cluster, store) = archiving(3, "--local-retention 0s");
    cluster.save_numbers(0..1000);
    cluster.roll_all();
    cluster.until_released();
    let path = objects(&store).remove(0);
    let (name, good) = (path.file_name().unwrap().to_str().unwrap(), fs::read(&path).unwrap());
    let mut flipped = good.clone();
    flipped[good.len() / 4] ^= 1;
    for bad in [Some(flipped), Some(Vec::new()), None] {
        bad.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        cluster.tidelog("consume s --until-end").fails(1, &format!("data/{name} is missing or damaged"));
    }
    eventually("the status names it", || cluster.tidelog("status").succeeds().contains(name).then_some(()));

    fs::write(&path, good).unwrap();
    assert_eq!(cluster.read_numbers(None).0, Vec::from_iter(0..1000));
    cluster.expect_healthy();
}

/// The member that is left did not make the group, and has never had some of its hashes.
#[test]
fn a_member_that_outlives_its_cluster_skips_nothing_though_no_catalogue_has_its_group() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    cluster.save_numbers(0..100);
    cluster.roll_all();
    cluster.until_archived();
    let away = store.with_extension("away");
    fs::rename(&store, &away).unwrap();
    let join = || cluster.tidelog("consume s --json --group g --from latest").spawn();
    let has_members = |count| {
        let group = cluster.tidelog("group describe s g --json").run();
        (group.code == Some(0) && group.json()[0]["members"].as_array()?.len() == count).then_some(())
    };
    let first = join();
    eventually("it has made the group", || has_members(1));
    let second = join();
    eventually("the other has joined", || has_members(2));
    let mut next = 100;
    eventually("the other reads", || {
        cluster.save_numbers(next..next + 20);
        next += 20;
        second.printed().any(|(_, line)| line["value"].is_string()).then_some(())
    });
    second.signal(Signal::STOP);
    drop(first);

    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    _ = fs::remove_dir_all(&store);
    fs::rename(&away, &store).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    cluster.save_numbers(100_000..100_100);
    second.signal(Signal::CONT);
    let has_members = || cluster.tidelog("group describe s g").run().code == Some(0);
    eventually("it has made the group anew", || has_members().then_some(()));
    cluster.save_numbers(100_100..100_200);

    let mut numbers = std::collections::BTreeSet::<u32>::new();
    while numbers.range(100_100..).count() < 100 {
        numbers.extend(second.next_json()["value"].as_str().map(|it| it.parse::<u32>().unwrap()));
    }
    assert!(numbers.first() >= Some(&100), "it has records from before its group");
    assert_eq!(numbers.range(100_000..).count(), 200, "the group has skipped records");
}

/// To the restored cluster, it is just like the first member of a new group.
#[test]
fn a_member_that_is_started_again_after_a_restore_does_not_guess_where_its_group_was() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    cluster.save_numbers(0..100);
    cluster.roll_all();
    cluster.until_archived();
    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    let join = |args: &str| cluster.tidelog(&format!("consume {args} --until-end"));
    for from in ["latest", "1ms"] {
        join(&format!("s --group g --from {from}")).fails(1, "tidelog group reset s g");
    }
    cluster.tidelog("group reset s g --from earliest").succeeds();
    for args in ["s --group g --from latest", "s --group other"] {
        assert_eq!(join(args).succeeds().lines().count(), 100);
    }
    cluster.tidelog("stream create later --replicas 1").succeeds();
    join("later --group g --from latest").succeeds();
}

/// The member is paused until it has been taken for dead, since only a group without members can be deleted.
#[test]
fn a_group_that_is_deleted_after_a_restore_begins_anew() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    let describe = |cluster: &TestCluster| {
        let group = cluster.tidelog("group describe s g --json").run();
        (group.code == Some(0)).then(|| group.json()[0].clone())
    };
    // The first has only half of the hashes after the restore, and so knows nothing later of the others.
    let members = [(); 2].map(|()| cluster.tidelog("consume s --json --group g --from latest").spawn());
    let has_read = |member: &Running, numbers: std::ops::Range<u32>| {
        let number = |line: &Value| line["value"].as_str()?.parse().ok();
        member.printed().filter_map(|(_, line)| number(&line)).any(|it| numbers.contains(&it))
    };
    let write_until_both_read = |cluster: &TestCluster, first: u32| {
        eventually("both have joined", || {
            (describe(cluster)?["members"].as_array()?.len() == 2).then_some(())
        });
        for member in &members {
            eventually("it reads", || {
                cluster.save_numbers(first..first + 100);
                has_read(member, first..first + 100).then_some(())
            });
        }
    };
    write_until_both_read(&cluster, 0);
    cluster.roll_all();
    cluster.until_archived();
    members[0].signal(Signal::STOP);
    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    eventually("the other is back", || (describe(&cluster)?["members"].as_array()?.len() == 1).then_some(()));
    members[0].signal(Signal::CONT);
    write_until_both_read(&cluster, 100);

    let [member, other] = members;
    member.signal(Signal::STOP);
    drop(other);
    eventually("it is deleted", || (cluster.tidelog("group delete s g").run().code == Some(0)).then_some(()));
    cluster.save_numbers(200..300);
    member.signal(Signal::CONT);
    eventually("it is made anew", || describe(&cluster));
    cluster.save_numbers(300..400);
    let numbers = std::iter::repeat_with(|| member.next_json());
    let numbers = numbers.filter_map(|it| it["value"].as_str()?.parse::<u32>().ok()).filter(|it| *it >= 200);
    assert!(numbers.take(100).all(|it| it >= 300), "the group that was deleted has come back");
}

/// The member sleeps through both the restore and the deletion, so only the cluster can tell it that the group was not lost.
#[test]
fn a_member_that_has_not_seen_its_group_since_a_restore_does_not_undo_its_deletion() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    let join = |cluster: &TestCluster| cluster.tidelog("consume s --json --group g --from latest").spawn();
    let succeeds =
        |cluster: &TestCluster, command| (cluster.tidelog(command).run().code == Some(0)).then_some(());
    let member = join(&cluster);
    eventually("it reads", || {
        cluster.save_numbers(0..100);
        member.printed().any(|(_, line)| line["value"].is_string()).then_some(())
    });
    cluster.roll_all();
    cluster.until_archived();
    member.signal(Signal::STOP);
    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    cluster.tidelog("group reset s g --from latest").succeeds();
    let other = join(&cluster);
    eventually("the restored cluster has the group", || succeeds(&cluster, "group describe s g"));
    drop(other);
    delete_the_group_of_a_paused_member(&cluster, &member);
}

/// All its fences are from after the restore, and all the commits that it knows from before.
#[test]
fn a_member_that_joined_after_a_restore_and_has_committed_nothing_does_not_undo_a_deletion() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    let join = |cluster: &TestCluster| cluster.tidelog("consume s --json --group g --from latest").spawn();
    cluster.tidelog("group reset s g --from latest").succeeds();
    eventually("a catalogue has the group", || {
        cluster.roll_all();
        cluster.until_archived();
        let copy = cluster.folder().join("copy");
        _ = fs::remove_dir_all(&copy);
        let is_copied =
            std::process::Command::new("cp").arg("-r").args([&store, &copy]).status().ok()?.success();
        (is_copied && restored(&copy).0.tidelog("group describe s g").run().code == Some(0)).then_some(())
    });
    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    let member = join(&cluster);
    eventually("it has joined", || {
        (cluster.tidelog("group describe s g --json").json()["members"].as_array()?.len() == 1).then_some(())
    });
    member.signal(Signal::STOP);
    delete_the_group_of_a_paused_member(&cluster, &member);
}

/// The store is away for all of the group's life, so it is just as if the restore had lost the group.
#[test]
#[should_panic(expected = "the group that was deleted has come back")]
fn known_issue_a_member_that_sleeps_through_a_deletion_and_then_a_restore_undoes_the_deletion() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    cluster.save_numbers(0..100);
    cluster.roll_all();
    cluster.until_archived();
    let away = store.with_extension("away");
    fs::rename(&store, &away).unwrap();
    let member = cluster.tidelog("consume s --json --group g --from latest").spawn();
    // The second record is written after the first was read, by when the member has looked at its group.
    for first in [100, 150] {
        eventually("it reads", || {
            cluster.save_numbers(first..first + 50);
            let numbers =
                member.printed().filter_map(|(_, line)| line["value"].as_str()?.parse::<u32>().ok());
            (numbers.max() >= Some(first)).then_some(())
        });
    }
    member.signal(Signal::STOP);
    eventually("it is deleted", || (cluster.tidelog("group delete s g").run().code == Some(0)).then_some(()));

    cluster.kill_all().unwrap();
    fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    _ = fs::remove_dir_all(&store);
    fs::rename(&away, &store).unwrap();
    cluster.up_with(&["--restore".into(), format!("file://{}", store.display())]).unwrap();
    expect_it_to_begin_anew(&cluster, &member);
}

fn delete_the_group_of_a_paused_member(cluster: &TestCluster, member: &Running) {
    eventually("it is deleted", || (cluster.tidelog("group delete s g").run().code == Some(0)).then_some(()));
    expect_it_to_begin_anew(cluster, member);
}

fn expect_it_to_begin_anew(cluster: &TestCluster, member: &Running) {
    let succeeds = |command| (cluster.tidelog(command).run().code == Some(0)).then_some(());
    cluster.save_numbers(200..300);
    member.signal(Signal::CONT);
    eventually("it is made anew", || succeeds("group describe s g"));
    cluster.save_numbers(300..400);
    let numbers = std::iter::repeat_with(|| member.next_json());
    let numbers = numbers.filter_map(|it| it["value"].as_str()?.parse::<u32>().ok()).filter(|it| *it >= 200);
    assert!(numbers.take(100).all(|it| it >= 300), "the group that was deleted has come back");
}

#[test]
fn a_restore_keeps_checkpoints_and_groups_and_fences_the_old_cluster() {
    let (old, store) = archiving(3, "");
    old.save_numbers(0..500);
    let (_, early) = old.read_numbers(None);
    assert_eq!(old.read_in_group(500), Vec::from_iter(0..500));
    // Commits reach the leader every five seconds, and so are in the second catalogue from now.
    for numbers in [500..700, 700..900, 900..1000] {
        old.save_numbers(numbers);
        old.roll_all();
        old.until_archived();
    }
    old.save_numbers(1000..1100);
    let saved_last = old.places_of(1000..1100);
    let (_, late) = old.read_numbers(None);
    old.tidelog(&format!("init --restore file://{}", store.display()))
        .fails(1, "needs nodes with empty folders");

    let (new, said) = restored(&store);
    assert_eq!(said["lost"].as_array().unwrap().len(), 2, "{said}");
    eventually("the old cluster has closed", || {
        (old.tidelog("init --reopen").run().code == Some(0)).then_some(())
    });
    old.tidelog("stream delete s").succeeds();
    eventually("the old cluster knows", || {
        old.tidelog("status").succeeds().contains("has taken over").then_some(())
    });

    new.save_numbers(2000..2100);
    let all = new.read_numbers(None).0;
    // A cut may have had some of the last. It has just those that the restore does not list as lost.
    let in_the_cut = kept_by(&said, &saved_last);
    let from = |first| Vec::from_iter((first..1000).chain(in_the_cut.iter().copied()).chain(2000..2100));
    assert_eq!(all, from(0));
    assert_eq!(new.read_numbers(Some(&early)).0, from(500));
    assert_eq!(new.read_numbers(Some(&late)).0, Vec::from_iter(2000..2100));
    assert_eq!(new.read_in_group(from(500).len()), from(500));
    new.expect_healthy();
}

#[test]
fn salvaging_a_majority_of_folders_loses_nothing() {
    let (mut old, store) = archiving(3, "");
    old.save_numbers(0..500);
    old.roll_all();
    old.save_numbers(500..1000);
    let salvage = |node: usize| format!("salvage {}", old.nodes()[node].dir.display());
    let commands = [salvage(0), salvage(2)];
    tidelog(&commands[0]).fails(1, "another node is already using");
    tidelog(&format!("salvage {}", old.folder().display())).fails(1, "not a node's folder");
    old.kill_all().unwrap();
    commands.iter().for_each(|command| drop(tidelog(command).succeeds()));

    let (new, said) = restored(&store);
    assert_eq!((&said["lost"], &said["salvaged_nodes"]), (&json!([]), &json!(2)));
    assert_ne!(said["lost_if_a_folder_is_old"].as_array().unwrap().len(), 0, "{said}");
    new.save_numbers(1000..1100);
    assert_eq!(new.read_numbers(None).0, Vec::from_iter(0..1100));
    tidelog(&commands[0]).fails(1, "salvage comes before a restore");
}

#[test]
fn a_node_that_starts_on_a_salvaged_folder_withdraws_the_salvage() {
    let (mut old, store) = archiving(1, "--replicas 1");
    old.save_numbers(0..100);
    old.kill_all().unwrap();
    let dir = old.nodes()[0].dir.clone();
    tidelog(&format!("salvage {}", dir.display())).succeeds();
    assert!(dir.join("salvaged").exists());
    old.up().unwrap();
    old.save_numbers(100..200);
    old.kill_all().unwrap();
    assert!(!dir.join("salvaged").exists());

    let (_new, said) = restored(&store);
    assert_eq!((said["lost"].as_array().unwrap().len(), &said["salvaged_nodes"]), (2, &json!(0)), "{said}");
}

#[test]
fn a_running_cluster_takes_a_store_and_then_no_other() {
    let cluster = TestCluster::with_stream(1, 1);
    let init = |name: &str| {
        cluster.tidelog(&format!("init --object-store file://{}/{name}", cluster.folder().display()))
    };
    cluster.save_numbers(0..10);
    cluster.roll_all();
    cluster.tidelog("init --object-store /tmp/store").fails(2, "give s3://BUCKET/PREFIX");
    init("cluster.json/store").fails(1, "cannot use the object store");
    init("store").succeeds();
    cluster.until_archived();
    init("store/").succeeds();
    init("other").fails(1, "cannot move it");
}

#[test]
fn the_folders_of_a_cluster_that_had_no_store_are_salvaged_into_one() {
    let mut old = TestCluster::with_stream(3, 2);
    old.save_numbers(0..500);
    old.roll_all();
    old.save_numbers(500..1000);
    old.kill_all().unwrap();
    let store = old.folder().join("store");
    for node in old.nodes() {
        let command = format!("salvage {}", node.dir.display());
        tidelog(&command).fails(1, "name one with --object-store");
        tidelog(&format!("{command} --object-store file://{}", store.display())).succeeds();
    }

    let (new, said) = restored(&store);
    assert_eq!(said["lost"], json!([]));
    new.save_numbers(1000..1100);
    assert_eq!(new.read_numbers(None).0, Vec::from_iter(0..1100));
}

/// Each node's working folder stands for its machine.
#[test]
fn init_refuses_a_folder_that_each_machine_has_for_itself() {
    let cluster = TestCluster::planned(2);
    let start = |node: usize| {
        let (argv, home) = (cluster.argv(node), cluster.folder().join(format!("home-{node}")));
        fs::create_dir(&home).unwrap();
        let mut command = std::process::Command::new(&argv[0]);
        command.args(&argv[1..]).current_dir(home);
        Run::new(command, "").spawn()
    };
    let _nodes = [start(0), start(1)];
    cluster.tidelog("init --object-store file:///proc/self/cwd/store").fails(1, "must see the same store");
}

#[test]
fn a_partition_whose_holder_has_just_died_is_given_up_or_restored_past() {
    for is_given_up in [true, false] {
        let (mut cluster, store) = archiving(3, "--replicas 1");
        let (doomed, holder) = cluster.led(0);
        let id = &doomed["id"];
        let away = store.with_extension("away");
        fs::rename(&store, &away).unwrap();
        fs::write(&store, "").unwrap();
        cluster.save_numbers(0..100);
        eventually("its holder has no open partition", || {
            let mut ours = cluster.open();
            ours.retain(|it| cluster.nodes_named(&it["replicas"]) == [holder]);
            ours.iter().for_each(|it| _ = cluster.reshard(&format!("roll s {}", it["id"])));
            ours.is_empty().then_some(())
        });
        cluster.kill(holder).unwrap();
        fs::remove_file(&store).unwrap();
        fs::rename(&away, &store).unwrap();
        if is_given_up {
            let said = eventually("the holder is seen to be down", || {
                let ran = cluster
                    .tidelog(&format!("partition force-seal s {id} --accept-loss --give-up-history --json"))
                    .run();
                ran.json().pop()
            });
            assert_eq!(said["outcome"], "done");
            continue;
        }
        cluster.save_numbers(100..200);
        for node in (0..3).filter(|node| *node != holder) {
            cluster.kill(node).unwrap();
        }
        for node in (0..3).filter(|node| *node != holder) {
            tidelog(&format!("salvage {}", cluster.nodes()[node].dir.display())).succeeds();
        }
        let plain = ["--restore".into(), format!("file://{}", store.display())];
        let refusal = format!("{:#}", TestCluster::planned(3).up_with(&plain).unwrap_err());
        assert!(refusal.contains(" of `s`") && refusal.contains("--drop-after-gaps"), "{refusal}");
        let mut heir = TestCluster::planned(3);
        heir.up_with(&["--restore".into(), format!("file://{}", store.display()), "--accept-gaps".into()])
            .unwrap();
        let again = format!("init --restore file://{}", store.display());
        heir.tidelog(&format!("{again} --drop-after-gaps")).fails(1, "cannot be taken back");
        ["", " --accept-gaps"].iter().for_each(|flag| _ = heir.tidelog(&format!("{again}{flag}")).succeeds());
        let (kept, _) = heir.read_numbers(None);
        assert!(
            !(0..100).all(|it| kept.contains(&it)) && (100..200).all(|it| kept.contains(&it)),
            "{kept:?}"
        );
    }
}

/// Offsets jump by the clock, so the second jump is a short one.
#[test]
fn a_member_skips_nothing_when_a_cluster_goes_back_to_a_backup_twice_in_a_day() {
    go_back_twice(&[]);
}

#[test]
fn nor_does_it_if_the_backup_has_the_deletion_of_an_earlier_group_of_that_name() {
    go_back_twice(&["reset s g --from latest", "delete s g"]);
}

fn go_back_twice(earlier: &[&str]) {
    let mut cluster = TestCluster::with_stream(3, 1);
    let folders: Vec<_> = cluster.nodes().iter().map(|node| node.dir.clone()).collect();
    let backups: Vec<_> = folders.iter().map(|folder| folder.with_extension("backup")).collect();
    let copy = |from: &[PathBuf], to: &[PathBuf]| {
        for (from, to) in from.iter().zip(to) {
            _ = fs::remove_dir_all(to);
            assert!(std::process::Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        }
    };
    let back_up = |cluster: &mut TestCluster| {
        cluster.kill_all().unwrap();
        copy(&folders, &backups);
        cluster.up().unwrap();
    };
    let go_back = |cluster: &mut TestCluster| {
        cluster.kill_all().unwrap();
        copy(&backups, &folders);
        (0..3).for_each(|node| cluster.start(node).unwrap());
        cluster.give_up_lost_writes();
    };
    back_up(&mut cluster);
    cluster.save_numbers(0..10);
    go_back(&mut cluster);
    cluster.save_numbers(10..20);
    cluster.expect_healthy();
    earlier.iter().for_each(|it| _ = cluster.tidelog(&format!("group {it}")).succeeds());
    back_up(&mut cluster);

    cluster.tidelog("group reset s g --from latest").succeeds();
    let member = cluster.tidelog("consume s --json --group g --from latest").spawn();
    let mut next = 100;
    eventually("it reads", || {
        cluster.save_numbers(next..next + 1);
        next += 1;
        member.printed().any(|(_, line)| line["value"].is_string()).then_some(())
    });
    // One that has committed nothing cannot say where its lost group was, and stops with an error.
    eventually("it commits", || {
        (cluster.tidelog("group describe s g --json").json()["lag"] == 0).then_some(())
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    member.signal(Signal::STOP);
    go_back(&mut cluster);
    cluster.save_numbers(100_000..100_001);
    member.signal(Signal::CONT);
    eventually("it reads what was saved while it was away", || {
        member.printed().any(|(_, line)| line["value"] == "100000").then_some(())
    });
}

#[test]
fn a_restore_reads_every_object_back() {
    let (mut cluster, store) = archiving(1, "--replicas 1");
    cluster.tidelog("produce s").input("van reading\n").succeeds();
    cluster.roll_all();
    cluster.until_archived();
    cluster.stop(0).unwrap();
    assert_eq!(restored(&store).1["has_read_all_objects"], true);
}
