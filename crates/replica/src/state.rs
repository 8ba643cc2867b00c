//! What a partition's log builds. Every replica reaches the same state.
//!
//! Commands about reshards are judged here, when they are *applied*. Judging them when they are proposed
//! would let a `Seal` and an `Abort` of the same intent both stand.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_block::{Block, is_packed};
use tidelog_consensus::Committed;
use tidelog_protocol::{Decision, Digest, Ending, Intent, IntentId, LogPosition, Offset, Timestamp};
use tidelog_protocol::{HashFunction, Partition, PartitionId, RangeMap, codec, marks};
use tidelog_storage::Store;

use crate::Spec;
use crate::gap::Gap;
use crate::keys::{AfterALoss, KeyTable};
use crate::piece::{Piece, Reach, Source};
use crate::producers::{Advances, ProducerTable};
use crate::receipts::ReceiptTable;
use crate::slots::{SlotAdvances, SlotChecks, SlotTable};

pub(crate) const UNREADABLE: &str = "a committed entry was written by a newer version";
/// Stands for all of an heir's ancestors. No partition has this id.
const ANCESTORS: Source = Source(tidelog_protocol::PartitionId(0), 0);

/// An entry of a partition's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// The first of older releases' five forms of [`AppendRecords`](Self::AppendRecords), which are only replayed.
    Append { advances: Advances, has_key_seqs: bool },
    /// A reserved child takes in some of a parent's key table.
    Inherit(Piece),
    /// A child starts taking writes, after these endings, if the last piece from each parent follows on.
    Open(Vec<Ending>, Vec<Piece>),
    /// The participant in a merge stops taking writes, until it hears the decision.
    Freeze(Intent),
    /// The commit point of a reshard, in the coordinator's log. In a merge, it carries the participant's ending and
    /// last piece, so that the child can open even if the participant is then lost.
    Seal(Intent, Option<(Ending, Piece)>),
    /// The participant has heard that the coordinator sealed, with these endings.
    Concur(IntentId, Vec<Ending>),
    /// In the coordinator's log, the other way to decide. In the participant's, the thaw that follows from it.
    Abort(IntentId),
    /// Dates the keys that were saved since the last sweep, and forgets those that have long had no record.
    SweepKeys { now: Timestamp, silent_since: Timestamp },
    /// The same for the producers of slots alone, where keys never expire.
    SweepSlots { now: Timestamp, silent_since: Timestamp },
    /// As `Append`, in a topic.
    AppendToSlots { advances: Advances, has_key_seqs: bool, slots: SlotAdvances },
    /// As `Seal`, with each child's last piece of a large table, so that a new leader need not send all of that again. Nothing
    /// was in flight when it was proposed. Only once the cluster has its safeguards.
    SealWithPieces(Intent, Option<(Ending, Piece)>, Vec<(PartitionId, Piece)>),
    /// As `AppendToSlots`, once the cluster has its safeguards.
    AppendWithChecks { advances: Advances, has_key_seqs: bool, slots: SlotAdvances, checks: SlotChecks },
    /// As `SweepKeys`, where the producers of slots are remembered for longer than keys.
    SweepApart { now: Timestamp, keys_silent_since: Timestamp, producers_silent_since: Timestamp },
    /// An heir takes in some of its [ancestors' tables](crate::inheritance). It takes no record until it has the last.
    Adopt { rows: bytes::Bytes, slot_rows: crate::slots::SlotRows, is_last: bool },
    /// As `AppendWithChecks`, with the [rows](crate::receipts) of the records that came with a receipt.
    AppendWithReceipts {
        advances: Advances,
        has_key_seqs: bool,
        slots: SlotAdvances,
        checks: SlotChecks,
        receipts: bytes::Bytes,
    },
    /// As `NoteGapInTables`, where the sealed file does not say so. It is only replayed.
    NoteGap(Gap, HashFunction),
    /// As `AppendRecords`, where the key table takes no digests.
    AppendBlock { advances: Advances, slots: Option<(SlotAdvances, SlotChecks)>, receipts: bytes::Bytes },
    /// Room is short, so the slots forget producers whose transactions have ended.
    ShedRows,
    /// Names the cluster whose log this is, since nothing else tells the start of its file from another cluster's. It is no entry
    /// of its own: the command of a log's first records follows it.
    Sign(tidelog_protocol::ClusterId),
    /// The map says that these slots' records below these offsets have been deleted on request. Every later leader must say so
    /// too, however old its own map is.
    RaiseStarts(Vec<(u32, u64)>),
    /// The entry's block, if it has one, holds records.
    AppendRecords {
        /// The next numbers that they bring native producers up to.
        advances: Advances,
        /// What the entry does to a topic's slots.
        slots: Option<(SlotAdvances, SlotChecks)>,
        /// The [rows](crate::receipts) of the records that came with a receipt.
        receipts: bytes::Bytes,
        /// What becomes of native producers' numbers that are not saved.
        unsaved: Vec<crate::unsaved::Change>,
        /// What its readings do to the keys that may have had a loss.
        after_a_loss: AfterALoss,
    },
    /// An ancestor has been given up, so no number that these hashes' keys or producers have had so far is called saved any more.
    NoteGapInTables(Gap, HashFunction),
}

impl Command {
    /// An entry's command, without any signature.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, codec::Malformed> {
        match codec::take(&mut bytes)? {
            Self::Sign(_) => codec::decode(bytes),
            command if bytes.is_empty() => Ok(command),
            _ => Err(codec::Malformed),
        }
    }

    pub fn is_append(&self) -> bool {
        matches!(
            self,
            Self::AppendRecords { .. }
                | Self::AppendBlock { .. }
                | Self::Append { .. }
                | Self::AppendToSlots { .. }
                | Self::AppendWithChecks { .. }
                | Self::AppendWithReceipts { .. }
        )
    }
}

/// Where a partition is in its life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Its replicas exist, and it may never open.
    #[default]
    Reserved,
    /// It takes writes.
    Open,
    /// It has promised a merge that it ends here, and takes no writes until the merge is decided.
    Frozen(Intent, Ending),
    /// It has ended. These are the endings of all the intent's parents.
    Sealed(Intent, Vec<Ending>),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub phase: Phase,
    /// No intent up to this one can seal or freeze the partition any more.
    intent_floor: IntentId,
    pub start: Offset,
    /// How its parents ended. After a disaster, this may be the only true word of that.
    pub parents_endings: Vec<Ending>,
    pub next_offset: Offset,
    pub digest: Digest,
    pub bytes: u64,
    pub last_saved_at: Timestamp,
    pub producers: ProducerTable,
    pub keys: KeyTable,
    pub slots: SlotTable,
    /// How far it has got in each stream of its parents' keys.
    inherited: BTreeMap<Source, Reach>,
    /// Kept by a merge's coordinator, for the child.
    pub participants_last_piece: Option<Piece>,
    /// Its own, for each child, if the seal had them. They only save time: a leader without them sends the whole table.
    #[serde(skip)]
    pub last_pieces: BTreeMap<PartitionId, Piece>,
    /// In a snapshot they follow the rest, if there are any.
    #[serde(skip)]
    pub receipts: ReceiptTable,
    #[serde(skip)]
    pub unreceipted: crate::receipts::Unreceipted,
    /// Its last block was packed. Only then does a snapshot say so, after the receipts.
    #[serde(skip)]
    is_packed: bool,
    /// See [`Ending::kept_tail`]. In a snapshot it follows that, unless it and all the rest say nothing.
    #[serde(skip)]
    kept_tail: u64,
    /// The hashes whose key rows count no record of any ancestor, since it has noted a gap there. In a snapshot they come last.
    #[serde(skip)]
    pub hashes_past_a_gap: RangeMap<bool>,
    /// Where `producers` go while a job writes them to the sealed file.
    #[serde(skip)]
    final_producers: Option<Arc<ProducerTable>>,
}

/// A state as a snapshot has it. Later releases' fields follow the first's, and are left out while they say nothing.
pub(crate) struct Snapshot<'a>(pub &'a State);

impl Serialize for Snapshot<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(state) = self;
        match (bytes::Bytes::from(state.receipts.all_encoded()), state.is_packed) {
            (receipts, is_packed) if state.hashes_past_a_gap.ranges().next().is_some() => {
                (state, receipts, is_packed, state.kept_tail, &state.hashes_past_a_gap).serialize(serializer)
            }
            (receipts, true) if state.kept_tail > 0 => {
                (state, receipts, true, state.kept_tail).serialize(serializer)
            }
            (receipts, true) => (state, receipts, true).serialize(serializer),
            (receipts, false) if receipts.is_empty() => state.serialize(serializer),
            (receipts, false) => (state, receipts).serialize(serializer),
        }
    }
}

/// The block of a committed entry, if it has one.
pub(crate) fn committed_block(bytes: &bytes::Bytes) -> Option<Box<Block>> {
    let block = Block::parse(bytes.clone()).ok();
    assert!(block.is_some() || !is_packed(bytes), "a committed block is damaged");
    block.map(Box::new)
}

impl State {
    /// The state before the first entry: open at an offset, or else reserved.
    pub fn new(spec: &Spec) -> Self {
        let (phase, start) = spec.opens_at.map_or((Phase::Reserved, 0), |start| (Phase::Open, start));
        let slots = SlotTable::new(spec.slots_within(spec.range), start);
        let mut state = Self { phase, start, next_offset: start, slots, ..Self::default() };
        state.keys.hash_by(spec.hash);
        state
    }

    /// The size of the tables that its children would inherit.
    pub fn heritable_bytes(&self) -> usize {
        self.keys.encoded_bytes() + self.slots.row_count() * SlotTable::ROW_BYTES
    }

    /// Whether a release before 0.3 gave it its records.
    pub fn has_flat_blocks(&self) -> bool {
        self.bytes > 0 && !self.is_packed
    }

    /// Whether a build before release 0.3 may have stored a record whose retry is yet to come here. Any receipts that it kept may be
    /// of another form. An empty partition cannot tell by itself that it `was_planned_by_one`, and then only its parents can have such a record.
    pub fn may_predate_receipts(&self, was_planned_by_one: bool) -> bool {
        self.has_flat_blocks() || was_planned_by_one && self.start > 0
    }

    fn from_snapshot(mut bytes: &[u8]) -> Self {
        let mut state: Self = codec::take(&mut bytes).expect(UNREADABLE);
        if !bytes.is_empty()
            && let receipts @ [_, ..] = codec::take::<&[u8]>(&mut bytes).expect(UNREADABLE)
        {
            // It does not say whose they are, so a parent's later rows must not push them out.
            state.receipts.inherit(PartitionId(0), receipts);
        }
        state.is_packed = !bytes.is_empty() && codec::take(&mut bytes).expect(UNREADABLE);
        if !bytes.is_empty() {
            state.kept_tail = codec::take(&mut bytes).expect(UNREADABLE);
        }
        if !bytes.is_empty() {
            state.hashes_past_a_gap = codec::decode(bytes).expect(UNREADABLE);
        }
        state
    }

    /// Takes in a snapshot or an entry, as the log holds it.
    pub fn take_in(&mut self, committed: Committed<'_>) {
        match committed {
            Committed::Snapshot(bytes) => {
                let hash = self.keys.hash_function();
                *self = Self::from_snapshot(bytes);
                self.keys.hash_by(hash);
            }
            Committed::Entry { position, command, block } => {
                self.apply(
                    position,
                    Command::decode(command).expect(UNREADABLE),
                    committed_block(block).as_deref(),
                );
            }
        }
    }

    /// Starts turning the log into the partition's sealed file, if this is what was published. The key table
    /// goes with it, since it may be too large to copy.
    pub fn finalize(&mut self, partition: &Partition, store: &mut Store) -> bool {
        partition.ending.is_some_and(|ending| ending.digest == self.digest) && {
            let shared =
                self.final_producers.get_or_insert_with(|| Arc::new(std::mem::take(&mut self.producers)));
            let (producers, encode_keys) = (shared.clone(), self.take_unencoded_tables());
            store.seal_with(partition, move || (producers.iter().collect(), encode_keys()))
        }
    }

    /// The table of producers, whether or not it has been [finalized](Self::finalize).
    pub fn known_producers(&self) -> &ProducerTable {
        self.final_producers.as_deref().unwrap_or(&self.producers)
    }

    pub fn apply(&mut self, position: LogPosition, command: Command, block: Option<&Block>) {
        match command {
            Command::AppendRecords { advances, slots, receipts, unsaved, after_a_loss } => {
                self.append(advances, false, block);
                unsaved.iter().for_each(|change| self.producers.unsaved.apply(change));
                if let Some(block) = block {
                    let kept = self.keys.add(block, Some(&after_a_loss));
                    self.note_kept(block, kept);
                }
                self.take_notes(slots, &receipts);
            }
            Command::AppendBlock { advances, slots, receipts } => {
                self.append(advances, true, block);
                self.take_notes(slots, &receipts);
            }
            Command::Append { advances, has_key_seqs } => self.append(advances, has_key_seqs, block),
            Command::AppendToSlots { advances, has_key_seqs, slots } => {
                self.append(advances, has_key_seqs, block);
                self.slots.apply(slots, SlotChecks::default());
            }
            Command::AppendWithChecks { advances, has_key_seqs, slots, checks } => {
                self.append(advances, has_key_seqs, block);
                self.slots.apply(slots, checks);
            }
            Command::AppendWithReceipts { advances, has_key_seqs, slots, checks, receipts } => {
                self.append(advances, has_key_seqs, block);
                self.slots.apply(slots, checks);
                self.receipts.add(&receipts);
            }
            Command::Inherit(piece) if self.may_inherit(&piece) => self.inherit(&piece),
            Command::Open(endings, last_pieces)
                if last_pieces.iter().all(|piece| self.may_inherit(piece)) =>
            {
                assert!(self.phase == Phase::Reserved, "a partition opens once");
                last_pieces.iter().for_each(|piece| self.inherit(piece));
                self.receipts.open();
                self.keys.join_small_buckets();
                let start = Ending::start_after(&endings);
                (self.phase, self.start, self.next_offset) = (Phase::Open, start, start);
                self.parents_endings = endings;
            }
            Command::Freeze(intent) if self.may_stop_for(intent.id) => {
                self.phase = Phase::Frozen(intent, self.ending(position));
            }
            Command::Seal(intent, participant) if self.may_stop_for(intent.id) => {
                let (participants_ending, piece) = participant.unzip();
                let endings = std::iter::once(self.ending(position)).chain(participants_ending).collect();
                (self.phase, self.participants_last_piece) = (Phase::Sealed(intent, endings), piece);
            }
            Command::SealWithPieces(intent, participant, pieces) => {
                if self.may_stop_for(intent.id) {
                    self.last_pieces = pieces.into_iter().collect();
                }
                self.apply(position, Command::Seal(intent, participant), block);
            }
            Command::Concur(id, endings) => {
                if let Phase::Frozen(intent, _) = &self.phase
                    && intent.id == id
                {
                    self.phase = Phase::Sealed(intent.clone(), endings);
                }
            }
            Command::Adopt { rows, slot_rows, is_last } => {
                self.keys.inherit(&rows);
                self.slots.adopt(&slot_rows, self.start, is_last);
                self.receipts.calls.on_all_rows_lost();
                self.inherited.extend(is_last.then_some((ANCESTORS, Reach::default())));
            }
            Command::NoteGap(gap, hash) if self.has_yet_to_note(&gap) => {
                marks::reached("a partition noted a gap in its history");
                self.keys.note_gap(|key| gap.contains(hash.hash(key)));
                if let Some(slots) = hash.slots() {
                    self.slots.note_gap(|slot| gap.contains(slots.range(slot).first()));
                }
                self.inherited.insert(gap.source(), Reach::default());
            }
            Command::NoteGapInTables(gap, hash) => {
                if self.has_yet_to_note(&gap) {
                    gap.hashes().for_each(|run| self.hashes_past_a_gap.set(run, true));
                }
                self.apply(position, Command::NoteGap(gap, hash), block);
            }
            Command::Abort(id) => self.abort(id),
            Command::SweepKeys { now, silent_since } => {
                self.keys.sweep(now, silent_since);
                self.slots.sweep(now, silent_since);
            }
            Command::SweepApart { now, keys_silent_since, producers_silent_since } => {
                self.keys.sweep(now, keys_silent_since);
                self.slots.sweep(now, producers_silent_since);
            }
            Command::SweepSlots { now, silent_since } => self.slots.sweep(now, silent_since),
            Command::ShedRows => self.slots.shed_rows(),
            Command::Sign(_) => {}
            Command::RaiseStarts(starts) if self.phase == Phase::Open => self.slots.raise_starts(&starts),
            Command::Inherit(_)
            | Command::RaiseStarts(_)
            | Command::Open(..)
            | Command::Freeze(_)
            | Command::Seal(..)
            | Command::NoteGap(..) => marks::reached("late command ignored"),
        }
    }

    fn append(&mut self, advances: Advances, has_old_key_seqs: bool, block: Option<&Block>) {
        assert!(self.phase == Phase::Open, "a record was committed to a partition that is not open");
        self.producers.apply(advances);
        let Some(block) = block else { return };
        assert_eq!(block.first_offset(), self.next_offset, "offsets are consecutive");
        self.next_offset = block.end_offset();
        self.last_saved_at = block.saved_at();
        self.digest = self.digest.then(block.bytes());
        self.bytes += block.counted_bytes();
        self.is_packed = block.header().is_some();
        if !self.is_packed {
            self.unreceipted.add(block);
        }
        if has_old_key_seqs {
            self.keys.add(block, None);
        }
    }

    fn take_notes(&mut self, slots: Option<(SlotAdvances, SlotChecks)>, receipts: &[u8]) {
        if let Some((slots, checks)) = slots {
            self.slots.apply(slots, checks);
        }
        if !receipts.is_empty() {
            self.receipts.add(receipts);
        }
    }

    /// The latest block has kept readings at these offsets.
    fn note_kept(&mut self, block: &Block, mut kept: Vec<Offset>) {
        kept.sort_unstable();
        let from_the_end = kept.into_iter().rev().zip(block.offsets().rev());
        let tail = from_the_end.take_while(|(kept, offset)| kept == offset).count() as u64;
        let is_all_kept = tail == block.end_offset() - block.first_offset();
        if self.slots.numbers().is_empty() {
            self.kept_tail = if is_all_kept { self.kept_tail + tail } else { tail };
        }
    }

    pub fn inherited(&self, source: Source) -> Reach {
        self.inherited.get(&source).copied().unwrap_or_default()
    }

    /// Whether it is an heir that lacks some of its tables.
    pub fn is_adopting(&self, spec: &Spec) -> bool {
        spec.heir.is_some() && !self.inherited.contains_key(&ANCESTORS)
    }

    /// Whether it can say which [strays](SlotTable::strays) it has. Part of a table is fenced too, and lacks some.
    pub fn may_list_strays(&self, spec: &Spec, loss: u64) -> bool {
        self.slots.is_fenced(loss) && self.phase != Phase::Reserved && !self.is_adopting(spec)
    }

    /// Its tables must not change once it has stopped.
    pub fn has_yet_to_note(&self, gap: &Gap) -> bool {
        self.phase == Phase::Open && !self.inherited.contains_key(&gap.source())
    }

    pub fn may_inherit(&self, piece: &Piece) -> bool {
        self.phase == Phase::Reserved && piece.from <= self.inherited(piece.source)
    }

    fn inherit(&mut self, piece: &Piece) {
        let (receipts, key_rows) = piece.receipts_and_key_rows();
        self.receipts.inherit(piece.source.0, receipts);
        self.keys.inherit(key_rows);
        self.slots.inherit(&piece.slot_rows);
        self.inherited.insert(piece.source, piece.to.max(self.inherited(piece.source)));
    }

    fn abort(&mut self, id: IntentId) {
        self.intent_floor = self.intent_floor.max(id);
        if let Phase::Frozen(intent, _) = &self.phase
            && intent.id <= id
        {
            marks::reached("frozen parent thawed");
            self.phase = Phase::Open;
        }
    }

    /// Whether `intent` may still freeze or seal this partition.
    pub fn may_stop_for(&self, intent: IntentId) -> bool {
        intent > self.intent_floor
            && match &self.phase {
                Phase::Open => true,
                // A partition is in one intent at a time, so a newer one proves that the older was aborted.
                Phase::Frozen(older, _) => older.id < intent,
                Phase::Reserved | Phase::Sealed(..) => false,
            }
    }

    /// What this log has made of an intent that it is the coordinator of.
    pub fn decision(&self, intent: IntentId) -> Option<Decision> {
        match &self.phase {
            Phase::Sealed(sealer, endings) if sealer.id == intent => Some(Decision::Sealed(endings.clone())),
            Phase::Sealed(..) => Some(Decision::Aborted),
            _ => (intent <= self.intent_floor).then_some(Decision::Aborted),
        }
    }

    pub fn ending(&self, position: LogPosition) -> Ending {
        let Self { next_offset: offset, digest, bytes, last_saved_at, kept_tail, .. } = *self;
        Ending { offset, position, digest, bytes, last_saved_at, kept_tail }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::{Instant, KeyHash, Numbering, Record, StreamId};

    use super::Command::*;
    use super::*;
    use crate::receipts::Row;

    fn intent(id: u64) -> Intent {
        let (stream, coordinator) = (StreamId(1), PartitionId(1));
        Intent { id: IntentId(id), stream, coordinator, participant: None, children: Vec::new() }
    }

    fn after(commands: impl IntoIterator<Item = Command>) -> State {
        let mut state = State { phase: Phase::Open, ..State::default() };
        commands.into_iter().for_each(|command| state.apply(LogPosition::default(), command, None));
        state
    }

    /// Each list is a block, and says which of its readings are kept.
    #[test]
    fn an_ending_counts_the_kept_readings_that_come_last_whatever_snapshots_lie_between() {
        let blocks: [(&[bool], u64); 5] = [
            (&[true, false], 0),
            (&[false, true, true], 2),
            (&[true], 3),
            (&[true, false, true], 1),
            (&[false], 0),
        ];
        let mut state = after([]);
        for (are_kept, tail) in blocks {
            let records = (state.next_offset..).zip(are_kept).map(|(offset, &is_kept)| {
                let numbering = if is_kept { Numbering::KEPT } else { Numbering::PLAIN };
                Record { key_seq: Some(offset), numbering, ..Record::new(KeyHash(!offset), b"van", b"") }
            });
            let block =
                Block::parse(tidelog_block::pack_records(state.next_offset, Timestamp(1), None, records))
                    .unwrap();
            let (advances, slots, receipts) = Default::default();
            state.apply(
                LogPosition::default(),
                AppendRecords {
                    advances,
                    slots,
                    receipts,
                    unsaved: Vec::new(),
                    after_a_loss: Default::default(),
                },
                Some(&block),
            );
            state = State::from_snapshot(&codec::encode(&Snapshot(&state)));
            assert_eq!(state.ending(LogPosition::default()).kept_tail, tail);
        }
    }

    fn receipts_from(parent: u64, receipts: std::ops::Range<u64>) -> Piece {
        let (mut rows, partition) = (Vec::new(), PartitionId(parent));
        receipts.for_each(|it| Row { receipt: it, check: 0, partition, offset: it }.write(&mut rows));
        let (from, to, slot_rows) = Default::default();
        Piece { source: Source(partition, 1), from, to, rows: Piece::rows_with(&rows, Vec::new()), slot_rows }
    }

    /// The quiet parent's one piece comes first, though its rows are later than nearly all of the busy one's.
    #[test]
    fn a_merges_child_keeps_the_latest_receipts_of_both_parents() {
        for room_bytes in [usize::MAX, 100_000] {
            let mut child = State::default();
            for piece in [receipts_from(1, 0..10), receipts_from(2, 100..40_000)] {
                child.apply(LogPosition::default(), Inherit(piece), None);
                child.receipts.forget(Instant(0), room_bytes);
            }
            let snapshot = codec::encode(&Snapshot(&child));
            for mut child in [State::from_snapshot(&snapshot), child] {
                child.apply(
                    LogPosition::default(),
                    Open(Vec::new(), vec![receipts_from(2, 40_000..40_010)]),
                    None,
                );
                child.receipts.forget(Instant(0), room_bytes);
                assert!((0..10).chain(39_000..40_010).all(|it| child.receipts.get(it).is_some()));
                assert!(child.receipts.get(100).is_none() && child.receipts.memory_bytes() <= room_bytes);
            }
        }
    }

    #[test]
    fn a_child_that_starts_from_a_snapshot_in_mid_merge_keeps_the_quiet_parents_receipts() {
        let mut child = State::default();
        for piece in [receipts_from(1, 0..10), receipts_from(2, 100..200)] {
            child.apply(LogPosition::default(), Inherit(piece), None);
        }
        child = State::from_snapshot(&codec::encode(&Snapshot(&child)));
        child.apply(LogPosition::default(), Open(Vec::new(), vec![receipts_from(2, 200..33_000)]), None);
        assert!((0..10).chain(3_000..33_000).all(|it| child.receipts.get(it).is_some()));
    }

    #[test]
    fn a_snapshot_says_where_a_gap_has_been_noted() {
        let spec = crate::slots::spec_of_a_topic();
        let gap = Gap::before(&spec, &RangeMap::filled(u64::MAX)).unwrap();
        let noted = |command| {
            let mut state = State::new(&Spec { opens_at: Some(0), ..spec.clone() });
            state.apply(LogPosition::default(), command, None);
            State::from_snapshot(&codec::encode(&Snapshot(&state))).hashes_past_a_gap
        };
        let commands = [NoteGapInTables(gap.clone(), spec.hash), NoteGap(gap, spec.hash)];
        assert_eq!(commands.map(noted), [true, false].map(RangeMap::filled));
    }

    #[test]
    fn the_first_of_seal_and_abort_is_the_decision() {
        let sealed = after([Seal(intent(1), None), Abort(IntentId(1))]);
        assert!(matches!(sealed.decision(IntentId(1)), Some(Decision::Sealed(_))));
        let aborted = after([Abort(IntentId(1)), Seal(intent(1), None)]);
        assert_eq!((aborted.decision(IntentId(1)), aborted.phase), (Some(Decision::Aborted), Phase::Open));
    }

    #[test]
    fn a_late_seal_or_freeze_is_below_the_floor() {
        assert_eq!(after([Abort(IntentId(1)), Abort(IntentId(2)), Seal(intent(1), None)]).phase, Phase::Open);
        assert_eq!(after([Abort(IntentId(1)), Freeze(intent(1))]).phase, Phase::Open);
    }

    #[test]
    fn an_older_thaw_or_freeze_leaves_a_newer_freeze_alone() {
        let state = after([Freeze(intent(1)), Freeze(intent(2)), Abort(IntentId(1)), Freeze(intent(1))]);
        assert!(matches!(state.phase, Phase::Frozen(by, _) if by.id == IntentId(2)));
    }
}
