//! Telling a late copy of a request from KafkaJS's retry, which may be the same bytes.
//!
//! A batch that follows a contest may take another's numbers, since its producer is waiting for the answer. But a node
//! sends a batch again when it hears nothing, so a second copy may arrive once that producer has gone on.
//! So the log notes each such request that is accepted. Its row keeps the note for as long as a copy could displace anything.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Tag;

use super::row::Claim;

/// What a request's copies share, and its retry does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Request {
    pub epoch: u16,
    pub first: u32,
    sum: u32,
    /// The half of its tag that stays the same.
    serial: u32,
}

impl Request {
    /// If it follows a contest.
    pub fn of(Claim { sequence, contents, caution, .. }: &Claim<'_>, Tag(_, serial): Tag) -> Option<Self> {
        let request = Self {
            epoch: sequence.epoch,
            first: sequence.first,
            sum: contents.records.short() as u32,
            serial,
        };
        caution.follows_a_contest.then_some(request)
    }
}
