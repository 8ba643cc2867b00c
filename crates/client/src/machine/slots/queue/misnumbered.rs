//! Answering a batch that its slot has refused for one record's `key_seq`.
//!
//! It may have been joined from several callers' batches. Only the one that has that record fails, and the others are sent again
//! under the same first number. So if an earlier copy of the whole is stored after all, the slot refuses the rest as behind.
//!
//! A key with a gap usually has it in many batches. They all fail on one verdict, or good batches would time out behind them.

use tidelog_protocol::{Instant, Records, marks};

use super::{AppendError, Outcomes, Pending, Queue};
use crate::machine::slots::Misnumbered;

impl<T> Queue<T> {
    pub fn on_misnumbered(
        &mut self,
        now: Instant,
        (serial, mut record, expected): (u32, u32, Option<u64>),
        outcomes: &mut Outcomes<T>,
    ) {
        let Some(batch) = self.get(serial) else { return };
        let found = Records(&batch.records).flatten().take(batch.count as usize).nth(record as usize);
        let found = found.filter(|_| !self.follows_another(batch));
        let Some((key, key_seq)) = found.and_then(|(it, _)| Some((it.key.to_vec(), it.key_seq?))) else {
            return self.pause_and_probe(now);
        };
        let error = |record, key_seq| match expected {
            Some(expected) => AppendError::Misnumbered(Box::new(Misnumbered {
                record,
                key: key.clone(),
                key_seq,
                expected,
            })),
            None => AppendError::NoRoomForKey(Box::new(Misnumbered {
                record,
                key: key.clone(),
                key_seq,
                expected: key_seq,
            })),
        };
        if batch.joined.is_empty() {
            self.settle(serial, Err(error(record, key_seq)), outcomes);
            return;
        }

        marks::reached("a misnumbered batch was parted from the others");
        let place = &mut self.pending[serial.wrapping_sub(self.front) as usize];
        let mut first = place.take().expect("it has just been looked at");
        let later = Vec::from_iter(std::iter::from_fn(|| first.part_last()));
        let (mut parts, mut index) = (Vec::from_iter([first].into_iter().chain(later.into_iter().rev())), 0);
        while record >= parts[index].count {
            (record, index) = (record - parts[index].count, index + 1);
        }
        // What the leader expects may count on earlier records of the part that fails.
        let is_its_first = numbers_of(&key, &parts[index]).next() == Some((record, key_seq));
        outcomes.give(self.place, parts.remove(index), Err(error(record, key_seq)));
        while let Some(expected) = expected.filter(|_| is_its_first && parts.len() > 1)
            && let Some(part) = parts.get(index)
        {
            let first_new = numbers_of(&key, part).find(|(_, key_seq)| *key_seq >= expected);
            match first_new {
                None => index += 1,
                Some((record, key_seq)) if key_seq == expected || names_its_predecessor(part, record) => {
                    break;
                }
                Some((record, key_seq)) => {
                    marks::reached("a later batch with the same gap failed on the same verdict");
                    outcomes.give(self.place, parts.remove(index), Err(error(record, key_seq)));
                }
            }
        }
        let rest = place.insert(parts.remove(0));
        parts.into_iter().for_each(|part| rest.join(part));
        rest.is_altered = true;
        self.pause_and_probe(now);
    }

    /// Whether an ack for this serial is for other records than the batch now has.
    pub fn is_altered(&self, serial: u32) -> bool {
        self.get(serial).is_some_and(|batch| batch.is_altered)
    }
}

/// The index and the `key_seq` of each of a key's numbered records.
fn numbers_of<T>(key: &[u8], batch: &Pending<T>) -> impl Iterator<Item = (u32, u64)> {
    let records = (0..batch.count).zip(Records(&batch.records).flatten());
    records.filter_map(move |(index, (it, _))| Some((index, it.key_seq.filter(|_| it.key == key)?)))
}

fn names_its_predecessor<T>(batch: &Pending<T>, record: u32) -> bool {
    Records(&batch.records).flatten().nth(record as usize).is_some_and(|(it, _)| it.numbering.is_named())
}
