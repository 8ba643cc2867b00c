//! What the controller has set going and not yet seen end: proposals, intents and rests.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::time::Duration;

use tidelog_protocol::{Instant, IntentId, NodeId, PartitionId, marks};

use super::Order;
use crate::{Applied, Change, Edit, Map, Plan, Policy, Standing};

/// A proposal that has not been applied after this long may be made again. The map judges each as it applies it.
const PROPOSAL_PATIENCE: Duration = Duration::from_secs(2);
/// Rollbacks in a row double a partition's rest at most this often.
const MAX_DOUBLINGS: u32 = 3;
/// After each leadership transfer in a row that fails, the wait for the next is this many times as long.
const LEADER_TRANSFER_BACKOFF: u32 = 4;
const MAX_LEADER_TRANSFER_BACKOFFS: u32 = 3;
/// A migration may have this many times the usual number of intents. Its writes wait already, so it has none to disturb.
const MIGRATION_HASTE: usize = 4;

#[derive(Debug)]
pub(super) struct Agenda {
    policy: Policy,
    /// Changes on their way through the log, oldest first.
    proposals: VecDeque<(Instant, Change)>,
    watches: BTreeMap<IntentId, Watch>,
    rests: BTreeMap<PartitionId, Rest>,
    /// How many of a migration's rolls may be under way. Too many starve each other, and are all rolled back.
    /// So each rollback halves it, down to one, and each success adds one.
    migration_window: usize,
}

#[derive(Debug)]
struct Watch {
    since: Instant,
    demand_at: Instant,
    is_manual: bool,
}

#[derive(Debug, Default)]
struct Rest {
    until: Instant,
    rollbacks: u32,
    /// Whom its leadership was last to be handed to.
    successor: Option<NodeId>,
    /// The leadership transfers in a row that have not been seen to work, and when the last was ordered.
    failed_leader_transfers: u32,
    handed_over_at: Instant,
}

impl Agenda {
    pub fn new(policy: Policy) -> Self {
        let (proposals, watches, rests) = Default::default();
        Self { migration_window: MIGRATION_HASTE * policy.max_intents, policy, proposals, watches, rests }
    }

    /// Proposes `change`, unless one to the same effect is on its way.
    pub fn propose(&mut self, now: Instant, change: Change, orders: &mut Vec<Order>) {
        if !self.proposals().any(|proposed| has_same_subject(proposed, &change)) {
            self.proposals.push_back((now, change.clone()));
            orders.push(Order::Propose(change));
        }
    }

    pub fn proposals(&self) -> impl Iterator<Item = &Change> {
        self.proposals.iter().map(|(_, change)| change)
    }

    /// The reshards that have been proposed, and are not intents yet.
    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.proposals().filter_map(|change| match change {
            Change::Reshard(plan) | Change::Asked(_, Ok(Edit::Reshard(plan)), _) => Some(plan),
            _ => None,
        })
    }

    /// Whether a change that is on its way would give `node` a replica, a file or a vote.
    pub fn is_giving_to(&self, node: NodeId) -> bool {
        let names = |groups: &[Vec<NodeId>]| groups.iter().any(|group| group.contains(&node));
        self.proposals().any(|change| match change {
            Change::Reshard(plan) | Change::Asked(_, Ok(Edit::Reshard(plan)), _) => names(&plan.replicas),
            Change::Asked(_, Ok(Edit::CreateStream(new)), _) => names(&new.replicas),
            Change::ForcedSeal(seal)
            | Change::ForcedSealWithTerms(seal, _)
            | Change::ForcedSealOfAMove(seal, _)
            | Change::ForcedSealWithGaps(seal, ..) => names(&seal.replicas),
            Change::SetVoters(_, nodes) | Change::Asked(_, Ok(Edit::GiveUpHistory(_, nodes)), _) => {
                nodes.contains(&node)
            }
            Change::MoveFiles { add, .. } => add.iter().any(|(_, holder)| *holder == node),
            _ => false,
        })
    }

    /// Keeps the policies off a partition for a while.
    pub fn rest(&mut self, now: Instant, partition: PartitionId) {
        let rest = self.rests.entry(partition).or_default();
        rest.successor = None;
        rest.until = now + self.policy.rest * (1 << rest.rollbacks.saturating_sub(1));
    }

    pub fn is_resting(&self, now: Instant, partition: PartitionId) -> bool {
        self.rests.get(&partition).is_some_and(|rest| now < rest.until)
    }

    /// When its last rest ends, or ended.
    pub fn end_of_rest(&self, partition: PartitionId) -> Option<Instant> {
        self.rests.get(&partition).map(|rest| rest.until)
    }

    pub fn migration_window(&self) -> usize {
        self.migration_window
    }

    /// A partition's leadership is being handed over.
    pub fn transfer_leadership(&mut self, now: Instant, partition: PartitionId, to: NodeId) {
        self.rest(now, partition);
        let rest = self.rests.entry(partition).or_default();
        (rest.successor, rest.handed_over_at) = (Some(to), now);
        rest.failed_leader_transfers = MAX_LEADER_TRANSFER_BACKOFFS.min(rest.failed_leader_transfers + 1);
    }

    /// `leader` has reported that it leads the partition.
    pub fn on_led(&mut self, partition: PartitionId, leader: NodeId) {
        if let Some(rest) = self.rests.get_mut(&partition).filter(|rest| rest.successor == Some(leader)) {
            rest.failed_leader_transfers = 0;
        }
    }

    /// Whether a leadership transfer has lately held the partition's writes up for nothing. The next would do so too.
    pub fn has_failed_leader_transfer(&self, now: Instant, partition: PartitionId) -> bool {
        let backoff =
            |rest: &Rest| self.policy.rest * LEADER_TRANSFER_BACKOFF.pow(rest.failed_leader_transfers);
        self.rests.get(&partition).is_some_and(|rest| now - rest.handed_over_at < backoff(rest))
    }

    /// Who is taking the partition over. Reports would say so only after the next few ticks, each of which
    /// would move yet more away from the same node.
    pub fn successor(&self, now: Instant, partition: PartitionId) -> Option<NodeId> {
        self.rests.get(&partition).filter(|rest| now < rest.until)?.successor
    }

    pub fn on_applied(&mut self, now: Instant, map: &Map, change: &Change, applied: &Applied) {
        if let Some(place) = self.proposals.iter().position(|(_, it)| has_same_subject(it, change)) {
            self.proposals.remove(place);
        }
        if let Some(intent) = applied.begun.and_then(|id| map.intent(id)) {
            let demand_at = now + self.policy.demand_after;
            self.watches.insert(
                intent.id,
                Watch { since: now, demand_at, is_manual: matches!(change, Change::Asked(..)) },
            );
        }
        for intent in &applied.ended {
            let is_manual = self.watches.remove(&intent.id).is_some_and(|watch| watch.is_manual);
            let is_rolled_back = matches!(map.standing(intent.coordinator), Standing::Open(_));
            if map.must_roll(intent.coordinator) {
                let window =
                    if is_rolled_back { self.migration_window / 2 } else { self.migration_window + 1 };
                self.migration_window = window.min(MIGRATION_HASTE * self.policy.max_intents).max(1);
            }
            if is_rolled_back {
                tracing::info!(intent = %intent.id, partition = %intent.coordinator, "a reshard was rolled back");
                for parent in intent.parents() {
                    let rest = self.rests.entry(parent).or_default();
                    rest.rollbacks = MAX_DOUBLINGS.min(rest.rollbacks + 1);
                    self.rest(now, parent);
                }
            } else if is_manual {
                intent.children.iter().for_each(|child| self.rest(now, child.id));
            }
        }
    }

    /// Whether an intent has taken far longer than a healthy one does.
    pub fn has_lingered(&self, now: Instant, intent: IntentId) -> bool {
        self.watches.get(&intent).is_some_and(|watch| now - watch.since >= self.policy.slow_after)
    }

    /// Demands an outcome for each intent that lingers: its children's nodes may be dead, or the
    /// outcome may have gone to an earlier controller.
    pub fn tick(&mut self, now: Instant, map: &Map, orders: &mut Vec<Order>) {
        self.proposals.retain(|(at, _)| now - *at < PROPOSAL_PATIENCE);
        self.rests.retain(|id, _| matches!(map.standing(*id), Standing::Open(_)));
        for intent in map.intents() {
            let inherited =
                Watch { since: now, demand_at: now + self.policy.demand_after / 3, is_manual: false };
            let watch = self.watches.entry(intent.id).or_insert(inherited);
            if now >= watch.demand_at {
                marks::reached("controller demanded a decision");
                watch.demand_at = now + self.policy.demand_after / 3;
                orders.push(Order::DemandDecision(intent.clone()));
            }
        }
    }
}

fn has_same_subject(one: &Change, other: &Change) -> bool {
    match (one, other) {
        (Change::Register(one), Change::Register(other)) => one.boot == other.boot,
        (Change::Asked(one, ..), Change::Asked(other, ..)) => one == other,
        (Change::Publish { intent: one, .. }, Change::Publish { intent: other, .. }) => one == other,
        (Change::Expire { stream: one, .. }, Change::Expire { stream: other, .. })
        | (Change::ExpireUnder { stream: one, .. }, Change::ExpireUnder { stream: other, .. }) => {
            one == other
        }
        (Change::ExpireAsJudged(one), Change::ExpireAsJudged(other)) => one.stream == other.stream,
        (Change::SettingsHeard { stream: one, .. }, Change::SettingsHeard { stream: other, .. }) => {
            one == other
        }
        (Change::SetVoters(one, _), Change::SetVoters(other, _)) => one == other,
        (
            Change::ForcedSeal(one)
            | Change::ForcedSealWithTerms(one, _)
            | Change::ForcedSealOfAMove(one, _)
            | Change::ForcedSealWithGaps(one, ..),
            Change::ForcedSeal(other)
            | Change::ForcedSealWithTerms(other, _)
            | Change::ForcedSealOfAMove(other, _)
            | Change::ForcedSealWithGaps(other, ..),
        ) => one.partition == other.partition,
        (Change::Archive(one), Change::Archive(other)) => discriminant(one) == discriminant(other),
        (Change::Elapsed(_), Change::Elapsed(_)) | (Change::Measured(_), Change::Measured(_)) => true,
        _ => one == other,
    }
}
