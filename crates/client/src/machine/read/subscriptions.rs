//! A reader's subscriptions: which leg each reads, and on which connection.

use tidelog_protocol::net::{ConnId, Network};
use tidelog_protocol::wire::{ClientFrame, Subscription, SubscriptionId};
use tidelog_protocol::{Anchor, FastMap, Instant, Offset, Sieve, StreamId};

use super::position::Leg;
use crate::machine::Endpoints;

#[derive(Debug, Default)]
pub(super) struct Subscriptions {
    open: FastMap<SubscriptionId, (Leg, ConnId)>,
    last_id: u64,
    pub sieve: Option<Box<Sieve>>,
    /// Those that have ended since the last turn, with their ids if the node has yet to be told.
    ended: Vec<(ConnId, Option<SubscriptionId>)>,
}

impl Subscriptions {
    pub fn above(last_id: u64) -> Self {
        Self { last_id, ..Self::default() }
    }

    /// Subscribes on a connection that has been [acquired](Endpoints::acquire) for it.
    pub fn open(
        &mut self,
        conn: ConnId,
        (stream, leg): (StreamId, Leg),
        (from, anchor): (Offset, Anchor),
        credit: u32,
        net: &mut dyn Network,
    ) -> SubscriptionId {
        self.last_id += 1;
        let id = SubscriptionId(self.last_id).naming(stream).warning_of_repeats();
        let (Leg { partition, range }, sieve) = (leg, self.sieve.clone());
        net.send(
            conn,
            &ClientFrame::Subscribe(Subscription { id, partition, range, from, credit, anchor, sieve }),
        );
        self.open.insert(id, (leg, conn));
        id
    }

    /// Ends a subscription that the node thinks is still going.
    pub fn cancel(&mut self, id: SubscriptionId) {
        self.ended.extend(self.open.remove(&id).map(|(_, conn)| (conn, Some(id))));
    }

    /// Forgets a subscription that the node has ended.
    pub fn forget(&mut self, id: SubscriptionId) {
        self.ended.extend(self.open.remove(&id).map(|(_, conn)| (conn, None)));
    }

    /// What a subscription reads, if it is still going.
    pub fn leg_of(&self, id: SubscriptionId) -> Option<Leg> {
        self.open.get(&id).map(|(leg, _)| *leg)
    }

    /// Forgets those whose connections are gone, and says whether there were any.
    pub fn forget_lost(&mut self, endpoints: &Endpoints) -> bool {
        self.open.extract_if(|_, (_, conn)| !endpoints.is_open(*conn)).count() > 0
    }

    /// Tells the nodes of those that were cancelled, and gives the connections back.
    pub fn flush(&mut self, now: Instant, endpoints: &mut Endpoints, net: &mut dyn Network) {
        for (conn, cancelled) in self.ended.drain(..) {
            if let Some(id) = cancelled {
                net.send(conn, &ClientFrame::Unsubscribe(id));
            }
            endpoints.release(now, conn);
        }
    }
}
