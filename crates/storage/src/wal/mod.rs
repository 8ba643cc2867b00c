//! The write-ahead log that all of a node's logs share.
//!
//! It is a series of numbered *writes*, each a batch of [`Op`]s with one sync. One write is in flight at a
//! time and the next takes whatever has gathered meanwhile, so a write that is on disk proves that all
//! earlier ones were synced.
//!
//! Nothing stays in it for long. Each log is *checkpointed* now and then, as one op that replaces all its
//! earlier ones, and each write names the oldest write that is still needed. Files older than that are
//! written over, or retired and kept for the sake of the entries in them.

mod dead_files;
mod directory;
mod files;
mod growth;
mod manifest;
mod op;
mod owners;
mod queue;
mod scan;
mod writer;

pub use directory::Directory;
pub use growth::Growth;
pub use manifest::{Manifest, WalFile};
pub use op::{Batch, Entries, Op};
pub use owners::OwnEntries;
pub use queue::{Hold, Pin, Queue, Subject};
pub use scan::Scan;
pub use writer::{Writer, Written};
