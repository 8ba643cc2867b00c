//! Answering readers and producers from objects.
//!
//! A question needs its object's footer, and then a [run](runs) or a piece of the producer table. It waits for
//! whichever is not in memory, together with all others that need the same.

mod runs;
mod source;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_block::RowPage;
use tidelog_control::Attempt;
use tidelog_protocol::{
    HashRange, Headroom, Instant, Offset, PageWriter, PartitionId, ProducerId, Sieve, marks,
};
use tidelog_storage::Cache;

use self::runs::{Need, Runs};
pub(crate) use self::source::Source;
pub use self::source::Stored;
use crate::job::Jobs;
use crate::{Error, Event, Options};

const MAX_FETCHES: usize = 64;
const LARGE_RUNS: usize = 16 << 10;
/// The chunks that are fetched before their reader has got to them.
const CHUNKS_AHEAD: [Need; 3] = [Need::Next, Need::Later, Need::Later];
/// Writes wait for the turn, so a turn sends only so much history.
const BYTES_A_TURN: usize = 1 << 20;
const QUESTIONS_A_TURN: usize = 16;

/// A question about a partition that is in the store.
#[derive(Clone, Copy, Debug)]
pub enum Ask {
    /// For the next records of a hash range from an offset on, up to the one that reaches so many bytes.
    /// [`Event::Read`] answers.
    Records(HashRange, Offset, usize),
    /// The same, for a reader that needs only those which pass the sieve.
    Sifted(HashRange, Offset, usize, Sieve),
    /// For how many of a producer's numbers it decided. [`Event::Counted`] answers.
    Count(ProducerId),
}

impl Ask {
    /// Whether it is for one key, or for a span of producers' times, which an object's indexes lead to.
    fn is_for_a_few(self) -> bool {
        match self {
            Self::Records(range, ..) => range.width() == 1,
            Self::Sifted(range, .., sieve) => {
                range.width() == 1 || sieve.key.is_some() || sieve.created.is_some()
            }
            Self::Count(_) => false,
        }
    }
}

/// An object that was lost is uploaded again as another, whose chunks may end elsewhere. So nothing is kept by partition alone.
type Upload = (PartitionId, Attempt);

/// Something that is fetched of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Key {
    Footer(Upload),
    /// Of this chunk.
    Run(Upload, usize, HashRange),
    /// The piece of the producer table that begins here.
    Producers(Upload, u64),
}

pub(crate) type Fetched = (Stored, Key, Result<Part, Error>);

pub(crate) enum Part {
    Footer(Arc<Source>),
    Run(Vec<RowPage>),
    /// The run has this many bytes, which is more than there is room for. A busy key may be all of its chunk,
    /// and any reader needs all of a chunk from before version 3.
    Larger(usize),
    Producers(Bytes),
}

struct Question {
    ticket: u64,
    stored: Stored,
    ask: Ask,
    source: Option<Arc<Source>>,
}

pub(crate) struct Reads {
    options: Options,
    sources: Cache<Upload, Arc<Source>>,
    producers: Cache<Key, Bytes>,
    runs: Runs,
    /// Runs of one hash that were read from the middle. A seek by time bisects each a dozen times.
    probed: Cache<Key, Vec<RowPage>>,
    /// The sizes of some runs that are far more than their share of the hashes.
    large_runs: Cache<Key, usize>,
    /// What is being fetched, and who is waiting for it.
    fetches: BTreeMap<Key, Vec<Question>>,
    max_fetches: usize,
    ready: VecDeque<Question>,
    /// Those that found no room to fetch what they need, oldest first.
    blocked: VecDeque<Question>,
    /// Why the last fetch failed. Until one works, nobody is kept waiting for the next, since another node may do better.
    pub failure: Option<Error>,
}

/// Why a question has no answer yet.
enum Wait {
    For(Key),
    /// There may be room at this time, or when something else has changed.
    Room(Instant),
}

impl Reads {
    pub fn new(options: &Options) -> Self {
        Self {
            options: *options,
            sources: Cache::new(options.cache_bytes / 4),
            producers: Cache::new(options.cache_bytes / 32),
            runs: Runs::new(options.cache_bytes / 4 * 3),
            probed: Cache::new(options.cache_bytes / 128),
            large_runs: Cache::new(LARGE_RUNS),
            fetches: BTreeMap::new(),
            max_fetches: MAX_FETCHES,
            ready: VecDeque::new(),
            blocked: VecDeque::new(),
            failure: None,
        }
    }

    pub fn set_headroom(&mut self, now: Instant, headroom: Headroom) {
        self.sources.resize(headroom.of_limit(self.options.cache_bytes / 4));
        self.runs.resize(now, headroom.of_limit(self.options.cache_bytes / 4 * 3));
        self.max_fetches = headroom.of_limit(MAX_FETCHES);
    }

    pub fn ask(&mut self, ticket: u64, stored: Stored, ask: Ask) {
        self.ready.push_back(Question { ticket, stored, ask, source: None });
    }

    /// A run that was fetched for a reader who has gone would keep the others waiting for its room.
    pub fn cancel(&mut self, tickets: &BTreeSet<u64>) {
        let is_wanted = |question: &Question| !tickets.contains(&question.ticket);
        self.ready.retain(is_wanted);
        self.blocked.retain(is_wanted);
        self.fetches.values_mut().for_each(|waiting| waiting.retain(is_wanted));
    }

    pub fn abandon(&mut self, now: Instant, partition: PartitionId, range: HashRange) {
        self.runs.abandon(now, partition, range);
    }

    pub fn finish(
        &mut self,
        now: Instant,
        key: Key,
        result: Result<Part, Error>,
        events: &mut VecDeque<Event>,
    ) {
        let mut waiting = self.fetches.remove(&key).unwrap_or_default();
        self.failure = result.as_ref().err().filter(|error| error.bad_object().is_none()).cloned();
        match result {
            Ok(Part::Footer(source)) => {
                self.sources.insert(key.upload(), source.clone(), source.memory_bytes());
                // They go first, since each keeps the object in memory.
                for question in waiting.drain(..) {
                    self.ready.push_front(Question { source: Some(source.clone()), ..question });
                }
            }
            Ok(Part::Run(pages)) => {
                // The run stays for their sake, so behind one that waits for its room they would wait for themselves.
                let (served, others) = self.blocked.drain(..).partition(|it| it.is_answered_by(key, &pages));
                self.blocked = others;
                waiting.extend::<VecDeque<_>>(served);
                self.runs.fill(now, key, pages)
            }
            Ok(Part::Larger(bytes)) => {
                marks::reached("a run was larger than its share of the hashes");
                self.runs.remove(&key);
                self.large_runs.insert(key, bytes, 1);
            }
            Ok(Part::Producers(piece)) => {
                // The cache is small, and might not keep it until their turn.
                events.extend(waiting.drain(..).map(|question| question.count_in(&piece)));
                self.producers.insert(key, piece.clone(), piece.len());
            }
            Err(error) => {
                // What is kept of the object may be the damaged part, and someone may put a good copy back.
                self.sources.remove(&key.upload());
                self.runs.remove(&key);
                events.extend(waiting.drain(..).map(|question| question.fail(error.clone())));
            }
        }
        self.ready.extend(waiting);
    }

    /// Answers some questions, starts the fetches that others need, and says when to be called again.
    pub fn turn(&mut self, now: Instant, jobs: &mut Jobs<Fetched>, events: &mut VecDeque<Event>) -> Instant {
        let (mut sent_bytes, mut room_at) = (0, None);
        for _ in 0..QUESTIONS_A_TURN {
            let may_unblock = room_at.is_none() && !self.ready.front().is_some_and(Question::holds_an_object);
            let unblocked = self.blocked.pop_front_if(|_| may_unblock);
            let was_blocked = unblocked.is_some();
            let Some(mut question) = unblocked.or_else(|| self.ready.pop_front()) else {
                return room_at.unwrap_or(Instant::NEVER);
            };
            match self.answer(now, (&mut question, was_blocked), jobs) {
                Ok(event) => {
                    sent_bytes += if let Event::Read(_, Ok(page)) = &event { page.plain_bytes() } else { 0 };
                    events.push_back(event);
                }
                Err(_) if let Some(error) = &self.failure => events.push_back(question.fail(error.clone())),
                Err(Wait::For(key)) => {
                    self.fetches.get_mut(&key).expect("it is being fetched").push(question)
                }
                Err(Wait::Room(at)) => {
                    room_at = Some(room_at.map_or(at, |earlier: Instant| earlier.min(at)));
                    if was_blocked || question.holds_an_object() {
                        self.blocked.push_front(question)
                    } else {
                        self.blocked.push_back(question)
                    }
                }
            }
            if sent_bytes >= BYTES_A_TURN {
                break;
            }
        }
        now
    }

    fn answer(
        &mut self,
        now: Instant,
        (question, was_blocked): (&mut Question, bool),
        jobs: &mut Jobs<Fetched>,
    ) -> Result<Event, Wait> {
        let (ticket, stored, upload) = (question.ticket, question.stored, question.stored.upload());
        let Some(source) = question.source.clone().or_else(|| self.sources.get(upload)) else {
            let (key, small_bytes) = (Key::Footer(upload), self.options.small_bytes);
            let is_small = match question.ask.is_for_a_few() {
                true => stored.is_small_for_a_few(small_bytes),
                false => stored.object.bytes <= small_bytes,
            };
            // It comes whole, and would stay in memory for as long as the question then waited for room.
            if is_small && !was_blocked && !self.blocked.is_empty() {
                return Err(Wait::Room(Instant::NEVER));
            }
            return Err(self.fetch((stored, key), jobs, async move |bucket| {
                Ok(Part::Footer(Arc::new(Source::open_as(&*bucket, stored, small_bytes, is_small).await?)))
            }));
        };
        question.source = Some(source.clone());
        match question.ask {
            Ask::Records(range, from, max_bytes) => {
                let page =
                    self.read(now, (upload, &source), (range, from, max_bytes), Sieve::default(), jobs)?;
                Ok(Event::Read(ticket, Ok(page)))
            }
            Ask::Sifted(range, from, max_bytes, sieve) => {
                let page = self.read(now, (upload, &source), (range, from, max_bytes), sieve, jobs)?;
                Ok(Event::Read(ticket, Ok(page)))
            }
            Ask::Count(producer) => {
                let Some(span) = source.layout.producer_span(producer) else {
                    return Ok(Event::Counted(ticket, Ok(Default::default())));
                };
                let key = Key::Producers(upload, span.start);
                self.producers.get(key).map(|piece| question.count_in(&piece)).ok_or_else(|| {
                    self.fetch((stored, key), jobs, async move |bucket| {
                        let piece = Bytes::copy_from_slice(&source.get(&*bucket, span).await?);
                        source.layout.count_saved(producer, &piece).map_err(|_| source.damaged())?;
                        Ok(Part::Producers(piece))
                    })
                })
            }
        }
    }

    fn read(
        &mut self,
        now: Instant,
        (upload, source): (Upload, &Arc<Source>),
        (range, from, max_bytes): (HashRange, Offset, usize),
        sieve: Sieve,
        jobs: &mut Jobs<Fetched>,
    ) -> Result<RowPage, Wait> {
        let (mut chunks, layout) = (source.layout.sift(from, range, sieve), &source.layout);
        let Some((chunk, range)) = chunks.next() else {
            return Ok(PageWriter::new(from, 0).finish(from.max(layout.ending().offset)).into());
        };
        if chunk > layout.chunks_from(from).start {
            return Ok(PageWriter::new(from, 0).finish(layout.offsets(chunk).start).into());
        }
        let key = Key::Run(upload, chunk, range);
        if !self.runs.has(&key) {
            match self.probed.get(key) {
                Some(pages) => self.runs.fill(now, key, pages),
                None => self.fetch_run(now, (upload, source), (chunk, range), Need::Now, jobs)?,
            }
        }
        // This comes first, because making room for the next chunks may push this one out.
        let read = self.runs.read(now, &key, from, max_bytes);
        for ((chunk, range), need) in chunks.zip(CHUNKS_AHEAD) {
            let ahead = Key::Run(upload, chunk, range);
            if self.runs.has(&ahead) {
                self.runs.keep(now, &ahead, &key);
            } else if !self.blocked.is_empty()
                || self.fetch_run(now, (upload, source), (chunk, range), need, jobs).is_err()
            {
                break;
            }
        }
        let (page, is_last) = read.ok_or(Wait::For(key))?;
        // Another reader is likely to want the same run only if it has all of the chunk.
        if is_last && (range != layout.range() || source.is_in_memory()) {
            let (pages, bytes) = self.runs.remove(&key);
            let is_probe = range.width() == 1 && from > layout.offsets(chunk).start;
            // It has no pages if it has just been pushed out.
            if is_probe && !pages.is_empty() && bytes <= self.options.cache_bytes / 1024 {
                self.probed.insert(key, pages, bytes);
            }
        }
        Ok(page)
    }

    fn fetch_run(
        &mut self,
        now: Instant,
        (upload, source): (Upload, &Arc<Source>),
        (chunk, range): (usize, HashRange),
        need: Need,
        jobs: &mut Jobs<Fetched>,
    ) -> Result<(), Wait> {
        let (key, page_bytes) = (Key::Run(upload, chunk, range), self.options.page_bytes);
        // Deep lineage is mostly small objects, and one of those takes less to decode than to hand to a thread.
        let at_hand = source.pages_in_memory((chunk, range), page_bytes);
        if at_hand.is_none() && self.fetches.len() >= self.max_fetches {
            return Err(Wait::Room(Instant::NEVER));
        }
        let bytes = self.large_runs.get(key).unwrap_or_else(|| source.expected_bytes(chunk, range));
        self.runs.reserve(now, key, bytes, need).map_err(Wait::Room)?;
        let room_bytes = bytes + bytes / 4 + self.options.small_bytes as usize;
        if let Some(pages) = at_hand {
            self.runs.fill(now, key, pages);
            return Ok(());
        }
        let source = source.clone();
        self.fetch((source.stored, key), jobs, async move |bucket| {
            source.pages(&*bucket, (chunk, range), (page_bytes, room_bytes)).await
        });
        Ok(())
    }

    /// Starts a fetch, unless it is under way or too many others are.
    fn fetch<F: Future<Output = Result<Part, Error>> + Send + 'static>(
        &mut self,
        (stored, key): (Stored, Key),
        jobs: &mut Jobs<Fetched>,
        work: impl FnOnce(Arc<dyn crate::Bucket>) -> F + Send + 'static,
    ) -> Wait {
        if !self.fetches.contains_key(&key) {
            if self.fetches.len() >= self.max_fetches {
                return Wait::Room(Instant::NEVER);
            }
            self.fetches.insert(key, Vec::new());
            jobs.spawn(async move |bucket| (stored, key, work(bucket).await));
        }
        Wait::For(key)
    }
}

impl Key {
    fn upload(self) -> Upload {
        let (Self::Footer(id) | Self::Run(id, ..) | Self::Producers(id, _)) = self;
        id
    }
}

impl Question {
    fn holds_an_object(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.is_in_memory())
    }

    fn is_answered_by(&self, key: Key, pages: &[RowPage]) -> bool {
        let (Ask::Records(range, from, _) | Ask::Sifted(range, from, ..)) = self.ask else { return false };
        matches!(key, Key::Run(upload, _, its) if (upload, its) == (self.stored.upload(), range))
            && pages
                .first()
                .zip(pages.last())
                .is_some_and(|(first, last)| (first.offsets().start..last.offsets().end).contains(&from))
    }

    fn count_in(&self, piece: &[u8]) -> Event {
        let (Ask::Count(producer), Some(source)) = (self.ask, &self.source) else {
            unreachable!("only a count that has its footer waits for a piece of the producer table");
        };
        Event::Counted(self.ticket, source.layout.count_saved(producer, piece).map_err(|_| source.damaged()))
    }

    fn fail(&self, error: Error) -> Event {
        match self.ask {
            Ask::Records(..) | Ask::Sifted(..) => Event::Read(self.ticket, Err(error)),
            Ask::Count(_) => Event::Counted(self.ticket, Err(error)),
        }
    }
}
