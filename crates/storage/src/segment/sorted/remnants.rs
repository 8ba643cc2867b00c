//! Making what can be made of a chunk that is written out and damaged, for a stub that has lost some of its entries.
//!
//! An entry is put together from the bytes that the stub has left of it, and for the others from its line in the table and
//! its records, wherever those are found. Little here is checked, so only a checksum of the whole chunk can say whether
//! it is right.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tidelog_protocol::{BlockWriter, FlatBlock, Offset, Record, Timestamp, codec};

use super::blanks::{Budget, WithBlanks};
use super::chunk::{Index, Row, Shape};
use crate::Entry;
use crate::location::Scraps;
use crate::piece::{self, CHECKSUM_BYTES};
use crate::region::Chunk;
use crate::segment::Pieces;
use crate::segment::buckets::Buckets;

/// The most ways of reading one entry that are tried.
const MAX_GUESSES: usize = 16;
/// And in a wide search, where it is their size that counts.
const MAX_WIDE_BYTES: usize = 16 << 20;

/// Where a record is looked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Search {
    /// By what comes before it, or else by what comes after.
    Narrow,
    /// Each in turn, at every place in the buckets that are damaged.
    Wide,
}

type Place = (Timestamp, Offset);

/// The bytes of a damaged chunk, and where its records seem to be.
pub struct Remnants<'a> {
    bytes: &'a [u8],
    index: Index,
    starts: BTreeMap<Place, BTreeSet<usize>>,
    /// Each ends where some record does that was not found.
    holes: Vec<Range<usize>>,
    buckets: Buckets<'a>,
    /// Where the next entry's line begins.
    row_at: usize,
    budget: Budget,
}

impl<'a> Remnants<'a> {
    /// `known` are the chunk's entries, with blanks, and `first` is what is left of the first of them.
    pub fn of(
        file: &impl Pieces,
        chunk: &Chunk,
        bytes: &'a [u8],
        known: &[Option<Entry>],
        first: &Scraps,
    ) -> Option<Self> {
        let (index, bytes) = bytes.split_at_checked(chunk.head.bytes() as usize)?;
        let index = piece::open(index, file.seed(chunk.region.at)).and_then(codec::decode::<Index>).ok();
        let blocks = Vec::from_iter(known.iter().flatten().filter_map(|it| FlatBlock::parse(&it.block).ok()));
        let buckets_end = index.as_ref().map(|it| it.bytes(0..it.buckets.len()) as usize);
        let index = index.or_else(|| {
            let own = || {
                FlatBlock::parse(&overlay(first, &[])?.block).ok().map(|it| (it.first_offset, it.saved_at))
            };
            Some(Index { base: elect_base(bytes, &blocks).or_else(own)?, buckets: Vec::new() })
        })?;

        let buckets_end = buckets_end.or_else(|| find_table(file, chunk, bytes, known.len()));
        let table_at = buckets_end.unwrap_or(bytes.len());
        let found = find_records(bytes.get(..table_at)?, &index, chunk, &blocks);
        let spans = found.iter().cloned().chain(std::iter::once(table_at..table_at));
        let (mut starts, mut holes) = (Vec::from_iter(found.iter().map(|span| span.start)), Vec::new());
        // The first record after a hole may only seem to be one, so it does not close the hole.
        let (mut sure, mut previous_end) = (0..0, 0);
        for span in spans {
            if ends_before(span.start).all(|end| end != sure.end) {
                holes.extend(ends_before(span.start).map(|end| sure.start..end));
                starts.extend([previous_end, previous_end + CHECKSUM_BYTES]);
            }
            if ends_before(span.start).any(|end| end == previous_end || end == sure.end) {
                sure = span.clone();
            }
            previous_end = span.end;
        }
        let mut places = BTreeMap::<_, BTreeSet<_>>::new();
        let rests = starts.into_iter().filter_map(|start| bytes.get(start..));
        for mut rest in rests.filter(|rest| !is_blank(rest)) {
            if let Ok((offset, time)) = codec::take_steps(&mut rest).map(|it| index.absolute(it)) {
                places.entry((time, offset)).or_default().insert(bytes.len() - rest.len());
            }
        }
        let row_at = table_at + codec::encoded_bytes(&known.len());
        let buckets = Buckets::of(file, chunk, &index, &bytes[..table_at]);
        Some(Self { bytes, index, starts: places, holes, buckets, row_at, budget: Budget::new() })
    }

    /// Goes on to the next entry, given this one.
    pub fn pass(&mut self, entry: &Entry) {
        self.row_at += codec::encoded_bytes(&self.index.row(entry, &mut 0, &mut Vec::new()));
    }

    /// What the next entry may be.
    pub fn guess(&self, index: u64, scraps: &Scraps, search: Search) -> Vec<Entry> {
        let row = self.bytes.get(self.row_at..).and_then(|mut rest| codec::take::<Row>(&mut rest).ok());
        let is_verbatim = matches!(row, Some(Row { block: Shape::Verbatim(_), .. }));
        let outline = row.and_then(|row| self.outline(row, index, scraps.len())).unwrap_or_default();
        let Some(entry) = overlay(scraps, &outline) else { return Vec::new() };
        let Ok(block) = FlatBlock::parse(&entry.block) else { return vec![entry] };
        let Some(at) = scraps.len().checked_sub(block.records.len()) else { return Vec::new() };
        let header = &entry.block[..entry.block.len() - block.records.len()];
        let whole = |records: Vec<u8>| Entry { block: [header, &records].concat().into(), ..entry.clone() };
        let mut ours = WithBlanks::new(&scraps[at..], &self.budget);
        let mut sorted = self.complete(&block, &mut ours, Vec::new(), block.first_offset);
        if search == Search::Wide {
            sorted.extend(self.guess_widely(&block, &mut ours, &scraps[at..]));
        }
        sorted.into_iter().map(whole).chain(is_verbatim.then(|| entry.clone())).collect()
    }

    /// An entry's encoding of so many bytes, with zeros for its records.
    fn outline(&self, Row { term, command, block }: Row, index: u64, bytes: usize) -> Option<Vec<u8>> {
        let entry = |block| Entry { index, term, command: Bytes::copy_from_slice(command), block };
        let (place, count) = match block {
            Shape::Verbatim(block) => return Some(codec::encode(&entry(Bytes::copy_from_slice(block)))),
            Shape::Sorted { place, count } => (place, Some(count).filter(|it| *it as usize <= bytes)?),
        };
        let (first_offset, saved_at) = self.index.absolute(place);
        let mut header = BlockWriter::new(first_offset, 0);
        (0..count).for_each(|_| header.push(&[]));
        let mut block = header.finish(saved_at).to_vec();
        // The block and its length fill what is left.
        let room = (bytes + 1).checked_sub(codec::encoded_bytes(&entry(Bytes::new())))?;
        block.resize((0..room).rfind(|size| size + codec::encoded_bytes(size) <= room)?, 0);
        Some(codec::encode(&entry(block.into())))
    }

    /// Ways to fill the blanks in a block's records, given those before the offset `from`.
    fn complete(
        &self,
        block: &FlatBlock,
        ours: &mut WithBlanks,
        so_far: Vec<u8>,
        from: Offset,
    ) -> Vec<Vec<u8>> {
        let mut guesses = vec![so_far];
        for offset in from..block.end_offset() {
            guesses = self.extend(guesses, (block.saved_at, offset), ours);
            if guesses.is_empty() {
                break;
            }
        }
        guesses.retain(|records| records.len() == ours.len());
        guesses
    }

    /// Adds one record to each guess.
    fn extend(&self, guesses: Vec<Vec<u8>>, place: Place, ours: &mut WithBlanks) -> Vec<Vec<u8>> {
        let extend = |so_far: Vec<u8>| {
            let next = self.guess_record(place, ours, so_far.len());
            self.budget.spend(so_far.len() * next.len().saturating_sub(1));
            std::iter::repeat_n(so_far, next.len()).zip(next).map(|(mut records, record)| {
                records.extend(record);
                records
            })
        };
        guesses.into_iter().flat_map(extend).take(MAX_GUESSES).collect()
    }

    /// The ways in which one record is from anywhere in the damaged buckets, and the others are where they seem to be.
    fn guess_widely(&self, block: &FlatBlock, ours: &mut WithBlanks, scraps: &[Option<u8>]) -> Vec<Vec<u8>> {
        let (mut before, mut found) = (vec![Vec::new()], BTreeSet::new());
        for offset in block.first_offset..block.end_offset() {
            for so_far in &before {
                for record in self.anywhere((block.saved_at, offset), ours, scraps, so_far.len()) {
                    if found.len() * scraps.len() >= MAX_WIDE_BYTES || !self.budget.spend(scraps.len()) {
                        return Vec::from_iter(found);
                    }
                    found.extend(self.complete(block, ours, [&so_far[..], &record].concat(), offset + 1));
                }
            }
            before = self.extend(before, (block.saved_at, offset), ours);
            if before.is_empty() {
                break;
            }
        }
        Vec::from_iter(found)
    }

    /// All that the record `at` that place in `ours` may be, if it has blanks. Those that agree most with the `scraps` come first,
    /// and among them those that follow its offset and time.
    fn anywhere(
        &self,
        (time, offset): Place,
        ours: &mut WithBlanks,
        scraps: &[Option<u8>],
        at: usize,
    ) -> Vec<Vec<u8>> {
        if ours.record(at, &[]).is_some() {
            return Vec::new();
        }
        let steps = codec::encode(&self.index.relative(offset, time));
        let (mut found, mut found_bytes) = (BTreeSet::new(), 0);
        for (bucket, hashes) in &self.buckets.damaged {
            for start in bucket.clone().take_while(|_| self.budget.spend(0)) {
                let theirs = &self.bytes[start..bucket.end];
                let Some(record) = ours.record(at, theirs).filter(|it| it.len() <= theirs.len()) else {
                    continue;
                };
                if Record::take(&mut &*record).is_ok_and(|(it, _)| hashes.contains(&it.hash)) {
                    let pairs = scraps[at..at + record.len()].iter().zip(theirs);
                    let agreed = pairs.filter(|(ours, theirs)| **ours == Some(**theirs)).count();
                    self.budget.spend(record.len());
                    found_bytes += record.len();
                    found.insert((Reverse((agreed, self.bytes[..start].ends_with(&steps))), record.to_vec()));
                }
                while found_bytes > MAX_WIDE_BYTES {
                    found_bytes -= found.pop_last().map_or(found_bytes, |(_, record)| record.len());
                }
            }
        }
        found.into_iter().map(|(_, record)| record).collect()
    }

    /// What the record may be that begins `at` that place in `ours`.
    fn guess_record(&self, place: Place, ours: &mut WithBlanks, at: usize) -> Vec<Vec<u8>> {
        if let Some(record) = ours.record(at, &[]) {
            return vec![record.to_vec()];
        }
        if let Some(theirs) = self.buckets.intact.get(&place.1) {
            return Vec::from_iter(ours.record(at, theirs).map(<[u8]>::to_vec));
        }
        let starts = self.starts.get(&place).into_iter().flatten();
        let found = starts.filter_map(|start| ours.record(at, &self.bytes[*start..]).map(<[u8]>::to_vec));
        let found = Vec::from_iter(found.take(MAX_GUESSES));
        if !found.is_empty() {
            return found;
        }
        // Its beginning is damaged there, so it can be found only by its end.
        let left = ours.len() - at;
        let spans = self.holes.iter().flat_map(|hole| {
            (hole.start.max(hole.end.saturating_sub(left))..hole.end).map(|start| start..hole.end)
        });
        let fitting = |span: Range<usize>| {
            let record = ours.record(at, self.bytes.get(span.clone())?)?;
            (record.len() == span.len()).then(|| record.to_vec())
        };
        spans.take_while(|_| self.budget.spend(0)).filter_map(fitting).take(MAX_GUESSES).collect()
    }
}

/// The entry that `scraps` are of, with `theirs` or else zeros in the blanks.
pub fn overlay(scraps: &Scraps, theirs: &[u8]) -> Option<Entry> {
    let byte = |(at, ours): (usize, &Option<u8>)| ours.or(theirs.get(at).copied()).unwrap_or(0);
    codec::decode(&Vec::from_iter(scraps.iter().enumerate().map(byte))).ok()
}

/// Where in `buckets` records seem to be, in order. A record may begin anywhere
/// after damage, so it counts if it is one of those in the `known` blocks, or else if it lies next to another.
fn find_records(buckets: &[u8], index: &Index, chunk: &Chunk, known: &[FlatBlock]) -> Vec<Range<usize>> {
    let known: BTreeMap<_, _> =
        known.iter().flat_map(FlatBlock::iter).map(|(offset, _, it)| (offset, it)).collect();
    let (mut found, mut at, budget) = (Vec::new(), 0, Budget::new());
    while may_try(&buckets[at..], &budget) {
        let (mut rest, start) = (&buckets[at..], at);
        at += 1;
        let Ok(record) = index.take_record(&mut rest) else { continue };
        let (end, ours) = (buckets.len() - rest.len(), known.get(&record.offset));
        if ours == Some(&record.encoded) {
            at = end;
        } else if ours.is_some()
            || is_blank(&buckets[start..end])
            || !(index.base.0..chunk.end_offset).contains(&record.offset)
        {
            continue;
        }
        found.push((ours.is_some(), start..end));
    }
    let starts: BTreeSet<_> = found.iter().map(|(_, span)| span.start).chain([buckets.len()]).collect();
    let ends: BTreeSet<_> = found.iter().map(|(_, span)| span.end).chain([0]).collect();
    let has_neighbour = |span: &Range<usize>| {
        ends_before(span.start).any(|end| ends.contains(&end))
            || [span.end, span.end + CHECKSUM_BYTES].iter().any(|start| starts.contains(start))
    };
    found
        .into_iter()
        .filter(|(is_known, span)| *is_known || has_neighbour(span))
        .map(|(_, span)| span)
        .collect()
}

/// Whether a search for records goes on, with the one that would begin `rest`.
fn may_try(mut rest: &[u8], budget: &Budget) -> bool {
    !rest.is_empty() && (codec::take_steps(&mut rest).is_err() || budget.spend_on_headers(rest))
}

/// Zeros would pass for the beginning of a record, as far as its hash.
fn is_blank(bytes: &[u8]) -> bool {
    bytes.starts_with(&[0; 10])
}

/// Where the record before `start` can end. A bucket's checksum may lie between.
fn ends_before(start: usize) -> impl Iterator<Item = usize> {
    std::iter::once(start).chain(start.checked_sub(CHECKSUM_BYTES))
}

/// Where the entry table begins, if it is intact. `bytes` are those after the index.
fn find_table(file: &impl Pieces, chunk: &Chunk, bytes: &[u8], rows: usize) -> Option<usize> {
    let (count, first) = (codec::encode(&rows), chunk.region.at + u64::from(chunk.head.bytes()));
    (0..bytes.len()).rfind(|at| {
        let (table, mut padding) = (&bytes[*at..], &bytes[*at..]);
        table.starts_with(&count)
            && codec::take::<Vec<Row>>(&mut padding).is_ok()
            && padding.iter().take(padding.len().saturating_sub(CHECKSUM_BYTES)).all(|byte| *byte == 0)
            && piece::open(table, file.seed(first + *at as u64)).is_ok()
    })
}

/// What the offsets and times in `bytes` are relative to, by the most of the `known` records.
fn elect_base(bytes: &[u8], known: &[FlatBlock]) -> Option<(Offset, Timestamp)> {
    let places = |block: &FlatBlock<'_>| {
        Vec::from_iter(block.iter().map(|(offset, _, it)| (it.to_vec(), (offset, block.saved_at))))
    };
    let known: BTreeMap<_, _> = known.iter().flat_map(places).collect();
    let (mut votes, mut at) = (BTreeMap::<_, usize>::new(), 0);
    let relative = Index { base: Default::default(), buckets: Vec::new() };
    let budget = Budget::new();
    while may_try(&bytes[at..], &budget) {
        let mut rest = &bytes[at..];
        at += 1;
        if let Ok(record) = relative.take_record(&mut rest)
            && let Some((offset, time)) = known.get(record.encoded)
        {
            let base =
                (offset.wrapping_sub(record.offset), Timestamp(time.0.wrapping_sub(record.saved_at.0)));
            *votes.entry(base).or_default() += 1;
            at = bytes.len() - rest.len();
        }
    }
    votes.into_iter().max_by_key(|(_, votes)| *votes).map(|(base, _)| base)
}
