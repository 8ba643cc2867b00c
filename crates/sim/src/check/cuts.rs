//! Every catalogue is a cut, and each is checked as soon as it is in the store.
//!
//! 1. Only committed entries leave, and each log's pieces lead from its first entry to its end.
//! 2. The map and the shards are of one instant, and the logs are no earlier. Only a ragged cut may lack a log, and it names that.
//! 3. What a restore keeps of a log has no commit that the cut's shards lack, and still has every record from before the instant.
//! 4. The store has every tail that the newest cut names, and none has been written twice.

use std::collections::{BTreeMap, BTreeSet};

use tidelog_block::Block;
use tidelog_control::{Map, Standing};
use tidelog_node::CutBounds;
use tidelog_protocol::{Digest, Ending, LogId, LogPosition, Offset, Outcome, PartitionId, Timestamp, marks};
use tidelog_storage::Entry;
use tidelog_tiering::{Catalogue, Name, Piece, TailId};

use super::Checker;
use crate::objects::{Objects, Snapshot, State, at_once};
use crate::{Checked, ReplicaState, broken, require};

/// Counts the turns of nodes.
type Turn = u64;

#[derive(Default)]
pub(crate) struct Cuts {
    turn: Turn,
    /// When each partition's records were first seen to be committed up to each offset.
    extents: BTreeMap<PartitionId, Vec<(Turn, Offset)>>,
    /// When each index of the map was first seen.
    maps: Vec<(Turn, u64)>,
    /// The same for each coordinator shard.
    shards: BTreeMap<u32, Vec<(Turn, u64)>>,
    /// A turn by which each transaction was known to have committed.
    committed: BTreeMap<usize, Turn>,
    /// By the times of the whole cuts.
    pub owed: BTreeMap<Timestamp, Owed>,
    /// The store's version at the last look, and the newest catalogue then, with the objects that its logs need.
    seen: u64,
    newest: Option<(u64, Vec<String>)>,
}

/// What a restore from a whole cut must have.
pub(crate) struct Owed {
    /// Each partition's, below this offset.
    pub records: BTreeMap<PartitionId, Offset>,
    /// By their numbers.
    pub transactions: BTreeSet<usize>,
}

impl Cuts {
    pub fn begin_turn(&mut self) {
        self.turn += 1;
    }

    pub fn on_map(&mut self, map: &Map) {
        if self.maps.last().is_none_or(|(_, index)| *index < map.index()) {
            self.maps.push((self.turn, map.index()));
        }
    }

    pub fn on_shard(&mut self, shard: u32, index: u64) {
        let steps = self.shards.entry(shard).or_default();
        if steps.last().is_none_or(|(_, last)| *last < index) {
            steps.push((self.turn, index));
        }
    }

    /// `furthest` is the most that any replica of its group had applied before.
    pub fn on_replica(&mut self, replica: &ReplicaState, furthest: Option<&ReplicaState>) {
        if let LogId::Partition(id) = replica.log
            && replica.content.1 != Digest::default()
            && furthest.is_none_or(|it| it.applied.index < replica.applied.index)
        {
            self.extents.entry(id).or_default().push((self.turn, replica.content.0));
        }
    }

    /// The first turn in which all of the cut had been committed. It must have been so all at once, if it has transactions.
    fn instant(&self, number: u64, catalogue: &Catalogue, map: &Map) -> Checked<Turn> {
        let heard = self.shards.iter().filter(|(shard, _)| !catalogue.silent_shards.contains(shard));
        let shards = heard.filter_map(|(shard, steps)| Some((steps, catalogue.shard_index(*shard)?)));
        let (mut from, mut until) = (0, Turn::MAX);
        for (steps, index) in shards.chain([(&self.maps, map.index())]) {
            from = from.max(steps.iter().find(|(_, its)| *its >= index).map_or(0, |(turn, _)| *turn));
            until =
                until.min(steps.iter().find(|(_, its)| *its > index).map_or(Turn::MAX, |(turn, _)| *turn));
        }
        let is_one_instant = from <= until || !map.knows_of_transactions(None);
        require!(
            Saved,
            is_one_instant,
            "cut {number} has a part from turn {from}, and one that had changed by {until}"
        );
        Ok(from)
    }

    fn extent_at(&self, id: PartitionId, turn: Turn) -> Option<Offset> {
        self.extents.get(&id)?.iter().rfind(|(its, _)| *its <= turn).map(|(_, offset)| *offset)
    }
}

impl Checker {
    /// Call this after each turn of a node, once its replicas have been seen.
    pub fn check_cuts(&mut self, store: &State) -> Checked {
        if std::mem::replace(&mut self.cuts.seen, store.version) == store.version
            || self.is_excused_from_cuts()
        {
            return Ok(());
        }
        self.transactions
            .committed()
            .for_each(|it| _ = self.cuts.committed.entry(it).or_insert(self.cuts.turn));
        if self.stored.newest_number() != self.cuts.newest.as_ref().map(|(number, _)| *number)
            && let Ok(Some((number, catalogue))) = at_once(Catalogue::newest(&Snapshot(&store.objects)))
        {
            let names = catalogue.manifest.objects().map(|id| Name::Tail(id).to_string());
            self.cuts.newest = Some((number, names.collect()));
            // Another cluster, or a clone of this one, may have taken the store.
            let map = catalogue.map().expect("it is intact");
            if self.lineage.map.follows(&map) {
                self.check_cut(number, (&catalogue, map), &store.objects)?;
            }
        }
        let Some((number, names)) = &self.cuts.newest else { return Ok(()) };
        let missing = names.iter().find(|name| !store.objects.contains_key(*name));
        require!(Saved, missing.is_none(), "cut {number} names {missing:?}, which is not in the store");
        let doubled = names.iter().find(|name| store.writes.get(*name).is_some_and(|writes| *writes > 1));
        require!(Saved, doubled.is_none(), "cut {number} names {doubled:?}, which has been written twice");
        Ok(())
    }

    /// One may have landed since any node's turn.
    pub fn check_last_cut(&mut self, objects: &Objects) -> Checked {
        let Ok(Some((number, cut))) = at_once(Catalogue::newest(&Snapshot(objects))) else { return Ok(()) };
        let is_new = self.cuts.newest.as_ref().is_some_and(|(checked, _)| *checked < number);
        match cut
            .map()
            .ok()
            .filter(|map| is_new && !self.is_excused_from_cuts() && self.lineage.map.follows(map))
        {
            Some(map) => self.check_cut(number, (&cut, map), objects),
            None => Ok(()),
        }
    }

    fn is_excused_from_cuts(&self) -> bool {
        self.stored.is_excused || self.stored.awaits_claim || self.is_rival
    }

    fn check_cut(&mut self, number: u64, (catalogue, map): (&Catalogue, Map), objects: &Objects) -> Checked {
        let manifest = &catalogue.manifest;
        let mut pieces =
            at_once(manifest.pieces(&Snapshot(objects), |_| true)).expect("a snapshot never fails");
        let mut logs = BTreeMap::new();
        for (id, end) in manifest.ends() {
            let entries = read_log((number, id), pieces.remove(&id).unwrap_or_default(), objects)?;
            self.check_log((number, id), &entries, end)?;
            logs.insert(id, entries);
        }
        // One that has shipped nothing makes no claim, and a fork has no one instant.
        if !manifest.is_flushed || self.allows_forks {
            return Ok(());
        }
        marks::reached(if catalogue.is_whole() {
            "sim: a whole cut was checked"
        } else {
            "sim: a ragged cut was checked"
        });
        let (instant, bounds) = (self.cuts.instant(number, catalogue, &map)?, CutBounds::of(catalogue, &map));
        if catalogue.is_whole() {
            let records = self
                .cuts
                .extents
                .keys()
                .filter_map(|id| Some((*id, self.cuts.extent_at(*id, instant)?)))
                .collect();
            let transactions =
                self.cuts.committed.iter().filter(|(_, turn)| **turn < instant).map(|(it, _)| *it).collect();
            self.cuts.owed.insert(catalogue.written_at, Owed { records, transactions });
        }
        for id in self.cuts.extents.keys().copied().filter(|id| !manifest.behind.contains(id)) {
            let due = match map.standing(id) {
                _ if map.object(id).is_some() || map.is_archived(id) || map.generation(id).is_some() => None,
                Standing::Sealed(it) => it.ending.map(|ending| ending.offset).filter(|end| *end > it.start),
                Standing::Gone | Standing::Paged => None,
                _ => self.cuts.extent_at(id, instant),
            };
            let entries = logs.get(&id).map_or(&[][..], Vec::as_slice);
            let (all, kept) =
                (end_offset(entries), entries.split(|it| bounds.excludes(id, it)).next().unwrap_or_default());
            require!(
                Saved,
                all >= due,
                "cut {number} has p{id} up to {all:?}, and it had got to {due:?} by then"
            );
            if kept.len() < entries.len() {
                marks::reached("sim: a cut's log went on past what the cut knew");
            }
            if catalogue.silent_shards.is_empty() {
                let end = end_offset(kept);
                require!(
                    Saved,
                    end >= due,
                    "a restore of cut {number} would end p{id} at {end:?}, before {due:?}"
                );
            }
            if matches!(map.standing(id), Standing::Open(_) | Standing::Reserved(..)) {
                check_markers((number, id), kept, catalogue, &map)?;
            }
        }
        Ok(())
    }

    fn check_log(&self, (number, id): (u64, PartitionId), entries: &[Entry], end: Ending) -> Checked {
        let last = entries.last().map(|it| LogPosition { term: it.term, index: it.index });
        let blocks = entries.iter().filter(|it| !it.block.is_empty());
        let digest = blocks.fold(Digest::default(), |digest, it| digest.then(&it.block));
        require!(
            Saved,
            (last, digest) == (Some(end.position), end.digest),
            "cut {number}'s pieces of p{id} do not lead to {end:?}"
        );
        if self.allows_forks {
            return Ok(());
        }
        let (log, content) = (LogId::Partition(id), (end.offset, end.digest));
        let is_committed =
            self.agreement.furthest(log).is_none_or(|it| it.applied.index >= end.position.index)
                && self.agreement.content_at(log, end.position).is_none_or(|it| it == content);
        // A forced seal commits what it keeps.
        require!(
            Saved,
            is_committed || self.lineage.was_forced(id),
            "cut {number} has p{id} up to {end:?}, which is not committed"
        );
        Ok(())
    }
}

fn read_log(
    (number, id): (u64, PartitionId),
    pieces: Vec<(TailId, Piece)>,
    objects: &Objects,
) -> Checked<Vec<Entry>> {
    let mut entries = Vec::<Entry>::new();
    for (tail, piece) in pieces {
        let more = match at_once(piece.read(&Snapshot(objects), tail)) {
            Ok(more) => more,
            Err(error) => broken!(Saved, "cut {number} needs {piece:?}, and {error}"),
        };
        for entry in more {
            match entries.get(entry.index as usize - 1) {
                Some(known) => {
                    require!(Saved, *known == entry, "cut {number} has two entries {} of p{id}", entry.index)
                }
                None => {
                    require!(
                        Saved,
                        entry.index == entries.len() as u64 + 1,
                        "cut {number} has a gap in p{id}"
                    );
                    entries.push(entry);
                }
            }
        }
    }
    Ok(entries)
}

fn end_offset(entries: &[Entry]) -> Option<Offset> {
    entries.iter().rev().find_map(|entry| Block::parse(&entry.block[..]).ok().map(|it| it.end_offset()))
}

/// It goes by the records, and so not by what the bounds go by.
fn check_markers(
    (number, id): (u64, PartitionId),
    kept: &[Entry],
    catalogue: &Catalogue,
    map: &Map,
) -> Checked {
    if map.stream_of(id).and_then(|it| map.stream(it)).is_none_or(|it| it.hash.slots().is_none()) {
        return Ok(());
    }
    let committed = catalogue.commits().transactions;
    for block in kept.iter().filter_map(|entry| Block::parse(&entry.block[..]).ok()) {
        let parts = block.records().expect("it is intact").into_iter().filter_map(|it| it.record.transaction);
        for marked in parts.filter(|it| it.outcome() == Some(Outcome::Committed)).map(|it| it.id()) {
            let is_known = committed.iter().any(|run| run.contains(marked));
            require!(
                Saved,
                is_known,
                "cut {number} keeps {marked:?}'s commit in p{id}, and its shards lack that"
            );
        }
    }
    Ok(())
}
