//! What a slot remembers of one producer, and the rules by which a batch is new, a repeat, or refused.

use serde::{Deserialize, Serialize};
use tidelog_protocol::marks;
use tidelog_protocol::wire::{AckStatus, REMEMBERED_BATCHES, Sequence};

/// A slot and a producer id.
pub(super) type RowKey = (u16, u64);

/// A batch that has been given its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Placed {
    pub key: RowKey,
    pub epoch: u16,
    pub first: u32,
    pub next: u32,
    pub slot_offset: u64,
}

/// A producer's last few batches, which follow each other without a gap. A fleet has millions of rows, and each record
/// touches one, so it is kept to one cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(align(64))]
pub(super) struct Row {
    slot: u16,
    producer: u64,
    epoch: u16,
    /// The number that comes next.
    next: u32,
    /// The first number of each batch, the latest first.
    firsts: [u32; REMEMBERED_BATCHES],
    /// The slot offset of the latest.
    slot_offset: u64,
    /// How far each of the others is below the one after it. They end at the first zero.
    steps: [u32; REMEMBERED_BATCHES - 1],
    /// It had no batch after this second. It is zero until a sweep has dated it, and cannot expire meanwhile.
    pub idle_since: u32,
}

const _: () = assert!(size_of::<Row>() == 64);

/// What to do with a batch that is not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Append,
    /// It is stored, from this slot offset on.
    Repeat(u64),
}

/// A batch, as far as the rules need it.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub sequence: Sequence,
    pub count: u32,
    /// Its sender has an earlier batch of this producer in flight.
    pub follows: bool,
}

impl Row {
    /// The row once `batch` is stored.
    pub fn with(known: Option<&Self>, batch: Placed) -> Self {
        let Placed { key: (slot, producer), epoch, first, next, slot_offset } = batch;
        let mut row = Self { slot, producer, epoch, next, slot_offset, ..Self::default() };
        row.firsts[0] = first;
        if let Some(known) = known.filter(|known| (known.epoch, known.next) == (epoch, first)) {
            row.firsts[1..].copy_from_slice(&known.firsts[..REMEMBERED_BATCHES - 1]);
            row.steps[1..].copy_from_slice(&known.steps[..REMEMBERED_BATCHES - 2]);
            // A repeat from four billion records ago is refused as behind.
            row.steps[0] = (slot_offset - known.slot_offset).try_into().unwrap_or(0);
        }
        row
    }

    pub fn key(&self) -> RowKey {
        (self.slot, self.producer)
    }

    /// Of two copies of a row, the higher is kept.
    pub fn rank(&self) -> u64 {
        self.slot_offset
    }

    /// Where the batch with just these numbers is.
    fn find(&self, first: u32, next: u32) -> Option<u64> {
        let nexts = std::iter::once(self.next).chain(self.firsts);
        let place = self.firsts.into_iter().zip(nexts).position(|batch| batch == (first, next))?;
        let mut steps = self.steps[..place].iter();
        steps.try_fold(self.slot_offset, |later, step| (*step > 0).then(|| later - u64::from(*step)))
    }
}

impl Claim {
    /// Judges the batch by its producer's row. Ids up to `forgotten` may have had one that is gone.
    pub fn judge(self, known: Option<&Row>, forgotten: u64) -> Result<Decision, AckStatus> {
        let Self { sequence, count, follows } = self;
        let expected = match known {
            Some(row) if sequence.epoch < row.epoch => return Err(AckStatus::StaleEpoch),
            Some(row) if sequence.epoch > row.epoch => 0,
            Some(row) => {
                if let Some(slot_offset) = row.find(sequence.first, sequence.after(count).first) {
                    marks::reached("slot recognised a repeated batch");
                    return Ok(Decision::Repeat(slot_offset));
                }
                if sequence.first != row.next && !sequence.is_past(row.next) {
                    return Err(AckStatus::Behind);
                }
                row.next
            }
            // To accept any number here would let a second batch overtake a first that was refused.
            None if sequence.is_issued() && sequence.producer > forgotten => 0,
            // To insist on zero here would refuse the producer for ever.
            None if !follows => {
                if sequence.is_issued() && sequence.first > 0 {
                    marks::reached("slot took up a forgotten producer");
                }
                sequence.first
            }
            None => 0,
        };
        // Whoever chose its own id may give batches up, and says so by having none in flight.
        if sequence.first == expected || !sequence.is_issued() && !follows {
            Ok(Decision::Append)
        } else {
            marks::reached("batch left a gap in a slot");
            Err(AckStatus::Gap { expected_seq: expected.into() })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const APPEND: Result<Decision, AckStatus> = Ok(Decision::Append);

    fn claim(epoch: u16, first: u32, count: u32) -> Claim {
        Claim { sequence: Sequence { producer: 7, epoch, first }, count, follows: false }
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
}
