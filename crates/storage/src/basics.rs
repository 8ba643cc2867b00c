//! What a store remembers apart from its logs: who it is, when it has run, and its owner's notes.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_protocol::{BootId, NodeId};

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
        Self { node, boots: Vec::new(), notes }
    }

    pub fn last_boot(&self) -> Option<&Boot> {
        self.boots.last()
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

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.boots)
            + self.notes.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>()
    }
}
