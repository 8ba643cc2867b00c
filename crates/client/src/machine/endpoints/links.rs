//! The pool of connections, each watched for silence.
//!
//! A paused or cut-off node closes nothing, so only silence gives it away. Any bytes are a sign of life. An idle
//! connection costs nothing: it is pinged only while somebody waits on it. A node that has said that it is busy is not
//! pinged for as long as it has asked.
//!
//! An entry node that has been prompt is given up sooner. A move costs another node a handshake, so any sign of
//! a busy node or a poor network brings the long timeout back.

use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{ACK_TIMEOUT, BUSY_FOR, RECENT, RETRY};
use tidelog_protocol::wire::{ClientFrame, ClientZone, Greeting, NodeFrame, Request, Role};
use tidelog_protocol::{Address, FastMap, Instant};

use super::home::IDENTITY_CALL;
use crate::machine::timing::{FAILURE_MEMORY, PING_TIMEOUT, QUICK_PING_TIMEOUT, SLOW_AFTER};

/// A ping that is lost on the way is sent again by TCP, which takes about so many round trips.
const TRIPS_A_LOSS: u32 = 3;

/// What a connection is for. Each has its own, so that no heartbeat waits behind a megabyte of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Calls and writes, or a hedged dial that may yet carry them.
    Entry,
    /// Writes that the entry node cannot deliver.
    Detour,
    Reads,
    /// A dial that was too slow for its purpose. It is kept only to learn how long its node takes.
    Timing,
}

/// A connection that has been dialled and greeted.
#[derive(Debug)]
pub(super) struct Link {
    pub conn: ConnId,
    pub address: Address,
    pub purpose: Purpose,
    pub opened_at: Instant,
    /// The dial is known to have reached its node's machine.
    pub has_connected: bool,
    /// Its node has said which cluster it is of.
    pub is_identified: bool,
    /// As an entry node, and whether or not that is the client's.
    pub has_named_a_cluster: bool,
    /// Its node has said anything else.
    pub has_spoken: bool,
    /// How many wait on it.
    pub users: usize,
    pub close_at: Instant,
    pub ping_timeout: Duration,
    /// The last time that it was too narrow for what the node was sending.
    pub congested_at: Instant,
    pub page_at: Instant,
    /// Its node has said that it may be silent until then.
    pub busy_until: Instant,
    /// When its node last said anything but that.
    pub answered_at: Instant,
    watch: Watch,
    /// It gets the whole of `ping_timeout` until then.
    patient_until: Instant,
    has_pinged_twice: bool,
    round_trip: Duration,
    /// When the frame that is still arriving began to.
    frame_began_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
enum Watch {
    Idle,
    QuietSince(Instant),
    PingedAt(Instant),
}

impl Link {
    pub fn ping(&mut self, now: Instant, net: &mut dyn Network) {
        net.send(self.conn, &ClientFrame::Ping);
        (self.watch, self.has_pinged_twice) = (Watch::PingedAt(now), false);
    }

    /// When it will have been silent for too long, or else needs a ping.
    fn watch(&mut self, now: Instant, slack: Duration, may_move: bool, net: &mut dyn Network) -> Instant {
        match self.watch {
            _ if self.users == 0 && self.has_spoken || self.purpose == Purpose::Timing => {
                self.watch = Watch::Idle
            }
            Watch::Idle if self.users > 0 => self.watch = Watch::QuietSince(now),
            Watch::QuietSince(since) if now >= self.busy_until.max(since + SLOW_AFTER) => self.ping(now, net),
            _ => {}
        }
        match self.watch {
            Watch::Idle => Instant::NEVER,
            Watch::QuietSince(since) => self.busy_until.max(since + SLOW_AFTER),
            Watch::PingedAt(at) if may_move && self.is_prompt_entry_node(at) => {
                let timeout = self.ping_timeout.min(QUICK_PING_TIMEOUT + self.round_trip * TRIPS_A_LOSS);
                // The first may have been read just as a long turn began, and the node's deputy speaks only where bytes wait.
                if now >= at + timeout / 2 && !std::mem::replace(&mut self.has_pinged_twice, true) {
                    net.send(self.conn, &ClientFrame::Ping);
                }
                at + if self.has_pinged_twice { timeout + self.round_trip + slack } else { timeout / 2 }
            }
            Watch::PingedAt(at) => at + self.ping_timeout + self.round_trip + slack,
        }
    }

    fn is_prompt_entry_node(&self, at: Instant) -> bool {
        self.purpose == Purpose::Entry
            && self.has_spoken
            && at >= self.patient_until.max(self.busy_until + RECENT)
    }

    /// Its silence counts only from then on.
    pub fn excuse_until(&mut self, until: Instant) {
        self.watch = Watch::QuietSince(until);
    }

    /// Keeps it open in case its node speaks, and waits for that no longer.
    pub fn set_aside(&mut self) {
        self.watch = Watch::Idle;
    }
}

#[derive(Debug, Default)]
pub(super) struct Links {
    /// Oldest first.
    open: Vec<Link>,
    /// What each node is told of where the client is.
    pub zone: Option<ClientZone>,
    /// Connections share the client's own network, so one that is congested may be starving the others.
    pub congested_until: Instant,
    /// A client that has just left a silent node gives the next one longer, in case the fault is its own network's.
    patient_until: Instant,
    /// The nodes whose last dial was slow, as it is when they are far or their names are slow to find: until when that
    /// is remembered, and how long to wait for them.
    slow_dials: FastMap<Address, (Instant, Duration)>,
}

impl Links {
    /// Dials `address`. The connection can be written to at once.
    pub fn dial(
        &mut self,
        now: Instant,
        address: &Address,
        purpose: Purpose,
        net: &mut dyn Network,
    ) -> &mut Link {
        // A group's member loses its place without an entry node.
        let conn = if purpose == Purpose::Entry { net.dial_urgently(address) } else { net.dial(address) };
        net.send(conn, &Greeting::from(Role::Client));
        net.send(conn, &ClientFrame::Call(IDENTITY_CALL, Request::Identify));
        if let Some(zone) = &self.zone {
            net.send(conn, &ClientFrame::Zone(zone.clone()));
        }
        let slow = self.slow_dials.get(address).filter(|(until, _)| now < *until);
        let ping_timeout = slow.map_or(PING_TIMEOUT, |(_, wait)| *wait);
        // Most clients never have a second, and a process may have thousands of clients.
        self.open.reserve_exact(1);
        self.open.push_mut(Link {
            conn,
            address: address.clone(),
            purpose,
            opened_at: now,
            has_connected: false,
            is_identified: false,
            has_named_a_cluster: false,
            has_spoken: false,
            users: 0,
            close_at: Instant::NEVER,
            ping_timeout,
            congested_at: Instant(0),
            page_at: Instant(0),
            busy_until: Instant(0),
            answered_at: Instant(0),
            watch: Watch::Idle,
            patient_until: self.patient_until,
            has_pinged_twice: false,
            round_trip: Duration::ZERO,
            frame_began_at: None,
        })
    }

    /// Tells every node, now and from now on, that the client is in `zone`.
    pub fn announce(&mut self, zone: ClientZone, net: &mut dyn Network) {
        self.open.iter().for_each(|link| net.send(link.conn, &ClientFrame::Zone(zone.clone())));
        self.zone = Some(zone);
    }

    pub fn get(&self, conn: ConnId) -> Option<&Link> {
        self.open.iter().find(|link| link.conn == conn)
    }

    pub fn get_mut(&mut self, conn: ConnId) -> Option<&mut Link> {
        self.open.iter_mut().find(|link| link.conn == conn)
    }

    /// Oldest first.
    pub fn with_purpose(&self, purpose: Purpose) -> impl Iterator<Item = &Link> {
        self.open.iter().filter(move |link| link.purpose == purpose)
    }

    pub fn find(&self, address: &Address, purpose: Purpose) -> Option<&Link> {
        self.with_purpose(purpose).find(|link| link.address == *address)
    }

    pub fn find_or_dial(
        &mut self,
        now: Instant,
        address: &Address,
        purpose: Purpose,
        net: &mut dyn Network,
    ) -> &mut Link {
        match self.open.iter().position(|link| link.purpose == purpose && link.address == *address) {
            Some(at) => &mut self.open[at],
            None => self.dial(now, address, purpose, net),
        }
    }

    /// Says which entry connection is waited on, if any, and whether the detours are.
    pub fn await_writes(&mut self, entry: Option<ConnId>, on_detours: bool) {
        for link in &mut self.open {
            match link.purpose {
                Purpose::Entry => link.users = usize::from(entry == Some(link.conn)),
                Purpose::Detour => link.users = usize::from(on_detours),
                Purpose::Reads | Purpose::Timing => {}
            }
        }
    }

    pub fn close(&mut self, conn: ConnId, net: &mut dyn Network) -> Option<Link> {
        net.close(conn);
        self.open.extract_if(.., |link| link.conn == conn).next()
    }

    /// Part of a frame has arrived.
    pub fn on_bytes(&mut self, now: Instant, conn: ConnId) {
        let Some(link) = self.get_mut(conn) else { return };
        link.watch = Watch::Idle;
        if now - *link.frame_began_at.get_or_insert(now) >= RETRY {
            link.congested_at = now;
            self.congested_until = now + RECENT;
        }
    }

    /// Keeps a dial that is overdue, if its node has no other of the kind. Its users must take it for lost.
    pub fn keep_for_timing(&mut self, conn: ConnId) -> bool {
        let is_first = self.get(conn).is_some_and(|link| self.find(&link.address, Purpose::Timing).is_none());
        let link = self.get_mut(conn).filter(|link| is_first && !link.is_identified && !link.has_spoken);
        link.map(|link| (link.purpose, link.close_at) = (Purpose::Timing, link.opened_at + FAILURE_MEMORY))
            .is_some()
    }

    /// The node has said who it is.
    pub fn on_identity(&mut self, now: Instant, conn: ConnId) -> Option<&mut Link> {
        let link = self.open.iter_mut().find(|link| link.conn == conn)?;
        if link.purpose != Purpose::Entry {
            link.ping_timeout = PING_TIMEOUT.max(((now - link.opened_at) * 3 / 2).saturating_sub(SLOW_AFTER));
            self.slow_dials.retain(|address, (until, _)| now < *until && *address != link.address);
            if link.ping_timeout > PING_TIMEOUT {
                self.slow_dials.insert(link.address.clone(), (now + FAILURE_MEMORY, link.ping_timeout));
            }
        }
        link.round_trip = ACK_TIMEOUT.min((now - link.opened_at) / 2);
        link.frame_began_at = None;
        if link.purpose == Purpose::Reads && link.users > 0 {
            link.watch = Watch::Idle;
        }
        Some(link)
    }

    /// A frame has arrived. It gives the connection, and whether these are its first words.
    pub fn on_frame(&mut self, now: Instant, conn: ConnId, frame: &NodeFrame) -> Option<(&Link, bool)> {
        let link = self.get_mut(conn)?;
        let is_first = !std::mem::replace(&mut link.has_spoken, true);
        // The least that is seen, since the rest is time spent in queues. A dial takes two round trips.
        if is_first && !link.is_identified {
            link.round_trip = ACK_TIMEOUT.min((now - link.opened_at) / 2);
        }
        match (frame, link.watch) {
            (NodeFrame::Pong, Watch::PingedAt(at)) => link.round_trip = link.round_trip.min(now - at),
            (NodeFrame::Busy(silence), _) => link.busy_until = now + *silence.min(BUSY_FOR.end()),
            _ => {}
        }
        match link.watch {
            Watch::PingedAt(at) if now - at > link.round_trip + RETRY => {
                link.patient_until = now + FAILURE_MEMORY
            }
            Watch::QuietSince(at)
                if now - at > link.round_trip + RETRY * 2 && matches!(frame, NodeFrame::Acks(_)) =>
            {
                link.patient_until = link.patient_until.max(now + RECENT)
            }
            _ => {}
        }
        if !matches!(frame, NodeFrame::Busy(_)) {
            link.answered_at = now;
        }
        (link.watch, link.frame_began_at) = (Watch::Idle, None);
        Some((link, is_first))
    }

    pub fn slack(&self, now: Instant, conn: ConnId) -> Duration {
        self.get(conn).map_or(Duration::ZERO, |link| link.round_trip + (link.busy_until - now))
            + self.congestion_slack(now)
    }

    pub fn round_trip(&self, conn: ConnId) -> Duration {
        self.get(conn).map_or(Duration::ZERO, |link| link.round_trip)
    }

    /// Pings as is due. It gives when it next needs to, and a connection that is silent or has had its time.
    /// The client `may_move` if it knows another entry node.
    pub fn tend(&mut self, now: Instant, may_move: bool, net: &mut dyn Network) -> (Instant, Option<ConnId>) {
        let (slack, mut wake, mut silent) = (self.congestion_slack(now), Instant::NEVER, None);
        for link in &mut self.open {
            let due = link.watch(now, slack, may_move, net).min(link.close_at);
            if due <= now && link.close_at > now {
                self.patient_until = now + RECENT;
            }
            silent = silent.or((due <= now).then_some(link.conn));
            wake = wake.min(due);
        }
        (wake, silent)
    }

    fn congestion_slack(&self, now: Instant) -> Duration {
        if now < self.congested_until { RECENT } else { Duration::ZERO }
    }
}
