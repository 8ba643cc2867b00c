//! The metadata group, and the controller that runs wherever it is led.

mod recovery;
mod requests;

use std::collections::{BTreeSet, VecDeque};

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use tidelog_consensus::{Group, Round, StateMachine, Transition};
use tidelog_control::{Applied, Cause, Change, Controller, Map, Order, Point, Policy, RoundStep};
use tidelog_protocol::wire::{AdminResponse, Call, Request, Response};
use tidelog_protocol::{Instant, LogId, Now, Random};
use tidelog_replica::Signal;

use crate::context::{Context, Effect};
use crate::map_copy::MapCopy;
use crate::membership::GroupMembership;
use crate::message::{ControllerRequest, PeerMessage};
use crate::signals;
use crate::wall_clock::poll::Poll;

/// The map, as the state of a Raft group.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Metadata(pub Map);

impl StateMachine for Metadata {
    type Command = Change;
    /// The map before the change, the change's index, and what it did.
    type Effect = (Point, u64, Applied);

    fn apply(&mut self, index: u64, change: &Change) -> Self::Effect {
        let index = self.0.index_of_entry(index);
        (self.0.point(), index, self.0.apply(index, change))
    }
}

pub(crate) struct MetadataHost {
    policy: Policy,
    membership: GroupMembership<Metadata, Office>,
    /// Requests that wait for there to be a leader, each with its deadline and its hops so far.
    parked: VecDeque<(Instant, u8, ControllerRequest)>,
    orders: Vec<Order>,
    /// The last term in which it proposed its stamp, and the last in which it proposed a branch, with the causes.
    stamped_in: Option<u64>,
    branched_in: Option<(u64, BTreeSet<Cause>)>,
    /// The one that a branch waits for.
    poll: Option<Poll>,
    /// Since when it has led though it knows of a map that its log has not led to. It changes nothing meanwhile.
    halted_since: Option<Instant>,
    /// The term and the round that it began on finding the node's own map to be such a one. A leader that has merely been deposed is never confirmed.
    halt_round: Option<(u64, Round)>,
}

/// What the leader keeps for one term.
pub(crate) struct Office {
    controller: Controller,
    /// Calls that wait for a majority to confirm this leader, so that their answers are not stale.
    confirming: VecDeque<(Round, Call, Request)>,
    /// The step of a cut that waits for the same.
    cut: Option<(Round, tidelog_tiering::Confirmation)>,
    /// The shards that have sent their commits, which they do only once they have any that a restore brought.
    heirs: BTreeSet<u32>,
    clients: crate::clients::ClientCensus,
    loops: crate::clients::Loops,
}

impl MetadataHost {
    pub fn new(policy: Policy, snapshot_after_bytes: u64) -> Self {
        let membership = GroupMembership::new(LogId::Metadata, snapshot_after_bytes);
        let (parked, orders, stamped_in, branched_in, halted_since, halt_round) = Default::default();
        Self {
            policy,
            membership,
            parked,
            orders,
            stamped_in,
            branched_in,
            poll: None,
            halted_since,
            halt_round,
        }
    }

    pub fn group(&self) -> Option<&Group> {
        self.membership.group()
    }

    pub fn group_mut(&mut self) -> Option<&mut Group> {
        self.membership.group_mut()
    }

    pub fn map(&self) -> Option<&Map> {
        self.membership.replica().map(|it| &it.state().0)
    }

    pub fn reconcile(&mut self, map: &Map, cx: &mut Context) {
        self.membership.reconcile(map.voters(), map, cx);
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn is_in_office(&self) -> bool {
        self.membership.office().is_some()
    }

    pub fn term_in_office(&self) -> Option<u64> {
        let office = self.membership.office().filter(|_| self.halted_since.is_none());
        office.and_then(|(_, replica)| replica.group.leading_term())
    }

    pub fn propose(&mut self, change: Change) {
        if self.term_in_office().is_some() {
            self.membership.propose(change);
        }
    }

    pub fn confirm_for_a_cut(&mut self, wish: tidelog_tiering::Confirmation) {
        if self.membership.still_leads()
            && let Some((office, replica)) = self.membership.office_mut()
        {
            office.cut = Some((replica.group.confirm_leadership(), wish));
        }
    }

    /// That wish, once a majority has confirmed that this node leads.
    pub fn take_confirmed_cut(&mut self) -> Option<tidelog_tiering::Confirmation> {
        let (office, replica) = self.membership.office_mut()?;
        office.cut.take_if(|(round, _)| replica.group.is_confirmed(*round)).map(|(_, wish)| wish)
    }

    /// Whether the map may forget an object that is missing. Only the leader can tell.
    pub fn may_forget_object(&self, now: Now, id: tidelog_protocol::PartitionId) -> bool {
        let office = self.membership.office();
        office
            .is_some_and(|(office, replica)| office.controller.may_forget_object(now, &replica.state().0, id))
    }

    /// The age of the oldest record that a restore would lack. Only the leader can tell.
    pub fn oldest_unarchived_record(&self, now: Now) -> Option<std::time::Duration> {
        let (office, replica) = self.membership.office()?;
        office.controller.oldest_unarchived_record(now, &replica.state().0)
    }

    /// How many things keep the cluster from being healthy. Only the leader can tell.
    pub fn count_problems(&self, now: Now) -> Option<usize> {
        let (office, replica) = self.membership.office()?;
        Some(office.controller.count_problems(now, &replica.state().0))
    }

    /// Gives the metadata group and the controller their turn, and says when they next have work.
    pub fn turn(
        &mut self,
        copy: &mut MapCopy,
        sees_a_fork: bool,
        shown_up: Option<Cause>,
        cx: &mut Context,
    ) -> Instant {
        self.advance(copy, cx);
        let is_disowned = self.is_disowned(copy.map(), sees_a_fork);
        // One that is behind its own copy of the map stays halted in any case.
        let shown_up = shown_up.filter(|_| !self.is_disowned(copy.map(), false));
        if self.mind_history(is_disowned, shown_up, copy.map(), cx) {
            self.take_office(cx);
        }
        self.halt_if(is_disowned && self.is_in_office(), cx.now.instant);
        self.confirm_if(self.halted_since.is_some() && self.is_disowned(copy.map(), false));
        if let Some((office, _)) = self.membership.office_mut() {
            let given_up = cx.suspicion.misgivings.given_up.iter().chain(&cx.suspicion.written_off);
            given_up.for_each(|node| office.controller.give_up(*node));
        }
        let parked_until = self.retry_parked_requests(copy.map(), cx);
        self.answer_confirmed_calls(cx);
        let controller_due = self.membership.office_mut().map_or(Instant::NEVER, |(office, replica)| {
            office.controller.turn(cx.now, &replica.state().0, &mut self.orders)
        });
        self.carry_out_orders(copy.map(), cx);
        let group_due = self.advance(copy, cx);
        if self.has_confirmed_calls() {
            cx.now.instant
        } else {
            let polled_at = self.poll.as_ref().map_or(Instant::NEVER, Poll::due_at);
            group_due.min(controller_due).min(parked_until).min(polled_at)
        }
    }

    fn advance(&mut self, copy: &mut MapCopy, cx: &mut Context) -> Instant {
        let now = cx.now;
        if self.halted_since.is_none() {
            self.membership.steer(copy.map(), cx);
        }
        self.membership.advance(cx, |Metadata(map), transition, office| match transition {
            Transition::Restored => copy.replace(map),
            Transition::Applied(_, change, (after, index, applied)) => {
                copy.apply(after, index, change);
                copy.replace(map);
                if let Some(office) = office {
                    office.controller.on_applied(now, map, change, &applied, &mut self.orders);
                }
            }
        })
    }

    fn take_office(&mut self, cx: &mut Context) {
        let is_new = self.membership.take_office(|term, replica| {
            tracing::info!(term, "leading the metadata group");
            if let (None, Some(bootstrap)) = (replica.state().0.bootstrap(), &cx.peers.transport().bootstrap)
                // A restored cluster's first map comes from the object store.
                && bootstrap.restore_from.is_none()
            {
                replica.propose(Change::Bootstrap(bootstrap.clone()));
            }
            let controller =
                Controller::new(cx.me, self.policy.clone(), cx.now, Random::from_rng(&mut cx.random));
            Office {
                controller,
                confirming: VecDeque::new(),
                cut: None,
                heirs: BTreeSet::new(),
                clients: Default::default(),
                loops: Default::default(),
            }
        });
        cx.effects.extend(is_new.then_some(Effect::ReportSoon));
    }

    fn carry_out_orders(&mut self, map: &Map, cx: &mut Context) {
        for order in self.orders.drain(..) {
            match order {
                Order::Propose(_) | Order::DemandDecision(_) | Order::GiveUp(_)
                    if self.halted_since.is_some() => {}
                Order::Propose(Change::Archive(archival)) => {
                    let office = self.membership.office();
                    cx.tiering
                        .vet(archival, office.is_some_and(|(it, _)| it.controller.lacks_a_voter(cx.now, map)))
                }
                Order::Propose(Change::Compact(RoundStep::Begin(_)))
                    if !cx.tiering.may_begin_an_attempt(map) => {}
                Order::Propose(Change::Compact(RoundStep::Made(round, outcome))) => {
                    if let Some(step) = cx.tiering.vet_outcome(map, round, outcome) {
                        self.membership.propose(Change::Compact(step));
                    }
                }
                Order::Propose(change) => self.membership.propose(change),
                Order::Reply(call, mut reply) => {
                    cx.notices.add_to(cx.now.instant, &mut reply);
                    if let Ok(Response::Admin(AdminResponse::Status(status))) = &mut reply
                        && let Some(store) = &mut status.store
                    {
                        store.cut_age_ms =
                            cx.tiering.cut_age(cx.agreed_now().wall).map(|it| it.as_millis() as u64);
                    }
                    cx.reply(call, reply)
                }
                Order::DemandDecision(intent) => {
                    signals::send(intent.coordinator, None, &Signal::Overdue(intent), map, cx)
                }
                Order::GiveUp(intent) => {
                    signals::send(intent.coordinator, None, &Signal::Decide(intent), map, cx)
                }
                Order::TransferLeader { log, from, to } => {
                    cx.peers.post(from, PeerMessage::TransferLeadership(log, to))
                }
            }
        }
    }
}
