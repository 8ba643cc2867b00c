//! The cluster's object store: running nodes' jobs on it, and what can be done to it.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tidelog_control::{Map, Standing};
use tidelog_node::Node;
use tidelog_protocol::wire::{
    AfterGaps, Bootstrap, Identity, Refusal, ReplayedShare, Request, Response, RestoreAs, RestoreOptions,
    StorePlan,
};
use tidelog_protocol::{Instant, PartitionId};
use tidelog_tiering::{Catalogue, Done, Name};

use super::World;
use crate::agenda::Agenda;
use crate::clients::Moment;
use crate::dice::Dice;
use crate::objects::{ObjectStore, Objects, Service, Snapshot, at_once};
use crate::{Checked, broken};

pub(super) const URL: &str = "sim://store";
/// An operator runs `tidelog init` again if the store has failed it.
pub(super) const CLAIM_TRIES: usize = 50;

/// One process's jobs, by when each can go on. They end with it, wherever they have got to.
#[derive(Default)]
pub(super) struct StoreJobs(Agenda<(ObjectStore, Running)>);
type Running = Pin<Box<dyn Future<Output = Done> + Send>>;

impl StoreJobs {
    /// Takes the node's new jobs, and says when any job can next go on.
    pub fn begin(&mut self, now: Instant, store: &ObjectStore, node: &mut Node) -> Instant {
        let mut jobs = Vec::new();
        node.take_store_jobs(&mut jobs);
        jobs.into_iter().for_each(|job| self.0.add(now, (store.clone(), job.run(Arc::new(store.clone())))));
        self.0.next_at()
    }

    pub fn advance(&mut self, moment: Moment, node: &mut Node) {
        while self.0.next_at() <= moment.real {
            let (store, mut job) = self.0.pop().expect("one is due");
            store.set_time(moment.real);
            match store.poll(&mut job) {
                Ok(done) => node.on_store_job_done(moment.local, done),
                Err(at) => self.0.add(at, (store, job)),
            }
        }
    }
}

impl World {
    /// How the store usually treats requests, if the cluster has one.
    pub fn store_service(&self) -> Option<Service> {
        self.setup.store
    }

    /// Changes how the store treats the requests that are sent from now on.
    pub fn set_store(&mut self, service: Service) {
        tracing::info!("the store is {service:?}");
        let mut state = self.objects.state();
        (state.service, state.held) = (service, None);
    }

    /// Has requests for the names that begin with `start` take this much longer, until the store is next set.
    pub fn hold_store_requests(&mut self, start: &'static str, extra: Duration) {
        self.objects.state().held = Some((start, extra));
    }

    /// Has every read of one object fail, or of none.
    pub fn fail_reads_of(&mut self, name: Option<String>) {
        self.objects.state().unreadable = name;
    }

    /// From now on a node finds another store at the URL: an empty one, or one with all that the cluster's has now.
    pub fn give_own_store(&mut self, node: usize, is_empty: bool) {
        tracing::info!("n{node} has a store of its own");
        let own = ObjectStore::new(Service::GOOD, self.random.fork());
        if !is_empty {
            own.state().objects = self.objects.state().objects.clone();
        }
        self.servers[node].own_store = Some(own);
    }

    /// From now on `node` finds the same store as `other` does.
    pub fn give_store_of(&mut self, other: usize, node: usize) {
        self.servers[node].own_store = self.servers[other].own_store.clone();
    }

    /// All that the cluster's store has now.
    pub fn copy_store(&self) -> Objects {
        self.objects.state().objects.clone()
    }

    /// From now on a node finds just these at the URL. So do its jobs that are under way in a store of its own.
    pub fn show_store(&mut self, node: usize, objects: &Objects) {
        if self.servers[node].own_store.is_none() {
            self.give_own_store(node, true);
        }
        let mut own = self.servers[node].own_store.as_ref().expect("it has been given one").state();
        (own.objects, own.held) = (objects.clone(), self.objects.state().held);
    }

    /// Has every request of one node's time out, until it [shares the store](Self::share_store) again.
    pub fn hang_store_for(&mut self, node: usize) {
        self.give_own_store(node, true);
        self.servers[node].own_store.iter().for_each(|own| own.state().hangs = true);
    }

    /// How many listings of names the store has been asked for.
    pub fn store_listings(&self) -> usize {
        self.objects.state().listings
    }

    /// Has a node see the cluster's store again.
    pub fn share_store(&mut self, node: usize) {
        self.servers[node].own_store = None;
    }

    /// Has the operator claim the store again, as after it has been emptied.
    pub fn claim_store_again(&mut self) -> Checked {
        self.claim_store(&self.map().bootstrap().expect("there is a cluster").clone(), &[], Vec::new())
    }

    /// The names of the objects in one of the store's folders.
    pub fn objects_in(&self, folder: &str) -> Vec<String> {
        self.objects.state().objects.keys().filter(|name| name.starts_with(folder)).cloned().collect()
    }

    /// The number of the store's newest catalogue.
    pub fn last_catalogue(&self) -> u64 {
        let names = self.objects_in("catalogue/");
        let Some(Name::Catalogue(number)) = names.last().and_then(|name| Name::parse(name)) else { return 0 };
        number
    }

    /// The map in the store's newest catalogue.
    pub fn catalogued_map(&self) -> Option<Map> {
        self.newest_catalogue()?.map().ok()
    }

    /// That catalogue.
    pub fn newest_catalogue(&self) -> Option<Catalogue> {
        let state = self.objects.state();
        Some(at_once(Catalogue::newest(&Snapshot(&state.objects))).ok()??.1)
    }

    /// The blocks of a partition's log, as that catalogue has them.
    pub fn shipped_blocks(&self, id: PartitionId) -> Vec<bytes::Bytes> {
        let manifest = self.newest_catalogue().map(|it| it.manifest).unwrap_or_default();
        let state = self.objects.state();
        let store = Snapshot(&state.objects);
        let pieces =
            at_once(manifest.pieces(&store, |its| its == id)).into_iter().flatten().flat_map(|it| it.1);
        let entries = pieces.flat_map(|(tail, piece)| at_once(piece.read(&store, tail)).unwrap_or_default());
        entries.map(|entry| entry.block).filter(|block| !block.is_empty()).collect()
    }

    /// A number that rises whenever anything is written to the store, or deleted.
    pub fn store_version(&self) -> u64 {
        self.objects.state().version
    }

    /// Replaces an object, or deletes it, and gives what it was. The store's checks end here.
    pub fn replace_object(&mut self, name: &str, bytes: Option<Vec<u8>>) -> Vec<u8> {
        self.checker.stored.is_excused = true;
        let mut state = self.objects.state();
        let before = state.objects.remove(name).unwrap_or_default();
        state.writes.insert(name.into(), bytes.is_some().into());
        state.objects.extend(bytes.map(|bytes| (name.into(), bytes.into())));
        before.into()
    }

    /// The name of a partition's object, if it has one and is not in a page.
    pub fn object_of(&self, id: PartitionId) -> Option<String> {
        Some(Name::Data(id, self.map().object(id)?.attempt).to_string())
    }

    /// Whether only the store has a partition.
    pub fn is_released(&self, id: PartitionId) -> bool {
        match self.map().standing(id) {
            Standing::Sealed(partition) => partition.replicas.is_empty(),
            standing => standing == Standing::Paged,
        }
    }

    /// Has the node that the operator is connected to claim the store.
    pub(super) fn claim_store(
        &mut self,
        bootstrap: &Bootstrap,
        nodes: &[Identity],
        mut shares: Vec<ReplayedShare>,
    ) -> Checked {
        for _ in 0..CLAIM_TRIES {
            let restore = Some(RestoreOptions { purpose: RestoreAs::Real, after_gaps: self.after_gaps });
            let (count, nodes) = (nodes.len(), nodes.iter().map(Into::into).collect());
            let plan = StorePlan {
                url: URL.into(),
                bootstrap: bootstrap.clone(),
                claim: true,
                restore,
                nodes,
                shares: shares.clone(),
            };
            match self.ask(Request::PrepareStore(plan))? {
                Ok(Response::PrepareStore(restored)) => {
                    return restored.map_or(Ok(()), |restored| self.on_restored(restored));
                }
                Err(Refusal::Invalid(why)) if why.contains("--drop-after-gaps") => {
                    self.after_gaps = AfterGaps::Drop
                }
                Err(Refusal::Invalid(why)) if why.contains("has not been replayed") => {
                    shares = self.replay_cut(bootstrap, count)?;
                    self.connect_operator(Some(0));
                }
                _ => {}
            }
        }
        broken!(Recovery, "the store is never claimed")
    }

    /// Something that has yet to reach the store, or to leave it.
    pub(super) fn store_trouble(&mut self) -> Checked<Option<String>> {
        let (state, map) = (self.objects.state(), &self.checker.lineage.map);
        if self.setup.store.is_none() || self.checker.stored.is_excused {
            return Ok(None);
        }
        let unarchived = map.unarchived().next().map(|(_, id)| format!("p{id} is not archived"));
        let lineage = &self.checker.lineage;
        // A request to delete what was kept of a partition says nothing of what was cut off.
        let may_be_trimmed = |id| {
            let stream = lineage.stream_of(id).and_then(|it| map.stream(it));
            lineage.was_forced(id)
                && lineage.is_cut_away(id)
                && stream.is_some_and(|it| !it.settings.added.slot_starts.is_empty())
        };
        let (has_deleted, is_trimmed) =
            (|id| lineage.has_dropped(id), |id| lineage.has_dropped(id) && may_be_trimmed(id));
        let orphan = self
            .checker
            .stored
            .orphan(&state.objects, map, (has_deleted, is_trimmed), |id| self.checker.lineage.is_emptied(id))?
            .map(|name| format!("nothing names {name}"));
        Ok(unarchived.or(orphan))
    }
}
