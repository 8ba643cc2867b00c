//! Time, expectations, and who plays which part.

use std::fmt::Display;
use std::ops::{Deref, DerefMut};
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use tidelog_client::machine::PoolOptions;
use tidelog_protocol::{LogId, NodeId, PartitionId};
use tidelog_sim::{Checked, Producer, Promise, SavedCluster, Violation, World, secs};

use super::scenario::{Exit, fail};
use super::traffic::Traffic;
use super::{STREAM, Scenario};

/// The time that P4 allows for getting over a fault.
pub(super) const PATIENCE: Duration = secs(5);
pub(super) const BOOTSTRAP_NODES: usize = 3;

/// A [`World`] whose faults can be used as they are, and whose failures end the script.
pub struct Stage {
    world: World,
    /// Who writes, unless the script names another.
    pub(super) producer: Producer,
    pub(super) traffic: Option<Traffic>,
    /// The nodes and other numbers that the script of its sample has picked out.
    pub cast: Vec<usize>,
}

impl Stage {
    pub(super) fn perform(scenario: &Scenario, seed: u64, script: &impl Fn(&mut Self)) {
        // A failure this early says nothing of the script, so it must not count as showing that a rule is needed.
        let (mut world, cast) =
            check(set_up(scenario, seed).map_err(|it| Violation { promise: Promise::Scenario, ..it }));
        let producer = world.add_gateway(&[STREAM], PoolOptions::default(), None)[0];
        let mut stage = Self { world, producer, traffic: None, cast };
        script(&mut stage);
        if scenario.loses_records {
            return;
        }
        let traffic = stage.traffic.take();
        check(stage.world.settle());
        traffic.iter().for_each(|traffic| check(traffic.review(&stage.world)));
    }

    /// Lets time pass.
    #[track_caller]
    pub fn wait(&mut self, duration: Duration) {
        self.comes_true(duration, |_| false);
    }

    /// Runs to the very turn in which `condition` comes true.
    #[track_caller]
    pub fn until(&mut self, what: impl Display, condition: impl Fn(&World) -> bool) {
        let came_true = self.comes_true(secs(60), condition);
        self.expect(Promise::Scenario, came_true, format_args!("it never happens that {what}"));
    }

    /// Runs until `condition` comes true, or for `limit`.
    #[track_caller]
    pub fn comes_true(&mut self, limit: Duration, condition: impl Fn(&World) -> bool) -> bool {
        let deadline = self.now() + limit;
        while !condition(&self.world) {
            if self.now() >= deadline {
                return false;
            }
            let next_at = self.traffic.as_mut().map_or(deadline, |traffic| traffic.act(&mut self.world));
            check(self.world.step(next_at.min(deadline)));
        }
        true
    }

    /// Runs until the cluster calls itself healthy.
    #[track_caller]
    pub fn until_healthy(&mut self) {
        let deadline = self.now() + secs(30);
        while let Some(problem) = check(self.world.problem()) {
            self.expect(Promise::Recovery, self.now() < deadline, problem);
            self.wait(Duration::from_millis(100));
        }
    }

    /// Demands that some node stops within five seconds, with these `words`. Nothing can be played after that.
    #[track_caller]
    pub fn a_node_stops_with(&mut self, words: &str) {
        let stop = panic::catch_unwind(AssertUnwindSafe(|| self.wait(PATIENCE))).err();
        let said = stop.map(|it| it.downcast::<String>().unwrap_or_else(|exit| panic::resume_unwind(exit)));
        let says_so = said.as_ref().is_some_and(|said| said.contains(words));
        self.expect(Promise::Agreement, says_so, format_args!("no node stops with `{words}`, but {said:?}"));
    }

    /// Unless `holds`, the system has broken `promise` in this way.
    #[track_caller]
    pub fn expect(&self, promise: Promise, holds: bool, otherwise: impl Display) {
        if !holds {
            fail(Violation { promise, detail: otherwise.to_string() });
        }
    }

    /// Unless the controller's choices suit the script, it starts again on the next seed.
    pub fn assume(&self, suits: bool) {
        self.cast_one(suits.then_some(0));
    }

    /// Assumes that two groups are led from different nodes, since what a node tells itself cannot be trapped.
    pub fn assume_apart(&mut self, one: impl Into<LogId>, other: impl Into<LogId>) {
        let is_apart = self.leader(one) != self.leader(other);
        self.assume(is_apart);
    }

    /// Some one of `candidates`. If there is none, the script starts again on the next seed.
    pub fn cast_one(&self, candidates: impl IntoIterator<Item = usize>) -> usize {
        candidates.into_iter().next().unwrap_or_else(|| panic::resume_unwind(Box::new(Exit::Miscast)))
    }

    /// Starts a node, unless it is running.
    #[track_caller]
    pub fn start(&mut self, node: usize) {
        check(self.world.start(node));
    }

    /// Starts a new node, which no client has been given as a seed.
    #[track_caller]
    pub fn join(&mut self) {
        check(self.world.add_node(BOOTSTRAP_NODES));
    }

    /// From now on the script plays on a cluster that is restored from this one, which goes on running.
    #[track_caller]
    pub fn restore_beside(&mut self, nodes: usize) {
        self.restore_beside_with(nodes, |_| {});
    }

    /// The same, on machines that `prepare` may give faults first.
    #[track_caller]
    pub fn restore_beside_with(&mut self, nodes: usize, prepare: impl FnOnce(&mut World)) {
        let old = std::mem::replace(&mut self.world, World::new(Default::default(), 0));
        (self.world, self.traffic) = (check(old.restore_beside_with(nodes, prepare)), None);
    }

    /// From now on the script plays on a copy of the cluster, from these backups. The real one goes on running.
    #[track_caller]
    pub fn start_backup_beside(&mut self, backups: &[tidelog_storage::MemoryDisk]) {
        self.start_backup_beside_as(backups, &vec![tidelog_sim::Restoration::Blocks; backups.len()]);
    }

    #[track_caller]
    pub fn start_backup_beside_as(
        &mut self,
        backups: &[tidelog_storage::MemoryDisk],
        how: &[tidelog_sim::Restoration],
    ) {
        let real = std::mem::replace(&mut self.world, World::new(Default::default(), 0));
        (self.world, self.traffic) = (check(real.start_backup_beside(backups, how)), None);
    }

    /// From now on the script plays on the real cluster again, and the copy is gone.
    pub fn return_to_the_original(&mut self) {
        self.world = std::mem::replace(self.world.old(), World::new(Default::default(), 0));
    }

    /// Demands a prefix of each van's records of the restored cluster, with all those in partitions that are `due`.
    #[track_caller]
    pub fn review_restore(&mut self, due: impl Fn(PartitionId) -> bool) {
        check(self.world.review_restore(due));
    }

    /// Demands what the end of a script would of the topic's clients, for one that is not read back.
    #[track_caller]
    pub fn settle_slots(&mut self) {
        check(self.world.settle_topic());
    }

    /// The node that leads a group, as soon as one does.
    #[track_caller]
    pub fn leader(&mut self, group: impl Into<LogId>) -> usize {
        let log = group.into();
        self.until(format_args!("{log:?} has a leader"), |world| world.leader_of(log).is_some());
        self.cast_one(self.leader_of(log))
    }

    /// The node that leads a group in place of `old`, as soon as one does.
    #[track_caller]
    pub fn successor(&mut self, group: impl Into<LogId>, old: usize) -> usize {
        let log = group.into();
        self.until(format_args!("{log:?} has a new leader"), |it| {
            it.leader_of(log).is_some_and(|new| new != old)
        });
        self.leader(log)
    }

    /// The members of a group, its leader first.
    #[track_caller]
    pub fn members<const N: usize>(&mut self, group: impl Into<LogId>) -> [usize; N] {
        let log = group.into();
        let leader = self.leader(log);
        let mut members: Vec<_> = self.replicas_of(log).map(|(node, _)| node).collect();
        members.sort_by_key(|member| *member != leader);
        self.expect(Promise::Scenario, members.len() == N, format_args!("{log:?} runs on {members:?}"));
        std::array::from_fn(|place| members[place])
    }

    /// A node with no replica of a group, so that all it has for the group crosses the network.
    pub fn outsider(&self, group: impl Into<LogId>) -> usize {
        let log = group.into();
        self.cast_one(self.nodes().filter(|node| self.replicas_of(log).all(|(member, _)| member != *node)))
    }

    /// The machines that these incarnations are on.
    pub fn nodes_of(&self, ids: &[NodeId]) -> Vec<usize> {
        ids.iter().filter_map(|id| self.node_of(*id)).collect()
    }
}

fn set_up(scenario: &Scenario, seed: u64) -> Checked<(World, Vec<usize>)> {
    if let Some(saved) = scenario.saved.as_ref().map(|name| SavedCluster::named(name, seed)) {
        let cast = saved.cast.iter().map(|it| *it as usize).collect();
        return Ok((World::from_saved(scenario.setup.clone(), saved, seed)?, cast));
    }
    scenario.values.use_on_this_thread();
    let mut world = World::new(scenario.setup.clone(), seed);
    world.bootstrap(scenario.nodes, scenario.bootstrap_nodes)?;
    match scenario.slots {
        Some(slots) => world.create_topic(STREAM, (slots, scenario.partitions), scenario.settings.clone())?,
        None => world.create_stream(STREAM, scenario.partitions, scenario.settings.clone())?,
    }
    // Every group elects a leader, and every node saves what it knows of its peers.
    world.run_for(secs(1))?;
    Ok((world, Vec::new()))
}

#[track_caller]
pub(super) fn check<T>(checked: Checked<T>) -> T {
    match checked {
        Ok(value) => value,
        Err(violation) => fail(violation),
    }
}

impl Deref for Stage {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}
