//! The chunks of the flat blocks that releases before cluster version 4 made, whose records are sorted across all their entries.
//!
//! Such files are read, repaired and copied. The only sorted chunks that are still made end a log that was open at the
//! migration, or have no records.

mod blanks;
mod chunk;
mod patchwork;
mod remnants;

pub use chunk::Index;
pub(crate) use chunk::Row;
#[cfg(test)]
pub use patchwork::Lent;
pub use patchwork::{Patchwork, Remaining, remaining_entries};
