//! A new node's share of a restore from a [cut](crate::cut): making objects of the shipped logs.
//!
//! It publishes them as a [salvage](super::salvage) would, in which every entry is known to be committed, and decides nothing.
//! The claim then finds them. So a replay may fail, be repeated or be abandoned at any point.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelog_control::{Attempt, Folder, Map, Salvaged};
use tidelog_protocol::wire::{CutProgress, CutShare, Nonce, StorePlan};
use tidelog_protocol::{Digest, NodeId, PartitionId};
use tidelog_storage::{Entry, Export};

use super::cuts;
use super::salvage::{self, List, Replayed};
use crate::bucket::retried;
use crate::job::Jobs;
use crate::shipping::{digest_with, read_log};
use crate::{Bucket, Catalogue, Error, Options, Piece, TailId, claim};

/// Each takes a core. Their logs are in memory, so fewer run if those are large.
const MAX_RUNNING: usize = 8;
/// Each try of a log is under an attempt of its own, since the last one's upload may yet land.
const TRIES: u64 = 6;

/// Gives what a restore keeps of these entries of a cut's log, and the object for that with chunks of this size.
pub type ReplayLog =
    fn((&Catalogue, &Map), (PartitionId, Vec<Entry>), usize) -> Option<(Salvaged, Option<Export>)>;

pub(crate) struct Replay {
    pub nonce: Nonce,
    url: String,
    options: Options,
    replay_log: ReplayLog,
    plan: Option<Arc<Plan>>,
    /// Each with how often it has been tried. The last is the next.
    waiting: Vec<(PartitionId, u64)>,
    running: BTreeMap<PartitionId, u64>,
    done: BTreeMap<PartitionId, Made>,
    result: Option<Result<(), Error>>,
}

pub(crate) struct Plan {
    number: u64,
    cut: Catalogue,
    map: Map,
    attempt: Attempt,
    pieces: BTreeMap<PartitionId, Vec<(TailId, Piece)>>,
}

pub(crate) struct Made {
    log: Option<Salvaged>,
    /// No piece was missing or damaged.
    is_complete: bool,
}

pub(crate) enum Step {
    /// Without a plan there is nothing to do, and the claim will say why if that is wrong.
    Planned(Result<Option<Box<Plan>>, Error>),
    Made(PartitionId, Result<Made, Error>),
    Published(Result<(), Error>),
}

impl Replay {
    /// `draw` is any number drawn at random.
    pub fn begin(
        (wish, share): (StorePlan, CutShare),
        (draw, options, replay_log): (u64, Options, ReplayLog),
        jobs: &mut Jobs<Step>,
    ) -> Self {
        let url = wish.url.clone();
        let work =
            async move |it: Arc<dyn Bucket>| Step::Planned(plan(&*it, (&wish, share), draw, &options).await);
        jobs.spawn_blocking(work).aim_at(&url);
        let (plan, waiting, running, done, result) = Default::default();
        Self { nonce: share.nonce, url, options, replay_log, plan, waiting, running, done, result }
    }

    pub fn progress(&self) -> Result<CutProgress, Error> {
        let catalogue = self.plan.as_ref().map(|plan| plan.number);
        self.result.clone().transpose().map(|result| CutProgress { catalogue, is_over: result.is_some() })
    }

    pub fn finish(&mut self, step: Step, jobs: &mut Jobs<Step>) {
        match step {
            _ if self.result.is_some() => return,
            Step::Planned(Ok(Some(plan))) => {
                self.waiting = plan.pieces.keys().map(|id| (*id, 0)).collect();
                // The largest go first, so that none is left to run alone at the end.
                self.waiting.sort_by_key(|(id, _)| plan.cut.manifest.bytes_of(*id));
                self.plan = Some(plan.into());
            }
            Step::Planned(nothing) => self.result = Some(nothing.map(drop)),
            Step::Published(result) => self.result = Some(result),
            Step::Made(id, made) => match (made, self.running.remove(&id).map_or(TRIES, |tries| tries + 1)) {
                (Ok(made), _) => _ = self.done.insert(id, made),
                (Err(error), TRIES) => self.result = Some(Err(error)),
                (Err(_), tries) => self.waiting.push((id, tries)),
            },
        }
        if let Some(plan) = self.plan.clone().filter(|_| self.result.is_none()) {
            self.go_on(plan, jobs);
        }
    }

    fn go_on(&mut self, plan: Arc<Plan>, jobs: &mut Jobs<Step>) {
        let bytes_of = |id: &PartitionId| plan.cut.manifest.bytes_of(*id);
        while let Some((id, tries)) = self.waiting.pop_if(|(id, _)| {
            let bytes = self.running.keys().chain([&*id]).map(bytes_of).sum::<u64>();
            self.running.is_empty()
                || self.running.len() < MAX_RUNNING && bytes <= self.options.cache_bytes as u64
        }) {
            self.running.insert(id, tries);
            let (plan, how) = (plan.clone(), (self.replay_log, self.options.chunk_bytes));
            let work =
                async move |it: Arc<dyn Bucket>| Step::Made(id, make(&*it, &plan, (id, tries), how).await);
            jobs.spawn_blocking(work).aim_at(&self.url);
        }
        if self.running.is_empty() {
            let done = std::mem::take(&mut self.done);
            let work = async move |it: Arc<dyn Bucket>| Step::Published(publish(&*it, &plan, done).await);
            jobs.spawn_blocking(work).aim_at(&self.url);
        }
    }
}

async fn plan(
    bucket: &dyn Bucket,
    (wish, share): (&StorePlan, CutShare),
    draw: u64,
    options: &Options,
) -> Result<Option<Box<Plan>>, Error> {
    let Some(newest) = retried(|| Catalogue::newest(bucket)).await? else { return Ok(None) };
    if newest.1.cluster == wish.bootstrap.cluster || !claim::may_restore(wish, &newest.1.map()?, options) {
        return Ok(None);
    }
    let (number, cut) = match share.catalogue {
        None => cuts::choose(bucket, newest).await?,
        Some(number) if number == newest.0 => newest,
        Some(number) => match retried(|| Catalogue::read(bucket, number)).await {
            // The old cluster is still running, and has swept it.
            Err(Error::Missing(_)) => newest,
            read => (number, read?),
        },
    };
    let is_ours = |id: PartitionId| id.0 % u64::from(share.of.max(1)) == u64::from(share.index);
    let (map, pieces) = (cut.map()?, cut.manifest.pieces(bucket, is_ours).await?);
    Ok(Some(Box::new(Plan { number, attempt: salvage::attempt(&map, draw), cut, map, pieces })))
}

async fn make(
    bucket: &dyn Bucket,
    plan: &Plan,
    (id, tries): (PartitionId, u64),
    (replay_log, chunk_bytes): (ReplayLog, usize),
) -> Result<Made, Error> {
    let (mut entries, end) = (read_log(bucket, &plan.pieces[&id]).await?, plan.cut.manifest.end(id));
    let mut is_complete = end.is_some_and(|end| end.position.index == entries.len() as u64);
    if is_complete && end.is_some_and(|end| end.digest != digest_with(Digest::default(), &entries)) {
        tracing::warn!(%id, "a cut's pieces have other records than it says");
        (entries, is_complete) = (Vec::new(), false);
    }
    let Some((mut log, export)) = replay_log((&plan.cut, &plan.map), (id, entries), chunk_bytes) else {
        return Ok(Made { log: None, is_complete: false });
    };
    if let Some(export) = export {
        let name = (id, Attempt(plan.attempt.0 + tries));
        log.object = salvage::upload(bucket, name, log.remains.ending, export).await?;
        is_complete &= log.object.is_some();
    }
    Ok(Made { log: Some(log), is_complete })
}

async fn publish(bucket: &dyn Bucket, plan: &Plan, done: BTreeMap<PartitionId, Made>) -> Result<(), Error> {
    if done.is_empty() {
        return Ok(());
    }
    let complete = done.iter().filter(|(_, made)| made.is_complete).map(|(id, _)| *id).collect();
    let logs = done.into_iter().filter_map(|(id, made)| Some((id, made.log?))).collect();
    let list = List {
        map: plan.map.clone(),
        // No member has this id, so it is part of no majority.
        folder: Folder {
            node: NodeId(0),
            boots: Vec::new(),
            is_intact: false,
            logs,
            replacements: Default::default(),
        },
        proposed: None,
        untold: Default::default(),
        cut: Some(Replayed { catalogue: plan.number, heading: plan.cut.heading(), complete }),
    };
    retried(|| salvage::publish(bucket, (plan.cut.cluster, plan.attempt), &list)).await
}
