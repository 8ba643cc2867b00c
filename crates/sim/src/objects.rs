//! A fake object store. It may refuse a request, lose its answer, or carry it out long after its caller gave up.
//! It lists in no order, as S3's directory buckets do.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use rand::Rng;
use tidelog_protocol::{Digest, Instant, Random, marks};
use tidelog_tiering::{Bucket, Cursor, Error, Listed, Parts};

use crate::agenda::Agenda;
use crate::dice::{Dice, ms, secs};

/// When the shell gives up on a request.
const DEADLINE: Duration = secs(2);
/// Short, so that most runs have listings of several parts.
const NAMES_A_LISTING: usize = 32;

pub(crate) type Objects = BTreeMap<String, Bytes>;
type Request = Box<dyn FnOnce(&mut State) + Send>;

/// How the store treats requests.
#[derive(Clone, Copy, Debug)]
pub struct Service {
    /// The longest that a request or its answer usually takes.
    pub delay: Duration,
    /// The share of requests that work, but may take nearly until their deadline.
    pub slow_share: f64,
    /// The share of requests that fail, in any of the ways.
    pub failure_share: f64,
    /// The longest after its deadline that a request which hangs may yet be carried out.
    pub lateness: Duration,
    /// The share of uploads that are stored with a bit flipped.
    pub corruption_share: f64,
}

impl Service {
    /// It works.
    pub const GOOD: Self =
        Self { delay: ms(5), slow_share: 0.0, failure_share: 0.0, lateness: secs(1), corruption_share: 0.0 };
    /// Every request fails, though some are carried out.
    pub const DOWN: Self = Self { failure_share: 1.0, ..Self::GOOD };

    pub(crate) fn draw(random: &mut Random) -> Self {
        let delay = random.span(ms(1), ms(150));
        Self {
            delay,
            // It draws no number, so that each seed's storm stays as it was.
            slow_share: [0.0, 0.01, 0.03][delay.as_micros() as usize % 3],
            failure_share: random.one_of([0.0, 0.0, 0.01, 0.03, 0.1]),
            lateness: random.span(ms(10), secs(10)),
            corruption_share: random.one_of([0.0, 0.0, 0.05]),
        }
    }
}

/// One store, which several worlds may share.
#[derive(Clone)]
pub(crate) struct ObjectStore {
    state: Arc<Mutex<State>>,
    /// This world has no right to change anything in it.
    is_rivals: bool,
}

pub(crate) struct State {
    pub objects: Objects,
    pub service: Service,
    /// Requests for names that begin with the text are carried out this much later, and still answered.
    pub held: Option<(&'static str, Duration)>,
    /// Every read of the object of this name fails.
    pub unreadable: Option<String>,
    /// Every read of a tail gives nonsense.
    pub spoils_tails: bool,
    /// No request is answered before its deadline.
    pub hangs: bool,
    /// How many listings it has been asked for.
    pub listings: usize,
    /// Rises with every write and deletion.
    pub version: u64,
    /// How often each name has been written.
    pub writes: BTreeMap<String, u32>,
    /// An object that a world has written or deleted, though it had no right to.
    pub changed_by_rival: Option<String>,
    now: Instant,
    random: Random,
    requests: Agenda<Request>,
    /// When the next answer comes for the job that is being polled.
    awaited: Instant,
}

/// The objects at one moment, for the checks. Reading them takes no time.
pub(crate) struct Snapshot<'a>(pub &'a Objects);

impl ObjectStore {
    pub fn new(service: Service, random: Random) -> Self {
        let (objects, held, unreadable, hangs, listings, version, writes, now, requests, awaited) =
            Default::default();
        let state = State {
            objects,
            service,
            held,
            unreadable,
            spoils_tails: false,
            hangs,
            listings,
            version,
            writes,
            changed_by_rival: None,
            now,
            random,
            requests,
            awaited,
        };
        Self { state: Arc::new(Mutex::new(state)), is_rivals: false }
    }

    /// The same store, for a world whose changes are to be noted.
    pub fn for_rival(&self) -> Self {
        Self { is_rivals: true, ..self.clone() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the world")
    }

    /// Carries out the requests that have arrived by `now`, whether or not their callers are alive.
    pub fn set_time(&self, now: Instant) {
        let mut state = self.state();
        state.now = state.now.max(now);
        while state.requests.next_at() <= state.now {
            state.requests.pop().expect("one is due")(&mut state);
        }
    }

    /// Runs a job up to its next request. If it is not done, says when it can go on.
    pub fn poll<F: Future + Unpin>(&self, job: &mut F) -> Result<F::Output, Instant> {
        self.state().awaited = Instant::NEVER;
        match std::pin::Pin::new(job).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(done) => Ok(done),
            Poll::Pending => Err(self.state().awaited),
        }
    }

    async fn request<T: Send + 'static>(
        &self,
        name: &str,
        carry_out: impl FnOnce(&mut State) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let answer = Arc::new(Mutex::new(None));
        let slot = answer.clone();
        let rivals = self.is_rivals.then(|| name.to_owned());
        let request = move |state: &mut State| {
            let before = state.version;
            *slot.lock().expect("it is not shared") = Some(carry_out(state));
            if state.version != before && rivals.is_some() {
                state.changed_by_rival = rivals;
            }
        };
        let (answered_at, is_answered) = self.state().send(name, Box::new(request));
        let wait = |_: &mut Context| {
            let mut state = self.state();
            state.awaited =
                state.awaited.min(Some(answered_at).filter(|at| *at > state.now).unwrap_or(Instant::NEVER));
            if state.now >= answered_at { Poll::Ready(()) } else { Poll::Pending }
        };
        std::future::poll_fn(wait).await;
        let answer = answer.lock().expect("it is not shared").take().filter(|_| is_answered);
        answer.unwrap_or(Err(Error::Failed("the store has failed".into())))
    }
}

impl State {
    /// Decides what becomes of a request: when its caller hears, and whether that is its answer.
    fn send(&mut self, name: &str, request: Request) -> (Instant, bool) {
        if self.hangs {
            return (self.now + DEADLINE, false);
        }
        let Service { delay, slow_share, failure_share, lateness, .. } = self.service;
        let held =
            self.held.filter(|(start, _)| name.starts_with(start)).map_or(Duration::ZERO, |(_, held)| held);
        let is_slow = slow_share > 0.0 && self.random.chance(slow_share);
        let held = if is_slow { held + self.random.up_to(DEADLINE * 3 / 4) } else { held };
        let arrives_at = self.now + held + self.random.span(ms(1) / 10, delay);
        let answered_at = arrives_at + self.random.up_to(delay);
        match self.random.chance(failure_share).then(|| self.random.random_range(0..3)) {
            None => self.requests.add(arrives_at, request),
            Some(0) => return (answered_at, false),
            Some(1) => {
                marks::reached("sim: the store lost an answer");
                self.requests.add(arrives_at, request);
                return (answered_at, false);
            }
            Some(_) => {
                marks::reached("sim: the store carried a request out late");
                self.requests.add(self.now + DEADLINE + self.random.up_to(lateness), request);
                return (self.now + DEADLINE, false);
            }
        }
        (answered_at, true)
    }

    pub fn put(&mut self, name: String, bytes: Bytes) {
        tracing::debug!("the store takes {name}");
        *self.writes.entry(name.clone()).or_default() += 1;
        self.objects.insert(name, bytes);
        self.version += 1;
    }
}

#[async_trait]
impl Bucket for ObjectStore {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        let owned = name.to_owned();
        self.request(name, move |state| match state.unreadable.as_ref() == Some(&owned) {
            true => Err(Error::Failed("the store cannot read it".into())),
            false if state.spoils_tails && owned.starts_with("tails/") => Ok("nonsense".into()),
            false => get(&state.objects, &owned, span),
        })
        .await
    }

    async fn upload(&self, name: &str, _: u64, parts: Parts<'_>) -> Result<(), Error> {
        let (mut bytes, owned) = (parts.collect::<Result<Vec<_>, _>>()?.concat(), name.to_owned());
        self.request(name, move |state| {
            // A page's writer may be deposed, and its successor writes it again. No store would spoil only the second.
            if owned.starts_with("data/") && state.random.chance(state.service.corruption_share) {
                marks::reached("sim: the store spoilt an upload");
                let at = state.random.random_range(0..bytes.len());
                bytes[at] ^= 1;
            }
            state.put(owned, bytes.into());
            Ok(())
        })
        .await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let owned = name.to_owned();
        let create = move |state: &mut State| match state.objects.contains_key(&owned) {
            true => Err(Error::Taken(owned)),
            false => {
                state.put(owned, bytes);
                Ok(())
            }
        };
        self.request(name, create).await
    }

    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error> {
        let owned = folder.to_owned();
        self.state().listings += 1;
        self.request(folder, move |state| Ok(list(&state.objects, &owned, from))).await
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        let owned = name.to_owned();
        self.request(name, move |state| Ok(state.objects.get(&owned).map(|it| it.len() as u64))).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.request("", move |state| {
            tracing::debug!("the store deletes {names:?}");
            names.iter().for_each(|name| drop(state.objects.remove(name)));
            state.version += 1;
            Ok(())
        })
        .await
    }
}

#[async_trait]
impl Bucket for Snapshot<'_> {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        get(self.0, name, span)
    }

    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error> {
        Ok(list(self.0, folder, from))
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        Ok(self.0.get(name).map(|it| it.len() as u64))
    }

    async fn upload(&self, _: &str, _: u64, _: Parts<'_>) -> Result<(), Error> {
        unreachable!("a check only looks")
    }

    async fn create(&self, _: &str, _: Bytes) -> Result<(), Error> {
        unreachable!("a check only looks")
    }

    async fn delete(&self, _: Vec<String>) -> Result<(), Error> {
        unreachable!("a check only looks")
    }
}

/// The result of something that reads only a [`Snapshot`].
pub(crate) fn at_once<T>(work: impl Future<Output = T>) -> T {
    match std::pin::pin!(work).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("a snapshot never waits"),
    }
}

fn get(objects: &Objects, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
    let bytes = objects.get(name).ok_or(Error::Missing(name.into()))?;
    let within = |at: u64| bytes.len().min(at as usize);
    Ok(span.map_or(bytes.clone(), |span| bytes.slice(within(span.start)..within(span.end))))
}

fn list(objects: &Objects, folder: &str, from: Cursor) -> Listed {
    let start = format!("{folder}/");
    let first: u64 =
        if let Cursor::Token(token) = from { token.parse().expect("it is one of ours") } else { 0 };
    let inside = objects.range(start.clone()..).take_while(|(name, _)| name.starts_with(&start));
    let ranked =
        inside.map(|(name, bytes)| (Digest::default().then(name.as_bytes()).0, name, bytes.len() as u64));
    let mut rest = Vec::from_iter(ranked.filter(|(rank, ..)| *rank >= first));
    rest.sort_unstable();
    Listed {
        next: rest.get(NAMES_A_LISTING).map(|(rank, ..)| Cursor::Token(rank.to_string())),
        objects: rest
            .into_iter()
            .take(NAMES_A_LISTING)
            .map(|(_, name, bytes)| (name.clone(), bytes))
            .collect(),
    }
}
