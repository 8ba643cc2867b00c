//! How the map was encoded before there were numbered fields. These types never change, and are only read.
//!
//! After the positional fields comes one section for each of the cluster versions 3, 4 and 5 that the map had reached.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tidelog_protocol::codec::numbered::{self, next};
use tidelog_protocol::codec::stored::Unmarked;
use tidelog_protocol::{Address, NodeId, PartitionId, StreamId, Timestamp, TransactionId, Version};

use super::{
    Ages, Attempt, Compactions, Deletion, ForgottenNames, Generation, Heirs, KeptEndings, KeptTerms,
    LastCopies, Map, OldKeys, RestoredFrom, Stamps, Takeover, Transacted, UsedNames, Vacancies,
};

/// No partition has this id. Among the objects that were given up, it says that the [`Later`] fields follow.
const HAS_LATER: PartitionId = PartitionId(0);
/// Nor has any this one, which says that [`Transacted`] follows those.
const HAS_TRANSACTED: PartitionId = PartitionId(u64::MAX);

/// The section of version 3.
#[derive(Deserialize)]
pub struct Safeguards {
    stamps: Stamps,
    restored_from: Vec<RestoredFrom>,
    page_dates: BTreeMap<Attempt, Timestamp>,
    takeover: Takeover,
    ages: Ages,
    deletions: BTreeMap<StreamId, Deletion>,
    heirs: Heirs,
    kept_endings: KeptEndings,
    kept_terms: KeptTerms,
    old_topics: BTreeMap<StreamId, OldKeys>,
}

/// The section of version 4.
#[derive(Deserialize)]
pub struct Additions {
    used_names: UsedNames,
    given_up_objects: BTreeSet<PartitionId>,
}

/// What the first builds of that version lacked.
#[derive(Deserialize)]
pub struct Later {
    compactions: Compactions,
    vacancies: Vacancies,
}

/// The section of version 5.
#[derive(Deserialize)]
pub struct Fifth {
    last_copies: LastCopies,
    forgotten_names: ForgottenNames,
    revisions: BTreeMap<StreamId, u64>,
    fence_after_tears: u64,
    loss_before_moves: Option<Timestamp>,
    returns: BTreeMap<NodeId, u64>,
    last_older_partition: PartitionId,
    forebears_addresses: BTreeSet<Address>,
    fetched_from: BTreeMap<PartitionId, (Vec<Attempt>, Generation)>,
    late_commits: Vec<TransactionId>,
}

impl Map {
    /// All that an older build's snapshot has. Replays of old entries agree on this much, whichever snapshot they begin with.
    pub fn as_older_builds_kept_it(&self) -> impl Serialize {
        Unmarked((
            self,
            (
                &self.stamps,
                &self.restored_from,
                &self.page_dates,
                &self.takeover,
                &self.ages,
                &self.deletions,
            ),
            (&self.heirs, &self.kept_endings, &self.kept_terms, &self.old_topics),
            (&self.used_names, &self.given_up_objects, &self.compactions, &self.vacancies, &self.transacted),
            (
                &self.last_copies,
                &self.forgotten_names,
                &self.revisions,
                &self.fence_after_tears,
                &self.loss_before_moves,
            ),
            (
                &self.returns,
                &self.last_older_partition,
                &self.forebears_addresses,
                &self.fetched_from,
                &self.late_commits,
            ),
        ))
    }
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Map, D::Error> {
    deserializer.deserialize_tuple(6, Sections)
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Positional(#[serde(deserialize_with = "numbered::deserialize")] Map);

struct Sections;

impl<'de> Visitor<'de> for Sections {
    type Value = Map;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sections: A) -> Result<Map, A::Error> {
        let Positional(mut map) = next(&mut sections)?;
        if map.version >= Version::SAFEGUARDS {
            Safeguards {
                stamps: map.stamps,
                restored_from: map.restored_from,
                page_dates: map.page_dates,
                takeover: map.takeover,
                ages: map.ages,
                deletions: map.deletions,
                heirs: map.heirs,
                kept_endings: map.kept_endings,
                kept_terms: map.kept_terms,
                old_topics: map.old_topics,
            } = next(&mut sections)?;
        }
        if map.version >= Version::FOURTH {
            Additions { used_names: map.used_names, given_up_objects: map.given_up_objects } =
                next(&mut sections)?;
        }
        if map.given_up_objects.remove(&HAS_LATER) {
            Later { compactions: map.compactions, vacancies: map.vacancies } = next(&mut sections)?;
        }
        if map.given_up_objects.remove(&HAS_TRANSACTED) {
            map.transacted = Some(next::<Transacted, _>(&mut sections)?);
        }
        if map.version >= Version::FIFTH {
            Fifth {
                last_copies: map.last_copies,
                forgotten_names: map.forgotten_names,
                revisions: map.revisions,
                fence_after_tears: map.fence_after_tears,
                loss_before_moves: map.loss_before_moves,
                returns: map.returns,
                last_older_partition: map.last_older_partition,
                forebears_addresses: map.forebears_addresses,
                fetched_from: map.fetched_from,
                late_commits: map.late_commits,
            } = next(&mut sections)?;
        }
        map.list_former_facts();
        Ok(map)
    }
}

impl Map {
    fn list_former_facts(&mut self) {
        let mut effects = super::Effects::default();
        let Heirs { lossy, last_loss, gaps, .. } = self.heirs.clone();
        let starts = |losses: &tidelog_protocol::RangeMap<tidelog_protocol::LastLoss>| {
            let mut starts = tidelog_protocol::RangeMap::default();
            losses.iter().for_each(|(hashes, loss)| starts.raise(hashes, loss.start));
            starts
        };
        effects.checkpoints.with_lossy_jumps = lossy.keys().copied().collect();
        effects.compaction.markers_lost_below = last_loss.iter().map(|(id, it)| (*id, starts(it))).collect();
        effects.compaction.markers_lost_through = gaps.clone();
        (effects.keys.undercounted, effects.keys.overcounted_through, effects.producers.last_loss) =
            (lossy, gaps, last_loss);
        effects.keys.claims_lost_in = self.old_topics.iter().map(|(id, it)| (*id, it.lost_in)).collect();
        effects.producers.forgotten =
            self.lineages().map(|it| (it.stream.id, it.forgotten_producers.clone())).collect();
        (effects.groups.lost_at, effects.transactions.fence) =
            (self.time_of_last_loss(), self.fence_after_tears);
        if let Some(it) = &mut self.transacted {
            it.accepted = it.topics.iter().map(|id| (*id, 0)).collect();
            effects.transactions.torn_by = it.torn.iter().map(|id| (*id, 1)).collect();
            (effects.transactions.last_heir, effects.count) = (it.last_heir, (!it.torn.is_empty()).into());
        }
        self.discontinuities = super::Discontinuities::after(effects);
    }
}
