//! A member whose stream is known: it brings what it reads into line with what it is assigned.
//!
//! The application is told of each change, and its next call is its consent. Only then does the member
//! start on hashes that it has gained, or let go of those that it has lost.

use std::task::Poll;

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::GroupKey;
use tidelog_protocol::{Checkpoint, HashRange, Instant, Offset, PartitionId, RangeMap, Sieve, Stream, marks};

use super::creation::Creation;
use super::finish::Finish;
use super::landmark::Landmark;
use super::membership::{Membership, News};
use super::pace::Pace;
use super::progress::{OwnerChange, Progress};
use super::{GroupEvent, GroupOptions};
use crate::Error;
use crate::machine::read::{Bounds, Walk};
use crate::machine::{Endpoints, Start, WantedHeader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stay {
    Staying,
    /// The group has taken it for dead. It joins again once the application knows.
    Expelled,
    Leaving,
    Left {
        cleanly: bool,
    },
}

#[derive(Debug)]
pub(super) struct Session {
    pub stream: Stream,
    pub walk: Walk,
    pub membership: Membership,
    /// All that the group has said that it has committed for this member. It outlives an expulsion.
    pub confirmed: RangeMap<Offset>,
    key: GroupKey,
    options: GroupOptions,
    header: Option<WantedHeader>,
    progress: Progress,
    pace: Pace,
    /// The event that the application has been shown and has yet to take.
    offered: Option<GroupEvent>,
    /// The heartbeat that carries the last commit that the application asked for.
    commit_seq: u64,
    last_polled: Instant,
    /// When the application was last done with more records. It is not stuck, though it may not be asking for more.
    last_progress: Instant,
    /// It has just been given a place that does not say where it was taken.
    has_unmarked_place: bool,
    /// It has made the group from its own start, whose trail the group's commits do not keep.
    is_founder: bool,
    /// How far the group let it follow the floor, when it last offered the application some hashes.
    follows_floor: Option<RangeMap<PartitionId>>,
    /// It has begun to read some hashes. It may have to again without having committed anything.
    has_begun: bool,
    stay: Stay,
    creation: Option<Creation>,
    landmark: Landmark,
    finish: Option<Finish>,
}

impl Session {
    pub fn new(
        now: Instant,
        bounds: Bounds,
        group: &str,
        options: GroupOptions,
        endpoints: &mut Endpoints,
    ) -> Self {
        Self {
            walk: Walk::new(&bounds.stream, options.eager, options.buffer_bytes)
                .starting_slowly()
                .screening(&bounds.stream, false)
                .checking_ends()
                .noting_gaps(),
            membership: Membership::new(&options.label, endpoints),
            confirmed: RangeMap::default(),
            key: GroupKey { stream: bounds.stream.id, name: group.into() },
            progress: Progress::default(),
            pace: Pace::new(options.longest_processing),
            offered: None,
            commit_seq: 0,
            last_polled: now,
            last_progress: now,
            has_unmarked_place: false,
            is_founder: false,
            follows_floor: None,
            has_begun: false,
            stay: Stay::Staying,
            creation: None,
            landmark: Landmark::default(),
            finish: options.until_end.then(|| Finish::new(bounds.end)),
            stream: bounds.stream,
            options,
            header: None,
        }
    }

    pub fn filtering(self, header: Option<WantedHeader>) -> Self {
        let walk = self.walk.sifting(WantedHeader::narrow(header.as_ref(), Sieve::default()));
        Self { walk, header, ..self }
    }

    pub fn prefetch(&self) {
        self.progress.prefetch();
        self.membership.assigned().prefetch_runs();
    }

    pub fn peek(&mut self, now: Instant, endpoints: &mut Endpoints) -> Poll<Option<&GroupEvent>> {
        self.pace.on_asked(now - std::mem::replace(&mut self.last_polled, now));
        match self.stay {
            Stay::Leaving | Stay::Left { .. } => return Poll::Ready(None),
            Stay::Expelled => self.offered = Some(GroupEvent::Expelled),
            Stay::Staying if matches!(self.offered, Some(GroupEvent::Records(_))) => {
                if !self.membership.has_lease(now) {
                    return Poll::Pending;
                }
            }
            Stay::Staying => {
                self.take_consent(endpoints);
                self.offered = self.next_event(now, endpoints);
            }
        }
        if self.offered.is_some() {
            return Poll::Ready(self.offered.as_ref());
        }
        if !self.walk.may_have_passed_a_gap() {
            self.progress.on_nothing_before(self.walk.next(), self.walk.trail());
        }
        if self.is_at_end() { Poll::Ready(None) } else { Poll::Pending }
    }

    pub fn take(&mut self, endpoints: &mut Endpoints) -> Option<GroupEvent> {
        let event = self.offered.take()?;
        match &event {
            GroupEvent::Records(records) => {
                self.progress.on_records(self.walk.next(), self.walk.trail());
                self.pace.on_taken(records.len());
            }
            GroupEvent::Gained { from, .. } => {
                self.progress.on_gained(from);
                self.membership.on_reading(from.range);
            }
            GroupEvent::Lost(range) => {
                self.progress.on_lost(*range);
                self.walk.abandon(*range, endpoints);
            }
            GroupEvent::Expelled => {
                (self.membership, self.commit_seq) = (Membership::new(&self.options.label, endpoints), 0);
                (self.progress, self.stay) = (Progress::default(), Stay::Staying);
            }
        }
        Some(event)
    }

    pub fn start_from(&mut self, place: &Checkpoint, endpoints: &Endpoints) -> Result<(), Error> {
        if !place.is_of(&self.stream) {
            return Err(Error::OtherStream(self.stream.name.clone()));
        }
        endpoints.check_descent(place)?;
        self.progress.start_from(place);
        self.has_unmarked_place |= place.taken_in.is_none();
        Ok(())
    }

    pub fn checkpoints(&self, endpoints: &Endpoints) -> impl Iterator<Item = Checkpoint> {
        let mark = self.walk.mark(endpoints).filter(|_| !self.has_unmarked_place);
        self.progress.checkpoints(&self.stream, mark)
    }

    pub fn is_settled(&self) -> bool {
        let share = self.membership.assignment().map(|assignment| assignment.share);
        self.stay != Stay::Expelled && share.is_some() && self.progress.owned().ranges().eq(share)
    }

    pub fn commit(&mut self) {
        if self.stay == Stay::Staying {
            self.progress.commit();
            self.commit_seq = self.membership.heartbeat_soon();
        }
    }

    pub fn done_with(&mut self, now: Instant, place: &Checkpoint) {
        if self.stay == Stay::Staying && place.is_of(&self.stream) && self.progress.commit_up_to(place) {
            self.last_progress = now;
        }
    }

    pub fn committed(&self) -> Poll<Result<(), Error>> {
        match self.stay {
            Stay::Expelled | Stay::Left { cleanly: false } => Poll::Ready(Err(Error::Expelled)),
            Stay::Left { cleanly: true } => Poll::Ready(Ok(())),
            Stay::Staying if self.membership.is_answered(self.commit_seq) => Poll::Ready(Ok(())),
            Stay::Staying | Stay::Leaving => Poll::Pending,
        }
    }

    pub fn leave(&mut self, endpoints: &mut Endpoints) {
        self.offered = None;
        match self.stay {
            Stay::Staying => {
                self.commit_if_automatic();
                self.membership.heartbeat_soon();
                self.walk.abandon(HashRange::ALL, endpoints);
                self.stay = Stay::Leaving;
            }
            Stay::Expelled => self.stay = Stay::Left { cleanly: false },
            Stay::Leaving | Stay::Left { .. } => {}
        }
    }

    pub fn wants_turn(&self, now: Instant) -> bool {
        self.walk.wants_turn() || self.heartbeat_due(now) <= now
    }

    pub fn turn(
        &mut self,
        now: Instant,
        endpoints: &mut Endpoints,
        net: &mut dyn Network,
    ) -> Result<Instant, Error> {
        self.landmark.listen(endpoints);
        match self.membership.listen(endpoints)? {
            Some(News::Accepted(progress)) => {
                progress.into_iter().for_each(|(range, next)| self.confirmed.raise(range, next));
                if self.options.start != Start::Earliest
                    && let Some(assignment) = self.membership.assignment()
                {
                    self.landmark.look(&self.key, assignment.fence, endpoints);
                }
            }
            Some(News::NoSuchGroup) => {
                let former = self.landmark.take(&self.confirmed);
                self.is_founder = true;
                self.creation = Some(Creation::new(&self.stream.name, self.options.start.clone(), former))
            }
            Some(News::Dismissed { cleanly }) => {
                self.membership.lifeline.close(net);
                self.on_dismissed(cleanly, endpoints);
            }
            None => {}
        }
        let mut wake = self.walk.turn(now, endpoints, net)?;
        if let Some(creation) = &mut self.creation {
            match creation.advance(now, &self.key, endpoints)? {
                Some(due) => return Ok(wake.min(due)),
                None => self.creation = None,
            }
            self.membership.heartbeat_soon();
        }
        if self.stay == Stay::Staying {
            wake = wake.min(self.membership.tend_lifeline(
                now,
                &self.key,
                self.progress.processed(),
                endpoints,
                net,
            ));
        }
        if self.heartbeat_due(now) <= now {
            let gaining = match &self.offered {
                Some(GroupEvent::Gained { from, .. }) => Some(from.range),
                _ => None,
            };
            let in_use = self.progress.owned().ranges().chain(gaining);
            let (processed, is_leaving) = (self.progress.processed(), self.stay == Stay::Leaving);
            self.membership.send_heartbeat(now, &self.key, in_use, processed, is_leaving, endpoints);
        }
        if let Some(finish) = &mut self.finish {
            wake = wake.min(finish.check(now, endpoints)?);
        }
        if let Some(finish) = &mut self.finish
            && self.membership.assignment().is_some()
            && self.walk.has_reached(&finish.end)
        {
            wake = wake.min(finish.watch(now, &self.key, endpoints)?);
        }
        Ok(wake.min(self.heartbeat_due(now)))
    }

    fn heartbeat_due(&self, now: Instant) -> Instant {
        let is_stuck = self.stay == Stay::Staying
            && now - self.last_polled.max(self.last_progress) > self.options.longest_processing
            && self.membership.is_answered(self.commit_seq);
        let is_out = matches!(self.stay, Stay::Expelled | Stay::Left { .. });
        if is_stuck || is_out || self.creation.is_some() { Instant::NEVER } else { self.membership.due() }
    }

    fn commit_if_automatic(&mut self) {
        if self.options.auto_commit && self.progress.has_uncommitted() {
            self.progress.commit();
        }
    }

    fn take_consent(&mut self, endpoints: &mut Endpoints) {
        self.commit_if_automatic();
        match self.progress.complete_change() {
            Some(OwnerChange::Gained { range, restored }) => {
                self.walk.adopt(range, self.progress.handed_out(), endpoints);
                // What follows a place that has been reached by reading is owed.
                let has_read = std::mem::replace(&mut self.has_begun, true);
                if let Some(mut open) = self.follows_floor.take().filter(|_| !has_read) {
                    restored.ranges().for_each(|range| open.set(range, PartitionId(0)));
                    self.walk.follow_floor(open);
                }
                self.walk.recall(range, self.progress.trail());
                if std::mem::take(&mut self.has_unmarked_place) {
                    self.walk.mind_strays();
                }
                if let Some(finish) = &mut self.finish {
                    let place = Checkpoint::in_stream(
                        &self.stream,
                        endpoints.mark(),
                        range,
                        self.progress.handed_out(),
                    );
                    finish.on_started(&self.stream.name, place.past(self.progress.trail()));
                }
            }
            Some(OwnerChange::Lost(_)) => _ = self.membership.heartbeat_soon(),
            None => {}
        }
    }

    fn next_event(&mut self, now: Instant, endpoints: &Endpoints) -> Option<GroupEvent> {
        if let Some(range) = self.progress.owned().without(self.membership.assigned()).next() {
            return Some(GroupEvent::Lost(range));
        }
        let fence = self.membership.assignment().filter(|_| self.membership.has_lease(now))?.fence;
        if let Some(range) = self.membership.assigned().without(self.progress.owned()).next() {
            let next = self.membership.starting_offsets(range, self.progress.processed());
            let mut from = Checkpoint::in_stream(&self.stream, endpoints.mark(), range, &next);
            if let Start::Checkpoint(start) = &self.options.start
                && self.is_founder
                && start.next.within(range).eq(next.within(range))
            {
                from = from.past(&start.trail);
            }
            self.follows_floor = self.membership.assignment()?.follows_floor.clone();
            return Some(GroupEvent::Gained { from, fence });
        }
        while !self.is_at_end() {
            let skipped = &self.membership.assignment()?.skipped;
            let mut records = self.walk.poll_up_to(self.pace.records())?.without(skipped);
            if let Some(header) = &self.header {
                records = records.only(|saved| header.is_on(saved));
            }
            if !records.is_empty() {
                return Some(GroupEvent::Records(records));
            }
        }
        None
    }

    /// The group cannot get to the end while this member has records to commit, so then its own share is
    /// enough.
    fn is_at_end(&self) -> bool {
        self.finish.as_ref().is_some_and(|finish| {
            let is_waited_for = self.progress.has_uncommitted() && self.is_settled();
            (finish.is_reached || is_waited_for)
                && !finish.is_checking()
                && self.walk.has_reached(&finish.end)
        })
    }

    fn on_dismissed(&mut self, cleanly: bool, endpoints: &mut Endpoints) {
        self.walk.abandon(HashRange::ALL, endpoints);
        self.stay = if self.stay == Stay::Staying {
            marks::reached("member was expelled");
            tracing::info!(group = self.key.name, "taken for dead by the group, so joining it again");
            Stay::Expelled
        } else {
            Stay::Left { cleanly: cleanly || self.membership.assignment().is_none() }
        };
    }
}
