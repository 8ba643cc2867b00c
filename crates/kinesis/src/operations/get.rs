//! Reading. Each request first asks where the shard ends, so that an empty answer means that there was
//! nothing more, and not that some replica was behind.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tidelog_protocol::{Located, Page, PartitionId, SavedRecord, Timestamp};

use super::iterators::ShardIterator;
use super::{Context, LONG_ANSWER_BYTES, page_size};
use crate::encoding::{Blob, Time};
use crate::error::{Error, Kind, Result};
use crate::names::{HashKeyRange, SequenceNumber, ShardId};
use crate::token;
use crate::view::View;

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
    #[serde(flatten)]
    sequel: Sequel,
}

#[derive(Serialize)]
enum Sequel {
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
struct ChildShard {
    shard_id: ShardId,
    parent_shards: Vec<ShardId>,
    hash_key_range: HashKeyRange,
}

impl GetRecords {
    pub(super) async fn run(self, context: &Context) -> Result<Records> {
        let limit = page_size(self.limit, 10_000)?;
        let ShardIterator { stream, partition, next, not_before } =
            token::decode("ShardIterator", &self.shard_iterator)?;
        context.check_stream_is(&stream)?;
        let mut shard = match View::of(&context.session, &stream, partition).await {
            Ok(shard) => shard,
            Err(error) => return Err(explain(error, &stream, context).await),
        };

        let from = next.max(shard.offsets.start);
        let offsets = from..shard.offsets.end.min(from.saturating_add(limit as u64));
        let max_bytes = LONG_ANSWER_BYTES.min(limit * BYTES_PER_WANTED_RECORD) as u32;
        let pages = if offsets.is_empty() {
            Vec::new()
        } else {
            context.make_room().await?;
            shard.read(offsets, max_bytes).await?
        };
        let read: Vec<_> = pages.iter().flat_map(Page::iter).map_while(|it| it.ok()).take(limit).collect();
        let wanted = read.iter().skip_while(|saved| saved.saved_at < not_before);
        let records: Vec<_> = wanted.map(|saved| Record::new(partition, saved)).collect();

        let next = read.last().map_or(from, |last| last.offset + 1);
        let is_caught_up = next >= shard.offsets.end;
        let millis_behind_latest =
            read.last().filter(|_| !is_caught_up).map_or(0, |last| age_millis(last).max(1));
        let sequel = if is_caught_up && !shard.children.is_empty() {
            Sequel::ChildShards(shard.children.iter().map(ChildShard::from).collect())
        } else {
            let not_before = if records.is_empty() { not_before } else { Timestamp(0) };
            Sequel::NextShardIterator(token::encode(&ShardIterator { stream, partition, next, not_before }))
        };
        Ok(Records { records, millis_behind_latest, sequel })
    }
}

/// If the shard is gone and its stream is not, it is the iterator that has expired.
async fn explain(error: Error, stream: &str, context: &Context) -> Error {
    if error.kind == Kind::ResourceNotFound && context.session.admin.describe(stream, false).await.is_ok() {
        return Kind::ExpiredIterator.because("the iterator's shard has been deleted");
    }
    error
}

fn age_millis(record: &SavedRecord<'_>) -> u64 {
    (Timestamp::from(SystemTime::now()) - record.saved_at).as_millis() as u64
}

impl Record {
    fn new(partition: PartitionId, saved: &SavedRecord<'_>) -> Self {
        Self {
            sequence_number: SequenceNumber::of(partition, saved.offset),
            approximate_arrival_timestamp: Time(saved.saved_at),
            partition_key: String::from_utf8_lossy(saved.record.key).into_owned(),
            data: Blob(saved.record.value.to_vec()),
        }
    }
}

impl From<&Located> for ChildShard {
    fn from(Located { partition, .. }: &Located) -> Self {
        Self {
            shard_id: ShardId(partition.id),
            parent_shards: partition.parents.iter().copied().map(ShardId).collect(),
            hash_key_range: partition.range.into(),
        }
    }
}
