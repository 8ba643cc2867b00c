//! Starting a store.
//!
//! An honest folder's write-ahead log is carried on. Any other is checkpointed into new files, demotions
//! included, so that the same damage is never judged twice.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use tidelog_protocol::{BootId, LogId, LogPosition, NodeId, Random, Version, codec};

use super::Store;
use super::missing::Watch;
use super::reads::Shelf;
use super::room::with_spare_room;
use super::salvage::{Accepted, AcceptedByShards, Salvage};
use super::shared_files::SharedFiles;
use crate::basics::{Basics, Boot};
use crate::error::WriteError;
use crate::log::Shared;
use crate::wal::{Op, Queue, Writer};
use crate::{Disk, Fatal, FileName, Log, OpenError, Options, Proof, Recalled, Tally, Watermark};

/// A note that a start sets to `true` if the folder's files are copies. Only that start can tell.
pub const COPIED_NOTE: &str = "copied";
/// What a copy's logs had [`Accepted`] before a salvage demoted them. That may be tried again.
const ACCEPTED_NOTE: &str = "accepted";
const ACCEPTED_BY_SHARDS_NOTE: &str = "accepted by shards";

/// Adds what an earlier salvage has put in this `note` to what the logs have `accepted` now, and notes it all if they are being demoted.
fn with_noted<K: Copy + Ord + serde::Serialize + serde::de::DeserializeOwned>(
    salvage: &mut Salvage,
    note: &str,
    accepted: BTreeMap<K, LogPosition>,
    log_of: fn(K) -> LogId,
) -> BTreeMap<K, LogPosition> {
    let Some(basics) = &mut salvage.replay.basics else { return accepted };
    let mut all: BTreeMap<K, _> =
        basics.notes.get(note).and_then(|it| codec::decode(it).ok()).unwrap_or_default();
    all.retain(|key, _| salvage.replay.logs.contains_key(&log_of(*key)));
    all.extend(accepted);
    if salvage.is_broken {
        basics.notes.insert(note.into(), codec::encode(&all).into());
    }
    all
}

impl Store {
    /// Reads the folder and durably records a new boot. It blocks. An empty folder becomes a new node, and
    /// so does one that no longer says whose it is.
    ///
    /// A folder that must be migrated is marked with this build's version before that boot, so that older builds refuse it.
    pub fn open(disk: Arc<dyn Disk>, options: Options, random: &mut Random) -> Result<Self, OpenError> {
        let mut salvage = Salvage::read(&disk, &options, NodeId::random(random))?;
        if options.versions.must_migrate(salvage.manifest.version) {
            (salvage.manifest.version, salvage.manifests_agree) = (options.versions.oldest, false);
        }
        Self::start(salvage, disk, options, random)
    }

    /// The same, and it gives entries that the node has had in the terms of their leaders. One that a majority has had so is
    /// committed, however long ago that was. So this much can be learnt from a copy of a folder too.
    pub fn open_to_salvage(
        disk: Arc<dyn Disk>,
        options: Options,
        random: &mut Random,
    ) -> Result<(Self, Accepted, AcceptedByShards), OpenError> {
        let mut salvage = Salvage::read(&disk, &options, NodeId::random(random))?;
        let (partitions, shards) =
            (std::mem::take(&mut salvage.accepted), std::mem::take(&mut salvage.accepted_by_shards));
        let partitions = with_noted(&mut salvage, ACCEPTED_NOTE, partitions, LogId::Partition);
        let shards = with_noted(&mut salvage, ACCEPTED_BY_SHARDS_NOTE, shards, LogId::CoordinatorShard);
        Ok((Self::start(salvage, disk, options, random)?, partitions, shards))
    }

    /// Those that the logs had at this start, before any was demoted. It gives them once.
    pub fn take_accepted(&mut self) -> Accepted {
        std::mem::take(&mut self.accepted)
    }

    fn start(
        mut salvage: Salvage,
        disk: Arc<dyn Disk>,
        options: Options,
        random: &mut Random,
    ) -> Result<Self, OpenError> {
        let (proof, lost_ends, ends) = (salvage.proof(), salvage.lost_ends(&*disk), salvage.ends());
        let accepted = std::mem::take(&mut salvage.accepted);
        let follows_an_old_build =
            options.versions.newest >= Version::SAFEGUARDS && salvage.scan.ends_nameless()?;
        let (basics, boot) = begin_boot(&mut salvage, BootId::random(random));
        let (writer, wal) =
            with_spare_room(&*disk, || record_boot(&disk, &options, &salvage, &basics, boot.first_write))?;

        let shared_files =
            SharedFiles::open(&*disk, &basics, |file| writer.files.has(file), &salvage.manifest)?;
        let shared = Rc::new(Shared::new(disk, options, wal));
        let logs = salvage.replay.logs.into_iter().map(|(id, content)| {
            let log = Log::new(id, content, &shared);
            log.change(|state, _| state.held_snapshot = salvage.snapshots.remove(&id));
            (id, log)
        });
        let (room, next_snapshot_file, jobs, events, counters) = Default::default();
        let mut store = Self {
            logs: logs.collect(),
            held_removals: Default::default(),
            sealed: salvage.sealed,
            drafts: Default::default(),
            copying: Default::default(),
            own_segments: Default::default(),
            without_room: Default::default(),
            dropped_tails: Default::default(),
            leftovers: Default::default(),
            endings: Default::default(),
            watch: Watch::new(writer.files.growth()),
            version: salvage.manifest.version,
            shelf: Shelf::new(&options),
            recent: Default::default(),
            syncs_of_write: 1,
            holds_wal_write: false,
            wal_capacity_bytes: writer.files.recycled_bytes(),
            shared_files,
            rewrites: Default::default(),
            erasing: Default::default(),
            writer: Some(writer),
            shared,
            basics,
            boot,
            proof,
            last_with_entries: match salvage.recalled {
                Recalled::Tally(tally) => tally.last_with_entries,
                _ => Watermark { boot: boot.id, write: boot.first_write },
            },
            ends: (ends, false),
            has_unremembered_loss: false,
            lost_ends,
            accepted,
            unmended: None,
            room,
            next_snapshot_file,
            jobs,
            events,
            counters,
        };
        // A kill may come between the first write and its count, which must not look like a run elsewhere.
        if proof == Proof::Complete {
            store
                .shared
                .disk
                .remember(Tally { last: store.watermark(), last_with_entries: store.last_with_entries })?;
        }
        store.resume_erasing();
        store.resume_leftovers();
        if follows_an_old_build {
            store.renew_now();
        }
        store.sweep_folder()?;
        if store.shared.disk.list()?.iter().any(|file| matches!(file, FileName::Orphan(..))) {
            store.keep_files_of_orphans();
        }
        store.note_short_segments()?;
        // A quota holds only from here on, so that it cannot keep the node from starting.
        store.on_space(store.shared.disk.space()?);
        store.keep_spare_room()?;
        Ok(store)
    }

    /// Removes the files that nothing refers to.
    fn sweep_folder(&mut self) -> Result<(), WriteError> {
        let disk = &self.shared.disk;
        let snapshots: BTreeSet<_> =
            self.logs.values().filter_map(|log| log.state().snapshot_file()).collect();
        for file in disk.list()? {
            let is_used = match file {
                FileName::Manifest(_)
                | FileName::Sealed(_)
                | FileName::Orphan(..)
                | FileName::SetAside(_)
                | FileName::Unchecked(_)
                | FileName::Dropped(0 | 1)
                | FileName::Spare
                | FileName::Salvaged
                | FileName::TailsOfSalvage => true,
                // Those that are not go once the store is running.
                FileName::Shared(_) => true,
                FileName::Wal(_) => self.writer.as_ref().is_some_and(|writer| writer.files.has(file)),
                FileName::Compacted(partition, checksum) => self.drafts.on_found(partition, checksum),
                FileName::Snapshot(_) => snapshots.contains(&file),
                FileName::Segment(partition) => self.has_log(LogId::Partition(partition)),
                FileName::Dropped(_)
                | FileName::Compacting(_)
                | FileName::Incoming(_)
                | FileName::Sorted(_)
                | FileName::SettingAside(_)
                | FileName::UncheckedDraft(_) => false,
            };
            if !is_used {
                disk.remove(file)?;
            } else if let FileName::Wal(_) = file {
                disk.evict(file, 0..disk.size(file)?);
            }
        }
        if let Some(FileName::Snapshot(number)) = snapshots.last() {
            self.next_snapshot_file = number + 1;
        }
        Ok(())
    }

    /// Segments are not read at a start, but one that is cut or missing can be told at a glance.
    fn note_short_segments(&self) -> Result<(), Fatal> {
        for state in self.logs.values().map(Log::state) {
            if let (Some(partition), Some(last)) = (state.partition(), state.content.outline.chunks.last())
                // A stub ends sooner than its chunk would.
                && let least = if self.references(partition).is_some() { last.region.at + 1 } else { last.region.end() }
                && self.shared.disk.size(FileName::Segment(partition))? < least
            {
                self.shared.damage.borrow_mut().note(partition, 0);
            }
        }
        Ok(())
    }
}

/// The basics, with a new boot added.
fn begin_boot(salvage: &mut Salvage, id: BootId) -> (Basics, Boot) {
    let Salvage { manifest, is_new, is_broken, scan, replay, .. } = salvage;
    let from_scratch = || Basics::new(manifest.node, std::mem::take(&mut replay.stray_notes));
    let mut basics = replay.basics.take().unwrap_or_else(from_scratch);
    let found = scan.found();
    // Only a torn write's number is used again. A lost one may have been counted on.
    let first_write = 1 + if *is_broken { scan.newest_seen() } else { found };
    let unheeded = basics.has_unheeded_damage(found);
    let boot = Boot { id, found, first_write, saw_damage: !*is_new && (*is_broken || unheeded) };
    basics.add_boot(boot);
    if scan.is_copy() && !*is_new {
        basics.notes.insert(COPIED_NOTE.into(), codec::encode(&true).into());
    }
    salvage.review_references(&mut basics);
    (basics, boot)
}

/// Makes the boot's first write.
fn record_boot(
    disk: &Arc<dyn Disk>,
    options: &Options,
    salvage: &Salvage,
    basics: &Basics,
    write: u64,
) -> Result<(Writer, Queue), WriteError> {
    let Salvage { manifest, scan, replay, .. } = salvage;
    let mut wal = Queue::new(write - 1, replay.travelled_bytes, options);
    let mut ops = vec![Op::Basics(basics.clone())];
    let Some(mut writer) = scan.writer(options, manifest).filter(|_| !salvage.is_broken) else {
        ops.extend(replay.logs.iter().map(|(id, content)| Op::Log(*id, Box::new(content.image()))));
        let (batch, bytes) = wal.take_all(ops);
        let writer = Writer::bootstrap(disk.clone(), options, manifest.clone(), write, &batch)?;
        wal.on_durable(bytes, bytes as u64);
        return Ok((writer, wal));
    };
    if !salvage.manifests_agree {
        manifest.save(&**disk)?;
    }
    replay.pins.iter().for_each(|(subject, (write, bytes))| wal.pin(*subject, *write, *bytes));
    // The chunks that they refer to are about to be written over.
    ops.extend(replay.placed.keys().map(|id| Op::Log(*id, Box::new(replay.logs[id].image()))));
    ops.extend(salvage.superseded.iter().copied().map(Op::Remove));
    let (batch, bytes) = wal.take_all(ops);
    wal.on_durable(bytes, writer.write(write, &batch, false)?.disk_bytes);
    Ok((writer, wal))
}
