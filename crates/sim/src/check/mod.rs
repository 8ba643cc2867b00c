//! One checker for each promise. Each fails at the first moment that its promise is seen broken.
//!
//! What a client could check is left to [`tidelog_check`]. These add what only a simulator can see.
//!
//! | promise | module | rests on |
//! |---|---|---|
//! | P1 Saved | [`saved`], [`ages`], [`objects`], [`cuts`] | answers and deliveries, the true time, and the object store |
//! | P2 Order | [`History::check_order`] | answers and deliveries |
//! | P3 Sealed, S1 | [`sealed`], [`lineage`] | deliveries, listings, every node's replicas and map |
//! | P4 Majority | [`majority`], and the end of each run | answers, and which nodes were up |
//! | P5 Checkpoints | [`checkpoints`], [`groups`], [`output`] | deliveries, checkpoints, and what applications wrote |
//! | P6 Faults | [`agreement`], and all of the above | every node's replicas |
//! | P7 Resent readings | [`resent`], [`ages`] | the same as P1 |
//! | all of them, in a topic | [`topic`] | answers, fetches and searches |
//! | all of them, through the real gateways | [`apps`] | what their clients are told |

mod ages;
mod agreement;
pub(crate) mod apps;
mod checkpoints;
pub(crate) mod compaction;
mod cuts;
mod groups;
mod jumps;
mod lineage;
mod majority;
mod objects;
mod output;
mod resent;
mod saved;
mod sealed;
mod topic;
pub(crate) mod transactions;

use tidelog_control::Map;
use tidelog_protocol::wire::Restored;
use tidelog_protocol::{FastMap, Instant, LogId, NodeId, StreamId};

pub(crate) use self::checkpoints::Sink;
pub(crate) use self::cuts::Owed;
pub(crate) use self::lineage::{Fate, Lineage};
pub(crate) use self::topic::{BatchId, FAR_AHEAD, Reading, value_of};
use crate::objects::Objects;
use crate::{Checked, History, ReplicaState, Violation, WriteId};

/// Everything that has been observed, from above.
#[derive(Default)]
pub(crate) struct Checker {
    pub history: History,
    pub clocks: ages::Clocks,
    pub lineage: lineage::Lineage,
    pub uptime: majority::Uptime,
    pub agreement: agreement::Agreement,
    pub stored: objects::Stored,
    pub cuts: cuts::Cuts,
    /// In a restored cluster: the first write that is its own, and what the restore said.
    pub inherited: Option<(WriteId, Restored)>,
    /// The programs on the real gateways write to it themselves.
    pub apps: std::sync::Arc<std::sync::Mutex<apps::Observed>>,
    pub topic: topic::Topic,
    pub transactions: transactions::Transactions,
    /// A scenario has gone beyond the promises on purpose, to see what the nodes make of that.
    pub allows_forks: bool,
    /// Snapshots of every node have passed for a loss of power, so one partition has had two logs.
    pub reuses_offsets: bool,
    /// A scenario has damaged or taken every copy of some records, so their readers may fail.
    pub has_ruined_every_copy: bool,
    /// A node with little memory has had no room for more keys, of whichever streams.
    pub has_filled_key_tables: bool,
    /// The most that topics' key tables have held on such a node.
    pub topics_key_bytes: usize,
    /// How much longer the slowest disk's jobs take just now.
    pub worst_disk_handicap: std::time::Duration,
    /// How much longer the slowest node's frames take just now.
    pub worst_sending_handicap: std::time::Duration,
    /// Saved writes that are on no disk any more, since all have gone back in time.
    pub written_off: std::collections::BTreeSet<WriteId>,
    /// The writes before this one went to an older build, which acknowledged a resend without keeping it.
    pub first_write_to_this_build: Option<WriteId>,
    /// Its nodes began with a history that the checks have not seen, and only what they do to the store matters.
    pub is_rival: bool,
    seals: sealed::Seals,
    groups: FastMap<StreamId, groups::GroupRecord>,
}

impl Checker {
    /// Some node's map has changed.
    pub fn observe_map(&mut self, now: Instant, map: &Map, objects: &Objects) -> Checked {
        self.cuts.on_map(map);
        self.transactions.was_torn |= map.torn_topics().next().is_some();
        let checked = self.lineage.observe(now, map, &mut self.stored.pages(objects));
        let forced = &self.lineage.without_cause;
        crate::require!(
            Saved,
            forced.is_empty(),
            "{forced:?} are sealed by force, unasked and without cause"
        );
        checked.and_then(|()| self.check_ages_below_size()).or_else(|broken| self.unless_forked(broken))
    }

    /// One of a node's replicas has changed.
    pub fn on_replica(&mut self, node: NodeId, replica: &ReplicaState) -> Checked {
        if self.is_rival {
            return Ok(());
        }
        self.cuts.on_replica(replica, self.agreement.furthest(replica.log));
        self.agreement.observe(node, replica).or_else(|broken| self.unless_forked(broken))?;
        let LogId::Partition(id) = replica.log else { return Ok(()) };
        self.lineage.note_extent(self.clocks.now, id, replica);
        if self.reuses_offsets { Ok(()) } else { self.check_seals(id, replica) }
    }

    /// A node with little memory refuses new keys.
    pub fn on_full_key_tables(&mut self, node: &tidelog_node::Node) {
        let is_of_a_topic = |log| {
            let LogId::Partition(id) = log else { return false };
            let stream = self.lineage.stream_of(id).and_then(|it| node.map().stream(it));
            stream.is_some_and(|it| it.hash.slots().is_some())
        };
        let bytes =
            node.inspect().filter(|it| is_of_a_topic(it.group.id())).map(|it| it.key_table_bytes).sum();
        (self.has_filled_key_tables, self.topics_key_bytes) = (true, self.topics_key_bytes.max(bytes));
    }

    fn unless_forked(&self, broken: Violation) -> Checked {
        if !self.allows_forks {
            return Err(broken);
        }
        tracing::debug!("a fork excuses this: {broken}");
        Ok(())
    }

    /// The checks that need the whole history. They hold at any moment, but see most at the end.
    pub fn review(&self) -> Checked {
        self.check_outcomes()?;
        self.history.check_places(|id| {
            self.lineage.get(id).filter(|it| it.fate != Fate::Aborted).map(|it| &it.partition)
        })?;
        self.history.check_order(|id| self.lineage.stream_of(id))?;
        self.check_retention_was_due()?;
        self.check_key_seqs()
    }
}
