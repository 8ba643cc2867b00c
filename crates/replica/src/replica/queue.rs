//! The queue in which requests wait through an election, a reshard or a busy spell, and when they are turned away.

use tidelog_protocol::{Instant, marks};

use super::Replica;
use super::overtaking::bring_light_forward;
use crate::{Effect, Outlook, PartitionRequest};

/// How much may wait for one partition before producers are told to slow down.
const MAX_WAITING_BYTES: usize = 8 << 20;
/// Requests of up to this size have a little more, so that a light caller gets in while heavy ones keep the queue full.
const SMALL_REQUEST_BYTES: usize = 4 << 10;

impl Replica {
    /// Queues a request for the next [`advance`](Self::advance), or gives it back if too much is waiting.
    pub fn submit(&mut self, now: Instant, mut request: PartitionRequest) -> Option<PartitionRequest> {
        let slack_bytes = if request.bytes() <= SMALL_REQUEST_BYTES { MAX_WAITING_BYTES / 8 } else { 0 };
        if self.waiting_bytes >= MAX_WAITING_BYTES + slack_bytes {
            marks::reached("partition's queue is full");
            return Some(request);
        }
        if self.has_leftovers {
            request.unshare();
        }
        self.waiting_bytes += request.bytes();
        self.waiting.push_back((now, request));
        None
    }

    /// No request shares its memory once it has missed a chance to be proposed, or has joined one that did.
    pub(super) fn unshare_leftovers(&mut self) {
        if !std::mem::replace(&mut self.has_leftovers, !self.waiting.is_empty()) {
            self.waiting.iter_mut().for_each(|(_, request)| request.unshare());
        }
    }

    pub(super) fn bring_light_forward(&mut self, most_bytes: usize) -> usize {
        let requests = self.waiting.len();
        let (count, has_seen_all) = bring_light_forward(&mut self.waiting, most_bytes);
        self.may_hide_light_callers = !has_seen_all;
        self.waiting_bytes += (self.waiting.len() - requests) * size_of::<PartitionRequest>();
        count
    }

    /// While the disk is busy or the brake is on, light callers are not refused for the heavy ones' queue.
    pub(super) fn refuse_overdue(&mut self, now: Instant, outlook: Outlook<'_>, effects: &mut Vec<Effect>) {
        let hold_time = self.hold_time;
        let is_overdue = |(since, _): &mut (Instant, PartitionRequest)| *since + hold_time <= now;
        let mut spared = Vec::new();
        if self.is_slowed(outlook) && self.takes_writes() && self.waiting.front_mut().is_some_and(is_overdue)
        {
            let count = self.bring_light_forward(outlook.light_bytes);
            spared.extend(self.waiting.drain(..count).map(|(_, request)| request));
        }
        while let Some((_, request)) = self.waiting.pop_front_if(is_overdue) {
            marks::reached("request waited too long");
            self.waiting_bytes -= request.bytes();
            let answer = if self.takes_writes() { request.busy() } else { request.unavailable() };
            effects.push(Effect::Answer(request.caller, answer));
        }
        spared.into_iter().rev().for_each(|request| self.waiting.push_front((now, request)));
    }

    /// Gives up every request that is waiting.
    pub fn take_waiting(&mut self) -> impl Iterator<Item = PartitionRequest> {
        self.waiting_bytes = 0;
        self.waiting.drain(..).map(|(_, request)| request)
    }
}
