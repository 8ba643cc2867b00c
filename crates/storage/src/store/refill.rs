//! Making whole again the entries that replay found [hollow](super::placing).

use tidelog_protocol::marks;

use crate::log::Content;
use crate::segment::{Chunk, SegmentFile};
use crate::{Entry, Unreadable};

/// A chunk that was placed, and is not known to be settled.
#[derive(Clone, Copy)]
pub struct Reference {
    pub chunk: Chunk,
    /// No entry before this one relies on it.
    pub first_hollow: u64,
}

/// Reads the entries back. If a chunk is damaged, the log is cut short before the first entry that is lost.
pub fn refill(content: &mut Content, references: &[Reference], file: &SegmentFile) -> Result<(), Unreadable> {
    let (mut image, mut first_lost) = (content.image(), u64::MAX);
    let first = image.outline.settled() + 1;
    for Reference { chunk, first_hollow } in references.iter().filter(|it| it.chunk.last_index >= first) {
        let Ok(entries) = read_exactly(chunk, file) else {
            first_lost = first_lost.min(first.max(*first_hollow));
            continue;
        };
        marks::reached("storage: hollow entry refilled");
        for entry in entries {
            let held = entry.index.checked_sub(first).and_then(|at| image.entries.get_mut(at as usize));
            if let Some(held) = held.filter(|held| held.term == entry.term) {
                *held = entry;
            }
        }
    }
    *content = image.into();
    if first_lost > content.tail.last_index() {
        return Ok(());
    }
    marks::reached("storage: placed chunk lost");
    content.cut_short(first_lost - 1);
    Err(Unreadable)
}

/// Another chunk may lie there by now, whose pieces would pass their own checks.
fn read_exactly(chunk: &Chunk, file: &SegmentFile) -> Result<Vec<Entry>, Unreadable> {
    let bytes = file.read(chunk.region.at, chunk.region.bytes as usize)?;
    if chunk.region.holds(&bytes) { Ok(chunk.decode(file, &bytes)?) } else { Err(Unreadable) }
}
