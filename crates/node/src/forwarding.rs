//! Which client would carry a [signal](crate::signals) across a cut, and the form in which it is trusted with one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::Caller;
use tidelog_protocol::{Cipher, ClusterId, Instant, NodeId, PartitionId, codec, frame};
use tidelog_replica::Signal;

use crate::message::MapUpdate;

/// It must fit in a client's frame. A last piece of a key table is far smaller.
const MAX_FORWARDED_BYTES: usize = frame::MAX_REQUEST_BYTES / 2;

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
}

impl Forwarding {
    pub fn new(cipher: Option<Arc<dyn Cipher>>) -> Self {
        Self { cipher, forwarder: None }
    }

    pub fn offer(&mut self, now: Instant, client: Caller) {
        self.forwarder = Some((now, client));
    }

    pub fn forwarder(&self, now: Instant) -> Option<Caller> {
        self.forwarder.filter(|(at, _)| now - *at < RECENT).map(|(_, client)| client)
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
