//! A node that was given up holds its logs against the terms of other nodes'.

mod common;

use std::sync::Arc;

use bytes::Bytes;
use common::{ended, entry_after, events, open, seeded, settle};
use tidelog_protocol::{LogId, LogPosition, PartitionId};
use tidelog_storage::{Entry, Event, History, MemoryDisk, Options, Store, Verdict};

const ID: PartitionId = PartitionId(1);

/// So many entries of each term.
fn log_of(runs: &[(u64, usize)]) -> Vec<Entry> {
    let (mut all, random) = (Vec::new(), &mut seeded(0));
    for term in runs.iter().flat_map(|(term, count)| std::iter::repeat_n(*term, *count)) {
        all.push(entry_after(&all, term, 1, 10, random));
    }
    all
}

fn store_with(entries: &[Entry], committed: u64) -> Store {
    let options = Options { chunk_entries: 3, ..Options::TINY };
    let mut store = open(&Arc::new(MemoryDisk::new()), options, &mut seeded(1));
    store.log(LogId::Partition(ID)).append(entries.to_vec());
    store.log(LogId::Partition(ID)).commit_to(committed);
    settle(&mut store);
    store
}

fn history_of(store: &mut Store) -> History {
    store.read_history(store.node(), ID);
    let history = |event| if let Event::History { history, .. } = event { Some(history) } else { None };
    events(store).into_iter().find_map(history).unwrap()
}

#[test]
fn a_sealed_file_gives_the_terms_that_its_log_had() {
    for runs in [&[(1, 40)][..], &[(1, 1), (2, 1), (3, 1), (5, 31), (6, 2), (9, 12), (10, 1)]] {
        let entries = log_of(runs);
        let (mut store, partition) = (store_with(&entries, entries.len() as u64), ended(ID, &entries));
        let open = history_of(&mut store);
        assert!(store.seal(&partition, Vec::new(), Bytes::new()));
        settle(&mut store);
        store.expect_ending(ID, partition.ending.unwrap());
        assert_eq!(history_of(&mut store), History { has_ended: true, ..open });
    }
}

#[test]
fn only_what_both_have_committed_makes_a_fork() {
    let (ours, theirs) = (log_of(&[(1, 5), (2, 5)]), log_of(&[(1, 5), (2, 2), (4, 9)]));
    let verdict = |ours_committed, theirs_committed| {
        store_with(&ours, ours_committed)
            .judge_log(ID, &history_of(&mut store_with(&theirs, theirs_committed)))
    };
    assert_eq!(verdict(8, 8), Verdict::ForkedAfter(7));
    assert_eq!(verdict(7, 16), Verdict::Shared);
    assert_eq!(verdict(10, 7), Verdict::UnknownAfter(7));
    assert_eq!(verdict(10, 3), Verdict::UnknownAfter(3));
}

#[test]
fn an_ending_alone_shows_no_fork() {
    let store = store_with(&log_of(&[(1, 5), (2, 5)]), 10);
    let verdict = |term, index| {
        store
            .judge_log(ID, &History { terms: Vec::new(), last: LogPosition { term, index }, has_ended: true })
    };
    assert_eq!(
        [verdict(2, 10), verdict(2, 20), verdict(3, 20)],
        [Verdict::Shared, Verdict::Shared, Verdict::UnknownAfter(0)]
    );
}

/// The peer's map may be too old to show that the seal was forced.
#[test]
fn a_partition_that_has_ended_lacks_all_that_follows_its_end() {
    for committed in [7, 10] {
        let history = History { has_ended: true, ..history_of(&mut store_with(&log_of(&[(1, 8)]), 8)) };
        assert_eq!(
            store_with(&log_of(&[(1, 10)]), committed).judge_log(ID, &history),
            Verdict::ForkedAfter(8)
        );
    }
}
