//! New routes for the producers that wait behind a breaker.
//!
//! The one queue that goes on trying may have records in doubt at a partition that has ended, and that nobody can ask
//! just now. It hears of no children until somebody can. The others have nothing to wait for, so the pool asks its entry
//! node for them. The answer has every route of the stream, so one question serves all its breakers.
//!
//! A producer that holds a key back for a [hole](super::holes) asks the same question, for its stream's key expiry.

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{Instant, PartitionId, Stream, StreamId, marks};

use super::{Pool, ProducerHandle};
use crate::machine::Answer;

/// The question about one stream. It is not asked again before its time is up.
#[derive(Debug)]
pub(super) struct Refresh {
    cause: Cause,
    call: CallId,
    until: Instant,
}

#[derive(Debug, PartialEq, Eq)]
enum Cause {
    Breakers(StreamId),
    Hole(StreamId),
}

impl<T> Pool<T> {
    /// The partition has failed a queue again.
    pub(super) fn refresh_routes(&mut self, now: Instant, partition: PartitionId) {
        if let Some(owner) = { self.queues.held_up_by(partition).next() }
            && let Some(stream) = self.producers[owner].target().map(|it| it.stream)
        {
            self.refresh(now, owner, Cause::Breakers(stream));
        }
    }

    pub(super) fn refresh_key_expiry(&mut self, now: Instant, owner: ProducerHandle) {
        let Some(stream) = self.producers[owner].target().map(|it| it.stream) else { return };
        if self.refresh(now, owner, Cause::Hole(stream)) {
            self.key_expiries.remove(&stream);
        }
    }

    /// A hole must not end by an expiry that had been raised or switched off before it opened.
    pub(super) fn recheck_key_expiries(&mut self, now: Instant) {
        while let Some(owner) = self.buffer.holes.with_new_holes.pop_first() {
            let target = self.producers.get(owner).and_then(|it| it.target());
            if target.is_some_and(|it| self.key_expiries.contains_key(&it.stream)) {
                self.refresh_key_expiry(now, owner);
            }
        }
    }

    pub(super) fn note_key_expiry(&mut self, stream: &Stream) {
        match stream.settings.key_expiry {
            Some(expiry) => self.key_expiries.insert(stream.id, expiry),
            None => self.key_expiries.remove(&stream.id),
        };
    }

    /// Says whether it has asked.
    fn refresh(&mut self, now: Instant, owner: ProducerHandle, cause: Cause) -> bool {
        self.refreshes.extract_if(.., |it| it.until <= now).for_each(|it| self.endpoints.cancel(it.call));
        let is_due = self.refreshes.iter().all(|it| it.cause != cause);
        if is_due {
            let call = self.endpoints.call(Request::Resolve(self.producers[owner].stream.name.clone()));
            self.refreshes.push(Refresh { cause, call, until: now + REQUEST_TIMEOUT });
        }
        is_due
    }

    pub(super) fn on_refreshed(&mut self, call: CallId, answer: Answer) {
        let refresh = self.refreshes.iter().find(|it| it.call == call);
        let (Some(refresh), Ok(Response::Resolve(stream, routes))) = (refresh, answer) else { return };
        if let Cause::Hole(_) = refresh.cause {
            return self.note_key_expiry(&stream);
        }
        for owner in self.queues.held_up().collect::<Vec<_>>() {
            if self.producers[owner]
                .target()
                .is_some_and(|it| it.stream == stream.id && it.epoch < routes.epoch)
            {
                marks::reached("producer behind a breaker was given new routes");
                self.learn(owner, &routes);
            }
        }
    }
}
