//! Which records a producer sends again and again, times included, so that their likeness to stored ones shows no retry.
//!
//! A producer that [may ignore answers](tidelog_protocol::wire::Caution::may_ignore_answers) has a new epoch's first batch refused
//! if that is like a stored one. Each refusal makes it begin another epoch in all its slots, so one with rounded times and equal
//! values would fail for ever. Its connection therefore counts how often each record has been saved. A batch is cleared only if
//! every record that it has in common with the slot's last batches has been saved twice already. Any other record keeps its guard.

use std::collections::BTreeMap;

use tidelog_client::{AppendError, Sequence};
use tidelog_protocol::wire::REMEMBERED_BATCHES;
use tidelog_protocol::{FastMap, Record, Timestamp};
use twox_hash::XxHash3_64;

use crate::topic::Slot;

/// They fill a table of 36 KiB. To forget some only has more batches suspected.
const MAX_RECORDS: usize = 3584;
const MAX_SLOTS: usize = 1024;
const TWICE: u8 = 2;

/// The checksums of a batch's different records, each with its slot and its producer.
pub(crate) struct Sums(Vec<u32>);

/// One connection's.
#[derive(Default)]
pub(crate) struct EqualRecords {
    /// The first record's time in the last batch that was not young.
    last_old_time: Option<Timestamp>,
    /// Two such batches in a row had the same time. Until then, no record is looked at.
    is_counting: bool,
    /// How many batches have saved each record. It is zero for one that may be stored, though its batch has failed.
    counts: FastMap<u32, u8>,
    slots: BTreeMap<(Slot, u64), Followed>,
}

/// One producer's batches in one slot.
#[derive(Default)]
struct Followed {
    unanswered: usize,
    /// How many of the batches that the slot remembers are in the counts.
    counted: usize,
    last_offset: Option<u64>,
}

impl EqualRecords {
    /// A batch has come whose first record has this time, which is not the present.
    pub fn on_old_batch(&mut self, time: Option<Timestamp>) {
        self.is_counting |= std::mem::replace(&mut self.last_old_time, time) == time;
    }

    /// A batch is about to be queued. Says whether it is cleared. Any sums must be given to [`on_answer`](Self::on_answer).
    pub fn on_batch<'a>(
        &mut self,
        key: (Slot, u64),
        records: impl Iterator<Item = Record<'a>>,
    ) -> (bool, Option<Sums>) {
        if self.slots.len() >= MAX_SLOTS && !self.slots.contains_key(&key) {
            self.slots.retain(|_, it| it.unanswered > 0);
        }
        if !self.is_counting {
            return (false, None);
        }
        let mut sums = Vec::from_iter(records.map(|it| sum_of(key, &it)));
        sums.sort_unstable();
        sums.dedup();
        sums.shrink_to_fit();
        let slot = self.slots.entry(key).or_default();
        let is_cleared = slot.unanswered == 0
            && slot.counted >= REMEMBERED_BATCHES
            && sums.iter().all(|it| self.counts.get(it).is_none_or(|count| *count >= TWICE));
        slot.unanswered += 1;
        (is_cleared, Some(Sums(sums)))
    }

    pub fn on_answer(
        &mut self,
        (slot, sequence): (Slot, Sequence),
        Sums(sums): Sums,
        answer: &Result<u64, AppendError>,
    ) {
        let may_be_stored = matches!(answer, Ok(_) | Err(AppendError::MayBeStored | AppendError::TimedOut));
        let fits = may_be_stored && self.make_room(sums.len());
        let slot =
            self.slots.get_mut(&(slot, sequence.producer)).expect("a slot is kept until it has its answers");
        slot.unanswered -= 1;
        if !fits {
            return;
        }
        let offset = answer.as_ref().ok().copied();
        // A retry gets an offset that has been seen.
        let is_newly_saved = offset > slot.last_offset;
        if is_newly_saved {
            // A slot forgets the earlier epoch's batches when it stores a later one's first.
            slot.counted = if sequence.first == 0 { REMEMBERED_BATCHES } else { slot.counted + 1 };
            slot.last_offset = offset;
        }
        for sum in sums {
            let count = self.counts.entry(sum).or_default();
            *count = count.saturating_add(is_newly_saved.into());
        }
    }

    /// Says whether so many more fit. If it must forget any, no slot's last batches are counted.
    fn make_room(&mut self, records: usize) -> bool {
        if self.counts.len() + records > MAX_RECORDS {
            self.slots.values_mut().for_each(|it| it.counted = 0);
            self.counts.retain(|_, count| *count >= TWICE);
            if self.counts.len() + records.max(MAX_RECORDS / 4) > MAX_RECORDS {
                self.counts.clear();
            }
        }
        records <= MAX_RECORDS
    }
}

fn sum_of(((topic, slot), producer): (Slot, u64), record: &Record<'_>) -> u32 {
    let flags = u64::from(record.null_key) << 32 | u64::from(record.null_value) << 33;
    let numbers = [topic.0, u64::from(slot) | flags, producer, record.created_at.unwrap_or_default().0]
        .map(u64::to_le_bytes);
    let parts = [numbers.as_flattened(), record.key, record.value, record.headers.encoded()];
    parts.into_iter().fold(0, XxHash3_64::oneshot_with_seed) as u32
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, StreamId};

    use super::*;

    /// Each word of a batch is a record.
    struct Producer(EqualRecords);

    impl Producer {
        /// It has saved "ok" twice in slot 0, and "7" once.
        fn with_a_history() -> Self {
            let mut producer = Self(EqualRecords::default());
            (0..2).for_each(|_| producer.0.on_old_batch(Some(Timestamp(1))));
            producer.send((0, 0), "ok", Ok(0));
            producer.send((0, 1), "7 ok", Ok(1));
            producer
        }

        fn begin(&mut self, slot: u32, words: &str) -> (bool, Option<Sums>) {
            self.0.on_batch(
                ((StreamId(1), slot), 7),
                words.split(' ').map(|it| Record::new(KeyHash(0), b"", it.as_bytes())),
            )
        }

        fn send(&mut self, (slot, first): (u32, u32), words: &str, answer: Result<u64, AppendError>) -> bool {
            let (is_cleared, sums) = self.begin(slot, words);
            self.0.on_answer(
                ((StreamId(1), slot), Sequence { producer: 7, epoch: 0, first }),
                sums.unwrap(),
                &answer,
            );
            is_cleared
        }

        fn is_cleared(&mut self, words: &str) -> bool {
            self.send((0, 0), words, Err(AppendError::Gap))
        }
    }

    #[test]
    fn only_records_that_were_saved_twice_lose_their_guard() {
        let mut producer = Producer::with_a_history();
        assert_eq!(
            ["ok", "ok 8", "7 ok", "ok 7"].map(|it| producer.is_cleared(it)),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_retry_a_failure_or_another_slots_record_does_not_count() {
        let mut producer = Producer::with_a_history();
        producer.send((0, 1), "7 ok", Ok(1));
        producer.send((1, 0), "7", Ok(5));
        producer.send((0, 0), "7 ok 8", Err(AppendError::MayBeStored));
        assert_eq!(["7", "8", "ok"].map(|it| producer.is_cleared(it)), [false, false, true]);
    }

    #[test]
    fn nothing_is_cleared_while_an_earlier_batch_has_no_answer() {
        let mut producer = Producer::with_a_history();
        producer.begin(0, "8 ok");
        assert!(!producer.is_cleared("8 ok"));
    }

    #[test]
    fn a_record_that_is_forgotten_keeps_its_guard_until_its_slot_forgets_it_too() {
        for count in [MAX_RECORDS - 1, MAX_RECORDS + 1] {
            let mut producer = Producer::with_a_history();
            producer.send((1, 0), &Vec::from_iter((0..count).map(|it| it.to_string())).join(" "), Ok(0));
            for number in 3..8 {
                assert!(!producer.is_cleared("7 ok") && producer.0.counts.len() <= MAX_RECORDS);
                producer.send((0, number), "ok", Ok(number.into()));
            }
            assert!(producer.is_cleared("ok"));
        }
    }
}
