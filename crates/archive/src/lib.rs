//! Keeps a node's partition files whole: it copies those that the node should hold, repairs those that are
//! damaged, and looks for damage that no reader has met yet.
//!
//! All of it is pulled. A node asks a holder for one bounded part at a time, and the holder keeps no state.
//! Storage checks every byte before using it, so messages may be lost, doubled or late, and holders may be
//! damaged themselves. This crate only decides when to ask, and whom. It does no I/O and reads no clock.

mod archive;
mod dead_end;
mod lender;
mod message;
mod pace;
mod puller;
mod scrubber;
mod transfer;

pub use archive::{Archive, Options};
pub use dead_end::DeadEnd;
pub use message::Message;
