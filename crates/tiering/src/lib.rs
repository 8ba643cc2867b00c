//! History in an object store: putting it there, reading it there, and starting again from it.
//!
//! The map decides what is uploaded and when nodes let it go. This crate carries that out on one node:
//!
//! | part | does |
//! |---|---|
//! | `uploads` | writes the objects that the map asks this node for, and reads them back |
//! | `reads` | serves readers and producers from objects, through a bounded cache |
//! | `generations` | reads and writes objects for compaction |
//! | `drafts` | on the metadata leader, finds a round's new objects before they replace any |
//! | `pages` | fetches the pages of the map that questions need |
//! | `cataloguer` | on the metadata leader, writes the map to the store, and has `sweep` delete what it does not name |
//! | `cut` | takes the map and the coordinator shards at one instant, for the cataloguer |
//! | `shipping` | puts the entries of unarchived partitions in the store, as of that instant |
//! | `round` | adds a catalogue to the chain |
//! | `presence` | on that leader, looks for each object before it counts as archived, and rereads it before its files go |
//! | `sizes` | finds which of many objects are there, whatever order the store lists in |
//! | `rewrites` | puts back a lost object whose partition has one holder |
//! | `releases` | chooses which to reread next |
//! | `second_look` | has another node find them too |
//! | `strays` | finds the nodes that see another store than most |
//! | `claim` | checks a store for a new cluster, and makes a restored cluster's first map |
//! | `fence` | tells the old cluster's nodes of a real restore, and has every node look for that |
//! | `recovery` | serves restores and heirs, and has [`salvage`] upload what a stopped node holds |
//!
//! Nothing here does I/O or reads a clock. Work that takes requests is a [`Job`]: a future over a [`Bucket`].
//! The server runs it on a real store. The simulator runs the same one, and may fail, delay or drop it at any
//! request. `docs/object-store.md` says why the protocol is safe.

mod bad_objects;
mod bucket;
mod catalogue;
mod cataloguer;
mod claim;
mod cut;
mod drafts;
mod fence;
mod generations;
#[cfg(test)]
mod golden;
mod job;
mod name;
mod pages;
mod patient;
mod presence;
mod reads;
mod record;
mod recovery;
mod releases;
mod rewrites;
mod round;
mod second_look;
mod shipping;
mod sizes;
mod strays;
mod sweep;
mod tiering;
mod uploads;
mod wary;

pub use bucket::{Bucket, Cursor, Error, LISTING_LENGTH, Listed, Parts};
pub use catalogue::Catalogue;
pub use cataloguer::Periods;
pub use cut::{Confirmation, CutAnswer, CutId, CutOrder, CutRequest, Hold};
pub use fence::Fence;
pub use job::Work;
pub use name::Name;
pub use pages::{Lookup, Pinned, read_page, write_page};
pub use presence::unlisted;
pub use reads::{Ask, Stored};
pub use recovery::replay::{LogReplay, ReplayLog};
pub use recovery::{FindUndecided, Keys, LastPartition, Successor, salvage};
pub use second_look::Look;
pub use shipping::{Manifest, Mark, MarkId, Piece, Receipt, Run, Runs, Shipping, TailId};
pub use tiering::{Done, Event, Job, Options, Tiering};
pub use uploads::verify;
