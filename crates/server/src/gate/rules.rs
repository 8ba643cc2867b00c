//! Which right each request needs.
//!
//! The node's map may be behind. Where it does not know the credential, the stream or the partition yet,
//! the answer is "ask again", never yes or no.

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{
    Ack, AckStatus, AdminChange, AdminRequest, Batch, ClientFrame, GroupChange, GroupRequest, NodeFrame,
    Push, Refusal, Request,
};
use tidelog_protocol::{Credential, CredentialId, PartitionId, Right, StreamId};

/// The holder of a credential, as one map sees it.
pub(super) struct Bearer<'a> {
    map: &'a Map,
    credential: Option<&'a Credential>,
}

impl<'a> Bearer<'a> {
    pub fn new(map: &'a Map, id: CredentialId) -> Self {
        Self { map, credential: map.credential(id) }
    }

    /// Gives what is allowed of `frame`, and adds the answers to the rest to `refusals`.
    pub fn screen(&self, mut frame: ClientFrame, refusals: &mut Vec<NodeFrame>) -> Option<ClientFrame> {
        let refusal = match &mut frame {
            ClientFrame::Produce(batches) => {
                batches.retain(|batch| {
                    self.may_produce(batch).map_err(|why| refusals.push(ack(batch, why))).is_ok()
                });
                None
            }
            ClientFrame::Call(id, request) => {
                self.may_ask(request).err().map(|why| NodeFrame::Reply(*id, Err(why)))
            }
            ClientFrame::Subscribe(wanted) => {
                let refused = self.on_partition(Right::Consume, wanted.partition).is_err();
                refused.then_some(NodeFrame::Push(wanted.id, Push::Elsewhere))
            }
            ClientFrame::Credit(..)
            | ClientFrame::Unsubscribe(_)
            | ClientFrame::Ping
            | ClientFrame::Gather(_) => None,
        };
        let allowed = refusal.is_none().then_some(frame);
        refusals.extend(refusal);
        allowed
    }

    /// The stream that a batch names is the client's word, so its partition is checked as well.
    fn may_produce(&self, batch: &Batch) -> Result<(), Refusal> {
        self.on_stream(Right::Produce, batch.stream)?;
        self.on_partition(Right::Produce, batch.session.partition)
    }

    fn may_ask(&self, request: &Request) -> Result<(), Refusal> {
        match request {
            Request::Members | Request::Identify => Ok(()),
            Request::Admin(AdminRequest::Status) => self.credential().map(drop),
            Request::LastKeySeq { stream, .. }
            | Request::Resolve(stream)
            | Request::ResolveAfresh(stream)
            | Request::History { stream, .. }
            | Request::Admin(AdminRequest::Describe { stream, .. }) => self
                .on_name(Right::Produce, Some(stream))
                .or_else(|_| self.on_name(Right::Consume, Some(stream))),
            Request::Admin(AdminRequest::ListStreams) => {
                self.on_name(Right::Produce, None).or_else(|_| self.on_name(Right::Consume, None))
            }
            Request::Lineage { from, .. } => self.on_stream(Right::Consume, from.stream),
            Request::Partition(stream, _) => self.on_name(Right::Consume, Some(stream)),
            Request::End(partition) => self
                .on_partition(Right::Produce, *partition)
                .or_else(|_| self.on_partition(Right::Consume, *partition)),
            Request::Group(GroupRequest::List(_)) => self.on_name(Right::Consume, None),
            Request::Group(
                GroupRequest::Describe(group)
                | GroupRequest::Change(group, GroupChange::Heartbeat(_) | GroupChange::Create(_)),
            ) => self.on_stream(Right::Consume, group.stream),
            Request::Group(GroupRequest::Change(group, _)) => self.on_stream(Right::Admin, group.stream),
            Request::Admin(AdminRequest::Change(
                _,
                AdminChange::CreateStream { name, .. }
                | AdminChange::ConfigureStream(name, _)
                | AdminChange::DeleteStream(name)
                | AdminChange::Reshard(name, _),
            )) => self.on_name(Right::Admin, Some(name)),
            Request::Admin(_) | Request::Bootstrap(_) => self.on_name(Right::Admin, None),
        }
    }

    fn on_partition(&self, right: Right, id: PartitionId) -> Result<(), Refusal> {
        match self.map.standing(id) {
            Standing::Open(partition) | Standing::Sealed(partition) => {
                self.on_stream(right, partition.stream)
            }
            Standing::Reserved(intent, _) => self.on_stream(right, intent.stream),
            Standing::Unborn => self.on_name(right, None).map_err(|_| behind()),
            // The node has only that fact to tell.
            Standing::Gone => self.credential().map(drop),
        }
    }

    fn on_stream(&self, right: Right, id: StreamId) -> Result<(), Refusal> {
        match self.map.stream(id) {
            Some(stream) => self.on_name(right, Some(&stream.name)),
            None if self.map.has_deleted(id) => self.credential().map(drop),
            None => self.on_name(right, None).map_err(|_| behind()),
        }
    }

    fn on_name(&self, right: Right, stream: Option<&str>) -> Result<(), Refusal> {
        let credential = self.credential()?;
        if credential.allows(right, stream) {
            return Ok(());
        }
        let (name, stream) = (&credential.name, stream.unwrap_or("*"));
        Err(Refusal::Denied(format!(
            "credential `{name}` lacks the right {right}:{stream}: ask for one that has it"
        )))
    }

    fn credential(&self) -> Result<&'a Credential, Refusal> {
        self.credential
            .ok_or_else(|| Refusal::Unavailable("this node has not heard of that credential".into()))
    }
}

fn behind() -> Refusal {
    Refusal::Unavailable("this node's map is behind".into())
}

/// Grants never change, so a batch that is denied cannot have been stored by an earlier attempt.
fn ack(batch: &Batch, why: Refusal) -> NodeFrame {
    let status =
        if let Refusal::Denied(reason) = why { AckStatus::Denied(reason) } else { AckStatus::Unavailable };
    NodeFrame::Ack(Ack { session: batch.session, status })
}
