//! A compacted partition whose holders all have other generations than the map names, since they or it have gone back in time,
//! or whose files are all damaged.
//!
//! Files of other generations are orphans by now. While an operator asks what is left of the partition, each holder makes a draft from what it has.
//! If it is released, each node that has found its object bad makes one from another generation's object.
//! A forced seal then makes one of the drafts the partition's next generation, and the other holders copy that.
//!
//! A later generation may have a transaction's records as plain ones, though it was open where the cluster went on after a loss.
//! So a rescue first reads the tables of the later partitions. Any from before the loss names all that can have been open there.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidelog_compaction::Compactor;
use tidelog_control::{Holding, Map, Standing};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Ending, HashRange, Instant, Partition, PartitionId, RangeMap};
use tidelog_replica::undecided_spans;
use tidelog_storage::{DraftFile, Pending, Rescue, Rescued, Undecided};

use crate::context::Context;
use crate::partitions::with_bad_objects;

/// The controller repeats its question in fewer reports than this, for as long as an operator is asking.
const REPORTS_BETWEEN_INQUIRIES: u32 = 6;

#[derive(Default)]
pub(in crate::partitions) struct Rescues(BTreeMap<PartitionId, Attempt>);

struct Attempt {
    /// The one that the map had when it began.
    ending: Option<Ending>,
    stage: Stage,
    /// When it last said that it had found nothing.
    denied_at: Option<Instant>,
}

enum Stage {
    Reading(Box<Ledgers>),
    Writing(Pending<Option<Rescued>>),
    /// With the number of the file.
    Fetching(u64, Pending<Option<(DraftFile, Rescued)>>),
    Keeping(Pending<()>, Rescued),
    SettingAside(Pending<()>, (Ending, u64)),
    Done(Option<(Ending, u64)>),
}

/// A rescue that is learning which transactions were open at the losses since.
struct Ledgers {
    rescue: Rescue,
    /// The later partitions, each with those of the rescued hashes that have had no loss by its end.
    unread: BTreeMap<PartitionId, Vec<HashRange>>,
    table: Option<(Pending<Bytes>, Vec<HashRange>)>,
    /// The hashes whose records could be of a transaction that no table so far would name.
    is_unknown: RangeMap<bool>,
}

impl Ledgers {
    fn new(rescue: Rescue, map: &Map) -> Self {
        let Partition { stream, range, ref children, ending, .. } = rescue.partition;
        let (mut unread, mut is_unknown) = (BTreeMap::new(), RangeMap::default());
        if map.knows_of_transactions(Some(stream)) {
            let clean_below = map.clean_below(stream).map_or(0, |it| it.lowest(range));
            // One from before objects had tables is from before transactions too.
            let may_have_any = !map.may_lack_tables(rescue.partition.id);
            is_unknown.set(range, may_have_any && ending.is_some_and(|it| clean_below < it.offset));
            let (mut later, mut has_had_a_loss) = (BTreeSet::from_iter(children), RangeMap::filled(false));
            while let Some(id) = later.pop_first() {
                let Standing::Sealed(it) = map.standing(*id) else { continue };
                let Some(shared) = it.range.intersection(range) else { continue };
                has_had_a_loss.update(shared, |has| *has |= map.was_born_open(it));
                // One that has been given up has a blank table, and one that has been rescued may have a later generation's.
                let is_given_up = it.ending.is_none_or(|ending| ending.position.index == 0);
                let has_its_table = !is_given_up && !map.may_have_lost_its_tables(it.id);
                let vouched = has_had_a_loss.within(shared).filter(|(_, has)| !**has && has_its_table);
                unread.insert(it.id, vouched.map(|(hashes, _)| hashes).collect());
                later.extend(&it.children);
            }
        }
        Self { rescue, unread, table: None, is_unknown }
    }

    /// Says whether it has read them all.
    fn advance(&mut self, map: &Map, compactor: &mut Compactor, cx: &Context) -> bool {
        if let Some((table, vouched)) = &self.table {
            let Some(table) = table.take() else { return false };
            if let Some(spans) = table.ok().and_then(undecided_spans) {
                vouched.iter().for_each(|hashes| self.is_unknown.set(*hashes, false));
                for (slot, offsets, author) in spans {
                    self.rescue.undecided.add(slot, offsets, author);
                }
            }
        }
        self.table = std::iter::from_fn(|| self.unread.pop_last()).find_map(|(id, vouched)| {
            let Standing::Sealed(it) = map.standing(id) else { return None };
            Some((compactor.read_keys((id, it.ending?), cx.me), vouched))
        });
        if self.table.is_none() && self.is_unknown.iter().any(|(_, is)| *is) {
            self.rescue.undecided.fall_back_on_own_table(undecided_spans);
        }
        self.table.is_none()
    }
}

impl Stage {
    fn after_writing(id: PartitionId, draft: Rescued, cx: &mut Context) -> Self {
        let made = (draft.ending, draft.checksum);
        match draft.doubtful.is_empty() {
            true => Self::Done(Some(made)),
            false => Self::SettingAside(cx.store.set_doubtful_aside(id, draft), made),
        }
    }

    /// There is no next if the disk is full, or the object store fails.
    fn advance(
        self,
        id: PartitionId,
        map: &Map,
        compactor: &mut Compactor,
        cx: &mut Context,
    ) -> Option<Self> {
        Some(match self {
            Self::Reading(mut ledgers) => match ledgers.advance(map, compactor, cx) {
                false => Self::Reading(ledgers),
                true if ledgers.rescue.partition.replicas.is_empty() => {
                    let file = cx.store.begin_draft();
                    Self::Fetching(file.number(), cx.tiering.rescue(ledgers.rescue, file))
                }
                true => Self::Writing(cx.store.rescue(ledgers.rescue)),
            },
            Self::Writing(job) if let Some(made) = job.take() => {
                made.ok()?.map_or(Self::Done(None), |draft| Self::after_writing(id, draft, cx))
            }
            Self::Keeping(job, draft) if let Some(kept) = job.take() => {
                kept.ok().map(|()| Self::after_writing(id, draft, cx))?
            }
            Self::SettingAside(job, made) if let Some(result) = job.take() => {
                result.ok().map(|()| Self::Done(Some(made)))?
            }
            Self::Fetching(number, job) if let Some(fetched) = job.take() => match fetched {
                Ok(Some((file, draft))) => Self::Keeping(cx.store.keep_draft(id, file), draft),
                nothing => {
                    cx.store.abandon_draft(number);
                    nothing.ok().map(|_| Self::Done(None))?
                }
            },
            waiting => waiting,
        })
    }
}

/// A topic may have been compacted only in a history that the map has left.
fn plan(sealed: &Partition, map: &Map) -> Option<Rescue> {
    let topic = map.stream(sealed.stream)?;
    let is_compacted = topic.settings.added.compaction.is_on || map.clean_below(topic.id).is_some();
    let slots = topic.hash.slots().filter(|_| is_compacted || map.has_branched_since(0))?;
    let rolled_from = |child: &&Partition| match child.parents.first().map(|id| map.standing(*id)) {
        Some(Standing::Sealed(parent)) if parent.range == child.range => Some(parent),
        _ => None,
    };
    let chain = std::iter::successors(Some(sealed), rolled_from);
    let sources = chain.filter_map(|it| Some((it.id, it.ending?.position))).collect();
    let undecided = Undecided::new(slots, map.clean_below(topic.id).cloned().unwrap_or_default());
    Some(Rescue { partition: sealed.clone(), slots, sources, undecided })
}

impl Rescues {
    /// What the orphans or a damaged file have of a sealed partition, if anything.
    pub fn holding(&mut self, now: Instant, sealed: &Partition, map: &Map) -> Option<Holding> {
        let rescue = plan(sealed, map)?;
        let pause = RECENT.max(map.report_interval() * REPORTS_BETWEEN_INQUIRIES);
        // An operator who was told that there is nothing may have put a file or an object back since.
        if self.0.get(&sealed.id).and_then(|it| it.denied_at).is_some_and(|at| now - at > pause) {
            self.0.remove(&sealed.id);
        }
        let attempt = self.0.entry(sealed.id).or_insert_with(|| Attempt {
            ending: sealed.ending,
            stage: Stage::Reading(Ledgers::new(rescue, map).into()),
            denied_at: None,
        });
        match attempt.stage {
            Stage::Done(made) if attempt.ending == sealed.ending => {
                attempt.denied_at = made.is_none().then_some(now);
                made.map(|(ending, checksum)| Holding::Draft(ending, checksum))
            }
            _ => Some(Holding::Coming),
        }
    }

    /// What other objects have of a released partition, if this node has found its own to be bad.
    pub fn holding_in_store(&mut self, sealed: &Partition, map: &Map, cx: &mut Context) -> Option<Holding> {
        with_bad_objects(map, &mut cx.tiering)
            .iter()
            .find(|it| it.id == sealed.id && it.replicas.is_empty())?;
        self.holding(cx.now.instant, sealed, map)
    }

    /// Moves each on. It forgets those whose partitions have been given other endings, and those that have failed, which must
    /// not pass for having nothing.
    pub fn follow(&mut self, map: &Map, compactor: &mut Compactor, cx: &mut Context) {
        for (id, Attempt { ending, stage, denied_at }) in std::mem::take(&mut self.0) {
            let is_wanted = matches!(map.standing(id), Standing::Sealed(it) if it.ending == ending);
            let next = stage.advance(id, map, compactor, cx);
            let next = next.filter(|it| is_wanted || matches!(it, Stage::Fetching(..)));
            self.0.extend(next.map(|stage| (id, Attempt { ending, stage, denied_at })));
        }
    }

    /// Whether a draft of this partition may yet be chosen.
    pub fn has(&self, id: PartitionId) -> bool {
        self.0.contains_key(&id)
    }

    /// Whether one has asked the compactor for a table, which only a later turn fetches.
    pub fn are_reading(&self) -> bool {
        self.0.values().any(|it| matches!(it.stage, Stage::Reading(_)))
    }
}
