//! A shard as it is at one moment, and reading it.

use std::ops::Range;
use std::time::Duration;

use tidelog_client::Error;
use tidelog_protocol::wire::End;
use tidelog_protocol::{Located, Offset, Page, PartitionId, StreamId, Timestamp};

use crate::PATIENCE;
use crate::error::{Kind, Result};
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
        let located = session.admin.partition(stream, id).await?;
        let (end, children) = match (session.admin.end_of(id).await, located.partition.ending) {
            (Ok(End::Open(end)), _) => (end, Ok(Vec::new())),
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

    /// At least the first of `offsets`.
    pub async fn read(&mut self, offsets: Range<Offset>, max_bytes: u32) -> Result<Vec<Page>> {
        let reading = async {
            loop {
                let pages = self.session.pages.fetch(&self.located, offsets.clone(), max_bytes).await;
                if !pages.is_empty() {
                    return Ok(pages);
                }
                tokio::time::sleep(BETWEEN_TRIES).await;
                self.located = self.session.admin.partition(self.stream, self.located.partition.id).await?;
            }
        };
        let unserved = |_| Kind::ServiceUnavailable.because("no node that holds the shard is serving it");
        tokio::time::timeout(PATIENCE, reading).await.map_err(unserved)?
    }

    /// The first record saved at `time` or later, by bisection. It is as exact as leaders' clocks agree.
    pub async fn first_since(&mut self, time: Timestamp) -> Result<Offset> {
        let mut doubt = self.offsets.clone();
        while !doubt.is_empty() {
            let middle = doubt.start.midpoint(doubt.end);
            let pages = self.read(middle..middle + 1, 1).await?;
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
