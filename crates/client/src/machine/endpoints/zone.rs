//! The client's zone.
//!
//! A client that was given none guesses that it is in the zone of its first entry node. Nodes follow a guess only while
//! that crowds no zone. So such a client reads in the zone of the entry node that it has now, and its reads are spread as
//! its writes are.

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::ClientZone;

use super::Endpoints;

#[derive(Debug, Default)]
pub(super) struct Whereabouts {
    /// That of the last entry node to name one.
    entry_zone: Option<String>,
}

/// Its zone.
impl Endpoints {
    /// It keeps to the nodes of this zone while they serve it. An empty name is none.
    #[must_use]
    pub fn in_zone(mut self, name: &str) -> Self {
        self.links.zone = (!name.is_empty()).then(|| ClientZone { name: name.into(), is_guess: false });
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

    /// The entry node has said which zone it is in.
    pub(super) fn on_entry_zone(&mut self, name: String, net: &mut dyn Network) {
        if self.links.zone.is_none() && !name.is_empty() {
            self.links.announce(ClientZone { name: name.clone(), is_guess: true }, net);
        }
        self.whereabouts.entry_zone = Some(name).filter(|name| !name.is_empty());
    }
}
