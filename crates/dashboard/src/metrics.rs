//! The part of `/metrics` that is about streams and groups.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidelog_client::{Client, ClientOptions, Deputy};
use tidelog_protocol::Credential;
use tidelog_security::NodeIdentity;

use crate::PATIENCE;
use crate::ages::Ages;
use crate::figures::Survey;
use crate::survey::Surveyor;

/// Each stream's rates and each group's lag, for whoever may see them.
#[derive(Clone, Debug)]
pub struct StreamMetrics {
    of_callers: Arc<Deputy<Arc<Surveyor>>>,
    /// A monitor's credential is made for these figures, and has no right with which to ask for them.
    of_monitors: Arc<(Client, OnceLock<Arc<Surveyor>>)>,
}

impl StreamMetrics {
    /// Asks through `client`. In a secured cluster it needs a node's identity.
    pub fn new(client: &Client, identity: Option<&NodeIdentity>) -> Self {
        let client = client.with(ClientOptions { call_timeout: PATIENCE, ..ClientOptions::default() });
        let credentials = identity.map(NodeIdentity::own_credentials);
        let own = client.with(ClientOptions { credentials, ..client.options().clone() });
        let of_callers = Deputy::with(client, identity.cloned(), |client| Surveyor::new(client.admin()));
        Self { of_callers: Arc::new(of_callers), of_monitors: Arc::new((own, OnceLock::new())) }
    }

    /// Prometheus text for a caller **who has proved who it is**. It is empty if the cluster gives no figures.
    pub async fn text(self, caller: Option<Credential>) -> String {
        let surveyor = match caller {
            Some(monitor) if monitor.is_monitor() => {
                let (own, surveyor) = &*self.of_monitors;
                surveyor.get_or_init(|| Surveyor::new(own.admin())).clone()
            }
            caller => Arc::clone(&*self.of_callers.session(caller.map(|it| it.id))),
        };
        surveyor.survey().await.map(|survey| text_of(&survey, &surveyor.ages)).unwrap_or_default()
    }
}

type Labels = Vec<(&'static str, String)>;

fn text_of(survey: &Survey, ages: &Ages) -> String {
    let mut registry = Registry::with_prefix("tidelog");
    let [partitions, records, bytes, size, members, lag] = [
        ("stream_partitions", "The stream's open partitions"),
        ("stream_records_per_second", "Records that the stream has lately been saving"),
        ("stream_bytes_per_second", "The size of those records"),
        ("stream_size_bytes", "The size of one copy of all its records, before compression"),
        ("group_members", "The consumer group's members"),
        ("group_lag_records", "About how many records are saved, and not committed by the group"),
    ]
    .map(|(name, help)| {
        let series = Family::<Labels, Gauge>::default();
        registry.register(name, help, series.clone());
        series
    });
    let seconds = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    registry.register("group_lag_seconds", "How long ago the oldest of those was saved", seconds.clone());
    for figures in &survey.streams {
        let labels = vec![label("stream", &figures.stream.name)];
        partitions.get_or_create(&labels).set(figures.partitions as i64);
        records.get_or_create(&labels).set(figures.records_per_s.round() as i64);
        bytes.get_or_create(&labels).set(figures.bytes_per_s.round() as i64);
        size.get_or_create(&labels).set(figures.size_bytes as i64);
        for group in &figures.groups {
            let mut labels = vec![labels[0].clone(), label("group", &group.name)];
            labels.extend(group.is_kafka().then(|| label("protocol", "kafka")));
            members.get_or_create(&labels).set(group.members.into());
            lag.get_or_create(&labels).set(group.lag.try_into().unwrap_or(i64::MAX));
            if let Some(age) = ages.of(&figures.stream, group) {
                seconds.get_or_create(&labels).set(age.as_millis() as f64 / 1000.0);
            }
        }
    }
    let help = "Streams and groups that have no series, for their number or for want of an answer";
    registry.register("unreported_streams_and_groups", help, ConstGauge::new(survey.unshown as i64));
    let mut text = String::new();
    encode_registry(&mut text, &registry).expect("a string takes any write");
    text
}

fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, label_value(value))
}

/// Escapes a label's value. Prometheus's encoder writes it as it is given, and a group or a credential may be called anything.
pub fn label_value(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

#[cfg(test)]
mod label_tests {
    #[test]
    fn a_name_cannot_end_its_label_or_its_line() {
        assert_eq!(super::label("group", "a\"\\\nb").1, r#"a\"\\\nb"#);
    }
}
