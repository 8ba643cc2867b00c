//! A sealed partition as an object in a store, where each read costs money and tens of milliseconds.
//!
//! Its records are sorted by hash over [long chunks](packed) and stored in [columns], so that a reader of one key makes few
//! requests. It has the producer table, the key table and the footer of a [sealed file](crate::segment), and a restored
//! cluster goes on from those. Raft's commands and the leader's blocks are left out, so it never becomes a file again.
//!
//! Nothing here makes a request. A [`Layout`] says which bytes to fetch, and decodes them.

mod columns;
mod export;
mod frame;
mod layout;
mod old;
mod packed;
mod rows;
mod summary;
#[cfg(test)]
mod tests;
mod ties;

pub use export::Export;
pub use layout::{Layout, Selection};
pub use old::OldForm;
pub use packed::{PackedIndex, pack, unpack};
pub use rows::Rows;
#[cfg(test)]
pub use {packed::TopicTable, summary::Summary};
