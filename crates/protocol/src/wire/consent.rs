//! The most that an operator lets a forced seal do. The cluster may have changed since they were shown what is at risk.

use serde::{Deserialize, Serialize};

use super::{Refusal, Risk};
use crate::{Address, Offset, PartitionId};

/// What an operator has agreed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// What is to be done.
    pub act: Act,
    /// The nodes that it may do without. It waits for every other replica.
    pub lost: Vec<Address>,
    /// The partitions that it may end. With `None`, also any that are in a reshard with the one that is named.
    pub partitions: Option<Vec<PartitionId>>,
}

/// What a forced seal does if it would leave a slot with more gaps than that keeps outcomes for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldCommits {
    /// It is refused.
    Keep,
    /// It goes ahead, and so may hide committed records before the oldest gap.
    Hide,
}

/// What forcing a partition comes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// An open partition ends with its best surviving log.
    Seal,
    /// A sealed one may lose all its records.
    GiveUpHistory,
    /// Its heirs go on without its keys' numbers.
    WaiveKeys,
    /// A sealed one keeps at least the records before this offset, and may lose the rest.
    KeepTo(Offset),
}

impl Act {
    /// Whether to agree to this is to agree to `other`.
    fn covers(self, other: Self) -> bool {
        match (self, other) {
            (Self::GiveUpHistory, Self::KeepTo(_)) => true,
            (Self::KeepTo(least), Self::KeepTo(kept)) => least <= kept,
            _ => self == other,
        }
    }
}

impl Consent {
    /// To just these risks.
    pub fn to(act: Act, risks: &[Risk]) -> Self {
        let lost = risks.iter().flat_map(|risk| &risk.lost).cloned().collect();
        Self { act, lost, partitions: Some(risks.iter().map(|risk| risk.partition).collect()) }
    }

    /// Refuses whatever goes beyond it, in forcing `id`.
    pub fn check(&self, id: PartitionId, act: Act, risks: &[Risk]) -> Result<(), Refusal> {
        let is_new = |risk: &Risk| self.partitions.as_ref().is_some_and(|it| !it.contains(&risk.partition));
        let mut lost = risks.iter().flat_map(|risk| risk.lost.iter().map(|node| (risk.partition, node)));
        Err(Refusal::Invalid(if act == Act::GiveUpHistory && self.act != act {
            format!("partition {id} is sealed already. To give up ALL its records, add --give-up-history")
        } else if let (Act::KeepTo(kept), false) = (act, self.act.covers(act)) {
            format!(
                "partition {id} is sealed already. To give up its records from offset {kept} on, give --keep-to {kept}"
            )
        } else if !self.act.covers(act) || risks.iter().any(is_new) {
            format!("what is at stake in partition {id} has changed: look at it again")
        } else if let Some((id, node)) = lost.find(|(_, node)| !self.lost.contains(node)) {
            format!(
                "partition {id} has a replica on {node}, which is down and was not named as lost: start it, or name it \
                 to `tidelog partition force-seal`"
            )
        } else {
            return Ok(());
        }))
    }
}
