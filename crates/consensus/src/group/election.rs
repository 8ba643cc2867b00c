//! Elections, driven by the reachability of nodes and not by each group's own heartbeats.

use std::time::Duration;

use raft::StateRole;
use rand::Rng;
use tidelog_protocol::{Instant, LogId, LogPosition, NodeId, Random, marks};

use super::Group;
use crate::message::{Body, Raft};
use crate::{Peers, Surroundings};

/// Every follower loses its leader at about the same moment, so they campaign in [an order](Group::succession),
/// this far apart. That is long enough for the first to win, on most disks.
const STAGGER: Duration = Duration::from_millis(40);
/// How long an election may take before it is tried again, at least and at most.
const RETRY: std::ops::Range<Duration> = Duration::from_millis(150)..Duration::from_millis(400);
/// An election takes a sync on the candidate and then one on each voter. Each may queue behind another.
const SYNCS_AN_ELECTION: u32 = 4;
/// It takes one round trip, and the voters hear of the result half of one later. A queue may grow meanwhile.
const TRIPS_AN_ELECTION: u32 = 2;
/// A sync that has taken this long may never end.
const STUCK_SYNC: Duration = Duration::from_secs(2);
/// How long a leader that has resigned over damage lets the others try, before it campaigns again.
const STAND_ASIDE: Duration = Duration::from_secs(2);

/// A request for a pre-vote that came while this replica still trusted its leader.
pub(super) struct EarlyPreVote {
    candidate: NodeId,
    term: u64,
    last: LogPosition,
    at: Instant,
}

impl Group {
    /// Gives up on a leader that is out of reach or slow, and campaigns when it is this replica's turn.
    pub(super) fn mind_elections(&mut self, around: &mut Surroundings<'_>) {
        self.answer_early_pre_vote(around);
        let (now, peers) = (around.now.instant, &*around.peers);
        let me = self.me;
        let reachable = |node| node == me || peers.is_reachable(node);
        let has_majority = self.reaches_a_majority(peers);
        let is_unheard = self.has_long_gone_unheard(now, peers);
        match self.leader() {
            // It could not campaign again, so followers that still reach it would never learn that it had gone.
            _ if self.is_outgoing_leader() => {}
            Some(leader)
                if leader == self.me && (!has_majority || is_unheard || self.is_in_the_way(now, peers)) =>
            {
                marks::reached("leader lost its majority");
                // Its log is the longest, so it would win again, and be as stuck as before.
                if has_majority && self.members.iter().any(|node| self.cannot_feed(node)) {
                    self.stands_aside_until = now + STAND_ASIDE;
                }
                self.forget_leader();
            }
            Some(leader) if !reachable(leader) => self.forget_leader(),
            _ => {}
        }
        self.leaderless_since =
            if self.leader().is_some() { Instant::NEVER } else { self.leaderless_since.min(now) };
        // A request or a vote leaves only once its term is durable, however long a busy disk takes over that.
        if self.term_began.0 != self.raw.raft.term || around.store.durable() < self.term_write {
            self.term_began = (self.raw.raft.term, now);
        }
        let is_invited =
            self.invitation.is_some_and(|(term, until)| term == self.raw.raft.term && now < until);
        let is_content =
            !is_invited && self.leader().is_some_and(|leader| !self.should_depose(leader, around));
        if is_content || !has_majority || !self.may_campaign(peers) {
            self.campaign_at = Instant::NEVER;
            return;
        }
        if self.campaign_at == Instant::NEVER {
            let ahead = self.succession(peers).iter().take_while(|voter| **voter != self.me).count();
            // A replica that has just voted for another gives that one its time.
            let courtesy = if self.has_just_voted() { RETRY.start } else { Duration::ZERO };
            let reluctance =
                if around.reluctant || peers.is_slow(self.me) { RETRY.end } else { Duration::ZERO };
            self.campaign_at =
                now.max(self.stands_aside_until) + STAGGER * ahead as u32 + courtesy + reluctance;
            // Rivals that reach different voters may have the same place in the order, and would tie for ever.
            if self.raw.raft.state == StateRole::Candidate {
                self.campaign_at = self.campaign_at + around.random.random_range(Duration::ZERO..RETRY.start);
            }
        }
        if now >= self.campaign_at || is_invited {
            self.invitation = None;
            self.give_election_time(around);
            if !self.is_election_under_way(around) {
                self.campaign(is_invited, around.random);
            }
        }
    }

    /// This replica and the other voters that are fit to lead, in the order in which they campaign.
    ///
    /// That is the voter list's, whose first the controller has chosen. But a node's partitions mostly have the same list, and its
    /// second would inherit all their leads. So once a voter is out, each partition begins the list at a place of its own.
    fn succession(&self, peers: &dyn Peers) -> Vec<NodeId> {
        let mut fit = self.members.voters.clone();
        fit.retain(|voter| *voter == self.me || peers.is_reachable(*voter) && !peers.is_slow(*voter));
        if let LogId::Partition(id) = self.id
            && fit.len() < self.members.voters.len()
            && self.last().term > 0
        {
            // Multiples of the golden ratio are spread evenly, at whatever stride the ids are taken.
            let place = (u128::from(id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15)) * fit.len() as u128) >> 64;
            fit.rotate_left(place as usize);
        }
        fit
    }

    /// Nodes find a failure at different moments. If a request that came too early were forgotten, the last node to find it would
    /// win every election, whatever the order.
    fn answer_early_pre_vote(&mut self, around: &mut Surroundings<'_>) {
        let leader = self.leader();
        let is_lost = |_: &mut _| leader.is_some_and(|it| it != self.me && !around.peers.is_reachable(it));
        if let Some(EarlyPreVote { candidate, term, last, at }) = self.early_pre_vote.take_if(is_lost)
            && around.now.instant - at < RETRY.end
            && self
                .succession(around.peers)
                .iter()
                .take_while(|it| **it != self.me)
                .any(|it| *it == candidate)
        {
            marks::reached("an early pre-vote was answered");
            self.forget_leader();
            self.on_raft(candidate, term, Raft::AskVote { pre_vote: true, last }, around);
        }
    }

    /// Whether this term's votes may still be crossing slow links or disks. A new term would make them useless.
    fn is_election_under_way(&self, around: &Surroundings<'_>) -> bool {
        let (peers, age) = (&*around.peers, around.now.instant - self.term_began.1);
        let has_had_time = |node| {
            age >= peers.sync_time(node).saturating_mul(SYNCS_AN_ELECTION)
                && age >= peers.round_trip(node).saturating_mul(TRIPS_AN_ELECTION)
        };
        let could_vote = |node| (node == self.me || peers.is_reachable(node)) && has_had_time(node);
        self.leader().is_none()
            && self.last().term < self.raw.raft.term
            && !(has_had_time(self.me) && self.members.has_majority(could_vote))
    }

    pub(super) fn reaches_a_majority(&self, peers: &dyn Peers) -> bool {
        self.members.has_majority(|node| node == self.me || peers.is_reachable(node))
    }

    /// Its own majority rests on a follower that is stalled or not listening, or that it cannot bring up to date.
    /// With those that are out of its reach, the others could make a majority that works.
    fn is_in_the_way(&self, now: Instant, peers: &dyn Peers) -> bool {
        let is_well = |node| peers.is_reachable(node) && !peers.has_stalled(node) && !self.is_deaf(node, now);
        // One that is only slow will do. The members that are out of reach may be dead, and every leader would resign.
        let is_slow = |node| peers.has_stalled(node) && peers.sync_time(node) < STUCK_SYNC;
        let will_do =
            |node| is_well(node) || (peers.is_reachable(node) && is_slow(node) && !self.is_deaf(node, now));
        let could_help_another = |node| node != self.me && (is_well(node) || !peers.is_reachable(node));
        !self.members.has_majority(|node| node == self.me || (will_do(node) && !self.cannot_feed(node)))
            && self.members.has_majority(could_help_another)
    }

    /// Whether the entries that `follower` needs next are damaged in this log.
    fn cannot_feed(&self, follower: NodeId) -> bool {
        let Some(unreadable) = self.raw.store().unreadable_from.get() else { return false };
        self.raw.raft.prs().get(follower.0).is_some_and(|progress| progress.next_idx == unreadable)
    }

    /// Whether it has gone without a leader for longer than an election takes. The others may well have one.
    pub fn is_adrift(&self, now: Instant) -> bool {
        self.leader().is_none() && now - self.leaderless_since >= RETRY.end
    }

    /// A slow leader would be as slow to hand over as it is at everything else, so it is not asked.
    fn should_depose(&self, leader: NodeId, around: &Surroundings<'_>) -> bool {
        let peers = &*around.peers;
        // A node in quarantine does better than one that lags, and that does better than one that has stalled.
        let badness = |node| (peers.has_stalled(node), peers.is_lagging(node), peers.is_slow(node));
        let is_better =
            |node| (node == self.me || peers.is_reachable(node)) && badness(node) < badness(leader);
        peers.is_slow(leader)
            && !around.reluctant
            && is_better(self.me)
            && self.members.has_majority(is_better)
    }

    /// Under load, the word to take over often comes with a commit that has yet to be applied.
    pub(super) fn take_over_soon(&mut self, term: u64, now: Instant) {
        marks::reached("successor was not ready to take over");
        self.invitation = Some((term, now + RETRY.start));
    }

    fn campaign(&mut self, is_invited: bool, random: &mut Random) {
        let _ = match self.leader().filter(|_| is_invited) {
            // A pre-vote would fail, as the others still follow that leader.
            Some(leader) => {
                self.skip_terms_in_doubt(random);
                self.raw.step(Raft::TakeOver.into_library(leader, self.me, self.raw.raft.term))
            }
            None => self.raw.campaign(),
        };
    }

    /// It is about to campaign, and must not spoil that election by starting another.
    pub(super) fn give_election_time(&mut self, around: &mut Surroundings<'_>) {
        self.campaign_at = around.now.instant + around.random.random_range(RETRY);
    }

    fn has_just_voted(&self) -> bool {
        let raft = &self.raw.raft;
        ![raft::INVALID_ID, self.me.0].contains(&raft.vote) && self.last().term < raft.term
    }

    pub(super) fn forget_leader(&mut self) {
        let term = self.raw.raft.term;
        self.raw.raft.become_follower(term, raft::INVALID_ID);
    }

    /// A replica that is looking for a leader, or for its bearings, is not the leader.
    pub(super) fn note_not_leading(&mut self, node: NodeId) {
        if self.leader() == Some(node) {
            self.forget_leader();
        }
    }

    /// `node` has turned work away. If this replica cannot hear its successor, nothing else would tell it.
    pub fn ask_if_still_leading(&self, node: NodeId, peers: &mut dyn Peers) {
        if self.leader() == Some(node) {
            self.send(node, Body::StillLeading, peers);
        }
    }

    /// A leader that loses its majority resigns in silence, and may still be in reach of some followers.
    pub(super) fn on_still_leading(&self, follower: NodeId, peers: &mut dyn Peers) {
        if !self.is_leader() {
            self.send(follower, Body::Resigned, peers);
        }
    }

    pub(super) fn may_campaign(&self, peers: &dyn Peers) -> bool {
        let log = &self.raw.raft.raft_log;
        // Its own membership must be current, and the library wins a one-voter election on the spot.
        let settled = self.applied.index == log.committed && log.persisted == log.last_index();
        // A learner may have the longest log, and voters that have restarted then back no other.
        let is_eligible = self.members.voters.contains(&self.me) || self.members.learner == Some(self.me);
        let is_outgrown = self.inquiry.as_ref().is_some_and(|inquiry| self.is_outgrown(inquiry));
        is_eligible && settled && !is_outgrown && self.may_back(self.last(), peers)
    }

    /// Over a slow link the stagger keeps no two apart. They would grant each other's pre-votes, and split the
    /// real one. So the lesser withdraws, for as long as the other needs.
    fn give_way_to(&mut self, rival: NodeId, last: LogPosition, now: Instant, peers: &dyn Peers) {
        let round_trip = peers.round_trip(rival);
        if round_trip > STAGGER * 2
            && self.raw.raft.state == StateRole::PreCandidate
            && (last, rival) > (self.last(), self.me)
            && self.may_back(last, peers)
        {
            self.forget_leader();
            self.campaign_at = now + round_trip.min(RETRY.end) * TRIPS_AN_ELECTION;
        }
    }

    /// Whether a request for a vote, or for a pre-vote, should reach Raft.
    pub(super) fn may_vote(
        &mut self,
        (candidate, term): (NodeId, u64),
        pre_vote: bool,
        last: LogPosition,
        around: &mut Surroundings<'_>,
    ) -> bool {
        let (now, peers) = (around.now.instant, &mut *around.peers);
        if pre_vote {
            self.note_not_leading(candidate);
            // A heartbeat would not bring this news if the followers that it knows of have all left since.
            if self.is_leader() && last.term > self.raw.raft.term {
                self.raw.raft.become_follower(last.term, raft::INVALID_ID);
            }
            if self.is_leader() {
                // A heartbeat ends the campaign if it comes before the others' pre-votes, so a stalled leader sends none.
                if !self.has_stalled_disk(now) {
                    self.raw.ping();
                }
                return false;
            }
            // One replica with a bad link must not depose a leader that serves the others well.
            let serves_well = |leader: &NodeId| peers.is_reachable(*leader) && !peers.is_slow(*leader);
            if let Some(leader) = self.leader().filter(serves_well) {
                self.early_pre_vote = Some(EarlyPreVote { candidate, term, last, at: now });
                self.send(leader, Body::StillLeading, peers);
                return false;
            }
            self.give_way_to(candidate, last, now, peers);
            self.help_candidate(candidate, last, now, peers);
            // The candidate has lost its leader too, and cannot win without this log. So nobody's turn is worth waiting for.
            let is_willing = !around.reluctant && !peers.is_slow(self.me) && !self.has_just_voted();
            if last < self.last() && is_willing && self.raw.raft.state != StateRole::Candidate {
                self.campaign_at = self.campaign_at.min(now.max(self.stands_aside_until));
            }
        } else {
            // An election is under way, so think afresh about when to start another.
            self.campaign_at = Instant::NEVER;
        }
        self.may_back(last, peers)
    }
}
