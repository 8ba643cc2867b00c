//! The requests that reading one object takes.

use std::ops::Range;

use bytes::Bytes;
use tidelog_block::RowPage;
use tidelog_control::{Map, Object, Standing};
use tidelog_protocol::{Digest, HashRange, PartitionId};
use tidelog_storage::{Layout, Selection};

use super::{Part, Upload};
use crate::{Bucket, Error, Name};

/// The most that is unpacked on the node's loop, beyond what is stored.
const INFLATED_AT_ONCE_BYTES: usize = 32 << 10;
/// An object whose records are stored in fewer bytes each is dense: it has far more in it than its size suggests.
const DENSE_RECORD_BYTES: u64 = 52;

/// A partition's object, as the map has it.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    /// The partition.
    pub id: PartitionId,
    /// Where its records are.
    pub object: Object,
    /// What they come to. An object with any other digest has been overwritten.
    pub digest: Digest,
    /// How many offsets it covers, for a reader that may want few of them.
    pub offsets: Option<u64>,
}

impl Stored {
    pub(crate) fn name(&self) -> Name {
        Name::Data(self.id, self.object.attempt)
    }

    pub(crate) fn upload(&self) -> Upload {
        (self.id, self.object.attempt)
    }

    /// Whether it is worth fetching whole for a few of its records. A dense one is only if it is far below `small_bytes`.
    pub(crate) fn is_small_for_a_few(&self, small_bytes: u64) -> bool {
        let is_short = self.offsets.is_none_or(|it| it <= small_bytes / DENSE_RECORD_BYTES);
        self.object.bytes <= if is_short { small_bytes } else { small_bytes / 4 }
    }

    /// That of a partition which is not paged.
    pub(crate) fn in_map(map: &Map, id: PartitionId) -> Option<Self> {
        let Standing::Sealed(partition) = map.standing(id) else { return None };
        Some(Self { id, object: map.object(id)?, digest: partition.ending?.digest, offsets: None })
    }
}

/// An object whose footer has been read.
pub(crate) struct Source {
    name: Name,
    pub stored: Stored,
    pub layout: Layout,
    small_bytes: u64,
    /// All of it, if it is small.
    whole: Option<Bytes>,
}

impl Source {
    pub async fn open(bucket: &dyn Bucket, stored: Stored, small_bytes: u64) -> Result<Self, Error> {
        Self::open_as(bucket, stored, small_bytes, stored.object.bytes <= small_bytes).await
    }

    /// Fetches all of it if it `is_small`, and otherwise its footer.
    pub async fn open_as(
        bucket: &dyn Bucket,
        stored @ Stored { id, object, digest, .. }: Stored,
        small_bytes: u64,
        is_small: bool,
    ) -> Result<Self, Error> {
        let name = Name::Data(id, object.attempt);
        let from = if is_small { 0 } else { object.bytes.saturating_sub(object.footer_bytes.into()) };
        let end = get(bucket, name, from..object.bytes).await?;
        let layout =
            Layout::parse(id, &end).ok().filter(|it| it.ending().digest == digest).ok_or(name.damaged())?;
        // A client's buffer may be far larger than what it has read into it.
        Ok(Self { name, stored, layout, small_bytes, whole: is_small.then(|| Bytes::copy_from_slice(&end)) })
    }

    pub fn memory_bytes(&self) -> usize {
        self.layout.memory_bytes() + self.whole.as_ref().map_or(0, Bytes::len)
    }

    pub fn is_in_memory(&self) -> bool {
        self.whole.is_some()
    }

    pub async fn get(&self, bucket: &dyn Bucket, span: Range<u64>) -> Result<Bytes, Error> {
        match &self.whole {
            Some(whole) => self.cut(whole, 0, span),
            None if span.is_empty() => Ok(Bytes::new()),
            None => get(bucket, self.name, span).await,
        }
    }

    /// About how many bytes of a chunk are records of `range`, once they are unpacked.
    pub fn expected_bytes(&self, chunk: usize, range: HashRange) -> usize {
        (u128::from(self.layout.plain_bytes(chunk)) * range.width() / self.layout.range().width()) as usize
    }

    /// A chunk's records of `range`. A narrow reader fetches the index, and then only its own frames. If what
    /// it needs is larger than `room_bytes`, it gives that size instead.
    ///
    /// Any request may find another object under the name, so each answer is checked against the footer or its digest.
    pub async fn pages(
        &self,
        bucket: &dyn Bucket,
        (chunk, range): (usize, HashRange),
        (page_bytes, room_bytes): (usize, usize),
    ) -> Result<Part, Error> {
        let (all, index) = (self.layout.chunk_span(chunk), self.layout.index_span(chunk));
        let run = |selection: &Selection, bytes: &[u8]| {
            selection.pages(bytes, page_bytes).map(Part::Run).map_err(|_| self.damaged())
        };
        if self.layout.plain_bytes(chunk) - self.expected_bytes(chunk, range) as u64 > self.small_bytes {
            let index = self.get(bucket, index.clone()).await?;
            let selection = self.select((chunk, range), &index)?;
            let ties = match self.layout.ties_span(chunk, &selection) {
                Some(span) => Some(self.get(bucket, span).await?),
                None => None,
            };
            // Otherwise only the whole chunk can show whose it is.
            let is_tied = ties.as_ref().is_none_or(|ties| self.layout.is_index(chunk, &index, ties));
            let size = if is_tied { selection.plain_bytes } else { (all.end - all.start) as usize };
            if size > room_bytes {
                return Ok(Part::Larger(size));
            }
            if is_tied {
                let bytes = self.get(bucket, selection.span.clone()).await?;
                let is_ours = ties.is_none_or(|ties| self.layout.are_buckets(&selection, &bytes, &ties));
                return if is_ours { run(&selection, &bytes) } else { Err(self.damaged()) };
            }
        }
        let whole = self.get(bucket, all.clone()).await?;
        if !self.layout.is_chunk(chunk, &whole) {
            return Err(self.damaged());
        }
        let selection = self.select((chunk, range), &self.cut(&whole, all.start, index)?)?;
        if selection.plain_bytes > room_bytes {
            return Ok(Part::Larger(selection.plain_bytes));
        }
        run(&selection, &self.cut(&whole, all.start, selection.span.clone())?)
    }

    /// Pages at once, if the object is in memory and intact, and they take little unpacking.
    pub fn pages_in_memory(
        &self,
        (chunk, range): (usize, HashRange),
        page_bytes: usize,
    ) -> Option<Vec<RowPage>> {
        let within = |span: Range<u64>| self.whole.as_ref()?.get(span.start as usize..span.end as usize);
        let selection = self.select((chunk, range), within(self.layout.index_span(chunk))?).ok()?;
        let bytes = within(selection.span.clone())?;
        (selection.plain_bytes <= bytes.len() + INFLATED_AT_ONCE_BYTES)
            .then(|| selection.pages(bytes, page_bytes))?
            .ok()
    }

    fn select(&self, (chunk, range): (usize, HashRange), index: &[u8]) -> Result<Selection, Error> {
        self.layout.select(chunk, index, range).map_err(|_| self.name.damaged())
    }

    /// Checks every piece of the producer table.
    pub async fn check_table(&self, bucket: &dyn Bucket) -> Result<(), Error> {
        self.layout
            .check_table(&self.get(bucket, self.layout.table_span()).await?)
            .map_err(|_| self.damaged())
    }

    /// Reads the key table, and hands it to `take` a run at a time.
    pub async fn read_keys(&self, bucket: &dyn Bucket, mut take: impl FnMut(&[u8])) -> Result<(), Error> {
        for (run, span) in self.layout.key_spans().enumerate().collect::<Vec<_>>() {
            let (bytes, mut keys) = (self.get(bucket, span).await?, Vec::new());
            self.layout.read_keys(run, &bytes, &mut keys).map_err(|_| self.damaged())?;
            take(&keys);
        }
        Ok(())
    }

    pub fn damaged(&self) -> Error {
        self.name.damaged()
    }

    /// The bytes at `span`, out of some that were read from `at`.
    fn cut(&self, bytes: &Bytes, at: u64, span: Range<u64>) -> Result<Bytes, Error> {
        let within = bytes.get((span.start - at) as usize..(span.end - at) as usize);
        within.map(|within| bytes.slice_ref(within)).ok_or(self.name.damaged())
    }
}

async fn get(bucket: &dyn Bucket, name: Name, span: Range<u64>) -> Result<Bytes, Error> {
    let bytes = bucket.get(&name.to_string(), Some(span.clone())).await?;
    if bytes.len() as u64 == span.end - span.start { Ok(bytes) } else { Err(name.damaged()) }
}
