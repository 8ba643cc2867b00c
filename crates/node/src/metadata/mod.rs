//! The metadata group, and the controller that runs wherever it is led.

mod controller_requests;

use std::collections::VecDeque;

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use tidelog_consensus::{Round, StateMachine, Transition};
use tidelog_control::{Applied, Change, Controller, Map, Order};
use tidelog_protocol::wire::{Call, NodeFrame, Request};
use tidelog_protocol::{Instant, LogId, Now, Random};
use tidelog_replica::Signal;

use crate::Node;
use crate::membership::GroupMembership;
use crate::message::{ControllerRequest, PeerMessage};

/// The map, as the state of a Raft group.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Metadata(Map);

impl StateMachine for Metadata {
    type Command = Change;
    /// The map's index before the change, and what the change did.
    type Effect = (u64, Applied);

    fn apply(&mut self, index: u64, change: &Change) -> Self::Effect {
        (self.0.index(), self.0.apply(index, change))
    }
}

pub(crate) struct MetadataHost {
    pub membership: GroupMembership<Metadata, Office>,
    /// Requests that wait for there to be a leader, each with its deadline and its hops so far.
    parked: VecDeque<(Instant, u8, ControllerRequest)>,
    orders: Vec<Order>,
}

/// What the leader keeps for one term.
pub(crate) struct Office {
    controller: Controller,
    /// Calls that wait for a majority to confirm this leader, so that their answers are not stale.
    confirming: VecDeque<(Round, Call, Request)>,
}

impl MetadataHost {
    pub fn new(snapshot_after_bytes: u64) -> Self {
        let membership = GroupMembership::new(LogId::Metadata, snapshot_after_bytes);
        Self { membership, parked: VecDeque::new(), orders: Vec::new() }
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn is_in_office(&self) -> bool {
        self.membership.office().is_some()
    }

    /// How many things keep the cluster from being healthy. Only the leader can tell.
    pub fn count_problems(&self, now: Now) -> Option<usize> {
        let (office, replica) = self.membership.office()?;
        Some(office.controller.count_problems(now, &replica.state().0))
    }
}

impl Node {
    /// Gives the metadata group and the controller their turn, and says when they next have work.
    pub(crate) fn turn_metadata(&mut self) -> Instant {
        self.advance_metadata();
        self.take_metadata_office();
        let parked_until = self.retry_parked_requests();
        self.answer_confirmed_calls();
        let controller_due =
            self.metadata.membership.office_mut().map_or(Instant::NEVER, |(office, replica)| {
                office.controller.turn(self.base.now, &replica.state().0, &mut self.metadata.orders)
            });
        self.carry_out_orders();
        let group_due = self.advance_metadata();
        if self.has_confirmed_calls() {
            self.base.now.instant
        } else {
            group_due.min(controller_due).min(parked_until)
        }
    }

    fn advance_metadata(&mut self) -> Instant {
        let MetadataHost { membership, orders, .. } = &mut self.metadata;
        let (now, copy) = (self.base.now, &mut self.map);
        membership.steer(copy.map(), &mut self.base);
        membership.advance(&mut self.base, |Metadata(map), transition, office| match transition {
            Transition::Restored => copy.replace(map),
            Transition::Applied(index, change, (after, applied)) => {
                copy.apply(after, index, change);
                copy.replace(map);
                if let Some(office) = office {
                    office.controller.on_applied(now, map, change, &applied, orders);
                }
            }
        })
    }

    fn take_metadata_office(&mut self) {
        let base = &mut self.base;
        let is_new = self.metadata.membership.take_office(|term, replica| {
            tracing::info!(term, "leading the metadata group");
            if let (None, Some(bootstrap)) = (replica.state().0.bootstrap(), &base.links.bootstrap) {
                replica.propose(Change::Bootstrap(bootstrap.clone()));
            }
            let random = Random::from_rng(&mut base.random);
            let controller = Controller::new(base.me, self.config.control.clone(), base.now, random);
            Office { controller, confirming: VecDeque::new() }
        });
        if is_new {
            self.reporter.report_soon(base.now.instant);
        }
    }

    fn carry_out_orders(&mut self) {
        for order in std::mem::take(&mut self.metadata.orders) {
            match order {
                Order::Propose(change) => self.metadata.membership.propose(change),
                Order::Reply(call, reply) => self.answer(call.caller, NodeFrame::Reply(call.id, reply)),
                Order::DemandDecision(intent) => {
                    self.signal(intent.coordinator, None, &Signal::Overdue(intent))
                }
                Order::TransferLeader { log, from, to } => {
                    self.base.links.post(from, PeerMessage::TransferLeadership(log, to))
                }
            }
        }
    }
}
