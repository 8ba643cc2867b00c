//! New routes for the producers that wait behind a breaker.
//!
//! The one queue that goes on trying may have records in doubt at a partition that has ended, and that nobody can ask
//! just now. It hears of no children until somebody can. The others have nothing to wait for, so the pool asks its entry
//! node for them.
//!
//! A producer that holds a key back for a [gap](super::gaps) asks the same question, for its stream's key expiry.

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::wire::{CallId, Request, Response};
use tidelog_protocol::{Instant, PartitionId, marks};

use super::producer::Producer;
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
    Breaker(PartitionId),
    Gap(ProducerHandle),
}

impl<T> Pool<T> {
    /// The partition has failed a queue again.
    pub(super) fn refresh_routes(&mut self, now: Instant, partition: PartitionId) {
        if let Some(owner) = { self.queues.held_up_by(partition).next() } {
            self.refresh(now, owner, Cause::Breaker(partition));
        }
    }

    pub(super) fn refresh_key_expiry(&mut self, now: Instant, owner: ProducerHandle) {
        self.refresh(now, owner, Cause::Gap(owner));
    }

    fn refresh(&mut self, now: Instant, owner: ProducerHandle, cause: Cause) {
        self.refreshes.extract_if(.., |it| it.until <= now).for_each(|it| self.endpoints.cancel(it.call));
        if self.refreshes.iter().all(|it| it.cause != cause) {
            let call = self.endpoints.call(Request::Resolve(self.producers[owner].stream.name.clone()));
            self.refreshes.push(Refresh { cause, call, until: now + REQUEST_TIMEOUT });
        }
    }

    pub(super) fn on_refreshed(&mut self, call: CallId, answer: Answer) {
        let refresh = self.refreshes.iter().find(|it| it.call == call);
        let (Some(refresh), Ok(Response::Resolve(stream, routes))) = (refresh, answer) else { return };
        let partition = match refresh.cause {
            Cause::Breaker(partition) => partition,
            Cause::Gap(owner) => {
                let is_its_own = |it: &&mut Producer<T>| it.target().is_some_and(|it| it.stream == stream.id);
                if let Some(producer) = self.producers.get_mut(owner).filter(is_its_own) {
                    producer.stream.key_expiry = stream.settings.key_expiry;
                }
                return;
            }
        };
        for owner in self.queues.held_up_by(partition).collect::<Vec<_>>() {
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
