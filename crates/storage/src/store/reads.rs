//! Reading records and producers' counts: from memory if they are there, and otherwise in a job.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_block::Found;
use tidelog_protocol::wire::Decided;
use tidelog_protocol::{HashRange, LogId, Offset, PartitionId, ProducerId, Sieve, codec};

use super::{Event, Store};
use crate::cache::Cache;
use crate::error::{ReadError, if_intact};
use crate::passing_on::PassingOn;
use crate::query::{Query, Reading, Scanned};
use crate::region::Chunk;
use crate::segment::{self, Footer, MAX_CHUNKS_A_READ, ProducerCounts, SegmentFile};
use crate::shared_runs::SharedRuns;
use crate::stretches::Stretches;
use crate::{Fatal, Lane, Options, Unavailable};

/// What is kept in memory of sealed files.
pub struct Shelf {
    footers: Cache<PartitionId, Arc<Footer>>,
    /// Pieces of producer tables, by where they start.
    counts: Cache<(PartitionId, u64), Arc<ProducerCounts>>,
    /// Counts that were not in memory. All of a partition's producers tend to ask at once, and share a job.
    uncounted: BTreeMap<PartitionId, Vec<(u64, ProducerId)>>,
    runs: SharedRuns,
    ticks: u64,
}

/// Producers ask about a partition just after its seal, and seldom again.
const TICKS_TO_KEEP_COUNTS: u64 = 30;
const TICKS_TO_KEEP_RUNS: u64 = 10;
/// A read decompresses at most the cache's size divided by this on the loop: 64 KiB, or a tenth of a millisecond.
const UNPACKED_ON_THE_LOOP_DIVISOR: usize = 512;
/// A job is given blocks from memory until it has so many bytes.
const RECENT_BYTES_A_JOB: usize = 1 << 20;

type Pieces = BTreeMap<u64, Result<Arc<ProducerCounts>, Unavailable>>;

impl Shelf {
    pub fn new(options: &Options) -> Self {
        let (footers, counts) = (Cache::new(options.cache_bytes / 4), Cache::new(options.cache_bytes / 8));
        Self {
            footers,
            counts,
            uncounted: BTreeMap::new(),
            runs: SharedRuns::new(options.cache_bytes),
            ticks: 0,
        }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(TICKS_TO_KEEP_COUNTS) {
            self.counts.age();
        }
        if self.ticks.is_multiple_of(TICKS_TO_KEEP_RUNS) {
            self.runs.age();
        }
    }

    pub fn keep_footer(&mut self, footer: Arc<Footer>) {
        let weight = footer.memory_bytes();
        self.footers.insert(footer.id, footer, weight);
    }

    pub fn forget(&mut self, partition: PartitionId) {
        self.footers.remove(&partition);
    }

    /// A new generation may have another piece where the old one had one.
    pub fn forget_counts(&mut self, options: &Options) {
        self.counts = Cache::new(options.cache_bytes / 8);
    }

    pub fn runs(&self) -> SharedRuns {
        self.runs.clone()
    }

    pub fn stretches(&self) -> Stretches {
        self.runs.stretches.clone()
    }

    /// A job's way to the footer: the one in memory, or else the one on disk.
    pub fn footer_of(
        &mut self,
        file: &SegmentFile,
    ) -> impl FnOnce() -> Result<Arc<Footer>, ReadError> + use<> {
        let (cached, file) = (self.footers.get(file.partition), file.clone());
        move || cached.map_or_else(|| Footer::read(&file).map(Arc::new), Ok)
    }
}

impl Store {
    /// Reads the committed records of `range` from the offset `from` on, of an open partition or a sealed
    /// one. [`Event::Read`] answers, perhaps at once.
    ///
    /// The page ends with the record that takes it to `max_bytes`, or sooner. Unless there is nothing more
    /// to read it moves the reader on, even if it has no records.
    pub fn read(
        &mut self,
        ticket: u64,
        partition: PartitionId,
        range: HashRange,
        from: Offset,
        max_bytes: usize,
    ) {
        let reading = Reading::new(partition, Query { range, from, max_bytes }, self.shelf.runs.clone());
        self.begin_reading(ticket, partition, reading);
    }

    /// The same, but the blocks that `parcel` takes come in an [`Event::PassedOn`], which may have other hashes too.
    /// So does a page that has rows.
    /// Records that do not pass a `sieve` may be left out.
    pub fn read_or_pass_on(
        &mut self,
        ticket: u64,
        partition: PartitionId,
        (range, from): (HashRange, Offset),
        (max_bytes, parcel): (usize, PassingOn),
        sieve: Option<Sieve>,
    ) {
        let query = Query { range, from, max_bytes };
        let mut reading = Reading::new(partition, query, self.shelf.runs.clone());
        let is_of_few = sieve.is_some_and(|it| it.key.is_some() || it.header.is_some());
        (reading.sieve, reading.parcel) = (sieve, if is_of_few { PassingOn::default() } else { parcel });
        reading.keeps_rows = true;
        self.begin_reading(ticket, partition, reading);
    }

    fn begin_reading(&mut self, ticket: u64, partition: PartitionId, mut reading: Reading) {
        let from = reading.query.from;
        if self.has_sealed(partition) {
            return self.read_sealed(ticket, partition, reading);
        }
        let Some(log) = self.logs.get(&LogId::Partition(partition)).cloned() else {
            return self.events.push_back(Event::Read { ticket, result: Err(Unavailable) });
        };
        let content = &log.state().content;
        let readable = Some(log.state().readable).filter(|last| content.has(*last)).unwrap_or_default();
        let recent = |from| content.tail.blocks(from, content.outline.committed.max(readable.index));
        if let Some(blocks) = recent(from) {
            let most_bytes = self.shared.options.cache_bytes / UNPACKED_ON_THE_LOOP_DIVISOR;
            return match reading.add_on_the_loop(blocks, most_bytes) {
                Ok(false) if let Some(rest) = recent(reading.next) => self.read_recent(ticket, reading, rest),
                result => self.on_recent(ticket, result.map(|_| reading.finish()).or(Err(Unavailable))),
            };
        }
        reading.pass_unwanted(&content.outline.chunks);
        let chunks: Vec<_> =
            reading.remaining(&content.outline.chunks).iter().take(MAX_CHUNKS_A_READ).copied().collect();
        let (file, suspect) = (SegmentFile::open(&self.shared.disk, partition), start_of(&chunks));
        // A page is checked only by its pieces, and those of another cluster's segment would pass.
        let sample = chunks.first().filter(|_| !self.own_segments.contains(&partition)).map(|it| it.region);
        let work = move || {
            sample.map(|region| file.read_region(region)).transpose()?;
            segment::read_page(&file, &chunks, 0, reading)
        };
        self.spawn(Lane::Read, work, move |store, result| {
            if sample.is_some() && result.is_ok() && store.has_log(LogId::Partition(partition)) {
                store.own_segments.insert(partition);
            }
            store.on_read(ticket, partition, if_intact(result)?.ok_or(suspect));
            Ok(())
        });
    }

    fn read_recent<'a>(
        &mut self,
        ticket: u64,
        mut reading: Reading,
        blocks: impl Iterator<Item = &'a Bytes>,
    ) {
        let mut bytes = 0;
        let has_room = |block: &&Bytes| {
            bytes += block.len();
            bytes - block.len() < RECENT_BYTES_A_JOB
        };
        let blocks = Vec::from_iter(blocks.take_while(has_room).cloned());
        let work = move || reading.add_in_a_job(&blocks).map(|()| reading.finish());
        self.spawn(Lane::Read, work, move |store, page| {
            store.on_recent(ticket, page.or(Err(Unavailable)));
            Ok(())
        });
    }

    fn on_recent(&mut self, ticket: u64, result: Result<Found, Unavailable>) {
        self.counters.recent_bytes += result.as_ref().map_or(0, Found::bytes);
        self.answer_read(ticket, result);
    }

    fn answer_read(&mut self, ticket: u64, result: Result<Found, Unavailable>) {
        self.events.push_back(match result {
            Ok(Found::Parcel(parcel)) => Event::PassedOn(ticket, parcel),
            Ok(Found::Page(page)) => Event::Read { ticket, result: Ok(page) },
            Err(error) => Event::Read { ticket, result: Err(error) },
        });
    }

    fn read_sealed(&mut self, ticket: u64, partition: PartitionId, mut reading: Reading) {
        // A few records of a run take less to copy than a job takes to hand over.
        if let Some(footer) = self.shelf.footers.get(partition).filter(|footer| self.is_ours(footer))
            && let chunks = reading.remaining(&footer.chunks)
            && reading.add_shared_chunks(&chunks[..chunks.len().min(MAX_CHUNKS_A_READ)])
        {
            let page = reading.finish();
            self.counters.delivered_bytes += page.bytes();
            return self.answer_read(ticket, Ok(page));
        }
        let file = SegmentFile::sealed(&self.shared.disk, partition);
        let footer = self.shelf.footer_of(&file);
        let work = move || {
            let footer = footer()?;
            reading.pass_unwanted(&footer.chunks);
            let (suspect, reading) =
                (start_of(reading.remaining(&footer.chunks)), reading.among(footer.range));
            let scanned = segment::read_page(&file, &footer.chunks, footer.ending.offset, reading);
            Ok((if_intact(scanned)?.ok_or(suspect), footer))
        };
        self.spawn(Lane::Read, work, move |store, result| {
            let ours = if_intact(result)?.filter(|(_, footer)| store.is_ours(footer));
            let result = ours.ok_or(0).and_then(|(scanned, footer)| {
                store.shelf.keep_footer(footer);
                scanned
            });
            store.on_read(ticket, partition, result);
            Ok(())
        });
    }

    fn on_read(&mut self, ticket: u64, partition: PartitionId, result: Result<Scanned, u64>) {
        let result = result.map_err(|at| self.on_damage(partition, at)).map(|Scanned { page, bytes }| {
            self.counters.scanned_bytes += bytes;
            self.counters.delivered_bytes += page.bytes();
            page
        });
        self.answer_read(ticket, result);
    }

    pub(super) fn tend_sorted_copies(&mut self) {
        let spare_bytes = if self.is_filling() { 0 } else { self.free_bytes() };
        let is_kept =
            |id| self.has_sealed(id) && !self.drafts.is_in_flux(id) || self.has_log(LogId::Partition(id));
        self.shelf.runs.copies.tend(spare_bytes, is_kept).into_iter().for_each(|file| self.delete(file));
    }

    /// Reports a failed read, unless the file was simply removed or replaced in the meantime.
    pub(super) fn on_damage(&mut self, partition: PartitionId, at: u64) -> Unavailable {
        if self.drafts.is_in_flux(partition) {
            return Unavailable;
        }
        if self.has_sealed(partition) || self.has_log(LogId::Partition(partition)) {
            self.shared.damage.borrow_mut().note(partition, at);
        }
        Unavailable
    }

    /// Asks a sealed file how many of a producer's numbers it decided: zero if it never heard of the
    /// producer. [`Event::Counted`] answers, perhaps at once.
    pub fn count_saved(&mut self, ticket: u64, partition: PartitionId, producer: ProducerId) {
        if !self.has_sealed(partition) {
            return self.events.push_back(Event::Counted { ticket, result: Err(Unavailable) });
        }
        let footer = self.shelf.footers.get(partition).filter(|footer| self.is_ours(footer));
        let known = footer.and_then(|footer| match footer.producer_piece(producer) {
            Some(piece) => Some(count_in(&*self.shelf.counts.get((partition, piece.at))?, producer)),
            None => Some(Decided::default()),
        });
        match known {
            Some(count) => self.events.push_back(Event::Counted { ticket, result: Ok(count) }),
            None => self.shelf.uncounted.entry(partition).or_default().push((ticket, producer)),
        }
    }

    pub(super) fn start_counts(&mut self) {
        while let Some((partition, asked)) = self.shelf.uncounted.pop_first() {
            let file = SegmentFile::sealed(&self.shared.disk, partition);
            let footer = self.shelf.footer_of(&file);
            let work = move || {
                let read = footer().and_then(|footer| Ok((read_pieces(&file, &footer, &asked)?, footer)));
                (asked, read)
            };
            self.spawn(Lane::Read, work, move |store, (asked, read)| {
                let ours = if_intact(read)?.filter(|(_, footer)| store.is_ours(footer));
                store.on_counts(partition, &asked, ours.ok_or(Unavailable));
                Ok(())
            });
        }
    }

    fn on_counts(
        &mut self,
        partition: PartitionId,
        asked: &[(u64, ProducerId)],
        read: Result<(Pieces, Arc<Footer>), Unavailable>,
    ) {
        for (ticket, producer) in asked.iter().copied() {
            let result = read.as_ref().map_err(|_| Unavailable).and_then(|(pieces, footer)| {
                let Some(piece) = footer.producer_piece(producer) else { return Ok(Decided::default()) };
                Ok(count_in(pieces[&piece.at].as_deref().map_err(|_| Unavailable)?, producer))
            });
            self.events.push_back(Event::Counted { ticket, result });
        }
        let Ok((pieces, footer)) = read else {
            self.on_damage(partition, 0);
            return;
        };
        self.shelf.keep_footer(footer);
        for (at, counts) in pieces {
            match counts {
                Ok(counts) => {
                    self.shelf.counts.insert((partition, at), counts.clone(), size_of_val(&counts[..]))
                }
                Err(Unavailable) => _ = self.on_damage(partition, at),
            }
        }
    }
}

fn start_of(chunks: &[Chunk]) -> u64 {
    chunks.first().map_or(0, |chunk| chunk.region.at)
}

fn read_pieces(file: &SegmentFile, footer: &Footer, asked: &[(u64, ProducerId)]) -> Result<Pieces, Fatal> {
    let mut pieces = Pieces::new();
    for piece in asked.iter().filter_map(|(_, producer)| footer.producer_piece(*producer)) {
        if let btree_map::Entry::Vacant(unread) = pieces.entry(piece.at) {
            let read = file.read_piece(piece.at, piece.bytes).and_then(|body| Ok(codec::decode(&body)?));
            unread.insert(if_intact(read)?.map(Arc::new).ok_or(Unavailable));
        }
    }
    Ok(pieces)
}

pub(crate) fn count_in(counts: &ProducerCounts, producer: ProducerId) -> Decided {
    let rows = &counts[counts.partition_point(|(other, _)| *other < producer)..];
    Decided::from_rows(rows.iter().take_while(|(other, _)| *other == producer).map(|(_, number)| *number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn producers_counts_that_nobody_asks_for_do_not_pile_up() {
        let (mut shelf, [asked, idle]) =
            (Shelf::new(&Options::default()), [1, 2].map(|id| (PartitionId(id), 0)));
        [asked, idle].into_iter().for_each(|key| shelf.counts.insert(key, Arc::default(), 1));
        for _ in 0..60 {
            shelf.tick();
            assert!(shelf.counts.get(asked).is_some());
        }
        assert!(shelf.counts.get(idle).is_none());
    }
}
