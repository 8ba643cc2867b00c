//! Making the node match its map: creating replicas, turning them into files, and deleting both.
//!
//! Only the map creates or deletes anything. A message never does, or a late one could bring a partition
//! back to life. The map's log shares the write-ahead log with the replicas', so whatever a replica has made
//! durable, the map that called for it is durable too.

use std::time::Duration;

use tidelog_consensus::Trust;
use tidelog_control::Standing;
use tidelog_protocol::{Child, Instant, LogId, Partition, PartitionId, marks};
use tidelog_replica::{Replica, Spec};

use super::{Hosted, Visible};
use crate::Node;
use crate::suspicion::registered_at;

/// How long a group goes on after its seal is published. Followers that are a moment behind get the last
/// entries this way, and not a copy of the whole file, and most stale producers call within it.
const LINGER: Duration = Duration::from_millis(1500);
/// How often a replica that has the whole log, and is still replaying it, is looked at again.
const REPLAY_WAIT: Duration = Duration::from_millis(100);

impl Node {
    /// Acts on whatever has changed in the map.
    pub(crate) fn follow_map(&mut self) {
        let Some(mut touched) = self.map.take_touched() else { return };
        tracing::debug!(target: "map", index = self.map.map().index(), "the map has moved on");
        if self.base.suspicion.on_map(self.map.map(), &mut self.base.store) {
            self.demote_groups(|_| true);
        }
        if touched.everything {
            let logs = self.base.store.logs().into_iter();
            touched
                .partitions
                .extend(logs.filter_map(|log| if let LogId::Partition(id) = log { Some(id) } else { None }));
            touched.partitions.extend(self.base.store.sealed().chain(self.map.map().placed_on(self.base.me)));
            touched.partitions.extend(self.archive.lacking());
        }
        if registered_at(self.map.map(), &self.base.store).is_some() {
            touched.partitions.append(&mut self.partitions.spared);
        }
        touched.partitions.sort_unstable();
        touched.partitions.dedup();
        touched.partitions.into_iter().for_each(|id| self.reconcile(id));
        self.reconcile_memberships();
        self.clients.should_be_warned |= !self.base.links.is_slow(self.base.me);
        self.base.links.follow(self.map.map(), self.config.rounds_from_nodes);
        self.base.suspicion.on_reconciled(self.map.map(), &mut self.base.store);
        self.reconsider_writes();
        self.unpark();
    }

    fn reconcile(&mut self, id: PartitionId) {
        let (now, map) = (self.base.now.instant, self.map.map());
        let (is_placed_here, has_file) = (map.should_hold(self.base.me, id), self.base.store.has_sealed(id));
        self.feeds.on_supply_changed(now, id);
        self.partitions.remains.remove(&id);
        match map.standing(id) {
            Standing::Unborn => {}
            _ if is_placed_here && !has_file && map.is_condemned(id) => self.reconcile_condemned(id),
            Standing::Open(_) | Standing::Reserved(..) if is_placed_here && !has_file => self.host(id),
            Standing::Open(_) | Standing::Reserved(..) => {}
            Standing::Sealed(_) if is_placed_here => {
                self.base.leader_hints.remove(&LogId::Partition(id));
                if !has_file {
                    self.begin_finalizing(id);
                }
            }
            // A map that has gone back may not have got to where this node was given the file.
            Standing::Sealed(_) if has_file && registered_at(map, &self.base.store).is_none() => {
                self.partitions.spared.push(id);
            }
            Standing::Sealed(_) | Standing::Gone => self.discard(id),
        }
        if self.archive.is_damaged(id) {
            self.fetch_file(id);
        }
    }

    /// Makes sure that the replica exists, and has it look at the map.
    fn host(&mut self, id: PartitionId) {
        if !self.partitions.hosted.contains_key(&id)
            && let Some((spec, trust)) = self.spec_of(id)
        {
            let replica = Replica::open(spec, trust, self.config.tuning, &mut self.base.around());
            replica.group.peers().for_each(|peer| self.base.links.watch(peer));
            let hosted = Hosted {
                replica,
                is_ready: false,
                awaits_disk: false,
                wake_at: Instant::NEVER,
                finalize_at: Instant::NEVER,
                is_finalizing: false,
                seen: Visible::default(),
            };
            self.partitions.hosted.insert(id, hosted);
        }
        self.partitions.touch(id);
    }

    pub(super) fn spec_of(&mut self, id: PartitionId) -> Option<(Spec, Trust)> {
        let map = self.map.map();
        let opens_at = |it: &Partition| map.was_born_open(it).then_some(it.start);
        let (stream, range, replicas, opens_at) = match map.standing(id) {
            Standing::Reserved(intent, Child { range, replicas, .. }) => {
                (intent.stream, *range, replicas.clone(), None)
            }
            Standing::Open(it) => (it.stream, it.range, it.replicas.clone(), opens_at(it)),
            // Its group is over. With no members, the replica only replays its log.
            Standing::Sealed(it) => (it.stream, it.range, Vec::new(), opens_at(it)),
            Standing::Unborn | Standing::Gone => return None,
        };
        let planned_at = if replicas.is_empty() { 0 } else { map.planned_at(id) };
        let trust = self.base.suspicion.trust(LogId::Partition(id), planned_at, map, &mut self.base.store);
        Some((Spec { id, stream, range, hash: map.stream(stream)?.hash, replicas, opens_at }, trust))
    }

    fn begin_finalizing(&mut self, id: PartitionId) {
        if !self.partitions.hosted.contains_key(&id) && !self.base.store.has_log(LogId::Partition(id)) {
            return self.fetch_file(id);
        }
        self.host(id);
        let finalize_at = self.base.now.instant + LINGER;
        self.partitions
            .hosted
            .entry(id)
            .and_modify(|hosted| hosted.finalize_at = hosted.finalize_at.min(finalize_at));
    }

    /// Turns the replica's log into the sealed file. If the log falls short, it is kept until the file has
    /// been copied from another holder. Either way, this node never has less than it had.
    pub(super) fn finalize(&mut self, id: PartitionId) {
        let Standing::Sealed(partition @ Partition { ending: Some(ending), .. }) =
            self.map.map().standing(id)
        else {
            return;
        };
        let Some(hosted) = self.partitions.hosted.get_mut(&id) else { return };
        hosted.finalize_at = Instant::NEVER;
        if hosted.replica.finalize(partition, &mut self.base.store) {
            hosted.is_finalizing = true;
        } else if hosted.replica.learn_ending(*ending) && !hosted.replica.is_final() {
            hosted.finalize_at = self.base.now.instant + REPLAY_WAIT;
        } else {
            marks::reached("replica fell short of the seal");
            self.unhost(id);
            self.fetch_file(id);
        }
    }

    /// The sealed file is in place.
    pub(crate) fn on_sealed(&mut self, id: PartitionId) {
        self.unhost(id);
        self.reconcile(id);
    }

    fn discard(&mut self, id: PartitionId) {
        self.unhost(id);
        self.base.leader_hints.remove(&LogId::Partition(id));
        self.archive.forget(id);
        self.base.store.remove(LogId::Partition(id));
    }

    pub(super) fn unhost(&mut self, id: PartitionId) {
        let Some(mut hosted) = self.partitions.hosted.remove(&id) else { return };
        self.partitions.waiting_bytes -= hosted.replica.waiting_bytes();
        hosted.replica.take_waiting().for_each(|request| self.route(request));
        self.feeds.on_supply_changed(self.base.now.instant, id);
    }
}
