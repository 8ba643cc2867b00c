//! The one rule for numbered readings.
//!
//! **A reading is delivered if its number is above its key's last, and its predecessor is not. One that comes too early waits.
//! Any other has its bytes kept.** So a sender can always say how to go on, and the leader needs no clock.

use std::time::Duration;

use tidelog_protocol::{AnyValue, KEY_SEQ_WAIT_AFTER_A_LOSS, RecordOf};

use super::Span;

/// A reading that is further behind its key's last is more likely from a counter that has begun again than a resend.
const COPIES_BEHIND: u64 = 256;

/// A stream's settings, as far as the rule heeds them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Terms {
    /// See [`key_seq_wait`](tidelog_protocol::StreamSettings::key_seq_wait).
    pub wait: Option<Duration>,
    pub key_expiry: Option<Duration>,
    /// The partition's hashes have had a loss, so a key without a row may have had readings.
    pub follows_a_loss: bool,
}

impl Terms {
    /// Whether a [passed](Verdict::Passed) reading is acknowledged. It is if its sender or its stream has agreed to gaps.
    pub fn acknowledges_passed<'a>(self, record: &RecordOf<'a, impl AnyValue<'a>>) -> bool {
        record.numbering.is_named() || self.wait.is_some()
    }
}

/// What becomes of a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is delivered, as its key's first.
    First,
    /// It is delivered, and has its key's next number.
    Next,
    /// It is delivered, and its key goes past the numbers that it skips.
    AfterAGap,
    /// It is refused, until its predecessor has come.
    Early,
    /// It has its key's last number and value, so nothing is stored.
    Repeat,
    /// It is kept, and is most likely a resend.
    Copy,
    /// It is kept, though another value has its number, or it is far behind.
    Stray,
    /// It is kept, and nothing says whether its number has been delivered.
    Passed,
}

impl Verdict {
    /// All of them, in order.
    pub const ALL: [Self; 8] = [
        Self::First,
        Self::Next,
        Self::AfterAGap,
        Self::Early,
        Self::Repeat,
        Self::Copy,
        Self::Stray,
        Self::Passed,
    ];

    /// Judges a record that has this `key_seq`, where its key has the `known` numbers.
    #[inline]
    pub(crate) fn of<'a>(
        record: &RecordOf<'a, impl AnyValue<'a>>,
        key_seq: u64,
        known: Option<Span>,
        terms: Terms,
    ) -> Self {
        let Some(span) = known else {
            return if predecessor(record, key_seq, None, terms).is_none() {
                Self::First
            } else {
                Self::Early
            };
        };
        match key_seq.checked_sub(span.last) {
            Some(1) => Self::Next,
            Some(2..) if predecessor(record, key_seq, known, terms) > Some(span.last) => Self::Early,
            Some(2..) => Self::AfterAGap,
            _ if key_seq < span.first => Self::Passed,
            Some(0) => match span.digest {
                Some(digest) if digest == record.value_digest() => Self::Repeat,
                Some(_) => Self::Stray,
                None => Self::Copy,
            },
            None if span.last - key_seq <= COPIES_BEHIND => Self::Copy,
            None => Self::Stray,
        }
    }

    /// What metrics call it.
    pub fn name(self) -> &'static str {
        ["first", "next", "gap", "early", "repeat", "copy", "stray", "passed"][self as usize]
    }

    pub(crate) fn is_delivered(self) -> bool {
        matches!(self, Self::First | Self::Next | Self::AfterAGap)
    }

    /// Whether the reading is kept, and may be of use to an operator.
    pub fn is_stray(self) -> bool {
        matches!(self, Self::Stray | Self::Passed)
    }
}

/// The number that the key must have got to. A silent sender's is the number less one, until it has waited.
fn predecessor<'a>(
    record: &RecordOf<'a, impl AnyValue<'a>>,
    key_seq: u64,
    known: Option<Span>,
    terms: Terms,
) -> Option<u64> {
    let given = record.numbering.predecessor(key_seq);
    let after_a_loss =
        known.map_or(terms.follows_a_loss, Span::precedes_a_loss).then_some(KEY_SEQ_WAIT_AFTER_A_LOSS);
    match record.jumps.then_some(Duration::ZERO).or(terms.wait).or(after_a_loss) {
        _ if record.numbering.is_named() => given,
        Some(wait) if record.numbering.waited() >= Some(wait) => None,
        _ if known.is_none() && terms.key_expiry.is_some_and(|it| record.numbering.rest() >= it) => None,
        Some(Duration::ZERO) => given,
        _ if known.is_none() => given,
        _ => key_seq.checked_sub(1),
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{KeyHash, Numbering, Predecessor, Record};

    use super::Verdict::*;
    use super::*;

    const READING: Record<'static> = Record::new(KeyHash(0), b"van", b"parked");
    const MINUTE: Duration = Duration::from_mins(1);

    fn known() -> Option<Span> {
        Some(Span { digest: Some(READING.value_digest()), ..Span::from(10..=1000) })
    }

    fn judge(key_seq: u64, numbering: Numbering, known: Option<Span>, wait: Option<Duration>) -> Verdict {
        Verdict::of(&Record { numbering, ..READING }, key_seq, known, Terms { wait, ..Terms::default() })
    }

    #[test]
    fn a_silent_reading_is_delivered_only_as_the_first_or_the_next() {
        let verdicts =
            [9, 10, 743, 744, 999, 1000, 1001, 1002].map(|it| judge(it, Numbering::PLAIN, known(), None));
        assert_eq!(verdicts, [Passed, Stray, Stray, Copy, Copy, Repeat, Next, Early]);
        assert_eq!(judge(7, Numbering::PLAIN, None, None), First);
        assert_eq!(judge(7, Numbering::silent(7, Some(5), Some(MINUTE)), None, None), Early);
    }

    #[test]
    fn nothing_is_dropped_but_the_last_value() {
        assert_eq!(
            Verdict::of(&Record { value: b"moving", ..READING }, 1000, known(), Terms::default()),
            Stray
        );
        assert_eq!(judge(1000, Numbering::PLAIN, Some(Span::from(10..=1000)), None), Copy);
    }

    #[test]
    fn a_named_predecessor_decides_whatever_the_stream_waits() {
        for wait in [None, Some(Duration::ZERO), Some(MINUTE)] {
            let after = |it, known| judge(2000, Numbering::named(Some(2000), it).unwrap(), known, wait);
            let named = [Predecessor::None, Predecessor::Number(1000), Predecessor::Number(1001)];
            assert_eq!(named.map(|it| after(it, known())), [AfterAGap, AfterAGap, Early]);
            assert_eq!(named.map(|it| after(it, None)), [First, Early, Early]);
        }
    }

    #[test]
    fn a_silent_reading_passes_a_gap_once_it_has_waited_for_its_stream_or_after_a_loss() {
        let waits = [None, Some(Duration::ZERO), Some(KEY_SEQ_WAIT_AFTER_A_LOSS), Some(MINUTE)];
        let passes = |known, wait| {
            waits.map(|it| judge(2000, Numbering::silent(2000, None, it), known, wait) == AfterAGap)
        };
        let lossy = known().map(|it| Span { left_after_a_loss: 1, ..it });
        assert_eq!(passes(known(), None), [false; 4]);
        assert_eq!(passes(lossy, None), [false, false, true, true]);
        assert_eq!(passes(known(), Some(MINUTE)), [false, false, false, true]);
        assert_eq!(passes(known(), Some(Duration::ZERO)), [true; 4]);
    }

    #[test]
    fn a_reading_that_need_not_wait_passes_none_that_its_own_client_has_unsaved() {
        let jump = |unsaved, waited| {
            let record =
                Record { jumps: true, numbering: Numbering::silent(2000, unsaved, waited), ..READING };
            Verdict::of(&record, 2000, known(), Terms::default())
        };
        assert_eq!([None, Some(1000), Some(1001)].map(|it| jump(it, None)), [AfterAGap, AfterAGap, Early]);
        assert_eq!(
            jump(Some(1001), Some(Duration::ZERO)),
            AfterAGap,
            "its sender was told, and has sent it again"
        );
    }
}
