//! Telling a partition that has nothing new from a holder that gives nothing.
//!
//! A holder answers pings though its disk hangs, or it has been deposed, or it gets no more from its leader. So now and then
//! a reader asks where the tail that has been quiet for longest ends. A leader answers that only once a majority has
//! confirmed it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::Instant;
use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{CallId, End, Refusal, Request, Response};

use super::feed::Feed;
use super::position::Leg;
use crate::machine::Endpoints;

/// A tail is asked about no more often than this.
const QUIET_TIME: Duration = REQUEST_TIMEOUT.saturating_mul(2);
/// However many tails a reader has, it asks no more often than this while all is well.
const BETWEEN_QUESTIONS: Duration = BACKOFF;
/// A partition without a leader is no reason to leave the entry node, as waiting longer would.
const ANSWER_WITHIN: Duration = Duration::from_millis(750);

#[derive(Debug, Default)]
pub(super) struct QuietTails {
    asked: Option<(Leg, CallId)>,
    due: Instant,
}

impl QuietTails {
    pub fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Says whether a feed has been found to be behind.
    pub fn turn(&mut self, now: Instant, feeds: &mut BTreeMap<Leg, Feed>, endpoints: &mut Endpoints) -> bool {
        let mut is_behind = false;
        if let Some((leg, call)) = self.asked
            && let Some(answer) = endpoints.take_answer(call)
        {
            is_behind = match (feeds.get_mut(&leg), answer) {
                (Some(feed), Ok(Response::End(End::Open(end)))) => feed.on_end(now, Some(end)),
                (Some(feed), Ok(Response::End(End::Sealed(_))) | Err(Refusal::NotFound(_))) => {
                    feed.on_end(now, None)
                }
                _ => false,
            };
            // Its holder may have others.
            (self.asked, self.due) = (None, if is_behind { now } else { now + BETWEEN_QUESTIONS });
        }
        if self.due <= now {
            self.asked.take().into_iter().for_each(|(_, call)| endpoints.cancel(call));
            self.due = now + BETWEEN_QUESTIONS;
            let quiet = feeds.iter_mut().filter_map(|(leg, feed)| Some((feed.unheard_since()?, *leg, feed)));
            if let Some((since, leg, feed)) = quiet.min_by_key(|(since, ..)| *since)
                && now - since >= QUIET_TIME
            {
                feed.on_asked_about(now);
                self.asked = Some((leg, endpoints.call(Request::End(leg.partition))));
                self.due = now + ANSWER_WITHIN;
            }
        }
        is_behind
    }
}
