//! A deterministic simulator: the real node, storage and client code, over a fake network and fake disks.
//!
//! A [`World`] holds the machines and checks every promise as time moves on. [`random`] draws a cluster,
//! a workload and a storm of faults from a seed. The scenarios in `tests/` drive a world by hand.
//!
//! One thread runs one world, and nothing in it reads a clock, so a seed replays exactly.

mod agenda;
mod check;
mod clients;
mod dice;
mod glimpse;
mod history;
mod host;
mod net;
pub mod random;
mod run;
pub mod trace;
mod world;

pub use check::{Checked, Promise, Violation};
pub use clients::Progress;
pub use dice::{ms, secs};
pub use glimpse::Glimpse;
pub use history::{Answer, Place, Reading, Van, WriteId};
pub use host::Host;
pub use net::{Catch, Letter, Trap, Weather};
pub use run::{Marks, Run, watched};
pub use world::{Damage, DiskSpeed, Producer, Restoration, Setup, World};
