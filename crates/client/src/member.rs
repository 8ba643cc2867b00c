//! Sharing a stream with the other members of a consumer group.

use std::time::Duration;

use tidelog_protocol::{Checkpoint, Now, Offset, RangeMap, Stream};

use crate::driver::now;
use crate::machine::{GroupEvent, GroupOptions, Member, Waiting};
use crate::reader::warn_of;
use crate::{Client, Driver, Error};

/// One member of a consumer group. It reads the hashes that the group deals to it.
///
/// Members that join, and that [`leave`](Self::leave), repeat nothing. One that is just dropped counts as
/// dead: its hashes wait for under a second, and go on from its last commit.
///
/// ```no_run
/// # async fn example() -> Result<(), tidelog_client::Error> {
/// use tidelog_client::{Client, GroupEvent, GroupOptions};
///
/// let options = GroupOptions { until_end: true, ..Default::default() };
/// let mut member = Client::new("127.0.0.1:7450")?.join("readings", "billing", options).await?;
/// // Asking for the next event says that the last has been dealt with.
/// while let Some(event) = member.next().await? {
///     if let GroupEvent::Records(records) = event {
///         records.iter().for_each(|saved| println!("{:?}", saved.record.value));
///     }
/// }
/// member.leave().await
/// # }
/// ```
#[derive(Debug)]
pub struct GroupMember {
    driver: Driver<Member>,
    stream: Stream,
    call_timeout: Duration,
    has_left: bool,
}

impl Client {
    /// Joins `group`, and makes it if need be. The member has connections of its own.
    pub async fn join(&self, stream: &str, group: &str, options: GroupOptions) -> Result<GroupMember, Error> {
        self.filtered_join(stream, group, options, None).await
    }

    /// The same, for a member that is given only the records with `header`. It commits past the others, so **all of a group's
    /// members should want the same**.
    pub async fn filtered_join(
        &self,
        stream: &str,
        group: &str,
        options: GroupOptions,
        header: Option<crate::WantedHeader>,
    ) -> Result<GroupMember, Error> {
        let driver =
            Driver::spawn(self, Member::new(self.endpoints(), stream, group, options).filtering(header));
        let stream = driver.poll(|member, _| member.joined().map_ok(Stream::clone), |_, _| false).await?;
        Ok(GroupMember { driver, stream, call_timeout: self.options().call_timeout, has_left: false })
    }
}

impl GroupMember {
    /// The next event, or `None` at the end of a read [`until_end`](GroupOptions::until_end).
    ///
    /// Calling this says that the last event has been dealt with. Cancelling it loses nothing.
    ///
    /// # Errors
    /// Chiefly [`Error::Expired`] and [`Error::StreamDeleted`]. Any error is final.
    pub async fn next(&mut self) -> Result<Option<GroupEvent>, Error> {
        let poll = |member: &mut Member, now: Now| {
            let polled = member.poll(now.instant);
            warn_of(&self.stream, member.take_gaps());
            polled
        };
        self.driver.poll(poll, |member, now| member.wants_turn(now.instant)).await
    }

    /// As [`next`](Self::next), but the event is not handed out until [`advance`](Self::advance): no commit
    /// or checkpoint covers it, and records come again at the next call. This is for a caller that may be
    /// interrupted while it passes the event on.
    pub async fn peek(&mut self) -> Result<Option<GroupEvent>, Error> {
        let peek = |member: &mut Member, now: Now| {
            let polled = member.peek(now.instant).map_ok(|event| event.cloned());
            warn_of(&self.stream, member.take_gaps());
            polled
        };
        self.driver.poll(peek, |member, now| member.wants_turn(now.instant)).await
    }

    /// Hands out the event that [`peek`](Self::peek) last gave.
    pub fn advance(&mut self) {
        self.driver.with(|member, _| member.take());
    }

    /// Right after [`GroupEvent::Gained`]: starts those hashes from `place`, wherever it speaks for them,
    /// instead of from the group's commit. This is for sinks that store their place with their output.
    /// Give it every place that is stored, in any order: where they overlap, the furthest counts.
    pub fn start_from(&mut self, place: &Checkpoint) -> Result<(), Error> {
        self.driver.with(|member, _| member.start_from(place))
    }

    /// For each range that it owns, a checkpoint of exactly the records that have been handed out.
    ///
    /// It changes only with the events that are handed out, so it is right for the batch in hand even if the
    /// member has been replaced meanwhile. A range that is [`Lost`](GroupEvent::Lost) stays until the next call.
    pub fn checkpoints(&self) -> Vec<Checkpoint> {
        self.driver.peek(Member::checkpoints)
    }

    /// For each hash, the offset below which the group is known to have accepted this member's commits.
    /// Whatever becomes of the member, the group repeats no record below it.
    pub fn confirmed(&self) -> RangeMap<Offset> {
        self.driver.peek(Member::confirmed)
    }

    /// Commits every record that has been handed out, and waits until that is safe.
    ///
    /// # Errors
    /// [`Error::Expelled`] if it has been replaced. The member can go on.
    pub async fn commit(&mut self) -> Result<(), Error> {
        if self.has_left {
            return Err(Error::Left);
        }
        self.driver.with(|member, _| member.commit());
        self.committed().await
    }

    /// Says that the records which `place` covers are processed, as far as they have been handed out. The next heartbeat, or
    /// [`leave`](Self::leave), commits them. This is for an application without
    /// [`auto_commit`](GroupOptions::auto_commit) that finishes records later than it takes them.
    pub fn done_with(&mut self, place: &Checkpoint) {
        self.driver.with(|member, now| member.done_with(now.instant, place));
    }

    /// Gives its hashes to the other members. With [`auto_commit`](GroupOptions::auto_commit), it first commits
    /// every record that has been handed out. If this times out or is cancelled, it can be called again.
    pub async fn leave(&mut self) -> Result<(), Error> {
        self.has_left = true;
        self.driver.with(|member, _| member.leave());
        self.committed().await
    }

    /// Whether the group has answered it so lately that it cannot have been replaced. If not, it is given no
    /// records, and hears whether it was expelled only once the group can be reached.
    pub fn has_lease(&self) -> bool {
        self.driver.peek(|member| member.has_lease(now().instant))
    }

    /// Whether it reads just the share that is meant for it, as far as it has heard.
    pub fn is_settled(&self) -> bool {
        self.driver.peek(Member::is_settled)
    }

    /// What is holding it up, if anything but a lack of new records is.
    pub fn waiting_for(&self) -> Option<Waiting> {
        self.driver.with(|member, now| member.waiting_for(now.instant))
    }

    /// The stream, as it was when the member joined.
    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    async fn committed(&self) -> Result<(), Error> {
        let (waited, committed) =
            (self.call_timeout, self.driver.poll(|member, _| member.committed(), |_, _| false));
        let timed_out =
            |_| Err(Error::TimedOut { waited, trouble: self.driver.peek(|member| member.trouble().into()) });
        tokio::time::timeout(waited, committed).await.unwrap_or_else(timed_out)
    }
}
