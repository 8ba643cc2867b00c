//! The requests that reading one object takes.

use std::ops::Range;

use bytes::Bytes;
use tidelog_control::{Map, Object, Standing};
use tidelog_protocol::{Digest, HashRange, Page, PartitionId};
use tidelog_storage::{Buckets, Layout};

use super::{Part, Upload};
use crate::{Bucket, Error, Name};

/// A partition's object, as the map has it.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    /// The partition.
    pub id: PartitionId,
    /// Where its records are.
    pub object: Object,
    /// What they come to. An object with any other digest has been overwritten.
    pub digest: Digest,
}

impl Stored {
    pub(crate) fn name(&self) -> Name {
        Name::Data(self.id, self.object.attempt)
    }

    pub(crate) fn upload(&self) -> Upload {
        (self.id, self.object.attempt)
    }

    /// That of a partition which is not paged.
    pub(crate) fn in_map(map: &Map, id: PartitionId) -> Option<Self> {
        let Standing::Sealed(partition) = map.standing(id) else { return None };
        Some(Self { id, object: map.object(id)?, digest: partition.ending?.digest })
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
    pub async fn open(
        bucket: &dyn Bucket,
        stored @ Stored { id, object, digest }: Stored,
        small_bytes: u64,
    ) -> Result<Self, Error> {
        let (name, is_small) = (Name::Data(id, object.attempt), object.bytes <= small_bytes);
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

    /// About how many bytes of a chunk are records of `range`.
    pub fn expected_bytes(&self, chunk: usize, range: HashRange) -> usize {
        let span = self.layout.chunk_span(chunk);
        (u128::from(span.end - span.start) * range.width() / self.layout.range().width()) as usize
    }

    /// A chunk's records of `range`. A narrow reader fetches the index, its ties, and then only its own buckets. If what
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
        let run = |buckets: &Buckets, bytes: &[u8]| {
            buckets.pages(bytes, page_bytes).map(Part::Run).map_err(|_| self.damaged())
        };
        if all.end - all.start - self.expected_bytes(chunk, range) as u64 > self.small_bytes {
            let index = self.get(bucket, index.clone()).await?;
            let buckets = self.buckets((chunk, range), &index)?;
            let ties = self.get(bucket, self.layout.ties_span(chunk, &buckets)).await?;
            // Otherwise only the whole chunk can show whose it is.
            let is_tied = self.layout.is_index(chunk, &index, &ties);
            let wanted = if is_tied { buckets.span.clone() } else { all.clone() };
            let size = (wanted.end - wanted.start) as usize;
            if size > room_bytes {
                return Ok(Part::Larger(size));
            }
            if is_tied {
                let bytes = self.get(bucket, wanted).await?;
                let is_ours = self.layout.are_buckets(&buckets, &bytes, &ties);
                return if is_ours { run(&buckets, &bytes) } else { Err(self.damaged()) };
            }
        }
        let whole = self.get(bucket, all.clone()).await?;
        if !self.layout.is_chunk(chunk, &whole) {
            return Err(self.damaged());
        }
        let buckets = self.buckets((chunk, range), &self.cut(&whole, all.start, index)?)?;
        run(&buckets, &self.cut(&whole, all.start, buckets.span.clone())?)
    }

    /// Pages at once, if the object is in memory and intact.
    pub fn pages_in_memory(
        &self,
        (chunk, range): (usize, HashRange),
        page_bytes: usize,
    ) -> Option<Vec<Page>> {
        let within = |span: Range<u64>| self.whole.as_ref()?.get(span.start as usize..span.end as usize);
        let buckets = self.buckets((chunk, range), within(self.layout.index_span(chunk))?).ok()?;
        buckets.pages(within(buckets.span.clone())?, page_bytes).ok()
    }

    fn buckets(&self, (chunk, range): (usize, HashRange), index: &[u8]) -> Result<Buckets, Error> {
        self.layout.buckets(chunk, index, range).map_err(|_| self.name.damaged())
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
