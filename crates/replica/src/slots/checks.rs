//! What a row knows beside a batch's numbers, which alone prove nothing.
//!
//! Anybody can send under any producer id, so each credential has rows of its own. And when a request fails, KafkaJS
//! gives its numbers to the next batch, and sends the failed one again under later ones. So a repeat must have the same
//! records as the original, and a stored batch whose numbers are taken is remembered a little longer, as *displaced*.
//! So are those that librdkafka has had no answer for when it raises its epoch, since it sends them again from zero.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::REMEMBERED_BATCHES;
use tidelog_protocol::{Record, codec};

use super::copies::Request;

/// KafkaJS waits at most half a minute between tries. The same records, any later, are meant as new ones.
const DISPLACED_SECONDS: u32 = 120;
const MAX_DISPLACED: usize = 64;
/// Under one number. A producer makes another only after a backoff, and only if it had no answer to the last.
pub(super) const MAX_REQUESTS: usize = 256;

/// Checksums of a batch's records, and apart from those of their times, which some clients set afresh at each try. Zero is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Contents {
    pub all: u32,
    pub first_record: u32,
    pub times: u32,
}

impl Contents {
    pub fn add(&mut self, record: &Record<'_>) {
        let [key, value, headers] = [record.key, record.value, record.headers.encoded()].map(codec::checksum);
        let nulls = u32::from(record.null_key) | u32::from(record.null_value) << 1;
        // Checksums are linear, so without this a change in one field could undo a change in another.
        let mix = |sum: u32, part: u32| (sum ^ part).wrapping_mul(0x9e37_79b1).rotate_left(15);
        self.all = [key, value, headers, nulls].into_iter().fold(self.all ^ 1, mix).max(1);
        let time = codec::checksum(&record.created_at.unwrap_or_default().0.to_le_bytes());
        self.times = mix(self.times ^ 1, time).max(1);
        if self.first_record == 0 {
            self.first_record = self.all;
        }
    }
}

/// What a log entry says of a batch beside its numbers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Check {
    pub owner: u32,
    pub contents: Contents,
    /// By the row's own count of time, which each leader carries on.
    pub second: u32,
    /// It is a displaced batch, which only takes new numbers.
    pub is_renumbered: bool,
    /// See [`Batch::sent_before_as`](tidelog_protocol::wire::Batch::sent_before_as).
    pub sent_before_as: Option<(u16, u32)>,
}

/// A row's part. It is all zeros in a row from before the cluster had its safeguards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checks {
    /// Stands for the producer's credential, if the cluster is secured.
    pub(super) owner: u32,
    /// How many of the numbers just below the next are known to be stored.
    pub(super) run: u32,
    /// Of each batch, the latest first.
    pub(super) sums: [u32; REMEMBERED_BATCHES],
    pub(super) times: [u32; REMEMBERED_BATCHES],
    /// Of the latest batch's first record.
    pub(super) first_record: u32,
    /// Zero, unless a sealed partition has been given up in its epoch. Then one more than how many numbers it has had since.
    pub(super) since_gap: u32,
    pub(super) reuse: Option<Box<Reuse>>,
}

/// Kept only for a producer that has lately used numbers twice, or had a contest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Reuse {
    /// The row's rank, which must rise even when its latest batch is an old one with new numbers.
    pub rank: (u64, u32),
    pub displaced: Vec<Displaced>,
    /// The date of the row's latest batch.
    pub second: u32,
    /// Those that followed a contest, and were accepted under the latest batch's first number. The latest is first.
    pub requests: Vec<Request>,
}

/// A batch that is stored, though its producer cannot have heard so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Displaced {
    pub first: u32,
    pub next: u32,
    pub sum: u32,
    pub times: u32,
    pub slot_offset: u64,
    pub second: u32,
}

impl Checks {
    /// The batches that may yet be sent again, the oldest first.
    pub(super) fn displaced(&self, second: u32) -> impl Iterator<Item = &Displaced> {
        let all = self.reuse.as_ref().map_or(&[][..], |reuse| &reuse.displaced);
        let newest = &all[all.len().saturating_sub(MAX_DISPLACED)..];
        newest.iter().filter(move |it| it.second.abs_diff(second) <= DISPLACED_SECONDS)
    }

    pub(super) fn requests(&self) -> &[Request] {
        self.reuse.as_ref().map_or(&[], |reuse| &reuse.requests)
    }

    /// How far the row's time has got, if it remembers a displaced batch.
    pub(super) fn last_date(&self) -> Option<u32> {
        self.reuse.as_ref().filter(|it| !it.displaced.is_empty()).map(|it| it.second)
    }

    pub(super) fn extra_bytes(&self) -> usize {
        let bytes =
            |it: &Reuse| size_of::<Reuse>() + size_of_val(&it.displaced[..]) + size_of_val(&it.requests[..]);
        self.reuse.as_deref().map_or(0, bytes)
    }
}
