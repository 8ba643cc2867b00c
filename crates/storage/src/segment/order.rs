//! Putting a chunk's records in the order of their hashes, and back in that of their offsets.

use bytes::Bytes;
use tidelog_protocol::{BlockWriter, KeyHash, Offset, Timestamp};

/// One record of a chunk.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    pub hash: KeyHash,
    pub offset: Offset,
    pub saved_at: Timestamp,
    pub encoded: &'a [u8],
}

impl Stored<'_> {
    /// A block of this record alone.
    pub fn block(&self) -> Bytes {
        let mut block = BlockWriter::new(self.offset, self.encoded.len());
        block.push(self.encoded);
        block.finish(self.saved_at)
    }
}

/// Sorts by hash and then offset. Plain numbers sort several times faster than records do, so each record is
/// stood in for by its hash, with its place for the low bits.
pub fn by_hash<'a>(records: &[Stored<'a>]) -> Vec<Stored<'a>> {
    let low_bits = records.len().next_power_of_two() as u64 - 1;
    let mut keys: Vec<_> = records.iter().zip(0..).map(|(it, place)| it.hash.0 & !low_bits | place).collect();
    keys.sort_unstable();
    let mut sorted: Vec<_> = keys.iter().map(|key| records[(key & low_bits) as usize]).collect();
    // This finds them in order, unless two hashes differ in those bits alone.
    sorted.sort_unstable_by_key(|record| (record.hash, record.offset));
    sorted
}

/// Sorts by offset. All of a chunk's offsets are consecutive, so each of those says where it goes.
pub fn by_offset(mut records: Vec<Stored<'_>>) -> Vec<Stored<'_>> {
    match places_if_consecutive(&records) {
        Some(places) => places.into_iter().map(|place| records[place as usize]).collect(),
        None => {
            records.sort_unstable_by_key(|record| record.offset);
            records
        }
    }
}

fn places_if_consecutive(records: &[Stored]) -> Option<Vec<u32>> {
    let first = records.iter().map(|record| record.offset).min()?;
    let mut places = vec![u32::MAX; records.len()];
    for (place, record) in (0..).zip(records) {
        *places.get_mut(usize::try_from(record.offset - first).ok()?)? = place;
    }
    (!places.contains(&u32::MAX)).then_some(places)
}
