//! The shards of the consumer groups' state, and the coordinator that runs wherever one is led.

mod credentials;
mod cuts;
mod holds;
mod notices;
mod producer_ids;

use std::time::Duration;

use tidelog_consensus::{Group, Replicated, Transition};
use tidelog_control::{COORDINATOR_SHARDS, Inheritance, Map};
use tidelog_groups::{Coordinator, CoordinatorShard, Order, Partitions, Receipt};
use tidelog_protocol::wire::kafka_group::Action;
use tidelog_protocol::wire::kafka_transaction as transaction;
use tidelog_protocol::wire::{Call, GroupRequest, GroupResponse, NodeFrame, Refusal, Response, Shards};
use tidelog_protocol::{CredentialId, Instant, LogId, NodeId, Now, PartitionId, TransactionId, marks};

use self::credentials::InMap;
use self::holds::Holds;
use self::producer_ids::ProducerIds;
use crate::context::{self, Context};

use crate::membership::GroupMembership;
use crate::message::{ControllerRequest, MAX_HOPS, PeerMessage};
use crate::shard_state::ShardState;

/// One of these is each shard's room. Its state is in snapshots and catalogues too, and a node may have all four shards.
const PARTS_OF_THE_MEMORY: usize = 64;

/// One more than a status names, so that it can say that there are others.
const MOST_REPORTED_GROUPS: usize = 9;

const _: () = assert!(COORDINATOR_SHARDS <= TransactionId::MAX_SHARDS);

/// This node's part in each shard. Most nodes have none, and only pass requests on.
pub(crate) struct CoordinatorShards {
    shards: Vec<Shard>,
    /// How often the groups' commits are sent to be catalogued, and when they next are.
    catalogue_every: Duration,
    catalogue_at: Instant,
    memory_bytes: usize,
    /// Other nodes' calls were on their way in the last turn.
    was_gathering: bool,
    producer_ids: ProducerIds,
}

struct Shard {
    membership: GroupMembership<ShardState, Coordinator>,
    orders: Vec<Order>,
    holds: Holds,
    /// The map's, when its coordinator took office.
    first_fence: u64,
    /// The map's last heir of transactions, when its coordinator last had orphans aborted.
    orphans_aborted_for: Option<Option<PartitionId>>,
    cuts: cuts::Cuts,
}

impl CoordinatorShards {
    pub fn new(snapshot_after_bytes: u64, catalogue_every: Duration, memory_bytes: usize) -> Self {
        let memberships = (0..COORDINATOR_SHARDS)
            .map(|shard| GroupMembership::new(LogId::CoordinatorShard(shard), snapshot_after_bytes));
        let shards = memberships.map(|membership| Shard {
            membership,
            orders: Vec::new(),
            holds: Holds::default(),
            first_fence: 0,
            orphans_aborted_for: None,
            cuts: cuts::Cuts::default(),
        });
        Self {
            shards: shards.collect(),
            catalogue_every,
            catalogue_at: Instant(0),
            memory_bytes,
            was_gathering: false,
            producer_ids: ProducerIds::default(),
        }
    }

    /// Lays down every shard's first state on one of the cluster's first `voters`.
    pub fn bootstrap(voters: &[NodeId], map: &Map, cx: &mut Context) {
        for id in (0..COORDINATOR_SHARDS).map(LogId::CoordinatorShard) {
            // Damage can take the record of the bootstrap and leave a shard, which is then in use already.
            if cx.store.has_log(id) {
                continue;
            }
            cx.suspicion.trust(id, 0, map, &mut cx.store);
            Replicated::<ShardState>::bootstrap(id, voters, &mut cx.store);
        }
    }

    pub fn reconcile(&mut self, map: &Map, cx: &mut Context) {
        for (number, shard) in self.shards.iter_mut().enumerate() {
            shard.membership.reconcile(
                map.coordinator_shards().get(number).map_or(&[], Vec::as_slice),
                map,
                cx,
            );
        }
    }

    /// Deletes the logs of the shards in which `map` gives this node no vote.
    pub fn leave_other_history(&mut self, map: &Map, cx: &mut Context) {
        for (shard, voters) in self.shards.iter_mut().zip(map.coordinator_shards()) {
            if !voters.contains(&cx.me) {
                shard.membership.begin_again(map, cx);
            }
        }
    }

    pub fn set_closed(&mut self, is_closed: bool, map: &Map, cx: &mut Context) {
        self.shards.iter_mut().for_each(|shard| shard.membership.set_closed(is_closed, map, cx));
    }

    pub fn on_doubted_inquiry(&mut self, shard: u32, map: &Map, cx: &mut Context) {
        if let Some(shard) = self.shards.get_mut(shard as usize) {
            shard.membership.on_doubted_inquiry(map, cx);
        }
    }

    /// Deletes every shard's log.
    pub fn begin_again(&mut self, map: &Map, cx: &mut Context) {
        self.shards.iter_mut().for_each(|shard| shard.membership.begin_again(map, cx));
    }

    /// What `status` is to say of the Kafka groups that wait for an operator.
    pub fn warnings(&self, now: Instant, map: &Map) -> impl Iterator<Item = String> {
        self.shards.iter().flat_map(move |shard| shard.holds.warnings(now, map))
    }

    /// How far each shard that it has a replica of has got.
    pub fn indexes(&self) -> impl Iterator<Item = (u32, u64)> {
        (0..)
            .zip(&self.shards)
            .filter_map(|(number, it)| Some((number, it.membership.replica()?.state().0.index())))
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.shards.iter().filter_map(|shard| shard.membership.group())
    }

    /// The names of a few groups that have no one owner, of the shards that it coordinates.
    pub fn shared_groups(&self, map: &Map) -> Vec<String> {
        let (offices, known) = (self.shards.iter().filter_map(|shard| shard.membership.office()), InMap(map));
        let groups = offices.flat_map(|(_, replica)| replica.state().0.shared_groups(&known));
        groups.take(MOST_REPORTED_GROUPS).map(|group| group.name().into()).collect()
    }

    pub fn group_mut(&mut self, shard: u32) -> Option<&mut Group> {
        self.shards.get_mut(shard as usize)?.membership.group_mut()
    }
}

impl Shard {
    fn advance(&mut self, cx: &mut Context) -> Instant {
        let now = cx.now.instant;
        self.membership.advance(cx, |ShardState(shard), transition, coordinator| {
            if let (Some(coordinator), Transition::Applied(_, command, effect)) = (coordinator, transition) {
                coordinator.on_applied(now, shard, command, effect, &mut self.orders);
            }
        })
    }

    /// Whether the shard is an older build's. Its leader then has every replica take its own state, before any other entry.
    fn migrates(&mut self, cx: &Context) -> bool {
        let (build, bootstrap) = (cx.version.build, cx.peers.transport().bootstrap.as_ref());
        let Some(replica) = self.membership.replica() else { return false };
        let ShardState(shard) = replica.state();
        if !bootstrap.is_some_and(|it| build.must_migrate(it.version)) || shard.has_migrated_to(build.oldest)
        {
            return false;
        }
        if replica.group.leading_term().is_some() && replica.is_idle() {
            let migration = shard.migration(build.oldest);
            self.membership.propose(migration);
        }
        true
    }

    /// Until a restored cluster has its map, nobody knows which groups there are. Nor does anybody know where the fences
    /// begin while a branch is due.
    fn take_office(&mut self, (number, room_bytes): (u32, usize), map: &Map, cx: &Context) -> bool {
        let is_new_cluster =
            cx.peers.transport().bootstrap.as_ref().is_some_and(|it| it.restore_from.is_none());
        (is_new_cluster || map.bootstrap().is_some())
            && cx.peers.causes().is_empty()
            && !self.migrates(cx)
            && self.membership.take_office(|term, replica| {
                tracing::info!(log = ?replica.group.id(), term, "coordinating consumer groups");
                let (shard, Inheritance { first_fence, commits }) = (&replica.state().0, map.inheritance());
                let mut coordinator = Coordinator::new(cx.now.instant, shard, Shards(COORDINATOR_SHARDS));
                coordinator.set_room(room_bytes);
                self.first_fence = *first_fence;
                (self.orphans_aborted_for, self.cuts) = Default::default();
                if shard.first_fence() < *first_fence {
                    let is_a_move = map.has_moved_with_its_decisions(shard.first_fence())
                        && (shard.first_fence() > 0 || map.restored_from().is_empty());
                    self.orders.push(match shard.first_fence() {
                        _ if is_a_move => coordinator.raise_fences_after_a_move(*first_fence),
                        0 => coordinator.inherit(*first_fence, commits.of_shard(number, COORDINATOR_SHARDS)),
                        _ => coordinator.raise_fences(*first_fence),
                    });
                }
                coordinator
            })
    }

    /// Its state, if it is in office, and has taken in whatever a restore has left it and acted on the latest loss.
    fn ready_state(&self, map: &Map) -> Option<&CoordinatorShard> {
        let shard = self.membership.office().map(|(_, replica)| &replica.state().0);
        shard.filter(|shard| shard.first_fence() == map.inheritance().first_fence)
    }

    fn send_commits(&self, number: u32, map: &Map, cx: &mut Context) {
        if let Some((index, commits)) = self.ready_state(map).map(|it| it.commits_for_a_cut(number)) {
            cx.ask_controller(ControllerRequest::Commits(number, index, commits));
        }
    }

    /// It forgets a deleted stream's groups only if it `may_forget`, since a backup may yet bring that back.
    fn coordinate(&mut self, now: Now, map: &Map, may_forget: bool) -> Instant {
        let Some((coordinator, replica)) = self.membership.office_mut() else { return Instant::NEVER };
        let count =
            |id, sealed_too| map.stream(id).map_or(0, |it| map.count_partitions(&it.name, sealed_too));
        let partitions_of = |id| {
            (!(may_forget && map.has_deleted(id)))
                .then(|| Partitions { open: count(id, false), all: count(id, true) })
        };
        let (shard, locate) = (&replica.state().0, |stream, slot| notices::locate(stream, slot, map));
        let due = coordinator.tend_transactions(now, shard, locate, &mut self.orders);
        let held_until = self.cuts.hold.until(now.instant);
        due.min(
            held_until
                .unwrap_or_else(|| coordinator.turn(now.instant, shard, partitions_of, &mut self.orders)),
        )
    }

    /// Returns whether it needs another turn at once, as after a proposal.
    fn carry_out_orders(&mut self, map: &Map, cx: &mut Context) -> bool {
        let mut is_due = false;
        for order in self.orders.drain(..) {
            match order {
                Order::Reply(call, mut answer) => {
                    self.holds.review(cx.now.instant, &mut answer, map);
                    cx.reply(call, answer.map(Response::Group))
                }
                Order::Rebalance(caller) => cx.answer(caller, NodeFrame::Rebalance),
                Order::Notify(call, to, notice) if notices::waits_for_the_map(&to, notice, map, cx) => {
                    if let Some((coordinator, replica)) = self.membership.office_mut() {
                        coordinator.on_receipt(cx.now.instant, call, Receipt::Failed, &replica.state().0);
                    }
                    is_due = true;
                }
                Order::Notify(call, to, notice) => {
                    // No entry has been applied since the order was given.
                    let office = self.membership.office();
                    notices::send(call, to, (notice, office.map(|(_, it)| it.state().0.notice_date())), cx)
                }
                Order::Propose(command) => {
                    self.membership.propose(command);
                    is_due = true;
                }
            }
        }
        is_due
    }
}

impl CoordinatorShards {
    /// Gives `request` to its shard's coordinator, or moves it one step closer.
    pub fn ask(
        &mut self,
        hops: u8,
        (call, by): (Call, Option<CredentialId>),
        mut request: GroupRequest,
        map: &Map,
        cx: &mut Context,
    ) {
        // The caller's map is behind. Its commit would be acknowledged, and then forgotten with the stream.
        if let GroupRequest::Kafka(_, _, action) = &request
            && let Action::Commit(_, _, offsets) = &**action
            && let Some((topic, _)) = offsets.iter().find(|(_, topic)| map.has_deleted(topic.stream))
        {
            return cx.reply(call, Err(Refusal::UnknownStream(topic.clone())));
        }
        let number = request.shard(COORDINATOR_SHARDS);
        let (log, shard) = (LogId::CoordinatorShard(number), &mut self.shards[number as usize]);
        if let Some(address) = cx.referral(shard.membership.wanted(), map) {
            cx.answer(call.caller, NodeFrame::Referral(address));
        }
        if let Some((coordinator, replica)) = shard.membership.office_mut() {
            if hops > 1 {
                cx.peers.post(call.caller.node, PeerMessage::Leader(log, cx.me));
            }
            if let GroupRequest::Transaction(request) = &mut request {
                (request.shard, request.at) = (number, cx.agreed_now().wall);
                if let transaction::Action::Init(_, init) = &mut request.action {
                    // Some producers take an epoch at each abort, which must not wait for the metadata group.
                    let needs_none = replica.state().0.transactions.has_a_next_epoch(&request.name);
                    let none = needs_none.then_some(transaction::Init::NO_SPARE_ID);
                    let Some(id) = none.or_else(|| self.producer_ids.take(cx)) else {
                        let wait = GroupResponse::Transaction(Ok(transaction::Answer::Wait));
                        return cx.reply(call, Ok(Response::Group(wait)));
                    };
                    init.spare_id = id;
                }
            }
            let (now, known) = (cx.now.instant, (&replica.state().0, &InMap(map)));
            match by {
                Some(by) => coordinator.on_request_by(now, (call, by), request, known, &mut shard.orders),
                None => coordinator.on_request(now, call, request, &mut shard.orders),
            }
            if coordinator.is_held_up(cx.now.instant) {
                cx.answer(call.caller, NodeFrame::Pending(call.id));
            }
            return;
        }
        let detour = || shard.membership.detour(cx).filter(|_| hops == 0);
        let next =
            shard.membership.route(cx).or_else(detour).filter(|next| *next != cx.me && hops < MAX_HOPS);
        if let Some(next) = next.filter(|next| cx.peers.has_room_to_relay(*next)) {
            return cx.peers.post(next, PeerMessage::GroupCall(hops + 1, call, Box::new(request), by));
        }
        marks::reached("call found no coordinator");
        if hops > 0 {
            cx.peers.post(call.caller.node, PeerMessage::NoCoordinator(number));
        }
        cx.reply(call, Err(Refusal::Unavailable("the group's coordinator is out of reach just now".into())));
    }

    /// `tried` could not get a call any further, perhaps because it is cut off.
    pub fn on_no_coordinator(&self, number: u32, tried: NodeId, cx: &mut Context) {
        if let Some(shard) = self.shards.get(number as usize) {
            let log = LogId::CoordinatorShard(number);
            cx.router.try_another(log, shard.membership.wanted(), tried, cx.peers.health());
        }
    }

    /// Gives each shard and its coordinator their turn, and says when one next has work. Other nodes' calls are on
    /// their way until `arrived_at`, and share an entry with this node's.
    pub fn turn(&mut self, arrived_at: Instant, map: &Map, cx: &mut Context) -> Instant {
        let (now, mut wake_at) = (cx.now.instant, Instant::NEVER);
        let has_gathered = std::mem::replace(&mut self.was_gathering, now < arrived_at) && now >= arrived_at;
        let may_forget = !cx.suspicion.spares_files(map, &cx.store);
        // The node's maintenance sees to it that there is a turn soon enough.
        if map.is_archiving() && now >= self.catalogue_at {
            self.catalogue_at = now + self.catalogue_every;
            (0..).zip(&self.shards).for_each(|(number, shard)| shard.send_commits(number, map, cx));
        }
        if map.knows_of_transactions(None) && self.shards.iter().any(|it| it.membership.office().is_some()) {
            self.producer_ids.keep_spares(cx);
        }
        for (number, shard) in (0..).zip(&mut self.shards) {
            if !cx.peers.causes().is_empty() || shard.first_fence < map.inheritance().first_fence {
                shard.membership.vacate_office();
            }
            shard.membership.steer(map, cx);
            wake_at = wake_at.min(shard.advance(cx));
            if shard.take_office((number, self.memory_bytes / PARTS_OF_THE_MEMORY), map, cx) {
                cx.effects.push_back(context::Effect::ReportSoon);
            }
            shard.answer_cuts(number, map, cx);
            shard.abort_orphans(now, number, map);
            if let Some((coordinator, _)) = shard.membership.office_mut()
                && has_gathered
            {
                coordinator.on_company(now);
            }
            wake_at = wake_at.min(if now < arrived_at {
                arrived_at
            } else {
                shard.coordinate(cx.agreed_now(), map, may_forget)
            });
            if shard.carry_out_orders(map, cx) {
                // Its entry leaves with the partitions' entries, and shares their followers' syncs.
                shard.advance(cx);
                wake_at = now;
            }
        }
        wake_at
    }
}
