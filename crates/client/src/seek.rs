//! Finding a place in a stream by time.

use tidelog_protocol::wire::{End, Request, Response};
use tidelog_protocol::{Checkpoint, HashRange, PartitionId, RangeMap, Timestamp, timing};

use crate::machine::{Search, Seeker};
use crate::{Admin, Driver, Error};

impl Admin {
    /// The place in `range` just before the records that were saved at `time` or later, to read from or to reset a group to.
    ///
    /// Records are dated by their partitions' leaders, so it is as exact as those clocks agree. A time before all that is
    /// kept gives the oldest record, and one in the future gives the present end.
    pub async fn checkpoint_at(
        &self,
        stream: &str,
        range: HashRange,
        time: Timestamp,
    ) -> Result<Checkpoint, Error> {
        let stream = self.stream(stream).await?;
        let searches = self.partitions_at(Checkpoint::origin(stream.id, range), time).await?;
        let driver =
            Driver::spawn(&self.client, Seeker::new(self.client.endpoints(), &stream, time, searches));
        let waited = self.client.options().call_timeout;
        let timed_out = |_| Error::TimedOut { waited, trouble: "a partition is not being served".into() };
        let found = tokio::time::timeout(waited, driver.poll(|seeker, _| seeker.found(), |_, _| false));
        Ok(Checkpoint::in_stream(&stream, range, &found.await.map_err(timed_out)??))
    }

    /// For each hash, the first partition that may have records from `time` on.
    async fn partitions_at(&self, from: Checkpoint, time: Timestamp) -> Result<Vec<Search>, Error> {
        let (mut searches, mut unplaced, mut after) =
            (Vec::new(), RangeMap::from_iter([from.range]), PartitionId(0));
        loop {
            let Response::Lineage(page) = self.call(Request::Lineage { from: from.clone(), after }).await?
            else {
                return Err(Error::Protocol);
            };
            for partition in page.partitions.into_iter().map(|located| located.partition) {
                after = partition.id;
                let ranges: Vec<_> = unplaced.ranges_within(partition.range).collect();
                let end = match partition.ending {
                    _ if ranges.is_empty() => continue,
                    Some(ending) if ending.last_saved_at < time => continue,
                    Some(ending) => ending.offset,
                    None => match self.end_of(partition.id).await? {
                        End::Open(end) => end,
                        End::Sealed(succession) => succession.end,
                    },
                };
                unplaced.set(partition.range, false);
                searches
                    .extend(ranges.into_iter().map(|range| Search { range, offsets: partition.start..end }));
            }
            match (unplaced.ranges().next(), page.more) {
                (None, _) => return Ok(searches),
                (Some(_), true) => {}
                // This page came from a node that has yet to hear of a seal that an earlier page told of.
                (Some(_), false) => tokio::time::sleep(timing::RETRY).await,
            }
        }
    }
}
