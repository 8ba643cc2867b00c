//! Listing shards. Each page is of one moment, so it never shows an open parent beside its children.
//!
//! No shard is listed before one with a lower id, since consumers look for new ones only above the highest that they have seen.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{Description, Outline, PartitionStatus, Refusal};
use tidelog_protocol::{HashRange, Partition, PartitionId, RangeMap, Timestamp};
use tokio::time::Instant;

use super::{Context, LONG_ANSWER_BYTES, page, page_size};
use crate::encoding::Time;
use crate::error::{Kind, Result, made_again};
use crate::layout::Layout;
use crate::names::{HashKeyRange, SequenceNumber, ShardId};
use crate::{kpl, token};

/// How long a list waits for a reshard that a later one has overtaken. It outlasts a failover.
const SETTLING_TIME: Duration = Duration::from_secs(10);

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Shard {
    shard_id: ShardId,
    #[serde(skip_serializing_if = "Option::is_none")]
    parent_shard_id: Option<ShardId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    adjacent_parent_shard_id: Option<ShardId>,
    hash_key_range: HashKeyRange,
    sequence_number_range: SequenceNumberRange,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct SequenceNumberRange {
    starting_sequence_number: SequenceNumber,
    #[serde(skip_serializing_if = "Option::is_none")]
    ending_sequence_number: Option<SequenceNumber>,
}

impl Shard {
    fn for_kpl((shard_id, hash_key_range): (ShardId, HashKeyRange)) -> Self {
        let starting_sequence_number = SequenceNumber::before(PartitionId(0), 0);
        let sequence_number_range =
            SequenceNumberRange { starting_sequence_number, ending_sequence_number: None };
        Self {
            shard_id,
            parent_shard_id: None,
            adjacent_parent_shard_id: None,
            hash_key_range,
            sequence_number_range,
        }
    }

    pub fn new(partition: &Partition, layout: Layout) -> Self {
        let mut parents = partition.parents.iter().map(|parent| layout.shard(*parent));
        Self {
            shard_id: layout.shard(partition.id),
            parent_shard_id: parents.next(),
            adjacent_parent_shard_id: parents.next(),
            hash_key_range: layout.range(partition.range),
            sequence_number_range: SequenceNumberRange {
                starting_sequence_number: SequenceNumber::before(partition.id, partition.start)
                    .marked(partition.stream),
                ending_sequence_number: partition
                    .ending
                    .map(|it| SequenceNumber::before(partition.id, it.offset).marked(partition.stream)),
            },
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct ListShards {
    next_token: Option<String>,
    exclusive_start_shard_id: Option<ShardId>,
    max_results: Option<u32>,
    stream_creation_timestamp: Option<Time>,
    shard_filter: Option<ShardFilter>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ShardFilter {
    r#type: FilterType,
    shard_id: Option<ShardId>,
    timestamp: Option<Time>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum FilterType {
    AfterShardId,
    AtTrimHorizon,
    FromTrimHorizon,
    AtLatest,
    AtTimestamp,
    FromTimestamp,
}

/// Where a listing has got to. It is the page token.
#[derive(Serialize, Deserialize)]
struct Listing {
    stream: String,
    created_at: Option<Timestamp>,
    wanted: Wanted,
    after: Option<ShardId>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Wanted {
    All,
    Open,
    /// A shard with no parent left counts as open since the beginning of time.
    OpenAt(Timestamp),
    OpenAtOrAfter(Timestamp),
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Shards {
    shards: Vec<Shard>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

impl ListShards {
    pub(super) async fn run(self, context: &Context) -> Result<Shards> {
        let size = page_size(self.max_results, 1000)?;
        let Listing { stream, created_at, wanted, after } = self.listing(context)?;
        if context.is_from_kpl {
            context.session.admin.stream(&stream).await?;
            return Ok(Shards { shards: kpl::shards().map(Shard::for_kpl).collect(), next_token: None });
        }
        let after = start_after(after, &stream, context).await?;
        context.make_room(LONG_ANSWER_BYTES).await?;
        let (description, is_cut_short) = list(&stream, wanted, (after, size + 1), context).await?;
        let is_same = created_at.is_none_or(|at| at == description.stream.created_at);
        Kind::ResourceNotFound.unless(is_same, "the stream of that name was made at another time")?;

        let (shards, has_more) = page(
            description
                .partitions
                .iter()
                .map(|it| Shard::new(&it.partition, Layout::of(&description.stream))),
            size,
        );
        let (created_at, after) = (Some(description.stream.created_at), shards.last().map(|it| it.shard_id));
        let next_token =
            (has_more || is_cut_short).then(|| token::encode(&Listing { stream, created_at, wanted, after }));
        Ok(Shards { shards, next_token })
    }

    /// Kinesis refuses a token that comes with the first page's fields. Paginators send them, so we do not.
    fn listing(&self, context: &Context) -> Result<Listing> {
        if let Some(token) = &self.next_token {
            let listing: Listing = token::decode("NextToken", token)?;
            return context.check_stream_is(&listing.stream).map(|()| listing);
        }
        let (wanted, after) =
            self.shard_filter.as_ref().map_or(Ok((Wanted::All, None)), ShardFilter::meaning)?;
        Ok(Listing {
            stream: context.stream()?.into(),
            created_at: self.stream_creation_timestamp.map(|time| time.0),
            wanted,
            after: after.max(self.exclusive_start_shard_id),
        })
    }
}

/// The first shards that are wanted, and whether a bad page of the map has cut the list short. The next list then fails:
/// a consumer takes a parent that is not listed for one that has expired, and would skip its records.
pub(super) async fn list(
    stream: &str,
    wanted: Wanted,
    window: (PartitionId, usize),
    context: &Context,
) -> Result<(Description, bool)> {
    let (mut description, cut) = describe_settled(stream, wanted, window, context).await?;
    let Some((last, refusal)) = cut else { return Ok((description, false)) };
    let is_past_pages = match wanted {
        Wanted::OpenAt(time) | Wanted::OpenAtOrAfter(time) => {
            context.session.own_node.are_pages_before(&description.stream, time).await.unwrap_or(false)
        }
        Wanted::All | Wanted::Open => false,
    };
    let is_cut_short = wanted.cut(&mut description.partitions, last, is_past_pages).ok_or(refusal)?;
    Ok((description, is_cut_short))
}

/// The stream as it would be if its reshards had ended in the order of their ids. It has all that had ended before the call.
async fn describe_settled(
    stream: &str,
    wanted: Wanted,
    window: (PartitionId, usize),
    context: &Context,
) -> Result<(Description, Option<(PartitionId, Refusal)>)> {
    let (lineage, is_resharding, highest) =
        (wanted != Wanted::Open, AtomicBool::new(false), AtomicU64::new(0));
    let watch = |it: &PartitionStatus| {
        is_resharding.fetch_or(it.resharding, Relaxed);
        highest.fetch_max(it.partition.id.0, Relaxed);
        wanted.includes(it)
    };
    let first = describe(stream, lineage, window, watch, context).await?;
    if !is_resharding.load(Relaxed) {
        return Ok(first);
    }
    let Outline { stream: id, epoch, settled, .. } =
        wait_until_settled(stream, PartitionId(highest.load(Relaxed)), context).await?;
    if (id, epoch) == (first.0.stream.id, first.0.epoch) {
        return Ok(first);
    }
    drop(first);
    let is_wanted = |it: &PartitionStatus| {
        !lineage || it.partition.id <= settled && wanted.includes(&as_of(settled, it.clone()))
    };
    let window = (window.0, if lineage { window.1 } else { usize::MAX });
    let (mut description, cut) = describe(stream, lineage, window, is_wanted, context).await?;
    let is_current = description.stream.id == id && description.epoch >= epoch;
    Kind::ServiceUnavailable.unless(is_current, "the node that was asked for the shards is behind")?;
    // Where only open ones were asked for, the ancestors of those that are too new are lacking.
    let found = &mut description.partitions;
    while let Some(newest) = found.pop_if(|it| it.partition.id > settled) {
        for parent in newest.partition.parents.iter().filter(|it| **it > window.0) {
            if let Err(place) = found.binary_search_by_key(parent, |it| it.partition.id) {
                let partition = context.session.admin.partition(stream, *parent).await?.partition;
                found.insert(place, PartitionStatus { partition, ..newest.clone() });
            }
        }
    }
    *found = std::mem::take(found).into_iter().map(|it| as_of(settled, it)).collect();
    Ok((description, cut))
}

async fn wait_until_settled(stream: &str, highest: PartitionId, context: &Context) -> Result<Outline> {
    let began = Instant::now();
    loop {
        if let Some(outline) =
            context.session.own_node.outline(stream).await?.filter(|it| it.settled >= highest)
        {
            return Ok(outline);
        }
        let why =
            "a reshard that began before the latest has not ended, so a list would leave its shards out";
        Kind::ServiceUnavailable.unless(began.elapsed() < SETTLING_TIME, why)?;
        tokio::time::sleep(RETRY).await;
    }
}

/// A shard whose children are not to be listed yet is still open.
fn as_of(settled: PartitionId, mut status: PartitionStatus) -> PartitionStatus {
    if status.partition.children.iter().any(|child| *child > settled) {
        (status.partition.children, status.partition.ending, status.sealed_at) = Default::default();
    }
    status
}

/// As [`describe_despite_bad_page`](tidelog_client::Admin::describe_despite_bad_page). A node's own view names no leaders. It
/// will do while the metadata group is down, but not from a node that is cut off, which no open shard answers either.
pub(super) async fn describe(
    stream: &str,
    lineage: bool,
    window: (PartitionId, usize),
    is_wanted: impl Fn(&PartitionStatus) -> bool,
    context: &Context,
) -> Result<(Description, Option<(PartitionId, Refusal)>)> {
    let (admin, names_a_leader) = (&context.session.admin, AtomicBool::new(false));
    let watch = |it: &PartitionStatus| {
        names_a_leader.fetch_or(it.leader.is_some(), Relaxed);
        is_wanted(it)
    };
    let described = admin.describe_despite_bad_page(stream, lineage, window, watch).await?;
    if names_a_leader.load(Relaxed) {
        return Ok(described);
    }
    let current = admin.current_stream(stream).await?;
    // That may have waited for a cut to heal.
    let described = admin.describe_despite_bad_page(stream, lineage, window, is_wanted).await?;
    if described.0.stream.id == current.id { Ok(described) } else { Err(made_again()) }
}

/// The partition after which a listing starts.
pub(super) async fn start_after(
    shard: Option<ShardId>,
    stream: &str,
    context: &Context,
) -> Result<PartitionId> {
    let Some(shard) = shard else { return Ok(PartitionId::default()) };
    Ok(Layout::of(&context.session.admin.stream_afresh(stream).await?).partition(shard))
}

impl ShardFilter {
    fn meaning(&self) -> Result<(Wanted, Option<ShardId>)> {
        Ok(match (&self.r#type, self.shard_id, self.timestamp) {
            (FilterType::AfterShardId, Some(shard), None) => (Wanted::All, Some(shard)),
            (FilterType::FromTrimHorizon, None, None) => (Wanted::All, None),
            (FilterType::AtTrimHorizon, None, None) => (Wanted::OpenAt(Timestamp(0)), None),
            (FilterType::AtLatest, None, None) => (Wanted::Open, None),
            (FilterType::AtTimestamp, None, Some(time)) => (Wanted::OpenAt(time.0), None),
            (FilterType::FromTimestamp, None, Some(time)) => (Wanted::OpenAtOrAfter(time.0), None),
            _ => {
                let complaint = "ShardId goes with AFTER_SHARD_ID, and Timestamp with AT_ and FROM_TIMESTAMP";
                return Err(Kind::InvalidArgument.because(complaint));
            }
        })
    }
}

impl Wanted {
    /// Some shards above `last` may be lacking from `found`, which is in id order. Leaves what may be listed, and says
    /// whether that is less than all. A list with a filter is seldom long, so its caller may not look for a token.
    ///
    /// Clocks can go back, so a shard's ancestor may be open at the same time as it. One that may be lacking must be
    /// known to have closed by then, as it is if the time `is_past_pages`.
    fn cut(self, found: &mut Vec<PartitionStatus>, last: PartitionId, is_past_pages: bool) -> Option<bool> {
        let is_found = |id: &PartitionId| found.binary_search_by_key(id, |it| it.partition.id).is_ok();
        let cover_all = |time| {
            let open = found.iter().filter(|it| Self::OpenAt(time).includes(it));
            let open = open.filter(|it| is_past_pages || it.is_oldest || it.partition.id <= last);
            RangeMap::from_iter(open.map(|it| it.partition.range)).lowest(HashRange::ALL)
        };
        match self {
            Self::OpenAt(time) => cover_all(time).then_some(false),
            Self::OpenAtOrAfter(time) => {
                let mut children = found.iter().flat_map(|it| &it.partition.children);
                (cover_all(time) && children.all(is_found)).then_some(false)
            }
            Self::All | Self::Open => {
                found.retain(|it| it.partition.id <= last);
                (!found.is_empty()).then_some(true)
            }
        }
    }

    fn includes(self, status: &PartitionStatus) -> bool {
        let had_opened = |time| status.opened_at <= time || status.is_oldest;
        // The seal is dated by the controller's clock, and records by their leader's.
        let last_saved_at = status.partition.ending.map_or(Timestamp(0), |it| it.last_saved_at);
        let had_closed =
            |time| status.sealed_at.is_some_and(|sealed_at| sealed_at <= time && last_saved_at < time);
        match self {
            Self::All | Self::Open => true,
            Self::OpenAt(time) => had_opened(time) && !had_closed(time),
            Self::OpenAtOrAfter(time) => !had_closed(time),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Ending, StreamId};

    use super::*;

    /// One of six partitions that follow each other, each of which is open for ten units of time.
    fn rolled(id: u64) -> PartitionStatus {
        let partition = Partition {
            id: PartitionId(id),
            stream: StreamId(1),
            range: HashRange::ALL,
            parents: (id > 1).then(|| PartitionId(id - 1)).into_iter().collect(),
            children: (id < 6).then(|| PartitionId(id + 1)).into_iter().collect(),
            replicas: Default::default(),
            start: 0,
            ending: None,
        };
        PartitionStatus {
            partition,
            opened_at: Timestamp(10 * id),
            sealed_at: (id < 6).then(|| Timestamp(10 * id + 10)),
            is_oldest: id == 1,
            leader: None,
            resharding: false,
            archived: false,
            next_offset: 0,
            records_per_s: 0.0,
            bytes_per_s: 0.0,
        }
    }

    /// The third and fourth are in a missing page.
    fn listed(wanted: Wanted, after: u64) -> Option<(Vec<u64>, bool)> {
        let found = [1, 2, 5, 6].into_iter().filter(|id| *id > after).map(rolled);
        let mut found = Vec::from_iter(found.filter(|it| wanted.includes(it)));
        let is_past_pages =
            matches!(wanted, Wanted::OpenAt(time) | Wanted::OpenAtOrAfter(time) if time.0 > 50);
        let is_cut_short = wanted.cut(&mut found, PartitionId(2), is_past_pages)?;
        Some((found.iter().map(|it| it.partition.id.0).collect(), is_cut_short))
    }

    #[test]
    fn a_list_of_all_shards_goes_as_far_as_a_missing_page_and_never_past_it() {
        assert_eq!([0, 2].map(|after| listed(Wanted::All, after)), [Some((vec![1, 2], true)), None]);
    }

    #[test]
    fn a_list_by_time_has_a_shard_whose_last_record_is_dated_after_its_seal() {
        let (mut first, (position, digest)) = (rolled(1), Default::default());
        first.partition.ending = Some(Ending {
            offset: 1,
            position,
            digest,
            bytes: 1,
            last_saved_at: Timestamp(22),
            kept_tail: 0,
        });
        for wanted in [Wanted::OpenAt, Wanted::OpenAtOrAfter] {
            assert_eq!([22, 23].map(|time| wanted(Timestamp(time)).includes(&first)), [true, false]);
        }
    }

    #[test]
    fn a_list_with_a_filter_is_whole_or_fails() {
        let at = [0, 35, 55].map(|time| listed(Wanted::OpenAt(Timestamp(time)), 0));
        assert_eq!(at, [Some((vec![1], false)), None, Some((vec![5], false))]);
        let from = [15, 35, 55].map(|time| listed(Wanted::OpenAtOrAfter(Timestamp(time)), 0));
        assert_eq!(from, [None, None, Some((vec![5, 6], false))]);
    }

    /// The third was open from 30 to 40, and the clock went back to 25 while the fourth was.
    #[test]
    fn a_list_by_time_fails_if_a_shard_in_a_missing_page_may_have_been_open_then_too() {
        for wanted in [Wanted::OpenAt(Timestamp(35)), Wanted::OpenAtOrAfter(Timestamp(35))] {
            let fifth = PartitionStatus { opened_at: Timestamp(25), ..rolled(5) };
            let found = [rolled(1), rolled(2), fifth, rolled(6)];
            let mut found = Vec::from_iter(found.into_iter().filter(|it| wanted.includes(it)));
            assert_eq!(wanted.cut(&mut found, PartitionId(2), false), None, "the third is left out");
        }
    }
}
