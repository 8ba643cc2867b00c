//! Reading the records out of a file that no node serves: an orphan, or an object that no map names.

mod gaps;

use std::ops::Range;

use tidelog_block::{Header, Outline};
use tidelog_protocol::{Offset, PartitionId};

use self::gaps::Gaps;
use crate::disk::SECTOR_BYTES;
use crate::lines::append_lines_to_replay;
use crate::region::Region;
use crate::segment::{Footer, Found, STUB_BYTES, Stub, scan};
use crate::{Entry, FileName, Orphaned};

/// Far more than any footer.
const END_BYTES: usize = 16 << 20;
const STUB_AND_HOLE_BYTES: usize = 64 << 10;

/// What a file turned out to have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dumped {
    /// How many records were given.
    pub records: u64,
    /// How many offsets are known to have had a record that could not be read.
    pub missing_records: u64,
    /// How many offsets are known never to have had one, or to have lost it to compaction.
    pub holes: u64,
    /// How many entries were left in shared files that are gone, damaged or cannot be told from others.
    pub missing_entries: u64,
    /// It begins with bytes that are of no chunk, though every file begins with one.
    pub lacks_start: bool,
    /// It has no footer, and ends in bytes that are of no chunk.
    pub lacks_end: bool,
    /// Some of those that are missing may be in the shared files, and nothing shows that those are its own.
    pub has_unproven: bool,
    /// How many records its footer says that it has. A segment has no footer.
    pub expected_records: Option<u64>,
    /// One past the last record that was given.
    pub next: Offset,
}

/// Which records of the shared files may fill a gap that no checksum covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    Saved,
    /// The same, but none for a segment whose stubs are too old to show that the shared files are its own.
    Proven,
    /// This is for setting aside, after which the files go.
    PerhapsSaved,
}

/// Hands `print` the lines that `tidelog produce` reads, in order, for all that is intact in a partition's file or object.
/// `read` is of that file, which has `size` bytes, or else of the one in its `folder` that it names, and a missing one is empty.
pub fn dump<E>(
    partition: PartitionId,
    size: u64,
    folder: &[FileName],
    read: impl Fn(Option<FileName>, u64, usize) -> Result<Vec<u8>, E>,
    print: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<Dumped, E> {
    dump_records(Wanted::Saved, partition, size, folder, read, print)
}

/// The same, but it does not take the shared files beside a segment from before version 3 for that segment's own.
pub fn dump_proven<E>(
    partition: PartitionId,
    size: u64,
    folder: &[FileName],
    read: impl Fn(Option<FileName>, u64, usize) -> Result<Vec<u8>, E>,
    print: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<Dumped, E> {
    dump_records(Wanted::Proven, partition, size, folder, read, print)
}

pub(crate) fn dump_records<E>(
    wanted: Wanted,
    partition: PartitionId,
    size: u64,
    folder: &[FileName],
    read: impl Fn(Option<FileName>, u64, usize) -> Result<Vec<u8>, E>,
    mut print: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<Dumped, E> {
    let footer =
        Footer::parse(&partition, &read(None, size.saturating_sub(END_BYTES as u64), END_BYTES)?).ok();
    let read_shared = |name, at, bytes| read(Some(name), at, bytes);
    let mut gaps = Gaps::new(partition, folder, footer.as_ref(), wanted);
    let (mut dumped, mut end) = (Dumped::default(), 0);
    let mut give = |dumped: &mut Dumped, block: &[u8]| {
        let mut lines = Vec::new();
        dumped.add(partition, block, &mut lines);
        print(&lines)
    };
    let take = |place: Range<u64>, found: Found<'_>| {
        dumped.lacks_start |=
            dumped.records + dumped.holes + dumped.missing_entries == 0 && place.start > end;
        let blocks = match found {
            Found::Blocks(blocks) => blocks,
            Found::Records(records) => Vec::from_iter(records.iter().map(|it| it.block())),
            Found::Stub(stub) => {
                let chunks = footer.iter().flat_map(|footer| &footer.chunks);
                let region = chunks.map(|chunk| chunk.region).find(|region| region.at == place.start);
                let mut choices = stub.choices(partition, |it| names(it, &read), read_shared)?;
                if wanted == Wanted::Proven && region.is_none() && !stub.has_checksums() {
                    dumped.has_unproven |= choices.iter().any(|it| !it.is_empty());
                    choices.iter_mut().for_each(Vec::clear);
                    gaps.give_up();
                }
                let mut blocks = Vec::new();
                for (place, entry) in
                    choose(partition, stub.clone(), region, &choices).into_iter().enumerate()
                {
                    let block = match choices[place].is_empty() {
                        true => stub.block_left(place, |it| names(it, &read), read_shared)?,
                        false => entry.map(|it| it.block),
                    };
                    dumped.missing_entries += u64::from(block.is_none());
                    blocks.extend(block);
                }
                blocks
            }
        };
        gaps.fill(end..place.start, &blocks, read_shared, |it| give(&mut dumped, it))?;
        end = place.end;
        blocks.iter().try_for_each(|it| give(&mut dumped, it))
    };
    scan(partition, 0, |at, bytes| read(None, at, bytes), take)?;
    if footer.is_some() || may_begin_with_a_stub(&read(None, end, STUB_AND_HOLE_BYTES)?) {
        gaps.fill_last(end..size, read_shared, |it| give(&mut dumped, it))?;
    }
    dumped.expected_records =
        footer.as_ref().map(|footer| footer.ending.offset.saturating_sub(footer.start + dumped.holes));
    dumped.lacks_end = dumped.expected_records.is_none() && end < size;
    // Compaction and repeats leave offsets without records. If every chunk is intact, those are all that seem to be missing.
    if let Some(footer) = footer.as_ref().filter(|_| dumped.is_damaged()) {
        let holds = |it: &crate::region::Chunk| {
            read(None, it.region.at, it.region.bytes as usize).map(|read| it.region.holds(&read))
        };
        if footer.chunks.iter().try_fold(true, |all, chunk| Ok(all && holds(chunk)?))? {
            (dumped.expected_records, dumped.missing_records) = (Some(dumped.records), 0);
        }
    }
    Ok(dumped)
}

/// A stub is followed by a hole, or else ends a segment. What follows a sealed file's chunks looks like neither.
fn may_begin_with_a_stub(rest: &[u8]) -> bool {
    rest.len() == STUB_BYTES as usize || rest.chunks_exact(SECTOR_BYTES).any(|it| it == [0; SECTOR_BYTES])
}

/// The files that may be a shared one. A folder that has lost its id numbers them afresh.
fn names<E>(
    number: u64,
    read: impl Fn(Option<FileName>, u64, usize) -> Result<Vec<u8>, E>,
) -> Result<Vec<FileName>, E> {
    let mut names = Vec::new();
    for orphan in (0..).map(|it| FileName::Orphan(Orphaned::Shared, number, it)) {
        if read(Some(orphan), 0, 1)?.is_empty() {
            break;
        }
        names.push(orphan);
    }
    names.push(FileName::Shared(number));
    Ok(names)
}

/// A footer gives the chunk's `region`, whose checksum tells if no entry is lost. Otherwise each needs to be the only choice.
fn choose(
    partition: PartitionId,
    stub: Stub,
    region: Option<Region>,
    choices: &[Vec<Entry>],
) -> Vec<Option<Entry>> {
    let Some(region) = region.filter(|_| choices.iter().all(|it| !it.is_empty())) else {
        return choices.iter().map(|it| it.first().filter(|_| it.len() == 1).cloned()).collect();
    };
    let stub = stub.within(region);
    let nth = |n: usize| choices.iter().map(|it| it[n.min(it.len() - 1)].clone()).collect();
    match (0..choices.iter().map(Vec::len).max().unwrap_or(0)).find_map(|n| stub.assemble(&partition, nth(n)))
    {
        Some(rebuilt) => rebuilt.entries.into_iter().map(Some).collect(),
        None => vec![None; choices.len()],
    }
}

impl Dumped {
    /// Whether anything shows that records are missing. A segment that has been cut between two chunks does not.
    pub fn is_damaged(&self) -> bool {
        self.missing_records + self.missing_entries > 0
            || self.lacks_start
            || self.lacks_end
            || self.expected_records.is_some_and(|it| it > self.records)
    }

    /// Whether all that the file ever had is known to have been given. Only a footer can show that, since a segment that
    /// is cut between two chunks is the same in every byte as one that ended there.
    pub fn is_whole(&self) -> bool {
        self.missing_records + self.missing_entries == 0
            && self.expected_records.is_some_and(|it| it <= self.records)
    }

    /// A segment may end in chunks that were being written over, and their offsets go back.
    fn add(&mut self, partition: PartitionId, bytes: &[u8], lines: &mut Vec<u8>) {
        let offsets = Outline::of(bytes).ok().map(|it| it.offsets);
        let Some(offsets) = offsets.filter(|it| it.start >= self.next) else { return };
        let first = if self.next == 0 { offsets.start } else { self.next };
        let records = append_lines_to_replay(partition, bytes, lines);
        // What stands in for a damaged block has no slots, and says nothing of holes.
        let header = Header::parse(bytes).ok().filter(|it| it.slots.is_some());
        let holes = header.map_or(0, |it| (offsets.end - offsets.start).saturating_sub(it.count() as u64));
        self.missing_records += offsets.end - first - records - holes;
        self.holes += holes;
        self.records += records;
        self.next = offsets.end;
    }
}

#[test]
fn a_repeats_hole_is_not_a_missing_record() {
    use tidelog_block::{Batch, Draft, Packer, Sampling};
    use tidelog_protocol::{Partitioner, Slots, Timestamp};

    let mut dumped = Dumped::default();
    for offset in [0, 3, 10] {
        let mut draft = Draft::new(offset, Timestamp(1), Slots::new(1, Partitioner::Murmur2));
        draft.begin_batch(Batch { offset, slot_offset: offset, span: 3, ..Batch::default() }).unwrap();
        let block = Packer::default().block(draft, &mut Sampling::default());
        dumped.add(PartitionId(1), block.bytes(), &mut Vec::new());
    }
    assert_eq!((dumped.holes, dumped.missing_records), (9, 4));
}
