//! Reading files that nobody has asked for, so that damage is found while other replicas are still good.
//!
//! Four passes take turns, the most urgent first, and each keeps to its own rate:
//!
//! - *Suspects* are the files that something may have touched while the node was down. The node does not
//!   count as healthy until they have been read. On a small disk that is every file. On a large one it is
//!   the open segments, the newest sealed files, and any that has lost its stamp. They give way to slow syncs.
//!   Shared files have stamps too, and are likewise taken on trust once a sample has been read.
//! - *Last copies* may be about to become the only ones. They are like suspects, but nothing is taken on trust.
//! - *Fresh* files have just been sealed. A seal does not read the segment, so it keeps any damage.
//! - The *round* is every file, again and again, at a rate that gets through them all in a set time.
//!
//! Each pass begins with its newest file. Retention removes the oldest, on a busy node faster than they can be
//! read, so a pass that began there would never get to a file that is going to be kept. Only the first round after a start
//! begins at a file drawn by lot, or a node that restarts often would never read its oldest.

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::{Instant, PartitionId, RateLimit};
use tidelog_storage::{Depth, Glance, SLOW_SYNC, Scrubbed, Store};

use crate::Options;

/// Opening a file costs about as much as reading this, and a node may have thousands of tiny ones.
const LEAST_BYTES_A_FILE: u64 = 256 << 10;
/// A chunk that was left in shared files takes dozens of small reads, and each costs a disk about as much as this.
const BYTES_A_SCATTERED_READ: u64 = 32 << 10;
/// When files are sealed faster than they are read, the rest are left to the round.
const MAX_FRESH: usize = 256;
/// How many times the usual rate a burst goes at.
const BURST_SPEED: u64 = 8;

pub struct Scrubber {
    suspects: Pass,
    last_copies: Pass,
    fresh: Pass,
    round: Pass,
    /// Holds back those two's bursts, and the suspects while syncs are slow. They would take the whole disk.
    ceiling: RateLimit,
    are_syncs_slow: bool,
    /// What the suspects' reads of shared files have cost.
    sampled_bytes: u64,
    round_at: Instant,
    options: Options,
    /// The store is working for us, and is not given more.
    is_waiting: bool,
    /// Files that are as they should be, and are to be stamped so.
    sound: Vec<PartitionId>,
    has_stamped_shared: bool,
    /// Chooses where the first round begins.
    lot: Option<u64>,
}

/// Files to read from end to end.
struct Pass {
    files: BTreeSet<PartitionId>,
    /// The file that has been begun, and how much of it has been read.
    place: Option<(PartitionId, u64)>,
    /// The files up to this one come first.
    first: Option<PartitionId>,
    limit: RateLimit,
}

impl Scrubber {
    /// Every file is a suspect until the store has glanced at them.
    pub fn new(options: &Options, store: &mut Store) -> Self {
        let pass = |bytes_per_s, burst_bytes| Pass {
            files: BTreeSet::new(),
            place: None,
            first: None,
            limit: RateLimit::new(bytes_per_s, burst_bytes),
        };
        let check_bytes_per_s = options.check_bytes_per_s;
        store.glance_at_sealed();
        Self {
            suspects: Pass {
                files: store.files().collect(),
                ..pass(check_bytes_per_s, check_bytes_per_s / 4)
            },
            last_copies: pass(check_bytes_per_s, check_bytes_per_s / 4),
            fresh: pass(options.scrub_bytes_per_s, options.scrub_burst_bytes),
            round: pass(options.scrub_bytes_per_s, options.scrub_burst_bytes),
            ceiling: RateLimit::new(options.scrub_bytes_per_s * BURST_SPEED, 0),
            are_syncs_slow: false,
            sampled_bytes: 0,
            round_at: Instant::NEVER,
            options: *options,
            is_waiting: true,
            sound: Vec::new(),
            has_stamped_shared: false,
            lot: Some(store.boot().0),
        }
    }

    pub fn unchecked(&self) -> usize {
        self.suspects.files.len() + self.last_copies.files.len()
    }

    pub fn check_soon(&mut self, partition: PartitionId) {
        self.last_copies.files.insert(partition);
    }

    pub fn on_sync_time(&mut self, sync_time: Duration) {
        self.are_syncs_slow = sync_time >= SLOW_SYNC;
    }

    /// The store glances at its files after a start, and then before each round.
    pub fn on_glances(&mut self, glances: &[Glance]) {
        self.is_waiting = false;
        if self.round.files.is_empty() {
            self.clear_untouched(glances);
        }
        let Options { scrub_bytes_per_s, scrub_round, .. } = self.options;
        let bytes: u64 = glances.iter().map(|file| file.bytes + LEAST_BYTES_A_FILE).sum();
        let bytes_per_s = scrub_bytes_per_s.max(bytes / scrub_round.as_secs().max(1));
        self.round.limit.set_rate(bytes_per_s);
        self.ceiling.set_rate(bytes_per_s * BURST_SPEED);
    }

    /// Clears the files that look untouched, but for as many of the newest as a start has time for.
    fn clear_untouched(&mut self, glances: &[Glance]) {
        let mut bytes = 0;
        for untouched in glances.iter().rev().filter(|file| file.is_stamped) {
            bytes += untouched.bytes.max(LEAST_BYTES_A_FILE);
            if bytes > self.options.spot_check_bytes {
                self.suspects.files.remove(&untouched.partition);
            }
        }
    }

    /// This node has just sealed, copied or repaired the file, and knows of nothing wrong with it.
    fn on_written(&mut self, partition: PartitionId) {
        if !self.suspects.files.contains(&partition) {
            self.sound.push(partition);
        }
    }

    /// Copying or repairing a file checks all of it.
    pub fn on_repaired(&mut self, partition: PartitionId) {
        self.on_written(partition);
        self.fresh.files.remove(&partition);
    }

    pub fn on_sealed(&mut self, partition: PartitionId) {
        self.on_written(partition);
        if self.fresh.files.len() < MAX_FRESH {
            self.fresh.files.insert(partition);
        }
    }

    pub fn on_step(&mut self, now: Instant, partition: PartitionId, step: Scrubbed) {
        self.is_waiting = false;
        let was_suspect = self.suspects.files.contains(&partition);
        let scattered_bytes = step.scattered_reads * BYTES_A_SCATTERED_READ;
        let cost = step.bytes.max(scattered_bytes);
        self.sampled_bytes += if was_suspect { scattered_bytes } else { 0 };
        let is_urgent = was_suspect || self.last_copies.files.contains(&partition);
        self.ceiling.spend(now, if is_urgent && !self.are_syncs_slow { 0 } else { cost });
        // The round must get through its bytes in time, whatever they cost.
        let passes = [
            (&mut self.suspects, cost),
            (&mut self.last_copies, cost),
            (&mut self.fresh, cost),
            (&mut self.round, step.bytes),
        ];
        // If two passes are at the very same place, the step is as good for one as for the other.
        if let Some((pass, bytes)) =
            passes.into_iter().find(|(pass, _)| pass.place == Some((partition, step.from)))
        {
            pass.on_step(now, partition, Scrubbed { bytes, ..step });
        }
        if was_suspect && !self.suspects.files.contains(&partition) && !step.is_damaged {
            self.sound.push(partition);
        }
    }

    pub fn turn(&mut self, now: Instant, store: &mut Store) -> Instant {
        self.sound.drain(..).for_each(|partition| store.stamp(partition));
        if self.suspects.files.is_empty() && !std::mem::replace(&mut self.has_stamped_shared, true) {
            store.stamp_shared();
        }
        if self.is_waiting {
            return Instant::NEVER;
        }
        if now >= self.round_at {
            (self.round.files, self.round_at) = (store.files().collect(), Instant::NEVER);
            let place = self.lot.take().and_then(|lot| lot.checked_rem(self.round.files.len() as u64));
            self.round.first = place.and_then(|place| self.round.files.iter().nth(place as usize).copied());
            store.glance_at_sealed();
            self.is_waiting = true;
            return Instant::NEVER;
        }
        if self.round.files.is_empty() {
            self.round_at = self.round_at.min(now + self.options.scrub_rest);
        }
        let allowed_at = self.ceiling.ready_at();
        let depth =
            if self.sampled_bytes < self.options.spot_check_bytes { Depth::Entries } else { Depth::Stamps };
        let mut passes = [
            (self.suspects.due_at().max(allowed_at), &mut self.suspects, depth),
            (self.last_copies.due_at().max(allowed_at), &mut self.last_copies, Depth::Entries),
            (self.fresh.due_at().max(allowed_at), &mut self.fresh, Depth::Entries),
            (self.round.due_at().max(allowed_at), &mut self.round, Depth::Entries),
        ];
        if let Some((_, pass, depth)) = passes.iter_mut().find(|(due_at, ..)| *due_at <= now) {
            pass.step(store, *depth);
            self.is_waiting = true;
            return Instant::NEVER;
        }
        passes.iter().map(|(due_at, ..)| *due_at).fold(self.round_at, Instant::min)
    }
}

impl Pass {
    fn due_at(&self) -> Instant {
        if self.files.is_empty() { Instant::NEVER } else { self.limit.ready_at() }
    }

    fn step(&mut self, store: &mut Store, depth: Depth) {
        let next = self.first.and_then(|first| self.files.range(..=first).next_back()).or(self.files.last());
        self.place = self.place.or(next.map(|next| (*next, 0)));
        self.place.into_iter().for_each(|(partition, from)| store.scrub(partition, from, depth));
    }

    fn on_step(&mut self, now: Instant, partition: PartitionId, step: Scrubbed) {
        let was_opened = step.from == 0 && !step.is_gone;
        self.limit.spend(now, if was_opened { step.bytes.max(LEAST_BYTES_A_FILE) } else { step.bytes });
        self.place = step.next_at.map(|at| (partition, at));
        if self.place.is_none() {
            self.files.remove(&partition);
        }
    }
}
