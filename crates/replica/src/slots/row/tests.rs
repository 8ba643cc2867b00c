use tidelog_protocol::wire::{AckStatus, Caution, Habits, Times};
use tidelog_protocol::{KeyHash, Record, Timestamp, codec};

use super::*;
use crate::slots::checks::{Contents, Logged};
use crate::slots::kinds::{OVERTAKING, RECUTTING, RENUMBERING, RESTAMPING};
use crate::slots::sums::Sums;

const APPEND: Result<Decision, AckStatus> = Ok(Decision::Append);
const MAY_BE_STORED: Result<Decision, AckStatus> = Err(AckStatus::MayBeStored);
const BEHIND: Result<Decision, AckStatus> = Err(AckStatus::Behind);

fn claim(epoch: u16, first: u32, count: u32) -> Claim<'static> {
    let (records, contents, caution) = Default::default();
    Claim {
        shapes: &[],
        copies_from: 0,
        sequence: Sequence { producer: 7, epoch, first },
        count,
        follows: false,
        records,
        contents,
        caution,
    }
}

fn early(expected_seq: u64) -> Result<Decision, AckStatus> {
    Err(AckStatus::OutOfOrder { expected_seq })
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
    assert_eq!([judge(60, 1), judge(61, 1)], [APPEND, early(60)]);
}

#[test]
fn a_batch_from_before_the_row_began_is_not_called_stored() {
    assert_eq!(claim(1, 0, 10).judge(after(&[10]).as_ref(), 7), Err(AckStatus::Behind));
}

#[test]
fn a_new_epoch_begins_at_zero_and_fences_the_old() {
    let row = after(&[0]);
    let judge = |epoch, first| claim(epoch, first, 10).judge(row.as_ref(), u64::MAX);
    assert_eq!([judge(2, 0), judge(2, 10), judge(0, 10)], [APPEND, early(0), Err(AckStatus::StaleEpoch)]);
}

#[test]
fn numbers_wrap() {
    let row = after(&[(1 << 31) - 4]);
    let judge = |first| claim(1, first, 10).judge(row.as_ref(), 0);
    assert_eq!([judge((1 << 31) - 4), judge(6), judge(16)], [Ok(Decision::Repeat(0)), APPEND, early(6)]);
}

#[test]
fn only_a_producer_that_may_have_been_forgotten_starts_above_zero() {
    assert_eq!([claim(0, 5, 1).judge(None, 6), claim(0, 5, 1).judge(None, 7)], [early(0), APPEND]);
    assert_eq!(Claim { follows: true, ..claim(0, 5, 1) }.judge(None, 7), early(0));
}

#[test]
fn a_producer_that_never_reuses_numbers_starts_at_zero_though_it_may_have_been_forgotten() {
    let caution = Caution { habits: OVERTAKING, ..Caution::default() };
    assert_eq!(
        [0, 5].map(|first| Claim { caution, ..claim(0, first, 1) }.judge(None, 7)),
        [APPEND, early(0)]
    );
}

/// A slot that keeps checks, and takes batches of one producer whose records are each a letter.
#[derive(Default)]
struct Slot {
    row: Option<Row>,
    log: String,
    second: u32,
    epoch: u16,
    /// A record's time is so much after its letter's number.
    time: u64,
    caution: Caution,
}

fn encoded<V: AsRef<[u8]>>(records: impl IntoIterator<Item = (V, u64)>) -> Vec<u8> {
    let mut encoded = Vec::new();
    for (value, time) in records {
        let record = Record::new(KeyHash(0), b"van", value.as_ref());
        Record { created_at: Some(Timestamp(time)), ..record }.encode_into(&mut encoded);
    }
    encoded
}

impl Slot {
    fn of(habits: Habits) -> Self {
        let caution = Caution { habits, may_repeat_old_epoch: true, connection: 1, ..Caution::default() };
        Self { caution, ..Self::default() }
    }

    fn send(&mut self, first: u32, letters: &str) -> Result<Decision, AckStatus> {
        self.send_as(first, letters, &encoded(letters.bytes().map(|it| ([it], self.time + u64::from(it)))))
    }

    fn send_as(&mut self, first: u32, letters: &str, records: &[u8]) -> Result<Decision, AckStatus> {
        let Self { second, epoch, caution, .. } = *self;
        let (contents, end) = (Contents::of(records, caution), self.log.len() as u64);
        let claim = Claim { records, contents, caution, ..claim(epoch, first, letters.len() as u32) };
        let decision = claim.judge(self.row.as_ref(), 7)?;
        let (slot_offset, taken, stored) = match decision {
            Decision::Append => (end, Taken::whole(caution, false), letters),
            Decision::AppendPast(failed) => (end, Taken::Past(failed), letters),
            Decision::AppendAfter(count) => (end, Taken::InPart, &letters[count as usize..]),
            Decision::Renumber(slot_offset) => (slot_offset, Taken::Renumbered, ""),
            Decision::Repeat(_) | Decision::OldRepeat => return Ok(decision),
        };
        self.log += stored;
        let placed = Placed { key: (0, 7), epoch, first, next: first + claim.count, slot_offset };
        let (connection, may_be_overtaken) = (caution.connection, caution.may_be_overtaken());
        let check =
            Check { owner: 1, proof: Proof::Contents(contents), connection, second, may_be_overtaken, taken };
        let row = Row::with(self.row.as_ref(), placed, Some(check));
        assert!(self.row.as_ref().is_none_or(|before| before.rank() < row.rank()));
        self.row = Some(codec::decode(&codec::encode(&row.pack())).unwrap());
        assert_eq!(self.row, Some(row));
        Ok(decision)
    }

    /// The producer has lost its connection, and raised its epoch.
    fn begin_afresh(&mut self) {
        (self.epoch, self.caution.connection) = (self.epoch + 1, self.caution.connection + 1);
    }
}

#[test]
fn other_records_under_the_same_numbers_are_stored_and_the_first_are_not_stored_again() {
    let mut slot = Slot::of(RENUMBERING);
    assert_eq!([slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "cd")], [APPEND; 3]);
    assert_eq!([slot.send(2, "b"), slot.send(2, "b")], [Ok(Decision::Renumber(1)), Ok(Decision::Repeat(1))]);
    assert_eq!([slot.send(3, "a"), slot.send(4, "a")], [Ok(Decision::Renumber(0)), APPEND]);
    assert_eq!((slot.log.as_str(), slot.row.unwrap().aside), ("abcda", None));
}

/// It may be that one's retry, or another task's equal record.
#[test]
fn a_batch_like_a_displaced_one_but_for_its_times_is_neither_stored_again_nor_called_saved() {
    for time in [600, 6_000_000] {
        let mut slot = Slot::of(RENUMBERING);
        assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND; 2]);
        (slot.second, slot.time) = (time as u32 / 1000, time);
        assert_eq!(
            [slot.send(1, "d"), slot.send(2, "a"), slot.send(2, "a")],
            [APPEND, MAY_BE_STORED, MAY_BE_STORED]
        );
        slot.caution.repeats_a_failure = true;
        assert_eq!(slot.send(2, "a"), Ok(Decision::AppendPast([Some(0), None])));
        slot.caution.repeats_a_failure = false;
        assert_eq!(slot.send(3, "a"), APPEND);
        slot.time = 0;
        assert_eq!(
            slot.send(4, "a"),
            Ok(Decision::Renumber(0)),
            "its caller gave the times, and this is the retry"
        );
    }
}

#[test]
fn a_batch_of_a_send_that_has_failed_for_good_has_no_later_one_like_it_fail() {
    let mut slot = Slot::of(RENUMBERING);
    assert_eq!(slot.send(0, "a"), APPEND);
    (slot.time, slot.caution.follows_a_failure, slot.caution.connection) = (1, true, 2);
    assert_eq!(slot.send(0, "a"), MAY_BE_STORED, "that failure was of another batch");
    slot.caution.connection = 1;
    assert_eq!(slot.send(0, "b"), Ok(Decision::AppendPast([None, Some(0)])));
    slot.caution.follows_a_failure = false;
    assert_eq!(slot.send(1, "a"), APPEND);
}

#[test]
fn a_second_copy_of_a_request_for_two_topics_is_known_behind_other_batches() {
    let mut slot = Slot::of(RENUMBERING);
    slot.caution.may_be_sent_twice = true;
    assert_eq!(slot.send(0, "a"), APPEND);
    (slot.time, slot.caution.connection) = (300, 2);
    (1..9).for_each(|first| assert_eq!(slot.send(first, "b"), APPEND));
    assert_eq!(slot.send(9, "a"), MAY_BE_STORED);
    slot.caution.repeats_a_failure = true;
    assert_eq!(slot.send(9, "a"), APPEND);
    slot.caution.repeats_a_failure = false;
    assert_eq!(slot.send(10, "a"), APPEND, "a heartbeat goes on");
}

#[test]
fn batches_of_many_connections_do_not_push_out_one_whose_retry_is_awaited() {
    let mut slot = Slot::of(RENUMBERING);
    slot.caution.may_be_sent_twice = true;
    assert_eq!(slot.send(0, "a"), APPEND);
    for first in 0..100 {
        slot.caution.connection += u32::from(first != 1);
        let records = encoded([(first.to_string(), 0)]);
        assert_eq!(slot.send_as(first, "b", &records), APPEND);
    }
    assert_eq!(slot.send(100, "a"), Ok(Decision::Renumber(0)));
}

#[test]
fn nor_do_batches_that_were_given_up_push_out_one_that_may_come_a_second_time() {
    let mut slot = Slot::of(RENUMBERING);
    slot.caution.may_be_sent_twice = true;
    let send =
        |slot: &mut Slot, first, value: u32| slot.send_as(first, "b", &encoded([(value.to_string(), 0)]));
    (0..100).for_each(|value| assert_eq!(send(&mut slot, 0, value), APPEND));
    assert_eq!(slot.send(1, "a"), APPEND);
    slot.caution.connection += 1;
    (2..10).for_each(|first| assert_eq!(send(&mut slot, first, 100 + first), APPEND));
    assert_eq!(slot.send(10, "a"), MAY_BE_STORED);
}

#[test]
fn batches_from_before_a_jump_are_known_behind_the_first_after_it() {
    let with = |known: Option<&Row>, first: u32, slot_offset, second| {
        let placed = Placed { key: (0, 7), epoch: 1, first, next: first + 10, slot_offset };
        let row = Row::with(known, placed, Some(Check { second, ..Check::default() }));
        codec::decode::<Row>(&codec::encode(&row.pack())).unwrap()
    };
    let before = with(Some(&with(None, 0, 0, 1)), 10, 10, 1);
    let row = with(Some(&with(Some(&before), 20, 1 << 40, 9000)), 30, (1 << 40) + 10, 9001);
    let verdicts = [0, 10, 20].map(|first| claim(1, first, 10).judge(Some(&row), 0));
    assert_eq!(verdicts, [0, 10, 1 << 40].map(|it| Ok(Decision::Repeat(it))));
}

#[test]
fn a_second_copy_without_keys_is_known_by_its_request() {
    let mut slot = Slot::of(RENUMBERING);
    (slot.caution.may_be_sent_twice, slot.caution.connection) = (true, 0);
    let verdicts = [(0, 0x101), (1, 0x101), (2, 0x202), (3, 0x203)].map(|(first, request)| {
        slot.caution.request = Some(request);
        slot.send(first, "a")
    });
    assert_eq!(verdicts, [APPEND, APPEND, APPEND, MAY_BE_STORED]);
}

#[test]
fn a_displaced_batch_that_is_retried_much_later_is_not_stored_again() {
    let mut slot = Slot::of(RENUMBERING);
    assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND; 2]);
    slot.second = 6000;
    assert_eq!([slot.send(1, "c"), slot.send(2, "a")], [APPEND, Ok(Decision::Renumber(0))]);
}

#[test]
fn a_request_that_was_given_up_and_arrives_late_does_not_stop_its_producer() {
    let mut slot = Slot::of(RENUMBERING);
    assert_eq!([slot.send(0, "b"), slot.send(0, "xyz"), slot.send(1, "b")], [APPEND; 3]);
    assert_eq!(slot.send(2, "xyz"), Ok(Decision::Renumber(1)));
}

/// "a" fails, "b" is acknowledged, and "xyz", which failed before that, arrives late.
#[test]
fn a_failed_batch_is_not_forgotten_because_the_acknowledged_one_had_the_same_numbers() {
    let mut slot = Slot::of(RENUMBERING);
    assert_eq!([slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "xyz"), slot.send(1, "c")], [APPEND; 4]);
    assert_eq!([slot.send(2, "a"), slot.send(2, "xyz")], [MAY_BE_STORED, Ok(Decision::Renumber(2))]);
    // Nothing says which of "a" and "b" was acknowledged.
    assert_eq!(slot.send(5, "b"), MAY_BE_STORED);
}

/// Its producer has changed nodes before each refusal reached it.
#[test]
fn a_batch_whose_refusals_were_all_lost_is_not_stored_again() {
    let mut slot =
        Slot { caution: Caution { may_repeat_old_epoch: true, ..Caution::default() }, ..Slot::default() };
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
fn only_a_producer_that_never_reuses_numbers_is_told_that_a_batch_from_before_the_last_five_is_stored_and_only_if_it_is()
 {
    let mut slot = Slot::of(OVERTAKING);
    (0..9).for_each(|first| assert_eq!(slot.send(first, "a"), APPEND));
    assert_eq!([slot.send(1, "a"), slot.send(3, "a")], [Ok(Decision::OldRepeat), Ok(Decision::OldRepeat)]);
    assert_eq!(slot.send(3, "aa"), BEHIND);
    for habits in [Habits::UNKNOWN, RECUTTING, Habits::NONE, RESTAMPING, RENUMBERING] {
        slot.caution.habits = habits;
        assert_eq!(slot.send(1, "a"), BEHIND);
    }
}

#[test]
fn a_producer_that_begins_its_numbers_again_is_given_no_older_records_offset() {
    for habits in [Habits::UNKNOWN, Habits::NONE] {
        let mut slot = Slot::of(habits);
        assert_eq!([slot.send(0, "a"), slot.send(0, "b")], [APPEND, BEHIND]);
        slot.time = 1;
        assert_eq!(slot.send(0, "a"), BEHIND);
    }
}

#[test]
fn a_restamped_retry_is_suspected_under_another_credential() {
    let may_repeat = |habits, first, letter: &str| {
        let mut slot = Slot::of(habits);
        assert_eq!(slot.send(0, "a"), APPEND);
        let (records, caution) = (&encoded([(letter, 5000)]), slot.caution);
        let retry =
            Claim { records, contents: Contents::of(records, caution), caution, ..claim(0, first, 1) };
        retry.may_repeat(&slot.row.unwrap())
    };
    assert!(may_repeat(RESTAMPING, 0, "a"), "it would be stored twice");
    let others =
        [may_repeat(RESTAMPING, 1, "a"), may_repeat(RESTAMPING, 0, "b"), may_repeat(RENUMBERING, 0, "a")];
    assert_eq!(others, [false; 3]);
}

#[test]
fn a_batch_that_a_forgotten_producer_has_overtaken_fails_for_good() {
    let mut slot = Slot::of(Habits::UNKNOWN);
    assert_eq!([slot.send(3, "d"), slot.send(2, "c"), slot.send(3, "x")], [APPEND, MAY_BE_STORED, BEHIND]);
}

#[test]
#[should_panic(expected = "it is stored twice")]
fn known_issue_a_retry_that_comes_after_its_row_has_expired_is_not_stored_again() {
    let mut slot = Slot::of(Habits::NONE);
    assert_eq!([slot.send(0, "a"), slot.send(1, "b")], [APPEND; 2]);
    slot.row = None;
    assert_ne!(slot.send(1, "b"), APPEND, "it is stored twice");
}

#[test]
fn a_restamped_retry_has_new_times_only_on_a_new_connection_and_only_if_it_is_the_latest() {
    let mut slot = Slot::of(RESTAMPING);
    slot.caution.times = Times::Restamped;
    assert_eq!([slot.send(0, "a"), slot.send(1, "b")], [APPEND; 2]);
    slot.time = 1;
    assert_eq!(slot.send(1, "b"), BEHIND);
    slot.caution.connection = 2;
    assert_eq!([slot.send(0, "a"), slot.send(1, "b")], [BEHIND, Ok(Decision::Repeat(1))]);
}

#[test]
fn a_restampers_number_zero_proves_nothing_and_its_retry_is_known_in_a_new_epoch_however_it_is_cut() {
    let mut slot = Slot::of(RESTAMPING);
    slot.caution.times = Times::Unknown;
    assert_eq!(slot.send(0, "ab"), APPEND);
    (slot.time, slot.caution.connection) = (300, 2);
    assert_eq!(slot.send(0, "ab"), MAY_BE_STORED);
    slot.epoch = 1;
    assert_eq!([slot.send(0, "a"), slot.send(0, "abc"), slot.send(0, "b")], [MAY_BE_STORED; 3]);
    slot.caution.may_repeat_old_epoch = false;
    assert_eq!(slot.send(0, "c"), APPEND);
    (slot.epoch, slot.caution.may_repeat_old_epoch) = (2, true);
    assert_eq!(slot.send(0, "a"), MAY_BE_STORED, "an epoch has come between");
    slot.caution.may_repeat_old_epoch = false;
    assert_eq!(slot.send(0, "a"), APPEND);
    (slot.epoch, slot.caution.may_repeat_old_epoch) = (3, true);
    assert_eq!(slot.send(0, "a"), APPEND, "equal records go on");
}

#[test]
fn values_that_end_in_their_own_checksum_are_told_apart() {
    let record = |value: &[u8]| encoded([([value, &codec::checksum(value).to_le_bytes()].concat(), 1)]);
    let (mut slot, a, b) = (Slot::of(RENUMBERING), record(b"a"), record(b"b"));
    assert_eq!(Sums::of(&a), Sums::of(&b));
    assert_eq!([slot.send_as(0, "a", &a), slot.send_as(0, "b", &b)], [APPEND; 2]);
}

#[test]
fn no_record_is_stored_again_under_a_new_epoch_however_the_batches_are_cut() {
    let letters = "abcdefghijkl";
    for (from, size) in (0..9).flat_map(|from| (1..=12).map(move |size| (from, size))) {
        let mut slot = Slot::of(RECUTTING);
        assert_eq!([slot.send(0, "abc"), slot.send(3, "d"), slot.send(4, "efghi")], [APPEND; 3]);
        slot.begin_afresh();
        let mut first = 0;
        for batch in letters.as_bytes()[from..].chunks(size).map(|it| str::from_utf8(it).unwrap()) {
            let verdict = slot.send(first, batch);
            assert_eq!(verdict == APPEND, batch >= "j", "{batch} after {}", slot.log);
            if verdict == APPEND {
                first += batch.len() as u32;
            } else {
                assert_eq!(slot.send(0, batch), MAY_BE_STORED, "its refusal was lost");
                slot.epoch += 1;
            }
        }
        assert_eq!(slot.log, letters);
    }
}

#[test]
fn nothing_that_was_answered_on_the_same_connection_is_suspected_unless_answers_may_be_ignored() {
    let mut slot = Slot::of(RECUTTING);
    assert_eq!(slot.send(0, "aa"), APPEND);
    slot.epoch = 1;
    assert_eq!(slot.send(0, "aa"), APPEND);
    (slot.epoch, slot.caution.may_ignore_answers) = (2, true);
    assert_eq!(slot.send(0, "ab"), Ok(Decision::AppendAfter(1)));
}

#[test]
fn a_batch_that_its_producer_has_overtaken_is_known_however_far_back_it_is() {
    let mut slot = Slot::of(OVERTAKING);
    assert_eq!([slot.send(0, "a"), slot.send(1, "b")], [APPEND; 2]);
    slot.caution.connection = 2;
    (2..100).for_each(|first| assert_eq!(slot.send(first, "c"), APPEND));
    assert_eq!([slot.send(0, "a"), slot.send(1, "x")], [Ok(Decision::Repeat(0)), BEHIND]);
    assert_eq!(slot.row.as_ref().unwrap().set_aside().len(), 2);
    slot.epoch = 1;
    assert_eq!(
        [slot.send(0, "a"), slot.send(0, "b"), slot.send(0, "c")],
        [MAY_BE_STORED, MAY_BE_STORED, APPEND]
    );
    assert_eq!(slot.row.unwrap().aside, None);
}

#[test]
fn a_row_and_an_entry_that_have_checksums_are_judged_by_those() {
    let [a, b, c] = [b"a", b"b", b"c"].map(|it| Sums::of(&encoded([(it, u64::from(it[0]))])));
    let reuse = Some(((1u64, 1u32), vec![(0u32, 1u32, a.all, a.times, 0u64, 0u32)], 0u32, Vec::<u8>::new()));
    let checks = (1u32, 1u32, [b.all, 0, 0, 0, 0], [b.times, 0, 0, 0, 0], b.all, 0u32, reuse);
    let row = (1u16 << 15, 7u64, 0u16, 1u32, [0u32; 5], 1u64, [0u32; 4], 0u32, checks);
    let row: Row = codec::decode(&codec::encode(&row)).unwrap();
    let check = Some((1u32, (c.all, c.all, c.times), 0u32, false, None::<(u16, u32)>));
    let check = codec::decode::<Logged>(&codec::encode(&check)).unwrap().check();
    let row =
        Row::with(Some(&row), Placed { key: (0, 7), epoch: 0, first: 1, next: 2, slot_offset: 2 }, check);
    let mut slot = Slot { row: Some(row), log: "abc".into(), ..Slot::of(RENUMBERING) };
    let verdicts = [(0, "b"), (1, "c"), (0, "x"), (2, "a")].map(|(first, letter)| slot.send(first, letter));
    assert_eq!(
        verdicts,
        [Ok(Decision::Repeat(1)), Ok(Decision::Repeat(2)), BEHIND, Ok(Decision::Renumber(0))]
    );
}

#[test]
fn a_batch_with_the_latest_ones_numbers_is_its_retry_only_if_it_has_its_times() {
    let mut slot = Slot::of(RENUMBERING);
    slot.caution.times = Times::Unknown;
    assert_eq!([slot.send(0, "a"), slot.send(0, "a")], [APPEND, Ok(Decision::Repeat(0))]);
    slot.time = 1;
    assert_eq!(slot.send(0, "a"), MAY_BE_STORED);
}

#[test]
fn a_request_that_may_have_been_given_up_takes_no_numbers_back() {
    let mut slot = Slot::of(RENUMBERING);
    slot.caution.may_be_given_up = true;
    assert_eq!(
        [slot.send(0, "b"), slot.send(0, "a"), slot.send(1, "a")],
        [APPEND, Err(AckStatus::Contested), APPEND]
    );
    assert_eq!(slot.log, "ba");
}

#[test]
fn a_batch_that_may_be_stored_under_an_earlier_epoch_is_neither_stored_nor_called_saved() {
    let mut slot =
        Slot { caution: Caution { may_repeat_old_epoch: true, ..Caution::default() }, ..Slot::default() };
    assert_eq!([slot.send(0, "a"), slot.send(1, "bc"), slot.send(3, "a")], [APPEND; 3]);
    slot.epoch = 1;
    assert_eq!(slot.send(0, "bc"), Err(AckStatus::MayBeStored));
    slot.time = 1;
    assert_eq!(slot.send(0, "bc"), APPEND);
    slot.epoch += 1000;
    assert_eq!(slot.send(0, "bc"), Err(AckStatus::MayBeStored));
    slot.caution.may_repeat_old_epoch = false;
    assert_eq!(slot.send(0, "bc"), APPEND);
}

/// "a" followed a contest, so it has the right to another's numbers. But it was given up, and "b" has overtaken it.
#[test]
fn a_request_that_is_given_up_after_a_contest_is_not_stored_again() {
    for between in ["", "c"] {
        let mut slot = Slot::of(RENUMBERING);
        assert_eq!(slot.send(0, "b"), APPEND);
        slot.caution.connection = 2;
        assert_eq!(slot.send(0, "a"), APPEND);
        slot.caution.connection = 1;
        assert!(between.is_empty() || slot.send(1, between) == APPEND);
        let first = 1 + between.len() as u32;
        assert_eq!([slot.send(first, "a"), slot.send(first + 1, "b")], [Ok(Decision::Renumber(1)), APPEND]);
    }
}

/// As above, but its producer has changed its connection once more, so nothing shows which was acknowledged.
#[test]
fn nor_is_it_if_nothing_shows_which_of_the_two_was_acknowledged() {
    let mut slot = Slot::of(RENUMBERING);
    for (first, letter) in [(0, "b"), (0, "a"), (1, "c")] {
        slot.caution.connection += 1;
        assert_eq!(slot.send(first, letter), APPEND);
    }
    assert_eq!([slot.send(2, "a"), slot.send(2, "b")], [MAY_BE_STORED; 2]);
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
        row = tidelog_protocol::codec::decode(&tidelog_protocol::codec::encode(
            &with(Some(&row), 0, first).pack(),
        ))
        .unwrap();
    }
    assert!(!with(Some(&with(Some(&row), 1, 0)), 1, 2).may_have_lost(0));
}

#[test]
fn a_forgotten_producer_that_never_reuses_numbers_goes_on_in_a_transaction() {
    let habits = crate::slots::kinds::OVERTAKING;
    let judge = |is_transactional, follows| {
        let caution = Caution { habits, is_transactional, ..Caution::default() };
        Claim { caution, follows, ..claim(0, 5, 1) }.judge(None, 7)
    };
    assert_eq!(
        [judge(false, false), judge(true, true), judge(true, false)],
        [early(0), early(0), Ok(Decision::Append)]
    );
}
