//! Which partition has each slot of one topic, as far as this client has heard.

use tidelog_protocol::wire::{CallId, Refusal, Request, Response, Routes};
use tidelog_protocol::{KeyHash, PartitionId, RangeMap, Stream, StreamId};

use crate::Error;
use crate::machine::Endpoints;

#[derive(Debug)]
pub(super) struct Routing {
    name: String,
    pub stream: StreamId,
    /// It has heard of every reshard up to this one. It is zero until the topic has been looked up.
    pub epoch: u64,
    partitions: RangeMap<PartitionId>,
    /// The look-up that is under way, and whether the metadata group will answer it.
    call: Option<(CallId, bool)>,
}

impl Routing {
    pub fn new(stream: &Stream) -> Self {
        Self {
            name: stream.name.clone(),
            stream: stream.id,
            epoch: 0,
            partitions: RangeMap::default(),
            call: None,
        }
    }

    /// The partition that takes `hash`, once the topic has been looked up.
    pub fn partition(&self, hash: KeyHash) -> Option<PartitionId> {
        (self.epoch > 0).then(|| *self.partitions.get(hash))
    }

    pub fn learn(&mut self, routes: &Routes) {
        self.epoch = self.epoch.max(routes.epoch);
        routes.partitions.iter().for_each(|&(range, partition)| self.partitions.raise(range, partition));
    }

    /// Asks for all the routes, unless it is doing so.
    pub fn look_up(&mut self, endpoints: &mut Endpoints) {
        self.call.get_or_insert_with(|| (endpoints.call(Request::Resolve(self.name.clone())), false));
    }

    pub fn cancel(&mut self, endpoints: &mut Endpoints) {
        self.call.take().into_iter().for_each(|(call, _)| endpoints.cancel(call));
    }

    pub fn is_looking_up(&self) -> bool {
        self.call.is_some()
    }

    /// Takes the answer, if it has come.
    pub fn advance(&mut self, endpoints: &mut Endpoints) -> Result<(), Error> {
        let answered = self.call.and_then(|(call, is_fresh)| Some((endpoints.take_answer(call)?, is_fresh)));
        let Some((answer, is_fresh)) = answered else { return Ok(()) };
        self.call = None;
        match answer {
            Ok(Response::Resolve(stream, routes)) if stream.id == self.stream => self.learn(&routes),
            // The node has yet to hear that the name was deleted and made again.
            Ok(Response::Resolve(stream, _)) if stream.id < self.stream && !is_fresh => {
                self.call = Some((endpoints.call(Request::ResolveAfresh(self.name.clone())), true));
            }
            Ok(Response::Resolve(..)) | Err(Refusal::UnknownStream(_)) => {
                return Err(Error::StreamDeleted(self.name.clone()));
            }
            Ok(_) => return Err(Error::Protocol),
            Err(refusal) => return Err(refusal.into()),
        }
        Ok(())
    }
}
