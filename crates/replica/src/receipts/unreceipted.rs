//! The last records that a build before release 0.3 stored. It kept no receipts, or perhaps others than a retry now has, so only
//! their contents tell a retry of one from a new record.

use std::time::Duration;

use tidelog_block::Block;
use tidelog_protocol::Timestamp;

use super::{ReceiptTable, Row};

/// The nodes are stopped one after another, so an unanswered record may lie this far before the last.
const STOPPING_TIME: Duration = Duration::from_mins(2);
/// A filter of this size suspects about one other record in 500.
const FILTER_BYTES_PER_RECORD: usize = 8;

/// Those that have been replayed since the log's snapshot.
#[derive(Debug, Default)]
pub(crate) struct Unreceipted {
    checks: Vec<u64>,
    first_saved_at: Option<Timestamp>,
    reaches_far_enough: bool,
}

impl Unreceipted {
    /// Takes in an old build's block. A partition's first block is not enough, since its parents' records may be just as recent.
    pub fn add(&mut self, block: &Block) {
        let Ok(records) = block.records() else { return *self = Self::default() };
        self.checks.extend(records.into_iter().map(|it| Row::check_of(&it.record)));
        let since = *self.first_saved_at.get_or_insert(block.saved_at());
        self.reaches_far_enough |= block.first_offset() == 0 || since + STOPPING_TIME <= block.saved_at();
    }

    /// Writes which retries a child must doubt: those with these contents, or all if there may be others.
    pub fn write_doubts(&self, most_bytes: usize, out: &mut Vec<u8>) {
        let mut table = ReceiptTable::default();
        match self.reaches_far_enough {
            true => table.calls.on_stored_without_rows(&self.checks),
            false => table.calls.on_all_rows_lost(),
        }
        table.write_calls(most_bytes.min(2 * FILTER_BYTES_PER_RECORD * self.checks.len()), out);
    }
}
