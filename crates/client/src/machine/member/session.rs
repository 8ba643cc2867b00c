//! A member whose stream is known: it brings what it reads into line with what it is assigned.
//!
//! The application is told of each change, and its next call is its consent. Only then does the member
//! start on hashes that it has gained, or commit and let go of those that it has lost.

use std::task::Poll;

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::GroupKey;
use tidelog_protocol::{Checkpoint, HashRange, Instant, Offset, RangeMap, Stream, marks};

use super::creation::Creation;
use super::finish::Finish;
use super::membership::{Membership, News};
use super::{GroupEvent, GroupOptions};
use crate::Error;
use crate::machine::EntryNode;
use crate::machine::read::{Bounds, Walk};

/// A change that the application has been told of, and has yet to consent to.
#[derive(Debug)]
enum Told {
    Gained(Checkpoint),
    Lost(HashRange),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stay {
    Staying,
    Leaving,
    Left { cleanly: bool },
}

#[derive(Debug)]
pub(super) struct Session {
    pub stream: Stream,
    pub walk: Walk,
    pub membership: Membership,
    /// The hashes that the application has been told are its own.
    pub reading: RangeMap<bool>,
    /// All that the group has said that it has committed for this member. It outlives an expulsion.
    pub confirmed: RangeMap<Offset>,
    key: GroupKey,
    options: GroupOptions,
    told: Option<Told>,
    /// It has been expelled, and the application does not know yet.
    expelled: bool,
    processed: RangeMap<Offset>,
    /// The heartbeat that carries the last commit that the application asked for.
    commit_seq: u64,
    last_polled: Instant,
    stay: Stay,
    creation: Option<Creation>,
    finish: Option<Finish>,
}

impl Session {
    pub fn new(
        now: Instant,
        bounds: Bounds,
        group: &str,
        options: GroupOptions,
        entry_node: &mut EntryNode,
    ) -> Self {
        Self {
            walk: Walk::new(&bounds.stream, options.eager, options.buffer_bytes),
            membership: Membership::new(&options.label, entry_node),
            reading: RangeMap::default(),
            confirmed: RangeMap::default(),
            key: GroupKey { stream: bounds.stream.id, name: group.into() },
            told: None,
            expelled: false,
            processed: RangeMap::default(),
            commit_seq: 0,
            last_polled: now,
            stay: Stay::Staying,
            creation: None,
            finish: options.until_end.then(|| Finish::new(bounds.end)),
            stream: bounds.stream,
            options,
        }
    }

    pub fn poll(&mut self, now: Instant, entry_node: &mut EntryNode) -> Poll<Option<GroupEvent>> {
        if self.stay != Stay::Staying {
            return Poll::Ready(None);
        }
        self.last_polled = now;
        self.take_consent(entry_node);
        if self.finish.as_ref().is_some_and(|finish| finish.is_reached) {
            return Poll::Ready(None);
        }
        self.next_event(now, entry_node).map_or(Poll::Pending, |event| Poll::Ready(Some(event)))
    }

    /// Changes where the hashes that have just been gained start, as far as `place` speaks for them.
    pub fn start_from(&mut self, place: &Checkpoint) -> Result<(), Error> {
        if place.stream != self.key.stream {
            return Err(Error::OtherStream(self.stream.name.clone()));
        }
        if let Some(Told::Gained(from)) = &mut self.told
            && let Some(range) = from.range.intersection(place.range)
        {
            from.next.copy(range, &place.next);
        }
        Ok(())
    }

    pub fn checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        let mut next = self.walk.next().clone();
        if let Some(Told::Gained(from)) = &self.told {
            next.copy(from.range, &from.next);
        }
        self.reading.ranges().map(move |range| Checkpoint::of(self.key.stream, range, &next))
    }

    pub fn commit(&mut self) {
        self.processed.clone_from(self.walk.next());
        self.commit_seq = self.membership.heartbeat_soon();
    }

    pub fn committed(&self) -> Poll<Result<(), Error>> {
        match self.stay {
            _ if self.expelled => Poll::Ready(Err(Error::Expelled)),
            Stay::Left { cleanly: false } => Poll::Ready(Err(Error::Expelled)),
            Stay::Left { cleanly: true } => Poll::Ready(Ok(())),
            Stay::Staying if self.membership.is_answered(self.commit_seq) => Poll::Ready(Ok(())),
            Stay::Staying | Stay::Leaving => Poll::Pending,
        }
    }

    pub fn leave(&mut self, entry_node: &mut EntryNode) {
        if self.stay == Stay::Staying {
            self.stay = Stay::Leaving;
            self.commit();
            self.walk.abandon(HashRange::ALL, entry_node);
        }
    }

    pub fn wants_turn(&self, now: Instant) -> bool {
        self.walk.wants_turn() || self.heartbeat_due(now) <= now
    }

    pub fn turn(
        &mut self,
        now: Instant,
        entry_node: &mut EntryNode,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        match self.membership.listen(entry_node)? {
            Some(News::Accepted(progress)) => {
                progress.into_iter().for_each(|(range, next)| self.confirmed.raise(range, next))
            }
            Some(News::NoSuchGroup) => {
                self.creation = Some(Creation::new(&self.stream.name, self.options.start.clone()))
            }
            Some(News::Dismissed { cleanly }) => self.on_dismissed(cleanly, entry_node),
            None => {}
        }
        let mut wake = self.walk.turn(now, entry_node, net)?;
        if let Some(creation) = &mut self.creation {
            match creation.advance(now, &self.key, entry_node)? {
                Some(due) => return Ok(wake.min(due)),
                None => self.creation = None,
            }
            self.membership.heartbeat_soon();
        }
        if self.heartbeat_due(now) <= now {
            let lost = if let Some(Told::Lost(range)) = self.told { Some(range) } else { None };
            let (in_use, is_leaving) = (self.reading.ranges().chain(lost), self.stay == Stay::Leaving);
            self.membership.send_heartbeat(now, &self.key, in_use, &self.processed, is_leaving, entry_node);
        }
        if let Some(finish) = &mut self.finish
            && self.membership.assignment().is_some()
            && self.walk.has_reached(&finish.end)
        {
            wake = wake.min(finish.watch(now, &self.key, entry_node)?);
        }
        Ok(wake.min(self.heartbeat_due(now)))
    }

    fn heartbeat_due(&self, now: Instant) -> Instant {
        let is_stuck = self.stay == Stay::Staying
            && now - self.last_polled > self.options.longest_processing
            && self.membership.is_answered(self.commit_seq);
        let is_silent = is_stuck || self.creation.is_some() || matches!(self.stay, Stay::Left { .. });
        if is_silent { Instant::NEVER } else { self.membership.due() }
    }

    fn take_consent(&mut self, entry_node: &mut EntryNode) {
        let told = self.told.take();
        if let Some(Told::Gained(from)) = &told {
            self.walk.adopt(from.range, &from.next, entry_node);
            self.membership.on_reading(from.range);
        }
        let is_at_end = self.finish.as_ref().is_some_and(|finish| self.walk.has_reached(&finish.end));
        if self.options.auto_commit || is_at_end {
            self.processed.clone_from(self.walk.next());
        } else if let Some(Told::Gained(Checkpoint { range, .. }) | Told::Lost(range)) = &told {
            self.processed.copy(*range, self.walk.next());
        }
        if let Some(Told::Lost(_)) = told {
            self.membership.heartbeat_soon();
        }
    }

    fn next_event(&mut self, now: Instant, entry_node: &mut EntryNode) -> Option<GroupEvent> {
        if std::mem::take(&mut self.expelled) {
            return Some(GroupEvent::Expelled);
        }
        let lost = self.reading.without(self.membership.assigned()).next();
        if let Some(range) = lost {
            self.reading.set(range, false);
            self.walk.abandon(range, entry_node);
            self.told = Some(Told::Lost(range));
            return Some(GroupEvent::Lost(range));
        }
        let fence = self.membership.assignment().filter(|_| self.membership.has_lease(now))?.fence;
        let gained = self.membership.assigned().without(&self.reading).next();
        if let Some(range) = gained {
            let next = self.membership.starting_offsets(range, self.walk.next());
            let from = Checkpoint { stream: self.key.stream, range, next };
            self.reading.set(range, true);
            self.told = Some(Told::Gained(from.clone()));
            return Some(GroupEvent::Gained { from, fence });
        }
        self.walk.poll().map(GroupEvent::Records)
    }

    fn on_dismissed(&mut self, cleanly: bool, entry_node: &mut EntryNode) {
        let had_joined = self.membership.assignment().is_some();
        self.walk.abandon(HashRange::ALL, entry_node);
        (self.reading, self.told) = (RangeMap::default(), None);
        if self.stay == Stay::Staying {
            marks::reached("member was expelled");
            tracing::info!(group = self.key.name, "taken for dead by the group, so joining it again");
            (self.membership, self.commit_seq) = (Membership::new(&self.options.label, entry_node), 0);
            self.expelled = true;
        } else {
            self.stay = Stay::Left { cleanly: cleanly || !had_joined };
        }
    }
}
