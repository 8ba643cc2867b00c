//! A sealed partition as an object in a store, where each read costs money and tens of milliseconds.
//!
//! It has the format of a [sealed file](crate::segment), with far larger chunks, so that a reader of one key
//! makes few requests. It keeps the records, the producer table, and the key table, from which a restored cluster goes
//! on. Raft's commands are left out.
//!
//! Nothing here makes a request. A [`Layout`] says which bytes to fetch, and decodes them.

mod export;
mod layout;
mod ties;

pub use export::Export;
pub use layout::{Buckets, Layout};
