//! Reads a hash range of a stream, in each key's order, through any resharding.
//!
//! - [`opening`] finds the stream and the bounds of the read. [`proof`] shows that the name is current.
//! - [`position`] knows where each hash is in the lineage, and so what may be delivered. [`gaps`] says what it has passed.
//! - [`endings`] and [`strays`] stop a reader whose place is of another history.
//! - [`feed`] gets one partition's pages, through [`subscriptions`]. [`quiet`] finds those that are given none, and
//!   [`homing`] brings them back to the reader's zone.
//! - [`held`] has the legs that wait for one of Kafka's transactions to end.
//! - [`walk`] keeps the right feeds going, within one buffer, for which they may wait in [`line`]. A group's member has one too.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod endings;
mod feed;
mod filter;
mod gaps;
mod held;
mod homing;
mod line;
mod lookups;
mod opening;
mod options;
mod overdated;
mod position;
mod proof;
mod quiet;
mod records;
mod seek;
mod spares;
pub(super) mod strays;
mod subscriptions;
mod walk;

use std::task::Poll;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::{Checkpoint, FastSet, HashRange, Instant, Now, Offset, PartitionId, RangeMap, Stream};

pub use filter::{Filter, WantedHeader};
pub use gaps::Gap;
pub(crate) use opening::{Bounds, Opening};
pub use options::{ReaderOptions, Start, Waiting};
pub(crate) use overdated::{Overdated, Seal};
pub(crate) use proof::Resolver;
pub use records::Records;
pub(crate) use seek::{Search, Seeker};
pub(crate) use walk::Walk;

use super::Endpoints;
use crate::Error;

/// The state machine of a [`Reader`](crate::Reader). Give it a turn after [`poll`](Self::poll).
#[derive(Debug)]
pub struct Reader {
    endpoints: Endpoints,
    options: ReaderOptions,
    filter: Filter,
    /// It ends once it has got this far.
    end: Option<RangeMap<Offset>>,
    /// The partitions that are wholly from before the filter's end, whatever their dates say.
    overdated: FastSet<PartitionId>,
    /// Those from which it has left out a record for being dated beyond that end.
    cut_short: FastSet<PartitionId>,
    opening: Opening,
    open: Option<(Bounds, Walk)>,
    failure: Option<Error>,
}

impl Reader {
    /// A reader of the stream named `stream`.
    pub fn new(mut endpoints: Endpoints, stream: &str, options: ReaderOptions) -> Self {
        if matches!(options.start, Start::Checkpoint(_)) {
            endpoints.take_old_routes();
        }
        let opening = Opening::new(stream, options.range, Some(options.start.clone()), options.until_end);
        Self {
            endpoints: endpoints.hasty(),
            options,
            filter: Filter::default(),
            end: None,
            overdated: FastSet::default(),
            cut_short: FastSet::default(),
            opening,
            open: None,
            failure: None,
        }
    }

    /// The same, handing out only the records that pass `filter`. Its checkpoints go past the others.
    #[must_use]
    pub fn filtering(self, filter: Filter) -> Self {
        Self { filter, ..self }
    }

    pub(crate) fn end_at(&mut self, end: RangeMap<Offset>, overdated: FastSet<PartitionId>) {
        if let Some(&partition) = self.cut_short.intersection(&overdated).min() {
            self.failure.get_or_insert(Error::Misdated { partition });
        }
        (self.end, self.overdated) = (Some(end), overdated);
    }

    /// Reads no more of `range`, once it has opened.
    pub(crate) fn abandon(&mut self, range: HashRange) {
        self.open.iter_mut().for_each(|(_, walk)| walk.abandon(range, &mut self.endpoints));
    }

    /// The stream, once the place to start from is fixed.
    pub fn opened(&self) -> Poll<Result<&Stream, Error>> {
        match (&self.open, &self.failure) {
            (Some((bounds, _)), _) => Poll::Ready(Ok(&bounds.stream)),
            (None, Some(failure)) => Poll::Ready(Err(failure.clone())),
            (None, None) => Poll::Pending,
        }
    }

    /// Ready once nothing can show any more that its start is a place in another history.
    pub(crate) fn vetted(&self) -> Poll<Result<(), Error>> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let is_sure = self.open.as_ref().is_some_and(|(_, walk)| !walk.is_unverified(&self.endpoints));
        if is_sure { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// The next records, or `None` at the end of a read [`until_end`](ReaderOptions::until_end).
    /// An error is final.
    pub fn poll(&mut self) -> Poll<Result<Option<Records>, Error>> {
        if let Some(failure) = &self.failure {
            return Poll::Ready(Err(failure.clone()));
        }
        let Some((bounds, walk)) = &mut self.open else { return Poll::Pending };
        let ends = [Some(&bounds.end).filter(|_| self.options.until_end), self.end.as_ref()];
        let is_over = |walk: &Walk| ends.iter().flatten().any(|end| walk.has_reached(end));
        let filtered = |records: Records| {
            if self.filter.passes_all() {
                return records;
            }
            let is_late = |it| !self.filter.passes(&it, false) && self.filter.passes(&it, true);
            if self.end.is_none() && self.filter.until.is_some() && records.iter().any(is_late) {
                self.cut_short.insert(records.partition());
            }
            let is_overdated = self.overdated.contains(&records.partition());
            records.only(|it| self.filter.passes(it, is_overdated))
        };
        let polled = std::iter::from_fn(|| if is_over(walk) { None } else { walk.poll() });
        let records = polled.map(filtered).find(|records| !records.is_empty());
        if records.is_some() || is_over(walk) { Poll::Ready(Ok(records)) } else { Poll::Pending }
    }

    /// Whether [`poll`](Self::poll) has left work that should not wait for the next frame or timer.
    pub fn wants_turn(&self) -> bool {
        self.failure.is_none() && self.open.as_ref().is_some_and(|(_, walk)| walk.wants_turn())
    }

    /// Covers exactly the records that have been handed out. There is none until it has opened.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let (bounds, walk) = self.open.as_ref()?;
        Some(
            Checkpoint::in_stream(
                &bounds.stream,
                walk.mark(&self.endpoints),
                self.options.range,
                walk.next(),
            )
            .past(walk.trail()),
        )
    }

    /// The gaps that it has passed since this was last asked.
    pub fn take_gaps(&mut self) -> Vec<Gap> {
        self.open.as_mut().map(|(_, walk)| walk.take_gaps()).unwrap_or_default()
    }

    /// What is holding it up, if anything but a lack of new records is.
    pub fn waiting_for(&self) -> Option<Waiting> {
        match &self.open {
            Some((_, walk)) => walk.waiting_for(&self.endpoints),
            None => Some(Waiting::Cluster(self.endpoints.trouble().into())),
        }
    }

    /// The size of the records that have arrived and not been handed out.
    pub fn buffered_bytes(&self) -> usize {
        self.open.as_ref().map_or(0, |(_, walk)| walk.buffered_bytes())
    }

    fn advance(&mut self, now: Instant, net: &mut dyn Network) -> Result<Instant, Error> {
        if self.open.is_none()
            && let Some(bounds) = self.opening.advance(now, &mut self.endpoints)?
        {
            let mut walk = Walk::new(&bounds.stream, self.options.eager, self.options.buffer_bytes)
                .sifting(WantedHeader::narrow(self.filter.header.as_ref(), self.filter.sieve(&bounds.stream)))
                .screening(&bounds.stream, self.options.shows_kept)
                .checking_ends()
                .noting_gaps();
            walk.adopt(self.options.range, &bounds.start, &mut self.endpoints);
            if self.options.start.follows_floor() {
                walk.follow_floor(bounds.open.clone());
            }
            walk.recall(self.options.range, &bounds.trail);
            if matches!(&self.options.start, Start::Checkpoint(place) if place.taken_in.is_none()) {
                walk.mind_strays();
            }
            if self.options.skips_expired {
                walk.skip_expired();
            }
            self.open = Some((bounds, walk));
        }
        let due = match &mut self.open {
            Some((_, walk)) => walk.turn(now, &mut self.endpoints, net)?,
            None => self.opening.due(),
        };
        Ok(due.min(self.endpoints.tend_reads(now, net)))
    }
}

impl Endpoint for Reader {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let frame = match &mut self.open {
            Some((_, walk)) => walk.receive(now.instant, conn, body, &mut self.endpoints, net),
            None => self.endpoints.receive(now.instant, conn, body, net),
        };
        if let (Some(frame), Some((_, walk))) = (frame, &mut self.open) {
            walk.on_frame(now.instant, conn, frame, &mut self.endpoints, net);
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
