//! The form in which the tables of keys, slots and receipts travel from a parent to a child, in signals and in the logs of both.

use std::cmp::Ordering;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{PartitionId, codec};

use crate::slots::SlotRows;

/// Part of the stream of rows that a parent's leader transfers to one child.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) source: Source,
    /// Where in the stream it begins and ends. A child takes it only if it follows on.
    pub(crate) from: Reach,
    pub(crate) to: Reach,
    /// The rows in that stretch whose keys are the child's. Any receipts [come first](Self::rows_with).
    #[serde(with = "codec::shared")]
    pub(crate) rows: Bytes,
    pub(crate) slot_rows: SlotRows,
}

/// No row of a key table begins so, since no key is that long.
const RECEIPTS_FOLLOW: [u8; 22] = [0xff; 22];

impl Piece {
    /// Its [`rows`](Self::rows). There are receipts only once the cluster has its safeguards.
    pub(crate) fn rows_with(receipts: &[u8], key_rows: Vec<u8>) -> Bytes {
        if receipts.is_empty() {
            return key_rows.into();
        }
        let mut rows = RECEIPTS_FOLLOW.to_vec();
        codec::put_varint(receipts.len() as u64, &mut rows);
        [&rows, receipts, &key_rows].concat().into()
    }

    pub(crate) fn receipts_and_key_rows(&self) -> (&[u8], &[u8]) {
        match self.rows.strip_prefix(&RECEIPTS_FOLLOW) {
            Some(mut rest) => (codec::take_field(&mut rest).unwrap_or_default(), rest),
            None => (&[], &self.rows),
        }
    }
}

/// A place in that stream, which has a count for each table. One place is at or before another only if it is in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::Reach", into = "stored::Reach")]
pub struct Reach {
    pub(crate) keys: u64,
    pub(crate) slots: u64,
    pub(crate) receipts: u64,
}

mod stored {
    /// The count of receipts is in the upper half of that of slots.
    #[derive(serde::Serialize, serde::Deserialize)]
    pub(super) struct Reach {
        pub keys: u64,
        pub slots: u64,
    }
}

impl From<Reach> for stored::Reach {
    fn from(Reach { keys, slots, receipts }: Reach) -> Self {
        Self { keys, slots: slots | receipts << 32 }
    }
}

impl From<stored::Reach> for Reach {
    fn from(stored::Reach { keys, slots }: stored::Reach) -> Self {
        Self { keys, slots: slots & u64::from(u32::MAX), receipts: slots >> 32 }
    }
}

impl Reach {
    /// The further of the two for each table.
    pub(crate) fn max(self, other: Self) -> Self {
        Self {
            keys: self.keys.max(other.keys),
            slots: self.slots.max(other.slots),
            receipts: self.receipts.max(other.receipts),
        }
    }
}

impl PartialOrd for Reach {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match self.max(*other) {
            _ if self == other => Some(Ordering::Equal),
            further if further == *self => Some(Ordering::Greater),
            further => (further == *other).then_some(Ordering::Less),
        }
    }
}

/// A parent, and the term of the leader whose stream it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source(pub(crate) PartitionId, pub(crate) u64);
