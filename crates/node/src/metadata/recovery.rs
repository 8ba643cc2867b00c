//! What the metadata leader does for the map's history: its stamp, a branch if one is due, and nothing at a fork.

use std::collections::BTreeSet;

use tidelog_control::{Branch, Cause, Change, Kinship, Map};
use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{Digest, Instant, NodeId, Timestamp, codec, marks};

use super::MetadataHost;
use crate::context::Context;
use crate::message::PeerMessage;
use crate::wall_clock::poll::Poll;

impl MetadataHost {
    /// Proposes what must come before any other change. Returns whether a controller may be in office.
    pub(super) fn mind_history(
        &mut self,
        is_disowned: bool,
        shown_up: Option<Cause>,
        copy: &Map,
        cx: &mut Context,
    ) -> bool {
        let poll = self.poll.take();
        let Some(replica) = self.membership.replica() else { return true };
        let map = &replica.state().0;
        let must_migrate = cx.version.build.must_migrate(map.version());
        let Some(term) = replica.group.leading_term().filter(|_| map.bootstrap().is_some()) else {
            return true;
        };
        // Each boot is random, so no other disk that leads in this term has the same.
        let stamp = |index: u64| {
            (Digest::default().then(&codec::encode(&(cx.store.boot(), term, index))).0 as u32).max(1)
        };
        let mut causes: BTreeSet<_> =
            cx.peers.causes().iter().copied().chain(shown_up).filter(|it| !map.has_settled(*it)).collect();
        // Only an operator may give up changes that are known of. The controller halts instead.
        let must_branch = causes.iter().any(|it| !is_disowned || !matches!(it, Cause::Copied(_)));
        if must_migrate {
            if self.stamped_in.replace(term) != Some(term) {
                let (from, to) = (map.version(), cx.version.build.oldest);
                tracing::info!(%from, %to, "migrating the cluster to a new version");
                let causes = if must_branch { causes } else { BTreeSet::new() };
                let opening = Branch { causes, stamp: stamp(0), at: cx.now.wall };
                let change = Change::MigrateWhole(to, opening, Box::new(map.clone()));
                self.membership.propose(change);
            }
            self.membership.vacate_office();
            return false;
        }
        if !must_branch {
            if self.stamped_in.replace(term) != Some(term) {
                self.membership.propose(Change::Elected(stamp(0)));
            }
            return true;
        }
        // The history that had left this log behind may have used any open partition's next offsets.
        if copy.kinship(map.point()) == Kinship::Superseded {
            causes.insert(Cause::WentBack(copy.branched_at()));
        }
        let is_under_way = |(then, causes): &(u64, BTreeSet<_>)| {
            *then == term && causes.iter().any(|cause| !map.has_settled(*cause))
        };
        if !self.branched_in.as_ref().is_some_and(is_under_way) {
            let stamp = stamp(map.index());
            let poll = poll.unwrap_or_else(|| ask_for_clocks(map, cx));
            if cx.now.instant < poll.due_at() {
                self.poll = Some(poll);
            } else {
                tracing::warn!(
                    ?causes,
                    "beginning a new history, in which no id, fence or offset is used again"
                );
                let branch = Branch { causes: causes.clone(), stamp, at: poll.time(cx.now) };
                (self.stamped_in, self.branched_in) = (Some(term), Some((term, causes)));
                self.membership.propose(Change::Branch(branch));
            }
        }
        self.membership.vacate_office();
        false
    }

    pub fn on_clock(&mut self, now: Instant, from: NodeId, number: u64, shown: Timestamp) {
        self.poll.iter_mut().for_each(|poll| poll.on_answer(now, from, number, shown));
    }

    /// Whether it leads with a log that has gone back in time. The node's own `copy` may have come from a peer, and show that.
    pub(super) fn is_disowned(&self, copy: &Map, sees_a_fork: bool) -> bool {
        self.membership.replica().filter(|it| it.group.leading_term().is_some()).is_some_and(|replica| {
            let (map, group) = (&replica.state().0, &replica.group);
            // Followers may apply an entry before their leader does.
            let last = map.index_of_entry(group.applied().index + group.entries_in_flight());
            let is_unexplained = match map.kinship(copy.point()) {
                Kinship::Past | Kinship::Superseded => false,
                Kinship::Ahead => copy.index() > last,
                Kinship::Forked => true,
            };
            map.bootstrap().is_some() && (sees_a_fork || is_unexplained)
        })
    }

    pub(super) fn halt_if(&mut self, is_disowned: bool, now: Instant) {
        if is_disowned {
            marks::reached("the controller halted at a fork");
        }
        self.halted_since = is_disowned.then(|| self.halted_since.unwrap_or(now));
    }

    /// Call this in each turn. Its own `copy` has come from a peer, if it is not where the log has led.
    pub(super) fn confirm_if(&mut self, is_behind_its_copy: bool) {
        let group = self.membership.group_mut().filter(|_| is_behind_its_copy);
        let term = group.as_ref().and_then(|it| it.leading_term());
        let earlier = self.halt_round.filter(|(began_in, _)| Some(*began_in) == term);
        self.halt_round = earlier.or_else(|| Some((term?, group?.confirm_leadership())));
    }

    /// Whether most voters have gone back in time: they follow this leader, whose log lacks changes that were committed.
    pub fn has_gone_back(&self) -> bool {
        self.halt_round.zip(self.group()).is_some_and(|((_, round), group)| group.is_confirmed(round))
    }

    /// Whether it has been halted for longer than a deposed leader takes to find that out.
    pub fn is_long_halted(&self, now: Instant) -> bool {
        self.halted_since.is_some_and(|since| now - since >= REQUEST_TIMEOUT)
    }

    pub fn is_replaying(&self) -> bool {
        self.group().is_some_and(|group| group.has_yet_to_replay())
    }

    pub fn is_closed(&self) -> bool {
        self.membership.is_closed()
    }

    pub fn set_closed(&mut self, is_closed: bool, map: &Map, cx: &mut Context) {
        self.membership.set_closed(is_closed, map, cx);
    }

    pub fn on_doubted_inquiry(&mut self, map: &Map, cx: &mut Context) {
        self.membership.on_doubted_inquiry(map, cx);
    }

    /// Deletes its log.
    pub fn begin_again(&mut self, map: &Map, cx: &mut Context) {
        // The present history may come to the same terms.
        (self.stamped_in, self.branched_in) = (None, None);
        self.membership.begin_again(map, cx);
    }

    /// Deletes its log, unless that has led to `map` or `map` gives this node a vote.
    pub fn leave_other_history(&mut self, map: &Map, cx: &mut Context) {
        let is_its_own = self.membership.replica().is_some_and(|it| it.state().0.point() == map.point());
        if !is_its_own && !map.voters().contains(&cx.me) {
            self.membership.begin_again(map, cx);
        }
    }
}

fn ask_for_clocks(map: &Map, cx: &mut Context) -> Poll {
    let may_ask = |it: &NodeId| *it != cx.me && cx.peers.health().is_connected(*it);
    let voters = Vec::from_iter(map.voters().iter().copied().filter(may_ask));
    let poll = Poll::new(cx.now.instant, voters.clone());
    voters.into_iter().for_each(|it| cx.peers.post(it, PeerMessage::WantClock(poll.number())));
    poll
}
