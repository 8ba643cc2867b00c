//! The records of Kinesis's producers. Each key has one producer, which makes one call at a time.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Checked, broken, require};

/// What a saved record's sequence number is if its shard cannot find it in time.
const UNKNOWN_NUMBER: &str = "unknown";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub shard: String,
    pub number: String,
}

#[derive(Default)]
pub(crate) struct Shards {
    sent: Vec<Sent>,
    /// In the order of their acks.
    saved: Vec<usize>,
    /// The record that each shard has last acknowledged.
    last_saved: BTreeMap<String, usize>,
}

struct Sent {
    key: u32,
    fate: Fate,
    place: Option<Place>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    InDoubt,
    Saved,
    Refused,
}

/// What one consumer has read.
#[derive(Default)]
pub(crate) struct Progress {
    ids: BTreeSet<usize>,
    in_order: Vec<usize>,
}

impl Progress {
    pub fn has(&self, id: usize) -> bool {
        self.ids.contains(&id)
    }
}

impl Shards {
    pub fn new_record(&mut self, key: u32) -> usize {
        self.sent.push(Sent { key, fate: Fate::InDoubt, place: None });
        self.sent.len() - 1
    }

    pub fn len(&self) -> usize {
        self.sent.len()
    }

    pub fn is_used(&self) -> bool {
        !self.sent.is_empty()
    }

    pub fn last_saved_in(&self, shard: &str) -> Option<usize> {
        self.last_saved.get(shard).copied()
    }

    pub fn on_saved(&mut self, id: usize, place: Place) -> Checked {
        self.sent[id].fate = Fate::Saved;
        self.saved.push(id);
        if place.number == UNKNOWN_NUMBER {
            return Ok(());
        }
        self.last_saved.insert(place.shard.clone(), id);
        self.place(id, place)
    }

    pub fn on_refused(&mut self, id: usize) -> Checked {
        let sent = &mut self.sent[id];
        sent.fate = Fate::Refused;
        require!(Saved, sent.place.is_none(), "record {id} is called throttled, and is at {:?}", sent.place);
        Ok(())
    }

    pub fn on_read(&mut self, id: usize, place: Place, progress: &mut Progress) -> Checked {
        let Some(sent) = self.sent.get(id) else {
            broken!(Saved, "{place:?} has record {id}, which nobody sent")
        };
        require!(Saved, sent.fate != Fate::Refused, "record {id} was called throttled, and is at {place:?}");
        self.place(id, place)?;
        require!(Checkpoints, progress.ids.insert(id), "a consumer is given record {id} again");
        progress.in_order.push(id);
        Ok(())
    }

    fn place(&mut self, id: usize, place: Place) -> Checked {
        let first = self.sent[id].place.get_or_insert_with(|| place.clone());
        require!(Saved, *first == place, "record {id} is at both {first:?} and {place:?}");
        Ok(())
    }

    /// How many records have been acknowledged.
    pub fn count_saved(&self) -> usize {
        self.saved.len()
    }

    /// A consumer has caught up in every shard since so many records had been `saved`.
    pub fn check_whole(&self, progress: &Progress, saved: usize) -> Checked {
        let is_saved = |id: &usize| self.sent[*id].fate == Fate::Saved;
        if let Some(&id) = self.saved[..saved].iter().find(|id| !progress.has(**id)) {
            broken!(Saved, "record {id} was saved at {:?}, and a consumer lacks it", self.sent[id].place);
        }
        let mut latest = BTreeMap::new();
        for id in progress.in_order.iter().copied().filter(is_saved) {
            let later = latest.insert(self.sent[id].key, id).filter(|it| *it > id);
            require!(Order, later.is_none(), "record {id} is read behind {later:?} of the same key");
        }
        Ok(())
    }
}
