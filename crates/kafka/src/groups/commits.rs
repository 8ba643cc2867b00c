//! Committing offsets.
//!
//! A commit waits for a majority's disks, and an application may send one after every poll without waiting. So each is
//! begun as it is read, and its [`Stamp`] keeps it in order with the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use kafka_protocol::messages::{OffsetCommitRequest, OffsetCommitResponse};
use tidelog_protocol::wire::kafka_group::{
    Action, Answer as GroupAnswer, Committed, MAX_METADATA_BYTES, Offsets, Stamp, TopicOffsets,
};
use tokio::task::JoinSet;

use super::state::Pass;
use super::{Result, TRY_AGAIN, ask, code, outdated, speaker, stranded, take_ticket};
use crate::arrival::{Answer, Arrival, Pending};
use crate::clients::kafkajs::stubs::needs_a_whole_answer;
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::fetch::epochs;
use crate::late::proof::{Bait, Prover, on_demand};
use crate::lock;
use crate::topic::Topic;

/// Each takes a new ticket, so only a busy rival for the same slot could refuse them all.
const MOST_RETRIES: usize = 4;
/// For reading what a client has already sent, and any hang-up behind it.
const TIME_TO_CATCH_UP: Duration = Duration::from_millis(20);
/// It says that the slot has changed hands. librdkafka reports it, and neither retries nor joins again.
const FOR_GOOD: ResponseError = ResponseError::RebalanceInProgress;

pub(crate) async fn begin(arrival: Arrival) -> anyhow::Result<Pending> {
    let (label, bytes) = (arrival.label, arrival.frame.len());
    let (cx, request) = arrival.decode::<OffsetCommitRequest>().await?;
    lock(&cx.connection.groups).uses_offsets = true;
    let (pass, seq) = lock(&cx.connection.groups).stamps.next(&request.group_id);
    // Dropping this ends its task. A client that has hung up may have committed more elsewhere, and must get no ticket.
    let mut task = JoinSet::new();
    let (share, connection, tasks_pass) = (cx.session.share.clone(), cx.connection.clone(), pass.clone());
    task.spawn(share.run(Box::pin(async move {
        tasks_pass.opened.wait().await;
        (cx.attributed(commit(&cx, &request, &tasks_pass, seq)).await, cx, request)
    })));
    let can_prove = !needs_a_whole_answer(&connection, label);
    Ok(on_demand(connection, Bait::StartOfAnswer { request_bytes: bytes }, |prover| async move {
        if can_prove {
            prove(&pass, &prover).await;
        }
        _ = pass.opened.set(());
        let (mut response, cx, request) = task.join_next().await.expect("it has one task")?;
        let may_retry = discard_if_refused(&cx, &request, &response, &pass).await;
        if cx.client_has(Quirk::RetriesCommitsOutOfOrder) {
            Box::pin(retry_in_order(&cx, (&request, &mut response), (&pass, seq), may_retry, &prover)).await;
        }
        crate::refusals::report::<OffsetCommitRequest>(&cx, &request.group_id, &response);
        Ok(Answer::new(label.encode(&response)?, Some(cx)))
    }))
}

async fn prove(pass: &Pass, prover: &Prover) {
    if !pass.is_proved.load(Relaxed) {
        prover.prove().await;
        pass.is_proved.store(true, Relaxed);
    }
}

/// librdkafka would retry a refused commit behind its later ones, and so undo those. So it is made again here, or refused for good.
///
/// What gets ahead of a member is its own transaction, or its own later commit. So a member's is made again only if it lowers no offset.
async fn retry_in_order(
    cx: &Context,
    (request, response): (&OffsetCommitRequest, &mut OffsetCommitResponse),
    (first_pass, seq): (&Arc<Pass>, u64),
    mut may_retry: bool,
    prover: &Prover,
) {
    let is_of_a_member = request.generation_id_or_member_epoch >= 0;
    // All before it have been answered by now. If one of those has taken a new ticket, it may have undone this.
    let current = || lock(&cx.connection.groups).stamps.pass(&request.group_id);
    let mut is_behind = !Arc::ptr_eq(first_pass, &current());
    for _ in 0..MOST_RETRIES {
        if !may_retry || !(std::mem::take(&mut is_behind) || is_refused(response)) {
            break;
        }
        let pass = current();
        if is_of_a_member && !lowers_nothing(cx, request).await {
            may_retry = false;
            break;
        }
        prove(&pass, prover).await;
        let again = cx.attributed(commit(cx, request, &pass, seq)).await;
        may_retry = discard_if_refused(cx, request, &again, &pass).await;
        // A member that has been told to give slots up since has still made its commit.
        if !is_of_a_member || is_refused(response) {
            *response = again;
        }
    }
    let slots = response.topics.iter_mut().flat_map(|topic| &mut topic.partitions);
    let refused = slots.filter(|it| (!may_retry || cx.is_late) && it.error_code == TRY_AGAIN.code());
    refused.for_each(|it| it.error_code = FOR_GOOD.code());
}

async fn lowers_nothing(cx: &Context, request: &OffsetCommitRequest) -> bool {
    let slots =
        |it: &OffsetCommitRequestTopic| it.partitions.iter().map(|it| it.partition_index as u32).collect();
    let wanted = request.topics.iter().map(|it| (it.name.to_string(), slots(it))).collect();
    let Ok(GroupAnswer::Offsets(stored)) = ask(cx, &request.group_id, Action::Fetch(Some(wanted))).await
    else {
        return false;
    };
    request.topics.iter().all(|topic| {
        let stored = |slot| Some(stored.get(topic.name.as_str())?.slots.get(&(slot as u32))?.offset);
        topic.partitions.iter().all(|it| stored(it.partition_index) <= Some(it.committed_offset))
    })
}

/// Another connection has committed since. If the client is still here, then what it sends next is the newer after all.
///
/// Requests that wait to be read may be older, and may hide a hang-up. So until there are none the ticket stays, and this
/// says `false`. A client that has gone resets the connection at the first answer.
async fn discard_if_refused(
    cx: &Context,
    request: &OffsetCommitRequest,
    response: &OffsetCommitResponse,
    pass: &Arc<Pass>,
) -> bool {
    let (connection, group) = (&cx.connection, &request.group_id);
    if !is_refused(response)
        || !pass.ticket.initialized()
        || !Arc::ptr_eq(pass, &lock(&connection.groups).stamps.pass(group))
    {
        return true;
    }
    if !(lock(&connection.groups).had_backlog && connection.plain.stay.is_reading()) {
        tokio::time::sleep(TIME_TO_CATCH_UP).await;
    }
    let (mut state, has_backlog) = (lock(&connection.groups), connection.plain.stay.is_reading());
    state.had_backlog = has_backlog;
    if !has_backlog {
        state.stamps.discard(group, pass);
    }
    !has_backlog
}

fn is_refused(response: &OffsetCommitResponse) -> bool {
    response.topics.iter().flat_map(|topic| &topic.partitions).any(|it| it.error_code == TRY_AGAIN.code())
}

async fn commit(
    cx: &Context,
    request: &OffsetCommitRequest,
    pass: &Arc<Pass>,
    seq: u64,
) -> OffsetCommitResponse {
    let (mut offsets, mut topics, mut namesakes) = (Offsets::new(), Vec::new(), BTreeMap::new());
    // The namesakes whose offsets go on from the old topic's. The member's own are right, but other slots may have none.
    let mut continued = BTreeMap::new();
    // What an offset of a deleted namesake gets. Java would retry an unknown topic for a minute, and read nothing meanwhile.
    let of_another = match cx.client_has(Quirk::RetriesCommitsToUnknownTopics) {
        _ if !cx.client_has(Quirk::FollowsLeaderEpochs) => None,
        // It was of that topic, and has gone with it.
        true if request.generation_id_or_member_epoch >= 0 => Some(Ok(())),
        true => Some(Err(ResponseError::FencedLeaderEpoch)),
        false => Some(Err(ResponseError::UnknownTopicOrPartition)),
    };
    for wanted in &request.topics {
        let (topic, mut partitions) = (cx.topic(&wanted.name).await, Vec::new());
        for partition in &wanted.partitions {
            let added = topic
                .as_ref()
                .map_err(|error| *error)
                .and_then(|it| add(it, partition, of_another, &mut offsets));
            let answer =
                OffsetCommitResponsePartition::default().with_partition_index(partition.partition_index);
            partitions.push(answer.with_error_code(code(&added)));
        }
        topics.push(
            OffsetCommitResponseTopic::default().with_name(wanted.name.clone()).with_partitions(partitions),
        );
        if let Some(topic) = topic.ok().filter(|it| outdated::has_joined_before(&request.member_id, it)) {
            let list = if topic.stream.first_offset() > 0 { &mut continued } else { &mut namesakes };
            list.insert(&wanted.name, topic);
        }
    }
    if !offsets.is_empty() {
        let watched = stranded::topics_of(cx, &offsets);
        let storing = async {
            for topic in continued.values() {
                let instance = request.group_instance_id.as_deref();
                let member = speaker(&request.member_id, instance, request.generation_id_or_member_epoch);
                Box::pin(outdated::put_at_start(cx, &request.group_id, &member, topic)).await?;
            }
            for topic in namesakes.values() {
                outdated::rewind(cx, &request.group_id, topic, &mut offsets).await?;
            }
            store(cx, request, offsets, pass, seq).await
        };
        let stored = storing.await;
        if stored.is_ok() && request.generation_id_or_member_epoch >= 0 {
            stranded::on_commit(cx, &request.group_id, watched);
        }
        // Where there is no room to put the group at the start, it must still leave the old offsets.
        let is_rewound = matches!(stored, Ok(()) | Err(ResponseError::InvalidCommitOffsetSize));
        for topic in &mut topics {
            let mut outcome = stored;
            if is_rewound && namesakes.contains_key(&topic.name) {
                outdated::on_refused(cx, &request.member_id);
                outcome = Err(ResponseError::RebalanceInProgress);
            }
            let added = topic.partitions.iter_mut().filter(|it| it.error_code == 0);
            added.for_each(|partition| partition.error_code = code(&outcome));
        }
    }
    OffsetCommitResponse::default().with_topics(topics)
}

pub(crate) fn add(
    Topic { stream, slots, .. }: &Topic,
    partition: &OffsetCommitRequestPartition,
    of_another: Option<Result<()>>,
    offsets: &mut Offsets,
) -> Result<()> {
    let slot = u32::try_from(partition.partition_index).ok().filter(|slot| *slot < slots.count());
    let (slot, metadata) = (
        slot.ok_or(ResponseError::UnknownTopicOrPartition)?,
        partition.committed_metadata.as_deref().unwrap_or_default(),
    );
    let is_behind = partition.committed_leader_epoch > epochs::of(stream.id);
    // An earlier namesake's offsets all mean this topic's start.
    let is_unambiguous = stream.first_offset() > 0 && !is_behind;
    if epochs::is_of_another(partition.committed_leader_epoch, stream.id)
        && partition.committed_offset > 0
        && !is_unambiguous
        && let Some(answer) = of_another
    {
        return if is_behind { Err(ResponseError::UnknownTopicOrPartition) } else { answer };
    }
    // Kafka counts Java's characters.
    if metadata.encode_utf16().count() > MAX_METADATA_BYTES {
        return Err(ResponseError::OffsetMetadataTooLarge);
    }
    let topic =
        offsets.entry(stream.name.clone()).or_insert(TopicOffsets { stream: stream.id, slots: [].into() });
    topic.slots.insert(slot, Committed { offset: partition.committed_offset, metadata: metadata.into() });
    Ok(())
}

async fn store(
    cx: &Context,
    request: &OffsetCommitRequest,
    offsets: Offsets,
    pass: &Arc<Pass>,
    seq: u64,
) -> Result<()> {
    let (group, generation) = (&request.group_id, request.generation_id_or_member_epoch);
    let member = (generation >= 0)
        .then(|| speaker(&request.member_id, request.group_instance_id.as_deref(), generation));
    let stamp = Stamp { ticket: *pass.ticket.get_or_try_init(|| take_ticket(cx, group)).await?, seq };
    match ask(cx, group, Action::Commit(member, stamp, offsets)).await {
        Err(ResponseError::GroupMaxSizeReached) => Err(ResponseError::InvalidCommitOffsetSize),
        answer => answer.map(drop),
    }
}
