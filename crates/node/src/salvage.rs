//! Reading a stopped node's folder for `tidelog salvage`. Its logs are only read, as for a forced seal.
//!
//! A restore takes a salvaged folder for all that its node ever acknowledged. So the folder is marked before its list
//! is published, and a node starts on a marked folder only once that list has been [withdrawn](Salvage::withdraw).

use std::sync::Arc;

use rand::Rng;
use tidelog_control::{Attempt, Folder, Map, Remains, Salvaged, Standing};
use tidelog_protocol::{ClusterId, LogId, Partition, PartitionId, Random};
use tidelog_replica::{Spec, SurvivingLog};
use tidelog_storage::{Disk, Export, FileName, OpenError, Store};
use tidelog_tiering::{Bucket, Catalogue, salvage};

use crate::map_copy::MapCopy;
use crate::{Config, suspicion};

/// A folder that is being salvaged.
pub struct Salvage {
    disk: Arc<dyn Disk>,
    store: Store,
    map: Map,
    cluster: ClusterId,
    attempt: Attempt,
    chunk_bytes: usize,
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
        let mut store = Store::open(disk.clone(), config.storage, random)?;
        let map = MapCopy::load(&mut store, u64::MAX).map().clone();
        let Some(cluster) = map.store_url().and(map.bootstrap()).map(|it| it.cluster) else {
            return Err(SalvageError::Unfit(
                "its node knew of no object store, so there is nowhere to put it",
            ));
        };
        let (attempt, chunk_bytes) = (salvage::attempt(&map, random.random()), config.tiering.chunk_bytes);
        Ok(Self { disk, store, map, cluster, attempt, chunk_bytes })
    }

    /// Whether a folder has been salvaged, and that has not been withdrawn.
    pub fn is_marked(disk: &dyn Disk) -> Result<bool, OpenError> {
        Ok(disk.list()?.contains(&FileName::Salvaged))
    }

    /// The store that the node's cluster had.
    pub fn url(&self) -> &str {
        self.map.store_url().unwrap_or_default()
    }

    /// Uploads whatever the store lacks, and then the list of it. This blocks between its requests.
    pub async fn upload(mut self, bucket: &dyn Bucket) -> Result<Folder, SalvageError> {
        if Catalogue::newest(bucket).await?.is_none_or(|(_, newest)| newest.cluster != self.cluster) {
            return Err(SalvageError::Unfit(
                "the store is no longer its cluster's: salvage comes before a restore",
            ));
        }
        let is_intact = !self.store.was_damaged() && !suspicion::is_suspect(&self.store);
        let mut folder = Folder { is_intact, ..self.empty_folder() };
        for id in self.map.placed_on(folder.node).collect::<Vec<_>>() {
            let Some((mut log, export)) = self.read(id) else { continue };
            if let Some(export) = export {
                log.object = salvage::upload(bucket, (id, self.attempt), log.remains.ending, export).await?;
            }
            log.is_intact &= log.object.is_some() || log.remains.start.is_none();
            folder.logs.insert(id, log);
        }
        self.mark(true)?;
        self.publish(bucket, folder).await
    }

    /// Tells the store that the node may save more than was salvaged. It publishes a later list with nothing in it,
    /// since deleting the earlier one would not undo a write of it that has yet to land.
    pub async fn withdraw(self, bucket: &dyn Bucket) -> Result<(), SalvageError> {
        self.publish(bucket, self.empty_folder()).await?;
        Ok(self.mark(false)?)
    }

    fn empty_folder(&self) -> Folder {
        let (node, boots) = (self.store.node(), self.store.boots().collect());
        Folder { node, boots, is_intact: false, logs: Default::default() }
    }

    async fn publish(&self, bucket: &dyn Bucket, folder: Folder) -> Result<Folder, SalvageError> {
        let list = salvage::List { map: self.map.clone(), folder };
        salvage::publish(bucket, (self.cluster, self.attempt), &list).await?;
        Ok(list.folder)
    }

    fn mark(&self, is_salvaged: bool) -> Result<(), OpenError> {
        match is_salvaged {
            true => self.disk.resize(FileName::Salvaged, 0)?,
            false => self.disk.remove(FileName::Salvaged)?,
        }
        Ok(self.disk.sync_folder()?)
    }

    /// What the folder has of a partition that the store lacks.
    fn read(&mut self, id: PartitionId) -> Option<(Salvaged, Option<Export>)> {
        let (map, store) = (&self.map, &mut self.store);
        let (partition, opens_at) = match map.standing(id) {
            Standing::Reserved(intent, _) => (intent.offspring(0).find(|child| child.id == id)?, None),
            Standing::Open(it) | Standing::Sealed(it) if map.object(id).is_none() => {
                (it.clone(), map.was_born_open(it).then_some(it.start))
            }
            _ => return None,
        };
        if let Some((ending, export)) = partition.ending.zip(store.export(id, self.chunk_bytes)) {
            let remains = Remains { partition: id, start: Some(partition.start), is_sealed: true, ending };
            let (stopped_for, parents_endings, object) = Default::default();
            let file = Salvaged {
                remains,
                committed: ending,
                stopped_for,
                parents_endings,
                is_intact: true,
                object,
            };
            return Some((file, export().ok()));
        }
        let log = store.has_log(LogId::Partition(id)).then(|| store.log(LogId::Partition(id)))?;
        let Partition { stream, range, .. } = partition;
        let (hash, (replicas, forgotten_producers)) = (map.stream(stream)?.hash, Default::default());
        let spec = Spec { id, stream, range, hash, replicas, opens_at, forgotten_producers };
        let survivor = SurvivingLog::read(&spec, u64::MAX, store);
        let (start, ending) = (survivor.start(), survivor.ending());
        let committed = SurvivingLog::read(&spec, log.committed(), store).ending();
        let remains = Remains { partition: id, start, is_sealed: survivor.is_sealed(), ending };
        let export = start
            .and_then(|start| store.export_log(&Partition { start, ..partition }, ending, self.chunk_bytes));
        let is_intact = !log.is_demoted() && ending.position.index == log.last_index();
        let (stopped_for, parents_endings) = (survivor.stopped_for(), survivor.parents_endings().to_vec());
        Some((Salvaged { remains, committed, stopped_for, parents_endings, is_intact, object: None }, export))
    }
}
