//! Requests to the destination's store. One that S3 leaves unanswered, or refuses for now, is made again, so each must be safe to repeat.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, Result};
use tidelog_bucket::{Plain, deadline_for};

/// A request that has failed for so long ends the export.
const PATIENCE: Duration = Duration::from_hours(1);

#[derive(Debug)]
pub(crate) struct Store {
    pub plain: Plain,
    /// Tells the user what is waited for.
    pub note: fn(String),
}

impl Store {
    /// A folder is waited for: its calls cannot be given up, and would go on beside their repeats.
    pub async fn ask<T>(&self, bytes: u64, request: impl AsyncFn() -> Result<T>) -> Result<T> {
        if self.plain.uploads.is_none() {
            loop {
                match request().await {
                    Err(error) if was_interrupted(&error) => {}
                    answer => return answer,
                }
            }
        }
        let (mut wait, mut waited) = (deadline_for(bytes), Duration::ZERO);
        loop {
            self.plain.setback.take();
            if let Ok(answer) = tokio::time::timeout(wait, request()).await {
                return answer;
            }
            waited += wait;
            let trouble = self.plain.setback.take().unwrap_or_else(|| {
                // The link may merely be slow.
                wait *= 2;
                "is silent".into()
            });
            let trouble = format!("the store {trouble}, and a request has waited for {} s", waited.as_secs());
            if waited >= PATIENCE {
                return Err(Error::Generic { store: "S3", source: trouble.into() });
            }
            (self.note)(format!("{trouble}, so it is asked again"));
        }
    }

    pub async fn get(&self, name: &Path, bytes: u64) -> Result<Option<Bytes>> {
        found(self.ask(bytes, async || self.plain.objects.get(name).await?.bytes().await).await)
    }

    pub async fn head(&self, name: &Path) -> Result<Option<ObjectMeta>> {
        found(self.ask(0, async || self.plain.objects.head(name).await).await)
    }

    pub async fn put(&self, name: &Path, bytes: Bytes) -> Result<()> {
        self.ask(bytes.len() as u64, async || self.plain.objects.put(name, bytes.clone().into()).await)
            .await
            .map(drop)
    }

    /// Writes a small object unless there is one, and gives what it then holds. A first try whose answer was lost may have written that.
    pub async fn create(&self, name: &Path, bytes: Bytes) -> Result<Option<Bytes>> {
        let create =
            async || self.plain.objects.put_opts(name, bytes.clone().into(), PutMode::Create.into()).await;
        match self.ask(0, create).await {
            Err(Error::AlreadyExists { .. }) => self.get(name, 0).await,
            created => created.map(|_| Some(bytes)),
        }
    }

    pub async fn delete(&self, name: &Path) -> Result<()> {
        found(self.ask(0, async || self.plain.objects.delete(name).await).await).map(drop)
    }

    pub async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>> {
        self.ask(0, async || self.plain.objects.list(Some(folder)).try_collect().await).await
    }

    pub async fn top_folders(&self) -> Result<Vec<Path>> {
        Ok(self.ask(0, async || self.plain.objects.list_with_delimiter(None).await).await?.common_prefixes)
    }
}

/// Whether a signal ended a call on a folder. That is never a sync, which the standard library repeats itself.
fn was_interrupted(error: &(dyn std::error::Error + 'static)) -> bool {
    std::iter::successors(Some(error), |it| it.source())
        .any(|it| it.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::Interrupted))
}

pub(crate) fn found<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Error::NotFound { .. }) => Ok(None),
        answer => answer.map(Some),
    }
}
