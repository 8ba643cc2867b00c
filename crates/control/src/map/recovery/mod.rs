//! What the map does after a disaster: a lost majority, disks that went back in time, or a lost cluster.
//!
//! | part | keeps or decides |
//! |---|---|
//! | [`discontinuities`] | the one record of every loss and move, and what each means for each feature |
//! | [`force_seal`] | how a range goes on without its majority |
//! | [`tails`] | when the uncommitted end of a log may be kept |
//! | [`heirs`], [`ancestors`] | which partitions take over the tables of keys and slots, and from whom |
//! | [`history`] | which history a map belongs to, and the step that begins a new one |
//! | [`restore`], [`salvage`], [`forebears`] | a new cluster's first map, made from a store and from stopped nodes' folders |
//! | [`takeover`] | which of two copies of a cluster may use the store |
//!
//! The rest of the crate names only the types below, and calls the methods that these parts give the [`Map`](super::Map).

mod ancestors;
mod discontinuities;
mod force_seal;
mod forebears;
mod heirs;
mod history;
mod lost_objects;
mod restore;
mod salvage;
mod tails;
mod takeover;

pub use ancestors::{Ancestors, Testator};
pub(super) use discontinuities::{Discontinuities, Effects};
pub use discontinuities::{Discontinuity, Disruption, Fate, Feature, Place, StreamKind};
pub(super) use force_seal::{Forcing, KeptEndings, KeptTerms};
pub(super) use forebears::Drill;
pub(super) use heirs::Heirs;
pub use history::{Branch, Cause, History, Kinship, Point};
pub(super) use restore::RestoredFrom;
pub use restore::{Inheritance, JUMP, Source};
pub use salvage::{Folder, Salvaged};
pub use tails::leads_to;
pub(crate) use tails::meet_every_majority;
pub use takeover::Superseded;
pub(super) use takeover::Takeover;
