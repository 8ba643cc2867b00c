//! Putting a transaction coordinator's notice in the draft: its changes to the slots' ledgers, and its markers.

use tidelog_consensus::Surroundings;
use tidelog_protocol::Record;
use tidelog_protocol::wire::kafka_transaction::NoticeDate;
use tidelog_protocol::wire::{AckStatus, CallId, Caller, Tag, WriteAcks};

use super::{Appender, Draft, MAX_SENT_BYTES};
use crate::state::State;
use crate::{SlotNotice, Spec};

/// What a marker counts as, among the records as they were sent.
const MARKER_BYTES: usize = 16;

impl Appender {
    /// Its ack waits for the draft, and has the call's id for a tag.
    pub fn add_notice(
        &mut self,
        draft: &mut Draft<'_>,
        (caller, (CallId(call), notice, date)): (Caller, (CallId, &SlotNotice, Option<NoticeDate>)),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) {
        let taken = AckStatus::Committed { first_seq: 0, next_seq: 0, first_offset: 0, skipped: Vec::new() };
        let status = self.hear(draft, (notice, date), (spec, state), around).err().unwrap_or(taken);
        let mut acks = WriteAcks::with_capacity(spec.id, 1);
        acks.push(caller.conn, Tag((call >> 32) as u32, call as u32), status);
        draft.acks.push((caller, acks));
    }

    /// An error if some of the slots have not taken it in. It will then be sent again.
    fn hear(
        &mut self,
        draft: &mut Draft<'_>,
        (&SlotNotice { stream, slots: ref told, notice }, date): (&SlotNotice, Option<NoticeDate>),
        (spec, state): (&Spec, &State),
        around: &mut Surroundings<'_>,
    ) -> Result<(), AckStatus> {
        let slots = spec
            .hash
            .slots()
            .filter(|_| stream == spec.stream && !draft.awaits_migration)
            .ok_or(AckStatus::Busy)?;
        let own = spec.slots_within(spec.range);
        let may_be_stale = spec.heir.is_some_and(|it| it.has_passed_an_ancestor);
        for &slot in told {
            if own.contains(&slot)
                && notice
                    .news
                    .is_some_and(|it| self.stamper.ledgers.is_answer_for_another(slot, it, &state.slots))
            {
                continue;
            }
            let fits = draft.sent_bytes < MAX_SENT_BYTES / 2;
            (fits
                && own.contains(&slot)
                && self.stamper.ledgers.make_room((slots, slot), (notice, date), &state.slots))
            .then_some(())
            .ok_or(AckStatus::Busy)?;
            // Only a coordinator that dates its notices can answer.
            if date.is_some()
                && !may_be_stale
                && let Some(doubt) = self.stamper.ledgers.in_doubt(slot, notice, &state.slots)
            {
                return Err(doubt.as_question());
            }
            let last_loss = spec.last_loss.get(slots.range(slot).first()).start;
            self.stamper.ledgers.mind_a_gap(slot, last_loss, &state.slots);
            if let Some(news) = notice.news {
                self.stamper.note_abort((slot, news), &state.slots, (self.drafts, draft.refuses_new_keys));
            }
            for part in self.stamper.ledgers.hear(
                (slots, slot),
                notice,
                (draft.block.next_offset(), may_be_stale),
                &state.slots,
            ) {
                let marker = Record::marker(slots, slot, part);
                self.push(draft, (&marker.as_packed(), MARKER_BYTES), (spec, state), around);
            }
            if let Some(dated) = notice.news.zip(date) {
                self.stamper.ledgers.date_end(slot, dated, &state.slots);
            }
        }
        Ok(())
    }
}
