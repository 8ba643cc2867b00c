//! What a slot remembers of one producer. [`rules`] judges a batch by that, and a table keeps it [`packed`].
//!
//! A row has its producer's last five batches. It sets four kinds *aside*, since their producer may have had no answer:
//!
//! - When a request fails, a renumbering producer gives its numbers to the next batch, and sends the failed one again under later ones. A
//!   stored batch whose numbers are taken so is *displaced*.
//! - A producer may write through a slot's new node while the old one owes it answers. So it may send a batch again that it has
//!   *overtaken* by any number of others. So may one that sends one request to two nodes.
//! - A restamping producer may send a batch that began an epoch again to begin a later one, even behind others.
//! - Those from before a jump in the offsets are too far from the next to stay among the last five.

mod packed;
mod rules;
mod stored;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tidelog_protocol::wire::{Look, REMEMBERED_BATCHES, Sequence, Unheard};

pub(super) use self::packed::PackedRow;
#[cfg(test)]
pub(crate) use self::packed::tests::sample_of_a_packed_row;
pub(super) use self::rules::{Claim, Decision};
#[cfg(test)]
pub(crate) use self::stored::Proofs;
pub(super) use self::stored::take;
use super::checks::{Check, Contents, Proof, Taken};
use super::copies::Request;

/// Of those that may be unheard, and as many again of the others.
const MAX_SET_ASIDE: usize = 64;
/// It leaves room for one connection's that were stored before a long outage, and displaced only after it.
const MAX_AWAITED: usize = MAX_SET_ASIDE - 16;
/// A renumbering producer waits at most half a minute between tries, and a minute for its turn.
const AWAITED_SECONDS: u32 = 120;
/// A restamping producer's retries pass few others.
const MAX_FROM_EARLIER_EPOCHS: usize = 8;
/// An overtaking producer gives a request up after half a minute by default.
const OVERTAKEN_SECONDS: u32 = 15 * 60;
/// Under one number. A producer makes another only after a backoff, and only if it had no answer to the last.
const MAX_REQUESTS: usize = 256;

/// A slot, a producer id, and the owner of the row.
pub(super) type RowKey = (u16, u64, u32);

/// A batch that has been given its place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Placed {
    /// Its slot and its producer id.
    pub key: (u16, u64),
    pub epoch: u16,
    pub first: u32,
    pub next: u32,
    pub slot_offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Row {
    slot: u16,
    producer: u64,
    /// Stands for the producer's credential, if the cluster is secured.
    owner: u32,
    epoch: u16,
    /// Its last few batches, the latest first. They are consecutive, and there is at least one.
    recent: Box<[Stored]>,
    aside: Option<Box<Aside>>,
    /// How many of the numbers just below the next are known to be stored. Zero before the cluster had its safeguards.
    run: u32,
    /// Zero, unless a sealed partition has been given up in its epoch. Then one more than how many numbers it has had since.
    since_gap: u32,
    /// It had no batch after this second. It is zero until a sweep has dated it, and cannot expire meanwhile.
    idle_since: u32,
}

/// A batch that a row remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stored {
    first: u32,
    next: u32,
    slot_offset: u64,
    proof: Proof,
    connection: u32,
    second: u32,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Standing {
    #[default]
    Whole,
    /// Its first records were left out, so it is never called saved.
    InPart,
    Displaced,
    /// It is displaced, but it or another with its numbers was acknowledged.
    Disputed,
    /// It is displaced, and a send that has failed for good answers for it. Only a retry with its very times can be its own.
    Spent,
    /// It is whole, and each record has a `key_seq`.
    Numbered,
    /// It is whole, its row's latest, and in a transaction.
    InTransaction,
}

/// Few rows have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Aside {
    /// The row's rank, which must rise even when its latest batch is an old one with new numbers.
    rank: (u64, u32),
    /// The oldest first.
    batches: Vec<Stored>,
    /// Those that followed a contest, and were accepted under the latest batch's first number. The latest is first.
    requests: Vec<Request>,
}

impl Stored {
    fn count(&self) -> u32 {
        Sequence::between(self.first, self.next)
    }

    fn is_displaced(&self) -> bool {
        self.is_unheard() || self.standing == Standing::Spent
    }

    /// Whether it is displaced, and its send may be waiting to be retried.
    fn is_unheard(&self) -> bool {
        matches!(self.standing, Standing::Displaced | Standing::Disputed)
    }
}

impl Row {
    /// The row once `batch` is stored.
    pub fn with(known: Option<&Self>, batch: Placed, check: Option<Check>) -> Self {
        let Placed { key: (slot, producer), epoch, first, next, slot_offset } = batch;
        let check = check.map(|it| Check { proof: it.proof.kept(), ..it });
        let Check { owner, proof, connection, second, taken, .. } = check.unwrap_or_default();
        let standing = match taken {
            Taken::InPart => Standing::InPart,
            Taken::Numbered => Standing::Numbered,
            Taken::InTransaction => Standing::InTransaction,
            _ => Standing::Whole,
        };
        let latest = Stored { first, next, slot_offset, proof, connection, second, standing };
        let in_epoch = known.filter(|it| it.epoch == epoch);
        let previous = in_epoch.filter(|it| it.next() == first);
        // A snapshot has 32 bits for the step from one to the next.
        let is_near =
            |it: &&Self| (1..=u32::MAX.into()).contains(&slot_offset.saturating_sub(it.latest().slot_offset));
        let earlier = previous.filter(is_near).map_or(&[][..], |it| &it.recent);
        let mut recent: Box<[_]> =
            [&[latest], &earlier[..earlier.len().min(REMEMBERED_BATCHES - 1)]].concat().into();
        if let Some(before) = recent.get_mut(1).filter(|it| it.standing == Standing::InTransaction) {
            before.standing = Standing::Whole;
        }
        let run = check.map_or(0, |_| previous.map_or(0, |it| it.run).saturating_add(latest.count()));
        let since_gap = in_epoch
            .filter(|it| it.since_gap > 0)
            .map_or(0, |it| it.since_gap.saturating_add(latest.count()));
        let aside = known.zip(check).and_then(|(known, check)| known.aside_after(batch, check));
        Self { slot, producer, owner, epoch, recent, aside, run, since_gap, idle_since: 0 }
    }

    /// The slot offsets of its last few batches.
    pub fn recent_offsets(&self) -> impl Iterator<Item = std::ops::Range<u64>> {
        self.recent.iter().map(|it| it.slot_offset..it.slot_offset + u64::from(it.count()))
    }

    /// Sets a copy of each of its last batches aside, with the contents of the records at its slot offsets. Within its epoch
    /// they are still known by their numbers.
    pub fn learn_contents(&mut self, contents_of: impl Fn(std::ops::Range<u64>) -> Option<Contents>) {
        let batches = self.recent.iter().zip(self.recent_offsets()).filter(|(it, _)| it.count() > 0);
        let copies = Vec::from_iter(batches.filter_map(|(batch, offsets)| {
            Some(Stored {
                proof: Proof::Contents(contents_of(offsets)?.kept()),
                standing: Standing::Spent,
                ..*batch
            })
        }));
        if !copies.is_empty() {
            // A child that has had the row as it was must take this in its place.
            let (rank, aside) = (self.next_rank(), self.aside.get_or_insert_default());
            (aside.rank, aside.batches) = (rank, copies.into_iter().rev().collect());
        }
    }

    /// One that holds only a [turn](super::turns). That is its rank.
    pub fn of_turn((slot, producer, owner): RowKey, turn: u64) -> Self {
        let placed = Placed { key: (slot, producer), epoch: 0, first: 0, next: 0, slot_offset: turn };
        Self { owner, ..Self::with(None, placed, None) }
    }

    fn aside_after(&self, batch: Placed, check: Check) -> Option<Box<Aside>> {
        let (mut batches, mut requests) = (Vec::new(), self.requests().to_vec());
        // An epoch's first new record shows that its producer has done with all of the earlier ones.
        if batch.epoch == self.epoch {
            batches = self.aside_for(batch.first, check.connection);
            if batch.slot_offset.saturating_sub(self.latest().slot_offset) > u32::MAX.into() {
                // Their producer may have waited for any time.
                let earlier = self.recent.iter().rev().filter(|_| batch.first == self.next());
                let is_new = |it: &&Stored| batches.iter().all(|other| other.slot_offset != it.slot_offset);
                let earlier =
                    Vec::from_iter(earlier.filter(is_new).map(|it| Stored { second: check.second, ..*it }));
                batches.extend(earlier);
            } else if let Some(oldest) = self.recent.get(REMEMBERED_BATCHES - 1)
                && check.may_be_overtaken
                && self.recent.iter().any(|it| it.connection != check.connection)
            {
                batches.push(*oldest);
            }
        } else if check.taken == Taken::Restampable {
            let mark = |proof| if let Proof::Contents(it) = proof { Some(it.last_record) } else { None };
            let earlier = self.set_aside().iter().chain(self.recent.iter().rev());
            // One that is like this is beyond suspicion.
            batches.extend(
                earlier.filter(|it| self.may_come_as_zero(it) && mark(it.proof) != mark(check.proof)),
            );
            batches.drain(..batches.len().saturating_sub(MAX_FROM_EARLIER_EPOCHS));
        }
        batches
            .retain(|it| it.slot_offset != batch.slot_offset && check.taken != Taken::Beside(it.slot_offset));
        batches.retain(|it| it.is_displaced() || check.second.saturating_sub(it.second) <= OVERTAKEN_SECONDS);
        if let Taken::Past(failed) = check.taken {
            // If it is disputed, not even its times show whose it is.
            let has_failed = |it: &Stored| it.is_displaced() && failed.contains(&Some(it.slot_offset));
            batches.retain(|it| !has_failed(it) || it.standing != Standing::Disputed);
            batches.iter_mut().filter(|it| has_failed(it)).for_each(|it| it.standing = Standing::Spent);
        }
        for is_unheard in [false, true] {
            let is_such = |it: &Stored| it.is_unheard() == is_unheard;
            let excess = batches.iter().filter(|it| is_such(it)).count().saturating_sub(MAX_SET_ASIDE);
            batches.extract_if(.., |it| is_such(it)).take(excess).for_each(drop);
        }
        batches.shrink_to_fit();
        requests.retain(|it| (it.epoch, it.first) == (batch.epoch, batch.first));
        (check.taken == Taken::Renumbered || !batches.is_empty() || !requests.is_empty())
            .then(|| Box::new(Aside { rank: self.next_rank(), batches, requests }))
    }

    /// What it has set aside, once it has a batch of this epoch that begins at `first` and comes through `connection`.
    fn aside_for(&self, first: u32, connection: u32) -> Vec<Stored> {
        let mut batches = self.set_aside().to_vec();
        let is_rival = |it: &Stored| self.is_rival(it, first, connection);
        let rivals = batches.iter().filter(|it| is_rival(it)).count();
        match rivals {
            // The producer has had its ack.
            1 => batches.retain(|it| !is_rival(it)),
            _ => batches.iter_mut().filter(|it| is_rival(it)).for_each(|it| it.standing = Standing::Disputed),
        }
        let latest = *self.latest();
        if first == latest.first || rivals > 0 {
            batches.push(Stored { standing: Standing::Displaced, ..latest });
        } else if first == latest.next && connection != latest.connection {
            // Nothing shows which of those with its numbers was acknowledged.
            let is_twin = |it: &Stored| it.is_unheard() && (it.first, it.next) == (latest.first, latest.next);
            batches.extend(
                batches.iter().any(is_twin).then_some(Stored { standing: Standing::Disputed, ..latest }),
            );
            batches.iter_mut().filter(|it| is_twin(it)).for_each(|it| it.standing = Standing::Disputed);
        }
        batches
    }

    /// Whether the producer is going on from this batch, which began at the same number as the latest. The latest was then a
    /// request that it had given up, and that arrived late. Either the numbers show that, or the connection does.
    fn is_rival(&self, other: &Stored, first: u32, connection: u32) -> bool {
        let latest = self.latest();
        other.is_unheard()
            && (other.first, other.next) == (latest.first, first)
            && (first != latest.next || other.connection == connection && latest.connection != connection)
    }

    /// Whether it awaits more retries than it did `before`, and so many that it might have to forget one.
    pub fn is_crowded(&self, before: &Self, second: u32) -> bool {
        let is_awaited = |it: &&Stored| it.is_unheard() && second.saturating_sub(it.second) < AWAITED_SECONDS;
        let count = |row: &Self| row.set_aside().iter().filter(is_awaited).count();
        count(self) > MAX_AWAITED && count(self) > count(before)
    }

    /// Whether a restamping producer may begin an epoch with this batch's first record. It has two requests in flight at most.
    fn may_come_as_zero(&self, batch: &Stored) -> bool {
        batch.first == 0 && !self.recent.iter().skip(2).any(|it| it == batch)
    }

    /// Whether any of its last batches had times that were more than `margin_ms` after it was stored.
    pub fn has_run_ahead(&self, margin_ms: u64) -> bool {
        self.recent.iter().any(|batch| {
            let stored_by_ms = (u64::from(batch.second) + 1) * 1000;
            matches!(batch.proof, Proof::Contents(it) if it.earliest_ms > stored_by_ms + margin_ms)
        })
    }

    /// Whether every record that it remembers is known to have a `key_seq`.
    pub fn is_wholly_numbered(&self) -> bool {
        self.batches().all(|it| it.standing == Standing::Numbered)
    }

    /// Whether this batch takes numbers of its epoch back, and it has stored nothing from the slot offset `since` on.
    pub fn is_taken_back_by(&self, sequence: Sequence, since: u64) -> bool {
        sequence.epoch == self.epoch
            && sequence.first != self.next()
            && !sequence.is_past(self.next())
            && self.latest().slot_offset < since
    }

    /// Any batch that it has had so far may have been in a partition that is given up.
    pub fn note_gap(&mut self) {
        self.since_gap = 1;
    }

    /// Whether that is so of an earlier number of its epoch.
    pub fn may_have_lost(&self, number: u32) -> bool {
        (1..=Sequence::between(number, self.next())).contains(&self.since_gap)
    }

    /// The row once it has noted an accepted request, if it needs to. Only the latest batch's numbers can be taken.
    pub fn noting(&self, request: Request) -> Option<Self> {
        let is_latest = (request.epoch, request.first) == (self.epoch, self.latest().first);
        (is_latest && self.has_checks() && !self.requests().contains(&request)).then_some(())?;
        let mut row = self.clone();
        let aside = row.aside.get_or_insert_default();
        aside.rank = self.next_rank();
        aside.requests.insert(0, request);
        aside.requests.truncate(MAX_REQUESTS);
        Some(row)
    }

    pub fn unheard(&self, look: Look) -> Option<Unheard> {
        let displaced = self.set_aside().iter().rev().filter(|it| it.is_unheard());
        let place = if let Look::Request(place) = look { place as usize } else { 0 };
        let batch = [self.latest()].into_iter().chain(displaced).nth(place)?;
        // An older one has no request, but others may follow it.
        let contents = if let Proof::Contents(it) = batch.proof { it } else { Contents::default() };
        let number = if look == Look::Numbers { batch.first } else { contents.last_record as u32 };
        Some(Unheard::new(number, contents.records))
    }

    pub fn epoch(&self) -> u16 {
        self.epoch
    }

    pub fn key(&self) -> RowKey {
        (self.slot, self.producer, self.owner)
    }

    /// Of two copies of a row, the higher is kept.
    pub fn rank(&self) -> (u64, u32) {
        self.aside.as_ref().map_or((0, 0), |aside| aside.rank).max((self.latest().slot_offset, 0))
    }

    fn next_rank(&self) -> (u64, u32) {
        (self.rank().0, self.rank().1 + 1)
    }

    /// Whether its latest batch came with a check.
    pub fn has_checks(&self) -> bool {
        self.run > 0
    }

    /// Whether it is an idempotent producer's from before there were checks.
    pub fn lacks_checks(&self) -> bool {
        !self.has_checks()
            && tidelog_protocol::wire::Sequence { producer: self.key().1, epoch: 0, first: 0 }.is_issued()
    }

    pub fn requests(&self) -> &[Request] {
        self.aside.as_ref().map_or(&[], |aside| &aside.requests)
    }

    /// The size of what it has set aside. A known producer that numbers in order needs none.
    pub fn extra_bytes(&self) -> usize {
        let bytes =
            |it: &Aside| size_of::<Aside>() + size_of_val(&it.batches[..]) + size_of_val(&it.requests[..]);
        self.aside.as_deref().map_or(0, bytes)
    }

    fn latest(&self) -> &Stored {
        &self.recent[0]
    }

    /// The number that comes next.
    fn next(&self) -> u32 {
        self.latest().next
    }

    fn set_aside(&self) -> &[Stored] {
        self.aside.as_ref().map_or(&[], |aside| &aside.batches)
    }

    /// All that it remembers.
    fn batches(&self) -> impl Iterator<Item = &Stored> + Clone {
        self.recent.iter().chain(self.set_aside())
    }
}
