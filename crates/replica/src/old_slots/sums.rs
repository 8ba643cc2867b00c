//! The checksums that stood for records before there were fingerprints. Entries and rows that have them are only read.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::REMEMBERED_BATCHES;
use tidelog_protocol::{Records, codec};

use super::checks::{Check, Proof, Taken};
use super::copies::Request;

/// Of a batch's records, and of their times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sums {
    pub all: u32,
    pub times: u32,
}

impl Sums {
    pub fn of(records: &[u8]) -> Self {
        Records(records).flatten().fold(Self::default(), |Self { all, times }, (record, _)| {
            let [key, value, headers] =
                [record.key, record.value, record.headers.encoded()].map(codec::checksum);
            let nulls = u32::from(record.null_key) | u32::from(record.null_value) << 1;
            let mix = |sum: u32, part: u32| (sum ^ part).wrapping_mul(0x9e37_79b1).rotate_left(15);
            let time = codec::checksum(&record.created_at.unwrap_or_default().0.to_le_bytes());
            let all = [key, value, headers, nulls].into_iter().fold(all ^ 1, mix).max(1);
            Self { all, times: mix(times ^ 1, time).max(1) }
        })
    }

    /// Zero is unknown.
    pub fn proof(self) -> Proof {
        if self.all == 0 { Proof::Numbers } else { Proof::Sums(self) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SummedCheck {
    owner: u32,
    all: u32,
    first_record: u32,
    times: u32,
    second: u32,
    is_renumbered: bool,
    sent_before_as: Option<(u16, u32)>,
}

impl From<SummedCheck> for Check {
    fn from(SummedCheck { owner, all, times, is_renumbered, .. }: SummedCheck) -> Self {
        let taken = if is_renumbered { Taken::Renumbered } else { Taken::Whole };
        Self { owner, proof: Sums { all, times }.proof(), taken, ..Self::default() }
    }
}

/// The end of a row.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checks {
    pub(super) owner: u32,
    pub(super) run: u32,
    pub(super) sums: [u32; REMEMBERED_BATCHES],
    pub(super) times: [u32; REMEMBERED_BATCHES],
    first_record: u32,
    pub(super) since_gap: u32,
    pub(super) reuse: Option<Reuse>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reuse {
    pub rank: (u64, u32),
    pub displaced: Vec<Displaced>,
    second: u32,
    pub requests: Vec<Request>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Displaced {
    pub first: u32,
    pub next: u32,
    pub sum: u32,
    pub times: u32,
    pub slot_offset: u64,
    second: u32,
}
