//! Writing to the other side of a cut, for the partitions that the entry node cannot reach.
//!
//! Another entry node would only trade one side's partitions for the other's. So a partition that draws a referral
//! moves on: from the entry node to each detour in turn, to a new one, and back. Any node relays, so one detour
//! serves a whole side, however many partitions and leaders it has.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::timing::{CONNECT_TIMEOUT, IDLE_TIMEOUT};
use tidelog_protocol::{Address, FastMap, Instant, PartitionId, marks};

use super::links::{Links, Purpose};

const MAX_DETOURS: usize = 4;

/// The connection of each partition that is on a detour, and since when it has been.
#[derive(Debug, Default)]
pub(super) struct Detours(FastMap<PartitionId, (ConnId, Instant)>);

impl Detours {
    pub fn of(&self, partition: PartitionId) -> Option<ConnId> {
        self.0.get(&partition).map(|(conn, _)| *conn)
    }

    /// Dials `address`, if the partition has been through all the detours that there are.
    pub fn extend(
        &self,
        now: Instant,
        partition: PartitionId,
        address: &Address,
        links: &mut Links,
        net: &mut dyn Network,
    ) {
        let is_new = links.find(address, Purpose::Detour).is_none();
        let has_room = links.with_purpose(Purpose::Detour).count() < MAX_DETOURS;
        if is_new && has_room && self.next(partition, links).is_none() {
            marks::reached("producer dialled across a cut");
            tracing::debug!(%address, "dialling across a cut");
            let link = links.dial(now, address, Purpose::Detour, net);
            link.ping(now, net);
            // By then the cut has probably healed. If not, finding out costs one probe.
            link.close_at = now + IDLE_TIMEOUT;
        }
    }

    /// A detour that gets nothing done for the partition, and gives no referral, is left too.
    pub fn on_stall(&mut self, now: Instant, partition: PartitionId, since: Instant, links: &Links) {
        if self.0.get(&partition).is_some_and(|(_, came_at)| now - since.max(*came_at) >= CONNECT_TIMEOUT) {
            self.move_on(now, partition, links);
        }
    }

    pub fn move_on(&mut self, now: Instant, partition: PartitionId, links: &Links) {
        self.put(now, partition, self.next(partition, links));
    }

    pub fn put(&mut self, now: Instant, partition: PartitionId, detour: Option<ConnId>) {
        match detour {
            Some(conn) => self.0.insert(partition, (conn, now)),
            None => self.0.remove(&partition),
        };
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.0.retain(|_, (detour, _)| *detour != conn);
    }

    fn next(&self, partition: PartitionId, links: &Links) -> Option<ConnId> {
        let mut detours = links.with_purpose(Purpose::Detour).map(|link| link.conn);
        if let Some(present) = self.of(partition) {
            detours.find(|conn| *conn == present);
        }
        detours.next()
    }
}
