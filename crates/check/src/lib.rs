//! Checks what clients sent and got back against the promises. It sees nothing that a client could not.
//!
//! | | is checked by | for |
//! |---|---|---|
//! | P1 Saved, P2 Order | a [`History`] of every write | the simulator and the process tests |
//! | P3 Sealed | the [`Extent`] of each partition's records | those and the benchmark |
//! | S1 | [`check_lineage`] | the same |
//!
//! The benchmark sends more records than a history could hold, so it checks P1 and P2 from runs of sequence numbers.

mod extents;
mod history;
mod lineage;
mod order;
mod saved;
#[cfg(test)]
mod tests;
mod values;
mod violation;

pub use extents::{Extent, Extents};
pub use history::{Answer, History, Place, Reading, Van, Write, WriteId};
pub use lineage::check_lineage;
pub use values::{Values, numbers_of, padding, value_of};
pub use violation::{Checked, Promise, Violation};
