//! A *bundle*: the writes that leave for one peer together, whichever partitions they are for.
//!
//! One partition's share of an interval is a record or two, which is too little to compress. And a gateway's batch has
//! about 50 bytes beside its key and value, most of them random. So a bundle has two columns. The *bodies* are the
//! records, without any hash that the receiver can work out. They are compressed together on their way to another zone.
//! The *heads* are all the rest, and spell out each [`Source`] only once. Rows stay as they are, and each shape comes once.
//!
//! ```text
//! heads:  for each partition's writes: their sender | partition | table | batch | batch | ... | 0
//! sender: 0 if it is the last one's, or 1 and the `Sender`
//! table:  0 if it is the last one's, or 1 more than its count of shapes, and each one's number | if it has any: the bytes saved
//!         a shape whose number is the next comes in the bodies
//! batch:  its source's number, from 1 | the source, if that is new | its producer XOR the source's first
//!         | tag | first_seq | flags and numbering | if flagged: unsettled | its count of records, or else of bytes
//! source: connection | producer: 16 bytes | 0 if stream and epoch are the last source's, or 1 and those
//! ```
//!
//! A bundle depends on no other, so links may lose any. The receiver gets exactly the batches that were put in.

mod bundler;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use serde::{Deserialize, Serialize, Serializer};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Caller, Writes};
use tidelog_protocol::{ProducerId, StreamId};
use tidelog_replica::{PartitionRequest, Task};

pub(super) use self::bundler::Bundler;
pub(crate) use self::reader::{Item, open};
use crate::message::PeerMessage;

// Flags, beside those of a batch's numbering.
const HAS_UNSETTLED: u8 = 16;
/// Each record's hash is left out, and is the XXH3 of its key.
const LACKS_HASHES: u8 = 32;
/// The count of such records is one, and is left out too.
const HAS_ONE_RECORD: u8 = 64;
const HAS_ROWS: u8 = 128;

/// It follows a [`PeerMessage::Bundle`] in an envelope, as a byte string.
#[derive(Debug, Serialize, Deserialize)]
struct Bundle<'a> {
    /// The size of the writes that were put in.
    writes_bytes: usize,
    is_compressed: bool,
    #[serde(serialize_with = "byte_string")]
    heads: &'a [u8],
    #[serde(serialize_with = "byte_string")]
    bodies: &'a [u8],
}

/// A request's caller and hops, or nothing for [direct](super::direct) writes.
type Sender = Option<(Caller, u8)>;

/// What the batches of one pool have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    conn: ConnId,
    /// One of the pool's [family](ProducerId::family).
    producer: ProducerId,
    stream: StreamId,
    epoch: u64,
}

fn writes_in(message: &PeerMessage) -> Option<(Sender, &Writes)> {
    match message {
        PeerMessage::DirectWrites(writes) => Some((None, writes)),
        PeerMessage::PartitionRequest(PartitionRequest { caller, hops, task: Task::Write(writes) }) => {
            Some((Some((*caller, *hops)), writes))
        }
        _ => None,
    }
}

fn message_of(sender: Sender, writes: Writes) -> PeerMessage {
    let Some((caller, hops)) = sender else { return PeerMessage::DirectWrites(writes) };
    PeerMessage::PartitionRequest(PartitionRequest { caller, hops, task: Task::Write(writes) })
}

fn byte_string<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
