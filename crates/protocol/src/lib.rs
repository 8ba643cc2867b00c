//! The vocabulary that clients and nodes share: ids, hash ranges, records, lineage, checkpoints and
//! wire messages. Nothing here knows of sockets, files or clocks.

// The code that `Numbered` derives names this crate.
extern crate self as tidelog_protocol;

pub mod codec;
pub mod compression;
pub mod frame;
pub mod frame_buffer;
pub mod inbox;
pub mod marks;
pub mod net;
pub mod pipe;
pub mod thresholds;
pub mod timing;
pub mod wire;
pub mod work;

mod access;
mod block;
mod broker;
mod checkpoint;
mod cipher;
mod draft;
mod fast_map;
mod fingerprint;
mod hash;
mod headers;
mod headroom;
mod ids;
mod kinesis;
mod lineage;
mod numbering;
mod page;
mod prefetch;
mod range_map;
mod rate_limit;
mod record;
mod settings;
mod shapes;
mod sieve;
mod slots;
mod stream;
mod stream_changes;
mod time;
mod transaction;
mod value;
mod version;

pub use access::{
    AUDIT_STREAM, Credential, CredentialId, Grant, Hidden, Quota, QuotaChange, Right, RightSet, RightsChange,
    Succession, matches_pattern,
};
pub use block::{BlockWriter, FlatBlock};
pub use broker::{Broker, Brokers};
pub use checkpoint::{Anchor, Checkpoint, DamagedCheckpoint, RestoreMark, Trail};
pub use cipher::Cipher;
pub use draft::{Draft, OtherDraft};
pub use fast_map::{FastMap, FastSet, KeyedHasher};
pub use fingerprint::{Fingerprint, Fingerprints};
pub use hash::{BadHash, HashFunction, HashRange, KeyHash};
pub use headers::{
    Header, HeaderBuf, Headers, KEY_SEQ_AFTER_HEADER, KEY_SEQ_HEADER, KEY_SEQ_WAS_HEADER,
    UNTRUE_KEY_SEQ_HEADER,
};
pub use headroom::Headroom;
pub use ids::{
    Address, BootId, ClusterId, IntentId, LogId, Member, MemberId, NodeId, Offset, PartitionId, ProducerId,
    StreamId,
};
pub use kinesis::{KinesisChange, KinesisState};
pub use lineage::{Child, Decision, Digest, Ending, Holder, Intent, Located, LogPosition, Partition};
pub use numbering::{
    BadPredecessor, KEY_SEQ_WAIT_AFTER_A_LOSS, Numbering, Predecessor, READINGS_AFTER_A_LOSS,
};
pub use page::{Page, PageWriter, SavedOf, SavedRecord};
pub use prefetch::{prefetch, prefetch_all, prefetch_room, warm};
pub use range_map::RangeMap;
pub use rate_limit::RateLimit;
pub use record::{
    MAX_KEY_BYTES, MAX_NUMBERED_KEY_BYTES, MAX_VALUE_BYTES, RECEIPTS_PER_CALL, Record, RecordOf, Records,
    max_key_bytes,
};
pub use settings::MAX_PARTITIONS;
pub use shapes::Shapes;
pub use sieve::{HeaderDigest, KeyPlaces, Sieve};
pub use slots::{LastLoss, Partitioner, Slots};
pub use stream::{AddedSettings, Autoscale, Compaction, Retention, Stream, StreamSettings};
pub use stream_changes::{NameInMap, StreamChanges};
pub use tidelog_numbered::Numbered;
pub use tidelog_shapes::Shape;
pub use time::{Instant, Now, TimeOfDay, Timestamp};
pub use transaction::{Outcome, TransactionId, TransactionPart, TransactionRun};
pub use value::{AnyValue, MAX_PACKED_VALUE_BYTES, PackedRecord, PackedRecords, SavedPackedRecord, Value};
pub use version::{UnsupportedVersion, Version, Versions};

/// The only source of randomness in a state machine. Whoever runs the machine seeds it.
pub type Random = rand::rngs::SmallRng;
