//! Reads the tokens of earlier releases.
//!
//! They have a stream, a range and runs of offsets. All else is hidden in *needless edges*, between two runs of one offset.

use std::ops::Range;

use super::{Checkpoint, RestoreMark};
use crate::{HashRange, KeyHash, Timestamp, codec};

/// A needless edge among these is the time at which the stream was made.
const DATE_EDGES: Range<u64> = 1 << 40..1 << 44;
/// One among these is a [`RestoreMark`].
pub(super) const MARK_EDGES: Range<u64> = 1 << 62..(1 << 62) + (1 << 53);
/// One with this bit has the top of a hash above it, and below it the offset at which that hash's last gap began.
const IS_GAP: u64 = 1 << 53;
/// No shorter gap was noted.
const LEAST_GAP: u64 = 1 << 31;

pub(super) fn decode(prefix: &str, body: &[u8]) -> Option<Checkpoint> {
    let (date, old): (_, Checkpoint) = match prefix {
        "tl1_" => (None, codec::decode(body).ok()?),
        "tl2_" => codec::decode(body).map(|(date, place)| (Some(date), place)).ok()?,
        _ => return None,
    };
    let runs = Vec::from_iter(old.next.iter());
    let edges = runs.windows(2).filter(|pair| pair[0].1 == pair[1].1).map(|pair| pair[1].0.first().0);
    let edge_among = |among: Range<u64>| edges.clone().find(|edge| among.contains(edge));
    let mut place = Checkpoint {
        stream_created_at: date.or(edge_among(DATE_EDGES).map(Timestamp)),
        taken_in: edge_among(MARK_EDGES).map(RestoreMark),
        ..Checkpoint::of(old.stream, old.range, &old.next)
    };
    for edge in edges.filter(|edge| edge & IS_GAP != 0) {
        let start = edge % IS_GAP;
        let hash = KeyHash(edge - IS_GAP - start).max(old.range.first());
        place.trail.note_gap(HashRange::only(hash), start..start + LEAST_GAP);
    }
    Some(place)
}
