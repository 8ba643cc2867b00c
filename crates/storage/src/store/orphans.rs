//! Files of records that may be another cluster's, and may be the last copies. They are neither served nor deleted,
//! and only [`dump`](crate::dump()) reads their records.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tidelog_protocol::PartitionId;

use crate::content::Content;
use crate::error::{WriteError, if_intact};
use crate::region::Chunk;
use crate::segment::{Footer, Found, SegmentFile, scan};
use crate::{Disk, Entry, Fatal, FileName, Orphaned};

/// Renames those of `files` that hold records, durably and over no earlier orphan.
pub fn make_orphans(disk: &dyn Disk, files: &[FileName]) -> Result<(), WriteError> {
    for file in files {
        let (kind, number) = match *file {
            FileName::Sealed(PartitionId(number)) => (Orphaned::Sealed, number),
            FileName::Segment(PartitionId(number)) => (Orphaned::Segment, number),
            FileName::Shared(number) => (Orphaned::Shared, number),
            FileName::Wal(number) => (Orphaned::Wal, number),
            _ => continue,
        };
        let mut earlier = 0;
        while disk.size(FileName::Orphan(kind, number, earlier))? > 0 {
            earlier += 1;
        }
        disk.rename(*file, FileName::Orphan(kind, number, earlier))?;
    }
    Ok(disk.sync_folder()?)
}

/// Makes orphans of the segments that a damaged write-ahead log does not name. It may only have forgotten them.
pub fn keep_unnamed_segments(
    disk: &dyn Disk,
    files: &[FileName],
    is_named: impl Fn(PartitionId) -> bool,
) -> Result<(), WriteError> {
    for file in files.iter().filter(|file| matches!(file, FileName::Segment(id) if !is_named(*id))) {
        tracing::warn!(%file, "the write-ahead log is damaged and does not name it, so it is kept as an orphan");
        make_orphans(disk, &[*file])?;
    }
    Ok(())
}

/// The numbers of the shared files that orphans' stubs refer to. One that cannot be read may refer to any that there is.
pub fn shared_files(disk: &dyn Disk) -> Result<BTreeSet<u64>, Fatal> {
    let (files, mut numbers) = (disk.list()?, BTreeSet::new());
    let number = |file: &FileName| if let FileName::Shared(number) = file { Some(*number) } else { None };
    let all = BTreeSet::from_iter(files.iter().filter_map(number));
    for file in files.into_iter().filter(|_| !all.is_empty()) {
        let FileName::Orphan(Orphaned::Sealed | Orphaned::Segment, partition, _) = file else { continue };
        let (mut end, mut last_file) = (0, None);
        let note = |place: Range<u64>, found: Found<'_>| {
            let follows_a_gap = place.start > std::mem::replace(&mut end, place.end);
            if let Found::Stub(stub) = found {
                // A stub may be lost there, and its entries lie between those of its neighbours.
                let (first, earlier) = (stub.first_file(), last_file.replace(stub.first_file()));
                let from = earlier.unwrap_or(first.saturating_sub(1)).min(first);
                numbers.extend(all.range(from..first).filter(|_| follows_a_gap));
                numbers.extend(stub.files());
            }
            Ok(())
        };
        if let Err(error) = scan(PartitionId(partition), 0, |at, bytes| disk.read(file, at, bytes), note) {
            tracing::warn!(%error, "an orphan cannot be read, so all the shared files that there are now are kept");
            return Ok(all);
        }
        disk.evict(file, 0..disk.size(file)?);
    }
    Ok(numbers)
}

/// Whether the partition's sealed file begins with other records than its log has committed. It must then not replace that.
pub fn contradicts(disk: &Arc<dyn Disk>, partition: PartitionId, log: &Content) -> Result<bool, Fatal> {
    let (sealed, image) = (SegmentFile::sealed(disk, partition), log.image());
    let Some(footer) = if_intact(Footer::read(&sealed))? else { return Ok(false) };
    let ours = match first_entries(&SegmentFile::open(disk, partition), &image.outline.chunks)? {
        Some(entries) => entries,
        None => image.entries,
    };
    let theirs = first_entries(&sealed, &footer.chunks)?.unwrap_or_default();
    let differs = |ours: &Entry| theirs.iter().any(|it| it.index == ours.index && it.block != ours.block);
    Ok(ours.iter().filter(|it| it.index <= image.outline.committed).any(differs))
}

/// Those of the first chunk with records, if there is one and it is intact.
fn first_entries(file: &SegmentFile, chunks: &[Chunk]) -> Result<Option<Vec<Entry>>, Fatal> {
    chunks.iter().find(|chunk| chunk.end_offset > 0).map_or(Ok(None), |it| if_intact(it.read_entries(file)))
}
