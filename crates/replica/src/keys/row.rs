//! One key's numbers, and their form in pieces and in sealed files.
//!
//! ```text
//! first: 8 bytes | last: 8 bytes | second: 4 bytes | head: 2 bytes | key
//! in place of first, if it has a digest: last less first: 4 bytes | digest: 4 bytes
//! if it precedes a loss too:             last less first: 3 bytes | readings left: 1 byte | digest: 4 bytes
//! head: undated: 1 bit | precedes a loss: 1 bit | ignored: 1 bit | has a digest: 1 bit | length: 12 bits
//! ```
//!
//! A row was last saved no later than its second. But it is saved *undated*, since its leader's clock may be wrong, and
//! stays so until the next sweep. Meanwhile it cannot expire, and its second only ranks it among copies of itself.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use tidelog_protocol::{READINGS_AFTER_A_LOSS, Timestamp};

use super::Delivery;

pub(super) const HEADER_BYTES: usize = 22;
pub(super) const UNDATED: u16 = 1 << 15;
const PRECEDES_A_LOSS: u16 = 1 << 14;
pub(super) const HAS_DIGEST: u16 = 1 << 12;
const LEFT_AFTER_A_LOSS_AT: u32 = 24;
pub(super) const LENGTH: u16 = HAS_DIGEST - 1;

/// The numbers that one key has had since its latest gap. Every number from the first to the last has been delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub first: u64,
    pub last: u64,
    /// [That](tidelog_protocol::Record::value_digest) of the last. It has none if an older release saved it, or it is given up.
    pub digest: Option<u32>,
    /// For so many more readings it [precedes a loss](Self::precedes_a_loss). Without a digest, that is all or none.
    pub left_after_a_loss: u8,
}

impl Span {
    /// The span once a reading has been delivered.
    #[inline]
    pub fn after(
        known: Option<Self>,
        Delivery { key_seq, digest, follows_a_loss, is_replayed }: Delivery,
    ) -> Self {
        let run = known.filter(|it| it.last.checked_add(1) == Some(key_seq));
        let left_after_a_loss = match known {
            _ if digest.is_none() => 0,
            Some(it) => it.left_after_a_loss.saturating_sub(u8::from(!is_replayed)),
            None => READINGS_AFTER_A_LOSS * u8::from(follows_a_loss),
        };
        Self { first: run.map_or(key_seq, |it| it.first), last: key_seq, digest, left_after_a_loss }
    }

    /// Later numbers may have been saved and lost, so a gap after the last is not waited at for ever.
    #[inline]
    pub fn precedes_a_loss(self) -> bool {
        self.left_after_a_loss > 0
    }

    /// All but its last number, in eight bytes. With a digest, it forgets numbers that are 2^32 below the last, or 2^24 if it
    /// precedes a loss.
    #[inline]
    pub(super) fn front(self) -> u64 {
        let Some(digest) = self.digest else { return self.first };
        let bits = if self.precedes_a_loss() { LEFT_AFTER_A_LOSS_AT } else { u32::BITS };
        let distance = self.last.saturating_sub(self.first).min((1 << bits) - 1);
        distance | u64::from(self.left_after_a_loss) << LEFT_AFTER_A_LOSS_AT | u64::from(digest) << u32::BITS
    }

    /// The one that has this [`front`](Self::front), in a row with these `flags`.
    #[inline]
    pub(super) fn of_front(front: u64, last: u64, has_digest: bool, flags: u16) -> Self {
        let (low, digest) = (front as u32, Some((front >> u32::BITS) as u32));
        let (distance, left_after_a_loss) = match (has_digest, flags & PRECEDES_A_LOSS != 0) {
            (true, false) => (low, 0),
            (true, true) => (low % (1 << LEFT_AFTER_A_LOSS_AT), (low >> LEFT_AFTER_A_LOSS_AT) as u8),
            (false, is_lossy) => {
                return Self {
                    left_after_a_loss: READINGS_AFTER_A_LOSS * u8::from(is_lossy),
                    ..Self::from(front..=last)
                };
            }
        };
        Self { first: last.saturating_sub(distance.into()), last, digest, left_after_a_loss }
    }
}

impl From<RangeInclusive<u64>> for Span {
    fn from(numbers: RangeInclusive<u64>) -> Self {
        Self { first: *numbers.start(), last: *numbers.end(), digest: None, left_after_a_loss: 0 }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub span: Span,
    pub saved_in_second: u32,
    pub(super) is_undated: bool,
}

impl<'a> Row<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (mut header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (front, last) = (header.get_u64_le(), header.get_u64_le());
        let (saved_in_second, head) = (header.get_u32_le(), header.get_u16_le());
        let key = rest.get(..(head & LENGTH).into())?;
        Some(Self::new(key, Span::of_front(front, last, head & HAS_DIGEST != 0, head), saved_in_second, head))
    }

    /// Only the top bit of `flags` counts.
    #[inline]
    pub(super) fn new(key: &'a [u8], span: Span, saved_in_second: u32, flags: u16) -> Self {
        Self { key, span, saved_in_second, is_undated: flags & UNDATED != 0 }
    }

    #[inline]
    pub(super) fn head(&self) -> u16 {
        let flag = |bit, is_set| bit * u16::from(is_set);
        self.key.len() as u16
            | flag(UNDATED, self.is_undated)
            | flag(PRECEDES_A_LOSS, self.span.precedes_a_loss())
            | flag(HAS_DIGEST, self.span.digest.is_some())
    }

    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.header());
        out.extend_from_slice(self.key);
    }

    #[inline]
    pub(super) fn header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut out = &mut header[..];
        out.put_u64_le(self.span.front());
        out.put_u64_le(self.span.last);
        out.put_u32_le(self.saved_in_second);
        out.put_u16_le(self.head());
        header
    }

    /// The same, where later records of its key may have been lost.
    pub fn after_a_loss(self) -> Self {
        Self { span: Span { left_after_a_loss: READINGS_AFTER_A_LOSS, ..self.span }, ..self }
    }

    /// The same, where any of its numbers may be of a record that is lost. None is delivered again, or called delivered.
    pub fn after_a_gap(self) -> Self {
        let row = Self { span: Span::from(self.span.last.saturating_add(1)..=self.span.last), ..self };
        if self.span.precedes_a_loss() { row.after_a_loss() } else { row }
    }

    /// Whether a sweep of the keys that are `silent_since` could forget it. None that dates it comes before `swept_from`.
    pub fn may_expire(&self, silent_since: Timestamp, swept_from: Timestamp) -> bool {
        let dated_from = if self.is_undated { second_of(swept_from) } else { 0 };
        self.saved_in_second.max(dated_from) < second_of(silent_since)
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.key.len()
    }

    /// The same, with its key held elsewhere.
    #[inline]
    pub(super) fn with_key(self, key: &[u8]) -> Row<'_> {
        Row { key, span: self.span, saved_in_second: self.saved_in_second, is_undated: self.is_undated }
    }

    /// Of two copies of a row, the one of higher rank is kept, or else the `old`.
    #[inline]
    pub(super) fn unless_outranked_by(self, old: Option<Row<'_>>) -> Self {
        old.filter(|old| old.rank() >= self.rank()).map_or(self, |old| old.with_key(self.key))
    }

    fn rank(&self) -> (u32, u64, bool) {
        (self.saved_in_second, self.span.last, self.is_undated)
    }

    pub(super) fn is_older_than(&self, time: Timestamp) -> bool {
        !self.is_undated && self.saved_in_second < second_of(time)
    }
}

/// The rows in `bytes`.
pub(super) fn rows(mut bytes: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || Row::parse(bytes).inspect(|row| bytes = &bytes[row.bytes()..]))
}

pub(crate) fn second_of(time: Timestamp) -> u32 {
    (time.0 / 1000).try_into().unwrap_or(u32::MAX)
}
