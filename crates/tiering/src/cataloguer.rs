//! The metadata leader's work in the store: catalogues, sweeps, pages, and fetching a restored cluster's first map.
//!
//! It is made anew at each election. Nothing rests on its being the only one: any committed map may be
//! catalogued, and the [chain](crate::catalogue) puts the catalogues in order.

use std::sync::Arc;
use std::time::Duration;

use tidelog_control::{Archival, Attempt, Change, Map};
use tidelog_protocol::wire::Bootstrap;
use tidelog_protocol::{ClusterId, Instant, Now, marks};

use crate::catalogue::{self, Shards};
use crate::job::Jobs;
use crate::{Bucket, Catalogue, Error, sweep, write_page};

/// A map is written one period less often for each this much of it, since encoding it holds the node up.
const BYTES_A_PERIOD: usize = 1 << 20;
const MAX_PERIODS: usize = 12;

pub(crate) struct Cataloguer {
    pub term: u64,
    period: Duration,
    /// `NEVER` while a round is under way.
    due_at: Instant,
    /// The newest catalogue, if it is one of its own.
    written: Option<Arc<Written>>,
    shards: Shards,
    /// Where the next sweep goes on. It is away while one runs.
    cursor: Option<String>,
    page_in_hand: Option<Attempt>,
    round_error: Option<Error>,
    sweep_error: Option<Error>,
}

pub(crate) struct Written {
    number: u64,
    map: Map,
    map_bytes: usize,
    shards: Shards,
}

pub(crate) enum Outcome {
    Round(Result<Round, Error>),
    Swept(Result<String, Error>),
    PageWritten(Attempt, Result<(), Error>),
}

pub(crate) enum Round {
    /// This is the newest catalogue.
    Written(Arc<Written>),
    /// Another leader has written one meanwhile, or has a later map.
    Overtaken,
    Replaced(ClusterId),
    /// The cluster has no map yet, and is to begin with this.
    FirstMap(Box<Map>),
}

impl Cataloguer {
    pub fn new(term: u64, period: Duration, now: Instant) -> Self {
        let (written, shards, page_in_hand, round_error, sweep_error) = Default::default();
        let cursor = Some(String::new());
        Self { term, period, due_at: now, written, shards, cursor, page_in_hand, round_error, sweep_error }
    }

    pub fn error(&self) -> Option<&Error> {
        self.round_error.as_ref().or(self.sweep_error.as_ref())
    }

    pub fn on_commits(&mut self, shards: Shards) {
        merge(&mut self.shards, shards);
    }

    /// Starts what is due, and says when to be called again.
    pub fn turn(&mut self, now: Now, map: &Map, bootstrap: &Bootstrap, jobs: &mut Jobs<Outcome>) -> Instant {
        let restore_from = bootstrap.restore_from.as_ref().filter(|_| map.bootstrap().is_none());
        if restore_from.is_none() && !map.is_archiving() {
            return Instant::NEVER;
        }
        if self.due_at <= now.instant {
            self.due_at = Instant::NEVER;
            if let Some(url) = restore_from {
                let cluster = bootstrap.cluster;
                let work = async move |it: Arc<dyn Bucket>| Outcome::Round(first_map(&*it, cluster).await);
                jobs.spawn_blocking(work).aim_at(url);
                return Instant::NEVER;
            }
            let written = self.written.clone();
            let is_new =
                written.as_ref().is_none_or(|it| it.map.index() != map.index() || self.has_new_commits(it));
            let draft = is_new.then(|| Catalogue::new(bootstrap.cluster, now.wall, map, self.shards.clone()));
            jobs.spawn_blocking(async move |it| Outcome::Round(round(&*it, written, draft).await));
        }
        if let Some(attempt) = map.pending_page().filter(|it| self.page_in_hand != Some(*it))
            && let Some(page) = map.draft_page()
        {
            self.page_in_hand = Some(attempt);
            jobs.spawn_blocking(async move |bucket| {
                Outcome::PageWritten(attempt, write_page(&*bucket, attempt, &page).await)
            });
        }
        self.due_at
    }

    /// Takes in what came of one of its jobs, and gives what should be proposed for it.
    pub fn finish(&mut self, now: Instant, outcome: Outcome, jobs: &mut Jobs<Outcome>) -> Option<Change> {
        match outcome {
            Outcome::Round(round) => {
                let periods = self.written.as_ref().map_or(0, |it| it.map_bytes / BYTES_A_PERIOD);
                self.due_at = now + self.period * periods.clamp(1, MAX_PERIODS) as u32;
                self.round_error = round.as_ref().err().cloned();
                self.on_round(round.ok()?, jobs)
            }
            Outcome::Swept(cursor) => {
                self.sweep_error = cursor.as_ref().err().cloned();
                self.cursor = Some(cursor.unwrap_or_default());
                None
            }
            Outcome::PageWritten(attempt, result) => {
                let is_written = result.map_err(|error| self.round_error = Some(error)).is_ok();
                Some(Change::Archive(Archival::EndPage { attempt, is_written }))
            }
        }
    }

    fn on_round(&mut self, round: Round, jobs: &mut Jobs<Outcome>) -> Option<Change> {
        let written = match round {
            Round::Written(written) => written,
            Round::Overtaken => {
                self.written = None;
                return None;
            }
            Round::Replaced(cluster) => {
                marks::reached("a cluster found that it had been replaced");
                tracing::error!(%cluster, "another cluster has taken over the object store");
                return Some(Change::Archive(Archival::Replaced(cluster)));
            }
            Round::FirstMap(map) => return Some(Change::Restore(map)),
        };
        if let Some(cursor) = self.cursor.take() {
            let written = written.clone();
            jobs.spawn_blocking(async move |bucket| {
                Outcome::Swept(sweep::sweep(&*bucket, &written.map, written.number, cursor).await)
            });
        }
        self.on_commits(written.shards.clone());
        let restorable = self.written.insert(written).map.restorable();
        (!restorable.is_empty()).then_some(Change::Archive(Archival::Catalogued(restorable)))
    }

    fn has_new_commits(&self, written: &Written) -> bool {
        self.shards
            .iter()
            .any(|(shard, (_, ours))| written.shards.get(shard).is_none_or(|(_, it)| it != ours))
    }
}

/// Writes `draft`. Without one, it only sees whether `ours` is still the newest.
async fn round(
    bucket: &dyn Bucket,
    ours: Option<Arc<Written>>,
    draft: Option<Catalogue>,
) -> Result<Round, Error> {
    let newest = *catalogue::numbers(bucket).await?.last().ok_or_else(catalogue::none_found)?;
    let ours = ours.filter(|ours| ours.number == newest);
    let Some(mut draft) = draft else { return Ok(ours.map_or(Round::Overtaken, Round::Written)) };
    if ours.is_none() {
        let theirs = Catalogue::read(bucket, newest).await?;
        if theirs.cluster != draft.cluster {
            return Ok(Round::Replaced(theirs.cluster));
        }
        // Its writer may have deleted objects that an older map names.
        if theirs.map_index > draft.map_index {
            marks::reached("a leader's map was older than the catalogue");
            return Ok(Round::Overtaken);
        }
        merge(&mut draft.shards, theirs.shards);
    }
    let number = match draft.append(bucket, newest).await {
        Err(Error::Taken(_)) => return Ok(Round::Overtaken),
        appended => appended?,
    };
    let (map, map_bytes) = (draft.map()?, draft.map.len());
    Ok(Round::Written(Arc::new(Written { number, map, map_bytes, shards: draft.shards })))
}

async fn first_map(bucket: &dyn Bucket, cluster: ClusterId) -> Result<Round, Error> {
    match Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)? {
        (_, claim) if claim.cluster == cluster => Ok(Round::FirstMap(Box::new(claim.map()?))),
        (_, other) => Err(Error::Failed(format!("cluster {} has taken it over", other.cluster))),
    }
}

/// Keeps the later word of each shard.
fn merge(ours: &mut Shards, theirs: Shards) {
    for (shard, commits) in theirs {
        if ours.get(&shard).is_none_or(|(index, _)| *index < commits.0) {
            ours.insert(shard, commits);
        }
    }
}
