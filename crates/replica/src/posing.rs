//! Flat blocks, for a cluster that can never migrate, and for a test's node that poses as an older release.

use tidelog_block::Block;
use tidelog_protocol::BlockWriter;

/// The block that such a release made of the same records.
pub(crate) fn flatten(block: &Block) -> Block {
    let (mut flat, mut encoded) = (BlockWriter::new(block.first_offset(), 0), Vec::new());
    for saved in block.records().expect("it has just been packed") {
        encoded.clear();
        saved.record.encode_into(&mut encoded);
        flat.push(&encoded);
    }
    Block::parse(flat.finish(block.saved_at())).expect("it has just been written")
}
