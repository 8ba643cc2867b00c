//! One stream: its open partitions, its history, and where a key falls.

use std::sync::Arc;

use axum::Json;
use axum::extract::Query;
use serde::Deserialize;
use serde_json::{Value, json};
use tidelog_client::Error;
use tidelog_protocol::wire::{Description, HistoryPage, PartitionStatus};
use tidelog_protocol::{FastMap, KeyHash, Partition, PartitionId, Timestamp};

use crate::recent::Dated;
use crate::{Answer, Session, Viewer};

/// How many an open dashboard may have the metadata group list in a second.
const PARTITIONS_PER_S: f64 = 1024.0;

#[derive(Deserialize)]
pub(crate) struct Question {
    stream: String,
    after: Option<PartitionId>,
    #[serde(default)]
    key: String,
}

impl Session {
    pub async fn describe(&self, stream: &str) -> Result<Arc<Dated<Description>>, Error> {
        let ask = async {
            let description = self.admin.describe(stream, false).await?;
            let seconds = description.partitions.len() as f64 / PARTITIONS_PER_S;
            Ok((description, seconds))
        };
        self.open.get(stream.into(), ask).await
    }

    pub async fn hash(&self, stream: &str, key: &str) -> Result<KeyHash, Error> {
        Ok(self.describe(stream).await?.value.stream.hash.hash(key.as_bytes()))
    }
}

pub(crate) async fn open(viewer: Viewer, Query(question): Query<Question>) -> Answer {
    let dated = viewer.session.describe(&question.stream).await?;
    let Description { stream, partitions, members, .. } = &dated.value;
    let addresses: FastMap<_, _> = members.iter().map(|member| (member.id, &member.address)).collect();
    let figures = |status: &PartitionStatus| {
        let mut block = block(&status.partition, status.opened_at, status.next_offset);
        block["records_per_s"] = json!(status.records_per_s as f32);
        block["bytes_per_s"] = json!(status.bytes_per_s as u64);
        block["leader"] = json!(status.leader.and_then(|leader| addresses.get(&leader)));
        block["resharding"] = json!(status.resharding);
        block
    };
    Ok(dated.stamp(json!({
        "stream": stream.id,
        "target_records_per_s": stream.settings.autoscale.and_then(|autoscale| autoscale.records_per_s),
        "open": partitions.iter().map(figures).collect::<Value>(),
    })))
}

pub(crate) async fn history(viewer: Viewer, Query(question): Query<Question>) -> Answer {
    let page = viewer.session.admin.history(&question.stream, question.after).await?;
    let sealed = page.sealed.iter().filter_map(|(partition, life)| {
        let mut block = block(partition, life.start, partition.ending?.offset);
        block["sealed_at"] = json!(life.end);
        block["children"] = json!(partition.children);
        Some(block)
    });
    let sealed: Value = sealed.collect();
    let HistoryPage { stream, more, oldest, paged, .. } = page;
    Ok(Json(json!({ "stream": stream, "sealed": sealed, "more": more, "oldest": oldest, "paged": paged })))
}

pub(crate) async fn hash(viewer: Viewer, Query(question): Query<Question>) -> Answer {
    Ok(Json(json!({ "hash": viewer.session.hash(&question.stream, &question.key).await?.to_string() })))
}

/// What is drawn of any partition. Hashes go as text, since JavaScript's numbers have only 53 bits.
fn block(partition: &Partition, opened_at: Timestamp, end: u64) -> Value {
    json!({
        "id": partition.id,
        "first": partition.range.first().to_string(),
        "last": partition.range.last().to_string(),
        "parents": partition.parents,
        "opened_at": opened_at,
        "records": end.saturating_sub(partition.start),
    })
}
