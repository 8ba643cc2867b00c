//! The client's zone, and its way back there.
//!
//! A client that was given none guesses that it is in the zone of its first entry node. Nodes follow a guess only while
//! that crowds no zone. So such a client reads in the zone of the entry node that it has now, and its reads are spread as
//! its writes are.
//!
//! When an entry node fails, the next is in another zone, since the whole zone may have gone. That node later *invites* the
//! client to a node of its own zone. The client moves only once that node has answered it, so a zone that is full, or that
//! only the client cannot reach, holds up no write. A node whose loop is full invites writers to another in the same way.
//!
//! Hanging up loses the acks that are on their way, so a pool first *drains*: it sends nothing until they have come.

use std::fmt;
use std::panic::RefUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::{ClientZone, Contact};
use tidelog_protocol::{Instant, marks};

use super::{Endpoints, Score};
use crate::machine::timing::FAILURE_MEMORY;

/// The wait between two returns doubles so many times, in case the zone's nodes answer and yet get nothing done.
const MAX_DOUBLINGS: u8 = 5;

/// Shows a warning to whoever runs the client.
#[derive(Clone)]
pub(crate) struct OnWarning(pub Arc<dyn Fn(&str) + Send + Sync + RefUnwindSafe>);

impl fmt::Debug for OnWarning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OnWarning")
    }
}

#[derive(Debug, Default)]
pub(super) struct Whereabouts {
    /// That of the last entry node to name one.
    entry_zone: Option<String>,
    /// The node that the client has been invited to, until it answers or fails.
    invited_to: Option<Box<Contact>>,
    /// Once that node has answered, until when the client waits for its acks before it moves.
    drains_until: Option<Instant>,
    /// How long those may take. It is zero while nothing is in flight.
    drain_time: Duration,
    may_return_at: Instant,
    /// How many returns have followed each other closely.
    returns: u8,
    on_warning: Option<OnWarning>,
}

/// Its zone.
impl Endpoints {
    /// It keeps to the nodes of this zone while they serve it. An empty name is none.
    #[must_use]
    pub fn in_zone(mut self, name: &str) -> Self {
        self.links.zone = (!name.is_empty()).then(|| ClientZone { name: name.into(), is_guess: false });
        self
    }

    pub(crate) fn warning_through(mut self, on_warning: OnWarning) -> Self {
        self.whereabouts.on_warning = Some(on_warning);
        self
    }

    /// The zone to read in: the one that it was given, or else its entry node's. So it may change.
    pub fn zone(&self) -> Option<&str> {
        let given = self.links.zone.as_ref().filter(|zone| !zone.is_guess);
        given.map(|zone| &*zone.name).or(self.whereabouts.entry_zone.as_deref())
    }

    /// Whether a node in `zone` is in [the client's](Self::zone).
    pub fn is_near(&self, zone: &str) -> bool {
        self.zone() == Some(zone)
    }

    /// Whether the entry node is known to be in another zone.
    pub(crate) fn is_entry_far(&self) -> bool {
        self.whereabouts.entry_zone.as_ref().is_some_and(|zone| !self.is_near(zone))
    }

    /// The entry node has said which zone it is in.
    pub(super) fn on_entry_zone(&mut self, name: String, net: &mut dyn Network) {
        if self.links.zone.is_none() && !name.is_empty() {
            self.links.announce(ClientZone { name: name.clone(), is_guess: true }, net);
        }
        self.whereabouts.entry_zone = Some(name).filter(|name| !name.is_empty());
    }

    pub(super) fn on_no_such_zone(&mut self, zones: &[String]) {
        let (Some(OnWarning(warn)), Some(zone)) = (self.whereabouts.on_warning.take(), self.zone()) else {
            return;
        };
        let advice = match zones {
            [] => "No node was started with --zone".into(),
            _ => format!("The nodes' zones are `{}`", zones.join("`, `")),
        };
        warn(&format!("no node is in zone `{zone}`, so this client uses nodes of any zone. {advice}"));
    }

    pub(super) fn on_invitation(&mut self, now: Instant, contact: Contact) {
        if self.may_roam() && now >= self.whereabouts.may_return_at {
            self.whereabouts.invited_to = Some(contact.into());
        }
    }

    /// Says how long the owner's acks may take, or zero if it waits for none.
    pub(crate) fn set_drain_time(&mut self, time: Duration) {
        self.whereabouts.drain_time = time;
    }

    /// Present while it is about to move, and the owner should send nothing.
    pub(crate) fn drains_until(&self) -> Option<Instant> {
        self.whereabouts.drains_until
    }

    /// Dials the node that it has been invited to, and makes that the next entry node once it has answered.
    pub(super) fn follow_invitation(&mut self, now: Instant, net: &mut dyn Network) {
        let drains_until = self.whereabouts.drains_until.take();
        let Some(contact) = self.whereabouts.invited_to.take() else { return };
        let Some(entry) = self.entry_conn().filter(|_| self.score(now, &contact.address) == Score::Good)
        else {
            return;
        };
        if !self.probe(now, &contact.address, net) {
            self.whereabouts.invited_to = Some(contact);
            return;
        }
        let drained_by = now + self.whereabouts.drain_time;
        let drains_until = drains_until.map_or(drained_by, |it| it.min(drained_by));
        if now < drains_until {
            (self.whereabouts.invited_to, self.whereabouts.drains_until) =
                (Some(contact), Some(drains_until));
            return;
        }
        marks::reached("client returned to its zone");
        let Whereabouts { entry_zone, may_return_at, returns, .. } = &mut self.whereabouts;
        if now - *may_return_at >= FAILURE_MEMORY * (1 << MAX_DOUBLINGS) {
            *returns = 0;
        }
        (*may_return_at, *returns) =
            (now + FAILURE_MEMORY * (1 << *returns), MAX_DOUBLINGS.min(*returns + 1));
        *entry_zone = Some(contact.zone.clone());
        self.directory.appoint(*contact);
        self.close(entry, net);
        // Even if it is idle: until it is counted there, its place would be offered to others.
        self.entry.dial(now, &mut self.directory, &mut self.links, &mut self.random, net);
    }
}
