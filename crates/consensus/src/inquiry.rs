//! What a replica finds out before it trusts its own disk.
//!
//! A disk that has gone back in time has forgotten votes and acknowledgements. So after every start a
//! replica asks the other members for their term and the end of their log. It then counts the highest
//! term as one that it has voted in, and neither campaigns nor votes with a log behind the best answer.
//!
//! If a member stays silent, it may be the only one to know of later terms. Were one of those held again, two different
//! logs would look alike to Raft, and that member would never find out that it has forked. So the next election
//! skips many terms.
//!
//! Damage may have cut every log short. So members also say how far theirs are known to have gone, and no
//! log will do that lacks an entry which may have been committed. The group then has no leader.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Instant, LogPosition, NodeId, marks};
use tidelog_storage::Lost;

use crate::Membership;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A member that has not asked again by then has caught up, or has gone.
pub(crate) const DEMAND_LASTS: Duration = ASK_EVERY.saturating_mul(5);

/// More terms than a disk is likely to have forgotten. The number is drawn, since it may have forgotten a skip too.
pub(crate) const SKIPPED_TERMS: Range<u64> = 1 << 12..1 << 16;

/// The demand of a doubted replica that has yet to hear every member.
pub(crate) const NOTHING_WILL_DO: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX };

/// How far a replica's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The group was planned during this boot, so there is nothing to have forgotten.
    Fresh,
    /// There is no sign of trouble. If some member stays silent, a majority's word is enough.
    Restarted,
    /// Only the word of every member is enough.
    Doubted,
}

/// Tells one boot's inquiries apart. It is the time at which each began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InquiryId(u64);

/// A member's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub term: u64,
    pub has_leader: bool,
    pub last: LogPosition,
    /// The last entry that it knows to be committed.
    pub committed: LogPosition,
    pub lost: Lost,
    /// Too few others would back it, or its disk is stalled or damaged, so it cannot lead, however long its
    /// log.
    pub is_stranded: bool,
    /// The newest membership in its log, committed or not, and where it is.
    pub members: (LogPosition, Membership),
}

/// The highest term that the members know of.
#[derive(Clone, Copy)]
pub(crate) enum Conclusion {
    Complete(u64),
    /// A member that was not heard may know of later ones.
    Partial(u64),
}

pub(crate) struct Inquiry {
    me: NodeId,
    doubted: bool,
    lost: Lost,
    pub id: InquiryId,
    /// Counted from the first question, which a node that is checking its identity puts off.
    patient_until: Instant,
    pub next_ask: Instant,
    /// The newest membership heard of. An old disk may not even know whom to ask.
    members: (LogPosition, Membership),
    answers: BTreeMap<NodeId, LogReport>,
    /// Enough members have answered for the replica to follow a leader.
    pub concluded: bool,
}

impl Inquiry {
    pub fn begin(
        me: NodeId,
        doubted: bool,
        lost: Lost,
        members: (LogPosition, Membership),
        now: Instant,
    ) -> Self {
        Self {
            me,
            doubted,
            lost,
            id: InquiryId(now.0),
            patient_until: Instant::NEVER,
            next_ask: now,
            members,
            answers: BTreeMap::new(),
            concluded: false,
        }
    }

    /// Whom to ask now. Everyone is asked again and again, since a member's uncommitted tail may vanish.
    pub fn ask(&mut self, now: Instant) -> Vec<NodeId> {
        if now < self.next_ask {
            return Vec::new();
        }
        self.next_ask = now + ASK_EVERY;
        // After that a majority will do. It is also the time that peers have to come forward with a sign of rollback.
        self.patient_until = self.patient_until.min(now + REQUEST_TIMEOUT);
        self.members().filter(|member| *member != self.me).collect()
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.1.iter()
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        self.members.1.contains(node) || self.answers.contains_key(&node)
    }

    pub fn on_answer(&mut self, from: NodeId, report: LogReport) {
        if report.members.0 > self.members.0 {
            self.members = report.members.clone();
            self.next_ask = Instant::default();
        }
        self.answers.insert(from, report);
    }

    /// Gives what has been found out, as soon as enough members have answered.
    pub fn conclude(&mut self, now: Instant) -> Option<Conclusion> {
        let members = &self.members.1;
        let heard = |node| node == self.me || self.answers.contains_key(&node);
        if self.concluded || !members.has_majority(heard) {
            return None;
        }
        let term = self.answers.values().map(|answer| answer.term).max().unwrap_or(0);
        let mut conclusion = Conclusion::Complete(term);
        // One that has no vote has no promises to forget.
        if members.voters.contains(&self.me) && !members.voters.iter().all(|voter| heard(*voter)) {
            // A doubted replica must hear them all, however long that takes.
            if self.doubted || now < self.patient_until {
                return None;
            }
            marks::reached("inquiry settled for a majority");
            conclusion = Conclusion::Partial(term);
        }
        self.concluded = true;
        Some(conclusion)
    }

    /// The least log that this replica may campaign with or vote for.
    ///
    /// Without a sign of rollback, the tail of a member that is lost, stranded or removed no longer counts.
    /// It may never have been committed, and waiting for it would let one dead node stop the group. What that
    /// member knows to be committed always counts: a majority of honest disks has it, so only a rollback can
    /// make that a wait.
    pub fn floor(&self, is_able: impl Fn(NodeId) -> bool) -> LogPosition {
        let could_lead =
            |node, answer: &LogReport| is_able(node) && self.members.1.contains(node) && !answer.is_stranded;
        let demand = |(node, answer): (&NodeId, &LogReport)| {
            if self.doubted || could_lead(*node, answer) { answer.last } else { answer.committed }
        };
        self.answers.iter().map(demand).max().unwrap_or_default()
    }

    /// The least log that doubt alone lets this replica back. Nothing will do until it has heard every member,
    /// which a cut link may prevent for ever.
    pub fn demand(&self) -> LogPosition {
        match (self.doubted, self.concluded) {
            (false, _) => LogPosition::default(),
            (true, false) => NOTHING_WILL_DO,
            (true, true) => self.floor(|_| true),
        }
    }

    /// Whether a log that ends at `last` lacks an entry that damage has taken from others, and that either was
    /// known to be committed or was on a majority.
    pub fn shows_loss_after(&self, last: LogPosition) -> bool {
        let lost = |node| match self.answers.get(&node) {
            _ if node == self.me => self.lost,
            answer => answer.map(|answer| answer.lost).unwrap_or_default(),
        };
        let was_committed = self.members().any(|node| lost(node).committed > last.index);
        was_committed || self.members.1.has_majority(|node| lost(node).last > last)
    }

    /// Whether no member's log will do, given that this replica's ends at `own`.
    pub fn is_hopeless(&self, own: LogPosition) -> bool {
        self.doubted && self.concluded && self.shows_loss_after(own.max(self.floor(|_| true)))
    }

    /// Whether a log that ends at `last` has all that this replica could have forgotten.
    pub fn is_satisfied_by(&self, last: LogPosition) -> bool {
        let is_behind = self.answers.values().any(|answer| answer.is_stranded && last < answer.last);
        self.concluded && last >= self.floor(|_| true) && !is_behind && !self.shows_loss_after(last)
    }
}
