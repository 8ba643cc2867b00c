//! This node's part in a forced seal.
//!
//! A condemned partition has no replica here, ever again. Its log is only read: first to tell the
//! controller what it holds, and then, if the chosen ending is in it, to make the sealed file. Whatever else it holds is set aside first.

use tidelog_control::{Holding, Map, Remains, Standing, Survivor};
use tidelog_protocol::{Ending, LogId, LogPosition, Offset, Partition, PartitionId, Retention};
use tidelog_replica::SurvivingLog;
use tidelog_storage::{Kept, Log, Store};

use crate::context::Context;
use crate::message::ControllerRequest;
use crate::partitions::Partitions;
use crate::recovery::remains::remains_of;
use crate::recovery::suspicion::registered_at;

impl Partitions {
    /// Acts on the map for a condemned partition that is placed here, and has no file here yet.
    pub(in crate::partitions) fn reconcile_condemned(
        &mut self,
        id: PartitionId,
        map: &Map,
        cx: &mut Context,
    ) {
        self.unhost(id, cx);
        let Some((spec, _)) = self.spec_of(id, map, cx) else { return };
        let store = &mut cx.store;
        let Standing::Sealed(partition) = map.standing(id) else {
            let log = store.log(LogId::Partition(id));
            let [all, committed] = [u64::MAX, SurvivingLog::committed_index(&log)]
                .map(|last| SurvivingLog::read(&spec, last, store));
            if all.ending().position.index < log.last_index() && store.search_for_lost_stubs(id) {
                return;
            }
            // With a log that the other history has deleted, it cannot say that the partition was empty.
            let is_deleted = self.reopened.contains(id) && log.last_index() == 0;
            let remains = |log: &SurvivingLog| Remains {
                start: log.start().filter(|_| !is_deleted),
                ..remains_of(id, log)
            };
            let accepted =
                cx.suspicion.accepted.get(&id).filter(|it| it.index > committed.ending().position.index);
            let accepted = accepted.and_then(|it| {
                Some(remains(&SurvivingLog::read(&spec, it.index, store)))
                    .filter(|read| read.ending.position == *it)
            });
            let (lost, index) = (log.lost(), log.last_index());
            let last = LogPosition { term: log.term(index).unwrap_or(0), index };
            let survivor = Survivor {
                accepted,
                had: (last.max(lost.last), log.committed().max(lost.committed)),
                whole: remains(&all),
                committed: remains(&committed),
                parents_endings: all.parents_endings().to_vec(),
                is_sound: all.ending().position.index == log.last_index(),
                terms: log.terms(),
            };
            self.remains.insert(id, (store.written(), survivor));
            return;
        };
        let last_index = partition.ending.map_or(0, |ending| ending.position.index);
        if last_index == 0 && store.log(LogId::Partition(id)).last_index() > 0 {
            // No log survived, so there is no file to fetch: every holder makes an empty one.
            store.remove(LogId::Partition(id));
        }
        let kept = SurvivingLog::read(&spec, last_index, store);
        if kept.ending().position.index < last_index && store.search_for_lost_stubs(id) {
            return;
        }
        if !kept.finalize(&map.as_in_its_file(partition), map.has_heirs(partition), store) {
            self.files.fetch(id, map);
        }
    }

    /// Tells the controller what it has of a sealed partition, once its own map has that with this ending. It changes nothing.
    pub fn tell_holding(&mut self, id: PartitionId, ending: Ending, map: &Map, cx: &mut Context) {
        if let Standing::Sealed(sealed) = map.standing(id)
            && sealed.ending == Some(ending)
            && registered_at(map, &cx.store).is_some()
        {
            let holding = match map.should_hold(cx.me, id) {
                _ if self.handed_on().any(|it| it == id) => Holding::Coming,
                true if self.left_behind.contains(id) => Holding::Nothing,
                true if cx.store.has_sealed(id) => self.holding_in_file(sealed, ending, map, cx),
                true => self
                    .holding_in_log(sealed, ending, map, cx)
                    .or_else(|| self.rescues.holding(cx.now.instant, sealed, map))
                    .unwrap_or(Holding::Nothing),
                false => self.rescues.holding_in_store(sealed, map, cx).unwrap_or(Holding::Nothing),
            };
            cx.ask_controller(ControllerRequest::Holding((cx.me, cx.store.boot()), (id, ending), holding));
        }
    }

    fn holding_in_log(
        &mut self,
        sealed: &Partition,
        real: Ending,
        map: &Map,
        cx: &mut Context,
    ) -> Option<Holding> {
        let log = cx.store.has_log(sealed.id.into()).then(|| cx.store.log(sealed.id.into()))?;
        let (spec, _) = self.spec_of(sealed.id, map, cx)?;
        let sure = sure_index(&log, real);
        let read = SurvivingLog::read(&spec, sure, &mut cx.store);
        if read.ending().position.index < sure && cx.store.search_for_lost_stubs(sealed.id)
            || read.ending() == real
        {
            return Some(Holding::Coming);
        }
        let (ending @ Ending { offset, position, .. }, mut terms) = (read.ending(), log.terms());
        terms.retain(|first| first.index <= position.index);
        let has_records = read.start() == Some(sealed.start) && offset > sealed.start;
        (has_records && is_a_start(ending, real)).then_some(Holding::Start(ending, terms))
    }

    /// What to tell the controller. It waits until a restart could neither lose nor change it.
    pub fn durable_remains(&self, store: &Store) -> Vec<Remains> {
        let durable = self.remains.values().filter(|(write, _)| *write <= store.durable());
        durable.map(|(_, survivor)| survivor.whole).collect()
    }

    /// Tells it the rest. A disk may turn out to be old at any time.
    pub fn report_survivors(&self, cx: &mut Context) {
        let mut logs = Vec::new();
        for (id, (write, survivor)) in &self.remains {
            let is_sound = survivor.is_sound && !cx.store.log(LogId::Partition(*id)).is_demoted();
            logs.extend((*write <= cx.store.durable()).then(|| Survivor { is_sound, ..survivor.clone() }));
        }
        if !logs.is_empty() {
            cx.ask_controller(ControllerRequest::Survivors(cx.me, cx.store.boot(), logs));
        }
    }

    /// Whether the partition must be left as it is here, until the records that the map has given up are in a file of their own.
    pub(in crate::partitions) fn sets_aside_first(
        &mut self,
        id: PartitionId,
        map: &Map,
        cx: &mut Context,
    ) -> bool {
        // An older map does not name the children that a forced seal has dropped. Nothing else takes records from such a stream.
        let keeps_everything = || {
            let stream = map.stream(self.replicas.get(id)?.spec().stream)?;
            (stream.settings.retention == Retention::default()).then_some(Ending::empty_at(0))
        };
        // Nor does retention take a partition before its ancestors, and an earlier one with its hashes would be among those.
        let has_gone_early = || {
            let mut earlier = map.forced_endings().filter(|(other, _)| *other < id);
            // This node's own copy of release 0.2's map may never have had the child, so nothing says what its hashes were.
            let Some(spec) = self.replicas.get(id).map(|it| it.spec()) else {
                return earlier.next().filter(|_| map.is_of_release_0_2(id)).map(|_| Ending::empty_at(0));
            };
            let is_there = |(other, _)| matches!(map.standing(other), Standing::Sealed(it) if it.stream == spec.stream && it.range.overlaps(spec.range));
            earlier.any(is_there).then_some(Ending::empty_at(0))
        };
        let is_skipped = || map.skipped_partitions().iter().any(|ids| ids.contains(&id.0));
        let generation = map.generation(id);
        let kept = match map.standing(id) {
            // Its holders may have every record of that file, or none.
            Standing::Sealed(_) if self.left_behind.contains(id) && cx.store.has_sealed(id) => {
                Some(Ending::empty_at(Offset::MAX))
            }
            _ if self.left_behind.contains(id) || is_skipped() => Some(Ending::empty_at(0)),
            Standing::Sealed(_)
                if map.is_condemned(id)
                    && !cx.store.has_sealed(id)
                    && let Some(it) = generation =>
            {
                Some(it.sealed_as)
            }
            Standing::Sealed(partition) if map.is_condemned(id) => partition.ending,
            Standing::Paged => map.kept_ending(id),
            Standing::Gone
                if self
                    .replicas
                    .get(id)
                    .is_some_and(|it| map.may_have_dropped_partitions(it.spec().stream)) =>
            {
                map.kept_ending(id)
            }
            Standing::Gone => map.kept_ending(id).or_else(keeps_everything).or_else(has_gone_early),
            _ => None,
        };
        let is_compacted = generation.is_some() && !self.left_behind.contains(id);
        if let Some(kept) = self.forks.kept(id).or(kept)
            && !self.setting_aside.contains_key(&id)
            && self.have_been_set_aside.get(&id) != Some(&kept)
            && cx.store.set_aside(id, Kept { ending: kept, terms: map.kept_terms(id).to_vec(), is_compacted })
        {
            self.setting_aside.insert(id, self.owner_of(id, map));
            self.unhost(id, cx);
            self.have_been_set_aside.insert(id, kept);
        }
        self.setting_aside.contains_key(&id)
    }

    pub fn is_setting_aside(&self) -> bool {
        !self.setting_aside.is_empty()
    }

    pub(in crate::partitions) fn on_set_aside(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        self.setting_aside.remove(&id).into_iter().for_each(|owner| cx.store.note_owner(id, owner));
        self.reconcile(id, map, cx);
    }
}

/// Whether a partition that ends like this can be the start of one with the `real` ending.
pub(super) fn is_a_start(Ending { offset, position, digest, .. }: Ending, real: Ending) -> bool {
    (position.index < real.position.index && position.term <= real.position.term)
        && (offset < real.offset || (offset, digest) == (real.offset, real.digest))
}

/// The last entry of a log that is sure to be in its partition: it is committed, or is from the leader that made the `real`
/// ending. Any other may have been replaced, and readers may have had what replaced it.
pub(super) fn sure_index(log: &Log, real: Ending) -> u64 {
    let last = log.last_index().min(real.position.index);
    if log.term(last) == Some(real.position.term) {
        last
    } else {
        SurvivingLog::committed_index(log).min(last)
    }
}
