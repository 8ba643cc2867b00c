//! What the endpoints do about each frame that a node sends.

use bytes::Bytes;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::wire::{
    AdminResponse, BadGreeting, ClientFrame, NO_ROOM, NodeFrame, Refusal, Request, Response, closed_by,
};
use tidelog_protocol::{Address, Instant, codec, marks};

use super::entry::MEMBERS_CALL;
use super::home::{IDENTITY_CALL, PROOF_CALL, Say, Theirs};
use super::links::Purpose;
use super::{Answer, Endpoints, Score};

impl Endpoints {
    /// Takes in a frame. It gives back what is the owner's business: acks, pushes and denials.
    pub fn receive(
        &mut self,
        now: Instant,
        conn: ConnId,
        body: &[u8],
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        let frame =
            codec::decode(body).unwrap_or_else(|_| NodeFrame::Goodbye("bytes that make no sense".into()));
        self.receive_decoded(now, conn, frame, net)
    }

    /// The same, for a frame that its owner has decoded.
    pub(crate) fn receive_decoded(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        if let NodeFrame::Reply(IDENTITY_CALL, answer) = frame {
            self.on_identity(now, conn, answer, net);
            return None;
        }
        let (link, is_first) = self.links.on_frame(now, conn, &frame)?;
        let is_entry = link.purpose == Purpose::Entry;
        if link.purpose == Purpose::Timing {
            return None;
        }
        if let NodeFrame::Slow = frame {
            self.directory.demote(now, &link.address, Score::Quarantined);
            self.has_changed |= link.purpose == Purpose::Reads;
        }
        self.has_changed |= is_first;
        if is_first && is_entry {
            self.entry.on_first_words(now, conn, &mut self.directory, &mut self.links, net);
        }
        match frame {
            NodeFrame::Goodbye(reason) if BadGreeting::is_said_by_an_older_node(&reason) => {
                self.has_met_an_older_node = true;
                self.fail(now, conn, "runs an older release than this program: upgrade the cluster", net)
            }
            NodeFrame::Goodbye(reason) => {
                self.fail(now, conn, &format!("said: {reason}"), net);
                if is_entry && reason == NO_ROOM {
                    self.entry.on_no_room(now, &self.directory, &mut self.random);
                }
            }
            NodeFrame::Reply(_, Err(refusal @ Refusal::NoCluster)) => {
                self.fail(now, conn, &format!("said: {refusal}"), net)
            }
            NodeFrame::Denied(ref reason) => {
                self.fail(now, conn, &format!("said: {reason}"), net);
                if is_entry {
                    self.calls.on_shut_out(reason);
                }
                return Some(frame);
            }
            NodeFrame::Forward(address, bytes) => self.forward(now, &address, bytes, net),
            frame if is_entry => return self.on_entry_frame(now, conn, frame, net),
            NodeFrame::Pong | NodeFrame::Busy(_) | NodeFrame::Slow => {}
            frame => return Some(frame),
        }
        None
    }

    fn on_identity(&mut self, now: Instant, conn: ConnId, answer: Answer, net: &mut dyn Network) {
        let (may_roam, due) = (self.may_roam(), now + 2 * (ACK_TIMEOUT + self.links.slack(now, conn)));
        let Some(link) = self.links.on_identity(now, conn) else { return };
        let say = match link.purpose {
            Purpose::Entry if may_roam => Say::Entry,
            Purpose::Entry => Say::Final,
            Purpose::Detour | Purpose::Reads => Say::None,
            Purpose::Timing => return self.close(conn, net),
        };
        let theirs = Theirs::of(answer);
        if let Some(successor) = theirs.as_ref().and_then(|it| it.closed_by).filter(|_| say != Say::Final) {
            marks::reached("client left a node that a restore had closed");
            self.home.closed_node = Some(link.address.clone());
            let why = format!("said: {}", closed_by(successor));
            self.home.rejection.get_or_insert_with(|| format!("{} {why}", link.address));
            return self.fail(now, conn, &why, net);
        }
        if let (Say::Entry, Some(theirs)) = (say, &theirs) {
            link.has_named_a_cluster = theirs.bootstrap.is_some();
            if let Err(why) = self.home.check_succession(theirs) {
                marks::reached("client left a restored cluster that had not replaced its own");
                self.home.is_stranded = self.home.is_drill_of(theirs)
                    && !self.home.is_too_soon_for(theirs.bootstrap.as_ref(), &link.address, &self.directory);
                self.home.rejection = Some(format!("{} {why}", link.address));
                return self.fail(now, conn, &why, net);
            }
            if self.home.is_too_soon_for(theirs.bootstrap.as_ref(), &link.address, &self.directory) {
                return self.fail(
                    now,
                    conn,
                    "is in a restored cluster, and this client's own may still be up",
                    net,
                );
            }
            if let Some(request) = self.home.begin_trial(conn, theirs, due) {
                return net.send(conn, &ClientFrame::Call(PROOF_CALL, request));
            }
        }
        let entry_zone = theirs.as_ref().filter(|_| say != Say::None).map(|theirs| theirs.zone.clone());
        // Only a secured node that is busy refuses, and that has accepted this client's credentials.
        match theirs.map(|theirs| self.home.admit(theirs, say)) {
            None => self.home.on_refusal(),
            Some(Ok(())) => {}
            Some(Err(why)) => {
                marks::reached("client left a node of another cluster");
                return self.fail(now, conn, &why, net);
            }
        }
        link.is_identified = true;
        self.has_changed |= link.has_spoken;
        if let Some(zone) = entry_zone {
            self.on_entry_zone(zone, net);
        }
    }

    /// Whether the node on `conn` cannot be of another cluster than the client's. Until then, its pushes must be held.
    pub fn is_at_home(&self, conn: ConnId) -> bool {
        !self.home.is_known() || self.links.get(conn).is_some_and(|link| link.is_identified)
    }

    fn on_entry_frame(
        &mut self,
        now: Instant,
        conn: ConnId,
        frame: NodeFrame,
        net: &mut dyn Network,
    ) -> Option<NodeFrame> {
        if !matches!(frame, NodeFrame::Slow) {
            self.entry.on_answer();
        }
        match frame {
            NodeFrame::Reply(MEMBERS_CALL, Ok(Response::Members(members))) => {
                if self.entry.on_members(members, self.links.zone.as_ref(), &mut self.directory)
                    && !self.entry.stays_to_scout(
                        now,
                        &mut self.directory,
                        &mut self.links,
                        &mut self.random,
                        net,
                    )
                {
                    self.close(conn, net);
                }
            }
            NodeFrame::Reply(PROOF_CALL, answer) => match self.home.end_trial(conn, answer) {
                Ok(()) => {
                    self.links.get_mut(conn).into_iter().for_each(|link| link.is_identified = true);
                    self.has_changed = true;
                }
                Err(why) => self.fail(now, conn, &why, net),
            },
            NodeFrame::Reply(id, Err(Refusal::Unavailable(reason))) => {
                self.trouble = Some(reason);
                self.calls.retry_soon(now, id, &mut self.random);
            }
            NodeFrame::Reply(id, Ok(Response::Resolve(..))) if self.home.is_unsure() => {
                net.send(conn, &ClientFrame::Call(IDENTITY_CALL, Request::Identify));
                self.calls.retry_soon(now, id, &mut self.random);
            }
            NodeFrame::Reply(id, Ok(Response::Resolve(..)))
                if self.entry.doubts_routes(now, &self.directory, net) =>
            {
                self.calls.retry_soon(now, id, &mut self.random);
            }
            NodeFrame::Reply(id, answer) => {
                if matches!(&answer, Ok(Response::Admin(AdminResponse::Status(it))) if it.leader.is_none()) {
                    self.entry.on_stale_status(&self.directory, net);
                }
                if let Ok(Response::Resolve(stream, _)) = &answer {
                    self.home.note(stream);
                }
                self.calls.on_answer(now, id, answer)
            }
            NodeFrame::Invitation(contact) => self.on_invitation(now, contact),
            NodeFrame::NoSuchZone(zones) => self.on_no_such_zone(&zones),
            NodeFrame::Pending(id) => self.calls.on_pending(now, id),
            NodeFrame::Busy(_) => self.entry.patience.excused_at = now,
            NodeFrame::Referral(address) if self.may_roam() => self.directory.recommend(address),
            NodeFrame::Slow if self.entry.on_slow(now, &mut self.directory) => self.close(conn, net),
            NodeFrame::Pong | NodeFrame::Referral(_) | NodeFrame::Slow => {}
            frame => return Some(frame),
        }
        None
    }

    /// A node is cut off from another that it needs, and this client may reach both.
    fn forward(&mut self, now: Instant, to: &Address, bytes: Bytes, net: &mut dyn Network) {
        if self.may_roam() {
            let conn = self.acquire(now, to, net);
            net.send(conn, &ClientFrame::Forwarded(bytes));
            self.release(now, conn);
        }
    }
}
