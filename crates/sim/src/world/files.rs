//! The sealed files on the disks themselves, whatever the nodes say of them.

use tidelog_control::Standing;
use tidelog_protocol::PartitionId;

use super::World;

impl World {
    /// The partitions that are sealed, in order.
    pub(super) fn sealed_partitions(&self) -> Vec<PartitionId> {
        let map = self.map();
        let mut placed: Vec<_> = map.nodes().flat_map(|node| map.placed_on(node.member.id)).collect();
        placed.retain(|id| matches!(map.standing(*id), Standing::Sealed(_)));
        placed.sort_unstable();
        placed.dedup();
        placed
    }

    /// Those of a sealed partition's holders whose disks have its file.
    pub(crate) fn holders_with_file(&self, id: PartitionId) -> Vec<usize> {
        let Standing::Sealed(partition) = self.map().standing(id) else { return Vec::new() };
        let holders = partition.replicas.iter().filter_map(|holder| self.node_of(*holder));
        holders
            .filter(|node| self.servers[*node].disk.sealed_file(id).is_ok_and(|it| !it.is_empty()))
            .collect()
    }

    /// Some way in which the holders of a sealed file do not all have the same bytes.
    pub fn any_file_trouble(&self) -> Option<String> {
        self.sealed_partitions().into_iter().find_map(|id| self.file_trouble(id))
    }

    /// Replicas repair each other byte for byte, so every holder must come to have the very same file.
    pub(super) fn file_trouble(&self, id: PartitionId) -> Option<String> {
        let Standing::Sealed(partition) = self.map().standing(id) else { return None };
        let holders = partition.replicas.iter().filter_map(|holder| self.node_of(*holder));
        let files: Vec<_> = holders
            .map(|node| (node, self.servers[node].disk.sealed_file(id).ok().filter(|it| !it.is_empty())))
            .collect();
        let (first, expected) = files.first()?;
        files.iter().find_map(|(node, file)| match file {
            None => Some(format!("n{node} has no file of partition {id}")),
            Some(_) => (file != expected)
                .then(|| format!("n{first} and n{node} have different files of partition {id}")),
        })
    }
}
