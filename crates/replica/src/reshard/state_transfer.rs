//! Handing a parent's key table on to its children, nearly all of it before writes pause.
//!
//! The leader lays out one stream: every row that the table had when it began, and then every row that has
//! changed since. It sends that in pieces, through the child's own log, while writes still flow. What is
//! left when writes stop is a few rows, and they travel with `Open`.
//!
//! A new leader starts a stream of its own. Rows hold only committed state and the later of two wins, so
//! streams can overlap, and any one that is complete is enough.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tidelog_consensus::Round;
use tidelog_protocol::{HashRange, Instant, Intent, NodeId, PartitionId, marks};

use super::{Signal, Turn};
use crate::Effect;
use crate::piece::{Piece, Source};

/// How long a piece may go unanswered, at least and at most. In between, it gets twice what the last one took.
const PATIENCE: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_millis(1600);
/// A last piece may hold this share of what a full one does. Any more is sent ahead.
const LAST_PIECE_SHARE: usize = 8;
/// What a changed row is reckoned to weigh.
const ROW_BYTES: usize = 32;

pub(super) struct StateTransfer {
    intent: Intent,
    source: Source,
    /// The table's size, and the number of changes noted, when the stream began.
    base_bytes: usize,
    earlier_changes: usize,
    heirs: Vec<Heir>,
    /// Asked for as it began, and answered while the children elect their leaders.
    round: Round,
    /// The least that the slowest child has ever lacked.
    least_left_bytes: usize,
}

struct Heir {
    id: PartitionId,
    range: HashRange,
    /// How much of the stream it has committed.
    reached: u64,
    /// Who answered the last piece. The first goes to every replica, and so does any that is sent again.
    leader: Option<NodeId>,
    /// When the piece that is on its way was first sent, and when it will be again.
    in_flight: Option<(Instant, Instant)>,
    last_piece_took: Duration,
}

impl Heir {
    fn resend_at(&self) -> Option<Instant> {
        self.in_flight.map(|(_, resend_at)| resend_at)
    }

    /// A piece is large. On a busy cluster, one that is sent again too soon only slows the first down.
    fn on_sent(&mut self, now: Instant) {
        let first_at = self.in_flight.map_or(now, |(first_at, _)| first_at);
        let patience =
            (self.last_piece_took * 2).max(now - first_at).clamp(*PATIENCE.start(), *PATIENCE.end());
        self.in_flight = Some((first_at, now + patience));
    }
}

impl StateTransfer {
    pub fn begin(intent: &Intent, turn: &mut Turn<'_>) -> Self {
        let heir = |child: &tidelog_protocol::Child| Heir {
            id: child.id,
            range: child.range,
            reached: 0,
            leader: None,
            in_flight: None,
            last_piece_took: Duration::ZERO,
        };
        Self {
            intent: intent.clone(),
            source: Source(turn.spec.id, turn.term),
            base_bytes: turn.state.keys.encoded().len(),
            earlier_changes: turn.state.keys.changes().len(),
            heirs: intent.children.iter().map(heir).collect(),
            round: turn.group.confirm_leadership(),
            least_left_bytes: turn.state.keys.encoded().len(),
        }
    }

    pub fn intent(&self) -> &Intent {
        &self.intent
    }

    pub fn is_from(&self, source: Source) -> bool {
        self.source == source
    }

    pub fn on_inherited(&mut self, now: Instant, child: PartitionId, reached: u64, leader: NodeId) {
        if let Some(heir) = self.heirs.iter_mut().find(|heir| heir.id == child && reached > heir.reached) {
            heir.last_piece_took =
                heir.in_flight.take().map_or(Duration::ZERO, |(first_at, _)| now - first_at);
            (heir.reached, heir.leader) = (reached, Some(leader));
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
                self.heirs[place].in_flight = None;
            } else if heir.resend_at().is_none_or(|at| turn.now >= at) {
                marks::reached("key table sent ahead of the seal");
                let piece = self.piece(heir, turn.tuning.piece_bytes, turn);
                let (heir, signal) =
                    (&mut self.heirs[place], Signal::TransferState(self.intent.clone(), piece));
                match heir.leader.take() {
                    Some(leader) => turn.effects.push(Effect::Signal(heir.id, Some(vec![leader]), signal)),
                    None => turn.signal(&self.intent, heir.id, signal),
                }
                heir.on_sent(turn.now);
            }
        }
    }

    /// Whether it is closer to its end than at any earlier call. One that writes outrun is not, and so is given up.
    pub fn has_progressed(&mut self, turn: &Turn<'_>) -> bool {
        let left_bytes = self.heirs.iter().map(|heir| self.left_bytes(heir, turn)).max().unwrap_or(0);
        let has_progressed = left_bytes < self.least_left_bytes;
        self.least_left_bytes = self.least_left_bytes.min(left_bytes);
        has_progressed
    }

    /// Whether writes may be stopped now. That must leave only a small last piece for every child.
    ///
    /// The followers must also have answered since the reshard began. Behind a one-way cut they would commit the
    /// stop under another leader, who cannot reach the other partitions.
    pub fn is_nearly_done(&self, turn: &Turn<'_>) -> bool {
        let is_followed = turn.group.is_confirmed(self.round);
        // The controller refuses such a merge too, but by reports that may be old.
        let is_too_large = self.intent.participant.is_some()
            && turn.state.keys.encoded().len() > turn.tuning.max_key_table_bytes;
        is_followed && !is_too_large && self.heirs.iter().all(|heir| self.has_nearly_all(heir, turn))
    }

    /// All that `child` still lacks, if that is little. Only for a parent that has stopped taking writes.
    pub fn last_piece(&self, child: PartitionId, turn: &Turn<'_>) -> Option<Piece> {
        let heir = self.heirs.iter().find(|heir| heir.id == child)?;
        // Once the base is across, the rest is no more than was written since the last piece.
        let may_finish = heir.reached >= self.base_bytes as u64 || self.has_nearly_all(heir, turn);
        may_finish.then(|| self.piece(heir, usize::MAX, turn))
    }

    pub fn wake_at(&self) -> Instant {
        self.heirs.iter().filter_map(Heir::resend_at).min().unwrap_or(Instant::NEVER)
    }

    fn has_nearly_all(&self, heir: &Heir, turn: &Turn<'_>) -> bool {
        self.left_bytes(heir, turn) <= turn.tuning.piece_bytes / LAST_PIECE_SHARE
    }

    fn left_bytes(&self, heir: &Heir, turn: &Turn<'_>) -> usize {
        let (base, changes) = self.left_for(heir, turn);
        base.len() + changes.len() * ROW_BYTES
    }

    /// The places of the base that `heir` lacks, and the changes.
    fn left_for<'a>(&self, heir: &Heir, turn: &Turn<'a>) -> (Range<usize>, &'a [u32]) {
        let reached = heir.reached as usize;
        let changes_sent = self.earlier_changes + reached.saturating_sub(self.base_bytes);
        (
            reached.min(self.base_bytes)..self.base_bytes,
            turn.state.keys.changes().get(changes_sent..).unwrap_or_default(),
        )
    }

    fn piece(&self, heir: &Heir, max_bytes: usize, turn: &Turn<'_>) -> Piece {
        let (keys, (base, changes)) = (&turn.state.keys, self.left_for(heir, turn));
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
