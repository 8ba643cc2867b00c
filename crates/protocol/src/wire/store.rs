//! Giving a cluster an object store, and restoring one from it.

use serde::{Deserialize, Serialize};

use super::{Bootstrap, Identity, Nonce};
use crate::{ClusterId, HashRange, Member, Numbered, Offset, Timestamp};

/// Asks a node whether a cluster could use an object store. Only nodes have the store's credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorePlan {
    /// The store.
    pub url: String,
    /// The cluster, which need not exist yet.
    pub bootstrap: Bootstrap,
    /// Whether to take the store for that cluster too. Any other can then delete nothing from it.
    pub claim: bool,
    /// What the operator has chosen, if the cluster is to be restored from that store.
    pub restore: Option<RestoreOptions>,
    /// The nodes that a restore spreads its first partitions over. The cluster's first voters need not be named.
    pub nodes: Vec<NewNode>,
    /// What the nodes have said of this try's shares. A restore from a cut that has logs is refused without all of them.
    pub shares: Vec<ReplayedShare>,
}

/// An empty node that is to be in a restored cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewNode {
    /// Its incarnation and address.
    pub member: Member,
    /// Its zone, which is empty if it was given none.
    pub zone: String,
}

impl From<&Identity> for NewNode {
    fn from(it: &Identity) -> Self {
        Self { member: it.member.clone(), zone: it.zone.clone() }
    }
}

/// One new node's part in making objects of a cut's logs, which a restore then finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutShare {
    /// The same in each call about one try.
    pub nonce: Nonce,
    /// The node's place among them.
    pub index: u32,
    /// How many nodes share the work.
    pub of: u32,
    /// The number of the catalogue that the first node has chosen. That one is given none.
    pub catalogue: Option<u64>,
}

/// How far a node has got with its [`CutShare`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutProgress {
    /// The number of the catalogue, once it has read that.
    pub catalogue: Option<u64>,
    /// All is in the store, or there was nothing to do.
    pub is_over: bool,
    /// In the first case, what shows that.
    pub replayed: Option<ReplayedShare>,
}

/// A node's receipt for a [`CutShare`], by which the node that claims the store can find it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayedShare {
    /// How many nodes shared the work.
    pub of: u32,
    /// The number in the name of its list.
    pub list: u64,
}

/// What an operator says of a restore. Neither choice can be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreOptions {
    /// Whether it takes the old cluster's place.
    pub purpose: RestoreAs,
    /// What becomes of the records that follow a gap.
    pub after_gaps: AfterGaps,
}

/// What a restore is for. Nothing in a store says that, since a copy of it has the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreAs {
    /// It takes the old cluster's place. That one's nodes close if they see this store, and its running clients come over.
    Real,
    /// It is for practice, from a copy of the store. It closes nobody and draws no running client, and takes no records until told to.
    Drill,
}

impl From<RestoreAs> for RestoreOptions {
    fn from(purpose: RestoreAs) -> Self {
        Self { purpose, after_gaps: AfterGaps::Refuse }
    }
}

/// What a restore found in the store.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
#[named_in_text]
pub struct Restored {
    /// The cluster that had it.
    pub cluster: ClusterId,
    /// The instant of the cut that it goes on from. Changes to streams, credentials and groups since then are lost.
    pub catalogued_at: Timestamp,
    /// How many nodes' folders had been salvaged.
    pub salvaged_nodes: usize,
    /// Where each stream's history breaks off.
    pub losses: Vec<Loss>,
    /// It has every record that was saved by that instant, and just the transactions that had committed by then.
    #[number(1)]
    pub is_whole_cut: bool,
}

/// A cluster that a restored one descends from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
#[named_in_text]
pub struct Forebear {
    /// Its name.
    pub cluster: ClusterId,
    /// An operator has said that the restored cluster takes its place, and is no drill.
    pub is_replaced: bool,
}

/// What a node says once the cluster `successor` has been restored in the place of its own.
pub fn closed_by(successor: ClusterId) -> String {
    format!(
        "this cluster is closed, since cluster {successor} has been restored in its place. Use that one, or see `tidelog init --reopen`"
    )
}

/// The end of some keys' history, which the store did not have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The stream's name.
    pub stream: String,
    /// The keys' hashes.
    pub range: HashRange,
    /// Any records that they had from this offset on may be lost.
    pub from: Offset,
    /// None of those was saved before about this time.
    pub since: Timestamp,
    /// A majority of the partition's folders was salvaged, and no more. So there are no such records, unless one of
    /// the folders is an old copy.
    pub has_majority: bool,
}

/// How far a node has got in reading every object back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectCheck {
    /// It has tried them all.
    pub is_over: bool,
    /// How many it has found whole.
    pub whole: u64,
    /// How many objects and pages the store has failed to give it.
    pub unread: u64,
    /// What cannot be read for those that are missing or damaged.
    pub losses: Vec<Loss>,
}

/// How archiving is going.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
#[named_in_text]
pub struct StoreStatus {
    /// The store.
    pub url: String,
    /// How many sealed partitions a restore would not include yet.
    pub unarchived: usize,
    /// The age of the oldest record that a restore would lack, or zero if there is none. Only the controller can tell.
    pub oldest_unarchived_record_seconds: Option<u64>,
    /// The age of the newest cut that is not ragged, or zero if nothing has been saved since. Only the controller can tell.
    #[number(1)]
    pub cut_age_ms: Option<u64>,
}

/// What a restore does with the records that follow a sealed partition which the store lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AfterGaps {
    /// It is refused if there are any.
    Refuse,
    /// Their keys have a gap.
    Keep,
    /// Their keys have a prefix.
    Drop,
}
