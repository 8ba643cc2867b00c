//! Showing that a name does not mean a later stream than the one that a node has given for it.
//!
//! A node that is cut off may not have heard that the stream was deleted and made again. The metadata group can tell.
//! So can any open partition whose leader has a majority, since a name is not used again while one has. Either will do,
//! so a read can begin while the metadata group is down.

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{CallId, End, Refusal, Request, Response, Routes};
use tidelog_protocol::{HashRange, Instant, Now, PartitionId, Stream, marks};

use super::Opening;
use crate::Error;
use crate::machine::Endpoints;

const MAX_PARTITIONS_ASKED: usize = 64;

/// It asks one partition. If that is slow, it asks the others and the metadata group too.
#[derive(Debug)]
pub(super) struct Proof {
    name: String,
    calls: Vec<CallId>,
    others: Vec<PartitionId>,
    ask_all_at: Instant,
}

#[derive(Debug)]
pub(super) enum Verdict {
    /// One of its partitions is open.
    Alive,
    /// The metadata group's word on what the name means.
    Named(Box<Stream>, Routes),
}

impl Proof {
    pub fn begin(
        now: Instant,
        (name, range): (&str, HashRange),
        routes: &Routes,
        endpoints: &mut Endpoints,
    ) -> Self {
        let step = routes.partitions.len().div_ceil(MAX_PARTITIONS_ASKED).max(1);
        let first =
            routes.partitions.iter().find(|(own, _)| own.intersection(range).is_some()).map(|it| it.1);
        let others =
            routes.partitions.iter().step_by(step).map(|it| it.1).filter(|id| Some(*id) != first).collect();
        let calls = Vec::from_iter(first.map(|id| endpoints.call(Request::End(id))));
        Self { name: name.into(), calls, others, ask_all_at: now + RETRY }
    }

    pub fn due(&self) -> Instant {
        self.ask_all_at
    }

    /// Once it has given a verdict or an error, it asks nothing more.
    pub fn advance(&mut self, now: Instant, endpoints: &mut Endpoints) -> Result<Option<Verdict>, Error> {
        let verdict = self.take_answers(endpoints);
        if !matches!(verdict, Ok(None)) {
            self.cancel(endpoints);
        } else if self.ask_all_at <= now {
            marks::reached("reader asked the metadata group whether a name is current");
            self.ask_all_at = Instant::NEVER;
            self.calls.push(endpoints.call(Request::ResolveAfresh(self.name.clone())));
            self.calls.extend(self.others.drain(..).map(|id| endpoints.call(Request::End(id))));
        }
        verdict
    }

    pub fn cancel(&mut self, endpoints: &mut Endpoints) {
        self.calls.drain(..).for_each(|call| endpoints.cancel(call));
    }

    fn take_answers(&mut self, endpoints: &mut Endpoints) -> Result<Option<Verdict>, Error> {
        let mut at = 0;
        while let Some(call) = self.calls.get(at) {
            let Some(answer) = endpoints.take_answer(*call) else {
                at += 1;
                continue;
            };
            self.calls.swap_remove(at);
            match answer {
                Ok(Response::End(End::Open(_, _))) => return Ok(Some(Verdict::Alive)),
                Ok(Response::Resolve(stream, routes)) => {
                    return Ok(Some(Verdict::Named(stream.into(), routes)));
                }
                // One child will do, or the questions would double with each reshard that the node has missed.
                Ok(Response::End(End::Sealed(succession))) => {
                    let child = succession.children.first().map(|child| child.partition.id);
                    self.calls.extend(child.map(|id| endpoints.call(Request::End(id))));
                }
                Err(Refusal::NotFound(_)) => {}
                Err(refusal) => return Err(refusal.into()),
                Ok(_) => return Err(Error::Protocol),
            }
        }
        Ok(None)
    }
}

/// Finds the stream that a name means, as a new reader does, and reads nothing.
#[derive(Debug)]
pub(crate) struct Resolver {
    endpoints: Endpoints,
    opening: Opening,
    pub found: Option<Result<Stream, Error>>,
}

impl Resolver {
    pub fn new(endpoints: Endpoints, name: &str) -> Self {
        Self { endpoints, opening: Opening::new(name, HashRange::ALL, None, false), found: None }
    }

    pub fn trouble(&self) -> &str {
        self.endpoints.trouble()
    }
}

impl Endpoint for Resolver {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.endpoints.on_bytes(now, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.endpoints.on_frame(now, conn, body, net);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        self.endpoints.on_closed(now, conn, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        if self.found.is_none() {
            let opened = self.opening.advance(now.instant, &mut self.endpoints).transpose();
            self.found = opened.map(|opened| opened.map(|bounds| bounds.stream));
        }
        if self.found.is_some() {
            Instant::NEVER
        } else {
            self.opening.due().min(self.endpoints.turn(now, net))
        }
    }
}
