//! The shards of the consumer groups' state, and the coordinator that runs wherever one is led.

use serde::{Deserialize, Serialize};
use tidelog_consensus::{Group, Replicated, StateMachine, Transition};
use tidelog_control::{COORDINATOR_SHARDS, Map};
use tidelog_groups::{Command, Coordinator, CoordinatorShard, Effect, Order};
use tidelog_protocol::wire::{Call, GroupRequest, NodeFrame, Refusal, Response, Shards};
use tidelog_protocol::{Instant, LogId, NodeId, marks};

use crate::Node;
use crate::base::Base;
use crate::membership::GroupMembership;
use crate::message::{MAX_HOPS, PeerMessage};

/// A shard, as the state of a Raft group.
#[derive(Default, Serialize, Deserialize)]
struct ShardState(CoordinatorShard);

impl StateMachine for ShardState {
    type Command = Command;
    type Effect = Effect;

    fn apply(&mut self, index: u64, command: &Command) -> Effect {
        self.0.apply(index, command)
    }
}

/// This node's part in each shard. Most nodes have none, and only pass requests on.
pub(crate) struct CoordinatorShards {
    shards: Vec<Shard>,
    replies: Vec<(Call, Result<Response, Refusal>)>,
}

struct Shard {
    membership: GroupMembership<ShardState, Coordinator>,
    orders: Vec<Order>,
}

impl CoordinatorShards {
    pub fn new(snapshot_after_bytes: u64) -> Self {
        let memberships = (0..COORDINATOR_SHARDS)
            .map(|shard| GroupMembership::new(LogId::CoordinatorShard(shard), snapshot_after_bytes));
        let shards = memberships.map(|membership| Shard { membership, orders: Vec::new() });
        Self { shards: shards.collect(), replies: Vec::new() }
    }

    /// Lays down every shard's first state on one of the cluster's first `voters`.
    pub fn bootstrap(voters: &[NodeId], map: &Map, base: &mut Base) {
        for id in (0..COORDINATOR_SHARDS).map(LogId::CoordinatorShard) {
            // Damage can take the record of the bootstrap and leave a shard, which is then in use already.
            if base.store.has_log(id) {
                continue;
            }
            base.suspicion.trust(id, 0, map, &mut base.store);
            Replicated::<ShardState>::bootstrap(id, voters, &mut base.store);
        }
    }

    pub fn reconcile(&mut self, map: &Map, base: &mut Base) {
        for (number, shard) in self.shards.iter_mut().enumerate() {
            shard.membership.reconcile(
                map.coordinator_shards().get(number).map_or(&[], Vec::as_slice),
                map,
                base,
            );
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.shards.iter().filter_map(|shard| shard.membership.group())
    }

    pub fn group_mut(&mut self, shard: u32) -> Option<&mut Group> {
        self.shards.get_mut(shard as usize)?.membership.group_mut()
    }
}

impl Shard {
    fn advance(&mut self, base: &mut Base) -> Instant {
        self.membership.advance(base, |ShardState(shard), transition, coordinator| {
            if let (Some(coordinator), Transition::Applied(_, command, effect)) = (coordinator, transition) {
                coordinator.on_applied(shard, command, effect, &mut self.orders);
            }
        })
    }

    fn take_office(&mut self, now: Instant) -> bool {
        self.membership.take_office(|term, replica| {
            tracing::info!(log = ?replica.group.id(), term, "coordinating consumer groups");
            Coordinator::new(now, &replica.state().0, Shards(COORDINATOR_SHARDS))
        })
    }

    fn coordinate(&mut self, now: Instant, map: &Map) -> Instant {
        let Some((coordinator, replica)) = self.membership.office_mut() else { return Instant::NEVER };
        coordinator.turn(now, &replica.state().0, |stream| map.has_deleted(stream), &mut self.orders)
    }

    /// Returns whether anything was proposed.
    fn carry_out_orders(&mut self, replies: &mut Vec<(Call, Result<Response, Refusal>)>) -> bool {
        let mut has_proposed = false;
        for order in self.orders.drain(..) {
            match order {
                Order::Reply(call, answer) => replies.push((call, answer.map(Response::Group))),
                Order::Propose(command) => {
                    self.membership.propose(command);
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
        let number = request.shard(COORDINATOR_SHARDS);
        self.refer_group_call(call, number);
        let (log, shard, base) = (
            LogId::CoordinatorShard(number),
            &mut self.coordinator_shards.shards[number as usize],
            &mut self.base,
        );
        if let Some((coordinator, _)) = shard.membership.office_mut() {
            if hops > 1 {
                base.links.post(call.caller.node, PeerMessage::Leads(log));
            }
            coordinator.on_request(base.now.instant, call, request, &mut shard.orders);
            if coordinator.is_held_up(base.now.instant) {
                self.answer(call.caller, NodeFrame::Pending(call.id));
            }
            return;
        }
        let next = shard.membership.route(base).filter(|next| *next != base.me && hops < MAX_HOPS);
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
        if let Some(voters) = self.map.map().coordinator_shards().get(shard as usize) {
            self.base.try_another(LogId::CoordinatorShard(shard), voters, tried);
        }
    }

    /// Gives each shard and its coordinator their turn, and says when one next has work.
    pub(crate) fn turn_coordinator_shards(&mut self) -> Instant {
        let (now, mut wake_at) = (self.base.now.instant, Instant::NEVER);
        for shard in &mut self.coordinator_shards.shards {
            shard.membership.steer(self.map.map(), &mut self.base);
            wake_at = wake_at.min(shard.advance(&mut self.base));
            if shard.take_office(now) {
                self.reporter.report_soon(now);
            }
            wake_at = wake_at.min(shard.coordinate(now, self.map.map()));
            if shard.carry_out_orders(&mut self.coordinator_shards.replies) {
                wake_at = now;
            }
        }
        for (call, answer) in std::mem::take(&mut self.coordinator_shards.replies) {
            self.answer(call.caller, NodeFrame::Reply(call.id, answer));
        }
        wake_at
    }
}
