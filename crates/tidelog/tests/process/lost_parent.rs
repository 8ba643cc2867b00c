//! With every holder of a merged child's parent gone, only the readers that need it wait, and say so.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::support::{Running, TestCluster, eventually};

/// Rolls open partitions until each would keep its majority without `doomed`.
fn move_off(cluster: &TestCluster, doomed: &[usize]) {
    eventually("every open partition can do without the doomed nodes", || {
        let is_exposed = |open: &Value| {
            cluster.nodes_named(&open["replicas"]).iter().filter(|node| doomed.contains(node)).count() > 1
        };
        let Some(exposed) = cluster.open().into_iter().find(is_exposed) else { return Some(()) };
        cluster.reshard(&format!("roll s {}", exposed["id"]));
        None
    });
}

/// The `--range` of one partition.
fn range_of(partition: &Value) -> String {
    let end = |name: &str| partition[name].as_str().unwrap().to_owned();
    format!("--range {}..{}", end("first_hash"), end("last_hash"))
}

fn number_in(line: &Value) -> Option<u32> {
    line["value"].as_str()?.parse().ok()
}

/// Takes records until it has as many as `expected`, which they must be.
#[track_caller]
fn expect_next(reader: &Running, expected: &BTreeSet<u32>) {
    let numbers = std::iter::repeat_with(|| reader.next_json()).filter_map(|line| number_in(&line));
    assert_eq!(&numbers.take(expected.len()).collect::<BTreeSet<_>>(), expected);
}

#[test]
fn only_readers_that_need_a_lost_parent_wait_and_they_name_it() {
    let mut cluster = TestCluster::with_stream(9, 3);
    let [left, lost, aside] = cluster.open().try_into().unwrap();
    let holders = cluster.nodes_named(&lost["replicas"]);
    cluster.save_numbers(0..1000);
    assert_eq!(cluster.reshard(&format!("merge s {} {}", left["id"], lost["id"]))["outcome"], "done");
    move_off(&cluster, &holders);
    cluster.save_numbers(1000..2000);
    let numbers_of = |partition| -> BTreeSet<u32> {
        let lines = cluster.tidelog(&format!("consume s --json --until-end {}", range_of(partition))).lines();
        lines.iter().filter_map(number_in).collect()
    };
    let (of_left, of_aside) = (numbers_of(&left), numbers_of(&aside));
    cluster.expect_healthy();

    // One hangs up, and the others fall silent.
    cluster.kill(holders[0]).unwrap();
    holders[1..].iter().for_each(|node| cluster.pause(*node).unwrap());
    let read = |flags: &str| cluster.tidelog(&format!("consume s --json {flags}")).spawn();
    let (narrow, wide, eager) = (read(&range_of(&lost)), read(""), read("--eager"));
    expect_next(&read(&range_of(&left)), &of_left);
    expect_next(&read(&range_of(&aside)), &of_aside);

    // By default the merged child waits for both its parents, even with the keys of the one that was read.
    let short_of_the_child = of_left.range(..1000).chain(&of_aside).copied().collect();
    let stuck = [(narrow, BTreeSet::new()), (wide, short_of_the_child), (eager, &of_left | &of_aside)];
    for (reader, within_reach) in &stuck {
        expect_next(reader, within_reach);
        let complaint = eventually("the reader says what it waits for", || {
            let about_it = format!("waiting for partition {} ", lost["id"]);
            reader.stderr().lines().find(|line| line.contains(&about_it)).map(String::from)
        });
        assert!(holders.iter().all(|node| complaint.contains(cluster.nodes()[*node].address())));
        assert_eq!(reader.printed().find_map(|(_, line)| number_in(&line)), None);
    }

    // One holder is enough.
    cluster.start(holders[0]).unwrap();
    let all = BTreeSet::from_iter(0..2000);
    let wanted = [&(&all - &of_left) - &of_aside, all.clone(), all];
    for ((reader, within_reach), wanted) in stuck.iter().zip(wanted) {
        expect_next(reader, &(&wanted - within_reach));
    }
}
