//! The part of `/metrics` that is about streams and groups. No one node knows it, so it is asked for as a client would.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tidelog_client::{Admin, Client, ClientOptions, Deputy, Error, KafkaGroup};
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{Credential, Stream};
use tidelog_security::NodeIdentity;

use crate::PATIENCE;

/// So many streams and so many groups have series, and the rest are only counted.
const MAX_SHOWN: usize = 1000;
const GROUPS_AT_ONCE: usize = 16;

/// Each stream's rates and each group's lag, for whoever may see them.
#[derive(Clone, Debug)]
pub struct StreamMetrics {
    of_callers: Arc<Deputy<Session>>,
    /// A monitor's credential is made for these figures, and has no right with which to ask for them.
    of_monitors: Arc<(Client, OnceLock<Arc<Session>>)>,
}

#[derive(Debug)]
struct Session {
    /// Locked while it is gathering.
    admin: Arc<tokio::sync::Mutex<Admin>>,
    latest: Mutex<Option<(Instant, String)>>,
}

impl From<Client> for Session {
    fn from(client: Client) -> Self {
        Self { admin: Arc::new(client.admin().into()), latest: Mutex::default() }
    }
}

impl StreamMetrics {
    /// Asks through `client`. In a secured cluster it needs a node's identity.
    pub fn new(client: &Client, identity: Option<&NodeIdentity>) -> Self {
        let client = client.with(ClientOptions { call_timeout: PATIENCE, ..ClientOptions::default() });
        let credentials = identity.map(NodeIdentity::own_credentials);
        let own = client.with(ClientOptions { credentials, ..client.options().clone() });
        let of_monitors = Arc::new((own, OnceLock::new()));
        Self { of_callers: Arc::new(Deputy::new(client, identity.cloned())), of_monitors }
    }

    /// Prometheus text for a caller **who has proved who it is**. A cluster in trouble must not hold up the node's own
    /// metrics, so if new figures are slow to come, it gives the last ones or none.
    pub async fn text(self, caller: Option<Credential>) -> String {
        let session = match caller {
            Some(monitor) if monitor.grants.is_empty() => {
                let (own, session) = &*self.of_monitors;
                session.get_or_init(|| Arc::new(own.clone().into())).clone()
            }
            caller => self.of_callers.session(caller.map(|it| it.id)),
        };
        if session.text_within(RECENT).is_none()
            && let Ok(admin) = session.admin.clone().try_lock_owned()
        {
            let session = session.clone();
            let gathering = tokio::spawn(async move {
                if let Ok(text) = gather(&admin).await {
                    *session.latest.lock().expect("nothing panics under this lock") =
                        Some((Instant::now(), text));
                }
            });
            let _ = tokio::time::timeout(BACKOFF, gathering).await;
        }
        session.text_within(IDLE_TIMEOUT * 4).unwrap_or_default()
    }
}

impl Session {
    fn text_within(&self, age: Duration) -> Option<String> {
        let latest = self.latest.lock().expect("nothing panics under this lock");
        latest.as_ref().filter(|(at, _)| at.elapsed() < age).map(|(_, text)| text.clone())
    }
}

type Series = Family<Vec<(&'static str, String)>, Gauge>;

async fn gather(admin: &Admin) -> Result<String, Error> {
    let mut registry = Registry::with_prefix("tidelog");
    let [partitions, records, bytes, members, lag] = [
        ("stream_partitions", "The stream's open partitions"),
        ("stream_records_per_second", "Records that the stream has lately been saving"),
        ("stream_bytes_per_second", "The size of those records"),
        ("group_members", "The consumer group's members"),
        ("group_lag_records", "About how many records are saved, and not committed by the group"),
    ]
    .map(|(name, help)| {
        let series = Series::default();
        registry.register(name, help, series.clone());
        series
    });
    let (streams, groups) = (admin.streams().await?, admin.groups().await.unwrap_or_default());
    let (mut unshown, shown_groups) = (streams.len() + groups.len(), &groups[..groups.len().min(MAX_SHOWN)]);
    let (kafka_groups, unshown_kafka_groups) = kafka_groups(admin, &streams).await;
    unshown += unshown_kafka_groups;
    for name in streams.iter().take(MAX_SHOWN).map(|stream| &stream.name) {
        let Ok(open) = admin.describe(name, false).await else { continue };
        let labels = vec![label("stream", name)];
        partitions.get_or_create(&labels).set(open.partitions.len() as i64);
        records
            .get_or_create(&labels)
            .set(open.partitions.iter().map(|it| it.records_per_s).sum::<f64>().round() as i64);
        bytes
            .get_or_create(&labels)
            .set(open.partitions.iter().map(|it| it.bytes_per_s).sum::<f64>().round() as i64);
        unshown -= 1;

        let own: Vec<_> = shown_groups.iter().filter(|group| group.stream == *name).collect();
        let lags: Vec<_> = own.iter().map(|group| admin.group_lag(&open, &group.name)).collect();
        let lags: Vec<_> = stream::iter(lags).buffered(GROUPS_AT_ONCE).collect().await;
        for (group, behind) in own.into_iter().zip(lags).filter_map(|(group, lag)| Some((group, lag.ok()?))) {
            let labels = vec![label("stream", name), label("group", &group.name)];
            members.get_or_create(&labels).set(group.members.into());
            lag.get_or_create(&labels).set(behind as i64);
            unshown -= 1;
        }
        for (group, count, behind) in kafka_lags(admin, &open.stream, &kafka_groups).await {
            let labels = vec![label("stream", name), label("group", group), label("protocol", "kafka")];
            members.get_or_create(&labels).set(count.into());
            lag.get_or_create(&labels).set(behind.try_into().unwrap_or(i64::MAX));
        }
    }
    let help = "Streams and groups that have no series, for their number or for want of an answer";
    registry.register("unreported_streams_and_groups", help, ConstGauge::new(unshown as i64));
    let mut text = String::new();
    encode_registry(&mut text, &registry).expect("a string takes any write");
    Ok(text)
}

/// Those that have series, with their members only counted, and how many have none.
async fn kafka_groups(admin: &Admin, streams: &[Stream]) -> (Vec<(KafkaGroup, u32)>, usize) {
    if streams.iter().all(|stream| stream.hash.slots().is_none()) {
        return Default::default();
    }
    let listed = admin.kafka_groups().await.unwrap_or_default();
    let count = listed.len();
    let groups = stream::iter(listed).take(MAX_SHOWN).map(|(name, summary)| async move {
        let offsets = admin.kafka_offsets(&name).await.ok()?;
        Some((KafkaGroup { offsets, name, members: Vec::new() }, summary.members))
    });
    let shown: Vec<_> = groups.buffered(GROUPS_AT_ONCE).filter_map(std::future::ready).collect().await;
    let unshown = count - shown.len();
    (shown, unshown)
}

/// The name, the count of members and the lag of each group that has offsets in `topic`.
async fn kafka_lags<'a>(
    admin: &Admin,
    topic: &Stream,
    groups: &'a [(KafkaGroup, u32)],
) -> Vec<(&'a str, u32, u64)> {
    let has_offsets =
        |group: &KafkaGroup| group.offsets.get(&topic.name).is_some_and(|it| it.stream == topic.id);
    let own = Vec::from_iter(groups.iter().filter(|(group, _)| has_offsets(group)));
    if own.is_empty() {
        return Vec::new();
    }
    let readers = Vec::from_iter(own.iter().map(|(group, _)| group));
    let Ok(ends) = admin.slot_ends_for(topic, &readers).await else { return Vec::new() };
    own.into_iter().map(|(group, members)| (&*group.name, *members, group.whole_lag(topic, &ends))).collect()
}

/// The encoder writes a value as it is given, and a group may be called anything.
fn label(name: &'static str, value: &str) -> (&'static str, String) {
    (name, value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

#[cfg(test)]
mod label_tests {
    #[test]
    fn a_name_cannot_end_its_label_or_its_line() {
        assert_eq!(super::label("group", "a\"\\\nb").1, r#"a\"\\\nb"#);
    }
}
