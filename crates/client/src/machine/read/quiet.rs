//! Telling a partition that has nothing new from a holder that gives nothing.
//!
//! A holder answers pings though its disk hangs, or it has been deposed, or it gets no more from its leader. So now and then
//! a reader asks where its quiet tails end. A leader answers that only once a majority has confirmed it.
//!
//! Only a tail that has more to give shows such a holder up, so every one is asked about, in a few rounds. A cluster that
//! does not keep up with the questions is asked fewer.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{CallId, End, Refusal, Request, Response};
use tidelog_protocol::{HashRange, Instant, Offset, RangeMap};

use super::feed::Feed;
use super::position::Leg;
use crate::machine::Endpoints;

/// A tail is asked about no more often than this.
const QUIET_TIME: Duration = REQUEST_TIMEOUT.saturating_mul(2);
const BETWEEN_ROUNDS: Duration = BACKOFF;
/// However many tails a reader has, it gets through them in so many rounds.
const ROUNDS: usize = 4;
/// A partition without a leader is no reason to leave the entry node, as waiting longer would.
const ANSWER_WITHIN: Duration = Duration::from_millis(750);

#[derive(Debug, Default)]
pub(super) struct QuietTails {
    /// Each with the furthest offset that any of its hashes had got to by then.
    asked: Vec<(Leg, CallId, Offset)>,
    /// Hashes that had got further than their partition was then confirmed to end, and those two offsets.
    pub beyond_end: Option<(HashRange, Offset, Offset)>,
    /// How many of this round's questions have been answered.
    answered: usize,
    /// How many it may have, since a round in which some were not.
    most: Option<usize>,
    due: Instant,
}

impl QuietTails {
    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    /// Says whether a feed has been found to be behind.
    pub fn turn(
        &mut self,
        now: Instant,
        feeds: &mut BTreeMap<Leg, Feed>,
        next: &RangeMap<Offset>,
        endpoints: &mut Endpoints,
    ) -> bool {
        let (mut is_behind, was_asking) = (false, self.is_asking());
        self.asked.retain(|(leg, call, furthest)| {
            let Some(answer) = endpoints.take_answer(*call) else { return true };
            self.answered += 1;
            is_behind |= match (feeds.get_mut(leg), answer) {
                (Some(feed), Ok(Response::End(End::Open(end, _)))) => {
                    if *furthest > end {
                        self.beyond_end = Some((leg.range, *furthest, end));
                    }
                    feed.on_end(now, Some(end))
                }
                (Some(feed), Ok(Response::End(End::Sealed(_))) | Err(Refusal::NotFound(_))) => {
                    feed.on_end(now, None)
                }
                _ => false,
            };
            false
        });
        if was_asking && !self.is_asking() {
            // Its holder may have others.
            self.due = if is_behind { now } else { now + BETWEEN_ROUNDS };
        }
        if self.due <= now {
            self.begin_round(now, feeds, next, endpoints);
        }
        is_behind
    }

    fn begin_round(
        &mut self,
        now: Instant,
        feeds: &mut BTreeMap<Leg, Feed>,
        next: &RangeMap<Offset>,
        endpoints: &mut Endpoints,
    ) {
        let answered = std::mem::take(&mut self.answered);
        self.most = match self.is_asking() {
            true => Some(answered * 2 + 1),
            false => self.most.and_then(|most| most.checked_mul(ROUNDS)),
        };
        let most = self.most.unwrap_or(usize::MAX).min(feeds.len().div_ceil(ROUNDS));
        self.asked.drain(..).for_each(|(_, call, _)| endpoints.cancel(call));
        let unheard = feeds.iter_mut().filter_map(|(leg, feed)| Some((feed.unheard_since()?, *leg, feed)));
        let mut quiet: Vec<_> = unheard.filter(|(since, ..)| now - *since >= QUIET_TIME).collect();
        quiet.sort_by_key(|(since, ..)| *since);
        for (_, leg, feed) in quiet.into_iter().take(most) {
            feed.on_asked_about(now);
            let furthest = next.within(leg.range).map(|(_, next)| *next).max().unwrap_or(0);
            self.asked.push((leg, endpoints.call(Request::End(leg.partition)), furthest));
        }
        self.due = now + if self.is_asking() { ANSWER_WITHIN } else { BETWEEN_ROUNDS };
    }
}
