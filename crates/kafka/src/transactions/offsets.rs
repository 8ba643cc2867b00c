//! Committing a group's offsets as part of a transaction.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::OffsetCommitRequestPartition;
use kafka_protocol::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use kafka_protocol::messages::{TxnOffsetCommitRequest, TxnOffsetCommitResponse};
use tidelog_protocol::wire::kafka_group::Offsets;
use tidelog_protocol::wire::kafka_transaction::{Action, Answer, Producer};

use super::tickets::{Footing, Subject};
use super::{Result, ask, change, code, producer, take_ticket, unretried, waking};
use crate::clients::table::Quirk;
use crate::context::Context;
use crate::groups::{TRY_AGAIN, commits, speaker};
use crate::lock;

pub(crate) async fn commit(cx: &Context, request: TxnOffsetCommitRequest) -> TxnOffsetCommitResponse {
    waking::on_progress(cx, request.producer_id.0 as u64);
    let (mut offsets, mut topics) = (Offsets::new(), Vec::new());
    // What an offset of a deleted namesake gets. To drop it would commit the job's output without its place.
    let of_another =
        cx.client_has(Quirk::FollowsLeaderEpochs).then_some(Err(ResponseError::UnknownTopicOrPartition));
    for wanted in &request.topics {
        let topic = cx.topic(&wanted.name).await;
        let partitions = wanted.partitions.iter().map(|it| {
            let plain = OffsetCommitRequestPartition::default()
                .with_partition_index(it.partition_index)
                .with_committed_offset(it.committed_offset)
                .with_committed_leader_epoch(it.committed_leader_epoch)
                .with_committed_metadata(it.committed_metadata.clone());
            let added = topic
                .as_ref()
                .map_err(|error| *error)
                .and_then(|topic| commits::add(topic, &plain, of_another, &mut offsets));
            TxnOffsetCommitResponsePartition::default()
                .with_partition_index(it.partition_index)
                .with_error_code(code(cx, 0, &added))
        });
        topics.push(
            TxnOffsetCommitResponseTopic::default()
                .with_name(wanted.name.clone())
                .with_partitions(partitions.collect()),
        );
    }
    if offsets.is_empty() {
        return TxnOffsetCommitResponse::default().with_topics(topics);
    }

    let (generation, instance) =
        (request.generation_id_or_member_epoch, request.group_instance_id.as_deref());
    let names_a_member = generation >= 0 || !request.member_id.is_empty() || instance.is_some();
    let member = names_a_member.then(|| speaker(&request.member_id, instance, generation));
    let producer = producer(request.producer_id, request.producer_epoch);
    let stage = |stamp| Action::Stage(stamp, producer, member.clone(), offsets.clone());
    let staged = Box::pin(change(cx, Subject::Group(&request.group_id), stage)).await;
    let staged = staged.map_err(|error| match error {
        ResponseError::TransactionalIdAuthorizationFailed => ResponseError::GroupAuthorizationFailed,
        ResponseError::StaleMemberEpoch | ResponseError::FencedMemberEpoch => {
            ResponseError::IllegalGeneration
        }
        ResponseError::GroupMaxSizeReached => ResponseError::InvalidCommitOffsetSize,
        // It retries no other error, and the libraries that look like it retry this one too.
        TRY_AGAIN if unretried::may_be_its_offsets(cx) => ResponseError::UnknownTopicOrPartition,
        error => error,
    });
    let sound = topics.iter_mut().flat_map(|topic| &mut topic.partitions).filter(|it| it.error_code == 0);
    sound.for_each(|it| it.error_code = code(cx, i16::MAX, &staged));
    TxnOffsetCommitResponse::default().with_topics(topics)
}

/// The group has been added to a transaction. KafkaJS sends its offsets on this connection, and pauses after a refusal.
pub(super) async fn prepare(cx: &Context, group: &str) {
    let group = Subject::Group(group);
    if lock(&cx.connection.groups).transaction_tickets.footing(group, cx.date) == Footing::NoTicket {
        _ = take_ticket(cx, group).await;
    }
}

/// The producer is about to abort, perhaps because its offsets got no answer. They must not come to count in its next transaction.
/// So each group is given no offsets under a new ticket, after which it heeds no earlier one.
pub(super) async fn void_unanswered(cx: &Context, id: &str, producer: Producer) -> Result<()> {
    let voiding = async |group: &str| {
        let stamp = take_ticket(cx, Subject::Group(group)).await?;
        ask(cx, group, Action::Stage(stamp, producer, None, Offsets::new())).await
    };
    // Any other error is the same for the offsets, or for the abort.
    let unless_final = |answer| match answer {
        Err(error @ ResponseError::CoordinatorNotAvailable) => Err(error),
        answer => Ok(Result::ok(answer)),
    };
    if let Some(Answer::Description(summary, participants)) =
        unless_final(ask(cx, id, Action::Describe).await)?
        && (summary.producer, summary.outcome) == (producer, None)
    {
        for group in &participants.groups {
            unless_final(voiding(group).await)?;
        }
    }
    Ok(())
}
