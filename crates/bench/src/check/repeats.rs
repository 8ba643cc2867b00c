//! Which repeats are lawful. A record may come once more for each member that died with it uncommitted.
//!
//! A member may learn that it was expelled long after its successor has repeated its records. So a repeat
//! and its excuse cancel out whichever comes first, and only what is left over at the end is an error.

use tidelog_protocol::FastMap;

use crate::fleet::Series;

#[derive(Debug, Default)]
pub struct Repeats {
    total: u64,
    /// Each record's repeats less its excuses, where that is not zero.
    balances: FastMap<(Series, u32), i32>,
}

impl Repeats {
    /// The record has been delivered again.
    pub fn count(&mut self, series: Series, seq: u32) {
        self.total += 1;
        self.post((series, seq), 1);
    }

    /// A member has died with the record uncommitted.
    pub fn allow(&mut self, series: Series, seq: u32) {
        self.post((series, seq), -1);
    }

    pub fn lawful(&self) -> u64 {
        self.total - self.unlawful()
    }

    pub fn unlawful(&self) -> u64 {
        self.balances.values().filter_map(|balance| u64::try_from(*balance).ok()).sum()
    }

    fn post(&mut self, record: (Series, u32), amount: i32) {
        let balance = self.balances.entry(record).or_default();
        *balance += amount;
        if *balance == 0 {
            self.balances.remove(&record);
        }
    }
}
