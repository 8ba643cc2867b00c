//! Which of an idempotent producer's batches may have been read, and then lost in a forced seal or a restore.
//!
//! To store one again would give its readers a second copy, and a batch does not say whether it has been sent before.
//! But it was made before the loss, and was among the first few that its producer had no answer for.
//!
//! So a slot refuses that many different ones, and notes them in the log for its later leaders and its children. To lose
//! a note only has more batches refused, so a refusal does not wait for its entry.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidelog_protocol::Slots;
use tidelog_protocol::wire::REMEMBERED_BATCHES;

use super::placer::Change;
use super::row::RowKey;

/// To forget one only has more of its batches refused.
const MAX_PRODUCERS: usize = 1 << 14;
/// A topic's slots share that number for their notes, but each has room for this many.
const LEAST_ROOM: u32 = 4;
/// A producer whose batches are all alike, times too, gets through once it has heard refusals in this many epochs. KafkaJS, which
/// keeps its epoch, does once one leader has refused this many. A change of leader is just when a refusal is lost.
const MAX_REFUSALS: usize = 16;

/// The checksums of a batch's records, and of their times.
pub(super) type Sums = (u32, u32);

/// What an entry says of a batch that has been refused for the first time, or in a later epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Refusal {
    pub key: RowKey,
    sums: Sums,
    /// Unless its producer is known to have missed the last answer.
    epoch: Option<u16>,
    /// For how many producers its slot has room.
    room: u32,
}

/// The different batches that a slot has refused since its latest loss, by producer and owner.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Refused {
    batches: BTreeMap<(u64, u32), Notes>,
    /// Of two copies, the one that has had more is kept.
    changes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Notes {
    sums: BTreeSet<Sums>,
    /// The last epoch in which a batch was refused, and how many there have been.
    last_epoch: Option<u16>,
    epochs: u16,
}

impl Refused {
    /// What a producer takes in memory.
    const PRODUCER_BYTES: usize = 160;

    pub(super) fn note(&mut self, Refusal { key: (_, producer, owner), sums, epoch, room }: Refusal) {
        if self.batches.len() >= room as usize && !self.batches.contains_key(&(producer, owner)) {
            self.batches.pop_first();
        }
        let notes = self.batches.entry((producer, owner)).or_default();
        notes.sums.insert(sums);
        if epoch > notes.last_epoch {
            (notes.last_epoch, notes.epochs) = (epoch, notes.epochs.saturating_add(1));
        }
        self.changes += 1;
    }

    /// Its row says from now on that it is past the loss. Returns whether there was anything to forget.
    pub(super) fn on_stored(&mut self, (_, producer, owner): RowKey) -> bool {
        let was_there = self.batches.remove(&(producer, owner)).is_some();
        self.changes += u64::from(was_there);
        was_there
    }

    pub(super) fn inherit(&mut self, theirs: &Self) {
        if theirs.changes > self.changes {
            self.clone_from(theirs);
        }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.batches.len() * Self::PRODUCER_BYTES
    }
}

/// One try of a batch.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub sums: Sums,
    /// Unless its producer is known to have missed the last answer.
    pub epoch: Option<u16>,
    /// Its gateway knows that its producer heard the refusals in its earlier epochs.
    pub has_heard: bool,
    /// Its producer may be KafkaJS, of which no gateway can tell that.
    pub keeps_its_epoch: bool,
}

/// The batches that one leader has refused, with repeats.
#[derive(Default)]
pub(super) struct AfterLoss {
    own: BTreeMap<RowKey, Vec<Sums>>,
    /// For the next entry.
    pub new: Vec<Change>,
}

impl AfterLoss {
    /// Judges a batch that was made before the loss, from a producer that has had none stored here since.
    pub fn refuses(
        &mut self,
        key: RowKey,
        Attempt { sums, epoch, has_heard, keeps_its_epoch }: Attempt,
        (slots, noted): (Slots, &Refused),
    ) -> bool {
        if self.own.len() >= MAX_PRODUCERS && !self.own.contains_key(&key) {
            self.own.pop_last();
        }
        let own = self.own.entry(key).or_default();
        // A refusal may be lost too, so only different batches count.
        let Notes { sums: mut different, last_epoch, epochs } =
            noted.batches.get(&(key.1, key.2)).cloned().unwrap_or_default();
        different.extend(own.iter());
        let is_new = !different.contains(&sums);
        let is_worn_out = own.len() >= MAX_REFUSALS && (has_heard || keeps_its_epoch);
        let may_be_lost = (!is_new || different.len() < REMEMBERED_BATCHES) && !is_worn_out;
        let is_later = epoch > last_epoch;
        let may_be_lost = may_be_lost && !(has_heard && is_later && usize::from(epochs) >= MAX_REFUSALS);
        if may_be_lost {
            own.extend((is_new || own.len() < MAX_REFUSALS).then_some(sums));
            let room = (MAX_PRODUCERS as u32 / slots.count()).max(LEAST_ROOM);
            self.new.extend((is_new || is_later).then_some(Change::Refuse(Refusal {
                key,
                sums,
                epoch,
                room,
            })));
        }
        may_be_lost
    }

    /// Its row says from now on that it is past the loss.
    pub fn on_stored(&mut self, key: RowKey) {
        self.own.remove(&key);
    }
}
