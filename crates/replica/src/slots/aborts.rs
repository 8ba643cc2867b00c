//! Telling a late batch of an aborted transaction from a batch of the next one.
//!
//! Kafka's batches do not name their transaction, and some producers abort with batches unanswered, take their numbers back, and
//! keep their epoch. So a batch that is done again may be the same bytes as its first try, which is stored but aborted, or is still
//! on its way. Only the time at which it was sent tells them apart.
//!
//! Each abort therefore begins a [turn](super::turns), whose number is the slot offset after its marker. A batch that may be from
//! before it is *contested*. Its gateway then asks for the turn, and has the producer send the batch again. A producer that has
//! gone on cannot, so a batch that comes with that turn was sent after the abort.
//!
//! Some producers hang or fail at a retry, so a batch is contested only after a sign of a fault. Without one it is *unconfirmed*, and
//! its gateway sends it again with the turn, if it still has it and it has only just come. So no copy that the cluster has held is
//! stored after a later abort. Should a batch that a proxy has held be confirmed, the producer's own batch meets its numbers, and fails the transaction unless it has the same records.

use tidelog_protocol::marks;
use tidelog_protocol::wire::AckStatus;

use super::row::{Claim, Row};

/// Whether a transactional batch is new though its numbers are used, since its producer took them back at its latest `abort`.
pub(super) fn is_redone(claim: &Claim<'_>, known: Option<&Row>, abort: u64) -> Result<bool, AckStatus> {
    let reuses_numbers = known.is_some_and(|row| row.is_taken_back_by(claim.sequence, abort));
    let may_be_given_up = claim.caution.may_be_given_up;
    match claim.caution.was_sent_after(abort) {
        Some(true) if reuses_numbers => {
            marks::reached("a batch took an aborted one's numbers");
            Ok(true)
        }
        // Only a producer that gives batches up takes numbers back.
        Some(false) if may_be_given_up && claim.is_untroubled(known, reuses_numbers) => {
            Err(AckStatus::Unconfirmed { abort })
        }
        Some(false) if reuses_numbers || may_be_given_up => {
            marks::reached("a batch may have been sent before an abort");
            Err(AckStatus::Contested)
        }
        _ => Ok(false),
    }
}

#[cfg(test)]
mod tests;
