//! The acks that an entry node owes its own clients.
//!
//! A batch or its ack can be lost between nodes. A client cannot tell that from a long queue, least of all from one in its
//! own unread socket. If each guessed, probes would grow with clients times partitions, just when the cluster is full.
//! So the entry node keeps the time: every batch that it passes on gets an ack, or else [`AckStatus::Overdue`].
//!
//! Any status but `Committed` ends all that is owed for its tag, and the client then keeps the time for what it has sent.
//! So nothing is owed for a probe. Nor is it for a slot's batch, since a node has only a few slot writers.

use std::collections::VecDeque;
use std::time::Duration;

use indexmap::IndexMap;
use tidelog_protocol::net::ConnId;
use tidelog_protocol::timing::{DOWN_AFTER, POLL, RECENT, REQUEST_TIMEOUT, SUSPECT_AFTER};
use tidelog_protocol::wire::{AckStatus, Credit, Tag, WriteAcks, Writes};
use tidelog_protocol::{FastMap, Instant, KeyedHasher, PartitionId, marks};

use crate::message::LostWrites;

/// The round trip is an average over about this many answers.
const AVERAGED_OVER: u32 = 16;

pub(super) struct Owed {
    accounts: IndexMap<PartitionId, Account, KeyedHasher>,
    /// How many batches they have in all.
    count: usize,
    round_trip: Duration,
    acked_at: Instant,
    /// Acks have lately told of long queues, or of a leader that is short of time. Probes would only add to its work.
    queues_until: Instant,
    /// When each partition's last did.
    queued: FastMap<PartitionId, Instant>,
    /// This node's loop is. It then calls every ack untimed, which says nothing of that leader.
    pub is_full: bool,
    /// Nothing is overdue before this.
    due: Instant,
}

#[derive(Default)]
struct Account {
    /// Oldest first.
    batches: VecDeque<Unanswered>,
    /// When the oldest was last committed. Those behind it are in a queue that moves.
    moved_at: Instant,
    /// One that was given up on. Its ack is still timed, or a round trip above the timeout would never be measured.
    straggler: Option<Unanswered>,
}

struct Unanswered {
    conn: ConnId,
    tag: Tag,
    first_seq: u64,
    sent_at: Instant,
}

impl Default for Owed {
    fn default() -> Self {
        let (accounts, count, round_trip, acked_at, queues_until, queued, is_full) = Default::default();
        Self { accounts, count, round_trip, acked_at, queues_until, queued, is_full, due: Instant::NEVER }
    }
}

impl Owed {
    /// These are leaving for their leader.
    pub fn on_sent(&mut self, now: Instant, writes: &Writes) {
        writes.warm_heads();
        let batches = &mut self.accounts.entry(writes.partition).or_default().batches;
        for (conn, batch) in writes.batches() {
            if !batch.is_probe() && !batch.numbering.is_for_a_slot() {
                batches.push_back(Unanswered {
                    conn,
                    tag: batch.tag,
                    first_seq: batch.first_seq,
                    sent_at: now,
                });
                self.count += 1;
            }
        }
        self.due = self.due.min(now + SUSPECT_AFTER);
    }

    /// These are on their way to the clients.
    pub fn on_acks(&mut self, now: Instant, acks: &WriteAcks) {
        if acks.credit.is_cut() || acks.credit == Credit::UNTIMED && !self.is_full {
            self.queues_until = now + REQUEST_TIMEOUT;
            self.queued.insert(acks.partition, now);
        }
        let Some(account) = self.accounts.get_mut(&acks.partition).filter(|it| !it.is_empty()) else {
            return;
        };
        let (before, mut sent_at, mut out_of_turn) = (account.batches.len(), None, Vec::new());
        acks.for_each(
            #[inline(always)]
            |conn, ack| {
                let AckStatus::Committed { next_seq, .. } = ack.status else {
                    // One that was lost is saved only when it is sent again, and that is no round trip.
                    let was_lost =
                        matches!(ack.status, AckStatus::OutOfOrder { .. } | AckStatus::Unleased { .. });
                    account.straggler.take_if(|it| was_lost && (it.conn, it.tag) == (conn, ack.tag));
                    return out_of_turn.push(((conn, ack.tag), u64::MAX));
                };
                let is_answered =
                    |it: &mut Unanswered| (it.conn, it.tag) == (conn, ack.tag) && it.first_seq < next_seq;
                if let Some(straggler) = account.straggler.take_if(is_answered) {
                    (self.round_trip, self.acked_at) = (self.round_trip.max(now - straggler.sent_at), now);
                }
                match account.batches.pop_front_if(is_answered) {
                    Some(oldest) => sent_at = Some(oldest.sent_at),
                    None => out_of_turn.push(((conn, ack.tag), next_seq)),
                }
            },
        );
        if !out_of_turn.is_empty() {
            account.settle_out_of_turn(out_of_turn);
        }
        self.count -= before - account.batches.len();
        if let Some(sent_at) = sent_at {
            self.round_trip = (self.round_trip * (AVERAGED_OVER - 1) + (now - sent_at)) / AVERAGED_OVER;
            (self.acked_at, account.moved_at) = (now, now);
        }
    }

    /// Gives up on the batches that have waited too long, and says so in acks for their clients.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<WriteAcks> {
        if now < self.due {
            return Vec::new();
        }
        let (usual, has_queues) = (self.timeout(now), now < self.queues_until);
        self.queued.retain(|_, at| now - *at < RECENT * 2);
        let queued = std::mem::take(&mut self.queued);
        // A fair queue lets others pass a heavy caller, whose probes would only wait behind its batches.
        let overdue_at = |partition, account: &Account| {
            Some(
                account.waits_since()?
                    + if has_queues && queued.contains_key(&partition) { RECENT } else { usual },
            )
        };
        let overdue =
            self.give_up(now, &AckStatus::Overdue, |id, it| overdue_at(id, it).is_some_and(|at| now >= at));
        let next = self.accounts.iter().filter_map(|(id, it)| overdue_at(*id, it)).min();
        self.due = next.map_or(Instant::NEVER, |at| at.clamp(now + POLL, now + DOWN_AFTER));
        self.queued = queued;
        overdue
    }

    /// The same for the batches that may be among the `lost`, however young they are.
    pub fn take_lost(&mut self, now: Instant, lost: LostWrites) -> Vec<WriteAcks> {
        let least_ages = FastMap::from_iter(lost);
        self.give_up(now, &AckStatus::Unavailable, |partition, account| {
            let oldest = account.batches.front().zip(least_ages.get(&partition));
            oldest.is_some_and(|(batch, least_age)| now - batch.sent_at >= *least_age)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// How many batches have no ack yet.
    pub fn len(&self) -> usize {
        self.count
    }

    /// The connection of each batch that has no ack yet.
    pub fn conns(&self) -> impl Iterator<Item = ConnId> {
        self.accounts.values().flat_map(|account| &account.batches).map(|batch| batch.conn)
    }

    /// When something may next be overdue.
    pub fn wake_at(&self) -> Instant {
        if self.count > 0 { self.due } else { Instant::NEVER }
    }

    /// While acks keep coming, a late one is likely in a long queue. But a new leader must not wait for its producers.
    fn timeout(&self, now: Instant) -> Duration {
        let usual = if now - self.acked_at < REQUEST_TIMEOUT { self.round_trip } else { Duration::ZERO };
        (usual * 3).clamp(SUSPECT_AFTER, DOWN_AFTER)
    }

    fn give_up(
        &mut self,
        now: Instant,
        status: &AckStatus,
        is_overdue: impl Fn(PartitionId, &Account) -> bool,
    ) -> Vec<WriteAcks> {
        let mut overdue = Vec::new();
        self.accounts.retain(|&partition, account| {
            let mut acks = WriteAcks::with_capacity(partition, 0);
            while is_overdue(partition, account)
                && let Some(batch) = account.batches.pop_front()
            {
                marks::reached("entry node found an ack overdue");
                acks.push(batch.conn, batch.tag, status.clone());
                self.count -= 1;
                account.straggler.get_or_insert(batch);
            }
            overdue.extend((!acks.is_empty()).then_some(acks));
            account.straggler.take_if(|it| now - it.sent_at >= RECENT);
            !account.is_empty()
        });
        overdue
    }
}

impl Account {
    /// A leader's backlog answers one connection at a time, so most batches are passed over by a bit for theirs.
    fn settle_out_of_turn(&mut self, answers: Vec<((ConnId, Tag), u64)>) {
        let bit = |conn: ConnId| 1u64.rotate_left(conn.0 as u32);
        let conns = answers.iter().fold(0, |all, ((conn, _), _)| all | bit(*conn));
        let answered_below = FastMap::from_iter(answers);
        let is_owed = |it: &Unanswered| {
            conns & bit(it.conn) == 0
                || answered_below.get(&(it.conn, it.tag)).is_none_or(|seq| it.first_seq >= *seq)
        };
        // The answered are mostly among the oldest, so those before them move up, and the many behind stay where they are.
        let Some(last) = self.batches.iter().rposition(|it| !is_owed(it)) else { return };
        let mut gap_end = last + 1;
        for at in (0..last).rev() {
            if is_owed(&self.batches[at]) {
                gap_end -= 1;
                self.batches.swap(at, gap_end);
            }
        }
        self.batches.drain(..gap_end);
    }

    fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.straggler.is_none()
    }

    fn waits_since(&self) -> Option<Instant> {
        self.batches.front().map(|oldest| oldest.sent_at.max(self.moved_at))
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::wire::Batch;

    use super::*;
    use crate::testing::{at, batch};

    fn writes(conn: u64, first_seq: u64) -> Writes {
        Writes::one(ConnId(conn), &Batch { first_seq, ..batch(1) })
    }

    fn saved(conn: u64, next_seq: u64) -> WriteAcks {
        let status = AckStatus::Committed { first_seq: 0, next_seq, first_offset: 0, skipped: Vec::new() };
        WriteAcks::all(&writes(conn, 0), &status)
    }

    fn owing(batches: &[(u64, u64)]) -> Owed {
        let mut owed = Owed::default();
        batches.iter().for_each(|(conn, first_seq)| owed.on_sent(at(0), &writes(*conn, *first_seq)));
        owed
    }

    fn told_at(owed: &mut Owed, ms: u64) -> Vec<u64> {
        owed.take_overdue(at(ms)).iter().flat_map(WriteAcks::iter).map(|(conn, _)| conn.0).collect()
    }

    #[test]
    fn only_the_client_whose_ack_is_missing_is_told_and_only_once() {
        let mut owed = owing(&[(1, 0), (2, 0), (3, 0)]);
        [1, 3].into_iter().for_each(|conn| owed.on_acks(at(5), &saved(conn, 1)));
        assert_eq!([200, 250, 900].map(|ms| told_at(&mut owed, ms)), [vec![], vec![2], vec![]]);
        assert_eq!(owed.wake_at(), Instant::NEVER);
    }

    #[test]
    fn acks_out_of_turn_leave_the_other_batches_owed_in_their_order() {
        let mut owed = owing(&[(1, 0), (2, 0), (66, 0), (3, 0), (2, 1), (4, 0), (2, 2), (5, 0)]);
        owed.on_acks(at(5), &saved(2, 2));
        assert_eq!(told_at(&mut owed, 250), [1, 66, 3, 4, 2, 5]);
        assert!(owed.is_empty());
    }

    #[test]
    fn a_repeated_ack_does_not_pay_for_a_later_batch() {
        let mut owed = owing(&[(1, 0), (1, 1)]);
        (0..2).for_each(|_| owed.on_acks(at(5), &saved(1, 1)));
        assert_eq!(told_at(&mut owed, 250), [1]);
    }

    #[test]
    fn nothing_is_overdue_in_a_queue_that_moves() {
        let mut owed = owing(&(0..20).map(|conn| (conn, 0)).collect::<Vec<_>>());
        for conn in 0..20 {
            assert_eq!(told_at(&mut owed, 200 * (conn + 1)), [0; 0]);
            owed.on_acks(at(200 * (conn + 1)), &saved(conn, 1));
        }
    }

    #[test]
    fn an_ack_that_comes_too_late_lengthens_the_next_wait() {
        let mut owed = owing(&[(1, 0)]);
        assert_eq!(told_at(&mut owed, 250), [1]);
        owed.on_acks(at(400), &saved(1, 1));
        owed.on_sent(at(400), &writes(1, 1));
        assert_eq!([1000, 1100].map(|ms| told_at(&mut owed, ms)), [vec![], vec![1]]);
    }

    #[test]
    fn a_batch_that_was_lost_and_sent_again_does_not() {
        let mut owed = owing(&[(1, 0)]);
        assert_eq!(told_at(&mut owed, 250), [1]);
        owed.on_acks(at(300), &WriteAcks::all(&writes(1, 0), &AckStatus::OutOfOrder { expected_seq: 0 }));
        owed.on_acks(at(400), &saved(1, 1));
        owed.on_sent(at(400), &writes(1, 1));
        assert_eq!(told_at(&mut owed, 650), [1]);
    }

    #[test]
    fn one_partitions_queue_does_not_excuse_anothers_silence() {
        let (mut owed, mut flooded) = (owing(&[(1, 0)]), writes(2, 1));
        flooded.partition.0 += 1;
        owed.on_sent(at(0), &flooded);
        let mut cut = saved(2, 1);
        (cut.partition, cut.credit) = (flooded.partition, Credit::after(RECENT, POLL));
        owed.on_acks(at(5), &cut);
        assert_eq!([250, 1000].map(|ms| told_at(&mut owed, ms)), [vec![1], vec![]]);
    }

    #[test]
    fn a_leader_that_is_short_of_time_is_waited_for_unless_this_node_is_too() {
        let told = [false, true].map(|is_full| {
            let (mut owed, mut first) = (Owed { is_full, ..owing(&[(1, 0), (1, 1)]) }, saved(1, 1));
            first.credit = Credit::UNTIMED;
            owed.on_acks(at(5), &first);
            [900, 1700].map(|ms| told_at(&mut owed, ms).len())
        });
        assert_eq!(told, [[0, 1], [1, 0]]);
    }

    #[test]
    fn acks_that_pass_a_batch_do_not_keep_it_waiting() {
        let mut owed = owing(&[(1, 0), (2, 0)]);
        owed.on_acks(at(200), &saved(2, 1));
        assert_eq!(told_at(&mut owed, 250), [1]);
    }
}
