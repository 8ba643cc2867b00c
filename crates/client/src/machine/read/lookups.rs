//! Questions about lineage that are waiting for their answers.

use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{CallId, Request};
use tidelog_protocol::{HashRange, Instant, PartitionId};

use super::position::Position;
use crate::machine::{Answer, Endpoints};

const MAX_OPEN: usize = 4;
/// With this many partitions known, the reader does without looking further ahead.
const MAX_KNOWN: usize = 16_384;

#[derive(Debug, Default)]
pub(super) struct Lookups {
    /// Each call, and the range that its answer places. One that only looks ahead has none.
    open: Vec<(CallId, Option<HashRange>)>,
    look_ahead_from: Instant,
}

impl Lookups {
    /// Asks where the hashes of `range` are. It gives false if that has to wait.
    pub fn place(&mut self, range: HashRange, position: &Position, endpoints: &mut Endpoints) -> bool {
        if self.open.iter().any(|(_, asked)| asked.is_some_and(|asked| asked.covers(range))) {
            return true;
        }
        let has_room = self.open.len() < MAX_OPEN;
        if has_room {
            let request = Request::Lineage { from: position.checkpoint(range), after: PartitionId(0) };
            self.open.push((endpoints.call(request), Some(range)));
        }
        has_room
    }

    /// Asks for the lineage from `first` on, or says when to try again.
    pub fn look_ahead(
        &mut self,
        now: Instant,
        first: PartitionId,
        position: &Position,
        endpoints: &mut Endpoints,
    ) -> Instant {
        let is_asked = self.open.iter().any(|(_, places)| places.is_none());
        let Some(range) = position.hull().filter(|_| !is_asked && position.known_count() < MAX_KNOWN) else {
            return Instant::NEVER;
        };
        if self.look_ahead_from > now {
            return self.look_ahead_from;
        }
        // A node whose map is behind cannot list what is missing, and is not to be asked in a tight loop.
        self.look_ahead_from = now + RETRY;
        let after = PartitionId(first.0.saturating_sub(1));
        self.open.push((endpoints.call(Request::Lineage { from: position.checkpoint(range), after }), None));
        Instant::NEVER
    }

    /// An answer that has come, and the range that it places.
    pub fn take_answer(&mut self, endpoints: &mut Endpoints) -> Option<(Answer, Option<HashRange>)> {
        let mut calls = self.open.iter().enumerate();
        let (index, answer) =
            calls.find_map(|(index, (call, _))| Some((index, endpoints.take_answer(*call)?)))?;
        Some((answer, self.open.remove(index).1))
    }

    /// An answer holds only for the offsets that it was asked with, or higher ones.
    pub fn cancel_all(&mut self, endpoints: &mut Endpoints) {
        self.open.drain(..).for_each(|(call, _)| endpoints.cancel(call));
    }
}
