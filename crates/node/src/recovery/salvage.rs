//! Reading a stopped node's folder for `tidelog salvage`. Its logs are only read, as for a forced seal.
//!
//! A restore takes a salvaged folder for all that its node ever acknowledged. So the folder is marked before its list
//! is published, and a node starts on a marked folder only once that list has been [withdrawn](Salvage::withdraw).

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use tidelog_consensus::{Committed, StateMachine, replay_uncommitted};
use tidelog_control::{Attempt, COORDINATOR_SHARDS, Folder, Map, Remains, Round, Salvaged, Standing};
use tidelog_protocol::codec::stored;
use tidelog_protocol::wire::Commits;
use tidelog_protocol::{ClusterId, Ending, LogId, LogPosition, Partition, PartitionId, Random};
use tidelog_replica::SurvivingLog;
use tidelog_storage::{
    Accepted, AcceptedByShards, Disk, Export, FileName, OldForm, OpenError, Store, WriteError,
};
use tidelog_tiering::{Bucket, Catalogue, salvage, verify};

use crate::Config;
use crate::map_copy::MapCopy;
use crate::metadata::Metadata;
use crate::recovery::remains::{outline, remains_of};
use crate::recovery::salvage_marker::Marker;
use crate::recovery::suspicion;
use crate::shard_state::ShardState;

/// A folder that is being salvaged.
pub struct Salvage {
    disk: Arc<dyn Disk>,
    store: Store,
    accepted: Accepted,
    map: Map,
    proposed: Option<salvage::Proposed>,
    untold: salvage::Untold,
    cluster: ClusterId,
    attempt: Attempt,
    chunk_bytes: usize,
    marker: Marker,
    may_claim: bool,
    /// The operator says that the folder may have gone back in time.
    is_old: bool,
}

/// What a salvage has done.
#[derive(Debug)]
pub struct SalvageReport {
    /// What went to the store.
    pub folder: Folder,
    /// How many records it has put in each partition's `set-aside` file.
    pub set_aside: BTreeMap<PartitionId, u64>,
    /// How many it had no room for. They are still in their logs.
    pub without_room: BTreeMap<PartitionId, u64>,
    /// The partitions whose objects are missing or damaged, and that its files could not mend.
    pub unmended: Vec<PartitionId>,
}

/// Why a folder cannot be salvaged.
#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    /// It cannot be opened.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// It is not one that this is for.
    #[error("{0}")]
    Unfit(&'static str),
    /// The store has failed.
    #[error("cannot use the object store: {0}")]
    Store(#[from] tidelog_tiering::Error),
}

impl Salvage {
    /// Opens the folder. This blocks.
    pub fn open(disk: Arc<dyn Disk>, config: &Config, random: &mut Random) -> Result<Self, SalvageError> {
        // Opening any other would make it a new node's.
        if !disk.list().map_err(OpenError::from)?.iter().any(|file| matches!(file, FileName::Manifest(_))) {
            return Err(SalvageError::Unfit(
                "it is not a node's folder: give the --dir that the node ran with",
            ));
        }
        let (mut store, accepted, accepted_by_shards) =
            Store::open_to_salvage(disk.clone(), config.storage, random)?;
        let mut map = MapCopy::load(&mut store, u64::MAX).map().clone();
        // A change is confirmed before any node's own copy of the map has it on disk.
        let untold = untold_commits(&mut store, &accepted_by_shards, config.suspect_disk);
        let proposed = replay(&mut store, LogId::Metadata, u64::MAX)
            .map(|(Metadata(map), last)| salvage::Proposed { map, last });
        proposed.iter().for_each(|it| map.adopt_revocations(&it.map));
        let proposed = proposed.filter(|it| it.map.index() > map.index());
        let Some(cluster) = map.bootstrap().map(|it| it.cluster) else {
            return Err(SalvageError::Unfit("its node knew of no cluster"));
        };
        let marker = Marker::read(&*disk)?;
        let (attempt, chunk_bytes) = (salvage::attempt(&map, random.random()), config.tiering.chunk_bytes);
        Ok(Self {
            disk,
            store,
            accepted,
            map,
            untold,
            proposed,
            cluster,
            attempt,
            chunk_bytes,
            marker,
            may_claim: false,
            is_old: config.suspect_disk,
        })
    }

    /// The list has none of its partitions.
    pub(super) fn into_parts(self) -> (Store, salvage::List) {
        let folder = self.first_folder();
        (
            self.store,
            salvage::List { map: self.map, folder, proposed: self.proposed, untold: self.untold, cut: None },
        )
    }

    /// Settles which store it is for. Only a store that the operator has `named` may be an empty one.
    pub fn aimed_at(mut self, named: Option<&str>) -> Result<Self, SalvageError> {
        let known = self.map.store_url().or(Some(&*self.marker.url).filter(|url| !url.is_empty()));
        self.marker.url = match (known, named) {
            (Some(known), Some(named)) if known != named => {
                return Err(SalvageError::Unfit(
                    "it belongs with another object store: leave --object-store out",
                ));
            }
            (Some(url), _) | (_, Some(url)) => url.into(),
            (None, None) => {
                return Err(SalvageError::Unfit(
                    "its node knew of no object store: name one with --object-store",
                ));
            }
        };
        Ok(Self { may_claim: named.is_some(), ..self })
    }

    /// Whether a folder has been salvaged, and that has not been withdrawn.
    pub fn is_marked(disk: &dyn Disk) -> Result<bool, OpenError> {
        Ok(disk.list()?.contains(&FileName::Salvaged))
    }

    /// The store that it is [aimed at](Self::aimed_at).
    pub fn url(&self) -> &str {
        &self.marker.url
    }

    /// Uploads whatever the store lacks, and then the list of it. This blocks between its requests.
    pub async fn upload(mut self, bucket: &dyn Bucket) -> Result<SalvageReport, SalvageError> {
        self.check_store(bucket).await?;
        let mut folder = self.first_folder();
        // Without a majority, a restore keeps only what is known to be committed. That is listed as a second, older folder.
        let (mut without_tails, second_attempt) = (self.empty_folder(), Attempt(self.attempt.0 + 1));
        // A third has the logs as they were before an election, which is all that the other folders may have had.
        let (mut before_elections, third_attempt) = (self.empty_folder(), Attempt(self.attempt.0 + 2));
        let mut tails = Vec::new();
        for id in self.map.placed_on(folder.node).collect::<Vec<_>>() {
            let Some((mut log, export)) = self.read(id, u64::MAX) else { continue };
            if log.tail_records() > 0
                && let Some((cut, export)) = self.read(id, log.committed.position.index)
            {
                tails.push((id, log.committed, log.tail_records()));
                let mut object = None;
                if let Some(export) = export {
                    object =
                        salvage::upload(bucket, (id, second_attempt), cut.remains.ending, export).await?;
                }
                without_tails.logs.insert(id, Salvaged { is_intact: false, object, ..cut });
            }
            if let Some((cut, export)) = self.read_before_an_election(id, &log) {
                let object = salvage::upload(bucket, (id, third_attempt), cut.remains.ending, export).await?;
                before_elections.logs.insert(id, Salvaged { is_intact: false, object, ..cut });
            }
            if let Some(export) = export {
                log.object = salvage::upload(bucket, (id, self.attempt), log.remains.ending, export).await?;
            }
            log.is_intact &= log.object.is_some() || log.remains.start.is_none();
            folder.logs.insert(id, log);
        }
        self.upload_drafts(bucket, second_attempt, &mut without_tails).await?;
        let unmended = self.put_back_bad_objects(bucket, &mut folder).await?;
        salvage::add_commits(bucket, self.cluster, &surviving_commits(&mut self.store, &self.map)).await?;
        self.marker.boots.push(self.store.boot());
        self.marker.write(&*self.disk)?;
        // The marker may be deleted by hand, and a start must not then leave these for a replay.
        if !tails.is_empty() {
            self.disk.write(FileName::TailsOfSalvage, 0, &[]).map_err(OpenError::from)?;
            self.disk.sync_folder().map_err(OpenError::from)?;
        }
        let (mut set_aside, mut without_room) = (BTreeMap::new(), BTreeMap::new());
        for (id, committed, records) in tails {
            match self.store.plan_setting_aside(id, &committed.into()).map_or(Ok(0), |write| write()) {
                Ok(0) => {}
                Err(WriteError::Full) => _ = without_room.insert(id, records),
                written => _ = set_aside.insert(id, written.map_err(OpenError::from)?),
            }
        }
        for (folder, attempt) in [(without_tails, second_attempt), (before_elections, third_attempt)] {
            if !folder.logs.is_empty() {
                let list = salvage::List {
                    untold: Default::default(),
                    map: self.map.clone(),
                    folder,
                    proposed: None,
                    cut: None,
                };
                salvage::publish(bucket, (self.cluster, attempt), &list).await?;
            }
        }
        Ok(SalvageReport { folder: self.publish(bucket, folder).await?, set_aside, without_room, unmended })
    }

    /// Tells the store that the node may save more than was salvaged. It publishes a later list with nothing in it,
    /// since deleting the earlier one would not undo a write of it that has yet to land.
    pub async fn withdraw(mut self, bucket: &dyn Bucket) -> Result<(), SalvageError> {
        self.untold.values_mut().for_each(|log| log.is_old = true);
        // A folder that is no longer mounted would take the list too.
        if !salvage::has_catalogues(bucket).await? {
            return Err(SalvageError::Unfit(
                "the store has no catalogue, so it is not the one that has the salvage",
            ));
        }
        let mut folder = self.empty_folder();
        folder.boots.splice(..0, self.marker.boots.iter().copied());
        self.publish(bucket, folder).await?;
        // A cluster that has been restored may lack them, and they are there for that one.
        if !matches!(Catalogue::newest(bucket).await, Ok(Some((_, it))) if it.cluster != self.cluster) {
            mark_tails_unchecked(&*self.disk, &self.store, &self.map)?;
        }
        self.disk.remove(FileName::TailsOfSalvage).map_err(OpenError::from)?;
        Ok(Marker::remove(&*self.disk)?)
    }

    /// The map takes these for archived, so each goes under the name that it has there. If this build would make another object,
    /// that gets a new name, which `folder` tells the restore. The files may be wiped after this, so each object is read back
    /// first, as before any release. Gives those that are still bad.
    async fn put_back_bad_objects(
        &mut self,
        bucket: &dyn Bucket,
        folder: &mut Folder,
    ) -> Result<Vec<PartitionId>, SalvageError> {
        let mut unmended = Vec::new();
        for id in self.map.placed_on(self.store.node()).collect::<Vec<_>>() {
            let (Standing::Sealed(&Partition { ending: Some(ending), .. }), Some(object)) =
                (self.map.standing(id), self.map.object(id))
            else {
                continue;
            };
            match verify(bucket, id, object, ending).await {
                Ok(()) => continue,
                Err(error) if error.bad_object().is_none() => return Err(error.into()),
                Err(_) => unmended.push(id),
            }
            for form in [None].into_iter().chain(OldForm::ALL.map(Some)) {
                let export = || {
                    let export = self.export(id, ending)?;
                    Some(form.into_iter().fold(export, Export::in_old_form))
                };
                // Only the very same object may have its name.
                let fits = |mut it: Export| {
                    it.by_ref().all(|part| part.is_ok()) && it.sizes() == (object.bytes, object.footer_bytes)
                };
                if export().is_some_and(fits)
                    && let Some(export) = export()
                    && salvage::upload(bucket, (id, object.attempt), ending, export).await? == Some(object)
                {
                    unmended.pop();
                    break;
                }
            }
            if unmended.last() == Some(&id)
                && let Some(export) = self.export(id, ending)
                && let Some(replacement) = salvage::upload(bucket, (id, self.attempt), ending, export).await?
            {
                folder.replacements.insert(id, (object, replacement));
                unmended.pop();
            }
        }
        Ok(unmended)
    }

    async fn check_store(&self, bucket: &dyn Bucket) -> Result<(), SalvageError> {
        if self.may_claim {
            salvage::claim(bucket, self.cluster).await?;
        }
        Err(SalvageError::Unfit(match Catalogue::newest(bucket).await? {
            None => "the store has no catalogue: if it has been emptied, name it with --object-store",
            Some((_, newest)) if newest.cluster != self.cluster => {
                "the store is no longer its cluster's: salvage comes before a restore"
            }
            Some((_, newest)) if salvage::is_of_a_copy(&self.map, &newest.map()?) => {
                "it is from a copy of the cluster that has the store, and the two have gone different ways"
            }
            Some(_) => return Ok(()),
        }))
    }

    /// The one of its lists that can count towards a majority.
    fn first_folder(&self) -> Folder {
        let is_intact = !self.is_old && !self.store.was_damaged() && !suspicion::is_suspect(&self.store);
        Folder { is_intact, ..self.empty_folder() }
    }

    fn empty_folder(&self) -> Folder {
        let (node, boots) = (self.store.node(), self.store.boots().collect());
        Folder { node, boots, is_intact: false, logs: Default::default(), replacements: Default::default() }
    }

    async fn publish(&self, bucket: &dyn Bucket, folder: Folder) -> Result<Folder, SalvageError> {
        let list = salvage::List {
            untold: self.untold.clone(),
            map: self.map.clone(),
            folder,
            proposed: self.proposed.clone(),
            cut: None,
        };
        salvage::publish(bucket, (self.cluster, self.attempt), &list).await?;
        Ok(list.folder)
    }

    /// The generation of a sealed partition that has this ending. The node may have died before it put that in place.
    fn export(&self, id: PartitionId, ending: Ending) -> Option<Export> {
        let drafts = self.store.drafts().range((id, 0)..=(id, u64::MAX));
        let drafts =
            drafts.filter_map(|(_, checksum)| self.store.export_draft(id, *checksum)(self.chunk_bytes).ok());
        let sealed = self.store.export(id, self.chunk_bytes).and_then(|export| export().ok());
        sealed.into_iter().chain(drafts).find(|it| it.ending() == ending)
    }

    /// Uploads the drafts of rounds that this folder's map has not seen end, since another's may have seen them commit.
    async fn upload_drafts(
        &self,
        bucket: &dyn Bucket,
        attempt: Attempt,
        folder: &mut Folder,
    ) -> Result<(), SalvageError> {
        for (target, draft) in self.map.rounds().values().flat_map(Round::drafts) {
            if let Standing::Sealed(it) = self.map.standing(target.id())
                && draft.object.is_none()
                && !folder.logs.contains_key(&it.id)
                && let Some(export) = self.export(it.id, draft.ending)
            {
                let object = salvage::upload(bucket, (it.id, attempt), draft.ending, export).await?;
                folder
                    .logs
                    .insert(it.id, Salvaged { is_intact: false, object, ..whole_file(it, draft.ending) });
            }
        }
        Ok(())
    }

    /// A log up to the end of the first term that has records not known to be committed, if it has an entry of every term
    /// since. Each of those leaders has kept them, so it counts as having had them in their own term.
    fn read_before_an_election(&mut self, id: PartitionId, whole: &Salvaged) -> Option<(Salvaged, Export)> {
        let mut later = whole.accepted.filter(|_| whole.tail_records() > 0)?;
        let (log, mut ends) = (self.store.log(id.into()), Vec::new());
        for index in (whole.committed.position.index + 1..later.index).rev() {
            let Some(term) = log.term(index).filter(|term| term + 1 >= later.term) else { break };
            if term < later.term {
                later = LogPosition { term, index };
                ends.push(later);
            }
        }
        ends.into_iter().rev().find_map(|end| {
            let (cut, export) = self.read(id, end.index).filter(|(cut, _)| cut.tail_records() > 0)?;
            Some((Salvaged { accepted: Some(end), ..cut }, export?))
        })
    }

    /// What the folder has of a partition that the store lacks, with its log cut at `last_index`.
    fn read(&mut self, id: PartitionId, last_index: u64) -> Option<(Salvaged, Option<Export>)> {
        let map = &self.map;
        let (partition, spec) = outline(id, map).filter(|_| map.object(id).is_none())?;
        if let Some(ending) = partition.ending
            && let export = self.export(id, ending)
            && (export.is_some() || self.store.has_sealed(id))
        {
            return Some((whole_file(&partition, ending), export));
        }
        let store = &mut self.store;
        let log = store.has_log(LogId::Partition(id)).then(|| store.log(LogId::Partition(id)))?;
        store.try_everything(id);
        let survivor = SurvivingLog::read(&spec, u64::MAX, store);
        let mut remains = remains_of(id, &survivor);
        if last_index < log.last_index() {
            remains = remains.cut_to(remains_of(id, &SurvivingLog::read(&spec, last_index, store)));
        }
        let Remains { start, ending, .. } = remains;
        let committed = SurvivingLog::read(&spec, SurvivingLog::committed_index(&log), store).ending();
        let export = start
            .and_then(|start| store.export_log(&Partition { start, ..partition }, ending, self.chunk_bytes));
        let is_intact = !self.is_old && !log.is_demoted() && ending.position.index == log.last_index();
        let (stopped_for, parents_endings) = (survivor.stopped_for(), survivor.parents_endings().to_vec());
        // A record that is cut off must not be called saved when it is sent again.
        let mut kept =
            if survivor.ending() == ending { survivor } else { SurvivingLog::read(&spec, last_index, store) };
        if !map.has_safeguards() {
            kept.recall_old_batches(&spec, &log);
        }
        let export = export.map(|export| export.with_keys(kept.into_tables()));
        let accepted = self.accepted.get(&id).copied();
        Some((
            Salvaged { remains, committed, stopped_for, parents_endings, is_intact, object: None, accepted },
            export,
        ))
    }
}

fn whole_file(partition: &Partition, ending: Ending) -> Salvaged {
    let remains = Remains { partition: partition.id, start: Some(partition.start), is_sealed: true, ending };
    let (stopped_for, parents_endings, object, accepted) = Default::default();
    Salvaged { remains, committed: ending, stopped_for, parents_endings, is_intact: true, object, accepted }
}

/// For a node that starts on a folder whose salvage has not been withdrawn, since an operator has deleted the marker.
pub(crate) fn at_start(disk: &dyn Disk, store: &Store, map: &Map) -> Result<(), OpenError> {
    if disk.list()?.contains(&FileName::TailsOfSalvage) {
        mark_tails_unchecked(disk, store, map)?;
        disk.remove(FileName::TailsOfSalvage)?;
        disk.sync_folder()?;
    }
    Ok(())
}

/// What the salvage set aside is still in its log, which now goes on. So a replay would double it.
fn mark_tails_unchecked(disk: &dyn Disk, store: &Store, map: &Map) -> Result<(), OpenError> {
    for file in disk.list()? {
        let FileName::SetAside(id) = file else { continue };
        // A forced seal sets nothing aside until it has chosen an ending.
        let is_unsealed = matches!(map.standing(id), Standing::Open(_) | Standing::Reserved(..));
        if store.has_log(LogId::Partition(id)) && (is_unsealed || !map.is_condemned(id)) {
            store.mark_set_aside_unchecked(id)?;
        }
    }
    Ok(disk.sync_folder()?)
}

/// The commits in a stopped node's logs, each with its shard's number and how far that had got. One that was never
/// acknowledged counts too, since its member had finished with those records.
fn surviving_commits(store: &mut Store, map: &Map) -> Vec<(u32, (u64, Commits))> {
    let mut found = Vec::new();
    for number in 0..COORDINATOR_SHARDS {
        let Some((state, last)) = replay::<ShardState>(store, LogId::CoordinatorShard(number), u64::MAX)
        else {
            continue;
        };
        // A restored cluster's shard may have yet to take in its groups.
        if state.0.first_fence() > 0 || map.bootstrap().is_none_or(|it| it.restore_from.is_none()) {
            let (index, commits) = state.0.commits();
            let progress = tidelog_tiering::salvage::progress_of_a_log(last.term, index);
            found.push((number, (if map.has_safeguards() { progress } else { index }, commits)));
        }
    }
    found
}

/// A folder that `is_old` may be of a history that its cluster has left, so nothing in it is sure.
fn untold_commits(store: &mut Store, accepted: &AcceptedByShards, is_old: bool) -> salvage::Untold {
    let of_shard = |number| {
        let id = LogId::CoordinatorShard(number);
        let log = store.has_log(id).then(|| store.log(id))?;
        let (committed, is_demoted) = (SurvivingLog::committed_index(&log), log.is_demoted());
        let (ShardState(sure), _) = replay(store, id, committed)?;
        let sure_commits = sure.transactions.untold_commits();
        let mut decided_at = BTreeMap::from_iter(sure_commits.iter().map(|(id, _)| (*id, committed)));
        let (ShardState(state), last) = replay_observed(store, id, u64::MAX, |ShardState(state), index| {
            if index > committed {
                state
                    .transactions
                    .untold_commits()
                    .into_iter()
                    .for_each(|(id, _)| _ = decided_at.entry(id).or_insert(index));
            }
        })?;
        let log = salvage::Unfinished {
            last,
            is_demoted,
            progress: salvage::progress_of_a_log(last.term, state.index()),
            commits: state.transactions.untold_commits(),
            sure_commits: if is_old { Vec::new() } else { sure_commits },
            staged: Vec::new(),
            decided_at,
            // A coordinator finishes only what is committed, so this holds of its log's tail too.
            finished: state.transactions.finished_commits().filter(|_| !is_old).collect(),
            accepted: accepted.get(&number).copied(),
            is_old,
        };
        Some((number, log))
    };
    (0..COORDINATOR_SHARDS).filter_map(of_shard).collect()
}

/// A group's state after its log up to `last_index`, committed or not, and where that ends.
fn replay<S: StateMachine>(store: &mut Store, id: LogId, last_index: u64) -> Option<(S, LogPosition)> {
    replay_observed(store, id, last_index, |_, _| {})
}

/// The same, and it shows `observe` the state after each entry, with that one's index.
fn replay_observed<S: StateMachine>(
    store: &mut Store,
    id: LogId,
    last_index: u64,
    mut observe: impl FnMut(&S, u64),
) -> Option<(S, LogPosition)> {
    const UNREADABLE: &str = "a log that has passed its checksums is in a format that this build reads";
    let (log, mut state) = (store.has_log(id).then(|| store.log(id))?, S::default());
    let last = replay_uncommitted(&log, last_index, |entry| match entry {
        Committed::Snapshot(bytes) => state = S::from_snapshot(bytes).expect(UNREADABLE),
        Committed::Entry { position, command, .. } => {
            state.apply(position.index, &stored::decode(command).expect(UNREADABLE));
            observe(&state, position.index);
        }
    });
    Some((state, last))
}
