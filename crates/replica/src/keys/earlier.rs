//! The numbers that keys had before their latest jumps, which their rows no longer show.
//!
//! A producer that has lost its acks asks for them again. Only a leader consults this, and only to answer a record that it does not
//! store either way. So replicas need not agree on it, no snapshot has it, and each forgets by its own memory and clock.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_protocol::Instant;

use super::Span;

/// A span is kept for once to twice this, if there is room.
const LIFE: Duration = Duration::from_mins(2);
const MAX_BYTES: usize = 16 << 20;
/// Beside its key, with the slack of the tree.
const SPAN_BYTES: usize = 112;

#[derive(Debug, Default)]
pub(crate) struct EarlierSpans {
    /// The newer is first.
    generations: [Generation; 2],
    ages_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Generation {
    /// By key and last number.
    firsts: BTreeMap<(Box<[u8]>, u64), u64>,
    bytes: usize,
}

impl EarlierSpans {
    pub fn add(&mut self, key: &[u8], span: Span) {
        self.keep_within(MAX_BYTES);
        self.generations[0].firsts.insert((key.into(), span.last), span.first);
        self.generations[0].bytes += SPAN_BYTES + key.len();
    }

    pub fn contains(&self, key: &[u8], key_seq: u64) -> bool {
        self.generations.iter().any(|it| {
            let next = it.firsts.range((key.into(), key_seq)..).next();
            next.is_some_and(|((its_key, _), first)| **its_key == *key && *first <= key_seq)
        })
    }

    /// The key has expired, and may use its numbers again.
    pub fn remove(&mut self, key: &[u8]) {
        for Generation { firsts, bytes } in &mut self.generations {
            let all = (key.into(), 0)..=(key.into(), u64::MAX);
            *bytes -= firsts.extract_if(all, |_, _| true).count() * (SPAN_BYTES + key.len());
        }
    }

    /// Forgets what is old, or does not fit in so many bytes.
    pub fn forget(&mut self, now: Instant, room_bytes: usize) {
        if self.ages_at.take_if(|at| *at <= now).is_some() {
            self.age();
        }
        self.keep_within(room_bytes);
        if self.memory_bytes() > 0 {
            self.ages_at.get_or_insert(now + LIFE);
        }
    }

    fn keep_within(&mut self, bytes: usize) {
        while self.generations[0].bytes > bytes / 2 || self.memory_bytes() > bytes {
            self.age();
        }
    }

    fn age(&mut self) {
        (self.generations[1], self.ages_at) = (std::mem::take(&mut self.generations[0]), None);
    }

    pub fn wake_at(&self) -> Instant {
        self.ages_at.unwrap_or(Instant::NEVER)
    }

    pub fn memory_bytes(&self) -> usize {
        self.generations.iter().map(|it| it.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans() -> EarlierSpans {
        let mut spans = EarlierSpans::default();
        spans.add(b"van", Span::from(1..=2));
        spans.add(b"van", Span::from(5..=5));
        spans.add(b"wagon", Span::from(0..=9));
        spans
    }

    #[test]
    fn only_a_keys_own_numbers_are_known_and_none_that_it_has_skipped() {
        assert_eq!(Vec::from_iter((0..9).filter(|it| spans().contains(b"van", *it))), [1, 2, 5]);
    }

    #[test]
    fn an_expired_key_has_no_numbers() {
        let mut spans = spans();
        spans.remove(b"van");
        assert!(!spans.contains(b"van", 1) && !spans.contains(b"van", 5) && spans.contains(b"wagon", 1));
    }

    #[test]
    fn spans_go_when_they_are_old_or_have_no_room() {
        let (mut old, mut cramped) = (spans(), spans());
        old.forget(Instant(0), usize::MAX);
        old.forget(old.wake_at(), usize::MAX);
        assert!(old.contains(b"van", 1));
        old.forget(old.wake_at(), usize::MAX);
        cramped.forget(Instant(0), SPAN_BYTES);
        assert_eq!([old, cramped].map(|it| (it.memory_bytes(), it.wake_at())), [(0, Instant::NEVER); 2]);
    }
}
