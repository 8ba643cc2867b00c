//! Finds where a time falls in some partitions, by bisection.
//!
//! All the searches go in step. Each round starts one walk at every search's middle offset, and lets go of each search's
//! hashes as soon as their first record has come. It is as exact as leaders' clocks agree.

use std::ops::Range;
use std::task::Poll;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{HashRange, Instant, Now, Offset, RangeMap, Stream, Timestamp};

use super::Walk;
use crate::Error;
use crate::machine::Endpoints;

/// Only the first record of each page is looked at, so pages should be small.
const BUFFER_BYTES: usize = 64 << 10;

/// Some hashes of one partition. The first of their records that is not too early is at one of `offsets`, or after them.
#[derive(Debug)]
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
    reading: Vec<Search>,
    failure: Option<Error>,
}

impl Seeker {
    /// The searches must not overlap.
    pub fn new(endpoints: Endpoints, stream: &Stream, time: Timestamp, searches: Vec<Search>) -> Self {
        let walk = Walk::new(stream, true, BUFFER_BYTES);
        Self { endpoints, walk, time, narrowed: searches, reading: Vec::new(), failure: None }
    }

    /// For each hash, the offset below which its records were saved before the time.
    pub fn found(&self) -> Poll<Result<RangeMap<Offset>, Error>> {
        self.failure.clone().map_or(Ok(()), Err)?;
        if !self.reading.is_empty() || self.narrowed.iter().any(|search| !search.offsets.is_empty()) {
            return Poll::Pending;
        }
        let mut next = RangeMap::default();
        self.narrowed.iter().for_each(|search| next.set(search.range, search.offsets.start));
        Poll::Ready(Ok(next))
    }

    fn advance(&mut self, now: Instant, net: &mut dyn Network) -> Result<Instant, Error> {
        let due = self.walk.turn(now, &mut self.endpoints, net)?;
        self.narrow();
        if self.reading.is_empty() {
            self.reading = self.narrowed.extract_if(.., |search| !search.offsets.is_empty()).collect();
            for search in &self.reading {
                self.walk.adopt(search.range, &RangeMap::filled(search.middle()), &mut self.endpoints);
            }
        }
        Ok(if self.walk.wants_turn() { now } else { due.min(self.endpoints.tend_reads(now, net)) })
    }

    fn narrow(&mut self) {
        while let Some(records) = self.walk.poll() {
            for saved in records.iter() {
                if let Some(place) = self.reading.iter().position(|it| it.range.contains(saved.record.hash)) {
                    self.conclude(place, (saved.saved_at < self.time).then_some(saved.offset));
                }
            }
        }
        while let Some(place) = self.reading.iter().position(|search| search.is_passed(self.walk.next())) {
            self.conclude(place, None);
        }
    }

    /// `too_early` is the offset of a search's first record from its middle on, if that was saved before the time.
    fn conclude(&mut self, place: usize, too_early: Option<Offset>) {
        let mut search = self.reading.swap_remove(place);
        match too_early.filter(|offset| search.offsets.contains(offset)) {
            Some(offset) => search.offsets.start = offset + 1,
            None => search.offsets.end = search.middle(),
        }
        self.walk.abandon(search.range, &mut self.endpoints);
        self.narrowed.push(search);
    }
}

impl Search {
    fn middle(&self) -> Offset {
        self.offsets.start.midpoint(self.offsets.end)
    }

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
