//! A reader's place in a stream.

mod legacy;
mod token;
mod trail;

use serde::{Deserialize, Serialize};

use self::legacy::MARK_EDGES;
pub use self::token::DamagedCheckpoint;
pub use self::trail::{Anchor, Trail};
use crate::{ClusterId, HashRange, KeyHash, Offset, RangeMap, Stream, StreamId, Timestamp};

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
    /// What its reader knows of the history that it has read. Only tokens carry it.
    #[serde(skip)]
    pub trail: Trail,
    /// It is no reader's place, but where a search has found a time. A reader that starts there follows retention's floor until it
    /// has a record, as if the search had been made a moment later. No token carries this.
    #[serde(skip)]
    pub is_of_a_time: bool,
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
            trail: Trail::default(),
            is_of_a_time: false,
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

    /// The same place, of a reader that has left this trail. It goes no further than that can vouch for.
    #[must_use]
    pub fn past(mut self, trail: &Trail) -> Self {
        trail.hold_back(&mut self.next);
        self.trail.copy(self.range, trail);
        self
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
        let Some(range) = self.range.intersection(range) else { return between };
        later.next.within(range).for_each(|(run, next)| between.next.raise(run, offset.min(*next)));
        between.trail.copy(range, &later.trail);
        for (run, _) in later.trail.anchors.within(range).filter(|(_, anchor)| anchor.end > offset) {
            between.trail.anchors.copy(run, &self.trail.anchors);
        }
        between
    }

    /// Whether the record with this hash and offset has been read.
    pub fn covers(&self, hash: KeyHash, offset: Offset) -> bool {
        offset < *self.next.get(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn a_place_within_the_first_batch_beyond_a_jump_has_its_gap_and_no_anchor_beyond_itself() {
        let upper = HashRange::new(KeyHash(1 << 63), KeyHash(u64::MAX)).unwrap();
        let before = Checkpoint::of(StreamId(1), HashRange::ALL, &RangeMap::filled(10));
        let mut later = Checkpoint { next: RangeMap::filled(1009), ..before.clone() };
        later.trail.note_gap(HashRange::ALL, 10..1000);
        later.trail.note_anchor(upper, Anchor::new(1009, Timestamp(5)));
        let between = before.towards(&later, upper, 1003).trail;
        assert_eq!(Vec::from_iter(between.gaps()), [(upper, 10..1000)]);
        assert_eq!(between.anchors, before.trail.anchors);
    }
}
