//! What a store remembers apart from its logs: who it is, when it has run, its owner's notes, and which shared
//! files it needs.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{BootId, NodeId, PartitionId};

const MAX_BOOTS: usize = 256;

/// Proof that a node once made a write durable. A peer keeps it, and shows it when the node comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// The run in which it was made.
    pub boot: BootId,
    /// The number of the write.
    pub write: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Basics {
    pub node: NodeId,
    /// Oldest first.
    boots: Vec<Boot>,
    pub notes: BTreeMap<String, Bytes>,
    /// A sealed file is the same on all replicas, and so cannot hold its own.
    pub references: BTreeMap<PartitionId, References>,
}

/// What the stubs in one partition's file may refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct References {
    /// The numbers of the first and last shared files.
    pub first: u64,
    pub last: u64,
    /// There is no stub before this place in the file.
    pub from: u64,
    /// About the size of the chunks that the stubs stand for.
    pub bytes: u64,
}

impl References {
    pub fn and(self, other: Self) -> Self {
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        Self { first, last, from: self.from.min(other.from), bytes: self.bytes + other.bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Boot {
    pub id: BootId,
    /// The last write of earlier boots that this one found whole.
    pub found: u64,
    /// The write that recorded it.
    pub first_write: u64,
    pub saw_damage: bool,
}

impl Basics {
    pub fn new(node: NodeId, notes: BTreeMap<String, Bytes>) -> Self {
        Self { node, boots: Vec::new(), notes, references: BTreeMap::new() }
    }

    pub fn set_references(&mut self, partition: PartitionId, references: Option<References>) {
        match references {
            Some(references) => self.references.insert(partition, references),
            None => self.references.remove(&partition),
        };
    }

    pub fn boots(&self) -> impl Iterator<Item = BootId> {
        self.boots.iter().map(|boot| boot.id)
    }

    /// A boot that saw damage and then wrote nothing has had no chance to act on it.
    pub fn has_unheeded_damage(&self, durable: u64) -> bool {
        self.boots.last().is_some_and(|boot| boot.saw_damage && boot.first_write == durable)
    }

    pub fn add_boot(&mut self, boot: Boot) {
        if self.boots.len() == MAX_BOOTS {
            self.boots.remove(0);
        }
        self.boots.push(boot);
    }

    /// Whether the disk's history passes through `watermark`, given the last durable write of the current boot.
    pub fn has_written(&self, watermark: Watermark, durable: u64) -> bool {
        match self.boots.iter().position(|boot| boot.id == watermark.boot) {
            Some(at) => watermark.write <= self.boots.get(at + 1).map_or(durable, |next| next.found),
            None => self.boots.len() == MAX_BOOTS && watermark.write <= self.boots[0].found,
        }
    }

    /// Whether two writes are of the same boot, or else of one that is not yet among these.
    pub fn is_one_run(&self, first: u64, last: u64) -> bool {
        self.boots.iter().rfind(|boot| boot.first_write <= last).is_some_and(|boot| boot.first_write <= first)
    }

    /// Whether a boot after `boot` has written anything but its own record.
    pub fn has_run_since(&self, boot: BootId, durable: u64) -> bool {
        let Some(at) = self.boots.iter().position(|it| it.id == boot) else { return false };
        let ends = self.boots.iter().skip(at + 2).map(|next| next.found).chain([durable]);
        self.boots[at + 1..].iter().zip(ends).any(|(later, end)| end > later.first_write)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.boots)
            + self.references.len() * size_of::<References>()
            + self.notes.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
    }
}
