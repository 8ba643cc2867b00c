//! Making whole again the entries that replay found [out of line](super::placing).

use tidelog_protocol::marks;

use crate::content::Content;
use crate::segment::{Chunk, SegmentFile};
use crate::{Entry, Unreadable};

/// Reads the entries back from the chunks that were placed and not settled. If one is in none that can be
/// read, the log is cut short before it.
pub fn refill(content: &mut Content, placed: &[Chunk], file: &SegmentFile) -> Result<(), Unreadable> {
    let mut image = content.image();
    let first = image.outline.settled() + 1;
    for entry in placed.iter().flat_map(|chunk| read_exactly(chunk, file).unwrap_or_default()) {
        let held = entry.index.checked_sub(first).and_then(|at| image.entries.get_mut(at as usize));
        if let Some(held) = held.filter(|held| held.is_out_of_line() && held.term == entry.term) {
            marks::reached("storage: out-of-line entry refilled");
            *held = entry;
        }
    }
    let first_lost = image.entries.iter().find(|entry| entry.is_out_of_line()).map(|entry| entry.index);
    *content = image.into();
    let Some(first_lost) = first_lost else { return Ok(()) };
    marks::reached("storage: placed chunk lost");
    content.cut_short(first_lost - 1);
    Err(Unreadable)
}

/// Another chunk may lie there by now, whose pieces would pass their own checks.
fn read_exactly(chunk: &Chunk, file: &SegmentFile) -> Result<Vec<Entry>, Unreadable> {
    let bytes = file.read(chunk.region.at, chunk.region.bytes as usize)?;
    if chunk.region.holds(&bytes) { Ok(chunk.decode(file, &bytes)?) } else { Err(Unreadable) }
}
