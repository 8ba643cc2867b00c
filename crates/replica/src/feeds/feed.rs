//! The subscribers of one partition.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidelog_protocol::net::Network;
use tidelog_protocol::wire::Push;
use tidelog_protocol::{Block, Instant, Offset, PageWriter, RangeMap, marks};

use super::Supply;
use super::reads::Reads;
use super::subscriber::{Key, Subscriber};

/// How long readers wait here for a partition to open, or to find a leader, before they are sent away.
const PATIENCE: Duration = Duration::from_millis(500);
/// How often a clogged connection is looked at again.
const UNCLOG_TIME: Duration = Duration::from_millis(10);

pub(super) struct Feed {
    subscribers: Vec<Subscriber>,
    /// For each hash, which subscribers want it. It is rebuilt when it is next needed after a change.
    audience: Option<RangeMap<Vec<usize>>>,
    /// The blocks committed since the last push.
    fresh: Vec<Bytes>,
    /// Since when nothing more can be expected from the replica.
    stuck_since: Option<Instant>,
    /// It has had readers since before the seal. They are about to go on to the children, and must not queue
    /// behind the readers of history for the last few records.
    is_live: bool,
    pub due_at: Instant,
}

/// A page being filled from fresh blocks.
enum Draft {
    /// The subscriber is behind, or can take nothing.
    Excluded,
    Empty,
    Filling(PageWriter),
    /// The allowance ran out before this offset.
    Full(PageWriter, Offset),
}

impl Feed {
    pub fn new() -> Self {
        let (subscribers, audience, fresh, stuck_since) = Default::default();
        Self { subscribers, audience, fresh, stuck_since, is_live: false, due_at: Instant::NEVER }
    }

    pub fn add(&mut self, subscriber: Subscriber) {
        self.subscribers.push(subscriber);
        self.audience = None;
    }

    /// Returns whether that was the last one.
    pub fn remove(&mut self, key: Key) -> bool {
        self.subscribers.retain(|subscriber| subscriber.key != key);
        self.audience = None;
        self.subscribers.is_empty()
    }

    pub fn find(&mut self, key: Key) -> Option<&mut Subscriber> {
        self.subscribers.iter_mut().find(|subscriber| subscriber.key == key)
    }

    pub fn on_committed(&mut self, block: Bytes) {
        self.fresh.push(block);
    }

    /// Sends what can be sent, and queues those who are behind in `reads`. Returns when to be called
    /// again, and the subscriptions that have ended.
    pub fn serve(
        &mut self,
        now: Instant,
        supply: &Supply,
        reads: &mut Reads,
        net: &mut dyn Network,
    ) -> (Instant, Vec<Key>) {
        self.is_live |= !matches!(supply, Supply::Sealed(..));
        let reads = if self.is_live { &mut reads.live } else { &mut reads.history };
        let is_stuck = matches!(supply, Supply::Coming | Supply::Stranded(_));
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        let offsets = match supply {
            Supply::Coming | Supply::Absent => 0..0,
            Supply::Open(offsets, _) | Supply::Stranded(offsets) => offsets.clone(),
            Supply::Sealed(start, succession) => *start..succession.end,
        };
        self.subscribers
            .iter_mut()
            .filter(|it| !it.reading)
            .for_each(|it| it.next = it.next.max(offsets.start));
        self.push_fresh(now, net);

        let (mut again_at, mut ended) = (Instant::NEVER, Vec::new());
        for subscriber in self.subscribers.iter_mut().filter(|subscriber| !subscriber.reading) {
            if subscriber.next < offsets.end {
                again_at = again_at.min(catch_up(subscriber, now, reads, net));
                continue;
            }
            let give_up_at =
                self.stuck_since.map_or(Instant::NEVER, |at| at.max(subscriber.subscribed_at) + PATIENCE);
            let farewell = match supply {
                Supply::Sealed(_, succession) => Some(Push::Finished(succession.clone())),
                Supply::Absent => Some(Push::Elsewhere),
                Supply::Coming | Supply::Stranded(_) => (now >= give_up_at).then_some(Push::Elsewhere),
                Supply::Open(_, leader) => {
                    subscriber.hint_leader(*leader, net);
                    None
                }
            };
            if farewell.is_some() || now >= subscriber.progress_due_at() {
                subscriber.tell_progress(now, net);
            }
            match farewell {
                Some(farewell) => {
                    subscriber.push(farewell, net);
                    ended.push(subscriber.key);
                }
                None => again_at = again_at.min(give_up_at).min(subscriber.progress_due_at()),
            }
        }
        (again_at, ended)
    }

    /// Deals the fresh blocks out to the subscribers that have reached them.
    fn push_fresh(&mut self, now: Instant, net: &mut dyn Network) {
        let fresh = std::mem::take(&mut self.fresh);
        let blocks: Vec<_> = fresh.iter().filter_map(|block| Block::parse(block).ok()).collect();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        // A replica that starts over replays blocks that it has given before.
        if !blocks.is_sorted_by(|a, b| a.end_offset() == b.first_offset) {
            return;
        }
        let is_ready = |it: &Subscriber| {
            it.next >= first.first_offset && !it.reading && it.allowance() > 0 && !it.is_clogged(net)
        };
        let mut drafts: Vec<_> = self
            .subscribers
            .iter()
            .map(|it| if is_ready(it) { Draft::Empty } else { Draft::Excluded })
            .collect();
        let audience = self.audience.get_or_insert_with(|| audience_of(&self.subscribers));
        for block in &blocks {
            for (offset, record, encoded) in block.iter() {
                for &slot in audience.get(record.hash) {
                    drafts[slot].add(&self.subscribers[slot], (offset, block, encoded));
                }
            }
        }
        for (subscriber, draft) in self.subscribers.iter_mut().zip(drafts) {
            match draft {
                Draft::Excluded => {}
                Draft::Empty => subscriber.next = subscriber.next.max(last.end_offset()),
                Draft::Filling(page) => subscriber.send(now, page.finish(last.end_offset()), net),
                Draft::Full(page, next) => subscriber.send(now, page.finish(next), net),
            }
        }
    }
}

impl Draft {
    fn add(&mut self, subscriber: &Subscriber, (offset, block, encoded): (Offset, &Block<'_>, &[u8])) {
        if offset < subscriber.next {
            return;
        }
        if let Self::Empty = self {
            *self = Self::Filling(subscriber.begin_page());
        }
        if let Self::Filling(page) = self {
            page.push(offset, block.saved_at, encoded);
            if page.bytes() >= subscriber.allowance()
                && let Self::Filling(page) = std::mem::replace(self, Self::Excluded)
            {
                marks::reached("reader ran out of credit");
                *self = Self::Full(page, offset + 1);
            }
        }
    }
}

/// Queues a read if the subscriber can take a page. Returns when to look at it again.
fn catch_up(
    subscriber: &mut Subscriber,
    now: Instant,
    reads: &mut VecDeque<Key>,
    net: &mut dyn Network,
) -> Instant {
    if subscriber.is_clogged(net) {
        return now + UNCLOG_TIME;
    }
    if subscriber.allowance() > 0 {
        // The page that is read will begin at `next`, so the last one must end there.
        subscriber.tell_progress(now, net);
        subscriber.reading = true;
        reads.push_back(subscriber.key);
    }
    Instant::NEVER
}

fn audience_of(subscribers: &[Subscriber]) -> RangeMap<Vec<usize>> {
    let mut audience = RangeMap::<Vec<usize>>::default();
    for (slot, subscriber) in subscribers.iter().enumerate() {
        audience.update(subscriber.range, |slots| slots.push(slot));
    }
    audience
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::net::ConnId;
    use tidelog_protocol::wire::{Subscription, SubscriptionId, Succession};
    use tidelog_protocol::{Address, HashRange, PartitionId};

    use super::*;

    struct Void;

    impl Network for Void {
        fn dial(&mut self, _: &Address) -> ConnId {
            ConnId(0)
        }

        fn outbox(&mut self, _: ConnId) -> Option<&mut Vec<u8>> {
            None
        }

        fn backlog(&self, _: ConnId) -> usize {
            0
        }

        fn close(&mut self, _: ConnId) {}
    }

    /// The reads that a subscriber from offset 0 leads to, when its partition goes through `supplies`.
    fn reads_after(supplies: &[Supply]) -> Reads {
        let (mut feed, mut reads, now) = (Feed::new(), Reads::default(), Instant(0));
        let (id, partition, range) = (SubscriptionId(1), PartitionId(1), HashRange::ALL);
        feed.add(Subscriber::new(now, ConnId(1), &Subscription { id, partition, range, from: 0, credit: 1 }));
        supplies.iter().for_each(|supply| _ = feed.serve(now, supply, &mut reads, &mut Void));
        reads
    }

    #[test]
    fn a_reader_that_was_there_before_the_seal_does_not_queue_with_history() {
        let sealed = || Supply::Sealed(0, Succession { end: 10, children: Vec::new() });
        assert_eq!(reads_after(&[sealed()]).history.len(), 1);
        assert_eq!(reads_after(&[Supply::Open(0..0, None), sealed()]).live.len(), 1);
    }
}
