//! How the map was encoded before there were numbered fields. These types never change, and are only read.
//!
//! After the positional fields comes one section for each of the cluster versions 3, 4 and 5 that the map had reached.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tidelog_protocol::codec::numbered::{self, next};
use tidelog_protocol::codec::stored::Unmarked;
use tidelog_protocol::wire::Writers;
use tidelog_protocol::{
    Address, HashRange, LastLoss, NodeId, PartitionId, RangeMap, StreamId, Timestamp, TransactionId, Version,
};

use super::{
    Ages, Attempt, Compactions, Deletion, Discontinuities, Effects, ForgottenNames, Generation, KeptEndings,
    KeptTerms, LastCopies, Map, OldTopic, RestoredFrom, Stamps, Takeover, UsedNames, Vacancies,
};
use crate::Lack;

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

/// With it came the facts about losses, which are now the effects of discontinuities.
#[derive(Default, Serialize, Deserialize)]
struct Heirs {
    first: PartitionId,
    first_with_tables: PartitionId,
    lossless: BTreeSet<PartitionId>,
    lossy: BTreeMap<StreamId, RangeMap<bool>>,
    last_loss: BTreeMap<StreamId, RangeMap<LastLoss>>,
    gaps: BTreeMap<StreamId, RangeMap<u64>>,
    waivers: BTreeMap<PartitionId, BTreeSet<(Lack, PartitionId)>>,
}

#[derive(Serialize, Deserialize)]
struct OldKeys {
    read: Option<(u64, Writers)>,
    lost_in: u64,
}

/// What follows those of version 4, once the cluster has had a transaction.
#[derive(Serialize, Deserialize)]
pub struct Transacted {
    topics: BTreeSet<StreamId>,
    torn: BTreeSet<StreamId>,
    last_heir: PartitionId,
}

/// The fields that had facts about losses.
#[derive(Default, Serialize)]
struct Losses {
    heirs: Heirs,
    old_topics: BTreeMap<StreamId, OldKeys>,
    transacted: Option<Transacted>,
    fence_after_tears: u64,
    /// When the cluster last went on after a loss, if its folders had been moved since.
    loss_before_moves: Option<Timestamp>,
}

impl Losses {
    /// Gives the map a list that is empty, and follows discontinuities with these effects.
    fn put_in(self, map: &mut Map) {
        let Self { heirs, old_topics, transacted, fence_after_tears, loss_before_moves } = self;
        let Heirs { first, first_with_tables, lossless, lossy, last_loss, gaps, waivers } = heirs;
        map.heirs = super::Heirs { first, first_with_tables, lossless, waivers };
        map.old_topics = old_topics.iter().map(|(id, it)| (*id, OldTopic { read: it.read })).collect();

        let mut effects = Effects::default();
        for (stream, losses) in &last_loss {
            let below = effects.compaction.markers_lost_below.entry(*stream).or_default();
            losses.iter().for_each(|(hashes, loss)| below.raise(hashes, loss.start));
        }
        effects.compaction.markers_lost_through = gaps.clone();
        effects.checkpoints.with_lossy_jumps = lossy.keys().copied().collect();
        (effects.producers.last_loss, effects.producers.cut_through) = (last_loss, gaps.clone());
        (effects.keys.undercounted, effects.keys.overcounted_through) = (lossy, gaps);
        effects.keys.claims_lost_in = old_topics.iter().map(|(id, it)| (*id, it.lost_in)).collect();
        let has_lost = !map.restored_from.is_empty() || map.has_chosen_since(0);
        effects.groups.lost_at = loss_before_moves.or(map.jumped_at().filter(|_| has_lost));
        effects.transactions.fence = fence_after_tears;
        if let Some(Transacted { topics, torn, last_heir }) = transacted {
            // One discontinuity stands for all that have torn a topic.
            effects.count = (!torn.is_empty()).into();
            effects.transactions.torn_by = torn.into_iter().map(|id| (id, 1)).collect();
            effects.transactions.last_heir = last_heir;
            map.transacted =
                Some(super::Transacted { accepted: topics.into_iter().map(|id| (id, 0)).collect() });
        }
        map.discontinuities = Discontinuities::after(effects);
    }

    /// The other way. It always names the time of the last loss, which an older build left out unless a move had followed.
    fn of(map: &Map) -> Self {
        let Effects { keys, producers, transactions, groups, .. } = map.effects();
        let super::Heirs { first, first_with_tables, lossless, waivers } = map.heirs.clone();
        let (lossy, gaps) = (keys.undercounted.clone(), keys.overcounted_through.clone());
        let last_loss = producers.last_loss.clone();
        let old_keys = |(id, it): (&StreamId, &OldTopic)| {
            (*id, OldKeys { read: it.read, lost_in: map.claims_lost_in(*id) })
        };
        Self {
            heirs: Heirs { first, first_with_tables, lossless, lossy, last_loss, gaps, waivers },
            old_topics: map.old_topics.iter().map(old_keys).collect(),
            transacted: map.transacted.as_ref().map(|it| Transacted {
                topics: it.accepted.keys().copied().collect(),
                torn: map.torn_topics().collect(),
                last_heir: transactions.last_heir,
            }),
            fence_after_tears: transactions.fence,
            loss_before_moves: groups.lost_at,
        }
    }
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
        let mut map = self.clone();
        for (id, lineage) in &mut map.streams {
            lineage.forgotten_producers = self.forgotten_producers(*id, HashRange::ALL);
        }
        Unmarked((
            map,
            Losses::of(self),
            (
                &self.stamps,
                &self.restored_from,
                &self.page_dates,
                &self.takeover,
                &self.ages,
                &self.deletions,
            ),
            (&self.kept_endings, &self.kept_terms),
            (&self.used_names, &self.given_up_objects, &self.compactions, &self.vacancies),
            (&self.last_copies, &self.forgotten_names, &self.revisions, &self.returns),
            (&self.last_older_partition, &self.forebears_addresses, &self.fetched_from, &self.late_commits),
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
        let mut losses = Losses::default();
        if map.version >= Version::SAFEGUARDS {
            Safeguards {
                stamps: map.stamps,
                restored_from: map.restored_from,
                page_dates: map.page_dates,
                takeover: map.takeover,
                ages: map.ages,
                deletions: map.deletions,
                heirs: losses.heirs,
                kept_endings: map.kept_endings,
                kept_terms: map.kept_terms,
                old_topics: losses.old_topics,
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
            losses.transacted = Some(next(&mut sections)?);
        }
        if map.version >= Version::FIFTH {
            Fifth {
                last_copies: map.last_copies,
                forgotten_names: map.forgotten_names,
                revisions: map.revisions,
                fence_after_tears: losses.fence_after_tears,
                loss_before_moves: losses.loss_before_moves,
                returns: map.returns,
                last_older_partition: map.last_older_partition,
                forebears_addresses: map.forebears_addresses,
                fetched_from: map.fetched_from,
                late_commits: map.late_commits,
            } = next(&mut sections)?;
        }
        losses.put_in(&mut map);
        Ok(map)
    }
}
