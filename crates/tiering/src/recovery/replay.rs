//! A new node's share of a restore from a [cut](crate::cut): making objects of the shipped logs.
//!
//! It publishes them as a [salvage](super::salvage) would, in which every entry is known to be committed, and decides nothing.
//! The claim then finds them. So a replay may fail, be repeated or be abandoned at any point. Each gives a receipt for its list, and
//! the claim must find the lists of all of one try's receipts.
//!
//! No log is ever whole in memory. An object's making needs the log's ending and its tables, so a first pass fetches and replays the
//! entries and sets them down on the node's disk, and a second reads them from there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_control::{Attempt, Folder, Map, Salvaged};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::wire::{CutProgress, CutShare, Nonce, ReplayedShare, StorePlan};
use tidelog_protocol::{Digest, Instant, NodeId, PartitionId};
use tidelog_storage::{Entries, Entry, Export, Spools};

use super::cuts;
use super::salvage::{self, List, Replayed};
use crate::bucket::retried;
use crate::job::Jobs;
use crate::patient::Patience;
use crate::shipping::{LogReader, digest_with};
use crate::{Bucket, Catalogue, Error, Options, Piece, TailId, claim};

/// Each takes a core.
const MAX_RUNNING: usize = 8;
/// A replay holds a window of its log, or a chunk's records, what they are packed into, and the parts of an upload.
const CHUNKS_HELD: u64 = 6;
/// Those of a small log come to so many times its stored size.
const HELD_FOR_EACH_BYTE: u64 = 16;
/// A log begins again if its upload fails or is spoilt. Each try is under an attempt of its own, since the last one's upload may yet land.
const TRIES: u64 = 6;
/// A client asks about its try a hundred times a second, but for a second now and then, while the node asks its seeds.
const ABANDONED_AFTER: Duration = RECENT;

/// The state that one of a cut's logs builds. Each call blocks.
pub trait LogReplay: Send {
    /// Takes in the next entry, unless a restore must end the log before it.
    fn take_in(&mut self, entry: &Entry) -> bool;

    /// What a restore keeps of the log, and the object for that with chunks of this size. `kept` are the entries that it has taken in.
    fn finish(self: Box<Self>, kept: Entries, chunk_bytes: usize) -> (Salvaged, Option<Export>);
}

/// Begins to replay a partition's log, given its cut and that one's map.
pub type ReplayLog = for<'a> fn(&Catalogue, &'a Map, PartitionId) -> Option<Box<dyn LogReplay + 'a>>;

/// What its node gives a replay.
#[derive(Clone)]
pub(crate) struct Means {
    /// Any number drawn at random.
    pub draw: u64,
    pub options: Options,
    pub replay_log: ReplayLog,
    pub spools: Spools,
}

pub(crate) struct Replay {
    pub nonce: Nonce,
    url: String,
    means: Means,
    patience: Patience,
    plan: Option<Arc<Plan>>,
    /// Each with how often it has been tried. The last is the next.
    waiting: Vec<(PartitionId, u64)>,
    running: BTreeMap<PartitionId, u64>,
    done: BTreeMap<PartitionId, Made>,
    result: Option<Result<(), Error>>,
    /// How many of its jobs are under way. None can be called off.
    jobs: usize,
    /// Its client may be expected to ask again until then.
    wanted_until: Instant,
}

pub(crate) struct Plan {
    number: u64,
    share: CutShare,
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

impl Made {
    const NOTHING: Self = Self { log: None, is_complete: false };
}

pub(crate) enum Step {
    /// Without a plan there is nothing to do, and the claim will say why if that is wrong.
    Planned(Result<Option<Box<Plan>>, Error>),
    Made(PartitionId, Result<Made, Error>),
    Published(Result<(), Error>),
}

impl Replay {
    pub fn begin((wish, share): (StorePlan, CutShare), means: Means, jobs: &mut Jobs<Step>) -> Self {
        let (url, Means { draw, options, .. }) = (wish.url.clone(), means.clone());
        let work = async move |it| Step::Planned(plan(it, (&wish, share), draw, &options).await);
        jobs.spawn_blocking(work).aim_at(&url);
        let (plan, waiting, running, done, result) = Default::default();
        Self {
            nonce: share.nonce,
            url,
            means,
            patience: Patience::default(),
            plan,
            waiting,
            running,
            done,
            result,
            jobs: 1,
            wanted_until: Instant::NEVER,
        }
    }

    /// Another try is waiting for the node, whose memory is enough for one. This says whether that may begin.
    pub fn gives_way(&mut self, now: Instant) -> bool {
        if now < self.wanted_until {
            return false;
        }
        self.result
            .get_or_insert_with(|| Err(Error::Failed("another restore has begun on this node".into())));
        self.jobs == 0
    }

    pub fn progress(&mut self, now: Instant) -> Result<CutProgress, Error> {
        self.wanted_until = if self.result.is_some() { now } else { now + ABANDONED_AFTER };
        let catalogue = self.plan.as_ref().map(|plan| plan.number);
        let is_over = self.result.clone().transpose()?.is_some();
        let receipt = |plan: &Arc<Plan>| ReplayedShare { of: plan.share.of, list: plan.attempt.0 };
        Ok(CutProgress { catalogue, is_over, replayed: self.plan.as_ref().filter(|_| is_over).map(receipt) })
    }

    pub fn finish(&mut self, step: Step, jobs: &mut Jobs<Step>) {
        self.jobs -= 1;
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
        let Options { chunk_bytes, cache_bytes, .. } = self.means.options;
        let bytes_of = |id: &PartitionId| {
            (plan.cut.manifest.bytes_of(*id) * HELD_FOR_EACH_BYTE).min(chunk_bytes as u64 * CHUNKS_HELD)
        };
        while let Some((id, tries)) = self.waiting.pop_if(|(id, _)| {
            let bytes = self.running.keys().chain([&*id]).map(bytes_of).sum::<u64>();
            self.running.is_empty() || self.running.len() < MAX_RUNNING && bytes <= cache_bytes as u64
        }) {
            self.running.insert(id, tries);
            self.jobs += 1;
            let (plan, means, patience) = (plan.clone(), self.means.clone(), self.patience.clone());
            let work =
                async move |it| Step::Made(id, make(&patience.with(it), &plan, (id, tries), &means).await);
            jobs.spawn_blocking(work).aim_at(&self.url);
        }
        if self.running.is_empty() {
            self.jobs += 1;
            let (done, patience) = (std::mem::take(&mut self.done), self.patience.clone());
            let work = async move |it| Step::Published(publish((it, &patience), &plan, done).await);
            jobs.spawn_blocking(work).aim_at(&self.url);
        }
    }
}

async fn plan(
    bare: Arc<dyn Bucket>,
    (wish, share): (&StorePlan, CutShare),
    draw: u64,
    options: &Options,
) -> Result<Option<Box<Plan>>, Error> {
    // A store that has yet to answer may be down, or the wrong one, and that should be told soon.
    let Some(newest) = retried(|| Catalogue::newest(&*bare)).await? else { return Ok(None) };
    let bucket = &Patience::default().with(bare);
    if newest.1.cluster == wish.bootstrap.cluster || !claim::may_restore(wish, &newest.1.map()?, options) {
        return Ok(None);
    }
    let (number, cut) = match share.catalogue {
        None if newest.1.manifest.ends().next().is_none() => return Ok(None),
        None => cuts::choose(bucket, newest).await?,
        Some(number) if number == newest.0 => newest,
        Some(number) => match Catalogue::read(bucket, number).await {
            // The old cluster is still running, and has swept it.
            Err(Error::Missing(_)) => newest,
            read => (number, read?),
        },
    };
    let (map, pieces) = (cut.map()?, cut.manifest.pieces(bucket, |id| is_in(share, id)).await?);
    Ok(Some(Box::new(Plan { number, share, attempt: salvage::attempt(&map, draw), cut, map, pieces })))
}

fn is_in(share: CutShare, id: PartitionId) -> bool {
    id.0 % u64::from(share.of.max(1)) == u64::from(share.index)
}

async fn make(
    bucket: &dyn Bucket,
    plan: &Plan,
    (id, tries): (PartitionId, u64),
    Means { draw, options, replay_log, spools }: &Means,
) -> Result<Made, Error> {
    let Some(mut replay) = replay_log(&plan.cut, &plan.map, id) else { return Ok(Made::NOTHING) };
    let mut reader = LogReader::new(&plan.pieces[&id], options.chunk_bytes);
    let (mut spool, mut digest, mut goes_on) =
        (spools.begin(draw.wrapping_add(id.0)), Digest::default(), true);
    while let Some(entries) = reader.next(bucket).await? {
        digest = digest_with(digest, &entries);
        if goes_on {
            let kept = entries.iter().take_while(|entry| replay.take_in(entry)).count();
            goes_on = kept == entries.len();
            spool.push(&entries[..kept]).map_err(|error| {
                Error::Failed(format!("this node's disk does not take the log of partition {id}: {error:?}"))
            })?;
        }
    }
    let end = plan.cut.manifest.end(id).filter(|end| end.position.index == reader.last_index());
    if end.is_some_and(|end| end.digest != digest) {
        tracing::warn!(%id, "a cut's pieces have other records than it says");
        return Ok(Made::NOTHING);
    }
    let (mut log, export) = replay.finish(Box::new(spool), options.chunk_bytes);
    let mut is_complete = end.is_some();
    if let Some(export) = export {
        let name = (id, Attempt(plan.attempt.0 + tries));
        log.object = salvage::upload(bucket, name, log.remains.ending, export).await?;
        // It is the log that is bad only if no try can read it back from the disk.
        if log.object.is_none() && tries + 1 < TRIES {
            return Err(Error::Failed(format!(
                "this node's disk has not given the log of partition {id} back"
            )));
        }
        is_complete &= log.object.is_some();
    }
    Ok(Made { log: Some(log), is_complete })
}

async fn publish(
    (bare, patience): (Arc<dyn Bucket>, &Patience),
    plan: &Plan,
    done: BTreeMap<PartitionId, Made>,
) -> Result<(), Error> {
    let bucket = &patience.with(bare);
    let complete: BTreeSet<_> = done.iter().filter(|(_, made)| made.is_complete).map(|(id, _)| *id).collect();
    let ours = plan.cut.manifest.ends().map(|(id, _)| id).filter(|id| is_in(plan.share, *id));
    cuts::check_not_swept(bucket, &plan.cut, &ours.filter(|id| !complete.contains(id)).collect()).await?;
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
    patience.ask(|| salvage::publish(bucket, (plan.cut.cluster, plan.attempt), &list)).await
}
