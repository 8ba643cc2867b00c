//! What stands for the plain values of an idempotent producer's batch. Its gateway works that out, so that no leader prints a row.

use serde::{Deserialize, Serialize};

use super::{Caution, Habit, Look};
use crate::{Fingerprint, Fingerprints, PackedRecords};

/// A sender that lies about these only has its own credential's batches misjudged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prints {
    /// Of all its records, without their times.
    pub records: Fingerprint,
    /// Stands for its last record, with its time. In a transaction, or if its producer restamps retries, it is the
    /// [mark](Look::mark_of) of its first, since such a retry may also be cut anew.
    pub mark: [u8; 8],
}

impl Prints {
    /// Those of a batch that has these records and this caution.
    pub fn of(records: PackedRecords<'_>, caution: Caution) -> Self {
        let (mut all, mut first, mut last) = (Fingerprints::default(), None, None);
        for (record, _) in records.sound() {
            record.with_plain(|it| all.add_without_time(it));
            (first, last) = (first.or(Some(record)), Some(record));
        }
        let mark = match caution.is_transactional || caution.habits.has(Habit::RestampsRetries) {
            true => first.map(|it| it.with_plain(Look::mark_of)),
            false => last.map(|it| it.with_plain(|it| Fingerprints::of_one(it).short())),
        };
        Self { records: all.of_records(), mark: mark.unwrap_or(0).to_le_bytes() }
    }
}
