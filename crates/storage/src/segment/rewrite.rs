//! Going through a file and writing out the chunks that are stubs.

use super::stub::{self, Effort, Stub};
use super::{Finder, SegmentFile};
use crate::Fatal;
use crate::error::{WriteError, if_intact};
use crate::region::Chunk;

/// Bounds the time that a step takes where there are few stubs.
pub const MAX_CHUNKS_A_REWRITE: usize = 64;

/// What one step has done.
#[derive(Default)]
pub struct Rewritten {
    /// The size of the chunks that are no longer stubs.
    pub bytes: u64,
    /// No stub from where it began up to this place can still be used.
    pub end: u64,
    /// The oldest shared file that the stub at that place refers to, if it stopped at one.
    pub next_file: Option<u64>,
    /// Where a stub's chunk could not be rebuilt.
    pub damaged_at: Option<u64>,
}

/// Goes through the first few of `chunks`, which begin at `from`, and writes out at most `most` of them. If shared
/// files will be let go for that, `first_shared` is the oldest.
pub fn rewrite(
    file: &SegmentFile,
    (mut previous, chunks): (Option<Chunk>, &[Chunk]),
    from: u64,
    most: usize,
    first_shared: Option<u64>,
) -> Result<Rewritten, WriteError> {
    let (mut done, mut stubs) = (Rewritten { end: from, ..Rewritten::default() }, Vec::new());
    let (mut rebuilt, mut finder, is_there) = (Vec::new(), None, file.disk.size(file.name)? > 0);
    for chunk in chunks.iter().take(MAX_CHUNKS_A_REWRITE) {
        // A record could be made to look like the copy of a stub, so a chunk that is there is not searched for one.
        let is_written = chunk.is_written(file)?;
        let stub = if is_written { None } else { Stub::read(file, chunk.region, Effort::Recover)? };
        if let Some(stub) = stub {
            if stubs.len() == most {
                done.next_file = Some(stub.first_file());
                break;
            }
            stub.prefetch(&*file.disk);
            stubs.push((chunk.region, stub));
        } else if let Some(first) = first_shared.filter(|_| !is_written && is_there) {
            let finder = match &mut finder {
                Some(finder) => finder,
                none => none.insert(Finder::beside(file, first)?),
            };
            match find(file, finder, previous.as_ref(), chunk)? {
                Some(bytes) => rebuilt.push((chunk.region, bytes)),
                None => done.damaged_at = Some(chunk.region.at),
            }
        }
        (done.end, previous) = (chunk.region.end(), Some(*chunk));
    }
    for (region, stub) in stubs {
        let read = if_intact(stub.rebuild(file, Effort::Read))?;
        match read.map_or_else(|| if_intact(stub.rebuild(file, Effort::Recover)), |it| Ok(Some(it)))? {
            Some(whole) => rebuilt.push((region, whole.bytes)),
            None => done.damaged_at = Some(region.at),
        }
        stub.evict(&*file.disk);
    }
    // It syncs even if it found no stub. A process that was killed may have replaced one, and not synced.
    if file.disk.size(file.name)? > 0 {
        stub::replace(file, &rebuilt)?;
    }
    done.bytes = rebuilt.iter().map(|(region, _)| u64::from(region.bytes)).sum();
    Ok(done)
}

/// The bytes of a chunk whose stub may have been lost. This is the last chance to find them.
fn find(
    file: &SegmentFile,
    finder: &mut Finder,
    previous: Option<&Chunk>,
    chunk: &Chunk,
) -> Result<Option<Vec<u8>>, Fatal> {
    let read = |name, at, bytes| file.disk.read(name, at, bytes);
    while !finder.has_passed(chunk) && finder.read_on(read)?.is_some() {}
    Ok(finder.rebuild(previous, chunk, read)?.map(|it| it.bytes))
}
