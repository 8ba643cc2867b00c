//! The real controller and map, in a closed loop with a model of the nodes and their traffic.
//!
//! The model has no Raft and no records, so a day of 1,000 nodes takes seconds. Run with `--nocapture`
//! to see the figures.

mod archiving;
mod autoscaling;
mod cluster;
mod compaction;
mod efforts;
mod memory;
mod migration;
mod repair;
mod requests;
mod retention;
mod sizing;
mod spreading;
mod traffic;
