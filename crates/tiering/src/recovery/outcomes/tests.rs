use std::collections::BTreeMap;

use tidelog_control::{Change, Folder};
use tidelog_protocol::wire::kafka_group::{Committed, TopicOffsets};
use tidelog_protocol::wire::{Bootstrap, StagedCommit};
use tidelog_protocol::{ClusterId, Member, StreamId, Timestamp, Version};

use super::*;

fn id(serial: u64) -> TransactionId {
    TransactionId::new(0, serial)
}

/// It is so long, and its last entry decides this commit.
fn log(index: u64, commit: u64) -> Unfinished {
    let (last, commits) = (LogPosition { term: 1, index }, vec![(id(commit), Vec::new())]);
    Unfinished { last, commits, decided_at: [(id(commit), index)].into(), ..Unfinished::default() }
}

/// The same in a copy of a folder, whose node had had all of it in this term.
fn copied(term: u64, index: u64, commit: u64) -> (bool, Unfinished) {
    let last = LogPosition { term, index };
    (false, Unfinished { last, accepted: Some(last), is_demoted: true, ..log(index, commit) })
}

fn map() -> Map {
    let member = |id| Member { id: NodeId(id), address: format!("node{id}:1").as_str().into() };
    let (cluster, voters, mut map) = (ClusterId(1), (1..=3).map(member).collect(), Map::default());
    map.apply(
        1,
        &Change::Bootstrap(Bootstrap { cluster, voters, restore_from: None, version: Version::SIXTH }),
    );
    map.apply(2, &Change::Transacting(None));
    map
}

/// Each folder of three voters is intact or not, and has such a log of every shard.
fn restore(catalogued: &Commits, silent: &[u32], folders: &[(bool, Unfinished)], mut map: Map) -> Commits {
    let list = |(node, (is_intact, log)): (u64, (bool, Unfinished))| List {
        cut: None,
        map: map.clone(),
        folder: Folder {
            node: NodeId(node),
            boots: Vec::new(),
            is_intact,
            logs: BTreeMap::new(),
            replacements: BTreeMap::new(),
        },
        proposed: None,
        untold: (0..COORDINATOR_SHARDS).map(|shard| (shard, log.clone())).collect(),
    };
    let lists = Vec::from_iter((1..).zip(folders.iter().cloned()).map(list));
    let shards =
        (0..COORDINATOR_SHARDS).map(|it| (it, (1, catalogued.of_shard(it, COORDINATOR_SHARDS).into())));
    let catalogue = Catalogue::new(ClusterId(1), Timestamp(0), &map, shards.collect());
    inherited_commits(
        &Catalogue { silent_shards: silent.iter().copied().collect(), ..catalogue },
        &mut map,
        &lists,
    )
}

fn commits_kept(folders: &[(bool, Unfinished)]) -> Vec<u64> {
    let kept = restore(&Commits::default(), &[], folders, map()).transactions;
    (1..10).filter(|serial| kept.contains(&id(*serial).into())).collect()
}

fn group_in(shard: u32) -> String {
    (0..99)
        .map(|it| it.to_string())
        .find(|it| Commits::shard_of_kafka_group(it, COORDINATOR_SHARDS) == shard)
        .unwrap()
}

/// A group in each shard is at offset 1. The one in shard 1 has staged offset 2 for the first transaction of shard 0.
fn jobs() -> Commits {
    let at = |offset| TopicOffsets {
        stream: StreamId(1),
        slots: [(0, Committed { offset, metadata: String::new() })].into(),
    };
    let kafka =
        (0..COORDINATOR_SHARDS).map(|shard| (group_in(shard), [("in".into(), at(1))].into())).collect();
    let staged =
        vec![StagedCommit { transaction: id(1), group: group_in(1), topic: "in".into(), offsets: at(2) }];
    Commits { kafka, staged, ..Commits::default() }
}

/// The offset of that group, and the shards whose groups wait.
fn fate(commits: &Commits) -> (i64, Vec<u32>) {
    let (_, offsets) = commits.kafka.iter().find(|(name, _)| *name == group_in(1)).unwrap();
    let waiting = (0..COORDINATOR_SHARDS).filter(|shard| commits.doubted.contains_key(&group_in(*shard)));
    (offsets["in"].slots[&0].offset, waiting.collect())
}

#[test]
fn only_the_best_log_of_an_intact_majority_vouches_for_a_commit() {
    assert_eq!(commits_kept(&[(true, log(5, 1)), (true, log(6, 2)), (true, log(4, 3))]), [2]);
    assert_eq!(commits_kept(&[(true, log(5, 1)), (true, log(4, 2)), (false, log(6, 3))]), [1]);
    assert_eq!(commits_kept(&[(true, log(5, 1))]), [0; 0], "a later leader may have aborted it");
    for backup in [(false, log(4, 2)), (true, Unfinished { is_demoted: true, ..log(4, 2) })] {
        assert_eq!(commits_kept(&[(true, log(5, 1)), backup]), [0; 0], "a backup makes no majority");
    }
}

#[test]
fn copies_vouch_for_a_commit_only_if_a_majority_had_it_in_its_own_term() {
    assert_eq!(commits_kept(&[copied(1, 5, 1), copied(1, 5, 1)]), [1]);
    assert_eq!(
        commits_kept(&[copied(1, 5, 1), copied(1, 4, 2), copied(1, 4, 2)]),
        [0; 0],
        "it is a minority's"
    );
    assert_eq!(commits_kept(&[copied(1, 5, 1), copied(2, 5, 2)]), [0; 0], "their entries are of two terms");
    let deposed = copied(1, 5, 1);
    assert_eq!(commits_kept(&[deposed, copied(2, 5, 2), copied(2, 5, 2)]), [2]);
}

#[test]
fn a_lone_log_vouches_for_what_it_knows_to_be_committed_and_every_group_waits() {
    let lone = [(
        true,
        Unfinished {
            sure_commits: vec![(id(1), vec![group_in(1)])],
            finished: vec![id(2).into()],
            ..log(5, 3)
        },
    )];
    assert_eq!(commits_kept(&lone), [1, 2]);
    assert_eq!(fate(&restore(&jobs(), &[], &lone, map())), (2, vec![0, 1, 2, 3]));
}

#[test]
fn staged_offsets_count_just_if_their_transaction_has_committed() {
    assert_eq!(fate(&restore(&jobs(), &[], &[], map())), (1, vec![]));
    let of_another_shard = TransactionRun::between(TransactionId::new(2, 0), TransactionId::new(2, 9));
    for (run, offset) in [(TransactionRun::between(id(0), id(3)), 2), (of_another_shard, 1)] {
        assert_eq!(
            fate(&restore(&Commits { transactions: vec![run], ..jobs() }, &[], &[], map())),
            (offset, vec![])
        );
    }
}

#[test]
fn a_silent_shards_groups_wait_and_so_do_those_that_await_its_decisions() {
    assert_eq!(fate(&restore(&jobs(), &[2], &[], map())), (1, vec![2]));
    assert_eq!(fate(&restore(&jobs(), &[0], &[], map())), (1, vec![0, 1]));
    assert_eq!(fate(&restore(&jobs(), &[0], &[copied(1, 5, 1), copied(1, 5, 1)], map())), (2, vec![]));
}

#[test]
fn a_group_waits_if_only_a_minority_has_the_commit_of_its_staged_offsets() {
    assert_eq!(fate(&restore(&jobs(), &[], &[copied(1, 5, 1), copied(1, 4, 2)], map())), (1, vec![1]));
}

#[test]
fn an_old_maps_late_commits_go_to_the_coordinators() {
    let mut old = map();
    old.apply(3, &Change::LateCommits([id(1)].into()));
    let commits = restore(&jobs(), &[], &[], old);
    assert_eq!((fate(&commits), commits.transactions), ((2, vec![]), vec![id(1).into()]));
}

#[test]
fn a_group_whose_first_offsets_a_silent_shard_may_have_committed_is_in_doubt() {
    let first_commit = Commits { kafka: Vec::new(), ..jobs() };
    let doubted = |silent| Vec::from_iter(restore(&first_commit, silent, &[], map()).doubted.into_keys());
    assert_eq!(doubted(&[0]), [group_in(1)], "its transaction's shard is silent");
    assert_eq!(doubted(&[1]), [group_in(1)], "its own is");
    assert!(doubted(&[2]).is_empty());
}
