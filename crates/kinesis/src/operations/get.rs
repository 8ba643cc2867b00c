//! Reading. Each request first asks where the shard ends, so that an empty answer means that there was
//! nothing more, and not that some replica was behind.

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::Relative;
use tidelog_protocol::{Partition, PartitionId, SavedRecord, StreamId, Timestamp};

use super::iterators::ShardIterator;
use super::{Context, LONG_ANSWER_BYTES, gone, page_size};
use crate::encoding::{Blob, Time};
use crate::error::{Error, Kind, Result, made_again};
use crate::layout::Layout;
use crate::names::{HashKeyRange, SequenceNumber, ShardId, key_as_text};
use crate::reading::Reading;
use crate::session::lock;
use crate::token;
use crate::view::View;

pub(super) const MAX_RECORDS: usize = 10_000;
/// Keeps a small `Limit` from fetching a whole answer's worth.
const BYTES_PER_WANTED_RECORD: usize = 16 << 10;

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct GetRecords {
    shard_iterator: String,
    limit: Option<u32>,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Records {
    records: Vec<Record>,
    millis_behind_latest: u64,
    /// To ask again at once would give nothing.
    #[serde(skip)]
    pub must_wait: bool,
    #[serde(flatten)]
    pub sequel: Sequel,
}

#[derive(Serialize)]
pub(super) enum Sequel {
    ContinuationSequenceNumber(String),
    NextShardIterator(String),
    ChildShards(Vec<ChildShard>),
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Record {
    sequence_number: SequenceNumber,
    approximate_arrival_timestamp: Time,
    partition_key: String,
    data: Blob,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct ChildShard {
    shard_id: ShardId,
    parent_shards: Vec<ShardId>,
    hash_key_range: HashKeyRange,
}

impl GetRecords {
    pub(super) async fn run(self, context: &Context) -> Result<Records> {
        let limit = page_size(self.limit, MAX_RECORDS)?;
        let mut iterator: ShardIterator = token::decode("ShardIterator", &self.shard_iterator)?;
        context.check_stream_is(&iterator.stream)?;
        let max_bytes = LONG_ANSWER_BYTES.min(limit * BYTES_PER_WANTED_RECORD);
        let sequel = |iterator: &ShardIterator| Sequel::NextShardIterator(token::encode(iterator));
        match iterator.read((limit, max_bytes), sequel, context).await {
            Ok(records) => Ok(records),
            Err(error) if error.kind == Kind::ResourceNotFound && iterator.next == ShardIterator::GONE => {
                iterator.leave_gone_shard(context).await
            }
            Err(error) => Err(explain(error, &iterator.stream, context).await),
        }
    }
}

impl ShardIterator {
    /// Moves past the next records. Unless the shard ends with them, `sequel` tells the client how to go on.
    pub async fn read(
        &mut self,
        (limit, max_bytes): (usize, usize),
        sequel: fn(&Self) -> Sequel,
        context: &Context,
    ) -> Result<Records> {
        let mut shard = View::of(&context.session, &self.stream, self.partition).await?;
        self.of_stream = shard.stream();
        let from = self.next.max(shard.offsets.start);
        let offsets = from..shard.offsets.end.min(from.saturating_add(limit as u64));
        let mut pages = Vec::new();
        if !offsets.is_empty() {
            let space;
            (pages, space) = shard.read(offsets, max_bytes as u32).await?;
            *lock(&context.space) = Some(space);
        }
        let mut read = Reading::of(&pages, from, limit)?;
        context.session.screens.screen((&self.stream, self.of_stream, self.partition), &mut read).await?;
        let wanted = read.records.iter().skip_while(|saved| saved.saved_at < self.not_before);
        let records: Vec<_> =
            wanted.map(|saved| Record::new(self.partition, self.of_stream, saved)).collect();

        self.next = read.next;
        if !records.is_empty() {
            self.not_before = Timestamp(0);
        }
        let is_caught_up = self.next >= shard.offsets.end;
        let sequel = match shard.children {
            Ok(children) if is_caught_up && !children.is_empty() => {
                let stream = context.session.admin.stream(&self.stream).await?;
                if stream.id != self.of_stream {
                    return Err(made_again());
                }
                let relative = |Partition { id, range, parents, .. }| Relative { id, range, parents };
                let children = Vec::from_iter(children.into_iter().map(|it| relative(it.partition)));
                Sequel::ChildShards(ChildShard::all(&children, Layout::of(&stream)))
            }
            Err(error) if is_caught_up && records.is_empty() => return Err(error),
            _ => sequel(self),
        };
        let millis_behind_latest = read.millis_behind(shard.offsets.end);
        Ok(Records { records, millis_behind_latest, must_wait: is_caught_up || read.is_held, sequel })
    }

    /// The end of a shard that is no longer kept, unless there never was one.
    pub async fn leave_gone_shard(&self, context: &Context) -> Result<Records> {
        let (stream, children) = gone::successors(&self.stream, self.partition, context).await?;
        let sequel = Sequel::ChildShards(ChildShard::all(&children, Layout::of(&stream)));
        Ok(Records { records: Vec::new(), millis_behind_latest: 0, must_wait: true, sequel })
    }
}

/// If the shard is gone and its stream is not, it is the iterator that has expired.
async fn explain(error: Error, stream: &str, context: &Context) -> Error {
    if error.kind == Kind::ResourceNotFound && context.session.admin.describe(stream, false).await.is_ok() {
        return Kind::ExpiredIterator.because("the iterator's shard has been deleted");
    }
    error
}

impl Record {
    fn new(partition: PartitionId, stream: StreamId, saved: &SavedRecord<'_>) -> Self {
        Self {
            sequence_number: SequenceNumber::of(partition, saved.offset).marked(stream),
            approximate_arrival_timestamp: Time(saved.saved_at),
            partition_key: key_as_text(saved.record.key),
            data: Blob(saved.record.value.to_vec()),
        }
    }
}

impl ChildShard {
    fn all(children: &[Relative], layout: Layout) -> Vec<Self> {
        // Kinesis has no rolls. The KCL takes an only child for a merge's, and stops for good unless it has two parents.
        let parents_named = if children.len() == 1 { 2 } else { 1 };
        let child = |partition: &Relative| Self {
            shard_id: layout.shard(partition.id),
            parent_shards: partition
                .parents
                .iter()
                .cycle()
                .take(parents_named.max(partition.parents.len()))
                .map(|it| layout.shard(*it))
                .collect(),
            hash_key_range: layout.range(partition.range),
        };
        children.iter().map(child).collect()
    }
}
