//! Every stream's rates and every group's lag, for `/metrics` and the page of all streams. No one node knows them, so
//! they are asked for as a client would.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tidelog_client::{Admin, Error, KafkaGroup};
use tidelog_protocol::Stream;
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::wire::Refusal;
use tokio::time::timeout;

use crate::ages::Ages;
use crate::figures::{GroupFigures, Place, StreamFigures, Survey};
use crate::lock;

/// So many streams and so many groups have figures, and the rest are only counted.
const MAX_SHOWN: usize = 1000;
const GROUPS_AT_ONCE: usize = 16;
/// Figures that are older than this are not shown.
const LONGEST_LIFE: Duration = IDLE_TIMEOUT.saturating_mul(4);
/// How long a caller waits for figures when there are none to fall back on.
const FIRST_WAIT: Duration = Duration::from_secs(2);

/// One credential's view.
#[derive(Debug)]
pub(crate) struct Surveyor {
    admin: Admin,
    latest: Mutex<Option<(Instant, Arc<Survey>)>>,
    pub ages: Ages,
    /// Held while a survey is being made.
    surveying: Arc<tokio::sync::Mutex<()>>,
}

impl Surveyor {
    pub fn new(admin: Admin) -> Arc<Self> {
        Arc::new(Self { admin, latest: Mutex::default(), ages: Ages::default(), surveying: Arc::default() })
    }

    /// A cluster in trouble must not hold up the node's own metrics. So if new figures are slow to come, it gives the
    /// last ones or none.
    pub async fn survey(self: &Arc<Self>) -> Option<Arc<Survey>> {
        if self.within(RECENT).is_none()
            && let Ok(turn) = self.surveying.clone().try_lock_owned()
        {
            let (this, wait) =
                (self.clone(), if self.within(LONGEST_LIFE).is_some() { BACKOFF } else { FIRST_WAIT });
            let surveying = tokio::spawn(async move {
                let Ok(survey) = gather(&this.admin).await.map(Arc::new) else { return };
                *lock(&this.latest) = Some((Instant::now(), survey.clone()));
                drop(turn);
                this.ages.renew(&this.admin, &survey).await;
            });
            let _ = timeout(wait, surveying).await;
        }
        self.within(LONGEST_LIFE)
    }

    fn within(&self, age: Duration) -> Option<Arc<Survey>> {
        lock(&self.latest).as_ref().filter(|(at, _)| at.elapsed() < age).map(|(_, survey)| survey.clone())
    }
}

/// Those that the caller may write or read.
pub(crate) async fn visible_streams(admin: &Admin) -> Result<Vec<Stream>, Error> {
    match admin.usable_streams().await {
        Err(Error::Refused(Refusal::Denied(_))) => Ok(Vec::new()),
        streams => streams,
    }
}

async fn gather(admin: &Admin) -> Result<Survey, Error> {
    let (streams, native) = (visible_streams(admin).await?, admin.groups().await);
    let kafka = kafka_groups(admin, &streams).await;
    let has_listed_groups = native.is_ok() && kafka.is_ok();
    let (native, (kafka, unshown_kafka_groups)) = (native.unwrap_or_default(), kafka.unwrap_or_default());
    let mut survey =
        Survey { streams: Vec::new(), unshown: streams.len() + native.len() + unshown_kafka_groups };
    for name in streams.iter().take(MAX_SHOWN).map(|stream| &stream.name) {
        let (open, sizes) = tokio::join!(admin.describe(name, false), admin.sizes(name));
        let (Ok(open), Ok(sizes)) = (open, sizes) else { continue };
        let own = Vec::from_iter(native.iter().take(MAX_SHOWN).filter(|group| group.stream == *name));
        let described = Vec::from_iter(own.iter().map(|group| admin.describe_group_in(&open, &group.name)));
        let described: Vec<_> = stream::iter(described).buffered(GROUPS_AT_ONCE).collect().await;
        let mut groups = Vec::from_iter(own.into_iter().zip(described).filter_map(|(listed, group)| {
            let (name, group) = (listed.name.clone(), group.ok()?);
            Some(GroupFigures { name, members: listed.members, lag: group.lag, place: Place::Native(group) })
        }));
        survey.unshown -= 1 + groups.len();
        let has_native = groups.len() == native.iter().filter(|group| group.stream == *name).count();
        let of_kafka = kafka_figures(admin, &open.stream, &kafka).await;
        let has_all_groups = has_listed_groups && has_native && of_kafka.is_ok() && unshown_kafka_groups == 0;
        groups.extend(of_kafka.unwrap_or_default());
        survey.streams.push(StreamFigures {
            partitions: open.partitions.len(),
            records_per_s: open.partitions.iter().map(|it| it.records_per_s).sum(),
            bytes_per_s: open.partitions.iter().map(|it| it.bytes_per_s).sum(),
            size_bytes: sizes.iter().map(|(_, bytes)| bytes).sum(),
            stream: open.stream,
            groups,
            has_all_groups,
        });
    }
    Ok(survey)
}

/// A group without its members, and how many those are.
type Counted = (Arc<KafkaGroup>, u32);

/// Those that have figures, and how many have none.
async fn kafka_groups(admin: &Admin, streams: &[Stream]) -> Result<(Vec<Counted>, usize), Error> {
    if streams.iter().all(|stream| stream.hash.slots().is_none()) {
        return Ok(Default::default());
    }
    let listed = admin.kafka_groups().await?;
    let count = listed.len();
    let groups = stream::iter(listed).take(MAX_SHOWN).map(|(name, summary)| async move {
        let offsets = admin.kafka_offsets(&name).await.ok()?;
        Some((Arc::new(KafkaGroup { offsets, name, members: Vec::new() }), summary.members))
    });
    let shown: Vec<_> = groups.buffered(GROUPS_AT_ONCE).filter_map(std::future::ready).collect().await;
    let unshown = count - shown.len();
    Ok((shown, unshown))
}

/// Of each group that has offsets in `topic`.
async fn kafka_figures(
    admin: &Admin,
    topic: &Stream,
    groups: &[Counted],
) -> Result<Vec<GroupFigures>, Error> {
    let has_offsets =
        |group: &KafkaGroup| group.offsets.get(&topic.name).is_some_and(|it| it.stream == topic.id);
    let own = Vec::from_iter(groups.iter().filter(|(group, _)| has_offsets(group)));
    if own.is_empty() {
        return Ok(Vec::new());
    }
    let readers = Vec::from_iter(own.iter().map(|(group, _)| &**group));
    let ends = admin.slot_ends_for(topic, &readers).await?;
    let figures = |(group, members): &Counted| GroupFigures {
        name: group.name.clone(),
        members: *members,
        lag: group.whole_lag(topic, &ends),
        place: Place::Kafka(group.clone()),
    };
    Ok(own.into_iter().map(figures).collect())
}
