//! Writing the objects that the map asks this node for.

use std::collections::BTreeMap;

use tidelog_control::{Attempt, Map, Object, Standing};
use tidelog_protocol::{Digest, Ending, PartitionId};
use tidelog_storage::{Export, Store, Unavailable};

use crate::bucket::retried;
use crate::job::Jobs;
use crate::reads::Source;
use crate::{Bucket, Error, Name, Options, Stored, catalogue};

/// Small files wait for the store and not for the processor, so several go at once.
const MAX_RUNNING: usize = 8;

#[derive(Default)]
pub(crate) struct Uploads {
    /// The memory that each one under way may need, counting a chunk once.
    running: BTreeMap<Attempt, usize>,
    /// Those that are over, until the map says so too.
    ended: BTreeMap<Attempt, (PartitionId, Option<Object>)>,
    /// The index of the map, if it has nothing that could be started. It may list thousands of other nodes' uploads.
    idle_at: Option<u64>,
    /// The index of the map whose attempts it last gave up.
    given_up_at: Option<u64>,
    /// Its last object that was seen to be in the store with the catalogues.
    landmark: Option<Name>,
}

pub(crate) type Uploaded = (PartitionId, Attempt, Result<Object, Failure>);

pub(crate) enum Failure {
    /// The node's own file is damaged.
    File,
    Store(Error),
}

impl Uploads {
    /// Starts as many of this node's attempts as there is room for, oldest first.
    pub fn start(&mut self, map: &Map, store: &Store, chunk_bytes: usize, jobs: &mut Jobs<Uploaded>) {
        if self.idle_at.replace(map.index()) == Some(map.index()) {
            return;
        }
        self.forget_the_ended(map);
        for (id, upload) in map.uploads().filter(|(_, upload)| upload.boot == store.boot()) {
            let attempt = upload.attempt;
            if self.running.len() >= MAX_RUNNING || self.running.values().sum::<usize>() >= chunk_bytes {
                return;
            }
            if self.running.contains_key(&attempt) || self.ended.contains_key(&attempt) {
                continue;
            }
            let Standing::Sealed(partition) = map.standing(id) else { continue };
            let Some((ending, export)) = partition.ending.zip(store.export(id, chunk_bytes)) else {
                self.idle_at = None;
                continue;
            };
            self.running.insert(attempt, ending.bytes.min(chunk_bytes as u64) as usize);
            let landmark = self.landmark;
            jobs.spawn_blocking(async move |bucket| {
                let result = async {
                    let object = write(&*bucket, (id, attempt), ending, export()?).await?;
                    confirm(&*bucket, landmark).await.map(|()| object).map_err(Failure::Store)
                };
                (id, attempt, result.await)
            });
        }
    }

    /// Fails the attempts that it has not started, so that other holders get them.
    pub fn give_up(&mut self, map: &Map, store: &Store) {
        self.idle_at = None;
        if self.given_up_at.replace(map.index()) != Some(map.index()) {
            self.forget_the_ended(map);
            let ours = map.uploads().filter(|(_, upload)| upload.boot == store.boot());
            for (id, upload) in ours.filter(|(_, upload)| !self.running.contains_key(&upload.attempt)) {
                self.ended.entry(upload.attempt).or_insert((id, None));
            }
        }
    }

    fn forget_the_ended(&mut self, map: &Map) {
        self.ended.retain(|attempt, (id, _)| map.upload(*id).is_some_and(|it| it.attempt == *attempt));
    }

    pub fn finish(&mut self, id: PartitionId, attempt: Attempt, object: Option<Object>) {
        self.running.remove(&attempt);
        self.landmark = object.map(|_| Name::Data(id, attempt)).or(self.landmark);
        self.idle_at = None;
        self.ended.insert(attempt, (id, object));
    }

    pub fn outcomes(&self) -> Vec<(Attempt, Option<Object>)> {
        self.ended.iter().map(|(attempt, (_, object))| (*attempt, *object)).collect()
    }
}

/// Fails unless this is the cluster's store. A folder that is no longer mounted takes writes, and gives them back.
async fn confirm(bucket: &dyn Bucket, landmark: Option<Name>) -> Result<(), Error> {
    match landmark {
        Some(name) if catalogue::has(bucket, name).await? => Ok(()),
        _ => catalogue::confirm(bucket, 1).await,
    }
}

/// Writes an object, and then reads it back as if there were no other copy.
pub(crate) async fn write(
    bucket: &dyn Bucket,
    (id, attempt): (PartitionId, Attempt),
    ending: Ending,
    mut export: Export,
) -> Result<Object, Failure> {
    let (name, mut is_unreadable) = (Name::Data(id, attempt), false);
    let parts = export.by_ref().inspect(|part| is_unreadable |= part.is_err());
    let uploaded = bucket
        .upload(&name.to_string(), ending.bytes, &mut parts.map(|it| it.map_err(|_| name.damaged())))
        .await;
    uploaded.map_err(|error| if is_unreadable { Failure::File } else { Failure::Store(error) })?;
    let (bytes, footer_bytes) = export.sizes();
    let object = Object { attempt, bytes, footer_bytes };
    verify(bucket, id, object, ending).await.map(|()| object).map_err(Failure::Store)
}

/// Checks every piece of an object, and that its records are those that the partition ended with.
pub async fn verify(
    bucket: &dyn Bucket,
    id: PartitionId,
    object: Object,
    ending: Ending,
) -> Result<(), Error> {
    let source = verify_records(bucket, id, object, ending).await?;
    source.check_table(bucket).await?;
    source.read_keys(bucket, |_| {}).await
}

/// The same, without its tables.
pub(crate) async fn verify_records(
    bucket: &dyn Bucket,
    id: PartitionId,
    object: Object,
    ending: Ending,
) -> Result<Source, Error> {
    let stored = Stored { id, object, digest: ending.digest, offsets: None };
    let source = Source::open(bucket, stored, Options::default().small_bytes).await?;
    let (layout, mut digest) = (&source.layout, Digest::default());
    for chunk in layout.chunks_from(0) {
        let bytes = retried(|| source.get(bucket, layout.chunk_span(chunk))).await?;
        digest = layout.prove(chunk, &bytes, digest).map_err(|_| source.damaged())?;
    }
    let is_right = digest == ending.digest && layout.ending().offset == ending.offset;
    if is_right { Ok(source) } else { Err(source.damaged()) }
}

impl From<Unavailable> for Failure {
    fn from(_: Unavailable) -> Self {
        Self::File
    }
}
