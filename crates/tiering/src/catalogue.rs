//! Catalogues: the map and the groups' commits, as the store has them.
//!
//! They form one chain. Each is written under the number after the newest, only if that name is free, and by
//! someone who has read the newest. So a cluster that has been replaced, or a leader with an old map, finds out
//! before it can add to the chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_control::Map;
use tidelog_protocol::codec::stored;
use tidelog_protocol::wire::{Commits, Restored};
use tidelog_protocol::{ClusterId, Numbered, Timestamp, codec, marks};

use crate::name::CATALOGUES;
use crate::{Bucket, Error, Manifest, Name, record};

/// The commits of each shard of the consumer groups, and how far that shard's log had got.
pub(crate) type Shards = BTreeMap<u32, (u64, Arc<Commits>)>;

/// All that a restore needs besides the objects that it names.
#[derive(Clone, Debug, Numbered)]
pub struct Catalogue {
    /// The cluster that has the store.
    pub cluster: ClusterId,
    /// The instant of its cut.
    pub written_at: Timestamp,
    pub(crate) map_index: u64,
    pub(crate) map: Bytes,
    pub(crate) shards: Shards,
    /// What the restore found, if the cluster began with one.
    pub(crate) restored: Option<Restored>,
    /// The shards that its cut had to do without. It has their commits of some other time, if any.
    #[number(1)]
    pub silent_shards: BTreeSet<u32>,
    /// The logs of its unarchived partitions.
    #[number(2)]
    pub manifest: Manifest,
}

impl Catalogue {
    pub(crate) fn new(cluster: ClusterId, written_at: Timestamp, map: &Map, shards: Shards) -> Self {
        Self {
            cluster,
            written_at,
            map_index: map.index(),
            map: stored::encode(map).into(),
            shards,
            restored: None,
            silent_shards: BTreeSet::new(),
            manifest: Manifest::default(),
        }
    }

    /// The newest catalogue and its number, if there is any.
    pub async fn newest(bucket: &dyn Bucket) -> Result<Option<(u64, Self)>, Error> {
        let Some(&number) = numbers(bucket).await?.last() else { return Ok(None) };
        Ok(Some((number, Self::read(bucket, number).await?)))
    }

    pub(crate) async fn read(bucket: &dyn Bucket, number: u64) -> Result<Self, Error> {
        let name = Name::Catalogue(number);
        match record::read(bucket, name).await {
            Err(Error::Damaged(_)) => marks::reached("a catalogue was damaged"),
            read => return read,
        }
        let copy = bucket.get(&Name::CatalogueCopy(number).to_string(), None).await;
        copy.and_then(|bytes| record::decode(name, &bytes)).map_err(|error| match error.bad_object() {
            Some(_) => Error::Failed(format!(
                "{name} is damaged, and has no good copy: put an earlier version of it back, or move it away to go by the one before"
            )),
            None => error,
        })
    }

    /// How its encoding begins. That tells it from another of the same number, which a replica of the bucket may have.
    pub(crate) fn heading(&self) -> Vec<u8> {
        codec::encode(&(self.cluster, self.written_at, self.map_index))
    }

    /// Whether it is a restore's claim. If that is the newest, the restore may have been cut short.
    pub(crate) fn is_a_bare_claim(&self) -> bool {
        self.restored.is_some() && self.map_index == 0
    }

    /// Whether it has every shard as of one instant, and every record that was saved by then. Otherwise it is *ragged*.
    pub fn is_whole(&self) -> bool {
        self.manifest.is_complete() && self.silent_shards.is_empty()
    }

    /// How far a shard had got.
    pub fn shard_index(&self, shard: u32) -> Option<u64> {
        self.shards.get(&shard).map(|(index, _)| *index)
    }

    /// Its map.
    pub fn map(&self) -> Result<Map, Error> {
        stored::decode(&self.map)
            .map_err(|_| Error::Failed("the catalogue is from another version of tidelog".into()))
    }

    /// The commits of all its shards.
    pub fn commits(&self) -> Commits {
        self.shards.values().map(|(_, commits)| &**commits).collect()
    }

    /// The transactions that its shards had yet to decide.
    pub fn undecided(&self) -> Vec<tidelog_protocol::TransactionRun> {
        self.shards.values().flat_map(|(_, commits)| &commits.undecided).copied().collect()
    }

    /// The same catalogue, with another map.
    pub fn with_map(self, map: &Map) -> Self {
        Self::new(self.cluster, self.written_at, map, self.shards)
    }

    /// Copies it to where no sweep looks. Only it says what the objects of its own history are.
    pub(crate) async fn keep_as_superseded(&self, bucket: &dyn Bucket, number: u64) -> Result<(), Error> {
        let bytes = record::encode(Name::Catalogue(number), self);
        bucket.put(&format!("superseded/{number:020}"), bytes).await
    }

    /// Adds it to the chain after the catalogue `newest`, or fails with [`Error::Taken`].
    pub async fn append(&self, bucket: &dyn Bucket, newest: u64) -> Result<u64, Error> {
        let (number, name) = (newest + 1, Name::Catalogue(newest + 1));
        let bytes = record::encode(name, self);
        bucket.create(&name.to_string(), bytes.clone()).await?;
        // Old catalogues are deleted, so a name may be free because the chain has long since passed it.
        if numbers(bucket).await?.last() != Some(&number) {
            marks::reached("a catalogue was written behind the newest");
            return Err(Error::Taken(name.to_string()));
        }
        // It counts with or without its copy.
        _ = bucket.put(&Name::CatalogueCopy(number).to_string(), bytes).await;
        Ok(number)
    }
}

/// The numbers of the catalogues that there are, in order.
pub(crate) async fn numbers(bucket: &dyn Bucket) -> Result<Vec<u64>, Error> {
    let number = |name: &String| match Name::parse_finished(name)? {
        Name::Catalogue(number) => Some(number),
        _ => None,
    };
    Ok(bucket.list_all(CATALOGUES).await?.iter().filter_map(number).collect())
}

/// Fails unless this is still the store that was seen to have the catalogue `number`.
pub(crate) async fn confirm(bucket: &dyn Bucket, number: u64) -> Result<(), Error> {
    if has(bucket, Name::Catalogue(number)).await? {
        return Ok(());
    }
    numbers(bucket).await?.pop().filter(|newest| *newest >= number).map(drop).ok_or_else(none_found)
}

/// A store takes far longer over a listing than over this, and charges more.
pub(crate) async fn has(bucket: &dyn Bucket, name: Name) -> Result<bool, Error> {
    match bucket.get(&name.to_string(), Some(0..1)).await {
        Err(Error::Missing(_)) => Ok(false),
        read => read.map(|_| true),
    }
}

/// A cluster claims its store before it uses it, so this store is another one under the same URL.
pub(crate) fn none_found() -> Error {
    Error::Failed(
        "it has no catalogue: either the URL means another store on this node, or it has been emptied, and \
         `tidelog init --object-store` must be run again"
            .into(),
    )
}

/// Marks how far a shard had got as having a term too, above its index.
const HAS_TERM: u64 = 1 << 63;
const INDEX_BITS: u32 = 40;

/// How far a salvaged log has got. Its end may be a deposed leader's, which is no later for being longer.
pub fn progress_of_a_log(term: u64, index: u64) -> u64 {
    let fits = index >> INDEX_BITS == 0 && term < HAS_TERM >> INDEX_BITS;
    if fits { HAS_TERM | term << INDEX_BITS | index } else { index }
}

/// Two salvaged logs are in Raft's order. A running shard's word is committed, and has only an index.
fn is_later(theirs: u64, ours: u64) -> bool {
    let index = |it: u64| if it < HAS_TERM { it } else { it % (1 << INDEX_BITS) };
    if theirs.min(ours) >= HAS_TERM { theirs > ours } else { (index(theirs), theirs) > (index(ours), ours) }
}

/// Keeps the later word of each shard.
pub(crate) fn merge(ours: &mut Shards, theirs: Shards) {
    for (shard, (index, commits)) in theirs {
        match ours.get_mut(&shard) {
            Some(known) if !is_later(index, known.0) => {}
            // The last catalogue shares these.
            Some(known) if known.1 == commits => known.0 = index,
            _ => _ = ours.insert(shard, (index, commits)),
        }
    }
}

#[test]
fn a_deposed_leaders_longer_log_hides_no_commits_in_whatever_order_folders_are_salvaged() {
    let (catalogued, deposed, saved) = (10, progress_of_a_log(2, 14), progress_of_a_log(3, 12));
    for words in [[catalogued, deposed, saved], [catalogued, saved, deposed], [12, saved, deposed]] {
        let mut shards = Shards::new();
        words.into_iter().for_each(|it| merge(&mut shards, [(0, (it, Arc::default()))].into()));
        assert_eq!(shards[&0].0, saved);
    }
    assert!(is_later(13, saved) && !is_later(saved, 13), "an old folder overrules the running cluster");
}
