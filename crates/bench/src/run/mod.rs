//! The coordinator: sets the stage, plays the phases, and waits until every record is accounted for.

mod autoscaler;
mod history;
mod search;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tidelog_protocol::HashFunction;
use tokio::task::{JoinSet, block_in_place};

pub use search::find_max_rate;

use crate::check::Errors;
use crate::clock::{Micros, SECOND};
use crate::events;
use crate::link::{Order, Role};
use crate::measure::TICK;
use crate::nodes::store;
use crate::report::{self, Report};
use crate::stage::{self, Options, Stage};
use crate::workload::Workload;

/// How long there is after the last phase to answer and deliver everything.
const GRACE: Micros = 60 * SECOND;
const SET_UP_PATIENCE: Duration = Duration::from_secs(180);

/// Tasks that run beside the main story. The first to fail ends the run.
type Tasks = JoinSet<Result<()>>;

pub async fn run(workload: &Workload, options: &Options, rate_scale: f64) -> Result<Report> {
    let (stage, inboxes) = Stage::set(workload.scaled(rate_scale), options).await?;
    let (mut listeners, mut watchers) = (Tasks::new(), Tasks::new());
    for (worker, inbox) in inboxes.into_iter().enumerate() {
        listeners.spawn(stage::listen(stage.clone(), worker, inbox));
    }
    let played = async {
        prepare(&stage).await?;
        stage.start().await?;
        watchers.spawn(watch::lineage(stage.clone()));
        watchers.spawn(watch::accounts(stage.clone()));
        watchers.spawn(watch::footprints(stage.clone()));
        if let Some(autoscale) = stage.workload.cluster.autoscale {
            watchers.spawn(autoscaler::follow_the_gauge(stage.clone(), autoscale.max));
        }
        watchers.spawn(report::show_progress(stage.clone()));
        for (n, _) in stage.workload.readers.iter().enumerate().filter(|(_, spec)| !spec.start_early()) {
            watchers.spawn(watch::placing(stage.clone(), n));
        }
        unless_one_fails(&mut watchers, play(&stage, rate_scale)).await
    };
    let report = unless_one_fails(&mut listeners, played).await;
    listeners.shutdown().await;
    watchers.shutdown().await;
    stage.clear().await;
    report
        .with_context(|| stage.nodes.crashes().into_iter().next().unwrap_or("the run did not finish".into()))
}

async fn unless_one_fails<T>(tasks: &mut Tasks, story: impl Future<Output = Result<T>>) -> Result<T> {
    let mut story = std::pin::pin!(story);
    loop {
        tokio::select! {
            ending = &mut story => return ending,
            Some(task) = tasks.join_next() => task??,
        }
    }
}

/// Makes the stream and its history, and gets producers and readers into place.
async fn prepare(stage: &Arc<Stage>) -> Result<()> {
    let Stage { workload, admin, stream, workers, .. } = &**stage;
    // The history is built by hand, and autoscaling would fight that.
    let settings = stage.settings(workload.history.is_none());
    admin.create_stream(stream, workload.stream.partitions, HashFunction::Xxh3, settings).await?;
    stage.say(format_args!("connecting {} producers", workload.fleet.producers));
    let assigned = tokio::time::timeout(SET_UP_PATIENCE, workers.assign(stage.share()?));
    assigned.await.context("the producers could not connect")??;
    if let Some(history) = workload.history {
        history::build(stage, history).await?;
        admin.configure_stream(stream, stage.settings(true)).await?;
    }
    workers.tell(Role::Readers, Order::PlaceReaders).await?;
    for (n, spec) in workload.readers.iter().enumerate().filter(|(_, spec)| spec.start_early()) {
        stage.say(format_args!("placing {} readers for {}", spec.members, spec.name));
        let placed = tokio::time::timeout(SET_UP_PATIENCE, watch::placing(stage.clone(), n));
        placed.await.with_context(|| format!("not all of `{}` could begin to read", spec.name))??;
    }
    Ok(())
}

async fn play(stage: &Arc<Stage>, rate_scale: f64) -> Result<Report> {
    let end = stage.timetable().end();
    let delivered = async {
        stage.clock.sleep_until(end).await;
        stage.workers.ask(Role::Producers, Order::Settle(end + GRACE)).await?;
        await_deliveries(stage, end + GRACE).await
    };
    let (happenings, errors) = tokio::try_join!(events::play(stage.clone(), end + GRACE), delivered)?;

    let lineage = stage.admin.describe(&stage.stream, true).await.context("cannot get the final lineage")?;
    stage.learn(&lineage);
    let (seals, _) = stage.tally().reshards.announce(Micros::MAX);
    stage.workers.tell(Role::Readers, Order::Seals(seals, Micros::MAX)).await?;
    // Anything that turns up after all was delivered is a duplicate or a phantom, so look once more.
    stage.clock.sleep_until(stage.clock.now() + TICK).await;
    let errors = Errors { undelivered: errors.undelivered, ..await_deliveries(stage, end + GRACE).await? };
    let objects = match &stage.nodes.store {
        Some(url) => store::object_bytes(url).await.context("cannot list the object store")?,
        None => Default::default(),
    };
    Ok(block_in_place(|| Report::new(stage, rate_scale, errors, &lineage, &objects, &happenings)))
}

async fn await_deliveries(stage: &Stage, deadline: Micros) -> Result<Errors> {
    let specs = stage.workload.readers.iter().enumerate();
    let owed: Vec<u64> = specs.map(|(n, spec)| stage.evidence().owed(n) * u64::from(spec.copies())).collect();
    let mut audited = None;
    while stage.clock.now() < deadline {
        let counts: Vec<_> = stage.tally().readers.iter().map(|it| (it.records, it.expulsions)).collect();
        // Repeats count too, so enough is only a hint that it is worth looking.
        let is_enough = counts.iter().zip(&owed).all(|((had, _), owed)| had >= owed);
        if is_enough && audited.as_ref() != Some(&counts) {
            let errors = audit(stage).await?;
            // A member that has yet to hear that it was expelled has not said what it left uncommitted.
            if errors.undelivered + errors.lost + errors.duplicated == 0 {
                return Ok(errors);
            }
            audited = Some(counts);
        }
        stage.clock.sleep_until(stage.clock.now() + TICK).await;
    }
    // In a cluster that has stalled it may never hear.
    stage.workers.tell(Role::Readers, Order::WriteOff).await?;
    audit(stage).await
}

async fn audit(stage: &Stage) -> Result<Errors> {
    stage.workers.ask(Role::Readers, Order::HandIn).await?;
    Ok(block_in_place(|| stage.evidence().verdict(&stage.workload)))
}
