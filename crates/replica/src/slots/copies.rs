//! Telling a late copy of a request from KafkaJS's retry, which may be the same bytes.
//!
//! A batch that follows a contest may take another's numbers, since its producer is waiting for the answer. But a node
//! sends a batch again when it hears nothing, so a second copy may arrive once that producer has gone on.

use std::collections::VecDeque;

use tidelog_protocol::wire::Tag;

use super::row::{Claim, RowKey};

/// For all of a partition's producers. Each has one for every backoff at most, and only while its requests fail.
const MAX_REMEMBERED: usize = 1024;

/// A batch's row, first number and checksum, and the half of its tag that all its copies share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Request(RowKey, u32, u32, u32);

impl Request {
    /// If it follows a contest.
    pub fn of(row: RowKey, claim: &Claim, Tag(_, serial): Tag) -> Option<Self> {
        claim.caution.follows_a_contest.then_some(Self(row, claim.sequence.first, claim.contents.all, serial))
    }
}

/// The latest such requests that a leader has accepted.
#[derive(Default)]
pub(super) struct Accepted(VecDeque<Request>);

impl Accepted {
    pub fn has(&self, request: Request) -> bool {
        self.0.contains(&request)
    }

    pub fn note(&mut self, request: Request) {
        if !self.has(request) {
            self.0.push_front(request);
            self.0.truncate(MAX_REMEMBERED);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{AckStatus, Batch, Caution};

    use super::*;
    use crate::slots::placer::tests::{Partition, batch, partition, record_in, spec, vans};

    /// Its serial, its number, and which van's record it has.
    type Sent = (u32, u64, usize);
    const CONTESTED: Result<u64, AckStatus> = Err(AckStatus::Contested);

    /// What a new leader answers to requests that each follow a contest. No two have the same round in their tags.
    fn lead(partition: &mut Partition, requests: &[Sent]) -> Vec<Result<u64, AckStatus>> {
        partition.entry(|stamper, table, drafting| {
            let answer = |(round, &(serial, first_seq, van)): (u32, &Sent)| {
                let record = record_in(0, &vans(3)[van]);
                let batch = Batch { tag: Tag(round, serial), first_seq, ..batch(&record) }
                    .with_caution(Caution { follows_a_contest: true, ..Caution::default() });
                let placement = stamper.place(&batch, (&spec(), table), drafting)?;
                if placement.is_new {
                    stamper.stamp(0, table);
                }
                match placement.status {
                    AckStatus::Committed { first_offset, .. } => Ok(first_offset),
                    other => Err(other),
                }
            };
            (0..).zip(requests).map(answer).collect()
        })
    }

    /// The first one's answer is lost, and the second is acknowledged. The producer goes on, and retries the first.
    const WITH_A_LATE_COPY: [Sent; 5] = [(1, 0, 0), (2, 0, 1), (1, 0, 0), (3, 1, 2), (4, 2, 0)];

    #[test]
    fn a_late_copy_of_a_request_that_followed_a_contest_does_not_get_its_batch_stored_twice() {
        assert_eq!(lead(&mut partition(true), &WITH_A_LATE_COPY), [Ok(0), Ok(1), CONTESTED, Ok(2), Ok(0)]);
    }

    #[test]
    fn a_copy_that_comes_in_time_is_a_repeat_and_a_retry_takes_its_numbers_back() {
        let requests = [(1, 0, 0), (1, 0, 0), (2, 0, 1), (3, 0, 0), (4, 1, 1)];
        assert_eq!(lead(&mut partition(true), &requests), [0, 0, 1, 0, 1].map(Ok));
    }

    #[test]
    #[should_panic(expected = "it is stored twice")]
    fn known_issue_a_late_copy_that_reaches_a_new_leader_does_not_get_its_batch_stored_twice() {
        let mut partition = partition(true);
        assert_eq!(lead(&mut partition, &WITH_A_LATE_COPY[..2]), [Ok(0), Ok(1)]);
        assert_eq!(lead(&mut partition, &WITH_A_LATE_COPY[2..])[2], Ok(0), "it is stored twice");
    }
}
