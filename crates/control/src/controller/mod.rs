//! The controller: it answers administrators, and decides what to reshard, move and delete.
//!
//! It exists only on the metadata leader and is made anew at each election. Nothing that it decides
//! needs to be right for the log to be safe: the map checks every change, and each parent's own log
//! decides its seal.
//!
//! Reports feed the [`liveness`] of nodes, with its [`clock`] and its [`quarantine`] of slow ones, and the [`loads`]
//! of partitions. At every tick each policy looks at a [`Survey`] of those and says what it wants:
//!
//! | policy | wants |
//! |---|---|
//! | [`rolls`] | open partitions off bad nodes, at the [`repair_pace`], and capped in size and age |
//! | [`autoscale`] | as many partitions as the load asks for |
//! | [`balance`] | replicas and leaders spread evenly |
//! | [`copies`] | every sealed file at its full count and [`spread`] out, by the [`census`] |
//! | [`voters`] | live voters in the metadata group and the coordinator shards |
//! | [`trail`] | the audit trail on as many nodes as vote |
//! | [`archiving`] | sealed files in the object store, and in time only there |
//! | [`backlog`] | quiet partitions sealed, so that they reach that store too |
//! | [`ageing`] | elapsed time counted, so that no wall clock can hurry a deletion |
//! | [`retention`] | old history deleted |
//! | [`compaction`] | superseded records dropped from topics |
//! | [`access`] | revocations confirmed by every node |
//! | [`deletions`] | deleted streams' names freed |
//! | [`sizing`] | as many nodes as the load asks for |
//! | [`recovery`] | forced seals finished, and no offset used twice where disks have gone back in time |

mod access;
mod ageing;
mod agenda;
mod archiving;
mod autoscale;
mod backlog;
mod balance;
mod census;
mod clock;
mod compaction;
mod copies;
mod deletions;
mod edits;
mod exposure;
mod far_zones;
mod ignored_key_seqs;
mod key_room;
mod liveness;
mod loads;
mod placement;
mod quarantine;
mod questions;
mod recovery;
mod repair_pace;
mod requests;
mod retention;
mod rolls;
mod sizing;
mod soundness;
mod spread;
mod status;
mod stopping;
mod survey;
mod trail;
mod transactions;
mod voters;
mod weight;

use std::time::Duration;

use tidelog_protocol::wire::{Call, Refusal, Reshard, Response};
use tidelog_protocol::{Decision, Instant, Intent, IntentId, LogId, NodeId, Now, Random, TimeOfDay};

use crate::{Applied, Change, Map, Plan, Policy, Registration, Report};
use ageing::SteadyClock;
use agenda::Agenda;
use autoscale::Autoscaler;
use backlog::Backlog;
use balance::Balancer;
use census::Census;
use copies::Copier;
use liveness::Liveness;
use loads::Loads;
use placement::Placer;
pub use questions::answer_from_map;
use recovery::Recovery;
use requests::Requests;
use sizing::Sizer;
use survey::Survey;
use weight::Weight;

/// A tick looks at every open partition, so it is stretched by one usual tick for each so many.
const PARTITIONS_A_TICK: usize = 4096;
/// A longer one would pass for a pause of the controller.
const MOST_STRETCH: usize = 4;

/// Something for the controller's host to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// Append this to the metadata group's log.
    Propose(Change),
    /// Answer a client.
    Reply(Call, Result<Response, Refusal>),
    /// Ask the deciding parent for the intent's outcome. It aborts unless it has decided.
    DemandDecision(Intent),
    /// The same, though all the intent's nodes answer its roll call.
    GiveUp(Intent),
    /// Ask a leader to hand over.
    TransferLeader {
        /// The group.
        log: LogId,
        /// Who leads it.
        from: NodeId,
        /// Who should.
        to: NodeId,
    },
}

/// Decides what the cluster does next. Every method must be given the host's newest map.
#[derive(Debug)]
pub struct Controller {
    policy: Policy,
    random: Random,
    liveness: Liveness,
    loads: Loads,
    agenda: Agenda,
    requests: Requests,
    autoscaler: Autoscaler,
    backlog: Backlog,
    balancer: Balancer,
    repair_pace: repair_pace::RepairPace,
    census: Census,
    recovery: Recovery,
    copier: Copier,
    compactor: compaction::Compactor,
    awaited_tables: retention::AwaitedTables,
    sizer: Sizer,
    steady_clock: SteadyClock,
    /// Kept for a tick, so that a burst of requests pays for one.
    placer: Option<Placer>,
    /// Kept for a tick too, and the index of the map that it was found from.
    weight: Option<(u64, Weight)>,
    last_tick: Instant,
    /// The time from that to the next.
    tick: Duration,
    /// Since when its own node has been unable to use the object store.
    store_failing_since: Option<Instant>,
}

impl Controller {
    /// The controller for the leader `me`, which must have applied all earlier terms' entries.
    pub fn new(me: NodeId, policy: Policy, now: Now, random: Random) -> Self {
        Self {
            liveness: Liveness::new(me, now.instant, policy.clone()),
            agenda: Agenda::new(policy.clone()),
            loads: Loads::default(),
            requests: Requests::default(),
            autoscaler: Autoscaler::default(),
            backlog: Backlog::default(),
            balancer: Balancer::default(),
            repair_pace: Default::default(),
            census: Census::default(),
            recovery: Recovery::default(),
            copier: Copier::default(),
            compactor: Default::default(),
            awaited_tables: Default::default(),
            sizer: Sizer::default(),
            steady_clock: SteadyClock::default(),
            placer: None,
            weight: None,
            last_tick: now.instant,
            tick: policy.tick,
            store_failing_since: None,
            policy,
            random,
        }
    }

    /// Takes a node's report, and registers the node if it is new or has restarted.
    pub fn on_report(&mut self, now: Now, map: &Map, mut report: Report, orders: &mut Vec<Order>) {
        let Report { member, zone, kafka, versions, boot, map_index, .. } = &report;
        if !map.node(member.id).is_some_and(|node| node.boot == *boot && !node.superseded) {
            let claim = Registration {
                member: member.clone(),
                zone: zone.clone(),
                kafka: kafka.clone(),
                versions: *versions,
                boot: *boot,
                map_index: *map_index,
            };
            // One that is removed while it stops would otherwise join again with its last breath.
            let is_leaving = report.stopping && map.node(member.id).is_none();
            if map.is_news(&claim) && !is_leaving {
                self.liveness.on_claim(now.instant, map, &claim);
            }
            if map.is_news(&claim) && !is_leaving && !self.liveness.is_contested(now.instant, map, &claim) {
                self.agenda.propose(now.instant, Change::Register(claim), orders);
                self.liveness.record(now.instant, report);
            }
            return;
        }
        if !self.liveness.is_up(now.instant, map, member.id) || report.stopping {
            self.placer = None;
        }
        // A newcomer that was removed before it had heard from its group never catches up, and need not.
        let is_removed =
            |log| map.groups().any(|(it, voters)| it == log && !voters.contains(&report.member.id));
        report.recovering.retain(|log| !is_removed(*log));
        for partition in std::mem::take(&mut report.led) {
            self.agenda.on_led(partition.partition, report.member.id);
            self.loads.record(now.instant, map, report.member.id, partition);
        }
        self.liveness.record(now.instant, report);
    }

    /// Takes the committed decision of an intent's deciding parent. A seal's children must have opened.
    /// A new controller ignores a seal until it knows the time, and the parent repeats itself.
    pub fn on_outcome(
        &mut self,
        now: Now,
        map: &Map,
        intent: IntentId,
        decision: Decision,
        orders: &mut Vec<Order>,
    ) {
        let can_be_dated = self.liveness.clock.is_set() || decision == Decision::Aborted;
        if can_be_dated && map.intent(intent).is_some_and(|intent| !map.is_condemned(intent.coordinator)) {
            let at = self.liveness.clock.read(now).latest;
            self.agenda.propose(now.instant, Change::Publish { intent, decision, at }, orders);
        }
    }

    /// An operator has given up `node`, or the writes that it has lost. Nothing need wait to see if it recovers.
    pub fn give_up(&mut self, node: NodeId) {
        self.liveness.given_up.insert(node);
    }

    /// Takes each change as the host applies it.
    pub fn on_applied(
        &mut self,
        now: Now,
        map: &Map,
        change: &Change,
        applied: &Applied,
        orders: &mut Vec<Order>,
    ) {
        self.agenda.on_applied(now.instant, map, change, applied);
        self.loads.on_applied(now.instant, map, applied);
        self.liveness.on_applied(map, change);
        self.census.on_applied(applied);
        self.requests.answer(map, &applied.answered, orders);
        if matches!(change, Change::Asked(_, Ok(crate::Edit::DeleteStream(_)), _)) {
            self.weight = None;
        }
        if applied.begun.is_none() && !matches!(change, Change::Publish { .. }) {
            self.placer = None;
        }
    }

    /// Does whatever is due, and says when to come back.
    pub fn turn(&mut self, now: Now, map: &Map, orders: &mut Vec<Order>) -> Instant {
        self.steady_clock.follow(now.instant, map);
        let elapsed = now.instant - self.last_tick;
        if elapsed >= self.tick {
            (self.last_tick, self.tick) = (
                now.instant,
                self.policy.tick * (1 + map.count_open() / PARTITIONS_A_TICK).min(MOST_STRETCH) as u32,
            );
            self.placer = None;
            self.weight.take_if(|(index, _)| *index != map.index());
            self.liveness.tick(now.instant, map, elapsed);
            self.agenda.tick(now.instant, map, orders);
            self.publish_health(now.instant, map, orders);
            if self.liveness.is_warm(now.instant, map) {
                self.autoscaler.observe(now.instant, map, &mut self.loads, elapsed);
                self.reshard(now, map, orders);
                self.keep_house(now, map, elapsed, orders);
            }
        }
        self.serve_held(now, map, orders).min(self.last_tick + self.tick)
    }

    /// The time by which keys age, which is the steady time. A new controller may not know.
    pub fn time_of_day(&self, now: Now, map: &Map) -> Option<TimeOfDay> {
        self.steady_clock.read(now.instant, map)
    }

    /// What most nodes' clocks show, if they agree.
    pub fn agreed_time(&self, now: Now) -> Option<tidelog_protocol::Timestamp> {
        self.liveness.clock.agreed(now)
    }

    /// How many things keep the cluster from being healthy, by the reports that it has.
    pub fn count_problems(&self, now: Now, map: &Map) -> usize {
        let survey = Survey::new(now, map, &self.policy, &self.liveness, &self.loads, &self.agenda);
        status::problems(&survey, &self.census, &self.recovery).len()
    }

    /// The age of the oldest record that a restore would lack, if the cluster has an object store.
    pub fn oldest_unarchived_record(&self, now: Now, map: &Map) -> Option<Duration> {
        self.backlog.oldest(&Survey::new(now, map, &self.policy, &self.liveness, &self.loads, &self.agenda))
    }

    /// Whether the map may forget a partition's object, which is missing. Unless a holder can upload an archived one again, the
    /// one hope is that someone puts it back.
    pub fn may_forget_object(&self, now: Now, map: &Map, id: tidelog_protocol::PartitionId) -> bool {
        map.entry(id).is_some_and(|entry| {
            let has_file = |node: &NodeId| self.liveness.has_file(now.instant, map, *node, entry);
            !entry.is_archived || entry.partition.replicas.iter().any(has_file)
        })
    }

    /// Whether a voter cannot look in the store. It then wishes to let go only of what cannot wait for that,
    /// unless an operator has given that voter up, or the map is large.
    pub fn lacks_a_voter(&self, now: Now, map: &Map) -> bool {
        let survey = Survey::new(now, map, &self.policy, &self.liveness, &self.loads, &self.agenda);
        archiving::absent_voters(&survey).next().is_some()
    }

    /// What each node that is up has last reported of its bytes.
    pub fn byte_counts(
        &self,
        now: Now,
        map: &Map,
    ) -> Vec<(tidelog_protocol::Address, tidelog_protocol::wire::ByteCounts)> {
        let heard = map.nodes().filter_map(|node| self.liveness.latest(now.instant, map, node.member.id));
        heard.map(|it| (it.report.member.address.clone(), it.report.bytes)).collect()
    }

    /// Another node that says that it can use the object store. Voters come first, as their maps are the newest.
    pub fn other_user_of_the_store(&self, now: Now, map: &Map) -> Option<NodeId> {
        let nodes = map.voters().iter().copied().chain(map.nodes().map(|node| node.member.id));
        let report_of = |node| self.liveness.latest(now.instant, map, node).map(|heard| &heard.report);
        let mut others = nodes.filter(|node| *node != self.liveness.me);
        others.find(|node| report_of(*node).is_some_and(|report| report.store_error.is_none()))
    }

    fn publish_health(&mut self, now: Instant, map: &Map, orders: &mut Vec<Order>) {
        let (slow, silent) = (self.liveness.quarantine.slow(), self.liveness.silent(now, map));
        if slow != *map.slow() {
            self.agenda.propose(now, Change::Slow(slow), orders);
        }
        if silent != *map.silent() {
            self.agenda.propose(now, Change::Silent(silent), orders);
        }
    }

    /// Begins the reshards that the policies want, the most urgent first.
    fn reshard(&mut self, now: Now, map: &Map, orders: &mut Vec<Order>) {
        let Self { policy, liveness, loads, agenda, random, .. } = self;
        let survey = Survey::new(now, map, policy, liveness, loads, agenda);
        let placer = self.placer.insert(Placer::new(&survey, random));
        self.balancer.observe(now.instant, placer);
        // With an object store, old partitions leave the map by themselves.
        let weight = *weigh(&mut self.weight, &survey);
        let is_frugal = !map.is_archiving() && weight.is_overfull(&survey);
        orders.extend(rolls::misplaced_intents(&survey, placer).cloned().map(Order::GiveUp));
        let mut wishes = rolls::wishes(&survey, placer, &mut self.repair_pace, is_frugal);
        wishes.extend(
            self.autoscaler.wishes(&survey).into_iter().filter(|it| weight.allows(&survey, it.reshard)),
        );
        wishes.retain(|wish| !is_frugal || !matches!(wish.reshard, Reshard::Merge(..)));
        self.backlog.observe(&survey);
        if weight.has_room_for_quiet_rolls(&survey) {
            wishes.extend(self.backlog.wish(&survey, &wishes));
        }

        // A migration's rolls come first, and take turns, so that one which always fails cannot hold up the rest.
        wishes.sort_by_key(|wish| match wish.reshard {
            Reshard::Roll(id) if map.must_roll(id) => (false, agenda.end_of_rest(id)),
            _ => (true, None),
        });
        let to_migrate = wishes.iter().filter(|it| survey.migrates(it.reshard)).count();
        if to_migrate > survey.room_to_migrate() {
            // Writes wait for the rest.
            self.tick = policy.tick / 4;
        }
        let mut plans = placer.grant(&survey, wishes);
        // Evening out can wait for a quiet moment, and reshards do much of it in passing.
        if plans.is_empty() {
            plans = self.balancer.replicas(&survey, placer);
        }
        for (plan @ Plan { stream, reshard, .. }, reason) in &plans {
            let stream = map.stream(*stream).map(|stream| &stream.name);
            tracing::info!(stream, ?reshard, %reason, "decided to reshard");
            agenda.propose(now.instant, Change::Reshard(plan.clone()), orders);
        }
        let survey = Survey::new(now, map, policy, liveness, loads, agenda);
        for (partition, from, to) in balance::leaders(&survey, placer, plans.is_empty()) {
            tracing::info!(%partition, %from, %to, "moving a leader");
            agenda.transfer_leadership(now.instant, partition, to);
            orders.push(Order::TransferLeader { log: LogId::Partition(partition), from, to });
        }
    }

    fn keep_house(&mut self, now: Now, map: &Map, elapsed: Duration, orders: &mut Vec<Order>) {
        let mut survey = Survey::new(now, map, &self.policy, &self.liveness, &self.loads, &self.agenda);
        survey.is_map_large = weigh(&mut self.weight, &survey).is_large(&survey);
        if let Some(to) = archiving::successor(&survey, &mut self.store_failing_since) {
            tracing::warn!(%to, "handing over, since this node cannot use the object store");
            orders.push(Order::TransferLeader { log: LogId::Metadata, from: self.liveness.me, to });
        }
        let mut changes = voters::changes(&survey);
        changes.extend(trail::change(map));
        changes.extend(self.steady_clock.change(&survey));
        self.census.update(&survey);
        changes.extend(self.copier.changes(&survey, &mut self.census));
        changes.extend(deletions::changes(&survey));
        changes.extend(retention::measurements(&survey));
        changes.extend(self.recovery.begin_jumps(&survey));
        if self.liveness.clock.is_set() {
            let placer = self.placer.get_or_insert_with(|| Placer::new(&survey, &mut self.random));
            changes.extend(self.recovery.finish_seals(&survey, placer));
            changes.extend(retention::changes(&survey, &mut self.awaited_tables));
            changes.extend(archiving::changes(&survey));
            let steady_time = self.steady_clock.read(now.instant, map);
            changes.extend(steady_time.into_iter().flat_map(|it| self.compactor.changes(&survey, it.latest)));
        }
        let forgettable = self.liveness.forgettable(now.instant, map);
        changes.extend(forgettable.filter(|id| !deletions::waits_for(&survey, *id)).map(Change::Forget));
        let wanted_nodes = self.sizer.wanted(&survey, elapsed);
        changes.extend((wanted_nodes != map.wanted_nodes()).then_some(Change::WantedNodes(wanted_nodes)));
        for change in changes {
            self.agenda.propose(now.instant, change, orders);
        }
    }
}

fn weigh<'a>(known: &'a mut Option<(u64, Weight)>, survey: &Survey) -> &'a mut Weight {
    &mut known.get_or_insert_with(|| (survey.map.index(), Weight::of(survey))).1
}
