//! Pushing committed records to readers.
//!
//! A reader that has caught up is served from the blocks just committed, which are unpacked at most once, however
//! many readers share the partition. One that is behind is served from storage, a page at a time and in
//! turn with the others. Both are under the reader's credit, so a stuck reader costs nothing.

mod anchor_check;
mod feed;
mod following;
mod fresh;
mod history;
mod packing;
mod preparing;
mod reads;
mod subscriber;
#[cfg(test)]
mod tests;
mod throttled;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use tidelog_block::Found;
use tidelog_protocol::net::{ConnId, Network, Pressure};
use tidelog_protocol::wire::{NodeFrame, Push, Subscription, SubscriptionId, Succession};
use tidelog_protocol::work;
use tidelog_protocol::{
    Anchor, FastMap, HashRange, Headroom, Instant, NodeId, Offset, PartitionId, StreamId,
};

use self::feed::{Feed, UNCLOG_TIME};
use self::following::Following;
pub use self::following::Headway;
use self::packing::Packing;
use self::reads::Reads;
use self::subscriber::{Key, Subscriber};
use self::throttled::Payer;
use crate::CommittedBlock;

const MAX_SUBSCRIPTIONS: usize = 250_000;
/// One stream may have this many times what is left. Rights go by stream, so one's readers cannot shut out another's.
const SHARE_OF_WHAT_IS_LEFT: usize = 4;
/// A stream may have this many however short of memory the node is.
const FEW: usize = 1024;

/// What this node has of a partition.
#[derive(Clone, Debug)]
pub enum Supply {
    /// Nothing yet: it is about to open, or this replica is about to hear that it has.
    Coming,
    /// Nothing, or nothing that it should serve.
    Absent,
    /// Nothing, and no other holder that answers can give it a copy.
    Lost,
    /// Nothing, until an operator accepts that a loss may have torn its topic's transactions.
    Torn,
    /// These records, and more to come. A follower names its leader.
    Open(Range<Offset>, Option<NodeId>),
    /// These records, but it has no leader to bring it more.
    Stranded(Range<Offset>),
    /// Every record, from this offset.
    Sealed(Offset, Succession),
    /// The same, but from the object store.
    Released(Offset, Succession),
    /// It is released, and what the map says of it is being fetched.
    Fetching,
    /// These records from the object store, if any. The rest of what the map says of it, or of its children, is in this
    /// object, which is missing or damaged.
    BadObject(Range<Offset>, String),
}

/// Where feeds get what they send.
pub trait Source {
    /// What there is of a partition now.
    fn supply(&mut self, partition: PartitionId) -> Supply;

    /// How this node's replica is getting on, unless it leads or the partition has ended.
    fn headway(&mut self, partition: PartitionId) -> Option<Headway>;

    /// The anchor at the end of an open partition's records.
    fn tail(&self, partition: PartitionId) -> Anchor;

    /// Whether a key may have expired before any of the records that there are of a partition now.
    fn may_have_forgotten_keys(&self, partition: PartitionId) -> bool;

    /// Starts reading the records of `range` from an offset on, within the `limits` of a page and of a parcel. It gives the
    /// ticket for [`Feeds::on_read`].
    fn read(
        &mut self,
        partition: PartitionId,
        range: HashRange,
        from: Offset,
        limits: (usize, usize),
        sieve: Option<tidelog_protocol::Sieve>,
    ) -> u64;

    /// Nobody wants the answers to these reads of the object store any more.
    fn cancel(&mut self, tickets: &BTreeSet<u64>);

    /// A reader of these hashes has gone or is idle, so what was fetched for it from the object store may make way.
    fn abandon(&mut self, partition: PartitionId, range: HashRange);
}

/// Every subscription on a node.
#[derive(Default)]
pub struct Feeds {
    feeds: FastMap<PartitionId, Feed>,
    partition_of: BTreeMap<Key, PartitionId>,
    count_by_stream: BTreeMap<Option<StreamId>, usize>,
    /// When each feed that has work must be looked at.
    due: BTreeSet<(Instant, PartitionId)>,
    /// The partitions whose supply was [`Supply::Fetching`].
    fetching: BTreeSet<PartitionId>,
    reads: Reads,
    following: Following,
    /// A subscription has ended since the last turn, while a read for it was under way.
    has_lost_subscribers: bool,
    /// What the subscriptions that have been given up or become idle since the last turn were reading from the object store.
    left: Vec<(PartitionId, HashRange)>,
    scratch: Scratch,
    catch_up_bytes: u64,
    headroom: Headroom,
}

/// A parcel is copied to its connection at once, so each is made in this memory while that is in the cache.
#[derive(Default)]
struct Scratch {
    parts: Vec<u8>,
    packing: Packing,
}

impl Feeds {
    /// While memory is short, there may be fewer subscriptions.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.headroom = headroom;
    }

    /// Begins a subscription to a partition of `stream`, for a client that may be in another zone.
    pub fn subscribe(
        &mut self,
        now: Instant,
        (conn, is_far): (ConnId, bool),
        (request, stream): (&Subscription, Option<StreamId>),
        net: &mut dyn Network,
    ) {
        self.unsubscribe(conn, request.id);
        let stream = self.feeds.get(&request.partition).map_or(stream, |feed| feed.stream);
        let count = self.count_by_stream.get(&stream).copied().unwrap_or(0);
        let is_dear = count >= FEW && self.partition_of.len() >= self.headroom.of_limit(MAX_SUBSCRIPTIONS);
        if is_dear || count >= SHARE_OF_WHAT_IS_LEFT * (MAX_SUBSCRIPTIONS - self.partition_of.len()) {
            return net.send(conn, &NodeFrame::Push(request.id, Push::Elsewhere));
        }
        self.count_by_stream.insert(stream, count + 1);
        self.partition_of.insert((conn, request.id), request.partition);
        let mut subscriber = Subscriber::new(now, conn, request);
        (subscriber.is_far, subscriber.stream) = (is_far, stream);
        self.feeds.entry(request.partition).or_insert_with(|| Feed::new(stream)).add(subscriber);
        self.look_at(request.partition, now);
    }

    /// Counts what a subscription is sent against a credential's quota.
    pub fn charge_to(&mut self, conn: ConnId, id: SubscriptionId, payer: Payer) {
        if let Some((_, subscriber)) = self.find((conn, id)) {
            subscriber.payer = Some(payer);
        }
    }

    /// Lets a subscription send more.
    pub fn credit(&mut self, now: Instant, conn: ConnId, id: SubscriptionId, bytes: u32) {
        if let Some((partition, subscriber)) = self.find((conn, id))
            && subscriber.grant(bytes)
        {
            self.look_at(partition, now);
        }
    }

    /// Ends a subscription.
    pub fn unsubscribe(&mut self, conn: ConnId, id: SubscriptionId) {
        let Some(partition) = self.partition_of.remove(&(conn, id)) else { return };
        let Some(feed) = self.feeds.get_mut(&partition) else { return };
        self.has_lost_subscribers |= feed.find((conn, id)).is_some_and(|subscriber| subscriber.reading);
        self.left.extend(feed.unfinished_object_read((conn, id)).map(|range| (partition, range)));
        match self.count_by_stream.get_mut(&feed.stream) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.count_by_stream.remove(&feed.stream);
                self.scratch.packing.forget(feed.stream);
            }
        }
        if feed.remove((conn, id)) {
            self.feeds.remove(&partition);
        }
    }

    /// Ends all of a connection's subscriptions.
    pub fn on_closed(&mut self, conn: ConnId) {
        let all = (conn, SubscriptionId(0))..=(conn, SubscriptionId(u64::MAX));
        let ids: Vec<_> = self.partition_of.range(all).map(|((_, id), _)| *id).collect();
        ids.into_iter().for_each(|id| self.unsubscribe(conn, id));
    }

    /// A block has been committed.
    pub fn on_committed(&mut self, now: Instant, block: CommittedBlock) {
        let partition = block.partition();
        if let Some(feed) = self.feeds.get_mut(&partition) {
            feed.on_committed(block);
            self.look_at(partition, now);
        }
    }

    /// A write that this node leads has `waited` so long for its commit. Readers of history slow down if they make that longer.
    pub fn on_commit_timed(&mut self, now: Instant, waited: Duration) {
        self.reads.pace.on_commit(now, waited);
    }

    /// Something other than the number of records has changed in a partition's [`Supply`].
    pub fn on_supply_changed(&mut self, now: Instant, partition: PartitionId) {
        self.look_at(partition, now);
    }

    /// Something that was being fetched has come, or has failed to.
    pub fn on_fetched(&mut self, now: Instant) {
        std::mem::take(&mut self.fetching).into_iter().for_each(|partition| self.look_at(partition, now));
    }

    /// Takes the answer to a read, or else what to end its subscription with. Tickets that are not its own are
    /// ignored.
    pub fn on_read(&mut self, now: Instant, ticket: u64, found: Result<Found, Push>, net: &mut dyn Network) {
        let Some(key) = self.end_read(ticket) else { return };
        let Some(&partition) = self.partition_of.get(&key) else { return };
        let Some(subscriber) = self.feeds.get_mut(&partition).and_then(|feed| feed.find(key)) else { return };
        match found {
            _ if subscriber.check.is_pending() => {
                subscriber.reading = false;
                subscriber.check.on_read(found.ok().and_then(|it| it.opened().ok()).as_ref());
                self.left.push((partition, HashRange::ALL));
            }
            Ok(found) => {
                self.catch_up_bytes += subscriber.on_read(now, found, &mut self.scratch.packing, net) as u64
            }
            Err(farewell) => {
                subscriber.push(farewell, net);
                self.unsubscribe(key.0, key.1);
            }
        }
        self.look_at(partition, now);
    }

    /// Says whom a read was for, if that still waits. A later subscription with the same id may want other records.
    fn end_read(&mut self, ticket: u64) -> Option<Key> {
        let key = self.reads.end(ticket)?;
        let (_, subscriber) = self.find(key)?;
        (subscriber.ticket == Some(ticket)).then_some(key)
    }

    /// Pushes what is due, starts reads, and says when it next has work.
    pub fn turn(&mut self, now: Instant, source: &mut dyn Source, net: &mut dyn Network) -> Instant {
        self.prepare_pushes(now, net);
        while let Some(&(at, partition)) = self.due.first().filter(|(at, _)| *at <= now) {
            self.due.pop_first();
            let Some(feed) = self.feeds.get_mut(&partition).filter(|feed| feed.due_at == at) else {
                continue;
            };
            feed.due_at = Instant::NEVER;
            let supply = source.supply(partition);
            self.fetching.extend(matches!(supply, Supply::Fetching).then_some(partition));
            if matches!(supply, Supply::Open(_, Some(_)) | Supply::Stranded(_) | Supply::Coming) {
                self.following.watch(partition);
            }
            if source.may_have_forgotten_keys(partition) {
                feed.warn_of_repeats(net);
            }
            feed.tail = match &supply {
                Supply::Open(..) | Supply::Stranded(_) => source.tail(partition),
                Supply::Sealed(_, it) | Supply::Released(_, it) => Anchor::new(it.end, it.last_saved_at),
                _ => Anchor::NONE,
            };
            let (again_at, ended) = feed.serve(now, &supply, (&mut self.reads, &mut self.scratch), net);
            let idle_at = feed.find_idle(now, |range| self.left.push((partition, range)));
            self.look_at(partition, again_at.min(idle_at));
            ended.into_iter().for_each(|(conn, id)| self.unsubscribe(conn, id));
        }
        self.scratch.packing.end_turn();
        self.review_followers(now, source, net);
        self.abandon_left(source);
        if std::mem::take(&mut self.has_lost_subscribers) {
            source.cancel(&self.reads.abandon(|key| !self.partition_of.contains_key(key)));
        }
        if net.pressure() >= Pressure::Full {
            return self.wake_at().min(now + UNCLOG_TIME);
        }
        while let Some((kind, key)) = self.reads.throttled.pop(now) {
            if let Some((_, subscriber)) = self.find(key) {
                subscriber.prepay(now, net.pressure());
                self.reads.push(kind, key);
            }
        }
        let mut clogged = BTreeSet::new();
        self.reads.start(now, |key| {
            let partition = *self.partition_of.get(&key)?;
            let subscriber = self.feeds.get_mut(&partition)?.find(key)?;
            // While it was queued, its connection's other subscriptions may have been served.
            if subscriber.is_clogged(net) {
                subscriber.reading = false;
                clogged.insert(partition);
                return None;
            }
            let (range, from, limits) = subscriber.wanted(net.pressure());
            subscriber.ticket =
                Some(source.read(subscriber.partition, range, from, limits, subscriber.sieve()));
            subscriber.ticket
        });
        clogged.into_iter().for_each(|partition| self.look_at(partition, now));
        self.wake_at().min(self.reads.wake_at()).min(self.reads.throttled.wake_at(now))
    }

    /// Large pushes are put off until the next turn. This one's appends and acks then leave while the parcels are made.
    fn prepare_pushes(&mut self, now: Instant, net: &dyn Network) {
        let most_bytes = match net.pressure() {
            Pressure::Low => self.headroom.of_limit(preparing::MOST_BYTES_A_TURN.get()),
            _ => return,
        };
        let (mut room_bytes, mut begun) = (most_bytes, SmallVec::<[_; 64]>::new());
        for &(_, partition) in self.due.iter().take_while(|(at, _)| *at <= now) {
            let feed = self.feeds.get_mut(&partition);
            if feed.is_some_and(|feed| feed.prepare_push(now, &mut room_bytes, &self.scratch.packing, net)) {
                begun.push(partition);
            }
        }
        if work::wakes_a_worker(begun.len(), most_bytes - room_bytes) {
            tidelog_protocol::marks::reached("pushes were put off while their parcels were made");
            for partition in begun {
                let Some(feed) = self.feeds.get_mut(&partition) else { continue };
                self.due.remove(&(std::mem::replace(&mut feed.due_at, Instant::NEVER), partition));
                self.look_at(partition, Instant(now.0 + 1));
            }
        }
    }

    fn wake_at(&self) -> Instant {
        self.due.first().map_or(Instant::NEVER, |(at, _)| *at).min(self.following.wake_at())
    }

    fn review_followers(&mut self, now: Instant, source: &mut dyn Source, net: &mut dyn Network) {
        let headway = |partition| {
            let headway = self.feeds.contains_key(&partition).then(|| source.headway(partition))??;
            Some(Headway { is_strained: headway.is_strained || net.pressure() >= Pressure::Full, ..headway })
        };
        for (partition, leader) in self.following.review(now, headway) {
            self.feeds.entry(partition).and_modify(|feed| feed.say_behind(now, leader, net));
        }
    }

    /// The records that it has ever sent to readers who were behind. Each byte has used up a byte of credit.
    pub fn catch_up_bytes(&self) -> u64 {
        self.catch_up_bytes
    }

    /// How many subscriptions there are.
    pub fn subscriptions(&self) -> usize {
        self.partition_of.len()
    }

    /// The connection of each.
    pub fn connections(&self) -> impl Iterator<Item = ConnId> {
        self.partition_of.keys().map(|(conn, _)| *conn)
    }

    /// Each feed is looked through once, however many of its subscribers have gone.
    fn abandon_left(&mut self, source: &mut dyn Source) {
        let mut left = std::mem::take(&mut self.left);
        left.sort_unstable();
        left.dedup();
        for of_one in left.chunk_by(|a, b| a.0 == b.0) {
            let wanted: BTreeSet<_> =
                self.feeds.get(&of_one[0].0).into_iter().flat_map(Feed::ranges_being_read).collect();
            let unwanted = of_one.iter().filter(|(_, range)| !wanted.contains(range));
            unwanted.for_each(|&(partition, range)| source.abandon(partition, range));
        }
    }

    fn find(&mut self, key: Key) -> Option<(PartitionId, &mut Subscriber)> {
        let partition = *self.partition_of.get(&key)?;
        Some((partition, self.feeds.get_mut(&partition)?.find(key)?))
    }

    fn look_at(&mut self, partition: PartitionId, at: Instant) {
        if let Some(feed) = self.feeds.get_mut(&partition).filter(|feed| at < feed.due_at) {
            self.due.remove(&(feed.due_at, partition));
            self.due.insert((at, partition));
            feed.due_at = at;
        }
    }
}
