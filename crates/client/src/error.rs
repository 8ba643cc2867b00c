//! What can go wrong with a call. What becomes of one record is an outcome, not an error.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Address, HashRange, Offset, PartitionId};

use crate::Reason;

/// Why a call to the cluster failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The list of nodes is not one.
    #[error("`{0}` is not a list of nodes: give HOST:PORT, or several with commas between them")]
    BadAddress(String),
    /// The cluster said no, and would say so again.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No answer came in time, or before the client was shut out. A change that was asked for may or may not have been made.
    #[error("no answer from the cluster in {} s: {trouble}", waited.as_secs_f32())]
    TimedOut {
        /// How long was allowed.
        waited: Duration,
        /// The last thing that went wrong.
        trouble: String,
    },
    /// The answer does not go with the question.
    #[error("the node's answer makes no sense: check that it runs the same version as this client")]
    Protocol,
    /// Records that a flush waited for have failed.
    #[error("{} record(s) failed ({refused} refused, {unknown} in doubt): {reason}", refused + unknown)]
    NotSaved {
        /// How many are not stored, and never will be.
        refused: u64,
        /// How many may or may not be stored.
        unknown: u64,
        /// Why one of them failed.
        reason: Reason,
    },
    /// Retention has deleted records that the reader had yet to read.
    #[error(
        "the checkpoint has expired: retention has deleted offsets {}..{} of hashes {range}. \
         To go on without them, read from the start, or reset the group",
        missing.start, missing.end - 1
    )]
    Expired {
        /// The first hashes that were found to have a gap.
        range: HashRange,
        /// From the checkpoint's offset up to the first that is kept.
        missing: Range<Offset>,
    },
    /// Nodes have let a partition go, and the object store no longer has it as it was.
    #[error(
        "partition {partition} cannot be read: its object {object} is missing or damaged. \
         Put an earlier version of that back in the object store"
    )]
    BadObject {
        /// The partition. Everything before it has been delivered.
        partition: PartitionId,
        /// The object's name within the store.
        object: String,
    },
    /// Every holder's copy of the next records is missing or damaged, and they cannot repair each other's.
    #[error(
        "partition {partition} cannot be read any further: every copy is missing or damaged. \
         Start a node that has a whole one, or see what can be kept with `tidelog partition force-seal`"
    )]
    Damaged {
        /// The partition. Everything before the damage has been delivered.
        partition: PartitionId,
    },
    /// The topic has had Kafka's transactions, and since then a forced seal, a restore or another loss.
    #[error(
        "the topic cannot be read, since a loss may have left only a part of some of its transactions. \
         An operator lets readers go on with `tidelog stream accept-torn-transactions`"
    )]
    TornTransactions,
    /// The object store will not do for this cluster.
    #[error("{node} cannot use the object store {url}: {why}")]
    BadStore {
        /// The node that tried it.
        node: Address,
        /// The store.
        url: String,
        /// What is wrong with it.
        why: String,
    },
    /// The checkpoint is not a place in the stream of this name.
    #[error(
        "the checkpoint is not of stream `{0}`, but of another, or of one that had its name here or in another cluster"
    )]
    OtherStream(String),
    /// The checkpoint, or the group's commit, is further on than the stream has ever been here.
    #[error(
        "the checkpoint is at offset {next} for hashes {range}, but the stream ends at {end}, so it would skip all that \
         is saved until then. It is of another cluster, such as one that was restored from this one's store, \
         or this one has gone back to a backup. Choose a place of this cluster's"
    )]
    BeyondEnd {
        /// The first hashes that were found to be.
        range: HashRange,
        /// The checkpoint's offset.
        next: Offset,
        /// The stream's end, as its leader has confirmed it.
        end: Offset,
    },
    /// The reader's place is in another restore of this cluster's history, such as a drill.
    #[error(
        "the reader is at offset {next} for hashes {range}, which this cluster has jumped over. That is a place in another \
         restore, such as a drill, so it would skip whatever only this one has kept. \
         Start from a checkpoint that is older than that restore, or from a time"
    )]
    OtherRestore {
        /// The first hashes that were found to be.
        range: HashRange,
        /// The reader's offset.
        next: Offset,
    },
    /// The checkpoint names a restored cluster, and this one is not that or a descendant of it.
    #[error(
        "the reader's place was taken in another restore of this stream, such as a drill, so it would skip whatever only this \
         cluster has. Start from a checkpoint that is older than that restore, or from a time"
    )]
    TakenInAnotherRestore,
    /// The reader has passed a gap in another history of this cluster, and this one has records there.
    #[error(
        "the reader has passed a gap at offset {from} of hashes {range}, but this cluster has since gone on from a later backup, \
         which has records there. It would skip them. Start from a checkpoint that is older than the first backup's return, or \
         from a time"
    )]
    GapHasRecords {
        /// The first hashes that were found to have some.
        range: HashRange,
        /// Where the gap began.
        from: Offset,
    },
    /// The cluster has given the offsets that the reader has passed to other records.
    #[error(
        "the reader's place is of another history: below offset {below}, hashes {range} have other records than those that it \
         read. The cluster has gone back to a snapshot or a backup, and used offsets again, so the reader would skip records. \
         Start from a checkpoint or a time that is older than that snapshot"
    )]
    OtherHistory {
        /// The first hashes that were found to differ.
        range: HashRange,
        /// They differ somewhere below this offset.
        below: Offset,
    },
    /// There is no place yet for a start at that time.
    #[error(
        "that time has yet to come, so records that are saved before it could not be left out. Check its time zone, and this machine's clock"
    )]
    TimeToCome,
    /// A reader that was waiting for its end has left out records that a fast clock had dated beyond it.
    #[error(
        "a fast clock has dated records of partition {partition} beyond the end of this span, and they were left out. \
         Read the span again from its start, and not from this reader's checkpoint"
    )]
    Misdated {
        /// The first that has such records.
        partition: tidelog_protocol::PartitionId,
    },
    /// The checkpoint speaks for other hashes than are to be read.
    #[error(
        "the checkpoint is of hashes {checkpoint}, not {asked}: resume with the range that it was taken with"
    )]
    OtherRange {
        /// The checkpoint's range.
        checkpoint: HashRange,
        /// The reader's range.
        asked: HashRange,
    },
    /// The stream has been deleted while it was being read.
    #[error("stream `{0}` has been deleted")]
    StreamDeleted(String),
    /// There is no such group, and a member would have to guess whether it is a new one or one that was lost.
    #[error(
        "there is no group `{group}`, but this cluster has gone on from a restore or a backup, which may have lost it. \
         To begin it here could skip records. Say where it begins with `tidelog group reset {stream} {group} --from ...`, \
         which makes it: `latest` if it is new, or else a time before the loss"
    )]
    GroupMayBeLost {
        /// The stream's name.
        stream: String,
        /// The group's.
        group: String,
    },
    /// The group took this member for dead, and refused its commit.
    #[error(
        "the group has replaced this member, so the records since its last commit will be delivered again"
    )]
    Expelled,
    /// The member was asked to commit after it was asked to leave.
    #[error("the member has left its group: commit before leaving")]
    Left,
}
