//! Where the map that a cluster was restored from ended.
//!
//! The old cluster may have uploaded more after that. The new map has no place for those objects, but they may be the
//! last copies of saved records, so the sweep leaves them. An empty object says which they are, by its name.

use bytes::Bytes;
use tidelog_control::{Attempt, JUMP, Map};
use tidelog_protocol::PartitionId;

use crate::{Bucket, Error};

const FOLDER: &str = "restored-from";

/// The last partition and the last attempt of a map that has been restored.
#[derive(Clone, Copy, Debug)]
pub struct Horizon(PartitionId, Attempt);

impl Horizon {
    pub(crate) fn of(map: &Map) -> Self {
        Self(map.last_partition(), map.last_attempt())
    }

    pub(crate) async fn write(self, bucket: &dyn Bucket) -> Result<(), Error> {
        match bucket.create(&format!("{FOLDER}/{}-{}", self.0.0, self.1.0), Bytes::new()).await {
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
            let (id, attempt) = name.split_once('/')?.1.split_once('-')?;
            Some(Self(PartitionId(id.parse().ok()?), Attempt(attempt.parse().ok()?)))
        };
        let is_passed = |it: &Self| it.0.0 / JUMP < map.last_partition().0 / JUMP;
        Ok(bucket.list_all(FOLDER).await?.iter().filter_map(parse).filter(is_passed).collect())
    }

    /// Whether the old cluster wrote this object later, for a partition that is unknown or `is_kept` still.
    pub fn is_before(self, (id, attempt): (PartitionId, Attempt), is_kept: bool) -> bool {
        // A salvage's attempts are further on.
        (self.1.0 + 1..self.1.0 + JUMP / 4).contains(&attempt.0) && (is_kept || id > self.0)
    }
}
