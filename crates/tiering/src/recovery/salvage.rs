//! Uploading what a stopped node holds, so that a restore loses nothing that a majority had.
//!
//! Each folder is salvaged by itself, and nothing is decided here. The restore takes the newest of the nodes' maps,
//! and [the best log](Map::restored) of each partition.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_control::{Attempt, COORDINATOR_SHARDS, Folder, JUMP, Kinship, Map, Object};
use tidelog_protocol::wire::{Commits, StagedCommit};
use tidelog_protocol::{
    ClusterId, Ending, LogPosition, NodeId, Numbered, PartitionId, Timestamp, TransactionId,
};
use tidelog_storage::{Accepted, Export};

use crate::bucket::retried;
pub use crate::catalogue::progress_of_a_log;
use crate::catalogue::{self, Shards};
use crate::name::SALVAGE;
use crate::uploads::{self, Failure};
use crate::{Bucket, Catalogue, Error, Name, record};

/// What has been salvaged from one folder.
#[derive(Debug, Numbered)]
pub struct List {
    /// The node's copy of the map.
    pub map: Map,
    /// Its logs and files.
    pub folder: Folder,
    /// Where its log of the metadata group leads, if that is further.
    #[number(1)]
    pub proposed: Option<Proposed>,
    /// What its logs say of transactions.
    #[number(2)]
    pub untold: Untold,
}

/// By coordinator shard.
pub type Untold = BTreeMap<u32, Unfinished>;

/// What a folder's log of a coordinator shard says of transactions that have yet to end everywhere.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Unfinished {
    /// The log's last entry.
    pub last: LogPosition,
    /// It may have gone back in time, so it is no part of a majority.
    pub is_demoted: bool,
    /// How far it has got, as [`add_commits`] is told.
    pub progress: u64,
    /// The transactions that it has committed, each with the groups that have its offsets.
    pub commits: Vec<(TransactionId, Vec<String>)>,
    /// The same, as far as it knows itself to be committed.
    pub sure_commits: Vec<(TransactionId, Vec<String>)>,
    /// The offsets that its own groups keep aside.
    pub staged: Vec<StagedCommit>,
}

/// The map after all of a voter's log. A change is confirmed before any folder shows it to be committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposed {
    /// That map.
    pub map: Map,
    /// The log's last entry.
    pub last: LogPosition,
}

/// The attempt under which to upload, for any number drawn at random. The old cluster's sweeper takes it for one
/// that has yet to begin, and the restored cluster's for one that has ended.
pub fn attempt(map: &Map, draw: u64) -> Attempt {
    Attempt(map.last_attempt().0 + JUMP / 2 + draw % (JUMP / 4))
}

/// Whether a salvage of this cluster's folders may have drawn it, and the cluster has yet to get that far.
pub(crate) fn may_have_drawn(map: &Map, attempt: Attempt) -> bool {
    (JUMP / 4..=JUMP / 4 * 3).contains(&attempt.0.saturating_sub(map.last_attempt().0))
}

/// Uploads one partition and reads it back. It gives `None` if the folder's own copy is damaged.
pub async fn upload(
    bucket: &dyn Bucket,
    name: (PartitionId, Attempt),
    ending: Ending,
    export: Export,
) -> Result<Option<Object>, Error> {
    match uploads::write(bucket, name, ending, export).await {
        Ok(object) => Ok(Some(object)),
        Err(Failure::File) => Ok(None),
        Err(Failure::Store(error)) => Err(error),
    }
}

/// Whether the store says outright that it has no such object.
pub async fn is_missing(bucket: &dyn Bucket, (id, attempt): (PartitionId, Attempt)) -> Result<bool, Error> {
    match bucket.get(&Name::Data(id, attempt).to_string(), Some(0..1)).await {
        Err(Error::Missing(_)) => Ok(true),
        got => got.map(|_| false),
    }
}

/// Makes a folder's uploads count. They replace none that were made before, since this folder may be an old copy.
pub async fn publish(
    bucket: &dyn Bucket,
    (cluster, attempt): (ClusterId, Attempt),
    list: &List,
) -> Result<(), Error> {
    record::write(bucket, Name::Salvage(cluster, list.folder.node, attempt), list).await
}

/// An unmarked list may be followed by what its logs have [`Accepted`], and that by what was [`Proposed`] and is [`Untold`].
pub(crate) async fn read(bucket: &dyn Bucket, name: Name) -> Result<List, Error> {
    let bytes = bucket.get(&name.to_string(), None).await?;
    if !record::is_unmarked(&bytes) {
        return record::decode::<List>(name, &bytes);
    }
    let longest = record::decode::<(List, Accepted, Option<Proposed>, Untold)>(name, &bytes)
        .map(|(list, accepted, proposed, untold)| (List { proposed, untold, ..list }, accepted));
    let Ok((mut list, accepted)) = longest.or_else(|_| record::decode::<(List, Accepted)>(name, &bytes))
    else {
        return record::decode::<List>(name, &bytes);
    };
    list.folder.logs.iter_mut().for_each(|(id, log)| log.accepted = accepted.get(id).copied());
    Ok(list)
}

/// Whether any cluster has claimed the store.
pub async fn has_catalogues(bucket: &dyn Bucket) -> Result<bool, Error> {
    Ok(!catalogue::numbers(bucket).await?.is_empty())
}

/// Readies a store for the folders of `cluster`, unless it has something already. It is as if that had claimed it.
pub async fn claim(bucket: &dyn Bucket, cluster: ClusterId) -> Result<(), Error> {
    if has_catalogues(bucket).await? {
        return Ok(());
    }
    match Catalogue::new(cluster, Timestamp(0), &Map::default(), Shards::new()).append(bucket, 0).await {
        Ok(_) | Err(Error::Taken(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Adds a catalogue with a folder's commits of consumer groups, if any of them are later than the newest one's.
/// Each comes with its shard's number, and with how far that had got.
pub async fn add_commits(
    bucket: &dyn Bucket,
    cluster: ClusterId,
    shards: &[(u32, (u64, Commits))],
) -> Result<(), Error> {
    loop {
        let newest = Catalogue::newest(bucket).await?.filter(|(_, newest)| newest.cluster == cluster);
        let (number, mut draft) = newest.ok_or_else(catalogue::none_found)?;
        let before = draft.shards.clone();
        catalogue::merge(
            &mut draft.shards,
            shards.iter().cloned().map(|(shard, (index, it))| (shard, (index, it.into()))).collect(),
        );
        if draft.shards == before {
            return Ok(());
        }
        match draft.append(bucket, number).await {
            Err(Error::Taken(_)) => {}
            appended => return appended.map(drop),
        }
    }
}

/// Whether a folder with this map is of a copy of the cluster that has `catalogued`, and has gone its own way.
pub fn is_of_a_copy(map: &Map, catalogued: &Map) -> bool {
    let has_parted = map.replaced_by().is_some()
        || map.index() >= catalogued.index() && !map.follows(catalogued)
        || is_of_another_history(map, catalogued);
    has_parted && catalogued.bootstrap().is_some()
}

/// The map to restore. It is the newest that is known to be committed, and then what the next leader would have made of
/// that: the best log of a majority has every confirmed change.
pub(crate) fn newest_map(catalogued: Map, lists: &[List]) -> Map {
    let newer = lists.iter().map(|list| &list.map).filter(|map| map.index() > catalogued.index());
    let committed = newer.max_by_key(|map| map.index()).unwrap_or(&catalogued);
    let goes_on = |it: &&Proposed| it.map.index() > committed.index() && it.map.follows(committed);
    let best = lists.iter().flat_map(|list| &list.proposed).filter(goes_on).max_by_key(|it| it.last);
    let mut map = best.map_or(committed, |it| &it.map).clone();
    lists.iter().for_each(|list| map.adopt_revocations(&list.map));
    map.note_late_commits(&untold_commits(&map, lists));
    map
}

/// A commit is confirmed before its markers are written. It counts if a log knows it to be committed, or the best log of an
/// intact majority has it. Only such a log is sure to have the offsets that were staged, without which a job would write the records again.
fn untold_commits(map: &Map, lists: &[List]) -> BTreeSet<TransactionId> {
    let ours = Vec::from_iter(lists.iter().filter(|list| !is_of_another_history(&list.map, map)));
    // A node that has run since its salvage may have aborted what that commits.
    let folders = Vec::from_iter(ours.iter().map(|list| list.folder.clone()));
    let current = ours.iter().filter(|list| !list.folder.is_outdated(map, &folders));
    let best_log = |(shard, voters): (u32, &Vec<NodeId>)| {
        let intact = current.clone().filter(|list| list.folder.is_intact);
        let logs = intact.filter_map(|list| Some((list.folder.node, list.untold.get(&shard)?)));
        let logs = Vec::from_iter(logs.filter(|(_, log)| !log.is_demoted));
        let present = voters.iter().filter(|voter| logs.iter().any(|(node, _)| node == *voter)).count();
        let best = logs.iter().map(|(_, log)| *log).max_by_key(|log| log.last);
        Some((shard, best.filter(|_| 2 * present > voters.len())?))
    };
    let best = BTreeMap::from_iter((0..).zip(map.coordinator_shards()).filter_map(best_log));
    let has_offsets =
        |group: &String| best.contains_key(&Commits::shard_of_kafka_group(group, COORDINATOR_SHARDS));
    let members = current.clone().filter(|list| map.node(list.folder.node).is_some());
    let sure = members.flat_map(|list| list.untold.values()).flat_map(|log| &log.sure_commits);
    let commits = best.values().flat_map(|log| &log.commits).chain(sure);
    commits.filter(|(_, groups)| groups.iter().all(has_offsets)).map(|(id, _)| *id).collect()
}

/// Where a shard's commits are those of a salvaged log, adds what that had staged for the transactions that `map` knows to have committed.
pub(crate) fn settle_offsets(shards: &mut Shards, map: &Map, lists: &[List]) {
    for (shard, (progress, commits)) in shards {
        let ours = lists.iter().filter(|list| !is_of_another_history(&list.map, map));
        if let Some(log) =
            ours.filter_map(|list| list.untold.get(shard)).find(|log| log.progress == *progress)
        {
            Arc::make_mut(commits).settle(&log.staged, map.late_commits());
        }
    }
}

fn is_of_another_history(map: &Map, ours: &Map) -> bool {
    matches!(ours.kinship(map.point()), Kinship::Superseded | Kinship::Forked)
}

/// The folders of `lists`, without what is of another history than `map`. Earlier builds' maps do not say which theirs is,
/// but they do say what each id was.
pub(crate) fn folders_for(map: &Map, lists: &[List]) -> Vec<Folder> {
    let ours = lists.iter().filter(|list| !is_of_another_history(&list.map, map));
    let folder = |list: &List| {
        let origin = |map: &Map, id| Some((map.stream_of(id)?, map.planned_at(id))).filter(|it| it.1 > 0);
        let mut folder = list.folder.clone();
        folder.logs.retain(|id, _| origin(map, *id).zip(origin(&list.map, *id)).is_none_or(|(a, b)| a == b));
        folder.is_intact &= folder.logs.len() == list.folder.logs.len();
        folder
    };
    ours.map(folder).collect()
}

/// All that has been salvaged of a cluster.
pub async fn lists(bucket: &dyn Bucket, cluster: ClusterId) -> Result<Vec<List>, Error> {
    let mut lists = Vec::new();
    for name in
        retried(|| bucket.list_all(SALVAGE)).await?.iter().filter_map(|name| Name::parse_finished(name))
    {
        if matches!(name, Name::Salvage(of, ..) if of == cluster) {
            lists.push(retried(|| read(bucket, name)).await?);
        }
    }
    Ok(lists)
}

#[cfg(test)]
mod tests {
    use tidelog_control::Change;
    use tidelog_protocol::Member;
    use tidelog_protocol::wire::Bootstrap;

    use super::*;

    /// It is so long, and has this one commit untold.
    fn log(index: u64, commit: u64) -> Unfinished {
        let (is_demoted, progress, sure_commits, staged) = Default::default();
        let (last, commits) = (LogPosition { term: 1, index }, vec![(TransactionId(commit), Vec::new())]);
        Unfinished { last, is_demoted, progress, commits, sure_commits, staged }
    }

    /// Each folder of three voters is intact or not, and has such a log of every shard.
    fn commits_kept(folders: &[(bool, Unfinished)]) -> Vec<u64> {
        let member = |id| Member { id: NodeId(id), address: format!("node{id}:1").as_str().into() };
        let (cluster, voters) = (ClusterId(1), (1..=3).map(member).collect());
        let mut map = Map::default();
        let bootstrap =
            Bootstrap { cluster, voters, restore_from: None, version: tidelog_protocol::Version::FIFTH };
        map.apply(1, &Change::Bootstrap(bootstrap));
        let list = |(node, (is_intact, log)): (u64, (bool, Unfinished))| List {
            map: map.clone(),
            folder: Folder { node: NodeId(node), boots: Vec::new(), is_intact, logs: BTreeMap::new() },
            proposed: None,
            untold: (0..COORDINATOR_SHARDS).map(|shard| (shard, log.clone())).collect(),
        };
        let lists = Vec::from_iter((1..).zip(folders.iter().cloned()).map(list));
        newest_map(map, &lists).late_commits().iter().map(|it| it.0).collect()
    }

    #[test]
    fn only_the_best_log_of_an_intact_majority_vouches_for_a_commit() {
        assert_eq!(commits_kept(&[(true, log(5, 1)), (true, log(6, 2)), (true, log(4, 3))]), [2]);
        assert_eq!(commits_kept(&[(true, log(5, 1)), (true, log(4, 2)), (false, log(6, 3))]), [1]);
        assert_eq!(commits_kept(&[(true, log(5, 1))]), [0; 0], "a later leader may have aborted it");
        for backup in [(false, log(4, 2)), (true, Unfinished { is_demoted: true, ..log(4, 2) })] {
            assert_eq!(commits_kept(&[(true, log(5, 1)), backup]), [0; 0], "a backup makes no majority");
        }
    }

    #[test]
    fn a_lone_log_vouches_for_what_it_knows_to_be_committed_unless_that_has_offsets() {
        let sure_commits = vec![(TransactionId(1), Vec::new()), (TransactionId(2), vec!["job".into()])];
        assert_eq!(commits_kept(&[(true, Unfinished { sure_commits, ..log(5, 3) })]), [1]);
    }
}
