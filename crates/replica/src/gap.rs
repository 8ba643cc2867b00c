//! Sealed partitions that have been given up, as an open descendant sees them. Its tables still count their records.

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Digest, HashRange, KeyHash, PartitionId, RangeMap, codec};

use crate::Spec;
use crate::piece::Source;

/// Their hashes, each with the highest partition id that there was when it was given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Gap(Vec<(HashRange, u64)>);

impl Gap {
    /// A partition that was planned later has its table from one that had noted the gap.
    pub fn before(spec: &Spec, gaps: &RangeMap<u64>) -> Option<Self> {
        let runs = gaps.within(spec.range).filter(|(_, last)| spec.id.0 <= **last);
        Some(Self(runs.map(|(run, last)| (run, *last)).collect())).filter(|gap| !gap.0.is_empty())
    }

    pub fn contains(&self, hash: KeyHash) -> bool {
        self.0.iter().any(|(run, _)| run.contains(hash))
    }

    pub fn hashes(&self) -> impl Iterator<Item = HashRange> {
        self.0.iter().map(|(run, _)| *run)
    }

    /// What a state remembers it by. No parent has this id.
    pub fn source(&self) -> Source {
        Source(PartitionId(0), Digest::default().then(&codec::encode(self)).0 | 1)
    }
}
