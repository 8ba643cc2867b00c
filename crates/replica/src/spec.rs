//! What a node tells a replica: once, when it opens it, and afresh at every turn.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::wire::Writers;
use tidelog_protocol::{
    HashFunction, HashRange, Intent, IntentId, LastLoss, NodeId, Offset, PartitionId, RangeMap, StreamId,
    TimeOfDay,
};

/// What never changes about a partition.
#[derive(Clone, Debug)]
pub struct Spec {
    /// Its name.
    pub id: PartitionId,
    /// The cluster that it is in. Only the one that planned it writes to its log.
    pub cluster: tidelog_protocol::ClusterId,
    /// Its stream.
    pub stream: StreamId,
    /// The hashes that it takes.
    pub range: HashRange,
    /// How its stream places keys.
    pub hash: HashFunction,
    /// Its Raft group.
    pub replicas: Vec<NodeId>,
    /// Where it starts, if it is open from the first: a stream's first partitions are, and those that
    /// follow a forced seal. All others wait for their parents.
    pub opens_at: Option<Offset>,
    /// In a topic, the highest producer id whose rows were lost with some ancestor. Only a leader heeds it, so
    /// replicas need not agree on it.
    pub forgotten_producers: RangeMap<u64>,
    /// When writes last went on after records may have been lost. The same holds of this.
    pub last_loss: RangeMap<LastLoss>,
    /// Set if it must be [given](crate::Replica::adopt) its ancestors' tables. Only a leader heeds this too.
    pub heir: Option<Heir>,
}

/// A partition that follows a forced seal or a restore.
#[derive(Clone, Copy, Debug)]
pub struct Heir {
    /// Saved records may be missing before it, so no key waits for ever at its next gap.
    pub may_follow_a_loss: bool,
    /// It goes on without some ancestor's tables, so a transaction that its ledgers have open may have a marker there.
    pub has_passed_an_ancestor: bool,
    /// Its stream's epoch when it opened.
    pub epoch: u64,
}

impl Spec {
    /// The slots of a partition of its stream that takes `range`. There are none unless it is a topic.
    pub(crate) fn slots_within(&self, range: HashRange) -> Range<u32> {
        self.hash.slots().map_or(0..0, |slots| slots.within(range))
    }
}

/// How long a slot remembers an idle producer. It is what Kafka does.
pub(crate) const PRODUCER_LIFE: Duration = Duration::from_hours(24);

/// Settings that trade one cost against another.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The least that is applied between two snapshots. A restart replays up to twice this.
    pub snapshot_after_bytes: u64,
    /// How much of a key table is sent to a child at a time.
    pub piece_bytes: usize,
    /// How much of its key tables an idle node sends in a second, while no write waits for them. Nodes take in three times as much.
    pub piece_bytes_per_s: usize,
    /// A partition whose key table is this large refuses new keys. The table's places and its snapshot's size are
    /// 32 bits wide, and must also hold a merge of two such tables and the keys that were in flight.
    pub max_key_table_bytes: usize,
    /// A slot remembers an idle producer for this long, however soon its stream's keys expire.
    pub least_producer_life: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            snapshot_after_bytes: 4 << 20,
            piece_bytes: 512 << 10,
            piece_bytes_per_s: 64 << 20,
            max_key_table_bytes: 1 << 30,
            least_producer_life: PRODUCER_LIFE,
        }
    }
}

/// What the node knows about a partition just now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlook<'a> {
    /// The pending intent that it is a parent in.
    pub intent: Option<&'a Intent>,
    /// The intent that froze it, if that is over and yet the partition is open: it was aborted. The entries that
    /// are applied in this very turn may freeze it for another.
    pub void_freeze: Option<IntentId>,
    /// The map shows the partition as sealed, so nothing is left to drive.
    pub is_published: bool,
    /// How long its stream remembers the `key_seq` of a key that has no new records.
    pub key_expiry: Option<Duration>,
    /// Its stream's keys could expire once, whether or not they can now.
    pub had_key_expiry: bool,
    /// Its topic shows each record's `key_seq` as a header.
    pub has_key_seq_header: bool,
    /// Its stream's [wait](tidelog_protocol::StreamSettings::key_seq_wait) at a gap in a key's numbers.
    pub key_seq_wait: Option<Duration>,
    /// Where a forced seal or a restore may have lost records of its stream.
    pub lossy_hashes: Option<&'a RangeMap<bool>>,
    /// Where a sealed partition of its stream has been given up, the highest partition id that there was by then.
    pub gaps: Option<&'a RangeMap<u64>>,
    /// In a topic, the kinds of producer whose claims from the upgrade's read may have been lost here.
    pub forgotten_writers: Writers,
    /// It is of a topic that may be from before there were claims, and has never been read.
    pub is_unread: bool,
    /// It is an older release's and must roll, or its topic must be read. It takes nothing but the claims of the node that reads.
    pub awaits_migration: bool,
    /// A build that kept no receipts, or perhaps others than a retry now has, has planned it.
    pub predates_receipts: bool,
    /// Its topic's [starts](tidelog_protocol::Stream::slot_start).
    pub slot_starts: Option<&'a std::collections::BTreeMap<u32, u64>>,
    /// The index of the map that all this is from.
    pub map_index: u64,
    /// That of its stream's routes.
    pub epoch: u64,
    /// The cluster's time, if this node has heard it.
    pub time: Option<TimeOfDay>,
    /// One of its replicas has no memory for more keys, or its key table is full.
    pub refuses_new_keys: bool,
    /// By how many bytes its table of producers may grow, once the node has added them up.
    pub room_for_producers: Option<usize>,
    /// How many bytes its table of receipts may hold, once the node has shared them out.
    pub room_for_receipts: Option<usize>,
    /// How much the node's disk has room for. An entry may be larger, if there is any.
    pub room_bytes: usize,
    /// It may send one piece of its key table that could wait.
    pub has_pace: bool,
    /// It has lately kept records waiting.
    pub is_disk_busy: bool,
    /// So much of what the lightest callers have waiting needs no room.
    pub light_bytes: usize,
    /// A batch that waits longer in a backlog earns its caller less [credit](tidelog_protocol::wire::Credit) than it used.
    pub target_wait: Duration,
}
