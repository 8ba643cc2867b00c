//! What a reader is asked for, and what it can say of itself.

use std::fmt;

use tidelog_protocol::{Address, Checkpoint, HashRange, PartitionId};

/// Where reading begins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// At the oldest records that retention has kept.
    #[default]
    Earliest,
    /// After every record that has been saved so far.
    Latest,
    /// After the records that this covers.
    Checkpoint(Checkpoint),
}

impl Start {
    /// Whether retention moves it on until the first record has been read. Nobody has been given the records that have gone.
    pub(crate) fn follows_floor(&self) -> bool {
        matches!(self, Self::Earliest | Self::Checkpoint(Checkpoint { is_of_a_time: true, .. }))
    }
}

/// What a reader reads.
#[derive(Clone, Debug)]
pub struct ReaderOptions {
    /// The keys to read, by their hashes. A checkpoint must be of this same range.
    pub range: HashRange,
    /// Where to begin.
    pub start: Start,
    /// Stop once everything that was saved before the reader opened has been handed out.
    pub until_end: bool,
    /// Let a finished parent's keys go on into a merged child while the other parent is still unread.
    /// Each key stays in order. It keeps one lost parent from holding up its neighbours, at the cost of
    /// fetching some records twice.
    pub eager: bool,
    /// Pass over records that expire before they are read, in place of failing with [`Error::Expired`](crate::Error::Expired).
    pub skips_expired: bool,
    /// Also hand out the [kept readings](tidelog_protocol::Numbering::is_kept), which are no part of the stream.
    pub shows_kept: bool,
    /// About the most that is held of records which have not been handed out.
    pub buffer_bytes: usize,
}

impl Default for ReaderOptions {
    fn default() -> Self {
        Self {
            range: HashRange::ALL,
            start: Start::Earliest,
            until_end: false,
            eager: false,
            skips_expired: false,
            shows_kept: false,
            buffer_bytes: 16 << 20,
        }
    }
}

/// Why a reader is not getting on. It keeps trying.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// A question to the cluster is unanswered. This is the last thing that went wrong.
    Cluster(String),
    /// No holder of a partition is serving it.
    Partition {
        /// The partition.
        partition: PartitionId,
        /// The hashes that are to be read from it.
        range: HashRange,
        /// The nodes that should have it.
        holders: Vec<Address>,
    },
}

impl fmt::Display for Waiting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster(trouble) => write!(f, "waiting for the cluster: {trouble}"),
            Self::Partition { partition, range, holders } => {
                let holders = holders.iter().map(Address::as_str).collect::<Vec<_>>().join(", ");
                write!(
                    f,
                    "waiting for partition {partition} (hashes {range}): none of {holders} is serving it"
                )
            }
        }
    }
}
