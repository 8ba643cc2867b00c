//! Pages of lineage, a few in each turn.
//!
//! A page of deep lineage takes a hundred times as long as any other call. When 2,000 readers ask at once,
//! answering each on arrival would hold up every write for a second. They would all ask again meanwhile,
//! and the node would never catch up. So these calls queue, and a repeat of one that is waiting is free.

use std::collections::VecDeque;

use tidelog_protocol::net::ConnId;
use tidelog_protocol::wire::{Call, CallId, Request};
use tidelog_protocol::{FastSet, Instant, marks};

use crate::Node;

const MAX_WAITING: usize = 4096;
const PAGES_A_TURN: usize = 2;

#[derive(Default)]
pub(crate) struct Listings {
    waiting: VecDeque<(Call, Request)>,
    calls: FastSet<(ConnId, CallId)>,
}

impl Listings {
    /// A call that finds no room is asked again by its client.
    pub fn enqueue(&mut self, call: Call, request: Request) {
        if self.waiting.len() < MAX_WAITING && self.calls.insert((call.caller.conn, call.id)) {
            self.waiting.push_back((call, request));
        } else {
            marks::reached("a call for lineage was dropped");
        }
    }

    fn next(&mut self) -> Option<(Call, Request)> {
        self.waiting.pop_front().inspect(|(call, _)| _ = self.calls.remove(&(call.caller.conn, call.id)))
    }
}

impl Node {
    /// Answers the next few, and says when to be called again.
    pub(crate) fn turn_listings(&mut self) -> Instant {
        let mut answered = 0;
        while answered < PAGES_A_TURN
            && let Some((call, request)) = self.listings.next()
        {
            if self.clients.greeted.contains(&call.caller.conn) {
                self.answer_from_own_map(call, request);
                answered += 1;
            }
        }
        if self.listings.waiting.is_empty() { Instant::NEVER } else { self.base.now.instant }
    }
}
