//! The cluster's version. It only rises, and every node in the map speaks it.

use tidelog_protocol::Version;
use tidelog_protocol::wire::Refusal;

use super::{Map, NodeInfo};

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
        self.version = version;
        Ok(())
    }

    /// The nodes that may run again.
    pub(crate) fn present(&self) -> impl Iterator<Item = &NodeInfo> {
        self.nodes().filter(|node| !node.superseded)
    }
}
