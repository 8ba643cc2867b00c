//! Making one chunk out of stubs that have each lost some of its entries.
//!
//! Such a replica can rebuild none of the chunk's bytes, since those are sorted across all entries. So it lends the entries,
//! and what is left of those that are damaged.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_protocol::{codec, marks};

use super::remnants::{Remnants, Search, overlay};
use crate::error::if_intact;
use crate::location::Scraps;
use crate::region::Chunk;
use crate::segment::{Effort, SegmentFile, Stub};
use crate::{Entry, Fatal};

/// How much is assembled before a search is given up.
const MAX_TRIED_BYTES: usize = 128 << 20;

/// A chunk's entries in order, with blanks for those that are damaged, and what is left of those by their places.
pub type Remaining = (Vec<Option<Entry>>, BTreeMap<usize, Scraps>);

/// What a replica has of a chunk's entries, or else the bytes of a chunk that is written out and damaged.
pub type Lent = (Remaining, Bytes);

/// The entries that have been found so far.
pub struct Patchwork {
    pub chunk: Chunk,
    stub: Stub,
    entries: Vec<Option<Entry>>,
    scraps: BTreeMap<usize, Scraps>,
}

pub fn remaining_entries(file: &SegmentFile, chunk: &Chunk) -> Result<Lent, Fatal> {
    if let Some(entries) = if_intact(chunk.recover_entries(file))? {
        return Ok(((entries.into_iter().map(Some).collect(), BTreeMap::new()), Bytes::new()));
    }
    Ok(match Stub::read(file, chunk.region, Effort::Read)? {
        Some(stub) => (stub.remaining_entries(&*file.disk)?, Bytes::new()),
        None => (Remaining::default(), file.read(chunk.region.at, chunk.region.bytes as usize)?.into()),
    })
}

impl Patchwork {
    pub fn new(file: &SegmentFile, chunk: Chunk, stub: Stub) -> Result<Self, Fatal> {
        let (entries, scraps) = stub.remaining_entries(&*file.disk)?;
        Ok(Self { chunk, stub, entries, scraps })
    }

    /// Takes in what another replica has, and gives the chunk's bytes once they match its checksum.
    pub fn add(&mut self, file: &SegmentFile, theirs: &[u8]) -> Option<Vec<u8>> {
        let ((theirs, scraps), damaged) = codec::decode::<Lent>(theirs).ok()?;
        if theirs.len() == self.entries.len() {
            // What is here already may be intact, and yet from a file that is not ours.
            for (ours, theirs) in self.entries.iter_mut().zip(theirs).filter(|(_, theirs)| theirs.is_some()) {
                *ours = theirs;
            }
            for (place, theirs) in scraps {
                let ours = self.scraps.get_mut(&place).into_iter().flatten();
                ours.zip(theirs).for_each(|(ours, theirs)| *ours = theirs.or(*ours));
            }
        }
        // For the same reason, the scraps may be worse than none.
        let none = self.scraps.iter().map(|(place, it)| (*place, vec![None; it.len()])).collect();
        let ways = [(&self.scraps, Search::Narrow), (&none, Search::Narrow), (&self.scraps, Search::Wide)];
        let whole =
            ways.into_iter().find_map(|(scraps, search)| self.assemble(file, scraps, &damaged, search))?;
        marks::reached("storage: stub repaired with another replica's entries");
        Some(whole)
    }

    fn assemble(
        &self,
        file: &SegmentFile,
        scraps: &BTreeMap<usize, Scraps>,
        damaged: &[u8],
        search: Search,
    ) -> Option<Vec<u8>> {
        let first = scraps.get(&0).cloned().unwrap_or_default();
        let mut remnants = Remnants::of(file, &self.chunk, damaged, &self.entries, &first);
        let first_index = (self.chunk.last_index + 1).checked_sub(self.entries.len() as u64)?;
        let mut guesses = Vec::new();
        for (place, entry) in self.entries.iter().enumerate() {
            let mut ways = Vec::from_iter(entry.clone());
            if let Some(scraps) = scraps.get(&place).filter(|_| ways.is_empty()) {
                ways = match scraps.contains(&None) {
                    true => remnants.as_ref()?.guess(first_index + place as u64, scraps, search),
                    false => Vec::from_iter(overlay(scraps, &[])),
                };
            }
            let likeliest = ways.first()?;
            remnants.iter_mut().for_each(|it| it.pass(likeliest));
            guesses.push(ways);
        }
        // One run of damage leaves at most one entry in question.
        let tries = guesses
            .iter()
            .map(Vec::len)
            .max()?
            .min(MAX_TRIED_BYTES.div_ceil(self.chunk.region.bytes.max(1) as usize));
        let pick = |number: usize| guesses.iter().map(|ways| ways[number % ways.len()].clone()).collect();
        (0..tries).find_map(|number| self.stub.assemble(file, pick(number))).map(|whole| whole.bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use rand::{Rng, SeedableRng};
    use tidelog_protocol::{BlockWriter, FlatBlock, KeyHash, PartitionId, Random, Record, Timestamp};

    use super::*;
    use crate::{Disk, MemoryDisk};

    /// All of the first 200,000 seeds that are, and two that a wide one finds only if it begins with the likeliest places.
    const MISSED_BY_A_NARROW_SEARCH: [u64; 25] = [
        29360, 32424, 36550, 37077, 52982, 60610, 63841, 72312, 76787, 97207, 102421, 107447, 113030, 116805,
        137060, 142371, 145345, 147544, 147657, 172200, 176841, 183846, 192067, 235320, 397560,
    ];

    fn entries(random: &mut Random) -> Vec<Entry> {
        let mut next_offset = 5000;
        let entry = |index: u64| {
            let mut block = BlockWriter::new(next_offset, 0);
            for _ in 0..random.random_range(1..12) {
                let (mut value, mut encoded) = (vec![0; random.random_range(0..400)], Vec::new());
                random.fill(&mut value[..]);
                let (hash, created_at) = (KeyHash(random.random()), Some(Timestamp(random.random())));
                let created_at = created_at.filter(|_| random.random());
                Record { created_at, ..Record::new(hash, b"van", &value) }.encode_into(&mut encoded);
                block.push(&encoded);
            }
            next_offset = block.next_offset();
            let command = random.random::<[u8; 6]>().to_vec().into();
            Entry { index, term: 2, command, block: block.finish(Timestamp(900 + index * 70)) }
        };
        (10..18).map(entry).collect()
    }

    /// Whether the chunk's `damage` takes any byte that `blank` takes from the encoding of the entry at `place`.
    fn is_lost_in_both(
        chunk: &[u8],
        damage: &Range<usize>,
        entries: &[Entry],
        place: usize,
        blank: &Range<usize>,
    ) -> bool {
        let (entry, meets) =
            (&entries[place], |at: Range<usize>| at.start < damage.end && damage.start < at.end);
        let block = FlatBlock::parse(&entry.block).unwrap();
        let mut at = codec::encoded_bytes(entry) - block.records.len();
        let command_at = find(chunk, &entry.command);
        let mut is_lost = blank.start < at && meets(command_at - 2..command_at + 11);
        for (_, _, record) in block.iter() {
            let (lost, theirs) = (blank.start.max(at)..blank.end.min(at + record.len()), find(chunk, record));
            is_lost |= !lost.is_empty() && meets(theirs + lost.start - at..theirs + lost.end - at);
            at += record.len();
        }
        is_lost
    }

    #[test]
    fn an_entry_is_made_whole_where_a_stub_and_a_chunk_have_lost_different_bytes() {
        mend_at_random((0..4000).chain(MISSED_BY_A_NARROW_SEARCH));
    }

    /// The chunk has lost its index, and the stub the start of its first entry.
    #[test]
    #[should_panic(expected = "seed 420952")]
    fn known_issue_even_a_wide_search_can_miss() {
        mend_at_random([420952]);
    }

    fn mend_at_random(seeds: impl IntoIterator<Item = u64>) {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let file = SegmentFile::open(&disk, PartitionId(1));
        for seed in seeds {
            let mut random = Random::seed_from_u64(seed);
            let (entries, mut whole) = (entries(&mut random), Vec::new());
            let chunk = Chunk::encode(&file, None, &entries, 1, &mut whole);
            let mut run = |within: usize, bytes: usize| {
                let end = random.random_range(1..within + bytes);
                end.saturating_sub(bytes)..end.min(within)
            };
            let place = seed as usize % entries.len();
            let (blank, damage) = (
                run(codec::encoded_bytes(&entries[place]), 984),
                run(whole.len(), [1, 32, 512, 4096][seed as usize / 8 % 4]),
            );
            if is_lost_in_both(&whole, &damage, &entries, place, &blank) {
                continue;
            }
            let mut damaged = whole.clone();
            match random.random() {
                true => damaged[damage.clone()].fill(0),
                false => random.fill(&mut damaged[damage.clone()]),
            }
            let mended = mend(&file, chunk, damaged, entries, (place, blank.clone()));
            assert!(
                mended == Some(whole),
                "seed {seed}: {blank:?} of entry {place}, and {damage:?} of the chunk"
            );
        }
    }

    /// Nothing is left to find the record by, though the middle that the stub lacks is still there.
    #[test]
    fn a_record_that_has_lost_both_its_ends_and_what_follows_is_found() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let (file, mut damaged) = (SegmentFile::open(&disk, PartitionId(1)), Vec::new());
        let entries = entries(&mut Random::seed_from_u64(0));
        let chunk = Chunk::encode(&file, None, &entries, 1, &mut damaged);
        let records = FlatBlock::parse(&entries[3].block).unwrap().iter();
        let record = records.map(|(.., it)| it).max_by_key(|it| it.len()).unwrap();
        let [ours, theirs] = [&codec::encode(&entries[3]), &damaged].map(|it| find(it, record));
        damaged[theirs - 20..][..40].fill(0);
        damaged[theirs + record.len() - 20..][..40].fill(0);
        let mended = mend(&file, chunk, damaged, entries.clone(), (3, ours + 30..ours + 60));
        assert!(mended.is_some(), "it is not mended");
    }

    /// The search runs in the lane of seals and copies. It once went over the whole entry for each record, and took
    /// minutes where it now takes under a second.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "it is real time that is at stake")]
    fn the_largest_entries_are_mended_or_given_up_in_good_time() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let file = SegmentFile::open(&disk, PartitionId(1));
        for (records, value_bytes, is_random) in [(50_000, 10, true), (2, 1 << 20, true), (2, 1 << 20, false)]
        {
            let (mut block, mut random, mut whole) =
                (BlockWriter::new(0, 0), Random::seed_from_u64(0), Vec::new());
            for _ in 0..records {
                // Any run of ones reads as a record, and as a line of the table.
                let (mut value, mut encoded) = (vec![1; value_bytes], Vec::new());
                if is_random {
                    random.fill(&mut value[..]);
                }
                Record::new(KeyHash(random.random()), b"van", &value).encode_into(&mut encoded);
                block.push(&encoded);
            }
            let entries =
                vec![Entry { index: 1, term: 2, command: Bytes::new(), block: block.finish(Timestamp(9)) }];
            let chunk = Chunk::encode(&file, None, &entries, 1, &mut whole);
            let (bytes, index_bytes, end) =
                (codec::encoded_bytes(&entries[0]), chunk.head.bytes() as usize, whole.len());
            let (sector, all) = (bytes / 3..bytes / 3 + 984, 0..bytes);
            for (blank, damage, can_be_mended) in [
                (sector.clone(), [0..1, 0..1], true),
                (all.clone(), [index_bytes - 1..index_bytes, end - 1..end], false),
                (sector, [0..1, end - 1..end], false),
                (all, [index_bytes..index_bytes + 30, end / 2..end / 2 + 9000], false),
            ] {
                let (mut damaged, began) = (whole.clone(), std::time::Instant::now());
                damage.iter().for_each(|it| damaged[it.clone()].fill(0xfe));
                let mended = mend(&file, chunk, damaged, entries.clone(), (0, blank.clone()));
                assert!(began.elapsed().as_secs() < 100, "{blank:?} and {damage:?} take too long");
                assert!(mended.map_or(!(can_be_mended && is_random), |it| it == whole));
            }
        }
    }

    /// Every few bytes of these values begin a record with tens of thousands of headers.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "it is real time that is at stake")]
    fn values_that_read_as_endless_headers_are_given_up_in_good_time() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let file = SegmentFile::open(&disk, PartitionId(1));
        let (mut headers, mut lure) = (tidelog_protocol::HeaderBuf::default(), vec![0; 2]);
        (0..1 << 19).for_each(|_| headers.push(b"", None));
        Record { headers: headers.as_headers(), ..Record::new(KeyHash(0), b"", b"") }.encode_into(&mut lure);
        lure.truncate(lure.len() - (1 << 20));
        // Its flags and its length are hidden in the value of one header.
        (lure[8], lure[9]) = (0, (lure.len() - 9) as u8);
        let (mut block, mut whole) = (BlockWriter::new(0, 0), Vec::new());
        for _ in 0..3 {
            let (value, mut encoded) = (lure.repeat((1 << 20) / lure.len()), Vec::new());
            Record::new(KeyHash(1), b"van", &value).encode_into(&mut encoded);
            block.push(&encoded);
        }
        let entries =
            vec![Entry { index: 1, term: 2, command: Bytes::new(), block: block.finish(Timestamp(9)) }];
        let (chunk, began) = (Chunk::encode(&file, None, &entries, 1, &mut whole), std::time::Instant::now());
        let mut damaged = whole.clone();
        damaged[0] ^= 1;
        assert!(mend(&file, chunk, damaged, entries, (0, 5000..6000)).is_none_or(|it| it == whole));
        assert!(began.elapsed().as_secs() < 60);
    }

    #[test]
    fn no_answer_makes_a_wrong_chunk_or_a_panic() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        let file = SegmentFile::open(&disk, PartitionId(1));
        for seed in 0..2000 {
            let mut random = Random::seed_from_u64(seed);
            let (entries, mut whole) = (entries(&mut random), Vec::new());
            let chunk = Chunk::encode(&file, None, &entries, 1, &mut whole);
            let mut damaged = whole.clone();
            for _ in 0..random.random_range(1..6) {
                // The index and the table say the most about the rest.
                let near = random.random_range(0..200);
                let at = [near, whole.len() - 1 - near, random.random_range(0..whole.len())]
                    [random.random_range(0..3)];
                let run = &mut damaged[at..whole.len().min(at + random.random_range(1..12))];
                if random.random() { run.fill(0xff) } else { random.fill(run) }
            }
            damaged.truncate(random.random_range(0..whole.len() * 10));
            let place = seed as usize % entries.len();
            let bytes = codec::encoded_bytes(&entries[place]);
            let start = if random.random() { 0 } else { random.random_range(0..bytes) };
            let blank = start..random.random_range(start..bytes) + 1;
            assert!(
                mend(&file, chunk, damaged, entries, (place, blank)).is_none_or(|it| it == whole),
                "seed {seed}"
            );
        }
    }

    /// Gives the `damaged` chunk to a stub that has lost one `blank` of the entry at `place`.
    fn mend(
        file: &SegmentFile,
        chunk: Chunk,
        damaged: Vec<u8>,
        entries: Vec<Entry>,
        (place, blank): (usize, Range<usize>),
    ) -> Option<Vec<u8>> {
        let mut entries = Vec::from_iter(entries.into_iter().map(Some));
        let mut scraps = Vec::from_iter(codec::encode(&entries[place].take()?).into_iter().map(Some));
        scraps[blank].fill(None);
        let (stub, scraps) = (Stub::new(&chunk, None, Vec::new()), BTreeMap::from([(place, scraps)]));
        let lent: Lent = (Remaining::default(), damaged.into());
        Patchwork { chunk, stub, entries, scraps }.add(file, &codec::encode(&lent))
    }

    fn find(bytes: &[u8], part: &[u8]) -> usize {
        bytes.windows(part.len()).position(|it| it == part).unwrap()
    }
}
