//! The store's part in recovering from a disaster.
//!
//! | part | does |
//! |---|---|
//! | [`salvage`] | uploads what a stopped node holds |
//! | [`cuts`] | chooses the cut that a restore goes on from |
//! | [`replay`] | makes objects of that cut's logs, on each new node |
//! | [`lost_objects`] | lists the records that a restored map has and the store lacks |
//! | [`choice`] | notes what a restore did with the records after a gap |
//! | [`horizon`] | keeps the sweep from objects that a restored map does not know |
//! | [`keys`] | reads an ancestor's keys for an heir |
//! | [`undecided`] | lists the records whose transactions a restore aborts |
//! | [`successor`] | says what a restored cluster has of the old one's partitions |
//! | [`other_generations`] | rescues a compacted partition whose object a later round has replaced |

pub(crate) mod check;
pub(crate) mod choice;
pub(crate) mod cuts;
mod horizon;
mod keys;
mod lost_objects;
pub(crate) mod other_generations;
pub(crate) mod outcomes;
pub(crate) mod replay;
pub mod salvage;
mod successor;
mod undecided;

pub(crate) use horizon::Horizon;
pub use keys::Keys;
pub(crate) use keys::Turns;
pub(crate) use lost_objects::LostObjects;
pub use successor::{LastPartition, Successor};
pub use undecided::FindUndecided;
pub(crate) use undecided::Undecided;
