//! Which right each request needs.
//!
//! The node's map may be behind. Where it does not know the credential, the stream or the partition yet,
//! the answer is "ask again", never yes or no.

use std::cell::Cell;

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::kafka_group::{Action, Rights};
use tidelog_protocol::wire::kafka_transaction as transaction;
use tidelog_protocol::wire::{
    Ack, AckStatus, Acks, AdminChange, AdminRequest, Batch, Batches, ClaimStep, ClientFrame, GroupChange,
    GroupRequest, NodeFrame, Push, Refusal, Request, Reshard, SlotCall, SlotTask,
};
use tidelog_protocol::{
    AUDIT_STREAM, Credential, CredentialId, Instant, KinesisChange, PartitionId, Right, StreamId,
};

use super::allowance::{Allowance, answer_bytes, denial_bytes, redirect_bytes};
use super::quota::record_bytes;

pub(super) const CUT_OFF: &str =
    "this node reaches no other, so it cannot know which credentials are revoked";

/// The holder of a credential, as one map sees it.
pub(super) struct Bearer<'a> {
    pub map: &'a Map,
    /// The map is from before this node started, so the credential may have been revoked long ago.
    pub is_map_old: bool,
    /// No peer has been heard for so long that the credential may have been revoked meanwhile.
    pub is_cut_off: bool,
    /// It comes through the node's own Kafka gateway.
    pub is_gateway: bool,
    pub id: CredentialId,
    pub allowance: &'a mut Allowance,
    pub quota: Option<&'a super::WriteQuota>,
    pub written: &'a tidelog_flow::Total,
    pub now: Instant,
    /// The frame's batches cannot be passed on as they came.
    pub has_changed_batches: bool,
    /// What the frame has first been denied, and why.
    pub denial: Option<(&'static str, String)>,
    /// The right that it was last found to have. Each of a frame's batches asks for the same one twice.
    pub granted: Cell<Option<(Right, StreamId)>>,
}

impl<'a> Bearer<'a> {
    /// Gives what is allowed of `frame`, and adds the answers to the rest to `refusals`.
    pub fn screen(&mut self, mut frame: ClientFrame, refusals: &mut Vec<NodeFrame>) -> Option<ClientFrame> {
        let refusal = match &mut frame {
            ClientFrame::ProducePacked(packed) => {
                // The node will fail to unpack it too, and close the connection.
                let Ok(mut batches) = packed.unpack() else { return Some(frame) };
                refusals.extend(self.screen_batches(&mut batches));
                self.has_changed_batches = true;
                return Some(ClientFrame::Produce(batches));
            }
            ClientFrame::Produce(batches) => {
                refusals.extend(self.screen_batches(batches));
                None
            }
            ClientFrame::Call(id, request) => {
                let refusal = self.admit_call(request).err();
                refusal
                    .inspect(|why| self.note("ask about a stream, a group or the cluster", why))
                    .map(|why| NodeFrame::Reply(*id, Err(why)))
            }
            ClientFrame::Subscribe(wanted) => {
                let refusal = self.on_partition(Right::Consume, wanted.partition).err();
                refusal
                    .inspect(|why| self.note("read records", why))
                    .map(|_| NodeFrame::Push(wanted.id, Push::Elsewhere))
            }
            ClientFrame::Credit(..)
            | ClientFrame::Unsubscribe(_)
            | ClientFrame::Ping
            | ClientFrame::Forwarded(_)
            | ClientFrame::Zone(_)
            | ClientFrame::Origin(_)
            | ClientFrame::Gather(_) => None,
        };
        let allowed = refusal.is_none().then_some(frame);
        refusals.extend(refusal);
        allowed
    }

    fn note(&mut self, what: &'static str, refusal: &Refusal) {
        if let Refusal::Denied(why) = refusal {
            self.denial.get_or_insert_with(|| (what, why.clone()));
        }
    }

    /// Takes out those that are not allowed, and gives their acks. A malformed one is for the node to refuse.
    /// Those for slots are marked as this credential's, since anybody can name any producer id.
    fn screen_batches(&mut self, batches: &mut Batches) -> Option<NodeFrame> {
        let (mut refused, mut acks, mut has_slots) = (Vec::new(), Vec::new(), false);
        for (place, (batch, _)) in batches.iter().flatten().enumerate() {
            match self.admit_batch(&batch) {
                Ok(()) => has_slots |= batch.slot().is_some(),
                Err(status) => {
                    refused.push(place);
                    acks.push(Ack { tag: batch.tag, status });
                }
            }
        }
        self.has_changed_batches = !acks.is_empty() || has_slots;
        if self.has_changed_batches {
            let origin = self.map.credential(self.id).map_or(self.id, Credential::origin);
            let allowed = batches
                .iter()
                .flatten()
                .enumerate()
                .filter(|(place, _)| refused.binary_search(place).is_err());
            let owned = allowed.map(|(_, (batch, _))| Batch {
                numbering: batch.slot().map_or(batch.numbering, |it| it.owned_by(origin).into()),
                ..batch
            });
            *batches = owned.collect();
        }
        (!acks.is_empty()).then(|| NodeFrame::Acks(Acks::from_iter(acks)))
    }

    fn admit_batch(&mut self, batch: &Batch<'_>) -> Result<(), AckStatus> {
        self.may_produce(batch).inspect_err(|why| self.note("write records", why)).map_err(
            |why| match why {
                Refusal::Denied(reason) if self.allowance.spend(self.now, || denial_bytes(&reason)) => {
                    AckStatus::Denied(reason)
                }
                _ => AckStatus::Unavailable,
            },
        )?;
        let may_be_redirected = self.map.settled_since(batch.partition).is_none();
        if may_be_redirected && !self.allowance.spend(self.now, || redirect_bytes(self.map, batch)) {
            return Err(AckStatus::Busy);
        }
        if self.quota.is_some_and(|quota| !quota.admits(batch)) {
            return Err(AckStatus::Busy);
        }
        self.written.add(record_bytes(batch));
        Ok(())
    }

    fn admit_call(&mut self, request: &mut Request) -> Result<(), Refusal> {
        self.may_ask(request)?;
        // What it costs depends on these.
        if let Request::Admin(AdminRequest::ListUsableStreams(rights)) = request {
            *rights = self.rights(&[Right::Produce, Right::Describe])?;
        }
        if !self.allowance.spend(self.now, || answer_bytes(self.map, request)) {
            return Err(Refusal::Unavailable("this credential is asking too often".into()));
        }
        match request {
            Request::Admin(AdminRequest::Change(.., by)) => *by = Some(self.id),
            Request::Group(GroupRequest::ListKafka(_, rights)) => *rights = self.rights(&[Right::Consume])?,
            Request::Group(GroupRequest::Transaction(it)) => {
                let is_for_a_group = matches!(it.action, transaction::Action::Stage(..));
                it.rights = self.rights(&[if is_for_a_group { Right::Consume } else { Right::Produce }])?
            }
            Request::Group(GroupRequest::Kafka(_, rights, action)) => {
                *rights = self.rights(&[right_for(action)])?
            }
            _ => {}
        }
        Ok(())
    }

    /// The streams on which it has any of `rights`. Only its coordinator knows which of them a Kafka group reads.
    fn rights(&self, rights: &[Right]) -> Result<Rights, Refusal> {
        let credential = self.credential()?;
        let allows = |stream: Option<&str>| rights.iter().any(|right| credential.allows(*right, stream));
        if allows(None) {
            return Ok(Rights::All);
        }
        let named = credential.grants.iter().filter_map(|grant| grant.stream.clone());
        let streams: Vec<_> = named.filter(|stream| allows(Some(stream))).collect();
        if streams.is_empty() {
            self.on_name(rights[0], None)?;
        }
        Ok(Rights::over(streams))
    }

    /// The stream that a batch names is the client's word, so its partition is checked as well.
    fn may_produce(&self, batch: &Batch<'_>) -> Result<(), Refusal> {
        if !self.map.has_deleted(batch.stream) {
            self.on_stream(Right::Produce, batch.stream)?;
        }
        self.on_partition(Right::Produce, batch.partition)?;
        // Only the gateway makes sure that the transaction is this credential's.
        if matches!(batch.slot().map(|it| it.task), Some(SlotTask::Append(it)) if it.caution.is_transactional)
            && !self.is_gateway
        {
            return self.on_name(Right::Produce, None);
        }
        if tells_of_a_read(batch) { self.on_name(Right::Admin, None) } else { Ok(()) }
    }

    fn may_ask(&self, request: &Request) -> Result<(), Refusal> {
        match request {
            Request::Members | Request::Identify => Ok(()),
            // An operator needs this most when the node is cut off.
            Request::Admin(AdminRequest::Status) | Request::KafkaZone(_) | Request::ByteCounts => {
                self.last_known_credential().map(drop)
            }
            Request::Admin(AdminRequest::SafeToStop(_) | AdminRequest::ListUsableStreams(_)) => {
                self.credential().map(drop)
            }
            Request::LastKeySeq { stream, .. } => self
                .on_name(Right::Produce, Some(stream))
                .or_else(|_| self.on_name(Right::Consume, Some(stream))),
            Request::Resolve(stream)
            | Request::ResolveAfresh(stream)
            | Request::Outline(stream)
            | Request::History { stream, .. }
            | Request::LeftOut { stream, .. }
            | Request::Admin(AdminRequest::Describe { stream, .. } | AdminRequest::Sizes(stream)) => self
                .on_name(Right::Describe, Some(stream))
                .or_else(|_| self.on_name(Right::Consume, Some(stream))),
            Request::Admin(AdminRequest::ListStreams) => {
                self.on_name(Right::Describe, None).or_else(|_| self.on_name(Right::Consume, None))
            }
            Request::Lineage { from, .. } | Request::EarlierLineage(from, _) => {
                self.on_stream(Right::Consume, from.stream)
            }
            Request::OpenAmong(stream, _) => self.on_stream(Right::Produce, *stream),
            Request::PastPages(stream, ..)
            | Request::HasLatelyLostGroups(stream)
            | Request::HasBeenCompacted(stream) => self.on_stream(Right::Consume, *stream),
            Request::Partition(stream, _) | Request::Kin(stream, _) => {
                self.on_name(Right::Consume, Some(stream))
            }
            Request::End(partition)
            | Request::DatedEnd(partition)
            | Request::SlotEnds(partition)
            | Request::SlotJumps(partition)
            | Request::SlotVoids(partition)
            | Request::SlotLedgers(partition, _) => self
                .on_partition(Right::Describe, *partition)
                .or_else(|_| self.on_partition(Right::Consume, *partition)),
            Request::FindReceipts(partition, _) => self.on_partition(Right::Produce, *partition),
            Request::Lifeline(group, _) => self.on_stream(Right::Consume, group.stream),
            Request::Group(GroupRequest::List(_)) => self.on_name(Right::Consume, None),
            Request::Group(
                GroupRequest::Describe(group)
                | GroupRequest::Change(
                    group,
                    GroupChange::Heartbeat(_) | GroupChange::Create(_) | GroupChange::CreateAtEarliest(..),
                ),
            ) => self.on_stream(Right::Consume, group.stream),
            Request::Group(GroupRequest::Change(group, _)) => self.on_stream(Right::Admin, group.stream),
            Request::Group(GroupRequest::Kafka(_, _, action))
                if let Action::Commit(_, _, offsets) = &**action =>
            {
                offsets.keys().try_for_each(|topic| self.on_name(Right::Consume, Some(topic)))
            }
            Request::Group(GroupRequest::Transaction(it)) => self.may_transact(&it.action),
            Request::Group(GroupRequest::Kafka(..) | GroupRequest::ListKafka(..)) => {
                self.credential().map(drop)
            }
            Request::Admin(AdminRequest::Change(_, change, _)) if alters_the_trail(change) => {
                self.credential()?;
                Err(Refusal::Denied("only the nodes write, configure or trim the audit trail".into()))
            }
            Request::Admin(AdminRequest::Change(
                _,
                AdminChange::Kinesis(name, KinesisChange::RegisterConsumer(_))
                | AdminChange::KinesisOfThisStream(name, _, KinesisChange::RegisterConsumer(_)),
                _,
            )) => self.on_name(Right::Consume, Some(name)),
            Request::Admin(AdminRequest::Change(_, AdminChange::CreateStream { name, .. }, _)) => {
                self.on_name(Right::Create, Some(name))
            }
            Request::Admin(AdminRequest::Change(_, change, _))
                if let Some(name) = stream_changed_by(change) =>
            {
                self.on_name(Right::Admin, Some(name))
            }
            // An id belongs to no stream, so the right to write to any will do.
            Request::Admin(AdminRequest::Change(_, AdminChange::IssueProducerIds(_), _)) => {
                let may_write = self.credential()?.may_write_somewhere();
                if may_write { Ok(()) } else { self.on_name(Right::Produce, None) }
            }
            // There is no map to go by. The gate asks the node whether there could be one.
            Request::Bootstrap(_) | Request::PrepareStore(_) | Request::ReplayCut(..)
                if self.map.bootstrap().is_none() && self.id == CredentialId::FIRST =>
            {
                Ok(())
            }
            Request::Busiest(stream) => {
                self.on_stream(Right::Admin, *stream).and(self.on_stream(Right::Consume, *stream))
            }
            Request::Waits | Request::GiveUp(_) | Request::Reopen | Request::CheckObjects { .. } => {
                self.on_name(Right::Admin, None)
            }
            Request::Admin(_) | Request::Bootstrap(_) | Request::PrepareStore(_) | Request::ReplayCut(..) => {
                self.on_name(Right::Admin, None)
            }
        }
    }

    fn may_transact(&self, action: &transaction::Action) -> Result<(), Refusal> {
        match action {
            transaction::Action::Add(.., more) => more.topics.iter().try_for_each(|(stream, (name, _))| {
                self.on_stream(Right::Produce, *stream)
                    .and_then(|()| self.on_name(Right::Produce, Some(name)))
            }),
            transaction::Action::Stage(.., offsets) => {
                offsets.keys().try_for_each(|topic| self.on_name(Right::Consume, Some(topic)))
            }
            transaction::Action::Free(_) => self.on_name(Right::Admin, None),
            _ => self.credential().map(drop),
        }
    }

    fn on_partition(&self, right: Right, id: PartitionId) -> Result<(), Refusal> {
        match self.map.standing(id) {
            Standing::Open(partition) | Standing::Sealed(partition) => {
                self.on_stream(right, partition.stream)
            }
            Standing::Reserved(intent, _) => self.on_stream(right, intent.stream),
            Standing::Paged => self.on_stream(right, self.map.stream_of_paged(id).ok_or_else(behind)?),
            // It may be the audit trail's, so not even a right on every stream will do.
            Standing::Unborn => Err(behind()),
            // The node has only that fact to tell.
            Standing::Gone => self.credential().map(drop),
        }
    }

    fn on_stream(&self, right: Right, id: StreamId) -> Result<(), Refusal> {
        if self.granted.get() == Some((right, id)) {
            return Ok(());
        }
        match self.map.stream(id) {
            Some(stream) => {
                self.on_name(right, Some(&stream.name)).map(|()| self.granted.set(Some((right, id))))
            }
            // Its name is forgotten, so nobody has a right on it.
            None if self.map.has_deleted(id) => {
                self.credential().and(Err(Refusal::UnknownStream(format!("#{id}"))))
            }
            None => Err(behind()),
        }
    }

    fn on_name(&self, right: Right, stream: Option<&str>) -> Result<(), Refusal> {
        self.credential()?.require(right, stream)
    }

    fn credential(&self) -> Result<&'a Credential, Refusal> {
        if self.is_cut_off { Err(Refusal::Unavailable(CUT_OFF.into())) } else { self.last_known_credential() }
    }

    fn last_known_credential(&self) -> Result<&'a Credential, Refusal> {
        if self.is_map_old {
            return Err(behind());
        }
        let unknown = || Refusal::Unavailable("this node has not heard of that credential".into());
        self.map.credential(self.id).ok_or_else(unknown)
    }
}

/// Whether it is a claim that only the read of a topic's old keys makes. A slot takes those on trust.
/// A look is any producer's, since it sees and changes only its own credential's rows.
fn tells_of_a_read(batch: &Batch<'_>) -> bool {
    let Some(SlotTask::Call(_, call)) = batch.slot().map(|it| it.task) else { return false };
    !matches!(
        call,
        SlotCall::Claim(ClaimStep::Ask | ClaimStep::Take | ClaimStep::Confirm) | SlotCall::Look(..)
    )
}

/// The stream whose administrator may make `change`.
fn stream_changed_by(change: &AdminChange) -> Option<&str> {
    match change {
        AdminChange::CreateStream { name, .. }
        | AdminChange::ConfigureStream(name, _)
        | AdminChange::AmendStream(name, _)
        | AdminChange::AmendRevision(name, ..)
        | AdminChange::DeleteStream(name)
        | AdminChange::DeleteThisStream(name, _)
        | AdminChange::DeleteRecords(name, ..)
        | AdminChange::AcceptTornTransactions(name)
        | AdminChange::AdmitGroups(name)
        | AdminChange::Kinesis(name, _)
        | AdminChange::KinesisOfThisStream(name, ..)
        | AdminChange::Reshard(name, _) => Some(name),
        _ => None,
    }
}

/// A roll has the trail archived, and an admission lets its readers go on after a restore. Neither touches a record.
fn alters_the_trail(change: &AdminChange) -> bool {
    let is_harmless =
        matches!(change, AdminChange::Reshard(_, Reshard::Roll(_)) | AdminChange::AdmitGroups(_));
    stream_changed_by(change) == Some(AUDIT_STREAM) && !is_harmless
}

fn right_for(action: &Action) -> Right {
    if matches!(action, Action::Delete(_) | Action::DeleteOffsets(..)) {
        Right::Admin
    } else {
        Right::Consume
    }
}

fn behind() -> Refusal {
    Refusal::Unavailable("this node's map is behind".into())
}
