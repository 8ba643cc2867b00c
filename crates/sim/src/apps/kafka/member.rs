//! A member of the one group, in either protocol. It gives up a commit that gets no answer, and sends the next on a new connection.

use std::time::Duration;

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::consumer_protocol_assignment::TopicPartition;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerProtocolAssignment, ConsumerProtocolSubscription,
    HeartbeatRequest, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, OffsetCommitRequest,
    OffsetCommitResponse, SyncGroupRequest,
};
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};
use tidelog_client::ambient;
use tokio::time::sleep;

use super::route::Route;
use super::{Answer, answer, fetch_offsets, first_error, name, topic_name};
use crate::apps::{App, KAFKA_GROUP, Mishap, READINGS};
use crate::check::apps::Share;
use crate::check::apps::commits::SlotOffsets;
use crate::dice::secs;
use crate::{Checked, broken};

const SESSION_TIMEOUT: Duration = secs(6);
const REBALANCE_TIMEOUT: Duration = secs(4);
const JOINING: i32 = 0;
const LEAVING: i32 = -1;

/// How the members of a group get their slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KafkaProtocol {
    /// From their leader, in generations.
    #[default]
    Classic,
    /// From the coordinator, at their heartbeats.
    Consumer,
    /// The same, but they never say that they have released any.
    StuckConsumer,
}

struct Member<'a> {
    app: &'a App,
    route: Route<'a>,
    protocol: KafkaProtocol,
    id: StrBytes,
    instance: Option<StrBytes>,
    /// Its generation, or its epoch.
    generation: i32,
    /// As its last heartbeat's answer has them.
    owned: Vec<TopicPartitions>,
    assigned: Vec<i32>,
    /// The next offset of each of its slots. It has none from when it hears of a rebalance until that ends.
    positions: SlotOffsets,
}

pub(crate) async fn take_part(app: &App, protocol: KafkaProtocol, is_static: bool) -> Checked {
    let (route, instance) =
        (Route::to_group(app, KAFKA_GROUP), is_static.then(|| app.host.to_string().into()));
    let (mut id, owned, assigned, positions) = Default::default();
    if protocol != KafkaProtocol::Classic {
        id = StrBytes::from(format!("{}-{:x}", app.host, ambient::random::<u64>()));
    }
    let mut member =
        Member { app, route, protocol, id, instance, generation: JOINING, owned, assigned, positions };
    while !app.is_finishing() {
        member.on_rebalance();
        match member.consume().await? {
            Ok(()) | Err(RebalanceInProgress | IllegalGeneration) => {}
            Err(UnknownMemberId) if protocol == KafkaProtocol::Classic => member.id = StrBytes::new(),
            Err(UnknownMemberId | FencedMemberEpoch | FencedInstanceId)
                if protocol != KafkaProtocol::Classic => {}
            // docs/limits.md: as in Kafka, a static member's first join that comes late takes the place of its retry.
            Err(FencedInstanceId) if app.observed().unanswered_first_joins.get(&app.host) > Some(&0) => {
                member.id = StrBytes::new()
            }
            // Its last life's session has yet to end.
            Err(UnreleasedInstanceId) => sleep(app.habits.pause).await,
            Err(error) => broken!(Sanity, "{} is told {error:?} without cause", app.host),
        }
    }
    member.leave().await
}

impl Member<'_> {
    fn on_rebalance(&mut self) {
        (self.generation, self.owned, self.assigned, self.positions) = Default::default();
        self.app.observed().shares.insert(self.app.host, None);
    }

    /// Joins, and commits until it is dismissed or loses its slots.
    async fn consume(&mut self) -> Checked<Answer> {
        let is_classic = self.protocol == KafkaProtocol::Classic;
        let mut standing = if is_classic { self.join().await? } else { self.beat().await? };
        while standing.is_ok() && !self.app.is_finishing() {
            self.fetch().await?;
            let answer = match self.commit().await? {
                None => self.commit().await?,
                answer => answer,
            };
            match answer.unwrap_or(Ok(())) {
                Ok(()) | Err(StaleMemberEpoch) => {}
                // One library is told so of a commit that cannot be made again.
                Err(RebalanceInProgress) if !is_classic => {}
                Err(error) => return Ok(Err(error)),
            }
            standing = if is_classic { self.heartbeat().await? } else { self.beat().await? };
            if standing.is_ok() {
                sleep(self.app.habits.pause).await;
            }
        }
        Ok(standing)
    }

    async fn fetch(&mut self) -> Checked {
        let floor = self.app.observed().commits.acknowledged().clone();
        let stored = fetch_offsets(&mut self.route, KAFKA_GROUP).await?;
        let mut observed = self.app.observed();
        observed.commits.check_fetched(self.app.host, &floor, &stored)?;
        for slot in self.assigned.iter().map(|it| *it as u32) {
            self.positions.entry(slot).or_insert(stored.get(&slot).copied().unwrap_or(0));
        }
        let generation = self.generation;
        let share = Share {
            generation,
            is_classic: self.protocol == KafkaProtocol::Classic,
            slots: self.positions.len(),
        };
        observed.shares.insert(self.app.host, Some(share));
        Ok(())
    }

    /// `None` if it has no answer, or one that clients retry.
    async fn commit(&mut self) -> Checked<Option<Answer>> {
        if self.positions.is_empty() {
            return Ok(Some(Ok(())));
        }
        self.positions.values_mut().for_each(|offset| *offset += 1);
        let slot = |(&slot, &offset)| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(slot as i32)
                .with_committed_offset(offset)
        };
        let slots = self.positions.iter().map(slot).collect();
        let request = OffsetCommitRequest::default()
            .with_group_id(name(KAFKA_GROUP).into())
            .with_generation_id_or_member_epoch(self.generation)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone())
            .with_topics(vec![
                OffsetCommitRequestTopic::default().with_name(topic_name(READINGS)).with_partitions(slots),
            ]);
        // docs/limits.md: if a proxy holds a connection's first commit, or one that follows a refusal, it can undo later ones.
        if !std::mem::take(&mut self.route.link().await?.has_committed) {
            self.route.mishaps = Mishap::WITHOUT_A_PROXY;
        }
        tracing::debug!("commits {:?} in generation {}", self.positions, self.generation);
        let code =
            |it: &OffsetCommitResponse| first_error(it.topics[0].partitions.iter().map(|it| it.error_code));
        let answer = self.route.try_once(&request, code).await?;
        self.route.mishaps = Mishap::ANY;
        if let Some(Ok(_)) = answer {
            self.route.open().has_committed = true;
            self.app.observed().commits.on_committed(self.app.host, &self.positions)?;
        }
        Ok(answer.map(|it| it.map(drop)))
    }

    async fn join(&mut self) -> Checked<Answer> {
        let subscription = ConsumerProtocolSubscription::default().with_topics(vec![name(READINGS)]);
        let protocol = JoinGroupRequestProtocol::default().with_name(name("roundrobin"));
        let mut request = JoinGroupRequest::default()
            .with_group_id(name(KAFKA_GROUP).into())
            .with_session_timeout_ms(SESSION_TIMEOUT.as_millis() as i32)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT.as_millis() as i32)
            .with_group_instance_id(self.instance.clone())
            .with_protocol_type(name("consumer"))
            .with_protocols(vec![protocol.with_metadata(in_first_version(&subscription))]);
        let needs_id = ResponseError::MemberIdRequired.code();
        self.route.longer = self.app.timeout();
        let joined = loop {
            request.member_id = self.id.clone();
            let code = |it: &JoinGroupResponse| if it.error_code == needs_id { 0 } else { it.error_code };
            let is_first = i32::from(self.instance.is_some() && self.id.is_empty());
            let count =
                |more| *self.app.observed().unanswered_first_joins.entry(self.app.host).or_default() += more;
            count(is_first);
            let Some(answer) = self.route.try_once(&request, code).await? else { continue };
            count(-is_first);
            match answer {
                Ok(response) if response.error_code == needs_id => self.id = response.member_id,
                other => break other,
            }
        };
        let synced = match joined {
            Ok(joined) => self.sync(joined).await?,
            Err(error) => Err(error),
        };
        self.route.longer = Duration::ZERO;
        Ok(synced)
    }

    async fn sync(&mut self, joined: JoinGroupResponse) -> Checked<Answer> {
        (self.id, self.generation) = (joined.member_id.clone(), joined.generation_id);
        let slots = self.app.observed().slots[READINGS];
        let request = SyncGroupRequest::default()
            .with_group_id(name(KAFKA_GROUP).into())
            .with_generation_id(self.generation)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone())
            .with_assignments(assign(&joined, slots));
        Ok(self.route.insist(&request, |it| it.error_code).await?.map(|synced| {
            let assignment = ConsumerProtocolAssignment::decode(&mut synced.assignment.slice(2..), 0);
            let topics = assignment.expect("a member is given what its leader wrote").assigned_partitions;
            self.assigned = topics.into_iter().flat_map(|it| it.partitions).collect();
        }))
    }

    async fn heartbeat(&mut self) -> Checked<Answer> {
        let request = HeartbeatRequest::default()
            .with_group_id(name(KAFKA_GROUP).into())
            .with_generation_id(self.generation)
            .with_member_id(self.id.clone())
            .with_group_instance_id(self.instance.clone());
        Ok(self.route.insist(&request, |it| it.error_code).await?.map(drop))
    }

    fn beat_request(&self, epoch: i32) -> ConsumerGroupHeartbeatRequest {
        ConsumerGroupHeartbeatRequest::default()
            .with_group_id(name(KAFKA_GROUP).into())
            .with_member_id(self.id.clone())
            .with_member_epoch(epoch)
            .with_instance_id(self.instance.clone())
    }

    async fn beat(&mut self) -> Checked<Answer> {
        let tells_its_slots = self.protocol == KafkaProtocol::Consumer || self.generation == JOINING;
        let request = self
            .beat_request(self.generation)
            .with_rebalance_timeout_ms(REBALANCE_TIMEOUT.as_millis() as i32)
            .with_subscribed_topic_names(Some(vec![topic_name(READINGS)]))
            .with_topic_partitions(tells_its_slots.then(|| self.owned.clone()));
        Ok(self.route.insist(&request, |it| it.error_code).await?.map(|response| {
            self.generation = response.member_epoch;
            let Some(assignment) = response.assignment else { return };
            let topics = assignment.topic_partitions.into_iter();
            self.owned = topics
                .map(|it| {
                    TopicPartitions::default().with_topic_id(it.topic_id).with_partitions(it.partitions)
                })
                .collect();
            self.assigned = self.owned.iter().flat_map(|it| it.partitions.clone()).collect();
            self.positions.retain(|slot, _| self.assigned.contains(&(*slot as i32)));
        }))
    }

    async fn leave(&mut self) -> Checked {
        self.app.observed().shares.remove(&self.app.host);
        let code = if self.protocol == KafkaProtocol::Classic {
            let member = MemberIdentity::default().with_member_id(self.id.clone());
            let request = LeaveGroupRequest::default()
                .with_group_id(name(KAFKA_GROUP).into())
                .with_members(vec![member.with_group_instance_id(self.instance.clone())]);
            self.route.insist(&request, |it| it.error_code).await?.map(|it| it.error_code)
        } else {
            self.route.insist(&self.beat_request(LEAVING), |it| it.error_code).await?.map(|it| it.error_code)
        };
        match code.and_then(answer) {
            Ok(()) | Err(UnknownMemberId | FencedInstanceId | FencedMemberEpoch) => Ok(()),
            Err(error) => broken!(Sanity, "{} cannot leave its group: {error:?}", self.app.host),
        }
    }
}

/// Deals the slots out. They move in every generation.
fn assign(joined: &JoinGroupResponse, slots: i32) -> Vec<SyncGroupRequestAssignment> {
    let count = joined.members.len() as i32;
    let share =
        |(place, member): (i32, &kafka_protocol::messages::join_group_response::JoinGroupResponseMember)| {
            let own = (0..slots).filter(|slot| (slot + joined.generation_id) % count == place).collect();
            let topic = TopicPartition::default().with_topic(topic_name(READINGS)).with_partitions(own);
            let assignment = ConsumerProtocolAssignment::default().with_assigned_partitions(vec![topic]);
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(in_first_version(&assignment))
        };
    (0..).zip(&joined.members).map(share).collect()
}

fn in_first_version(message: &impl Encodable) -> Bytes {
    let mut bytes = Vec::new();
    bytes.put_i16(0);
    message.encode(&mut bytes, 0).expect("it has only what that version allows");
    bytes.into()
}
