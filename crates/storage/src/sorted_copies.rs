//! Copies of chunks in [an object's layout](crate::object), for narrow readers that are too far apart to
//! [share runs](crate::shared_runs) in memory. Each then unpacks only its own frames.
//!
//! They are a cache, in at most two `sorted-N` files. Nothing syncs those or relies on them, and a start deletes them.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use tidelog_protocol::{FastMap, HashRange, PartitionId, marks};

use crate::object::{self, PackedIndex, Rows};
use crate::region::Region;
use crate::run::Run;
use crate::shared_runs::Key;
use crate::{Cache, Disk, Fatal, FileName, WriteError};

/// Making a copy costs about as much as this many narrow reads of the chunk itself, so it is made after those.
const READS_BEFORE_A_COPY: u32 = 6;
/// A reader of more than a copy divided by this reads the chunk, where it can begin at any block.
const WIDE_DIVISOR: u64 = 3;
const MOST_FILE_BYTES: u64 = 4 << 30;
/// Nor does a file take more than the free room divided by this.
const ROOM_DIVISOR: u64 = 16;
/// Bounds the memory for a file's list, and for the counts of reads.
const MOST_COPIES_A_FILE: usize = 1 << 15;
const IDLE_TICKS: u32 = 300;

/// How a chunk was read for a few of its records. Each counts as so many reads.
#[derive(Clone, Copy)]
pub enum NarrowRead {
    Alone = 1,
    /// That is much of a copy's work, and shows that there is a crowd. One that keeps together makes each run only once.
    MakingARun = 3,
    /// Small chunks are mostly of deep lineage, where readers do not keep together.
    MakingASmallRun = 6,
}

pub struct SortedCopies(Mutex<State>);

struct State {
    /// The newest first.
    files: VecDeque<File>,
    /// Those that are to be deleted once no job has their name.
    retired: Vec<Arc<FileName>>,
    last_number: u64,
    most_file_bytes: u64,
    reads: Cache<Key, u32>,
}

struct File {
    name: Arc<FileName>,
    bytes: u64,
    /// Where each copy's index is. Its checksum ties the frames to the chunk, whatever happens to the file.
    indexes: FastMap<Key, Region>,
    partitions: BTreeSet<PartitionId>,
    idle_ticks: u32,
}

impl Default for SortedCopies {
    fn default() -> Self {
        let (files, retired, last_number, most_file_bytes) = Default::default();
        Self(Mutex::new(State {
            files,
            retired,
            last_number,
            most_file_bytes,
            reads: Cache::new(MOST_COPIES_A_FILE),
        }))
    }
}

impl SortedCopies {
    /// A run with all the chunk's records of `range`, and how many bytes were read, if it has an intact copy that is of use.
    pub fn read(&self, disk: &dyn Disk, key: Key, range: HashRange) -> Result<Option<(Run, u64)>, Fatal> {
        let found = self.lock().files.iter_mut().find_map(|file| {
            let region = *file.indexes.get(&key)?;
            file.idle_ticks = 0;
            Some((file.name.clone(), region))
        });
        let Some((name, region)) = found else { return Ok(None) };
        let index = Some(disk.read(*name, region.at, region.bytes as usize)?).filter(|it| region.holds(it));
        if let Some((index, _)) = index.and_then(|it| PackedIndex::at(&it, 0)) {
            let frames = index.overlapping(range);
            let (at, bytes) = (region.end() + index.bytes(0..frames.start), index.bytes(frames.clone()));
            if bytes * WIDE_DIVISOR > index.bytes_after() {
                return Ok(None);
            }
            if let Ok(run) =
                index.unpack_into(Run::keeping_rows(), frames, &disk.read(*name, at, bytes as usize)?, range)
            {
                marks::reached("storage: a narrow reader used a sorted copy");
                return Ok(Some((run, u64::from(region.bytes) + bytes)));
            }
        }
        self.lock().files.iter_mut().for_each(|file| _ = file.indexes.remove(&key));
        Ok(None)
    }

    /// Counts a read of a whole chunk for a few of its records, and says whether to [make](Self::make) its copy now.
    pub fn on_narrow_read(&self, key: Key, read: NarrowRead) -> bool {
        let state = &mut *self.lock();
        let reads = state.reads.get(key).unwrap_or(0) + read as u32;
        state.reads.insert(key, reads % READS_BEFORE_A_COPY, 1);
        let has_copy = state.files.iter().any(|file| file.indexes.contains_key(&key));
        reads >= READS_BEFORE_A_COPY && !has_copy && state.most_file_bytes > 0
    }

    /// `run` is all of the chunk, sorted by hash.
    pub fn make(&self, disk: &dyn Disk, key: Key, run: &Run) -> Result<(), Fatal> {
        let Ok(mut rows) = Rows::of(run) else { return Ok(()) };
        let (bytes, index_bytes) = object::pack(&mut rows, &Default::default(), 0);
        let (name, at) = self.lock().take_room(key, bytes.len() as u64);
        match disk.write(*name, at, &bytes) {
            Ok(()) => {}
            Err(WriteError::Full) => return Ok(()),
            Err(WriteError::Fatal(fatal)) => return Err(fatal),
        }
        if let Some(file) = self.lock().files.iter_mut().find(|file| file.name == name) {
            file.indexes.insert(key, Region::of(at, &bytes[..index_bytes as usize]));
        }
        Ok(())
    }

    /// Gives the files to delete. One goes when it is idle, when there is no room to spare, or when it has records of a
    /// partition that is no longer kept, so that no copy outlasts a deletion.
    pub fn tend(&self, spare_bytes: u64, is_kept: impl Fn(PartitionId) -> bool) -> Vec<FileName> {
        let State { files, retired, most_file_bytes, .. } = &mut *self.lock();
        *most_file_bytes = MOST_FILE_BYTES.min(spare_bytes / ROOM_DIVISOR);
        files.retain_mut(|file| {
            file.idle_ticks += 1;
            let stays = spare_bytes > 0
                && file.idle_ticks < IDLE_TICKS
                && file.partitions.iter().all(|id| is_kept(*id));
            retired.extend((!stays).then(|| file.name.clone()));
            stays
        });
        retired.extract_if(.., |name| Arc::strong_count(name) == 1).map(|name| *name).collect()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing that holds it panics")
    }
}

impl State {
    fn take_room(&mut self, (partition, _): Key, bytes: u64) -> (Arc<FileName>, u64) {
        let is_full =
            |file: &File| file.bytes >= self.most_file_bytes || file.indexes.len() >= MOST_COPIES_A_FILE;
        if self.files.front().is_none_or(is_full) {
            self.last_number += 1;
            let (bytes, indexes, partitions, idle_ticks) = Default::default();
            let name = Arc::new(FileName::Sorted(self.last_number));
            self.files.push_front(File { name, bytes, indexes, partitions, idle_ticks });
            self.retired.extend(self.files.remove(2).map(|file| file.name));
        }
        let file = &mut self.files[0];
        (file.bytes, file.idle_ticks) = (file.bytes + bytes, 0);
        file.partitions.insert(partition);
        (file.name.clone(), file.bytes - bytes)
    }
}
