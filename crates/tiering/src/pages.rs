//! Fetching the pages of the map that questions need, and keeping the latest few.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_control::{Attempt, MapPage, Pages, Unloaded};
use tidelog_storage::Cache;

use crate::bad_objects::BadObjects;
use crate::job::Jobs;
use crate::{Bucket, Error, Name, record};

/// About 25 MB.
const CACHED_PARTITIONS: usize = 100_000;
const MAX_LOADING: usize = 8;

pub(crate) type Loaded = (Attempt, Result<Arc<MapPage>, Error>);

pub(crate) struct PageCache {
    cache: Cache<Attempt, Arc<MapPage>>,
    loading: BTreeSet<Attempt>,
    /// Those that wait for their turn to be loaded, and for the end of the node's.
    wanted: BTreeSet<Attempt>,
    /// What has come in since the last turn. Whoever waited for it sees it in this one, even if it failed.
    arrived: BTreeMap<Attempt, Result<Arc<MapPage>, Error>>,
    /// Why the last one failed to come. Until one does, nobody is kept waiting for the next.
    pub failure: Option<Error>,
}

/// The pages that one question has needed so far. It may need more of them than the cache holds.
pub type Pinned = BTreeMap<Attempt, Arc<MapPage>>;

/// The pages at hand for one try at a question. Asking for any other has it fetched.
pub struct Lookup<'a> {
    pub(crate) cache: &'a mut PageCache,
    pub(crate) bad_objects: &'a BadObjects,
    /// Those that the question has needed, in this try and in earlier ones.
    pub pinned: Pinned,
    /// Why the page that it gave up for has just failed to come.
    pub error: Option<Error>,
}

impl PageCache {
    pub fn new() -> Self {
        let (loading, wanted, arrived, failure) = Default::default();
        Self { cache: Cache::new(CACHED_PARTITIONS), loading, wanted, arrived, failure }
    }

    pub fn finish(&mut self, attempt: Attempt, result: Result<Arc<MapPage>, Error>) {
        self.loading.remove(&attempt);
        self.failure = result.as_ref().err().filter(|error| error.bad_object().is_none()).cloned();
        result.iter().for_each(|page| self.cache.insert(attempt, page.clone(), page.count()));
        self.arrived.insert(attempt, result);
    }

    pub fn end_turn(&mut self, jobs: &mut Jobs<Loaded>) {
        self.arrived.clear();
        while self.loading.len() < MAX_LOADING
            && let Some(attempt) = self.wanted.pop_first()
        {
            self.loading.insert(attempt);
            jobs.spawn(async move |bucket| (attempt, read_page(&*bucket, attempt).await));
        }
    }
}

impl Pages for Lookup<'_> {
    fn get(&mut self, attempt: Attempt) -> Result<Arc<MapPage>, Unloaded> {
        let PageCache { cache, loading, wanted, arrived, failure } = &mut *self.cache;
        let at_hand = Pinned::get(&self.pinned, &attempt).cloned().or_else(|| cache.get(attempt));
        match at_hand.map(Ok).or_else(|| arrived.get(&attempt).cloned()) {
            Some(Ok(page)) => return Ok(self.pinned.entry(attempt).or_insert(page).clone()),
            Some(Err(error)) => self.error = Some(error),
            None => {
                wanted.extend((!loading.contains(&attempt)).then_some(attempt));
                self.error.clone_from(failure);
            }
        }
        Err(Unloaded(attempt))
    }

    fn is_bad(&self, page: Attempt) -> bool {
        self.bad_objects.has(Name::Page(page))
    }
}

/// The page of the map that `attempt` wrote.
pub async fn read_page(bucket: &dyn Bucket, attempt: Attempt) -> Result<Arc<MapPage>, Error> {
    record::read(bucket, Name::Page(attempt)).await.map(Arc::new)
}

/// Writes a page of the map, and reads it back.
pub async fn write_page(bucket: &dyn Bucket, attempt: Attempt, page: &MapPage) -> Result<(), Error> {
    record::write(bucket, Name::Page(attempt), page).await
}
