//! P5 at the far end: the database that a group's members write to, which outlives them.

use std::collections::BTreeMap;

use tidelog_protocol::{Checkpoint, FastSet, HashRange, RangeMap, marks};

use crate::{Checked, Host, WriteId, require};

#[derive(Default)]
pub(crate) struct Output {
    written: FastSet<WriteId>,
    /// The highest fence with which each hash has been claimed.
    fences: RangeMap<u64>,
    /// A row for each range that a member has ever owned, as the simplest table would have. They overlap.
    places: BTreeMap<HashRange, Checkpoint>,
}

impl Output {
    pub fn has(&self, id: WriteId) -> bool {
        self.written.contains(&id)
    }

    /// Takes records from anyone, however often.
    pub fn write(&mut self, records: &[WriteId]) {
        self.written.extend(records);
    }

    /// The first step of the exactly-once recipe. It gives every place that is stored.
    pub fn claim(&mut self, range: HashRange, fence: u64) -> impl Iterator<Item = &Checkpoint> {
        self.fences.raise(range, fence);
        self.places.values()
    }

    /// The second step. Nothing is written if any of the member's hashes has been claimed since.
    pub fn write_exactly(
        &mut self,
        host: Host,
        records: &[WriteId],
        fence: u64,
        own: Vec<Checkpoint>,
    ) -> Checked {
        if own.iter().flat_map(|own| self.fences.within(own.range)).any(|(_, claimed)| *claimed > fence) {
            marks::reached("a replaced member's output was fenced off");
            return Ok(());
        }
        for id in records {
            require!(Checkpoints, self.written.insert(*id), "{host} counted {id} a second time");
        }
        self.places.extend(own.into_iter().map(|place| (place.range, place)));
        Ok(())
    }
}
