//! Where the map that a cluster was restored from ended.
//!
//! The old cluster may have uploaded more after that. The new map has no place for those objects, but they may be the
//! last copies of saved records, so the sweep leaves them. An empty object says which they are, by its name.

use bytes::Bytes;
use futures_util::future::join_all;
use tidelog_control::{Attempt, JUMP, Map, Standing};
use tidelog_protocol::PartitionId;

use crate::bucket::retried;
use crate::sizes::AT_ONCE;
use crate::{Bucket, Error};

const FOLDER: &str = "restored-from";
const ONLY: &str = "only-";

/// Some partitions that a restored cluster does not know, and the last attempt of the map that it was restored from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Horizon {
    unknown: Unknown,
    last_attempt: Attempt,
}

#[derive(Clone, Copy, Debug)]
enum Unknown {
    Above(PartitionId),
    /// The child of a reshard that the restore has rolled back, and that the old cluster may have finished.
    Only(PartitionId),
}

impl Horizon {
    /// Gives those of `old`, once it is told what that has been restored as.
    pub fn of(old: &Map) -> impl FnOnce(&Map) -> Vec<Self> + use<> {
        let (last, last_attempt) = (old.last_partition(), old.last_attempt());
        let planned = Vec::from_iter(old.intents().flat_map(|it| &it.children).map(|child| child.id));
        move |restored| {
            let dropped = planned.into_iter().filter(|id| restored.standing(*id) == Standing::Gone);
            let unknown = dropped.map(Unknown::Only).chain([Unknown::Above(last)]);
            unknown.map(|unknown| Self { unknown, last_attempt }).collect()
        }
    }

    /// The same, from a map that has been restored at version 3 or later.
    pub fn of_last_restore(map: &Map) -> Vec<Self> {
        let Some(&(last, last_attempt, ref dropped)) = map.restored_from().last() else { return Vec::new() };
        let unknown = dropped.iter().copied().map(Unknown::Only).chain([Unknown::Above(last)]);
        unknown.map(|unknown| Self { unknown, last_attempt }).collect()
    }

    /// The restored cluster must not start before this has succeeded.
    pub async fn write_all(bucket: &dyn Bucket, all: &[Self]) -> Result<(), Error> {
        for batch in all.chunks(AT_ONCE) {
            let written = join_all(batch.iter().map(|it| retried(|| it.write(bucket)))).await;
            written.into_iter().collect::<Result<(), _>>()?;
        }
        Ok(())
    }

    async fn write(self, bucket: &dyn Bucket) -> Result<(), Error> {
        let name = match self.unknown {
            Unknown::Above(id) => format!("{FOLDER}/{id}-{}", self.last_attempt.0),
            Unknown::Only(id) => format!("{FOLDER}/{ONLY}{id}-{}", self.last_attempt.0),
        };
        match bucket.create(&name, Bytes::new()).await {
            Err(Error::Taken(_)) => Ok(()),
            created => created,
        }
    }

    /// Those of the restores that have led to `map`. One that was never finished has made nothing jump.
    pub async fn behind(bucket: &dyn Bucket, map: &Map) -> Result<Vec<Self>, Error> {
        if map.last_partition().0 < JUMP {
            return Ok(Vec::new());
        }
        let parse = |name: &String| {
            let (id, attempt) = name.split_once('/')?.1.rsplit_once('-')?;
            let only = id.strip_prefix(ONLY);
            let id = PartitionId(only.unwrap_or(id).parse().ok()?);
            let unknown = if only.is_some() { Unknown::Only(id) } else { Unknown::Above(id) };
            let is_passed = id.0 / JUMP < map.last_partition().0 / JUMP;
            is_passed.then_some(Self { unknown, last_attempt: Attempt(attempt.parse().ok()?) })
        };
        let horizons = bucket.list_all(FOLDER).await?;
        Ok(horizons.iter().filter_map(parse).filter(|it| !it.is_of_a_failed_try(map)).collect())
    }

    /// A restore that loses its race tries again, with a later map.
    fn is_of_a_failed_try(self, map: &Map) -> bool {
        let (Unknown::Above(id) | Unknown::Only(id)) = self.unknown;
        let restored = map.restored_from().iter().find(|(last, ..)| last.0 / JUMP == id.0 / JUMP);
        restored.is_some_and(|(last, attempt, rolled_back)| {
            let is_its_own = match self.unknown {
                Unknown::Above(_) => id == *last,
                Unknown::Only(_) => rolled_back.contains(&id),
            };
            *attempt != self.last_attempt || !is_its_own
        })
    }

    /// Whether this upload of the old cluster's was under way, and the restore took a salvaged object, which may be only its start.
    pub fn has_passed_over(self, upload: Attempt, own: Attempt) -> bool {
        let last = self.last_attempt.0;
        upload.0 <= last && (last + JUMP / 4..last + JUMP).contains(&own.0)
    }

    /// Whether the old cluster wrote this object later, for a partition that is unknown or `is_kept` still.
    pub fn is_before(self, (id, attempt): (PartitionId, Attempt), is_kept: bool) -> bool {
        let is_unknown = match self.unknown {
            Unknown::Above(last) => id > last,
            Unknown::Only(dropped) => id == dropped,
        };
        // A salvage's attempts are further on.
        let last = self.last_attempt.0;
        (last + 1..last + JUMP / 4).contains(&attempt.0) && (is_kept || is_unknown)
    }
}
