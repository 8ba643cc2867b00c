//! Clients' questions. Nearly all are answered from this node's own map.

use std::time::Duration;

use tidelog_control::{Map, Standing};
use tidelog_protocol::wire::{Call, Identity, NodeFrame, Refusal, Request, Response};
use tidelog_protocol::{Member, PartitionId, marks};
use tidelog_replica::{Errand, Question, Task};

use crate::Node;
use crate::listings::{LONGEST_PAGE, page_length};
use crate::message::Petition;
use crate::suspicion::registered_at;

/// After this long the metadata group may be down, and old routes are better than none.
const CATCHING_UP_TIME: Duration = Duration::from_secs(1);

/// What one copy of the map makes of a question.
pub(crate) enum Lookup {
    Found(Response),
    /// It lacks what was asked about, which proves nothing unless it is the latest map.
    Missing(Refusal),
}

impl Node {
    pub(crate) fn on_call(&mut self, call: Call, request: Request) {
        let reply = match request {
            Request::Identify => Ok(Response::Identify(Identity {
                member: self.member(),
                zone: self.config.zone.clone(),
                founding: self.base.links.founding.clone(),
            })),
            Request::Found(founding) => self.found(founding),
            _ if self.base.links.founding.is_none() => Err(Refusal::NoCluster),
            Request::Members => return self.on_members_call(call),
            Request::End(partition) => return self.ask(call, partition, Question::End),
            Request::LastKeySeq { ref stream, ref key } => {
                let map = self.map.map();
                return match map.stream_named(stream).and_then(|it| map.open_at(it.id, it.hash.hash(key))) {
                    Some(partition) => self.ask(call, partition.id, Question::LastKeySeq(key.clone())),
                    None => self.petition(0, Petition::Call(call, request)),
                };
            }
            Request::Group(request) => return self.ask_coordinator(0, call, request),
            // A write to a partition that has since expired could only be answered "unknown".
            Request::Resolve(_) if self.is_map_catching_up() => {
                return self.petition(0, Petition::Call(call, request));
            }
            Request::Admin(_) | Request::ResolveAfresh(_) => {
                return self.petition(0, Petition::Call(call, request));
            }
            Request::Locate(_) | Request::Resolve(_) | Request::Partition(..) => {
                return self.answer_from_own_map(call, request);
            }
            Request::Lineage { .. } | Request::History { .. } => return self.listings.enqueue(call, request),
        };
        self.answer(call.caller, NodeFrame::Reply(call.id, reply));
    }

    pub(crate) fn answer_from_own_map(&mut self, call: Call, request: Request) {
        match look_up(self.map.map(), &request) {
            Lookup::Found(response) => self.answer(call.caller, NodeFrame::Reply(call.id, Ok(response))),
            Lookup::Missing(_) => self.petition(0, Petition::Call(call, request)),
        }
    }

    /// Whether the map may be from long before this start, and is likely to be current in a moment.
    fn is_map_catching_up(&self) -> bool {
        self.base.now.instant - self.started_at < CATCHING_UP_TIME
            && registered_at(self.map.map(), &self.base.store).is_none()
            && marks::rule("a node that has just started gives out no routes")
    }

    fn ask(&mut self, call: Call, partition: PartitionId, question: Question) {
        self.route(Errand { caller: call.caller, hops: 0, task: Task::Ask(call.id, partition, question) });
    }

    pub(crate) fn member(&self) -> Member {
        Member { id: self.base.me, address: self.config.advertise.clone() }
    }
}

pub(crate) fn look_up(map: &Map, request: &Request) -> Lookup {
    let or_missing = |found: Option<Response>, refusal| found.map_or(Lookup::Missing(refusal), Lookup::Found);
    match request {
        Request::Locate(node) => or_missing(
            map.member(*node).cloned().map(Response::Locate),
            Refusal::NotFound(format!("there is no node {node}")),
        ),
        Request::Resolve(name) | Request::ResolveAfresh(name) => {
            let stream = map.stream_named(name);
            let resolved =
                stream.and_then(|stream| Some(Response::Resolve(stream.clone(), map.routes(stream.id, 0)?)));
            or_missing(resolved, Refusal::UnknownStream(name.clone()))
        }
        Request::LastKeySeq { stream, .. } => Lookup::Missing(match map.stream_named(stream) {
            Some(_) => Refusal::Unavailable(format!("this node has yet to hear of stream `{stream}`")),
            None => Refusal::UnknownStream(stream.clone()),
        }),
        Request::Lineage { from, after } => {
            let page = map.lineage(from, *after, page_length(from.range)).map(Response::Lineage);
            or_missing(page, Refusal::UnknownStream(format!("#{}", from.stream)))
        }
        Request::Partition(stream, id) => look_up_partition(map, stream, *id),
        Request::History { stream, after } => {
            let page = map.stream_named(stream).and_then(|it| map.history(it.id, *after, LONGEST_PAGE));
            or_missing(page.map(Response::History), Refusal::UnknownStream(stream.clone()))
        }
        _ => Lookup::Missing(Refusal::Invalid("the map has no answer to that".into())),
    }
}

fn look_up_partition(map: &Map, name: &str, id: PartitionId) -> Lookup {
    let Some(stream) = map.stream_named(name) else {
        return Lookup::Missing(Refusal::UnknownStream(name.into()));
    };
    match map.standing(id) {
        Standing::Open(partition) | Standing::Sealed(partition) if partition.stream == stream.id => {
            Lookup::Found(Response::Partition(map.locate(partition)))
        }
        // Its parent may have named it to a reader already.
        Standing::Reserved(..) => Lookup::Missing(Refusal::Unavailable(format!("partition {id} is opening"))),
        _ => Lookup::Missing(Refusal::NotFound(format!("stream `{name}` has no partition {id}"))),
    }
}
