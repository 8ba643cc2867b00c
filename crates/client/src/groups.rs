//! Inspecting and changing consumer groups.

use rand::Rng;
use tidelog_protocol::wire::{
    Description, GroupChange, GroupKey, GroupRequest, GroupResponse, GroupState, MemberState, Nonce, Request,
    Response, Shards,
};
use tidelog_protocol::{Checkpoint, HashRange, Offset, Partition, PartitionId, StreamId};

use crate::client::fresh_random;
use crate::{Admin, Error, ReaderOptions, Start};

/// A group in a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupSummary {
    /// The name of the stream that it reads.
    pub stream: String,
    /// Its own name.
    pub name: String,
    /// How many members it has.
    pub members: u32,
}

/// A group at one moment.
///
/// Lag counts records that are saved and not committed. It is an estimate: it takes a partition's
/// records to be spread evenly over its hashes, and its end to be where its leader last reported it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupDescription {
    /// What has been processed.
    pub committed: Checkpoint,
    /// The whole group's lag.
    pub lag: u64,
    /// Each member, and the lag of its share.
    pub members: Vec<(MemberState, u64)>,
}

impl Admin {
    /// Every group, by stream and name.
    pub async fn groups(&self) -> Result<Vec<GroupSummary>, Error> {
        let (streams, mut all) = (self.streams().await?, Vec::new());
        for shard in 0.. {
            let GroupResponse::Groups(groups, Shards(shards)) =
                self.ask_group(GroupRequest::List(shard)).await?
            else {
                return Err(Error::Protocol);
            };
            all.extend(groups.into_iter().filter_map(|(key, members)| {
                let stream = streams.iter().find(|stream| stream.id == key.stream)?;
                Some(GroupSummary { stream: stream.name.clone(), name: key.name, members })
            }));
            if shard + 1 >= shards {
                break;
            }
        }
        all.sort();
        Ok(all)
    }

    /// A group's members, commits and lag.
    pub async fn describe_group(&self, stream: &str, group: &str) -> Result<GroupDescription, Error> {
        let open = self.describe(stream, false).await?;
        let state = self.group_state(open.stream.id, group).await?;
        let committed = Checkpoint::in_stream(&open.stream, HashRange::ALL, &state.committed);
        let ranges: Vec<_> =
            state.members.iter().map(|member| member.share).chain([HashRange::ALL]).collect();
        let mut lags = self.lags(&open, &committed, &ranges).await?;
        let lag = lags.pop().unwrap_or(0);
        Ok(GroupDescription { members: state.members.into_iter().zip(lags).collect(), lag, committed })
    }

    /// A group's lag alone, against a recent description of its stream's open partitions. This costs the
    /// metadata group nothing, so it suits a monitor.
    pub async fn group_lag(&self, open: &Description, group: &str) -> Result<u64, Error> {
        let state = self.group_state(open.stream.id, group).await?;
        let from = Checkpoint::in_stream(&open.stream, HashRange::ALL, &state.committed);
        Ok(self.lags(open, &from, &[HashRange::ALL]).await?[0])
    }

    /// About how many records of each range are above `from`. It lists only the partitions that have some.
    async fn lags(
        &self,
        open: &Description,
        from: &Checkpoint,
        ranges: &[HashRange],
    ) -> Result<Vec<u64>, Error> {
        let (mut records, mut after) = (vec![0.0; ranges.len()], PartitionId(0));
        loop {
            let Response::Lineage(page) = self.call(Request::Lineage { from: from.clone(), after }).await?
            else {
                return Err(Error::Protocol);
            };
            for partition in page.partitions.iter().map(|located| &located.partition) {
                let place = open.partitions.binary_search_by_key(&partition.id, |it| it.partition.id);
                let reported_end = place.map_or(0, |place| open.partitions[place].next_offset);
                for (records, range) in records.iter_mut().zip(ranges) {
                    *records += unread(partition, reported_end, from, *range);
                }
                after = partition.id;
            }
            if !page.more {
                return Ok(records.into_iter().map(|records| records.round() as u64).collect());
            }
        }
    }

    /// Moves a group that has no members to `start`, or makes it there.
    pub async fn reset_group(&self, stream: &str, group: &str, start: Start) -> Result<(), Error> {
        // A reader that knows the end refuses a checkpoint that is beyond it.
        let until_end = matches!(start, Start::Checkpoint(_));
        let (waited, options) =
            (self.client.options().call_timeout, ReaderOptions { start, until_end, ..Default::default() });
        let timed_out =
            |_| Error::TimedOut { waited, trouble: "the place to move to could not be found".into() };
        let reader =
            tokio::time::timeout(waited, self.client.reader(stream, options)).await.map_err(timed_out)??;
        let Checkpoint { stream, next, .. } = reader.checkpoint();
        drop(reader);
        let reset = GroupChange::Reset(Nonce(fresh_random().random()), next);
        self.ask_group(GroupRequest::Change(GroupKey { stream, name: group.into() }, reset)).await.map(drop)
    }

    /// Forgets a group that has no members.
    pub async fn delete_group(&self, stream: &str, group: &str) -> Result<(), Error> {
        let key = GroupKey { stream: self.describe(stream, false).await?.stream.id, name: group.into() };
        let delete = GroupChange::Delete(Nonce(fresh_random().random()));
        self.ask_group(GroupRequest::Change(key, delete)).await.map(drop)
    }

    async fn group_state(&self, stream: StreamId, group: &str) -> Result<GroupState, Error> {
        let request = GroupRequest::Describe(GroupKey { stream, name: group.into() });
        let GroupResponse::Description(state) = self.ask_group(request).await? else {
            return Err(Error::Protocol);
        };
        Ok(state)
    }

    pub(crate) async fn ask_group(&self, request: GroupRequest) -> Result<GroupResponse, Error> {
        let Response::Group(response) = self.call(Request::Group(request)).await? else {
            return Err(Error::Protocol);
        };
        Ok(response)
    }
}

/// About how many records of `range` a partition has above `committed`. Unless it is sealed, it ends at `reported_end`.
fn unread(partition: &Partition, reported_end: Offset, committed: &Checkpoint, range: HashRange) -> f64 {
    let Some(shared) = partition.range.intersection(range) else { return 0.0 };
    let end = partition.ending.map_or(reported_end, |ending| ending.offset);
    let in_run = |(run, next): (HashRange, &Offset)| {
        let unread = end.saturating_sub(partition.start.max(*next));
        unread as f64 * (run.width() as f64 / partition.range.width() as f64)
    };
    committed.next.within(shared).map(in_run).sum()
}
