//! Which client would carry a [signal](crate::signals) across a cut, and the form in which it is trusted with one.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::Caller;
use tidelog_protocol::{Cipher, ClusterId, Instant, NodeId, PartitionId, codec, frame};
use tidelog_replica::Signal;

use crate::message::MapUpdate;

/// It must fit in a client's frame. A last piece of a key table is far smaller.
const MAX_FORWARDED_BYTES: usize = frame::MAX_REQUEST_BYTES / 2;

/// A signal can be sent again by whoever has carried it, and its answer may be megabytes of the map's changes.
const CHANGES_BYTES_PER_MICROSECOND: usize = 8;
const CHANGES_BURST: Duration = Duration::from_millis(250);

/// What a client forwards, after the cluster's id.
#[derive(Serialize, Deserialize)]
pub(crate) enum Forwarded {
    /// From a node whose map has got to that index.
    Signal { from: (NodeId, u64), to: PartitionId, replicas: Vec<NodeId>, signal: Signal },
    /// Once a reshard's outcome is published, its coordinator is gone, and only the map can tell of it.
    Map(MapUpdate),
}

pub(crate) struct Forwarding {
    /// With security off there is none, and none is needed: any client could as well say that it is a node.
    cipher: Option<Arc<dyn Cipher>>,
    /// The last client that was seen to be held up by a reshard, and when.
    forwarder: Option<(Instant, Caller)>,
    /// Until when the changes that it has sent use up their rate.
    changes_sent_until: Instant,
}

impl Forwarding {
    pub fn new(cipher: Option<Arc<dyn Cipher>>) -> Self {
        Self { cipher, forwarder: None, changes_sent_until: Instant::default() }
    }

    pub fn offer(&mut self, now: Instant, client: Caller) {
        self.forwarder = Some((now, client));
    }

    pub fn forwarder(&self, now: Instant) -> Option<Caller> {
        self.forwarder.filter(|(at, _)| now - *at < RECENT).map(|(_, client)| client)
    }

    /// What `find` gives, unless too much has been sent lately. A signal that needs it comes again.
    pub fn pace_changes(
        &mut self,
        now: Instant,
        find: impl FnOnce() -> Option<MapUpdate>,
    ) -> Option<MapUpdate> {
        let changes = (self.changes_sent_until <= now + CHANGES_BURST).then(find)??;
        let time =
            Duration::from_micros((codec::encoded_bytes(&changes) / CHANGES_BYTES_PER_MICROSECOND) as u64);
        self.changes_sent_until = self.changes_sent_until.max(now) + time;
        Some(changes)
    }

    /// The bytes to give a client, unless they are too many.
    pub fn pack(&self, cluster: ClusterId, message: &Forwarded) -> Option<Vec<u8>> {
        let mut bytes = codec::encode(&(cluster, message));
        if let Some(cipher) = &self.cipher {
            bytes = cipher.encrypt(bytes);
        }
        (bytes.len() <= MAX_FORWARDED_BYTES).then_some(bytes)
    }

    /// What a client has brought, if a node of this `cluster` packed it.
    pub fn unpack(&self, cluster: ClusterId, bytes: &[u8]) -> Option<Forwarded> {
        let decrypted = self.cipher.as_ref().map_or(Some(bytes.into()), |cipher| cipher.decrypt(bytes))?;
        let (theirs, message) = codec::decode::<(ClusterId, _)>(&decrypted).ok()?;
        (theirs == cluster).then_some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signal_that_is_sent_again_and_again_is_answered_at_a_bounded_rate() {
        let mut forwarding = Forwarding::new(None);
        let megabyte = || Some(MapUpdate::Changes { after: 0, changes: vec![(1, vec![0; 1 << 20].into())] });
        let mut answered_at = |seconds| {
            let now = Instant(0) + Duration::from_secs(seconds);
            (0..100).filter_map(|_| forwarding.pace_changes(now, megabyte)).count()
        };
        assert_eq!([1, 1, 2].map(&mut answered_at), [2, 0, 2]);
    }
}
