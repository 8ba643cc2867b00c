//! A read of a range of hashes, whether it is served from memory or from chunks.

use bytes::Bytes;
use tidelog_block::{Block, Codec, Outline};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{HashRange, Offset, PageWriter, PartitionId, Timestamp, marks};
use twox_hash::XxHash3_64;

use crate::passing_on::{Found, PassingOn};
use crate::region::Chunk;
use crate::run::{Place, Run};
use crate::segment::Stored;
use crate::shared_runs::{SharedRuns, Visit};

/// A read ends once it has gone through so many bytes of records. That bounds the time for which a reader that finds
/// little holds a thread, and keeps the first of a crowd from getting far ahead of the others.
const MOST_BYTES_A_READ: usize = 2 << 20;
/// A reader of fewer than the records divided by this is narrow, and is worth sorting them for.
const NARROW_DIVISOR: usize = 4;

/// What a reader wants.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub range: HashRange,
    pub from: Offset,
    /// The record that reaches this is the page's last.
    pub max_bytes: usize,
}

/// A page, and how many bytes were read to make it.
pub struct Scanned {
    pub page: Found,
    pub bytes: u64,
}

impl Query {
    /// The chunks that have records from the wanted offset on.
    pub fn remaining<'a>(&self, chunks: &'a [Chunk]) -> &'a [Chunk] {
        &chunks[chunks.partition_point(|chunk| chunk.end_offset <= self.from)..]
    }
}

/// A page that is being made. It has every record of the query below `next`.
pub struct Reading {
    pub query: Query,
    page: PageWriter,
    /// Only one of the two ever has records.
    pub parcel: PassingOn,
    pub next: Offset,
    partition: PartitionId,
    runs: SharedRuns,
    is_full: bool,
    /// The size of the records that it has gone through, wanted or not.
    walked_bytes: usize,
}

/// Whether a read may wait for another thread. The node's loop never does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Thread {
    Loop,
    Job,
}

impl Reading {
    pub fn new(partition: PartitionId, query: Query, runs: SharedRuns) -> Self {
        let page = PageWriter::new(query.from, 0);
        Self {
            query,
            page,
            parcel: PassingOn::default(),
            next: query.from,
            partition,
            runs,
            is_full: false,
            walked_bytes: 0,
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_full || self.walked_bytes >= MOST_BYTES_A_READ
    }

    /// The size of the records so far.
    pub fn bytes(&self) -> usize {
        self.page.bytes() + self.parcel.credit()
    }

    pub fn finish(self) -> Found {
        match self.parcel.credit() {
            0 => Found::Page(self.page.finish(self.next)),
            _ => Found::Parcel(self.parcel.finish(self.query.from, self.next)),
        }
    }

    /// Adds a block as it is stored, and says whether it could. A parcel ends before a block that it cannot take.
    fn pass_on(&mut self, block: &Block<&[u8]>) -> bool {
        let is_taken = self.page.bytes() == 0 && self.parcel.offer(block);
        if is_taken {
            marks::reached("storage: a block was passed on as it is stored");
            (self.next, self.is_full) = (block.end_offset(), self.bytes() >= self.query.max_bytes);
        } else {
            self.is_full |= self.parcel.credit() > 0;
        }
        is_taken
    }

    /// Adds blocks that are in memory, unless that would decompress more than `most_bytes`. Says whether it has.
    pub fn add_on_the_loop<'a>(
        &mut self,
        blocks: impl Iterator<Item = &'a Bytes>,
        mut most_bytes: usize,
    ) -> Result<bool, Malformed> {
        for bytes in blocks {
            let block = Block::parse(&bytes[..])?;
            let is_taken = self.pass_on(&block);
            if self.is_over() {
                break;
            } else if is_taken {
                continue;
            }
            let frames = block.header().into_iter().flat_map(|header| &header.frames);
            let packed = frames.filter(|it| it.codec != Codec::Plain).map(|it| it.plain_bytes).sum();
            let Some(left) = most_bytes.checked_sub(packed) else { return Ok(false) };
            most_bytes = left;
            self.add_from_memory(bytes, Thread::Loop)?;
            if self.is_over() {
                break;
            }
        }
        Ok(true)
    }

    /// The same in a job, which may decompress as much as any read.
    pub fn add_in_a_job(&mut self, blocks: &[Bytes]) -> Result<(), Malformed> {
        blocks
            .iter()
            .try_for_each(|it| if self.is_over() { Ok(()) } else { self.add_from_memory(it, Thread::Job) })
    }

    fn add_from_memory(&mut self, block: &Bytes, thread: Thread) -> Result<(), Malformed> {
        let (checksum, end) = (XxHash3_64::oneshot(block), Outline::of(block)?.offsets.end);
        self.add_blocks((checksum, end), thread, || Ok([block.clone()]))
    }

    /// Adds a chunk, whose blocks `read` gives if they are needed.
    pub fn add_chunk<E: From<Malformed>>(
        &mut self,
        chunk: &Chunk,
        read: impl FnMut() -> Result<Vec<Bytes>, E>,
    ) -> Result<(), E> {
        self.add_blocks((chunk.region.checksum, chunk.end_offset), Thread::Job, read)
    }

    fn add_blocks<B: AsRef<[Bytes]>, E: From<Malformed>>(
        &mut self,
        (checksum, end): (u64, Offset),
        thread: Thread,
        mut read: impl FnMut() -> Result<B, E>,
    ) -> Result<(), E> {
        let key = (self.partition, checksum);
        let make = || {
            let run = sorted_run(read().ok()?.as_ref()).ok()?;
            self.walked_bytes += run.bytes.len();
            Some(run)
        };
        let visit = self.runs.visit(key);
        let run = match &visit {
            Visit::Alone => None,
            Visit::Later(run) if thread == Thread::Loop => run.get(),
            Visit::Second(run) | Visit::Later(run) => Some(run.get_or_init(make)),
        };
        if let Some(Some(run)) = run {
            marks::reached("storage: narrow readers shared a run");
            self.add_records(&run.records(self.query.range), end);
            return Ok(());
        }
        let (mut all, mut wanted, mut run_bytes, mut encoded) = (0, 0, 0, Vec::new());
        let blocks = read()?;
        for bytes in blocks.as_ref() {
            let block = Block::parse(&bytes[..])?;
            run_bytes += bytes_in_a_run(&block) + block.count() * size_of::<Place>();
            if self.is_over() || block.end_offset() <= self.next {
                continue;
            }
            if self.pass_on(&block) || self.is_over() {
                continue;
            }
            let records = block.read(self.query.range, 0)?;
            (all, wanted) = (all + block.count(), wanted + records.len());
            self.walked_bytes += block.record_bytes();
            let has_all = records.iter().all(|saved| {
                encoded.clear();
                saved.record.encode_into(&mut encoded);
                self.push(saved.offset, saved.saved_at, &encoded)
            });
            if has_all {
                self.next = block.end_offset();
            }
        }
        if wanted * NARROW_DIVISOR < all {
            self.runs.on_narrow_read(key, run_bytes);
        }
        Ok(())
    }

    /// Adds all the records of the range below `end`, which are in the order of their offsets.
    pub fn add_records(&mut self, records: &[Stored<'_>], end: Offset) {
        if records.iter().all(|it| self.push(it.offset, it.saved_at, it.encoded)) {
            self.next = self.next.max(end);
        }
    }

    /// Says whether there is room for more.
    #[inline]
    fn push(&mut self, offset: Offset, saved_at: Timestamp, encoded: &[u8]) -> bool {
        self.is_full |= self.parcel.credit() > 0;
        if offset >= self.next && !self.is_full {
            self.page.push(offset, saved_at, encoded);
            (self.next, self.is_full) = (offset + 1, self.page.bytes() >= self.query.max_bytes);
        }
        !self.is_full
    }
}

fn sorted_run(blocks: &[Bytes]) -> Result<Run, Malformed> {
    let blocks = blocks.iter().map(|it| Block::parse(&it[..])).collect::<Result<Vec<_>, _>>()?;
    let mut run = Run {
        bytes: Vec::with_capacity(blocks.iter().map(bytes_in_a_run).sum()),
        places: Vec::with_capacity(blocks.iter().map(Block::count).sum()),
    };
    blocks.into_iter().try_for_each(|block| run.add(&block))?;
    run.sort_by_hash();
    Ok(run)
}

/// Outside a block, a record also has its hash, and its time and slot offset in full.
fn bytes_in_a_run(block: &Block<&[u8]>) -> usize {
    block.record_bytes() + block.count() * 16
}
