//! The truth about one stream: its partitions, their records, and how each node may remember them.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tidelog_protocol::wire::{End, LineagePage, Refusal, Routes, Succession};
use tidelog_protocol::{
    Checkpoint, Ending, HashRange, Holder, KeyHash, Located, Member, NodeId, Offset, Partition, PartitionId,
    Random, RangeMap, StreamId,
};

pub const STREAM: StreamId = StreamId(7);
pub const NODES: u64 = 5;

pub fn member(id: NodeId) -> Member {
    Member { id, address: format!("node:{}", id.0).as_str().into() }
}

pub struct Part {
    pub partition: Partition,
    /// The hash of each record, from the partition's start on.
    pub records: Vec<KeyHash>,
    pub deleted: bool,
    opened_in: u64,
    sealed_in: u64,
}

impl Part {
    /// A record's time is its offset.
    fn last_saved_at(&self) -> tidelog_protocol::Timestamp {
        tidelog_protocol::Timestamp(if self.records.is_empty() { 0 } else { self.next_offset() - 1 })
    }

    pub fn next_offset(&self) -> Offset {
        self.partition.start + self.records.len() as u64
    }

    /// How a map shows it that has heard of reshards up to `epoch`.
    fn located(&self, epoch: u64) -> Located {
        let mut partition = self.partition.clone();
        if self.sealed_in > epoch {
            (partition.ending, partition.children) = (None, Vec::new());
        }
        let holder = |id| Holder { id, address: member(id).address, zone: String::new() };
        Located { holders: partition.replicas.iter().copied().map(holder).collect(), partition }
    }
}

pub struct Lineage {
    pub parts: BTreeMap<PartitionId, Part>,
    /// The open partitions, in hash order.
    pub open: Vec<PartitionId>,
    /// The offsets of each key's records.
    pub history: BTreeMap<KeyHash, Vec<Offset>>,
    pub floor: RangeMap<Offset>,
    pub epoch: u64,
    pub page_partitions: usize,
    keys: Vec<KeyHash>,
    random: Random,
}

impl Lineage {
    pub fn new(seed: u64, partitions: u32, keys: u32) -> Self {
        let keys: Vec<_> = HashRange::ALL.slices(keys).map(HashRange::middle).collect();
        let history = keys.iter().map(|key| (*key, Vec::new())).collect();
        let (parts, open, floor) = Default::default();
        let random = Random::seed_from_u64(seed);
        let mut lineage = Self { parts, open, history, floor, epoch: 0, page_partitions: 256, keys, random };
        lineage.open = HashRange::ALL.slices(partitions).map(|range| lineage.add(range, &[], 0)).collect();
        lineage
    }

    /// Writes so many records, to keys drawn at random.
    pub fn write(&mut self, count: usize) {
        for _ in 0..count {
            let key = *self.keys.choose(&mut self.random).unwrap();
            let at = self.open.partition_point(|id| self.parts[id].partition.range.last() < key);
            let part = self.parts.get_mut(&self.open[at]).unwrap();
            self.history.get_mut(&key).unwrap().push(part.next_offset());
            part.records.push(key);
        }
    }

    /// Seals `parents` open partitions, the first being at `index`, and opens one or two `children`.
    pub fn reshard(&mut self, index: usize, parents: usize, children: u32) {
        self.epoch += 1;
        let parents: Vec<_> = self.open.drain(index..index + parents).collect();
        let ranges = parents.iter().map(|id| self.parts[id].partition.range);
        let whole = ranges.reduce(|left, right| left.join(right).unwrap()).unwrap();
        let start = parents.iter().map(|id| self.parts[id].next_offset()).max().unwrap();
        let children: Vec<_> = whole.slices(children).map(|range| self.add(range, &parents, start)).collect();
        for id in parents {
            let part = self.parts.get_mut(&id).unwrap();
            let ((position, digest, bytes), last_saved_at) = (Default::default(), part.last_saved_at());
            part.partition.ending = Some(Ending {
                offset: part.next_offset(),
                position,
                digest,
                bytes,
                last_saved_at,
                kept_tail: 0,
            });
            (part.partition.children, part.sealed_in) = (children.clone(), self.epoch);
        }
        self.open.splice(index..index, children);
    }

    /// Gives the only open partition a successor that starts at `start`, as after a loss.
    pub fn jump(&mut self, start: Offset) {
        self.reshard(0, 1, 1);
        self.parts.get_mut(&self.open[0]).unwrap().partition.start = start;
    }

    pub fn reshard_at_random(&mut self) {
        let index = self.random.random_range(0..self.open.len());
        match self.random.random_range(0..5) {
            0 | 1 if index + 1 < self.open.len() => self.reshard(index, 2, 1),
            2 | 3 if self.open.len() < 24 => self.reshard(index, 1, 2),
            _ => self.reshard(index, 1, 1),
        }
    }

    /// Has retention delete the oldest sealed partition.
    pub fn expire_oldest(&mut self) {
        let Some(part) = self.parts.values_mut().find(|part| !part.deleted) else { return };
        part.deleted = part.partition.ending.is_some();
        if part.deleted && !part.records.is_empty() {
            self.floor.raise(part.partition.range, part.next_offset());
        }
    }

    /// Gives some sealed partition to other holders altogether.
    pub fn move_a_file(&mut self) {
        let replicas = (1..=NODES).map(NodeId).choose_multiple(&mut self.random, 2);
        let sealed = self.parts.values_mut().filter(|part| part.partition.ending.is_some());
        sealed
            .choose(&mut self.random)
            .into_iter()
            .for_each(|part| part.partition.replicas = replicas.clone());
    }

    pub fn move_the_leaders(&mut self) {
        self.open.iter().for_each(|id| self.parts.get_mut(id).unwrap().partition.replicas.rotate_left(1));
    }

    pub fn routes(&self, epoch: u64) -> Routes {
        let open = self.parts.values().filter(|part| part.opened_in <= epoch && epoch < part.sealed_in);
        Routes { epoch, partitions: open.map(|part| (part.partition.range, part.partition.id)).collect() }
    }

    pub fn page(&self, from: &Checkpoint, after: PartitionId, epoch: u64) -> LineagePage {
        let parts = self.parts.range(PartitionId(after.0 + 1)..).map(|(_, part)| part);
        let mut unfinished = parts.filter(|part| {
            let Some(shared) = part.partition.range.intersection(from.range) else { return false };
            let is_unread = part.sealed_in > epoch || from.next.lowest(shared) < part.next_offset();
            part.opened_in <= epoch && !part.deleted && is_unread
        });
        let partitions =
            unfinished.by_ref().take(self.page_partitions).map(|part| part.located(epoch)).collect();
        LineagePage {
            missed_below: None,
            partitions,
            more: unfinished.next().is_some(),
            floor: self.floor.clone(),
        }
    }

    pub fn end(&self, id: PartitionId) -> Result<End, Refusal> {
        let part =
            Some(&self.parts[&id]).filter(|part| !part.deleted).ok_or(Refusal::NotFound("expired".into()))?;
        Ok(self.succession(part).map_or(End::Open(part.next_offset(), part.last_saved_at()), End::Sealed))
    }

    pub fn succession(&self, part: &Part) -> Option<Succession> {
        let children = part.partition.children.iter().map(|child| self.parts[child].located(self.epoch));
        Some(Succession {
            end: part.partition.ending?.offset,
            last_saved_at: part.last_saved_at(),
            children: children.collect(),
        })
    }

    fn add(&mut self, range: HashRange, parents: &[PartitionId], start: Offset) -> PartitionId {
        let (id, first) = (PartitionId(self.parts.len() as u64 + 1), self.random.random_range(0..NODES));
        let replicas = (first..first + 3).map(|node| NodeId(node % NODES + 1)).collect();
        let (parents, children) = (parents.to_vec(), Vec::new());
        let partition =
            Partition { id, stream: STREAM, range, parents, children, replicas, start, ending: None };
        let (opened_in, sealed_in) = (self.epoch, u64::MAX);
        self.parts.insert(id, Part { partition, records: Vec::new(), deleted: false, opened_in, sealed_in });
        id
    }
}
