//! Inspecting and changing consumer groups.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidelog_protocol::timing::{RECENT, RETRY};
use tidelog_protocol::wire::{
    Description, Earliest, GroupChange, GroupKey, GroupRequest, GroupResponse, GroupState, MemberState,
    Nonce, RecordId, Refusal, Request, Response, Shards,
};
use tidelog_protocol::{
    Checkpoint, HashRange, Offset, Partition, PartitionId, RangeMap, StreamId, Timestamp,
};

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
    /// The last records that it has been told to [pass over](Admin::skip_record).
    pub skipped: Vec<RecordId>,
}

impl Admin {
    /// Every group, by stream and name.
    pub async fn groups(&self) -> Result<Vec<GroupSummary>, Error> {
        let mut groups = Vec::new();
        for shard in 0.. {
            let GroupResponse::Groups(more, Shards(shards)) =
                self.ask_group(GroupRequest::List(shard)).await?
            else {
                return Err(Error::Protocol);
            };
            groups.extend(more);
            if shard + 1 >= shards {
                break;
            }
        }
        let names = self.names_of(groups.iter().map(|(key, _)| key.stream).collect()).await?;
        let summary = |(key, members): (GroupKey, u32)| {
            Some(GroupSummary { stream: names.get(&key.stream)?.clone(), name: key.name, members })
        };
        let mut all: Vec<_> = groups.into_iter().filter_map(summary).collect();
        all.sort();
        Ok(all)
    }

    /// The names of at least those of `wanted` that have not been deleted. A list of streams may be old, so it cannot show that.
    async fn names_of(&self, mut wanted: BTreeSet<StreamId>) -> Result<BTreeMap<StreamId, String>, Error> {
        let waited = self.client.options().call_timeout;
        let listing = async {
            loop {
                let names: BTreeMap<_, _> =
                    self.streams_and_trail().await?.into_iter().map(|it| (it.id, it.name)).collect();
                // Ids rise, so a list that has a later stream has heard of this one's deletion.
                let is_unheard_of = |id: &&StreamId| names.keys().next_back() < Some(id);
                let Some(&id) = wanted.last().filter(is_unheard_of) else { return Ok(names) };
                let (from, after) = (Checkpoint::origin(id, HashRange::ALL), PartitionId(u64::MAX - 1));
                match self.call(Request::Lineage { from, after }).await {
                    Err(Error::Refused(Refusal::UnknownStream(_))) => _ = wanted.remove(&id),
                    other => other.map(|_| tokio::time::sleep(RETRY))?.await,
                }
            }
        };
        let timed_out = |_| Error::TimedOut { waited, trouble: "the list of streams is old".into() };
        tokio::time::timeout(waited, listing).await.map_err(timed_out)?
    }

    /// A group's members, commits and lag.
    pub async fn describe_group(&self, stream: &str, group: &str) -> Result<GroupDescription, Error> {
        let (id, open) = (self.current_stream(stream).await?.id, self.describe(stream, false).await?);
        if open.stream.id != id {
            let why =
                format!("stream `{stream}` has been made again, and a node has yet to hear of it: try again");
            return Err(Refusal::Unavailable(why).into());
        }
        let group = self.describe_group_in(&open, group).await?;
        // A group must be described even while its records cannot be read.
        let anchored =
            tokio::time::timeout(RECENT, self.anchored(&open.stream, group.committed.clone())).await;
        Ok(GroupDescription {
            committed: anchored.ok().and_then(Result::ok).unwrap_or(group.committed),
            ..group
        })
    }

    /// The same, against a recent description of its stream's open partitions. It reads no record, so its checkpoint is bare offsets.
    pub async fn describe_group_in(
        &self,
        open: &Description,
        group: &str,
    ) -> Result<GroupDescription, Error> {
        let state = self.group_state(open.stream.id, group).await?;
        let committed = Checkpoint::in_stream(&open.stream, self.mark(), HashRange::ALL, &state.committed);
        let ranges: Vec<_> =
            state.members.iter().map(|member| member.share).chain([HashRange::ALL]).collect();
        let mut lags = self.lags(open, &committed, &ranges).await?;
        let lag = lags.pop().unwrap_or(0);
        Ok(GroupDescription {
            members: state.members.into_iter().zip(lags).collect(),
            lag,
            committed,
            skipped: state.skipped,
        })
    }

    /// A group's lag alone, against a recent description of its stream's open partitions. This costs the
    /// metadata group nothing, so it suits a monitor.
    pub async fn group_lag(&self, open: &Description, group: &str) -> Result<u64, Error> {
        let state = self.group_state(open.stream.id, group).await?;
        let from = Checkpoint::in_stream(&open.stream, self.mark(), HashRange::ALL, &state.committed);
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
        let open = if start == Start::Earliest { Some(self.open_partitions(stream).await?) } else { None };
        let (waited, options) =
            (self.client.options().call_timeout, ReaderOptions { start, until_end, ..Default::default() });
        let timed_out =
            |_| Error::TimedOut { waited, trouble: "the place to move to could not be found".into() };
        let opening = async { self.client.reader(stream, options).await?.vetted().await };
        let reader = tokio::time::timeout(waited, opening).await.map_err(timed_out)??;
        let Checkpoint { stream, next, .. } = reader.checkpoint();
        drop(reader);
        self.replace_group(GroupKey { stream, name: group.into() }, Some(next), open).await
    }

    /// As far as a node knows. Older ones, even of an earlier stream of this name, only let a group follow the floor less far.
    async fn open_partitions(&self, stream: &str) -> Result<RangeMap<PartitionId>, Error> {
        let Response::Resolve(_, routes) = self.call(Request::Resolve(stream.into())).await? else {
            return Err(Error::Protocol);
        };
        let mut open = RangeMap::default();
        routes.partitions.into_iter().for_each(|(range, partition)| open.set(range, partition));
        Ok(open)
    }

    /// Where a member that is to start at `time` begins `group`. One that exists has no use for it, so a time to come will do.
    pub async fn start_of_group(&self, stream: &str, group: &str, time: Timestamp) -> Result<Start, Error> {
        match self.start_at(stream, HashRange::ALL, time).await {
            Err(Error::TimeToCome) => match self.describe_group(stream, group).await {
                Err(Error::Refused(Refusal::NotFound(_))) => Err(Error::TimeToCome),
                other => other.map(|_| Start::Earliest),
            },
            start => start,
        }
    }

    /// Forgets a group that has no members.
    pub async fn delete_group(&self, stream: &str, group: &str) -> Result<(), Error> {
        let key = GroupKey { stream: self.current_stream(stream).await?.id, name: group.into() };
        self.replace_group(key, None, None).await
    }

    /// Puts a group at `start`, or deletes it. A request that comes late undoes nothing.
    async fn replace_group(
        &self,
        key: GroupKey,
        start: Option<RangeMap<Offset>>,
        open: Option<RangeMap<PartitionId>>,
    ) -> Result<(), Error> {
        let (nonce, mut date) = (Nonce(fresh_random().random()), 0);
        let (began, waited) = (tokio::time::Instant::now(), self.client.options().call_timeout);
        while began.elapsed() < waited {
            let change = match (start.clone(), open.clone()) {
                (Some(start), Some(open)) => {
                    GroupChange::DatedToEarliest(date, nonce, Earliest { start, open })
                }
                (start, _) => GroupChange::Dated { date, nonce, start },
            };
            match self.ask_group(GroupRequest::Change(key.clone(), change)).await? {
                GroupResponse::Outdated(later) => date = later,
                _ => return Ok(()),
            }
        }
        Err(Error::TimedOut { waited, trouble: "the group keeps changing".into() })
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
