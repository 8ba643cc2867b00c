//! Reading: subscriptions to one partition, and the lineage that says which to read next.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::NodeFrame;
use crate::{
    Anchor, HashRange, Located, NodeId, Offset, Page, Partition, PartitionId, RangeMap, StreamId, Timestamp,
    codec, frame,
};

/// Chosen by the client, and not reused on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SubscriptionId(pub u64);

impl SubscriptionId {
    /// Where a remainder of the stream's id goes. Release 0.2 leaves those 16 bits empty, and makes nothing of them.
    const STREAM_SHIFT: u32 = 32;
    const STREAM_BITS: u64 = 0xffff << Self::STREAM_SHIFT;
    /// No earlier client counts so high.
    const WARNS_OF_REPEATS: u64 = 1 << 31;

    /// The same id, asking for [`Push::KeySeqsMayRepeat`].
    #[must_use]
    pub fn warning_of_repeats(self) -> Self {
        Self(self.0 | Self::WARNS_OF_REPEATS)
    }

    /// The same id, naming the stream that its client takes the partition to be of.
    #[must_use]
    pub fn naming(self, stream: StreamId) -> Self {
        // It is prime, since a cluster's stream ids lie a power of two apart.
        const MODULUS: u64 = 65_521;
        Self(self.0 & !Self::STREAM_BITS | (1 + stream.0 % MODULUS) << Self::STREAM_SHIFT)
    }

    /// Whether it names a stream that is not `stream`.
    pub fn names_another(self, stream: StreamId) -> bool {
        self.0 & Self::STREAM_BITS != 0 && self != self.naming(stream)
    }
}

/// Asks a node for the committed records of a partition that it holds, old ones and then new ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// Names it in what follows.
    pub id: SubscriptionId,
    /// What to read.
    pub partition: PartitionId,
    /// Which records are wanted.
    pub range: HashRange,
    /// The first offset wanted. It may lie before the partition's start or beyond its end.
    pub from: Offset,
    /// Pages are sent while their bytes have not used this up, so the last one may overdraw it.
    pub credit: u32,
    /// If it lies in the partition, no record is sent until the holder has compared it with its own log.
    pub anchor: Anchor,
    /// The records of the range that may be left out.
    pub sieve: Option<Box<crate::Sieve>>,
}

/// News of a subscription. Anything but records or a hint ends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Push {
    /// The next records. Each page begins where the last one ended.
    Page(Page),
    /// This node follows, and the one named would have new records sooner.
    Leader(NodeId),
    /// The partition is sealed, and all that was asked for has been sent.
    Finished(Succession),
    /// This node cannot serve the partition now. Try another holder, and look the partition up again
    /// if none can.
    Elsewhere,
    /// Nodes have let the partition go, and this object, which has it, is missing or damaged.
    BadObject(String),
    /// This holder's copy of the next records is missing or damaged, and no other holder that answers can repair it.
    Damaged,
    /// A hint: keys may have expired, and begun again, in any of the pages that follow. It is sent only to
    /// [those who ask](SubscriptionId::warning_of_repeats).
    KeySeqsMayRepeat,
    /// The log contradicts the subscription's anchor.
    OtherHistory,
    /// The next records, in a form that the reader makes a page of.
    Parcel(Parcel),
    /// A hint: this follower lags, is cut off from its leader, or is overloaded. It is repeated while that lasts.
    Behind,
    /// A loss may have torn the topic's transactions, and no operator has accepted that.
    Torn,
}

/// What stands for a [`Page`] while it crosses the network. The `tidelog-block` crate writes and opens its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Where the page begins.
    pub from: Offset,
    /// Where the following page begins.
    pub next: Offset,
    /// As [`Page::last_saved_at`].
    pub last_saved_at: Timestamp,
    /// The credit that it uses up. That is about its size with plain values, and bounds what it may unpack to.
    pub credit: u32,
    /// How many of the shapes that its subscription has been sent it relies on. The reader forgets the others.
    pub recalled_shapes: u8,
    /// What its bytes are.
    pub contents: Contents,
    /// The bytes.
    pub bytes: Bytes,
}

/// What a [`Parcel`] holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// Frames and slices of blocks.
    #[default]
    Parts,
    /// The same, compressed together.
    PackedParts,
    /// The page's own bytes, compressed.
    PackedPage,
    /// A table of shapes, and a page in which values may be rows.
    Rows,
    /// The same, compressed.
    PackedRows,
}

impl Parcel {
    /// A parcel that claims more is refused. A full page that ends with the largest record fits.
    pub const MAX_CREDIT: usize = 2 << 20;

    /// The other way round from [`write_with`](Self::write_with), if the frame in `body` pushes a parcel. Nothing is copied.
    pub fn in_frame(body: &[u8]) -> Option<(SubscriptionId, Self, &[u8])> {
        const PUSH: u32 = 3;
        const PARCEL: u32 = 8;
        let (PUSH, id, PARCEL, from, next, last_saved_at, credit, recalled_shapes, contents, bytes) =
            codec::decode(body).ok()?
        else {
            return None;
        };
        Some((
            id,
            Self { from, next, last_saved_at, credit, recalled_shapes, contents, bytes: Bytes::new() },
            bytes,
        ))
    }

    /// The frame that [`write_with`](Self::write_with) writes, in a buffer of just its size.
    pub fn frame_with(self, bytes: &[u8], id: SubscriptionId) -> Bytes {
        let rest = (NodeFrame::Push(id, Push::Parcel(self.clone())), bytes.len());
        let mut frame =
            Vec::with_capacity(frame::HEADER_BYTES + codec::encoded_bytes(&rest) - 1 + bytes.len());
        self.write_with(bytes, id, &mut frame);
        frame.into()
    }

    /// Appends the frame that pushes it to `out`, with `bytes` in place of its own, of which it must have none.
    pub fn write_with(self, bytes: &[u8], id: SubscriptionId, out: &mut Vec<u8>) {
        debug_assert!(self.bytes.is_empty());
        frame::write_with(out, |body| {
            codec::encode_into(&NodeFrame::Push(id, Push::Parcel(self)), body);
            // The last byte is the length of its own.
            body.pop();
            codec::put_varint(bytes.len() as u64, body);
            body.extend_from_slice(bytes);
        });
    }
}

/// How a sealed partition's hashes carry on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// One past its last record.
    pub end: Offset,
    /// When its last block was saved, or zero if it has none.
    pub last_saved_at: Timestamp,
    /// Its children.
    pub children: Vec<Located>,
}

/// Where a partition ends at this moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// It was open after the question was asked, and every record saved before that is below this offset.
    /// The time is that of its last block, or zero if it has none.
    Open(Offset, Timestamp),
    /// It is sealed, so the stream's end is further on.
    Sealed(Succession),
}

/// Part of a stream's lineage, from one node's map, which may be behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineagePage {
    /// In id order, so parents come before their children.
    pub partitions: Vec<Located>,
    /// Whether more follow the last.
    pub more: bool,
    /// Retention has deleted records below these offsets, and none at or above them.
    pub floor: RangeMap<Offset>,
    /// See [`missed_below`](Self::missed_below()). It is absent if it is the floor.
    pub missed_below: Option<RangeMap<Offset>>,
}

impl LineagePage {
    /// A place below these offsets has expired. From there to the floor, retention has deleted only kept readings, and partitions that
    /// compaction had emptied, so a reader goes on from the floor.
    pub fn missed_below(&self) -> &RangeMap<Offset> {
        self.missed_below.as_ref().unwrap_or(&self.floor)
    }

    /// A listing after this id has no partitions. Its floor is where a new reader begins, which is also past what `DeleteRecords` has deleted.
    pub const ONLY_THE_EARLIEST: PartitionId = PartitionId(u64::MAX - 1);
}

/// Some of a stream's sealed partitions, from one node's map, which may be behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// The stream that has the name.
    pub stream: StreamId,
    /// In the order of their seals, each with when it was opened and when it was sealed.
    pub sealed: Vec<(Partition, std::ops::Range<Timestamp>)>,
    /// Whether more follow the last.
    pub more: bool,
    /// The first in that order that the map has kept.
    pub oldest: Option<PartitionId>,
    /// How many were sealed before that one, and are listed only in the object store.
    pub paged: u64,
}
