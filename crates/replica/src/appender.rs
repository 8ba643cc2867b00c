//! The leader's write path: many producers' batches in, one log entry out, receipts once it commits.
//!
//! Each session's numbers are appended once and in order. That is decided here, against the committed
//! state plus this leader's own entries, and it holds because a log commits as a prefix: if an entry
//! commits, so has everything that it was judged against.

use std::collections::VecDeque;

use bytes::Bytes;
use tidelog_consensus::{Group, Surroundings};
use tidelog_protocol::wire::{Batch, Caller, NodeFrame, Receipt, Skip, Verdict};
use tidelog_protocol::{BlockWriter, FastMap, Instant, Offset, ProducerId, Records, codec, marks};

use crate::Outlook;
use crate::keys::Span;
use crate::state::{Command, State};
use crate::{Effect, Load, Spec};

/// Lives for one term of leadership.
#[derive(Default)]
pub(crate) struct Appender {
    /// The next number of each session that has entries in flight.
    ahead: FastMap<ProducerId, u64>,
    /// The same for keys, each with the offset of its last record in flight.
    keys_ahead: FastMap<Bytes, (Span, Offset)>,
    /// One past the last record in flight.
    next_offset: Offset,
    in_flight: VecDeque<InFlight>,
    pub load: Load,
}

/// The receipts that wait for an entry.
struct InFlight {
    index: u64,
    since: Instant,
    receipts: Vec<(Caller, Receipt)>,
}

/// An entry in the making.
pub(crate) struct Draft {
    block: BlockWriter,
    sessions: Vec<(ProducerId, u64)>,
    has_key_seqs: bool,
    refuses_new_keys: bool,
    may_forget_keys: bool,
    receipts: Vec<(Caller, Receipt)>,
}

impl Appender {
    /// Begins an entry with room for `bytes` of records.
    pub fn draft(&mut self, state: &State, bytes: usize, outlook: &Outlook<'_>) -> Draft {
        self.next_offset = self.next_offset.max(state.next_offset);
        Draft {
            block: BlockWriter::new(self.next_offset, bytes),
            sessions: Vec::new(),
            has_key_seqs: false,
            refuses_new_keys: outlook.refuses_new_keys,
            // The map may be older than the table.
            may_forget_keys: outlook.key_expiry.is_some()
                || outlook.had_key_expiry
                || state.keys.has_been_swept(),
            receipts: Vec::new(),
        }
    }

    /// Adds whatever is new in `batch` to the draft. A refusal is returned, as it need not wait.
    pub fn add(
        &mut self,
        draft: &mut Draft,
        (caller, batch): (Caller, &Batch),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<(), Verdict> {
        let producer = batch.session.producer;
        let known = self.ahead.get(&producer).or_else(|| state.producers.get(&producer));
        let expected_seq = known.copied().unwrap_or(0);
        if batch.first_seq > expected_seq {
            marks::reached("batch left a gap");
            return Err(Verdict::Gap { expected_seq });
        }
        check(batch, spec).map_err(|why| Verdict::Invalid(why.into()))?;

        let (first_offset, mut next_seq, mut skipped) = (draft.block.next_offset(), expected_seq, Vec::new());
        for (seq, (record, encoded)) in (batch.first_seq..).zip(Records(&batch.records).flatten()) {
            if seq < expected_seq {
                marks::reached("repeated record skipped");
                continue;
            }
            next_seq = next_seq.max(seq + 1);
            if record.filler {
                marks::reached("filler took a number");
                skipped.push((seq, Skip::Filler));
            } else if let Some(key_seq) = record.key_seq
                && let Err(skip) = self.admit(
                    batch.records.slice_ref(record.key),
                    key_seq,
                    record.may_be_stored,
                    draft,
                    state,
                )
            {
                marks::reached("key table turned a record away");
                skipped.push((seq, skip));
            } else {
                draft.block.push(encoded);
                self.load.add(record.hash, encoded.len(), around.random);
            }
        }
        if next_seq > expected_seq {
            self.ahead.insert(producer, next_seq);
            draft.sessions.push((producer, next_seq));
        }
        let (leader, is_strained) = (around.store.node(), false);
        let verdict = Verdict::Committed {
            first_seq: expected_seq,
            next_seq,
            first_offset,
            skipped,
            leader,
            is_strained,
        };
        draft.receipts.push((caller, Receipt { session: batch.session, verdict }));
        Ok(())
    }

    /// Judges a `key_seq` that would be the draft's next record.
    fn admit(
        &mut self,
        key: Bytes,
        key_seq: u64,
        may_be_stored: bool,
        draft: &mut Draft,
        state: &State,
    ) -> Result<(), Skip> {
        let known = self.keys_ahead.get(&key).map(|(span, _)| *span).or_else(|| state.keys.get(&key));
        let verdict = Span::admit(known, key_seq);
        // However long ago it was first sent, it must not be stored twice, nor called refused.
        if may_be_stored && draft.may_forget_keys && verdict != Err(Skip::AlreadySaved) {
            return Err(Skip::MayBeForgotten);
        }
        if known.is_none() && draft.refuses_new_keys {
            marks::reached("new key refused for want of memory");
            return Err(Skip::NoRoomForKey);
        }
        self.keys_ahead.insert(key, (verdict?, draft.block.next_offset()));
        draft.has_key_seqs = true;
        Ok(())
    }

    /// Puts the draft, which has waited `since` then, in the log. If it holds only repeats, its receipts
    /// wait for the originals.
    pub fn propose(&mut self, draft: Draft, since: Instant, group: &mut Group, around: &Surroundings<'_>) {
        let Draft { block, sessions, has_key_seqs, receipts, .. } = draft;
        let has_records = block.next_offset() > self.next_offset;
        self.next_offset = block.next_offset();
        let index = if has_records || !sessions.is_empty() {
            let block = if has_records { block.finish(around.now.wall) } else { Bytes::new() };
            group.propose(&codec::encode(&Command::Append { sessions, has_key_seqs }), block)
        } else {
            // A repeat is answered only when the original has committed.
            self.in_flight.back().map_or(0, |last| last.index)
        };
        self.in_flight.push_back(InFlight { index, since, receipts });
    }

    /// How many drafts have receipts that wait.
    pub fn unacknowledged(&self) -> usize {
        self.in_flight.len()
    }

    /// Sends the receipts of the entries up to `applied`.
    pub fn acknowledge(&mut self, now: Instant, applied: u64, state: &State, effects: &mut Vec<Effect>) {
        while let Some(entry) = self.in_flight.pop_front_if(|entry| entry.index <= applied) {
            self.keys_ahead.retain(|_, (_, offset)| *offset >= state.next_offset);
            effects.extend((!entry.receipts.is_empty()).then(|| Effect::Waited(now - entry.since)));
            for (caller, receipt) in entry.receipts {
                if let Verdict::Committed { next_seq, .. } = receipt.verdict
                    && self.ahead.get(&receipt.session.producer) == Some(&next_seq)
                {
                    self.ahead.remove(&receipt.session.producer);
                }
                effects.push(Effect::Answer(caller, NodeFrame::Receipt(receipt)));
            }
        }
    }

    /// The term is over. What was in flight may or may not commit, and its producers must ask.
    pub fn abandon(self, effects: &mut Vec<Effect>) {
        for (caller, Receipt { session, .. }) in self.in_flight.into_iter().flat_map(|entry| entry.receipts) {
            marks::reached("write left in doubt by a deposed leader");
            effects.push(Effect::Answer(
                caller,
                NodeFrame::Receipt(Receipt { session, verdict: Verdict::Unavailable }),
            ));
        }
    }
}

/// Producers hash their own keys, and a wrong hash would put one key's records in two partitions.
fn check(batch: &Batch, spec: &Spec) -> Result<(), &'static str> {
    for record in Records(&batch.records) {
        let (record, _) = record.map_err(|_| "a record is malformed or too large")?;
        if record.filler {
            continue;
        }
        if !record.explicit_hash && record.hash != spec.hash.hash(record.key) {
            return Err("a record's hash is not the hash of its key");
        }
        if record.explicit_hash && record.key_seq.is_some() {
            return Err("a record with an explicit hash cannot have a key_seq");
        }
        if !spec.range.contains(record.hash) {
            return Err("a record's hash is outside the partition's range");
        }
    }
    Ok(())
}
