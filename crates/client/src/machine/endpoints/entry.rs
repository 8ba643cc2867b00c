//! Keeping a connection to "any node".
//!
//! Every node relays every write and call, so a client needs only one, its *entry node*. It moves to another when
//! the connection closes, when the node falls silent or says that it is slow, and when the node answers but gets
//! nothing done, as one does that is cut off from the rest. Moving is always safe: calls are asked again, and the
//! owner is told of the change.
//!
//! A node that has not yet spoken is dead or busy, and a client cannot tell which. Hanging up on a busy one wastes
//! its handshake, so dials are *hedged*: the last few stay open, and whichever node speaks first is the entry node.
//!
//! If several dials in a row have not even connected, the fault is likely in the client's own network, and a whole fleet may share it.
//! Every hedged dial would connect when that returns, and the nodes would be too busy with those to answer any in time. So the first
//! to connect after such an *outage* is the only one that is kept, and its node gets as long as one that has said that it is busy.

use std::time::Duration;

use rand::Rng;
use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{BACKOFF, BUSY_FOR, RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::wire::{CallId, ClientFrame, ClientZone, Members, Request};
use tidelog_protocol::{Instant, Random, marks};

use super::directory::{Directory, Score};
use super::links::{Link, Links, Purpose};
use super::patience::Patience;
use crate::machine::timing::{Backoff, FAILURE_MEMORY, PING_TIMEOUT, SLOW_AFTER};

const MAX_HEDGED_DIALS: usize = 3;
/// Each try is in another zone, so this many that reach no machine are an outage.
const DIALS_OF_AN_OUTAGE: u8 = 3;
/// This many failures in a row count as every node having failed, however many there are.
const MAX_LAP: usize = 6;
/// The question about the cluster's nodes, which the entry node answers again whenever they change.
pub(super) const MEMBERS_CALL: CallId = CallId(0);

#[derive(Debug)]
pub(super) struct Entry {
    pub conn: Option<ConnId>,
    pub patience: Patience,
    /// Counts the connections lost since a node last answered.
    backoff: Backoff,
    /// How many of them were to nodes that had no room.
    turned_away: u8,
    /// How many dials in a row have failed without connecting.
    unconnected: u8,
    pub discovery: Discovery,
    pub is_hasty: bool,
    pub takes_old_routes: bool,
    /// It is left as soon as it has named the other nodes once more.
    is_leaving: bool,
    dialled_at: Instant,
    redial_at: Instant,
    /// A slow node may be the only one in reach, so it is not left again before this.
    may_escape_at: Instant,
    /// Since when only nodes that are cut off have given routes, and how many of those answers it has put aside.
    doubted_routes: Option<(Instant, usize)>,
}

/// What is done with the cluster's list of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Discovery {
    /// It is not asked for.
    Off,
    /// The client moves to the first that is named, or else all clients would sit on the seeds.
    Spread,
    /// It is kept for the next failure.
    Remember,
}

impl Entry {
    pub fn new(random: &mut Random) -> Self {
        let (conn, backoff, is_hasty, is_leaving, dialled_at, redial_at, may_escape_at) = Default::default();
        let (patience, discovery) = (Patience::new(random), Discovery::Spread);
        Self {
            conn,
            patience,
            backoff,
            turned_away: 0,
            unconnected: 0,
            discovery,
            is_hasty,
            takes_old_routes: false,
            is_leaving,
            dialled_at,
            redial_at,
            may_escape_at,
            doubted_routes: None,
        }
    }

    /// When to dial, if there is no entry node.
    pub fn dial_due(&self) -> Instant {
        if self.conn.is_none() { self.redial_at } else { Instant::NEVER }
    }

    pub fn dial(
        &mut self,
        now: Instant,
        directory: &mut Directory,
        links: &mut Links,
        random: &mut Random,
        net: &mut dyn Network,
    ) {
        if now - std::mem::replace(&mut self.dialled_at, now) >= FAILURE_MEMORY {
            directory.begin_lap();
        }
        let address = directory.next(now, random);
        // A recent dial is as good as a new one. In an older one, TCP's own retries have thinned out.
        let is_stale = |opened_at| now - opened_at >= RECENT;
        let hedged: Vec<_> = links.with_purpose(Purpose::Entry).collect();
        let surplus = hedged.len().saturating_sub(MAX_HEDGED_DIALS);
        let stale = hedged.iter().filter(|link| link.address == address && is_stale(link.opened_at));
        for conn in hedged[..surplus].iter().chain(stale).map(|link| link.conn).collect::<Vec<_>>() {
            links.close(conn, net);
        }
        let link = links.find_or_dial(now, &address, Purpose::Entry, net);
        // Until every node has failed, it is likelier that some are down than that the network is slow.
        let laps = usize::from(self.backoff.failures()) / directory.len().min(MAX_LAP);
        let is_hasty = self.is_hasty && directory.len() > 1;
        link.ping_timeout = if is_hasty { SLOW_AFTER } else { PING_TIMEOUT * (2 + laps.min(4) as u32) / 2 };
        // Where one node has just been lost, others often have.
        if is_hasty || self.is_leaving || self.backoff.failures() > 0 {
            link.ping(now, net);
        }
        self.move_in(link.conn, net);
    }

    /// Notes the dials that have connected. The first after an outage takes the place of all others.
    pub fn mind_dials(
        &mut self,
        now: Instant,
        directory: &mut Directory,
        links: &mut Links,
        net: &mut dyn Network,
    ) {
        let is_new = |link: &&Link| !link.has_connected && !net.is_dialling(link.conn);
        let Some(conn) = links.with_purpose(Purpose::Entry).find(is_new).map(|link| link.conn) else {
            return;
        };
        let link = links.get_mut(conn).expect("it has just been found");
        link.has_connected = true;
        if std::mem::take(&mut self.unconnected) >= DIALS_OF_AN_OUTAGE {
            marks::reached("client kept one dial after an outage");
            link.excuse_until(now + *BUSY_FOR.end());
            self.keep_only(conn, directory, links, net);
        }
    }

    /// The node at the end of `conn` is the first of those that were dialled to speak.
    pub fn on_first_words(
        &mut self,
        now: Instant,
        conn: ConnId,
        directory: &mut Directory,
        links: &mut Links,
        net: &mut dyn Network,
    ) {
        let link = links.get_mut(conn).expect("it has just spoken");
        (link.ping_timeout, link.has_connected) = (link.ping_timeout.max(PING_TIMEOUT), true);
        (self.patience.excused_at, self.unconnected) = (now, 0);
        self.keep_only(conn, directory, links, net);
    }

    fn keep_only(
        &mut self,
        conn: ConnId,
        directory: &mut Directory,
        links: &mut Links,
        net: &mut dyn Network,
    ) {
        let dialled = links.with_purpose(Purpose::Entry).map(|link| link.conn);
        for other in dialled.filter(|other| *other != conn).collect::<Vec<_>>() {
            links.close(other, net);
        }
        if let Some(link) = links.get(conn).filter(|_| self.conn != Some(conn)) {
            marks::reached("client went back to a node that it had passed over");
            directory.return_to(&link.address);
            self.move_in(conn, net);
        }
    }

    /// Takes in the entry node's list of nodes, and says whether to hang up on it.
    pub fn on_members(
        &mut self,
        mut members: Members,
        zone: Option<&ClientZone>,
        directory: &mut Directory,
    ) -> bool {
        let drawn = members.contacts.iter().find(|contact| contact.is_in_reach).cloned();
        let is_nearer = drawn
            .as_ref()
            .zip(zone)
            .is_some_and(|(drawn, zone)| drawn.zone == zone.name && members.zone != zone.name);
        if !members.is_cut_off {
            (self.patience.quick_moves, self.doubted_routes) = (0, None);
        }
        let move_to = members.move_to.take();
        directory.learn(members);
        if let Some(contact) = move_to {
            marks::reached("client was sent to another entry node");
            directory.appoint(contact);
            return true;
        }
        if let Some(drawn) = drawn
            && std::mem::replace(&mut self.discovery, Discovery::Remember) == Discovery::Spread
            && (is_nearer || !directory.is_seed(&drawn.address))
        {
            directory.appoint(drawn);
            return true;
        }
        self.is_leaving
    }

    /// A node that the entry node cannot reach is likelier dead than the way out, and hanging up loses the acks that are on their
    /// way. So it is only dialled, and takes over if it speaks. This says whether the client stays meanwhile.
    pub fn stays_to_scout(
        &mut self,
        now: Instant,
        directory: &mut Directory,
        links: &mut Links,
        random: &mut Random,
        net: &mut dyn Network,
    ) -> bool {
        let doubtful = self.is_leaving.then(|| directory.take_next_if_doubtful(now, random)).flatten();
        let Some(address) = doubtful else { return false };
        let link = links.find_or_dial(now, &address, Purpose::Entry, net);
        link.ping(now, net);
        link.set_aside();
        directory.demote(now, &address, Score::Suspect);
        (self.is_leaving, self.patience.excused_at) = (false, now);
        true
    }

    /// The entry node says that it is slow. This says whether to hang up on it.
    pub fn on_slow(&mut self, now: Instant, directory: &mut Directory) -> bool {
        let escapes = now >= self.may_escape_at && directory.len() > 1;
        if escapes {
            marks::reached("client left a slow entry node");
            self.may_escape_at = now + FAILURE_MEMORY / 2;
            directory.begin_lap();
        }
        escapes
    }

    pub fn on_stall(
        &mut self,
        now: Instant,
        since: Instant,
        slack: Duration,
        directory: &Directory,
        net: &mut dyn Network,
    ) {
        let is_cut_off = directory.is_entry_node_cut_off();
        if !self.is_leaving && directory.len() > 1 && self.patience.runs_out(now, since, slack, is_cut_off) {
            marks::reached("client left an entry node that got nothing done");
            self.leave(net);
        }
    }

    /// The entry node has given the cluster's status from its own map. If it is cut off, that will never change.
    pub fn on_stale_status(&mut self, directory: &Directory, net: &mut dyn Network) {
        if !self.is_leaving && directory.len() > 1 {
            marks::reached("client left an entry node that could not reach the controller");
            self.leave(net);
        }
    }

    /// Whether to put aside the routes that the entry node has given. If it is cut off, their partitions may have expired since,
    /// and nobody could say what had become of a record sent there. But every node may be so, and then old routes must do.
    pub fn doubts_routes(&mut self, now: Instant, directory: &Directory, net: &mut dyn Network) -> bool {
        if self.takes_old_routes || !directory.is_entry_node_cut_off() || directory.len() == 1 {
            return false;
        }
        let (since, count) = self.doubted_routes.unwrap_or((now, 0));
        if now - since >= REQUEST_TIMEOUT {
            return false;
        }
        marks::reached("client doubted the routes of a node that was cut off");
        self.doubted_routes = Some((since, count + 1));
        if !self.is_leaving && count < MAX_LAP {
            self.leave(net);
        }
        true
    }

    /// By now the entry node knows which nodes it cannot reach, and those may be the way out.
    fn leave(&mut self, net: &mut dyn Network) {
        self.is_leaving = true;
        self.ask_for_members(net);
    }

    pub fn on_failure(&mut self, now: Instant, link: &Link, random: &mut Random) {
        self.unconnected = self.unconnected.saturating_add(u8::from(!link.has_connected));
        // The time that the attempt itself took counts towards the wait.
        (self.conn, self.redial_at) = (None, now.max(self.dialled_at + self.backoff.next(random)));
    }

    /// That failure was for want of room. Each such try costs a live node a handshake, so once every node has turned the
    /// client away, the waits go on doubling. Other failures cost nobody anything, and must not delay a recovery.
    pub fn on_no_room(&mut self, now: Instant, directory: &Directory, random: &mut Random) {
        self.turned_away = self.turned_away.saturating_add(1);
        if let laps @ 1.. = usize::from(self.turned_away) / directory.len().min(MAX_LAP) {
            let limit = FAILURE_MEMORY.min(BACKOFF / 2 * (1 << laps.min(8)));
            self.redial_at = now + random.random_range(limit / 2..=limit);
        }
    }

    pub fn on_answer(&mut self) {
        self.backoff.reset();
        self.turned_away = 0;
    }

    fn move_in(&mut self, conn: ConnId, net: &mut dyn Network) {
        (self.conn, self.is_leaving) = (Some(conn), false);
        self.ask_for_members(net);
    }

    fn ask_for_members(&self, net: &mut dyn Network) {
        if let Some(conn) = self.conn.filter(|_| self.discovery != Discovery::Off) {
            net.send(conn, &ClientFrame::Call(MEMBERS_CALL, Request::Members));
        }
    }
}
