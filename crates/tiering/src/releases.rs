//! Choosing which objects to reread next. No file is released until its object has been, however long that takes.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_control::Map;
use tidelog_protocol::{Instant, NodeId, PartitionId};

use crate::presence::{MAX_OBJECTS, Presence, SMALL_BYTES};
use crate::second_look::Finders;
use crate::{Name, Stored};

/// Each has a chunk in memory.
const MAX_JOBS: usize = 4;
/// None of a job's partitions is released until it ends.
const MAX_BYTES_A_JOB: u64 = 64 << 20;
/// An object that has failed this often in a store that works is reported.
const FAILURES_TO_REPORT: u32 = 3;

#[derive(Default)]
pub(crate) struct Releases {
    /// The controller's latest wish, until it has been looked at.
    pub wanted: Vec<PartitionId>,
    /// They are to go though a voter is away.
    pub cannot_wait: bool,
    /// Those in hand of which that was said.
    pressed: BTreeSet<Name>,
    running: usize,
    /// Those that are being reread, and those that have been and are about to leave the controller's wishes.
    in_hand: BTreeMap<Name, Instant>,
    failures: BTreeMap<Name, u32>,
    /// Those that have been reread, and that too few other nodes have found yet.
    unconfirmed: BTreeMap<Name, Finders>,
}

impl Releases {
    /// The objects for each job that can start. `catalogued` is the map in the store.
    pub fn batches(&mut self, now: Instant, map: &Map, catalogued: &Map) -> Vec<Vec<Stored>> {
        let is_held = |name: &Name| matches!(*name, Name::Data(id, attempt) if map.holds_object(id, attempt));
        self.failures.retain(|name, _| is_held(name));
        self.unconfirmed.retain(|name, _| is_held(name));
        self.pressed.retain(is_held);
        if self.wanted.is_empty() || self.running == MAX_JOBS {
            return Vec::new();
        }
        self.in_hand.retain(|_, until| *until > now);
        let mut seen = BTreeSet::new();
        let ids = std::mem::take(&mut self.wanted).into_iter().filter(|id| seen.insert(*id));
        let mut wanted: Vec<_> = ids.filter_map(|id| Stored::in_map(map, id)).collect();
        wanted.retain(|it| catalogued.object(it.id) == Some(it.object));
        wanted.retain(|it| !self.in_hand.contains_key(&it.name()));
        wanted.sort_by_key(|it| self.failures.get(&it.name()).copied());

        let (mut batches, mut bytes) = (Vec::<Vec<Stored>>::new(), 0);
        for stored in wanted {
            let is_alone = self.failures.contains_key(&stored.name()) && stored.object.bytes > SMALL_BYTES;
            if is_alone || batches.last().is_none_or(|it| it.len() == MAX_OBJECTS || bytes >= MAX_BYTES_A_JOB)
            {
                if self.running == MAX_JOBS {
                    break;
                }
                (self.running, bytes) = (self.running + 1, 0);
                batches.push(Vec::new());
            }
            bytes += stored.object.bytes;
            self.in_hand.insert(stored.name(), Instant::NEVER);
            self.pressed.remove(&stored.name());
            self.pressed.extend(self.cannot_wait.then_some(stored.name()));
            batches.last_mut().into_iter().for_each(|batch| batch.push(stored));
        }
        batches
    }

    /// A job has ended. What it has tried rests until `retry_at`, so that one that fails leaves room for the others.
    /// Gives the objects that another node must now find.
    pub fn finish(&mut self, batch: &[Stored], presence: Option<&Presence>, retry_at: Instant) -> Vec<Name> {
        self.running -= 1;
        for stored in batch {
            self.in_hand.remove(&stored.name());
            self.unconfirmed.remove(&stored.name());
        }
        let Some(presence) = presence else { return Vec::new() };
        let found = BTreeSet::from_iter(&presence.found);
        let found = Vec::from_iter(batch.iter().filter(|it| found.contains(&it.id)).map(|it| it.name()));
        self.unconfirmed.extend(found.iter().map(|name| (*name, Finders::new(self.pressed.contains(name)))));
        self.in_hand.extend(found.iter().map(|name| (*name, retry_at)));
        for stored in presence.missing.iter().chain(&presence.unreadable) {
            *self.failures.entry(stored.name()).or_default() += 1;
            self.in_hand.insert(stored.name(), retry_at);
        }
        found
    }

    /// Another node has looked for an object. Says whether its partition may now be released.
    pub fn on_looked(&mut self, name: Name, (node, is_found): (NodeId, bool), voters: &[NodeId]) -> bool {
        let Some(finders) = self.unconfirmed.get_mut(&name) else { return false };
        if !is_found {
            *self.failures.entry(name).or_default() += 1;
            return false;
        }
        self.failures.remove(&name);
        finders.are_enough_with(node, voters) && self.unconfirmed.remove(&name).is_some()
    }

    /// The objects that keep failing.
    pub fn bad_objects(&self) -> impl Iterator<Item = Name> {
        self.failures.iter().filter(|(_, count)| **count >= FAILURES_TO_REPORT).map(|(name, _)| *name)
    }
}
