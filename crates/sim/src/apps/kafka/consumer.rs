//! A consumer with `read_committed`, outside any group. Until it is dismissed it leaves slots out, seeks, and asks where they end.

use std::collections::BTreeMap;

use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest, ListOffsetsResponse};
use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_client::ambient;

use super::route::Route;
use super::{answer, batches, first_error, topic_name};
use crate::apps::App;
use crate::check::apps::records::RecordId;
use crate::dice::{Dice, ms};
use crate::{Checked, broken, require};

pub(super) const EARLIEST: i64 = -2;
pub(super) const LATEST: i64 = -1;
const READ_COMMITTED: i8 = 1;
pub(super) const LONGEST_WAIT_MS: i32 = 500;
pub(super) const MOST_BYTES: i32 = 1 << 20;

pub(crate) async fn consume(app: &App, topic: &'static str) -> Checked {
    let (mut route, mut random) = (Route::to_topic(app, topic), ambient::generator());
    route.longer = ms(LONGEST_WAIT_MS as u64);
    let mut positions = list_offsets(&mut route, topic, EARLIEST).await?;
    require!(Checkpoints, positions.iter().all(|it| *it == 0), "{topic} is said to begin at {positions:?}");
    while !app.is_finishing() {
        let slot = random.random_range(0..positions.len());
        match random.random_range(0..20) {
            0 => positions[slot] = ends(&mut route, topic).await?[slot],
            1 => {
                positions[slot] =
                    random.random_range(0..=app.observed().records.acked_end((topic, slot as i32)))
            }
            _ => {}
        }
        let wanted = Vec::from_iter((0..positions.len()).filter(|it| *it == slot || random.chance(0.9)));
        let max_bytes = random.magnitude(64, MOST_BYTES as u64) as i32;
        fetch(&mut route, topic, &wanted, max_bytes, &mut positions).await?;
        app.pause().await;
    }
    let ends = ends(&mut route, topic).await?;
    loop {
        let behind = Vec::from_iter((0..ends.len()).filter(|slot| positions[*slot] < ends[*slot]));
        if behind.is_empty() {
            return Ok(());
        }
        fetch(&mut route, topic, &behind, MOST_BYTES, &mut positions).await?;
        app.note(format_args!("is at {positions:?} of {ends:?} in {topic}"));
    }
}

/// Demands that a slot gives just the `owed` records from each of its offsets, which it takes in an order that has it seek.
pub(crate) async fn read_from_every_offset(
    app: &App,
    (topic, slot): (&'static str, i32),
    owed: &BTreeMap<i64, Option<RecordId>>,
) -> Checked {
    let (mut route, mut random) = (Route::to_topic(app, topic), ambient::generator());
    let end = ends(&mut route, topic).await?[slot as usize];
    let mut starts = Vec::from_iter(0..end);
    starts.shuffle(&mut random);
    for start in starts {
        let (mut position, mut given) = (start, Vec::new());
        while position < end {
            let request =
                fetch_request(topic, [(slot, position)].into_iter(), random.magnitude(64, 1 << 16) as i32);
            let slots = route
                .call(&request)
                .await?
                .into_iter()
                .flat_map(|it| it.responses)
                .flat_map(|it| it.partitions);
            for fetched in slots.filter_map(|it| it.records).map(batches::decode) {
                given.extend(fetched.records.into_iter().filter(|(offset, _)| *offset >= position));
                position = fetched.next.unwrap_or(position);
            }
        }
        let owed = Vec::from_iter(owed.range(start..).map(|(offset, id)| (*offset, *id)));
        require!(Checkpoints, given == owed, "slot {slot} gives {given:?} from {start}, and not {owed:?}");
    }
    Ok(())
}

/// They lie beyond all that was acknowledged before it asked.
async fn ends(route: &mut Route<'_>, topic: &'static str) -> Checked<Vec<i64>> {
    let acked = {
        let observed = route.app.observed();
        Vec::from_iter((0..observed.slots[topic]).map(|slot| observed.records.acked_end((topic, slot))))
    };
    let ends = list_offsets(route, topic, LATEST).await?;
    let is_short = ends.iter().zip(&acked).any(|(end, acked)| end < acked);
    require!(
        Checkpoints,
        !is_short,
        "{topic} is said to end at {ends:?}, though {acked:?} had been acknowledged"
    );
    Ok(ends)
}

pub(super) async fn list_offsets(route: &mut Route<'_>, topic: &'static str, mark: i64) -> Checked<Vec<i64>> {
    let slot = |index| ListOffsetsPartition::default().with_partition_index(index).with_timestamp(mark);
    let slots = (0..route.app.observed().slots[topic]).map(slot).collect();
    let topics = vec![ListOffsetsTopic::default().with_name(topic_name(topic)).with_partitions(slots)];
    let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(topics);
    let code = |it: &ListOffsetsResponse| first_error(it.topics[0].partitions.iter().map(|it| it.error_code));
    match route.insist(&request, code).await? {
        Ok(mut response) => {
            response.topics[0].partitions.sort_by_key(|it| it.partition_index);
            Ok(response.topics[0].partitions.iter().map(|it| it.offset).collect())
        }
        Err(error) => broken!(Checkpoints, "a search of {topic} for {mark} fails without cause: {error:?}"),
    }
}

pub(super) fn fetch_request(
    topic: &'static str,
    slots: impl Iterator<Item = (i32, i64)>,
    max_bytes: i32,
) -> FetchRequest {
    let slot = |(slot, offset)| {
        FetchPartition::default()
            .with_partition(slot)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(max_bytes)
    };
    FetchRequest::default()
        .with_max_wait_ms(LONGEST_WAIT_MS)
        .with_min_bytes(1)
        .with_max_bytes(MOST_BYTES)
        .with_isolation_level(READ_COMMITTED)
        .with_session_epoch(0)
        .with_topics(vec![
            FetchTopic::default().with_topic(topic_name(topic)).with_partitions(slots.map(slot).collect()),
        ])
}

async fn fetch(
    route: &mut Route<'_>,
    topic: &'static str,
    wanted: &[usize],
    max_bytes: i32,
    positions: &mut [i64],
) -> Checked {
    let request = fetch_request(topic, wanted.iter().map(|slot| (*slot as i32, positions[*slot])), max_bytes);
    let Some(response) = route.call(&request).await? else { return Ok(()) };
    let mut has_failed = false;
    for given in response.responses.into_iter().flat_map(|it| it.partitions) {
        let (slot, position) =
            ((topic, given.partition_index), &mut positions[given.partition_index as usize]);
        if let Err(error) = answer(given.error_code) {
            has_failed = route.may_retry(error).await?;
            require!(
                Checkpoints,
                has_failed,
                "a fetch of {slot:?} at {position} fails without cause: {error:?}"
            );
            continue;
        }
        // So no client has to sort them out.
        require!(
            Saved,
            given.aborted_transactions.is_none_or(|it| it.is_empty()),
            "{slot:?} names aborted records"
        );
        let fetched = batches::decode(given.records.unwrap_or_default());
        let next = fetched.next.unwrap_or(*position);
        tracing::debug!("reads {position}..{next} of {slot:?}: {:?}", fetched.records);
        route.app.observed().on_fetched(slot, *position..next, &fetched.records)?;
        *position = next;
    }
    if has_failed {
        route.back_off().await;
    }
    Ok(())
}
