//! How far each group's log has been synced, for the machine to remember beside the [`Tally`](crate::Tally).
//!
//! A folder that has lost its last writes cannot say what was in them. With this, its node can tell whether another
//! replica has them all.

use std::collections::BTreeMap;

use tidelog_protocol::{BootId, LogId, LogPosition, codec};

use crate::piece;
use crate::wal::{Batch, Op};

/// The last entry of each log. Nothing is known of one that is left out.
pub type LogEnds = BTreeMap<LogId, LogPosition>;

/// Takes in a write, and says whether that has moved any end.
pub fn follow(ends: &mut LogEnds, batch: &Batch) -> bool {
    let mut has_moved = false;
    for op in &batch.ops {
        match op {
            Op::Append { log, entries, .. } if *log != LogId::Map => {
                let Some(last) = entries.last() else { continue };
                ends.insert(*log, LogPosition { term: last.term, index: last.index });
            }
            Op::Snapshot(log, snapshot) if *log != LogId::Map => {
                let end = ends.entry(*log).or_default();
                *end = snapshot.position.max(*end);
            }
            Op::Remove(log) => _ = ends.remove(log),
            _ => continue,
        }
        has_moved = true;
    }
    has_moved
}

/// While logs have yet to make good an earlier loss, they count as going as far as the `lost` ends, if those are known.
pub fn encode(ends: &LogEnds, lost: Option<&LogEnds>, boot: BootId) -> Vec<u8> {
    let raise = |lost: &LogEnds| -> LogEnds {
        lost.iter().map(|(log, end)| (*log, *ends.get(log).map_or(end, |own| own.max(end)))).collect()
    };
    let mut bytes = codec::encode(lost.map(raise).as_ref().unwrap_or(ends));
    piece::close(&mut bytes, 0, boot.0);
    bytes
}

/// `None` unless they are whole, and of that run. What is left of longer ones may follow them.
pub fn decode(bytes: &[u8], boot: BootId) -> Option<LogEnds> {
    let mut rest = bytes;
    let ends = codec::take(&mut rest).ok()?;
    piece::open(bytes.get(..bytes.len() - rest.len() + piece::CHECKSUM_BYTES)?, boot.0).ok().map(|_| ends)
}

#[test]
fn only_the_whole_ends_of_the_right_run_are_believed() {
    let ends = LogEnds::from([(LogId::Metadata, LogPosition { term: 2, index: 9 })]);
    let mut bytes = encode(&ends, None, BootId(1));
    bytes.extend([7; 9]);
    assert_eq!([1, 2].map(|boot| decode(&bytes, BootId(boot))), [Some(ends), None]);
    bytes[3] ^= 1;
    assert_eq!(decode(&bytes, BootId(1)), None);
}
