//! Which of a renumbering producer's connections may store records without a key.
//!
//! It picks other slots at each try, so a new connection asks every slot for the tries of earlier ones. But one of those may
//! still be on its way. So the question also begins a *turn* at each slot, and no such batch of another turn is stored.
//! Whatever an earlier connection sends is then either seen by the later one, or refused.
//!
//! A turn is kept in a row of its own, since the producer may have none there. So it is inherited and forgotten as any row is.

use tidelog_protocol::wire::Sequence;

use super::row::RowKey;

/// No issued id has that bit, and a gateway's own ids are random.
pub(super) fn key_of((slot, producer, owner): RowKey) -> RowKey {
    (slot, producer | Sequence::SELF_CHOSEN, owner)
}

/// That of the turn which a transactional producer's latest [abort](super::aborts) began. A notice names no credential.
pub(super) fn key_of_aborts((slot, producer, _): RowKey) -> RowKey {
    key_of((slot, producer, 0))
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::{AckStatus, Batch, Caution, Look, SlotCall};

    use crate::slots::kinds::RENUMBERING;
    use crate::slots::placer::tests::{Partition, call, cautious, partition, record_in, spec, vans};

    fn answer(partition: &mut Partition, batch: Batch<'_>) -> Result<u64, AckStatus> {
        partition.entry(|stamper, table, drafting| {
            let placement = stamper.place(&batch, (&spec(), table), drafting)?;
            placement.is_new.then(|| stamper.stamp(0, table));
            match placement.status {
                AckStatus::Committed { first_offset, .. } => Ok(first_offset),
                other => Err(other),
            }
        })
    }

    fn look(partition: &mut Partition, look: Look) -> u64 {
        answer(partition, call(SlotCall::Look(7, look), &[])).unwrap()
    }

    fn send(partition: &mut Partition, first_seq: u64, turn: u64) -> Result<u64, AckStatus> {
        let caution =
            Caution { habits: RENUMBERING, request: Some(1), turn: turn as u16, ..Caution::default() };
        let record = record_in(0, &vans(3)[first_seq as usize]);
        answer(partition, Batch { first_seq, ..cautious(&record, caution) })
    }

    #[test]
    fn only_the_latest_turn_stores_anything_under_any_leader_and_in_a_child() {
        let (mut parent, mut child) = (partition(), partition());
        assert_eq!(send(&mut parent, 0, 0), Ok(0));
        let first = Look::turn_after(0, 9);
        let second = Look::turn_after(first, 9);
        let pieces = [first, second, first].map(|turn| {
            assert_ne!(look(&mut parent, Look::Begin(turn)), 0);
            parent.table.rows_for(0..1, 0..2)
        });
        [0, 2, 0].into_iter().for_each(|piece| child.table.inherit(&pieces[piece]));
        for partition in [&mut parent, &mut child] {
            assert_eq!(look(partition, Look::Turn), second);
            assert_eq!(send(partition, 0, 0), Ok(0), "a copy of a stored batch is still known");
            let answers = [0, first, second].map(|turn| send(partition, 1, turn));
            assert_eq!(answers, [Err(AckStatus::StaleEpoch), Err(AckStatus::StaleEpoch), Ok(1)]);
        }
    }
}
