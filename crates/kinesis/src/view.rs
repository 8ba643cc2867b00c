//! A shard as it is at one moment, and reading it.

use std::ops::Range;
use std::time::Duration;

use tidelog_protocol::wire::End;
use tidelog_protocol::{Located, Offset, Page, PartitionId, Timestamp};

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
    /// Empty while it is open.
    pub children: Vec<Located>,
}

impl<'a> View<'a> {
    pub async fn of(session: &'a Session, stream: &'a str, id: PartitionId) -> Result<Self> {
        let located = session.admin.partition(stream, id).await?;
        let (end, children) = match session.admin.end_of(id).await? {
            End::Open(end) => (end, Vec::new()),
            End::Sealed(succession) => (succession.end, succession.children),
        };
        Ok(Self { session, stream, offsets: located.partition.start..end, located, children })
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
