//! Starting from whatever is in the folder.
//!
//! An honest folder's write-ahead log is carried on. Any other is read as well as it can be and restated
//! into new files, demotions included, so that the same damage is never judged twice.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use tidelog_protocol::{BootId, LogId, NodeId, PartitionId, Random, marks};

use super::basics::Boot;
use super::replay::Replay;
use super::{Basics, Store};
use crate::error::WriteError;
use crate::log::Shared;
use crate::wal::{Manifest, Op, Queue, Scan, Writer};
use crate::{Disk, FileName, Log, OpenError, Options, Snapshot};

impl Store {
    /// Reads the folder and durably records a new boot. It blocks. An empty folder becomes a new node, and
    /// so does one that no longer says whose it is.
    pub fn open(disk: Arc<dyn Disk>, options: Options, random: &mut Random) -> Result<Self, OpenError> {
        let mut files = disk.list()?;
        disk.space()?;
        make_durable(&*disk, &files)?;
        let loaded = Manifest::load(&*disk)?;
        let wal_files = match &loaded {
            Some((manifest, _)) => manifest.files.clone(),
            None => Scan::unlisted(&*disk, &files)?,
        };
        let scan = Scan::new(disk.clone(), &wal_files)?;
        let mut replay = Replay::run(&scan, &options)?;

        let known =
            loaded.as_ref().map(|(manifest, _)| manifest.node).or(replay.basics.as_ref().map(|b| b.node));
        if known.is_none() {
            replay = Replay::default();
            files = set_aside(&*disk, &files)?;
        }
        let node = known.unwrap_or_else(|| NodeId::random(random));
        let sealed: BTreeSet<_> = files.iter().filter_map(sealed_partition).collect();
        let mut ops = drop_sealed_logs(&mut replay, &sealed);
        let (snapshots, lost_snapshot) = load_snapshots(&*disk, &mut replay);
        let is_broken =
            scan.is_suspect() || replay.last_lost.is_some() || replay.basics.is_none() || lost_snapshot;
        demote(&mut replay, scan.is_suspect());

        let found = scan.needed().map_or(0, |needed| *needed.end());
        let first_write = 1 + if is_broken { scan.newest_seen() } else { found };
        let mut basics =
            replay.basics.take().unwrap_or_else(|| Basics::new(node, replay.stray_notes.clone()));
        // A boot that saw damage and then wrote nothing has had no chance to act on it.
        let unheeded = basics.last_boot().is_some_and(|boot| boot.saw_damage && boot.first_write == found);
        let saw_damage = known.is_some() && (is_broken || unheeded);
        let boot = Boot { id: BootId::random(random), found, first_write, saw_damage };
        basics.add_boot(boot);
        ops.push(Op::Basics(basics.clone()));

        let (manifest, copies_agree) =
            loaded.unwrap_or((Manifest { revision: 0, node, files: wal_files }, false));
        let resumed = scan.into_writer(&options, manifest.clone()).filter(|_| !is_broken);
        let (writer, wal) = match resumed {
            Some(writer) => {
                if !copies_agree {
                    manifest.save(&*disk)?;
                }
                carry_on(writer, &options, &replay, first_write, ops)?
            }
            None => start_afresh(&disk, &options, manifest, &replay, first_write, ops)?,
        };
        let shared = Rc::new(Shared::new(disk, options, wal));
        let logs =
            replay.logs.into_iter().map(|(id, content)| (id, Log::new(id, content, &shared))).collect();
        let mut store = Self::new(shared, writer, basics, boot, logs, sealed);
        store.take_stock(&files, snapshots)?;
        Ok(store)
    }

    /// Removes the files that nothing refers to, and notes the segments that are too short.
    fn take_stock(
        &mut self,
        files: &[FileName],
        snapshots: BTreeMap<LogId, Snapshot>,
    ) -> Result<(), OpenError> {
        let disk = self.shared.disk.clone();
        let used: BTreeSet<_> = self.logs.values().filter_map(|log| log.state().snapshot_file()).collect();
        for file in files.iter().copied() {
            let is_used = match file {
                FileName::Manifest(_) | FileName::Sealed(_) | FileName::Orphan(_) => true,
                FileName::Wal(number) => self.writer.as_ref().is_some_and(|writer| writer.uses(number)),
                FileName::Snapshot(_) => used.contains(&file),
                FileName::Segment(partition) => self.logs.contains_key(&LogId::Partition(partition)),
                FileName::Incoming(_) => false,
            };
            if !is_used {
                disk.remove(file)?;
            } else if let FileName::Wal(_) = file {
                disk.evict(file, 0..disk.size(file)?);
            }
        }
        if let Some(FileName::Snapshot(number)) = used.last() {
            self.next_snapshot_file = number + 1;
        }
        for (id, snapshot) in snapshots {
            self.logs[&id].change(|state, _| state.held_snapshot = Some(snapshot));
        }
        for log in self.logs.values() {
            let state = log.state();
            if let (Some(partition), Some(last)) = (state.partition(), state.content.outline.chunks.last())
                && disk.size(FileName::Segment(partition)).unwrap_or(0) < last.region.end()
            {
                self.shared.damage.borrow_mut().note(partition, 0);
            }
        }
        self.on_space(disk.space()?);
        Ok(())
    }
}

/// A process that was killed leaves changes that can be read but would not survive a loss of power.
fn make_durable(disk: &dyn Disk, files: &[FileName]) -> Result<(), WriteError> {
    for file in files.iter().filter(|file| matches!(file, FileName::Manifest(_) | FileName::Wal(_))) {
        disk.sync(*file)?;
    }
    Ok(disk.sync_folder()?)
}

fn sealed_partition(file: &FileName) -> Option<PartitionId> {
    if let FileName::Sealed(partition) = file { Some(*partition) } else { None }
}

/// Sealed files of unknown origin may be another cluster's, and may be the last copies. So they are neither
/// served nor deleted.
fn set_aside(disk: &dyn Disk, files: &[FileName]) -> Result<Vec<FileName>, WriteError> {
    for partition in files.iter().filter_map(sealed_partition) {
        disk.rename(FileName::Sealed(partition), FileName::Orphan(partition))?;
    }
    disk.sync_folder()?;
    Ok(disk.list()?)
}

/// A crash can come between the rename that seals a log and the op that removes it.
fn drop_sealed_logs(replay: &mut Replay, sealed: &BTreeSet<PartitionId>) -> Vec<Op> {
    let is_sealed = |id: &LogId| matches!(id, LogId::Partition(partition) if sealed.contains(partition));
    replay.logs.extract_if(.., |id, _| is_sealed(id)).map(|(id, _)| Op::Remove(id)).collect()
}

/// Reads the snapshots that stand in for entries, and says whether one was lost along with its log.
fn load_snapshots(disk: &dyn Disk, replay: &mut Replay) -> (BTreeMap<LogId, Snapshot>, bool) {
    let (mut snapshots, mut lost) = (BTreeMap::new(), false);
    for (id, content) in replay.logs.iter_mut().filter(|(id, _)| !matches!(id, LogId::Partition(_))) {
        match content.outline.snapshot.as_ref().map(|stored| stored.read(disk)) {
            Some(Some(snapshot)) => drop(snapshots.insert(*id, snapshot)),
            Some(None) => {
                marks::reached("storage: snapshot lost");
                lost = true;
                content.outline.snapshot = None;
                if content.outline.compacted.index > 0 {
                    content.outline.demoted = true;
                    content.reset(None);
                }
            }
            None => {}
        }
    }
    (snapshots, lost)
}

fn demote(replay: &mut Replay, all: bool) {
    let touched: BTreeSet<_> =
        replay.logs.keys().copied().filter(|id| all || replay.is_touched(*id)).collect();
    if touched.is_empty() || !marks::rule("demote what damage touched") {
        return;
    }
    tracing::warn!(logs = touched.len(), "the data folder is damaged or is a copy; its logs must catch up");
    for (_, content) in replay.logs.iter_mut().filter(|(id, _)| touched.contains(id)) {
        content.outline.demoted = true;
    }
}

fn carry_on(
    mut writer: Writer,
    options: &Options,
    replay: &Replay,
    first_write: u64,
    ops: Vec<Op>,
) -> Result<(Writer, Queue), WriteError> {
    let mut wal = Queue::new(first_write - 1, replay.travelled_bytes, options);
    replay.pins.iter().for_each(|(subject, (write, bytes))| wal.pin(*subject, *write, *bytes));
    let (batch, bytes) = wal.take_all(ops);
    wal.on_durable(bytes, writer.write(first_write, &batch)?);
    Ok((writer, wal))
}

fn start_afresh(
    disk: &Arc<dyn Disk>,
    options: &Options,
    manifest: Manifest,
    replay: &Replay,
    first_write: u64,
    mut ops: Vec<Op>,
) -> Result<(Writer, Queue), WriteError> {
    ops.extend(replay.logs.iter().map(|(id, content)| Op::Log(*id, Box::new(content.image()))));
    let mut wal = Queue::new(first_write - 1, 0, options);
    let (batch, bytes) = wal.take_all(ops);
    let writer = Writer::found(disk.clone(), options, manifest, first_write, &batch)?;
    wal.on_durable(bytes, bytes as u64);
    Ok((writer, wal))
}
