//! A row in a snapshot or a piece. It is written [packed](super::packed), behind a number that no older form begins with.
//!
//! An older release's begins with its slot, whose top bits say what follows its numbers: nothing, as before there were
//! checks, or [checksums](crate::slots::sums), or its [`Proofs`].

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::wire::REMEMBERED_BATCHES;

use super::{Aside, PackedRow, Proof, Row, Standing, Stored};
use crate::slots::sums::{Checks, Displaced, Reuse, Sums};

const HAS_SUMS: u16 = 1 << 15;
const HAS_PROOFS: u16 = 1 << 14;
const IS_PACKED: u16 = HAS_SUMS | HAS_PROOFS;
const FIELDS: &[&str] =
    &["slot", "producer", "epoch", "next", "firsts", "slot_offset", "steps", "idle_since", "checks"];

/// The end of an older release's row.
#[derive(Serialize, Deserialize)]
pub(crate) struct Proofs {
    owner: u32,
    run: u32,
    since_gap: u32,
    /// For each of its last few batches, with its connection and its second.
    recent: Vec<(Proof, u32, u32, Standing)>,
    aside: Option<Box<Aside>>,
}

impl Serialize for PackedRow {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (IS_PACKED, (self.producer, self.owner, self.idle_since), Body(self.body())).serialize(serializer)
    }
}

/// Is written in one go, where a plain slice would be written byte by byte.
struct Body<'a>(&'a [u8]);

impl Serialize for Body<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl<'de> Deserialize<'de> for PackedRow {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Row::deserialize(deserializer).map(|row| row.pack())
    }
}

impl From<Checks> for Proofs {
    fn from(Checks { owner, run, sums, times, since_gap, reuse, .. }: Checks) -> Self {
        let recent = sums
            .into_iter()
            .zip(times)
            .map(|(all, times)| (Sums { all, times }.proof(), 0, 0, Standing::Whole));
        let displaced = |Displaced { first, next, sum, times, slot_offset, .. }| {
            let proof = Sums { all: sum, times }.proof();
            Stored { first, next, slot_offset, proof, standing: Standing::Displaced, ..Stored::default() }
        };
        let aside = reuse.map(|Reuse { rank, displaced: batches, requests, .. }| {
            Box::new(Aside { rank, batches: batches.into_iter().map(displaced).collect(), requests })
        });
        Self { owner, run, since_gap, recent: recent.collect(), aside }
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Row", FIELDS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a row")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Row, A::Error> {
        let slot: u16 = take(&mut fields)?;
        if slot == IS_PACKED {
            return Row::from_packed(take(&mut fields)?, take(&mut fields)?).map_err(A::Error::custom);
        }
        let (producer, epoch) = (take(&mut fields)?, take(&mut fields)?);
        let (mut next, firsts): (u32, [u32; REMEMBERED_BATCHES]) = (take(&mut fields)?, take(&mut fields)?);
        let (mut slot_offset, steps): (u64, [u32; REMEMBERED_BATCHES - 1]) =
            (take(&mut fields)?, take(&mut fields)?);
        let idle_since = take(&mut fields)?;
        let Proofs { owner, run, since_gap, recent: proofs, aside } = match slot & (HAS_SUMS | HAS_PROOFS) {
            0 => Checks::default().into(),
            HAS_SUMS => take::<Checks, _>(&mut fields)?.into(),
            _ => take(&mut fields)?,
        };
        let steps = [0].into_iter().chain(steps.into_iter().take_while(|step| *step > 0));
        let batches =
            steps.zip(firsts).zip(proofs).map(|((step, first), (proof, connection, second, standing))| {
                slot_offset = slot_offset.saturating_sub(step.into());
                Stored {
                    first,
                    next: std::mem::replace(&mut next, first),
                    slot_offset,
                    proof: proof.kept(),
                    connection,
                    second,
                    standing,
                }
            });
        let (slot, recent) = (slot & !(HAS_SUMS | HAS_PROOFS), Box::<[_]>::from_iter(batches));
        if recent.is_empty() {
            return Err(A::Error::custom("it has no batch"));
        }
        Ok(Row { slot, producer, owner, epoch, recent, aside, run, since_gap, idle_since })
    }
}

pub(in crate::slots) fn take<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("its fields end early"))
}
