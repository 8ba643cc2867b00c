//! A reader's place in a stream.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::{HashRange, KeyHash, Offset, RangeMap, StreamId, codec};

/// Names the format, and keeps a token from starting with `-` and being taken for a flag.
const TOKEN_PREFIX: &str = "tl1_";

/// For every hash, the offset below which its records have been read.
///
/// It names no partition, so its size does not depend on how deep the lineage is. It prints as one
/// shell word, and parses back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The stream that it is a place in.
    pub stream: StreamId,
    /// The hashes that it speaks for.
    pub range: HashRange,
    /// The next offset to read. It means nothing outside `range`.
    pub next: RangeMap<Offset>,
}

impl Checkpoint {
    /// The place before the first record there ever was.
    pub fn origin(stream: StreamId, range: HashRange) -> Self {
        Self { stream, range, next: RangeMap::default() }
    }

    /// The part of `next` that speaks for `range`.
    pub fn of(stream: StreamId, range: HashRange, next: &RangeMap<Offset>) -> Self {
        let mut checkpoint = Self::origin(stream, range);
        checkpoint.next.copy(range, next);
        checkpoint
    }

    /// The place between this and `later` where the record at `offset` comes next. All the records between
    /// the two must be of one partition.
    #[must_use]
    pub fn towards(&self, later: &Self, offset: Offset) -> Self {
        let mut between = self.clone();
        later.next.within(self.range).for_each(|(run, next)| between.next.raise(run, offset.min(*next)));
        between
    }

    /// Whether the record with this hash and offset has been read.
    pub fn covers(&self, hash: KeyHash, offset: Offset) -> bool {
        offset < *self.next.get(hash)
    }
}

/// A token that no reader printed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the checkpoint is damaged: pass the whole token, exactly as it was printed")]
pub struct DamagedCheckpoint;

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(self);
        bytes.extend(codec::checksum(&bytes).to_le_bytes());
        write!(f, "{TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Checkpoint {
    type Err = DamagedCheckpoint;

    fn from_str(token: &str) -> Result<Self, DamagedCheckpoint> {
        let text = token.strip_prefix(TOKEN_PREFIX).ok_or(DamagedCheckpoint)?;
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| DamagedCheckpoint)?;
        match bytes.split_last_chunk() {
            Some((body, sum)) if codec::checksum(body) == u32::from_le_bytes(*sum) => {
                codec::decode(body).map_err(|_| DamagedCheckpoint)
            }
            _ => Err(DamagedCheckpoint),
        }
    }
}
