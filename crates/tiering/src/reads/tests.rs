//! Objects that change while their footers are in memory.

use std::ops::Range;
use std::sync::Mutex;

use async_trait::async_trait;
use futures_util::FutureExt;
use rand::{Rng, SeedableRng};
use tidelog_control::{Attempt, Object};
use tidelog_protocol::{
    BlockWriter, Digest, Ending, KeyHash, LogId, LogPosition, Page, Partition, Random, Record, StreamId,
    Timestamp, Version,
};
use tidelog_storage::{Entry, MemoryDisk, Store};

use super::*;
use crate::Bucket;

const ID: PartitionId = PartitionId(1);
const RECORDS: u64 = 200;
const OURS: u8 = 1;
const THEIRS: u8 = 2;

fn narrow() -> HashRange {
    HashRange::only(KeyHash(0))
}

/// The object of a partition in which every value is made of one byte.
fn object_of(byte: u8) -> (Stored, Bytes) {
    object_at(Version::FOURTH, byte, 0)
}

/// Its records' hashes begin at `first_hash`.
fn object_at(version: Version, byte: u8, first_hash: u64) -> (Stored, Bytes) {
    object_in_chunks((version, byte, first_hash), RECORDS, 1 << 20)
}

/// Its entries have so many records each.
fn object_in_chunks(
    (version, byte, first_hash): (Version, u8, u64),
    records: u64,
    chunk_bytes: usize,
) -> (Stored, Bytes) {
    let (disk, options) = (Arc::new(MemoryDisk::new()), tidelog_storage::Options::TINY);
    let mut store = Store::open(disk, options, &mut Random::seed_from_u64(0)).unwrap();
    store.raise_version(version);
    let settle = |store: &mut Store| {
        let mut jobs = Vec::new();
        while store.take_jobs(&mut jobs).map(|()| !jobs.is_empty()).unwrap() {
            jobs.drain(..).for_each(|job| store.finish(job.run()).unwrap());
        }
    };
    let (mut digest, mut bytes, entries) = (Digest::default(), 0, RECORDS / records);
    for index in 1..=entries {
        let mut block = BlockWriter::new((index - 1) * records, 0);
        for number in (index - 1) * records..index * records {
            let mut encoded = Vec::new();
            let hash = KeyHash(first_hash + u64::MAX / RECORDS * number);
            Record::new(hash, b"van", &[byte; 100]).encode_into(&mut encoded);
            block.push(&encoded);
        }
        let block = block.finish(Timestamp(1));
        (digest, bytes) = (digest.then(&block), bytes + block.len() as u64);
        let log = store.log(LogId::Partition(ID));
        log.append(vec![Entry { index, term: 1, block, ..Entry::default() }]);
        log.commit_to(index);
        settle(&mut store);
    }
    let position = LogPosition { term: 1, index: entries };
    let ending =
        Some(Ending { offset: RECORDS, position, digest, bytes, last_saved_at: Timestamp(1), kept_tail: 0 });
    let (stream, range, (parents, children, replicas)) = (StreamId(1), HashRange::ALL, Default::default());
    let partition = Partition { id: ID, stream, range, parents, children, replicas, start: 0, ending };
    store.seal(&partition, Vec::new(), Bytes::new());
    settle(&mut store);
    let mut export = store.export(ID, chunk_bytes).unwrap()().unwrap();
    let content = export.by_ref().flat_map(Result::unwrap).collect();
    let (bytes, footer_bytes) = export.sizes();
    (
        Stored { id: ID, object: Object { attempt: Attempt(1), bytes, footer_bytes }, digest, offsets: None },
        content,
    )
}

/// It has one object, whose bytes change from one request to the next. The last of them stay.
struct Changing(String, Mutex<VecDeque<Bytes>>);

#[async_trait]
impl Bucket for Changing {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        let (mut contents, span) = (self.1.lock().unwrap(), span.unwrap());
        let content = if contents.len() > 1 { contents.pop_front().unwrap() } else { contents[0].clone() };
        let part =
            content.slice(content.len().min(span.start as usize)..content.len().min(span.end as usize));
        if name == self.0 { Ok(part) } else { Err(Error::Missing(name.into())) }
    }

    async fn upload(&self, _: &str, _: u64, _: crate::Parts<'_>) -> Result<(), Error> {
        unreachable!()
    }

    async fn create(&self, _: &str, _: Bytes) -> Result<(), Error> {
        unreachable!()
    }

    async fn list(&self, _: &str, _: crate::Cursor) -> Result<crate::Listed, Error> {
        unreachable!()
    }

    async fn size(&self, _: &str) -> Result<Option<u64>, Error> {
        unreachable!()
    }

    async fn delete(&self, _: Vec<String>) -> Result<(), Error> {
        unreachable!()
    }
}

/// The first byte of the first value in `range`, or 0 if there is none, if the GETs find `contents` in turn.
fn read(reads: &mut Reads, stored: Stored, range: HashRange, contents: &[&Bytes]) -> Result<u8, Error> {
    reads.ask(0, stored, Ask::Records(range, 0, 1 << 20));
    Ok(answer(reads, stored, contents)?.iter().next().map_or(0, |it| it.unwrap().record.value[0]))
}

/// To the question with ticket 0, while the store has only this object.
fn answer(reads: &mut Reads, stored: Stored, contents: &[&Bytes]) -> Result<Page, Error> {
    let contents = Mutex::new(contents.iter().copied().cloned().collect());
    let bucket = Arc::new(Changing(stored.name().to_string(), contents));
    let (now, mut jobs, mut events) = (Instant(0), Jobs::new(Arc::default()), VecDeque::new());
    for _ in 0..10 {
        reads.turn(now, &mut jobs, &mut events);
        for job in jobs.ready.drain(..) {
            let (_, key, result) = job.run(bucket.clone()).now_or_never().unwrap();
            reads.finish(now, key, result, &mut events);
        }
    }
    let page = |event| if let Event::Read(0, page) = event { Some(page.map(RowPage::printed)) } else { None };
    events.into_iter().find_map(page).expect("it is answered")
}

/// It has the object's footer in memory, and none of its records.
fn after_a_read(stored: Stored, content: &Bytes) -> Reads {
    let mut reads = Reads::new(&Options { small_bytes: 64, ..Options::default() });
    assert_eq!(read(&mut reads, stored, narrow(), &[content]), Ok(OURS));
    reads
}

#[test]
fn an_overwritten_object_is_refused_until_it_is_put_back() {
    let ((stored, ours), (_, theirs)) = (object_of(OURS), object_of(THEIRS));
    for range in [narrow(), HashRange::ALL] {
        let reads = &mut after_a_read(stored, &ours);
        assert_eq!(read(reads, stored, range, &[&theirs]), Err(stored.name().damaged()));
        assert_eq!(read(reads, stored, range, &[&ours]), Ok(OURS));
    }
}

#[test]
fn an_object_that_was_uploaded_again_is_read_under_its_new_name() {
    let (lost, ours) = object_of(OURS);
    let again = Stored { object: Object { attempt: Attempt(2), ..lost.object }, ..lost };
    for range in [narrow(), HashRange::ALL] {
        assert_eq!(read(&mut after_a_read(lost, &ours), again, range, &[&ours]), Ok(OURS));
    }
}

/// Chunks end where those of the holder's file do, so another holder's upload has other ones.
fn read_on_after_another_upload(chunk_bytes: [usize; 2]) {
    let [(lost, old), (mut again, new)] =
        chunk_bytes.map(|it| object_in_chunks((Version::FOURTH, OURS, 0), 10, it));
    again.object.attempt = Attempt(2);
    for from in 0..RECORDS {
        let reads = &mut Reads::new(&Options { small_bytes: 64, ..Options::default() });
        for (stored, content, from) in [(lost, &old, 0), (again, &new, from)] {
            reads.ask(0, stored, Ask::Records(HashRange::ALL, from, 1));
            let page = answer(reads, stored, &[content]).unwrap();
            assert_eq!(page.iter().next().unwrap().unwrap().offset, from, "records are skipped");
        }
    }
}

#[test]
fn no_record_is_skipped_if_an_object_is_uploaded_again_in_smaller_chunks() {
    read_on_after_another_upload([4000, 3000]);
}

#[test]
fn an_object_that_is_uploaded_again_in_larger_chunks_stops_no_node() {
    read_on_after_another_upload([3000, 4000]);
}

/// Questions about all of them are open at once, fetches end in any order, and many fail.
#[test]
fn readers_of_several_uploads_get_every_record_whatever_the_order_of_their_fetches() {
    let mut uploads = [3000, 4000, 7000].map(|it| object_in_chunks((Version::FOURTH, OURS, 0), 10, it));
    (1..).zip(&mut uploads).for_each(|(attempt, (it, _))| it.object.attempt = Attempt(attempt));
    let half = HashRange::new(KeyHash(0), KeyHash(u64::MAX / RECORDS * (RECORDS / 2 - 1))).unwrap();
    let readers = [(HashRange::ALL, RECORDS), (HashRange::ALL, RECORDS), (half, RECORDS / 2)];
    for seed in 0..100 {
        let random = &mut Random::seed_from_u64(seed);
        let (small_bytes, cache_bytes) = ([64, 1 << 20][seed as usize % 2], 16 << (10 + seed % 5));
        let mut reads =
            Reads::new(&Options { small_bytes, cache_bytes, page_bytes: 500, ..Options::default() });
        let (mut jobs, mut events) = (Jobs::new(Arc::default()), VecDeque::new());
        let (mut idle, mut positions, mut counts) = (vec![0, 1, 2], [0; 3], [0; 3]);
        for step in 0..20_000 {
            let now = Instant(0) + std::time::Duration::from_millis(10 * step);
            for reader in idle.drain(..).filter(|it| positions[*it] < RECORDS) {
                let ask = Ask::Records(readers[reader].0, positions[reader], random.random_range(1..2000));
                reads.ask(reader as u64, uploads[random.random_range(0..3)].0, ask);
            }
            reads.turn(now, &mut jobs, &mut events);
            if !jobs.ready.is_empty() {
                let job = jobs.ready.swap_remove(random.random_range(0..jobs.ready.len()));
                // The others are missing for now.
                let (stored, content) = &uploads[random.random_range(0..3)];
                let bucket = Changing(stored.name().to_string(), Mutex::new([content.clone()].into()));
                let (_, key, result) = job.run(Arc::new(bucket)).now_or_never().unwrap();
                reads.finish(now, key, result, &mut events);
            }
            for event in events.drain(..) {
                let Event::Read(reader, page) = event else { unreachable!() };
                idle.push(reader as usize);
                let Ok(page) = page.map(RowPage::printed) else { continue };
                let count = &mut counts[reader as usize];
                for record in page.iter() {
                    assert_eq!(record.unwrap().offset, *count, "seed {seed}");
                    *count += 1;
                }
                positions[reader as usize] = page.next;
            }
        }
        assert_eq!(counts, readers.map(|(_, count)| count), "seed {seed}");
    }
}

#[test]
fn a_reader_of_the_new_object_does_not_wait_for_the_lost_ones_footer() {
    let (lost, ours) = object_of(OURS);
    let again = Stored { object: Object { attempt: Attempt(2), ..lost.object }, ..lost };
    let reads = &mut Reads::new(&Options::default());
    reads.ask(1, lost, Ask::Records(narrow(), 0, 1));
    assert_eq!(read(reads, again, narrow(), &[&ours]), Ok(OURS));
}

/// Each GET finds either object, in every order. Their index may also say that the reader's hash has no records.
#[test]
fn an_object_that_changes_during_a_narrow_read_gives_its_own_records_or_none() {
    const GETS: usize = 6;
    let versions = [Version::FIRST, Version::SAFEGUARDS, Version::FOURTH];
    for (our_version, their_version) in versions.into_iter().flat_map(|it| versions.map(|other| (it, other)))
    {
        let (stored, ours) = object_at(our_version, OURS, 0);
        for (_, theirs) in [0, 1].map(|first_hash| object_at(their_version, THEIRS, first_hash)) {
            for order in 0..1 << GETS {
                let contents: [_; GETS] = std::array::from_fn(|get| [&ours, &theirs][order >> get & 1]);
                let found = read(&mut after_a_read(stored, &ours), stored, narrow(), &contents);
                let is_refused = order > 0 && found == Err(stored.name().damaged());
                assert!(found == Ok(OURS) || is_refused, "{found:?} in order {order:b} at {our_version:?}");
            }
        }
    }
}

#[test]
fn a_narrow_reader_needs_no_other_frames_or_buckets() {
    for version in [Version::SAFEGUARDS, Version::FOURTH] {
        let (stored, ours) = object_at(version, OURS, 0);
        let mut damaged = ours.to_vec();
        damaged[ours.len() / 2] ^= 1;
        after_a_read(stored, &damaged.into());
    }
}

#[test]
fn the_chunks_of_an_object_are_found_without_its_footer() {
    for version in [Version::SAFEGUARDS, Version::FOURTH] {
        let (Stored { object, .. }, ours) = object_at(version, OURS, 0);
        let size = object.bytes - u64::from(object.footer_bytes);
        let read = |_, at: u64, bytes: usize| {
            Ok::<_, ()>(ours[..size as usize].iter().skip(at as usize).take(bytes).copied().collect())
        };
        let dumped = tidelog_storage::dump(ID, size, &[], read, |_| Ok(())).unwrap();
        assert_eq!((dumped.records, dumped.is_damaged()), (RECORDS, false));
    }
}

#[test]
fn a_run_that_arrives_answers_those_that_were_waiting_for_room_to_fetch_it() {
    let (stored, content) = object_of(OURS);
    let bucket = Arc::new(Changing(stored.name().to_string(), Mutex::new([content].into())));
    let mut reads = Reads::new(&Options { cache_bytes: 8 << 10, small_bytes: 0, ..Options::default() });
    let (now, mut jobs, mut events) = (Instant(0), Jobs::new(Arc::default()), VecDeque::new());
    let mut settle = |reads: &mut Reads| {
        for _ in 0..10 {
            reads.turn(now, &mut jobs, &mut events);
            for job in jobs.ready.drain(..) {
                let (_, key, result) = job.run(bucket.clone()).now_or_never().unwrap();
                reads.finish(now, key, result, &mut events);
            }
        }
    };
    let range = |first| HashRange::new(KeyHash(first), KeyHash(u64::MAX)).unwrap();
    for (ticket, first) in (0..).zip([0, 1, 2, 1]) {
        reads.ask(ticket, stored, Ask::Records(range(first), 0, 1));
        settle(&mut reads);
    }
    reads.abandon(now, ID, range(0));
    settle(&mut reads);
    let ticket = |event| if let Event::Read(ticket, Ok(_)) = event { Some(ticket) } else { None };
    assert_eq!(Vec::from_iter(events.into_iter().filter_map(ticket)), [0, 1, 3]);
}

/// The cache has room for one run, and no time passes.
#[test]
fn no_run_is_fetched_for_a_reader_that_has_gone() {
    for turns_before_it_goes in [0, 1] {
        let (stored, content) = object_of(OURS);
        let mut reads = Reads::new(&Options { cache_bytes: 8 << 10, small_bytes: 0, ..Options::default() });
        let from = |first| HashRange::new(KeyHash(first), KeyHash(u64::MAX)).unwrap();
        reads.ask(0, stored, Ask::Records(from(0), 0, 1));
        answer(&mut reads, stored, &[&content]).unwrap();
        reads.ask(1, stored, Ask::Records(from(1), 0, 1));
        for _ in 0..turns_before_it_goes {
            reads.turn(Instant(0), &mut Jobs::new(Arc::default()), &mut VecDeque::new());
        }
        reads.cancel(&[1].into());
        reads.abandon(Instant(0), ID, from(0));
        let mut jobs = Jobs::new(Arc::default());
        reads.turn(Instant(0), &mut jobs, &mut VecDeque::new());
        assert!(jobs.ready.is_empty() && reads.fetches.is_empty(), "its run would take the next one's room");
    }
}

#[test]
fn a_keys_run_is_fetched_again_if_the_next_has_pushed_it_out() {
    let (stored, content) = object_in_chunks((Version::FOURTH, OURS, 0), 10, 4 << 10);
    let range = HashRange::only(KeyHash(u64::MAX / RECORDS));
    let mut reads = Reads::new(&Options { cache_bytes: 1, small_bytes: 500, ..Options::default() });
    (reads.probed, reads.max_fetches) = (Cache::new(1 << 20), 1);
    for _ in 0..2 {
        reads.ask(0, stored, Ask::Records(range, 1, 1 << 20));
        assert_eq!(answer(&mut reads, stored, &[&content]).unwrap().iter().count(), 1);
        reads.abandon(Instant(0), ID, range);
    }
}

/// No time passes, so nothing may wait for another run's stay to end.
#[test]
#[should_panic(expected = "it is answered")]
fn known_issue_a_run_that_proves_larger_waits_behind_its_own_look_ahead() {
    let (stored, content) = object_in_chunks((Version::FOURTH, OURS, 0), 10, 4 << 10);
    let mut reads = Reads::new(&Options { cache_bytes: 1, small_bytes: 0, ..Options::default() });
    assert_eq!(read(&mut reads, stored, narrow(), &[&content]), Ok(OURS));
}
