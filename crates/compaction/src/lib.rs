//! One node's part in compacting topics. The map decides what is compacted, in [rounds](tidelog_control::Round).
//!
//! | part | does |
//! |---|---|
//! | `pass` | goes through a round's records: first its sources, and then the files to write |
//! | `judge` | says which records stay, by the `latest` offset of each key and by the markers of `transactions` |
//! | `history` | has what the map says of those markers: where one may be lost, and which may go |
//! | `starts` | leaves a placeholder for a slot's first record in a file, if that goes |
//! | `worker` | feeds a pass, in jobs, and keeps and uploads its drafts |
//! | `copier` | copies the drafts that this node is to hold |
//! | `fetch` | gets either of those its bytes: from this node's disk, another's, or the object store |
//! | `tables` | fetches a whole key table in that way, for a rescue |
//!
//! Nothing here does I/O on the node's loop, or reads a clock. Nothing here changes a partition's file either: the node
//! installs a draft only once its map names it.

mod compactor;
mod copier;
mod fetch;
mod history;
mod judge;
mod latest;
mod message;
mod pass;
mod starts;
mod tables;
mod transactions;
mod worker;

pub use compactor::{Compactor, Options, ReadLedgers, Surroundings};
pub use judge::Ledgers;
pub use message::{Given, Message, Want};
