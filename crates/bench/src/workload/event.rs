//! What happens to the cluster and the fleet while the load runs.

use serde::{Deserialize, Serialize};

use super::one;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub at: f64,
    #[serde(rename = "do")]
    pub action: Action,
    #[serde(default)]
    pub target: Target,
    #[serde(rename = "for")]
    pub lasts: Option<f64>,
    #[serde(default = "one")]
    pub count: u32,
    #[serde(default)]
    pub over: f64,
    #[serde(default)]
    pub wait_healthy: bool,
    pub ms: Option<f64>,
    pub age: Option<f64>,
    pub nodes: Option<usize>,
    pub share: Option<f64>,
}

impl Event {
    /// When each occurrence is due, in seconds from the first phase's start.
    pub fn times(&self) -> impl Iterator<Item = f64> {
        (0..self.count).map(|n| self.at + self.over * f64::from(n) / f64::from(self.count))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Split,
    Merge,
    Kill,
    Pause,
    Stutter,
    Isolate,
    CutOneWay,
    Slow,
    FullDisk,
    SlowDisk,
    Wipe,
    OldDisk,
    Corrupt,
    Drain,
    AddNodes,
    Silence,
    RestartProducers,
}

impl Action {
    /// Whether it is done to partitions.
    pub fn is_reshard(self) -> bool {
        matches!(self, Self::Split | Self::Merge)
    }

    /// Whether it is done to producers.
    pub fn is_on_fleet(self) -> bool {
        matches!(self, Self::Silence | Self::RestartProducers)
    }

    /// Whether it is done to nodes that are chosen by a target.
    pub fn is_fault(self) -> bool {
        !self.is_reshard() && !self.is_on_fleet() && self != Self::AddNodes
    }

    /// Whether it is done to a node's traffic.
    pub fn is_on_network(self) -> bool {
        matches!(self, Self::Isolate | Self::CutOneWay | Self::Slow)
    }

    /// Whether a victim stops counting towards its groups' majorities.
    pub fn disables(self) -> bool {
        self.is_fault() && !matches!(self, Self::Stutter | Self::Slow | Self::SlowDisk | Self::Drain)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Target {
    #[default]
    Any,
    Busiest,
    Quietest,
    Leader,
    ReshardingLeader,
    Majority,
    SealedHolder,
    MetadataLeader,
    MetadataMajority,
    Zone,
    Last,
    All,
}

macro_rules! display_as_written {
    ($($name:ty),*) => {$(
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}

display_as_written!(Action, Target);
