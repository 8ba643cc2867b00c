//! The files of a data folder.

use std::fmt;

use tidelog_protocol::PartitionId;

/// A file that storage keeps. Anything else in the folder is left alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileName {
    /// One of the two copies of the node's id and its list of write-ahead files.
    Manifest(u8),
    /// Part of the write-ahead log. The numbers say nothing of their order.
    Wal(u64),
    /// Part of the write-ahead log that is written only once, and then kept for the chunks that were left in it.
    /// These are numbered in order.
    Shared(u64),
    /// A log's snapshot.
    Snapshot(u64),
    /// The committed entries of an open partition.
    Segment(PartitionId),
    /// A sealed partition.
    Sealed(PartitionId),
    /// A sealed partition that is being copied from another node.
    Incoming(PartitionId),
    /// A partition's next generation that is being written or copied.
    Compacting(u64),
    /// One that is whole, with its checksum. It becomes the sealed file once the map names it.
    Compacted(PartitionId, u64),
    /// A file of records that may be another cluster's: only an operator can tell. It has what the file was, its number,
    /// and how many orphans had those before it.
    Orphan(Orphaned, u64, u32),
    /// Records that a forced seal or a restore may not keep, as lines that `tidelog produce` reads.
    SetAside(PartitionId),
    /// What is to take the place of that file, while it is being written.
    SettingAside(PartitionId),
    /// Records of a damaged file, of which it is not yet known whether the partition has kept them.
    Unchecked(PartitionId),
    /// What is to take the place of that one.
    UncheckedDraft(PartitionId),
    /// Such lines of the records that logs have lately dropped, and did not know to be committed. The first is the newer.
    Dropped(u8),
    /// Copies of chunks, sorted for narrow readers. It is only a cache.
    Sorted(u64),
    /// Holds room for a start on a full disk, and nothing else.
    Spare,
    /// Empty. It says that the object store may have a list of what the folder held.
    Salvaged,
    /// Empty. It says that a salvage has set aside records which are still in their logs.
    TailsOfSalvage,
}

/// What an orphan was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Orphaned {
    /// A sealed partition.
    Sealed,
    /// An open one's segment.
    Segment,
    /// A shared file.
    Shared,
    /// A write-ahead file that was taken for another node's.
    Wal,
}

impl FileName {
    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        match text {
            "spare" => return Some(Self::Spare),
            "salvaged" => return Some(Self::Salvaged),
            "tails-of-salvage" => return Some(Self::TailsOfSalvage),
            _ => {}
        }
        let (kind, number) = text.rsplit_once('-')?;
        if let Some(partition) = kind.strip_prefix("compacted-") {
            let name = Self::Compacted(PartitionId(partition.parse().ok()?), number.parse().ok()?);
            return (name.to_string() == text).then_some(name);
        }
        let (number, earlier) = number.split_once('.').unwrap_or((number, "0"));
        let (number, earlier): (u64, u32) = (number.parse().ok()?, earlier.parse().ok()?);
        let name = match kind {
            "manifest" => Self::Manifest(number.try_into().ok()?),
            "wal" => Self::Wal(number),
            "shared" => Self::Shared(number),
            "orphan-shared" => Self::Orphan(Orphaned::Shared, number, earlier),
            "orphan-segment" => Self::Orphan(Orphaned::Segment, number, earlier),
            "orphan-wal" => Self::Orphan(Orphaned::Wal, number, earlier),
            "compacting" => Self::Compacting(number),
            "sorted" => Self::Sorted(number),
            "snapshot" => Self::Snapshot(number),
            "segment" => Self::Segment(PartitionId(number)),
            "sealed" => Self::Sealed(PartitionId(number)),
            "incoming" => Self::Incoming(PartitionId(number)),
            "orphan" => Self::Orphan(Orphaned::Sealed, number, earlier),
            "set-aside" => Self::SetAside(PartitionId(number)),
            "setting-aside" => Self::SettingAside(PartitionId(number)),
            "unchecked" => Self::Unchecked(PartitionId(number)),
            "unchecked-draft" => Self::UncheckedDraft(PartitionId(number)),
            "dropped" => Self::Dropped(number.try_into().ok()?),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manifest(copy) => write!(f, "manifest-{copy}"),
            Self::Wal(number) => write!(f, "wal-{number}"),
            Self::Shared(number) => write!(f, "shared-{number}"),
            Self::Snapshot(number) => write!(f, "snapshot-{number}"),
            Self::Segment(partition) => write!(f, "segment-{partition}"),
            Self::Sealed(partition) => write!(f, "sealed-{partition}"),
            Self::Incoming(partition) => write!(f, "incoming-{partition}"),
            Self::Compacting(number) => write!(f, "compacting-{number}"),
            Self::Compacted(partition, checksum) => write!(f, "compacted-{partition}-{checksum}"),
            Self::Orphan(kind, number, 0) => match kind {
                Orphaned::Sealed => write!(f, "orphan-{number}"),
                Orphaned::Segment => write!(f, "orphan-segment-{number}"),
                Orphaned::Shared => write!(f, "orphan-shared-{number}"),
                Orphaned::Wal => write!(f, "orphan-wal-{number}"),
            },
            Self::Orphan(kind, number, earlier) => write!(f, "{}.{earlier}", Self::Orphan(*kind, *number, 0)),
            Self::SetAside(partition) => write!(f, "set-aside-{partition}"),
            Self::SettingAside(partition) => write!(f, "setting-aside-{partition}"),
            Self::Unchecked(partition) => write!(f, "unchecked-{partition}"),
            Self::UncheckedDraft(partition) => write!(f, "unchecked-draft-{partition}"),
            Self::Dropped(age) => write!(f, "dropped-{age}"),
            Self::Sorted(number) => write!(f, "sorted-{number}"),
            Self::Spare => write!(f, "spare"),
            Self::Salvaged => write!(f, "salvaged"),
            Self::TailsOfSalvage => write!(f, "tails-of-salvage"),
        }
    }
}
