//! A short random search, and proof that its seeds replay.

use std::ops::Range;

use tidelog_sim::random::Search;
use tidelog_sim::watched;

const USUAL: Search =
    Search { going_back: false, exactly_once: false, gateways: false, mileage: false, plain: false };
const GATEWAYS: Search = Search { gateways: true, ..USUAL };

fn play_all(seeds: Range<u64>, search: Search) {
    for seed in seeds {
        if let Err(violation) = watched(|| search.play(seed)).verdict {
            panic!("seed {seed}: {violation}\nreplay: {}", search.replay_command(seed));
        }
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    play_all(0..40, USUAL);
}

/// The mutants of the gateways ask for more seeds.
#[test]
fn the_real_gateways_keep_every_promise() {
    let count: u64 = std::env::var("GATEWAY_SEEDS").ok().and_then(|it| it.parse().ok()).unwrap_or(60);
    for first in (0..count).step_by(20) {
        std::thread::scope(|scope| {
            for first in (first..first + 20).step_by(5) {
                scope.spawn(move || play_all(first..first + 5, GATEWAYS));
            }
        });
    }
}

#[test]
fn numbered_readings_through_kafka_outlast_retention_compaction_and_disasters() {
    play_all(0..16, Search { mileage: true, ..USUAL });
}

#[test]
fn nothing_is_used_twice_when_one_disaster_follows_another() {
    play_all(0..24, Search { going_back: true, ..USUAL });
}

#[test]
fn transactions_and_compaction_keep_their_promises() {
    play_all(0..12, Search { exactly_once: true, ..USUAL });
}

#[test]
fn transactions_and_compaction_outlast_one_disaster_after_another() {
    play_all(0..12, Search { going_back: true, exactly_once: true, ..USUAL });
}

/// `journal/bugs/three-seeds-did-not-recover.md`. A change of timing can hide these without fixing them.
fn play(seed: u64) {
    play_all(seed..seed + 1, Search { plain: true, ..USUAL });
}

#[test]
fn a_reader_keeps_up_though_every_holder_was_once_slow() {
    play(7_400_025);
}

#[test]
fn a_lost_disks_replicas_are_made_again() {
    play(7_400_572);
}

#[test]
fn a_partition_is_archived_after_the_last_fault() {
    play(7_400_916);
}

/// `journal/bugs/an-empty-object-outlived-a-restore.md`.
#[test]
fn an_object_with_only_tables_is_swept_after_a_restore() {
    play(9_100_263);
}

/// `journal/bugs/a-migrations-roll-went-to-stalled-disks.md`.
#[test]
fn a_roll_that_writes_wait_for_needs_no_other_nodes() {
    play(61_081_764);
}

/// `journal/bugs/a-replaced-object-stopped-its-reader.md`.
#[test]
fn a_reader_goes_on_when_a_round_replaces_the_object_that_it_waits_for() {
    play_all(55..56, Search { exactly_once: true, ..USUAL });
}

/// `journal/bugs/an-excused-deletion-hid-later-partitions.md`.
#[test]
fn the_checks_follow_a_backups_map_past_a_deletion_that_they_excuse() {
    play_all(12_002_781..12_002_782, Search { exactly_once: true, ..USUAL });
}

#[test]
fn a_seed_replays_exactly() {
    replay_all(40..50, USUAL);
}

#[test]
fn a_seed_replays_exactly_through_the_real_gateways() {
    replay_all(1000..1016, GATEWAYS);
}

fn replay_all(seeds: Range<u64>, search: Search) {
    let run = |seed| {
        let run = watched(|| search.play(seed));
        (run.verdict, run.ended_at, run.marks)
    };
    for seed in seeds {
        // Another thread has other addresses and other hash keys, should anything depend on those.
        let elsewhere = std::thread::scope(|scope| scope.spawn(|| run(seed)).join().unwrap());
        assert_eq!(run(seed), elsewhere, "seed {seed}");
    }
}

#[test]
fn a_panic_is_reported_like_any_other_failure() {
    let violation = watched::<()>(|| panic!("out of range")).verdict.unwrap_err();
    assert!(
        violation.detail.contains("random.rs") && violation.detail.contains("out of range"),
        "{violation}"
    );
}

/// `journal/bugs/an-aborted-batch-was-stored-again.md`. A change of timing can hide these without fixing them.
#[test]
fn an_acknowledged_batch_of_an_aborted_transaction_is_not_stored_in_the_next() {
    play_all(81_012_480..81_012_481, GATEWAYS);
}

#[test]
fn a_producer_that_goes_on_after_an_abort_is_not_out_of_order() {
    play_all(81_007_471..81_007_472, GATEWAYS);
}

/// `journal/bugs/a-deposed-leader-saw-a-hole.md`. A change of timing can hide this too.
#[test]
fn a_deposed_leader_calls_no_batch_out_of_order() {
    play_all(105_002_930..105_002_931, GATEWAYS);
}
