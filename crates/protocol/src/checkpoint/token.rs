//! A checkpoint as one shell word: a prefix, and then its encoding and a checksum in base64.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{Anchor, Checkpoint, RestoreMark, Trail, legacy};
use crate::{HashRange, KeyHash, Offset, RangeMap, StreamId, Timestamp, codec};

/// Names the format, and keeps a token from starting with `-` and being taken for a flag.
const PREFIX: &str = "tl3_";

/// A token that no reader printed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the checkpoint is damaged: pass the whole token, exactly as it was printed")]
pub struct DamagedCheckpoint;

#[derive(Serialize, Deserialize)]
struct Token {
    stream: StreamId,
    stream_created_at: Option<Timestamp>,
    taken_in: Option<u64>,
    /// Absent if it is every hash.
    range: Option<HashRange>,
    latest: Timestamp,
    /// Each after its first hash, with the bytes reversed. Edges that come of halving then take a byte or two.
    runs: Vec<(u64, Run)>,
    gaps: BTreeMap<Offset, RangeMap<u64>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Run {
    next: Offset,
    /// How far it is below `next`, and how long before the latest time. Both are small as a rule.
    anchor: Option<(u64, u64)>,
}

impl From<&Checkpoint> for Token {
    fn from(place: &Checkpoint) -> Self {
        let (Trail { anchors, latest, gaps, .. }, mut runs) = (&place.trail, RangeMap::<Run>::default());
        runs.update_all(place.next.iter(), |run, next| run.next = **next);
        runs.update_all(anchors.iter().filter(|(_, anchor)| **anchor != Anchor::NONE), |run, anchor| {
            run.anchor = Some((run.next.wrapping_sub(anchor.end), latest.0.wrapping_sub(anchor.saved_at.0)));
        });
        Self {
            stream: place.stream,
            stream_created_at: place.stream_created_at,
            taken_in: place.taken_in.map(|mark| mark.0),
            range: Some(place.range).filter(|range| *range != HashRange::ALL),
            latest: *latest,
            runs: runs.iter().map(|(range, run)| (range.first().0.swap_bytes(), run.clone())).collect(),
            gaps: BTreeMap::clone(gaps),
        }
    }
}

impl Token {
    fn into_checkpoint(self) -> Option<Checkpoint> {
        let Self { stream, stream_created_at, taken_in, range, latest, runs: listed, gaps } = self;
        let mut runs = RangeMap::default();
        for (first, run) in listed {
            runs.set(HashRange::new(KeyHash(first.swap_bytes()), KeyHash(u64::MAX))?, run);
        }
        let (mut next, mut anchors) = (RangeMap::default(), RangeMap::default());
        next.update_all(runs.iter(), |next, run| *next = run.next);
        anchors.update_all(runs.iter(), |anchor, run| {
            if let Some((below, before)) = run.anchor {
                *anchor = Anchor::new(run.next.wrapping_sub(below), Timestamp(latest.0.wrapping_sub(before)));
            }
        });
        Some(Checkpoint {
            stream,
            range: range.unwrap_or(HashRange::ALL),
            next,
            stream_created_at,
            taken_in: taken_in.map(RestoreMark),
            trail: Trail { anchors, latest, gaps: gaps.into(), undated: None },
            is_of_a_time: false,
        })
    }
}

fn spell(prefix: &str, body: &impl Serialize) -> String {
    let mut bytes = codec::encode(body);
    bytes.extend(codec::checksum(&bytes).to_le_bytes());
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&spell(PREFIX, &Token::from(self)))
    }
}

impl FromStr for Checkpoint {
    type Err = DamagedCheckpoint;

    fn from_str(token: &str) -> Result<Self, DamagedCheckpoint> {
        let (prefix, text) = token.split_at_checked(PREFIX.len()).ok_or(DamagedCheckpoint)?;
        let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| DamagedCheckpoint)?;
        let (body, sum) = bytes.split_last_chunk().ok_or(DamagedCheckpoint)?;
        match prefix {
            _ if codec::checksum(body) != u32::from_le_bytes(*sum) => None,
            PREFIX => codec::decode(body).ok().and_then(Token::into_checkpoint),
            _ => legacy::decode(prefix, body),
        }
        .ok_or(DamagedCheckpoint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterId;

    #[test]
    fn a_token_keeps_its_trail_whatever_its_range() {
        let range = |first, last| HashRange::new(KeyHash(first), KeyHash(last)).unwrap();
        let mut trail = Trail::default();
        trail.note_gap(HashRange::ALL, 3..1 << 40);
        trail.note_gap(range(5, 1 << 63), 1 << 47..1 << 48);
        trail.note_anchor(HashRange::ALL, Anchor::new(3, Timestamp(900)));
        trail.note_anchor(range(7, 99), Anchor::new(1 << 49, Timestamp(800)));
        for range in [HashRange::ALL, range(7, 7), range(1 << 62, u64::MAX), range(u64::MAX, u64::MAX)] {
            let place = Checkpoint::of(StreamId(7), range, &RangeMap::filled(1 << 49)).past(&trail);
            assert!(!place.trail.is_empty());
            assert_eq!(place.to_string().parse(), Ok(place));
        }
    }

    #[test]
    fn the_tokens_of_earlier_releases_are_read() {
        let (date, mark) = (Some(Timestamp(1_800_000_000_000)), Some(ClusterId(9).into()));
        for (token, stream_created_at, taken_in) in [
            ("tl1_BwAAAAAAAAAA__________8BAAAAAAAAAAAAltTpDQ", None, None),
            ("tl2_CQcAAAAAAAAAAP__________AQAAAAAAAAAAACmyYLw", Some(Timestamp(9)), None),
            ("tl1_BwAAAAAAAAAA__________8CAAAAAAAAAAAAAFBcGKMBAAAA9dldZA", date, None),
            ("tl1_BwAAAAAAAAAA__________8DAAAAAAAAAAAAAFBcGKMBAAAACQAAAAAAAEAAqCO6lQ", date, mark),
        ] {
            let origin = Checkpoint::origin(StreamId(7), HashRange::ALL);
            assert_eq!(token.parse(), Ok(Checkpoint { stream_created_at, taken_in, ..origin }));
        }
    }

    #[test]
    fn an_earlier_releases_token_keeps_its_gap_and_its_real_edge_is_no_date() {
        let (real, gap) = (KeyHash(1_800_000_000_000), KeyHash(1 << 63 | 1 << 53 | 10));
        let runs = vec![(KeyHash(0), 4_u64), (real, 1 << 45), (gap, 1 << 45)];
        let place: Checkpoint = spell("tl1_", &(StreamId(7), HashRange::ALL, runs)).parse().unwrap();
        assert_eq!((place.stream_created_at, place.next.run_count()), (None, 2));
        assert!(place.trail.gaps().eq([(HashRange::only(KeyHash(1 << 63)), 10..10 + (1 << 31))]));
    }
}
