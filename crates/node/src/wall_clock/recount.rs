//! Asking a few peers for their clocks, before a record is dated by any clock but this node's own.
//!
//! The controller's word is as old as the reports behind it. If the clocks have been put right since, it would date a record
//! before it was sent, and a read from that time would skip it. So requests wait for a count that began after they came.

use tidelog_protocol::timing::ACK_TIMEOUT;
use tidelog_protocol::{Instant, NodeId};
use tidelog_replica::PartitionRequest;

pub(crate) const MOST_WITNESSES: usize = 4;
/// No other limit counts what waits here.
const MOST_WAITING_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Recount {
    /// In the order in which they came.
    waiting: Vec<PartitionRequest>,
    waiting_bytes: usize,
    count: Option<Count>,
    last_number: u64,
}

struct Count {
    ends_at: Instant,
    awaited: Vec<NodeId>,
    /// With so many more that agree with it, this node's clock is among the majority.
    lacking: usize,
    /// So many requests came before it began.
    covered: usize,
}

impl Recount {
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// It gives all that waits, if that is too much.
    pub fn hold(&mut self, request: PartitionRequest) -> Vec<PartitionRequest> {
        self.waiting_bytes += request.bytes();
        self.waiting.push(request);
        if self.waiting_bytes <= MOST_WAITING_BYTES {
            return Vec::new();
        }
        self.count.iter_mut().for_each(|it| it.covered = 0);
        self.release(self.waiting.len())
    }

    pub fn is_counting(&self) -> bool {
        self.count.is_some()
    }

    /// Gives the number that the answers must have.
    pub fn begin(&mut self, now: Instant, witnesses: &[NodeId]) -> u64 {
        let (lacking, covered) = (witnesses.len().div_ceil(2).max(1), self.waiting.len());
        self.count = Some(Count { ends_at: now + ACK_TIMEOUT, awaited: witnesses.into(), lacking, covered });
        self.last_number += 1;
        self.last_number
    }

    /// Returns whether this node's clock has turned out to be among the majority.
    pub fn on_answer(&mut self, from: NodeId, number: u64, agrees: bool) -> bool {
        let is_awaited = |it: &&mut Count| number == self.last_number && it.awaited.contains(&from);
        let Some(count) = self.count.as_mut().filter(is_awaited) else { return false };
        count.awaited.retain(|it| *it != from);
        count.lacking = count.lacking.saturating_sub(agrees.into());
        count.lacking == 0
    }

    /// The requests whose count is decided, or has run out of time.
    pub fn take_counted(&mut self, now: Instant) -> Vec<PartitionRequest> {
        let ended = self.count.take_if(|it| it.due_at() <= now);
        ended.map_or_else(Vec::new, |it| self.release(it.covered))
    }

    pub fn wake_at(&self) -> Instant {
        self.count.as_ref().map_or(Instant::NEVER, Count::due_at)
    }

    fn release(&mut self, requests: usize) -> Vec<PartitionRequest> {
        self.waiting.drain(..requests).inspect(|it| self.waiting_bytes -= it.bytes()).collect()
    }
}

impl Count {
    fn due_at(&self) -> Instant {
        if (1..=self.awaited.len()).contains(&self.lacking) { self.ends_at } else { Instant(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether these answers of so many witnesses bear this node's clock out, and whether the count is then over.
    fn count(witnesses: u64, answers: &[(u64, bool)]) -> (bool, bool) {
        let mut recount = Recount::default();
        let number = recount.begin(Instant(0), &Vec::from_iter((0..witnesses).map(NodeId)));
        let is_right = answers.iter().any(|(from, agrees)| recount.on_answer(NodeId(*from), number, *agrees));
        (is_right, recount.wake_at() == Instant(0))
    }

    #[test]
    fn a_clock_is_borne_out_by_a_majority_that_includes_itself() {
        assert_eq!(count(2, &[(0, true)]), (true, true));
        assert_eq!(count(2, &[(0, false)]), (false, false));
        assert_eq!(count(2, &[(0, false), (1, false)]), (false, true));
        assert_eq!(count(4, &[(0, true), (0, true), (9, true)]), (false, false));
        assert_eq!(count(4, &[(0, true), (1, true)]), (true, true));
        assert_eq!(count(0, &[]), (false, true));
    }
}
