//! Inspecting and changing consumer groups.

use rand::Rng;
use tidelog_protocol::wire::{
    Description, GroupChange, GroupKey, GroupRequest, GroupResponse, MemberState, Nonce, Request, Response,
    Shards,
};
use tidelog_protocol::{Checkpoint, HashRange};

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
        let lineage = self.describe(stream, true).await?;
        let key = GroupKey { stream: lineage.stream.id, name: group.into() };
        let GroupResponse::Description(state) = self.ask_group(GroupRequest::Describe(key)).await? else {
            return Err(Error::Protocol);
        };
        let committed =
            Checkpoint { stream: lineage.stream.id, range: HashRange::ALL, next: state.committed };
        let members = state.members.into_iter().map(|member| {
            let lag = lag(&lineage, &committed, member.share);
            (member, lag)
        });
        Ok(GroupDescription {
            members: members.collect(),
            lag: lag(&lineage, &committed, HashRange::ALL),
            committed,
        })
    }

    /// Moves a group that has no members to `start`, or makes it there.
    pub async fn reset_group(&self, stream: &str, group: &str, start: Start) -> Result<(), Error> {
        let (waited, options) =
            (self.client.options().call_timeout, ReaderOptions { start, ..Default::default() });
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

    async fn ask_group(&self, request: GroupRequest) -> Result<GroupResponse, Error> {
        let Response::Group(response) = self.call(Request::Group(request)).await? else {
            return Err(Error::Protocol);
        };
        Ok(response)
    }
}

/// About how many records of `range` are above `committed`.
fn lag(lineage: &Description, committed: &Checkpoint, range: HashRange) -> u64 {
    let mut records = 0.0;
    for status in &lineage.partitions {
        let partition = &status.partition;
        let Some(shared) = partition.range.intersection(range) else { continue };
        let end = partition.ending.map_or(status.next_offset, |ending| ending.offset);
        for (run, next) in committed.next.within(shared) {
            let unread = end.saturating_sub(partition.start.max(*next));
            records += unread as f64 * (run.width() as f64 / partition.range.width() as f64);
        }
    }
    records.round() as u64
}
