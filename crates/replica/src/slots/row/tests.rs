use tidelog_protocol::{KeyHash, Record, Timestamp, codec};

use super::*;

const APPEND: Result<Decision, AckStatus> = Ok(Decision::Append);

fn claim(epoch: u16, first: u32, count: u32) -> Claim {
    let (contents, second, sent_before_as, caution) = Default::default();
    Claim {
        sequence: Sequence { producer: 7, epoch, first },
        count,
        follows: false,
        contents,
        second,
        sent_before_as,
        caution,
    }
}

fn gap(expected_seq: u64) -> Result<Decision, AckStatus> {
    Err(AckStatus::Gap { expected_seq })
}

/// Batches of ten in epoch 1, each stored at a thousand times its place in the list.
fn after(firsts: &[u32]) -> Option<Row> {
    (0..).zip(firsts).fold(None, |row, (place, &first)| {
        let next = claim(1, first, 0).sequence.after(10).first;
        Some(Row::with(
            row.as_ref(),
            Placed { key: (0, 7), epoch: 1, first, next, slot_offset: 1000 * place },
            None,
        ))
    })
}

#[test]
fn only_the_last_five_batches_are_called_stored() {
    let row = after(&[0, 10, 20, 30, 40, 50]);
    let judge = |first, count| claim(1, first, count).judge(row.as_ref(), 0);
    assert_eq!([judge(10, 10), judge(50, 10)], [Ok(Decision::Repeat(1000)), Ok(Decision::Repeat(5000))]);
    assert_eq!([judge(0, 10), judge(50, 11)], [Err(AckStatus::Behind), Err(AckStatus::Behind)]);
    assert_eq!([judge(60, 1), judge(61, 1)], [APPEND, gap(60)]);
}

#[test]
fn a_batch_from_before_the_row_began_is_not_called_stored() {
    assert_eq!(claim(1, 0, 10).judge(after(&[10]).as_ref(), 7), Err(AckStatus::Behind));
}

#[test]
fn a_new_epoch_begins_at_zero_and_fences_the_old() {
    let row = after(&[0]);
    let judge = |epoch, first| claim(epoch, first, 10).judge(row.as_ref(), u64::MAX);
    assert_eq!([judge(2, 0), judge(2, 10), judge(0, 10)], [APPEND, gap(0), Err(AckStatus::StaleEpoch)]);
}

#[test]
fn numbers_wrap() {
    let row = after(&[(1 << 31) - 4]);
    let judge = |first| claim(1, first, 10).judge(row.as_ref(), 0);
    assert_eq!([judge((1 << 31) - 4), judge(6), judge(16)], [Ok(Decision::Repeat(0)), APPEND, gap(6)]);
}

#[test]
fn only_a_producer_that_may_have_been_forgotten_starts_above_zero() {
    assert_eq!([claim(0, 5, 1).judge(None, 6), claim(0, 5, 1).judge(None, 7)], [gap(0), APPEND]);
    assert_eq!(Claim { follows: true, ..claim(0, 5, 1) }.judge(None, 7), gap(0));
}

/// A slot that keeps checks, and takes batches of one producer whose records are each a letter.
#[derive(Default)]
struct Slot {
    row: Option<Row>,
    log: String,
    second: u32,
    epoch: u16,
    sent_before_as: Option<(u16, u32)>,
    time: u64,
    caution: Caution,
}

impl Slot {
    fn send(&mut self, first: u32, letters: &str) -> Result<Decision, AckStatus> {
        let (second, epoch, sent_before_as) = (self.second, self.epoch, self.sent_before_as.take());
        let mut claim = claim(epoch, first, letters.len() as u32);
        let (created_at, caution) = (Some(Timestamp(self.time)), self.caution);
        letters.bytes().for_each(|it| {
            claim.contents.add(&Record { created_at, ..Record::new(KeyHash(0), b"van", &[it]) })
        });
        let decision = Claim { second, sent_before_as, caution, ..claim }.judge(self.row.as_ref(), 7)?;
        let (slot_offset, is_renumbered) = match decision {
            Decision::Append => (self.log.len() as u64, false),
            Decision::Renumber(slot_offset) => (slot_offset, true),
            Decision::Repeat(_) | Decision::OldRepeat => return Ok(decision),
        };
        self.log += if is_renumbered { "" } else { letters };
        let placed = Placed { key: (0, 7), epoch, first, next: first + claim.count, slot_offset };
        let check = Check { owner: 1, contents: claim.contents, second, is_renumbered, sent_before_as };
        let row = Row::with(self.row.as_ref(), placed, Some(check));
        assert!(self.row.as_ref().is_none_or(|before| before.rank() < row.rank()));
        self.row = Some(codec::decode(&codec::encode(&row)).unwrap());
        assert_eq!(self.row, Some(row));
        Ok(decision)
    }
}

#[test]
fn other_records_under_the_same_numbers_are_stored_and_the_first_are_not_stored_again() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "cd")], [APPEND; 3]);
    assert_eq!([slot.send(2, "b"), slot.send(2, "b")], [Ok(Decision::Renumber(1)), Ok(Decision::Repeat(1))]);
    assert_eq!([slot.send(3, "a"), slot.send(4, "a")], [Ok(Decision::Renumber(0)), APPEND]);
    assert_eq!((slot.log.as_str(), slot.row.unwrap().checks.reuse), ("abcda", None));
}

#[test]
fn a_displaced_batch_is_not_taken_for_the_same_records_much_later() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND; 2]);
    slot.second = 600;
    assert_eq!(slot.send(1, "a"), APPEND);
}

#[test]
fn a_request_that_was_given_up_and_arrives_late_does_not_stop_its_producer() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "b"), slot.send(0, "xyz"), slot.send(1, "b")], [APPEND; 3]);
    assert_eq!(slot.send(2, "xyz"), Ok(Decision::Renumber(1)));
}

/// "a" fails, "b" is acknowledged, and "xyz", which failed before that, arrives late.
#[test]
fn a_failed_batch_is_not_forgotten_because_the_acknowledged_one_had_the_same_numbers() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "xyz"), slot.send(1, "c")], [APPEND; 4]);
    assert_eq!(
        [slot.send(2, "a"), slot.send(3, "xyz")],
        [Ok(Decision::Renumber(0)), Ok(Decision::Renumber(2))]
    );
}

/// As above. Nothing says which of "a" and "b" was acknowledged, so both are remembered.
#[test]
#[should_panic(expected = "a new record is dropped")]
fn known_issue_a_batch_just_like_an_acknowledged_one_is_stored_after_a_late_request() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "xyz"), slot.send(1, "c")], [APPEND; 4]);
    assert_eq!(slot.send(2, "b"), APPEND, "a new record is dropped");
}

/// Each leader goes on from the row's date, and a busy partition has a new one every minute.
#[test]
fn a_displaced_batch_is_forgotten_though_no_leader_lasts_for_two_minutes() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND; 2]);
    for (first, letter) in [(1, "c"), (2, "d"), (3, "a")] {
        slot.second = slot.row.as_ref().unwrap().checks.last_date().unwrap() + 60;
        assert_eq!(slot.send(first, letter), APPEND);
    }
}

/// Its producer has changed nodes before each refusal reached it.
#[test]
fn a_batch_whose_refusals_were_all_lost_is_not_stored_again() {
    let mut slot =
        Slot { caution: Caution { doubts_new_epochs: true, ..Caution::default() }, ..Slot::default() };
    assert_eq!(slot.send(0, "a"), APPEND);
    for epoch in 1..1000 {
        slot.epoch = epoch;
        assert_ne!(slot.send(0, "a"), APPEND, "it is stored twice");
    }
}

#[test]
fn numbers_alone_never_make_a_remembered_batch_a_repeat() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(1, "bc")], [APPEND; 2]);
    assert_eq!([slot.send(0, "x"), slot.send(1, "bcd")], [Err(AckStatus::Behind), Err(AckStatus::Behind)]);
}

#[test]
fn a_batch_from_before_the_last_five_is_called_stored_only_if_it_is() {
    let mut slot = Slot::default();
    (1..9).for_each(|first| assert_eq!(slot.send(first, "a"), APPEND));
    assert_eq!([slot.send(1, "a"), slot.send(3, "a")], [Ok(Decision::OldRepeat), Ok(Decision::OldRepeat)]);
    assert_eq!([slot.send(0, "a"), slot.send(3, "aa")], [Err(AckStatus::Behind), Err(AckStatus::Behind)]);
}

#[test]
fn batches_that_had_no_answer_are_not_stored_again_under_a_new_epoch() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(1, "a"), slot.send(2, "bc")], [APPEND; 3]);
    (slot.epoch, slot.sent_before_as) = (1, Some((0, 1)));
    assert_eq!(slot.send(0, "a"), Ok(Decision::Renumber(1)));
    // That answer is lost too.
    (slot.epoch, slot.sent_before_as) = (2, Some((0, 1)));
    assert_eq!(
        [slot.send(0, "a"), slot.send(1, "bc")],
        [Ok(Decision::Renumber(1)), Ok(Decision::Renumber(2))]
    );
    assert_eq!(slot.send(3, "a"), APPEND);
    slot.epoch = 3;
    assert_eq!((slot.send(0, "a"), slot.log.as_str()), (APPEND, "aabcaa"));
}

#[test]
fn a_batch_that_differs_only_in_its_times_is_judged_once_it_is_known_whose_they_are() {
    let mut slot = Slot::default();
    let mut send = |first, time, times| {
        (slot.time, slot.caution.times) = (time, times);
        slot.send(first, "a")
    };
    assert_eq!([send(0, 1, Times::Unknown), send(0, 1, Times::Unknown)], [APPEND, Ok(Decision::Repeat(0))]);
    assert_eq!(
        [send(0, 2, Times::Unknown), send(0, 2, Times::Afresh)],
        [Err(AckStatus::Contested), Ok(Decision::Repeat(0))]
    );
    assert_eq!(send(0, 2, Times::Own), APPEND);
    // The first is displaced now.
    assert_eq!([send(1, 3, Times::Unknown), send(1, 3, Times::Own)], [Err(AckStatus::Contested), APPEND]);
    assert_eq!(send(2, 1, Times::Unknown), Ok(Decision::Renumber(0)));
}

#[test]
fn a_request_that_may_have_been_given_up_takes_no_numbers_back() {
    let mut slot =
        Slot { caution: Caution { may_be_given_up: true, ..Caution::default() }, ..Slot::default() };
    assert_eq!(
        [slot.send(0, "b"), slot.send(0, "a"), slot.send(1, "a")],
        [APPEND, Err(AckStatus::Contested), APPEND]
    );
    assert_eq!(slot.log, "ba");
}

#[test]
fn a_batch_that_may_be_stored_under_an_earlier_epoch_is_neither_stored_nor_called_saved() {
    let mut slot =
        Slot { caution: Caution { doubts_new_epochs: true, ..Caution::default() }, ..Slot::default() };
    assert_eq!([slot.send(0, "a"), slot.send(1, "bc"), slot.send(3, "a")], [APPEND; 3]);
    slot.epoch = 1;
    assert_eq!(slot.send(0, "bc"), Err(AckStatus::MayBeStored));
    slot.time = 1;
    assert_eq!(slot.send(0, "bc"), APPEND);
    slot.epoch += 1000;
    assert_eq!(slot.send(0, "bc"), Err(AckStatus::MayBeStored));
    slot.sent_before_as = Some((999, 0));
    assert_eq!(slot.send(0, "bc"), Err(AckStatus::MayBeStored));
    slot.caution.doubts_new_epochs = false;
    assert_eq!(slot.send(0, "bc"), APPEND);
}

#[test]
#[should_panic(expected = "it is stored twice")]
fn known_issue_a_displaced_batch_that_is_retried_much_later_is_stored_again() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND; 2]);
    slot.second = 600;
    assert_ne!(slot.send(1, "a"), APPEND, "it is stored twice");
}

/// "a" followed a contest, so it has the right to another's numbers. But it was given up, and "b" has overtaken it.
#[test]
#[should_panic(expected = "it is stored twice")]
fn known_issue_a_request_that_is_given_up_after_a_contest_is_stored_again() {
    let mut slot = Slot::default();
    assert_eq!([slot.send(0, "b"), slot.send(0, "a"), slot.send(1, "c")], [APPEND; 3]);
    assert_ne!(slot.send(2, "a"), APPEND, "it is stored twice");
}

#[test]
fn a_row_knows_which_numbers_came_before_a_gap_however_many_follow() {
    let with = |known: Option<&Row>, epoch, first: u32| {
        Row::with(
            known,
            Placed { key: (0, 1), epoch, first, next: first + 2, slot_offset: first.into() },
            None,
        )
    };
    let mut row = with(Some(&with(None, 0, 0)), 0, 2);
    assert!(!row.may_have_lost(0));
    row.note_gap();
    for first in (4..40).step_by(2) {
        assert!(row.may_have_lost(0) && row.may_have_lost(3) && !row.may_have_lost(4));
        row = tidelog_protocol::codec::decode(&tidelog_protocol::codec::encode(&with(Some(&row), 0, first)))
            .unwrap();
    }
    assert!(!with(Some(&with(Some(&row), 1, 0)), 1, 2).may_have_lost(0));
}
