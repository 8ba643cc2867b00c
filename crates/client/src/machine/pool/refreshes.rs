//! New routes for the producers that wait behind a breaker.
//!
//! The one queue that goes on trying may have records in doubt at a partition that has ended, and that nobody can ask
//! just now. It hears of no children until somebody can. The others have nothing to wait for, so the pool asks its entry
//! node for them. The answer has every route of the stream, so one question serves all its breakers.

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{Instant, PartitionId, StreamId, marks};

use super::{Pool, ProducerHandle};
use crate::machine::Answer;

/// The question about one stream. It is not asked again before its time is up.
#[derive(Debug)]
pub(super) struct Refresh {
    stream: StreamId,
    call: CallId,
    until: Instant,
}

impl<T> Pool<T> {
    /// The partition has failed a queue again.
    pub(super) fn refresh_routes(&mut self, now: Instant, partition: PartitionId) {
        if let Some(owner) = { self.queues.held_up_by(partition).next() }
            && let Some(stream) = self.producers[owner].target().map(|it| it.stream)
        {
            self.refresh(now, owner, stream);
        }
    }

    fn refresh(&mut self, now: Instant, owner: ProducerHandle, stream: StreamId) {
        self.refreshes.extract_if(.., |it| it.until <= now).for_each(|it| self.endpoints.cancel(it.call));
        if self.refreshes.iter().all(|it| it.stream != stream) {
            let call = self.endpoints.call(Request::Resolve(self.producers[owner].stream.name.clone()));
            self.refreshes.push(Refresh { stream, call, until: now + REQUEST_TIMEOUT });
        }
    }

    pub(super) fn on_refreshed(&mut self, call: CallId, answer: Answer) {
        let refresh = self.refreshes.iter().find(|it| it.call == call);
        let (Some(_), Ok(Response::Resolve(stream, routes))) = (refresh, answer) else { return };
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
