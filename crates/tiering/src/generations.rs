//! The requests that compaction makes: it reads one generation of a partition, and uploads the next.

use bytes::Bytes;
use tidelog_block::RowPage;
use tidelog_control::{Attempt, Object};
use tidelog_protocol::{Ending, Offset, Page, PageWriter, PartitionId};
use tidelog_storage::{Export, TableKind, Unavailable};

use crate::reads::{Part, Source};
use crate::uploads::{self, Failure};
use crate::{Bucket, Error, Name, Options, Stored, catalogue};

/// The first page may begin before `from`.
pub(crate) async fn read_chunk(
    bucket: &dyn Bucket,
    stored: Stored,
    from: Offset,
    options: &Options,
) -> Result<Vec<Page>, Error> {
    let source = Source::open(bucket, stored, options.small_bytes).await?;
    let Some(chunk) = source.layout.chunks_from(from).next() else {
        return Ok(vec![PageWriter::new(from, 0).finish(source.layout.ending().offset)]);
    };
    match source.pages(bucket, (chunk, source.layout.range()), (options.page_bytes, usize::MAX)).await? {
        Part::Run(pages) => {
            Ok(pages.into_iter().filter(|page| page.offsets().end > from).map(RowPage::printed).collect())
        }
        _ => unreachable!("there is room for any run"),
    }
}

pub(crate) async fn read_table(
    bucket: &dyn Bucket,
    stored: Stored,
    (kind, first): (TableKind, usize),
    options: &Options,
) -> Result<Vec<Bytes>, Error> {
    let source = Source::open(bucket, stored, options.small_bytes).await?;
    let bytes = source.get(bucket, source.layout.pieces_span(kind, first)).await?;
    source.layout.read_pieces(kind, first, &bytes).map_err(|_| source.damaged())
}

pub(crate) async fn upload(
    bucket: &dyn Bucket,
    (id, attempt): (PartitionId, Attempt),
    ending: Ending,
    export: Result<Export, Unavailable>,
) -> Result<Object, Error> {
    let unreadable = || Error::Failed(format!("the file for {} cannot be read", Name::Data(id, attempt)));
    match uploads::write(bucket, (id, attempt), ending, export.map_err(|_| unreadable())?).await {
        Ok(object) => catalogue::confirm(bucket, 1).await.map(|()| object),
        Err(Failure::File) => Err(unreadable()),
        Err(Failure::Store(error)) => Err(error),
    }
}
