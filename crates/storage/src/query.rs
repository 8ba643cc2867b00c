//! A read of a range of hashes, whether it is served from memory or from chunks.

use bytes::Bytes;
use tidelog_block::{Block, Codec, Found, Outline, RowPageWriter, RowTable};
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::{HashRange, Offset, PartitionId, SavedPackedRecord, Sieve, marks};
use twox_hash::XxHash3_64;

use crate::Disk;
use crate::error::ReadError;
use crate::passing_on::PassingOn;
use crate::region::Chunk;
use crate::run::{Place, Run};
use crate::segment::Stored;
use crate::shared_runs::{Key, SharedRuns};
use crate::sorted_copies::NarrowRead;

/// A read ends once it has gone through so many bytes of records. That bounds the time for which a reader that finds
/// little holds a thread, and keeps the first of a crowd from getting far ahead of the others.
const MOST_BYTES_A_READ: usize = 2 << 20;
/// A read that goes through this many times the bytes that it delivers is wasteful, and they are worth sorting.
const WASTE_FACTOR: usize = 3;
/// A reader that asks for less is probing, and seldom comes back for the next page.
const LEAST_PAGE_BYTES: usize = 32 << 10;
/// Such a run costs little beside reading its chunk, so it is made for the first of a crowd.
const SMALL_RUN_BYTES: usize = 256 << 10;
/// Reading and checking a byte costs about as much as unpacking one, divided by this.
const CHECKING_DIVISOR: usize = 4;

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

/// A page that is being made. It has every record of the query below `next`.
pub struct Reading {
    pub query: Query,
    page: RowPageWriter,
    /// Its reader can print rows.
    pub keeps_rows: bool,
    /// Only one of the two ever has records.
    pub parcel: PassingOn,
    pub next: Offset,
    /// Such a reader comes alone, so it shares no run.
    pub sieve: Option<Sieve>,
    partition: PartitionId,
    runs: SharedRuns,
    is_full: bool,
    /// The size of the records that it has gone through, wanted or not.
    walked_bytes: usize,
    /// It has been given records that were sorted already.
    has_followed: bool,
    is_one_of_many: bool,
}

/// Whether a read may wait for another thread. The node's loop never does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Thread {
    Loop,
    Job,
}

impl Reading {
    pub fn new(partition: PartitionId, query: Query, runs: SharedRuns) -> Self {
        let page = RowPageWriter::new(query.from, 0);
        Self {
            query,
            page,
            keeps_rows: false,
            parcel: PassingOn::default(),
            next: query.from,
            sieve: None,
            partition,
            runs,
            is_full: false,
            walked_bytes: 0,
            has_followed: false,
            is_one_of_many: false,
        }
    }

    /// A reader of a thin slice of its partition's `hashes`, unlike a reader of one key, seldom comes alone.
    pub fn among(self, hashes: HashRange) -> Self {
        let width = self.query.range.intersection(hashes).map_or(0, HashRange::width);
        Self { is_one_of_many: (2..hashes.width() / WASTE_FACTOR as u128).contains(&width), ..self }
    }

    /// The chunks that have records which it has yet to come to.
    pub fn remaining<'a>(&self, chunks: &'a [Chunk]) -> &'a [Chunk] {
        &chunks[chunks.partition_point(|chunk| chunk.end_offset <= self.next)..]
    }

    /// Moves past those of a file's `chunks` that are known to have nothing which passes its sieve.
    pub fn pass_unwanted(&mut self, chunks: &[Chunk]) {
        let Some(sieve) = self.sieve else { return };
        let next = chunks.len() - self.remaining(chunks).len();
        let first =
            self.runs.stretches.first_wanted(self.partition, (chunks, next), (self.query.range, sieve));
        self.next = chunks[next..first].last().map_or(self.next, |chunk| chunk.end_offset);
    }

    pub fn is_over(&self) -> bool {
        self.is_full || self.walked_bytes >= MOST_BYTES_A_READ
    }

    /// The size of the records so far.
    pub fn bytes(&self) -> usize {
        self.page.plain_bytes() + self.parcel.credit()
    }

    pub fn finish(self) -> Found {
        match self.parcel.credit() {
            0 if self.keeps_rows => self.page.finish(self.next).into_found(),
            0 => Found::Page(self.page.finish(self.next).printed()),
            _ => Found::Parcel(self.parcel.finish(self.query.from, self.next)),
        }
    }

    /// Adds a block as it is stored, and says whether it could. A parcel ends before a block that it cannot take.
    fn pass_on(&mut self, block: &Block<&[u8]>) -> bool {
        let is_taken = self.page.plain_bytes() == 0 && self.parcel.offer(block);
        if is_taken {
            marks::reached("storage: a block was passed on as it is stored");
            (self.next, self.is_full) = (block.end_offset(), self.bytes() >= self.query.max_bytes);
        } else {
            self.is_full |= self.parcel.credit() > 0;
        }
        is_taken
    }

    /// Adds a narrow reader's slices of a block, and says whether it could.
    fn slice(&mut self, block: &Block<&[u8]>) -> bool {
        let is_taken = self.page.plain_bytes() == 0 && self.parcel.offer_slice(block, self.query.range);
        if is_taken {
            marks::reached("storage: a narrow reader was given slices of rows");
            self.walked_bytes += bytes_to_walk(block, self.query.range);
            (self.next, self.is_full) = (block.end_offset(), self.bytes() >= self.query.max_bytes);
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
            let is_taken = self.wanted_of(&block).is_none() || self.slice(&block) || self.pass_on(&block);
            if self.is_over() {
                break;
            } else if is_taken {
                continue;
            }
            let frames = block.header().into_iter().flat_map(|header| &header.frames);
            let packed = frames.filter(|it| it.codec != Codec::Plain).map(|it| it.row_bytes).sum();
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
        if let Some(sieve) = self.sieve {
            return self.add_sifted(block, sieve);
        }
        let (key, end) = ((self.partition, XxHash3_64::oneshot(block)), Outline::of(block)?.offsets.end);
        if self.add_shared((key, end), thread) {
            return Ok(());
        }
        self.add_blocks((key, end), || Ok([block.clone()])).map(drop)
    }

    /// Adds a chunk, whose blocks `read` gives if they are needed. Says how many bytes it has read elsewhere.
    pub fn add_chunk(
        &mut self,
        disk: &dyn Disk,
        chunk: &Chunk,
        mut read: impl FnMut() -> Result<Vec<Bytes>, ReadError>,
    ) -> Result<u64, ReadError> {
        let (key, end) = ((self.partition, chunk.region.checksum), chunk.end_offset);
        if let Some(sieve) = self.sieve {
            let blocks = read()?;
            self.runs.stretches.note(self.partition, chunk, blocks.iter().map(|block| &block[..]));
            blocks.iter().try_for_each(|block| self.add_sifted(block, sieve))?;
            return Ok(0);
        }
        if self.add_shared((key, end), Thread::Job) {
            return Ok(0);
        }
        if let Some((run, bytes)) = self.runs.copies.read(disk, key, self.query.range)? {
            (self.walked_bytes, self.has_followed) =
                (self.walked_bytes + run.plain_bytes().max(bytes as usize), true);
            self.add_records((&run.records(self.query.range), &run.table), end);
            return Ok(bytes);
        }
        // It has caught up with a crowd. If each of them went on from here, they would draw apart at every turn.
        if self.has_followed {
            return Ok(0);
        }
        let wasted = self.add_blocks((key, end), &mut read)?;
        if self.is_full || !wasted.is_some_and(|bytes| self.runs.may_copy(bytes)) {
            return Ok(0);
        }
        let (shared, copies) = (self.runs.find(key), &self.runs.copies);
        let made = shared.as_ref().and_then(|it| it.get()?.as_ref());
        let how = match made {
            Some(_) if wasted <= Some(SMALL_RUN_BYTES) => NarrowRead::MakingASmallRun,
            Some(_) => NarrowRead::MakingARun,
            None => NarrowRead::Alone,
        };
        match made {
            _ if !copies.on_narrow_read(key, how) => {}
            Some(run) => copies.make(disk, key, run)?,
            None => copies.make(disk, key, &run_of(&read()?)?)?,
        }
        Ok(0)
    }

    /// Adds the first of these chunks, as far as their runs are at hand. Says whether it has got anywhere.
    pub fn add_shared_chunks(&mut self, chunks: &[Chunk]) -> bool {
        for chunk in chunks {
            let key = (self.partition, chunk.region.checksum);
            if self.is_full || !self.add_shared((key, chunk.end_offset), Thread::Loop) {
                break;
            }
        }
        self.next > self.query.from
    }

    /// Says whether another reader has made the run.
    fn add_shared(&mut self, (key, end): (Key, Offset), thread: Thread) -> bool {
        let Some(shared) = self.runs.find(key) else { return false };
        let Some(Some(run)) = (if thread == Thread::Job { Some(shared.wait()) } else { shared.get() }) else {
            return false;
        };
        marks::reached("storage: narrow readers shared a run");
        self.add_records((&run.records(self.query.range), &run.table), end);
        self.has_followed = true;
        true
    }

    /// If it has gone through them for a few of their records, it gives the size of their run.
    fn add_blocks<B: AsRef<[Bytes]>, E: From<Malformed>>(
        &mut self,
        (key, end): (Key, Offset),
        mut read: impl FnMut() -> Result<B, E>,
    ) -> Result<Option<usize>, E> {
        let (blocks, range) = (read()?, self.query.range);
        let parsed = parse(blocks.as_ref())?;
        let run_bytes = parsed.iter().map(|it| bytes_in_a_run(it) + it.count() * size_of::<Place>()).sum();
        // Each page of such a block would unpack all of it.
        if parsed.iter().any(|it| {
            it.end_offset() > self.next
                && bytes_to_walk(it, range) / 2 > self.query.max_bytes.max(LEAST_PAGE_BYTES)
        }) {
            self.runs.on_wasteful_read(key, run_bytes);
        }
        if self.is_one_of_many && run_bytes <= SMALL_RUN_BYTES {
            self.runs.on_wasteful_read(key, run_bytes);
        }
        if let Some(shared) = self.runs.begin(key) {
            let run = run_of(blocks.as_ref()).ok();
            let run = shared.get_or_init(|| run).as_ref().ok_or(Malformed)?;
            self.walked_bytes += parsed.iter().map(Block::record_bytes).sum::<usize>();
            self.add_records((&run.records(range), &run.table), end);
            return Ok(Some(run_bytes));
        }
        let before = self.bytes();
        let mut cost = blocks.as_ref().iter().map(Bytes::len).sum::<usize>() / CHECKING_DIVISOR;
        let walked_before = self.walked_bytes;
        for block in parsed {
            if self.is_full
                || self.walked_bytes - walked_before >= MOST_BYTES_A_READ
                || block.end_offset() <= self.next
            {
                continue;
            }
            if self.pass_on(&block) || self.is_over() {
                continue;
            }
            cost += bytes_to_walk(&block, range);
            self.walked_bytes += block.record_bytes();
            self.add_unpacked(&block.read_packed(range, self.next)?, block.end_offset());
        }
        let is_wasteful = cost > WASTE_FACTOR * (self.bytes() - before);
        Ok(is_wasteful.then_some(run_bytes).inspect(|bytes| self.runs.on_wasteful_read(key, *bytes)))
    }

    /// The hashes at which a block may have records that it wants. If there are none, it moves past the block.
    fn wanted_of(&mut self, block: &Block<&[u8]>) -> Option<HashRange> {
        let Some((sieve, header)) = self.sieve.zip(block.header()) else { return Some(self.query.range) };
        let wanted = header.summary().sift(self.query.range, sieve);
        if wanted.is_none() {
            self.walked_bytes += block.bytes().len() / CHECKING_DIVISOR;
            self.next = self.next.max(block.end_offset());
        }
        wanted
    }

    fn add_sifted(&mut self, block: &[u8], sieve: Sieve) -> Result<(), Malformed> {
        let block = Block::parse(block)?;
        if !self.is_full
            && block.end_offset() > self.next
            && let Some(range) = self.wanted_of(&block)
            && !self.pass_on(&block)
            && !self.is_full
        {
            self.walked_bytes += block.bytes().len() / CHECKING_DIVISOR + bytes_to_walk(&block, range);
            let mut records = block.read_packed(range, self.next)?;
            records.retain(|saved| sieve.passes(saved));
            self.add_unpacked(&records, block.end_offset());
        }
        Ok(())
    }

    /// As [`add_records`](Self::add_records), for those of one block.
    fn add_unpacked(&mut self, records: &[SavedPackedRecord<'_>], end: Offset) {
        if records.iter().all(|saved| self.push(saved.offset, |page| page.push(saved))) {
            self.next = end;
        }
    }

    /// Adds all the records of the range below `end`, which are in the order of their offsets.
    pub fn add_records(&mut self, (records, table): (&[Stored<'_>], &RowTable), end: Offset) {
        let push = |it: &Stored| {
            self.push(it.offset, |page| page.push_encoded(it.offset, it.saved_at, (it.encoded, table)))
        };
        if records.iter().all(push) {
            self.next = self.next.max(end);
        }
    }

    /// Has the record at `offset` added if it is wanted, and says whether there is room for more.
    #[inline]
    fn push(&mut self, offset: Offset, add: impl FnOnce(&mut RowPageWriter)) -> bool {
        self.is_full |= self.parcel.credit() > 0;
        if offset >= self.next && !self.is_full {
            add(&mut self.page);
            (self.next, self.is_full) = (offset + 1, self.page.plain_bytes() >= self.query.max_bytes);
        }
        !self.is_full
    }
}

fn parse(blocks: &[Bytes]) -> Result<Vec<Block<&[u8]>>, Malformed> {
    blocks.iter().map(|it| Block::parse(&it[..])).collect()
}

/// How much of a block's records a reader of `range` goes through.
fn bytes_to_walk(block: &Block<&[u8]>, range: HashRange) -> usize {
    block
        .header()
        .map_or(block.record_bytes(), |header| header.frames_of(range).map(|it| it.plain_bytes).sum())
}

fn run_of(blocks: &[Bytes]) -> Result<Run, Malformed> {
    let blocks = parse(blocks)?;
    let mut run = Run::keeping_rows();
    let stored_bytes = |block: &Block<&[u8]>| {
        let frames = block.header().into_iter().flat_map(|it| &it.frames);
        bytes_in_a_run(block) - frames.map(|it| it.plain_bytes - it.row_bytes).sum::<usize>()
    };
    run.bytes.reserve_exact(blocks.iter().map(stored_bytes).sum());
    run.places.reserve_exact(blocks.iter().map(Block::count).sum());
    blocks.into_iter().try_for_each(|block| run.add(&block))?;
    run.sort_by_hash();
    Ok(run)
}

/// Outside a block, a record also has its hash, and its time and slot offset in full.
fn bytes_in_a_run(block: &Block<&[u8]>) -> usize {
    block.record_bytes() + block.count() * 16
}
