//! The objects that this node has found missing or damaged. It tries each again until someone has put it back.

use std::collections::BTreeMap;

use tidelog_control::{Attempt, Map, Standing};
use tidelog_protocol::{Instant, Offset};
use tidelog_storage::TableKind;

use crate::generations::{read_chunk, read_table};
use crate::job::Jobs;
use crate::reads::{Key, Source};
use crate::{Bucket, Error, Name, Options, Stored, read_page};

/// Enough to raise the alarm.
pub(crate) const MAX_BAD_OBJECTS: usize = 8;

/// A read that has failed.
#[derive(Clone, Copy)]
pub(crate) enum Failed {
    Part(Stored, Wanted),
    Page(Attempt),
}

/// A part of an object.
#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    ByAClient(Key),
    /// The one that has this offset.
    Chunk(Offset),
    /// From this piece on.
    Table(TableKind, usize),
}

/// Each with when it is next tried, which is `NEVER` while it is.
#[derive(Default)]
pub(crate) struct BadObjects(BTreeMap<Name, (Failed, Instant)>);

impl BadObjects {
    pub fn note(&mut self, failed: Failed, retry_at: Instant) {
        if self.0.len() < MAX_BAD_OBJECTS && !self.has(failed.name()) {
            tracing::error!(object = %failed.name(), "an object in the store is missing or damaged");
            self.0.insert(failed.name(), (failed, retry_at));
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.0.contains_key(&name)
    }

    pub fn names(&self) -> impl Iterator<Item = Name> {
        self.0.keys().copied()
    }

    /// Forgets those that the map no longer names, tries those that are due, and says when the next is.
    pub fn turn(&mut self, now: Instant, map: &Map, jobs: &mut Jobs<(Name, bool)>) -> Instant {
        self.0.retain(|_, (failed, _)| failed.is_named_by(map));
        for (failed, retry_at) in self.0.values_mut().filter(|(_, retry_at)| *retry_at <= now) {
            let (failed, page) = (*failed, failed.page(map));
            jobs.spawn(async move |bucket| {
                (
                    failed.name(),
                    failed.retry(&*bucket).await.is_ok() || failed.is_replaced(&*bucket, page).await,
                )
            });
            *retry_at = Instant::NEVER;
        }
        self.0.values().map(|(_, retry_at)| *retry_at).min().unwrap_or(Instant::NEVER)
    }

    pub fn on_retried(&mut self, name: Name, is_good: bool, retry_at: Instant) {
        self.0.entry(name).and_modify(|(_, next)| *next = retry_at);
        self.0.retain(|other, _| !is_good || *other != name);
    }
}

impl Failed {
    fn name(self) -> Name {
        match self {
            Self::Part(stored, _) => Name::Data(stored.id, stored.object.attempt),
            Self::Page(attempt) => Name::Page(attempt),
        }
    }

    fn is_named_by(self, map: &Map) -> bool {
        match self {
            Self::Part(Stored { id, object, .. }, _) => match map.standing(id) {
                Standing::Sealed(_) => map.object(id) == Some(object),
                standing => standing != Standing::Gone && !map.has_given_up_object(id),
            },
            Self::Page(attempt) => map.pages().any(|page| page == attempt),
        }
    }

    /// The page that has its partition. Only that says which object is the partition's now.
    fn page(self, map: &Map) -> Option<Attempt> {
        if let Self::Part(stored, _) = self { map.page_of(stored.id) } else { None }
    }

    async fn is_replaced(self, bucket: &dyn Bucket, page: Option<Attempt>) -> bool {
        let (Self::Part(Stored { id, object, .. }, _), Some(page)) = (self, page) else { return false };
        read_page(bucket, page)
            .await
            .is_ok_and(|page| page.get(id).is_some_and(|it| it.object != Some(object)))
    }

    async fn retry(self, bucket: &dyn Bucket) -> Result<(), Error> {
        let (stored, key) = match self {
            Self::Page(attempt) => return read_page(bucket, attempt).await.map(drop),
            Self::Part(stored, Wanted::Chunk(from)) => {
                return read_chunk(bucket, stored, from, &Options::default()).await.map(drop);
            }
            Self::Part(stored, Wanted::Table(kind, first)) => {
                return read_table(bucket, stored, (kind, first), &Options::default()).await.map(drop);
            }
            Self::Part(stored, Wanted::ByAClient(key)) => (stored, key),
        };
        let source = Source::open(bucket, stored, 0).await?;
        match key {
            Key::Footer(_) => Ok(()),
            Key::Run(_, chunk, range) => {
                source.pages(bucket, (chunk, range), (usize::MAX / 2, usize::MAX)).await.map(drop)
            }
            Key::Producers(..) => source.check_table(bucket).await,
        }
    }
}
