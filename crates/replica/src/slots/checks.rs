//! What a row knows of a batch beside its numbers, which alone prove nothing.
//!
//! Anybody can send under any producer id, so each credential has rows of its own. And clients use numbers twice. So a
//! repeat must have the same records as its original.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Caution, Habit, Prints};
use tidelog_protocol::{Fingerprint, Fingerprints, PackedRecords, Record};

use super::sums::{SummedCheck, Sums};

/// A row keeps only so much of each digest. One is compared only with the same producer's and credential's few latest batches.
pub(super) const KEPT_RECORDS_BYTES: usize = 8;
/// It tells apart only batches that have the same records, and the same earliest and latest time.
pub(super) const KEPT_TIMES_BYTES: usize = 2;
pub(super) const KEPT_MARK_BYTES: usize = 5;

fn low_bytes(number: u128, bytes: usize) -> u128 {
    number & ((1 << (8 * bytes)) - 1)
}

/// What stands for a batch's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contents {
    pub records: Fingerprint,
    pub times: Fingerprint,
    /// The [mark](mark_of) of its last record. If it names its [request](Caution::request), that instead:
    /// such a producer begins no epoch. In a transaction, or if its producer restamps retries, [that of its first](Prints::mark).
    pub last_record: u64,
    /// The lowest of its records' times, and how far above that the highest is.
    pub earliest_ms: u64,
    pub span_ms: u32,
}

impl Contents {
    /// Of plain records.
    pub fn of(records: &[u8], caution: Caution) -> Self {
        Self::with_prints(PackedRecords::new(records, &[]), None, caution)
    }

    /// No value is looked at if its `prints` have come with it.
    pub fn with_prints(records: PackedRecords<'_>, prints: Option<Prints>, caution: Caution) -> Self {
        let prints = prints.unwrap_or_else(|| Prints::of(records.clone(), caution));
        let (mut times, mut earliest_ms, mut latest_ms) = (Fingerprints::default(), u64::MAX, 0);
        for (record, _) in records.sound() {
            times.add_time(record.created_at);
            let ms = record.created_at.unwrap_or_default().0;
            (earliest_ms, latest_ms) = (earliest_ms.min(ms), latest_ms.max(ms));
        }
        let request = caution.request.filter(|_| !caution.is_transactional);
        let last_record = request.map_or(u64::from_le_bytes(prints.mark), u64::from);
        let span_ms = latest_ms.saturating_sub(earliest_ms).try_into().unwrap_or(u32::MAX);
        Self { records: prints.records, times: times.of_times(), last_record, earliest_ms, span_ms }
    }

    /// As much of it as a row keeps. A batch must be cut down in the same way before it is compared with a row's.
    pub fn kept(self) -> Self {
        // If all its records have one time, that says it all.
        let times_bytes = if self.span_ms == 0 { 0 } else { KEPT_TIMES_BYTES };
        Self {
            records: Fingerprint::from_whole(low_bytes(self.records.whole(), KEPT_RECORDS_BYTES)),
            times: Fingerprint::from_whole(low_bytes(self.times.whole(), times_bytes)),
            last_record: kept_mark(self.last_record),
            ..self
        }
    }

    pub fn has_times_of(&self, other: &Self) -> bool {
        (self.times, self.earliest_ms, self.span_ms) == (other.times, other.earliest_ms, other.span_ms)
    }

    /// Whether all the other's times lie among its own.
    pub fn spans(&self, other: &Self) -> bool {
        let latest_ms = |it: &Self| it.earliest_ms.saturating_add(it.span_ms.into());
        self.earliest_ms <= other.earliest_ms
            && (self.span_ms == u32::MAX || latest_ms(other) <= latest_ms(self))
    }
}

/// Stands for one record, with its time. It is short, since a match never has a batch called saved.
pub(super) fn mark_of(record: &Record<'_>) -> u64 {
    Fingerprints::of_one(record).short()
}

pub(super) fn kept_mark(mark: u64) -> u64 {
    low_bytes(mark.into(), KEPT_MARK_BYTES) as u64
}

/// How a stored batch is known again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Proof {
    /// It is from before the cluster had its safeguards, or a gateway has numbered it.
    #[default]
    Numbers,
    /// It is from before there were fingerprints.
    Sums(Sums),
    Contents(Contents),
}

impl Proof {
    /// As much of it as a row keeps.
    pub fn kept(self) -> Self {
        if let Self::Contents(contents) = self { Self::Contents(contents.kept()) } else { self }
    }
}

/// What a log entry says of a batch beside its numbers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Check {
    pub owner: u32,
    pub proof: Proof,
    /// See [`Caution::connection`].
    pub connection: u32,
    /// By its leader's clock.
    pub second: u32,
    /// Its producer may write through another connection without waiting for its answer.
    pub may_be_overtaken: bool,
    pub taken: Taken,
}

/// What a batch adds to its slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Taken {
    #[default]
    Whole,
    /// Only the records behind those that may be stored already.
    InPart,
    /// Nothing. It is a displaced batch, which only takes new numbers.
    Renumbered,
    /// All of it, and the batch at this slot offset is forgotten. No leader writes this any more.
    Beside(u64),
    /// All of it. A send that has failed for good answers for each of the batches at these slot offsets.
    Past([Option<u64>; 2]),
    /// All of it. Its producer [restamps retries](Habit::RestampsRetries), and so may begin an epoch before it has done with the earlier ones.
    Restampable,
    /// All of it, and each record has a `key_seq`.
    Numbered,
    /// All of it, in a transaction.
    InTransaction,
}

impl Taken {
    pub fn whole(caution: Caution, is_numbered: bool) -> Self {
        match caution.habits.has(Habit::RestampsRetries) {
            true => Self::Restampable,
            false if is_numbered => Self::Numbered,
            false => Self::Whole,
        }
    }
}

/// A check as an entry has it. The first two are the bytes of an `Option`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) enum Logged {
    #[default]
    Unchecked,
    Summed(SummedCheck),
    Checked(Check),
}

impl Logged {
    pub fn check(self) -> Option<Check> {
        match self {
            Self::Unchecked => None,
            Self::Summed(check) => Some(check.into()),
            Self::Checked(check) => Some(check),
        }
    }
}
