//! The end of a sealed file, which says what the file is and where its parts are.
//!
//! ```text
//! footer: a piece | trailer: the footer's size: 4 | format version: 4 | "tidelog\n"
//! ```

use std::hash::Hasher;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidelog_protocol::codec::{self, Malformed};
use tidelog_protocol::{Ending, HashRange, Offset, PartitionId, ProducerId, StreamId};
use twox_hash::XxHash3_64;

use super::{Pieces, SegmentFile};
use crate::error::{ReadError, if_intact};
use crate::region::{Chunk, Region};
use crate::{FORMAT_VERSION, Fatal, piece};

const MAGIC: &[u8; 8] = b"tidelog\n";
const TRAILER_BYTES: usize = 16;
/// Twice the footer of a partition of 1 GiB.
const USUAL_MAX_BYTES: u64 = 256 << 10;
/// A footer can be checked before it is known where it goes.
const ANYWHERE: u64 = u64::MAX;

/// Part of a producer table, in order. Each producer has the [rows](tidelog_protocol::wire::Decided::to_rows) of what was decided.
pub type ProducerCounts = Vec<(ProducerId, u64)>;

/// A read of a table ends with the piece that takes it to this size.
const TABLE_BYTES_A_READ: u64 = 256 << 10;

/// One of a sealed partition's two tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableKind {
    /// How many of each producer's numbers it decided.
    Producers,
    /// Its keys' numbers, and a topic's slots.
    Keys,
}

/// It names no replicas, since those change and the file does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footer {
    pub id: PartitionId,
    pub stream: StreamId,
    pub range: HashRange,
    pub parents: Vec<PartitionId>,
    pub start: Offset,
    pub ending: Ending,
    pub chunks: Vec<Chunk>,
    /// The pieces of the producer table, each with its first producer.
    pub producers: Vec<(ProducerId, Region)>,
    /// The pieces of the key table.
    pub keys: Vec<Region>,
}

impl Footer {
    /// Appends the footer and the trailer.
    pub fn encode_into(&self, file: &impl Pieces, out: &mut Vec<u8>) {
        let start = out.len();
        codec::encode_into(self, out);
        piece::close(out, start, file.seed(ANYWHERE));
        out.put_u32_le((out.len() - start) as u32);
        out.put_u32_le(FORMAT_VERSION);
        out.put_slice(MAGIC);
    }

    pub fn read(file: &SegmentFile) -> Result<Self, ReadError> {
        let size = file.disk.size(file.name)?;
        let (at, end) = Self::read_by_trailer(file, size)?;
        Some(Self::parse(file, &end)?).filter(|footer| footer.at() == at).ok_or(ReadError::Damaged)
    }

    /// The footer and the trailer, or if they are damaged, enough of the end of the file to hold them.
    pub fn read_end(file: &SegmentFile) -> Result<Vec<u8>, Fatal> {
        let size = file.disk.size(file.name)?;
        match if_intact(Self::read_by_trailer(file, size))? {
            Some((_, end)) if Self::parse(file, &end).is_ok() => Ok(end),
            _ => file.read(size.saturating_sub(USUAL_MAX_BYTES), size.min(USUAL_MAX_BYTES) as usize),
        }
    }

    /// If `end` is of a file that was cut short, has it span the same bytes as the `other` copy, which supplies those that it lacks.
    pub fn line_up(end: &mut Vec<u8>, other: &[u8]) {
        const LANDMARK_BYTES: usize = 16;
        const LANDMARKS: usize = 16;
        if end.ends_with(MAGIC) || !other.ends_with(MAGIC) {
            return;
        }
        let mut landmarks = end.rchunks_exact(LANDMARK_BYTES).take(LANDMARKS).zip(1..);
        let cut_at = landmarks.find_map(|(landmark, number)| {
            let found = other.windows(LANDMARK_BYTES).rposition(|it| it == landmark)?;
            Some(found + number * LANDMARK_BYTES).filter(|cut_at| *cut_at <= other.len())
        });
        if let Some(cut_at) = cut_at.filter(|it| *it < other.len()) {
            let shared = cut_at.min(end.len());
            *end = [&other[..cut_at - shared], &end[end.len() - shared..], &other[cut_at..]].concat();
        }
    }

    /// The footer that `end` ends with.
    pub fn parse(file: &impl Pieces, end: &[u8]) -> Result<Self, Malformed> {
        let (rest, trailer) = end.split_last_chunk::<TRAILER_BYTES>().ok_or(Malformed)?;
        let start = rest.len().checked_sub(Self::size_in(trailer)? as usize).ok_or(Malformed)?;
        let footer: Self = codec::decode(piece::open(&rest[start..], file.seed(ANYWHERE))?)?;
        (footer.id == file.partition() && footer.is_tiled()).then_some(footer).ok_or(Malformed)
    }

    fn read_by_trailer(file: &SegmentFile, size: u64) -> Result<(u64, Vec<u8>), ReadError> {
        let trailer_at = size.checked_sub(TRAILER_BYTES as u64).ok_or(ReadError::Damaged)?;
        let bytes = Self::size_in(&file.read(trailer_at, TRAILER_BYTES)?)?;
        let at = trailer_at.checked_sub(bytes.into()).ok_or(ReadError::Damaged)?;
        if u64::from(bytes) > USUAL_MAX_BYTES && !Self::lies_between(file, at, trailer_at)? {
            return Err(ReadError::Damaged);
        }
        Ok((at, file.read(at, (size - at) as usize)?))
    }

    /// Checks a footer without holding it. The trailer has no checksum, so the size that it gives may be gigabytes.
    fn lies_between(file: &SegmentFile, start: u64, end: u64) -> Result<bool, Fatal> {
        let checksum_at = end - piece::CHECKSUM_BYTES as u64;
        let mut hasher = XxHash3_64::with_seed(file.seed(ANYWHERE));
        for at in (start..checksum_at).step_by(USUAL_MAX_BYTES as usize) {
            hasher.write(&file.read(at, USUAL_MAX_BYTES.min(checksum_at - at) as usize)?);
        }
        Ok(file.read(checksum_at, piece::CHECKSUM_BYTES)? == (hasher.finish() as u32).to_le_bytes())
    }

    fn size_in(mut trailer: &[u8]) -> Result<u32, Malformed> {
        let bytes = trailer.try_get_u32_le().map_err(|_| Malformed)?;
        (trailer.try_get_u32_le() == Ok(FORMAT_VERSION) && trailer == MAGIC).then_some(bytes).ok_or(Malformed)
    }

    /// All that comes before the footer, in order.
    pub fn regions(&self) -> impl DoubleEndedIterator<Item = Region> {
        let chunks = self.chunks.iter().map(|chunk| chunk.region);
        chunks.chain(self.producers.iter().map(|(_, region)| *region)).chain(self.keys.iter().copied())
    }

    /// Where the footer starts.
    pub fn at(&self) -> u64 {
        self.regions().next_back().map_or(0, |region| region.end())
    }

    /// Whether the regions lie end to end from the start of the file.
    fn is_tiled(&self) -> bool {
        self.regions().try_fold(0, |at, region| (region.at == at).then(|| region.end())).is_some()
    }

    /// The piece of the producer table that would have `producer`.
    pub fn producer_piece(&self, producer: ProducerId) -> Option<Region> {
        let after = self.producers.partition_point(|(first, _)| *first <= producer);
        Some(self.producers[after.checked_sub(1)?].1)
    }

    /// A few of a table's pieces, from the piece `first` on. There are none beyond its end.
    pub fn table_pieces(&self, kind: TableKind, first: usize) -> Vec<Region> {
        let piece = |number| match kind {
            TableKind::Producers => self.producers.get(number).map(|(_, region): &(_, Region)| *region),
            TableKind::Keys => self.keys.get(number).copied(),
        };
        let limit = piece(first).map_or(0, |it| it.at + TABLE_BYTES_A_READ);
        (first..usize::MAX).map_while(piece).take_while(|it| it.at < limit).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.chunks)
            + size_of_val(&*self.producers)
            + size_of_val(&*self.keys)
    }
}
