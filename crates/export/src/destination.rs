//! Where the files go, and how each appears exactly once.
//!
//! ```text
//! _tidelog/staged/ROUND-RANDOM     a file that no query sees yet, and in S3 its ticket
//! _tidelog/commits/ROUND           the checkpoint after the round, and where its staged files belong
//! date=DATE/hour=HOUR/ROUND.parquet
//! ```
//!
//! Creating its commit decides a round, and only one writer can. Commits are numbered from 1 with no gaps, and are never
//! deleted, so a writer that has been overtaken fails however long it has slept.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::Error;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tidelog_bucket::{encoded_url, open_plain};

use crate::placing::{TICKET, place};
use crate::requests::Store;

const STAGED: &str = "_tidelog/staged";
pub(crate) const OVERTAKEN: &str = "another export is writing to the same place, so this one has stopped";

/// A folder, or a prefix in S3, that has the export of one stream.
#[derive(Debug)]
pub struct Destination {
    store: Store,
    rounds: u64,
    last: Option<Commit>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Commit {
    checkpoint: String,
    /// The final name of each staged file.
    files: BTreeMap<String, String>,
}

impl Destination {
    /// Opens `s3://BUCKET/PREFIX` or a folder, and finishes the round that an earlier run left committed.
    /// `note` is told of each request that is waited for.
    pub async fn open(place: &str, note: fn(String)) -> Result<Self> {
        let url = if place.contains("://") {
            place.into()
        } else {
            std::fs::create_dir_all(place)?;
            format!("file://{}", std::fs::canonicalize(place)?.display())
        };
        let open = |url: &str| open_plain(url).map(|plain| Store { plain, note }).map_err(anyhow::Error::msg);
        // An export that release 0.3 began is under the encoded prefix, and stays there.
        if let Some(store) = encoded_url(&url).as_deref().map(open).transpose()? {
            match store.head(&name_of_commit(1)).await {
                Ok(Some(_)) => return Self::resume(store).await,
                Ok(None) | Err(Error::PermissionDenied { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Self::resume(open(&url)?).await
    }

    /// The token that covers all that has been exported, unless this is the first run.
    pub fn checkpoint(&self) -> Option<&str> {
        self.last.as_ref().map(|commit| &*commit.checkpoint)
    }

    async fn resume(store: Store) -> Result<Self> {
        let folders = store.top_folders().await?;
        let (mut this, mut step) = (Self { store, rounds: 0, last: None }, 1);
        while step > 0 {
            match this.commit_of(this.rounds + step).await? {
                Some(commit) => (this.rounds, this.last, step) = (this.rounds + step, Some(commit), 2 * step),
                None => step /= 2,
            }
        }
        ensure!(
            this.rounds > 0 || !folders.iter().any(|it| it.as_ref().starts_with("date=")),
            "it has dated folders, but no _tidelog/commits to say which records they hold: export to an empty place"
        );
        this.publish(BTreeMap::new()).await?;
        Ok(this)
    }

    /// Adds a round: a file for each of some folders, and the checkpoint that follows their records.
    pub(crate) async fn add(&mut self, files: Vec<(String, Bytes)>, checkpoint: String) -> Result<()> {
        let (round, mut commit) = (self.rounds + 1, Commit { checkpoint, files: BTreeMap::new() });
        let mut contents = BTreeMap::new();
        for (folder, bytes) in files {
            let staged = format!("{STAGED}/{round:010}-{:032x}", rand::random::<u128>());
            self.store.put(&Path::from(&*staged), bytes.clone()).await?;
            commit.files.insert(staged.clone(), format!("{folder}/{round:010}.parquet"));
            contents.insert(staged, bytes);
        }
        let text = Bytes::from(serde_json::to_vec(&commit)?);
        ensure!(self.store.create(&name_of_commit(round), text.clone()).await? == Some(text), OVERTAKEN);
        (self.rounds, self.last) = (round, Some(commit));
        self.publish(contents).await
    }

    /// Gives the last round's files their names, and deletes those that can no longer be committed. Every earlier round was
    /// published before the next was committed. The last round's tickets stay, since a late request may stage a file again.
    async fn publish(&self, mut contents: BTreeMap<String, Bytes>) -> Result<()> {
        let Some(Commit { files, .. }) = &self.last else { return Ok(()) };
        let undecided = format!("{STAGED}/{:010}", self.rounds + 1);
        for staged in self.store.list(&STAGED.into()).await? {
            let staged_name = staged.location.as_ref();
            if let Some(name) = files.get(staged_name) {
                place(&self.store, &staged, &Path::from(&**name), contents.remove(staged_name)).await?;
            } else if staged_name < undecided.as_str()
                && !files.contains_key(staged_name.trim_end_matches(TICKET))
            {
                self.store.delete(&staged.location).await?;
            }
        }
        // A rival may have placed those that were not listed. Some stores change odd characters in what they list.
        for unlisted in contents.keys() {
            let is_staged = self.store.head(&Path::from(&**unlisted)).await?.is_some();
            ensure!(!is_staged, "the store has {unlisted}, and does not list it: export to a plainer prefix");
        }
        Ok(())
    }

    async fn commit_of(&self, round: u64) -> Result<Option<Commit>> {
        let name = name_of_commit(round);
        let Some(text) = self.store.get(&name, 0).await? else { return Ok(None) };
        serde_json::from_slice(&text).map(Some).with_context(|| format!("{name} is damaged"))
    }
}

fn name_of_commit(round: u64) -> Path {
    format!("_tidelog/commits/{round:010}").into()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures_util::TryStreamExt;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use object_store::{ObjectStore, ObjectStoreExt};
    use tidelog_bucket::Plain;

    use super::*;

    const STEP: Duration = Duration::from_secs(1);
    const RECORDS: u8 = 12;

    /// Exports the records that are left, so many in each round, with each request taking a step.
    async fn run(store: Arc<InMemory>, each_round: u8) -> Result<()> {
        let (wait_get_per_call, wait_put_per_call, wait_delete_per_call) = (STEP, STEP, STEP);
        let slow = ThrottleConfig {
            wait_get_per_call,
            wait_put_per_call,
            wait_delete_per_call,
            ..Default::default()
        };
        let plain = Plain {
            objects: Arc::new(ThrottledStore::new(store, slow)),
            uploads: None,
            setback: Default::default(),
        };
        let mut destination = Destination::resume(Store { plain, note: drop }).await?;
        let first = destination.checkpoint().map_or(0, |it| it.parse().unwrap());
        for round in Vec::from_iter(first..RECORDS).chunks(each_round.into()) {
            let files = round.iter().map(|record| (format!("date={record}"), Bytes::from(vec![*record])));
            destination.add(files.collect(), (round[round.len() - 1] + 1).to_string()).await?;
        }
        Ok(())
    }

    async fn exported(store: &InMemory) -> Vec<u8> {
        let mut records = Vec::new();
        for file in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
            if file.location.extension() == Some("parquet") {
                records.extend(store.get(&file.location).await.unwrap().bytes().await.unwrap());
            }
        }
        records.sort_unstable();
        records
    }

    #[tokio::test(start_paused = true)]
    async fn each_record_is_there_once_wherever_a_run_stops_and_though_it_wakes_later() {
        for steps in 0.. {
            let store = Arc::new(InMemory::new());
            let mut first = Box::pin(run(store.clone(), 3));
            if let Ok(outcome) = tokio::time::timeout(STEP * steps + STEP / 2, &mut first).await {
                return assert!(outcome.is_ok() && steps > 20, "{outcome:?} in {steps} steps");
            }
            run(store.clone(), 2).await.unwrap();
            assert_eq!(exported(&store).await, Vec::from_iter(0..RECORDS));
            assert!(store.list(Some(&STAGED.into())).try_next().await.unwrap().is_none());
            if let Err(error) = first.await {
                assert!(error.to_string().starts_with("another export"), "{error}");
            }
            assert_eq!(exported(&store).await, Vec::from_iter(0..RECORDS));
        }
    }
}
