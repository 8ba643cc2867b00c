//! One member of a consumer group: a reader whose hashes are dealt out by a coordinator.

mod creation;
mod finish;
mod landmark;
mod lifeline;
mod membership;
mod options;
mod pace;
mod progress;
mod session;

use std::task::Poll;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::NodeFrame;
use tidelog_protocol::{Checkpoint, HashRange, Instant, Now, Offset, RangeMap, Stream};

use lifeline::Lifeline;
pub use options::{GroupEvent, GroupOptions};
use session::Session;

use super::read::Opening;
use super::{Endpoints, Gap, Waiting, WantedHeader};
use crate::Error;

/// The state machine of a [`GroupMember`](crate::GroupMember). Poll it after each turn, and give it a
/// turn after any call that changes it.
#[derive(Debug)]
pub struct Member {
    endpoints: Endpoints,
    group: String,
    options: GroupOptions,
    header: Option<WantedHeader>,
    opening: Opening,
    session: Option<Session>,
    left_unopened: bool,
    failure: Option<Error>,
}

impl Member {
    /// A member of `group`, which reads the stream named `stream`. It makes the group if need be.
    pub fn new(endpoints: Endpoints, stream: &str, group: &str, options: GroupOptions) -> Self {
        let opening = Opening::new(stream, HashRange::ALL, None, options.until_end);
        Self {
            endpoints,
            group: group.into(),
            options,
            header: None,
            opening,
            session: None,
            left_unopened: false,
            failure: None,
        }
    }

    /// The same, handing out only the records that have `header`. Its commits go past the others.
    #[must_use]
    pub fn filtering(self, header: Option<WantedHeader>) -> Self {
        Self { header, ..self }
    }

    /// The stream, once the group has let it in.
    pub fn joined(&self) -> Poll<Result<&Stream, Error>> {
        self.check()?;
        let session = self.session.as_ref().filter(|session| session.membership.assignment().is_some());
        session.map_or(Poll::Pending, |session| Poll::Ready(Ok(&session.stream)))
    }

    /// The next event, or `None` once it is leaving or has got to the end of a read
    /// [`until_end`](GroupOptions::until_end). Calling this says that the last event has been dealt with.
    /// An error is final.
    pub fn poll(&mut self, now: Instant) -> Poll<Result<Option<GroupEvent>, Error>> {
        self.peek(now).map_ok(|event| event.is_some()).map_ok(|is_some| is_some.then(|| self.take())?)
    }

    /// As [`poll`](Self::poll), but the event is not handed out until [`take`](Self::take). Until then no
    /// commit or checkpoint covers it.
    pub fn peek(&mut self, now: Instant) -> Poll<Result<Option<&GroupEvent>, Error>> {
        self.check()?;
        match &mut self.session {
            Some(session) => session.peek(now, &mut self.endpoints).map(Ok),
            None if self.left_unopened => Poll::Ready(Ok(None)),
            None => Poll::Pending,
        }
    }

    /// Hands out the event that [`peek`](Self::peek) last showed.
    pub fn take(&mut self) -> Option<GroupEvent> {
        self.session.as_mut()?.take(&mut self.endpoints)
    }

    /// Whether [`poll`](Self::poll) has left work that should not wait for the next frame or timer.
    pub fn wants_turn(&self, now: Instant) -> bool {
        self.failure.is_none() && self.session.as_ref().is_some_and(|session| session.wants_turn(now))
    }

    /// Right after [`GroupEvent::Gained`]: starts those hashes from `place`, wherever it speaks for them.
    /// Where several places overlap, the furthest counts.
    pub fn start_from(&mut self, place: &Checkpoint) -> Result<(), Error> {
        self.session.as_mut().map_or(Ok(()), |session| session.start_from(place, &self.endpoints))
    }

    /// Commits every record that has been handed out. [`committed`](Self::committed) says how that went.
    pub fn commit(&mut self) {
        self.session.iter_mut().for_each(Session::commit);
    }

    /// Lets later heartbeats commit those of the records that have been handed out which `place` covers.
    pub fn done_with(&mut self, now: Instant, place: &Checkpoint) {
        self.session.iter_mut().for_each(|session| session.done_with(now, place));
    }

    /// Leaves the group. With [`auto_commit`](GroupOptions::auto_commit), it commits what has been handed out.
    /// [`committed`](Self::committed) says when it has.
    pub fn leave(&mut self) {
        match &mut self.session {
            Some(session) => session.leave(&mut self.endpoints),
            None => self.left_unopened = true,
        }
    }

    /// How the last [`commit`](Self::commit) or [`leave`](Self::leave) went. Ask before polling again.
    pub fn committed(&self) -> Poll<Result<(), Error>> {
        self.check()?;
        self.session.as_ref().map_or(Poll::Ready(Ok(())), Session::committed)
    }

    /// For each range that the application has been told it owns, what has been handed out.
    pub fn checkpoints(&self) -> Vec<Checkpoint> {
        self.session.iter().flat_map(|it| it.checkpoints(&self.endpoints)).collect()
    }

    /// For each hash, the offset below which the group is known to have accepted this member's commits.
    pub fn confirmed(&self) -> RangeMap<Offset> {
        self.session.as_ref().map(|session| session.confirmed.clone()).unwrap_or_default()
    }

    /// Whether the group has answered it so lately that it cannot have been replaced.
    pub fn has_lease(&self, now: Instant) -> bool {
        self.session.as_ref().is_some_and(|session| session.membership.has_lease(now))
    }

    /// Whether it reads just the share that is meant for it, as far as it has heard.
    pub fn is_settled(&self) -> bool {
        self.session.as_ref().is_some_and(Session::is_settled)
    }

    /// The gaps that it has passed since this was last asked.
    pub fn take_gaps(&mut self) -> Vec<Gap> {
        self.session.as_mut().map(|session| session.walk.take_gaps()).unwrap_or_default()
    }

    /// What is holding it up, if anything but a lack of new records is.
    pub fn waiting_for(&self, now: Instant) -> Option<Waiting> {
        match &self.session {
            Some(session) if session.membership.has_lease(now) => session.walk.waiting_for(&self.endpoints),
            _ => Some(Waiting::Cluster(self.trouble().into())),
        }
    }

    /// The last thing that went wrong with a call, in words for a person.
    pub fn trouble(&self) -> &str {
        self.endpoints.trouble()
    }

    fn lifeline_on(&mut self, conn: ConnId) -> Option<&mut Lifeline> {
        Some(&mut self.session.as_mut()?.membership.lifeline).filter(|lifeline| lifeline.is_on(conn))
    }

    fn check(&self) -> Result<(), Error> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn advance(&mut self, now: Instant, net: &mut dyn Network) -> Result<Instant, Error> {
        if self.session.is_none()
            && let Some(bounds) = self.opening.advance(now, &mut self.endpoints)?
        {
            let session = Session::new(now, bounds, &self.group, self.options.clone(), &mut self.endpoints);
            self.session = Some(session.filtering(self.header.take()));
        }
        let due = match &mut self.session {
            Some(session) => session.turn(now, &mut self.endpoints, net)?,
            None => self.opening.due(),
        };
        Ok(due.min(self.endpoints.tend_reads(now, net)))
    }
}

impl Endpoint for Member {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        if let Some(lifeline) = self.lifeline_on(conn) {
            return lifeline.on_frame(now.instant, body);
        }
        self.session.iter().for_each(Session::prefetch);
        let frame = match &mut self.session {
            Some(session) => session.walk.receive(now.instant, conn, body, &mut self.endpoints, net),
            None => self.endpoints.receive(now.instant, conn, body, net),
        };
        match (frame, &mut self.session) {
            (Some(NodeFrame::Rebalance), Some(session)) => _ = session.membership.heartbeat_soon(),
            (Some(frame), Some(session)) => {
                session.walk.on_frame(now.instant, conn, frame, &mut self.endpoints, net)
            }
            _ => {}
        }
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        match self.lifeline_on(conn) {
            Some(lifeline) => lifeline.on_closed(),
            None => self.endpoints.on_closed(now, conn, net),
        }
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        if self.failure.is_some() || self.left_unopened {
            return Instant::NEVER;
        }
        self.advance(now.instant, net).unwrap_or_else(|failure| {
            self.failure = Some(failure);
            Instant::NEVER
        })
    }
}
