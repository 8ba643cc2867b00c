//! An entry between its draft and the log. Its block is packed in a task, while the node drafts other partitions' entries.

use self_cell::self_cell;
use tidelog_block::{Block, Draft, Packer, Sampling};
use tidelog_protocol::work::Task;

use crate::PartitionRequest;

self_cell!(
    /// A block's draft, with the requests whose values it borrows.
    pub(crate) struct OwnedDraft {
        owner: Vec<PartitionRequest>,
        #[covariant]
        dependent: Draft,
    }
);

/// A block, and what its packing has shown of the partition's values.
pub(crate) type Packed = (Box<Block>, Sampling);

impl OwnedDraft {
    /// Its records were sent as so many `bytes`.
    pub fn pack(mut self, bytes: usize, mut sampling: Sampling) -> Task<Packed> {
        Task::spawn(bytes, move || {
            let block = self.with_dependent_mut(|_, draft| {
                let draft = std::mem::replace(draft, Draft::new(0, Default::default(), None));
                Packer::default().block(draft, &mut sampling)
            });
            (Box::new(block), sampling)
        })
    }
}
