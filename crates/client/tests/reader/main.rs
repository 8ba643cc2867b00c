//! Readers and group members against a model of a cluster, in simulated time.

mod cluster;
mod commits;
mod groups;
mod lineage;
mod scenarios;
mod slow_members;
mod storms;
mod world;
