//! One key's records, read with the viewer's own rights.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Json;
use axum::extract::Query;
use serde::Deserialize;
use serde_json::{Value, json};
use tidelog_client::{Error, Filter, Reader, ReaderOptions, Start};
use tidelog_protocol::{Checkpoint, PartitionId, Record, SavedRecord, Timestamp};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Answer, PATIENCE, Session, Viewer};

/// How many of the newest records an answer has.
const MAX_RECORDS: usize = 100;
/// How much of each value it has.
const MAX_VALUE_BYTES: usize = 512;
/// One answer reads about this much, for about this long, at most. The page asks again for the rest, so neither a
/// busy key nor a long history makes a node work hard.
const READ_BYTES: usize = 256 << 10;
const READ_TIME: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
pub(crate) struct Question {
    stream: String,
    #[serde(default)]
    key: String,
    /// The `checkpoint` of the last answer.
    #[serde(default, deserialize_with = "token")]
    after: Option<Checkpoint>,
    /// Where to begin without that.
    since: Option<Timestamp>,
}

fn token<'de, D: serde::Deserializer<'de>>(text: D) -> Result<Option<Checkpoint>, D::Error> {
    String::deserialize(text)?.parse().map(Some).map_err(serde::de::Error::custom)
}

pub(crate) async fn serve(Viewer { session, .. }: Viewer, Query(question): Query<Question>) -> Answer {
    let opening = async { (session.reading.lock().await, open(&session, &question).await) };
    let trouble = "the key's partitions are not being served".into();
    let (_turn, reader) =
        timeout(PATIENCE, opening).await.map_err(|_| Error::TimedOut { waited: PATIENCE, trouble })?;
    let (mut reader, until) = (reader?, Instant::now() + READ_TIME);

    let (mut newest, mut bytes, mut more) = (VecDeque::new(), 0, true);
    while bytes < READ_BYTES
        && let Ok(next) = timeout_at(until, reader.next()).await
    {
        let Some(records) = next? else {
            more = false;
            break;
        };
        bytes += records.iter().map(|saved| size(saved.record)).sum::<usize>();
        let shown = records.iter().skip(records.len().saturating_sub(MAX_RECORDS));
        newest.extend(shown.map(|saved| row(records.partition(), &saved)));
        newest.drain(..newest.len().saturating_sub(MAX_RECORDS));
    }
    Ok(Json(json!({ "records": newest, "checkpoint": reader.checkpoint().to_string(), "more": more })))
}

async fn open(session: &Session, Question { stream, key, after, since }: &Question) -> Result<Reader, Error> {
    let filter = Filter { key: Some(key.clone().into()), from: *since, ..Filter::default() };
    let start = after.clone().map_or(Start::Earliest, Start::Checkpoint);
    let options = ReaderOptions { start, until_end: true, buffer_bytes: READ_BYTES, ..Default::default() };
    session.client.filtered_reader(stream, options, &filter).await
}

fn size(record: Record<'_>) -> usize {
    record.key.len() + record.value.len() + record.headers.encoded().len()
}

/// Offsets and sequence numbers go as text, since JavaScript's numbers have only 53 bits.
fn row(partition: PartitionId, SavedRecord { offset, saved_at, record }: &SavedRecord<'_>) -> Value {
    json!({
        "saved_at": saved_at,
        "partition": partition,
        "offset": offset.to_string(),
        "key_seq": record.key_seq.map(|seq| seq.to_string()),
        "value": start_of(record.value),
        "value_bytes": record.value.len(),
    })
}

/// As text if it is that, and otherwise in hex.
fn start_of(value: &[u8]) -> String {
    match str::from_utf8(value) {
        Ok(text) if !text.contains(|c: char| c.is_control() && !c.is_whitespace()) => {
            text[..text.floor_char_boundary(MAX_VALUE_BYTES)].into()
        }
        _ => value.iter().take(MAX_VALUE_BYTES).map(|byte| format!("{byte:02x} ")).collect(),
    }
}
