//! Fair queuing: callers share a resource by bytes, whatever each of them has queued.
//!
//! A virtual clock counts the bytes that each busy caller has been served. An item is stamped with the reading at which it
//! would be finished if all callers were served at once, and items leave in the order of their stamps. So a caller that asks
//! little goes ahead of every backlog, each caller's items keep their order, and the last item is always the greediest caller's.

use std::collections::BTreeMap;

/// Callers that the clock has passed are forgotten once there are this many, or twice as many as were last kept.
const LEAST_CALLERS_TO_PRUNE: usize = 16;
/// A small item of an idle caller is stamped just ahead of the clock, where few others are.
const MOST_PASSED: usize = 64;

/// Items of type `T`, from callers named by `K`.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    clock: u64,
    /// By stamp, and then by arrival.
    items: BTreeMap<(u64, u64), Queued<K, T>>,
    arrivals: u64,
    /// The stamp of each caller's last item. It outlives the item, so a caller gains nothing by sending one at a time.
    stamps: BTreeMap<K, u64>,
    prune_at: usize,
}

#[derive(Debug)]
struct Queued<K, T> {
    caller: K,
    bytes: u64,
    item: T,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { clock: 0, items: BTreeMap::new(), arrivals: 0, stamps: BTreeMap::new(), prune_at: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    /// How many items wait.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Queues an item that costs so many `bytes`. A caller earns nothing by having been idle.
    pub fn push(&mut self, caller: K, bytes: usize, item: T) {
        if self.stamps.len() >= self.prune_at {
            self.stamps.retain(|_, stamp| *stamp > self.clock);
            self.prune_at = LEAST_CALLERS_TO_PRUNE.max(2 * self.stamps.len());
        }
        let (stamp, bytes) = (self.stamps.entry(caller).or_default(), bytes as u64);
        *stamp = self.clock.max(*stamp) + bytes;
        self.arrivals += 1;
        self.items.insert((*stamp, self.arrivals), Queued { caller, bytes, item });
    }

    /// Puts a caller's later items back by so many `bytes`, which it has been served beyond what it had queued.
    fn charge(&mut self, caller: K, bytes: usize) {
        let stamp = self.stamps.entry(caller).or_default();
        *stamp = self.clock.max(*stamp) + bytes as u64;
    }

    /// The item whose turn it is.
    pub fn first(&self) -> Option<&T> {
        self.items.first_key_value().map(|(_, queued)| &queued.item)
    }

    /// Takes that item.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_queued().map(|queued| queued.item)
    }

    /// Takes the first item that `fits`, if that is near the front and passes none of its own caller's.
    pub fn pop_fitting(&mut self, fits: impl Fn(&T) -> bool) -> Option<T> {
        let mut passed = Vec::new();
        let (&place, _) = self.items.iter().take(MOST_PASSED).find(|(_, queued)| {
            let may_go = fits(&queued.item) && !passed.contains(&queued.caller);
            passed.extend((!may_go).then_some(queued.caller));
            may_go
        })?;
        self.serve(place).map(|queued| queued.item)
    }

    fn pop_queued(&mut self) -> Option<Queued<K, T>> {
        self.serve(*self.items.first_key_value()?.0)
    }

    fn serve(&mut self, place @ (stamp, _): (u64, u64)) -> Option<Queued<K, T>> {
        let queued = self.items.remove(&place)?;
        // The clock moves with every item, or ever new callers of small items would starve a large one.
        let share = queued.bytes.div_ceil(self.stamps.len().max(1) as u64);
        self.clock = (self.clock + share).max(stamp - queued.bytes);
        Some(queued)
    }

    /// Takes the item that would be served last. Its caller is not charged for it.
    pub fn shed(&mut self) -> Option<T> {
        let ((stamp, _), Queued { caller, bytes, item }) = self.items.pop_last()?;
        self.stamps.insert(caller, stamp - bytes);
        Some(item)
    }

    /// Frees what it remembers of its callers, if none of them waits.
    #[inline]
    pub fn forget_if_empty(&mut self) {
        if self.is_empty() && !self.stamps.is_empty() {
            *self = Self::default();
        }
    }

    /// The items, in their turn.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.items.values().map(|queued| &queued.item)
    }

    /// Takes out the items for which `is_taken` holds, in their turn.
    pub fn take_if(&mut self, mut is_taken: impl FnMut(&T) -> bool) -> impl Iterator<Item = T> {
        self.items.extract_if(.., move |_, queued| is_taken(&queued.item)).map(|(_, queued)| queued.item)
    }

    fn first_bytes(&self) -> Option<usize> {
        self.items.first_key_value().map(|(_, queued)| queued.bytes as usize)
    }
}

/// Shares among streams, named by `S`, and then among each stream's callers. A stream gains nothing by having many callers.
#[derive(Debug)]
pub struct ByStream<S, K, T> {
    /// Each stream that has an item is here once, with the bytes that it has asked for.
    streams: FairQueue<S, (S, usize)>,
    callers: BTreeMap<S, FairQueue<K, T>>,
    len: usize,
    /// The stream that was served last keeps its clock though it is empty, since its caller may be about to come back.
    served: Option<S>,
}

impl<S, K, T> Default for ByStream<S, K, T> {
    fn default() -> Self {
        Self { streams: FairQueue::default(), callers: BTreeMap::new(), len: 0, served: None }
    }
}

impl<S: Copy + Ord, K: Copy + Ord, T> ByStream<S, K, T> {
    /// How many items wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Queues an item that costs so many `bytes`.
    pub fn push(&mut self, (stream, caller): (S, K), bytes: usize, item: T) {
        let callers = self.callers.entry(stream).or_default();
        if callers.is_empty() {
            self.streams.push(stream, bytes, (stream, bytes));
        }
        callers.push(caller, bytes, item);
        self.len += 1;
    }

    /// The item whose turn it is.
    pub fn first(&self) -> Option<&T> {
        self.callers.get(&self.streams.first()?.0)?.first()
    }

    /// Takes that item.
    pub fn pop(&mut self) -> Option<T> {
        let (stream, asked_bytes) = self.streams.pop()?;
        if let Some(earlier) = self.served.replace(stream)
            && self.callers.get(&earlier).is_some_and(FairQueue::is_empty)
        {
            self.callers.remove(&earlier);
        }
        let callers = self.callers.get_mut(&stream).expect("a stream that waits has callers");
        let Queued { bytes, item, .. } = callers.pop_queued().expect("a stream that waits has an item");
        // A smaller item may have come ahead of the one that the stream has paid for, which then goes for that much less.
        let unused_bytes = asked_bytes.saturating_sub(bytes as usize);
        self.streams.charge(stream, (bytes as usize).saturating_sub(asked_bytes));
        if let Some(next_bytes) = callers.first_bytes() {
            self.streams.push(
                stream,
                next_bytes.saturating_sub(unused_bytes),
                (stream, next_bytes.max(unused_bytes)),
            );
        }
        self.len -= 1;
        Some(item)
    }

    /// The items, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.callers.values().flat_map(FairQueue::iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_of(items: &[(u32, usize)]) -> FairQueue<u32, usize> {
        let mut queue = FairQueue::default();
        items.iter().enumerate().for_each(|(number, (caller, bytes))| queue.push(*caller, *bytes, number));
        queue
    }

    #[test]
    fn a_light_caller_goes_first_and_each_keeps_its_order() {
        let mut queue = queue_of(&[(1, 1000), (1, 10), (1, 1000), (2, 1500), (3, 100)]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [4, 0, 1, 3, 2]);
    }

    #[test]
    fn a_light_caller_does_not_wait_out_a_round_that_has_begun() {
        let mut queue = queue_of(&Vec::from_iter((0..100).map(|caller| (caller, 100_000))));
        (0..10).for_each(|_| _ = queue.pop());
        queue.push(100, 100, 100);
        assert_eq!(queue.pop(), Some(100));
    }

    #[test]
    fn a_small_item_passes_other_callers_and_never_its_own() {
        let mut queue = queue_of(&[(1, 100), (1, 10), (2, 200)]);
        assert_eq!([(); 2].map(|()| queue.pop_fitting(|number| *number > 0)), [Some(2), None]);
    }

    #[test]
    fn the_greediest_callers_newest_items_are_shed() {
        let mut queue = queue_of(&[(1, 100), (1, 100), (1, 100), (2, 150)]);
        assert_eq!([queue.shed(), queue.shed()], [Some(2), Some(1)]);
        queue.push(1, 10, 4);
        assert_eq!(Vec::from_iter(queue.iter().copied()), [0, 4, 3]);
    }

    #[test]
    fn ever_new_callers_starve_nobody_and_are_forgotten() {
        let mut queue = queue_of(&[(0, 10_000)]);
        let served_after = (1..10_000).find(|caller| {
            queue.push(*caller, 100, 1);
            queue.pop() == Some(0)
        });
        assert!(
            served_after.is_some() && queue.stamps.len() < 200,
            "{served_after:?}, {}",
            queue.stamps.len()
        );
    }

    #[test]
    fn callers_that_queue_one_item_at_a_time_get_equal_bytes() {
        let (sizes, mut bytes) = ([1000, 10, 10, 70], [0; 4]);
        let mut queue = queue_of(&[0, 1, 2, 3].map(|caller| (caller, sizes[caller as usize])));
        for _ in 0..3000 {
            let caller = queue.pop().unwrap();
            bytes[caller] += sizes[caller];
            queue.push(caller as u32, sizes[caller], caller);
        }
        assert!(bytes.iter().all(|bytes| (10_000..20_000).contains(bytes)), "{bytes:?}");
    }

    #[test]
    fn a_stream_gets_no_more_for_having_many_callers() {
        let (mut queue, mut bytes) = (ByStream::default(), [0; 2]);
        (0..100).for_each(|caller: usize| queue.push((caller.min(1), caller), 10, caller));
        for _ in 0..1000 {
            let caller = queue.pop().unwrap();
            bytes[caller.min(1)] += 10;
            queue.push((caller.min(1), caller), 10, caller);
        }
        assert!(bytes.iter().all(|bytes| (4000..6000).contains(bytes)), "{bytes:?}");
    }
}
