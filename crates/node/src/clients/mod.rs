//! Clients' connections: what comes in on them, and what goes back.

mod bulletin;
mod calls;
mod gathering;
mod listings;

use std::collections::VecDeque;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{
    Ack, AckStatus, Call, Caller, ClientFrame, GREETING_TIME, Greeting, NodeFrame, Role,
};
use tidelog_protocol::{FastSet, Instant, Now, codec};
use tidelog_replica::{PartitionRequest, Task};

use self::bulletin::Bulletin;
use self::gathering::Gatherings;
use self::listings::Listings;
use crate::Node;
use crate::message::PeerMessage;

/// A client that lets this much pile up is not reading, and is cut off.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Clients {
    pub greeted: FastSet<ConnId>,
    /// Recent connections, and by when each must have introduced itself.
    newcomers: VecDeque<(Instant, ConnId)>,
    bulletin: Bulletin,
    listings: Listings,
    answers: Vec<(ConnId, NodeFrame)>,
    gatherings: Gatherings,
    /// It is time to tell them, or tell them again, if this node is slow.
    pub should_be_warned: bool,
}

impl Clients {
    /// Has `frame` sent in the next flush, or with the acks that its client wants together.
    pub fn queue(&mut self, conn: ConnId, frame: NodeFrame) {
        self.gatherings.add(conn, frame, &mut self.answers);
    }
}

impl Node {
    /// A connection has been accepted.
    pub fn on_accepted(&mut self, now: Now, conn: ConnId) {
        self.clients.newcomers.push_back((now.instant + GREETING_TIME, conn));
    }

    pub(crate) fn on_greeting(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match Greeting::accept(body) {
            Ok(Role::Client) => _ = self.clients.greeted.insert(conn),
            Ok(Role::Node) => self.base.links.on_greeted(conn),
            Err(why) => self.dismiss(conn, &why.to_string(), net),
        }
    }

    pub(crate) fn on_client_frame(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        let (now, caller) = (
            self.base.now.instant,
            Caller { node: self.base.me, boot: self.base.store.boot(), conn, relay: None },
        );
        match codec::decode(body) {
            Ok(ClientFrame::Produce(batches)) => {
                self.counters.batches += batches.len() as u64;
                batches.into_iter().for_each(|batch| {
                    self.take_in(PartitionRequest { caller, hops: 0, task: Task::Write(batch) })
                });
            }
            Ok(ClientFrame::Call(..)) if net.backlog(conn) > MAX_BACKLOG_BYTES => {
                self.dismiss(conn, "read your answers", net)
            }
            Ok(ClientFrame::Call(id, request)) => self.on_call(Call { caller, id }, request),
            Ok(ClientFrame::Subscribe(subscription)) => self.feeds.subscribe(now, conn, &subscription, net),
            Ok(ClientFrame::Credit(id, bytes)) => self.feeds.credit(now, conn, id, bytes),
            Ok(ClientFrame::Unsubscribe(id)) => self.feeds.unsubscribe(conn, id),
            Ok(ClientFrame::Ping) => self.answer(caller, NodeFrame::Pong),
            Ok(ClientFrame::Gather(count)) => self.clients.gatherings.begin(now, conn, count),
            Err(_) => self.dismiss(conn, "that frame is not a request that this node knows", net),
        }
    }

    /// Sends `frame` to a client, through the node that it is connected to.
    pub(crate) fn answer(&mut self, caller: Caller, mut frame: NodeFrame) {
        let mut may_wait = false;
        if let NodeFrame::Ack(Ack { status: AckStatus::Committed { is_overloaded, .. }, .. }) = &mut frame {
            *is_overloaded |= self.is_overloaded();
            may_wait = self.base.links.has_rounds();
        }
        if caller.node != self.base.me {
            let relay = caller.relay.filter(|it| *it != self.base.me && self.base.links.is_reachable(*it));
            self.base.post_or_detour(relay.unwrap_or(caller.node), PeerMessage::Answer(caller, frame));
        } else if caller.boot == self.base.store.boot() {
            if may_wait {
                self.cadence.rounds.acks.push((caller.conn, frame))
            } else {
                self.clients.queue(caller.conn, frame)
            }
        }
    }

    /// Every write of a client passes through its entry node, so a slow entry node is slow whoever leads.
    pub(crate) fn warn_clients_if_slow(&mut self) {
        let links = &self.base.links;
        if std::mem::take(&mut self.clients.should_be_warned)
            && links.is_slow(self.base.me)
            && links.connected().any(|peer| !links.is_slow(peer))
        {
            self.clients.answers.extend(self.clients.greeted.iter().map(|conn| (*conn, NodeFrame::Slow)));
        }
    }

    /// Sends the answers that are due, and says when more will be.
    pub(crate) fn flush_answers(&mut self, net: &mut dyn Network) -> Instant {
        let mut answers = std::mem::take(&mut self.clients.answers);
        let due = self.clients.gatherings.expire(self.base.now.instant, &mut answers);
        for (conn, frame) in answers.drain(..) {
            if net.backlog(conn) > MAX_BACKLOG_BYTES {
                self.dismiss(conn, "read your answers", net);
            } else {
                net.send(conn, &frame);
                if matches!(&frame, NodeFrame::Ack(ack) if ack.status.is_redirect()) {
                    net.hurry(conn);
                }
            }
        }
        self.clients.answers = answers;
        due
    }

    pub(crate) fn drop_mute_newcomers(&mut self, net: &mut dyn Network) {
        let now = self.base.now.instant;
        while let Some((_, conn)) = self.clients.newcomers.pop_front_if(|(deadline, _)| *deadline <= now) {
            if !self.clients.greeted.contains(&conn) && self.base.links.peer_on(conn).is_none() {
                self.base.links.close(conn, net);
            }
        }
    }

    fn dismiss(&mut self, conn: ConnId, why: &str, net: &mut dyn Network) {
        tracing::debug!(conn = conn.0, why, "closing a client's connection");
        net.send(conn, &NodeFrame::Goodbye(why.into()));
        net.close(conn);
        self.forget_client(conn);
    }

    pub(crate) fn forget_client(&mut self, conn: ConnId) {
        self.clients.greeted.remove(&conn);
        self.clients.bulletin.askers.remove(&conn);
        self.feeds.on_closed(conn);
    }
}
