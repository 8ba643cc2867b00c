//! A reader's place in a stream.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::gap_starts::GapStarts;
use crate::{ClusterId, HashRange, KeyHash, Offset, RangeMap, Stream, StreamId, Timestamp, codec};

/// Names the format, and keeps a token from starting with `-` and being taken for a flag.
const TOKEN_PREFIX: &str = "tl1_";
/// That of a token which begins with the time at which its stream was made. Release 0.2 cannot read it.
const DATE_FIRST_PREFIX: &str = "tl2_";
/// Any other has that time as a needless edge between two runs of one offset, which that release reads and ignores.
const DATE_EDGES: Range<u64> = 1 << 40..1 << 44;
/// A [`RestoreMark`] is such an edge too.
const MARK_EDGES: Range<u64> = 1 << 62..(1 << 62) + (1 << 53);

/// As much of a restored cluster's name as a token has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreMark(u64);

impl From<ClusterId> for RestoreMark {
    fn from(cluster: ClusterId) -> Self {
        Self(MARK_EDGES.start + cluster.0 % (MARK_EDGES.end - MARK_EDGES.start))
    }
}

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
    /// The cluster that it was taken in, if that began with a restore. Another restore of the same stream may have kept more.
    /// Only tokens carry it.
    #[serde(skip)]
    pub taken_in: Option<RestoreMark>,
    /// Where the last gap that its reader has passed began. Only tokens carry it.
    #[serde(skip)]
    pub gap_starts: GapStarts,
}

impl Checkpoint {
    /// The place before the first record there ever was.
    pub fn origin(stream: StreamId, range: HashRange) -> Self {
        Self {
            stream,
            range,
            next: RangeMap::default(),
            stream_created_at: None,
            taken_in: None,
            gap_starts: GapStarts::default(),
        }
    }

    /// The part of `next` that speaks for `range`.
    pub fn of(stream: StreamId, range: HashRange, next: &RangeMap<Offset>) -> Self {
        let mut checkpoint = Self::origin(stream, range);
        checkpoint.next.copy(range, next);
        checkpoint
    }

    /// The part of `next` that speaks for `range`, as an application is given it.
    pub fn in_stream(
        stream: &Stream,
        taken_in: Option<RestoreMark>,
        range: HashRange,
        next: &RangeMap<Offset>,
    ) -> Self {
        Self { stream_created_at: Some(stream.created_at), taken_in, ..Self::of(stream.id, range, next) }
    }

    /// The same place, of a reader that has passed these.
    #[must_use]
    pub fn past(self, gaps: &GapStarts) -> Self {
        Self { gap_starts: gaps.for_a_token(self.range), ..self }
    }

    /// Whether it is a place in this very stream, as far as it says.
    pub fn is_of(&self, stream: &Stream) -> bool {
        self.stream == stream.id && self.stream_created_at.is_none_or(|at| at == stream.created_at)
    }

    /// The place between this and `later` where the record at `offset` comes next. All the records between the two must be
    /// of one partition, and of `range`. Other hashes stay where they are, since `offset` may be in no partition of theirs.
    #[must_use]
    pub fn towards(&self, later: &Self, range: HashRange, offset: Offset) -> Self {
        let mut between = Self { taken_in: later.taken_in, ..self.clone() };
        between.gap_starts.copy(range, &later.gap_starts);
        let runs = self.range.intersection(range).into_iter().flat_map(|range| later.next.within(range));
        runs.for_each(|(run, next)| between.next.raise(run, offset.min(*next)));
        between
    }

    /// Whether the record with this hash and offset has been read.
    pub fn covers(&self, hash: KeyHash, offset: Offset) -> bool {
        offset < *self.next.get(hash)
    }

    fn runs(&self) -> Vec<(KeyHash, Offset)> {
        self.next.iter().map(|(run, next)| (run.first(), *next)).collect()
    }

    /// Its runs, with one more that begins at `edge`, if there is room for it.
    fn add_edge(&self, runs: &mut Vec<(KeyHash, Offset)>, edge: KeyHash) -> bool {
        let free = runs.binary_search_by_key(&edge, |(first, _)| *first).err();
        free.inspect(|at| runs.insert(*at, (edge, *self.next.get(edge)))).is_some()
    }

    fn with_edges_read(self) -> Self {
        let runs = self.runs();
        let edges = runs.windows(2).filter(|pair| pair[0].1 == pair[1].1).map(|pair| pair[1].0.0);
        let needless = |among: Range<u64>| edges.clone().find(|edge| among.contains(edge));
        let stream_created_at = self.stream_created_at.or(needless(DATE_EDGES).map(Timestamp));
        let gap_starts = GapStarts::from_edges(edges.clone(), self.range);
        let mut next = RangeMap::default();
        next.copy(HashRange::ALL, &self.next);
        Self { next, stream_created_at, gap_starts, taken_in: needless(MARK_EDGES).map(RestoreMark), ..self }
    }
}

/// A token that no reader printed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the checkpoint is damaged: pass the whole token, exactly as it was printed")]
pub struct DamagedCheckpoint;

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut runs = self.runs();
        self.taken_in.inspect(|mark| _ = self.add_edge(&mut runs, KeyHash(mark.0)));
        self.gap_starts.edges().for_each(|edge| _ = self.add_edge(&mut runs, KeyHash(edge)));
        let (prefix, mut bytes) = match self.stream_created_at {
            Some(at) if !(DATE_EDGES.contains(&at.0) && self.add_edge(&mut runs, KeyHash(at.0))) => {
                (DATE_FIRST_PREFIX, codec::encode(&(at, self.stream, self.range, runs)))
            }
            _ => (TOKEN_PREFIX, codec::encode(&(self.stream, self.range, runs))),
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
            TOKEN_PREFIX => codec::decode(body).ok(),
            DATE_FIRST_PREFIX => codec::decode(body).map(dated).ok(),
            _ => None,
        }
        .map(Self::with_edges_read)
        .ok_or(DamagedCheckpoint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MADE_AT: Timestamp = Timestamp(1_800_000_000_000);

    fn with_edges(edges: &[u64]) -> Checkpoint {
        let mut place = Checkpoint::origin(StreamId(7), HashRange::ALL);
        for (offset, edge) in (1..).zip(edges) {
            place.next.raise(HashRange::new(KeyHash(*edge), KeyHash(u64::MAX)).unwrap(), offset);
        }
        Checkpoint {
            stream_created_at: Some(MADE_AT),
            taken_in: Some(ClusterId(u64::MAX - 9).into()),
            ..place
        }
    }

    /// The upper half has jumped over a loss meanwhile, and further than the lower.
    #[test]
    fn a_place_within_a_batch_puts_no_other_hash_in_its_jump() {
        let lower = HashRange::new(KeyHash(0), KeyHash(u64::MAX / 2)).unwrap();
        let before = Checkpoint::of(StreamId(1), HashRange::ALL, &RangeMap::filled(10));
        let mut later = Checkpoint { next: RangeMap::filled(2000), ..before.clone() };
        later.next.set(lower, 1010);
        let between = before.towards(&later, lower, 1005).next;
        assert_eq!([0, u64::MAX].map(|hash| *between.get(KeyHash(hash))), [1005, 10]);
    }

    /// The partition that follows the jump has been split, and the batch is of its upper child.
    #[test]
    #[should_panic(expected = "the gap is forgotten")]
    fn known_issue_a_place_within_the_first_batch_beyond_a_jump_lacks_its_gap() {
        let upper = HashRange::new(KeyHash(1 << 63), KeyHash(u64::MAX)).unwrap();
        let before = Checkpoint::of(StreamId(1), HashRange::ALL, &RangeMap::filled(10));
        let mut later = Checkpoint { next: RangeMap::filled(1 << 40), ..before.clone() };
        later.gap_starts.note(HashRange::ALL, |_| 10..1 << 40);
        assert!(
            before.towards(&later, upper, 1 << 40).gap_starts.iter().next().is_some(),
            "the gap is forgotten"
        );
    }

    #[test]
    fn release_0_2_reads_a_dated_token_as_the_same_place() {
        for edges in [&[][..], &[0], &[0, 1 << 63], &[5, MADE_AT.0 - 1, MADE_AT.0 + 1]] {
            let (ours, mut next) = (with_edges(edges), RangeMap::default());
            let token = ours.to_string();
            let text = token.strip_prefix("tl1_").expect("that release would call it damaged");
            let bytes = URL_SAFE_NO_PAD.decode(text).unwrap();
            let theirs: Checkpoint = codec::decode(&bytes[..bytes.len() - 4]).unwrap();
            next.copy(theirs.range, &theirs.next);
            assert_eq!((theirs.stream, theirs.range, &next), (ours.stream, ours.range, &ours.next));
            assert_eq!(token.parse(), Ok(ours));
        }
    }

    #[test]
    fn a_token_keeps_where_its_gaps_began_whatever_its_range() {
        let range = |first, last| HashRange::new(KeyHash(first), KeyHash(last)).unwrap();
        for range in [HashRange::ALL, range(7, 7), range((1 << 62) + 5, u64::MAX), range(u64::MAX, u64::MAX)]
        {
            let mut gaps = GapStarts::default();
            gaps.note(range, |_| 1 << 47..1 << 48);
            let place = Checkpoint { range, ..with_edges(&[]) }.past(&gaps);
            assert_eq!((place.gap_starts.iter().count(), place.to_string().parse()), (1, Ok(place)));
        }
    }

    #[test]
    fn a_real_edge_is_not_taken_for_a_date() {
        for stream_created_at in [None, Some(MADE_AT), Some(Timestamp(0))] {
            let place = Checkpoint { stream_created_at, ..with_edges(&[MADE_AT.0]) };
            assert_eq!(place.to_string().parse(), Ok(place));
        }
    }
}
