//! Frames from this node's own clients.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{Call, ClientFrame, Greeting, NodeFrame, Push, Request, Response, Role};

use crate::admission::Payer;
use crate::batching::MAX_BACKLOG_BYTES;
use crate::node::Node;
use crate::node::recovery;
use crate::{clients, signals};

impl Node {
    pub(in crate::node) fn on_greeting(&mut self, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        match Greeting::accept(body) {
            Ok(Role::Client) => self.clients.on_greeted(conn),
            Ok(Role::Node) => self.cx.peers.on_greeted(conn),
            Ok(Role::WaitingNode(_)) => self.answer_waiting_node(conn, net),
            Err(tidelog_protocol::wire::BadGreeting::OldBuild(role, protocol)) => {
                self.refuse_old_build(conn, role, protocol, net)
            }
            Err(why) => self.dismiss(conn, &why.to_string(), net),
        }
    }

    pub(in crate::node) fn on_client_frame(
        &mut self,
        payer @ (_, conn): Payer,
        body: &[u8],
        net: &mut dyn Network,
    ) {
        let (now, caller) = (self.cx.now.instant, clients::caller_on(conn, &self.cx));
        let is_migrating = self.is_migrating();
        let is_held = !self.may_serve();
        self.batcher.on_client_frame(conn);
        if !is_migrating && !is_held && ClientFrame::has_batches(body) {
            if self.map().refuses_records() {
                self.dismiss(conn, recovery::IS_A_DRILL, net);
            } else if ClientFrame::with_batches_in(body, |batches, shapes| {
                self.on_batches(conn, (batches, shapes), net)
            })
            .is_err()
            {
                self.dismiss(conn, "that frame holds a malformed batch", net);
            }
            return;
        }
        let feeds = self.partitions.feeds_mut();
        match ClientFrame::decode(body) {
            Ok(frame) if is_migrating && !recovery::is_for_an_operator(&frame) => {
                self.dismiss(conn, crate::node::migration::MIGRATING, net)
            }
            Ok(frame) if is_held && !recovery::is_for_an_operator(&frame) => {
                self.dismiss(conn, &self.why_not_serving(), net)
            }
            // Its variant is spelt at more length than any client would.
            Ok(ClientFrame::Produce(_) | ClientFrame::ProducePacked(_)) => {
                self.dismiss(conn, "that frame holds a malformed batch", net)
            }
            Ok(ClientFrame::Call(..)) if net.backlog(conn) > MAX_BACKLOG_BYTES => {
                self.dismiss(conn, "read your answers", net)
            }
            Ok(ClientFrame::Call(id, _)) if !self.admission.may_call(now, payer, body.len()) => {
                let refusal =
                    tidelog_protocol::wire::Refusal::Unavailable("this node is short of memory".into());
                self.cx.reply(Call { caller, id }, Err(refusal))
            }
            Ok(ClientFrame::Call(id, Request::Waits)) => {
                let waits = self.waits();
                self.cx.reply(Call { caller, id }, Ok(Response::Waits(waits)))
            }
            Ok(ClientFrame::Call(id, Request::Busiest(stream))) => {
                let strays =
                    self.partitions.verdicts.get(&stream).map_or(Vec::new(), |it| it.strays().to_vec());
                let busiest = self
                    .clients
                    .census
                    .ask(now, stream)
                    .map(|it| tidelog_protocol::wire::Busiest { strays, ..it });
                self.cx.reply(Call { caller, id }, Ok(Response::Busiest(busiest)))
            }
            Ok(ClientFrame::Call(id, Request::GiveUp(what))) => {
                let reply = self.give_up(what, net);
                self.cx.reply(Call { caller, id }, reply)
            }
            Ok(ClientFrame::Call(id, Request::Reopen)) => {
                let reply = self.reopen();
                self.cx.reply(Call { caller, id }, reply)
            }
            Ok(ClientFrame::Call(id, request)) => {
                self.clients.on_call((Call { caller, id }, payer.0), request, self.map.map(), &mut self.cx)
            }
            Ok(ClientFrame::Subscribe(subscription)) => {
                let stream = self.map.map().stream_of(subscription.partition);
                if stream.is_some_and(|stream| subscription.id.names_another(stream)) {
                    return net.send(conn, &NodeFrame::Push(subscription.id, Push::Elsewhere));
                }
                feeds.subscribe(
                    now,
                    (conn, self.clients.is_in_another_zone(conn)),
                    (&subscription, stream),
                    net,
                );
                if let Some(payer) = payer.0.map(|id| (id, self.meters_of(id))) {
                    self.partitions.feeds_mut().charge_to(conn, subscription.id, payer);
                }
            }
            Ok(ClientFrame::Credit(id, bytes)) => feeds.credit(now, conn, id, bytes),
            Ok(ClientFrame::Unsubscribe(id)) => feeds.unsubscribe(conn, id),
            Ok(ClientFrame::Forwarded(bytes)) => {
                signals::on_forwarded(caller, &bytes, &self.map, &mut self.cx)
            }
            Ok(ClientFrame::Zone(zone)) => self.clients.on_zone(conn, zone),
            Ok(ClientFrame::Origin(_)) => {}
            Ok(ClientFrame::Ping) => self.answer(caller, NodeFrame::Pong.into()),
            Ok(ClientFrame::Gather(count)) => self.batcher.gather_acks(conn, count),
            Err(undecoded) => match undecoded.answer() {
                Some(refusal) => net.send(conn, &refusal),
                None => self.dismiss(conn, "that frame is not a request that this node knows", net),
            },
        }
    }

    pub(in crate::node) fn dismiss(&mut self, conn: ConnId, why: &str, net: &mut dyn Network) {
        tracing::debug!(conn = conn.0, why, "closing a client's connection");
        net.send(conn, &NodeFrame::Goodbye(why.into()));
        net.close(conn);
        self.forget_client(conn);
    }

    pub(in crate::node) fn forget_client(&mut self, conn: ConnId) {
        self.clients.on_closed(conn);
        self.partitions.feeds_mut().on_closed(conn);
    }
}
