//! The [cluster version](Version) that this node runs at.
//!
//! The map records it, but a copy of the map may lag. So every hello and envelope also begins with its sender's, which is
//! proof that the cluster has got that far. A node takes that version up before it reads on, or stops if it cannot. Hence
//! nothing in a new format reaches an old build, even by way of a third node.

use tidelog_protocol::{UnsupportedVersion, Version, Versions, marks};
use tidelog_storage::Store;

use crate::peers::Peers;

pub(crate) struct VersionCheck {
    pub build: Versions,
    unsupported: Option<UnsupportedVersion>,
}

impl VersionCheck {
    pub fn new(build: Versions) -> Self {
        Self { build, unsupported: None }
    }

    /// The cluster has reached `version`, if not a later one. Returns whether this node can go on.
    pub fn learn(&mut self, version: Version, store: &mut Store, peers: &mut Peers) -> bool {
        let version = self.build.migrated(version);
        if version > store.version() {
            if let Err(unsupported) = self.build.check(version) {
                marks::reached("cluster is at a version that this build does not speak");
                self.unsupported = Some(unsupported);
            } else {
                tracing::info!(%version, "running at this cluster version");
                store.raise_version(version);
                peers.set_version(version);
            }
        }
        self.unsupported.is_none()
    }

    /// If there is one, the node does nothing more.
    pub fn unsupported(&self) -> Option<UnsupportedVersion> {
        self.unsupported
    }
}
