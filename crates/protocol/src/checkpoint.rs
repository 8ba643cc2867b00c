//! A reader's place in a stream.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::{HashRange, KeyHash, Offset, RangeMap, Stream, StreamId, Timestamp, codec};

/// Names the format, and keeps a token from starting with `-` and being taken for a flag.
const TOKEN_PREFIX: &str = "tl2_";
/// That of a token which does not say when its stream was made.
const UNDATED_PREFIX: &str = "tl1_";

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
    /// When the stream was made, which tells it from another cluster's of the same id. Only tokens carry it.
    #[serde(skip)]
    pub stream_created_at: Option<Timestamp>,
}

impl Checkpoint {
    /// The place before the first record there ever was.
    pub fn origin(stream: StreamId, range: HashRange) -> Self {
        Self { stream, range, next: RangeMap::default(), stream_created_at: None }
    }

    /// The part of `next` that speaks for `range`.
    pub fn of(stream: StreamId, range: HashRange, next: &RangeMap<Offset>) -> Self {
        let mut checkpoint = Self::origin(stream, range);
        checkpoint.next.copy(range, next);
        checkpoint
    }

    /// The part of `next` that speaks for `range`, as an application is given it.
    pub fn in_stream(stream: &Stream, range: HashRange, next: &RangeMap<Offset>) -> Self {
        Self { stream_created_at: Some(stream.created_at), ..Self::of(stream.id, range, next) }
    }

    /// Whether it is a place in this very stream, as far as it says.
    pub fn is_of(&self, stream: &Stream) -> bool {
        self.stream == stream.id && self.stream_created_at.is_none_or(|at| at == stream.created_at)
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
        let (prefix, mut bytes) = match self.stream_created_at {
            Some(at) => (TOKEN_PREFIX, codec::encode(&(at, self))),
            None => (UNDATED_PREFIX, codec::encode(self)),
        };
        bytes.extend(codec::checksum(&bytes).to_le_bytes());
        write!(f, "{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Checkpoint {
    type Err = DamagedCheckpoint;

    fn from_str(token: &str) -> Result<Self, DamagedCheckpoint> {
        let (prefix, text) = token.split_at_checked(TOKEN_PREFIX.len()).ok_or(DamagedCheckpoint)?;
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| DamagedCheckpoint)?;
        let (body, sum) = bytes.split_last_chunk().ok_or(DamagedCheckpoint)?;
        let dated = |(at, place)| Self { stream_created_at: Some(at), ..place };
        match prefix {
            _ if codec::checksum(body) != u32::from_le_bytes(*sum) => None,
            TOKEN_PREFIX => codec::decode(body).map(dated).ok(),
            UNDATED_PREFIX => codec::decode(body).ok(),
            _ => None,
        }
        .ok_or(DamagedCheckpoint)
    }
}
