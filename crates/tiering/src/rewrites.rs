//! Putting back the lost object of a partition that has one holder.
//!
//! That holder's file may have rot that nobody has met. If the map forgot the object first, a failed upload would leave no
//! name to put the old object back under. So the holder reads its file through, and writes the object under its old name.

use std::collections::BTreeMap;

use tidelog_control::{Attempt, Map, Object, Standing};
use tidelog_protocol::{Ending, NodeId, PartitionId, marks};
use tidelog_storage::{Export, Store, Unavailable};

use crate::job::Jobs;
use crate::uploads::{self, Failure};
use crate::{Bucket, Error, Name, catalogue, verify};

/// The objects that the metadata leader has asked for. It asks again whenever it finds one still missing.
#[derive(Default)]
pub(crate) struct Rewrites {
    /// Each with the node that asked.
    wanted: BTreeMap<(PartitionId, Attempt), NodeId>,
    is_running: bool,
}

pub(crate) type Rewritten = (NodeId, PartitionId, Attempt, Result<Verdict, Failure>);

pub(crate) enum Verdict {
    /// The store has the object that the map names.
    Whole,
    /// The file is sound, but the old name has other bytes, or the file gives another layout.
    NeedsNewName,
}

impl Rewrites {
    pub fn want(&mut self, leader: NodeId, objects: Vec<(PartitionId, Attempt)>) {
        self.wanted.extend(objects.into_iter().map(|object| (object, leader)));
    }

    /// They run one at a time.
    pub fn start(&mut self, map: &Map, store: &Store, chunk_bytes: usize, jobs: &mut Jobs<Rewritten>) {
        while !self.is_running
            && let Some(((id, attempt), leader)) = self.wanted.pop_first()
        {
            if let Standing::Sealed(partition) = map.standing(id)
                && map.holds_object(id, attempt)
                && let Some((object, ending)) = map.object(id).zip(partition.ending)
                && let Some(exports) = store.export(id, chunk_bytes).zip(store.export(id, chunk_bytes))
            {
                self.is_running = true;
                jobs.spawn_blocking(async move |bucket| {
                    (leader, id, attempt, rewrite(&*bucket, (id, object, ending), exports).await)
                });
            }
        }
    }

    pub fn finish(&mut self, id: PartitionId, attempt: Attempt) {
        self.is_running = false;
        self.wanted.remove(&(id, attempt));
    }
}

async fn rewrite<Open: FnOnce() -> Result<Export, Unavailable>>(
    bucket: &dyn Bucket,
    (id, object, ending): (PartitionId, Object, Ending),
    (to_check, to_upload): (Open, Open),
) -> Result<Verdict, Failure> {
    match verify(bucket, id, object, ending).await {
        Ok(()) => return Ok(Verdict::Whole),
        Err(Error::Missing(_) | Error::Damaged(_)) => {}
        Err(error) => return Err(Failure::Store(error)),
    }
    let mut trial = to_check()?;
    trial.try_for_each(|part| part.map(drop))?;
    catalogue::confirm(bucket, 1).await.map_err(Failure::Store)?;
    // What has the name now may be another history's last copy, so it is never overwritten.
    let is_taken = catalogue::has(bucket, Name::Data(id, object.attempt)).await.map_err(Failure::Store)?;
    if is_taken || !trial.has_made(ending, (object.bytes, object.footer_bytes)) {
        return Ok(Verdict::NeedsNewName);
    }
    marks::reached("a lost object was written again under its old name");
    match uploads::write(bucket, (id, object.attempt), ending, to_upload()?).await {
        Err(Failure::Store(Error::Damaged(_))) => Ok(Verdict::NeedsNewName),
        written => written.map(|_| Verdict::Whole),
    }
}
