//! A *block*: some of one partition's records, grouped by hash or slot, in frames that can be unpacked alone.
//!
//! ```text
//! header: offsets, times, a topic's batches, an index of the frames, the shapes of their rows, checksum | frame | frame | ...
//! ```
//!
//! A leader adds records to a [`Draft`], and a [`Packer`] makes the block's bytes once. Whoever only stores or forwards
//! them parses the [`Header`]. A reader picks frames from its index, and an [`Unpacker`] gives their records.
//! A [`Block`] does both for bytes that are all at hand, and also reads the *flat* blocks of older releases.
//! All of it is pure, so it can run on any thread, and in the simulator. docs/internals/block-format.md has the bytes.

mod batch;
mod block;
mod draft;
mod frame;
mod header;
mod opening;
mod pack;
mod parcel;
mod record;
mod remembered;
mod row_page;
mod sorting;
mod summary;
mod table;
mod unpack;

pub use batch::{Batch, BatchKind, Producer};
pub use block::{Block, Outline};
pub use draft::{Draft, Refusal};
pub use frame::{Codec, Frame};
pub use header::{Header, MARK, TimeSpan, is_packed};
pub use opening::{open_parcel, open_parcel_in};
pub use pack::{Packer, pack_records};
pub use parcel::{Share, Slicer};
pub use remembered::RememberedShapes;
pub use row_page::{Found, RowPage, RowPageWriter, RowTable};
pub use summary::{PlacedBy, Summary};
pub use tidelog_protocol::compression::Sampling;
pub use unpack::{Unpacker, VerbatimDecoder};

/// The most that one record, or one batch of a topic, takes when it is unpacked. Any Kafka batch of 4 MiB fits.
pub const MAX_BATCH_BYTES: usize = 12 << 20;
/// The most that a frame unpacks to.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// The most that a block unpacks to.
pub const MAX_BLOCK_BYTES: usize = 64 << 20;
/// The most records in a block, and the most batches.
pub const MAX_RECORDS: usize = 1 << 20;
