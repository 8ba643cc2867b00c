//! What the cluster is, and what it should do next.
//!
//! The [`Map`] is the state of the metadata group: nodes, streams, lineage and intents. Every node keeps
//! a copy by applying the same committed [`Change`]s, and makes itself match it.
//!
//! The [`Controller`] runs on the metadata leader. It reads the map and the nodes' [`Report`]s, and gives
//! [`Order`]s. All that it knows beyond the map can be learnt again in one round of reports.
//!
//! Neither does I/O, reads a clock or sees a record.

mod change;
mod controller;
mod map;
mod policy;
mod report;
mod round;

pub use change::{
    Applied, Archival, Change, Cut, Edit, Expiry, ForcedSeal, NewStream, Plan, Registration, Replacement,
};
pub use controller::{Controller, Order, answer_from_map};
pub use map::{
    Ancestors, COORDINATOR_SHARDS, Map, NodeInfo, SlotSizes, Standing, StoredSize, Superseded, Testator,
};
pub use map::{
    Attempt, Folder, Inheritance, JUMP, MapPage, Object, Paged, Pages, Salvaged, Source, Unloaded, Upload,
};
pub use map::{Branch, Cause, History, Kinship, Point, leads_to};
pub use map::{Discontinuity, Disruption, Fate, Feature, Place, StreamKind};
pub use map::{Generation, Grounds, legacy};
pub use policy::Policy;
pub use report::{
    AT_ODDS_ON_THE_STORE, Capacity, Holding, Lack, MAX_LACKING, MAX_SAMPLE, NOTICEABLE_DELAY,
    OUTVOTED_ON_THE_STORE, PartitionReport, Remains, Report, STRAYS_FROM_THE_STORE, Survivor, Wait,
};
pub use round::{Draft, Filtered, Outcome, Round, RoundId, RoundProgress, RoundStep, Sealed, Target};
