//! Restoring a new cluster from a world's store, and checking it against what the old one saved.
//!
//! The new cluster is a world of its own, with the old one running on inside it. Its history has the old one's
//! writes, with no answers. So the usual checks hold for whatever it delivers, and those here say what it must.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use rand::Rng;
use tidelog_client::machine::PoolOptions;
use tidelog_control::{Map, Standing};
use tidelog_node::{Salvage, SalvageError, SalvageReport};
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{AdminChange, AfterGaps, Request, Restored, StorePlan};
use tidelog_protocol::{Checkpoint, HashRange, Instant, PartitionId, Stream, marks};
use tidelog_storage::MemoryDisk;
use tidelog_tiering::{Bucket, Catalogue, Name, salvage};

use super::cluster::RECOVERY_TIME;
use super::object_store::URL;
use super::server::Server;
use super::{Restoration, Setup, World};
use crate::check::{Fate, Lineage, Owed};
use crate::net::Closing;
use crate::objects::{Objects, Service, Snapshot, at_once};
use crate::{Checked, Host, Place, Progress, Van, WriteId, broken, require};

impl World {
    /// Stops a node for good, and salvages its folder.
    pub fn salvage(&mut self, node: usize) -> Checked {
        self.servers[node].is_scrapped = true;
        self.salvage_and_keep(node)
    }

    /// The same, but the node may be started again.
    pub fn salvage_and_keep(&mut self, node: usize) -> Checked {
        self.cut_power(node);
        self.repair_disk(node);
        self.set_store(Service::GOOD);
        let folder = self.work_on_salvage(node, async |salvage, bucket| salvage.upload(bucket).await)?;
        tracing::info!("n{node} is salvaged: {folder:?}");
        Ok(())
    }

    /// Salvages a stopped node's folder, which has only this much room once it is open.
    pub fn salvage_with_room(&mut self, node: usize, free_bytes: u64) -> Checked<Option<SalvageReport>> {
        self.repair_disk(node);
        self.servers[node].is_disk_full = true;
        let disk = self.servers[node].disk.clone();
        self.work_on_salvage(node, async |salvage, bucket| {
            disk.set_capacity(Some(disk.used_bytes() + free_bytes));
            salvage.upload(bucket).await
        })
    }

    /// A stopped node's salvage that is ended while it waits for the store, once its folder `is_far_enough`.
    pub fn interrupt_salvage(&mut self, node: usize, is_far_enough: impl Fn(&MemoryDisk) -> bool) -> Checked {
        let disk = self.servers[node].disk.clone();
        let work = async |salvage: Salvage, bucket: &dyn Bucket| {
            let mut upload = std::pin::pin!(salvage.upload(bucket));
            std::future::poll_fn(|cx| match upload.as_mut().poll(cx) {
                Poll::Pending if is_far_enough(&disk) => Poll::Ready(Ok(())),
                polled => polled.map_ok(drop),
            })
            .await
        };
        self.work_on_salvage(node, work).map(drop)
    }

    /// A start that ends once the folder has been opened, as when its salvage cannot be withdrawn.
    pub fn fail_to_withdraw(&mut self, node: usize) {
        let server = &self.servers[node];
        drop(Salvage::open(server.disk.clone(), &server.config, &mut self.random));
    }

    /// What a node's shell does before it starts the node.
    pub(super) fn withdraw_salvage(&mut self, node: usize) -> Checked {
        if Salvage::is_marked(&*self.servers[node].disk).is_ok_and(|is_marked| is_marked) {
            self.work_on_salvage(node, async |salvage, bucket| salvage.withdraw(bucket).await)?;
        }
        Ok(())
    }

    /// It gives `None` for a folder that cannot be opened.
    fn work_on_salvage<T>(
        &mut self,
        node: usize,
        work: impl AsyncFnOnce(Salvage, &dyn Bucket) -> Result<T, SalvageError>,
    ) -> Checked<Option<T>> {
        let server = &self.servers[node];
        let opened = Salvage::open(server.disk.clone(), &server.config, &mut self.random);
        let Ok(salvage) =
            opened.and_then(|salvage| salvage.aimed_at(self.setup.store.is_none().then_some(URL)))
        else {
            return Ok(None);
        };
        let store = self.objects.clone();
        let mut work = Box::pin(work(salvage, &store));
        loop {
            // The time passes a store by unless the cluster has it.
            store.set_time(self.now);
            match store.poll(&mut work) {
                Ok(Ok(done)) => return Ok(Some(done)),
                Ok(Err(error)) => broken!(Recovery, "n{node}'s salvage fails: {error}"),
                Err(at) => self.run_for(at - self.now)?,
            }
        }
    }

    /// A new cluster of so many nodes, restored from this one's store while this one goes on.
    pub fn restore_beside(self, nodes: usize) -> Checked<Self> {
        self.restore_beside_with(nodes, |_| {})
    }

    /// The same, on machines that `prepare` may give faults first.
    pub fn restore_beside_with(mut self, nodes: usize, prepare: impl FnOnce(&mut Self)) -> Checked<Self> {
        self.checker.check_last_cut(&self.objects.state().objects)?;
        let mut heir = Self::new(self.setup.clone(), self.random.random());
        heir.objects = self.objects.clone();
        heir.setup.store.get_or_insert(Service::GOOD);
        heir.set_time(self.now);
        heir.checker.stored.awaits_claim = self.checker.stored.is_excused;
        heir.predecessor = Some(Box::new(self));
        prepare(&mut heir);
        heir.bootstrap(nodes, nodes.min(3))?;
        Ok(heir)
    }

    /// The operator who restores this cluster says `--accept-gaps`.
    pub fn accept_gaps(&mut self) {
        self.after_gaps = AfterGaps::Keep;
    }

    /// Whether its restore was refused until the operator said `--drop-after-gaps`.
    pub fn had_to_choose(&self) -> bool {
        self.after_gaps == AfterGaps::Drop
    }

    /// What the old cluster had saved by the instant of the cut, if the restore says that it has all of that.
    pub(super) fn owed_by_cut(&self) -> Option<&Owed> {
        let at = self.restored().filter(|it| it.is_whole_cut)?.catalogued_at;
        self.predecessor.as_ref()?.checker.cuts.owed.get(&at)
    }

    /// What the last restore said.
    pub fn restored(&self) -> Option<&Restored> {
        self.checker.inherited.as_ref().map(|(_, restored)| restored)
    }

    /// Starts backups of all this cluster's folders on a network of their own, with the same store. This one goes on,
    /// and so do its checks of the store.
    pub fn start_backup_beside(mut self, backups: &[MemoryDisk], how: &[Restoration]) -> Checked<Self> {
        let mut copy = Self::new(self.setup.clone(), self.random.random());
        copy.objects = self.objects.clone();
        copy.set_time(self.now);
        copy.checker.stored.is_excused = true;
        copy.checker.note_backup_of(&self.checker);
        copy.allow_forks();
        for (node, backup) in backups.iter().enumerate() {
            copy.servers.push(Server::new(self.servers[node].config.clone()));
            copy.restore(node, backup, how[node]);
            // It has its original's present flags, which may call its folder a backup.
            let declared = self.servers[node].config.suspect_disk.then(|| copy.address_of(node));
            copy.checker.lineage.jumps.declared.extend(declared);
            copy.start(node)?;
        }
        copy.connect_operator(None);
        copy.predecessor = Some(Box::new(self));
        Ok(copy)
    }

    /// Starts a new cluster on a network of its own. It is refused this one's store, and is told to use it all the same.
    pub fn start_second_cluster_beside(mut self, nodes: usize) -> Checked<Self> {
        let mut second = Self::new(Setup { store: None, ..self.setup.clone() }, self.random.random());
        second.set_time(self.now);
        second.bootstrap(nodes, nodes)?;
        (second.objects, second.setup.store) = (self.objects.clone(), self.setup.store);
        second.checker.stored.is_excused = true;
        second.predecessor = Some(Box::new(self));
        let bootstrap = second.map().bootstrap().expect("it has been bootstrapped").clone();
        let answer = second.ask(Request::PrepareStore(StorePlan {
            url: URL.into(),
            bootstrap,
            claim: true,
            restore: None,
            nodes: Vec::new(),
            shares: Vec::new(),
        }))?;
        require!(Saved, answer.is_err(), "a second cluster has claimed the store");
        second.change(AdminChange::UseStore(URL.into()));
        Ok(second)
    }

    /// Switches this cluster off, and gives the one that it was started beside.
    pub fn into_old(mut self) -> Self {
        *self.predecessor.take().expect("it was started beside one")
    }

    /// The cluster that this one was restored from.
    pub fn old(&mut self) -> &mut Self {
        self.predecessor.as_mut().expect("it was restored")
    }

    /// Brings the old cluster's only gateway over, as when this cluster has taken that one's addresses.
    pub fn take_over_gateway(&mut self) {
        let (host, old) = (Host::Gateway(0), self.old());
        let (gateway, cpu, conns) = (old.gateways.pop(), *old.cpu(host), old.net.conns_made(host));
        assert!(old.gateways.is_empty(), "there is only one");
        old.pause(host);
        self.gateways = Vec::from_iter(gateway);
        self.begin_process(host);
        self.cpu(host).started_at = cpu.started_at;
        // Its connections are all broken, and their ids are not used again.
        (0..conns).for_each(|_| _ = self.net.sockets(host).dial(&Host::Node(0).address()));
        self.net.break_all(host, Closing::Reset);
    }

    /// The store has just been claimed, so nothing that the old cluster does from now on can reach the new one.
    pub(super) fn on_restored(&mut self, restored: Restored) -> Checked {
        tracing::info!("{restored:?}");
        let (state, checker) = (self.objects.state(), &mut self.checker);
        let Ok(Some((_, claim))) = at_once(Catalogue::newest(&Snapshot(&state.objects))) else {
            broken!(Saved, "a restore has left no catalogue");
        };
        let map = claim.map().expect("it is intact");
        if let Some(old) = &mut self.predecessor {
            old.take_last_deletions(&map, &state.objects)?;
        }
        checker.stored.awaits_claim = false;
        checker.stored.later_attempts =
            self.predecessor.iter().flat_map(|old| old.checker.stored.later_attempts.clone()).collect();
        let restored_through = map.last_attempt().0 - tidelog_control::JUMP;
        checker.stored.later_attempts.push(restored_through + 1..=map.last_attempt().0);
        checker.lineage = Lineage::restored(&map, &mut checker.stored.pages(&state.objects))?;
        let old_lineage = self.predecessor.as_ref().map(|old| &old.checker.lineage);
        checker.lineage.note_losses(&map, &restored.losses, old_lineage);
        for write in self.predecessor.iter().flat_map(|old| old.checker.history.writes()) {
            let producer = checker.history.new_producer();
            checker.history.start(Instant(0), producer, write.reading, None);
        }
        checker.topic = self.predecessor.as_ref().map(|old| old.checker.topic.restored()).unwrap_or_default();
        let may_be_a_gap = |id: &PartitionId| {
            self.after_gaps == AfterGaps::Keep || old_lineage.is_some_and(|old| old.was_forced(*id))
        };
        let sealed = checker.lineage.iter().map(|it| &it.partition).filter(|it| it.ending.is_some());
        checker.topic.without_gaps = sealed.map(|it| it.id).filter(|id| !may_be_a_gap(id)).collect();
        checker.inherited = Some((checker.history.next_id(), restored));
        Ok(())
    }

    /// A salvage commits the rest of the best voter's log, as the next leader would have. If that has deleted a partition from the
    /// `restored` map, it is checked like any change of this cluster's.
    fn take_last_deletions(&mut self, restored: &Map, objects: &Objects) -> Checked {
        let Some(ours) = self.map().bootstrap().map(|it| it.cluster) else { return Ok(()) };
        let lists = at_once(salvage::lists(&Snapshot(objects), ours)).unwrap_or_default();
        let Some(best) = lists.iter().flat_map(|it| &it.proposed).max_by_key(|it| it.last) else {
            return Ok(());
        };
        let is_deleted = |id| [&best.map, restored].iter().all(|map| map.standing(id) == Standing::Gone);
        if self.checker.lineage.iter().any(|it| it.fate == Fate::Opened && is_deleted(it.partition.id)) {
            marks::reached("sim: a salvage committed a deletion");
            tracing::info!("the salvage takes the map from {} to {}", self.map().index(), best.map.index());
            self.checker.observe_map(self.now, &best.map, objects)?;
            self.checker.check_retention_was_due()?;
        }
        Ok(())
    }

    /// Writes to the restored cluster and reads it all. It must have a prefix of each van's records, with all that
    /// were `due`, and go on at offsets that the old cluster never used.
    pub fn review_restore(&mut self, due: impl Fn(PartitionId) -> bool) -> Checked {
        self.heal()?;
        for stream in self.van_streams().cloned().collect::<Vec<_>>() {
            let producer = self.add_gateway(&[&stream.name], PoolOptions::default(), None)[0];
            let writes: Vec<_> = (0..8).filter_map(|van| self.write(producer, Van(van), None)).collect();
            let are_answered = self.run_until(RECOVERY_TIME, |world| world.unanswered().next().is_none())?;
            require!(Recovery, are_answered, "a restored cluster takes no writes");
            let deadline = self.now + RECOVERY_TIME;
            while self.read_to_end(&stream.name, self.now + RECOVERY_TIME)? != Progress::Finished {
                require!(Recovery, self.now < deadline, "no reader of a restored cluster gets to the end");
            }
            self.check_prefixes(&stream, &due)?;
            let old = self.predecessor.iter().flat_map(|old| old.checker.history.stored());
            let used = old.map(|(.., place)| place.offset).max();
            let reused = writes.iter().find(|id| self.place(**id).is_some_and(|it| Some(it.offset) <= used));
            require!(Checkpoints, reused.is_none(), "{reused:?} has an offset that the old cluster used");
        }
        self.review_restored_topic()?;
        // Its uploads would go on making orphans.
        let old = self.old();
        old.nodes().for_each(|node| old.kill(node));
        self.run_for(Duration::from_secs(1))?;
        if let Some((old, last)) =
            self.predecessor.as_ref().zip(self.checker.stored.later_attempts.last_mut())
        {
            *last = *last.start()..=old.map().last_attempt().0;
        }
        self.wait_out(self.now + 2 * RECOVERY_TIME, Self::store_trouble)?;
        self.check_last_copies()
    }

    /// Whatever records the old cluster put in the store are there still, unless one of the two has deleted their partition.
    /// Of a compacted one there must be an object of some generation.
    fn check_last_copies(&self) -> Checked {
        let Some(old) = self.predecessor.as_ref().filter(|_| !self.checker.stored.is_excused) else {
            return Ok(());
        };
        let objects = &self.objects.state().objects;
        for id in old.checker.stored.without_objects(objects, &self.checker.stored) {
            let is_its_object =
                |name: &String| matches!(Name::parse(name), Some(Name::Data(of, _)) if of == id);
            let has_an_object = objects.keys().any(is_its_object);
            let was_dropped = [&old.checker.lineage, &self.checker.lineage]
                .iter()
                .any(|it| it.has_dropped(id) || it.compacted.contains(&id) && has_an_object);
            require!(Saved, was_dropped, "the old cluster uploaded p{id}, and no object has its records now");
        }
        Ok(())
    }

    fn check_prefixes(&self, stream: &Stream, due: &impl Fn(PartitionId) -> bool) -> Checked {
        let (Some(old), Some((first_own, restored))) = (&self.predecessor, &self.checker.inherited) else {
            return Ok(());
        };
        let origin = (Checkpoint::origin(stream.id, HashRange::ALL), (PartitionId(u64::MAX - 1), 0));
        let listing = self.map().lineage(&origin.0, origin.1, &mut tidelog_tiering::Pinned::new());
        let floor = listing.ok().flatten().map(|listing| listing.floor).unwrap_or_default();
        let is_ours = |place: &Place| old.checker.lineage.stream_of(place.partition) == Some(stream.id);
        let mut saved: Vec<(Place, WriteId, Van)> =
            old.checker.history.stored().map(|(id, write, place)| (place, id, write.reading.van)).collect();
        saved.retain(|(place, _, van)| is_ours(place) && place.offset >= *floor.get(van.hash()));
        saved.sort_by_key(|(place, ..)| place.offset);
        let mut broken_off = BTreeSet::new();
        for (place, id, van) in saved {
            let kept = (id < *first_own).then(|| self.place(id)).flatten();
            require!(Saved, kept.is_none_or(|kept| kept == place), "{id} was at {place}, and is at {kept:?}");
            if kept.is_some() {
                require!(
                    Order,
                    !broken_off.contains(&van),
                    "{id} is restored, and an earlier record of {van} is not"
                );
                continue;
            }
            // A gap needs the operator's word. It is all of a sealed partition but the start that was salvaged, and is listed like any loss.
            let was_sealed =
                old.checker.lineage.get(place.partition).is_some_and(|it| it.partition.ending.is_some());
            let ending = self.checker.lineage.get(place.partition).and_then(|it| it.partition.ending);
            let is_cut_off = self.checker.lineage.was_forced(place.partition)
                && ending.is_some_and(|it| it.offset <= place.offset);
            broken_off
                .extend((!(self.after_gaps == AfterGaps::Keep && was_sealed && is_cut_off)).then_some(van));
            let has_expired = old.checker.lineage.has_expired(place.partition);
            let was_cut =
                self.owed_by_cut().is_some_and(|it| it.records.get(&place.partition) > Some(&place.offset));
            let was_lost =
                old.checker.lineage.was_forced(place.partition) || old.checker.written_off.contains(&id);
            require!(
                Saved,
                has_expired || was_lost || !was_cut,
                "{id} was at {place} before the cut, and is not restored"
            );
            require!(Saved, has_expired || !due(place.partition), "{id} was at {place}, and is not restored");
            let losses = restored.losses.iter().filter(|loss| loss.stream == stream.name);
            let mut losses = losses.filter(|loss| !loss.has_majority || old.has_old_disk);
            let is_told = losses.any(|loss| loss.range.contains(van.hash()) && loss.from <= place.offset);
            require!(
                Saved,
                is_told || has_expired,
                "{id} was at {place}, and the restore did not say that it is lost"
            );
        }
        Ok(())
    }
}
