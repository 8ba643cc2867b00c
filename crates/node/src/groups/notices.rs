//! Carrying a transaction coordinator's notices to partitions and groups, and their answers back.
//!
//! They travel as the questions of a client on [`ConnId::COORDINATOR`], so they are routed and redirected as those are, and
//! need no credit.

use tidelog_control::{COORDINATOR_SHARDS, Map};
use tidelog_groups::{Addressee, Receipt, Whereabouts};
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::kafka_transaction::{Action, News, Notice, NoticeDate, Request};
use tidelog_protocol::wire::{
    Ack, AckStatus, AdminResponse, Call, CallId, End, GroupRequest, GroupResponse, NodeFrame, Response, Tag,
};
use tidelog_protocol::{Instant, Located, Outcome, StreamId, TransactionId};
use tidelog_replica::{Answer, PartitionRequest, Question, SlotNotice, Task};

use super::{CoordinatorShards, Shard};
use crate::clients::caller_on;
use crate::context::{Context, Effect};
use crate::message::ControllerRequest;

pub(super) fn locate(stream: StreamId, slot: u32, map: &Map) -> Whereabouts {
    match map.stream(stream).map(|it| it.hash.slots().filter(|slots| slot < slots.count())) {
        Some(Some(slots)) => map
            .open_at(stream, slots.range(slot).first())
            .map_or(Whereabouts::Unknown, |it| Whereabouts::At(it.id)),
        None if !map.has_deleted(stream) => Whereabouts::Unknown,
        _ => Whereabouts::Gone,
    }
}

/// Whether a transaction cannot begin there until the map knows of transactions. It then asks the controller for that.
pub(super) fn waits_for_the_map(to: &Addressee, notice: Notice, map: &Map, cx: &mut Context) -> bool {
    let topic = if let Addressee::Slots(stream, ..) = to { Some(*stream) } else { None };
    let waits = notice.news.is_some_and(|it| it.outcome.is_none()) && !map.knows_of_transactions(topic);
    if waits {
        cx.ask_controller(ControllerRequest::Transacting(topic));
    }
    waits
}

/// A group's name for each shard. A floor that is sent to one group holds for its whole shard.
fn a_group_of_each_shard() -> Vec<String> {
    let shard_of = |name: &String| {
        GroupRequest::Transaction(Request::new(name, Action::Describe).into()).shard(COORDINATOR_SHARDS)
    };
    let in_shard = |shard| (0..u32::MAX).map(|it| it.to_string()).find(|name| shard_of(name) == shard);
    (0..COORDINATOR_SHARDS).filter_map(in_shard).collect()
}

pub(super) fn send(
    id: CallId,
    to: Addressee,
    (notice, date): (Notice, Option<NoticeDate>),
    cx: &mut Context,
) {
    let caller = caller_on(ConnId::COORDINATOR, cx);
    cx.effects.push_back(match to {
        Addressee::Slots(stream, partition, slots) => {
            let notice = Box::new(SlotNotice { stream, slots, notice });
            let question = match date {
                Some(date) => Question::NoticeAt(notice, date),
                None => Question::Notice(notice),
            };
            Effect::Route(PartitionRequest { caller, hops: 0, task: Task::Ask(id, partition, question) })
        }
        Addressee::Group(group) => {
            let action = date.map_or(Action::Notify(notice), |date| Action::NotifyAt(notice, date));
            let request = GroupRequest::Transaction(Request::new(&group, action).into());
            Effect::AskCoordinator(Call { caller, id }, request.into(), None)
        }
    });
}

impl Shard {
    /// Has its coordinator spread a floor once after each loss, and once in each term from then on.
    pub(super) fn abort_orphans(&mut self, now: Instant, number: u32, map: &Map) {
        // Slots will ask how their orphans have ended, so it must first have the commits that a restore has left it.
        if self.ready_state(map).is_none() {
            return;
        }
        let Some((coordinator, replica)) = self.membership.office_mut() else { return };
        let last_heir = map.last_heir_of_transactions();
        let has_had_a_loss = self.first_fence > 0 || last_heir.is_some_and(|it| it.0 > 0);
        if has_had_a_loss && self.orphans_aborted_for.replace(last_heir) != Some(last_heir) {
            let topics = map.streams().filter_map(|it| Some((it.id, it.hash.slots()?.count())));
            let groups = last_heir.map(|_| a_group_of_each_shard()).unwrap_or_default();
            let first = TransactionId::new(number, self.first_fence);
            coordinator.abort_orphans(now, (first, &replica.state().0), topics, groups);
        }
    }
}

impl CoordinatorShards {
    pub fn on_notices_answered(&mut self, now: Instant, answer: Answer, map: &Map) {
        let frame = match answer {
            Answer::Frame(frame) => *frame,
            Answer::Acks(acks) => {
                for (_, Ack { tag: Tag(high, low), status }) in acks.iter() {
                    let receipt = match News::asked_about(&status) {
                        Some(news) if map.late_commits().contains(&news.transaction) => {
                            Receipt::Question(News { outcome: Some(Outcome::Committed), ..news })
                        }
                        Some(news) => Receipt::Question(news),
                        None if matches!(status, AckStatus::Committed { .. }) => Receipt::Saved,
                        None => Receipt::Failed,
                    };
                    let call = CallId(u64::from(high) << 32 | u64::from(low));
                    self.on_receipt(now, call, receipt);
                }
                return;
            }
        };
        let NodeFrame::Reply(call, reply) = frame else { return };
        let slots_of = |Located { partition, .. }: &Located| {
            Some((map.stream(partition.stream)?.hash.slots()?.within(partition.range), partition.id))
        };
        let receipt = match reply {
            Ok(Response::Admin(AdminResponse::ProducerIds(ids))) => {
                return self.producer_ids.on_issued(now, ids);
            }
            Ok(Response::Group(GroupResponse::Transaction(Ok(_)))) => Receipt::Saved,
            Ok(Response::End(End::Sealed(it))) => {
                Receipt::Sealed(it.children.iter().filter_map(slots_of).collect())
            }
            _ => Receipt::Failed,
        };
        self.on_receipt(now, call, receipt);
    }

    /// A call names its shard as a transaction's id does.
    fn on_receipt(&mut self, now: Instant, call: CallId, receipt: Receipt) {
        let shard = self.shards.get_mut(TransactionId(call.0).shard() as usize);
        if let Some((coordinator, replica)) = shard.and_then(|shard| shard.membership.office_mut()) {
            coordinator.on_receipt(now, call, receipt, &replica.state().0);
        }
    }
}
