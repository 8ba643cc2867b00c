//! The files that need copying or repairing, and which few of them are being worked on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidelog_protocol::timing::{RECENT, RETRY};
use tidelog_protocol::{Ending, Instant, LogId, NodeId, Partition, PartitionId, Random, RateLimit, marks};
use tidelog_storage::{Part, Progress, Repair, Store};

use crate::DeadEnd;
use crate::message::Outbox;
use crate::pace::Pace;
use crate::transfer::Transfer;

const MAX_TRANSFERS: usize = 4;
/// A file's syncs cost about as much as this many bytes do.
const LEAST_BYTES_A_FILE: u64 = 128 << 10;
/// Checking our own bytes takes no network and no writing.
const CHECKING_DISCOUNT: u64 = 8;
/// A holder that has not answered is asked last for this long, so that a dead one does not delay each file.
const QUARANTINED_FOR: Duration = Duration::from_secs(10);

struct Wish {
    ending: Option<Ending>,
    sources: Vec<NodeId>,
    last_resorts: Vec<NodeId>,
    failures: u32,
    dead_end: Option<DeadEnd>,
}

pub struct Puller {
    wishes: BTreeMap<PartitionId, Wish>,
    /// The wishes that have no transfer, by when they may get one. Entries may outlive their wishes.
    queue: BTreeSet<(Instant, PartitionId)>,
    transfers: BTreeMap<PartitionId, Transfer>,
    damaged: BTreeSet<PartitionId>,
    /// Damaged files whose holders we would like to be told.
    unsourced: BTreeSet<PartitionId>,
    /// Files that may have been copied in part.
    begun: BTreeSet<PartitionId>,
    /// Files that did not fit when they were last tried.
    too_large: BTreeSet<PartitionId>,
    unwanted: Vec<PartitionId>,
    quarantined: BTreeMap<NodeId, Instant>,
    limit: RateLimit,
    pub pace: Pace,
    random: Random,
}

impl Puller {
    pub fn new(bytes_per_s: u64, random: Random) -> Self {
        let (wishes, queue, transfers, damaged, unsourced, begun, too_large, unwanted, quarantined) =
            Default::default();
        let limit = RateLimit::new(bytes_per_s, bytes_per_s / 20);
        Self {
            wishes,
            queue,
            transfers,
            damaged,
            unsourced,
            begun,
            too_large,
            unwanted,
            quarantined,
            limit,
            pace: Pace::new(bytes_per_s),
            random,
        }
    }

    pub fn want(&mut self, partition: &Partition, sources: Vec<NodeId>, last_resorts: Vec<NodeId>) {
        let earlier = self.wishes.remove(&partition.id);
        let failures = earlier.as_ref().map(|wish| wish.failures);
        let dead_end = earlier.filter(|it| it.ending == partition.ending).and_then(|it| it.dead_end);
        let wish = Wish {
            ending: partition.ending,
            sources,
            last_resorts,
            failures: failures.unwrap_or(0),
            dead_end,
        };
        self.wishes.insert(partition.id, wish);
        if failures.is_none() {
            self.queue.insert((Instant(0), partition.id));
        }
    }

    pub fn forget(&mut self, id: PartitionId) {
        self.wishes.remove(&id);
        self.too_large.remove(&id);
        self.damaged.remove(&id);
        self.unsourced.remove(&id);
        // A repair that is away keeps its place until it is back, so that a file never has two.
        if self.transfers.get(&id).is_some_and(|transfer| !transfer.is_away()) {
            self.transfers.remove(&id);
        }
        self.unwanted.extend(self.begun.take(&id));
    }

    pub fn lacking(&self) -> impl Iterator<Item = PartitionId> {
        let absent =
            self.wishes.iter().filter(|(id, wish)| wish.ending.is_some() && !self.damaged.contains(id));
        self.damaged.iter().copied().chain(absent.map(|(id, _)| *id))
    }

    pub fn no_room_for(&self) -> impl Iterator<Item = PartitionId> {
        self.too_large.iter().copied()
    }

    pub fn is_damaged(&self, id: PartitionId) -> bool {
        self.damaged.contains(&id)
    }

    pub fn dead_end(&self, id: PartitionId) -> Option<&DeadEnd> {
        let is_moving = self.transfers.get(&id).is_some_and(|transfer| transfer.has_gained);
        self.wishes.get(&id)?.dead_end.as_ref().filter(|it| it.is_certain && !is_moving)
    }

    pub fn next_unsourced(&mut self) -> Option<PartitionId> {
        self.unsourced.pop_first()
    }

    pub fn transfer(&mut self, id: PartitionId) -> Option<&mut Transfer> {
        self.transfers.get_mut(&id).filter(|_| self.wishes.contains_key(&id))
    }

    pub fn on_damaged(&mut self, id: PartitionId) {
        if self.damaged.insert(id) {
            tracing::warn!(partition = %id, "a file is damaged, and will be repaired from another replica");
        }
        if !self.wishes.contains_key(&id) {
            self.unsourced.insert(id);
        }
    }

    /// A log that was damaged makes a sealed file that is.
    pub fn on_sealed(&mut self, id: PartitionId) {
        if !self.damaged.contains(&id) {
            self.forget(id);
        }
    }

    pub fn on_step(&mut self, now: Instant, repair: Box<Repair>, progress: Progress) {
        let id = repair.partition();
        let need = if let Progress::Needs(part) = progress { Some(part) } else { None };
        match progress {
            Progress::NoRoom if self.wishes.contains_key(&id) => _ = self.too_large.insert(id),
            // The footer gives the file's size.
            Progress::Needs(Part::Footer) => {}
            _ => _ = self.too_large.remove(&id),
        }
        match (progress, self.transfer(id)) {
            (Progress::Needs(_) | Progress::Paused, Some(transfer)) => {
                let checked_bytes = transfer.on_step(repair, need);
                self.limit.spend(now, checked_bytes / CHECKING_DISCOUNT);
            }
            (Progress::Finished, _) => {
                marks::reached(if self.damaged.contains(&id) {
                    "archive: file repaired"
                } else {
                    "archive: file copied"
                });
                tracing::debug!(partition = %id, "a file is whole");
                self.wishes.entry(id).and_modify(|wish| wish.dead_end = None);
                self.transfers.remove(&id);
                self.damaged.remove(&id);
                self.unsourced.remove(&id);
                // If it was a segment, the partition may have ended since, and its sealed file be wanted.
                self.queue.insert((Instant(0), id));
            }
            _ => self.retry_later(now, id),
        }
    }

    pub fn turn(&mut self, now: Instant, store: &mut Store, out: &mut Outbox) -> Instant {
        // A repair trusts the part of a copy that it has checked, so that must not go from under it.
        self.unwanted
            .extract_if(.., |id| !self.transfers.contains_key(id))
            .for_each(|id| store.discard_copy(id));
        self.limit.set_rate(self.pace.bytes_per_s(now, !self.wishes.is_empty()));
        self.give_up_waiting(now);
        self.start_transfers(now, store);
        for transfer in self.transfers.values_mut() {
            if transfer.due_at(self.limit.ready_at()) <= now {
                self.limit.spend(now, transfer.proceed(now, store, out));
            }
        }
        let ready_at = self.limit.ready_at();
        let next_start = self.queue.first().filter(|_| self.transfers.len() < MAX_TRANSFERS);
        let transfers_due = self.transfers.values().map(|transfer| transfer.due_at(ready_at));
        transfers_due.chain(next_start.map(|(at, _)| ready_at.max(*at))).min().unwrap_or(Instant::NEVER)
    }

    fn give_up_waiting(&mut self, now: Instant) {
        for silent in self.transfers.values_mut().filter_map(|transfer| transfer.expire(now)) {
            self.quarantined.retain(|_, until| *until > now);
            self.quarantined.insert(silent, now + QUARANTINED_FOR);
        }
        while let Some((&id, transfer)) = self.transfers.iter().find(|(_, transfer)| transfer.is_stuck()) {
            if let Some(Wish { dead_end, .. }) = self.wishes.get_mut(&id) {
                match dead_end.as_mut().filter(|it| !transfer.has_gained && it.unheard == transfer.unheard) {
                    Some(same) => same.is_certain |= transfer.is_last_try,
                    None => {
                        *dead_end =
                            Some(DeadEnd { since: now, unheard: transfer.unheard.clone(), is_certain: false })
                    }
                }
            }
            self.retry_later(now, id);
        }
    }

    fn start_transfers(&mut self, now: Instant, store: &mut Store) {
        while self.transfers.len() < MAX_TRANSFERS
            && let Some((_, id)) =
                self.queue.first().copied().filter(|(at, _)| self.limit.ready_at().max(*at) <= now)
        {
            self.queue.pop_first();
            let Some(wish) = self.wishes.get(&id).filter(|_| !self.transfers.contains_key(&id)) else {
                continue;
            };
            // If every replica's log is damaged, none can make the sealed file until its segment is repaired.
            let repairs_first =
                self.damaged.contains(&id) && store.has_log(LogId::Partition(id)) && wish.failures % 2 == 1;
            let ending = wish.ending.filter(|_| !repairs_first);
            let is_copy = ending.is_some() && !store.has_sealed(id);
            if is_copy && store.is_full() {
                self.too_large.insert(id);
                self.retry_later(now, id);
                continue;
            }
            let repair = (is_copy || self.damaged.contains(&id)).then(|| store.plan_repair(id, ending));
            let Some(mut repair) = repair.flatten() else {
                self.forget(id);
                continue;
            };
            // The search is long, so it waits for the holders to fail, and is repeated ever more rarely.
            if wish.failures > 0 && wish.failures.saturating_add(1).is_power_of_two() {
                repair.try_everything();
            }
            let is_last_try = wish.dead_end.as_ref().is_some_and(|it| it.is_due_a_last_try(now));
            if is_last_try {
                repair.try_everything_from_the_start();
            }
            let mut sources = wish.sources.clone();
            sources.shuffle(&mut self.random);
            sources.sort_by_key(|source| self.quarantined.get(source).is_some_and(|until| *until > now));
            if wish.failures > 0 {
                sources.extend(&wish.last_resorts);
            }
            self.transfers.insert(id, Transfer::new(repair, sources, is_last_try));
            self.begun.extend(is_copy.then_some(id));
            self.limit.spend(now, LEAST_BYTES_A_FILE);
        }
    }

    fn retry_later(&mut self, now: Instant, id: PartitionId) {
        self.transfers.remove(&id);
        let Some(wish) = self.wishes.get_mut(&id) else { return };
        marks::reached("archive: repair put off");
        let wait = RECENT.min(RETRY * (1 << wish.failures.min(16)));
        wish.failures = wish.failures.saturating_add(1);
        self.queue.insert((now + wait.mul_f64(self.random.random_range(0.5..1.0)), id));
        // Its holders may have changed.
        self.unsourced.extend(self.damaged.get(&id));
    }
}
