//! Flat blocks, for a test's node that poses as an older release. No other node writes them.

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
