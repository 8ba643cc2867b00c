//! The vocabulary that clients and nodes share: ids, hash ranges, records, lineage, checkpoints and
//! wire messages. Nothing here knows of sockets, files or clocks.

pub mod codec;
pub mod frame;
pub mod frame_buffer;
pub mod inbox;
pub mod marks;
pub mod net;
pub mod timing;
pub mod wire;

mod access;
mod block;
mod checkpoint;
mod hash;
mod ids;
mod lineage;
mod pace;
mod page;
mod range_map;
mod record;
mod stream;
mod time;

pub use access::{Credential, CredentialId, Grant, Hidden, Right};
pub use block::{Block, BlockWriter};
pub use checkpoint::{Checkpoint, DamagedCheckpoint};
pub use hash::{BadHash, HashFunction, HashRange, KeyHash};
pub use ids::{
    Address, BootId, ClusterId, IntentId, LogId, Member, MemberId, NodeId, Offset, PartitionId, ProducerId,
    StreamId,
};
pub use lineage::{Child, Decision, Digest, Ending, Intent, Located, LogPosition, Partition};
pub use pace::Pace;
pub use page::{Page, PageWriter, SavedRecord};
pub use range_map::RangeMap;
pub use record::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Record, Records};
pub use stream::{Autoscale, Retention, Stream, StreamSettings};
pub use time::{Instant, Now, TimeOfDay, Timestamp};

/// A hash map whose order depends only on what was done to it, so that simulations replay.
pub type FastMap<K, V> = rustc_hash::FxHashMap<K, V>;
/// The set that goes with [`FastMap`].
pub type FastSet<T> = rustc_hash::FxHashSet<T>;
/// The only source of randomness in a state machine. Whoever runs the machine seeds it.
pub type Random = rand::rngs::SmallRng;
