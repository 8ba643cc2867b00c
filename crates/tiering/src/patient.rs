//! A store for long work, whose reads are each repeated until it answers.
//!
//! A replay is a chain of thousands of requests. If one failure in a thousand began it again, a long one would never end. So the
//! patience belongs to each request. Once one has used it up, all the work fails at once, so that callers' own repeats add no wait.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;

use crate::bucket::{Parts, repeated};
use crate::{Bucket, Cursor, Error, Listed};

/// If three requests in ten fail, one in two million fails so often.
const TRIES: usize = 12;

/// What the jobs of one piece of work share: the failure that has ended it, if any has.
#[derive(Clone, Default)]
pub(crate) struct Patience(Arc<OnceLock<Error>>);

impl Patience {
    pub fn with(&self, bucket: Arc<dyn Bucket>) -> Patient {
        Patient { bucket, patience: self.clone() }
    }

    /// Makes a request that can safely be repeated.
    pub async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        if let Some(error) = self.0.get() {
            return Err(error.clone());
        }
        let answer = repeated(TRIES, request).await;
        if let Err(error @ Error::Failed(_)) = &answer {
            self.0.get_or_init(|| error.clone());
        }
        answer
    }
}

pub(crate) struct Patient {
    bucket: Arc<dyn Bucket>,
    patience: Patience,
}

/// Whether a write may be repeated is for its caller to say.
#[async_trait]
impl Bucket for Patient {
    async fn get(&self, name: &str, span: Option<Range<u64>>) -> Result<Bytes, Error> {
        self.patience.ask(|| self.bucket.get(name, span.clone())).await
    }

    async fn size(&self, name: &str) -> Result<Option<u64>, Error> {
        self.patience.ask(|| self.bucket.size(name)).await
    }

    async fn list(&self, folder: &str, from: Cursor) -> Result<Listed, Error> {
        self.patience.ask(|| self.bucket.list(folder, from.clone())).await
    }

    async fn upload(&self, name: &str, expected_bytes: u64, parts: Parts<'_>) -> Result<(), Error> {
        self.bucket.upload(name, expected_bytes, parts).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.bucket.create(name, bytes).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<(), Error> {
        self.bucket.delete(names).await
    }
}

#[test]
fn work_waits_for_a_store_that_is_down_only_once() {
    use futures_util::FutureExt;

    let (patience, asked) = (Patience::default(), std::cell::Cell::new(0));
    let ask = |error: Error| {
        let request = || {
            asked.update(|it| it + 1);
            std::future::ready(Err::<(), _>(error.clone()))
        };
        assert_eq!(patience.clone().ask(request).now_or_never(), Some(Err(error.clone())));
        asked.take()
    };
    let (missing, down) = (Error::Missing("it".into()), Error::Failed("it is down".into()));
    assert_eq!([missing, down.clone(), down].map(ask), [1, TRIES, 0]);
}
