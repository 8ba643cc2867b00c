//! What each node tells the controller. Reports may be lost, repeated or late.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{
    Address, BootId, Ending, KeyHash, LogId, LogPosition, Member, NodeId, Offset, PartitionId, Timestamp,
    Versions,
};

use crate::{Attempt, Object};

/// The [`Report::store_error`] of a voter that has led, and whose catalogues most of the others did not find.
pub const OUTVOTED_ON_THE_STORE: &str = "most voters do not find the catalogues that it wrote there, so either it or they see a \
    replica of the bucket. Nodes keep their files until you give them all the same endpoint";
/// That of a node which does not find the catalogues that most voters do.
pub const STRAYS_FROM_THE_STORE: &str = "it does not find the same catalogues there as the others, so either it or they see a \
    replica of the bucket. While voters disagree, nodes keep their files. Give every node the endpoint of the real one";
/// The same, while there is no majority.
pub const AT_ODDS_ON_THE_STORE: &str = "it does not find the same catalogues there as the metadata leader, and too few voters \
    have said which they find, so either may see a replica of the bucket. Give every node the endpoint of the real one";

/// The most partitions that [`Report::lacking`] lists.
pub const MAX_LACKING: usize = 2048;
/// A delay below this is not worth moving anything for.
pub const NOTICEABLE_DELAY: Duration = Duration::from_millis(20);
/// The most hashes that are of use in one [`PartitionReport::sample`].
pub const MAX_SAMPLE: usize = 32;

/// How a node is. It sends one every [`Map::report_interval`](crate::Map::report_interval), and soon
/// after it gains a leadership. Its first report is also how it joins, or registers a new boot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Who and where it is.
    pub member: Member,
    /// The nodes that may fail together with it.
    pub zone: String,
    /// Where Kafka clients can dial it, if it listens for them.
    pub kafka: Option<Address>,
    /// The cluster versions that its build speaks.
    pub versions: Versions,
    /// This run of its process.
    pub boot: BootId,
    /// Its wall clock. Retention goes by all the nodes' clocks, so one wrong clock deletes nothing.
    pub clock: Timestamp,
    /// The index of the map that the rest is measured against.
    pub map_index: u64,
    /// Whether its disk has no room.
    pub disk_full: bool,
    /// Whether it soon will have none.
    pub disk_filling: bool,
    /// Whether it is shutting down.
    pub stopping: bool,
    /// Whether it is short of processor time or disk bandwidth, and is having producers hold back.
    pub overloaded: bool,
    /// How long it has lately been kept waiting for the processor, one time in ten.
    pub lateness: Duration,
    /// The share of the time since its last report that its loop was working.
    pub busy_percent: u8,
    /// How long its last sync took, or the one under way if that is longer.
    pub sync_time: Duration,
    /// How many clients have it as their entry node.
    pub clients: u32,
    /// How many of those write.
    pub writers: u32,
    /// What it has sent across zones, and saved.
    pub bytes: tidelog_protocol::wire::ByteCounts,
    /// How much it can take.
    pub capacity: Capacity,
    /// The open partitions that it leads.
    pub led: Vec<PartitionReport>,
    /// Sealed files that it should hold and does not, or has damaged.
    pub lacking: Vec<PartitionId>,
    /// How many such files there are, listed or not.
    pub lacking_count: usize,
    /// Those of them that its disk has no room for.
    pub no_room_for: Vec<PartitionId>,
    /// Above zero while it has files that it has yet to check since it started.
    pub unchecked: usize,
    /// Its replicas that are demoted or catching up.
    pub recovering: Vec<LogId>,
    /// The voters that it cannot count on: those that it cannot reach, those whose disks it finds stalled, and where it
    /// leads, those that do not keep up. It names itself, with [`LogId::Map`], if its own disk has stalled.
    pub lagging: Vec<(LogId, NodeId)>,
    /// Peers that answer, but much too slowly.
    pub slow_peers: Vec<NodeId>,
    /// The other peers that it has timed.
    pub quick_peers: Vec<NodeId>,
    /// The least time in which a peer of its own zone has heard something, synced it and answered, since its last report.
    pub delay_in_zone: Option<Duration>,
    /// Peers that do not answer. The controller would find that out only seconds later, by their silence.
    pub lost_peers: Vec<NodeId>,
    /// How many log entries it has acknowledged after about each wait, since its last report.
    pub commit_waits: Vec<(Duration, u64)>,
    /// The actual voters of the metadata group and the coordinator shards, for those that it leads.
    pub groups_led: Vec<(LogId, Vec<NodeId>)>,
    /// Some of those shards' groups that every credential from before there were owners may use.
    pub shared_groups: Vec<String>,
    /// What it holds of each condemned partition that is not sealed yet.
    pub remains: Vec<Remains>,
    /// Its uploads that are over, each with its object if it worked, until the map has ended them.
    pub uploads: Vec<(Attempt, Option<Object>)>,
    /// How far it has got with its part in each round of compaction, once that is done.
    pub rounds: Vec<(crate::RoundId, crate::RoundProgress)>,
    /// Some of its files that the map has [unmeasured](crate::Map::unmeasured).
    pub sizes: Vec<(PartitionId, crate::StoredSize)>,
    /// Why it cannot use the object store.
    pub store_error: Option<String>,
    /// Some objects that the map names, and that it has found missing or damaged.
    pub bad_objects: Vec<String>,
    /// The partitions that those objects belong to. The controller may not have their pages of the map.
    pub unreadable: Vec<tidelog_protocol::Partition>,
    /// The heirs that it leads, and that have waited for a while. An older node has none, so they are sent after the rest.
    #[serde(skip)]
    pub waits: Vec<Wait>,
}

/// An heir takes no writes for want of an ancestor's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The heir.
    pub heir: PartitionId,
    /// The ancestor.
    pub ancestor: PartitionId,
    /// What the store lacks, if it has answered.
    pub lack: Option<Lack>,
}

/// Why the object store does not give an ancestor's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lack {
    /// Its object is missing or damaged.
    Object,
    /// A page of the map is.
    Page,
    /// Its object has no table that can be read, so the keys are being read from its records and its ancestors'.
    Table,
}

impl Report {
    /// Whether its disk has been at one sync for a long time.
    pub fn has_stalled_disk(&self) -> bool {
        self.lagging.contains(&(LogId::Map, self.member.id))
    }
}

/// What a node adds to the size of its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Capacity {
    /// The part of the cluster's records that it is meant for.
    pub records_per_s: f64,
    /// How much of its memory for keys is in use. At 1 it refuses new ones.
    pub key_table_share: f32,
    /// The room on its disk.
    pub free_bytes: u64,
    /// What is in use there, by anybody.
    pub used_bytes: u64,
}

/// All that one replica's log holds, committed or not. The replica has stopped for good, and both the log
/// and the order to stop are on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remains {
    /// The partition.
    pub partition: PartitionId,
    /// The offset at which it opened, unless it is a child that never did.
    pub start: Option<Offset>,
    /// Whether the log holds a seal.
    pub is_sealed: bool,
    /// How the partition ends if this log is taken for the whole of it.
    pub ending: Ending,
}

/// A condemned replica's [`Remains`], with what it takes to judge them. It is sent beside each report, from
/// [`Version::SAFEGUARDS`](tidelog_protocol::Version::SAFEGUARDS) on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survivor {
    /// All of its log.
    pub whole: Remains,
    /// The part that it knows to be committed.
    pub committed: Remains,
    /// How its parents ended, if they opened it.
    pub parents_endings: Vec<Ending>,
    /// Whether there is no sign that it has lost anything.
    pub is_sound: bool,
    /// The first entry of each term in its log.
    pub terms: Vec<LogPosition>,
    /// A longer part than the committed one that it had while it was sound, and its node knew of no later term.
    pub accepted: Option<Remains>,
    /// The last entry that it has had, and the last index that it knew to be committed, whatever damage has taken since.
    pub had: (LogPosition, u64),
}

/// What a node has of a sealed partition that an operator may give up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// No record that is known to be in it.
    Nothing,
    /// A log that has its records up to this ending, and the first entry of each term up to there.
    Start(Ending, Vec<LogPosition>),
    /// Its file. If that is damaged, it may yet be repaired.
    File,
    /// A log that it is about to make the file from, or something that it is about to be made a holder for.
    Coming,
    /// A draft with this ending and checksum, which it has made from another generation.
    Draft(Ending, u64),
}

impl Survivor {
    /// One that is known to be committed to its end.
    pub fn of_all(whole: Remains) -> Self {
        let (parents_endings, terms, accepted, had) = Default::default();
        Self { whole, committed: whole, parents_endings, is_sound: true, terms, accepted, had }
    }
}

impl Remains {
    /// Whether it has no entry, and does not even say that the partition opened.
    pub fn is_nothing(&self) -> bool {
        self.start.is_none() && self.ending.position.index == 0
    }

    /// The same log, cut where it reached `prefix`. Committed or not, an entry that opens it shows that its parents are sealed.
    #[must_use]
    pub fn cut_to(self, prefix: Self) -> Self {
        match (self.start, prefix.start) {
            (Some(start), None) => Self { start: Some(start), ending: Ending::empty_at(start), ..prefix },
            _ => prefix,
        }
    }
}

/// How an open partition is, by its leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionReport {
    /// The partition.
    pub partition: PartitionId,
    /// The leader's term.
    pub term: u64,
    /// One past its last record.
    pub next_offset: Offset,
    /// The size of all its blocks.
    pub total_bytes: u64,
    /// The records that it took during `interval`.
    pub records: u64,
    /// Their size.
    pub bytes: u64,
    /// The time since the last report, or since this node began to lead.
    pub interval: Duration,
    /// The hashes of some of those records, each as likely to be chosen as any other.
    pub sample: Vec<KeyHash>,
    /// How many sessions its producer table holds.
    pub producers: usize,
    /// Whether one of its replicas' nodes needs the memory that the table holds, or its records' dates are far ahead of its
    /// leader's clock. Either is mended by a roll, and neither stops its writes.
    pub crowds_a_node: bool,
    /// Whether its file is damaged, and no other replica can repair it.
    pub is_beyond_repair: bool,
    /// How full its key table is. At 1 it refuses new keys.
    pub key_table_fullness: f32,
    /// It has refused new keys in this interval, or has lately told producers to slow down. So its load may be more than it has saved.
    pub has_refused_keys: bool,
    /// It has stored Kafka's records with a `key_seq` header in this interval, and its topic does not heed that.
    pub has_ignored_key_seqs: bool,
}
