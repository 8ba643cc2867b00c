//! The cluster's version. It only rises, and every node in the map speaks it.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Refusal;
use tidelog_protocol::{Stream, StreamId, Version};

use super::{Map, NodeInfo};

/// What a topic's slots know of the keys that it had before [`Version::SAFEGUARDS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OldKeys {
    Unread,
    Claimed,
    /// Such a key is not listed where its record is, so no gathering finds a claim that a forced seal or a restore has lost.
    MayBeLost,
}

impl Map {
    /// Which formats and features the nodes may use.
    pub fn version(&self) -> Version {
        self.version
    }

    /// This is checked here, since a node may have gone back to an old build after the controller looked.
    pub(super) fn upgrade(&mut self, version: Version) -> Result<(), Refusal> {
        if version < self.version {
            let why = format!("the cluster is at version {}, and cannot go back", self.version);
            return Err(Refusal::Invalid(why));
        }
        if let Some(node) = self.present().find(|node| node.versions.check(version).is_err()) {
            let (address, versions) = (&node.member.address, node.versions);
            return Err(Refusal::Invalid(format!(
                "{address} speaks {versions}: restart it with a newer build first"
            )));
        }
        if !self.has_safeguards() && version >= Version::SAFEGUARDS {
            self.safeguards.heirs.first.0 = self.last_partition.0 + 1;
        }
        self.raise_version(version);
        Ok(())
    }

    /// A restore does so too, if its nodes speak a later one than the catalogue has.
    pub(super) fn raise_version(&mut self, version: Version) {
        if !self.has_safeguards() && version >= Version::SAFEGUARDS {
            let topics = self.streams().filter(|it| it.hash.slots().is_some_and(|slots| slots.count() > 1));
            self.safeguards.old_topics = topics.map(|it| (it.id, OldKeys::Unread)).collect();
        }
        self.version = self.version.max(version);
    }

    /// The topics from before [`Version::SAFEGUARDS`] whose slots have yet to be told which keys they had by then.
    pub(crate) fn unread_topics(&self) -> impl Iterator<Item = (&Stream, OldKeys)> {
        let unread = self.safeguards.old_topics.iter().filter(|(_, keys)| **keys != OldKeys::Claimed);
        unread.filter_map(|(id, keys)| Some((self.stream(*id)?, *keys)))
    }

    /// It does nothing for a later topic.
    pub(super) fn note_old_keys(&mut self, topic: StreamId, keys: OldKeys) {
        self.safeguards.old_topics.entry(topic).and_modify(|it| *it = keys);
    }

    /// The nodes that may run again.
    pub(crate) fn present(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes().filter(|node| !node.superseded)
    }
}
