//! All of a client's connections, and its one opinion of each node.
//!
//! - [`links`] is the pool of connections. It measures them, and finds the silent ones.
//! - [`directory`] knows the nodes, and has a [`Score`] for each.
//! - [`home`] keeps the client out of other clusters.
//! - [`entry`] keeps one connection for calls and writes, for as long as [`patience`] lasts.
//! - [`calls`] are asked there until they are answered.
//! - [`detours`] carry the writes that the entry node cannot deliver.
//! - [`trickles`] says how long a page may take on a congested connection.
//! - [`zone`] knows where the client is, and takes it back there after a failure.
//!
//! Whatever a connection was for, its failure is dealt with in one place, and counts against its node for every purpose.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod calls;
mod detours;
mod directory;
mod entry;
mod home;
mod links;
mod patience;
#[cfg(test)]
mod tests;
mod trickles;
mod zone;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{ACK_TIMEOUT, RECENT};
use tidelog_protocol::wire::{
    AdminResponse, CallId, ClientFrame, NO_ROOM, NodeFrame, Refusal, Request, Response,
};
use tidelog_protocol::{Address, Instant, Now, PartitionId, Random, codec, marks};

pub use calls::Answer;
use calls::Calls;
use detours::Detours;
use directory::Directory;
pub use directory::Score;
use entry::{Discovery, Entry, MEMBERS_CALL};
pub(crate) use home::SharedHome;
use home::{Home, IDENTITY_CALL, PROOF_CALL, Say, Theirs};
use links::{Links, Purpose};
use trickles::Trickles;
pub(crate) use zone::OnWarning;
use zone::Whereabouts;

/// A client's way into the cluster.
///
/// A machine built on it hands it all that the network brings, and calls [`tend`](Self::tend) in every turn. By
/// itself it is an [`Endpoint`] that only makes calls.
#[derive(Debug)]
pub struct Endpoints {
    links: Links,
    directory: Directory,
    home: Home,
    entry: Entry,
    calls: Calls,
    detours: Detours,
    trickles: Trickles,
    whereabouts: Whereabouts,
    has_changed: bool,
    trouble: Option<String>,
    random: Random,
}

impl Endpoints {
    /// Finds the cluster through `seeds`. It connects only once there is something to wait for.
    ///
    /// # Panics
    /// If there are no seeds.
    pub fn new(seeds: impl Into<Arc<[Address]>>, mut random: Random) -> Self {
        let (links, home, calls, detours, trickles, whereabouts, has_changed, trouble) = Default::default();
        let (directory, entry) = (Directory::new(seeds.into()), Entry::new(&mut random));
        Self {
            links,
            directory,
            home,
            entry,
            calls,
            detours,
            trickles,
            whereabouts,
            has_changed,
            trouble,
            random,
        }
    }

    /// Calls and writes through this one node and no other.
    pub fn pinned(address: Address, random: Random) -> Self {
        let mut endpoints = Self::new([address], random);
        endpoints.entry.discovery = Discovery::Off;
        endpoints
    }

    /// For an owner that begins with several questions in a row, and would pay for a slow node with each.
    /// It passes over a node that is late with its first words. It does so only once, as all may be far or busy.
    #[must_use]
    pub fn hasty(mut self) -> Self {
        self.entry.is_hasty = true;
        self
    }

    /// The last thing that went wrong with an entry node, in words for a person.
    pub fn trouble(&self) -> &str {
        self.rejection().or(self.trouble.as_deref()).unwrap_or("the node has not answered yet")
    }

    /// Another node than the entry node if there is one, for a connection that should not fail with it.
    pub fn second_node(&mut self, now: Instant) -> Option<Address> {
        self.directory.second(now, &mut self.random).cloned()
    }

    /// Randomness, for the machine that is built on this.
    pub fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    /// Whether a connection has become usable, or one that was in use has been lost or called slow, since this was last asked.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// How much longer than on a quick network an answer on `conn` may take.
    pub fn slack(&self, now: Instant, conn: ConnId) -> Duration {
        self.links.slack(now, conn)
    }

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

    /// Gives up on a connection, and holds that against its node.
    pub fn fail(&mut self, now: Instant, conn: ConnId, why: &str, net: &mut dyn Network) {
        self.blame(now, conn, why);
        self.close(conn, net);
    }

    /// Connects, asks and pings as is due, and says when it next needs a turn. `is_writing` tells it that the owner
    /// has records to send, or acks to hear.
    pub fn tend(&mut self, now: Instant, is_writing: bool, net: &mut dyn Network) -> Instant {
        if let Some(conn) = self.trickles.left.take() {
            self.fail(now, conn, "sends pages too slowly", net);
        }
        if let Some(since) = self.calls.owed_since() {
            self.complain(now, since, net);
        }
        self.follow_invitation(now, net);
        let is_waiting = is_writing || !self.calls.is_empty();
        if is_waiting && self.entry.dial_due() <= now {
            self.home.recall();
            self.entry.dial(now, &mut self.directory, &mut self.links, &mut self.random, net);
        }
        self.links.await_writes(self.entry.conn.filter(|_| is_waiting), is_writing);
        let (links_due, overdue) = self.links.tend(now, net);
        if let Some(conn) = overdue {
            self.on_overdue(now, conn, net);
            return self.tend(now, is_writing, net);
        }
        let entry_due = match self.entry.conn {
            Some(conn) if self.home.trial_due(conn) <= now => {
                self.fail(now, conn, "is in a restored cluster, and does not say what streams it has", net);
                return self.tend(now, is_writing, net);
            }
            Some(conn) if self.may_roam() && !self.is_at_home(conn) => self.home.trial_due(conn),
            Some(conn) => {
                let is_let_in = self.links.get(conn).is_some_and(|link| link.is_identified);
                self.calls.ask(now, (conn, is_let_in), self.links.slack(now, conn), &mut self.random, net)
            }
            None if is_waiting => self.entry.dial_due(),
            None => Instant::NEVER,
        };
        links_due.min(entry_due)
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

    fn on_overdue(&mut self, now: Instant, conn: ConnId, net: &mut dyn Network) {
        let Some(link) = self.links.get_mut(conn) else { return };
        if link.close_at <= now {
            return self.close(conn, net);
        }
        match link.purpose {
            Purpose::Reads => marks::reached("reader left a silent holder"),
            Purpose::Entry | Purpose::Detour | Purpose::Timing => {
                marks::reached("client left a silent entry node")
            }
        }
        if link.purpose == Purpose::Entry && !link.has_spoken {
            link.set_aside();
            self.entry.is_hasty = false;
            self.blame(now, conn, "does not answer");
        } else if self.links.keep_for_timing(conn) {
            self.blame(now, conn, "does not answer");
            self.detours.on_closed(conn);
            self.has_changed = true;
        } else {
            self.fail(now, conn, "does not answer", net);
        }
    }

    fn blame(&mut self, now: Instant, conn: ConnId, why: &str) {
        let Some(link) = self.links.get(conn) else { return };
        tracing::debug!(node = %link.address, why, "leaving a node");
        self.directory.demote(now, &link.address, Score::Suspect);
        if self.entry.conn == Some(conn) {
            self.trouble = Some(format!("{} {why}", link.address));
            if !link.is_identified {
                self.home.on_missed(&link.address, link.has_named_a_cluster);
            }
            self.entry.on_failure(now, &mut self.random);
        }
    }

    fn close(&mut self, conn: ConnId, net: &mut dyn Network) {
        let Some(link) = self.links.close(conn, net) else { return };
        self.entry.conn.take_if(|entry| *entry == conn);
        self.detours.on_closed(conn);
        self.has_changed |= match link.purpose {
            Purpose::Entry | Purpose::Timing => false,
            Purpose::Detour => link.has_spoken,
            Purpose::Reads => link.users > 0,
        };
    }

    fn may_roam(&self) -> bool {
        self.entry.discovery != Discovery::Off
    }
}

/// Calls.
impl Endpoints {
    /// Asks `request`, again and again and of other nodes if need be, until it is answered or cancelled.
    pub fn call(&mut self, request: Request) -> CallId {
        self.calls.open(request)
    }

    /// The same, under an id that [is a nonce](CallId::unique).
    pub(crate) fn call_once(&mut self, request: Request) -> CallId {
        self.calls.open_as(CallId::unique(rand::Rng::random(&mut self.random)), request)
    }

    /// Stops asking. No answer to the call will be given.
    pub fn cancel(&mut self, id: CallId) {
        self.calls.cancel(id);
    }

    /// The oldest answer that has not been taken.
    pub fn next_answer(&mut self) -> Option<(CallId, Answer)> {
        self.calls.next_answer()
    }

    /// The answer to one call, if it has come.
    pub fn take_answer(&mut self, id: CallId) -> Option<Answer> {
        self.calls.take_answer(id)
    }

    /// Says that something sent through the entry node has got nowhere `since` then. Enough of that, and it moves.
    pub fn complain(&mut self, now: Instant, since: Instant, net: &mut dyn Network) {
        if let Some(conn) = self.entry_conn() {
            self.entry.on_stall(now, since, self.slack(now, conn), &self.directory, net);
        }
    }
}

/// Writes.
impl Endpoints {
    /// The connection to the entry node, once that has spoken. What was sent before then would be in doubt even if
    /// the node turned out to be dead.
    pub fn entry_conn(&self) -> Option<ConnId> {
        self.entry.conn.filter(|conn| self.has_spoken(*conn) && self.is_at_home(*conn))
    }

    /// Until when the entry node has said that it is busy.
    pub(crate) fn busy_until(&self) -> Instant {
        self.entry.conn.and_then(|conn| self.links.get(conn)).map_or(Instant(0), |link| link.busy_until)
    }

    /// Whether the entry node has said nothing after `since` but that it is busy. What was sent then is likely still unread.
    pub(crate) fn is_unread_since(&self, since: Instant) -> bool {
        let link = self.entry.conn.and_then(|conn| self.links.get(conn));
        link.is_some_and(|link| link.answered_at <= since && since < link.busy_until)
    }

    /// The connection for this partition's writes, if that is not the entry node's.
    pub fn detour(&self, partition: PartitionId) -> Option<ConnId> {
        self.detours.of(partition).filter(|conn| self.has_spoken(*conn) && self.is_at_home(*conn))
    }

    /// An ack on `conn` says that records were saved.
    pub fn on_saved(&mut self, now: Instant, conn: ConnId, is_overloaded: bool) {
        if self.entry.conn == Some(conn) {
            self.entry.patience.on_saved(now, is_overloaded);
        }
    }

    /// A leader has answered on `conn`, though it has saved nothing yet. After a move, that is all that a busy one can do for a while.
    pub fn on_leader_answered(&mut self, now: Instant, conn: ConnId) {
        if !self.directory.is_entry_node_cut_off() {
            self.on_saved(now, conn, false);
        }
    }

    /// The node at the end of `conn` cannot reach the partition, and names one that may. This says whether the
    /// partition has another detour now. Back at the entry node it should wait as usual, or it would go round for ever.
    pub fn on_referral(
        &mut self,
        now: Instant,
        conn: ConnId,
        partition: PartitionId,
        address: &Address,
        net: &mut dyn Network,
    ) -> bool {
        let has_moved_since = self.detours.of(partition).or(self.entry.conn) != Some(conn);
        if has_moved_since || !self.may_roam() {
            return false;
        }
        // The node may simply be dead, and then every partition of its own names it. But it may soon be back.
        if !self.directory.has_just_failed(now, address) {
            self.detours.extend(now, partition, address, &mut self.links, net);
        }
        self.detours.move_on(now, partition, &self.links);
        self.detour(partition).is_some()
    }

    /// The partition's leader has answered on `conn`, whatever was advised meanwhile.
    pub fn on_leader_found(&mut self, now: Instant, conn: ConnId, partition: PartitionId) {
        self.detours.put(now, partition, Some(conn).filter(|_| self.entry.conn != Some(conn)));
    }

    /// Writes to this partition have got nowhere `since` then.
    pub fn on_stall(&mut self, now: Instant, partition: PartitionId, since: Instant, net: &mut dyn Network) {
        self.detours.on_stall(now, partition, since, &self.links);
        self.complain(now, since, net);
    }
}

/// Reads.
impl Endpoints {
    /// As [`tend`](Self::tend), for an owner that has had its turn. It gets another at once if it has lost a connection.
    pub fn tend_reads(&mut self, now: Instant, net: &mut dyn Network) -> Instant {
        self.has_changed = false;
        let due = self.tend(now, false, net);
        if self.has_changed { now } else { due }
    }

    /// What the client thinks of the node at `address`.
    pub fn score(&self, now: Instant, address: &Address) -> Score {
        self.directory.score(now, address)
    }

    /// Puts the node at `address` behind the others for a while.
    pub fn suspect(&mut self, now: Instant, address: &Address) {
        self.directory.demote(now, address, Score::Suspect);
    }

    /// The connection for reads from `address`, if there is one.
    pub fn read_conn(&self, address: &Address) -> Option<ConnId> {
        self.links.find(address, Purpose::Reads).map(|link| link.conn)
    }

    /// The same, dialled if need be. It is watched, and kept open, until it is [released](Self::release).
    pub fn acquire(&mut self, now: Instant, address: &Address, net: &mut dyn Network) -> ConnId {
        let link = self.links.find_or_dial(now, address, Purpose::Reads, net);
        (link.users, link.close_at) = (link.users + 1, Instant::NEVER);
        link.conn
    }

    /// Undoes one [`acquire`](Self::acquire). The connection is kept a little longer, for the next partition.
    pub fn release(&mut self, now: Instant, conn: ConnId) {
        if let Some(link) = self.links.get_mut(conn).filter(|link| link.purpose == Purpose::Reads) {
            link.users -= 1;
            link.close_at = if link.users == 0 { now + RECENT } else { Instant::NEVER };
        }
    }

    /// Whether `address` has answered on a connection for reads. If there is none, it is dialled and pinged.
    pub fn probe(&mut self, now: Instant, address: &Address, net: &mut dyn Network) -> bool {
        if let Some(conn) = self.read_conn(address) {
            return self.has_spoken(conn);
        }
        let link = self.links.dial(now, address, Purpose::Reads, net);
        link.ping(now, net);
        link.close_at = now + RECENT;
        false
    }

    /// Whether `conn` has not been lost or closed.
    pub fn is_open(&self, conn: ConnId) -> bool {
        self.links.get(conn).is_some_and(|link| link.purpose != Purpose::Timing)
    }

    /// The last time that `conn` was too narrow for what its node was sending. Waits until then are not the node's fault.
    pub fn congested_at(&self, conn: ConnId) -> Instant {
        self.links.get(conn).map_or(Instant(0), |link| link.congested_at)
    }

    /// A page has come on `conn`. Those of a subscription that has ended are ahead of all that was asked for since.
    pub(crate) fn on_page(&mut self, now: Instant, conn: ConnId, is_wanted: bool) {
        self.trickles.forget_if_free(now, self.links.congested_until);
        if let Some(link) = self.links.get_mut(conn) {
            (link.page_at, link.congested_at) = (now, if is_wanted { link.congested_at } else { now });
        }
    }

    /// When to try another holder, if a page has been owed on `conn` `since` then, however congested that is.
    pub(crate) fn trickles_at(&self, conn: ConnId, since: Instant) -> Instant {
        self.trickles.leave_at(since + self.links.round_trip(conn))
    }

    /// Closes a connection whose pages trickle, so that no more of them come, and all who read there move. It says whether it will.
    pub(crate) fn leave_trickle(&mut self, now: Instant, conn: ConnId) -> bool {
        self.is_open(conn) && self.trickles.leave(now, conn)
    }

    /// The page that it was left for has come on `conn`.
    pub(crate) fn on_page_after_trickle(&mut self, conn: ConnId) {
        self.trickles.on_page(self.congested_at(conn));
    }

    /// When the last page came on `conn`, of any subscription.
    pub(crate) fn page_at(&self, conn: ConnId) -> Instant {
        self.links.get(conn).map_or(Instant(0), |link| link.page_at)
    }

    fn has_spoken(&self, conn: ConnId) -> bool {
        self.links.get(conn).is_some_and(|link| link.has_spoken)
    }
}

impl Endpoint for Endpoints {
    fn on_bytes(&mut self, now: Now, conn: ConnId) {
        self.links.on_bytes(now.instant, conn);
    }

    fn on_frame(&mut self, now: Now, conn: ConnId, body: &[u8], net: &mut dyn Network) {
        self.receive(now.instant, conn, body, net);
    }

    fn on_closed(&mut self, now: Now, conn: ConnId, net: &mut dyn Network) {
        let why = "cannot be reached: check that it is running, and that this is its --listen port";
        self.fail(now.instant, conn, why, net);
    }

    fn turn(&mut self, now: Now, net: &mut dyn Network) -> Instant {
        self.tend(now.instant, false, net)
    }
}
