//! Uploading what a stopped node holds, so that a restore loses nothing that a majority had.
//!
//! Each folder is salvaged by itself, and nothing is decided here. The restore takes the newest of the nodes' maps,
//! and [the best log](Map::restored) of each partition.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tidelog_control::{Attempt, Folder, JUMP, Kinship, Map, Object};
use tidelog_protocol::wire::{Commits, StagedCommit};
use tidelog_protocol::{
    ClusterId, Ending, LogPosition, Numbered, PartitionId, Timestamp, TransactionId, TransactionRun,
};
use tidelog_storage::{Accepted, Export};

pub use super::outcomes::committed_in;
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
    /// Set if it is of no folder, but of some of a cut's logs.
    #[number(3)]
    pub cut: Option<Replayed>,
}

/// Which logs of which cut a new node has replayed.
#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Replayed {
    /// The number of its catalogue, and how that begins.
    pub(crate) catalogue: u64,
    pub(crate) heading: Vec<u8>,
    /// Those of which it has had every piece.
    pub(crate) complete: BTreeSet<PartitionId>,
}

/// By coordinator shard.
pub type Untold = BTreeMap<u32, Unfinished>;

/// What a folder's log of a coordinator shard says of transactions that have yet to end everywhere.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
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
    /// In an unmarked list, the offsets that its own groups keep aside. They now go with its commits.
    pub staged: Vec<StagedCommit>,
    /// The index of the entry that decided each of its `commits`, or of a later one that it knows to be committed.
    #[number(1)]
    pub decided_at: BTreeMap<TransactionId, u64>,
    /// The transactions that have committed and ended everywhere. The folders that have their markers may be lost.
    #[number(2)]
    pub finished: Vec<TransactionRun>,
    /// An entry that it has had while it was sound, and its node knew of no later term.
    #[number(3)]
    pub accepted: Option<LogPosition>,
    /// The operator says that it is a backup's, or its node has gone on since.
    #[number(4)]
    pub is_old: bool,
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
        // Only the restore can tell which of a log's transactions have committed, so the catalogue keeps its own.
        let offsets_of = |(shard, (index, commits)): &(u32, (u64, Commits))| {
            let own = before.get(shard).map(|(_, it)| (it.transactions.clone(), it.undecided.clone()));
            let (transactions, undecided) = own.unwrap_or_default();
            (*shard, (*index, Commits { transactions, undecided, ..commits.clone() }.into()))
        };
        catalogue::merge(&mut draft.shards, shards.iter().map(offsets_of).collect());
        if draft.shards == before {
            return Ok(());
        }
        draft.manifest = draft.manifest.outdated();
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
    map
}

pub(super) fn is_of_another_history(map: &Map, ours: &Map) -> bool {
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
    Ok(named_lists(bucket, cluster).await?.into_iter().map(|(_, list)| list).collect())
}

pub(crate) async fn named_lists(bucket: &dyn Bucket, cluster: ClusterId) -> Result<Vec<(Name, List)>, Error> {
    let (names, mut lists) = (retried(|| bucket.list_all(SALVAGE)).await?, Vec::new());
    let names = names.iter().filter_map(|name| Name::parse_finished(name));
    let ours = Vec::from_iter(names.filter(|name| matches!(name, Name::Salvage(of, ..) if *of == cluster)));
    for batch in ours.chunks(crate::sizes::AT_ONCE) {
        for (name, list) in
            batch.iter().zip(join_all(batch.iter().map(|name| retried(|| read(bucket, *name)))).await)
        {
            lists.push((*name, list?));
        }
    }
    Ok(lists)
}
