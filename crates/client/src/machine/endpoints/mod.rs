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
//! [`frames`] acts on what arrives, and [`writes`] and [`reads`] have what producers and readers ask.
//! Whatever a connection was for, its failure is dealt with in one place, and counts against its node for every purpose.

#![allow(rustdoc::private_intra_doc_links, reason = "the module is private, and this is its map")]

mod calls;
mod detours;
mod directory;
mod entry;
mod frames;
mod home;
mod links;
mod patience;
mod reads;
#[cfg(test)]
mod tests;
mod trickles;
mod writes;
mod zone;

use std::sync::Arc;
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::wire::{CallId, Request};
use tidelog_protocol::{Address, Instant, Now, Random, marks};

pub use calls::Answer;
use calls::Calls;
use detours::Detours;
use directory::Directory;
pub use directory::Score;
use entry::{Discovery, Entry};
use home::Home;
pub(crate) use home::SharedHome;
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
    has_met_an_older_node: bool,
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
            has_met_an_older_node: false,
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

    /// For an owner that begins nowhere by the routes, and so need not wait for better ones than a cut-off node's.
    pub(crate) fn take_old_routes(&mut self) {
        self.entry.takes_old_routes = true;
    }

    /// The last thing that went wrong with an entry node, in words for a person.
    pub fn trouble(&self) -> &str {
        self.rejection().or(self.trouble.as_deref()).unwrap_or("the node has not answered yet")
    }

    /// Whether a node has turned it away since the last call, because that node has yet to be upgraded.
    pub fn take_has_met_an_older_node(&mut self) -> bool {
        std::mem::take(&mut self.has_met_an_older_node)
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
        self.entry.mind_dials(now, &mut self.directory, &mut self.links, net);
        let is_waiting = is_writing || !self.calls.is_empty();
        if is_waiting && self.entry.dial_due() <= now {
            self.home.recall();
            self.entry.dial(now, &mut self.directory, &mut self.links, &mut self.random, net);
        }
        self.links.await_writes(self.entry.conn.filter(|_| is_waiting), is_writing);
        let (links_due, overdue) = self.links.tend(now, self.may_roam() && self.directory.has_several(), net);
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
            self.entry.on_failure(now, link, &mut self.random);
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

    /// Says for whom a gateway makes a call.
    pub(crate) fn set_origin(&mut self, id: CallId, origin: Option<tidelog_protocol::wire::Origin>) {
        self.calls.set_origin(id, origin);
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
