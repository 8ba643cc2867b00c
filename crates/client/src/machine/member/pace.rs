//! How many records a member hands out at a time.
//!
//! Nothing is committed within a batch, and a member that takes too long over one is replaced. So a batch that is always
//! too large is handed out for ever. The first is small, and each later one is sized by how long the last one took.

use std::time::Duration;

const FIRST_RECORDS: usize = 16;
const MOST_GROWTH: usize = 16;
/// A batch should take this small a part of the time that is allowed for it.
const MARGIN: u32 = 10;

#[derive(Debug)]
pub(super) struct Pace {
    target: Duration,
    records: usize,
    in_hand: Option<usize>,
}

impl Pace {
    pub fn new(longest_processing: Duration) -> Self {
        Self { target: longest_processing / MARGIN, records: FIRST_RECORDS, in_hand: None }
    }

    /// The most that the next batch may have.
    pub fn records(&self) -> usize {
        self.records
    }

    pub fn on_taken(&mut self, records: usize) {
        self.in_hand = Some(records);
    }

    /// The application asks for more, so long after it last did.
    pub fn on_asked(&mut self, took: Duration) {
        if let Some(records) = self.in_hand.take() {
            let in_target = records as f64 * self.target.div_duration_f64(took);
            // A few records that happened to be quick say little of many.
            let most = self.records.max(records.saturating_mul(MOST_GROWTH));
            self.records = (in_target as usize).clamp(1, most);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_batch_that_was_quick_does_not_make_the_next_one_huge() {
        let mut pace = Pace::new(Duration::from_secs(300));
        for (records, took_ms, next) in
            [(16, 160, 256), (256, 2000, 3840), (6, 0, 3840), (3840, 60_000, 1920)]
        {
            pace.on_taken(records);
            pace.on_asked(Duration::from_millis(took_ms));
            assert_eq!(pace.records(), next);
        }
    }
}
