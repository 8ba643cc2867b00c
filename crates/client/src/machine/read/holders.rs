//! A reader's connections to the nodes that hold its partitions, and its opinion of each.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{ClientFrame, Subscription, SubscriptionId};
use tidelog_protocol::{FastMap, Instant, Member, NodeId, Offset, marks};

use super::position::Leg;
use crate::machine::Link;

/// How long a node that failed or was slow is the last to be asked.
const DISTRUST_FOR: Duration = Duration::from_secs(10);
/// The same for one that says itself that the cluster has found it slow.
const QUARANTINE_FOR: Duration = Duration::from_secs(60);
/// How long a connection without subscriptions is kept for the next partition.
const KEEP_IDLE_FOR: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Holders {
    connections: BTreeMap<NodeId, Connection>,
    distrusted_until: FastMap<NodeId, Instant>,
    subscriptions: FastMap<SubscriptionId, (Leg, NodeId)>,
    last_id: u64,
    /// Subscriptions that have been ended where there was no network to say so.
    cancelled: Vec<(ConnId, SubscriptionId)>,
}

#[derive(Debug)]
struct Connection {
    link: Link,
    subscriptions: usize,
    last_used: Instant,
    has_answered: bool,
}

impl Connection {
    fn dial(holder: &Member, net: &mut dyn Network) -> Self {
        let link = Link::dial(&holder.address, net);
        Self { link, subscriptions: 0, last_used: Instant::NEVER, has_answered: false }
    }
}

impl Holders {
    pub fn is_connected(&self, node: NodeId) -> bool {
        self.connections.contains_key(&node)
    }

    pub fn trusts(&self, now: Instant, node: NodeId) -> bool {
        self.distrusted_until.get(&node).is_none_or(|until| *until <= now)
    }

    /// Whether `node` is known to be slow. One that is merely distrusted may only have been busy.
    pub fn quarantines(&self, now: Instant, node: NodeId) -> bool {
        !self.trusts(now + DISTRUST_FOR, node)
    }

    pub fn distrust(&mut self, now: Instant, node: NodeId) {
        self.distrust_until(now, node, now + DISTRUST_FOR);
    }

    /// The node at the end of `conn` says that it is slow.
    pub fn on_slow(&mut self, now: Instant, conn: ConnId) {
        if let Some((node, _)) = self.connections.iter().find(|(_, it)| it.link.conn() == conn) {
            self.distrust_until(now, *node, now + QUARANTINE_FOR);
        }
    }

    fn distrust_until(&mut self, now: Instant, node: NodeId, at_least: Instant) {
        self.distrusted_until.retain(|_, until| *until > now);
        let until = self.distrusted_until.entry(node).or_default();
        *until = at_least.max(*until);
    }

    /// Whether `holder` has answered on the present connection. If there is none, it is dialled and pinged.
    pub fn probe(&mut self, holder: &Member, net: &mut dyn Network) -> bool {
        let connection = self.connections.entry(holder.id).or_insert_with(|| {
            let connection = Connection::dial(holder, net);
            net.send(connection.link.conn(), &ClientFrame::Ping);
            connection
        });
        connection.has_answered
    }

    pub fn subscribe(
        &mut self,
        holder: &Member,
        leg: Leg,
        from: Offset,
        credit: u32,
        net: &mut dyn Network,
    ) -> SubscriptionId {
        let connection = self.connections.entry(holder.id).or_insert_with(|| Connection::dial(holder, net));
        self.last_id += 1;
        let (id, Leg { partition, range }) = (SubscriptionId(self.last_id), leg);
        net.send(
            connection.link.conn(),
            &ClientFrame::Subscribe(Subscription { id, partition, range, from, credit }),
        );
        connection.subscriptions += 1;
        self.subscriptions.insert(id, (leg, holder.id));
        id
    }

    pub fn grant(&mut self, node: NodeId, id: SubscriptionId, credit: u32, net: &mut dyn Network) {
        if let Some(connection) = self.connections.get(&node) {
            net.send(connection.link.conn(), &ClientFrame::Credit(id, credit));
        }
    }

    /// Ends a subscription that the node thinks is still going.
    pub fn cancel(&mut self, id: SubscriptionId) {
        if let Some(conn) = self.forget(id) {
            self.cancelled.push((conn, id));
        }
    }

    /// Forgets a subscription that the node has ended.
    pub fn forget(&mut self, id: SubscriptionId) -> Option<ConnId> {
        let (_, node) = self.subscriptions.remove(&id)?;
        let connection = self.connections.get_mut(&node)?;
        connection.subscriptions -= 1;
        Some(connection.link.conn())
    }

    /// What a subscription reads, if it is still going.
    pub fn leg_of(&self, id: SubscriptionId) -> Option<Leg> {
        self.subscriptions.get(&id).map(|(leg, _)| *leg)
    }

    /// Call this for every frame that arrives. It gives whether that is the connection's first.
    pub fn heard(&mut self, conn: ConnId) -> bool {
        self.connections.values_mut().find(|it| it.link.conn() == conn).is_some_and(|connection| {
            connection.link.heard();
            !std::mem::replace(&mut connection.has_answered, true)
        })
    }

    /// Gives up on the node at the end of `conn`, and on every subscription there.
    pub fn lose(&mut self, now: Instant, conn: ConnId) {
        if let Some((node, _)) = self.connections.extract_if(.., |_, it| it.link.conn() == conn).next() {
            self.subscriptions.retain(|_, (_, holder)| *holder != node);
            self.distrust(now, node);
        }
    }

    /// Pings quiet nodes and closes idle connections. It gives when it next needs to, and the
    /// connections that have fallen silent.
    pub fn tend(&mut self, now: Instant, net: &mut dyn Network) -> (Instant, Vec<ConnId>) {
        for (conn, id) in self.cancelled.drain(..) {
            net.send(conn, &ClientFrame::Unsubscribe(id));
        }
        let (mut wake, mut silent) = (Instant::NEVER, Vec::new());
        self.connections.retain(|_, Connection { link, subscriptions, last_used, .. }| {
            let in_use = *subscriptions > 0;
            *last_used = if in_use { Instant::NEVER } else { now.min(*last_used) };
            let close_at = *last_used + KEEP_IDLE_FOR;
            if close_at <= now {
                net.close(link.conn());
                return false;
            }
            match link.watch(now, in_use, net) {
                Ok(due) => wake = wake.min(due).min(close_at),
                Err(_) => {
                    marks::reached("reader left a silent holder");
                    net.close(link.conn());
                    silent.push(link.conn());
                }
            }
            true
        });
        (wake, silent)
    }
}
