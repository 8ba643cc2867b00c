//! Writing a *draft*: a sealed file that is made of records, and not of a log. Compaction makes one for each generation.
//!
//! Its entries have blocks and no commands, so it is read, copied, repaired and uploaded as any other sealed file is.

use std::hash::Hasher;
use std::sync::Arc;

use bytes::Bytes;
use tidelog_block::{Draft, Packer, Sampling};
use tidelog_protocol::{Digest, Ending, Offset, PageWriter, Partition, SavedRecord, Slots, Timestamp, codec};
use twox_hash::XxHash3_64;

use super::{Footer, Pieces, ProducerCounts, TableKind};
use crate::region::{Chunk, Region};
use crate::{Disk, Entry, FileName, WriteError, piece};

/// A draft is synced as it goes, so that no one sync holds up other writes for long.
const SYNC_BYTES: u64 = 8 << 20;

/// A file that is only added to, under a name that a start deletes.
pub struct DraftFile {
    disk: Arc<dyn Disk>,
    number: u64,
    bytes: u64,
    synced_bytes: u64,
    hasher: XxHash3_64,
}

impl DraftFile {
    pub(crate) fn new(disk: Arc<dyn Disk>, number: u64) -> Self {
        Self { disk, number, bytes: 0, synced_bytes: 0, hasher: XxHash3_64::new() }
    }

    /// What [`Store::abandon_draft`](crate::Store::abandon_draft) knows it by.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Its size so far.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// That of its bytes so far.
    pub fn checksum(&self) -> u64 {
        self.hasher.finish()
    }

    /// Adds to it. This blocks.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), WriteError> {
        let name = FileName::Compacting(self.number);
        self.disk.write(name, self.bytes, bytes)?;
        self.hasher.write(bytes);
        self.bytes += bytes.len() as u64;
        if self.bytes - self.synced_bytes >= SYNC_BYTES {
            self.disk.sync(name)?;
            self.disk.evict(name, std::mem::replace(&mut self.synced_bytes, self.bytes)..self.bytes);
        }
        Ok(())
    }

    pub(crate) fn keep_as(self, name: FileName) -> Result<(), WriteError> {
        self.disk.sync(FileName::Compacting(self.number))?;
        self.disk.rename(FileName::Compacting(self.number), name)?;
        Ok(self.disk.sync_folder()?)
    }
}

/// Takes a topic's records in the order of their offsets, then the producer table, and then the key table. Each call blocks.
pub struct DraftWriter {
    file: DraftFile,
    footer: Footer,
    slots: Slots,
    block_bytes: usize,
    /// The records of the next block, and the offset and the time of the last.
    waiting: Option<(PageWriter, Offset, Timestamp)>,
    sampling: Sampling,
}

impl DraftWriter {
    /// The file is to have this `ending`, but for its digest and its size. Its blocks unpack to about `block_bytes`.
    pub fn new(
        file: DraftFile,
        partition: &Partition,
        ending: Ending,
        slots: Slots,
        block_bytes: usize,
    ) -> Self {
        let Partition { id, stream, range, parents, start, .. } = partition.clone();
        let ending = Ending { digest: Digest::default(), bytes: 0, ..ending };
        let (chunks, producers, keys, waiting, sampling) = Default::default();
        let footer = Footer { id, stream, range, parents, start, ending, chunks, producers, keys };
        Self { file, footer, slots, block_bytes, waiting, sampling }
    }

    /// Adds a record, which must have a slot offset.
    pub fn push(&mut self, saved: &SavedRecord<'_>) -> Result<(), WriteError> {
        // A block has no record that was saved before its first, and a reader's anchor takes its time for its last record's.
        if self
            .waiting
            .as_ref()
            .is_some_and(|(page, _, time)| page.bytes() >= self.block_bytes || saved.saved_at < *time)
        {
            self.end_block()?;
        }
        let (page, offset, time) =
            self.waiting.get_or_insert_with(|| (PageWriter::new(saved.offset, 0), 0, Timestamp(0)));
        page.push_saved(saved);
        (*offset, *time) = (saved.offset, saved.saved_at);
        Ok(())
    }

    /// Adds the next piece of a table.
    pub fn add_piece(&mut self, kind: TableKind, body: &[u8]) -> Result<(), WriteError> {
        self.end_block()?;
        let (at, mut bytes) = (self.file.bytes, body.to_vec());
        piece::close(&mut bytes, 0, self.footer.id.seed(at));
        let region = Region::of(at, &bytes);
        match kind {
            TableKind::Keys => self.footer.keys.push(region),
            TableKind::Producers => {
                let counts: ProducerCounts = codec::decode(body).expect("the piece has passed its checksum");
                self.footer.producers.push((counts[0].0, region));
            }
        }
        self.file.append(&bytes)
    }

    /// Adds the footer, and says what ending that has.
    pub fn finish(mut self) -> Result<(DraftFile, Ending), WriteError> {
        self.end_block()?;
        let mut end = Vec::new();
        self.footer.encode_into(&self.footer.id, &mut end);
        self.file.append(&end).map(|()| (self.file, self.footer.ending))
    }

    fn end_block(&mut self) -> Result<(), WriteError> {
        let Some((page, last, _)) = self.waiting.take() else { return Ok(()) };
        let (page, mut draft) = (page.finish(last + 1), None);
        for saved in page.iter().map(|it| it.expect("the page has just been made")) {
            let draft =
                draft.get_or_insert_with(|| Draft::new(saved.offset, saved.saved_at, Some(self.slots)));
            draft
                .push(&saved)
                .expect("a topic's records fit a block, in the order of their offsets and times");
        }
        let block = Packer::default().block(draft.expect("a block is begun by a record"), &mut self.sampling);
        let Footer { id, ending, chunks, .. } = &mut self.footer;
        (ending.digest, ending.bytes) =
            (ending.digest.then(block.bytes()), ending.bytes + block.counted_bytes());
        let (index, term) = (chunks.len() as u64 + 1, ending.position.term);
        let (entry, mut bytes) =
            (Entry { index, term, command: Bytes::new(), block: block.bytes().clone() }, Vec::new());
        chunks.push(Chunk::encode(id, chunks.last(), &[entry], 1, &mut bytes));
        self.file.append(&bytes)
    }
}
