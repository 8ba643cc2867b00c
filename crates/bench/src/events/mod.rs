//! Plays a workload's events. Each occurrence is a task of its own, so they may overlap.

mod ambush;
mod fault;
mod health;
mod reshard;
mod targets;

use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use rand::Rng;
use tidelog_protocol::{FastSet, PartitionId, Random};
use tokio::task::{JoinSet, block_in_place};

use crate::clock::{MILLISECOND, Micros, SECOND, micros};
use crate::fleet::random_for;
use crate::link::{Cohort, Order, Role};
use crate::stage::Stage;
use crate::workload::{Action, Event, Target};
use health::HealthLog;

/// How long an event looks for a target, such as a leader in the middle of an election.
const PATIENCE: Micros = 15 * SECOND;
const NOTICE: Micros = 200 * MILLISECOND;
const RETRY: Micros = 50 * MILLISECOND;

/// What one occurrence of an event did.
#[derive(Clone, Debug)]
pub struct EventRecord {
    pub action: Action,
    pub target: Target,
    pub at: Micros,
    /// When it was undone or finished.
    pub until: Micros,
    pub nodes: Vec<String>,
    pub detail: Option<String>,
    /// Some open partition was left without a majority.
    pub took_majority: bool,
    /// From when the cluster was free to heal.
    pub healing_from: Option<Micros>,
    pub healthy_at: Option<Micros>,
}

/// What the events share.
struct Scheduler {
    stage: Arc<Stage>,
    state: Mutex<State>,
    /// Held from choosing victims to striking them, so that each fault sees those before it.
    aiming: tokio::sync::Mutex<()>,
    /// Events that wait, for health or for a reshard, take their turns in order.
    awaiting_health: tokio::sync::Mutex<()>,
    ambushing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    victims: Vec<Victim>,
    /// When a fault last began or ended.
    disturbed: Micros,
    /// Parents of the reshards that we have asked for and not seen the end of.
    resharding: FastSet<PartitionId>,
    health: HealthLog,
}

#[derive(Clone, Copy, PartialEq)]
struct Victim {
    node: usize,
    action: Action,
    /// It is to be undone before the end.
    passing: bool,
}

/// One occurrence of an event.
struct Occurrence {
    event: Event,
    number: usize,
    due: Micros,
    random: Random,
}

/// Returns once every event has happened and been undone, and the cluster has healed or time is up.
pub async fn play(stage: Arc<Stage>, deadline: Micros) -> Result<Vec<EventRecord>> {
    let (state, aiming, awaiting_health, ambushing) = Default::default();
    let scheduler = Arc::new(Scheduler { stage: stage.clone(), state, aiming, awaiting_health, ambushing });
    let occurrences = stage.workload.events.iter().flat_map(|event| event.times().map(move |at| (event, at)));
    let mut tasks = JoinSet::new();
    for (number, (event, at)) in
        occurrences.enumerate().filter(|(_, (_, at))| *at <= stage.workload.seconds())
    {
        let (due, random) = (stage.timetable().after(at), random_for(stage.workload.seed, "event", number));
        tasks.spawn(scheduler.clone().play(Occurrence { event: *event, number, due, random }));
    }
    if tasks.is_empty() {
        return Ok(Vec::new());
    }
    let played = async {
        let mut happenings: Vec<EventRecord> = tasks.join_all().await.into_iter().flatten().collect();
        happenings.sort_by_key(|happening| happening.at);
        if happenings.iter().any(|happening| happening.healing_from.is_some()) {
            scheduler.await_health(deadline).await;
        }
        happenings
    };
    let mut happenings = tokio::select! {
        happenings = played => happenings,
        never = scheduler.watch_health() => match never {},
    };
    scheduler.state().health.annotate(&mut happenings);
    Ok(happenings)
}

impl Scheduler {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the run")
    }

    async fn play(self: Arc<Self>, mut occurrence: Occurrence) -> Option<EventRecord> {
        let (Event { action, target, .. }, at) =
            (occurrence.event, self.stage.timetable().elapsed_s(occurrence.due));
        let happened = match action {
            Action::Split | Action::Merge => self.reshard(&mut occurrence).await,
            Action::AddNodes => self.add_nodes(&occurrence).await,
            Action::Silence | Action::RestartProducers => self.disturb_fleet(&mut occurrence).await,
            _ => self.fault(&mut occurrence).await,
        };
        happened
            .map_err(|error| self.stage.fail(format!("`{action}` of `{target}` at {at:.1} s: {error:#}")))
            .ok()
    }

    /// Waits until the occurrence may begin. What it gives keeps the next event that wants health waiting.
    async fn cue(&self, occurrence: &Occurrence) -> Result<Option<tokio::sync::MutexGuard<'_, ()>>> {
        self.stage.clock.sleep_until(occurrence.due).await;
        if !occurrence.event.wait_healthy {
            return Ok(None);
        }
        let turn = self.awaiting_health.lock().await;
        let healthy = self.await_health(self.stage.timetable().end()).await;
        healthy
            .then_some(Some(turn))
            .with_context(|| format!("the cluster never became healthy: {}", self.state().health.problem()))
    }

    /// Tries `find` until it gives something.
    async fn look_for<T, F: Future<Output = Result<T>>>(&self, mut find: impl FnMut() -> F) -> Result<T> {
        let deadline = self.stage.clock.now() + PATIENCE;
        loop {
            match find().await {
                Err(_) if self.stage.clock.now() < deadline => {
                    self.stage.clock.sleep_until(self.stage.clock.now() + RETRY).await
                }
                found => return found.context("it found no target"),
            }
        }
    }

    fn begin(&self, occurrence: &Occurrence) -> EventRecord {
        let (Event { action, target, .. }, at) = (occurrence.event, self.stage.clock.now());
        let (nodes, detail, took_majority, healing_from, healthy_at) = Default::default();
        EventRecord {
            action,
            target,
            at,
            until: at + SECOND,
            nodes,
            detail,
            took_majority,
            healing_from,
            healthy_at,
        }
    }

    fn announce(&self, EventRecord { action, target, nodes, detail, .. }: &EventRecord) {
        let whom =
            (action.is_fault() && !matches!(target, Target::Any | Target::Last)).then(|| target.to_string());
        let words: Vec<_> = whom.iter().chain(nodes).chain(detail).map(String::as_str).collect();
        self.stage.say(format_args!("    * {action}: {}", words.join(", ")));
    }

    /// When something that began `at` is to be undone.
    fn undoing(&self, occurrence: &Occurrence, at: Micros) -> Micros {
        occurrence
            .event
            .lasts
            .map_or(Micros::MAX, |lasts| at + micros(lasts))
            .min(self.stage.timetable().end())
    }

    async fn add_nodes(&self, occurrence: &Occurrence) -> Result<EventRecord> {
        let _turn = self.cue(occurrence).await?;
        let happening = self.begin(occurrence);
        let added = block_in_place(|| self.stage.nodes.add(occurrence.event.nodes.unwrap_or(0)))?;
        let nodes = self.stage.nodes.addresses()[added].to_vec();
        let happening = EventRecord { nodes, healing_from: Some(happening.at), ..happening };
        self.announce(&happening);
        Ok(happening)
    }

    async fn disturb_fleet(&self, occurrence: &mut Occurrence) -> Result<EventRecord> {
        // Workers are told of a silence ahead of time, so that not one record slips into it.
        let due = occurrence.due;
        occurrence.due -= if occurrence.event.action == Action::Silence { NOTICE } else { 0 };
        let _turn = self.cue(occurrence).await?;
        let mut happening = self.begin(occurrence);
        happening.at = happening.at.max(due);
        let cohort =
            Cohort { share: occurrence.event.share.unwrap_or(0.0), seed: occurrence.random.random() };
        let order = if happening.action == Action::Silence {
            happening.until = self.undoing(occurrence, happening.at);
            Order::Silence(cohort, happening.at..happening.until)
        } else {
            Order::Restart(cohort)
        };
        self.stage.workers.tell(Role::Producers, order).await?;
        happening.detail = Some(format!("{:.0}% of the producers", cohort.share * 100.0));
        self.announce(&happening);
        Ok(happening)
    }
}
