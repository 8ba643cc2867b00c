//! An entry from the end of its draft until its acks leave: packing, proposing and acknowledging it.

use bytes::Bytes;
use tidelog_block::Block;
use tidelog_consensus::{Group, Round};
use tidelog_protocol::wire::{AckStatus, Caller, WriteAcks};
use tidelog_protocol::work::Task;
use tidelog_protocol::{Instant, LogPosition, Timestamp, codec, marks};

use super::{Appender, Draft};
use crate::packing::{OwnedDraft, Packed};
use crate::state::{Command, State};
use crate::{Effect, PartitionRequest};

/// Of the receipts of records in flight.
const USUAL_ROWS_AHEAD: usize = 1024;

/// The acks that wait for an entry.
pub(super) struct InFlight {
    index: u64,
    /// Present if it has no entry of its own, and an answer that only a confirmed leader may give. Any entry after this index
    /// confirms it as well as the round does.
    confirmation: Option<(Round, u64)>,
    draft: u64,
    since: Instant,
    /// The date of its records, if it has any.
    saved_at: Option<Timestamp>,
    /// Until it is applied. It has its frames as they were before compression, so the leader unpacks nothing.
    block: Option<Box<Block>>,
    /// The size of those. It is asked for several times in each turn, when the block is not in the cache.
    unpacked_bytes: usize,
    acks: Vec<(Caller, WriteAcks)>,
}

/// A draft that has yet to be proposed.
pub(super) struct Finished {
    /// There is none if it holds only repeats.
    command: Option<Vec<u8>>,
    block: Option<Task<Packed>>,
    needs_confirmation: bool,
    entry: InFlight,
}

impl Appender {
    /// Since when its oldest entry's batches have waited for their acks.
    pub fn owes_since(&self) -> Option<Instant> {
        self.in_flight.front().map(|it| it.since)
    }

    /// Has `make` draft an entry of these requests, which have waited `since` then, and begins to pack its block.
    /// Follow this with [`propose`](Self::propose).
    pub fn finish(
        &mut self,
        (requests, since): (Vec<PartitionRequest>, Instant),
        state: &State,
        make: impl for<'a> FnOnce(&mut Self, &'a [PartitionRequest]) -> Draft<'a>,
    ) {
        let mut rest = None;
        let draft = OwnedDraft::new(requests, |requests| {
            let Draft {
                block, saved_at, sent_bytes, advances, receipts, unsaved, after_a_loss, acks, ..
            } = make(self, requests);
            rest = Some((
                block.next_offset(),
                saved_at,
                sent_bytes,
                advances,
                (receipts, unsaved, after_a_loss),
                acks,
            ));
            block
        });
        let (next_offset, saved_at, sent_bytes, advances, (receipts, unsaved, after_a_loss), acks) =
            rest.expect("it has just been made");
        let has_records = next_offset > std::mem::replace(&mut self.next_offset, next_offset);
        let saved_at = has_records.then_some(saved_at);
        self.dated_at = saved_at.unwrap_or(self.dated_at);
        let block = has_records.then(|| draft.pack(sent_bytes, self.sampling));
        let (slots, mut checks) = self.stamper.finish_draft(&state.slots);
        let postdates = std::mem::take(&mut self.postdates);
        self.tails.note_voids(&slots, &mut checks, &state.slots);
        self.tail.note_lull(next_offset, &mut checks, &state.slots);
        postdates.note(&mut checks);
        let needs_confirmation = std::mem::take(&mut self.stamper.needs_confirmation);
        let command = (has_records || !advances.is_empty() || !checks.is_empty()).then(|| {
            let slots = (!slots.is_empty() || !checks.is_empty()).then_some((slots, checks));
            let mut command = Vec::with_capacity(advances.usual_bytes() + receipts.len());
            codec::encode_into(
                &Command::AppendRecords { advances, slots, receipts: receipts.into(), unsaved, after_a_loss },
                &mut command,
            );
            command
        });
        let entry = InFlight {
            index: 0,
            confirmation: None,
            draft: self.drafts,
            since,
            saved_at,
            block: None,
            unpacked_bytes: 0,
            acks,
        };
        self.finished.push(Finished { command, block, needs_confirmation, entry });
        self.drafts += 1;
    }

    /// How many entries the next [`propose`](Self::propose) will add to the log.
    pub fn unproposed(&self) -> u64 {
        self.finished.iter().filter(|it| it.command.is_some()).count() as u64
    }

    /// Has the finished drafts [name their cluster](Command::Sign).
    pub fn sign(&mut self, cluster: tidelog_protocol::ClusterId) {
        for command in self.finished.iter_mut().filter_map(|it| it.command.as_mut()) {
            command.splice(..0, codec::encode(&Command::Sign(cluster)));
        }
    }

    /// Puts the finished drafts in the log. If one holds only repeats, its acks wait for the originals.
    pub fn propose(&mut self, group: &mut Group) {
        for Finished { command, block, needs_confirmation, entry } in self.finished.drain(..) {
            let (block, sampling) = block.map(Task::join).unzip();
            self.sampling = sampling.unwrap_or(self.sampling);
            let confirmation = (needs_confirmation && command.is_none())
                .then(|| (group.confirm_leadership(), group.applied().index + group.entries_in_flight()));
            let index = if let Some(command) = command {
                group.propose(&command, block.as_ref().map_or_else(Bytes::new, |block| block.bytes().clone()))
            } else {
                // A repeat is answered only when the original has committed.
                self.in_flight.back().map_or(0, |last| last.index)
            };
            assert!(
                self.in_flight.back().is_none_or(|last| last.index <= index),
                "acks wait in the log's order"
            );
            let unpacked_bytes = block.as_ref().map_or(0, |block| block.unpacked_bytes());
            self.in_flight.push_back(InFlight { index, confirmation, block, unpacked_bytes, ..entry });
        }
    }

    /// The block of the committed entry at `position`, if this leader made it.
    pub fn take_block(&mut self, position: LogPosition) -> Option<Box<Block>> {
        let entry = self.in_flight.iter_mut().find(|entry| entry.index == position.index)?;
        entry.unpacked_bytes = 0;
        entry.block.take().filter(|_| position.term == self.term_start.term)
    }

    /// The memory that the blocks in flight hold beside their stored bytes.
    pub fn unpacked_bytes(&self) -> usize {
        self.in_flight.iter().map(|entry| entry.unpacked_bytes).sum()
    }

    /// How many drafts have acks that wait.
    pub fn unacknowledged(&self) -> usize {
        self.in_flight.len() + self.finished.len()
    }

    /// The date of the first record that it has taken, and that is not yet applied.
    pub fn first_unsaved_date(&self) -> Option<Timestamp> {
        self.in_flight.iter().chain(self.finished.iter().map(|it| &it.entry)).find_map(|it| it.saved_at)
    }

    /// Sends the acks of the entries up to `applied`.
    pub fn acknowledge(
        &mut self,
        now: Instant,
        (applied, is_confirmed): (u64, impl Fn(Round) -> bool),
        state: &State,
        effects: &mut Vec<Effect>,
    ) {
        assert!(self.finished.is_empty(), "what is ahead is forgotten only by the entries in flight");
        let is_due = |entry: &mut InFlight| {
            entry.index <= applied
                && entry.confirmation.is_none_or(|(round, last)| applied > last || is_confirmed(round))
        };
        while let Some(entry) = self.in_flight.pop_front_if(is_due) {
            self.keys_ahead.on_applied(entry.draft);
            effects.extend(
                (!self.verdicts.is_empty()).then(|| Effect::Judged(std::mem::take(&mut self.verdicts))),
            );
            self.receipts_ahead.retain(|_, row| row.offset >= state.next_offset);
            self.retried_ahead.retain(|_, offset| *offset >= state.next_offset);
            effects.extend((!entry.acks.is_empty()).then(|| Effect::Waited(now - entry.since)));
            self.ahead.on_applied(entry.draft);
            self.stamper.on_applied(entry.draft);
            effects.extend(entry.acks.into_iter().map(|(caller, acks)| Effect::Answer(caller, acks.into())));
            // Nothing weighs these, so they must not stay as large as the largest batch has made them.
            self.receipts_ahead.shrink_to(USUAL_ROWS_AHEAD.max(4 * self.receipts_ahead.len()));
        }
    }

    /// The term is over. What was in flight may or may not commit, and its producers must ask.
    pub fn abandon(self, effects: &mut Vec<Effect>) {
        for (caller, acks) in self.in_flight.into_iter().flat_map(|entry| entry.acks) {
            marks::reached("write left unsettled by a deposed leader");
            effects.push(Effect::Answer(caller, acks.with_status(&AckStatus::Unavailable).into()));
        }
    }
}

#[test]
fn a_large_batchs_receipts_take_no_memory_once_it_is_applied() {
    let mut appender = Appender::default();
    let row = |offset| crate::receipts::Row {
        receipt: offset,
        check: 0,
        partition: tidelog_protocol::PartitionId(1),
        offset,
    };
    appender.receipts_ahead.extend((0..100_000).map(|it| (it, row(it))));
    appender.in_flight.push_back(InFlight {
        index: 1,
        confirmation: None,
        draft: 0,
        since: Instant(0),
        saved_at: None,
        block: None,
        unpacked_bytes: 0,
        acks: Vec::new(),
    });
    let mut state = State::default();
    state.next_offset = 100_000;
    appender.acknowledge(Instant(0), (1, |_| false), &state, &mut Vec::new());
    assert!(appender.receipts_ahead.capacity() <= 2 * USUAL_ROWS_AHEAD);
}
