//! Handing a parent's key table on to its children, nearly all of it before writes pause.
//!
//! The leader lays out one stream: every row that the table had when it began, and then every row that has
//! changed since. It sends that in pieces, through the child's own log, while writes still flow. What is
//! left when writes stop is a few rows, and they travel with `Open`.
//!
//! A new leader starts a stream of its own. Rows hold only committed state and the later of two wins, so
//! streams can overlap, and any one that is complete is enough.

use std::time::Duration;

use tidelog_protocol::{HashRange, Instant, Intent, PartitionId, marks};

use super::{Signal, Turn};
use crate::piece::{Piece, Source};

const RESEND_AFTER: Duration = Duration::from_millis(200);
/// A last piece may hold this share of what a full one does. Any more is sent ahead.
const LAST_PIECE_SHARE: usize = 8;
/// What a changed row is reckoned to weigh.
const ROW_BYTES: usize = 32;

pub(super) struct Bequest {
    intent: Intent,
    source: Source,
    /// The table's size, and the number of changes noted, when the stream began.
    base_bytes: usize,
    earlier_changes: usize,
    heirs: Vec<Heir>,
}

struct Heir {
    id: PartitionId,
    range: HashRange,
    /// How much of the stream it has committed.
    reached: u64,
    resend_at: Option<Instant>,
}

impl Bequest {
    pub fn begin(intent: &Intent, turn: &Turn<'_>) -> Self {
        let heir = |child: &tidelog_protocol::Child| Heir {
            id: child.id,
            range: child.range,
            reached: 0,
            resend_at: None,
        };
        Self {
            intent: intent.clone(),
            source: Source(turn.spec.id, turn.term),
            base_bytes: turn.state.keys.encoded().len(),
            earlier_changes: turn.state.keys.changes().len(),
            heirs: intent.children.iter().map(heir).collect(),
        }
    }

    pub fn intent(&self) -> &Intent {
        &self.intent
    }

    pub fn on_inherited(&mut self, child: PartitionId, source: Source, reached: u64) {
        let is_news = |heir: &&mut Heir| heir.id == child && source == self.source && reached > heir.reached;
        if let Some(heir) = self.heirs.iter_mut().find(is_news) {
            (heir.reached, heir.resend_at) = (reached, None);
        }
    }

    /// The child has opened, so it has all that it needs, from this leader or an earlier one.
    pub fn on_opened(&mut self, child: PartitionId) {
        self.heirs.retain(|heir| heir.id != child);
    }

    /// Sends each child its next piece, unless what is left would fit in the last.
    pub fn advance(&mut self, turn: &mut Turn<'_>) {
        for place in 0..self.heirs.len() {
            let heir = &self.heirs[place];
            if self.has_nearly_all(heir, turn) {
                self.heirs[place].resend_at = None;
            } else if heir.resend_at.is_none_or(|at| turn.now >= at) {
                marks::reached("key table sent ahead of the seal");
                let piece = self.piece(heir, turn.tuning.piece_bytes, turn);
                turn.signal(&self.intent, heir.id, Signal::Bequeath(self.intent.clone(), piece));
                self.heirs[place].resend_at = Some(turn.now + RESEND_AFTER);
            }
        }
    }

    /// Whether stopping writes now would leave only a small last piece for every child.
    pub fn is_nearly_done(&self, turn: &Turn<'_>) -> bool {
        self.heirs.iter().all(|heir| self.has_nearly_all(heir, turn))
    }

    /// All that `child` still lacks, if that is little. Only for a parent that has stopped taking writes.
    pub fn last_piece(&self, child: PartitionId, turn: &Turn<'_>) -> Option<Piece> {
        let heir = self.heirs.iter().find(|heir| heir.id == child)?;
        // Once the base is across, the rest is no more than was written since the last piece.
        let may_finish = heir.reached >= self.base_bytes as u64 || self.has_nearly_all(heir, turn);
        may_finish.then(|| self.piece(heir, usize::MAX, turn))
    }

    pub fn wake_at(&self) -> Instant {
        self.heirs.iter().filter_map(|heir| heir.resend_at).min().unwrap_or(Instant::NEVER)
    }

    fn has_nearly_all(&self, heir: &Heir, turn: &Turn<'_>) -> bool {
        let (base, changes) = self.left_for(heir, turn);
        base.len() + changes.len() * ROW_BYTES <= turn.tuning.piece_bytes / LAST_PIECE_SHARE
    }

    /// The places of the base that `heir` lacks, and the changes.
    fn left_for<'a>(&self, heir: &Heir, turn: &Turn<'a>) -> (std::ops::Range<usize>, &'a [u32]) {
        let reached = heir.reached as usize;
        let changes_sent = self.earlier_changes + reached.saturating_sub(self.base_bytes);
        (
            reached.min(self.base_bytes)..self.base_bytes,
            turn.state.keys.changes().get(changes_sent..).unwrap_or_default(),
        )
    }

    fn piece(&self, heir: &Heir, max_bytes: usize, turn: &Turn<'_>) -> Piece {
        let (keys, (base, changes)) = (&turn.state.keys, self.left_for(heir, turn));
        let changes = if marks::rule("the key table's changes follow its copy") { changes } else { &[] };
        let base = keys.rows_in(base).map(|row| (row, row.bytes()));
        let (mut rows, mut to, mut scanned_bytes) = (Vec::new(), heir.reached, 0);
        for (row, length) in base.chain(changes.iter().map(|place| (keys.row_at(*place), 1))) {
            if scanned_bytes >= max_bytes {
                break;
            }
            if heir.range.contains(turn.spec.hash.hash(row.key)) {
                row.write(&mut rows);
            }
            (to, scanned_bytes) = (to + length as u64, scanned_bytes + row.bytes());
        }
        Piece { source: self.source, from: heir.reached, to, rows: rows.into() }
    }
}
