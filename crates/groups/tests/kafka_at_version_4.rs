//! The same tests by the rules of release 0.3, by which its entries are replayed.

#[path = "kafka.rs"]
mod at_version_4;
