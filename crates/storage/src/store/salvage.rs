//! Reading whatever is in the folder, and judging what may be missing from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidelog_protocol::{LogId, LogPosition, NodeId, PartitionId, Version, marks};

use super::orphans::{contradicts, keep_unnamed_segments, make_orphans};
use super::proof::{self, Proof, has_gone_back};
use super::refill::refill;
use super::replay::Replay;
use crate::basics::{Basics, References};
use crate::content::Content;
use crate::segment::SegmentFile;
use crate::wal::{Manifest, Scan, WalFile};
use crate::{Disk, Fatal, FileName, LogEnds, OpenError, Options, Recalled, Snapshot, Tally, ends};

/// All that could be made of a folder. Logs that may have lost something are demoted, in memory so far.
pub struct Salvage {
    /// The newest copy, or else one that names the write-ahead files that are there.
    pub manifest: Manifest,
    pub manifests_agree: bool,
    /// Nothing said whose folder this is, so it is a new node's.
    pub is_new: bool,
    /// Something that was durable may be gone. That goes for a new folder too.
    pub is_broken: bool,
    pub recalled: Recalled,
    pub scan: Scan,
    pub replay: Replay,
    pub sealed: BTreeSet<PartitionId>,
    /// The numbers of the shared files, in order.
    shared: Vec<u64>,
    /// Logs whose sealed file was in place, with the crash coming before their removal.
    pub superseded: Vec<LogId>,
    /// The snapshots that stand in for entries.
    pub snapshots: BTreeMap<LogId, Snapshot>,
    /// See [`Store::open_to_salvage`](super::Store::open_to_salvage).
    pub accepted: Accepted,
    pub accepted_by_shards: AcceptedByShards,
}

/// For some partitions, the last entry of a sound log, at a time when its node had heard of no later term.
pub type Accepted = BTreeMap<PartitionId, LogPosition>;
/// The same for coordinator shards.
pub type AcceptedByShards = BTreeMap<u32, LogPosition>;

impl Salvage {
    pub fn read(disk: &Arc<dyn Disk>, options: &Options, new_node: NodeId) -> Result<Self, OpenError> {
        let files = disk.list()?;
        let is_read_first = |file: &FileName| matches!(file, FileName::Manifest(_) | FileName::Wal(_));
        make_durable(&**disk, files.iter().filter(|file| is_read_first(file)))?;
        let mut loaded = Manifest::load(&**disk, options.versions)?;
        let mut wal_files = match &loaded {
            Some((manifest, _)) => manifest.files.clone(),
            None => Scan::unlisted(&**disk, &files, options)?,
        };
        let is_in_wal = |file: &FileName| wal_files.iter().any(|it| it.name() == *file);
        make_durable(&**disk, files.iter().filter(|file| !is_read_first(file) && is_in_wal(file)))?;
        disk.sync_folder()?;
        let (scan, mut replay, strangers) = replay_own(disk, options, &mut wal_files, &mut loaded)?;
        if let Some((manifest, _)) = &loaded
            && options.versions.newest >= Version::SAFEGUARDS
            && !replay.has_named_writes
            && let Some(file) = scan.unproven(manifest.node)?
        {
            return Err(OpenError::UnprovenFile(file.name()));
        }
        if !strangers.is_empty() {
            // A shared file stays where it is, for any stubs that refer to it.
            make_orphans(&**disk, &Vec::from_iter(strangers.iter().map(WalFile::name).filter(is_recycled)))?;
        }
        let mut sealed: BTreeSet<_> = files.iter().filter_map(sealed_partition).collect();

        let mut shared: Vec<_> = files.iter().filter_map(shared_number).collect();

        let named_in_wal = replay.basics.as_ref().map(|basics| basics.node);
        let is_new = loaded.is_none() && named_in_wal.is_none();
        if is_new {
            replay = Replay::default();
            make_orphans(&**disk, &Vec::from_iter(files.iter().copied().filter(|file| !is_recycled(file))))?;
            (sealed, shared) = Default::default();
        }
        let node = named_in_wal.unwrap_or(new_node);
        let blank = Manifest { version: Version::NONE, revision: 0, node, files: wal_files, next_shared: 0 };
        let (mut manifest, mut manifests_agree) = loaded.unwrap_or((blank, false));
        // Once its writes have named it they must all do so, even if the manifests are lost.
        if replay.has_named_writes && manifest.version < Version::SAFEGUARDS {
            (manifest.version, manifests_agree) = (Version::SAFEGUARDS, false);
        }
        manifest.next_shared = manifest.next_shared.max(shared.last().map_or(0, |last| last + 1));

        for partition in sealed.clone() {
            if let Some(log) = replay.logs.get(&LogId::Partition(partition))
                && contradicts(disk, partition, log)?
            {
                marks::reached("storage: foreign sealed file disowned");
                tracing::warn!(%partition, "its sealed file has other records than its log, and is kept as an orphan");
                make_orphans(&**disk, &[FileName::Sealed(partition)])?;
                sealed.remove(&partition);
            }
        }
        let is_sealed = |id: &LogId| matches!(id, LogId::Partition(partition) if sealed.contains(partition));
        let superseded = replay.logs.extract_if(.., |id, _| is_sealed(id)).map(|(id, _)| id).collect();
        let (snapshots, lost_snapshot) = load_snapshots(&**disk, &mut replay)?;
        let lost_entries = refill_logs(disk, &mut replay)?;
        // Release 0.2 keeps no tally, so one that is older than its writes is of an upgrade that was taken back. Copying a file
        // dates it anew too.
        let was_run_uncounted = || {
            (Version::FIRST..Version::SAFEGUARDS).contains(&manifest.version)
                && !scan.is_copy()
                && manifest.files.iter().any(|it| disk.is_newer_than_tally(it.name()))
        };
        let recalled = match disk.recall(replay.basics.as_ref().map_or(manifest.node, |basics| basics.node)) {
            tally @ Recalled::Tally(_)
                if has_gone_back(tally, replay.basics.as_ref(), scan.found()) && was_run_uncounted() =>
            {
                Recalled::Nothing
            }
            recalled => recalled,
        };
        let is_suspect = scan.is_suspect() || has_gone_back(recalled, replay.basics.as_ref(), scan.found());
        let accepted_by_shards =
            accepted(
                &replay,
                |id| if let LogId::CoordinatorShard(number) = id { Some(number) } else { None },
            );
        let accepted =
            accepted(&replay, |id| if let LogId::Partition(partition) = id { Some(partition) } else { None });
        demote(&mut replay, is_suspect);
        let lost_a_write = is_suspect || replay.last_lost.is_some();
        let is_broken = lost_a_write || replay.basics.is_none() || lost_snapshot || lost_entries;
        if is_broken && !is_new {
            keep_unnamed_segments(&**disk, &files, |id| {
                sealed.contains(&id) || replay.logs.contains_key(&LogId::Partition(id))
            })?;
        }
        Ok(Self {
            manifest,
            manifests_agree,
            is_new,
            is_broken,
            recalled,
            scan,
            replay,
            sealed,
            shared,
            superseded,
            snapshots,
            accepted,
            accepted_by_shards,
        })
    }

    pub fn proof(&self) -> Proof {
        let (basics, found) = (self.replay.basics.as_ref(), self.scan.found());
        let looks_cut = self.scan.is_cut() || basics.is_some_and(|it| it.has_unheeded_damage(found));
        if self.is_new { Proof::Complete } else { proof::judge(self.recalled, basics, found, looks_cut) }
    }

    /// How far each group's log goes.
    pub fn ends(&self) -> LogEnds {
        let end = |content: &Content| {
            let index = content.tail.last_index();
            LogPosition { term: content.term(index).unwrap_or(0), index }
        };
        self.replay.logs.iter().filter(|(id, _)| **id != LogId::Map).map(|(id, it)| (*id, end(it))).collect()
    }

    /// How far they had gone, if the folder is cut short and its last run was on this machine.
    pub fn lost_ends(&self, disk: &dyn Disk) -> LogEnds {
        let has_run_since =
            |boot| self.replay.basics.as_ref().is_some_and(|it| it.has_run_since(boot, self.scan.found()));
        match self.recalled {
            Recalled::Tally(Tally { last, .. })
                if self.proof() == Proof::CutShort && !has_run_since(last.boot) =>
            {
                ends::decode(&disk.recall_ends(), last.boot).unwrap_or_default()
            }
            _ => LogEnds::new(),
        }
    }

    /// Drops the references of files that are gone. If some may have been lost, any file may need any shared one.
    pub fn review_references(&self, basics: &mut Basics) {
        let open = self
            .replay
            .logs
            .keys()
            .filter_map(|id| if let LogId::Partition(id) = id { Some(*id) } else { None });
        let partitions: BTreeSet<_> = open.chain(self.sealed.iter().copied()).collect();
        basics.references.retain(|partition, _| partitions.contains(partition));
        if let (true, Some(&first), Some(&last)) = (self.is_broken, self.shared.first(), self.shared.last()) {
            let any = References { first, last, from: 0, bytes: 0 };
            for partition in partitions {
                basics.references.entry(partition).and_modify(|known| *known = known.and(any)).or_insert(any);
            }
        }
    }
}

/// Replays the write-ahead log, less any file in which it meets another node's id than the manifest's. A manifest that
/// knows none of the files by their fingerprints may be the stranger itself, and is dropped instead.
pub(crate) fn replay_own(
    disk: &Arc<dyn Disk>,
    options: &Options,
    files: &mut Vec<WalFile>,
    loaded: &mut Option<(Manifest, bool)>,
) -> Result<(Scan, Replay, Vec<WalFile>), Fatal> {
    let mut strangers = Vec::new();
    loop {
        let scan = Scan::without(disk.clone(), files, &strangers)?;
        let nameless =
            loaded.as_ref().map_or(Ok(Vec::new()), |(manifest, _)| scan.nameless(manifest.node))?;
        if !nameless.is_empty() {
            tracing::warn!(file = %nameless[0].name(), "a write-ahead file is not this node's, and is taken for lost");
            strangers.extend(nameless);
            continue;
        }
        let replay = Replay::run(&scan, options)?;
        let is_other = |node: &NodeId| loaded.as_ref().is_some_and(|(manifest, _)| manifest.node != *node);
        let write =
            replay.owners.iter().find(|(node, _)| is_other(node)).map(|(_, write)| scan.file_of(*write));
        let Some(stranger) = write.transpose()?.flatten() else {
            let unnamed = loaded.as_ref().filter(|_| !replay.has_named_writes);
            let odd = unnamed.map(|(manifest, _)| scan.stray(manifest.node)).transpose()?;
            let Some(odd) = odd.flatten() else { return Ok((scan, replay, strangers)) };
            tracing::warn!(file = %odd.name(), "a write-ahead file is out of place, and is taken for lost");
            strangers.push(odd);
            continue;
        };
        let is_known = |file: &WalFile| Ok(disk.fingerprint(file.name())? == file.fingerprint);
        if files.iter().map(is_known).collect::<Result<Vec<_>, Fatal>>()?.contains(&true) {
            marks::reached("storage: another node's write-ahead file");
            tracing::warn!(file = %stranger.name(), "a write-ahead file is another node's, and is taken for lost");
            strangers.push(stranger);
        } else {
            (*loaded, *files) = (None, Scan::unlisted(&**disk, &disk.list()?, options)?);
        }
    }
}

/// A process that was killed leaves changes that can be read but would not survive a loss of power.
/// A write that failed can leave some that no sync will ever save, so the cache is not believed either.
fn make_durable<'a>(disk: &dyn Disk, files: impl Iterator<Item = &'a FileName>) -> Result<(), Fatal> {
    for &file in files {
        disk.sync(file)?;
        let whole = 0..disk.size(file)?;
        disk.evict(file, whole);
    }
    Ok(())
}

fn is_recycled(file: &FileName) -> bool {
    matches!(file, FileName::Wal(_))
}

fn sealed_partition(file: &FileName) -> Option<PartitionId> {
    if let FileName::Sealed(partition) = file { Some(*partition) } else { None }
}

fn shared_number(file: &FileName) -> Option<u64> {
    if let FileName::Shared(number) = file { Some(*number) } else { None }
}

/// Reads the snapshots that stand in for entries, and says whether one was lost along with its log.
fn load_snapshots(disk: &dyn Disk, replay: &mut Replay) -> Result<(BTreeMap<LogId, Snapshot>, bool), Fatal> {
    let (mut snapshots, mut lost) = (BTreeMap::new(), false);
    for (id, content) in replay.logs.iter_mut().filter(|(id, _)| !matches!(id, LogId::Partition(_))) {
        match content.outline.snapshot.as_ref().map(|stored| stored.read(disk)).transpose()? {
            Some(Some(snapshot)) => drop(snapshots.insert(*id, snapshot)),
            Some(None) => {
                marks::reached("storage: snapshot lost");
                lost = true;
                content.outline.snapshot = None;
                if content.outline.trimmed.index > 0 {
                    content.outline.demoted = true;
                    content.note_loss();
                    content.reset(None);
                }
            }
            None => {}
        }
    }
    Ok((snapshots, lost))
}

/// Makes out-of-line entries whole, and says whether any was lost.
fn refill_logs(disk: &Arc<dyn Disk>, replay: &mut Replay) -> Result<bool, Fatal> {
    replay.placed.retain(|id, chunks| replay.logs.contains_key(id) && !chunks.is_empty());
    let mut lost = false;
    for (id, content) in &mut replay.logs {
        let placed = replay.placed.get(id).map_or(&[][..], Vec::as_slice);
        if let LogId::Partition(partition) = id
            && !refill(content, placed, &SegmentFile::open(disk, *partition))?
        {
            tracing::warn!(%partition, "its newest entries are damaged; its log must catch up");
            (content.outline.demoted, lost) = (true, true);
        }
    }
    Ok(lost)
}

/// A folder that is a copy, or has lost its end, is still as it once was. One that has lost a write in the middle is not.
fn accepted<K: Ord>(replay: &Replay, key_of: fn(LogId) -> Option<K>) -> BTreeMap<K, LogPosition> {
    let of_log = |(id, content): (&LogId, &Content)| {
        let key = key_of(*id)?;
        // An election that began afterwards takes nothing from that.
        let before_an_election = || replay.had_in_its_term.get(id).copied().filter(|it| content.has(*it));
        let last = content.last_of_its_term().or_else(before_an_election)?;
        let is_sound = !content.outline.demoted && !replay.is_touched(*id);
        is_sound.then_some((key, last))
    };
    replay.logs.iter().filter_map(of_log).collect()
}

fn demote(replay: &mut Replay, all: bool) {
    let touched: BTreeSet<_> =
        replay.logs.keys().copied().filter(|id| all || replay.is_touched(*id)).collect();
    if touched.is_empty() {
        return;
    }
    tracing::warn!(logs = touched.len(), "the data folder is damaged or is a copy; its logs must catch up");
    for (_, content) in replay.logs.iter_mut().filter(|(id, _)| touched.contains(id)) {
        content.outline.demoted = true;
    }
}
