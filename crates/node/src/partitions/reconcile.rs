//! Making the node match its map: creating replicas, turning them into files, and deleting both.
//!
//! Only the map creates or deletes anything. A message never does, or a late one could bring a partition
//! back to life. The map's log shares the write-ahead log with the replicas', so whatever a replica has made
//! durable, the map that called for it is durable too.

use tidelog_consensus::Trust;
use tidelog_control::{Map, Standing};
use tidelog_protocol::timing::{CONNECT_TIMEOUT, RETRY};
use tidelog_protocol::{Child, Instant, LogId, Partition, PartitionId, marks};
use tidelog_replica::{Replica, Spec};

use super::Partitions;
use super::compacting::installs_first;
use super::recovery::heirs::{as_heir, heed_waivers};
use crate::context::{Context, Effect};
use crate::map_copy::Touched;
use crate::recovery::suspicion::{is_suspect, registered_at};

impl Partitions {
    /// Acts on whatever has changed in the map.
    pub fn follow_map(&mut self, mut touched: Touched, map: &Map, cx: &mut Context) {
        if let Some(mut ids) = touched.left_behind.take() {
            self.former_streams.append(&mut touched.former_streams);
            let is_here =
                |id: &PartitionId| cx.store.has_log(LogId::Partition(*id)) || cx.store.has_sealed(*id);
            ids.retain(|id| is_here(id) || map.should_hold(cx.me, *id));
            touched.reopened.retain(|id, _| is_here(id) || map.should_hold(cx.me, *id));
            touched.moved.retain(|(id, _)| cx.store.has_sealed(*id) && !map.should_hold(cx.me, *id));
            let moved = |is_same| touched.moved.iter().filter(move |it| it.1 == is_same).map(|it| it.0);
            ids.extend(moved(false));
            self.handed_on.add(moved(true).filter(|id| !ids.contains(id)).collect(), &mut cx.store);
            for (id, file) in &touched.reopened {
                self.files.archive.forget(*id);
                // Nothing says any more where that file ends.
                ids.extend((file.is_none() && cx.store.has_sealed(*id)).then_some(*id));
            }
            self.left_behind.add(ids, &mut cx.store);
            self.reopened.add(touched.reopened, &mut cx.store);
        }
        if std::mem::take(&mut cx.suspicion.has_just_gone_on) {
            // The holders that the map names may have been backed up before they got their copies.
            let logs = cx.store.logs().into_iter();
            let logs = logs.filter_map(|log| if let LogId::Partition(id) = log { Some(id) } else { None });
            let has_moved = |id: &PartitionId| {
                matches!(map.standing(*id), Standing::Sealed(_))
                    && !(map.should_hold(cx.me, *id) || map.is_condemned(*id) || map.object(*id).is_some())
            };
            self.handed_on.add(logs.chain(cx.store.sealed()).filter(has_moved).collect(), &mut cx.store);
            touched.partitions.extend(self.handed_on());
        }
        if touched.everything {
            touched.partitions.extend(self.left_behind().chain(self.handed_on()));
            let logs = cx.store.logs().into_iter();
            touched
                .partitions
                .extend(logs.filter_map(|log| if let LogId::Partition(id) = log { Some(id) } else { None }));
            touched.partitions.extend(cx.store.sealed().chain(map.placed_on(cx.me)));
            touched.partitions.extend(self.files.archive.lacking());
        }
        let mut has_spared_a_log = false;
        if registered_at(map, &cx.store).is_some() {
            // Its stream may have been deleted, and any erasure for that has come too soon.
            let mut logs = self.spared.iter().filter(|id| cx.store.has_log(LogId::Partition(**id)));
            has_spared_a_log = logs.any(|id| map.standing(*id) == Standing::Gone);
            touched.partitions.append(&mut self.spared);
        }
        touched.partitions.sort_unstable();
        touched.partitions.dedup();
        touched.partitions.into_iter().for_each(|id| self.reconcile(id, map, cx));
        if has_spared_a_log {
            cx.store.erase_deleted();
        }
        if !map.streams().map(|it| it.id).eq(self.streams.iter().copied()) {
            let earlier = std::mem::replace(&mut self.streams, map.streams().map(|it| it.id).collect());
            for id in earlier.into_iter().filter(|id| map.has_deleted(*id)) {
                cx.store.erase_deleted();
                if !touched.lost_streams.contains(&id) {
                    cx.store.erase_leftovers(id);
                }
            }
        }
    }

    pub(super) fn reconcile(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        let (is_placed_here, has_file) = (map.should_hold(cx.me, id), cx.store.has_sealed(id));
        self.feeds.on_supply_changed(cx.now.instant, id);
        self.remains.remove(&id);
        if is_placed_here || has_file {
            self.forks.forget(id);
        }
        let has_ended = matches!(map.standing(id), Standing::Sealed(_) | Standing::Paged | Standing::Gone);
        if has_ended {
            // A forced seal may have chosen this node's file, though it is not a replica.
            let own =
                self.reopened.file(id).filter(|_| has_file && !is_placed_here).map(|it| it.whole.ending);
            if own.is_some() && matches!(map.standing(id), Standing::Sealed(it) if it.ending == own) {
                self.handed_on.add(vec![id], &mut cx.store);
            }
            self.reopened.remove(id, &mut cx.store);
        }
        let has_holders = matches!(map.standing(id), Standing::Sealed(it) if it.ending.is_some_and(|end| end.position.index > 0) && !it.replicas.is_empty());
        let has_any = has_file || cx.store.has_log(id.into());
        if is_placed_here || !has_any || !has_holders || self.left_behind.contains(id) {
            self.handed_on.remove(id, &mut cx.store);
        }
        if has_ended {
            self.note_if_overtaken(id, map, &mut cx.store);
        }
        match map.standing(id) {
            Standing::Unborn => {}
            _ if self.handed_on.contains(id) => self.unhost(id, cx),
            _ if has_ended
                && !is_placed_here
                && !self.left_behind.contains(id)
                && cx.suspicion.spares_files(map, &cx.store) =>
            {
                self.let_go(id, cx);
                return self.spared.push(id);
            }
            _ if self.sets_aside_first(id, map, cx) => {}
            // With an empty log here, its group would go on at offsets that the other history has used.
            Standing::Open(_) | Standing::Reserved(..)
                if is_placed_here && self.left_behind.contains(id) && !map.is_condemned(id) =>
            {
                self.unhost(id, cx)
            }
            _ if self.left_behind.remove(id, &mut cx.store) => {
                self.discard(id, cx);
                self.have_been_set_aside.remove(&id);
                return self.on_disowned(id, map, cx);
            }
            _ if self.reopened.contains(id) && (has_file || !is_placed_here || !map.is_condemned(id)) => {
                self.unhost(id, cx);
                let file = self.reopened.file(id).filter(|_| has_file && map.is_condemned(id));
                self.remains.extend(file.map(|it| (id, (cx.store.written(), it.clone()))));
            }
            // It would go on at offsets that the other history has used, until its seal is forced.
            Standing::Open(_) | Standing::Reserved(..)
                if map.is_stale(id) && !has_file && !map.is_condemned(id) =>
            {
                self.unhost(id, cx)
            }
            _ if self.orphans_first(id, map, cx) => return,
            // Every holder had the new generation when the map named it, and no log can make that.
            Standing::Sealed(_)
                if let Some(generation) = map.generation(id).filter(|_| has_any && !has_file) =>
            {
                cx.store.keep_tail(id, Some(generation.sealed_as.position));
                self.discard(id, cx);
                return self.reconcile(id, map, cx);
            }
            Standing::Sealed(sealed) if is_placed_here && installs_first(sealed, map, &mut cx.store) => {
                self.files.archive.forget(id)
            }
            _ if is_placed_here && !has_file && map.is_condemned(id) && map.generation(id).is_none() => {
                self.reconcile_condemned(id, map, cx)
            }
            Standing::Open(_) | Standing::Reserved(..) if is_placed_here && !has_file => {
                self.host(id, map, cx)
            }
            // A file is made only once the map shows the seal. Unless this map has gone back, it is another cluster's.
            Standing::Open(_) | Standing::Reserved(..) if has_file => match registered_at(map, &cx.store) {
                Some(_) => cx.store.disown(id),
                None => self.spared.push(id),
            },
            Standing::Open(_) | Standing::Reserved(..) => {}
            Standing::Sealed(sealed)
                if is_placed_here && has_file && self.shortens_first(sealed, map, &mut cx.store) => {}
            Standing::Sealed(partition) if is_placed_here => {
                cx.router.forget(LogId::Partition(id));
                match partition.ending.filter(|_| has_file) {
                    Some(ending) => cx.store.expect_ending(id, ending),
                    None => self.begin_finalizing(id, map, cx),
                }
                if has_file && map.awaits_last_holder(id) {
                    self.files.archive.check_soon(id);
                }
            }
            // A map that has gone back may not have got to where this node was given the file.
            Standing::Sealed(_) if has_file && registered_at(map, &cx.store).is_none() => {
                self.spared.push(id);
            }
            Standing::Sealed(_) | Standing::Paged if self.forks.compares_first(id, map, &cx.store) => {
                self.let_go(id, cx)
            }
            // If this disk has gone back in time, so may those that had the absorber's new file.
            Standing::Gone
                if has_file && is_suspect(&cx.store) && map.may_have_absorbed(id).next().is_some() =>
            {
                self.let_go(id, cx);
                self.damage.forget(id);
                cx.store.remove_unless_absorbed(id, map.may_have_absorbed(id).cloned().collect());
            }
            Standing::Gone => self.discard(id, cx),
            standing @ (Standing::Sealed(_) | Standing::Paged) => {
                let ending = if let Standing::Sealed(partition) = standing { partition.ending } else { None };
                cx.store.keep_tail(id, ending.map(|it| it.position));
                self.discard(id, cx)
            }
        }
        if self.files.archive.is_damaged(id) {
            self.files.fetch(id, map);
        }
    }

    /// The partitions that it has from a history which the cluster has left, and has yet to let go of or to seal.
    pub fn left_behind(&self) -> impl Iterator<Item = PartitionId> + use<> {
        Vec::from_iter(self.left_behind.iter().chain(self.reopened.iter())).into_iter()
    }

    /// The sealed partitions whose files or logs it keeps, since the map's holders may have none.
    pub fn handed_on(&self) -> impl Iterator<Item = PartitionId> + use<> {
        Vec::from_iter(self.handed_on.iter()).into_iter()
    }

    /// Has the lines of those partitions erased whose logs it would delete.
    pub(super) fn on_dropped_tails(mut ids: Vec<PartitionId>, map: &Map, cx: &mut Context) {
        let is_skipped = |id: &PartitionId| map.skipped_partitions().iter().any(|ids| ids.contains(&id.0));
        ids.retain(|id| {
            map.standing(*id) == Standing::Gone && map.kept_ending(*id).is_none() && !is_skipped(id)
        });
        if !cx.suspicion.spares_files(map, &cx.store) {
            cx.store.erase_dropped_tails(ids);
        } else if !ids.is_empty() {
            // The next erasure lists them again, even after a restart.
            cx.store.erase_deleted();
        }
    }

    /// A start takes a sealed file to have replaced its partition's log. So if that was not ours, a log may be lost.
    pub(super) fn on_disowned(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        if map.should_hold(cx.me, id)
            && matches!(map.standing(id), Standing::Open(_) | Standing::Reserved(..))
        {
            cx.store.log(LogId::Partition(id)).demote_as_lost();
        }
        self.reconcile(id, map, cx);
    }

    /// Makes sure that the replica exists, and has it look at the map.
    fn host(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        if !self.replicas.hosted.contains_key(&id)
            && let Some((spec, trust)) = self.spec_of(id, map, cx)
        {
            let replica = Replica::open(spec, trust, self.tuning, &mut cx.around());
            replica.group.peers().for_each(|peer| cx.peers.watch(peer));
            self.replicas.insert(id, replica);
        }
        self.replicas.touch(id).into_iter().for_each(|replica| heed_waivers(replica, map));
    }

    pub(super) fn spec_of(&mut self, id: PartitionId, map: &Map, cx: &mut Context) -> Option<(Spec, Trust)> {
        let spec = spec(id, map)?;
        let planned_at = if spec.replicas.is_empty() { 0 } else { map.planned_at(id) };
        let trust = cx.suspicion.trust(LogId::Partition(id), planned_at, map, &mut cx.store);
        Some((spec, trust))
    }

    fn begin_finalizing(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        if !self.replicas.hosted.contains_key(&id) && !cx.store.has_log(LogId::Partition(id)) {
            return self.files.fetch(id, map);
        }
        self.host(id, map, cx);
        // The group goes on for a while. Followers that are a moment behind get the last entries this way, even if they
        // must dial again, and not a copy of the whole file. Most stale producers call within it, too.
        let finalize_at = cx.now.instant + CONNECT_TIMEOUT;
        self.replicas
            .hosted
            .entry(id)
            .and_modify(|hosted| hosted.finalize_at = hosted.finalize_at.min(finalize_at));
    }

    /// Turns the replica's log into the sealed file. If the log falls short, it is kept until the file has
    /// been copied from another holder. Either way, this node never has less than it had.
    pub(super) fn finalize(&mut self, id: PartitionId, map: &Map, cx: &mut Context) {
        let Standing::Sealed(partition @ Partition { ending: Some(ending), .. }) = map.standing(id) else {
            return;
        };
        let Some(hosted) = self.replicas.hosted.get_mut(&id) else { return };
        hosted.finalize_at = Instant::NEVER;
        if hosted.replica.finalize(&map.as_in_its_file(partition), &mut cx.store) {
            hosted.is_finalizing = true;
        } else if hosted.replica.learn_ending(*ending) && !hosted.replica.is_final() {
            hosted.finalize_at = cx.now.instant + RETRY;
        } else {
            marks::reached("replica fell short of the seal");
            self.unhost(id, cx);
            self.files.fetch(id, map);
        }
    }

    fn discard(&mut self, id: PartitionId, cx: &mut Context) {
        self.let_go(id, cx);
        self.forks.forget(id);
        self.damage.forget(id);
        cx.store.remove(LogId::Partition(id));
    }

    fn let_go(&mut self, id: PartitionId, cx: &mut Context) {
        self.unhost(id, cx);
        cx.router.forget(LogId::Partition(id));
        self.files.archive.forget(id);
    }

    pub(super) fn unhost(&mut self, id: PartitionId, cx: &mut Context) {
        let Some(mut replica) = self.replicas.remove(id) else { return };
        cx.effects.extend(replica.take_waiting().map(Effect::Route));
        self.feeds.on_supply_changed(cx.now.instant, id);
    }
}

/// What a replica of the partition must know of it.
pub(super) fn spec(id: PartitionId, map: &Map) -> Option<Spec> {
    let opens_at = |it: &Partition| map.was_born_open(it).then_some(it.start);
    let (stream, range, replicas, opens_at) = match map.standing(id) {
        Standing::Reserved(intent, Child { range, replicas, .. }) => {
            (intent.stream, *range, replicas.clone(), None)
        }
        Standing::Open(it) => (it.stream, it.range, it.replicas.clone(), opens_at(it)),
        // Its group is over. With no members, the replica only replays its log.
        Standing::Sealed(it) => (it.stream, it.range, Vec::new(), opens_at(it)),
        Standing::Unborn | Standing::Paged | Standing::Gone => return None,
    };
    let (hash, forgotten_producers) = (map.stream(stream)?.hash, map.forgotten_producers(stream, range));
    let heir = as_heir(id, map);
    let last_loss = map.last_loss(stream, range);
    let cluster = map.bootstrap()?.cluster;
    Some(Spec { id, cluster, stream, range, hash, replicas, opens_at, forgotten_producers, last_loss, heir })
}
