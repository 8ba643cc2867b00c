//! Clients' questions. Nearly all are answered from this node's own map.

use std::time::Duration;

use tidelog_protocol::wire::{Call, Identity, NodeFrame, Refusal, Request, Response};
use tidelog_protocol::{Member, PartitionId};
use tidelog_replica::{PartitionRequest, Question, Task};

use crate::Node;
use crate::lookup::{Lookup, look_up};
use crate::message::ControllerRequest;
use crate::suspicion::registered_at;

/// After this long the metadata group may be down, and old routes are better than none.
const CATCHING_UP_TIME: Duration = Duration::from_secs(1);

impl Node {
    pub(super) fn on_call(&mut self, call: Call, request: Request) {
        let reply = match request {
            Request::Identify => Ok(Response::Identify(Identity {
                member: self.member(),
                zone: self.config.zone.clone(),
                bootstrap: self.base.links.bootstrap.clone(),
            })),
            Request::Bootstrap(bootstrap) => self.bootstrap(bootstrap),
            _ if self.base.links.bootstrap.is_none() => Err(Refusal::NoCluster),
            Request::Members => return self.on_members_call(call),
            Request::End(partition) => return self.ask(call, partition, Question::End),
            Request::LastKeySeq { ref stream, ref key } => {
                let map = self.map.map();
                return match map.stream_named(stream).and_then(|it| map.open_at(it.id, it.hash.hash(key))) {
                    Some(partition) => self.ask(call, partition.id, Question::LastKeySeq(key.clone())),
                    None => self.ask_controller(0, ControllerRequest::Call(call, request)),
                };
            }
            Request::Group(request) => return self.ask_coordinator(0, call, request),
            // A write to a partition that has since expired could only be answered "unknown".
            Request::Resolve(_) if self.is_map_catching_up() => {
                return self.ask_controller(0, ControllerRequest::Call(call, request));
            }
            Request::Admin(_) | Request::ResolveAfresh(_) => {
                return self.ask_controller(0, ControllerRequest::Call(call, request));
            }
            Request::Resolve(_) | Request::Partition(..) => {
                return self.answer_from_own_map(call, request);
            }
            Request::Lineage { .. } | Request::History { .. } => {
                return self.clients.listings.enqueue(call, request);
            }
        };
        self.answer(call.caller, NodeFrame::Reply(call.id, reply));
    }

    pub(super) fn answer_from_own_map(&mut self, call: Call, request: Request) {
        match look_up(self.map.map(), &request) {
            Lookup::Found(response) => self.answer(call.caller, NodeFrame::Reply(call.id, Ok(response))),
            Lookup::Missing(_) => self.ask_controller(0, ControllerRequest::Call(call, request)),
        }
    }

    /// Whether the map may be from long before this start, and is likely to be current in a moment.
    pub fn is_map_catching_up(&self) -> bool {
        self.base.now.instant - self.started_at < CATCHING_UP_TIME
            && registered_at(self.map.map(), &self.base.store).is_none()
    }

    fn ask(&mut self, call: Call, partition: PartitionId, question: Question) {
        self.route(PartitionRequest {
            caller: call.caller,
            hops: 0,
            task: Task::Ask(call.id, partition, question),
        });
    }

    pub(crate) fn member(&self) -> Member {
        Member { id: self.base.me, address: self.config.advertise.clone() }
    }
}
