//! The object by which a real restore tells the old cluster's nodes that it has taken their place.
//!
//! The claim keeps that cluster from changing the store, but only its metadata leader reads catalogues, and it may have none. So each
//! node asks for this small object by itself. Only a restore writes one, so neither a clone nor an unrelated cluster closes anybody.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_control::Map;
use tidelog_protocol::{ClusterId, Instant};

use crate::bucket::retried;
use crate::job::Jobs;
use crate::{Bucket, Error, Name, record};

/// A replaced node goes on for about this long, and an idle one makes a request as often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The longest that a node's first writes wait for a store that does not answer.
const PATIENCE: Duration = Duration::from_secs(1);

/// Says that a cluster has been replaced. A later restore's is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    /// The number of the catalogue by which the restore claimed the store.
    pub claim: u64,
    /// The restored cluster.
    pub by: ClusterId,
}

/// Fences every cluster that the restored `map` has replaced. This follows the catalogue `claim`, which has that map.
pub(crate) async fn raise(bucket: &dyn Bucket, map: &Map, claim: u64) -> Result<(), Error> {
    let Some(fence) = map.bootstrap().map(|it| Fence { claim, by: it.cluster }) else { return Ok(()) };
    for forebear in map.forebears().iter().filter(|it| it.is_replaced) {
        retried(|| record::write(bucket, Name::Fence(forebear.cluster), &fence)).await?;
    }
    Ok(())
}

async fn look(bucket: &dyn Bucket, cluster: ClusterId) -> Option<Fence> {
    let name = Name::Fence(cluster);
    bucket.size(&name.to_string()).await.ok()??;
    // Its nodes may have lost an earlier claim to another restore, and so be among their own forebears.
    record::read::<Fence>(bucket, name).await.ok().filter(|it| it.by != cluster)
}

/// When a look began, and the fence that it found.
pub(crate) type Looked = (Instant, Option<Fence>);

/// One node's looks for its own cluster's fence.
#[derive(Default)]
pub(crate) struct Watch {
    /// `NEVER` while one is under way.
    due_at: Instant,
    /// When the node started or woke, until a later look has ended or has taken too long.
    unsure_since: Option<Instant>,
}

impl Watch {
    /// The node has been away, and its cluster may have been replaced meanwhile.
    pub fn doubt(&mut self, now: Instant) {
        *self = Self { due_at: now, unsure_since: Some(now) };
    }

    pub fn is_unsure(&self) -> bool {
        self.unsure_since.is_some()
    }

    /// Says when to be called again.
    pub fn turn(&mut self, now: Instant, cluster: ClusterId, jobs: &mut Jobs<Looked>) -> Instant {
        self.unsure_since.take_if(|since| now - *since >= PATIENCE);
        if self.due_at <= now {
            self.due_at = Instant::NEVER;
            jobs.spawn(async move |bucket: Arc<dyn Bucket>| (now, look(&*bucket, cluster).await));
        }
        self.unsure_since.map_or(self.due_at, |since| self.due_at.min(since + PATIENCE))
    }

    /// A look that has failed counts too, since no write waits for a store that is down.
    pub fn finish(&mut self, began_at: Instant) {
        self.unsure_since.take_if(|since| *since <= began_at);
        self.due_at = began_at + LOOK_EVERY;
    }
}
