//! Adding to a partition's file, and sealing it.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidelog_protocol::{Ending, Partition, ProducerId, Version, codec, marks};

use super::chunk::lay_out;
use super::{Footer, Pieces, ProducerCounts, SegmentFile, Stub};
use crate::error::WriteError;
use crate::location::Location;
use crate::region::{Chunk, Region};
use crate::stretches::Stretches;
use crate::{Entry, Fatal, FileName, Options, piece};

const PRODUCERS_A_PIECE: usize = 256;
pub const KEY_BYTES_A_PIECE: usize = 64 << 10;
/// The tables may be much of a node's memory, so they are not copied whole.
const TABLE_BYTES_A_WRITE: usize = 1 << 20;
/// Readers and followers that are only this far behind are served from the page cache. Everything older is
/// dropped from it, because writes that grow the page cache are many times slower.
const CACHED_TAIL_BYTES: u64 = 1 << 20;

/// Chunks to add to a file.
pub struct Appending {
    pub file: SegmentFile,
    pub previous: Option<Chunk>,
    /// The entries of each new chunk.
    pub chunks: Vec<Vec<Entry>>,
    /// For those that may be stubs, where their entries are.
    pub locations: Vec<Option<Vec<Location>>>,
    /// How much of the file has been synced.
    pub synced_bytes: u64,
    pub options: Options,
    /// The cluster's.
    pub version: Version,
    pub stretches: Stretches,
}

impl Appending {
    /// Whether the file has been deleted or cut short. Writing to it hides that, and leaves a hole.
    pub fn finds_chunks_lost(&self) -> Result<bool, Fatal> {
        // A stub ends sooner than its chunk would.
        self.previous
            .map_or(Ok(false), |last| Ok(self.file.disk.open_size(self.file.name)? <= last.region.at))
    }
}

/// The chunks that have been added.
#[derive(Default)]
pub struct Appended {
    pub chunks: Vec<Chunk>,
    /// The size of those that are stubs.
    pub shared_bytes: u64,
    /// What was written for them all.
    pub disk_bytes: u64,
}

/// What sealing adds after the last chunk.
#[derive(Clone)]
pub struct Closing {
    pub partition: Partition,
    pub ending: Ending,
    /// The first job that needs them makes them, since that takes milliseconds.
    tables: Arc<LazyLock<Tables, Box<dyn FnOnce() -> Tables + Send>>>,
}

/// The producers' counts, and the keys' rows.
type Tables = (ProducerCounts, Bytes);

impl Closing {
    pub fn new(
        partition: Partition,
        ending: Ending,
        tables: impl FnOnce() -> Tables + Send + 'static,
    ) -> Self {
        let sorted = || {
            let (mut producers, keys) = tables();
            producers.sort_unstable();
            (producers, keys)
        };
        Self { partition, ending, tables: Arc::new(LazyLock::new(Box::new(sorted))) }
    }
}

/// Writes the chunks, adding to `written` those that found room, and syncs if asked, room or no room.
pub fn append(appending: &Appending, sync: bool, written: &mut Appended) -> Result<(), WriteError> {
    let Appending { file, previous, synced_bytes, .. } = appending;
    let result = write_chunks(appending, written);
    if sync && !matches!(result, Err(WriteError::Fatal(_))) {
        file.disk.sync(file.name)?;
        if *synced_bytes == 0 {
            file.disk.sync_folder()?;
        }
        let end = written.chunks.last().or(previous.as_ref()).map_or(0, |chunk| chunk.region.end());
        let cold = |bytes: u64| bytes.saturating_sub(CACHED_TAIL_BYTES);
        file.disk.evict(file.name, cold(*synced_bytes)..cold(end));
    }
    result
}

fn write_chunks(appending: &Appending, written: &mut Appended) -> Result<(), WriteError> {
    let (file, mut previous, mut bytes) = (&appending.file, appending.previous, Vec::new());
    for (at, entries) in appending.chunks.iter().enumerate() {
        let alignment = appending.options.alignment_for(entries);
        let encode = |bytes: &mut _| Chunk::encode(file, previous.as_ref(), entries, alignment, bytes);
        // Only a sorted chunk must be encoded for its stub.
        let outline = Chunk::outline(file, previous.as_ref(), entries, alignment);
        let chunk = outline.as_ref().map_or_else(|| encode(&mut bytes), |(chunk, _)| *chunk);
        let locations = appending.locations.get(at).cloned().flatten();
        let stub = locations.map(|locations| Stub::new(&chunk, previous.as_ref(), locations));
        let has_contents = appending.version >= Version::SAFEGUARDS;
        let stub = stub.and_then(|it| if has_contents { it.with_contents(entries) } else { it }.encode(file));
        if let (None, Some((_, table))) = (&stub, &outline) {
            lay_out(table, entries, chunk.region, &mut bytes);
        }
        let out = stub.as_ref().unwrap_or(&bytes);
        file.disk.write(file.name, chunk.region.at, out)?;
        written.disk_bytes += out.len() as u64;
        if stub.is_some() {
            marks::reached("storage: chunk left in shared files");
            written.shared_bytes += u64::from(chunk.region.bytes);
        }
        appending.stretches.note(file.partition, &chunk, entries.iter().map(|entry| &entry.block[..]));
        written.chunks.push(chunk);
        previous = Some(chunk);
    }
    Ok(())
}

/// All of a producer's rows are in one piece.
fn pieces_of(mut rows: &[(ProducerId, u64)]) -> impl Iterator<Item = &[(ProducerId, u64)]> {
    std::iter::from_fn(move || {
        let (last, _) = *rows.get(PRODUCERS_A_PIECE - 1).or(rows.last())?;
        rows.split_off(..rows.partition_point(|(producer, _)| *producer <= last))
    })
}

/// Finishes the file that has the chunks of `written` so far. The rename is the one step that turns a log into a sealed
/// file, and until then nothing that the log relies on has changed.
pub fn seal(appending: &Appending, written: &mut Appended, closing: Closing) -> Result<Footer, WriteError> {
    let file = &appending.file;
    write_chunks(appending, written)?;
    let chunks = std::mem::take(&mut written.chunks);
    let Closing { partition: Partition { id, stream, range, parents, start, .. }, ending, tables } = closing;
    let (producers, keys) = &**tables;
    let mut at = chunks.last().map_or(0, |chunk| chunk.region.end());
    let (tables_at, mut bytes) = (at, Vec::new());
    let mut add_piece = |body: &[u8]| -> Result<Region, WriteError> {
        if bytes.len() >= TABLE_BYTES_A_WRITE {
            file.disk.write(file.name, at, &bytes)?;
            at += bytes.len() as u64;
            bytes.clear();
        }
        let start = bytes.len();
        bytes.extend_from_slice(body);
        piece::close(&mut bytes, start, file.seed(at + start as u64));
        Ok(Region::of(at + start as u64, &bytes[start..]))
    };
    let producers = pieces_of(producers)
        .map(|counts| Ok((counts[0].0, add_piece(&codec::encode(counts))?)))
        .collect::<Result<_, WriteError>>()?;
    let keys = keys.chunks(KEY_BYTES_A_PIECE).map(add_piece).collect::<Result<_, _>>()?;
    let footer = Footer { id, stream, range, parents, start, ending, chunks, producers, keys };
    footer.encode_into(file, &mut bytes);

    file.disk.write(file.name, at, &bytes)?;
    written.disk_bytes += footer.at() - tables_at;
    file.disk.resize(file.name, at + bytes.len() as u64)?;
    file.disk.sync(file.name)?;
    file.disk.evict(file.name, 0..footer.chunks.last().map_or(0, |chunk| chunk.region.at));
    file.disk.rename(file.name, FileName::Sealed(id))?;
    file.disk.sync_folder()?;
    Ok(footer)
}
