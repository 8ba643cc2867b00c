//! A node's place in a group whose members change: the metadata group, or a shard of group state.

use tidelog_consensus::{Group, Replicated, StateMachine, Transition, Trust};
use tidelog_control::Map;
use tidelog_protocol::timing::BACKOFF;
use tidelog_protocol::{Instant, LogId, NodeId, marks};

use crate::context::Context;

/// Holds a replica from when the map first wants one here until the group has let it go, and for each term
/// that the replica leads, a new `Office`: whatever makes the group's decisions.
pub(crate) struct GroupMembership<M: StateMachine, Office> {
    id: LogId,
    replica: Option<Replicated<M>>,
    office: Option<(u64, Office)>,
    /// The term of the last office that was vacated.
    vacated_in: Option<u64>,
    /// The voters that the map wants. The leader moves the group towards them.
    wanted: Vec<NodeId>,
    /// The group has let it go during this boot. Its log stays on disk: a lagging member may still count this
    /// node as a voter, and if the replica came back without the log, the two would make a majority.
    is_given_up: bool,
    /// Its log has been deleted during this boot, so each inquiry must be told whom to ask.
    has_begun_again: bool,
    /// A member has asked for its log during this boot, and so may count it as a voter.
    is_asked_for: bool,
    /// Its log stays on disk, but has no replica, so it neither votes nor leads.
    is_closed: bool,
    /// Closing ended any inquiry, so the next replica must make its own.
    has_been_closed: bool,
    snapshot_after_bytes: u64,
    ask_at: Instant,
}

impl<M: StateMachine, Office> GroupMembership<M, Office> {
    pub fn new(id: LogId, snapshot_after_bytes: u64) -> Self {
        Self {
            id,
            replica: None,
            office: None,
            vacated_in: None,
            wanted: Vec::new(),
            is_given_up: false,
            has_begun_again: false,
            is_asked_for: false,
            is_closed: false,
            has_been_closed: false,
            snapshot_after_bytes,
            ask_at: Instant(0),
        }
    }

    pub fn group(&self) -> Option<&Group> {
        self.replica.as_ref().map(|replica| &replica.group)
    }

    pub fn group_mut(&mut self) -> Option<&mut Group> {
        self.replica.as_mut().map(|replica| &mut replica.group)
    }

    /// Takes up the log if there is one on disk, or if the map wants one here.
    pub fn reconcile(&mut self, wanted: &[NodeId], map: &Map, cx: &mut Context) {
        wanted.clone_into(&mut self.wanted);
        let may_be_needed = !self.is_given_up && (cx.store.has_log(self.id) || self.is_asked_for);
        if self.replica.is_none() && !self.is_closed && (wanted.contains(&cx.me) || may_be_needed) {
            let mut trust = cx.suspicion.trust(self.id, 0, map, &mut cx.store);
            // A newcomer is only a learner until it has a log. If it is told that it votes, it has forgotten one.
            if cx.store.log(self.id).last_index() == 0 || self.has_been_closed {
                trust = Trust::Doubted;
            }
            let replica = Replicated::open(self.id, trust, self.snapshot_after_bytes, &mut cx.around());
            replica.group.peers().for_each(|peer| cx.peers.watch(peer));
            self.replica = Some(replica);
        }
    }

    /// A member cannot go on until this node has answered. The map may no longer want it, and a disk that went back may lack the log.
    pub fn on_doubted_inquiry(&mut self, map: &Map, cx: &mut Context) {
        if self.replica.is_none() && !self.wanted.is_empty() {
            self.is_asked_for = true;
            self.reconcile(&self.wanted.clone(), map, cx);
        }
    }

    /// If it leads, proposes the next step towards the voters that are wanted. Advance it afterwards.
    pub fn steer(&mut self, map: &Map, cx: &mut Context) {
        if let Some(replica) = &mut self.replica {
            let is_gone = |voter| map.node(voter).is_none_or(|node| node.superseded);
            replica.group.move_members_towards(&self.wanted, is_gone, &cx.around());
        }
    }

    /// Advances the replica, shows each change to `observe`, and says when it next has work.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        mut observe: impl FnMut(&M, Transition<'_, M>, Option<&mut Office>),
    ) -> Instant {
        // What another leader commits must not be taken for the result of this office's orders.
        self.leave_office_if_deposed();
        let Some(replica) = &mut self.replica else { return Instant::NEVER };
        let mut observe = |state: &M, transition: Transition<'_, M>| {
            observe(state, transition, self.office.as_mut().map(|(_, office)| office))
        };
        let mut around = cx.around();
        let applied = replica.group.applied();
        replica.group.hear_of(&self.wanted);
        if self.has_begun_again {
            replica.group.ask_for_members(&self.wanted);
        }
        replica.advance(&mut around, &mut observe);
        if replica.group.applied() != applied && replica.group.leading_term().is_some() {
            replica.group.announce_commit();
            replica.advance(&mut around, observe);
        }
        if self.wanted.is_empty() || self.wanted.contains(&cx.me) {
            return replica.group.wake_at();
        }
        if replica.group.is_dismissed() {
            marks::reached("gave up a membership");
            (self.replica, self.is_given_up) = (None, true);
            return Instant::NEVER;
        }
        if self.ask_at <= cx.now.instant {
            self.ask_at = cx.now.instant + BACKOFF;
            replica.group.ask_if_dismissed(&self.wanted, &mut cx.peers);
        }
        replica.group.wake_at().min(self.ask_at)
    }

    /// Has `appoint` fill the office if this node has come to lead, in that term. Returns whether it has.
    pub fn take_office(&mut self, appoint: impl FnOnce(u64, &mut Replicated<M>) -> Office) -> bool {
        self.leave_office_if_deposed();
        let (None, Some(replica)) = (&self.office, &mut self.replica) else { return false };
        // What the last office proposed must not be taken for the result of this one's orders.
        if self.vacated_in.is_some() && self.vacated_in == replica.group.leading_term() && !replica.is_idle()
        {
            return false;
        }
        self.office = replica.group.leading_term().map(|term| (term, appoint(term, replica)));
        self.office.is_some()
    }

    /// Ends the office, though the replica may go on leading.
    pub fn vacate_office(&mut self) {
        self.vacated_in = self.office.take().map(|(term, _)| term).or(self.vacated_in);
    }

    pub fn replica(&self) -> Option<&Replicated<M>> {
        self.replica.as_ref()
    }

    /// Ends the replica and keeps its log, or takes that up again.
    pub fn set_closed(&mut self, is_closed: bool, map: &Map, cx: &mut Context) {
        let was_closed = std::mem::replace(&mut self.is_closed, is_closed);
        if is_closed {
            (self.replica, self.office, self.has_been_closed) = (None, None, true);
        } else if was_closed {
            self.reconcile(&self.wanted.clone(), map, cx);
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Empties a log that is of a history which the cluster has left. It then catches up as after damage. Even if the map no
    /// longer wants it, it answers until it is dismissed, since the group may have yet to take its vote away.
    pub fn begin_again(&mut self, map: &Map, cx: &mut Context) {
        (self.replica, self.office, self.is_closed) = (None, None, false);
        if cx.store.has_log(self.id) || self.wanted.contains(&cx.me) {
            cx.store.remove(self.id);
            cx.store.log(self.id).set_demoted(true);
        }
        self.reconcile(&self.wanted.clone(), map, cx);
        self.has_begun_again = true;
    }

    fn leave_office_if_deposed(&mut self) {
        if !self.still_leads() {
            self.office = None;
        }
    }

    /// Whether the office's term goes on. It may have ended since the last turn.
    pub fn still_leads(&self) -> bool {
        self.office
            .as_ref()
            .is_some_and(|(term, _)| self.group().and_then(Group::leading_term) == Some(*term))
    }

    pub fn office(&self) -> Option<(&Office, &Replicated<M>)> {
        self.office.as_ref().map(|(_, office)| office).zip(self.replica.as_ref())
    }

    pub fn office_mut(&mut self) -> Option<(&mut Office, &mut Replicated<M>)> {
        self.office.as_mut().map(|(_, office)| office).zip(self.replica.as_mut())
    }

    pub fn propose(&mut self, command: M::Command) {
        if let Some(replica) = &mut self.replica {
            replica.propose(command);
        }
    }

    /// Where to send what is meant for the leader. It may be this node.
    pub fn route(&self, cx: &Context) -> Option<NodeId> {
        match self.group() {
            Some(group) if group.leader().is_some() => group.leader(),
            // An election is under way, and this voter will be among the first to know the result.
            Some(group) if !group.is_recovering() && group.members().voters.contains(&cx.me) => None,
            _ => cx.likely_leader(self.id, &self.wanted),
        }
    }

    /// A voter that has long seen no leader may only be cut off from it. Another voter would then pass a request on.
    pub fn detour(&self, cx: &Context) -> Option<NodeId> {
        self.group().filter(|group| group.is_adrift(cx.now.instant))?;
        cx.likely_leader(self.id, &self.wanted)
    }

    pub fn wanted(&self) -> &[NodeId] {
        &self.wanted
    }
}
