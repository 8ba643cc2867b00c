//! Making whole again the entries that an earlier build left *out of line*.
//!
//! It *placed* the chunk of a large entry in the segment before that was committed, and gave the write-ahead log only its place.

use tidelog_protocol::marks;

use crate::Fatal;
use crate::content::Content;
use crate::error::if_intact;
use crate::region::Chunk;
use crate::segment::SegmentFile;

/// Reads the entries back from the chunks that were placed and not settled. If one is in none that is
/// intact, the log is cut short before it. Says whether the log is whole.
pub fn refill(content: &mut Content, placed: &[Chunk], file: &SegmentFile) -> Result<bool, Fatal> {
    let mut image = content.image();
    // An image does not say where its entries are in the write-ahead log.
    if !image.entries.iter().any(|entry| entry.is_out_of_line()) {
        return Ok(true);
    }
    let first = image.outline.settled() + 1;
    let mut found = Vec::new();
    for chunk in placed {
        // Another chunk may lie there by now, whose pieces would pass their own checks.
        let bytes = if_intact(file.read_region(chunk.region))?;
        found.extend(bytes.and_then(|bytes| chunk.decode(file, &bytes).ok()).unwrap_or_default());
    }
    for entry in found {
        let held = entry.index.checked_sub(first).and_then(|at| image.entries.get_mut(at as usize));
        if let Some(held) = held.filter(|held| held.is_out_of_line() && held.term == entry.term) {
            marks::reached("storage: out-of-line entry refilled");
            *held = entry;
        }
    }
    let first_lost = image.entries.iter().find(|entry| entry.is_out_of_line()).map(|entry| entry.index);
    *content = image.into();
    let Some(first_lost) = first_lost else { return Ok(true) };
    marks::reached("storage: placed chunk lost");
    content.cut_short(first_lost - 1);
    Ok(false)
}
