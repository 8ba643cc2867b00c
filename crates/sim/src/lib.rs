//! A deterministic simulator: the real node, storage and client code, over a fake network and fake disks.
//!
//! A [`World`] holds the machines and checks every promise as time moves on. [`random`] draws a cluster,
//! a workload and a storm of faults from a seed. The scenarios in `tests/` drive a world by hand.
//!
//! One thread runs one world, and nothing in it reads a clock, so a seed replays exactly.

mod agenda;
mod apps;
mod check;
mod clients;
mod dice;
mod host;
mod net;
mod objects;
pub mod random;
mod replica_state;
mod run;
mod tasks;
pub mod trace;
mod world;

pub use apps::{DELIVERIES, Habits, INVOICES, KAFKA_GROUP, KafkaProtocol, Library, Program, READINGS};
pub use clients::{Application, Conduct, Progress, Sending, SlotAnswers, SlotErrand, Transacting};
pub use dice::{ms, secs};
pub use host::Host;
pub use net::{Catch, Closing, Conditions, Letter, Packets, Trap};
pub use objects::Service;
pub use replica_state::ReplicaState;
pub use run::{Marks, Run, watched};
pub use tidelog_check::{Checked, Place, Promise, Reading, Values, Van, Violation, WriteId, broken, require};
pub use world::{Damage, DiskSpeed, Printed, Producer, Restoration, SavedCluster, Setup, World};

/// What a producer said of a write.
pub type Answer = tidelog_check::Answer<tidelog_client::Reason>;
type History = tidelog_check::History<tidelog_client::Reason>;
type Write = tidelog_check::Write<tidelog_client::Reason>;
pub use check::compaction::Changelog;
