//! Finds where a time falls in some partitions, by bisection.
//!
//! All the searches go in step. Each round starts one walk at every search's middle offset, and lets go of each search's
//! hashes as soon as the first record of them all is known. It is as exact as leaders' clocks agree.

use std::ops::Range;
use std::task::Poll;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{Anchor, HashRange, Instant, Now, Offset, RangeMap, Sieve, Stream, Timestamp, Trail};

use super::Walk;
use crate::Error;
use crate::machine::Endpoints;

/// Only the first record of each page is looked at, so pages should be small.
const BUFFER_BYTES: usize = 64 << 10;

/// Some hashes of one partition. The first of their records that is not too early is at one of `offsets`, or after them.
#[derive(Clone, Debug)]
pub(crate) struct Search {
    pub range: HashRange,
    pub offsets: Range<Offset>,
}

#[derive(Debug)]
pub(crate) struct Seeker {
    endpoints: Endpoints,
    walk: Walk,
    time: Timestamp,
    /// Those that have been narrowed in this round, or need not be.
    narrowed: Vec<Search>,
    /// The others, each with the offset from which it reads.
    reading: Vec<(Search, Offset)>,
    /// The last record that each search has found too early.
    trail: Trail,
    failure: Option<Error>,
}

impl Seeker {
    /// The searches must not overlap.
    pub fn new(endpoints: Endpoints, stream: &Stream, time: Timestamp, searches: Vec<Search>) -> Self {
        let walk = Walk::new(stream, true, BUFFER_BYTES);
        Self {
            endpoints,
            walk,
            time,
            narrowed: searches,
            reading: Vec::new(),
            trail: Trail::default(),
            failure: None,
        }
    }

    /// What it finds is then right only for the records that pass the sieve.
    pub fn sifting(self, sieve: Sieve) -> Self {
        Self { walk: self.walk.sifting(sieve), ..self }
    }

    /// For each hash, the offset below which its records were saved before the time, and the last of those.
    pub fn found(&self) -> Poll<Result<(RangeMap<Offset>, Trail), Error>> {
        self.failure.clone().map_or(Ok(()), Err)?;
        if !self.reading.is_empty() || self.narrowed.iter().any(|search| !search.offsets.is_empty()) {
            return Poll::Pending;
        }
        let mut next = RangeMap::default();
        self.narrowed.iter().for_each(|search| next.set(search.range, search.offsets.start));
        Poll::Ready(Ok((next, self.trail.clone())))
    }

    fn advance(&mut self, now: Instant, net: &mut dyn Network) -> Result<Instant, Error> {
        let due = self.walk.turn(now, &mut self.endpoints, net)?;
        self.narrow();
        if self.reading.is_empty() {
            for search in self.narrowed.extract_if(.., |search| !search.offsets.is_empty()) {
                let middle = search.offsets.start.midpoint(search.offsets.end);
                self.walk.adopt(search.range, &RangeMap::filled(middle), &mut self.endpoints);
                self.reading.push((search, middle));
            }
        }
        Ok(if self.walk.wants_turn() { now } else { due.min(self.endpoints.tend_reads(now, net)) })
    }

    /// How many offsets it has yet to rule out.
    pub fn offsets_left(&self) -> u128 {
        let searches = self.narrowed.iter().chain(self.reading.iter().map(|(search, _)| search));
        searches.map(|it| u128::from(it.offsets.end.saturating_sub(it.offsets.start))).sum()
    }

    fn narrow(&mut self) {
        while let Some(records) = self.walk.poll() {
            for saved in records.iter() {
                let is_sought =
                    |it: &Search| it.range.contains(saved.record.hash) && saved.offset < it.offsets.end;
                match self.reading.iter().position(|(search, _)| is_sought(search)) {
                    Some(place) if saved.saved_at < self.time => self.conclude(place, Some(&saved)),
                    // A node that has not heard of a merge has its parents' hashes read apart, so others may have an earlier one.
                    Some(place) => self.reading[place].0.offsets.end = saved.offset,
                    None => {}
                }
            }
        }
        while let Some(place) = self.reading.iter().position(|(search, _)| search.is_passed(self.walk.next()))
        {
            self.conclude(place, None);
        }
    }

    /// `too_early` is one of a search's records from its middle on that was saved before the time, if it has any.
    fn conclude(&mut self, place: usize, too_early: Option<&tidelog_protocol::SavedRecord<'_>>) {
        let (mut search, middle) = self.reading.swap_remove(place);
        match too_early {
            Some(saved) => {
                search.offsets.start = saved.offset + 1;
                self.trail.note_anchor(search.range, Anchor::new(saved.offset + 1, saved.saved_at));
            }
            None => search.offsets.end = middle,
        }
        self.walk.abandon(search.range, &mut self.endpoints);
        self.narrowed.push(search);
    }
}

impl Search {
    /// Whether a walk that has got to `next` has shown that there is no record in the upper half.
    fn is_passed(&self, next: &RangeMap<Offset>) -> bool {
        next.lowest(self.range) >= self.offsets.end
    }
}

impl Endpoint for Seeker {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some(frame) = self.endpoints.receive(now.instant, conn, body, net) {
            self.walk.on_frame(now.instant, conn, frame, &mut self.endpoints, net);
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        if self.failure.is_some() {
            return Instant::NEVER;
        }
        self.advance(now.instant, net).unwrap_or_else(|failure| {
            self.failure = Some(failure);
            Instant::NEVER
        })
    }
}
