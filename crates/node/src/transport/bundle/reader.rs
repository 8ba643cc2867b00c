//! Turning a bundle back into writes. They are slices of one buffer.

use std::cell::Cell;

use bytes::Bytes;
use smallvec::SmallVec;
use tidelog_protocol::codec::{self, Malformed, put_varint, take_scattered_varint, take_varint};
use tidelog_protocol::compression::padded;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{EncodedBatch, EncodedNumbering, Rows, Tag, Writes};
use tidelog_protocol::{HashFunction, KeyHash, ProducerId, Record, Shape, Shapes, frame};

use super::bundler::FULL_BYTES;
use super::{Bundle, HAS_ONE_RECORD, HAS_ROWS, HAS_UNSETTLED, LACKS_HASHES, Sender, Source, message_of};
use crate::message::PeerMessage;

/// A nearly full bundle, and then writes that end with a client's largest frame, fit with room to spare.
const MOST_BYTES: usize = 2 * frame::MAX_REQUEST_BYTES;

/// One of the things that follow an envelope.
pub(crate) enum Item<'a> {
    Message(PeerMessage),
    /// It [opens](open) to at most `writes_bytes`.
    Bundle {
        encoded: &'a [u8],
        writes_bytes: usize,
    },
}

impl<'a> Item<'a> {
    #[inline]
    pub fn take(rest: &mut &'a [u8]) -> Result<Self, Malformed> {
        Ok(match codec::take(rest)? {
            PeerMessage::Bundle => {
                let encoded = codec::take_field(rest)?;
                Self::Bundle {
                    encoded,
                    writes_bytes: codec::decode::<Bundle<'_>>(encoded)?.writes_bytes.min(MOST_BYTES),
                }
            }
            message => Self::Message(message),
        })
    }
}

/// Gives each message in a bundle to `take`, or none unless all of it is sound.
pub(crate) fn open(encoded: &[u8], take: impl FnMut(PeerMessage)) -> Result<(), Malformed> {
    thread_local!(static UNPACKED: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut unpacked = UNPACKED.take();
    codec::decode::<Bundle<'_>>(encoded)?.open(&mut unpacked, take)?;
    unpacked.clear();
    unpacked.shrink_to(2 * FULL_BYTES.get());
    UNPACKED.set(unpacked);
    Ok(())
}

impl Bundle<'_> {
    fn open(&self, unpacked: &mut Vec<u8>, mut take: impl FnMut(PeerMessage)) -> Result<(), Malformed> {
        let limit = self.writes_bytes.min(MOST_BYTES);
        if self.is_compressed {
            padded::decompress(self.bodies, limit, unpacked)?;
        }
        let bodies = if self.is_compressed { &unpacked[..] } else { self.bodies };
        let mut columns = Columns { heads: self.heads, bodies, sources: SmallVec::new(), shapes: Vec::new() };
        let mut table = Shapes::default();
        let (mut all, mut parts, mut sender) = (Vec::with_capacity(limit), SmallVec::<[_; 32]>::new(), None);
        while !columns.heads.is_empty() {
            let (start, (other, partition)) =
                (all.len(), codec::take::<(Option<Sender>, _)>(&mut columns.heads)?);
            sender = other.unwrap_or(sender);
            let rows = columns.take_rows(&mut table)?;
            while let Some(source) = columns.take_source()? {
                columns.take_batch(source, (partition, &rows.shapes), &mut all)?;
                if all.len() > limit {
                    return Err(Malformed);
                }
            }
            parts.push((sender, partition, start..all.len(), rows));
        }
        if !columns.bodies.is_empty() {
            return Err(Malformed);
        }
        let all = Bytes::from(all);
        for (sender, partition, place, rows) in parts.drain(..) {
            take(message_of(sender, Writes { partition, encoded: all.slice(place), rows }));
        }
        Ok(())
    }
}

/// What has yet to be read.
struct Columns<'a> {
    heads: &'a [u8],
    bodies: &'a [u8],
    sources: SmallVec<[Source; 64]>,
    shapes: Vec<Shape>,
}

impl Columns<'_> {
    /// Those of the next writes, whose `table` may be the last one's.
    fn take_rows(&mut self, table: &mut Shapes) -> Result<Rows, Malformed> {
        if let Some(count) = take_varint(&mut self.heads)?.checked_sub(1) {
            *table = Shapes::of_each(count, || {
                let number = take_varint(&mut self.heads)?;
                if number == self.shapes.len() as u64 {
                    self.shapes.push(Shapes::take_one(&mut self.bodies)?);
                }
                self.shapes.get(number as usize).cloned().ok_or(Malformed)
            })?;
        }
        let saved_bytes = if table.is_empty() { 0 } else { codec::take::<u32>(&mut self.heads)? as usize };
        Ok(Rows { shapes: table.clone(), saved_bytes })
    }

    /// The next batch's, with its own producer. There is none at the end of a partition's writes.
    #[inline(always)]
    fn take_source(&mut self) -> Result<Option<Source>, Malformed> {
        let heads = &mut self.heads;
        let Some(at) = take_varint(heads)?.checked_sub(1) else { return Ok(None) };
        if at == self.sources.len() as u64 {
            let (conn, producer);
            conn = ConnId(take_varint(heads)?);
            (producer, *heads) = heads.split_first_chunk().ok_or(Malformed)?;
            let last = self.sources.last().map(|last| (last.stream, last.epoch));
            let (stream, epoch) = codec::take::<Option<_>>(heads)?.or(last).ok_or(Malformed)?;
            self.sources.push(Source {
                conn,
                producer: ProducerId(u128::from_le_bytes(*producer)),
                stream,
                epoch,
            });
        }
        let first = *self.sources.get(at as usize).ok_or(Malformed)?;
        Ok(Some(Source { producer: ProducerId(first.producer.0 ^ u128::from(take_varint(heads)?)), ..first }))
    }

    /// Appends the batch as [`Writes::encoded`] has it.
    #[inline(always)]
    fn take_batch(
        &mut self,
        Source { conn, producer, stream, epoch }: Source,
        (partition, shapes): (tidelog_protocol::PartitionId, &[Shape]),
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let heads = &mut self.heads;
        let narrow = |number| u32::try_from(number).map_err(|_| Malformed);
        let (numbering, flags);
        let batch = EncodedBatch {
            producer,
            stream,
            partition,
            epoch,
            tag: Tag(narrow(take_scattered_varint(heads)?)?, narrow(take_scattered_varint(heads)?)?),
            first_seq: take_scattered_varint(heads)?,
            numbering: {
                (numbering, flags) = EncodedNumbering::take(heads)?;
                numbering
            },
            unsettled: if flags & HAS_UNSETTLED != 0 { narrow(take_varint(heads)?)? } else { 0 },
            records: &[],
            shapes: match flags & HAS_ROWS {
                0 => &[],
                _ if shapes.is_empty() => return Err(Malformed),
                _ => shapes,
            },
        };
        let count = if flags & HAS_ONE_RECORD != 0 { 1 } else { narrow(take_varint(heads)?)? as usize };
        put_varint(conn.0, out);
        if flags & LACKS_HASHES == 0 {
            let records = self.bodies.split_off(..count).ok_or(Malformed)?;
            EncodedBatch { records, ..batch }.encode_into(out);
            return Ok(());
        }
        let mut rest = self.bodies;
        (0..count).try_for_each(|_| Record::take_after(KeyHash(0), &mut rest).map(drop))?;
        batch.encode_head_into(self.bodies.len() - rest.len() + count * size_of::<KeyHash>(), out);
        for _ in 0..count {
            let start = self.bodies;
            let key = Record::take_after(KeyHash(0), &mut self.bodies)?.key;
            out.extend_from_slice(&HashFunction::Xxh3.hash(key).0.to_le_bytes());
            out.extend_from_slice(&start[..start.len() - self.bodies.len()]);
        }
        Ok(())
    }
}
