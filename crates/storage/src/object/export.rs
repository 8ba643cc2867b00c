//! Making an object, a chunk at a time.

use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_block::Block;
use tidelog_protocol::{Digest, Ending, HashRange, Partition, PartitionId, ProducerId, StreamId, Version};

use super::old::OldForm;
use super::packed::{self, TopicTable};
use super::rows::Rows;
use super::summary::Summary;
use crate::region::{Chunk, Head, Region};
use crate::segment::{Footer, KEY_BYTES_A_PIECE, LastResort, Pieces, SegmentFile};
use crate::{Entry, Unavailable, piece};

/// A chunk ends beyond so many too, since to encode or decode one takes 80 bytes for each, however small they are.
pub const CHUNK_RECORDS: usize = 1 << 17;

pub type Source<T> = Box<dyn Iterator<Item = Result<T, Unavailable>> + Send>;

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
    old_form: Option<OldForm>,
    /// Those that have been read, and are in no chunk yet.
    blocks: VecDeque<Bytes>,
    /// That of the blocks which are.
    digest: Digest,
    rows: Rows,
    summaries: Vec<Summary>,
    /// Zero until the footer has been made.
    footer_bytes: u32,
}

impl Export {
    fn new(footer: Footer, entries: Source<Vec<Entry>>, chunk_bytes: usize) -> Self {
        let (producers, keys) = (Box::new(std::iter::empty()), Box::new(std::iter::empty()));
        let (old_form, blocks, digest, rows, summaries, footer_bytes) = Default::default();
        Self {
            footer,
            entries,
            producers,
            keys,
            chunk_bytes,
            old_form,
            blocks,
            digest,
            rows,
            summaries,
            footer_bytes,
        }
    }

    /// A failure of the disk passes for damage here. The repair that follows meets it again, and stops the node.
    pub(crate) fn of_file(
        file: SegmentFile,
        mut reader: LastResort,
        chunk_bytes: usize,
        version: Version,
    ) -> Result<Self, Unavailable> {
        let mut footer = Footer::read(&file).or(Err(Unavailable))?;
        let (tables, key_table, has_safeguards) =
            (file.clone(), file.clone(), version >= Version::SAFEGUARDS);
        let keys = std::mem::take(&mut footer.keys).into_iter().filter(move |_| has_safeguards);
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
        // Until the migration an earlier release may yet be started on the cluster, and must be able to read it.
        let old_form =
            (version < Version::FOURTH).then_some(OldForm { has_safeguards, is_cut_by_bytes_alone: false });
        Ok(Self { producers, keys, old_form, ..Self::new(footer, entries, chunk_bytes) })
    }

    /// The object of a log that was never sealed, up to where it is to end. It has no producer table.
    pub(crate) fn of_log(
        partition: &Partition,
        ending: Ending,
        (file, chunks, tail): (SegmentFile, Vec<Chunk>, Vec<Entry>),
        mut reader: LastResort,
        chunk_bytes: usize,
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
        Self::of_entries(partition, ending, entries, chunk_bytes)
    }

    /// The same, from just the entries that lead to this ending.
    pub fn of_entries(
        partition: &Partition,
        ending: Ending,
        entries: crate::Entries,
        chunk_bytes: usize,
    ) -> Self {
        let Partition { id, stream, range, parents, start, .. } = partition.clone();
        let (chunks, producers, keys) = Default::default();
        let footer = Footer { id, stream, range, parents, start, ending, chunks, producers, keys };
        Self::new(footer, entries, chunk_bytes)
    }

    /// The object of a partition that has only these blocks. It is for measuring.
    pub fn of_blocks(blocks: Vec<Bytes>, chunk_bytes: usize) -> Self {
        let digest = blocks.iter().fold(Digest::default(), |digest, block| digest.then(block));
        let end = blocks.last().and_then(|it| Block::parse(it).ok()).map_or(0, |it| it.end_offset());
        let ((parents, chunks, producers, keys), ending) =
            (Default::default(), Ending { digest, ..Ending::empty_at(end) });
        let (id, stream, range) = (PartitionId(1), StreamId(1), HashRange::ALL);
        let footer = Footer { id, stream, range, parents, start: 0, ending, chunks, producers, keys };
        let entries = blocks.into_iter().map(|block| Ok(vec![Entry { block, ..Entry::default() }]));
        Self::new(footer, Box::new(entries), chunk_bytes)
    }

    /// Gives the object this key table.
    pub fn with_keys(self, keys: Bytes) -> Self {
        let starts = (0..keys.len()).step_by(KEY_BYTES_A_PIECE);
        let piece = move |at: usize| Ok(keys[at..keys.len().min(at + KEY_BYTES_A_PIECE)].to_vec());
        Self { keys: Box::new(starts.map(piece)), ..self }
    }

    /// Makes the object that an earlier release did.
    pub fn in_old_form(self, form: OldForm) -> Self {
        let export = if form.has_safeguards { self } else { self.with_keys(Bytes::new()) };
        Self { old_form: Some(form), ..export }
    }

    /// That of the file or the log which it is made from.
    pub fn ending(&self) -> Ending {
        self.footer.ending
    }

    /// The size of the object, and of the footer that it ends with, once all of it has been made.
    pub fn sizes(&self) -> (u64, u32) {
        (self.footer.at() + u64::from(self.footer_bytes), self.footer_bytes)
    }

    /// Whether it has made an object of these [sizes](Self::sizes), from a file whose records have that ending's digest.
    pub fn has_made(&self, ending: Ending, sizes: (u64, u32)) -> bool {
        self.footer.ending.digest == ending.digest && self.sizes() == sizes
    }

    /// The partition's digest is of its blocks' stored bytes, which an object cannot give back. So it is checked here, and
    /// no object gets a footer unless it was made of those very blocks.
    fn next_block(&mut self) -> Result<Option<Bytes>, Unavailable> {
        while self.blocks.is_empty() {
            let Some(entries) = self.entries.next() else {
                return if self.digest == self.footer.ending.digest { Ok(None) } else { Err(Unavailable) };
            };
            self.blocks.extend(entries?.into_iter().map(|entry| entry.block).filter(|it| !it.is_empty()));
        }
        Ok(self.blocks.pop_front().inspect(|block| self.digest = self.digest.then(block)))
    }

    fn next_chunk(&mut self) -> Result<Option<Bytes>, Unavailable> {
        if let Some(form) = self.old_form {
            return form.next_chunk(&mut self.footer, &mut self.entries, self.chunk_bytes);
        }
        let (mut topic, mut end_offset) = (TopicTable::default(), None);
        self.rows.reserve(self.footer.ending.bytes.min(self.chunk_bytes as u64) as usize / 8 * 9);
        while self.rows.contents().plain_bytes < self.chunk_bytes as u64
            && self.rows.places().len() + topic.batches() < CHUNK_RECORDS
            && let Some(bytes) = self.next_block()?
        {
            let block = Block::parse(&bytes[..]).or(Err(Unavailable))?;
            self.rows.add(&block).or(Err(Unavailable))?;
            block.header().inspect(|header| topic.add(header));
            end_offset = Some(block.end_offset());
        }
        let Some(end_offset) = end_offset else { return Ok(None) };
        let (at, contents, partitioner) =
            (self.footer.at(), self.rows.contents(), topic.partitioner_of(&self.rows));
        let (out, index_bytes) = packed::pack(&mut self.rows, &topic, self.footer.id.seed(at));
        self.summaries.push(Summary::new(&out[..index_bytes as usize], contents, partitioner));
        self.footer.chunks.push(Chunk {
            region: Region::of(at, &out),
            head: Head::Index(index_bytes),
            last_index: 0,
            end_offset,
        });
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
        if !self.summaries.is_empty() {
            Summary::encode_all(&self.summaries, &self.footer, &mut out);
        }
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
