//! Which connection a write takes, and what its acks say of that connection.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{Address, Instant, PartitionId};

use super::Endpoints;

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
    #[inline]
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
