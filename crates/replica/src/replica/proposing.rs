//! Taking requests from the queue: into the log, on to the leader, or back.

use std::time::Duration;

use bytes::Bytes;
use tidelog_consensus::Surroundings;
use tidelog_protocol::thresholds::Threshold;
use tidelog_protocol::timing::{REQUEST_TIMEOUT, RETRY};
use tidelog_protocol::wire::Credit;
use tidelog_protocol::{Instant, codec, marks};
use tidelog_storage::SLOW_SYNC;

use super::{Lead, Replica};
use crate::state::Command;
use crate::{Effect, Outlook, PartitionRequest, Phase, Task};

/// A backlog of entries takes two syncs, and each may queue behind another. A queue that stands still for no longer
/// than that shows a slow disk, and no overload.
const SYNCS_A_COMMIT: u32 = 4;
/// How long a partition may wait for its turn at the disk before its queue is refused.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
/// An entry takes no more batches once it is this large.
pub const FULL_ENTRY_BYTES: Threshold = Threshold::new("a full entry", 1024, 256 << 10);
/// Batches gather while this many entries are in flight, so entries grow with the load.
const SMALL_ENTRIES_IN_FLIGHT: u64 = 2;
/// Full entries gain nothing by waiting, so more of them may be in flight.
const FULL_ENTRIES_IN_FLIGHT: u64 = 8;
/// While the node has this much uncommitted or unwritten, a partition has one entry in flight. More would
/// only lengthen the queues to the disk and to the followers.
const CROWDED_BYTES: Threshold = Threshold::new("a crowded log", 4 << 10, 32 << 20);
/// How much a partition has under way at its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// Nothing waits, and nothing is in flight.
    Empty,
    /// Less than one entry would wait, with the new batch.
    Short,
    /// More than that, or it cannot propose.
    Long,
}

impl Replica {
    /// How much it has under way, as a batch of this size finds it. Large batches never wait, but make many full entries.
    pub fn backlog(&self, batch_bytes: usize) -> Backlog {
        match (self.group.can_propose().then(|| self.group.entries_in_flight()), self.waiting_bytes) {
            (Some(0), 0) => Backlog::Empty,
            (Some(_), waiting_bytes) if waiting_bytes + batch_bytes < FULL_ENTRY_BYTES.get() => {
                Backlog::Short
            }
            _ => Backlog::Long,
        }
    }

    /// Whether it leads, and has proposed a step of a reshard that is not yet applied.
    pub fn is_in_mid_step(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.resharding.holds_writes(&self.group))
    }

    pub(super) fn takes_writes(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| !lead.is_noting_a_gap)
            && !self.is_in_mid_step()
            && self.state.phase == Phase::Open
            && !self.state.is_adopting(&self.spec)
            && self.group.can_propose()
    }

    /// Puts the cuts of `DeleteRecords` that the map has in the log. The gateway answers once the leaders give them back.
    pub(super) fn propose_starts(&mut self, outlook: &Outlook<'_>) {
        let may_propose = self.takes_writes();
        let lead = self.lead.as_mut().filter(|lead| may_propose && lead.starts_logged_at < outlook.map_index);
        let Some((lead, starts)) = lead.zip(outlook.slot_starts) else { return };
        lead.starts_logged_at = outlook.map_index;
        let lacking = self.state.slots.lacking_starts(starts);
        if !lacking.is_empty() {
            self.group.propose(&codec::encode(&Command::RaiseStarts(lacking)), Bytes::new());
        }
    }

    pub(super) fn serve_waiting(
        &mut self,
        outlook: Outlook<'_>,
        around: &mut Surroundings<'_>,
        effects: &mut Vec<Effect>,
    ) {
        let (me, now) = (around.store.node(), around.now.instant);
        self.is_held_back = false;
        if self.is_final() {
            effects.extend(self.take_waiting().map(Effect::Redirect));
        } else if let Some(leader) = self.group.leader().filter(|leader| *leader != me) {
            effects.extend(self.take_waiting().map(|request| Effect::Forward(leader, request)));
        } else {
            self.begin_confirming();
            let mut room_bytes = outlook.room_bytes;
            if self.is_braked() {
                self.begin_backlog();
            }
            while room_bytes > 0 && self.takes_writes() && self.has_room_for_an_entry(around) {
                let enough_bytes = room_bytes.min(self.full_entry_bytes());
                let have_queued = self.take_turns(now, enough_bytes) > 0;
                let bytes = self.propose_entry((enough_bytes, have_queued), outlook, around, effects);
                room_bytes = room_bytes.saturating_sub(bytes);
                self.waiting.front_mut().into_iter().for_each(|(since, _)| *since = now);
            }
            if self.takes_writes() && self.waiting_bytes > 0 && (room_bytes == 0 || outlook.is_disk_busy) {
                self.begin_backlog();
                self.serve_light_callers(outlook, around, effects);
                self.is_held_back = room_bytes == 0 && self.has_room_for_an_entry(around);
            } else if self.waiting_bytes >= FULL_ENTRY_BYTES.get()
                && self.takes_writes()
                && self.waiting.iter().take(2).any(|(since, _)| now - *since >= RETRY)
            {
                self.begin_backlog();
            }
        }
        self.mind_strays(now, effects);
        if self.takes_writes()
            && let Some(lead) = self.lead.as_mut().filter(|it| it.appender.stamper.claims.has_changes())
        {
            lead.appender.finish((Vec::new(), now), &self.state, |appender, _| {
                appender.draft((&self.spec, &self.state), 0, &outlook, around.now.wall)
            });
        }
        self.hold_time = REQUEST_TIMEOUT;
        if self.takes_writes() {
            self.hold_time = REQUEST_TIMEOUT.max(around.peers.sync_time(me).saturating_mul(SYNCS_A_COMMIT));
        }
        if self.is_held_back {
            self.hold_time = self.hold_time.max(LONGEST_WAIT_FOR_ROOM);
        }
        self.refuse_overdue(now, effects);
        self.unshare_leftovers();
        assert_eq!(self.waiting_since().is_none(), self.waiting_bytes == 0, "what waits is counted once");
        self.propose_at = self.gathering_ends(around).filter(|at| *at > now).unwrap_or(Instant::NEVER);
    }

    /// When the waiting batches stop gathering, even if no entry has committed by then. To miss a slow sync
    /// costs more than a small entry does.
    fn gathering_ends(&self, around: &Surroundings<'_>) -> Option<Instant> {
        let since = self.waiting_since()?;
        let sync_time = around.peers.sync_time(around.store.node());
        (sync_time >= SLOW_SYNC).then(|| since + sync_time / 2)
    }

    /// Whether its writes are being slowed, so that a state transfer can catch up.
    fn is_braked(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.resharding.most_entries.is_some())
    }

    /// One entry must not by itself outrun a state transfer.
    fn full_entry_bytes(&self) -> usize {
        if self.is_braked() {
            FULL_ENTRY_BYTES.get().min(self.tuning.piece_bytes / 2)
        } else {
            FULL_ENTRY_BYTES.get()
        }
    }

    /// It counts those that are still being packed.
    fn entries_in_flight(&self) -> u64 {
        self.group.entries_in_flight() + self.lead.as_ref().map_or(0, |lead| lead.appender.unproposed())
    }

    fn has_room_for_an_entry(&self, around: &Surroundings<'_>) -> bool {
        let limit = match self.waiting_bytes {
            _ if around.store.backlog_bytes() >= CROWDED_BYTES.get() => 1,
            bytes if bytes >= FULL_ENTRY_BYTES.get() => FULL_ENTRIES_IN_FLIGHT,
            _ if self.gathering_ends(around).is_some_and(|at| at <= around.now.instant) => {
                FULL_ENTRIES_IN_FLIGHT
            }
            _ => SMALL_ENTRIES_IN_FLIGHT,
        };
        let Some(lead) = &self.lead else { return false };
        lead.has_room_for_answers()
            && self.waiting_bytes > 0
            && self.entries_in_flight() < limit.min(lead.resharding.most_entries.unwrap_or(limit))
    }

    /// Small requests whose turn it is need no room. They have one entry in flight at a time, which bounds what they add to the disk's queue.
    fn serve_light_callers(
        &mut self,
        outlook: Outlook<'_>,
        around: &mut Surroundings<'_>,
        effects: &mut Vec<Effect>,
    ) {
        let (applied, before) = (self.group.applied().index, self.entries_in_flight());
        let may_go = |lead: &Lead| lead.overtaken_at <= applied && lead.has_room_for_answers();
        if self.lead.as_ref().is_some_and(may_go)
            && let bytes @ 1.. = self.take_light_turns(around.now.instant, outlook.light_bytes)
        {
            if !self.backlog.is_empty() {
                marks::reached("light caller went ahead of a busy disk's queue");
            }
            self.propose_entry((bytes, true), outlook, around, effects);
            let after = self.entries_in_flight();
            if let Some(lead) = self.lead.as_mut().filter(|_| after > before) {
                lead.overtaken_at = applied + after;
            }
        }
    }

    /// Turns requests at the front of the queue into one entry, until they make `enough_bytes`. Gives their size.
    /// Only if they `have_queued` in a backlog does their wait cost credit. One for an election or a reshard is no sign of overload.
    fn propose_entry(
        &mut self,
        (enough_bytes, have_queued): (usize, bool),
        outlook: Outlook<'_>,
        around: &mut Surroundings<'_>,
        effects: &mut Vec<Effect>,
    ) -> usize {
        let (Some(lead), Some(&(since, _))) = (&mut self.lead, self.waiting.front()) else { return 0 };
        let (mut count, mut bytes) = (0, 0);
        for (_, request) in &self.waiting {
            if bytes >= enough_bytes {
                break;
            }
            (count, bytes) = (count + 1, bytes + request.bytes());
        }
        self.waiting_bytes -= bytes;
        let record_bytes = bytes - count * size_of::<PartitionRequest>();
        let credit_of =
            |(since, _): &(Instant, _)| Credit::after(around.now.instant - *since, outlook.target_wait);
        let credits =
            Vec::from_iter(self.waiting.range(..if have_queued { count } else { 0 }).map(credit_of));
        let requests = self.waiting.drain(..count).map(|(_, request)| request).collect();
        lead.appender.finish((requests, since), &self.state, |appender, requests| {
            let mut draft =
                appender.draft((&self.spec, &self.state), record_bytes, &outlook, around.now.wall);
            for (place, request) in requests.iter().enumerate() {
                if let Some(notice) = request.notice() {
                    appender.add_notice(
                        &mut draft,
                        (request.caller, notice),
                        (&self.spec, &self.state),
                        around,
                    );
                    continue;
                }
                let Task::Write(writes) = &request.task else {
                    lead.confirming.push_back((self.group.confirm_leadership(), request.clone()));
                    continue;
                };
                let earlier = draft.requests();
                let refusals =
                    appender.add(&mut draft, (request.caller, writes), (&self.spec, &self.state), around);
                credits.get(place).inspect(|credit| draft.grant(earlier, **credit));
                effects.extend(refusals.map(|acks| Effect::Answer(request.caller, acks.into())));
            }
            if have_queued {
                draft.join_acks();
            }
            draft
        });
        if credits.iter().any(|it| it.is_cut()) {
            self.on_pushed_back(around.now.instant);
        }
        bytes
    }
}
