//! Connections to the other side of a cut, for the partitions that the entry node cannot reach.
//!
//! Moving entry node would only trade one side's partitions for the other's. So a partition whose node gives a
//! referral goes on to the next *way*: from the entry node to each bypass in turn, and then to a new one. Any node
//! relays, so one bypass serves a whole side, however many partitions and leaders it has.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::{Address, Instant, PartitionId, marks};

use crate::machine::Link;

const MAX_BYPASSES: usize = 4;
/// Those that are named may simply be dead, and every partition of theirs names them.
const BETWEEN_DIALS: Duration = Duration::from_millis(250);
/// After this long the cut has probably healed. If not, finding out costs one probe.
const LIFETIME: Duration = Duration::from_secs(30);
/// How long a partition stays on a bypass that gets nothing done for it, and gives no referral.
const PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Debug, Default)]
pub(super) struct Bypasses {
    /// Oldest first. No partition is on more than one.
    open: Vec<Bypass>,
    may_dial_at: Instant,
}

#[derive(Debug)]
struct Bypass {
    link: Link,
    has_spoken: bool,
    closes_at: Instant,
    /// Its partitions, and when each came.
    partitions: BTreeMap<PartitionId, Instant>,
}

impl Bypasses {
    /// The connection for this partition, unless that is the entry node's. A node that may be dead is sent nothing.
    pub fn conn(&self, partition: PartitionId) -> Option<ConnId> {
        let bypass = &self.open[self.place_of(partition)?];
        bypass.has_spoken.then(|| bypass.link.conn())
    }

    /// Takes the advice that came on `conn`, unless the partition has moved on since.
    pub fn on_referral(
        &mut self,
        now: Instant,
        (partition, conn): (PartitionId, ConnId),
        address: &Address,
        net: &mut dyn Network,
    ) {
        let place = self.place_of(partition);
        if place != self.place_of_conn(conn) {
            return;
        }
        let next = place.map_or(0, |place| place + 1);
        let is_new = self.open.iter().all(|it| it.link.address() != address);
        if next == self.open.len() && next < MAX_BYPASSES && is_new && now >= self.may_dial_at {
            marks::reached("producer dialled across a cut");
            self.may_dial_at = now + BETWEEN_DIALS;
            let (mut link, partitions) = (Link::dial(address, net), BTreeMap::new());
            link.doubt();
            tracing::debug!(%address, conn = link.conn().0, "dialling across a cut");
            self.open.push(Bypass { link, has_spoken: false, closes_at: now + LIFETIME, partitions });
        }
        self.move_on(now, partition);
    }

    /// The partition's leader has answered on `conn`, whatever was advised meanwhile.
    pub fn on_leader_found(&mut self, now: Instant, partition: PartitionId, conn: ConnId) {
        self.put(now, partition, self.place_of_conn(conn));
    }

    /// A queue of this partition has got nowhere `since` then.
    pub fn complain(&mut self, now: Instant, partition: PartitionId, since: Instant) {
        let came_at = self.open.iter().find_map(|it| it.partitions.get(&partition));
        if came_at.is_some_and(|at| now - since.max(*at) >= PATIENCE) {
            self.move_on(now, partition);
        }
    }

    /// Call this for every frame that arrives. It says whether a bypass has just become usable.
    pub fn heard(&mut self, conn: ConnId) -> bool {
        self.open.iter_mut().find(|it| it.link.conn() == conn).is_some_and(|bypass| {
            bypass.link.heard();
            !std::mem::replace(&mut bypass.has_spoken, true)
        })
    }

    /// Says whether anything may have been lost with `conn`.
    pub fn on_closed(&mut self, conn: ConnId) -> bool {
        self.open.extract_if(.., |it| it.link.conn() == conn).any(|it| it.has_spoken)
    }

    /// Closes those that are silent or old. It says when it next needs to, and whether anything may be lost.
    pub fn tend(&mut self, now: Instant, waiting: bool, net: &mut dyn Network) -> (Instant, bool) {
        let (mut wake, mut has_lost) = (Instant::NEVER, false);
        self.open.retain_mut(|bypass| match bypass.link.watch(now, waiting || !bypass.has_spoken, net) {
            Ok(due) if now < bypass.closes_at => {
                wake = wake.min(due).min(bypass.closes_at);
                true
            }
            _ => {
                net.close(bypass.link.conn());
                has_lost |= bypass.has_spoken;
                false
            }
        });
        (wake, has_lost)
    }

    fn place_of(&self, partition: PartitionId) -> Option<usize> {
        self.open.iter().position(|it| it.partitions.contains_key(&partition))
    }

    fn place_of_conn(&self, conn: ConnId) -> Option<usize> {
        self.open.iter().position(|it| it.link.conn() == conn)
    }

    /// After the last bypass comes the entry node again.
    fn move_on(&mut self, now: Instant, partition: PartitionId) {
        self.put(now, partition, Some(self.place_of(partition).map_or(0, |place| place + 1)));
    }

    fn put(&mut self, now: Instant, partition: PartitionId, place: Option<usize>) {
        self.open.iter_mut().for_each(|it| _ = it.partitions.remove(&partition));
        if let Some(bypass) = place.and_then(|place| self.open.get_mut(place)) {
            bypass.partitions.insert(partition, now);
        }
    }
}
