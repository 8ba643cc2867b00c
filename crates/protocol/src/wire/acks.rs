//! Acks in bulk. There is one for nearly every record, so they stay encoded, and a few take no allocation.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Ack, AckStatus, Credit, Tag, Writes};
use crate::codec::{self, Malformed, Varints, byte_string, take_scattered_varint, take_varint};
use crate::net::ConnId;
use crate::{Offset, PartitionId};

/// What an ack for a few saved records takes in [`WriteAcks`].
const USUAL_ACK_BYTES: usize = 12;
/// Six varints.
const MOST_NUMBERS_BYTES: usize = 60;

/// Acks for one client, of any partitions, in the order in which the entry node got them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acks {
    /// The encoded acks, end to end.
    #[serde(with = "byte_string")]
    pub encoded: Vec<u8>,
    /// How much the client may send in place of what they settle.
    pub credit: Credit,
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
///
/// ```text
/// connection | tag: two varints | how many numbers it has appended, times two, plus two | first_seq
/// connection | tag: two varints | the same, plus one more | first_seq | first_offset
/// connection | tag: two varints | 0 | any other status: postcard
/// ```
///
/// The first form is the usual one. Its records follow those of the ack before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteAcks {
    /// The partition.
    pub partition: PartitionId,
    #[serde(with = "byte_string")]
    encoded: SmallVec<[u8; 64]>,
    /// Where the records of the last ack end, if that was pushed here.
    #[serde(skip)]
    next_offset: Option<Offset>,
    /// See [`Acks::credit`].
    pub credit: Credit,
}

impl WriteAcks {
    /// None yet, and room for so many.
    pub fn with_capacity(partition: PartitionId, count: usize) -> Self {
        let encoded = SmallVec::with_capacity(count * USUAL_ACK_BYTES);
        Self { partition, encoded, next_offset: None, credit: Credit::AMPLE }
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
        let mut acks = Self::with_capacity(self.partition, 0);
        self.iter().for_each(|(conn, ack)| acks.push(conn, ack.tag, status.clone()));
        acks
    }

    /// Adds one.
    #[inline(always)]
    pub fn push(&mut self, conn: ConnId, tag: Tag, status: AckStatus) {
        let mut numbers = Varints::<MOST_NUMBERS_BYTES>::new();
        numbers.put(conn.0);
        numbers.put(tag.0.into());
        numbers.put(tag.1.into());
        if let AckStatus::Committed { first_seq, next_seq, first_offset, ref skipped } = status
            && skipped.is_empty()
            && let Some(count) = next_seq.checked_sub(first_seq).filter(|count| *count <= u32::MAX.into())
        {
            let follows = self.next_offset.replace(first_offset.wrapping_add(count)) == Some(first_offset);
            numbers.put(2 * count + 2 + u64::from(!follows));
            numbers.put(first_seq);
            if !follows {
                numbers.put(first_offset);
            }
            self.encoded.extend_from_slice(numbers.bytes());
        } else {
            self.push_unusual(numbers.bytes(), status);
        }
    }

    #[cold]
    fn push_unusual(&mut self, address: &[u8], status: AckStatus) {
        self.encoded.extend_from_slice(address);
        self.encoded.extend_from_slice(&codec::encode(&(0u8, status)));
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    /// Each ack, with its client's connection. Any from a malformed one on count as lost.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (ConnId, Ack)> {
        let (mut rest, mut next_offset) = (&self.encoded[..], 0);
        std::iter::from_fn(move || {
            take_relayed(&mut rest, &mut next_offset, |conn, ack| (conn, ack))
                .inspect_err(|_| rest = &[])
                .ok()
        })
    }

    /// The same, for a walk that is done for every ack. Mark `take` as always inlined, and the usual ack stays in registers.
    #[inline(always)]
    pub fn for_each(&self, mut take: impl FnMut(ConnId, Ack)) {
        let (mut rest, mut next_offset) = (&self.encoded[..], 0);
        #[allow(clippy::redundant_closure, reason = "a borrowed closure is not always inlined")]
        while take_relayed(
            &mut rest,
            &mut next_offset,
            #[inline(always)]
            |conn, ack| take(conn, ack),
        )
        .is_ok()
        {}
    }

    /// The status of the first. What is committed, what is refused and what is redirected never travel together.
    pub fn kind(&self) -> Option<AckStatus> {
        Some(self.iter().next()?.1.status)
    }

    /// Whether they say that records are saved.
    pub fn are_saved(&self) -> bool {
        let is_saved = |_, ack: Ack| matches!(ack.status, AckStatus::Committed { .. });
        take_relayed(&mut &self.encoded[..], &mut 0, is_saved) == Ok(true)
    }
}

#[inline(always)]
fn take_relayed<T>(
    bytes: &mut &[u8],
    next_offset: &mut Offset,
    take: impl FnOnce(ConnId, Ack) -> T,
) -> Result<T, Malformed> {
    let narrow = |number| u32::try_from(number).map_err(|_| Malformed);
    let conn = ConnId(take_varint(bytes)?);
    let tag = Tag(narrow(take_scattered_varint(bytes)?)?, narrow(take_scattered_varint(bytes)?)?);
    let Some(form) = take_varint(bytes)?.checked_sub(2) else {
        let mut rest = *bytes;
        let status = codec::take(&mut rest)?;
        *bytes = rest;
        return Ok(take(conn, Ack { tag, status }));
    };
    let (count, first_seq) = (form / 2, take_scattered_varint(bytes)?);
    let first_offset = if form % 2 == 0 { *next_offset } else { take_varint(bytes)? };
    let next_seq = first_seq.checked_add(count).ok_or(Malformed)?;
    *next_offset = first_offset.wrapping_add(count);
    let status = AckStatus::Committed { first_seq, next_seq, first_offset, skipped: Vec::new() };
    Ok(take(conn, Ack { tag, status }))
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
        // These often follow each other.
        let usual = (0..3u64, 0..3u64).prop_map(|(count, first_offset)| AckStatus::Committed {
            first_seq: 9,
            next_seq: 9 + count,
            first_offset,
            skipped: Vec::new(),
        });
        prop_oneof![8 => usual, 4 => committed, 1 => Just(AckStatus::Busy), 1 => "[a-z]{0,300}".prop_map(AckStatus::Invalid)]
    }

    proptest! {
        #[test]
        fn a_client_gets_the_acks_that_the_leader_made(made in vec((number(), any::<u32>(), status()), 0..9)) {
            let (mut relayed, mut acks) = (WriteAcks::with_capacity(PartitionId(1), 0), Acks::default());
            made.iter().for_each(|(conn, tag, status)| relayed.push(ConnId(*conn), Tag(*tag, 7), status.clone()));
            relayed.for_each(|_, ack| ack.encode_into(&mut acks.encoded));
            let got = relayed.iter().zip(acks.iter()).map(|((conn, _), ack)| (conn.0, ack.tag.0, ack.status));
            prop_assert_eq!(got.collect::<Vec<_>>(), made);
        }
    }
}
