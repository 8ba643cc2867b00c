//! The least that can be called a cluster: one stream, whose partitions commit at once and never fail.

use std::collections::BTreeMap;

use rand::Rng;
use tidelog_protocol::wire::{AckStatus, Batch, Decided, Refusal, Response, Routes, Skip};
use tidelog_protocol::{
    HashFunction, HashRange, KeyHash, Offset, PartitionId, ProducerId, Random, Record, Records, Stream,
    StreamId,
};

pub const STREAM: &str = "readings";

#[derive(Debug)]
pub struct Stored {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    pub key_seq: Option<u64>,
    pub hash: KeyHash,
    pub partition: PartitionId,
    pub offset: Offset,
}

struct Partition {
    range: HashRange,
    next_offset: Offset,
    decided: BTreeMap<ProducerId, u64>,
    unsaved: Vec<(ProducerId, u64)>,
    children: Vec<PartitionId>,
    expired: bool,
}

impl Partition {
    fn unsaved_of(&self, producer: ProducerId) -> Vec<std::ops::Range<u64>> {
        self.unsaved.iter().filter(|it| it.0 == producer).map(|(_, seq)| *seq..seq + 1).collect()
    }
}

pub struct Model {
    pub stream: Option<StreamId>,
    pub hash: HashFunction,
    pub log: Vec<Stored>,
    /// Its statuses name no partition to go to.
    pub withholds_routes: bool,
    /// A bounce names only the partition's heirs, as it does to a producer that has missed very many reshards.
    pub names_only_heirs: bool,
    partitions: BTreeMap<PartitionId, Partition>,
    /// The first and last `key_seq` of each key.
    spans: BTreeMap<Vec<u8>, (u64, u64)>,
    next_id: u64,
}

impl Model {
    pub fn new(partitions: u32) -> Self {
        let (hash, log, spans, withholds_routes) = Default::default();
        let mut model = Self {
            stream: None,
            hash,
            log,
            spans,
            partitions: BTreeMap::new(),
            withholds_routes,
            names_only_heirs: false,
            next_id: 1,
        };
        model.recreate(partitions);
        model
    }

    pub fn recreate(&mut self, partitions: u32) {
        self.stream = Some(StreamId(self.next_id));
        self.partitions.clear();
        self.log.clear();
        self.reshard(&[], HashRange::ALL.slices(partitions).collect());
    }

    /// The open partitions, in hash order.
    pub fn open(&self) -> Vec<(HashRange, PartitionId)> {
        let open = self.partitions.iter().filter(|(_, it)| it.children.is_empty());
        let mut open: Vec<_> = open.map(|(id, it)| (it.range, *id)).collect();
        open.sort();
        open
    }

    pub fn reshard(&mut self, parents: &[PartitionId], ranges: Vec<HashRange>) {
        let next_offset = parents.iter().map(|id| self.partitions[id].next_offset).max().unwrap_or(0);
        for range in ranges {
            let (id, (decided, unsaved, children, expired)) = (PartitionId(self.next_id), Default::default());
            self.next_id += 1;
            self.partitions.insert(id, Partition { range, next_offset, decided, unsaved, children, expired });
            parents.iter().for_each(|parent| self.partitions.get_mut(parent).unwrap().children.push(id));
        }
    }

    pub fn reshard_at_random(&mut self, random: &mut Random) {
        let open = self.open();
        let at = random.random_range(0..open.len());
        let (range, id) = open[at];
        match (random.random_range(0..3), open.get(at + 1)) {
            (0, Some(&(right, participant))) => {
                self.reshard(&[id, participant], vec![range.join(right).unwrap()])
            }
            (1, _) => self.reshard(&[id], vec![range]),
            _ => self.reshard(&[id], range.slices(2).collect()),
        }
    }

    pub fn expire(&mut self, id: PartitionId) {
        self.partitions.get_mut(&id).unwrap().expired = true;
    }

    pub fn resolve(&self, name: &str) -> Result<Response, Refusal> {
        let id = self.stream.filter(|_| name == STREAM).ok_or(Refusal::UnknownStream(name.into()))?;
        let (created_at, settings) = Default::default();
        Ok(Response::Resolve(
            Stream {
                id,
                name: name.into(),
                hash: self.hash,
                created_at,
                settings,
                had_key_expiry: false,
                kinesis: Default::default(),
            },
            self.routes(),
        ))
    }

    /// What an entry node with an up-to-date map may say instead of relaying.
    pub fn bounce(&self, batch: &Batch<'_>) -> Option<AckStatus> {
        let partition = self.partitions.get(&batch.partition)?;
        (batch.is_fresh() && !partition.children.is_empty()).then(|| {
            let mut routes = self.routes();
            if self.names_only_heirs {
                routes.partitions.retain(|(range, _)| range.overlaps(partition.range));
            }
            AckStatus::Bounced { first_seq: batch.first_seq, routes }
        })
    }

    /// With `well_informed`, a sealed partition knows every route. Without, only its own children.
    pub fn append(&mut self, batch: &Batch<'_>, well_informed: bool) -> AckStatus {
        if Some(batch.stream) != self.stream {
            return AckStatus::StreamDeleted;
        }
        let partition = &self.partitions[&batch.partition];
        let next_seq = partition.decided.get(&batch.producer).copied().unwrap_or(0);
        if partition.expired {
            AckStatus::Forgotten { routes: self.routes() }
        } else if !partition.children.is_empty() {
            let partitions = partition.children.iter().map(|id| (self.partitions[id].range, *id)).collect();
            let routes =
                if well_informed { self.routes() } else { Routes { epoch: batch.epoch, partitions } };
            AckStatus::Sealed {
                decided: Decided { next_seq, unsaved: partition.unsaved_of(batch.producer) },
                routes,
            }
        } else if batch.first_seq > batch.expected_seq(next_seq) {
            AckStatus::OutOfOrder { expected_seq: batch.expected_seq(next_seq) }
        } else {
            self.commit(batch, batch.expected_seq(next_seq))
        }
    }

    fn commit(&mut self, batch: &Batch<'_>, first_seq: u64) -> AckStatus {
        let id = batch.partition;
        let (first_offset, mut next_seq) = (self.partitions[&id].next_offset, first_seq);
        let earlier = self.partitions[&id].unsaved_of(batch.producer);
        let mut skipped = Vec::from_iter(earlier.iter().map(|it| (it.start, Skip::Unsaved { end: it.end })));
        let records = batch.packed_records().printed();
        for record in Records(&records).skip((first_seq - batch.first_seq) as usize) {
            skipped.extend(self.store(id, record.unwrap().0).err().map(|skip| (next_seq, skip)));
            if skipped.last().is_some_and(|(seq, skip)| *seq == next_seq && !skip.is_saved()) {
                self.partitions.get_mut(&id).unwrap().unsaved.push((batch.producer, next_seq));
            }
            next_seq += 1;
        }
        if next_seq > first_seq {
            self.partitions.get_mut(&id).unwrap().decided.insert(batch.producer, next_seq);
        }
        AckStatus::Committed { first_seq, next_seq, first_offset, skipped }
    }

    fn store(&mut self, id: PartitionId, record: Record<'_>) -> Result<(), Skip> {
        let Record { hash, key, value, key_seq, explicit_hash, filler, .. } = record;
        if filler {
            return Err(Skip::Filler);
        }
        let partition = self.partitions.get_mut(&id).unwrap();
        assert!(
            partition.range.contains(hash) && (explicit_hash || hash == self.hash.hash(key)),
            "misrouted"
        );
        match (key_seq, self.spans.get_mut(key)) {
            (None, _) => {}
            (Some(n), None) if record.numbering.predecessor(n).is_some() => return Err(Skip::NotFirst),
            (Some(n), None) => drop(self.spans.insert(key.into(), (n, n))),
            (Some(n), Some((_, last))) if n == *last + 1 => *last = n,
            (Some(n), Some((first, last))) if (*first..=*last).contains(&n) => {
                return Err(Skip::AlreadySaved);
            }
            (Some(_), Some((_, last))) => return Err(Skip::OutOfSequence { expected: *last + 1 }),
        }
        let offset = partition.next_offset;
        self.log.push(Stored { key: key.into(), value: value.into(), key_seq, hash, partition: id, offset });
        partition.next_offset += 1;
        Ok(())
    }

    fn routes(&self) -> Routes {
        Routes {
            epoch: self.next_id,
            partitions: if self.withholds_routes { Vec::new() } else { self.open() },
        }
    }
}
