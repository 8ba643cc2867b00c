//! Reading the records out of a file that no node serves: an orphan, or an object that no map names.

use tidelog_protocol::{Block, BlockWriter, Offset, PartitionId, codec};

use crate::lines::append_lines;
use crate::segment::{Footer, Found, scan};
use crate::{FileName, Orphaned};

/// What a file turned out to have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Dumped {
    /// How many records were given.
    pub records: u64,
    /// How many offsets between the first and the last of those had none that could be read.
    pub missing_records: u64,
    /// How many entries were left in shared files that are gone or damaged.
    pub missing_entries: u64,
    next: Offset,
}

/// How many records a sealed file or an object should have, if `end` ends with its footer.
pub fn records_by_footer(partition: PartitionId, end: &[u8]) -> Option<u64> {
    Footer::parse(&partition, end).ok().map(|footer| footer.ending.offset.saturating_sub(footer.start))
}

/// Hands `print` the lines that `tidelog produce` reads, in order, for all that is intact in a partition's file or object.
/// `read` is of that file, or else of the one beside it that it names, and a missing one is empty.
pub fn dump<E>(
    partition: PartitionId,
    read: impl Fn(Option<FileName>, u64, usize) -> Result<Vec<u8>, E>,
    mut print: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<Dumped, E> {
    let mut dumped = Dumped::default();
    let take = |found: Found<'_>| {
        let mut lines = Vec::new();
        match found {
            Found::Records(records) => records.iter().for_each(|record| {
                let mut block = BlockWriter::new(record.offset, record.encoded.len());
                block.push(record.encoded);
                dumped.add(partition, &block.finish(record.saved_at), &mut lines);
            }),
            Found::Stub(stub) => {
                for location in stub.locations() {
                    // A folder that has lost its id numbers its shared files afresh.
                    let (mut names, mut entry) = (vec![FileName::Shared(location.file())], None);
                    let orphans = (0..).map(|it| FileName::Orphan(Orphaned::Shared, location.file(), it));
                    for orphan in orphans {
                        if read(Some(orphan), 0, 1)?.is_empty() {
                            break;
                        }
                        names.insert(names.len() - 1, orphan);
                    }
                    for name in names {
                        let found = location.recover_from(|at, bytes| read(Some(name), at, bytes))?;
                        entry =
                            entry.or(found.filter(|it| codec::encoded_bytes(it) == location.bytes as usize));
                    }
                    match entry {
                        Some(entry) => dumped.add(partition, &entry.block, &mut lines),
                        None => dumped.missing_entries += 1,
                    }
                }
            }
        }
        print(&lines)
    };
    scan(partition, |at, bytes| read(None, at, bytes), take)?;
    Ok(dumped)
}

impl Dumped {
    /// A segment may end in chunks that were being written over, and their offsets go back.
    fn add(&mut self, partition: PartitionId, bytes: &[u8], lines: &mut Vec<u8>) {
        let Some(block) = Block::parse(bytes).ok().filter(|it| it.first_offset >= self.next) else { return };
        self.missing_records += if self.records == 0 { 0 } else { block.first_offset - self.next };
        self.records += append_lines(partition, bytes, lines);
        self.next = block.end_offset();
    }
}
