//! P6 and P8 under load, while data folders are damaged, put back in time and filled.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::faults::reshard_a_little;
use crate::support::{Load, TestCluster, eventually, noise};

const FIRST_SEALED: &str = "sealed-1";

fn files_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().path())
}

/// Files may come and go meanwhile.
fn copy_files(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    files_in(from).for_each(|file| _ = fs::copy(&file, to.join(file.file_name().unwrap())));
}

/// A cluster under load in which every node has the first partition's sealed file.
pub fn with_history() -> (TestCluster, Load) {
    let cluster = TestCluster::with_stream(3, 4);
    let mut load = Load::start(&cluster);
    load.wait_for_writes();
    reshard_a_little(&cluster);
    eventually("every node has the sealed file", || {
        cluster.nodes().iter().all(|node| node.dir.join(FIRST_SEALED).exists()).then_some(())
    });
    (cluster, load)
}

/// Adds a node whose folder is a copy of the first one's.
fn clone_first_node(cluster: &mut TestCluster) -> usize {
    let copy = cluster.add_nodes(1).unwrap()[0].dir.clone();
    copy_files(&cluster.nodes()[0].dir, &copy);
    cluster.nodes().len() - 1
}

fn expect_to_be_refused(cluster: &mut TestCluster, node: usize, in_favour_of: usize) {
    eventually("the second process stops", || cluster.pid(node).is_none().then_some(()));
    let reason =
        format!("another process is running as this node at {}", cluster.nodes()[in_favour_of].address());
    assert!(cluster.log(node).contains(&reason) && cluster.pid(in_favour_of).is_some());
}

#[test]
fn a_copy_of_a_running_node_is_refused() {
    let (mut cluster, load) = with_history();
    let copy = clone_first_node(&mut cluster);
    cluster.start(copy).unwrap();
    expect_to_be_refused(&mut cluster, copy, 0);
    cluster.expect_healthy();
    load.check(&cluster);
}

#[test]
fn a_copy_takes_over_from_a_paused_node_which_then_stops() {
    let (mut cluster, mut load) = with_history();
    cluster.pause(0).unwrap();
    let copy = clone_first_node(&mut cluster);
    cluster.start(copy).unwrap();
    eventually("the node has its new address", || {
        let status = cluster.status().ok().filter(|status| status["healthy"] == true)?;
        status["nodes"]
            .as_array()?
            .iter()
            .find(|it| cluster.node_named(&it["address"]) == Some(copy))
            .cloned()
    });
    cluster.kill(1).unwrap();
    load.expect_writes_to_resume();
    cluster.resume(0).unwrap();
    expect_to_be_refused(&mut cluster, 0, copy);
    load.expect_writes_to_resume();
    cluster.start(1).unwrap();
    load.check(&cluster);
}

#[test]
fn a_bit_is_flipped_in_the_files_of_every_node_at_once() {
    let (mut cluster, mut load) = with_history();
    let sealed = fs::read(cluster.nodes()[0].dir.join(FIRST_SEALED)).unwrap();
    for node in 0..3 {
        cluster.kill(node).unwrap();
        for path in files_in(&cluster.nodes()[node].dir) {
            let bytes = fs::read(&path).unwrap();
            let Some(used) = bytes.iter().rposition(|byte| *byte != 0) else { continue };
            let at = used * (node + 1) / 4;
            let file = fs::File::options().write(true).open(&path).unwrap();
            file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
        }
    }
    cluster.up().unwrap();
    load.expect_writes_to_resume();
    eventually("every copy is repaired", || {
        let is_repaired = |folder: &Path| fs::read(folder.join(FIRST_SEALED)).unwrap() == sealed;
        cluster.nodes().iter().all(|node| is_repaired(&node.dir)).then_some(())
    });
    load.check(&cluster);
}

#[test]
fn every_file_of_each_node_is_cut_in_turn() {
    let (mut cluster, mut load) = with_history();
    let sealed = fs::read(cluster.nodes()[0].dir.join(FIRST_SEALED)).unwrap();
    for node in 0..3 {
        cluster.kill(node).unwrap();
        let folder = cluster.nodes()[node].dir.clone();
        for file in files_in(&folder).map(|path| fs::File::options().write(true).open(path).unwrap()) {
            file.set_len(file.metadata().unwrap().len() / 3).unwrap();
        }
        cluster.up().unwrap();
        load.expect_writes_to_resume();
        eventually("the file is repaired", || {
            (fs::read(folder.join(FIRST_SEALED)).ok()? == sealed).then_some(())
        });
        cluster.expect_healthy();
    }
    load.check(&cluster);
}

#[test]
fn a_folder_is_restored_from_a_copy_that_was_taken_while_it_ran() {
    let (mut cluster, mut load) = with_history();
    let (folder, backup) = (cluster.nodes()[0].dir.clone(), cluster.folder().join("backup"));
    copy_files(&folder, &backup);
    reshard_a_little(&cluster);
    load.wait_for_writes();
    cluster.kill(0).unwrap();
    fs::remove_dir_all(&folder).unwrap();
    copy_files(&backup, &folder);
    cluster.up().unwrap();
    cluster.expect_healthy();
    // Only if it has caught up can the others do without one of themselves.
    cluster.kill(1).unwrap();
    load.expect_writes_to_resume();
    cluster.up().unwrap();
    load.check(&cluster);
}

#[test]
fn records_that_were_left_in_shared_files_outlive_a_crash_and_the_loss_of_those_files() {
    let mut cluster = TestCluster::with_stream(3, 1);
    let input: String = (0..100_000).map(|n| format!("van {}\n", noise(n, 400))).collect();
    cluster.tidelog("produce s").input(input.clone()).succeeds();
    let is_shared = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("shared-");
    for node in 0..3 {
        cluster.kill_all().unwrap();
        let shared: Vec<_> = files_in(&cluster.nodes()[node].dir).filter(is_shared).collect();
        assert!(node > 0 || shared.len() > 1, "the node has not shared");
        shared.iter().for_each(|path| fs::remove_file(path).unwrap());
        cluster.up().unwrap();
        cluster.expect_healthy();
    }
    assert!(cluster.tidelog("consume s --until-end").succeeds().replace('\t', " ") == input.trim_end());
}

#[test]
fn full_disks_refuse_writes_until_there_is_room() {
    let (cluster, mut load) = with_history();
    cluster.nodes().iter().for_each(|node| fs::write(node.dir.join("quota"), "1000").unwrap());
    eventually("every node knows that it is full", || {
        (0..3).all(|node| cluster.log(node).contains("the disk is full")).then_some(())
    });
    load.expect_nothing_saved_for(Duration::from_secs(1));
    cluster.nodes().iter().for_each(|node| fs::remove_file(node.dir.join("quota")).unwrap());
    load.expect_writes_to_resume();
    load.check(&cluster);
}
