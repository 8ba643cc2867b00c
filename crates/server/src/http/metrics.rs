//! `/metrics`. The node keeps plain numbers, which are copied when someone asks. Their only labels are a
//! histogram's buckets, the stream and verdict of numbered readings, and credentials.
//! One node, the metadata group's leader, adds series for each stream and group.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use axum::Extension;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidelog_dashboard::label_value;
use tidelog_node::{Metrics, Verdicts};
use tidelog_ports::Gate;
use tidelog_protocol::{Credential, CredentialId, Right};

use super::ClusterMetrics;
use super::health::SILENT;
use crate::net::Traffic;
use crate::{IdentityFile, NodeHandle};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const WAIT_BUCKETS_S: [f64; 13] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 5.0, f64::MAX];

/// Only the busiest have series.
const MAX_CREDENTIALS: usize = 1000;

/// One credential's bytes at this node.
struct Usage {
    id: CredentialId,
    name: String,
    written: u64,
    read: u64,
}

struct Figures {
    commit_waits: Waits,
    metrics: Metrics,
    verdicts: Vec<(String, Verdicts)>,
    usage: Vec<Usage>,
    unsaved_audit_entries: usize,
    traffic: Traffic,
    objects: Arc<tidelog_bucket::Counters>,
    connections: usize,
    busy: Duration,
    identity_file: Option<IdentityFile>,
    loop_stalled: Duration,
    wal_stalled: Duration,
}

pub(super) async fn serve(
    State((node, cluster_metrics, identity_file)): State<(
        NodeHandle,
        Option<ClusterMetrics>,
        Option<IdentityFile>,
    )>,
    credential: Option<Extension<Credential>>,
) -> Response {
    let figures = node.look_at_loop(|node_loop| Figures {
        commit_waits: Waits(node_loop.node().commit_waits()),
        metrics: node_loop.node().metrics(),
        verdicts: node_loop.node().verdicts(),
        usage: usage_at(&node_loop.gate),
        unsaved_audit_entries: node_loop.gate.trail().map_or(0, tidelog_trail::Trail::unsaved_count),
        traffic: node_loop.sockets.traffic(),
        objects: node_loop.object_store.counters.clone(),
        connections: node_loop.sockets.connections(),
        busy: node_loop.busy,
        identity_file,
        loop_stalled: node_loop.stalls.total(),
        wal_stalled: node_loop.lanes.wal_stalls.total(),
    });
    let Some(mut figures) = figures.await else { return SILENT.into_response() };
    // A monitor's credential has no grants, and is made for these figures.
    if let Some(caller) = credential.as_ref().filter(|it| !it.is_monitor()) {
        figures.verdicts.retain(|(stream, _)| caller.allows(Right::Describe, Some(stream)));
        figures.usage.retain(|it| it.id == caller.id || caller.allows(Right::Admin, None));
    }
    let mut text = String::new();
    if let Some(cluster_metrics) = cluster_metrics.filter(|_| figures.metrics.is_controller) {
        text = cluster_metrics(credential.map(|Extension(credential)| credential)).await;
    }
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text + &figures.to_text()).into_response()
}

fn usage_at(gate: &Gate) -> Vec<Usage> {
    let all = gate.meters().map(|(credential, it)| (credential, it.written_total.get(), it.read_total.get()));
    let mut all = Vec::from_iter(all);
    all.sort_unstable_by_key(|(_, written, read)| Reverse(written + read));
    let busiest = all.into_iter().take(MAX_CREDENTIALS);
    busiest.map(|(it, written, read)| Usage { id: it.id, name: it.name.clone(), written, read }).collect()
}

impl Figures {
    fn to_text(&self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("tidelog"), String::new());
        for (name, help, count) in self.counters() {
            registry.register(name, help, ConstCounter::new(count));
        }
        for (name, help, time) in [
            ("loop_busy_seconds", "Time that the node's one loop spent working", self.busy),
            ("loop_stalled_seconds", "The part of that in turns of 50 ms or more", self.loop_stalled),
            ("wal_stalled_seconds", "Time in writes to the log that took 50 ms or more", self.wal_stalled),
        ] {
            registry.register(name, help, ConstCounter::new(time.as_secs_f64()));
        }
        let help = "How long writes wait to be sent together, or zero while few connections are in use";
        registry.register(
            "batch_interval_seconds",
            help,
            ConstGauge::new(self.metrics.batch_interval.as_secs_f64()),
        );
        for (name, help, level) in self.gauges() {
            registry.register(name, help, ConstGauge::new(level as i64));
        }
        if let Some(problems) = self.metrics.cluster_problems {
            let help = "Reasons why the cluster is not healthy. Only the metadata group's leader has this";
            registry.register("cluster_problems", help, ConstGauge::new(problems as i64));
        }
        if let Some(age) = self.metrics.oldest_unarchived_record {
            let help = "The age of the oldest record that a restore would lack. Only the metadata group's leader has this";
            registry.register(
                "oldest_unarchived_record_seconds",
                help,
                ConstGauge::new(age.as_secs() as i64),
            );
        }
        if let Some(age) = self.metrics.cut_age {
            let help = "The age of the newest whole cut, or 0 if nothing has been saved since. Only the metadata group's leader has this";
            registry.register("cut_age_seconds", help, ConstGauge::new(age.as_secs_f64()));
        }
        if let Some(file) = &self.identity_file {
            let expiry = file.identity.expires_at().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            let help = "When the first of the certificates in use expires, the authorities' included";
            registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(expiry as i64));
            let help =
                "Whether the identity file is unusable, so that the node keeps the one that it read earlier";
            registry.register("identity_file_rejected", help, ConstGauge::new(i64::from(file.is_rejected())));
        }
        let readings = Family::<[(&str, String); 2], Counter>::default();
        for (stream, verdicts) in &self.verdicts {
            for (verdict, count) in verdicts.counts() {
                readings
                    .get_or_create(&[("stream", stream.clone()), ("verdict", verdict.name().into())])
                    .inc_by(count);
            }
        }
        registry.register("numbered_readings", "Records with a key_seq that this node has judged", readings);
        let [written, read] = [(); 2].map(|()| Family::<[(&str, String); 2], Counter>::default());
        for usage in &self.usage {
            let labels = [("credential", label_value(&usage.name)), ("id", usage.id.to_string())];
            written.get_or_create(&labels).inc_by(usage.written);
            read.get_or_create(&labels).inc_by(usage.read);
        }
        registry.register(
            "credential_written_bytes",
            "Records that it has sent to this node, on any port",
            written,
        );
        registry.register("credential_read_bytes", "Records that this node's replicas have sent to it", read);
        let help = "Time from a write reaching its leader here to its ack, for each log entry";
        registry.register("commit_wait_seconds", help, self.commit_waits.clone());
        encode(&mut text, &registry).expect("a string takes any write");
        text
    }

    fn counters(&self) -> impl IntoIterator<Item = (&str, &str, u64)> {
        let (node, disk, traffic) = (self.metrics.counters, self.metrics.disk, self.traffic);
        let objects = &self.objects;
        [
            ("batches", "Batches taken from this node's own clients", node.batches),
            ("saved_records", "Records committed in partitions that this node led", node.records_saved),
            ("saved_bytes", "The size of those records", node.bytes_saved),
            ("saved_compressed_bytes", "Their size as stored and replicated", node.packed_bytes_saved),
            ("redirects", "Writes refused because their partition had ended", node.redirects),
            (
                "credit_cuts",
                "Answers that slowed its producers because their writes had queued",
                node.credit_cuts,
            ),
            ("busy_refusals", "Writes refused because a queue or the disk was full", node.busy),
            ("elections_won", "Times that this node became a partition's leader", node.elections_won),
            ("metadata_requests", "Reports and calls served for the metadata group", node.metadata_requests),
            ("reshards", "Splits, merges and rolls begun in the whole cluster", self.metrics.reshards_begun),
            ("wal_syncs", "Synced writes to the write-ahead log", disk.wal_syncs),
            ("wal_written_bytes", "Bytes written to the write-ahead log", disk.wal_bytes),
            ("file_written_bytes", "Bytes written to any other file", disk.file_bytes),
            ("scanned_bytes", "Bytes read from files for readers", disk.scanned_bytes),
            ("delivered_from_files_bytes", "Bytes that readers got from that", disk.delivered_bytes),
            ("delivered_from_memory_bytes", "Bytes that readers got from memory", disk.recent_bytes),
            ("object_gets", "Reads of the object store", objects.gets.load(Relaxed)),
            ("object_fetched_bytes", "Bytes that they fetched", objects.fetched_bytes.load(Relaxed)),
            ("object_uploaded_bytes", "Bytes written to it", objects.uploaded_bytes.load(Relaxed)),
            ("object_failures", "Requests to it that failed", objects.failures.load(Relaxed)),
            ("network_received_bytes", "Bytes from clients and nodes", traffic.received_bytes),
            ("network_sent_bytes", "Bytes to clients and nodes", traffic.sent_bytes),
            ("cross_zone_node_bytes", "Bytes to nodes in other zones", traffic.cross_zone_node_bytes),
            (
                "cross_zone_client_bytes",
                "Bytes to and from native clients in other zones",
                traffic.cross_zone_client_bytes,
            ),
            ("turned_away_connections", "Connections closed for cause or for room", traffic.turned_away),
        ]
    }

    fn gauges(&self) -> impl IntoIterator<Item = (&str, &str, usize)> {
        let metrics = self.metrics;
        [
            ("ready", "Whether this node is in a cluster and not stopping", metrics.is_ready.into()),
            ("controller", "Whether it leads the metadata group", metrics.is_controller.into()),
            ("disk_full", "Whether its disk has no room for records", metrics.is_disk_full.into()),
            ("overloaded", "Whether it is short of processor time", metrics.is_overloaded.into()),
            ("cluster_version", "The cluster version that it runs at", metrics.version.0.into()),
            ("map_index", "How far its copy of the cluster map has got", metrics.map_index as usize),
            ("open_partitions", "The whole cluster's open partitions, by that map", metrics.open_partitions),
            ("wanted_nodes", "How many nodes the whole cluster should have", metrics.wanted_nodes),
            ("pending_reshards", "The whole cluster's unfinished reshards", metrics.pending_reshards),
            ("open_replicas", "Its replicas of partitions that are not files yet", metrics.replicas),
            ("sealed_files", "The sealed partitions that it holds", metrics.sealed_files),
            ("lacking_files", "The files that it has yet to fetch or repair", metrics.lacking_files),
            ("object_store_failing", "Whether it cannot use the store", metrics.is_store_failing.into()),
            ("bad_objects", "Objects that it has found missing or damaged", metrics.bad_objects),
            ("unarchived_partitions", "Sealed partitions that a restore would lose", metrics.unarchived),
            (
                "oldest_unarchived_seconds",
                "The oldest one's age",
                metrics.oldest_unarchived.as_secs() as usize,
            ),
            ("leading_groups", "The Raft groups that it leads", metrics.leading),
            ("leaderless_groups", "Its Raft groups that know of no leader", metrics.leaderless),
            ("recovering_groups", "Its Raft groups that are catching up after a start", metrics.recovering),
            ("connections", "Its connections, other than HTTP", self.connections),
            (
                "unsaved_audit_entries",
                "What it has yet to save in the audit trail",
                self.unsaved_audit_entries,
            ),
            ("clients", "Its connections to clients", metrics.clients),
            ("peers", "The nodes that it is connected to", metrics.peers),
            ("subscriptions", "Its readers' subscriptions", metrics.subscriptions),
            (
                "buffered_bytes",
                "Memory held by records on their way to peers or disk",
                metrics.buffered_bytes,
            ),
            ("heap_bytes", "Memory in use, for whatever purpose", crate::heap::bytes()),
            (
                "headroom_percent",
                "How much of its limit each queue and port may use",
                crate::headroom().of_limit(1600) / 16,
            ),
            ("key_table_bytes", "Memory held by the keys that have a key_seq", metrics.key_table_bytes),
            ("key_table_limit_bytes", "How far that may grow", metrics.key_table_limit_bytes),
            ("refusing_new_keys", "Whether it has got there", metrics.refuses_new_keys.into()),
            ("producer_table_bytes", "Memory held by producers' sessions", metrics.producer_table_bytes),
        ]
    }
}

/// How often each wait has been seen.
#[derive(Clone, Debug)]
struct Waits(Vec<(Duration, u64)>);

impl EncodeMetric for Waits {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> std::fmt::Result {
        let (mut buckets, mut total_s, mut entries) = (WAIT_BUCKETS_S.map(|limit| (limit, 0)), 0.0, 0);
        for &(wait, count) in &self.0 {
            buckets[WAIT_BUCKETS_S.partition_point(|limit| *limit < wait.as_secs_f64())].1 += count;
            total_s += wait.as_secs_f64() * count as f64;
            entries += count;
        }
        encoder.encode_histogram::<NoLabelSet>(total_s, entries, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
