//! Acks in bulk. There is one for nearly every record, so only the leader encodes them, and only the client decodes them.

use serde::{Deserialize, Serialize};

use super::{Ack, AckStatus, Tag, Writes};
use crate::PartitionId;
use crate::codec::{byte_string, put_varint, take_field, take_varint};
use crate::net::ConnId;

/// What an ack for a few saved records takes in [`WriteAcks`].
const USUAL_ACK_BYTES: usize = 20;

/// Acks for one client, of any partitions, in the order in which the entry node got them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acks {
    /// The encoded acks, end to end.
    #[serde(with = "byte_string")]
    pub encoded: Vec<u8>,
    /// A node on their way is short of processor time. If they are late, keep less in flight.
    pub is_overloaded: bool,
}

impl Acks {
    /// The acks. Any from a malformed one on count as lost.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Ack> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || Ack::take(&mut rest).inspect_err(|_| rest = &[]).ok())
    }
}

impl FromIterator<Ack> for Acks {
    fn from_iter<I: IntoIterator<Item = Ack>>(acks: I) -> Self {
        let mut all = Self::default();
        acks.into_iter().for_each(|ack| ack.encode_into(&mut all.encoded));
        all
    }
}

/// The acks for some or all of one [`Writes`], on their way back to its entry node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteAcks {
    /// The partition.
    pub partition: PartitionId,
    count: usize,
    /// For each: its client's connection, its length, and the ack.
    #[serde(with = "byte_string")]
    encoded: Vec<u8>,
    /// See [`Acks::is_overloaded`].
    pub is_overloaded: bool,
}

impl WriteAcks {
    /// None yet, and room for so many.
    pub fn with_capacity(partition: PartitionId, count: usize) -> Self {
        Self {
            partition,
            count: 0,
            encoded: Vec::with_capacity(count * USUAL_ACK_BYTES),
            is_overloaded: false,
        }
    }

    /// The same status for all of `writes`.
    pub fn all(writes: &Writes, status: &AckStatus) -> Self {
        let mut acks = Self::with_capacity(writes.partition, 0);
        writes.iter().for_each(|(conn, batch)| acks.push(conn, batch.tag, status.clone()));
        acks
    }

    /// Acks for the same batches, that all have `status`.
    #[must_use]
    pub fn with_status(&self, status: &AckStatus) -> Self {
        let mut acks = Self::with_capacity(self.partition, self.count);
        self.decoded().for_each(|(conn, ack)| acks.push(conn, ack.tag, status.clone()));
        acks
    }

    /// Adds one.
    #[inline]
    pub fn push(&mut self, conn: ConnId, tag: Tag, status: AckStatus) {
        put_varint(conn.0, &mut self.encoded);
        let length_at = self.encoded.len();
        self.encoded.push(0);
        Ack { tag, status }.encode_into(&mut self.encoded);
        match self.encoded.len() - length_at - 1 {
            length @ ..0x80 => self.encoded[length_at] = length as u8,
            length => _ = self.encoded.splice(length_at..=length_at, crate::codec::encode(&length)),
        }
        self.count += 1;
    }

    /// How many there are.
    pub fn len(&self) -> usize {
        self.count
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Each ack as it goes into [`Acks::encoded`], with its client's connection.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (ConnId, &[u8])> {
        let mut rest = &self.encoded[..];
        std::iter::from_fn(move || Some((ConnId(take_varint(&mut rest).ok()?), take_field(&mut rest).ok()?)))
    }

    /// The same, decoded.
    #[inline]
    pub fn decoded(&self) -> impl Iterator<Item = (ConnId, Ack)> {
        self.iter().filter_map(|(conn, mut encoded)| Some((conn, Ack::take(&mut encoded).ok()?)))
    }

    /// The status of the first. What is committed, what is refused and what is redirected never travel together.
    pub fn kind(&self) -> Option<AckStatus> {
        Some(Ack::take(&mut self.iter().next()?.1).ok()?.status)
    }

    /// Whether they say that records are saved.
    pub fn are_saved(&self) -> bool {
        matches!(self.kind(), Some(AckStatus::Committed { .. }))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::wire::Skip;

    fn number() -> impl Strategy<Value = u64> {
        (any::<u64>(), 0..64u32)
            .prop_flat_map(|(bits, shift)| prop_oneof![Just(bits >> shift), Just(u64::MAX)])
    }

    fn status() -> impl Strategy<Value = AckStatus> {
        let committed = (number(), number(), number(), vec((number(), Just(Skip::Filler)), 0..2)).prop_map(
            |(first_seq, next_seq, first_offset, skipped)| AckStatus::Committed {
                first_seq,
                next_seq,
                first_offset,
                skipped,
            },
        );
        prop_oneof![4 => committed, 1 => Just(AckStatus::Busy), 1 => "[a-z]{0,300}".prop_map(AckStatus::Invalid)]
    }

    proptest! {
        #[test]
        fn a_client_gets_the_acks_that_the_leader_made(made in vec((number(), any::<u32>(), status()), 0..9)) {
            let (mut relayed, mut acks) = (WriteAcks::with_capacity(PartitionId(1), 0), Acks::default());
            made.iter().for_each(|(conn, tag, status)| relayed.push(ConnId(*conn), Tag(*tag, 7), status.clone()));
            relayed.iter().for_each(|(_, ack)| acks.encoded.extend(ack));
            let got = relayed.iter().zip(acks.iter()).map(|((conn, _), ack)| (conn.0, ack.tag.0, ack.status));
            prop_assert_eq!(got.collect::<Vec<_>>(), made);
        }
    }
}
