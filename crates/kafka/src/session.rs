//! One caller's connections and memory, which all of that caller's Kafka connections share.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock};

use kafka_protocol::ResponseError;
use tidelog_client::{Admin, Client, Fetch, FetchError, SlotWriter};
use tidelog_protocol::wire::Routes;
use tidelog_protocol::wire::kafka_group::Ticket;
use tidelog_protocol::{Credential, CredentialId, RangeMap, Right, Stream, StreamId};
use tokio::time::Instant;

use crate::brokers::dials::Resets;
use crate::brokers::news::Departures;
use crate::brokers::probes::Probes;
use crate::error::{Error, Result};
use crate::fetch::readers::{ReaderRooms, ReaderSupply};
use crate::late::groups::Deletion;
use crate::late::recent::Recent;
use crate::produce::claims::Claims;
use crate::produce::idempotent::out_of_order::FinalRefusals;
use crate::recent_topics::RecentTopics;
use crate::room::Rooms;
use crate::share::Share;
use crate::topic::{Topic, check_name};
use crate::transactions::forwarding::TransactionalClients;
use crate::{Standing, lock};

pub(crate) struct Session {
    /// The node's own.
    pub zone: Option<String>,
    pub is_secured: bool,
    /// Without security there is none.
    pub caller: OnceLock<(CredentialId, Arc<dyn Standing>)>,
    /// It has every right and no quota, so nothing that it reads may reach the caller.
    pub nodes_own: Client,
    pub admin: Admin,
    pub writer: SlotWriter,
    pub final_refusals: FinalRefusals,
    /// Held while a batch is read in pieces, which takes memory that no room counts.
    pub in_pieces: tokio::sync::Mutex<()>,
    pub claims: Claims,
    pub departures: Departures,
    pub transactional_clients: TransactionalClients,
    /// The tickets that were taken as producers were refused their start. Sarama dials again to retry that.
    pub refused_starts: Recent<Ticket>,
    /// The transactional ids whose latest request here was sent [an answer to no request](crate::transactions::unretried).
    pub stray_answers: Recent<()>,
    pub refused_deletions: Recent<StreamId>,
    pub group_deletions: Recent<Deletion>,
    pub offsets_due: crate::transactions::waking::OffsetsDue,
    pub probes: Arc<Probes>,
    pub resets: Resets,
    pub readers: ReaderSupply,
    pub rooms: Rooms,
    pub share: Share,
    pub throttle: crate::quota::Throttle,
    /// The topics for which the log has a warning about partitioners.
    warned: Mutex<BTreeSet<StreamId>>,
    /// And one about a consumer that may have missed records.
    warned_of_jumps: Mutex<BTreeSet<StreamId>>,
    /// And one about a consumer that steps through a jump.
    warned_of_steps: Mutex<BTreeSet<StreamId>>,
    topics: Mutex<RecentTopics<Topic>>,
}

impl Session {
    pub fn new(
        (client, nodes_own): (Client, Client),
        rooms: Rooms,
        readers: Arc<ReaderRooms>,
        probes: Arc<Probes>,
        share: Share,
    ) -> Self {
        let (warned, warned_of_jumps, warned_of_steps, topics) = Default::default();
        Self {
            zone: client.zone().map(String::from),
            is_secured: client.options().credentials.is_some(),
            caller: OnceLock::new(),
            nodes_own,
            admin: client.admin(),
            writer: client.slot_writer(),
            final_refusals: FinalRefusals::default(),
            in_pieces: Default::default(),
            claims: Claims::default(),
            departures: Departures::default(),
            transactional_clients: TransactionalClients::default(),
            refused_starts: Recent::default(),
            stray_answers: Recent::default(),
            refused_deletions: Recent::default(),
            group_deletions: Recent::default(),
            offsets_due: Default::default(),
            probes,
            resets: Resets::default(),
            readers: ReaderSupply::new(client, readers),
            rooms,
            share,
            throttle: Default::default(),
            warned,
            warned_of_jumps,
            warned_of_steps,
            topics,
        }
    }

    /// Without security there is none.
    pub async fn credential(&self) -> Result<Option<Credential>> {
        let Some((id, node)) = self.caller.get() else { return Ok(None) };
        Ok(Some(node.credential(*id).await.ok_or(ResponseError::RequestTimedOut)?))
    }

    /// For work that the cluster could not refuse: a trial, or a search with the node's own rights.
    pub async fn check_right_to_change(&self, name: &str) -> Result<()> {
        self.check_right(Right::Admin, name).await
    }

    pub async fn check_right(&self, right: Right, name: &str) -> Result<()> {
        let Some(credential) = self.credential().await? else { return Ok(()) };
        Ok(credential.require(right, Some(name)).map_err(tidelog_client::Error::from)?)
    }

    /// The topic as it was at most two seconds ago.
    pub async fn topic(&self, name: &str) -> Result<Topic> {
        if let Some(topic) = lock(&self.topics).get(Instant::now(), name) {
            return Ok(topic);
        }
        Box::pin(self.look_up(name)).await
    }

    /// The topic as this node knows it.
    pub async fn look_up(&self, name: &str) -> Result<Topic> {
        check_name(name)?;
        self.remember(name, self.admin.routes(name).await)
    }

    /// The topic as it is now, from the metadata group.
    pub async fn topic_afresh(&self, name: &str) -> Result<Topic> {
        check_name(name)?;
        self.remember(name, self.admin.routes_afresh(name).await)
    }

    fn remember(
        &self,
        name: &str,
        found: std::result::Result<(Stream, Routes), tidelog_client::Error>,
    ) -> Result<Topic> {
        let found = found.map_err(Error::from).and_then(|(stream, Routes { epoch, partitions })| {
            let mut routes = RangeMap::default();
            partitions.into_iter().for_each(|(range, id)| routes.set(range, Some(id)));
            Ok(Topic { routes: routes.into(), epoch, ..stream.try_into()? })
        });
        match &found {
            Ok(topic) => lock(&self.topics).remember(Instant::now(), name, topic.clone()),
            Err(_) => self.forget(name),
        }
        found
    }

    pub fn forget(&self, name: &str) {
        lock(&self.topics).forget(name);
    }

    pub fn on_misplaced_keys(&self, Topic { stream, slots, .. }: &Topic) {
        if lock(&self.warned).insert(stream.id) {
            tracing::warn!(
                topic = stream.name,
                partitioner = ?slots.partitioner(),
                "a Kafka producer does not use the topic's partitioner: a key that other Kafka producers write too will be in no order"
            );
        }
    }

    /// A fetch's answer has no place for the reason.
    pub fn on_stopped_consumer(
        &self,
        stream: StreamId,
        topic: &str,
        Fetch { slot, offset, .. }: &Fetch,
        why: &FetchError,
    ) {
        if lock(&self.warned_of_jumps).insert(stream) {
            let advice = match why {
                FetchError::OtherHistory(Some(jump)) => &format!(
                    "move it back to where that one ended, which is offset {jump} if both came from one backup"
                ),
                FetchError::OtherHistory(None) => {
                    "move it back to where that one ended, or to a time before its backup"
                }
                _ => {
                    "move it to the earliest offset, from which it gets all that is kept, and repeats nothing"
                }
            };
            tracing::warn!(
                topic,
                slot,
                offset,
                "a Kafka consumer gets POLICY_VIOLATION, since {why}: {advice}"
            );
        }
    }

    /// Says once for each topic that a consumer is going through a jump of the offsets a few at a time.
    pub fn on_stepping_consumer(&self, stream: StreamId, topic: &str, Fetch { slot, offset, .. }: &Fetch) {
        if lock(&self.warned_of_steps).insert(stream) {
            tracing::warn!(
                topic,
                slot,
                offset,
                "a Kafka consumer is stepping through billions of offsets that a restore or a forced seal has passed over, \
                 and gets no record meanwhile: run it once with no limit on a batch's offsets, such as Spark's \
                 maxOffsetsPerTrigger"
            );
        }
    }

    /// Every topic that the caller may write or read.
    pub async fn topics(&self) -> Result<Vec<Topic>> {
        match self.admin.usable_streams().await.map_err(Error::from) {
            Ok(streams) => Ok(streams.into_iter().flat_map(Topic::try_from).collect()),
            Err(error) if error.kind == ResponseError::TopicAuthorizationFailed => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }
}
