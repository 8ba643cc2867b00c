//! Stream ids that say whose they are.
//!
//! Release 0.2 numbered streams from 1 in every cluster, and its clients and checkpoints carry nothing else to tell
//! clusters by. From [`Version::SAFEGUARDS`] on, an id ends in a *mark*: some bits of its cluster's id.

use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{StreamId, Version};

use super::Map;

const MARKS: u64 = StreamId::MARKS;

impl Map {
    /// Ids only rise.
    pub(super) fn next_stream_id(&self) -> StreamId {
        let last = self.last_stream.0;
        match self.bootstrap().filter(|_| self.has_safeguards()) {
            Some(bootstrap) => StreamId((last / MARKS + 1) * MARKS + mark_of(bootstrap)),
            None => StreamId(last + 1),
        }
    }

    /// No stream so far has had a higher id.
    pub fn last_stream(&self) -> StreamId {
        self.last_stream
    }

    /// Whether this cluster can never have had a stream of this id, however far behind this map is. A restored one has had
    /// other clusters' streams.
    #[inline]
    pub fn is_foreign(&self, StreamId(id): StreamId) -> bool {
        self.bootstrap().filter(|it| it.restore_from.is_none()).is_some_and(|bootstrap| match id < MARKS {
            true => bootstrap.version >= Version::SAFEGUARDS,
            false => id % MARKS != mark_of(bootstrap),
        })
    }
}

fn mark_of(bootstrap: &Bootstrap) -> u64 {
    bootstrap.cluster.0 % MARKS
}
