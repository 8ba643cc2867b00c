//! The metadata group, and the controller that runs wherever it is led.

mod petitions;

use std::collections::VecDeque;

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use tidelog_consensus::{Round, StateMachine, Transition};
use tidelog_control::{Applied, Change, Controller, Map, Order};
use tidelog_protocol::wire::{Call, NodeFrame, Request};
use tidelog_protocol::{Instant, LogId, Now, Random};
use tidelog_replica::Signal;

use crate::Node;
use crate::message::{PeerMessage, Petition};
use crate::seat::Seat;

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
    pub seat: Seat<Metadata, Office>,
    /// Petitions that wait for there to be a leader, each with its deadline and its hops so far.
    parked: VecDeque<(Instant, u8, Petition)>,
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
        let seat = Seat::new(LogId::Metadata, snapshot_after_bytes);
        Self { seat, parked: VecDeque::new(), orders: Vec::new() }
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn is_in_office(&self) -> bool {
        self.seat.office().is_some()
    }

    /// How many things keep the cluster from being healthy. Only the leader can tell.
    pub fn count_problems(&self, now: Now) -> Option<usize> {
        let (office, replica) = self.seat.office()?;
        Some(office.controller.count_problems(now, &replica.state().0))
    }
}

impl Node {
    /// Gives the metadata group and the controller their turn, and says when they next have work.
    pub(crate) fn turn_metadata(&mut self) -> Instant {
        self.advance_metadata();
        self.take_metadata_office();
        let parked_until = self.retry_parked_petitions();
        self.answer_confirmed_calls();
        let controller_due = self.metadata.seat.office_mut().map_or(Instant::NEVER, |(office, replica)| {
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
        let MetadataHost { seat, orders, .. } = &mut self.metadata;
        let (now, copy) = (self.base.now, &mut self.map);
        seat.steer(copy.map(), &mut self.base);
        seat.advance(&mut self.base, |Metadata(map), transition, office| match transition {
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
        let is_new = self.metadata.seat.take_office(|term, replica| {
            tracing::info!(term, "leading the metadata group");
            if let (None, Some(founding)) = (replica.state().0.founding(), &base.links.founding) {
                replica.propose(Change::Found(founding.clone()));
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
                Order::Propose(change) => self.metadata.seat.propose(change),
                Order::Reply(call, reply) => self.answer(call.caller, NodeFrame::Reply(call.id, reply)),
                Order::DemandDecision(intent) => self.signal(intent.decider, None, &Signal::Overdue(intent)),
                Order::TransferLeader { log, from, to } => {
                    self.base.links.post(from, PeerMessage::HandOver(log, to))
                }
            }
        }
    }
}
