//! What goes with a record's `key_seq`: the reading that it follows, and whether it is only kept.
//!
//! ```text
//! flags: 1 byte
//! and then varints, each if flagged: the key_seq less its predecessor's | milliseconds waited, plus 1 | seconds since that failed
//! ```

use std::num::{NonZeroU16, NonZeroU32, NonZeroU64};
use std::str::FromStr;
use std::time::Duration;

use crate::codec::{Malformed, put_varint, take_varint};

/// How long a silent sender repeats a reading before its key goes past readings that a restore or a forced seal may have lost.
pub const KEY_SEQ_WAIT_AFTER_A_LOSS: Duration = Duration::from_secs(30);
/// A key has that wait until so many readings have been delivered since the loss. Until then they may be lost ones that have come
/// back, with others still missing.
pub const READINGS_AFTER_A_LOSS: u8 = u8::MAX;

const EXPLICIT_HASH: u8 = 1;
const IS_KEPT: u8 = 2;
const IS_NAMED: u8 = 4;
const HAS_PREDECESSOR: u8 = 8;
const HAS_WAITED: u8 = 16;
const HAS_RESTED: u8 = 32;

/// The latest of a key's earlier readings that its sender still holds, because it has had no ack for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predecessor {
    /// It holds none, so any numbers that are missing will never come.
    None,
    /// The reading with this `key_seq`, which must be saved first.
    Number(u64),
}

/// A `key_seq_after` that is not understood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`key_seq_after` is `none` or a number, and needs a `key_seq` above that number")]
pub struct BadPredecessor;

impl FromStr for Predecessor {
    type Err = BadPredecessor;

    fn from_str(text: &str) -> Result<Self, BadPredecessor> {
        match text {
            "none" => Ok(Self::None),
            _ if text.starts_with('+') => Err(BadPredecessor),
            _ => text.parse().map(Self::Number).or(Err(BadPredecessor)),
        }
    }
}

impl std::fmt::Display for Predecessor {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::None => f.write_str("none"),
            Self::Number(number) => number.fmt(f),
        }
    }
}

/// What a record says beside its `key_seq`. A leader stores only [`is_kept`](Self::is_kept), which only it may set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numbering {
    /// It is a *kept* reading: its key had got to its number already. It takes an offset, and no reader hands it out.
    pub is_kept: bool,
    /// Its sender has named its predecessor. Otherwise the sender is *silent*.
    is_named: bool,
    /// How far below the `key_seq` its predecessor is.
    distance: Option<NonZeroU64>,
    /// In milliseconds, plus one.
    waited: Option<NonZeroU32>,
    rested_seconds: Option<NonZeroU16>,
}

impl Numbering {
    /// That of a record in the log which is delivered, and of most that silent senders send.
    pub const PLAIN: Self =
        Self { is_kept: false, is_named: false, distance: None, waited: None, rested_seconds: None };
    /// That of a kept reading.
    pub const KEPT: Self = Self { is_kept: true, ..Self::PLAIN };

    /// That of a record whose sender names its predecessor.
    pub fn named(key_seq: Option<u64>, predecessor: Predecessor) -> Result<Self, BadPredecessor> {
        let key_seq = key_seq.ok_or(BadPredecessor)?;
        let distance = match predecessor {
            Predecessor::None => None,
            Predecessor::Number(number) => Some(distance(key_seq, number).ok_or(BadPredecessor)?),
        };
        Ok(Self { is_named: true, distance, ..Self::PLAIN })
    }

    /// That of a silent sender's record. The client that carries it knows of the highest lower number that is `unsaved`, and
    /// of how long it has `waited` since this one was first refused for a gap.
    pub fn silent(key_seq: u64, unsaved: Option<u64>, waited: Option<Duration>) -> Self {
        let ms = |waited: Duration| {
            NonZeroU32::MIN.saturating_add(waited.as_millis().try_into().unwrap_or(u32::MAX))
        };
        Self { distance: unsaved.and_then(|it| distance(key_seq, it)), waited: waited.map(ms), ..Self::PLAIN }
    }

    /// The same, where the unsaved one last failed so long ago.
    #[must_use]
    pub fn after_a_rest(self, rest: Duration) -> Self {
        Self { rested_seconds: NonZeroU16::new(rest.as_secs().try_into().unwrap_or(u16::MAX)), ..self }
    }

    /// At least so long ago.
    pub fn rest(self) -> Duration {
        Duration::from_secs(self.rested_seconds.map_or(0, |it| it.get().into()))
    }

    /// Whether its sender has named its predecessor.
    #[inline]
    pub fn is_named(self) -> bool {
        self.is_named
    }

    /// The number that was named, or that is unsaved.
    #[inline]
    pub fn predecessor(self, key_seq: u64) -> Option<u64> {
        self.distance.map(|it| key_seq.saturating_sub(it.get()))
    }

    /// How long it has waited, if it has been refused before.
    pub fn waited(self) -> Option<Duration> {
        self.waited.map(|ms| Duration::from_millis(u64::from(ms.get()) - 1))
    }

    /// Appends it. It also carries its record's flag of an explicit hash, whose own bit says that this is there.
    pub(crate) fn put(self, explicit_hash: bool, out: &mut Vec<u8>) {
        let flag = |bit, is_set| if is_set { bit } else { 0 };
        out.push(
            flag(EXPLICIT_HASH, explicit_hash)
                | flag(IS_KEPT, self.is_kept)
                | flag(IS_NAMED, self.is_named)
                | flag(HAS_PREDECESSOR, self.distance.is_some())
                | flag(HAS_WAITED, self.waited.is_some())
                | flag(HAS_RESTED, self.rested_seconds.is_some()),
        );
        self.distance.inspect(|it| put_varint(it.get(), out));
        self.waited.inspect(|it| put_varint(it.get().into(), out));
        self.rested_seconds.inspect(|it| put_varint(it.get().into(), out));
    }

    /// Decodes the one at the front of `bytes`. It gives that flag too, and the bytes that follow.
    #[inline(never)]
    pub(crate) fn take(bytes: &[u8]) -> Result<(Self, bool, &[u8]), Malformed> {
        let (&flags, mut rest) =
            bytes.split_first().filter(|(it, _)| **it < 2 * HAS_RESTED).ok_or(Malformed)?;
        let has = |bit| flags & bit != 0;
        let mut number =
            |bit| has(bit).then(|| NonZeroU64::new(take_varint(&mut rest)?).ok_or(Malformed)).transpose();
        let (distance, waited, rested) = (number(HAS_PREDECESSOR)?, number(HAS_WAITED)?, number(HAS_RESTED)?);
        let rested_seconds = rested.map(NonZeroU16::try_from).transpose().or(Err(Malformed))?;
        let waited = waited.map(NonZeroU32::try_from).transpose().or(Err(Malformed))?;
        Ok((
            Self { is_kept: has(IS_KEPT), is_named: has(IS_NAMED), distance, waited, rested_seconds },
            has(EXPLICIT_HASH),
            rest,
        ))
    }
}

fn distance(key_seq: u64, lower: u64) -> Option<NonZeroU64> {
    NonZeroU64::new(key_seq.checked_sub(lower)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{KeyHash, Record};

    #[test]
    fn every_numbering_comes_back_from_a_records_encoding() {
        let named = |it| Numbering::named(Some(u64::MAX), it).unwrap();
        let waited =
            Numbering::silent(u64::MAX, Some(7), Some(Duration::ZERO)).after_a_rest(Duration::from_secs(9));
        assert_eq!((waited.predecessor(u64::MAX), waited.waited()), (Some(7), Some(Duration::ZERO)));
        let all = [
            Numbering::PLAIN,
            Numbering::KEPT,
            named(Predecessor::None),
            named(Predecessor::Number(0)),
            waited,
        ];
        for (numbering, explicit_hash) in all.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (plain, mut encoded) = (Record::new(KeyHash(1), b"van", b"parked"), Vec::new());
            let record = Record { key_seq: Some(u64::MAX), numbering, explicit_hash, ..plain };
            record.encode_into(&mut encoded);
            assert_eq!(Record::take(&mut &encoded[..]), Ok((record, &encoded[..])));
        }
    }

    #[test]
    fn a_predecessor_is_below_a_key_seq() {
        assert_eq!(["none", "7"].map(str::parse), [Ok(Predecessor::None), Ok(Predecessor::Number(7))]);
        assert!(["", "None", "+7", "-1", "7 "].iter().all(|it| it.parse::<Predecessor>().is_err()));
        assert!(Numbering::named(Some(7), Predecessor::Number(7)).is_err());
        assert!(Numbering::named(None, Predecessor::None).is_err());
    }
}
