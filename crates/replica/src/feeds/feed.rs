//! The subscribers of one partition.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::net::Network;
use tidelog_protocol::wire::Push;
use tidelog_protocol::work::{self, Task};
use tidelog_protocol::{Anchor, HashRange, Instant, NodeId, Offset, StreamId};

use super::anchor_check::AnchorCheck;
use super::fresh::Fresh;
use super::packing::Packing;
use super::preparing::{Parcels, Prepared};
use super::reads::{Kind, Reads};
use super::subscriber::{Key, Subscriber};
use super::{Scratch, Supply};
use crate::CommittedBlock;

/// How long readers wait here for a partition to open, or to find a leader, before they are sent away.
const PATIENCE: Duration = Duration::from_millis(500);
/// How often a clogged connection is looked at again.
pub(super) const UNCLOG_TIME: Duration = Duration::from_millis(10);
/// Room for so many is kept from one push to the next.
const USUAL_FRESH_BLOCKS: usize = 4;

pub(super) struct Feed {
    subscribers: BTreeMap<Key, Subscriber>,
    /// The blocks committed since the last push.
    fresh: Vec<CommittedBlock>,
    /// The task that has the first of those, until the next push.
    preparing: Option<Task<Prepared>>,
    parcels: Parcels,
    /// Since when nothing more can be expected from the replica.
    stuck_since: Option<Instant>,
    /// It has had readers since before the seal. Otherwise the partition's end may be long past, and to be near it is no sign
    /// of a short lag.
    has_seen_it_open: bool,
    /// Where the partition ends, if it is read from the object store.
    released_end: Option<Offset>,
    pub due_at: Instant,
    /// The anchor at the end of the supply that it is next served from.
    pub tail: Anchor,
    /// Whose share its subscriptions count towards, if the map knew its partition.
    pub stream: Option<StreamId>,
}

impl Feed {
    pub fn new(stream: Option<StreamId>) -> Self {
        let (subscribers, fresh, stuck_since) = Default::default();
        Self {
            subscribers,
            fresh,
            preparing: None,
            parcels: Parcels::default(),
            stuck_since,
            has_seen_it_open: false,
            released_end: None,
            due_at: Instant::NEVER,
            tail: Anchor::NONE,
            stream,
        }
    }

    pub fn add(&mut self, subscriber: Subscriber) {
        self.subscribers.insert(subscriber.key, subscriber);
    }

    /// Returns whether that was the last one.
    pub fn remove(&mut self, key: Key) -> bool {
        self.subscribers.remove(&key);
        self.subscribers.is_empty()
    }

    pub fn find(&mut self, key: Key) -> Option<&mut Subscriber> {
        self.subscribers.get_mut(&key)
    }

    /// The hashes that a subscriber reads from the object store, unless it has had them all.
    pub fn unfinished_object_read(&self, key: Key) -> Option<HashRange> {
        let end = self.released_end?;
        self.subscribers.get(&key).filter(|it| it.next < end).map(|it| it.range)
    }

    /// Reports the ranges of the object store's readers that have just become idle, and says when the next may.
    pub fn find_idle(&mut self, now: Instant, mut report: impl FnMut(HashRange)) -> Instant {
        let mut next_at = Instant::NEVER;
        if self.released_end.is_some() {
            for subscriber in self.subscribers.values_mut() {
                if subscriber.idle_at() <= now {
                    subscriber.mark_idle();
                    report(subscriber.range);
                }
                next_at = next_at.min(subscriber.idle_at());
            }
        }
        next_at
    }

    pub fn ranges_being_read(&self) -> impl Iterator<Item = HashRange> {
        self.subscribers.values().filter(|it| !it.is_idle()).map(|it| it.range)
    }

    pub fn on_committed(&mut self, block: CommittedBlock) {
        self.fresh.push(block);
    }

    /// Has its readers' parcels made ahead, if the fresh blocks are worth a task and fit in `room_bytes`. Says whether so.
    pub fn prepare_push(
        &mut self,
        now: Instant,
        room_bytes: &mut usize,
        packing: &Packing,
        net: &dyn Network,
    ) -> bool {
        let bytes = self.fresh.iter().map(|block| block.record_bytes()).sum();
        let begins = self.preparing.is_none() && work::is_worth_sharing(bytes) && bytes <= *room_bytes;
        if begins {
            *room_bytes -= bytes;
            let offsets = self.fresh[0].first_offset()..self.fresh[self.fresh.len() - 1].end_offset();
            let ready = self
                .subscribers
                .values()
                .filter(|it| offsets.contains(&it.next) && it.can_take_more(now, net));
            let (orders, packing) = (ready.map(|it| it.order(net)), packing.fork(self.stream));
            let (blocks, parcels) = (std::mem::take(&mut self.fresh), std::mem::take(&mut self.parcels));
            self.preparing = Some(parcels.prepare((blocks, bytes), orders, packing));
        }
        begins
    }

    pub fn warn_of_repeats(&mut self, net: &mut dyn Network) {
        self.subscribers.values_mut().for_each(|subscriber| subscriber.warn_of_repeats(net));
    }

    pub fn say_behind(&mut self, now: Instant, leader: Option<NodeId>, net: &mut dyn Network) {
        self.subscribers.values_mut().for_each(|subscriber| subscriber.say_behind(now, leader, net));
    }

    /// Sends what can be sent, and queues those who are behind in `reads`. Returns when to be called
    /// again, and the subscriptions that have ended.
    pub fn serve(
        &mut self,
        now: Instant,
        supply: &Supply,
        (reads, scratch): (&mut Reads, &mut Scratch),
        net: &mut dyn Network,
    ) -> (Instant, Vec<Key>) {
        self.released_end = match supply {
            Supply::Released(_, succession) => Some(succession.end),
            Supply::BadObject(offsets, _) => Some(offsets.end),
            _ => None,
        };
        let is_released = self.released_end.is_some() || matches!(supply, Supply::Fetching);
        self.has_seen_it_open |= !is_released && !matches!(supply, Supply::Sealed(..));
        let is_stuck = matches!(supply, Supply::Coming | Supply::Stranded(_));
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        let offsets = match supply {
            Supply::Coming | Supply::Absent | Supply::Lost | Supply::Torn | Supply::Fetching => 0..0,
            Supply::Open(offsets, _) | Supply::Stranded(offsets) | Supply::BadObject(offsets, _) => {
                offsets.clone()
            }
            Supply::Sealed(start, succession) | Supply::Released(start, succession) => *start..succession.end,
        };
        let may_grow = self.released_end.is_none() && !matches!(supply, Supply::Sealed(..));
        for subscriber in self.subscribers.values_mut().filter(|it| !it.reading) {
            (subscriber.next, subscriber.tail) = (subscriber.next.max(offsets.start), self.tail);
            subscriber.check.on_log(&offsets, self.tail, may_grow);
            subscriber.confirm_anchor(net);
        }
        // Its replica may commit, or replay its log, while the node must not serve it.
        if matches!(supply, Supply::Absent | Supply::Torn) {
            self.preparing.take().into_iter().for_each(|task| _ = task.join());
            self.fresh.clear();
        }
        self.push_fresh(now, scratch, net);

        let (mut again_at, mut ended) = (Instant::NEVER, Vec::new());
        for subscriber in self.subscribers.values_mut().filter(|subscriber| !subscriber.reading) {
            if subscriber.check == AnchorCheck::Contradicted {
                subscriber.push(Push::OtherHistory, net);
                ended.push(subscriber.key);
                continue;
            }
            if subscriber.first_needed() < offsets.end {
                let kind = match self.has_seen_it_open && subscriber.is_live(now, offsets.end) {
                    _ if is_released => Kind::Released,
                    true => Kind::Live,
                    false => Kind::History(self.stream),
                };
                again_at = again_at.min(catch_up(subscriber, now, (reads, kind), net));
                continue;
            }
            subscriber.on_caught_up(now);
            let give_up_at =
                self.stuck_since.map_or(Instant::NEVER, |at| at.max(subscriber.subscribed_at) + PATIENCE);
            let farewell = match supply {
                Supply::Sealed(_, succession) | Supply::Released(_, succession) => {
                    Some(Push::Finished(succession.clone()))
                }
                Supply::Fetching => None,
                Supply::BadObject(_, object) => Some(Push::BadObject(object.clone())),
                Supply::Lost => Some(Push::Damaged),
                Supply::Torn => Some(Push::Torn),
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
        let is_waiting = |it: &&mut Subscriber| {
            it.reading && (is_released || it.limited_payer().is_some()) || matches!(supply, Supply::Fetching)
        };
        for subscriber in self.subscribers.values_mut().filter(is_waiting) {
            again_at = again_at.min(subscriber.keep_alive(now, net));
        }
        (again_at, ended)
    }

    /// Sends the fresh blocks to the subscribers that have reached them. Each is sent its part before the next one's is made,
    /// so a connection with many subscriptions is soon seen to be clogged.
    fn push_fresh(&mut self, now: Instant, scratch: &mut Scratch, net: &mut dyn Network) {
        if let Some(mut prepared) = self.preparing.take().map(Task::join) {
            prepared.blocks.append(&mut self.fresh);
            (self.fresh, self.parcels) = (prepared.blocks, prepared.parcels);
            scratch.packing.merge(prepared.packing);
        }
        if let Some(fresh) = Fresh::new(&self.fresh) {
            for subscriber in self.subscribers.values_mut() {
                // Storage reports a block that is damaged, when the readers come to it there.
                if fresh.is_spent(net)
                    || fresh.push_to(now, subscriber, (&mut self.parcels, scratch), net).is_err()
                {
                    break;
                }
            }
        }
        self.parcels.clear();
        self.fresh.clear();
        self.fresh.shrink_to(USUAL_FRESH_BLOCKS);
    }
}

/// Queues a read if the subscriber can take a page. Returns when to look at it again.
fn catch_up(
    subscriber: &mut Subscriber,
    now: Instant,
    (reads, kind): (&mut Reads, Kind),
    net: &mut dyn Network,
) -> Instant {
    if subscriber.is_clogged(net) {
        return now + UNCLOG_TIME;
    }
    if subscriber.allowance(net.pressure()) > 0 {
        // The page that is read will begin at `next`, so the last one must end there.
        subscriber.tell_progress(now, net);
        subscriber.reading = true;
        match subscriber.limited_payer() {
            Some(payer) => reads.throttled.push(payer, kind, subscriber.key),
            None => reads.push(kind, subscriber.key),
        }
    }
    Instant::NEVER
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::net::ConnId;
    use tidelog_protocol::wire::{NodeFrame, Subscription, SubscriptionId, Succession};
    use tidelog_protocol::{Address, KeyHash, PartitionId, Record, Timestamp};

    use super::super::tests::{block_of, noise};
    use super::*;

    /// Connections whose clients never read.
    #[derive(Default)]
    struct Deaf(BTreeMap<ConnId, Vec<u8>>);

    impl Network for Deaf {
        fn dial(&mut self, _: &Address) -> ConnId {
            ConnId(0)
        }

        fn outbox(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
            Some(self.0.entry(conn).or_default())
        }

        fn backlog(&self, conn: ConnId) -> usize {
            self.0.get(&conn).map_or(0, Vec::len)
        }

        fn close(&mut self, _: ConnId) {}
    }

    /// The reads that a subscriber from offset 0 leads to, when its partition goes through `supplies`.
    fn reads_after(supplies: &[Supply]) -> Reads {
        let (mut feed, mut reads, now) = (Feed::new(None), Reads::default(), Instant(0));
        let (id, partition, range) = (SubscriptionId(1), PartitionId(1), HashRange::ALL);
        feed.add(Subscriber::new(
            now,
            ConnId(1),
            &Subscription {
                id,
                partition,
                range,
                from: 0,
                credit: 1,
                anchor: Default::default(),
                sieve: None,
            },
        ));
        supplies.iter().for_each(|supply| {
            _ = feed.serve(now, supply, (&mut reads, &mut Scratch::default()), &mut Deaf::default())
        });
        reads
    }

    #[test]
    fn a_reader_that_was_there_before_the_seal_does_not_queue_with_history() {
        let sealed =
            || Supply::Sealed(0, Succession { end: 10, last_saved_at: Timestamp(1), children: Vec::new() });
        assert_eq!(reads_after(&[sealed()]).history.len(), 1);
        assert_eq!(reads_after(&[Supply::Open(0..0, None), sealed()]).live.len(), 1);
    }

    #[test]
    fn a_reader_far_behind_in_an_open_partition_reads_history_unless_it_has_just_been_at_the_end() {
        let open = |end| Supply::Open(0..end, None);
        assert_eq!(reads_after(&[open(100_000)]).history.len(), 1);
        assert_eq!(reads_after(&[open(100)]).live.len(), 1);
        assert_eq!(reads_after(&[open(0), open(100_000)]).live.len(), 1);
    }

    #[test]
    fn a_block_that_is_committed_while_its_partition_is_withheld_is_not_pushed() {
        for (supply, farewell) in [(Supply::Torn, Push::Torn), (Supply::Absent, Push::Elsewhere)] {
            let (mut feed, mut net, now) = (Feed::new(None), Deaf::default(), Instant(0));
            let (id, partition, range) = (SubscriptionId(1), PartitionId(1), HashRange::ALL);
            let wanted = Subscription {
                id,
                partition,
                range,
                from: 0,
                credit: 999,
                anchor: Anchor::NONE,
                sieve: None,
            };
            feed.add(Subscriber::new(now, ConnId(1), &wanted));
            feed.on_committed(block_of((1, 0), [Record::new(KeyHash(1), b"", b"torn")]));
            feed.serve(now, &supply, (&mut Reads::default(), &mut Scratch::default()), &mut net);
            let mut expected = Deaf::default();
            (&mut expected as &mut dyn Network).send(ConnId(1), &NodeFrame::Push(id, farewell));
            assert_eq!(net.0, expected.0);
        }
    }

    /// How much is queued for 20,000 subscriptions with nested ranges, when one record of 1 MiB is committed.
    fn bytes_queued_on(connections: u64) -> usize {
        let (mut feed, mut net, now) = (Feed::new(None), Deaf::default(), Instant(0));
        for n in 0..20_000 {
            let range = HashRange::new(KeyHash(n), KeyHash(u64::MAX - n)).unwrap();
            let (id, partition) = (SubscriptionId(n), PartitionId(1));
            let wanted = Subscription {
                id,
                partition,
                range,
                from: 0,
                credit: u32::MAX,
                anchor: Default::default(),
                sieve: None,
            };
            feed.add(Subscriber::new(now, ConnId(n % connections), &wanted));
        }
        feed.on_committed(block_of((1, 0), [Record::new(KeyHash(1 << 63), b"", &noise(1 << 20))]));
        feed.serve(
            now,
            &Supply::Open(0..1, None),
            (&mut Reads::default(), &mut Scratch::default()),
            &mut net,
        );
        net.0.values().map(Vec::len).sum()
    }

    #[test]
    fn one_record_takes_little_memory_however_many_subscribe() {
        assert!((1 << 20..6 << 20).contains(&bytes_queued_on(1)));
        assert!((1 << 20..34 << 20).contains(&bytes_queued_on(20_000)));
    }

    #[test]
    fn one_push_sorts_only_so_many_records_for_readers_with_little_credit() {
        let (mut feed, mut reads, now) = (Feed::new(None), Reads::default(), Instant(0));
        for n in 0..1000 {
            let (id, range) = (SubscriptionId(n), HashRange::new(KeyHash(1), KeyHash(u64::MAX)).unwrap());
            let wanted = Subscription {
                id,
                partition: PartitionId(1),
                range,
                from: 0,
                credit: 1,
                anchor: Default::default(),
                sieve: None,
            };
            feed.add(Subscriber::new(now, ConnId(1), &wanted));
        }
        feed.on_committed(block_of((1, 0), (0..10_000).map(|hash| Record::new(KeyHash(hash), b"", b""))));
        feed.serve(
            now,
            &Supply::Open(0..10_000, None),
            (&mut reads, &mut Scratch::default()),
            &mut Deaf::default(),
        );
        assert!((800..1000).contains(&reads.history.len()));
    }
}
