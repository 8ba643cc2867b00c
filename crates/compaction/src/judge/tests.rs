use tidelog_protocol::{
    HashRange, Numbering, Partitioner, Record, Timestamp, TransactionId, TransactionPart,
};

use super::Verdict::{Drop, Keep, KeepAsPlain};
use super::*;

#[derive(Clone, Copy)]
enum Kind {
    Plain,
    Tombstone,
    Kept,
    In(u64),
    Marker(u64, Outcome),
}
use Kind::{In, Kept, Marker, Plain, Tombstone};

/// The verdict on each record of a log, in which each is saved a day after the last.
fn verdicts(log: &[(u32, &str, Kind)], drops_tombstones_below: Offset) -> Vec<Verdict> {
    let history = History { spent_below: RangeMap::filled(drops_tombstones_below), ..History::default() };
    verdicts_of_a_round_from(0, log, history)
}

fn verdicts_of_a_round_from(from: usize, log: &[(u32, &str, Kind)], history: History) -> Vec<Verdict> {
    let slots = Slots::new(2, Partitioner::Murmur2).unwrap();
    let saved = Vec::from_iter((0..).zip(log).map(|(offset, &(slot, key, kind))| {
        let transaction = match kind {
            Plain | Tombstone | Kept => None,
            In(id) => Some(TransactionPart::new(TransactionId(id), None)),
            Marker(id, outcome) => Some(TransactionPart::new(TransactionId(id), Some(outcome))),
        };
        let record = Record::new(slots.place(slot, key.as_bytes()), key.as_bytes(), b"");
        let numbering = if matches!(kind, Kept) { Numbering::KEPT } else { Numbering::PLAIN };
        let record =
            Record { numbering, transaction, null_value: matches!(kind, Tombstone | Marker(..)), ..record };
        SavedRecord { offset, saved_at: Timestamp(1 + 86_400_000 * offset), record }
    }));
    let drops_tombstones_below = history.spent_below.lowest(HashRange::ALL);
    let mut judge = Judge::new(slots, Latest::new(99, 1 << 20), history);
    let surveyed_from = if drops_tombstones_below > 0 { 0 } else { from };
    assert!(saved[surveyed_from..].iter().all(|it| judge.survey(it)));
    assert!(saved.iter().all(|it| !judge.is_leftover(it) || judge.recall(it)));
    judge.cover_leftovers(HashRange::ALL, saved.len() as u64);
    let learnt = saved[from..].iter().take_while(|it| judge.learn(it)).count();
    judge.cover(HashRange::ALL, from as u64..(from + learnt) as u64);
    saved.iter().map(|it| judge.verdict(it, drops_tombstones_below)).collect()
}

#[test]
fn a_record_is_superseded_only_by_its_own_key_in_its_own_slot() {
    let log = [(0, "a", Plain), (1, "a", Plain), (0, "", Plain), (0, "", Plain), (0, "a", Plain)];
    assert_eq!(verdicts(&log, 0), [Drop, Keep, Keep, Keep, Keep]);
}

#[test]
fn a_tombstone_stays_until_it_has_had_its_time() {
    let log = [(0, "a", Tombstone), (0, "b", Plain), (0, "b", Tombstone)];
    assert_eq!(verdicts(&log, 1), [Drop, Drop, Keep]);
}

#[test]
fn an_aborted_record_supersedes_nothing() {
    let [commit, abort] = [Marker(1, Outcome::Committed), Marker(2, Outcome::Aborted)];
    let log = [(0, "a", Plain), (0, "a", In(1)), (0, "a", In(2)), (0, "", commit), (0, "", abort)];
    assert_eq!(verdicts(&log, 0), [Drop, KeepAsPlain, Drop, Keep, Keep]);
}

#[test]
fn an_open_transaction_holds_up_all_that_follows_it_unless_its_marker_is_lost() {
    let elsewhere = (1, "", Marker(1, Outcome::Committed));
    let log = [(0, "a", Plain), (0, "b", Plain), (0, "a", In(1)), elsewhere, (0, "b", Plain)];
    assert_eq!(verdicts(&log, 0), [Keep; 5]);
    let after_a_loss_at = |offset| History { lossy_below: RangeMap::filled(offset), ..History::default() };
    assert_eq!(verdicts_of_a_round_from(0, &log, after_a_loss_at(2)), [Keep; 5]);
    assert_eq!(verdicts_of_a_round_from(0, &log, after_a_loss_at(3)), [Keep, Drop, Keep, Keep, Keep]);
}

#[test]
fn a_record_that_an_earlier_round_left_undecided_is_never_taken_for_committed() {
    let log = [(0, "a", In(1)), (0, "", Marker(1, Outcome::Aborted)), (0, "b", Plain)];
    assert_eq!(verdicts_of_a_round_from(1, &log, History::default()), [Keep; 3]);
}

#[test]
fn a_commit_marker_goes_only_after_every_record_that_names_its_transaction() {
    let [first, second, abort] =
        [Marker(1, Outcome::Committed), Marker(2, Outcome::Committed), Marker(3, Outcome::Aborted)];
    let records = [(0, "a", Plain), (0, "a", In(2)), (0, "b", In(3)), (0, "c", In(4))];
    let log = [&records[..], &[(0, "", first), (0, "", second), (0, "", abort)]].concat();
    let history = History { spent_below: RangeMap::filled(7), ..History::default() };
    assert_eq!(verdicts_of_a_round_from(7, &log, history), [Drop, KeepAsPlain, Drop, Keep, Drop, Keep, Keep]);
}

#[test]
fn a_kept_reading_supersedes_nothing_and_lasts_as_long_as_a_tombstone() {
    let log = [(0, "a", Kept), (0, "a", Plain), (0, "a", Kept)];
    assert_eq!(verdicts(&log, 0), [Keep, Keep, Keep]);
    assert_eq!(verdicts(&log, 2), [Drop, Keep, Keep]);
}
