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
//! A disk from a cluster's first days names its node as the only voter, of a group that may have grown since. So a sole
//! voter that is in doubt waits for a moment, and asks whoever it hears of.
//!
//! Damage may have cut every log short. So members also say how far theirs are known to have gone, and no
//! log will do that lacks an entry which may have been committed. The group then has no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tidelog_protocol::timing::{BACKOFF, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, Random, marks};
use tidelog_storage::Lost;

use crate::{Membership, Peers};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// A member that has not asked again by then has caught up, or has gone.
pub(crate) const DEMAND_LASTS: Duration = ASK_EVERY.saturating_mul(5);

/// How often it asks in vain for the tail of a member that cannot lead, before it does without. That may never have been committed.
const TAIL_REQUESTS: u8 = 4;

/// More terms than a disk is likely to have forgotten. The number is drawn, since it may have forgotten a skip too.
pub(crate) const SKIPPED_TERMS: Range<u64> = 1 << 12..1 << 16;

/// The demand of a doubted replica that has yet to hear enough members.
pub(crate) const NOTHING_WILL_DO: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX };

/// How far a log is said to have gone, if its end is missing and nothing says how much that was.
pub(crate) const UNKNOWN_END: LogPosition = NOTHING_WILL_DO;

/// The same, if its files are copies, whose originals may have gone on. Only from version 3 on.
pub(crate) const COPIED_END: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX - 1 };

/// How far a replica's disk can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The group was planned during this boot, so there is nothing to have forgotten.
    Fresh,
    /// There is proof that the disk is as the node left it. A member that stays silent is not waited for long.
    Restarted,
    /// It takes the word of every member, or of enough that are not in doubt to meet every majority.
    Doubted,
}

/// Tells one boot's inquiries apart. It is the time at which each began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InquiryId(u64);

impl InquiryId {
    /// A report that answers no inquiry asks for the entries that its sender lacks.
    pub const NONE: Self = Self(u64::MAX);
}

/// A member's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub term: u64,
    /// It leads, and can commit.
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

/// What a member says of its own disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Footing {
    /// It is in doubt too, or the cluster's version does not let it say.
    Unknown,
    Sound,
    /// It is sound, and no earlier membership than the one that it reports is in use.
    Settled,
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
    pub doubted: bool,
    pub lost: Lost,
    pub id: InquiryId,
    /// Counted from the first question, which a node that is checking its identity puts off.
    patient_until: Instant,
    pub next_ask: Instant,
    /// The newest membership heard of. An old disk may not even know whom to ask.
    members: (LogPosition, Membership),
    /// The newest voters in its own log.
    own_voters: Vec<NodeId>,
    /// The group's members can change, so it may have some that this disk has never heard of.
    can_grow: bool,
    /// Those that it asks while it knows of no other voter.
    strangers: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, LogReport>,
    footings: BTreeMap<NodeId, Footing>,
    /// When it began to think of doing without a majority.
    answered_at: Option<Instant>,
    given_up: BTreeSet<NodeId>,
    /// Those that would vouch for an earlier state of this disk, since they have yet to meet this run.
    pub unmet_witnesses: Vec<NodeId>,
    /// The witness whose word has ended the doubt.
    vouched_by: Option<NodeId>,
    /// The term that it moves the others on to, if it must do without some of them.
    fence: Option<u64>,
    tail_requests: u8,
    /// Where its own log ended when it last asked.
    asked_from: LogPosition,
    /// Enough members have answered for the replica to follow a leader.
    pub concluded: bool,
}

impl Inquiry {
    pub fn begin(
        (me, log): (NodeId, LogId),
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
            own_voters: members.1.voters.clone(),
            members,
            can_grow: !matches!(log, LogId::Partition(_)),
            strangers: BTreeSet::new(),
            answers: BTreeMap::new(),
            footings: BTreeMap::new(),
            answered_at: None,
            given_up: BTreeSet::new(),
            unmet_witnesses: Vec::new(),
            vouched_by: None,
            fence: None,
            tail_requests: 0,
            asked_from: LogPosition::default(),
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
        let strangers = self.strangers.iter().copied().filter(|it| !self.members.1.contains(*it));
        self.members().chain(strangers).filter(|member| *member != self.me).collect()
    }

    /// Whether only a disk that is in doubt says that the group has no other voter.
    pub fn is_alone(&self) -> bool {
        self.can_grow && self.doubted && self.members.1.voters == [self.me]
    }

    /// `node` may be a member that this disk has never heard of.
    pub fn hear_of(&mut self, node: NodeId) {
        if self.is_alone() && node != self.me && self.strangers.insert(node) {
            self.next_ask = Instant::default();
        }
    }

    /// The same, for a replica that has lost its whole log, and so knows of nobody to ask.
    pub fn hear_of_any(&mut self, node: NodeId) {
        if self.members.1.voters.is_empty() && node != self.me && self.strangers.insert(node) {
            self.next_ask = Instant::default();
        }
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        self.members.1.iter()
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        self.members.1.contains(node) || self.answers.contains_key(&node)
    }

    pub fn on_answer(&mut self, from: NodeId, report: LogReport, footing: Footing) {
        // If it has led by itself meanwhile, its log can seem newer than that of the group's real leader.
        if report.members.0 > self.members.0 || (self.is_alone() && report.has_leader) {
            if self.is_alone() {
                (self.concluded, self.patient_until) = (false, Instant::NEVER);
                self.strangers.clear();
            }
            self.members = report.members.clone();
            self.next_ask = Instant::default();
            // An earlier run will not have waited for a witness that has lost its vote.
            self.doubted |=
                !self.concluded && self.vouched_by.is_some_and(|it| !self.members.1.voters.contains(&it));
        }
        self.answers.insert(from, report);
        self.footings.insert(from, footing);
    }

    /// Waits no more for `member`, nor for what it alone has.
    pub fn give_up(&mut self, member: NodeId) {
        self.answers.remove(&member);
        self.footings.remove(&member);
        self.given_up.insert(member);
    }

    pub fn on_vouched_for(&mut self, witness: NodeId) {
        if self.doubted && self.own_voters.contains(&witness) && self.members.1.voters.contains(&witness) {
            (self.doubted, self.vouched_by) = (false, Some(witness));
        }
    }

    /// Whether it may have forgotten a promise, or could forget its next one unnoticed.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted || self.awaited_witnesses().next().is_some()
    }

    /// One that is losing its vote may not know of that, so it counts until the change is over.
    pub fn awaited_witnesses(&self) -> impl Iterator<Item = NodeId> {
        let may_vote = |it: &NodeId| {
            self.members.1.voters.contains(it)
                || (self.own_voters.contains(it) && !self.has_settled_members())
        };
        self.unmet_witnesses.iter().copied().filter(move |it| !self.concluded && may_vote(it))
    }

    /// Whether a sound member has said that no earlier members than the newest are in use.
    fn has_settled_members(&self) -> bool {
        self.footings.iter().any(|(node, footing)| {
            *footing == Footing::Settled && self.answers[node].members.1 == self.members.1
        })
    }

    pub fn has_a_sound_member(&self) -> bool {
        self.footings.values().any(|footing| *footing != Footing::Unknown)
    }

    pub fn answer_of(&self, member: NodeId) -> Option<&LogReport> {
        self.answers.get(&member)
    }

    /// The furthest that another member's log goes.
    pub fn best_answer(&self) -> LogPosition {
        self.answers.values().map(|answer| answer.last).max().unwrap_or_default()
    }

    fn has_heard(&self, node: NodeId) -> bool {
        node == self.me || self.answers.contains_key(&node)
    }

    /// Gives what has been found out, as soon as enough members have answered.
    pub fn conclude(&mut self, now: Instant, random: &mut Random) -> Option<Conclusion> {
        if self.concluded || self.awaited_witnesses().next().is_some() {
            return None;
        }
        if self.is_alone() && now < self.patient_until {
            return None;
        }
        let term = self.answers.values().map(|answer| answer.term).max().unwrap_or(0);
        let (members, heard) = (&self.members.1, |node| self.has_heard(node));
        let has_majority = members.has_majority(heard);
        // One that has no vote has no promises to forget.
        let has_heard_all = !members.voters.contains(&self.me) || members.voters.iter().all(|it| heard(*it));
        let conclusion = if has_majority && has_heard_all {
            Conclusion::Complete(term)
        } else if has_majority && members.voters.iter().all(|it| heard(*it) || self.given_up.contains(it)) {
            marks::reached("inquiry did without a member that was given up");
            Conclusion::Partial(term)
        } else if now < self.patient_until {
            return None;
        } else if self.doubted {
            // A doubted replica waits for enough others, however long that takes.
            self.is_fenced(term, random).then_some(Conclusion::Complete(term))?
        } else if has_majority {
            marks::reached("inquiry settled for a majority");
            Conclusion::Partial(term)
        } else if !self.answers.is_empty() && now >= self.lone_patience(now) {
            // Its one link may be to a member that reaches a majority, and that needs its vote.
            marks::reached("inquiry settled for a minority");
            Conclusion::Partial(term)
        } else {
            return None;
        };
        self.concluded = true;
        Some(conclusion)
    }

    /// The others may be starting too, so they get their time again from the first answer.
    fn lone_patience(&mut self, now: Instant) -> Instant {
        *self.answered_at.get_or_insert(now) + BACKOFF
    }

    /// Whether every majority that this replica can have been part of has a member that is not in doubt, and that has
    /// left all earlier terms. A silent leader or candidate can then make no use of what this replica once told it.
    fn is_fenced(&mut self, term: u64, random: &mut Random) -> bool {
        if self.fence.is_none() && self.meet_every_majority(0) {
            self.fence = Some(term + random.random_range(SKIPPED_TERMS));
            self.next_ask = Instant::default();
        }
        let is_fenced = self.fence.is_some_and(|fence| self.meet_every_majority(fence));
        if is_fenced {
            marks::reached("inquiry settled for members that are not in doubt");
        }
        is_fenced
    }

    /// The same question, of the sound members that have reached `term`.
    fn meet_every_majority(&self, term: u64) -> bool {
        let is_sound = |node| {
            self.footings.get(&node).is_some_and(|it| *it != Footing::Unknown)
                && self.answers[&node].term >= term
        };
        self.has_settled_members() && !self.members.1.has_majority(|node| !is_sound(node))
    }

    /// The term that `member` has yet to be moved on to.
    pub fn fence_for(&self, member: NodeId) -> Option<u64> {
        let is_sound = self.footings.get(&member).is_some_and(|it| *it != Footing::Unknown);
        self.fence.filter(|fence| !self.concluded && is_sound && self.answers[&member].term < *fence)
    }

    /// The members that doubt has this replica wait for, given that its log ends at `own`.
    pub fn awaited(&self, own: LogPosition) -> impl Iterator<Item = NodeId> {
        let has_more = move |node: &NodeId| self.answers.get(node).is_some_and(|answer| answer.last > own);
        let is_awaited = move |node: &NodeId| has_more(node) || !(self.concluded || self.has_heard(*node));
        let is_witness = |node: &NodeId| self.awaited_witnesses().any(|it| it == *node);
        let voters = self.members.1.voters.iter().copied();
        voters
            .filter(move |it| self.doubted && is_awaited(it) && !is_witness(it))
            .chain(self.awaited_witnesses())
    }

    /// The members that have lost the end of their log, if they are a majority.
    pub fn cut_short(&self) -> Vec<NodeId> {
        let is_cut = |node| self.lost_by(node).last == UNKNOWN_END;
        self.members().filter(|node| is_cut(*node) && self.members.1.has_majority(is_cut)).collect()
    }

    /// Whether copies are what makes a majority that may have lost the end of its log, and every member has been heard.
    pub fn rests_on_copies(&self) -> bool {
        self.concluded
            && self.cut_short().is_empty()
            && self.members.1.has_majority(|node| self.lost_by(node).last >= COPIED_END)
    }

    fn lost_by(&self, node: NodeId) -> Lost {
        if node == self.me {
            self.lost
        } else {
            self.answers.get(&node).map(|it| it.lost).unwrap_or_default()
        }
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

    /// The members whose logs go beyond `last`, and that cannot lead but may still pass their tails on.
    pub fn tails_beyond(&self, last: LogPosition, peers: &dyn Peers) -> Vec<NodeId> {
        let is_patient = self.concluded && !self.doubted && self.tail_requests < TAIL_REQUESTS;
        let has_tail = |node: &NodeId| {
            let is_stuck = |it: &LogReport| it.last > last && (it.is_stranded || peers.has_stalled(*node));
            is_patient && self.answers.get(node).is_some_and(is_stuck) && peers.is_reachable(*node)
        };
        self.members().filter(has_tail).collect()
    }

    /// Whom to ask for a tail in this round of questions, given that its log ends at `own`. A long one comes in pieces, and
    /// is waited for while they do. What a leader sends is no such piece.
    pub fn ask_for_tails(&mut self, own: LogPosition, is_led: bool, peers: &dyn Peers) -> Vec<NodeId> {
        if std::mem::replace(&mut self.asked_from, own) < own && !is_led {
            self.tail_requests = 0;
        }
        let holders = self.tails_beyond(own, peers);
        self.tail_requests += u8::from(!holders.is_empty());
        holders
    }

    /// The least log that doubt alone lets this replica back. Nothing will do until it has heard enough members,
    /// which a cut link may prevent for ever.
    pub fn demand(&self) -> LogPosition {
        match (self.is_in_doubt(), self.concluded) {
            (false, _) => LogPosition::default(),
            (true, false) => NOTHING_WILL_DO,
            (true, true) => self.floor(|_| true),
        }
    }

    /// Whether a log that ends at `last` lacks an entry that damage has taken from others, and that either was
    /// known to be committed or was on a majority.
    pub fn shows_loss_after(&self, last: LogPosition) -> bool {
        let lost = |node| self.lost_by(node);
        let was_committed = self.members().any(|node| lost(node).committed > last.index);
        was_committed || self.members.1.has_majority(|node| lost(node).last > last)
    }

    /// Whether no member's log will do, given that this replica's ends at `own`.
    pub fn is_hopeless(&self, own: LogPosition) -> bool {
        self.doubted
            && self.concluded
            && self.cut_short().is_empty()
            && !self.rests_on_copies()
            && self.shows_loss_after(own.max(self.floor(|_| true)))
    }

    /// Whether a log that ends at `last` has all that this replica could have forgotten.
    pub fn is_satisfied_by(&self, last: LogPosition) -> bool {
        let is_behind = self.answers.values().any(|answer| answer.is_stranded && last < answer.last);
        self.concluded && last >= self.floor(|_| true) && !is_behind && !self.shows_loss_after(last)
    }
}
