//! Deleted streams whose replicas may not have heard yet.
//!
//! A partition needs no word from the metadata group to take writes. Replicas that are cut off would go on saving records
//! for the name, and tell new clients to send them there. So the name is not used again until too few are left for that.

use std::collections::BTreeSet;

use tidelog_protocol::{NodeId, Numbered, StreamId};

use super::Map;

#[derive(Clone, Debug, PartialEq, Numbered)]
pub(crate) struct Deletion {
    pub name: String,
    /// A node whose map has got this far has heard.
    pub index: u64,
    /// The replicas of each partition that was open, or may have been.
    pub groups: BTreeSet<Vec<NodeId>>,
}

impl Map {
    pub(crate) fn deletions(&self) -> impl Iterator<Item = (StreamId, &Deletion)> {
        self.deletions.iter().map(|(stream, deletion)| (*stream, deletion))
    }

    /// The stream is about to be deleted.
    pub(super) fn note_deletion(&mut self, id: StreamId) {
        let Some(stream) = self.stream(id).filter(|_| self.has_safeguards()) else { return };
        let open = self.open_partitions(id).map(|partition| &partition.replicas);
        let children =
            self.intents().filter(|intent| intent.stream == id).flat_map(|intent| &intent.children);
        let groups = open.chain(children.map(|child| &child.replicas)).cloned().collect();
        let deletion = Deletion { name: stream.name.clone(), index: self.index, groups };
        self.deletions.insert(id, deletion);
    }
}
