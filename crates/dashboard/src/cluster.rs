//! The cluster's nodes, health and waits, and the names of its streams.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use tidelog_client::Error;
use tidelog_protocol::wire::NodeStatus;

use crate::survey::visible_streams;
use crate::{Answer, Viewer};

/// How much an open dashboard may have the metadata group look over in a second.
const NODES_AND_STREAMS_PER_S: f64 = 250.0;

pub(crate) async fn serve(viewer: Viewer) -> Answer {
    let figures = viewer.session.cluster.get((), survey(&viewer)).await?;
    Ok(figures.stamp(figures.value.clone()))
}

async fn survey(viewer: &Viewer) -> Result<(Value, f64), Error> {
    let (status, streams) =
        (viewer.session.admin.status().await?, visible_streams(&viewer.session.admin).await?);
    let streams = BTreeSet::from_iter(streams.into_iter().map(|it| it.name));
    let node = |node: &NodeStatus| {
        json!({
            "address": node.member.address,
            "zone": node.zone,
            "up": node.up,
            "draining": node.draining,
            "controller": status.leader.as_ref() == Some(&node.member.address),
            "leads": node.leads,
            "open": node.open_replicas,
            "sealed": node.sealed_replicas,
            "repairing": node.repairing,
            "waits": waits(&node.commit_waits),
        })
    };
    let all_waits: Vec<_> = status.nodes.iter().flat_map(|node| node.commit_waits.iter().copied()).collect();
    // Only the controller has them, and the status matters most when there is none.
    let bytes = match status.leader {
        Some(_) => viewer.session.admin.byte_counts().await.unwrap_or_default(),
        None => Vec::new(),
    };
    let figures = json!({
        "bytes": bytes,
        "problems": status.problems,
        "warnings": status.warnings,
        "nodes": status.nodes.iter().map(node).collect::<Value>(),
        "waits": waits(&all_waits),
        "streams": streams,
    });
    Ok((figures, (status.nodes.len() + streams.len()) as f64 / NODES_AND_STREAMS_PER_S))
}

/// The median and the 99th percentile in milliseconds, if anything has waited.
fn waits(counts: &[(Duration, u64)]) -> Option<Value> {
    let mut counts = counts.to_vec();
    counts.sort_unstable();
    let total: u64 = counts.iter().map(|(_, count)| count).sum();
    let percentile = |percent: u64| {
        let mut seen = 0;
        let (wait, _) = counts.iter().find(|(_, count)| {
            seen += count;
            seen * 100 >= total * percent
        })?;
        Some(wait.as_secs_f64() * 1000.0)
    };
    Some(json!({ "p50": percentile(50)?, "p99": percentile(99)? }))
}
