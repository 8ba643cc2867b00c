//! What an heir reads of an ancestor's object.

use tidelog_protocol::{HashRange, Page};

use crate::reads::{Part, Source};
use crate::{Bucket, Error, Stored};

/// An object's word on its keys.
#[derive(Debug)]
pub enum Keys {
    /// Its table. One from before version 3 has an empty one.
    Table(Vec<u8>),
    /// The object is there, but that cannot be read.
    DamagedTable,
    /// The records that were asked for, and the chunk that follows them, if any does.
    Records(Vec<Page>, Option<usize>),
}

impl Keys {
    pub(crate) async fn fetch(
        bucket: &dyn Bucket,
        stored: Stored,
        chunk: Option<(usize, HashRange)>,
    ) -> Result<Self, Error> {
        let source = Source::open(bucket, stored, 0).await?;
        let Some((chunk, range)) = chunk else { return Self::table(bucket, &source).await };
        let chunks = source.layout.chunks_from(0);
        if !chunks.contains(&chunk) {
            return Ok(Self::Records(Vec::new(), None));
        }
        let Part::Run(pages) = source.pages(bucket, (chunk, range), (usize::MAX / 2, usize::MAX)).await?
        else {
            unreachable!("there is room for any run");
        };
        Ok(Self::Records(pages, Some(chunk + 1).filter(|next| chunks.contains(next))))
    }

    async fn table(bucket: &dyn Bucket, source: &Source) -> Result<Self, Error> {
        let mut keys = Vec::new();
        match source.read_keys(bucket, |run| keys.extend_from_slice(run)).await {
            // Unless the whole object has gone meanwhile.
            Err(error) if error.bad_object().is_some() => {
                Source::open(bucket, source.stored, 0).await.map(|_| Self::DamagedTable)
            }
            read => read.map(|()| Self::Table(keys)),
        }
    }
}
