//! A shard as it is at one moment, and reading it.

use std::ops::Range;
use std::time::Duration;

use tidelog_client::Error;
use tidelog_protocol::wire::End;
use tidelog_protocol::{Located, MAX_VALUE_BYTES, Offset, Page, PartitionId, Stream, StreamId, Timestamp};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use crate::PATIENCE;
use crate::error::{Kind, Result};
use crate::pages::Purpose;
use crate::reading::Reading;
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

    /// Where a consumer without a place begins. One that is running asks for a child just as a new one does, and must skip nothing.
    pub async fn horizon(&self, stream: &Stream) -> Result<Offset> {
        let partition = &self.located.partition;
        if stream.settings.added.slot_starts.is_empty() || !partition.parents.is_empty() {
            return Ok(self.offsets.start);
        }
        let earliest = self.session.admin.earliest(stream, partition.range).await?.lowest(partition.range);
        Ok(earliest.min(self.offsets.end).max(self.offsets.start))
    }

    pub fn is_closed(&self) -> bool {
        !self.children.as_ref().is_ok_and(Vec::is_empty)
    }

    /// Pages that cover at least the first of `offsets`, and room for an answer that has them. No room is held between tries, or while the object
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

    /// The offset and the date of the first record among `offsets`, if they have any.
    async fn first_among(&mut self, mut offsets: Range<Offset>) -> Result<Option<(Offset, Timestamp)>> {
        let reading = async {
            while !offsets.is_empty() {
                let pages =
                    self.session.pages.fetch(&mut self.located, offsets.clone(), (1, Purpose::Seek)).await?;
                let Reading { records, next, .. } = Reading::of(&pages, offsets.start, 1)?;
                if let Some(first) = records.first() {
                    return Ok((first.offset < offsets.end).then_some((first.offset, first.saved_at)));
                } else if next == offsets.start {
                    self.look_again().await?;
                }
                offsets.start = next;
            }
            Ok(None)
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
            match self.first_among(middle..doubt.end).await? {
                Some((offset, saved_at)) if saved_at < time => doubt.start = offset + 1,
                _ => doubt.end = middle,
            }
        }
        Ok(doubt.start)
    }
}

fn unserved(_: Elapsed) -> crate::error::Error {
    Kind::ServiceUnavailable
        .because("no node that holds the shard is serving it, or this caller has too many reads under way")
}
