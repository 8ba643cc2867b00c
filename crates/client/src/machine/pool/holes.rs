//! The `key_seq`s that have failed, and that nothing later may pass.
//!
//! A key's first record may have any number. If that one fails and the next is stored as the first, the one that failed is
//! out of sequence for good. A producer cannot tell which keys are new. So it marks whatever follows a failure, until the
//! key is shown to be known, and the leader lets no marked record be a key's first.
//!
//! The record that failed may be saved through another producer, and its key may then expire. So a hole is forgotten once its
//! key has rested here for as long as that takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_protocol::timing::REQUEST_TIMEOUT;
use tidelog_protocol::{HashFunction, Instant, KeyHash};

use super::ProducerHandle;
use super::jumps::GivenUp;
use super::pending::Pending;
use crate::Write;

/// More than a whole fleet's keys. Each takes about 190 bytes, and only once it has failed.
const MOST_HOLES: usize = 5_000_000;

#[derive(Debug)]
pub(super) struct Holes {
    /// For each producer and key.
    lowest: BTreeMap<(ProducerHandle, KeyHash), Hole>,
    most: usize,
    /// The lowest number among each producer's failures that there was no room for. It stands for every key of theirs.
    unlisted: BTreeMap<ProducerHandle, u64>,
    /// The producers that have had a hole open since the pool last looked.
    pub with_new_holes: BTreeSet<ProducerHandle>,
    /// The time of the pool's last turn, or its last acks.
    pub now: Instant,
}

#[derive(Clone, Debug)]
struct Hole {
    /// The lowest number that has failed.
    key_seq: u64,
    /// None has failed yet. The partition is only being asked again what became of some.
    is_being_asked: bool,
    given_up: GivenUp,
    /// When it opened, or when its key's last record was submitted.
    used_at: Instant,
    /// The longest time between two of those.
    longest_rest: Duration,
}

impl Holes {
    pub fn new() -> Self {
        Self {
            lowest: BTreeMap::new(),
            most: MOST_HOLES,
            unlisted: BTreeMap::new(),
            with_new_holes: BTreeSet::new(),
            now: Instant(0),
        }
    }

    /// The record is not known to be stored.
    pub fn open<T>(&mut self, record: &Pending<T>) {
        self.note(numbered(record), false);
    }

    /// The record will not be sent again.
    pub fn open_given_up<T>(&mut self, record: &Pending<T>) {
        self.note_given_up(numbered(record));
    }

    /// The record's status is lost, and it will be sent again.
    pub fn open_while_asking<T>(&mut self, record: &Pending<T>) {
        self.note(numbered(record), true);
    }

    /// The record was turned away as it was given.
    pub fn open_unsent(&mut self, now: Instant, producer: ProducerHandle, key: &[u8], key_seq: u64) {
        self.now = now;
        self.note_given_up(Some(((producer, HashFunction::default().hash(key)), key_seq)));
    }

    fn note_given_up(&mut self, numbered: Option<((ProducerHandle, KeyHash), u64)>) {
        self.note(numbered, false);
        if let Some((key, key_seq)) = numbered
            && let Some(hole) = self.lowest.get_mut(&key)
        {
            hole.given_up.add(key_seq);
        }
    }

    /// Tells what its key has given up, if anything, of the record's number.
    pub fn tell<T>(&mut self, record: &Pending<T>, news: impl FnOnce(&mut GivenUp, u64)) {
        if !self.lowest.is_empty()
            && let Some((key, key_seq)) = numbered(record)
            && let Some(hole) = self.lowest.get_mut(&key)
        {
            news(&mut hole.given_up, key_seq);
        }
    }

    /// Whether the record says that it may jump, and would pass a number that was given up.
    pub fn bars_jump_of<T>(&self, record: &Pending<T>) -> bool {
        self.has_one_before(record)
            && record.record().jumps
            && numbered(record).is_some_and(|(key, key_seq)| {
                self.lowest.get(&key).is_none_or(|hole| hole.given_up.has_any_below(key_seq))
            })
    }

    fn note(&mut self, numbered: Option<((ProducerHandle, KeyHash), u64)>, is_being_asked: bool) {
        let Some((key, key_seq)) = numbered else { return };
        if self.lowest.len() >= self.most && !self.lowest.contains_key(&key) {
            let lowest = self.unlisted.entry(key.0).or_insert(key_seq);
            *lowest = key_seq.min(*lowest);
            return;
        }
        let fresh = Hole {
            key_seq,
            is_being_asked,
            given_up: GivenUp::default(),
            used_at: self.now,
            longest_rest: Duration::ZERO,
        };
        let hole = self.lowest.entry(key).or_insert_with(|| {
            self.with_new_holes.insert(key.0);
            fresh
        });
        hole.key_seq = hole.key_seq.min(key_seq);
        hole.is_being_asked &= is_being_asked;
    }

    /// Forgets the hole of a new record's key, if that may have expired. It says whether one is left after a rest, which
    /// a newer setting could end.
    pub fn on_submitted(
        &mut self,
        now: Instant,
        (producer, write): (ProducerHandle, &Write<'_>),
        key_expiry: impl FnOnce() -> Option<Duration>,
    ) -> bool {
        let key = (!self.lowest.is_empty() && write.key_seq.is_some())
            .then(|| (producer, HashFunction::default().hash(write.key)));
        let Some((key, hole)) = key.and_then(|key| Some((key, self.lowest.get_mut(&key)?))) else {
            return false;
        };
        hole.longest_rest = hole.longest_rest.max(now - std::mem::replace(&mut hole.used_at, now));
        let rest = hole.longest_rest;
        if key_expiry().is_some_and(|expiry| rest >= expiry) {
            self.lowest.remove(&key);
            return false;
        }
        rest >= REQUEST_TIMEOUT
    }

    /// The record may have been lost with its partition, so the next may be its key's first. No later one may, since
    /// that next one may be on its way with a mark, and be refused.
    pub fn pass<T>(&mut self, record: &Pending<T>) {
        if let Some((key, key_seq)) = numbered(record)
            && let Some(hole) = self.lowest.get_mut(&key).filter(|hole| hole.is_being_asked)
        {
            hole.key_seq = hole.key_seq.max(key_seq.saturating_add(1));
        }
    }

    /// The key table has the record's key, and will turn away whatever leaves a hole, unless that jumps. It has the record too,
    /// or else has `expected` another number.
    pub fn close<T>(&mut self, record: &Pending<T>, expected: Option<u64>) {
        if !self.lowest.is_empty()
            && let Some((key, key_seq)) = numbered(record)
            && let Some(hole) = self.lowest.get_mut(&key)
        {
            hole.given_up.forget_through(expected.map_or(key_seq, |it| it.saturating_sub(1)));
            if hole.given_up.is_empty() {
                self.lowest.remove(&key);
            } else if expected.is_some() {
                hole.given_up.on_refused(key_seq);
            }
        }
    }

    /// Whether a lower number of the record's key has failed.
    pub fn has_one_before<T>(&self, record: &Pending<T>) -> bool {
        let is_in_use = !self.lowest.is_empty() || !self.unlisted.is_empty();
        is_in_use && numbered(record).is_some_and(|(key, key_seq)| self.is_behind_one(key, key_seq))
    }

    fn is_behind_one(&self, key: (ProducerHandle, KeyHash), key_seq: u64) -> bool {
        self.lowest.get(&key).is_some_and(|hole| hole.key_seq < key_seq)
            || self.unlisted.get(&key.0).is_some_and(|lowest| *lowest < key_seq)
    }

    pub fn forget(&mut self, producer: ProducerHandle) {
        self.unlisted.remove(&producer);
        let keys = (producer, KeyHash(0))..=(producer, KeyHash(u64::MAX));
        self.lowest.extract_if(keys, |_, _| true).for_each(drop);
    }
}

/// The record's own hash may not be set yet.
fn numbered<T>(pending: &Pending<T>) -> Option<((ProducerHandle, KeyHash), u64)> {
    let record = pending.has_key_seq.then(|| pending.record())?;
    Some(((pending.owner, HashFunction::default().hash(record.key)), record.key_seq?))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tidelog_protocol::{Address, Random, Record};

    use super::*;
    use crate::machine::{Endpoints, Pool};

    #[test]
    fn a_failure_that_there_is_no_room_for_still_holds_its_key_back() {
        let endpoints = Endpoints::new([Address::from("a")], Random::seed_from_u64(1));
        let producer = Pool::<()>::new(endpoints, Default::default()).open("s");
        let mut holes = Holes { most: 2, ..Holes::new() };
        let keys = [1, 2, 3].map(|hash| (producer, KeyHash(hash)));
        keys.iter().for_each(|key| holes.note(Some((*key, 1)), false));
        assert!(keys.iter().all(|key| holes.is_behind_one(*key, 2) && !holes.is_behind_one(*key, 1)));
    }

    #[test]
    fn only_a_reading_that_was_given_up_bars_a_jump() {
        let endpoints = Endpoints::new([Address::from("a")], Random::seed_from_u64(1));
        let producer = Pool::<()>::new(endpoints, Default::default()).open("s");
        let mut buffer = super::super::pending::Buffer::new(1 << 20);
        let [mut first, jump] = [1, 3].map(|key_seq| {
            let mut pending = buffer.admit(Instant(0), producer, (), Write::new("van", "").key_seq(key_seq));
            let (mut encoded, plain) = (Vec::new(), Record::new(KeyHash(0), b"van", b""));
            Record { key_seq: Some(key_seq), jumps: true, ..plain }.encode_into(&mut encoded);
            pending.encoded = super::super::lots::Encoded::Own(encoded.into());
            pending
        });
        buffer.holes.open(&first);
        assert!(buffer.holes.has_one_before(&jump) && !buffer.holes.bars_jump_of(&jump));
        buffer.give_up(&mut first, false, crate::Reason::Deadline);
        assert!(buffer.holes.bars_jump_of(&jump) && !buffer.holes.bars_jump_of(&first));
    }
}
