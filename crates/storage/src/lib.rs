//! A node's logs on disk.
//!
//! Every change goes first to one write-ahead log (`wal`), so that one sync covers all of a node's Raft
//! groups. A partition's committed entries make up the chunks of its segment file (`segment`). A busy node leaves them in
//! the write-ahead log's files, and writes only a stub for each chunk. Sealing adds a footer and renames the file.
//! `docs/internals/storage-format.md` has the bytes.
//!
//! The [`Store`] lives on the node's loop and hands out anything slow as a [`Job`]. It knows nothing of
//! Raft's roles, the network or the time.
//!
//! - What [`Store::durable`] has covered survives any crash.
//! - No byte is used before its checksum has matched.
//! - A file that cannot be read is not damaged: that is [`Fatal`], and nothing is concluded from it.
//! - A log that may have lost something that was durable comes back [demoted](Log::is_demoted).

mod basics;
mod cache;
mod content;
#[cfg(test)]
mod decoder_tests;
mod disk;
mod dump;
mod ends;
mod entry;
mod error;
#[cfg(test)]
mod golden;
mod lane;
mod lines;
mod location;
mod log;
mod object;
mod options;
mod passing_on;
mod piece;
mod query;
mod region;
mod run;
mod sectors;
mod segment;
mod shared_runs;
mod sorted_copies;
mod spool;
mod store;
mod stretches;
mod table;
mod wal;

pub use basics::Watermark;
pub use cache::Cache;
pub use content::Lost;
pub use disk::{
    Disk, DiskImage, FileName, MemoryDisk, Orphaned, RealDisk, Recalled, Space, Tally, patiently,
};
pub use dump::{Dumped, dump, dump_proven};
pub use ends::LogEnds;
pub use entry::{Entry, HardState, Snapshot};
pub use error::{Fatal, OpenError, Unavailable, WriteError};
pub use lane::Lane;
pub use lines::{line_of_a_commit, line_to_replay};
pub use log::{Absent, Log};
pub use object::{Export, Layout, OldForm, Selection};
pub use options::Options;
pub use passing_on::PassingOn;
pub use segment::{DraftFile, DraftWriter, Part, Progress, Repair, TableKind};
pub use spool::{Spool, Spools};
pub use store::disguise::disguise_copy;
pub use store::rescues::{Rescue, Rescued};
pub use store::undecided::{Author, Doubtful, Undecided};
pub use store::{
    Accepted, AcceptedByShards, COPIED_NOTE, Compared, Comparison, Counters, Depth, Done, Entries, Event,
    Glance, History, IntactStart, Job, Kept, Matches, NoEntries, Pending, Preview, Proof, Replayer, Scrubbed,
    Step, Store, Upkeep, Verdict,
};

/// The version of everything that this crate writes. No build reads another, so formats now change by cluster version.
const FORMAT_VERSION: u32 = 3;

/// A disk whose syncs take this long has nothing to spare, and elections and writes are waiting for it.
pub const SLOW_SYNC: std::time::Duration = std::time::Duration::from_millis(50);
