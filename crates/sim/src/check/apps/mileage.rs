//! Numbered readings through Kafka's protocol: each van's come once and in order, whoever sends them and however often.
//!
//! A van keeps every reading and names the one before it, so not even a loss excuses a gap. Only retention and compaction do.

use std::collections::BTreeMap;

use tidelog_protocol::wire::Jump;

use super::records::RecordId;
use crate::{Checked, require};

pub(crate) const VANS: usize = 8;

/// One of a van's readings. Their numbers begin at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reading {
    pub van: usize,
    pub number: usize,
}

impl Reading {
    pub fn id(self) -> RecordId {
        self.number * VANS + self.van
    }

    pub fn of(id: RecordId) -> Self {
        Self { van: id % VANS, number: id / VANS }
    }

    pub fn key(self) -> String {
        format!("van-{}", self.van)
    }
}

#[derive(Default)]
pub(crate) struct Mileage {
    /// Each van's last number.
    pub made: [usize; VANS],
    /// The last that has been acknowledged since the vans last began again.
    pub acked: [usize; VANS],
    /// It is zero until a loss, and rises whenever the vans begin again. An ack counts only if it has not risen since the request.
    pub era: usize,
    /// The cluster has gone on from other folders, so a batch may have been in doubt.
    pub has_had_a_disaster: bool,
    pub has_retention: bool,
    pub is_compacted: bool,
    stored: BTreeMap<(i32, i64), Reading>,
    offsets: BTreeMap<Reading, i64>,
}

/// What one consumer has had of one slot, since it last began.
pub(crate) struct Trail {
    last_numbers: BTreeMap<usize, (usize, i64)>,
    /// Retention had deleted the slot's first records.
    began_late: bool,
}

impl Trail {
    pub fn new(began_late: bool) -> Self {
        Self { last_numbers: BTreeMap::new(), began_late }
    }
}

impl Mileage {
    /// The vans are not told. They find out when a reading is refused for want of its predecessor.
    pub fn on_loss(&mut self) {
        self.era += 1;
    }

    /// The vans send everything again.
    pub fn begin_again(&mut self) {
        (self.era, self.acked) = (self.era + 1, Default::default());
    }

    pub fn on_saved(&mut self, era: usize, Reading { van, number }: Reading) {
        if era == self.era {
            self.acked[van] = number.max(self.acked[van]);
        }
    }

    pub fn on_read(&mut self, slot: i32, offset: i64, reading: Reading, trail: &mut Trail) -> Checked {
        let Reading { van, number } = reading;
        require!(Saved, (1..=self.made[van]).contains(&number), "{reading:?} is read, and was never made");
        let known = *self.stored.entry((slot, offset)).or_insert(reading);
        require!(Saved, known == reading, "offset {offset} of slot {slot} is both {known:?} and {reading:?}");
        let may_be_lost = |other: i64| self.era > 0 && other.abs_diff(offset) >= Jump::SHORTEST;
        let first = *self.offsets.entry(reading).or_insert(offset);
        require!(
            Resent,
            first == offset || may_be_lost(first),
            "{reading:?} is at both {first} and {offset}"
        );
        let last = trail.last_numbers.insert(van, (number, offset));
        let is_new = last.is_none_or(|(last, at)| last < number || may_be_lost(at));
        require!(Order, is_new, "{reading:?} is at {offset}, behind {last:?}");
        let follows = last.map_or(trail.began_late || number == 1, |(last, _)| number <= last + 1);
        require!(Saved, follows || self.is_compacted, "{reading:?} is at {offset}, straight after {last:?}");
        Ok(())
    }

    /// A consumer has got to where a slot ended when a reading of that slot had been `acked`.
    pub fn check_end(&self, acked: Reading, trail: &Trail) -> Checked {
        let last = trail.last_numbers.get(&acked.van).map(|(number, _)| *number);
        let has_it = last.map_or(trail.began_late || acked.number == 0, |last| last >= acked.number);
        require!(Saved, has_it, "{acked:?} was saved, and a consumer ends with {last:?}");
        Ok(())
    }

    /// How many readings the vans have made.
    pub fn len(&self) -> usize {
        self.made.iter().sum()
    }
}
