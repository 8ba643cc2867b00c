//! Telling a late copy of a request from its producer's retry, which may be the same bytes.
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

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{AckStatus, Batch, Caution};

    use super::*;
    use crate::slots::kinds::RENUMBERING;
    use crate::slots::placer::tests::{Partition, cautious, partition, record_in, spec, vans};

    /// Its serial, its number, and which van's record it has.
    type Sent = (u32, u64, usize);
    const CONTESTED: Result<u64, AckStatus> = Err(AckStatus::Contested);

    /// What a new leader answers to requests that each follow a contest. No two have the same round in their tags.
    fn lead(partition: &mut Partition, requests: &[Sent]) -> Vec<Result<u64, AckStatus>> {
        partition.entry(|stamper, table, drafting| {
            let answer = |(round, &(serial, first_seq, van)): (u32, &Sent)| {
                let record = record_in(0, &vans(3)[van]);
                let batch = Batch {
                    tag: Tag(round, serial),
                    first_seq,
                    ..cautious(
                        &record,
                        Caution { follows_a_contest: true, habits: RENUMBERING, ..Caution::default() },
                    )
                };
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
    fn a_copy_that_comes_in_time_is_a_repeat_and_a_retry_takes_its_numbers_back() {
        let requests = [(1, 0, 0), (1, 0, 0), (2, 0, 1), (3, 0, 0), (4, 1, 1)];
        assert_eq!(lead(&mut partition(), &requests), [0, 0, 1, 0, 1].map(Ok));
    }

    #[test]
    fn a_late_copy_of_a_request_that_followed_a_contest_does_not_get_its_batch_stored_twice() {
        assert_eq!(lead(&mut partition(), &WITH_A_LATE_COPY), [Ok(0), Ok(1), CONTESTED, Ok(2), Ok(0)]);
    }

    #[test]
    fn nor_does_a_late_copy_that_reaches_a_new_leader() {
        let mut partition = partition();
        let answers = WITH_A_LATE_COPY.map(|request| lead(&mut partition, &[request]).remove(0));
        assert_eq!(answers, [Ok(0), Ok(1), CONTESTED, Ok(2), Ok(0)]);
    }

    #[test]
    fn nor_does_a_late_copy_of_a_retry_that_was_a_repeat_and_so_stored_nothing() {
        let mut partition = partition();
        let requests = [(0, 0, 0)].into_iter().chain(WITH_A_LATE_COPY);
        let answers = Vec::from_iter(requests.map(|request| lead(&mut partition, &[request]).remove(0)));
        assert_eq!(answers, [Ok(0), Ok(0), Ok(1), CONTESTED, Ok(2), Ok(0)]);
    }

    #[test]
    fn the_answers_do_not_depend_on_where_entries_end_and_none_is_for_anothers_record() {
        let all = (0..12).map(|n| (n % 2, u64::from(n / 2 % 3), n as usize / 6));
        let mut histories = vec![vec![(0, 0, 0)]];
        for _ in 0..2 {
            let longer =
                histories.iter().flat_map(|it| all.clone().map(move |next| [it, &[next][..]].concat()));
            histories = longer.collect();
        }
        for history in histories {
            // The last two are late copies.
            let requests = [&history[..], &history[..2]].concat();
            let answers = lead(&mut partition(), &requests);
            for size in [1, 2, 4] {
                let mut partition = partition();
                let apart = Vec::from_iter(requests.chunks(size).flat_map(|it| lead(&mut partition, it)));
                assert_eq!(apart, answers, "{requests:?}");
            }
            let mut log = Vec::new();
            for (place, (&(.., van), answer)) in requests.iter().zip(&answers).enumerate() {
                let Ok(offset) = answer.clone().map(|it| it as usize) else { continue };
                if offset == log.len() {
                    let is_copy = (0..place).any(|it| requests[it] == requests[place] && answers[it].is_ok());
                    assert!(!is_copy, "{requests:?}");
                    log.push(van);
                }
                assert_eq!(log[offset], van, "{requests:?}");
            }
        }
    }

    #[test]
    fn nor_does_one_that_reaches_a_child_whichever_piece_came_last() {
        let (mut parent, mut child) = (partition(), partition());
        let pieces = [(0, 0, 0), (1, 0, 0)].map(|request| {
            lead(&mut parent, &[request]);
            parent.table.rows_for(0..1, 0..1)
        });
        [0, 1, 0].into_iter().for_each(|piece| child.table.inherit(&pieces[piece]));
        assert_eq!(lead(&mut child, &WITH_A_LATE_COPY[1..]), [Ok(1), CONTESTED, Ok(2), Ok(0)]);
    }
}
