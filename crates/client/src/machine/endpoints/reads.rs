//! The connections on which readers subscribe.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::RECENT;
use tidelog_protocol::{Address, Instant};

use super::links::Purpose;
use super::{Endpoints, Score};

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

    /// Whether the node at `address` is worth a trial. One that is still slow says so again during that.
    pub(crate) fn may_have_recovered(&self, now: Instant, address: &Address) -> bool {
        self.directory.may_have_recovered(now, address)
    }

    /// It has passed one.
    pub(crate) fn pardon(&mut self, address: &Address) {
        self.directory.pardon(address);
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

    pub(super) fn has_spoken(&self, conn: ConnId) -> bool {
        self.links.get(conn).is_some_and(|link| link.has_spoken)
    }
}
