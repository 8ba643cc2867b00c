//! Making an object, a chunk at a time.

use bytes::Bytes;
use tidelog_protocol::{Block, Ending, Partition, ProducerId, Version};

use super::ties::Ties;
use crate::region::{Chunk, Region};
use crate::segment::{Footer, KEY_BYTES_A_PIECE, LastResort, Pieces, SegmentFile};
use crate::{Entry, Unavailable, piece};

/// A chunk ends beyond so many too, since to encode or decode one takes 80 bytes for each, however small they are.
const CHUNK_RECORDS: u64 = 1 << 17;

type Source<T> = Box<dyn Iterator<Item = Result<T, Unavailable>> + Send>;

/// The bytes of an object, in order. Each step blocks. After an error it must not be used again.
pub struct Export {
    /// It lists what has been made so far.
    footer: Footer,
    entries: Source<Vec<Entry>>,
    /// The pieces of the producer table, each with its first producer.
    producers: Source<(ProducerId, Vec<u8>)>,
    /// The pieces of the key table.
    keys: Source<Vec<u8>>,
    chunk_bytes: usize,
    chunk_records: u64,
    has_ties: bool,
    /// Zero until the footer has been made.
    footer_bytes: u32,
}

impl Export {
    /// A failure of the disk passes for damage here. The repair that follows meets it again, and stops the node.
    pub(crate) fn of_file(
        file: SegmentFile,
        mut reader: LastResort,
        chunk_bytes: usize,
        version: Version,
    ) -> Result<Self, Unavailable> {
        let mut footer = Footer::read(&file).or(Err(Unavailable))?;
        let (tables, key_table, keeps_keys) = (file.clone(), file.clone(), version >= Version::SAFEGUARDS);
        let keys = std::mem::take(&mut footer.keys).into_iter().filter(move |_| keeps_keys);
        let keys = Box::new(keys.map(move |it| key_table.read_piece(it.at, it.bytes).or(Err(Unavailable))));
        let mut previous = None;
        let read_chunk = move |chunk: Chunk| {
            let entries = reader.entries(&file, previous.replace(chunk).as_ref(), &chunk);
            let entries = entries.ok().flatten().ok_or(Unavailable);
            file.disk.evict(file.name, chunk.region.at..chunk.region.end());
            entries
        };
        let read_piece = move |(first, piece): (_, Region)| {
            Ok((first, tables.read_piece(piece.at, piece.bytes).or(Err(Unavailable))?))
        };
        let entries = Box::new(std::mem::take(&mut footer.chunks).into_iter().map(read_chunk));
        let producers = Box::new(std::mem::take(&mut footer.producers).into_iter().map(read_piece));
        Ok(Self {
            footer,
            entries,
            producers,
            keys,
            chunk_bytes,
            chunk_records: CHUNK_RECORDS,
            has_ties: version >= Version::SAFEGUARDS,
            footer_bytes: 0,
        })
    }

    /// The object of a log that was never sealed, up to where it is to end. It has no producer table.
    pub(crate) fn of_log(
        partition: &Partition,
        ending: Ending,
        (file, chunks, tail): (SegmentFile, Vec<Chunk>, Vec<Entry>),
        mut reader: LastResort,
        chunk_bytes: usize,
        version: Version,
    ) -> Self {
        let mut previous = None;
        let settled = chunks.into_iter().map(move |chunk| {
            reader.entries(&file, previous.replace(chunk).as_ref(), &chunk).ok().flatten().ok_or(Unavailable)
        });
        let up_to_the_end = move |mut entries: Vec<Entry>| {
            entries.retain(|entry| entry.index <= ending.position.index);
            entries
        };
        let entries = Box::new(settled.chain([Ok(tail)]).map(move |entries| entries.map(up_to_the_end)));
        let Partition { id, stream, range, parents, start, .. } = partition.clone();
        let (chunks, producers, keys) = Default::default();
        let footer = Footer { id, stream, range, parents, start, ending, chunks, producers, keys };
        let (producers, keys) = (Box::new(std::iter::empty()), Box::new(std::iter::empty()));
        Self {
            footer,
            entries,
            producers,
            keys,
            chunk_bytes,
            chunk_records: CHUNK_RECORDS,
            has_ties: version >= Version::SAFEGUARDS,
            footer_bytes: 0,
        }
    }

    /// Gives the object this key table.
    pub fn with_keys(self, keys: Bytes) -> Self {
        let starts = (0..keys.len()).step_by(KEY_BYTES_A_PIECE);
        let piece = move |at: usize| Ok(keys[at..keys.len().min(at + KEY_BYTES_A_PIECE)].to_vec());
        Self { keys: Box::new(starts.map(piece)), ..self }
    }

    /// Cuts its chunks as earlier builds did, to make one of their objects again.
    pub fn cut_by_bytes_alone(self) -> Self {
        Self { chunk_records: u64::MAX, ..self }
    }

    /// Leaves out what objects have had since cluster version 3, to make an earlier one again.
    pub fn without_safeguards(self) -> Self {
        Self { has_ties: false, ..self.with_keys(Bytes::new()) }
    }

    /// The size of the object, and of the footer that it ends with, once all of it has been made.
    pub fn sizes(&self) -> (u64, u32) {
        (self.footer.at() + u64::from(self.footer_bytes), self.footer_bytes)
    }

    /// Whether it has made an object of these [sizes](Self::sizes), from a file whose records have that ending's digest.
    pub fn has_made(&self, ending: Ending, sizes: (u64, u32)) -> bool {
        self.footer.ending.digest == ending.digest && self.sizes() == sizes
    }

    fn next_chunk(&mut self) -> Result<Option<Bytes>, Unavailable> {
        let previous = self.footer.chunks.last();
        let (mut blocks, mut bytes, mut records) = (Vec::new(), 0, 0);
        while bytes < self.chunk_bytes
            && records < self.chunk_records
            && let Some(entries) = self.entries.next()
        {
            for Entry { block, .. } in entries?.into_iter().filter(|it| Block::parse(&it.block).is_ok()) {
                let index = previous.map_or(0, |chunk| chunk.last_index) + blocks.len() as u64 + 1;
                bytes += block.len();
                records += Block::parse(&block).map_or(0, |it| it.end_offset() - it.first_offset);
                blocks.push(Entry { index, block, ..Entry::default() });
            }
        }
        if blocks.is_empty() {
            return Ok(None);
        }
        let mut out = Vec::with_capacity(bytes + bytes / 8);
        let mut chunk = Chunk::encode(&self.footer.id, previous, &blocks, 1, &mut out);
        if self.has_ties {
            Ties::of(&self.footer).add_to(&mut chunk, &mut out);
        }
        self.footer.chunks.push(chunk);
        Ok(Some(out.into()))
    }

    fn tables_and_footer(&mut self) -> Result<Bytes, Unavailable> {
        let (id, mut out) = (self.footer.id, Vec::new());
        for piece in &mut self.producers {
            let ((first, body), at, start) = (piece?, self.footer.at(), out.len());
            out.extend_from_slice(&body);
            piece::close(&mut out, start, id.seed(at));
            self.footer.producers.push((first, Region::of(at, &out[start..])));
        }
        for body in &mut self.keys {
            let (at, start) = (self.footer.at(), out.len());
            out.extend_from_slice(&body?);
            piece::close(&mut out, start, id.seed(at));
            self.footer.keys.push(Region::of(at, &out[start..]));
            // The rest comes at the next call.
            if out.len() >= self.chunk_bytes {
                return Ok(out.into());
            }
        }
        let start = out.len();
        self.footer.encode_into(&id, &mut out);
        self.footer_bytes = (out.len() - start) as u32;
        Ok(out.into())
    }
}

impl Iterator for Export {
    type Item = Result<Bytes, Unavailable>;

    fn next(&mut self) -> Option<Self::Item> {
        (self.footer_bytes == 0).then(|| self.next_chunk()?.map_or_else(|| self.tables_and_footer(), Ok))
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{BlockWriter, HashRange, KeyHash, PartitionId, Record, StreamId, Timestamp};

    use super::*;

    fn of_tiny_records() -> Export {
        let mut record = Vec::new();
        Record::new(KeyHash(0), b"", b"1").encode_into(&mut record);
        let entry = move |n: u64| {
            let mut block = BlockWriter::new(n * 1000, 0);
            (0..1000).for_each(|_| block.push(&record));
            Ok(vec![Entry { block: block.finish(Timestamp(0)), ..Entry::default() }])
        };
        let (parents, chunks, producers, keys) = Default::default();
        let (id, stream, range, ending) =
            (PartitionId(1), StreamId(1), HashRange::ALL, Ending::empty_at(400_000));
        Export {
            footer: Footer { id, stream, range, parents, start: 0, ending, chunks, producers, keys },
            entries: Box::new((0..400).map(entry)),
            producers: Box::new(std::iter::empty()),
            keys: Box::new(std::iter::empty()),
            chunk_bytes: 16 << 20,
            chunk_records: CHUNK_RECORDS,
            has_ties: true,
            footer_bytes: 0,
        }
    }

    fn count_chunks(mut export: Export) -> usize {
        std::iter::from_fn(|| export.next_chunk().unwrap()).count()
    }

    #[test]
    fn a_chunk_of_tiny_records_ends_long_before_its_bytes_would_end_it() {
        assert_eq!(count_chunks(of_tiny_records()), 4);
    }

    #[test]
    fn an_earlier_builds_object_of_tiny_records_can_be_made_again() {
        assert_eq!(count_chunks(of_tiny_records().cut_by_bytes_alone()), 1);
    }
}
