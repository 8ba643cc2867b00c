//! The shards of the consumer groups' state, and the coordinator that runs wherever one is led.

use serde::{Deserialize, Serialize};
use tidelog_consensus::{Group, Replicated, StateMachine, Transition};
use tidelog_control::{LEDGER_SHARDS, Map};
use tidelog_groups::{Command, Coordinator, Effect, Ledger, Order};
use tidelog_protocol::wire::{Call, GroupRequest, NodeFrame, Refusal, Response, Shards};
use tidelog_protocol::{Instant, LogId, NodeId, marks};

use crate::Node;
use crate::base::Base;
use crate::message::{MAX_HOPS, PeerMessage};
use crate::seat::Seat;

/// A ledger, as the state of a Raft group.
#[derive(Default, Serialize, Deserialize)]
struct LedgerState(Ledger);

impl StateMachine for LedgerState {
    type Command = Command;
    type Effect = Effect;

    fn apply(&mut self, index: u64, command: &Command) -> Effect {
        self.0.apply(index, command)
    }
}

/// This node's part in each shard. Most nodes have none, and only pass requests on.
pub(crate) struct Ledgers {
    shards: Vec<Shard>,
    replies: Vec<(Call, Result<Response, Refusal>)>,
}

struct Shard {
    seat: Seat<LedgerState, Coordinator>,
    orders: Vec<Order>,
}

impl Ledgers {
    pub fn new(snapshot_after_bytes: u64) -> Self {
        let seats = (0..LEDGER_SHARDS).map(|shard| Seat::new(LogId::Ledger(shard), snapshot_after_bytes));
        let shards = seats.map(|seat| Shard { seat, orders: Vec::new() });
        Self { shards: shards.collect(), replies: Vec::new() }
    }

    /// Lays down every shard's first state on one of the cluster's founding `voters`.
    pub fn found(voters: &[NodeId], map: &Map, base: &mut Base) {
        for id in (0..LEDGER_SHARDS).map(LogId::Ledger) {
            // Damage can take the record of the founding and leave a ledger, which is then in use already.
            if base.store.has_log(id) {
                continue;
            }
            base.suspicion.trust(id, 0, map, &mut base.store);
            Replicated::<LedgerState>::found(id, voters, &mut base.store);
        }
    }

    pub fn reconcile(&mut self, map: &Map, base: &mut Base) {
        for (number, shard) in self.shards.iter_mut().enumerate() {
            shard.seat.reconcile(map.ledgers().get(number).map_or(&[], Vec::as_slice), map, base);
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.shards.iter().filter_map(|shard| shard.seat.group())
    }

    pub fn group_mut(&mut self, shard: u32) -> Option<&mut Group> {
        self.shards.get_mut(shard as usize)?.seat.group_mut()
    }
}

impl Shard {
    fn advance(&mut self, base: &mut Base) -> Instant {
        self.seat.advance(base, |LedgerState(ledger), transition, coordinator| {
            if let (Some(coordinator), Transition::Applied(_, command, effect)) = (coordinator, transition) {
                coordinator.on_applied(ledger, command, effect, &mut self.orders);
            }
        })
    }

    fn take_office(&mut self, now: Instant) -> bool {
        self.seat.take_office(|term, replica| {
            tracing::info!(log = ?replica.group.id(), term, "coordinating consumer groups");
            Coordinator::new(now, &replica.state().0, Shards(LEDGER_SHARDS))
        })
    }

    fn coordinate(&mut self, now: Instant, map: &Map) -> Instant {
        let Some((coordinator, replica)) = self.seat.office_mut() else { return Instant::NEVER };
        coordinator.turn(now, &replica.state().0, |stream| map.has_deleted(stream), &mut self.orders)
    }

    /// Returns whether anything was proposed.
    fn carry_out_orders(&mut self, replies: &mut Vec<(Call, Result<Response, Refusal>)>) -> bool {
        let mut has_proposed = false;
        for order in self.orders.drain(..) {
            match order {
                Order::Reply(call, answer) => replies.push((call, answer.map(Response::Group))),
                Order::Propose(command) => {
                    self.seat.propose(command);
                    has_proposed = true;
                }
            }
        }
        has_proposed
    }
}

impl Node {
    /// Gives `request` to its shard's coordinator, or moves it one step closer.
    pub(crate) fn ask_coordinator(&mut self, hops: u8, call: Call, request: GroupRequest) {
        let number = request.shard(LEDGER_SHARDS);
        self.refer_group_call(call, number);
        let (log, shard, base) =
            (LogId::Ledger(number), &mut self.ledgers.shards[number as usize], &mut self.base);
        if let Some((coordinator, _)) = shard.seat.office_mut() {
            if hops > 1 {
                base.links.post(call.caller.node, PeerMessage::Leads(log));
            }
            coordinator.on_request(base.now.instant, call, request, &mut shard.orders);
            if coordinator.is_held_up(base.now.instant) {
                self.answer(call.caller, NodeFrame::Pending(call.id));
            }
            return;
        }
        let next = shard.seat.route(base).filter(|next| *next != base.me && hops < MAX_HOPS);
        if let Some(next) = next.filter(|next| base.links.has_room_to_relay(*next)) {
            return base.links.post(next, PeerMessage::GroupCall(hops + 1, call, Box::new(request)));
        }
        marks::reached("call found no coordinator");
        if hops > 0 {
            base.links.post(call.caller.node, PeerMessage::NoCoordinator(number));
        }
        let refusal = Refusal::Unavailable("the group's coordinator is out of reach just now".into());
        self.answer(call.caller, NodeFrame::Reply(call.id, Err(refusal)));
    }

    /// `tried` could not get a call any further, perhaps because it is cut off.
    pub(crate) fn on_no_coordinator(&mut self, shard: u32, tried: NodeId) {
        if let Some(voters) = self.map.map().ledgers().get(shard as usize) {
            self.base.try_another(LogId::Ledger(shard), voters, tried);
        }
    }

    /// Gives each shard and its coordinator their turn, and says when one next has work.
    pub(crate) fn turn_ledgers(&mut self) -> Instant {
        let (now, mut wake_at) = (self.base.now.instant, Instant::NEVER);
        for shard in &mut self.ledgers.shards {
            shard.seat.steer(self.map.map(), &mut self.base);
            wake_at = wake_at.min(shard.advance(&mut self.base));
            if shard.take_office(now) {
                self.reporter.report_soon(now);
            }
            wake_at = wake_at.min(shard.coordinate(now, self.map.map()));
            if shard.carry_out_orders(&mut self.ledgers.replies) {
                wake_at = now;
            }
        }
        for (call, answer) in std::mem::take(&mut self.ledgers.replies) {
            self.answer(call.caller, NodeFrame::Reply(call.id, answer));
        }
        wake_at
    }
}
