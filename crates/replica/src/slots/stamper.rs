//! A leader's view of its slots: the committed table, and its own entries that are in flight.

use tidelog_protocol::wire::kafka_transaction::News;
use tidelog_protocol::wire::{
    AckStatus, Batch, Caution, Habit, Look, Sequence, SlotAppend, SlotCall, SlotHeader, SlotTask, Times,
    Writers,
};
use tidelog_protocol::{FastMap, PackedRecord, Slots, Timestamp, TransactionPart, marks};

use super::after_loss::{AfterLoss, Attempt};
use super::checks::{Check, Contents, Logged, Proof, Taken};
use super::claims::Claims;
use super::copies::Request;
use super::ledger::Ledgers;
use super::placer::Change;
use super::row::{Claim, Decision, Placed, Row, RowKey};
use super::table::{SlotAdvances, SlotChecks, SlotTable};
use super::{aborts, key_seqs, turns};
use crate::Spec;
use crate::keys::{Span, second_of};

/// A record whose time is further ahead than this is not from a true clock, and so may be of any age.
const MAX_AHEAD_MS: u64 = 1000;
/// Sets a transaction's turn apart from those of aborts, which are slot offsets. A batch has the low 32 bits of its turn.
const UNLIKE_AN_ABORT: u64 = 1 << 31;

/// A gateway numbers batches without a producer id under an id of its own, which is new after its restart. So that its known
/// producers can go on, a leader whose tables are full still takes this many such ids for each slot.
const SPARE_ROWS_PER_SLOT: usize = 16;

/// Lives for one term of leadership.
#[derive(Default)]
pub(crate) struct Stamper {
    /// For each of the partition's slots, its next offset, and whether it has records in the draft.
    next: Vec<(u64, bool)>,
    /// Those offsets, before it had given out any.
    first: Vec<u64>,
    /// The rows that entries in flight change, each with the last draft that does.
    ahead: FastMap<RowKey, (Row, u64)>,
    /// What the draft does to the table.
    draft: SlotAdvances,
    checks: SlotChecks,
    pub claims: Claims,
    pub ledgers: Ledgers,
    after_loss: AfterLoss,
    spare_rows_used: usize,
    /// The draft has an answer that only a confirmed leader may give.
    pub needs_confirmation: bool,
}

/// How things stand for one entry.
#[derive(Clone, Copy)]
pub(crate) struct Drafting<'a> {
    pub number: u64,
    pub refuses_new_rows: bool,
    /// Any key that a slot does not know of may be theirs, until the topic has been read again.
    pub forgotten_writers: Writers,
    /// The topic may have keys from before there were claims, and has never been read.
    pub is_unread: bool,
    /// That of the topic's routes, as far as this node has heard.
    pub epoch: u64,
    /// What the key table will have of a key, once the entries in flight are applied.
    pub numbers_of: &'a dyn Fn(&[u8]) -> Option<Span>,
    /// That table has lost keys, or may yet.
    pub may_forget_keys: bool,
    pub terms: crate::keys::Terms,
    pub wall: Timestamp,
    pub time: tidelog_protocol::wire::LeaderTime,
}

impl Drafting<'_> {
    pub(super) fn has_key(&self, key: &[u8]) -> bool {
        (self.numbers_of)(key).is_some()
    }
}

/// Where a batch for a slot goes.
pub(crate) struct Placement {
    /// What to say once the draft has committed.
    pub status: AckStatus,
    /// Whether its records are to be appended. Otherwise they have been, or it is refused.
    pub is_new: bool,
    /// All but so many of the first.
    pub left_out: u32,
    /// What the block's header is to say of those, but for their offset.
    pub batch: tidelog_block::Batch,
}

impl Placement {
    /// Its [`batch`](Self::batch) without the first offset.
    pub fn after_its_first(&self) -> tidelog_block::Batch {
        let mut rest = self.batch;
        (rest.slot_offset, rest.span) = (rest.slot_offset + 1, rest.span - 1);
        if let Some(tidelog_block::Producer { id, epoch, sequence }) = &mut rest.producer {
            *sequence = Sequence { producer: *id, epoch: *epoch, first: *sequence }.after(1).first;
        }
        rest
    }
}

impl Stamper {
    /// Gives out the next offset of `slot`.
    #[inline]
    pub fn stamp(&mut self, slot: u32, table: &SlotTable) -> u64 {
        let (next, is_in_draft) = self.next_of(slot, table);
        let (slot_offset, was_in_draft) = (*next, std::mem::replace(is_in_draft, true));
        *next += 1;
        self.draft.ends.extend((!was_in_draft).then_some((slot, 0)));
        slot_offset
    }

    /// Whether the next offset of `slot` may be its first in this partition: it is the first in this term.
    pub fn may_begin_slot(&mut self, slot: u32, table: &SlotTable) -> bool {
        self.next_of(slot, table).0 == self.first[(slot - table.numbers().start) as usize]
    }

    fn next_of(&mut self, slot: u32, table: &SlotTable) -> &mut (u64, bool) {
        if self.next.is_empty() {
            self.next.extend(table.numbers().map(|slot| (table.slot(slot).next, false)));
            self.first.extend(self.next.iter().map(|(next, _)| next));
        }
        &mut self.next[(slot - table.numbers().start) as usize]
    }

    /// Judges a well-formed batch for a slot, for this draft. If it is new, the very next records to
    /// be stamped must be those of its own that are not left out.
    pub fn place(
        &mut self,
        batch: &Batch<'_>,
        (spec, table): (&Spec, &SlotTable),
        drafting: Drafting<'_>,
    ) -> Result<Placement, AckStatus> {
        let SlotHeader { owner, task } = batch.slot().expect("the batch is for a slot");
        let (slot, call) = match task {
            SlotTask::Append(append) => {
                return self.place_records((batch, owner, append), (spec, table), drafting);
            }
            SlotTask::Call(slot, call) => (slot, call),
        };
        let answered = |answer: Option<u64>| AckStatus::Committed {
            first_seq: 0,
            next_seq: answer.is_some().into(),
            first_offset: answer.unwrap_or(0),
            skipped: Vec::new(),
        };
        let status = match self.claims.claim((slot, call, batch), (slots_of(spec)?, table), drafting) {
            Ok(Some(_)) if let SlotCall::Look(producer, look) = call => {
                // A batch that is not found may be stored again elsewhere. One with an old turn is only contested.
                self.needs_confirmation |= look != Look::Turn;
                answered(Some(self.look(((slot as u16, producer, owner), look), table, drafting)?))
            }
            Ok(answer) => answered(answer),
            // A refusal waits for the entry too, since its cause may be in flight.
            Err(refusal) => refusal,
        };
        Ok(Placement { status, is_new: false, left_out: 0, batch: Default::default() })
    }

    fn place_records(
        &mut self,
        (batch, owner, append): (&Batch<'_>, u32, SlotAppend),
        (spec, table): (&Spec, &SlotTable),
        drafting: Drafting<'_>,
    ) -> Result<Placement, AckStatus> {
        let sequence = Sequence::of(batch.producer, append.producer_epoch, batch.first_seq);
        let committed = |first_offset, next: u32| AckStatus::Committed {
            first_seq: sequence.first.into(),
            next_seq: next.into(),
            first_offset,
            skipped: Vec::new(),
        };
        let said = |status| Ok(Placement { status, is_new: false, left_out: 0, batch: Default::default() });
        if batch.is_probe() {
            return said(committed(0, sequence.first));
        }
        let slots = slots_of(spec)?;
        let (slot, count, numbered) = measure(batch, slots).map_err(|why| AckStatus::Invalid(why.into()))?;
        let transaction = append.caution.is_transactional.then(|| match numbered {
            0 => self.ledgers.admit(slot, sequence, table),
            // The key table could not take an aborted number back.
            _ => Err(AckStatus::Invalid("a record of a transaction cannot have a key_seq".into())),
        });
        let (transaction, first_record) = transaction.transpose()?.unzip();
        let row = |owner| self.row((slot as u16, sequence.producer, owner), table);
        // Whoever goes on from a row that has no owner gets a copy of it.
        let known = row(owner).or_else(|| row(0));
        let forgotten = || table.slot(slot).forgotten.max(spec.forgotten_producers.lowest(slots.range(slot)));
        let (row_key, draft, caution) =
            ((slot as u16, sequence.producer, owner), drafting.number, append.caution);
        // A gateway never uses its own numbers twice.
        let contents = match sequence.is_issued() {
            true => Contents::with_prints(batch.packed_records(), append.prints, caution),
            false => Contents::default(),
        };
        let mut claim = Claim {
            sequence,
            count,
            follows: batch.unsettled > 0,
            records: batch.records,
            shapes: batch.shapes,
            contents,
            caution,
            copies_from: first_record.map_or(0, |first| first.unwrap_or(u64::MAX)),
        };
        let is_in = |key| self.row(key, table).is_some_and(|row| claim.may_repeat(&row));
        if known.is_none() && table.namesakes(row_key).any(is_in) {
            return said(AckStatus::MayBeStored);
        }
        let shed_turn = transaction.and_then(|_| self.turn_after_shedding(row_key, table));
        let may_be_shed = shed_turn.is_some();
        // Without its row, only the time at which it was sent tells it from a late copy of an ended transaction's.
        if shed_turn.is_some_and(|turn| caution.was_sent_after(turn) != Some(true)) {
            return Err(AckStatus::Contested);
        }
        let abort =
            transaction.filter(|_| !may_be_shed).and_then(|_| self.row(turns::key_of_aborts(row_key), table));
        let is_redone =
            abort.map_or(Ok(false), |it| aborts::is_redone(&claim, known.as_ref(), it.rank().0))?;
        let request = Request::of(&claim, batch.tag);
        let accepted = known.as_ref().map_or(&[][..], |row| row.requests());
        claim.caution.may_be_given_up |= request.is_some_and(|it| accepted.contains(&it));
        let of_other_form = known.as_ref().and_then(|row| claim.judge_other_form(row));
        // The key table knows which of these records are stored, so the row need not guess that the batch may be.
        if numbered == count && !drafting.may_forget_keys {
            claim.caution.repeats_a_failure = true;
            // But a new epoch has the row forget the batches that may be retried behind this one, unless they are restamped.
            claim.caution.may_repeat_old_epoch &= !caution.habits.has(Habit::RestampsRetries)
                && known.as_ref().is_some_and(|row| !row.is_wholly_numbered());
        }
        let next = sequence.after(count).first;
        let is_before_a_jump = |row: &Row| table.slot(slot).has_jumped_since(row.rank().0);
        // Such a producer never overtakes itself. So numbers that it skips show a loss that nobody has declared.
        let is_in_order = caution.habits.has(Habit::CannotPassAGap);
        let is_before_a_loss = |row: &Row| {
            is_before_a_jump(row) && (is_in_order || spec.heir.is_none_or(|heir| heir.may_follow_a_loss))
        };
        let judged = match is_redone {
            true => Ok(Decision::Append),
            false if may_be_shed => claim.judge(None, sequence.producer),
            false if let Some(verdict) = of_other_form => verdict,
            false => claim.judge(known.as_ref(), if known.is_none() { forgotten() } else { 0 }),
        };
        let may_be_given_up = match judged {
            Ok(Decision::Repeat(at) | Decision::Renumber(at)) => at < table.slot(slot).lost_below,
            Ok(Decision::OldRepeat) | Err(AckStatus::Behind) => {
                known.as_ref().is_some_and(|row| row.may_have_lost(sequence.first))
            }
            _ => false,
        };
        let decision = match judged {
            _ if may_be_given_up => {
                marks::reached("a repeated batch may have been given up");
                return Err(AckStatus::MayBeStored);
            }
            // The batches between may have been acknowledged and lost, and will never come again.
            Err(AckStatus::OutOfOrder { .. })
                if !claim.follows && known.as_ref().is_some_and(is_before_a_loss) =>
            {
                marks::reached("a producer jumped over its lost batches");
                Decision::Append
            }
            // Its producer fails the batch for good, and the copy that is the cause may be in flight. So this waits, as an ack does.
            Err(AckStatus::MayBeStored) => return said(AckStatus::MayBeStored),
            // Some producers fail this one for good too, and a leader that has been deposed lacks their latest batches.
            Err(hole @ AckStatus::OutOfOrder { .. }) if sequence.is_issued() => {
                self.needs_confirmation = true;
                return said(hole);
            }
            decision => decision?,
        };
        if !matches!(decision, Decision::Repeat(_))
            && caution.request.is_some()
            && caution.turn != Caution::ANY_TURN
            && self.row(turns::key_of(row_key), table).is_some_and(|it| it.rank().0 as u16 != caution.turn)
        {
            return Err(AckStatus::StaleEpoch);
        }
        let loss = spec.last_loss.get(slots.range(slot).first());
        // A restore that loses nothing also makes offsets jump, and says that producers may be forgotten.
        let is_from_before = sequence.producer <= loss.last_producer
            && known.as_ref().is_none_or(|row| row.rank().0 < loss.start);
        let is_later = |at: Timestamp| (loss.before..=drafting.wall.0 + MAX_AHEAD_MS).contains(&at.0);
        let may_be_older =
            |(record, _): (PackedRecord<'_>, _)| record.created_at.is_some_and(|at| !is_later(at));
        // Some producers set them at each try. So they say neither when a batch was made, nor that it differs from another.
        let has_own_times = caution.times == Times::Own;
        let sums =
            (contents.records.short() as u32, if has_own_times { contents.times.short() as u32 } else { 0 });
        let (has_heard, keeps_its_epoch) = (!caution.may_repeat_old_epoch, !has_own_times);
        let attempt = Attempt { sums, epoch: Some(sequence.epoch), has_heard, keeps_its_epoch };
        let is_new =
            matches!(decision, Decision::Append | Decision::AppendPast(_) | Decision::AppendAfter(_));
        if is_new && append.lease.is_some_and(|lease| !lease.covers(drafting.time)) {
            marks::reached("batch was refused for its lease");
            return Err(AckStatus::Lapsed(drafting.time));
        }
        if is_new
            && loss.before > 0
            && is_from_before
            && sequence.producer <= spec.forgotten_producers.lowest(slots.range(slot))
            && (!has_own_times
                || known.as_ref().is_some_and(|row| row.has_run_ahead(MAX_AHEAD_MS))
                || batch.packed_records().sound().all(may_be_older))
            && self.after_loss.refuses(row_key, attempt, (slots, &table.slot(slot).refused))
        {
            self.checks.placers.append(&mut self.after_loss.new);
            marks::reached("a batch may have been read before a loss");
            return Err(AckStatus::MayBeStored);
        }
        // To forget what a row has set aside could double a batch, so one that may not grow refuses.
        let outgrows = |row: &Row| {
            drafting.refuses_new_rows
                && table.has_set_much_aside()
                && known.as_ref().is_some_and(|known| row.extra_bytes() > known.extra_bytes())
                // Every row grows once then, and no producer could go on.
                && !(is_new && known.as_ref().is_some_and(is_before_a_jump))
        };
        let (slot_offset, taken, left_out) = match decision {
            Decision::Repeat(slot_offset) => {
                if request.and_then(|it| known.as_ref()?.noting(it)).is_some_and(|row| outgrows(&row)) {
                    return Err(AckStatus::Busy);
                }
                if let Some(row) = known.and_then(|it| self.note(&it, row_key, request)) {
                    self.ahead.insert(row.key(), (row, draft));
                }
                return said(committed(slot_offset, next));
            }
            Decision::OldRepeat => return said(committed(0, sequence.first)),
            Decision::Renumber(slot_offset) => (slot_offset, Taken::Renumbered, 0),
            Decision::Append if transaction.is_some() => {
                (self.next_of(slot, table).0, Taken::InTransaction, 0)
            }
            Decision::Append => (self.next_of(slot, table).0, Taken::whole(caution, numbered == count), 0),
            Decision::AppendPast(failed) => (self.next_of(slot, table).0, Taken::Past(failed), 0),
            Decision::AppendAfter(count) => (self.next_of(slot, table).0, Taken::InPart, count),
        };
        let lacks_room = known.is_none() && drafting.refuses_new_rows && !may_be_shed;
        if lacks_room
            && (sequence.is_issued() || self.spare_rows_used >= SPARE_ROWS_PER_SLOT * table.numbers().len())
        {
            marks::reached("new producer of a slot refused for want of memory");
            return Err(AckStatus::NoRoomForProducer);
        }
        if is_new
            && numbered > 0
            && let Err(refusal) = key_seqs::judge(batch.packed_records(), left_out, drafting)
        {
            // The numbers that it was judged by may be in flight.
            return said(refusal);
        }
        let check = Check {
            owner,
            proof: Proof::Contents(contents),
            connection: caution.connection,
            second: second_of(drafting.wall),
            may_be_overtaken: caution.may_be_overtaken(),
            taken,
        };
        let check = sequence.is_issued().then_some(check);
        let key = (slot as u16, sequence.producer);
        let placed = Placed { key, epoch: sequence.epoch, first: sequence.first, next, slot_offset };
        let row = Row::with(known.as_ref(), placed, check);
        if is_new && known.as_ref().is_some_and(|known| row.is_crowded(known, second_of(drafting.wall))) {
            return Err(AckStatus::NoRoomForProducer);
        }
        if outgrows(request.and_then(|it| row.noting(it)).as_ref().unwrap_or(&row)) {
            // Nothing may suggest that a batch which is stored is not.
            return Err(if decision == Decision::Append {
                AckStatus::NoRoomForProducer
            } else {
                AckStatus::Busy
            });
        }
        if is_new {
            self.claims.admit_strays((slot, batch, append), (slots, table), drafting)?;
            self.after_loss.on_stored(row_key);
        }
        self.spare_rows_used =
            if drafting.refuses_new_rows { self.spare_rows_used + usize::from(lacks_room) } else { 0 };
        let row = self.note(&row, row_key, request).unwrap_or(row);
        self.ahead.insert(row.key(), (row, draft));
        self.draft.batches.push(placed);
        self.checks.batches.push(check.map_or(Logged::Unchecked, Logged::Checked));
        let status = if left_out > 0 { AckStatus::MayBeStored } else { committed(slot_offset, next) };
        let Sequence { producer: id, epoch, first } = sequence.after(left_out);
        let producer = sequence.is_issued().then_some(tidelog_block::Producer { id, epoch, sequence: first });
        let mut batch = tidelog_block::Batch {
            slot,
            slot_offset,
            span: count - left_out,
            producer,
            ..Default::default()
        };
        if let Some(transaction) = transaction.filter(|_| is_new) {
            self.ledgers.on_stored(slot, (sequence.producer, slot_offset), table);
            batch = batch.in_transaction(TransactionPart::new(transaction, None));
        }
        Ok(Placement { status, is_new, left_out, batch })
    }

    /// Answers a [`SlotCall::Look`]. A batch that is still in flight counts.
    fn look(
        &mut self,
        (key, look): (RowKey, Look),
        table: &SlotTable,
        drafting: Drafting<'_>,
    ) -> Result<u64, AckStatus> {
        let turns_key = turns::key_of(key);
        let last = self.row(turns_key, table).map_or(0, |it| it.rank().0);
        match look {
            Look::IN_TRANSACTION => {
                let is_open = |row: &Row| {
                    let sequence = Sequence { producer: key.1, epoch: row.epoch(), first: 0 };
                    let admitted = self.ledgers.admit(key.0.into(), sequence, table);
                    admitted.is_ok_and(|(_, first_record)| first_record.is_some())
                };
                let latest = self.row(key, table).filter(is_open).and_then(|it| it.unheard(Look::Request(0)));
                return Ok(latest.map_or(0, |it| it.0));
            }
            Look::Turn if let Some(turn) = self.turn_after_shedding(key, table) => return Ok(turn),
            Look::Turn if last > 0 => return Ok(last),
            Look::Turn => return Ok(self.row(turns::key_of_aborts(key), table).map_or(0, |it| it.rank().0)),
            Look::Begin(_) if last == 0 && drafting.refuses_new_rows => {
                return Err(AckStatus::NoRoomForProducer);
            }
            Look::Begin(turn) if turn > last => self.begin_turn(turns_key, turn, drafting.number),
            _ => {}
        }
        Ok(self.row(key, table).and_then(|it| it.unheard(look)).map_or(0, |it| it.0))
    }

    /// If a transactional producer's row may have been shed, its turn is its transaction.
    fn turn_after_shedding(&self, key @ (slot, producer, _): RowKey, table: &SlotTable) -> Option<u64> {
        table.slot(slot.into()).ledger.as_ref().filter(|ledger| ledger.may_have_shed(producer))?;
        [key, (slot, producer, 0)].iter().all(|it| self.row(*it, table).is_none()).then_some(())?;
        self.ledgers.latest_of(slot.into(), producer, table).map(|it| it.0 ^ UNLIKE_AN_ABORT)
    }

    /// If this news is of an [abort](aborts) that its producer may go on from, notes that. Its marker must be the slot's next record.
    pub fn note_abort(
        &mut self,
        (slot, news): (u32, News),
        table: &SlotTable,
        (draft, refuses_new_rows): (u64, bool),
    ) {
        let Some(has_records) = self.ledgers.aborts_within_its_epoch(slot, news, table) else { return };
        let key = turns::key_of_aborts((slot as u16, news.producer.id, 0));
        // An abort cannot be refused. But one that has records has a row too, so a full table at most doubles.
        if has_records || !refuses_new_rows || self.row(key, table).is_some() {
            let after_its_marker = self.next_of(slot, table).0 + 1;
            self.begin_turn(key, after_its_marker, draft);
        }
    }

    fn begin_turn(&mut self, key: RowKey, turn: u64, draft: u64) {
        self.ahead.insert(key, (Row::of_turn(key, turn), draft));
        self.checks.placers.push(Change::Begin(key, turn));
    }

    fn row(&self, key: RowKey, table: &SlotTable) -> Option<Row> {
        self.ahead.get(&key).map(|(row, _)| row.clone()).or_else(|| table.row(key))
    }

    /// Has the draft note an accepted request, if its row needs to. Gives the row as it will then be.
    fn note(&mut self, row: &Row, key: RowKey, request: Option<Request>) -> Option<Row> {
        let row = row.noting(request?)?;
        self.checks.placers.push(Change::Accept(key, request?));
        Some(row)
    }

    /// Ends the draft, and says what it does to the table.
    pub fn finish_draft(&mut self, table: &SlotTable) -> (SlotAdvances, SlotChecks) {
        let mut advances = std::mem::take(&mut self.draft);
        for (slot, end) in &mut advances.ends {
            let (next, is_in_draft) = self.next_of(*slot, table);
            (*end, *is_in_draft) = (*next, false);
        }
        self.checks.placers.extend(self.claims.take_changes());
        self.checks.placers.extend(self.ledgers.take_changes());
        (advances, std::mem::take(&mut self.checks))
    }

    /// The table has all the drafts up to this one.
    pub fn on_applied(&mut self, draft: u64) {
        self.ahead.retain(|_, (_, last)| *last > draft);
    }
}

fn slots_of(spec: &Spec) -> Result<Slots, AckStatus> {
    spec.hash.slots().ok_or_else(|| AckStatus::Invalid("the stream is not a topic".into()))
}

/// The batch's slot, how many records it has, and how many of those have a `key_seq`. Each must take the next offset.
fn measure(batch: &Batch<'_>, slots: Slots) -> Result<(u32, u32, u32), &'static str> {
    let (mut slot, mut count, mut numbered) = (None, 0, 0);
    for (record, _) in batch.packed_records().sound() {
        let own = slots.of_hash(record.hash);
        if record.filler || *slot.get_or_insert(own) != own {
            return Err("a batch for a slot has records of that slot alone, with no fillers");
        }
        (count, numbered) = (count + 1, numbered + u32::from(record.key_seq.is_some()));
    }
    Ok((slot.ok_or("the batch has no records")?, count, numbered))
}

#[cfg(test)]
mod tests {
    use tidelog_protocol::ProducerId;
    use tidelog_protocol::wire::Habits;

    use super::*;
    use crate::Heir;
    use crate::slots::kinds::{OVERTAKING, RECUTTING, RENUMBERING};
    use crate::slots::placer::tests::{Partition, cautious, partition, record_in, spec, vans};

    /// How many of a hundred producers have this van's record stored under this number.
    fn count_stored(partition: &mut Partition, (first_seq, van): (u64, &str), is_full: bool) -> usize {
        let record = record_in(0, van);
        partition.entry(|stamper, table, drafting| {
            let is_stored = |id: &u128| {
                let batch = Batch {
                    producer: ProducerId(*id),
                    first_seq,
                    ..cautious(&record, Caution { habits: RENUMBERING, ..Caution::default() })
                };
                let placed = stamper.place(
                    &batch,
                    (&spec(), table),
                    Drafting { refuses_new_rows: is_full, ..drafting },
                );
                placed.is_ok_and(|it| it.is_new).then(|| stamper.stamp(0, table)).is_some()
            };
            (1..=100).filter(is_stored).count()
        })
    }

    #[test]
    fn a_blocks_header_names_a_batchs_producer_only_if_the_cluster_issued_its_id() {
        let records = [record_in(0, "van"), record_in(0, "van")].concat();
        let batches = partition().entry(|stamper, table, drafting| {
            [(7, 0), (7, 2), (7 | Sequence::SELF_CHOSEN, 0)].map(|(id, first_seq)| {
                let batch = Batch {
                    producer: ProducerId(id.into()),
                    first_seq,
                    ..cautious(&records, Caution::default())
                };
                let placed = stamper.place(&batch, (&spec(), table), drafting).unwrap().batch;
                (0..placed.span).for_each(|_| _ = stamper.stamp(0, table));
                (placed.slot_offset, placed.span, placed.producer.map(|it| (it.id, it.epoch, it.sequence)))
            })
        });
        assert_eq!(batches, [(0, 2, Some((7, 0, 0))), (2, 2, Some((7, 0, 2))), (4, 2, None)]);
    }

    #[test]
    fn a_row_displaces_no_more_batches_than_it_can_remember_until_their_retries() {
        let (mut partition, vans) = (partition(), vans(80));
        let mut is_stored = |van: &str, second: u64| {
            let (record, caution) =
                (record_in(0, van), Caution { habits: RENUMBERING, ..Caution::default() });
            partition.entry(|stamper, table, drafting| {
                let drafting = Drafting { wall: Timestamp(1000 * second), ..drafting };
                let placed = stamper.place(&cautious(&record, caution), (&spec(), table), drafting);
                placed.is_ok_and(|it| it.is_new).then(|| stamper.stamp(0, table)).is_some()
            })
        };
        assert_eq!(vans.iter().filter(|van| is_stored(van, 1)).count(), 49);
        assert!(!is_stored(&vans[0], 2), "it is stored twice");
        assert!(is_stored(&vans[79], 200), "by now they have been given up");
    }

    /// A backup that is put back without a word is taken for a move.
    #[test]
    fn only_a_client_that_never_overtakes_itself_jumps_where_no_loss_is_known() {
        let (mut old, vans) = (partition(), vans(2));
        assert_eq!(count_stored(&mut old, (0, &vans[0]), false), 100);
        let mut heir = partition();
        heir.table = SlotTable::new(0..1, 1 << 32);
        heir.table.adopt(&old.table.rows_for(0..1, 0..100), 1 << 32, true);
        let spec = Spec {
            heir: Some(Heir { may_follow_a_loss: false, has_passed_an_ancestor: false, epoch: 2 }),
            ..spec()
        };
        let record = record_in(0, &vans[1]);
        let clients = [(1, RECUTTING), (2, RENUMBERING), (3, OVERTAKING), (4, Habits::UNKNOWN)];
        let are_stored = clients.map(|(id, habits)| {
            let batch = Batch {
                producer: ProducerId(id),
                first_seq: 5,
                ..cautious(&record, Caution { habits, ..Caution::default() })
            };
            heir.entry(|stamper, table, drafting| {
                stamper.place(&batch, (&spec, table), drafting).is_ok_and(|it| it.is_new)
            })
        });
        assert_eq!(are_stored, [true, true, false, false]);
    }

    #[test]
    fn known_producers_go_on_after_a_jump_though_their_node_is_full() {
        let (mut old, mut heir, vans) = (partition(), partition(), vans(6));
        (0..5).for_each(|n| _ = count_stored(&mut old, (n as u64, &vans[n]), false));
        heir.table = SlotTable::new(0..1, 1 << 33);
        heir.table.adopt(&old.table.rows_for(0..1, 0..100), 1 << 33, true);
        let mut later = partition();
        assert_eq!(count_stored(&mut heir, (5, &vans[5]), true), 100);
        // The table is now much larger.
        later.table = SlotTable::new(0..1, 1 << 34);
        later.table.adopt(&heir.table.rows_for(0..1, 0..100), 1 << 34, true);
        assert_eq!(count_stored(&mut later, (6, &vans[0]), true), 100);
    }

    #[test]
    fn rows_stop_growing_on_a_full_node_but_go_on_in_order() {
        let (mut partition, vans) = (partition(), vans(14));
        let mut reuse = |n: usize, is_full| count_stored(&mut partition, (0, &vans[n]), is_full);
        assert_eq!([reuse(0, false), reuse(1, true)], [100, 100]);
        assert_eq!((2..12).map(|n| reuse(n, true)).min(), Some(0));
        assert_eq!(reuse(12, false), 100);
        assert_eq!(count_stored(&mut partition, (1, &vans[13]), true), 100);
    }
}
