//! What a partition keeps for each of its slots.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidelog_protocol::wire::Jump;

use super::after_loss::Refused;
use super::ledger::Ledger;
use super::placer::Placer;
use super::postdated::Postdates;
use super::row::{PackedRow, take};
use super::voids::Voids;

/// A slot remembers this many of its latest jumps. Only a disaster makes one.
pub(super) const MAX_JUMPS: usize = Jump::REMEMBERED;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Slot {
    /// The next slot offset. It is never above the partition's next offset.
    pub next: u64,
    /// The highest issued id whose row has expired.
    pub forgotten: u64,
    pub placer: Placer,
    /// In order. Retention may delete the records on both sides, and then nothing else tells a jump from those.
    pub jumps: Vec<Jump>,
    pub refused: Refused,
    /// A sealed partition has been given up, and may have had any of the offsets below this.
    pub lost_below: u64,
    /// This very partition has raised that, so it covers all its ancestors. No child takes this over.
    pub has_noted_a_gap: bool,
    /// `None` until a transaction has used it.
    pub ledger: Option<Box<Ledger>>,
    /// `None` until an entry has ended in one, which none does below version 5.
    pub voids: Option<Box<Voids>>,
    /// `None` until it has taken such a record, from version 5 on.
    pub postdates: Option<Box<Postdates>>,
    /// The offsets below this have been deleted on request.
    pub start: u64,
}

/// What follows a slot's numbers if the first has its top bit set. Any other is just as it was before the safeguards.
pub(crate) type SlotSafeguards = (Placer, Vec<Jump>, Refused, u64, bool);
const HAS_SAFEGUARDS: u64 = 1 << 63;
/// With this one too, its ledger follows those.
const HAS_LEDGER: u64 = 1 << 62;
/// That bit alone says that the safeguards follow, and then any ledger, voids and postdates.
const HAS_VOIDS: u64 = HAS_LEDGER;
/// With this one, all those follow, and then its start.
const HAS_START: u64 = 1 << 61;
const FLAGS: u64 = HAS_SAFEGUARDS | HAS_LEDGER | HAS_START;

impl Slot {
    /// Takes in a parent's copy. Everything in it only rises, so order does not matter.
    pub fn inherit(&mut self, theirs: &Self) {
        (self.next, self.forgotten) = (self.next.max(theirs.next), self.forgotten.max(theirs.forgotten));
        self.lost_below = self.lost_below.max(theirs.lost_below);
        self.start = self.start.max(theirs.start);
        let version = |slot: &Self| slot.ledger.as_ref().map(|ledger| ledger.version);
        if version(theirs) > version(self) {
            self.ledger.clone_from(&theirs.ledger);
        }
        theirs.voids.iter().for_each(|voids| Voids::inherit(&mut self.voids, voids, theirs.next));
        for postdated in theirs.postdates.iter().flat_map(|it| it.all()) {
            self.postdates.get_or_insert_default().note(postdated);
        }
        self.placer.inherit(&theirs.placer);
        self.refused.inherit(&theirs.refused);
        theirs.jumps.iter().for_each(|jump| self.note(*jump));
    }

    /// The slot offset of this row's latest batch, if that is of a transaction which has ended.
    pub fn end_of_spent(&self, row: &PackedRow) -> Option<u64> {
        self.ledger.as_ref().filter(|ledger| !ledger.is_written_by(row.key().1))?;
        row.latest_in_a_transaction()
    }

    /// Of two words on where a jump began, the later is from the nearer ancestor.
    pub fn note(&mut self, jump: Jump) {
        match self.jumps.binary_search_by_key(&jump.to, |it| it.to) {
            Ok(place) => self.jumps[place].from = self.jumps[place].from.max(jump.from),
            Err(place) => self.jumps.insert(place, jump),
        }
        self.jumps.drain(..self.jumps.len().saturating_sub(MAX_JUMPS));
    }

    /// Whether a jump lies beyond `offset`. One that is not on record is known by its length.
    pub fn has_jumped_since(&self, offset: u64) -> bool {
        self.jumps.last().is_some_and(|jump| offset < jump.to)
            || self.next.saturating_sub(offset) >= Jump::LEAST
    }

    /// The place of the jump that follows the offset `end`, if that is taken to begin any earlier.
    /// If it is far earlier, it may stand for a forgotten jump too, and a consumer at that one has missed nothing.
    pub fn vague_jump_after(&self, end: u64) -> Option<usize> {
        let is_vague = |from: u64| from < end && end - from < Jump::LEAST;
        self.jumps.iter().position(|it| end < it.to).filter(|place| is_vague(self.jumps[*place].from))
    }

    /// A read has found no record from `end` up to the next jump.
    pub fn note_end(&mut self, end: u64) {
        if let Some(place) = self.vague_jump_after(end) {
            self.jumps[place].from = end;
        }
    }
}

impl Serialize for Slot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            next,
            forgotten,
            placer,
            jumps,
            refused,
            lost_below,
            has_noted_a_gap,
            ledger,
            voids,
            postdates,
            start,
        } = self;
        let safeguards = (placer, jumps, refused, lost_below, has_noted_a_gap);
        if *start > 0 {
            (next | HAS_START, forgotten, ((safeguards, ledger, voids, postdates), start))
                .serialize(serializer)
        } else if voids.is_some() || postdates.is_some() {
            (next | HAS_VOIDS, forgotten, (safeguards, ledger, voids, postdates)).serialize(serializer)
        } else if let Some(ledger) = ledger {
            (next | HAS_SAFEGUARDS | HAS_LEDGER, forgotten, (safeguards, ledger)).serialize(serializer)
        } else if *placer == Placer::default()
            && jumps.is_empty()
            && *refused == Refused::default()
            && *lost_below == 0
            && !has_noted_a_gap
        {
            (next, forgotten).serialize(serializer)
        } else {
            (next | HAS_SAFEGUARDS, forgotten, safeguards).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Slot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Slot", &["next", "forgotten", "safeguards"], Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Slot;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a slot")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Slot, A::Error> {
        let (next, forgotten): (u64, u64) = (take(&mut fields)?, take(&mut fields)?);
        let ((safeguards, ledger, voids, postdates), start) = match next & FLAGS {
            0 => Default::default(),
            HAS_SAFEGUARDS => ((take(&mut fields)?, None, None, None), 0),
            HAS_VOIDS => (take(&mut fields)?, 0),
            HAS_START => take(&mut fields)?,
            _ => take(&mut fields).map(|(safeguards, ledger)| ((safeguards, Some(ledger), None, None), 0))?,
        };
        let (placer, jumps, refused, lost_below, has_noted_a_gap): SlotSafeguards = safeguards;
        Ok(Slot {
            next: next & !FLAGS,
            start,
            ledger,
            voids,
            postdates,
            forgotten,
            placer,
            jumps,
            refused,
            lost_below,
            has_noted_a_gap,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_is_stored_and_handed_on() {
        let (slot, mut child) = (Slot { next: 9, start: 4, ..Slot::default() }, Slot::default());
        child.inherit(&tidelog_protocol::codec::decode(&tidelog_protocol::codec::encode(&slot)).unwrap());
        assert_eq!(child, slot);
    }

    /// Its heir was cut short at a damaged table, which had a jump from 12 to `between`.
    #[test]
    fn a_read_does_not_move_the_start_of_a_jump_past_one_that_is_forgotten() {
        let (between, to) = (1 << 40, 1 << 41);
        let mut slot = Slot { jumps: vec![Jump { from: 10, to }], ..Slot::default() };
        [between + 3, 12].into_iter().for_each(|end| slot.note_end(end));
        assert_eq!(slot.jumps, [Jump { from: 12, to }]);
    }
}
