//! Answering a batch that its slot has refused for one record's `key_seq`.
//!
//! It may have been joined from several callers' batches. Only the one that has that record fails, and the others are sent again
//! under the same first number. So if an earlier copy of the whole is stored after all, the slot refuses the rest as behind.

use tidelog_protocol::{Instant, Records, marks};

use super::{AppendError, Outcomes, Queue};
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
        let expected =
            expected.or_else(|| outcomes.holes.readings.lowest(self.place, &key).filter(|it| *it < key_seq));
        let error = |record| match expected {
            Some(expected) => {
                AppendError::Misnumbered(Box::new(Misnumbered { record, key, key_seq, expected }))
            }
            None => AppendError::NoRoom,
        };
        if batch.joined.is_empty() {
            self.settle(serial, Err(error(record)), outcomes);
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
        outcomes.give(self.place, parts.remove(index), Err(error(record)));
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
