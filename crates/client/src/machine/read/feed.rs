//! Gets the pages of one leg, from whichever holder will give them.
//!
//! Every replica has the same committed records at the same offsets, so a feed may change holders at
//! any moment and carry on from its last page.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use tidelog_protocol::codec::Malformed;
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::SubscriptionId;
use tidelog_protocol::{Instant, Member, NodeId, Offset, Page, Random, marks};

use super::Records;
use super::holders::Holders;
use super::position::{Known, Leg};
use crate::machine::Backoff;

/// A holder that takes this long over a page of history is not asked for the next partition.
const SLOW: Duration = Duration::from_millis(200);
/// One that takes this long is left, if another is trusted.
const TOO_SLOW: Duration = Duration::from_millis(400);
/// When all of them are slow the cluster is busy, and hopping about would only add to its work.
const TOO_SLOW_EVEN_IF_ALL_ARE: Duration = Duration::from_secs(3);
/// A subscription to a quiet tail that has stood for this long is taken to be working.
const SETTLED_AFTER: Duration = Duration::from_millis(1500);
/// Stops two replicas that each think the other leads from passing the reader back and forth.
const BETWEEN_HINTS: Duration = Duration::from_millis(500);
/// A paused node takes long to rule out, so the trusted holders get this many rounds to themselves.
const ROUNDS_OF_TRUSTED_ONLY: u8 = 5;

/// What a feed needs from the rest of the reader to take its turn.
pub(super) struct Supplies<'a> {
    pub now: Instant,
    pub holders: &'a mut Holders,
    pub random: &'a mut Random,
    pub net: &'a mut dyn Network,
    /// The bytes that one feed may have buffered or on their way.
    pub window: usize,
    /// Whether the reader's buffer can take the pages of a new subscription.
    pub has_room: bool,
}

#[derive(Debug)]
pub(super) struct Feed {
    leg: Leg,
    /// Its records may be delivered. Otherwise it is fetching ahead.
    pub ready: bool,
    /// It is in the queue of feeds that have something to deliver.
    pub queued: bool,
    /// All its holders have failed it since it was last looked up.
    pub needs_lookup: bool,
    pages: VecDeque<Records>,
    buffered_bytes: usize,
    fetched_to: Offset,
    source: Source,
    /// The holders that have been asked in this round.
    tried: Vec<NodeId>,
    rounds: Backoff,
    failing_since: Option<Instant>,
    hint: Option<NodeId>,
    heed_hints_from: Instant,
}

#[derive(Debug)]
enum Source {
    Wanted { from: Instant },
    Subscribed(Subscribed),
    Finished,
}

#[derive(Debug)]
struct Subscribed {
    id: SubscriptionId,
    node: NodeId,
    /// What the holder may still send. It is negative after an overdraft.
    credit: i64,
    /// Since when the holder has had credit and sent nothing.
    quiet_since: Instant,
}

impl Feed {
    pub fn new(leg: Leg, from: Offset) -> Self {
        Self {
            leg,
            ready: false,
            queued: false,
            needs_lookup: false,
            pages: VecDeque::new(),
            buffered_bytes: 0,
            fetched_to: from,
            source: Source::Wanted { from: Instant(0) },
            tried: Vec::new(),
            rounds: Backoff::default(),
            failing_since: None,
            hint: None,
            heed_hints_from: Instant(0),
        }
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    pub fn failing_since(&self) -> Option<Instant> {
        self.failing_since
    }

    /// Whether it has a page to give, or has given its last.
    pub fn has_news(&self) -> bool {
        !self.pages.is_empty() || matches!(self.source, Source::Finished)
    }

    /// Gives all the pages that are waiting as one. A live partition sends a page for each commit, often of one
    /// record, and an application that pays for each batch would otherwise never catch up.
    pub fn take_page(&mut self) -> Option<Records> {
        let mut records = self.pages.pop_front()?;
        while let Some(later) = self.pages.pop_front_if(|later| later.span().start == records.span().end) {
            records.append(later);
        }
        self.buffered_bytes -= records.bytes();
        Some(records)
    }

    /// The credit that would fill its window, once that is worth a message.
    pub fn credit_due(&self, window: usize) -> Option<u32> {
        let Source::Subscribed(Subscribed { credit, .. }) = self.source else { return None };
        let room = window as i64 - self.buffered_bytes as i64 - credit;
        (room >= window as i64 / 2).then(|| room.try_into().unwrap_or(u32::MAX))
    }

    pub fn on_page(
        &mut self,
        now: Instant,
        page: Page,
        known: &Known,
        holders: &mut Holders,
    ) -> Result<(), Malformed> {
        let Source::Subscribed(subscribed) = &mut self.source else { return Ok(()) };
        if page.from > self.fetched_to {
            return Err(Malformed);
        }
        if known.is_sealed() && now - subscribed.quiet_since > SLOW {
            holders.distrust(now, subscribed.node);
        }
        let (records, next) = (Records::check(self.leg.partition, self.leg.range, page)?, self.fetched_to);
        subscribed.credit -= records.bytes() as i64;
        subscribed.quiet_since = now;
        if records.span().end <= next {
            return Ok(());
        }
        self.fetched_to = records.span().end;
        self.buffered_bytes += records.bytes();
        match self.pages.back_mut() {
            // Empty pages cost no credit, so they must cost no memory.
            Some(last) if records.is_empty() => last.extend_to(self.fetched_to),
            _ => self.pages.push_back(records),
        }
        self.recover();
        Ok(())
    }

    pub fn on_leader(&mut self, leader: NodeId) {
        self.hint = Some(leader);
    }

    pub fn on_finished(&mut self) {
        self.source = Source::Finished;
        self.recover();
    }

    /// Ends its subscription, if it has one. It makes another when there is room.
    pub fn pause(&mut self, holders: &mut Holders) {
        if let Source::Subscribed(subscribed) = &self.source {
            holders.cancel(subscribed.id);
            self.source = Source::Wanted { from: Instant(0) };
            self.tried.clear();
        }
    }

    /// Subscribes, grants credit and changes holders as is due, and says when it next needs to.
    pub fn tend(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        if let Source::Subscribed(Subscribed { id, .. }) = self.source
            && supplies.holders.leg_of(id).is_none()
        {
            self.fail(supplies.now);
        }
        match self.source {
            Source::Finished => Instant::NEVER,
            Source::Wanted { .. } if !supplies.has_room => Instant::NEVER,
            Source::Wanted { from } if from > supplies.now => from,
            Source::Wanted { .. } => self.try_next_holder(known, supplies),
            Source::Subscribed(_) => {
                self.top_up(supplies);
                if known.is_sealed() {
                    self.watch_history(known, supplies)
                } else {
                    self.watch_tail(known, supplies)
                }
            }
        }
    }

    fn try_next_holder(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        if let Some(holder) = self.choose(known, supplies) {
            self.subscribe(holder, supplies);
            return self.tend(known, supplies);
        }
        marks::reached("reader ran out of holders");
        let from = supplies.now + self.rounds.next(supplies.random);
        self.tried.clear();
        self.failing_since.get_or_insert(supplies.now);
        (self.source, self.needs_lookup) = (Source::Wanted { from }, true);
        from
    }

    /// A tail comes soonest from the leader, which is listed first. History is spread over the holders.
    fn choose<'k>(&self, known: &'k Known, supplies: &mut Supplies) -> Option<&'k Member> {
        let trusted = |holder: &Member| supplies.holders.trusts(supplies.now, holder.id);
        let is_picky = self.rounds.failures() < ROUNDS_OF_TRUSTED_ONLY && known.holders.iter().any(trusted);
        let untried = known.holders.iter().filter(|holder| !self.tried.contains(&holder.id));
        untried.filter(|holder| !is_picky || trusted(holder)).min_by_key(|holder| {
            let is_quarantined = supplies.holders.quarantines(supplies.now, holder.id);
            let spread = || (!supplies.holders.is_connected(holder.id), supplies.random.random::<u32>());
            (is_quarantined, !trusted(holder), known.is_sealed().then(spread))
        })
    }

    fn subscribe(&mut self, holder: &Member, supplies: &mut Supplies) {
        let credit = supplies.window.saturating_sub(self.buffered_bytes) as u32;
        let id = supplies.holders.subscribe(holder, self.leg, self.fetched_to, credit, supplies.net);
        let subscribed = Subscribed { id, node: holder.id, credit: credit.into(), quiet_since: supplies.now };
        (self.source, self.hint) = (Source::Subscribed(subscribed), None);
        self.tried.push(holder.id);
    }

    fn top_up(&mut self, supplies: &mut Supplies) {
        if let Some(more) = self.credit_due(supplies.window)
            && let Source::Subscribed(subscribed) = &mut self.source
        {
            supplies.holders.grant(subscribed.node, subscribed.id, more, supplies.net);
            if subscribed.credit <= 0 {
                subscribed.quiet_since = supplies.now;
            }
            subscribed.credit += i64::from(more);
        }
    }

    /// A sealed partition always has more to send, so a holder that has credit and is quiet is slow.
    fn watch_history(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Source::Subscribed(Subscribed { id, node, credit: 1.., quiet_since }) = self.source else {
            return Instant::NEVER;
        };
        let mut others = known.holders.iter().filter(|holder| holder.id != node);
        let has_better = others.any(|holder| supplies.holders.trusts(supplies.now, holder.id));
        let patience = if has_better {
            TOO_SLOW
        } else {
            TOO_SLOW_EVEN_IF_ALL_ARE * (1 + u32::from(self.rounds.failures()))
        };
        let give_up_at = if self.ready { quiet_since + patience } else { Instant::NEVER };
        if give_up_at > supplies.now {
            return give_up_at;
        }
        marks::reached("reader left a slow holder");
        supplies.holders.cancel(id);
        supplies.holders.distrust(supplies.now, node);
        self.tend(known, supplies)
    }

    /// A tail may be quiet for ever, so only pings can show that its holder is gone.
    fn watch_tail(&mut self, known: &Known, supplies: &mut Supplies) -> Instant {
        let Source::Subscribed(Subscribed { node, quiet_since, .. }) = self.source else {
            return Instant::NEVER;
        };
        if quiet_since + SETTLED_AFTER <= supplies.now {
            self.recover();
        }
        let settles_at =
            if self.failing_since.is_some() { quiet_since + SETTLED_AFTER } else { Instant::NEVER };
        settles_at.min(self.heed_hint(node, known, supplies))
    }

    /// Moves from `node` to the leader. A follower is only a little slower, so the leader must answer first.
    fn heed_hint(&mut self, node: NodeId, known: &Known, supplies: &mut Supplies) -> Instant {
        let leader = known.holders.iter().find(|holder| Some(holder.id) == self.hint && holder.id != node);
        let (Some(leader), now) = (leader, supplies.now) else { return Instant::NEVER };
        if self.heed_hints_from > now {
            return self.heed_hints_from;
        }
        if !supplies.holders.trusts(now, leader.id) || !supplies.holders.probe(leader, supplies.net) {
            return now + BETWEEN_HINTS;
        }
        marks::reached("reader moved to the leader");
        self.heed_hints_from = now + BETWEEN_HINTS;
        self.pause(supplies.holders);
        self.subscribe(leader, supplies);
        Instant::NEVER
    }

    fn fail(&mut self, now: Instant) {
        self.failing_since.get_or_insert(now);
        self.source = Source::Wanted { from: now };
    }

    fn recover(&mut self) {
        self.failing_since = None;
        self.rounds.reset();
    }
}
