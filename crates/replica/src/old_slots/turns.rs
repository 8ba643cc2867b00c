//! Which of a KafkaJS producer's connections may store records without a key.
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
