//! The producer against a model of the cluster. The simulator runs it against the real one.

mod fillers;
mod model;
mod scenarios;
mod storms;
mod strangers;
mod throttled;
mod world;
