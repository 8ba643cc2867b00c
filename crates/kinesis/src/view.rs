//! A shard as it is at one moment, and reading it.

use std::ops::Range;
use std::time::Duration;

use tidelog_client::Error;
use tidelog_protocol::wire::End;
use tidelog_protocol::{Located, MAX_VALUE_BYTES, Offset, Page, PartitionId, StreamId, Timestamp};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Kind, Result};
use crate::pages::Purpose;
use crate::room::Space;
use crate::session::Session;

const BETWEEN_TRIES: Duration = Duration::from_millis(200);

pub(crate) struct View<'a> {
    session: &'a Session,
    stream: &'a str,
    located: Located,
    /// Its records, with every one that was acknowledged before that moment.
    pub offsets: Range<Offset>,
    /// Empty while it is open. It is an error if one is in a bad page of the map, which leaves the shard's own records readable.
    pub children: Result<Vec<Located>>,
}

impl<'a> View<'a> {
    pub async fn of(session: &'a Session, stream: &'a str, id: PartitionId) -> Result<Self> {
        let located = session.pages.rank(session.locate(stream, id).await?);
        let (end, children) = match (session.admin.end_of(id).await, located.partition.ending) {
            (Ok(End::Open(end, _)), _) => (end, Ok(Vec::new())),
            (Ok(End::Sealed(succession)), _) => (succession.end, Ok(succession.children)),
            (Err(Error::Refused(refusal)), Some(ending)) if refusal.is_of_a_bad_page() => {
                (ending.offset, Err(refusal.into()))
            }
            (Err(error), _) => return Err(error.into()),
        };
        Ok(Self { session, stream, offsets: located.partition.start..end, located, children })
    }

    pub fn stream(&self) -> StreamId {
        self.located.partition.stream
    }

    pub fn is_closed(&self) -> bool {
        !self.children.as_ref().is_ok_and(Vec::is_empty)
    }

    /// At least the first of `offsets`, and room for an answer that has them. No room is held between tries, or while the object
    /// store is waited for, since readers of what is down would take it all.
    pub async fn read(&mut self, offsets: Range<Offset>, max_bytes: u32) -> Result<(Vec<Page>, Space)> {
        let (Session { pages, answers, .. }, first) = (self.session, offsets.start..offsets.start + 1);
        let reading = async {
            loop {
                let is_local = !self.located.partition.replicas.is_empty();
                if is_local
                    || !pages.fetch(&mut self.located, first.clone(), (1, Purpose::Probe)).await?.is_empty()
                {
                    // The last record may be of any size.
                    let space = answers.reserve(max_bytes as usize + MAX_VALUE_BYTES).await?;
                    let pages =
                        pages.fetch(&mut self.located, offsets.clone(), (max_bytes, Purpose::Read)).await?;
                    if !pages.is_empty() {
                        return Ok((pages, space));
                    }
                }
                self.look_again().await?;
            }
        };
        timeout(PATIENCE, reading).await.map_err(unserved)?
    }

    async fn read_one(&mut self, offset: Offset) -> Result<Vec<Page>> {
        let reading = async {
            loop {
                let pages = self
                    .session
                    .pages
                    .fetch(&mut self.located, offset..offset + 1, (1, Purpose::Seek))
                    .await?;
                if !pages.is_empty() {
                    return Ok(pages);
                }
                self.look_again().await?;
            }
        };
        timeout(PATIENCE, reading).await.map_err(unserved)?
    }

    async fn look_again(&mut self) -> Result<()> {
        tokio::time::sleep(BETWEEN_TRIES).await;
        self.located =
            self.session.pages.rank(self.session.locate(self.stream, self.located.partition.id).await?);
        Ok(())
    }

    /// The first record saved at `time` or later, by bisection. It is as exact as leaders' clocks agree.
    pub async fn first_since(&mut self, time: Timestamp) -> Result<Offset> {
        let mut doubt = self.offsets.clone();
        while !doubt.is_empty() {
            let middle = doubt.start.midpoint(doubt.end);
            let pages = self.read_one(middle).await?;
            let first = pages.iter().flat_map(Page::iter).flatten().next();
            if first.is_some_and(|record| record.saved_at < time) {
                doubt.start = middle + 1;
            } else {
                doubt.end = middle;
            }
        }
        Ok(doubt.start)
    }
}

fn unserved(_: Elapsed) -> crate::error::Error {
    Kind::ServiceUnavailable
        .because("no node that holds the shard is serving it, or this caller has too many reads under way")
}
