//! The numbered readings that silent senders have given this client, and that are not known to be saved.
//!
//! A sender that names each reading's predecessor needs none of this. For any other, the client tells the leader two things:
//!
//! - The highest lower number that is unanswered or has failed. A key's first reading may have any number, and a jump skips any,
//!   so either could otherwise pass one that is about to be sent again. One that failed long ago may have been saved through
//!   another client, and its key may have expired, so the leader is told its age too.
//! - How long ago the reading was first refused for a gap, if no lower one is waiting too. The leader knows how long is enough.
//!
//! What is forgotten, or has no room here, costs no bytes: a reading that is passed is kept as a stray.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidelog_protocol::{FastMap, HashFunction, Instant, Numbering};

/// A failure counts for so long after the reading's last try, and for up to a tenth more.
const LIFE: Duration = Duration::from_mins(10);
/// About what one takes. Together they may take half as much as the client's buffer, within these bounds.
const FAILURE_BYTES: usize = 80;
const FAILURES: RangeInclusive<usize> = 1 << 16..=5_000_000;
/// A reading waits behind a lower one only if that is among so many.
const MOST_COMPARED: usize = 256;
const USUAL_UNANSWERED_KEYS: usize = 1024;

/// A key, as one producer or one topic has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct KeyId {
    scope: u64,
    hash: u64,
}

impl KeyId {
    #[inline]
    pub fn new(scope: u64, key: &[u8]) -> Self {
        Self { scope, hash: HashFunction::Xxh3.hash(key).0 }
    }

    /// All that it has beside its scope.
    pub fn hash(self) -> u64 {
        self.hash
    }

    pub fn of_hash(scope: u64, hash: u64) -> Self {
        Self { scope, hash }
    }
}

#[derive(Debug)]
pub(crate) struct Unsaved {
    unanswered: FastMap<KeyId, Unanswered>,
    failures: BTreeMap<(KeyId, u64), Failure>,
    most_failures: usize,
    now: Instant,
    sweep_at: Instant,
}

/// One key's. They are answered in the order in which they came.
#[derive(Debug)]
struct Unanswered {
    count: usize,
    latest: u64,
}

#[derive(Debug)]
struct Failure {
    at: Instant,
    first_refused_at: Option<Instant>,
    /// The key table had every number below this, at the last refusal.
    missing_from: u64,
}

impl Default for Unsaved {
    fn default() -> Self {
        Self::beside(0)
    }
}

impl Unsaved {
    /// For a client that has a buffer of this size.
    pub fn beside(buffer_bytes: usize) -> Self {
        let most_failures = (buffer_bytes / 2 / FAILURE_BYTES).clamp(*FAILURES.start(), *FAILURES.end());
        let (unanswered, failures, now, sweep_at) = Default::default();
        Self { unanswered, failures, most_failures, now, sweep_at }
    }

    #[inline]
    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
        if self.sweep_at <= now {
            self.sweep_at = now + LIFE / 10;
            self.failures.retain(|_, failure| now - failure.at < LIFE);
            self.unanswered.shrink_to(USUAL_UNANSWERED_KEYS.max(4 * self.unanswered.len()));
        }
    }

    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Takes in a reading that will get an answer of its own, and says what it must tell the leader.
    #[inline]
    pub fn on_submitted(&mut self, key: KeyId, key_seq: u64) -> Numbering {
        let own = self.unanswered.entry(key).or_insert(Unanswered { count: 0, latest: key_seq });
        let unanswered = Some(std::mem::replace(&mut own.latest, key_seq)).filter(|it| *it < key_seq);
        own.count += 1;
        // A sender that repeats a whole request repeats what is saved too, and that is not what this one waits for.
        let missing_from = self.failures.get(&(key, key_seq)).map_or(0, |it| it.missing_from);
        match unanswered.filter(|it| *it >= missing_from) {
            None => self.numbering(key, key_seq, key_seq),
            Some(_) => Numbering::silent(key_seq, unanswered.max(self.failed_below(key, key_seq)), None),
        }
    }

    /// Whether this reading was last refused at a key that had a number, and so not as its key's first.
    pub fn is_at_a_gap(&self, key: KeyId, key_seq: u64) -> bool {
        self.failures.get(&(key, key_seq)).is_some_and(|it| it.missing_from > 0)
    }

    /// Whether this reading or a lower one of its key has failed.
    pub fn has_failures_up_to(&self, key: KeyId, key_seq: u64) -> bool {
        self.failures.range((key, 0)..=(key, key_seq)).next().is_some()
    }

    /// What a reading must tell the leader. Its key's numbers from `together_from` on are stored with it or not at all.
    #[inline]
    pub fn numbering(&self, key: KeyId, key_seq: u64, together_from: u64) -> Numbering {
        if !self.has_failures() {
            return Numbering::PLAIN;
        }
        let lower = self.failures.range((key, 0)..(key, together_from)).rev().take(MOST_COMPARED);
        let refused_at = self.failures.get(&(key, key_seq)).and_then(|it| it.first_refused_at);
        let refused_at = refused_at.filter(|_| lower.clone().all(|(_, it)| it.first_refused_at.is_none()));
        let (unsaved, rest) =
            lower.clone().next().map(|((_, key_seq), it)| (*key_seq, self.now - it.at)).unzip();
        Numbering::silent(key_seq, unsaved, refused_at.map(|at| self.now - at))
            .after_a_rest(rest.unwrap_or_default())
    }

    fn failed_below(&self, key: KeyId, key_seq: u64) -> Option<u64> {
        self.failures.range((key, 0)..(key, key_seq)).next_back().map(|((_, key_seq), _)| *key_seq)
    }

    /// One that was [submitted](Self::on_submitted) has its answer.
    #[inline]
    pub fn on_answered(&mut self, key: KeyId) {
        let Entry::Occupied(mut own) = self.unanswered.entry(key) else {
            unreachable!("each is answered once")
        };
        own.get_mut().count -= 1;
        if own.get().count == 0 {
            own.remove();
        }
    }

    /// The key table has got as far as `key_seq`.
    pub fn on_reached(&mut self, key: KeyId, key_seq: u64) {
        self.failures.extract_if((key, 0)..=(key, key_seq), |_, _| true).for_each(drop);
    }

    /// The reading is not known to be stored.
    pub fn on_failed(&mut self, key: KeyId, key_seq: u64) {
        self.failure(key, key_seq);
    }

    /// The same, and its sender is told that an earlier one is missing: none below `missing_from`.
    pub fn on_refused(&mut self, key: KeyId, key_seq: u64, missing_from: u64) {
        if let Some(failure) = self.failure(key, key_seq) {
            failure.first_refused_at.get_or_insert(failure.at);
            failure.missing_from = missing_from;
        }
    }

    fn failure(&mut self, key: KeyId, key_seq: u64) -> Option<&mut Failure> {
        if self.failures.len() >= self.most_failures && !self.failures.contains_key(&(key, key_seq)) {
            return None;
        }
        let failure = self.failures.entry((key, key_seq)).or_insert(Failure {
            at: self.now,
            first_refused_at: None,
            missing_from: 0,
        });
        failure.at = self.now;
        Some(failure)
    }

    /// Forgets the failures of all the keys of this scope.
    pub fn forget(&mut self, scope: u64) {
        let [first, last] = [0, u64::MAX].map(|end| (KeyId { scope, hash: end }, end));
        self.failures.extract_if(first..=last, |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VAN: KeyId = KeyId { scope: 1, hash: 7 };
    const SECOND: Duration = Duration::from_secs(1);

    /// The predecessor that a reading names, and how long it has waited.
    fn sent_alone(unsaved: &mut Unsaved, key_seq: u64) -> (Option<u64>, Option<Duration>) {
        let numbering = unsaved.on_submitted(VAN, key_seq);
        unsaved.on_answered(VAN);
        (numbering.predecessor(key_seq), numbering.waited())
    }

    #[test]
    fn a_reading_follows_the_highest_lower_one_that_is_unanswered_or_has_failed() {
        let mut unsaved = Unsaved::default();
        [2, 3, 7].into_iter().for_each(|it| unsaved.on_failed(VAN, it));
        assert_eq!([2, 3, 5, 9].map(|it| sent_alone(&mut unsaved, it).0), [None, Some(2), Some(3), Some(7)]);
        unsaved.on_reached(VAN, 3);
        assert_eq!(
            [5, 6, 9].map(|it| unsaved.on_submitted(VAN, it).predecessor(it)),
            [None, Some(5), Some(7)]
        );
        assert_eq!(unsaved.numbering(KeyId { scope: 2, ..VAN }, 9, 9), Numbering::PLAIN);
    }

    #[test]
    fn only_the_lowest_refused_reading_says_how_long_it_has_waited() {
        let mut unsaved = Unsaved::default();
        unsaved.on_failed(VAN, 2);
        for second in 0..=2 {
            unsaved.set_time(Instant(0) + second * SECOND);
            [3, 5].into_iter().for_each(|it| unsaved.on_refused(VAN, it, 2));
        }
        assert_eq!(
            [3, 5].map(|it| sent_alone(&mut unsaved, it)),
            [(Some(2), Some(2 * SECOND)), (Some(3), None)]
        );
        assert_eq!(unsaved.numbering(VAN, 5, 3).waited(), Some(2 * SECOND), "3 is in its batch");
        unsaved.on_submitted(VAN, 1);
        assert_eq!(sent_alone(&mut unsaved, 3), (Some(2), Some(2 * SECOND)), "1 is only a resend");
        unsaved.on_submitted(VAN, 2);
        assert_eq!(sent_alone(&mut unsaved, 3), (Some(2), None), "the missing one is on its way");
    }

    #[test]
    fn failures_are_bounded_in_number_and_in_age() {
        let mut unsaved = Unsaved::default();
        (0..2 * *FAILURES.start() as u64).for_each(|it| unsaved.on_refused(VAN, it, 0));
        assert_eq!(unsaved.failures.len(), *FAILURES.start());
        unsaved.set_time(Instant(0) + LIFE / 2);
        unsaved.on_refused(VAN, 4, 0);
        unsaved.set_time(Instant(0) + LIFE);
        assert_eq!((unsaved.failures.len(), sent_alone(&mut unsaved, 4)), (1, (None, Some(LIFE))));
    }
}
