//! Handing a parent's tables of keys, slots and receipts on to its children, nearly all of them before writes pause.
//!
//! The leader lays out one stream: every row that the table had when it began, and then every row that has
//! changed since. It sends that in pieces, through the child's own log, while writes still flow. What is
//! left when writes stop is a few rows, and they travel with `Open`.
//!
//! A new leader starts a stream of its own. Rows hold only committed state and the later of two wins, so
//! streams can overlap, and any one that is complete is enough. The seal of a large table carries the last pieces,
//! since a new stream would then hold writes up.
//!
//! Nobody waits for the bulk of a key table, so it goes at its node's [pace](Effect::WantsPace), and other reshards' may go first.
//!
//! Writes may change rows faster than pieces carry them. They are then slowed to half that rate, so the stream always ends.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tidelog_consensus::Round;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::{HashRange, Instant, Intent, NodeId, PartitionId, marks};

use super::coordinator::FIRST_REPEAT;
use super::{Signal, Turn};
use crate::keys::{Handover, KeyTable};
use crate::piece::{Piece, Reach, Source};
use crate::receipts;
use crate::slots::{SlotTable, old_batches};
use crate::{Effect, Phase};

/// How long a piece may go unanswered, at least and at most. In between, it gets twice what the last one took.
const PATIENCE: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_millis(1600);
/// The least for one that no write waits for. A busy child would otherwise get it again, at all its replicas.
const PATIENCE_AT_THE_PACE: Duration = Duration::from_millis(800);
/// A child that has a leader gets so long to say who that is. Then all its replicas are sent the piece.
const PATIENCE_FOR_A_NAME: Duration = Duration::from_millis(500);
/// A last piece may hold this share of what a full one does. Any more is sent ahead.
const LAST_PIECE_SHARE: usize = 8;
/// A table of more pieces than this would take too long to send again after its seal.
const MANY_PIECES: usize = 8;
/// Writes are never slowed to less than this in the time of a piece, since that would as good as stop them.
const LEAST_BRAKED_BYTES: usize = 2 << 10;
/// No piece is more than this many times the usual size.
const LARGEST_PIECE: usize = 4;
/// A child that has had nearly all so often is not what its reshard waits for, and to work off more is no progress.
const MOST_LOWS: u8 = 4;
/// What a changed row is reckoned to weigh, unless its table has long keys.
const ROW_BYTES: usize = 32;

pub(super) struct StateTransfer {
    intent: Intent,
    source: Source,
    began: Instant,
    slots: Baseline,
    /// The serials of the receipts that there were. Later ones follow them, and none changes.
    receipts: Range<u64>,
    recipients: Vec<Recipient>,
    /// Asked for as it began, and answered while the children elect their leaders.
    round: Round,
    /// The least that the slowest child has ever lacked.
    least_left_bytes: usize,
    /// Set while it waits for its node's pace: when it next says so to the coordinator.
    excuse_at: Option<Instant>,
}

/// The slot table's rows, and the number of its changes that had been noted, when the stream began.
struct Baseline {
    base: usize,
    earlier_changes: usize,
}

impl Baseline {
    /// The places of the base, and the `changes`, that lie beyond `reached`.
    fn left<'a>(&self, reached: u64, changes: &'a [u32]) -> (Range<usize>, &'a [u32]) {
        let reached = reached as usize;
        let changes_sent = self.earlier_changes + reached.saturating_sub(self.base);
        (reached.min(self.base)..self.base, changes.get(changes_sent..).unwrap_or_default())
    }
}

struct Recipient {
    id: PartitionId,
    range: HashRange,
    keys: Handover,
    /// How much of the stream it has committed.
    reached: Reach,
    /// Who answered the last piece. One goes to every replica if there is none, or it is sent again.
    leader: Option<NodeId>,
    /// When the piece that is on its way was first sent, and when it will be again.
    in_flight: Option<(Instant, Instant)>,
    last_piece_took: Duration,
    has_been_sent_any: bool,
    /// When it is next asked who leads it.
    seeks_at: Option<Instant>,
    seeks_until: Instant,
    /// The latest piece had all that there was when it was sent.
    was_sent_all: bool,
    /// It has committed such a piece. What it lacks was written while that travelled, and will never be less.
    has_caught_up: bool,
    /// What it lacked when the latest piece was first sent.
    left_before_bytes: usize,
    /// Set once writes have outrun its pieces.
    brake: Option<Brake>,
}

#[derive(Clone, Copy)]
struct Brake {
    /// Writes wait while the child lacks more than this. Each piece lowers it by half of what it has carried.
    most_left_bytes: usize,
    /// How many pieces have left it lacking next to nothing.
    lows: u8,
    /// A child that has stopped answering holds nothing up.
    until: Instant,
}

impl Brake {
    /// Its limit once a piece has brought what the child lacks from `lacked_bytes` down to `left_bytes`.
    fn lowered(self, lacked_bytes: usize, left_bytes: usize) -> usize {
        let carried_bytes = lacked_bytes.saturating_sub(left_bytes);
        self.most_left_bytes.saturating_sub(carried_bytes / 2)
    }
}

impl Recipient {
    /// When it is next sent a piece, unless that may be at once.
    fn send_at(&self) -> Option<Instant> {
        self.in_flight.map(|(_, resend_at)| resend_at)
    }

    /// A piece is large. On a busy cluster, one that is sent again too soon only slows the first down.
    fn on_sent(&mut self, now: Instant, least_patience: Duration) {
        let first_at = self.in_flight.map_or(now, |(first_at, _)| first_at);
        let patience = (self.last_piece_took * 2).max(now - first_at).clamp(least_patience, *PATIENCE.end());
        (self.in_flight, self.has_been_sent_any) = (Some((first_at, now + patience)), true);
    }
}

impl StateTransfer {
    pub fn begin(intent: &Intent, turn: &mut Turn<'_>) -> Self {
        let (keys, slots) = (&turn.state.keys, &turn.state.slots);
        let recipient = |child: &tidelog_protocol::Child| Recipient {
            id: child.id,
            range: child.range,
            keys: Handover::begin(keys, child.range.intersection(turn.spec.range).unwrap_or(child.range)),
            reached: Reach::default(),
            leader: None,
            in_flight: None,
            last_piece_took: Duration::ZERO,
            has_been_sent_any: false,
            seeks_at: None,
            seeks_until: Instant::NEVER,
            was_sent_all: false,
            has_caught_up: false,
            left_before_bytes: 0,
            brake: None,
        };
        Self {
            intent: intent.clone(),
            began: turn.now,
            source: Source(turn.spec.id, turn.term),
            slots: Baseline { base: slots.row_count(), earlier_changes: slots.changes().len() },
            receipts: turn.state.receipts.serials(),
            recipients: intent.children.iter().map(recipient).collect(),
            round: turn.group.confirm_leadership(),
            least_left_bytes: turn.state.heritable_bytes() + receipt_bytes(turn.state.receipts.serials()),
            excuse_at: None,
        }
    }

    pub fn intent(&self) -> &Intent {
        &self.intent
    }

    pub fn is_from(&self, source: Source) -> bool {
        self.source == source
    }

    /// Until it sends its first piece, it may as well begin later. So a long wait for the pace takes no memory.
    pub fn forget_needless_changes(&mut self, keys: &mut KeyTable) {
        if self.recipients.iter().all(|it| !it.has_been_sent_any) && keys.forget_many_changes() {
            marks::reached("a key table's changes were forgotten before its first piece");
            self.recipients.iter_mut().for_each(|it| it.keys.begin_again(keys));
        }
    }

    /// The child has a leader, so it is asked only once more who that is.
    pub fn on_prepared(&mut self, now: Instant, child: PartitionId) {
        for it in self.recipients.iter_mut().filter(|it| it.id == child && it.seeks_until == Instant::NEVER) {
            (it.seeks_at, it.seeks_until) = (None, now + PATIENCE_FOR_A_NAME);
        }
    }

    pub fn on_inherited(&mut self, child: PartitionId, reached: Reach, leader: NodeId, turn: &Turn<'_>) {
        for sought in self.recipients.iter_mut().filter(|it| it.id == child && it.in_flight.is_none()) {
            sought.leader = Some(leader);
        }
        if let Some(place) = self.recipients.iter().position(|it| it.id == child && reached > it.reached) {
            let left_bytes = self.left_bytes(&self.recipients[place], turn);
            let (recipient, now) = (&mut self.recipients[place], turn.now);
            recipient.last_piece_took =
                recipient.in_flight.take().map_or(Duration::ZERO, |(first_at, _)| now - first_at);
            (recipient.reached, recipient.leader) = (reached, Some(leader));
            recipient.has_caught_up |= recipient.was_sent_all;
            self.mind_brake(place, left_bytes, turn);
        }
    }

    /// A child that lacked `lacked_bytes` has committed a piece.
    fn mind_brake(&mut self, place: usize, lacked_bytes: usize, turn: &Turn<'_>) {
        let (recipient, half_a_piece) = (&self.recipients[place], turn.tuning.piece_bytes / 2);
        let left_bytes = self.left_bytes(recipient, turn);
        let is_outrun = left_bytes + half_a_piece / 2 > recipient.left_before_bytes
            && left_bytes > turn.tuning.piece_bytes;
        let (most_left_bytes, lows) = match recipient.brake {
            Some(brake @ Brake { most_left_bytes, lows, .. }) => {
                // One large batch can put it far beyond its last low. Writes wait while that is worked off.
                let is_working_off = left_bytes > most_left_bytes && left_bytes < recipient.left_before_bytes;
                if is_working_off && lows < MOST_LOWS {
                    self.least_left_bytes = usize::MAX;
                }
                let lows = lows.saturating_add(u8::from(left_bytes <= half_a_piece));
                (brake.lowered(lacked_bytes, left_bytes).max(half_a_piece), lows)
            }
            None if is_outrun && half_a_piece >= LEAST_BRAKED_BYTES => {
                marks::reached("writes outran a key table's pieces");
                // Progress counts from here.
                self.least_left_bytes = usize::MAX;
                (left_bytes, 0)
            }
            None => return,
        };
        self.recipients[place].brake =
            Some(Brake { most_left_bytes, lows, until: turn.now + *PATIENCE.end() });
    }

    /// How many entries of records may be in flight, if they have outrun the pieces.
    pub fn most_entries(&self, turn: &Turn<'_>) -> Option<u64> {
        let allowed_by = |recipient: &Recipient| {
            let brake = recipient.brake.filter(|brake| turn.now < brake.until)?;
            Some(u64::from(self.left_bytes(recipient, turn) <= brake.most_left_bytes))
        };
        self.recipients.iter().filter_map(allowed_by).min()
    }

    /// The child has opened, so it has all that it needs, from this leader or an earlier one.
    pub fn on_opened(&mut self, child: PartitionId) {
        self.recipients.retain(|recipient| recipient.id != child);
    }

    /// Sends each child its next piece, unless what is left would fit in the last. Says whether it is time to tell the
    /// coordinator that it only waits for its node's pace.
    pub fn advance(&mut self, turn: &mut Turn<'_>) -> bool {
        let (mut has_pace, mut is_waiting) = (turn.outlook.has_pace, false);
        for place in 0..self.recipients.len() {
            self.recipients[place].seeks_at.take_if(|at| turn.now >= *at);
            let recipient = &self.recipients[place];
            if self.has_nearly_all(recipient, turn) || turn.state.last_pieces.contains_key(&recipient.id) {
                self.recipients[place].in_flight = None;
            } else if recipient.send_at().is_some_and(|at| turn.now < at) {
            } else if !self.can_wait(recipient, turn) {
                self.send_piece(place, *PATIENCE.start(), turn);
            } else if recipient.leader.is_none() && recipient.seeks_until > turn.now {
                self.seek_leader(place, turn);
            } else if std::mem::take(&mut has_pace) {
                self.send_piece(place, PATIENCE_AT_THE_PACE, turn);
            } else {
                is_waiting = true;
            }
        }
        if !is_waiting {
            self.excuse_at = None;
            return false;
        }
        marks::reached("a key table's pieces were spaced out");
        turn.effects.push(Effect::WantsPace(self.intent.id));
        let is_due = self.excuse_at.is_none_or(|at| turn.now >= at);
        if is_due {
            self.excuse_at = Some(turn.now + RETRY);
        }
        is_due
    }

    /// Whether its next piece holds no writes up, and what is left would not grow faster than it shrinks.
    fn can_wait(&self, recipient: &Recipient, turn: &Turn<'_>) -> bool {
        let base_bytes = recipient.keys.base_bytes_from(recipient.reached.keys);
        let is_mostly_base =
            !recipient.has_been_sent_any || 2 * base_bytes > self.left_bytes(recipient, turn);
        let do_writes_flow = turn.state.phase == Phase::Open && !turn.outlook.awaits_migration;
        base_bytes > 0
            && is_mostly_base
            && do_writes_flow
            && recipient.brake.is_none()
            && recipient.in_flight.is_none()
    }

    /// A large piece would go to every replica, and most likely before any leads. So an empty one goes first.
    fn seek_leader(&mut self, place: usize, turn: &mut Turn<'_>) {
        let recipient = &mut self.recipients[place];
        if recipient.seeks_at.is_none() {
            let (from, to, rows, slot_rows) = Default::default();
            let piece = Piece { source: self.source, from, to, rows, slot_rows };
            turn.signal(&self.intent, recipient.id, Signal::TransferState(self.intent.clone(), piece));
            let again_at = turn.now + (turn.now - self.began).clamp(FIRST_REPEAT, RETRY);
            let is_last = recipient.seeks_until != Instant::NEVER;
            recipient.seeks_at = Some(if is_last { recipient.seeks_until } else { again_at });
        }
    }

    fn send_piece(&mut self, place: usize, least_patience: Duration, turn: &mut Turn<'_>) {
        marks::reached("key table sent ahead of the seal");
        if !self.recipients[place].has_been_sent_any {
            // What has changed while it waited is then in the base.
            self.recipients[place].keys.begin_again(&turn.state.keys);
            self.least_left_bytes = usize::MAX;
        }
        let (recipient, piece_bytes) = (&self.recipients[place], turn.tuning.piece_bytes);
        let left_bytes = self.left_bytes(recipient, turn);
        // Writes are slowed for as long as there is a brake, and wait for what is beyond its limit. So pieces then carry more.
        let excess_bytes =
            recipient.brake.map_or(0, |it| piece_bytes + left_bytes.saturating_sub(it.most_left_bytes));
        let piece =
            self.piece(recipient, (piece_bytes + excess_bytes).min(piece_bytes * LARGEST_PIECE), turn);
        turn.effects.push(Effect::UsedPace(piece.rows.len()));
        let recipient = &mut self.recipients[place];
        let signal = Signal::TransferState(self.intent.clone(), piece);
        match recipient.leader.take() {
            Some(leader) => turn.effects.push(Effect::Signal(recipient.id, Some(vec![leader]), signal)),
            None => turn.signal(&self.intent, recipient.id, signal),
        }
        if recipient.in_flight.is_none() {
            recipient.left_before_bytes = left_bytes;
        }
        recipient.on_sent(turn.now, least_patience);
        recipient.was_sent_all = left_bytes <= piece_bytes;
    }

    /// Whether it is closer to its end than at any earlier call. One that writes outrun is not, and so is given up.
    pub fn has_progressed(&mut self, turn: &Turn<'_>) -> bool {
        let left_bytes =
            self.recipients.iter().map(|recipient| self.left_bytes(recipient, turn)).max().unwrap_or(0);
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
            && turn.state.heritable_bytes() > turn.tuning.max_key_table_bytes;
        is_followed
            && !is_too_large
            && self.recipients.iter().all(|it| self.has_nearly_all(it, turn) || self.keeps_up(it, turn))
    }

    /// Whether the tables take many pieces.
    pub fn is_long(turn: &Turn<'_>) -> bool {
        turn.state.heritable_bytes() > MANY_PIECES * turn.tuning.piece_bytes
    }

    /// The last piece of each child that can have one. Only while no record is in flight, or will be.
    pub fn last_pieces(&self, turn: &Turn<'_>) -> Vec<(PartitionId, Piece)> {
        self.recipients.iter().filter_map(|it| Some((it.id, self.last_piece(it.id, turn)?))).collect()
    }

    /// All that `child` still lacks, if that is little. Only for a parent that has stopped taking writes.
    pub fn last_piece(&self, child: PartitionId, turn: &Turn<'_>) -> Option<Piece> {
        if let Some(piece) = turn.state.last_pieces.get(&child) {
            return Some(piece.clone());
        }
        let recipient = self.recipients.iter().find(|recipient| recipient.id == child)?;
        // Once the base is across, the rest is no more than was written since the last piece.
        let base = Reach {
            keys: recipient.keys.end_of_base(),
            slots: self.slots.base as u64,
            receipts: self.receipts.end - self.receipts.start,
        };
        let may_finish = recipient.reached >= base || self.has_nearly_all(recipient, turn);
        may_finish.then(|| self.piece(recipient, usize::MAX, turn))
    }

    pub fn wake_at(&self) -> Instant {
        let resends = self.recipients.iter().filter_map(|it| it.send_at().or(it.seeks_at));
        resends.chain(self.excuse_at).min().unwrap_or(Instant::NEVER)
    }

    fn has_nearly_all(&self, recipient: &Recipient, turn: &Turn<'_>) -> bool {
        self.left_bytes(recipient, turn) <= turn.tuning.piece_bytes / LAST_PIECE_SHARE
    }

    /// On a busy partition, more rows change while a piece travels than a small last piece holds. It then gets a large one.
    fn keeps_up(&self, recipient: &Recipient, turn: &Turn<'_>) -> bool {
        let (keys, most_bytes) = (&turn.state.keys, turn.tuning.piece_bytes * 3 / 2);
        recipient.has_caught_up
            && recipient.reached.keys >= recipient.keys.end_of_base()
            && self.left_bytes(recipient, turn) <= most_bytes
            && recipient.keys.changed_bytes_from(recipient.reached.keys, keys) <= most_bytes
    }

    fn left_bytes(&self, recipient: &Recipient, turn: &Turn<'_>) -> usize {
        let changes = recipient.keys.changes_from(recipient.reached.keys, &turn.state.keys);
        let (slots_base, slots_changes) =
            self.slots.left(recipient.reached.slots, turn.state.slots.changes());
        // Repeats are counted, or to work them off would be no progress. But one piece takes all that a small table has.
        let (keys, table_bytes) = (&turn.state.keys, turn.state.keys.encoded_bytes());
        let most_bytes = if table_bytes <= turn.tuning.piece_bytes { table_bytes } else { usize::MAX };
        let changed_key_bytes = most_bytes.min(changes.len() * keys.mean_row_bytes().max(ROW_BYTES));
        let changed_rows = slots_changes.len().min(turn.state.slots.row_count());
        recipient.keys.base_bytes_from(recipient.reached.keys)
            + changed_key_bytes
            + slots_base.len() * SlotTable::ROW_BYTES
            + changed_rows * ROW_BYTES
            + receipt_bytes(self.receipts_left(recipient, turn))
    }

    /// Any that have been forgotten meanwhile are passed over.
    fn receipts_left(&self, recipient: &Recipient, turn: &Turn<'_>) -> Range<u64> {
        turn.state.receipts.serials_from(self.receipts.start + recipient.reached.receipts)
    }

    fn piece(&self, recipient: &Recipient, max_bytes: usize, turn: &Turn<'_>) -> Piece {
        let keys = recipient.keys.piece(recipient.reached.keys, max_bytes, &turn.state.keys);
        let (slots, mut to) = (&turn.state.slots, Reach { keys: keys.to, ..recipient.reached });

        // A busy producer's row changes with every batch, and is sent once.
        let (left, changes) = self.slots.left(recipient.reached.slots, slots.changes());
        let (room, mut places) = (max_bytes.saturating_sub(keys.bytes), BTreeSet::new());
        let changed = changes.iter().map(|place| *place as usize);
        for place in left.chain(changed) {
            if places.len() * SlotTable::ROW_BYTES >= room {
                break;
            }
            places.insert(place);
            to.slots += 1;
        }
        let places_bytes = places.len() * SlotTable::ROW_BYTES;
        let mut slot_rows = slots.rows_for(turn.spec.slots_within(recipient.range), places.into_iter());
        if let Some(slots) = turn.spec.hash.slots().filter(|_| turn.state.has_flat_blocks()) {
            old_batches::recall_for_a_child(&mut slot_rows, slots, turn.group.applied_log());
        }

        let (left, room) = (self.receipts_left(recipient, turn), room.saturating_sub(places_bytes));
        let end = left.end.min(left.start.saturating_add(room.div_ceil(receipts::Row::BYTES) as u64));
        to.receipts = end - self.receipts.start;
        let mut receipts = turn.state.receipts.encoded(left.start..end);
        // Only the last piece can speak for the rows that were passed over.
        if max_bytes == usize::MAX {
            turn.state.receipts.write_calls(turn.tuning.piece_bytes / 2, &mut receipts);
            if turn.state.may_predate_receipts(turn.outlook.predates_receipts) {
                turn.state.unreceipted.write_doubts(turn.tuning.piece_bytes / 2, &mut receipts);
            }
        }
        let rows = Piece::rows_with(&receipts, keys.encoded);
        Piece { source: self.source, from: recipient.reached, to, rows, slot_rows }
    }
}

fn receipt_bytes(serials: Range<u64>) -> usize {
    (serials.end - serials.start) as usize * receipts::Row::BYTES
}

#[cfg(test)]
mod tests {
    use super::{Brake, Instant};

    /// Otherwise a high limit would let one large batch in after another.
    #[test]
    fn the_pieces_that_work_off_a_large_batch_lower_the_brakes_limit() {
        let mut brake = Brake { most_left_bytes: 20_000, lows: 0, until: Instant::NEVER };
        for lacked_bytes in [60_000, 56_000, 52_000] {
            brake.most_left_bytes = brake.lowered(lacked_bytes, lacked_bytes - 4000);
        }
        assert_eq!(brake.most_left_bytes, 14_000);
    }
}
