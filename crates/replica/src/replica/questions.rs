//! Questions about a partition's end, which are answered once a majority has confirmed its leader.

use tidelog_protocol::Now;
use tidelog_protocol::wire::{End, NodeFrame, Response};

use super::{Lead, Replica};
use crate::{Effect, PartitionRequest, Phase, Question, Task};

/// A leader whose followers are in reach but do not answer keeps its place, and confirms nothing.
const MAX_CONFIRMING: usize = 16 << 10;
/// Probes and repeats make no entry, so the limits on entries do not bound their acks.
const MAX_UNACKNOWLEDGED_DRAFTS: usize = 256;

impl Lead {
    pub(super) fn has_room_for_answers(&self) -> bool {
        self.confirming.len() < MAX_CONFIRMING && self.appender.unacknowledged() < MAX_UNACKNOWLEDGED_DRAFTS
    }
}

impl Replica {
    pub(super) fn answer_confirmed(&mut self, now: Now, effects: &mut Vec<Effect>) {
        while let Some(lead) = &mut self.lead
            && let Some((_, request)) =
                lead.confirming.pop_front_if(|(round, _)| self.group.is_confirmed(*round))
        {
            let unsaved = lead.appender.first_unsaved_date();
            let next_date = unsaved.unwrap_or_else(|| lead.appender.date(&self.state, now.wall));
            match &request.task {
                Task::Ask(
                    _,
                    _,
                    Question::LastKeySeq(_)
                    | Question::SlotJumps
                    | Question::SlotVoids
                    | Question::SlotLedgers(_),
                ) if self.state.is_adopting(&self.spec) => {
                    effects.push(Effect::Answer(request.caller, request.unavailable()))
                }
                Task::Ask(id, _, question) if self.may_tell_end() => {
                    let response = match question {
                        Question::End => {
                            Response::End(End::Open(self.state.next_offset, self.last_saved_at()))
                        }
                        Question::DatedEnd => Response::DatedEnd {
                            offset: self.state.next_offset,
                            next_date,
                            is_saving: unsaved.is_some(),
                        },
                        Question::Receipts(_) => {
                            effects.push(Effect::SearchLog(request));
                            continue;
                        }
                        Question::SlotEnds => {
                            Response::SlotEnds(self.state.slots.ends(self.state.next_offset))
                        }
                        Question::SlotJumps => Response::SlotJumps(
                            self.state.slots.ends(self.state.next_offset),
                            self.state.slots.jumps(),
                        ),
                        Question::SlotVoids => {
                            let slots = &self.state.slots;
                            Response::SlotVoids(
                                slots.ends(self.state.next_offset),
                                slots.jumps(),
                                slots.voids(),
                                slots.postdated(),
                                slots.lulls().collect(),
                            )
                        }
                        &Question::SlotLedgers(from) => {
                            let slots = &self.state.slots;
                            Response::SlotLedgers(
                                slots.ends(self.state.next_offset),
                                from,
                                slots.ledgers(from, &self.spec),
                            )
                        }
                        Question::Notice(_) | Question::NoticeAt(..) => {
                            unreachable!("a notice goes in an entry")
                        }
                        Question::LastKeySeq(key) => {
                            Response::LastKeySeq(self.state.keys.get(key).map(|span| span.last))
                        }
                    };
                    effects.push(Effect::Answer(request.caller, NodeFrame::Reply(*id, Ok(response)).into()));
                }
                _ if self.is_final() => effects.push(Effect::Redirect(request)),
                _ => self.submit(now.instant, request),
            }
        }
    }

    /// A frozen parent cannot know whether the merged child is already taking writes.
    fn may_tell_end(&self) -> bool {
        self.state.phase == Phase::Open
    }

    /// Gives the request back if it must queue. A question is owed only what had been committed when it was asked, so it passes
    /// the writes that wait. Such questions have half of the room, or a flood of them would keep those writes out.
    pub(super) fn confirm_at_once(&mut self, request: PartitionRequest) -> Option<PartitionRequest> {
        let may_pass = request.only_reads() && self.may_tell_end();
        let is_ready = |lead: &&mut Lead| {
            may_pass
                && self.group.leading_term() == Some(lead.term)
                && lead.confirming.len() < MAX_CONFIRMING / 2
        };
        let Some(lead) = self.lead.as_mut().filter(is_ready) else { return Some(request) };
        lead.confirming.push_back((self.group.confirm_leadership(), request));
        None
    }

    pub(super) fn begin_confirming(&mut self) {
        while self.may_tell_end()
            && let Some(lead) = self.lead.as_mut().filter(|lead| lead.has_room_for_answers())
            && let Some((_, request)) = self.waiting.pop_front_if(|(_, it)| it.only_reads())
        {
            self.waiting_bytes -= request.bytes();
            lead.confirming.push_back((self.group.confirm_leadership(), request));
        }
    }
}
