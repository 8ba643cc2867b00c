//! Pages of lineage, a few in each turn.
//!
//! A page of deep lineage takes a hundred times as long as any other call. When 2,000 readers ask at once,
//! answering each on arrival would hold up every write for a second. They would all ask again meanwhile,
//! and the node would never catch up. So these calls queue, and a repeat of one that is waiting is free.

use std::collections::VecDeque;

use tidelog_control::Attempt;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, CallId, Request};
use tidelog_protocol::{FastSet, NodeId, codec, marks};
use tidelog_tiering::Pinned;

const MAX_WAITING: usize = 4096;
/// A call carries a checkpoint, which a client can make as large as a frame.
const MAX_WAITING_BYTES: usize = 16 << 20;
pub(super) const PAGES_A_TURN: usize = 2;

#[derive(Default)]
pub(super) struct Listings {
    ready: VecDeque<Listing>,
    /// Those that wait for a page of the map.
    parked: Vec<Listing>,
    waiting_bytes: usize,
    calls: FastSet<(NodeId, ConnId, CallId)>,
}

pub(super) struct Listing {
    pub call: Call,
    pub request: Request,
    /// The pages of the map that it has needed so far, and the one that it needs next.
    pub pages: Pinned,
    pub awaited: Option<Attempt>,
    /// It has come from the controller, and must not go back. Its caller may be another node's.
    pub is_passed_on: bool,
}

impl Listing {
    pub fn new(call: Call, request: Request) -> Self {
        Self { call, request, pages: Pinned::new(), awaited: None, is_passed_on: false }
    }
}

impl Listings {
    /// A call that finds no room is asked again by its client.
    pub fn enqueue(&mut self, listing: Listing) {
        let has_room = self.calls.len() < MAX_WAITING && self.waiting_bytes < MAX_WAITING_BYTES;
        if !has_room || !self.calls.insert(key_of(&listing.call)) {
            return marks::reached("a call for lineage was dropped");
        }
        self.waiting_bytes += codec::encoded_bytes(&listing.request);
        if listing.awaited.is_some() { self.parked.push(listing) } else { self.ready.push_back(listing) }
    }

    pub fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    pub fn next(&mut self) -> Option<Listing> {
        self.ready.pop_front().inspect(|listing| self.forget(listing))
    }

    pub fn take_awaiting(&mut self, page: Attempt) -> Vec<Listing> {
        let taken: Vec<_> = self.parked.extract_if(.., |listing| listing.awaited == Some(page)).collect();
        taken.iter().for_each(|listing| self.forget(listing));
        taken
    }

    fn forget(&mut self, Listing { call, request, .. }: &Listing) {
        self.calls.remove(&key_of(call));
        self.waiting_bytes -= codec::encoded_bytes(request);
    }
}

fn key_of(call: &Call) -> (NodeId, ConnId, CallId) {
    (call.caller.node, call.caller.conn, call.id)
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::BootId;
    use tidelog_protocol::wire::Caller;

    use super::*;

    #[test]
    fn a_few_large_calls_fill_the_queue_until_they_are_answered() {
        let caller = Caller { node: NodeId(1), boot: BootId(1), conn: ConnId(1), relay: None };
        let mut listings = Listings::default();
        for _ in 0..2 {
            for id in (0..100).map(CallId) {
                let stream = "s".repeat(MAX_WAITING_BYTES / 4);
                listings.enqueue(Listing::new(Call { caller, id }, Request::History { stream, after: None }));
            }
            assert_eq!(std::iter::from_fn(|| listings.next()).count(), 4);
        }
    }
}
