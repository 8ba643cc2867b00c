//! Starting a reshard, and stopping the clock at each of its steps.

use tidelog_control::Standing;
use tidelog_node::Phase;
use tidelog_protocol::wire::{self, AdminChange};
use tidelog_protocol::{Intent, PartitionId};
use tidelog_sim::{Promise, World, ms};

use super::stage::PATIENCE;
use super::{STREAM, Stage};

/// A reshard that the controller has begun.
pub struct Reshard(pub Intent);

/// The moments of a reshard, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
pub enum Step {
    /// The controller has the intent in its map, and nobody else has heard.
    Planned,
    /// The first child has a leader.
    Reserved,
    /// That leader has proposed a piece of the key table. It takes a table too large to travel with `Open`.
    Inheriting,
    /// The participant's leader has proposed `Freeze`.
    Freezing,
    /// It has applied it.
    Frozen,
    /// The coordinator's leader has proposed its decision.
    Sealing,
    /// It has applied `Seal`.
    Sealed,
    /// The first child's leader has proposed `Open`.
    Opening,
    /// Every child takes writes.
    Opened,
    /// The controller has the outcome in its map.
    Published,
    /// One of the coordinator's replicas has begun to turn into a file.
    Finalizing,
}

impl Step {
    pub const ALL: [Self; 11] = [
        Self::Planned,
        Self::Reserved,
        Self::Inheriting,
        Self::Freezing,
        Self::Frozen,
        Self::Sealing,
        Self::Sealed,
        Self::Opening,
        Self::Opened,
        Self::Published,
        Self::Finalizing,
    ];
}

impl Reshard {
    /// Its only child, or the left one.
    pub fn child(&self) -> PartitionId {
        self.0.children[0].id
    }

    pub fn has_reached(&self, step: Step, world: &World) -> bool {
        let (Intent { id, coordinator, participant, children, .. }, child) = (&self.0, self.child());
        let is_in = |partition: PartitionId, test: fn(&Phase) -> bool| {
            world.replicas_of(partition.into()).any(|(_, replica)| replica.phase.as_ref().is_some_and(test))
        };
        let proposes =
            |partition| world.nodes().filter_map(|it| world.node(it)).any(|it| it.is_in_mid_step(partition));
        let is_sealed = || is_in(*coordinator, |phase| matches!(phase, Phase::Sealed(..)));
        match step {
            Step::Planned => true,
            Step::Reserved => world.leader_of(child.into()).is_some(),
            Step::Inheriting => proposes(child) && !is_sealed(),
            Step::Freezing => participant.is_some_and(proposes),
            Step::Frozen => {
                participant.is_some_and(|it| is_in(it, |phase| matches!(phase, Phase::Frozen(..))))
            }
            Step::Sealing => proposes(*coordinator),
            Step::Sealed => is_sealed(),
            Step::Opening => proposes(child) && is_sealed(),
            Step::Opened => children.iter().all(|child| is_in(child.id, |phase| *phase == Phase::Open)),
            Step::Published => world.map().has_ended(*id),
            Step::Finalizing => match world.map().standing(*coordinator) {
                Standing::Sealed(it) => world.replicas_of((*coordinator).into()).count() < it.replicas.len(),
                _ => false,
            },
        }
    }
}

impl Stage {
    /// Asks for a split, and runs until it is [planned](Step::Planned).
    #[track_caller]
    pub fn split(&mut self, parent: PartitionId) -> Reshard {
        self.begin(parent, wire::Reshard::Split(parent, None))
    }

    /// The same for a merge.
    #[track_caller]
    pub fn merge(&mut self, left: PartitionId, right: PartitionId) -> Reshard {
        self.begin(left, wire::Reshard::Merge(left, right))
    }

    /// The same for a roll.
    #[track_caller]
    pub fn roll(&mut self, parent: PartitionId) -> Reshard {
        self.begin(parent, wire::Reshard::Roll(parent))
    }

    /// Rolls a partition from beginning to end, and returns its child.
    #[track_caller]
    pub fn rolled(&mut self, parent: PartitionId) -> PartitionId {
        let roll = self.roll(parent);
        self.succeeds(&roll);
        roll.child()
    }

    #[track_caller]
    fn begin(&mut self, coordinator: PartitionId, reshard: wire::Reshard) -> Reshard {
        let has_it = |stream| self.map().open_partitions(stream).any(|it| it.id == coordinator);
        let stream =
            self.map().streams().find(|it| has_it(it.id)).map_or(STREAM.into(), |it| it.name.clone());
        self.change(AdminChange::Reshard(stream, reshard));
        self.until(format_args!("{reshard:?} is planned"), |world| {
            world.map().intent_of(coordinator).is_some()
        });
        Reshard(self.map().intent_of(coordinator).expect("it has just been planned").clone())
    }

    /// Runs to the very turn in which `reshard` reaches `step`.
    #[track_caller]
    pub fn reach(&mut self, reshard: &Reshard, step: Step) {
        self.until(format_args!("the reshard reaches {step:?}"), |world| reshard.has_reached(step, world));
    }

    /// Demands an outcome within five seconds, and says whether the children opened.
    #[track_caller]
    pub fn ends(&mut self, reshard: &Reshard) -> bool {
        let has_ended = self.comes_true(PATIENCE, |world| reshard.has_reached(Step::Published, world));
        self.expect(Promise::Majority, has_ended, "the reshard has no outcome within 5 s");
        self.map().standing(reshard.child()) != Standing::Gone
    }

    /// Demands that the children open.
    #[track_caller]
    pub fn succeeds(&mut self, reshard: &Reshard) {
        let has_opened = self.ends(reshard);
        self.expect(Promise::Scenario, has_opened, "the reshard was rolled back");
    }

    /// Demands that the parents go on.
    #[track_caller]
    pub fn rolls_back(&mut self, reshard: &Reshard) {
        let has_opened = self.ends(reshard);
        self.expect(Promise::Scenario, !has_opened, "the reshard went through");
    }

    /// Runs until no node has a replica of `partition` any more, but only its file.
    #[track_caller]
    pub fn finalized(&mut self, partition: PartitionId) {
        self.until(format_args!("p{partition} finalizes"), |it| {
            it.replicas_of(partition.into()).count() == 0
        });
        // The last one still answers from memory while its file is being written.
        self.wait(ms(100));
    }
}
