//! A stream's groups, Kafka's too, and how far behind each is.

use std::time::Duration;

use axum::extract::Query;
use futures_util::future::{OptionFuture, join, join_all};
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tidelog_client::{Admin, Backlog, Error, KafkaGroup, Uncommitted};
use tidelog_protocol::Stream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::{Answer, Session, Viewer};

const MAX_GROUPS: usize = 32;
/// Nothing lists Kafka's groups by topic, so up to this many are looked at.
const MAX_KAFKA_GROUPS: usize = 1000;
/// A group that is far behind has much history to add up, so lag is given this share of the time at most.
const SHARE_OF_TIME_FOR_LAG: f64 = 0.05;
/// Finding a group's oldest record takes a reader.
const READERS_AT_ONCE: usize = 4;
const PATIENCE_FOR_RECORDS: Duration = Duration::from_secs(3);
/// Each costs a read of every partition in which its group is behind.
const SECONDS_FOR_EACH_READER: f64 = 0.5;

#[derive(Deserialize)]
pub(crate) struct Question {
    stream: String,
}

pub(crate) async fn serve(Viewer { session }: Viewer, Query(Question { stream }): Query<Question>) -> Answer {
    let figures = session.groups.get(stream.clone(), lags(&session, &stream)).await?;
    Ok(figures.stamp(figures.value.clone()))
}

async fn lags(session: &Session, stream: &str) -> Result<(Value, f64), Error> {
    let admin = &session.admin;
    let (mut native, open) = (admin.groups().await?, session.describe(stream).await?);
    native.retain(|group| group.stream == stream);
    let (began, topic) = (Instant::now(), &open.value.stream);
    let kafka = kafka_groups(admin, topic).await;
    let groups = Vec::from_iter(&kafka);
    let ends = OptionFuture::from((!kafka.is_empty()).then(|| admin.slot_ends_for(topic, &groups)))
        .await
        .and_then(Result::ok);

    let readers = &Semaphore::new(READERS_AT_ONCE);
    let native_rows = native.iter().take(MAX_GROUPS).map(|listed| async {
        let group = admin.describe_group_in(&open.value, &listed.name).await.ok();
        let search = group.as_ref().map(|it| backlog(it.lag, readers, admin.backlog(stream, it)));
        let found = OptionFuture::from(search).await.flatten();
        let row = json!({"name": listed.name, "members": listed.members, "lag": group.map(|it| it.lag)});
        oldest_as_json(row, found.as_ref().map(Backlog::oldest), false)
    });
    let kafka_rows = kafka.iter().take(MAX_GROUPS.saturating_sub(native.len())).map(|group| async {
        let lag = ends.as_ref().map(|ends| group.whole_lag(topic, ends));
        let search = lag.map(|lag| backlog(lag, readers, admin.kafka_backlog(topic, group)));
        let found = OptionFuture::from(search).await.flatten();
        let row =
            json!({"name": group.name, "members": group.members.len(), "lag": lag, "protocol": "kafka"});
        oldest_as_json(row, found.as_ref().map(Backlog::oldest), true)
    });
    let (mut rows, kafka_rows) = join(join_all(native_rows), join_all(kafka_rows)).await;
    rows.extend(kafka_rows);
    let for_readers = SECONDS_FOR_EACH_READER * rows.iter().filter(|row| row["lag"] != 0).count() as f64;
    let figures = json!({"not_shown": native.len() + kafka.len() - rows.len(), "groups": rows});
    Ok((figures, for_readers + began.elapsed().as_secs_f64() / SHARE_OF_TIME_FOR_LAG))
}

async fn kafka_groups(admin: &Admin, topic: &Stream) -> Vec<KafkaGroup> {
    if topic.hash.slots().is_none() {
        return Vec::new();
    }
    let listed = stream::iter(admin.kafka_groups().await.unwrap_or_default()).take(MAX_KAFKA_GROUPS);
    let groups = listed.map(|(name, _)| async move {
        admin.kafka_group(&name).await.ok()?.filter(|it| it.topics().contains(topic.name.as_str()))
    });
    groups.buffered(MAX_GROUPS).filter_map(std::future::ready).collect().await
}

/// `None` if it is not known.
async fn backlog(
    lag: u64,
    readers: &Semaphore,
    search: impl Future<Output = Result<Backlog, Error>>,
) -> Option<Backlog> {
    if lag == 0 {
        return Some(Backlog::default());
    }
    let in_turn = async {
        let _turn = readers.acquire().await;
        search.await.ok()
    };
    timeout(PATIENCE_FOR_RECORDS, in_turn).await.ok()?
}

/// Adds a group's or a member's oldest uncommitted record to its `fields`, as `tidelog group describe --json` prints them too.
/// The outer `None` means that it is not known.
pub fn oldest_as_json(mut fields: Value, oldest: Option<Option<&Uncommitted>>, is_kafka: bool) -> Value {
    fields["lag_seconds"] = json!(oldest.map(|it| it.map_or(0.0, |it| it.age().as_millis() as f64 / 1000.0)));
    fields["oldest_uncommitted"] = json!(oldest.flatten().map(|it| {
        let ((partition, offset), key) = (it.place_for(is_kafka), String::from_utf8_lossy(&it.key));
        json!({"partition": partition, "offset": offset, "key": key, "saved_at_ms": it.saved_at})
    }));
    fields
}
