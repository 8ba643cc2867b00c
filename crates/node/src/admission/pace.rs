//! How much may wait for the disks, by how long they take over it.
//!
//! Votes, seals and the map share one write-ahead log with the records, and an election goes through it five times. Memory
//! alone would let many seconds' worth gather there. So the disk is timed in *rounds*: each lasts until all that was
//! queued at its start is durable. The *allowance* is what it gets through in a short round.
//!
//! - A slow sync is no queue, and to take less would not shorten it. So a round may always take a little over twice as long as
//!   one with next to nothing in it, since a few megabytes take two syncs.
//! - A queue is no slow sync. If rounds have grown longer and the disk stores just as fast, their bytes are what takes the time.
//! - Most of a disk's queue comes from other leaders. So while a node's own disk is behind, its round also lasts until its
//!   followers have stored the round before. Otherwise one slow follower holds nobody back.
//! - During an election, and once a round is overdue, leaders get less than the allowance, which is kept for afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_protocol::timing::{RECENT, REQUEST_TIMEOUT};
use tidelog_protocol::{Instant, NodeId, PartitionId};
use tidelog_storage::Store;

use super::Budget;

/// How long a round may take, however quick the syncs are.
const SHORT_ROUND: Duration = Duration::from_millis(150);
/// A shorter round holds nobody up.
const NOTICEABLE_ROUND: Duration = Duration::from_millis(100);
/// A round is given the time of two syncs only up to this.
const LONG_ROUND: Duration = Duration::from_millis(700);
/// A disk that stores less than this while it is waited for is taken to have slow syncs.
const LEAST_BYTES_PER_MS: u64 = 2000;
/// A node leads about one in so many of its replicas. The rest of its allowance is for the other leaders.
const REPLICAS_FOR_EACH_LED: usize = 3;
/// Two votes, two entries and what was queued before them. Each may wait for a sync that has just begun.
const SYNCS_AN_ELECTION: u32 = 10;
/// How long records give way to one. What looked like a long sync may have been a pause of the whole node.
const GIVING_WAY: RangeInclusive<Duration> = SHORT_ROUND.saturating_mul(5)..=RECENT;
/// A peer that is lost so soon after its return keeps coming and going.
const FLAPPING: Duration = RECENT.saturating_mul(3);
/// However many partitions wait, each has this much for its light callers.
const LEAST_LIGHT_BYTES: usize = 1 << 10;
/// With so many allowances queued, a follower drops records that a majority has already, and then all records.
const ALLOWANCES_TO_CATCH_UP: usize = 4;
const ALLOWANCES_TO_FOLLOW: usize = 16;

/// How far the store has got.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskProgress {
    written: u64,
    durable: u64,
    unsynced_bytes: usize,
    /// In any file, since the start.
    stored_bytes: u64,
}

impl From<&Store> for DiskProgress {
    fn from(store: &Store) -> Self {
        Self {
            written: store.written(),
            durable: store.durable(),
            unsynced_bytes: store.unsynced_bytes(),
            stored_bytes: store.counters().wal_bytes + store.counters().file_bytes,
        }
    }
}

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    at_start: DiskProgress,
    /// How long this node's disk took, and how much it stored meanwhile.
    own_part: Option<(Duration, u64)>,
    /// The most that was queued.
    most_bytes: usize,
}

/// Successive rounds in which the disk has stored at about the same rate.
#[derive(Clone, Copy, Default)]
struct SteadyRate {
    bytes_per_s: f64,
    shortest_round: Duration,
    /// The last round had another rate. One may, since a write is counted only in the round in which it ends.
    has_strayed: bool,
}

impl SteadyRate {
    /// Takes in a round, and says whether a slow sync can be what made it long.
    fn may_be_a_sync(&mut self, took: Duration, stored_bytes: u64) -> bool {
        let bytes_per_s = stored_bytes as f64 / took.as_secs_f64();
        if (0.75..1.33).contains(&(bytes_per_s / self.bytes_per_s)) {
            (self.shortest_round, self.has_strayed) = (self.shortest_round.min(took), false);
        } else if std::mem::replace(&mut self.has_strayed, true) {
            *self = Self { bytes_per_s, shortest_round: took, has_strayed: false };
        }
        took <= self.shortest_round * 2
    }
}

pub(crate) struct Pace {
    budget: Budget,
    allowance_bytes: usize,
    /// What the disk takes over a round with no queue.
    empty_round: Duration,
    rate: SteadyRate,
    round: Option<Round>,
    /// What the leaders here have added in this round.
    proposed_bytes: usize,
    /// While the disk is behind, their entries of this round, and those of the one before that a follower still lacks.
    latest: Vec<(PartitionId, u64)>,
    earlier: Vec<(PartitionId, u64)>,
    /// Records have had to wait in this round.
    has_held_back: bool,
    behind_until: Instant,
    /// A round has lately been long and full, whether or not anything had to wait.
    busy_until: Instant,
    /// Such a round has lately been clearly longer than an empty one, so a lighter one would be shorter. Or it has been so
    /// large that it may fill the links, which an election needs too.
    queued_until: Instant,
    gives_way_until: Instant,
    lost_peers: BTreeSet<NodeId>,
    /// When those that were lost came back, if that was lately.
    returned_at: BTreeMap<NodeId, Instant>,
}

impl Pace {
    pub fn new(budget: Budget) -> Self {
        Self {
            budget,
            allowance_bytes: budget.first_allowance(),
            empty_round: Duration::ZERO,
            rate: SteadyRate::default(),
            round: None,
            proposed_bytes: 0,
            latest: Vec::new(),
            earlier: Vec::new(),
            has_held_back: false,
            behind_until: Instant::default(),
            busy_until: Instant::default(),
            queued_until: Instant::default(),
            gives_way_until: Instant::default(),
            lost_peers: BTreeSet::new(),
            returned_at: BTreeMap::new(),
        }
    }

    /// Call it before anything is proposed in a turn. An entry `is_awaited` while it waits for a follower's disk.
    pub fn on_turn_begun(
        &mut self,
        now: Instant,
        disk: DiskProgress,
        is_awaited: impl Fn(PartitionId, u64) -> bool,
    ) {
        if let Some(round) = &mut self.round {
            if disk.durable < round.at_start.written {
                return;
            }
            let (own_time, stored_bytes) = *round
                .own_part
                .get_or_insert((now - round.began, disk.stored_bytes - round.at_start.stored_bytes));
            while self.earlier.pop_if(|(partition, index)| !is_awaited(*partition, *index)).is_some() {}
            let (round, took) = (*round, now - round.began);
            if !self.earlier.is_empty() && took < own_time + REQUEST_TIMEOUT {
                return;
            }
            if self.is_behind_in(&round, now) {
                self.behind_until = now + RECENT;
            }
            if own_time >= NOTICEABLE_ROUND && round.most_bytes > self.budget.least_allowance() {
                self.busy_until = now + RECENT;
                if own_time > self.empty_round * 3 / 2 || round.most_bytes > self.budget.first_allowance() {
                    self.queued_until = now + RECENT;
                }
            }
            let gave_way = round.began < self.gives_way_until;
            if self.time_syncs(own_time, stored_bytes, round.most_bytes) && !gave_way {
                // A sync may have begun just before the entries came, here or at a follower.
                let began_idle = round.at_start.written == round.at_start.durable + 1;
                let less_a_sync = took.saturating_sub(self.empty_round);
                self.fit_allowance(
                    if began_idle { less_a_sync.max(own_time) } else { less_a_sync },
                    round.most_bytes,
                );
            }
        }
        self.earlier = std::mem::take(&mut self.latest);
        (self.round, self.proposed_bytes, self.has_held_back) = (None, 0, false);
    }

    pub fn on_turn_ended(&mut self, now: Instant, disk: DiskProgress) {
        if disk.written > disk.durable {
            let round =
                self.round.get_or_insert(Round { began: now, at_start: disk, own_part: None, most_bytes: 0 });
            round.most_bytes = round.most_bytes.max(disk.unsynced_bytes);
        }
    }

    fn longest_round(&self) -> Duration {
        SHORT_ROUND.max(self.empty_round * 4 / 3).max(LONG_ROUND.min(self.empty_round * 7 / 3))
    }

    /// A round that had much in it may have been slow for that, and a queue must not excuse itself. Returns false if syncs
    /// have just become slow, since the round then says nothing of the allowance.
    fn time_syncs(&mut self, took: Duration, stored_bytes: u64, queued_bytes: usize) -> bool {
        let may_be_a_sync = self.rate.may_be_a_sync(took, stored_bytes);
        let was_light = !self.is_swamped(queued_bytes, took)
            && (stored_bytes < took.as_millis() as u64 * LEAST_BYTES_PER_MS
                || (may_be_a_sync
                    && self.allowance_bytes == self.budget.least_allowance()
                    && queued_bytes <= self.budget.first_allowance()));
        let is_news = was_light && took > self.longest_round();
        self.empty_round = if was_light { took } else { self.empty_round.min(took) };
        !is_news
    }

    fn fit_allowance(&mut self, took: Duration, bytes: usize) {
        let (allowance, limit) = (self.allowance_bytes, self.longest_round());
        let in_time = |bytes: usize| (bytes as f64 * limit.div_duration_f64(took).min(1e6)) as usize;
        // Records are written again when they are committed, so a larger round is felt only later.
        let has_no_queue = took < self.empty_round + (limit - self.empty_round) / 4;
        let most = if has_no_queue { allowance * 2 } else { allowance * 5 / 4 };
        let fitting = match (took <= limit, self.has_held_back) {
            (true, true) if has_no_queue => most,
            (true, true) => in_time(allowance).min(most),
            (true, false) => in_time(bytes).clamp(allowance, most),
            (false, false) if bytes <= self.budget.least_allowance() => allowance,
            (false, _) => in_time(allowance.min(bytes.max(self.proposed_bytes * REPLICAS_FOR_EACH_LED))),
        };
        self.allowance_bytes = fitting.min(self.budget.most_allowance()).max(self.budget.least_allowance());
    }

    /// What the leaders here may propose in this round. One that is overdue shows that the allowance is out of date.
    fn share_bytes(&self, now: Instant) -> usize {
        let most_bytes = if now < self.gives_way_until {
            self.budget.least_allowance()
        } else if self.round.is_some_and(|round| now - round.began > self.longest_round()) {
            self.budget.first_allowance()
        } else {
            usize::MAX
        };
        self.allowance_bytes.min(most_bytes) / REPLICAS_FOR_EACH_LED
    }

    /// How much of that is left.
    pub fn room_bytes(&self, now: Instant) -> usize {
        self.share_bytes(now).saturating_sub(self.proposed_bytes)
    }

    /// So much may be proposed for a partition's light callers, room or no room, while so many `partitions` wait for room.
    /// In a fleet every caller is light, so together they get no more than a second share.
    pub fn light_bytes_among(&self, now: Instant, partitions: usize) -> usize {
        (self.share_bytes(now) / partitions.max(1)).max(LEAST_LIGHT_BYTES).min(self.light_bytes())
    }

    fn light_bytes(&self) -> usize {
        self.budget.least_allowance() / 24
    }

    /// How long batches should queue. Each round must find a round's worth waiting, or the disk would idle.
    pub fn target_wait(&self) -> Duration {
        self.longest_round() * 4 / 3
    }

    /// A leader has proposed so many `bytes`, up to the entry at `index`.
    pub fn on_proposed(&mut self, now: Instant, (partition, index): (PartitionId, u64), bytes: usize) {
        self.proposed_bytes += bytes;
        if bytes > 0 && self.is_behind(now) {
            self.latest.push((partition, index));
        }
    }

    /// The peer may have led any group. But one that keeps coming and going would have records give way for good.
    /// If it has come to lead again, those who lose their leader still do.
    pub fn on_peer_lost(&mut self, now: Instant, peer: NodeId) {
        self.lost_peers.insert(peer);
        self.returned_at.retain(|_, at| now - *at < FLAPPING);
        if !self.returned_at.contains_key(&peer) {
            self.expect_elections(now);
        }
    }

    pub fn on_peer_reached(&mut self, now: Instant, peer: NodeId) {
        if self.lost_peers.remove(&peer) {
            self.returned_at.insert(peer, now);
        }
    }

    /// A replica here has lost its leader, or the node a peer. On a disk that has a queue, elections get rounds that are as short as can be.
    pub fn expect_elections(&mut self, now: Instant) {
        if now < self.queued_until || self.is_behind(now) {
            let syncs = self.empty_round.saturating_mul(SYNCS_AN_ELECTION);
            self.gives_way_until = now + syncs.clamp(*GIVING_WAY.start(), *GIVING_WAY.end());
        }
    }

    /// A leader has records that wait for room.
    pub fn on_held_back(&mut self) {
        self.has_held_back = true;
    }

    /// Whether a follower may take so many bytes of records. An entry of light callers always has room.
    pub fn may_follow(&mut self, bytes: usize, is_committed: bool, disk: DiskProgress) -> bool {
        let allowances = if is_committed { ALLOWANCES_TO_CATCH_UP } else { ALLOWANCES_TO_FOLLOW };
        let has_room =
            bytes <= self.light_bytes() * 2 || disk.unsynced_bytes < self.allowance_bytes * allowances;
        self.has_held_back |= !has_room;
        has_room
    }

    /// Whether the disk has lately held records back for more than a moment.
    pub fn is_behind(&self, now: Instant) -> bool {
        now < self.behind_until || self.round.is_some_and(|round| self.is_behind_in(&round, now))
    }

    /// Whether it is behind, or its rounds are long and full. Records then wait, if only for their partitions' earlier entries.
    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until || self.is_behind(now)
    }

    /// A disk that has suddenly become narrow has its queue before any record waits for room.
    fn is_behind_in(&self, round: &Round, now: Instant) -> bool {
        let age = now - round.began;
        (self.has_held_back && age >= NOTICEABLE_ROUND) || self.is_swamped(round.most_bytes, age)
    }

    fn is_swamped(&self, queued_bytes: usize, age: Duration) -> bool {
        queued_bytes > self.budget.first_allowance() && age >= REQUEST_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{at, ms};

    /// Three leaders that always have more share a disk. Gives the time and the bytes of each round.
    fn flood(pace: &mut Pace, sync: Duration, bytes_per_ms: usize) -> Vec<(Duration, usize)> {
        flood_of(pace, |bytes| sync + ms(1) * (bytes / bytes_per_ms) as u32)
    }

    fn flood_of(pace: &mut Pace, time_for: impl Fn(usize) -> Duration) -> Vec<(Duration, usize)> {
        rounds_of(pace, time_for).split_off(40)
    }

    /// The same, with the rounds in which the pace settles.
    fn rounds_of(pace: &mut Pace, time_for: impl Fn(usize) -> Duration) -> Vec<(Duration, usize)> {
        let mut now = at(0);
        let round = |write: u64| {
            let bytes = pace.room_bytes(now) * 3;
            pace.on_proposed(now, (PartitionId(1), write), bytes / 3);
            pace.on_held_back();
            pace.on_turn_ended(
                now,
                DiskProgress { written: write, durable: write - 1, unsynced_bytes: bytes, stored_bytes: 0 },
            );
            let took = time_for(bytes);
            now = now + took;
            pace.on_turn_begun(
                now,
                DiskProgress {
                    written: write,
                    durable: write,
                    unsynced_bytes: 0,
                    stored_bytes: bytes as u64,
                },
                |_, _| false,
            );
            (took, bytes)
        };
        (1..200).map(round).collect()
    }

    fn pace() -> Pace {
        Pace::new(Budget::new(512 << 20))
    }

    #[test]
    fn rounds_stay_short_on_a_narrow_disk_however_long_the_flood_lasts() {
        let mut pace = pace();
        let rounds = flood(&mut pace, ms(1), 10_000);
        assert!(rounds.iter().all(|(took, _)| (ms(100)..=ms(200)).contains(took)), "{rounds:?}");
        assert!(pace.is_behind(at(20_000)));
    }

    /// Other leaders fill the rounds, so they grow though this node's allowance is at its least.
    #[test]
    fn a_queue_on_a_narrow_disk_is_not_taken_for_a_slow_sync() {
        let (mut pace, mut now) = (pace(), at(0));
        for (written, took_ms) in (1..).zip([10, 20, 50, 120, 280, 360, 300, 510, 400, 600]) {
            let disk = |durable, unsynced_bytes, stored_bytes| DiskProgress {
                written,
                durable,
                unsynced_bytes,
                stored_bytes,
            };
            pace.on_turn_ended(now, disk(written - 1, took_ms as usize * 3000, 0));
            now = now + ms(took_ms);
            pace.on_held_back();
            pace.on_turn_begun(now, disk(written, 0, took_ms * 3000), |_, _| false);
            assert_eq!(pace.longest_round(), SHORT_ROUND);
        }
    }

    #[test]
    fn the_room_shrinks_as_soon_as_a_round_is_overdue() {
        let (first_bytes, mut pace) = (pace().room_bytes(at(0)), pace());
        flood(&mut pace, ms(1), 200_000);
        let disk = DiskProgress { written: 200, durable: 199, unsynced_bytes: 1000, stored_bytes: 0 };
        pace.on_turn_ended(at(60_000), disk);
        assert!(pace.room_bytes(at(60_001)) > first_bytes);
        assert_eq!(pace.room_bytes(at(61_000)), first_bytes);
    }

    #[test]
    fn a_slow_sync_is_not_taken_for_a_queue() {
        let mut pace = pace();
        flood(&mut pace, ms(1), 200_000);
        let rounds = flood(&mut pace, ms(300), 200_000);
        assert!(rounds.iter().all(|(took, bytes)| *took < ms(750) && *bytes > 15 << 20), "{rounds:?}");
    }

    /// An election goes through the log five times, and may first wait for the round that was under way.
    #[test]
    fn rounds_on_slow_syncs_are_short_during_an_election() {
        let mut pace = pace();
        flood(&mut pace, ms(1), 200_000);
        let (under_way, _) = flood(&mut pace, ms(300), 200_000).into_iter().max().unwrap();
        pace.expect_elections(at(0));
        let rounds = rounds_of(&mut pace, |bytes| ms(300) + ms(1) * (bytes / 200_000) as u32);
        let election: Vec<_> = rounds.iter().take(5).map(|(took, _)| *took).collect();
        assert!(election.iter().all(|took| *took < ms(500)), "{election:?}");
        assert!(under_way + election.iter().sum::<Duration>() < ms(500) * 5, "{under_way:?}, {election:?}");
    }

    #[test]
    fn records_give_way_only_once_to_a_peer_that_comes_and_goes() {
        let mut pace = pace();
        flood(&mut pace, ms(300), 200_000);
        let room_bytes = pace.room_bytes(at(0));
        let gives_way = |(second, peer): (u64, u64)| {
            let now = at(second * 1000);
            pace.on_peer_lost(now, NodeId(peer));
            pace.on_peer_reached(now, NodeId(peer));
            pace.room_bytes(now) < room_bytes
        };
        let losses = [(0, 1), (4, 1), (8, 1), (12, 1), (13, 2), (22, 1)];
        assert_eq!(losses.map(gives_way), [true, false, false, false, true, true]);
    }

    /// Storage makes a second write, with a sync of its own, once a few megabytes are queued.
    #[test]
    fn a_large_entrys_second_sync_is_not_taken_for_a_queue() {
        let mut pace = pace();
        flood(&mut pace, ms(300), 200_000);
        let syncs = |bytes| if bytes > 2 << 20 { 2 } else { 1 };
        let rounds = flood_of(&mut pace, |bytes| ms(300) * syncs(bytes) + ms(1) * (bytes / 200_000) as u32);
        assert!(rounds.iter().all(|(_, bytes)| *bytes > 10 << 20), "{rounds:?}");
    }

    #[test]
    fn a_quick_disk_is_not_behind() {
        let mut pace = pace();
        flood(&mut pace, ms(1), 10_000_000);
        assert!(!pace.is_behind(at(0)));
    }

    #[test]
    fn records_give_way_only_briefly_after_a_long_pause() {
        let (mut pace, woken) = (pace(), at(60_000));
        let disk = |durable| DiskProgress { written: 1, durable, unsynced_bytes: 1 << 20, stored_bytes: 0 };
        let room_bytes = pace.room_bytes(at(0));
        pace.on_turn_ended(at(0), disk(0));
        pace.on_held_back();
        pace.on_turn_begun(woken, disk(1), |_, _| false);
        pace.expect_elections(woken);
        assert!(pace.room_bytes(woken) < room_bytes);
        pace.on_turn_begun(woken + RECENT, disk(1), |_, _| false);
        assert_eq!(pace.room_bytes(woken + RECENT), room_bytes);
    }

    #[test]
    fn records_give_way_after_a_long_and_full_round_in_which_none_waited_for_room() {
        let mut pace = pace();
        let disk = |durable| DiskProgress { written: 1, durable, unsynced_bytes: 1 << 20, stored_bytes: 0 };
        pace.on_turn_ended(at(0), disk(0));
        pace.on_turn_begun(at(600), disk(1), |_, _| false);
        let room_bytes = pace.room_bytes(at(600));
        pace.expect_elections(at(600));
        assert!(!pace.is_behind(at(600)) && pace.room_bytes(at(600)) < room_bytes);
    }

    #[test]
    fn a_follower_with_a_long_queue_takes_only_light_entries() {
        let (mut pace, long) =
            (pace(), DiskProgress { written: 9, durable: 1, unsynced_bytes: 20 << 20, stored_bytes: 0 });
        assert_eq!([1000, 100_000].map(|bytes| pace.may_follow(bytes, true, long)), [true, false]);
    }
}
