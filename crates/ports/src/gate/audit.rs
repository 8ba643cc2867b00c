//! Recording changes in the audit trail, and native clients' refusals. The other ports report their own refusals.
//!
//! A change waits here until the trail has saved that it is asked for, and its answer until the trail has saved that. So whatever
//! is done is in the trail, whichever node is then lost. It goes on under an id of the gate's own, so that no reply to
//! another call can pass for its outcome.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidelog_node::Node;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{CallId, ClientFrame, NodeFrame, Origin, Port, Refusal, Request};
use tidelog_protocol::{CredentialId, Digest, FastMap, Instant, Now, Right, codec};
use tidelog_trail::{Action, Event, Number, Outcome, Place, Reporter, Trail, Weight, outcome_of};

/// How soon it looks again whether an entry is saved.
const LOOK_AGAIN: Duration = Duration::from_millis(2);
/// A change that has no answer after this long is forgotten, and its outcome is not known.
const LONGEST_WAIT: Duration = Duration::from_mins(4);
/// Beyond this many of either weight, or twice these bytes, the oldest are forgotten sooner.
const MAX_UNANSWERED: usize = 16_384;
const MAX_BYTES: usize = 16 << 20;
/// A credential that does not administer the cluster may make a change this often at each node, and so many at once.
const CHANGE_EVERY: Duration = Duration::from_millis(100);
const CHANGES_AT_ONCE: u32 = 2000;

/// Who is on a connection.
#[derive(Clone, Copy, Debug)]
pub enum Visitor {
    /// A native client.
    At(IpAddr),
    /// Some node's gateway, and for whom it has said that it makes its next call.
    Deputy(Option<Origin>),
}

/// A client's call.
type Key = (ConnId, CallId);

struct Attempt {
    key: Key,
    /// What was passed on. A retry comes to the same bytes.
    frame: Arc<[u8]>,
    event: Event,
    /// A routine change has none.
    change: Option<String>,
    at: Instant,
    is_with_node: bool,
    is_stand_in: bool,
}

/// What waits for an entry to be saved.
enum Held {
    Call(CallId, CredentialId, Arc<[u8]>),
    Reply(CallId, Box<NodeFrame>),
}

pub(super) struct Audit {
    pub trail: Trail,
    pub visitors: FastMap<ConnId, Visitor>,
    /// The grave and the routine, by the ids that they go on under.
    attempts: [BTreeMap<CallId, Attempt>; 2],
    ids: FastMap<Key, CallId>,
    last_number: u64,
    held: VecDeque<(Number, ConnId, Held)>,
    /// Of the frames of each weight of attempts.
    bytes: [usize; 2],
    /// For each credential, a token bucket that is kept as the time at which it will be full again.
    paces: FastMap<CredentialId, Instant>,
}

impl Audit {
    pub fn new(trail: Trail) -> Self {
        let (visitors, attempts, ids, last_number, held, bytes, paces) = Default::default();
        Self { trail, visitors, attempts, ids, last_number, held, bytes, paces }
    }

    /// For a native client.
    pub fn reporter(&self, conn: ConnId) -> Option<Reporter> {
        let Visitor::At(address) = *self.visitors.get(&conn)? else { return None };
        Some(Reporter { trail: self.trail.clone(), origin: Origin { port: Port::Native, address } })
    }

    pub fn on_origin(&mut self, conn: ConnId, origin: Origin) {
        if let Some(Visitor::Deputy(next)) = self.visitors.get_mut(&conn) {
            *next = Some(origin);
        }
    }

    /// Where the caller of the call that has just come is.
    pub fn take_origin(&mut self, conn: ConnId) -> Option<Origin> {
        match self.visitors.get_mut(&conn)? {
            Visitor::At(address) => Some(Origin { port: Port::Native, address: *address }),
            Visitor::Deputy(next) => next.take(),
        }
    }

    /// Takes a change that its credential may make.
    pub fn on_change(
        &mut self,
        now: Now,
        Change { conn, call, credential, origin, action }: Change,
        request: Request,
        (node, net): (&mut Node, &mut dyn Network),
    ) {
        let earlier = self.ids.get(&(conn, call)).copied();
        let id = earlier.unwrap_or(CallId::of_gate(self.last_number + 1));
        let frame = Arc::from(codec::encode(&ClientFrame::Call(id, request)));
        if let Some(attempt) = self.attempts.iter().find_map(|it| it.get(&id)) {
            if attempt.frame != frame {
                let in_use = Refusal::Unavailable("another change with that call's id is under way".into());
                net.send(conn, &NodeFrame::Reply(call, Err(in_use)));
            } else if attempt.is_with_node {
                node.on_frame_from(now, (Some(credential), conn), &frame, net);
            }
            return;
        }
        self.last_number += 1;
        let event = Event {
            credential: Some(credential),
            origin,
            action: action.words,
            outcome: Outcome::Asked,
            reason: None,
        };
        let change = match action.weight {
            Weight::Routine => {
                node.on_frame_from(now, (Some(credential), conn), &frame, net);
                None
            }
            Weight::Grave(_) if !self.has_room_for(now.instant, credential, node) => {
                let busy = Refusal::Unavailable("this credential is making changes too often".into());
                return net.send(conn, &NodeFrame::Reply(call, Err(busy)));
            }
            Weight::Grave(nonce) => {
                let change = format!(
                    "{:016x}",
                    nonce.map_or(
                        Digest(now.wall.0).then(&frame).then(node.address().as_str().as_bytes()).0,
                        |it| it.0
                    )
                );
                let entry =
                    at_node(now, node, |place| self.trail.record(place, event.clone(), change.clone()));
                self.held.push_back((entry, conn, Held::Call(id, credential, frame.clone())));
                Some(change)
            }
        };
        let is_routine = change.is_none();
        self.ids.insert((conn, call), id);
        self.bytes[usize::from(is_routine)] += frame.len();
        self.attempts[usize::from(is_routine)].insert(
            id,
            Attempt {
                key: (conn, call),
                frame,
                event,
                change,
                at: now.instant,
                is_with_node: is_routine,
                is_stand_in: action.is_stand_in,
            },
        );
    }

    fn has_room_for(&mut self, now: Instant, id: CredentialId, node: &Node) -> bool {
        if node.map().credential(id).is_some_and(|it| it.allows(Right::Admin, None)) {
            return self.bytes[0] < MAX_BYTES;
        }
        let full_at = self.paces.entry(id).or_default();
        let has_room = self.bytes[0] < MAX_BYTES / 2 && *full_at < now + CHANGES_AT_ONCE * CHANGE_EVERY;
        if has_room {
            *full_at = (*full_at).max(now) + CHANGE_EVERY;
        }
        has_room
    }

    /// Passes on what has waited long enough. Call it before the node's turn.
    pub fn release(&mut self, now: Now, node: &mut Node, net: &mut dyn Network) {
        // There is nowhere to save anything until there is a cluster.
        let is_over =
            |entry, node: &Node| node.map().bootstrap().is_none() || self.trail.is_over(now.instant, entry);
        let over = Vec::from_iter(std::iter::from_fn(|| {
            self.held.pop_front_if(|(entry, ..)| is_over(*entry, node))
        }));
        for (_, conn, held) in over {
            match held {
                Held::Call(id, credential, frame) => {
                    if self.visitors.contains_key(&conn) && net.outbox(conn).is_some() {
                        self.attempts[0].entry(id).and_modify(|it| it.is_with_node = true);
                        node.on_frame_from(now, (Some(credential), conn), &frame, net);
                    } else if let Some(attempt) = self.forget(id) {
                        self.record(
                            now,
                            node,
                            &attempt,
                            (Outcome::Failed, Some("its connection closed first".into())),
                        );
                    }
                }
                Held::Reply(id, frame) => {
                    self.forget(id);
                    net.send(conn, &frame);
                }
            }
        }
    }

    /// Takes what the node has to say. Call it after the node's turn. It says when it needs the next.
    pub fn turn(
        &mut self,
        now: Now,
        credential_on: impl Fn(ConnId) -> Option<CredentialId>,
        node: &mut Node,
        net: &mut dyn Network,
    ) -> Instant {
        for (conn, frame) in node.take_overheard() {
            match frame {
                NodeFrame::Reply(id, reply) if id.is_gates() => self.on_reply(now, id, reply, node, net),
                NodeFrame::Pending(id) => {
                    let attempt = self.attempts.iter().find_map(|it| it.get(&id));
                    attempt.into_iter().for_each(|it| net.send(conn, &NodeFrame::Pending(it.key.1)));
                }
                denial => {
                    if let (NodeFrame::Reply(_, reply), Some(reporter), Some(id)) =
                        (&denial, self.reporter(conn), credential_on(conn))
                    {
                        let why = outcome_of(reply).and_then(|(_, why)| why).unwrap_or_default();
                        reporter.refusal(id, "use a group or a transactional id".into(), &why);
                    }
                    net.send(conn, &denial);
                }
            }
        }
        for weight in 0..self.attempts.len() {
            while let Some((&id, oldest)) = self.attempts[weight].first_key_value()
                && (now.instant - oldest.at > LONGEST_WAIT
                    || self.attempts[weight].len() > MAX_UNANSWERED
                    || self.bytes[weight] > 2 * MAX_BYTES)
            {
                if let Some(routine) = self.forget(id).filter(|it| it.change.is_none()) {
                    self.record(now, node, &routine, (Outcome::Unknown, None));
                }
            }
        }
        at_node(now, node, |place| self.trail.turn(place));
        if self.held.is_empty() { Instant::NEVER } else { now.instant + LOOK_AGAIN }
    }

    fn on_reply(&mut self, now: Now, id: CallId, reply: Reply, node: &Node, net: &mut dyn Network) {
        let Some(attempt) = self.attempts.iter().find_map(|it| it.get(&id)).filter(|it| it.is_with_node)
        else {
            return;
        };
        let ((conn, call), outcome) = (attempt.key, outcome_of(&reply));
        let (is_final, frame) = (outcome.is_some(), NodeFrame::Reply(call, reply));
        match outcome.and_then(|outcome| self.record(now, node, attempt, outcome)) {
            Some(entry) => {
                self.attempts[0].entry(id).and_modify(|it| it.is_with_node = false);
                self.held.push_back((entry, conn, Held::Reply(id, frame.into())));
            }
            None => {
                is_final.then(|| self.forget(id));
                net.send(conn, &frame);
            }
        }
    }

    /// Gives the entry to wait for, unless the change is routine.
    fn record(
        &self,
        now: Now,
        node: &Node,
        attempt: &Attempt,
        (outcome, reason): (Outcome, Option<String>),
    ) -> Option<Number> {
        let event =
            Event { outcome, reason: reason.filter(|_| !attempt.is_stand_in), ..attempt.event.clone() };
        let Some(change) = attempt.change.clone() else {
            self.trail.report(event);
            return None;
        };
        Some(at_node(now, node, |place| self.trail.record(place, event, change)))
    }

    fn forget(&mut self, id: CallId) -> Option<Attempt> {
        let attempt = self.attempts.iter_mut().find_map(|it| it.remove(&id))?;
        self.ids.remove(&attempt.key);
        self.bytes[usize::from(attempt.change.is_none())] -= attempt.frame.len();
        Some(attempt)
    }
}

type Reply = Result<tidelog_protocol::wire::Response, Refusal>;

/// A call that changes something, and whose it is.
pub(super) struct Change {
    pub conn: ConnId,
    pub call: CallId,
    pub credential: CredentialId,
    pub origin: Option<Origin>,
    pub action: Action,
}

fn at_node<T>(now: Now, node: &Node, work: impl FnOnce(Place<'_>) -> T) -> T {
    let name_of = |id| Some(node.map().credential(id)?.name.clone());
    work(Place { now, node: node.address().as_str(), name_of: &name_of })
}
