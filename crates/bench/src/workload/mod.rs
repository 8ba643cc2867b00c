//! Workload files: what to run, and what to expect of it. `docs/internals/benchmarking.md` describes each field.

mod event;
mod parse;

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fleet::Recording;

pub use event::{Action, Event, Target};

/// One benchmark.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub(crate) name: String,
    #[serde(default = "one")]
    /// All the keys, payloads, arrivals and choices of victims are drawn from this.
    pub seed: u64,
    #[serde(default)]
    pub(crate) cluster: Cluster,
    pub(crate) stream: Stream,
    pub(crate) fleet: Fleet,
    pub(crate) history: Option<History>,
    #[serde(rename = "phase")]
    pub(crate) phases: Vec<Phase>,
    /// How many times the phases are played. Parsing writes them out, and leaves none here.
    repeat: Option<u16>,
    #[serde(default)]
    pub(crate) readers: Vec<Readers>,
    #[serde(default, rename = "event")]
    pub(crate) events: Vec<Event>,
    #[serde(default)]
    pub(crate) expect: toml::Table,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub nodes: usize,
    pub zones: Option<usize>,
    /// `"file"` for a folder beside the nodes', or a URL, under which each run takes a prefix of its own.
    pub object_store: Option<String>,
    pub autoscale: Option<NodeScale>,
}

/// Nodes are started and stopped as the cluster asks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeScale {
    pub max: usize,
    pub node_rate: f64,
}

impl Default for Cluster {
    fn default() -> Self {
        Self { nodes: 3, zones: None, object_store: None, autoscale: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub partitions: u32,
    pub replicas: Option<u8>,
    pub autoscale: Option<Autoscale>,
    pub retention_mb: Option<u64>,
    pub roll_mb: Option<u64>,
    pub local_retention_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Autoscale {
    pub min: u32,
    pub max: u32,
    pub partition_rate: f64,
    /// In seconds. A workload's day is compressed, so by default it is the least that a stream allows.
    pub merge_delay: Option<f64>,
}

impl Autoscale {
    /// How many partitions `rate` calls for.
    pub fn ideal(&self, rate: f64) -> f64 {
        (rate / self.partition_rate).clamp(self.min.into(), self.max.into())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    pub keys: u32,
    pub producers: u32,
    pub clients: u32,
    #[serde(default)]
    pub values: Values,
    /// Random values have sizes, and only they.
    pub record_bytes: Option<Between<usize>>,
    /// Takes the place of those two.
    pub values_file: Option<PathBuf>,
    /// What that file has. Each process [reads](Fleet::read_values_file) it for itself.
    #[serde(skip)]
    pub recording: Option<Arc<Recording>>,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default = "one")]
    pub burst: u32,
    #[serde(default)]
    pub shared_keys: u32,
    #[serde(default)]
    pub key_seq: bool,
    #[serde(default)]
    pub linger_ms: u64,
    /// Each client's. By default they share what one machine can spare.
    pub buffer_bytes: Option<usize>,
    #[serde(default)]
    pub api: Api,
}

/// What a value has beside the checker's own fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Values {
    /// Bytes that do not compress.
    #[default]
    Random,
    /// A van's position and engine data, as JSON.
    Readings,
    /// The same, with the checker's fields in the JSON too, and the key as the van's name.
    Json,
}

/// Which of the client library's interfaces the records are given to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Api {
    /// `ProducerPool`, with one queue of outcomes for each client.
    #[default]
    Pool,
    /// `Producer::send`, with a future for each record.
    Producer,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct History {
    pub cycles: u32,
    pub peak: u32,
    pub records_per_cycle: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub seconds: f64,
    pub rate: Between<f64>,
    pub hot: Option<HotKeys>,
    pub hot_range: Option<HotRange>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotKeys {
    pub keys: u32,
    pub share: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HotRange {
    pub width: f64,
    pub share: f64,
}

/// Readers that between them read the whole stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Readers {
    pub name: String,
    pub members: u32,
    pub mode: Mode,
    #[serde(default)]
    pub from: Origin,
    #[serde(default)]
    pub start_at: f64,
    #[serde(default)]
    pub history: bool,
    #[serde(default)]
    pub eager: bool,
    pub slow: Option<SlowMembers>,
    pub restart_every: Option<f64>,
}

impl Readers {
    /// Whether they take their places before the load begins.
    pub fn start_early(&self) -> bool {
        self.start_at == 0.0 && !self.history
    }

    /// How many times over they read the stream.
    pub fn copies(&self) -> u32 {
        if self.mode == Mode::All { self.members } else { 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    Group,
    Ranges,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Origin {
    #[default]
    #[serde(alias = "earliest")]
    Start,
    #[serde(alias = "latest")]
    End,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowMembers {
    pub members: u32,
    pub rate: f64,
}

/// Two numbers, which may be written as one if they are the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "OneOrTwo<T>")]
pub struct Between<T: Copy>(pub T, pub T);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a number, or two as [first, second]")]
enum OneOrTwo<T> {
    One(T),
    Two(T, T),
}

impl<T: Copy> From<OneOrTwo<T>> for Between<T> {
    fn from(written: OneOrTwo<T>) -> Self {
        match written {
            OneOrTwo::One(both) => Self(both, both),
            OneOrTwo::Two(first, second) => Self(first, second),
        }
    }
}

fn one<T: From<u8>>() -> T {
    1.into()
}

impl Workload {
    /// The same workload with every rate multiplied.
    pub(crate) fn scaled(&self, factor: f64) -> Self {
        let mut scaled = self.clone();
        for Phase { rate, .. } in &mut scaled.phases {
            *rate = Between(rate.0 * factor, rate.1 * factor);
        }
        scaled.cluster.autoscale.iter_mut().for_each(|autoscale| autoscale.node_rate *= factor);
        scaled.stream.autoscale.iter_mut().for_each(|autoscale| autoscale.partition_rate *= factor);
        scaled.readers.iter_mut().flat_map(|readers| &mut readers.slow).for_each(|slow| slow.rate *= factor);
        scaled
    }

    /// The same workload, put off by a phase that ramps up to its first rate.
    pub(crate) fn after_warm_up(&self, seconds: f64) -> Self {
        let (mut later, first) = (self.clone(), &self.phases[0]);
        let rate = Between(first.rate.0 / 2.0, first.rate.0);
        later.phases.insert(0, Phase { name: "warm-up".into(), seconds, rate, ..first.clone() });
        later.events.iter_mut().for_each(|event| event.at += seconds);
        later.readers.iter_mut().filter(|it| !it.start_early()).for_each(|it| it.start_at += seconds);
        later
    }

    /// The most records a second that any phase offers.
    pub(crate) fn peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate.0.max(phase.rate.1)).fold(0.0, f64::max)
    }

    /// The records a second that are offered so many seconds into the phases.
    pub(crate) fn rate_at(&self, mut seconds: f64) -> f64 {
        for Phase { rate, seconds: length, .. } in &self.phases {
            if seconds <= *length {
                return rate.0 + (rate.1 - rate.0) * seconds / length;
            }
            seconds -= length;
        }
        0.0
    }

    /// How long the phases last.
    pub(crate) fn seconds(&self) -> f64 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }
}
